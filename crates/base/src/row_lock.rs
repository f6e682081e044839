//! What a transaction has locked, as its run tells the leader that is about to commit it.

use bytes::Bytes;
use minicbor::{Decode, Encode};

use crate::{Fragment, OwnerId, Position, TableId};

/// In PostgreSQL's order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
pub enum Strength {
    #[n(0)]
    KeyShare,
    #[n(1)]
    Share,
    #[n(2)]
    NoKeyUpdate,
    #[n(3)]
    Update,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LockKind {
    /// A `FOR UPDATE` or the like, which nothing records until it commits.
    Plain,
    /// One with `SKIP LOCKED` or `NOWAIT`. These keep each other out from the start, by rows that outlive a leader.
    Claim,
    /// A `LOCK TABLE` that excludes all locks on rows. So do these.
    Table,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RowLock {
    /// A row's key, or [that of a whole table](Self::key_of_table).
    pub key: Bytes,
    pub strength: Strength,
    pub kind: LockKind,
    /// The same in each run of its transaction.
    pub holder: u64,
    /// The position as of which its client was told that it had the lock. None if it is taken by the run that commits.
    pub since: Option<Position>,
}

impl Strength {
    pub fn excludes(self, other: Self) -> bool {
        self as u8 + other as u8 >= Self::Update as u8
    }
}

impl RowLock {
    const TABLE_BYTES: usize = Fragment::BYTES - size_of::<OwnerId>();

    /// What the keys of all its rows begin with.
    pub fn key_of_table(table: TableId) -> Bytes {
        Bytes::copy_from_slice(Self::table_of(&Fragment { table, owner: OwnerId(0) }.prefix()))
    }

    pub fn table_of(key: &[u8]) -> &[u8] {
        &key[..Self::TABLE_BYTES]
    }

    pub fn is_of_table(&self) -> bool {
        self.key.len() == Self::TABLE_BYTES
    }
}
