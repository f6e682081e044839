//! `tidemark backup` and `tidemark restore`: a logical copy of all sites at one position, over the PostgreSQL protocol.
//!
//! It holds statements and rows, and nothing of the plan, so it can be restored under another cluster file.

mod a4fe59d;
pub(super) mod continuous;
mod copies;
mod crossings;
mod doubts;
pub(super) mod last_writes;
pub(super) mod manifest;
mod owners;
pub mod pages;
mod reader;
mod rehearsal;
pub(super) mod requests;
pub mod restore;
pub(super) mod schema;
pub mod take;
mod unaccepted;
mod unsaved_values;
mod workspace;

use std::time::Duration;

use tidemark_harness::{Answer, Connection, Failure};

pub(super) const SCHEMA_QUERY: &str = "SELECT kind, name, text FROM tidemark.schema_dump";
pub(super) const STATE_QUERY: &str = "SELECT kind, name, text FROM tidemark.schema_state";
/// A node gives up on a statement long before, so this only ends the wait for one that is paused or cut off.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(60);

async fn ask(connection: &mut Connection, sql: &str) -> Result<Answer, Failure> {
    in_time(connection.query(sql)).await
}

async fn in_time(answer: impl Future<Output = Result<Answer, Failure>>) -> Result<Answer, Failure> {
    tokio::time::timeout(ANSWER_TIMEOUT, answer).await.unwrap_or_else(|late| Err(Failure::Lost(late.into())))
}
