//! The open connections, so that a cancel request or a shutdown can reach them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

#[derive(Default)]
pub struct Registry(Mutex<FxHashMap<u64, Arc<Signals>>>);

/// What an operator may know of the registry.
#[derive(Clone, Default)]
pub struct Connections(pub(crate) Arc<Registry>);

/// A connection's place in the registry, until it is dropped.
pub struct Registration {
    /// The "process id" and secret that the client is given, as one random number.
    pub key: u64,
    pub signals: Arc<Signals>,
    registry: Arc<Registry>,
}

/// What others can tell a connection.
#[derive(Default)]
pub struct Signals {
    cancelled: AtomicBool,
    closing: AtomicBool,
    changed: Notify,
}

impl Connections {
    pub fn count(&self) -> usize {
        self.0.count()
    }
}

impl Registry {
    pub fn register(self: &Arc<Self>) -> Registration {
        let signals = Arc::<Signals>::default();
        let mut connections = self.0.lock();
        // Clients expect a positive process id.
        let mut keys = std::iter::repeat_with(|| (rand::random::<u64>() >> 1) | (1 << 32));
        let key = keys.find(|key| !connections.contains_key(key)).expect("the keys never end");
        connections.insert(key, signals.clone());
        Registration { key, signals, registry: self.clone() }
    }

    pub fn count(&self) -> usize {
        self.0.lock().len()
    }

    pub fn cancel(&self, key: u64) {
        if let Some(signals) = self.0.lock().get(&key) {
            signals.raise(&signals.cancelled);
        }
    }

    /// Asks every connection to end once it is not in the middle of a statement.
    pub fn close_all(&self) {
        self.0.lock().values().for_each(|signals| signals.raise(&signals.closing));
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.registry.0.lock().remove(&self.key);
    }
}

impl Signals {
    /// Completes at a cancel request, and uses it up.
    pub async fn cancelled(&self) {
        while !self.take_cancel() {
            self.changed.notified().await;
        }
    }

    pub fn take_cancel(&self) -> bool {
        self.cancelled.swap(false, Ordering::Relaxed)
    }

    pub async fn closing(&self) {
        while !self.closing.load(Ordering::Relaxed) {
            self.changed.notified().await;
        }
    }

    fn raise(&self, flag: &AtomicBool) {
        flag.store(true, Ordering::Relaxed);
        self.changed.notify_one();
    }
}
