//! The front door: clients' sockets, their logins, and the threads that their sessions run on.
//!
//! `listener` accepts a connection and takes it through `protocol::login`. `connection` then runs a
//! [`tidemark_session::Session`] on it, which decides everything about statements and transactions.
//! `index_builder`, `validation_lease`, `schema_cleanup` and `voters` are the
//! node's own clients. `activity` lists and signals the connections of the whole site. `ledger` accounts for each
//! statement.

mod accounts;
mod activity;
mod backend;
mod claim_expiry;
mod config;
mod connection;
mod coroutine;
mod counter_teller;
mod herald;
mod index_builder;
mod ledger;
mod listener;
mod looks;
mod precedence;
mod protocol;
mod redirection;
mod registry;
mod schema_cleanup;
mod shared;
mod spare_core;
mod statements;
mod surveyor;
mod sweeper;
mod tally;
mod threads;
mod unauthenticated;
mod upkeep;
mod validation_lease;
mod waiting_reads;

pub use accounts::founder_verifier;
pub use activity::{Inquiry, NodeReport};
pub use backend::{Backend, Submitted};
pub use config::{FrontConfig, LoginSecrets, Tls};
pub use ledger::audited_executor;
pub use listener::serve;
pub use registry::Connections;
pub use spare_core::SpareCore;
pub use tally::{Blame, LATENCY_BOUNDS_MS, Tally, Traffic, Transactions};
pub use tidemark_executor::{Layer, SqlExecutor, current_layer};
pub use tidemark_session::Limits;
use tidemark_session::{errors, memory, settings};
pub use tokio_rustls::rustls;
pub use unauthenticated::{ConnectionLimiter, LogThrottle, Origin, PendingConnection};
pub use waiting_reads::WaitingReads;

/// The target of the log records that say who did what.
pub const AUDIT: &str = "tidemark::audit";
/// The target of what `log_statement` and `log_min_duration_statement` ask for.
pub const STATEMENT_LOG: &str = "tidemark::statement";
