//! Everything that a node decides about its own disks. Its driver only performs the I/O, so the simulator tests all of it.
//!
//! The log and the store fail separately, and each is repaired from the other where it can be:
//!
//! | fault | what the node does |
//! | --- | --- |
//! | The store is damaged. | It stops serving, sets the store aside and starts an empty one. It keeps its log, so it goes on voting and acknowledging entries. It rebuilds the store from any member's snapshot, and from its own log after that. |
//! | Its site outvotes its rows. | The same, but it replays none of the entries that it had applied, and trims them away. |
//! | An old entry of the log is damaged. | It flushes the store and trims the log past that entry. A member that needed the entry takes a snapshot. |
//! | The log cannot be read at a start. | It has forgotten what it promised, so everything is set aside, and the restart rule decides when it may vote. |
//! | The disk is nearly full. | It keeps less log for members that are behind. Within the reserve, it hands over and refuses writes. |
//! | The log or the store hangs. | It hands over, and then refuses writes. |
//! | The store is far slower than another member's. | It hands over to one whose store is not. |
//!
//! A node that has lost only its store cannot cause a silent loss. Its log still wins elections against any log that
//! lacks an entry, and a leader runs nothing until its store has every entry. So if no sound store reaches the start of
//! that log, the site waits, with the damaged stores kept.

mod flushes;
mod slowness;
mod snapshots;
mod space;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use tidemark_base::Moment;

use self::flushes::Flushes;
use self::slowness::Slowness;
use self::snapshots::Snapshots;
pub use self::snapshots::{SnapshotEvent, SnapshotId, SnapshotPoint};
use self::space::Space;
use crate::{EntryId, LogIndex, Part, Replacement, Tuning};

pub(crate) struct Storage {
    pub space: Space,
    pub flushes: Flushes,
    pub snapshots: Snapshots,
    pub stall: Stall,
    pub slowness: Slowness,
    pub store: StoreState,
    /// What the disk keeps of data that was damaged.
    pub set_aside: BTreeSet<Part>,
    /// When a store was last found damaged, and once it is known, an entry past all whose rows were in that store.
    pub damaged: Option<(Moment, Option<LogIndex>)>,
    /// The last entry that it had applied when its site outvoted its rows. The fault may be in its own copy of any entry
    /// up to there, so the next store must get past that from another member's snapshot.
    pub outvoted_at: EntryId,
    /// Whether an open batch may carry outcomes that have not been given out.
    pub has_unreleased: bool,
    pub damage_found: u64,
    /// The entry from which the continuous backup needs the log.
    pub backup_needs: Option<LogIndex>,
    /// A rebuilt store is whole once it has applied this entry. It then holds all that the damaged one did.
    whole_from: LogIndex,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum StoreState {
    InUse,
    /// It is set aside as soon as the log has synced all that it holds, so that the log alone speaks for this node.
    Damaged,
    /// The driver has been told to replace it, and has yet to answer.
    Replacing(Replacement),
}

/// Measures for how long the store has been writing one batch that another member has finished.
#[derive(Default)]
pub(crate) struct Stall {
    pub length: Duration,
    next_sample: Moment,
    /// The batches with long values that may not have been flushed yet, and how much of `length` is put down to each.
    excuses: VecDeque<(LogIndex, Duration)>,
}

impl Storage {
    /// `saved` is the entry from which a restart would replay the log.
    pub fn new(tuning: &Tuning, saved: LogIndex) -> Self {
        Self {
            space: Space::new(tuning),
            flushes: Flushes::new(saved),
            snapshots: Snapshots::new(tuning),
            stall: Stall::default(),
            slowness: Slowness::default(),
            store: StoreState::InUse,
            set_aside: BTreeSet::new(),
            damaged: None,
            outvoted_at: EntryId::default(),
            has_unreleased: false,
            damage_found: 0,
            backup_needs: None,
            whole_from: LogIndex(0),
        }
    }

    /// Whether a store that has `applied` this much is sound, and is no older than any that this node has served from.
    pub fn is_whole(&self, applied: LogIndex) -> bool {
        let is_damaged = matches!(self.store, StoreState::Damaged | StoreState::Replacing(Replacement::Empty));
        !is_damaged && applied >= self.whole_from
    }

    pub fn require_for_whole(&mut self, entry: LogIndex) {
        self.whole_from = self.whole_from.max(entry);
    }
}

impl Stall {
    /// On a busy machine, healthy members differ by seconds over a long value. It is written back and flushed after its own batch
    /// has been written, so any batch until then may be the one that waits for it.
    pub fn allow_for(&mut self, long_value_bytes: usize, batch: LogIndex) {
        const BYTES_PER_MILLISECOND: usize = 16 << 10;
        let time = Duration::from_millis((long_value_bytes / BYTES_PER_MILLISECOND) as u64);
        self.excuses.extend((!time.is_zero()).then_some((batch, time)));
    }

    /// Excuses end only between two batches, since a flush may be reported before the batch that has waited for it.
    pub fn note_stored(&mut self, flushed: LogIndex) {
        self.length = Duration::ZERO;
        self.excuses.retain(|&(batch, _)| batch > flushed);
    }

    pub fn unexcused(&self) -> Duration {
        const EXCUSE_MAX: Duration = Duration::from_secs(4);
        self.length.saturating_sub(EXCUSE_MAX.min(self.excuses.iter().map(|(_, time)| time).sum()))
    }

    /// Whether a flush through `saved` would end a long excuse. Without one, a quiet site would keep that for ever.
    pub fn wants_flush(&self, flushed: LogIndex, saved: LogIndex) -> bool {
        let ended = self.excuses.iter().filter(|&&(batch, _)| flushed < batch && batch <= saved);
        ended.map(|(_, time)| time).sum::<Duration>() >= Duration::from_millis(500)
    }

    /// Counts in steps of `interval`, so that time in which the whole process was paused is not blamed on the store.
    /// Returns whether it has counted one.
    pub fn sample(&mut self, now: Moment, interval: Duration, is_behind: impl FnOnce() -> bool) -> bool {
        if now < self.next_sample {
            return false;
        }
        self.next_sample = now + interval;
        let is_behind = is_behind();
        self.length += interval * u32::from(is_behind);
        is_behind
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_is_excused_for_a_long_value_until_that_has_been_flushed() {
        let mut stall = Stall::default();
        let mut stall_at = |batch, flushed, long_value_bytes| {
            stall.note_stored(LogIndex(flushed));
            stall.allow_for(long_value_bytes, LogIndex(batch));
            stall.length = Duration::from_secs(5);
            stall.unexcused().as_secs()
        };
        assert_eq!([stall_at(1, 0, 0), stall_at(2, 0, 30 << 20), stall_at(3, 0, 0), stall_at(4, 1, 0)], [5, 3, 3, 3]);
        assert_eq!([stall_at(5, 1, 15 << 20), stall_at(6, 2, 0), stall_at(7, 5, 0)], [2, 4, 5]);
        assert_eq!(stall_at(8, 5, 1 << 30), 1);
    }

    #[test]
    fn a_flush_is_wanted_only_if_it_would_end_a_long_excuse() {
        let mut stall = Stall::default();
        stall.allow_for(1 << 20, LogIndex(1));
        stall.allow_for(30 << 20, LogIndex(2));
        let wants = |flushed, saved| stall.wants_flush(LogIndex(flushed), LogIndex(saved));
        assert_eq!([wants(0, 1), wants(0, 2), wants(2, 3)], [false, true, false]);
    }
}
