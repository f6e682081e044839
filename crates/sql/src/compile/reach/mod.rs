//! Derives the [`Reach`] of each table in a statement. journal/scope.md has the reasons.
//!
//! Each query leaves an `outline` of itself before the planner sees it. Once the whole statement is compiled, `walk` finds each
//! table in those, `facts` gathers what must be true for one of its rows to matter, and `derivation` turns that into a test of
//! the owner, for which `witness` may add a query on the other tables. Nothing here looks at what the planner has chosen.

mod derivation;
mod facts;
mod outline;

mod walk;
mod witness;

use std::collections::{BTreeMap, VecDeque};

pub use outline::{Outlines, QueryParts};

use self::derivation::Derived;
use self::facts::Facts;
use super::Compiler;
use crate::error::Result;
use crate::plan::{Choice, Reach, Slot, Test};

/// How many of the tables that wait for each other are considered for going first.
const TRIES_MAX: usize = 8;

impl Compiler<'_> {
    /// For a statement whose parts have the outlines `roots`. The slots below `first_slot` have its parameters and variables.
    pub fn reaches(&mut self, roots: &[usize], first_slot: Slot) -> Result<Vec<Reach>> {
        let outlines = std::mem::take(&mut self.outlines);
        let (mut waiting, mut uses_left) = (VecDeque::new(), BTreeMap::<Slot, usize>::new());
        for facts in self.find_tables(&outlines, roots)? {
            *uses_left.entry(facts.target.admitted).or_default() += 1;
            waiting.push_back((self.derive(&facts, first_slot, &|table| table != facts.target.admitted)?, facts));
        }
        // A test may read another table only once that table's own owners are known.
        let mut reaches = Vec::new();
        while !waiting.is_empty() {
            let reach = self.next_reach(&mut waiting, first_slot, &|table| uses_left.get(&table) == Some(&0))?;
            uses_left.entry(reach.admitted).and_modify(|uses| *uses -= 1);
            reaches.push(reach);
        }
        // Such a statement can only seek its one owner, and the store refuses an owner that is not held. So a booking tests nothing.
        if let ([root], [Reach { by_values: Test::Among(Choice::One(_)), by_rows, .. }]) = (roots, &reaches[..])
            && outlines[*root].is_of_one_table()
            && !by_rows.as_ref().is_some_and(Test::may_name)
        {
            reaches.clear();
        }
        Ok(reaches)
    }

    fn next_reach(
        &mut self,
        waiting: &mut VecDeque<(Derived, Facts)>,
        first_slot: Slot,
        is_settled: &dyn Fn(Slot) -> bool,
    ) -> Result<Reach> {
        let ready = waiting.iter().position(|(derived, _)| derived.tables.iter().all(|&table| is_settled(table)));
        self.count_nodes(ready.unwrap_or(waiting.len()) / 16)?;
        if let Some((derived, _)) = ready.and_then(|at| waiting.remove(at)) {
            return Ok(derived.reach);
        }
        // They wait for each other, so one must do without the others: the first that loses nothing by it, or else the last.
        for at in 0.. {
            let derived = self.derive(&waiting[at].1, first_slot, is_settled)?;
            if derived.is_exact || at + 1 == waiting.len().min(TRIES_MAX) {
                waiting.remove(at);
                return Ok(derived.reach);
            }
        }
        unreachable!("the last is always taken")
    }
}
