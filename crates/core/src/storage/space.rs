//! Whether the disk has room for clients' writes, and for how much log.

use std::collections::BTreeSet;

use crate::{Tuning, WriteKind};

pub(crate) struct Space {
    reserve_bytes: u64,
    /// However short of room, this much log is kept, or a member that is only a moment behind would need a snapshot.
    log_bytes_min: u64,
    is_within_reserve: bool,
    /// The writes that have been refused and are being tried again. Only these show a quota: free space does not.
    refused: BTreeSet<WriteKind>,
    /// How long the log could be and still leave twice the reserve, at the last reading.
    log_space_bytes: u64,
}

impl Space {
    pub fn new(tuning: &Tuning) -> Self {
        Self {
            reserve_bytes: tuning.sizes.reserve_bytes,
            log_bytes_min: tuning.sizes.flush_bytes,
            is_within_reserve: false,
            refused: BTreeSet::new(),
            log_space_bytes: u64::MAX,
        }
    }

    pub fn note_free(&mut self, free_bytes: u64, log_bytes: u64) {
        // The margin keeps it from flapping as files come and go.
        let margin = if self.is_within_reserve { self.reserve_bytes / 4 } else { 0 };
        self.is_within_reserve = free_bytes < self.reserve_bytes.saturating_add(margin);
        self.log_space_bytes =
            free_bytes.saturating_add(log_bytes).saturating_sub(self.reserve_bytes.saturating_mul(2));
    }

    pub fn note_refused(&mut self, kind: WriteKind) {
        self.refused.insert(kind);
    }

    pub fn note_written(&mut self, kind: WriteKind) {
        self.refused.remove(&kind);
    }

    pub fn is_refusing(&self, kind: WriteKind) -> bool {
        self.refused.contains(&kind)
    }

    pub fn is_refusing_any(&self) -> bool {
        !self.refused.is_empty()
    }

    /// Whether clients' writes must be refused.
    pub fn is_full(&self) -> bool {
        self.is_within_reserve || self.is_refusing_any()
    }

    /// The most log that may be kept for other members. It gives way before clients' writes do.
    pub fn log_bytes_max(&self) -> u64 {
        #[cfg(debug_assertions)]
        if crate::Mistake::KeepLogRegardlessOfSpace.is_planted() {
            return u64::MAX;
        }
        if self.is_refusing_any() { self.log_bytes_min } else { self.log_space_bytes.max(self.log_bytes_min) }
    }
}
