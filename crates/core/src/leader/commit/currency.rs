//! The holder's side of [assurances](crate::leader::contacts::assurances): how far its clock must have got before a run that has
//! read other sites' rows, or a part of the catalog that they change, may commit.

use std::collections::BTreeMap;

use tidemark_base::{Keys, LayoutId, Mode, Position, SiteId, Tick};

use super::environment::{Environment, rows_at};
use super::transaction::Transaction;
use super::waiting::{Blocker, Waiting};
use crate::context::Context;
use crate::leader::contacts::Contacts;
use crate::leader::contacts::watches::watched_after;
use crate::rules::Read;
use crate::run::{Ran, is_deletions_key};
use crate::site::SchemaState;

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
        clock_stopped_at: Option<Tick>,
    ) -> Option<Blocker> {
        let arrival = env.arrival_of(it);
        // Sites that stay with a stalled one have chosen to go on writing at an old position.
        let goes_on_stale = !context.plan.settings.leave_behind;
        if goes_on_stale && arrival.since(at) > context.plan.lag(context.site) + context.tuning.timeouts.stall / 2 {
            return None;
        }
        // No other site can have a later version of a row that this writes, since that would have had to read this one.
        // A deletion at a later position has no bearing on a new row's number.
        // A block that lost at a `FOR UPDATE` had not come to its writes yet.
        let is_written = |keys| {
            let Keys::One(key) = keys else { return false };
            let mut rehearsed = it.joining().into_iter().flat_map(|(_, rows)| rows.iter().chain(&ran.discarded));
            ran.writes.get(key).is_some() || is_deletions_key(key) || rehearsed.any(|row| row == key)
        };
        // A block whose lease stops the clock counts from when it asked for that. The request will have waited here, unless
        // it rehearsed other reads. The write of a compare-and-set, which asks to linger, has its lease from an earlier transaction.
        let leased_at = clock_stopped_at.filter(|_| it.lease.is_zero() || it.joining().is_some());
        let own_reads = ran.reads.outline().map(|read| (read.keys.fragment(), read.summary, Some(read.keys)));
        let blocks_reads = it.reliance.iter().flat_map(|it| it.reads.iter()).map(|(it, summary)| (it, summary, None));
        let (mut awaited, mut unassured, now) = (at, None, env.now);
        // A lease stops the clock for a block that may go on to read other rows.
        let (may_look_ahead, mut unmarked) =
            (it.joining().is_none() && !env.pending.frontier.has_late_lane(), Vec::new());
        // The first tick that is above all that `writer` can have answered without this site.
        let past_answers = |contacts: &Contacts, writer, floor: Option<Tick>| {
            let began = leased_at.unwrap_or_else(|| arrival + contacts.time_lead(now, writer));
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
            let table = fragment.table;
            if table.layout < LayoutId::PRIVATE
                || context.holding(fragment).is_none_or(|holding| matches!(holding.mode, Mode::Own | Mode::Report))
                || context.plan.declares_late(table.layout)
            {
                continue;
            }
            for &writer in context.placement().writers(fragment.owner).iter().filter(|&&writer| writer != context.site)
            {
                let assurance = env.contacts.assurance_from(writer, it.arrived);
                let is_late =
                    assurance.is_some_and(|it| it.late.contains(&table.layout)) && !keys.is_some_and(is_written);
                // Every later write that bears on the read waits for this site.
                let floor = match assurance {
                    Some(assurance) if is_late => watched_after(assurance, table, summary),
                    _ if goes_on_stale => continue,
                    _ => assurance.map(|it| it.floor),
                };
                let mut needed = past_answers(env.contacts, writer, floor);
                // The clock trails the slowest copy, but a copy that is ahead of it shows whether there is anything to wait for.
                let mark = env.pending.frontier.promises(writer).marks.late;
                if let Some(keys) = keys.filter(|_| needed > at && mark > at && may_look_ahead) {
                    if mark.next() < needed {
                        unmarked.extend((!unmarked.contains(&writer)).then_some(writer));
                    } else if let Some(last) = last_write(context, env, keys, needed.previous()) {
                        needed = last.next();
                    }
                }
                if needed > awaited {
                    (awaited, unassured) = (needed, assurance.is_none().then_some(writer));
                }
                if let Some(summary) = summary.filter(|_| is_late) {
                    env.contacts.wish(writer, table, summary);
                }
            }
        }
        let blocker = (awaited > at).then(|| Blocker::clock(it.lane, awaited))?;
        for writer in unassured.into_iter().chain(unmarked).filter(|&writer| !env.contacts.is_silent(env.now, writer)) {
            self.waits.entry(writer).or_default().push(blocker.clone());
        }
        Some(blocker)
    }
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
