//! Takes out of a finished plan whatever nobody reads: the outputs of subqueries, aggregates, and the columns that are decoded or hashed.
//!
//! It goes from the outputs down, and through a join from its last input to its first. So when it comes to a source, it has seen
//! every use of that source's row.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::input::columns_of;
use super::push::drop_outputs;
use super::ways::covers;
use crate::compile::Compiler;
use crate::compile::summary::{comparison_of, needs, numbers};
use crate::plan::{Expr, Generator, Input, Scan, Select, Slot, Source, Use};
use crate::stack;

/// Where `new_row` is among the columns of `tidemark.changes`.
const NEW_ROW_COLUMN: usize = 4;

struct Trimmer {
    uses: BTreeMap<Slot, Vec<Use>>,
    /// The slots that expressions set for themselves.
    bound: BTreeSet<Slot>,
    /// The statement's.
    first_slot: Slot,
    /// The row that the statement writes, if it is in the join.
    written_row: Option<Slot>,
}

impl Compiler<'_> {
    /// Returns the uses of the slots that come before the query's own.
    pub(super) fn trim(&self, select: &mut Select) -> Vec<Use> {
        let mut trimmer = self.trimmer();
        trimmer.query(select);
        let Trimmer { mut uses, bound, .. } = trimmer;
        uses.split_off(&select.first_slot);
        let mut outer = Vec::from_iter(uses.into_values().flatten());
        for one in &mut outer {
            one.compared.take_if(|(_, other)| !other.is_steady(&|slot| bound.contains(&slot)));
        }
        outer
    }

    /// For the join of a write, whose row is the first that is `used`.
    pub(super) fn trim_bare_join(&self, inputs: &mut [Input], used: &[Slot]) {
        let mut trimmer = Trimmer { written_row: used.first().copied(), ..self.trimmer() };
        trimmer.note_slots(used);
        trimmer.inputs(inputs, None);
    }

    fn trimmer(&self) -> Trimmer {
        let (uses, bound) = Default::default();
        Trimmer { uses, bound, first_slot: self.planning.first_slot, written_row: None }
    }
}

impl Trimmer {
    fn query(&mut self, select: &mut Select) {
        if select.grouping.is_some() {
            let mut read = BTreeSet::new();
            select.exprs().for_each(|expr| expr.add_slots_read(&mut read));
            select.grouping.iter_mut().for_each(|grouping| {
                let has_effects =
                    |exprs: &[Expr], filter: &Option<Expr>| exprs.iter().chain(filter).any(Expr::is_volatile);
                grouping.aggregates.retain(|it| read.contains(&it.result) || has_effects(&it.arguments, &it.filter));
            });
        }
        select.exprs().for_each(|expr| self.note(expr));
        let known_below = (!select.for_update).then_some(select.first_slot);
        stack::with_stack(|| self.source(&mut select.source, &select.row, known_below));
    }

    /// The slots in `known_below` keep their values while the source's rows are in use. Without it, those are needed whole.
    fn source(&mut self, source: &mut Source, row: &Range<Slot>, known_below: Option<Slot>) {
        drop_outputs(source, &|at| self.uses.contains_key(&(row.start + at)));
        match source {
            Source::Nothing | Source::Unplanned(_) => {}
            Source::Table(scan) => self.scan(scan, known_below),
            Source::Select(select) => self.query(select),
            Source::Combination(both) => both.branches.iter_mut().for_each(|branch| self.query(&mut branch.select)),
            Source::Values(rows) => rows.iter().flatten().for_each(|expr| self.note(expr)),
            Source::Function { generator, arguments, .. } => {
                // A row can be too large to show as JSON. Its reader must still be able to learn its `seq` and key, and go on.
                if let Generator::Changes { with_rows } = generator {
                    *with_rows = self.uses.contains_key(&(row.start + NEW_ROW_COLUMN));
                }
                arguments.iter().for_each(|expr| self.note(expr));
            }
            Source::Join(inputs) => self.inputs(inputs, known_below),
            Source::FullJoin(join) => {
                join.hashing.keys.iter().flatten().chain(&join.hashing.rest).for_each(|expr| self.note(expr));
                join.sides.iter_mut().rev().for_each(|side| self.inputs(side, known_below));
                join.columns = join.sides.each_ref().map(|side| columns_of(side));
            }
            Source::Stored(stored) => self.note_slots(&stored.outer),
            Source::Recursive(recursion) => self.note_slots(&recursion.outer),
            Source::Working(slot) => self.note_slots(&[*slot]),
        }
    }

    fn inputs(&mut self, inputs: &mut [Input], known_below: Option<Slot>) {
        for input in inputs.iter_mut().rev() {
            let hashing = input.hashing.iter();
            let later = hashing
                .clone()
                .flat_map(|it| it.keys.iter().map(|[_, earlier]| earlier).chain(&it.owner).chain(&it.rest));
            later.chain(&input.after).for_each(|expr| self.note(expr));
            let is_join = matches!(input.source, Source::Join(_) | Source::FullJoin(_));
            input.columns.retain(|&slot| is_join || self.uses.contains_key(&slot));
            let own = hashing.clone().flat_map(|it| it.keys.iter().map(|[here, _]| here));
            own.chain(&input.filter).chain(&input.guard).for_each(|expr| self.note(expr));
            let is_kept = hashing.clone().any(|it| it.kept.is_some());
            self.source(
                &mut input.source,
                &input.row,
                known_below.map(|it| if is_kept { self.first_slot } else { it }),
            );
            match &input.source {
                Source::Join(inputs) => input.columns = columns_of(inputs),
                Source::FullJoin(join) => input.columns = join.columns.concat(),
                _ => {}
            }
        }
    }

    fn scan(&mut self, scan: &mut Scan, known_below: Option<Slot>) {
        let is_used = |&column: &usize| self.uses.contains_key(&(scan.row + column));
        let mut decodes = Vec::from_iter(scan.table.stored.iter().map(is_used));
        decodes.truncate(decodes.iter().rposition(|&needed| needed).map_or(0, |last| last + 1));
        scan.is_covered &= covers(scan, |slot| self.uses.contains_key(&slot));
        let key = if scan.is_covered { scan.key() } else { &scan.table.key };
        (scan.decodes_key, scan.decodes) = (key.iter().any(is_used), decodes);
        let row = scan.row;
        let uses = |column: usize| self.uses.get(&(row + column)).map_or(&[][..], Vec::as_slice);
        let vary = |slot| slot >= known_below.unwrap_or(self.first_slot) || self.bound.contains(&slot);
        scan.needs = known_below.and_then(|_| needs(scan, &uses, &vary)).map(Box::new);
        if self.written_row != Some(row) {
            scan.numbers = numbers(&scan.table, &uses, &vary);
        }
        scan.exprs().into_iter().for_each(|expr| self.note(expr));
    }

    fn note_slots(&mut self, slots: &[Slot]) {
        slots.iter().for_each(|&slot| self.add(Use { slot, compared: None }));
    }

    fn note(&mut self, expr: &Expr) {
        match expr {
            Expr::Slot(slot) => self.note_slots(&[*slot]),
            Expr::Subquery(subquery) => subquery.uses.iter().for_each(|one| self.add(one.clone())),
            Expr::Let(slot, _) | Expr::Quantified { element: slot, .. } => drop(self.bound.insert(*slot)),
            _ => {}
        }
        for (at, child) in expr.children().iter().enumerate() {
            match child.as_slot() {
                Some(slot) => self.add(Use { slot, compared: comparison_of(expr, at) }),
                None => self.note(child),
            }
        }
    }

    fn add(&mut self, one: Use) {
        let uses = self.uses.entry(one.slot).or_default();
        // One use of the whole value stands for all, and goes first.
        if one.compared.is_some() {
            uses.push(one);
        } else if uses.first().is_none_or(|first| first.compared.is_some()) {
            uses.insert(0, one);
        }
    }
}
