//! The transactions that want to change the schema: what each must wait for before it is prepared, and when that is hopeless.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_base::{Fragment, Position, SiteId, Span};
use tidemark_wire::schema::{ChangeNumber, SchemaChange};
use tidemark_wire::stream::Update;

use super::proposer::Demand;
use super::trust::{Claim, Trust};
use crate::Refusal;
use crate::context::Context;
use crate::leader::environment::{Decision, Environment};
use crate::leader::transaction::Transaction;
use crate::leader::waiting::{Blocker, TransactionId};
use crate::rules::Covered;
use crate::run::ChangesSchema;

pub(in crate::leader) struct SchemaQueue {
    context: Arc<Context>,
    trust: Trust,
    /// With what the last run of each needed.
    waiting: BTreeMap<TransactionId, ChangesSchema>,
    /// As they were at the last [`Self::review`].
    adopted: ChangeNumber,
    had_free_ballot: bool,
    had_all_sites: bool,
}

/// What has happened since the last review.
pub(in crate::leader) struct News {
    pub adopted: Vec<Arc<SchemaChange>>,
    /// Whether a transaction that waits for [`Blocker::Ballot`] might now go on.
    pub may_go_on: bool,
}

impl SchemaQueue {
    pub fn new(context: Arc<Context>, adopted: ChangeNumber) -> Self {
        let (trust, waiting) = (Trust::new(context.clone()), BTreeMap::new());
        Self { context, trust, waiting, adopted, had_free_ballot: false, had_all_sites: false }
    }

    pub fn adopted(&self) -> ChangeNumber {
        self.adopted
    }

    pub fn demand(&self) -> Demand {
        let needs = |all_sites| self.waiting.values().any(|it| it.needs_all_sites == all_sites);
        Demand { majority: needs(false), all_sites: needs(true) }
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
        let may_go_on =
            !adopted.is_empty() || (has_free_ballot, has_all_sites) > (self.had_free_ballot, self.had_all_sites);
        (self.had_free_ballot, self.had_all_sites) = (has_free_ballot, has_all_sites);
        News { adopted, may_go_on }
    }

    /// What the transaction must wait for, if that is known without another run.
    pub fn known_wait(&mut self, env: &Environment, id: TransactionId) -> Option<Decision> {
        let ran = self.waiting.get(&id)?;
        let state = &env.pending.frontier.changes;
        // Under another schema it may do something else, or fail.
        let must_wait = ran.ran_under == state.adopted && !env.proposer.has_free_ballot(state);
        self.had_free_ballot &= !must_wait;
        must_wait.then_some(Decision::Wait(Blocker::Ballot))
    }

    /// What keeps a run from being prepared at the next position of its lane, as far as the schema goes.
    pub fn judge(
        &mut self,
        env: &Environment,
        (id, it): (TransactionId, &Transaction),
        ran: Option<ChangesSchema>,
    ) -> Option<Decision> {
        let Some(ran) = ran else {
            self.waiting.remove(&id);
            return None;
        };
        self.waiting.insert(id, ran);
        let (state, at) = (&env.pending.frontier.changes, env.pending.frontier.next_position(it.lane));
        let floor = if ran.needs_all_sites { env.proposer.adopted_everywhere_by() } else { Some(Default::default()) };
        let Some(floor) = floor.filter(|_| env.proposer.has_free_ballot(state)) else {
            // One that lacks only some site's report must not be woken for a ballot that was free already.
            self.had_free_ballot &= env.proposer.has_free_ballot(state);
            self.had_all_sites = false;
            return Some(Decision::Wait(Blocker::Ballot));
        };
        #[cfg(debug_assertions)]
        let floor = if crate::Mistake::SkipSchemaBarrier.is_planted() { Default::default() } else { floor };
        let floor = Position::end_of(floor).max(state.last_position());
        let is_too_soon = at <= floor || at.next_prepared().is_none();
        is_too_soon.then(|| Decision::Wait(Blocker::clock(it.lane, floor.tick.max(at.tick).next())))
    }

    /// Prepares the writes of a run that has passed both rules, and returns its position. `held` is all that it keeps others from.
    pub fn prepare(&self, env: &mut Environment, covered: Covered, mut rows: Update, held: Vec<Span>) -> Position {
        rows.position = covered.position().next_prepared().expect("it has been judged");
        let count = rows.writes.partition_point(|write| Fragment::of(&write.key).is_catalog());
        let placement = self.context.placement();
        let change = SchemaChange {
            number: env.pending.frontier.changes.adopted.next(),
            origin: self.context.site,
            catalog: Update::whole(rows.position, rows.writes.drain(..count).collect()),
            voters: placement
                .sites()
                .filter(|&site| !placement.is_joining(site) && !placement.is_retired(site))
                .collect(),
            rows: rows.part_in(|fragment| !self.context.holders_of_rows(fragment).is_empty()),
        };
        let (position, change) = (rows.position, Arc::new(change));
        env.pending.prepare(self.trust.attest(change.clone(), Claim::Proposed), rows, held);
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
        let refused = self.waiting.iter().filter(|(_, it)| !has_majority || it.needs_all_sites && !away.is_empty());
        refused.map(|(&id, _)| (id, Refusal::SitesAway(away.clone()))).collect()
    }
}
