//! A port is unreachable only if no way through other ports leads to it.

use tidemark_core::{Message, Refusal};

use super::*;

#[test]
fn no_booking_or_replan_is_refused_while_links_are_cut_and_the_detours_end_after_the_heal() -> Script {
    let oceans = [(0, 3), (0, 4), (1, 3), (1, 4)];
    let both_ways = |links: &[(u16, u16)]| Vec::from_iter(links.iter().flat_map(|&(a, b)| [(a, b), (b, a)]));
    for links in [vec![(0, 4)], vec![(4, 0)], both_ways(&[(0, 4)]), both_ways(&oceans)] {
        let mut ports = Ports::with_two_lanes(5)?;
        ports.strike(Fault::CutLinks, &links)?;
        let sent = ports.send(3000, Ports::either)?;
        ports.results(&sent)?;
        assert!(ports.detours().contains(&"P0 P4".to_owned()) || ports.detours().contains(&"P4 P0".to_owned()));
        let bookings = ports.send(1000, Ports::booking)?;
        assert!(ports.longest_wait(&bookings)? < LOCAL, "{links:?}: {:?}", ports.longest_wait(&bookings));

        ports.strike(Fault::MendLinks, &links)?;
        let sent = ports.send(6000, Ports::either)?;
        ports.results(&sent)?;
        ports.cluster.tap_with_detours(|_, _, message| assert_eq!(message.detour_ends(), None));
        ports.check_recovery()?;
    }
    Ok(())
}

#[test]
fn a_flapping_link_costs_no_refusal() -> Script {
    let mut ports = Ports::with_two_lanes(3)?;
    for ms in [100, 300, 1000, 500, 5100, 700] {
        for fault in [Fault::MendLinks, Fault::CutLinks] {
            ports.strike(fault, &[(0, 2), (2, 0)])?;
            let sent = ports.send(ms, Ports::booking)?;
            ports.results(&sent)?;
        }
    }
    ports.cluster.finish().map(drop)
}

/// Each detour has ended before the next cut. These used to be taken for noise, after a few short ones or twenty long ones.
#[test]
fn a_link_that_is_cut_again_and_again_costs_no_refusal() -> Script {
    for (cuts, down, up) in [(8, 400, 600), (8, 480, 2000), (24, 1000, 5600)] {
        let mut ports = Ports::with_two_lanes(3)?;
        for _ in 0..cuts {
            ports.strike(Fault::CutLinks, &[(0, 2), (2, 0)])?;
            let mut sent = Vec::new();
            for _ in 0..down / 40 {
                sent.extend(ports.send(40, Ports::booking)?);
            }
            ports.strike(Fault::MendLinks, &[(0, 2), (2, 0)])?;
            sent.extend(ports.send(up, Ports::booking)?);
            ports.results(&sent)?;
        }
        ports.cluster.finish()?;
    }
    Ok(())
}

#[test]
fn the_only_way_is_found_though_it_passes_three_ports() -> Script {
    let mut ports = Ports::with_two_lanes(5)?;
    let all = (0..5u16).flat_map(|from| (0..5).map(move |to| (from, to)));
    ports.strike(Fault::CutLinks, &Vec::from_iter(all.filter(|(from, to)| from.abs_diff(*to) > 1)))?;
    ports.send(5000, Ports::either)?;
    let sent = ports.send(2000, Ports::either)?;
    ports.results(&sent)?;
    let detours = ports.cluster.status(node_of(SiteId(0))).unwrap().leading.detours;
    assert_eq!(detours.last().unwrap().through, ["P1", "P2", "P3"]);
    ports.cluster.finish().map(drop)
}

#[test]
fn a_long_detour_gives_way_to_a_short_one_that_has_come_back_and_that_costs_no_refusal() -> Script {
    let mut ports = Ports::new(4, |mix| {
        let round_trips = &mut std::sync::Arc::make_mut(&mut mix.plan).round_trips;
        for (one, other) in (0..4).flat_map(|one| (0..4).map(move |other| (one, other))).filter(|it| it.0 != it.1) {
            round_trips[one][other] = millis(if one.max(other) == 3 { 120 } else { 20 });
        }
    })?;
    let relays = |ports: &Ports| {
        let detours = ports.cluster.status(node_of(SiteId(0))).unwrap().leading.detours;
        detours.into_iter().find(|it| it.site == "P2").unwrap().through
    };
    ports.strike(Fault::CutLinks, &[(0, 2), (2, 0), (1, 2), (2, 1)])?;
    ports.send(8000, Ports::booking)?;
    assert_eq!(relays(&ports), ["P3"]);
    ports.strike(Fault::MendLinks, &[(1, 2), (2, 1)])?;
    let sent = ports.send(4000, Ports::either)?;
    ports.results(&sent)?;
    assert_eq!(relays(&ports), ["P1"]);
    ports.strike(Fault::CutLinks, &[(1, 2), (2, 1)])?;
    ports.send(3000, Ports::booking)?;
    assert_eq!(relays(&ports), ["P3"]);
    ports.cluster.finish().map(drop)
}

/// Each cut ends a detour, and the bridge is the furthest port. That used to look like a bad line, on which the search is slow.
#[test]
fn when_links_are_cut_one_by_one_until_one_port_joins_two_halves_all_are_in_reach_two_seconds_later() -> Script {
    let mut ports = Ports::new(15, |mix| {
        let round_trips = &mut std::sync::Arc::make_mut(&mut mix.plan).round_trips;
        (1..15).for_each(|site| (round_trips[0][site], round_trips[site][0]) = (millis(200), millis(200)));
    })?;
    for (near, far) in (1..8).flat_map(|near| (8..15).map(move |far| (near, far))) {
        ports.strike(Fault::CutLinks, &[(near, far), (far, near)])?;
        ports.cluster.run_for(millis(150))?;
    }
    // Noticing, a probe's echo and a ping's take over half of that.
    ports.cluster.run_for(millis(2000))?;
    for site in (0..15).map(SiteId) {
        let streams = ports.cluster.status(node_of(site)).unwrap().leading.streams;
        assert!(streams.iter().all(|it| it.reachable), "{site:?}: {streams:?}");
    }
    ports.cluster.finish().map(drop)
}

#[test]
fn a_write_is_refused_half_a_second_after_the_last_way_to_its_eager_peer_is_cut() -> Script {
    let (mut ports, last) = (Ports::with_two_lanes(4)?, SiteId(3));
    // Whichever relay is chosen, it is lost in the end.
    for relay in 0..3 {
        let sent = ports.send(1500, Ports::booking)?;
        ports.results(&sent)?;
        ports.strike(Fault::CutLinks, &[(3, relay), (relay, 3)])?;
    }
    ports.cluster.run_for(millis(500))?;
    let outcome = ports.cluster.write(node_of(last), vec![ports.change("slots", last)])?;
    assert!(matches!(outcome, Outcome::Refused(Refusal::Unreachable(_))), "{outcome:?}");
    ports.cluster.finish().map(drop)
}

/// Once with each byte changed in turn, which covers the names of the sender and the receiver.
#[test]
fn nothing_that_a_relay_has_altered_is_taken_in() -> Script {
    /// All but the last field, the format in force along the way, which each relay is meant to write.
    fn senders_part(message: &Message) -> Vec<u8> {
        let mut bytes = tidemark_base::encoding::encode(message);
        let format = bytes.pop().unwrap();
        assert!(format!("{message:?}").ends_with(&format!("format: Format({format}) }}))")), "{message:?}");
        bytes
    }

    let mut ports = Ports::with_two_lanes(3)?;
    let mut count = 0;
    ports.cluster.tap_with_detours(move |from, _, message| {
        if message.detour_ends().is_some_and(|(first, _)| first != from) && format!("{message:?}").contains("Sealed") {
            let bytes = tidemark_base::encoding::encode(message);
            *message = loop {
                let mut altered = bytes.clone();
                count += 1;
                altered[count % bytes.len()] ^= 1;
                if let Ok(altered) = tidemark_base::encoding::decode(&altered)
                    && senders_part(&altered) != senders_part(message)
                {
                    break altered;
                }
            };
        }
    });
    ports.strike(Fault::CutLinks, &[(0, 2), (2, 0)])?;
    ports.cluster.run_for(millis(500))?;
    for _ in 0..200 {
        ports.send(40, |ports, site, _| vec![ports.change("slots", site)])?;
        assert_eq!(ports.cluster.status(node_of(SiteId(2))).unwrap().placement.sites_heard, ["P1"]);
    }
    ports.cluster.finish().map(drop)
}

impl Ports {
    pub(super) fn strike(&mut self, fault: fn(Vec<NodeId>, Vec<NodeId>) -> Fault, links: &[(u16, u16)]) -> Script {
        let nodes = |site| vec![node_of(SiteId(site))];
        links.iter().try_for_each(|&(from, to)| self.cluster.inject(fault(nodes(from), nodes(to))))
    }

    /// Mostly bookings.
    fn either(&self, site: SiteId, step: u16) -> Vec<Op> {
        if step % 7 == 6 { self.replan(site, step) } else { self.booking(site, step) }
    }

    /// The names of the two ends of each.
    fn detours(&self) -> Vec<String> {
        let of = |site| self.cluster.status(node_of(SiteId(site))).unwrap().leading.detours;
        (0..self.count).flat_map(|site| of(site).into_iter().map(move |it| format!("P{site} {}", it.site))).collect()
    }
}

#[test]
fn ports_that_carry_a_lost_one_soon_leave_the_search_to_it_and_its_last_way_is_still_found() -> Script {
    let (mut ports, lost) = (Ports::carrying(12)?, SiteId(10));
    ports.cluster.run_for(millis(500))?;
    let probes = std::rc::Rc::new(std::cell::RefCell::new(BTreeMap::<_, u32>::new()));
    let counts = probes.clone();
    ports.cluster.tap_with_detours(move |from, _, message| {
        let is_own_probe = message.detour_ends().is_some_and(|(first, last)| first == from && last.site == lost);
        *counts.borrow_mut().entry(from.site).or_default() += u32::from(is_own_probe);
    });
    let others = Vec::from_iter((0..12).filter(|&other| other != lost.0));
    let links = |others: &[u16]| Vec::from_iter(others.iter().flat_map(|&other| [(lost.0, other), (other, lost.0)]));
    ports.strike(Fault::CutLinks, &links(&others))?;
    ports.cluster.run_for(millis(2000))?;
    probes.borrow_mut().clear();
    ports.cluster.run_for(millis(2000))?;
    let name = ports.cluster.status(node_of(lost)).unwrap().node.replace("-1", "");
    let carriers =
        Vec::from_iter(others.iter().map(|&it| SiteId(it)).filter(|&it| !ports.outages(it).witnesses.contains(&name)));
    // In haste, each would make 46.
    assert!(!carriers.is_empty() && carriers.iter().all(|site| probes.borrow()[site] <= 12), "{probes:?}");
    ports.strike(Fault::MendLinks, &links(&[0]))?;
    ports.cluster.run_for(millis(6000))?;
    for site in carriers.into_iter().filter(|&site| site != SiteId(0)) {
        let detours = ports.cluster.status(node_of(site)).unwrap().leading.detours;
        assert!(detours.iter().any(|detour| detour.site == name), "{site:?}: {detours:?}");
    }
    ports.cluster.finish().map(drop)
}
