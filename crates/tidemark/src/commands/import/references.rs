//! Checks a dump's rows against its foreign keys, by their text, and finds the keys under which every row refers to one of its own owner.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::{BufReader, Seek, SeekFrom};

use anyhow::{Context, bail, ensure};

use super::dump::{ColumnType, ForeignKey, Key, Kind, Spread, Statement};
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
    /// Or it is `NOT VALID`, and need not.
    Holds,
    /// As when the table may have other rows than the file's. The site must prove it.
    CannotTell,
}

/// Where a table's rows are, and which of their fields are wanted.
struct Fields<'all> {
    /// Each with its type.
    places: Vec<(usize, Option<&'all ColumnType>)>,
    start: u64,
    first_line: u64,
}

impl Dump<'_> {
    /// Fails if a key is to be valid, and a row breaks it or nobody could tell.
    pub fn check(&self, key: &ForeignKey) -> anyhow::Result<Finding> {
        let ForeignKey { child, parent, .. } = key;
        if self.types(child).is_none() {
            return Ok(Finding::CannotTell);
        }
        let (of_child, of_parent) = (self.spread.columns.get(&child.table), self.spread.columns.get(&parent.table));
        if of_child.is_some()
            && of_parent.is_some()
            && let Some((children, parents)) = self.fields(child, of_child).zip(self.fields(parent, of_parent))
            && self.first_orphan(key, &children, &parents)?.is_none()
        {
            return Ok(Finding::KeepsToOwners);
        }
        let has_rows =
            |it: &Statement| matches!(&it.kind, Kind::Rows { table, count: 1.., .. } if *table == child.table);
        if !key.is_valid || !self.statements.iter().any(has_rows) {
            return Ok(Finding::Holds);
        }
        let (child_name, parent_name) = (&child.table, &parent.table);
        let Some((children, parents)) = self.fields(child, None).zip(self.fields(parent, None)) else {
            ensure!(
                of_child.or(of_parent).is_none(),
                "the foreign key of {child_name} to {parent_name} cannot be checked, since it or a COPY leaves out its columns; \
                 name them, or make it NOT VALID"
            );
            return Ok(Finding::CannotTell);
        };
        match self.first_orphan(key, &children, &parents)? {
            Some((line, values)) => bail!(
                "line {line}: this row of {child_name} refers to ({values}), and no row of {parent_name} in the file is spelt so; \
                 mend the rows, or make the foreign key NOT VALID"
            ),
            None => Ok(Finding::Holds),
        }
    }

    /// `None` if the file does not make the table.
    fn types(&self, key: &Key) -> Option<&BTreeMap<String, ColumnType>> {
        self.statements.iter().find_map(|statement| match &statement.kind {
            Kind::Table { name, types } if *name == key.table => Some(types),
            _ => None,
        })
    }

    fn fields(&self, key: &Key, owner: Option<&String>) -> Option<Fields<'_>> {
        let type_of = |name| self.types(key).and_then(|types| types.get(name));
        self.statements.iter().find_map(|statement| match &statement.kind {
            Kind::Rows { table, columns, start, first_line, .. } if *table == key.table && !key.columns.is_empty() => {
                let names = key.columns.iter().chain(owner);
                let places = names.map(|name| Some((columns.iter().position(|it| it == name)?, type_of(name))));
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
            let values = fields.places.iter().filter_map(|&(at, of)| Some(as_stored(records.fields().nth(at)?, of)));
            let values: Vec<_> =
                values.collect::<Result<_, _>>().with_context(|| format!("line {}", records.line()))?;
            take(records.line(), &Vec::from_iter(values.iter().map(AsRef::as_ref)));
        }
        Ok(())
    }
}

/// Two values that are spelt alike can differ once their columns have rounded them. `pg_dump` writes none that needs rounding.
fn as_stored<'row>(value: &'row [u8], of: Option<&ColumnType>) -> anyhow::Result<Cow<'row, [u8]>> {
    let (Some(of), Ok(text)) = (of, str::from_utf8(value)) else { return Ok(value.into()) };
    let fraction = text.split_once('.').and_then(|it| it.1.split(|it: char| !it.is_ascii_digit()).next());
    let has_exponent = of.name == "numeric" && text.contains(['e', 'E']);
    ensure!(
        of.places.is_none_or(|it| fraction.unwrap_or("").trim_end_matches('0').len() <= it && !has_exponent),
        "{} is in a foreign key, and its column may round it; write it as it is to be stored",
        shown(value)
    );
    let float = match of.name.as_str() {
        "float4" => text.parse::<f32>().ok().map(f64::from),
        "float8" => text.parse().ok(),
        _ => None,
    };
    Ok(float.map_or(unpadded(value, &of.name).into(), |it| it.to_string().into_bytes().into()))
}

/// PostgreSQL keeps the padding that each value came with, so a child may have other padding than its parent.
fn unpadded<'row>(mut value: &'row [u8], of: &str) -> &'row [u8] {
    let padding = match of {
        "bpchar" => b" ",
        "numeric" if value.contains(&b'.') && !value.iter().any(u8::is_ascii_alphabetic) => b"0",
        _ => return value,
    };
    while let Some(rest) = value.strip_suffix(padding) {
        value = rest;
    }
    value.strip_suffix(b".").filter(|_| of == "numeric").unwrap_or(value)
}
