//! Waits for a cluster that has just been started.

use std::time::{Duration, Instant};

use anyhow::ensure;
use tidemark_server::{EXIT_RETIRED, Faults};

use crate::local::{Child, Folder};
use crate::output::note;
use crate::survey::{Member, Roster, ask_each, leader};

const POLL: Duration = Duration::from_millis(50);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
/// How long sites that serve may take to hear from each other.
const LINK_PATIENCE: Duration = Duration::from_secs(10);

/// Fails as soon as a node stops, with its own error.
pub async fn wait_until_serving(
    folder: &Folder,
    roster: &Roster,
    nodes: &mut [Child],
    patience: Duration,
) -> anyhow::Result<()> {
    let faults = Faults::load(&folder.faults_file())?;
    if !faults.cuts.is_empty() {
        note!("warning: a partition is still in force. End it with `{}`.", folder.command("fault heal"));
    }
    let mut waiting: Vec<_> = roster.members.iter().filter(|member| !is_split(roster, &faults, &member.site)).collect();
    let (start, mut progress_at) = (Instant::now(), PROGRESS_INTERVAL);
    while !waiting.is_empty() && start.elapsed() < patience {
        tokio::time::sleep(POLL).await;
        check_alive(nodes)?;
        // A retirement that was cut short may have removed a site that the folder still lists.
        for site in retired_sites(nodes) {
            waiting.retain(|member| member.site != site);
        }
        let ready = ask_each(waiting.iter().copied(), |member| async move { member.admin.is_ready().await }).await;
        waiting =
            waiting.into_iter().zip(ready).filter_map(|(member, is_ready)| (!is_ready).then_some(member)).collect();
        if start.elapsed() > progress_at && !waiting.is_empty() {
            note!("Waiting for {}.", names(&waiting));
            progress_at += PROGRESS_INTERVAL;
        }
    }
    if let Some(late) = waiting.first() {
        let is_late = |member: &Member| waiting.iter().any(|late| late.name == member.name);
        ensure!(
            !waiting.iter().any(|late| roster.members_of(&late.site).all(is_late)),
            "{} did not serve within {patience:?}; look in {}, or give a longer --timeout",
            names(&waiting),
            folder.log_file(&late.name).display(),
        );
        note!("warning: every site serves, but not yet from {}.", names(&waiting));
    }
    // A write that came now would be refused if its site had not yet heard from an eager peer.
    let start = Instant::now();
    while faults.cuts.is_empty() && start.elapsed() < LINK_PATIENCE && !are_linked(roster, &retired_sites(nodes)).await
    {
        tokio::time::sleep(POLL).await;
    }
    check_alive(nodes)
}

fn check_alive(nodes: &mut [Child]) -> anyhow::Result<()> {
    nodes.iter_mut().try_for_each(|node| {
        let failed = node.exit_status().filter(|status| status.code() != Some(EXIT_RETIRED));
        failed.map_or(Ok(()), |status| Err(node.failure(status)))
    })
}

/// The sites of the nodes that have stopped because they were told that they are retired.
fn retired_sites(nodes: &mut [Child]) -> Vec<String> {
    let site = |node: &mut Child| {
        node.exit_status().filter(|status| status.code() == Some(EXIT_RETIRED))?;
        Some(node.name.rsplit_once('-')?.0.to_owned())
    };
    nodes.iter_mut().filter_map(site).collect()
}

/// A site with a cut between its own nodes may not be able to start until it is healed.
fn is_split(roster: &Roster, faults: &Faults, site: &str) -> bool {
    let is_inside = |name: &String| name == site || roster.members_of(site).any(|member| member.name == *name);
    faults.cuts.iter().any(|cut| cut.from.iter().any(is_inside) && cut.to.iter().any(is_inside))
}

async fn are_linked(roster: &Roster, retired: &[String]) -> bool {
    let statuses = ask_each(&roster.members, |member| async move { member.admin.status().await.ok() }).await;
    roster.cluster.sites.iter().filter(|site| !retired.contains(&site.name)).all(|site| {
        let of_site = roster.members.iter().zip(&statuses).filter(|(member, _)| member.site == site.name);
        leader(of_site.filter_map(|(_, status)| status.as_ref())).is_some_and(|leader| {
            leader.core.leading.left_behind.is_empty()
                && leader.core.leading.streams.iter().all(|stream| stream.reachable)
        })
    })
}

fn names(members: &[&Member]) -> String {
    let first: Vec<_> = members.iter().take(6).map(|member| member.name.as_str()).collect();
    match members.len() - first.len() {
        0 => first.join(", "),
        more => format!("{} and {more} more", first.join(", ")),
    }
}
