//! Moves a restored cluster's counters past what the old cluster drew after the restored position.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use bytes::Bytes;
use tidemark_base::{Fragment, LayoutId, OwnerId, Placement, Position, SiteId, TableId, encoding};

use super::{Stored, called};
use crate::catalog::{Sequence, unreadable};
use crate::error::Checked;

/// Is shown rows before the catalog is known, so it knows a counter by its key alone.
#[derive(Default)]
pub struct LaterDraws {
    restored: BTreeMap<Fragment, Option<Vec<u8>>>,
    /// When each run began, and its lowest and highest value.
    runs: BTreeMap<Run, (Position, [i64; 2])>,
    /// By each sequence's counters: the floors that it was given, and when.
    floors: BTreeMap<TableId, BTreeMap<Position, i64>>,
    /// The last of each sequence, by its counters.
    definitions: BTreeMap<TableId, (Position, Sequence)>,
}

/// Values that one counter had with no `setval` in between.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Run {
    counter: Fragment,
    epoch: u32,
    floor: Option<i64>,
    /// A site may draw for a moment more as if it had the earlier floor.
    side_of_floor: Option<Ordering>,
    /// Those beyond 2^53 are apart, since their `setval` may never have committed.
    is_far: bool,
}

impl LaterDraws {
    /// What it is shown later for a key replaces what it was shown before.
    pub fn see_restored(&mut self, key: &[u8], value: Option<&[u8]>) {
        if is_counter(key) {
            self.restored.insert(Fragment::of(key), value.map(Vec::from));
        }
    }

    /// In any order.
    pub fn see_later(&mut self, key: &[u8], position: Position, value: &Bytes) {
        if let Some(sequence) = Sequence::in_row(key, value) {
            self.floors.entry(sequence.counters).or_default().insert(position, sequence.floor.value);
            if self.definitions.get(&sequence.counters).is_none_or(|(known, _)| *known < position) {
                self.definitions.insert(sequence.counters, (position, sequence));
            }
        } else if is_counter(key)
            && let Ok(Stored { counter, epoch, skipped, near, .. }) = encoding::decode(value)
        {
            let counters = [counter, near.and_then(|it| it.0), skipped.map(|it| called(it.last))];
            for value in counters.into_iter().flatten().filter(|it| it.is_called).map(|it| it.value) {
                let is_far = value.unsigned_abs() >= 1 << f64::MANTISSA_DIGITS;
                let (counter, floor) = (Fragment::of(key), self.floor_at(Fragment::of(key).table, position));
                let run = Run { counter, epoch, floor, side_of_floor: floor.map(|it| value.cmp(&it)), is_far };
                let (began, [low, high]) = self.runs.entry(run).or_insert((position, [value; 2]));
                (*began, *low, *high) = (position.min(*began), value.min(*low), value.max(*high));
            }
        }
    }

    fn stored(&self, counter: Fragment) -> Checked<Stored> {
        let restored = self.restored.get(&counter).and_then(Option::as_deref).map(encoding::decode);
        Ok(restored.transpose().map_err(|_| unreadable())?.unwrap_or_default())
    }

    fn floor_at(&self, counters: TableId, position: Position) -> Option<i64> {
        Some(*self.floors.get(&counters)?.range(..=position).next_back()?.1)
    }

    /// Returns the counters that must replace the restored ones, in key order.
    pub fn pass(self, catalog: &mut BTreeMap<Bytes, Bytes>, placement: &Placement) -> Checked<BTreeMap<Bytes, Bytes>> {
        let mut moved = BTreeMap::new();
        for (key, value) in catalog {
            let Some(mut sequence) = Sequence::in_row(key, value) else { continue };
            // A counter may have gone on into blocks that were given out later. None ever changes hands.
            if let Some((_, later)) = self.definitions.get(&sequence.counters) {
                (sequence.blocks, sequence.reserves) = (later.blocks.clone(), later.reserves.clone());
                sequence.divided_through = later.divided_through;
            }
            // A retired site cannot tell the others of its counter again.
            for site in placement.owners().map(|owner| SiteId(owner.0)).filter(|&site| placement.is_retired(site)) {
                let stored = self.stored(Fragment { table: sequence.counters, owner: OwnerId(site.0) })?;
                if let Some(counter) = stored.counter_for(&sequence) {
                    sequence.restore_counter(site, counter);
                }
            }
            let mut furthest = BTreeMap::new();
            for (run, (began, values)) in self.runs.iter().filter(|(it, _)| it.counter.table == sequence.counters) {
                // It has got beyond the restored bounds by a leap, and has not drawn what lies in between.
                let is_outside = |value: &i64| !(sequence.min..=sequence.max).contains(value);
                if self.floor_at(sequence.counters, *began).as_ref().is_some_and(is_outside)
                    && values.iter().all(is_outside)
                {
                    continue;
                }
                for &value in values.iter().filter(|&&it| !sequence.is_past(it, sequence.divided_through)) {
                    let known = furthest.entry(run.counter).or_insert(value);
                    *known = if sequence.is_past(value, *known) { value } else { *known };
                }
            }
            for (fragment, value) in furthest {
                let (site, drawn) = (SiteId(fragment.owner.0), called(value.clamp(sequence.min, sequence.max)));
                let mut stored = self.stored(fragment)?;
                let counter = stored.counter_for(&sequence).or(sequence.restored_counter(site));
                if counter.is_some_and(|it| !sequence.is_behind(it, drawn)) {
                    continue;
                }
                if placement.has_site(site) {
                    stored.move_to(&sequence, Some(drawn));
                    moved.insert(fragment.key(&[0]), encoding::encode(&stored).into());
                } else {
                    // It joined later, and the next site to join gets its id and its blocks.
                    sequence.restore_counter(site, drawn);
                }
            }
            *value = sequence.into_row();
        }
        Ok(moved)
    }
}

fn is_counter(key: &[u8]) -> bool {
    let table = Fragment::of(key).table;
    key[Fragment::BYTES..] == [0] && table.layout == LayoutId::PRIVATE && table.is_index()
}
