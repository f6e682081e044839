//! Refuses part of the new transactions while the client threads cannot keep up, so that the rest stay quick.
//!
//! The sign is how long a task that is ready waits for its turn. Now and then a transaction sends a probe to the back
//! of the queue. That also shows a machine that is short of cores, since the client threads have the lowest priority of
//! those that a transaction needs. But a probe counts as late only if many statements went ahead of it. If it waited
//! for other programs, refusing this node's few clients would help nobody. Each statement of a block counts, but only its first
//! can be refused.
//!
//! Shedding begins only once probes have been late for over a second, because many clients give up for good at their first
//! error. From then on the share that is refused rises and falls so as to keep the queue much shorter than that.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidemark_base::Moment;

use crate::door::{Door, Stage};

/// Between two probes while the node is shedding or its door is strained, and otherwise.
const PROBE_INTERVAL: Duration = Duration::from_millis(10);
const CALM_PROBE_INTERVAL: Duration = Duration::from_millis(40);
/// Probes that are this late for so long are more than a burst, such as a crowd logging in.
const LATE: Wait = Wait { time: Duration::from_millis(25), statements: 200 };
const BURST: Duration = Duration::from_millis(1300);
/// What a probe may wait while the node is shedding.
const TARGET: Wait = Wait { time: Duration::from_millis(5), statements: 20 };
/// Shedding is over once nothing has had to be refused for this long.
const CALM: Duration = Duration::from_millis(500);
/// Shares are in parts of this. Some transactions are always taken on.
const WHOLE: u32 = 256;
const SHARE_MAX: u32 = WHOLE - 8;

#[derive(Default)]
pub struct Shedding {
    probe_at: AtomicU64,
    /// These two copy the controller's state, so that a transaction takes no lock.
    is_watchful: AtomicBool,
    share: AtomicU32,
    arrivals: AtomicU32,
    controller: Mutex<Controller>,
}

/// How long a probe waited, and how many statements began meanwhile.
#[derive(Clone, Copy, Default)]
struct Wait {
    time: Duration,
    statements: u32,
}

#[derive(Default)]
struct Controller {
    /// How much longer probes have lately been late than on time.
    late_for: Duration,
    shedding_until: Moment,
    share: u32,
    noted_at: Moment,
}

impl Shedding {
    pub fn admits(self: &Arc<Self>, now: Moment, door: &Arc<Door>) -> bool {
        let (due, arrival) = (self.probe_at.load(Relaxed), self.arrivals.fetch_add(1, Relaxed));
        let interval = if self.is_watchful.load(Relaxed) { PROBE_INTERVAL } else { CALM_PROBE_INTERVAL };
        if now.0 >= due && self.probe_at.compare_exchange(due, (now + interval).0, Relaxed, Relaxed).is_ok() {
            if now.since(Moment(due)) > CALM {
                // Nobody was waiting while nobody came.
                self.share.store(0, Relaxed);
            }
            tokio::spawn(self.clone().probe(now, Instant::now(), arrival, door.clone()));
        }
        let share = self.share.load(Relaxed);
        // The odd stride spreads the refusals out.
        arrival.wrapping_mul(99) % WHOLE >= share
    }

    async fn probe(self: Arc<Self>, now: Moment, sent: Instant, arrival: u32, door: Arc<Door>) {
        let waited = Wait { time: sent.elapsed(), statements: self.arrivals.load(Relaxed).wrapping_sub(arrival) };
        door.note(Stage::ClientThreads, waited.reaches(TARGET));
        let (mut controller, back_at) = (self.controller.lock(), now + waited.time);
        self.share.store(controller.note_probe(back_at, waited), Relaxed);
        self.is_watchful.store(back_at < controller.shedding_until || door.is_strained(), Relaxed);
    }
}

impl Wait {
    fn reaches(self, limit: Self) -> bool {
        self.time >= limit.time && self.statements >= limit.statements
    }
}

impl Controller {
    /// A probe has come back. Returns the share to refuse from now on.
    fn note_probe(&mut self, now: Moment, waited: Wait) -> u32 {
        let elapsed = now.since(self.noted_at);
        self.noted_at = self.noted_at.max(now);
        // One stall of the process says little, however long it was.
        let late_for = self.late_for + elapsed.min(BURST / 8);
        self.late_for = if waited.reaches(LATE) { late_for.min(BURST) } else { self.late_for.saturating_sub(elapsed) };
        self.share = match () {
            () if self.late_for < BURST && now >= self.shedding_until => 0,
            () if waited.reaches(LATE) => (self.share + 6).min(SHARE_MAX),
            () if waited.reaches(TARGET) => (self.share + 2).min(SHARE_MAX),
            () => self.share.saturating_sub(1),
        };
        if self.share > 0 {
            self.shedding_until = now + CALM;
        }
        self.share
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_sheds_only_after_a_burst_and_then_until_the_queue_is_short_and_never_everything() {
        let (mut controller, mut now) = (Controller::default(), Moment(0));
        let mut share_after = |span: Duration, waited| {
            let probes = (0..span.as_millis() / PROBE_INTERVAL.as_millis()).map(|_| {
                now = now + PROBE_INTERVAL;
                controller.note_probe(now, waited)
            });
            probes.fold(0, |_, share| share)
        };
        assert_eq!(share_after(10 * BURST, TARGET), 0, "a queue that is not long starts nothing");
        assert_eq!(share_after(10 * BURST, Wait { statements: 5, ..LATE }), 0, "nor does a wait for other programs");
        assert_eq!(share_after(BURST - PROBE_INTERVAL, LATE), 0);
        assert_eq!(share_after(10 * PROBE_INTERVAL, LATE), 60);
        assert_eq!(share_after(BURST, TARGET), SHARE_MAX);
        assert_eq!(share_after(3 * BURST, Wait::default()), 0);
        assert_eq!(share_after(BURST, TARGET), 0, "it is over");
    }
}
