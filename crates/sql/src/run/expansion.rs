//! What lies between a query's rows or groups and its outputs: window functions, and then the sets of its select list.

use tidemark_base::Direction;
use tidemark_value::Value;

use super::{ALL, Buffer, Machine, Visit};
use crate::error::Result;
use crate::plan::{Expansion, Select, SetCall};
use crate::stack;

impl<'run> Machine<'run> {
    /// Visits the first `wanted` rows. Nobody can tell ahead how many rows of the source they take.
    #[inline(never)]
    pub fn expanded(&mut self, select: &Select, expansion: &Expansion, wanted: u64, visit: Visit<'_, 'run>) -> Result {
        let mut left = wanted;
        let mut offer = |machine: &mut Self, _: &mut [Value]| {
            left -= 1;
            visit(machine).map(|()| left > 0)
        };
        let source = |machine: &mut Self, visit: Visit<'_, 'run>| match &select.grouping {
            Some(grouping) => machine.groups(select, grouping, ALL, visit),
            None => machine.rows(select, Direction::Forward, ALL, visit),
        };
        self.while_wanted(&mut offer, |machine, sink| {
            let mut expand = |machine: &mut Self| machine.sets(&expansion.sets, &mut |machine| sink(machine, &mut []));
            match &expansion.windows {
                Some(windows) => machine.windows(windows, source, &mut expand),
                None => source(machine, &mut expand),
            }
        })
    }

    /// Visits each row that the sets make of the row in the slots.
    pub fn sets(&mut self, levels: &[Vec<SetCall>], visit: Visit<'_, 'run>) -> Result {
        let Some((calls, outer_levels)) = levels.split_first() else { return visit(self) };
        let mut go_on = |machine: &mut Self| {
            machine.spend(4 * calls.len())?;
            stack::with_stack(|| machine.sets(outer_levels, visit))
        };
        if let [call] = &calls[..] {
            return self.generate(&call.generator, &call.arguments, &mut |machine, row| {
                machine.set_row(call.row.start, row);
                go_on(machine).map(|()| true)
            });
        }
        let mut all = Vec::new();
        for call in calls {
            let mut buffer = Buffer::new(self.memory);
            self.generate(&call.generator, &call.arguments, &mut |machine, row| {
                machine.spend(4 + row.len())?;
                buffer.push(row).map(|()| true)
            })?;
            all.push(buffer);
        }
        for index in 0..all.iter().map(|buffer| buffer.rows.len()).max().unwrap_or(0) {
            for (call, buffer) in calls.iter().zip(&mut all) {
                match buffer.rows.get_mut(index) {
                    Some(row) => self.set_row(call.row.start, row),
                    None => call.row.clone().for_each(|slot| self.set(slot, Value::Null)),
                }
            }
            go_on(self)?;
        }
        Ok(())
    }
}
