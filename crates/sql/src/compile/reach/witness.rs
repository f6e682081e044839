//! The query that finds which owners other rows name.
//!
//! In `calls c JOIN closures x ON x.port = c.destination WHERE c.voyage = 7`, the **witness** for `x` is `c`, and the query is
//! `SELECT DISTINCT c.destination FROM calls c WHERE c.voyage = 7`. It runs before the statement, whichever table that reads first.

use std::collections::BTreeSet;

use super::derivation::Derivation;
use super::outline::{Leaf, slots_read};
use crate::compile::Compiler;
use crate::compile::planner::{may_call_again, never_fails};
use crate::compile::terms::conjunction;
use crate::error::Result;
use crate::plan::{Choice, Expr, Hiding, Joined, Part, RowTest, Select, Slot, Source, Sources, Test};

const WITNESSES_MAX: usize = 16;

impl Derivation<'_, '_> {
    pub fn is_witnessed(&self, slot: Slot) -> bool {
        self.witnesses.iter().any(|leaf| leaf.row.contains(&slot))
    }

    /// Takes the sources whose columns `terms` need, and those that are joined to them. Returns the conditions on their rows.
    pub fn choose_witnesses<'term>(
        &mut self,
        terms: impl Iterator<Item = &'term Expr>,
        compiler: &mut Compiler,
    ) -> Result<Vec<Expr>> {
        terms.for_each(|term| self.add_witnesses_of(term));
        let mut left =
            Vec::from_iter(self.facts.terms.iter().filter(|it| it.is_write_done.is_none()).map(|it| &it.expr));
        let (mut filter, mut known) = (Vec::new(), 0);
        while known < self.witnesses.len() {
            known = self.witnesses.len();
            let work = self.facts.nodes * (1 + self.facts.sources.len() / 16);
            compiler.catalog.access.spend(u32::try_from(work).unwrap_or(u32::MAX))?;
            left.retain(|term| {
                if !self.facts.origins(slots_read(term)).into_iter().any(|slot| self.is_witnessed(slot)) {
                    return true;
                }
                let earlier = self.witnesses.len();
                self.add_witnesses_of(term);
                match self.condition(term).or_else(|| self.privileged_condition(term, compiler)) {
                    Some(term) => filter.push(term),
                    None => self.witnesses.truncate(earlier),
                }
                false
            });
        }
        Ok(filter)
    }

    /// Whether `term` could hand a function a row that a view hides. The witnesses may be some of its tables, without what hides the row.
    pub fn may_show_hidden_row(&self, term: &Expr) -> bool {
        let facts = self.facts;
        if facts.hidden.is_empty() || self.sees_hidden_rows {
            return false;
        }
        let is_hidden = |&slot: &Slot| {
            !self.is_witnessed(slot) && !facts.is_owner_column(&Expr::Slot(slot)) && facts.hidden.contains(&slot)
        };
        let origins = facts.origins(slots_read(term));
        let mut parts = origins.iter().filter_map(|slot| facts.definitions.get(slot).copied()).chain([term]);
        origins.iter().any(is_hidden) && parts.any(may_call_again)
    }

    /// A condition that [may show a hidden row](Self::may_show_hidden_row), for a role that could read the row anyway.
    fn privileged_condition(&mut self, term: &Expr, compiler: &Compiler) -> Option<Expr> {
        if !self.may_show_hidden_row(term) {
            return None;
        }
        self.sees_hidden_rows = true;
        let term = self.condition(term);
        self.sees_hidden_rows = false;
        Some(Expr::Case(vec![may_read_tables(compiler), term?, Expr::Constant(true.into())]))
    }

    fn condition(&mut self, term: &Expr) -> Option<Expr> {
        match term {
            _ if self.depends_on_owner(term) => {
                // As it stands it is about the witnesses' own owners.
                let aliases = std::mem::take(&mut self.aliases);
                let is_theirs = !self.facts.origins(slots_read(term)).contains(&self.facts.target.owner);
                let term = is_theirs.then(|| self.computable(term)).flatten();
                self.aliases = aliases;
                term
            }
            Expr::Compare(comparison, pair) => {
                Some(Expr::Compare(*comparison, Box::new([self.operand(&pair[0])?, self.operand(&pair[1])?])))
            }
            _ => self.computable(term),
        }
    }

    fn add_witnesses_of(&mut self, term: &Expr) {
        let mut seen = slots_read(term);
        let mut left = Vec::from_iter(seen.iter().copied());
        while let Some(slot) = left.pop() {
            if !self.aliases.contains(&slot) && !self.add_witness(slot) {
                let origins = self.facts.definitions.get(&slot).into_iter().flat_map(|it| slots_read(it));
                left.extend(origins.filter(|&slot| seen.insert(slot)));
            }
        }
    }

    /// Returns whether `slot` will have its value.
    fn add_witness(&mut self, slot: Slot) -> bool {
        if slot < self.first_slot || self.is_witnessed(slot) {
            return true;
        }
        let Some(&leaf) = self.facts.sources.iter().find(|leaf| leaf.row.contains(&slot)) else { return false };
        // A view and one of its own tables cannot both be read at once.
        let is_apart = |other: &&Leaf| other.slots.end <= leaf.slots.start || leaf.slots.end <= other.slots.start;
        let is_usable = leaf.source.is_some()
            && leaf.tables.iter().all(|&table| (self.is_settled)(table))
            && leaf.reads.iter().all(|&slot| self.add_witness(slot))
            && self.witnesses.len() < WITNESSES_MAX
            && self.witnesses.iter().all(is_apart);
        self.witnesses.extend(is_usable.then_some(leaf));
        is_usable
    }

    /// Has `test` tried with each row of the witnesses that passes the `filter`.
    pub fn for_some_row(&mut self, filter: Vec<Expr>, test: Test, compiler: &mut Compiler) -> Result<Test> {
        if self.facts.hidden.iter().all(|&slot| self.is_witnessed(slot)) {
            return self.row_test(filter, test, compiler);
        }
        let mut first = self.row_test(filter.clone(), test.clone(), compiler)?;
        if let Test::ForSomeRow(first) = &mut first {
            let (safe, others): (Vec<_>, Vec<_>) = filter.into_iter().partition(never_fails);
            let tests = Test::All(others.into_iter().map(Test::Guard).chain([test]).collect());
            let mut second = self.row_test(safe, tests, compiler)?;
            if let Test::ForSomeRow(second) = &mut second {
                // Those conditions may tell equal values apart.
                second.rows.distinct = false;
            }
            first.hiding = Some(Hiding { is_permitted: may_read_tables(compiler), on_error: second });
        }
        Ok(first)
    }

    fn row_test(&mut self, filter: Vec<Expr>, test: Test, compiler: &mut Compiler) -> Result<Test> {
        let mut slots = BTreeSet::new();
        add_slots_read(&test, &mut slots);
        slots.retain(|&slot| self.is_witnessed(slot));
        if slots.is_empty() {
            return Ok(test);
        }
        let mut sources = Sources::default();
        for leaf in &self.witnesses {
            let source = leaf.source.clone().expect("a witness has one");
            sources.list.push(Joined::new(Part::Source(source), leaf.row.clone(), leaf.reads.clone()));
            self.tables.extend(&leaf.tables);
            compiler.count_nodes(leaf.nodes)?;
        }
        let inputs = compiler.plan_bare_join(sources, conjunction(filter), &Vec::from_iter(slots.clone()), None)?;
        let rows = Select {
            outputs: slots.iter().copied().map(Expr::Slot).collect(),
            width: slots.len(),
            distinct: true,
            stops_early: false,
            ..Select::all_of(Source::Join(inputs), 0..0)
        };
        Ok(Test::ForSomeRow(Box::new(RowTest { rows, slots: Vec::from_iter(slots), test, hiding: None })))
    }
}

/// Whether the role could read the tables behind the statement's views.
fn may_read_tables(compiler: &Compiler) -> Expr {
    Expr::Permitted(compiler.unit.waived.iter().cloned().collect())
}

fn add_slots_read(test: &Test, slots: &mut BTreeSet<Slot>) {
    match test {
        Test::Guard(expr) | Test::Holds(expr) | Test::Among(Choice::One(expr) | Choice::AnyOf(expr)) => {
            slots.extend(slots_read(expr))
        }
        Test::Key(key) => {
            let (Choice::One(ids) | Choice::AnyOf(ids)) = &key.ids;
            slots.extend(slots_read(ids));
        }
        Test::All(tests) | Test::Any(tests) => tests.iter().for_each(|test| add_slots_read(test, slots)),
        Test::Always(_) | Test::Written { .. } | Test::ForSomeRow(_) => {}
    }
}
