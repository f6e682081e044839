//! `tidemark load`: one thread cuts the file into batches by site, and a few connections at each site COPY them.
//!
//! The same file always gives the same batches, and each has a request id made from its contents. So a load that is
//! run again repeats none, not even one whose answer was lost. A batch that is more than one transaction may write,
//! because its table has many indexes, is halved until it fits.

mod binary;
mod progress;
mod records;

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io::BufReader;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use anyhow::{Context, anyhow, bail};
use indicatif::{ProgressBar, ProgressStyle};
use tidemark_harness::{Endpoints, Topology, Writer};
use tidemark_value::Type;
use tokio::sync::{Mutex, mpsc};
use tokio::task::JoinSet;

pub use self::progress::Progress;
pub use self::records::Format;
use self::records::Records;
use crate::local::FolderArgument;
use crate::output::say;

/// Well inside a transaction's limit, and short enough not to hold up a site's other work for long.
const BATCH_ROWS: usize = 10_000;
const BATCH_BYTES: usize = 1 << 20;
/// A quote that is never closed must not take all memory.
const RECORD_BYTES_MAX: usize = 32 << 20;
const PROGRAM_LIMIT_EXCEEDED: &str = "54000";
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

    /// As for COPY [default: csv if FILE ends in .csv, or else text]
    #[arg(long, value_enum)]
    format: Option<Format>,

    /// Skip the first line
    #[arg(long)]
    header: bool,

    /// Which field names the row's owner, counting from 1
    #[arg(long, value_name = "N", default_value = "1")]
    owner_field: std::num::NonZeroUsize,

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
    pub file: File,
    pub format: Format,
    pub header: bool,
    /// Counting from 0.
    pub owner_field: usize,
    pub connections: u8,
    /// Given for a backup's file. Its rows may have any length, and the long ones are sent in binary.
    pub column_types: Option<Vec<Type>>,
}

/// Rows for one site, in the order of the file.
#[derive(Default)]
struct Batch {
    /// Among the site's batches.
    number: u64,
    first_line: u64,
    data: Vec<u8>,
    /// Where each row ends in `data`.
    ends: Vec<usize>,
}

impl Batch {
    fn data_of(&self, rows: &Range<usize>) -> &[u8] {
        &self.data[rows.start.checked_sub(1).map_or(0, |before| self.ends[before])..self.ends[rows.end - 1]]
    }

    /// Leaves the next one, still empty, in its place.
    fn take(&mut self) -> Self {
        std::mem::replace(self, Self { number: self.number + 1, ..Self::default() })
    }
}

/// What the connections share.
struct Load {
    statement: String,
    column_types: Option<Vec<Type>>,
    progress: Arc<Progress>,
    bar: ProgressBar,
    has_failed: AtomicBool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let folder = arguments.folder.open()?;
    let endpoints = folder.endpoints()?;
    let topology = folder.topology()?;
    let (path, began) = (&arguments.file, Instant::now());
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    let is_csv = path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("csv"));
    let format = arguments.format.unwrap_or(if is_csv { Format::Csv } else { Format::Text });
    let statement = format!("COPY {} FROM STDIN WITH (FORMAT {})", arguments.table, format.name());
    let progress_file = arguments.progress.clone().unwrap_or_else(|| path.with_added_extension("progress"));
    let progress = Arc::new(Progress::open(&progress_file, &statement)?);
    let Arguments { header, connections, .. } = arguments;
    let job = Job {
        statement,
        file,
        format,
        header,
        owner_field: arguments.owner_field.get() - 1,
        connections,
        column_types: None,
    };
    let rows = send_file(job, &endpoints, &topology, &progress)
        .map_err(|error| anyhow!("{}: {error:#}\nRun the same command again to load the rest.", path.display()))?;
    progress.finish()?;
    let seconds = began.elapsed().as_secs_f64();
    say!("Loaded {rows} rows in {seconds:.1} s, {:.0} a second.", rows as f64 / seconds);
    Ok(())
}

/// Returns the number of rows that were not known to be loaded already. Several jobs may share one `progress`.
pub fn send_file(
    job: Job,
    endpoints: &Endpoints,
    topology: &Topology,
    progress: &Arc<Progress>,
) -> anyhow::Result<u64> {
    let style = ProgressStyle::with_template("loading {wide_bar} {bytes} of {total_bytes}, {eta} left")?;
    let bar = ProgressBar::new(job.file.metadata()?.len()).with_style(style);
    let load = Arc::new(Load {
        progress: progress.clone(),
        statement: job.statement.clone(),
        column_types: job.column_types.clone(),
        bar,
        has_failed: false.into(),
    });

    let runtime = tokio::runtime::Runtime::new()?;
    let (mut queues, mut tasks) = (BTreeMap::new(), JoinSet::new());
    for site in &topology.sites {
        let (queue, batches) = mpsc::channel(BATCHES_QUEUED);
        let batches = Arc::new(Mutex::new(batches));
        for node in 0..job.connections.into() {
            let writer = Writer::new(endpoints.direct(site)?, node);
            tasks.spawn_on(load.clone().send(site.clone(), writer, batches.clone()), runtime.handle());
        }
        queues.insert(site.clone(), queue);
    }
    let topology = topology.clone();
    tasks.spawn_blocking_on(move || cut(&job, &topology, &queues).map(|()| 0), runtime.handle());
    // After a failure the batches under way are seen through, so that the progress file knows their outcomes.
    let loaded = runtime.block_on(async {
        let mut loaded = anyhow::Ok(0);
        while let Some(sent) = tasks.join_next().await {
            loaded = loaded.and_then(|rows| Ok(rows + sent??));
            load.has_failed.store(loaded.is_err(), Ordering::Relaxed);
        }
        loaded
    });
    load.bar.finish_and_clear();
    loaded
}

impl Load {
    /// Returns the number of rows that were not known to be loaded already.
    async fn send(
        self: Arc<Self>,
        site: String,
        mut writer: Writer,
        batches: Arc<Mutex<mpsc::Receiver<Batch>>>,
    ) -> anyhow::Result<u64> {
        let mut rows = 0;
        loop {
            let batch = batches.lock().await.recv().await;
            let Some(batch) = batch.filter(|_| !self.has_failed.load(Ordering::Relaxed)) else { return Ok(rows) };
            let written = self.write_batch(&site, &mut writer, &batch).await;
            rows += written.with_context(|| {
                format!("in the {} rows for {site} from line {}", batch.ends.len(), batch.first_line)
            })?;
            self.bar.inc(batch.data.len() as u64);
        }
    }

    /// Returns the number of rows that were not known to be loaded already.
    async fn write_batch(&self, site: &str, writer: &mut Writer, batch: &Batch) -> anyhow::Result<u64> {
        let (mut waiting, mut loaded) = (Vec::from_iter(std::iter::once(0..batch.ends.len())), 0);
        while let Some(rows) = waiting.pop() {
            let data = batch.data_of(&rows);
            let id = self.progress.request_id(&format!("{site} {}", self.statement), batch.number, data);
            // The halving is noted too. A later run must not try the whole again once a half of it is loaded.
            let halved = format!("{id} halved");
            if self.progress.is_done(&id) {
                continue;
            }
            if !self.progress.is_done(&halved) {
                let (statement, data) = self.smaller_form(data, rows.len())?;
                match writer.write(&id, &statement, &data).await {
                    Err(failure) if failure.code() == PROGRAM_LIMIT_EXCEEDED && rows.len() > 1 => {
                        self.progress.note_done(&halved)?
                    }
                    written => {
                        written?;
                        self.progress.note_done(&id)?;
                        loaded += rows.len() as u64;
                        continue;
                    }
                }
            }
            let middle = rows.start.midpoint(rows.end);
            waiting.extend([middle..rows.end, rows.start..middle]);
        }
        Ok(loaded)
    }

    /// The statement and the data to send.
    fn smaller_form<'data>(&self, data: &'data [u8], rows: usize) -> anyhow::Result<(String, Cow<'data, [u8]>)> {
        if let Some(types) = self.column_types.as_ref().filter(|_| rows == 1 && data.len() >= BATCH_BYTES) {
            let binary = binary::convert(data, types)?;
            if binary.len() < data.len() {
                return Ok((format!("{} (FORMAT binary)", self.statement), binary.into()));
            }
        }
        Ok((self.statement.clone(), data.into()))
    }
}

/// A group's rows go to its first member. It stops quietly if a site's connections have failed: they will say why.
fn cut(job: &Job, topology: &Topology, queues: &BTreeMap<String, mpsc::Sender<Batch>>) -> anyhow::Result<()> {
    let bytes_max = if job.column_types.is_some() { usize::MAX } else { RECORD_BYTES_MAX };
    let mut records = Records::new(BufReader::with_capacity(1 << 20, &job.file), job.format, bytes_max);
    let mut open: Vec<_> = queues.values().map(|queue| (queue, Batch::default())).collect();
    let place = |site: &String| queues.keys().position(|known| known == site);
    let owners = topology.owners();
    let places: HashMap<_, _> =
        owners.filter_map(|owner| Some((owner.as_bytes(), place(&topology.writers(owner)[0])?))).collect();
    if job.header {
        records.advance()?;
    }
    while records.advance()? {
        let (owner, line) = (records.field(job.owner_field), records.line());
        let Some(&place) = places.get(owner) else {
            let owner = String::from_utf8_lossy(&owner[..owner.len().min(80)]);
            bail!("line {line}: {owner:?} is not a site or a group; see --owner-field and --header");
        };
        let (queue, batch) = &mut open[place];
        // A long row is a batch of its own.
        if records.record().len() >= BATCH_BYTES && !batch.ends.is_empty() && queue.blocking_send(batch.take()).is_err()
        {
            return Ok(());
        }
        if batch.ends.is_empty() {
            batch.first_line = line;
        }
        batch.data.extend_from_slice(records.record());
        batch.ends.push(batch.data.len());
        let is_full = batch.ends.len() == BATCH_ROWS || batch.data.len() >= BATCH_BYTES;
        if is_full && queue.blocking_send(batch.take()).is_err() {
            return Ok(());
        }
    }
    for (queue, batch) in open.into_iter().filter(|(_, batch)| !batch.ends.is_empty()) {
        let _ = queue.blocking_send(batch);
    }
    Ok(())
}
