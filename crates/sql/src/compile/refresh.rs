//! `REFRESH MATERIALIZED VIEW`.

use std::sync::Arc;

use super::Compiler;
use crate::catalog::{Index, parse_name, written_name};
use crate::error::{Result, fail, sqlstate, syntax_error, unsupported};
use crate::plan::{Data, Refresh};
use crate::syntax::tree::{self, InsertRows, Name, Select, Source, Target};

impl Compiler<'_> {
    pub fn refresh(&mut self, name: &Name, concurrently: bool, with_data: bool) -> Result<Refresh> {
        let table = self.catalog.existing_table(name)?;
        let (Some(was_populated), Some(view)) = (table.is_populated, self.catalog.view(&table.name)?) else {
            return Err(unsupported(format!("refreshing {name}, which is a table"), "Name a materialized view.").into());
        };
        if view.uses.contains(&view.name) {
            return Err(unsupported("refreshing a view that reads itself", "Make it again.").into());
        }
        // Readers are never held up, so the word changes nothing. It is refused where PostgreSQL refuses it.
        if concurrently && !was_populated {
            return Err(unsupported("CONCURRENTLY for a view that is not populated", "Leave it out.").into());
        } else if concurrently && !with_data {
            return Err(syntax_error("CONCURRENTLY and WITH NO DATA options cannot be used together").into());
        } else if concurrently && !table.indexes.iter().any(|it: &Index| it.is_unique() && !it.has_texts()) {
            let message = format!("cannot refresh materialized view \"{name}\" concurrently");
            let error = fail(sqlstate::OBJECT_NOT_IN_PREREQUISITE_STATE, message);
            return Err(error.with_hint("Create a unique index on its columns, with no WHERE clause.").into());
        }
        let target = Target { table: parse_name(&written_name(&table.name))?, alias: None, returning: vec![] };
        let delete = tree::Delete { target: target.clone(), using: None, filter: None };
        let delete = self.write_view(&tree::Data::Delete(Box::new(delete)))?;
        let rows = InsertRows::Select(Box::new(Select::all_of(Source::Table(target.table.clone()))));
        let insert = tree::Insert { target, columns: vec![], rows, on_conflict: None, overrides: false };
        self.refreshed_view = with_data.then(|| table.name.clone());
        let insert = with_data.then(|| self.write_view(&tree::Data::Insert(Box::new(insert)))).transpose()?;
        Ok(Refresh { view: table.name.clone(), was_populated, delete, insert })
    }

    /// A write that takes the materialized view for a plain table.
    fn write_view(&mut self, written: &tree::Data) -> Result<Data> {
        match self.statement(written, &[])?.0 {
            Data::Refused(_, refusal) => Err(refusal.into()),
            Data::Write(mut write) => {
                Arc::make_mut(&mut write.table).is_populated = None;
                Ok(Data::Write(write))
            }
            _ => unreachable!("a plain write was compiled"),
        }
    }
}
