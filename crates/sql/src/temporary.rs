//! Where temporary tables are kept.
//!
//! A session that has any has a [`Room`]: a random prefix in one private fragment of its site. The tables' rows and their entries of the
//! catalog all lie behind that prefix. So they are written by ordinary transactions, and the protocol knows of no new table.
//! A room lasts as long as the session holds [the lock](crate::advisory) that names it.
//!
//! A transaction deletes only a few rows of a table or a room that it gives up. Neither is ever used again, so the nodes
//! [sweep](unswept) the rest away in the background, in transactions that can conflict with no session's.

use bytes::Bytes;
use tidemark_base::{Access, Direction, Fragment, LayoutId, OwnerId, Position, Row, Span, Stop, TableId};

use crate::Error;
use crate::advisory::{self, Lock, require_holder};
use crate::error::{Result, SqlError, fail, sqlstate};

/// A session's own part of the catalog. Its tables take the serials that follow.
pub const CATALOG: Fragment =
    Fragment { table: TableId { layout: LayoutId::PRIVATE, serial: TableId::TEMPORARY }, owner: OwnerId(0) };
/// Like an index, it has no change feed.
pub const ROOMS: TableId = tidemark_base::Housekeeping::Rooms.treatment().id;
const PREFIX_BYTES: usize = Fragment::BYTES + size_of::<i64>();
const PAGE_ROWS: usize = 1024;
/// In a session's catalog, before the id of a table or an index that has been given up with rows in it.
const DISCARDED: u8 = b'G';
/// What one transaction deletes of a table, an index or a room. It must stay short.
const DELETED_BYTES_MAX: usize = 1 << 20;
/// What a row counts for in that, besides its key and its value.
const ROW_BYTES: usize = 512;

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

    /// For the claim that gives it up.
    pub(crate) fn leave(self, access: &mut dyn Access) -> Result<(), Stop> {
        delete_first(self.span(access), access).map(drop)
    }

    fn span(self, access: &dyn Access) -> Span {
        Span::prefix(&self.stored(&[], access))
    }

    /// The rows that [`discard`] has left, and the notes of it whose rows have all gone. In order.
    fn discarded(self, access: &mut dyn Access) -> Result<Vec<Span>, Stop> {
        let (notes, mut spans) = (self.stored(&CATALOG.key(&[DISCARDED]), access), Vec::new());
        for note in first_keys(&Span::prefix(&notes), PAGE_ROWS, access)? {
            let rows = Span::prefix(&self.stored(&note[notes.len()..], access));
            spans.push(if first_keys(&rows, 1, access)?.is_empty() { Span::prefix(&note) } else { rows });
        }
        spans.sort_by(|one, other| one.start.cmp(&other.start));
        Ok(spans)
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

/// Deletes the first rows of a table or an index. False if some are left. Those are swept, so its id must not be used again.
pub(crate) fn discard(table: TableId, access: &mut dyn Access) -> Result<bool, Stop> {
    let fragment = Fragment { table, ..rooms(access) };
    let is_empty = delete_first(fragment.span(), access)?;
    if !is_empty {
        access.put(CATALOG.key(&[&[DISCARDED], &fragment.prefix()[..]].concat()), Bytes::new())?;
    }
    Ok(is_empty)
}

/// Whether that has emptied `span`. The transaction's own rows all go, since it would otherwise commit them.
fn delete_first(mut span: Span, access: &mut dyn Access) -> Result<bool, Stop> {
    let mut bytes = 0;
    loop {
        let page = access.scan(&span, Direction::Forward, PAGE_ROWS)?;
        for (key, row) in &page.rows {
            bytes += if row.position == Position::MAX { 0 } else { weight(key, row) };
            if bytes > DELETED_BYTES_MAX {
                return Ok(false);
            }
            access.delete(key.clone())?;
        }
        if !page.advance(&mut span, Direction::Forward) {
            return Ok(true);
        }
    }
}

fn weight(key: &[u8], row: &Row) -> usize {
    ROW_BYTES + key.len() + row.value.len()
}

/// Some keys after this one that no session will use again, in order. Empty if there are none.
pub fn unswept(after: Option<&Bytes>, access: &mut dyn Access) -> Result<Vec<Bytes>> {
    let (mut rest, mut living) = (rooms(access).span(), None);
    if let Some(after) = after {
        rest.start = [&after[..], &[0]].concat().into();
    }
    while let Some(first) = first_keys(&rest, 1, access)?.pop() {
        let Some(room) = Room::holding(&first) else { break };
        let living = match &mut living {
            Some(living) => living,
            unknown => unknown.insert(advisory::rooms_in_use(access)?),
        };
        let whole = room.span(access);
        let mut unused = if living.contains(&room) { room.discarded(access)? } else { vec![whole.clone()] };
        unused.retain(|span| span.end > rest.start);
        for span in unused {
            let keys = first_keys(&Span { start: span.start.max(rest.start.clone()), ..span }, PAGE_ROWS, access)?;
            if !keys.is_empty() {
                return Ok(keys);
            }
        }
        rest.start = whole.end;
    }
    Ok(Vec::new())
}

fn first_keys(span: &Span, limit: usize, access: &mut dyn Access) -> Result<Vec<Bytes>, Stop> {
    let rows = access.scan(span, Direction::Forward, limit)?.rows;
    // A key shares its buffer with the values around it.
    Ok(rows.iter().map(|(key, _)| Bytes::copy_from_slice(key)).collect())
}

/// Deletes those of the `keys` that [`unswept`] has given.
pub fn sweep(keys: &[Bytes], access: &mut dyn Access) -> Result {
    for key in keys {
        if key.starts_with(&rooms(access).prefix()) && access.get(key)?.is_some() {
            access.delete(key.clone())?;
        }
    }
    Ok(())
}
