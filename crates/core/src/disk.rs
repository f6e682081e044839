//! A node's store of rows and records, as the core sees it. The Raft log is defined in `tidemark_consensus`.
//!
//! The core only reads. What it wants written it hands to its driver as a [`Batch`].

use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_base::{Direction, Pack, PackedRow, Position, Span};
use tidemark_wire::stream::Version;

use crate::{DiskError, LogIndex, Retention, Stack};

/// What a failed checksum has shown to be damaged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    /// Anything in the store.
    Store,
    /// This entry of the log, and perhaps some before it.
    Log { entry: LogIndex },
}

/// The three kinds of write. A driver makes each on a thread of its own, so one may wait while the others go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WriteKind {
    Log,
    /// A batch, or the replacement of the whole store.
    Store,
    Flush,
}

/// How much of a node's data is set aside.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    /// The store alone. The node keeps its log, and with it all that it has promised in Raft.
    Store,
    /// The log and the store. The node starts again as if on a new disk.
    Everything,
}

/// What a driver does about an error that keeps its node from starting, or from going on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Remedy {
    /// Start again with the same data, once there is room.
    Restart,
    /// Move this part out of the way, and start again with an empty one.
    SetAside(Part),
    /// Leave everything as it is, for the operator.
    Stop,
}

impl Remedy {
    /// `part` is the least that is known to contain the fault. A site of one node has nowhere to get its data from, so
    /// it never sets any aside. After any other failure, a failed sync above all, what the disk holds is not known.
    pub fn of(error: &DiskError, part: Part, site_size: usize) -> Self {
        match error {
            DiskError::Full(_) | DiskError::NeedsReopen(_) => Self::Restart,
            // Two that both started again would go on taking the seat from each other.
            DiskError::Superseded { is_rival_running: true } => Self::Stop,
            DiskError::Superseded { is_rival_running: false } => Self::Restart,
            DiskError::Corrupt(_) | DiskError::Foreign(_) if site_size > 1 => Self::SetAside(part),
            DiskError::Corrupt(_) | DiskError::Foreign(_) | DiskError::Failed(_) => Self::Stop,
        }
    }
}

/// Is shown keys in order, with what is stored under each, until it breaks.
pub type Visit<'a, T> = &'a mut dyn FnMut(&[u8], T) -> ControlFlow<()>;

/// Rows, kept as versions by position, and beside them plain records for the protocol's own state.
pub trait Store: Send + Sync {
    /// The newest version of `key` at or before `at`, which may be a deletion.
    fn get(&self, key: &[u8], at: Position) -> Result<Option<Version>, DiskError>;

    /// Visits what [`Store::get`] would give for each key in `span`, deletions included. The span's bounds need not
    /// be keys.
    fn scan(&self, span: &Span, at: Position, direction: Direction, visit: Visit<Version>) -> Result<(), DiskError>;

    /// Visits every version in `span` that is still kept: keys rising, and each key's newest first. Unlike elsewhere,
    /// this span may cross fragments. Only this read is sure to find every [bale](crate::Stack).
    fn versions(&self, span: &Span, visit: Visit<Version>) -> Result<(), DiskError>;

    /// Whether any receipt of `stack` may still be in a bale. It reads no disk.
    fn has_bales(&self, stack: Stack) -> bool;

    /// Asks for those to be made rows. That may take long, and have to be asked for again.
    fn unbale(&self, stack: Stack);

    /// As [`Store::get`], for a key that is not likely to be read again soon.
    fn get_once(&self, key: &[u8], at: Position) -> Result<Option<Version>, DiskError> {
        self.get(key, at)
    }

    /// A pack of the newest versions at the end of `span` where a scan in `direction` begins, if it has one or `may_pack` and can.
    fn pack(&self, _span: &Span, _direction: Direction, _may_pack: bool) -> Result<Option<Arc<Pack>>, DiskError> {
        Ok(None)
    }

    /// The part of `span` that a scan in `direction` would come to first, if it is known that no key there has a row. The newest version
    /// of each is then a deletion, at or before the position that comes with it.
    fn gap(&self, _span: &Span, _direction: Direction) -> Option<(Span, Position)> {
        None
    }

    /// Tells that a scan has found only deletions in `span`, so that it may be a [gap](Store::gap).
    fn look_for_gap(&self, _span: &Span) -> Result<(), DiskError> {
        Ok(())
    }

    /// Whether many reads have lately had to wait for the disk.
    fn is_waiting_for_disk(&self) -> bool {
        false
    }

    /// See [`tidemark_base::Access::spill`]. No `user` may take all the files, or all their room.
    fn spill(&self, _user: u64) -> Option<Box<dyn tidemark_base::Spill>> {
        None
    }

    fn record(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError>;

    /// Visits the records from `start` up to but not including `end`.
    fn records(&self, start: &[u8], end: &[u8], direction: Direction, visit: Visit<Bytes>) -> Result<(), DiskError>;
}

/// Packs as much of `span` as fits, from its start.
pub fn read_pack(store: &dyn Store, span: &Span) -> Result<Pack, DiskError> {
    let mut pack =
        Pack::new(Span { start: Bytes::copy_from_slice(&span.start), end: Bytes::copy_from_slice(&span.end) });
    store.scan(span, Position::MAX, Direction::Forward, &mut |key, Version { position, number, value }| {
        let (is_deletion, value) = (value.is_none(), value.as_deref().unwrap_or_default());
        let fits = pack.push(PackedRow { key, value, is_deletion, version: number, position });
        if fits { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    pack.finish();
    Ok(pack)
}

/// Writes to the store, made all at once or not at all, in the order of their fields. Only `versions` may go ahead of the
/// rest: they are committed, and until the batch's view is published the read rule keeps them out of reach.
///
/// They need not be durable: the log can make them again. But after a crash the store must hold a prefix of the batches.
#[derive(Debug, Default)]
pub struct Batch {
    /// The last log entry whose effects are in this batch.
    pub applied: LogIndex,
    pub versions: Vec<(Bytes, Version)>,
    /// More `versions`, which the store may keep in [bales](crate::OpenBales).
    pub receipts: Vec<(Bytes, Version)>,
    /// Spans, which may cross fragments, whose every version goes.
    pub dropped: Vec<Span>,
    pub records: Vec<RecordWrite>,
    /// Which versions are still needed, if that has changed.
    pub retention: Option<Retention>,
    /// A store takes the batch only once [`Batch::join_long_values`] has emptied this.
    pub long_values: Vec<LongValue>,
}

/// A value that came in several pieces, and that its [`Batch`] still lacks. Empty ones keep its places, since order matters there.
///
/// Joining one of 30 MB, and encoding it again for the change feed, takes tens of milliseconds, and ten times that on a busy
/// machine. A node whose own thread did so could be silent for long enough to be deposed.
pub struct LongValue {
    pub(crate) parts: Vec<Bytes>,
    /// Its place in [`Batch::versions`].
    pub(crate) version: usize,
    /// The place of its page of the feed in [`Batch::records`].
    pub(crate) page: Option<(usize, EncodePage)>,
}

/// Makes the record, given the value.
type EncodePage = Box<dyn FnOnce(Bytes) -> Bytes + Send + Sync>;

impl Batch {
    /// Must come before the batch is written, and not on the node's own thread.
    pub fn join_long_values(&mut self) {
        for LongValue { parts, version, page } in std::mem::take(&mut self.long_values) {
            let value = Bytes::from(parts.concat());
            if let Some((record, encode)) = page {
                match &mut self.records[record] {
                    RecordWrite::Put { value: kept, .. } if kept.is_empty() => *kept = encode(value.clone()),
                    _ => panic!("a batch only grows at its end"),
                }
            }
            let kept = self.versions[version].1.value.replace(value);
            assert!(kept.is_some_and(|kept| kept.is_empty()), "a batch only grows at its end");
        }
    }
}

impl LongValue {
    pub(crate) fn bytes(&self) -> usize {
        self.parts.iter().map(Bytes::len).sum()
    }
}

impl std::fmt::Debug for LongValue {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "a value of {} bytes", self.bytes())
    }
}

#[derive(Debug)]
pub enum RecordWrite {
    Put { key: Bytes, value: Bytes },
    DeleteRange { start: Bytes, end: Bytes },
}
