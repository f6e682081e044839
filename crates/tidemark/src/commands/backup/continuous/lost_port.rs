//! `retire --backup URL`: extracts the lost sites' last rows and request ids into a folder, which `retire` then loads like any backup.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Context;
use tidemark_archive::{Bucket, Inventory};
use tidemark_base::Position;

use super::extract::{Wanted, extract};
use super::point::shown;
use crate::commands::backup::manifest::SUMS;
use crate::local::Folder;
use crate::output::note;
use crate::survey::ask_each;

/// `has_begun` if an earlier run has removed the sites. Its folder is then used again, so that all runs load the same rows.
pub async fn extract_sites(
    url: &str,
    key_file: Option<PathBuf>,
    folder: &Folder,
    sites: Vec<String>,
    has_begun: bool,
) -> anyhow::Result<PathBuf> {
    let out = folder.path.join(format!("retire-{}.backup", sites.join("-")));
    if has_begun && out.join(SUMS).exists() {
        return Ok(out);
    }
    let copied = if has_begun { None } else { Some(copied_through(folder, &sites).await?) };
    let (url, history) = (url.to_owned(), folder.cluster_id()?.context("the cluster has no id")?);
    let work = move || {
        let bucket = Bucket::open(&url, key_file)?;
        let inventory = Inventory::take(&bucket, &history)?;
        let mut saved = Position::MAX;
        for site in &sites {
            let end = inventory.stretches().filter(|(it, ..)| it == site).map(|(.., end)| end).max();
            saved = saved.min(end.with_context(|| format!("{url} has nothing from this cluster's {site}"))?);
        }
        let position = copied.map_or(saved, |it| it.min(saved));
        let choice = inventory.choose(position, &[]).with_context(|| {
            format!(
                "the backup cannot be read through {}, so nothing has been changed. Let the other sites catch up with \
                 their saving, and run this again",
                shown(position)
            )
        })?;
        if saved.tick.since(position.tick).as_secs() >= 1 {
            note!(
                "warning: the backup goes on to {}, past the other sites' copies. Only what is up to {} is loaded, so that \
                 all tables agree. `tidemark restore URL --table` shows the rest.",
                shown(saved),
                shown(position)
            );
        }
        if copied.is_none() {
            note!("warning: no request id is loaded, since the first run had no --backup.");
        }
        let wanted = Wanted::Sites { names: &sites, with_request_ids: copied.is_some() };
        extract(&bucket, &choice, &wanted, &out)?.seal(&out)?;
        Ok(out)
    };
    let (done, outcome) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || done.send(work()));
    outcome.await?
}

/// How far the best copy of each of the sites' tables is complete. Those copies are kept as they are, and a later request id would
/// say of a transaction that it is there although they lack it.
async fn copied_through(folder: &Folder, sites: &[String]) -> anyhow::Result<Position> {
    let roster = folder.roster()?;
    let survivors = roster.members.iter().filter(|member| !sites.contains(&member.site));
    let statuses = ask_each(survivors, |member| async move { member.admin.status().await.ok() }).await;
    let mut best = BTreeMap::<_, Position>::new();
    for copy in statuses.into_iter().flatten().flat_map(|status| status.core.copies) {
        if roster.cluster.writers(&copy.owner).into_iter().any(|writer| sites.contains(writer)) {
            let through = copy.complete_through.parse()?;
            best.entry((copy.table, copy.owner)).and_modify(|it| *it = (*it).max(through)).or_insert(through);
        }
    }
    Ok(best.into_values().min().unwrap_or(Position::MAX))
}
