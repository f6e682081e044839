//! Transactions that go through their site's leader, and the record of what became of them.

use std::collections::btree_map::Entry;
use std::time::Duration;

use tidemark_base::{NodeId, Position, SiteId, Stop};
use tidemark_core::{Batch, Freshness, Input, Outcome, Queueing, Refusal, Request, RowUses, Ticket};

use crate::check::{Concern, Violation, ensure};
use crate::coverage::Path;
use crate::history::{Receipt, Submission};
use crate::machine::Task;
use crate::program::{Op, Program, decode, encode, receipt_id};
use crate::simulation::Simulation;

/// Far more than any timeout of the core's, or of the workload's.
pub const OUTCOME_TIME_MAX: Duration = Duration::from_secs(20);

/// What a client asks for beside its program.
#[derive(Default)]
pub struct Terms {
    pub freshness: Freshness,
    pub timeout: Option<Duration>,
    pub queueing: Option<Queueing>,
    pub is_retry: bool,
    /// Whether it asks for the lease of a block that has lost twice.
    pub is_last_try: bool,
    pub uses: Option<RowUses>,
    pub yields: bool,
    pub awaits_standby: bool,
}

impl Terms {
    pub fn within(timeout: Duration) -> Self {
        Self { timeout: Some(timeout), ..Self::default() }
    }
}

impl Simulation {
    /// Sends a transaction, and returns its id. If the node is not running, its outcome is unknown at once.
    pub fn submit(&mut self, node: NodeId, ops: Vec<Op>) -> Result<u64, Violation> {
        self.submit_queueing(node, ops, None)
    }

    /// Sends a transaction that may join or leave the queues for rows.
    pub fn submit_queueing(
        &mut self,
        node: NodeId,
        ops: Vec<Op>,
        queueing: Option<Queueing>,
    ) -> Result<u64, Violation> {
        self.submit_with(node, ops, Terms { queueing, ..Terms::default() })
    }

    /// Sends a cancel request for a transaction to the node that it went to.
    pub fn cancel(&mut self, id: u64) -> Result<(), Violation> {
        self.perform(self.history.submissions[&id].node, Task::Input(Input::Cancel(Ticket(id))))
    }

    pub fn outcome(&self, id: u64) -> Option<&Outcome> {
        self.history.submissions[&id].ended.as_ref().map(|(_, outcome)| outcome)
    }

    pub fn ended_at(&self, id: u64) -> Option<Duration> {
        self.history.submissions[&id].ended.as_ref().map(|(at, _)| *at)
    }

    /// Sends a transaction, and runs until it has its outcome.
    pub fn write(&mut self, node: NodeId, ops: Vec<Op>) -> Result<Outcome, Violation> {
        let id = self.submit(node, ops)?;
        self.await_outcome(id)
    }

    pub fn await_outcome(&mut self, id: u64) -> Result<Outcome, Violation> {
        self.run_until(OUTCOME_TIME_MAX, |simulation| simulation.outcome(id).is_some())?;
        self.outcome(id).cloned().ok_or_else(|| {
            let Submission { node, began, program, .. } = &self.history.submissions[&id];
            let words = format!("T{id}, sent to {} at {began:?}, never had an outcome: {program:?}", self.name(*node));
            Violation::new(Concern::Progress, words)
        })
    }

    pub fn submit_with(&mut self, node: NodeId, mut ops: Vec<Op>, terms: Terms) -> Result<u64, Violation> {
        // The others might decide a change of the schema whose receipt has been lost with its site, and nothing could check it.
        if self.mix.departure.as_ref().is_some_and(|it| it.is_lost && it.site == node.site) {
            ops.retain(|op| !op.is_part_of_schema_change());
        }
        let Terms { freshness, timeout, queueing, is_retry, is_last_try, uses, yields, awaits_standby } = terms;
        let id = self.workload.next_id();
        let program = Program { id, ops };
        tracing::debug!("T{id} goes to {}: {:?} {freshness:?} {timeout:?} {queueing:?}", self.name(node), program.ops);
        let request = Request {
            awaits_standby,
            sender: None,
            program: encode(&program),
            freshness,
            timeout,
            queueing: queueing.clone(),
            is_retry,
            lease: is_last_try.then_some(Duration::MAX),
            uses: uses.map(Box::new),
            yields,
            ..Request::default()
        };
        let site_had_acknowledged = self.history.acknowledged.get(&node.site).copied().unwrap_or(Position::MIN);
        let mut submission = Submission {
            node,
            program,
            freshness,
            timeout,
            queueing,
            is_retry,
            awaits_standby,
            began: self.now,
            site_had_acknowledged,
            ended: None,
        };
        match &mut self.machine_mut(node).process {
            Some(process) => drop(process.open.insert(id)),
            None => submission.ended = Some((self.now, Outcome::Unknown)),
        }
        self.history.submissions.insert(id, submission);
        self.perform(node, Task::Input(Input::Submit { ticket: Ticket(id), request }))?;
        Ok(id)
    }

    pub(crate) fn answer(&mut self, node: NodeId, Ticket(id): Ticket, outcome: Outcome) -> Result<(), Violation> {
        if self.mix.has_sql {
            return self.answer_session(node, Ticket(id), outcome);
        }
        let was_open = self.process(node).open.remove(&id);
        ensure!(was_open, Contract, "{} answered T{id}, which was not open there, with {outcome:?}", self.name(node));
        self.note(&encode(&outcome));
        self.wrong_outcome = self.wrong_outcome.take().or(self.check_outcome(id, &outcome).err());
        match &outcome {
            Outcome::Finished(finished) => {
                let position = finished.position;
                tracing::debug!("T{id} finished at {position}, lag {:?}", finished.lag);
                let published = self.process(node).view.as_ref().map(|view| view.position());
                // A store that takes no writes may not keep clients waiting. Nothing is read from a withdrawn view.
                let is_excused =
                    self.process(node).writers.is_store_held_up || self.process(node).writers.has_withdrawn;
                ensure!(
                    published >= Some(position) || is_excused,
                    Contract,
                    "T{id} finished at {position}, ahead of its node's view"
                );
                if self.history.submissions[&id].program.changes_schema() {
                    let removed = self.sites_removed_at(node);
                    self.history.made_without.extend(removed.into_iter().map(|site| (id, site)));
                }
                self.check_standby_has(id, finished)?;
                self.use_place(node, id);
                self.coverage.reach_if(!finished.waited_for.is_empty(), Path::CommittedAfterWaiting);
                if self.history.submissions[&id].writes() {
                    let highest = self.history.acknowledged.entry(node.site).or_default();
                    *highest = position.max(*highest);
                }
            }
            Outcome::Refused(refusal) => {
                tracing::debug!("T{id} is refused: {refusal:?}");
                self.count_refusal(refusal)?;
            }
            Outcome::Unknown => tracing::debug!("T{id} has an unknown outcome"),
        }
        self.history.submissions.get_mut(&id).expect("it was open").ended = Some((self.now, outcome));
        Ok(())
    }

    fn sites_removed_at(&mut self, node: NodeId) -> Vec<SiteId> {
        let plan = self.process(node).node.plan().clone();
        self.mix.plan.placement.sites().filter(|&site| plan.placement.is_removed(site)).collect()
    }

    /// Takes the ground truth from a batch of committed effects. Every node of a site must tell the same.
    pub(crate) fn collect_receipts(&mut self, node: NodeId, batch: &Batch) -> Result<(), Violation> {
        if self.mix.has_sql {
            return self.collect_sql_receipts(batch);
        }
        self.note_stored_at_standbys(node, batch);
        for (key, version) in &batch.versions {
            let (Some(id), Some(value)) = (receipt_id(key), &version.value) else { continue };
            let position = version.position;
            let removed = if position.is_prepared() { self.sites_removed_at(node) } else { Vec::new() };
            match self.history.receipts.entry(id) {
                Entry::Vacant(place) => {
                    let receipt = place.insert(Receipt { position, removed, transcript: decode(value) });
                    tracing::debug!("T{id} is committed at {position}: {:?}", receipt.transcript);
                    if node.site == self.history.submissions[&id].node.site {
                        let suspended = self.suspended_at(node);
                        self.history.committed_without.extend(suspended.into_iter().map(|peer| (id, peer)));
                    }
                    if position.is_prepared() {
                        self.tempt_fate_of_decider(self.history.submissions[&id].node.site);
                    }
                }
                Entry::Occupied(first) => {
                    let first = first.get().position;
                    ensure!(first == position, Effects, "T{id} took effect twice, at {first} and at {position}");
                }
            }
        }
        Ok(())
    }

    pub(crate) fn count_refusal(&mut self, refusal: &Refusal) -> Result<(), Violation> {
        self.coverage.reach(match refusal {
            Refusal::Unreachable(_) | Refusal::SitesAway(_) | Refusal::Restarted(_) => Path::RefusedUnreachable,
            Refusal::Behind { .. } | Refusal::Expired(_) => Path::RefusedBehind,
            Refusal::Overloaded => Path::RefusedOverloaded,
            Refusal::DiskFull => Path::RefusedDiskFull,
            Refusal::NoStandby => Path::RefusedNoStandby,
            Refusal::TimedOut | Refusal::InTheWay => Path::RefusedTimedOut,
            Refusal::Stopped(
                Stop::NotHeld(_) | Stop::NotOwned(_) | Stop::Withheld(_) | Stop::Retired | Stop::TooLarge,
            )
            | Refusal::NotAccepted
            | Refusal::LockLost => Path::RefusedStopped,
            Refusal::Stopped(stop) => {
                return Err(Violation::new(Concern::Contract, format!("a client was refused with {stop:?}")));
            }
        });
        Ok(())
    }
}
