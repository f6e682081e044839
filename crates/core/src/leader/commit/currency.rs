//! Applies [the rule of freshness](crate::rules::fresh) to a run: how far the clock must have got before one that has read other
//! sites' rows, or a part of the catalog that they change, may commit. It asks the writers for which the rule has no bound.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_base::{Fragment, Keys, LayoutId, Mode, OwnerId, Position, SiteId, Summary, Tick};

use super::environment::{Arrival, Environment, rows_at};
use super::leases::Leases;
use super::transaction::Transaction;
use super::waiting::{Blocker, Waiting};
use crate::context::Context;
use crate::rules::Read;
use crate::rules::fresh::{Knowledge, covered_after, fresh_rule};
use crate::run::{Ran, is_rowless_key};
use crate::site::SchemaState;

#[derive(Default)]
pub(super) struct Currency {
    /// For each writer, the waits that its next ping or mark may end.
    waits: BTreeMap<SiteId, Vec<Blocker>>,
}

/// One look at a run in the tick `at`.
struct Look<'a, 'b> {
    context: &'a Context,
    env: &'a mut Environment<'b>,
    it: &'a Transaction,
    at: Tick,
    /// It must see what had been answered by then.
    began: Arrival,
    /// The first tick in which it could commit, for all that is known.
    awaited: Tick,
    /// The writers whose news may lower that.
    unheard: BTreeSet<SiteId>,
}

/// One read of one writer's rows. A block that only has its reads confirmed does not tell the keys.
#[derive(Clone, Copy)]
struct Use<'a> {
    writer: SiteId,
    fragment: Fragment,
    mode: Mode,
    summary: Option<&'a Summary>,
    keys: Option<Keys<'a>>,
    /// No write waits for this copy, so nothing that its writer promises covers it.
    is_waived: bool,
}

impl Currency {
    pub fn note_news(&mut self, from: SiteId, waiting: &mut Waiting) {
        self.waits.remove(&from).into_iter().flatten().for_each(|blocker| waiting.wake(blocker));
    }

    /// What a run in the tick `at` must wait for, if it could lack a write that was answered before its transaction came.
    pub fn blocker(
        &mut self,
        context: &Context,
        env: &mut Environment,
        it: &Transaction,
        ran: &Ran,
        at: Tick,
        leases: &Leases,
    ) -> Option<Blocker> {
        let (awaited, unheard) = Self::awaited(context, env, it, ran, at, leases);
        let blocker = (awaited > at).then(|| Blocker::clock(it.lane, awaited))?;
        for writer in unheard.into_iter().filter(|&writer| !env.contacts.is_silent(env.now, writer)) {
            self.waits.entry(writer).or_default().push(blocker.clone());
        }
        Some(blocker)
    }

    /// The first tick from `at` on in which the run could commit, and the writers whose news may lower that. It asks those that it must.
    pub fn awaited(
        context: &Context,
        env: &mut Environment,
        it: &Transaction,
        ran: &Ran,
        at: Tick,
        leases: &Leases,
    ) -> (Tick, BTreeSet<SiteId>) {
        let (arrival, clock_stopped_at) = (env.arrival_of(it), leases.clock_stopped_at(it));
        // Under a lease the clock could not follow a writer's answer.
        let wants_present = it.wants_present && clock_stopped_at.is_none();
        // Sites that stay with a stalled one have chosen to go on writing at an old position.
        let goes_on_stale = !context.plan.settings.leave_behind && !wants_present;
        if goes_on_stale && arrival.tick.since(at) > context.plan.lag(context.site) + context.tuning.timeouts.stall / 2
        {
            return (at, BTreeSet::new());
        }
        // A block whose lease stops the clock counts from when it asked for that. The request will have waited here, unless
        // it rehearsed other reads. The write of a compare-and-set, which asks to linger, has its lease from an earlier transaction.
        let leased_at = clock_stopped_at.filter(|_| it.lease.is_zero() || it.joining().is_some());
        let began = leased_at.unwrap_or(arrival);
        let mut look = Look { context, env, it, at, began, awaited: at, unheard: BTreeSet::new() };
        look.at_catalog(ran);
        if wants_present {
            look.at_later_reads();
        }
        let own_reads = ran.reads.outline().map(|read| (read.keys.fragment(), read.summary, Some(read.keys)));
        let blocks_reads = it.reliance.iter().flat_map(|it| it.reads.iter()).map(|(it, summary)| (it, summary, None));
        for (fragment, summary, keys) in own_reads.chain(blocks_reads) {
            let (table, mode) = (fragment.table, context.holding(fragment).map_or(Mode::Own, |holding| holding.mode));
            let is_waived = mode == Mode::Report || context.plan.waives(table.layout);
            // Only a block can have read a report copy, and it must see what any write does.
            let is_skipped = context.plan.waives(table.layout) && !wants_present;
            if table.layout < LayoutId::PRIVATE || mode == Mode::Own || is_skipped {
                continue;
            }
            if !wants_present && is_confirmed(it, fragment, summary) {
                continue;
            }
            let awaited = summary.filter(|_| !it.wants_present).and_then(Summary::awaited);
            let (read_summary, summary) = (summary, awaited.as_ref().or(summary));
            for &writer in context.placement().writers(fragment.owner).iter().filter(|&&writer| writer != context.site)
            {
                let contacts = &look.env.contacts;
                let assurance = contacts.assurance_from(writer, it.arrived).filter(|_| !is_waived);
                let floor = assurance.and_then(|assurance| {
                    let is_written = || keys.is_some_and(|keys| is_written(it, ran, keys));
                    covered_after(assurance, table, summary).or_else(|| is_written().then_some(assurance.floor))
                });
                let is_excused = || floor.is_some() || assurance.is_none() || contacts.is_silent(look.env.now, writer);
                // The request for the lease has passed the rule for its own reads. A fence that has come since would only hide that.
                // But a group's row that it was to write has passed only as a write.
                let has_passed = || {
                    keys.filter(|&keys| {
                        leased_at.is_some() && !(mode.is_writable() && leases.has_expected_write(it, keys))
                    })
                    .is_some_and(|keys| leases.has_rehearsed(it, keys, read_summary))
                };
                if floor.is_none_or(|floor| floor >= at) && !(goes_on_stale && is_excused()) && !has_passed() {
                    look.at_rows(Use { writer, fragment, mode, summary, keys, is_waived }, floor);
                }
            }
        }
        (look.awaited, look.unheard)
    }

    /// For a block that may go on to read any copy: those that it must not, since their writers have not answered.
    pub fn unconfirmed(context: &Context, env: &Environment, it: &Transaction) -> Option<Vec<(OwnerId, SiteId)>> {
        let mut copies = Vec::from_iter(later_reads(context, it));
        copies.retain(|&(_, writer)| env.contacts.said(writer, it.received).is_none());
        (!copies.is_empty()).then_some(copies)
    }
}

impl Look<'_, '_> {
    /// The read is not simply covered. If it is covered at all, that is after `floor`.
    fn at_rows(&mut self, read: Use, floor: Option<Tick>) {
        let Use { writer, keys, .. } = read;
        let said = self.env.contacts.said(writer, self.began.moment);
        let said = said.map(|it| if read.mode == Mode::Report { it.any } else { it.for_writers });
        let Some(mut needed) = self.settle(writer, self.bound(read, said).into_iter().chain(floor).min(), said) else {
            return;
        };
        // The clock trails the slowest copy, but a copy that is ahead of it shows whether there is anything to wait for.
        // A lease stops the clock for a block that may go on to read other rows.
        let frontier = &self.env.pending.frontier;
        let (mark, may_look_ahead) =
            (frontier.promises(writer).marks.late, self.it.joining().is_none() && !frontier.has_late_lane());
        if let Some(keys) = keys.filter(|_| needed > self.at && mark > self.at && may_look_ahead) {
            if mark.next() < needed {
                self.unheard.insert(writer);
            } else if let Some(last) = last_write(self.context, self.env, keys, needed.previous()) {
                needed = last.next();
            }
        }
        self.awaited = self.awaited.max(needed);
    }

    fn bound(&self, Use { writer, fragment, summary, keys, is_waived, .. }: Use, said: Option<Tick>) -> Option<Tick> {
        let (contacts, frontier, span) = (&self.env.contacts, &self.env.pending.frontier, fragment.span());
        let read = Read { keys: keys.unwrap_or(Keys::Span(&span.start, &span.end)), summary };
        let holding = self.context.holding(fragment).expect("it is a copy");
        let is_live = |witness, vouch: &_| contacts.is_vouch_live(witness, vouch, self.it.arrived);
        let knowledge = Knowledge {
            assurance: contacts.assurance_from(writer, self.it.arrived).filter(|_| !is_waived),
            is_vouched_for: !is_waived && frontier.is_vouched_for(self.context.placement(), holding, read, is_live),
            said,
            clock: self.began.clock,
            promises: frontier.promises(writer),
            is_lazy: holding.marked_writers.contains(&writer),
            newest: frontier.inbox(writer).newest_version().tick,
        };
        fresh_rule(knowledge, read)
    }

    /// A block's snapshot cannot move once it has given answers, so it asks every writer before the first. It does not wait for one that is
    /// lost or very slow, whose rows it may never read.
    fn at_later_reads(&mut self) {
        let (now, patience) = (self.env.now, self.context.tuning.timeouts.wait_max / 2);
        for writer in BTreeSet::from_iter(later_reads(self.context, self.it).into_iter().map(|it| it.1)) {
            let said = self.env.contacts.said(writer, self.it.received).map(|it| it.any);
            if said.is_some() || now < self.it.received + patience && !self.env.contacts.is_silent(now, writer) {
                let needed = self.settle(writer, said, said);
                self.awaited = self.awaited.max(needed.unwrap_or_default());
            }
        }
    }

    /// A change of the catalog is covered like an awaited table. A run that is past it has seen it, or has met its fence.
    fn at_catalog(&mut self, ran: &Ran) {
        let changes = self.env.pending.frontier.changes.clone();
        for (origin, first) in missed_changes(&changes, ran, self.at).filter(|it| it.0 != self.context.site) {
            let floor = self.env.contacts.assurance_from(origin, self.it.arrived).map(|it| it.floor);
            let said = self.env.contacts.said(origin, self.began.moment).map(|it| it.any);
            if first > self.awaited && floor.into_iter().chain(said).all(|bound| first <= bound.next()) {
                let needed = self.settle(origin, Some(first.previous()), said);
                self.awaited = self.awaited.max(needed.unwrap_or_default());
            }
        }
    }

    /// The first tick above `bound`. If the writer's word may come sooner than the clock gets there, this asks for that instead,
    /// and guesses when the run is worth another look.
    fn settle(&mut self, writer: SiteId, bound: Option<Tick>, said: Option<Tick>) -> Option<Tick> {
        #[cfg(debug_assertions)]
        let bound = if crate::Mistake::TrustWallClocks.is_planted() { Some(self.began.tick.previous()) } else { bound };
        let (contacts, needed) = (&mut self.env.contacts, bound.map(Tick::next));
        let is_assured = contacts.assurance_from(writer, self.it.arrived).is_some();
        if needed.is_some_and(|needed| said.is_some() || needed <= self.at.max(self.began.tick).next()) {
            self.unheard.extend((!is_assured && needed > Some(self.at)).then_some(writer));
            return needed;
        }
        contacts.ask(self.env.now, writer, self.began.moment);
        let expected = (self.began.tick + contacts.time_to_ask(writer)).max(self.at.next());
        let expected = needed.map_or(expected, |needed| needed.min(expected));
        // A turn is not worth giving up for an earlier one.
        let has_turns = is_assured && self.env.pending.frontier.has_late_lane() && expected > self.at.next();
        self.unheard.extend((!has_turns).then_some(writer));
        self.awaited = self.awaited.max(expected);
        None
    }
}

/// If `it` speaks for a block that may go on to read any copy: the owners of those, each with every other site that writes its rows.
fn later_reads(context: &Context, it: &Transaction) -> BTreeSet<(OwnerId, SiteId)> {
    let may_read_more = it.reliance.as_ref().is_some_and(|it| it.may_read_more == Some(true));
    if !may_read_more {
        return BTreeSet::new();
    }
    let placement = context.placement();
    let copies = placement.holdings(context.site).filter(|(layout, ..)| *layout >= LayoutId::PRIVATE);
    let writers = copies.flat_map(|(_, owner, _)| placement.writers(owner).iter().map(move |&writer| (owner, writer)));
    writers.filter(|&(_, writer)| writer != context.site).collect()
}

/// Whether the transaction's block has been given a position that is recent enough for this read, as every later one then is.
fn is_confirmed(it: &Transaction, fragment: Fragment, summary: Option<&Summary>) -> bool {
    #[cfg(debug_assertions)]
    if it.window.is_some() && crate::Mistake::WindowWithoutQuestion.is_planted()
        || it.window.as_ref().is_some_and(|it| it.head_start.is_some())
            && crate::Mistake::HeadStartWithoutQuestion.is_planted()
        || it.confirmed.is_some() && crate::Mistake::WindowConfirmsAllCopies.is_planted()
    {
        return true;
    }
    it.confirmed.as_ref().is_some_and(|confirmed| confirmed.covers(fragment, summary))
}

/// No other site can have a later version of a row that a run writes, since that would have had to read this one.
/// A deletion at a later position has no bearing on a new row's number, and a later try under its request id will find this one.
/// A block that lost at a `FOR UPDATE` had not come to its writes yet.
fn is_written(it: &Transaction, ran: &Ran, keys: Keys) -> bool {
    let Keys::One(key) = keys else { return false };
    let mut rehearsed = it.joining().into_iter().flat_map(|(_, rows)| rows.iter().chain(&ran.discarded));
    ran.writes.get(key).is_some() || is_rowless_key(key) || rehearsed.any(|row| row == key)
}

/// The tick of the last write to any of `keys` up to the tick `through`, if the copy is complete that far and can tell.
fn last_write(context: &Context, env: &Environment, keys: Keys, through: Tick) -> Option<Tick> {
    let (at, holding) = (Position::end_of(through), context.holding(keys.fragment())?);
    if env.pending.frontier.limit(context.placement(), holding, Read::whole(keys), at).is_some() {
        return None;
    }
    rows_at(env.now, env.view, env.pending, at).last_write(keys).map(|position| position.tick)
}

/// The changes, fenced here or adopted, to what a run in the tick `at` has read of the catalog from below them. Each is given by its
/// origin, and the first tick in which any run meets it. A run that changes the schema comes after all others anyway.
fn missed_changes(changes: &SchemaState, ran: &Ran, at: Tick) -> impl Iterator<Item = (SiteId, Tick)> {
    let reads = || ran.reads.outline().map(|read| read.keys).filter(|keys| keys.fragment().is_catalog());
    let fences = changes.fences().filter(move |(_, fence, _)| reads().any(|keys| fence.overlaps(keys)));
    let later = match changes.last_position().tick >= at {
        true => changes.after(changes.in_force_at(Position::end_of(at.previous()))),
        false => &[],
    };
    // One that is abridged may have written any key.
    let is_read = move |key: &[u8]| key.is_empty() || reads().any(|keys| keys.contains(key));
    let adopted =
        later.iter().map(|it| &it.change).filter(move |it| it.catalog.writes.iter().any(|it| is_read(&it.key)));
    let fences = fences.map(|(origin, _, start)| (origin, start.next()));
    fences.chain(adopted.map(|it| (it.origin, it.position().tick.next()))).take_while(|_| ran.schema_change.is_none())
}
