//! Reads a table's rows into slots: a `get` for each whole key, and pages of a `scan` for each range.

use bytes::Bytes;
use tidemark_base::{Detail, Direction, Fragment, Row, Span, Stop, Summary};

use super::seek::{Key, Pieces};
use super::{BYTES_PER_EIGHTH, Held, Machine};
use crate::RowVersion;
use crate::catalog::decode_key;
use crate::error::{Error, Result};
use crate::plan::{Expr, Needs, Scan};

const PAGE_ROWS_MAX: u64 = 512;
/// The fewest entries of one page whose rows may be looked for as a range.
const NEIGHBOURS_MIN: usize = 256;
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
        let summary = marked.as_ref().or(narrower.as_ref()).or(summary);
        match self.visible_row(key, summary).map_err(|error| refused(error, reading.writes_named_owners()))? {
            Some(row) => self.offer(reading, key, &row, narrower.is_some(), visit),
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
        let (mut visited, mut read) = (0u64, 0);
        let mut may_be_dense = reading.scan.index.is_some() && !reading.scan.is_covered && !reading.writing;
        let mut rest = Some(span).filter(|span| !span.is_empty());
        while let Some(span) = rest.filter(|_| visited < wanted) {
            // Asking only for the rows still wanted never reads too far, but is slow if the filter passes few. So
            // after many misses the pages grow, and the excess stays under an eighth of what had to be read.
            let limit = (wanted - visited).max(read / 8).min(PAGE_ROWS_MAX) as usize;
            let narrower = self.narrower(reading.scan, summary, &span.start)?;
            let marked = self.marked(reading.scan, narrower.as_ref().or(summary), &span.start)?;
            let page = self
                .visible_page(&span, reading.direction, limit, marked.as_ref().or(narrower.as_ref()).or(summary))
                .map_err(|error| refused(error, reading.writes_named_owners()))?;
            (read, self.rows_read) = (read + page.rows.len() as u64, self.rows_read + page.rows.len() as u64);
            // Each scan that is under way has a page, and recursion can nest a thousand of them.
            let mut held = Held::new(self.memory);
            held.add(page.rows.iter().map(|(key, row)| key.len() + row.value.len()).sum())?;
            let mut near = Vec::new();
            if may_be_dense && page.rows.len() >= NEIGHBOURS_MIN {
                near = self.neighbours(reading.scan, &page.rows)?;
                held.add(near.iter().map(|(key, row)| key.len() + row.value.len()).sum())?;
                may_be_dense = near.len() >= page.rows.len() / 2;
            }
            for (key, row) in &page.rows {
                let count = match reading.scan.index {
                    None => self.offer(reading, key, row, narrower.is_some(), visit)?,
                    Some(_) if reading.scan.is_covered => self.offer_entry(reading, key, &row.value, visit)?,
                    Some(_) => {
                        let key = indexed_row(reading.scan, key, &row.value);
                        match near.binary_search_by(|(other, _)| other[..].cmp(&key)) {
                            Ok(at) => self.offer(reading, &key, &near[at].1, false, visit)?,
                            Err(_) => self.read_key(reading, None, &key, visit)?,
                        }
                    }
                };
                visited = count.saturating_add(visited);
                if visited >= wanted {
                    return Ok(visited);
                }
            }
            rest = page.rest;
        }
        Ok(visited)
    }

    /// Those rows of some `entries` that one page of the table has, if the entries are in the order of their rows. An index on the time
    /// of making often is, and a scan reads a row in a tenth of the time of a `get`.
    #[inline(never)]
    fn neighbours(&mut self, scan: &Scan, entries: &[(Bytes, Row)]) -> Result<Vec<(Bytes, Row)>> {
        let mut keys = Vec::from_iter(entries.iter().map(|(_, entry)| &entry.value[..]));
        if keys[0] > keys[keys.len() - 1] {
            keys.reverse();
        }
        if !keys.is_sorted() {
            return Ok(Vec::new());
        }
        let [first, last] = [keys[0], keys[keys.len() - 1]].map(|key| indexed_row(scan, &entries[0].0, key));
        let span = Span { start: Bytes::copy_from_slice(&first), end: Span::after(&last) };
        let mut rows = self.visible_page(&span, Direction::Forward, keys.len() + keys.len() / 4, None)?.rows;
        self.rows_read += rows.len() as u64;
        rows.retain(|(key, _)| keys.binary_search(&&key[Fragment::BYTES..]).is_ok());
        Ok(rows)
    }

    /// The same as [`Self::offer`], with only the columns that an entry of the scan's index has.
    fn offer_entry(&mut self, reading: &Reading, key: &[u8], value: &[u8], visit: VisitKey<'_, 'run>) -> Result<u64> {
        let scan = reading.scan;
        self.spend(4 + key.len() / BYTES_PER_EIGHTH)?;
        if scan.decodes_key {
            decode_key(scan.key(), key, self.access.placement(), &mut self.slots[self.frame + scan.row..])?;
        }
        if self.passes(reading.filter)? { visit(self, &indexed_row(scan, key, value)) } else { Ok(0) }
    }

    /// Visits a row if it passes the filter. It `is_narrower` if it was read with a summary that lacks its counters' numbers.
    #[inline]
    fn offer(
        &mut self,
        reading: &Reading,
        key: &[u8],
        row: &Row,
        is_narrower: bool,
        visit: VisitKey<'_, 'run>,
    ) -> Result<u64> {
        let Scan { table, decodes_key, decodes, .. } = reading.scan;
        self.spend(2 + decodes.len() + row.value.len() / BYTES_PER_EIGHTH)?;
        let slots = &mut self.slots[self.frame + reading.scan.row..];
        if *decodes_key {
            table.decode_key(key, self.access.placement(), slots)?;
        }
        table.decode_value(&row.value, decodes.iter().copied(), slots)?;
        slots[table.columns.len()] =
            (table.version_offset(key, self.access.placement()) + row.version).cast_signed().into();
        if row.value.len() > LARGE_ROW_BYTES {
            slots[..table.columns.len()].iter().try_for_each(|value| self.large_values.add(value))?;
        }
        if self.has_counters && !reading.scan.numbers.is_empty() {
            self.show_scanned(reading.scan, key, is_narrower)?;
        }
        if !self.passes(reading.filter)? {
            return Ok(0);
        }
        visit(self, key)
    }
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
