//! What came of a run at the leader. A large run's writes and answer are cut into pieces.
//!
//! That is done on the run's own thread, with everything else that takes time in proportion to the number of rows. The
//! leader's thread then handles only pieces.

use std::collections::BTreeSet;

use bytes::Bytes;
use tidemark_base::{Fragment, LayoutId, OwnerId, Position, Span, Stop, Verdict};
use tidemark_wire::piece::{FragmentSummary, Packer, Piece, ROW_WEIGHT, RowRef};
use tidemark_wire::schema::ChangeNumber;

use super::{Memo, Numbering, Reads, SummaryChanges, WriteSet};
use crate::Tuning;
use crate::context::Context;
use crate::site::{Frontier, Limit};

/// Writes to the schema stay in the commit record, since every node keeps them in memory from the commit on.
const SCHEMA_BYTES_MAX: usize = 16 << 20;
/// A run's ranges go to its holders in one message. With long keys in many tables, they could be twice the size of its writes.
const RANGES_BYTES_MAX: usize = 1 << 20;

/// All that came of a run at the leader.
pub(crate) struct Ran {
    pub result: Result<Verdict, Stop>,
    pub writes: WriteSet,
    /// The first few keys that it wrote, if its program did not ask to commit and `writes` is therefore empty.
    pub discarded: Vec<Bytes>,
    /// The fragments to which such a run would have added rows, or may once it writes what it has selected `FOR UPDATE`.
    pub discarded_additions: Vec<Fragment>,
    /// The writes that have been taken out of `writes`, and the start of the answer, if they are too large for one entry.
    pub packed: Option<Box<Packed>>,
    /// Rising, and at most one in each fragment: the least span that has all its packed writes, or all of one that it holds.
    /// If the least spans would be too long to send, each is all of its fragment.
    pub ranges: Vec<Span>,
    pub schema_change: Option<ChangesSchema>,
    /// Set if it has found its request id used.
    pub repeats: Option<FirstTry>,
    pub lookout: Lookout,
    /// They are [written with it](super::receipts), by rising key.
    pub receipts: Vec<tidemark_wire::stream::Write>,
    pub summary_changes: SummaryChanges,
    pub numbering: Numbering,
    /// Where it has deleted rows, whether or not its program asked to commit.
    pub deleted_from: Vec<Fragment>,
    pub reads: Reads,
    pub memo: Option<Memo>,
    pub newest_seen: Position,
    /// A copy that was read but was not complete. If there is one, the rest is only a guess.
    pub limit: Option<Limit>,
    /// Whether it ran at a position, and read the catalog behind a fence there.
    pub has_met_catalog_fence: bool,
    pub spent: u64,
}

/// The transaction that has used a request id. An heir may find several, and this then stands for them all.
pub(crate) struct FirstTry {
    pub position: Position,
    /// The layouts and owners that it wrote, if its record says.
    pub parts: Option<BTreeSet<(LayoutId, OwnerId)>>,
    /// Whether it ran here. One that was inherited or restored has outlived its site already.
    pub is_own: bool,
}

/// What a run under a request id has seen of [the tries at other sites](super::repeats).
#[derive(Default)]
pub(crate) struct Lookout {
    /// Of the id, if the run has one. It is the same at every site, and in every release.
    pub hash: Option<u64>,
    /// Each of the id's keys with each group that the run writes, and the positions of the uses that were found there.
    pub seen: Vec<(Bytes, OwnerId, Vec<Position>)>,
    /// How many it has found anywhere.
    pub uses: usize,
}

/// A run that can commit only if a majority of the sites agree.
#[derive(Clone, Copy)]
pub(crate) struct ChangesSchema {
    /// The last change that the site had adopted when the run began.
    pub ran_under: ChangeNumber,
    /// See [`tidemark_base::SchemaBarrier::AllSites`].
    pub needs_all_sites: bool,
    /// Whether every site must fence what it writes to the catalog. See [`tidemark_base::Access::fence_catalog_writes`].
    pub is_fenced: bool,
}

pub(crate) struct Packed {
    pub pieces: Vec<Piece>,
    /// All of the answer but its end, which stays in the run's verdict.
    pub answer_parts: Vec<Bytes>,
    pub fragments: Vec<FragmentSummary>,
}

impl Ran {
    /// See [`Verdict::locks`].
    pub fn locks(&self) -> &[tidemark_base::RowLock] {
        self.result.as_ref().map_or(&[], |verdict| &verdict.locks)
    }

    /// Applies the read rule to a run at `at`.
    pub fn check_reads(&mut self, context: &Context, frontier: &Frontier, at: Position) {
        self.limit = self.reads.limit(context, frontier, at);
        self.has_met_catalog_fence = self.reads.catalog_limit(frontier, at).is_some();
    }

    /// Those of its writes and its answer.
    pub fn bytes(&self) -> usize {
        self.writes.bytes() + self.result.as_ref().map_or(0, |verdict| verdict.answer.len())
    }

    /// Whether it is too large to commit in one log entry.
    pub fn needs_packing(&self, tuning: &Tuning) -> bool {
        self.entry_bytes() > tuning.sizes.piece_bytes
    }

    /// About how much of a log entry it would take, unless it has been packed.
    pub fn entry_bytes(&self) -> usize {
        self.bytes() + ROW_WEIGHT * self.writes.len()
    }

    pub fn ranges(&self) -> &[Span] {
        &self.ranges
    }

    pub fn fragments_written(&self) -> impl Iterator<Item = Fragment> {
        self.writes.fragments().chain(self.ranges.iter().map(Span::fragment))
    }

    /// Each key of the catalog that it writes, rising.
    pub fn catalog_keys(&self) -> impl Iterator<Item = Span> {
        self.writes.keys().take_while(|key| Fragment::of(key).is_catalog()).map(|key| Span::prefix(key))
    }

    /// Disjoint spans, rising, that have all the rows that it writes or holds.
    pub fn spans_held(&self) -> Vec<Span> {
        let is_apart = |key: &&Bytes| !Fragment::of(key).is_schema() && !self.ranges.iter().any(|it| it.contains(key));
        let mut spans: Vec<_> = self.writes.keys().filter(is_apart).map(|key| Span::prefix(key)).collect();
        spans.extend_from_slice(&self.ranges);
        spans.sort_unstable();
        spans
    }

    /// Moves all its writes but those to the schema, and most of a long answer, into [`Self::packed`].
    pub fn pack(&mut self, piece_bytes: usize) {
        let Ok(verdict) = &mut self.result else { return };
        let (mut packer, mut spans) = (Packer::new(piece_bytes), Vec::<Span>::new());
        for write in self.writes.take_all_but_schema() {
            packer.push(RowRef {
                key: &write.key,
                operation: write.operation,
                number: write.number,
                value: &write.value,
            });
            match spans.last_mut().filter(|span| span.fragment() == Fragment::of(&write.key)) {
                Some(span) => span.end = write.key,
                None => spans.push(Span { start: write.key.clone(), end: write.key }),
            }
        }
        spans.iter_mut().for_each(|span| span.end = Span::after(&span.end));
        if spans.iter().map(|span| span.start.len() + span.end.len()).sum::<usize>() > RANGES_BYTES_MAX {
            spans.iter_mut().for_each(|span| *span = span.fragment().span());
        }
        if self.writes.bytes() > SCHEMA_BYTES_MAX {
            (self.result, self.writes, self.schema_change) = (Err(Stop::TooLarge), WriteSet::default(), None);
            return;
        }
        spans.retain(|span| !self.ranges.iter().any(|held| held.overlaps(span)));
        self.ranges.extend(spans);
        self.ranges.sort_unstable();
        let mut answer_parts = Vec::new();
        while verdict.answer.len() > piece_bytes {
            answer_parts.push(verdict.answer.split_to(piece_bytes));
        }
        let (pieces, fragments) = packer.finish();
        // The pieces are shared with the log, and copied for the stream and the store only a few at a time.
        let bytes = pieces.iter().map(Piece::weight).sum::<usize>() + self.reads.memory_to_validate();
        self.writes.reservation.iter_mut().for_each(|held| held.force(held.bytes().min(2 * bytes)));
        if !pieces.is_empty() || !answer_parts.is_empty() {
            self.packed = Some(Box::new(Packed { pieces, answer_parts, fragments }));
        }
    }
}
