//! `tidemark load`: one thread cuts the file into batches by site, and a few connections at each site COPY them.
//!
//! The progress file says which rows may be in which table, and each batch has a request id made from its place. So a load
//! that is run again repeats none, not even one whose answer was lost. It first makes sure that the file and the table are
//! still those that the progress file speaks of. A batch that is more than one transaction may write, because its table
//! has many indexes, is halved until it fits.

mod batches;
pub(super) mod binary;
pub(super) mod destination;
mod dialect;
pub(super) mod ids;
mod layout;
mod progress;
pub(super) mod records;
mod routes;
mod sheet;
mod source;

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufReader, Seek, SeekFrom};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use anyhow::{Context, anyhow, bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use tidemark_harness::{Endpoints, Failure, Topology, Writer};
use tidemark_value::Type;
use tokio::runtime::Runtime;
use tokio::sync::{Mutex, OnceCell, mpsc};
use tokio::task::JoinSet;

use self::batches::{BATCH_BYTES, Batch, CopyRows, RowOwner};
use self::destination::Destination;
use self::ids::IdColumn;
use self::layout::Target;
pub use self::progress::{Outcome, Part, Progress, digest_of};
use self::records::Records;
use self::routes::Routes;
use self::source::Source;
use crate::local::FolderArgument;
use crate::output::{note, say};

/// A quote that is never closed must not take all memory.
pub const RECORD_BYTES_MAX: usize = 32 << 20;
const FEATURE_NOT_SUPPORTED: &str = "0A000";
const PROGRAM_LIMIT_EXCEEDED: &str = "54000";
pub const ALREADY_COMMITTED: &str = "55T05";
const REQUEST_ID_TAKEN: &str = "55T06";
/// The classes of SQLSTATE for which one row can be to blame.
const ROW_FAULTS: [&str; 4] = ["22", "23", "54", "P0"];
/// A backup's table is given up once so many of its rows have been rejected.
const REJECTED_ROWS_MAX: usize = 1000;
/// For each site. It lets a file that is sorted by owner keep more than one site busy.
const BATCHES_QUEUED: usize = 32;

#[derive(clap::Args)]
pub struct Arguments {
    /// The table, and if need be its columns, as for COPY: 'slots (port, voyage, slot, sold)'
    table: String,

    /// The rows. Each batch of up to 10,000 is one transaction
    file: PathBuf,

    #[command(flatten)]
    folder: FolderArgument,

    #[command(flatten)]
    options: dialect::Options,

    /// Connections to each site
    #[arg(long, value_name = "N", default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..))]
    connections: u8,

    /// Where to note what has been loaded, until all has [default: FILE.progress]
    #[arg(long, value_name = "FILE")]
    progress: Option<PathBuf>,
}

/// One file to load.
pub struct Job {
    /// The `COPY ... FROM STDIN`.
    pub statement: String,
    /// With its schema.
    pub table: String,
    pub file: File,
    pub origin: Origin,
    pub connections: u8,
    /// Given for a backup's file. Its rows may have any length, and the long ones are sent in binary. A row that is
    /// rejected is left out, and the others are loaded.
    pub column_types: Option<Vec<Type>>,
    /// Whether the rows that an earlier run has loaded may have been deleted on purpose.
    pub allows_deletions: bool,
}

/// Where a file comes from.
pub enum Origin {
    /// The field is counted from 0.
    Backup {
        owner_field: usize,
    },
    User(Arc<Source>),
    /// The rows of one COPY in a dump, which begin at this byte and line.
    Dump {
        start: u64,
        first_line: u64,
        owner: RowOwner,
    },
}

pub struct Loaded {
    /// Those that were not known to be loaded already.
    pub rows: u64,
    /// The rows of a backup that were left out, each by its line. After [`REJECTED_ROWS_MAX`], no more were tried.
    pub rejected: Vec<(u64, Failure)>,
}

/// Why a load cannot go on from its progress file, however often it is run.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct CannotResume(pub String);

/// What the connections share.
struct Load {
    job: Job,
    /// What the progress file knows the job by.
    name: String,
    progress: Arc<Progress>,
    routes: Routes,
    /// By site, once it has been asked.
    destinations: BTreeMap<String, OnceCell<Destination>>,
    rejected: Mutex<Vec<(u64, Failure)>>,
    bar: ProgressBar,
    must_stop: AtomicBool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let folder = arguments.folder.open()?;
    let endpoints = folder.endpoints()?;
    let topology = folder.topology()?;
    let (path, began) = (&arguments.file, Instant::now());
    let mut file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    let table = tidemark_sql::qualified_name(&arguments.table)?;
    let listed = tidemark_sql::listed_columns(&arguments.table)?;
    let runtime = Runtime::new()?;
    let (id_column, target) = runtime.block_on(look_up(&table, listed, &endpoints, &topology))?;
    let source = Source::open(path, &file, arguments.options, target).with_context(|| path.display().to_string())?;
    let ids = id_column.as_ref().map(|column| column.read(&source, &mut file, &topology)).transpose();
    let ids = id_column.zip(ids.with_context(|| path.display().to_string())?);
    let turn = ids.as_ref().map(|(column, ids)| runtime.block_on(column.take_turn(ids, &endpoints, &topology)));
    let _turn = turn.transpose()?;
    let require_unused =
        || ids.iter().try_for_each(|(column, ids)| runtime.block_on(column.require_unused(ids, &endpoints, &topology)));
    // The sequence goes first, so that no INSERT takes one of the ids after they have been looked for.
    let passed =
        ids.iter().try_for_each(|(column, ids)| runtime.block_on(column.pass_given(ids, &endpoints, &topology)));
    passed
        .and_then(|()| require_unused())
        .map_err(|error| anyhow!("{}: {error:#}; nothing was sent", path.display()))?;
    source.remarks().iter().for_each(|remark| note!("{remark}"));
    let (statement, source) = (source.statement(&table, &arguments.table), Arc::new(source));
    let progress_file = arguments.progress.clone().unwrap_or_else(|| path.with_added_extension("progress"));
    let progress = Progress::open(&progress_file, &statement, &folder);
    let progress = Arc::new(progress.map_err(|error| anyhow::anyhow!("{error:#}; see --progress"))?);
    let job = Job {
        statement,
        table,
        file,
        origin: Origin::User(source),
        connections: arguments.connections,
        column_types: None,
        allows_deletions: false,
    };
    let loaded = send_file(job, &endpoints, &topology, &progress);
    // A client may have given the same ids meanwhile, or another load if the lock was lost with its connection.
    let Loaded { rows, .. } = loaded.and_then(|loaded| require_unused().map(|()| loaded)).map_err(|error| {
        let advice = match error.is::<CannotResume>() {
            true => format!(
                "To begin again, take this file's rows out of the table, and remove {}.",
                progress_file.display()
            ),
            false => "Run the same command again to load the rest.".to_owned(),
        };
        anyhow!("{}: {error:#}\n{advice}", path.display())
    })?;
    progress.finish()?;
    let seconds = began.elapsed().as_secs_f64();
    say!("Loaded {rows} rows in {seconds:.1} s, {:.0} a second.", rows as f64 / seconds);
    Ok(())
}

/// Takes the first site's answer that comes, since a load needs only the sites that own its rows.
async fn look_up(
    table: &str,
    listed: Vec<String>,
    endpoints: &Endpoints,
    topology: &Topology,
) -> anyhow::Result<(Option<IdColumn>, Target)> {
    let mut answers = JoinSet::new();
    for site in &topology.sites {
        let (mut site, table) = (Writer::new(endpoints.direct(site)?, 0), table.to_owned());
        answers.spawn(async move { (Destination::ask(&mut site, &table).await, site) });
    }
    let (destination, mut site) = answers.join_next().await.context("the cluster has no site")??;
    let destination = destination?;
    let target = destination.target(&mut site, table, listed, topology).await?;
    Ok((destination.id_column(&mut site, table).await?, target))
}

/// Several jobs may share one `progress`.
pub fn send_file(
    job: Job,
    endpoints: &Endpoints,
    topology: &Topology,
    progress: &Arc<Progress>,
) -> anyhow::Result<Loaded> {
    let style = ProgressStyle::with_template("loading {wide_bar} {bytes} of {total_bytes}, {eta} left")?;
    let name = digest_of(job.statement.as_bytes());
    // `retire` loads by themselves the rows whose heir has been lost since.
    let is_for_heir = job.allows_deletions && matches!(job.origin, Origin::Backup { .. });
    let routes = if is_for_heir { Routes::of_today(topology) } else { Routes::resumed(topology, progress, &name)? };
    let load = Arc::new(Load {
        name,
        progress: progress.clone(),
        destinations: routes.sites().into_iter().map(|site| (site.clone(), OnceCell::new())).collect(),
        routes,
        rejected: Mutex::default(),
        bar: ProgressBar::new(job.file.metadata()?.len()).with_style(style),
        must_stop: false.into(),
        job,
    });
    let (runtime, mut earlier) = (Runtime::new()?, progress.parts(&load.name));
    earlier.retain(|part| !is_for_heir || topology.sites.contains(&part.site));
    if earlier.iter().any(Part::may_be_loaded) {
        load.require_same_file(&earlier)?;
        runtime.block_on(load.require_same_table(endpoints, &earlier))?;
    }

    let (mut queues, mut tasks) = (BTreeMap::new(), JoinSet::new());
    for site in load.routes.sites() {
        let (queue, batches) = mpsc::channel(BATCHES_QUEUED);
        let batches = Arc::new(Mutex::new(batches));
        for node in 0..load.job.connections.into() {
            let writer = Writer::new(endpoints.direct(load.routes.target(site))?, node);
            tasks.spawn_on(load.clone().send(site.clone(), writer, batches.clone()), runtime.handle());
        }
        queues.insert(site.clone(), queue);
    }
    let reader = load.clone();
    // It stops quietly if a site's connections have failed: they will say why.
    let cut = move || reader.cut(&earlier, |site, batch| queues[site].blocking_send(batch).is_ok());
    tasks.spawn_blocking_on(move || cut().map(|()| 0), runtime.handle());
    // After a failure the batches under way are seen through, so that the progress file knows their outcomes.
    let loaded = runtime.block_on(async {
        let mut loaded = anyhow::Ok(0);
        while let Some(sent) = tasks.join_next().await {
            loaded = loaded.and_then(|rows| Ok(rows + sent??));
            load.must_stop.fetch_or(loaded.is_err(), Ordering::Relaxed);
        }
        let rows = loaded?;
        for (site, before) in load.destinations.iter().filter_map(|(site, it)| Some((site, it.get()?))) {
            let after =
                Destination::ask(&mut Writer::new(endpoints.direct(load.routes.target(site))?, 0), &load.job.table)
                    .await?;
            let message = || format!("{} was made anew or truncated during the load", load.job.table);
            ensure!(after.identity == before.identity, CannotResume(message()));
        }
        Ok(Loaded { rows, rejected: std::mem::take(&mut *load.rejected.lock().await) })
    });
    load.bar.finish_and_clear();
    loaded
}

impl Loaded {
    /// In words, if any row was left out.
    pub fn rejections(&self) -> Option<String> {
        let (line, failure) = self.rejected.iter().min_by_key(|(line, _)| line)?;
        let count = self.rejected.len();
        let rest = if count >= REJECTED_ROWS_MAX { ", and the rest were not tried" } else { "" };
        Some(format!("{count} were rejected{rest}; the first, at line {line}, with {failure}"))
    }
}

impl Load {
    fn cut(&self, earlier: &[Part], take: impl FnMut(&str, Batch) -> bool) -> anyhow::Result<()> {
        let mut file = BufReader::with_capacity(1 << 20, &self.job.file);
        match self.job.origin {
            Origin::User(ref source) => batches::cut(source.rows(file), &self.routes, earlier, take),
            Origin::Backup { owner_field } => {
                let rows = CopyRows { records: Records::new(file, usize::MAX), owner: RowOwner::Field(owner_field) };
                batches::cut(rows, &self.routes, earlier, take)
            }
            Origin::Dump { start, first_line, ref owner } => {
                file.seek(SeekFrom::Start(start))?;
                let records = Records::new(file, RECORD_BYTES_MAX).after_line(first_line - 1);
                let rows = CopyRows { records, owner: owner.clone() };
                batches::cut(rows, &self.routes, earlier, take)
            }
        }
    }

    /// Fails unless all the rows that may have been loaded are in the file as they were, and at the same places.
    fn require_same_file(&self, earlier: &[Part]) -> anyhow::Result<()> {
        let sent = earlier.iter().filter(|part| part.may_be_loaded());
        let mut unseen: BTreeMap<_, _> = sent.map(|part| ((part.site.clone(), part.rows.start), part)).collect();
        if let Some(part) = unseen.values().find(|part| part.is_forgotten()) {
            bail!(CannotResume(format!(
                "{part} were under way about a day ago or more, and the site no longer knows if they were loaded. Look in \
                 the table. If they are there, add the first of these lines to {}, and otherwise the second:\n{}\n{}",
                self.progress.path().display(),
                part.line_for(Outcome::Loaded),
                part.line_for(Outcome::Refused),
            )));
        }
        let start = if let Origin::User(source) = &self.job.origin { source.head_bytes() } else { 0 };
        let rewind = || {
            let sought = (&self.job.file).seek(SeekFrom::Start(start));
            sought.map(drop).context("a load can only resume from a file, and not from a pipe")
        };
        rewind()?;
        self.cut(earlier, |site, batch| {
            let (rows, key) = (batch.rows(), (site.to_owned(), batch.rows().start));
            if unseen.get(&key).is_some_and(|it| it.rows == rows && it.digest == digest_of(batch.data_of(&rows))) {
                unseen.remove(&key);
            }
            !unseen.is_empty()
        })?;
        if let Some(part) = unseen.values().min_by_key(|part| part.first_line) {
            let have = if part.outcome == Outcome::Loaded { "have" } else { "may have" };
            bail!(CannotResume(format!(
                "{part} {have} been loaded, and have changed or moved since, so nothing was sent. Put the file back as it \
                 was, and correct a row that is refused in its place, without adding or removing any."
            )));
        }
        rewind()
    }

    /// Fails unless the table is the one that the earlier rows went to, and still seems to have them.
    async fn require_same_table(&self, endpoints: &Endpoints, earlier: &[Part]) -> anyhow::Result<()> {
        let (table, sent) = (&self.job.table, Vec::from_iter(earlier.iter().filter(|part| part.may_be_loaded())));
        for site in BTreeSet::from_iter(sent.iter().map(|part| &part.site)) {
            let (mut writer, parts) = (
                Writer::new(endpoints.direct(self.routes.target(site))?, 0),
                sent.iter().filter(|it| it.site == *site),
            );
            let destination = self.destination(site, &mut writer).await?;
            ensure!(
                parts.clone().all(|part| part.table == destination.identity),
                CannotResume(format!(
                    "an earlier run loaded another cluster, or {table} has been made anew or truncated since; nothing was sent."
                ))
            );
            let loaded = parts.filter(|it| it.outcome == Outcome::Loaded);
            let rows = loaded.clone().map(|it| it.rows.end - it.rows.start).sum();
            let owners = self.routes.owners().filter(|it| it.1 == site).map(|it| it.0);
            ensure!(
                self.job.allows_deletions || destination.may_have(&mut writer, owners, table, rows).await?,
                CannotResume(format!(
                    "an earlier run loaded {rows} rows at {site}, and {table} now has fewer; nothing was sent."
                ))
            );
            for part in loaded.filter(|_| !self.job.allows_deletions) {
                self.progress.require_kept(&mut writer, &self.progress.request_id_of(part), Some(part.sent_at)).await?;
            }
        }
        Ok(())
    }

    async fn destination(&self, site: &str, writer: &mut Writer) -> anyhow::Result<&Destination> {
        let asked = self.destinations[site].get_or_try_init(|| Destination::ask(writer, &self.job.table));
        asked.await.with_context(|| format!("at {site}"))
    }

    /// Returns the number of rows that were not known to be loaded already.
    async fn send(
        self: Arc<Self>,
        site: String,
        mut writer: Writer,
        batches: Arc<Mutex<mpsc::Receiver<Batch>>>,
    ) -> anyhow::Result<u64> {
        let mut rows = 0;
        loop {
            let mut queue = batches.lock().await;
            let batch = queue.recv().await;
            let Some(batch) = batch.filter(|_| !self.must_stop.load(Ordering::Relaxed)) else { return Ok(rows) };
            // The next batch then waits for this one.
            let _queue = self.destination(&site, &mut writer).await?.refers_to_itself.then_some(queue);
            rows += self.write_batch(&site, &mut writer, &batch).await?;
            self.bar.inc(batch.data_of(&batch.rows()).len() as u64);
        }
    }

    /// Returns the number of rows that were not known to be loaded already.
    async fn write_batch(&self, site: &str, writer: &mut Writer, batch: &Batch) -> anyhow::Result<u64> {
        let table = &self.destination(site, writer).await?.identity;
        let (mut waiting, mut loaded) = (Vec::from_iter([batch.rows()]), 0);
        while let Some(rows) = waiting.pop().filter(|_| !self.must_stop.load(Ordering::Relaxed)) {
            let earlier = self.progress.part(&self.name, site, &rows).filter(Part::may_be_loaded);
            if earlier.as_ref().is_some_and(|part| part.outcome == Outcome::Loaded) {
                continue;
            }
            let (data, count) = (batch.data_of(&rows), rows.end - rows.start);
            let part = earlier.unwrap_or_else(|| Part {
                job: self.name.clone(),
                site: site.to_owned(),
                table: table.clone(),
                rows: rows.clone(),
                first_line: batch.line_of(rows.start),
                digest: digest_of(data),
                sent_at: progress::now(),
                outcome: Outcome::Unknown,
            });
            let Err(failure) = self.write_part(writer, &part, data).await? else {
                loaded += count;
                continue;
            };
            let is_left_out = self.job.column_types.is_some() && is_row_fault(&failure);
            if count > 1 && (is_left_out || failure.code() == PROGRAM_LIMIT_EXCEEDED) {
                let middle = rows.start.midpoint(rows.end);
                waiting.extend([middle..rows.end, rows.start..middle]);
            } else if is_left_out {
                let mut rejected = self.rejected.lock().await;
                rejected.push((part.first_line, failure));
                self.must_stop.fetch_or(rejected.len() >= REJECTED_ROWS_MAX, Ordering::Relaxed);
            } else {
                let line = self.line_to_blame(writer, batch, rows, &failure).await;
                return Err(failure).context(line.map_or_else(|| format!("in {part}"), |line| format!("line {line}")));
            }
        }
        Ok(loaded)
    }

    /// The last line of the shortest start of `rows` that gets the same `failure`. Every try is rolled back.
    async fn line_to_blame(
        &self,
        writer: &mut Writer,
        batch: &Batch,
        rows: Range<u64>,
        failure: &Failure,
    ) -> Option<u64> {
        // That code may be for the form of one value, or for the statement.
        let may_be_of_row = |failure: &Failure| is_row_fault(failure) || failure.code() == FEATURE_NOT_SUPPORTED;
        if !may_be_of_row(failure) || writer.rehearse(&self.job.statement, &[]).await.is_err() {
            return None;
        }
        let (mut passes, mut fails) = (rows.start, rows.end + 1);
        while passes + 1 < fails {
            let end = passes.midpoint(fails);
            match writer.rehearse(&self.job.statement, batch.data_of(&(rows.start..end))).await {
                Err(other) if other.to_string() == failure.to_string() => fails = end,
                Err(other) if !may_be_of_row(&other) => return None,
                _ => passes = end,
            }
        }
        (fails <= rows.end).then(|| batch.line_of(fails - 1))
    }

    /// The inner error is the site's, and the outer one any other.
    async fn write_part(&self, writer: &mut Writer, part: &Part, data: &[u8]) -> anyhow::Result<Result<(), Failure>> {
        let (statement, data) = self.smaller_form(data, part.rows.end - part.rows.start)?;
        let was_sent = self.progress.part(&self.name, &part.site, &part.rows).is_some_and(|it| it.may_be_loaded());
        self.progress.note_part(part)?;
        let written = writer.write(&self.progress.request_id_of(part), &statement, &data).await;
        // The site says this in place of the first answer if the COPY no longer fits the table.
        let written =
            written.or_else(|failure| if failure.code() == ALREADY_COMMITTED { Ok(()) } else { Err(failure) });
        let outcome = match &written {
            Ok(()) => Outcome::Loaded,
            // An earlier attempt may have committed all the same.
            Err(failure) if Writer::may_pass(failure) || failure.code() == REQUEST_ID_TAKEN => return Ok(written),
            // A refused login or a missing column does not speak for an earlier attempt, which may yet commit.
            Err(failure) if (was_sent || writer.is_in_doubt()) && !is_row_fault(failure) => return Ok(written),
            Err(_) => Outcome::Refused,
        };
        self.progress.note_part(&Part { outcome, ..part.clone() }).map(|()| written)
    }

    /// The statement and the data to send.
    fn smaller_form<'data>(&self, data: &'data [u8], rows: u64) -> anyhow::Result<(String, Cow<'data, [u8]>)> {
        if let Some(types) = self.job.column_types.as_ref().filter(|_| rows == 1 && data.len() >= BATCH_BYTES) {
            let binary = binary::convert(data, types)?;
            if binary.len() < data.len() {
                return Ok((format!("{} (FORMAT binary)", self.job.statement), binary.into()));
            }
        }
        Ok((self.job.statement.clone(), data.into()))
    }
}

fn is_row_fault(failure: &Failure) -> bool {
    ROW_FAULTS.iter().any(|class| failure.code().starts_with(class))
}
