//! `tidemark apply`
//!
//! The cluster makes the change by itself, and its logs are the only record of how far that has got. This command asks what
//! is in force, works out the [`target`], has one site begin the change, brings the folder and its [`nodes`] into line, and
//! follows the [`progress`]. So it can be cut short anywhere, and run again.

pub(super) mod nodes;
pub(super) mod progress;
pub(super) mod standing;
mod tables;
mod target;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use tidemark_base::{Placement, Stage};
use tidemark_plan::Cluster;

use self::standing::Standing;
use self::target::Target;
use crate::local::{Folder, FolderArgument};
use crate::output::{note, say};
use crate::risks::AcceptedRisks;
use crate::source::Source;
use crate::survey::Roster;

#[derive(clap::Args)]
pub struct Arguments {
    /// The cluster file as it should be
    #[arg(required_unless_present = "undo")]
    cluster: Option<PathBuf>,

    /// Undo the change that is under way. That needs only a majority of the sites, and works until the step `switch`
    #[arg(long, conflicts_with = "cluster")]
    undo: bool,

    #[command(flatten)]
    folder: FolderArgument,

    /// Show what would change, the new waits and the copies that would be dropped. Changes nothing
    #[arg(long)]
    dry_run: bool,

    /// Stop waiting, and fail, after this long. The change itself goes on
    #[arg(long, value_name = "SECONDS")]
    timeout: Option<u64>,

    #[command(flatten)]
    risks: AcceptedRisks,
}

const STEPS: &str = "\
The steps, which need every site, and during which transactions go on:
  announce  Every site learns of the change. Writers begin to send their updates to the new copies.
  clear     Each site empties the place for its new copies.
  fill      The owners send the rows that they already have.
  fence     Writers begin to ask for the fences that the new order needs.
  switch    Each site goes by the new placement.
  settled   The old fences and the dropped copies go.";

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let source = arguments.cluster.as_deref().map(Source::read).transpose()?;
    let (cluster, folder) = (source.as_ref().map(Source::cluster).transpose()?, arguments.folder.open()?);
    let roster = folder.roster()?;
    let (standing, mut target) = match source.zip(cluster) {
        Some((source, cluster)) => {
            arguments.risks.check_file(&cluster, Some(&roster.cluster))?;
            let standing = Standing::ask(&folder, &with_admin_sites_of(&cluster, folder.roster()?)).await?;
            let target = Target::new(cluster, &folder, &roster, &standing, arguments.dry_run);
            let target = target.with_context(|| format!("cannot apply {}; nothing has been changed", source.name))?;
            (standing, target)
        }
        None => {
            let standing = Standing::ask(&folder, &roster).await?;
            let target = Target::undoing(&folder, &roster, &standing).context("nothing has been undone")?;
            (standing, target)
        }
    };
    if !target.is_new && standing.unfinished.is_none() && !standing::is_in_force_everywhere(&roster, &target.plan).await
    {
        say!("Not every node is known to go by this file, so it has to be put in force.");
        target.renew(&standing);
    }
    describe(&standing, &target);
    if arguments.dry_run {
        if target.is_new {
            say!("\n{STEPS}\n\nThis was a dry run. Nothing has been changed.");
        }
        return Ok(());
    }
    let patience = Duration::from_secs(arguments.timeout.unwrap_or(u32::MAX.into()));
    let outcome = tokio::time::timeout(patience, carry_out(&folder, &standing, target)).await;
    outcome.ok().with_context(|| {
        format!("the change has not ended within {patience:?}. Run this again to follow it, or with --undo to undo it")
    })?
}

/// The folder has the list that the last change leads to, and the file that undoes it has the one in force. Both are the operator's word.
fn with_admin_sites_of(file: &Cluster, mut roster: Roster) -> Roster {
    let (listed, more) = (&mut roster.cluster.settings.admin_sites, &file.settings.admin_sites);
    // An empty list means every site.
    match listed.is_empty() || more.is_empty() {
        true => listed.clear(),
        false => listed.extend(more.iter().cloned()),
    }
    roster
}

fn describe(standing: &Standing, target: &Target) {
    let lines = tidemark_plan::describe_change(&standing.in_force, &target.plan);
    match &standing.unfinished {
        Some(change) if !target.is_new => say!("Change {} to this file is already under way.", change.number),
        Some(change) if lines.is_empty() => say!("Undo change {}, which is under way.", change.number),
        Some(change) => say!("Give up change {}, which is under way.", change.number),
        None if !target.is_new => say!("The cluster already goes by this file."),
        None => {}
    }
    lines.iter().for_each(|line| say!("{line}"));
    if target.is_new {
        warn_of_dropped_fills(standing);
    }
}

/// For a change that replaces the one that is under way.
pub(super) fn warn_of_dropped_fills(standing: &Standing) {
    if standing.unfinished.as_ref().is_some_and(|change| change.stage < Stage::Switch) {
        let filling = Placement::between(&standing.in_force.placement, &standing.aim.placement, Stage::Fill);
        let sources = filling.sites().filter(|&site| filling.filled_by(site).next().is_some());
        for site in sources.map(|site| filling.site_name(site)).filter(|&site| !standing.reached.contains(site)) {
            say!("Drop the new copies of the rows of {site}, which is away. If it is lost, they may be the only ones.");
        }
    }
}

async fn carry_out(folder: &Folder, standing: &Standing, target: Target) -> anyhow::Result<()> {
    let begun_at = match target.is_new {
        true => Some(progress::begin_plan(&folder.roster()?, standing, &target.plan).await?),
        false => None,
    };
    let (roster, mut started) = nodes::adopt_cluster(folder, standing, &target.cluster)?;
    if let Some(site) = begun_at {
        note!("Change {} has begun at {site}. It goes on even if this command is stopped.", target.number());
    }
    if target.is_new || standing.unfinished.is_some() {
        progress::follow(&roster, target.number(), &mut started).await?;
    }
    nodes::stop_strays(folder, &roster)?;
    let now = Standing::ask(folder, &roster).await?;
    ensure!(now.unfinished.is_none() || now.number() == target.number(), "another change has begun meanwhile");
    tables::check(&target.plan.placement, &standing.in_force.placement, &now)
        .context("a table was made during the change")?;
    if target.is_new || standing.unfinished.is_some() {
        say!("Placement {} is in force at every site.", target.number());
    }
    Ok(())
}
