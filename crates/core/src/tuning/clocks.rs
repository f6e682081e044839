//! The pace of a site's clocks, marks and log entries.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct ClockTuning {
    /// Clocks move in steps of about this while any write is waiting for one between tides...
    pub mark_interval: Duration,
    /// ...and otherwise of about this. Every step is a log entry at every site.
    pub idle_mark_interval: Duration,
    /// A busy site sends its late and summary marks about this often. Reads that follow a write wait for half of it.
    pub late_mark_interval: Duration,
    /// What is allowed, beyond the link's delay, for a mark to be committed, sent and taken in.
    pub late_slack: Duration,
    /// The furthest that early clocks run ahead of the time, unless the plan itself needs more.
    pub lead_max: Duration,
    /// An early write is answered once the present is this far past it, so that other sites' late clocks are past it too.
    pub answer_margin: Duration,
    /// How often sites report their traffic, and the choice of lanes is looked at.
    pub choice_interval: Duration,
    /// The time between two log entries, unless clients wait for them (`leader/pending/cadence.rs`).
    /// It is three times this on a crowded machine.
    pub entry_interval: Duration,
    /// The share of entries whose clients must overlap, for entries to wait for company.
    pub overlap_min: f32,
    /// Whether an entry goes at first only to as many members as its commit needs (`consensus/src/thrift.rs`). Tests compare the two.
    pub is_thrifty: bool,
    /// How long a site may hold a clock at a stop for its transactions to have their turn.
    pub hold_max: Duration,
    /// The same at a tide, and the longest period unless the links call for more. Once rounds take longer, writes miss their tides and
    /// the clocks fall behind. A write may wait for two periods, which must end before it is refused.
    pub tide_hold_max: Duration,
    /// How long before the last upstream mark is due a site goes to the tide, if this many transactions wait for it.
    pub head_start: Duration,
    pub head_start_from: usize,
    /// How long a standing fence stays closed after a writer upstream has read behind it. Long, so that few find it open.
    pub interest_max: Duration,
    /// From this many sites on, a quiet one sends one packet a phase and not two. See `journal/a-hundred-ports.md`.
    pub many_sites: usize,
}

impl Default for ClockTuning {
    fn default() -> Self {
        Self {
            mark_interval: Duration::from_millis(10),
            idle_mark_interval: Duration::from_millis(60),
            late_mark_interval: Duration::from_millis(25),
            late_slack: Duration::from_millis(20),
            lead_max: Duration::from_millis(1200),
            answer_margin: Duration::from_millis(2),
            choice_interval: Duration::from_millis(700),
            entry_interval: Duration::from_millis(4),
            overlap_min: 0.3,
            is_thrifty: true,
            hold_max: Duration::from_millis(600),
            tide_hold_max: Duration::from_millis(800),
            head_start: Duration::from_millis(40),
            head_start_from: 48,
            interest_max: Duration::from_secs(30),
            many_sites: 20,
        }
    }
}
