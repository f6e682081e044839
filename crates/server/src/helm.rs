//! Who takes the driver's next turn.
//!
//! Usually the core thread does. But while it sleeps, a thread with news that needs only a short turn takes that turn itself:
//! a follower passes a request on, a quiet leader runs one, or a synced entry is acknowledged. Waking the core thread would take longer than the turn, and
//! would be one more chance to wait for a processor. See `journal/where-a-booking-waits.md`.
//!
//! Only the core thread reads the sockets, and only it ever waits for the driver.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};

use crate::driver::Driver;
use crate::mailbox::{Event, Mailbox};
use crate::poller::Poller;
use crate::{clock, core_share, process};

pub struct Helm {
    pub mailbox: Arc<Mailbox>,
    /// The one that has the driver's sockets.
    poller: Poller,
    /// The core thread holds this unless it is asleep.
    driver: OnceLock<Mutex<Driver>>,
}

impl Helm {
    pub fn new(mailbox: Arc<Mailbox>, poller: &Poller) -> std::io::Result<Arc<Self>> {
        Ok(Arc::new(Self { mailbox, poller: poller.duplicate()?, driver: OnceLock::new() }))
    }

    /// Starts the core thread.
    pub fn start(self: &Arc<Self>, driver: Driver) -> std::io::Result<()> {
        let helm = self.clone();
        process::spawn_urgent("core", move || helm.run(driver))
    }

    fn run(&self, driver: Driver) -> ! {
        core_share::join_as_core_thread();
        driver.note_own_thread();
        let (mut driver, mut ready) = (self.driver.get_or_init(|| Mutex::new(driver)).lock(), Vec::new());
        loop {
            let sleep = driver.take_own_turn();
            let woke_at = MutexGuard::unlocked(&mut driver, || {
                let (deaf, listening) = match sleep.is_deaf {
                    true => (sleep.length, Duration::ZERO),
                    false => (Duration::ZERO, sleep.length),
                };
                std::thread::sleep(deaf);
                self.poller.wait(listening, &mut ready).expect("a poller that has worked once goes on working");
                clock::now()
            });
            driver.wake(sleep, woke_at, &mut ready);
        }
    }

    /// As [`Mailbox::post`], but the caller may take the turn that `event` calls for. It must hold no lock.
    pub fn deliver(&self, event: Event) {
        let driver = self.driver.get().and_then(Mutex::try_lock);
        let Some(mut driver) = driver.filter(|driver| driver.is_quick_with(&event)) else {
            return self.mailbox.post(event);
        };
        // A client thread outlives its other panics, but nothing may use a node whose turn was cut short.
        let turn = || catch_unwind(AssertUnwindSafe(|| driver.take_turn())).unwrap_or_else(|_| process::exit(101));
        self.mailbox.post_or_serve(event, turn);
    }
}
