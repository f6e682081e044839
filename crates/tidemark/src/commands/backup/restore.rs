//! `tidemark restore`: checks all of a backup and the target, and only then makes the schema and loads the rows.
//!
//! It reproduces what the old cluster held, and does not judge it again. So defaults, checks and foreign keys are added after the rows,
//! the checks as `NOT VALID`, and the bodies of functions are stored without being compiled. If something cannot be made
//! even so, all the rest is restored, and the command then fails with a list of what is missing.
//!
//! Every statement and batch has a request id, as in `load`, so the same command resumes. Roles come last, so that no
//! application can log in to a cluster that is half restored.

use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, anyhow, bail, ensure};
use tidemark_harness::{Endpoints, Failure, Row, Target, Topology, Writer};
use tidemark_sql::TableParts;
use tokio::runtime::Runtime;

use super::manifest::{Definition, Manifest, Table};
use super::{SCHEMA_QUERY, ask};
use crate::commands::load::{Format, Job, Progress, send_file};
use crate::local::FolderArgument;
use crate::output::{note, say};

/// The classes of SQLSTATE that mean that a statement itself is at fault, so that sending it again is of no use.
const REJECTIONS: [&str; 4] = ["0A", "22", "42", "54"];
const PLAIN_INDEX: &str = "CREATE INDEX ";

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
    endpoints: Endpoints,
    topology: Topology,
    progress: Arc<Progress>,
    runtime: Runtime,
    writer: Writer,
    /// Each object that could not be made, with the reason.
    missing: Vec<String>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (shown, began) = (arguments.backup.display(), Instant::now());
    let verified = Manifest::verify(&arguments.backup);
    let manifest = verified.with_context(|| format!("{shown} is damaged or unfinished, so nothing was restored"))?;
    let tables = manifest.table_parts().with_context(|| format!("{shown} has a table that cannot be restored"))?;
    if arguments.check {
        say!("{shown} is whole: {}.", manifest.summary());
        return Ok(());
    }
    let folder = arguments.folder.open()?;
    let endpoints = folder.endpoints()?;
    let topology = folder.topology()?;
    for owner in manifest.owners.iter().chain(manifest.tables.iter().flat_map(|table| &table.home)) {
        let exists = topology.owners().any(|known| known == owner);
        ensure!(exists, "the backup has rows of {owner}, which is no site or group here; add it to the cluster file");
    }
    let (runtime, progress_file) = (Runtime::new()?, folder.endpoints_file().with_file_name("restore.progress"));
    if runtime.block_on(read_schema(&endpoints.direct(&topology.admin_sites[0])?))?.is_empty() {
        // An operator's folder can outlive its cluster, and what an earlier restore did is then gone.
        if progress_file.exists() {
            std::fs::remove_file(&progress_file)?;
        }
    } else if !progress_file.exists() {
        bail!("the cluster already has tables, functions or roles; restore into a new one, started without --schema");
    }
    let progress = Arc::new(Progress::open(&progress_file, &format!("restore of {}", manifest.position))?);

    let writer = Writer::new(endpoints.direct(&topology.admin_sites[0])?, 0);
    let mut restore = Restore { arguments, endpoints, topology, progress, runtime, writer, missing: Vec::new() };
    restore
        .all(&manifest, &tables)
        .map_err(|error| anyhow!("{error:#}\nRun the same command again to restore the rest."))?;
    restore.progress.finish()?;
    ensure!(
        restore.missing.is_empty(),
        "all rows are restored, but these objects are not, and must be made by hand:\n{}",
        restore.missing.join("\n")
    );
    say!("Restored {}, in {:.1} s.", manifest.summary(), began.elapsed().as_secs_f64());
    Ok(())
}

impl Restore {
    fn all(&mut self, manifest: &Manifest, tables: &[(&Table, TableParts)]) -> anyhow::Result<()> {
        for schema in manifest.definitions("schema") {
            self.define(&schema.statement)?.with_context(|| format!("cannot make schema {}", schema.name))?;
        }
        for (table, parts) in tables {
            self.define(&parts.create)?.with_context(|| format!("cannot make table {}", table.name))?;
        }
        for (sequence, state) in manifest.definitions("sequence").zip(manifest.sequence_states()) {
            let statements = format!("{}; {state}", sequence.statement);
            self.define(&statements)?.with_context(|| format!("cannot make sequence {}", sequence.name))?;
        }
        self.functions(manifest)?;
        // An index that is there before the rows is filled with them, which is far quicker than building it afterwards.
        let is_wanted = |index: &&Definition| !self.arguments.without_index.contains(&index.name);
        let indexes: Vec<_> = manifest.definitions("index").filter(is_wanted).collect();
        for index in &indexes {
            self.define(&index.statement)?.with_context(|| format!("cannot make index {}", index.name))?;
        }
        for (table, parts) in tables {
            self.load(table, parts, &indexes)
                .with_context(|| format!("cannot load {} from {}", table.name, table.file))?;
        }
        self.postponed_indexes(&indexes)?;
        for (table, parts) in tables {
            self.defaults_and_checks(table, &parts.alterations)?;
        }
        for Definition { name, statement, .. } in manifest.definitions("foreign key") {
            let statements = format!("SET LOCAL tidemark.trust_existing_rows = on; {statement}");
            self.define_or_list(&format!("foreign key {name}"), &statements)?;
        }
        for kind in ["view", "comment", "role", "setting", "grant"] {
            for object in manifest.definitions(kind) {
                self.define_or_list(&format!("{kind} {}", object.name), &object.statement)?;
            }
        }
        Ok(())
    }

    /// The default of an argument may call another function. So those without defaults come first, and those that are
    /// rejected are tried again for as long as any succeeds.
    fn functions(&mut self, manifest: &Manifest) -> anyhow::Result<()> {
        let mut waiting: Vec<_> = manifest.definitions("function").collect();
        waiting.sort_by_key(|function| function.statement.contains(" DEFAULT "));
        loop {
            let mut rejected = Vec::new();
            for &function in &waiting {
                let outcome = self.define(&format!("{} SET check_function_bodies = off", function.statement))?;
                rejected.extend(outcome.err().map(|failure| (function, failure)));
            }
            if rejected.len() == waiting.len() {
                self.missing.extend(
                    rejected.iter().map(|(function, failure)| format!("function {}: {failure}", function.name)),
                );
                return Ok(());
            }
            waiting = rejected.into_iter().map(|(function, _)| function).collect();
        }
    }

    /// A row that is older than an index may have a value that is too long for it. Such an index is dropped for now.
    fn load(&mut self, table: &Table, parts: &TableParts, indexes: &[&Definition]) -> anyhow::Result<()> {
        let mut droppable: Vec<_> = indexes.iter().filter(|index| index.statement.starts_with(PLAIN_INDEX)).collect();
        loop {
            let job = Job {
                statement: format!("COPY {} ({}) FROM STDIN", table.name, table.columns.join(", ")),
                file: File::open(self.arguments.backup.join(&table.file))?,
                format: Format::Text,
                header: false,
                owner_field: *table.key.first().context("it has no key")?,
                connections: 2,
                column_types: Some(parts.column_types.clone()),
            };
            let Err(error) = send_file(job, &self.endpoints, &self.topology, &self.progress) else { return Ok(()) };
            let message = format!("{error:#}");
            let is_blamed = |index: &&&Definition| message.contains(&format!("bytes for index \"{}\"", index.name));
            let Some(index) = droppable.iter().position(is_blamed).map(|at| droppable.remove(at)) else {
                return Err(error);
            };
            self.define(&format!("DROP INDEX \"{}\"", index.name.replace('"', "\"\"")))??;
        }
    }

    /// Makes again the indexes that [`Self::load`] has dropped, in this run or an earlier one.
    fn postponed_indexes(&mut self, indexes: &[&Definition]) -> anyhow::Result<()> {
        let schema = self.runtime.block_on(read_schema(&self.endpoints.direct(&self.topology.admin_sites[0])?))?;
        let made =
            || schema.iter().filter(|row| row[0].as_deref() == Some("index")).filter_map(|row| row[1].as_deref());
        // A backup from before there were schemas lacks the `public.` that a name with a dot has now.
        let exists = |name: &str| made().any(|made| made == name || made.strip_prefix("public.") == Some(name));
        for Definition { name, statement, .. } in indexes.iter().filter(|index| !exists(&index.name)) {
            note!(
                "warning: a row is too long for index {name}, which will show as failed, as it did before the backup"
            );
            self.define_or_list(
                &format!("index {name}"),
                &statement.replacen(PLAIN_INDEX, "CREATE INDEX CONCURRENTLY ", 1),
            )?;
        }
        Ok(())
    }

    /// All in one statement, since each is a round among the sites. If that is rejected, one by one.
    fn defaults_and_checks(&mut self, table: &Table, alterations: &[String]) -> anyhow::Result<()> {
        let alter = |clauses: &str| format!("ALTER TABLE {} {clauses}", table.name);
        if alterations.is_empty() || self.define(&alter(&alterations.join(", ")))?.is_ok() {
            return Ok(());
        }
        alterations
            .iter()
            .map(|clause| alter(clause))
            .try_for_each(|statement| self.define_or_list(&statement, &statement))
    }

    fn define_or_list(&mut self, object: &str, statement: &str) -> anyhow::Result<()> {
        let rejection = self.define(statement)?.err();
        self.missing.extend(rejection.map(|failure| format!("{object}: {failure}")));
        Ok(())
    }

    /// Runs a statement unless an earlier run has. The inner error is its rejection, and the outer one any other failure.
    fn define(&mut self, statement: &str) -> anyhow::Result<Result<(), Failure>> {
        let id = self.progress.request_id("schema", 0, statement.as_bytes());
        if self.progress.is_done(&id) {
            return Ok(Ok(()));
        }
        match self.runtime.block_on(self.writer.write(&id, statement, &[])) {
            Ok(()) => self.progress.note_done(&id).map(Ok),
            Err(failure) if REJECTIONS.iter().any(|class| failure.code().starts_with(class)) => Ok(Err(failure)),
            Err(failure) => Err(failure).context("cannot change the schema"),
        }
    }
}

async fn read_schema(target: &Target) -> anyhow::Result<Vec<Row>> {
    let sql = format!("SET tidemark.max_lag = 0; {SCHEMA_QUERY}");
    let answer = async { ask(&mut target.connect(0).await?, &sql).await }.await;
    let mut answer = answer.context("cannot read the cluster's schema; see `tidemark status`")?;
    Ok(answer.outcomes.pop().unwrap_or_default().rows)
}
