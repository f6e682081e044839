//! Runs `MERGE`. It goes row by row, and its join reads through a snapshot, so it never matches a row that it has written itself.

use std::collections::BTreeSet;

use bytes::Bytes;
use tidemark_value::Value;

use super::expr::Values;
use super::{ALL, Held, Machine, Sink};
use crate::error::{Result, fail, sqlstate};
use crate::plan::{Merge, Write, WriteKind};

impl<'run> Machine<'run> {
    /// Returns how many rows were written.
    #[inline(never)]
    pub fn merge(&mut self, merge: &Merge, sink: Sink<'_, 'run>) -> Result<u64> {
        self.access.check_may_write()?;
        for write in merge.writes() {
            self.require_writable(write)?;
            self.key_changes.expect(write);
        }
        merge.memos.iter().for_each(|&memo| self.set(memo, Value::Null));
        self.settle_owners(&merge.reaches)?;
        // In PostgreSQL's order: those for an insert, an update and a deletion, and afterwards the other way round.
        let mut firing = Vec::from_iter(merge.writes().filter_map(|write| Some((write, self.triggers_of(write)?))));
        firing.sort_by_key(|(write, _)| (write.kind.deletes(), write.kind.change().is_some()));
        firing.iter().try_for_each(|(write, triggers)| self.begin_triggers(write, triggers))?;
        let (mut count, mut changed, mut held) = (0, BTreeSet::new(), Held::new(self.memory));
        let mut postponed = self.nothing_postponed(&[]);
        let mut write_row = |machine: &mut Self| {
            let Some(write) = machine.write_for_row(merge)? else { return Ok(()) };
            if let WriteKind::Insert(insert) = &write.kind {
                count += machine.insert(write, insert, sink)?;
                return Ok(());
            }
            let key = machine.encode_key(write)?;
            held.add(2 * size_of::<Bytes>() + key.len())?;
            if !changed.insert(key.clone()) {
                let error = fail(sqlstate::CARDINALITY_VIOLATION, "MERGE command cannot affect row a second time");
                return Err(error.with_hint("Let at most one row of the source match each row of the table.").into());
            }
            // The join may still be matching the old row against others.
            let mut old: Values = machine.slots[machine.frame + write.row..][..=write.table.columns.len()].into();
            match machine.write_at_once(write, write.kind.change(), &key, &mut postponed, sink)? {
                true => count += 1,
                false => _ = changed.remove(&key),
            }
            machine.set_row(write.row, &mut old);
            Ok(())
        };
        let ran = self.testing(|machine| machine.join(&merge.inputs, ALL, &mut write_row));
        ran.map_err(|error| self.blame_owner(&merge.table, error))?;
        firing.iter().rev().try_for_each(|(write, triggers)| self.end_triggers(write, triggers)).map(|()| count)
    }

    /// That of the first clause which applies to the join's row.
    fn write_for_row<'plan>(&mut self, merge: &'plan Merge) -> Result<Option<&'plan Write>> {
        let is_matched = !self.slot(merge.row + merge.table.columns.len()).is_null();
        for clause in merge.clauses.iter().filter(|clause| clause.is_for_matched == is_matched) {
            if self.passes(clause.condition.as_ref())? {
                return Ok(clause.write.as_ref());
            }
        }
        Ok(None)
    }
}
