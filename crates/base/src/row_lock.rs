//! What a transaction has locked, as its run tells the leader that is about to commit it.

use bytes::Bytes;
use minicbor::{Decode, Encode};

use crate::{Fragment, OwnerId, Position, TableId, adapter};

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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum LockKind {
    /// A `FOR UPDATE` or the like, which nothing records until it commits.
    #[n(0)]
    Plain,
    /// One with `SKIP LOCKED` or `NOWAIT`. These keep each other out from the start, by rows that outlive a leader.
    #[n(1)]
    Claim,
    /// A `LOCK TABLE` that excludes all locks on rows. So do these.
    #[n(2)]
    Table,
    /// A claim that another site keeps, as its client's own site is told of it. No row here stands for it.
    #[n(3)]
    ForwardedClaim,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct RowLock {
    /// A row's key, or [that of a whole table](Self::key_of_table).
    #[cbor(n(0), with = "adapter")]
    pub key: Bytes,
    #[n(1)]
    pub strength: Strength,
    #[n(2)]
    pub kind: LockKind,
    /// The same in each run of its transaction.
    #[n(3)]
    pub holder: u64,
    /// The position as of which its client was told that it had the lock. None if it is taken by the run that commits.
    #[n(4)]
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

    /// As its client's site must know it, if its transaction commits at another.
    pub fn forwarded(&self) -> Self {
        Self { kind: if self.kind == LockKind::Claim { LockKind::ForwardedClaim } else { self.kind }, ..self.clone() }
    }

    pub fn is_of_table(&self) -> bool {
        self.key.len() == Self::TABLE_BYTES
    }
}
