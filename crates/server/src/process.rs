//! The process itself: its log, its limits, its threads and the ways in which it ends.

use std::io::IsTerminal;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use rustix::fs::Mode;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tidemark_front::Layer;
use tracing::{error, warn};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::filter_fn;
use tracing_subscriber::prelude::*;

use crate::{LogFormat, one_core};

/// SQL is compiled and run by recursion, on several of our threads. Only the pages that are touched cost memory.
pub const STACK_BYTES: usize = 16 << 20;

/// The name of the threads that serve clients.
pub const CLIENT_THREAD: &str = "client";

const URGENT_NICENESS: i32 = -15;
const BACKGROUND_NICENESS: i32 = 10;

const PREDECESSOR_PAUSE: Duration = Duration::from_millis(50);
const PREDECESSOR_TRIES: u32 = 40;

pub fn prepare(format: LogFormat) {
    start_logging(format);

    // With one thread gone, the rest could go on answering from a state that nobody maintains. A client's
    // statement or connection maintains none, and no client may be able to stop the node.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        match tidemark_front::current_layer() {
            Some(Layer::Sql) => {}
            None if std::thread::current().name() == Some(CLIENT_THREAD) => {}
            Some(Layer::Storage) | None => exit(101),
        }
    }));

    // The data folder holds every row, and what is kept of passwords. RocksDB makes its own files, so only this reaches all.
    rustix::process::umask(Mode::RWXG | Mode::RWXO);

    let files = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }) {
        warn!(%error, "cannot raise the limit on open files");
    }
}

fn start_logging(format: LogFormat) {
    let levels = EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new("info"));
    // Only our own lines, whose rate and length we bound. Libraries quote what any caller sends them, as often as it likes.
    let own_lines = filter_fn(|line| line.target().starts_with("tidemark"));
    // A log that cannot be written, as on a full disk, must not stop the node.
    let logger = tracing_subscriber::fmt::layer().log_internal_errors(false);
    let logger = logger.with_writer(std::io::stderr).with_ansi(std::io::stderr().is_terminal());
    let all = tracing_subscriber::registry().with(levels).with(own_lines).with(crate::recent_log::layer());
    // If whoever called us has set up logging, theirs stays.
    let _ = match format {
        LogFormat::Text => all.with(logger).try_init(),
        LogFormat::Json => all.with(logger.json()).try_init(),
    };
}

pub fn open_files_max() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

/// Tries again for two seconds while something is in use. A node that has logged "stopped", and even shows as a zombie,
/// keeps its ports and its folder until its last thread has gone, and a script may have started this one by then.
pub fn after_predecessor<T, E>(mut take: impl FnMut() -> Result<T, E>, is_in_use: impl Fn(&E) -> bool) -> Result<T, E> {
    for _ in 0..PREDECESSOR_TRIES {
        match take() {
            Err(error) if is_in_use(&error) => std::thread::sleep(PREDECESSOR_PAUSE),
            taken => return taken,
        }
    }
    take()
}

/// Starts a thread that nobody joins.
pub fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> std::io::Result<()> {
    let work = || {
        one_core::use_every_core();
        work();
    };
    std::thread::Builder::new().name(name.into()).stack_size(STACK_BYTES).spawn(work).map(drop)
}

/// As [`spawn`], for a thread that other nodes wait on. If the system allows, it goes ahead of other work on a busy
/// machine, so that a crowd of clients cannot make the node look dead.
pub fn spawn_urgent(name: &str, work: impl FnOnce() + Send + 'static) -> std::io::Result<()> {
    spawn(name, || {
        // On Linux this is the calling thread's alone. Without the right to, it simply stays as it is.
        let _ = rustix::process::setpriority_process(None, URGENT_NICENESS);
        work();
    })
}

/// As [`spawn`], for a thread that no client waits on. Linux derives its priority at the disk from its niceness too.
pub fn spawn_background(name: &str, work: impl FnOnce() + Send + 'static) -> std::io::Result<()> {
    spawn(name, || {
        let _ = rustix::process::setpriority_process(None, BACKGROUND_NICENESS);
        work();
    })
}

/// Ends the process without running exit handlers: the storage engine's would race with its own threads.
pub fn exit(code: i32) -> ! {
    if cfg!(counting) {
        // The first half of a profile-guided build writes its counts in such a handler.
        std::process::exit(code)
    }
    signal_hook::low_level::exit(code)
}

/// Runs the same command afresh. The process id stays, so a supervisor sees no exit.
pub fn restart() -> ! {
    // The path is preferred because it keeps the process's name. The link works even if the file has been removed.
    let program = std::env::current_exe().ok().filter(|path| path.exists());
    let mut command = Command::new(program.unwrap_or_else(|| PathBuf::from("/proc/self/exe")));
    let mut arguments = std::env::args_os();
    one_core::use_every_core();
    let error = command.arg0(arguments.next().unwrap_or_default()).args(arguments).exec();
    error!(%error, "cannot restart; start this node again");
    exit(1)
}
