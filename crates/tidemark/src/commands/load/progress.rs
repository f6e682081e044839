//! The file that lets a load resume: a line that names the load, one that says what it is for, and then notes in JSON.
//!
//! Each [`Part`] of the input is noted durably before it is sent, so a later run knows of all rows that may be in the table.
//! Its outcome need not be durable: the part is then sent again, and the site knows it by its request id for 24 hours.
//! The name is random, so that a new load of the same file is not taken for a repeat.

use std::collections::{BTreeMap, HashSet};
use std::fs::{self, File};
use std::io::{Read, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

use anyhow::{Context, anyhow, ensure};
use ring::digest;
use ring::rand::{SystemRandom, generate};
use serde::{Deserialize, Serialize};

use super::CannotResume;

const START: &str = "tidemark load, format 3, ";
const PURPOSE_START: &str = "for ";
/// An hour less than a site keeps a request id.
const REQUEST_IDS_KEPT: Duration = Duration::from_secs(23 * 3600);

pub struct Progress {
    path: PathBuf,
    file: Locked,
    first_line: String,
    known: Mutex<Known>,
}

/// Against a second load.
struct Locked(File);

/// Rows that are one transaction. The parts of one job and site never overlap, and keep their bounds from run to run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    /// A digest of the job's statement.
    pub job: String,
    pub site: String,
    /// The identity of the table that it was sent to, which no table of any other cluster has.
    pub table: String,
    /// Counted among the file's rows for that site.
    pub rows: Range<u64>,
    pub first_line: u64,
    pub digest: String,
    /// In seconds since 1970.
    pub sent_at: u64,
    pub outcome: Outcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Outcome {
    Unknown,
    Loaded,
    Refused,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Note {
    /// It replaces an earlier note of a part that starts at the same row.
    Part(Part),
    /// The request id of a statement that has been run.
    Done(String),
    /// The identities of the tables that a restore has made, by name.
    Tables(BTreeMap<String, String>),
    /// That of the backup when a restore began.
    Age(u64),
    /// A job, and the site for which it batches each owner's rows.
    Routes(String, BTreeMap<String, String>),
}

#[derive(Default)]
struct Known {
    parts: BTreeMap<(String, String, u64), Part>,
    done: HashSet<String>,
    tables: BTreeMap<String, String>,
    age: u64,
    routes: BTreeMap<String, BTreeMap<String, String>>,
}

impl Progress {
    /// Until something may have taken effect, the file may be taken over for another `purpose`, as after a mistyped table.
    pub fn open(path: &Path, purpose: &str) -> anyhow::Result<Self> {
        Self::open_for(path, Some(purpose))
    }

    fn open_for(path: &Path, purpose: Option<&str>) -> anyhow::Result<Self> {
        let open = || {
            let mut locked = Locked::open(path)?;
            let file = &mut locked.0;
            let mut bytes = Vec::new();
            if file.read_to_end(&mut bytes)? == 0 {
                bytes = begin(file, path)?.into();
            }
            let text = String::from_utf8_lossy(&bytes);
            let first_line = text.lines().next().unwrap_or_default().to_owned();
            ensure!(first_line.starts_with(START), "it is some other file, or from another release");

            let mut known = Known::default();
            text.lines().filter_map(|line| serde_json::from_str(line).ok()).for_each(|note| known.take(note));
            if let Some(purpose) = purpose.map(|it| format!("{PURPOSE_START}{it:?}"))
                && text.lines().rfind(|line| line.starts_with(PURPOSE_START)) != Some(&purpose)
            {
                let is_unused = known.done.is_empty() && known.parts.values().all(|part| !part.may_be_loaded());
                ensure!(is_unused, CannotResume("it is from a load with another table or format".into()));
                write!(file, "\n{purpose}")?;
                file.sync_all()?;
            }
            anyhow::Ok(Self { path: path.into(), file: locked, first_line, known: known.into() })
        };
        open().with_context(|| format!("cannot note the progress in {}", path.display()))
    }

    /// The parts that may have been loaded under the file at `path`, by their request ids.
    pub fn sent(path: &Path) -> anyhow::Result<BTreeMap<String, Part>> {
        if !path.exists() {
            return Ok(BTreeMap::new());
        }
        let progress = Self::open_for(path, None)?;
        let parts = std::mem::take(&mut progress.known().parts).into_values().filter(Part::may_be_loaded);
        Ok(parts.map(|part| (progress.request_id_of(&part), part)).collect())
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn request_id(&self, subject: &str) -> String {
        format!("load {}", digest_of(format!("{}\n{subject}", self.first_line).as_bytes()))
    }

    /// It does not depend on the rows' contents, so the site takes one version of those rows at most.
    pub fn request_id_of(&self, Part { job, site, table, rows, .. }: &Part) -> String {
        self.request_id(&format!("{job} {site} {table} {rows:?}"))
    }

    /// By this run or an earlier one.
    pub fn is_done(&self, request_id: &str) -> bool {
        self.known().done.contains(request_id)
    }

    pub fn note_done(&self, request_id: &str) -> anyhow::Result<()> {
        self.note(Note::Done(request_id.to_owned()), false)
    }

    pub fn parts(&self, job: &str) -> Vec<Part> {
        self.known().parts.values().filter(|part| part.job == job).cloned().collect()
    }

    pub fn part(&self, job: &str, site: &str, rows: &Range<u64>) -> Option<Part> {
        self.known().parts.get(&(job.into(), site.into(), rows.start)).filter(|part| part.rows == *rows).cloned()
    }

    pub fn note_part(&self, part: &Part) -> anyhow::Result<()> {
        self.note(Note::Part(part.clone()), part.outcome == Outcome::Unknown)
    }

    pub fn tables(&self) -> BTreeMap<String, String> {
        self.known().tables.clone()
    }

    pub fn note_tables(&self, tables: BTreeMap<String, String>) -> anyhow::Result<()> {
        self.note(Note::Tables(tables), true)
    }

    pub fn routes(&self, job: &str) -> BTreeMap<String, String> {
        self.known().routes.get(job).cloned().unwrap_or_default()
    }

    /// It is durable with the job's first part.
    pub fn note_routes(&self, job: &str, sites: &BTreeMap<String, String>) -> anyhow::Result<()> {
        if self.routes(job) == *sites { Ok(()) } else { self.note(Note::Routes(job.into(), sites.clone()), false) }
    }

    /// Notes `age`, unless an earlier run has noted one. Returns the one that holds.
    pub fn keep_age(&self, age: u64) -> anyhow::Result<u64> {
        if self.known().age == 0 && self.known().done.is_empty() {
            self.note(Note::Age(age), true)?;
        }
        Ok(self.known().age)
    }

    pub fn finish(&self) -> anyhow::Result<()> {
        fs::remove_file(&self.path).with_context(|| format!("all is loaded, but {} remains", self.path.display()))
    }

    fn note(&self, note: Note, is_durable: bool) -> anyhow::Result<()> {
        let write = || {
            let mut known = self.known();
            // The line break comes first, so that a line that was cut short spoils no other.
            (&self.file.0).write_all(format!("\n{}", serde_json::to_string(&note)?).as_bytes())?;
            known.take(note);
            drop(known);
            if is_durable { self.file.0.sync_data() } else { Ok(()) }
        };
        write().with_context(|| format!("cannot write {}", self.path.display()))
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().expect("nothing panics under this lock")
    }
}

impl Locked {
    fn open(path: &Path) -> anyhow::Result<Self> {
        let file = File::options().read(true).append(true).create(true).open(path)?;
        file.try_lock().context("another load is using it")?;
        Ok(Self(file))
    }
}

impl Drop for Locked {
    /// Closing the file would not do: a process that another thread is starting holds it open for a moment.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

impl Part {
    /// A `statement` that is a job by itself, as it is noted once `site` has run it.
    pub fn whole(statement: &str, site: &str) -> Self {
        let (job, site, (table, digest)) = (digest_of(statement.as_bytes()), site.to_owned(), Default::default());
        Self { job, site, table, rows: 0..1, first_line: 1, digest, sent_at: now(), outcome: Outcome::Loaded }
    }

    /// Whether it was loaded so long before `time` that its request id may be gone by then.
    pub fn is_long_loaded_at(&self, time: u64) -> bool {
        self.outcome == Outcome::Loaded && time.saturating_sub(self.sent_at) > REQUEST_IDS_KEPT.as_secs()
    }

    pub fn may_be_loaded(&self) -> bool {
        self.outcome != Outcome::Refused
    }

    /// Whether its site can no longer tell if it was loaded.
    pub fn is_forgotten(&self) -> bool {
        self.outcome == Outcome::Unknown && now().saturating_sub(self.sent_at) > REQUEST_IDS_KEPT.as_secs()
    }

    /// The line of the progress file that gives it this outcome.
    pub fn line_for(&self, outcome: Outcome) -> String {
        serde_json::to_string(&Note::Part(Self { outcome, ..self.clone() })).expect("it has only text and numbers")
    }
}

impl std::fmt::Display for Part {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { rows, site, first_line, .. } = self;
        write!(formatter, "the {} rows for {site} from line {first_line}", rows.end - rows.start)
    }
}

impl Known {
    fn take(&mut self, note: Note) {
        match note {
            Note::Part(part) => drop(self.parts.insert((part.job.clone(), part.site.clone(), part.rows.start), part)),
            Note::Done(request_id) => drop(self.done.insert(request_id)),
            Note::Age(age) => self.age = age,
            Note::Routes(job, sites) => drop(self.routes.insert(job, sites)),
            Note::Tables(tables) => self.tables.extend(tables),
        }
    }
}

pub fn digest_of(data: &[u8]) -> String {
    hex::encode(&digest::digest(&digest::SHA256, data).as_ref()[..16])
}

/// In seconds since 1970.
pub fn now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

/// Gives an empty file its first line, durably, and returns that.
fn begin(file: &mut File, path: &Path) -> anyhow::Result<String> {
    let random = generate(&SystemRandom::new()).map_err(|_| anyhow!("there is no randomness"))?;
    let first_line = format!("{START}{:032x}", u128::from_le_bytes(random.expose()));
    file.write_all(first_line.as_bytes())?;
    file.sync_all()?;
    File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all()?;
    Ok(first_line)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_load_whose_first_try_named_the_wrong_table_can_be_resumed() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("progress");
        let id = Progress::open(&path, "COPY mistake").unwrap().request_id("rows");
        Progress::open(&path, "COPY notes").unwrap().note_done(&id).unwrap();

        assert!(Progress::open(&path, "COPY mistake").is_err());
        let resumed = Progress::open(&path, "COPY notes").unwrap();
        assert!(resumed.is_done(&id));
        assert_eq!(resumed.request_id("rows"), id);
    }

    #[test]
    fn the_lock_ends_with_the_load_though_the_file_is_still_open() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("progress");
        let first = Progress::open(&path, "COPY notes").unwrap();
        assert!(Progress::open(&path, "COPY notes").is_err());
        let _inherited = first.file.0.try_clone().unwrap();
        drop(first);
        Progress::open(&path, "COPY notes").unwrap();
    }
}
