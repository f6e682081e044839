//! How many rows a plan is expected to give, and at what cost. Costs are in microseconds, as measured on rows that are in memory.

use crate::compile::Compiler;
use crate::compile::terms::terms_of;
use crate::error::Result;
use crate::plan::{Bound, Choice, Comparison, Data, Expr, Generator, Input, Probe, Scan, Select, Source, SubqueryKind};
use crate::stack;

const SCANNED_ROW: f64 = 0.35;
const FETCHED_ROW: f64 = 3.0;
const SOUGHT_RANGE: f64 = 6.0;
const HASHED_ROW: f64 = 0.35;
const PROBED_ROW: f64 = 0.08;
const COMPUTED_ROW: f64 = 0.1;
pub const SORTED_ROW: f64 = 0.6;
/// For a scan of every owner's rows. If another plan names the owners, that one waits for fewer ports, and outlives more failures.
const UNNAMED_OWNERS_HANDICAP: f64 = 1e7;
/// For a function's rows, or an array's elements, where nothing says how many there are.
const UNKNOWN_ROWS: f64 = 30.0;
/// Estimates are multiplied, and must stay finite.
const ESTIMATE_MAX: f64 = 1e30;

#[derive(Clone, Copy, Default)]
pub struct Estimate {
    pub rows: f64,
    /// Paid once in a statement, however often this runs. The handicaps are part of it.
    pub once: f64,
    /// The same, for hash tables that are kept. Most subqueries run many times, and share it.
    kept: f64,
    /// Paid before the first row.
    pub startup: f64,
    /// Paid bit by bit with the rows.
    pub run: f64,
}

impl Estimate {
    pub fn rows(rows: f64) -> Self {
        Self { rows, ..Self::default() }
    }

    pub fn total(&self) -> f64 {
        self.cost(1.0)
    }

    /// If only this `share` of its rows is fetched.
    pub fn cost(&self, share: f64) -> f64 {
        self.once + self.kept / UNKNOWN_ROWS + self.startup + self.run * share
    }

    /// With `next` run for each of its rows.
    pub fn then(&self, next: &Self) -> Self {
        Self {
            rows: (self.rows * next.rows).clamp(1.0, ESTIMATE_MAX),
            once: self.once + next.once,
            kept: self.kept + next.kept,
            startup: self.startup + next.startup,
            run: (self.run + self.rows * next.run).min(ESTIMATE_MAX),
        }
    }

    /// With all its rows collected before the first is given, at this cost for `each`.
    fn collected(self, each: f64) -> Self {
        Self { startup: self.startup + self.run + self.rows * each, run: self.rows * COMPUTED_ROW, ..self }
    }

    fn beside(self, other: Self) -> Self {
        Self {
            rows: self.rows + other.rows,
            once: self.once + other.once,
            kept: self.kept + other.kept,
            startup: self.startup,
            run: self.run + other.startup + other.run,
        }
    }
}

/// How much of a plan of so many `rows` must run for the first `wanted`. Those are seldom spread evenly, so it errs on the high side.
pub fn share_of(wanted: f64, rows: f64) -> f64 {
    (2.0 * wanted / rows.max(f64::MIN_POSITIVE)).min(1.0)
}

impl Compiler<'_> {
    pub(super) fn estimate_query(&mut self, select: &Select) -> Result<Estimate> {
        self.make_effort(8)?;
        let mut estimate = stack::with_stack(|| self.estimate_source(&select.source, select.filter.as_ref()))?;
        if let Some(grouping) = &select.grouping {
            let mut groups = 1.0;
            for (key, _) in &grouping.keys {
                groups = (groups / self.chance_of_equality(key)?.unwrap_or(0.005)).min(estimate.rows.max(1.0));
            }
            estimate.run *= if grouping.ends.is_empty() { 1.0 } else { share_of(1.0, estimate.rows) };
            estimate = Estimate {
                rows: groups,
                run: groups * COMPUTED_ROW,
                ..estimate.collected(if grouping.ends.is_empty() { COMPUTED_ROW } else { 0.0 })
            };
        }
        let needed = super::rows_needed(select, f64::INFINITY);
        if select.stops_early && select.grouping.is_none() || select.presorted > 0 {
            (estimate.run, estimate.rows) = (estimate.run * share_of(needed, estimate.rows), estimate.rows.min(needed));
        }
        if !select.sort.is_empty() || select.distinct || select.expansion.is_some() {
            estimate = estimate.collected(SORTED_ROW);
        }
        Ok(Estimate { rows: estimate.rows.min(needed), ..estimate })
    }

    /// For one combination of the earlier rows. A hash table is part of the `startup`.
    pub(super) fn estimate_input(&mut self, input: &Input) -> Result<Estimate> {
        let mut estimate = self.estimate_source(&input.source, input.filter.as_ref())?;
        if let Some(hashing) = &input.hashing {
            let mut share = 1.0;
            for [here, earlier] in &hashing.keys {
                share *= self.chance_of_match(here, earlier)?.unwrap_or(1.0 / estimate.rows.max(1.0));
            }
            let (building, found) = (estimate.collected(HASHED_ROW).startup, estimate.rows * share);
            estimate = Estimate { rows: found, startup: 0.0, run: PROBED_ROW * (1.0 + found), ..estimate };
            *(if hashing.kept.is_some() { &mut estimate.kept } else { &mut estimate.startup }) += building;
            estimate = self.filtered(estimate, hashing.rest.as_ref())?;
        }
        estimate.rows = estimate.rows.max(if input.optional { 1.0 } else { 0.0 });
        self.filtered(estimate, input.after.as_ref())
    }

    /// Also returns how many ranges it reads.
    pub(super) fn estimate_scan(&mut self, scan: &Scan, filter: Option<&Expr>) -> Result<(Estimate, f64)> {
        let terms = filter.map_or(vec![], terms_of);
        let (mut estimate, mut ranges, mut passing) = (Estimate::default(), 0.0, 0.0);
        let ways = if scan.arms.is_empty() { std::slice::from_ref(scan) } else { &scan.arms[..] };
        let probes = Vec::from_iter(ways.iter().flat_map(|way| way.probes.iter().map(move |probe| (way, probe))));
        // A long `OR` is judged by its first arms.
        let (judged, times) = (&probes[..probes.len().min(8)], (probes.len() as f64 / 8.0).max(1.0));
        for &(way, probe) in judged {
            let mut count = times;
            for choice in probe.owner.iter().chain(&probe.columns) {
                if let Choice::AnyOf(array) = choice {
                    count = (count * self.elements(array)?).min(ESTIMATE_MAX);
                    estimate.once += self.cost_of_test(array)?.once;
                }
            }
            if probe.owner.is_none() {
                count *= self.owners(&scan.table)?;
            }
            let keys = terms_of_probe(way, probe);
            let is_unique = probe.columns.len() + 1 >= way.unique_width() && probe.nulls == 0;
            let (read, passed) = match is_unique {
                true => (count, count * self.selectivity(&terms, false)?),
                false => {
                    let rows = self.rows_in(&scan.table)? * times;
                    let exact = keys
                        .iter()
                        .take(keys.len() - probe.bounds.iter().filter(|it| !matches!(it, Bound::Compare(..))).count());
                    let all = Vec::from_iter(exact.filter(|_| probes.len() == 1).chain(terms.iter().copied()));
                    let predicate = way.index().and_then(|index| index.formulas()?.predicate_at(way.row));
                    let read = rows * self.selectivity(&Vec::from_iter(keys.iter().chain(&predicate)), true)?;
                    (read, rows * self.selectivity(&all, false)? / probes.len() as f64)
                }
            };
            let (each_range, each_row) = match way.index {
                None if is_unique => (0.0, FETCHED_ROW),
                None if scan.arms.is_empty() => (SOUGHT_RANGE, SCANNED_ROW),
                Some(_) if scan.is_covered => (SOUGHT_RANGE, SCANNED_ROW),
                _ => (SOUGHT_RANGE, SCANNED_ROW + FETCHED_ROW),
            };
            (estimate.rows, estimate.run) = (estimate.rows + read, estimate.run + count * each_range + read * each_row);
            (ranges, passing) = (ranges + count, passing + passed.min(read));
        }
        if scan.owner_filter.is_none() && probes.iter().any(|(_, probe)| probe.owner.is_none()) {
            estimate.once += UNNAMED_OWNERS_HANDICAP;
        }
        if !scan.arms.is_empty() {
            estimate.startup += estimate.rows * SCANNED_ROW;
        }
        Ok((Estimate { rows: passing, ..self.with_cost_of_tests(estimate, &terms)? }, ranges))
    }

    /// How many elements an array is expected to have.
    pub(super) fn elements(&mut self, array: &Expr) -> Result<f64> {
        Ok(match array {
            Expr::Constant(value) => value.as_array().map_or(0, <[_]>::len) as f64,
            Expr::Array(elements) => elements.len() as f64,
            Expr::Subquery(subquery) => self.estimate_query(&subquery.select)?.rows.max(1.0),
            Expr::Element(operands) => self.elements(&operands[0])?,
            _ => UNKNOWN_ROWS,
        })
    }

    fn estimate_source(&mut self, source: &Source, filter: Option<&Expr>) -> Result<Estimate> {
        let computed = |rows: f64| Estimate { rows, run: rows * COMPUTED_ROW, ..Estimate::default() };
        let estimate = match source {
            Source::Table(scan) => return Ok(self.estimate_scan(scan, filter)?.0),
            Source::Nothing | Source::Unplanned(_) => computed(1.0),
            Source::Select(select) => self.estimate_query(select)?,
            Source::Values(rows) => computed(rows.len() as f64),
            Source::Function { generator, arguments, .. } => computed(match (generator, &arguments[..]) {
                (Generator::Single, _) => 1.0,
                (Generator::Unnest, [array, ..]) => self.elements(array)?,
                (Generator::Series(_), [Expr::Constant(first), Expr::Constant(last), Expr::Constant(step)])
                    if let (Some(first), Some(last), Some(step)) = (first.as_int(), last.as_int(), step.as_int()) =>
                {
                    ((last as f64 - first as f64) / (step as f64).abs().max(1.0)).abs() + 1.0
                }
                _ => UNKNOWN_ROWS,
            }),
            Source::Join(inputs) => self.estimate_join(inputs)?,
            Source::FullJoin(join) => {
                self.estimate_join(&join.sides[1])?.collected(HASHED_ROW).beside(self.estimate_join(&join.sides[0])?)
            }
            Source::Combination(both) => {
                self.estimate_query(&both.branches[0].select)?.beside(self.estimate_query(&both.branches[1].select)?)
            }
            // It runs whatever the plan, so only its rows count. Each such query may read the one before it twice.
            Source::Stored(stored) => match &stored.statement {
                Data::Select(select) if self.planning.may_try_more() => computed(self.estimate_query(select)?.rows),
                _ => computed(UNKNOWN_ROWS),
            },
            Source::Recursive(_) => computed(UNKNOWN_ROWS),
            Source::Working(_) => computed(3.0),
        };
        self.filtered(estimate, filter)
    }

    fn estimate_join(&mut self, inputs: &[Input]) -> Result<Estimate> {
        let mut estimate = Estimate::rows(1.0);
        for (at, input) in inputs.iter().enumerate() {
            let mut next = self.estimate_input(input)?;
            if at > 0 && input.hashing.is_none() {
                (next.startup, next.run) = (0.0, next.startup + next.run);
            }
            estimate = estimate.then(&next);
        }
        Ok(estimate)
    }

    fn filtered(&mut self, estimate: Estimate, filter: Option<&Expr>) -> Result<Estimate> {
        let terms = filter.map_or(vec![], terms_of);
        Ok(Estimate {
            rows: estimate.rows * self.selectivity(&terms, false)?,
            ..self.with_cost_of_tests(estimate, &terms)?
        })
    }

    /// Adds what the subqueries in `terms` cost. They are tested after the other terms.
    fn with_cost_of_tests(&mut self, mut estimate: Estimate, terms: &[&Expr]) -> Result<Estimate> {
        let (cheap, dear): (Vec<&Expr>, Vec<&Expr>) = terms.iter().partition(|term| term.reads_no_table());
        for term in dear {
            let cost = self.cost_of_test(term)?;
            estimate.once += cost.once;
            estimate.run += estimate.rows * self.selectivity(&cheap, false)? * cost.run;
        }
        Ok(estimate)
    }

    /// Its `run` is for one row.
    fn cost_of_test(&mut self, expr: &Expr) -> Result<Estimate> {
        let (mut cost, mut left) = (Estimate::default(), vec![expr]);
        while let Some(expr) = left.pop().filter(|_| self.planning.may_try_more()) {
            left.extend(expr.children());
            match expr {
                Expr::Subquery(subquery) => {
                    let own = self.estimate_query(&subquery.select)?;
                    let share = if subquery.kind == SubqueryKind::Exists { share_of(1.0, own.rows) } else { 1.0 };
                    cost.once += own.once + own.kept;
                    *(if subquery.memo.is_some() { &mut cost.once } else { &mut cost.run }) +=
                        own.startup + own.run * share;
                }
                Expr::Call { .. } => cost.run += FETCHED_ROW,
                _ => {}
            }
        }
        Ok(cost)
    }
}

/// What the keys of a probe say of its rows. Those that its bounds only suggest come last.
fn terms_of_probe(scan: &Scan, probe: &Probe) -> Vec<Expr> {
    let column = |position: usize| Expr::Slot(scan.row + scan.key()[position]);
    let owner = probe.owner.iter().filter(|_| scan.table.home.is_none()).map(|choice| (0, choice));
    let mut terms = Vec::from_iter(owner.chain((1..).zip(&probe.columns)).map(|(position, choice)| match choice {
        Choice::One(value) if probe.takes_null(position - position.min(1)) && position > 0 => {
            Expr::Same(Box::new([column(position), value.clone()]))
        }
        Choice::One(value) => Expr::Compare(Comparison::Equal, Box::new([column(position), value.clone()])),
        Choice::AnyOf(array) => Expr::Member { operands: Box::new([column(position), array.clone()]), sorted: false },
    }));
    let compare = |comparison, value| Expr::Compare(comparison, Box::new([column(probe.columns.len() + 1), value]));
    let mut suggested = Vec::new();
    for bound in &probe.bounds {
        match bound {
            Bound::Compare(Comparison::NotEqual, _) => {
                terms.push(Expr::Not(Box::new(Expr::Same(Box::new([column(probe.columns.len() + 1), Expr::NULL])))));
            }
            Bound::Compare(comparison, value) => terms.push(compare(*comparison, value.clone())),
            Bound::Near(comparison, _) => suggested.push(compare(*comparison, Expr::Slot(usize::MAX))),
            Bound::Like(pattern) => {
                let prefix = pattern.as_constant().and_then(|it| it.as_str()).map(Bound::literal_prefix);
                let end = |suffix: &str| {
                    prefix.map_or(Expr::Slot(usize::MAX), |it| {
                        Expr::Constant(tidemark_value::Value::text([it, suffix].concat()))
                    })
                };
                suggested.push(Expr::And(vec![
                    compare(Comparison::GreaterOrEqual, end("")),
                    compare(Comparison::Less, end("\u{10ffff}")),
                ]));
            }
        }
    }
    terms.extend(suggested);
    terms
}
