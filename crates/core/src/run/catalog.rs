//! Reads a plan's keys of the catalog again, without looking them up.
//!
//! The frontier's schema is copied on write, so while it is at the same address, a run that sees all of it finds the same rows. The
//! keys still count as read: a fence on one stops the run, and the run cannot be placed before their versions.

use std::sync::{Arc, Weak};

use tidemark_base::{Access, CatalogKeys, CatalogMark, Fragment, Position, Stop};

use super::{Discipline, Run};

impl Run<'_> {
    pub(super) fn mark_of(&self, keys: &CatalogKeys) -> Option<CatalogMark> {
        if !self.sees_whole_schema() || keys.iter().any(|key| Fragment::of(key) != Fragment::SCHEMA) {
            return None;
        }
        let versions = keys.iter().filter_map(|key| self.frontier.schema.get(key)).flatten();
        let newest = versions.map(|version| version.position).max().unwrap_or(Position::MIN);
        Some(CatalogMark { contents: Arc::downgrade(&self.frontier.schema) as Weak<_>, newest })
    }

    pub(super) fn read_if_unchanged(&mut self, keys: &CatalogKeys, mark: &CatalogMark) -> Result<bool, Stop> {
        let is_same = std::ptr::addr_eq(mark.contents.as_ptr(), Arc::as_ptr(&self.frontier.schema));
        #[cfg(debug_assertions)]
        let is_same = is_same || crate::Mistake::KeepPlanAcrossSchemas.is_planted();
        // A snapshot keeps the read rule as it goes, and a fence may send it back to other rows.
        let is_snapshot = self.discipline == Discipline::Snapshot;
        if !is_same || !self.sees_whole_schema() || is_snapshot && self.frontier.changes.fences().next().is_some() {
            return Ok(false);
        }
        self.readable(Fragment::SCHEMA)?;
        self.spend(keys.lengths.len() as u32)?;
        if !is_snapshot {
            self.reads.push_catalog(keys);
        }
        self.newest_seen = self.newest_seen.max(mark.newest);
        self.check_still_held(Fragment::SCHEMA).map(|()| true)
    }

    /// Only for a snapshot. Any other run must note the ranges that it reads.
    pub(super) fn read_whole_schema(&mut self) -> Result<Option<CatalogMark>, Stop> {
        if self.discipline != Discipline::Snapshot {
            return Ok(None);
        }
        let contents = Arc::downgrade(&self.frontier.schema) as Weak<_>;
        let mark = CatalogMark { contents, newest: self.frontier.newest_schema_change };
        Ok(self.read_if_unchanged(&CatalogKeys::default(), &mark)?.then_some(mark))
    }

    /// Whether each read of the catalog finds its key's last version in the frontier.
    fn sees_whole_schema(&self) -> bool {
        self.frontier.newest_schema_change <= self.at && self.away.is_empty() && !self.writes.changes_schema()
    }
}
