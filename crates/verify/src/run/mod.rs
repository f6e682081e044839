//! Makes a record: clients on every node, faults from a seed, and a last look at all that each node holds.
//!
//! Nothing here judges. The seed fixes the faults and each client's choices, but not how they interleave.

mod booker;
mod clients;
mod episodes;
mod layout;
mod nemesis;
mod probes;
mod requests;
mod reshaper;
mod session;
mod sql;
mod suspensions;
mod tagger;

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidemark_harness::{Control, Target, Topology, interrupted, is_passing_refusal};
use tokio::task::JoinSet;

use self::booker::Booker;
use self::clients::{Client, Role};
pub use self::episodes::Episode;
use self::nemesis::Nemesis;
use self::probes::{Probe, final_probes, probe_all};
use self::tagger::Tagger;
use crate::record::{Event, Id, Layout, SECOND, Time};

/// Those who change the schema pause this many times longer than the others.
const SCHEMA_PAUSES: u32 = 100;

pub struct Settings {
    pub seed: u64,
    pub seconds: u64,
    /// At each node, beside its reader, local writer and feed follower.
    pub clients: usize,
    /// At each node, on the counters.
    pub bookers: usize,
    pub pause: Duration,
    /// Whether the cluster has other work, and somebody else makes the faults.
    pub is_beside: bool,
    /// Whether writers mostly keep off the copies that come up a backedge.
    pub opens_fences: bool,
    /// Whether clients also write other sites' rows.
    pub forwards: bool,
    pub reshapes: bool,
    pub episodes: Vec<Episode>,
}

/// What all the clients of a run share.
struct Run {
    layout: Layout,
    opens_fences: bool,
    forwards: bool,
    /// One for each node.
    targets: Vec<Target>,
    /// The first node of each site that may change the schema.
    schema_changers: Vec<usize>,
    began: Instant,
    ids: AtomicU64,
    stopping: AtomicBool,
    /// Whether the last plan that settled, or one tried since, lacks the passing copies.
    may_lack_copies: AtomicBool,
    highest_position: Mutex<Option<String>>,
    /// Every table that a client has tried to create.
    tables: Mutex<Vec<String>>,
    file: Mutex<BufWriter<File>>,
}

/// Runs on a cluster that is up, and writes the record to `path`. It leaves no fault in force.
pub async fn record(control: &Control, settings: &Settings, path: &Path) -> Result<()> {
    let run = Arc::new(Run::new(control, settings, path).await?);
    if !settings.is_beside {
        run.require_no_tables().await?;
    }
    run.record(&Event::Layout(run.layout.clone()))?;
    let mut random = ChaCha8Rng::seed_from_u64(settings.seed);
    let mut nemesis = Nemesis::new(&run, control, ChaCha8Rng::from_rng(&mut random));
    // In a task of its own, so that a nemesis that blocks on a file does not pass for a machine that stands still.
    let mut watch = JoinSet::new();
    watch.spawn(note_blackouts(run.clone()));
    if !settings.is_beside {
        watch.spawn(note_disk_stalls(run.clone(), tempfile::tempfile_in(&control.dir)?.into()));
    }
    if settings.bookers > 0 || run.layout.carries {
        watch.spawn(booker::note_lanes(run.clone(), Control { dir: control.dir.clone() }));
    }
    for node in (0..run.layout.nodes.len()).filter(|_| run.layout.carries) {
        watch.spawn(suspensions::note_suspensions(run.clone(), node));
    }
    let recorded = tokio::select! {
        biased;
        stop = interrupted() => stop,
        Some(failed) = watch.join_next() => failed?,
        recorded = exercise(&run, control, &mut nemesis, settings, &mut random) => recorded,
    };
    if recorded.is_err() && !settings.is_beside {
        nemesis.undo().await;
    }
    run.file.lock().flush()?;
    recorded
}

async fn exercise(
    run: &Arc<Run>,
    control: &Control,
    nemesis: &mut Nemesis,
    settings: &Settings,
    random: &mut ChaCha8Rng,
) -> Result<()> {
    run.create_tables().await?;
    if !probe_all(run, &[Probe::Serves]).await? {
        return Ok(());
    }
    let (mut clients, schema_pause) = (JoinSet::new(), settings.pause * SCHEMA_PAUSES);
    for node in 0..run.layout.nodes.len() {
        let mut roles = vec![(Role::Mixed, settings.pause); settings.clients];
        roles.extend([Role::Reader, Role::LocalWriter, Role::FeedFollower].map(|role| (role, settings.pause * 2)));
        if run.schema_changers.contains(&node) {
            roles.push((Role::SchemaChanger, schema_pause));
        }
        for (role, pause) in roles {
            clients.spawn(Client::new(run, node, ChaCha8Rng::from_rng(random)).work(role, pause));
        }
    }
    // From a stream of their own, so that the other clients' choices do not depend on them.
    let mut random = ChaCha8Rng::seed_from_u64(!settings.seed);
    for node in 0..run.layout.nodes.len() {
        let mut tagger = || Tagger::new(run, node, ChaCha8Rng::from_rng(&mut random));
        clients.spawn(tagger().work(Tagger::write, settings.pause * 2));
        clients.spawn(tagger().work(Tagger::read, settings.pause * 2));
        if run.schema_changers.contains(&node) {
            clients.spawn(tagger().work(Tagger::alter, schema_pause * run.layout.sites.len() as u32 / 4));
        }
    }
    for node in 0..run.layout.nodes.len() {
        clients
            .spawn(Client::new(run, node, ChaCha8Rng::from_rng(&mut random)).work(Role::Canceller, settings.pause * 4));
    }
    for node in (0..run.layout.nodes.len()).flat_map(|node| vec![node; settings.bookers]) {
        clients.spawn(Booker::new(run, node, ChaCha8Rng::from_rng(&mut random)).work(settings.pause));
    }
    let faults = async {
        let recovered = if settings.is_beside {
            tokio::time::sleep(Duration::from_secs(settings.seconds)).await;
            Ok(true)
        } else {
            nemesis.play(&settings.episodes, run.now() + settings.seconds * SECOND).await
        };
        run.stopping.store(true, Ordering::Relaxed);
        recovered
    };
    let load = async {
        while let Some(ended) = clients.join_next().await {
            ended??;
        }
        Ok(())
    };
    let changes = async {
        match settings.reshapes {
            true => reshaper::reshape(run, control, ChaCha8Rng::seed_from_u64(settings.seed.rotate_left(32))).await,
            false => Ok(()),
        }
    };
    let (recovered, (), ()) = tokio::try_join!(faults, load, changes)?;
    // The writes of the first probe come after all others, so the second can ask for a view that has everything.
    if recovered && probe_all(run, &[Probe::Serves]).await? && probe_all(run, &final_probes()).await? {
        run.record(&Event::Complete)?;
    }
    Ok(())
}

/// Never ends, unless the record cannot be written.
async fn note_blackouts(run: Arc<Run>) -> Result<()> {
    let mut awake = run.now();
    loop {
        tokio::time::sleep(Duration::from_millis(50)).await;
        let asleep = std::mem::replace(&mut awake, run.now())..awake;
        if asleep.end - asleep.start > SECOND {
            run.record(&Event::Blackout(asleep))?;
        }
    }
}

/// Times a sync of its own on the nodes' disk. A stall excuses nothing, but tells where to look. Never ends either.
async fn note_disk_stalls(run: Arc<Run>, file: tokio::fs::File) -> Result<()> {
    for length in [1, 0].into_iter().cycle() {
        let start = run.now();
        file.set_len(length).await?;
        file.sync_all().await?;
        if run.now() - start > SECOND / 2 {
            run.record(&Event::DiskStall(start..run.now()))?;
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    Ok(())
}

impl Run {
    async fn new(control: &Control, settings: &Settings, path: &Path) -> Result<Self> {
        let cluster_file = control.cluster_file();
        let text = std::fs::read_to_string(&cluster_file)
            .with_context(|| format!("cannot read {}", cluster_file.display()))?;
        let (topology, endpoints) = (Topology::parse(&text)?, control.endpoints()?);
        let (mut targets, mut schema_changers) = (Vec::new(), Vec::new());
        for site in &topology.sites {
            schema_changers.extend(topology.admin_sites.contains(site).then_some(targets.len()));
            let Target { addresses, login } = endpoints.nodes(site)?;
            targets
                .extend(addresses.into_iter().map(|address| Target { addresses: vec![address], login: login.clone() }));
        }
        let file = File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
        Ok(Self {
            layout: layout::layout(settings, &topology, &endpoints, &control.plan().await?)?,
            opens_fences: settings.opens_fences,
            forwards: settings.forwards,
            targets,
            schema_changers,
            began: Instant::now(),
            ids: AtomicU64::new(1),
            stopping: AtomicBool::new(false),
            may_lack_copies: AtomicBool::new(false),
            highest_position: Mutex::default(),
            tables: Mutex::default(),
            file: Mutex::new(BufWriter::new(file)),
        })
    }

    /// The faults wipe disks, which must not happen to a cluster that somebody uses.
    async fn require_no_tables(&self) -> Result<()> {
        let query = "SELECT count(*) FROM pg_tables WHERE schemaname NOT IN ('pg_catalog', 'information_schema')";
        let answer = self.targets[self.schema_changers[0]].connect_to(0).await?.query(query).await?;
        anyhow::ensure!(
            answer.outcomes.first().and_then(|outcome| outcome.value()) == Some("0"),
            "this cluster has tables, and verify would wipe its disks; use an empty one, or --beside"
        );
        Ok(())
    }

    async fn create_tables(&self) -> Result<()> {
        let tables: BTreeSet<_> = self.layout.fragments.iter().map(|fragment| fragment.table.as_str()).collect();
        let counters = booker::create_tables().into_iter().filter(|_| !self.layout.counters.is_empty());
        let statements: Vec<_> =
            tables.into_iter().map(sql::create_table).chain([tagger::create_table()]).chain(counters).collect();
        let (mut connection, deadline) =
            (self.targets[self.schema_changers[0]].connect_to(0).await?, Instant::now() + Duration::from_secs(30));
        loop {
            match connection.query(&statements.join("; ")).await {
                Err(failure) if is_passing_refusal(failure.code()) && Instant::now() < deadline => {
                    tokio::time::sleep(Duration::from_millis(200)).await;
                }
                created => {
                    return created.map(drop).context("cannot create the tables; use a cluster that has none yet");
                }
            }
        }
    }

    fn record(&self, event: &Event) -> Result<()> {
        let line = serde_json::to_string(event)?;
        writeln!(self.file.lock(), "{line}").context("cannot write the record")
    }

    fn now(&self) -> Time {
        self.began.elapsed().as_micros() as Time
    }

    fn next_id(&self) -> Id {
        self.ids.fetch_add(1, Ordering::Relaxed)
    }

    /// Ends early if the run is stopping.
    async fn pause(&self, duration: Duration) {
        let end = Instant::now() + duration;
        while Instant::now() < end && !self.is_stopping() {
            tokio::time::sleep_until(end.min(Instant::now() + Duration::from_secs(1)).into()).await;
        }
    }

    fn is_stopping(&self) -> bool {
        self.stopping.load(Ordering::Relaxed)
    }

    fn saw_position(&self, position: &str) {
        let mut highest = self.highest_position.lock();
        if highest.as_deref() < Some(position) {
            *highest = Some(position.to_owned());
        }
    }

    fn highest_position(&self) -> Option<String> {
        self.highest_position.lock().clone()
    }

    fn new_table(&self) -> String {
        let table = format!("verify_ddl_{}", self.next_id());
        self.tables.lock().push(table.clone());
        table
    }

    fn tables(&self) -> Vec<String> {
        self.tables.lock().clone()
    }
}
