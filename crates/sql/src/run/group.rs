//! `GROUP BY` and aggregates. Rows stream through; only each group's state is kept. The groups come in the order of their keys.
//!
//! Once there are too many for the memory, the rows of any further groups are [sorted](super::sorter) instead, and those groups are
//! worked out one at a time at the end. Either way a group gets its rows in the order in which they came.

use foldhash::{HashMap, HashSet};
use smallvec::SmallVec;
use tidemark_base::Direction;
use tidemark_value::{Accumulator, Value};

use super::expr::Values;
use super::sorter::Sorter;
use super::{ALL, Held, Machine, Visit};
use crate::error::Result;
use crate::plan::{AggregateCall, Grouping, Select, SortKey};

/// The values of a group's keys, or the arguments of a call.
type Key = SmallVec<[Value; 1]>;

/// One aggregate in one group.
struct State {
    accumulator: Accumulator,
    /// The most that its running values have taken.
    counted_bytes: usize,
    waiting: Option<Box<Waiting>>,
}

/// With `DISTINCT` or `ORDER BY`, the arguments wait until the group is complete.
#[derive(Default)]
struct Waiting {
    distinct: HashSet<Key>,
    rows: Vec<Vec<Value>>,
}

impl<'run> Machine<'run> {
    /// Visits the groups that pass `HAVING`, with their keys and aggregates in their slots: at least the first `wanted` of the result.
    #[inline(never)]
    pub fn groups(&mut self, select: &Select, grouping: &Grouping, wanted: u64, visit: Visit<'_, 'run>) -> Result {
        if !grouping.keys.is_empty() {
            return self.keyed_groups(select, grouping, wanted, visit);
        }
        let (mut states, mut held) = (SmallVec::<[State; 2]>::from_iter(start(grouping)), Held::new(self.memory));
        let mut add = |machine: &mut Self| machine.accumulate(grouping, &mut states, &mut held);
        if grouping.ends.is_empty() {
            self.rows(select, Direction::Forward, ALL, &mut add)?;
        }
        for &direction in &grouping.ends {
            self.rows(select, direction, 1, &mut add)?;
        }
        self.finish(grouping, &mut [], &mut states, visit)
    }

    fn keyed_groups(&mut self, select: &Select, grouping: &Grouping, wanted: u64, visit: Visit<'_, 'run>) -> Result {
        let (width, calls) = (grouping.keys.len(), grouping.aggregates.len());
        let ascending =
            Vec::from_iter((0..width).map(|index| SortKey { index, descending: false, nulls_first: false }));
        let (mut places, mut states, mut held) = (HashMap::<Key, usize>::default(), Vec::new(), Held::new(self.memory));
        let (mut key, mut further) = (Values::new(), None::<Sorter>);
        let mut add = |machine: &mut Self| {
            key.clear();
            for (expr, _) in &grouping.keys {
                key.push(machine.value(expr)?);
            }
            machine.spend(8 * width)?;
            let place = match (places.get(&key[..]), &mut further) {
                (Some(&place), _) => place,
                (None, Some(sorter)) => {
                    grouping.aggregates.iter().try_for_each(|call| machine.add_arguments(call, &mut key))?;
                    return machine.add_to_sort(sorter, &mut key);
                }
                (None, None) => {
                    held.add_row(&key)?;
                    held.add(size_of::<(Key, usize)>() + size_of::<State>() * calls)?;
                    places.insert(key.drain(..).collect(), states.len());
                    states.extend(start(grouping));
                    if machine.should_spill(held.bytes()) && machine.new_spool().is_some() {
                        further = Some(Sorter::new(&ascending, machine.memory));
                    }
                    states.len() - calls
                }
            };
            machine.accumulate(grouping, &mut states[place..][..calls], &mut held)
        };
        self.leading_rows(select, wanted, &mut |machine| machine.sets(&grouping.sets, &mut add))?;
        self.pay_for_sort(places.len(), places.keys().flatten())?;
        let mut kept = Vec::from_iter(places);
        kept.sort_unstable_by(|(one, _), (other, _)| one.cmp(other));
        let mut kept = kept.into_iter().peekable();
        // Visits the group that was open, after the kept ones that come before it. With none, it visits all that are left.
        let mut close = |machine: &mut Self, open: Option<(Key, Vec<State>, Held)>| {
            while let Some((mut key, place)) = kept.next_if(|(key, _)| open.as_ref().is_none_or(|open| *key < open.0)) {
                machine.finish(grouping, &mut key, &mut states[place..][..calls], visit)?;
            }
            open.map_or(Ok(()), |(mut key, mut states, _held)| machine.finish(grouping, &mut key, &mut states, visit))
        };
        if let Some(sorter) = further {
            let mut open: Option<(Key, Vec<State>, Held)> = None;
            self.finish_sort(sorter, &mut |machine, row| {
                let (key, mut rest) = row.split_at(width);
                if let done @ Some(_) = open.take_if(|open| open.0[..] != *key) {
                    close(machine, done)?;
                }
                let (_, states, held) =
                    open.get_or_insert_with(|| (key.into(), start(grouping).collect(), Held::new(machine.memory)));
                for (call, state) in grouping.aggregates.iter().zip(states) {
                    let (own, later) = rest.split_at(1 + call.arguments.len());
                    rest = later;
                    if own[0].as_bool() == Some(true) {
                        machine.take_arguments(call, &own[1..], state, held)?;
                    }
                }
                Ok(true)
            })?;
            close(self, open)?;
        }
        close(self, None)
    }

    /// Appends whether the call's filter passes the row, and its arguments.
    fn add_arguments(&mut self, call: &AggregateCall, row: &mut Values) -> Result {
        let passes = call.filter.as_ref().map_or(Ok(true), |filter| self.is_true(filter))?;
        row.push(passes.into());
        if passes {
            return self.values(&call.arguments, row);
        }
        row.extend(call.arguments.iter().map(|_| Value::Null));
        Ok(())
    }

    #[inline]
    fn accumulate(&mut self, grouping: &Grouping, states: &mut [State], held: &mut Held) -> Result {
        for (call, state) in grouping.aggregates.iter().zip(states) {
            if let Some(filter) = &call.filter
                && !self.is_true(filter)?
            {
                continue;
            }
            self.spend(1)?;
            match &call.arguments[..] {
                [] => self.take_arguments(call, &[], state, held)?,
                [only] => self.value(only).and_then(|only| self.take_arguments(call, &[only], state, held))?,
                several => {
                    let mut arguments = Values::new();
                    self.values(several, &mut arguments)?;
                    self.take_arguments(call, &arguments, state, held)?;
                }
            }
        }
        Ok(())
    }

    #[inline]
    fn take_arguments(
        &mut self,
        call: &AggregateCall,
        arguments: &[Value],
        state: &mut State,
        held: &mut Held,
    ) -> Result {
        if call.distinct || !call.sort.is_empty() {
            self.spend(12)?;
            held.add(if state.waiting.is_none() { 3 * size_of::<Waiting>() } else { 0 })?;
            let waiting = state.waiting.get_or_insert_default();
            match call.distinct {
                true if waiting.distinct.contains(arguments) => return Ok(()),
                true => drop(waiting.distinct.insert(arguments.into())),
                false => waiting.rows.push(arguments.to_vec()),
            }
            return Ok(held.add_row(arguments)?);
        }
        if call.aggregate.keeps_its_input() {
            held.add_row(arguments)?;
        }
        state.accumulator.add(&arguments[..call.aggregate.arguments.len()])?;
        if let grown @ 1.. = state.accumulator.running_bytes().saturating_sub(state.counted_bytes) {
            state.counted_bytes += grown;
            held.add(grown)?;
        }
        Ok(())
    }

    /// Takes the values out of `key` and `states`.
    fn finish(
        &mut self,
        grouping: &Grouping,
        key: &mut [Value],
        states: &mut [State],
        visit: Visit<'_, 'run>,
    ) -> Result {
        grouping.keys.iter().zip(key).for_each(|((_, slot), value)| self.set(*slot, std::mem::take(value)));
        for (call, state) in grouping.aggregates.iter().zip(states) {
            let mut accumulator = std::mem::replace(&mut state.accumulator, call.aggregate.start());
            if let Some(Waiting { distinct, mut rows }) = state.waiting.take().map(|waiting| *waiting) {
                self.pay_for_sort(distinct.len(), distinct.iter().flatten())?;
                rows.extend(distinct.into_iter().map(SmallVec::into_vec));
                if call.distinct {
                    rows.sort_unstable();
                }
                self.sort(&mut rows, &call.sort)?;
                rows.iter().try_for_each(|row| accumulator.add(&row[..call.aggregate.arguments.len()]))?;
            }
            let result = self.made(accumulator.finish()?)?;
            self.set(call.result, result);
        }
        if self.passes(grouping.having.as_ref())? { visit(self) } else { Ok(()) }
    }
}

fn start(grouping: &Grouping) -> impl Iterator<Item = State> {
    grouping.aggregates.iter().map(|call| State {
        accumulator: call.aggregate.start(),
        counted_bytes: 0,
        waiting: None,
    })
}
