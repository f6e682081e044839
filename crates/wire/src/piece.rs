//! The pieces in which a large update travels, ahead of the small record that commits it.
//!
//! The pieces of one update form a *stage*. They carry no position, since the update has none until it commits. Each
//! piece has rows of one fragment only, so it is passed on to a holder, or left out, without being unpacked.
//! `core/src/site/stages.rs` tells the life of a stage.

use std::sync::Arc;

use bytes::Bytes;
use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};
use tidemark_base::{Fragment, Operation, adapter, encoding};
use tidemark_consensus::Term;

/// `_version` and `seq` are bigints. A holder counts on from what it is told, and must not overflow.
pub const COUNT_MAX: u64 = i64::MAX as u64;

/// A row counts for this much beside its own bytes, so that a bound in bytes also bounds the work done for each row.
pub const ROW_WEIGHT: usize = 64;

/// Unique among one writer's stages, across failovers too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct StageId {
    #[n(0)]
    pub term: Term,
    #[n(1)]
    pub serial: u64,
}

#[derive(Clone, Debug, Encode, Decode)]
pub enum Piece {
    #[n(0)]
    Rows(#[n(0)] Block),
    /// Part of a value that is too long for one piece. The first row of the next block has the end of it.
    #[n(1)]
    ValuePart(#[n(0)] Fragment, #[cbor(n(1), with = "adapter")] Bytes),
}

/// What a commit record says of the pieces that it commits.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Manifest {
    #[n(0)]
    pub stage: StageId,
    #[n(1)]
    pub fragments: Vec<FragmentSummary>,
}

/// What must be known of a large update's rows in one fragment as soon as it commits, without going through them.
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub struct FragmentSummary {
    #[n(0)]
    pub fragment: Fragment,
    #[n(1)]
    pub row_count: u32,
    /// The highest `_version` among the deletions, or zero.
    #[n(2)]
    pub deleted: u64,
    /// Whether the feed has them in [`Operation::FEED_ORDER`]. Those of an earlier release are in key order. The writer says which,
    /// since copies that count an update before and after an upgrade must give its changes the same numbers.
    #[cbor(n(3), default)]
    pub is_fed_by_operation: bool,
}

/// One or more writes to one fragment, in key order, packed in one buffer.
///
/// Each is an encoded `RowHeader`, the key and the value. Only the buffer is encoded, and it is checked as it is
/// decoded, so a block is always well formed.
#[derive(Clone, Debug)]
pub struct Block {
    bytes: Bytes,
    starts: Arc<[u32]>,
    /// How many rows each operation has, in [`Operation::FEED_ORDER`].
    counts: [u32; 3],
}

/// A write, borrowed from wherever it is kept.
#[derive(Clone, Copy)]
pub struct RowRef<'a> {
    pub key: &'a [u8],
    pub operation: Operation,
    pub number: u64,
    pub value: &'a [u8],
}

#[derive(Encode, Decode)]
struct RowHeader {
    #[n(0)]
    key_bytes: u32,
    #[n(1)]
    value_bytes: u32,
    #[n(2)]
    operation: Operation,
    #[n(3)]
    number: u64,
}

/// Cuts writes into pieces.
pub struct Packer {
    piece_bytes: usize,
    pieces: Vec<Piece>,
    fragments: Vec<FragmentSummary>,
    /// Of the block that is being filled.
    bytes: Vec<u8>,
    starts: Vec<u32>,
    counts: [u32; 3],
}

impl StageId {
    /// For a single version that is too large for a reseed's chunk. A reseed sends one of those at a time.
    pub const RESEEDED_VERSION: Self = Self { term: Term(0), serial: 0 };
    /// The same for a change in the feed that a fill sends.
    pub const FILLED_CHANGE: Self = Self { term: Term(0), serial: 1 };
}

impl Piece {
    pub fn fragment(&self) -> Fragment {
        match self {
            Self::Rows(block) => block.fragment(),
            Self::ValuePart(fragment, _) => *fragment,
        }
    }

    pub fn bytes(&self) -> usize {
        let (Self::Rows(Block { bytes, .. }) | Self::ValuePart(_, bytes)) = self;
        32 + bytes.len()
    }

    /// Its size, with [`ROW_WEIGHT`] for each row.
    pub fn weight(&self) -> usize {
        match self {
            Self::Rows(block) => block.weight(),
            Self::ValuePart(_, part) => ROW_WEIGHT + part.len(),
        }
    }
}

impl Block {
    pub fn fragment(&self) -> Fragment {
        Fragment::of(self.row(0).key)
    }

    pub fn row_count(&self) -> usize {
        self.starts.len()
    }

    pub fn count_of(&self, operation: Operation) -> usize {
        self.counts[operation.place_in_feed()] as usize
    }

    pub fn weight(&self) -> usize {
        self.bytes.len() + ROW_WEIGHT * self.starts.len()
    }

    pub fn row(&self, index: usize) -> RowRef<'_> {
        self.row_at(self.starts[index])
    }

    pub fn last_key(&self) -> &[u8] {
        self.row(self.row_count() - 1).key
    }

    /// How many of its keys are below `bound`.
    pub fn count_below(&self, bound: &[u8]) -> usize {
        self.starts.partition_point(|&start| self.row_at(start).key < bound)
    }

    /// A key or value of this block, without copying it.
    pub fn share(&self, part: &[u8]) -> Bytes {
        self.bytes.slice_ref(part)
    }

    fn row_at(&self, start: u32) -> RowRef<'_> {
        parse_row(&self.bytes[start as usize..]).expect("a block is checked as it is made").0
    }
}

impl<C> Encode<C> for Block {
    fn encode<W: encode::Write>(&self, encoder: &mut Encoder<W>, _: &mut C) -> Result<(), encode::Error<W::Error>> {
        encoder.bytes(&self.bytes)?.ok()
    }
}

impl<C> Decode<'_, C> for Block {
    fn decode(decoder: &mut Decoder, _: &mut C) -> Result<Self, decode::Error> {
        Self::try_from(Bytes::copy_from_slice(decoder.bytes()?)).map_err(decode::Error::message)
    }
}

impl TryFrom<Bytes> for Block {
    type Error = &'static str;

    fn try_from(bytes: Bytes) -> Result<Self, Self::Error> {
        let (mut starts, mut rest, mut previous, mut counts) = (Vec::new(), &bytes[..], None, [0; 3]);
        while starts.is_empty() || !rest.is_empty() {
            starts.push(u32::try_from(bytes.len() - rest.len()).map_err(|_| "a block is too large")?);
            let (row, after) = parse_row(rest).ok_or("a block ends inside a row")?;
            if row.key.len() < Fragment::BYTES || row.number > COUNT_MAX {
                return Err("a block has an impossible row");
            }
            if previous.replace(row.key).is_some_and(|key| key >= row.key || Fragment::of(key) != Fragment::of(row.key))
            {
                return Err("a block's keys are out of order, or in several fragments");
            }
            counts[row.operation.place_in_feed()] += 1;
            rest = after;
        }
        Ok(Self { bytes, starts: starts.into(), counts })
    }
}

impl From<Block> for Bytes {
    fn from(block: Block) -> Self {
        block.bytes
    }
}

impl Packer {
    /// No piece will weigh much more than `piece_bytes`, unless a single key does.
    pub fn new(piece_bytes: usize) -> Self {
        Self {
            piece_bytes,
            pieces: Vec::new(),
            fragments: Vec::new(),
            bytes: Vec::new(),
            starts: Vec::new(),
            counts: [0; 3],
        }
    }

    /// Keys must be pushed in rising order.
    pub fn push(&mut self, RowRef { key, operation, number, mut value }: RowRef) {
        let fragment = Fragment::of(key);
        if self.fragments.last().is_none_or(|last| last.fragment != fragment) {
            self.close_block();
            self.fragments.push(FragmentSummary { fragment, row_count: 0, deleted: 0, is_fed_by_operation: true });
        }
        let summary = self.fragments.last_mut().expect("one was just added");
        summary.row_count += 1;
        if operation == Operation::Delete {
            summary.deleted = summary.deleted.max(number);
        }
        if self.bytes.len() + ROW_WEIGHT * (self.starts.len() + 1) + key.len() + value.len() > self.piece_bytes {
            self.close_block();
        }
        while value.len() > self.piece_bytes {
            let (part, rest) = value.split_at(self.piece_bytes);
            self.pieces.push(Piece::ValuePart(fragment, Bytes::copy_from_slice(part)));
            value = rest;
        }
        self.counts[operation.place_in_feed()] += 1;
        self.starts.push(self.bytes.len() as u32);
        let header = RowHeader { key_bytes: key.len() as u32, value_bytes: value.len() as u32, operation, number };
        encoding::append(&header, &mut self.bytes);
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(value);
    }

    pub fn finish(mut self) -> (Vec<Piece>, Vec<FragmentSummary>) {
        self.close_block();
        (self.pieces, self.fragments)
    }

    fn close_block(&mut self) {
        if !self.starts.is_empty() {
            let counts = std::mem::take(&mut self.counts);
            let block = Block { bytes: Bytes::copy_from_slice(&self.bytes), starts: self.starts[..].into(), counts };
            self.pieces.push(Piece::Rows(block));
            self.bytes.clear();
            self.starts.clear();
        }
    }
}

/// The row that `bytes` begin with, and what follows it.
fn parse_row(bytes: &[u8]) -> Option<(RowRef<'_>, &[u8])> {
    let (RowHeader { key_bytes, value_bytes, operation, number }, rest) = encoding::decode_first(bytes).ok()?;
    let (key, rest) = rest.split_at_checked(key_bytes as usize)?;
    let (value, rest) = rest.split_at_checked(value_bytes as usize)?;
    Some((RowRef { key, operation, number, value }, rest))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pack(rows: &[(Fragment, u8, usize)]) -> Vec<Piece> {
        let mut packer = Packer::new(300);
        for &(fragment, key, value_bytes) in rows {
            let (key, value) = (fragment.key(&[key]), vec![7; value_bytes]);
            packer.push(RowRef { key: &key, operation: Operation::Insert, number: 1, value: &value });
        }
        packer.finish().0
    }

    #[test]
    fn pieces_end_at_their_size_and_at_each_fragment_and_a_long_value_spans_several() {
        let [one, other] = [Fragment::SCHEMA, Fragment::DROPPED];
        let pieces = pack(&[(one, 1, 50), (one, 2, 50), (one, 3, 50), (other, 1, 0), (other, 2, 700), (other, 3, 0)]);
        let row_counts = pieces.iter().map(|piece| if let Piece::Rows(block) = piece { block.row_count() } else { 0 });
        assert_eq!(Vec::from_iter(row_counts), [2, 1, 1, 0, 0, 2]);
    }

    #[test]
    fn a_block_that_is_cut_short_or_out_of_order_is_refused() {
        let bytes = |key| match pack(&[(Fragment::SCHEMA, key, 5)]).remove(0) {
            Piece::Rows(block) => Bytes::from(block),
            Piece::ValuePart(..) => unreachable!("the value is short"),
        };
        let is_taken = |parts: &[Bytes]| Block::try_from(Bytes::from(parts.concat())).is_ok();
        assert!(is_taken(&[bytes(1), bytes(2)]) && !is_taken(&[bytes(2), bytes(1)]));
        assert!((0..bytes(1).len()).all(|length| !is_taken(&[bytes(1).slice(..length)])));
    }
}
