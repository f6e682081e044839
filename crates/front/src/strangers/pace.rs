//! Lets costly work start at a bounded rate, with the origins that want it taking turns.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::{Origin, Turns};

/// How much unused time may be made up for, in one burst.
const CREDIT_MAX: Duration = Duration::from_millis(100);

pub struct Pace {
    interval: Duration,
    /// So that each origin books only one start ahead.
    turns: Turns<Origin>,
    booked_until: Mutex<Instant>,
}

impl Pace {
    pub fn per_second(starts: u32) -> Self {
        let booked_until = Mutex::new(Instant::now());
        Self { interval: Duration::from_secs(1) / starts, turns: Turns::default(), booked_until }
    }

    pub async fn wait(&self, origin: Origin) {
        let _turn = self.turns.take(origin).await;
        let now = Instant::now();
        let start = {
            let mut booked_until = self.booked_until.lock();
            *booked_until = now.max(*booked_until) + self.interval;
            *booked_until
        };
        if start > now + CREDIT_MAX {
            sleep_until(start - CREDIT_MAX).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::task::JoinSet;

    use super::*;
    use crate::strangers::origin;

    #[tokio::test(start_paused = true)]
    async fn a_flood_is_held_to_the_rate_and_others_do_not_queue_behind_it() {
        let (pace, began) = (Arc::new(Pace::per_second(100)), Instant::now());
        let paces = std::iter::repeat_n(pace.clone(), 1000);
        let flood: JoinSet<_> = paces.map(|pace| async move { pace.wait(origin("10.0.0.1")).await }).collect();
        sleep_until(began + Duration::from_secs(1)).await;
        pace.wait(origin("10.0.0.2")).await;
        assert_eq!(began.elapsed().as_secs(), 1);
        flood.join_all().await;
        assert_eq!(began.elapsed().as_secs(), 9);
    }
}
