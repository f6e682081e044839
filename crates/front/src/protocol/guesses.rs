//! Slows the guessing of passwords.
//!
//! Proofs from one origin are checked one at a time, and a wrong one holds up the next. Delaying only the refusal would
//! not do: a guesser would take silence for a no, or guess on many connections at once. A right proof holds up nobody, so
//! any number of terminals may share an address. Nobody is ever locked out.

use std::time::Duration;

use crate::unauthenticated::{KeyedMutex, Origin};

const PAUSE: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Guesses {
    /// Taken first, so that many terminals with one outdated password count as one in their origin's queue.
    users: KeyedMutex<(Origin, String)>,
    origins: KeyedMutex<Origin>,
}

impl Guesses {
    pub async fn check<T>(&self, origin: Origin, user: &str, check: impl FnOnce() -> Option<T>) -> Option<T> {
        let _of_user = self.users.lock((origin, user.to_owned())).await;
        let of_origin = self.origins.lock(origin).await;
        let outcome = check();
        if outcome.is_none() {
            // A task of its own, so that hanging up does not end the pause.
            tokio::spawn(async move {
                tokio::time::sleep(PAUSE).await;
                drop(of_origin);
            });
        }
        outcome
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::task::JoinSet;
    use tokio::time::{Instant, sleep};

    use super::*;
    use crate::unauthenticated::origin;

    #[tokio::test(start_paused = true)]
    async fn guessing_in_parallel_gains_nothing_and_costs_others_little() {
        let (guesses, began) = (Arc::new(Guesses::default()), Instant::now());
        let (shared, other) = (origin("10.0.0.1"), origin("10.0.0.2"));
        let guess = |guesses: Arc<Guesses>| async move { guesses.check(shared, "admin", || None::<()>).await };
        let guessing: JoinSet<_> = std::iter::repeat_n(guesses.clone(), 101).map(guess).collect();
        sleep(PAUSE / 2).await;
        for _ in 0..100 {
            guesses.check(other, "admin", || Some(())).await;
        }
        assert_eq!(began.elapsed(), PAUSE / 2);
        guesses.check(shared, "desk", || Some(())).await;
        assert_eq!(began.elapsed(), 2 * PAUSE);
        guessing.join_all().await;
        assert_eq!(began.elapsed(), 100 * PAUSE);
    }
}
