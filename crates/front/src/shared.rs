//! All that the sessions of one node share.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use tidemark_session::Shared;
use tidemark_session::door::Door;
use tokio::sync::Semaphore;

use crate::accounts::Accounts;
use crate::activity::Inquirer;
use crate::memory::client_pools;
use crate::protocol::login::Gate;
use crate::redirection::Redirection;
use crate::registry::Registry;
use crate::threads::Threads;
use crate::{Backend, FrontConfig, Limits, LogThrottle, SpareCore, SqlExecutor, Tally};
use tidemark_base::PerWorkload;

const READERS_RELEASED_AT_ONCE: usize = 2;
/// One step of a run can take a hundred megabytes before they are counted, so only the number of runs bounds that.
const SPARE_THREADS: usize = 4;

pub struct Front {
    pub backend: Arc<dyn Backend>,
    pub sessions: Arc<Shared>,
    pub limits: Limits,
    pub threads: Threads,
    /// A permit for each background thread.
    pub background_threads: PerWorkload<Arc<Semaphore>>,
    /// Confined roles need one of these too, for a writer's thread, so that they cannot take all of those.
    pub confined_threads: Arc<Semaphore>,
    /// For each role that is connected. None is the founder.
    role_threads: parking_lot::Mutex<BTreeMap<Option<u32>, Weak<RoleThreads>>>,
    pub spare_core: SpareCore,
    /// A run on that needs one of these, beside its role's own permit.
    pub spare_threads: Arc<Semaphore>,
    /// One fewer than there are, so that no role can take them all.
    role_threads_max: usize,
    /// The queue for the client threads that readers join once they have had their turn. See `Connection::yield_now`.
    pub reader_queue: Semaphore,
    pub door: Arc<Door>,
    pub tally: Arc<Tally>,
    pub registry: Arc<Registry>,
    pub inquirer: Arc<Inquirer>,
    pub gate: Gate,
    /// Wakes the builder of indexes.
    pub new_index: Arc<tokio::sync::Notify>,
    pub coroutines: crate::coroutine::Coroutines,
    /// Wakes the [herald](crate::herald).
    pub has_listener: tokio::sync::Notify,
    pub accounts: Accounts,
    pub redirection: Redirection,
    pub wrong_password_warning: LogThrottle,
    pub full_warning: LogThrottle,
}

/// One role's shares of the background threads.
pub struct RoleThreads {
    /// The permits that it needs too for a reader's thread. The founder has no limit.
    pub read: Option<Arc<Semaphore>>,
    /// One permit, for a run on the [`SpareCore`] when it has waited long for a thread.
    pub spare: Arc<Semaphore>,
}

impl Front {
    pub fn threads_of(&self, role: Option<u32>) -> Arc<RoleThreads> {
        let mut roles = self.role_threads.lock();
        roles.get(&role).and_then(Weak::upgrade).unwrap_or_else(|| {
            // Roles that have gone are forgotten whenever their number has doubled, or so.
            if roles.len().is_power_of_two() {
                roles.retain(|_, threads| threads.strong_count() > 0);
            }
            let read = role.map(|_| Arc::new(Semaphore::new(self.role_threads_max)));
            let threads = Arc::new(RoleThreads { read, spare: Arc::new(Semaphore::new(1)) });
            roles.insert(role, Arc::downgrade(&threads));
            threads
        })
    }

    pub fn new(backend: Arc<dyn Backend>, executor: Arc<SqlExecutor>, config: FrontConfig) -> Self {
        let (memory, threads) = (client_pools(config.limits.memory_bytes_max), config.limits.long_runs_max);
        Self {
            backend,
            sessions: Arc::new(Shared {
                executor,
                forwarded: Default::default(),
                limits: config.limits.clone(),
                memory,
                forecast: Default::default(),
                hearing: Default::default(),
                waiters: Default::default(),
                stocks: Default::default(),
                statements: Default::default(),
            }),
            background_threads: PerWorkload { read: threads, write: threads }.map(Semaphore::new).map(Arc::new),
            confined_threads: Arc::new(Semaphore::new(threads.div_ceil(2))),
            role_threads: Default::default(),
            spare_core: SpareCore::default(),
            spare_threads: Arc::new(Semaphore::new(SPARE_THREADS)),
            role_threads_max: (threads - 1).max(1),
            reader_queue: Semaphore::new(READERS_RELEASED_AT_ONCE),
            registry: config.connections.0.clone(),
            inquirer: Arc::new(Inquirer::new(config.connections.0.member)),
            gate: Gate::new(&config),
            new_index: Arc::default(),
            coroutines: Default::default(),
            has_listener: Default::default(),
            accounts: Accounts::new(&config),
            redirection: Redirection::default(),
            wrong_password_warning: LogThrottle::default(),
            full_warning: LogThrottle::default(),
            door: Arc::default(),
            threads: Threads::new(config.threads),
            tally: config.tally,
            limits: config.limits,
        }
    }
}
