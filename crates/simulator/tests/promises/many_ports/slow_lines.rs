//! A port that is only slow is not unreachable, and one that is cut off still is.

use tidemark_core::Refusal;

use super::*;

const SLOW: SiteId = SiteId(1);

#[test]
fn beside_a_port_that_suddenly_is_500_ms_further_off_no_booking_is_refused() -> Script {
    for after in [0, 23, 47, 71] {
        let mut ports = Ports::with_two_lanes(5)?;
        ports.cluster.run_for(millis(after))?;
        let usual = messages_during_bookings(&mut ports)?.0;
        ports.cluster.inject(Fault::LongLine(SLOW, millis(500)))?;
        let at_first = ports.send(3000, Ports::booking)?;
        ports.results(&at_first)?;
        let (messages, bookings) = messages_during_bookings(&mut ports)?;
        let apart = bookings.into_iter().filter(|it| it.site != SLOW && ports.partner(it.site, it.step) != SLOW);
        let apart = Vec::from_iter(apart);
        assert!(ports.longest_wait(&apart)? < LOCAL, "{:?}", ports.longest_wait(&apart));
        assert!(5 * messages <= 6 * usual, "{messages} messages, and {usual} are usual");

        ports.cluster.inject(Fault::LongLine(SLOW, Duration::ZERO))?;
        ports.check_recovery()?;
    }
    Ok(())
}

#[test]
fn a_port_that_comes_back_on_a_far_longer_line_takes_no_detour_and_is_read_within_six_round_trips() -> Script {
    let mut ports = Ports::with_two_lanes(7)?;
    let links = Vec::from_iter((0..7).filter(|&it| it != SLOW.0).flat_map(|it| [(it, SLOW.0), (SLOW.0, it)]));
    ports.strike(Fault::CutLinks, &links)?;
    ports.cluster.inject(Fault::LongLine(SLOW, millis(700)))?;
    // The outage, and four round trips to connect. The connections are made one by one.
    ports.send(3000 + 4 * 1500, Ports::booking)?;
    let sealed = std::rc::Rc::new(std::cell::Cell::new(0));
    let count = sealed.clone();
    ports.cluster.tap_with_detours(move |from, _, message| {
        let is_own = message.detour_ends().is_some_and(|(first, _)| first == from && from.site == SLOW);
        count.set(count.get() + u32::from(is_own && format!("{message:?}").contains("Sealed")));
    });
    for link in links.chunks(2) {
        ports.strike(Fault::MendLinks, link)?;
        ports.send(100, Ports::booking)?;
    }
    ports.send(2000 + 2 * 1500 - 600, Ports::booking)?;
    let sent = ports.send(2000, Ports::booking)?;
    ports.results(&sent)?;
    assert_eq!(sealed.get(), 0);
    ports.cluster.finish().map(drop)
}

/// Such a write is not refused at once, but it is when the gap has ended.
#[test]
fn a_write_that_starts_well_into_a_cut_of_a_slow_line_is_refused_although_the_cut_is_soon_mended() -> Script {
    let mut ports = Ports::with_two_lanes(3)?;
    ports.cluster.inject(Fault::LongLine(SLOW, millis(200)))?;
    ports.send(3000, Ports::booking)?;
    let (slow, others) = (vec![node_of(SLOW)], vec![node_of(SiteId(0)), node_of(SiteId(2))]);
    ports.cluster.inject(Fault::Cut(slow.clone(), others.clone()))?;
    ports.cluster.run_for(millis(500 + 500))?;
    let id = ports.cluster.submit(others[1], vec![ports.change("slots", SiteId(2))])?;
    ports.cluster.run_for(millis(20))?;
    ports.cluster.inject(Fault::Mend(slow, others))?;
    assert_eq!(ports.cluster.await_outcome(id)?, Outcome::Refused(Refusal::Unreachable(SLOW)));
    ports.cluster.finish().map(drop)
}

/// The first has three nodes, and more neighbours than it probes at once.
fn nine_ports() -> Result<Ports, Violation> {
    Ports::new(9, |mix| {
        let mut spec = mix.plan.placement.spec().clone();
        spec.sites[0].1 = 3;
        std::sync::Arc::make_mut(&mut mix.plan).placement = Placement::new(spec);
    })
}

#[test]
fn among_many_neighbours_a_leader_that_loses_one_link_or_all_still_hands_over_within_three_seconds() -> Script {
    for lost in [4..5, 1..9] {
        let Ports { mut cluster, .. } = nine_ports()?;
        let leader = cluster.leader(SiteId(0)).expect("it has one");
        cluster.inject(Fault::CutLinks(vec![leader], lost.clone().map(|site| node_of(SiteId(site))).collect()))?;
        let has_moved = |it: &Simulation| it.leader(SiteId(0)).is_some_and(|it| it != leader);
        assert!(cluster.run_until(millis(3000), has_moved)?, "without {lost:?}");
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn among_many_neighbours_jitter_moves_no_lead_and_repair_stays_under_a_fifth_of_the_usual() -> Script {
    let Ports { mut cluster, .. } = nine_ports()?;
    let (start, elections) = (cluster.traffic(), cluster.elections());
    cluster.run_for(millis(3000))?;
    let calm = cluster.traffic();
    cluster.inject(Fault::Jitter(millis(400)))?;
    cluster.run_for(millis(30_000))?;
    let (probes, usual) = (cluster.traffic().probes - calm.probes, 10 * (calm.messages - start.messages));
    assert!(5 * probes < usual, "{probes} probes, and {usual} messages are usual");
    assert_eq!(cluster.elections(), elections);
    cluster.finish().map(drop)
}

#[test]
fn a_port_that_keeps_standing_still_is_soon_neither_searched_for_nor_surveyed() -> Script {
    for stopped in [110, 200, 400] {
        let Ports { mut cluster, .. } = nine_ports()?;
        let mut probes = Vec::new();
        for _ in 0..4000 / (stopped + 40) {
            probes.push(cluster.traffic().probes);
            cluster.inject(Fault::Pause(node_of(SiteId(4))))?;
            cluster.run_for(millis(stopped))?;
            cluster.inject(Fault::Resume(node_of(SiteId(4))))?;
            cluster.run_for(millis(40))?;
        }
        let later = cluster.traffic().probes - probes[probes.len() / 2];
        assert!(later < 20, "{later} from 2 s on, with stalls of {stopped} ms: {probes:?}");
        cluster.finish()?;
    }
    Ok(())
}

fn messages_during_bookings(ports: &mut Ports) -> Result<(u64, Vec<Sent>), Violation> {
    let before = ports.cluster.traffic().messages;
    let sent = ports.send(2000, Ports::booking)?;
    Ok((ports.cluster.traffic().messages - before, sent))
}
