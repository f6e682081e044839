//! Decides what a transaction in the late lane must wait for. Usually that is nothing.
//!
//! It needs a fence if it changes a summary that holders rely on, or writes early rows. It needs a turn if it reads more
//! of another site's late rows than their summary.

use std::sync::Arc;

use smallvec::SmallVec;
use tidemark_base::{Fragment, Lane, Position, Span, TableId};
use tidemark_wire::promises::Sites;

use super::fences::LateFences;
use super::needs::LateNeeds;
use super::terms::Terms;
use crate::context::Context;
use crate::leader::commit::environment::{Decision, Environment};
use crate::leader::commit::leases::Leases;
use crate::leader::commit::transaction::Transaction;
use crate::leader::commit::waiting::{Blocker, Waiting};
use crate::leader::time::lanes::phases::Phases;
use crate::leader::time::lanes::turns::{TurnWanted, Turns};
use crate::rules::Covered;
use crate::run::Ran;
use crate::site::{Frontier, Limit};

pub(in crate::leader) struct LateLane {
    context: Arc<Context>,
    pub phases: Phases,
    /// The format that its stops are placed by, and the stretch of its phases.
    timetable: Option<u8>,
    pub fences: LateFences,
    pub terms: Terms,
    pub turns: Turns,
}

impl LateLane {
    pub fn new(context: Arc<Context>) -> Self {
        let (fences, terms) = (LateFences::new(context.clone()), Terms::new(context.clone()));
        let (turns, phases) = (Turns::new(context.clone(), Lane::Late), Phases::new(&context));
        Self { fences, terms, turns, phases, timetable: None, context }
    }

    /// Says whether the stops have moved.
    pub fn follow_timetable(&mut self, frontier: &Frontier) -> bool {
        let stretch = frontier.choice.stretch();
        let before = self.timetable.replace(stretch);
        if before != Some(stretch) {
            let places = self.context.plan.places_of_stops();
            self.phases = self.phases.with_places(&self.context, &places).stretched(&self.context, stretch);
            self.fences.phases = self.phases;
            self.turns.move_stops(self.phases, places);
        }
        before.is_some_and(|before| before != stretch)
    }

    /// What it must wait for, if that is known without another run. `limit` is the copy that its last run would lack.
    pub fn known_wait(&self, it: &mut Transaction, at: Position, limit: Option<Limit>) -> Option<Decision> {
        if let Some(limit) = limit.filter(|_| it.turn == Some(at.tick)) {
            it.note_limit(limit);
            return Some(Decision::Wait(Blocker::Mark(limit.writer)));
        }
        self.fences.blocker(&it.late_claim, at).map(Decision::Wait)
    }

    /// What the run's writes need. A run that writes only early rows and reads no late ones moves to the early lane.
    pub fn needs(
        &mut self,
        env: &mut Environment,
        it: &mut Transaction,
        ran: &Ran,
        leases: &Leases,
        waiting: &mut Waiting,
    ) -> Result<LateNeeds, Decision> {
        let mut written: SmallVec<[Fragment; 4]> = ran.writes.fragments().collect();
        if !ran.ranges().is_empty() {
            written.extend(ran.ranges().iter().map(Span::fragment));
            written.sort_unstable();
            written.dedup();
        }
        let queued = it.joining().filter(|_| written.is_empty()).map_or(&[][..], |(_, keys)| keys);
        let mut whole = it.leased_whole(ran);
        // A last try may add a row under a new key. In this lane even a row that no other site holds needs a fence, and a
        // wait for that would end the lease. A standby's copy, like any report copy, has no writers for a wide fence to hold up.
        // The same goes for an early row with only lazy holders, which needs no fence with one lane either.
        let is_unfenced = |&it: &Fragment| {
            let is_early = !env.pending.frontier.own.late.contains_key(&it);
            let is_private = !it.is_schema() && self.context.users_of_rows(it).next().is_none();
            self.context
                .holding(it)
                .is_some_and(|it| it.audience.is_empty() || is_private || is_early && it.eager_peers.is_empty())
        };
        whole.extend(queued.iter().filter(|_| it.is_last_try()).map(|key| Fragment::of(key)).filter(is_unfenced));
        if !queued.is_empty() {
            written.extend(queued.iter().map(|key| Fragment::of(key)).chain(whole.iter().copied()));
            written.sort_unstable();
            written.dedup();
        }
        if matches!(&written[..], [only] if only.table == TableId::CLAIMS)
            && ran.reads.has_late_rows(&self.context, &env.pending.frontier)
        {
            self.terms.note_claims(env.now, &env.pending.frontier);
        }
        self.terms.note_writes(env.now, &written, leases, env.pending);
        let frontier = &env.pending.frontier;
        // A short run is cheaper to repeat than to take all its writes for changes of a summary that it did not know.
        if ran.memo.is_some() && written.iter().any(|&it| ran.summary_changes.within(&frontier.own, it).is_none()) {
            return Err(Decision::Again);
        }
        // A client reads at the present, so its early rows can be leased only behind a late fence. That holds up their
        // readers and the tides. Only rows that others want too come here. It is not for rows that are leaving this lane in bulk.
        // A block's last try is the exception: it must win, and few blocks get that far.
        let fences_queued = it.joining().is_some() && (self.terms.wants_late_lane(frontier) || it.is_last_try());
        let mut needs = LateNeeds::of(
            &self.context,
            &frontier.own,
            &written,
            ran,
            if fences_queued { queued } else { &[] },
            &whole,
            it.is_last_try(),
        );
        needs.fenced.add_rowless(&self.context, ran, it.is_last_try());
        if needs.writes_early
            && !needs.writes_late
            && !it.has_left_early
            && !fences_queued
            && !ran.reads.has_late_rows(&self.context, frontier)
        {
            self.fences.release(&mut it.late_claim, env.pending, waiting);
            it.lane = Lane::Early;
            return Err(Decision::Again);
        }
        Ok(needs)
    }

    /// The write rule's proof, if the run may commit.
    pub fn judge(
        &mut self,
        env: &mut Environment,
        it: &mut Transaction,
        (ran, needs): (&Ran, LateNeeds),
        waiting: &mut Waiting,
    ) -> Result<Covered, Decision> {
        let at = env.pending.frontier.next_position(Lane::Late);
        let must_grant = |peer| needs.fenced.peers.contains(&peer) || needs.ungranting.contains(&peer);
        env.check_peers(it, &env.unsuspended(needs.eager_peers.clone(), must_grant), ran.limit)?;
        // A fence must not start before the fragment's own start: its holders may no longer be able to read that far back.
        if let Some(id) = needs.ungranted {
            return Err(Decision::Wait(Blocker::Grants(id)));
        }
        let unwitnessed = env.intend(&self.context, it, Lane::Late, &needs.fenced)?;
        // Most fences are lifted before another comes. So a transaction without one of its own first just waits for that.
        // Any packet of the fence's writer wakes it, so it may meet the same fence again.
        let fence = ran.limit.and_then(|limit| Some((limit.writer, limit.fence?)));
        let has_only_fences =
            || ran.reads.limits(&self.context, &env.pending.frontier, at, Lane::Late).all(|it| it.fence.is_some());
        let is_first_fence = fence.is_some()
            && needs.fenced.is_empty()
            && (it.waited_for.is_empty() || it.first_fence == fence && it.turn.is_none() && has_only_fences());
        it.first_fence = it.first_fence.or(fence);
        let may_just_wait =
            |limit: &Limit| is_first_fence || limit.lane == Lane::Early || env.contacts.is_too_slow(limit.writer);
        self.fences.are_stops_kept = self.turns.is_alternating(env.time);
        let turn = ran.limit.filter(|limit| !may_just_wait(limit)).map(|_| {
            // A partner that stands at a later stop of this phase is no obstacle now, but may be at the turn.
            let past_stops = Position::end_of(self.phases.end_of_stops(at.tick)).max(at);
            let limits = ran.reads.limits(&self.context, &env.pending.frontier, past_stops, Lane::Late);
            // A fence is lifted within a link of its start, so any stop will do, unless others wait for this one's in turn.
            let is_partner = |limit: &Limit| limit.fence.is_none() || !needs.fenced.is_empty();
            let partners: Sites = limits.filter(is_partner).map(|it| it.writer).collect();
            let from = self.fences.soonest_start(&it.late_claim, &needs, env.pending).max(at.tick).max(needs.from);
            self.turns.assign(&mut it.turn, TurnWanted { time: env.time, clock: at.tick, from, partners: &partners })
        });
        self.fences.acquire(&mut it.late_claim, &needs, turn.unwrap_or_default(), env.pending, waiting);
        if it.late_claim.has_fence() {
            needs.holders.iter().for_each(|&holder| it.note_waited_for(holder));
        }
        if let Some(limit) = ran.limit {
            it.note_limit(limit);
            let later_stop = turn.filter(|&stop| stop > at.tick);
            return Err(Decision::Wait(later_stop.map_or(Blocker::Mark(limit.writer), Blocker::LateClock)));
        }
        if let Some(blocker) = unwitnessed {
            return Err(Decision::Wait(blocker));
        }
        self.fences.cover(&it.late_claim, &needs, at, env.pending).map_err(Decision::Wait)
    }
}
