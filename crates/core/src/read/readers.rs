//! Keeps versions from being collected under a node's long readers.
//!
//! A short reader registers nothing: it only checks, when it is done, that its position is still kept.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use tidemark_base::{Fragment, Position, Stop};

use crate::Retention;

#[derive(Default)]
pub(crate) struct Readers {
    /// The horizon's tick, so that the usual check takes no lock.
    horizon: AtomicU64,
    purges: AtomicU64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The newest that the store may have been told of, without the open pins.
    retention: Retention,
    open: BTreeMap<Position, usize>,
    /// The copies whose rows have been removed, each with the last purge that did so, and whether they were being replaced.
    purged: BTreeMap<Fragment, (u64, bool)>,
}

/// Keeps the snapshot at one position until it is dropped.
pub(crate) struct Pin {
    readers: Arc<Readers>,
    position: Position,
}

impl Readers {
    /// Takes note of the site's new `retention` before the store can, and adds the open pins to it.
    pub fn retain(&self, retention: &mut Retention) {
        let mut state = self.lock();
        state.retention = retention.clone();
        self.horizon.store(retention.horizon.tick.0, Ordering::SeqCst);
        state.open.keys().for_each(|&position| retention.pin(position));
    }

    /// Whether no version that a read at `at` needs can have been collected so far.
    pub fn is_kept(&self, at: Position) -> bool {
        at.tick.0 > self.horizon.load(Ordering::SeqCst) || self.lock().is_kept(at)
    }

    /// How often the rows of some copies have been removed from this store, by changes of placement.
    pub fn purges(&self) -> u64 {
        self.purges.load(Ordering::SeqCst)
    }

    /// Takes note that these are about to be removed. No pin keeps them.
    pub fn note_purged(&self, fragments: Vec<Fragment>, is_replaced: impl Fn(Fragment) -> bool) {
        let (mut state, purge) = (self.lock(), self.purges() + 1);
        state.purged.extend(fragments.into_iter().map(|fragment| (fragment, (purge, is_replaced(fragment)))));
        self.purges.store(purge, Ordering::SeqCst);
    }

    /// What stops a reader whose view was made after so many `purges`, if `fragment` has been removed since.
    pub fn refusal_since(&self, purges: u64, fragment: Fragment) -> Option<Stop> {
        if self.purges() <= purges {
            return None;
        }
        let &(_, is_replaced) = self.lock().purged.get(&fragment).filter(|(purge, _)| *purge > purges)?;
        Some(if is_replaced { Stop::Withheld(fragment) } else { Stop::NotHeld(fragment) })
    }

    /// `None` if it is too late.
    pub fn pin(self: &Arc<Self>, position: Position) -> Option<Pin> {
        let mut state = self.lock();
        state.is_kept(position).then(|| {
            *state.open.entry(position).or_default() += 1;
            Pin { readers: self.clone(), position }
        })
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }
}

impl State {
    fn is_kept(&self, at: Position) -> bool {
        self.retention.readable_at_or_before(at) == Some(at) || self.open.contains_key(&at)
    }
}

impl Pin {
    pub fn is_of(&self, readers: &Arc<Readers>, position: Position) -> bool {
        self.position == position && Arc::ptr_eq(&self.readers, readers)
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        let mut state = self.readers.lock();
        let count = state.open.get_mut(&self.position).expect("an open pin is counted");
        *count -= 1;
        if *count == 0 {
            state.open.remove(&self.position);
        }
    }
}
