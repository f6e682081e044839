//! The holder's side of [assurances](crate::leader::contacts::assurances): how far its clock must have got before a run that has
//! read other sites' rows, or a part of the catalog that they change, may commit.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_base::{Fragment, Keys, LayoutId, Mode, Moment, Position, SiteId, Summary, Tick};
use tidemark_wire::promises::Fence;

use super::environment::{Arrival, Environment, rows_at};
use super::transaction::Transaction;
use super::waiting::{Blocker, Waiting};
use crate::context::Context;
use crate::leader::contacts::Contacts;
use crate::leader::contacts::watches::watched_after;
use crate::rules::Read;
use crate::rules::fresh::{COMPARED, Knowledge, fresh_rule};
use crate::run::{Ran, is_deletions_key};
use crate::site::{Frontier, SchemaState};

#[derive(Default)]
pub(super) struct Currency {
    /// For each writer, the waits that its next ping or mark may end.
    waits: BTreeMap<SiteId, Vec<Blocker>>,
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
        clock_stopped_at: Option<Arrival>,
    ) -> Option<Blocker> {
        let (awaited, unheard) = Self::awaited(context, env, it, ran, at, clock_stopped_at);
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
        clock_stopped_at: Option<Arrival>,
    ) -> (Tick, BTreeSet<SiteId>) {
        let arrival = env.arrival_of(it);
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
        let own_reads = ran.reads.outline().map(|read| (read.keys.fragment(), read.summary, Some(read.keys)));
        let blocks_reads = it.reliance.iter().flat_map(|it| it.reads.iter()).map(|(it, summary)| (it, summary, None));
        let (mut awaited, mut unassured, now) = (at, None, env.now);
        // A lease stops the clock for a block that may go on to read other rows.
        let (may_look_ahead, mut unheard) =
            (it.joining().is_none() && !env.pending.frontier.has_late_lane(), BTreeSet::new());
        // By the clocks: the first tick that is above all that `writer` can have answered without this site.
        let past_answers = |contacts: &Contacts, writer, floor: Option<Tick>| {
            let began = leased_at.map_or_else(|| arrival.tick + contacts.time_lead(now, writer), |it| it.tick);
            floor.map_or(began, |floor| floor.min(began.previous()).next())
        };
        for (origin, first) in missed_changes(&env.pending.frontier.changes, ran, at).filter(|it| it.0 != context.site)
        {
            let floor = env.contacts.assurance_from(origin, it.arrived).map(|it| it.floor);
            if awaited < first && first <= past_answers(env.contacts, origin, floor) {
                (awaited, unassured) = (first, floor.is_none().then_some(origin));
            }
        }
        for (fragment, summary, keys) in own_reads.chain(blocks_reads) {
            let (table, mode) = (fragment.table, context.holding(fragment).map_or(Mode::Own, |holding| holding.mode));
            let is_waived = mode == Mode::Report || context.plan.declares_late(table.layout);
            if table.layout < LayoutId::PRIVATE || mode == Mode::Own || is_waived && !wants_present {
                continue;
            }
            for &writer in context.placement().writers(fragment.owner).iter().filter(|&&writer| writer != context.site)
            {
                let assurance = env.contacts.assurance_from(writer, it.arrived);
                let is_late = assurance.is_some_and(|it| it.late.contains(&table.layout))
                    && !keys.is_some_and(|keys| is_written(it, ran, keys));
                // Every later write that bears on the read waits for this site.
                let floor = match assurance {
                    _ if is_waived => None,
                    Some(assurance) if is_late => watched_after(assurance, table, summary),
                    _ if goes_on_stale => continue,
                    _ => assurance.map(|it| it.floor),
                };
                let (is_assured, began) = (assurance.is_some(), leased_at.unwrap_or(arrival));
                let (mut needed, mut is_known) = (past_answers(env.contacts, writer, floor), true);
                // An assurance that came after the transaction may have a floor that the clocks take for its future.
                if let Some(floor) = floor.filter(|&floor| floor >= needed && leased_at.is_none()) {
                    needed = needed.max(floor.min(env.contacts.known_answered(writer, began.moment)).next());
                }
                let mark = env.pending.frontier.promises(writer).marks.late;
                let below = leased_at.is_none().then_some(needed.max(at));
                let is_in_sight = || has_all_below(context, &env.pending.frontier, writer, fragment, below);
                let is_excused = || {
                    is_away(context, env, writer, is_assured, began.moment)
                        && (goes_on_stale || outlasts(context, &env.pending.frontier, writer, fragment, summary))
                };
                let (ground, extracted) = fresh_rule(Knowledge {
                    floor,
                    began: past_answers(env.contacts, writer, None),
                    last_said: leased_at.is_none().then(|| env.contacts.known_answered(writer, began.moment)),
                    said: env
                        .contacts
                        .said(writer, began.moment)
                        .map(|it| if mode == Mode::Report { it.any } else { it.for_writers }),
                    is_in_sight: is_in_sight(),
                    is_excused: is_excused() || trusts_wall_clocks(),
                });
                if floor.is_none() && !is_in_sight() && !is_excused() && !trusts_wall_clocks() {
                    let answered = env.contacts.answered_through(now, writer, began.moment);
                    let answered = answered.map(|it| if mode == Mode::Report { it.any } else { it.for_writers });
                    let expected = || (needed + env.contacts.time_to_ask(writer)).max(at.next());
                    (needed, is_known) = (answered.map_or_else(expected, Tick::next), answered.is_some());
                    // A turn is not worth giving up for an earlier one.
                    let has_turns = is_assured && env.pending.frontier.has_late_lane() && needed > at.next();
                    unheard.extend((!is_known && !has_turns).then_some(writer));
                }
                assert_eq!(extracted, is_known.then_some(needed), "the pure function decides as this loop does");
                COMPARED[ground as usize].fetch_add(1, std::sync::atomic::Ordering::Relaxed);
                // The clock trails the slowest copy, but a copy that is ahead of it shows whether there is anything to wait for.
                if let Some(keys) = keys.filter(|_| is_known && needed > at && mark > at && may_look_ahead) {
                    if mark.next() < needed {
                        unheard.insert(writer);
                    } else if let Some(last) = last_write(context, env, keys, needed.previous()) {
                        needed = last.next();
                    }
                }
                if needed > awaited {
                    (awaited, unassured) = (needed, (!is_assured).then_some(writer));
                }
                if let Some(summary) = summary.filter(|_| is_late) {
                    env.contacts.wish(writer, table, summary);
                }
            }
        }
        unheard.extend(unassured);
        (awaited, unheard)
    }
}

/// No other site can have a later version of a row that a run writes, since that would have had to read this one.
/// A deletion at a later position has no bearing on a new row's number.
/// A block that lost at a `FOR UPDATE` had not come to its writes yet.
fn is_written(it: &Transaction, ran: &Ran, keys: Keys) -> bool {
    let Keys::One(key) = keys else { return false };
    let mut rehearsed = it.joining().into_iter().flat_map(|(_, rows)| rows.iter().chain(&ran.discarded));
    ran.writes.get(key).is_some() || is_deletions_key(key) || rehearsed.any(|row| row == key)
}

fn trusts_wall_clocks() -> bool {
    #[cfg(debug_assertions)]
    if crate::Mistake::TrustWallClocks.is_planted() {
        return true;
    }
    false
}

/// Whether each write of `writer` to `fragment` is either in the copy and below `tick`, or behind a fence that stops a reader.
/// There is no `tick` under a lease, whose request has found that out for the writes before it.
fn has_all_below(
    context: &Context,
    frontier: &Frontier,
    writer: SiteId,
    fragment: Fragment,
    tick: Option<Tick>,
) -> bool {
    let (promises, present) = (frontier.promises(writer), frontier.present());
    let is_ahead = |fence: &Fence| fence.start >= present && fence.spans.iter().any(|it| it.fragment() == fragment);
    // A clock that follows this site's has not reached such a fence either.
    let follows = || !frontier.has_late_lane() && context.placement().upstream(writer).contains(&context.site);
    !is_marked(context, frontier, writer, fragment)
        && tick.is_none_or(|tick| {
            promises.marks.late.next() < tick && (!promises.fences.iter().any(is_ahead) || follows())
        })
}

fn is_marked(context: &Context, frontier: &Frontier, writer: SiteId, fragment: Fragment) -> bool {
    frontier.promises(writer).late.contains_key(&fragment)
        || context.holding(fragment).is_some_and(|holding| holding.marked_writers.contains(&writer))
}

/// Whether such a read is promised to go on while `writer` is lost: it needs no mark, or witnesses can carry that.
/// Any other needs the writer's stream in any case, so it may as well need its answer.
fn outlasts(
    context: &Context,
    frontier: &Frontier,
    writer: SiteId,
    fragment: Fragment,
    read: Option<&Summary>,
) -> bool {
    let promises = frontier.promises(writer);
    let terms = promises.late.get(&fragment);
    let is_witnessed = terms.is_none_or(|it| it.summary.as_ref().zip(read).is_some_and(|(it, read)| it.covers(read)));
    !is_marked(context, frontier, writer, fragment) || promises.panel.is_some() && is_witnessed
}

/// Whether `writer` may not be there to say how far it had answered when a transaction `came`.
fn is_away(context: &Context, env: &Environment, writer: SiteId, is_assured: bool, came: Moment) -> bool {
    // A new leader's first assurance takes a round trip more than its first echo.
    let since = if is_assured { env.now } else { came - context.tuning.timeouts.silence };
    env.contacts.has_been_silent(env.now, since, writer)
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
