//! Finds each use of a table in a statement's outlines, with all that lies around it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;

use super::facts::{Facts, Target};
use super::outline::{Group, Kind, Leaf, Member, Outline, Outlines, Place, Term, add_subqueries};
use crate::compile::Compiler;
use crate::error::Result;
use crate::plan::Slot;
use crate::stack;

/// Each use of a named query may use the one before it twice. Past this many, what lies around a use is not looked at.
const USES_MAX: usize = 64;

/// One step on the way from a statement to one of its tables.
pub enum Frame<'all> {
    /// A join, without the member or the subquery through which the way goes on.
    Beside {
        group: &'all Group,
        member: Option<usize>,
        subquery: Option<usize>,
    },
    /// What must hold of a row for it to matter.
    Terms(Vec<Rc<Term>>),
    /// Conditions that may name an owner, and rule out none.
    Mentions(&'all [Rc<Term>]),
    /// The query whose outputs are in these slots, if they are in any.
    Query(&'all Outline, Range<Slot>),
    /// What is further out says less about these slots than it seems to.
    Veil(Veil),
    /// What is further out rules nothing out.
    Apart,
    Step {
        seed: &'all Outline,
        step: &'all Outline,
        working: Slot,
    },
}

/// A row that fails a condition on these `slots` may still matter: it takes another's place under a limit, or it keeps an outer join
/// from making a row of NULLs.
#[derive(Clone)]
pub struct Veil {
    pub slots: Range<Slot>,
    pub is_outer_join: bool,
}

struct Walk<'all, 'compiler, 'run> {
    compiler: &'compiler mut Compiler<'run>,
    outlines: &'all Outlines,
    frames: Vec<Frame<'all>>,
    written: &'all [Slot],
    uses: BTreeMap<usize, usize>,
    is_past_uses_max: bool,
    found: Vec<Facts<'all>>,
}

impl Compiler<'_> {
    pub(super) fn find_tables<'all>(&mut self, outlines: &'all Outlines, roots: &[usize]) -> Result<Vec<Facts<'all>>> {
        let (frames, uses, found) = Default::default();
        let mut walk = Walk { compiler: self, outlines, frames, written: &[], uses, is_past_uses_max: false, found };
        for &root in roots {
            walk.written = &outlines[root].written;
            walk.query(root, 0..0)?;
        }
        Ok(walk.found)
    }
}

impl<'all> Walk<'all, '_, '_> {
    fn within(
        &mut self,
        frames: impl IntoIterator<Item = Frame<'all>>,
        go: impl FnOnce(&mut Self) -> Result,
    ) -> Result {
        let depth = self.frames.len();
        self.frames.extend(frames);
        self.compiler.catalog.access.spend(1)?;
        stack::with_stack(|| go(self)).map(|()| self.frames.truncate(depth))
    }

    fn query(&mut self, query: usize, row: Range<Slot>) -> Result {
        let outline = &self.outlines[query];
        if outline.tables.is_empty() {
            return Ok(());
        }
        let written = |is_done| Frame::Terms(outline.written.iter().map(|&it| Term::written(it, is_done)).collect());
        let veiled = match outline.partition.map(|at| row.start + at).filter(|slot| row.contains(slot)) {
            Some(owner) => [Some(row.start..owner), Some(owner + 1..row.end)],
            None => [Some(row.clone()), None],
        };
        let veiled = veiled.into_iter().flatten().filter(|_| outline.picks_rows);
        let veils = veiled.map(|slots| Frame::Veil(Veil { slots, is_outer_join: false }));
        let own = [Frame::Query(outline, row), Frame::Mentions(&outline.mentions), written(false)];
        self.within(veils.chain(own), |walk| {
            let mut in_terms = BTreeSet::new();
            walk.group(&outline.from, &mut in_terms)?;
            for &(subquery, place) in outline.subqueries.iter().filter(|(it, _)| !in_terms.contains(it)) {
                let frames = match place {
                    Place::AfterFilter => vec![Frame::Beside { group: &outline.from, member: None, subquery: None }],
                    Place::Anywhere => vec![Frame::Mentions(&outline.from.terms)],
                    Place::AfterWrite => vec![Frame::Mentions(&outline.from.terms), written(true)],
                };
                walk.within(frames, |walk| walk.subquery(subquery))?;
            }
            Ok(())
        })
    }

    fn subquery(&mut self, query: usize) -> Result {
        let outline = &self.outlines[query];
        let sought = outline.sought.iter().map(|[_, may_be_equal]| match outline.picks_rows {
            true => Frame::Mentions(std::slice::from_ref(may_be_equal)),
            false => Frame::Terms(vec![may_be_equal.clone()]),
        });
        self.within(sought, |walk| walk.query(query, 0..0))
    }

    fn group(&mut self, group: &'all Group, in_terms: &mut BTreeSet<usize>) -> Result {
        let nullable = |slots: &Range<Slot>| Frame::Veil(Veil { slots: slots.clone(), is_outer_join: true });
        for (at, member) in group.members.iter().enumerate() {
            self.within([Frame::Beside { group, member: Some(at), subquery: None }], |walk| match member {
                Member::Leaf(leaf) => walk.leaf(leaf),
                Member::Optional(inner, slots) => walk.within([nullable(slots)], |walk| walk.group(inner, in_terms)),
                Member::Full(sides, on) => sides.iter().try_for_each(|(side, slots)| {
                    walk.within([Frame::Mentions(on), nullable(slots)], |walk| walk.group(side, in_terms))
                }),
            })?;
        }
        let mut subqueries = Vec::new();
        group.terms.iter().for_each(|term| add_subqueries(&term.expr, &mut subqueries));
        for query in subqueries.into_iter().filter(|&query| in_terms.insert(query)) {
            self.within([Frame::Beside { group, member: None, subquery: Some(query) }], |walk| walk.subquery(query))?;
        }
        Ok(())
    }

    fn leaf(&mut self, leaf: &'all Leaf) -> Result {
        let row = || leaf.row.clone();
        match leaf.kind {
            Kind::Table(ref table, admitted) => {
                let owner = leaf.row.start + table.key[0];
                let (is_written, may_be_named) = (self.written.contains(&owner), self.is_past_uses_max);
                let target = Target { table, row: leaf.row.start, owner, admitted, is_written, may_be_named };
                let facts = Facts::gather(target, &self.frames, self.outlines, self.compiler)?;
                self.found.push(facts);
                Ok(())
            }
            Kind::Queries(ref queries) => queries.iter().try_for_each(|&query| self.query(query, row())),
            Kind::Stored(query) => self.stored(query, row()),
            // A row that the reader drops may lead to one that it keeps.
            Kind::Recursive { seed, step, working } => {
                self.within([Frame::Veil(Veil { slots: row(), is_outer_join: false })], |walk| {
                    walk.query(seed, row())?;
                    let frame = Frame::Step { seed: &walk.outlines[seed], step: &walk.outlines[step], working };
                    walk.within([frame], |walk| walk.query(step, row()))
                })
            }
            Kind::Working(_) | Kind::OneRow(_) | Kind::Merged(_) | Kind::Other => Ok(()),
        }
    }

    fn stored(&mut self, query: usize, row: Range<Slot>) -> Result {
        let uses = self.uses.entry(query).or_default();
        // The last walk stands for all that are left out.
        let is_last = *uses == USES_MAX || self.is_past_uses_max;
        match std::mem::replace(uses, if is_last { USES_MAX + 1 } else { *uses + 1 }) {
            earlier if earlier > USES_MAX => Ok(()),
            _ if is_last => {
                let outer = (std::mem::take(&mut self.frames), std::mem::replace(&mut self.is_past_uses_max, true));
                self.query(query, row).map(|()| (self.frames, self.is_past_uses_max) = outer)
            }
            _ => self.within(self.outlines[query].is_volatile.then_some(Frame::Apart), |walk| walk.query(query, row)),
        }
    }
}
