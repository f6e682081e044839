//! Lets a *holder*, which is a block that has stood in line for its rows, go ahead of its thread's other sessions. This only changes the
//! order of work.
//!
//! Those behind it in line wait for all its round trips, and in each it would wait for every session that was ready before it.
//! See `journal/a-hot-rows-turn.md`.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};

/// A session gives way this often at most for each of its own waits, so holders cannot starve it.
const GIVING_WAY_MAX: usize = 8;

thread_local! {
    /// Whether a holder has been woken, and has yet to run.
    static IS_HOLDER_READY: Arc<AtomicBool> = Arc::default();
}

struct HoldersWaker {
    is_ready: Arc<AtomicBool>,
    task: Waker,
}

impl Wake for HoldersWaker {
    fn wake(self: Arc<Self>) {
        self.is_ready.store(true, Ordering::Relaxed);
        self.task.wake_by_ref();
    }
}

/// Awaits `wait`. If the session `is_holder`, the thread's others give way from when that can end.
pub fn awaited<Wait: Future + Unpin>(is_holder: bool, mut wait: Wait) -> impl Future<Output = Wait::Output> {
    poll_fn(move |context| {
        if !is_holder {
            return Pin::new(&mut wait).poll(context);
        }
        let is_ready = IS_HOLDER_READY.with(Arc::clone);
        is_ready.store(false, Ordering::Relaxed);
        let waker = Waker::from(Arc::new(HoldersWaker { is_ready, task: context.waker().clone() }));
        Pin::new(&mut wait).poll(&mut Context::from_waker(&waker))
    })
}

/// For a session whose wait has ended. Unless it `is_holder`, it goes behind any holder that is ready.
pub fn give_way(is_holder: bool) -> impl Future<Output = ()> {
    let mut times = 0;
    poll_fn(move |context| {
        IS_HOLDER_READY.with(|is_ready| {
            if is_holder || !is_ready.load(Ordering::Relaxed) {
                return Poll::Ready(());
            }
            if times == GIVING_WAY_MAX {
                // Or a holder that has stopped waiting would have every session give way to nobody.
                is_ready.store(false, Ordering::Relaxed);
                return Poll::Ready(());
            }
            times += 1;
            context.waker().wake_by_ref();
            Poll::Pending
        })
    })
}

#[cfg(test)]
mod tests {
    use parking_lot::Mutex;
    use tokio::sync::oneshot;
    use tokio::task::{JoinSet, yield_now};

    use super::*;

    #[tokio::test]
    async fn a_holder_that_is_woken_last_runs_first_and_the_others_keep_their_order() {
        let (order, mut sessions, mut wakers) = (Arc::new(Mutex::new(Vec::new())), JoinSet::new(), Vec::new());
        for number in 0..4 {
            let ((waker, wait), order, is_holder) = (oneshot::channel(), order.clone(), number == 3);
            wakers.push(waker);
            sessions.spawn(async move {
                awaited(is_holder, wait).await.unwrap();
                give_way(is_holder).await;
                order.lock().push(number);
            });
        }
        yield_now().await;
        wakers.into_iter().for_each(|waker| waker.send(()).unwrap());
        sessions.join_all().await;
        assert_eq!(*order.lock(), [3, 0, 1, 2]);
    }

    #[tokio::test]
    async fn a_holder_that_is_always_ready_starves_nobody() {
        let mut polls = 0;
        let endless = poll_fn(|context| {
            polls += 1;
            context.waker().wake_by_ref();
            Poll::<()>::Pending
        });
        tokio::select! {
            biased;
            () = awaited(true, endless) => unreachable!("it never ends"),
            () = give_way(false) => {}
        }
        assert_eq!(polls, 1 + GIVING_WAY_MAX);
    }
}
