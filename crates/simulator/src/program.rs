//! The little language that simulated clients speak.
//!
//! A run answers with a transcript of all that it saw and did, so the checkers need not know the language. One that can
//! write also stores that transcript in a private *receipt* row. The receipt commits if and only if the transaction
//! does, so the data itself says what became of a request whose outcome was lost.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use bytes::Bytes;
use minicbor::encode::Write;
use minicbor::{Decode, Decoder, Encode, Encoder};
use tidemark_base::encoding::{self, Decodable, Encodable};
use tidemark_base::{
    Access, Changes, Detail, Direction, Executor, Fragment, LayoutId, Operation, OwnerId, Position, Row, SchemaBarrier,
    Span, Stop, Summary, TableId, Verdict, adapter,
};

/// Receipts are kept as request ids are, so that writing one ties a transaction to neither lane.
pub const RECEIPTS: TableId = TableId { layout: LayoutId::REQUESTS, serial: 0 };

thread_local! {
    /// The time that [`Op::Stall`] has taken since this was last reset.
    pub(crate) static STALLED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    /// The last program that was refused memory since this was last reset.
    pub(crate) static REFUSED_MEMORY: Cell<Option<u64>> = const { Cell::new(None) };
    /// The programs that have run since this was last reset, each with the size of its answer if it did not run out of time.
    pub(crate) static RUNS: RefCell<Vec<(u64, Option<usize>)>> = const { RefCell::new(Vec::new()) };
}

pub const COUNTER_START: u8 = b'T';

#[derive(Clone, Debug, Encode, Decode)]
pub struct Program {
    #[n(0)]
    pub id: u64,
    #[n(1)]
    pub ops: Vec<Op>,
}

/// Where rows are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Place {
    /// In a table that always exists.
    #[n(0)]
    Fixed(#[n(0)] Fragment),
    /// In a table that DDL makes and drops, and that is looked up in the schema. If it is not there, nothing is done.
    #[n(1)]
    Named {
        #[n(0)]
        name: u8,
        #[n(1)]
        owner: OwnerId,
    },
}

#[derive(Clone, Debug, Encode, Decode)]
pub enum Op {
    #[n(0)]
    Get(#[n(0)] Place, #[n(1)] u8),
    /// An end that is `None` is the fragment's own.
    #[n(1)]
    Scan {
        #[n(0)]
        place: Place,
        #[n(1)]
        from: Option<u8>,
        #[n(2)]
        to: Option<u8>,
        #[n(3)]
        backward: bool,
        #[n(4)]
        limit: usize,
    },
    #[n(2)]
    Put {
        #[n(0)]
        place: Place,
        #[n(1)]
        key: u8,
        #[n(2)]
        padding: u32,
    },
    /// Writes one of the first `keys` keys, chosen by all that has been read so far.
    #[n(3)]
    PutDerived {
        #[n(0)]
        place: Place,
        #[n(1)]
        keys: u8,
    },
    #[n(4)]
    Delete(#[n(0)] Place, #[n(1)] u8),
    /// Adds to a row's counter, which is the first byte of its value, if the row exists. A put sets it to [`COUNTER_START`].
    #[n(5)]
    Add {
        #[n(0)]
        place: Place,
        #[n(1)]
        key: u8,
        #[n(2)]
        amount: i8,
    },
    /// Reads only the summary of one row, or with no key, of all.
    #[n(6)]
    Summarize {
        #[n(0)]
        place: Place,
        #[n(1)]
        key: Option<u8>,
        #[n(2)]
        summary: Summary,
    },
    /// Writes the row only if it has this version.
    #[n(7)]
    CompareAndSet {
        #[n(0)]
        place: Place,
        #[n(1)]
        key: u8,
        #[n(2)]
        version: u64,
    },
    #[n(8)]
    Changes {
        #[n(0)]
        place: Place,
        #[n(1)]
        after_seq: u64,
        #[n(2)]
        limit: usize,
    },
    #[n(15)]
    LastChange(#[n(0)] Place),
    /// Makes the table if the name is free, and otherwise drops it.
    #[n(9)]
    CreateOrDrop {
        #[n(0)]
        name: u8,
        #[n(1)]
        layout: LayoutId,
    },
    #[n(10)]
    ListTables,
    #[n(11)]
    Compute(#[n(0)] u32),
    /// Takes this long without spending any budget, as a built-in with a wrong cost would. Only a background job notices: a
    /// script that wants a leader held up must pause it.
    #[n(12)]
    Stall(#[n(0)] Duration),
    /// The same, but only if the row exists.
    #[n(13)]
    StallIfFound(#[n(0)] Place, #[n(1)] u8, #[n(2)] Duration),
    /// Ends the program without a commit.
    #[n(14)]
    Fail,
    #[n(20)]
    FollowOlderSchemas {
        #[n(0)]
        all_sites: bool,
    },
    #[n(21)]
    Hold(#[n(0)] Place),
    /// Lets the rows of a few dropped tables go. It must come before an [`Op::CreateOrDrop`], in the same program.
    #[n(22)]
    ReclaimTables,
    /// Makes the role if there is none of this name, and otherwise drops it. Unlike a table, it is not fenced.
    #[n(30)]
    CreateOrDropRole(#[n(0)] u8),
    #[n(31)]
    ListRoles,
    /// Asks how far the copy here has got, as a backup does. [`noted_remains`] has the answer, since no serial order explains it.
    #[n(40)]
    NoteRemains(#[n(0)] Place),
}

/// One call on [`Access`], with its result.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Observation {
    #[n(0)]
    Got {
        #[cbor(n(0), with = "adapter")]
        key: Bytes,
        #[n(1)]
        row: Option<Seen>,
    },
    #[n(1)]
    Scanned {
        #[n(0)]
        span: Span,
        #[n(1)]
        backward: bool,
        #[n(2)]
        limit: usize,
        #[cbor(n(3), with = "adapter")]
        rows: Vec<(Bytes, Seen)>,
    },
    #[n(2)]
    Summarized {
        #[n(0)]
        span: Span,
        #[n(1)]
        summary: Summary,
        #[cbor(n(2), with = "adapter")]
        rows: Vec<(Bytes, Bytes)>,
    },
    #[n(3)]
    Put {
        #[cbor(n(0), with = "adapter")]
        key: Bytes,
        #[cbor(n(1), with = "adapter")]
        value: Bytes,
        #[n(2)]
        version: u64,
    },
    #[n(4)]
    Deleted {
        #[cbor(n(0), with = "adapter")]
        key: Bytes,
    },
    #[n(5)]
    PastVersion {
        #[cbor(n(0), with = "adapter")]
        key: Bytes,
        #[n(1)]
        version: u64,
    },
    #[n(6)]
    Fed {
        #[n(0)]
        fragment: Fragment,
        #[n(1)]
        after_seq: u64,
        #[n(2)]
        limit: usize,
        #[n(3)]
        changes: Vec<Fed>,
    },
    #[n(7)]
    FeedGone {
        #[n(0)]
        fragment: Fragment,
        #[n(1)]
        after_seq: u64,
        #[n(2)]
        through_seq: u64,
    },
    #[n(12)]
    LastChange(#[n(0)] Fragment, #[n(1)] Option<(u64, Position)>),
    #[n(10)]
    Followed {
        #[n(0)]
        all_sites: bool,
    },
    #[n(11)]
    Held(#[n(0)] Fragment),
}

/// A [`Row`], as a transcript holds it.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Seen {
    #[cbor(n(0), with = "adapter")]
    pub value: Bytes,
    #[n(1)]
    pub version: u64,
    #[n(2)]
    pub position: Position,
}

/// A [`tidemark_base::Change`], as a transcript holds it.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Fed {
    #[n(0)]
    pub seq: u64,
    #[n(1)]
    pub position: Position,
    #[n(2)]
    pub operation: Operation,
    #[cbor(n(3), with = "adapter")]
    pub key: Bytes,
    #[cbor(n(4), with = "adapter")]
    pub value: Bytes,
}

pub type Transcript = Vec<Observation>;

/// Runs encoded [`Program`]s for the leader.
pub struct Interpreter;

impl Executor for Interpreter {
    fn run(&self, program: &[u8], access: &mut dyn Access) -> Result<Verdict, Stop> {
        let program: Program = decode(program);
        let verdict = program.run_with_receipt(access);
        if verdict == Err(Stop::OutOfMemory) {
            REFUSED_MEMORY.set(Some(program.id));
        }
        let bytes = verdict.as_ref().map_or(0, |it| it.answer.len());
        RUNS.with_borrow_mut(|runs| runs.push((program.id, (verdict != Err(Stop::OutOfTime)).then_some(bytes))));
        verdict
    }

    fn summarize(&self, value: &Bytes, summary: &Summary) -> Bytes {
        summarize(value, summary)
    }
}

impl Program {
    pub fn run(&self, access: &mut dyn Access) -> Result<Transcript, Stop> {
        let mut run = Run { id: self.id, access, transcript: Vec::new(), digest: self.id };
        self.ops.iter().try_for_each(|op| run.step(op))?;
        Ok(run.transcript)
    }

    fn run_with_receipt(&self, access: &mut dyn Access) -> Result<Verdict, Stop> {
        let answer = encode(&self.run(access)?);
        if self.leaves_receipt() {
            access.put(receipt_key(access.placement().owner_of(access.site()), self.id), answer.clone())?;
        }
        Ok(Verdict { commit: !self.fails(), has_lost: false, has_counters: false, locks: Vec::new(), answer })
    }

    pub fn leaves_receipt(&self) -> bool {
        self.ops.iter().any(Op::can_write)
    }

    pub fn changes_schema(&self) -> bool {
        self.ops.iter().any(|op| matches!(op, Op::CreateOrDrop { .. } | Op::CreateOrDropRole(_)))
    }

    pub fn fails(&self) -> bool {
        self.ops.iter().any(|op| matches!(op, Op::Fail))
    }
}

impl Op {
    pub fn put(place: Place, key: u8) -> Self {
        Self::Put { place, key, padding: 0 }
    }

    pub(crate) fn is_part_of_schema_change(&self) -> bool {
        matches!(
            self,
            Self::CreateOrDrop { .. }
                | Self::CreateOrDropRole(_)
                | Self::FollowOlderSchemas { .. }
                | Self::Hold(_)
                | Self::ReclaimTables
        )
    }

    fn can_write(&self) -> bool {
        matches!(
            self,
            Self::Put { .. }
                | Self::PutDerived { .. }
                | Self::Delete(..)
                | Self::Add { .. }
                | Self::CompareAndSet { .. }
                | Self::CreateOrDrop { .. }
                | Self::CreateOrDropRole(_)
        )
    }

    /// The rows that it uses.
    pub fn place(&self) -> Option<Place> {
        match *self {
            Self::Get(place, _) | Self::Delete(place, _) | Self::StallIfFound(place, ..) | Self::Hold(place) => {
                Some(place)
            }
            Self::Scan { place, .. } | Self::Put { place, .. } | Self::PutDerived { place, .. } => Some(place),
            Self::Add { place, .. } | Self::Summarize { place, .. } | Self::CompareAndSet { place, .. } => Some(place),
            Self::Changes { place, .. } | Self::LastChange(place) => Some(place),
            _ => None,
        }
    }

    pub fn scan_all(place: Place) -> Self {
        Self::Scan { place, from: None, to: None, backward: false, limit: 1000 }
    }
}

impl Observation {
    pub fn fragment(&self) -> Fragment {
        match self {
            Self::Got { key, .. } | Self::Put { key, .. } | Self::Deleted { key } | Self::PastVersion { key, .. } => {
                Fragment::of(key)
            }
            Self::Scanned { span, .. } | Self::Summarized { span, .. } => span.fragment(),
            Self::Fed { fragment, .. }
            | Self::FeedGone { fragment, .. }
            | Self::LastChange(fragment, _)
            | Self::Held(fragment) => *fragment,
            Self::Followed { .. } => Fragment::SCHEMA,
        }
    }

    /// Whether it is about the part of the catalog that is changed without a fence.
    pub fn is_of_roles(&self) -> bool {
        let key = match self {
            Self::Got { key, .. } | Self::Put { key, .. } | Self::Deleted { key } => key,
            Self::Scanned { span, .. } => &span.start,
            _ => return false,
        };
        key.starts_with(&Fragment::SCHEMA.key(&[ROLES]))
    }

    pub fn is_write(&self) -> bool {
        self.written_key().is_some()
    }

    pub(crate) fn written_key(&self) -> Option<&Bytes> {
        if let Self::Put { key, .. } | Self::Deleted { key } = self { Some(key) } else { None }
    }

    /// The dropped table whose rows this lets go, if it is a step of [`Op::ReclaimTables`].
    pub(crate) fn reclaimed_table(&self) -> Option<TableId> {
        let Self::Deleted { key } = self else { return None };
        key.strip_prefix(&Fragment::SCHEMA.key(&[GARBAGE])[..]).map(decode)
    }
}

impl From<Row> for Seen {
    fn from(Row { value, version, position }: Row) -> Self {
        Self { value, version, position }
    }
}

/// A row has one column that a summary can name: its counter.
pub fn summarize(value: &[u8], summary: &Summary) -> Bytes {
    let keep = |(_, detail)| match detail {
        Detail::Whole => value[0],
        Detail::Clamped { low, high } => i64::from(value[0]).clamp(low, high) as u8,
    };
    summary.columns().map(keep).collect()
}

/// The summary that tells whether a counter is above its start, and by how much, up to `most`.
pub fn counter_up_to(most: u8) -> Summary {
    let low = i64::from(COUNTER_START);
    Summary::from_iter([(0, Detail::Clamped { low, high: low + i64::from(most) })])
}

/// All that a transaction saw and did, as it told its client.
pub fn transcript_of(finished: &tidemark_core::Finished) -> Transcript {
    decode(&finished.answer)
}

thread_local! {
    static REMAINS: Cell<Option<u64>> = const { Cell::new(None) };
}

/// Takes what the last [`Op::NoteRemains`] has found.
pub fn noted_remains() -> Option<u64> {
    REMAINS.take()
}

pub fn receipt_key(owner: OwnerId, id: u64) -> Bytes {
    Fragment { table: RECEIPTS, owner }.key(&id.to_be_bytes())
}

/// The transaction that `key` is the receipt of, if it is one.
pub fn receipt_id(key: &[u8]) -> Option<u64> {
    key.last_chunk().filter(|_| Fragment::of(key).table == RECEIPTS).map(|id| u64::from_be_bytes(*id))
}

pub fn encode(value: &impl Encodable) -> Bytes {
    encoding::encode(value).into()
}

pub fn decode<T: Decodable>(bytes: &[u8]) -> T {
    encoding::decode(bytes).expect("the bytes come back as they were encoded")
}

/// The keys of the catalog that start with this list the dropped tables whose rows are still there.
const GARBAGE: u8 = u8::MAX;
const ROLES: u8 = GARBAGE - 1;
/// Serials from here on are those of named tables.
const FIRST_NAMED_SERIAL: u32 = 16;

struct Run<'a> {
    id: u64,
    access: &'a mut dyn Access,
    transcript: Transcript,
    /// Depends on every row read so far.
    digest: u64,
}

impl Run<'_> {
    fn step(&mut self, op: &Op) -> Result<(), Stop> {
        match *op {
            Op::Get(place, key) => self.at(place, |run, fragment| run.get(fragment.key(&[key])).map(drop)),
            Op::Scan { place, from, to, backward, limit } => self.at(place, |run, fragment| {
                let bound = |key: Option<u8>, whole| key.map_or(whole, |key| fragment.key(&[key]));
                let Span { start, end } = fragment.span();
                run.scan(Span { start: bound(from, start), end: bound(to, end) }, backward, limit)
            }),
            Op::Put { place, key, padding } => self.at(place, |run, fragment| run.put_row(fragment, key, padding)),
            Op::PutDerived { place, keys } => {
                self.at(place, |run, fragment| run.put_row(fragment, ((run.digest >> 32) % u64::from(keys)) as u8, 0))
            }
            Op::Delete(place, key) => self.at(place, |run, fragment| run.delete(fragment.key(&[key]))),
            Op::Add { place, key, amount } => self.at(place, |run, fragment| run.add(fragment.key(&[key]), amount)),
            Op::Summarize { place, key, ref summary } => self.at(place, |run, it| run.summarize(it, key, summary)),
            Op::CompareAndSet { place, key, version } => {
                self.at(place, |run, fragment| run.compare_and_set(fragment, key, version))
            }
            Op::Changes { place, after_seq, limit } => {
                self.at(place, |run, fragment| run.changes(fragment, after_seq, limit))
            }
            Op::LastChange(place) => self.at(place, |run, fragment| {
                let last = run.access.last_change(fragment)?;
                run.transcript.push(Observation::LastChange(fragment, last));
                Ok(())
            }),
            Op::CreateOrDrop { name, layout } => self.create_or_drop(name, layout),
            Op::ListTables => {
                self.scan(Span { end: Fragment::SCHEMA.key(&[ROLES]), ..Fragment::SCHEMA.span() }, false, 256)
            }
            Op::CreateOrDropRole(name) => self.create_or_drop_role(name),
            Op::ListRoles => self.scan(Span::prefix(&Fragment::SCHEMA.key(&[ROLES])), false, 256),
            Op::Compute(units) => self.access.spend(units),
            Op::Stall(span) => {
                STALLED.set(STALLED.get() + span);
                Ok(())
            }
            Op::StallIfFound(place, key, span) => {
                self.at(place, |run, fragment| match run.get(fragment.key(&[key]))? {
                    Some(_) => run.step(&Op::Stall(span)),
                    None => Ok(()),
                })
            }
            Op::Fail => Ok(()),
            Op::NoteRemains(place) => self.at(place, |run, fragment| {
                run.access.use_unaccepted_rows(true);
                REMAINS.set(run.access.remains_of(fragment));
                Ok(())
            }),
            Op::FollowOlderSchemas { all_sites } => {
                let barrier = if all_sites { SchemaBarrier::AllSites } else { SchemaBarrier::ThisSite };
                self.access.follow_older_schemas(barrier);
                self.transcript.push(Observation::Followed { all_sites });
                Ok(())
            }
            Op::ReclaimTables => self.reclaim_tables(),
            Op::Hold(place) => self.at(place, |run, fragment| {
                run.transcript.push(Observation::Held(fragment));
                run.access.hold_fragment(fragment)
            }),
        }
    }

    fn at(&mut self, place: Place, act: impl FnOnce(&mut Self, Fragment) -> Result<(), Stop>) -> Result<(), Stop> {
        match place {
            Place::Fixed(fragment) => act(self, fragment),
            Place::Named { name, owner } => match self.get(Fragment::SCHEMA.key(&[name]))? {
                Some(table) => act(self, Fragment { table: decode(&table), owner }),
                None => Ok(()),
            },
        }
    }

    fn create_or_drop(&mut self, name: u8, layout: LayoutId) -> Result<(), Stop> {
        let key = Fragment::SCHEMA.key(&[name]);
        match self.get(key.clone())? {
            None => self.put(key, encode(&TableId { layout, serial: FIRST_NAMED_SERIAL + self.id as u32 })),
            Some(table) => {
                self.delete(key)?;
                self.put(Fragment::SCHEMA.key(&[&[GARBAGE], &table[..]].concat()), table)
            }
        }
    }

    fn create_or_drop_role(&mut self, name: u8) -> Result<(), Stop> {
        let key = Fragment::SCHEMA.key(&[ROLES, name]);
        self.access.fence_catalog_writes(false);
        if self.get(key.clone())?.is_some() { self.delete(key) } else { self.put(key, encode(&self.id)) }?;
        self.access.fence_catalog_writes(true);
        Ok(())
    }

    fn reclaim_tables(&mut self) -> Result<(), Stop> {
        self.step(&Op::FollowOlderSchemas { all_sites: true })?;
        self.scan(Span::prefix(&Fragment::SCHEMA.key(&[GARBAGE])), false, 4)?;
        let Some(Observation::Scanned { rows, .. }) = self.transcript.last().cloned() else {
            unreachable!("it has scanned")
        };
        rows.into_iter()
            .try_for_each(|(key, row)| self.delete(key).and_then(|()| self.access.drop_table(decode(&row.value))))
    }

    fn compare_and_set(&mut self, fragment: Fragment, short_key: u8, version: u64) -> Result<(), Stop> {
        let key = fragment.key(&[short_key]);
        if self.access.is_past_version(&key, version)? {
            self.transcript.push(Observation::PastVersion { key, version });
            return Ok(());
        }
        self.get(key)?;
        match self.transcript.last() {
            Some(Observation::Got { row: Some(row), .. }) if row.version == version => {
                self.put_row(fragment, short_key, 0)
            }
            _ => Ok(()),
        }
    }

    fn get(&mut self, key: Bytes) -> Result<Option<Bytes>, Stop> {
        let row = self.access.get(&key)?.map(Seen::from);
        self.absorb(row.as_ref().map_or(0, |row| row.version));
        let value = row.as_ref().map(|row| row.value.clone());
        self.transcript.push(Observation::Got { key, row });
        Ok(value)
    }

    fn scan(&mut self, span: Span, backward: bool, limit: usize) -> Result<(), Stop> {
        let direction = if backward { Direction::Backward } else { Direction::Forward };
        let (mut rows, mut rest) = (Vec::new(), span.clone());
        while rows.len() < limit {
            let page = self.access.scan(&rest, direction, limit - rows.len())?;
            let has_more = page.advance(&mut rest, direction);
            rows.extend(page.rows);
            if !has_more {
                break;
            }
        }
        rows.iter().for_each(|(_, row)| self.absorb(row.version));
        let rows = rows.into_iter().map(|(key, row)| (key, row.into())).collect();
        self.transcript.push(Observation::Scanned { span, backward, limit, rows });
        Ok(())
    }

    fn add(&mut self, key: Bytes, amount: i8) -> Result<(), Stop> {
        let Some(value) = self.get(key.clone())? else { return Ok(()) };
        let counter = value[0].saturating_add_signed(amount).clamp(COUNTER_START - 2, COUNTER_START + 6);
        self.put(key, format!("{}{}", char::from(counter), self.id).into())
    }

    fn summarize(&mut self, fragment: Fragment, key: Option<u8>, summary: &Summary) -> Result<(), Stop> {
        let span = key.map_or(fragment.span(), |key| Span::prefix(&fragment.key(&[key])));
        let mut rows = Vec::new();
        if key.is_some() {
            rows.extend(self.access.get_summary(&span.start, summary)?.map(|row| (span.start.clone(), row)));
        } else {
            let mut rest = span.clone();
            loop {
                let page = self.access.scan_summaries(&rest, Direction::Forward, 7, summary)?;
                let has_more = page.advance(&mut rest, Direction::Forward);
                rows.extend(page.rows);
                if !has_more {
                    break;
                }
            }
        }
        // It may have been given whole rows.
        let rows: Vec<_> = rows.into_iter().map(|(key, row)| (key, summarize(&row.value, summary))).collect();
        rows.iter().for_each(|(_, value)| self.absorb(value.first().map_or(1, |&counter| counter.into())));
        self.transcript.push(Observation::Summarized { span, summary: summary.clone(), rows });
        Ok(())
    }

    fn put_row(&mut self, fragment: Fragment, key: u8, padding: u32) -> Result<(), Stop> {
        let value = format!("T{}{}", self.id, ".".repeat(padding as usize));
        self.put(fragment.key(&[key]), value.into())
    }

    fn put(&mut self, key: Bytes, value: Bytes) -> Result<(), Stop> {
        let version = self.access.put(key.clone(), value.clone())?;
        self.transcript.push(Observation::Put { key, value, version });
        Ok(())
    }

    fn delete(&mut self, key: Bytes) -> Result<(), Stop> {
        self.access.delete(key.clone())?;
        self.transcript.push(Observation::Deleted { key });
        Ok(())
    }

    fn changes(&mut self, fragment: Fragment, after_seq: u64, limit: usize) -> Result<(), Stop> {
        let mut changes = Vec::new();
        while changes.len() < limit {
            let after_seq = after_seq + changes.len() as u64;
            let page = match self.access.changes(fragment, after_seq, limit - changes.len())? {
                Changes::Found(page) => page,
                Changes::Gone { through_seq } => {
                    self.transcript.push(Observation::FeedGone { fragment, after_seq, through_seq });
                    return Ok(());
                }
            };
            for tidemark_base::Change { seq, position, operation, key, value } in page.rows {
                // The model goes by a transaction's net effect.
                let operation = if operation == Operation::Replace { Operation::Update } else { operation };
                changes.push(Fed { seq, position, operation, key, value });
            }
            if !page.is_full {
                break;
            }
        }
        self.transcript.push(Observation::Fed { fragment, after_seq, limit, changes });
        Ok(())
    }

    fn absorb(&mut self, version: u64) {
        self.digest = (self.digest ^ version).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    }
}

/// So that it can stand beside a key.
impl<C> adapter::Adapted<C> for Seen {
    fn write<W: Write>(
        &self,
        encoder: &mut Encoder<W>,
        context: &mut C,
    ) -> Result<(), minicbor::encode::Error<W::Error>> {
        self.encode(encoder, context)
    }

    fn read(decoder: &mut Decoder, context: &mut C) -> Result<Self, minicbor::decode::Error> {
        Self::decode(decoder, context)
    }
}
