//! Asks a site which table goes by a name now. The progress file holds only for the table that it was written for.

use anyhow::{Context, bail};
use tidemark_harness::{Topology, Writer};
use tidemark_sql::literal;

/// So that the count stays quick, however much has been loaded.
const COUNTED_ROWS_MAX: u64 = 1_000_000;

pub struct Destination {
    /// It differs between clusters, and changes if the table is made anew or truncated.
    pub identity: String,
    /// None for a table that has a home.
    owner_column: Option<String>,
}

impl Destination {
    /// `table` is a name with its schema.
    pub async fn ask(site: &mut Writer, table: &str) -> anyhow::Result<Self> {
        let query = format!("SELECT kind, text FROM tidemark.schema_state WHERE name = {}", literal(table));
        let rows = site.read(&query).await.with_context(|| format!("cannot look up {table}"))?.rows;
        let text = |kind: &str| rows.iter().find(|row| row[0].as_deref() == Some(kind))?[1].clone();
        let Some(identity) = text("identity") else { bail!("42P01: there is no table {table}") };
        Ok(Self { identity, owner_column: text("owner column") })
    }

    /// False only if the table has fewer than `rows` rows of the owners that `name`, the site's, is sent.
    pub async fn may_have(
        &self,
        site: &mut Writer,
        (name, topology): (&str, &Topology),
        table: &str,
        rows: u64,
    ) -> anyhow::Result<bool> {
        let owners = topology.owners().filter(|owner| topology.writers(owner)[0] == name).map(|owner| literal(owner));
        let owners = Vec::from_iter(owners).join(", ");
        let filter = self.owner_column.as_ref().map_or(String::new(), |it| format!("WHERE {it} IN ({owners})"));
        let rows = rows.min(COUNTED_ROWS_MAX);
        let query = format!("SELECT 1 FROM {table} {filter} OFFSET {} LIMIT 1", rows.saturating_sub(1));
        Ok(rows == 0 || !site.read(&query).await.context("cannot count the rows loaded so far")?.rows.is_empty())
    }
}
