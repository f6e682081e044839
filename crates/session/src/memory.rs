//! One budget for what all connections hold, so that no number of clients can exhaust the node.
//!
//! Amounts are rounded down to whole grains. An ordinary transaction stays under one grain, so it never touches the
//! shared counter and is never refused because of what other clients hold.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use tidemark_value::{Result, SqlError, sqlstate};

const GRAIN_BYTES: usize = 16 << 10;

pub struct Memory {
    grains_max: usize,
    grains: AtomicUsize,
}

/// What one buffer holds. Dropping it gives all back.
pub struct Share {
    memory: Arc<Memory>,
    bytes: usize,
}

impl Memory {
    pub fn new(bytes_max: usize) -> Arc<Self> {
        Arc::new(Self { grains_max: bytes_max / GRAIN_BYTES, grains: AtomicUsize::new(0) })
    }

    pub fn share(self: &Arc<Self>) -> Share {
        Share { memory: self.clone(), bytes: 0 }
    }
}

impl Share {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Takes `bytes` more, or else nothing.
    pub fn grow(&mut self, bytes: usize) -> Result<()> {
        let before = self.bytes;
        self.set(before + bytes);
        let took_a_grain = self.bytes / GRAIN_BYTES > before / GRAIN_BYTES;
        if took_a_grain && self.memory.grains.load(Ordering::Relaxed) > self.memory.grains_max {
            self.set(before);
            return Err(SqlError::new(sqlstate::OUT_OF_MEMORY, "out of memory for clients' messages and answers")
                .with_hint("Retry later, or in smaller pieces."));
        }
        Ok(())
    }

    /// Holds `bytes` from now on, if that is no more than before or there is room.
    pub fn resize(&mut self, bytes: usize) -> Result<()> {
        self.shrink(self.bytes.saturating_sub(bytes));
        self.grow(bytes - self.bytes)
    }

    /// Whether [`Self::grow`] would succeed.
    pub fn check_room(&mut self, bytes: usize) -> Result<()> {
        self.grow(bytes).map(|()| self.shrink(bytes))
    }

    fn shrink(&mut self, bytes: usize) {
        self.set(self.bytes.saturating_sub(bytes));
    }

    /// Records what is held even beyond the budget: the answer to a commit cannot be refused.
    pub fn set(&mut self, bytes: usize) {
        let (before, after) = (self.bytes / GRAIN_BYTES, bytes / GRAIN_BYTES);
        if after > before {
            self.memory.grains.fetch_add(after - before, Ordering::Relaxed);
        } else if after < before {
            self.memory.grains.fetch_sub(before - after, Ordering::Relaxed);
        }
        self.bytes = bytes;
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.set(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_budget_refuses_large_shares_but_not_small_ones() {
        let memory = Memory::new(4 * GRAIN_BYTES);
        let (mut first, mut second) = (memory.share(), memory.share());
        first.grow(4 * GRAIN_BYTES).unwrap();
        second.grow(100).unwrap();
        assert_eq!(second.grow(GRAIN_BYTES).unwrap_err().code, "53200");
        assert_eq!(second.bytes(), 100);
        drop(first);
        second.grow(GRAIN_BYTES).unwrap();
    }
}
