//! The memory for clients' messages, prepared statements, open transactions and unsent answers.
//!
//! A connection draws on one of two pools, by the rights that its role had when it logged in. So whatever readers hold,
//! such as answers that they never fetch, a writer's message still fits.

use std::sync::Arc;

use tidemark_base::{MemoryPool, PerWorkload, Reservation};
use tidemark_value::{Result, SqlError, sqlstate};

/// A buffer smaller than this is never refused.
const GRAIN_BYTES: usize = 16 << 10;

pub fn client_pools(bytes_each: usize) -> PerWorkload<Arc<MemoryPool>> {
    PerWorkload { read: bytes_each, write: bytes_each }.map(|bytes| MemoryPool::strict(bytes, GRAIN_BYTES))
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
