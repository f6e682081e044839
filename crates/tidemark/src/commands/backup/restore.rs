//! `tidemark restore`: checks all of a backup and the target, and only then makes the schema and loads the rows.
//!
//! Every statement and batch has a request id, as in `load`, so the same command resumes. Roles come last, so that no
//! application can log in to a cluster that is half restored.

use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, anyhow, bail, ensure};
use tidemark_harness::{Endpoints, Failure, Target, Topology, Writer};
use tokio::runtime::Runtime;

use super::manifest::{Definition, Manifest};
use super::{SCHEMA_QUERY, ask};
use crate::commands::load::{Format, Job, Progress, send_file};
use crate::local::FolderArgument;
use crate::output::{note, say};

#[derive(clap::Args)]
pub struct Arguments {
    /// A folder from `tidemark backup`
    backup: PathBuf,

    #[command(flatten)]
    folder: FolderArgument,

    /// Only check that the backup is whole. Needs no cluster
    #[arg(long)]
    check: bool,

    /// Leave out an index. May be repeated
    #[arg(long, value_name = "NAME")]
    without_index: Vec<String>,
}

struct Restore {
    arguments: Arguments,
    manifest: Manifest,
    endpoints: Endpoints,
    topology: Topology,
    progress: Arc<Progress>,
    runtime: Runtime,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (shown, began) = (arguments.backup.display(), Instant::now());
    let verified = Manifest::verify(&arguments.backup);
    let manifest = verified.with_context(|| format!("{shown} is damaged or unfinished, so nothing was restored"))?;
    if arguments.check {
        say!("{shown} is whole: {}.", manifest.summary());
        return Ok(());
    }
    let folder = arguments.folder.open()?;
    let endpoints = folder.endpoints()?;
    let topology = folder.topology()?;
    for owner in &manifest.owners {
        let exists = topology.sites.contains(owner) || topology.groups.iter().any(|(group, _)| group == owner);
        ensure!(exists, "the backup has rows of {owner}, which is no site or group here; add it to the cluster file");
    }
    let (runtime, progress_file) = (Runtime::new()?, folder.endpoints_file().with_file_name("restore.progress"));
    if runtime.block_on(is_empty(&endpoints.direct(&topology.sites[0])?))? {
        // An operator's folder can outlive its cluster, and what an earlier restore did is then gone.
        if progress_file.exists() {
            std::fs::remove_file(&progress_file)?;
        }
    } else if !progress_file.exists() {
        bail!("the cluster already has tables, functions or roles; restore into a new one, started without --schema");
    }
    let progress = Arc::new(Progress::open(&progress_file, &format!("restore of {}", manifest.position))?);
    let restore = Restore { arguments, manifest, endpoints, topology, progress, runtime };
    restore.all().map_err(|error| anyhow!("{error:#}\nRun the same command again to restore the rest."))?;
    restore.progress.finish()?;
    say!("Restored {}, in {:.1} s.", restore.manifest.summary(), began.elapsed().as_secs_f64());
    Ok(())
}

impl Restore {
    fn all(&self) -> anyhow::Result<()> {
        for (definition, failure) in self.define(&["declaration", "table"])? {
            ensure!(definition.kind != "table", "cannot make table {}: {failure}", definition.name);
        }
        // A function can outlive a table that it uses. That must not keep the rows from being restored.
        for (definition, failure) in self.define(&["function"])? {
            note!("warning: function {} is not restored, and fails if called: {failure}", definition.name);
        }
        self.define_all("index")?;
        for table in &self.manifest.tables {
            let statement = format!("COPY {} ({}) FROM STDIN", table.name, table.columns.join(", "));
            let file = File::open(self.arguments.backup.join(&table.file))?;
            let owner_field = *table.key.first().context("a table has no key")?;
            let job = Job { statement, file, format: Format::Text, header: false, owner_field, connections: 2 };
            let sent = send_file(job, &self.endpoints, &self.topology, &self.progress);
            sent.with_context(|| format!("cannot load {} from {}", table.name, table.file))?;
        }
        self.define_all("role")
    }

    fn define_all(&self, kind: &str) -> anyhow::Result<()> {
        match self.define(&[kind])?.first() {
            Some((definition, failure)) => bail!("cannot make {kind} {}: {failure}", definition.name),
            None => Ok(()),
        }
    }

    /// One may need another, so those that are rejected are tried again for as long as any succeeds. Returns the rest.
    fn define(&self, kinds: &[&str]) -> anyhow::Result<Vec<(&Definition, Failure)>> {
        let mut writer = Writer::new(self.endpoints.direct(&self.topology.sites[0])?, 0);
        let is_left_out = |one: &Definition| one.kind == "index" && self.arguments.without_index.contains(&one.name);
        let wanted = self.manifest.schema.iter().filter(|one| kinds.contains(&one.kind.as_str()) && !is_left_out(one));
        let mut waiting: Vec<_> = wanted.collect();
        loop {
            let mut rejected = Vec::new();
            for &definition in &waiting {
                let id = self.progress.request_id("schema", 0, definition.statement.as_bytes());
                if self.progress.is_done(&id) {
                    continue;
                }
                match self.runtime.block_on(writer.write(&id, &definition.statement, &[])) {
                    Ok(()) => self.progress.note_done(&id)?,
                    Err(failure) if failure.code().starts_with("42") || failure.code() == "0A000" => {
                        rejected.push((definition, failure));
                    }
                    Err(failure) => bail!("cannot make {} {}: {failure}", definition.kind, definition.name),
                }
            }
            if rejected.len() == waiting.len() {
                return Ok(rejected);
            }
            waiting = rejected.into_iter().map(|(definition, _)| definition).collect();
        }
    }
}

async fn is_empty(target: &Target) -> anyhow::Result<bool> {
    let sql = format!("SET tidemark.max_lag = 0; {SCHEMA_QUERY}");
    let answer = async { ask(&mut target.connect(0).await?, &sql).await }.await;
    let answer = answer.context("cannot read the cluster's schema; see `tidemark status`")?;
    Ok(answer.outcomes.iter().all(|outcome| outcome.rows.is_empty()))
}
