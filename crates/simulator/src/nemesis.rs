//! Draws faults at random, each with its end. They overlap freely, and aim at leaders more than chance would.

use std::time::Duration;

use tidemark_base::{NodeId, SiteId};
use tidemark_core::{Input, WriteKind};

use crate::check::Violation;
use crate::fault::{Fault, Return};
use crate::machine::Task;
use crate::rot::Harm;
use crate::simulation::{Event, Simulation};

const WRITE_KINDS: [WriteKind; 3] = [WriteKind::Log, WriteKind::Store, WriteKind::Flush];

/// The faults of one seed.
#[derive(Clone, Debug, Default)]
pub struct Faults {
    /// Drawn from with equal chances.
    pub kinds: Vec<Kind>,
    /// How long the cluster is left alone at first.
    pub calm: Duration,
    pub gap_max: Duration,
    pub length_max: Duration,
    /// The chance that a node is struck just after it has done something delicate.
    pub spite: f64,
    /// The chance, ten times a second, that the scrubber comes to a damaged part of a disk.
    pub scrubbing: f64,
    /// Whether more than a minority of a site's disks may be at fault at once. See `tampering.rs`.
    pub may_exceed_minority: bool,
    /// Whether the run ends with one of the faults in `finale.rs`.
    pub has_finale: bool,
    /// Whether it ends with a check that repair has ended.
    pub checks_amplification: bool,
    /// The chance that a node starts with the usual length of log, whatever the others keep.
    pub long_logs: f64,
    pub wall_skew_max: Duration,
    /// The chance that a node starts with its wall clock far off.
    pub wall_jumps: f64,
    pub drift_ppm_max: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Crash,
    OldDisk,
    EmptyDisk,
    /// The most that a site's disks must survive: a node is kept behind, another comes back with a bad disk, and the
    /// leader goes.
    Ambush,
    SitePower,
    ClusterPower,
    Pause,
    NodeCut,
    SiteCut,
    /// One site hears nothing from one other, for a long time.
    Outage,
    Flapping,
    /// Any set of the links between sites is cut, which may or may not leave detours.
    LinkCuts,
    SlowSite,
    /// One node's links to other sites are cut or slow, while those within its site are sound.
    Uplink,
    /// A site's line carries little, perhaps after an outage that has left it a backlog.
    ThinLine,
    LongLine,
    SlowHandshakes,
    Jitter,
    SlowDisk,
    DiskFull,
    Quota,
    /// One kind of write, or the sending of snapshots, hangs on one disk.
    DiskHang,
    /// The log or the store hangs for longer than the site may wait for it.
    LongHang,
    WriteError,
    TornLog,
    DamagedStore,
    DamagedLog,
    UnreadableLog,
    ForeignDisk,
    /// One disk is damaged unnoticed, and the other members' are replaced one after another.
    Replacements,
    /// A member falls behind, another restarts, and the leader's disk is damaged.
    DamagedLeader,
    /// A member falls behind, and the source of its snapshot hangs or is cut off.
    LateSnapshot,
    /// A member falls behind and another is emptied. While they catch up, the leader's log is damaged and it restarts.
    HalfFilled,
    /// A node is wrongly told that another's connection has closed.
    FalseAlarm,
    /// Only in the seeds that have wrong wall clocks anyway, as it blunts the check of reported lags.
    ClockJump,
    HandOver,
    /// A node stops gracefully and comes back, perhaps with a bad disk and more than once, while another is away.
    GracefulStop,
}

impl Kind {
    pub const ALL: &[Self] = &[
        Self::Crash,
        Self::OldDisk,
        Self::EmptyDisk,
        Self::Ambush,
        Self::SitePower,
        Self::ClusterPower,
        Self::Pause,
        Self::NodeCut,
        Self::SiteCut,
        Self::Outage,
        Self::Flapping,
        Self::SlowSite,
        Self::Uplink,
        Self::ThinLine,
        Self::LongLine,
        Self::SlowHandshakes,
        Self::SlowDisk,
        Self::DiskFull,
        Self::Quota,
        Self::DiskHang,
        Self::WriteError,
        Self::TornLog,
        Self::DamagedStore,
        Self::DamagedLog,
        Self::UnreadableLog,
        Self::FalseAlarm,
        Self::ClockJump,
        Self::HandOver,
        Self::GracefulStop,
    ];
}

impl Simulation {
    pub(crate) fn draw_fault(&mut self) -> Result<(), Violation> {
        if self.mix.faults.kinds.is_empty() {
            return Ok(());
        }
        let gap = self.dice.up_to(self.mix.faults.gap_max);
        self.schedule(gap, Event::DrawFault);
        let anyone = self.dice.pick(&self.nodes());
        let node = self.leader(anyone.site).filter(|_| self.dice.chance(0.5)).unwrap_or(anyone);
        let length = self.draw_length();
        match self.dice.pick(&self.mix.faults.kinds) {
            Kind::Crash => self.restart(node, Duration::ZERO, length, Return::Intact),
            Kind::EmptyDisk => self.restart(node, Duration::ZERO, length, Return::Empty),
            Kind::OldDisk => {
                self.inject(Fault::BackUp(node))?;
                let age = self.draw_length();
                self.restart(node, age, length, Return::Old);
            }
            Kind::Ambush => self.ambush(node.site, length),
            Kind::SitePower => self.cut_power(self.members_of(&[node.site]), length),
            Kind::ClusterPower => self.cut_power(self.nodes(), length),
            Kind::Pause => self.during(length, Fault::Pause(node), Fault::Resume(node)),
            Kind::NodeCut => self.cut_node(node).into_iter().for_each(|cut| self.cut(cut, Duration::ZERO, length)),
            Kind::SiteCut => self.cut_site(node.site).into_iter().for_each(|cut| self.cut(cut, Duration::ZERO, length)),
            Kind::Outage => {
                let from = self.draw_site();
                let length = self.dice.up_to(self.mix.faults.length_max);
                if from != node.site {
                    self.cut((self.members_of(&[from]), self.members_of(&[node.site])), Duration::ZERO, length);
                }
            }
            Kind::Flapping => {
                let cuts = if self.dice.chance(0.5) { self.cut_node(node) } else { self.cut_site(node.site) };
                let period = self.dice.millis(20..=600);
                for round in 0..self.dice.within(2..=8) as u32 {
                    cuts.iter().for_each(|cut| self.cut(cut.clone(), 2 * period * round, period));
                }
            }
            Kind::LinkCuts => self.cut_links(),
            Kind::Uplink if self.dice.chance(0.3) => {
                let delay = self.dice.millis(100..=1000);
                self.during(length, Fault::SlowUplink(node, delay), Fault::SlowUplink(node, Duration::ZERO));
            }
            Kind::Uplink => {
                let far = self.nodes().into_iter().filter(|other| other.site != node.site).collect();
                self.directions(vec![node], far).into_iter().for_each(|cut| self.cut(cut, Duration::ZERO, length));
            }
            kind @ (Kind::ThinLine | Kind::LongLine | Kind::SlowHandshakes | Kind::Jitter) => {
                self.trouble_line(kind, node.site, length)?
            }
            Kind::SlowSite => {
                let delay = Duration::from_millis(self.dice.pick(&[30, 100, 300, 1000, 2500]));
                self.during(length, Fault::SlowSite(node.site, delay), Fault::SlowSite(node.site, Duration::ZERO));
            }
            kind @ (Kind::SlowDisk
            | Kind::DiskFull
            | Kind::Quota
            | Kind::DiskHang
            | Kind::WriteError
            | Kind::TornLog
            | Kind::DamagedStore
            | Kind::DamagedLog
            | Kind::UnreadableLog
            | Kind::ForeignDisk
            | Kind::Replacements
            | Kind::DamagedLeader
            | Kind::LateSnapshot
            | Kind::HalfFilled
            | Kind::LongHang) => self.trouble_disk(kind, node, length)?,
            Kind::FalseAlarm => self.assign(anyone, Duration::ZERO, Task::Input(Input::Disconnected(node))),
            Kind::ClockJump if self.mix.faults.wall_jumps > 0.0 => self.inject(Fault::ClockJump(node))?,
            Kind::ClockJump => {}
            Kind::HandOver => {
                self.inject(Fault::HandOver(node))?;
                let notice = self.dice.millis(0..=200);
                self.restart(node, notice, length, Return::Intact);
            }
            Kind::GracefulStop => self.stop_gracefully(node, length),
        }
        Ok(())
    }

    /// `node` has just voted, caught up, swapped its store or the like. Chance alone seldom strikes at such moments.
    pub(crate) fn tempt_fate(&mut self, node: NodeId) {
        if self.is_calm() || !self.dice.chance(self.mix.faults.spite) {
            return;
        }
        let victim = self.leader(node.site).filter(|_| self.dice.chance(0.3)).unwrap_or(node);
        let soon = self.dice.pick(&[0, 3, 100]);
        let (after, length) = (self.dice.millis(0..=soon), self.draw_length());
        match self.dice.pick(&[
            None,
            Some(Return::Intact),
            Some(Return::Intact),
            Some(Return::Old),
            Some(Return::Empty),
        ]) {
            Some(disk) => self.restart(victim, after, length, disk),
            None => self.during(length, Fault::Pause(victim), Fault::Resume(victim)),
        }
        self.schedule(Duration::ZERO, Event::Fault(Fault::BackUp(victim)));
    }

    /// `site` has just decided a change of the schema. The others have fences for it, and have yet to hear.
    pub(crate) fn tempt_fate_of_decider(&mut self, site: SiteId) {
        if !self.is_calm() && self.mix.faults.kinds.contains(&Kind::SiteCut) && self.dice.chance(0.3) {
            // Often for long enough that they settle the change by themselves.
            let length = self.dice.millis(500..=3000);
            self.cut_site(site).into_iter().for_each(|cut| self.cut(cut, Duration::ZERO, length));
        }
    }

    fn trouble_line(&mut self, kind: Kind, site: SiteId, length: Duration) -> Result<(), Violation> {
        match kind {
            Kind::ThinLine => {
                if self.dice.chance(0.5) {
                    self.cut_site(site).into_iter().for_each(|cut| self.cut(cut, Duration::ZERO, length / 2));
                }
                // Pings and marks alone take about 100 kbit/s for each other site.
                let rate = self.dice.pick(&[60, 150, 400, 2000]) * self.placement().site_count() as u64;
                self.during(2 * length, Fault::ThinLine(site, rate), Fault::ThinLine(site, 0));
            }
            Kind::LongLine => {
                let delay = self.dice.millis(100..=750);
                self.during(2 * length, Fault::LongLine(site, delay), Fault::LongLine(site, Duration::ZERO));
            }
            Kind::SlowHandshakes => self.inject(Fault::SlowHandshakes(site, length))?,
            Kind::Jitter => {
                let jitter = self.dice.millis(50..=500);
                self.during(2 * length, Fault::Jitter(jitter), Fault::Jitter(Duration::ZERO));
            }
            _ => unreachable!("{kind:?} is not a fault of a line"),
        }
        Ok(())
    }

    fn trouble_disk(&mut self, kind: Kind, node: NodeId, length: Duration) -> Result<(), Violation> {
        match kind {
            Kind::SlowDisk => {
                let delay = Duration::from_millis(self.dice.pick(&[20, 100, 700]));
                for node in if self.dice.chance(0.5) { vec![node] } else { self.members_of(&[node.site]) } {
                    self.during(length, Fault::SlowDisk(node, delay), Fault::SlowDisk(node, Duration::ZERO));
                }
            }
            Kind::DiskFull => self.during(length, Fault::DiskFull(node, true), Fault::DiskFull(node, false)),
            Kind::Quota => {
                for kind in self.dice.some(&WRITE_KINDS, 0.7) {
                    self.during(length, Fault::Quota(node, kind, true), Fault::Quota(node, kind, false));
                }
            }
            Kind::DiskHang if self.dice.chance(0.25) => {
                self.during(2 * length, Fault::HangSnapshots(node, true), Fault::HangSnapshots(node, false));
            }
            Kind::DiskHang => {
                let kind = self.dice.pick(&WRITE_KINDS);
                self.during(2 * length, Fault::Hang(node, kind, true), Fault::Hang(node, kind, false));
            }
            Kind::LongHang => {
                let (kind, length) = (self.dice.pick(&WRITE_KINDS[..2]), self.dice.millis(3000..=9000));
                self.during(length, Fault::Hang(node, kind, true), Fault::Hang(node, kind, false));
            }
            Kind::WriteError => {
                let kind = self.dice.pick(&WRITE_KINDS);
                self.during(length, Fault::FailWrite(node, kind), Fault::Start(node, Return::Intact));
            }
            Kind::TornLog => self.restart(node, Duration::ZERO, length, Return::Torn),
            Kind::DamagedStore => {
                let harm =
                    self.dice.pick(&[Harm::Block, Harm::Block, Harm::CachedBlock, Harm::CachedBlock, Harm::Manifest]);
                self.during(4 * length, Fault::Damage(node, harm), Fault::EmptyCache(node));
            }
            Kind::DamagedLog => self.inject(Fault::Damage(node, Harm::LogEntry))?,
            Kind::UnreadableLog => self.restart(node, Duration::ZERO, length, Return::Unreadable),
            Kind::ForeignDisk => self.restart(node, Duration::ZERO, length, Return::Foreign),
            Kind::Replacements => {
                let harm = self.dice.pick(&[Harm::CachedBlock, Harm::LogEntry]);
                self.inject(Fault::Damage(node, harm))?;
                let others = self.members_of(&[node.site]).into_iter().filter(|&other| other != node);
                (0..)
                    .zip(others)
                    .for_each(|(turn, other)| self.restart(other, turn * length, length / 8, Return::Empty));
            }
            Kind::DamagedLeader | Kind::LateSnapshot | Kind::HalfFilled => {
                self.trouble_catching_up(kind, node.site, length)
            }
            _ => unreachable!("{kind:?} is not a fault of a disk"),
        }
        Ok(())
    }

    /// Keeps some followers away until the log has been trimmed past them, and strikes as they return.
    fn trouble_catching_up(&mut self, kind: Kind, site: SiteId, length: Duration) {
        let mut members = self.members_of(&[site]);
        let Some(leader) = self.leader(site).filter(|_| members.len() > 1) else { return };
        members.retain(|&member| member != leader);
        self.dice.shuffle(&mut members);
        let (behind, current) = members.split_at(members.len() / 2);
        let away = self.dice.millis(1200..=2500);
        self.cut((self.members_of(&[site]), behind.to_vec()), Duration::ZERO, away);
        match kind {
            Kind::LateSnapshot => {}
            Kind::HalfFilled => {
                current.iter().for_each(|&node| self.restart(node, away, Duration::ZERO, Return::Empty));
                behind.iter().for_each(|&node| self.restart(node, away, Duration::ZERO, Return::Intact));
            }
            _ => {
                let harm = self.dice.pick(&[Harm::Block, Harm::CachedBlock, Harm::LogEntry]);
                self.schedule(away, Event::Fault(Fault::Damage(leader, harm)));
                current.iter().for_each(|&node| self.restart(node, away, length / 8, Return::Intact));
            }
        }
    }

    /// `source` has just been asked for a snapshot. Its disk may hang, or it may lose its lead while the transfer waits.
    pub(crate) fn tempt_fate_of_source(&mut self, source: NodeId) {
        if self.is_calm() || !self.mix.faults.kinds.contains(&Kind::LateSnapshot) {
            return;
        }
        let length = self.dice.millis(700..=2000);
        match self.dice.below(8) {
            0 => self.during(length, Fault::HangSnapshots(source, true), Fault::HangSnapshots(source, false)),
            1..=4 => self.cut((vec![source], self.members_of(&[source.site])), Duration::ZERO, length),
            _ => {}
        }
    }

    /// `node` has just written to a disk that was emptied, and may have only part of the log.
    pub(crate) fn tempt_fate_while_filling(&mut self, node: NodeId) {
        if !self.is_calm()
            && self.mix.faults.kinds.contains(&Kind::HalfFilled)
            && let Some(leader) = self.leader(node.site)
            && self.dice.chance(0.3)
        {
            self.schedule(Duration::ZERO, Event::Fault(Fault::Damage(leader, Harm::LogEntry)));
            self.restart(leader, Duration::ZERO, Duration::ZERO, Return::Intact);
        }
    }

    fn is_calm(&self) -> bool {
        self.is_healed || self.now < self.mix.faults.calm
    }

    fn draw_length(&mut self) -> Duration {
        let limit = self.mix.faults.length_max / self.dice.pick(&[1, 1, 4, 40]);
        self.dice.up_to(limit)
    }

    fn during(&mut self, length: Duration, fault: Fault, end: Fault) {
        self.schedule(Duration::ZERO, Event::Fault(fault));
        self.schedule(length, Event::Fault(end));
    }

    fn restart(&mut self, node: NodeId, after: Duration, length: Duration, disk: Return) {
        let stop = if self.dice.chance(0.5) { Fault::Crash(node) } else { Fault::Kill(node) };
        self.schedule(after, Event::Fault(stop));
        self.schedule(after + length, Event::Fault(Fault::Start(node, disk)));
    }

    fn cut_power(&mut self, nodes: Vec<NodeId>, length: Duration) {
        for node in nodes {
            let is_lost = self.mix.faults.kinds.contains(&Kind::EmptyDisk) && self.dice.chance(0.2);
            let disk = if is_lost { self.dice.pick(&[Return::Old, Return::Empty]) } else { Return::Intact };
            let length = length / 2 + self.dice.up_to(length / 2);
            self.during(length, Fault::Crash(node), Fault::Start(node, disk));
        }
    }

    fn stop_gracefully(&mut self, node: NodeId, length: Duration) {
        let (notice, linger, absence) =
            (self.dice.millis(0..=100), self.dice.millis(0..=150), self.dice.millis(0..=400));
        let (stopped, back) = (notice + linger, notice + linger + absence);
        self.schedule(Duration::ZERO, Event::Fault(Fault::BackUp(node)));
        self.schedule(Duration::ZERO, Event::Fault(Fault::HandOver(node)));
        self.schedule(notice, Event::Fault(Fault::Stop(node)));
        let disk = self.dice.pick(&[Return::Intact, Return::Intact, Return::Old, Return::Empty]);
        self.restart(node, stopped, absence, disk);
        self.schedule(stopped, Event::Fault(Fault::BackUp(node)));
        if self.dice.chance(0.5) {
            let again = back + self.dice.millis(0..=800);
            self.restart(node, again, Duration::ZERO, Return::Old);
        }
        let other = self.dice.pick(&self.members_of(&[node.site]));
        let from = self.dice.up_to(back);
        match self.dice.below(3) {
            _ if other == node => {}
            0 => self.restart(other, from, back + length, Return::Intact),
            1 => {
                self.directions(vec![node], vec![other]).into_iter().for_each(|cut| self.cut(cut, from, back + length))
            }
            _ => self.cut_node(other).into_iter().for_each(|cut| self.cut(cut, from, back + length)),
        }
    }

    fn ambush(&mut self, site: SiteId, length: Duration) {
        let mut members = self.members_of(&[site]);
        let Some(leader) = self.leader(site).filter(|_| members.len() > 1) else { return };
        members.retain(|&member| member != leader);
        self.dice.shuffle(&mut members);
        let (behind, forgetful) = members.split_at(members.len() / 2);
        let head_start = self.dice.millis(50..=400);
        let hold_up = self.dice.millis(1000..=2000);
        self.cut((vec![leader], behind.to_vec()), Duration::ZERO, head_start + hold_up + length);
        self.cut((vec![leader], forgetful.to_vec()), head_start, hold_up + length);
        for &node in forgetful {
            self.schedule(Duration::ZERO, Event::Fault(Fault::BackUp(node)));
            let disk = self.dice.pick(&[Return::Old, Return::Empty]);
            self.restart(node, head_start, Duration::ZERO, disk);
        }
    }

    fn cut(&mut self, (from, to): (Vec<NodeId>, Vec<NodeId>), after: Duration, length: Duration) {
        self.schedule(after, Event::Fault(Fault::Cut(from.clone(), to.clone())));
        self.schedule(after + length, Event::Fault(Fault::Mend(from, to)));
    }

    fn cut_links(&mut self) {
        let (sites, share) = (Vec::from_iter(self.placement().sites()), self.dice.pick(&[0.2, 0.4, 0.6]));
        let pairs =
            sites.iter().flat_map(|one| sites.iter().filter(move |other| one < other).map(move |it| (*one, *it)));
        for (one, other) in self.dice.some(&Vec::from_iter(pairs), share) {
            let length = self.dice.up_to(self.mix.faults.length_max);
            for (from, to) in self.directions(self.members_of(&[one]), self.members_of(&[other])) {
                self.during(length, Fault::CutLinks(from.clone(), to.clone()), Fault::MendLinks(from, to));
            }
        }
    }

    fn cut_node(&mut self, node: NodeId) -> Vec<(Vec<NodeId>, Vec<NodeId>)> {
        let mut others = if self.dice.chance(0.5) { self.nodes() } else { self.members_of(&[node.site]) };
        others.retain(|&other| other != node);
        let share = self.dice.pick(&[0.5, 1.0, 1.0]);
        let others = self.dice.some(&others, share);
        self.directions(vec![node], others)
    }

    /// Cuts a site, alone or with others, from all the rest or from some of them.
    fn cut_site(&mut self, site: SiteId) -> Vec<(Vec<NodeId>, Vec<NodeId>)> {
        let (company, share) = self.dice.pick(&[(0.0, 1.0), (0.0, 1.0), (0.0, 0.5), (0.4, 1.0)]);
        let (near, far): (Vec<_>, Vec<_>) =
            self.placement().sites().partition(|&other| other == site || self.dice.chance(company));
        let far = self.dice.some(&far, share);
        self.directions(self.members_of(&near), self.members_of(&far))
    }

    fn directions(&mut self, near: Vec<NodeId>, far: Vec<NodeId>) -> Vec<(Vec<NodeId>, Vec<NodeId>)> {
        match self.dice.below(4) {
            0 => vec![(near, far)],
            1 => vec![(far, near)],
            _ => vec![(near.clone(), far.clone()), (far, near)],
        }
    }

    pub(crate) fn members_of(&self, sites: &[SiteId]) -> Vec<NodeId> {
        sites.iter().flat_map(|&site| self.placement().nodes(site)).collect()
    }
}
