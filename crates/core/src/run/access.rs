//! A run as SQL sees it.

use bytes::Bytes;
use tidemark_base::{
    Access, CatalogKeys, CatalogMark, Changes, ClusterView, CopyState, Direction, Fate, FixedPosition, Fragment,
    Keeper, Keys, LaneTerms, Mode, OwnerId, PackedPage, Packing, Page, Placement, Position, Provenance, RequestRecord,
    Row, SchemaBarrier, Scratch, SiteId, Span, Spill, Stop, Summary, TableId, Trace,
};

use super::handovers::Taker;
use super::memo::Scan;
use super::numbering::Above;
use super::receipts::receipt_for_referral;
use super::{Discipline, GET_UNITS, Run, SCANNED_ROW_UNITS, UNITS_BETWEEN_CHECKS, units_to_read};
use crate::Version;
use crate::rules::Read;

impl ClusterView for Run<'_> {
    fn placement(&self) -> &Placement {
        self.rows.placement
    }

    fn site(&self) -> SiteId {
        self.view.site()
    }

    fn client_site(&self) -> SiteId {
        self.forwarded_from.unwrap_or(self.site())
    }

    fn writing_site(&self) -> SiteId {
        self.rehearses_for.unwrap_or(self.site())
    }

    fn destination(&self, fragment: Fragment) -> Option<SiteId> {
        self.destination_of(fragment)
    }

    fn keeper_of_locks(&self) -> Option<Keeper> {
        self.frontier.keeping.keeper()
    }

    fn upgraded_at(&self) -> Option<tidemark_base::Tick> {
        let changes = &self.frontier.changes;
        // A follower serves before its site's migration reaches it.
        if changes.course.format < tidemark_base::Format::TWELVE {
            Some(tidemark_base::Tick::MAX)
        } else {
            changes.upgraded_at
        }
    }

    fn format(&self) -> tidemark_base::Format {
        self.frontier.changes.course.format.max(tidemark_base::Formats::KNOWN.oldest)
    }

    fn holds(&self, fragment: Fragment) -> bool {
        self.view.context.holding(fragment).is_some() || self.may_salvage(fragment)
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
        let is_away = |&&site: &&SiteId| self.away.contains(&site) || placement.is_sealed_site(site);
        let away = placement.authors(fragment.owner).iter().filter(is_away).filter(|&&site| site != self.site());
        // A writer that has settled leaves a dropped copy out of its later records.
        let is_dropped = placement.is_leftover(self.site(), fragment);
        let ends = away.map(|&site| self.frontier.stream_end(site));
        let records = ends.map(|end| if is_dropped { end.record_of_dropped } else { end.record });
        (is_readable && self.holds(fragment)).then(|| records.sum())
    }

    fn sites_away(&self) -> &[SiteId] {
        &self.away
    }

    fn has_whole_copy(&self, fragment: Fragment) -> bool {
        let span = fragment.span();
        let read = Read { keys: Keys::Span(&span.start, &span.end), summary: None };
        let holding = self.view.context.holding(fragment);
        holding.is_some_and(|it| self.frontier.limits(self.placement(), it, read, self.at).next().is_none())
    }

    fn follows_gathering(&self, owner: OwnerId, position: Position) -> bool {
        let was_torn = |at| self.frontier.new_copies.was_torn(at, owner);
        was_torn(Position::MIN) && !was_torn(position)
    }

    fn is_schema_change_immediate(&self) -> bool {
        self.frontier.changes.voters(self.placement()) == [self.site()]
            && self.placement().site_count() == 1
            && !self.frontier.has_late_lane()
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
}

impl Access for Run<'_> {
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

    fn scan_packed(
        &mut self,
        scan: (&Span, Direction, usize),
        summary: Option<&Summary>,
        packing: Packing,
    ) -> Result<Option<PackedPage>, Stop> {
        self.packed_part(scan, summary, packing)
    }

    fn read_whole_catalog(&mut self) -> Result<Option<CatalogMark>, Stop> {
        self.read_whole_schema()
    }

    fn mark_catalog(&self, keys: &CatalogKeys) -> Option<CatalogMark> {
        self.mark_of(keys)
    }

    fn read_again(&mut self, keys: &CatalogKeys, mark: &CatalogMark) -> Result<bool, Stop> {
        self.read_if_unchanged(keys, mark)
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
        self.note_version(later);
        self.glimpses.insert(Fragment::of(key));
        self.copies_read.iter_mut().for_each(|copies| copies.add_glimpses([Fragment::of(key)]));
        self.memo.iter_mut().for_each(|memo| memo.note_gap());
        Ok(true)
    }

    fn last_written(&mut self, key: &[u8]) -> Result<Option<Position>, Stop> {
        if let Some(row) = self.get(key)? {
            return Ok(Some(row.position));
        }
        self.spend(GET_UNITS)?;
        Ok(self.rows.get(key, self.at).map_err(|error| self.fail(error))?.map(|deletion| deletion.position))
    }

    fn peek(&mut self, key: &[u8]) -> Result<Option<Bytes>, Stop> {
        if let Some(own) = self.writes.get(key) {
            return Ok(own.map(|row| row.value));
        }
        self.spend(GET_UNITS)?;
        let value = self.rows.get(key, self.at).map_err(|error| self.fail(error))?.and_then(|version| version.value);
        self.spend(units_to_read(value.as_ref().map_or(0, Bytes::len))).map(|()| value)
    }

    fn exists_at_commit(&mut self, key: &[u8]) -> Result<bool, Stop> {
        // A run with a memo commits only if that still holds. Any other is validated by its reads.
        let Some(memo) = self.memo.as_mut().filter(|_| self.writes.get(key).is_none()) else {
            return Ok(self.get(key)?.is_some());
        };
        let version = memo.get(key, || self.rows.get(key, self.at)).map_err(|error| self.fail(error))?;
        self.spend(GET_UNITS).map(|()| version.is_some_and(|it| it.value.is_some()))
    }

    fn peek_page(&mut self, span: &Span, direction: Direction, limit: usize) -> Result<Page<(Bytes, Bytes)>, Stop> {
        let (mut rest, mut rows, mut bytes) = (span.clone(), Vec::new(), 0);
        while !rest.is_empty() && rows.len() < limit && (rows.is_empty() || bytes < self.rows.tuning.sizes.page_bytes) {
            let step = self
                .rows
                .scan_past_gaps(&rest, self.at, direction, limit - rows.len())
                .map_err(|error| self.fail(error))?;
            self.spend(GET_UNITS + SCANNED_ROW_UNITS * step.versions.len() as u32 + units_to_read(step.bytes))?;
            rows.extend(step.versions.into_iter().filter_map(|(key, version)| Some((key, version.value?))));
            bytes += step.bytes;
            match direction {
                Direction::Forward => rest.start = step.covered.end,
                Direction::Backward => rest.end = step.covered.start,
            }
        }
        Ok(Page { rows, is_full: !rest.is_empty() })
    }

    fn put(&mut self, key: Bytes, value: Bytes) -> Result<u64, Stop> {
        self.write(key, Some(value), None, Above::Fragment)
    }

    fn put_moved(&mut self, key: Bytes, value: Bytes, version: u64) -> Result<u64, Stop> {
        self.writes.has_moved_rows = true;
        self.write(key, Some(value), Some(version), Above::Fragment)
    }

    fn put_given(&mut self, key: Bytes, value: Bytes) -> Result<u64, Stop> {
        self.writes.has_moved_rows = true;
        self.write(key, Some(value), None, Above::Table)
    }

    fn delete(&mut self, key: Bytes) -> Result<(), Stop> {
        self.write(key, None, None, Above::Fragment).map(drop)
    }

    fn spell_key(&mut self, key: Bytes, old: Option<Bytes>, new: Option<Bytes>) {
        self.writes.spell_key(key, old, new);
    }

    fn note_unique_entry(&mut self, table: TableId, entry: &Bytes, length: usize) -> Result<(), Stop> {
        if !self.writes.may_replace || self.discipline == Discipline::Snapshot {
            return Ok(());
        }
        let Some(given_up) = self.writes.first_deleted(&Span::prefix(&entry[..length])) else { return Ok(()) };
        // Its deletion has read it.
        let former = self.rows.get(&given_up, self.at).map_err(|error| self.fail(error))?;
        if let Some(row) = former.and_then(|it| it.value) {
            self.writes.handovers.add(Fragment { table, ..Fragment::of(entry) }.key(&row), Taker::Entry(entry.clone()));
        }
        self.spend(GET_UNITS)
    }

    fn note_handover(&mut self, giver: Bytes, taker: Bytes) {
        self.writes.handovers.add(giver, Taker::Row(taker));
    }

    fn versions_of_updated(&mut self, key: &[u8]) -> Result<Option<(Bytes, Bytes)>, Stop> {
        let can_mark = self.format() >= tidemark_base::Format::THIRTEEN && self.discipline != Discipline::Snapshot;
        if !can_mark || self.writes.get(key).flatten().is_none() {
            return Ok(None);
        }
        // Its update has read it.
        let before = self.rows.get(key, self.at).map_err(|error| self.fail(error))?.and_then(|it| it.value);
        self.spend(GET_UNITS)?;
        Ok(before.zip(self.get(key)?.map(|row| row.value)))
    }

    fn has_handed_over(&self, table: TableId) -> bool {
        let is_there = |giver: &Bytes| self.writes.get(giver).flatten().is_some();
        self.writes.handovers.givers().any(|giver| Fragment::of(giver).table == table && is_there(giver))
    }

    fn provenance(&self) -> Option<Provenance> {
        Some(self.own_provenance())
    }

    fn fate_of_restored(&mut self, key: &[u8], provenance: &Provenance) -> Result<Fate, Stop> {
        self.judge_restored(key, provenance)
    }

    fn put_request(&mut self, record: RequestRecord) -> Result<(), Stop> {
        // It may have found the id of a try whose writes are lost.
        (self.receipts, self.repeats) = (self.receipts_for(&record), None);
        self.put(record.key, record.value).map(drop)
    }

    fn trace_request(&mut self, key: &[u8]) -> Result<Option<Trace>, Stop> {
        let trace = self.trace(key)?;
        if let Some(Trace { position, record, fate: Fate::Kept, .. }) = &trace {
            self.note_first_try(key, *position, record)?;
        }
        Ok(trace)
    }

    fn spread_referral(&mut self, key: &[u8], referral: Bytes) {
        self.receipts = vec![receipt_for_referral(key, referral)];
    }

    fn inherited_referral(&mut self, key: &[u8]) -> Result<Option<Bytes>, Stop> {
        self.referral_by_receipt(key)
    }

    fn uses_elsewhere(&mut self, key: &[u8], earlier: &[Fragment]) -> Result<Vec<(SiteId, Trace)>, Stop> {
        self.find_uses_elsewhere(key, earlier)
    }

    fn other_destinations(&self) -> Vec<SiteId> {
        self.destinations_of_reads()
    }

    fn traceable_requests(&mut self, after: &[u8]) -> Result<Vec<tidemark_base::TracedRequest>, Stop> {
        self.ids_with_receipts(after)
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

    fn begin_attempt(&mut self) {
        self.writes.begin_attempt();
    }

    fn end_attempt(&mut self, is_kept: bool) {
        self.writes.end_attempt(is_kept);
    }

    fn keys_written(&self, fragment: Fragment) -> Vec<Bytes> {
        self.writes.within(fragment).map(|(key, ..)| key.clone()).collect()
    }

    fn has_written(&self, key: &[u8]) -> bool {
        self.writes.get(key).is_some()
    }

    fn first_deleted(&self, span: &Span) -> Option<Bytes> {
        self.writes.first_deleted(span)
    }

    fn use_unaccepted_rows(&mut self, is_allowed: bool) {
        self.may_use_unaccepted = is_allowed;
    }

    fn read_without(&mut self, sites: Vec<SiteId>) {
        self.away = sites;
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

    fn note_for_update(&mut self, key: &[u8], indexes: &mut dyn Iterator<Item = tidemark_base::TableId>) {
        let (context, owner) = (&self.view.context, Fragment::of(key).owner);
        if context.placement().writers(owner).contains(&context.site) {
            self.indexes_for_update.extend(indexes.map(|table| Fragment { table, owner }));
        }
    }

    fn hold_fragment(&mut self, fragment: Fragment) -> Result<(), Stop> {
        self.writable(fragment)?;
        self.held_fragments.insert(fragment);
        Ok(())
    }

    fn changes(&mut self, fragment: Fragment, after_seq: u64, limit: usize) -> Result<Changes, Stop> {
        self.read_changes(fragment, after_seq, limit)
    }

    fn changes_from(&mut self, fragment: Fragment, from: (u64, Position), limit: usize) -> Result<Changes, Stop> {
        self.read_changes_from(fragment, from, limit)
    }

    fn last_change_through(&mut self, fragment: Fragment, last: Position) -> Result<Option<(u64, Position)>, Stop> {
        self.find_last_change_through(fragment, last)
    }

    fn version_bound(&mut self, fragment: Fragment, length: u64) -> u64 {
        self.bound_versions(fragment, length)
    }

    fn last_change(&mut self, fragment: Fragment) -> Result<Option<(u64, Position)>, Stop> {
        self.find_last_change(fragment)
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

    fn has_reached(&self, position: tidemark_base::Position) -> bool {
        position <= self.at
    }

    fn is_beyond_feed(&mut self, fragment: Fragment) -> Result<bool, Stop> {
        self.look_beyond_feed(fragment)
    }

    fn spill(&self) -> Option<Box<dyn Spill>> {
        self.rows.store.spill(crate::context::user_of(self.budget.sender))
    }

    fn fix_position(&mut self, fragments: &[Fragment], are_read: bool) -> Result<Option<FixedPosition>, Stop> {
        let sees_only_the_log = self.discipline == Discipline::Snapshot
            && self.usage != super::Usage::Writes
            && self.writes.is_empty()
            && self.rows.overlay.is_none();
        let is_usual = !self.may_use_unaccepted && self.rehearses_for.is_none();
        if !(sees_only_the_log && is_usual) {
            return Ok(None);
        }
        let view = self.view;
        for (fragment, holding) in fragments.iter().filter_map(|&it| Some((it, view.context.holding(it)?))) {
            let span = fragment.span();
            if are_read {
                self.note_read_by_marks(holding, Read { keys: Keys::Span(&span.start, &span.end), summary: None })?;
            }
            if !self.has_whole_copy(fragment) {
                return Ok(None);
            }
        }
        let fixed = |pin| FixedPosition { at: self.at, plan: view.plan().clone(), pin: std::sync::Arc::new(pin) };
        Ok(view.readers.pin(self.at).map(fixed))
    }

    fn pause(&mut self) {
        self.writes.reservation = None;
    }

    fn hold(&mut self, bytes: usize) -> Result<(), Stop> {
        (self.held_bytes, self.held_bytes_peak) = (bytes, self.held_bytes_peak.max(bytes));
        self.reserve_memory()
    }
}
