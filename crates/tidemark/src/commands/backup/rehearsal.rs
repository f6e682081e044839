//! Proves that a backup's schema can be restored: makes it in memory as `restore` would, dumps that, and compares.
//!
//! All the owners belong to one site here, and nothing is ever committed. So every table counts as new, and no statement
//! waits for another site or for a proof.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tidemark_base::{
    Access, Changes, ClusterView, CopyState, Direction, Fragment, Ids, Page, Placement, PlacementSpec, Position, Row,
    SchemaBarrier, Scratch, SiteId, Span, Stop,
};
use tidemark_harness::Failure;
use tidemark_sql::setting::DIRECT_CONNECTION;
use tidemark_sql::{Command, Engine, Error};
use tidemark_value::{Context, Timestamp, Value};

use super::SCHEMA_QUERY;
use super::manifest::Manifest;
use super::schema::{Destination, Rebuild};

/// No owner can have this name.
const SITE: &str = "the rehearsal";

pub struct Rehearsal {
    engine: Engine,
    memory: Memory,
}

struct Memory {
    placement: Placement,
    rows: BTreeMap<Bytes, Bytes>,
    /// What the present statements have replaced.
    undo: Vec<(Bytes, Option<Bytes>)>,
    scratch: Scratch,
    /// That of every row. The highest means that it is uncommitted.
    position: Position,
}

/// What a restore would not bring back as it is. `names` are those of all the owners, and `founder` is the first administrator's.
pub fn flaws(manifest: &Manifest, names: &BTreeSet<String>, founder: &str) -> anyhow::Result<Vec<String>> {
    let mut rebuild = rehearse(manifest, names, founder)?;
    if !rebuild.missing.is_empty() {
        return Ok(rebuild.missing);
    }
    let again = Manifest::new(String::new(), rebuild.destination.texts(SCHEMA_QUERY, &[])?)?;
    // A restore takes that from a foreign key whose parents may be missing.
    let essence = |statement: &'_ str| {
        let parts = statement.trim_end_matches(" NOT VALID").split(" ; ");
        // A role may have that from a release in which it had an effect. It is not stored again.
        Vec::from_iter(parts.filter(|part| !part.contains(&format!(" SET {DIRECT_CONNECTION} = "))).map(str::to_owned))
    };
    let again = BTreeSet::from_iter(again.schema.iter().map(|it| (&it.kind, &it.name, essence(&it.statement))));
    // What an earlier release has stored with a search path comes back with the schemas written into it instead.
    let has_path = |statement: &str| {
        statement.starts_with("SET LOCAL search_path") || statement.contains("tidemark.search_path = ")
    };
    let comparable = manifest.schema.iter().filter(|it| !has_path(&it.statement));
    let changed = comparable.filter(|it| !again.contains(&(&it.kind, &it.name, essence(&it.statement))));
    Ok(changed.map(|it| format!("{} {}: it would come back with another definition", it.kind, it.name)).collect())
}

pub fn rehearse<'backup>(
    manifest: &'backup Manifest,
    names: &BTreeSet<String>,
    founder: &str,
) -> anyhow::Result<Rebuild<'backup, Rehearsal>> {
    let memory = Memory::new(names.iter().map(String::as_str), Ids::default());
    let destination = Rehearsal { engine: Engine::with_founder(founder), memory };
    let mut rebuild = Rebuild { manifest, destination, missing: Vec::new() };
    let made = rebuild.before_rows(&[])?;
    rebuild.after_rows(&made, &[])?;
    Ok(rebuild)
}

impl Rehearsal {
    /// For reading stored rows under the `catalog` and the `placement` that they were written with.
    pub fn reading(placement: &Placement, catalog: BTreeMap<Bytes, Bytes>) -> Self {
        let empty = Memory::new(placement.owners().map(|it| placement.owner_name(it)), placement.spec().ids.clone());
        Self { engine: Engine::with_founder(""), memory: Memory { rows: catalog, position: Position::MIN, ..empty } }
    }

    /// What `query` gives a client while the `stored` rows are there.
    pub fn texts(&mut self, query: &str, stored: &[(Bytes, Bytes)]) -> Result<Vec<tidemark_harness::Row>, Failure> {
        self.memory.rows.extend(stored.iter().cloned());
        let rows = self.run(query);
        stored.iter().for_each(|(key, _)| drop(self.memory.rows.remove(key)));
        Ok(rows?.iter().map(|row| row.iter().map(|it| (!it.is_null()).then(|| it.to_string())).collect()).collect())
    }

    pub fn access(&mut self) -> &mut dyn Access {
        &mut self.memory
    }

    /// Returns the last statement's rows.
    fn run(&mut self, statements: &str) -> Result<Vec<Vec<Value>>, Failure> {
        let (mut context, mut settings) = (Context::new(Timestamp(0), 0), Vec::new());
        let mut run = || {
            let mut rows = Vec::new();
            for statement in tidemark_sql::split(statements)? {
                if let Command::Set { name, value: Some(value), .. } = statement.command {
                    if name == "search_path" {
                        self.engine.set_search_path(Some(&value), None, &mut self.memory)?;
                    }
                    settings.push((name, value));
                    context.session.settings = Some(settings.clone().into());
                } else {
                    rows = self.engine.execute(statement.text, &[], &[], &mut context, &mut self.memory)?.rows;
                }
            }
            Ok(rows)
        };
        let outcome = run();
        self.memory.scratch = Scratch::default();
        let undo = std::mem::take(&mut self.memory.undo);
        outcome.map_err(|error| {
            undo.into_iter().rev().for_each(|(key, value)| drop(self.memory.replace(key, value)));
            match error {
                Error::Sql(error) => Failure::Error { code: error.code.to_string(), message: error.message.clone() },
                Error::Stop(stop) => Failure::Error { code: "XX000".to_owned(), message: format!("{stop:?}") },
            }
        })
    }
}

impl Destination for Rehearsal {
    fn define(&mut self, statements: &str) -> anyhow::Result<Result<(), Failure>> {
        Ok(self.run(statements).map(drop))
    }

    fn has_site(&self, _: &str) -> bool {
        false
    }
}

impl Memory {
    fn new<'a>(owners: impl Iterator<Item = &'a str>, ids: Ids) -> Self {
        let heirs = owners.map(|name| (name.to_owned(), SITE.to_owned())).collect();
        let spec = PlacementSpec { sites: vec![(SITE.to_owned(), 1)], heirs, ids, ..Default::default() };
        let (rows, undo, scratch) = Default::default();
        Self { placement: Placement::new(spec), rows, undo, scratch, position: Position::MAX }
    }

    fn row(&self, value: &Bytes) -> Row {
        Row { value: value.clone(), version: 1, position: self.position }
    }

    fn replace(&mut self, key: Bytes, value: Option<Bytes>) -> Option<Bytes> {
        match value {
            Some(value) => self.rows.insert(key, value),
            None => self.rows.remove(&key),
        }
    }

    fn write(&mut self, key: Bytes, value: Option<Bytes>) {
        let before = self.replace(key.clone(), value);
        self.undo.push((key, before));
    }
}

impl ClusterView for Memory {
    fn placement(&self) -> &Placement {
        &self.placement
    }

    fn site(&self) -> SiteId {
        self.placement.site_at(0)
    }

    fn holds(&self, _: Fragment) -> bool {
        true
    }

    fn is_schema_change_immediate(&self) -> bool {
        true
    }

    fn copy_state(&self, _: Fragment) -> Option<CopyState> {
        None
    }
}

impl Access for Memory {
    fn get(&mut self, key: &[u8]) -> Result<Option<Row>, Stop> {
        Ok(self.rows.get(key).map(|it| self.row(it)))
    }

    fn scan(&mut self, span: &Span, direction: Direction, limit: usize) -> Result<Page<(Bytes, Row)>, Stop> {
        let all = self.rows.range(span.start.clone()..span.end.clone()).map(|(key, it)| (key.clone(), self.row(it)));
        let rows: Vec<_> = match direction {
            Direction::Forward => all.take(limit).collect(),
            Direction::Backward => all.rev().take(limit).collect(),
        };
        Ok(Page { is_full: rows.len() == limit, rows })
    }

    fn may_see_verifiers(&self) -> bool {
        true
    }

    fn put(&mut self, key: Bytes, value: Bytes) -> Result<u64, Stop> {
        self.write(key, Some(value));
        Ok(1)
    }

    fn delete(&mut self, key: Bytes) -> Result<(), Stop> {
        self.write(key, None);
        Ok(())
    }

    fn scratch(&mut self) -> &mut Scratch {
        &mut self.scratch
    }

    fn keys_written(&self, fragment: Fragment) -> Vec<Bytes> {
        let Span { start, end } = fragment.span();
        self.rows.range(start..end).map(|(key, _)| key.clone()).collect()
    }

    fn follow_older_schemas(&mut self, _: SchemaBarrier) {}

    fn hold_fragment(&mut self, _: Fragment) -> Result<(), Stop> {
        Ok(())
    }

    fn last_change(&mut self, _: Fragment) -> Result<Option<(u64, Position)>, Stop> {
        Ok(Some((0, Position::MIN)))
    }

    fn changes(&mut self, _: Fragment, _: u64, _: usize) -> Result<Changes, Stop> {
        Ok(Changes::Found(Page { rows: Vec::new(), is_full: false }))
    }

    fn spend(&mut self, _: u32) -> Result<(), Stop> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn flaws_of(records: &[[&str; 3]]) -> Vec<String> {
        let dump = records.iter().map(|record| record.map(|text| Some(text.to_owned())).into()).collect();
        flaws(&Manifest::new(String::new(), dump).unwrap(), &["A".to_owned()].into(), "tidemark").unwrap()
    }

    #[test]
    fn a_dump_that_is_rejected_or_comes_back_otherwise_is_found_out() {
        let table = ["table", "t", "CREATE TABLE t (id integer) WITH (tidemark.home = 'A')"];
        assert_eq!(flaws_of(&[table, ["index", "i", "CREATE INDEX i ON t (id)"]]), [""; 0]);
        let rejected = flaws_of(&[table, ["index", "i", "CREATE INDEX i ON t (gone)"]]);
        assert!(rejected.len() == 1 && rejected[0].starts_with("index i: 42703"), "{rejected:?}");
        let changed = flaws_of(&[table, ["index", "other", "CREATE INDEX i ON t (id)"]]);
        assert_eq!(changed, ["index other: it would come back with another definition"]);
    }
}
