//! `ORDER BY` and `DISTINCT`. Under a limit, memory stays in proportion to that.

use std::cmp::Ordering;
use std::collections::HashSet;

use tidemark_value::Value;

use super::expr::Values;
use super::select::compare_rows;
use super::sorter::Sorter;
use super::{ALL, Held, Machine, Sink};
use crate::error::Result;
use crate::plan::{Select, SortKey};

/// The rows of a query that may yet be among the first `wanted`.
struct Best<'plan, 'run> {
    select: &'plan Select,
    wanted: usize,
    sorter: Sorter<'plan, 'run>,
    /// The last of those, as of the latest sort. No row that comes after it need be kept.
    last: Option<Vec<Value>>,
}

impl<'run> Machine<'run> {
    /// Gives `sink` the first `wanted` rows.
    #[inline(never)]
    pub fn sorted(&mut self, select: &Select, wanted: u64, sink: Sink<'_, 'run>) -> Result {
        let sorter = Sorter::new(&select.sort, self.memory);
        let mut best = Best { select, wanted: usize::try_from(wanted).unwrap_or(usize::MAX), sorter, last: None };
        if select.distinct && select.distinct_on.is_empty() {
            self.distinct_rows(&mut best, wanted)?;
        } else {
            self.candidates(select, wanted, &mut |machine, row| machine.consider(&mut best, row))?;
        }
        // The keys of `DISTINCT ON` come first in the sort. Only those that it lacks must be remembered for more than one row.
        let sorted_keys = select.sort.iter().take_while(|key| select.distinct_on.contains(&key.index)).count();
        let (mut left, mut seen, mut held) = (wanted, HashSet::new(), Held::new(self.memory));
        let mut previous = Vec::new();
        self.finish_sort(best.sorter, &mut |machine, row| {
            if !select.distinct_on.is_empty() {
                machine.spend(8 * select.distinct_on.len())?;
                if previous.is_empty() || compare_rows(row, &previous, &select.sort[..sorted_keys]).is_ne() {
                    (previous, seen, held) = (row.to_vec(), HashSet::new(), Held::new(machine.memory));
                }
                let key = Vec::from_iter(select.distinct_on.iter().map(|&at| row[at].clone()));
                if seen.contains(&key) {
                    return Ok(true);
                }
                held.add_row(&key)?;
                seen.insert(key);
            }
            left -= 1;
            sink(machine, row).map(|()| left > 0)
        })
    }

    /// Gives `take` the outputs of each row or group. It returns [`ALL`] for a row that ends its range, and otherwise 0.
    fn candidates(
        &mut self,
        select: &Select,
        wanted: u64,
        take: &mut dyn FnMut(&mut Self, &mut [Value]) -> Result<u64>,
    ) -> Result {
        if select.presorted == 0 && !(select.distinct && select.stops_early) {
            return self.project(select, wanted, &mut |machine, row| take(machine, row).map(drop));
        }
        // Since rows count for nothing, `wanted` only sizes the pages.
        let mut row = Values::new();
        self.followed_rows(select, select.direction, wanted.saturating_add(1), &mut |machine| {
            row.clear();
            machine.values(&select.outputs, &mut row)?;
            take(machine, &mut row)
        })
    }

    fn consider(&mut self, best: &mut Best<'_, 'run>, row: &mut [Value]) -> Result<u64> {
        let Best { select, wanted, sorter, last } = best;
        if let Some(last) = last {
            let (presorted, others) = select.sort.split_at(select.presorted);
            match compare_rows(row, last, presorted) {
                Ordering::Greater => return Ok(ALL),
                ordering if ordering.then_with(|| compare_rows(row, last, others)).is_ge() => return Ok(0),
                _ => {}
            }
        }
        if !select.claims.is_empty() && self.skips(select, |_, at| Ok(row[at].clone()))? {
            return Ok(0);
        }
        self.add_to_sort(sorter, row)?;
        let count = sorter.buffer.rows.len();
        if select.distinct_on.is_empty()
            && if last.is_none() { count >= *wanted } else { count / 2 >= (*wanted).max(16) }
        {
            self.sort(&mut sorter.buffer.rows, &select.sort)?;
            sorter.buffer.truncate(*wanted)?;
            *last = sorter.buffer.rows.last().cloned();
        }
        Ok(if last.is_some() && select.sort.is_empty() { ALL } else { 0 })
    }

    /// Considers the first of each set of equal rows, in the order in which they came.
    fn distinct_rows(&mut self, best: &mut Best<'_, 'run>, wanted: u64) -> Result {
        let (select, width) = (best.select, best.select.outputs.len());
        let keys = Vec::from_iter((0..=width).map(|index| SortKey { index, descending: false, nulls_first: false }));
        let (mut seen, mut held) = (HashSet::<Vec<Value>>::new(), Held::new(self.memory));
        // Once no more can be remembered, the rows that may be new wait here, each with its number.
        let (mut further, mut number) = (None::<Sorter>, 0i64);
        self.candidates(select, wanted, &mut |machine, row| {
            machine.spend(8 * width)?;
            if seen.contains(row) {
                return Ok(0);
            }
            if let Some(sorter) = &mut further {
                number += 1;
                let mut row = Values::from_iter(row.iter_mut().map(std::mem::take).chain([number.into()]));
                return machine.add_to_sort(sorter, &mut row).map(|()| 0);
            }
            held.add_row(row)?;
            seen.insert(row.to_vec());
            if machine.should_spill(held.bytes()) && machine.new_spool().is_some() {
                further = Some(Sorter::new(&keys[..width], machine.memory));
            }
            machine.consider(best, row)
        })?;
        drop((seen, held));
        let Some(further) = further else { return Ok(()) };
        let (mut by_number, mut previous) = (Sorter::new(&keys[width..], self.memory), None::<Vec<Value>>);
        self.finish_sort(further, &mut |machine, row| {
            if previous.as_deref() != Some(&row[..width]) {
                previous = Some(row[..width].to_vec());
                machine.add_to_sort(&mut by_number, row)?;
            }
            Ok(true)
        })?;
        self.finish_sort(by_number, &mut |machine, row| machine.consider(best, &mut row[..width]).map(|_| true))
    }
}
