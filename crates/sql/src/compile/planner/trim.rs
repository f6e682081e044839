//! Takes out of a finished plan whatever nobody reads: the outputs of subqueries, aggregates, and the columns that are decoded or hashed.
//!
//! It goes from the outputs down, and through a join from its last input to its first. So when it comes to a source, it has seen
//! every use of that source's row, and knows which of them show a value, and do not only test it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::input::columns_of;
use super::push::drop_outputs;
use super::ways::covers;
use crate::catalog::Table;
use crate::compile::Compiler;
use crate::compile::summary::{comparison_of, needs, numbers};
use crate::plan::{Expr, Generator, Input, NumberUse, Scan, Select, SetCall, Slot, Source, Use};
use crate::stack;
use crate::syntax::tree::SetOperator;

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
        trimmer.query(select, None);
        let Trimmer { mut uses, bound, .. } = trimmer;
        uses.split_off(&select.first_slot);
        let mut outer = Vec::from_iter(uses.into_values().flatten());
        for one in &mut outer {
            one.compared.take_if(|(_, other)| !other.is_steady(&|slot| bound.contains(&slot)));
        }
        outer
    }

    pub(super) fn trim_bare_join(&self, inputs: &mut [Input], used: &[Slot], written_row: Option<Slot>) {
        let mut trimmer = Trimmer { written_row, ..self.trimmer() };
        trimmer.note_slots(used, true);
        trimmer.inputs(inputs, None);
    }

    /// Those that the `RETURNING` of a write shows, whose row is at this slot.
    pub(in crate::compile) fn returned_numbers(&self, table: &Table, row: Slot, returning: &[Expr]) -> Vec<NumberUse> {
        let mut trimmer = self.trimmer();
        returning.iter().for_each(|expr| trimmer.note(expr, true));
        numbers(table, &|column| trimmer.uses.get(&(row + column)).map_or(&[][..], Vec::as_slice), &|_| true)
    }

    fn trimmer(&self) -> Trimmer {
        let (uses, bound) = Default::default();
        Trimmer { uses, bound, first_slot: self.planning.first_slot, written_row: None }
    }
}

impl Trimmer {
    /// `row` is where an enclosing query has its result.
    fn query(&mut self, select: &mut Select, row: Option<Slot>) {
        if select.grouping.is_some() {
            let mut read = BTreeSet::new();
            select.exprs().for_each(|expr| expr.add_slots_read(&mut read));
            select.grouping.iter_mut().for_each(|grouping| {
                let has_effects =
                    |exprs: &[Expr], filter: &Option<Expr>| exprs.iter().chain(filter).any(Expr::is_volatile);
                grouping.aggregates.retain(|it| read.contains(&it.result) || has_effects(&it.arguments, &it.filter));
            });
        }
        self.note_exprs(select, row);
        let known_below = (!select.for_update).then_some(select.first_slot);
        stack::with_stack(|| self.source(&mut select.source, &select.row, known_below));
    }

    /// Each expression comes after those that read its result, and is shown if that is.
    fn note_exprs(&mut self, select: &Select, row: Option<Slot>) {
        let late = select.late.iter().flat_map(|late| &late.outputs).map(|(at, output)| (*at, output));
        for (at, output) in select.outputs.iter().enumerate().chain(late) {
            self.note(output, row.filter(|_| at < select.width).is_none_or(|row| self.is_shown(row + at)));
        }
        select.leading.iter().for_each(|key| self.note(key, true));
        let having = select.grouping.iter().flat_map(|it| &it.having);
        self.note_tests(select.filter.iter().chain(select.guard.as_deref()).chain(having));
        self.note_tests(select.limit.iter().chain(&select.offset));
        if let Some(expansion) = &select.expansion {
            self.note_sets(&expansion.sets);
            expansion.windows.iter().flat_map(|it| &it.inputs).for_each(|expr| self.note(expr, true));
        }
        if let Some(grouping) = &select.grouping {
            for (key, slot) in &grouping.keys {
                self.note(key, self.is_shown(*slot));
            }
            for call in &grouping.aggregates {
                call.arguments.iter().for_each(|expr| self.note(expr, self.is_shown(call.result)));
                self.note_tests(&call.filter);
            }
            self.note_sets(&grouping.sets);
        }
    }

    fn note_sets(&mut self, sets: &[Vec<SetCall>]) {
        sets.iter().flatten().flat_map(|call| &call.arguments).for_each(|expr| self.note(expr, true));
    }

    /// The slots in `known_below` keep their values while the source's rows are in use. Without it, those are needed whole.
    fn source(&mut self, source: &mut Source, row: &Range<Slot>, known_below: Option<Slot>) {
        drop_outputs(source, &|at| self.uses.contains_key(&(row.start + at)));
        match source {
            Source::Nothing | Source::Unplanned(_) => {}
            Source::Table(scan) => self.scan(scan, known_below),
            Source::Select(select) => self.query(select, Some(row.start)),
            Source::Combination(both) => {
                if both.operator != SetOperator::Union {
                    self.note_slots(&Vec::from_iter(row.clone()), false);
                }
                both.branches.iter_mut().for_each(|branch| self.query(&mut branch.select, Some(row.start)))
            }
            Source::Values(rows) => {
                for (slot, expr) in rows.iter().flat_map(|exprs| row.clone().zip(exprs)) {
                    self.note(expr, self.is_shown(slot));
                }
            }
            Source::Function { generator, arguments, .. } => {
                // A row can be too large to show as JSON. Its reader must still be able to learn its `seq` and key, and go on.
                if let Generator::Changes { with_rows } = generator {
                    *with_rows = self.uses.contains_key(&(row.start + NEW_ROW_COLUMN));
                }
                arguments.iter().for_each(|expr| self.note(expr, true));
            }
            Source::Join(inputs) => self.inputs(inputs, known_below),
            Source::FullJoin(join) => {
                self.note_tests(join.hashing.keys.iter().flatten().chain(&join.hashing.rest));
                join.sides.iter_mut().rev().for_each(|side| self.inputs(side, known_below));
                join.columns = join.sides.each_ref().map(|side| columns_of(side));
            }
            Source::Stored(stored) => self.note_slots(&stored.outer, true),
            Source::Recursive(recursion) => self.note_slots(&recursion.outer, true),
            Source::Working(slot) => self.note_slots(&[*slot], true),
        }
    }

    fn inputs(&mut self, inputs: &mut [Input], known_below: Option<Slot>) {
        for input in inputs.iter_mut().rev() {
            let hashing = input.hashing.iter();
            let later = hashing
                .clone()
                .flat_map(|it| it.keys.iter().map(|[_, earlier]| earlier).chain(&it.owner).chain(&it.rest));
            self.note_tests(later.chain(&input.after));
            let is_join = matches!(input.source, Source::Join(_) | Source::FullJoin(_));
            input.columns.retain(|&slot| is_join || self.uses.contains_key(&slot));
            let own = hashing.clone().flat_map(|it| it.keys.iter().map(|[here, _]| here));
            self.note_tests(own.chain(&input.filter).chain(&input.guard));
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
        self.note_tests(scan.exprs());
    }

    /// A value that nothing is known to read may still be sorted by, or made distinct.
    fn is_shown(&self, slot: Slot) -> bool {
        self.uses.get(&slot).is_none_or(|uses| uses.iter().any(|one| one.is_shown))
    }

    fn note_slots(&mut self, slots: &[Slot], is_shown: bool) {
        slots.iter().for_each(|&slot| self.add(Use { slot, compared: None, is_shown, is_operand: false }));
    }

    fn note_tests<'plan>(&mut self, exprs: impl IntoIterator<Item = &'plan Expr>) {
        exprs.into_iter().for_each(|expr| self.note(expr, false));
    }

    fn note(&mut self, expr: &Expr, is_shown: bool) {
        let is_shown = match expr {
            Expr::Slot(slot) => return self.note_slots(&[*slot], is_shown),
            // What it shows goes wherever its value goes.
            Expr::Subquery(subquery) => {
                return subquery
                    .uses
                    .iter()
                    .for_each(|one| self.add(Use { is_shown: is_shown && one.is_shown, ..one.clone() }));
            }
            Expr::Let(slot, operands) => {
                self.bound.insert(*slot);
                self.note(&operands[1], is_shown);
                return self.note(&operands[0], self.is_shown(*slot));
            }
            Expr::Quantified { element, .. } => {
                self.bound.insert(*element);
                false
            }
            Expr::Compare(..) | Expr::Same(_) | Expr::Member { .. } | Expr::RowMember(_) => false,
            Expr::And(_) | Expr::Or(_) | Expr::Not(_) => false,
            _ => is_shown,
        };
        for (at, child) in expr.children().iter().enumerate() {
            let is_condition = matches!(expr, Expr::Case(parts) if at % 2 == 0 && at + 1 < parts.len());
            let (is_shown, compared) =
                (is_shown && !is_condition, child.as_slot().and_then(|_| comparison_of(expr, at)));
            match child.as_slot() {
                Some(slot) => self.add(Use { slot, is_operand: compared.is_some(), compared, is_shown }),
                None => self.note(child, is_shown),
            }
        }
    }

    fn add(&mut self, one: Use) {
        let uses = self.uses.entry(one.slot).or_default();
        // One use of the whole value stands for all, and goes first.
        match uses.first_mut().filter(|first| first.compared.is_none()) {
            _ if one.compared.is_some() => uses.push(one),
            Some(first) => {
                (first.is_shown, first.is_operand) = (first.is_shown | one.is_shown, first.is_operand | one.is_operand)
            }
            None => uses.insert(0, one),
        }
    }
}
