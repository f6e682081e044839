//! `pg_catalog` and `information_schema`: read-only tables and functions that describe the schema in PostgreSQL's terms.
//!
//! Nothing here is stored. The first time that a statement needs one of these, the whole catalog is read through the statement's
//! own [`Access`], and becomes the [`Objects`]. So they show the schema at the transaction's position, with its own changes,
//! and are as serializable as any other read. The rows of each table are made once for the statement, or else at each
//! scan if they are too many to keep, and the ordinary engine joins, filters and sorts them.
//!
//! - `objects` is the schema as PostgreSQL would have it: relations, constraints, routines and roles, each with an OID.
//!   `load` makes those from our catalog. **A new kind of object is added there**, and the tables then show it.
//! - `tables` has one [`SystemTable`] for each table: its columns, and a function that makes its rows. **To add a table**,
//!   list it in one of those files.
//! - `recent` lets a read use the objects and rows that an earlier one has made of the same catalog.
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
mod recent;
mod tables;
mod user_types;

use std::sync::Arc;

pub use caller::Caller;
pub use definitions::argument;
pub use functions::{SystemFunction, is_function, reference_lookup, resolve_function};
pub use load::{row_type_oid, serial_oid, table_oid};
pub use objects::DATABASE_NAME;
use objects::Objects;
pub use objects::{hashed_oid, is_hashed_oid};
pub use recent::RecentSchemas;
use recent::{Inspected, Rows};
pub use tables::{Computed, SystemTable, activity, find_table};
use tidemark_base::{Access, TableId};
use tidemark_value::Value;

use crate::error::{Result, unsupported};
use crate::run::pay;

/// The most time that one object or column takes, as a row of any table.
const ROW_NANOSECONDS: usize = 2_000;
/// About the memory that one object or column takes among the [`Objects`].
const OBJECT_BYTES: usize = 128;
/// What a statement keeps of the rows of all tables together, for its later scans.
const KEPT_BYTES_MAX: usize = 96 << 20;
/// So that a table with a row for each column leaves room for the others.
const KEPT_TABLE_BYTES_MAX: usize = 32 << 20;

/// What one statement has learned of the schema. No statement that uses it can change the schema meanwhile.
pub struct Inspector {
    pub caller: Caller,
    recent: Arc<RecentSchemas>,
    inspected: Option<Arc<Inspected>>,
    tables: Vec<(&'static SystemTable, Listing)>,
    kept_bytes: usize,
}

/// The rows of one table.
#[derive(Clone)]
pub enum Listing {
    Kept(Rows),
    /// They are too many to keep.
    MadeAnew(&'static SystemTable, Arc<Objects>),
}

impl Listing {
    /// Lends each row to `take`, until that says false.
    pub fn each(&self, take: &mut dyn FnMut(&mut Vec<Value>) -> Result<bool>) -> Result {
        let mut outcome = Ok(true);
        let mut goes_on = |row: &mut Vec<Value>| {
            outcome = take(row);
            matches!(outcome, Ok(true))
        };
        match self {
            Self::Kept(rows) => {
                let mut copy = Vec::new();
                for row in rows.iter() {
                    copy.clone_from(row);
                    if !goes_on(&mut copy) {
                        break;
                    }
                }
            }
            Self::MadeAnew(table, objects) => table.each_row(objects, &mut |mut row| goes_on(&mut row)),
        }
        outcome.map(drop)
    }
}

impl Inspector {
    pub fn new(caller: Caller, recent: Arc<RecentSchemas>) -> Self {
        Self { caller, recent, inspected: None, tables: Vec::new(), kept_bytes: 0 }
    }

    /// For one scan. `hold` is told of the memory that is taken, which stays in use as long as this does.
    pub fn rows(
        &mut self,
        table: &'static SystemTable,
        access: &mut dyn Access,
        mut hold: impl FnMut(usize, &mut dyn Access) -> Result,
    ) -> Result<Listing> {
        let listing = match self.tables.iter().find(|(known, _)| std::ptr::eq(*known, table)) {
            Some((_, listing)) => listing.clone(),
            None => {
                let listing = self.list(table, access, &mut hold)?;
                self.tables.push((table, listing.clone()));
                listing
            }
        };
        if let Listing::MadeAnew(_, objects) = &listing {
            pay(access, objects.count() * ROW_NANOSECONDS)?;
        }
        Ok(listing)
    }

    fn list(
        &mut self,
        table: &'static SystemTable,
        access: &mut dyn Access,
        hold: &mut dyn FnMut(usize, &mut dyn Access) -> Result,
    ) -> Result<Listing> {
        if table.name == "pg_cursors" && self.caller.session.has_cursors {
            return Err(unsupported("reading pg_cursors while a cursor is open", "Keep their names yourself.").into());
        }
        if table.name == tables::replication::SLOTS {
            return Ok(Listing::Kept(tables::replication::slots(table, access)?.into()));
        }
        let inspected = self.inspected(access)?.clone();
        let objects = inspected.objects.clone();
        if self.tables.iter().all(|(known, _)| known.name == tables::replication::SLOTS) {
            hold(objects.count() * OBJECT_BYTES, access)?;
        }
        let room = KEPT_TABLE_BYTES_MAX.min(KEPT_BYTES_MAX - self.kept_bytes);
        if let Some((rows, bytes)) = inspected.rows(table).filter(|(_, bytes)| *bytes <= room) {
            self.kept_bytes += bytes;
            return hold(bytes, access).map(|()| Listing::Kept(rows));
        }
        pay(access, objects.count() * ROW_NANOSECONDS)?;
        let (mut rows, mut bytes) = (Vec::new(), 0);
        table.each_row(&objects, &mut |row| {
            bytes += crate::spool::row_bytes(&row);
            rows.push(row);
            bytes <= room
        });
        if bytes > room {
            return Ok(Listing::MadeAnew(table, objects));
        }
        self.kept_bytes += bytes;
        let rows = rows.into();
        inspected.keep(table, &rows, bytes);
        hold(bytes, access).map(|()| Listing::Kept(rows))
    }

    pub fn call(&mut self, function: &SystemFunction, arguments: &[Value], access: &mut dyn Access) -> Result<Value> {
        if function.is_strict && arguments.iter().any(Value::is_null) {
            return Ok(Value::Null);
        }
        pay(access, ROW_NANOSECONDS / 4 + 16 * arguments.iter().map(Value::footprint).sum::<usize>())?;
        Ok(match function.body {
            functions::Body::OfCaller(body) => body(&self.caller, arguments)?,
            functions::Body::OfSchema(body) => body(self.objects(access)?, arguments)?,
            functions::Body::Present => crate::replication::present(access).to_string().into(),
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
        Ok(&self.inspected(access)?.objects)
    }

    fn inspected(&mut self, access: &mut dyn Access) -> Result<&Arc<Inspected>> {
        Ok(match &mut self.inspected {
            Some(inspected) => inspected,
            empty => empty.insert(self.recent.inspect(&self.caller, access)?),
        })
    }
}
