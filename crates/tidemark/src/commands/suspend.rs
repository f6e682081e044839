//! `tidemark suspend`
//!
//! Each site takes the step for itself, in its own log, and only while the named site does not answer it. This asks every
//! leader, and follows them through their status.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use tidemark_server::AdminRefusal;

use crate::output::say;
use crate::survey::{Member, ask_each, leader};
use crate::watched::WatchedArguments;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Long enough for a site to elect a leader, and for that to find the named site silent.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Arguments {
    /// The site that is lost
    site: String,

    #[command(flatten)]
    watched: WatchedArguments,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Finding {
    Suspended,
    NoEagerPeer,
    StillReaches,
    NoLeader,
}

pub async fn run(Arguments { site: lost, watched }: Arguments) -> anyhow::Result<()> {
    let roster = watched.read()?.roster;
    let site = &roster.named(&lost)?[0].site;
    ensure!(*site == lost, "`{lost}` is a node, and only a whole site can be suspended; name {site}");
    let others = roster.cluster.sites.iter().map(|site| &site.name).filter(|site| **site != lost);
    let firsts: Vec<_> = others.filter_map(|site| roster.members_of(site).next()).collect();
    let ask = |first: Member| suspend_at(roster.members_of(&first.site).cloned().collect(), lost.clone());
    let findings = ask_each(firsts.iter().copied(), ask).await.into_iter().collect::<anyhow::Result<Vec<_>>>()?;
    let sites_with = |wanted| {
        let sites = firsts.iter().zip(&findings).filter(|(_, finding)| **finding == wanted);
        Some(Vec::from_iter(BTreeSet::from_iter(sites.map(|(first, _)| first.site.as_str()))).join(", "))
            .filter(|names| !names.is_empty())
    };
    if let Some(sites) = sites_with(Finding::Suspended) {
        say!("{lost} is no eager peer of {sites} until it is back and has caught up.");
        say!("Writes that read its rows, or need a new grant from it, are still refused.");
    } else if findings.iter().all(|finding| *finding == Finding::NoEagerPeer) {
        say!("{lost} is no site's eager peer, so there is nothing to suspend.");
    }
    if let Some(sites) = sites_with(Finding::StillReaches) {
        bail!(
            "{lost} still answers {sites}, so it stays an eager peer there; only a site that is lost can be suspended"
        );
    }
    if let Some(sites) = sites_with(Finding::NoLeader) {
        bail!("no leader of {sites} could be asked; see `tidemark status`, and run this again");
    }
    Ok(())
}

async fn suspend_at(members: Vec<Member>, lost: String) -> anyhow::Result<Finding> {
    let (start, mut finding) = (Instant::now(), Finding::NoLeader);
    while start.elapsed() < PATIENCE {
        let statuses = ask_each(&members, |member| async move { member.admin.status().await.ok() }).await;
        if let Some(status) = leader(statuses.iter().flatten()).map(|status| &status.core) {
            if status.outages.suspended.contains(&lost) {
                return Ok(Finding::Suspended);
            }
            if !status.outages.eager_peers.contains(&lost) {
                return Ok(Finding::NoEagerPeer);
            }
            let member = members.iter().find(|member| member.name == status.node);
            match member.expect("only they were asked").admin.suspend(&lost).await {
                Ok(()) => finding = Finding::StillReaches,
                Err(error) if error.is::<AdminRefusal>() => return Err(error),
                Err(_) => {}
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(finding)
}
