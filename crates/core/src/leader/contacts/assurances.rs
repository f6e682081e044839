//! Keeps a transaction from using a row whose replacement another site had answered before it began. Either the write waits for
//! the holder, or the holder's transaction waits for its own clock.
//!
//! With each ping a writer gives an [`Assurance`], which is a lease: for a while, it will answer no write above a floor
//! until that holder has confirmed it. Of late tables it covers only what is [watched](super::watches).
//! Under it, the holder's transactions run at once, however far their clock
//! trails. Without it, they wait until their clock has reached the time at which they came, and the read rule then gives them every
//! earlier write or refuses them.
//!
//! So a writer may answer without a holder once every assurance that left the write out has ended. It gives none to a silent
//! holder. For one that is only slow, the floor rises past the write in time for [`Timeouts::holders_wait`]. Neither end keeps
//! any of this: a holder's new leader has no assurance, and a writer's starts with its floor above all that was committed.
//!
//! [`Timeouts::holders_wait`]: crate::tuning::Timeouts::holders_wait

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_base::{Lane, LayoutId, Moment, SiteId, Tick};
use tidemark_wire::message::Assurance;

use super::{Assurances, Contacts};
use crate::site::Frontier;

impl Assurances {
    fn raise_floor(&mut self, now: Moment) {
        while let Some((_, tick)) = self.recent.pop_front_if(|(due, _)| *due <= now) {
            self.floor = self.floor.max(tick);
        }
    }
}

impl Contacts {
    /// The answer to a write in `tick` has begun to wait for its holders. Returns when none of them can miss it any more.
    /// The floor rises sooner by `haste`, which the gateway is told of and counts on.
    pub fn note_awaited(&mut self, now: Moment, tick: Tick, haste: Duration) -> Moment {
        let timeouts = &self.context.tuning.timeouts;
        self.assurances.raise_floor(now);
        let patience = timeouts.holders_wait() - timeouts.assurance_at_writer();
        let due = now + patience.saturating_sub(haste);
        let recent = &mut self.assurances.recent;
        recent.insert(recent.partition_point(|&(other, _)| other <= due), (due, tick));
        due + timeouts.assurance_at_writer()
    }

    /// Takes in the late tables, each with whether holders need telling first.
    pub fn set_late_tables(
        &mut self,
        now: Moment,
        frontier: &Frontier,
        tables: impl Iterator<Item = (LayoutId, bool)>,
    ) {
        let before = self.assurances.late.take();
        // The log shows the late lane's tables and summaries. An earlier leader's assurances may cover any other table, and may
        // date from before the lane's present terms.
        let settled = frontier.clock(Lane::Late) - self.context.tuning.timeouts.holders_wait();
        let is_logged = |table| {
            let terms = frontier.own.late.iter().filter(|(it, _)| it.table.layout == table);
            terms.map(|(_, terms)| terms.from).max().is_some_and(|from| from <= settled)
        };
        let since = |(table, is_news)| match &before {
            #[cfg(debug_assertions)]
            None if crate::Mistake::ForgetEarlierAssurances.is_planted() => (table, Moment(0)),
            None if is_logged(table) => (table, Moment(0)),
            _ if is_news => (table, before.as_ref().and_then(|it| it.get(&table).copied()).unwrap_or(now)),
            _ => (table, Moment(0)),
        };
        let late: BTreeMap<_, _> = tables.map(since).collect();
        if before.iter().flat_map(BTreeMap::keys).any(|table| !late.contains_key(table)) {
            self.assurances.floor = self.assurances.floor.max(frontier.clock(Lane::Early));
        }
        self.assurances.late = Some(late);
    }

    pub fn late_tables(&self) -> impl Iterator<Item = LayoutId> {
        self.assurances.late.iter().flat_map(BTreeMap::keys).copied()
    }

    /// Whether `holder` may count on the writes to `table` waiting for it.
    pub fn counts_on(&self, now: Moment, holder: SiteId, table: LayoutId) -> bool {
        let Some(&since) = self.assurances.late.as_ref().and_then(|late| late.get(&table)) else { return true };
        since > Moment(0)
            && now < since + self.context.tuning.timeouts.assurance_at_writer()
            && self.sites.get(&holder).is_none_or(|contact| contact.echo <= since.max(contact.assurances.withheld_at))
    }

    /// Says whether a write in `tick` may be answered although `holder` has not confirmed it, and notes that it is.
    pub fn pass_over(&mut self, now: Moment, holder: SiteId, tick: Tick) -> bool {
        let inherited_until = self.assurances.inherited_until;
        let exchanged = &mut self.contact(holder).assurances;
        let has_ended = now >= exchanged.given_until.max(inherited_until);
        if has_ended {
            exchanged.passed_over = exchanged.passed_over.max(tick);
        }
        has_ended
    }

    /// Gives `holder` no more assurances, and says whether the last has ended.
    pub fn stop_assuring(&mut self, now: Moment, holder: SiteId) -> bool {
        self.contact(holder).assurances.is_leaving = true;
        self.pass_over(now, holder, Tick(0))
    }

    /// What a transaction that came at `moment` may count on from `writer`.
    pub fn assurance_from(&self, writer: SiteId, moment: Moment) -> Option<&Assurance> {
        let (assurance, until) = self.sites.get(&writer)?.assurances.received.as_ref()?;
        #[cfg(debug_assertions)]
        if crate::Mistake::AssuranceNeverEnds.is_planted() {
            return Some(assurance);
        }
        (moment < *until).then_some(assurance)
    }

    /// For a ping that is about to answer the latest from `holder`. The next leader may start from any of `frontiers`.
    pub(super) fn assure(&mut self, now: Moment, holder: SiteId, frontiers: [&Frontier; 2]) -> Option<Assurance> {
        self.assurances.raise_floor(now);
        let timeouts = &self.context.tuning.timeouts;
        let mut late = Vec::from_iter(self.assurances.late.as_ref()?.keys().copied());
        let contact = self.sites.get_mut(&holder)?;
        // A holder gets no stream until it has answered this leader, so it could not reach the floor yet.
        if contact.round_trip.is_none() || contact.is_silent(now, timeouts.silence) || contact.assurances.is_leaving {
            contact.assurances.withheld_at = now;
            return None;
        }
        contact.assurances.given_until = contact.heard.as_ref()?.at + timeouts.assurance_at_writer();
        let mut watched = self.assurances.watches.offer(now, now + timeouts.assurance_at_writer(), holder, frontiers);
        // The next leader may find any table of the late lane to be late, and then watches only the lane's summary.
        let found_late = late.len();
        for (fragment, terms) in frontiers.iter().flat_map(|frontier| frontier.own.late.iter()) {
            let table = fragment.table;
            if late[..found_late].contains(&table.layout) {
                continue;
            }
            late.extend((!late.contains(&table.layout)).then_some(table.layout));
            let is_kept = |it: &&Frontier| it.own.late.get(fragment).is_none_or(|it| it.summary == terms.summary);
            if let Some(summary) = terms.summary.as_ref().filter(|_| frontiers.iter().all(is_kept)) {
                let (watched, watch) = (watched.get_or_insert_default(), (table, summary.clone(), Tick(0)));
                watched.extend((!watched.contains(&watch)).then_some(watch));
            }
        }
        #[cfg(debug_assertions)]
        if crate::Mistake::AssureWithoutFloor.is_planted() {
            return Some(Assurance { floor: Tick(0), late, watched });
        }
        Some(Assurance { floor: self.assurances.floor.max(contact.assurances.passed_over), late, watched })
    }
}
