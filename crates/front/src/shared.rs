//! All that the sessions of one node share.

use std::sync::Arc;

use tidemark_session::Shared;
use tokio::sync::Semaphore;

use crate::accounts::Accounts;
use crate::memory::client_pools;
use crate::protocol::login::Gate;
use crate::registry::Registry;
use crate::shedding::Shedding;
use crate::{Backend, FrontConfig, Limits, LogThrottle, SqlExecutor, Tally};
use tidemark_base::PerWorkload;

const READERS_RELEASED_AT_ONCE: usize = 2;

pub struct Front {
    pub backend: Arc<dyn Backend>,
    pub sessions: Arc<Shared>,
    pub limits: Limits,
    /// A permit for each background thread.
    pub background_threads: PerWorkload<Arc<Semaphore>>,
    /// Confined roles need one of these too, for a writer's thread, so that they cannot take all of those.
    pub confined_threads: Arc<Semaphore>,
    /// The queue for the client threads that readers join once they have had their turn. See `Connection::yield_now`.
    pub reader_queue: Semaphore,
    pub shedding: Arc<Shedding>,
    pub tally: Arc<Tally>,
    pub registry: Arc<Registry>,
    pub gate: Gate,
    pub accounts: Accounts,
    pub wrong_password_warning: LogThrottle,
    pub full_warning: LogThrottle,
}

impl Front {
    pub fn new(backend: Arc<dyn Backend>, executor: Arc<SqlExecutor>, config: FrontConfig) -> Self {
        let (memory, threads) = (client_pools(config.limits.memory_bytes_max), config.limits.long_runs_max);
        Self {
            backend,
            sessions: Arc::new(Shared {
                executor,
                limits: config.limits.clone(),
                memory,
                forecast: Default::default(),
                stocks: Default::default(),
            }),
            background_threads: PerWorkload { read: threads, write: threads }.map(Semaphore::new).map(Arc::new),
            confined_threads: Arc::new(Semaphore::new(threads.div_ceil(2))),
            reader_queue: Semaphore::new(READERS_RELEASED_AT_ONCE),
            registry: config.connections.0.clone(),
            gate: Gate::new(&config),
            accounts: Accounts::new(&config),
            wrong_password_warning: LogThrottle::default(),
            full_warning: LogThrottle::default(),
            shedding: Arc::default(),
            tally: config.tally,
            limits: config.limits,
        }
    }
}
