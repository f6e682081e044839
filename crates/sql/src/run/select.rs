//! Runs a query. Rows are pushed from the source to the sink, and collected only to be sorted.
//!
//! The number of rows wanted is pushed the other way, down to the scan, because a row that was read counts against
//! fences and stalled copies whether or not it was used.

use std::cmp::Ordering;
use std::ops::Range;

use tidemark_base::{Direction, Stop};
use tidemark_value::{SqlState, Value};

use super::expr::Values;
use super::generator::Offer;
use super::scan::Reading;
use super::{ALL, Follow, Machine, Sink, Visit, effort};
use crate::error::{Error, Result, fail, sqlstate};
use crate::plan::{Expr, LateOutputs, Select, Slot, SortKey, Source};

impl<'run> Machine<'run> {
    /// Gives `sink` the first `wanted` rows, and returns how many there were.
    #[inline]
    pub fn select(&mut self, select: &Select, wanted: u64, sink: Sink<'_, 'run>) -> Result<u64> {
        if self.profile.is_some() {
            self.profiled_select(select, wanted, sink)
        } else {
            self.plain_select(select, wanted, sink)
        }
    }

    #[cold]
    fn profiled_select(&mut self, select: &Select, wanted: u64, sink: Sink<'_, 'run>) -> Result<u64> {
        self.profiled(select, |machine, pause| {
            machine.plain_select(select, wanted, &mut |machine, row| {
                pause(machine, &mut |machine| sink(machine, row).map(|()| 1)).map(drop)
            })
        })
    }

    fn plain_select(&mut self, select: &Select, wanted: u64, sink: Sink<'_, 'run>) -> Result<u64> {
        select.memos.iter().for_each(|&memo| self.set(memo, Value::Null));
        self.settle_owners(&select.reaches)?;
        let offset = self.row_count(&select.offset, "OFFSET", sqlstate::INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE)?;
        let limit = self.row_count(&select.limit, "LIMIT", sqlstate::INVALID_ROW_COUNT_IN_LIMIT_CLAUSE)?;
        let (offset, wanted) = (offset.unwrap_or(0), wanted.min(limit.unwrap_or(ALL)));
        if wanted == 0 {
            return Ok(0);
        }
        let end = offset.saturating_add(wanted);
        let mut seen = 0;
        let mut deliver = |machine: &mut Self, row: &mut [Value]| {
            seen += 1;
            if !select.claims.is_empty() && seen <= end {
                machine.claim_row(select, row)?;
            }
            if let Some(late) = select.late.as_ref().filter(|_| seen <= end) {
                machine.complete(late, row)?;
            }
            if select.for_update && seen <= end {
                machine.note_locks(select, row)?;
            }
            if let Some(locks) = select.locks.as_ref().filter(|_| seen <= end) {
                machine.lock_row(select, locks, row, seen.saturating_sub(offset).max(1))?;
            }
            if offset < seen && seen <= end { sink(machine, &mut row[..select.width]) } else { Ok(()) }
        };
        if select.sort.is_empty() && !select.distinct && !select.locks.as_ref().is_some_and(|it| it.reads_ahead) {
            self.project(select, end, &mut deliver)?;
        } else {
            self.sorted(select, end, &mut deliver)?;
        }
        Ok(seen.min(end).saturating_sub(offset))
    }

    pub fn sort(&mut self, rows: &mut [Vec<Value>], keys: &[SortKey]) -> Result {
        self.pay_for_sort(rows.len(), rows.iter().flat_map(|row| keys.iter().map(|key| &row[key.index])))?;
        rows.sort_by(|left, right| compare_rows(left, right, keys));
        Ok(())
    }

    /// A sort cannot be interrupted, so it is paid for first, as if every comparison went through all of a row's `keys`.
    pub fn pay_for_sort<'value>(&mut self, rows: usize, keys: impl Iterator<Item = &'value Value>) -> Result {
        let comparisons = rows.max(1).ilog2() as usize;
        Ok(self.spend(comparisons * keys.map(|key| 2 + effort(key)).sum::<usize>())?)
    }

    /// Fills in the outputs that have waited for the sort and the limit.
    #[inline(never)]
    fn complete(&mut self, late: &LateOutputs, row: &mut [Value]) -> Result {
        let first_carried = row.len() - late.carried.len();
        for (&slot, value) in late.carried.iter().zip(&mut row[first_carried..]) {
            self.set(slot, std::mem::take(value));
        }
        for (index, output) in &late.outputs {
            row[*index] = self.value(output)?;
        }
        Ok(())
    }

    #[inline]
    fn row_count(&mut self, clause: &Option<Expr>, name: &str, negative: SqlState) -> Result<Option<u64>> {
        let Some(clause) = clause else { return Ok(None) };
        let count = self.value(clause)?.as_int().map(u64::try_from).transpose();
        Ok(count.map_err(|_| fail(negative, format!("{name} must not be negative")))?)
    }

    /// Gives `sink` the outputs of enough rows or groups for the first `wanted` of the result.
    #[inline]
    pub fn project(
        &mut self,
        select: &Select,
        wanted: u64,
        sink: &mut impl FnMut(&mut Self, &mut [Value]) -> Result,
    ) -> Result {
        let early = if select.stops_early { wanted } else { ALL };
        if !select.claims.is_empty() {
            return self.unclaimed_rows(select, early, sink);
        }
        let mut row = Values::new();
        let mut visit = |machine: &mut Self| {
            row.clear();
            machine.values(&select.outputs, &mut row)?;
            sink(machine, &mut row)
        };
        match (&select.expansion, &select.grouping) {
            (None, None) if select.leading.is_some() => self.leading_rows(select, wanted, &mut visit),
            (None, None) => self.rows(select, select.direction, early, &mut visit),
            (None, Some(grouping)) => self.groups(select, grouping, wanted, &mut visit),
            (Some(expansion), _) => self.expanded(select, expansion, early, &mut visit),
        }
    }

    /// Visits the rows with the first `wanted` values of the [leading key](Select::leading), or all if there is none.
    pub fn leading_rows(&mut self, select: &Select, wanted: u64, visit: Visit<'_, 'run>) -> Result {
        let Some(key) = select.leading.as_ref().filter(|_| wanted < ALL) else {
            return self.rows(select, select.direction, ALL, visit);
        };
        let (mut last, mut seen) = (None, 0);
        self.followed_rows(select, select.direction, wanted + 1, &mut |machine| {
            let value = Some(machine.value(key)?);
            let is_new = u64::from(value != last);
            (last, seen) = (value, seen + is_new);
            if seen <= wanted { visit(machine).map(|()| is_new) } else { Ok(ALL) }
        })
    }

    /// Visits the rows of the source that pass the filter: at least the first `wanted`.
    pub fn rows(&mut self, select: &Select, direction: Direction, wanted: u64, visit: Visit<'_, 'run>) -> Result {
        self.followed_rows(select, direction, wanted, &mut |machine| visit(machine).map(|()| 1))
    }

    /// The same, but `visit` says how many of the rows wanted each accounts for.
    #[inline]
    pub fn followed_rows(
        &mut self,
        select: &Select,
        direction: Direction,
        wanted: u64,
        visit: &mut impl FnMut(&mut Self) -> Result<u64>,
    ) -> Result {
        let filter = select.filter.as_ref();
        match &select.source {
            _ if !self.passes(select.guard.as_deref())? => Ok(()),
            Source::Table(scan) => {
                self.scan(&Reading { scan, filter, direction, writing: false }, wanted, &mut |machine, key| {
                    if select.for_update && machine.wants_rows(scan)? {
                        machine.access.note_for_update(key, &mut scan.table.indexes_with_entries());
                    }
                    visit(machine)
                })
            }
            Source::Nothing if self.passes(filter)? => visit(self).map(drop),
            Source::Nothing => Ok(()),
            Source::Join(inputs) => self.follow_join(inputs, wanted, &mut |machine, _| visit(machine)),
            // Each of its rows then counts as one.
            Source::Select(inner) if filter.is_none() && !select.distinct && select.claims.is_empty() => {
                let mut offer = |machine: &mut Self, row: &mut [Value]| {
                    machine.set_row(select.row.start, row);
                    visit(machine).map(drop)
                };
                self.select(inner, wanted, &mut offer).map(drop)
            }
            source => self.computed(source, &select.row, filter, wanted, &mut |machine, _| visit(machine)),
        }
    }

    #[inline(never)]
    pub fn computed(
        &mut self,
        source: &Source,
        slots: &Range<Slot>,
        filter: Option<&Expr>,
        wanted: u64,
        follow: Follow<'_, 'run>,
    ) -> Result {
        let mut left = wanted;
        // Takes a row, and says whether more are wanted.
        let mut offer = |machine: &mut Self, row: &mut [Value]| {
            machine.spend(4)?;
            machine.set_row(slots.start, row);
            if left > 0 && machine.passes(filter)? {
                left = left.saturating_sub(follow(machine, left)?);
            }
            Ok(left > 0)
        };
        match source {
            Source::Select(inner) => {
                self.while_wanted(&mut offer, |machine, sink| machine.select(inner, ALL, sink).map(drop))?
            }
            Source::Combination(combination) => {
                self.while_wanted(&mut offer, |machine, sink| machine.combination(combination, sink))?
            }
            Source::FullJoin(join) => self.while_wanted(&mut offer, |machine, sink| {
                machine.full_join(join, &mut |machine| sink(machine, &mut []))
            })?,
            Source::Recursive(recursion) => self.testing(|machine| {
                machine.while_wanted(&mut offer, |machine, sink| machine.recursion(recursion, sink))
            })?,
            Source::Stored(stored) => self.stored_rows(stored, &mut offer)?,
            Source::Working(slot) => self.rows_in_slot(*slot, &mut offer)?,
            Source::Values(rows) => {
                for exprs in rows {
                    let mut row = Values::new();
                    self.values(exprs, &mut row)?;
                    if !offer(self, &mut row)? {
                        break;
                    }
                }
            }
            Source::Function { generator, arguments, ordinality } => {
                let mut number = 0;
                self.generate(generator, arguments, &mut |machine, row| {
                    if *ordinality {
                        number += 1i64;
                        machine.set(slots.end - 1, number);
                    }
                    offer(machine, row)
                })?;
            }
            Source::Nothing | Source::Table(_) | Source::Join(_) | Source::Unplanned(_) => {
                unreachable!("the caller reads these")
            }
        }
        Ok(())
    }

    /// Runs a query until `offer` has had enough, when nobody can tell ahead how many rows that takes.
    pub fn while_wanted(
        &mut self,
        offer: Offer<'_, 'run>,
        query: impl FnOnce(&mut Self, Sink<'_, 'run>) -> Result,
    ) -> Result {
        let mut wants_more = true;
        let outcome = query(self, &mut |machine, row| {
            wants_more = offer(machine, row)?;
            machine.is_ending_query = !wants_more;
            // Only an error ends a query from its sink. This one goes no further than the end of this function.
            if wants_more { Ok(()) } else { Err(Stop::OutOfTime.into()) }
        });
        match outcome {
            Err(Error::Stop(Stop::OutOfTime)) if !wants_more => {
                self.is_ending_query = false;
                Ok(())
            }
            outcome => outcome,
        }
    }
}

pub fn compare_rows(left: &[Value], right: &[Value], keys: &[SortKey]) -> Ordering {
    let mut orderings = keys.iter().map(|key| compare(&left[key.index], &right[key.index], key));
    orderings.find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
}

pub fn compare(left: &Value, right: &Value, key: &SortKey) -> Ordering {
    // By themselves, values put NULL last.
    let reversed = if left.is_null() || right.is_null() { key.nulls_first } else { key.descending };
    if reversed { right.cmp(left) } else { left.cmp(right) }
}
