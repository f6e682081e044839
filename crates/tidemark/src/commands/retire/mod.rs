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
mod preparing;
mod preview;
mod request_ids;
mod untraced;
mod watch;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use tidemark_base::{Heirs, Stage};

use self::backups::Backups;
use self::job::Job;
use self::losses::Losses;
use self::watch::{ECHOES_FOR, Interrupted, Listeners, WATCHED_FOR, Watch};
use crate::commands::backup::continuous::copy_ends::note_of_copies;
use crate::commands::backup::continuous::lost_port::remove_extracted;
use crate::local::{Folder, FolderArgument};
use crate::output::{note, say};
use crate::survey::Roster;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How often the command begins again because its watch was interrupted.
const RESTARTS_MAX: u32 = 2;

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

    /// If no other site hears from it and none of its nodes answers, give up all that it has committed and not yet sent. This attests that it has been stopped for good
    #[arg(long)]
    lost: bool,

    /// With --lost, give it up although a node of it answers or is paused. All that it goes on to sell is lost too
    #[arg(long, requires = "lost")]
    give_up_running: bool,

    #[command(flatten)]
    backups: Backups,

    /// Go on although repeats of the lost site's requests from format 10 may take effect again at its heir
    #[arg(long)]
    give_up_request_ids: bool,

    /// Let writers use the lost site's rows that may be incomplete. Until then, only read-only transactions can
    #[arg(long, requires = "yes")]
    accept: bool,

    /// Stop waiting, and fail, after this long. The change that is under way goes on. Listening for 3 s and reading the backup do not count
    #[arg(long, value_name = "SECONDS")]
    timeout: Option<u64>,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (start, mut shown) = (Instant::now(), None);
    for _ in 0..RESTARTS_MAX {
        match attempt(&arguments, start, &mut shown).await {
            Err(error) if error.is::<Interrupted>() => note!("Beginning again, since {Interrupted}."),
            outcome => return outcome,
        }
    }
    attempt(&arguments, start, &mut shown).await
}

/// The lost sites go first and together, since no change can end while one is away. The live ones then hand over in turn.
/// `--accept` covers only what the first attempt has `shown`.
async fn attempt(arguments: &Arguments, start: Instant, shown: &mut Option<Losses>) -> anyhow::Result<()> {
    let (folder, names) = (arguments.folder.open()?, arguments.sites.join(", "));
    let unchanged = || format!("cannot retire {names}; nothing has been changed");
    let heirs = arguments.heirs().with_context(unchanged)?;
    let timeout = Duration::from_secs(arguments.timeout.unwrap_or(u32::MAX.into()));
    let (lost, live, watch) = sort_out(&folder, heirs, timeout).await.with_context(unchanged)?;
    let time_left = timeout.saturating_sub(start.elapsed().saturating_sub(ECHOES_FOR + WATCHED_FOR));
    forget_earlier_outages(&folder, &lost).await.with_context(unchanged)?;
    let mut extracted = Extracted { dir: folder.path.clone(), is_kept: lost.is_empty() };
    let backup = arguments.backups.open(&folder, &arguments.sites, &lost).await.with_context(unchanged)?;
    let turns =
        [lost.clone()].into_iter().filter(|it| !it.is_empty()).chain(live.into_iter().map(|it| Heirs::from([it])));
    let (mut turns, mut has_begun) = (turns.peekable(), false);
    let deadline = tokio::time::Instant::now() + time_left;
    while let Some(heirs) = turns.next() {
        let (is_lost, sites) = (heirs == lost, list(heirs.keys()));
        let job = Job::prepare(folder.clone(), heirs, is_lost, backup.clone(), watch.clone(), arguments).await;
        let mut job =
            job.with_context(|| if has_begun { format!("cannot go on to retire {sites}") } else { unchanged() })?;
        if is_lost {
            job.shown = shown.get_or_insert(job.shown).clone();
        }
        let (lacks_consent, doubts) = (!job.given_up.is_empty() && !arguments.lost, job.doubts().await?);
        if !arguments.yes {
            doubts.iter().for_each(|doubt| note!("warning: {doubt}."));
            turns.flatten().for_each(|(site, heir)| say!("Then {site} hands over all its rows to {heir}."));
            say!("\nNothing has been changed. Add --yes{} to go on.", if lacks_consent { " --lost" } else { "" });
            return Ok(());
        }
        ensure!(
            !lacks_consent,
            "{sites} cannot hand over, and nothing has been changed. Bring it back, and run this again. If it is gone for good, \
             make sure that it is stopped, and add --lost to give up its last writes"
        );
        watch::require_none(&doubts, arguments.give_up_running).with_context(unchanged)?;
        doubts.iter().for_each(|doubt| note!("warning: {doubt}."));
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

/// Those that are lost, the others, and a watch on the former.
async fn sort_out(folder: &Folder, heirs: Heirs, timeout: Duration) -> anyhow::Result<(Heirs, Heirs, Watch)> {
    let (others, standing) = job::ask_others(folder, &heirs).await?;
    let placement = &standing.in_force.placement;
    let is_at_switch = standing.unfinished.as_ref().is_some_and(|change| change.stage == Stage::Switch);
    // An idle site need not answer, unless some change waits for it.
    let is_needed =
        |site| !placement.is_retired(site) || is_at_switch || placement.spec().loss.is_some() || heirs.len() > 1;
    let watched = heirs.keys().filter(|name| placement.site_named(name).is_some_and(is_needed));
    let roster = folder.roster()?;
    // The folder may have missed a change of the addresses, and so may the node that has told of the plan.
    let planned = Roster::new(
        roster.cluster.going_by(&standing.in_force),
        roster.secrets.clone(),
        roster.authority_file.clone(),
    )?;
    let mut listeners = Listeners::new(others);
    let silent = listeners.find_silent(watched.cloned().collect(), WATCHED_FOR, timeout).await?;
    let mut nodes =
        Vec::from_iter(roster.members.iter().chain(&planned.members).filter(|it| silent.contains(&it.site)).cloned());
    nodes.sort_by_key(|it| it.addresses.admin.to_string());
    nodes.dedup_by_key(|it| it.addresses.admin.to_string());
    let is_sealed = |name: &str| placement.spec().losses().any(|loss| placement.site_name(loss.site) == name);
    let (lost, live): (Heirs, Heirs) =
        heirs.clone().into_iter().partition(|(site, _)| silent.contains(site) || is_sealed(site));
    let [of_all, of_lost] = [&heirs, &lost].map(|it| appointing::appointment(&roster.cluster, it).is_some());
    let is_over = heirs.keys().all(|site| placement.site_named(site).is_none());
    ensure!(of_all == of_lost || is_over, job::ONLY_ADMIN_SITE);
    let hand_over = roster.members.into_iter().filter(|it| live.contains_key(&it.site)).collect();
    Ok((lost, live, listeners.keep_watch(nodes, hand_over)?))
}

fn list<'a>(names: impl Iterator<Item = &'a String>) -> String {
    Vec::from_iter(names.map(String::as_str)).join(", ")
}
