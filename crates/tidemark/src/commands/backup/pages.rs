//! Reads one owner's rows of one table in key order, a page at a time, so that neither end ever holds many.
//!
//! After the key (a, b, c) come the rows with the same a and b and a higher c, then those with the same a and a higher b,
//! and then those with a higher a. Each of these is one seek.

use anyhow::ensure;
use tidemark_harness::{Row, Writer};
use tidemark_sql::literal;

use super::manifest::{Manifest, Table};
use super::reader::Reader;

const FIRST_PAGE_ROWS: usize = 16;
const PAGE_BYTES: usize = 1 << 20;
/// A page is sized by the rows before it. Where its own are far wider, it ends here, and the rest are asked for again.
const KEPT_BYTES_MAX: usize = 16 * PAGE_BYTES;

#[derive(Clone)]
pub struct Pages<'a> {
    table: &'a Table,
    owner: &'a str,
    /// The last key that was read, as literals. At first, only the owner.
    last: Vec<String>,
    /// How many key columns the next page shares with `last`. None is left when it is 0.
    shared: usize,
    rows: usize,
    rows_max: usize,
    /// The columns that have had a NaN, whose plain text lacks its sign and payload, and those of [users' types](of_user_types).
    exact: Vec<usize>,
}

pub struct Page {
    pub rows: u64,
    /// In COPY's text format.
    pub data: Vec<u8>,
}

impl<'a> Pages<'a> {
    pub fn new(table: &'a Table, owner: &'a str, rows_max: usize) -> Self {
        Self {
            table,
            owner,
            last: vec![literal(owner)],
            shared: 1,
            rows: FIRST_PAGE_ROWS.min(rows_max),
            rows_max,
            exact: Vec::new(),
        }
    }

    pub fn with_exact(self, exact: Vec<usize>) -> Self {
        Self { exact, ..self }
    }

    /// A page may be empty without being the last.
    pub async fn next(&mut self, reader: &mut Reader) -> anyhow::Result<Option<Page>> {
        if self.shared == 0 {
            return Ok(None);
        }
        loop {
            let (rows, is_cut) = reader.first_rows(&self.query(), KEPT_BYTES_MAX).await?;
            let with_nan = self.columns_with_nan(&rows);
            if with_nan.is_empty() {
                return self.advance(&rows, is_cut).map(Some);
            }
            self.exact.extend(with_nan);
        }
    }

    /// The same as text, with each page read at a position of its own.
    pub async fn next_rows(&mut self, writer: &mut Writer) -> anyhow::Result<Option<Vec<Row>>> {
        if self.shared == 0 {
            return Ok(None);
        }
        let rows = writer.read(&self.query()).await?.rows;
        self.advance(&rows, false).map(|_| Some(rows))
    }

    fn advance(&mut self, rows: &[Row], is_cut: bool) -> anyhow::Result<Page> {
        let is_owners =
            |row: &Row| row.len() == self.table.columns.len() && row[self.table.key[0]].as_deref() == Some(self.owner);
        ensure!(rows.iter().all(is_owners), "it sent a row of {} that is not one of {}", self.table.name, self.owner);
        let mut data = Vec::new();
        rows.iter().for_each(|row| encode(row, &mut data));
        match rows.last().filter(|_| is_cut || rows.len() == self.rows) {
            Some(row) => {
                self.last = self.table.key.iter().map(|&at| literal(row[at].as_deref().unwrap_or_default())).collect();
                self.shared = self.last.len() - 1;
                let fitting = if is_cut { 1 } else { rows.len() * PAGE_BYTES / data.len() };
                self.rows = fitting.clamp(1, self.rows_max.min(4 * self.rows));
            }
            None => self.shared -= 1,
        }
        Ok(Page { rows: rows.len() as u64, data })
    }

    fn columns_with_nan(&self, rows: &[Row]) -> Vec<usize> {
        let has_nan = |text: &String| text == "NaN" || text.starts_with('{') && text.contains("NaN");
        let plain = (0..self.table.columns.len()).filter(|at| !self.exact.contains(at));
        plain.filter(|&at| rows.iter().filter_map(|row| row.get(at)?.as_ref()).any(has_nan)).collect()
    }

    fn query(&self) -> String {
        let (Table { columns, key, .. }, name) = (self.table, self.table.qualified_name());
        let key: Vec<_> = key.iter().map(|&at| columns[at].as_str()).collect();
        let term = |(at, value)| format!("{} {} {value}", key[at], if at < self.shared { "=" } else { ">" });
        let terms: Vec<_> = self.last.iter().take(self.shared + 1).enumerate().map(term).collect();
        let (columns, terms, key) = (selection(self.table, &self.exact), terms.join(" AND "), key.join(", "));
        format!("SELECT {columns} FROM {name} WHERE {terms} ORDER BY {key} LIMIT {}", self.rows)
    }
}

/// The places of the columns whose values may have grown with their types, beyond what a plain text can carry.
pub fn of_user_types(manifest: &Manifest, table: &Table) -> Vec<usize> {
    let types = manifest.parts_of(table).map(|parts| parts.column_types).unwrap_or_default();
    (0..types.len()).filter(|&at| types[at].user().is_some()).collect()
}

/// What a query selects for the rows of a backup.
pub fn selection(table: &Table, exact: &[usize]) -> String {
    let shown = |(at, name): (usize, &String)| match exact.contains(&at) {
        true => format!("tidemark.exact_text({name}) AS \"tidemark.text\""),
        false => name.clone(),
    };
    Vec::from_iter(table.columns.iter().enumerate().map(shown)).join(", ")
}

pub fn encode(row: &Row, out: &mut Vec<u8>) {
    for (at, field) in row.iter().enumerate() {
        for byte in field.as_deref().unwrap_or_default().bytes() {
            match byte {
                b'\\' => out.extend(b"\\\\"),
                b'\t' => out.extend(b"\\t"),
                b'\n' => out.extend(b"\\n"),
                b'\r' => out.extend(b"\\r"),
                _ => out.push(byte),
            }
        }
        if field.is_none() {
            out.extend(b"\\N");
        }
        out.push(if at + 1 == row.len() { b'\n' } else { b'\t' });
    }
}
