//! What `bench`, `verify`, `load` and `backup` share: a cluster as an outsider sees it.
//!
//! This crate must never depend on the store's own crates. It knows the PostgreSQL protocol, the cluster file,
//! `endpoints.json` and the command line, so that a mistake inside the store cannot hide in its own checker.

mod connection;
mod control;
mod endpoints;
mod scram;
mod signatures;
mod socket;
mod topology;
mod writer;

pub use connection::{Answer, Connection, Failure, Outcome, Row, is_passing_refusal};
pub use control::{Control, Interrupted, TemporaryCluster, interrupted};
pub use endpoints::{Address, Endpoints, Login, Protocol, Target};
pub use socket::{Socket, open_socket};
pub use topology::{Copies, Topology};
pub use writer::Writer;
