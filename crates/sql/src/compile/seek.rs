//! Chooses which keys a scan reads, and in which order. There are no costs to weigh: fewer keys are always better.
//!
//! It matters beyond speed. Whatever is read must be complete at this site, so a needless read of another owner's rows
//! can make a transaction wait for a distant port, or be refused.

use std::ops::Range;
use std::sync::Arc;

use super::copies::Copies;
use super::seek_order::{Following, Freedom, follow_all, wanted_orders};
use super::terms::{conjunction, split_terms, terms_of};
use crate::catalog::Table;
use crate::plan::{Bound, Choice, Comparison, Expr, Generator, Probe, Scan, Select, Slot, Source};

/// The most probes that multiplying out `(a OR b) AND (c OR d)` may give. One long `OR` may give more.
const PROBES_MAX: usize = 256;
/// Each arm of such a long `OR` gets a copy of the other terms, so those must be few.
const REPEATED_TERMS_MAX: usize = 16;
/// And small. Multiplying out may copy this many nodes, and so many more for each arm.
const REPEATED_NODES_MAX: (usize, usize) = (16_384, 64);
/// Where `new_row` is among the columns of `tidemark.changes`.
const NEW_ROW_COLUMN: usize = 4;

/// What one term of a condition says about one key column.
#[derive(Clone, Copy)]
enum Constraint<'expr> {
    Compare(Comparison, &'expr Expr),
    AnyOf(&'expr Expr),
    Like(&'expr Expr),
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

/// What narrowing a scan has found.
struct Narrowed {
    /// For each key column.
    freedom: Vec<Freedom>,
    /// A column for each term that the keys now stand for.
    absorbed: Vec<Slot>,
}

/// `references` are the query's uses of columns.
pub fn plan_select(select: &mut Select, references: &[Slot], copies: &mut Copies) {
    skip_unread_feed_rows(&mut select.source, &select.row, references);
    let Source::Table(whole) = &select.source else { return };
    let (mut scan, orders) = (whole.clone(), wanted_orders(select));
    let may_stop = !orders.is_empty() && (select.limit.is_some() || select.grouping.is_some());
    let follows = |way: &Scan| {
        let mut way = way.clone();
        let Narrowed { freedom, .. } = plan_keys(&mut way, &mut select.filter.clone());
        !follow_all(&way, &freedom, &orders).is_empty()
    };
    choose_index(&mut scan, select.filter.as_ref(), |way| may_stop && follows(way));
    let mut filter = select.filter.clone();
    let Narrowed { freedom, absorbed } = plan_keys(&mut scan, &mut filter);
    copies.note_probes(&scan);
    scan.decode_only(references, &absorbed);
    for Following { direction, only_by_range } in follow_all(&scan, &freedom, &orders) {
        scan.limits_each_range |= only_by_range;
        match &mut select.grouping {
            None => {
                (select.direction, select.stops_early) = (direction, true);
                select.sort.retain(|_| only_by_range);
            }
            Some(grouping) if !grouping.ends.contains(&direction) => grouping.ends.push(direction),
            Some(_) => {}
        }
    }
    (select.source, select.filter) = (Source::Table(scan), filter);
}

/// A scan of whole rows for a statement that writes them, and what is left of its condition.
pub fn plan_write(mut scan: Scan, mut filter: Option<Expr>, copies: &mut Copies) -> (Scan, Option<Expr>) {
    choose_index(&mut scan, filter.as_ref(), |_| false);
    plan_keys(&mut scan, &mut filter);
    copies.note_probes(&scan);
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

/// A row can be too large to show as JSON. Its reader must still be able to learn its `seq` and key, and go on.
pub fn skip_unread_feed_rows(source: &mut Source, row: &Range<Slot>, references: &[Slot]) {
    if let Source::Function { generator: Generator::Changes { with_rows }, .. } = source {
        *with_rows = references.contains(&(row.start + NEW_ROW_COLUMN));
    }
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
    /// Every column of every row.
    pub fn whole(table: Arc<Table>, row: Slot) -> Self {
        let owner = table.home.as_ref().map(|home| Choice::One(Expr::Constant(tidemark_value::Value::text(home))));
        Self {
            index: None,
            admitted: None,
            guard: None,
            probes: vec![Probe { guard: None, owner, columns: vec![], bounds: vec![] }],
            owner_filter: None,
            limits_each_range: false,
            decodes_key: true,
            decodes: vec![true; table.stored.len()],
            expected_version: None,
            needs: None,
            table,
            row,
        }
    }

    fn precision(&self, terms: Vec<&Expr>) -> Precision {
        let unique_width = self.index().filter(|index| index.is_unique()).map_or(self.key().len(), |index| index.width);
        let of = |terms: &Vec<&Expr>| {
            let (Probe { owner, columns, bounds, .. }, _) = probe(self, terms);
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
    pub fn key_position(&self, expr: &Expr) -> Option<usize> {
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
    let is_usable = |&at: &usize| !scan.table.indexes[at].is_validating() && !scan.table.indexes[at].is_unbuilt;
    let indexes = (0..scan.table.indexes.len()).rev().filter(is_usable).map(Some).chain([None]);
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

/// Narrows the scan, and takes out of the filter what it then need not test.
fn plan_keys(scan: &mut Scan, filter: &mut Option<Expr>) -> Narrowed {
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
    if scan.table.home.is_some() {
        freedom[0] = Freedom::One;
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
    Narrowed { freedom, absorbed }
}

/// Multiplies out the `OR`s that help: every row that passes all of `terms` passes all the terms of one alternative.
fn alternatives<'expr>(scan: &Scan, terms: Vec<&'expr Expr>) -> Vec<Vec<&'expr Expr>> {
    let mut product = vec![terms.clone()];
    for term in terms {
        let Expr::Or(arms) = term else { continue };
        let factor: Vec<_> = arms.iter().flat_map(|arm| alternatives(scan, terms_of(arm))).collect();
        let helps = factor.iter().all(|arm| arm.iter().any(|term| scan.constraint(term).is_some()));
        let size = product.len() * factor.len();
        let affordable = size <= PROBES_MAX
            || product.len() == 1 && product[0].len() <= REPEATED_TERMS_MAX && factor.len() == arms.len();
        let copied = |all: &[Vec<&Expr>], times: usize| {
            let is_kept = |term: &&&Expr| scan.constraint(term).is_some() || term.is_steady(&|slot| scan.holds(slot));
            (times - 1) * all.iter().flatten().filter(is_kept).map(|term| term.nodes()).sum::<usize>()
        };
        let copied_max = REPEATED_NODES_MAX.0 + REPEATED_NODES_MAX.1 * factor.len();
        if helps
            && factor.len() > 1
            && affordable
            && copied(&product, factor.len()) + copied(&factor, product.len()) <= copied_max
        {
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
    let (owner_term, owner) = match &scan.table.home {
        Some(home) => (None, Some(Choice::One(Expr::Constant(tidemark_value::Value::text(home))))),
        None => choice(0).unzip(),
    };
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
    let guards = terms.iter().filter(|term| term.is_steady(&|slot| scan.holds(slot)) && term.reads_no_table());
    (Probe { guard: conjunction(guards.map(|&term| term.clone()).collect()), owner, columns, bounds }, exact)
}
