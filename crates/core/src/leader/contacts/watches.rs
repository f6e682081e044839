//! Extends [assurances](super::assurances) to late tables, whose writes are otherwise answered at once.
//!
//! A writer *watches* some summaries of its late rows, such as whether `free > 0`, and names them in its assurances. A write that changes
//! one waits for the holders like any other. So a holder's transaction that reads no more than a watched summary runs at once, and any
//! other waits for its own clock.
//!
//! Which summaries are watched only decides who waits. They are those of the lanes, and those that the catalog's functions or the
//! holders read, for as long as most writes leave them alone. One that only some holders have asked for binds the writer only to those.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tidemark_base::{Fragment, LayoutId, Moment, SiteId, Summary, TableId, Tick};
use tidemark_wire::message::Assurance;

use super::{Contacts, Watch, Watches};
use crate::site::Frontier;

const WATCHES_MAX: usize = 64;
const WISHES_MAX: usize = 16;
/// A change adds this much to a summary's debt, and any other write takes one off. At the most, its readers wait until that is paid.
const DEBT_PER_CHANGE: u32 = 4;
const DEBT_MAX: u32 = 32;
/// A debt that keeps a summary from being watched ends this long after the last change, since it may come from loading the table.
/// Until other writes have paid one, each further pardon takes twice as long, and allows only one change.
/// A wish starts with the debt of one change, and gets its first pardon after its [`TRIAL`].
const FORGIVEN_AFTER: Duration = Duration::from_secs(5);
const DOUBLINGS_MAX: u32 = 16;
const TRIAL: Duration = Duration::from_secs(1);
const UNWANTED_AFTER: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    /// A change waits for a fence in any case, and the lanes' chooser drops a summary that has too many.
    Lanes,
    Catalog,
    Holder(SiteId),
}

/// A row that a transaction writes, or with the prefix of a fragment as its `key`, any of those rows.
pub(in crate::leader) struct RowChange {
    pub key: Bytes,
    /// Before and after, if it is known to exist at both times.
    pub values: Option<(Bytes, Bytes)>,
}

/// The tick after which every write to the late `table` that changes what was `read` is covered by `assurance`.
pub(in crate::leader) fn watched_after(assurance: &Assurance, table: TableId, read: Option<&Summary>) -> Option<Tick> {
    #[cfg(debug_assertions)]
    if crate::Mistake::TrustUnwatchedRows.is_planted() {
        return Some(assurance.floor);
    }
    let read = read?;
    let covering = assurance.watched.iter().flatten().filter(|(of, summary, _)| *of == table && summary.covers(read));
    covering.map(|&(.., floor)| floor.max(assurance.floor)).min()
}

impl Watches {
    pub fn new(inherited_until: Moment) -> Self {
        Self { inherited_until, ..Self::default() }
    }

    fn want(&mut self, now: Moment, table: TableId, summary: &Summary, source: Source) {
        let floor = self.last_written.get(&table.layout).copied().unwrap_or_default();
        let is_full = self.watches.len() >= WATCHES_MAX;
        let will_do = |it: &&mut Watch| it.table == table && it.summary == *summary;
        let holder = if let Source::Holder(holder) = source { Some(holder) } else { None };
        if let Some(watch) = self.watches.iter_mut().find(will_do) {
            watch.audience.entry(holder).or_insert(floor);
            watch.wanted_at = now;
            watch.is_offered |= source == Source::Lanes;
        } else if !is_full {
            let debt = if holder.is_some() { DEBT_PER_CHANGE } else { 0 };
            self.watches.push(Watch {
                table,
                summary: summary.clone(),
                floor,
                audience: BTreeMap::from([(holder, floor)]),
                is_offered: debt == 0,
                binds_until: self.inherited_until,
                debt,
                forgiven_at: now + TRIAL,
                pardons: 0,
                wanted_at: now,
            });
        }
    }

    /// For an assurance to `holder` that lasts no longer than `until`. The next leader may start from any of `frontiers`.
    pub fn offer(
        &mut self,
        now: Moment,
        until: Moment,
        holder: SiteId,
        frontiers: [&Frontier; 2],
    ) -> Option<Vec<(TableId, Summary, Tick)>> {
        let offered = self.watches.iter_mut().filter(|it| it.is_offered && now < it.wanted_at + UNWANTED_AFTER);
        let offered = offered.filter(|watch| frontiers.iter().all(|frontier| watch.outlasts_leader(frontier)));
        let offered = Vec::from_iter(offered.filter_map(|watch| {
            let since = [None, Some(holder)].iter().filter_map(|it| watch.audience.get(it)).min()?;
            watch.binds_until = until;
            Some((watch.table, watch.summary.clone(), watch.floor.max(*since)))
        }));
        (!offered.is_empty()).then_some(offered)
    }
}

impl Watch {
    /// In the late lane a new leader answers at once, and knows only the summaries that are in the log.
    fn outlasts_leader(&self, frontier: &Frontier) -> bool {
        let terms = || frontier.own.late.iter().filter(|(it, _)| it.table.layout == self.table.layout);
        let mut logged = terms().filter(|(it, _)| it.table == self.table).filter_map(|(_, it)| it.summary.as_ref());
        terms().next().is_none() || logged.any(|summary| summary.covers(&self.summary))
    }

    fn pardon(&mut self) {
        self.debt = if self.pardons == 0 { 0 } else { DEBT_MAX - DEBT_PER_CHANGE };
        (self.is_offered, self.pardons) = (true, (self.pardons + 1).min(DOUBLINGS_MAX));
    }

    fn count(&mut self, now: Moment, is_change: bool) {
        if is_change {
            self.debt = (self.debt + DEBT_PER_CHANGE).min(DEBT_MAX);
            self.forgiven_at = now + FORGIVEN_AFTER * (1 << self.pardons);
        } else {
            self.debt = self.debt.saturating_sub(1);
        }
        if self.debt == 0 {
            self.pardons = 0;
        }
        self.is_offered = self.debt == 0 || self.is_offered && self.debt < DEBT_MAX;
    }
}

impl Contacts {
    /// A transaction here has read `summary` of one of `writer`'s late tables.
    pub fn wish(&mut self, writer: SiteId, table: TableId, summary: &Summary) {
        let wishes = &mut self.contact(writer).assurances.wishes;
        // So many come only from bounds that are parameters.
        let wish = (table, if wishes.len() < WISHES_MAX / 2 { summary.clone() } else { summary.rounded() });
        if !wishes.contains(&(table, summary.clone())) && !wishes.contains(&wish) {
            wishes.truncate(WISHES_MAX - 1);
            wishes.insert(0, wish);
        }
    }

    pub(super) fn hear_wishes(&mut self, now: Moment, holder: SiteId, wishes: &[(TableId, Summary)]) {
        wishes
            .iter()
            .for_each(|(table, summary)| self.assurances.watches.want(now, *table, summary, Source::Holder(holder)));
    }

    /// Takes in what the catalog's functions read of other sites' rows.
    pub fn foresee_summaries(&mut self, now: Moment, frontier: &Frontier, summaries: Vec<(TableId, Summary)>) {
        self.assurances.watches.of_catalog = summaries;
        self.review_watches(now, frontier);
    }

    /// Before assurances are given. A table that is not late needs no watch, and one that the cluster file declares late gets none.
    pub(super) fn review_watches(&mut self, now: Moment, frontier: &Frontier) {
        let (watches, late, plan) = (&mut self.assurances.watches, &self.assurances.late, &self.context.plan);
        let is_due = |table: TableId| {
            late.as_ref().is_some_and(|late| late.contains_key(&table.layout)) && !plan.declares_late(table.layout)
        };
        watches.watches.retain(|it| is_due(it.table) && now < it.binds_until.max(it.wanted_at + UNWANTED_AFTER));
        let promised = frontier.own.late.iter().map(|(fragment, terms)| (&fragment.table, &terms.summary));
        for (&table, summary) in promised.chain(frontier.choice.late.iter()).filter(|it| is_due(*it.0)) {
            summary.iter().for_each(|summary| watches.want(now, table, summary, Source::Lanes));
        }
        for (table, summary) in watches.of_catalog.clone().into_iter().filter(|it| is_due(it.0)) {
            watches.want(now, table, &summary, Source::Catalog);
        }
        watches.watches.iter_mut().filter(|it| !it.is_offered && now >= it.forgiven_at).for_each(Watch::pardon);
        watches.spreading.retain(|_, (_, until)| now < *until);
    }

    /// Whether a holder may count on some writes to this late table waiting for it.
    pub fn is_watching(&self, now: Moment, table: LayoutId) -> bool {
        self.assurances.watches.watches.iter().any(|it| it.table.layout == table && now < it.binds_until)
    }

    /// Whether `holder` is among those that a watched change of this late table waits for.
    pub fn watches_for(&self, now: Moment, holder: SiteId, table: LayoutId) -> bool {
        let Watches { watches, inherited_until, .. } = &self.assurances.watches;
        let mut audience = watches.iter().filter(|it| it.table.layout == table).flat_map(|it| it.audience.keys());
        now < *inherited_until || audience.any(|it| it.is_none_or(|it| it == holder))
    }

    /// A transaction commits in `tick`, with these `rows` of `fragment`. Returns the tick that the holders must see before it is answered.
    /// That may be an earlier one: whoever closes a sailing that has just been closed is told that it is, too.
    pub fn note_write(
        &mut self,
        now: Moment,
        tick: Tick,
        fragment: Fragment,
        rows: impl FnOnce() -> Vec<RowChange>,
    ) -> Option<Tick> {
        let (watches, executor) = (&mut self.assurances.watches, &self.context.executor);
        let last = watches.last_written.entry(fragment.table.layout).or_default();
        *last = tick.max(*last);
        watches.watches.iter().find(|it| it.table == fragment.table)?;
        let (rows, mut changed) = (rows(), Vec::new());
        for watch in watches.watches.iter_mut().filter(|it| it.table == fragment.table) {
            let summarize = |value| executor.summarize(value, &watch.summary);
            let count = changed.len();
            changed.extend(
                rows.iter().filter(|row| row.values.as_ref().is_none_or(|(old, new)| summarize(old) != summarize(new))),
            );
            let is_change = changed.len() > count;
            watch.count(now, is_change);
            if is_change && now >= watch.binds_until {
                watch.floor = watch.floor.max(tick);
                changed.truncate(count);
            }
        }
        let until = now + self.context.tuning.timeouts.holders_wait();
        for row in &changed {
            let last = watches.spreading.entry(row.key.clone()).or_default();
            *last = (tick.max(last.0), until);
        }
        #[cfg(debug_assertions)]
        if crate::Mistake::AnswerSecondClosing.is_planted() && changed.is_empty() {
            return None;
        }
        let prefix = fragment.prefix();
        let keys = rows.iter().map(|row| &row.key[..]).chain([&prefix[..]]);
        keys.filter_map(|key| watches.spreading.get(key)).map(|&(tick, _)| tick).max()
    }
}
