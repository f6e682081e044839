//! Takes one retirement to its end: that of some lost sites, or of one that hands over.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use tidemark_base::{
    Heirs, OwnerId, Placement, PlacementSpec, Plan, Retirement, RetirementRequest, RetirementStep, Stage,
};
use tidemark_harness::Topology;
use tidemark_plan::Cluster;
use tidemark_sql::setting::USE_UNACCEPTED_ROWS;

use super::backups::GIVE_UP;
use super::from_backup::{Backup, Target};
use super::gathered::Gathered;
use super::losses::Losses;
use super::watch::{Listeners, Watch};
use super::{Arguments, POLL_INTERVAL, appointing, indexes, list, moved_rows, orphans, preparing};
use crate::commands::apply::standing::Standing;
use crate::commands::apply::{nodes, progress};
use crate::local::Folder;
use crate::output::{note, say};
use crate::survey::Roster;

/// A handover is given up on when its site has been silent for this long.
const HANDOVER_PATIENCE: Duration = Duration::from_secs(15);
/// How long the other sites may take until all of them serve.
const PATIENCE: Duration = Duration::from_secs(15);
pub const ONLY_ADMIN_SITE: &str = "it is the only one of the admin_sites; add another with `tidemark apply` first, or undo \
    the change that has made it so";

pub struct Job {
    pub folder: Folder,
    pub heirs: Heirs,
    pub is_lost: bool,
    /// Those that are lost and have not handed over, so that their removal gives up their last writes.
    pub given_up: BTreeSet<String>,
    watch: Watch,
    gives_up_running: bool,
    pub backup: Option<Arc<Backup>>,
    /// How a later run names that backup.
    pub backup_options: String,
    pub gives_up_saved_writes: bool,
    /// What the operator has been told will be kept and lost. `--accept` covers no more than this.
    pub shown: Losses,
}

/// Where the cluster stands, and what the retirement makes of that.
pub struct Outlook {
    pub standing: Standing,
    pub retirement: Retirement,
    pub step: Option<RetirementStep>,
    /// The cluster as the retirement leaves it, but without any site that is idle.
    survivors: Roster,
    /// All the other sites of the plan in force.
    pub present: Roster,
}

impl Job {
    /// Checks that the sites can be retired, and says what that would do.
    pub async fn prepare(
        folder: Folder,
        heirs: Heirs,
        is_lost: bool,
        backup: Option<Arc<Backup>>,
        watch: Watch,
        arguments: &Arguments,
    ) -> anyhow::Result<Self> {
        let mut job = Self {
            folder,
            heirs,
            is_lost,
            given_up: BTreeSet::new(),
            watch,
            gives_up_running: arguments.give_up_running,
            backup,
            backup_options: arguments.backups.options(),
            gives_up_saved_writes: arguments.backups.give_up_saved_writes,
            shown: Losses::default(),
        };
        let outlook = job.look().await?;
        job.check_earlier_loss(&outlook, arguments)?;
        job.preview(&outlook).await?;
        if !job.given_up.is_empty() && !arguments.give_up_request_ids {
            job.require_traced_requests(&outlook).await?;
        }
        Ok(job)
    }

    /// Why the sites that it gives up may be running.
    pub async fn doubts(&self) -> anyhow::Result<Vec<String>> {
        if self.given_up.is_empty() { Ok(Vec::new()) } else { self.watch.doubts(&self.given_up).await }
    }

    /// Must come just before each step that rests on their loss.
    async fn require_stopped(&self, standing: &Standing) -> anyhow::Result<()> {
        let placement = &standing.in_force.placement;
        let serving = placement.spec().sites_in_service().into_iter().map(|it| placement.site_name(it).to_owned());
        let (lost, survivors): (BTreeSet<_>, _) = serving.partition(|it| self.heirs.contains_key(it));
        if lost.is_empty() {
            return Ok(());
        }
        self.watch.require_stopped(&lost, &survivors, self.gives_up_running).await
    }

    /// Returns whether nothing is left to accept. If it `is_last` of the command's jobs, it does not wait for the heir's standby.
    pub async fn carry_out(&self, may_accept: bool, is_last: bool) -> anyhow::Result<bool> {
        self.appoint_heir().await?;
        let (mut has_request_ids, mut has_taken_over) = (false, false);
        let (outlook, unaccepted) = loop {
            let outlook = self.look().await?;
            let Outlook { standing, step, survivors, .. } = &outlook;
            let placement = &standing.in_force.placement;
            // A site that has handed over is not stopped before all the others know of its removal.
            let is_news = !self.is_lost
                && standing.unfinished.as_ref().is_some_and(|it| it.stage == tidemark_base::Stage::Settled);
            if !is_news && placement.sites().all(|site| survivors.cluster.site(placement.site_name(site)).is_some()) {
                self.record(standing)?;
            }
            let is_stocking = *step == Some(RetirementStep::Stock) && standing.aim.placement.spec().deferred.is_empty();
            if is_stocking && has_taken_over && is_last {
                self.announce(RetirementStep::Stock);
                progress::await_nodes(survivors, placement.spec().number).await;
                break (outlook, None);
            }
            has_taken_over |= *step != Some(RetirementStep::Stock);
            // A removal replaces whatever was waiting for the lost sites.
            if let Some(change) = standing.unfinished.as_ref().filter(|_| *step != Some(RetirementStep::Seal)) {
                self.follow(&outlook, change.number).await?;
                continue;
            }
            if *step == Some(RetirementStep::Seal) && preparing::index_request_ids(survivors, &self.heirs).await {
                continue;
            }
            // An earlier run may have gathered the rows without the backup.
            if *step == Some(RetirementStep::Accept) && !has_request_ids {
                self.load_request_ids(&outlook).await?;
            }
            has_request_ids |= matches!(step, Some(RetirementStep::Gather | RetirementStep::Accept));
            let losses = Losses::of(placement.spec(), standing, self.backup.as_deref());
            if *step == Some(RetirementStep::Accept) {
                self.mend(&outlook, &losses, may_accept).await?;
            }
            match *step {
                Some(RetirementStep::Accept) if !may_accept && !losses.is_empty() => break (outlook, Some(losses)),
                Some(RetirementStep::Accept) if !losses.is_within(&self.shown) => {
                    losses.show();
                    bail!("that is not what was shown at the start, so nothing has been accepted");
                }
                Some(step) => self.ask_for(step, &outlook).await?,
                None => break (outlook, None),
            }
        };
        self.heirs.iter().for_each(|(site, heir)| say!("{site} has been retired, and {heir} writes its rows."));
        if let Some(losses) = &unaccepted {
            losses.show();
            let sites = Vec::from_iter(self.heirs.keys().cloned()).join(" ");
            let heirs = String::from_iter(self.heirs.values().map(|heir| format!(" --heir {heir}")));
            let command = self.folder.command(&format!("retire {sites}{heirs}{} --yes --accept", self.backup_options));
            say!("Look at those rows, and then open them to writers with `{command}`.");
        }
        let placement = &outlook.standing.in_force.placement;
        for (idle, heir) in placement.spec().heirs.iter().filter(|(site, _)| placement.site_named(site).is_some()) {
            let command = self.folder.command(&format!("retire {idle} --heir {heir} --yes"));
            say!("{idle} has handed over its rows, and has yet to be removed with `{command}`.");
        }
        Ok(unaccepted.is_none())
    }

    /// If all the admin sites are lost. A site that is joining is told if it runs, since the change may have to be completed.
    async fn appoint_heir(&self) -> anyhow::Result<()> {
        let Some(appointment) = appointing::appointment(&self.folder.roster()?.cluster, &self.heirs) else {
            return Ok(());
        };
        let (mut others, standing) = ask_others(&self.folder, &self.heirs).await?;
        self.require_stopped(&standing).await?;
        let is_needed = |name| standing.in_force.placement.site_named(name).is_some();
        let sites = others.cluster.sites.iter().filter(|it| is_needed(&it.name) || standing.reached.contains(&it.name));
        others.cluster.sites = sites.cloned().collect();
        appointing::make(&appointment, &others).await
    }

    /// Waits until all the other sites have leaders, and makes sure that the retirement can go on from where they stand.
    async fn look(&self) -> anyhow::Result<Outlook> {
        let start = Instant::now();
        let (listed, standing) = loop {
            let (listed, standing) = ask_others(&self.folder, &self.heirs).await?;
            let mut sites = standing.in_force.placement.spec().sites.iter().map(|(name, _)| name);
            let Some(away) = sites.find(|&it| !self.heirs.contains_key(it) && !standing.reached.contains(it)) else {
                break (listed, standing);
            };
            ensure!(
                listed.cluster.site(away).is_some() || standing.in_force.placement.spec().heirs.contains_key(away),
                "the cluster has the site {away}, from a later change than this folder. Use the folder from which that was made"
            );
            ensure!(
                start.elapsed() < PATIENCE,
                "{away} is away too, and may have rows that no other site has. A retirement needs all the other sites: \
                 bring it back, or name it too if it is lost"
            );
            tokio::time::sleep(POLL_INTERVAL).await;
        };
        let in_force = &standing.in_force;
        self.check_is_next(&standing)?;
        self.check_folder_is_current(&standing, &listed.cluster)?;
        let file_of =
            |spec| standing.file_of(&in_force.with_placement(Placement::new(spec), in_force), &listed.cluster);
        let roster_of = |cluster| Roster::new(cluster, listed.secrets.clone(), listed.authority_file.clone());
        let named = self.heirs.iter().filter(|(site, _)| in_force.placement.site_named(site).is_some());
        let (spec, is_gathered) = (in_force.placement.spec(), in_force.placement.sealed_sites().next().is_none());
        // A lost site's copies come only with the acceptance, and the order must suit the placement without them until then.
        // But if no row is incomplete, the cluster goes on to the acceptance by itself, with the same plan.
        let awaits_operator = self.is_lost && !self.shown.is_empty();
        let present = match awaits_operator && (!is_gathered || named.clone().next().is_some()) {
            true => named.fold(spec.as_in_file(), |spec, (site, heir)| spec.handed_over(site, heir).without(site)),
            false => {
                named.fold(spec.with_loss_accepted(), |spec, (site, heir)| spec.inherited(site, heir).without(site))
            }
        };
        let mut survivors = file_of(present.heirs.keys().fold(present.clone(), |spec, idle| spec.without(idle)));
        if survivors.settings.admin_sites.is_empty() {
            let appointment = appointing::appointment(&self.folder.roster()?.cluster, &self.heirs);
            survivors
                .settings
                .admin_sites
                .extend(appointment.filter(|it| it.applies_to(&in_force.settings.admin_sites)).map(|it| it.heir));
        }
        ensure!(
            !survivors.settings.admin_sites.is_empty()
                || in_force.settings.admin_sites.is_empty()
                || listed.cluster.settings.admin_sites.is_empty(),
            ONLY_ADMIN_SITE
        );
        (survivors.order, survivors.placement_number) =
            (None, standing.highest_number.max(listed.cluster.placement_number) + 1);
        let retirement = Retirement { heirs: self.heirs.clone(), last: tidemark_plan::plan(&survivors).plan };
        let step = retirement.next_step(in_force, self.is_lost);
        step.map_or(Ok(()), |step| retirement.check(step, in_force)).map_err(anyhow::Error::msg)?;
        Ok(Outlook {
            retirement,
            step,
            survivors: roster_of(survivors)?,
            present: roster_of(file_of(present))?,
            standing,
        })
    }

    fn check_is_next(&self, standing: &Standing) -> anyhow::Result<()> {
        let [in_force, aim] = [&standing.in_force, &standing.aim].map(|plan| &plan.placement);
        let undo = "Finish it with `tidemark apply`, or undo it by applying the file from before, or with `tidemark apply --undo`";
        for (site, heir) in &self.heirs {
            let is_joining = |name| in_force.site_ever_named(name).is_none() && aim.site_named(name).is_some();
            ensure!(!is_joining(site) && !is_joining(heir), "a change of placement is unfinished. {undo}");
            ensure!(in_force.site_ever_named(site).is_some(), "there is no such site");
            ensure!(!in_force.spec().heirs.contains_key(heir), "{heir} has been retired itself");
            ensure!(in_force.site_named(heir).is_some(), "the heir must be another site of the cluster");
            for chosen in [in_force, aim].iter().filter_map(|it| it.spec().heirs.get(site)) {
                ensure!(self.heirs.get(chosen).unwrap_or(chosen) == heir, "its heir is {chosen}");
            }
        }
        let is_ours = self.heirs.keys().all(|site| aim.spec().heirs.contains_key(site));
        let is_foreign = standing.unfinished.as_ref().is_some_and(|change| change.stage < Stage::Switch && !is_ours);
        ensure!(self.is_lost || !is_foreign, "a change of placement is unfinished. {undo}");
        Ok(())
    }

    /// The retirement writes the folder's file, which must not hide that it has missed an `apply`.
    fn check_folder_is_current(&self, standing: &Standing, folder: &Cluster) -> anyhow::Result<()> {
        let (in_force, spec) = (folder.going_by(&standing.in_force), standing.in_force.placement.spec());
        let is_present = |site: &str| in_force.site(site).is_some();
        let leaving = self.heirs.iter().filter(|(site, heir)| is_present(site) && is_present(heir));
        let left = leaving.fold(in_force.clone(), |cluster, (site, heir)| cluster.retiring(site, heir));
        let is_alike = left.settings == folder.settings
            && folder.sites.iter().all(|site| in_force.site(&site.name).is_some_and(|it| it.nodes == site.nodes));
        let is_begun = standing
            .aim
            .placement
            .spec()
            .heirs
            .keys()
            .any(|site| self.heirs.contains_key(site) || folder.site(site).is_some());
        ensure!(
            is_alike || is_begun || spec.loss.is_some() || folder.placement_number >= spec.number,
            "the cluster has other settings or addresses than this folder, from a later change. Use the folder from which \
             that was made, or apply the present file from this one"
        );
        Ok(())
    }

    /// The rows of an earlier loss cannot be accepted while another site is away. So that one's retirement accepts them at its end,
    /// if the operator agrees. Rows that have yet to be gathered are simply among its own.
    fn check_earlier_loss(&self, outlook: &Outlook, arguments: &Arguments) -> anyhow::Result<()> {
        let (placement, sites) = (&outlook.standing.in_force.placement, list(self.heirs.keys()));
        let mut earlier = placement.spec().losses().map(|loss| placement.site_name(loss.site));
        let is_named = |name: &str| self.heirs.contains_key(name);
        let is_ours = outlook.step != Some(RetirementStep::Seal) && earlier.clone().any(is_named);
        let Some(earlier) = earlier.next().filter(|_| !is_ours) else { return Ok(()) };
        ensure!(outlook.step == Some(RetirementStep::Seal), "the retirement of {earlier} must be finished first");
        let backup = self.backup.as_ref().zip(placement.spec().loss.as_ref()).map(|(it, loss)| it.of(loss.site));
        let backup = backup.filter(|_| placement.gatherings().next().is_some());
        let losses = Losses::of(placement.spec(), &outlook.standing, backup);
        if !losses.is_empty() {
            say!("The rows that {earlier} has left have yet to be accepted. Retiring {sites} accepts them too.");
            losses.show();
            ensure!(arguments.accept || !arguments.yes, "that needs --accept, which also covers the rows of {sites}");
        }
        Ok(())
    }

    fn announce(&self, step: RetirementStep) {
        let sites = list(self.heirs.keys());
        note!(
            "{}",
            match step {
                RetirementStep::HandOver =>
                    format!("Handing the rows of {sites} over to {}.", list(self.heirs.values())),
                RetirementStep::Remove | RetirementStep::Seal => format!("Removing {sites}."),
                RetirementStep::Gather => format!("Gathering the rows of {sites} from their furthest copies."),
                RetirementStep::Accept => format!("Opening the rows of {sites} to writers."),
                RetirementStep::Stock => format!(
                    "Sending standbys the rows that they lack without {sites}. Until then those rows may have no second copy. \
                     That goes on by itself; run this again to follow it."
                ),
            }
        );
    }

    async fn ask_for(&self, step: RetirementStep, outlook: &Outlook) -> anyhow::Result<()> {
        if step == RetirementStep::Seal {
            self.require_stopped(&outlook.standing).await?;
        }
        self.announce(step);
        // The backup's request ids must be back first, since whole rows are open to writers as soon as they have been gathered.
        if step == RetirementStep::Gather {
            self.load_request_ids(outlook).await?;
        }
        if step == RetirementStep::Seal {
            let noted = Gathered::note(&self.folder, &outlook.standing.aim.placement);
            noted.context("cannot note what the earlier losses have left")?;
        }
        let has_sequel = step != RetirementStep::Seal || self.backup.is_none();
        let mut request =
            RetirementRequest { retirement: outlook.retirement.clone(), step, has_sequel, warrants: None };
        let (last, outrun) = (&mut request.retirement.last, self.outrun_by_backup(outlook));
        if step == RetirementStep::Seal && !outrun.is_empty() {
            let spec = PlacementSpec { restored_unaccepted: Some(outrun), ..last.placement.spec().clone() };
            last.placement = Placement::new(spec);
        }
        let Err(error) = progress::begin_retirement(&outlook.survivors, &outlook.standing, &request).await else {
            return Ok(());
        };
        // The site that was asked may have learned only now that the log had gone on.
        let (_, now) = ask_others(&self.folder, &self.heirs).await?;
        if now.highest_number > outlook.standing.highest_number { Ok(()) } else { Err(error) }
    }

    pub fn outrun_by_backup(&self, outlook: &Outlook) -> BTreeSet<OwnerId> {
        self.backup.iter().flat_map(|it| it.ahead_of_copies(&outlook.standing.in_force.placement)).collect()
    }

    /// Waits until a change has ended, or the next has begun. A handover never turns into a loss by itself, since the operator was
    /// promised none.
    async fn follow(&self, outlook: &Outlook, number: u32) -> anyhow::Result<()> {
        let silence = async {
            let (mut listeners, sites) = (Listeners::new(outlook.survivors.clone()), || self.heirs.keys().cloned());
            while listeners
                .find_silent(sites().collect(), HANDOVER_PATIENCE, Duration::MAX)
                .await
                .is_ok_and(|silent| silent.is_empty())
            {}
        };
        let needs_site = matches!(outlook.step, Some(RetirementStep::HandOver | RetirementStep::Remove));
        let is_sealing = outlook.standing.aim.placement.sealed_sites().next().is_some();
        let (site, mut no_nodes) = (list(self.heirs.keys()), []);
        tokio::select! {
            ended = progress::follow_unless_replaced(&outlook.survivors, number, &mut no_nodes) => {
                match ended?.and(outlook.step) {
                    Some(RetirementStep::HandOver | RetirementStep::Remove) => self.announce(RetirementStep::Remove),
                    Some(RetirementStep::Gather) if is_sealing => self.announce(RetirementStep::Gather),
                    _ => {}
                }
                Ok(())
            }
            () = silence, if needs_site => {
                bail!("{site} has fallen silent. Bring it back; or, if it is gone, see without --yes what would be lost")
            }
        }
    }

    /// Loads the rows that no site had a copy of, and makes sure that those which may be incomplete break no constraint.
    async fn mend(&self, outlook: &Outlook, losses: &Losses, may_accept: bool) -> anyhow::Result<()> {
        let stranded = self.with_backup(outlook, Backup::load_all).await?;
        if !losses.older.is_empty() {
            let survivors = self.topology(outlook)?;
            let breaches = indexes::mend(&self.folder.endpoints()?, &survivors).await?;
            if may_accept || losses.is_empty() {
                indexes::require_none(&breaches)?;
                moved_rows::require_none(&self.folder.endpoints()?, &survivors, &losses.older).await?;
                orphans::require_none(&self.folder.endpoints()?, &survivors, &outlook.standing, &losses.older).await?;
            }
        }
        if self.gives_up_saved_writes {
            return Ok(());
        }
        if stranded > 0 {
            bail!(
                "all the other rows are loaded, but not {stranded} last writes to a table that has been dropped or rewritten since. \
                 `tidemark restore URL --table` shows its rows. Add {GIVE_UP} to go on without them"
            );
        }
        let uncontinued = self.with_backup(outlook, Backup::uncontinued).await?;
        let restore = |it: &String| format!("  {}", self.folder.command(it));
        ensure!(
            uncontinued.is_empty() || !may_accept,
            "nothing is accepted, since the backup may have writes that cannot be put on top of the copies that are kept, as when \
             the site had gone back to an older disk. Put the saved tables beside those, with --key-file if there is one:\n{}\n\
             Take over what you need after `SET {USE_UNACCEPTED_ROWS} = on`, and then add {GIVE_UP}",
            Vec::from_iter(uncontinued.iter().map(restore)).join("\n")
        );
        Ok(())
    }

    async fn load_request_ids(&self, outlook: &Outlook) -> anyhow::Result<()> {
        self.with_backup(outlook, Backup::load_request_ids).await
    }

    /// Does `work`, which blocks, if there is a backup.
    async fn with_backup<T: Default + Send + 'static>(
        &self,
        outlook: &Outlook,
        work: impl FnOnce(&Backup, &Target) -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        let placement = &outlook.standing.in_force.placement;
        let Some(backup) = self.backup.clone().filter(|_| placement.spec().loss.is_some()) else {
            return Ok(T::default());
        };
        let target = Target {
            folder: self.folder.clone(),
            survivors: self.topology(outlook)?,
            placement: placement.clone(),
            gathered: Gathered::all(&self.folder, placement),
            gives_up_saved_writes: self.gives_up_saved_writes,
            layouts: outlook.standing.layouts.clone(),
            homes: outlook.standing.homes.clone(),
        };
        // The runtime would wait for a blocking task of its own, even after `--timeout`. The work may be cut short at any point.
        let (done, outcome) = tokio::sync::oneshot::channel();
        std::thread::spawn(move || done.send(work(&backup, &target)));
        outcome.await.context("the loading of the backup has broken off")?
    }

    /// Of the placement in force, once that has a loss. The folder still lists the lost sites if another is idle.
    fn topology(&self, Outlook { standing, survivors, .. }: &Outlook) -> anyhow::Result<Topology> {
        let (in_force, spec) = (&standing.in_force, standing.in_force.placement.spec());
        let serving: PlacementSpec = spec.heirs.keys().fold(spec.as_in_file(), |spec, idle| spec.without(idle));
        let plan: Plan = in_force.with_placement(Placement::new(serving), in_force);
        Topology::parse(&survivors.cluster.going_by(&plan).to_toml())
    }

    /// Takes the sites out of the folder, and stops their nodes if they are on this machine.
    fn record(&self, standing: &Standing) -> anyhow::Result<()> {
        let listed = without(&self.folder.roster()?.cluster, &self.heirs)?;
        let cluster = standing.file_of(&standing.in_force, &listed);
        // The folder has the file of a later change, which is under way.
        if listed.placement_number > cluster.placement_number {
            return Ok(());
        }
        let (roster, _) = nodes::adopt_cluster(&self.folder, standing, &cluster)?;
        nodes::stop_strays(&self.folder, &roster)
    }
}

/// The folder's sites but those of `heirs`, and where the cluster stands by their word.
pub async fn ask_others(folder: &Folder, heirs: &Heirs) -> anyhow::Result<(Roster, Standing)> {
    let roster = folder.roster()?;
    let others = Roster::new(without(&roster.cluster, heirs)?, roster.secrets, roster.authority_file)?;
    let standing =
        Standing::ask_with(folder, &others, appointing::appointment(&roster.cluster, heirs).as_ref()).await?;
    Ok((others, standing))
}

/// The folder may lack them already.
fn without(cluster: &Cluster, heirs: &Heirs) -> anyhow::Result<Cluster> {
    let mut rest = cluster.clone();
    for (site, heir) in heirs.iter().filter(|(site, _)| cluster.site(site).is_some()) {
        ensure!(cluster.site(heir).is_some(), "the heir must be another site of the cluster");
        rest = rest.retiring(site, heir);
    }
    rest.settings.admin_sites.extend(appointing::appointment(cluster, heirs).map(|it| it.heir));
    Ok(rest)
}
