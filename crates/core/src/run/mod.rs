//! One execution attempt of a transaction, called a run: [`Access`] on a node's rows at one position, with its writes
//! buffered until the leader decides that this attempt commits.
//!
//! This is also where a transaction's use of the node is limited. Every read, write and step of computation spends from a
//! [`Budget`] of time, and all that it holds is reserved from a memory pool. Reads come in pages that are bounded in bytes,
//! so no single call can overshoot either limit by more than one page or one row.

mod access;
mod ahead;
#[cfg(debug_assertions)]
pub(crate) mod audit;
mod baled;
mod catalog;
mod changed;
mod feed;
mod footprint;
mod forwarded;
mod handovers;
mod holdings;
mod memo;
mod memory;
mod numbering;
mod overlay;
mod ran;
mod reading;
mod receipts;
mod repeats;
mod rows;
mod shelf;
mod sort_key;
mod summary_changes;
mod unfinished_reseed;

use std::collections::BTreeSet;

use bytes::Bytes;
use tidemark_base::{
    Access, ClusterView, Direction, Fragment, Keys, Moment, Position, SiteId, Stop, Workload, allocated,
};

pub(crate) use self::ahead::{Basis, Rewritten, RunAhead};
pub(crate) use self::changed::Changed;
pub(crate) use self::footprint::{ReadIndex, Reads, WriteSet};
pub(crate) use self::memo::Memo;
use self::numbering::{Above, SKIPPED_MAX};
pub(crate) use self::numbering::{
    HEADROOM, Numbering, deletions_key, is_deletions_key, is_rowless_key, request_id_key,
};
pub(crate) use self::overlay::Overlay;
pub(crate) use self::ran::{ChangesSchema, FirstTry, Lookout, Packed, Ran};
pub(crate) use self::receipts::receipt_for_restored;
use self::rows::Rows;
pub(crate) use self::sort_key::SortKey;
pub(crate) use self::summary_changes::SummaryChanges;
use crate::read::{Pin, ReadRequest, View};
use crate::rules::Read;
use crate::site::{Frontier, Limit, UnstoredChanges};
use crate::{CopiesRead, DiskError, Sender};

/// What reads and writes cost, in units of [`Access::spend`].
const GET_UNITS: u32 = 20;
const SCANNED_ROW_UNITS: u32 = 4;
/// How many bytes the store can decompress and copy in one unit.
const BYTES_PER_UNIT: usize = 100;
/// How often a long run looks up to see whether it should stop.
const UNITS_BETWEEN_CHECKS: u64 = 10_000;
/// A snapshot that gets this far may outlast the window of history. Shorter ones are spared the search for what to keep.
const UNITS_BEFORE_PINNING_LIMITS: u64 = 100_000;
const BULK_WRITES_MIN: usize = 512;
const DISCARDED_MAX: usize = 64;

/// The row itself, and the records that go with it, such as its request id's.
const RESTORED_ROW_WRITES_MAX: usize = 8;

/// How much one run may do before it gets [`Stop::OutOfTime`].
#[derive(Clone, Copy)]
pub struct Budget<'a> {
    /// In units of [`Access::spend`].
    pub units: u64,
    /// Asked now and then; true ends the run.
    pub interrupted: &'a dyn Fn() -> bool,
    /// Whose share of the memory pool it draws on. None is the founder, or the node itself.
    pub sender: Option<Sender>,
}

/// How a run keeps the read rule.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Discipline {
    /// At each read. Where a copy is not complete, the run's position moves back to where it is.
    Snapshot,
    /// Afterwards, from a note of every read. The run goes on past an incomplete copy, since
    /// what it then writes is a good guess at the fences that it will need.
    Serial,
    /// Afterwards, from a note of every read, which must also not have changed meanwhile.
    Optimistic,
}

/// A transaction may write or read report copies, but not both. Whichever it does first decides.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Usage {
    Undecided,
    ReadsReportCopy(Fragment),
    /// The same with a lost site's rows. They may have been accepted since, so that another try would be allowed.
    ReadsWithheld(Fragment),
    /// Even if its writes have cancelled out, as when it deletes a row that it has inserted.
    Writes,
}

pub(crate) struct Run<'a> {
    view: &'a View,
    frontier: &'a Frontier,
    rows: Rows<'a>,
    discipline: Discipline,
    workload: Workload,
    now: Moment,
    budget: Budget<'a>,
    pub can_write: bool,
    /// The client's site, if that is another.
    forwarded_from: Option<SiteId>,
    /// For a snapshot: the site whose writes it [rehearses](forwarded).
    pub rehearses_for: Option<SiteId>,
    /// Whether a rehearsal has read rows that any other site writes, be it this one.
    pub has_strayed: bool,
    pub usage: Usage,
    pub at: Position,
    pub writes: WriteSet,
    pub reads: Reads,
    numbering: Numbering,
    deleted_from: Vec<Fragment>,
    /// Only for a run that may have to be repeated.
    memo: Option<Memo>,
    /// The newest version that was read, deletions included. The run would have gone the same at any position since.
    pub newest_seen: Position,
    /// Likewise what it has read that other sites write.
    pub copies_read: Option<CopiesRead>,
    /// How far the time of any site whose rows a snapshot has read may be ahead of this one's.
    pub time_lead: std::time::Duration,
    /// Whether a snapshot has read a group's rows that another site may have changed since, and said so to its client.
    pub may_miss_commit: bool,
    /// What last made a snapshot move back.
    pub limit: Option<Limit>,
    /// Keeps a long run's versions from being collected.
    pub pin: Option<Pin>,
    /// The same for the positions to which a copy that it has yet to read may send it back.
    pub limit_pins: Option<Vec<Pin>>,
    /// With this, a long snapshot gives up as soon as it has moved back too far for its answer to be accepted.
    pub request: Option<ReadRequest>,
    /// When the statement came, if its snapshot is one that can wait.
    pub asked_at: Option<Moment>,
    /// Set if it must run again once the node has more of a feed. It is what to answer if that does not come.
    pub awaits_feed: Option<Box<crate::Refusal>>,
    pub spent: u64,
    /// Whether it must follow every site's transactions under older schemas.
    needs_all_sites: bool,
    /// Whether its writes to the catalog need a fence at present, and whether it has made any that do.
    fences_catalog_writes: bool,
    has_fenced_write: bool,
    may_use_unaccepted: bool,
    /// See [`Access::read_without`].
    away: Vec<SiteId>,
    repeats: Option<FirstTry>,
    lookout: Lookout,
    /// The fragments in which a compare-and-set has found a later version, which counts as no read.
    glimpses: BTreeSet<Fragment>,
    receipts: Vec<tidemark_wire::stream::Write>,
    /// The fragments that it keeps others from, whether or not it writes them.
    held_fragments: BTreeSet<Fragment>,
    /// The indexes of the rows that it has selected `FOR UPDATE`, as far as this site writes them.
    indexes_for_update: BTreeSet<Fragment>,
    /// What the executor has last said that it holds.
    held_bytes: usize,
    held_bytes_peak: usize,
    /// What its thread had when it began, if that is measured.
    thread_bytes_before: Option<isize>,
    /// Whether it may draw on the pool of memory.
    pub may_reserve: bool,
    feed: Option<Box<OpenFeed>>,
    failure: Option<DiskError>,
}

/// What is kept of the change feed that was read last, for its next page.
struct OpenFeed {
    /// The overlay's part of it, which is sorted only once.
    unstored: UnstoredChanges,
    /// The number and position of the last change that was returned.
    last: Option<(u64, Position)>,
    /// Those of the last change that the run sees. A query may ask for them with each of its rows.
    end: Option<(u64, Position)>,
}

impl<'a> Run<'a> {
    pub fn on_snapshot(view: &'a View, now: Moment, at: Position, workload: Workload, budget: Budget<'a>) -> Self {
        Self {
            can_write: false,
            workload,
            ..Self::new(view, &view.frontier, None, (Discipline::Snapshot, at), now, budget)
        }
    }

    /// A run at `at`, which for an optimistic one is [`Position::MAX`]. `overlay` has what `frontier` has seen and `view` has not.
    pub fn new(
        view: &'a View,
        frontier: &'a Frontier,
        overlay: Option<&'a Overlay>,
        (discipline, at): (Discipline, Position),
        now: Moment,
        budget: Budget<'a>,
    ) -> Self {
        Self {
            view,
            frontier,
            rows: Rows {
                placement: view.context.placement(),
                store: &*view.store,
                schema: &frontier.schema,
                unawaited_notes: &frontier.unawaited_notes,
                overlay,
                large_updates: &view.large_updates,
                tuning: &view.context.tuning,
                is_bulk: false,
            },
            discipline,
            workload: Workload::Write,
            now,
            budget,
            can_write: true,
            forwarded_from: None,
            rehearses_for: None,
            has_strayed: false,
            usage: Usage::Undecided,
            at,
            writes: WriteSet::default(),
            reads: Reads::default(),
            numbering: Numbering::default(),
            deleted_from: Vec::new(),
            memo: None,
            newest_seen: Position::MIN,
            copies_read: None,
            time_lead: Default::default(),
            may_miss_commit: false,
            limit: None,
            pin: None,
            limit_pins: None,
            request: None,
            asked_at: None,
            awaits_feed: None,
            spent: 0,
            needs_all_sites: false,
            fences_catalog_writes: true,
            has_fenced_write: false,
            may_use_unaccepted: false,
            away: Vec::new(),
            repeats: None,
            lookout: Lookout::default(),
            glimpses: BTreeSet::new(),
            receipts: Vec::new(),
            held_fragments: BTreeSet::new(),
            indexes_for_update: BTreeSet::new(),
            held_bytes: 0,
            held_bytes_peak: 0,
            may_reserve: true,
            thread_bytes_before: view.context.tuning.limits.measures_memory.then(allocated::thread_bytes),
            feed: None,
            failure: None,
        }
    }

    /// Has the run read from `memo` what it can, and add to it what it cannot.
    pub fn with_memo(self, mut memo: Memo) -> Self {
        memo.begin_run(self.at);
        Self { memo: Some(memo), ..self }
    }

    pub fn execute(mut self, program: &[u8]) -> Result<Ran, DiskError> {
        let context = &self.view.context;
        let (forwarded_from, program) = crate::forwarding::envelope::open(program);
        self.forwarded_from = forwarded_from;
        let result = match forwarded_from.is_none_or(|site| context.placement().has_site(site)) {
            true => context.executor.run(program, &mut self),
            false => Err(Stop::Retired),
        };
        if let Some(failure) = self.failure {
            return Err(failure);
        }
        // Writes that are discarded count too, so that a retry's lease comes with the fences that its COMMIT will need.
        let stored = |key: &[u8]| match &mut self.memo {
            Some(memo) => memo.get(key, || self.rows.get(key, self.at)),
            None => self.rows.get(key, self.at),
        };
        let summary_changes = SummaryChanges::find(&*context.executor, &self.frontier.own, &self.writes, stored)?;
        let (mut discarded, mut discarded_additions) = (Vec::new(), Vec::new());
        if !result.as_ref().is_ok_and(|verdict| verdict.commit) {
            let treatment = |key: &Bytes| tidemark_base::Housekeeping::treatment_of(Fragment::of(key).table);
            let is_contended = |key: &&Bytes| treatment(key).is_none_or(|it| it.is_contended);
            discarded.extend(self.writes.keys().filter(is_contended).take(DISCARDED_MAX).cloned());
            let grows = |&it: &Fragment| !it.is_schema() && self.writes.within(it).any(|(_, existed, _)| !existed);
            discarded_additions.extend(self.writes.fragments().filter(grows));
            // A block that lost at its FOR UPDATE has not come to the write of that row.
            let is_unwritten = |it: &&Fragment| {
                !self
                    .writes
                    .fragments()
                    .any(|written| written.table.layout == it.table.layout && written.owner == it.owner)
            };
            discarded_additions.extend(self.indexes_for_update.iter().filter(is_unwritten));
            (self.writes, self.receipts) = Default::default();
        }
        let (needs_all_sites, ran_under) = (self.needs_all_sites, self.frontier.changes.adopted);
        let schema_change = ChangesSchema { ran_under, needs_all_sites, is_fenced: self.has_fenced_write };
        let schema_change = self.writes.changes_schema().then_some(schema_change);
        let ranges = self.held_fragments.iter().filter(|_| schema_change.is_some()).map(|held| held.span()).collect();
        let Self { writes, reads, memo, newest_seen, spent, .. } = self;
        let mut ran = Ran {
            result,
            writes,
            discarded,
            discarded_additions,
            packed: None,
            ranges,
            schema_change,
            repeats: self.repeats,
            lookout: self.lookout,
            receipts: self.receipts,
            summary_changes,
            numbering: self.numbering,
            deleted_from: self.deleted_from,
            reads,
            memo,
            newest_seen,
            limit: None,
            has_met_catalog_fence: false,
            spent,
        };
        if self.discipline == Discipline::Serial {
            ran.check_reads(context, self.frontier, self.at);
        }
        Ok(ran)
    }

    fn find_unstored_changes(&mut self, fragment: Fragment) -> Result<UnstoredChanges, Stop> {
        let mut changes = Vec::new();
        for change in self.rows.overlay.into_iter().flat_map(|overlay| overlay.changes(fragment)) {
            self.spend(SCANNED_ROW_UNITS)?;
            changes.push(change);
        }
        Ok(UnstoredChanges::new(self.rows.placement, fragment, changes))
    }

    /// `brought` is the version of a row that [has moved](tidemark_base::Access::put_moved) here.
    fn write(&mut self, key: Bytes, value: Option<Bytes>, brought: Option<u64>, above: Above) -> Result<u64, Stop> {
        let fragment = Fragment::of(&key);
        if !self.can_write {
            return Err(Stop::ReadOnly);
        }
        let holding = self.writable(fragment)?;
        if fragment == Fragment::NOTES && !key.starts_with(&Fragment::note_key(self.site(), &[])) {
            return Err(Stop::NotOwned(fragment));
        }
        match self.usage {
            Usage::ReadsReportCopy(report_copy) => return Err(self.refusal_to_read(report_copy)),
            Usage::ReadsWithheld(withheld) => return Err(Stop::Withheld(withheld)),
            Usage::Undecided | Usage::Writes => {}
        }
        self.usage = Usage::Writes;
        self.has_fenced_write |= self.fences_catalog_writes && fragment.is_catalog();
        let before = match self.writes.version_before(&key) {
            Some(known) => known,
            None => self.committed(holding, &key, None)?.map(|row| row.version),
        };
        self.spend(SCANNED_ROW_UNITS + (value.as_ref().map_or(0, Bytes::len) / 256) as u32)?;
        if before.or(brought).is_none() && self.discipline != Discipline::Snapshot && !self.numbering.has(fragment) {
            deletions_key(self.rows.placement, fragment).inspect(|key| self.reads.push(Read::whole(Keys::One(key))));
        } else if before.is_some() && value.is_none() && !self.deleted_from.contains(&fragment) {
            self.deleted_from.push(fragment);
        }
        let number = before.map(|number| number + 1).max(brought).max(self.writes.kept_number(&key));
        let number = number.unwrap_or_else(|| self.first_number(&key, above));
        self.writes.may_replace |= value.is_none() && self.format() >= tidemark_base::Format::THIRTEEN;
        self.writes.insert(key, before, number, value);
        self.rows.is_bulk = self.writes.len() >= BULK_WRITES_MIN;
        let tuning = &self.view.context.tuning;
        let is_restored_row = self.writes.is_restoring && self.writes.table_rows() <= RESTORED_ROW_WRITES_MAX;
        let bytes_max = tuning.limits.transaction_bytes_max
            + usize::from(is_restored_row) * tuning.limits.transaction_bytes_max / 8;
        // The promised rows must fit with their index entries, as far as memory allows: a large update is held in several forms.
        let is_promised = self.writes.table_rows() <= tuning.limits.promised_rows
            && self.writes.table_bytes() <= bytes_max
            && self.writes.bytes() <= tuning.limits.transaction_memory_max / 4;
        let has_too_many_bytes = self.writes.bytes() > bytes_max && !is_promised;
        if self.writes.len() > tuning.limits.transaction_rows_max || has_too_many_bytes {
            return Err(Stop::TooLarge);
        }
        Ok(number)
    }

    fn fail(&mut self, error: DiskError) -> Stop {
        Stop::Disk(self.failure.insert(error).to_string())
    }

    /// For a new row, whose id this very transaction may have deleted at another owner.
    fn first_number(&mut self, key: &[u8], above: Above) -> u64 {
        let fragment = Fragment::of(key);
        let number = self.numbering.first_number(self.frontier, fragment, above, self.at);
        if above == Above::Fragment {
            return number;
        }
        let others = self.writes.fragments().filter(|it| it.table == fragment.table && *it != fragment);
        let earlier = others.filter_map(|it| self.writes.kept_number(&it.key(&key[Fragment::BYTES..])));
        earlier.fold(number, |number, earlier| number.max(earlier + 1))
    }

    /// See [`tidemark_base::Access::version_bound`]. Each step of a version is in the feed, but beside deletions new rows may have
    /// skipped numbers. If the rows are too many to look at, that is assumed.
    fn bound_versions(&self, fragment: Fragment, length: u64) -> u64 {
        let deleted = self.frontier.highest_deleted_from(fragment.table);
        if deleted == 0 || length == 0 {
            return length;
        }
        let (span, past) = (fragment.span(), length.max(self.frontier.first_version_number(fragment) - 1));
        match self.rows.scan(&span, self.at, Direction::Forward, usize::MAX) {
            Ok(page) if page.covered == span => page.versions.iter().map(|(_, it)| it.number).fold(past, u64::max),
            _ => deleted + SKIPPED_MAX + length,
        }
    }
}

fn units_to_read(bytes: usize) -> u32 {
    (bytes / BYTES_PER_UNIT) as u32
}
