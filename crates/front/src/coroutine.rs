//! Work that stops between its items, on a thread that only lends it a stack.
//!
//! The thread runs only while another waits for it. That one has the turn at the background threads, so waiting work has none.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::mpsc::sync_channel;
use std::time::Duration;

use tidemark_session::Coroutine;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

const COUNT_MAX: usize = 32;
/// Waiting work keeps an old view alive, and its place from others.
const WAIT_MAX: Duration = Duration::from_secs(20);

pub struct Coroutines(Arc<Semaphore>);

impl Default for Coroutines {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(COUNT_MAX)))
    }
}

impl Coroutines {
    /// See [`tidemark_session::Host::start_coroutine`].
    pub fn start<T: Send + 'static>(
        &self,
        runtime: &Handle,
        work: impl FnOnce(&dyn Fn(T) -> bool) + Send + 'static,
    ) -> Option<Coroutine<T>> {
        let place = self.0.clone().try_acquire_owned().ok()?;
        let ((resume, resumed), (give, given)) = (sync_channel(1), sync_channel(1));
        runtime.spawn_blocking(move || {
            let (_place, is_wanted) = (place, Cell::new(resumed.recv_timeout(WAIT_MAX).is_ok()));
            if is_wanted.get() {
                work(&|item| {
                    is_wanted.set(is_wanted.get() && give.send(item).is_ok() && resumed.recv_timeout(WAIT_MAX).is_ok());
                    is_wanted.get()
                });
            }
        });
        Some(Box::new(move || resume.send(()).ok().and_then(|()| given.recv().ok())))
    }
}
