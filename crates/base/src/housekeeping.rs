//! The tables that each site keeps for itself, and how each is treated. A new one does not compile until it has said all of that.

use crate::{LayoutId, TableId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Housekeeping {
    /// Those that the site has lately committed.
    Notifications,
    /// On its rows.
    Claims,
    /// For replication.
    Slots,
    /// Of advisory locks and `LOCK TABLE`.
    LockHolders,
    /// Of the sessions that have temporary tables.
    Rooms,
}

#[derive(Clone, Copy)]
pub struct Treatment {
    pub id: TableId,
    /// Whether any transaction may write it beside its rows. It is then written in that transaction's lane, and at the owner
    /// that it is forwarded to.
    pub goes_with_rows: bool,
    /// Whether two transactions can want one key, so that a block that has lost queues for it.
    pub is_contended: bool,
}

impl Housekeeping {
    const ALL: [Self; 5] = [Self::Notifications, Self::Claims, Self::Slots, Self::LockHolders, Self::Rooms];

    /// Users' tables have serials from 1 to below that of the notifications. A table with [`TableId::INDEX`] has no change feed.
    pub const fn treatment(self) -> Treatment {
        let (serial, goes_with_rows, is_contended) = match self {
            Self::Notifications => (TableId::TEMPORARY - 1, true, false),
            Self::Claims => (TableId::INDEX | (TableId::TEMPORARY - 1), true, true),
            Self::Slots => (TableId::INDEX | (TableId::TEMPORARY - 2), false, true),
            Self::LockHolders => (TableId::INDEX, false, true),
            Self::Rooms => (TableId::INDEX | TableId::TEMPORARY, false, true),
        };
        Treatment { id: TableId { layout: LayoutId::PRIVATE, serial }, goes_with_rows, is_contended }
    }

    pub fn treatment_of(table: TableId) -> Option<Treatment> {
        Self::ALL.into_iter().map(Self::treatment).find(|it| it.id == table)
    }

    pub fn those_with_rows() -> impl Iterator<Item = TableId> {
        Self::ALL.into_iter().map(Self::treatment).filter(|it| it.goes_with_rows).map(|it| it.id)
    }
}

impl TableId {
    pub const NOTIFICATIONS: Self = Housekeeping::Notifications.treatment().id;
    pub const CLAIMS: Self = Housekeeping::Claims.treatment().id;
    pub const SLOTS: Self = Housekeeping::Slots.treatment().id;

    pub fn goes_with_rows(self) -> bool {
        Housekeeping::treatment_of(self).is_some_and(|it| it.goes_with_rows)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_has_the_serial_that_is_stored_and_none_has_anothers() {
        let serials = Housekeeping::ALL.map(|it| it.treatment().id.serial);
        assert_eq!(serials, [0x1fff_ffff, 0x5fff_ffff, 0x5fff_fffe, 0x4000_0000, 0x6000_0000]);
    }
}
