//! Runs the statements that fill a table from a query, and prepares for those that make a temporary one.

use super::{ALL, Buffer, Machine};
use crate::advisory::LockCall;
use crate::catalog::{Catalog, written_name};
use crate::error::Result;
use crate::plan::{Action, CreateFrom, Refresh};
use crate::syntax::tree::Name;
use crate::temporary::Room;
use crate::{Caller, Tag, ddl};

impl Machine<'_> {
    /// The query runs first, so that it sees the catalog as it was.
    #[inline(never)]
    pub fn create_from(&mut self, CreateFrom { table, columns, query }: &CreateFrom) -> Result<Tag> {
        let is_temporary = ddl::temporary::is_new_temporary(&table.name);
        let free_name = if is_temporary { ddl::temporary::free_name } else { ddl::free_name };
        self.require_room(&table.name)?;
        let name = self.define(|statement, catalog| free_name(&table.name, table.if_not_exists, statement, catalog))?;
        let Some(name) = name else { return Ok(Tag::CreateTableAs) };
        let mut rows = Buffer::new(self.memory);
        if table.with_data {
            self.data(query, ALL, &mut |_, row| rows.push(row))?;
        }
        self.define(|statement, catalog| ddl::create_derived(&name, table, columns, statement, catalog))?;
        let values = Vec::from_iter((1..=columns.len()).map(|number| format!("${number}"))).join(", ");
        let values = if columns.is_empty() { "DEFAULT VALUES".to_owned() } else { format!("VALUES ({values})") };
        let insert = format!("INSERT INTO {} {values}", written_name(&name));
        let types = Vec::from_iter(columns.iter().map(|column| column.of));
        self.settle()?;
        self.engine().execute_many(&insert, &types, &rows.rows, Caller::default(), self.context, self.access)?;
        Ok(if table.with_data { Tag::Select(rows.rows.len() as u64) } else { Tag::CreateTableAs })
    }

    #[inline(never)]
    pub fn refresh(&mut self, Refresh { view, was_populated, delete, insert }: &Refresh) -> Result<Tag> {
        self.require_no_offset(None)?;
        let write = |machine: &mut Self, data| machine.unscoped(|machine| machine.data(data, ALL, &mut |_, _| Ok(())));
        if *was_populated {
            write(self, delete)?;
        }
        let outer = self.refreshed_view.replace(view.clone());
        let count = insert.as_ref().map(|insert| write(self, insert)).transpose();
        self.refreshed_view = outer;
        let count = count?;
        if count.is_some() != *was_populated {
            Catalog::new(self.access).change_table(view, |table| table.is_populated = Some(count.is_some()))?;
        }
        Ok(Tag::Refresh(count.unwrap_or_default()))
    }

    /// Asks the session for a room, if a new table with this `name` is a temporary one.
    pub fn require_room(&mut self, name: &Name) -> Result {
        if ddl::temporary::is_new_temporary(name) && !self.access.has_temporary_tables() {
            self.lock(LockCall::Take { lock: Room::WANTED, is_for_transaction: false, waits: true, keeper: None })?;
        }
        Ok(())
    }

    /// Whether the statement needs an administrator. A role with limited rights gets no temporary table, since it has only what
    /// it was granted.
    pub fn is_for_administrators(&mut self, action: &Action) -> Result<bool> {
        let is_limited = self.told.is_some();
        Ok(match action {
            Action::Schema(written) => {
                is_limited || !ddl::temporary::is_meant(written, &mut Catalog::new(self.access))?
            }
            Action::CreateFrom(create) => is_limited || !ddl::temporary::is_new_temporary(&create.table.name),
            action => matches!(action, Action::Role(_) | Action::Refresh(_)),
        })
    }

    /// Changes the catalog.
    fn define<T>(&mut self, change: impl FnOnce(&mut ddl::Statement, &mut Catalog) -> Result<T>) -> Result<T> {
        self.with_statement(|statement, access| {
            let catalog = &mut statement.catalog(access);
            change(statement, catalog)
        })
    }

    /// Gives DDL what it needs of this run.
    pub(super) fn with_statement<T>(
        &mut self,
        run: impl FnOnce(&mut ddl::Statement, &mut dyn tidemark_base::Access) -> Result<T>,
    ) -> Result<T> {
        self.require_no_offset(None)?;
        let (engine, Self { context, draws, notices, unvalidated, raised, access, .. }) = (self.engine(), self);
        run(&mut ddl::Statement { engine, context, draws: draws.as_deref_mut(), notices, unvalidated, raised }, *access)
    }
}
