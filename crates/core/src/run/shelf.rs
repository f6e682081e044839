//! Index entries that an open block has written, packed while it waits for its next statement.
//!
//! In a tree an entry takes several times its own bytes, and a block of the promised size may have a million. A **shelf** is a
//! sorted batch of them in one buffer. It never changes, except that an entry can be taken out when it is written again.

use std::ops::Range;

use bytes::Bytes;
use tidemark_base::{Direction, Span, encoding};

/// A write that has yet to commit, without its key.
#[derive(Clone, Default)]
pub(super) struct Pending {
    /// The row's `_version` before this transaction, if it existed.
    pub before: Option<u64>,
    pub number: u64,
    pub value: Option<Bytes>,
    /// How the row spelt its key before this transaction, if it no longer does. An index's entry has none.
    pub former_spelling: Option<Box<Bytes>>,
    /// What the feed is to call it if it is an update, and no plain one.
    pub update: Option<tidemark_base::Operation>,
}

/// What stands before an entry's value: its `before`, its `number`, and whether it has a value.
type Head = (Option<u64>, u64, bool);

pub(super) struct Shelf {
    bytes: Vec<u8>,
    /// By rising key.
    entries: Vec<Entry>,
    taken: usize,
}

/// Its key, its head and its value follow one another from `start` to the start of the next entry.
#[derive(Clone, Copy)]
struct Entry {
    start: u32,
    key_bytes: u16,
    head_bytes: u8,
    is_taken: bool,
}

impl Shelf {
    /// The keys must rise.
    pub fn of(writes: impl Iterator<Item = (Bytes, Pending)>) -> Self {
        let (mut bytes, mut entries) = (Vec::new(), Vec::new());
        for (key, Pending { before, number, value, .. }) in writes {
            let head = encoding::encode(&(before, number, value.is_some()));
            entries.push(Entry {
                start: u32::try_from(bytes.len()).expect("a transaction's bytes are limited"),
                key_bytes: u16::try_from(key.len()).expect("an index entry's bytes are limited"),
                head_bytes: u8::try_from(head.len()).expect("it has two numbers"),
                is_taken: false,
            });
            [&key[..], &head, value.as_deref().unwrap_or_default()].iter().for_each(|it| bytes.extend_from_slice(it));
        }
        bytes.shrink_to_fit();
        entries.shrink_to_fit();
        Self { bytes, entries, taken: 0 }
    }

    pub fn len(&self) -> usize {
        self.entries.len() - self.taken
    }

    pub fn memory(&self) -> usize {
        self.bytes.len() + size_of_val(&self.entries[..])
    }

    pub fn is_mostly_taken(&self) -> bool {
        self.taken > self.len()
    }

    pub fn get(&self, key: &[u8]) -> Option<Pending> {
        self.find(key).map(|at| self.pending(at))
    }

    pub fn take(&mut self, key: &[u8]) -> Option<Pending> {
        let at = self.find(key)?;
        (self.entries[at].is_taken, self.taken) = (true, self.taken + 1);
        Some(self.pending(at))
    }

    pub fn within(&self, span: &Span, direction: Direction) -> impl Iterator<Item = (Bytes, Pending)> + use<'_> {
        self.writes(self.place_of(&span.start)..self.place_of(&span.end), direction)
    }

    pub fn all(&self) -> impl Iterator<Item = (Bytes, Pending)> {
        self.writes(0..self.entries.len(), Direction::Forward)
    }

    fn writes(&self, mut places: Range<usize>, direction: Direction) -> impl Iterator<Item = (Bytes, Pending)> {
        std::iter::from_fn(move || if direction == Direction::Forward { places.next() } else { places.next_back() })
            .filter(|&at| !self.entries[at].is_taken)
            .map(|at| (Bytes::copy_from_slice(self.key(&self.entries[at])), self.pending(at)))
    }

    fn find(&self, key: &[u8]) -> Option<usize> {
        let at = self.place_of(key);
        self.entries.get(at).filter(|entry| !entry.is_taken && self.key(entry) == key).map(|_| at)
    }

    /// That of the first entry that is not below `key`.
    fn place_of(&self, key: &[u8]) -> usize {
        self.entries.partition_point(|entry| self.key(entry) < key)
    }

    fn key(&self, entry: &Entry) -> &[u8] {
        &self.bytes[entry.start as usize..][..entry.key_bytes.into()]
    }

    fn pending(&self, at: usize) -> Pending {
        let Entry { start, key_bytes, head_bytes, .. } = self.entries[at];
        let end = self.entries.get(at + 1).map_or(self.bytes.len(), |next| next.start as usize);
        let (head, value) = self.bytes[start as usize + usize::from(key_bytes)..end].split_at(head_bytes.into());
        let (before, number, has_value): Head = encoding::decode(head).expect("it was encoded here");
        Pending { before, number, value: has_value.then(|| Bytes::copy_from_slice(value)), ..Pending::default() }
    }
}
