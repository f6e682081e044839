//! Reads one site at the backup's position, for as long as that takes.
//!
//! A session keeps every statement of an open block, and refuses more than it has room for. So the reading moves on to a new
//! block from time to time. The old one keeps the position's versions until the new one is open.

use anyhow::{Context, ensure};
use tidemark_harness::{Connection, Failure, Row, Target};
use tidemark_sql::setting::{KNOWN_DUMP_EDITION, USE_UNACCEPTED_ROWS, WITHOUT_SITES};
use tidemark_sql::{DUMP_EDITION, literal};

use super::{ask, in_time};

/// A small part of what a session keeps of one block.
const BLOCK_BYTES_MAX: usize = 4 << 20;
/// At least what a session counts for a statement besides its text.
const STATEMENT_OVERHEAD_BYTES: usize = 1024;
const DIGEST_QUERY: &str = "SELECT text FROM tidemark.schema_state WHERE kind = 'catalog'";
const COPY_TOO_STALE: &str = "55T02";

pub struct Reader {
    target: Target,
    /// Counted round, as for [`Target::connect`]. It rises if the reading moves on to another.
    pub node: usize,
    position: String,
    without: Vec<String>,
    connection: Connection,
    block_bytes: usize,
    /// Of the site's catalog. A change to the schema reaches a site after its position has passed, and an open block is
    /// refused if one reaches it. Between two blocks, only this tells.
    pub digest: String,
}

impl Reader {
    /// `connection` is to that `node` of `target`.
    pub async fn open(
        mut connection: Connection,
        target: Target,
        node: usize,
        position: String,
        without: Vec<String>,
    ) -> anyhow::Result<Self> {
        let sql = format!("SET tidemark.at = '{position}'; BEGIN READ ONLY; {DIGEST_QUERY}");
        let answer = ask(&mut connection, &sql).await?;
        let digest =
            answer.outcomes.last().and_then(|outcome| outcome.value()).context("it has no catalog")?.to_owned();
        Ok(Self { target, node, position, without, connection, block_bytes: 0, digest })
    }

    pub async fn rows(&mut self, query: &str) -> anyhow::Result<Vec<Row>> {
        Ok(self.first_rows(query, usize::MAX).await?.0)
    }

    /// The rows up to the one with which they reach `bytes_max`, and whether the query had more.
    pub async fn first_rows(&mut self, query: &str, bytes_max: usize) -> anyhow::Result<(Vec<Row>, bool)> {
        if self.block_bytes > BLOCK_BYTES_MAX {
            let (mut connection, node) = connect(&self.target, self.node).await?;
            prepare(&mut connection, &self.without).await?;
            let (target, position) = (self.target.clone(), self.position.clone());
            let next = Self::open(connection, target, node, position, self.without.clone()).await?;
            ensure!(next.digest == self.digest, too_early("the schema has changed".to_owned()));
            *self = next;
        }
        self.block_bytes += query.len() + STATEMENT_OVERHEAD_BYTES;
        let outcome = in_time(self.connection.query_start(query, bytes_max)).await?.outcomes.pop().unwrap_or_default();
        let has_more = outcome.tag != format!("SELECT {}", outcome.rows.len());
        Ok((outcome.rows, has_more))
    }
}

/// As [`Target::connect`], with the number of the node that it has reached.
pub async fn connect(target: &Target, first: usize) -> Result<(Connection, usize), Failure> {
    let mut node = first;
    loop {
        match target.connect_to(node).await {
            Err(_) if node + 1 < first + target.addresses.len() => node += 1,
            connected => return Ok((connected?, node)),
        }
    }
}

/// Tells the node how much this program can save, so that one of a later release refuses it.
///
/// Has a group's member show its rows without waiting for `sites`, and an idle site show those that it has yet to erase. If these
/// sites are lost, the rows may be nowhere else.
pub async fn prepare(connection: &mut Connection, sites: &[String]) -> Result<(), Failure> {
    ask(connection, &format!("SET {KNOWN_DUMP_EDITION} = {DUMP_EDITION}")).await?;
    if !sites.is_empty() {
        let sites = literal(&sites.join(","));
        ask(connection, &format!("SET {USE_UNACCEPTED_ROWS} = on; SET {WITHOUT_SITES} = {sites}")).await?;
    }
    Ok(())
}

/// A failure after which the backup starts again.
pub fn too_early(message: String) -> Failure {
    Failure::Error { code: COPY_TOO_STALE.into(), message }
}
