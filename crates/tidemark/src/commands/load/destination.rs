//! Asks a site which table goes by a name now. The progress file holds only for the table that it was written for.

use std::collections::BTreeMap;

use anyhow::{Context, bail};
use tidemark_harness::{Row, Topology, Writer};
use tidemark_sql::setting::RESTORING;
use tidemark_sql::{literal, quoted};
use tidemark_value::Type;

use super::batches::RowOwner;
use super::ids::IdColumn;
use super::layout::{Column, Owner, Target};

/// So that the count stays quick, however much has been loaded.
const COUNTED_ROWS_MAX: u64 = 1_000_000;
const PROGRAM_LIMIT_EXCEEDED: &str = "54000";

pub struct Destination {
    /// It differs between clusters, and changes if the table is made anew or truncated.
    pub identity: String,
    /// None for a table that has a home.
    owner_column: Option<String>,
    home: Option<String>,
    id_sequence: Option<String>,
    /// Whether a foreign key may make a row need an earlier one.
    pub refers_to_itself: bool,
}

/// By OID: the one that each is over, and whether it is `NOT NULL`.
struct Domains(BTreeMap<String, (String, bool)>);

impl Domains {
    async fn ask(site: &mut Writer) -> anyhow::Result<Self> {
        let query = "SELECT oid, typbasetype, typnotnull FROM pg_type WHERE typtype = 'd'";
        let rows = site.read(query).await.context("cannot look up the domains")?.rows;
        let entry = |row: &Row| Some((row[0].clone()?, (row[1].clone()?, row[2].as_deref() == Some("t"))));
        Ok(Self(rows.iter().filter_map(entry).collect()))
    }

    /// The built-in type of the values of `oid`, if they have one, and whether a domain refuses NULL.
    fn base<'a>(&'a self, mut oid: &'a str) -> (Option<Type>, bool) {
        let mut refuses_null = false;
        while let Some((base, not_null)) = self.0.get(oid) {
            (oid, refuses_null) = (base, refuses_null || *not_null);
        }
        (oid.parse().ok().and_then(Type::from_oid), refuses_null)
    }
}

impl Destination {
    /// `table` is a name with its schema.
    pub async fn ask(site: &mut Writer, table: &str) -> anyhow::Result<Self> {
        let query = format!("SELECT kind, text FROM tidemark.schema_state WHERE name = {}", literal(table));
        let rows = site.read(&query).await.with_context(|| format!("cannot look up {table}"))?.rows;
        let text = |kind: &str| rows.iter().find(|row| row[0].as_deref() == Some(kind))?[1].clone();
        let Some(identity) = text("identity") else { bail!("42P01: there is no table {table}") };
        let query = format!(
            "SELECT 1 FROM pg_constraint WHERE conrelid = to_regclass({}) AND confrelid = conrelid",
            literal(table)
        );
        let refers_to_itself = match site.read(&query).await {
            // To take it that it does costs only time, so no size of the schema stops a restore here.
            Err(failure) if failure.code() == PROGRAM_LIMIT_EXCEEDED => true,
            keys => !keys.with_context(|| format!("cannot look up the keys of {table}"))?.rows.is_empty(),
        };
        Ok(Self {
            identity,
            refers_to_itself,
            owner_column: text("owner column"),
            home: text("home"),
            id_sequence: text("id sequence"),
        })
    }

    /// `listed` are the columns that the command names, if any. One that the table lacks is left for the site to refuse, which
    /// first looks whether an earlier run has loaded the batch.
    pub async fn target(
        &self,
        site: &mut Writer,
        table: &str,
        listed: Vec<String>,
        topology: &Topology,
    ) -> anyhow::Result<Target> {
        let query = format!(
            "SELECT attname, atttypid, attnotnull FROM pg_attribute WHERE attrelid = {}::regclass AND attnum > 0 AND NOT attisdropped \
             AND attgenerated = '' \
             ORDER BY attnum",
            literal(table)
        );
        let rows = site.read(&query).await.with_context(|| format!("cannot look up the columns of {table}"))?.rows;
        let domains = Domains::ask(site).await?;
        let mut all = Vec::from_iter(rows.iter().map(|row| {
            let (of, refuses_null) = domains.base(row[1].as_deref().unwrap_or_default());
            let has_fractions = matches!(of, Some(Type::Numeric | Type::Real | Type::Float8));
            Column {
                name: row[0].clone().unwrap_or_default(),
                has_fractions,
                may_be_null: row[2].as_deref() == Some("f") && !refuses_null,
            }
        }));
        let owner = match all.iter().find(|column| Some(quoted(&column.name)) == self.owner_column) {
            Some(column) => Owner::NamedIn(column.name.clone()),
            None => {
                Owner::Home(self.home.clone().with_context(|| format!("the cluster does not say who owns {table}"))?)
            }
        };
        let owners = topology.owners().cloned().collect();
        if listed.is_empty() {
            return Ok(Target { columns: all, unlisted: None, owner, owners });
        }
        let take = |name: String| match all.iter().position(|column| column.name == name) {
            Some(at) => all.remove(at),
            None => Column { name, ..Column::default() },
        };
        Ok(Target { columns: listed.into_iter().map(take).collect(), unlisted: Some(all), owner, owners })
    }

    /// Who owns a row that has these `columns`.
    pub fn owner_among(&self, columns: &[String], table: &str) -> anyhow::Result<RowOwner> {
        let owner = self.owner_field(columns).map(RowOwner::Field).or(self.home.clone().map(RowOwner::Home));
        owner.with_context(|| format!("the rows lack the owner column of {table}"))
    }

    /// None unless the table's owner is outside its key.
    pub async fn id_column(&self, site: &mut Writer, table: &str) -> anyhow::Result<Option<IdColumn>> {
        let Some(owner_column) = self.owner_column.clone().filter(|_| self.home.is_none()) else { return Ok(None) };
        let query = format!(
            "SELECT attname, atttypid FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey) \
             WHERE contype = 'p' AND conrelid = {0}::regclass AND attrelid = {0}::regclass",
            literal(table)
        );
        let key = site.read(&query).await.with_context(|| format!("cannot look up the key of {table}"))?.rows.concat();
        let [Some(name), Some(oid)] = &key[..] else { return Ok(None) };
        let of = Domains::ask(site).await?.base(oid).0.context("the key has an unknown type")?;
        let (table, name, sequence) = (table.to_owned(), name.clone(), self.id_sequence.clone());
        Ok((quoted(&name) != owner_column).then_some(IdColumn { table, name, of, owner_column, sequence }))
    }

    fn owner_field(&self, columns: &[String]) -> Option<usize> {
        columns.iter().position(|column| Some(quoted(column)) == self.owner_column)
    }

    /// False only if the table has fewer than `rows` rows of the owners that `name`, the site's, is sent.
    pub async fn may_have(
        &self,
        site: &mut Writer,
        owners: impl Iterator<Item = &String>,
        table: &str,
        rows: u64,
    ) -> anyhow::Result<bool> {
        let owners = Vec::from_iter(owners.map(|owner| literal(owner))).join(", ");
        let filter = self.owner_column.as_ref().map_or(String::new(), |it| format!("WHERE {it} IN ({owners})"));
        let rows = rows.min(COUNTED_ROWS_MAX);
        // The rows may be those of an unfinished restore.
        let query = format!(
            "SET LOCAL {RESTORING} = on; SELECT 1 FROM {table} {filter} OFFSET {} LIMIT 1",
            rows.saturating_sub(1)
        );
        Ok(rows == 0 || !site.read(&query).await.context("cannot count the rows loaded so far")?.rows.is_empty())
    }
}
