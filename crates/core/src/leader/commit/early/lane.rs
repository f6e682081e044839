//! Decides what a transaction in the early lane, which may be the site's only one, must wait for.
//!
//! Its writes need a fence at every eager peer, and its reads need complete copies. One that has its fences waits only for
//! sites lower in the order, so nothing deadlocks. With two lanes the early clock follows no other, so a transaction takes a
//! [turn](super::late::turns) to read other sites' rows.

use std::sync::Arc;

use tidemark_base::{Lane, Position, Tick};
use tidemark_wire::promises::{FenceKind, Sites};

use super::fences::Fences;
use super::tide_demand::TideDemand;
use crate::context::Context;
use crate::leader::commit::environment::{Decision, Environment};
use crate::leader::commit::needs::Needs;
use crate::leader::commit::transaction::Transaction;
use crate::leader::commit::waiting::{Blocker, Waiting};
use crate::leader::time::lanes::turns::{TurnWanted, Turns};
use crate::rules::Covered;
use crate::run::{Ran, Reads};
use crate::site::{Frontier, Limit};

pub(in crate::leader) struct EarlyLane {
    context: Arc<Context>,
    pub fences: Fences,
    pub tide_demand: TideDemand,
    pub turns: Turns,
}

impl EarlyLane {
    pub fn new(context: Arc<Context>, tide: Tick) -> Self {
        let (fences, turns) = (Fences::new(context.clone(), tide), Turns::new(context.clone(), Lane::Early));
        Self { fences, tide_demand: TideDemand::default(), turns, context }
    }

    /// What it must wait for, if that is known without another run. `limit` is the copy that its last run would lack.
    pub fn known_wait(
        &mut self,
        env: &mut Environment,
        it: &mut Transaction,
        limit: Option<Limit>,
        is_long: bool,
        waiting: &mut Waiting,
    ) -> Option<Decision> {
        // What it writes may have moved while it waited.
        if writes_late(&env.pending.frontier, it) {
            return Some(self.move_to_late(env, it, waiting));
        }
        let at = env.pending.frontier.next_position(Lane::Early);
        // A long run gets the site to itself only now and then. Between tides that would be wasted, every time.
        let shared = || self.fences.shared_blocker(&it.claim, at).filter(|_| is_long);
        if let Some(blocker) = self.fences.own_blocker(&it.claim, at).or_else(shared) {
            return Some(Decision::Wait(blocker));
        }
        let limit = limit.filter(|&limit| !limit.is_late_mark() || !env.pending.frontier.has_late_lane())?;
        let has_nothing_to_ask = it.claim.has_asked() || it.peers.is_empty() || self.must_give_way(limit);
        has_nothing_to_ask.then(|| self.wait_for_copy(env, it, (limit, None), waiting))
    }

    /// The write rule's proof, if the run may commit. A run that touches late rows moves to the late lane.
    pub fn judge(
        &mut self,
        env: &mut Environment,
        it: &mut Transaction,
        ran: &Ran,
        waiting: &mut Waiting,
    ) -> Result<Covered, Decision> {
        let ranges = ran.ranges();
        let (queued, whole) = match it.joining() {
            Some((_, keys)) if ran.writes.is_empty() && ranges.is_empty() => {
                (keys, Vec::from_iter(it.leased_whole(ran).into_iter().map(|fragment| fragment.span())))
            }
            _ => (&[][..], Vec::new()),
        };
        let (keys, ranges) = (|| ran.writes.keys().chain(queued), if whole.is_empty() { ranges } else { &whole });
        let mut needs = Needs::of(&self.context, keys(), ranges);
        needs.add_rowless(&self.context, ran, it.is_last_try());
        if env.pending.frontier.own.panel.is_some() {
            needs.add_carried(&self.context, keys(), ranges);
        }
        // With one client at each site, a group's row has no queue anywhere, and yet is wanted by all.
        let (newest, clock) = (ran.newest_seen, env.pending.frontier.clock(Lane::Early));
        let is_just_changed =
            newest.rank != self.context.rank() && clock.since(newest.tick) < self.context.tuning.leases.contended_for;
        it.claim.has_queued |= is_just_changed && it.joining().is_some();
        it.early_writes.clone_from(&needs.all_fragments);
        let frontier = &env.pending.frontier;
        let reads_late = || frontier.has_late_lane() && ran.reads.has_late_rows(&self.context, frontier);
        // The late lane has started while it waited, and only that gives leases now.
        let needs_lease = it.joining().is_some() && it.is_last_try() && frontier.has_late_lane();
        if writes_late(frontier, it) || ran.limit.is_some() && reads_late() || needs_lease {
            return Err(self.move_to_late(env, it, waiting));
        }
        if !std::mem::replace(&mut it.has_shown_interest, true) || ran.limit.is_some() {
            ran.reads.fragments().for_each(|fragment| env.contacts.note_read(env.now, fragment));
        }
        let peers = env.unsuspended(needs.peers.clone(), |_| !self.fences.has_granted_standing(&it.claim, &needs));
        env.check_peers(it, &peers, ran.limit)?;
        if let Some(limit) = ran.limit.filter(|&limit| self.must_give_way(limit)) {
            return Err(self.wait_for_copy(env, it, (limit, Some(&ran.reads)), waiting));
        }
        let unwitnessed = env.intend(&self.context, it, Lane::Early, &needs)?;
        let unfenced = self.fences.acquire(env.now, &mut it.claim, &needs, env.contacts, env.pending, waiting);
        if let Some(blocker) = unfenced.or(unwitnessed) {
            return Err(Decision::Wait(blocker));
        }
        let covered = self.fences.cover(&it.claim, &needs, env.pending);
        ran.limit.map_or(Ok(covered), |limit| Err(self.wait_for_copy(env, it, (limit, Some(&ran.reads)), waiting)))
    }

    fn move_to_late(&mut self, env: &mut Environment, it: &mut Transaction, waiting: &mut Waiting) -> Decision {
        self.fences.release(&mut it.claim, env.pending, waiting);
        (it.lane, it.has_left_early, it.claim, it.last_run) =
            (Lane::Late, true, Default::default(), Default::default());
        Decision::Again
    }

    /// `reads` are those that met `limit`, unless they are those of the transaction's last run.
    fn wait_for_copy(
        &mut self,
        env: &mut Environment,
        it: &mut Transaction,
        (limit, reads): (Limit, Option<&Reads>),
        waiting: &mut Waiting,
    ) -> Decision {
        // A late fence stays until the present reaches it, and a tide that was held for it would hold up the present in turn.
        // So the transaction goes behind it in the late lane. Its own fence there displaces nobody, or one such fence on a hot
        // row would keep all of that row's writers in the late lane for ever.
        let kind =
            limit.fence.and_then(|fence| env.pending.frontier.promises(limit.writer).fence(fence)).map(|it| it.kind);
        if kind == Some(FenceKind::Late) && env.pending.frontier.has_late_lane() {
            it.late_claim.is_displaced = true;
            return self.move_to_late(env, it, waiting);
        }
        if self.must_give_way(limit) {
            self.fences.release(&mut it.claim, env.pending, waiting);
        }
        self.fences.postpone_past(&it.claim, limit.through, env.pending);
        if limit.fence.is_none() {
            // The clock is ahead of a mark, whose site may be holding its own clock for this transaction's fence.
            self.fences.postpone_to(&it.claim, env.pending.frontier.clock(Lane::Early), env.pending);
        } else {
            // However long it waits, the fence's writer must go on hearing that someone is waiting.
            env.contacts.note_read(env.now, limit.fragment);
            let is_standing = kind == Some(FenceKind::Standing);
            self.tide_demand.note_fenced(&self.context.tuning, env.now.since(it.arrived), is_standing);
        }
        let turn = self.take_turn(env, it, (limit, reads), kind);
        it.note_limit(limit);
        Decision::Wait(match limit.fence {
            _ if let Some(stop) = turn.filter(|&stop| stop > env.pending.frontier.clock(Lane::Early)) => {
                Blocker::Clock(stop)
            }
            None => Blocker::Mark(limit.writer),
            Some(_) if limit.lane == Lane::Late => Blocker::LateLift(limit.writer),
            Some(fence) => Blocker::Lift(limit.writer, fence),
        })
    }

    /// The stop at which the clock will wait for the transaction, if it should. `kind` is that of the fence in its way.
    fn take_turn(
        &mut self,
        env: &mut Environment,
        it: &mut Transaction,
        (limit, reads): (Limit, Option<&Reads>),
        kind: Option<FenceKind>,
    ) -> Option<Tick> {
        let (time, frontier) = (env.time + env.clocks.lead.current(), &env.pending.frontier);
        // Most fences on single rows are lifted before another comes, and the clock need not stand for that. But other clocks
        // may stand for a transaction's own fence, and only a turn moves that fence past what it is waiting for.
        let is_first = it.waited_for.is_empty() && !it.claim.has_own_fence();
        let is_passing = kind == Some(FenceKind::Early) && (is_first || limit.fragment.is_schema());
        // A clock that stood for a copy so far behind would only spread that copy's trouble to this site's holders.
        let is_too_far = time.since(limit.through.tick) > self.context.tuning.clocks.hold_max
            && it.early_turn < Some(frontier.clock(Lane::Early));
        if env.clocks.alternating.is_none() || self.must_give_way(limit) || is_passing || is_too_far {
            self.turns.leave(&mut it.early_turn);
            return None;
        }
        let limits = reads.unwrap_or(&it.last_run.reads).limits(&self.context, frontier, Position::MAX, Lane::Early);
        let (partners, clock): (Sites, _) = (limits.map(|it| it.writer).collect(), frontier.clock(Lane::Early));
        let stop = self.turns.assign(&mut it.early_turn, TurnWanted { time, clock, from: clock, partners: &partners });
        self.fences.postpone_to(&it.claim, stop, env.pending);
        Some(stop)
    }

    /// An early transaction that holds a fence may wait only for early fences of sites lower in the order. Any other is a
    /// late fence, whose owner may in turn be waiting for this one's.
    fn must_give_way(&self, limit: Limit) -> bool {
        limit.fence.is_some() && (self.context.is_below(limit.writer) || limit.lane == Lane::Late)
    }
}

fn writes_late(frontier: &Frontier, it: &Transaction) -> bool {
    it.early_writes.iter().any(|fragment| frontier.own.late.contains_key(fragment))
}
