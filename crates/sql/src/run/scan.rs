//! Reads a table's rows into slots: a `get` for each whole key, and pages of a `scan` for each range.

use std::cmp::Ordering;

use bytes::Bytes;
use tidemark_base::{Detail, Direction, Fragment, Packing, Span, Stop, Summary};
use tidemark_value::Value;

use super::seek::{Key, Pieces};
use super::snapshot::VisiblePage;
use super::{BYTES_PER_EIGHTH, Held, Machine};
use crate::RowVersion;
use crate::catalog::decode_key;
use crate::error::{Error, Result};
use crate::plan::{Expr, Needs, Scan};

const PAGE_ROWS_MAX: u64 = 512;
/// A range of no more rows is not packed, and a statement that has read no more looks for no pack. That leaves bookings alone.
const SHORT_ROWS: u64 = 128;
/// The fewest entries of one page whose rows may be looked for as a range.
const NEIGHBOURS_MIN: usize = 256;
const NEIGHBOUR_PAGES_MAX: usize = 4;
/// The columns of a larger row count as large values.
pub const LARGE_ROW_BYTES: usize = 16 << 10;

/// One run of a scan.
pub struct Reading<'plan> {
    pub scan: &'plan Scan,
    pub filter: Option<&'plan Expr>,
    pub direction: Direction,
    /// Whether the rows are to be written, which makes an owner that is not held one that is not owned.
    pub writing: bool,
}

/// What all the rows of one owner have in common.
struct Origin {
    /// Only if the scan decodes keys.
    owner: Value,
    version_offset: u64,
    /// Whether they were read with a summary that lacks their counters' numbers.
    is_narrower: bool,
}

/// A row's key, value and stored version.
type Found<'row> = (&'row [u8], &'row [u8], u64);

/// Called with each row in its slots, and its key. Returns how many of the rows wanted that one accounts for.
pub type VisitKey<'visit, 'run> = &'visit mut dyn FnMut(&mut Machine<'run>, &[u8]) -> Result<u64>;

impl<'run> Machine<'run> {
    /// Visits the first `wanted` rows that pass the filter.
    #[inline]
    pub fn scan(&mut self, reading: &Reading, wanted: u64, visit: VisitKey<'_, 'run>) -> Result {
        if self.profile.is_some() {
            self.profiled_scan(reading, wanted, visit)
        } else {
            self.plain_scan(reading, wanted, visit)
        }
    }

    #[cold]
    fn profiled_scan(&mut self, reading: &Reading, wanted: u64, visit: VisitKey<'_, 'run>) -> Result {
        self.profiled(reading.scan, |machine, pause| {
            machine.plain_scan(reading, wanted, &mut |machine, key| pause(machine, &mut |machine| visit(machine, key)))
        })
    }

    #[inline]
    fn plain_scan(&mut self, reading: &Reading, wanted: u64, visit: VisitKey<'_, 'run>) -> Result {
        let scan = reading.scan;
        self.require_restored(&scan.table)?;
        if self.has_counters && !scan.numbers.is_empty() {
            // A column that cannot be one is refused even if there are no rows yet.
            self.counters_of(&scan.table)?;
        }
        self.require_populated(&scan.table)?;
        if !self.passes(scan.guard.as_ref())? {
            return Ok(());
        }
        match &scan.needs {
            Some(needs) if !needs.compared.is_empty() => {
                let summary = self.summary_needed(needs)?;
                self.read(reading, Some(&summary), wanted, visit)
            }
            needs => self.read(reading, needs.as_ref().map(|needs| &needs.fixed), wanted, visit),
        }
    }

    #[inline(never)]
    fn summary_needed(&mut self, needs: &Needs) -> Result<Summary> {
        let mut summary = needs.fixed.clone();
        for (column, comparison, other) in &needs.compared {
            match self.value(other) {
                // The error is left to the comparison, which no row may reach.
                Err(Error::Sql(_)) => summary.keep(*column, Detail::Whole),
                value => comparison.keep_enough(&mut summary, *column, &value?),
            }
        }
        Ok(summary)
    }

    /// With a `summary`, a row may come with no more in it than that keeps.
    #[inline]
    fn read(&mut self, reading: &Reading, summary: Option<&Summary>, wanted: u64, visit: VisitKey<'_, 'run>) -> Result {
        let scan = reading.scan;
        if let Some((owner, columns)) = scan.whole_key() {
            if let Some(key) = self.only_key(scan, owner, columns)?
                && !self.has_lost(scan, &key)?
            {
                self.read_key(reading, summary, &key, visit)?;
            }
            return Ok(());
        }
        self.read_pieces(reading, summary, wanted, visit)
    }

    /// Whether this is a compare-and-set that cannot match. Reading the row would tell too, but may wait for fences.
    #[inline]
    fn has_lost(&mut self, scan: &Scan, key: &[u8]) -> Result<bool> {
        let Some(expected) = &scan.expected_version else { return Ok(false) };
        // An error is left to the condition, which is evaluated only if there is a row.
        let version = match self.value(expected) {
            Err(Error::Sql(_)) => None,
            value => value?.as_int().and_then(|version| u64::try_from(version).ok()),
        };
        let offset = scan.table.version_offset(key, self.access.placement());
        let Some(version) = version.and_then(|version| version.checked_sub(offset)) else { return Ok(false) };
        if scan.compares_fixed_version() && self.call_depth == 0 {
            self.compared = Some(RowVersion { key: Bytes::copy_from_slice(key), version });
        }
        Ok(self.access.is_past_version(key, version).map_err(|stop| refusal(stop, true))?)
    }

    #[inline(never)]
    fn read_pieces(
        &mut self,
        reading: &Reading,
        summary: Option<&Summary>,
        wanted: u64,
        visit: VisitKey<'_, 'run>,
    ) -> Result {
        let (mut pieces, mut held) = (Pieces::new(), Held::new(self.memory));
        self.pieces(reading.scan, &mut pieces, &mut held)?;
        if reading.direction == Direction::Backward {
            pieces.reverse();
        }
        if self.place.is_some() {
            self.note_pieces(reading.scan, &pieces);
        }
        if let Some(index) = reading.scan.index() {
            return self.read_index(reading, index, &pieces, wanted, visit);
        }
        let mut left = wanted;
        for piece in &pieces {
            let visited = match &piece.end {
                None => self.read_key(reading, summary, &piece.start, visit)?,
                Some(_) => self.read_range(reading, summary, piece.span(), left, visit)?,
            };
            if !reading.scan.limits_each_range {
                left = left.saturating_sub(visited);
            }
            if left == 0 {
                break;
            }
        }
        Ok(())
    }

    pub fn read_key(
        &mut self,
        reading: &Reading,
        summary: Option<&Summary>,
        key: &[u8],
        visit: VisitKey<'_, 'run>,
    ) -> Result<u64> {
        self.rows_read += 1;
        let narrower = self.narrower(reading.scan, summary, key)?;
        let marked = self.marked(reading.scan, narrower.as_ref().or(summary), key)?;
        let (summary, is_narrower) = (marked.as_ref().or(narrower.as_ref()).or(summary), narrower.is_some());
        match self.visible_row(key, summary).map_err(|error| refused(error, reading.writes_named_owners()))? {
            Some(row) => {
                let origin = Origin { is_narrower, ..self.origin(reading.scan, key) };
                self.offer(reading, &origin, (key, &row.value, row.version), visit)
            }
            None => Ok(0),
        }
    }

    /// Less than `summary`, if counters let that do.
    #[inline]
    fn narrower(&mut self, scan: &Scan, summary: Option<&Summary>, key: &[u8]) -> Result<Option<Summary>> {
        summary.filter(|_| self.has_counters).map_or(Ok(None), |summary| self.summary_relied_on(scan, summary, key))
    }

    /// `summary` with its busy columns marked, if it has any.
    #[inline]
    fn marked(&mut self, scan: &Scan, summary: Option<&Summary>, key: &[u8]) -> Result<Option<Summary>> {
        summary.filter(|_| self.has_busy_columns).map_or(Ok(None), |summary| self.with_busy_columns(scan, summary, key))
    }

    /// `span` is of the table's rows, or of the entries of the scan's index.
    pub fn read_range(
        &mut self,
        reading: &Reading,
        summary: Option<&Summary>,
        span: Span,
        wanted: u64,
        visit: VisitKey<'_, 'run>,
    ) -> Result<u64> {
        let (mut visited, mut read, scan) = (0u64, 0, reading.scan);
        let mut may_be_dense = scan.index.is_some() && !scan.is_covered && !reading.writing;
        let mut origin = self.origin(scan, &span.start);
        let mut rest = Some(span).filter(|span| !span.is_empty());
        while let Some(mut span) = rest.filter(|_| visited < wanted) {
            if self.place.is_some() {
                let Some(page) = self.turn_page(scan, span, reading.direction) else { break };
                span = page;
            }
            // Asking only for the rows still wanted never reads too far, but is slow if the filter passes few. So
            // after many misses the pages grow, and the excess stays under an eighth of what had to be read.
            let is_long = read >= SHORT_ROWS;
            let limit = (wanted - visited).max(read / 8).min(if is_long { PAGE_ROWS_MAX } else { SHORT_ROWS }) as usize;
            let packing = if is_long { Packing::Span } else { Packing::Nothing };
            let narrower = self.narrower(scan, summary, &span.start)?;
            let marked = self.marked(scan, narrower.as_ref().or(summary), &span.start)?;
            let summary = marked.as_ref().or(narrower.as_ref()).or(summary);
            origin.is_narrower = narrower.is_some();
            let page = match self.rows_read >= SHORT_ROWS {
                true => self.quick_page((&span, reading.direction, limit), summary, packing),
                false => self.visible_page(&span, reading.direction, limit, summary),
            };
            let page = page.map_err(|error| refused(error, reading.writes_named_owners()))?;
            let count = page.count();
            (read, self.rows_read) = (read + count as u64, self.rows_read + count as u64);
            // Each scan that is under way has a page, and recursion can nest a thousand of them.
            let mut held = Held::new(self.memory);
            held.add(page.footprint())?;
            let left = wanted - visited;
            let offered = match scan.index {
                None => until(left, page.iter(), |row| self.offer(reading, &origin, row, visit))?,
                Some(_) if scan.is_covered => {
                    until(left, page.iter(), |it| self.offer_entry(reading, &origin, it, visit))?
                }
                Some(_) if may_be_dense && count >= NEIGHBOURS_MIN => {
                    self.offer_neighbours(reading, &page, &mut may_be_dense, left, visit)?
                }
                Some(_) => until(left, page.iter(), |(key, value, _)| {
                    self.read_key(reading, None, &indexed_row(scan, key, value), visit)
                })?,
            };
            (visited, rest) = (offered.saturating_add(visited), page.rest);
        }
        Ok(visited)
    }

    /// Offers the rows of some `entries`. If those are in the order of their rows, it reads the rows as a range. An index on the time
    /// of making often is, and a scan reads a row in a tenth of the time of a `get`.
    #[inline(never)]
    fn offer_neighbours(
        &mut self,
        reading: &Reading,
        entries: &VisiblePage,
        is_dense: &mut bool,
        wanted: u64,
        visit: VisitKey<'_, 'run>,
    ) -> Result<u64> {
        let keys = Vec::from_iter(entries.iter().map(|(key, value, _)| indexed_row(reading.scan, key, value)));
        let (first, last) = (&keys[0], &keys[keys.len() - 1]);
        let (order, direction) = (first.cmp(last), if first < last { Direction::Forward } else { Direction::Backward });
        let span = Span { start: Bytes::copy_from_slice(first.min(last)), end: Span::after(first.max(last)) };
        let mut rest = keys.is_sorted_by(|one, next| one.cmp(next) == order).then_some(span);
        let (mut pages, mut left, mut held) = (Vec::new(), keys.len() + keys.len() / 4, Held::new(self.memory));
        while let Some(span) = rest.filter(|_| left > 0 && pages.len() < NEIGHBOUR_PAGES_MAX) {
            let mut page = self.quick_page((&span, direction, left), None, Packing::Span)?;
            held.add(page.footprint())?;
            (left, self.rows_read) = (left.saturating_sub(page.count()), self.rows_read + page.count() as u64);
            rest = page.rest.take();
            pages.push(page);
        }
        let (mut near, mut found) = (pages.iter().flat_map(VisiblePage::iter).peekable(), 0);
        let origin = self.origin(reading.scan, first);
        let visited = until(wanted, keys.iter(), |key| {
            loop {
                match near.peek().map(|row| (row.0.cmp(key), *row)) {
                    Some((place, _)) if place == order => drop(near.next()),
                    Some((Ordering::Equal, row)) => {
                        (found, _) = (found + 1, near.next());
                        return self.offer(reading, &origin, row, visit);
                    }
                    _ => return self.read_key(reading, None, key, visit),
                }
            }
        })?;
        *is_dense = found >= keys.len() / 2;
        Ok(visited)
    }

    /// Offers the row of one entry of the scan's index.
    pub fn read_entry(
        &mut self,
        reading: &Reading,
        key: &[u8],
        value: &[u8],
        visit: VisitKey<'_, 'run>,
    ) -> Result<u64> {
        match reading.scan.is_covered {
            true => self.offer_entry(reading, &self.origin(reading.scan, key), (key, value, 0), visit),
            false => self.read_key(reading, None, &indexed_row(reading.scan, key, value), visit),
        }
    }

    /// `key` may be that of an entry.
    #[inline]
    fn origin(&self, scan: &Scan, key: &[u8]) -> Origin {
        let (placement, owner) = (self.access.placement(), Fragment::of(key).owner);
        Origin {
            owner: if scan.decodes_key { Value::text(placement.owner_name(owner)) } else { Value::Null },
            version_offset: scan.table.version_offset(&Fragment { table: scan.table.id, owner }.prefix(), placement),
            is_narrower: false,
        }
    }

    /// The same as [`Self::offer`], with only the columns that an entry of the scan's index has.
    #[inline]
    fn offer_entry(
        &mut self,
        reading: &Reading,
        origin: &Origin,
        (key, value, _): Found,
        visit: VisitKey<'_, 'run>,
    ) -> Result<u64> {
        let scan = reading.scan;
        self.spend(4 + key.len() / BYTES_PER_EIGHTH)?;
        if scan.decodes_key {
            decode_key(scan.key(), key, origin.owner.clone(), &mut self.slots[self.frame + scan.row..])?;
        }
        if self.passes(reading.filter)? { visit(self, &indexed_row(scan, key, value)) } else { Ok(0) }
    }

    /// Visits a row if it passes the filter.
    #[inline]
    fn offer(
        &mut self,
        reading: &Reading,
        origin: &Origin,
        (key, value, version): Found,
        visit: VisitKey<'_, 'run>,
    ) -> Result<u64> {
        let Scan { table, decodes_key, decodes, .. } = reading.scan;
        self.spend(2 + decodes.len() + value.len() / BYTES_PER_EIGHTH)?;
        let slots = &mut self.slots[self.frame + reading.scan.row..];
        if *decodes_key {
            decode_key(&table.key, key, origin.owner.clone(), slots)?;
        }
        table.decode_value(value, decodes.iter().copied(), slots)?;
        slots[table.columns.len()].set_int((origin.version_offset + version).cast_signed());
        if value.len() > LARGE_ROW_BYTES {
            slots[..table.columns.len()].iter().try_for_each(|value| self.large_values.add(value))?;
        }
        if self.has_counters && !reading.scan.numbers.is_empty() {
            self.show_scanned(reading.scan, key, origin.is_narrower)?;
        }
        if !self.passes(reading.filter)? {
            return Ok(0);
        }
        visit(self, key)
    }
}

/// Offers `rows` until they have accounted for those that are `wanted`, and returns for how many they have.
#[inline]
fn until<T>(wanted: u64, rows: impl Iterator<Item = T>, mut offer: impl FnMut(T) -> Result<u64>) -> Result<u64> {
    let mut visited = 0u64;
    for row in rows {
        visited = offer(row)?.saturating_add(visited);
        if visited >= wanted {
            break;
        }
    }
    Ok(visited)
}

impl Reading<'_> {
    /// Whether a copy that it may not read is one that it asked to write. One that names no owner only comes upon report
    /// copies on its way, and is refused for reading those.
    pub fn writes_named_owners(&self) -> bool {
        self.writing && self.scan.probes.iter().all(|probe| probe.owner.is_some())
    }
}

/// The key of the row that an entry of the scan's index stands for.
fn indexed_row(scan: &Scan, entry_key: &[u8], entry_value: &[u8]) -> Key {
    let mut key = Key::from_slice(&Fragment { table: scan.table.id, owner: Fragment::of(entry_key).owner }.prefix());
    key.extend_from_slice(entry_value);
    key
}

/// Why a read was refused, as the writer of those rows should hear it.
pub fn refusal(stop: Stop, writing: bool) -> Stop {
    match stop {
        Stop::NotHeld(fragment) if writing => Stop::NotOwned(fragment),
        other => other,
    }
}

pub fn refused(error: Error, writing: bool) -> Error {
    if let Error::Stop(stop) = error { refusal(stop, writing).into() } else { error }
}
