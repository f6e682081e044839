//! Stands between one call and the store: enforces READ ONLY and the role's rights, notes which rows were read, and
//! marks where the SQL layer ends, for the sake of panics. It also puts the keys of temporary tables in their session's [`Room`].
//!
//! The notes of rows only serve to queue for them, and to name one in a `40001`. Whether a transaction commits never depends on those.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::{
    Access, CatalogKeys, CatalogMark, Changes, ClusterView, CopyState, Direction, Fragment, Keeper, LaneTerms,
    PackedPage, Packing, Page, Placement, Position, Row, SchemaBarrier, Scratch, SiteId, Span, Spill, Stop, Summary,
    TableId, adapter,
};
use tidemark_sql::temporary::{self, Room};
use tidemark_sql::{Group, Rights};
use tidemark_value::SqlError;

use super::Call;
use super::stopwatch::Stopwatch;
use crate::errors::{self, denied};
use crate::panics::in_storage;

const READS_MAX: usize = 256;

/// A look at one of users' rows.
#[derive(Debug, PartialEq, Eq, Encode, Decode)]
pub struct Read {
    #[cbor(n(0), with = "adapter")]
    pub key: Bytes,
    /// Where the version that was seen was written, if there was one.
    #[n(1)]
    pub written: Option<Position>,
}

pub struct Guard<'a> {
    inner: &'a mut dyn Access,
    read_only: bool,
    rights: Rights,
    /// Set once it has stopped a write to the schema for lack of rights.
    has_denied_schema: bool,
    /// Whether it has let through a write to anything but the schema.
    pub has_written_rows: bool,
    pub has_written_any: bool,
    /// The same, without a write that has stopped the run.
    pub has_stored: bool,
    pub has_written_schema: bool,
    /// The same for the session's own part of the catalog.
    pub has_defined_temporary: bool,
    /// How many times it has let a table's row be written.
    pub rows_written: u64,
    notes: Option<Notes>,
    stopwatch: Option<Stopwatch>,
    room: Option<Room>,
}

/// Which rows one call came upon, up to a limit.
#[derive(Debug, Default)]
pub struct Notes {
    pub reads: Vec<Read>,
    /// The rows that it selected `FOR UPDATE`.
    pub for_update: Vec<Bytes>,
    /// Whether it is known to have looked at no rows whose writes would be sent to another site. This has no limit.
    pub has_stayed_home: bool,
}

/// The row most likely to have made two runs of one call differ, given where the transaction's `snapshot` now stands.
pub fn culprit<'a>(before: &'a [Read], after: &'a [Read], snapshot: Option<Position>) -> Option<&'a Bytes> {
    let written_since = || after.iter().find(|read| read.written > snapshot && !before.contains(read));
    let no_longer_seen = || before.iter().find(|read| !after.contains(read));
    // A row that the transaction wrote itself looks the same in both runs, whatever lay beneath.
    let own = || after.iter().find(|read| read.written == Some(Position::MAX));
    written_since().or_else(no_longer_seen).or_else(own).or(after.first()).map(|read| &read.key)
}

impl<'a> Guard<'a> {
    /// For one call, by a role with these `rights`.
    pub fn new(inner: &'a mut dyn Access, call: &Call, rights: Rights, has_stopwatch: bool) -> Self {
        let stopwatch = has_stopwatch.then(Stopwatch::default);
        Self { read_only: call.read_only, rights, stopwatch, ..Self::reading(inner) }
    }

    /// It lets nothing be written.
    pub fn reading(inner: &'a mut dyn Access) -> Self {
        Self {
            inner,
            read_only: true,
            rights: Rights::READER,
            has_denied_schema: false,
            has_written_rows: false,
            has_written_any: false,
            has_stored: false,
            has_written_schema: false,
            has_defined_temporary: false,
            rows_written: 0,
            notes: None,
            stopwatch: None,
            room: None,
        }
    }

    pub fn in_room(self, room: Option<Room>) -> Self {
        Self { room, ..self }
    }

    /// For a key of a temporary table. Without a room there is none.
    #[cold]
    fn get_temporary(&mut self, key: &[u8]) -> Result<Option<Row>, Stop> {
        let key = self.room.map(|room| room.stored(key, self.inner));
        key.map_or(Ok(None), |key| in_storage(|| self.inner.get(&key)))
    }

    #[cold]
    fn scan_temporary<T>(
        &mut self,
        span: &Span,
        scan: impl FnOnce(&mut dyn Access, &Span) -> Result<Page<(Bytes, T)>, Stop>,
    ) -> Result<Page<(Bytes, T)>, Stop> {
        let Some(room) = self.room else { return Ok(Page { rows: Vec::new(), is_full: false }) };
        let span = room.stored_span(span, self.inner);
        let mut page = in_storage(|| scan(self.inner, &span))?;
        page.rows.iter_mut().for_each(|(key, _)| *key = room.own(key).expect("it is in the span"));
        Ok(page)
    }

    /// For a key that is to be written.
    #[inline]
    fn stored(&mut self, key: Bytes) -> Bytes {
        if !is_temporary(&key) {
            return key;
        }
        self.has_defined_temporary |= Fragment::of(&key) == temporary::CATALOG;
        self.room.expect("no temporary table is made or found without a room").stored(&key, self.inner)
    }

    pub fn keep_notes(&mut self) {
        self.notes = Some(Notes { has_stayed_home: true, ..Notes::default() });
    }

    pub fn move_notes_to(&mut self, notes: &mut Notes) {
        self.notes.iter_mut().for_each(|own| std::mem::swap(own, notes));
    }

    pub fn has_stayed_home(&self) -> bool {
        self.notes.as_ref().is_some_and(|it| it.has_stayed_home)
    }

    pub fn into_notes(self) -> Notes {
        self.notes.unwrap_or_default()
    }

    /// What to tell the client of a [`Stop::ReadOnly`], if it was this guard's.
    pub fn objection(&self) -> Option<SqlError> {
        match self.rights.level {
            _ if self.read_only => Some(errors::read_only("a write")),
            Group::Reader => Some(denied(Group::Writer)),
            _ => self.has_denied_schema.then(|| denied(Group::Administrator)),
        }
    }

    /// Before a look at `key`, or at a span that starts there, whatever it finds.
    #[inline]
    fn note_look(&mut self, key: &[u8]) {
        if let Some(notes) = self.notes.as_mut().filter(|it| it.has_stayed_home) {
            let fragment = Fragment::of(key);
            notes.has_stayed_home = !fragment.is_users() || self.inner.destination(fragment).is_none();
        }
    }

    fn note(&mut self, key: &[u8], row: Option<&Row>) {
        if let Some(Notes { reads, .. }) = &mut self.notes
            && reads.len() < READS_MAX
            && !Fragment::of(key).is_schema()
        {
            reads.push(Read { key: Bytes::copy_from_slice(key), written: row.map(|row| row.position) });
        }
    }

    fn writable_at(&mut self, key: &[u8]) -> Result<&mut dyn Access, Stop> {
        let fragment = Fragment::of(key);
        self.rows_written += u64::from(!fragment.is_schema() && !fragment.table.is_index());
        self.writable(fragment.is_schema())
    }

    fn writable(&mut self, is_schema: bool) -> Result<&mut dyn Access, Stop> {
        self.check_may_write()?;
        if is_schema && !self.rights.may_administer() {
            self.has_denied_schema = true;
            return Err(Stop::ReadOnly);
        }
        self.has_written_rows |= !is_schema;
        self.has_written_any = true;
        self.has_written_schema |= is_schema;
        Ok(self.inner)
    }
}

impl ClusterView for Guard<'_> {
    fn placement(&self) -> &Placement {
        self.inner.placement()
    }

    fn site(&self) -> SiteId {
        self.inner.site()
    }

    fn client_site(&self) -> SiteId {
        self.inner.client_site()
    }

    fn writing_site(&self) -> SiteId {
        self.inner.writing_site()
    }

    fn destination(&self, fragment: Fragment) -> Option<SiteId> {
        self.inner.destination(fragment)
    }

    fn keeper_of_locks(&self) -> Option<Keeper> {
        self.inner.keeper_of_locks()
    }

    fn upgraded_at(&self) -> Option<tidemark_base::Tick> {
        self.inner.upgraded_at()
    }

    fn format(&self) -> tidemark_base::Format {
        self.inner.format()
    }

    fn holds(&self, fragment: Fragment) -> bool {
        in_storage(|| self.inner.holds(fragment))
    }

    fn may_be_torn(&self, fragment: Fragment) -> bool {
        self.inner.may_be_torn(fragment)
    }

    fn remains_of(&self, fragment: Fragment) -> Option<u64> {
        in_storage(|| self.inner.remains_of(fragment))
    }

    fn sites_away(&self) -> &[SiteId] {
        self.inner.sites_away()
    }

    fn has_whole_copy(&self, fragment: Fragment) -> bool {
        in_storage(|| self.inner.has_whole_copy(fragment))
    }

    fn follows_gathering(&self, owner: tidemark_base::OwnerId, position: Position) -> bool {
        self.inner.follows_gathering(owner, position)
    }

    fn is_schema_change_immediate(&self) -> bool {
        in_storage(|| self.inner.is_schema_change_immediate())
    }

    fn lane_terms(&self, writer: SiteId, fragment: Fragment) -> Option<LaneTerms> {
        in_storage(|| self.inner.lane_terms(writer, fragment))
    }

    fn copy_state(&self, fragment: Fragment) -> Option<CopyState> {
        in_storage(|| self.inner.copy_state(fragment))
    }
}

impl Access for Guard<'_> {
    fn get(&mut self, key: &[u8]) -> Result<Option<Row>, Stop> {
        if is_temporary(key) {
            return self.get_temporary(key);
        }
        self.note_look(key);
        let row = in_storage(|| self.inner.get(key))?;
        self.note(key, row.as_ref());
        Ok(row)
    }

    fn scan(&mut self, span: &Span, direction: Direction, limit: usize) -> Result<Page<(Bytes, Row)>, Stop> {
        if is_temporary(&span.start) {
            return self.scan_temporary(span, |inner, span| inner.scan(span, direction, limit));
        }
        self.note_look(&span.start);
        let page = in_storage(|| self.inner.scan(span, direction, limit))?;
        page.rows.iter().for_each(|(key, row)| self.note(key, Some(row)));
        Ok(page)
    }

    fn get_summary(&mut self, key: &[u8], summary: &Summary) -> Result<Option<Row>, Stop> {
        if is_temporary(key) {
            return self.get_temporary(key);
        }
        self.note_look(key);
        let row = in_storage(|| self.inner.get_summary(key, summary))?;
        self.note(key, row.as_ref());
        Ok(row)
    }

    fn scan_summaries(
        &mut self,
        span: &Span,
        direction: Direction,
        limit: usize,
        summary: &Summary,
    ) -> Result<Page<(Bytes, Row)>, Stop> {
        if is_temporary(&span.start) {
            return self.scan(span, direction, limit);
        }
        self.note_look(&span.start);
        let page = in_storage(|| self.inner.scan_summaries(span, direction, limit, summary))?;
        page.rows.iter().for_each(|(key, row)| self.note(key, Some(row)));
        Ok(page)
    }

    fn scan_packed(
        &mut self,
        scan: (&Span, Direction, usize),
        summary: Option<&Summary>,
        packing: Packing,
    ) -> Result<Option<PackedPage>, Stop> {
        if is_temporary(&scan.0.start) {
            return Ok(None);
        }
        self.note_look(&scan.0.start);
        let page = in_storage(|| self.inner.scan_packed(scan, summary, packing))?;
        if let Some((page, Notes { reads, .. })) = page.as_ref().zip(self.notes.as_mut()) {
            let rows = page.rows().take(READS_MAX.saturating_sub(reads.len()));
            reads.extend(rows.map(|row| Read { key: Bytes::copy_from_slice(row.key), written: Some(row.position) }));
        }
        Ok(page)
    }

    fn read_whole_catalog(&mut self) -> Result<Option<CatalogMark>, Stop> {
        in_storage(|| self.inner.read_whole_catalog())
    }

    fn mark_catalog(&self, keys: &CatalogKeys) -> Option<CatalogMark> {
        in_storage(|| self.inner.mark_catalog(keys))
    }

    fn read_again(&mut self, keys: &CatalogKeys, mark: &CatalogMark) -> Result<bool, Stop> {
        in_storage(|| self.inner.read_again(keys, mark))
    }

    fn is_past_version(&mut self, key: &[u8], version: u64) -> Result<bool, Stop> {
        self.note_look(key);
        let is_past = in_storage(|| self.inner.is_past_version(key, version))?;
        if is_past {
            self.note(key, None);
        }
        Ok(is_past)
    }

    fn last_written(&mut self, key: &[u8]) -> Result<Option<Position>, Stop> {
        self.note_look(key);
        in_storage(|| self.inner.last_written(key))
    }

    fn peek(&mut self, key: &[u8]) -> Result<Option<Bytes>, Stop> {
        if is_temporary(key) {
            return Ok(self.get_temporary(key)?.map(|row| row.value));
        }
        self.note_look(key);
        in_storage(|| self.inner.peek(key))
    }

    fn peek_page(&mut self, span: &Span, direction: Direction, limit: usize) -> Result<Page<(Bytes, Bytes)>, Stop> {
        if is_temporary(&span.start) {
            return self.scan_temporary(span, |inner, span| inner.peek_page(span, direction, limit));
        }
        self.note_look(&span.start);
        in_storage(|| self.inner.peek_page(span, direction, limit))
    }

    fn traceable_requests(&mut self, after: &[u8]) -> Result<Vec<tidemark_base::TracedRequest>, Stop> {
        in_storage(|| self.inner.traceable_requests(after))
    }

    fn note_for_update(&mut self, key: &[u8], indexes: &mut dyn Iterator<Item = TableId>) {
        if is_temporary(key) {
            return;
        }
        self.inner.note_for_update(key, indexes);
        if let Some(Notes { for_update, .. }) = &mut self.notes
            && for_update.len() < READS_MAX
        {
            for_update.push(Bytes::copy_from_slice(key));
        }
    }

    fn check_may_write(&self) -> Result<(), Stop> {
        if self.read_only || !self.rights.may_write() { Err(Stop::ReadOnly) } else { Ok(()) }
    }

    fn has_temporary_tables(&self) -> bool {
        self.room.is_some()
    }

    fn may_see_verifiers(&self) -> bool {
        self.rights.may_administer()
    }

    fn put(&mut self, key: Bytes, value: Bytes) -> Result<u64, Stop> {
        let key = self.stored(key);
        in_storage(|| self.writable_at(&key)?.put(key, value)).inspect(|_| self.has_stored = true)
    }

    fn put_moved(&mut self, key: Bytes, value: Bytes, version: u64) -> Result<u64, Stop> {
        let key = self.stored(key);
        in_storage(|| self.writable_at(&key)?.put_moved(key, value, version)).inspect(|_| self.has_stored = true)
    }

    fn put_given(&mut self, key: Bytes, value: Bytes) -> Result<u64, Stop> {
        let key = self.stored(key);
        in_storage(|| self.writable_at(&key)?.put_given(key, value)).inspect(|_| self.has_stored = true)
    }

    fn delete(&mut self, key: Bytes) -> Result<(), Stop> {
        let key = self.stored(key);
        in_storage(|| self.writable_at(&key)?.delete(key)).inspect(|_| self.has_stored = true)
    }

    fn spell_key(&mut self, key: Bytes, old: Option<Bytes>, new: Option<Bytes>) {
        if !is_temporary(&key) {
            self.inner.spell_key(key, old, new);
        }
    }

    fn note_unique_entry(&mut self, table: TableId, entry: &Bytes, length: usize) -> Result<(), Stop> {
        if is_temporary(entry) { Ok(()) } else { in_storage(|| self.inner.note_unique_entry(table, entry, length)) }
    }

    fn note_handover(&mut self, giver: Bytes, taker: Bytes) {
        self.inner.note_handover(giver, taker);
    }

    fn versions_of_updated(&mut self, key: &[u8]) -> Result<Option<(Bytes, Bytes)>, Stop> {
        if is_temporary(key) { Ok(None) } else { in_storage(|| self.inner.versions_of_updated(key)) }
    }

    fn has_handed_over(&self, table: TableId) -> bool {
        self.inner.has_handed_over(table)
    }

    fn scratch(&mut self) -> &mut Scratch {
        self.inner.scratch()
    }

    fn has_scratch(&self) -> bool {
        self.inner.has_scratch()
    }

    fn drop_table(&mut self, table: TableId) -> Result<(), Stop> {
        in_storage(|| self.writable(true)?.drop_table(table))
    }

    fn keys_written(&self, fragment: Fragment) -> Vec<Bytes> {
        in_storage(|| self.inner.keys_written(fragment))
    }

    fn has_written(&self, key: &[u8]) -> bool {
        let stored = self.room.filter(|_| is_temporary(key)).map(|room| room.stored(key, self.inner));
        in_storage(|| self.inner.has_written(stored.as_deref().unwrap_or(key)))
    }

    fn first_deleted(&self, span: &Span) -> Option<Bytes> {
        in_storage(|| self.inner.first_deleted(span))
    }

    fn begin_attempt(&mut self) {
        self.inner.begin_attempt();
    }

    fn end_attempt(&mut self, is_kept: bool) {
        self.inner.end_attempt(is_kept);
    }

    fn fence_catalog_writes(&mut self, are_fenced: bool) {
        self.inner.fence_catalog_writes(are_fenced);
    }

    fn allow_restored_row(&mut self) {
        self.inner.allow_restored_row();
    }

    fn follow_older_schemas(&mut self, barrier: SchemaBarrier) {
        in_storage(|| self.inner.follow_older_schemas(barrier));
    }

    fn hold_fragment(&mut self, fragment: Fragment) -> Result<(), Stop> {
        in_storage(|| self.writable(true)?.hold_fragment(fragment))
    }

    fn version_bound(&mut self, fragment: Fragment, length: u64) -> u64 {
        in_storage(|| self.inner.version_bound(fragment, length))
    }

    fn last_change(&mut self, fragment: Fragment) -> Result<Option<(u64, Position)>, Stop> {
        in_storage(|| self.inner.last_change(fragment))
    }

    fn changes(&mut self, fragment: Fragment, after_seq: u64, limit: usize) -> Result<Changes, Stop> {
        in_storage(|| self.inner.changes(fragment, after_seq, limit))
    }

    fn spend(&mut self, units: u32) -> Result<(), Stop> {
        let units = self.stopwatch.as_mut().map_or(units, |stopwatch| stopwatch.charge(units, Instant::now));
        in_storage(|| self.inner.spend(units))
    }

    fn has_reached(&self, position: tidemark_base::Position) -> bool {
        self.inner.has_reached(position)
    }

    fn is_beyond_feed(&mut self, fragment: Fragment) -> Result<bool, Stop> {
        in_storage(|| self.inner.is_beyond_feed(fragment))
    }

    fn spill(&self) -> Option<Box<dyn Spill>> {
        in_storage(|| self.inner.spill())
    }

    fn fix_position(
        &mut self,
        fragments: &[Fragment],
        are_read: bool,
    ) -> Result<Option<tidemark_base::FixedPosition>, Stop> {
        in_storage(|| self.inner.fix_position(fragments, are_read))
    }

    fn pause(&mut self) {
        in_storage(|| self.inner.pause());
    }

    fn elapsed(&self) -> Duration {
        static FIRST: LazyLock<Instant> = LazyLock::new(Instant::now);
        if self.stopwatch.is_some() { FIRST.elapsed() } else { Duration::ZERO }
    }

    fn hold(&mut self, bytes: usize) -> Result<(), Stop> {
        in_storage(|| self.inner.hold(bytes))
    }
}

/// Whether it is a session's own name for a key, and not yet the store's.
#[inline]
fn is_temporary(key: &[u8]) -> bool {
    let table = Fragment::of(key).table;
    table.is_temporary() && table != temporary::ROOMS
}
