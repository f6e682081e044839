//! Chooses the order of a join, where each term of its conditions is tested, and how each input is matched.
//!
//! `WHERE` and the conditions of inner joins are one pool of terms, each tested as soon as its columns are there. A left
//! join keeps its own condition, and may come anywhere after the sources that it names. There are no statistics: the
//! next input is the one whose keys are best known, so a condition that names an owner or a key spares all other rows.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use super::copies::Copies;
use super::reach::Leaf;
use super::seek::{Precision, plan_input, precision, skip_unread_feed_rows};
use super::terms::{
    conjunction, drop_unused_outputs, lookup_key, push_down, rejects_nulls, split_terms, take_guard, with_lookup,
};
use crate::plan::{Comparison, Expr, FullJoin, Hashing, Input, Slot, Source};

/// Sources that are joined by inner and left joins, before their order is chosen.
#[derive(Default)]
pub struct Sources {
    pub list: Vec<Joined>,
    /// The conditions of the inner joins.
    pub conditions: Vec<Expr>,
}

pub struct Joined {
    pub part: Part,
    /// Its row, or for a join all the slots of its sources.
    pub row: Range<Slot>,
    pub for_update: bool,
    /// If it is the nullable side of a join, it has its own condition.
    pub optional: bool,
    pub on: Option<Expr>,
    /// The columns that the source itself reads, if it is lateral.
    pub reads: Vec<Slot>,
    /// Set if the source may become a [`crate::plan::Lookup`].
    pub memo: Option<Slot>,
    /// See [`Input::presence`].
    pub presence: Option<Slot>,
    /// The source as it was written. The planner has no use for it.
    pub leaf: Option<Rc<Leaf>>,
}

pub enum Part {
    Source(Source),
    /// A join on the nullable side of another.
    Group(Sources),
    /// Each side with its slots, and the condition. No other term may be tested before the sides are matched.
    Full(Box<[(Sources, Range<Slot>); 2]>, Option<Expr>),
}

/// A set of sources, by the order in which they were written.
type SourceSet = u64;

struct Term {
    expr: Expr,
    needs: SourceSet,
}

/// A source that has no place yet.
struct Waiting {
    joined: Joined,
    bit: SourceSet,
    /// Its own condition, if it is optional.
    on: Vec<Term>,
    /// The sources whose columns it reads itself.
    lateral: SourceSet,
}

/// Higher goes first. After a single row, what matters most is not to multiply rows that nothing yet relates.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    is_one_row: bool,
    related: bool,
    required: bool,
    precision: Precision,
}

/// The row of each source.
struct Rows(Vec<Range<Slot>>);

impl Sources {
    pub fn of(joined: Joined) -> Self {
        Self { list: vec![joined], conditions: vec![] }
    }

    /// The inner join of the two.
    pub fn beside(mut self, other: Self, on: Option<Expr>) -> Self {
        self.list.extend(other.list);
        self.conditions.extend(other.conditions.into_iter().chain(on));
        self
    }

    /// With those inside nested joins.
    pub fn count(&self) -> usize {
        let count = |joined: &Joined| match &joined.part {
            Part::Source(_) => 1,
            Part::Group(sources) => sources.count(),
            Part::Full(sides, _) => sides.iter().map(|(sources, _)| sources.count()).sum(),
        };
        self.list.iter().map(count).sum()
    }

    pub fn take_only(&mut self) -> Option<Joined> {
        if self.list.len() == 1 { self.list.pop() } else { None }
    }

    /// The source and its row, unless there is a join.
    pub fn take_single(&mut self, filter: Option<&Expr>) -> Option<(Source, Range<Slot>)> {
        match &mut self.list[..] {
            [] => Some((Source::Nothing, 0..0)),
            [Joined { part: Part::Source(source), row, memo, .. }] => {
                Some((with_lookup(std::mem::replace(source, Source::Nothing), *memo, filter, row), row.clone()))
            }
            _ => None,
        }
    }
}

impl Joined {
    /// A join reads what its sources read, besides `reads`.
    pub fn new(part: Part, row: Range<Slot>, mut reads: Vec<Slot>) -> Self {
        let groups = match &part {
            Part::Source(_) => vec![],
            Part::Group(sources) => vec![sources],
            Part::Full(sides, _) => sides.iter().map(|(sources, _)| sources).collect(),
        };
        reads.extend(groups.into_iter().flat_map(|sources| &sources.list).flat_map(|joined| &joined.reads));
        Self { part, row, for_update: false, optional: false, on: None, reads, memo: None, presence: None, leaf: None }
    }
}

/// `references` are the query's uses of columns.
pub fn plan_join(
    Sources { list: sources, conditions }: Sources,
    filter: Option<Expr>,
    references: &[Slot],
    copies: &mut Copies,
) -> Vec<Input> {
    let rows = Rows(sources.iter().map(|joined| joined.row.clone()).collect());
    let mut pool = rows.terms(filter);
    conditions.into_iter().rev().for_each(|condition| pool.extend(rows.terms(Some(condition))));
    let mut waiting = Vec::new();
    // From the last, because the condition of a join that turns out to be inner may do the same to earlier ones.
    for (index, mut joined) in sources.into_iter().enumerate().rev() {
        let mut on = rows.terms(joined.on.take());
        let is_column = |expr: &Expr| expr.as_slot().is_some_and(|slot| joined.row.contains(&slot));
        joined.optional &= !pool.iter().any(|term| rejects_nulls(&term.expr, &is_column));
        if !joined.optional {
            pool.append(&mut on);
        }
        let lateral = rows.sources(|row| joined.reads.iter().any(|slot| row.contains(slot))) & ((1 << index) - 1);
        waiting.insert(0, Waiting { joined, bit: 1 << index, on, lateral });
    }
    spread_constants(&mut pool, &rows, copies);

    let (mut inputs, mut placed) = (Vec::new(), 0);
    while !waiting.is_empty() {
        let ready = (0..waiting.len()).rev().filter(|&index| waiting[index].is_ready(placed));
        let best = ready.max_by_key(|&index| waiting[index].rank(&pool, placed));
        let next = waiting.remove(best.expect("the first that is left waits only for earlier ones"));
        let before = placed;
        placed |= next.bit;
        let due = pool.extract_if(.., |term| term.needs & !placed == 0).collect();
        inputs.push(next.place(due, before, &rows, references, copies));
    }
    inputs
}

impl Waiting {
    fn is_ready(&self, placed: SourceSet) -> bool {
        let needs = self.on.iter().fold(self.lateral, |needs, term| needs | term.needs);
        // A volatile term counts as needing every source, but can name only earlier ones.
        needs & (self.bit - 1) & !placed == 0 && (placed != 0 || !self.joined.optional)
    }

    fn rank(&self, pool: &[Term], placed: SourceSet) -> Rank {
        let terms = if self.joined.optional { &self.on } else { pool };
        let usable = || terms.iter().filter(|term| term.needs & !placed == self.bit);
        let related = self.lateral != 0 || usable().any(|term| term.needs != self.bit);
        let precision = match &self.joined.part {
            Part::Source(Source::Table(scan)) => precision(scan, usable().map(|term| &term.expr).collect()),
            _ => Precision::COMPUTED,
        };
        let required = !self.joined.optional;
        Rank { is_one_row: required && precision.is_one_row(), related, required, precision }
    }

    /// `due` are the terms of the pool that can be tested once this input's row is there.
    fn place(self, due: Vec<Term>, before: SourceSet, rows: &Rows, references: &[Slot], copies: &mut Copies) -> Input {
        let Joined { part, row, memo, optional, for_update, presence, .. } = self.joined;
        let (terms, after) = if optional { (self.on, due) } else { (due, vec![]) };
        let own = || terms.iter().filter(|term| term.needs & !self.bit == 0).map(|term| &term.expr);
        let seeks = |joined: &Part| {
            let Part::Source(Source::Table(scan)) = joined else { return false };
            let with_earlier = precision(scan, terms.iter().map(|term| &term.expr).collect());
            with_earlier.is_one_row() || with_earlier.narrows(precision(scan, own().collect()))
        };
        let rereads = match &part {
            _ if before == 0 || self.lateral != 0 => true,
            Part::Group(sources) => sources.list.iter().any(|joined| !joined.optional && seeks(&joined.part)),
            _ if memo.is_some() => terms.iter().any(|term| lookup_key(&term.expr, &row).is_some()),
            single => seeks(single),
        };
        let (mut filter, hashing) = match rereads {
            true => (all_of(terms), None),
            false => {
                let (filter, hashing) = hash(terms, &part, self.bit, rows);
                (filter, Some(hashing))
            }
        };
        let (mut source, mut columns): (_, Vec<_>) = match part {
            Part::Source(source) => (with_lookup(source, memo, filter.as_ref(), &row), row.clone().collect()),
            Part::Group(sources) => {
                let inputs = plan_join(sources, filter.take(), references, copies);
                let columns = columns_of(&inputs);
                (Source::Join(inputs), columns)
            }
            Part::Full(sides, on) => {
                let join = plan_full_join(*sides, on, references, copies);
                let columns = join.columns.concat();
                (Source::FullJoin(Box::new(join)), columns)
            }
        };
        if let Source::Table(scan) = &mut source {
            plan_input(scan, &mut filter, references);
            copies.note_probes(scan);
        }
        skip_unread_feed_rows(&mut source, &row, references);
        let guard = take_guard(&mut filter, &source, |slot| rows.0.iter().any(|row| row.contains(&slot)));
        let filter = push_down(filter, &mut source, &row, copies);
        drop_unused_outputs(&mut source, &row, references);
        columns.extend(presence);
        Input { source, row, columns, presence, guard, filter, hashing, optional, for_update, after: all_of(after) }
    }
}

fn plan_full_join(
    sides: [(Sources, Range<Slot>); 2],
    on: Option<Expr>,
    references: &[Slot],
    copies: &mut Copies,
) -> FullJoin {
    const RIGHT: SourceSet = 0b10;
    let rows = Rows(sides.iter().map(|(_, slots)| slots.clone()).collect());
    // A row of the right side that fails a term of its own is still part of the result.
    let (own, Hashing { keys, rest, .. }) = hash(rows.terms(on), &Part::Source(Source::Nothing), RIGHT, &rows);
    let hashing = Hashing { owner: None, keys, rest: conjunction(own.into_iter().chain(rest).collect()) };
    let sides = sides.map(|(sources, _)| plan_join(sources, None, references, copies));
    FullJoin { columns: sides.each_ref().map(|inputs| columns_of(inputs)), sides, hashing }
}

fn columns_of(inputs: &[Input]) -> Vec<Slot> {
    inputs.iter().flat_map(|input| &input.columns).copied().collect()
}

impl Rows {
    fn terms(&self, condition: Option<Expr>) -> Vec<Term> {
        let mut terms = Vec::new();
        condition.into_iter().for_each(|condition| split_terms(condition, &mut terms));
        terms.into_iter().map(|expr| Term { needs: self.needs(&expr), expr }).collect()
    }

    fn needs(&self, expr: &Expr) -> SourceSet {
        self.sources(|row| !expr.is_steady(&|slot| row.contains(&slot)))
    }

    fn sources(&self, chosen: impl Fn(&Range<Slot>) -> bool) -> SourceSet {
        self.0.iter().enumerate().filter(|(_, row)| chosen(row)).fold(0, |set, (index, _)| set | 1 << index)
    }
}

/// Divides the terms between the one reading of a source, and the search among its rows.
fn hash(terms: Vec<Term>, part: &Part, bit: SourceSet, rows: &Rows) -> (Option<Expr>, Hashing) {
    let owner_slot =
        if let Part::Source(Source::Table(scan)) = part { Some(scan.row + scan.table.key[0]) } else { None };
    let (mut own, mut owner, mut keys, mut rest) = (Vec::new(), None, Vec::new(), Vec::new());
    for Term { expr, needs } in terms {
        let is_key = |[here, earlier]: &[&Expr; 2]| rows.needs(here) == bit && rows.needs(earlier) & bit == 0;
        let sides = match &expr {
            Expr::Compare(Comparison::Equal, pair) => {
                [[&pair[0], &pair[1]], [&pair[1], &pair[0]]].into_iter().find(is_key)
            }
            _ => None,
        };
        match sides {
            _ if needs & !bit == 0 => own.push(expr),
            Some([here, earlier]) if owner.is_none() && owner_slot.is_some() && here.as_slot() == owner_slot => {
                owner = Some(earlier.clone());
                own.push(expr);
            }
            Some(sides) => keys.push(sides.map(Expr::clone)),
            None => rest.push(expr),
        }
    }
    (conjunction(own), Hashing { owner, keys, rest: conjunction(rest) })
}

/// From `a.port = b.port AND b.port = 'X'`, adds `a.port = 'X'`, so that either may be read first. Likewise for `IN`.
fn spread_constants(pool: &mut Vec<Term>, rows: &Rows, copies: &mut Copies) {
    let column = |expr: &Expr| expr.as_slot().filter(|_| rows.needs(expr) != 0);
    let (mut known, mut equals) = (BTreeMap::<Slot, Expr>::new(), BTreeMap::<Slot, Vec<Slot>>::new());
    for term in pool.iter() {
        match (&term.expr, term.expr.children()) {
            (Expr::Compare(Comparison::Equal, _), [left, right]) => {
                for (one, other) in [(left, right), (right, left)] {
                    match (column(one), column(other)) {
                        (Some(one), Some(other)) => equals.entry(one).or_default().push(other),
                        (Some(slot), None) if rows.needs(other) == 0 => {
                            known
                                .insert(slot, Expr::Compare(Comparison::Equal, Box::new([one.clone(), other.clone()])));
                        }
                        _ => {}
                    }
                }
            }
            (Expr::Member { .. }, [one, array]) if let (Some(slot), 0) = (column(one), rows.needs(array)) => {
                known.entry(slot).or_insert_with(|| term.expr.clone());
            }
            _ => {}
        }
    }
    let mut reached: Vec<Slot> = known.keys().copied().collect();
    while let Some(from) = reached.pop() {
        for to in equals.remove(&from).unwrap_or_default() {
            if known.contains_key(&to) {
                continue;
            }
            if !copies.allow_nodes(2 * known[&from].nodes()) {
                return;
            }
            let mut expr = known[&from].clone();
            if let Expr::Compare(_, operands) | Expr::Member { operands, .. } = &mut expr {
                operands[0] = Expr::Slot(to);
            }
            known.insert(to, expr.clone());
            pool.push(Term { needs: rows.needs(&expr), expr });
            reached.push(to);
        }
    }
}

fn all_of(terms: Vec<Term>) -> Option<Expr> {
    conjunction(terms.into_iter().map(|term| term.expr).collect())
}
