//! The transactions that want to change the schema: what each must wait for before it is prepared, and when that is hopeless.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_base::{Fragment, Lane, Moment, Position, SiteId, Span, Stage, Tick};
use tidemark_wire::promises::FenceId;
use tidemark_wire::schema::{ChangeNumber, SchemaChange};
use tidemark_wire::stream::Update;

use super::environment::{Decision, Environment};
use super::transaction::Transaction;
use super::waiting::{Blocker, TransactionId};
use crate::context::Context;
use crate::leader::control::schema::demand::Demand;
use crate::leader::control::schema::fencer::holders;
use crate::leader::control::schema::trust::{Claim, Trust};
use crate::rules::Covered;
use crate::run::{ChangesSchema, Ran};
use crate::{Outcome, Refusal};

type CatalogKeys = Arc<[Span]>;

pub(in crate::leader) struct SchemaQueue {
    context: Arc<Context>,
    trust: Trust,
    /// With what the last run of each needed, and the keys that must be fenced for it, if any.
    waiting: BTreeMap<TransactionId, (ChangesSchema, Option<CatalogKeys>)>,
    /// See [`Demand::timeout_at`].
    pub timeout_at: Option<Moment>,
    /// Whether this leader has prepared a change whose number is not decided yet.
    has_prepared: bool,
    /// As they were at the last [`Self::review`].
    adopted: ChangeNumber,
    had_free_ballot: bool,
    had_all_sites: bool,
    had_granted: Option<FenceId>,
    fence_ids: Vec<(SiteId, FenceId)>,
}

/// What has happened since the last review.
pub(in crate::leader) struct News {
    pub adopted: Vec<Arc<SchemaChange>>,
    /// Whether any of them is more than the end of a change that this site has given up.
    pub has_moved: bool,
    /// Whether a transaction that waits for [`Blocker::Ballot`] might now go on.
    pub may_go_on: bool,
    /// Whether a fence on the catalog may have been lifted here.
    pub has_lifts: bool,
}

impl SchemaQueue {
    pub fn new(context: Arc<Context>, adopted: ChangeNumber) -> Self {
        let (trust, waiting) = (Trust::new(context.clone()), BTreeMap::new());
        let (had_free_ballot, had_all_sites, had_granted, fence_ids) = Default::default();
        Self {
            context,
            trust,
            waiting,
            timeout_at: None,
            has_prepared: false,
            adopted,
            had_free_ballot,
            had_all_sites,
            had_granted,
            fence_ids,
        }
    }

    pub fn adopted(&self) -> ChangeNumber {
        self.adopted
    }

    pub fn demand(&self) -> Demand {
        let mut demand = Demand { timeout_at: self.timeout_at, ..Demand::default() };
        for (it, keys) in self.waiting.values() {
            demand.majority |= !it.needs_all_sites && keys.is_none();
            demand.all_sites |= it.needs_all_sites;
            demand.fence |= keys.is_some();
            demand.keys.extend(keys.clone().filter(|_| it.ran_under == self.adopted));
        }
        demand
    }

    pub fn ids(&self) -> impl Iterator<Item = TransactionId> {
        self.waiting.keys().copied()
    }

    pub fn forget(&mut self, id: TransactionId) {
        self.waiting.remove(&id);
    }

    pub fn review(&mut self, env: &Environment) -> News {
        let state = &env.pending.frontier.changes;
        let since = std::mem::replace(&mut self.adopted, state.adopted);
        let adopted: Vec<_> = state.after(since).iter().map(|it| it.change.clone()).collect();
        let has_free_ballot = env.proposer.has_free_ballot(state);
        let has_all_sites = has_free_ballot && env.proposer.adopted_everywhere_by().is_some();
        let granted = env.proposer.fencer.granted(&self.context, state).map(|(fence, _)| fence.id);
        let may_go_on = !adopted.is_empty()
            || (has_free_ballot, has_all_sites) > (self.had_free_ballot, self.had_all_sites)
            || granted > self.had_granted;
        (self.had_free_ballot, self.had_all_sites, self.had_granted) = (has_free_ballot, has_all_sites, granted);
        let has_lifts = !adopted.is_empty() || !state.fence_ids().eq(self.fence_ids.iter().copied());
        if has_lifts {
            self.fence_ids = state.fence_ids().collect();
        }
        let had_prepared = !adopted.is_empty() && std::mem::take(&mut self.has_prepared);
        let has_moved = adopted.iter().any(|it| !(had_prepared && it.is_void() && it.origin == self.context.site));
        News { adopted, has_moved, may_go_on, has_lifts }
    }

    /// What the transaction must wait for, if that is known without another run.
    pub fn known_wait(&mut self, env: &Environment, id: TransactionId, lane: Lane) -> Option<Decision> {
        // Under another schema it may do something else, or fail.
        self.waiting.get(&id).filter(|(ran, _)| ran.ran_under == env.pending.frontier.changes.adopted)?;
        self.wait_of(env, id, lane)
    }

    /// Whether a run, on another thread, may have missed a change of the schema that it needed.
    pub fn is_outdated(env: &Environment, it: &Transaction, ran: &Ran) -> bool {
        let frontier = &env.pending.frontier;
        match ran.schema_change {
            // It is valid only as the very next change.
            Some(change) => change.ran_under != frontier.changes.adopted,
            // The fence has been lifted meanwhile.
            None => {
                ran.has_met_catalog_fence
                    && ran.reads.catalog_limit(frontier, frontier.next_position(it.lane)).is_none()
            }
        }
    }

    /// What keeps a run from committing or being prepared at the next position of its lane, as far as the schema goes.
    pub fn judge(
        &mut self,
        env: &Environment,
        (id, it): (TransactionId, &mut Transaction),
        ran: &Ran,
    ) -> Option<Decision> {
        let frontier = &env.pending.frontier;
        let (state, at) = (&frontier.changes, frontier.next_position(it.lane));
        let Some(change) = ran.schema_change else {
            self.waiting.remove(&id);
            let limit = ran.reads.catalog_limit(frontier, at)?;
            it.limit = None;
            return Some(Decision::Wait(Blocker::CatalogFence(limit.writer, limit.through.tick)));
        };
        if let Some(lost) = self.ungathered().filter(|_| change.is_fenced) {
            return Some(Decision::End(Outcome::Refused(Refusal::SitesAway(vec![lost]))));
        }
        // A lone site with one lane has read nothing above this position, and adopts the change in the same entry.
        let (placement, site) = (self.context.placement(), self.context.site);
        let is_alone = placement.site_count() == 1 && state.voters(placement) == [site] && !frontier.has_late_lane();
        let keys: Option<Arc<[_]>> = (change.is_fenced && !is_alone).then(|| ran.catalog_keys().collect());
        if self.waiting.insert(id, (change, keys.clone())).is_none() && keys.is_some() {
            // It must reach the farthest site twice, and its clock must then catch up with that site's.
            let farthest = placement.sites().map(|other| self.context.plan.round_trip(site, other)).max();
            let wait_max = self.context.tuning.timeouts.wait_max;
            let allowed = (3 * farthest.unwrap_or_default()).min(wait_max / 2).min(wait_max - it.time_for_fencing);
            it.time_for_fencing += allowed;
            it.extend_deadline(allowed);
        }
        self.wait_of(env, id, it.lane)
    }

    /// What keeps a transaction in the queue from being prepared at the next position of `lane`, going by its last run.
    fn wait_of(&mut self, env: &Environment, id: TransactionId, lane: Lane) -> Option<Decision> {
        let (state, at) = (&env.pending.frontier.changes, env.pending.frontier.next_position(lane));
        let (change, keys) = &self.waiting[&id];
        let start = keys.as_ref().map_or(Some(Tick(0)), |keys| {
            let (fence, start) = env.proposer.fencer.granted(&self.context, state)?;
            fence.covers(keys).then_some(start)
        });
        let floor = if change.needs_all_sites { env.proposer.adopted_everywhere_by() } else { Some(Tick(0)) };
        let Some((floor, start)) = floor.zip(start).filter(|_| env.proposer.has_free_ballot(state)) else {
            // One that lacks only some site's report must not be woken for a ballot that was free already.
            self.had_free_ballot &= env.proposer.has_free_ballot(state);
            self.had_all_sites &= floor.is_some();
            return Some(Decision::Wait(Blocker::Ballot));
        };
        #[cfg(debug_assertions)]
        let floor = if crate::Mistake::SkipSchemaBarrier.is_planted() { Default::default() } else { floor };
        #[cfg(debug_assertions)]
        let start = if crate::Mistake::ChangeBeforeFenceStarts.is_planted() { Tick(0) } else { start };
        let floor = Position::end_of(floor.max(start)).max(state.last_position());
        let is_too_soon = at <= floor || at.next_prepared().is_none();
        is_too_soon.then(|| Decision::Wait(Blocker::clock(lane, floor.tick.max(at.tick).next())))
    }

    /// Prepares the writes of a run that has passed both rules, and returns its position. `held` is all that it keeps others from.
    pub fn prepare(
        &mut self,
        env: &mut Environment,
        it: &Transaction,
        covered: Covered,
        mut rows: Update,
        held: Vec<Span>,
    ) -> Position {
        (self.timeout_at, self.has_prepared) = (it.has_timeout.then_some(it.deadline), true);
        let timeout_at = self.timeout_at.map(|at| env.time + at.since(env.now));
        rows.position = covered.position().next_prepared().expect("it has been judged");
        let count = rows.writes.partition_point(|write| Fragment::of(&write.key).is_catalog());
        let placement = self.context.placement();
        let change = SchemaChange {
            number: env.pending.frontier.changes.adopted.next(),
            origin: self.context.site,
            catalog: Update::whole(rows.position, rows.writes.drain(..count).collect()),
            voters: env.pending.frontier.changes.voters(placement),
            rows: rows.part_in(|fragment| !self.context.holders_of_rows(fragment).is_empty()),
            decree: None,
        };
        let (position, change) = (rows.position, Arc::new(change));
        env.pending.prepare(self.trust.attest(change.clone(), Claim::Proposed), rows, held, timeout_at);
        // A site that is the only voter decides by its log alone, so nothing runs between the change and its adoption.
        if env.pending.frontier.changes.voters(self.context.placement()) == [self.context.site] {
            env.pending.adopt_schema(self.trust.attest(change, Claim::Decided));
        }
        position
    }

    /// The refusal for each transaction that needs more sites than are within reach.
    pub fn hopeless(&self, env: &Environment) -> Vec<(TransactionId, Refusal)> {
        if self.waiting.is_empty() {
            return Vec::new();
        }
        let placement = self.context.placement();
        let away: Vec<SiteId> = placement.sites().filter(|&site| env.contacts.is_silent(env.now, site)).collect();
        let voters = env.pending.frontier.changes.voters(placement);
        let present = voters.iter().filter(|&&site| placement.has_site(site) && !away.contains(&site));
        let has_majority = present.count() > voters.len() / 2;
        let lacks_holder = holders(&self.context).any(|site| away.contains(&site));
        let refused = self.waiting.iter().filter(|(_, (it, keys))| {
            !has_majority || it.needs_all_sites && !away.is_empty() || keys.is_some() && lacks_holder
        });
        refused.map(|(&id, _)| (id, Refusal::SitesAway(away.clone()))).collect()
    }

    /// A site that has been removed, while its rows have yet to be gathered. It was not fenced, and some of them may be from later
    /// positions than this site has reached.
    fn ungathered(&self) -> Option<SiteId> {
        let unsettled = self.context.change.as_ref().filter(|_| self.context.stage() != Stage::Settled);
        let spec = unsettled.map_or(self.context.placement().spec(), |(change, _)| &change.old.placement);
        spec.loss.as_ref().filter(|loss| loss.ends.is_none()).map(|loss| loss.site)
    }
}
