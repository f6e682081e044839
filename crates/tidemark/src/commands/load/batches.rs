//! Cuts a file into batches by site. Rows that an earlier run has sent are cut as they were then, whatever has become of
//! the lengths of other rows.

use std::collections::{BTreeMap, HashMap};
use std::io::BufRead;
use std::ops::Range;

use anyhow::bail;

use super::CannotResume;
use super::progress::Part;
use super::records::{Records, shown};
use super::routes::Routes;

/// Well inside a transaction's limit, and short enough not to hold up a site's other work for long.
const BATCH_ROWS: usize = 10_000;
pub const BATCH_BYTES: usize = 1 << 20;

/// A file's rows, in its order.
pub trait Rows {
    fn next(&mut self) -> anyhow::Result<Option<Row<'_>>>;
}

pub struct Row<'file> {
    pub line: u64,
    pub owner: &'file [u8],
    /// For COPY, with its line break.
    pub data: &'file [u8],
}

/// The rows of a backup or a dump are right for COPY as they are.
pub struct CopyRows<R> {
    pub records: Records<R>,
    pub owner: RowOwner,
}

#[derive(Clone)]
pub enum RowOwner {
    /// Counted from 0.
    Field(usize),
    Home(String),
}

impl<R: BufRead> Rows for CopyRows<R> {
    fn next(&mut self) -> anyhow::Result<Option<Row<'_>>> {
        Ok(self.records.advance()?.then(|| Row {
            line: self.records.line(),
            owner: match &self.owner {
                RowOwner::Field(field) => self.records.fields().nth(*field).unwrap_or_default(),
                RowOwner::Home(site) => site.as_bytes(),
            },
            data: self.records.record(),
        }))
    }
}

/// Rows for one site, in the order of the file.
#[derive(Default)]
pub struct Batch {
    /// How many of the site's rows come before it.
    start: u64,
    data: Vec<u8>,
    /// Where each row ends in `data`, and the line at which it starts.
    rows: Vec<(usize, u64)>,
}

impl Batch {
    /// Counted among the file's rows for its site, as are those that the other methods take.
    pub fn rows(&self) -> Range<u64> {
        self.start..self.start + self.rows.len() as u64
    }

    pub fn data_of(&self, rows: &Range<u64>) -> &[u8] {
        let offset = |row: u64| ((row - self.start) as usize).checked_sub(1).map_or(0, |before| self.rows[before].0);
        &self.data[offset(rows.start)..offset(rows.end)]
    }

    pub fn line_of(&self, row: u64) -> u64 {
        self.rows[(row - self.start) as usize].1
    }

    /// Leaves the next one, still empty, in its place.
    fn take(&mut self) -> Self {
        std::mem::replace(self, Self { start: self.rows().end, ..Self::default() })
    }
}

/// Gives each batch with its site to `take`, until that says false.
pub fn cut(
    mut rows: impl Rows,
    routes: &Routes,
    earlier: &[Part],
    mut take: impl FnMut(&str, Batch) -> bool,
) -> anyhow::Result<()> {
    let ends_at = |site: &String| {
        BTreeMap::from_iter(earlier.iter().filter(|part| part.site == *site).map(|it| (it.rows.start, it.rows.end)))
    };
    let sites = Vec::from_iter(routes.sites());
    let mut open: Vec<_> = sites.iter().map(|&site| (site, ends_at(site), Batch::default())).collect();
    let place = |owner: &str, site| sites.binary_search(&site).ok().filter(|_| routes.reaches_writer(owner));
    let places: HashMap<_, _> = routes.owners().map(|(owner, site)| (owner.as_bytes(), place(owner, site))).collect();
    while let Some(Row { line, owner, data }) = rows.next()? {
        let Some(&place) = places.get(owner) else {
            bail!("line {line}: {} is not a site or a group, so it cannot own the row", shown(owner));
        };
        let Some(place) = place else {
            let owner = shown(owner);
            bail!(CannotResume(format!(
                "line {line}: the site to which an earlier run sent {owner} has left that group."
            )));
        };
        let (site, ends, batch) = &mut open[place];
        // A long row is a batch of its own.
        let is_long = data.len() >= BATCH_BYTES;
        if is_long && !batch.rows.is_empty() && !ends.contains_key(&batch.start) && !take(site, batch.take()) {
            return Ok(());
        }
        batch.data.extend_from_slice(data);
        batch.rows.push((batch.data.len(), line));
        let next = batch.rows().end;
        let is_full = match ends.get(&batch.start) {
            Some(&end) => next == end,
            None => batch.rows.len() == BATCH_ROWS || batch.data.len() >= BATCH_BYTES || ends.contains_key(&next),
        };
        if is_full && !take(site, batch.take()) {
            return Ok(());
        }
    }
    for (site, _, batch) in open.into_iter().filter(|(_, _, batch)| !batch.rows.is_empty()) {
        take(site, batch);
    }
    Ok(())
}
