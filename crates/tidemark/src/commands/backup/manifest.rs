//! A backup's folder: `manifest.json`, a file of rows for each table in COPY's text format, and `SHA256SUMS`.
//!
//! The checksums are written last, once all else is on disk, so a backup that was cut short is refused like a damaged one.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, bail, ensure};
use ring::digest;
use serde::{Deserialize, Serialize};
use tidemark_harness::Row;
use tidemark_sql::TableParts;

use super::pages::literal;

const FORMAT: u32 = 1;
const MANIFEST: &str = "manifest.json";
const SUMS: &str = "SHA256SUMS";

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    format: u32,
    pub position: String,
    /// Those that have rows.
    pub owners: BTreeSet<String>,
    pub tables: Vec<Table>,
    pub schema: Vec<Definition>,
    /// The values of sequences that had not been drawn.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub blocks: BTreeSet<Block>,
    /// The owners whose rows were left out, because a site that writes them was away.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub lacking: BTreeSet<String>,
}

/// A row of `tidemark.sequence_blocks`.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Block {
    pub sequence: String,
    /// None if it is kept for sites that join later.
    pub site: Option<String>,
    pub first: i64,
    pub last: i64,
}

/// Names are quoted for SQL.
#[derive(Clone, Serialize, Deserialize)]
pub struct Table {
    pub name: String,
    pub file: String,
    pub columns: Vec<String>,
    /// Places in `columns`. The first is the owner's.
    pub key: Vec<usize>,
    pub rows: u64,
    /// The only owner of its rows, if it has no owner column.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub home: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Definition {
    /// As in `tidemark.schema_dump`.
    pub kind: String,
    pub name: String,
    pub statement: String,
}

impl Manifest {
    /// From the rows of `tidemark.schema_dump`.
    pub fn new(position: String, dump: Vec<Row>) -> anyhow::Result<Self> {
        let (mut tables, mut schema) = (Vec::<Table>::new(), Vec::new());
        for row in dump {
            let Ok([Some(kind), Some(name), Some(text)]) = <[_; 3]>::try_from(row) else {
                bail!("the schema came in an unknown form");
            };
            if kind == "table" {
                let file = format!("table-{}.txt", tables.len() + 1);
                tables.push(Table {
                    name: name.clone(),
                    file,
                    columns: Vec::new(),
                    key: Vec::new(),
                    rows: 0,
                    home: None,
                });
            }
            match (kind.as_str(), tables.last_mut()) {
                ("column", Some(table)) => table.columns.push(text),
                ("key", Some(table)) => table.key.extend(table.columns.iter().position(|column| *column == text)),
                ("home", Some(table)) => table.home = Some(text),
                _ => schema.push(Definition { kind, name, statement: text }),
            }
        }
        let (owners, blocks, lacking) = Default::default();
        Ok(Self { format: FORMAT, position, owners, tables, schema, blocks, lacking })
    }

    /// Adds one site's rows of `tidemark.sequence_blocks`.
    pub fn add_blocks(&mut self, rows: Vec<Row>) -> anyhow::Result<()> {
        for row in rows {
            let Ok([Some(sequence), site, Some(first), Some(last)]) = <[_; 4]>::try_from(row) else {
                bail!("a sequence's blocks came in an unknown form");
            };
            self.blocks.insert(Block { sequence, site, first: first.parse()?, last: last.parse()? });
        }
        Ok(())
    }

    /// For each sequence, the statement that leaves it only the values that had not been drawn.
    pub fn sequence_states(&self) -> impl Iterator<Item = String> {
        self.definitions("divided").map(|Definition { name, statement: divided_through, .. }| {
            let array = |value: fn(&Block) -> String| {
                Vec::from_iter(self.blocks.iter().filter(|block| block.sequence == *name).map(value)).join(", ")
            };
            format!(
                "SELECT tidemark.restore_sequence({}, ARRAY[{}]::text[], '{{{}}}', '{{{}}}', {})",
                literal(name),
                array(|block| block.site.as_deref().map_or("NULL".to_owned(), literal)),
                array(|block| block.first.to_string()),
                array(|block| block.last.to_string()),
                literal(divided_through)
            )
        })
    }

    /// Makes the backup whole and durable. The tables' files must have been written.
    pub fn seal(&self, folder: &Path) -> anyhow::Result<()> {
        fs::write(folder.join(MANIFEST), format!("{}\n", serde_json::to_string_pretty(self)?))?;
        let mut sums = String::new();
        for name in self.files() {
            File::open(folder.join(name))?.sync_all()?;
            sums += &sum_line(folder, name)?;
        }
        fs::write(folder.join(SUMS), sums)?;
        [SUMS, ".", ".."].iter().try_for_each(|name| Ok(File::open(folder.join(name))?.sync_all()?))
    }

    /// Reads every byte of the backup, and fails unless all are as they were written.
    pub fn verify(folder: &Path) -> anyhow::Result<Self> {
        let sums = fs::read_to_string(folder.join(SUMS)).with_context(|| format!("cannot read {SUMS}"))?;
        let mut lines = sums.split_inclusive('\n');
        let mut check = |name: &str| {
            ensure!(lines.next() == Some(&sum_line(folder, name)?), "{name} does not match its line in {SUMS}");
            Ok(())
        };
        check(MANIFEST)?;
        let manifest: Self = serde_json::from_slice(&fs::read(folder.join(MANIFEST))?)?;
        ensure!(manifest.format == FORMAT, "it has format {}, and this program reads {FORMAT}", manifest.format);
        manifest.files().skip(1).try_for_each(check)?;
        ensure!(lines.next().is_none(), "{SUMS} has lines too many");
        Ok(manifest)
    }

    pub fn definitions(&self, kind: &str) -> impl Iterator<Item = &Definition> {
        self.schema.iter().filter(move |definition| definition.kind == kind)
    }

    /// Each table, with its definition in the form that a restore needs.
    pub fn table_parts(&self) -> anyhow::Result<Vec<(&Table, TableParts)>> {
        let parts = |table: &Table| {
            let definition =
                self.definitions("table").find(|one| one.name == table.name).context("it has no definition")?;
            anyhow::Ok(TableParts::of(&definition.statement)?)
        };
        self.tables
            .iter()
            .map(|table| Ok((table, parts(table).with_context(|| format!("table {}", table.name))?)))
            .collect()
    }

    pub fn summary(&self) -> String {
        let rows: u64 = self.tables.iter().map(|table| table.rows).sum();
        let lacking = Vec::from_iter(self.lacking.iter().map(String::as_str)).join(", ");
        let lacking = if lacking.is_empty() { lacking } else { format!(", WITHOUT the rows of {lacking}") };
        format!("{rows} rows of {} tables{lacking}, as of position {}", self.tables.len(), self.position)
    }

    fn files(&self) -> impl Iterator<Item = &str> {
        std::iter::once(MANIFEST).chain(self.tables.iter().map(|table| table.file.as_str()))
    }
}

/// As `sha256sum` writes it.
fn sum_line(folder: &Path, name: &str) -> anyhow::Result<String> {
    let read = || {
        let mut file = BufReader::with_capacity(1 << 20, File::open(folder.join(name))?);
        let mut hash = digest::Context::new(&digest::SHA256);
        while let piece @ [_, ..] = file.fill_buf()? {
            hash.update(piece);
            let length = piece.len();
            file.consume(length);
        }
        anyhow::Ok(hash.finish())
    };
    let hash = read().with_context(|| format!("cannot read {name}"))?;
    Ok(format!("{}  {name}\n", hex::encode(hash)))
}
