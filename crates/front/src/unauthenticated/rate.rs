//! Lets costly work start at a bounded rate, with the origins that want it taking turns.
//!
//! A start is counted only when it happens, and nothing is reserved in advance. So a caller that is dropped while it
//! waits leaves no trace, and the first caller of an origin waits for at most one start of each other origin.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use super::{KeyedMutex, Origin};

/// How much unused time may be made up for in one burst. It also makes up for timers that fire late.
const BURST: Duration = Duration::from_millis(100);

pub struct RateLimiter {
    interval: Duration,
    /// Taken first, so that each origin has only one caller in the queue for `paid_until`.
    origins: KeyedMutex<Origin>,
    /// When the starts so far would have ended, at one for each interval. This mutex is first come, first served.
    paid_until: Mutex<Instant>,
}

impl RateLimiter {
    pub fn per_second(starts: u32) -> Self {
        let paid_until = Mutex::new(Instant::now());
        Self { interval: Duration::from_secs(1) / starts, origins: KeyedMutex::default(), paid_until }
    }

    pub async fn wait(&self, origin: Origin) {
        let _first_of_origin = self.origins.lock(origin).await;
        let mut paid_until = self.paid_until.lock().await;
        if *paid_until > Instant::now() + BURST {
            sleep_until(*paid_until - BURST).await;
        }
        *paid_until = Instant::now().max(*paid_until) + self.interval;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::task::JoinSet;

    use super::*;
    use crate::unauthenticated::origin;

    #[tokio::test(start_paused = true)]
    async fn a_flood_is_held_to_the_rate_and_others_do_not_queue_behind_it() {
        let (limiter, began) = (Arc::new(RateLimiter::per_second(100)), Instant::now());
        let copies = std::iter::repeat_n(limiter.clone(), 1000);
        let flood: JoinSet<_> = copies.map(|limiter| async move { limiter.wait(origin("10.0.0.1")).await }).collect();
        sleep_until(began + Duration::from_secs(1)).await;
        limiter.wait(origin("10.0.0.2")).await;
        assert_eq!(began.elapsed().as_secs(), 1);
        flood.join_all().await;
        assert_eq!(began.elapsed().as_secs(), 9);
    }

    #[tokio::test(start_paused = true)]
    async fn callers_that_give_up_leave_nothing_for_others_to_wait_for() {
        let (limiter, began) = (RateLimiter::per_second(100), Instant::now());
        for _ in 0..10_000 {
            let _ = tokio::time::timeout(Duration::ZERO, limiter.wait(origin("10.0.0.1"))).await;
        }
        limiter.wait(origin("10.0.0.2")).await;
        assert!(began.elapsed() <= 2 * limiter.interval, "{:?}", began.elapsed());
    }
}
