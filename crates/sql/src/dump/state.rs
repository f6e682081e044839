//! What `backup`, `restore` and `load` must know of a cluster besides its schema. They read it as `tidemark.schema_state`.
//!
//! Unlike the dump, it differs between two clusters that have the same schema. Each record is a kind, a name and a text:
//!
//! - `catalog`: a digest of the whole catalog. Sites that have the same one keep their rows in the same tables.
//! - `newest format`: the one that this node's program knows.
//! - `untraced until`: a time, in microseconds since 1970, after which no request can have committed without [receipts](untraced_until).
//! - `site`: nothing but the name. `writer`: an owner, and one site that writes its rows.
//! - `incomplete`: an owner of rows that a lost site has left, and that have yet to be accepted. `sealed`: or even gathered.
//! - `idle writer`: an owner, and a site that has handed over its rows. `kept`: an owner whose rows this site has handed over, and still has.
//! - `remains`: a group that this member can show without the sites that are away, and how many of their records it has had.
//! - `holders`: a table, and in words an owner whose writers are away or lost, and the sites that should have a copy of those rows.
//! - `copy`: a table, such an owner, and how good this site's copy is. That is as for `remains`, or the highest number if it is whole.
//! - `traced`: a site that is retired or away, and of which `tidemark.traced_request_ids` has some.
//! - `identity`, `owner column` or `home`, `version base`: of the table with that name, which has its schema.
//! - `awaits restore`: a table that may have only some of its rows so far.
//! - `id column`, `id sequence`: of a table that accepts ids, and whose owner is outside its key.
//! - `shape`: of a table too. It grows at its end when a column is added, and changes when one is dropped or the rows are rewritten.
//! - `ranks`: an enum, and what rows store for each of its labels.
//! - `crossing`: a foreign key's statement in the dump, and a pair of owners as in [`crate::catalog::ForeignKey::crossings`].
//! - `counter`: a sequence, and in JSON its floor, this site's counter and whole blocks, and how far former sites have got.

use std::sync::Arc;

use ring::digest;
use tidemark_base::{Access, Direction, Formats, Fragment};
use tidemark_value::Value;

use super::{add_foreign_key, require_administrator};
use crate::catalog::{Catalog, Counter, Sequence, Table, TypeKind, quoted, written_name};
use crate::ddl::id_sequence;
use crate::drawing;
use crate::error::Result;

const PAGE_ROWS: usize = 256;

pub fn records(access: &mut dyn Access) -> Result<Vec<[Value; 3]>> {
    require_administrator(access)?;
    let mut records = Vec::new();
    let mut add = |kind: &str, name: &str, text: String| records.push([kind.into(), name.into(), text.into()]);
    add("catalog", "", catalog_digest(access)?);
    add("newest format", "", Formats::KNOWN.newest.0.to_string());
    let mut catalog = Catalog::new(access);
    let tables = catalog.tables()?;
    add("untraced until", "", untraced_until(&tables, &*catalog.access).to_string());
    let (placement, here) = (catalog.access.placement(), catalog.access.site());
    placement.sites().for_each(|site| add("site", placement.site_name(site), String::new()));
    for owner in placement.owners() {
        let name = placement.owner_name(owner);
        placement.writers(owner).iter().for_each(|&site| add("writer", name, placement.site_name(site).to_owned()));
        let idle = placement.authors(owner).iter().filter(|&&it| placement.has_site(it) && placement.is_retired(it));
        idle.for_each(|&site| add("idle writer", name, placement.site_name(site).to_owned()));
        if placement.keeps_when_idle(here, Fragment::private(owner)) {
            add("kept", name, String::new());
        }
        let may_have_rows = tables.iter().filter(|table| table.home.as_ref().is_none_or(|home| home == name));
        let fragments = may_have_rows.clone().map(|table| Fragment { table: table.id, owner });
        if fragments.clone().any(|it| placement.withheld(it).is_some()) {
            add("incomplete", name, String::new());
        }
        if fragments.clone().any(|it| placement.is_sealed(it)) {
            add("sealed", name, String::new());
        }
        let remains = fragments.map(|it| catalog.access.remains_of(it)).min().flatten();
        if let Some(records) =
            remains.filter(|_| placement.site_ever_named(name).is_none() && placement.writers(owner).contains(&here))
        {
            add("remains", name, records.to_string());
        }
        for table in may_have_rows {
            add_copies(&table.name, Fragment { table: table.id, owner }, &*catalog.access, &mut add);
        }
    }
    for (owner, name) in Vec::from_iter(placement.owners().map(|it| (it, placement.owner_name(it).to_owned()))) {
        if !catalog.access.traceable_requests(&Fragment::requests(owner).prefix())?.is_empty() {
            add("traced", &name, String::new());
        }
    }
    for table in &tables {
        let name = written_name(&table.name);
        add("identity", &name, format!("{} {}", table.oid_serial(), table.rows_since.unwrap_or_default()));
        let places = table.visible_columns().map(|(place, _)| format!("{place} "));
        add("shape", &name, format!("{} {}", table.id.serial, String::from_iter(places)));
        add("version base", &name, table.version_base.to_string());
        if table.awaits_restore {
            add("awaits restore", &name, String::new());
        }
        match &table.home {
            Some(home) => add("home", &name, home.clone()),
            None => add("owner column", &name, quoted(&table.columns[table.key[0]].name)),
        }
        if table.accepts_ids
            && let Some(sequence) = id_sequence(table, &mut catalog)?
        {
            add("id column", &name, table.columns[table.key_columns()[0]].name.clone());
            add("id sequence", &name, written_name(&sequence));
        }
        for key in &table.foreign_keys {
            let statement = add_foreign_key(table, key, &mut catalog)?;
            let placement = catalog.access.placement();
            for &(parent, child) in &key.crossings {
                add(
                    "crossing",
                    &statement,
                    format!("{} {}", placement.owner_name(parent), placement.owner_name(child)),
                );
            }
        }
    }
    add_ranks(&mut catalog, &mut add)?;
    for sequence in catalog.sequences()? {
        add("counter", &written_name(&sequence.name), counter(&sequence, access)?);
    }
    Ok(records)
}

/// In format 10 a request's id stayed at its site. Nothing says when a cluster left that format, so this is when it left the next.
/// Only a table from then can have such a request's rows, and only one whose history has never begun anew is known to be younger.
fn untraced_until(tables: &[Arc<Table>], access: &dyn Access) -> u64 {
    let is_younger = |table: &Arc<Table>| table.history_start.is_some_and(|it| it.serial == table.oid_serial());
    access.upgraded_at().filter(|_| !tables.iter().all(is_younger)).map_or(0, |tick| tick.0)
}

fn add_ranks(catalog: &mut Catalog, mut add: impl FnMut(&str, &str, String)) -> Result {
    for stored in catalog.stored_types()? {
        if let TypeKind::Enum(labels) = &stored.kind {
            add("ranks", &stored.name, String::from_iter(labels.iter().map(|(rank, _)| format!("{rank} "))));
        }
    }
    Ok(())
}

fn add_copies(table: &str, rows: Fragment, access: &dyn Access, mut add: impl FnMut(&str, &str, String)) {
    let placement = access.placement();
    if !placement.is_left_to_copies(rows, access.sites_away()) {
        return;
    }
    let (table, owner) = (written_name(table), placement.owner_name(rows.owner));
    let holds = |&site: &_| placement.holding(site, rows).is_some() || placement.is_leftover(site, rows);
    let holders = Vec::from_iter(placement.sites().filter(holds).map(|site| placement.site_name(site)));
    add("holders", &table, format!("{owner} {}", holders.join(" ")));
    if let Some(records) = access.remains_of(rows) {
        add("copy", &table, format!("{owner} {}", if access.has_whole_copy(rows) { u64::MAX } else { records }));
    }
}

fn counter(sequence: &Sequence, access: &mut dyn Access) -> Result<String> {
    let shown = |Counter { value, is_called }| format!("[{value}, {is_called}]");
    let counter = drawing::furthest_counter(sequence, access)?;
    let placement = access.placement();
    let working = Vec::from_iter(placement.sites().filter(|&site| !placement.is_retired(site)));
    let former = drawing::furthest_elsewhere(sequence, |site| !working.contains(&site), access)?;
    let blocks =
        sequence.blocks_of(access.site()).into_iter().map(|block| format!("[{}, {}]", block.first, block.last));
    Ok(format!(
        r#"{{"floor": {}, "counter": {}, "blocks": [{}]{}}}"#,
        shown(sequence.floor),
        counter.map_or("null".to_owned(), shown),
        Vec::from_iter(blocks).join(", "),
        former.map_or(String::new(), |it| format!(r#", "former": {}"#, shown(it)))
    ))
}

fn catalog_digest(access: &mut dyn Access) -> Result<String> {
    let (mut hash, mut span) = (digest::Context::new(&digest::SHA256), Fragment::SCHEMA.span());
    loop {
        let page = access.scan(&span, Direction::Forward, PAGE_ROWS)?;
        for part in page.rows.iter().flat_map(|(key, row)| [key, &row.value]) {
            access.spend(1 + (part.len() / 32) as u32)?;
            hash.update(&part.len().to_be_bytes());
            hash.update(part);
        }
        if !page.advance(&mut span, Direction::Forward) {
            return Ok(hash.finish().as_ref().iter().map(|byte| format!("{byte:02x}")).collect());
        }
    }
}
