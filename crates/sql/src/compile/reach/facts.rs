//! What must be true, of a table's row and of other rows beside it, if leaving that row out could change the statement's outcome.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use super::outline::{Group, Kind, Leaf, Member, Outline, Outlines, Term, add_subqueries, slots_read};
use super::walk::{Frame, Veil};
use crate::catalog::Table;
use crate::compile::Compiler;
use crate::compile::terms::rejects_nulls;
use crate::error::Result;
use crate::plan::{Comparison, Expr, Slot, SubqueryKind};
use crate::stack;

/// Each subquery in a condition looks into the others, but not into more than this many.
const SIBLINGS_MAX: usize = 64;

/// One use of a table.
pub struct Target<'all> {
    pub table: &'all Arc<Table>,
    pub row: Slot,
    pub owner: Slot,
    pub admitted: Slot,
    pub is_written: bool,
    /// Whether conditions that were not looked at may name its owners.
    pub may_be_named: bool,
}

pub struct Facts<'all> {
    pub target: Target<'all>,
    pub outlines: &'all Outlines,
    /// They all hold.
    pub terms: Vec<Rc<Term>>,
    /// They need not hold, but may name owners.
    pub mentions: Vec<Rc<Term>>,
    /// The slots whose values are computed from others.
    pub definitions: BTreeMap<Slot, &'all Expr>,
    /// Those of them that are columns of views that hide rows.
    pub hidden: BTreeSet<Slot>,
    /// Each has a row that is joined with the table's.
    pub sources: Vec<&'all Leaf>,
    /// The subqueries whose own terms and sources are among those, in their place.
    pub opened: BTreeSet<usize>,
    /// How much there is to go through, in nodes of expressions.
    pub nodes: usize,
}

/// Each item comes with how many of the `veils` lie between it and the table.
struct Gathering<'all> {
    facts: Facts<'all>,
    veils: Vec<Veil>,
    terms: Vec<(Rc<Term>, usize)>,
    sources: Vec<(&'all Leaf, usize)>,
    optional: Vec<(&'all Group, &'all Range<Slot>, usize)>,
    /// The seed and the step, by the slot of the working rows.
    recursions: BTreeMap<Slot, [&'all Outline; 2]>,
}

impl<'all> Facts<'all> {
    pub fn gather(
        target: Target<'all>,
        frames: &[Frame<'all>],
        outlines: &'all Outlines,
        compiler: &mut Compiler,
    ) -> Result<Self> {
        let (terms, mentions, definitions, hidden, sources, opened) = Default::default();
        let facts = Self { target, outlines, terms, mentions, definitions, hidden, sources, opened, nodes: 0 };
        let recursions = frames.iter().filter_map(|frame| match *frame {
            Frame::Step { seed, step, working } => Some((working, [seed, step])),
            _ => None,
        });
        let (veils, terms, sources, optional) = Default::default();
        let mut gathering = Gathering { facts, veils, terms, sources, optional, recursions: recursions.collect() };
        let apart = frames.iter().rposition(|frame| matches!(frame, Frame::Apart)).unwrap_or(0);
        frames.iter().enumerate().rev().for_each(|(at, frame)| gathering.frame(frame, at >= apart));
        let mut next = 0;
        while let Some((term, veils)) = gathering.terms.get(next).cloned() {
            let work = term.expr.nodes() * (1 + veils + gathering.optional.len());
            compiler.catalog.access.spend(u32::try_from(work).unwrap_or(u32::MAX))?;
            gathering.follow(&term.expr, veils);
            if gathering.open(&term.expr, veils) {
                gathering.terms[next].0 = Term::new(Expr::And(vec![]));
            }
            next += 1;
        }
        let facts = gathering.finish();
        compiler.count_nodes(
            (facts.terms.len() + facts.mentions.len() + facts.sources.len()) / 16 + facts.definitions.len() / 4,
        )?;
        Ok(facts)
    }

    /// The slot that `expr` is, and each that it is a plain copy of.
    pub fn copies(&self, expr: &Expr) -> impl Iterator<Item = Slot> {
        std::iter::successors(expr.as_slot(), |slot| self.definitions.get(slot)?.as_slot())
    }

    /// `slots`, and all that they are computed from.
    pub fn origins(&self, mut slots: BTreeSet<Slot>) -> BTreeSet<Slot> {
        let mut left = Vec::from_iter(slots.iter().filter_map(|slot| self.definitions.get(slot)));
        while let Some(definition) = left.pop() {
            let new = slots_read(definition).into_iter().filter(|&slot| slots.insert(slot));
            left.extend(new.filter_map(|slot| self.definitions.get(&slot)));
        }
        slots
    }

    pub fn is_owner_column(&self, expr: &Expr) -> bool {
        self.copies(expr).any(|slot| self.outlines.is_owner_column(&Expr::Slot(slot)))
    }

    /// The slots that equal the table's owner column, by way of those that `count`.
    pub fn equal_to_owner(&self, count: impl Fn(&Expr) -> bool) -> BTreeSet<Slot> {
        self.linked_to_owner(self.terms.iter().filter_map(|term| equated(&term.expr)).collect(), count)
    }

    /// The owner columns that some part of a condition joins to the table's, whether or not that part must hold.
    pub fn joined_to_owner(&self) -> BTreeSet<Slot> {
        let (mut pairs, mut left) =
            (vec![], Vec::from_iter(self.terms.iter().chain(&self.mentions).map(|it| &it.expr)));
        while let Some(part) = left.pop() {
            pairs.extend(equated(part));
            left.extend(part.children().iter().filter(|_| matches!(part, Expr::And(_) | Expr::Or(_))));
        }
        self.linked_to_owner(pairs, |column| self.is_owner_column(column))
    }

    fn linked_to_owner(&self, pairs: Vec<[Slot; 2]>, count: impl Fn(&Expr) -> bool) -> BTreeSet<Slot> {
        let copies = self.definitions.iter().filter_map(|(&slot, expr)| Some([slot, expr.as_slot()?]));
        let mut equals = BTreeMap::<Slot, Vec<Slot>>::new();
        for [one, other] in pairs.into_iter().chain(copies) {
            equals.entry(one).or_default().push(other);
            equals.entry(other).or_default().push(one);
        }
        let (mut found, mut left) = (BTreeSet::from([self.target.owner]), vec![self.target.owner]);
        while let Some(slot) = left.pop() {
            let next = equals.remove(&slot).unwrap_or_default().into_iter();
            left.extend(next.filter(|&slot| count(&Expr::Slot(slot)) && found.insert(slot)));
        }
        found
    }
}

impl<'all> Gathering<'all> {
    fn frame(&mut self, frame: &Frame<'all>, holds: bool) {
        let (veils, mut terms) = (self.veils.len(), Vec::new());
        match frame {
            Frame::Beside { group, member, subquery } => {
                let mut met = Vec::new();
                for term in &group.terms {
                    let earlier = met.len();
                    subquery.inspect(|_| add_subqueries(&term.expr, &mut met));
                    let inside = &met[earlier..];
                    if inside.is_empty() || met.len() <= SIBLINGS_MAX && inside.iter().all(|it| Some(*it) != *subquery)
                    {
                        terms.push(term.clone());
                    }
                }
                self.facts.target.may_be_named |= met.len() > SIBLINGS_MAX;
                let others = group.members.iter().enumerate().filter(|(at, _)| holds && Some(*at) != *member);
                others.for_each(|(_, other)| self.member(other, veils));
            }
            Frame::Terms(own) => terms.clone_from(own),
            Frame::Mentions(mentions) => self.facts.mentions.extend_from_slice(mentions),
            Frame::Query(outline, row) => self.define(outline, row.clone()),
            Frame::Veil(veil) => self.veils.push(veil.clone()),
            Frame::Apart | Frame::Step { .. } => {}
        }
        match holds {
            true => self.terms.extend(terms.into_iter().map(|term| (term, veils))),
            false => self.facts.mentions.extend(terms),
        }
    }

    fn define(&mut self, outline: &'all Outline, row: Range<Slot>) {
        if outline.hides_rows {
            self.facts.hidden.extend(row.clone());
        }
        self.facts.definitions.extend(row.zip(outline.outputs.iter().map(|output| &**output)));
        self.facts.definitions.extend(outline.keys.iter().map(|(slot, key)| (*slot, &**key)));
    }

    fn group(&mut self, group: &'all Group, veils: usize) {
        self.terms.extend(group.terms.iter().map(|term| (term.clone(), veils)));
        stack::with_stack(|| group.members.iter().for_each(|member| self.member(member, veils)));
    }

    fn member(&mut self, member: &'all Member, veils: usize) {
        let leaf = match member {
            Member::Leaf(leaf) => leaf,
            Member::Optional(group, slots) => return self.optional.push((group, slots, veils)),
            Member::Full(..) => return,
        };
        self.sources.push((leaf, veils));
        // A stored query stays closed: two of its uses would stand for different rows in the same slots.
        match &leaf.kind {
            Kind::Queries(queries)
                if let [query] = queries[..]
                    && !self.facts.outlines[query].is_total =>
            {
                self.define(&self.facts.outlines[query], leaf.row.clone());
                self.group(&self.facts.outlines[query].from, veils);
            }
            Kind::OneRow(values) => self.facts.definitions.extend(leaf.row.clone().zip(values.iter().map(|it| &**it))),
            // The two columns of `USING` are equal wherever both are there, so the one that the table's owner is in will do.
            Kind::Merged(values) => {
                for (slot, merged) in leaf.row.clone().zip(values) {
                    let is_owner = |side: &&Expr| self.facts.copies(side).any(|it| it == self.facts.target.owner);
                    let definition = merged.children().iter().find(is_owner).unwrap_or(merged);
                    self.facts.definitions.insert(slot, definition);
                }
            }
            // A column that each round hands on as it is has a value that the seed gave.
            Kind::Working(working)
                if let Some(&[seed, step]) = self.recursions.get(working)
                    && !seed.is_total =>
            {
                for ((slot, first), later) in leaf.row.clone().zip(&seed.outputs).zip(&step.outputs) {
                    let Some(later) = later.as_slot() else { continue };
                    let mut pairs = step.from.terms.iter().filter_map(|term| equated(&term.expr));
                    if later == slot || pairs.any(|pair| pair == [slot, later] || pair == [later, slot]) {
                        self.facts.definitions.insert(slot, first);
                    }
                }
                self.group(&seed.from, veils);
            }
            _ => {}
        }
    }

    /// If `term` says that a subquery has some row, adds what is known of that row. A mere list of values is better run as it is.
    fn open(&mut self, term: &Expr, veils: usize) -> bool {
        let ((Expr::Subquery(subquery), _)
        | (Expr::Member { .. } | Expr::RowMember(_), Some(Expr::Subquery(subquery)))) = (term, term.children().last())
        else {
            return false;
        };
        let outline = &self.facts.outlines[subquery.select.outline];
        let is_list = outline.outer.is_empty() && !outline.outputs.iter().any(|it| self.facts.is_owner_column(it));
        let has_row = match term {
            Expr::Subquery(_) => subquery.kind == SubqueryKind::Exists,
            Expr::Member { .. } if is_list => false,
            _ => !outline.sought.is_empty(),
        };
        if !has_row || outline.is_total {
            return false;
        }
        self.facts.opened.insert(subquery.select.outline);
        self.terms.extend(outline.sought.iter().map(|[equal, _]| (equal.clone(), veils)));
        self.define(outline, 0..0);
        self.group(&outline.from, veils);
        true
    }

    /// Adds the nullable sides in which `term` says that a row has been found.
    fn follow(&mut self, term: &Expr, veils: usize) {
        let facts = &self.facts;
        // A term from beyond a veil need not hold of the rows on this side of it.
        let is_found = |(_, slots, own_veils): &mut (_, &Range<Slot>, usize)| {
            *own_veils >= veils && needs_row(term, &|column| facts.copies(column).any(|slot| slots.contains(&slot)))
        };
        for (group, _, veils) in Vec::from_iter(self.optional.extract_if(.., is_found)) {
            self.group(group, veils);
        }
    }

    fn finish(self) -> Facts<'all> {
        let Self { mut facts, veils, terms, sources, .. } = self;
        let touched = |facts: &Facts, reads: BTreeSet<Slot>, count: usize| {
            let origins = facts.origins(reads);
            Vec::from_iter(veils[..count].iter().filter(|veil| origins.range(veil.slots.clone()).next().is_some()))
        };
        for (term, count) in terms {
            let sees_through = |veil: &&Veil| {
                let is_column = |column: &Expr| facts.copies(column).any(|slot| veil.slots.contains(&slot));
                veil.is_outer_join && needs_row(&term.expr, &is_column)
            };
            let holds = count == 0 || touched(&facts, slots_read(&term.expr), count).iter().all(sees_through);
            if holds { &mut facts.terms } else { &mut facts.mentions }.push(term);
        }
        for (leaf, count) in sources {
            if touched(&facts, leaf.reads.iter().copied().collect(), count).is_empty() {
                facts.sources.push(leaf);
            }
        }
        let terms = facts.terms.iter().chain(&facts.mentions).map(|term| &term.expr);
        facts.nodes = terms.chain(facts.definitions.values().copied()).map(Expr::nodes).sum();
        facts
    }
}

/// The two slots, if `term` says that they are equal.
pub fn equated(term: &Expr) -> Option<[Slot; 2]> {
    let (Expr::Compare(Comparison::Equal, operands) | Expr::Same(operands)) = term else { return None };
    Some([operands[0].as_slot()?, operands[1].as_slot()?])
}

/// Whether `term` cannot hold if an outer join has filled some row with NULLs.
fn needs_row(term: &Expr, is_column: &dyn Fn(&Expr) -> bool) -> bool {
    fn is_null(expr: &Expr, is_column: &dyn Fn(&Expr) -> bool) -> bool {
        let is_strict = matches!(expr, Expr::Cast(..)) || matches!(expr, Expr::Builtin(it) if it.function.strict);
        is_column(expr) || is_strict && expr.children().iter().any(|operand| is_null(operand, is_column))
    }
    let is_null = |expr: &Expr| is_null(expr, is_column);
    match term {
        Expr::Not(operand) if let Expr::Same(pair) = &**operand => {
            is_null(&pair[0]) && pair[1].as_constant().is_some_and(|value| value.is_null())
        }
        _ => is_null(term) || rejects_nulls(term, &is_null),
    }
}
