//! The connections that have logged in, so that a cancel request or a shutdown can reach them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tidemark_executor::Identity;
use tokio::sync::Notify;

/// Draining ends once no connection has left for this long for each that remains, counting no more than that many.
const DRAIN_QUIET: (Duration, usize) = (Duration::from_millis(50), 20);
const DRAIN_TIME_MAX: Duration = Duration::from_secs(5);
const CLOSING_STEP: Duration = Duration::from_millis(10);
const CLOSING_STEPS_MAX: usize = 200;
const CLOSED_AT_ONCE_MIN: usize = 4;

#[derive(Default)]
pub struct Registry {
    connections: Mutex<FxHashMap<u64, Arc<Signals>>>,
    /// Each role that is logged in, by its serial, with how many connections it has. It is locked after `connections`.
    roles: Mutex<BTreeMap<u32, (Arc<Identity>, u32)>>,
    is_draining: AtomicBool,
}

/// Whose limit on connections has been reached.
#[derive(Debug, PartialEq)]
pub enum Full {
    Node,
    Role,
}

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
    /// The serial of its role, unless that is the founder.
    role: Option<u32>,
    cancelled: AtomicBool,
    /// Set for good once its role has been dropped.
    is_revoked: AtomicBool,
    /// When it was asked to close.
    closing: OnceLock<Instant>,
    changed: Notify,
}

impl Connections {
    pub fn count(&self) -> usize {
        self.0.count()
    }
}

impl Registry {
    /// No identity means the founder.
    pub fn register(
        self: &Arc<Self>,
        connections_max: usize,
        identity: Option<Arc<Identity>>,
        role_connections_max: Option<u32>,
    ) -> Result<Registration, Full> {
        let (mut connections, mut roles) = (self.connections.lock(), self.roles.lock());
        let role = identity.as_ref().map(|identity| identity.serial);
        let of_role = role.and_then(|role| roles.get(&role)).map_or(0, |(_, count)| *count);
        if connections.len() >= connections_max {
            return Err(Full::Node);
        } else if role_connections_max.is_some_and(|most| of_role >= most) {
            return Err(Full::Role);
        }
        roles.extend(identity.map(|identity| (identity.serial, (identity, of_role + 1))));
        let signals = Arc::new(Signals { role, ..Signals::default() });
        // Clients expect a positive process id.
        let mut keys = std::iter::repeat_with(|| (rand::random::<u64>() >> 1) | (1 << 32));
        let key = keys.find(|key| !connections.contains_key(key)).expect("the keys never end");
        connections.insert(key, signals.clone());
        Ok(Registration { key, signals, registry: self.clone() })
    }

    pub fn count(&self) -> usize {
        self.connections.lock().len()
    }

    pub fn cancel(&self, key: u64) {
        if let Some(signals) = self.connections.lock().get(&key) {
            signals.cancelled.store(true, Ordering::Relaxed);
            signals.changed.notify_one();
        }
    }

    pub fn roles(&self) -> Vec<Arc<Identity>> {
        self.roles.lock().values().map(|(identity, _)| identity.clone()).collect()
    }

    /// Ends the connections of the roles with these serials, and stops whatever they are running.
    pub fn revoke(&self, roles: &BTreeSet<u32>) {
        for signals in self.connections.lock().values().filter(|it| it.role.is_some_and(|role| roles.contains(&role))) {
            signals.is_revoked.store(true, Ordering::Relaxed);
            signals.close();
        }
    }

    /// Whether every connection should end as soon as it has answered its client, or logged it in.
    pub fn is_draining(&self) -> bool {
        self.is_draining.load(Ordering::Relaxed)
    }

    /// Asks every connection to end, and any that logs in later.
    ///
    /// A farewell to an idle client can cross its next request. One that follows an answer cannot, since the client was
    /// waiting for that. So the connections that are in use get some time to end in that way first.
    pub async fn close_all(&self) {
        self.is_draining.store(true, Ordering::Relaxed);
        let drain = async {
            let mut before = usize::MAX;
            while self.count() < before {
                before = self.count();
                tokio::time::sleep(DRAIN_QUIET.0 * before.min(DRAIN_QUIET.1) as u32).await;
            }
        };
        let _ = tokio::time::timeout(DRAIN_TIME_MAX, drain).await;
        self.close_present().await;
    }

    /// Asks every connection that has logged in to end, once it is not in the middle of a transaction.
    ///
    /// They are asked a few at a time. Thousands of farewells at once overflow the network's queues, so that clients
    /// send on connections that are closed, and then they all log in at the other nodes together.
    pub async fn close_present(&self) {
        let connections: Vec<_> = self.connections.lock().values().cloned().collect();
        let mut steps = tokio::time::interval(CLOSING_STEP);
        for some in connections.chunks(connections.len().div_ceil(CLOSING_STEPS_MAX).max(CLOSED_AT_ONCE_MIN)) {
            steps.tick().await;
            some.iter().for_each(|signals| signals.close());
        }
    }
}

impl Registration {
    pub fn process_id(&self) -> u32 {
        (self.key >> 32) as u32
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.registry.connections.lock().remove(&self.key);
        let mut roles = self.registry.roles.lock();
        if let Some(role) = self.signals.role
            && let Some((identity, count @ 2..)) = roles.remove(&role)
        {
            roles.insert(role, (identity, count - 1));
        }
    }
}

impl Signals {
    /// Completes at a cancel request, and uses it up.
    pub async fn cancelled(&self) {
        while !self.take_cancel() {
            self.changed.notified().await;
        }
    }

    /// The same, or as soon as the connection's role has been dropped.
    pub async fn cancelled_or_revoked(&self) {
        while !self.take_cancel() && !self.is_revoked() {
            self.changed.notified().await;
        }
    }

    pub fn is_revoked(&self) -> bool {
        self.is_revoked.load(Ordering::Relaxed)
    }

    pub async fn revoked(&self) {
        while !self.is_revoked() {
            self.changed.notified().await;
        }
    }

    pub fn take_cancel(&self) -> bool {
        self.cancelled.swap(false, Ordering::Relaxed)
    }

    pub async fn closing(&self) {
        while self.closing.get().is_none() {
            self.changed.notified().await;
        }
    }

    pub fn has_been_closing_for(&self, span: Duration) -> bool {
        self.closing.get().is_some_and(|since| since.elapsed() >= span)
    }

    fn close(&self) {
        self.closing.get_or_init(Instant::now);
        self.changed.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_place_is_refused_until_one_is_free_and_an_idle_connection_hears_of_a_shutdown() {
        let registry = Arc::<Registry>::default();
        let first = registry.register(1, None, None).unwrap();
        assert!(registry.register(1, None, None).is_err());
        registry.close_all().await;
        assert!(registry.is_draining() && first.signals.has_been_closing_for(Duration::ZERO));
        drop(first);
        assert!(registry.register(1, None, None).is_ok());
    }
}
