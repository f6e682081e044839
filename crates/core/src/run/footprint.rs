//! What a run has read and what it would write.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidemark_base::{Direction, Fragment, Mode, Operation, Position, Row, Span};

use super::rows::merge_by_key;
use crate::context::Context;
use crate::memory::range;
use crate::site::{Frontier, Limit};
use crate::stream::Write;

/// What one read covered, whether or not rows exist there.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Keys<'a> {
    One(&'a [u8]),
    /// From the first up to but not including the second.
    Span(&'a [u8], &'a [u8]),
}

impl Keys<'_> {
    pub fn fragment(self) -> Fragment {
        let (Self::One(start) | Self::Span(start, _)) = self;
        Fragment::of(start)
    }

    pub fn overlaps(self, span: &Span) -> bool {
        match self {
            Self::One(key) => span.contains(key),
            Self::Span(start, end) => start < &span.end[..] && &span.start[..] < end,
        }
    }
}

/// A list of reads, packed so that noting one does not allocate.
#[derive(Default)]
pub(crate) struct Reads {
    bytes: Vec<u8>,
    /// The lengths of each read's start and end. One key has no end.
    lengths: Vec<(u32, u32)>,
}

impl Reads {
    pub fn push(&mut self, keys: Keys) {
        let (start, end) = match keys {
            Keys::One(key) => (key, &[][..]),
            Keys::Span(start, end) => (start, end),
        };
        if self.lengths.is_empty() {
            self.bytes.reserve(256);
            self.lengths.reserve(16);
        }
        self.bytes.extend_from_slice(start);
        self.bytes.extend_from_slice(end);
        self.lengths.push((start.len() as u32, end.len() as u32));
    }

    /// The first of these reads that the read rule forbids at `at`.
    pub fn limit(&self, context: &Context, frontier: &Frontier, at: Position) -> Option<Limit> {
        self.iter().find_map(|keys| {
            let holding = context.holding(keys.fragment()).filter(|holding| holding.mode != Mode::Own)?;
            frontier.limit(context.placement(), holding, keys, at)
        })
    }

    pub fn fragments(&self) -> impl Iterator<Item = Fragment> {
        self.iter().map(Keys::fragment)
    }

    fn iter(&self) -> impl Iterator<Item = Keys<'_>> {
        let mut rest = &self.bytes[..];
        self.lengths.iter().map(move |&(start, end)| {
            let (read, after) = rest.split_at((start + end) as usize);
            rest = after;
            let (start, end) = read.split_at(start as usize);
            if end.is_empty() { Keys::One(start) } else { Keys::Span(start, end) }
        })
    }
}

/// Reads arranged to tell quickly whether a key is among them: disjoint spans, rising.
pub(crate) struct ReadIndex(Vec<(Vec<u8>, Vec<u8>)>);

impl ReadIndex {
    pub fn new(reads: &Reads) -> Self {
        let bounds = |keys| match keys {
            Keys::One(key) => (key.to_vec(), [key, &[0]].concat()),
            Keys::Span(start, end) => (start.to_vec(), end.to_vec()),
        };
        let mut spans: Vec<_> = reads.iter().map(bounds).collect();
        spans.sort();
        spans.dedup_by(|next, kept| {
            let touches = next.0 <= kept.1;
            if touches && next.1 > kept.1 {
                kept.1 = std::mem::take(&mut next.1);
            }
            touches
        });
        Self(spans)
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        self.0[..self.0.partition_point(|(start, _)| &start[..] <= key)].last().is_some_and(|(_, end)| key < &end[..])
    }
}

/// A transaction's writes, until it commits.
#[derive(Default)]
pub(crate) struct WriteSet {
    rows: BTreeMap<Bytes, Pending>,
    bytes: usize,
    /// The last key read and its `_version`. Most writes follow a read of their key, and need not repeat it.
    last_read: (Vec<u8>, Option<u64>),
}

struct Pending {
    /// The row's `_version` before this transaction, if it existed.
    before: Option<u64>,
    number: u64,
    value: Option<Bytes>,
}

impl WriteSet {
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Rising.
    pub fn keys(&self) -> impl Iterator<Item = &Bytes> {
        self.rows.keys()
    }

    pub fn into_writes(self) -> Vec<Write> {
        let write = |(key, Pending { before, number, value })| {
            let operation = match (before, &value) {
                (None, _) => Operation::Insert,
                (Some(_), Some(_)) => Operation::Update,
                (Some(_), None) => Operation::Delete,
            };
            Write { key, operation, number, value: value.unwrap_or_default() }
        };
        self.rows.into_iter().map(write).collect()
    }

    /// The row as this transaction has left it, if it has touched it.
    pub(super) fn get(&self, key: &[u8]) -> Option<Option<Row>> {
        self.rows.get(key).map(Pending::row)
    }

    pub(super) fn note_read(&mut self, key: &[u8], version: Option<u64>) {
        key.clone_into(&mut self.last_read.0);
        self.last_read.1 = version;
    }

    /// The row's `_version` before this transaction, if it is known without reading.
    pub(super) fn version_before(&self, key: &[u8]) -> Option<Option<u64>> {
        let written = self.rows.get(key).map(|pending| pending.before);
        written.or((self.last_read.0 == key).then_some(self.last_read.1))
    }

    pub(super) fn insert(&mut self, key: Bytes, before: Option<u64>, number: u64, value: Option<Bytes>) {
        let key_bytes = key.len();
        let size = |pending: &Pending| key_bytes + pending.value.as_ref().map_or(0, Bytes::len);
        // Deleting a row that nobody else ever saw changes nothing.
        let replaced = if before.is_none() && value.is_none() {
            self.rows.remove(&key)
        } else {
            let pending = Pending { before, number, value };
            self.bytes += size(&pending);
            self.rows.insert(key, pending)
        };
        self.bytes -= replaced.as_ref().map_or(0, size);
    }

    /// The first `limit` rows of `span`, given all its `committed` ones.
    pub(super) fn merge(
        &self,
        committed: Vec<(Bytes, Row)>,
        span: &Span,
        direction: Direction,
        limit: usize,
    ) -> Vec<(Bytes, Row)> {
        let own =
            range(&self.rows, &span.start, &span.end, direction).map(|(key, pending)| (key.clone(), pending.row()));
        let committed = committed.into_iter().map(|(key, row)| (key, Some(row)));
        let merged = merge_by_key(committed, own, direction, |_, own| own);
        merged.filter_map(|(key, row)| Some((key, row?))).take(limit).collect()
    }
}

impl Pending {
    fn row(&self) -> Option<Row> {
        Some(Row { value: self.value.clone()?, version: self.number, position: Position::MAX })
    }
}
