//! All that the sessions of one node share.

use std::sync::Arc;

use tidemark_session::Shared;
use tokio::sync::Semaphore;

use crate::accounts::Accounts;
use crate::memory::Memory;
use crate::protocol::login::Gate;
use crate::registry::Registry;
use crate::shedding::Shedding;
use crate::{Backend, FrontConfig, Limits, LogThrottle, SqlExecutor, Tally};

pub struct Front {
    pub backend: Arc<dyn Backend>,
    pub sessions: Arc<Shared>,
    pub limits: Limits,
    pub memory: Arc<Memory>,
    /// A permit for each background thread of the pool for reads, and likewise for writes.
    pub read_threads: Arc<Semaphore>,
    pub write_threads: Arc<Semaphore>,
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
        let memory = Memory::new(config.limits.memory_bytes_max);
        Self {
            backend,
            sessions: Arc::new(Shared { executor, limits: config.limits.clone(), memory: memory.clone() }),
            memory,
            read_threads: Arc::new(Semaphore::new(config.limits.long_runs_max)),
            write_threads: Arc::new(Semaphore::new(config.limits.long_runs_max)),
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
