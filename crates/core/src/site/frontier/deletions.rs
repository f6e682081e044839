//! What a site remembers of deleted rows, so that a new row starts above every `_version` that its key has had.

use std::sync::Arc;

use tidemark_base::{Fragment, OwnerId, Position, TableId};

use super::Frontier;

impl Frontier {
    /// Above every deletion that is known, whatever its position.
    pub fn first_version_number(&self, fragment: Fragment) -> u64 {
        self.deleted.get(&fragment).unwrap_or(&0) + 1
    }

    /// The highest `_version` that a deletion from any owner's rows has had, or zero.
    pub fn highest_deleted_from(&self, table: TableId) -> u64 {
        self.deleted.range(fragments_of(table)).map(|(_, &number)| number).max().unwrap_or(0)
    }

    /// Whether all the fragment's deletions come after `at`. The early lane logs them before the late lane gets there.
    pub fn deletes_only_after(&self, at: Position, fragment: Fragment) -> bool {
        let first = self.first_deletions.as_ref().and_then(|it| it.0.get(&fragment));
        first.map_or_else(|| !self.deleted.contains_key(&fragment), |&first| first > at)
    }

    /// The same for every owner's rows.
    pub fn deletes_from_table_only_after(&self, at: Position, table: TableId) -> bool {
        self.deleted.range(fragments_of(table)).all(|(&fragment, _)| self.deletes_only_after(at, fragment))
    }

    pub fn skip_version_numbers(&mut self, fragment: Fragment, count: u64) {
        self.note_deletion(fragment, self.first_version_number(fragment) - 1 + count, Position::MIN);
    }

    pub fn forget_fragments(&mut self, is_gone: impl Fn(Fragment) -> bool) {
        Arc::make_mut(&mut self.deleted).retain(|&fragment, _| !is_gone(fragment));
        if let Some(first) = &mut self.first_deletions {
            Arc::make_mut(&mut first.0).retain(|&fragment, _| !is_gone(fragment));
        }
    }

    /// For deletions whose positions are not known.
    pub(super) fn note_deletions(&mut self, deleted: &[(Fragment, u64)]) {
        deleted.iter().for_each(|&(fragment, number)| self.note_deletion(fragment, number, Position::MIN));
    }

    pub(super) fn note_deletion(&mut self, fragment: Fragment, number: u64, at: Position) {
        if self.deletes_only_after(at, fragment) {
            let (present, first) = (self.present(), Arc::make_mut(&mut self.first_deletions.get_or_insert_default().0));
            first.insert(fragment, at);
            first.retain(|_, at| *at > present);
        }
        if self.deleted.get(&fragment).is_none_or(|&highest| number > highest) {
            Arc::make_mut(&mut self.deleted).insert(fragment, number);
        }
    }
}

fn fragments_of(table: TableId) -> std::ops::RangeInclusive<Fragment> {
    Fragment { table, owner: OwnerId(0) }..=Fragment { table, owner: OwnerId(u16::MAX) }
}
