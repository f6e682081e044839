//! Tells where a panic came from: not every one is the fault of the code under test, and that code catches some itself.

use std::cell::{Cell, RefCell};
use std::panic::{self, UnwindSafe};
use std::sync::Once;
use std::sync::atomic::{AtomicBool, Ordering};

/// A panic on a thread of this name is noted, whoever catches it.
pub const WATCHED_THREAD: &str = "watched";

pub struct Panic {
    pub file: String,
    pub words: String,
}

static HAS_WATCHED_PANICKED: AtomicBool = AtomicBool::new(false);

thread_local! {
    static IS_CATCHING: Cell<bool> = const { Cell::new(false) };
    static CAUGHT: RefCell<Option<Panic>> = const { RefCell::new(None) };
}

pub fn install_hook() {
    static INSTALLED: Once = Once::new();
    INSTALLED.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            HAS_WATCHED_PANICKED.fetch_or(std::thread::current().name() == Some(WATCHED_THREAD), Ordering::SeqCst);
            match info.location().filter(|_| IS_CATCHING.get()) {
                Some(location) => CAUGHT.set(Some(Panic { file: location.file().into(), words: info.to_string() })),
                None => usual(info),
            }
        }));
    });
}

/// Whether a watched thread has panicked since the last call.
pub fn take_watched() -> bool {
    HAS_WATCHED_PANICKED.swap(false, Ordering::SeqCst)
}

/// Catches quietly, even under libFuzzer, whose own hook would end the process.
pub fn catch<T>(work: impl FnOnce() -> T + UnwindSafe) -> Result<T, Panic> {
    install_hook();
    IS_CATCHING.set(true);
    let outcome = panic::catch_unwind(work);
    IS_CATCHING.set(false);
    outcome.map_err(|_| CAUGHT.take().expect("the hook has seen it"))
}
