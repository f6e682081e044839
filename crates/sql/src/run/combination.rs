//! Runs `UNION`, `INTERSECT` and `EXCEPT`. Rows stream through; only `UNION ALL` need not remember them.

use std::collections::BTreeMap;

use tidemark_value::Value;

use super::{ALL, Held, Machine, Sink};
use crate::error::Result;
use crate::plan::{Branch, Combination};
use crate::stack;
use crate::syntax::tree::SetOperator;

/// How often each row has been seen.
struct Tally<'run> {
    counts: BTreeMap<Vec<Value>, u64>,
    held: Held<'run>,
}

impl<'run> Machine<'run> {
    pub fn combination(&mut self, combination: &Combination, sink: Sink<'_, 'run>) -> Result {
        let &Combination { operator, all, branches: [ref left, ref right] } = combination;
        let [mut on_left, mut on_right] = [(); 2].map(|()| Tally::new(Held::new(self.memory)));
        if operator == SetOperator::Union {
            let mut pass = |machine: &mut Self, row: &mut [Value]| {
                if all || on_left.add(row)? == 1 { sink(machine, row) } else { Ok(()) }
            };
            return self.branch(left, &mut pass).and_then(|()| self.branch(right, &mut pass));
        }
        self.branch(right, &mut |_, row| on_right.add(row).map(drop))?;
        self.branch(left, &mut |machine, row| {
            // Each row on the right pairs with one on the left.
            let occurrence = on_left.add(row)?;
            let is_paired = occurrence <= on_right.counts.get(&*row).copied().unwrap_or(0);
            let passes = (all || occurrence == 1) && is_paired == (operator == SetOperator::Intersect);
            if passes { sink(machine, row) } else { Ok(()) }
        })
    }

    pub fn branch(&mut self, branch: &Branch, sink: Sink<'_, 'run>) -> Result {
        let mut convert = |machine: &mut Self, row: &mut [Value]| {
            machine.spend(16 + row.len())?;
            machine.cast_row(&branch.casts, row)?;
            stack::with_stack(|| sink(machine, row))
        };
        stack::with_stack(|| self.select(&branch.select, ALL, &mut convert)).map(drop)
    }
}

impl<'run> Tally<'run> {
    fn new(held: Held<'run>) -> Self {
        Self { counts: BTreeMap::new(), held }
    }

    /// Returns the row's count, this time included.
    fn add(&mut self, row: &[Value]) -> Result<u64> {
        if let Some(count) = self.counts.get_mut(row) {
            *count += 1;
            return Ok(*count);
        }
        self.held.add_row(row)?;
        self.counts.insert(row.to_vec(), 1);
        Ok(1)
    }
}
