//! The file that lets a load resume: a line that names the load, one that says what it is for, and then the request id
//! of each finished batch.
//!
//! Only the first two must be durable. A batch whose line is lost is sent again, and the site knows it by its id
//! for 24 hours. The name is random, so that a new load of the same file is not taken for a repeat.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

use anyhow::{Context, anyhow, ensure};
use ring::digest;
use ring::rand::{SystemRandom, generate};

const START: &str = "tidemark load, format 2, ";
const PURPOSE_START: &str = "for ";
const ID_START: &str = "load ";

pub struct Progress {
    path: PathBuf,
    /// Locked, against a second load.
    file: File,
    first_line: String,
    done: Mutex<HashSet<String>>,
}

impl Progress {
    /// Until a batch has been noted, the file may be taken over for another `statement`, as after a mistyped table.
    pub fn open(path: &Path, statement: &str) -> anyhow::Result<Self> {
        let open = || {
            let mut file = File::options().read(true).append(true).create(true).open(path)?;
            file.try_lock().context("another load is using it")?;
            let mut text = String::new();
            if file.read_to_string(&mut text)? == 0 {
                text = begin(&mut file, path)?;
            }
            let first_line = text.lines().next().unwrap_or_default().to_owned();
            ensure!(first_line.starts_with(START), "it is some other file");

            let done: HashSet<_> = text.lines().filter(|line| line.starts_with(ID_START)).map(String::from).collect();
            let purpose = format!("{PURPOSE_START}{statement:?}");
            if text.lines().rfind(|line| line.starts_with(PURPOSE_START)) != Some(&purpose) {
                ensure!(done.is_empty(), "it is from a load with another table or format");
                write!(file, "\n{purpose}")?;
                file.sync_all()?;
            }
            anyhow::Ok(Self { path: path.into(), file, first_line, done: done.into() })
        };
        open().with_context(|| format!("cannot note the progress in {}; see --progress", path.display()))
    }

    pub fn request_id(&self, destination: &str, number: u64, data: &[u8]) -> String {
        let mut hash = digest::Context::new(&digest::SHA256);
        hash.update(format!("{}\n{destination} {number}\n", self.first_line).as_bytes());
        hash.update(data);
        let start = *hash.finish().as_ref().first_chunk().expect("a digest has 32 bytes");
        format!("{ID_START}{:032x}", u128::from_le_bytes(start))
    }

    /// By this run or an earlier one.
    pub fn is_done(&self, request_id: &str) -> bool {
        self.done().contains(request_id)
    }

    /// The line break comes first, so that a line that was cut short spoils no other.
    pub fn note_done(&self, request_id: &str) -> anyhow::Result<()> {
        self.done().insert(request_id.to_owned());
        let written = (&self.file).write_all(format!("\n{request_id}").as_bytes());
        written.with_context(|| format!("cannot write {}", self.path.display()))
    }

    fn done(&self) -> MutexGuard<'_, HashSet<String>> {
        self.done.lock().expect("nothing panics under this lock")
    }

    pub fn finish(&self) -> anyhow::Result<()> {
        fs::remove_file(&self.path).with_context(|| format!("all is loaded, but {} remains", self.path.display()))
    }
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
        let id = Progress::open(&path, "COPY mistake").unwrap().request_id("A", 0, b"rows");
        Progress::open(&path, "COPY notes").unwrap().note_done(&id).unwrap();

        assert!(Progress::open(&path, "COPY mistake").is_err());
        let resumed = Progress::open(&path, "COPY notes").unwrap();
        assert!(resumed.is_done(&id));
        assert_eq!(resumed.request_id("A", 0, b"rows"), id);
    }
}
