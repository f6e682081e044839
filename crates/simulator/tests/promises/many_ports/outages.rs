//! Sales go on beside a port that is slow, and under `outages = "carry"` also without one that is lost.

use tidemark_base::OutagePolicy;
use tidemark_core::{OutageStatus, Refusal};
use tidemark_simulator::EPOCH;

use super::*;

#[test]
fn no_booking_is_refused_whichever_port_is_lost_and_it_is_an_eager_peer_again_after_the_heal() -> Script {
    for lost in [0, 2, 4].map(SiteId) {
        let mut ports = Ports::carrying(5)?;
        ports.cluster.run_for(millis(500))?;
        ports.part(&[lost], Fault::Cut)?;
        let at_first = ports.send_beside(&[lost], 1500, Ports::booking)?;
        ports.results(&at_first)?;
        let bookings = ports.send_beside(&[lost], 3000, Ports::booking)?;
        assert!(ports.longest_wait(&bookings)? < LOCAL, "{lost:?}: {:?}", ports.longest_wait(&bookings));
        assert!(ports.results(&bookings)?.iter().all(|(_, finished)| finished.lag < LOCAL));
        let replans = ports.send_beside(&[lost], 1000, Ports::replan)?;
        assert!(ports.longest_wait(&replans)? < REPLAN_MAX + millis(120), "{:?}", ports.longest_wait(&replans));
        let (name, OutageStatus { suspended, carried, .. }) = (format!("P{}", lost.0), ports.outages(SiteId(3)));
        assert_eq!((suspended, carried), (Vec::from_iter((lost.0 < 3).then(|| name.clone())), vec![name]));

        ports.part(&[lost], Fault::Mend)?;
        ports.send(2500, Ports::booking)?;
        let replans = ports.send(500, Ports::replan)?;
        ports.results(&replans)?;
        let OutageStatus { suspended, carried, .. } = ports.outages(SiteId(3));
        assert_eq!((suspended, carried), (vec![], vec![]));
        ports.cluster.finish()?;
    }
    Ok(())
}

#[test]
fn the_larger_side_of_a_split_goes_on_and_the_smaller_changes_nothing_that_others_could_notice() -> Script {
    let (mut ports, few) = (Ports::carrying(8)?, [0, 1, 2].map(SiteId));
    ports.cluster.run_for(millis(500))?;
    ports.part(&few, Fault::Cut)?;
    let bookings = ports.send_beside(&few, 2000, Ports::booking)?;
    ports.results(&bookings)?;
    for site in few {
        let sell_out = Op::Add { place: ports.place("slots", site), key: 0, amount: 1 };
        for visible in [ports.change("berths", site), sell_out] {
            let outcome = ports.cluster.write(node_of(site), vec![ports.change("slots", site), visible])?;
            assert!(matches!(outcome, Outcome::Refused(Refusal::Unreachable(_))), "{outcome:?}");
        }
        let plain = ports.cluster.write(node_of(site), vec![ports.change("slots", site)])?;
        assert!(matches!(plain, Outcome::Finished(_)), "{plain:?}");
    }
    ports.cluster.finish().map(drop)
}

#[test]
fn witnesses_cost_a_booking_nothing_and_a_replan_one_round_trip_and_are_seven_among_many_ports() -> Script {
    let mut ports = Ports::carrying(12)?;
    assert_eq!(ports.outages(SiteId(5)).witnesses.len(), 7);
    let (bookings, replans) = (ports.send(500, Ports::booking)?, ports.send(500, Ports::replan)?);
    assert!(ports.longest_wait(&bookings)? < LOCAL);
    assert!(ports.longest_wait(&replans)? < REPLAN_MAX + millis(120), "{:?}", ports.longest_wait(&replans));
    ports.cluster.finish().map(drop)
}

#[test]
fn standing_fences_keep_ahead_of_the_time_at_a_port_whose_clock_is_fast() -> Script {
    let mut ports = Ports::carrying_among_many(|_| ())?;
    ports.cluster.inject(Fault::SetWallClock(node_of(SiteId(0)), EPOCH + ports.cluster.now() + millis(200)))?;
    // A quiet holder logs a postponement only with its own next step, which may be a little late.
    ports.check_fences_keep_ahead(20)
}

#[test]
fn only_the_rows_that_a_lost_port_may_have_been_changing_are_refused() -> Script {
    let (mut ports, lost, reader) = (Ports::carrying(5)?, SiteId(0), SiteId(3));
    ports.cluster.run_for(millis(500))?;
    let replan = ports.cluster.submit(node_of(lost), vec![Op::put(ports.place("berths", lost), 7)])?;
    // The receipts are on their way, and the update will reach nobody.
    ports.cluster.run_for(millis(80))?;
    ports.cluster.inject(Fault::Cut(vec![node_of(lost)], ports.all_but(&[lost])))?;
    assert!(matches!(ports.cluster.await_outcome(replan)?, Outcome::Finished(_)));
    ports.cluster.run_for(millis(1500))?;
    let mut read = |table, key| {
        let ops = vec![Op::Get(ports.place(table, lost), key), ports.change("slots", reader)];
        ports.cluster.write(node_of(reader), ops)
    };
    assert!(matches!(read("berths", 0)?, Outcome::Finished(_)));
    for outcome in [read("berths", 7)?, read("slots", 0)?] {
        assert!(matches!(outcome, Outcome::Refused(Refusal::Behind { site, .. }) if site == lost), "{outcome:?}");
    }
    ports.cluster.finish().map(drop)
}

/// Every witness has a replan and its closing, or has had them so long that it has forgotten both. One holder has neither.
#[cfg(debug_assertions)]
#[test]
fn a_holder_that_lacks_a_change_does_not_read_past_it_whether_or_not_the_witnesses_still_list_it() {
    use tidemark_core::Mistake::{ClosedIsSettled, ForgetWithoutFloor};
    for (later_replans_ms, mistake) in [(20, ClosedIsSettled), (1500, ForgetWithoutFloor)] {
        let read_past_change = || -> Script {
            let (mut ports, lost, reader) = (Ports::carrying(5)?, SiteId(0), SiteId(3));
            ports.cluster.inject(Fault::Cut(vec![node_of(lost)], vec![node_of(reader)]))?;
            ports.cluster.submit(node_of(lost), vec![Op::put(ports.place("berths", lost), 7)])?;
            ports.send(later_replans_ms, |ports, site, _| vec![ports.change("berths", site)])?;
            ports.cluster.run_for(millis(400))?;
            ports.part(&[lost], Fault::Cut)?;
            ports.cluster.run_for(millis(1500))?;
            let ops = vec![Op::Get(ports.place("berths", lost), 7), ports.change("slots", reader)];
            ports.cluster.write(node_of(reader), ops)?;
            ports.cluster.finish().map(drop)
        };
        read_past_change().unwrap();
        let caught = mistake.plant(read_past_change).unwrap_err();
        assert_eq!(caught.concern, tidemark_simulator::Concern::Serializability, "{caught}");
    }
}

/// The lost port comes back just as a distant holder is cut off, and its clock leaps past the vouches that this holder still has.
fn misses_a_sell_out_above_a_vouch(round_trip: Duration) -> Result<bool, Violation> {
    let (owner, reader) = (SiteId(0), SiteId(4));
    let adjust = |mix: &mut Mix| {
        let plan = std::sync::Arc::make_mut(&mut mix.plan);
        plan.settings.outages = OutagePolicy::Carry;
        let link = |from, to| match (from, to) {
            _ if from == to => Duration::ZERO,
            (4, _) | (_, 4) => round_trip,
            _ => millis(10),
        };
        plan.round_trips = (0..5).map(|from| (0..5).map(|to| link(from, to)).collect()).collect();
    };
    let mut ports = Ports::new(5, adjust)?.split_lanes()?;
    ports.cluster.run_for(millis(3000))?;
    ports.part(&[owner], Fault::Cut)?;
    ports.cluster.run_for(millis(3000))?;
    let booking = ports.booking(reader, 0);
    assert!(matches!(ports.cluster.write(node_of(reader), booking.clone())?, Outcome::Finished(_)));
    ports.part(&[owner], Fault::Mend)?;
    ports.part(&[reader], Fault::Cut)?;
    ports.cluster.run_for(millis(200))?;
    let sell_out = Op::Add { place: ports.place("slots", owner), key: 0, amount: 1 };
    let (id, began) = (ports.cluster.submit(node_of(owner), vec![sell_out])?, ports.cluster.now());
    while ports.cluster.outcome(id).is_none() {
        let lead = (20 * (ports.cluster.now() - began)).min(millis(8000));
        ports.cluster.inject(Fault::SetWallClock(node_of(owner), EPOCH + ports.cluster.now() + lead))?;
        ports.cluster.run_for(millis(5))?;
    }
    let Outcome::Finished(sold_out) = ports.cluster.await_outcome(id)? else { panic!("it has its witnesses") };
    let booked = ports.cluster.write(node_of(reader), booking)?;
    Ok(matches!(booked, Outcome::Finished(it) if it.position < sold_out.position))
}

#[test]
#[cfg(debug_assertions)]
fn no_holder_goes_by_a_vouch_after_a_port_whose_clock_is_ahead_has_answered_a_change() -> Script {
    use tidemark_core::Mistake::{AnswerWhileVouchedFor, VouchNeverEnds};
    for (mistake, round_trip) in [(AnswerWhileVouchedFor, millis(300)), (VouchNeverEnds, millis(600))] {
        assert!(!misses_a_sell_out_above_a_vouch(round_trip)?, "{round_trip:?}");
        assert!(mistake.plant(|| misses_a_sell_out_above_a_vouch(round_trip))?, "{mistake:?}");
    }
    Ok(())
}

#[test]
fn by_default_writes_are_refused_until_an_operator_suspends_the_lost_peer_and_again_once_it_has_been_back() -> Script {
    let (mut ports, lost, seller) = (Ports::with_two_lanes(3)?, SiteId(0), SiteId(2));
    let commits = |ports: &mut Ports, table| -> Result<bool, Violation> {
        match ports.cluster.write(node_of(seller), vec![ports.change(table, seller)])? {
            Outcome::Finished(_) => Ok(true),
            Outcome::Refused(Refusal::Unreachable(site)) if site == lost => Ok(false),
            other => panic!("{other:?}"),
        }
    };
    ports.cluster.inject(Fault::Suspend(lost))?;
    for _ in 0..2 {
        ports.part(&[lost], Fault::Cut)?;
        ports.cluster.run_for(millis(1500))?;
        assert!(!commits(&mut ports, "slots")?);
        ports.cluster.inject(Fault::Suspend(lost))?;
        assert!(commits(&mut ports, "slots")?);
        assert!(!commits(&mut ports, "berths")?, "it needs a new grant");
        assert_eq!(ports.outages(seller).suspended, ["P0"]);
        ports.part(&[lost], Fault::Mend)?;
        ports.cluster.run_for(millis(2000))?;
    }
    ports.cluster.finish().map(drop)
}

#[test]
fn beside_a_port_that_is_500_ms_slower_no_booking_waits_for_a_ping_and_its_loss_is_still_noticed() -> Script {
    let (mut ports, slow) = (Ports::with_two_lanes(4)?, SiteId(0));
    // In two steps, since one would be a silence.
    for delay in [250, 500] {
        ports.cluster.inject(Fault::SlowSite(slow, millis(delay)))?;
        ports.send(1500, Ports::booking)?;
    }
    let bookings = ports.send_beside(&[slow], 2000, Ports::booking)?;
    assert!(ports.longest_wait(&bookings)? < LOCAL, "{:?}", ports.longest_wait(&bookings));
    // The simulator's own check judges each of these.
    ports.part(&[slow], Fault::Cut)?;
    let sent = ports.send_beside(&[slow], 2000, |ports, site, _| vec![Op::put(ports.place("slots", site), 0)])?;
    let last = ports.cluster.await_outcome(sent.last().unwrap().id)?;
    assert_eq!(last, Outcome::Refused(Refusal::Unreachable(slow)));
    ports.cluster.finish().map(drop)
}

impl Ports {
    pub(super) fn carrying(count: u16) -> Result<Self, Violation> {
        let carry = |mix: &mut Mix| std::sync::Arc::make_mut(&mut mix.plan).settings.outages = OutagePolicy::Carry;
        Self::new(count, carry)?.split_lanes()
    }

    pub(super) fn carrying_among_many(adjust: impl FnOnce(&mut Mix)) -> Result<Self, Violation> {
        let ports = Self::new(5, |mix| {
            mix.tuning.clocks.many_sites = 5;
            std::sync::Arc::make_mut(&mut mix.plan).settings.outages = OutagePolicy::Carry;
            adjust(mix)
        });
        ports?.split_lanes()
    }

    /// Once the ports are quiet, the time at none of them is ever further than this past the start of a standing fence.
    pub(super) fn check_fences_keep_ahead(mut self, age_ms_max: u64) -> Script {
        self.cluster.run_for(millis(5000))?;
        let mut ages = Vec::new();
        for _ in 0..200 {
            self.cluster.run_for(millis(7))?;
            let fences = (0..self.count).flat_map(|site| self.cluster.status(node_of(SiteId(site))).unwrap().fences);
            ages.push(fences.map(|fence| fence.age_ms).max().expect("there are standing fences"));
        }
        assert!(ages.iter().all(|&age| age <= age_ms_max), "{ages:?}");
        self.cluster.finish().map(drop)
    }

    /// Cuts or mends all ways between `some` and the rest.
    fn part(&mut self, some: &[SiteId], fault: fn(Vec<NodeId>, Vec<NodeId>) -> Fault) -> Script {
        let (these, others) = (Vec::from_iter(some.iter().copied().map(node_of)), self.all_but(some));
        self.cluster.inject(fault(these.clone(), others.clone()))?;
        self.cluster.inject(fault(others, these))
    }

    fn all_but(&self, some: &[SiteId]) -> Vec<NodeId> {
        (0..self.count).map(SiteId).filter(|site| !some.contains(site)).map(node_of).collect()
    }

    /// Sends to all, and returns what went to the others than `some`.
    fn send_beside(
        &mut self,
        some: &[SiteId],
        for_ms: u16,
        ops: impl Fn(&Self, SiteId, u16) -> Vec<Op>,
    ) -> Result<Vec<Sent>, Violation> {
        Ok(self.send(for_ms, ops)?.into_iter().filter(|sent| !some.contains(&sent.site)).collect())
    }

    pub(super) fn outages(&self, site: SiteId) -> OutageStatus {
        self.cluster.status(node_of(site)).expect("it runs").outages
    }
}
