//! The front door: the PostgreSQL protocol and client sessions.
//!
//! A session gathers a client's statements into a program, and runs nothing until the client needs an answer. If that
//! moment is the transaction's end, the program runs in one piece: on this node's view if it cannot write, and else at
//! the leader, through [`SqlExecutor`]. If the moment comes earlier, the statements run on a snapshot, and at COMMIT
//! the leader runs them again and compares their answers with those that the client saw.
//!
//! To follow a booking, read `listener`, which takes a connection through `protocol::login`; then `session`, which notes
//! its statements and chooses where they run; then `program`, which is what runs, here or at the leader. `memory`,
//! `shedding` and `panics` keep one client from harming the rest. `index_builder` and `trial` are the node's own clients.

mod accounts;
mod backend;
mod config;
mod index_builder;
mod listener;
mod protocol;
mod registry;
mod session;
mod shared;
mod shedding;
mod tally;
mod trial;
mod unauthenticated;

pub use accounts::founder_verifier;
pub use backend::{Backend, Submitted};
pub use config::{FrontConfig, Tls};
pub use listener::serve;
pub use registry::Connections;
pub use tally::{Blame, LATENCY_BOUNDS_MS, Tally, Traffic, Transactions};
pub use tidemark_executor::{Layer, SqlExecutor, current_layer};
pub use tidemark_session::Limits;
use tidemark_session::{errors, memory, settings};
pub use tokio_rustls::rustls;
pub use unauthenticated::{ConnectionLimiter, LogThrottle, Origin, PendingConnection};
