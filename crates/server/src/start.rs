//! Starts a node: checks all that can be checked, opens the disk, and then puts the threads to work.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use tidemark_core::{Input, Node, Part, Setup, Term, Tuning};
use tidemark_front::{Connections, FrontConfig, SqlExecutor, audited_executor};
use tokio::runtime::{Builder, Handle};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tracing::{error, info};

use crate::admin::{Admin, Monitor};
use crate::backend::NodeBackend;
use crate::background::BackgroundPool;
use crate::backup::Backup;
use crate::config::{Config, check_peers_are_local};
use crate::disk::{Disk, Writers};
use crate::driver::{Driver, Services};
use crate::helm::Helm;
use crate::hot_rows::HotRows;
use crate::lifetime::Lifetime;
use crate::listeners::Listeners;
use crate::mailbox::Mailbox;
use crate::peer::{Injector, Network, Switchboard};
use crate::poller::Poller;
use crate::recorder::Recorder;
use crate::release::Release;
use crate::scrub::Scrubber;
use crate::secrets::random_bytes;
use crate::{DiskStatus, NodeArguments, clock, process};

/// For handshakes, admin requests, the log and snapshots.
const SPARE_FILES: usize = 384;
const CLIENTS_MIN: usize = 32;

/// Runs one node, and ends the process when the node stops. It returns only to say why the node cannot start.
///
/// It makes its own threads and sets up logging: call it outside any runtime.
pub fn run(arguments: NodeArguments, release: Release<'static>) -> anyhow::Result<()> {
    process::prepare(arguments.log_format);
    let control = Builder::new_current_thread()
        .thread_name("snapshot")
        .on_thread_start(process::become_ordinary)
        .enable_all()
        .build()?;
    // Until somebody listens for them, each of these signals ends the process. Opening the disk can take long.
    let hangups = control.block_on(async { signal(SignalKind::hangup()) })?;
    let resumptions = control.block_on(async { signal(SignalKind::user_defined2()) })?;
    info!(version = release.version, commit = release.commit, "starting");
    let config = Arc::new(Config::read(&arguments)?);
    let (poller, waker) = Poller::new().context("cannot use epoll_pwait2; a node needs Linux 5.11 or later")?;
    let mailbox = Arc::new(Mailbox::new(waker));
    let injector = Arc::new(Injector::new(config.clone(), mailbox.clone(), arguments.inject_faults.clone())?);
    let may_leave_loopback = config.tls.is_some() || arguments.allow_unencrypted_network;
    let listeners = Listeners::bind(config.own_addresses(), may_leave_loopback)?;
    if !may_leave_loopback {
        check_peers_are_local(&config.plan)?;
    }

    let client_threads = arguments.client_threads.map_or_else(|| config.client_threads_default(), usize::from);
    let clients = crate::client_threads::start(client_threads)?;
    if !arguments.no_core_affinity {
        crate::core_share::start(&config.neighbourhood())?;
    }

    crate::backup::check_restored(&config, &arguments.data_dir)?;
    let disk = Disk::open(&arguments.data_dir, &config, mailbox.clone())?;
    config.directory.raise_format(disk.folder().format());
    let parts = Parts { arguments, release, config, mailbox, injector, disk };
    match control.block_on(async { parts.start(poller, listeners, &clients)?.run(hangups, resumptions).await }) {
        Ok(()) => {
            info!("stopped");
            process::exit(0)
        }
        Err(error) => {
            error!("{error:#}");
            process::exit(1)
        }
    }
}

struct Parts {
    arguments: NodeArguments,
    release: Release<'static>,
    config: Arc<Config>,
    mailbox: Arc<Mailbox>,
    injector: Arc<Injector>,
    disk: Arc<Disk>,
}

impl Parts {
    /// Must be called on the main thread's runtime.
    fn start(self, poller: Poller, listeners: Listeners, threads: &[Handle]) -> anyhow::Result<Lifetime> {
        let executor = Arc::new(executor(&self.config));
        let mut node = self.start_node(executor.clone());
        crate::file_edits::check_and_note(&self.config.plan, &self.arguments.cluster, &node, &self.arguments.data_dir)?;
        self.report_set_aside(&mut node);
        let Self { arguments, release, config, mailbox, injector, disk } = self;
        let (publisher, views) = watch::channel(None);
        let (stopping, mut told_to_stop) = watch::channel(false);
        let front_config = FrontConfig { threads: threads.to_vec(), ..front_config(&config)? };
        let switchboard = Switchboard::new(
            config.clone(),
            Handle::current(),
            mailbox.clone(),
            disk.clone(),
            injector.clone(),
            front_config.connections.clone(),
        );
        tokio::spawn(switchboard.clone().listen(listeners.peer.listen()?));

        let (disk_status, disk_watch) = watch::channel(DiskStatus::default());
        disk.clone().watch_folder()?;

        let hot_rows = Arc::new(HotRows::new(config.directory.clone(), config.node.site));
        let (recorder, stall_min) = (Arc::<Recorder>::default(), Duration::from_millis(arguments.stall_ms));
        recorder.start(threads[0].clone(), stall_min, arguments.data_dir.join(tidemark_store::STALLS))?;
        let helm = Helm::new(mailbox.clone(), &poller)?;
        let services = Services {
            mailbox: mailbox.clone(),
            directory: config.directory.clone(),
            injector: injector.clone(),
            network: Network::new(config.clone(), poller, injector.links())?,
            switchboard: switchboard.clone(),
            disk: disk.clone(),
            disk_status,
            writers: Writers::start(&disk, &helm, publisher, hot_rows.clone(), recorder.clone())?,
            recorder: recorder.clone(),
            background: BackgroundPool::start(arguments.background_threads.get(), &mailbox)?,
        };
        let waiting_reads = services.writers.waiting_reads();
        let backup =
            Backup::start(config.clone(), mailbox.clone(), views.clone(), disk.folder().log(), &arguments.data_dir)?;
        helm.start(Driver::new(node, services))?;

        let admin = Admin {
            config: config.clone(),
            may_leave_loopback: config.tls.is_some() || arguments.allow_unencrypted_network,
            tls: config.tls.clone(),
            mailbox: mailbox.clone(),
            injector: injector.clone(),
            views: views.clone(),
            disk: disk_watch,
            backup,
            scrubber: Scrubber::start(disk.clone(), arguments.scrub_kib_per_second << 10, check_interval(&arguments))?,
            clients: front_config.connections.clone(),
            stopping: stopping.subscribe(),
            release,
            started: Instant::now(),
            recorder,
            memory_budget_bytes: arguments.memory_mib << 20,
            wrong_token_warning: Default::default(),
            monitor: Monitor::new(config.directory.clone(), config.node, front_config.tally.clone(), hot_rows),
        };
        // Before the admin port, since whoever hears there that the node serves may connect as a client at once.
        let listener = {
            let _runtime = threads[0].enter();
            listeners.client.listen()?
        };
        tokio::spawn(admin.serve(listeners.admin.listen()?));

        let backend = Arc::new(NodeBackend::new(helm, views, waiting_reads, switchboard));
        let front = threads[0].spawn(async move {
            let shutdown = async move { drop(told_to_stop.changed().await) };
            tidemark_front::serve(listener, backend, executor, front_config, shutdown).await
        });

        let addresses = config.own_addresses();
        info!(node = arguments.name, clients = %addresses.client, admin = %addresses.admin, "started");
        Ok(Lifetime {
            mailbox,
            disk,
            injector,
            secrets: config.secrets.clone(),
            tls: config.tls.clone(),
            is_replicated: config.is_replicated(),
            stopping,
            front,
        })
    }

    fn report_set_aside(&self, node: &mut Node) {
        for lost in self.disk.expect(self.disk.folder().lost_logs()) {
            self.disk.expect(node.handle(clock::now(), Input::DataSetAside(lost)));
        }
        if !self.disk.expect(self.disk.folder().set_aside_folders(Part::Store)).is_empty() {
            self.disk.expect(node.handle(clock::now(), Input::StoreSetAside));
        }
    }

    fn start_node(&self, executor: Arc<SqlExecutor>) -> Node {
        let folder = self.disk.folder();
        self.disk.expect(Node::start(Setup {
            plan: self.config.plan.clone(),
            node: self.config.node,
            formats: tidemark_base::Formats::KNOWN,
            tuning: tuning(&self.arguments, &self.config),
            seed: u64::from_ne_bytes(random_bytes()),
            notary: self.config.tls.clone().map(|certificates| certificates as _),
            lost_members: self.config.lost_members.review(),
            accepted_loss: self.arguments.accept_loss.map(Term),
            executor,
            store: self.disk.watch(folder.store()),
            log: folder.log(),
            // In this order, being held up in between cannot put the node's time ahead of everyone's.
            wall: clock::wall(),
            now: clock::now(),
        }))
    }
}

fn tuning(arguments: &NodeArguments, config: &Config) -> Tuning {
    let mut tuning = Tuning::default();
    config.memory.limit_core(&mut tuning);
    tuning.upkeep.compare_rows_per_second = arguments.compare_rows_per_second;
    tuning.upkeep.compare_interval = check_interval(arguments);
    let sizes = &mut tuning.sizes;
    sizes.log_bytes_max = arguments.log_kept_mib << 20;
    // The log is trimmed only after a flush.
    sizes.flush_bytes = sizes.flush_bytes.min(sizes.log_bytes_max / 8);
    sizes.reserve_bytes = arguments.disk_reserve_mib << 20;
    sizes.stream_bytes_max = arguments.stream_kept_mib << 20;
    tuning
}

fn check_interval(arguments: &NodeArguments) -> Duration {
    Duration::from_secs(arguments.check_interval_seconds.into())
}

/// Clients may not take the file descriptors that the store and the peers need: a store that cannot open a file
/// stops the node.
fn executor(config: &Config) -> SqlExecutor {
    let tls = config.tls.as_ref().map(|tls| tls.for_clients());
    let needs_certificates = move || tls.as_ref().is_some_and(|it| it.borrow().check_of_administrators.is_some());
    audited_executor(&config.secrets.current().client_user).with_certificate_policy(Box::new(needs_certificates))
}

fn front_config(config: &Config) -> anyhow::Result<FrontConfig> {
    let for_store = tidemark_store::open_files_max(config.memory.store_bytes());
    let (all, for_peers) = (process::open_files_max(), 2 * config.plan.addresses.len());
    let for_clients = all.saturating_sub(for_store + for_peers + SPARE_FILES);
    anyhow::ensure!(
        for_clients >= CLIENTS_MIN,
        "this process may open only {all} files, which leaves none for clients. Raise that to {} or more, with `ulimit -n` or LimitNOFILE",
        (for_peers + SPARE_FILES + CLIENTS_MIN) * 4 / 3 + 1
    );
    let mut front = FrontConfig::with_secrets(&config.secrets.current().client_user, config.secrets.for_logins());
    front.connections = Connections::of_member(config.node.member);
    front.tls = config.tls.as_ref().map(|tls| tls.for_clients());
    config.memory.limit_clients(&mut front.limits, front.tls.is_some());
    front.limits.connections_max = front.limits.connections_max.min(for_clients);
    Ok(front)
}
