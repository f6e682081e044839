//! `retire --backup URL`: extracts the lost sites' last rows and request ids into a folder, which `retire` then loads like any backup.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::Context;
use tidemark_archive::{Bucket, Inventory};
use tidemark_base::{Format, Fragment, Placement, Position, SiteId, Stage, encoding};

use super::extract::{Wanted, extract};
use super::point::shown;
use crate::commands::backup::last_writes::LastWrites;
use crate::commands::backup::manifest::SUMS;
use crate::local::Folder;
use crate::output::note;
use crate::survey::ask_each;

/// A lost site has been silent for twice this. A copy that is newer does not wait for it, as on a backedge with no fence.
const STALLED_MS_MIN: u64 = 1500;

/// The lost sites that a copy waits for, and how far it is complete.
type Stalled = (Vec<String>, Position);

/// Where the rows of these sites are extracted to. They are not encrypted there, so it goes as soon as no run can need it.
pub fn extracted_folder<'a>(folder: &Folder, sites: impl Iterator<Item = &'a String>) -> PathBuf {
    folder.path.join(format!("retire-{}.backup", Vec::from_iter(sites.map(String::as_str)).join("-")))
}

/// Says how far the copies of `site` went when it was about to be removed.
pub fn note_of_copies(dir: &Path, site: &str) -> PathBuf {
    dir.join(format!("retire-{site}.copied"))
}

/// If `aim` lacks all the `sites`, an earlier run has removed them. Its folder is then used again, so that all runs load the same rows.
pub async fn extract_sites(
    url: &str,
    key_file: Option<PathBuf>,
    folder: &Folder,
    sites: Vec<String>,
    aim: &Placement,
) -> anyhow::Result<PathBuf> {
    let out = extracted_folder(folder, sites.iter());
    let (unremoved, survivors): (BTreeSet<_>, BTreeSet<_>) =
        aim.sites().map(|site| aim.site_name(site).to_owned()).partition(|site| sites.contains(site));
    if unremoved.is_empty() && out.join(SUMS).exists() {
        return Ok(out);
    }
    let is_lost = |&site: &_| unremoved.contains(aim.site_name(site));
    let owners = aim.owners().filter(|&owner| aim.writers(owner).iter().all(is_lost));
    let owners = owners.chain(aim.spec().losses().flat_map(|loss| loss.holders.keys()).map(|&(_, owner)| owner));
    let owners = Vec::from_iter(owners.map(|owner| aim.owner_name(owner).to_owned()));
    let may_close = note_copies(folder, &sites, aim).await? >= Format::ELEVEN;
    let (url, history) = (url.to_owned(), folder.cluster_id()?.context("the cluster has no id")?);
    let (dir, aim) = (folder.path.clone(), aim.clone());
    let work = move || {
        let bucket = Bucket::open(&url, key_file)?;
        let mut inventory = Inventory::take(&bucket, &history)?;
        let end_of = |site: &String| inventory.reached_by(site, Position::MAX);
        let (mut lost, mut with_request_ids) = (BTreeMap::new(), true);
        let (mut last_writes, mut ahead_of_copies) = (BTreeMap::new(), BTreeSet::new());
        for name in &sites {
            let saved = end_of(name).with_context(|| format!("{url} has nothing from this cluster's {name}"))?;
            let site = aim.site_ever_named(name).context("there is no such site")?;
            let noted = std::fs::read(note_of_copies(&dir, name)).ok();
            let copies: Option<Vec<Vec<Stalled>>> = noted.and_then(|it| encoding::decode(&it).ok());
            with_request_ids &= copies.is_some();
            // An earlier release does not tell a group's writers apart. Its copy is taken to end where the first of them did.
            let is_own = |(writers, _): &&Stalled| writers.iter().min_by_key(|it| end_of(it)) == Some(name);
            let end_at = |of_node: &Vec<Stalled>| of_node.iter().filter(is_own).map(|it| it.1.min(saved)).min();
            let ends = BTreeSet::from_iter(copies.iter().flatten().filter_map(end_at));
            let [least, furthest] =
                [ends.first(), ends.last().filter(|&&it| it != Position::MIN)].map(|end| end.copied().unwrap_or(saved));

            let mut ahead = LastWrites { placement: &aim, site, between: (furthest, saved) }.fragments(&inventory)?;
            ahead.retain(|&it| has_copy(&aim, site, it));
            let stays_closed = |&it: &Fragment| match unremoved.contains(name) {
                true => may_close,
                false if aim.can_be_continued(it.placed_as()) => may_close,
                false => aim.loss_of_rows(it).is_some_and(|loss| loss.outrun.contains(&aim.key_of(it))),
            };
            // Or else a later request id would say of a transaction that it is there, although a copy that is open lacks it.
            let position = if ahead.iter().all(stays_closed) { saved } else { furthest };
            if position == saved {
                ahead_of_copies.extend(ahead.iter().map(|it| aim.owner_name(it.owner).to_owned()));
            } else {
                note!(
                    "warning: the backup of {name} goes on to {}, past the other sites' copies. Only what is up to {} is \
                     loaded, since {}. `tidemark restore URL --table` shows the rest.",
                    shown(saved),
                    shown(position),
                    if may_close { "the first run had no --backup" } else { "the cluster has yet to be upgraded" }
                );
            }
            last_writes.insert(name, LastWrites { placement: &aim, site, between: (least, position) });
            lost.insert(name.clone(), position);
        }
        // What a copy has of one member's may have replaced what it lacks of another's.
        let least = last_writes.values().map(|it| it.between.0).min().unwrap_or(Position::MAX);
        last_writes.values_mut().for_each(|it| it.between.0 = least);
        let choice = inventory.salvage(&lost, &survivors).context(
            "the backup cannot be read far enough. If another site is behind with its saving, let it catch up, and run this again",
        )?;
        if !with_request_ids {
            note!("warning: no request id is loaded, since the first run was made from another folder.");
        }
        let wanted = Wanted::Lost { owners: &owners, survivors: &survivors, with_request_ids };
        let mut manifest = extract(&bucket, &choice, &wanted, &out)?;
        for (name, writes) in last_writes.into_iter().filter(|(_, it)| may_close && it.between.0 < it.between.1) {
            let file = format!("last-writes-{}.txt", writes.site.0);
            writes.save(&inventory, &out.join(&file))?;
            manifest.last_writes.insert(name.clone(), (file, writes.between.0.to_string()));
        }
        manifest.ahead_of_copies = ahead_of_copies;
        manifest.seal(&out)?;
        Ok(out)
    };
    let (done, outcome) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || done.send(work()));
    outcome.await?
}

fn has_copy(placement: &Placement, lost: SiteId, rows: Fragment) -> bool {
    match placement.has_site(lost) {
        true => placement.holding(lost, rows).is_some_and(|it| !it.audience.is_empty()),
        false => placement.loss_of_rows(rows).is_some_and(|it| !it.holders[&placement.key_of(rows)].is_empty()),
    }
}

/// Notes each surviving node's stalled copies, which no longer tell how far they go once the lost `sites` have been removed.
/// Returns the format that is in force.
pub async fn note_copies(folder: &Folder, sites: &[String], aim: &Placement) -> anyhow::Result<Format> {
    let roster = folder.roster()?;
    let survivors = roster.members.iter().filter(|member| !sites.contains(&member.site));
    let statuses =
        ask_each(survivors, |member| async move { Some((member.admin.status().await.ok()?, member.site)) }).await;
    let format = statuses.iter().flatten().map(|(it, _)| it.core.format).max().unwrap_or_default();
    let mut all = Vec::<Vec<Stalled>>::new();
    // The copies of a site that is only starting may end anywhere, and so may one that a change is dropping.
    let is_silent = |name: &String| !sites.contains(name) && statuses.iter().flatten().all(|(_, site)| site != name);
    let mut changes = statuses.iter().flatten().filter_map(|(it, _)| it.core.placement.change.as_ref());
    if roster.cluster.sites.iter().any(|site| is_silent(&site.name))
        || changes.any(|it| (Stage::Fence..Stage::Settled).contains(&it.stage))
    {
        all.push(sites.iter().map(|site| (vec![site.clone()], Position::MIN)).collect());
    }
    for (status, _) in statuses.into_iter().flatten() {
        let mut of_node = Vec::new();
        for copy in status.core.copies.iter().filter(|it| it.lag_ms >= STALLED_MS_MIN) {
            let through: Position = copy.complete_through.parse()?;
            // One that is sealed, or is being filled, says nothing of the stream.
            if through == Position::MIN {
                continue;
            }
            if copy.awaited.is_empty() {
                let writers = roster.cluster.writers(&copy.owner).into_iter().filter(|writer| sites.contains(writer));
                of_node.push((writers.cloned().collect(), through));
            }
            for (writer, it) in copy.awaited.iter().filter(|(_, it)| it.lag_ms >= STALLED_MS_MIN) {
                of_node.push((vec![writer.clone()], it.complete_through.parse()?));
            }
        }
        all.push(of_node);
    }
    for site in sites.iter().filter(|site| aim.site_named(site).is_some()) {
        std::fs::write(note_of_copies(&folder.path, site), encoding::encode(&all))?;
    }
    Ok(format)
}
