//! The event loop. Events happen one at a time, in the order of their true times, and ties in the order of their making.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHasher;
use tidemark_base::{Fragment, NodeId, Placement, Plan, SiteId, TableId, Tick};
use tidemark_core::{HardState, Input, LockerId, LogState, Message, Role, Status, Store};

use crate::check::{self, Members, Violation};
use crate::coverage::{Coverage, Path};
use crate::dice::Dice;
use crate::fault::{Fault, Return};
use crate::history::History;
use crate::machine::{Machine, Task};
use crate::mix::Mix;
use crate::network::Network;
use crate::program::Place;
use crate::reshaping::Reshaping;
use crate::retiring::Retiring;
use crate::sql::{Address, SqlClients};
use crate::workload::{FIXED_SERIAL, Workload};

pub struct Simulation {
    pub(crate) mix: Mix,
    pub(crate) now: Duration,
    pub(crate) dice: Dice,
    /// By site and member.
    pub(crate) machines: Vec<Vec<Machine>>,
    pub(crate) network: Network,
    pub(crate) workload: Workload,
    pub(crate) history: History,
    pub(crate) sql: Option<Box<SqlClients>>,
    pub(crate) members: Members,
    pub(crate) reshaping: Reshaping,
    pub(crate) retiring: Retiring,
    pub(crate) coverage: Coverage,
    /// Once healed, no fault is drawn or undone, and no more work is drawn.
    pub(crate) is_healed: bool,
    /// Reported once the present event is over. A run goes on for a while after a failure, so no node's work may be left half done.
    pub(crate) wrong_outcome: Option<Violation>,
    /// Whether a fault has made copies differ.
    pub(crate) has_changed_rows: bool,
    /// The furthest that any wall clock has been from the truth.
    pub(crate) wall_error_max: Duration,
    /// Whether an operator has asked for any site to be suspended.
    pub(crate) is_suspension_asked: bool,
    pub(crate) is_upgrade_asked: bool,
    /// The sites in which more than a minority of the disks has been at fault at once, since all were last well.
    pub(crate) majority_at_fault: BTreeSet<SiteId>,
    /// The sites in which that has ever been so.
    pub(crate) majority_was_at_fault: BTreeSet<SiteId>,
    /// The machines of a cluster that was made from the same file, once a foreign disk has been wanted.
    pub(crate) earlier_cluster: Option<Vec<Vec<Machine>>>,
    events: BTreeMap<(Duration, u64), Box<Event>>,
    events_made: u64,
    hasher: FxHasher,
}

/// What a run that broke no promise did.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    pub coverage: Coverage,
    pub events: u64,
    pub simulated: Duration,
    /// Of the time of every event, and of what was sent and answered.
    pub trace_hash: u64,
}

pub(crate) enum Event {
    Deliver {
        from: NodeId,
        to: NodeId,
        message: Message,
    },
    /// Lost if the node has stopped since that start.
    Task {
        node: NodeId,
        start: u32,
        task: Task,
    },
    DrawWork,
    DrawLanes,
    DrawChange,
    DrawRetirement,
    DrawUpgrade,
    UsePlace(NodeId, LockerId, Vec<Bytes>),
    /// A SQL client begins its next attempt.
    SqlAttempt(usize),
    /// It sends the next messages of its attempt.
    SqlExchange(Address),
    DrawFault,
    Fault(Fault),
    Watch,
}

/// How often the nodes' statuses are sampled.
pub(crate) const WATCH_INTERVAL: Duration = Duration::from_millis(100);

impl Simulation {
    /// Starts every node on an empty disk, and with them the mix's workload and faults, if it has any.
    pub fn new(mix: Mix, seed: u64) -> Result<Self, Violation> {
        #[cfg(debug_assertions)]
        tidemark_core::hold_back_steps(|_, _| false);
        #[cfg(debug_assertions)]
        tidemark_core::audit_reused_runs();
        Self::founded_at(mix, seed, None)
    }

    /// As [`Self::new`], with every wall clock set to `wall` if that is given.
    pub(crate) fn founded_at(mix: Mix, seed: u64, wall: Option<Tick>) -> Result<Self, Violation> {
        let placement = &mix.plan.placement;
        let mut simulation = Self {
            now: Duration::ZERO,
            dice: Dice::new(seed),
            machines: placement
                .sites()
                .map(|site| placement.nodes(site).map(|_| Machine::default()).collect())
                .collect(),
            network: Network::default(),
            workload: Workload::new(&mix.placements()),
            history: History::default(),
            sql: mix.has_sql.then(Box::default),
            members: Members::default(),
            reshaping: Reshaping::default(),
            retiring: Retiring::default(),
            coverage: Coverage::default(),
            is_healed: false,
            wrong_outcome: None,
            has_changed_rows: false,
            is_suspension_asked: false,
            is_upgrade_asked: false,
            wall_error_max: Duration::ZERO,
            majority_at_fault: BTreeSet::new(),
            majority_was_at_fault: BTreeSet::new(),
            earlier_cluster: None,
            events: BTreeMap::new(),
            events_made: 0,
            hasher: FxHasher::default(),
            mix,
        };
        simulation.network.weather = simulation.mix.weather;
        let first = simulation.mix.earlier_plans.first().unwrap_or(&simulation.mix.plan);
        simulation.history.settlements.note_plan(0, first.clone());
        for node in simulation.nodes() {
            simulation.machine_mut(node).disk.capacity_bytes = simulation.mix.disk_bytes;
            wall.map_or(Ok(()), |wall| simulation.inject(Fault::SetWallClock(node, wall)))?;
            simulation.inject(Fault::Start(node, Return::Intact))?;
        }
        simulation.schedule(Duration::ZERO, Event::DrawWork);
        simulation.schedule(Duration::from_millis(800), Event::DrawLanes);
        if !simulation.mix.change_gap_max.is_zero() {
            simulation.schedule(Duration::from_millis(1500), Event::DrawChange);
        }
        if let Some(at) = simulation.mix.departure.as_ref().map(|departure| departure.at) {
            simulation.schedule(at, Event::DrawRetirement);
        }
        if simulation.mix.has_upgrade {
            simulation.schedule(simulation.mix.faults.calm, Event::DrawUpgrade);
        }
        if simulation.mix.has_everything {
            simulation.start_sql_under_faults();
        }
        if simulation.mix.has_sql && !simulation.mix.has_everything && !simulation.mix.has_scripted_sql {
            // Making the schema needs every site, so the faults and the loss of packets begin only after that.
            let weather = std::mem::take(&mut simulation.network.weather);
            simulation.schedule(WATCH_INTERVAL, Event::Watch);
            let calm = std::mem::replace(&mut simulation.mix.faults.calm, Duration::MAX);
            simulation.start_sql()?;
            simulation.mix.faults.calm = calm;
            simulation.network.weather = weather;
            simulation.schedule(simulation.mix.faults.calm, Event::DrawFault);
        } else {
            simulation.schedule(simulation.mix.faults.calm, Event::DrawFault);
            simulation.schedule(WATCH_INTERVAL, Event::Watch);
        }
        Ok(simulation)
    }

    pub fn run_for(&mut self, span: Duration) -> Result<(), Violation> {
        self.run_until(span, |_| false).map(drop)
    }

    /// Runs until `is_done`, which is asked after every event, or until `limit` has passed. Says whether it was done.
    pub fn run_until(&mut self, limit: Duration, is_done: impl Fn(&Self) -> bool) -> Result<bool, Violation> {
        let end = self.now + limit;
        while !is_done(self) {
            let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= end) else {
                self.now = end;
                return Ok(false);
            };
            let (key, event) = next.remove_entry();
            self.now = key.0;
            self.note(&key);
            crate::trace::set_time(self.now);
            let happened = self.happen(*event);
            self.wrong_outcome.take().map_or(happened, Err)?;
        }
        Ok(true)
    }

    /// Heals everything, demands progress, and judges the whole history.
    pub fn finish(mut self) -> Result<Report, Violation> {
        // A wrong answer matters more than the standstill that may have followed it.
        let recovery = self.recover();
        if let Err(violation) = &recovery {
            tracing::error!("the first failure, which a later check may hide: {violation}");
            // The receipt of a large update is seen only once that is installed, which is after its client has the answer.
            let _ = self.run_for(Duration::from_secs(2));
        }
        self.check_history()?;
        recovery?;
        if self.mix.faults.checks_amplification {
            self.check_amplification()?;
        }
        if self.mix.faults.has_finale && !self.mix.has_sql {
            self.play_finale()?;
        }
        let trace_hash = self.hasher.finish();
        Ok(Report { coverage: self.coverage, events: self.events_made, simulated: self.now, trace_hash })
    }

    /// Judges all that clients have been told so far.
    pub fn check_history(&mut self) -> Result<(), Violation> {
        match self.mix.has_sql {
            _ if self.has_open_loss() => {}
            true => self.check_sql()?,
            false => {
                let (remains, clock_error) = (self.remains(), self.clock_error());
                let on_the_way = self.retiring.plans.iter().filter(|_| self.retiring.sudden.is_some());
                check::history(
                    &self.history,
                    &Vec::from_iter(self.mix.plans().chain(on_the_way).map(|plan| &**plan)),
                    remains.as_ref(),
                    clock_error,
                    |site, peer| self.network.longest_trip(site, peer),
                    &mut self.coverage,
                )?;
            }
        }
        Ok(())
    }

    /// Goes on under `plan`, without the machines of `site`, which must be down.
    pub(crate) fn take_away(&mut self, site: SiteId, plan: Arc<Plan>) {
        let mut machines: BTreeMap<_, _> = self.placement().sites().zip(std::mem::take(&mut self.machines)).collect();
        self.machines = plan.placement.sites().filter_map(|site| machines.remove(&site)).collect();
        self.events.retain(|_, event| match **event {
            Event::Deliver { from, to, .. } => from.site != site && to.site != site,
            Event::Task { node, .. } => node.site != site,
            _ => true,
        });
        self.workload.holdings = Workload::new(&[&plan.placement]).holdings;
        (self.network.lost, self.mix.plan) = (Some(site), plan);
    }

    /// Whether any read-only transaction or block has statements left to run.
    pub(crate) fn has_open_readers(&self) -> bool {
        self.events.values().any(|event| matches!(**event, Event::Task { task: Task::Read(_), .. }))
    }

    /// The true time since the run began.
    pub fn now(&self) -> Duration {
        self.now
    }

    pub fn coverage(&self) -> &Coverage {
        &self.coverage
    }

    pub fn placement(&self) -> &Placement {
        &self.mix.plan.placement
    }

    /// Where a site is in the lists that go by rank.
    pub(crate) fn rank_of(&self, site: SiteId) -> usize {
        self.placement().index(site)
    }

    pub(crate) fn draw_site(&mut self) -> SiteId {
        let index = self.dice.below(self.machines.len());
        self.placement().site_at(index)
    }

    pub fn nodes(&self) -> Vec<NodeId> {
        self.placement().sites().flat_map(|site| self.placement().nodes(site)).collect()
    }

    /// The rows of `owner` in the table of this name that always exists.
    pub fn place(&self, table: &str, owner: &str) -> Place {
        let table = TableId { layout: self.placement().layout(table), serial: FIXED_SERIAL };
        Place::Fixed(Fragment { table, owner: self.placement().owner_named(owner).expect("there is such an owner") })
    }

    /// `None` if the node is not running.
    pub fn status(&self, node: NodeId) -> Option<Status> {
        self.machine(node).process.as_ref().map(|process| process.node.status(process.clock.read(self.now)))
    }

    /// How many versions a node's store has of the rows in `place`, which must always exist.
    pub fn count_versions(&self, node: NodeId, place: Place) -> usize {
        let Place::Fixed(fragment) = place else { panic!("{place:?} must be looked up") };
        let mut count = 0;
        let visited = self.machine(node).disk.store.versions(&fragment.span(), &mut |_, _| {
            count += 1;
            ControlFlow::Continue(())
        });
        visited.map(|()| count).expect("memory does not fail")
    }

    pub fn store(&self, node: NodeId) -> &dyn Store {
        &*self.machine(node).disk.store
    }

    /// What a node's log has synced.
    pub fn log_state(&self, node: NodeId) -> LogState {
        self.machine(node).disk.log_state()
    }

    /// The term and vote that a node has synced.
    pub fn hard_state(&self, node: NodeId) -> HardState {
        self.machine(node).disk.log_state().hard_state
    }

    /// Of the nodes that think they lead `site`, the one with the latest term.
    pub fn leader(&self, site: SiteId) -> Option<NodeId> {
        let statuses = self.placement().nodes(site).filter_map(|node| Some((node, self.status(node)?)));
        statuses
            .filter(|(_, status)| status.role == Role::Leader)
            .max_by_key(|(_, status)| status.term)
            .map(|(node, _)| node)
    }

    pub(crate) fn name(&self, node: NodeId) -> String {
        self.placement().node_name(node)
    }

    pub(crate) fn machine(&self, node: NodeId) -> &Machine {
        &self.machines[self.rank_of(node.site)][usize::from(node.member)]
    }

    pub(crate) fn machine_mut(&mut self, node: NodeId) -> &mut Machine {
        &mut self.machines[self.mix.plan.placement.index(node.site)][usize::from(node.member)]
    }

    pub(crate) fn schedule(&mut self, delay: Duration, event: Event) {
        self.schedule_at(self.now + delay, event);
    }

    pub(crate) fn schedule_at(&mut self, at: Duration, event: Event) {
        self.events_made += 1;
        self.events.insert((at, self.events_made), Box::new(event));
    }

    /// Adds to the trace hash.
    pub(crate) fn note(&mut self, fact: &impl Hash) {
        fact.hash(&mut self.hasher);
    }

    /// The most that two nodes can have disagreed about the time.
    fn clock_error(&self) -> Duration {
        2 * (self.wall_error_max + self.now * self.mix.faults.drift_ppm_max / 1_000_000)
    }

    fn happen(&mut self, event: Event) -> Result<(), Violation> {
        match event {
            Event::Deliver { from, to, message } if self.network.drops(from, to, &message) => Ok(()),
            Event::Deliver { from, to, .. } if !self.are_on_speaking_terms(from, to) => Ok(()),
            Event::Deliver { from, to, message } => self.perform(to, Task::Input(Input::Message { from, message })),
            Event::Task { node, start, task } if start == self.machine(node).starts => self.perform(node, task),
            Event::Task { .. } => Ok(()),
            Event::DrawWork
            | Event::DrawChange
            | Event::DrawRetirement
            | Event::DrawUpgrade
            | Event::UsePlace(..)
            | Event::DrawFault
            | Event::Fault(_)
                if self.is_healed =>
            {
                Ok(())
            }
            Event::DrawWork => self.draw_work(),
            Event::UsePlace(node, locker, keys) => self.go_on_from_place(node, locker, keys),
            Event::SqlAttempt(_) if self.is_healed => Ok(()),
            Event::SqlAttempt(client) => self.advance_client(client),
            Event::SqlExchange(address) => self.continue_attempt(address),
            Event::DrawFault => self.draw_fault(),
            Event::Fault(fault) => self.inject(fault),
            Event::DrawLanes => {
                self.draw_lanes();
                Ok(())
            }
            Event::DrawChange => {
                self.draw_change();
                Ok(())
            }
            Event::DrawRetirement => {
                self.draw_retirement();
                Ok(())
            }
            Event::DrawUpgrade => self.draw_upgrade(),
            Event::Watch => self.watch(),
        }
    }

    pub(crate) fn note_slow(&mut self, node: NodeId) {
        self.machine_mut(node).was_slow_until = self.now + WATCH_INTERVAL;
    }

    /// What a server does in the background: it reads its free space, and scrubs.
    fn watch_disk(&mut self, node: NodeId) -> Result<(), Violation> {
        let disk = &self.machine(node).disk;
        if disk.capacity_bytes.is_some() {
            self.perform(node, Task::Input(Input::FreeSpace(disk.free_bytes())))?;
        }
        let chance = if self.is_healed { 0.2 } else { self.mix.faults.scrubbing };
        if self.machine(node).disk.rot.is_anywhere() && self.dice.chance(chance) {
            self.inject(Fault::Scrub(node))?;
        }
        if !self.is_healed && !self.machines[self.rank_of(node.site)].iter().any(Machine::is_at_fault) {
            self.majority_at_fault.remove(&node.site);
        }
        self.check_hung_disk_is_borne(node)
    }

    fn watch(&mut self) -> Result<(), Violation> {
        for node in self.nodes() {
            self.perform(node, Task::ReadWallClock)?;
            if self.mix.has_unique_indexes {
                self.perform(node, Task::Chores)?;
            }
            let machine = self.machine(node);
            if machine.disk_delay > Duration::ZERO
                || machine.disk.is_holding_up_writes()
                || machine.process.as_ref().is_some_and(|process| process.backlog.is_some())
            {
                self.note_slow(node);
            }
            self.watch_disk(node)?;
            let (status, until) = (self.status(node), self.now + WATCH_INTERVAL);
            let is_cut = self.placement().nodes(node.site).any(|other| self.network.is_cut(node, other));
            let is_catching_up = |it: &Status| !it.serving || !it.voter || it.storage.snapshot_from.is_some();
            if is_cut || self.machine(node).disk.is_full || status.as_ref().is_none_or(is_catching_up) {
                self.machine_mut(node).was_absent_until = until;
            }
            let Some(status) = status else { continue };
            if status.role == Role::Leader {
                self.machine_mut(node).led_until = until;
            }
            if self.has_overrun_short_stream(&status) {
                self.history.troubles.note(self.now);
            }
            self.members.check_status(node, &status)?;
            self.check_for_false_alarms(&status)?;
            self.check_format(&status)?;
            if status.leading.streams.iter().any(|stream| stream.reseeding) && self.dice.chance(0.2) {
                self.tempt_fate(node);
            }
            self.watch_change(node, &status);
            self.coverage.note_status(&status);
            let period = status.leading.tides.period_ms;
            let before = std::mem::replace(&mut self.machine_mut(node).period_ms, period);
            self.coverage.reach_if(0 < before && before < period, Path::PeriodLengthened);
        }
        self.look_for_trouble();
        self.schedule(WATCH_INTERVAL, Event::Watch);
        Ok(())
    }
}
