//! The file that lets a load resume: a line that names the load, one that says what it is for, and then notes in JSON.
//!
//! Each [`Part`] of the input is noted durably before it is sent, so a later run knows of all rows that may be in the table.
//! Its outcome need not be durable: the part is then sent again, and the site knows it by its request id for 24 hours.
//! The notes hold for one history of one cluster, so a site is asked for all that it has yet to forget.
//! The name is random, so that a new load of the same file is not taken for a repeat.

use std::collections::{BTreeMap, HashSet};
use std::fs::{self, File};
use std::io::{Read, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

use anyhow::{Context, anyhow, bail, ensure};
use ring::digest;
use ring::rand::{SystemRandom, generate};
use serde::{Deserialize, Serialize};

use tidemark_harness::Writer;

use super::{ALREADY_COMMITTED, CannotResume, REQUEST_ID_TAKEN};
use crate::local::Folder;

const START: &str = "tidemark load, format 3, ";
const PURPOSE_START: &str = "for ";
/// An hour less than a site keeps a request id.
const REQUEST_IDS_KEPT: Duration = Duration::from_secs(23 * 3600);

pub struct Progress {
    path: PathBuf,
    file: Locked,
    first_line: String,
    /// The id of the cluster that this run is for.
    cluster: String,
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
    /// The identity of the table that it was sent to, which outlives a restore from a URL.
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
    /// The id of the cluster that all the notes are about, and a time before the first. The files of format 12 lack it.
    Cluster(String, u64),
}

#[derive(Default)]
struct Known {
    parts: BTreeMap<(String, String, u64), Part>,
    done: HashSet<String>,
    tables: BTreeMap<String, String>,
    age: u64,
    routes: BTreeMap<String, BTreeMap<String, String>>,
    cluster: Option<(String, u64)>,
}

impl Progress {
    /// Until something may have taken effect, the file may be taken over for another `purpose` or cluster, as after a mistyped table.
    pub fn open(path: &Path, purpose: &str, folder: &Folder) -> anyhow::Result<Self> {
        Self::open_for(path, Some(purpose))?.at_cluster(folder.cluster_id()?.unwrap_or_default())
    }

    fn at_cluster(mut self, cluster: String) -> anyhow::Result<Self> {
        if self.known().is_unused() {
            self.note(Note::Cluster(cluster.clone(), now()), true)?;
        }
        ensure!(
            self.known().cluster.as_ref().is_none_or(|(noted, _)| *noted == cluster),
            "an earlier run loaded another cluster, such as the one that this was restored from, so nothing was sent. To begin \
             again, take out of this one what it has of that run, and remove {}",
            self.path.display()
        );
        self.cluster = cluster;
        Ok(self)
    }

    /// Fails unless the `site` knows `request_id`, which is noted as done at `time`, or else since the file was begun.
    /// One that it may have forgotten is taken on trust, if the file names its cluster.
    pub async fn require_kept(&self, site: &mut Writer, request_id: &str, time: Option<u64>) -> anyhow::Result<()> {
        let since = self.known().cluster.as_ref().map(|&(_, since)| time.unwrap_or(since));
        if since.is_some_and(|it| now().saturating_sub(it) > REQUEST_IDS_KEPT.as_secs()) {
            return Ok(());
        }
        match site.read(&format!("BEGIN; SET LOCAL tidemark.request_id = '{request_id}'; SELECT 1; ROLLBACK")).await {
            Err(failure) if [ALREADY_COMMITTED, REQUEST_ID_TAKEN].contains(&failure.code()) => Ok(()),
            Err(failure) => Err(failure).context("cannot ask what an earlier run has loaded"),
            Ok(_) if since.is_some() => {
                bail!(CannotResume(
                    "the cluster has lost part of what an earlier run loaded; nothing more was sent.".into()
                ))
            }
            Ok(_) => bail!(CannotResume(format!(
                "the cluster does not know of all that an earlier run loaded, so nothing more was sent. If that run is over a day \
                 old, and was at this very cluster, which has not been restored since, add this line to {}:\n{}",
                self.path.display(),
                serde_json::to_string(&Note::Cluster(self.cluster.clone(), 0))?
            ))),
        }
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
                ensure!(known.is_unused(), CannotResume("it is from a load with another table or format".into()));
                write!(file, "\n{purpose}")?;
                file.sync_all()?;
            }
            anyhow::Ok(Self {
                path: path.into(),
                file: locked,
                first_line,
                cluster: String::new(),
                known: known.into(),
            })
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
    pub fn keep_age(&self, age: impl FnOnce() -> u64) -> anyhow::Result<u64> {
        if self.known().age == 0 && self.known().done.is_empty() {
            self.note(Note::Age(age()), true)?;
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
    fn is_unused(&self) -> bool {
        self.done.is_empty() && self.parts.values().all(|part| !part.may_be_loaded())
    }

    fn take(&mut self, note: Note) {
        match note {
            Note::Part(part) => drop(self.parts.insert((part.job.clone(), part.site.clone(), part.rows.start), part)),
            Note::Done(request_id) => drop(self.done.insert(request_id)),
            Note::Cluster(id, since) => self.cluster = Some((id, since)),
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

    fn open(path: &Path, purpose: &str, cluster: &str) -> anyhow::Result<Progress> {
        Progress::open_for(path, Some(purpose))?.at_cluster(cluster.into())
    }

    #[test]
    fn a_file_belongs_to_the_first_cluster_at_which_it_takes_effect() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("progress");
        open(&path, "COPY notes", "mistaken").unwrap();
        open(&path, "COPY notes", "first").unwrap().note_done("step").unwrap();

        assert!(open(&path, "COPY notes", "mistaken").is_err());
        assert!(open(&path, "COPY notes", "first").unwrap().is_done("step"));
    }

    #[test]
    fn a_load_whose_first_try_named_the_wrong_table_can_be_resumed() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("progress");
        let id = open(&path, "COPY mistake", "first").unwrap().request_id("rows");
        open(&path, "COPY notes", "first").unwrap().note_done(&id).unwrap();

        assert!(open(&path, "COPY mistake", "first").is_err());
        let resumed = open(&path, "COPY notes", "first").unwrap();
        assert!(resumed.is_done(&id));
        assert_eq!(resumed.request_id("rows"), id);
    }

    #[test]
    fn the_lock_ends_with_the_load_though_the_file_is_still_open() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("progress");
        let first = open(&path, "COPY notes", "first").unwrap();
        assert!(open(&path, "COPY notes", "first").is_err());
        let _inherited = first.file.0.try_clone().unwrap();
        drop(first);
        open(&path, "COPY notes", "first").unwrap();
    }
}
