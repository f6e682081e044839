//! The connections that have logged in, so that they can be listed, and a cancel request, a signal or a shutdown can reach them.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tidemark_base::Moment;
use tidemark_core::Ticket;
use tidemark_executor::Identity;
use tidemark_session::Watch;
use tidemark_sql::activity::{self, Signal};
use tokio::sync::Notify;

use crate::Transactions;
use crate::statements::Statements;

/// Draining ends once no connection has left for this long for each that remains, counting no more than that many.
const DRAIN_QUIET: (Duration, usize) = (Duration::from_millis(50), 20);
const DRAIN_TIME_MAX: Duration = Duration::from_secs(5);
const CLOSING_STEP: Duration = Duration::from_millis(10);
const CLOSING_STEPS_MAX: usize = 200;
const CLOSED_AT_ONCE_MIN: usize = 4;
const WALL_CLOCK_STEP_MIN_MICROS: u64 = 50_000;
const NO_TICKET: u64 = u64::MAX;

#[derive(Default)]
pub struct Registry {
    /// Which of its site's nodes this is.
    pub member: u8,
    /// By process id.
    connections: Mutex<FxHashMap<u32, Arc<Signals>>>,
    /// Each role that is logged in, by its serial, with how many connections it has. It is locked after `connections`.
    roles: Mutex<BTreeMap<u32, (Arc<Identity>, u32)>>,
    is_draining: AtomicBool,
    wall_offset: Mutex<i64>,
    pub statements: Statements,
    /// See [`tidemark_sql::UnfinishedIndexes::failed`], as of the builder's last look.
    pub failed_indexes: Mutex<Vec<(String, String)>>,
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

/// Who is on a connection.
pub struct Caller {
    pub user: String,
    pub address: SocketAddr,
    pub logged_in: Moment,
    pub watch: Arc<Watch>,
}

/// What others can tell a connection, and see of it.
pub struct Signals {
    key: u64,
    pub caller: Caller,
    /// That of the request whose outcome it is waiting for.
    ticket: AtomicU64,
    /// The serial of its role, unless that is the founder.
    pub role: Option<u32>,
    cancelled: AtomicBool,
    /// Set once it must end at once.
    revocation: OnceLock<Revocation>,
    /// When it was asked to close.
    closing: OnceLock<Instant>,
    changed: Notify,
    /// Its task, for `closing`. Every wait for a client's next message asks, and a `Notify` would be joined and left each time.
    task: Mutex<Option<Waker>>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Revocation {
    RoleDropped,
    Terminated,
}

impl Connections {
    pub fn of_member(member: u8) -> Self {
        Self(Arc::new(Registry { member, ..Registry::default() }))
    }

    /// A connection that has gone is passed over.
    pub fn deliver(&self, Signal { process_id, terminates }: Signal) {
        if let Some(signals) = self.0.connections.lock().get(&process_id) {
            if terminates {
                signals.revoke(Revocation::Terminated);
            }
            signals.cancel();
        }
    }

    pub fn count(&self) -> usize {
        self.0.count()
    }

    /// Each with its owner.
    pub fn failed_indexes(&self) -> Vec<(String, String)> {
        self.0.failed_indexes.lock().clone()
    }

    /// By function or verb.
    pub fn statements_by_kind(&self) -> Vec<(String, Transactions)> {
        self.0.statements.by_kind()
    }
}

impl Registry {
    /// No identity means the founder.
    pub fn register(
        self: &Arc<Self>,
        caller: Caller,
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
        let mut ids = std::iter::repeat_with(|| activity::process_id(self.member, rand::random()));
        let process_id = ids.find(|id| !connections.contains_key(id)).expect("the ids never end");
        let key = u64::from(process_id) << 32 | u64::from(rand::random::<u32>());
        let (cancelled, revocation, closing, changed, task) = Default::default();
        let signals = Arc::new(Signals {
            key,
            caller,
            ticket: NO_TICKET.into(),
            role,
            cancelled,
            revocation,
            closing,
            changed,
            task,
        });
        connections.insert(process_id, signals.clone());
        Ok(Registration { key, signals, registry: self.clone() })
    }

    pub fn count(&self) -> usize {
        self.connections.lock().len()
    }

    pub fn cancel(&self, key: u64) {
        if let Some(signals) = self.connections.lock().get(&process_id_in(key)).filter(|it| it.key == key) {
            signals.cancel();
        }
    }

    /// With their process ids.
    pub fn all(&self) -> Vec<(u32, Arc<Signals>)> {
        self.connections.lock().iter().map(|(&process_id, signals)| (process_id, signals.clone())).collect()
    }

    /// What to add to a moment to get its time of day. Scripts know a statement by its `query_start`, which must not waver
    /// between two looks. So this follows what is `measured` only when the wall clock has been set.
    pub fn wall_offset(&self, measured: i64) -> i64 {
        let mut offset = self.wall_offset.lock();
        if offset.abs_diff(measured) >= WALL_CLOCK_STEP_MIN_MICROS {
            *offset = measured;
        }
        *offset
    }

    pub fn roles(&self) -> Vec<Arc<Identity>> {
        self.roles.lock().values().map(|(identity, _)| identity.clone()).collect()
    }

    /// Ends the connections of the roles with these serials, and stops whatever they are running.
    pub fn revoke(&self, roles: &BTreeSet<u32>) {
        for signals in self.connections.lock().values().filter(|it| it.role.is_some_and(|role| roles.contains(&role))) {
            signals.revoke(Revocation::RoleDropped);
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
        process_id_in(self.key)
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.registry.connections.lock().remove(&self.process_id());
        let mut roles = self.registry.roles.lock();
        if let Some(role) = self.signals.role
            && let Some((identity, count @ 2..)) = roles.remove(&role)
        {
            roles.insert(role, (identity, count - 1));
        }
    }
}

impl Signals {
    pub fn ticket(&self) -> Option<Ticket> {
        Some(self.ticket.load(Ordering::Relaxed)).filter(|&ticket| ticket != NO_TICKET).map(Ticket)
    }

    pub fn set_ticket(&self, ticket: Option<Ticket>) {
        self.ticket.store(ticket.map_or(NO_TICKET, |ticket| ticket.0), Ordering::Relaxed);
    }

    /// Completes at a cancel request, and uses it up, or as soon as the connection is revoked.
    pub async fn cancelled_or_revoked(&self) {
        while !self.take_cancel() && !self.is_revoked() {
            self.changed.notified().await;
        }
    }

    pub fn is_revoked(&self) -> bool {
        self.revocation().is_some()
    }

    pub fn revocation(&self) -> Option<Revocation> {
        self.revocation.get().copied()
    }

    pub async fn revoked(&self) {
        while !self.is_revoked() {
            self.changed.notified().await;
        }
    }

    pub fn take_cancel(&self) -> bool {
        self.cancelled.swap(false, Ordering::Relaxed)
    }

    /// Only the connection's own task may wait for this.
    pub fn closing(&self) -> impl Future<Output = ()> {
        std::future::poll_fn(|context| {
            let mut task = self.task.lock();
            if !task.as_ref().is_some_and(|task| task.will_wake(context.waker())) {
                *task = Some(context.waker().clone());
            }
            if self.closing.get().is_some() { Poll::Ready(()) } else { Poll::Pending }
        })
    }

    pub fn has_been_closing_for(&self, span: Duration) -> bool {
        self.closing.get().is_some_and(|since| since.elapsed() >= span)
    }

    fn cancel(&self) {
        self.cancelled.store(true, Ordering::Relaxed);
        self.changed.notify_one();
    }

    fn revoke(&self, why: Revocation) {
        self.revocation.get_or_init(|| why);
        self.close();
    }

    fn close(&self) {
        self.closing.get_or_init(Instant::now);
        self.changed.notify_one();
        self.task.lock().iter().for_each(Waker::wake_by_ref);
    }
}

fn process_id_in(key: u64) -> u32 {
    (key >> 32) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_place_is_refused_until_one_is_free_and_an_idle_connection_hears_of_a_shutdown() {
        let registry = Arc::<Registry>::default();
        let register = || {
            let (user, logged_in, watch) = Default::default();
            registry.register(Caller { user, address: ([127, 0, 0, 1], 1).into(), logged_in, watch }, 1, None, None)
        };
        let first = register().unwrap();
        assert!(register().is_err());
        registry.close_all().await;
        assert!(registry.is_draining() && first.signals.has_been_closing_for(Duration::ZERO));
        drop(first);
        assert!(register().is_ok());
    }
}
