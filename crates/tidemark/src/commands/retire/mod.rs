//! `tidemark retire`
//!
//! A retirement is two or three changes of placement, which [`tidemark_plan::Retirement`] works out from the plan in force.
//! This command has each begun and follows it, as `apply` does. So it too can be cut short anywhere, and run again.
//!
//! A site may be lost while another is idle, between its handover and its removal. The idle one then takes part in the lost one's
//! retirement, and is removed afterwards. The folder lists both until that is done.

mod from_backup;
mod indexes;
mod losses;
pub mod moved_rows;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use tidemark_base::{Lineage, Placement, PlacementSpec, Stage};
use tidemark_core::Remains;
use tidemark_harness::Topology;
use tidemark_plan::{Cluster, Retirement, RetirementStep};

use self::from_backup::Backup;
use self::losses::Losses;
use super::apply::standing::{IF_ADMIN_SITES_ARE_LOST, Standing, leaders};
use super::apply::{nodes, progress, voters};
use crate::local::{Folder, FolderArgument};
use crate::output::{note, say};
use crate::survey::Roster;

/// A site counts as lost only if no other has heard from it for this long. That is ample for an election.
const WATCHED_FOR: Duration = Duration::from_secs(3);
/// By then the pings that a site sent before it died have arrived, and no longer count as recent.
const ECHOES_FOR: Duration = Duration::from_millis(1500);
/// A handover is given up on when its site has been silent for this long.
const HANDOVER_PATIENCE: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long the other sites may take until all of them serve.
const PATIENCE: Duration = Duration::from_secs(15);

#[derive(clap::Args)]
pub struct Arguments {
    /// The site to remove for good
    site: String,

    /// The site that writes its rows from now on
    #[arg(long, value_name = "SITE")]
    heir: String,

    #[command(flatten)]
    folder: FolderArgument,

    /// Do it. Without this, it only says what would be kept and lost
    #[arg(long)]
    yes: bool,

    /// If no other site hears from it, give up all that it has committed and not yet sent. This attests that it has been stopped for good
    #[arg(long)]
    lost: bool,

    /// A folder from `tidemark backup`, for the rows of a lost site that no other site has a copy of
    #[arg(long, value_name = "DIR")]
    backup: Option<PathBuf>,

    /// Take that backup although it is of another cluster, such as the one that this was restored from, and match its tables by name
    #[arg(long, requires = "backup")]
    other_cluster: bool,

    /// Let writers use the lost site's rows that may be incomplete. Until then, only read-only transactions can
    #[arg(long, requires = "yes")]
    accept: bool,

    /// Stop waiting, and fail, after this long. The change that is under way goes on
    #[arg(long, value_name = "SECONDS")]
    timeout: Option<u64>,
}

struct Job {
    folder: Folder,
    retirement: Retirement,
    /// The cluster without the site, and without any that is idle.
    survivors: Roster,
    /// The same with the idle one, which still votes and adopts steps.
    present: Roster,
    is_lost: bool,
    /// Whether it is lost and has not handed over, so that its removal gives up its last writes.
    gives_up_writes: bool,
    backup: Option<Arc<Backup>>,
    /// What the operator has been told will be kept and lost. `--accept` covers no more than this.
    shown: Losses,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let site = &arguments.site;
    let prepared = Job::prepare(arguments.folder.open()?, &arguments).await;
    let job = prepared.with_context(|| format!("cannot retire {site}; nothing has been changed"))?;
    let lacks_consent = job.gives_up_writes && !arguments.lost;
    if !arguments.yes {
        say!("\nNothing has been changed. Add --yes{} to go on.", if lacks_consent { " --lost" } else { "" });
        return Ok(());
    }
    ensure!(
        !lacks_consent,
        "{site} cannot hand over, and nothing has been changed. Bring it back, and run this again. If it is gone for good, \
         make sure that it is stopped, and add --lost to give up its last writes"
    );
    let patience = Duration::from_secs(arguments.timeout.unwrap_or(u32::MAX.into()));
    let outcome = tokio::time::timeout(patience, job.carry_out(arguments.accept)).await;
    let outcome = outcome.with_context(|| format!("it has not ended within {patience:?}")).flatten();
    outcome.with_context(|| format!("the retirement of {site} is unfinished; run this again to go on with it"))
}

impl Job {
    /// Checks that the site can be retired, and says what that would do.
    async fn prepare(folder: Folder, arguments: &Arguments) -> anyhow::Result<Self> {
        let (site, heir) = (arguments.site.as_str(), arguments.heir.as_str());
        let backup = arguments
            .backup
            .as_ref()
            .map(|path| Backup::open(path, site, arguments.other_cluster).map(Arc::new))
            .transpose()?;
        if let Some(backup) = backup.as_ref().filter(|_| !arguments.other_cluster) {
            backup.require_same_cluster(&folder)?;
        }
        let roster = folder.roster()?;
        let roster_of = |cluster| Roster::new(cluster, roster.secrets.clone(), roster.authority_file.clone());
        let listed = roster_of(cluster_without(&roster.cluster, site, heir)?)?;
        let in_force = Standing::ask(&folder, &listed).await?.in_force;
        ensure!(!in_force.placement.spec().heirs.contains_key(heir), "{heir} has been retired itself");
        let handed_over = in_force.placement.spec().handed_over(site, heir);
        let is_removed = |name: &str| in_force.placement.site_named(name).is_none();
        let present = roster_of(without_retired(&listed.cluster, &handed_over, is_removed))?;
        let survivors = roster_of(without_retired(&listed.cluster, &handed_over, |_| true))?;
        let last = tidemark_plan::plan(&survivors.cluster).plan;
        let retirement = Retirement { site: site.into(), heir: heir.into(), last };
        let mut job = Self {
            folder,
            retirement,
            survivors,
            present,
            is_lost: false,
            gives_up_writes: false,
            backup,
            shown: Losses::default(),
        };
        let standing = job.standing().await?;
        job.check_is_next(&standing)?;
        job.check_folder_is_current(&standing)?;
        let in_force = &standing.in_force;
        let step = job.retirement.next_step(in_force, false);
        let is_at_switch = standing.unfinished.as_ref().is_some_and(|change| change.stage == Stage::Switch);
        let is_held_up = is_at_switch || job.earlier_loss(&standing).is_some();
        if step == Some(RetirementStep::HandOver) || step == Some(RetirementStep::Remove) && is_held_up {
            tokio::time::sleep(ECHOES_FOR).await;
            job.is_lost = !job.is_heard_within(WATCHED_FOR).await;
        }
        job.check_earlier_loss(&standing, arguments).await?;
        job.preview(&standing, &roster).await?;
        Ok(job)
    }

    /// Says what would be kept and lost. `roster` still has the site.
    async fn preview(&mut self, standing: &Standing, roster: &Roster) -> anyhow::Result<()> {
        let (Retirement { site, heir, .. }, in_force) = (&self.retirement, &standing.in_force);
        let step = self.retirement.next_step(in_force, false);
        match self.retirement.next_step(in_force, self.is_lost) {
            Some(RetirementStep::HandOver) => {
                // One that has lost its disks is still heard by those that never had its stream.
                if let Some(advice) = leaders(roster.members_of(site)).await.pop().and_then(|(_, it)| it.core.advice) {
                    bail!("{site} is running, but cannot hand over: {advice}");
                }
                say!("{site} is alive, and hands over all its rows to {heir}. No row will be lost.");
                say!(
                    "It then serves no client, and can never rejoin. Its request ids and change feeds are handed over too."
                );
            }
            Some(RetirementStep::Remove) => say!("{site} has handed over its rows, and has yet to be removed."),
            Some(RetirementStep::Seal) if step == Some(RetirementStep::Remove) => {
                say!("No site hears from {site}, but {heir} has all its rows. It is removed, and can never rejoin.");
            }
            Some(RetirementStep::Seal) => {
                say!("No site hears from {site}, so it is retired as lost, and can never rejoin. {heir} is its heir.");
                say!("All that it has committed and that has reached no other site will be LOST.");
                match leaders(roster.members_of(site)).await.pop().map(|(_, it)| it.core.advice) {
                    Some(Some(advice)) => note!("warning: {site} is running: {advice}"),
                    Some(None) => note!(
                        "warning: {site} is running, and only cut off. Mend the link, and it can hand over alive."
                    ),
                    None => {}
                }
                self.gives_up_writes = true;
                let Remains { ends, dropped } = self.remains(standing).await?;
                let sealed = in_force.placement.after_losing(site, heir, dropped);
                self.shown = Losses::of(&sealed.with_stream_ends(ends), standing, self.backup.as_deref());
            }
            Some(RetirementStep::Gather) => {
                say!("{site} has been removed, and its rows have yet to be gathered.");
                let gathered = in_force.placement.spec().with_stream_ends(self.remains(standing).await?.ends);
                self.shown = Losses::of(&gathered, standing, self.backup.as_deref());
            }
            Some(RetirementStep::Accept) => {
                self.shown = Losses::of(in_force.placement.spec(), standing, self.backup.as_deref())
            }
            None => say!("{site} has already been retired."),
        }
        self.shown.show();
        Ok(())
    }

    async fn carry_out(&self, may_accept: bool) -> anyhow::Result<()> {
        let Retirement { site, heir, .. } = &self.retirement;
        let mut has_request_ids = false;
        let unaccepted = loop {
            let standing = self.standing().await?;
            self.check_is_next(&standing)?;
            let step = self.retirement.next_step(&standing.in_force, self.is_lost);
            if standing.in_force.placement.site_named(site).is_none() && self.idle_site().is_none() {
                self.record(&standing)?;
            }
            if step == Some(RetirementStep::Seal)
                && let Some(spec) = self.unfinished_removal(&standing).await?
            {
                self.repeat_removal(&standing, spec).await?;
                continue;
            }
            // A removal replaces whatever was waiting for the lost site.
            if let Some(change) = standing.unfinished.as_ref().filter(|_| step != Some(RetirementStep::Seal)) {
                self.follow(&change.coordinator, change.number, step).await?;
                continue;
            }
            let losses = Losses::of(standing.in_force.placement.spec(), &standing, self.backup.as_deref());
            // An earlier run may have gathered the rows without the backup.
            if step == Some(RetirementStep::Accept) && !has_request_ids {
                self.load_request_ids(&standing).await?;
            }
            if step == Some(RetirementStep::Accept) && !losses.uncopied.is_empty() {
                let wanted = losses.uncopied.clone();
                let rise = standing.in_force.placement.highest_version_floor().max(Lineage::VERSION_STEP);
                self.with_backup(move |it, folder, survivors, site| it.load(folder, survivors, site, &wanted, rise))
                    .await?;
            }
            let older = &losses.older;
            if step == Some(RetirementStep::Accept) && !older.is_empty() {
                let survivors = Topology::parse(&self.survivors.cluster.to_toml())?;
                let duplicates = indexes::mend(&self.folder.endpoints()?, &survivors).await?;
                if may_accept || losses.is_empty() {
                    indexes::require_none(&duplicates)?;
                    moved_rows::require_none(&self.folder.endpoints()?, &survivors, older).await?;
                }
            }
            match step {
                Some(RetirementStep::Accept) if !may_accept && !losses.is_empty() => break Some(losses),
                Some(RetirementStep::Accept) if !losses.is_within(&self.shown) => {
                    losses.show();
                    bail!("that is not what was shown at the start, so nothing has been accepted");
                }
                Some(step) => self.take(step, &standing).await?,
                None => break None,
            }
            has_request_ids |= step == Some(RetirementStep::Gather);
        };
        voters::renew(&self.survivors, &self.retirement.last)
            .await
            .context("cannot take it out of the majority that changes the schema")?;
        say!("{site} has been retired, and {heir} writes its rows.");
        if let Some(losses) = unaccepted {
            losses.show();
            let command = self.folder.command(&format!("retire {site} --heir {heir} --yes --accept"));
            say!("Look at those rows, and then open them to writers with `{command}`.");
        }
        if let Some(idle) = self.idle_site() {
            let heir = &self.survivors.cluster.heirs[idle];
            let command = self.folder.command(&format!("retire {idle} --heir {heir} --yes"));
            say!("{idle} has handed over its rows, and has yet to be removed with `{command}`.");
        }
        Ok(())
    }

    async fn load_request_ids(&self, standing: &Standing) -> anyhow::Result<()> {
        let placement = &standing.in_force.placement;
        let keys = placement.spec().loss.iter().flat_map(|loss| loss.holders.keys());
        let owners = Vec::from_iter(keys.map(|key| placement.owner_name(key.1).to_owned()));
        self.with_backup(|it, folder, survivors, site| it.load_request_ids(folder, survivors, site, owners)).await
    }

    /// Does `work`, which blocks, if there is a backup. It is given the survivors, and the name of the lost site.
    async fn with_backup(
        &self,
        work: impl FnOnce(&Backup, &Folder, Topology, &str) -> anyhow::Result<()> + Send + 'static,
    ) -> anyhow::Result<()> {
        let Some(backup) = self.backup.clone() else { return Ok(()) };
        // The folder still lists the site if another is idle.
        let survivors = Topology::parse(&self.survivors.cluster.to_toml())?;
        let (folder, site) = (self.folder.clone(), self.retirement.site.clone());
        // The runtime would wait for a blocking task of its own, even after `--timeout`. The work may be cut short at any point.
        let (done, outcome) = tokio::sync::oneshot::channel();
        std::thread::spawn(move || done.send(work(&backup, &folder, survivors, &site)));
        outcome.await.context("the loading of the backup has broken off")?
    }

    /// Another site, which has handed over its rows and has not been removed.
    fn idle_site(&self) -> Option<&str> {
        let mut present = self.present.cluster.sites.iter().map(|site| site.name.as_str());
        present.find(|name| self.survivors.cluster.site(name).is_none())
    }

    async fn take(&self, step: RetirementStep, standing: &Standing) -> anyhow::Result<()> {
        let Retirement { site, heir, .. } = &self.retirement;
        note!(
            "{}",
            match step {
                RetirementStep::HandOver => format!("Handing the rows of {site} over to {heir}."),
                RetirementStep::Remove | RetirementStep::Seal => format!("Removing {site}."),
                RetirementStep::Gather => format!("Gathering the rows of {site} from their furthest copies."),
                RetirementStep::Accept => format!("Opening the rows of {site} to writers."),
            }
        );
        self.settle_schema(step).await.context("the sites cannot agree on the schema")?;
        // Whole rows are open to writers as soon as they have been gathered.
        if step == RetirementStep::Gather {
            self.load_request_ids(standing).await?;
        }
        // Every survivor has removed the site before the ends are gathered, so they are final. Each checks its own again.
        let Remains { ends, dropped } = self.remains(standing).await?;
        let number = self.next_number(standing);
        let plan = self.retirement.plan_amid_change(step, &standing.in_force, ends, dropped, number);
        let coordinator = progress::begin_plan(&self.survivors, standing, &plan).await?;
        self.follow(&coordinator, number, Some(step)).await
    }

    /// The placement without an idle site, if only some of the survivors have heard of its removal. Only the coordinator tells of
    /// that, and it may be the lost site.
    async fn unfinished_removal(&self, standing: &Standing) -> anyhow::Result<Option<PlacementSpec>> {
        let spec = standing.in_force.placement.spec();
        // If no admin site has heard of it, another's word will do, since a site that has handed over may be removed in any case.
        let idle = self.idle_site().filter(|_| standing.unfinished.is_none() && spec.loss.is_none());
        for (leader, status) in leaders(self.survivors.members.iter()).await {
            if !status.core.serving || status.core.placement.number == spec.number {
                continue;
            }
            let its_own = leader.admin.plans().await?.in_force.placement;
            if its_own.site_removed_by(spec).is_some() {
                return Ok(Some(spec.clone()));
            }
            if let Some(removed) = spec.site_removed_by(&its_own).filter(|it| Some(it.as_str()) == idle) {
                return Ok(Some(spec.without(removed)));
            }
        }
        Ok(None)
    }

    /// Has a survivor put `spec` in force, and waits for all but the lost site.
    async fn repeat_removal(&self, standing: &Standing, spec: PlacementSpec) -> anyhow::Result<()> {
        note!("Telling the other sites of the last removal.");
        let (in_force, number) = (&standing.in_force, self.next_number(standing));
        let mut plan = in_force.with_placement(Placement::new(PlacementSpec { number, ..spec }), in_force);
        plan.addresses.retain(|node, _| plan.placement.has_site(node.site));
        progress::begin_plan(&self.survivors, standing, &plan).await?;
        let start = Instant::now();
        while leaders(self.survivors.members.iter()).await.iter().any(|(_, it)| it.core.placement.number < number) {
            ensure!(start.elapsed() < PATIENCE, "some site has yet to hear of the last removal");
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Makes the change of the schema that must come before `step`, if any must.
    async fn settle_schema(&self, step: RetirementStep) -> anyhow::Result<()> {
        let (survivors, present, last) = (&self.survivors, &self.present, &self.retirement.last);
        match step {
            // The site still votes now, and without it nobody could name other voters.
            RetirementStep::Remove if !voters::have_majority(present).await => voters::renew(survivors, last).await,
            // Or else the loss of one more site might leave no majority. Of two voters, one can go on alone.
            RetirementStep::Remove => {
                let named = voters::named(present).await;
                if named.len() > 2 && named.contains(&self.retirement.site) {
                    voters::renew(survivors, last).await?;
                    voters::await_adoption(survivors).await?;
                }
                Ok(())
            }
            // A change that the lost site proposed is decided first, or else never. With it, its holders take in its rows.
            RetirementStep::Gather => {
                if voters::have_majority(present).await {
                    voters::renew(survivors, last).await?;
                }
                voters::await_adoption(survivors).await
            }
            _ => Ok(()),
        }
    }

    /// Waits for the end of a change. A handover never turns into a loss by itself, since the operator was promised none.
    async fn follow(&self, coordinator: &str, number: u32, step: Option<RetirementStep>) -> anyhow::Result<()> {
        let silence = async {
            while self.is_heard_within(HANDOVER_PATIENCE).await {
                tokio::time::sleep(ECHOES_FOR).await;
            }
        };
        let needs_site = matches!(step, Some(RetirementStep::HandOver | RetirementStep::Remove));
        let (site, mut no_nodes) = (&self.retirement.site, []);
        tokio::select! {
            ended = progress::follow(&self.survivors, coordinator, number, &mut no_nodes) => ended,
            () = silence, if needs_site => {
                bail!("{site} has fallen silent. Bring it back; or, if it is gone, see without --yes what would be lost")
            }
        }
    }

    /// Waits until all the other sites have leaders.
    async fn standing(&self) -> anyhow::Result<Standing> {
        let start = Instant::now();
        loop {
            let standing = Standing::ask(&self.folder, &self.present).await?;
            // The folder may list one that has yet to join.
            let is_member = |site: &&tidemark_plan::Site| standing.in_force.placement.site_named(&site.name).is_some();
            let Some(away) =
                self.present.cluster.sites.iter().filter(is_member).find(|site| !standing.reached.contains(&site.name))
            else {
                return Ok(standing);
            };
            ensure!(
                start.elapsed() < PATIENCE,
                "{} is away too, and may have rows that no other site has. A retirement needs all the other sites: \
                 bring it back, or retire it first if it is the only one that is lost",
                away.name
            );
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Makes sure that the cluster is on its way to this retirement's last plan, or can be put on it.
    fn check_is_next(&self, standing: &Standing) -> anyhow::Result<()> {
        let Retirement { site, heir, last } = &self.retirement;
        let (placement, wanted) = (&standing.in_force.placement, last.placement.spec());
        let earlier = self.earlier_loss(standing);
        // Once the site has been watched for, `check_earlier_loss` has the last word.
        if let Some(earlier) = earlier.filter(|_| placement.sealed_site().is_some()) {
            bail!("the retirement of {earlier} must be finished first");
        }
        for plan in [&standing.in_force, &standing.aim] {
            let chosen = plan.placement.spec().heirs.get(site);
            ensure!(chosen.is_none_or(|chosen| chosen == heir), "its heir is {}", chosen.unwrap_or(heir));
        }
        let sorted = |spec: &PlacementSpec| {
            let mut spec = spec.renewed_as(wanted).as_in_file();
            spec.sites.retain(|(name, _)| Some(name.as_str()) != self.idle_site());
            spec.sites.sort();
            spec
        };
        // A change at the fence cannot be undone if the site may have been the first to switch. Its removal does that.
        let replaceable_from = if placement.site_named(site).is_some() { Stage::Fence } else { Stage::Switch };
        let is_ours = standing.aim.placement.spec().heirs.contains_key(site);
        // The change that is left of the earlier retirement is its acceptance, which this one's removal replaces.
        // It also replaces the acceptance of restored rows, which no file could undo.
        let is_of_restore = standing.aim.placement.spec().restored_unaccepted != placement.spec().restored_unaccepted;
        // To undo a change that no survivor has heard of, `apply` begins one that moves nothing. That cannot be undone in turn.
        let [aim, in_force] =
            [standing.aim.placement.spec(), placement.spec()].map(|it| it.renewed_as(wanted).as_in_file());
        let is_ours = is_ours || earlier.is_some() || is_of_restore || aim == in_force;
        ensure!(
            sorted(&placement.spec().handed_over(site, heir).without(site)) == sorted(wanted)
                && (is_ours || standing.unfinished.as_ref().is_none_or(|change| change.stage >= replaceable_from)),
            "a change of placement is unfinished. Finish it with `tidemark apply`, or undo it by applying the file from before"
        );
        Ok(())
    }

    /// Another site, which has been lost and whose retirement has yet to end.
    fn earlier_loss<'a>(&self, standing: &'a Standing) -> Option<&'a str> {
        let placement = &standing.in_force.placement;
        let lost = placement.spec().loss.as_ref().map(|loss| placement.site_name(loss.site));
        lost.filter(|&lost| lost != self.retirement.site)
    }

    /// The rows of an earlier loss cannot be accepted while this site is away. So its retirement accepts them at its end, if they have
    /// been gathered everywhere and the operator agrees.
    async fn check_earlier_loss(&self, standing: &Standing, arguments: &Arguments) -> anyhow::Result<()> {
        let Some(earlier) = self.earlier_loss(standing) else { return Ok(()) };
        let (spec, site) = (standing.in_force.placement.spec(), &self.retirement.site);
        let leaders = leaders(self.present.members.iter()).await;
        let changes = leaders.iter().filter_map(|(_, status)| status.core.placement.change.as_ref());
        let have_gathered = changes.filter(|it| (it.number, it.stage) >= (spec.number, Stage::Settled)).count();
        ensure!(
            self.is_lost && have_gathered == self.present.cluster.sites.len(),
            "the retirement of {earlier} must be finished first"
        );
        let losses = Losses::of(spec, standing, None);
        if !losses.is_empty() {
            say!("The rows that {earlier} has left have yet to be accepted. Retiring {site} accepts them as they are.");
            losses.show();
            ensure!(arguments.accept || !arguments.yes, "that needs --accept, which also covers the rows of {site}");
        }
        Ok(())
    }

    /// The retirement puts the folder's settings and addresses in force, which must not take back a later `apply`.
    fn check_folder_is_current(&self, standing: &Standing) -> anyhow::Result<()> {
        let (in_force, last) = (&standing.in_force, &self.retirement.last);
        let mut settings = in_force.settings.clone();
        settings.admin_sites.retain(|site| last.placement.site_named(site).is_some());
        let is_alike = settings == last.settings
            && last.addresses.iter().all(|(node, addresses)| in_force.addresses.get(node) == Some(addresses));
        let is_begun = standing.aim.placement.spec().heirs.contains_key(&self.retirement.site);
        ensure!(
            is_alike
                || is_begun
                || self.idle_site().is_some()
                || self.survivors.cluster.placement_number >= in_force.placement.spec().number,
            "the cluster has other settings or addresses than this folder, from a later change. Use the folder from which \
             that was made, or apply the present file from this one"
        );
        Ok(())
    }

    async fn is_heard_within(&self, patience: Duration) -> bool {
        let start = Instant::now();
        while start.elapsed() < patience {
            let leaders = leaders(self.survivors.members.iter()).await;
            if leaders.iter().any(|(_, status)| status.core.placement.sites_heard.contains(&self.retirement.site)) {
                return true;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        false
    }

    async fn remains(&self, standing: &Standing) -> anyhow::Result<Remains> {
        let (leaders, placement) = (leaders(self.present.members.iter()).await, &standing.in_force.placement);
        let leader_of = |site| Some(&leaders.iter().find(|(it, _)| it.site == placement.site_name(site))?.1.core);
        Remains::of(&self.retirement.site, placement, leader_of)
            .map_err(|site| anyhow!("{} has no leader that has caught up", placement.site_name(site)))
    }

    fn next_number(&self, standing: &Standing) -> u32 {
        standing.highest_number.max(self.survivors.cluster.placement_number) + 1
    }

    /// Takes the site out of the folder, and stops its nodes if they are on this machine.
    fn record(&self, standing: &Standing) -> anyhow::Result<()> {
        let ids = standing.aim.placement.spec().ids.clone();
        let cluster = Cluster { placement_number: standing.number(), ids, ..self.survivors.cluster.clone() };
        let (roster, _) = nodes::adopt_cluster(&self.folder, standing, &cluster)?;
        nodes::stop_strays(&self.folder, &roster)
    }
}

/// The cluster as the retirement leaves it, with its order fixed. The folder may have that already.
fn cluster_without(cluster: &Cluster, site: &str, heir: &str) -> anyhow::Result<Cluster> {
    ensure!(cluster.site(heir).is_some() && heir != site, "the heir must be another site of the cluster");
    if let Some(chosen) = cluster.heirs.get(site) {
        ensure!(chosen == heir, "its heir is {chosen}");
        return Ok(cluster.clone());
    }
    ensure!(cluster.site(site).is_some(), "there is no such site");
    let mut rest = cluster.retiring(site, heir);
    ensure!(
        rest.settings.admin_sites.is_empty() == cluster.settings.admin_sites.is_empty(),
        "it is the only one of the admin_sites; add another with `tidemark apply` first, or undo the change that has made it so. \
         {IF_ADMIN_SITES_ARE_LOST}"
    );
    let placement = tidemark_plan::plan(&rest).plan.placement;
    rest.order = Some(placement.sites().map(|site| placement.site_name(site).to_owned()).collect());
    Ok(rest)
}

/// `cluster` without those of its sites that `spec` has as retired, and that `leaves`. The folder lists such a site if its retirement
/// was cut short. The outcome of two retirements depends on which came first, so the rows are placed as `spec` has them.
fn without_retired(cluster: &Cluster, spec: &PlacementSpec, leaves: impl Fn(&str) -> bool) -> Cluster {
    let mut rest = cluster.clone();
    for (site, heir) in spec.heirs.iter().filter(|(site, _)| cluster.site(site).is_some() && leaves(site)) {
        let PlacementSpec { groups, copies, report_copies, .. } = spec.clone();
        rest = Cluster { groups, copies, report_copies, ..rest.retiring(site, heir) };
        let order = spec.sites.iter().map(|(name, _)| name).filter(|name| rest.site(name).is_some());
        rest.order = Some(order.cloned().collect());
    }
    rest
}
