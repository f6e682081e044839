//! The driver of one node: the other side of the contract in the core's `driver.rs`, with every liberty that it allows.

use std::cell::Cell;
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{NodeId, Position, Tick};
use tidemark_core::{
    Apply, AsideJob, DiskError, Input, LogIndex, MemoryStore, Node, Outcome, Output, Retention, Ticket, View,
};

use crate::check::{Concern, Violation, ensure};
use crate::clock::Clock;
use crate::coverage::Path;
use crate::disk::Disk;
use crate::fault::Return;
use crate::readers::Reader;
use crate::simulation::{Event, Simulation};

/// What outlives a process.
#[derive(Default)]
pub struct Machine {
    pub disk: Disk,
    pub process: Option<Process>,
    pub starts: u32,
    pub lost_members: Vec<u8>,
    pub accepted_loss: Option<tidemark_core::Term>,
    /// What its wall clock would have shown when the run began.
    pub wall_zero: Tick,
    /// Whether a script has set it, so that a start leaves it alone.
    pub is_wall_set: bool,
    /// How its disk came back, for as long as it has yet to catch up from that.
    pub damage: Option<Return>,
    pub disk_delay: Duration,
    /// When it last was paused or had a slow disk.
    pub was_slow_until: Duration,
    pub is_disk_full: bool,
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
    wake: Option<Duration>,
    /// Polls in a row that did nothing, yet asked for another at once.
    spins: u32,
    is_syncing: bool,
    unwritten: VecDeque<Apply>,
    /// Of the batch that has been written, if its view is still to be published.
    unpublished: Option<Publication>,
    applied: LogIndex,
}

pub enum Task {
    Input(Input),
    Wake(Duration),
    ReadWallClock,
    Synced(u64),
    /// Takes the next step with the oldest [`Apply`].
    Apply,
    Flushed(LogIndex),
    CopyArrived(Option<MemoryStore>),
    RunAside(AsideJob),
    Read(Box<Reader>),
}

struct Publication {
    view: Option<Arc<View>>,
    outcomes: Vec<(Ticket, Outcome)>,
}

/// How long an input may wait for others before the node is polled.
pub const POLL_DELAY_MAX: Duration = Duration::from_micros(500);
const POLL_TIME: Duration = Duration::from_micros(20);
const SPINS_MAX: u32 = 2000;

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
            wake: None,
            spins: 0,
            is_syncing: false,
            unwritten: VecDeque::new(),
            unpublished: None,
            applied,
        }
    }

    pub fn is_applying(&self) -> bool {
        self.unpublished.is_some() || !self.unwritten.is_empty()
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
        let _span = tracing::info_span!("on", node = %self.name(node)).entered();
        match task {
            Task::Input(input) => self.input(node, input),
            Task::ReadWallClock => self.input(node, Input::WallClock(self.machine(node).wall_zero + self.now)),
            Task::Wake(at) if self.process(node).wake.take_if(|wake| *wake == at).is_some() => self.poll(node),
            Task::Wake(_) => Ok(()),
            Task::Synced(number) => self.synced(node, number),
            Task::Apply => self.apply(node),
            Task::Flushed(index) => {
                self.machine_mut(node).disk.flush_through(index);
                self.input(node, Input::Flushed(index))
            }
            Task::CopyArrived(store) => self.install_copy(node, store),
            Task::RunAside(job) => {
                // Each look at the clock takes a while, so some runs meet their deadlines.
                let began = self.process(node).clock.read(self.now);
                let (step, took) =
                    (Duration::from_millis(self.dice.pick(&[0, 1, 1, 3, 20])), Cell::new(Duration::ZERO));
                let result = job.run(&|| began + took.replace(took.get() + step));
                self.assign(node, took.get(), Task::Input(Input::AsideFinished(result)));
                Ok(())
            }
            Task::Read(reader) => self.advance_reader(node, reader),
        }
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
        if let Err(error) = process.node.poll(process.clock.read(now), &mut outputs) {
            return self.disk_failed(node, &error);
        }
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
        outputs.into_iter().try_for_each(|output| self.carry_out(node, output))
    }

    /// Only a disk that really was tampered with may be found corrupt. The node then starts again with an empty one.
    pub(crate) fn disk_failed(&mut self, node: NodeId, error: &DiskError) -> Result<(), Violation> {
        if !matches!((error, self.machine(node).damage), (DiskError::Corrupt(_), Some(Return::Old))) {
            return Err(Violation::new(
                Concern::Stopped,
                format!("{} stopped on a sound disk: {error}", self.name(node)),
            ));
        }
        self.crash(node);
        self.start(node, Return::Empty)
    }

    fn input(&mut self, node: NodeId, input: Input) -> Result<(), Violation> {
        let now = self.now;
        let process = self.process(node);
        if let Err(error) = process.node.handle(process.clock.read(now), input) {
            return self.disk_failed(node, &error);
        }
        if self.dice.chance(self.mix.batching) {
            let delay = self.dice.up_to(POLL_DELAY_MAX);
            self.wake_by(node, now + delay);
            return Ok(());
        }
        self.poll(node)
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
                self.check_vote(node, &write)?;
                if write.hard_state.is_some() || write.reset.is_some() {
                    self.tempt_fate(node);
                }
                self.coverage.reach_if(write.trim.is_some(), Path::LogTrimmed);
                self.machine_mut(node).disk.unsynced.push_back(write);
                self.start_sync(node);
            }
            Output::Apply(apply) => {
                if !self.process(node).is_applying() {
                    self.continue_applying(node);
                }
                self.process(node).unwritten.push_back(apply);
            }
            Output::Answer { ticket, outcome } => self.answer(node, ticket, outcome)?,
            Output::Flush => {
                let process = self.process(node);
                let (applied, delay) = (process.applied, self.disk_time(node) * 4);
                self.assign(node, delay, Task::Flushed(applied));
            }
            Output::FetchSnapshot { from } => {
                let source = self.machine(from);
                let is_up = source.process.as_ref().is_some_and(|process| process.backlog.is_none());
                let is_linked = !self.network.is_cut(from, node) && !self.network.is_cut(node, from);
                let copy = (is_up && is_linked).then(|| (*source.disk.store).clone());
                let longest = self.dice.pick(&[10, 100, 600]);
                let delay = self.dice.millis(1..=longest);
                self.assign(node, delay, Task::CopyArrived(copy));
            }
            Output::RunAside(job) => {
                self.coverage.reach(if job.is_brief() { Path::Warmed } else { Path::RanAside });
                let delay = self.dice.millis(0..=30);
                self.assign(node, delay, Task::RunAside(job));
            }
        }
        Ok(())
    }

    fn disk_time(&mut self, node: NodeId) -> Duration {
        let usual = self.mix.sync_time + self.machine(node).disk_delay;
        usual / 2 + self.dice.up_to(usual)
    }

    fn start_sync(&mut self, node: NodeId) {
        let Some(last) = self.machine(node).disk.unsynced.back().map(|write| write.number) else { return };
        if !std::mem::replace(&mut self.process(node).is_syncing, true) {
            let delay = self.disk_time(node);
            self.assign(node, delay, Task::Synced(last));
        }
    }

    fn synced(&mut self, node: NodeId, number: u64) -> Result<(), Violation> {
        self.machine_mut(node).disk.sync_through(number);
        self.members.note_durable(node, self.machine(node).disk.log_state().last.index);
        self.process(node).is_syncing = false;
        self.start_sync(node);
        self.input(node, Input::LogSynced(number))
    }

    fn continue_applying(&mut self, node: NodeId) {
        let delay = self.dice.up_to(self.mix.apply_time + self.machine(node).disk_delay / 8);
        self.assign(node, delay, Task::Apply);
    }

    fn apply(&mut self, node: NodeId) -> Result<(), Violation> {
        self.publish(node)?;
        while self.write_next(node)? {
            // Readers on other threads may come between a batch and its view.
            if self.dice.chance(0.1) {
                self.continue_applying(node);
                break;
            }
            self.publish(node)?;
        }
        let process = self.process(node);
        let applied = process.applied;
        match process.unpublished {
            Some(_) => Ok(()),
            None => self.input(node, Input::Applied(applied)),
        }
    }

    fn write_next(&mut self, node: NodeId) -> Result<bool, Violation> {
        let Some(Apply { batch, view, outcomes }) = self.process(node).unwritten.pop_front() else { return Ok(false) };
        let before = std::mem::replace(&mut self.process(node).applied, batch.applied);
        self.check_applied(node, before, batch.applied, view.is_some())?;
        self.collect_receipts(&batch)?;
        self.coverage.reach_if(!batch.dropped.is_empty(), Path::TableReclaimed);
        let process = self.process(node);
        if let Some(retention) = &batch.retention {
            process.retention = retention.clone();
        }
        process.unpublished = Some(Publication { view, outcomes });
        let chance = if batch.retention.is_some() { 5.0 * self.mix.collection } else { self.mix.collection };
        self.machine_mut(node).disk.write(batch);
        if self.dice.chance(chance) {
            let retention = self.process(node).retention.clone();
            self.coverage.reach_if(retention.horizon > Position::MIN, Path::VersionsCollected);
            self.machine(node).disk.store.collect(&retention);
        }
        Ok(true)
    }

    fn publish(&mut self, node: NodeId) -> Result<(), Violation> {
        let Some(Publication { view, outcomes }) = self.process(node).unpublished.take() else { return Ok(()) };
        if view.is_some() {
            let process = self.process(node);
            let older = std::mem::replace(&mut process.view, view);
            if older.is_none() {
                self.tempt_fate(node);
            } else if self.dice.chance(0.03) {
                self.process(node).older_view = older;
            }
            let damage = self.machine_mut(node).damage.take();
            self.coverage.reach_if(damage == Some(Return::Old), Path::OldDiskCaughtUp);
            self.coverage.reach_if(damage == Some(Return::Empty), Path::EmptyDiskCaughtUp);
        }

        outcomes.into_iter().try_for_each(|(ticket, outcome)| self.answer(node, ticket, outcome))
    }

    fn install_copy(&mut self, node: NodeId, store: Option<MemoryStore>) -> Result<(), Violation> {
        self.publish(node)?;
        while self.write_next(node)? {
            self.publish(node)?;
        }
        let store = store.map(|store| (Node::applied_in(&store).expect("memory does not fail"), store));
        let Some((applied, store)) = store.filter(|(applied, _)| self.process(node).node.wants_snapshot(*applied))
        else {
            return self.input(node, Input::SnapshotFailed);
        };
        tracing::info!("installs a copy of a store, applied to {}", applied.0);
        self.coverage.reach(Path::StoreCopied);
        self.members.note_durable(node, applied);
        self.machine_mut(node).disk.install(store);
        let now = self.now;
        self.machine_mut(node).stores_copied.push(now);
        let process = self.process(node);
        process.applied = applied;
        process.retention = Retention::default();
        self.input(node, Input::SnapshotInstalled(self.machine(node).disk.store.clone()))
    }
}
