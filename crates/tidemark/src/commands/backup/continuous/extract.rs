//! Turns a part of a continuous backup into the files of `tidemark backup`, so that it can be loaded into a running cluster.
//!
//! The rows are merged in a store of their own. The SQL engine then reads them a page at a time, under the catalog of their moment.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Write;
use std::ops::ControlFlow;
use std::path::Path;

use anyhow::{Context, ensure};
use bytes::Bytes;
use tidemark_archive::{Bucket, Choice, Rows};
use tidemark_base::{Fragment, LayoutId, Position, SiteId, Span, TableId};
use tidemark_core::archive::Seed;
use tidemark_core::{Batch, Store};
use tidemark_plan::Cluster;
use tidemark_server::{DataFolder, Identity};
use tidemark_sql::{DumpedTypes, TableParts};

use super::receipts;
use crate::commands::backup::manifest::{Manifest, State, Table};
use crate::commands::backup::rehearsal::Rehearsal;
use crate::commands::backup::requests::RequestIds;
use crate::commands::backup::{SCHEMA_QUERY, STATE_QUERY, pages};

const MEMORY_BYTES: usize = 256 << 20;
const PAGE_BYTES: usize = 256 << 10;

pub enum Wanted<'a> {
    /// With its schema, as SQL writes it, for a cluster that has these types.
    Table(&'a str, &'a DumpedTypes),
    /// The rows of these `owners`, and all that none of the `survivors` could write. Also their request ids, if so said.
    Lost { owners: &'a [String], survivors: &'a BTreeSet<String> },
}

/// Replaces the folder `out`. The manifest has yet to be sealed.
pub fn extract(bucket: &Bucket, choice: &Choice, wanted: &Wanted, out: &Path) -> anyhow::Result<Manifest> {
    let cluster = Cluster::parse(&choice.file).context("cannot read the backup's cluster file")?;
    let placement = tidemark_plan::plan(&cluster).plan.placement;
    // Only the catalog at the end says which rows are a table's, so the logs are read twice.
    let catalog = tidemark_archive::restore_some(bucket, choice, &|_| Some(LayoutId::SCHEMA), &|_| Ok(()))?;
    let ids = tidemark_sql::table_ids(&catalog)?;
    let mut engine = Rehearsal::reading(&placement, catalog);
    let mut manifest = Manifest::new(choice.position.to_string(), engine.texts(SCHEMA_QUERY, &[])?)?;
    manifest.add_shared_state(&State(engine.texts(STATE_QUERY, &[])?))?;
    let mut owners = BTreeSet::from_iter(placement.owners());
    match *wanted {
        Wanted::Table(name, _) => {
            manifest.tables.retain(|table| table.qualified_name() == name);
            ensure!(!manifest.tables.is_empty(), "there was no table {name} at {}", choice.position);
        }
        Wanted::Lost { owners: names, survivors, .. } => owners.retain(|&owner| {
            names.iter().any(|name| name == placement.owner_name(owner))
                || placement.writers(owner).iter().all(|&site| !survivors.contains(placement.site_name(site)))
        }),
    }
    for &owner in &owners {
        let ends = placement.authors(owner).iter().filter_map(|&site| choice.end_of(placement.site_name(site)));
        manifest.ends.extend(ends.min().map(|end| (placement.owner_name(owner).to_owned(), end.to_string())));
    }
    let is_lost = matches!(wanted, Wanted::Lost { .. });
    let id_of = |table: &Table| ids.get(&table.qualified_name()).copied().context("a table has no id");
    let tables: Vec<TableId> = manifest.tables.iter().map(id_of).collect::<Result<_, _>>()?;

    make_anew(out)?;
    let identity = Identity { cluster: None, node: String::new(), placement: placement.spec().clone() };
    let merged = DataFolder::begin_filling(&out.join("merged"), &identity, MEMORY_BYTES)?;
    // A site that retired earlier may have written to one of the groups.
    let retired = placement.owners().filter(|owner| placement.is_retired(SiteId(owner.0)));
    let issuers = BTreeSet::from_iter(retired.chain(owners.iter().copied()).filter(|_| is_lost));
    let is_wanted = |Fragment { table, owner }| match table.layout {
        LayoutId::REQUESTS => issuers.contains(&owner),
        _ => owners.contains(&owner) && tables.contains(&table),
    };
    let write = |rows: Rows| {
        let rows = rows.into_iter().filter(|(key, _)| is_wanted(Fragment::of(key)));
        let versions = rows.map(|(key, value)| (key, Seed::version(value))).collect();
        Ok(merged.store().write(&Batch { versions, ..Batch::default() })?)
    };
    let lacks = |id: &[u8]| Ok(is_wanted(Fragment::of(id)) && merged.store().get(id, Position::MAX)?.is_none());
    // Any owner may have receipts of the issuers.
    let last_layout = |owner| (!owners.contains(&owner)).then_some(LayoutId::REQUESTS);
    tidemark_archive::restore_some(bucket, choice, &last_layout, &receipts::as_ids(write, lacks))?;

    // A table that awaits its restore is closed at the heir too, and must not keep the others from being loaded.
    let setting = if is_lost { "SET tidemark.restoring = on; " } else { "" };
    let selection = |table: &Table| {
        let mut exact = pages::of_user_types(&manifest, table);
        // A column that becomes `text` would keep a packed value as it is.
        if let Wanted::Table(name, now) = *wanted {
            let copy = TableParts::of_copy(manifest.statement_of(table)?, (&manifest.types(), now), name)?;
            exact.retain(|&at| copy.column_types[at].user().is_some());
        }
        Ok(pages::selection(table, &exact))
    };
    let selections = manifest.tables.iter().map(selection).collect::<anyhow::Result<Vec<_>>>()?;
    for ((table, id), selection) in manifest.tables.iter_mut().zip(tables).zip(selections) {
        let mut file = File::create(out.join(&table.file))?;
        let query = format!("{setting}SELECT {selection} FROM {}", table.qualified_name());
        for &owner in &owners {
            each_page(&*merged.store(), Fragment { table: id, owner }.span(), |page| {
                let (rows, mut text) = (engine.texts(&query, page)?, Vec::new());
                ensure!(rows.len() == page.len(), "cannot read all the rows of {}", table.name);
                rows.iter().for_each(|row| pages::encode(row, &mut text));
                table.rows += rows.len() as u64;
                manifest.owners.insert(placement.owner_name(owner).into());
                Ok(file.write_all(&text)?)
            })?;
        }
    }
    for &owner in &issuers {
        let mut saved = RequestIds::new(placement.site_name(placement.writers(owner)[0]), placement.owner_name(owner));
        let mut after = String::new();
        each_page(&*merged.store(), Fragment::requests(owner).span(), |page| {
            while let Some(place) = saved.append(engine.texts(&saved.query(&after), page)?, out)? {
                after = place;
            }
            Ok(())
        })?;
        manifest.request_ids.extend((!after.is_empty()).then_some(saved));
    }
    drop(merged);
    std::fs::remove_dir_all(out.join("merged"))?;
    Ok(manifest)
}

fn make_anew(folder: &Path) -> std::io::Result<()> {
    let _ = std::fs::remove_dir_all(folder);
    std::os::unix::fs::DirBuilderExt::mode(&mut std::fs::DirBuilder::new(), 0o700).create(folder)
}

fn each_page(
    store: &dyn Store,
    mut span: Span,
    mut take: impl FnMut(&[(Bytes, Bytes)]) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    loop {
        let (mut page, mut bytes, mut next) = (Vec::new(), 0, None);
        store.versions(&span, &mut |key, version| {
            if bytes >= PAGE_BYTES {
                next = Some(Bytes::copy_from_slice(key));
                return ControlFlow::Break(());
            }
            if let Some(value) = version.value {
                bytes += key.len() + value.len();
                page.push((Bytes::copy_from_slice(key), value));
            }
            ControlFlow::Continue(())
        })?;
        if !page.is_empty() {
            take(&page)?;
        }
        let Some(next) = next else { return Ok(()) };
        span.start = next;
    }
}
