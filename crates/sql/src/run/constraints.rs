//! `NOT NULL` and `CHECK`, and the errors for a row that breaks a constraint. The row is the one in the write's slots.

use std::cell::Cell;

use tidemark_base::Fragment;
use tidemark_value::{SqlError, Value, Zone};

use super::scan::LARGE_ROW_BYTES;
use super::{BYTES_PER_EIGHTH, Held, Machine};
use crate::catalog::{Check, Privilege, RowRule, Table};
use crate::compile::compile_rule;
use crate::error::{Error, Result, fail, sqlstate};
use crate::plan::Write;
use crate::setting::{TRUST_EXISTING_ROWS, changed};

/// One row's index entries need no memory reserved for them up to this size.
const LARGE_ENTRIES_BYTES: usize = 1 << 20;

impl Machine<'_> {
    pub fn check(&mut self, write: &Write) -> Result {
        let table = &write.table;
        // Many columns can share one large value, which is about to be copied for each of them and for each index.
        let bytes = self.row(write).iter().map(Value::own_bytes).sum::<usize>();
        if bytes > LARGE_ROW_BYTES {
            // A restore's COPY holds its row already, which may be over half of what a statement may hold. So that counts by itself.
            let alone = Cell::new(0);
            Held::new(if self.is_restoring_rows() { &alone } else { self.memory }).add(bytes)?;
            // An index entry that is too long is refused only after all of them have been made. A restore must be told
            // which index it is, so its entries are cut short instead.
            let indexed = table.indexes.iter().flat_map(|index| &index.key);
            let entry_bytes =
                indexed.filter_map(|&column| self.row(write).get(column)).map(Value::footprint).sum::<usize>();
            if entry_bytes > LARGE_ENTRIES_BYTES && !self.is_restoring_rows() {
                let mut held = Held::new(self.memory);
                held.add(entry_bytes)?;
                self.reserve_memory()?;
            }
            self.spend((1 + table.indexes.len()) * bytes / BYTES_PER_EIGHTH)?;
        }
        if let Some((column, _)) =
            table.columns.iter().zip(self.row(write)).find(|(column, value)| column.not_null && value.is_null())
        {
            let (name, table) = (&column.name, &table.name);
            let message =
                format!("null value in column \"{name}\" of relation \"{table}\" violates not-null constraint");
            return Err(self.violation(write, fail(sqlstate::NOT_NULL_VIOLATION, message).with_column(name)));
        }
        for (check, Check { name, source, is_not_valid }) in write.checks.iter().zip(&table.checks) {
            let uses = Zone::uses();
            if self.unscoped(|machine| machine.truth(check))? == Some(false) {
                // A row from a backup has passed it in its writer's zone, which nobody knows now.
                let uses_zone = Zone::uses() != uses;
                if uses_zone && self.is_restoring() {
                    continue;
                }
                // It may also be older than the check, or have passed it at another time.
                if self.brings_back_lost_row(write)?
                    && (uses_zone
                        || *is_not_valid
                        || !compile_rule(table, &RowRule::new(table, source), self.access)?.is_lasting)
                {
                    continue;
                }
                let message = format!("new row for relation \"{}\" violates check constraint \"{name}\"", table.name);
                return Err(self.violation(write, fail(sqlstate::CHECK_VIOLATION, message).with_constraint(name)));
            }
        }
        Ok(())
    }

    /// Only an administrator can write rows that are withheld.
    #[cold]
    fn brings_back_lost_row(&mut self, write: &Write) -> Result<bool> {
        let fragment = Fragment::of(&self.encode_key(write)?);
        let is_trusted = changed(self.context.session.settings.as_deref(), TRUST_EXISTING_ROWS) == Some("on");
        Ok(is_trusted && self.access.placement().withheld(fragment).is_some())
    }

    /// Computes those generated columns that are `wanted`. Even a function that is wrongly `IMMUTABLE` sees no session's zone.
    #[inline(never)]
    pub fn compute_generated(&mut self, write: &Write, wanted: impl Fn(usize) -> bool) -> Result {
        for (column, expr) in write.generations.iter().filter(|(column, _)| wanted(*column)) {
            let value = Zone::UTC.apply(|| self.value(expr))?;
            self.set(write.row + column, value);
        }
        Ok(())
    }

    #[cold]
    pub fn duplicate(&self, write: &Write, constraint: &str, columns: &[usize]) -> Error {
        self.duplicate_of(write, constraint, &write.table.describe_values(columns, self.row(write)))
    }

    #[cold]
    pub fn duplicate_of(&self, write: &Write, constraint: &str, values: &str) -> Error {
        let constraint = crate::catalog::own_name(constraint);
        let message = format!("duplicate key value violates unique constraint \"{constraint}\"");
        let error = fail(sqlstate::UNIQUE_VIOLATION, message)
            .with_detail(format!("Key {values} already exists."))
            .with_table(crate::catalog::split_name(&write.table.name))
            .with_constraint(constraint);
        self.for_reader_of(&write.table, error)
    }

    /// An `error` whose detail shows values from `table`, without that detail if the role may not read them.
    pub fn for_reader_of(&self, table: &Table, mut error: SqlError) -> Error {
        if self.told.is_some_and(|grantee| !grantee.has(Privilege::Select, &table.grants)) {
            error.detail = None;
        }
        error.into()
    }

    #[cold]
    fn violation(&self, write: &Write, error: SqlError) -> Error {
        let values: Vec<_> = write
            .table
            .visible_columns()
            .map(|(at, _)| &self.row(write)[at])
            .map(|value| format!("{:.64}", tidemark_value::wire::excerpt(value, 64 * char::MAX.len_utf8())))
            .collect();
        let detail = format!("Failing row contains ({}).", values.join(", "));
        self.for_reader_of(
            &write.table,
            error.with_table(crate::catalog::split_name(&write.table.name)).with_detail(detail),
        )
    }
}
