//! Keys and ranges of keys.
//!
//! A key is its fragment's eight bytes, then whatever the layer above puts there. No row's key should be a prefix of another's,
//! since a fence on a key covers all that start with it. That costs only waits: the store keeps such keys apart.

use bytes::Bytes;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{LayoutId, OwnerId, SiteId, adapter};

/// A table. The layout is part of the id, so that the protocol can place a row without knowing the schema.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct TableId {
    #[n(0)]
    pub layout: LayoutId,
    /// Never reused, so a table that is dropped and made again starts empty.
    #[n(1)]
    pub serial: u32,
}

impl TableId {
    /// Set in the serial of an index. Its rows follow from another table's, so they need no change feed, and are not
    /// among the rows that a transaction is promised.
    pub const INDEX: u32 = 1 << 30;

    /// Set in the serial of a temporary table. That is a session's own name for it, which the executor puts behind a prefix.
    pub const TEMPORARY: u32 = 1 << 29;

    pub fn is_temporary(self) -> bool {
        self.serial & Self::TEMPORARY != 0 && self.layout == LayoutId::PRIVATE
    }

    pub fn is_index(self) -> bool {
        self.serial & Self::INDEX != 0
    }
}

/// One table's rows for one owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
pub struct Fragment {
    #[n(0)]
    pub table: TableId,
    #[n(1)]
    pub owner: OwnerId,
}

impl Fragment {
    pub const BYTES: usize = 8;

    /// With a layout, the serial of that layout's [receipts](Self::receipts).
    const RECEIPTS: u32 = 1 << 16;
    /// Follows the author in the key of such a [note](Self::unawaited_note_key). Others begin with a word.
    const UNAWAITED: u8 = 0;

    /// Where the SQL layer keeps its catalog. Every node has it in memory, so reading it is cheap.
    pub const SCHEMA: Self = Self { table: TableId { layout: LayoutId::SCHEMA, serial: 0 }, owner: OwnerId(0) };

    /// A key here is a dropped table's id, which tells every site that it may reclaim the rows.
    pub const DROPPED: Self = Self { table: TableId { layout: LayoutId::SCHEMA, serial: 1 }, owner: OwnerId(0) };

    /// What sites tell each other while they work on the schema, such as that their rows pass a new constraint. Each site
    /// writes only its own keys ([`Self::note_key`]). Like the catalog, notes are held everywhere and read without waiting.
    pub const NOTES: Self = Self { table: TableId { layout: LayoutId::SCHEMA, serial: 2 }, owner: OwnerId(0) };

    pub fn note_key(author: SiteId, rest: &[u8]) -> Bytes {
        Self::NOTES.key(&[&author.0.to_be_bytes(), rest].concat())
    }

    /// For a note whose writer does not wait until the other sites have it.
    pub fn unawaited_note_key(author: SiteId, rest: &[u8]) -> Bytes {
        Self::note_key(author, &[&[Self::UNAWAITED], rest].concat())
    }

    pub fn is_unawaited_note(key: &[u8]) -> bool {
        Self::of(key) == Self::NOTES && key.get(Self::BYTES + size_of::<SiteId>()) == Some(&Self::UNAWAITED)
    }

    /// Whether `key` is of the schema, and is no mere [unawaited note](Self::unawaited_note_key), which may be read out of date.
    pub fn may_concern_any_run(key: &[u8]) -> bool {
        Self::of(key).is_schema() && !Self::is_unawaited_note(key)
    }

    /// Where a site, named as an owner, remembers request ids.
    pub fn requests(owner: OwnerId) -> Self {
        Self { table: TableId { layout: LayoutId::REQUESTS, serial: 0 }, owner }
    }

    /// Where requests that have written the rows of a layout and owner leave their receipts. It is placed like those rows, and
    /// is otherwise treated like request ids.
    pub fn receipts((layout, owner): (LayoutId, OwnerId)) -> Self {
        Self { table: TableId { layout: LayoutId::REQUESTS, serial: Self::RECEIPTS | u32::from(layout.0) }, owner }
    }

    pub fn is_requests(self) -> bool {
        self == Self::requests(self.owner)
    }

    pub fn is_receipts(self) -> bool {
        self.table.layout == LayoutId::REQUESTS && self.table.serial & !u32::from(u16::MAX) == Self::RECEIPTS
    }

    /// For the request id that has `id_key`.
    pub fn receipt_key(self, id_key: &[u8]) -> Bytes {
        [&self.prefix()[..], &Self::of(id_key).owner.0.to_be_bytes(), &id_key[Self::BYTES..]].concat().into()
    }

    /// The site that has left the receipt with this key, if it is one's.
    pub fn issuer_of(key: &[u8]) -> Option<SiteId> {
        let issuer = key[Self::BYTES..].first_chunk().filter(|_| Self::of(key).is_receipts())?;
        Some(SiteId(u16::from_be_bytes(*issuer)))
    }

    /// The key of the request id whose receipt has this key, if it is one's.
    pub fn id_of_receipt(key: &[u8]) -> Option<Bytes> {
        let issuer = Self::issuer_of(key)?;
        Some(Self::requests(OwnerId(issuer.0)).key(&key[Self::BYTES + size_of::<SiteId>()..]))
    }

    /// The layout and owner that decide who holds it.
    pub fn placed_as(self) -> (LayoutId, OwnerId) {
        (if self.is_receipts() { LayoutId(self.table.serial as u16) } else { self.table.layout }, self.owner)
    }

    /// Stands for the rows of `owner` in the tables that have no copies, which only its writers hold.
    pub fn private(owner: OwnerId) -> Self {
        Self::any_of((LayoutId::PRIVATE, owner))
    }

    /// Stands for all the fragments with that layout and owner.
    pub fn any_of((layout, owner): (LayoutId, OwnerId)) -> Self {
        Self { table: TableId { layout, serial: 0 }, owner }
    }

    /// A key of the catalog that says that this site is, or has been, the home of a table in [`LayoutId::HOME`].
    pub fn home_marker(site: SiteId) -> Bytes {
        Self::SCHEMA.key(&[&b"h"[..], &site.0.to_be_bytes()].concat())
    }

    /// Whether it is the catalog or the notes.
    pub fn is_schema(self) -> bool {
        self.table.layout == LayoutId::SCHEMA
    }

    /// Whether a write to it is a change of the schema, which a majority of the sites must decide.
    pub fn is_catalog(self) -> bool {
        self == Self::SCHEMA || self == Self::DROPPED
    }

    pub fn prefix(self) -> [u8; Self::BYTES] {
        let packed = u64::from(self.table.layout.0) << 48 | u64::from(self.table.serial) << 16;
        (packed | u64::from(self.owner.0)).to_be_bytes()
    }

    /// The fragment that `key` lies in.
    ///
    /// # Panics
    /// If `key` is too short to be a key.
    pub fn of(key: &[u8]) -> Self {
        let packed = u64::from_be_bytes(*key.first_chunk().expect("a key starts with its fragment"));
        let table = TableId { layout: LayoutId((packed >> 48) as u16), serial: (packed >> 16) as u32 };
        Self { table, owner: OwnerId(packed as u16) }
    }

    pub fn key(self, rest: &[u8]) -> Bytes {
        [&self.prefix(), rest].concat().into()
    }

    /// Every key in this fragment.
    pub fn span(self) -> Span {
        Span::prefix(&self.prefix())
    }
}

/// The keys from `start` up to but not including `end`, all in the fragment of `start`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
pub struct Span {
    #[cbor(n(0), with = "adapter")]
    pub start: Bytes,
    #[cbor(n(1), with = "adapter")]
    pub end: Bytes,
}

impl Span {
    /// Every key that starts with `prefix`. For a whole key, that is the key alone.
    pub fn prefix(prefix: &[u8]) -> Self {
        Self { start: Bytes::copy_from_slice(prefix), end: Self::after(prefix) }
    }

    /// The least bound above every key that starts with `prefix`.
    pub fn after(prefix: &[u8]) -> Bytes {
        let last = prefix.iter().rposition(|&byte| byte != u8::MAX).expect("no fragment's prefix is all ones");
        let mut bound = prefix[..=last].to_vec();
        bound[last] += 1;
        bound.into()
    }

    pub fn fragment(&self) -> Fragment {
        Fragment::of(&self.start)
    }

    pub fn is_empty(&self) -> bool {
        self.start >= self.end
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        &self.start[..] <= key && key < &self.end[..]
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.start < other.end && other.start < self.end
    }
}

/// What one read covered, whether or not rows exist there.
#[derive(Clone, Copy, Debug)]
pub enum Keys<'a> {
    One(&'a [u8]),
    /// From the first up to but not including the second.
    Span(&'a [u8], &'a [u8]),
}

impl Keys<'_> {
    pub fn fragment(self) -> Fragment {
        let (Self::One(start) | Self::Span(start, _)) = self;
        Fragment::of(start)
    }

    pub fn contains(self, key: &[u8]) -> bool {
        match self {
            Self::One(one) => one == key,
            Self::Span(start, end) => start <= key && key < end,
        }
    }

    pub fn is_within(self, span: &Span) -> bool {
        match self {
            Self::One(key) => span.contains(key),
            Self::Span(start, end) => &span.start[..] <= start && end <= &span.end[..],
        }
    }

    pub fn overlaps(self, span: &Span) -> bool {
        match self {
            Self::One(key) => span.contains(key),
            Self::Span(start, end) => start < &span.end[..] && &span.start[..] < end,
        }
    }
}
