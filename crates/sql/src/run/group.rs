//! `GROUP BY` and aggregates. Rows stream through; only each group's state is kept. The groups come in the order of their keys.
//!
//! Once there are too many for the memory, the rows of any further groups are [sorted](super::sorter) instead, and those groups are
//! worked out one at a time at the end. So are the later rows of all groups, if an aggregate collects its values.
//! Either way a group gets its rows in the order in which they came.

use std::collections::{HashMap, HashSet};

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
        let (mut places, mut states, mut held) = (HashMap::<Key, usize>::new(), Vec::new(), Held::new(self.memory));
        let (mut key, mut further) = (Values::new(), None::<Sorter>);
        let collects = grouping
            .aggregates
            .iter()
            .any(|call| !call.distinct && (call.aggregate.keeps_its_input() || !call.sort.is_empty()));
        let mut add = |machine: &mut Self| {
            key.clear();
            for (expr, _) in &grouping.keys {
                key.push(machine.value(expr)?);
            }
            machine.spend(8 * width)?;
            let held_before = held.bytes();
            let place = match (places.get(&key[..]), &mut further) {
                (place, Some(sorter)) if place.is_none() || collects => {
                    grouping.aggregates.iter().try_for_each(|call| machine.add_arguments(call, &mut key))?;
                    return machine.add_to_sort(sorter, &mut key);
                }
                (Some(&place), _) => place,
                (None, _) => {
                    held.add_row(&key)?;
                    held.add(size_of::<(Key, usize)>() + size_of::<State>() * calls)?;
                    places.insert(key.drain(..).collect(), states.len());
                    states.extend(start(grouping));
                    states.len() - calls
                }
            };
            machine.accumulate(grouping, &mut states[place..][..calls], &mut held)?;
            let has_grown = further.is_none() && held.bytes() > held_before;
            if has_grown && machine.should_spill(held.bytes()) && machine.new_spool().is_some() {
                further = Some(Sorter::new(&ascending, machine.memory));
            }
            Ok(())
        };
        let mut add_to_sets = |machine: &mut Self| {
            let Some(sets) = &grouping.grouping_sets else { return add(machine) };
            (1..=sets.are_empty.len() as i64).try_for_each(|number| {
                machine.set(sets.current, number);
                add(machine)
            })
        };
        self.leading_rows(select, wanted, &mut |machine| machine.sets(&grouping.sets, &mut add_to_sets))?;
        if let Some(sets) = grouping.grouping_sets.as_ref().filter(|_| places.is_empty()) {
            for (number, _) in (1..).zip(&sets.are_empty).filter(|(_, is_empty)| **is_empty) {
                let mut key = vec![Value::Null; width];
                key[0] = Value::Int(number);
                self.spend(8 * width)?;
                self.finish(grouping, &mut key, &mut Vec::from_iter(start(grouping)), visit)?;
            }
        }
        self.finish_groups(grouping, places, &mut states, further, visit)
    }

    /// Merges the groups in memory, whose `states` begin at their `places`, with the `further` rows.
    fn finish_groups(
        &mut self,
        grouping: &Grouping,
        places: HashMap<Key, usize>,
        states: &mut [State],
        further: Option<Sorter<'_, 'run>>,
        visit: Visit<'_, 'run>,
    ) -> Result {
        let (width, calls) = (grouping.keys.len(), grouping.aggregates.len());
        self.pay_for_sort(places.len(), places.keys().flatten())?;
        let mut kept = Vec::from_iter(places);
        kept.sort_unstable_by(|(one, _), (other, _)| one.cmp(other));
        let mut kept = kept.into_iter().peekable();
        // Visits the kept groups before `next`, or all that are left. Returns the key and states of `next`, if that is kept.
        let mut advance =
            |machine: &mut Self, next: Option<&[Value]>, visit: Visit<'_, 'run>| -> Result<Option<(Key, Vec<State>)>> {
                while let Some((mut key, place)) = kept.next_if(|(key, _)| next.is_none_or(|next| key[..] <= *next)) {
                    let states = &mut states[place..][..calls];
                    if next == Some(&key[..]) {
                        let mut taken = Vec::from_iter(start(grouping));
                        taken.swap_with_slice(states);
                        return Ok(Some((key, taken)));
                    }
                    machine.finish(grouping, &mut key, states, visit)?;
                }
                Ok(None)
            };
        if let Some(sorter) = further {
            let mut open: Option<(Key, Vec<State>, Held)> = None;
            self.finish_sort(sorter, &mut |machine, row| {
                let (key, mut rest) = row.split_at(width);
                if let Some((mut key, mut states, _held)) = open.take_if(|open| open.0[..] != *key) {
                    machine.finish(grouping, &mut key, &mut states, visit)?;
                }
                let (_, states, held) = match &mut open {
                    Some(open) => open,
                    None => {
                        let (key, states) = advance(machine, Some(key), visit)?
                            .unwrap_or_else(|| (key.into(), start(grouping).collect()));
                        open.insert((key, states, Held::new(machine.memory)))
                    }
                };
                for (call, state) in grouping.aggregates.iter().zip(states) {
                    let (own, later) = rest.split_at(1 + call.arguments.len());
                    rest = later;
                    if own[0].as_bool() == Some(true) {
                        machine.take_arguments(call, &own[1..], state, held)?;
                    }
                }
                Ok(true)
            })?;
            if let Some((mut key, mut states, _held)) = open {
                self.finish(grouping, &mut key, &mut states, visit)?;
            }
        }
        advance(self, None, visit).map(drop)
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
