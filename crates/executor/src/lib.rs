//! Runs a transaction's SQL statements: at the leader, for the run that commits, and on any node, for reads.
//!
//! A session sends a transaction as a [`Program`], and gets a [`Report`] back. To the core both are only bytes: it calls
//! [`SqlExecutor`] with a [`tidemark_base::Access`]. This crate knows nothing of sockets, sessions or replication.

mod audit;
mod claims;
mod columns;
mod copy_reader;
pub mod errors;
mod executor;
mod forwarded;
mod guard;
mod panics;
mod program;
mod quota;
mod recent;
mod referral;
mod remainder;
mod request_id;
mod rights;
mod run;
mod stopwatch;
mod verbatim;

pub use audit::{Auditor, Author, is_large_write};
pub use columns::Columns;
pub use copy_reader::{BINARY_SIGNATURE, CopyReader};
pub use executor::SqlExecutor;
pub use forwarded::Misplacement;
pub use guard::{Guard, Notes, Read, culprit};
pub use panics::{Layer, catch_panic, current_layer};
pub use program::{
    Answer, Call, CopyData, Digest, End, Input, Nesting, Program, Report, Statement, error_digest, footprint,
    partial_digest, sent_digest,
};
pub use referral::{Referral, Referring};
pub use remainder::Remainder;
pub use request_id::{DroppedCalls, EarlyAnswers, RequestId};
pub use rights::{Identity, grantee_of, rights_of};
pub use run::Run;
