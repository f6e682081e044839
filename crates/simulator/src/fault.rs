//! What can be done to a cluster. The nemesis draws these, and scripts name them.

use std::time::Duration;

use tidemark_base::{Fragment, NodeId, SiteId, Tick};
use tidemark_core::{Input, Load, Node, Outcome, Setup, Term, Tuning, WriteKind};

use crate::check::Violation;
use crate::clock::{Clock, EPOCH};
use crate::coverage::Path;
use crate::disk::{SetAside, saved_in};
use crate::divergence::RowChange;
use crate::machine::{Process, Task};
use crate::notary::NameNotary;
use crate::rot::Harm;
use crate::simulation::Simulation;

/// A fault, or the end of one. Any that does not apply, such as starting a running node, does nothing.
#[derive(Clone, Debug)]
pub enum Fault {
    /// Cuts the power: nobody is told, and what was not durable may be lost.
    Crash(NodeId),
    /// As a crash, but the node's site sees its connections close.
    Kill(NodeId),
    Start(NodeId, Return),
    Pause(NodeId),
    Resume(NodeId),
    /// Drops all that the first nodes send to the second, also on a detour.
    Cut(Vec<NodeId>, Vec<NodeId>),
    Mend(Vec<NodeId>, Vec<NodeId>),
    /// Drops only what they send direct.
    CutLinks(Vec<NodeId>, Vec<NodeId>),
    MendLinks(Vec<NodeId>, Vec<NodeId>),
    /// Adds to all that a site sends to others; zero ends it.
    SlowSite(SiteId, Duration),
    /// The same for all that it sends and is sent.
    LongLine(SiteId, Duration),
    /// The same for what one node sends to other sites.
    SlowUplink(NodeId, Duration),
    /// Limits a site's line to so many kilobits a second, each way; zero ends it.
    ThinLine(SiteId, u64),
    /// All of a site's connections to others must be made again, which takes this long.
    SlowHandshakes(SiteId, Duration),
    /// Adds up to this much to each message between sites; zero ends it.
    Jitter(Duration),
    SlowDisk(NodeId, Duration),
    /// Leaves the node less free space than its reserve.
    DiskFull(NodeId, bool),
    /// Refuses writes of one kind for lack of room, while there seems to be plenty.
    Quota(NodeId, WriteKind, bool),
    /// Writes of one kind do not return until this ends.
    Hang(NodeId, WriteKind, bool),
    /// A snapshot that this node begins to send meanwhile never ends, and never fails.
    HangSnapshots(NodeId, bool),
    /// The node's next write of this kind fails, which stops it.
    FailWrite(NodeId, WriteKind),
    /// Damages the node's disk. Nothing shows until that part is read.
    Damage(NodeId, Harm),
    /// Changes a row in the node's store so that only a comparison with other copies can tell.
    ChangeRow(NodeId, Fragment, RowChange),
    /// The node's cache lets go of its sound copy of a damaged block.
    EmptyCache(NodeId),
    /// The node reads all that is on its disk, past any cache.
    Scrub(NodeId),
    /// From its next start on, the node keeps as much log as by default, whatever the others keep.
    KeepLongLog(NodeId),
    HandOver(NodeId),
    /// The last step of a graceful stop: the node leaves Raft. A kill follows.
    Stop(NodeId),
    /// Sets the wall clock seconds or an hour off, either way, until the next start.
    ClockJump(NodeId),
    /// Sets the wall clock to this, for good.
    SetWallClock(NodeId, Tick),
    /// An operator tells every other site's leader to go on without this eager peer.
    Suspend(SiteId),
    /// An operator tells the node that its site may take writes after a restart.
    Clear(NodeId),
    /// Copies the node's disks, for a later [`Return::Old`].
    BackUp(NodeId),
    /// An operator tells the node's site, from each member's next start on, that the node is gone for good.
    DeclareLost(NodeId),
    /// An operator agrees, from the node's next start on, that its site goes on from this term without lost entries.
    AcceptLoss(NodeId, Term),
}

/// The disk that a node comes back with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Return {
    Intact,
    Old,
    /// Its log has lost the last few entries that it had synced.
    Torn,
    Empty,
    /// Its log is so damaged that nothing can be told of what it held.
    Unreadable,
    /// The disk that this machine had in an earlier cluster.
    Foreign,
}

impl Simulation {
    pub fn inject(&mut self, fault: Fault) -> Result<(), Violation> {
        tracing::info!("fault: {}", self.describe(&fault));
        self.history.troubles.note(self.now);
        match fault {
            Fault::Crash(node) => self.crash(node),
            Fault::ChangeRow(node, fragment, change) => self.change_row(node, fragment, change),
            Fault::Kill(node) => self.kill(node),
            Fault::Start(node, disk) => self.start(node, disk)?,
            Fault::Pause(node) => {
                if let Some(process) = &mut self.machine_mut(node).process {
                    process.backlog.get_or_insert_default();
                    self.network.paused_at.entry(node).or_insert(self.now);
                }
            }
            Fault::Resume(node) => self.resume(node),
            Fault::Cut(from, to) => self.network.cuts.cut(&from, &to, self.now),
            Fault::Mend(from, to) => self.network.cuts.mend(&from, &to),
            Fault::CutLinks(from, to) => self.network.cut_links.cut(&from, &to, self.now),
            Fault::MendLinks(from, to) => self.network.cut_links.mend(&from, &to),
            Fault::SlowUplink(node, delay) => drop(self.network.slow_nodes.insert(node, delay)),
            Fault::SlowSite(site, delay) => drop(self.network.slow_sites.insert(site, delay)),
            Fault::LongLine(site, delay) => drop(self.network.lines.long.insert(site, delay)),
            Fault::ThinLine(site, kilobits_per_second) => self.network.lines.limit(site, kilobits_per_second),
            Fault::SlowHandshakes(site, length) => self.network.lines.reconnect(site, self.now + length),
            Fault::Jitter(jitter) => self.network.far_jitter = jitter,
            Fault::SlowDisk(node, delay) => self.machine_mut(node).disk_delay = delay,
            Fault::DiskFull(node, is_full) => {
                self.machine_mut(node).disk.is_full = is_full;
                self.perform(node, Task::Input(Input::FreeSpace(self.machine(node).disk.free_bytes())))?;
            }
            Fault::Quota(node, kind, begins) => {
                self.note_slow(node);
                let over_quota = &mut self.machine_mut(node).disk.over_quota;
                let _ = if begins { over_quota.insert(kind) } else { over_quota.remove(&kind) };
            }
            Fault::Hang(node, kind, begins) => {
                self.note_slow(node);
                let hung = &mut self.machine_mut(node).disk.hung;
                let _ = if begins { hung.insert(kind) } else { hung.remove(&kind) };
            }
            Fault::HangSnapshots(node, begins) => self.machine_mut(node).disk.hangs_snapshots = begins,
            Fault::FailWrite(node, kind) => self.machine_mut(node).disk.failing = Some(kind),
            Fault::Damage(node, harm) => self.damage(node, harm),
            Fault::EmptyCache(node) => self.machine(node).disk.rot.empty_cache(),
            Fault::KeepLongLog(node) => self.machine_mut(node).keeps_long_log = true,
            Fault::Scrub(node) => self.scrub(node)?,
            Fault::DeclareLost(node) => self.machines[self.mix.plan.placement.index(node.site)]
                .iter_mut()
                .for_each(|machine| machine.lost_members.push(node.member)),
            Fault::SetWallClock(node, wall) => {
                let wall_zero = wall - self.now;
                self.history.time_gaps.note_wall_clock(self.now, wall_zero);
                self.wall_error_max = self.wall_error_max.max(wall_zero.since(EPOCH)).max(EPOCH.since(wall_zero));
                (self.machine_mut(node).wall_zero, self.machine_mut(node).is_wall_set) = (wall_zero, true);
            }
            Fault::ClockJump(node) => {
                self.coverage.reach_if(self.machine(node).process.is_some(), Path::WallClockJumped);
                self.set_wall_clock(node, true);
            }
            Fault::HandOver(node) => {
                self.machine_mut(node).process.iter_mut().for_each(|process| process.is_leaving = true);
                self.perform(node, Task::Input(Input::HandOver))?;
            }
            Fault::Stop(node) => {
                self.machine_mut(node).process.iter_mut().for_each(|process| process.is_leaving = true);
                self.perform(node, Task::Input(Input::Stop))?;
            }
            Fault::Suspend(peer) => {
                self.is_suspension_asked = true;
                for leader in Vec::from_iter(self.placement().sites().filter_map(|site| self.leader(site))) {
                    self.perform(leader, Task::Input(Input::Suspend(peer)))?;
                }
            }
            Fault::Clear(node) => self.perform(node, Task::Input(Input::Resume))?,
            Fault::AcceptLoss(node, term) => self.machine_mut(node).accepted_loss = Some(term),
            Fault::BackUp(node) => self.machines[self.mix.plan.placement.index(node.site)][usize::from(node.member)]
                .disk
                .back_up(&mut self.dice),
        }
        Ok(())
    }

    fn resume(&mut self, node: NodeId) {
        self.network.note_resumed(node, self.now);
        let backlog = self.machine_mut(node).process.as_mut().and_then(|process| process.backlog.take());
        backlog.into_iter().flatten().for_each(|task| self.assign(node, Duration::ZERO, task));
    }

    fn kill(&mut self, node: NodeId) {
        self.crash(node);
        for other in self.placement().nodes(node.site).filter(|&other| other != node) {
            self.assign(other, Duration::from_millis(1), Task::Input(Input::Disconnected(node)));
        }
    }

    pub(crate) fn crash(&mut self, node: NodeId) {
        let Some(process) = self.machine_mut(node).process.take() else { return };
        self.drop_sessions(node);
        for id in &process.open {
            self.history.submissions.get_mut(id).expect("it is open").ended = Some((self.now, Outcome::Unknown));
        }
        let machine = &mut self.machines[self.mix.plan.placement.index(node.site)][usize::from(node.member)];
        self.coverage.reach_if(!machine.disk.unsynced.is_empty(), Path::LogWritesLost);
        self.coverage.reach_if(!machine.disk.unflushed.is_empty(), Path::BatchesLost);

        machine.disk.lose_power(&mut self.dice);
        self.note_synced(node);
        let members = &self.machines[self.rank_of(node.site)];
        let down = members.iter().filter(|machine| machine.process.is_none()).count();
        self.coverage.reach_if(down > 1 && down == members.len() / 2 + 1, Path::MajorityRestarted);
    }

    pub(crate) fn start(&mut self, node: NodeId, disk: Return) -> Result<(), Violation> {
        if self.machine(node).process.is_some() {
            return Ok(());
        }
        self.tamper(node, disk)?;
        self.members.note_start(node);
        self.machine_mut(node).starts += 1;
        let clock = self.draw_clock();
        let jumps = self.dice.chance(self.mix.faults.wall_jumps);
        if !self.machine(node).is_wall_set {
            self.set_wall_clock(node, jumps);
        }
        self.history.time_gaps.note_wall_clock(self.now, self.machine(node).wall_zero);
        self.history.time_gaps.note_start(self.now, node);
        self.open_store(node);
        let applied = saved_in(&self.machine(node).disk.store);
        let mut tuning = self.mix.tuning.clone();
        if self.machine(node).keeps_long_log
            || self.mix.faults.long_logs > 0.0 && self.dice.chance(self.mix.faults.long_logs)
        {
            tuning.sizes.log_bytes_max = Tuning::default().sizes.log_bytes_max;
        }
        let setup = Setup {
            plan: self.file_for(node),
            formats: self.machine(node).release.formats(),
            node,
            tuning,
            seed: self.dice.seed(),
            notary: Some(std::sync::Arc::new(NameNotary(self.name(node)))),
            lost_members: self.machine(node).lost_members.clone(),
            accepted_loss: self.machine(node).accepted_loss,
            executor: self.new_executor(node),
            store: self.machine(node).disk.store_for_node(),
            log: self.machine(node).disk.log_for_node(),
            now: clock.read(self.now),
            wall: self.machine(node).wall_zero + self.now,
        };
        let _span = tracing::info_span!("on", node = %self.name(node)).entered();
        match Node::start(setup) {
            Ok(started) => self.machine_mut(node).process = Some(Process::new(started, clock, applied)),
            Err(error) => return self.disk_failed(node, &error),
        }
        let disk = &self.machine(node).disk;
        let mut inputs = vec![Input::FreeSpace(disk.free_bytes())];
        inputs.push(Input::Load(Load { cycle: self.mix.cycle, ..Load::default() }));
        inputs.extend(disk.set_aside.iter().map(SetAside::input));
        for input in inputs {
            let (now, process) = (self.now, self.process(node));
            process.node.handle(process.clock.read(now), input).expect("these read no disk");
        }
        self.poll(node)
    }

    fn draw_clock(&mut self) -> Clock {
        let faults = &self.mix.faults;
        let drift = self.dice.within(0..=2 * u64::from(faults.drift_ppm_max)) as i64 - i64::from(faults.drift_ppm_max);
        Clock::new(self.dice.within(0..=1_000_000_000), drift)
    }

    fn set_wall_clock(&mut self, node: NodeId, is_far_off: bool) {
        let error = match is_far_off {
            true => Duration::from_secs(self.dice.pick(&[1, 8, 12, 3600, 3600])),
            false => self.dice.up_to(self.mix.faults.wall_skew_max),
        };
        self.wall_error_max = self.wall_error_max.max(error);
        self.machine_mut(node).wall_zero = if self.dice.chance(0.5) { EPOCH + error } else { EPOCH - error };
        self.history.time_gaps.note_wall_clock(self.now, self.machine(node).wall_zero);
    }

    fn describe(&self, fault: &Fault) -> String {
        let names = |nodes: &[NodeId]| nodes.iter().map(|&node| self.name(node)).collect::<Vec<_>>().join(",");
        match fault {
            Fault::Crash(node) => format!("{} loses power", self.name(*node)),
            Fault::ChangeRow(node, fragment, change) => {
                format!("a row of {fragment:?} at {} is {change:?}", self.name(*node))
            }
            Fault::Kill(node) => format!("{} is killed", self.name(*node)),
            Fault::Start(node, disk) => format!("{} starts, disk {disk:?}", self.name(*node)),
            Fault::Pause(node) => format!("{} pauses", self.name(*node)),
            Fault::Resume(node) => format!("{} resumes", self.name(*node)),
            Fault::Cut(from, to) => format!("cut from {} to {}", names(from), names(to)),
            Fault::CutLinks(from, to) => format!("links cut from {} to {}", names(from), names(to)),
            Fault::MendLinks(from, to) => format!("links mended from {} to {}", names(from), names(to)),
            Fault::Mend(from, to) => format!("mended from {} to {}", names(from), names(to)),
            Fault::SlowUplink(node, delay) => format!("{} sends to other sites {delay:?} late", self.name(*node)),
            Fault::SlowSite(site, delay) => format!("{} sends {delay:?} late", self.placement().site_name(*site)),
            Fault::LongLine(site, delay) => format!("{} is {delay:?} further off", self.placement().site_name(*site)),
            Fault::ThinLine(site, rate) => format!("{} has {rate} kbit/s", self.placement().site_name(*site)),
            Fault::SlowHandshakes(site, length) => {
                format!("{} takes {length:?} to reconnect", self.placement().site_name(*site))
            }
            Fault::Jitter(jitter) => format!("links jitter by {jitter:?}"),
            Fault::SlowDisk(node, delay) => format!("the disk of {} takes {delay:?} more", self.name(*node)),
            Fault::DiskFull(node, is_full) => format!("the disk of {} is full: {is_full}", self.name(*node)),
            Fault::Quota(node, kind, is) => format!("{kind:?} writes of {} are over quota: {is}", self.name(*node)),
            Fault::Hang(node, kind, is) => format!("{kind:?} writes of {} hang: {is}", self.name(*node)),
            Fault::HangSnapshots(node, is) => format!("snapshots from {} hang: {is}", self.name(*node)),
            Fault::FailWrite(node, kind) => format!("the next {kind:?} write of {} fails", self.name(*node)),
            Fault::Damage(node, harm) => format!("the disk of {} is damaged: {harm:?}", self.name(*node)),
            Fault::EmptyCache(node) => format!("the cache of {} is emptied", self.name(*node)),
            Fault::KeepLongLog(node) => format!("{} is to keep a long log", self.name(*node)),
            Fault::Scrub(node) => format!("{} scrubs its disk", self.name(*node)),
            Fault::DeclareLost(node) => format!("{} is declared lost", self.name(*node)),
            Fault::SetWallClock(node, wall) => format!("the wall clock of {} is set to {wall:?}", self.name(*node)),
            Fault::ClockJump(node) => format!("the wall clock of {} jumps", self.name(*node)),
            Fault::HandOver(node) => format!("{} hands over", self.name(*node)),
            Fault::Stop(node) => format!("{} leaves Raft", self.name(*node)),
            Fault::AcceptLoss(node, term) => format!("{} accepts the loss in {term:?}", self.name(*node)),
            Fault::Clear(node) => format!("{} is told to take writes", self.name(*node)),
            Fault::Suspend(peer) => format!("{} is to be suspended", self.placement().site_name(*peer)),
            Fault::BackUp(node) => format!("{} is backed up", self.name(*node)),
        }
    }
}
