//! Describes a sample of this site's commits.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidemark_base::{Detail, Fragment, LayoutId, Mode, Moment, SiteId, Summary, TableId};
use tidemark_wire::traffic::{LaneChoice, RemoteRead, Shape, SummaryChanges, Traffic};

use crate::context::Context;
use crate::run::Ran;
use crate::site::Frontier;

/// About this many commits are looked at for each report.
const SAMPLES: u32 = 200;
/// The choice goes by all sites' reports together. So among very many, each looks at its part of this, or at a fifth of the usual.
const SAMPLES_IN_ALL: u32 = 3200;
/// A transaction with more reads or writes than this is left out. It is too long for a lane to make it quick.
const ROWS_MAX: usize = 256;
/// Bounds each of a report's lists.
pub(super) const LISTED_MAX: usize = 64;

pub(in crate::leader) struct Sampler {
    context: Arc<Context>,
    traffic: Traffic,
    /// One commit in this many is looked at, and stands for them all.
    stride: u32,
    commits: u32,
    report_at: Moment,
    has_news: bool,
    /// The keys among the traffic's `needs` that transactions with counters have read, or that those with busy columns await.
    counted: BTreeSet<(TableId, Summary)>,
}

/// What has been sampled since the last report.
#[derive(Clone, Copy)]
pub(in crate::leader) struct News<'a> {
    pub traffic: &'a Traffic,
    counted: &'a BTreeSet<(TableId, Summary)>,
}

impl News<'_> {
    /// What transactions with counters or busy columns have needed of other sites' rows.
    pub fn needs_of_counters(&self) -> impl Iterator<Item = (TableId, &Summary)> {
        self.counted.iter().filter_map(|key| Some((key.0, self.traffic.needs.get(key)?)))
    }
}

impl Sampler {
    pub fn new(context: Arc<Context>) -> Self {
        let (traffic, counted) = Default::default();
        Self { context, traffic, counted, stride: 1, commits: 0, report_at: Moment(0), has_news: false }
    }

    /// `ran` is about to commit.
    pub fn note(&mut self, ran: &Ran, holds_rows: bool, frontier: &Frontier) {
        self.commits += 1;
        if !self.commits.is_multiple_of(self.stride) {
            return;
        }
        if ran.packed.is_some() || ran.writes.len() > ROWS_MAX || ran.reads.iter().nth(ROWS_MAX).is_some() {
            return;
        }
        let mut shape = Shape { holds_rows, ..Shape::default() };
        for fragment in ran.writes.fragments().filter(|&fragment| is_users(fragment)) {
            shape.writes.push(fragment.table);
            shape.shared_writes.extend(self.context.users_of_rows(fragment).next().map(|_| fragment.table.layout));
            shape.has_eager_peers |= self.context.holding(fragment).is_some_and(|it| !it.eager_peers.is_empty());
            self.note_changes(ran, fragment, frontier);
        }
        shape.shared_writes.sort_unstable();
        shape.shared_writes.dedup();
        self.note_reads(ran, &mut shape);
        for tables in [&mut shape.writes, &mut shape.own_reads] {
            tables.sort_unstable();
            tables.dedup();
        }
        let is_known = self.traffic.shapes.contains_key(&shape);
        if self.traffic.shapes.len() < LISTED_MAX || is_known {
            self.has_news |= !is_known;
            *self.traffic.shapes.entry(shape).or_default() += self.stride;
        }
    }

    /// There is some if a new kind of transaction has just been sampled.
    pub fn take_news(&mut self) -> Option<News<'_>> {
        std::mem::take(&mut self.has_news).then_some(News { traffic: &self.traffic, counted: &self.counted })
    }

    /// What has been sampled since the last report, if the next is due and there is anything to say.
    pub fn take_report(&mut self, now: Moment, choice: &LaneChoice) -> Option<Traffic> {
        if now < self.report_at {
            return None;
        }
        self.report_at = now + self.context.tuning.clocks.choice_interval;
        let samples = (SAMPLES_IN_ALL / self.context.placement().site_count() as u32).clamp(SAMPLES / 5, SAMPLES);
        self.stride = (std::mem::take(&mut self.commits) / samples).max(1);
        self.counted.clear();
        let traffic = Traffic { choice: choice.made, ..std::mem::take(&mut self.traffic) };
        (!traffic.shapes.is_empty()).then_some(traffic)
    }

    /// A block has needed its phase to be so many steps longer. One that no stretch would save does not count.
    pub fn note_stretch_needed(&mut self, steps: u64) {
        if let Some(count) = self.traffic.stretches_needed.get_or_insert_default().get_mut(steps as usize) {
            *count = count.saturating_add(1);
        }
    }

    fn note_reads(&mut self, ran: &Ran, shape: &mut Shape) {
        let (placement, site) = (self.context.placement(), self.context.site);
        // By table and pattern: the first other writer, and the rest of what is known.
        let mut remote: BTreeMap<(TableId, Option<Summary>), (SiteId, bool, bool)> = BTreeMap::new();
        for read in ran.reads.iter().filter(|read| is_users(read.keys.fragment())) {
            let fragment = read.keys.fragment();
            if self.context.holding(fragment).is_none_or(|holding| holding.mode == Mode::Own) {
                shape.own_reads.push(fragment.table);
                continue;
            }
            let pattern = read.summary.map(Summary::pattern);
            if let Some((pattern, summary)) = pattern.clone().zip(read.summary)
                && self.traffic.needs.len() < LISTED_MAX
            {
                if ran.result.as_ref().is_ok_and(|it| it.has_counters)
                    && summary.columns().any(|it| it.1 != Detail::Whole)
                {
                    self.has_news |= self.counted.insert((fragment.table, pattern.clone()));
                }
                self.traffic.needs.entry((fragment.table, pattern)).or_default().widen(summary);
            }
            if let Some(awaited) = read.summary.and_then(Summary::awaited)
                && self.traffic.needs.len() < LISTED_MAX
            {
                let key = (fragment.table, awaited.pattern());
                self.has_news |= self.counted.insert(key.clone());
                self.traffic.needs.entry(key).or_default().widen(&awaited);
            }
            for &writer in placement.writers(fragment.owner).iter().filter(|&&writer| writer != site) {
                let known = remote.entry((fragment.table, pattern.clone())).or_insert((writer, false, false));
                (known.1, known.2) = (known.1 || known.0 != writer, known.2 || placement.is_above(site, writer));
            }
        }
        let describe = |((table, pattern), (_, has_several_writers, is_on_backedge))| RemoteRead {
            table,
            pattern,
            has_several_writers,
            is_on_backedge,
        };
        shape.remote_reads = remote.into_iter().map(describe).collect();
    }

    /// A row that the run's memo no longer has counts as changed.
    fn note_changes(&mut self, ran: &Ran, fragment: Fragment, frontier: &Frontier) {
        let count = |changes: &mut SummaryChanges, summary: &Summary| {
            let summarize = |value| self.context.executor.summarize(value, summary);
            let is_changed = ran.writes.within(fragment).any(|(key, _, new)| {
                let old = ran.memo.as_ref().and_then(|memo| memo.value_of(key));
                old.zip(new).is_none_or(|(old, new)| summarize(old) != summarize(new))
            });
            let (changed, written) = changes.entry((fragment.table, summary.clone())).or_default();
            (*changed, *written) = (*changed + self.stride * u32::from(is_changed), *written + self.stride);
        };
        let (choice, is_of_table) = (&frontier.choice, |(table, _): &&(TableId, Summary)| *table == fragment.table);
        choice.candidates.iter().filter(is_of_table).for_each(|(_, summary)| count(&mut self.traffic.changes, summary));
        if self.context.users_of_rows(fragment).next().is_some() {
            let (changes, existence) = (self.traffic.summary_changes.get_or_insert_default(), Summary::default());
            let listed = choice.steady.iter().flat_map(BTreeMap::keys).filter(is_of_table).map(|(_, summary)| summary);
            listed.filter(|it| **it != existence).chain([&existence]).for_each(|summary| count(changes, summary));
        }
    }
}

fn is_users(fragment: Fragment) -> bool {
    fragment.table.layout >= LayoutId::PRIVATE
}
