//! Proposes the site's [`Cover`]. It knows which tables are *unawaited*, with one lane or two: those that hold what bookings make, and not
//! what they go by. Their writes are answered without waiting for holders, unless they change a [steady](super::steadiness) summary.
//!
//! A transaction *consults* a table if it reads other sites' rows of it, and writes only other tables. Those are its *outcomes*. A
//! table is unawaited if it is an outcome and is seldom consulted. That is known from four sources, of which the first that speaks counts:
//! the cluster file, the samples ([`Evidence`]), the catalog's functions, and a place in the late lane. A table of which none speaks is
//! awaited.
//!
//! A wrong verdict only moves a wait, since whoever reads what is not covered asks its writer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidemark_base::{CatalogUses, FunctionUses, LayoutId, Position, Summary, TableId};
use tidemark_wire::cover::Cover;
use tidemark_wire::schema::ChangeNumber;
use tidemark_wire::traffic::{LaneChoice, Shape, SummaryVerdicts, Verdicts};

use super::foresight::{Foresight, widen};
use super::sampler::{LISTED_MAX, News};
use crate::background::{CatalogJob, Job};
use crate::context::Context;
use crate::leader::Host;
use crate::site::Frontier;
use crate::{BackgroundJob, Output, SchemaVersion, Term};

/// This many writes that consult nothing say as much as one outcome.
const PLAIN_WRITES_PER_OUTCOME: f64 = 64.0;
/// A table becomes unawaited with this many outcomes for each time that it is consulted, and ceases to be with fewer than that.
const UNAWAITED_FROM: f64 = 4.0;
const AWAITED_BELOW: f64 = 2.0;
/// How many consulting transactions the catalog's verdict is worth.
const CATALOG_WEIGHT: f64 = 4.0;
/// About this many of each table's transactions are remembered, however long ago they were.
const REMEMBERED: f64 = 512.0;

#[derive(Default)]
pub(in crate::leader) struct Awaiting {
    pub(super) by_catalog: Verdicts,
    pub(super) foresight: Foresight,
    /// What the functions that write read of other sites' rows, if most writes would leave it alone.
    pub(super) summaries: Vec<(TableId, Summary)>,
    pub(super) unawaited: BTreeSet<LayoutId>,
    /// The last choice that was held against that.
    anticipated: Option<Position>,
    /// The schema that those are of, or are being worked out for.
    schema: Option<SchemaVersion>,
    change: ChangeNumber,
    is_in_background: bool,
    /// The context and the choice with which the tables were last listed.
    listed_for: Option<(Arc<Context>, Position)>,
}

/// What the samples of all sites say of each table.
#[derive(Default)]
pub(super) struct Evidence(BTreeMap<LayoutId, Counts>);

#[derive(Default)]
struct Counts {
    consulted: f64,
    outcomes: f64,
    plain_writes: f64,
}

impl Awaiting {
    /// A choice that adds what this site foresees or has just sampled, if the present one lacks any of that. Any site may make it at
    /// once. It touches only what the decider has left open, and sites with the same schema foresee the same, so none undoes another's.
    pub fn anticipate(&mut self, frontier: &Frontier, samples: Option<News>) -> Option<LaneChoice> {
        let current = &*frontier.choice;
        if self.anticipated.replace(current.made) == Some(current.made) && samples.is_none() {
            return None;
        }
        let mut choice = current.clone();
        let is_up_to_date = !self.is_in_background && current.foreseen_by <= Some(self.change);
        if current.is_measured.is_none() && is_up_to_date && !self.foresight.late.is_empty() {
            let late = Arc::make_mut(&mut choice.late);
            self.foresight.apply_to(late);
            late.retain(|&table, _| !frontier.is_dropped(table));
            let needs = samples.iter().flat_map(|news| &news.traffic.needs).filter(|(_, needed)| needed.only_clamps());
            for ((table, _), needed) in needs {
                late.get_mut(table).into_iter().for_each(|summary| widen(summary, needed));
            }
            if choice.late != current.late {
                choice.foreseen_by = Some(self.change);
            }
        }
        let shapes = samples.iter().flat_map(|news| news.traffic.shapes.keys());
        for &table in shapes.filter(|shape| !consulted_by(shape).is_empty()).flat_map(|shape| &shape.shared_writes) {
            let has_room = choice.sampled.as_ref().is_none_or(|verdicts| verdicts.len() < LISTED_MAX);
            if has_room && !all_verdicts(&choice, &self.by_catalog).contains_key(&table) {
                choice.sampled.get_or_insert_default().insert(table, true);
            }
        }
        for (table, needed) in samples.iter().flat_map(News::needs_of_counters) {
            self.promise(&mut choice, table, needed);
        }
        (choice != *current).then_some(choice)
    }

    /// Takes a client's word that a summary is steady, unless it is being measured already. The decider may find otherwise.
    fn promise(&self, choice: &mut LaneChoice, table: TableId, needed: &Summary) {
        let covers = |(of, summary): &(TableId, Summary)| *of == table && summary.covers(needed);
        if choice.late.contains_key(&table)
            && choice.candidates.len() < LISTED_MAX
            && !choice.candidates.iter().any(covers)
        {
            Arc::make_mut(&mut choice.late).entry(table).and_modify(|summary| widen(summary, needed));
            let candidates = Arc::make_mut(&mut choice.candidates);
            candidates.push((table, needed.clone()));
            candidates.sort();
        }
        let listed = || choice.steady.iter().flat_map(BTreeMap::keys);
        if self.unawaited.contains(&table.layout) && listed().count() < LISTED_MAX && !listed().any(covers) {
            choice.steady.get_or_insert_default().insert((table, needed.clone()), true);
        }
    }

    /// What the site should cover, if that may have changed.
    pub fn review(&mut self, host: &mut Host, term: Term, choice: &LaneChoice) -> Option<Cover> {
        let context = &host.replica.view.context;
        // Which of a function's reads count depends on the placement.
        if self.listed_for.take_if(|(old, _)| !Arc::ptr_eq(old, context)).is_some() {
            self.schema = None;
        }
        self.follow_catalog(host, term);
        if self.listed_for.as_ref().is_some_and(|(_, made)| *made == choice.made) {
            return None;
        }
        self.listed_for = Some((context.clone(), choice.made));
        let learned = all_verdicts(choice, &self.by_catalog).into_iter().filter(|&(_, is_unawaited)| is_unawaited);
        let (settings, placement) = (&context.plan.settings, context.placement());
        let declared = settings.late_tables.iter().chain(settings.allow_stale.iter().flatten());
        self.unawaited = learned.map(|(it, _)| it).chain(declared.map(|name| placement.layout(name))).collect();
        self.unawaited
            .retain(|&it| placement.layout_name(it).is_none_or(|name| !settings.await_holders.contains(name)));
        let mut steady = SummaryVerdicts::from_iter(self.summaries.iter().map(|it| (it.clone(), true)));
        steady.extend(choice.steady.clone().into_iter().flatten());
        let summaries = steady.into_iter().filter_map(|(summary, is_steady)| is_steady.then_some(summary)).collect();
        Some(Cover { unawaited: self.unawaited.clone(), summaries, followed: BTreeSet::new() })
    }

    /// `None` if they could not be read. The earlier verdicts then stand.
    pub fn note_catalog(&mut self, context: &Context, uses: Option<CatalogUses>) {
        self.is_in_background = false;
        if let Some(uses) = uses {
            let (settings, placement) = (&context.plan.settings, context.placement());
            let copied = placement.spec().copies.iter().filter(|(_, owners)| owners.values().any(|it| !it.is_empty()));
            self.by_catalog =
                judge_functions(&uses.functions, &copied.map(|(name, _)| placement.layout(name)).collect());
            let mut verdicts = self.by_catalog.clone();
            for (names, is_unawaited) in [(&settings.late_tables, true), (&settings.await_holders, false)] {
                verdicts.extend(names.iter().map(|name| (placement.layout(name), is_unawaited)));
            }
            let needs = uses.functions.iter().filter(|it| !it.writes.is_empty()).flat_map(|it| &it.needs);
            let clamps =
                needs.filter_map(|(table, it)| Some((*table, it.as_ref().filter(|it| it.only_clamps())?.rounded())));
            self.summaries = BTreeSet::from_iter(clamps).into_iter().take(LISTED_MAX).collect();
            self.foresight = Foresight::new(&context.plan, &uses, &verdicts);
            (self.listed_for, self.anticipated) = (None, None);
        }
    }

    fn follow_catalog(&mut self, host: &mut Host, term: Term) {
        let view = &host.replica.view;
        if self.is_in_background || self.schema.as_ref().is_some_and(|version| view.has_schema_version(version)) {
            return;
        }
        (self.schema, self.change) = (view.schema_version(Position::MAX), view.frontier.changes.adopted);
        let job = CatalogJob { view: view.clone() };
        match job.run(host.now, view.context.tuning.limits.serial_units_max) {
            None => {
                self.is_in_background = true;
                host.outputs.push(Output::RunInBackground(BackgroundJob { term, job: Job::Catalog(job) }));
            }
            uses => self.note_catalog(&view.context, uses),
        }
    }
}

/// Those of every source but the cluster file.
fn all_verdicts(choice: &LaneChoice, by_catalog: &Verdicts) -> Verdicts {
    let mut verdicts: Verdicts = choice.late.keys().map(|table| (table.layout, true)).collect();
    verdicts.extend(by_catalog.iter().chain(choice.sampled.iter().flatten()));
    verdicts
}

/// It speaks only of the `copied` tables. A function that goes by its own site's rows of one has outcomes too.
fn judge_functions(functions: &[FunctionUses], copied: &BTreeSet<LayoutId>) -> Verdicts {
    let mut verdicts = Verdicts::new();
    for FunctionUses { reads, writes, .. } in functions.iter().filter(|it| !it.writes.is_empty()) {
        let writes: BTreeSet<_> = writes.iter().map(|table| table.layout).collect();
        let inputs = || reads.iter().filter(|(table, _)| copied.contains(table) && !writes.contains(table));
        verdicts.extend(inputs().filter(|(_, may_be_others)| **may_be_others).map(|(&table, _)| (table, false)));
        for &table in writes.intersection(copied).filter(|_| inputs().next().is_some()) {
            verdicts.entry(table).or_insert(true);
        }
    }
    verdicts
}

fn consulted_by(shape: &Shape) -> BTreeSet<LayoutId> {
    let is_written = |&table: &LayoutId| shape.writes.iter().any(|written| written.layout == table);
    let read = shape.remote_reads.iter().map(|read| read.table.layout);
    read.filter(|table| !shape.writes.is_empty() && !is_written(table)).collect()
}

impl Evidence {
    pub fn note(&mut self, shape: &Shape, count: f64) {
        let consulted = consulted_by(shape);
        consulted.iter().for_each(|&table| self.0.entry(table).or_default().consulted += count);
        for &table in &shape.shared_writes {
            let counts = self.0.entry(table).or_default();
            *if consulted.is_empty() { &mut counts.plain_writes } else { &mut counts.outcomes } += count;
        }
    }

    /// The verdicts that should follow the `current` ones.
    pub fn judge(&mut self, current: &LaneChoice, by_catalog: &Verdicts) -> Verdicts {
        let (before, mut verdicts) = (all_verdicts(current, by_catalog), current.sampled.clone().unwrap_or_default());
        for (&table, Counts { consulted, outcomes, plain_writes }) in &mut self.0 {
            let doubt = |is_unawaited| if by_catalog.get(&table) == Some(&is_unawaited) { CATALOG_WEIGHT } else { 0.0 };
            let credit = *outcomes + *plain_writes / PLAIN_WRITES_PER_OUTCOME;
            let was_unawaited = before.get(&table) == Some(&true);
            let is_unawaited = match was_unawaited {
                true => credit >= AWAITED_BELOW * (*consulted - doubt(true)),
                false => credit >= 1.0 + UNAWAITED_FROM * (*consulted + doubt(false)),
            };
            if is_unawaited != was_unawaited {
                verdicts.insert(table, is_unawaited);
            }
            let kept = (REMEMBERED / (*consulted + *outcomes + *plain_writes)).min(1.0);
            [consulted, outcomes, plain_writes].into_iter().for_each(|count| *count *= kept);
        }
        // The verdicts travel in every ping. A table that loses its own starts again from the safe side.
        while verdicts.len() > LISTED_MAX
            && let Some(&table) = verdicts.keys().min_by_key(|table| self.0.contains_key(table))
        {
            verdicts.remove(&table);
            self.0.remove(&table);
        }
        verdicts
    }
}

#[cfg(test)]
mod tests {
    use tidemark_wire::traffic::RemoteRead;

    use super::*;

    const PLANS: LayoutId = LayoutId(3);
    const SAILINGS: LayoutId = LayoutId(4);
    const WEATHER: LayoutId = LayoutId(5);
    const INVOICES: LayoutId = LayoutId(6);

    fn shape(reads: &[LayoutId], writes: &[LayoutId]) -> Shape {
        let table = |&layout| TableId { layout, serial: 0 };
        let read = |table| RemoteRead { table, pattern: None, has_several_writers: false, is_on_backedge: false };
        Shape {
            writes: writes.iter().map(table).collect(),
            shared_writes: writes.to_vec(),
            remote_reads: reads.iter().map(table).map(read).collect(),
            ..Shape::default()
        }
    }

    /// The unawaited tables after each look.
    fn unawaited_after(looks: &[&[(&Shape, f64)]]) -> Vec<Vec<LayoutId>> {
        let (mut evidence, mut choice) = (Evidence::default(), LaneChoice::default());
        let look = |samples: &&[(&Shape, f64)]| {
            samples.iter().for_each(|(shape, count)| evidence.note(shape, *count));
            choice.sampled = Some(evidence.judge(&choice, &Verdicts::new()));
            choice
                .sampled
                .iter()
                .flatten()
                .filter(|(_, is_unawaited)| **is_unawaited)
                .map(|(&table, _)| table)
                .collect()
        };
        looks.iter().map(look).collect()
    }

    #[test]
    fn one_booking_shows_its_outcomes_for_good_and_a_rare_report_changes_nothing() {
        let (book, report) = (shape(&[PLANS, SAILINGS], &[SAILINGS]), shape(&[SAILINGS], &[INVOICES]));
        let unawaited = unawaited_after(&[&[(&book, 1.0)], &[], &[(&book, 20.0), (&report, 1.0)]]);
        assert_eq!(unawaited, [vec![SAILINGS], vec![SAILINGS], vec![SAILINGS, INVOICES]]);
    }

    #[test]
    fn a_table_that_bookings_consult_is_awaited_whatever_its_own_writers_consult() {
        let (book, replan) = (shape(&[PLANS], &[SAILINGS]), shape(&[WEATHER], &[PLANS]));
        let unawaited = unawaited_after(&[&[(&replan, 1.0)], &[(&book, 1.0)], &[(&book, 28.0), (&replan, 100.0)]]);
        assert_eq!(unawaited, [[PLANS], [SAILINGS], [SAILINGS]]);
    }

    #[test]
    fn a_table_that_nobody_consults_is_unawaited_only_after_many_writes() {
        let (write, fruitless) = (shape(&[], &[PLANS]), shape(&[PLANS], &[]));
        assert_eq!(unawaited_after(&[&[(&write, 63.0), (&fruitless, 9.0)], &[(&write, 1.0)]]), [vec![], vec![PLANS]]);
    }

    #[test]
    fn a_function_keeps_a_table_awaited_only_if_it_writes_and_may_read_other_sites_rows() {
        let uses = |reads: &[_], writes: &[_]| FunctionUses {
            reads: reads.iter().copied().collect(),
            writes: writes.iter().map(|&layout| TableId { layout, serial: 0 }).collect(),
            ..FunctionUses::default()
        };
        let functions = [
            uses(&[(PLANS, true), (SAILINGS, true)], &[SAILINGS]),
            uses(&[(WEATHER, true)], &[PLANS]),
            uses(&[(SAILINGS, false)], &[INVOICES]),
            uses(&[(SAILINGS, true)], &[]),
        ];
        let verdicts = judge_functions(&functions, &[PLANS, SAILINGS, WEATHER].into());
        assert_eq!(verdicts, [(PLANS, false), (SAILINGS, true), (WEATHER, false)].into());
        assert_eq!(judge_functions(&[uses(&[(PLANS, true)], &[PLANS])], &[PLANS].into()), Verdicts::new());
    }
}
