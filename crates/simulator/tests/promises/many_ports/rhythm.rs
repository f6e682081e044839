//! Among many ports, two that have little business tell each other no more than they need, and lose no promise by that.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use tidemark_core::Refusal;

use super::*;

#[test]
fn quiet_ports_ping_half_as_often_and_a_booking_still_never_waits() -> Script {
    let mut ports = Ports::quiet_among_many(|_| ())?;
    let counts = ports.count("pings");
    ports.cluster.run_for(millis(10_000))?;
    assert_eq!(counts.borrow().len(), 20);
    assert!(counts.borrow().values().all(|count| (44..=50).contains(count)), "{counts:?}");
    let sent = ports.send_seldom(40)?;
    assert!(ports.longest_wait(&sent)? < LOCAL, "{:?}", ports.longest_wait(&sent));
    ports.cluster.finish().map(drop)
}

#[test]
fn calls_keep_up_the_proof_over_the_longest_link() -> Script {
    let mut ports = Ports::quiet_among_many(|mix| set_round_trip(mix, (0, 4), 350))?;
    let sent = ports.send_seldom(60)?;
    assert!(ports.longest_wait(&sent)? < LOCAL, "{:?}", ports.longest_wait(&sent));
    ports.cluster.finish().map(drop)
}

#[test]
fn a_link_that_is_cut_between_two_calls_costs_no_refusal_and_no_wait_if_writes_were_using_it() -> Script {
    let cuts: [&[_]; 3] = [&[(0, 4)], &[(4, 0)], &[(0, 4), (4, 0)]];
    for (links, after_ms) in cuts.into_iter().flat_map(|links| [0, 70, 140].map(|ms| (links, ms))) {
        for (writes_before, wait_max) in [(0, millis(200)), (8, LOCAL)] {
            let mut ports = Ports::quiet_among_many(|_| ())?;
            ports.send_seldom(writes_before)?;
            ports.cluster.run_for(millis(after_ms))?;
            ports.strike(Fault::CutLinks, links)?;
            let sent = ports.send_seldom(20)?;
            assert!(ports.longest_wait(&sent)? < wait_max, "{links:?}: {:?}", ports.longest_wait(&sent));
            ports.cluster.finish()?;
        }
    }
    Ok(())
}

#[test]
fn a_write_is_refused_half_a_second_after_its_quiet_port_is_cut_off_one_way() -> Script {
    let (to, from) = ([0, 1, 2, 3].map(|other| (4, other)), [0, 1, 2, 3].map(|other| (other, 4)));
    for (links, after_ms) in [to, from].into_iter().flat_map(|links| [0, 70, 140].map(|ms| (links, ms))) {
        let (mut ports, last) = (Ports::quiet_among_many(|_| ())?, SiteId(4));
        ports.cluster.run_for(millis(after_ms))?;
        ports.strike(Fault::CutLinks, &links)?;
        ports.cluster.run_for(millis(500))?;
        let outcome = ports.cluster.write(node_of(last), vec![ports.change("slots", last)])?;
        assert!(matches!(outcome, Outcome::Refused(Refusal::Unreachable(_))), "{outcome:?}");
        ports.cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_leader_that_is_killed_or_paused_between_two_calls_costs_the_other_ports_no_refusal() -> Script {
    let faults = [(Fault::Kill as fn(NodeId) -> Fault, LOCAL), (Fault::Pause, millis(150))];
    for ((fault, wait_max), after_ms) in faults.into_iter().flat_map(|fault| [0, 70, 140].map(|ms| (fault, ms))) {
        let mut ports = Ports::quiet_among_many(|mix| {
            let plan = Arc::make_mut(&mut mix.plan);
            let mut spec = plan.placement.spec().clone();
            spec.sites[0].1 = 3;
            plan.placement = Placement::new(spec);
        })?;
        ports.cluster.run_for(millis(after_ms))?;
        ports.cluster.inject(fault(ports.cluster.leader(SiteId(0)).expect("it has one")))?;
        let mut sent = Vec::new();
        for step in 0..20 {
            for site in (1..5).map(SiteId) {
                let id = ports.cluster.submit(node_of(site), ports.booking(site, step))?;
                sent.push(Sent { id, site, step, at: ports.cluster.now() });
            }
            ports.cluster.run_for(millis(113))?;
        }
        assert!(ports.longest_wait(&sent)? < wait_max, "{:?}", ports.longest_wait(&sent));
        ports.cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_neighbour_that_holds_nothing_gets_no_marks() -> Script {
    let mut ports = Ports::quiet_among_many(|mix| {
        let plan = Arc::make_mut(&mut mix.plan);
        let mut spec = plan.placement.spec().clone();
        spec.copies.values_mut().for_each(|owners| owners.get_mut("P0").unwrap().retain(|it| it != "P4"));
        plan.placement = Placement::new(spec);
    })?;
    let counts = ports.count("packets");
    ports.cluster.run_for(100 * millis(72))?;
    let [to_holder, to_neighbour] = [3, 4].map(|to| counts.borrow()[&(SiteId(0), SiteId(to))]);
    assert!(to_holder >= 99 && to_neighbour <= 4, "{to_holder} and {to_neighbour} in 100 phases");
    ports.cluster.finish().map(drop)
}

#[test]
fn ports_with_short_links_step_at_different_instants_and_their_copies_are_no_older_for_it() -> Script {
    let mut ports = Ports::quiet_among_many(|mix| {
        Arc::make_mut(&mut mix.plan).round_trips.iter_mut().flatten().for_each(|it| *it /= 5);
        set_round_trip(mix, (0, 4), 300);
    })?;
    let log_ends = |ports: &Ports| [1, 2, 3].map(|site| ports.cluster.status(node_of(SiteId(site))).unwrap().log_last);
    let (mut together, mut oldest_ms, first) = (0, 0, log_ends(&ports));
    for _ in 0..2000 {
        let before = log_ends(&ports);
        ports.cluster.run_for(millis(2))?;
        together += usize::from(log_ends(&ports).iter().zip(before).all(|(&after, before)| after > before));
        let copies = ports.cluster.status(node_of(SiteId(1))).unwrap().copies;
        oldest_ms = copies.iter().map(|copy| copy.lag_ms).fold(oldest_ms, u64::max);
    }
    // A phase is 175 ms, and a quiet port logs a mark with its own next step.
    assert!(log_ends(&ports).iter().zip(first).all(|(last, first)| (22..=24).contains(&(last - first))));
    assert!(together == 0 && oldest_ms <= 2 * 175 + 175 / 3, "{together} together, and {oldest_ms} ms old");
    ports.cluster.finish().map(drop)
}

#[test]
fn a_long_link_that_is_steadily_a_little_slow_needs_no_more_calls_for_that() -> Script {
    let mut ports = Ports::quiet_among_many(|mix| set_round_trip(mix, (0, 4), 300))?;
    ports.cluster.inject(Fault::SlowSite(SiteId(4), millis(90)))?;
    ports.cluster.run_for(millis(10_000))?;
    let counts = ports.count("pings");
    ports.cluster.run_for(millis(10_000))?;
    let calls = counts.borrow()[&(SiteId(4), SiteId(0))];
    assert!(calls < 200, "{calls} in ten seconds");
    let sent = ports.send_seldom(60)?;
    assert!(ports.longest_wait(&sent)? < LOCAL, "{:?}", ports.longest_wait(&sent));
    ports.cluster.finish().map(drop)
}

fn set_round_trip(mix: &mut Mix, (one, other): (usize, usize), ms: u64) {
    let round_trips = &mut Arc::make_mut(&mut mix.plan).round_trips;
    (round_trips[one][other], round_trips[other][one]) = (millis(ms), millis(ms));
}

impl Ports {
    /// Five with two lanes, which have had no transaction for a while.
    pub(super) fn quiet_among_many(adjust: impl FnOnce(&mut Mix)) -> Result<Self, Violation> {
        let mut ports = Self::new(5, |mix| {
            mix.tuning.clocks.many_sites = 5;
            adjust(mix)
        })?;
        let Place::Fixed(slots) = ports.place("slots", SiteId(0)) else { unreachable!("it always exists") };
        ports.cluster.choose_lanes(SiteId(0), [(slots.table, Some(counter_up_to(1)))].into());
        ports.send(1500, |ports, site, _| vec![ports.change("slots", site)])?;
        ports.cluster.run_for(millis(8000))?;
        Ok(ports)
    }

    /// Sends a booking to each port every 113 ms, which is too few to hurry the pings.
    fn send_seldom(&mut self, count: u16) -> Result<Vec<Sent>, Violation> {
        let mut sent = Vec::new();
        for step in 0..count {
            sent.extend(self.send(20, |ports, site, _| ports.booking(site, step))?);
            self.cluster.run_for(millis(93))?;
        }
        Ok(sent)
    }

    /// The messages of one `kind` from now on, by sender and receiver.
    fn count(&mut self, kind: &'static str) -> Rc<RefCell<BTreeMap<(SiteId, SiteId), u32>>> {
        let counts = Rc::new(RefCell::new(BTreeMap::new()));
        let shared = counts.clone();
        self.cluster.tap_with_detours(move |from, to, message| {
            *shared.borrow_mut().entry((from.site, to.site)).or_default() += u32::from(message.kind() == kind);
        });
        counts
    }
}
