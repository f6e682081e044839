//! Stands between one call and the store: enforces READ ONLY and the role's rights, notes which rows were read, and
//! marks where the SQL layer ends, for the sake of panics.
//!
//! The notes only serve to queue for rows, and to name the row in a `40001`. Whether a transaction commits never depends on them.

use bytes::Bytes;
use tidemark_base::{
    Access, Changes, CopyState, Direction, Fragment, OwnerId, Placement, Position, Row, SiteId, Span, Stop, TableId,
};
use tidemark_sql::Rights;

use crate::panics::in_storage;

const READS_MAX: usize = 256;

/// Keys of users' rows, each with the position of the version that was seen, if there was one.
pub type Reads = Vec<(Bytes, Option<Position>)>;

pub struct Guard<'a> {
    inner: &'a mut dyn Access,
    read_only: bool,
    rights: Rights,
    /// Set once it has stopped a write to the schema for lack of rights.
    pub has_denied_schema: bool,
    reads: Option<Reads>,
    /// The rows that were selected `FOR UPDATE`, if reads are kept.
    pub for_update: Vec<Bytes>,
}

/// The row most likely to have made two runs of one call differ, given where the transaction's `snapshot` now stands.
pub fn culprit<'a>(before: &'a Reads, after: &'a Reads, snapshot: Option<Position>) -> Option<&'a Bytes> {
    let written_since = || after.iter().find(|read| read.1 > snapshot && !before.contains(read));
    let no_longer_seen = || before.iter().find(|read| !after.contains(read));
    // A row that the transaction wrote itself looks the same in both runs, whatever lay beneath.
    let own = || after.iter().find(|read| read.1 == Some(Position::MAX));
    written_since().or_else(no_longer_seen).or_else(own).or(after.first()).map(|(key, _)| key)
}

impl<'a> Guard<'a> {
    pub fn new(inner: &'a mut dyn Access, read_only: bool, keep_reads: bool) -> Self {
        let reads = keep_reads.then(Vec::new);
        Self { inner, read_only, rights: Rights::Reader, has_denied_schema: false, reads, for_update: Vec::new() }
    }

    /// Without this, it lets nothing be written.
    pub fn with_rights(self, rights: Rights) -> Self {
        Self { rights, ..self }
    }

    pub fn into_reads(self) -> Reads {
        self.reads.unwrap_or_default()
    }

    fn note(&mut self, key: &[u8], row: Option<&Row>) {
        if let Some(reads) = &mut self.reads
            && reads.len() < READS_MAX
            && !Fragment::of(key).is_schema()
        {
            reads.push((Bytes::copy_from_slice(key), row.map(|row| row.position)));
        }
    }

    fn writable(&mut self, is_schema: bool) -> Result<&mut dyn Access, Stop> {
        self.check_may_write()?;
        if is_schema && self.rights < Rights::Administrator {
            self.has_denied_schema = true;
            return Err(Stop::ReadOnly);
        }
        Ok(self.inner)
    }
}

impl Access for Guard<'_> {
    fn placement(&self) -> &Placement {
        self.inner.placement()
    }

    fn site(&self) -> SiteId {
        self.inner.site()
    }

    fn owners(&self, table: TableId) -> Vec<OwnerId> {
        in_storage(|| self.inner.owners(table))
    }

    fn get(&mut self, key: &[u8]) -> Result<Option<Row>, Stop> {
        let row = in_storage(|| self.inner.get(key))?;
        self.note(key, row.as_ref());
        Ok(row)
    }

    fn scan(&mut self, span: &Span, direction: Direction, limit: usize) -> Result<Vec<(Bytes, Row)>, Stop> {
        let rows = in_storage(|| self.inner.scan(span, direction, limit))?;
        rows.iter().for_each(|(key, row)| self.note(key, Some(row)));
        Ok(rows)
    }

    fn is_past_version(&mut self, key: &[u8], version: u64) -> Result<bool, Stop> {
        let is_past = in_storage(|| self.inner.is_past_version(key, version))?;
        if is_past {
            self.note(key, None);
        }
        Ok(is_past)
    }

    fn note_for_update(&mut self, key: &[u8]) {
        if self.reads.is_some() && self.for_update.len() < READS_MAX {
            self.for_update.push(Bytes::copy_from_slice(key));
        }
    }

    fn check_may_write(&self) -> Result<(), Stop> {
        if self.read_only || self.rights < Rights::Writer { Err(Stop::ReadOnly) } else { Ok(()) }
    }

    fn may_see_verifiers(&self) -> bool {
        self.rights == Rights::Administrator
    }

    fn put(&mut self, key: Bytes, value: Bytes) -> Result<u64, Stop> {
        in_storage(|| self.writable(Fragment::of(&key).is_schema())?.put(key, value))
    }

    fn delete(&mut self, key: Bytes) -> Result<(), Stop> {
        in_storage(|| self.writable(Fragment::of(&key).is_schema())?.delete(key))
    }

    fn drop_table(&mut self, table: TableId) -> Result<(), Stop> {
        in_storage(|| self.writable(true)?.drop_table(table))
    }

    fn changes(&mut self, fragment: Fragment, after_seq: u64, limit: usize) -> Result<Changes, Stop> {
        in_storage(|| self.inner.changes(fragment, after_seq, limit))
    }

    fn copy_state(&self, fragment: Fragment) -> Option<CopyState> {
        in_storage(|| self.inner.copy_state(fragment))
    }

    fn spend(&mut self, units: u32) -> Result<(), Stop> {
        in_storage(|| self.inner.spend(units))
    }
}
