//! Lets a follower's writes of entries that are committed already share a sync.
//!
//! A majority has synced those, and nothing waits for this disk. The node applies them at once, and acknowledges them only
//! when they are synced. So to everything else this is a disk that takes a little longer.

use tidemark_base::Moment;

use crate::{Consensus, LogWrite};

/// In halves of a heartbeat: when the writes are made if the node is awake, and when it wakes for that. A heartbeat comes in between.
pub(crate) const WAITS: [u32; 2] = [2, 5];
/// A member that is catching up fills these at once, and so is not slowed.
pub(crate) const ENTRIES_MAX: usize = 32;
const BYTES_MAX: usize = 64 << 10;

/// The writes that have been given out, and that the caller need not have begun.
pub(crate) struct LazyWrites {
    since: Moment,
    entries: usize,
    bytes: usize,
}

impl Consensus {
    /// Whether the writes that the caller has not begun can wait until after the next [`Self::drain`].
    pub fn can_writes_wait(&self) -> bool {
        self.lazy_writes.is_some()
    }

    pub(crate) fn note_write(&mut self, write: &LogWrite) {
        let lazy = self.lazy_writes.get_or_insert(LazyWrites { since: self.now, entries: 0, bytes: 0 });
        lazy.entries += write.entries.len();
        lazy.bytes += write.entries.iter().map(|entry| entry.data.len()).sum::<usize>();
        let has_only_entries = write.reset.is_none() && write.trim.is_none() && write.hard_state.is_none();
        if !has_only_entries || lazy.entries >= ENTRIES_MAX || lazy.bytes >= BYTES_MAX || self.must_write_state() {
            self.lazy_writes = None;
        }
    }

    /// Ends the wait when its time is up, or if a commit, an election, an admission or a stop could need this log.
    pub(crate) fn review_lazy_writes(&mut self) {
        let is_following = self.leader().is_some() && !self.is_leader() && self.is_voter() && !self.is_leaving;
        let can_wait = is_following && self.first_uncommitted().is_none() && self.stop.is_none();
        self.lazy_writes.take_if(|lazy| !can_wait || self.now >= lazy.since + self.config.heartbeat / 2 * WAITS[0]);
    }

    pub(crate) fn lazy_writes_due_at(&self) -> Moment {
        self.lazy_writes.as_ref().map_or(Moment::MAX, |lazy| lazy.since + self.config.heartbeat / 2 * WAITS[1])
    }
}
