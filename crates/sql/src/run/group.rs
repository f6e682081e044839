//! `GROUP BY` and aggregates. Rows stream through; only each group's state is kept.

use std::collections::{BTreeMap, BTreeSet};

use smallvec::SmallVec;
use tidemark_base::Direction;
use tidemark_value::{Accumulator, Value};

use super::expr::Values;
use super::{ALL, Held, Machine, Visit};
use crate::error::Result;
use crate::plan::{AggregateCall, Grouping, Select};

/// What a `BTreeSet` of rows allocates for its first, which leaves room for ten more.
const FIRST_SET_NODE_BYTES: usize = 320;

type States = SmallVec<[State; 2]>;

/// One aggregate in one group.
struct State {
    accumulator: Accumulator,
    /// The most that its running values have taken.
    counted_bytes: usize,
    /// With `DISTINCT` or `ORDER BY`, the arguments wait here until the group is complete.
    distinct: BTreeSet<Vec<Value>>,
    waiting: Vec<Vec<Value>>,
}

impl<'run> Machine<'run> {
    /// Visits each group that passes `HAVING`, with its keys and aggregates in their slots.
    #[inline(never)]
    pub fn groups(&mut self, select: &Select, grouping: &Grouping, visit: Visit<'_, 'run>) -> Result {
        let mut held = Held::new(self.memory);
        if grouping.keys.is_empty() {
            let mut states = start(grouping);
            let mut add = |machine: &mut Self| machine.accumulate(grouping, &mut states, &mut held);
            if grouping.ends.is_empty() {
                self.rows(select, Direction::Forward, ALL, &mut add)?;
            }
            for &direction in &grouping.ends {
                self.rows(select, direction, 1, &mut add)?;
            }
            return self.finish(grouping, states, visit);
        }
        let mut groups = BTreeMap::<Vec<Value>, States>::new();
        let mut key = Values::new();
        let mut add = |machine: &mut Self| {
            key.clear();
            for (expr, _) in &grouping.keys {
                key.push(machine.value(expr)?);
            }
            machine.spend(8 * key.len())?;
            if let Some(states) = groups.get_mut(&key[..]) {
                return machine.accumulate(grouping, states, &mut held);
            }
            held.add_row(&key)?;
            held.add(size_of::<States>() + size_of::<State>() * grouping.aggregates.len())?;
            machine.accumulate(grouping, groups.entry(key.to_vec()).or_insert(start(grouping)), &mut held)
        };
        self.rows(select, Direction::Forward, ALL, &mut |machine| machine.sets(&grouping.sets, &mut add))?;
        for (key, states) in groups {
            grouping.keys.iter().zip(key).for_each(|((_, slot), value)| self.set(*slot, value));
            self.finish(grouping, states, visit)?;
        }
        Ok(())
    }

    fn accumulate(&mut self, grouping: &Grouping, states: &mut [State], held: &mut Held) -> Result {
        let mut arguments = Values::new();
        for (call, state) in grouping.aggregates.iter().zip(states) {
            if let Some(filter) = &call.filter
                && !self.is_true(filter)?
            {
                continue;
            }
            arguments.clear();
            self.values(&call.arguments, &mut arguments)?;
            if call.distinct {
                self.spend(16)?;
                if state.distinct.insert(arguments.to_vec()) {
                    held.add_row(&arguments)?;
                    held.add(if state.distinct.len() == 1 { FIRST_SET_NODE_BYTES } else { 0 })?;
                }
            } else if !call.sort.is_empty() {
                held.add_row(&arguments)?;
                state.waiting.push(arguments.to_vec());
            } else {
                if call.aggregate.keeps_its_input() {
                    held.add_row(&arguments)?;
                }
                state.accumulator.add(&arguments[..call.aggregate.arguments.len()])?;
                if let grown @ 1.. = state.accumulator.running_bytes().saturating_sub(state.counted_bytes) {
                    state.counted_bytes += grown;
                    held.add(grown)?;
                }
            }
        }
        Ok(())
    }

    fn finish(&mut self, grouping: &Grouping, states: States, visit: Visit<'_, 'run>) -> Result {
        for (call, State { mut accumulator, distinct, mut waiting, .. }) in grouping.aggregates.iter().zip(states) {
            if call.distinct || !call.sort.is_empty() {
                waiting.extend(distinct);
                self.sort(&mut waiting, &call.sort)?;
                waiting.iter().try_for_each(|row| accumulator.add(&row[..call.aggregate.arguments.len()]))?;
            }
            let result = self.made(accumulator.finish()?)?;
            self.set(call.result, result);
        }
        if self.passes(grouping.having.as_ref())? { visit(self) } else { Ok(()) }
    }
}

fn start(grouping: &Grouping) -> States {
    let state = |call: &AggregateCall| State {
        accumulator: call.aggregate.start(),
        counted_bytes: 0,
        distinct: BTreeSet::new(),
        waiting: Vec::new(),
    };
    grouping.aggregates.iter().map(state).collect()
}
