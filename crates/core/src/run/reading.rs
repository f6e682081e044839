//! How a run reads rows, and keeps the read rule as its discipline says.

use bytes::Bytes;
use tidemark_base::{
    Access, ClusterView, Direction, Fragment, Holding, Keys, LayoutId, Mode, PackedPage, Packing, Page, Position, Row,
    Span, Stop, Summary,
};

use super::memo::Scan;
use super::{Discipline, GET_UNITS, Run, SCANNED_ROW_UNITS, UNITS_BEFORE_PINNING_LIMITS, rows, units_to_read};
use crate::Version;
use crate::rules::Read;
use crate::site::Limit;

impl<'a> Run<'a> {
    /// Notes a read, and keeps the read rule for it.
    pub(super) fn note_read(&mut self, holding: &Holding, read: Read) -> Result<(), Stop> {
        let may_be_carried =
            self.discipline == Discipline::Snapshot && holding.mode != Mode::Own && self.away.is_empty();
        if may_be_carried && self.frontier.is_carried(self.rows.placement, holding, read, self.at) {
            self.note_copy_read(holding, read);
            return Ok(());
        }
        self.note_read_by_marks(holding, read)
    }

    fn note_copy_read(&mut self, holding: &Holding, Read { keys, summary }: Read) {
        if self.discipline == Discipline::Snapshot && holding.mode != Mode::Own {
            self.time_lead = self.time_lead.max(self.view.time_lead(keys.fragment()));
        }
        if let Some(copies) = &mut self.copies_read
            && holding.mode != Mode::Own
            && self.away.is_empty()
            && keys.fragment().table.layout >= LayoutId::PRIVATE
        {
            copies.add(keys.fragment(), summary);
        }
    }

    /// The same, but a snapshot goes only by what the rows' writers have promised themselves.
    pub(super) fn note_read_by_marks(&mut self, holding: &Holding, read: Read) -> Result<(), Stop> {
        self.note_copy_read(holding, read);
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
    pub(super) fn move_back(&mut self, limit: Limit) -> Result<(), Stop> {
        self.limit = Some(limit);
        self.at = self.view.retention.readable_at_or_before(limit.through).unwrap_or(Position::MIN);
        self.pin = None;
        let is_unchanged = self.newest_seen <= self.at && !self.frontier.has_gap_at(self.at);
        if is_unchanged && self.at > Position::MIN { Ok(()) } else { Err(Stop::Incomplete) }
    }

    /// Keeps what a long read may need, unless its work would be in vain.
    pub(super) fn keep_snapshots(&mut self) -> Result<(), Stop> {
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

    pub(super) fn note_version(&mut self, version: Version) -> Option<Row> {
        self.newest_seen = self.newest_seen.max(version.position);
        Some(Row { value: version.value?, version: version.number, position: version.position })
    }

    /// The row as others have left it, or else its summary.
    pub(super) fn committed(
        &mut self,
        holding: &Holding,
        key: &[u8],
        summary: Option<&Summary>,
    ) -> Result<Option<Row>, Stop> {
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
        let row = version.and_then(|version| self.note_version(version));
        // The layout's other table has only counters.
        if let Some(row) = row.as_ref().filter(|_| is_request_id && fragment == Fragment::requests(fragment.owner)) {
            self.note_first_try(key, row.position, &row.value)?;
        }
        self.spend(units_to_read(row.as_ref().map_or(0, |row| row.value.len())))?;
        if summary.is_none() {
            self.writes.note_read(key, row.as_ref().map(|row| row.version));
        }
        Ok(row.map(|row| self.cut_down(row, summary)))
    }

    /// The executor is given no more of a row than it said that it needs, so it cannot come to depend on more.
    pub(super) fn cut_down(&self, row: Row, summary: Option<&Summary>) -> Row {
        let Some(summary) = summary else { return row };
        Row { value: self.view.context.executor.summarize(&row.value, summary), version: 0, position: row.position }
    }

    pub(super) fn get_part(&mut self, key: &[u8], summary: Option<&Summary>) -> Result<Option<Row>, Stop> {
        let holding = self.readable(Fragment::of(key))?;
        match self.writes.get(key) {
            Some(own) => self.spend(1).map(|()| own),
            None => self.committed(holding, key, summary.filter(|_| holding.mode != Mode::Own)),
        }
    }

    pub(super) fn scan_part(&mut self, mut rest: Scan, summary: Option<&Summary>) -> Result<Page<(Bytes, Row)>, Stop> {
        let holding = self.readable(rest.span.fragment())?;
        let (Scan { direction, limit, .. }, summary) = (&rest, summary.filter(|_| holding.mode != Mode::Own));
        let (direction, limit, mut rows, mut bytes) = (*direction, *limit, Vec::new(), 0);
        // Deletions may hide any number of rows, so it takes the store's versions in steps and accounts for each.
        while rest.limit > 0 && !rest.span.is_empty() {
            let step = self.committed_page(&rest)?;
            self.spend(GET_UNITS + SCANNED_ROW_UNITS * step.versions.len() as u32 + units_to_read(step.bytes))?;
            let committed = step.versions.into_iter().filter_map(|(key, version)| {
                let row = self.note_version(version)?;
                Some((key, self.cut_down(row, summary)))
            });
            let committed = committed.collect();
            self.note_read(holding, Read { keys: Keys::Span(&step.covered.start, &step.covered.end), summary })?;
            for (key, row) in self.writes.merge(committed, &step.covered, direction) {
                bytes += key.len() + row.value.len();
                rows.push((key, row));
                if rows.len() == limit || bytes >= self.rows.tuning.sizes.page_bytes {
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

    /// See [`Access::scan_packed`]. A pack has only the store's newest versions, so it serves where this run sees just those.
    pub(super) fn packed_part(
        &mut self,
        (span, direction, limit): (&Span, Direction, usize),
        summary: Option<&Summary>,
        packing: Packing,
    ) -> Result<Option<PackedPage>, Stop> {
        let (fragment, holding) = (span.fragment(), self.readable(span.fragment())?);
        // A pack lends whole rows, and the executor must be given no more than a summary.
        let is_cut_down = summary.is_some() && holding.mode != Mode::Own;
        if is_cut_down
            || fragment.is_schema()
            || !self.away.is_empty()
            || self.rows.store.gap(span, direction).is_some()
        {
            return Ok(None);
        }
        let may_pack = packing != Packing::Nothing && !self.rows.is_being_installed(span, self.at);
        let onward = (may_pack && packing == Packing::Onward && direction == Direction::Forward)
            .then(|| Span { start: span.start.clone(), end: fragment.span().end });
        let pack = self
            .rows
            .store
            .pack(onward.as_ref().unwrap_or(span), direction, may_pack)
            .map_err(|error| self.fail(error))?;
        let Some(page) = pack.map(|pack| pack.page(span, direction, limit)) else { return Ok(None) };
        let (newest, covered) = (page.newest(), &page.covered);
        if newest > self.at || !self.rows.is_only_stored(covered, self.at) || self.writes.may_have_any_in(covered) {
            return Ok(None);
        }
        // To pack them may have taken as long as to scan them.
        self.spend(GET_UNITS + if may_pack { SCANNED_ROW_UNITS * page.version_count() as u32 } else { 0 })?;
        self.check_still_held(fragment)?;
        self.memo.iter_mut().for_each(|memo| memo.note_gap());
        self.newest_seen = self.newest_seen.max(newest);
        self.note_read(holding, Read::whole(Keys::Span(&covered.start, &covered.end)))?;
        Ok(Some(page))
    }

    pub(super) fn committed_page(&mut self, scan: &Scan) -> Result<rows::Page, Stop> {
        // What lies beneath a reseed's deletions is found from those.
        let scan_rows = if self.away.is_empty() { rows::Rows::scan_past_gaps } else { rows::Rows::scan };
        let read = || scan_rows(&self.rows, &scan.span, self.at, scan.direction, scan.limit);
        let page = match &mut self.memo {
            Some(memo) if !scan.span.fragment().is_schema() => memo.scan(scan, read),
            _ => read(),
        };
        let page = page.and_then(|it| self.page_beneath_reseed(it, scan.direction)).map_err(|it| self.fail(it))?;
        self.newest_seen = self.newest_seen.max(page.newest_left_out);
        self.check_still_held(scan.span.fragment()).map(|()| page)
    }
}

/// What the leader asks about rows outside any transaction. None of it counts as a read.
impl Run<'_> {
    /// The position of the last write to any of `keys`, unless there are too many of them to tell quickly.
    pub(crate) fn last_write(&self, keys: Keys) -> Option<Position> {
        let span = match keys {
            Keys::One(key) => return Some(self.rows.get(key, self.at).ok()?.map_or(Position::MIN, |it| it.position)),
            Keys::Span(start, end) => Span { start: Bytes::copy_from_slice(start), end: Bytes::copy_from_slice(end) },
        };
        let page = self.rows.scan(&span, self.at, Direction::Forward, usize::MAX).ok()?;
        let last = page.versions.iter().map(|(_, version)| version.position).max();
        (page.covered == span).then_some(last.unwrap_or(Position::MIN))
    }

    /// The highest `_version` in `span`, unless that has too many rows to look at.
    pub(crate) fn highest_number(&self, span: &Span) -> Option<u64> {
        let page = self.rows.scan(span, self.at, Direction::Forward, usize::MAX).ok()?;
        (page.covered == *span).then(|| page.versions.iter().map(|(_, version)| version.number).max().unwrap_or(0))
    }

    /// The values that `key` has had, newest first, down to the first whose position is not `is_news`. `None` is for a time
    /// at which it had no row, or one that cannot be read.
    pub(crate) fn values_since(&self, key: &[u8], is_news: impl Fn(Position) -> bool) -> Vec<Option<Bytes>> {
        let (mut values, mut at) = (Vec::new(), self.at);
        loop {
            let version = self.rows.get(key, at).ok().flatten();
            let earlier = version.as_ref().map(|it| it.position).filter(|&it| is_news(it));
            values.push(version.and_then(|it| it.value));
            let Some(position) = earlier else { return values };
            // No other site reads between two of a site's writes in one tick.
            at = Position::end_of(position.tick.previous());
        }
    }
}
