//! Runs a join: nested loops, in which an input is either sought anew for each earlier row, or read once into a hash
//! table that counts against the statement's memory.

use tidemark_value::Value;

use super::hashed::{Hashed, Table};
use super::scan::Reading;
use super::{ALL, Follow, Held, Machine, Visit};
use crate::error::Result;
use crate::plan::{FullJoin, Input, Slot, Source};
use crate::stack;

impl<'run> Machine<'run> {
    /// Visits the first `wanted` combinations of rows.
    #[inline(never)]
    pub fn join(&mut self, inputs: &[Input], wanted: u64, visit: Visit<'_, 'run>) -> Result {
        self.follow_join(inputs, wanted, &mut |machine, _| visit(machine).map(|()| 1))
    }

    /// Visits each pair of rows that match, and each row that matches none with NULLs for the other side.
    pub fn full_join(&mut self, join: &FullJoin, visit: Visit<'_, 'run>) -> Result {
        let FullJoin { sides: [left, right], columns: [left_columns, right_columns], hashing } = join;
        let (mut table, mut held) = (Table::default(), Held::new(self.memory));
        self.join(right, ALL, &mut |machine| {
            let key = machine.hash_key(hashing, 0)?;
            table.add(key, right_columns.iter().map(|&slot| machine.slot(slot)), &mut held)
        })?;
        let mut is_matched = vec![false; table.len()];
        self.join(left, ALL, &mut |machine| {
            let mut matches_any = false;
            for index in table.find(machine.hash_key(hashing, 1)?.as_ref()) {
                machine.restore(right_columns, &table, index)?;
                if machine.passes(hashing.rest.as_ref())? {
                    (matches_any, is_matched[index]) = (true, true);
                    visit(machine)?;
                }
            }
            machine.clear(right_columns);
            if matches_any { Ok(()) } else { visit(machine) }
        })?;
        self.clear(left_columns);
        for index in (0..table.len()).filter(|&index| !is_matched[index]) {
            self.restore(right_columns, &table, index)?;
            visit(self)?;
        }
        Ok(())
    }

    #[inline(never)]
    pub fn follow_join(&mut self, inputs: &[Input], wanted: u64, visit: Follow<'_, 'run>) -> Result {
        let mut hashed: Vec<_> = inputs.iter().map(|_| Hashed::new(self.memory)).collect();
        if self.profile.is_none() {
            return self.combine(inputs, &mut hashed, wanted, visit).map(drop);
        }
        self.profiled(&inputs[0], |machine, pause| {
            let mut visit = |machine: &mut Self, left| pause(machine, &mut |machine| visit(machine, left));
            machine.combine(inputs, &mut hashed, wanted, &mut visit).map(drop)
        })
    }

    /// Extends the rows that are in their slots by each of `inputs`, and returns how many combinations it visited.
    fn combine(
        &mut self,
        inputs: &[Input],
        hashed: &mut [Hashed<'run>],
        wanted: u64,
        visit: Follow<'_, 'run>,
    ) -> Result<u64> {
        let ([input, inputs @ ..], [own, hashed @ ..]) = (inputs, hashed) else { return visit(self, wanted) };
        self.spend(8)?;
        let (mut matched, mut visited) = (false, 0u64);
        let mut go_on = |machine: &mut Self, left: u64| {
            if !machine.passes(input.after.as_ref())? {
                return Ok(0);
            }
            let count = stack::with_stack(|| machine.combine(inputs, hashed, left, visit))?;
            visited = visited.saturating_add(count);
            Ok(count)
        };
        let mut follow = |machine: &mut Self, left: u64| {
            matched = true;
            go_on(machine, left)
        };
        match &input.hashing {
            None => self.read_input(input, wanted, &mut follow)?,
            Some(hashing) => self.look_up(input, hashing, own, wanted, &mut follow)?,
        }
        if input.optional && !matched {
            self.clear(&input.columns);
            go_on(self, wanted)?;
        }
        Ok(visited)
    }

    pub fn read_input(&mut self, input: &Input, wanted: u64, follow: Follow<'_, 'run>) -> Result {
        let filter = input.filter.as_ref();
        input.presence.iter().for_each(|&slot| self.set(slot, true));
        let scan = match &input.source {
            _ if !self.passes(input.guard.as_ref())? => return Ok(()),
            Source::Table(scan) => scan,
            // A nested join has been given all the terms of the filter.
            Source::Join(inputs) => return self.follow_join(inputs, wanted, follow),
            source => return self.computed(source, &input.row, filter, wanted, follow),
        };
        let mut left = wanted;
        self.scan(&Reading { scan, filter, direction: input.direction, writing: false }, wanted, &mut |machine, key| {
            if input.for_update && machine.wants_rows(scan)? {
                machine.access.note_for_update(key, &mut scan.table.indexes_with_entries());
            }
            let count = follow(machine, left)?;
            left = if scan.limits_each_range { left } else { left.saturating_sub(count) };
            Ok(count)
        })
    }

    fn clear(&mut self, columns: &[Slot]) {
        columns.iter().for_each(|&slot| self.set(slot, Value::Null));
    }
}
