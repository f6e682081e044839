//! Turns the [`Facts`] about a table's row into tests of its owner.
//!
//! A part of a condition that needs a column whose value is not known is taken to hold. If it speaks of the owner, it may name any.

use std::collections::{BTreeMap, BTreeSet};

use super::facts::{Facts, equated};
use super::outline::{Kind, Leaf, Outline, add_subqueries, slots_read};
use crate::compile::Compiler;
use crate::compile::seek::plan_lookup;
use crate::error::Result;
use crate::plan::{Choice, Comparison, Expr, KeyTest, Match, Reach, Scan, Slot, SubqueryKind, Test};
use crate::stack;

/// How many columns of views and subqueries one part of a condition may be followed through.
const DEFINITIONS_MAX: usize = 32;
/// And how many nodes that may copy for one table.
const COPIED_NODES_MAX: usize = 50_000;

/// The value or the array that a column is compared with, and which of the two it is.
type Compared<'expr> = (&'expr Expr, fn(Expr) -> Choice);

pub struct Derived {
    pub reach: Reach,
    /// The [`Scan::admitted`] of the tables that its tests read.
    pub tables: BTreeSet<Slot>,
    /// Whether it could use every condition on the owner and the id.
    pub is_exact: bool,
}

pub struct Derivation<'facts, 'all> {
    pub facts: &'facts Facts<'all>,
    pub first_slot: Slot,
    /// Whether a test may read the table with this [`Scan::admitted`].
    pub is_settled: &'facts dyn Fn(Slot) -> bool,
    /// The slots that stand for the owner in question.
    pub aliases: BTreeSet<Slot>,
    /// The columns that a term equates with a parameter or a constant.
    pub pinned: BTreeMap<Slot, &'facts Expr>,
    /// The sources whose rows are in their slots when the test runs.
    pub witnesses: Vec<&'all Leaf>,
    pub tables: BTreeSet<Slot>,
    /// Set once the tests may read tables: the slots for [`KeyTest::sought`].
    sought: Option<Slot>,
    /// Set while it derives what only a role runs from which the views hide nothing.
    pub sees_hidden_rows: bool,
    is_exact: bool,
    copied_nodes: usize,
}

impl Compiler<'_> {
    pub(super) fn derive(
        &mut self,
        facts: &Facts,
        first_slot: Slot,
        is_settled: &dyn Fn(Slot) -> bool,
    ) -> Result<Derived> {
        self.catalog.access.spend(u32::try_from(facts.nodes).unwrap_or(u32::MAX))?;
        let mut derivation = Derivation {
            facts,
            first_slot,
            is_settled,
            aliases: facts.equal_to_owner(|_| true),
            pinned: BTreeMap::new(),
            witnesses: vec![],
            tables: BTreeSet::new(),
            sought: None,
            sees_hidden_rows: false,
            is_exact: true,
            copied_nodes: 0,
        };
        let target = &facts.target;
        let (mut by_values, mut left) =
            (Vec::from_iter(target.may_be_named.then_some(Test::Always(Match::Possible))), vec![]);
        for (term, holds) in facts.terms.iter().map(|it| (it, true)).chain(facts.mentions.iter().map(|it| (it, false)))
        {
            if let Some(is_done) = term.is_write_done {
                let is_of_owner = holds && !target.is_written && derivation.depends_on_owner(&term.expr);
                by_values.extend(
                    is_of_owner
                        .then_some(Test::Written { is_done })
                        .filter(|_| derivation.is_alias(&term.expr.children()[0])),
                );
                continue;
            }
            by_values.push(derivation.term(&term.expr, holds));
            if !std::mem::replace(&mut derivation.is_exact, true) {
                left.push((&term.expr, holds));
            }
        }
        let joined = facts.joined_to_owner();
        if !joined.is_subset(&derivation.aliases) {
            derivation.aliases = joined;
            by_values.extend(facts.terms.iter().chain(&facts.mentions).map(|term| derivation.term(&term.expr, false)));
            derivation.is_exact = true;
        }
        let mut by_rows = None;
        if !left.is_empty() {
            derivation.begin_reading(self.allocate(2));
            let filter = derivation.choose_witnesses(left.iter().map(|(term, _)| *term), self)?;
            let test = Test::all(left.into_iter().map(|(term, holds)| derivation.term(term, holds)).collect());
            by_rows = (!test.says_nothing()).then(|| derivation.for_some_row(filter, test, self)).transpose()?;
        }
        self.count_nodes(derivation.copied_nodes)?;
        let reach = Reach {
            table: target.table.clone(),
            owner: target.owner,
            admitted: target.admitted,
            is_written: target.is_written,
            by_values: Test::all(by_values),
            by_rows,
        };
        Ok(Derived { reach, tables: derivation.tables, is_exact: derivation.is_exact })
    }
}

impl Derivation<'_, '_> {
    /// From here on, a column that only equals the owner, such as a call's destination, has the values of its own rows.
    fn begin_reading(&mut self, sought: Slot) {
        let facts = self.facts;
        (self.sought, self.aliases) = (Some(sought), facts.equal_to_owner(|column| facts.is_owner_column(column)));
        for term in &facts.terms {
            let Expr::Compare(Comparison::Equal, pair) = &term.expr else { continue };
            for (column, value) in [(&pair[0], &pair[1]), (&pair[1], &pair[0])] {
                let is_fixed = value.reads_no_table() && value.is_steady(&|slot| slot >= self.first_slot);
                self.pinned.extend(column.as_slot().filter(|_| is_fixed).map(|slot| (slot, value)));
            }
        }
    }

    fn term(&mut self, term: &Expr, holds: bool) -> Test {
        match holds {
            true => self.test(term),
            false if self.names_owner(term) => Test::any(vec![Test::UNNAMED, self.test(term)]),
            false => Test::UNNAMED,
        }
    }

    fn test(&mut self, condition: &Expr) -> Test {
        let mut each = |parts: &[Expr]| stack::with_stack(|| parts.iter().map(|part| self.test(part)).collect());
        let (test, otherwise) = match condition {
            Expr::And(terms) => return Test::all(each(terms)),
            Expr::Or(arms) => return Test::any(each(arms)),
            Expr::Not(operand) if matches!(**operand, Expr::And(_) | Expr::Or(_) | Expr::Not(_)) => {
                return self.negation(operand);
            }
            _ if self.names_owner(condition) => (self.owner_test(condition), Match::Possible),
            _ if let Some(ids) = choice(condition, |column| self.is_id(column)) => (self.key_test(ids), Match::Unnamed),
            _ if !condition.reads_no_table() || self.depends_on_owner(condition) => return Test::UNNAMED,
            _ => return self.computable(condition).map_or(Test::UNNAMED, Test::Guard),
        };
        self.is_exact &= test.is_some();
        test.unwrap_or(if self.sought.is_some() { Test::Always(otherwise) } else { Test::UNNAMED })
    }

    fn negation(&mut self, condition: &Expr) -> Test {
        let mut each = |parts: &[Expr]| stack::with_stack(|| parts.iter().map(|part| self.negation(part)).collect());
        match condition {
            Expr::And(terms) => Test::any(each(terms)),
            Expr::Or(arms) => Test::all(each(arms)),
            Expr::Not(operand) => self.test(operand),
            _ => self.test(&Expr::Not(Box::new(condition.clone()))),
        }
    }

    fn owner_test(&mut self, condition: &Expr) -> Option<Test> {
        if equated(condition)
            .is_some_and(|pair| pair.iter().all(|slot| *slot >= self.first_slot && self.aliases.contains(slot)))
        {
            return None;
        }
        match choice(condition, |column| self.is_alias(column)).filter(|(names, _)| !self.depends_on_owner(names)) {
            Some((names, choice)) => self.computable(names).map(choice).map(Test::Among),
            None => self.computable(condition).map(Test::Holds),
        }
    }

    fn key_test(&mut self, (ids, choice): Compared) -> Option<Test> {
        let (sought, target) = (self.sought.filter(|_| !self.depends_on_owner(ids))?, &self.facts.target);
        let ids = choice(self.operand(ids)?);
        let columns = [target.owner, target.row + target.table.key_columns()[0]];
        let equal = |at: usize| Expr::Compare(Comparison::Equal, Box::new([columns[at], sought + at].map(Expr::Slot)));
        let (mut scan, mut filter) =
            (Scan::whole(target.table.clone(), target.row), Some(Expr::And(vec![equal(0), equal(1)])));
        plan_lookup(&mut scan, &mut filter);
        self.copied_nodes += 16;
        Some(Test::Key(Box::new(KeyTest { ids, scan, filter, sought })))
    }

    fn is_alias(&self, expr: &Expr) -> bool {
        expr.as_slot().is_some_and(|slot| slot >= self.first_slot && self.aliases.contains(&slot))
    }

    /// Whether it is the whole primary key of the table, and that has the owner outside it.
    fn is_id(&self, expr: &Expr) -> bool {
        let target = &self.facts.target;
        let [id] = target.table.key_columns() else { return false };
        target.table.has_owner_outside_key() && self.facts.copies(expr).any(|slot| slot == target.row + id)
    }

    pub fn depends_on_owner(&self, expr: &Expr) -> bool {
        self.facts.origins(slots_read(expr)).into_iter().any(|slot| self.is_alias(&Expr::Slot(slot)))
    }

    /// Whether it uses the owner in any way but to join owner columns, or to ask whether an outer join has found a row.
    fn names_owner(&self, expr: &Expr) -> bool {
        let outline = |query: usize| &self.facts.outlines[query];
        let is_owner = |operand: &Expr| self.facts.is_owner_column(operand);
        match (expr, expr.children()) {
            (Expr::Slot(slot), _) => {
                self.is_alias(expr) || self.facts.definitions.contains_key(slot) && self.computes_with_owner(*slot)
            }
            (Expr::Compare(..) | Expr::Same(_), [left, right]) if is_owner(left) && is_owner(right) => false,
            (Expr::Same(_), [Expr::Slot(_), Expr::Constant(value)])
                if value.is_null() && is_owner(&expr.children()[0]) =>
            {
                false
            }
            // It only repeats a part of the `RowMember` beside it.
            (Expr::Member { .. }, [_, Expr::Element(of)]) if matches!(&of[0], Expr::Subquery(rows) if rows.kind == SubqueryKind::SortedRows) => {
                false
            }
            (Expr::Member { .. } | Expr::RowMember(_), [.., rows @ Expr::Subquery(subquery)])
                if let sought @ [_, ..] = &outline(subquery.select.outline).sought[..] =>
            {
                sought.iter().any(|[equal, _]| self.names_owner(&equal.expr)) || self.names_owner(rows)
            }
            (Expr::Subquery(subquery), _) => {
                self.depends_on_owner(expr) && self.is_named_in(outline(subquery.select.outline))
            }
            (_, children) => stack::with_stack(|| children.iter().any(|child| self.names_owner(child))),
        }
    }

    /// Whether the owner goes into the value of a defined slot, other than by joining a subquery.
    fn computes_with_owner(&self, slot: Slot) -> bool {
        fn uses(derivation: &Derivation, expr: &Expr) -> bool {
            derivation.is_alias(expr) || expr.children().iter().any(|child| uses(derivation, child))
        }
        let origins = self.facts.origins([slot].into());
        origins.iter().filter_map(|slot| self.facts.definitions.get(slot)).any(|definition| {
            let mut subqueries = Vec::new();
            add_subqueries(definition, &mut subqueries);
            definition.as_slot().is_none() && uses(self, definition)
                || self.depends_on_owner(definition)
                    && subqueries.iter().any(|&it| self.is_named_in(&self.facts.outlines[it]))
        })
    }

    fn is_named_in(&self, outline: &Outline) -> bool {
        let (mut inner, mut exprs) = (Vec::from_iter(outline.subqueries.iter().map(|(query, _)| *query)), Vec::new());
        let mut is_argument = false;
        let mut leaf = |leaf: &Leaf| match &leaf.kind {
            Kind::Queries(queries) => inner.extend(queries),
            _ => is_argument |= leaf.reads.iter().any(|&slot| self.depends_on_owner(&Expr::Slot(slot))),
        };
        outline.from.visit(&mut leaf, &mut |term| exprs.push(&term.expr));
        exprs.extend(outline.mentions.iter().map(|term| &term.expr));
        let is_outer = |output: &&Expr| slots_read(output).iter().any(|slot| outline.outer.contains(slot));
        exprs.extend(outline.outputs.iter().map(|output| &**output).filter(|it| it.reads_no_table()).filter(is_outer));
        // Those in its terms are reached through the terms.
        let mut in_terms = Vec::new();
        exprs.iter().for_each(|expr| add_subqueries(expr, &mut in_terms));
        let in_terms = BTreeSet::from_iter(in_terms);
        inner.retain(|query| !in_terms.contains(query));
        is_argument
            || exprs.into_iter().any(|expr| self.names_owner(expr))
            || stack::with_stack(|| inner.into_iter().any(|query| self.is_named_in(&self.facts.outlines[query])))
    }

    /// As [`Self::computable`], for one side of a comparison, where any equal value will do.
    pub fn operand(&mut self, expr: &Expr) -> Option<Expr> {
        let pinned = self.facts.copies(expr).find_map(|slot| self.pinned.get(&slot).copied());
        self.computable(expr).or_else(|| self.computable(pinned?))
    }

    /// `expr` in a form that a test can evaluate, if it has one.
    pub fn computable(&mut self, expr: &Expr) -> Option<Expr> {
        if self.may_show_hidden_row(expr) {
            return None;
        }
        let (mut tables, mut definitions_left) = (BTreeSet::new(), DEFINITIONS_MAX);
        let expr = self.bound(expr, &mut tables, &mut definitions_left)?;
        self.tables.extend(tables);
        self.copied_nodes += expr.nodes();
        Some(expr)
    }

    fn bound(&self, expr: &Expr, tables: &mut BTreeSet<Slot>, definitions_left: &mut usize) -> Option<Expr> {
        let is_volatile =
            if self.facts.outlines.may_draw { Expr::is_volatile } else { Expr::is_volatile_without_draws };
        if is_volatile(expr) || self.sought.is_none() && !expr.reads_no_table() {
            return None;
        }
        let mut subqueries = Vec::new();
        add_subqueries(expr, &mut subqueries);
        // Running one of those would overwrite the rows of witnesses.
        if subqueries.iter().any(|query| self.facts.opened.contains(query)) {
            return None;
        }
        for outline in subqueries.into_iter().map(|query| &self.facts.outlines[query]) {
            // Its tables' owners are known only for the rows that there are, and the owner in question may have none.
            let needs_owner = outline.outer.iter().any(|&slot| self.depends_on_owner(&Expr::Slot(slot)));
            if needs_owner || !outline.tables.iter().all(|&table| (self.is_settled)(table)) {
                return None;
            }
            tables.extend(&outline.tables);
        }
        let mut values = Vec::new();
        for slot in
            slots_read(expr).into_iter().filter(|&slot| slot >= self.first_slot && slot != self.facts.target.owner)
        {
            if self.aliases.contains(&slot) {
                values.push((slot, Expr::Slot(self.facts.target.owner)));
            } else if !self.is_witnessed(slot) {
                let definition = self.facts.definitions.get(&slot).filter(|_| self.copied_nodes < COPIED_NODES_MAX)?;
                *definitions_left = definitions_left.checked_sub(1)?;
                values.push((slot, self.bound(definition, tables, definitions_left)?));
            }
        }
        if expr.as_slot().is_some() && !values.is_empty() {
            return values.pop().map(|(_, value)| value);
        }
        let bind = |expr, (slot, value)| Expr::Let(slot, Box::new([value, expr]));
        (values.len() <= DEFINITIONS_MAX).then(|| values.into_iter().fold(expr.clone(), bind))
    }
}

fn choice(condition: &Expr, is_column: impl Fn(&Expr) -> bool) -> Option<Compared<'_>> {
    match (condition, condition.children()) {
        (Expr::Compare(Comparison::Equal, _), [column, value] | [value, column]) if is_column(column) => {
            Some((value, Choice::One))
        }
        (Expr::Member { .. }, [column, array]) if is_column(column) => Some((array, Choice::AnyOf)),
        _ => None,
    }
}
