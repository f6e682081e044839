//! The memory for clients' messages, prepared statements, open transactions and unsent answers.
//!
//! A connection draws on one of three pools, by the rights that its role had when it logged in. So whatever readers or
//! terminals hold, such as answers that they never fetch, a writer's message still fits. No one role can fill its pool.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use tidemark_base::{MemoryPool, Reservation, SHARE_PER_FREE, Workload};
use tidemark_executor::Answer;
use tidemark_sql::Spool;
use tidemark_value::{Result, SqlError, sqlstate};

use crate::Login;

/// A buffer smaller than this is never refused.
pub const GRAIN_BYTES: usize = 16 << 10;
pub const ROW_BYTES_COUNTED_MAX: usize = 64 << 20;

pub struct ClientPools {
    /// Also for connections that have yet to log in.
    pub read: Arc<MemoryPool>,
    /// For roles that may write only through grants on single objects.
    confined: Arc<MemoryPool>,
    write: Arc<MemoryPool>,
    /// For the changes on their way to all consumers of slots, whatever their roles.
    pub consumers: Arc<MemoryPool>,
    /// How often one of those has had to wait for room.
    pub consumers_waits: AtomicU64,
}

/// A role that is alone in its pool can hold `role_bytes_max`.
pub fn client_pools(role_bytes_max: usize) -> ClientPools {
    let pool = || MemoryPool::strict(role_bytes_max + role_bytes_max / SHARE_PER_FREE, GRAIN_BYTES);
    ClientPools { read: pool(), confined: pool(), write: pool(), consumers: pool(), consumers_waits: AtomicU64::new(0) }
}

impl ClientPools {
    pub fn share_of(&self, login: &Login) -> Arc<MemoryPool> {
        let pool = match login.workload {
            Workload::Read => &self.read,
            Workload::Write if login.is_confined => &self.confined,
            Workload::Write => &self.write,
        };
        pool.share(login.identity.as_ref().map_or(u64::MAX, |identity| identity.serial.into()))
    }
}

/// What these answers hold while they are sent. Of those that are on the disk, that is one row at a time.
pub fn bytes_to_send(answers: &[Answer]) -> usize {
    let from_disk = answers.iter().map(|answer| bytes_from_disk(answer.spool.as_deref())).max();
    answers.iter().map(Answer::footprint).sum::<usize>() + from_disk.unwrap_or(0)
}

/// A row counts for no more than a pool that is half free can grant, so that any can be read.
pub fn bytes_from_disk(spool: Option<&Spool>) -> usize {
    spool.map_or(0, |spool| spool.widest_row().min(ROW_BYTES_COUNTED_MAX))
}

/// Changes to a reservation that fail with the error for the client.
pub trait Reserve {
    /// Holds `bytes` from now on, or else what it held before.
    fn resize(&mut self, bytes: usize) -> Result<()>;

    /// Holds `bytes` more.
    fn grow(&mut self, bytes: usize) -> Result<()>;

    /// Whether [`Self::grow`] would succeed.
    fn check_available(&mut self, bytes: usize) -> Result<()>;
}

impl Reserve for Reservation {
    fn resize(&mut self, bytes: usize) -> Result<()> {
        if self.try_resize(bytes) {
            return Ok(());
        }
        Err(SqlError::new(sqlstate::OUT_OF_MEMORY, "out of memory for clients' messages and answers")
            .with_hint("Retry later, or in smaller pieces."))
    }

    fn grow(&mut self, bytes: usize) -> Result<()> {
        self.resize(self.bytes() + bytes)
    }

    fn check_available(&mut self, bytes: usize) -> Result<()> {
        let before = self.bytes();
        self.grow(bytes).map(|()| self.force(before))
    }
}
