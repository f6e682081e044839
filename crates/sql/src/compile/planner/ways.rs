//! Chooses the way to a table's rows: by its primary key, by an index, or by several of those for the arms of an `OR`.

use std::collections::BTreeSet;

use tidemark_value::key::round_trips;

use super::estimate::{SORTED_ROW, share_of};
use crate::compile::Compiler;
use crate::compile::seek::{Precision, plan_keys, precision, ways};
use crate::compile::seek_order::{Following, Ordered, follow_all, set_nulls_apart};
use crate::compile::terms::{conjunction, terms_of};
use crate::error::Result;
use crate::plan::{Expr, Scan, Slot};

/// For an index whose keys are less well known than those of another way. Like all costs, it is in microseconds.
const LESS_PRECISE_HANDICAP: f64 = 100.0;
/// For scanning rows that an index would have spared, or for giving up the summaries, which no index has.
const WIDER_HANDICAP: f64 = 10_000.0;
/// The most arms of an `OR` that are each given a way of their own.
const ARMS_MAX: usize = 16;

/// What is wanted of the rows of a source.
#[derive(Clone, Copy)]
pub struct Goal<'goal> {
    /// The columns that are read, unless the rows are needed whole.
    pub read: Option<&'goal BTreeSet<Slot>>,
    pub orders: &'goal [Vec<Ordered<'goal>>],
    /// About how many rows will do, if they come in those orders.
    pub wanted: f64,
    /// Exactly how many.
    pub limit: Option<&'goal Expr>,
    /// Whether there is no other source, so that no two rows of the result have the same key.
    pub is_alone: bool,
    /// Whether only a way that gives the orders is of interest.
    pub must_follow: bool,
}

struct Way {
    scan: Scan,
    filter: Option<Expr>,
    precision: Precision,
    followings: Vec<Following>,
}

impl<'goal> Goal<'goal> {
    pub fn all(read: Option<&'goal BTreeSet<Slot>>) -> Self {
        Self { read, orders: &[], wanted: f64::INFINITY, limit: None, is_alone: false, must_follow: false }
    }
}

impl Compiler<'_> {
    /// A scan of whole rows for a statement that writes them, and what is left of its condition.
    pub fn plan_write(&mut self, mut scan: Scan, mut filter: Option<Expr>) -> Result<(Scan, Option<Expr>)> {
        self.choose_way(&mut scan, &mut filter, Goal::all(None))?;
        // A compare-and-set that has lost does not evaluate its condition, so that must have no effects.
        let terms = filter.iter().filter(|filter| !filter.is_volatile()).flat_map(terms_of);
        scan.expected_version = terms.into_iter().find_map(|term| scan.version_demanded_by(term)).cloned();
        self.count_copies().map(|()| (scan, filter))
    }

    /// Narrows a whole `scan`, and takes out of `filter` what it then need not test. Returns how it gives the goal's orders, if it does.
    pub fn choose_way(&mut self, scan: &mut Scan, filter: &mut Option<Expr>, goal: Goal) -> Result<Vec<Following>> {
        let terms = filter.as_ref().map_or(vec![], terms_of);
        let nodes = 8 + filter.as_ref().map_or(0, Expr::nodes);
        self.make_effort(nodes * (1 + scan.table.indexes.len()))?;
        let mut all: Vec<_> = match scan.table.indexes.is_empty() {
            true => vec![(Precision::default(), scan.clone())],
            false => ways(scan, &terms).map(|way| (way.precision(terms.clone()), way)).collect(),
        };
        let best = all.iter().map(|(precision, _)| *precision).max().unwrap_or_default();
        if best.is_unique() && (!goal.must_follow || goal.orders.is_empty()) {
            // Of several, the last is the primary key, which is read directly.
            all.drain(..all.iter().rposition(|(precision, _)| *precision == best).unwrap_or(0));
            all.truncate(1);
        }
        let mut candidates = Vec::new();
        for (precision, mut scan) in all {
            let is_of_use = scan.index().is_none_or(|index| index.predicate().is_some()) || precision.seeks();
            if is_of_use || goal.wanted.is_finite() && goal.orders.iter().any(|order| Ordered::may_follow(order, &scan))
            {
                let mut filter = filter.clone();
                let mut freedom = plan_keys(&mut scan, &mut filter);
                let is_split = goal.wanted.is_finite() && set_nulls_apart(&mut scan, &mut freedom, goal.orders);
                scan.is_covered = goal.read.is_some_and(|read| covers(&scan, |slot| read.contains(&slot)));
                let mut followings = followings(&scan, &freedom, goal);
                followings.iter_mut().for_each(|following| following.only_by_range |= is_split);
                candidates.extend((is_of_use || !followings.is_empty()).then_some(Way {
                    scan,
                    filter,
                    precision,
                    followings,
                }));
            }
        }
        if !best.is_unique() && !scan.table.indexes.is_empty() {
            candidates.extend(self.way_by_arms(scan, &terms, goal)?);
        }
        if goal.must_follow && candidates.iter().any(|way| !way.followings.is_empty()) {
            candidates.retain(|way| !way.followings.is_empty());
        }
        let mut chosen = (0, f64::INFINITY);
        for at in (0..candidates.len()).filter(|_| candidates.len() > 1) {
            let cost = self.cost_of_way(&candidates[at], goal)? + handicap(&candidates[at], &candidates, goal);
            if cost <= chosen.1 {
                chosen = (at, cost);
            }
        }
        let way = candidates.swap_remove(chosen.0);
        (*scan, *filter) = (way.scan, way.filter);
        scan.limits_each_range = way.followings.iter().any(|following| following.only_by_range);
        scan.turn = way.followings.iter().find_map(|following| following.turn);
        self.copies.note_probes(scan);
        Ok(way.followings)
    }

    fn cost_of_way(&mut self, way: &Way, goal: Goal) -> Result<f64> {
        let (estimate, ranges) = self.estimate_scan(&way.scan, way.filter.as_ref())?;
        let (mut wanted, mut sorted) = (goal.wanted, 0.0);
        match way.followings.first() {
            None if !goal.orders.is_empty() => (wanted, sorted) = (f64::INFINITY, estimate.rows),
            None => {}
            Some(following) => {
                wanted *= if following.only_by_range { ranges } else { 1.0 };
                // All the rows that tie with the last in those keys must be read.
                if let Some(last) =
                    goal.orders[0][..following.keys].last().filter(|_| following.keys < goal.orders[0].len())
                {
                    wanted += estimate.rows * self.chance_of_equality(last.expr)?.unwrap_or(1.0);
                    sorted = wanted.min(estimate.rows);
                }
            }
        }
        Ok(estimate.startup + estimate.run * share_of(wanted, estimate.rows) + sorted * SORTED_ROW)
    }

    /// If no one key serves all the arms of an `OR`, each arm may find the keys of its rows in its own way.
    fn way_by_arms(&mut self, whole: &Scan, terms: &[&Expr], goal: Goal) -> Result<Option<Way>> {
        let is_simple = |term: &&Expr| term.reads_no_table() && !term.is_volatile();
        let shared = || terms.iter().copied().filter(is_simple).filter(|term| !matches!(term, Expr::Or(_)));
        let best = |terms: Vec<&Expr>| precision(whole, terms);
        for term in terms.iter().copied().filter(|term| !term.is_volatile()) {
            let Expr::Or(arms) = term else { continue };
            if arms.len() > ARMS_MAX || !self.planning.may_try_more() {
                continue;
            }
            self.make_effort(
                (term.nodes() + arms.len() * shared().map(Expr::nodes).sum::<usize>()) * whole.table.indexes.len(),
            )?;
            let plain = best(shared().collect());
            let with = |arm| best(shared().chain(terms_of(arm)).collect());
            let helps = |arm| with(arm).narrows(plain) || best(terms_of(arm)).seeks();
            if !arms.iter().all(helps) || best(shared().chain([term]).collect()).narrows(plain) {
                continue;
            }
            let (mut scan, mut filter) = (whole.clone(), conjunction(terms.iter().copied().cloned().collect()));
            let freedom = plan_keys(&mut scan, &mut filter);
            for arm in arms {
                let (mut way, mut filter) = (whole.clone(), conjunction(shared().chain([arm]).cloned().collect()));
                self.choose_way(&mut way, &mut filter, Goal::all(Some(&BTreeSet::new())))?;
                scan.arms.push(Scan { decodes_key: false, decodes: vec![], ..way });
            }
            // An arm may seek by fewer terms than the scan would have, so all are tested on its rows.
            let on_rows = terms.iter().copied().filter(|term| !term.is_steady(&|slot| whole.holds(slot)));
            let mut followings = followings(&scan, &freedom, goal);
            followings.retain(|following| !following.only_by_range);
            followings.truncate(if followings.len() < goal.orders.len() { 0 } else { followings.len() });
            let precision = arms.iter().map(with).min().unwrap_or_default();
            return Ok(Some(Way { scan, filter: conjunction(on_rows.cloned().collect()), precision, followings }));
        }
        Ok(None)
    }
}

fn followings(scan: &Scan, freedom: &[crate::compile::seek_order::Freedom], goal: Goal) -> Vec<Following> {
    let mut all = follow_all(scan, freedom, goal.orders, goal.is_alone);
    // The first keys of an order are of use only to stop early, and so is a turn.
    let is_partial =
        |(following, order): (&Following, &Vec<_>)| following.keys < order.len() || following.turn.is_some();
    if goal.wanted.is_infinite() && all.iter().zip(goal.orders).any(is_partial) {
        all.clear();
    }
    all
}

fn handicap(way: &Way, all: &[Way], goal: Goal) -> f64 {
    let best = all.iter().map(|way| way.precision).max().unwrap_or_default();
    let is_primary = |way: &Way| way.scan.index.is_none() && way.scan.arms.is_empty();
    let may_summarize = way.scan.table.home.is_none() && goal.read.is_some() && way.followings.is_empty();
    match is_primary(way) {
        true if way.precision < best && way.followings.is_empty() => WIDER_HANDICAP,
        false if may_summarize && all.iter().any(|other| is_primary(other) && other.precision == best) => {
            WIDER_HANDICAP
        }
        _ if way.precision < best => LESS_PRECISE_HANDICAP,
        _ => 0.0,
    }
}

/// Whether the entries of the scan's index have all the columns that are read, just as the rows have them.
pub fn covers(scan: &Scan, is_read: impl Fn(Slot) -> bool) -> bool {
    let has = |column: usize| scan.key().contains(&column) && round_trips(scan.table.columns[column].of);
    scan.index.is_some() && (0..=scan.table.columns.len()).all(|column| !is_read(scan.row + column) || has(column))
}
