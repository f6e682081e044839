//! Remembers ranges of keys whose rows have all been deleted, so that the head of a queue is found in one step.
//!
//! **In a gap, the newest version of each key is a deletion, at or before the gap's position.** A writer cuts its keys out of the gaps
//! *after* it has written them, and before any view has them. A reader announces a gap *before* it looks at its keys. So either the
//! reader sees the write, or the writer sees the gap.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use bytes::Bytes;
use parking_lot::RwLock;
use tidemark_base::{Direction, Position, Span};
use tidemark_core::{DeletedAt, DiskError, Store, Version};

/// Beyond these, all are forgotten. Those that still matter are soon found again.
const GAPS_MAX: usize = 256;

#[derive(Default)]
pub struct Gaps {
    /// Spares most reads and writes the lock.
    has_any: AtomicBool,
    all: RwLock<All>,
}

#[derive(Default)]
struct All {
    /// By their starts. No two overlap.
    gaps: BTreeMap<Bytes, Gap>,
    announced: u64,
}

#[derive(Clone)]
struct Gap {
    end: Bytes,
    state: State,
}

#[derive(Clone)]
enum State {
    /// With the number by which its reader knows it again.
    Announced(u64),
    /// With the first and the last key that has a deletion.
    Known(Position, [Bytes; 2]),
}

impl Gaps {
    /// See [`Store::gap`].
    pub fn at_end_of(&self, span: &Span, direction: Direction) -> Option<(Span, Position)> {
        if !self.has_any.load(SeqCst) {
            return None;
        }
        let all = self.all.read();
        let (start, gap) = match direction {
            Direction::Forward => all.around(&span.start)?,
            Direction::Backward => {
                all.gaps.range::<Bytes, _>(..&span.end).next_back().filter(|(_, gap)| span.end <= gap.end)?
            }
        };
        let State::Known(position, _) = gap.state else { return None };
        Some((Span { start: start.max(&span.start).clone(), end: (&gap.end).min(&span.end).clone() }, position))
    }

    /// See [`Store::look_for_gap`].
    pub fn look_for(&self, span: &Span, deleted_at: DeletedAt, store: &dyn Store) -> Result<(), DiskError> {
        let Some((span, number)) = self.announce(span) else { return Ok(()) };
        let (mut newest, mut first, mut last) = (Some(Position::MIN), None, Vec::new());
        let scanned = store.scan(&span, Position::MAX, Direction::Forward, &mut |key, version| {
            let deleted = match version.value {
                None => Some(version.position),
                Some(_) => deleted_at(key).filter(|&deleted| deleted > version.position),
            };
            first.get_or_insert_with(|| Bytes::copy_from_slice(key));
            key.clone_into(&mut last);
            newest = deleted.and(newest.max(deleted));
            if newest.is_some() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        let found = newest.zip(first.map(|first| [first, last.into()]));
        let mut all = self.all.write();
        if all.gaps.get(&span.start).is_some_and(|gap| matches!(gap.state, State::Announced(own) if own == number)) {
            all.gaps.remove(&span.start);
            found
                .filter(|_| scanned.is_ok())
                .into_iter()
                .for_each(|(position, keys)| all.add(span.clone(), position, keys));
        }
        scanned
    }

    /// Must follow each write of these versions, even one that has failed.
    pub fn note_written(&self, versions: &[(Bytes, Version)]) {
        if !self.has_any.load(SeqCst) {
            return;
        }
        let mut all = self.all.write();
        for (key, version) in versions {
            let Some((start, gap)) = all.around(key).map(|(start, gap)| (start.clone(), gap.clone())) else { continue };
            if version.value.is_none() && matches!(gap.state, State::Known(newest, _) if version.position <= newest) {
                continue;
            }
            all.gaps.remove(&start);
            // A part without deletions saves nothing.
            let State::Known(position, [first, last]) = gap.state else { continue };
            if first < key {
                let (end, state) = (Bytes::copy_from_slice(key), State::Known(position, [first.clone(), last.clone()]));
                all.gaps.insert(start, Gap { end, state });
            }
            let after = Bytes::from([key, &[0][..]].concat());
            if last > key && after < gap.end && all.gaps.len() < GAPS_MAX {
                all.gaps.insert(after, Gap { end: gap.end, state: State::Known(position, [first, last]) });
            }
        }
        self.has_any.store(!all.gaps.is_empty(), SeqCst);
    }

    /// The first part of `span` that is in no gap.
    fn announce(&self, span: &Span) -> Option<(Span, u64)> {
        let mut all = self.all.write();
        if all.gaps.len() >= GAPS_MAX {
            all.gaps.clear();
        }
        let start = Bytes::copy_from_slice(all.around(&span.start).map_or(&span.start, |(_, gap)| &gap.end));
        let next = all.gaps.range::<Bytes, _>(&start..).next().map_or(&span.end, |(next, _)| next.min(&span.end));
        let span = Some(Span { start, end: Bytes::copy_from_slice(next) }).filter(|span| !span.is_empty())?;
        all.announced += 1;
        let number = all.announced;
        all.gaps.insert(span.start.clone(), Gap { end: span.end.clone(), state: State::Announced(number) });
        self.has_any.store(true, SeqCst);
        Some((span, number))
    }
}

impl All {
    fn around(&self, key: &[u8]) -> Option<(&Bytes, &Gap)> {
        self.gaps.range::<[u8], _>((Unbounded, Included(key))).next_back().filter(|(_, gap)| key < &gap.end[..])
    }

    /// Joins it to the gaps that it touches.
    fn add(&mut self, Span { mut start, mut end }: Span, mut position: Position, [mut first, mut last]: [Bytes; 2]) {
        let before = self.gaps.range::<[u8], _>((Unbounded, Excluded(&start[..]))).next_back();
        if let Some((earlier, Gap { state: State::Known(other, [key, _]), .. })) =
            before.filter(|(_, gap)| gap.end == start)
        {
            (start, position, first) = (earlier.clone(), position.max(*other), key.clone());
        }
        if let Some(Gap { end: later, state: State::Known(other, [_, key]) }) = self.gaps.get(&end).cloned() {
            self.gaps.remove(&end);
            (end, position, last) = (later, position.max(other), key);
        }
        self.gaps.insert(start, Gap { end, state: State::Known(position, [first, last]) });
    }
}
