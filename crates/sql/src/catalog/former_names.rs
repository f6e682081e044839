//! Which names have had another table's change feed. A consumer that gives only a name and a `seq` may mean that one.
//!
//! A table that gives up a name leaves its serial under it, for good. The empty name stands for all names, in a restored cluster:
//! the old cluster may have made any table after its backup.

use tidemark_base::{Position, Stop, encoding};

use super::{Catalog, FORMER_NAME, Table, key};

const EVERY_NAME: &str = "";
/// The only trace of a restore in a table of format 7 is a [`Table::version_base`] of at least this.
const RESTORED_VERSION_BASE: u64 = 1 << 40;

impl Catalog<'_> {
    /// For a table that is about to be dropped or renamed.
    pub fn note_name_left(&mut self, table: &Table) -> Result<(), Stop> {
        if table.is_new() && table.first_serial.is_none() {
            // This transaction has made it, so it has had no feed.
            return Ok(());
        }
        self.put_former_name(&table.name, table)
    }

    /// For a table that has just been made or renamed. The caller must write it. Returns whether the name was another's.
    pub fn note_name_taken(&mut self, table: &mut Table) -> Result<bool, Stop> {
        let is_restored = self.restored_at()?.is_some();
        if self.is_restoring && !is_restored {
            self.put_former_name(EVERY_NAME, table)?;
        }
        let former = self.access.get(&key(FORMER_NAME, &table.name))?;
        let was_anothers = former.is_some_and(|row| row.value != encoding::encode(&table.oid_serial()));
        table.follows_other_feed |= self.is_restoring || is_restored || was_anothers;
        Ok(was_anothers)
    }

    pub(super) fn restored_at(&mut self) -> Result<Option<Position>, Stop> {
        Ok(self.access.get(&key(FORMER_NAME, EVERY_NAME))?.map(|row| row.position))
    }

    fn put_former_name(&mut self, name: &str, table: &Table) -> Result<(), Stop> {
        self.access.put(key(FORMER_NAME, name), encoding::encode(&table.oid_serial()).into()).map(drop)
    }
}

impl Table {
    /// Whether a bare `seq` can only be from its own feeds.
    pub fn takes_bare_seq(&self) -> bool {
        !self.follows_other_feed && (self.made_by.is_some() || self.version_base < RESTORED_VERSION_BASE)
    }
}
