//! The holder's side of [assurances](crate::leader::contacts::assurances): how far its clock must have got before a run that has
//! read other sites' rows may commit.

use std::collections::BTreeMap;

use tidemark_base::{Fragment, LayoutId, Mode, SiteId, Span, Tick};

use super::environment::Environment;
use super::transaction::Transaction;
use super::waiting::{Blocker, Waiting};
use crate::context::Context;
use crate::run::Ran;

#[derive(Default)]
pub(super) struct Currency {
    /// For each writer, the waits that its next ping may end.
    unassured: BTreeMap<SiteId, Vec<Blocker>>,
}

impl Currency {
    pub fn note_ping(&mut self, from: SiteId, waiting: &mut Waiting) {
        self.unassured.remove(&from).into_iter().flatten().for_each(|blocker| waiting.wake(blocker));
    }

    /// What a run in the tick `at` must wait for, if it could lack a write that was answered before its transaction came.
    pub fn blocker(
        &mut self,
        context: &Context,
        env: &Environment,
        it: &Transaction,
        ran: &Ran,
        at: Tick,
        clock_stopped_at: Option<Tick>,
    ) -> Option<Blocker> {
        let arrival = env.arrival_of(it);
        if at >= arrival {
            return None;
        }
        // Sites that stay with a stalled one have chosen to go on writing at an old position.
        let goes_on_stale = !context.plan.settings.leave_behind;
        if goes_on_stale && arrival.since(at) > context.plan.lag(context.site) + context.tuning.timeouts.stall / 2 {
            return None;
        }
        let written = || {
            let large = ran.ranges().iter().map(Span::fragment);
            // A block that lost at a `FOR UPDATE` had not come to its writes yet.
            let queued = it.joining().filter(|_| it.is_retry).into_iter().flat_map(|(_, rows)| rows);
            let rehearsed =
                ran.discarded.iter().filter(|_| it.joining().is_some()).chain(queued).map(|key| Fragment::of(key));
            ran.writes
                .fragments()
                .chain(large)
                .chain(rehearsed)
                .map(|it| it.table.layout)
                .filter(|&it| it >= LayoutId::PRIVATE)
        };
        let consults = |table| written().next().is_some() && written().all(|other| other != table);
        // A block whose lease stops the clock counts from when it asked for that. The request will have waited here, unless
        // it rehearsed other reads. The write of a compare-and-set, which asks to linger, has its lease from an earlier transaction.
        let began = clock_stopped_at.filter(|_| it.lease.is_zero() || it.joining().is_some()).unwrap_or(arrival);
        let (mut awaited, mut unassured) = (at, None);
        for fragment in ran.reads.fragments().filter(|it| it.table.layout >= LayoutId::PRIVATE) {
            let table = fragment.table.layout;
            for &writer in context.placement().writers(fragment.owner).iter().filter(|&&writer| writer != context.site)
            {
                let assurance = env.contacts.assurance_from(writer, it.arrived);
                let needed = match assurance {
                    Some(assurance) if assurance.late.contains(&table) => {
                        if consults(table) {
                            began
                        } else {
                            at
                        }
                    }
                    _ if goes_on_stale => at,
                    Some(assurance) => assurance.floor.min(began.previous()).next(),
                    None => began,
                };
                let is_report = || context.holding(fragment).is_none_or(|holding| holding.mode == Mode::Report);
                if needed > awaited && !context.plan.declares_late(table) && !is_report() {
                    (awaited, unassured) = (needed, assurance.is_none().then_some(writer));
                }
            }
        }
        let blocker = (awaited > at).then(|| Blocker::clock(it.lane, awaited))?;
        if let Some(writer) = unassured.filter(|&writer| !env.contacts.is_silent(env.now, writer)) {
            self.unassured.entry(writer).or_default().push(blocker.clone());
        }
        Some(blocker)
    }
}
