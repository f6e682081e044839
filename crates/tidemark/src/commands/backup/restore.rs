//! `tidemark restore`: checks all of a backup and the target, and only then makes the schema and loads the rows.
//!
//! If an object or a row is rejected, all the rest is restored, and the command then fails with a list of what is missing.
//! It also fails, at the end, if it cannot be sure that something from an earlier release has come back as it was,
//! or if incomplete rows share ids with another owner's, or must be [accepted](unaccepted).
//! Every statement and batch has a request id, as in `load`, so the same command resumes.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Seek;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, anyhow, bail, ensure};
use tidemark_base::Position;
use tidemark_harness::{Endpoints, Failure, Row, Topology, Writer};
use tidemark_sql::setting::USE_UNACCEPTED_ROWS;
use tidemark_sql::{ConstraintParts, TableParts};
use tokio::runtime::Runtime;

use super::manifest::{Definition, Manifest, State, Table};
use super::schema::{Destination, Rebuild};
use super::{SCHEMA_QUERY, STATE_QUERY, continuous, crossings, doubts, requests, unaccepted};
use crate::commands::load::{CannotResume, Job, Loaded, Origin, Progress, send_file};
use crate::commands::retire::moved_rows;
use crate::local::{Folder, FolderArgument};
use crate::output::{note, say};

/// The SQLSTATEs and classes that mean that a statement itself is at fault, so that sending it again is of no use.
const REJECTIONS: [&str; 12] = ["0A", "0L", "22", "23", "2B", "3F", "42", "54", "55000", "55T03", "P0", "XX000"];
/// The kinds of object that can be told by their names alone.
const NAMED_KINDS: [&str; 7] = ["schema", "type", "table", "sequence", "function", "view", "role"];
const PLAIN_INDEX: &str = "CREATE INDEX ";
const ROW_TOO_WIDE: &str = "the values of one row exceed";
const DOUBTS_HEADING: &str = "These may give wrong answers. Compare them with the old cluster, and mend them by hand:";
const SHARED_HEADING: &str = "These rows have ids that other owners' rows have too, and have probably moved there. \
                              Delete them before any application writes, and mind what that cascades to:";

#[derive(clap::Args)]
pub struct Arguments {
    /// A folder from `tidemark backup`, or the URL under `[backup]` in the cluster file
    #[arg(required_unless_present = "accept")]
    backup: Option<PathBuf>,

    #[command(flatten)]
    folder: FolderArgument,

    /// Only check that the backup is whole. Needs no cluster
    #[arg(long)]
    check: bool,

    /// Let writers use the rows that may have part of a transaction, as those of a group that had lost two members. Give no backup if it has been restored
    #[arg(long, conflicts_with = "check")]
    accept: bool,

    /// Leave out an index. May be repeated
    #[arg(long, value_name = "NAME")]
    without_index: Vec<String>,

    /// Restore a `backup --without` at once, although repeats of the absent sites' requests from format 10 may take effect again
    #[arg(long)]
    give_up_request_ids: bool,

    #[command(flatten)]
    continuous: continuous::Arguments,
}

/// The cluster that is restored into.
pub struct Cluster {
    pub endpoints: Endpoints,
    pub topology: Topology,
    pub progress: Arc<Progress>,
    runtime: Runtime,
    /// To a site that may change the schema.
    writer: Writer,
}

type Restore<'backup> = Rebuild<'backup, Cluster>;

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Some(backup) = &arguments.backup else { return accept_restored(&arguments.folder.open()?) };
    if let Some(url) = backup.to_str().filter(|it| it.contains("://")) {
        ensure!(arguments.without_index.is_empty(), "--without-index is only for a folder from `tidemark backup`");
        ensure!(!arguments.accept, "restore first, look at the rows, and then run `tidemark restore --accept`");
        return continuous::run(url, &arguments.continuous, &arguments.folder, arguments.check);
    }
    ensure!(
        arguments.continuous == Default::default(),
        "those options are for a continuous backup; give its URL, such as file:///var/backups"
    );
    from_folder(backup, &arguments)
}

fn from_folder(backup: &Path, arguments: &Arguments) -> anyhow::Result<()> {
    let (shown, began) = (backup.display(), Instant::now());
    let verified = Manifest::verify(backup);
    let mut manifest =
        verified.with_context(|| format!("{shown} is damaged or unfinished, so nothing was restored"))?;
    let doubts = doubts::find(&manifest, backup)?.join("\n");
    let mut advice = if doubts.is_empty() { String::new() } else { format!("\n{DOUBTS_HEADING}\n{doubts}") };
    let mut torn = Vec::from_iter(&manifest.incomplete - &manifest.untorn);
    // Those that were left out whole have no part of anything.
    torn.retain(|owner| !manifest.lacking.contains(owner) || manifest.owners.contains(owner));
    if arguments.check {
        return check(&manifest, backup, &torn, advice);
    }
    let folder = arguments.folder.open()?;
    let endpoints = folder.endpoints()?;
    let topology = folder.topology()?;
    for owner in manifest.owners.iter().chain(manifest.tables.iter().flat_map(|table| &table.home)) {
        let exists = topology.owners().any(|known| known == owner);
        ensure!(exists, "the backup has rows of {owner}, which is no site or group here; add it to the cluster file");
    }
    if manifest.is_older() {
        note!("warning: a backup of that release has no request ids, so a repeat of a request in it will run again");
    }
    let (now, taken) =
        (u64::try_from(jiff::Timestamp::now().as_microsecond())?, manifest.position.parse::<Position>()?.tick.0);
    if !arguments.give_up_request_ids {
        requests::require_ids_of_absent_sites(&manifest, taken)?;
    }
    crossings::add_to(&mut manifest, backup)?;
    let progress_file = progress_file(&folder);
    let mut first = Writer::new(endpoints.direct(&topology.admin_sites[0])?, 0);
    let present = read(&Runtime::new()?, &mut first, SCHEMA_QUERY)?;
    if present.is_empty() {
        // An operator's folder can outlive its cluster, and what an earlier restore did is then gone.
        if progress_file.exists() {
            std::fs::remove_file(&progress_file)?;
        }
    } else if arguments.accept && !torn.is_empty() && !progress_file.exists() {
        return accept_restored(&folder);
    } else if !progress_file.exists() || !manifest.is_older() && !names(&State(present)).is_subset(&names_in(&manifest))
    {
        bail!("the cluster already has tables, functions or roles; restore into a new one, started without --schema");
    }
    torn.retain(|owner| topology.owners().any(|known| known == owner));
    let progress = Progress::open(&progress_file, &format!("restore of {}", manifest.position), &folder)?;
    manifest.age = progress.keep_age(|| now.abs_diff(taken) + super::manifest::note_restore(backup))?;
    let postponed_logins = requests::postpone_logins(&mut manifest);
    let mut restore =
        Restore { manifest: &manifest, destination: Cluster::new(endpoints, topology, progress)?, missing: vec![] };
    let shared = restore.all(backup, arguments, &torn, &postponed_logins).and_then(|()| restore.shared_ids());
    let shared = shared.map_err(|error| match error.is::<CannotResume>() {
        true => anyhow!("{error:#}\nRestore into a new cluster, started without --schema."),
        false => anyhow!("{error:#}\nRun the same command again to restore the rest."),
    })?;
    // Another run would take it on trust that the rows are still those of the backup.
    restore.destination.progress.finish()?;
    if !shared.is_empty() {
        advice += &format!("\n{SHARED_HEADING}\n{}", shared.join("\n"));
    }
    let missing = if restore.missing.is_empty() { &manifest.flaws } else { &restore.missing };
    if !torn.is_empty() {
        match arguments.accept && missing.is_empty() && advice.is_empty() {
            true => accept_restored(&folder)?,
            false => advice += &unaccepted::advice(&torn, &folder.command("restore --accept")),
        }
    }
    ensure!(
        missing.is_empty(),
        "all the rest is restored, but these are not, and must be made by hand:\n{}{advice}",
        missing.join("\n")
    );
    ensure!(advice.is_empty(), "all is restored: {}.{advice}", manifest.summary());
    say!("Restored {}, in {:.1} s.", manifest.summary(), began.elapsed().as_secs_f64());
    Ok(())
}

/// `--check`: fails with all that a restore would lack or advise.
fn check(manifest: &Manifest, backup: &Path, torn: &[String], mut advice: String) -> anyhow::Result<()> {
    let shown = backup.display();
    advice.extend((!torn.is_empty()).then(|| unaccepted::advice(torn, "tidemark restore --accept")));
    let shared = doubts::shared_ids(manifest, backup)?.join("\n");
    if !shared.is_empty() {
        advice +=
            &format!("\nThese have ids that two owners both have, and a restore names the rows to delete:\n{shared}");
    }
    let unreadable = |table: &Table| Some(format!("table {}: {:#}", table.name, manifest.parts_of(table).err()?));
    let flaws =
        BTreeSet::from_iter(manifest.flaws.iter().cloned().chain(manifest.tables.iter().filter_map(unreadable)));
    let flaws = Vec::from_iter(flaws).join("\n");
    ensure!(flaws.is_empty(), "{shown} is undamaged, but a restore would not bring back:\n{flaws}{advice}");
    ensure!(advice.is_empty(), "{shown} is undamaged, and a restore would bring back all of it.{advice}");
    say!("{shown} is whole: {}.", manifest.summary());
    Ok(())
}

fn progress_file(folder: &Folder) -> PathBuf {
    folder.endpoints_file().with_file_name("restore.progress")
}

fn accept_restored(folder: &Folder) -> anyhow::Result<()> {
    ensure!(!progress_file(folder).exists(), "the restore is unfinished; run it again with its backup");
    Runtime::new()?.block_on(unaccepted::accept(folder))
}

impl Restore<'_> {
    /// The rows of the `torn` owners are closed to writers before the first of them is loaded.
    fn all(
        &mut self,
        backup: &Path,
        arguments: &Arguments,
        torn: &[String],
        postponed_logins: &[String],
    ) -> anyhow::Result<()> {
        self.destination.require_same_tables()?;
        let made = self.before_rows(&arguments.without_index)?;
        self.destination.require_same_tables()?;
        if !torn.is_empty() {
            let closed = self.destination.runtime.block_on(unaccepted::close_only(&arguments.folder.open()?, torn));
            closed.with_context(|| format!("cannot close the rows of {} to writers", torn.join(", ")))?;
        }
        let mut lacking_rows = Vec::new();
        for (table, parts) in &made.tables {
            let loaded = self.load(backup, (table, parts), &made.indexes);
            let loaded = loaded.with_context(|| format!("cannot load {} from {}", table.name, table.file))?;
            if let Some(rejections) = loaded.rejections() {
                self.missing.push(format!("rows of {} in {}: {rejections}", table.name, table.file));
                lacking_rows.push(table.qualified_name());
            }
        }
        self.postponed_indexes(&made.indexes, torn)?;
        self.after_rows(&made, &Vec::from_iter(lacking_rows.iter().map(String::as_str)))?;
        self.request_ids(backup, postponed_logins)?;
        self.destination.require_same_tables()?;
        self.open_to_writers(&made).context("cannot open the tables to writers")?;
        if self.missing.is_empty() && !self.manifest.is_older() {
            let present = names(&State(self.destination.read(SCHEMA_QUERY)?));
            let dropped = names_in(self.manifest).into_iter().filter(|object| !present.contains(object));
            self.missing.extend(dropped.map(|object| format!("{object}: it was dropped during the restore")));
        }
        Ok(())
    }

    /// An owner's incomplete rows may be from before one of them moved to another owner.
    fn shared_ids(&self) -> anyhow::Result<Vec<String>> {
        let Cluster { endpoints, topology, runtime, .. } = &self.destination;
        let owners = Vec::from_iter(self.manifest.incomplete.intersection(&self.manifest.owners).map(String::as_str));
        if owners.is_empty() {
            return Ok(Vec::new());
        }
        // All of them, since a restore that has ended cannot be run again.
        runtime.block_on(moved_rows::find(endpoints, topology, |_| owners.clone(), usize::MAX))
    }

    /// A row that is older than an index may have a value that is too long for it. Rows matter more than indexes, so an index
    /// that rejects one is dropped for now.
    fn load(
        &mut self,
        backup: &Path,
        (table, parts): (&Table, &TableParts),
        indexes: &[&Definition],
    ) -> anyhow::Result<Loaded> {
        let statement = format!("SET {USE_UNACCEPTED_ROWS} = on; {}", table.copy_statement());
        let mut dropped = BTreeSet::new();
        loop {
            let file = File::open(backup.join(&table.file))?;
            let loaded = self.destination.load(table, parts, statement.clone(), file, false)?;
            let is_blamed = |index: &ConstraintParts| {
                let texts = [
                    format!("bytes for index \"{}\"", index.full_name),
                    format!("unique constraint \"{}\"", index.name),
                ];
                index.table == table.qualified_name()
                    && loaded
                        .rejected
                        .iter()
                        .any(|(_, failure)| texts.iter().any(|it| failure.to_string().contains(it)))
            };
            let all = indexes.iter().filter(|_| !loaded.rejected.is_empty());
            let Some(index) = all.filter_map(|it| ConstraintParts::of(&it.statement)).find(is_blamed) else {
                return Ok(loaded);
            };
            ensure!(dropped.insert(index.full_name), "a site has yet to hear that index {} was dropped", index.name);
            if self.define(&index.drop)?.is_err() {
                return Ok(loaded);
            }
        }
    }

    /// Makes again the indexes that [`Self::load`] has dropped, in this run or an earlier one.
    fn postponed_indexes(&mut self, indexes: &[&Definition], torn: &[String]) -> anyhow::Result<()> {
        let schema = State(self.destination.read(SCHEMA_QUERY)?);
        let present = BTreeSet::from_iter(schema.records("index").map(|(name, _)| name));
        for Definition { name, statement, .. } in indexes {
            if ConstraintParts::of(statement).is_none_or(|index| present.contains(&*index.full_name)) {
                continue;
            }
            let again = match statement.strip_prefix(PLAIN_INDEX) {
                Some(rest) => {
                    note!(
                        "warning: a row is too long for index {name}, which will show as failed, as it did before the backup"
                    );
                    format!("CREATE INDEX CONCURRENTLY {rest}")
                }
                // Nothing can be proved of rows that are closed.
                None if !torn.is_empty() => {
                    self.missing
                        .push(format!("index {name}: some rows break it. Mend and accept them, then run: {statement}"));
                    continue;
                }
                // The comment gives it another request id than it had the first time.
                None => format!("{statement} -- again"),
            };
            self.define_or_list(&format!("index {name}"), &again)?;
        }
        Ok(())
    }
}

impl Cluster {
    pub fn new(endpoints: Endpoints, topology: Topology, progress: Progress) -> anyhow::Result<Self> {
        let writer = Writer::new(endpoints.direct(&topology.admin_sites[0])?, 0);
        Ok(Self { endpoints, topology, progress: Arc::new(progress), runtime: Runtime::new()?, writer })
    }

    /// Loads `file`, which has rows of a backup's `table`, with `statement`. A row that is wider than a client's is taken only
    /// once the table is marked as having such rows.
    pub fn load(
        &mut self,
        table: &Table,
        parts: &TableParts,
        statement: String,
        file: File,
        allows_deletions: bool,
    ) -> anyhow::Result<Loaded> {
        let owner_field = *table.key.first().context("it has no key")?;
        let send = |cluster: &Self| {
            (&file).rewind()?;
            let job = Job {
                statement: statement.clone(),
                table: table.qualified_name(),
                file: file.try_clone()?,
                origin: Origin::Backup { owner_field },
                connections: 2,
                column_types: Some(parts.column_types.clone()),
                allows_deletions,
            };
            send_file(job, &cluster.endpoints, &cluster.topology, &cluster.progress)
        };
        let first = send(self)?;
        let mark = format!("ALTER TABLE {} SET (tidemark.has_wide_rows = on)", table.qualified_name());
        let has_wide_rows = first.rejected.iter().any(|(_, failure)| failure.to_string().contains(ROW_TOO_WIDE));
        if !has_wide_rows || self.define(&mark)?.is_err() {
            return Ok(first);
        }
        send(self).map(|second| Loaded { rows: first.rows + second.rows, ..second })
    }

    pub fn read(&mut self, query: &str) -> anyhow::Result<Vec<Row>> {
        read(&self.runtime, &mut self.writer, query)
    }

    /// The schema, as a backup would describe it now.
    pub fn schema(&mut self) -> anyhow::Result<Manifest> {
        schema(&self.runtime, &mut self.writer)
    }

    /// Raises the `_version` of every row of the table that SQL calls `name`, and of all its later rows, by `step`.
    pub fn raise_versions(&mut self, name: &str, step: u64) -> anyhow::Result<()> {
        let state = State(self.read(STATE_QUERY)?);
        let base = state.records("version base").find(|(table, _)| *table == name);
        let base = base.context("there is no such table")?.1.parse::<u64>()? + step;
        Ok(self.define(&format!("ALTER TABLE {name} SET (tidemark.version_base = {base})"))??)
    }

    /// Fails unless the tables that this restore has made, in any run, are still the same ones. Notes any new ones.
    fn require_same_tables(&mut self) -> anyhow::Result<()> {
        let state = State(self.read(STATE_QUERY)?);
        let present = BTreeMap::from_iter(state.records("identity").map(|(name, it)| (name.to_owned(), it.to_owned())));
        let noted = self.progress.tables();
        if let Some((name, _)) = noted.iter().find(|(name, identity)| present.get(*name) != Some(identity)) {
            bail!(CannotResume(format!("table {name} is not the one that this restore has made")));
        }
        if noted.len() < present.len() { self.progress.note_tables(present) } else { Ok(()) }
    }
}

impl Destination for Cluster {
    /// Unless an earlier run has.
    fn define(&mut self, statements: &str) -> anyhow::Result<Result<(), Failure>> {
        let id = self.progress.request_id(statements);
        if self.progress.is_done(&id) {
            return Ok(Ok(()));
        }
        match self.runtime.block_on(self.writer.write(&id, statements, &[])) {
            Ok(()) => self.progress.note_done(&id).map(Ok),
            Err(failure) if REJECTIONS.iter().any(|class| failure.code().starts_with(class)) => Ok(Err(failure)),
            Err(failure) => Err(failure).context("cannot change the schema"),
        }
    }

    fn has_site(&self, name: &str) -> bool {
        self.topology.sites.iter().any(|site| site == name)
    }
}

fn names(dump: &State) -> BTreeSet<String> {
    NAMED_KINDS.iter().flat_map(|kind| dump.records(kind).map(move |(name, _)| format!("{kind} {name}"))).collect()
}

fn names_in(manifest: &Manifest) -> BTreeSet<String> {
    let named = manifest.schema.iter().filter(|object| NAMED_KINDS.contains(&object.kind.as_str()));
    named.map(|object| format!("{} {}", object.kind, object.name)).collect()
}

pub fn schema(runtime: &Runtime, writer: &mut Writer) -> anyhow::Result<Manifest> {
    let mut present = Manifest::new(String::new(), read(runtime, writer, SCHEMA_QUERY)?)?;
    present.add_shared_state(&State(read(runtime, writer, STATE_QUERY)?))?;
    Ok(present)
}

fn read(runtime: &Runtime, writer: &mut Writer, query: &str) -> anyhow::Result<Vec<Row>> {
    Ok(runtime.block_on(writer.read(query)).context("cannot read the cluster's schema; see `tidemark status`")?.rows)
}
