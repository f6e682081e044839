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
mod copy;
mod errors;
mod index_builder;
mod listener;
mod memory;
mod panics;
mod program;
mod protocol;
mod registry;
mod session;
mod settings;
mod shared;
mod shedding;
mod strangers;
mod tally;
mod trial;

pub use backend::{Backend, Submitted};
pub use config::{FrontConfig, Limits, Tls};
pub use listener::serve;
pub use panics::{Layer, current_layer};
pub use program::SqlExecutor;
pub use registry::Connections;
pub use strangers::{Guest, Lobby, Origin, Seldom};
pub use tally::{Blame, LATENCY_BOUNDS_MS, Tally, Traffic, Transactions};
pub use tokio_rustls::rustls;
