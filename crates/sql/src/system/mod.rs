//! `pg_catalog` and `information_schema`: read-only tables and functions that describe the schema in PostgreSQL's terms.
//!
//! Nothing here is stored. The first time that a statement needs one of these, the whole catalog is read through the statement's
//! own [`Access`], and becomes the [`Objects`]. So they show the schema at the transaction's position, with its own changes,
//! and are as serializable as any other read. The rows of each table are made once for the statement, and the ordinary
//! engine joins, filters and sorts them.
//!
//! - `objects` is the schema as PostgreSQL would have it: relations, constraints, routines and roles, each with an OID.
//!   `load` makes those from our catalog. **A new kind of object is added there**, and the tables then show it.
//! - `tables` has one [`SystemTable`] for each table: its columns, and a function that makes its rows. **To add a table**,
//!   list it in one of those files.
//! - `functions` lists the functions. `names` resolves `regclass` and its kin, `definitions` writes what `pg_get_indexdef` and
//!   its kin return, and `caller` knows who is asking, and with which settings.

mod caller;
mod definitions;
mod functions;
mod load;
mod names;
mod objects;
mod privileges;
mod qualified;
mod tables;
mod user_types;

use std::rc::Rc;

pub use caller::Caller;
pub use definitions::argument;
pub use functions::{SystemFunction, is_function, reference_lookup, resolve_function};
pub use load::{row_type_oid, serial_oid, table_oid};
pub use objects::DATABASE_NAME;
use objects::Objects;
pub use objects::{hashed_oid, is_hashed_oid};
pub use tables::{Computed, SystemTable, activity, find_table};
use tidemark_base::{Access, TableId};
use tidemark_value::Value;

use crate::error::{Result, unsupported};
use crate::run::pay;

/// The most time and memory that one object or column takes, as a row of any table.
const ROW_NANOSECONDS: usize = 2_000;
const ROW_BYTES: usize = 1_500;

/// What one statement has learned of the schema. No statement that uses it can change the schema meanwhile.
pub struct Inspector {
    pub caller: Caller,
    objects: Option<Objects>,
    tables: Vec<(&'static SystemTable, Rc<[Vec<Value>]>)>,
}

impl Inspector {
    pub fn new(caller: Caller) -> Self {
        Self { caller, objects: None, tables: Vec::new() }
    }

    /// `hold` is told of the memory that is about to be taken, which stays in use as long as this does.
    pub fn rows(
        &mut self,
        table: &'static SystemTable,
        access: &mut dyn Access,
        hold: impl FnOnce(usize, &mut dyn Access) -> Result,
    ) -> Result<Rc<[Vec<Value>]>> {
        if let Some((_, rows)) = self.tables.iter().find(|(known, _)| std::ptr::eq(*known, table)) {
            return Ok(rows.clone());
        }
        if table.name == "pg_cursors" && self.caller.session.has_cursors {
            return Err(unsupported("reading pg_cursors while a cursor is open", "Keep their names yourself.").into());
        }
        if table.name == tables::replication::SLOTS {
            let rows: Rc<[_]> = tables::replication::slots(table, access)?.into();
            self.tables.push((table, rows.clone()));
            return Ok(rows);
        }
        let objects = self.objects(access)?;
        hold(objects.count() * ROW_BYTES, access)?;
        pay(access, objects.count() * ROW_NANOSECONDS)?;
        let rows: Rc<[_]> = table.rows(objects).into();
        self.tables.push((table, rows.clone()));
        Ok(rows)
    }

    pub fn call(&mut self, function: &SystemFunction, arguments: &[Value], access: &mut dyn Access) -> Result<Value> {
        if function.is_strict && arguments.iter().any(Value::is_null) {
            return Ok(Value::Null);
        }
        pay(access, ROW_NANOSECONDS / 4 + 16 * arguments.iter().map(Value::footprint).sum::<usize>())?;
        Ok(match function.body {
            functions::Body::OfCaller(body) => body(&self.caller, arguments)?,
            functions::Body::OfSchema(body) => body(self.objects(access)?, arguments)?,
            functions::Body::Size(_) => Value::Null,
            functions::Body::Lookup(of) => names::look_up(self.objects(access)?, of, &arguments[0])?,
        })
    }

    /// For a function that gives the size of something that exists: the tables and indexes that count.
    pub fn sized_parts(
        &mut self,
        function: &SystemFunction,
        arguments: &[Value],
        access: &mut dyn Access,
    ) -> Result<Option<Vec<TableId>>> {
        match function.body {
            functions::Body::Size(parts) if !arguments[0].is_null() => Ok(parts(self.objects(access)?, arguments)?),
            _ => Ok(None),
        }
    }

    pub fn objects(&mut self, access: &mut dyn Access) -> Result<&Objects> {
        Ok(match &mut self.objects {
            Some(objects) => objects,
            empty => empty.insert(load::load(self.caller.clone(), access)?),
        })
    }
}
