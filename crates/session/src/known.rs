//! What a node knows of a prepared statement, for all the connections of one role that have prepared it.
//!
//! A terminal may call each of its statements only once in seconds, so what it found out by itself would seldom be of use.

use std::hash::BuildHasher;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};
use tidemark_core::{SchemaVersion, View};
use tidemark_executor::Statement;
use tidemark_sql::{Argument, Rights, outline, request_id_in};

/// Idle sessions may keep a shared statement alive to show it, and nothing counts that memory.
const SHARED_BYTES_MAX: usize = 8 << 10;

#[derive(Default)]
pub struct KnownStatements(Mutex<ByHash>);

#[derive(Default)]
struct ByHash {
    /// Of the role and the statement. One that collides takes the other's place. Each lasts while some connection has it.
    all: FxHashMap<u64, Weak<Known>>,
    /// At this size those that have gone are forgotten.
    tidy_at: usize,
}

pub struct Known {
    pub statement: Arc<Statement>,
    /// That of its call of `tidemark.request_id()`.
    pub request_id: Option<Argument>,
    /// See [`outline::id`].
    pub outline: i64,
    /// Its serial. None is the founder.
    role: Option<u32>,
    found: Mutex<Option<Found>>,
}

/// Where a transaction of just this statement runs.
#[derive(Clone, Copy)]
pub enum Class {
    /// It only reads, and its role has these rights.
    Reads(Rights),
    NeedsLeader,
}

/// A class holds for as long as the node has the same schema, of which roles and privileges are a part.
struct Found {
    class: Class,
    schema: SchemaVersion,
    search_path: Option<String>,
}

impl KnownStatements {
    pub fn share(&self, role: Option<u32>, statement: Arc<Statement>) -> Arc<Known> {
        let new = |statement: Arc<Statement>| {
            let (request_id, outline) = (request_id_in(&statement.text), outline::id(&statement.text));
            Arc::new(Known { request_id, outline, statement, role, found: Mutex::default() })
        };
        if statement.text.len() + statement.results.as_deref().map_or(0, size_of_val) > SHARED_BYTES_MAX {
            return new(statement);
        }
        let hash = FxBuildHasher.hash_one((role, &statement.text, &statement.parameters));
        let same = self.0.lock().all.get(&hash).and_then(Weak::upgrade);
        same.filter(|it| it.role == role && it.statement == statement).unwrap_or_else(|| {
            let known = new(statement);
            let ByHash { all, tidy_at } = &mut *self.0.lock();
            if all.len() >= *tidy_at {
                all.retain(|_, known| known.strong_count() > 0);
                *tidy_at = 2 * all.len() + 64;
                all.shrink_to(*tidy_at);
            }
            all.insert(hash, Arc::downgrade(&known));
            known
        })
    }
}

impl Known {
    pub fn class(&self, view: &View, search_path: Option<&str>) -> Option<Class> {
        let holds = |it: &&Found| view.has_schema_version(&it.schema) && it.search_path.as_deref() == search_path;
        self.found.lock().as_ref().filter(holds).map(|it| it.class)
    }

    pub fn note_class(&self, class: Class, schema: Option<SchemaVersion>, search_path: Option<&str>) {
        *self.found.lock() = schema.map(|schema| Found { class, schema, search_path: search_path.map(str::to_owned) });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_statement_is_shared_within_a_role_and_only_while_it_is_prepared() {
        let all = KnownStatements::default();
        let share = |role, text: &str| all.share(role, Statement::plain(text));
        let kept = share(Some(1), "SELECT 1");
        assert!(!Arc::ptr_eq(&kept, &share(Some(2), "SELECT 1")) && !Arc::ptr_eq(&kept, &share(None, "SELECT 1")));
        (2..10_000).for_each(|number| drop(share(Some(1), &format!("SELECT {number}"))));
        assert!(Arc::ptr_eq(&kept, &share(Some(1), "SELECT 1")));
        assert!(all.0.lock().all.len() < 100);
    }
}
