//! A client's session and its transactions, without I/O.
//!
//! A session collects a client's statements into a program, and runs nothing until the client needs an answer. If that
//! moment is the transaction's end, the program runs in one piece: on this node's view if it cannot write, and else at
//! the leader. If the moment comes earlier, the statements run on a snapshot, and at COMMIT the leader runs them again
//! and compares their answers with those that the client saw.
//!
//! Sockets, clocks, threads and the node are behind [`Host`], so the server and the simulator run the same code.
//!
//! | type | what it owns |
//! | --- | --- |
//! | [`Session`] | The parts below. It interprets the client's messages. |
//! | `Statements`, `Portals` | Prepared statements, and those that have been bound to parameters. |
//! | [`KnownStatements`] | What the node's sessions share of those: where each runs, while the schema stays the same. |
//! | `Cursors` | The answers that DECLARE has kept. |
//! | `Stream` | The rows of a cursor or a portal that are computed only as the client takes them. |
//! | `ScopedSettings` | The settings, and what COMMIT or ROLLBACK will make of them. |
//! | `Replies` | The output, with a gap for each answer that is not known yet. |
//! | `Block` | Whether the client is inside BEGIN...COMMIT, with its `Savepoints` and its `Transaction`. |
//! | `Transaction` | The calls, and the state machine that decides where they run and what came of them. |
//! | `History` | What earlier transactions mean for later ones, such as the newest position seen. |
//! | `Retries` | Which transactions are retries of those that lost, and so get a lease. |
//! | `Habits` | What the node's blocks go on to read and write, so that they can wait for a window first. |
//! | [`Hearing`] | The latest notifications, which the node's listeners share. |
//! | [`Watch`] | What `pg_stat_activity` shows of it. |
//! | `Runner` | The host. It drives the state machine, and does all its waiting. |

mod block;
mod claims;
mod cursors;
mod describe;
pub mod door;
mod errands;
pub mod errors;
mod forecast;
mod forwarding;
mod habits;
mod hearing;
mod history;
mod host;
mod job;
mod known;
mod limits;
mod locks;
pub mod memory;
mod parameters;
mod portals;
pub mod protocol;
mod ran;
mod replies;
mod retries;
mod runner;
mod savepoints;
mod scoped_settings;
mod sequences;
mod session;
pub mod settings;
mod statements;
mod stream;
mod transaction;
mod validation;
mod watch;
mod window_demand;

pub use forecast::Forecast;
pub use forwarding::Forwarded;
pub use hearing::Hearing;
pub use host::{Cancelled, Coroutine, Host, Interruption, Location, Metric, Shared, Submission};
pub use known::KnownStatements;
pub use limits::Limits;
pub use locks::Waiters;
pub use ran::{Ran, Standing};
pub use sequences::Stocks;
pub use session::{Login, Session};
use tidemark_core::Request;
use tidemark_executor::Program;
pub use validation::validation_step;
pub use watch::{Glimpse, Watch};

/// Asks the leader to run `program`, with no demands on freshness or time.
pub fn request_for(program: &Program) -> Request {
    Request { program: program.encode(), ..Request::default() }
}
