//! `tidemark upgrade`
//!
//! It asks an admin site to put the programs' newest format in the control log, and watches the nodes take it. That it first looks
//! at every node's program is a kindness: a node that does not know the format stops, and harms nothing. On the way to format 13, it
//! has each site mend what earlier releases may have spoilt.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use tidemark_base::Format;
use tidemark_core::Role;
use tidemark_harness::Target;
use tidemark_server::{AdminRefusal, NodeStatus};
use tidemark_sql::literal;
use tidemark_sql::setting::{USE_UNACCEPTED_ROWS, WITHOUT_SITES};

use super::retire::indexes;
use crate::output::say;
use crate::survey::{Member, Roster, ask_each};
use crate::watched::WatchedArguments;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long one site is given, before the next is asked too.
const TURN: Duration = Duration::from_secs(3);
const PATIENCE: Duration = Duration::from_secs(30);
const NAMES_SHOWN: usize = 12;

#[derive(clap::Args)]
pub struct Arguments {
    /// Only say whether the cluster is ready
    #[arg(long)]
    dry_run: bool,

    /// Do not wait for these nodes or sites. They cannot come back without the new program
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    without: Vec<String>,

    #[command(flatten)]
    watched: WatchedArguments,
}

type Survey<'a> = Vec<(&'a Member, Option<NodeStatus>)>;

pub async fn run(Arguments { dry_run, without, watched }: Arguments) -> anyhow::Result<()> {
    let roster = watched.read()?.roster;
    without.iter().try_for_each(|name| roster.named(name).map(drop))?;
    let is_awaited = |member: &&Member| !without.contains(&member.name) && !without.contains(&member.site);
    let members = Vec::from_iter(roster.members.iter().filter(is_awaited));
    let nodes = survey(&members).await;
    if let Some(names) = names_of(&nodes, |status| status.is_none()) {
        bail!(
            "no answer from {names}, so nothing was changed. Start them on the new program, or name them in --without"
        );
    }
    let newest = nodes.iter().filter_map(|(_, status)| Some(status.as_ref()?.core.formats_known.newest)).max();
    let format = newest.context("--without leaves no node")?;
    if let Some(names) = names_of(&nodes, |status| status.is_some_and(|it| it.core.formats_known.newest < format)) {
        bail!("the program at {names} does not know {format}, so nothing was changed. Restart them on the new program");
    }
    ensure!(format > Format::default(), "the nodes run a release from before rolling upgrades; see docs/upgrading.md");
    if behind(&nodes, format).is_none() {
        say!("The cluster is in {format}, the newest that its nodes know. There is nothing to do.");
    } else if nodes.iter().flat_map(|it| &it.1).any(awaits_acceptance) {
        bail!(
            "some restored rows have yet to be accepted, so nothing was changed. Run `tidemark restore --accept` first"
        );
    } else if dry_run {
        say!("The cluster is ready for {format}. After that, no node can go back to the earlier release.");
    } else {
        if behind(&nodes, Format::THIRTEEN).is_some() {
            mend_older_rows(&roster, &members).await?;
        }
        put_in_force(&roster, &members, format).await?;
        say!("The cluster is now in {format}. No node can go back to the earlier release.");
    }
    Ok(())
}

/// Only its format tells the acceptance that a cluster's sequences may have to be moved on.
fn awaits_acceptance(status: &NodeStatus) -> bool {
    status.core.format < Format::THIRTEEN && !status.core.placement.restored_unaccepted.is_empty()
}

/// Earlier releases could leave indexes and constraints wrong. This comes before the format, so that a run that is cut short does it again.
async fn mend_older_rows(roster: &Roster, members: &[&Member]) -> anyhow::Result<()> {
    let away =
        Vec::from_iter(roster.site_names().into_iter().filter(|site| members.iter().all(|it| it.site != **site)));
    let (mut targets, mut call) = (Vec::new(), "SELECT * FROM tidemark.mend_older_indexes".to_owned());
    if !away.is_empty() {
        // A site that stays with an absent one has no present.
        let away = literal(&away.join(","));
        call = format!(
            "SET LOCAL tidemark.max_lag = DEFAULT; SET LOCAL {USE_UNACCEPTED_ROWS} = on; SET LOCAL {WITHOUT_SITES} = {away}; {call}"
        );
    }
    for site in roster.site_names() {
        let own = Vec::from_iter(members.iter().copied().filter(|member| member.site == site));
        if own.is_empty() {
            say!(
                "The rows of {site} and of its groups are not checked, nor are foreign keys to them. See CHANGELOG.md for the indexes \
                 and constraints to make again."
            );
            continue;
        }
        targets.push((site.to_string(), Target::parse(&roster.dsn_of(own), Path::new(""))?));
    }
    let mended = indexes::go_through(targets, &call).await;
    let breaches = mended.context("the format was not changed. Run this again, or name that site in --without")?;
    if !breaches.is_empty() {
        let which = if breaches.len() < indexes::SHOWN_MAX { "these rows" } else { "these rows, and perhaps more," };
        say!(
            "An earlier release has let {which} BREAK constraints. Change or delete them:\n  {}",
            breaches.join("\n  ")
        );
    }
    Ok(())
}

async fn put_in_force(roster: &Roster, members: &[&Member], format: Format) -> anyhow::Result<()> {
    let (start, admin_sites, mut turns) = (Instant::now(), &roster.cluster.settings.admin_sites, 0);
    loop {
        let nodes = survey(members).await;
        let Some(names) = behind(&nodes, format) else { return Ok(()) };
        ensure!(
            start.elapsed() < PATIENCE,
            "{format} is not yet in force at {names}. It needs a majority of the sites, with an admin site. It may still \
             come into force, so take no node back to the earlier release. See `tidemark status`, and run this again"
        );
        let may_propose = |(member, status): &&(&Member, Option<NodeStatus>)| {
            status.as_ref().is_some_and(|it| it.core.role == Role::Leader)
                && (admin_sites.is_empty() || admin_sites.contains(&member.site))
        };
        let next = nodes.iter().filter(may_propose).cycle().nth(turns as usize);
        if let Some((member, _)) = next.filter(|_| start.elapsed() >= TURN * turns) {
            turns += 1;
            match member.admin.upgrade(format).await {
                Err(error) if error.is::<AdminRefusal>() => return Err(error),
                _ => {}
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn survey<'a>(members: &[&'a Member]) -> Survey<'a> {
    let statuses = ask_each(members.iter().copied(), |member| async move { member.admin.status().await.ok() }).await;
    members.iter().copied().zip(statuses).collect()
}

fn behind(nodes: &Survey, format: Format) -> Option<String> {
    names_of(nodes, |status| status.is_none_or(|it| it.core.format < format))
}

fn names_of(nodes: &Survey, is_meant: impl Fn(Option<&NodeStatus>) -> bool) -> Option<String> {
    let meant = nodes.iter().filter(|(_, status)| is_meant(status.as_ref()));
    let names = Vec::from_iter(meant.map(|(member, _)| member.name.as_str()));
    match names.split_at_checked(NAMES_SHOWN) {
        Some((shown, rest)) if !rest.is_empty() => Some(format!("{} and {} more", shown.join(", "), rest.len())),
        _ => (!names.is_empty()).then(|| names.join(", ")),
    }
}
