//! Chooses which keys a scan reads, and in which order. There are no costs to weigh: fewer keys are always better.
//!
//! It matters beyond speed. Whatever is read must be complete at this site, so a needless read of another owner's rows
//! can make a transaction wait for a distant port, or be refused.

use std::sync::Arc;

use tidemark_base::Direction;

use crate::catalog::Table;
use crate::plan::{Bound, Choice, Comparison, Expr, Probe, Scan, Select, Slot, Source};

/// The most probes that multiplying out `(a OR b) AND (c OR d)` may give. One long `OR` may give more.
const PROBES_MAX: usize = 256;

/// What one term of a condition says about one key column.
#[derive(Clone, Copy)]
enum Constraint<'expr> {
    Compare(Comparison, &'expr Expr),
    AnyOf(&'expr Expr),
    Like(&'expr Expr),
}

/// How many values the condition leaves a key column.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Freedom {
    One,
    /// One in each range that is read.
    OnePerRange,
    Many,
}

/// How closely a condition pins down the rows of a scan. More is better.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Precision {
    names_owner: bool,
    /// Whether the columns that are known leave at most one row for each owner and choice of values.
    unique: bool,
    columns: usize,
    bounded: bool,
}

/// A key to sort by, with whether it descends and whether its NULLs come first.
type Ordered<'expr> = (&'expr Expr, bool, bool);

/// `references` are the query's uses of columns.
pub fn plan_select(select: &mut Select, references: &[Slot]) {
    let Source::Table(scan) = &mut select.source else { return };
    // The orders that would each let it stop early: that of the result, or one for each `min` and `max`.
    let orders: Vec<Vec<Ordered>> = match &select.grouping {
        None if !select.sort.is_empty() && !select.distinct => {
            vec![select.sort.iter().map(|key| (&select.outputs[key.index], key.descending, key.nulls_first)).collect()]
        }
        Some(grouping) if grouping.keys.is_empty() => {
            let ends =
                grouping.aggregates.iter().map(|call| match (call.name.as_str(), &call.arguments[..], &call.filter) {
                    (name @ ("min" | "max"), [argument], None) => Some(vec![(argument, name == "max", false)]),
                    _ => None,
                });
            ends.collect::<Option<_>>().unwrap_or_default()
        }
        _ => vec![],
    };
    let follow = |scan: &Scan, freedom: &[Freedom]| {
        orders.iter().map(|keys| plan_order(scan, freedom, keys)).collect::<Option<Vec<_>>>().unwrap_or_default()
    };
    let may_stop = !orders.is_empty() && (select.limit.is_some() || select.grouping.is_some());
    choose_index(scan, select.filter.as_ref(), |scan| {
        may_stop && {
            let mut trial = scan.clone();
            let (freedom, _) = plan_keys(&mut trial, &mut select.filter.clone());
            !follow(&trial, &freedom).is_empty()
        }
    });
    let (freedom, absorbed) = plan_keys(scan, &mut select.filter);
    scan.decode_only(references, &absorbed);
    for (direction, each_range) in follow(scan, &freedom) {
        scan.limits_each_range |= each_range;
        match &mut select.grouping {
            None => {
                (select.direction, select.stops_early) = (direction, true);
                select.sort.retain(|_| each_range);
            }
            Some(grouping) if !grouping.ends.contains(&direction) => grouping.ends.push(direction),
            Some(_) => {}
        }
    }
}

/// A scan of whole rows for a statement that writes them, and what is left of its condition.
pub fn plan_write(table: Arc<Table>, row: Slot, mut filter: Option<Expr>) -> (Scan, Option<Expr>) {
    let mut scan = Scan::whole(table, row);
    choose_index(&mut scan, filter.as_ref(), |_| false);
    plan_keys(&mut scan, &mut filter);
    // A compare-and-set that has lost does not evaluate its condition, so that must have no effects.
    let terms = filter.iter().filter(|filter| !filter.is_volatile()).flat_map(terms_of);
    scan.expected_version = terms.into_iter().find_map(|term| scan.version_demanded_by(term)).cloned();
    (scan, filter)
}

/// Narrows the scan of one input of a join.
pub fn plan_input(scan: &mut Scan, filter: &mut Option<Expr>, references: &[Slot]) {
    choose_index(scan, filter.as_ref(), |_| false);
    plan_keys(scan, filter);
    // The terms of a join are copied about, so no column counts as absorbed.
    scan.decode_only(references, &[]);
}

/// The best that the primary key or any index can do with `terms`.
pub fn precision(scan: &Scan, terms: Vec<&Expr>) -> Precision {
    ways(scan).map(|way| way.precision(terms.clone())).max().unwrap_or_default()
}

impl Precision {
    /// Of a source that is no table. It cannot be sought in, so it should rather lead to the keys of others.
    pub const COMPUTED: Self = Self { names_owner: true, unique: false, columns: usize::MAX, bounded: false };

    pub fn is_one_row(self) -> bool {
        self.names_owner && self.unique
    }

    /// Whether it reads fewer of an owner's rows than `other`.
    pub fn narrows(self, other: Self) -> bool {
        (self.unique, self.columns, self.bounded) > (other.unique, other.columns, other.bounded)
    }
}

impl Scan {
    /// Every column of every row held here.
    pub fn whole(table: Arc<Table>, row: Slot) -> Self {
        Self {
            index: None,
            guard: None,
            probes: vec![Probe { owner: None, columns: vec![], bounds: vec![] }],
            owner_filter: None,
            limits_each_range: false,
            decodes_key: true,
            decodes: vec![true; table.stored.len()],
            expected_version: None,
            table,
            row,
        }
    }

    fn precision(&self, terms: Vec<&Expr>) -> Precision {
        let unique_width = self.index().filter(|index| index.is_unique()).map_or(self.key().len(), |index| index.width);
        let of = |terms: &Vec<&Expr>| {
            let (Probe { owner, columns, bounds }, _) = probe(self, terms);
            let unique = columns.len() + 1 >= unique_width;
            // Nothing is better than one row, so the way to it with the least work wins the tie.
            let (columns, bounded) = if unique { (0, false) } else { (columns.len(), !bounds.is_empty()) };
            Precision { names_owner: owner.is_some(), unique, columns, bounded }
        };
        alternatives(self, terms).iter().map(of).min().unwrap_or_default()
    }

    /// Leaves out the columns to which every reference was `absorbed` by the seek.
    fn decode_only(&mut self, references: &[Slot], absorbed: &[Slot]) {
        let uses = |slots: &[Slot], column: usize| slots.iter().filter(|&&slot| slot == self.row + column).count();
        let needed = |&column: &usize| uses(references, column) > uses(absorbed, column);
        let (decodes_key, mut decodes) =
            (self.table.key.iter().any(needed), self.table.stored.iter().map(needed).collect::<Vec<_>>());
        decodes.truncate(decodes.iter().rposition(|&needed| needed).map_or(0, |last| last + 1));
        (self.decodes_key, self.decodes) = (decodes_key, decodes);
    }

    fn version_demanded_by<'expr>(&self, term: &'expr Expr) -> Option<&'expr Expr> {
        let Expr::Compare(Comparison::Equal, operands) = term else { return None };
        let ([left, right], version) = (&**operands, Some(self.row + self.table.columns.len()));
        let fits = |(column, value): &(&Expr, &Expr)| {
            column.as_slot() == version && value.is_steady(&|slot| self.holds(slot)) && value.reads_no_table()
        };
        [(left, right), (right, left)].into_iter().find(fits).map(|(_, value)| value)
    }

    fn holds(&self, slot: Slot) -> bool {
        (self.row..=self.row + self.table.columns.len()).contains(&slot)
    }

    /// Which key column `expr` is.
    fn key_position(&self, expr: &Expr) -> Option<usize> {
        let slot = expr.as_slot()?;
        self.key().iter().position(|column| self.row + column == slot)
    }

    fn constraint<'expr>(&self, term: &'expr Expr) -> Option<(usize, Constraint<'expr>)> {
        let on = |column: &Expr, value: &Expr| {
            self.key_position(column).filter(|_| value.is_steady(&|slot| self.holds(slot)))
        };
        match (term, term.children()) {
            (Expr::Compare(Comparison::NotEqual, _), _) => None,
            (Expr::Compare(comparison, _), [left, right]) => match on(left, right) {
                Some(position) => Some((position, Constraint::Compare(*comparison, right))),
                None => Some((on(right, left)?, Constraint::Compare(comparison.mirrored(), left))),
            },
            (Expr::Member { .. }, [column, array]) => Some((on(column, array)?, Constraint::AnyOf(array))),
            (Expr::Builtin(builtin), [column, pattern]) if builtin.name == "~~" => {
                let is_text = builtin.function.arguments[0] == tidemark_value::Type::Text;
                Some((on(column, pattern).filter(|_| is_text)?, Constraint::Like(pattern)))
            }
            _ => None,
        }
    }
}

/// Whole scans of the same table: by each index, the newest first, and then by the primary key.
fn ways(scan: &Scan) -> impl Iterator<Item = Scan> {
    let indexes =
        (0..scan.table.indexes.len()).rev().filter(|&at| !scan.table.indexes[at].is_trial()).map(Some).chain([None]);
    indexes.map(|index| Scan { index, ..Scan::whole(scan.table.clone(), scan.row) })
}

/// Takes the way that reads the fewest rows, then one that `stops_early`, then the primary key, which is read directly.
fn choose_index(scan: &mut Scan, filter: Option<&Expr>, stops_early: impl Fn(&Scan) -> bool) {
    if !scan.table.indexes.is_empty() {
        let terms = filter.map_or(vec![], terms_of);
        let best = ways(scan).max_by_key(|way| (way.precision(terms.clone()), stops_early(way)));
        scan.index = best.and_then(|way| way.index);
    }
}

/// Narrows the scan, and takes out of the filter what it then need not test. Returns each key column's freedom, and
/// the columns that the terms taken out referred to.
fn plan_keys(scan: &mut Scan, filter: &mut Option<Expr>) -> (Vec<Freedom>, Vec<Slot>) {
    let mut terms = Vec::new();
    filter.take().into_iter().for_each(|filter| split_terms(filter, &mut terms));
    let (guard, terms): (Vec<_>, Vec<_>) = terms.into_iter().partition(|term| term.is_steady(&|slot| scan.holds(slot)));
    let owner = scan.row + scan.table.key[0];
    let on_owner = terms.iter().filter(|term| term.is_steady(&|slot| scan.holds(slot) && slot != owner));
    let owner_filter = conjunction(on_owner.cloned().collect());

    let alternatives = alternatives(scan, terms.iter().collect());
    let (probes, mut exact): (Vec<_>, Vec<_>) = alternatives.iter().map(|terms| probe(scan, terms)).unzip();
    // With one alternative, its terms are the condition's own, in order.
    let exact = if probes.len() == 1 { exact.remove(0) } else { vec![] };

    let mut freedom = vec![Freedom::Many; scan.key().len()];
    if let [only] = &probes[..] {
        freedom[..=only.columns.len()].fill(Freedom::OnePerRange);
    }
    let (mut absorbed, mut rest) = (Vec::new(), Vec::new());
    for (index, term) in terms.into_iter().enumerate() {
        let constraint = scan.constraint(&term);
        if let Some((position, Constraint::Compare(Comparison::Equal, _))) = constraint {
            freedom[position] = Freedom::One;
        }
        match constraint {
            Some((position, _)) if exact.contains(&index) => absorbed.push(scan.row + scan.key()[position]),
            _ => rest.push(term),
        }
    }
    scan.owner_filter = owner_filter.filter(|_| probes.iter().any(|probe| probe.owner.is_none()));
    (scan.guard, scan.probes, *filter) = (conjunction(guard), probes, conjunction(rest));
    (freedom, absorbed)
}

/// Multiplies out the `OR`s that help: every row that passes all of `terms` passes all the terms of one alternative.
fn alternatives<'expr>(scan: &Scan, terms: Vec<&'expr Expr>) -> Vec<Vec<&'expr Expr>> {
    let mut product = vec![terms.clone()];
    for term in terms {
        let Expr::Or(arms) = term else { continue };
        let factor: Vec<_> = arms.iter().flat_map(|arm| alternatives(scan, terms_of(arm))).collect();
        let helps = factor.iter().all(|arm| arm.iter().any(|term| scan.constraint(term).is_some()));
        let size = product.len() * factor.len();
        let affordable =
            size <= PROBES_MAX || product.len() == 1 && product[0].len() <= 16 && factor.len() == arms.len();
        if helps && factor.len() > 1 && affordable {
            product =
                product.iter().flat_map(|left| factor.iter().map(move |right| [&left[..], right].concat())).collect();
        }
    }
    product
}

/// The keys that `terms` allow, and the indexes of those terms that every one of these keys satisfies.
fn probe(scan: &Scan, terms: &[&Expr]) -> (Probe, Vec<usize>) {
    let constraints: Vec<_> =
        terms.iter().enumerate().filter_map(|(index, term)| Some((index, scan.constraint(term)?))).collect();
    let on = |position| {
        constraints.iter().filter(move |(_, (at, _))| *at == position).map(|&(index, (_, one))| (index, one))
    };
    let choice = |position| {
        let one = on(position).find_map(|(index, constraint)| match constraint {
            Constraint::Compare(Comparison::Equal, value) => Some((index, Choice::One(value.clone()))),
            _ => None,
        });
        one.or_else(|| {
            on(position).find_map(|(index, constraint)| match constraint {
                Constraint::AnyOf(array) => Some((index, Choice::AnyOf(array.clone()))),
                _ => None,
            })
        })
    };
    let (owner_term, owner) = choice(0).unzip();
    let (mut exact, columns): (Vec<_>, Vec<_>) = (1..).map_while(choice).unzip();
    exact.extend(owner_term);
    let mut bounds = Vec::new();
    for (index, constraint) in on(columns.len() + 1) {
        match constraint {
            Constraint::Compare(comparison, value) => {
                bounds.push(Bound::Compare(comparison, value.clone()));
                exact.push(index);
            }
            Constraint::Like(pattern) => bounds.push(Bound::Like(pattern.clone())),
            Constraint::AnyOf(_) => {}
        }
    }
    (Probe { owner, columns, bounds }, exact)
}

/// The direction in which the scan gives its rows sorted by `keys`, and whether that is so only
/// within each range.
fn plan_order(scan: &Scan, freedom: &[Freedom], keys: &[Ordered]) -> Option<(Direction, bool)> {
    let follows = |fixed: &[Freedom]| {
        let is_fixed = |position: usize| fixed.contains(&freedom[position]);
        let mut free = (0..freedom.len()).filter(|&position| !is_fixed(position)).peekable();
        let mut direction = None;
        for &(expr, descending, nulls_first) in keys {
            // Once the whole key is used, there are no ties left to break.
            let Some(&next) = free.peek() else { break };
            let position = scan.key_position(expr)?;
            if is_fixed(position) {
                continue;
            }
            // Keys put NULL last.
            let nulls_fit = nulls_first == descending || scan.table.columns[scan.key()[position]].not_null;
            if position != next || !nulls_fit || *direction.get_or_insert(descending) != descending {
                return None;
            }
            free.next();
        }
        Some(if direction == Some(true) { Direction::Backward } else { Direction::Forward })
    };
    let whole = follows(&[Freedom::One]).map(|direction| (direction, false));
    whole.or_else(|| Some((follows(&[Freedom::One, Freedom::OnePerRange])?, true)))
}

pub fn split_terms(condition: Expr, terms: &mut Vec<Expr>) {
    match condition {
        Expr::And(operands) => operands.into_iter().for_each(|operand| split_terms(operand, terms)),
        Expr::Or(mut arms) if arms.len() == 1 => split_terms(arms.remove(0), terms),
        term => terms.push(term),
    }
}

fn terms_of(condition: &Expr) -> Vec<&Expr> {
    match condition {
        Expr::And(operands) => operands.iter().flat_map(terms_of).collect(),
        term => vec![term],
    }
}

pub fn conjunction(mut terms: Vec<Expr>) -> Option<Expr> {
    if terms.len() > 1 { Some(Expr::And(terms)) } else { terms.pop() }
}
