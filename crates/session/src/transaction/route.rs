//! Finds out whether a transaction belongs at another site, which owns the rows that it writes, and how much of it can run here.
//!
//! Nothing tells in advance whose rows a statement writes. So a transaction starts out as any other, and is **sent away** when a run
//! stops at another owner's rows. A connection that has lately had that happen **scouts** first, with a run on its own node.
//!
//! A block that is away is **rehearsed** on this site's copy, and only its COMMIT goes to the owner, which checks every answer
//! as any leader does. A statement goes there too, with all those before it and without effect, if the copy lacks its rows or
//! cannot vouch for its answer. So a rehearsal that is wrong costs a `40001`, and never decides what is written.

use std::time::Duration;

use tidemark_base::{Access, Format, Fragment, Mode, OwnerId, Position, SiteId, Stop, Workload};
use tidemark_core::{CopiesRead, Freshness, ReadRequest, Refusal, Snapshot, Step};
use tidemark_executor::{End, Report, RequestId, rights_of};
use tidemark_sql::Error;
use tidemark_sql::setting::{WRITE_OWNERS, changed};

use super::local::LocalResult;
use super::{DroppedCalls, Ending, Receipt, Transaction};
use crate::forwarding::Memory;
use crate::job::{Attempt, INLINE_BYTES_MAX, Progress, done};

/// A rehearsal waits this long for a copy, or for a round trip if that is longer. Then the owner is the quicker way.
const COPY_WAIT_MAX: Duration = Duration::from_millis(200);
/// How many times one run of the calls may go to another site. It returns to one only while each just names another for its first
/// write, as when the rows that choose the owner keep changing.
const VISITS_MAX: usize = 8;

#[derive(Default)]
pub struct Route {
    pub(super) away: Option<Away>,
    /// The sites that have been tried for the unanswered calls.
    visited: Vec<SiteId>,
    /// Whether one of those runs has needed more than another site for its first write. No site is then worth a second try.
    is_split: bool,
    /// The rows that those runs have lacked. The site at which it belongs holds them all.
    lacked: Vec<Fragment>,
    /// Whether one of them has come to a write, which tells whose it is.
    has_come_to_write: bool,
    has_scouted: bool,
    /// Its own site's present when the unanswered calls were last run or sent. Their locks count from there. From format 13 on.
    pub(super) ran_after: Option<Position>,
    /// What its connection and its node knew when it began. There is none if the site forwards nothing.
    pub memory: Option<Box<Memory>>,
}

#[derive(Clone, Copy)]
pub(super) struct Away {
    pub site: SiteId,
    /// The owner for whose rows it went there.
    pub owner: Option<OwnerId>,
    /// The rows for which it left its own site, if it only had to read those, and has written none since.
    pub only_to_read: Option<Fragment>,
    /// Whether its client has had an answer since. It can then go nowhere else.
    pub is_bound: bool,
    /// Whether its snapshot is kept at or after a run at that site, and so has all that was answered there when it began.
    has_seen_present: bool,
    is_rehearsed: bool,
}

impl Away {
    fn is_guess(self) -> bool {
        self.only_to_read.is_some()
    }

    fn to(site: SiteId) -> Self {
        Self { site, owner: None, only_to_read: None, is_bound: false, has_seen_present: false, is_rehearsed: false }
    }
}

impl Route {
    pub fn site(&self) -> Option<SiteId> {
        self.away.map(|away| away.site)
    }

    /// Whether it is away, or its unanswered calls have been.
    pub(super) fn has_left(&self) -> bool {
        self.away.is_some() || !self.visited.is_empty()
    }

    /// For the next calls of a transaction that has had answers, or for a copy of it.
    pub(super) fn going_on(&self) -> Self {
        let away = self.away.map(|away| Away { is_bound: true, ..away });
        Self { away, memory: self.memory.clone(), ..Self::default() }
    }
}

impl Transaction {
    /// As [`Self::run_locally`], but [`LocalResult::NeedsLeader`] means the owner's if the transaction is away by then.
    pub(super) fn run_or_route(
        &mut self,
        ending: Ending,
        has_caught_up: bool,
        attempt: &Attempt,
    ) -> Progress<LocalResult> {
        if self.route.memory.is_none() {
            return self.run_locally(ending, has_caught_up, attempt);
        }
        self.route.ran_after = (attempt.view.format() >= Format::THIRTEEN).then(|| attempt.view.position());
        loop {
            let is_block = self.interactive.is_some();
            if is_block && self.route.away.is_some_and(|away| !away.is_rehearsed || ending == Ending::Commit) {
                return Progress::Done(self.with_usual_draws(attempt));
            }
            self.demands.rehearses_for = self.route.site();
            let mut progress = self.run_locally(ending, has_caught_up, attempt);
            if let Progress::Done(LocalResult::Ran { receipt, copies_read, .. }) = &progress {
                match self.must_see_forwarded_write(receipt, copies_read, attempt) {
                    Progress::Done(true) => continue,
                    Progress::Done(false) => {}
                    Progress::Wait(refusal, awaited) => progress = Progress::Wait(refusal, awaited),
                    Progress::MoveTo(pool) => return Progress::MoveTo(pool),
                    Progress::Refused(refusal) => return Progress::Refused(refusal),
                }
            }
            match &mut progress {
                Progress::Done(LocalResult::NeedsLeader) if !is_block => return Progress::Done(self.scout(attempt)),
                Progress::Done(LocalResult::Ran { report, is_fruitless_write, .. }) if self.route.away.is_some() => {
                    let is_fruitless_write = std::mem::take(is_fruitless_write);
                    let needs_owner = self.needs_owner(report, is_fruitless_write);
                    return if needs_owner { Progress::Done(LocalResult::NeedsLeader) } else { progress };
                }
                // An owner that it only reads at would answer by its own ids, and show it what has changed since the first try.
                Progress::Done(LocalResult::StoppedUnlessRepeat(Stop::NotHeld(_)))
                    if self.interactive.is_some() && self.route.away.is_none() && self.has_used_id(attempt) =>
                {
                    return progress;
                }
                Progress::Done(LocalResult::Stopped(stop) | LocalResult::StoppedUnlessRepeat(stop))
                | Progress::Refused(Refusal::Stopped(stop @ (Stop::NotHeld(_) | Stop::NotOwned(_)))) => {
                    if let Some(away) = &mut self.route.away {
                        away.is_rehearsed = false;
                    } else if !self.follow_from_here(stop, attempt) {
                        return progress;
                    }
                }
                Progress::Wait(..) if let Some(away) = self.route.away.filter(|_| is_block) => {
                    let patience = self.location.plan.round_trip(self.location.site, away.site).max(COPY_WAIT_MAX);
                    let is_patient = attempt.now.since(attempt.time_limit.began) < patience;
                    return if is_patient { progress } else { Progress::Done(LocalResult::NeedsLeader) };
                }
                _ => return progress,
            }
        }
    }

    /// Whether this node has seen its request id used at this site. One that has seen a later change of placement has.
    fn has_used_id(&self, attempt: &Attempt) -> bool {
        let Some(name) = self.request_id.clone() else { return false };
        let (id, identity) =
            (RequestId::new(name, &[], &[], 0, &DroppedCalls::default()), self.program.identity.as_deref());
        let newest = ReadRequest { freshness: Freshness::default(), previous: Position::MIN, ..self.demands.read };
        let found = attempt.view.read(attempt.now, newest, attempt.budget, &mut |access| id.is_used(identity, access));
        matches!(found, tidemark_core::Attempt::Answered(answer) if answer.value)
    }

    /// As [`Self::follow`], for a run on this node. An ORM fetches a row before it saves it, so a block that may yet write goes after
    /// rows that are not held here.
    fn follow_from_here(&mut self, stop: &Stop, attempt: &Attempt) -> bool {
        let Stop::NotHeld(rows) = *stop else { return self.follow(stop, false) };
        let is_lacking = self.interactive.is_some() && self.holding_mode(rows).is_none();
        is_lacking && self.may_go_on_to_write(attempt) && self.follow(stop, false)
    }

    /// A run, here or where it is away, has come to this `stop`. Returns whether there is another site to try, and sets out for it.
    ///
    /// `is_first_write` is that of a leader's [`Misplacement`](tidemark_executor::Misplacement).
    pub(super) fn follow(&mut self, stop: &Stop, is_first_write: bool) -> bool {
        let (away, here) = (self.route.away, self.location.site);
        let (fragment, only_to_read) = match *stop {
            Stop::NotOwned(fragment) => (fragment, None),
            Stop::NotHeld(fragment) if away.is_none_or(Away::is_guess) => {
                (fragment, away.and_then(|away| away.only_to_read).or(Some(fragment)))
            }
            _ => return false,
        };
        if away.is_some_and(|away| away.is_bound) || !self.may_be_forwarded() {
            return false;
        }
        let is_ours = fragment.is_users() && self.location.plan.placement.writers(fragment.owner).contains(&here);
        let (route, plan) = (&mut self.route, &self.location.plan);
        route.is_split |= !is_first_write && !route.visited.is_empty();
        route.has_come_to_write |= only_to_read.is_none();
        route.lacked.extend(only_to_read.map(|_| fragment));
        let may_visit = |site: &SiteId| {
            route.visited.len() < VISITS_MAX && (is_first_write && !route.is_split || !route.visited.contains(site))
        };
        let holds_all = |&site: &SiteId| {
            let is_real_copy = |&rows| plan.placement.holding(site, rows).is_some_and(|it| it.mode != Mode::Report);
            route.lacked.iter().all(is_real_copy)
        };
        let at_owner = plan.destination(here, fragment).filter(may_visit);
        // A booking may read its partners' rows before it writes the seller's. A block's plain read is no sign of that.
        let may_be_third_sites = !route.has_come_to_write
            && fragment.is_users()
            && (away.is_some() || self.interactive.is_none())
            && !at_owner.as_ref().is_some_and(holds_all);
        let third = may_be_third_sites.then(|| plan.destinations(here).into_iter().filter(may_visit).find(holds_all));
        let next = third.flatten().map(|site| (site, plan.placement.owner_of(site)));
        let next = next.or(at_owner.map(|site| (site, fragment.owner)));
        if next.is_none() && !(is_ours && away.is_some()) {
            return false;
        }
        route.visited.extend(next.map(|(site, _)| site));
        let is_rehearsed = route.memory.as_ref().is_some_and(|memory| memory.rehearses);
        route.away =
            next.map(|(site, owner)| Away { owner: Some(owner), only_to_read, is_rehearsed, ..Away::to(site) });
        self.request_id_checked_for = None;
        self.interactive.iter_mut().for_each(|interactive| interactive.require_replay());
        true
    }

    /// Whether the `call` that has come to this `stop` at the owner had been answered without those rows. Its answer has changed then.
    pub(super) fn has_changed_course(&self, call: usize, stop: &Stop) -> bool {
        let (Stop::NotOwned(rows) | Stop::NotHeld(rows)) = *stop else { return false };
        // Before it was bound, its calls had been answered for its own site. The owner's own rows can only have changed hands.
        let is_elsewhere = |away: Away| away.is_bound && rows.is_users() && away.owner != Some(rows.owner);
        call < self.answered && self.route.away.is_some_and(is_elsewhere)
    }

    /// A leader has run its calls at `position`, and it stays open.
    pub(super) fn note_run_away(&mut self, position: Position, report: &Report) {
        if let Some(away) = &mut self.route.away {
            away.has_seen_present = true;
            away.only_to_read.take_if(|_| report.answers.iter().any(|it| it.rows_written > Some(0)));
        }
        self.note_effects_at_leader(report);
        self.request_id_checked_for = Some(position);
        self.stay_after(Some(position));
        self.restart_from(position);
    }

    /// The rows for which it has left, if it has only read there and now changes the schema. It has belonged at its own site after all.
    pub(super) fn misleading_read(&self) -> Option<Fragment> {
        let read = self.route.away?.only_to_read.filter(|_| !self.has_written)?;
        self.unanswered().iter().any(|call| call.statement.changes_schema()).then_some(read)
    }

    /// Whether its COMMIT has gone away only to have its reads checked, and so has no outcome to be in doubt about.
    pub(super) fn is_away_to_read(&self) -> bool {
        let has_effects = self.has_tried_to_write || self.has_written || self.request_id.is_some();
        let is_idle = !has_effects && self.unanswered().is_empty();
        is_idle && self.route.away.is_some_and(Away::is_guess)
    }

    /// `site` has its request id, and the rest of its first answers.
    pub(super) fn note_repeat_at(&mut self, site: SiteId) {
        self.route.away = Some(Away { is_bound: true, ..Away::to(site) });
    }

    /// What to demand of the leader that runs it. Each site's clock is its own, so only this keeps a connection's positions in order.
    pub(super) fn freshness_to_send(&self) -> Freshness {
        let last_forwarded = || self.route.memory.as_ref().and_then(|memory| memory.own.values().max().copied());
        let (demanded, after) = match self.route.away {
            Some(_) => (self.demands.read.freshness, self.position().max(Some(self.demands.read.previous))),
            None => (self.freshness_at_leader(), last_forwarded()),
        };
        demanded.and(Freshness { max_lag: None, after })
    }

    /// The sites that it would have been sent to, had it written the rows that it has read on its snapshot.
    pub(super) fn destinations_of_reads(&self) -> Vec<SiteId> {
        let read = self.copies_relied_on().filter(|_| self.route.memory.is_some());
        let sites = read.filter_map(|fragment| self.location.plan.destination(self.location.site, fragment));
        std::collections::BTreeSet::from_iter(sites).into_iter().collect()
    }

    /// A change of the schema is decided by all sites, and a part of `tidemark each` is for its own site's rows. Only its run
    /// shows whether a `DO` makes one, so the owner refuses that.
    fn may_be_forwarded(&self) -> bool {
        let is_part = |call: &tidemark_executor::Call| changed(call.settings.as_deref(), WRITE_OWNERS).is_some();
        let stays = |call: &tidemark_executor::Call| call.statement.changes_schema() || is_part(call);
        self.route.memory.is_some() && !self.program.calls.iter().any(stays)
    }

    /// Whether the owner must give the answers, in place of those of this rehearsal.
    fn needs_owner(&mut self, report: &Report, is_fruitless_write: bool) -> bool {
        let Some(mut away) = self.route.away else { return false };
        // A run at the owner confirms all of its own rows, but of other sites' only those that it reads.
        let is_fresh = away.has_seen_present && self.interactive.as_ref().is_some_and(|it| !it.has_strayed());
        let is_trusted = match &report.end {
            End::Done => is_fresh || !is_fruitless_write,
            End::Failed(error) => is_fresh && error.code.as_str().starts_with("23"),
            End::NeedsValues(_) => true,
            _ => {
                away.is_rehearsed = false;
                false
            }
        };
        self.route.away = Some(away);
        !is_trusted
    }

    /// Runs a transaction that is about to go to a leader, without effect, to find its owner and count the values that it draws
    /// there. That only saves trips, so it is left out if it cannot be done at once.
    fn scout(&mut self, attempt: &Attempt) -> LocalResult {
        let is_wanted = self.route.away.is_some() || self.route.memory.as_ref().is_some_and(|memory| memory.scouts);
        if !is_wanted
            || self.unanswered_bytes > INLINE_BYTES_MAX
            || std::mem::replace(&mut self.route.has_scouted, true)
        {
            return LocalResult::NeedsLeader;
        }
        if self.route.away.is_none_or(Away::is_guess)
            && let Step::Refused(Refusal::Stopped(stop)) = self.try_out(None, attempt)
        {
            // Only a write of this site's own rows is stopped by a copy that is held. The view's plan may be newer than the transaction's.
            let is_held = |it| attempt.view.plan().placement.holding(self.location.site, it).is_some();
            let is_own_write = matches!(stop, Stop::NotHeld(it) if is_held(it));
            let mut tried = std::mem::take(&mut self.route.visited);
            if let Stop::NotHeld(copy) = stop {
                tried.extend(self.location.plan.destination(self.location.site, copy).filter(|_| is_own_write));
            }
            self.route.has_come_to_write |= is_own_write;
            let guessed = self.route.away.take();
            if is_own_write || !self.follow(&stop, false) {
                (self.route.visited, self.route.away) = (tried, guessed.filter(|_| !is_own_write));
            }
        }
        let Some(site) = self.route.site() else { return LocalResult::NeedsLeader };
        match self.try_out(Some(site), attempt) {
            Step::Done(Some(Report { end: End::NeedsValues(lacks), .. }))
                if lacks.iter().all(|it| it.1.lacks_values()) =>
            {
                LocalResult::NeedsValues(lacks)
            }
            Step::Done(_) => LocalResult::NeedsLeader,
            _ => self.with_usual_draws(attempt),
        }
    }

    /// For calls that go to the owner without a run here.
    fn with_usual_draws(&self, attempt: &Attempt) -> LocalResult {
        let calls = (self.answered..).zip(self.unanswered()).filter(|_| self.unanswered_bytes <= INLINE_BYTES_MAX);
        attempt.shared.forwarded.usual_draws(calls, attempt).map_or(LocalResult::NeedsLeader, LocalResult::NeedsValues)
    }

    /// It gives no report if the role has no rights, or this site has the request id: its leader will say so.
    fn try_out(&self, rehearses_for: Option<SiteId>, attempt: &Attempt) -> Step<Option<Report>> {
        let (freshness, previous, workload) = (Freshness::default(), Position::MIN, Workload::Write);
        let mut snapshot = Snapshot::new(ReadRequest { freshness, previous, workload, ..self.demands.read }, true);
        snapshot.rehearse_for(rehearses_for);
        let identity = self.program.identity.as_deref();
        let id = self.request_id.clone().map(|name| RequestId::new(name, &[], &[], 0, &DroppedCalls::default()));
        let mut run = |access: &mut dyn Access| {
            let is_used = id.as_ref().map(|id| id.is_used(identity, access)).transpose()? == Some(true);
            let rights = Error::apart(rights_of(identity, access))?.ok().filter(|_| !is_used);
            rights.map(|rights| attempt.run(rights).program(&self.program, 0, access)).transpose()
        };
        match snapshot.run(attempt.view, attempt.now, attempt.budget, &mut run) {
            Step::Replay => snapshot.run(attempt.view, attempt.now, attempt.budget, &mut run),
            step => step,
        }
    }

    /// Whether it has read the rows of a site from before a write that was forwarded there, and has been set to run again.
    ///
    /// For its own connection's write, that site's copy must catch up. Beside another copy that has stalled, the read goes back with a
    /// warning, as after a local write. A write of its node's it waits for too, since a pool may give a client another connection for
    /// the next read. A block spares that wait for the copies that bookings read.
    fn must_see_forwarded_write(
        &mut self,
        receipt: &Receipt,
        on_view: &CopiesRead,
        attempt: &Attempt,
    ) -> Progress<bool> {
        let Some(memory) = self.route.memory.as_ref().filter(|_| self.demands.exactly_at.is_none()) else {
            return Progress::Done(false);
        };
        let (mut missed, mut of_node) = (Vec::new(), None);
        for (fragment, _) in self.interactive.as_ref().map_or(on_view, |it| it.copies_read()).iter() {
            let Some(site) = self.location.plan.destination(self.location.site, fragment) else { continue };
            missed.extend(memory.own.get(&site).filter(|&&own| own > receipt.position).map(|&own| (own, fragment)));
            let is_for_bookings = self.interactive.is_some() && self.holding_mode(fragment) != Some(Mode::Report);
            of_node = of_node.max(memory.of_node.get(&site).copied().filter(|_| !is_for_bookings));
        }
        let wanted = missed.iter().map(|&(own, _)| own).max().max(of_node);
        // A snapshot goes by what its connection had seen when it was made.
        let previous = self.interactive.as_ref().map_or(self.demands.read.previous, |it| it.previous());
        if let Some(position) = wanted.filter(|&it| it > receipt.position.max(previous)) {
            self.restart_from(position);
            return Progress::Done(true);
        }
        // A group's rows stall with any member, which may be a third site.
        missed.retain(|(_, fragment)| self.location.plan.placement.writers(fragment.owner).len() == 1);
        for (own, fragment) in missed {
            let request = ReadRequest { freshness: Freshness { max_lag: None, after: Some(own) }, ..self.demands.read };
            let probe = attempt.read(Workload::Read, request, |access| access.get(&fragment.prefix()).map(drop));
            if !matches!(probe, Progress::Done(_)) {
                self.restart_from(own);
            }
            done!(probe);
        }
        Progress::Done(false)
    }

    fn holding_mode(&self, fragment: Fragment) -> Option<Mode> {
        self.location.plan.placement.holding(self.location.site, fragment).map(|holding| holding.mode)
    }
}
