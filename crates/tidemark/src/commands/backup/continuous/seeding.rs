//! Writes the first data of a restored cluster's nodes straight into their folders.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Mutex;

use anyhow::Context;
use ring::digest::{SHA256, digest};
use tidemark_archive::{Bucket, Choice, Merged, Rows};
use tidemark_base::{Fragment, OwnerId, Placement, PlacementSpec, Position, Provenance, SiteId};
use tidemark_core::archive::Seed;
use tidemark_core::{Batch, Store};
use tidemark_plan::Cluster;
use tidemark_server::{DataFolder, Identity};
use tidemark_sql::{LaterDraws, table_ids};

use super::receipts;
use crate::output::note;

/// For all the stores that are written at once.
const MEMORY_BYTES: usize = 2 << 30;

/// `nodes` are folders, each with its node's name. Returns the owners whose rows start closed to writers.
///
/// All that it writes follows from the backup and the cluster file, so nodes that are filled apart agree.
pub fn fill(
    bucket: &Bucket,
    choice: &Choice,
    cluster: &Cluster,
    nodes: &[(PathBuf, String)],
) -> anyhow::Result<Vec<String>> {
    let plan = tidemark_plan::plan(cluster).plan;
    let placement = &plan.placement;
    let mut sites = BTreeMap::<SiteId, Vec<_>>::new();
    for node @ (_, name) in nodes {
        let id = placement.node_named(name).with_context(|| format!("the cluster file has no node {name}"))?;
        sites.entry(id.site).or_default().push(node);
    }
    let open = |(path, node): &(PathBuf, String)| {
        let identity =
            Identity { cluster: cluster.id.clone(), node: node.clone(), placement: placement.spec().clone() };
        DataFolder::begin_filling(path, &identity, (MEMORY_BYTES / sites.len()).clamp(16 << 20, 512 << 20))
    };
    let firsts = sites.values().map(|nodes| open(nodes[0])).collect::<Result<Vec<_>, _>>()?;
    let write = |mut rows: Rows| {
        let mut receipts = Vec::new();
        for (key, value) in &mut rows {
            if let Some(record) = value.as_mut().filter(|_| Fragment::of(key).is_requests()) {
                *record = Provenance::replace(record, Provenance::in_other_cluster).into();
                receipts.push(Seed::receipt_for(key));
            }
        }
        rows.extend(receipts.into_iter().map(|(key, value)| (key, Some(value))));
        rows.sort_by(|one, other| one.0.cmp(&other.0));
        for (&site, folder) in sites.keys().zip(&firsts) {
            let fragments = rows.chunk_by(|(one, _), (next, _)| one[..Fragment::BYTES] == next[..Fragment::BYTES]);
            let held = fragments.filter(|rows| placement.holding(site, Fragment::of(&rows[0].0)).is_some());
            let versions = held.flatten().map(|(key, value)| (key.clone(), Seed::version(value.clone()))).collect();
            folder.store().write(&Batch { versions, ..Batch::default() })?;
        }
        Ok(())
    };
    // A site that does not hold the id still needs its receipt.
    let lacks = |id: &[u8]| {
        let holder = sites.keys().zip(&firsts).find(|it| placement.holding(*it.0, Fragment::of(id)).is_some());
        holder.map_or(Ok(true), |(_, folder)| Ok(folder.store().get(id, Position::MAX)?.is_none()))
    };
    let write = receipts::with_former_members(receipts::as_ids(write, lacks), placement);
    let Merged { mut catalog, shared_catalog, .. } = merge(bucket, choice, placement, write)?;
    let ids = BTreeSet::from_iter(table_ids(&catalog)?.into_values());
    for (name, _) in table_ids(&shared_catalog)?.into_iter().filter(|(_, id)| !ids.contains(id)) {
        note!(
            "warning: {name} was dropped, emptied or rewritten after a site's backup ended, so it lacks that site's rows. \
             `tidemark restore URL --table {name} --as NAME` brings them back as they were."
        );
    }

    let random = |purpose: &str| {
        let digest = digest(&SHA256, format!("{:?} {purpose}", cluster.id).as_bytes());
        u64::from_be_bytes(*digest.as_ref().first_chunk().expect("a digest has 32 bytes"))
    };
    let generation = cluster.restored.as_ref().map_or((1, 0), |it| (it.generation, it.age));
    tidemark_sql::begin_new_history(&mut catalog, placement, random(""), generation, &choice.incomplete)?;
    let catalog = Vec::from_iter(catalog);
    // A site may have left a group, or handed rows over, after its backup ended. So only the other sites' own rows are surely whole.
    let is_closed = |&owner: &OwnerId| {
        let name = placement.owner_name(owner);
        let is_whole = |site| placement.writers(owner) == [site] && !choice.incomplete.contains(name);
        choice.unaccepted.contains(name)
            || !choice.incomplete.is_empty() && !placement.site_named(name).is_some_and(is_whole)
    };
    let closed = Vec::from_iter(placement.owners().filter(is_closed));
    let restored_unaccepted = (!closed.is_empty()).then(|| closed.iter().copied().collect());
    let first = Placement::new(PlacementSpec { restored_unaccepted, ..placement.spec().clone() });
    let first = plan.with_placement(first, &plan);
    for ((&site, nodes), folder) in sites.iter().zip(firsts) {
        // Like any stream id it begins with a time, so that of a site that is founded later is greater.
        let stream_id = (choice.position.tick.0 / 1000) << 20 | random(placement.site_name(site)) >> 44;
        let Seed { batch, log } = Seed::new(&first, site, stream_id, &catalog, choice.format);
        folder.store().write(&batch)?;
        for node in &nodes[1..] {
            let other = open(node)?;
            other.copy_store_of(&folder)?;
            other.finish_filling(&log)?;
        }
        folder.finish_filling(&log)?;
    }
    Ok(closed.into_iter().map(|owner| placement.owner_name(owner).to_owned()).collect())
}

/// Writes the rows of the position, and then counters that are past all that the backup shows to have been drawn.
fn merge(
    bucket: &Bucket,
    choice: &Choice,
    placement: &Placement,
    write: impl Fn(Rows) -> anyhow::Result<()> + Sync,
) -> anyhow::Result<Merged> {
    let draws = Mutex::new(LaterDraws::default());
    let draws = || draws.lock().expect("no thread panics");
    let sink = |rows: Rows| {
        let mut draws = draws();
        rows.iter().for_each(|(key, value)| draws.see_restored(key, value.as_deref()));
        drop(draws);
        write(rows)
    };
    let mut merged = tidemark_archive::restore_and_read_on(bucket, choice, &sink, &|key, at, value| {
        draws().see_later(key, at, value)
    })?;
    warn_of(&merged.later_flaws);
    let counters = std::mem::take(&mut *draws()).pass(&mut merged.catalog, placement)?;
    write(counters.into_iter().map(|(key, value)| (key, Some(value))).collect())?;
    Ok(merged)
}

pub fn warn_of(later_flaws: &[String]) {
    if let Some(flaw) = later_flaws.first() {
        note!("warning: a sequence may give again what it gave in a part of the backup that is lost: {flaw}.");
    }
}
