//! Rows that lie end to end, so that a long scan can borrow them from the store without a copy or an allocation.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use crate::{Direction, Position, Span};

const SHARED_BYTES_MAX: usize = 32;
/// How far from its guess a search looks first.
const NEAR: usize = 4;

/// The newest version of each key in a span, deletions included, by rising key.
pub struct Pack {
    pub span: Span,
    bytes: Vec<u8>,
    entries: Vec<Entry>,
    /// What all its keys begin with, and the next eight bytes of each. A search is mostly trips to memory, and these save most.
    shared: ([u8; SHARED_BYTES_MAX], usize),
    heads: Vec<u64>,
    outer_heads: [u64; 2],
    /// Neighbours were often written together, and then share one.
    positions: Vec<Position>,
}

struct Entry {
    /// Where its key starts, where its value does, and where that ends.
    offsets: [u32; 3],
    position: u16,
    is_deletion: bool,
    version: u64,
}

#[derive(Clone, Copy)]
pub struct PackedRow<'a> {
    pub key: &'a [u8],
    pub value: &'a [u8],
    pub is_deletion: bool,
    pub version: u64,
    pub position: Position,
}

/// The first rows of a span in some direction, as a part of a pack. There may be none, although more follow.
pub struct PackedPage {
    pack: Arc<Pack>,
    places: Range<usize>,
    direction: Direction,
    /// The part of the span that has no other rows.
    pub covered: Span,
}

/// What a store may pack, if it has no pack where a scan begins.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Packing {
    Nothing,
    Span,
    /// The rows after the span too, for a statement that looks many short ranges up.
    Onward,
}

impl Pack {
    pub const ROWS_MAX: usize = 1024;
    const BYTES_MAX: usize = 128 << 10;
    /// To copy a larger row would cost more than a pack saves.
    const ROW_BYTES_MAX: usize = 16 << 10;

    pub fn new(span: Span) -> Self {
        Self {
            span,
            bytes: Vec::new(),
            entries: Vec::new(),
            shared: Default::default(),
            outer_heads: [0; 2],
            heads: Vec::new(),
            positions: Vec::new(),
        }
    }

    /// Adds the next row of its span. If there is no room for that, the span ends before it instead, and this returns false.
    pub fn push(&mut self, PackedRow { key, value, is_deletion, version, position }: PackedRow) -> bool {
        let (start, length) = (self.bytes.len(), key.len() + value.len());
        if self.entries.len() == Self::ROWS_MAX || start >= Self::BYTES_MAX || length > Self::ROW_BYTES_MAX {
            self.span.end = Bytes::copy_from_slice(key);
            return false;
        }
        if self.positions.last() != Some(&position) {
            self.positions.push(position);
        }
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(value);
        let offsets = [start, start + key.len(), start + length].map(|offset| offset as u32);
        self.entries.push(Entry { offsets, position: self.positions.len() as u16 - 1, is_deletion, version });
        true
    }

    /// Must follow the last row.
    pub fn finish(&mut self) {
        if let Some((first, last)) = self.entries.first().zip(self.entries.last()) {
            let (first, last, mut shared) = (self.key(first), self.key(last), [0; SHARED_BYTES_MAX]);
            let length = first.iter().zip(last).take(SHARED_BYTES_MAX).take_while(|(one, other)| one == other).count();
            shared[..length].copy_from_slice(&first[..length]);
            self.heads = Vec::from_iter(self.entries.iter().map(|entry| head(&self.key(entry)[length..])));
            (self.shared, self.outer_heads) = ((shared, length), [self.heads[0], self.heads[self.heads.len() - 1]]);
        }
        self.bytes.shrink_to_fit();
        self.entries.shrink_to_fit();
        self.positions.shrink_to_fit();
    }

    /// Roughly the memory that it takes.
    pub fn footprint(&self) -> usize {
        let bounds = 2 * self.span.start.len() + self.span.end.len();
        2 * size_of::<Self>()
            + bounds
            + self.bytes.len()
            + size_of_val(&self.entries[..])
            + size_of_val(&self.heads[..])
            + size_of_val(&self.positions[..])
    }

    pub fn get(&self, key: &[u8]) -> Option<PackedRow<'_>> {
        Some(self.row(self.entries.get(self.count_below(key))?)).filter(|row| row.key == key)
    }

    /// Up to `limit` versions of `span`, whose first end in `direction` must be in this pack.
    pub fn page(self: Arc<Self>, span: &Span, direction: Direction, limit: usize) -> PackedPage {
        let (start, end) = ((&self.span.start).max(&span.start), (&span.end).min(&self.span.end));
        let mut places = self.count_below(start)..self.count_below(end);
        let mut covered = Span { start: start.clone(), end: end.clone() };
        if places.len() >= limit && direction == Direction::Forward {
            places.end = places.start + limit;
            covered.end = [self.key(&self.entries[places.end - 1]), &[0]].concat().into();
        } else if places.len() >= limit {
            places.start = places.end - limit;
            covered.start = Bytes::copy_from_slice(self.key(&self.entries[places.start]));
        }
        PackedPage { pack: self, places, direction, covered }
    }

    fn count_below(&self, bound: &[u8]) -> usize {
        let (shared, [first, last], count) = (&self.shared.0[..self.shared.1], self.outer_heads, self.entries.len());
        let Some(wanted) = bound.strip_prefix(shared).map(head) else { return if bound < shared { 0 } else { count } };
        // Keys are often spread evenly.
        let share = (wanted.clamp(first, last) - first) as f64 / (last - first).max(1) as f64;
        let guess = count.min((share * count as f64) as usize);
        let (low, high) = (guess.saturating_sub(NEAR), count.min(guess + NEAR));
        let low = if low > 0 && self.heads[low - 1] < wanted { low } else { 0 };
        let high = if high < count && self.heads[high] > wanted { high } else { count };
        let heads = &self.heads[low..high];
        let ties = low + heads.partition_point(|&it| it < wanted)..low + heads.partition_point(|&it| it <= wanted);
        ties.start + self.entries[ties].partition_point(|entry| self.key(entry) < bound)
    }

    #[inline]
    fn key(&self, entry: &Entry) -> &[u8] {
        &self.bytes[entry.offsets[0] as usize..entry.offsets[1] as usize]
    }

    #[inline]
    fn row(&self, entry: &Entry) -> PackedRow<'_> {
        let Entry { offsets: [_, start, end], position, is_deletion, version } = *entry;
        let (value, position) = (&self.bytes[start as usize..end as usize], self.positions[usize::from(position)]);
        PackedRow { key: self.key(entry), value, is_deletion, version, position }
    }
}

/// Rises with `bytes`, though not strictly.
fn head(bytes: &[u8]) -> u64 {
    bytes.iter().zip((0..8).rev()).fold(0, |head, (&byte, place)| head | u64::from(byte) << (8 * place))
}

impl PackedPage {
    /// Without the deletions.
    #[inline]
    pub fn rows(&self) -> impl Iterator<Item = PackedRow<'_>> {
        let mut entries = self.pack.entries[self.places.clone()].iter().filter(|entry| !entry.is_deletion);
        let next = move || if self.direction == Direction::Forward { entries.next() } else { entries.next_back() };
        std::iter::from_fn(next).map(|entry| self.pack.row(entry))
    }

    pub fn row_count(&self) -> usize {
        self.pack.entries[self.places.clone()].iter().filter(|entry| !entry.is_deletion).count()
    }

    /// With the deletions, here and in the next.
    pub fn version_count(&self) -> usize {
        self.places.len()
    }

    pub fn newest(&self) -> Position {
        let entries = &self.pack.entries[self.places.clone()];
        let Some((first, last)) = entries.first().zip(entries.last()) else { return Position::MIN };
        let positions = &self.pack.positions[usize::from(first.position)..=usize::from(last.position)];
        positions.iter().copied().fold(Position::MIN, Position::max)
    }

    /// The memory that it keeps alive.
    pub fn footprint(&self) -> usize {
        self.pack.footprint()
    }

    /// What is still to be read of the `span` that it is from.
    pub fn rest_of(&self, span: &Span) -> Option<Span> {
        let (start, end) = match self.direction {
            Direction::Forward => (&self.covered.end, &span.end),
            Direction::Backward => (&span.start, &self.covered.start),
        };
        (start < end).then(|| Span { start: start.clone(), end: end.clone() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_agrees_with_the_order_of_the_keys() {
        let parts: [&[u8]; 5] = [b"", b"\0", b"\0\0\0\0\0\0\0\0", b"a", b"\xff"];
        let mut bounds = Vec::from_iter((0..625).map(|it| [1, 5, 25, 125].map(|unit| parts[it / unit % 5]).concat()));
        bounds.sort();
        bounds.dedup();
        for keys in [1, 2, 7, 40, 200].into_iter().flat_map(|count| bounds.chunks(count)) {
            let mut pack = Pack::new(Span::prefix(b"any"));
            for key in keys {
                pack.push(PackedRow { key, value: b"row", is_deletion: false, version: 1, position: Position::MIN });
            }
            pack.finish();
            for bound in &bounds {
                assert_eq!(pack.count_below(bound), keys.partition_point(|key| key < bound));
            }
        }
    }
}
