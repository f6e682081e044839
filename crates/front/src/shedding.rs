//! Refuses part of the new transactions while the client threads cannot keep up, so that the rest stay quick.
//!
//! The sign is how long a task that is ready waits for its turn. Now and then a transaction sends a probe to the back
//! of the queue. The share that is refused rises while probes keep coming back late, and falls when they do not.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use tidemark_base::Moment;

const PROBE_INTERVAL: Duration = Duration::from_millis(20);
const LATE: Duration = Duration::from_millis(25);
/// This many late probes are only a burst, such as a crowd logging in. Many clients give up for good at their
/// first error, so it takes more than a second.
const BURST: u32 = 64;
/// The pressure at which all would be refused. It stops short of that.
const WHOLE: u32 = 64;

#[derive(Default)]
pub struct Shedding {
    probe_at: AtomicU64,
    pressure: AtomicU32,
    arrivals: AtomicU32,
}

impl Shedding {
    pub fn admits(self: &Arc<Self>, now: Moment) -> bool {
        let due = self.probe_at.load(Relaxed);
        if now.0 >= due && self.probe_at.compare_exchange(due, (now + PROBE_INTERVAL).0, Relaxed, Relaxed).is_ok() {
            // Nobody was waiting while nobody came.
            let rested = now.since(Moment(due)).as_millis() / PROBE_INTERVAL.as_millis();
            self.adjust(|pressure| pressure.saturating_sub(u32::try_from(rested).unwrap_or(u32::MAX)));
            let (this, sent) = (self.clone(), Instant::now());
            tokio::spawn(async move {
                tokio::task::yield_now().await;
                this.note_probe(sent.elapsed());
            });
        }
        self.admits_next()
    }

    fn admits_next(&self) -> bool {
        let share = self.pressure.load(Relaxed).saturating_sub(BURST);
        // The odd stride spreads the refusals out.
        share == 0 || self.arrivals.fetch_add(25, Relaxed) % WHOLE >= share
    }

    fn note_probe(&self, waited: Duration) {
        self.adjust(
            |pressure| if waited >= LATE { (pressure + 1).min(BURST + WHOLE - 4) } else { pressure.saturating_sub(1) },
        );
    }

    fn adjust(&self, change: impl Fn(u32) -> u32) {
        self.pressure.store(change(self.pressure.load(Relaxed)), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_sheds_only_while_probes_stay_late_and_never_everything() {
        let shedding = Shedding::default();
        let admitted_after = |probes, waited| {
            (0..probes).for_each(|_| shedding.note_probe(waited));
            (0..WHOLE).filter(|_| shedding.admits_next()).count() as u32
        };
        assert_eq!(admitted_after(BURST, LATE), WHOLE);
        assert_eq!(admitted_after(WHOLE / 2, LATE), WHOLE / 2);
        assert_eq!(admitted_after(1000, LATE), 4);
        assert_eq!(admitted_after(WHOLE, Duration::ZERO), WHOLE);
    }
}
