//! The file that lets a load resume: a line that names the load, and then the request id of each finished batch.
//!
//! Only the first line must be durable. A batch whose line is lost is sent again, and the site knows it by its id for
//! 24 hours. The name is random, so that a new load of the same file is not taken for a repeat.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use ring::digest;
use ring::rand::{SystemRandom, generate};

const START: &str = "tidemark load, format 1, ";

pub struct Progress {
    path: PathBuf,
    /// Locked, against a second load.
    file: File,
    first_line: String,
    done: HashSet<String>,
}

impl Progress {
    pub fn open(path: &Path, statement: &str) -> anyhow::Result<Self> {
        let open = || {
            let mut file = File::options().read(true).append(true).create(true).open(path)?;
            file.try_lock().context("another load is using it")?;
            let (mut text, end) = (String::new(), format!(", {statement:?}"));
            if file.read_to_string(&mut text)? == 0 {
                let random = generate(&SystemRandom::new()).map_err(|_| anyhow!("there is no randomness"))?;
                text = format!("{START}{:032x}{end}", u128::from_le_bytes(random.expose()));
                file.write_all(text.as_bytes())?;
                file.sync_all()?;
                File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all()?;
            }
            let mut lines = text.lines().map(String::from);
            let first_line = lines.next().unwrap_or_default();
            ensure!(first_line.starts_with(START), "it is some other file");
            let is_same = first_line.ends_with(&end);
            ensure!(is_same || text.lines().count() == 1, "it is from a load with another table or format");
            anyhow::Ok(Self { path: path.into(), file, first_line, done: lines.collect() })
        };
        open().with_context(|| format!("cannot note the progress in {}; see --progress", path.display()))
    }

    pub fn request_id(&self, destination: &str, number: u64, data: &[u8]) -> String {
        let mut hash = digest::Context::new(&digest::SHA256);
        hash.update(format!("{}\n{destination} {number}\n", self.first_line).as_bytes());
        hash.update(data);
        let start = *hash.finish().as_ref().first_chunk().expect("a digest has 32 bytes");
        format!("load {:032x}", u128::from_le_bytes(start))
    }

    /// By an earlier run.
    pub fn is_done(&self, request_id: &str) -> bool {
        self.done.contains(request_id)
    }

    /// The line break comes first, so that a line that was cut short spoils no other.
    pub fn note_done(&self, request_id: &str) -> anyhow::Result<()> {
        let written = (&self.file).write_all(format!("\n{request_id}").as_bytes());
        written.with_context(|| format!("cannot write {}", self.path.display()))
    }

    pub fn finish(&self) -> anyhow::Result<()> {
        fs::remove_file(&self.path).with_context(|| format!("all is loaded, but {} remains", self.path.display()))
    }
}
