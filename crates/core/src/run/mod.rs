//! One execution attempt of a transaction, called a run: [`Access`] on a node's rows at one position, with its writes
//! buffered until the leader decides that this attempt commits.
//!
//! This is also where a transaction's use of the node is limited. Every read, write and step of computation spends from a
//! [`Budget`] of time, and all that it holds is reserved from a memory pool. Reads come in pages that are bounded in bytes,
//! so no single call can overshoot either limit by more than one page or one row.

mod changed;
mod footprint;
mod memo;
mod memory;
mod overlay;
mod ran;
mod rows;
mod shelf;
mod summary_changes;
mod unfinished_reseed;

use std::collections::BTreeSet;

use bytes::Bytes;
use tidemark_base::{
    Access, Changes, CopyState, Direction, Fragment, Holding, Keys, LaneTerms, LayoutId, Loss, Mode, Moment, OwnerId,
    Page, Placement, Position, Row, SchemaBarrier, Scratch, SiteId, Span, Stage, Stop, Summary, TableId, Withheld,
    Workload, allocated,
};

pub(crate) use self::changed::Changed;
pub(crate) use self::footprint::{ReadIndex, Reads, WriteSet};
pub(crate) use self::memo::Memo;
use self::memo::Scan;
pub(crate) use self::overlay::Overlay;
pub(crate) use self::ran::{ChangesSchema, Packed, Ran};
use self::rows::Rows;
pub(crate) use self::summary_changes::SummaryChanges;
use crate::read::{Pin, ReadRequest, View};
use crate::rules::Read;
use crate::site::{FeedRequest, Frontier, Limit, UnstoredChanges, read_feed};
use crate::{DiskError, Sender, Version};

/// What reads and writes cost, in units of [`Access::spend`].
const GET_UNITS: u32 = 20;
const SCANNED_ROW_UNITS: u32 = 4;
/// How many bytes the store can decompress and copy in one unit.
const BYTES_PER_UNIT: usize = 100;
/// How often a long run looks up to see whether it should stop.
const UNITS_BETWEEN_CHECKS: u64 = 10_000;
/// A snapshot that gets this far may outlast the window of history. Shorter ones are spared the search for what to keep.
const UNITS_BEFORE_PINNING_LIMITS: u64 = 100_000;
const SEEN_MAX: usize = 512;
const DISCARDED_MAX: usize = 64;

/// Stands in for the holding of a dropped copy whose sealed rows an administrator reads.
static LEFTOVER: Holding =
    Holding { mode: Mode::Report, marked_writers: Vec::new(), eager_peers: Vec::new(), audience: Vec::new() };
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
    pub usage: Usage,
    pub at: Position,
    pub writes: WriteSet,
    pub reads: Reads,
    /// Only for a run that may have to be repeated.
    memo: Option<Memo>,
    /// The newest version that was read, deletions included. The run would have gone the same at any position since.
    pub newest_seen: Position,
    /// The users' rows that were read, if anyone wants to know.
    pub seen: Option<Vec<(Bytes, Position)>>,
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
    pub spent: u64,
    /// Whether it must follow every site's transactions under older schemas.
    needs_all_sites: bool,
    /// Whether its writes to the catalog need a fence at present, and whether it has made any that do.
    fences_catalog_writes: bool,
    has_fenced_write: bool,
    may_use_unaccepted: bool,
    /// See [`Access::read_without`].
    away: Vec<SiteId>,
    repeats: Option<Position>,
    /// The fragments that it keeps others from, whether or not it writes them.
    held_fragments: BTreeSet<Fragment>,
    /// What the executor has last said that it holds.
    held_bytes: usize,
    held_bytes_peak: usize,
    /// What its thread had when it began, if that is measured.
    thread_bytes_before: Option<isize>,
    feed: Option<Box<OpenFeed>>,
    failure: Option<DiskError>,
}

/// What is kept of the change feed that was read last, for its next page.
struct OpenFeed {
    /// The overlay's part of it, which is sorted only once.
    unstored: UnstoredChanges,
    /// The number and position of the last change that was returned.
    last: Option<(u64, Position)>,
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
                overlay,
                large_updates: &view.large_updates,
                tuning: &view.context.tuning,
            },
            discipline,
            workload: Workload::Write,
            now,
            budget,
            can_write: true,
            usage: Usage::Undecided,
            at,
            writes: WriteSet::default(),
            reads: Reads::default(),
            memo: None,
            newest_seen: Position::MIN,
            seen: None,
            may_miss_commit: false,
            limit: None,
            pin: None,
            limit_pins: None,
            request: None,
            spent: 0,
            needs_all_sites: false,
            fences_catalog_writes: true,
            has_fenced_write: false,
            may_use_unaccepted: false,
            away: Vec::new(),
            repeats: None,
            held_fragments: BTreeSet::new(),
            held_bytes: 0,
            held_bytes_peak: 0,
            thread_bytes_before: view.context.tuning.measures_memory.then(allocated::thread_bytes),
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
        let result = context.executor.run(program, &mut self);
        if let Some(failure) = self.failure {
            return Err(failure);
        }
        // Writes that are discarded count too, so that a retry's lease comes with the fences that its COMMIT will need.
        let stored = |key: &[u8]| match &mut self.memo {
            Some(memo) => memo.get(key, || self.rows.get(key, self.at)),
            None => self.rows.get(key, self.at),
        };
        let summary_changes = SummaryChanges::find(&*context.executor, &self.frontier.own, &self.writes, stored)?;
        let mut discarded = Vec::new();
        if !result.as_ref().is_ok_and(|verdict| verdict.commit) {
            discarded.extend(self.writes.keys().take(DISCARDED_MAX).cloned());
            self.writes = WriteSet::default();
        }
        let (needs_all_sites, ran_under) = (self.needs_all_sites, self.frontier.changes.adopted);
        let schema_change = ChangesSchema { ran_under, needs_all_sites, is_fenced: self.has_fenced_write };
        let schema_change = self.writes.changes_schema().then_some(schema_change);
        let ranges = self.held_fragments.iter().filter(|_| schema_change.is_some()).map(|held| held.span()).collect();
        let is_serial = self.discipline == Discipline::Serial;
        let limit = is_serial.then(|| self.reads.limit(context, self.frontier, self.at)).flatten();
        let has_met_catalog_fence = is_serial && self.reads.catalog_limit(self.frontier, self.at).is_some();
        let Self { writes, reads, memo, newest_seen, spent, .. } = self;
        Ok(Ran {
            result,
            writes,
            discarded,
            packed: None,
            ranges,
            schema_change,
            repeats: self.repeats,
            summary_changes,
            reads,
            memo,
            newest_seen,
            limit,
            has_met_catalog_fence,
            spent,
        })
    }

    /// A report copy is outside the copy graph, so only a transaction that writes nothing may read it. A snapshot shows
    /// whether it is one of those as it goes. A run at the leader is never one. The same goes for what is left of a lost site's
    /// rows, until the operator has accepted it.
    fn readable(&mut self, fragment: Fragment) -> Result<&'a Holding, Stop> {
        // It holds no rows, and a statement that names no owner would otherwise just find none. Until it has erased those that it
        // has handed over, an administrator must be able to log in and ask for them.
        let may_ask = self.discipline == Discipline::Snapshot && (self.may_use_unaccepted || fragment.is_schema());
        if self.is_idle() && !(may_ask && self.has_kept(Fragment::private(OwnerId(self.site().0)))) {
            return Err(Stop::Retired);
        }
        let holding = self.view.context.holding(fragment).or_else(|| self.may_salvage(fragment).then_some(&LEFTOVER));
        let holding = holding.ok_or(Stop::NotHeld(fragment))?;
        let withheld = self.withheld(fragment);
        #[cfg(debug_assertions)]
        let withheld = withheld.filter(|&it| it == Withheld::Sealed || !crate::Mistake::UseUnacceptedRows.is_planted());
        if holding.mode == Mode::Report || withheld.is_some() {
            let may_write = self.discipline != Discipline::Snapshot || self.usage == Usage::Writes;
            if may_write || withheld == Some(Withheld::Sealed) && !self.may_salvage(fragment) {
                return Err(self.refusal_to_read(fragment));
            }
            self.usage = match holding.mode {
                Mode::Report => Usage::ReadsReportCopy(fragment),
                _ if matches!(self.usage, Usage::ReadsReportCopy(_)) => self.usage,
                _ => Usage::ReadsWithheld(fragment),
            };
        }
        Ok(holding)
    }

    /// Whether `fragment` is sealed, and an administrator has asked to see this site's copy as it is. That is the only way to
    /// the rows if a second site is lost before they have been gathered. The same goes for all that an idle site has yet to erase.
    fn may_salvage(&self, fragment: Fragment) -> bool {
        let (context, placement) = (&self.view.context, self.view.context.placement());
        if self.may_use_unaccepted && self.is_idle() {
            return self.has_kept(fragment);
        }
        if !self.may_use_unaccepted || !placement.is_sealed(fragment) {
            return false;
        }
        if context.stage() < Stage::Clear || !placement.is_new_copy(context.site, fragment) {
            let Some(end) = placement.sealed_site().map(|lost| self.frontier.stream_end(lost)) else { return false };
            return placement.held_before_loss(context.site, fragment)
                || placement.is_leftover(context.site, fragment) && !end.has_settled
                || end.is_filled && placement.writers(fragment.owner) == [context.site];
        }
        let is_filled = |source| self.frontier.new_copies.fill_from(source).is_done;
        placement.sites().any(|source| placement.fills(source, context.site, fragment) && is_filled(source))
    }

    /// Whether this site is idle, and still has `fragment`. A removal may name a leftover that had been erased just before.
    fn has_kept(&self, fragment: Fragment) -> bool {
        let has_settled = |loss: &Loss| self.frontier.stream_end(loss.site).has_settled;
        let placement = self.placement();
        placement.keeps_when_idle(self.site(), fragment) && !placement.spec().loss.iter().any(has_settled)
    }

    fn is_idle(&self) -> bool {
        self.view.context.placement().is_retired(self.view.context.site)
    }

    fn withheld(&self, fragment: Fragment) -> Option<Withheld> {
        let withheld = self.view.context.placement().withheld(fragment);
        withheld.filter(|&it| it == Withheld::Sealed || !self.may_use_unaccepted)
    }

    fn refusal_to_read(&self, fragment: Fragment) -> Stop {
        if self.withheld(fragment).is_some() { Stop::Withheld(fragment) } else { Stop::NotHeld(fragment) }
    }

    fn writable(&self, fragment: Fragment) -> Result<&'a Holding, Stop> {
        let (context, placement) = (&self.view.context, self.view.context.placement());
        // A writer whose copy is being filled again from the best one has not lost its right to write.
        let is_refilling =
            || placement.is_left_by_lost_site(fragment) && !context.holding(fragment).is_some_and(Holding::is_writable);
        if (self.withheld(fragment).is_some() || is_refilling())
            && placement.writers(fragment.owner).contains(&context.site)
        {
            return Err(Stop::Withheld(fragment));
        }
        let is_allowed =
            !fragment.is_catalog() || context.plan.may_administer(context.site) && !placement.is_retired(context.site);
        context.holding(fragment).filter(|holding| holding.is_writable() && is_allowed).ok_or(Stop::NotOwned(fragment))
    }

    /// Notes a read, and keeps the read rule for it.
    fn note_read(&mut self, holding: &Holding, read: Read) -> Result<(), Stop> {
        match self.discipline {
            Discipline::Snapshot if holding.mode == Mode::Own && self.frontier.own.prepared.is_none() => {}
            Discipline::Serial | Discipline::Optimistic => self.reads.push(read),
            Discipline::Snapshot if read.keys.fragment().is_catalog() => {
                if let Some(limit) = self.frontier.catalog_limit(read.keys, self.at) {
                    return self.move_back(limit);
                }
            }
            Discipline::Snapshot if self.may_salvage(read.keys.fragment()) => {
                let members = self.rows.placement.writers(read.keys.fragment().owner);
                if let Some(limit) = self.frontier.limit_of_survivors(members, &self.away, holding, read, self.at) {
                    return self.move_back(limit);
                }
            }
            Discipline::Snapshot => {
                let fragment = read.keys.fragment();
                let is_waived =
                    |limit: &Limit| self.away.contains(&limit.writer) && self.remains_of(fragment).is_some();
                let limits = self.frontier.limits(self.rows.placement, holding, read, self.at);
                let limit = limits.filter(|limit| !is_waived(limit)).min_by_key(|limit| limit.through);
                if holding.mode == Mode::Group && !fragment.is_schema() {
                    // A site further down commits only behind a fence, and with two lanes no answer is ahead of the time.
                    let is_behind = limit.or(self.limit).is_some() || self.frontier.has_late_lane();
                    self.may_miss_commit |= is_behind || self.view.hears_late_of(fragment);
                }
                if let Some(limit) = limit {
                    return self.move_back(limit);
                }
            }
        }
        Ok(())
    }

    /// If nothing that was read is newer than the new position, the run can go on as if it had begun there.
    fn move_back(&mut self, limit: Limit) -> Result<(), Stop> {
        self.limit = Some(limit);
        self.at = self.view.retention.readable_at_or_before(limit.through).unwrap_or(Position::MIN);
        self.pin = None;
        let is_unchanged = self.newest_seen <= self.at && !self.frontier.has_gap_at(self.at);
        if is_unchanged && self.at > Position::MIN { Ok(()) } else { Err(Stop::Incomplete) }
    }

    /// Keeps what a long read may need, unless its work would be in vain.
    fn keep_snapshots(&mut self) -> Result<(), Stop> {
        let request = self.request.filter(|_| self.limit.is_some());
        if request.is_some_and(|request| !self.view.is_recent_enough(self.now, request, self.at)) {
            return Err(Stop::Incomplete);
        }
        if self.pin.is_none() {
            self.pin = self.view.readers.pin(self.at);
        }
        if self.limit_pins.is_none() && self.spent >= UNITS_BEFORE_PINNING_LIMITS {
            self.limit_pins = Some(self.view.pin_limits(self.at));
        }
        Ok(())
    }

    fn note_version(&mut self, key: &[u8], version: Version) -> Option<Row> {
        self.newest_seen = self.newest_seen.max(version.position);
        if let Some(seen) = self.seen.as_mut().filter(|seen| seen.len() < SEEN_MAX && !Fragment::of(key).is_schema()) {
            seen.push((Bytes::copy_from_slice(key), version.position));
        }
        Some(Row { value: version.value?, version: version.number, position: version.position })
    }

    /// The row as others have left it, or else its summary.
    fn committed(&mut self, holding: &Holding, key: &[u8], summary: Option<&Summary>) -> Result<Option<Row>, Stop> {
        let fragment = Fragment::of(key);
        self.spend(if fragment.is_schema() { 1 } else { GET_UNITS })?;
        // The check goes first, since it may move the position at no cost.
        self.note_read(holding, Read { keys: Keys::One(key), summary })?;
        // The first try at a request may have committed in the early lane, above the position of its repeat. The leader
        // then runs the repeat again once its clock has passed what this found.
        let is_request_id = fragment.table.layout == LayoutId::REQUESTS && self.discipline != Discipline::Snapshot;
        if let Some(rows) =
            self.frontier.own.prepared.as_ref().filter(|it| is_request_id && it.overlaps(Keys::One(key)))
        {
            self.newest_seen = self.newest_seen.max(rows.position);
        }
        let read = || self.rows.get(key, if is_request_id { Position::MAX } else { self.at });
        let version = match &mut self.memo {
            Some(memo) if !fragment.is_schema() => memo.get(key, read),
            _ => read(),
        };
        let version = version.and_then(|it| self.beneath_reseed(key, it)).map_err(|error| self.fail(error))?;
        self.check_still_held(fragment)?;
        let row = version.and_then(|version| self.note_version(key, version));
        // The layout's other table has only counters.
        if is_request_id && fragment == Fragment::requests(fragment.owner) {
            self.repeats = self.repeats.max(row.as_ref().map(|row| row.position));
        }
        self.spend(units_to_read(row.as_ref().map_or(0, |row| row.value.len())))?;
        if summary.is_none() {
            self.writes.note_read(key, row.as_ref().map(|row| row.version));
        }
        Ok(row.map(|row| self.cut_down(row, summary)))
    }

    /// The executor is given no more of a row than it said that it needs, so it cannot come to depend on more.
    fn cut_down(&self, row: Row, summary: Option<&Summary>) -> Row {
        let Some(summary) = summary else { return row };
        Row { value: self.view.context.executor.summarize(&row.value, summary), version: 0, position: row.position }
    }

    fn get_part(&mut self, key: &[u8], summary: Option<&Summary>) -> Result<Option<Row>, Stop> {
        let holding = self.readable(Fragment::of(key))?;
        match self.writes.get(key) {
            Some(own) => self.spend(1).map(|()| own),
            None => self.committed(holding, key, summary.filter(|_| holding.mode != Mode::Own)),
        }
    }

    fn scan_part(&mut self, mut rest: Scan, summary: Option<&Summary>) -> Result<Page<(Bytes, Row)>, Stop> {
        let holding = self.readable(rest.span.fragment())?;
        let (Scan { direction, limit, .. }, summary) = (&rest, summary.filter(|_| holding.mode != Mode::Own));
        let (direction, limit, mut rows, mut bytes) = (*direction, *limit, Vec::new(), 0);
        // Deletions may hide any number of rows, so it takes the store's versions in steps and accounts for each.
        while rest.limit > 0 && !rest.span.is_empty() {
            let step = self.committed_page(&rest)?;
            self.spend(GET_UNITS + SCANNED_ROW_UNITS * step.versions.len() as u32 + units_to_read(step.bytes))?;
            let committed = step.versions.into_iter().filter_map(|(key, version)| {
                let row = self.note_version(&key, version)?;
                Some((key, self.cut_down(row, summary)))
            });
            let committed = committed.collect();
            self.note_read(holding, Read { keys: Keys::Span(&step.covered.start, &step.covered.end), summary })?;
            for (key, row) in self.writes.merge(committed, &step.covered, direction) {
                bytes += key.len() + row.value.len();
                rows.push((key, row));
                if rows.len() == limit || bytes >= self.rows.tuning.page_bytes {
                    return Ok(Page { rows, is_full: true });
                }
            }
            rest.limit = limit - rows.len();
            match direction {
                Direction::Forward => rest.span.start = step.covered.end,
                Direction::Backward => rest.span.end = step.covered.start,
            }
        }
        Ok(Page { rows, is_full: false })
    }

    fn committed_page(&mut self, scan: &Scan) -> Result<rows::Page, Stop> {
        let read = || self.rows.scan(&scan.span, self.at, scan.direction, scan.limit);
        let page = match &mut self.memo {
            Some(memo) if !scan.span.fragment().is_schema() => memo.scan(scan, read),
            _ => read(),
        };
        let page = page.and_then(|it| self.page_beneath_reseed(it, scan.direction)).map_err(|it| self.fail(it))?;
        self.check_still_held(scan.span.fragment()).map(|()| page)
    }

    /// A long reader's view may be from before a change of placement that has dropped the copy.
    fn check_still_held(&self, fragment: Fragment) -> Result<(), Stop> {
        if self.view.has_lost(fragment) { Err(Stop::NotHeld(fragment)) } else { Ok(()) }
    }

    fn find_unstored_changes(&mut self, fragment: Fragment) -> Result<UnstoredChanges, Stop> {
        let mut changes = Vec::new();
        for change in self.rows.overlay.into_iter().flat_map(|overlay| overlay.changes(fragment)) {
            self.spend(SCANNED_ROW_UNITS)?;
            changes.push(change);
        }
        Ok(UnstoredChanges::new(self.rows.placement, fragment, changes))
    }

    fn write(&mut self, key: Bytes, value: Option<Bytes>) -> Result<u64, Stop> {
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
        let number = before.map_or_else(|| self.frontier.first_version_number(fragment), |number| number + 1);
        self.writes.insert(key, before, number, value);
        let tuning = &self.view.context.tuning;
        let is_restored_row = self.writes.is_restoring && self.writes.table_rows() <= RESTORED_ROW_WRITES_MAX;
        let bytes_max = tuning.transaction_bytes_max + usize::from(is_restored_row) * tuning.transaction_bytes_max / 8;
        // The promised rows must fit with their index entries, as far as memory allows: a large update is held in several forms.
        let is_promised = self.writes.table_rows() <= tuning.promised_rows
            && self.writes.table_bytes() <= bytes_max
            && self.writes.bytes() <= tuning.transaction_memory_max / 4;
        let has_too_many_bytes = self.writes.bytes() > bytes_max && !is_promised;
        if self.writes.len() > tuning.transaction_rows_max || has_too_many_bytes {
            return Err(Stop::TooLarge);
        }
        Ok(number)
    }

    fn fail(&mut self, error: DiskError) -> Stop {
        Stop::Disk(self.failure.insert(error).to_string())
    }
}

impl Access for Run<'_> {
    fn placement(&self) -> &Placement {
        self.rows.placement
    }

    fn site(&self) -> SiteId {
        self.view.site()
    }

    fn owners(&self, table: TableId) -> Vec<OwnerId> {
        self.placement()
            .owners()
            .map(|owner| Fragment { table, owner })
            .filter(|&fragment| self.view.context.holding(fragment).is_some() || self.may_salvage(fragment))
            .map(|fragment| fragment.owner)
            .collect()
    }

    fn get(&mut self, key: &[u8]) -> Result<Option<Row>, Stop> {
        self.get_part(key, None)
    }

    fn get_summary(&mut self, key: &[u8], summary: &Summary) -> Result<Option<Row>, Stop> {
        self.get_part(key, Some(summary))
    }

    fn scan(&mut self, span: &Span, direction: Direction, limit: usize) -> Result<Page<(Bytes, Row)>, Stop> {
        self.scan_part(Scan { span: span.clone(), direction, limit }, None)
    }

    fn scan_summaries(
        &mut self,
        span: &Span,
        direction: Direction,
        limit: usize,
        summary: &Summary,
    ) -> Result<Page<(Bytes, Row)>, Stop> {
        self.scan_part(Scan { span: span.clone(), direction, limit }, Some(summary))
    }

    /// The read rule is not needed for this. A version that is here, at or before this run's position, is in the serial
    /// order before this run, whatever else is still to arrive. Each later version of the key has a higher number:
    /// every write reads the one before, a deletion takes a number too, and a new row starts above it. So the newest
    /// version, which may be unknown here, is past `version` as well. Noting the version's position keeps the run
    /// from being placed before it.
    fn is_past_version(&mut self, key: &[u8], version: u64) -> Result<bool, Stop> {
        // The site's own rows are always complete, so the read that follows costs no wait.
        if self.readable(Fragment::of(key))?.mode == Mode::Own || self.writes.get(key).is_some() {
            return Ok(false);
        }
        self.spend(GET_UNITS)?;
        let known = self.rows.get(key, self.at).map_err(|error| self.fail(error))?;
        self.spend(units_to_read(known.iter().flat_map(|known| &known.value).map(Bytes::len).sum()))?;
        let is_later = |known: &Version| known.number > version && !self.may_be_dropped(known.position);
        let Some(later) = known.filter(is_later) else { return Ok(false) };
        self.note_version(key, later);
        Ok(true)
    }

    fn peek(&mut self, key: &[u8]) -> Result<Option<Bytes>, Stop> {
        if let Some(own) = self.writes.get(key) {
            return Ok(own.map(|row| row.value));
        }
        self.spend(GET_UNITS)?;
        let value = self.rows.get(key, self.at).map_err(|error| self.fail(error))?.and_then(|version| version.value);
        self.spend(units_to_read(value.as_ref().map_or(0, Bytes::len))).map(|()| value)
    }

    fn put(&mut self, key: Bytes, value: Bytes) -> Result<u64, Stop> {
        self.write(key, Some(value))
    }

    fn delete(&mut self, key: Bytes) -> Result<(), Stop> {
        self.write(key, None).map(drop)
    }

    fn scratch(&mut self) -> &mut Scratch {
        self.writes.scratch()
    }

    fn has_scratch(&self) -> bool {
        self.writes.has_scratch()
    }

    fn begin_step(&mut self, step: Option<usize>) {
        self.writes.begin_step(step);
    }

    fn undo_from(&mut self, first: usize) {
        self.writes.undo_from(first);
    }

    fn keys_written(&self, fragment: Fragment) -> Vec<Bytes> {
        self.writes.within(fragment).map(|(key, ..)| key.clone()).collect()
    }

    fn has_written(&self, key: &[u8]) -> bool {
        self.writes.get(key).is_some()
    }

    fn use_unaccepted_rows(&mut self, is_allowed: bool) {
        self.may_use_unaccepted = is_allowed;
    }

    fn read_without(&mut self, sites: Vec<SiteId>) {
        self.away = sites;
    }

    fn may_be_torn(&self, fragment: Fragment) -> bool {
        self.placement().may_be_torn(fragment) || self.frontier.new_copies.was_torn(self.at, fragment.owner)
    }

    fn remains_of(&self, fragment: Fragment) -> Option<u64> {
        let placement = self.placement();
        let is_readable = match placement.is_sealed(fragment) {
            true => self.may_salvage(fragment),
            false => !self.frontier.new_copies.is_newer_than(self.at, fragment),
        };
        let is_held = self.view.context.holding(fragment).is_some();
        let is_member = placement.writers(fragment.owner).contains(&self.site());
        let is_away = |&&site: &&SiteId| self.away.contains(&site) || placement.sealed_site() == Some(site);
        let away = placement.authors(fragment.owner).iter().filter(is_away).filter(|&&site| site != self.site());
        (is_readable && is_held && is_member).then(|| away.map(|&site| self.frontier.stream_end(site).record).sum())
    }

    /// A run commits only above all that it has seen. Another writer of a group's rows needs this site's mark to get that far,
    /// and that mark comes with the schema.
    fn follow_older_schemas(&mut self, barrier: SchemaBarrier) {
        self.needs_all_sites |= barrier == SchemaBarrier::AllSites;
        #[cfg(debug_assertions)]
        if crate::Mistake::SkipSchemaBarrier.is_planted() {
            return;
        }
        if self.discipline != Discipline::Snapshot {
            self.newest_seen = self.newest_seen.max(Position::end_of(self.frontier.changes.adopted_by));
        }
    }

    fn fence_catalog_writes(&mut self, are_fenced: bool) {
        self.fences_catalog_writes = are_fenced;
    }

    fn allow_restored_row(&mut self) {
        self.writes.is_restoring = true;
    }

    fn hold_fragment(&mut self, fragment: Fragment) -> Result<(), Stop> {
        self.writable(fragment)?;
        self.held_fragments.insert(fragment);
        Ok(())
    }

    fn is_schema_change_immediate(&self) -> bool {
        self.frontier.changes.voters(self.placement()) == [self.site()]
            && self.placement().site_count() == 1
            && !self.frontier.has_late_lane()
    }

    /// Any write to the fragment adds to its feed, so this counts as a read of all its keys. The read rule then makes the
    /// feed complete through this run's position, and an optimistic run conflicts with every write that it missed.
    fn changes(&mut self, fragment: Fragment, after_seq: u64, limit: usize) -> Result<Changes, Stop> {
        let (holding, span) = (self.readable(fragment)?, fragment.span());
        self.note_read(holding, Read::whole(Keys::Span(&span.start, &span.end)))?;
        let (store, writers) = (self.rows.store, self.rows.placement.authors(fragment.owner));
        if self.discipline != Discipline::Snapshot {
            writers.iter().for_each(|&writer| self.reads.push_feed(fragment, writer, &self.view.frontier));
            self.memo.iter_mut().for_each(Memo::note_gap);
        }
        let mut feed = match self.feed.take() {
            Some(open) if open.unstored.fragment() == fragment => open,
            _ => Box::new(OpenFeed { unstored: self.find_unstored_changes(fragment)?, last: None }),
        };
        let after_position = feed.last.filter(|&(seq, _)| seq == after_seq).map(|(_, position)| position);
        let (through, bytes_max) = (self.at.min(self.frontier.newest_version()), self.rows.tuning.page_bytes);
        let (unstored, large_updates) = (&feed.unstored, self.rows.large_updates);
        let request = FeedRequest {
            placement: self.rows.placement,
            writers,
            unstored,
            large_updates,
            through,
            after_seq,
            after_position,
            limit,
            bytes_max,
        };
        // A page of the feed is found by a seek, and is decoded as well as copied.
        let changes = read_feed(store, &request, &mut |bytes| self.spend(2 * GET_UNITS + 4 * units_to_read(bytes)));
        let changes = changes.map_err(|error| self.fail(error))??;
        self.check_still_held(fragment)?;
        if let Changes::Found(page) = &changes
            && let Some(last) = page.rows.last()
        {
            self.newest_seen = self.newest_seen.max(last.position);
            feed.last = Some((last.seq, last.position));
        }
        self.feed = Some(feed);
        Ok(changes)
    }

    fn lane_terms(&self, writer: SiteId, fragment: Fragment) -> Option<LaneTerms> {
        let late = self.frontier.promises(writer).late.get(&fragment);
        self.frontier
            .has_late_lane()
            .then(|| late.map_or(LaneTerms::Early, |late| LaneTerms::Late(late.summary.clone())))
    }

    fn copy_state(&self, fragment: Fragment) -> Option<CopyState> {
        self.view.copy_state(self.now, fragment)
    }

    fn spend(&mut self, units: u32) -> Result<(), Stop> {
        let before = self.spent;
        self.spent += u64::from(units);
        if self.spent > self.budget.units {
            return Err(Stop::OutOfTime);
        }
        if before / UNITS_BETWEEN_CHECKS < self.spent / UNITS_BETWEEN_CHECKS {
            if (self.budget.interrupted)() {
                return Err(Stop::OutOfTime);
            }
            if self.discipline == Discipline::Snapshot {
                self.keep_snapshots()?;
            }
            self.reserve_memory()?;
        }
        Ok(())
    }

    fn hold(&mut self, bytes: usize) -> Result<(), Stop> {
        (self.held_bytes, self.held_bytes_peak) = (bytes, self.held_bytes_peak.max(bytes));
        self.reserve_memory()
    }
}

fn units_to_read(bytes: usize) -> u32 {
    (bytes / BYTES_PER_UNIT) as u32
}
