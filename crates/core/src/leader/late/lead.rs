//! How far ahead of the time the early clocks run.
//!
//! It must be enough for every early write, and the mark behind it, to reach every holder before the present gets there.
//! Any more only makes early transactions wait longer for their answers. Each site measures what it needs, and the
//! [`Timetable`](crate::leader::timetable::Timetable) passes the longest around. A lead that is too short costs no
//! booking any time: late clocks then trail the time a little, and use early rows that are that much older.

use std::collections::VecDeque;
use std::time::Duration;

use tidemark_base::{Moment, Plan};

use crate::context::Context;

/// What a site needs is judged by this many periods.
const PERIODS_MEASURED: usize = 8;

pub(in crate::leader) struct Lead {
    current: Duration,
    /// What the plan says that it takes, with no time for work.
    least: Duration,
    most: Duration,
    checked_at: Moment,
    /// The most that this site has needed in each of the last periods, and when each ends.
    peaks: VecDeque<(Duration, Moment)>,
    needed: Duration,
}

impl Lead {
    /// `found` is how far ahead an earlier leader had been running, if the site has two lanes.
    pub fn new(context: &Context, now: Moment, found: Option<Duration>) -> Self {
        let least = planned(&context.plan) + context.tuning.late_slack;
        let most = context.tuning.lead_max.max(least);
        Self {
            current: found.map_or(Duration::ZERO, |found| found.clamp(least, most)),
            least,
            most,
            checked_at: now,
            peaks: VecDeque::new(),
            needed: Duration::ZERO,
        }
    }

    pub fn current(&self) -> Duration {
        self.current
    }

    pub fn most(&self) -> Duration {
        self.most
    }

    /// Takes in the lead that this site would have needed just now, and returns what it should ask for: what was enough
    /// in three periods out of four. An early clock that has been held at a tide trails for a while whatever the lead is.
    pub fn measure(&mut self, now: Moment, sample: Duration, period: Duration) -> Duration {
        match self.peaks.back_mut().filter(|(_, end)| now < *end) {
            Some((peak, _)) => *peak = sample.max(*peak),
            None => {
                if self.peaks.len() == PERIODS_MEASURED {
                    let mut peaks: Vec<_> = self.peaks.iter().map(|&(peak, _)| peak).collect();
                    self.needed = *peaks.select_nth_unstable(PERIODS_MEASURED * 3 / 4 - 1).1;
                    self.peaks.pop_front();
                }
                self.peaks.push_back((sample, now + period));
            }
        }
        self.needed
    }

    /// Moves toward what the sites have `measured`, or toward zero if they want only one lane.
    ///
    /// It falls gradually, since an early clock that stood would look stalled. It rises by whole periods at once, which only
    /// skips tides, and by the rest slowly. Tides that came much too fast would hold the clocks, which would then seem to
    /// need more lead still.
    pub fn follow(&mut self, now: Moment, measured: Option<Duration>, period: Duration) {
        let elapsed = now.since(std::mem::replace(&mut self.checked_at, now));
        let wanted = measured.map_or(Duration::ZERO, |measured| measured.clamp(self.least, self.most));
        let fall = if measured.is_some() { elapsed / 8 } else { elapsed / 2 };
        let rise = if self.current + period <= wanted { period } else { elapsed / 16 };
        if wanted > self.current + rise {
            self.peaks.clear();
        }
        self.current = wanted.clamp(self.current.saturating_sub(fall), self.current + rise);
    }
}

/// The longest that any site takes to learn of all the early writes in a tick, after the top of the order was there.
fn planned(plan: &Plan) -> Duration {
    let of_writer = |writer| {
        let eager_peers = plan.placement.holdings(writer).flat_map(|(.., holding)| &holding.eager_peers);
        let fenced = eager_peers.map(|&holder| plan.lag(holder) + plan.trip(writer, holder));
        fenced.fold(plan.lag(writer) + plan.longest_link_from(writer), Duration::max)
    };
    plan.placement.sites().map(of_writer).max().unwrap_or_default()
}
