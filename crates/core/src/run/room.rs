//! The memory that all of a node's large runs share, from a run's start until what it wrote is in the store.
//!
//! A run that finds too little gives up what it has, and is tried again when the others have gone. The eldest of the
//! large ones is never turned away, so that one always finishes; other limits bound it. Amounts are rounded down to whole
//! grains, so an ordinary transaction never takes the lock, and never waits for a large one.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

const GRAINS: usize = 128;
/// Beside others that have no more than this together, a run may have all that it wants.
const CLEAR_GRAINS: usize = GRAINS / 4;
/// A run that has less does not count as the eldest, or one that is small and slow would keep that place from the rest.
const LARGE_GRAINS: usize = GRAINS / 8;

pub(crate) struct Room {
    grain_bytes: usize,
    /// The grains of each share, the eldest first.
    shares: Mutex<BTreeMap<u64, usize>>,
}

/// What one run has taken. Dropping it gives all back.
pub(crate) struct Share {
    room: Arc<Room>,
    number: u64,
    grains: usize,
}

impl Room {
    pub fn new(bytes: usize) -> Arc<Self> {
        Arc::new(Self { grain_bytes: bytes.div_ceil(GRAINS), shares: Mutex::default() })
    }

    /// Whether a run that was turned away should try again.
    pub fn is_clear(&self) -> bool {
        self.shares().values().sum::<usize>() <= CLEAR_GRAINS
    }

    /// Makes `share` at least as large as `bytes`, or else leaves it as it is and says so.
    pub fn take(self: &Arc<Self>, share: &mut Option<Box<Share>>, bytes: usize) -> bool {
        let (had, wanted) = (share.as_ref().map_or(0, |share| share.grains), bytes / self.grain_bytes);
        if wanted <= had {
            return true;
        }
        let mut shares = self.shares();
        let next = shares.last_key_value().map_or(0, |(last, _)| last + 1);
        let number = share.as_ref().map_or(next, |share| share.number);
        let others = shares.values().sum::<usize>() - had;
        let eldest = shares.iter().find(|&(_, &grains)| grains >= LARGE_GRAINS).map(|(&number, _)| number);
        let may_grow = others + wanted <= GRAINS || others <= CLEAR_GRAINS || eldest == Some(number);
        if may_grow {
            shares.insert(number, wanted);
            share.get_or_insert_with(|| Box::new(Share { room: self.clone(), number, grains: 0 })).grains = wanted;
        }
        may_grow
    }

    fn shares(&self) -> MutexGuard<'_, BTreeMap<u64, usize>> {
        self.shares.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.room.shares().remove(&self.number);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_room_turns_away_large_runs_but_neither_small_ones_nor_the_eldest() {
        let (room, mut slow, mut first, mut second) = (Room::new(1280), None, None, None);
        assert!(room.take(&mut slow, 20) && room.take(&mut first, 500) && room.take(&mut second, 700));
        assert!(!room.take(&mut second, 800) && !room.is_clear());
        assert!(room.take(&mut first, 5000));
        second = None;
        assert!(room.take(&mut second, 9) && !room.take(&mut second, 10));
        drop(first);
        assert!(room.is_clear() && room.take(&mut second, 5000));
    }
}
