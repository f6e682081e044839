//! `retire --backup URL`: extracts the lost sites' last rows and request ids into a folder, which `retire` then loads like any backup.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::Context;
use tidemark_archive::{Bucket, Inventory};
use tidemark_base::{Placement, Position};

use super::extract::{Wanted, extract};
use super::point::shown;
use crate::commands::backup::manifest::SUMS;
use crate::local::Folder;
use crate::output::note;
use crate::survey::ask_each;

/// A lost site has been silent for twice this. A copy that is newer does not wait for it, as on a backedge with no fence.
const STALLED_MS_MIN: u64 = 1500;

/// A copy that waits for lost sites.
struct Stalled {
    writers: Vec<String>,
    through: Position,
}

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
    let (copies, dir) = (stalled_copies(folder, &sites).await?, folder.path.clone());
    let (url, history) = (url.to_owned(), folder.cluster_id()?.context("the cluster has no id")?);
    let work = move || {
        let bucket = Bucket::open(&url, key_file)?;
        let mut inventory = Inventory::take(&bucket, &history)?;
        let end_of = |site: &String| inventory.reached_by(site, Position::MAX);
        let (mut lost, mut with_request_ids) = (BTreeMap::new(), true);
        for site in &sites {
            let saved = end_of(site).with_context(|| format!("{url} has nothing from this cluster's {site}"))?;
            // The copies no longer tell once the site has been removed.
            let noted = note_of_copies(&dir, site);
            if unremoved.contains(site) {
                // An earlier release does not tell a group's writers apart. Its copy is taken to end where the first of them did.
                let is_own = |copy: &&Stalled| copy.writers.iter().min_by_key(|it| end_of(it)) == Some(site);
                let ends = copies.iter().filter_map(|of_node| of_node.iter().filter(is_own).map(|it| it.through).min());
                std::fs::write(&noted, ends.max().map_or(saved, |end| end.min(saved)).to_string())?;
            }
            let copied = std::fs::read_to_string(&noted).ok().and_then(|text| text.parse().ok());
            let position = copied.unwrap_or(saved);
            if saved.tick.since(position.tick).as_secs() >= 1 {
                note!(
                    "warning: the backup of {site} goes on to {}, past the other sites' copies. Only what is up to {} is \
                     loaded, so that all tables agree. `tidemark restore URL --table` shows the rest.",
                    shown(saved),
                    shown(position)
                );
            }
            with_request_ids &= copied.is_some();
            lost.insert(site.clone(), position);
        }
        let choice = inventory.salvage(&lost, &survivors).context(
            "the backup cannot be read far enough. If another site is behind with its saving, let it catch up, and run this again",
        )?;
        if !with_request_ids {
            note!("warning: no request id is loaded, since the first run had no --backup.");
        }
        let wanted = Wanted::Lost { owners: &owners, survivors: &survivors, with_request_ids };
        extract(&bucket, &choice, &wanted, &out)?.seal(&out)?;
        Ok(out)
    };
    let (done, outcome) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || done.send(work()));
    outcome.await?
}

/// Each surviving node's. They show how far it has the lost sites' streams. Nothing is loaded past the furthest, since a later
/// request id would say of a transaction that it is there although a table that counts as whole lacks it.
async fn stalled_copies(folder: &Folder, sites: &[String]) -> anyhow::Result<Vec<Vec<Stalled>>> {
    let roster = folder.roster()?;
    let survivors = roster.members.iter().filter(|member| !sites.contains(&member.site));
    let statuses = ask_each(survivors, |member| async move { member.admin.status().await.ok() }).await;
    let mut all = Vec::new();
    for status in statuses.into_iter().flatten() {
        let mut of_node = Vec::new();
        for copy in status.core.copies.iter().filter(|it| it.lag_ms >= STALLED_MS_MIN) {
            let through: Position = copy.complete_through.parse()?;
            // One that is sealed, or is being filled, says nothing of the stream.
            if through == Position::MIN {
                continue;
            }
            if copy.awaited.is_empty() {
                let writers = roster.cluster.writers(&copy.owner).into_iter().filter(|writer| sites.contains(writer));
                of_node.push(Stalled { writers: writers.cloned().collect(), through });
            }
            for (writer, it) in copy.awaited.iter().filter(|(_, it)| it.lag_ms >= STALLED_MS_MIN) {
                of_node.push(Stalled { writers: vec![writer.clone()], through: it.complete_through.parse()? });
            }
        }
        all.push(of_node);
    }
    Ok(all)
}
