//! Reads that do not pass through the leader. They hold nothing and delay nobody.
//!
//! A reader starts at its node's position and moves back until all that it reads is complete. What it then sees is a
//! prefix of the serial order. It waits only if that prefix is older than its client will accept.

mod attempt;
mod awaited;
mod readers;
mod request;
mod snapshot;
mod view;
mod wanted_rows;

pub use self::attempt::{Answer, Attempt};
pub use self::awaited::Awaited;
pub(crate) use self::readers::{Pin, Readers};
pub use self::request::ReadRequest;
pub use self::snapshot::{Snapshot, Step};
pub(crate) use self::view::{MemberSight, Sight};
pub use self::view::{SchemaVersion, View};
pub use self::wanted_rows::RowClaim;
pub(crate) use self::wanted_rows::WantedRows;
