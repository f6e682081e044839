//! Where in the changes of the schema a table's feeds began their present history. By that a node tells a cursor of an earlier
//! history, which it must refuse, from one of a history that it has yet to hear of.

use minicbor::{Decode, Encode};

use super::{Catalog, Table, uses_type};
use crate::error::Result;

/// So many values of [`HistoryStart::cluster`] fit in a cursor.
const CLUSTERS: u64 = 1 << 10;

/// It is stored with its table, and so is a disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct HistoryStart {
    /// One that the change took from the counter of tables' serials.
    #[n(0)]
    pub serial: u32,
    /// Serials mean nothing across a restore, which makes this differ but for a rare chance.
    #[n(1)]
    pub cluster: u16,
}

impl Catalog<'_> {
    /// For a table whose history begins with the change that has taken `serial`.
    pub fn history_start(&mut self, serial: u32) -> Result<HistoryStart> {
        Ok(HistoryStart { serial, cluster: self.cluster()? })
    }

    /// For a change of columns after which the rows read otherwise, although their feeds have no change for that.
    pub fn end_feed_cursors(&mut self, table: &mut Table) -> Result {
        table.follows_other_feed = !table.takes_bare_seq();
        table.made_by = Some(table.made_by.unwrap_or(0).wrapping_add(1));
        let serial = self.new_table_id(&table.name)?.serial;
        table.history_start = Some(self.history_start(serial)?);
        Ok(())
    }

    /// The same for every table that has values of the type with this OID, in a column that `matters`.
    pub fn end_feed_cursors_on_type(&mut self, oid: u32, matters: impl Fn(&Table, usize) -> bool) -> Result {
        for table in self.tables()? {
            if table.visible_columns().any(|(at, it)| uses_type((it.of, it.modifier), oid) && matters(&table, at)) {
                let mut table = std::sync::Arc::unwrap_or_clone(table);
                self.end_feed_cursors(&mut table)?;
                self.put_table(table)?;
            }
        }
        Ok(())
    }

    /// Whether that change may be yet to come.
    pub fn is_before(&mut self, start: HistoryStart) -> Result<bool> {
        Ok(start.cluster == self.cluster()? && start.serial > self.last_serial()?)
    }

    fn cluster(&mut self) -> Result<u16> {
        Ok(self.restored_at()?.map_or(0, |position| 1 + position.tick.0 % (CLUSTERS - 1)) as u16)
    }
}
