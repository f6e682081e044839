//! What one run of a transaction may do.
//!
//! A transaction may be run several times, and only one run counts. The others may see data that no serial order
//! would show, so a run must have no effect outside [`Access`], must not panic on odd data, and must call
//! [`Access::spend`] in every loop.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use minicbor::{Decode, Encode};

use crate::{
    CatalogKeys, CatalogMark, ClusterView, Fragment, LayoutId, OwnerId, Position, Provenance, Scratch, SiteId, Span,
    Summary, TableId,
};

/// The reads and writes of one run. It sees its own writes.
pub trait Access: ClusterView {
    fn get(&mut self, key: &[u8]) -> Result<Option<Row>, Stop>;

    /// The first rows of `span` in `direction`: at most `limit`, and fewer if they are large. Only the part of the span
    /// that was covered counts as read, so ask for no more than is needed, and use [`Page::advance`] to go on.
    fn scan(&mut self, span: &Span, direction: Direction, limit: usize) -> Result<Page<(Bytes, Row)>, Stop>;

    /// As [`Self::get`], for a caller that uses no more of the row than `summary` keeps. It may be given only that, with a
    /// `version` of zero. In return it need not wait for other sites' writes that leave the summary as it is.
    fn get_summary(&mut self, key: &[u8], _summary: &Summary) -> Result<Option<Row>, Stop> {
        self.get(key)
    }

    /// As [`Self::scan`], on the terms of [`Self::get_summary`].
    fn scan_summaries(
        &mut self,
        span: &Span,
        direction: Direction,
        limit: usize,
        _summary: &Summary,
    ) -> Result<Page<(Bytes, Row)>, Stop> {
        self.scan(span, direction, limit)
    }

    /// A quicker way to the first rows of `span`, for a statement that reads many. If it gives nothing, it has read nothing.
    /// A `summary` is as in [`Self::scan_summaries`].
    fn scan_packed(
        &mut self,
        (_span, _direction, _limit): (&Span, Direction, usize),
        _summary: Option<&Summary>,
        _packing: crate::Packing,
    ) -> Result<Option<crate::PackedPage>, Stop> {
        Ok(None)
    }

    /// For `keys` that have just been read: what lets [`Self::read_again`] tell that they are unchanged, if anything can.
    fn mark_catalog(&self, _keys: &CatalogKeys) -> Option<CatalogMark> {
        None
    }

    /// If it gives a mark, this counts as a read of the whole catalog. Two runs that get the same `contents` find the same in it.
    fn read_whole_catalog(&mut self) -> Result<Option<CatalogMark>, Stop> {
        Ok(None)
    }

    /// If it is sure that `keys` are as they were at the `mark`, this counts as a read of each, and says true. Otherwise it reads nothing.
    fn read_again(&mut self, _keys: &CatalogKeys, _mark: &CatalogMark) -> Result<bool, Stop> {
        Ok(false)
    }

    /// True only if `key` cannot have this `_version` here in the serial order, because it has had a higher one. This
    /// is no read: it never waits, and says false whenever it cannot tell at once.
    fn is_past_version(&mut self, _key: &[u8], _version: u64) -> Result<bool, Stop> {
        Ok(false)
    }

    /// Where the row at `key` was last written or deleted. This is a read. A deletion is soon forgotten, unless the site
    /// [may yet get older writes](crate::Placement::may_get_last_writes).
    fn last_written(&mut self, key: &[u8]) -> Result<Option<Position>, Stop> {
        Ok(self.get(key)?.map(|row| row.position))
    }

    /// The value that this node has at `key`, which may be out of date. This is no read: it never waits, and nothing is
    /// promised for it. It may choose between ways to an answer, but must not bear on the answer. The one exception is
    /// the number that is shown for a counter, whose client has asked for that.
    fn peek(&mut self, key: &[u8]) -> Result<Option<Bytes>, Stop> {
        Ok(self.get(key)?.map(|row| row.value))
    }

    /// Whether the site's own row at `key` exists when the transaction commits. Unlike a read, this seldom ties it to that row's lane.
    fn exists_at_commit(&mut self, key: &[u8]) -> Result<bool, Stop> {
        Ok(self.get(key)?.is_some())
    }

    /// The keys and values that this node has at one end of `span`, on the terms of [`Self::peek`]. It may leave out the
    /// transaction's own writes.
    fn peek_page(&mut self, _span: &Span, _direction: Direction, _limit: usize) -> Result<Page<(Bytes, Bytes)>, Stop> {
        Ok(Page { rows: Vec::new(), is_full: false })
    }

    /// Tells that the row at `key`, whose table has those indexes, was selected `FOR UPDATE`. Only a hint: nothing is promised for it.
    fn note_for_update(&mut self, _key: &[u8], _indexes: &mut dyn Iterator<Item = TableId>) {}

    /// Fails if the client has declared that this transaction will not write, even if it would change no row.
    fn check_may_write(&self) -> Result<(), Stop> {
        Ok(())
    }

    /// Whether the session has room for temporary tables. Only then may their keys be written.
    fn has_temporary_tables(&self) -> bool {
        false
    }

    /// Whether the caller may be shown what is kept of roles' passwords, as for a backup.
    fn may_see_verifiers(&self) -> bool {
        false
    }

    /// Inserts or replaces a row, and returns the `_version` that it will have. Every write also reads its key.
    fn put(&mut self, key: Bytes, value: Bytes) -> Result<u64, Stop>;

    /// As [`Self::put`], for a row that brings its `version` from another key. It keeps that for the rest of the transaction.
    fn put_moved(&mut self, key: Bytes, value: Bytes, _version: u64) -> Result<u64, Stop> {
        self.put(key, value)
    }

    /// As [`Self::put`], for a row whose id another owner may have had. If it is new, it starts above all the deletions from its table
    /// that this site knows of. It waits for none.
    fn put_given(&mut self, key: Bytes, value: Bytes) -> Result<u64, Stop> {
        self.put(key, value)
    }

    fn delete(&mut self, key: Bytes) -> Result<(), Stop>;

    /// Follows a write of a `key` that stands for several spellings, with how its row spelt it before and after that write.
    /// The feed then gives a delete the spelling from before the transaction, and marks an [`Operation::Respell`].
    fn spell_key(&mut self, _key: Bytes, _old: Option<Bytes>, _new: Option<Bytes>) {}

    /// Follows the check that no other row of `table` has the unique value of this index `entry`, which is its first `length` bytes.
    /// If the transaction has taken that from another row, the feed may mark an [`Operation::Take`].
    fn note_unique_entry(&mut self, _table: TableId, _entry: &Bytes, _length: usize) -> Result<(), Stop> {
        Ok(())
    }

    /// The same where no index entry tells it: the row at `taker` has a unique value that the one at `giver` had.
    fn note_handover(&mut self, _giver: Bytes, _taker: Bytes) {}

    /// If the transaction has updated the row at `key`, and the feed can mark that: what it was before, and what it is.
    fn versions_of_updated(&mut self, _key: &[u8]) -> Result<Option<(Bytes, Bytes)>, Stop> {
        Ok(None)
    }

    /// Whether an updated row of `table` has so given a value to another.
    fn has_handed_over(&self, _table: TableId) -> bool {
        false
    }

    /// That of the writes so far, if they will leave receipts.
    fn provenance(&self) -> Option<Provenance> {
        None
    }

    /// What has become of a transaction whose request id has come from a backup, and now has this key. The copies that were kept
    /// of a lost site's rows may end before its backup does.
    fn fate_of_restored(&mut self, _key: &[u8], _provenance: &Provenance) -> Result<Fate, Stop> {
        Ok(Fate::Kept)
    }

    /// Uses a request id up. It is the transaction's last write.
    fn put_request(&mut self, record: RequestRecord) -> Result<(), Stop> {
        self.put(record.key, record.value).map(drop)
    }

    /// What has become of the transaction that used the request id with this key, at a retired site whose heir this is. `None` if
    /// the rows here show no sign of one.
    fn trace_request(&mut self, _key: &[u8]) -> Result<Option<Trace>, Stop> {
        Ok(None)
    }

    /// Tells every site where this one has sent the request id with this key, since any may become its heir. It is the transaction's last write.
    fn spread_referral(&mut self, _key: &[u8], _referral: Bytes) {}

    /// The last that has come here of those from the retired site whose id has this key.
    fn inherited_referral(&mut self, _key: &[u8]) -> Result<Option<Bytes>, Stop> {
        Ok(None)
    }

    /// The uses of this site's request id `key` at sites that it does not answer for: one that is handing its rows over to it, and the
    /// other writers of the groups whose rows the transaction has read so far, in this run or `earlier` on a snapshot.
    fn uses_elsewhere(&mut self, _key: &[u8], _earlier: &[Fragment]) -> Result<Vec<(SiteId, Trace)>, Stop> {
        Ok(Vec::new())
    }

    /// If it has written no row: the sites to which it would have been forwarded, had it written those that it has read. An
    /// earlier try under its request id may have committed at one of them.
    fn other_destinations(&self) -> Vec<SiteId> {
        Vec::new()
    }

    /// The next few request ids that have left a sign in the rows which this site writes, `after` a place that is given as a key of
    /// their site's ids. There are none unless that site is retired or [away](Self::read_without). Otherwise there are none only at the end.
    fn traceable_requests(&mut self, _after: &[u8]) -> Result<Vec<TracedRequest>, Stop> {
        Ok(Vec::new())
    }

    /// What the transaction remembers between its statements, besides its writes.
    fn scratch(&mut self) -> &mut Scratch;

    /// False only if the scratch is empty. Most transactions never use it, and need not pay for one.
    fn has_scratch(&self) -> bool {
        true
    }

    /// The writes that follow belong to this step, and can be undone. Steps must rise. With `None` they cannot be undone,
    /// and no earlier ones can any more.
    fn begin_step(&mut self, _step: Option<usize>) {
        unreachable!("this access keeps no undo log")
    }

    /// Takes back the writes of the steps from `first` on. What those steps read still counts as read.
    fn undo_from(&mut self, _first: usize) {
        unreachable!("this access keeps no undo log")
    }

    /// The writes that follow, and the changes to the scratch, can be taken back as one. Attempts nest, inside one step.
    fn begin_attempt(&mut self) {
        unreachable!("this access keeps no undo log")
    }

    /// Ends the latest attempt. Unless it `is_kept`, its writes are taken back. What it read still counts as read.
    fn end_attempt(&mut self, _is_kept: bool) {
        unreachable!("this access keeps no undo log")
    }

    /// Lets every site reclaim the rows of a table that no later transaction can name. This is a write to the schema. An earlier
    /// change must have removed the name, and this one must follow [`SchemaBarrier::AllSites`], unless changes are immediate.
    fn drop_table(&mut self, table: TableId) -> Result<(), Stop> {
        let rest = Fragment { table, owner: OwnerId(0) }.prefix();
        self.put(Fragment::DROPPED.key(&rest), Bytes::new()).map(drop)
    }

    /// The keys in `fragment` that this transaction has put or deleted, rising.
    fn keys_written(&self, fragment: Fragment) -> Vec<Bytes>;

    /// Whether `key` is among those.
    fn has_written(&self, key: &[u8]) -> bool {
        self.keys_written(Fragment::of(key)).iter().any(|written| written == key)
    }

    /// The first key in `span` that had a row before this transaction, which has deleted it. This is no read.
    fn first_deleted(&self, _span: &Span) -> Option<Bytes> {
        None
    }

    /// Sets whether the writes to the catalog that follow are fenced, as they are at first. A transaction with any such write
    /// needs every site, and every later transaction at any site sees all that it wrote. One with none needs only a majority.
    fn fence_catalog_writes(&mut self, _are_fenced: bool) {}

    /// Lets a transaction that writes just one row go an eighth over its limit in bytes. A restore writes into each row the defaults
    /// of the columns that were added after it, and those were never counted.
    fn allow_restored_row(&mut self) {}

    /// Each site adopts a change of the schema when it hears of it. If the change was not fenced, the site runs transactions
    /// without it until then, even at later positions. This lets the run commit only above all those that `barrier` names.
    fn follow_older_schemas(&mut self, barrier: SchemaBarrier);

    /// For a transaction that changes the schema: keeps all others from `fragment`, which this site must be able to write,
    /// until they have the change. What it has read there then still holds when the change is in force.
    fn hold_fragment(&mut self, fragment: Fragment) -> Result<(), Stop>;

    /// Sets whether the run may use [unaccepted](crate::Withheld::Unaccepted) rows like any others, from here on.
    fn use_unaccepted_rows(&mut self, _is_allowed: bool) {}

    /// Sets which sites a snapshot does not wait for when it reads their rows, from here on.
    fn read_without(&mut self, _sites: Vec<SiteId>) {}

    /// The changes to `fragment` that follow number `after_seq`, in commit order: at most `limit`, and fewer if they are
    /// large. This is a read of the whole fragment. It sees every change committed before this transaction's position,
    /// and none of the transaction's own.
    fn changes(&mut self, fragment: Fragment, after_seq: u64, limit: usize) -> Result<Changes, Stop>;

    /// The number and position of the last change that [`Self::changes`] sees: zero and the least position if there is none. It is
    /// the same read. `None` if that cannot be told, because even later changes are gone.
    fn last_change(&mut self, fragment: Fragment) -> Result<Option<(u64, Position)>, Stop>;

    /// As [`Self::changes`], for a snapshot that follows a feed by position: those from `position` on, as far as they also follow
    /// `after_seq`. That is zero if it is not known. At a site that has had a slot, the table may even have been dropped.
    /// With a `limit` of zero it only makes the read.
    fn changes_from(
        &mut self,
        _: Fragment,
        (_after_seq, _position): (u64, Position),
        _limit: usize,
    ) -> Result<Changes, Stop> {
        unreachable!("only a run itself follows feeds by position")
    }

    /// As [`Self::last_change`], but up to an earlier position.
    fn last_change_through(&mut self, _: Fragment, _: Position) -> Result<Option<(u64, Position)>, Stop> {
        unreachable!("only a run itself follows feeds by position")
    }

    /// A bound on the stored versions that `fragment` has had, where the `length` of its feed is from [`Self::last_change`].
    fn version_bound(&mut self, _fragment: Fragment, length: u64) -> u64 {
        length
    }

    /// True only if what it has read lacks no commit at or before `position`.
    fn has_reached(&self, _position: Position) -> bool {
        false
    }

    /// Whether no node can have shown a place in `fragment`'s feed under a later schema than the run sees. The run may have to wait
    /// for that, but keeps its position.
    fn is_beyond_feed(&mut self, _fragment: Fragment) -> Result<bool, Stop> {
        Ok(true)
    }

    /// Accounts for computation; a unit is about 100 ns. Work that cannot be interrupted must be paid for before it is
    /// done, so that it is never started on a thread that cannot afford it. Reads and writes account for themselves.
    fn spend(&mut self, units: u32) -> Result<(), Stop>;

    /// Tells that the caller holds, or is about to, this much memory in all. Amounts under a mebibyte need not be told.
    fn hold(&mut self, _bytes: usize) -> Result<(), Stop> {
        Ok(())
    }

    /// A statement that holds more memory than this should [spill](Self::spill) what it can.
    fn spill_above(&self) -> usize {
        32 << 20
    }

    /// A new file, if there is one to be had. No answer may depend on that, but for an error that memory has run out.
    fn spill(&self) -> Option<Box<dyn Spill>> {
        None
    }

    /// Keeps this run's position, for another run that is to give the rest of an answer. It gives nothing unless that run would see
    /// what this one does, and all that the site holds of `fragments` is complete there. If they `are_read`, this is a read of all of them, which makes them so.
    fn fix_position(&mut self, _fragments: &[Fragment], _are_read: bool) -> Result<Option<FixedPosition>, Stop> {
        Ok(None)
    }

    /// The run is about to wait for its client, so it must keep nobody waiting for memory.
    fn pause(&mut self) {}

    /// The real time since some moment, where there is a clock. It serves only to explain.
    fn elapsed(&self) -> Duration {
        Duration::ZERO
    }
}

/// See [`Access::fix_position`].
#[derive(Clone, Debug)]
pub struct FixedPosition {
    pub at: Position,
    pub plan: std::sync::Arc<crate::Plan>,
    /// The versions are kept for as long as this is.
    pub pin: std::sync::Arc<dyn std::any::Any + Send + Sync>,
}

/// Room on a disk for what a statement cannot keep in memory. It is given back when this is dropped. An error is its cause, in words.
pub trait Spill: Send + Sync {
    fn append(&mut self, bytes: &[u8]) -> Result<(), String>;

    /// Reads just what one call has appended at `offset`.
    fn read(&self, offset: u64, bytes: &mut [u8]) -> Result<(), String>;
}

/// Whose transactions under older schemas a run must follow. See [`Access::follow_older_schemas`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SchemaBarrier {
    /// This site's, and with them those of every site that writes rows of which this site is the first writer.
    ThisSite,
    /// Every site's. It is only for a transaction that writes the catalog, which is then refused while any site is away.
    AllSites,
}

/// Runs programs. To the protocol, programs and answers are only bytes.
pub trait Executor: Send + Sync {
    /// Given the same reads, this must do and answer the same: time and random seeds belong in the program.
    fn run(&self, program: &[u8], access: &mut dyn Access) -> Result<Verdict, Stop>;

    /// What to call a fragment's table in a message to an operator. It may read only the schema.
    fn table_name(&self, fragment: Fragment, access: &mut dyn Access) -> String {
        let named = access.placement().layout_name(fragment.table.layout);
        named.map_or_else(|| format!("#{}", fragment.table.serial), str::to_owned)
    }

    /// The names of these tables, for an operator. It leaves out indexes and tables that have been dropped, and may read
    /// only the schema.
    fn table_names(&self, tables: &[TableId], access: &mut dyn Access) -> Vec<(TableId, String)> {
        tables.iter().map(|&table| (table, self.table_name(Fragment { table, ..Fragment::SCHEMA }, access))).collect()
    }

    /// The tables in the catalog, and what each function may do. It may read only the schema.
    fn catalog_uses(&self, _access: &mut dyn Access) -> Result<CatalogUses, Stop> {
        Ok(CatalogUses::default())
    }

    /// A row's `value` with no more in it than `summary` keeps, in the same format. Two rows have the same summary if
    /// this gives the same bytes for both. Keeping more is safe, and so is giving back a value that it cannot read.
    fn summarize(&self, value: &Bytes, _summary: &Summary) -> Bytes {
        value.clone()
    }
}

#[derive(Clone, Debug, Default)]
pub struct CatalogUses {
    /// Each with its indexes.
    pub tables: BTreeMap<TableId, Vec<TableId>>,
    pub functions: Vec<FunctionUses>,
    /// The tables that no statement names: the counters of sequences and, if there are functions, notifications and claims.
    /// A counter comes with the table whose column it fills, if there is one.
    pub hidden: BTreeMap<TableId, Option<TableId>>,
}

/// The tables that a function may use, with all those that it calls.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FunctionUses {
    /// Each with whether the rows may be another site's.
    pub reads: BTreeMap<LayoutId, bool>,
    pub writes: BTreeSet<TableId>,
    /// What its reads need of rows that may be another site's, as far as that is known before it runs. `None` is whole rows.
    pub needs: BTreeSet<(TableId, Option<Summary>)>,
}

/// How a run ended of its own accord.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verdict {
    /// False if the program failed: its writes are dropped, and its answer tells why.
    pub commit: bool,
    /// Whether it failed because an answer that its client has seen no longer holds.
    pub has_lost: bool,
    /// Whether its client has named counters, and so expects the summaries that it has read to be promised.
    pub has_counters: bool,
    /// Those that end if it commits. It must not if one that conflicts has ended in a commit while it had them.
    pub locks: Vec<crate::RowLock>,
    pub answer: Bytes,
}

/// Why a run cannot go on. Pass it up unchanged: whoever started the run knows what to do.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Stop {
    /// This site holds no copy that this transaction may use.
    #[n(0)]
    NotHeld(#[n(0)] Fragment),
    /// A write to rows that this site does not own.
    #[n(1)]
    NotOwned(#[n(0)] Fragment),
    /// A write in a read-only transaction.
    #[n(2)]
    ReadOnly,
    /// More rows or bytes than one transaction may write, or more memory than it may hold.
    #[n(3)]
    TooLarge,
    /// The run has had its share of the thread, or has been cancelled.
    #[n(4)]
    OutOfTime,
    /// The copy is not complete at this run's position.
    #[n(5)]
    Incomplete,
    /// The disk failed.
    #[n(6)]
    Disk(#[n(0)] String),
    /// Other large statements are using the memory pool. It may be tried again.
    #[n(7)]
    OutOfMemory,
    /// A site that could write these rows has been lost. See [`crate::Withheld`].
    #[n(8)]
    Withheld(#[n(0)] Fragment),
    /// This site has handed over its rows for good.
    #[n(9)]
    Retired,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    pub value: Bytes,
    /// The hidden column `_version`.
    pub version: u64,
    /// Where it was written, or [`Position::MAX`] if by this very transaction.
    pub position: Position,
}

/// The row of a used request id.
pub struct RequestRecord<'a> {
    pub key: Bytes,
    pub value: Bytes,
    /// How much of the value tells which request it is. The rest is the answers.
    pub header_bytes: usize,
    /// The header with short digests, for a receipt. From format 13.
    pub brief_header: Option<Bytes>,
    /// Works out a few digests that tell it from other requests, for a receipt that has no room for the header.
    pub outline: Box<dyn Fn() -> Vec<u8> + 'a>,
}

/// See [`Access::traceable_requests`]. An id may come more than once.
pub struct TracedRequest {
    /// Where to go on after it, at the same node. Those with one place come together.
    pub place: Bytes,
    pub key: Bytes,
}

/// See [`Access::trace_request`].
pub struct Trace {
    pub position: Position,
    /// The value of its [`RequestRecord`], only the header, or nothing.
    pub record: Bytes,
    /// If the record is empty, this may be its [`RequestRecord::outline`].
    pub outline: Bytes,
    pub fate: Fate,
}

/// Whether a transaction's writes have outlived its site.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Kept,
    Lost,
    /// Only some have, or this site cannot tell.
    InDoubt,
}

/// One batch of a scan or of the change feed. It is bounded in bytes as well as in rows, so a page that is shorter than
/// the limit need not be the last.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page<T> {
    pub rows: Vec<T>,
    /// Whether the page ended because it was full, so that more rows may follow. A full page is never empty.
    pub is_full: bool,
}

impl Page<(Bytes, Row)> {
    /// Narrows `span`, which this page was read from, to the part that is still to be read. Returns whether there is any.
    pub fn advance(&self, span: &mut Span, direction: Direction) -> bool {
        match (self.rows.last().filter(|_| self.is_full), direction) {
            (None, _) => return false,
            (Some((last, _)), Direction::Forward) => span.start = Span::after(last),
            (Some((last, _)), Direction::Backward) => span.end = last.clone(),
        }
        !span.is_empty()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Forward,
    Backward,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum Operation {
    #[n(0)]
    Insert,
    #[n(1)]
    Update,
    #[n(2)]
    Delete,
    /// An update after which the row [spells its key](Access::spell_key) otherwise. From format 11 on.
    #[n(3)]
    Respell,
    /// An update that came of a delete and an insert. From format 13 on.
    #[n(4)]
    Replace,
    /// An update that takes a unique value from a row that the feed has later. This and the next two are from format 13 on.
    #[n(5)]
    Take,
    /// The same, if another update takes a unique value from it.
    #[n(6)]
    Exchange,
    /// A [`Self::Take`] that came of a delete and an insert.
    #[n(7)]
    Retake,
}

impl Operation {
    /// The order of one transaction's changes in a feed. What frees a unique value comes before what may take it.
    pub const FEED_ORDER: [Self; 3] = [Self::Delete, Self::Update, Self::Insert];

    /// Its index in [`Self::FEED_ORDER`].
    pub fn place_in_feed(self) -> usize {
        let kind = if matches!(self, Self::Delete | Self::Insert) { self } else { Self::Update };
        Self::FEED_ORDER.iter().take_while(|&&earlier| earlier != kind).count()
    }
}

/// One row of the change feed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    pub seq: u64,
    pub position: Position,
    pub operation: Operation,
    pub key: Bytes,
    /// For a delete, the [spelling of its key](Access::spell_key), or nothing.
    pub value: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Changes {
    Found(Page<Change>),
    /// Changes up to and including this number are no longer kept.
    Gone {
        through_seq: u64,
    },
}
