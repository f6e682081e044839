//! Decides which fences this site asks for in its early lane, and when it postpones and lifts them. All of this is policy: whether a write
//! may commit is for [`write_rule`] to say.
//!
//! A write to quiet data asks for a fence on its own rows, and lifts it when it is done. A contended fragment has a
//! *standing* fence instead, which covers all of it and is never lifted, only postponed from one tide to the next.
//! Postponing needs no answer, since it only takes back part of what was granted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use smallvec::SmallVec;
use tidemark_base::{FencePolicy, Fragment, Lane, Moment, OutagePolicy, Position, SiteId, Span, Tick};
use tidemark_wire::promises::{FenceId, FenceKind, Sites};
use tidemark_wire::stream::Notice;

use super::contention::Contention;
use crate::Status;
use crate::context::Context;
use crate::leader::commit::needs::Needs;
use crate::leader::commit::waiting::{Blocker, Waiting};
use crate::leader::contacts::Contacts;
use crate::leader::pending::Pending;
use crate::rules::{Covered, HeldFence, write_rule};
use crate::run::is_rowless_key;
use crate::site::Frontier;

pub(in crate::leader) struct Fences {
    context: Arc<Context>,
    /// The next tide.
    pub tide: Tick,
    /// Whether any fragment that is written often should have a standing fence, and not only a contended one. It is so with
    /// two lanes, where that saves each write a round trip, and costs no reader more than the turn that it mostly takes anyway.
    pub prefers_standing: bool,
    asked: BTreeMap<FenceId, Asked>,
    standing: BTreeMap<Fragment, FenceId>,
    /// The fragments whose standing fences have been needed beside a contended one's since the last tide.
    wanted: BTreeSet<Fragment>,
    /// The rows that some transaction has a fence of its own for.
    taken: BTreeMap<Bytes, FenceId>,
    contention: Contention,
    postponements: u64,
    closings: u64,
}

struct Asked {
    held: HeldFence,
    /// The earliest start at any peer.
    earliest: Position,
    is_open: bool,
}

/// One transaction's hold on fences.
#[derive(Default)]
pub(in crate::leader) struct Claim {
    own: Option<FenceId>,
    /// The fragments whose standing fences its last run relied on.
    shared: SmallVec<[Fragment; 4]>,
    is_counted: bool,
    /// Whether its transaction has waited in the queue for a row, or for a lease on one that another site has just changed,
    /// and so has collided with another.
    pub has_queued: bool,
    wrong_guesses: u8,
}

impl Claim {
    /// Whether it has asked for all that its last run needed.
    pub fn has_asked(&self) -> bool {
        self.own.is_some() || self.is_sharing()
    }

    pub fn has_own_fence(&self) -> bool {
        self.own.is_some()
    }

    /// Whether it relies on standing fences.
    pub fn is_sharing(&self) -> bool {
        !self.shared.is_empty()
    }
}

impl Fences {
    pub fn new(context: Arc<Context>, tide: Tick) -> Self {
        Self {
            contention: Contention::new(2 * context.plan.longest_trip()),
            context,
            tide,
            prefers_standing: false,
            asked: BTreeMap::new(),
            standing: BTreeMap::new(),
            wanted: BTreeSet::new(),
            taken: BTreeMap::new(),
            postponements: 0,
            closings: 0,
        }
    }

    /// Takes over from the fences of the last context, of which no transaction has any. A standing fence stays if its
    /// fragment still has the same eager peers, since asking for it again would hold up its writers for a round trip.
    pub fn inherit(&mut self, mut old: Self, pending: &mut Pending) {
        for (fragment, fence) in std::mem::take(&mut old.standing) {
            let holding = self.context.holding(fragment).filter(|holding| holding.is_writable());
            if holding.is_some_and(|holding| holding.eager_peers[..] == old.asked[&fence].held.peers[..]) {
                self.standing.insert(fragment, fence);
            } else {
                old.lift(fence, pending);
            }
        }
        assert_eq!(old.asked.len(), self.standing.len(), "only standing fences outlast their transactions");
        (self.asked, self.contention, self.wanted) = (old.asked, old.contention, old.wanted);
        (self.postponements, self.closings) = (old.postponements, old.closings);
    }

    /// Goes on behind the standing fences of earlier leaders that have not been lifted.
    pub fn take_over(&mut self, frontier: &Frontier) {
        for (fence, it) in frontier.asked.iter().flat_map(|asked| asked.granted_standing()) {
            let (spans, peers) = ([it.fragment.span()].into(), it.peers.clone());
            let held = HeldFence { spans, peers, missing: Sites::new(), start: it.start };
            self.asked.insert(fence, Asked { held, earliest: Position::MIN, is_open: false });
            self.standing.insert(it.fragment, fence);
        }
    }

    /// If the site's rank has risen, has each standing fence start with the new one. The holders' own ranks rise too, and
    /// their transactions at a tide would otherwise come after the fence's start.
    pub fn restate_standing(&mut self, pending: &mut Pending) {
        for (&fence, asked) in &mut self.asked {
            if asked.held.start.rank < pending.rank() && asked.earliest < Position::MAX {
                asked.postpone(fence, asked.held.start.tick, pending);
            }
        }
    }

    pub fn describe(&self, status: &mut Status) {
        (status.leading.fences_asked, status.leading.fences_standing) = (self.asked.len(), self.standing.len());
        status.leading.tides.fences_open = self.standing.values().filter(|fence| self.asked[fence].is_open).count();
        (status.leading.tides.postponements, status.leading.tides.fences_closed) = (self.postponements, self.closings);
    }

    /// Proof that `needs` may be written at the site's next position. They must have nothing left to wait for.
    pub fn cover(&self, claim: &Claim, needs: &Needs, pending: &Pending) -> Covered {
        let ids = claim.own.iter().chain(claim.shared.iter().map(|fragment| &self.standing[fragment]));
        let held: SmallVec<[_; 4]> = ids.map(|fence| &self.asked[fence].held).collect();
        let covered = write_rule(
            &pending.frontier.own,
            &held,
            needs.writes(&self.context),
            pending.frontier.next_position(Lane::Early),
        );
        covered.expect("a claim with nothing to wait for satisfies the write rule")
    }

    /// Whether `needs` will be written behind standing fences that every peer has granted already.
    pub fn has_granted_standing(&self, claim: &Claim, needs: &Needs) -> bool {
        let is_granted = |it| self.standing.get(it).is_some_and(|fence| self.asked[fence].held.missing.is_empty());
        claim.own.is_none() && needs.fragments.iter().all(is_granted)
    }

    /// Whether every fragment that is written gets a standing fence, and keeps it. A peer that is lost could grant no other.
    fn asks_ahead(&self, fragment: Fragment) -> bool {
        self.prefers_standing
            && self.context.plan.settings.outages == OutagePolicy::Carry
            && self.context.is_carried(fragment)
    }

    /// Gives the claim fences that suit `needs`, and says what keeps them from being used now.
    pub fn acquire(
        &mut self,
        now: Moment,
        claim: &mut Claim,
        needs: &Needs,
        contacts: &Contacts,
        pending: &mut Pending,
        waiting: &mut Waiting,
    ) -> Option<Blocker> {
        let at = pending.frontier.next_position(Lane::Early);
        claim.shared.clear();
        if needs.fragments.is_empty() {
            return None;
        }
        let policy = self.context.plan.settings.fences;
        let may_share = policy == FencePolicy::Adaptive;
        if may_share && !std::mem::replace(&mut claim.is_counted, true) {
            self.contention.note(now, &needs.keys, &needs.fragments, claim.has_queued || self.prefers_standing);
        }
        if let Some(fence) = claim.own {
            if self.asked[&fence].covers(needs) {
                return self.blocker(fence, at);
            }
            claim.wrong_guesses = claim.wrong_guesses.saturating_add(1);
            if may_share {
                self.contention.note_wrong_guess(&needs.fragments);
            }
            self.release(claim, pending, waiting);
        }
        let is_shared =
            |fragment: &Fragment| self.standing.contains_key(fragment) || self.contention.is_contended(*fragment);
        // Quiet fragments get no new standing fences: each would be lifted while the write waited for the other's.
        let is_busy = needs.fragments.iter().any(|&fragment| !self.contention.is_quiet(fragment));
        let all_stand = || needs.fragments.iter().all(|fragment| self.standing.contains_key(fragment));
        let asks_ahead = needs.fragments.iter().all(|&fragment| self.asks_ahead(fragment));
        if may_share && (asks_ahead || is_busy && needs.fragments.iter().any(is_shared) || all_stand()) {
            claim.shared.clone_from(&needs.fragments);
            if is_busy {
                self.wanted.extend(&needs.fragments);
            }
            // All are asked for before any is waited for.
            let blockers = needs.fragments.iter().filter_map(|&fragment| {
                let fence = self.standing_fence(fragment, contacts, pending);
                self.blocker(fence, at)
            });
            return blockers.max();
        }
        let spans = needs.spans(claim.wrong_guesses);
        let fence = pending.new_fence_id();
        if policy == FencePolicy::Adaptive {
            if let Some(span) = spans.iter().find(|span| self.taken.contains_key(&span.start)) {
                return Some(Blocker::Row(span.start.clone()));
            }
            let rows = spans.iter().filter(|span| !is_rowless_key(&span.start));
            self.taken.extend(rows.map(|span| (span.start.clone(), fence)));
        }
        self.ask(fence, spans.into(), needs.peers.clone(), None, pending);
        claim.own = Some(fence);
        self.blocker(fence, at)
    }

    /// What keeps the claim's own fence, if it has one, from being used now.
    pub fn own_blocker(&self, claim: &Claim, at: Position) -> Option<Blocker> {
        self.blocker(claim.own?, at)
    }

    /// The same for those of the standing fences that it relied on that still stand.
    pub fn shared_blocker(&self, claim: &Claim, at: Position) -> Option<Blocker> {
        claim.shared.iter().filter_map(|fragment| self.blocker(*self.standing.get(fragment)?, at)).max()
    }

    /// Whether the claim has a fence of its own at `peer`.
    pub fn is_at(&self, claim: &Claim, peer: SiteId) -> bool {
        claim.own.is_some_and(|fence| self.asked[&fence].held.peers.contains(&peer))
    }

    /// Whether it relies on a standing fence there.
    pub fn is_sharing_at(&self, claim: &Claim, peer: SiteId) -> bool {
        let mut fences = claim.shared.iter().filter_map(|fragment| self.standing.get(fragment));
        fences.any(|fence| self.asked[fence].held.peers.contains(&peer))
    }

    /// Only the first in a row's queue is woken. If it had been waiting for `blocker` and did not take the row, the next
    /// must have the chance.
    pub fn pass_row_on(&self, blocker: Option<Blocker>, waiting: &mut Waiting) {
        if let Some(blocker) = blocker.filter(|it| matches!(it, Blocker::Row(row) if !self.taken.contains_key(row))) {
            waiting.wake_first(blocker);
        }
    }

    pub fn note_grant(
        &mut self,
        holder: SiteId,
        fence: FenceId,
        start: Position,
        pending: &mut Pending,
        waiting: &mut Waiting,
    ) {
        let Some(asked) = self.asked.get_mut(&fence) else { return };
        asked.held.missing.retain(|peer| *peer != holder);
        (asked.held.start, asked.earliest) = (asked.held.start.max(start), asked.earliest.min(start));
        if asked.held.missing.is_empty() {
            waiting.wake(Blocker::Grants(fence));
            // A peer that is behind the others would keep its readers waiting, or even hold its clock for them, for a
            // write that cannot happen until that clock has moved.
            if asked.earliest < asked.held.start && asked.held.start > pending.frontier.next_position(Lane::Early) {
                asked.postpone(fence, asked.held.start.tick, pending);
            }
        }
    }

    /// The claim's transaction is waiting for something at `obstacle`. Were its own fence to start before that, a peer
    /// could hold its clock for the fence and so keep the obstacle from ever clearing.
    pub fn postpone_past(&mut self, claim: &Claim, obstacle: Position, pending: &mut Pending) {
        let Some(fence) = claim.own else { return };
        let asked = self.asked.get_mut(&fence).expect("a claim's fence is asked for");
        if asked.earliest.tick < obstacle.tick {
            asked.postpone(fence, pending.frontier.clock(Lane::Early), pending);
        }
    }

    /// The claim's transaction cannot run before `stop`. A peer that held its clock earlier than that for its fence
    /// could be the very site that the transaction waits for.
    pub fn postpone_to(&mut self, claim: &Claim, stop: Tick, pending: &mut Pending) {
        let Some(fence) = claim.own else { return };
        let asked = self.asked.get_mut(&fence).expect("a claim's fence is asked for");
        if asked.earliest.tick < stop {
            asked.postpone(fence, stop, pending);
        }
    }

    /// Lifts the claim's own fence. Whatever was written under it must already be recorded, so that it arrives first.
    pub fn release(&mut self, claim: &mut Claim, pending: &mut Pending, waiting: &mut Waiting) {
        let Some(asked) = claim.own.take().and_then(|fence| self.lift(fence, pending)) else { return };
        for span in asked.held.spans.iter().filter(|span| self.taken.remove(&span.start).is_some()) {
            waiting.wake_first(Blocker::Row(span.start.clone()));
        }
    }

    /// The tide has turned: postpones the standing fences to the next, and lifts those that are no longer worth it.
    pub fn turn_tide(
        &mut self,
        now: Moment,
        next: Tick,
        contacts: &Contacts,
        pending: &mut Pending,
        waiting: &mut Waiting,
    ) {
        self.tide = next;
        self.contention.fade(now);
        let is_useless = |this: &Self, fragment, asked: &Asked| {
            if this.asks_ahead(fragment) && asked.held.missing.is_empty() {
                return pending.frontier.own.late.contains_key(&fragment);
            }
            asked.held.peers.iter().any(|&peer| contacts.is_silent(now, peer))
                || pending.frontier.own.late.contains_key(&fragment)
                || asked.held.missing.is_empty()
                    && this.contention.is_quiet(fragment)
                    && !this.wanted.contains(&fragment)
        };
        let useless: Vec<_> = self.standing_where(is_useless);
        self.lift_standing(useless, pending, waiting);
        self.wanted.clear();
        self.postpone_standing(contacts, pending);
    }

    /// Postpones each standing fence that starts earlier than it should.
    pub fn postpone_standing(&mut self, contacts: &Contacts, pending: &mut Pending) {
        for (&fragment, &fence) in &self.standing {
            let asked = self.asked.get_mut(&fence).expect("a standing fence is asked for");
            let is_open = may_stay_open(contacts, fragment, &asked.held.peers);
            self.closings += u64::from(std::mem::replace(&mut asked.is_open, is_open) && !is_open);
            let until = next_use(self.tide, pending, is_open);
            if asked.earliest.min(asked.held.start).tick < until {
                self.postponements += 1;
                asked.postpone(fence, until, pending);
            }
        }
    }

    pub fn lift_standing_at(&mut self, peer: SiteId, pending: &mut Pending, waiting: &mut Waiting) {
        let there = self.standing_where(|_, _, asked| asked.held.peers.contains(&peer));
        self.lift_standing(there, pending, waiting);
    }

    pub fn lift_all_standing(&mut self, pending: &mut Pending, waiting: &mut Waiting) {
        self.lift_standing(self.standing.keys().copied().collect(), pending, waiting);
    }

    fn standing_where(&self, is_wanted: impl Fn(&Self, Fragment, &Asked) -> bool) -> Vec<Fragment> {
        let standing = self.standing.iter().filter(|(fragment, fence)| is_wanted(self, **fragment, &self.asked[fence]));
        standing.map(|(fragment, _)| *fragment).collect()
    }

    fn lift_standing(&mut self, fragments: Vec<Fragment>, pending: &mut Pending, waiting: &mut Waiting) {
        for fragment in fragments {
            let fence = self.standing.remove(&fragment).expect("it was just listed");
            self.lift(fence, pending);
            waiting.wake(Blocker::Grants(fence));
        }
    }

    fn standing_fence(&mut self, fragment: Fragment, contacts: &Contacts, pending: &mut Pending) -> FenceId {
        if let Some(&fence) = self.standing.get(&fragment) {
            return fence;
        }
        let peers: Sites = self.context.holding(fragment).expect("a site holds what it writes").eager_peers[..].into();
        let wanted = next_use(self.tide, pending, may_stay_open(contacts, fragment, &peers));
        let fence = pending.new_fence_id();
        self.ask(fence, [fragment.span()].into(), peers, Some(wanted), pending);
        self.standing.insert(fragment, fence);
        fence
    }

    /// What keeps `fence` from being used at `at`.
    fn blocker(&self, fence: FenceId, at: Position) -> Option<Blocker> {
        let asked = &self.asked[&fence];
        if !asked.held.missing.is_empty() {
            return Some(Blocker::Grants(fence));
        }
        (asked.held.start > at).then_some(Blocker::Clock(asked.held.start.tick))
    }

    /// With a tick to start from, it asks for a standing fence.
    fn ask(
        &mut self,
        fence: FenceId,
        spans: Arc<[Span]>,
        peers: Sites,
        standing_from: Option<Tick>,
        pending: &mut Pending,
    ) {
        let ask = Notice::Ask {
            fence,
            spans: spans.clone(),
            wanted: standing_from.unwrap_or_default(),
            kind: if standing_from.is_some() { FenceKind::Standing } else { FenceKind::Early },
        };
        pending.give_notice(peers.clone(), ask);
        let held = HeldFence { spans, missing: peers.clone(), peers, start: Position::MIN };
        self.asked.insert(fence, Asked { held, earliest: Position::MAX, is_open: false });
    }

    fn lift(&mut self, fence: FenceId, pending: &mut Pending) -> Option<Asked> {
        let asked = self.asked.remove(&fence)?;
        pending.give_notice(asked.held.peers.clone(), Notice::Lift(fence));
        Some(asked)
    }
}

impl Asked {
    fn covers(&self, needs: &Needs) -> bool {
        needs.peers.iter().all(|peer| self.held.peers.contains(peer))
            && needs.written().all(|keys| self.held.spans.iter().any(|span| keys.is_within(span)))
    }

    fn postpone(&mut self, fence: FenceId, until: Tick, pending: &mut Pending) {
        let start = Position::start_of(until, pending.rank());
        (self.held.start, self.earliest) = (self.held.start.max(start), self.earliest.max(start));
        #[cfg(debug_assertions)]
        let until = crate::mistake::overstate(until);
        pending.give_notice(self.held.peers.clone(), Notice::Postpone { fence, until });
    }
}

/// See [`crate::leader::contacts::interest`].
fn may_stay_open(contacts: &Contacts, fragment: Fragment, peers: &[SiteId]) -> bool {
    !peers.iter().any(|&peer| contacts.has_interest(peer, fragment))
}

/// When a standing fence should next be used.
fn next_use(tide: Tick, pending: &Pending, is_open: bool) -> Tick {
    if is_open { pending.frontier.clock(Lane::Early) } else { tide }
}
