//! Who waits for whom, among ports that all copy each other's rows and are all 100 ms apart.
//!
//! A tide would have to visit them all. Unless a script says otherwise, `slots` are late and `berths` are early.

mod cycles;
mod detours;
mod outages;
mod own_links;
mod rhythm;
mod slow_lines;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_base::{Fragment, NodeId, Placement, PlacementSpec, Plan, Settings, SiteId, TableId};
use tidemark_core::{Finished, Outcome};
use tidemark_simulator::{Fault, Mix, Op, Place, Simulation, Violation, counter_up_to};

use crate::cluster::{Script, millis, start_with, with_late_tables};

/// Less than any link takes one way.
const LOCAL: Duration = Duration::from_millis(30);
/// A phase is 72 ms here. A replan waits for the next that suits it, and then for the lead.
const REPLAN_MAX: Duration = Duration::from_millis(300);
/// No clock stands for a copy that is further behind it than this. See journal/sick-port.md.
const COPY_LAG_MAX: Duration = Duration::from_millis(600);

#[test]
fn a_replan_waits_no_longer_among_ten_ports_than_among_three() -> Script {
    for count in [3, 10] {
        let mut ports = Ports::with_two_lanes(count)?;
        let sent = ports.send(2000, Ports::replan)?;
        assert!(ports.longest_wait(&sent)? < REPLAN_MAX, "{count} ports: {:?}", ports.longest_wait(&sent));
        ports.cluster.finish()?;
    }
    Ok(())
}

#[test]
fn the_last_port_of_a_long_chain_of_relays_can_replan_with_the_first_ones_rows() -> Script {
    let (first, last) = (SiteId(0), SiteId(9));
    let mut ports = Ports::new(10, |mix| {
        let plan = std::sync::Arc::make_mut(&mut mix.plan);
        plan.round_trips.iter_mut().flatten().for_each(|round_trip| *round_trip *= 2);
        plan.lags.iter_mut().for_each(|lag| *lag *= 2);
        plan.relays = (2..10).map(|holder| ((first, SiteId(holder)), (1..holder).map(SiteId).collect())).collect();
        // So no late fragment takes the stream off its relays.
        let mut spec = plan.placement.spec().clone();
        spec.copies.get_mut("slots").unwrap().remove("P0");
        plan.placement = Placement::new(spec);
    })?;
    let Place::Fixed(slots) = ports.place("slots", first) else { unreachable!("it always exists") };
    ports.cluster.choose_lanes(first, [(slots.table, Some(counter_up_to(1)))].into());
    ports.send(5000, |ports, site, _| vec![ports.change("slots", site)])?;
    assert!(ports.cluster.status(node_of(last)).unwrap().leading.lanes.has_late_lane);
    for _ in 0..5 {
        let replan = vec![Op::Get(ports.place("berths", first), 0), ports.change("berths", last)];
        let outcome = ports.cluster.write(node_of(last), replan)?;
        assert!(matches!(outcome, Outcome::Finished(_)), "{outcome:?}");
    }
    ports.cluster.finish().map(drop)
}

#[test]
fn a_port_with_slow_disks_holds_up_no_other_and_all_are_well_three_seconds_after_the_cure() -> Script {
    let (mut ports, sick) = (Ports::with_two_lanes(5)?, SiteId(2));
    let others = |sent: Vec<Sent>| Vec::from_iter(sent.into_iter().filter(|sent| sent.site != sick));
    ports.cluster.inject(Fault::SlowDisk(node_of(sick), millis(400)))?;
    let at_first = others(ports.send(2500, Ports::booking)?);
    let bookings = others(ports.send(2000, Ports::booking)?);
    let replans = others(ports.send(2000, Ports::replan)?);
    assert!(ports.longest_wait(&at_first)?.max(ports.longest_wait(&bookings)?) < LOCAL);
    // By now the sick port promises far enough ahead, unless a sync takes much longer than the last few did.
    for (sent, (_, finished)) in bookings.iter().zip(ports.results(&bookings)?) {
        let limit = if ports.partner(sent.site, sent.step) == sick { COPY_LAG_MAX } else { millis(100) };
        assert!(finished.lag < limit, "T{} at {:?} had a lag of {:?}", sent.id, sent.site, finished.lag);
    }
    let fresh = ports.results(&bookings)?.into_iter().filter(|(_, finished)| finished.lag < LOCAL).count();
    assert!(fresh * 4 > bookings.len() * 3, "only {fresh} of {} ran at the present", bookings.len());
    assert!(ports.longest_wait(&replans)? < REPLAN_MAX + millis(200), "{:?}", ports.longest_wait(&replans));

    ports.cluster.inject(Fault::SlowDisk(node_of(sick), Duration::ZERO))?;
    ports.check_recovery()
}

#[test]
fn beside_a_port_that_is_200_ms_slower_nothing_is_refused_and_all_are_well_three_seconds_after_the_cure() -> Script {
    let (mut ports, sick) = (Ports::with_two_lanes(5)?, SiteId(2));
    ports.cluster.inject(Fault::SlowSite(sick, millis(200)))?;
    let replans = ports.send(4000, Ports::replan)?;
    let bookings = ports.send(1000, Ports::booking)?;
    assert!(ports.longest_wait(&bookings)? < LOCAL);
    assert!(ports.longest_wait(&replans)? < millis(1200), "{:?}", ports.longest_wait(&replans));

    ports.cluster.inject(Fault::SlowSite(sick, Duration::ZERO))?;
    ports.check_recovery()
}

/// Each turn then takes a tour of all the ports, which is five phases.
#[test]
fn late_writers_that_all_read_both_their_neighbours_exactly_do_not_fall_behind() -> Script {
    let mut ports = Ports::with_two_lanes(7)?;
    let sent = ports.send(6000, |ports, site, _| {
        let reads = [1, ports.count - 1].map(|step| Op::Get(ports.place("slots", ports.after(site, step)), 0));
        [reads.into(), vec![ports.change("slots", site)]].concat()
    })?;
    assert!(ports.longest_wait(&sent)? < millis(1200), "{:?}", ports.longest_wait(&sent));
    ports.cluster.finish().map(drop)
}

#[test]
fn a_new_index_of_a_late_table_is_late_from_its_first_write() -> Script {
    let mut ports = Ports::with_two_lanes(3)?;
    let with_index = |ports: &Ports, site, step| {
        let Place::Fixed(Fragment { table, owner }) = ports.place("slots", site) else { unreachable!() };
        let index = Fragment { table: TableId { serial: TableId::INDEX | 7, ..table }, owner };
        [ports.booking(site, step), vec![Op::put(Place::Fixed(index), 0)]].concat()
    };
    // The first must wait until the present has reached the early clock, like those of any fragment that moves.
    ports.send(500, with_index)?;
    let sent = ports.send(500, with_index)?;
    assert!(ports.longest_wait(&sent)? < LOCAL, "{:?}", ports.longest_wait(&sent));
    ports.cluster.finish().map(drop)
}

#[test]
fn with_one_lane_a_large_batch_runs_before_the_tide_comes_but_for_those_that_read_the_port_just_above() -> Script {
    let mut ports = Ports::new(4, |mix| mix.tuning.clocks.head_start_from = 8)?;
    ports.send(4000, Ports::replan)?;
    let (last, sent) = (SiteId(3), ports.send(1000, Ports::replan)?);
    // For each tide at the last port: when those that read the port above were answered, and when the others were.
    let mut answers: BTreeMap<_, [BTreeSet<_>; 2]> = BTreeMap::new();
    for (sent, (_, finished)) in sent.iter().zip(ports.results(&sent)?).filter(|(sent, _)| sent.site == last) {
        let reads_above = ports.partner(last, sent.step) == SiteId(2);
        answers.entry(finished.position.tick).or_default()[usize::from(reads_above)]
            .extend(ports.cluster.ended_at(sent.id));
    }
    let firsts = answers.values().filter_map(|[others, readers]| others.first().zip(readers.first()));
    let head_starts: Vec<_> = firsts.map(|(other, reader)| reader.saturating_sub(*other)).collect();
    assert!(head_starts.len() > 2 && head_starts.iter().all(|&it| it > millis(15)), "{head_starts:?}");
    ports.cluster.finish().map(drop)
}

struct Ports {
    cluster: Simulation,
    count: u16,
}

struct Sent {
    id: u64,
    site: SiteId,
    step: u16,
    at: Duration,
}

impl Ports {
    /// The scripts choose the lanes, so the chooser never takes a second look.
    fn new(count: u16, adjust: impl FnOnce(&mut Mix)) -> Result<Self, Violation> {
        let names: BTreeSet<_> = (0..count).map(|site| format!("P{site}")).collect();
        let others = |owner: &String| (owner.clone(), names.iter().filter(|&name| name != owner).cloned().collect());
        let spec = PlacementSpec {
            sites: names.iter().map(|name| (name.clone(), 1)).collect(),
            copies: ["berths", "slots"].map(|table| (table.into(), names.iter().map(others).collect())).into(),
            ..PlacementSpec::default()
        };
        let from = |from| (0..count).map(|to| millis(if from == to { 0 } else { 100 })).collect();
        let mut mix = Mix::quiet(Plan {
            placement: Placement::new(spec),
            round_trips: (0..count).map(from).collect(),
            relays: BTreeMap::new(),
            addresses: Default::default(),
            lags: (0..count).map(|rank| millis(52) * rank.into()).collect(),
            stops: Vec::new(),
            settings: Settings::default(),
        });
        mix.tuning.clocks.choice_interval = Duration::from_secs(3600);
        adjust(&mut mix);
        let mut ports = Self { cluster: start_with(with_late_tables(mix, &["berths"]))?, count };
        ports
            .send(20, |ports, site, _| ["berths", "slots"].map(|table| Op::put(ports.place(table, site), 0)).into())?;
        ports.cluster.run_for(millis(1000))?;
        Ok(ports)
    }

    fn with_two_lanes(count: u16) -> Result<Self, Violation> {
        Self::new(count, |_| ())?.split_lanes()
    }

    fn split_lanes(self) -> Result<Self, Violation> {
        let mut ports = self;
        let Place::Fixed(slots) = ports.place("slots", SiteId(0)) else { unreachable!("it always exists") };
        ports.cluster.choose_lanes(SiteId(0), [(slots.table, Some(counter_up_to(1)))].into());
        ports.send(1500, Self::booking)?;
        ports.send(1500, Self::replan)?;
        Ok(ports)
    }

    /// Sends a transaction to each port every 20 ms.
    fn send(&mut self, for_ms: u16, ops: impl Fn(&Self, SiteId, u16) -> Vec<Op>) -> Result<Vec<Sent>, Violation> {
        let mut sent = Vec::new();
        for step in 0..for_ms / 20 {
            for site in (0..self.count).map(SiteId) {
                let id = self.cluster.submit(node_of(site), ops(self, site, step))?;
                sent.push(Sent { id, site, step, at: self.cluster.now() });
            }
            self.cluster.run_for(millis(20))?;
        }
        Ok(sent)
    }

    fn booking(&self, site: SiteId, step: u16) -> Vec<Op> {
        let partner = self.partner(site, step);
        let has_room = Op::Summarize { place: self.place("slots", partner), key: Some(0), summary: counter_up_to(1) };
        vec![has_room, Op::Get(self.place("berths", partner), 0), self.change("slots", site)]
    }

    fn replan(&self, site: SiteId, step: u16) -> Vec<Op> {
        vec![Op::Get(self.place("berths", self.partner(site, step)), 0), self.change("berths", site)]
    }

    fn check_recovery(mut self) -> Script {
        self.send(3000, Self::replan)?;
        let (replans, bookings) = (self.send(1000, Self::replan)?, self.send(500, Self::booking)?);
        assert!(self.longest_wait(&replans)? < REPLAN_MAX, "{:?}", self.longest_wait(&replans));
        assert!(self.longest_wait(&bookings)? < LOCAL);
        let lag = self.results(&bookings)?.into_iter().map(|(_, finished)| finished.lag).max().expect("some were sent");
        assert!(lag < LOCAL, "a booking had a lag of {lag:?}");
        self.cluster.finish().map(drop)
    }

    /// How long each took. All must commit.
    fn results(&mut self, sent: &[Sent]) -> Result<Vec<(Duration, Finished)>, Violation> {
        let result = |&Sent { id, site, at, .. }| match self.cluster.await_outcome(id)? {
            Outcome::Finished(finished) => Ok((self.cluster.ended_at(id).expect("it has ended") - at, finished)),
            other => panic!("T{id}, sent to {site:?} at {at:?}, ended with {other:?}"),
        };
        sent.iter().map(result).collect()
    }

    fn longest_wait(&mut self, sent: &[Sent]) -> Result<Duration, Violation> {
        Ok(self.results(sent)?.into_iter().map(|(took, _)| took).max().expect("some were sent"))
    }

    /// Each of the others in turn.
    fn partner(&self, site: SiteId, step: u16) -> SiteId {
        self.after(site, 1 + step % (self.count - 1))
    }

    fn after(&self, site: SiteId, places: u16) -> SiteId {
        SiteId((site.0 + places) % self.count)
    }

    /// A write that leaves the row's summary as it is.
    fn change(&self, table: &str, site: SiteId) -> Op {
        Op::Add { place: self.place(table, site), key: 0, amount: 0 }
    }

    fn place(&self, table: &str, site: SiteId) -> Place {
        self.cluster.place(table, self.cluster.placement().site_name(site))
    }
}

fn node_of(site: SiteId) -> NodeId {
    NodeId { site, member: 0 }
}
