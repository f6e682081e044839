//! The command line of `tidemark node`.

use std::num::NonZeroUsize;
use std::path::PathBuf;

// A flag given twice takes its last value, so that one may follow those in a node's `start` script.
#[derive(Clone, Debug, clap::Args)]
#[command(args_override_self = true)]
pub struct NodeArguments {
    /// The cluster file. It must list every node's addresses
    #[arg(value_name = "CLUSTER")]
    pub cluster: PathBuf,

    /// Which node of the cluster this is, such as SGSIN-1
    #[arg(long, value_name = "NODE")]
    pub name: String,

    /// The folder that holds all of this node's state. It is made if it is missing
    #[arg(long, value_name = "DIR")]
    pub data_dir: PathBuf,

    /// The secrets.toml in this node's folder, from `tidemark deploy`
    #[arg(long, value_name = "FILE", env = "TIDEMARK_SECRETS")]
    pub secrets: PathBuf,

    /// Where to listen, if not at this node's address in the cluster file, as in a container or behind NAT. With only an IP
    /// address, the ports are the file's. A port is the clients', and the other two are 1000 and 2000 above it
    #[arg(long, value_name = "IP[:PORT]", env = "TIDEMARK_LISTEN")]
    pub listen: Option<crate::listeners::Listen>,

    /// The folder with this node's certificate, from `tidemark deploy`. All three ports then take only TLS
    #[arg(long, value_name = "DIR")]
    pub tls: Option<PathBuf>,

    /// The node's memory budget, for its store, its clients and its queues. A small budget limits connections
    #[arg(long, value_name = "MIB", default_value_t = 1024, value_parser = clap::value_parser!(u64).range(16..1 << 30))]
    pub memory_mib: u64,

    /// Refuse writes once the disk has less than this free
    #[arg(long, value_name = "MIB", default_value_t = 256, value_parser = clap::value_parser!(u64).range(..1 << 40))]
    pub disk_reserve_mib: u64,

    /// How much of the log is kept for a node of this site that is behind. One further behind copies the whole store
    #[arg(long, value_name = "MIB", default_value_t = 512, value_parser = clap::value_parser!(u64).range(1..1 << 30))]
    pub log_kept_mib: u64,

    /// How much of this site's updates is kept for a site that is behind. One further behind is reseeded
    #[arg(long, value_name = "MIB", default_value_t = 1024, value_parser = clap::value_parser!(u64).range(1..1 << 30))]
    pub stream_kept_mib: u64,

    /// How fast the node reads its own files back from the disk, to find damage. 0 turns that off
    #[arg(long, value_name = "KIB", default_value_t = 2048, env = "TIDEMARK_SCRUB_KIB_PER_SECOND",
          value_parser = clap::value_parser!(u64).range(..1 << 40))]
    pub scrub_kib_per_second: u64,

    /// How fast the node, while it leads, has its site's rows compared with their other copies. 0 leaves that to
    /// `tidemark check`
    #[arg(long, value_name = "ROWS", default_value_t = 5000, env = "TIDEMARK_COMPARE_ROWS_PER_SECOND")]
    pub compare_rows_per_second: u64,

    /// The pause between two passes of scrubbing, and between two of comparing. The first begins after a tenth of it
    #[arg(long, value_name = "SECONDS", default_value_t = 600, env = "TIDEMARK_CHECK_INTERVAL_SECONDS")]
    pub check_interval_seconds: u32,

    /// Whatever holds the node up for this long is a stall, and its last seconds are then saved in DIR/stalls
    #[arg(long, value_name = "MS", default_value_t = 100, env = "TIDEMARK_STALL_MS",
          value_parser = clap::value_parser!(u64).range(1..))]
    pub stall_ms: u64,

    /// The threads that serve clients [default: the cores, shared among the nodes on this host, and at most 8]
    #[arg(long, value_name = "N")]
    pub client_threads: Option<NonZeroUsize>,

    /// Leave it to Linux where the threads run. Otherwise sites that share a large machine each keep to some of its cores
    #[arg(long, env = "TIDEMARK_NO_CORE_AFFINITY")]
    pub no_core_affinity: bool,

    /// The threads that run long transactions. With fewer than four, one role's endless statements can keep the others waiting
    #[arg(long, value_name = "N", default_value = "4")]
    pub background_threads: NonZeroUsize,

    /// For tests: delay messages as the cluster file's round trips say, start with the faults in FILE (if it exists),
    /// and accept others from `tidemark fault`
    #[arg(long, value_name = "FILE")]
    pub inject_faults: Option<PathBuf>,

    /// A node of this site that is gone for good, so that a restart of the site need not wait for it. Writes that
    /// only it and the other lost nodes had saved are lost. It has no effect once that node has been heard again
    #[arg(long = "lost-member", value_name = "NODE")]
    pub lost_members: Vec<String>,

    /// Lets a site that waits for an operator go on without the acknowledged writes that its sound disks lack. Give
    /// the number from the node's log. It has no effect once the site has held another election
    #[arg(long, value_name = "TERM")]
    pub accept_loss: Option<u64>,

    /// Listen or call beyond loopback without --tls, although anyone on the network can then read and alter all traffic
    #[arg(long)]
    pub allow_unencrypted_network: bool,

    /// The form of the log, which goes to stderr. RUST_LOG sets its level
    #[arg(long, value_enum, default_value_t = LogFormat::Text)]
    pub log_format: LogFormat,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}
