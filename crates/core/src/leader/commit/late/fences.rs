//! The fences behind which late transactions write what the site's marks have promised not to.
//!
//! A sell-out changes a summary, so its fence starts just above the summary mark, about a link from now. Transactions that
//! change the same summary meanwhile share that fence, so a row that keeps selling out is fenced once in each link's time.
//!
//! A write to an early row gets a fence that starts at the early clock's next [stop](super::phases). Holders on a backedge
//! have no mark for such a row, so they must grant the fence. It always starts at one of this site's stops: a late clock that
//! takes turns would reach any other tick only in the next phase, and the row's readers would wait all that time. While clocks stay at their
//! stops, it takes the phase in which this site's is the later. See `journal/bookings-behind-a-fence.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_base::{Lane, Moment, Position, SiteId, Span, Tick};
use tidemark_wire::promises::{FenceId, FenceKind, Sites};
use tidemark_wire::stream::Notice;

use super::needs::LateNeeds;
use crate::LockerId;
use crate::context::Context;
use crate::leader::commit::waiting::{Blocker, Waiting};
use crate::leader::pending::Pending;
use crate::leader::time::lanes::phases::{Order, Phases};
use crate::rules::{Covered, HeldFence, write_rule};

pub(in crate::leader) struct LateFences {
    context: Arc<Context>,
    pub phases: Phases,
    /// Whether clocks are staying at their stops. A fence then holds up only the sites whose stops come after this one's.
    pub are_stops_kept: bool,
    open: BTreeMap<FenceId, Open>,
    /// Fences that a COMMIT has finished with, for the blocks that are next in line for its rows.
    handed_on: BTreeMap<LockerId, FenceId>,
}

struct Open {
    held: HeldFence,
    /// Every site that has been told of it.
    holders: Sites,
    /// How many transactions claim it. Only one does, if it covers early rows.
    users: u32,
    covers_early: bool,
    /// When it was first handed on.
    used_since: Option<Moment>,
}

/// One transaction's hold on a late fence.
#[derive(Default)]
pub(in crate::leader) struct LateClaim {
    fence: Option<FenceId>,
    wrong_guesses: u8,
    /// Whether its fences are [`FenceKind::Displaced`].
    pub is_displaced: bool,
}

impl LateClaim {
    pub fn has_fence(&self) -> bool {
        self.fence.is_some()
    }
}

impl LateFences {
    pub fn new(context: Arc<Context>) -> Self {
        Self {
            phases: Phases::new(&context),
            are_stops_kept: false,
            context,
            open: BTreeMap::new(),
            handed_on: BTreeMap::new(),
        }
    }

    pub fn len(&self) -> usize {
        self.open.len()
    }

    /// The earliest tick at which a fence for `needs` could start, if it needs one.
    pub fn soonest_start(&self, claim: &LateClaim, needs: &LateNeeds, pending: &Pending) -> Tick {
        if needs.fenced.is_empty() {
            return Tick(0);
        }
        let own = claim.fence.map(|fence| &self.open[&fence]).filter(|open| open.users == 1 && open.covers(needs));
        own.map_or_else(|| self.above_marks(needs, pending), |open| open.held.start.tick)
    }

    /// Gives the claim a fence that covers `needs`, and does not start before `from`. A transaction that has a turn passes
    /// its stop for that: if its fence started sooner, another site could be waiting for it at an earlier stop.
    pub fn acquire(
        &mut self,
        claim: &mut LateClaim,
        needs: &LateNeeds,
        from: Tick,
        pending: &mut Pending,
        waiting: &mut Waiting,
    ) {
        if let Some(fence) = claim.fence {
            let open = &self.open[&fence];
            let is_fit = !needs.fenced.is_empty() && open.covers(needs);
            if is_fit && open.held.start.tick >= from {
                return;
            }
            if is_fit && open.users == 1 {
                return self.postpone(fence, from, pending, waiting);
            }
            claim.wrong_guesses = claim.wrong_guesses.saturating_add(u8::from(!is_fit));
            self.release(claim, pending, waiting);
        }
        if needs.fenced.is_empty() {
            return;
        }
        let start = self.above_marks(needs, pending).max(from);
        let is_shareable = |open: &Open| !open.covers_early && (from..=start).contains(&open.held.start.tick);
        let shared = self.open.iter_mut().find(|(_, open)| is_shareable(open) && open.covers(needs));
        claim.fence = Some(match shared {
            Some((&fence, open)) => {
                open.users += 1;
                fence
            }
            None => self.announce(claim, start, needs, pending),
        });
    }

    /// What keeps the claim's fence, if it has one, from being used at `at`.
    pub fn blocker(&self, claim: &LateClaim, at: Position) -> Option<Blocker> {
        let (fence, held) = claim.fence.map(|fence| (fence, &self.open[&fence].held))?;
        if !held.missing.is_empty() {
            return Some(Blocker::Grants(fence));
        }
        (held.start > at).then_some(Blocker::LateClock(held.start.tick))
    }

    /// Proof that `needs` may be written at `at`, or else what to wait for.
    pub fn cover(
        &self,
        claim: &LateClaim,
        needs: &LateNeeds,
        at: Position,
        pending: &Pending,
    ) -> Result<Covered, Blocker> {
        let too_soon = (at.tick < needs.from).then_some(Blocker::LateClock(needs.from));
        if let Some(blocker) = self.blocker(claim, at).or(too_soon) {
            return Err(blocker);
        }
        let held = claim.fence.map(|fence| &self.open[&fence].held);
        let covered = write_rule(&pending.frontier.own, held.as_slice(), needs.fenced.writes(&self.context), at);
        Ok(covered.expect("a claim with nothing to wait for satisfies the write rule"))
    }

    /// Whether `peer` has been asked for the claim's fence.
    pub fn is_at(&self, claim: &LateClaim, peer: SiteId) -> bool {
        claim.fence.is_some_and(|fence| self.open[&fence].held.peers.contains(&peer))
    }

    pub fn note_grant(
        &mut self,
        holder: SiteId,
        fence: FenceId,
        start: Position,
        pending: &mut Pending,
        waiting: &mut Waiting,
    ) {
        let Some(open) = self.open.get_mut(&fence) else { return };
        open.held.missing.retain(|peer| *peer != holder);
        // The other holders need not stop reading before it can be used.
        if start > open.held.start {
            self.postpone(fence, self.phases.stop_for(start.tick, Order::Either, 1), pending, waiting);
        }
    }

    /// Keeps the claim's fence on early rows for `next`, unless it has held up their readers for long enough. A new fence
    /// would start only a lead from now, and the queue would move by one block in that time.
    pub fn hand_on(&mut self, now: Moment, claim: &mut LateClaim, next: LockerId) {
        let Some(open) = claim.fence.and_then(|fence| self.open.get_mut(&fence)).filter(|open| open.covers_early)
        else {
            return;
        };
        let is_spent = now.since(*open.used_since.get_or_insert(now)) > self.context.tuning.leases.lease_hold_max;
        if !is_spent && !self.handed_on.contains_key(&next) {
            self.handed_on.extend(claim.fence.take().map(|fence| (next, fence)));
        }
    }

    /// Gives `locker` the fence that was kept for it, if any was.
    pub fn take_over(&mut self, locker: LockerId, claim: &mut LateClaim) {
        claim.fence = claim.fence.or_else(|| self.handed_on.remove(&locker));
    }

    /// Lifts the fences that were kept for blocks which have not taken them.
    pub fn release_unclaimed(&mut self, pending: &mut Pending, waiting: &mut Waiting) {
        while let Some((_, fence)) = self.handed_on.pop_first() {
            self.release(&mut LateClaim { fence: Some(fence), ..LateClaim::default() }, pending, waiting);
        }
    }

    /// Lifts the claim's fence if nobody else needs it. What was written behind it must already be recorded.
    pub fn release(&mut self, claim: &mut LateClaim, pending: &mut Pending, waiting: &mut Waiting) {
        let Some(fence) = claim.fence.take() else { return };
        let open = self.open.get_mut(&fence).expect("a claim's fence is open");
        open.users -= 1;
        if open.users == 0 {
            pending.give_notice(std::mem::take(&mut open.holders), Notice::Lift(fence));
            self.open.remove(&fence);
            waiting.wake(Blocker::LateLift(self.context.site));
        }
    }

    /// The first tick at which a new fence for `needs` may start.
    fn above_marks(&self, needs: &LateNeeds, pending: &Pending) -> Tick {
        let frontier = &pending.frontier;
        if needs.writes_early {
            // Not the stop just after the early clock's own: the holders' early clocks are about to leave that phase.
            let next_phase = frontier.clock(Lane::Early) + self.phases.length() / 2;
            let order = if self.are_stops_kept { self.phases.order_with_later_stop() } else { Order::Either };
            self.phases.stop_for(needs.from.max(next_phase), order, 1)
        } else {
            needs.from.max(frontier.own.marks.summary.next())
        }
    }

    fn announce(&mut self, claim: &LateClaim, start: Tick, needs: &LateNeeds, pending: &mut Pending) -> FenceId {
        let (spans, is_displaced): (Arc<[Span]>, _) =
            (needs.fenced.spans(claim.wrong_guesses).into(), claim.is_displaced);
        let (fence, peers) = (pending.new_fence_id(), needs.fenced.peers.clone());
        let others = needs.holders.iter().copied().filter(|holder| !peers.contains(holder)).collect();
        pending.give_notice(others, Notice::Announce { fence, spans: spans.clone(), start, is_displaced });
        if !peers.is_empty() {
            let kind = if is_displaced { FenceKind::Displaced } else { FenceKind::Late };
            let ask = Notice::Ask { fence, spans: spans.clone(), wanted: start, kind };
            pending.give_notice(peers.clone(), ask);
        }
        let start = Position::start_of(start, self.context.rank());
        let held = HeldFence { spans, missing: peers.clone(), peers, start };
        self.open.insert(
            fence,
            Open { held, holders: needs.holders.clone(), users: 1, covers_early: needs.writes_early, used_since: None },
        );
        fence
    }

    fn postpone(&mut self, fence: FenceId, until: Tick, pending: &mut Pending, waiting: &mut Waiting) {
        let open = self.open.get_mut(&fence).expect("only an open fence is postponed");
        open.held.start = Position::start_of(until, self.context.rank());
        pending.give_notice(open.holders.clone(), Notice::Postpone { fence, until });
        waiting.wake(Blocker::LateLift(self.context.site));
    }
}

impl Open {
    fn covers(&self, needs: &LateNeeds) -> bool {
        (self.covers_early || !needs.writes_early)
            && needs.fenced.written().all(|keys| self.held.covers(keys, &needs.fenced.peers))
    }
}
