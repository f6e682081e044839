//! Counts and samples a table of any size with about a thousand seeks, and with no help from the store.
//!
//! A range of keys is cut halfway between its first key and its last, again and again, until it fits in one page. Whenever there
//! are too many ranges, some are dropped by lot, and the others count for so much more. Each row thus has a known chance of being
//! seen, however the keys are spread, and its weight is one over that chance. This is Knuth's estimate of the size of a tree.

use std::collections::HashMap;

use bytes::Bytes;
use tidemark_base::{Access, Direction, Fragment, Page, Span};
use tidemark_value::Value;

use crate::catalog::Table;
use crate::error::Result;

const PAGE_ROWS: usize = 24;
const RANGES_MAX: usize = 80;
/// Neighbours are often alike, so only so many rows of each page are kept, unless there are few pages.
const KEPT_PER_PAGE: usize = 6;
const KEPT_MAX: usize = 768;
const VALUES_MAX: usize = 24_000;
/// Keys that are spread so unevenly that they need more cuts are undercounted.
const LEVELS_MAX: usize = 64;
const TEXT_BYTES_MAX: usize = 40;
/// What a seek and its page cost, in units of [`Access::spend`].
const SEEK_UNITS: u64 = 100;

#[derive(Default)]
pub struct Sample {
    /// How many the table has at this site, roughly.
    pub rows: f64,
    pub bytes: usize,
    kept: Vec<Kept>,
}

struct Kept {
    values: Vec<Value>,
    /// How many rows it stands for.
    weight: f64,
    page: usize,
}

struct Range {
    span: Span,
    /// Its first rows, as keys and values.
    page: Page<(Bytes, Bytes)>,
    last_key: Option<Bytes>,
    weight: f64,
}

impl Sample {
    /// Also returns what it cost. This is no read, so it waits for nobody, and conflicts with nothing.
    pub fn take(table: &Table, access: &mut dyn Access) -> Result<(Self, u64)> {
        let (mut open, mut done, mut seeks, mut lot) = (Vec::new(), Vec::new(), 0, Lot(table.id.serial.into()));
        for owner in table.owners(access.placement()) {
            let fragment = Fragment { table: table.id, owner };
            if access.holds(fragment) {
                open.push(Range::first_of(fragment.span(), None, 1.0, access)?);
            }
        }
        for level in 0..=LEVELS_MAX {
            for range in open.extract_if(.., |range| !range.page.is_full || level == LEVELS_MAX) {
                done.push(range.decoded(table, access)?);
            }
            seeks += 2 * open.len().min(RANGES_MAX) as u64;
            for range in lot.thin_out(std::mem::take(&mut open), RANGES_MAX, |range| &mut range.weight) {
                range.cut(&mut open, access)?;
            }
        }
        let rows = done.iter().flatten().map(|row| row.weight).sum();
        let per_page = KEPT_PER_PAGE.max(KEPT_MAX / done.len().max(1));
        let mut kept = Vec::new();
        for (page, rows) in done.into_iter().enumerate() {
            kept.extend(
                lot.thin_out(rows, per_page, |row| &mut row.weight).into_iter().map(|row| Kept { page, ..row }),
            );
        }
        let kept = lot.thin_out(kept, KEPT_MAX.min(VALUES_MAX / table.columns.len()), |row| &mut row.weight);
        let bytes = kept.iter().flat_map(|row| &row.values).map(Value::footprint).sum();
        Ok((Self { rows, bytes, kept }, seeks * SEEK_UNITS))
    }

    pub fn len(&self) -> usize {
        self.kept.len()
    }

    /// The share of the table's rows that `pass`, and how many of the sample's do.
    pub fn share(&self, mut pass: impl FnMut(&[Value]) -> bool) -> (f64, usize) {
        let passing = self.kept.iter().filter(|row| pass(&row.values));
        let (weight, count) = passing.fold((0.0, 0), |(weight, count), row| (weight + row.weight, count + 1));
        (weight / self.rows.max(1.0), count)
    }

    /// The chance that two rows are equal in a column. Rows of one page are not compared, unless they are all that there is.
    pub fn chance_of_equality(&self, column: usize) -> f64 {
        let is_whole = self.rows <= self.len() as f64;
        // For each value, the weight of all its rows so far, and the page and the weight of those of the latest page.
        let (mut by_value, mut all) = (HashMap::<&Value, (f64, usize, f64)>::new(), (0.0, 0, 0.0));
        let add = |(sum, page, on_page): &mut (f64, usize, f64), row: &Kept| {
            if is_whole || *page != row.page {
                (*page, *on_page) = (row.page, 0.0);
            }
            let pairs = (*sum - *on_page) * row.weight;
            (*sum, *on_page) = (*sum + row.weight, *on_page + row.weight);
            pairs
        };
        let (mut pairs, mut equal_pairs) = (0.0, 0.0);
        for row in &self.kept {
            pairs += add(&mut all, row);
            if let Some(value) = row.values.get(column).filter(|value| !value.is_null()) {
                equal_pairs += add(by_value.entry(value).or_default(), row);
            }
        }
        // Finding no equal pair shows only that they are rare.
        let unseen = if is_whole { 0.0 } else { 1.0 / (self.len() as f64).powi(2) };
        equal_pairs / f64::max(pairs, 1.0) + unseen + 1.0 / self.rows.max(1.0)
    }
}

impl Range {
    fn first_of(span: Span, last_key: Option<Bytes>, weight: f64, access: &mut dyn Access) -> Result<Self> {
        Ok(Self { page: access.peek_page(&span, Direction::Forward, PAGE_ROWS)?, span, last_key, weight })
    }

    fn cut(mut self, halves: &mut Vec<Self>, access: &mut dyn Access) -> Result {
        let last_key = match self.last_key.take() {
            None => access.peek_page(&self.span, Direction::Backward, 1)?.rows.pop().map(|(key, _)| key),
            known => known,
        };
        let Some(last_key) = last_key.filter(|last| self.page.rows.last().is_some_and(|(key, _)| key < last)) else {
            self.page.is_full = false;
            halves.push(self);
            return Ok(());
        };
        let middle = halfway(&self.page.rows[0].0, &last_key);
        let upper = Span { start: middle.clone(), end: self.span.end };
        self.page.is_full = self.page.rows.iter().all(|(key, _)| *key < middle);
        self.page.rows.retain(|(key, _)| *key < middle);
        halves.push(Self { span: Span { start: self.span.start, end: middle }, ..self });
        halves.push(Self::first_of(upper, Some(last_key), self.weight, access)?);
        Ok(())
    }

    fn decoded(self, table: &Table, access: &mut dyn Access) -> Result<Vec<Kept>> {
        let mut rows = Vec::new();
        for (key, value) in &self.page.rows {
            access.spend(2 + table.columns.len() as u32 / 2)?;
            let mut values = vec![Value::Null; table.columns.len()];
            // A row that cannot be read is left for a statement to report.
            if table.decode(key, value, access.placement(), &mut values).is_ok() {
                values.iter_mut().for_each(shorten);
                rows.push(Kept { values, weight: self.weight, page: 0 });
            }
        }
        Ok(rows)
    }
}

/// A key above `first` and at most `last`, near their middle. It is in their fragment.
fn halfway(first: &[u8], last: &Bytes) -> Bytes {
    let shared = first.iter().zip(last).take_while(|(one, other)| one == other).count();
    let number = |key: &[u8]| (shared..shared + 8).fold(0, |sum, at| sum << 8 | u64::from(*key.get(at).unwrap_or(&0)));
    let middle = number(first) + (number(last) - number(first)).div_ceil(2);
    Bytes::from([&last[..shared], &middle.to_be_bytes()].concat()).min(last.clone())
}

fn shorten(value: &mut Value) {
    match value.as_str() {
        Some(text) if text.len() > TEXT_BYTES_MAX => {
            *value = Value::text(&text[..text.floor_char_boundary(TEXT_BYTES_MAX)])
        }
        None if value.footprint() > 4 * TEXT_BYTES_MAX => *value = Value::Null,
        _ => {}
    }
}

/// Draws the same lots for the same rows, so that a simulated run repeats.
struct Lot(u64);

impl Lot {
    /// Keeps one of each of `count` runs of neighbours, by their weights, and gives it the weight of its run.
    fn thin_out<T>(&mut self, all: Vec<T>, count: usize, weight: impl Fn(&mut T) -> &mut f64) -> Vec<T> {
        let (total, mut kept, mut sum) = (all.len(), Vec::<T>::new(), 0.0);
        for (at, mut one) in all.into_iter().enumerate() {
            if kept.len() <= at * count.clamp(1, total) / total {
                sum = *weight(&mut one);
                kept.push(one);
                continue;
            }
            let (own, last) = (*weight(&mut one), kept.len() - 1);
            sum += own;
            if self.draw() * sum < own {
                kept[last] = one;
            }
            *weight(&mut kept[last]) = sum;
        }
        kept
    }

    /// From 0 up to 1.
    fn draw(&mut self) -> f64 {
        self.0 = self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (self.0 >> 40) as f64 / f64::from(1 << 24)
    }
}
