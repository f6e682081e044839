//! The driver of one node: the other side of the contract in the core's `driver.rs`, with every liberty that it allows.
//!
//! Its writes are in `writers.rs`, and its snapshots in `transfers.rs`.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{NodeId, Tick};
use tidemark_core::{
    BackgroundJob, DigestJob, DiskError, Input, LogIndex, Node, Output, Part, Remedy, Retention, View,
};

use crate::check::{Violation, ensure};
use crate::clock::Clock;
use crate::coverage::Path;
use crate::disk::Disk;
use crate::fault::{Fault, Return};
use crate::history::{BackgroundRun, ORDINARY_BYTES_MAX, ORDINARY_UNITS_MAX};
use crate::program::{REFUSED_MEMORY, RUNS, STALLED};
use crate::readers::Reader;
use crate::simulation::{Event, Simulation};
use crate::sql::{Address, DoorTask, SessionTask};
use crate::threads::{Thread, Threads};
use crate::transfers::{Transfer, TransferStep};
use crate::writers::{Write, Writers};

/// What outlives a process.
#[derive(Default)]
pub struct Machine {
    pub disk: Disk,
    pub process: Option<Process>,
    pub starts: u32,
    pub release: crate::Release,
    pub keeps_long_log: bool,
    pub lost_members: Vec<u8>,
    pub accepted_loss: Option<tidemark_core::Term>,
    /// What its wall clock would have shown when the run began.
    pub wall_zero: Tick,
    /// Whether a script has set it, so that a start leaves it alone.
    pub is_wall_set: bool,
    /// How its disk came back, for as long as it has yet to catch up from that.
    pub damage: Option<Return>,
    pub disk_delay: Duration,
    /// When it last was paused, or had a disk that was slow, hung or over its quota.
    pub was_slow_until: Duration,
    /// When it last led, and when it last was of no use to a majority for a reason other than slowness.
    pub led_until: Duration,
    pub was_absent_until: Duration,
    /// Since when it has led with a hung disk, and since when it has been out of room, without an excuse.
    pub hung_leader_since: Option<Duration>,
    pub full_since: Option<Duration>,
    /// When it has swapped its store for a copy, and so skipped the outcomes in the log.
    pub stores_copied: Vec<Duration>,
    /// Of its tides, when it was last watched. Zero unless it led.
    pub period_ms: u64,
}

pub struct Process {
    pub node: Node,
    pub clock: Clock,
    /// While it is paused, what it will do on waking.
    pub backlog: Option<Vec<Task>>,
    /// Whether it has been told that it is about to stop.
    pub is_leaving: bool,
    pub view: Option<Arc<View>>,
    /// One that a slow thread may still be reading from.
    pub older_view: Option<Arc<View>>,
    /// Requests with no outcome yet.
    pub open: BTreeSet<u64>,
    /// What the store has last been told to keep.
    pub retention: Retention,
    pub writers: Writers,
    pub threads: Threads,
    /// The snapshot that the node last asked for.
    pub transfer: Option<Transfer>,
    /// Which of the history's background runs has the site to itself here.
    run_with_site: Option<usize>,
    wake: Option<Duration>,
    /// Polls in a row that did nothing, yet asked for another at once.
    spins: u32,
}

pub enum Task {
    Input(Input),
    Wake(Duration),
    ReadWallClock,
    Write(Write),
    WithdrawStop,
    Transfer(TransferStep),
    /// Tells the node that a read of its store has failed, if that is still its store.
    ReportDamage {
        generation: u64,
    },
    RunInBackground(BackgroundJob),
    Digest(DigestJob),
    Read(Box<Reader>),
    Session(Address, SessionTask),
    Door(DoorTask),
    /// The thread has done what it was busy with.
    Free(Thread),
    Chores,
}

/// How long an input may wait for others before the node is polled.
pub const POLL_DELAY_MAX: Duration = Duration::from_micros(500);
const POLL_TIME: Duration = Duration::from_micros(20);
const THREAD_DELAY_MAX: Duration = Duration::from_millis(30);
const SPINS_MAX: u32 = 2000;

impl Machine {
    /// Whether its disk has lost or damaged anything that it has yet to get back.
    pub fn is_at_fault(&self) -> bool {
        self.damage.is_some() || self.disk.rot.is_anywhere() || self.disk.is_rebuilding
    }
}

impl Process {
    pub fn new(node: Node, clock: Clock, applied: LogIndex) -> Self {
        Self {
            node,
            clock,
            backlog: None,
            is_leaving: false,
            view: None,
            older_view: None,
            open: BTreeSet::new(),
            retention: Retention::default(),
            run_with_site: None,
            wake: None,
            spins: 0,
            writers: Writers::new(applied),
            transfer: None,
            threads: Threads::default(),
        }
    }

    /// Whether it still wants the wake-up that it asked for.
    pub fn is_woken_at(&mut self, at: Duration) -> bool {
        self.wake.take_if(|wake| *wake == at).is_some()
    }

    pub fn is_applying(&self) -> bool {
        self.writers.is_applying()
    }
}

impl Simulation {
    /// Has a node do something now, or when it wakes if it is paused, or never if it is not running.
    pub(crate) fn perform(&mut self, node: NodeId, task: Task) -> Result<(), Violation> {
        let Some(process) = &mut self.machine_mut(node).process else { return Ok(()) };
        if let Some(backlog) = &mut process.backlog {
            backlog.push(task);
            return Ok(());
        }
        match self.mix.costs {
            Some(costs) => self.perform_in_turn(node, task, costs),
            None => self.perform_now(node, task),
        }
    }

    pub(crate) fn perform_now(&mut self, node: NodeId, task: Task) -> Result<(), Violation> {
        let _span = tracing::info_span!("on", node = %self.name(node)).entered();
        if let Task::Input(Input::Message { from, message }) = &task
            && message.has_sure_time()
            // A node on an old disk ignores a site that has been added since.
            && self.process(node).node.plan().placement.has_site(from.site)
        {
            self.history.time_gaps.note_sure_time(node, *from);
        }
        let performed = match task {
            Task::Input(input) => self.input(node, input),
            Task::ReadWallClock => self.input(node, Input::WallClock(self.machine(node).wall_zero + self.now)),
            Task::Wake(at) if self.process(node).is_woken_at(at) => self.poll(node),
            Task::Wake(_) => Ok(()),
            Task::Write(write) => self.finish_write(node, write),
            Task::WithdrawStop => self.withdraw_stop(node),
            Task::Transfer(step) => self.advance_transfer(node, step),
            Task::ReportDamage { generation } if generation == self.machine(node).disk.generation => {
                self.input(node, crate::rot::damaged_store())
            }
            Task::ReportDamage { .. } => Ok(()),
            Task::RunInBackground(job) => {
                // Each look at the clock takes a while, so some runs meet their deadlines.
                let began = self.process(node).clock.read(self.now);
                let (step, took) =
                    (Duration::from_millis(self.dice.pick(&[0, 1, 1, 3, 20])), Cell::new(Duration::ZERO));
                STALLED.take();
                REFUSED_MEMORY.take();
                RUNS.take();
                let (is_brief, has_site, looks) = (job.is_brief(), job.has_site(), Cell::new(0));
                let result = job.run(&|| {
                    looks.set(looks.get() + 1);
                    took.set(took.get() + STALLED.take());
                    began + took.replace(took.get() + step)
                });
                self.history.refused_memory.extend(REFUSED_MEMORY.take().filter(|_| !is_brief));
                // A run looks at the clock when it begins and ends, and after every 10,000 units.
                let is_long = looks.get() >= 2 + ORDINARY_UNITS_MAX / 10_000;
                self.history.long.extend(RUNS.take().into_iter().filter(|_| is_long).map(|it| it.0));
                if !is_brief && !has_site {
                    let (site, began, took) = (node.site, self.now, took.get() + THREAD_DELAY_MAX);
                    self.history.background_runs.push(BackgroundRun { site, began, took, had_site: false });
                }
                if result.is_out_of_memory() {
                    self.note_memory_shortage(node.site);
                }
                self.assign(node, took.get(), Task::Input(Input::BackgroundFinished(result)));
                Ok(())
            }
            Task::Digest(job) => {
                let delay = self.digest_time();
                self.assign(node, delay, Task::Input(Input::Digested(job.run())));
                Ok(())
            }
            Task::Session(address, task) => self.advance_session(node, address, task),
            Task::Door(task) => {
                self.attend_door(node, task);
                Ok(())
            }
            Task::Free(_) => unreachable!("only work that takes time has an end"),
            Task::Chores => {
                self.do_chores(node);
                Ok(())
            }
            Task::Read(reader) => self.advance_reader(node, reader),
        };
        self.notice_failed_reads(node);
        performed
    }

    /// Has the present process of a node do something later.
    pub(crate) fn assign(&mut self, node: NodeId, delay: Duration, task: Task) {
        self.schedule(delay, Event::Task { node, start: self.machine(node).starts, task });
    }

    pub(crate) fn process(&mut self, node: NodeId) -> &mut Process {
        self.machine_mut(node).process.as_mut().expect("only a running node does anything")
    }

    pub(crate) fn poll(&mut self, node: NodeId) -> Result<(), Violation> {
        let (now, mut outputs) = (self.now, Vec::new());
        let process = self.process(node);
        RUNS.take();
        if let Err(error) = process.node.poll(process.clock.read(now), &mut outputs) {
            return self.disk_failed(node, &error);
        }
        self.note_runs_on_own_thread();
        self.note_run_with_site(node);
        let process = self.process(node);
        let wake = process.clock.reaches(process.node.wake_at());
        process.spins = if wake <= now && outputs.is_empty() { process.spins + 1 } else { 0 };
        let spins = process.spins;
        ensure!(
            spins < SPINS_MAX,
            Progress,
            "{} spins: it keeps asking to be polled, and does nothing",
            self.name(node)
        );
        self.wake_by(node, wake.max(now + POLL_TIME));
        outputs.into_iter().try_for_each(|output| self.carry_out(node, output))?;
        self.start_sync(node);
        Ok(())
    }

    fn note_runs_on_own_thread(&mut self) {
        let has_full_budget = self.mix.tuning.limits.serial_units_max >= ORDINARY_UNITS_MAX;
        // A value is in the answer, in the receipt and in its row.
        let is_long = |bytes: Option<usize>| bytes.map_or(has_full_budget, |bytes| 3 * bytes > ORDINARY_BYTES_MAX);
        self.history.long.extend(RUNS.take().into_iter().filter(|it| is_long(it.1)).map(|it| it.0));
    }

    fn note_run_with_site(&mut self, node: NodeId) {
        let (now, next) = (self.now, self.history.background_runs.len());
        let process = self.process(node);
        let earlier = process.run_with_site;
        process.run_with_site = process.node.is_held_by_long_run().then(|| earlier.unwrap_or(next));
        let (has_begun, runs) = (process.run_with_site == Some(next), &mut self.history.background_runs);
        if let Some(index) = earlier {
            runs[index].took = now - runs[index].began;
        } else if has_begun {
            runs.push(BackgroundRun { site: node.site, began: now, took: Duration::ZERO, had_site: true });
        }
    }

    /// Ends a run of the node as the server would. Only a disk that really is at fault may be found corrupt.
    pub(crate) fn disk_failed(&mut self, node: NodeId, error: &DiskError) -> Result<(), Violation> {
        if self.replace_outdated(node, error)? {
            return Ok(());
        }
        let remedy = Remedy::of(error, Part::Everything, self.placement().nodes(node.site).len());
        let disk = &self.machine(node).disk;
        let is_at_fault = match error {
            DiskError::Corrupt(_) => disk.rot.is_in_log(),
            DiskError::Foreign(_) => disk.is_foreign,
            DiskError::NeedsReopen(_) => true,
            // A node never has two processes here. But a late message can show it a seat that was given to its predecessor
            // and forgotten since, and it must then restart, though never stop.
            DiskError::Superseded { is_rival_running } => !is_rival_running,
            DiskError::Full(_) | DiskError::Failed(_) => false,
        };
        ensure!(is_at_fault && remedy != Remedy::Stop, Stopped, "{} stopped on a sound disk: {error}", self.name(node));
        tracing::info!("{remedy:?}, since {error}");
        self.inject(Fault::Kill(node))?;
        if remedy == Remedy::SetAside(Part::Everything) {
            self.coverage.reach(Path::EverythingSetAside);
            let machine = self.machine_mut(node);
            machine.disk.set_everything_aside(true);
            machine.damage.get_or_insert(Return::Empty);
        }
        self.start(node, Return::Intact)
    }

    pub(crate) fn input(&mut self, node: NodeId, input: Input) -> Result<(), Violation> {
        let now = self.now;
        let process = self.process(node);
        if let Err(error) = process.node.handle(process.clock.read(now), input) {
            return self.disk_failed(node, &error);
        }
        if self.mix.costs.is_some() {
            // Its turn ends with a poll.
            return Ok(());
        }
        if self.dice.chance(self.mix.batching) {
            let delay = self.dice.up_to(POLL_DELAY_MAX);
            self.wake_by(node, now + delay);
            return Ok(());
        }
        self.poll(node)
    }

    /// Now and then while faults are drawn, long enough for the store to be collected or replaced under the job.
    fn digest_time(&mut self) -> Duration {
        let longest = if self.now < self.mix.length && self.dice.chance(0.02) { 2000 } else { 2 };
        self.dice.millis(0..=longest)
    }

    fn wake_by(&mut self, node: NodeId, at: Duration) {
        if self.process(node).wake.is_none_or(|wake| at < wake) {
            self.process(node).wake = Some(at);
            self.assign(node, at - self.now, Task::Wake(at));
        }
    }

    fn carry_out(&mut self, node: NodeId, output: Output) -> Result<(), Violation> {
        match output {
            Output::Send { to, message } => self.send(node, to, message),
            Output::WriteLog(write) => {
                self.check_entry_sizes(node, &write)?;
                self.write_log(node, write)?;
            }
            Output::WithdrawStop => self.begin_to_withdraw_stop(node),
            Output::Apply(apply) => {
                self.process(node).threads.rows += apply.batch.versions.len() as u32;
                if apply.view.is_some() {
                    self.history.time_gaps.note_view_made(node, apply.batch.applied);
                }
                self.apply(node, apply);
            }
            Output::Answer { ticket, outcome } => self.answer(node, ticket, outcome)?,
            Output::ReleaseOutcomes => self.release_outcomes(node)?,
            Output::WithdrawView => self.withdraw_view(node)?,
            Output::Flush(number) => self.flush(node, number),
            Output::FetchSnapshot { id, from } => self.begin_transfer(node, id, from)?,
            Output::DiscardSnapshot(id) => self.discard_transfer(node, id),
            Output::ReplaceStore(replacement) => self.replace_store(node, replacement)?,
            Output::DeleteSetAside(part) => self.delete_set_aside(node, part),
            Output::Digest(job) => {
                let delay = self.digest_time();
                self.assign(node, delay, Task::Digest(job));
            }
            Output::RunInBackground(job) => {
                self.coverage.reach(if job.is_brief() { Path::Prefetched } else { Path::RanInBackground });
                let delay = self.dice.millis(0..=THREAD_DELAY_MAX.as_millis() as u64);
                self.assign(node, delay, Task::RunInBackground(job));
            }
        }
        Ok(())
    }
}
