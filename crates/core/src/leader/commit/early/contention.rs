//! Tells which fragments are contended: those whose rows are often written again within a round trip or two.
//!
//! Row fences queue on such rows, so a contended fragment gets a standing fence that all its writers share. That makes
//! readers at its eager peers wait for rows that nobody is writing, so a quiet fragment must not have one.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxBuildHasher;
use tidemark_base::{Fragment, Moment};

/// Keys that share a slot only hide each other's collisions.
const SLOTS: usize = 4096;
/// Counts fall by a quarter this often.
const FADE: Duration = Duration::from_millis(500);
/// What one transaction adds to a count, so that fading need not round it away.
const ONE: u64 = 256;

pub(in crate::leader) struct Contention {
    round_trip: Duration,
    /// The hash of a key lately written, and when.
    recent: Vec<(u64, Moment)>,
    counts: BTreeMap<Fragment, Counts>,
    faded_at: Moment,
}

#[derive(Default)]
struct Counts {
    transactions: u64,
    collisions: u64,
}

impl Contention {
    pub fn new(round_trip: Duration) -> Self {
        Self { round_trip, recent: vec![(0, Moment(0)); SLOTS], counts: BTreeMap::new(), faded_at: Moment(0) }
    }

    /// Counts one transaction. A collision counts for all its fragments, since it must wait for them all together.
    ///
    /// Those that queue for a row come here one at a time, and the slower that queue is, the less they would seem to collide.
    pub fn note(&mut self, now: Moment, keys: &[Bytes], fragments: &[Fragment], has_queued: bool) {
        let mut collides = has_queued;
        for key in keys.iter().take(SLOTS / 64) {
            let hash = FxBuildHasher.hash_one(key);
            let (known, at) = std::mem::replace(&mut self.recent[hash as usize % SLOTS], (hash, now));
            collides |= known == hash && now.since(at) < self.round_trip;
        }
        for &fragment in fragments {
            let counts = self.counts.entry(fragment).or_default();
            counts.transactions += ONE;
            counts.collisions += ONE * u64::from(collides);
        }
    }

    /// A transaction's keys have changed between its runs, as when each takes the next number. Such writers contend
    /// although no two of them need the same row, and each wrong guess costs a round trip.
    pub fn note_wrong_guess(&mut self, fragments: &[Fragment]) {
        for &fragment in fragments {
            self.counts.entry(fragment).or_default().collisions += ONE;
        }
    }

    pub fn is_contended(&self, fragment: Fragment) -> bool {
        self.counts.get(&fragment).is_some_and(|it| it.collisions >= 2 * ONE && it.collisions * 25 >= it.transactions)
    }

    /// Well short of contended, so that a fragment does not go back and forth.
    pub fn is_quiet(&self, fragment: Fragment) -> bool {
        self.counts.get(&fragment).is_none_or(|it| it.collisions < ONE / 4 || it.collisions * 60 < it.transactions)
    }

    pub fn fade(&mut self, now: Moment) {
        if now.since(self.faded_at) >= FADE {
            self.faded_at = now;
            self.counts.retain(|_, counts| {
                (counts.transactions, counts.collisions) = (counts.transactions * 3 / 4, counts.collisions * 3 / 4);
                counts.transactions > 0
            });
        }
    }
}
