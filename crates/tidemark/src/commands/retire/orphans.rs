//! Finds the rows that a lost site's retirement would leave without their parents.
//!
//! A child and its parent may come from copies or backups that end at different times. No one site need hold both, so each is read
//! where it is written. Nothing but a mend can make another orphan meanwhile: a write must read the other side, and one side is closed.

use std::collections::{BTreeMap, HashSet};
use std::hash::{BuildHasher, RandomState};

use anyhow::{Context, ensure};
use tidemark_base::Fragment;
use tidemark_harness::{Endpoints, Row, Topology, Writer};
use tidemark_sql::setting::USE_UNACCEPTED_ROWS;
use tidemark_sql::{ConstraintParts, literal, quoted};
use tidemark_value::Type;

use super::from_backup::is_named;
use crate::commands::apply::standing::Standing;
use crate::commands::backup::manifest::{Manifest, State, Table};
use crate::commands::backup::pages::Pages;
use crate::commands::backup::{SCHEMA_QUERY, STATE_QUERY};

const PAGE_ROWS: usize = 8192;
/// How many parents one statement looks for, by an index and without one.
const SOUGHT: (usize, usize) = (1000, 2);
/// For each key and owner. `retire` is refused until none is left, so each run can show the next.
const SHOWN_MAX: usize = 20;

struct Search<'a> {
    survivors: &'a Topology,
    sites: BTreeMap<String, Writer>,
    /// Tables, each with an owner.
    incomplete: &'a [(String, String)],
}

struct Key<'a> {
    /// Its columns are the child's key, and then the values that refer.
    child: Table,
    parent: &'a Table,
    /// The parent's columns, each with the type in which it is compared.
    columns: Vec<(&'a str, Type)>,
    /// By owner: the hashes of the parents that no index can find.
    unindexed: BTreeMap<String, HashSet<u64>>,
    hasher: RandomState,
}

/// Fails if a valid foreign key has an orphan, and either that or its parent would be among the `incomplete` rows.
pub async fn require_none(
    endpoints: &Endpoints,
    survivors: &Topology,
    standing: &Standing,
    incomplete: &[(String, String)],
) -> anyhow::Result<()> {
    let mut search = Search { survivors, sites: BTreeMap::new(), incomplete };
    for site in &survivors.sites {
        search.sites.insert(site.clone(), Writer::new(endpoints.direct(site)?, 0));
    }
    // Its names go into statements for every site, so it must come from one that may change the schema anyway.
    let admin = search.writer_of(&survivors.admin_sites[0])?;
    let mut schema = Manifest::new(String::new(), admin.read(SCHEMA_QUERY).await?.rows)?;
    schema.add_shared_state(&State(admin.read(STATE_QUERY).await?.rows))?;
    let mut found = Vec::new();
    for definition in schema.definitions("foreign key").filter(|it| !it.statement.ends_with(" NOT VALID")) {
        let parts = ConstraintParts::of(&definition.statement).context("a foreign key came in an unknown form")?;
        let mut key = Key::new(&schema, &parts)?;
        for owner in survivors.owners() {
            let may_have_lost = |(parents, children): &(String, String)| {
                children == owner
                    && search.is_incomplete(key.parent, parents)
                    && !has_kept_its_reads(standing, owner, (key.parent, parents))
            };
            let is_at_risk = [&key.child, key.parent].iter().any(|table| search.is_incomplete(table, owner))
                || definition.crossings.iter().any(may_have_lost);
            if is_at_risk && key.child.home.as_ref().is_none_or(|home| home == owner) {
                let orphans = search.orphans(&mut key, owner).await;
                let orphans = orphans.with_context(|| format!("cannot try foreign key {}", parts.name))?;
                found.extend(orphans.iter().map(|row| format!("{}, against {}", key.describe(row), parts.name)));
            }
        }
    }
    ensure!(
        found.is_empty(),
        "nothing is accepted, since these rows break foreign keys, and there may be more:\n  {}\nAfter `SET {USE_UNACCEPTED_ROWS} = \
         on`, add their parents or delete them. Or else drop that key, and add it again as NOT VALID once the rows are accepted",
        found.join("\n  ")
    );
    Ok(())
}

/// Whether every parent is still there that was found for a row of `children`, since all its writers live and had a copy.
fn has_kept_its_reads(standing: &Standing, children: &str, (table, parents): (&Table, &str)) -> bool {
    let placement = &standing.in_force.placement;
    let has_kept = || {
        let (_, &layout) = standing.layouts.iter().find(|(name, _)| is_named(&table.name, name))?;
        let key = placement.key_of(Fragment::any_of((layout, placement.owner_named(parents)?)));
        let [loss] = Vec::from_iter(placement.spec().losses().filter(|it| it.holders.contains_key(&key)))[..] else {
            return None;
        };
        let is_plain =
            loss.fork_beside(key).is_none() && placement.spec().losses().all(|it| !it.earlier.contains(&key));
        let authors = placement.authors(placement.owner_named(children)?);
        let is_lost = placement.site_ever_named(children).is_some_and(|it| placement.is_retired(it));
        Some(is_plain && !is_lost && authors.iter().all(|it| loss.holders[&key].contains(it)))
    };
    has_kept() == Some(true)
}

impl Search<'_> {
    fn writer_of(&mut self, owner: &str) -> anyhow::Result<&mut Writer> {
        self.sites.get_mut(&self.survivors.writers(owner)[0]).with_context(|| format!("no site writes {owner}"))
    }

    fn is_incomplete(&self, table: &Table, owner: &str) -> bool {
        self.incomplete.iter().any(|it| it.1 == owner && is_named(&table.name, &it.0))
    }

    async fn orphans(&mut self, key: &mut Key<'_>, owner: &str) -> anyhow::Result<Vec<Row>> {
        let (child, mut orphans) = (key.child.clone(), Vec::new());
        let mut pages = Pages::new(&child, owner, PAGE_ROWS);
        while orphans.len() < SHOWN_MAX {
            let mut again = pages.clone();
            let Some(mut rows) = pages.next_rows(self.writer_of(owner)?).await? else { break };
            rows.retain(|row| row.iter().all(Option::is_some));
            let mut rows = self.without_parents(key, owner, rows).await?;
            // Where the rows are open, a child may have gone just before its parent.
            if !rows.is_empty() {
                let now = again.next_rows(self.writer_of(owner)?).await?.unwrap_or_default();
                let now = HashSet::<Row>::from_iter(now);
                rows.retain(|row| now.contains(row));
                orphans.extend(self.without_parents(key, owner, rows).await?);
            }
        }
        orphans.truncate(SHOWN_MAX);
        Ok(orphans)
    }

    async fn without_parents(&mut self, key: &mut Key<'_>, own: &str, mut rows: Vec<Row>) -> anyhow::Result<Vec<Row>> {
        let others = self.survivors.owners().map(String::as_str).filter(|&it| it != own);
        let mut unindexed = Vec::new();
        for owner in Vec::from_iter([own].into_iter().chain(others)) {
            if !rows.iter().any(|row| key.may_refer(row, owner)) {
                continue;
            }
            // Readers do without the indexes of incomplete rows.
            if key.is_to_primary_key() || !self.is_incomplete(key.parent, owner) {
                self.drop_children(key, owner, &mut rows, SOUGHT.0).await?;
                continue;
            }
            if !key.unindexed.contains_key(owner) {
                let parents = self.all_parents(key, owner).await?;
                key.unindexed.insert(owner.to_owned(), parents);
            }
            rows.retain(|row| !key.unindexed[owner].contains(&key.hash(row)));
            unindexed.push(owner);
        }
        // Equal values may have different texts.
        let mut orphans = Vec::new();
        for mut rows in rows.chunks(SHOWN_MAX).map(<[Row]>::to_vec) {
            for owner in &unindexed {
                self.drop_children(key, owner, &mut rows, SOUGHT.1).await?;
            }
            orphans.extend(rows);
            if orphans.len() >= SHOWN_MAX && !unindexed.is_empty() {
                break;
            }
        }
        Ok(orphans)
    }

    /// Takes out of `rows` those whose parents `owner` has.
    async fn drop_children(
        &mut self,
        key: &Key<'_>,
        owner: &str,
        rows: &mut Vec<Row>,
        at_once: usize,
    ) -> anyhow::Result<()> {
        let sought = rows.iter().filter(|row| key.may_refer(row, owner)).map(|row| key.values(row));
        let (sought, mut found) = (Vec::from_iter(HashSet::<_>::from_iter(sought)), HashSet::new());
        for values in sought.chunks(at_once) {
            for row in self.writer_of(owner)?.read(&key.query(owner, values)).await?.rows {
                let place = row.first().and_then(|it| it.as_ref()?.parse::<usize>().ok());
                found.insert(
                    place.and_then(|it| values.get(it)).context("the answer came in an unknown form")?.to_vec(),
                );
            }
        }
        rows.retain(|row| !found.contains(key.values(row)));
        Ok(())
    }

    async fn all_parents(&mut self, key: &Key<'_>, owner: &str) -> anyhow::Result<HashSet<u64>> {
        let table = with_values(key.parent, key.columns.iter().map(|it| it.0.to_owned()));
        let (mut pages, mut hashes) = (Pages::new(&table, owner, PAGE_ROWS), HashSet::new());
        while let Some(rows) = pages.next_rows(self.writer_of(owner)?).await? {
            hashes.extend(rows.iter().map(|row| key.hash(row)));
        }
        Ok(hashes)
    }
}

/// An array's short name is its element's.
fn type_name(of: Type) -> String {
    if of.user().is_some() {
        return of.to_string();
    }
    format!("{}{}", quoted(of.short_name()), if of.element().is_some() { "[]" } else { "" })
}

impl<'a> Key<'a> {
    fn new(schema: &'a Manifest, parts: &'a ConstraintParts) -> anyhow::Result<Self> {
        let named = |name: &String| schema.tables.iter().find(|table| table.qualified_name() == *name);
        let tables = named(&parts.table).zip(parts.parent.as_ref().and_then(named));
        let (child, parent) = tables.with_context(|| format!("a table of {} is unknown", parts.name))?;
        let (types, mut columns, mut values) = (schema.parts_of(parent)?.column_types, Vec::new(), Vec::new());
        for (own, parents) in &parts.references {
            let of = parent.columns.iter().zip(&types).find(|(name, _)| *name == parents);
            let (_, &of) = of.with_context(|| format!("a column of {} is unknown", parts.name))?;
            let of = if of.is_integer() { Type::Int8 } else { of };
            columns.push((parents.as_str(), of));
            values.push(format!("{own}::{}", type_name(of)));
        }
        let child = with_values(child, values.into_iter());
        Ok(Self { child, parent, columns, unindexed: BTreeMap::new(), hasher: RandomState::new() })
    }

    fn values<'row>(&self, row: &'row Row) -> &'row [Option<String>] {
        &row[row.len() - self.columns.len()..]
    }

    fn hash(&self, row: &Row) -> u64 {
        let plain = self.values(row).iter().zip(&self.columns).map(|(text, (_, of))| match text.as_deref()? {
            text if *of == Type::Numeric && text.contains('.') => {
                Some(text.trim_end_matches('0').trim_end_matches('.'))
            }
            text if *of == Type::Bpchar => Some(text.trim_end_matches(' ')),
            text => Some(text),
        });
        self.hasher.hash_one(Vec::from_iter(plain))
    }

    fn place_of(&self, parents_column: usize) -> Option<usize> {
        self.columns.iter().position(|it| it.0 == self.parent.columns[parents_column])
    }

    fn is_to_primary_key(&self) -> bool {
        self.parent.key[1..].iter().all(|&column| self.place_of(column).is_some())
    }

    fn may_refer(&self, row: &Row, owner: &str) -> bool {
        let named = self.place_of(self.parent.key[0]).and_then(|at| self.values(row)[at].as_ref());
        self.parent.home.as_ref().or(named).is_none_or(|it| it == owner)
    }

    /// For the places of those of the `sought` that `owner` has.
    fn query(&self, owner: &str, sought: &[&[Option<String>]]) -> String {
        let row = |(place, values): (usize, &&[Option<String>])| {
            let typed = values.iter().flatten().zip(&self.columns);
            let typed = typed.map(|(text, (_, of))| format!(", {}::{}", literal(text), type_name(*of)));
            format!("({place}{})", String::from_iter(typed))
        };
        let term = |(at, (name, _)): (usize, &(&str, Type))| format!(" AND parent.{name} = sought.column{}", at + 2);
        format!(
            "SELECT column1 FROM (VALUES {}) AS sought WHERE EXISTS (SELECT 1 FROM {} AS parent WHERE parent.{} = {}{})",
            Vec::from_iter(sought.iter().enumerate().map(row)).join(", "),
            self.parent.qualified_name(),
            self.parent.columns[self.parent.key[0]],
            literal(owner),
            String::from_iter(self.columns.iter().enumerate().map(term))
        )
    }

    fn describe(&self, row: &Row) -> String {
        let Table { name, columns, key, .. } = &self.child;
        let values = Vec::from_iter(row[..key.len()].iter().flatten().cloned());
        format!("{name}: ({})=({}) has no parent", columns[..key.len()].join(", "), values.join(", "))
    }
}

/// `table` with only its key, and then these expressions.
fn with_values(table: &Table, values: impl Iterator<Item = String>) -> Table {
    let key = table.key.iter().map(|&at| table.columns[at].clone());
    let columns = key.chain(values.map(|it| format!("{it} AS \"tidemark.value\""))).collect();
    let mut narrow = table.clone();
    (narrow.columns, narrow.key) = (columns, (0..table.key.len()).collect());
    narrow
}
