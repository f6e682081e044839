//! Finds the foreign keys under which every row of a dump refers to a row of its own owner.

use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::{BufReader, Seek, SeekFrom};

use super::dump::{Key, Kind, Spread, Statement};
use crate::commands::load::RECORD_BYTES_MAX;
use crate::commands::load::records::Records;

pub struct Dump<'all> {
    pub file: &'all File,
    pub statements: &'all [Statement],
    pub spread: &'all Spread,
}

impl Dump<'_> {
    /// False too if the file cannot tell, as when the table may have other rows than its own.
    pub fn keeps_to_owners(&self, child: &Key, parent: &Key) -> anyhow::Result<bool> {
        let is_new = self.statements.iter().any(|it| matches!(&it.kind, Kind::Table(name) if *name == child.table));
        let (hasher, mut parents, mut has_all) = (RandomState::new(), Vec::new(), true);
        if !is_new || !self.each_value(parent, |value| parents.push(hasher.hash_one(value)))? {
            return Ok(false);
        }
        parents.sort_unstable();
        Ok(self.each_value(child, |value| has_all &= parents.binary_search(&hasher.hash_one(value)).is_ok())?
            && has_all)
    }

    /// Gives each row's values of `key` and its owner, unless one is NULL. Returns false if the file lacks those.
    fn each_value(&self, key: &Key, mut take: impl FnMut(&[&[u8]])) -> anyhow::Result<bool> {
        let found = self.statements.iter().find_map(|statement| match &statement.kind {
            Kind::Rows { table, columns, start, .. } if *table == key.table && !key.columns.is_empty() => {
                let names = key.columns.iter().chain([self.spread.columns.get(table)?]);
                let places = names.map(|name| columns.iter().position(|column| column == name));
                Some((places.collect::<Option<Vec<_>>>()?, *start))
            }
            _ => None,
        });
        let Some((places, start)) = found else { return Ok(false) };
        let mut file = BufReader::new(self.file);
        file.seek(SeekFrom::Start(start))?;
        let mut records = Records::new(file, RECORD_BYTES_MAX);
        while records.advance()? {
            let value = Vec::from_iter(places.iter().filter_map(|&at| records.fields().nth(at)));
            if value.iter().all(|field| field != b"\\N") {
                take(&value);
            }
        }
        Ok(true)
    }
}
