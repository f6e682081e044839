//! The [`Objects`] that a node has made last, for the statements that follow while the catalog stays the same.
//!
//! To make them takes time in proportion to the whole schema, and `pg_dump` sends a statement for each sequence, view and function.

use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_base::{Access, CatalogMark};
use tidemark_value::{Value, Zone};

use super::objects::Objects;
use super::{Caller, OBJECT_BYTES, SystemTable, load};
use crate::error::Result;

/// So that a dump keeps its own beside a monitor's.
const SCHEMAS_MAX: usize = 2;
/// For the objects of one, and again for its rows.
const BYTES_MAX: usize = 8 << 20;

pub type Rows = Arc<[Vec<Value>]>;

/// The last that was used comes first.
#[derive(Default)]
pub struct RecentSchemas(Mutex<Vec<Arc<Inspected>>>);

/// One state of the catalog, as one caller is shown it.
pub struct Inspected {
    pub objects: Arc<Objects>,
    mark: Option<CatalogMark>,
    zone: String,
    /// The rows of some tables, with their sizes.
    tables: Mutex<Vec<(&'static SystemTable, Rows, usize)>>,
}

impl RecentSchemas {
    pub fn inspect(&self, caller: &Caller, access: &mut dyn Access) -> Result<Arc<Inspected>> {
        // A mark says nothing of a session's own tables.
        let mark = if access.has_temporary_tables() { None } else { access.read_whole_catalog()? };
        let zone = Zone::in_force().name().to_owned();
        let is_same = |it: &Arc<Inspected>| {
            it.mark.as_ref().zip(mark.as_ref()).is_some_and(|(one, other)| one.contents.ptr_eq(&other.contents))
                && it.zone == zone
                && it.objects.caller.is_shown_the_same(caller)
        };
        let known = self.0.lock().iter().find(|it| is_same(it)).cloned();
        let inspected = match known {
            Some(known) => known,
            None => {
                let objects = load::load(caller.clone(), access)?.into();
                Arc::new(Inspected { objects, mark, zone, tables: Mutex::default() })
            }
        };
        if inspected.mark.is_some() && inspected.objects.count() * OBJECT_BYTES <= BYTES_MAX {
            let mut recent = self.0.lock();
            recent.retain(|it| !Arc::ptr_eq(it, &inspected));
            recent.insert(0, inspected.clone());
            recent.truncate(SCHEMAS_MAX);
        }
        Ok(inspected)
    }
}

impl Inspected {
    pub fn rows(&self, table: &SystemTable) -> Option<(Rows, usize)> {
        let tables = self.tables.lock();
        tables.iter().find(|it| std::ptr::eq(it.0, table)).map(|(_, rows, bytes)| (rows.clone(), *bytes))
    }

    /// The oldest make room.
    pub fn keep(&self, table: &'static SystemTable, rows: &Rows, bytes: usize) {
        if bytes > BYTES_MAX {
            return;
        }
        let mut tables = self.tables.lock();
        tables.push((table, rows.clone(), bytes));
        while tables.iter().map(|it| it.2).sum::<usize>() > BYTES_MAX {
            tables.remove(0);
        }
    }
}
