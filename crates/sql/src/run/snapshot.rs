//! Which of its own transaction's writes a statement sees.
//!
//! As in PostgreSQL, a statement reads the rows as they were when it began, whatever it or its functions write meanwhile.
//! A `STABLE` function reads as the statement that calls it does. Each statement in a `VOLATILE` function begins anew,
//! and so sees all that has been written so far, including the rows that its caller has already done.
//!
//! [`tidemark_base::Access`] always shows the latest writes. So a statement that may read after a write *keeps a
//! snapshot*: the earlier contents of each key that is written while it runs. The compiler marks those statements, and
//! all others pay nothing. Statements nest, and only the innermost can be reading, so the snapshots form a stack.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tidemark_base::{Direction, PackedPage, Packing, Row, Span, Summary};

use super::locked_rows::note_write;
use super::scan::refusal;
use super::{Held, Machine};
use crate::catalog::{Catalog, Table};
use crate::error::Result;
use crate::spelling;

/// A pack costs as much as 50 seeks. So packs that are made for short ranges add no more than 40% to those, if none is ever used.
const SEEKS_A_PACK: u32 = 128;

/// The snapshots of the statements under way.
#[derive(Default)]
pub struct Snapshots<'run> {
    /// Innermost last. A write is recorded in the last, which passes it down when its statement ends.
    stack: Vec<Snapshot<'run>>,
    /// Whether reads go through the last. If not, they see every write.
    pub in_use: bool,
}

struct Snapshot<'run> {
    /// Each key that has been written since the statement began, with the row that it had then.
    earlier: BTreeMap<Bytes, Option<Row>>,
    /// Those of its rows that a function, a trigger or a cascade got to first, and not a part of the statement itself.
    changed_by_others: BTreeSet<Bytes>,
    /// The statement's own.
    call_depth: usize,
    /// Nothing will read through it any more, so the rows are left out.
    has_only_keys: bool,
    held: Held<'run>,
}

/// Some rows of a span, in the order of the reading, and the part of the span that is still to be read.
pub struct VisiblePage {
    pub rows: Vec<(Bytes, Row)>,
    /// If it is set, it has all the rows.
    packed: Option<PackedPage>,
    pub rest: Option<Span>,
}

impl VisiblePage {
    /// Each row's key, value and version.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8], u64)> {
        let (mut packed, mut own) = (self.packed.as_ref().map(PackedPage::rows), self.rows.iter());
        std::iter::from_fn(move || match &mut packed {
            Some(packed) => packed.next().map(|row| (row.key, row.value, row.version)),
            None => own.next().map(|(key, row)| (&key[..], &row.value[..], row.version)),
        })
    }

    pub fn count(&self) -> usize {
        self.packed.as_ref().map_or(self.rows.len(), PackedPage::row_count)
    }

    pub fn footprint(&self) -> usize {
        let own = self.rows.iter().map(|(key, row)| key.len() + row.value.len()).sum();
        self.packed.as_ref().map_or(own, PackedPage::footprint)
    }
}

impl Snapshots<'_> {
    pub fn is_any_kept(&self) -> bool {
        !self.stack.is_empty()
    }

    /// Whether `key` has been written since the current statement began. False unless that keeps a snapshot.
    #[inline]
    pub fn hides_write_of(&self, key: &[u8]) -> bool {
        self.current().is_some_and(|snapshot| snapshot.earlier.contains_key(key))
    }

    /// Whether a part of the statement itself was the first to write it.
    pub fn hides_own_write_of(&self, key: &[u8]) -> bool {
        self.current().is_some_and(|it| it.earlier.contains_key(key) && !it.changed_by_others.contains(key))
    }

    /// Whether any key that begins with `prefix` has been written.
    pub fn hides_write_in(&self, prefix: &[u8]) -> bool {
        let next = self.current().and_then(|snapshot| snapshot.earlier.range(Bytes::copy_from_slice(prefix)..).next());
        next.is_some_and(|(key, _)| key.starts_with(prefix))
    }

    /// Says that the current statement has read all that it will. Those around it may still need the rows.
    pub fn end_reading(&mut self) {
        if let [outer @ .., own] = &mut self.stack[..] {
            own.has_only_keys = outer.last().is_none_or(|outer| outer.has_only_keys);
        }
    }

    pub fn hides_any_write(&self) -> bool {
        self.current().is_some_and(|snapshot| !snapshot.earlier.is_empty())
    }

    #[inline]
    fn current(&self) -> Option<&Snapshot<'_>> {
        self.stack.last().filter(|_| self.in_use)
    }
}

impl Snapshot<'_> {
    fn record(&mut self, key: Bytes, row: Option<Row>, is_own: bool) -> Result {
        if !self.earlier.contains_key(&key) {
            let row = row.filter(|_| !self.has_only_keys);
            let value_bytes = row.as_ref().map_or(0, |row| row.value.len());
            self.held.add(size_of::<(Bytes, Option<Row>)>() + key.len() + value_bytes)?;
            if row.is_some() && !is_own {
                self.held.add(size_of::<Bytes>())?;
                self.changed_by_others.insert(key.clone());
            }
            self.earlier.insert(key, row);
        }
        Ok(())
    }
}

impl Machine<'_> {
    /// Runs a statement that keeps a snapshot. Inside a `STABLE` function it shares that of the calling statement.
    #[inline(never)]
    pub fn with_snapshot<T>(&mut self, statement: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        if self.snapshots.in_use {
            return statement(self);
        }
        self.begin_recording();
        self.snapshots.in_use = true;
        let outcome = statement(self);
        self.snapshots.in_use = false;
        let earlier = self.end_recording();
        self.record_all(earlier)?;
        outcome
    }

    /// Keeps the earlier contents of the keys that are written from now on.
    pub fn begin_recording(&mut self) {
        self.snapshots.stack.push(Snapshot {
            earlier: BTreeMap::new(),
            changed_by_others: BTreeSet::new(),
            call_depth: self.call_depth,
            has_only_keys: false,
            held: Held::new(self.memory),
        });
    }

    pub fn end_recording(&mut self) -> BTreeMap<Bytes, Option<Row>> {
        self.snapshots.stack.pop().map(|snapshot| snapshot.earlier).unwrap_or_default()
    }

    /// Passes what an inner statement has recorded on to the one around it.
    pub fn record_all(&mut self, earlier: BTreeMap<Bytes, Option<Row>>) -> Result {
        let Some(outer) = self.snapshots.stack.last_mut() else { return Ok(()) };
        self.owed += 16 * earlier.len();
        earlier.into_iter().try_for_each(|(key, row)| outer.record(key, row, false))
    }

    /// The row at `key`, as the current statement sees it.
    #[inline]
    pub fn visible_row(&mut self, key: &[u8], summary: Option<&Summary>) -> Result<Option<Row>> {
        self.require_current()?;
        match self.snapshots.current().and_then(|snapshot| snapshot.earlier.get(key)) {
            Some(earlier) => Ok(earlier.clone()),
            None if let Some(summary) = summary => Ok(self.access.get_summary(key, summary)?),
            None => Ok(self.access.get(key)?),
        }
    }

    /// As [`Self::visible_page`], but from a pack if it can. Only [`VisiblePage::iter`] then shows the rows.
    #[inline(never)]
    pub fn quick_page(
        &mut self,
        (span, direction, limit): (&Span, Direction, usize),
        summary: Option<&Summary>,
        packing: Packing,
    ) -> Result<VisiblePage> {
        let packing = match packing {
            Packing::Nothing if self.unpacked_pages >= SEEKS_A_PACK => Packing::Onward,
            other => other,
        };
        self.unpacked_pages %= SEEKS_A_PACK;
        if !self.snapshots.hides_write_in(&span.fragment().prefix())
            && let Some(page) = self.access.scan_packed((span, direction, limit), summary, packing)?
        {
            return Ok(VisiblePage { rows: Vec::new(), rest: page.rest_of(span), packed: Some(page) });
        }
        self.unpacked_pages += 1;
        self.visible_page(span, direction, limit, summary)
    }

    /// About `limit` rows of `span`, as the current statement sees them. A page may be empty without being the last.
    pub fn visible_page(
        &mut self,
        span: &Span,
        direction: Direction,
        limit: usize,
        summary: Option<&Summary>,
    ) -> Result<VisiblePage> {
        self.require_current()?;
        let page = match summary {
            Some(summary) => self.access.scan_summaries(span, direction, limit, summary)?,
            None => self.access.scan(span, direction, limit)?,
        };
        let mut rest = span.clone();
        let rest = page.advance(&mut rest, direction).then_some(rest);
        let mut rows = page.rows;
        if let Some(Snapshot { earlier, .. }) = self.snapshots.current().filter(|snapshot| !snapshot.earlier.is_empty())
        {
            let covered = match (&rest, direction) {
                (None, _) => span.start.clone()..span.end.clone(),
                (Some(rest), Direction::Forward) => span.start.clone()..rest.start.clone(),
                (Some(rest), Direction::Backward) => rest.end.clone()..span.end.clone(),
            };
            rows.retain(|(key, _)| !earlier.contains_key(key));
            let mut written = 0;
            for (key, row) in earlier.range(covered) {
                written += 1;
                rows.extend(row.clone().map(|row| (key.clone(), row)));
            }
            rows.sort_by(
                |(one, _), (other, _)| if direction == Direction::Forward { one.cmp(other) } else { other.cmp(one) },
            );
            self.spend(16 * (written + rows.len()))?;
        }
        Ok(VisiblePage { rows, packed: None, rest })
    }

    /// Returns the row's stored version, which it may have `brought` from another key.
    #[inline]
    pub fn put_row(&mut self, table: &Table, key: Bytes, value: Bytes, brought: Option<u64>) -> Result<u64> {
        self.prepare_write(&key, true)?;
        spelling::write_row(table, key, Some(value), brought, self.access)
    }

    #[inline]
    pub fn delete_row(&mut self, table: &Table, key: Bytes) -> Result {
        if self.has_counters {
            self.require_no_offset(Some(&key))?;
        }
        if table.has_generated_key() && !self.is_restoring() {
            Catalog::new(self.access).require_nameable_deletes(table)?;
        }
        self.prepare_write(&key, false)?;
        spelling::write_row(table, key, None, None, self.access).map(drop)
    }

    #[inline]
    pub fn put_entry(&mut self, key: Bytes, value: Bytes) -> Result {
        self.prepare_write(&key, true)?;
        Ok(self.access.put(key, value).map(drop)?)
    }

    #[inline]
    pub fn delete_entry(&mut self, key: Bytes) -> Result {
        self.prepare_write(&key, false)?;
        Ok(self.access.delete(key)?)
    }

    #[inline]
    fn prepare_write(&mut self, key: &Bytes, is_put: bool) -> Result {
        self.require_current()?;
        if self.snapshots.is_any_kept() {
            self.preserve(key)?;
        }
        note_write(key, self.access);
        if is_put {
            self.note_put(key);
        }
        Ok(())
    }

    #[inline(never)]
    fn preserve(&mut self, key: &Bytes) -> Result {
        let has_only_keys = self.snapshots.stack.last().is_some_and(|snapshot| snapshot.has_only_keys);
        let row = if has_only_keys { None } else { self.access.get(key).map_err(|stop| refusal(stop, true))? };
        let Some(snapshot) = self.snapshots.stack.last_mut() else { return Ok(()) };
        snapshot.record(key.clone(), row, snapshot.call_depth == self.call_depth)
    }
}
