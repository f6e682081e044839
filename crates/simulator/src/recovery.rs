//! The end of every run: all faults end, and the cluster must get well by itself.

use std::time::Duration;

use tidemark_base::{Mode, NodeId, Position, SiteId, Workload};
use tidemark_core::{Freshness, Node, Outcome, Refusal, Status, Store};

use crate::check::{Concern, Violation, ensure};
use crate::clients::Terms;
use crate::fault::{Fault, Return};
use crate::history::Submission;
use crate::machine::POLL_DELAY_MAX;
use crate::program::{Observation, Op, Place, receipt_key};
use crate::simulation::Simulation;
use crate::workload::{create_or_drop, named_beside};

/// For each step of getting well. A site that was left behind is taken back slowly, so this is generous.
pub(crate) const PATIENCE: Duration = Duration::from_secs(60);
pub(crate) const RETRY: Duration = Duration::from_millis(200);

impl Simulation {
    /// Ends every fault, and the drawing of faults and of work.
    pub fn heal(&mut self) -> Result<(), Violation> {
        tracing::info!("the heal");
        self.is_healed = true;
        self.network.heal();
        for node in self.nodes() {
            self.machine_mut(node).disk_delay = Duration::ZERO;
            self.machine_mut(node).lost_members.clear();
            let disk = &mut self.machine_mut(node).disk;
            (disk.hung, disk.over_quota, disk.hangs_snapshots, disk.failing) = Default::default();
            if disk.is_full {
                self.inject(Fault::DiskFull(node, false))?;
            }
            match &self.machine(node).process {
                Some(process) if process.is_leaving => {
                    self.inject(Fault::Kill(node))?;
                    self.inject(Fault::Start(node, Return::Intact))?;
                }
                Some(process) if process.backlog.is_some() => self.inject(Fault::Resume(node))?,
                Some(_) => {}
                None => self.inject(Fault::Start(node, Return::Intact))?,
            }
        }
        Ok(())
    }

    /// Runs until every node serves and votes, every copy is fresh, and nothing is left over from a fault.
    pub fn settle(&mut self) -> Result<(), Violation> {
        self.eventually(|simulation| {
            let complaint = |node: NodeId| match simulation.status(node) {
                Some(status) => {
                    let (machine, kept) = (simulation.machine(node), &simulation.machine(node).disk.set_aside);
                    // Another cluster's data is left for the operator, and with it whatever was set aside beside it.
                    // So is a log that may have held more than the one that its site went on from.
                    let is_abandoned = machine.disk.log_state().recovery.abandoned.is_some()
                        && simulation.majority_was_at_fault.contains(&node.site);
                    let is_left = is_abandoned || kept.iter().any(|it| it.is_foreign);
                    let has_damage = machine.is_at_fault() || !kept.is_empty() && !is_left;
                    unrest(&status, simulation.mix.plan.settings.outages == tidemark_base::OutagePolicy::Carry)
                        .or(has_damage.then(|| "has damage left".into()))
                }
                None => Some("is down".into()),
            };
            let named = |node| Some(format!("{} {}", simulation.name(node), complaint(node)?));
            Ok(simulation.nodes().into_iter().find_map(named))
        })
    }

    /// Runs until every node serves.
    pub(crate) fn settle_sites(&mut self) -> Result<(), Violation> {
        self.eventually(|simulation| {
            let is_idle = |&node: &NodeId| simulation.status(node).is_none_or(|status| !status.serving);
            Ok(simulation
                .nodes()
                .into_iter()
                .find(is_idle)
                .map(|node| format!("{} does not serve", simulation.name(node))))
        })
    }

    pub(crate) fn recover(&mut self) -> Result<(), Violation> {
        self.heal()?;
        self.await_outcomes()?;
        let mut sites = std::mem::take(&mut self.majority_at_fault);
        // A member that has been down since its site was founded has an empty disk too, though nothing was done to it.
        sites.extend(self.placement().sites().filter(|&site| self.has_mostly_unfilled_logs(site)));
        self.attend(sites)?;
        if !self.has_retirement_begun() {
            self.finish_reshaping()?;
        }
        self.finish_retiring()?;
        if self.mix.has_sql {
            self.recover_sql()?;
            if self.mix.has_everything {
                self.settle()?;
                self.check_pieces_are_deleted()?;
                self.check_dropped_copies_are_gone()?;
            }
            return Ok(());
        }
        self.settle()?;
        self.write_everywhere()?;
        self.contend()?;
        // A block that began before the heal may only now come to its COMMIT.
        self.eventually(|simulation| Ok(simulation.has_open_readers().then(|| "a reader has not finished".into())))?;
        self.await_outcomes()?;
        for node in self.nodes() {
            self.eventually(|simulation| Ok(simulation.read_everything(node)))?;
        }
        self.settle()?;
        self.check_memory_clears()?;
        self.check_pieces_are_deleted()?;
        self.check_receipts_are_kept()?;
        self.check_dropped_copies_are_gone()?;
        self.exercise_comparison()
    }

    fn await_outcomes(&mut self) -> Result<(), Violation> {
        let ids: Vec<_> = self.history.submissions.keys().copied().collect();
        ids.into_iter().try_for_each(|id| self.await_outcome(id).map(drop))
    }

    /// Memory that a run never gave back would only make readers wait, which nothing else would notice.
    fn check_memory_clears(&mut self) -> Result<(), Violation> {
        self.eventually(|simulation| {
            let nodes = simulation.nodes();
            let is_crowded = |&node: &NodeId| {
                simulation.process(node).view.as_ref().is_some_and(|view| !view.has_free_memory(None, Workload::Write))
            };
            let crowded = nodes.into_iter().find(is_crowded);
            Ok(crowded.map(|node| format!("{} has no memory for a large run", simulation.name(node))))
        })
    }

    fn check_pieces_are_deleted(&mut self) -> Result<(), Violation> {
        self.eventually(|simulation| {
            let has_pieces = |&node: &NodeId| Node::has_pieces_in(&*simulation.machine(node).disk.store) != Ok(false);
            let untidy = simulation.nodes().into_iter().find(has_pieces);
            Ok(untidy.map(|node| format!("{} has pieces of a large update in its store", simulation.name(node))))
        })
    }

    /// Runs until `complaint` has none.
    pub(crate) fn eventually(
        &mut self,
        mut complaint: impl FnMut(&mut Self) -> Result<Option<String>, Violation>,
    ) -> Result<(), Violation> {
        let deadline = self.now + PATIENCE;
        while let Some(words) = complaint(self)? {
            if self.now > deadline {
                return Err(Violation::new(Concern::Progress, format!("after {PATIENCE:?} with no fault, {words}")));
            }
            self.run_for(RETRY)?;
        }
        Ok(())
    }

    /// Each site reads every copy that a write may, and writes each fragment that it can. One changes the schema.
    fn write_everywhere(&mut self) -> Result<(), Violation> {
        let mut probes: Vec<(SiteId, Vec<Op>)> = Vec::new();
        for site in self.placement().sites() {
            let held = self.workload.holdings[self.rank_of(site)].iter().filter(|(_, mode)| *mode != Mode::Report);
            let reads: Vec<_> = held.clone().map(|&(fragment, _)| Op::scan_all(Place::Fixed(fragment))).collect();
            let writable = held.filter(|(_, mode)| mode.is_writable());
            probes.extend(writable.map(|&(fragment, _)| (site, vec![Op::put(Place::Fixed(fragment), 0)])));
            probes.push((site, reads));
        }
        let listed: Vec<_> = probes.iter().map(|it| it.0).filter(|&site| self.mix.plan.may_administer(site)).collect();
        let site = self.dice.pick(&listed);
        probes.push((site, vec![create_or_drop(self.dice.pick(&self.workload.layouts))]));
        let mut is_alone = false;
        self.eventually(|simulation| {
            let mut refusal = None;
            let mut sent = Vec::new();
            for (site, ops) in std::mem::take(&mut probes) {
                let node = simulation.dice.pick(&simulation.placement().nodes(site).collect::<Vec<_>>());
                let id = simulation.submit_with(node, ops.clone(), Terms::within(Duration::from_secs(10)))?;
                // Those that were refused while they met each other get another go, one at a time.
                if is_alone {
                    simulation.await_outcome(id)?;
                }
                sent.push((id, node, ops));
            }
            for (id, node, ops) in sent {
                let outcome = simulation.await_outcome(id)?;
                if !matches!(outcome, Outcome::Finished(_)) {
                    refusal = Some(format!("{} still answers {ops:?} with {outcome:?}", simulation.name(node)));
                    probes.push((node.site, ops));
                }
            }
            is_alone = true;
            Ok(refusal)
        })
    }

    /// Sends a burst of transactions that may wait for a long time. A deadlock hides behind any shorter timeout.
    fn contend(&mut self) -> Result<(), Violation> {
        let mut sent = Vec::new();
        for _ in 0..self.mix.habits.burst {
            let node = self.dice.pick(&self.nodes());
            let mut ops = self.draw_ops(node.site, true);
            ops.retain(|op| !matches!(op, Op::Compute(_)));
            sent.push(self.submit_with(node, ops, Terms::within(Duration::from_secs(15)))?);
            let gap = self.dice.millis(0..=10);
            self.run_for(gap)?;
        }
        for id in sent {
            let outcome = self.await_outcome(id)?;
            ensure!(outcome != Outcome::Refused(Refusal::TimedOut), Progress, "with no fault, T{id} got stuck");
            // A log that is kept short can leave even a healthy node behind. Nothing else may hide an outcome.
            let Submission { node, began, ended, .. } = &self.history.submissions[&id];
            // The node gives such an answer at its next poll.
            let is_just_before =
                |at: &Duration| ended.as_ref().is_some_and(|(end, _)| (*at..=*at + POLL_DELAY_MAX).contains(end));
            let was_skipped = self.machine(*node).stores_copied.iter().any(is_just_before);
            ensure!(
                outcome != Outcome::Unknown || was_skipped,
                Progress,
                "with no fault, T{id} from {began:?} was lost"
            );
        }
        Ok(())
    }

    /// Reads all rows and feeds that a node holds, after the last commit. The replay then shows that copies converged.
    fn read_everything(&mut self, node: NodeId) -> Option<String> {
        let held = self.workload.holdings[self.rank_of(node.site)].iter();
        let places: Vec<_> = held.flat_map(|&(fragment, _)| [Place::Fixed(fragment), named_beside(fragment)]).collect();
        let freshness = Freshness { max_lag: None, after: Some(self.last_surviving_commit()) };
        let feed = |place, after_seq| Op::Changes { place, after_seq, limit: 100_000 };
        let mut ops: Vec<_> = places.iter().flat_map(|&place| [Op::scan_all(place), feed(place, 0)]).collect();
        ops.push(Op::ListTables);
        let outcome = self.read(node, ops, freshness).and_then(|read| {
            let rest = read.transcript.iter().filter_map(|observation| match *observation {
                Observation::FeedGone { fragment, through_seq, .. } => Some(feed(Place::Fixed(fragment), through_seq)),
                _ => None,
            });
            self.read(node, rest.collect(), freshness)
        });
        outcome.err().map(|refusal| format!("{} cannot read past the last commit: {refusal:?}", self.name(node)))
    }

    fn check_receipts_are_kept(&self) -> Result<(), Violation> {
        for (id, receipt) in &self.history.receipts {
            let site = self.history.submissions[id].node.site;
            let key = receipt_key(self.placement().owner_of(site), *id);
            for node in self.nodes().into_iter().filter(|node| node.site == site) {
                let kept = self.machine(node).disk.store.get(&key, Position::MAX).expect("memory does not fail");
                let is_kept = kept.is_some_and(|version| version.position == receipt.position);
                ensure!(
                    is_kept,
                    Durability,
                    "T{id} committed at {}, but {} has lost it",
                    receipt.position,
                    self.name(node)
                );
            }
        }
        Ok(())
    }
}

/// What, if anything, is not yet as it should be on an idle and healthy node.
/// Where sites `carry` each other, standing fences stay, but must keep ahead of the time.
fn unrest(status: &Status, carry: bool) -> Option<String> {
    let has_fences = match carry {
        true => {
            status.leading.fences_asked > status.leading.fences_standing
                || status.fences.iter().any(|fence| !fence.standing || fence.age_ms > 0)
        }
        false => status.leading.fences_asked > 0 || !status.fences.is_empty(),
    };
    let stream = status.leading.streams.iter().find(|stream| stream.bypassing || stream.reseeding);
    let complaints = [
        (!status.serving, "does not serve"),
        (!status.voter, "does not vote"),
        (status.leader.is_none(), "knows no leader"),
        (status.requests_open + status.leading.transactions_waiting > 0, "has open transactions"),
        (!status.leading.left_behind.is_empty(), "has not taken a site back"),
        (stream.is_some(), "has a stream that is off its planned route"),
        (has_fences, "has fences left"),
        (!status.outages.suspended.is_empty(), "has a suspended peer"),
        (status.updates_staged + status.uninstalled_bytes > 0, "has large updates left"),
        (status.pins > 0, "has pins left"),
    ];
    complaints.iter().find(|(applies, _)| *applies).map(|(_, words)| format!("{words}: {status:?}"))
}
