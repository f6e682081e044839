//! Keeps the ids that a file gives apart from all others, in a table whose owner is outside its key.
//!
//! No site can see to that, since the row that has the id may be at another.

use std::fs::File;
use std::io::{BufReader, Seek, SeekFrom};
use std::time::Duration;

use anyhow::{Context, bail};
use tidemark_harness::{Endpoints, Topology, Writer};
use tidemark_sql::setting::SCOPE;
use tidemark_sql::{literal, quoted};
use tidemark_value::{Type, Value, wire};

use super::digest_of;
use super::source::Source;
use crate::output::note;

const PAGE_ROWS: usize = 50_000;
const TURN_POLL_INTERVAL: Duration = Duration::from_millis(300);

/// The primary key of such a table. All but its own `name` are as SQL.
pub struct IdColumn {
    pub table: String,
    pub name: String,
    pub of: Type,
    pub owner_column: String,
    /// Only while the table accepts ids.
    pub sequence: Option<String>,
}

/// A file's ids in their order, each with its line and its owner.
pub struct GivenIds<'topology>(Vec<(Value, u64, &'topology String)>);

impl IdColumn {
    /// Reads the rest of `file`, and leaves it where it was. A pipe is replaced by a copy. A line that cannot be read is left
    /// for the load to stop at.
    pub fn read<'topology>(
        &self,
        source: &Source,
        file: &mut File,
        topology: &'topology Topology,
    ) -> anyhow::Result<GivenIds<'topology>> {
        let (mut ids, rest) = (Vec::new(), SeekFrom::Start(source.head_bytes()));
        let Some(field) = source.layout.field_of(&self.name) else { return Ok(GivenIds(ids)) };
        if file.stream_position().is_err() {
            let mut pipe = std::mem::replace(file, tempfile::tempfile()?);
            file.seek(rest)?;
            std::io::copy(&mut pipe, file).context("cannot copy the input to a temporary file")?;
            file.seek(rest)?;
        }
        source.each_value(BufReader::new(&*file), field, |line, owner, text| {
            let owner = topology.owners().find(|known| known.as_bytes() == owner);
            ids.extend(wire::read_text(self.of, text).ok().zip(owner).map(|(id, owner)| (id, line, owner)));
        });
        file.seek(rest)?;
        ids.sort_unstable();
        if let Some([(id, first, _), (_, line, _)]) = ids.windows(2).find(|it| it[0].0 == it[1].0 && it[0].2 != it[1].2)
        {
            bail!("line {line}: 23505: line {first} has the {} {id} too; nothing was sent", self.name);
        }
        Ok(GivenIds(ids))
    }

    /// Waits until no other load gives ids to this table, and keeps any out for as long as the result is kept.
    pub async fn take_turn(
        &self,
        given: &GivenIds<'_>,
        endpoints: &Endpoints,
        topology: &Topology,
    ) -> anyhow::Result<Option<Writer>> {
        let Some(site) = topology.admin_sites.first().filter(|_| !given.0.is_empty()) else { return Ok(None) };
        let key = i64::from_str_radix(&digest_of(format!("load {}", self.table).as_bytes())[..15], 16)?;
        let query = format!("SET LOCAL {SCOPE} = 'own'; SELECT pg_try_advisory_lock({key})");
        let (mut holder, mut has_waited) = (Writer::new(endpoints.direct(site)?, 0), false);
        while holder.read(&query).await.context("cannot keep other loads out")?.value() != Some("t") {
            if !std::mem::replace(&mut has_waited, true) {
                note!("Waiting for another load that gives ids to {}.", self.table);
            }
            tokio::time::sleep(TURN_POLL_INTERVAL).await;
        }
        Ok(Some(holder))
    }

    /// Fails if another owner has one of the ids. A row's own site refuses a repeat.
    pub async fn require_unused(
        &self,
        given: &GivenIds<'_>,
        endpoints: &Endpoints,
        topology: &Topology,
    ) -> anyhow::Result<()> {
        let (GivenIds(ids), name) = (given, quoted(&self.name));
        let Some(((lowest, ..), (highest, ..))) = ids.first().zip(ids.last()) else { return Ok(()) };
        let within = format!("{name} BETWEEN {} AND {}", literal(&lowest.to_string()), literal(&highest.to_string()));
        for owner in topology.owners().filter(|&owner| ids.iter().any(|it| it.2 != owner)) {
            let check = |id: Value| match ids.binary_search_by(|it| it.0.cmp(&id)).map(|at| &ids[at]) {
                Ok((_, line, own)) if *own != owner => {
                    bail!("line {line}: 23505: a row of {owner} has the {name} {id} too")
                }
                _ => Ok(()),
            };
            self.each_stored(owner, &within, endpoints, topology, check).await?;
        }
        Ok(())
    }

    pub async fn pass_given(
        &self,
        given: &GivenIds<'_>,
        endpoints: &Endpoints,
        topology: &Topology,
    ) -> anyhow::Result<()> {
        let Some(sequence) = &self.sequence else { return Ok(()) };
        pass(sequence, given.0.iter().fold(None, |range, (id, ..)| widened(range, id)), endpoints, topology).await
    }

    pub async fn pass_stored(&self, endpoints: &Endpoints, topology: &Topology) -> anyhow::Result<()> {
        let Some(sequence) = &self.sequence else { return Ok(()) };
        let mut range = None;
        for owner in topology.owners() {
            if self.of.is_integer() {
                let ends =
                    ["ASC", "DESC"].map(|order| format!("({} ORDER BY 1 {order} LIMIT 1)", self.query(owner, "true")));
                let mut site = Writer::new(endpoints.direct(&topology.writers(owner)[0])?, 0);
                let found = site
                    .read(&ends.join(" UNION ALL "))
                    .await
                    .with_context(|| format!("cannot read the ids of {owner}"))?;
                for id in found.rows.iter().flatten().flatten() {
                    range = widened(range, &wire::read_text(self.of, id)?);
                }
                continue;
            }
            let note = |id| {
                range = widened(range, &id);
                Ok(())
            };
            self.each_stored(owner, "true", endpoints, topology, note).await?;
        }
        pass(sequence, range, endpoints, topology).await
    }

    fn query(&self, owner: &str, condition: &str) -> String {
        let (Self { table, owner_column, .. }, name) = (self, quoted(&self.name));
        format!("SELECT {name} FROM {table} WHERE {owner_column} = {} AND {condition}", literal(owner))
    }

    async fn each_stored(
        &self,
        owner: &String,
        condition: &str,
        endpoints: &Endpoints,
        topology: &Topology,
        mut take: impl FnMut(Value) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let (all, name) = (self.query(owner, condition), quoted(&self.name));
        let (mut site, mut after) = (Writer::new(endpoints.direct(&topology.writers(owner)[0])?, 0), String::new());
        loop {
            let page = site.read(&format!("{all}{after} ORDER BY {name} LIMIT {PAGE_ROWS}")).await;
            let rows = page.with_context(|| format!("cannot read the ids of {owner}"))?.rows;
            let ids = || rows.iter().flatten().flatten();
            ids().try_for_each(|id| take(wire::read_text(self.of, id)?))?;
            let Some(last) = ids().nth(PAGE_ROWS - 1) else { return Ok(()) };
            after = format!(" AND {name} > {}", literal(last));
        }
    }
}

/// No sequence gives what is not an integer, but a `numeric` one may be written as `7.0`.
fn widened(range: Option<(i64, i64)>, id: &Value) -> Option<(i64, i64)> {
    let Some(Ok(id)) = id.to_string().split('.').next().map(str::parse::<i64>) else { return range };
    Some(range.map_or((id, id), |(lowest, highest)| (lowest.min(id), highest.max(id))))
}

/// Moves `sequence` past a range of ids. Only a site knows its own counter, so each is asked. One that is past them does nothing.
pub async fn pass(
    sequence: &str,
    range: Option<(i64, i64)>,
    endpoints: &Endpoints,
    topology: &Topology,
) -> anyhow::Result<()> {
    let (Some((lowest, highest)), name) = (range, literal(sequence)) else { return Ok(()) };
    let statement = format!(
        "SELECT setval({name}, CASE WHEN seqincrement > 0 THEN {highest} ELSE {lowest} END) FROM pg_sequence \
         WHERE seqrelid = {name}::regclass AND EXISTS (SELECT 1 FROM tidemark.sequence_blocks WHERE sequence_name = {name} \
         AND CASE WHEN seqincrement > 0 THEN first_value <= {highest} ELSE first_value >= {lowest} END)"
    );
    let others = topology.sites.iter().filter(|site| !topology.admin_sites.contains(site));
    // An id that another site has yet to draw is not an admin site's. So a `setval` there only lifts, even if that site is past it.
    if let Some(admin) = topology.admin_sites.first() {
        let undrawn = format!(
            "SELECT id FROM (SELECT CASE WHEN seqincrement > 0 THEN {highest} ELSE {lowest} END FROM pg_sequence \
             WHERE seqrelid = {name}::regclass) AS last (id), tidemark.sequence_blocks WHERE sequence_name = {name} \
             AND site IS NOT NULL AND id BETWEEN least(first_value, last_value) AND greatest(first_value, last_value)"
        );
        for site in others.clone() {
            let failed = |site| format!("cannot move {sequence} past the file's ids at {site}");
            let found = Writer::new(endpoints.direct(site)?, 0).read(&undrawn).await.with_context(|| failed(site))?;
            if let Some(id) = found.rows.iter().flatten().flatten().next() {
                let lift = format!("SELECT setval({name}, {id})");
                Writer::new(endpoints.direct(admin)?, 0).read(&lift).await.with_context(|| failed(admin))?;
            }
        }
    }
    for site in topology.admin_sites.iter().chain(others) {
        let moved = Writer::new(endpoints.direct(site)?, 0).read(&statement).await;
        moved.with_context(|| format!("cannot move {sequence} past the file's ids at {site}"))?;
    }
    Ok(())
}
