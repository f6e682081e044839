//! Every timer and bound in the core. None bears on safety, so the simulator shrinks them to reach rare paths.

use std::time::Duration;

use tidemark_base::PerWorkload;

#[derive(Clone, Debug)]
pub struct Tuning {
    /// How often members of a site, and leaders of neighbouring sites, show that they are there.
    pub heartbeat: Duration,
    /// A follower stands for election after one to two times this without a leader.
    pub election: Duration,
    /// A peer that has answered nothing for this long is unreachable. Must be under the 500 ms that users are promised.
    pub silence: Duration,
    /// How long a transaction without a timeout of its own may wait for other nodes.
    pub wait_max: Duration,
    /// Clocks move in steps of about this while any write is waiting for one between tides...
    pub mark_interval: Duration,
    /// ...and otherwise of about this. Every step is a log entry at every site.
    pub idle_mark_interval: Duration,
    /// A busy site sends its late and summary marks about this often.
    pub late_mark_interval: Duration,
    /// What is allowed, beyond the link's delay, for a mark to be committed, sent and taken in.
    pub late_slack: Duration,
    /// The furthest that early clocks run ahead of the time, unless the plan itself needs more.
    pub lead_max: Duration,
    /// An early write is answered once the present is this far past it, so that other sites' late clocks are past it too.
    pub answer_margin: Duration,
    /// How often sites report their traffic, and the choice of lanes is looked at.
    pub choice_interval: Duration,
    /// The least time between two log entries. It is three times this on a crowded machine.
    pub entry_interval: Duration,
    /// How long a site may hold its clock at a tide for its transactions to have their turn.
    pub hold_max: Duration,
    /// How long before the last upstream mark is due a site goes to the tide, if this many transactions wait for it.
    pub head_start: Duration,
    pub head_start_from: usize,
    /// How long a standing fence stays closed after a writer upstream has read behind it. Long, so that few find it open.
    pub interest_max: Duration,
    /// How long a transaction may wait in the queue for rows that it selects `FOR UPDATE`...
    pub queue_max: Duration,
    /// ...how long it may then keep its place...
    pub place_max: Duration,
    /// ...and for how much of that time it has a lease, which keeps others from changing what it has read.
    pub lease_max: Duration,
    /// The lease of a block that has lost to a conflict, and has all its statements still to send. Also that of one in the
    /// late lane that has read other sites' rows.
    pub retry_lease_max: Duration,
    /// The longest lease, for a retry whose client is known to be slow. A clock that stops for much longer counts as stalled.
    pub slow_lease_max: Duration,
    /// A row that others have written within this time is not free: a block that selects it `FOR UPDATE` asks the leader.
    pub contended_for: Duration,
    /// A clock that leases have held at one tick for this long must move before another is granted.
    pub lease_hold_max: Duration,
    /// An upstream site is left behind if its mark stops for this long...
    pub stall: Duration,
    /// ...or trails the plan by this much.
    pub trail_max: Duration,
    /// Every version this recent is kept.
    pub window: Duration,
    /// The work, in units of [`tidemark_base::Access::spend`], that a transaction may do on the node's own thread.
    pub serial_units_max: u64,
    /// Whether to prefetch the rows of every transaction, even though the store is not waiting for its disk.
    pub always_prefetches: bool,
    /// How long a long transaction without a timeout of its own may compute.
    pub background_time_max: Duration,
    /// How long a long transaction that keeps meeting conflicts may have the site to itself.
    pub exclusive_time_max: Duration,
    /// Index entries count too.
    pub transaction_rows_max: usize,
    pub transaction_bytes_max: usize,
    /// The memory that one transaction may take at the leader, for its reads and writes...
    pub transaction_memory_max: usize,
    /// ...unless it writes no more rows than this, index entries aside.
    pub promised_rows: usize,
    /// The memory that large statements share. The oldest in each pool may overdraw it...
    pub memory_pool_bytes: PerWorkload<usize>,
    /// ...but no statement may hold more than this in rows, values and plans. The limit for writes lets one
    /// `INSERT ... VALUES` have the promised number of rows, with ten literals in each.
    pub statement_memory_max: PerWorkload<usize>,
    /// Whether a run also answers for what its thread has [really allocated](tidemark_base::allocated). That can only stop a run, never
    /// change its result. It depends on the build, so the simulator leaves it off.
    pub measures_memory: bool,
    /// Beyond this many open requests, a node sheds new ones.
    pub requests_max: usize,
    /// A leader also sheds them while its waiting transactions would take this long to run. Those that wait for a tide
    /// all run at it, so this is the most that one site adds to a period.
    pub waiting_work_max: Duration,
    /// Fewer waiting transactions than this are never too many, however slow they were.
    pub shed_from: usize,
    /// How much of the log is kept for a member that is away. One that is catching up gets 32 times as much.
    pub log_bytes_max: u64,
    /// How much log may pile up before the store is flushed and the log trimmed.
    pub flush_bytes: u64,
    /// With less than this free on its disk, a node refuses writes. The rest is for its own flushes and compactions.
    pub reserve_bytes: u64,
    /// How long the fetch of a snapshot may make no progress before another member is asked. It doubles at each timeout.
    pub snapshot_timeout: Duration,
    /// How much of the stream is kept for a holder that is behind, before it must be reseeded instead.
    pub stream_bytes_max: u64,
    /// The size at which a packet is full.
    pub packet_bytes: usize,
    /// How much may be on its way to one holder, unconfirmed.
    pub in_flight_bytes_max: usize,
    /// A transaction whose writes and answer are larger than this is carried in pieces of this size.
    pub piece_bytes: usize,
    /// While more than this of committed large updates has yet to be installed, a site stages no more of its own. At
    /// twice as much it takes no more from other sites.
    pub uninstalled_bytes_max: usize,
    /// A log entry this large goes at once.
    pub entry_bytes: usize,
    /// How much of the log may be ahead of the store before the node takes on no more.
    pub backlog_bytes_max: u64,
    /// How much of the applied log, and of the stored stream, stays in memory for those that are a little behind.
    /// It is also how far a node may apply ahead of its own disk.
    pub recent_bytes: usize,
    /// The most versions, deletions included, that one step of a scan or of a reseed visits.
    pub step_versions_max: usize,
    /// A page of a scan or of the change feed ends with the row that brings it to this size.
    pub page_bytes: usize,
    /// The pace at which a site reads its rows to fill the new copies of other sites.
    pub fill_rows_per_second: u32,
    /// The pace at which a site's leader has its rows compared with their other copies. 0 compares only on demand.
    pub compare_rows_per_second: u64,
    /// From the end of one pass of that to the start of the next.
    pub compare_interval: Duration,
    /// The most rows that one digest covers.
    pub compare_step_rows: u32,
    pub feed_age_max: Duration,
    pub feed_bytes_max: u64,
    pub request_age_max: Duration,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            heartbeat: Duration::from_millis(50),
            election: Duration::from_millis(400),
            silence: Duration::from_millis(450),
            wait_max: Duration::from_secs(2),
            mark_interval: Duration::from_millis(10),
            idle_mark_interval: Duration::from_millis(60),
            late_mark_interval: Duration::from_millis(20),
            late_slack: Duration::from_millis(20),
            lead_max: Duration::from_millis(1200),
            answer_margin: Duration::from_millis(2),
            choice_interval: Duration::from_millis(700),
            entry_interval: Duration::from_millis(4),
            hold_max: Duration::from_millis(600),
            head_start: Duration::from_millis(40),
            head_start_from: 48,
            interest_max: Duration::from_secs(30),
            queue_max: Duration::from_secs(5),
            place_max: Duration::from_secs(1),
            lease_max: Duration::from_millis(20),
            retry_lease_max: Duration::from_millis(100),
            slow_lease_max: Duration::from_millis(300),
            contended_for: Duration::from_millis(500),
            lease_hold_max: Duration::from_millis(50),
            stall: Duration::from_millis(500),
            trail_max: Duration::from_secs(2),
            window: Duration::from_secs(5),
            serial_units_max: 30_000,
            always_prefetches: false,
            background_time_max: Duration::from_secs(30),
            exclusive_time_max: Duration::from_secs(1),
            transaction_rows_max: 2_000_000,
            transaction_bytes_max: 64 << 20,
            transaction_memory_max: 576 << 20,
            promised_rows: 101_000,
            memory_pool_bytes: PerWorkload { read: 128 << 20, write: 128 << 20 },
            statement_memory_max: PerWorkload { read: 256 << 20, write: 384 << 20 },
            measures_memory: false,
            requests_max: 20_000,
            waiting_work_max: Duration::from_millis(200),
            shed_from: 500,
            log_bytes_max: 512 << 20,
            flush_bytes: 64 << 20,
            reserve_bytes: 256 << 20,
            snapshot_timeout: Duration::from_secs(5),
            stream_bytes_max: 1 << 30,
            packet_bytes: 256 << 10,
            in_flight_bytes_max: 8 << 20,
            piece_bytes: 256 << 10,
            uninstalled_bytes_max: 64 << 20,
            entry_bytes: 1 << 20,
            backlog_bytes_max: 32 << 20,
            recent_bytes: 4 << 20,
            step_versions_max: 1024,
            page_bytes: 256 << 10,
            fill_rows_per_second: 30_000,
            compare_rows_per_second: 5000,
            compare_interval: Duration::from_secs(600),
            compare_step_rows: 8192,
            feed_age_max: Duration::from_secs(3600),
            feed_bytes_max: 1 << 30,
            request_age_max: Duration::from_secs(25 * 3600),
        }
    }
}
