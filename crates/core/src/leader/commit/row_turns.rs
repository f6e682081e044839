//! Foresees when a row that blocks with [passes](super::windows) will write is busy, and when it is idle.
//!
//! A block can have its row only once its partners' marks have come, and those come one after another over most of a phase. So a count
//! of a row's passes says little: four blocks may all be waiting for far partners, while others could have had their turns.
//!
//! A wrong guess costs a block its window, or the row a turn, and never an answer.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use smallvec::SmallVec;
use tidemark_base::Moment;

use crate::LockerId;

pub(super) struct RowTurns {
    /// None is empty.
    rows: BTreeMap<Bytes, SmallVec<[(LockerId, Stage); 2]>>,
    /// From when a block's marks are due until it asks for its row, and from the row's grant until its COMMIT.
    approach: Mean,
    length: Mean,
}

#[derive(Clone, Copy)]
enum Stage {
    /// Its marks are due then.
    Approaching(Moment),
    InLine,
    /// It was given the row then.
    AtRow(Moment),
}

/// What one more block would meet at a row.
#[derive(Debug, PartialEq)]
pub(super) struct Prospect {
    /// How many blocks will have the row before it.
    pub ahead: usize,
    /// How long it is until its turn is over, and all those that it delays.
    pub ends_in: Duration,
}

/// Of recent times. No one of them moves it by much.
struct Mean {
    value: Duration,
    has_heard: bool,
}

impl RowTurns {
    pub fn new() -> Self {
        Self {
            rows: BTreeMap::new(),
            approach: Mean::new(Duration::from_millis(6)),
            length: Mean::new(Duration::from_millis(4)),
        }
    }

    /// For a block whose marks are due in `opens_in`. `None` if no other is to have the row.
    pub fn prospect(&self, now: Moment, row: &Bytes, opens_in: Duration) -> Option<Prospect> {
        let (ready_in, length) = (opens_in + self.approach.value, self.length.value);
        let turns = self.rows.get(row)?.iter().map(|&(_, stage)| match stage {
            Stage::Approaching(due) => ((due + self.approach.value).since(now), length),
            Stage::InLine => (Duration::ZERO, length),
            Stage::AtRow(since) => (Duration::ZERO, (since + length).since(now).max(length / 4)),
        });
        let mut turns: SmallVec<[_; 16]> = turns.collect();
        turns.sort_unstable();
        let (before, after) = turns.split_at(turns.partition_point(|&(from, _)| from <= ready_in));
        let free_in = before.iter().fold(Duration::ZERO, |end, &(from, length)| end.max(from) + length);
        let delay = |end, &(from, length): &(Duration, Duration)| if from < end { end + length } else { end };
        Some(Prospect { ahead: before.len(), ends_in: after.iter().fold(free_in.max(ready_in) + length, delay) })
    }

    /// `locker` has been given a pass, and its marks are `due` then.
    pub fn add(&mut self, locker: LockerId, rows: &[Bytes], due: Moment) {
        rows.iter().for_each(|key| self.rows.entry(key.clone()).or_default().push((locker, Stage::Approaching(due))));
    }

    pub fn note_asked(&mut self, now: Moment, locker: LockerId, rows: &[Bytes]) {
        if let Some(Stage::Approaching(due)) = self.enter(locker, rows, Stage::InLine) {
            self.approach.note(now.since(due));
        }
    }

    pub fn note_given(&mut self, now: Moment, locker: LockerId, rows: &[Bytes]) {
        self.enter(locker, rows, Stage::AtRow(now));
    }

    /// A block's COMMIT has come so long after it was given its rows.
    pub fn note_turn(&mut self, length: Duration) {
        self.length.note(length);
    }

    pub fn remove(&mut self, locker: LockerId, rows: &[Bytes]) {
        for key in rows {
            let Some(turns) = self.rows.get_mut(key) else { continue };
            turns.retain(|(other, _)| *other != locker);
            if turns.is_empty() {
                self.rows.remove(key);
            }
        }
    }

    /// The window has closed. A block that meets no other takes `block_time`.
    pub fn close(&mut self, block_time: Duration) {
        self.rows.clear();
        self.approach.age(block_time / 2);
        self.length.age(block_time / 2);
    }

    /// Returns the stage that it leaves.
    fn enter(&mut self, locker: LockerId, rows: &[Bytes], stage: Stage) -> Option<Stage> {
        let mut left = None;
        for key in rows {
            let turn = self.rows.get_mut(key).and_then(|turns| turns.iter_mut().find(|(other, _)| *other == locker));
            left = turn.map(|(_, old)| std::mem::replace(old, stage)).or(left);
        }
        left
    }
}

impl Mean {
    fn new(value: Duration) -> Self {
        Self { value, has_heard: false }
    }

    fn note(&mut self, time: Duration) {
        self.value = (self.value * 31 + time.min(2 * self.value + Duration::from_millis(1))) / 32;
        self.has_heard = true;
    }

    /// Where blocks seldom meet, there are too few times to follow a change. And a mean that is too high keeps out those that would correct it.
    fn age(&mut self, guess: Duration) {
        if !std::mem::take(&mut self.has_heard) {
            self.value = (self.value * 3 + guess) / 4;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_with_a_near_partner_fits_in_before_those_that_wait_for_a_far_one() {
        let (mut turns, rows, millis) = (RowTurns::new(), [Bytes::from_static(b"hot")], Duration::from_millis);
        (0..4).for_each(|locker| turns.add(LockerId(locker), &rows, Moment(0) + millis(50)));
        let prospect = |opens_in| turns.prospect(Moment(0), &rows[0], millis(opens_in)).unwrap();
        assert_eq!(prospect(10), Prospect { ahead: 0, ends_in: millis(10 + 6 + 4) });
        assert_eq!(prospect(48), Prospect { ahead: 0, ends_in: millis(48 + 6 + 5 * 4) }, "it delays all four");
        assert_eq!(prospect(55), Prospect { ahead: 4, ends_in: millis(50 + 6 + 5 * 4) });
        (0..4).for_each(|locker| turns.remove(LockerId(locker), &rows));
        assert_eq!(turns.prospect(Moment(0), &rows[0], millis(10)), None);
    }
}
