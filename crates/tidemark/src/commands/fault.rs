//! `tidemark fault`. It returns once the fault is in force, and asking twice does no harm.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use rustix::process::Signal;
use tidemark_server::Faults;

use crate::local::{
    Child, Condition, Folder, FolderArgument, Process, Processes, change_faults, check_free, wait_until_gone,
    write_endpoints,
};
use crate::output::say;
use crate::survey::{Member, Roster};

/// How long a signal may take to work. A process that is in the middle of a sync finishes that first.
const SIGNAL_PATIENCE: Duration = Duration::from_secs(60);
/// How long to watch a new node for an early failure, if it does not answer sooner.
const START_PATIENCE: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    folder: FolderArgument,

    #[command(subcommand)]
    fault: Fault,
}

#[derive(clap::Subcommand)]
enum Fault {
    /// Kill nodes with SIGKILL
    Kill(Target),
    /// Start stopped nodes again. Does not wait for a quorum
    Start(Target),
    /// Freeze nodes with SIGSTOP
    Pause(Target),
    /// Let paused nodes go on
    Resume(Target),
    /// Empty the data folders of stopped nodes
    Wipe(Target),
    /// Silently drop all that crosses between sides, in place of any earlier partition. Clients still reach their nodes
    Partition {
        /// A comma-separated list of nodes and sites, or `rest`. A node on no side reaches all
        #[arg(value_name = "SIDE", num_args = 2.., required = true)]
        sides: Vec<String>,
        /// Drop only what a side sends to later sides
        #[arg(long)]
        one_way: bool,
        /// Also drop what the sides send each other through a site that is on no side
        #[arg(long)]
        no_detours: bool,
    },
    /// Cut the link between two sites, beside any that are cut already. They look for a detour through other sites
    Cut {
        site: String,
        #[arg(value_name = "SITE")]
        other: String,
        /// Drop only what the first sends to the second
        #[arg(long)]
        one_way: bool,
    },
    /// End the partition and all cuts. `slow`, `thin`, `handshake` and `jitter` stay
    Heal,
    /// Add a delay to everything that a site sends; 0 ends it
    Slow {
        site: String,
        #[arg(value_parser = clap::value_parser!(u64).range(..=3_600_000))]
        ms: u64,
    },
    /// Limit what each node sends to a site, or from it to others, to KBIT kilobits a second. The rest queues; 0 ends it
    Thin { site: String, kbit: u64 },
    /// Make each new connection between a site and another take MS longer; 0 ends it
    Handshake {
        site: String,
        #[arg(value_parser = clap::value_parser!(u64).range(..=3_600_000))]
        ms: u64,
    },
    /// Add a random delay of up to MS to each message between sites; 0 ends it
    Jitter {
        #[arg(value_parser = clap::value_parser!(u32).range(..=60_000))]
        ms: u32,
    },
}

#[derive(clap::Args)]
struct Target {
    /// A node such as SGSIN-1, or a site for all its nodes
    #[arg(value_name = "TARGET", required = true, value_delimiter = ',')]
    names: Vec<String>,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let folder = &arguments.folder.open()?;
    let roster = &folder.roster()?;
    if let Fault::Kill(_) | Fault::Start(_) | Fault::Pause(_) | Fault::Resume(_) | Fault::Wipe(_) = arguments.fault {
        folder.check_local()?;
    }
    match arguments.fault {
        Fault::Kill(target) => kill(folder, roster, &target.members(roster)?)?,
        Fault::Start(target) => start(folder, roster, &target.members(roster)?).await?,
        Fault::Pause(target) => pause(folder, &target.members(roster)?)?,
        Fault::Resume(target) => resume(folder, &target.members(roster)?)?,
        Fault::Wipe(target) => wipe(folder, &target.members(roster)?)?,
        Fault::Partition { sides: given, one_way, no_detours } => {
            let sides = sides(roster, &given)?;
            let change = |faults: &mut Faults| {
                faults.cuts.clear();
                faults.cut(&sides, one_way, no_detours);
            };
            change_faults(folder, roster, change).await?;
            say_cut(&given, one_way);
        }
        Fault::Cut { site, other, one_way } => {
            ensure!(site != other, "a link has two ends; name another site than {site} as the second");
            let given = [site, other];
            let sides = sides(roster, &given)?;
            change_faults(folder, roster, |faults| faults.cut(&sides, one_way, false)).await?;
            say_cut(&given, one_way);
        }
        Fault::Heal => {
            change_faults(folder, roster, |faults| faults.cuts.clear()).await?;
            say!("Healed.");
        }
        Fault::Slow { site, ms } => {
            set_for_site(folder, roster, (&site, ms), |faults| &mut faults.slow_ms).await?;
            say!("{site} sends with {ms} ms of extra delay.");
        }
        Fault::Thin { site, kbit } => {
            set_for_site(folder, roster, (&site, kbit), |faults| &mut faults.thin_kbit).await?;
            match kbit {
                0 => say!("{site}'s line has no limit."),
                _ => say!("{site}'s line carries {kbit} kbit/s."),
            }
        }
        Fault::Handshake { site, ms } => {
            set_for_site(folder, roster, (&site, ms), |faults| &mut faults.handshake_ms).await?;
            say!("New connections to and from {site} take {ms} ms longer.");
        }
        Fault::Jitter { ms } => {
            change_faults(folder, roster, |faults| faults.jitter_ms = ms.into()).await?;
            say!("Links have up to {ms} ms of jitter.");
        }
    }
    Ok(())
}

/// Zero ends the fault.
async fn set_for_site(
    folder: &Folder,
    roster: &Roster,
    (site, amount): (&str, u64),
    amounts: fn(&mut Faults) -> &mut BTreeMap<String, u64>,
) -> anyhow::Result<()> {
    ensure!(roster.named(site)?[0].site == site, "`{site}` is a node; only a whole site can be slowed");
    let change = |faults: &mut Faults| {
        amounts(faults).insert(site.into(), amount);
        amounts(faults).retain(|_, amount| *amount > 0);
    };
    change_faults(folder, roster, change).await
}

fn say_cut(sides: &[String], one_way: bool) {
    say!("Cut: {}", sides.join(if one_way { " -/-> " } else { " <-/-> " }));
}

impl Target {
    fn members<'a>(&self, roster: &'a Roster) -> anyhow::Result<Vec<&'a Member>> {
        self.names.iter().try_for_each(|name| roster.named(name).map(drop))?;
        let is_named = |member: &&Member| self.names.contains(&member.name) || self.names.contains(&member.site);
        Ok(roster.members.iter().filter(is_named).collect())
    }
}

fn kill(folder: &Folder, roster: &Roster, members: &[&Member]) -> anyhow::Result<()> {
    let lock = folder.lock()?;
    let killed = signal(folder, members, Signal::KILL, "killed")?;
    ensure!(wait_until_gone(&killed, SIGNAL_PATIENCE), "a node outlives SIGKILL; see whether a disk hangs");
    write_endpoints(folder, &lock, roster)
}

fn pause(folder: &Folder, members: &[&Member]) -> anyhow::Result<()> {
    let _lock = folder.lock()?;
    for process in signal(folder, members, Signal::STOP, "paused")? {
        ensure!(process.wait_until_paused(SIGNAL_PATIENCE), "a node does not stop; see whether a disk hangs");
    }
    Ok(())
}

fn resume(folder: &Folder, members: &[&Member]) -> anyhow::Result<()> {
    let _lock = folder.lock()?;
    signal(folder, members, Signal::CONT, "resumed").map(drop)
}

/// Signals all before it prints or waits, so that a site's nodes fail together.
fn signal(folder: &Folder, members: &[&Member], signal: Signal, done: &str) -> anyhow::Result<Vec<Process>> {
    let processes = Processes::find(folder);
    let found: Vec<_> = members.iter().filter_map(|member| processes.of(member)).collect();
    found.iter().try_for_each(|process| process.signal(signal))?;
    for member in members {
        say!("{}: {}", member.name, processes.of(member).map_or("not running", |_| done));
    }
    Ok(found)
}

async fn start(folder: &Folder, roster: &Roster, members: &[&Member]) -> anyhow::Result<()> {
    let lock = folder.lock()?;
    let state = folder.state()?;
    let memory_mib = state.run.and(state.memory_mib);
    let memory_mib = memory_mib.with_context(|| format!("the cluster is down; run `{}`", folder.command("up")))?;
    let processes = Processes::find(folder);
    let (stopped, running): (Vec<&Member>, Vec<_>) = members.iter().partition(|member| processes.of(member).is_none());
    running.iter().for_each(|member| say!("{}: already running", member.name));
    stopped.iter().copied().try_for_each(check_free)?;
    let children: anyhow::Result<Vec<_>> =
        stopped.iter().map(|member| Child::node(folder, &lock, &member.name, memory_mib)).collect();
    write_endpoints(folder, &lock, roster)?;
    drop(lock);

    let start = Instant::now();
    for (member, mut child) in stopped.into_iter().zip(children?) {
        let is_starting = |child: &Child| child.process.condition() == Condition::Running;
        while is_starting(&child) && member.admin.faults().await.is_err() && start.elapsed() < START_PATIENCE {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        // A node that another command has killed or stopped meanwhile did not fail.
        if let Some(status) = child.exit_status().filter(|status| !status.success() && !is_from_outside(*status)) {
            write_endpoints(folder, &folder.lock()?, roster)?;
            return Err(child.failure(status));
        }
        say!("{}: started", member.name);
    }
    Ok(())
}

fn is_from_outside(status: std::process::ExitStatus) -> bool {
    let ended_by = std::os::unix::process::ExitStatusExt::signal(&status);
    [Signal::KILL, Signal::TERM].iter().any(|signal| ended_by == Some(signal.as_raw()))
}

fn wipe(folder: &Folder, members: &[&Member]) -> anyhow::Result<()> {
    let _lock = folder.lock()?;
    let processes = Processes::find(folder);
    if let Some(Member { name, .. }) = members.iter().find(|member| processes.of(member).is_some()) {
        bail!("{name} is running; stop it first with `{}`", folder.command(&format!("fault kill {name}")));
    }
    for member in members {
        let data_dir = folder.nodes().join(&member.name);
        // The folder itself stays, as it may be a link to another disk or a mount point.
        let empty = || -> std::io::Result<()> {
            std::fs::create_dir_all(&data_dir)?;
            std::fs::read_dir(&data_dir)?.try_for_each(|entry| match entry? {
                entry if entry.file_type()?.is_dir() => std::fs::remove_dir_all(entry.path()),
                entry => std::fs::remove_file(entry.path()),
            })
        };
        empty().with_context(|| format!("cannot empty {}", data_dir.display()))?;
        say!("{}: wiped", member.name);
    }
    Ok(())
}

/// The names on each side. `rest` becomes whole sites where it can, to keep the faults small.
fn sides(roster: &Roster, given: &[String]) -> anyhow::Result<Vec<BTreeSet<String>>> {
    let mut sides: Vec<BTreeSet<String>> = given.iter().map(|side| side.split(',').map(Into::into).collect()).collect();
    let mut placed = BTreeSet::new();
    for side in &sides {
        let named: anyhow::Result<Vec<_>> =
            side.iter().filter(|name| *name != "rest").map(|name| roster.named(name)).collect();
        for name in named?.into_iter().flatten().map(|member| &member.name).collect::<BTreeSet<_>>() {
            ensure!(placed.insert(name), "{name} is on two sides; name it, or its site, on one only");
        }
    }
    let mut with_rest = sides.iter_mut().filter(|side| side.contains("rest"));
    if let Some(side) = with_rest.next() {
        ensure!(with_rest.next().is_none(), "only one side can be `rest`");
        side.remove("rest");
        for member in roster.members.iter().filter(|member| !placed.contains(&member.name)) {
            let is_whole = roster.members_of(&member.site).all(|other| !placed.contains(&other.name));
            side.insert(if is_whole { &member.site } else { &member.name }.clone());
        }
        ensure!(!side.is_empty(), "the other sides leave no node for `rest`");
    }
    Ok(sides)
}
