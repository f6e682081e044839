//! Which unique constraints an `ON CONFLICT` means.

use super::write::writable_column;
use crate::catalog::{Index, Table, own_name};
use crate::error::{Checked, fail, sqlstate};
use crate::plan::Arbiters;
use crate::syntax::tree::Arbiter;

pub fn arbiters(table: &Table, written: Option<&Arbiter>) -> Checked<Arbiters> {
    let choose = |primary_key, chosen: &dyn Fn(&Index) -> bool| {
        let is_chosen = |&at: &usize| {
            let index = &table.indexes[at];
            index.is_unique() && !index.is_validating() && chosen(index)
        };
        let indexes: Vec<_> = (0..table.indexes.len()).filter(is_chosen).collect();
        (primary_key || !indexes.is_empty()).then_some(Arbiters { primary_key, indexes })
    };
    match written {
        None => Ok(choose(true, &|_| true).unwrap_or_default()),
        Some(Arbiter::Constraint(name)) => choose(*name == table.key_name && !table.has_row_ids(), &|index| {
            own_name(&index.name) == name && index.is_constraint()
        })
        .ok_or_else(|| {
            fail(
                sqlstate::UNDEFINED_OBJECT,
                format!("constraint \"{name}\" for table \"{}\" does not exist", table.name),
            )
        }),
        Some(Arbiter::Columns(names)) => {
            let named = names.iter().map(|name| writable_column(table, name)).collect::<Checked<Vec<_>>>()?;
            let same =
                |key: &[usize]| named.iter().all(|one| key.contains(one)) && key.iter().all(|one| named.contains(one));
            choose(same(table.key_columns()) && !table.has_row_ids(), &|index| same(&index.columns)).ok_or_else(|| {
                let message = "there is no unique or exclusion constraint matching the ON CONFLICT specification";
                fail(sqlstate::INVALID_COLUMN_REFERENCE, message)
            })
        }
    }
}
