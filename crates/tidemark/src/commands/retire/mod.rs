//! `tidemark retire`
//!
//! A retirement is two or three changes of placement, which the cluster works out and carries on by itself
//! ([`tidemark_base::Retirement`]). This command says what would be kept and lost, asks for the first change, and watches. What is
//! left to it needs a backup or the operator's word: it loads rows and request ids, and accepts what may be incomplete.
//! All that it does follows from the plan in force, so it can be cut short anywhere, and run again.
//!
//! A site may be lost while another is idle, between its handover and its removal. The idle one then takes part in the lost one's
//! retirement, and is removed afterwards. The folder lists both until that is done.

mod appointing;
mod backups;
mod from_backup;
mod gathered;
pub mod indexes;
mod job;
mod losses;
mod lost_heirs;
pub mod moved_rows;
mod orphans;
mod other_folders;
mod preview;
mod request_ids;
mod untraced;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use tidemark_base::{Heirs, Stage};

use self::backups::Backups;
use self::job::Job;
use super::apply::standing::leaders;
use crate::commands::backup::continuous::copy_ends::note_of_copies;
use crate::commands::backup::continuous::lost_port::remove_extracted;
use crate::local::{Folder, FolderArgument};
use crate::output::say;
use crate::survey::Roster;

/// A site counts as lost only if no other has heard from it for this long. That is ample for an election.
const WATCHED_FOR: Duration = Duration::from_secs(3);
/// By then the pings that a site sent before it died have arrived, and no longer count as recent.
const ECHOES_FOR: Duration = Duration::from_millis(1500);
/// How long a watch waits for any other site to have a leader.
const LEADERLESS_MAX: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Arguments {
    /// The sites to remove for good
    #[arg(required = true, value_name = "SITE")]
    sites: Vec<String>,

    /// The site that writes its rows from now on. With several sites, give this once for each, or once for all
    #[arg(long, value_name = "SITE", required = true)]
    heir: Vec<String>,

    #[command(flatten)]
    folder: FolderArgument,

    /// Do it. Without this, it only says what would be kept and lost
    #[arg(long)]
    yes: bool,

    /// If no other site hears from it, give up all that it has committed and not yet sent. This attests that it has been stopped for good
    #[arg(long)]
    lost: bool,

    #[command(flatten)]
    backups: Backups,

    /// Go on although repeats of the lost site's requests from format 10 may take effect again at its heir
    #[arg(long)]
    give_up_request_ids: bool,

    /// Let writers use the lost site's rows that may be incomplete. Until then, only read-only transactions can
    #[arg(long, requires = "yes")]
    accept: bool,

    /// Stop waiting, and fail, after this long. The change that is under way goes on
    #[arg(long, value_name = "SECONDS")]
    timeout: Option<u64>,
}

/// The lost sites go first and together, since no change can end while one is away. The live ones then hand over in turn.
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (folder, names) = (arguments.folder.open()?, arguments.sites.join(", "));
    let unchanged = || format!("cannot retire {names}; nothing has been changed");
    let (lost, live) = sort_out(&folder, arguments.heirs().with_context(unchanged)?).await.with_context(unchanged)?;
    forget_earlier_outages(&folder, &lost).await.with_context(unchanged)?;
    let mut extracted = Extracted { dir: folder.path.clone(), is_kept: lost.is_empty() };
    let backup = arguments.backups.open(&folder, &arguments.sites, &lost).await.with_context(unchanged)?;
    let turns =
        [lost.clone()].into_iter().filter(|it| !it.is_empty()).chain(live.into_iter().map(|it| Heirs::from([it])));
    let (mut turns, mut has_begun) = (turns.peekable(), false);
    let deadline = tokio::time::Instant::now() + Duration::from_secs(arguments.timeout.unwrap_or(u32::MAX.into()));
    while let Some(heirs) = turns.next() {
        let (is_lost, sites) = (heirs == lost, list(heirs.keys()));
        let job = Job::prepare(folder.clone(), heirs, is_lost, backup.clone(), &arguments).await;
        let job =
            job.with_context(|| if has_begun { format!("cannot go on to retire {sites}") } else { unchanged() })?;
        let lacks_consent = job.gives_up_writes && !arguments.lost;
        if !arguments.yes {
            turns.flatten().for_each(|(site, heir)| say!("Then {site} hands over all its rows to {heir}."));
            say!("\nNothing has been changed. Add --yes{} to go on.", if lacks_consent { " --lost" } else { "" });
            return Ok(());
        }
        ensure!(
            !lacks_consent,
            "{sites} cannot hand over, and nothing has been changed. Bring it back, and run this again. If it is gone for good, \
             make sure that it is stopped, and add --lost to give up its last writes"
        );
        (has_begun, extracted.is_kept) = (true, extracted.is_kept || is_lost);
        let outcome = tokio::time::timeout_at(deadline, job.carry_out(arguments.accept, turns.peek().is_none())).await;
        let outcome =
            outcome.with_context(|| format!("it has not ended within {}s", arguments.timeout.unwrap_or(0))).flatten();
        extracted.is_kept &= !matches!(outcome, Ok(true));
        let unfinished = |sites| format!("the retirement of {sites} is unfinished; run this again to go on with it");
        if !outcome.with_context(|| unfinished(sites))? && turns.peek().is_some() {
            anyhow::bail!("{}, with --accept", unfinished(list(Heirs::from_iter(turns.flatten()).keys())));
        }
    }
    Ok(())
}

/// A run that did not remove a site may have been made in an earlier outage, so what it has read from the backup counts for nothing.
async fn forget_earlier_outages(folder: &Folder, lost: &Heirs) -> anyhow::Result<()> {
    for site in lost.keys() {
        let note = note_of_copies(&folder.path, site);
        if note.exists() && job::ask_others(folder, lost).await?.1.aim.placement.site_named(site).is_some() {
            remove_extracted(&folder.path)?;
            std::fs::remove_file(note)?;
        }
    }
    Ok(())
}

/// What has been extracted into `dir` is removed when this is dropped, unless it is kept for the next run.
struct Extracted {
    dir: PathBuf,
    is_kept: bool,
}

impl Drop for Extracted {
    fn drop(&mut self) {
        if !self.is_kept {
            let _ = remove_extracted(&self.dir);
        }
    }
}

impl Arguments {
    fn heirs(&self) -> anyhow::Result<Heirs> {
        let Self { sites, heir, .. } = self;
        ensure!([1, sites.len()].contains(&heir.len()), "give --heir once for each of the sites, or once for all");
        let heirs = Heirs::from_iter(sites.iter().cloned().zip(heir.iter().cloned().cycle()));
        ensure!(heirs.len() == sites.len(), "a site is named twice");
        ensure!(heir.iter().all(|heir| !heirs.contains_key(heir)), "the heir must be another site of the cluster");
        Ok(heirs)
    }
}

/// Those that are lost, and the others.
async fn sort_out(folder: &Folder, heirs: Heirs) -> anyhow::Result<(Heirs, Heirs)> {
    let (others, standing) = job::ask_others(folder, &heirs).await?;
    let placement = &standing.in_force.placement;
    let is_at_switch = standing.unfinished.as_ref().is_some_and(|change| change.stage == Stage::Switch);
    // An idle site need not answer, unless some change waits for it.
    let is_needed =
        |site| !placement.is_retired(site) || is_at_switch || placement.spec().loss.is_some() || heirs.len() > 1;
    let watched = heirs.keys().filter(|name| placement.site_named(name).is_some_and(is_needed));
    let silent = find_silent(&others, watched.cloned().collect(), WATCHED_FOR).await?;
    let is_sealed = |name: &str| placement.spec().losses().any(|loss| placement.site_name(loss.site) == name);
    let (lost, live) = heirs.clone().into_iter().partition(|(site, _)| silent.contains(site) || is_sealed(site));
    let cluster = folder.roster()?.cluster;
    let [of_all, of_lost] = [&heirs, &lost].map(|it| appointing::appointment(&cluster, it).is_some());
    let is_over = heirs.keys().all(|site| placement.site_named(site).is_none());
    ensure!(of_all == of_lost || is_over, job::ONLY_ADMIN_SITE);
    Ok((lost, live))
}

/// Those of `sites` that no leader of `others` hears from for as long as `patience`. With no leader there is nobody to listen, so
/// the watch then begins again.
async fn find_silent(
    others: &Roster,
    mut sites: BTreeSet<String>,
    patience: Duration,
) -> anyhow::Result<BTreeSet<String>> {
    let start = Instant::now();
    let (mut heard_at, mut led_at) = (start, start);
    while !sites.is_empty() && heard_at.elapsed() < patience {
        let leaders = leaders(others.members.iter()).await;
        if leaders.is_empty() {
            let names = list(sites.iter());
            ensure!(led_at.elapsed() < LEADERLESS_MAX, "no other site has a leader to say whether {names} still runs");
            heard_at = Instant::now();
        } else {
            led_at = Instant::now();
        }
        let is_heard = |site: &String| leaders.iter().any(|(_, it)| it.core.placement.sites_heard.contains(site));
        if start.elapsed() > ECHOES_FOR {
            sites.retain(|site| !is_heard(site));
        } else if sites.iter().any(is_heard) {
            heard_at = Instant::now();
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(sites)
}

fn list<'a>(names: impl Iterator<Item = &'a String>) -> String {
    Vec::from_iter(names.map(String::as_str)).join(", ")
}
