//! Runs window functions. The rows are sorted once for each pass, and then held a partition at a time. Each call's result is appended
//! to its row.
//!
//! An aggregate goes on from the last row's frame if this one starts at the same row, as a running total does. For a sliding frame it
//! keeps a total for each tail of an earlier frame, and merges one of those with the rows since. An aggregate that cannot be merged
//! starts again, and costs the frame's width for each row.

use std::cmp::Ordering;
use std::ops::Range;

use tidemark_value::{Accumulator, Aggregate, Interval, Numeric, Value};

use super::expr::Values;
use super::generator::Offer;
use super::select::compare;
use super::sorter::Sorter;
use super::{Buffer, Held, Machine, Visit};
use crate::error::{Checked, Result, fail, sqlstate, unsupported};
use crate::plan::{SortKey, WindowCall, WindowFunction, WindowPass, Windows};
use crate::syntax::tree::{FrameBound, FrameUnit};

/// The sorted rows of one partition.
struct Partition<'rows> {
    rows: &'rows [Vec<Value>],
    /// Where each group of peers starts, and then where the last ends.
    peers: &'rows [usize],
    order: &'rows [SortKey],
}

/// A row of a partition, and the number of its group of peers.
#[derive(Clone, Copy)]
struct Current {
    row: usize,
    group: usize,
}

/// An aggregate over the last frame.
struct Running {
    frame: Range<usize>,
    /// For the rows from `middle` on.
    accumulator: Accumulator,
    middle: usize,
    /// For the last one, two and so on of the rows before `middle`.
    tails: Vec<Accumulator>,
    result: Value,
}

impl<'run> Machine<'run> {
    /// Visits the rows that `source` visits, with the results of the window functions in their slots.
    pub fn windows(
        &mut self,
        windows: &Windows,
        source: impl FnOnce(&mut Self, Visit<'_, 'run>) -> Result,
        visit: Visit<'_, 'run>,
    ) -> Result {
        let (mut sorter, mut row) = (Sorter::new(&windows.passes[0].sort, self.memory), Values::new());
        let (mut effects_at_first_row, mut unread) = (None, 0u64);
        source(self, &mut |machine| {
            row.clear();
            machine.values(&windows.inputs, &mut row)?;
            effects_at_first_row.get_or_insert_with(|| machine.effects_and_draws());
            unread += 1;
            machine.add_to_sort(&mut sorter, &mut row)
        })?;
        for (pass, next) in windows.passes.iter().zip(&windows.passes[1..]) {
            let unsorted = std::mem::replace(&mut sorter, Sorter::new(&next.sort, self.memory));
            self.window_pass(pass, unsorted, &mut |machine, row| machine.add_to_sort(&mut sorter, row).map(|()| true))?;
        }
        let results = windows.passes.iter().flat_map(|pass| &pass.calls).map(|call| call.result);
        let slots: Vec<_> = windows.carried.iter().copied().chain(results).collect();
        // With nothing to sort, PostgreSQL computes rows only as the windows come to need them.
        let needs_all_rows = windows.passes.iter().all(|pass| pass.sort.is_empty())
            && effects_at_first_row.is_some_and(|then| self.effects_and_draws() > then);
        self.window_pass(&windows.passes[windows.passes.len() - 1], sorter, &mut |machine, row| {
            machine.spend(slots.len())?;
            let values = &mut row[windows.inputs.len() - windows.carried.len()..];
            slots.iter().zip(values).for_each(|(&slot, value)| machine.set(slot, std::mem::take(value)));
            let outcome = visit(machine);
            unread -= 1;
            if needs_all_rows && unread > 0 && (machine.is_ending_query || machine.rows_left == Some(0)) {
                let what = "stopping early in a window function over a query that writes, locks or draws";
                return Err(unsupported(what, "Nothing was written. Put the LIMIT inside that query.").into());
            }
            outcome.map(|()| true)
        })
    }

    /// Offers each row with the results of the pass's calls.
    fn window_pass(&mut self, pass: &WindowPass, sorter: Sorter<'_, 'run>, offer: Offer<'_, 'run>) -> Result {
        let (partition_keys, order) = pass.sort.split_at(pass.partition_keys);
        let agree = |keys: &[SortKey], one: &[Value], other: &[Value]| {
            keys.iter().all(|key| one[key.index] == other[key.index])
        };
        let mut finish = |machine: &mut Self, rows: &mut [Vec<Value>]| -> Result {
            let (mut peers, mut held) = (vec![0], Held::new(machine.memory));
            for group in rows.chunk_by(|one, other| agree(order, one, other)) {
                peers.push(peers[peers.len() - 1] + group.len());
            }
            let results = |call| machine.window_results(call, &Partition { rows, peers: &peers, order }, &mut held);
            let (mut results, mut whole) = (pass.calls.iter().map(results).collect::<Result<Vec<_>>>()?, Vec::new());
            for (at, row) in rows.iter_mut().enumerate() {
                whole.clear();
                whole.append(row);
                whole.extend(results.iter_mut().map(|results| std::mem::take(&mut results[at])));
                offer(machine, &mut whole)?;
            }
            Ok(())
        };
        if !sorter.has_spilled() {
            let mut buffer = sorter.buffer;
            self.sort(&mut buffer.rows, &pass.sort)?;
            let mut partitions = buffer.rows.chunk_by_mut(|one, other| agree(partition_keys, one, other));
            return partitions.try_for_each(|rows| finish(self, rows));
        }
        let mut partition = Buffer::new(self.memory);
        self.finish_sort(sorter, &mut |machine, row| {
            if partition.rows.first().is_some_and(|first| !agree(partition_keys, first, row)) {
                finish(machine, &mut partition.rows)?;
                partition = Buffer::new(machine.memory);
            }
            partition.push(row).map(|()| true)
        })?;
        finish(self, &mut partition.rows)
    }

    fn window_results(&mut self, call: &WindowCall, partition: &Partition, held: &mut Held) -> Result<Vec<Value>> {
        let (mut results, mut running) = (Vec::with_capacity(partition.rows.len()), None);
        for (group, edges) in partition.peers.windows(2).enumerate() {
            for row in edges[0]..edges[1] {
                self.spend(16)?;
                let current = Current { row, group };
                let result = match &call.function {
                    WindowFunction::Aggregate(aggregate) => {
                        let frame = partition.frame(call, current)?;
                        self.over_frame(call, aggregate, partition.rows, frame, &mut running)?
                    }
                    _ => partition.result(call, current)?,
                };
                held.add(result.footprint())?;
                results.push(result);
            }
        }
        Ok(results)
    }

    fn over_frame(
        &mut self,
        call: &WindowCall,
        aggregate: &Aggregate,
        rows: &[Vec<Value>],
        frame: Range<usize>,
        running: &mut Option<Running>,
    ) -> Result<Value> {
        let add = |machine: &mut Self, accumulator: &mut Accumulator, row: &[Value]| -> Result {
            machine.spend(4)?;
            let passes = call.filter.is_none_or(|filter| row[filter].as_bool() == Some(true));
            if passes { Ok(accumulator.add(&row[call.arguments.clone()])?) } else { Ok(()) }
        };
        let afresh = |middle, tails| (middle, aggregate.start(), middle, tails);
        let (added_from, mut accumulator, middle, mut tails) = match running.take() {
            Some(last) if last.frame == frame => return Ok(running.insert(last).result.clone()),
            Some(last) if (last.frame.start..=last.middle).contains(&frame.start) && last.frame.end <= frame.end => {
                (last.frame.end, last.accumulator, last.middle, last.tails)
            }
            Some(last) if aggregate.may_merge() && frame.start < last.frame.end => {
                let mut tails = Vec::<Accumulator>::with_capacity(frame.len());
                for row in rows[frame.clone()].iter().rev() {
                    let mut tail = aggregate.start();
                    add(self, &mut tail, row)?;
                    tails.last().map_or(Ok(()), |later| tail.merge(later))?;
                    tails.push(tail);
                }
                afresh(frame.end, tails)
            }
            _ => afresh(frame.start, vec![]),
        };
        rows[added_from..frame.end].iter().try_for_each(|row| add(self, &mut accumulator, row))?;
        tails.truncate(middle - frame.start);
        let whole = match tails.last().cloned() {
            Some(mut tail) => tail.merge(&accumulator).map(|()| tail)?,
            None => accumulator.clone(),
        };
        // Such an accumulator is copied with all that it holds.
        self.spend(if aggregate.keeps_its_input() { frame.len() } else { 0 })?;
        let result = self.made(whole.finish()?)?;
        Ok(running.insert(Running { frame, accumulator, middle, tails, result }).result.clone())
    }
}

impl Partition<'_> {
    /// Of a function that is no aggregate.
    fn result(&self, call: &WindowCall, current: Current) -> Checked<Value> {
        let (count, Current { row, group }) = (self.rows.len(), current);
        let argument = |at: usize| &self.rows[row][call.arguments.start + at];
        let value_of = |row: Option<usize>| row.map(|row| self.rows[row][call.arguments.start].clone());
        let positive = |value: &Value, code, name: &str| {
            let number = value.as_int().map(|number| usize::try_from(number).ok().filter(|&number| number > 0));
            number
                .map(|number| number.ok_or_else(|| fail(code, format!("argument of {name} must be greater than zero"))))
                .transpose()
        };
        let ordinal = |index: usize| Value::Int(index as i64 + 1);
        Ok(match call.function {
            WindowFunction::RowNumber => ordinal(row),
            WindowFunction::Rank => ordinal(self.peers[group]),
            WindowFunction::DenseRank => ordinal(group),
            WindowFunction::PercentRank => Value::Float(self.peers[group] as f64 / (count - 1).max(1) as f64),
            WindowFunction::CumulativeDistribution => Value::Float(self.peers[group + 1] as f64 / count as f64),
            WindowFunction::Tile => {
                let tiles =
                    positive(&self.rows[0][call.arguments.start], sqlstate::INVALID_ARGUMENT_FOR_NTILE, "ntile")?;
                // The first few tiles have one row more than the rest.
                tiles.map_or(Value::Null, |tiles| {
                    let (size, larger) = (count / tiles, count % tiles);
                    ordinal(if row < larger * (size + 1) { row / (size + 1) } else { (row - larger) / size })
                })
            }
            WindowFunction::Shift(direction) => argument(1).as_int().map_or(Value::Null, |distance| {
                let other = usize::try_from(row as i64 + direction * distance).ok().filter(|&other| other < count);
                value_of(other).unwrap_or_else(|| argument(2).clone())
            }),
            WindowFunction::First => value_of(self.frame(call, current)?.next()).unwrap_or_default(),
            WindowFunction::Last => value_of(self.frame(call, current)?.next_back()).unwrap_or_default(),
            WindowFunction::Nth => {
                let nth = positive(argument(1), sqlstate::INVALID_ARGUMENT_FOR_NTH_VALUE, "nth_value")?;
                let mut frame = self.frame(call, current)?;
                value_of(nth.and_then(|nth| frame.nth(nth - 1))).unwrap_or_default()
            }
            WindowFunction::Aggregate(_) => unreachable!("the machine computes aggregates"),
        })
    }

    fn frame(&self, call: &WindowCall, current: Current) -> Checked<Range<usize>> {
        let start = self.edge(call.frame.unit, &call.frame.start, current, false)?;
        Ok(start..self.edge(call.frame.unit, &call.frame.end, current, true)?.max(start))
    }

    /// The first row of a frame, or the first after its end.
    fn edge(&self, unit: FrameUnit, bound: &FrameBound<usize>, current: Current, is_end: bool) -> Checked<usize> {
        let (input, sign) = match *bound {
            FrameBound::UnboundedPreceding => return Ok(0),
            FrameBound::UnboundedFollowing => return Ok(self.rows.len()),
            FrameBound::CurrentRow if unit == FrameUnit::Rows => return Ok(current.row + usize::from(is_end)),
            FrameBound::CurrentRow => return Ok(self.peers[current.group + usize::from(is_end)]),
            FrameBound::Preceding(input) => (input, -1),
            FrameBound::Following(input) => (input, 1),
        };
        let row = &self.rows[current.row];
        let distance = check_offset(&row[input])?.as_int().unwrap_or(0);
        let moved = |from: usize, last: usize| {
            (from as i64 + i64::from(is_end)).saturating_add(sign * distance).clamp(0, last as i64) as usize
        };
        Ok(match unit {
            FrameUnit::Rows => moved(current.row, self.rows.len()),
            FrameUnit::Groups => self.peers[moved(current.group, self.peers.len() - 1)],
            FrameUnit::Range => {
                self.rows.partition_point(|other| match compare(&other[input + 1], &row[input + 2], &self.order[0]) {
                    Ordering::Equal => is_end,
                    ordering => ordering.is_lt(),
                })
            }
        })
    }
}

fn check_offset(offset: &Value) -> Checked<&Value> {
    let zero = match offset {
        Value::Null => return Err(fail(sqlstate::NULL_VALUE_NOT_ALLOWED, "a frame's offset must not be null")),
        Value::Numeric(number) if number.is_finite() => Value::Numeric(Numeric::from(0)),
        Value::Float(number) if number.is_finite() => Value::Float(0.0),
        Value::Numeric(_) | Value::Float(_) => {
            return Err(unsupported("a frame's offset that is not finite", "Write UNBOUNDED."));
        }
        Value::Interval(_) => Value::Interval(Interval::default()),
        _ => Value::Int(0),
    };
    if *offset < zero {
        return Err(fail(sqlstate::INVALID_PRECEDING_OR_FOLLOWING_SIZE, "a frame's offset must not be negative"));
    }
    Ok(offset)
}
