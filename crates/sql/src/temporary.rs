//! Where temporary tables are kept.
//!
//! A session that has any has a [`Room`]: a random prefix in one private fragment of its site. The tables' rows and their entries of the
//! catalog all lie behind that prefix. So they are written by ordinary transactions, and the protocol knows of no new table.
//! A room lasts as long as the session holds [the lock](crate::advisory) that names it. Claims sweep away the rooms that no lock names.

use std::collections::BTreeSet;

use bytes::Bytes;
use tidemark_base::{Access, Direction, Fragment, LayoutId, OwnerId, Span, Stop, TableId};

use crate::Error;
use crate::advisory::{Lock, require_holder};
use crate::error::{Result, SqlError, fail, sqlstate};

/// A session's own part of the catalog. Its tables take the serials that follow.
pub(crate) const CATALOG: Fragment =
    Fragment { table: TableId { layout: LayoutId::PRIVATE, serial: TableId::TEMPORARY }, owner: OwnerId(0) };
/// Like an index, it has no change feed.
const ROOMS: TableId = TableId { serial: TableId::TEMPORARY | TableId::INDEX, ..CATALOG.table };
const PREFIX_BYTES: usize = Fragment::BYTES + size_of::<i64>();
const PAGE_ROWS: usize = 1024;
/// One claim deletes no more than this, so that it always fits in a transaction.
const SWEPT_BYTES_MAX: usize = 8 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Room(i64);

impl Room {
    /// What a statement asks its session for. The session takes [another lock](Self::new_lock) instead, so this one's room is
    /// always empty, and serves runs that will not commit.
    pub const WANTED: Lock = Self::new_lock(0);

    /// One that excludes nobody: the weakest mode of `LOCK TABLE`, and the key of no table.
    pub const fn new_lock(random: u64) -> Lock {
        Lock { key: (random.cast_signed(), Some(0)), is_shared: true, table_mode: Some(1) }
    }

    pub fn lock(self) -> Lock {
        Self::new_lock(self.0.cast_unsigned())
    }

    pub fn of(lock: Lock) -> Option<Self> {
        (lock.table_mode.is_some() && lock.key.1.is_some()).then_some(Self(lock.key.0))
    }

    pub fn among(locks: &[Lock]) -> Option<Self> {
        locks.iter().copied().find_map(Self::of)
    }

    /// One that its session has lost may have been swept, and the name of a table in it would then mean a lasting table.
    #[cold]
    pub fn require_kept(self, holder: u64, access: &mut dyn Access) -> Result {
        if self.lock() == Self::WANTED || Error::apart(require_holder(holder, &[self.lock()], access))?.is_ok() {
            return Ok(());
        }
        let error = fail(sqlstate::LOCK_NOT_AVAILABLE, "this session has lost its temporary tables")
            .with_detail("Its node was out of touch with the site for too long.");
        Err(error.with_hint("Send DISCARD TEMP, or connect again.").into())
    }

    /// The store's key for the session's `key`.
    pub fn stored(self, key: &[u8], access: &dyn Access) -> Bytes {
        [&rooms(access).prefix()[..], &self.0.to_be_bytes(), key].concat().into()
    }

    pub fn stored_span(self, span: &Span, access: &dyn Access) -> Span {
        Span { start: self.stored(&span.start, access), end: self.stored(&span.end, access) }
    }

    /// The opposite of [`Self::stored`].
    pub fn own(self, stored: &Bytes) -> Option<Bytes> {
        (Self::holding(stored) == Some(self)).then(|| stored.slice(PREFIX_BYTES..))
    }

    fn holding(stored: &[u8]) -> Option<Self> {
        stored.get(Fragment::BYTES..)?.first_chunk().map(|id| Self(i64::from_be_bytes(*id)))
    }
}

/// For code that may not use a temporary table, and whose name has found one.
pub(crate) fn barred() -> SqlError {
    let message = "permission denied to use a temporary table in a definer function or in a constraint";
    fail(sqlstate::INSUFFICIENT_PRIVILEGE, message)
        .with_hint("Give the temporary table another name, or pass its rows as an argument.")
}

pub fn rooms(access: &dyn Access) -> Fragment {
    Fragment { table: ROOMS, owner: access.placement().owner_of(access.site()) }
}

/// Deletes what is in the site's rooms, but for the `living`. A later sweep goes on with whatever is too much for this one.
pub(crate) fn sweep(living: &BTreeSet<Room>, access: &mut dyn Access) -> Result<(), Stop> {
    let (mut rest, mut budget) = (rooms(access).span(), SWEPT_BYTES_MAX);
    while let Some((first, _)) = access.scan(&rest, Direction::Forward, 1)?.rows.pop().filter(|_| budget > 0) {
        let room = Span::prefix(&first[..PREFIX_BYTES]);
        if Room::holding(&first).is_some_and(|room| !living.contains(&room)) {
            delete_all(room.clone(), &mut budget, access)?;
        }
        rest.start = room.end;
    }
    Ok(())
}

/// Empties a temporary table or one of its indexes.
pub(crate) fn clear(table: TableId, access: &mut dyn Access) -> Result<(), Stop> {
    let mut budget = usize::MAX;
    delete_all(Fragment { table, ..rooms(access) }.span(), &mut budget, access)
}

fn delete_all(mut span: Span, budget: &mut usize, access: &mut dyn Access) -> Result<(), Stop> {
    while *budget > 0 {
        let page = access.scan(&span, Direction::Forward, PAGE_ROWS)?;
        for (key, _) in &page.rows {
            *budget = budget.saturating_sub(key.len());
            access.delete(key.clone())?;
        }
        if !page.advance(&mut span, Direction::Forward) {
            break;
        }
    }
    Ok(())
}
