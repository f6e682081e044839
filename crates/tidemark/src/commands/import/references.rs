//! Checks a dump's rows against its foreign keys, by their text, and finds the keys under which every row refers to one of its own owner.

use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::{BufReader, Seek, SeekFrom};

use anyhow::ensure;

use super::dump::{ForeignKey, Key, Kind, Spread, Statement};
use crate::commands::load::RECORD_BYTES_MAX;
use crate::commands::load::records::{Records, shown};

const NULL: &[u8] = b"\\N";

pub struct Dump<'all> {
    pub file: &'all File,
    pub statements: &'all [Statement],
    pub spread: &'all Spread,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Finding {
    /// Every row refers to one of its own owner.
    KeepsToOwners,
    Holds,
    /// As when a table may have other rows than the file's, or equal values may be spelt differently.
    CannotTell,
}

/// Where a table's rows are, and which of their fields are wanted.
struct Fields {
    places: Vec<usize>,
    start: u64,
    first_line: u64,
}

impl Dump<'_> {
    /// Fails if a row breaks a key that is to be valid.
    pub fn check(&self, key: &ForeignKey) -> anyhow::Result<Finding> {
        let ForeignKey { child, parent, .. } = key;
        let Some(plain_in_child) = self.plain_columns(child) else { return Ok(Finding::CannotTell) };
        let owners = self.spread.columns.get(&child.table).zip(self.spread.columns.get(&parent.table));
        if let Some((of_child, of_parent)) = owners
            && let Some((children, parents)) =
                self.fields(child, Some(of_child)).zip(self.fields(parent, Some(of_parent)))
            && self.first_orphan(key, &children, &parents)?.is_none()
        {
            return Ok(Finding::KeepsToOwners);
        }
        let fields = self.fields(child, None).zip(self.fields(parent, None)).filter(|_| key.is_valid);
        let Some((children, parents)) = fields else { return Ok(Finding::CannotTell) };
        let Some((line, values)) = self.first_orphan(key, &children, &parents)? else { return Ok(Finding::Holds) };
        ensure!(
            !plain_in_child || self.plain_columns(parent) != Some(true),
            "line {line}: this row of {} refers to ({values}), which is no row of {} in the file; mend the rows, or make the \
             foreign key NOT VALID",
            child.table,
            parent.table
        );
        Ok(Finding::CannotTell)
    }

    /// Whether all the columns of `key` are plain. `None` if the file does not make its table.
    fn plain_columns(&self, key: &Key) -> Option<bool> {
        self.statements.iter().find_map(|statement| match &statement.kind {
            Kind::Table { name, plain_columns } if *name == key.table => {
                Some(key.columns.iter().all(|column| plain_columns.contains(column)))
            }
            _ => None,
        })
    }

    fn fields(&self, key: &Key, owner: Option<&String>) -> Option<Fields> {
        self.statements.iter().find_map(|statement| match &statement.kind {
            Kind::Rows { table, columns, start, first_line, .. } if *table == key.table && !key.columns.is_empty() => {
                let places = key.columns.iter().chain(owner).map(|name| columns.iter().position(|it| it == name));
                Some(Fields { places: places.collect::<Option<_>>()?, start: *start, first_line: *first_line })
            }
            _ => None,
        })
    }

    /// The line and the values of the first child that needs a parent, and is spelt like none.
    fn first_orphan(
        &self,
        key: &ForeignKey,
        children: &Fields,
        parents: &Fields,
    ) -> anyhow::Result<Option<(u64, String)>> {
        let (hasher, mut known, mut orphan) = (RandomState::new(), Vec::new(), None);
        self.each_row(parents, |_, values| known.extend((!values.contains(&NULL)).then(|| hasher.hash_one(values))))?;
        known.sort_unstable();
        self.each_row(children, |line, values| {
            let width = key.child.columns.len();
            let nulls = values[..width].iter().filter(|&&value| value == NULL).count();
            let needs_parent = nulls == 0 || key.matches_fully && nulls < width;
            if orphan.is_none() && needs_parent && known.binary_search(&hasher.hash_one(values)).is_err() {
                orphan = Some((line, Vec::from_iter(values.iter().map(|value| shown(value))).join(", ")));
            }
        })?;
        Ok(orphan)
    }

    fn each_row(&self, fields: &Fields, mut take: impl FnMut(u64, &[&[u8]])) -> anyhow::Result<()> {
        let mut file = BufReader::new(self.file);
        file.seek(SeekFrom::Start(fields.start))?;
        let mut records = Records::new(file, RECORD_BYTES_MAX).after_line(fields.first_line - 1);
        while records.advance()? {
            take(records.line(), &Vec::from_iter(fields.places.iter().filter_map(|&at| records.fields().nth(at))));
        }
        Ok(())
    }
}
