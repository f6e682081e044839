//! `retire --backup URL`: extracts the lost sites' last rows and request ids into a folder, which `retire` then loads like any backup.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::Context;
use tidemark_archive::{Bucket, Inventory};
use tidemark_base::{Fragment, LayoutId, OwnerId, Placement, Position, SiteId, Withheld};

use super::copy_ends::{Parts, Stalled, note_copies, noted};
use super::extract::{Wanted, extract};
use super::point::shown;
use crate::commands::apply::standing::Standing;
use crate::commands::backup::last_writes::LastWrites;
use crate::commands::backup::manifest::SUMS;
use crate::local::Folder;
use crate::output::note;

/// The extracted rows are not encrypted, so they go as soon as no run can need them.
pub fn remove_extracted(dir: &Path) -> std::io::Result<()> {
    for entry in std::fs::read_dir(dir)? {
        let entry = entry?;
        if entry.file_name().to_str().is_some_and(|it| it.starts_with("retire-") && it.ends_with(".backup")) {
            std::fs::remove_dir_all(entry.path())?;
        }
    }
    Ok(())
}

/// The rows of the `sites` are gathered together. `named` are the lost sites that the operator has named. Any other is passed over
/// if it has saved nothing, and there is no folder if none is left.
///
/// If an earlier run has removed them all, its folder is used again, so that all runs load the same rows.
pub async fn extract_sites(
    (url, key_file): (&str, Option<PathBuf>),
    folder: &Folder,
    mut sites: BTreeSet<String>,
    named: Vec<String>,
    standing: &Standing,
) -> anyhow::Result<Option<PathBuf>> {
    let (aim, dir) = (standing.aim.placement.clone(), folder.path.clone());
    let out = dir.join(format!("retire-{}.backup", Vec::from_iter(sites.iter().map(String::as_str)).join("-")));
    if sites.iter().all(|it| aim.site_named(it).is_none()) && out.join(SUMS).exists() {
        return Ok(Some(out));
    }
    let is_lost = |&site: &SiteId| named.iter().any(|it| it == aim.site_name(site));
    let mut survivors =
        BTreeSet::from_iter(aim.sites().filter(|it| !is_lost(it)).map(|it| aim.site_name(it).to_owned()));
    let owners = aim.owners().filter(|&owner| aim.writers(owner).iter().all(is_lost));
    let closed = aim.spec().losses().flat_map(|loss| loss.holders.keys().chain(&loss.earlier));
    let owners = Vec::from_iter(owners.chain(closed.map(|it| it.1)).map(|owner| aim.owner_name(owner).to_owned()));
    note_copies(folder, &named, standing).await?;
    let (url, history) = (url.to_owned(), folder.cluster_id()?.context("the cluster has no id")?);
    let is_changing = standing.unfinished.is_some() || aim.sealed_sites().next().is_some();
    let work = move || {
        let bucket = Bucket::open(&url, key_file)?;
        let mut inventory = Inventory::take(&bucket, &history)?;
        let end_of = |site: &String| inventory.reached_by(site, Position::MAX);
        sites.retain(|it| named.contains(it) || end_of(it).is_some());
        if sites.is_empty() {
            return Ok(None);
        }
        // A site that is joining cannot begin to save before the retirement has gathered the rows.
        survivors.retain(|it| !is_changing || end_of(it).is_some());
        let mut lost = BTreeMap::new();
        let (mut last_writes, mut ahead_of_copies) = (BTreeMap::new(), BTreeSet::new());
        let is_removing = sites.iter().any(|it| aim.site_named(it).is_some());
        for name in &sites {
            let saved = end_of(name).with_context(|| format!("{url} has nothing from this cluster's {name}"))?;
            let site = aim.site_ever_named(name).context("there is no such site")?;
            let (copies, parts) = noted(&dir, name).unzip();
            let least = least_end_of_copies(name, saved, (copies.as_deref(), parts.as_ref()), end_of);
            let ends_of_part = |part| ends_of_part(&aim, site, parts.as_ref(), part);
            let writes = LastWrites { placement: &aim, site, between: (least, saved) };
            let ahead = writes.beyond(&inventory, parts.iter().flatten().map(|(&part, _)| part), ends_of_part)?;
            let stays_closed = |part| {
                let (fragment, key) = (Fragment::any_of(part), aim.key_of(Fragment::any_of(part)));
                // A removal closes what the backup outruns, also among the rows that are sealed already.
                is_removing
                    || aim.withheld(fragment) == Some(Withheld::Unaccepted)
                    || aim.spec().losses().any(|loss| loss.outrun.contains(&key))
            };
            let (closed, open): (Vec<_>, Vec<_>) = ahead.into_iter().partition(|&(part, _)| stays_closed(part));
            // No transaction is loaded of which an open copy lacks its part.
            let position = open.iter().fold(saved, |position, &(_, whole)| position.min(whole));
            if position < saved {
                warn_of_rest(name, (position, saved));
            }
            ahead_of_copies.extend(closed.iter().map(|(part, _)| aim.owner_name(part.1).to_owned()));
            last_writes.insert(name, LastWrites { between: (least, position), ..writes });
            lost.insert(name.clone(), position);
        }
        // What a copy has of one member's may have replaced what it lacks of another's.
        let least = last_writes.values().map(|it| it.between.0).min().unwrap_or(Position::MAX);
        last_writes.values_mut().for_each(|it| it.between.0 = least);
        let awaited = &survivors & &fellow_authors(&aim, &sites, &owners);
        let choice = inventory.salvage(&lost, &awaited).context(
            "the backup cannot be read far enough. If another site is behind with its saving, let it catch up, and run this again",
        )?;
        let wanted = Wanted::Lost { owners: &owners, survivors: &survivors };
        let mut manifest = extract(&bucket, &choice, &wanted, &out)?;
        for (name, writes) in last_writes.into_iter().filter(|(_, it)| it.between.0 < it.between.1) {
            let file = format!("last-writes-{}.txt", writes.site.0);
            let (after, gap) = writes.save(&inventory, &out.join(&file))?;
            manifest.last_writes.insert(name.clone(), (file, after.to_string()));
            manifest.gaps.extend(gap);
        }
        manifest.ahead_of_copies = ahead_of_copies;
        manifest.seal(&out)?;
        Ok(Some(out))
    };
    let (done, outcome) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || done.send(work()));
    outcome.await?
}

/// The sites that may ever have written the rows of `owners`, or any that the `lost` sites could. No other's backup has those.
fn fellow_authors(placement: &Placement, lost: &BTreeSet<String>, owners: &[String]) -> BTreeSet<String> {
    let authors = |owner| placement.authors(owner).iter().map(|&site| placement.site_name(site).to_owned());
    let is_wanted = |&owner: &OwnerId| {
        owners.iter().any(|it| it == placement.owner_name(owner)) || authors(owner).any(|it| lost.contains(&it))
    };
    placement.owners().filter(is_wanted).flat_map(authors).collect()
}

fn warn_of_rest(name: &str, (position, saved): (Position, Position)) {
    note!(
        "warning: the backup of {name} goes on to {}, past the other sites' copies. Only what is up to {} is \
         loaded, since the first run did not read it. `tidemark restore URL --table` shows the rest.",
        shown(saved),
        shown(position)
    );
}

/// Where the copies of the lost site `name` end at the least.
fn least_end_of_copies(
    name: &String,
    saved: Position,
    (copies, parts): (Option<&[Vec<Stalled>]>, Option<&Parts>),
    end_of: impl Fn(&String) -> Option<Position>,
) -> Position {
    // An earlier release does not tell a group's writers apart. Its copy is taken to end where the first of them did.
    let is_own = |(writers, _): &&Stalled| writers.iter().min_by_key(|it| end_of(it)) == Some(name);
    let end_at = |of_node: &Vec<Stalled>| of_node.iter().filter(is_own).map(|it| it.1.min(saved)).min();
    let ends = BTreeSet::from_iter(copies.into_iter().flatten().filter_map(end_at));
    let known = parts.into_iter().flatten().map(|(_, end)| end).filter(|&&it| it != Position::MIN);
    known.chain(&ends).fold(if parts.is_some() { saved } else { Position::MIN }, |one, &it| one.min(it))
}

/// By lane: how far the best copy of `part` is sure to have the writes of the `lost` site, by the `noted` ends and by the gathering.
fn ends_of_part(
    placement: &Placement,
    lost: SiteId,
    noted: Option<&Parts>,
    part: (LayoutId, OwnerId),
) -> [Position; 2] {
    let noted = match noted {
        _ if has_no_copy(placement, lost, part) => Position::MAX,
        Some(ends) => *ends.get(&part).or(ends.get(&(part.0.unless_named(), part.1))).unwrap_or(&Position::MAX),
        None => Position::MIN,
    };
    let key = placement.key_of(Fragment::any_of(part));
    let whole = placement.spec().losses().find(|it| it.site == lost && it.is_whole(key));
    let gathered = whole.and_then(|loss| loss.ends.as_ref()?.get(&loss.source(key)?)?.last_updates.0);
    gathered.map_or([noted; 2], |ends| ends.map(|it| it.max(noted)))
}

/// Whether that is known since the removal of the `lost` site, or no longer matters.
fn has_no_copy(placement: &Placement, lost: SiteId, part: (LayoutId, OwnerId)) -> bool {
    let key = placement.key_of(Fragment::any_of(part));
    let is_unheld = || placement.spec().loss_with(key).is_none_or(|it| it.holders[&key].is_empty());
    let cut = placement.cut(lost, part).filter(|_| placement.spec().loss.is_some());
    !placement.has_site(lost) && cut.map_or_else(is_unheld, |it| !it.has_copy)
}
