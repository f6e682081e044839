//! A backup's folder: `manifest.json`, a file of rows for each table in COPY's text format, the request ids, and `SHA256SUMS`.
//!
//! The checksums are written last, once all else is on disk, so a backup that was cut short is refused like a damaged one.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, bail, ensure};
use ring::digest;
use serde::{Deserialize, Serialize};
use tidemark_harness::Row;
use tidemark_sql::{DUMP_EDITION, DumpedTypes, TableParts, literal, qualified_name};

use super::a4fe59d;
use super::last_writes::Gap;
use super::requests::RequestIds;

/// It rises with each new kind of object, since an earlier program would silently leave that out, and so must refuse the backup.
const FORMAT: u32 = 1 + DUMP_EDITION;
/// How far above the old cluster's versions a restore starts: more transactions than can have changed any one row there, also
/// after the backup.
const VERSION_STEP: u64 = 1 << 40;
const MANIFEST: &str = "manifest.json";
/// It has a line for each restore, and is no part of the backup.
const RESTORES: &str = "restores";
pub const SUMS: &str = "SHA256SUMS";

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    format: u32,
    pub position: String,
    /// The owners whose rows are whole only up to a position of their own, where a lost site's part of a continuous backup ends.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub ends: BTreeMap<String, String>,
    /// The id of the cluster that it was made of, if that has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cluster: Option<String>,
    /// Those that have rows.
    pub owners: BTreeSet<String>,
    pub tables: Vec<Table>,
    pub schema: Vec<Definition>,
    /// The values of sequences that had not been drawn.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub blocks: BTreeSet<Block>,
    /// The owners whose rows were left out, because a site that writes them was away. Those that are `incomplete` too have
    /// some [from copies](Table::from_copies).
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub lacking: BTreeSet<String>,
    /// The owners whose rows may lack what a site that was lost or away had written.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub incomplete: BTreeSet<String>,
    /// Those among them that are known to have no part of a transaction. The others must be accepted after a restore.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub untorn: BTreeSet<String>,
    /// By sequence, and then by site.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    counters: BTreeMap<String, BTreeMap<String, Counters>>,
    /// What a restore will not bring back as it was, as far as `backup` could tell.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub flaws: Vec<String>,
    /// What had to be guessed, since an earlier release did not write it down.
    #[serde(skip)]
    pub guesses: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub request_ids: Vec<RequestIds>,
    /// As in `tidemark.schema_state`. Earlier releases do not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub untraced_until: Option<u64>,
    /// By lost site: the file with its [last writes](super::last_writes) from a continuous backup, and the position that they follow.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub last_writes: BTreeMap<String, (String, String)>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub gaps: Vec<Gap>,
    /// The owners of which those have some that no copy has.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub ahead_of_copies: BTreeSet<String>,
    /// What keeps two restores' versions apart: the microseconds since the backup, which pass faster than writes, and [`note_restore`].
    #[serde(skip)]
    pub age: u64,
}

/// How far one site had got in a sequence. A counter is a value, and whether that had been drawn.
#[derive(Serialize, Deserialize)]
struct Counters {
    floor: (i64, bool),
    counter: Option<(i64, bool)>,
    /// The first and the last value of each, drawn or not.
    blocks: Vec<(i64, i64)>,
    /// The furthest that it knew of the sites that had left.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    former: Option<(i64, bool)>,
}

/// One site's rows of `tidemark.schema_state`.
pub struct State(pub Vec<Row>);

impl State {
    /// The name and the text of each.
    pub fn records<'a>(&'a self, kind: &'a str) -> impl Iterator<Item = (&'a str, &'a str)> {
        self.0.iter().filter_map(move |row| match &row[..] {
            [Some(of), Some(name), Some(text)] if of == kind => Some((name.as_str(), text.as_str())),
            _ => None,
        })
    }

    pub fn untraced_until(&self) -> anyhow::Result<Option<u64>> {
        Ok(self.records("untraced until").next().map(|(_, text)| text.parse()).transpose()?)
    }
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
    /// What the old cluster added to each stored `_version`.
    #[serde(default)]
    pub version_base: u64,
    /// As in `tidemark.schema_state`, unless an earlier release made the backup. Only the old cluster can make sense of them.
    #[serde(default)]
    pub identity: Option<String>,
    #[serde(default)]
    pub shape: Option<String>,
    /// The owners whose rows are from a site that only had a copy of them.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub from_copies: BTreeSet<String>,
}

impl Table {
    /// Without its schema, the name could mean a table of `pg_catalog`.
    pub fn qualified_name(&self) -> String {
        qualified_name(&self.name).unwrap_or_else(|_| self.name.clone())
    }

    /// Keeps all but a restore from writing the table, or lets them.
    pub fn closing_statement(&self, is_closed: bool) -> String {
        format!("ALTER TABLE IF EXISTS {} SET (tidemark.awaits_restore = {is_closed})", self.qualified_name())
    }

    pub fn copy_statement(&self) -> String {
        format!("SET tidemark.restoring = on; COPY {} ({}) FROM STDIN", self.qualified_name(), self.columns.join(", "))
    }
}

#[derive(Serialize, Deserialize)]
pub struct Definition {
    /// As in `tidemark.schema_dump`.
    pub kind: String,
    pub name: String,
    pub statement: String,
    /// For a foreign key: each pair of different owners, the parent's and the child's, between whose rows there may be a reference.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub crossings: Vec<(String, String)>,
    /// For an enum, as in `tidemark.schema_state`. Earlier releases do not say.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ranks: Vec<i64>,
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
                    version_base: 0,
                    identity: None,
                    shape: None,
                    from_copies: BTreeSet::new(),
                });
            }
            match (kind.as_str(), tables.last_mut()) {
                ("column", Some(table)) => table.columns.push(text),
                ("key", Some(table)) => table.key.extend(table.columns.iter().position(|column| *column == text)),
                ("home", Some(table)) => table.home = Some(text),
                _ => schema.push(Definition { kind, name, statement: text, crossings: Vec::new(), ranks: Vec::new() }),
            }
        }
        let (owners, blocks, lacking, incomplete, counters, flaws, guesses, request_ids) = Default::default();
        Ok(Self {
            format: FORMAT,
            position,
            ends: BTreeMap::new(),
            cluster: None,
            owners,
            tables,
            schema,
            blocks,
            lacking,
            incomplete,
            untorn: BTreeSet::new(),
            counters,
            flaws,
            guesses,
            request_ids,
            untraced_until: None,
            last_writes: BTreeMap::new(),
            gaps: Vec::new(),
            ahead_of_copies: BTreeSet::new(),
            age: 0,
        })
    }

    /// Adds what is the same at all sites that have one catalog.
    pub fn add_shared_state(&mut self, state: &State) -> anyhow::Result<()> {
        let bases: BTreeMap<_, _> = state.records("version base").collect();
        let [identities, shapes] = ["identity", "shape"].map(|kind| BTreeMap::from_iter(state.records(kind)));
        for table in &mut self.tables {
            [table.identity, table.shape] =
                [&identities, &shapes].map(|all| all.get(&*table.qualified_name()).map(|&it| it.to_owned()));
            table.version_base = bases.get(&*table.qualified_name()).context("a table has no versions")?.parse()?;
        }
        let ranks = BTreeMap::from_iter(state.records("ranks"));
        for definition in self.schema.iter_mut().filter(|it| it.kind == "type") {
            let listed = ranks.get(&*definition.name).into_iter().flat_map(|it| it.split_whitespace());
            definition.ranks = listed.map(str::parse).collect::<Result<_, _>>()?;
        }
        let mut keys = BTreeMap::from_iter(self.schema.iter_mut().map(|it| (it.statement.as_str(), &mut it.crossings)));
        for (statement, owners) in state.records("crossing") {
            let (key, (parent, child)) =
                keys.get_mut(statement).zip(owners.split_once(' ')).context("a foreign key is unknown")?;
            key.push((parent.to_owned(), child.to_owned()));
        }
        Ok(())
    }

    /// Adds what only `here` knows: its state, and its rows of `tidemark.sequence_blocks`.
    pub fn add_site(&mut self, here: &str, state: &State, blocks: Vec<Row>) -> anyhow::Result<()> {
        self.incomplete.extend(state.records("incomplete").map(|(owner, _)| owner.to_owned()));
        // A site that has joined later has also heard of the upgrade later.
        self.untraced_until = self.untraced_until.into_iter().chain(state.untraced_until()?).min();
        for (sequence, text) in state.records("counter") {
            self.counters.entry(sequence.to_owned()).or_default().insert(here.to_owned(), serde_json::from_str(text)?);
        }
        for row in blocks {
            let Ok([Some(sequence), site, Some(first), Some(last)]) = <[_; 4]>::try_from(row) else {
                bail!("a sequence's blocks came in an unknown form");
            };
            ensure!(site.as_ref().is_none_or(|site| site == here), "{here} answers as another site");
            self.blocks.insert(Block { sequence, site, first: first.parse()?, last: last.parse()? });
        }
        Ok(())
    }

    /// The statement that has a sequence go on where it was. A site that the target has too gets back its whole blocks and its
    /// counter. Of any other site's values, only those that it had not drawn are given out again.
    pub fn sequence_state(&self, name: &str, has_site: impl Fn(&str) -> bool) -> String {
        let whole = self.counters.get(name);
        let (mut blocks, mut counters) = (Vec::new(), Vec::new());
        for (site, state) in whole.into_iter().flatten() {
            let former = state.former.into_iter().chain(state.counter.filter(|_| !has_site(site)));
            counters.extend(former.map(|counter| (None, counter)));
        }
        counters.extend(whole.and_then(|sites| sites.values().next()).map(|any| (None, any.floor)));
        for (site, state) in whole.into_iter().flatten().filter(|(site, _)| has_site(site)) {
            blocks.extend(state.blocks.iter().map(|&(first, last)| (Some(site), first, last)));
            counters.extend(state.counter.map(|counter| (Some(site), counter)));
        }
        let mut undrawn = Vec::from_iter(self.blocks.iter().filter(|block| block.sequence == name));
        if undrawn.iter().any(|block| block.first > block.last) {
            undrawn.reverse();
        }
        for Block { site, first, last, .. } in undrawn {
            match site.as_ref().filter(|site| has_site(site)) {
                Some(_) if whole.is_some() => continue,
                // An older backup has no counters, but a site's first block starts with its next value.
                Some(site) if counters.iter().all(|(other, _)| *other != Some(site)) => {
                    counters.push((Some(site), (*first, false)));
                }
                _ => {}
            }
            blocks.push((site.as_ref(), *first, *last));
        }
        let site = |site: Option<&String>| site.map_or("NULL".to_owned(), |site| literal(site));
        let number = |number: i64| literal(&number.to_string());
        let arguments = [
            literal(name),
            array(blocks.iter().map(|block| site(block.0)), "text"),
            array(blocks.iter().map(|block| number(block.1)), "bigint"),
            array(blocks.iter().map(|block| number(block.2)), "bigint"),
            self.definitions("divided")
                .find(|it| it.name == name)
                .map_or("'unknown'".to_owned(), |it| literal(&it.statement)),
            array(counters.iter().map(|(holder, _)| site(*holder)), "text"),
            array(counters.iter().map(|(_, (value, _))| number(*value)), "bigint"),
            array(counters.iter().map(|(_, (_, is_called))| is_called.to_string()), "boolean"),
        ];
        format!("SELECT tidemark.restore_sequence({})", arguments.join(", "))
    }

    /// Makes the backup whole, and its files durable. The tables' files must have been written.
    pub fn seal(&mut self, folder: &Path) -> anyhow::Result<()> {
        for RequestIds { file, sum, .. } in &mut self.request_ids {
            File::open(folder.join(&file))?.sync_all()?;
            *sum = sum_line(folder, file)?;
        }
        fs::write(folder.join(MANIFEST), format!("{}\n", serde_json::to_string_pretty(self)?))?;
        let mut sums = String::new();
        for name in self.files() {
            File::open(folder.join(name))?.sync_all()?;
            sums += &sum_line(folder, name)?;
        }
        fs::write(folder.join(SUMS), sums)?;
        Ok(File::open(folder.join(SUMS))?.sync_all()?)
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
        let mut manifest: Self = serde_json::from_slice(&fs::read(folder.join(MANIFEST))?)?;
        ensure!(
            (a4fe59d::FORMAT..=FORMAT).contains(&manifest.format),
            "it has format {}, and this program reads up to {FORMAT}",
            manifest.format
        );
        manifest.files().skip(1).try_for_each(check)?;
        ensure!(lines.next().is_none(), "{SUMS} has lines too many");
        for RequestIds { file, sum, .. } in &manifest.request_ids {
            ensure!(*sum == sum_line(folder, file)?, "{file} does not match its sum in {MANIFEST}");
        }
        if manifest.is_older() {
            a4fe59d::mend(&mut manifest);
        }
        Ok(manifest)
    }

    /// Whether a4fe59d made it.
    pub fn is_older(&self) -> bool {
        self.format == a4fe59d::FORMAT
    }

    pub fn definitions(&self, kind: &str) -> impl Iterator<Item = &Definition> {
        self.schema.iter().filter(move |definition| definition.kind == kind)
    }

    /// A table's definition, in the form that a restore needs.
    pub fn parts_of(&self, table: &Table) -> anyhow::Result<TableParts> {
        let version_base = table.version_base.saturating_add(VERSION_STEP + self.age);
        Ok(TableParts::of(self.statement_of(table)?, &self.types(), version_base)?)
    }

    pub fn statement_of(&self, table: &Table) -> anyhow::Result<&str> {
        Ok(&self.definitions("table").find(|one| one.name == table.name).context("it has no definition")?.statement)
    }

    pub fn types(&self) -> DumpedTypes {
        DumpedTypes::of(self.definitions("type").map(|it| (it.statement.as_str(), &it.ranks[..])))
    }

    pub fn summary(&self) -> String {
        let rows: u64 = self.tables.iter().map(|table| table.rows).sum();
        let clause = |before: &str, owners: BTreeSet<String>, after: &str| match owners.is_empty() {
            true => String::new(),
            false => format!(", {before} {}{after}", Vec::from_iter(owners).join(", ")),
        };
        let gaps = clause("WITHOUT the rows of", self.lacking.clone(), "")
            + &clause(
                "but with other sites' copies of",
                self.tables.iter().flat_map(|it| it.from_copies.clone()).collect(),
                "",
            )
            + &clause("with rows of", self.incomplete.clone(), " that may be INCOMPLETE");
        format!("{rows} rows of {} tables{gaps}, as of position {}", self.tables.len(), self.position)
    }

    fn files(&self) -> impl Iterator<Item = &str> {
        let files = self.tables.iter().map(|table| &table.file).chain(self.last_writes.values().map(|it| &it.0));
        std::iter::once(MANIFEST).chain(files.map(String::as_str))
    }
}

/// An array of SQL, from its elements.
pub fn array(elements: impl Iterator<Item = String>, of: &str) -> String {
    format!("ARRAY[{}]::{of}[]", Vec::from_iter(elements).join(", "))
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

/// Notes a restore in the `backup`'s folder, and returns a step for each earlier one. Rewrites and lost ports raise versions by more
/// than time does.
pub fn note_restore(backup: &Path) -> u64 {
    let path = backup.join(RESTORES);
    let earlier = std::fs::read_to_string(&path).map_or(0, |text| text.lines().count());
    let noted = std::fs::OpenOptions::new().create(true).append(true).open(&path).and_then(|mut file| {
        std::io::Write::write_all(&mut file, format!("{}\n", jiff::Timestamp::now()).as_bytes())?;
        file.sync_all()
    });
    if let Err(error) = noted {
        let path = path.display();
        crate::output::note!(
            "warning: cannot write {path}: {error}. Another restore of this backup may give `_version`s again"
        );
    }
    VERSION_STEP * earlier as u64
}
