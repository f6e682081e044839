//! A script for each bug that the seeds have found. A seed means another run once the core changes; a script does not.

use std::cell::Cell;
use std::rc::Rc;

use tidemark_base::{NodeId, Placement, PlacementSpec, Plan, Settings, SiteId, encoding};
use tidemark_core::{Freshness, Outcome};
use tidemark_simulator::{Fault, Mix, Op, Path, Return, Simulation, Violation};

use crate::cluster::*;

#[test]
fn a_first_leader_that_was_replaced_unawares_does_not_think_its_site_has_lost_its_disks() -> Script {
    let mut cluster = Simulation::new(mix(), 0)?;
    let is_leading = |cluster: &Simulation| {
        cluster.leader(TOP).is_some_and(|leader| !cluster.status(leader).unwrap().leading.streams.is_empty())
    };
    assert!(cluster.run_until(millis(3000), is_leading)?);
    let [first, second, third] = cluster.roles(TOP);
    // The pause outlasts the election, but the stream id that it has just drawn never leaves it.
    cluster.separate(vec![first], vec![second, third])?;
    cluster.inject(Fault::Pause(first))?;
    cluster.run_for(millis(3000))?;
    // With its new leader out of reach, the site below pings all of its nodes.
    cluster.separate(vec![second, third], members(MIDDLE))?;
    cluster.run_for(millis(500))?;
    cluster.inject(Fault::Resume(first))?;
    cluster.run_for(millis(500))?;
    cluster.finish().map(drop)
}

#[test]
fn a_site_that_a_holder_is_ahead_of_stops_rather_than_reuse_the_numbers_of_its_stream() -> Script {
    // Two runs of one cluster. The one that wrote nothing is the other as it would be with all its disks put back.
    let (mut lived, mut restored) = (start()?, start()?);
    let is_report = |from: NodeId, to: NodeId| (from.site, to.site) == (MIDDLE, TOP);
    let report = Rc::new(Cell::new(None));
    let noted = report.clone();
    lived.tap(move |from, to, message| {
        if is_report(from, to) && format!("{message:?}").contains("Progress") {
            noted.set(Some(message.clone()));
        }
    });
    lived.commit(members(TOP)[0], lived.place("berths", "TOP"), 0)?;
    lived.run_for(millis(1000))?;
    restored.run_for(millis(500))?;
    let report = report.take().expect("holders report");
    restored.tap(move |from, to, message| {
        if is_report(from, to) {
            *message = report.clone();
        }
    });
    let stop = restored.run_for(millis(2000)).expect_err("it must stop");
    assert!(stop.words.contains("restore their disks"), "{stop}");
    Ok(())
}

#[test]
fn large_requests_that_waited_for_an_election_do_not_travel_as_one_message() -> Script {
    let mut mix = mix();
    mix.tuning.sizes.packet_bytes = 10_000;
    let mut cluster = start_with(mix)?;
    let (roles, largest) = (cluster.roles(TOP), watch_sizes(&mut cluster));
    cluster.inject(Fault::Kill(roles[0]))?;
    cluster.run_for(millis(2))?;
    for &node in roles[1..].iter().cycle().take(40) {
        cluster.submit(node, vec![Op::Compute(0); 5000])?;
    }
    cluster.run_for(millis(1000))?;
    assert!((10_000..30_000).contains(&largest.get()), "{largest:?}");
    cluster.finish().map(drop)
}

#[test]
fn large_answers_fill_a_log_entry_as_writes_do() -> Script {
    let mut mix = mix();
    (mix.tuning.sizes.entry_bytes, mix.tuning.sizes.packet_bytes) = (10_000, 10_000);
    let mut cluster = start_with(mix)?;
    let (notes, leader) = (cluster.place("notes", "TOP"), cluster.roles(TOP)[0]);
    cluster.write(leader, vec![Op::Put { place: notes, key: 0, padding: 10_000 }])?;
    cluster.run_for(millis(100))?;
    let largest = watch_sizes(&mut cluster);
    for _ in 0..40 {
        cluster.submit(leader, vec![Op::Get(notes, 0)])?;
    }
    cluster.run_for(millis(1000))?;
    assert!((10_000..30_000).contains(&largest.get()), "{largest:?}");
    cluster.finish().map(drop)
}

#[test]
fn a_site_that_first_hears_the_time_from_afar_does_not_understate_its_lag() -> Script {
    let mut cluster = start()?;
    let berths = cluster.place("berths", "TOP");
    members(MIDDLE).into_iter().try_for_each(|node| cluster.inject(Fault::Crash(node)))?;
    cluster.run_for(millis(1000))?;
    for node in members(MIDDLE) {
        cluster.inject(Fault::Start(node, Return::Intact))?;
        cluster.run_for(millis(200))?;
    }
    cluster.settle()?;
    for key in 0..50 {
        cluster.commit(members(TOP)[0], berths, key)?;
        cluster.run_for(millis(3))?;
        cluster.scan(members(MIDDLE)[0], berths);
    }
    cluster.finish().map(drop)
}

#[test]
fn no_long_run_commits_while_another_has_the_site_to_itself() -> Script {
    let mut cluster = start()?;
    let (notes, node) = (cluster.place("notes", "TOP"), members(TOP)[0]);
    for _ in 0..40 {
        let long = |ops: [Op; 2]| [&ops[..], &[Op::Compute(100_000)]].concat();
        cluster.submit(node, long([Op::scan_all(notes), Op::put(notes, 0)]))?;
        cluster.commit(node, notes, 0)?;
        for key in 1..4 {
            cluster.submit(node, long([Op::Get(notes, key), Op::put(notes, key)]))?;
        }
        cluster.run_for(millis(1500))?;
    }
    cluster.finish().map(drop)
}

#[test]
fn a_node_can_stand_for_election_straight_after_copying_a_store() -> Script {
    let mut mix = mix();
    (mix.tuning.sizes.flush_bytes, mix.tuning.sizes.log_bytes_max) = (2000, 2000);
    let mut cluster = start_with(mix)?;
    let [leader, behind, other] = cluster.roles(TOP);
    cluster.separate(vec![behind], vec![leader])?;
    cluster.run_for(millis(3000))?;
    cluster.heal()?;
    assert!(cluster.run_until(millis(3000), |cluster| cluster.coverage().count(Path::StoreCopied) > 0)?);
    cluster.separate(vec![behind], vec![leader, other])?;
    cluster.run_for(millis(3000))?;
    cluster.finish().map(drop)
}

#[test]
fn a_request_is_not_stranded_when_the_word_that_it_was_returned_is_lost() -> Script {
    // The leader must miss its majority for a moment without stepping down, which depends on the phase of its timer.
    for phase in 0..8 {
        let mut cluster = start()?;
        let (slots, [leader, gateway, other]) = (cluster.place("slots", "LOW"), cluster.roles(LOW));
        cluster.run_for(millis(50 * phase))?;
        let id = cluster.submit(gateway, vec![Op::put(slots, 0)])?;
        cluster.run_for(millis(1))?;
        cluster.separate(vec![leader], vec![gateway])?;
        cluster.inject(Fault::Cut(vec![other], vec![leader]))?;
        cluster.run_for(millis(460))?;
        cluster.heal()?;
        assert_ne!(cluster.await_outcome(id)?, Outcome::Unknown);
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn reads_go_on_when_one_reseeds_gap_leads_back_into_anothers() -> Script {
    let mut cluster = star(&["SECOND", "FIRST", "STALLED", "HOLDER"])?;
    for writer in ["FIRST", "SECOND"] {
        cut_from_holder(&mut cluster, writer, true)?;
        overflow_stream(&mut cluster, writer, "berths")?;
    }
    await_reseed(&mut cluster, "FIRST")?;
    cut_from_holder(&mut cluster, "STALLED", true)?;
    cluster.run_for(millis(2000))?;
    await_reseed(&mut cluster, "SECOND")?;
    read_in_turn(&mut cluster, &["STALLED", "SECOND", "FIRST"]);
    cluster.finish().map(drop)
}

#[test]
fn reads_go_on_when_a_stalled_copy_leads_back_into_the_gap_of_an_eager_one() -> Script {
    let mut cluster = star(&["STALLED", "HOLDER", "EAGER", "LAST"])?;
    cut_from_holder(&mut cluster, "EAGER", true)?;
    // All that the holder misses is the request for a fence, so nothing there has been pinned for this writer.
    cluster.submit(only_node(&cluster, "EAGER"), vec![Op::put(cluster.place("berths", "EAGER"), 0)])?;
    cluster.run_for(millis(1000))?;
    cut_from_holder(&mut cluster, "STALLED", true)?;
    overflow_stream(&mut cluster, "EAGER", "slots")?;
    await_reseed(&mut cluster, "EAGER")?;
    read_in_turn(&mut cluster, &["STALLED", "EAGER"]);
    cluster.finish().map(drop)
}

#[test]
fn a_write_whose_grant_is_lost_in_a_reseed_does_not_wait_for_it() -> Script {
    let mut cluster = star(&["HOLDER", "EAGER"])?;
    let (holder, eager) = (only_node(&cluster, "HOLDER"), only_node(&cluster, "EAGER"));
    // A full disk takes pings but no records, so the peer stays in reach while the grant falls off its stream.
    let id = cluster.submit(eager, vec![Op::put(cluster.place("berths", "EAGER"), 0)])?;
    cluster.run_for(millis(5))?;
    cluster.inject(Fault::DiskFull(eager, true))?;
    cluster.submit(holder, vec![Op::Put { place: cluster.place("slots", "HOLDER"), key: 0, padding: 1000 }])?;
    cluster.run_for(millis(300))?;
    cluster.heal()?;
    cluster.run_for(millis(1400))?;
    assert!(cluster.outcome(id).is_some());
    cluster.finish().map(drop)
}

#[test]
fn a_long_run_does_not_wait_for_a_lift_that_came_while_it_ran() -> Script {
    let mut cluster = star(&["HOLDER", "EAGER"])?;
    let (holder, eager) = (only_node(&cluster, "HOLDER"), only_node(&cluster, "EAGER"));
    let (berths, notes) = (cluster.place("berths", "EAGER"), cluster.place("notes", "HOLDER"));
    for delay in 0..60 {
        cluster.submit(eager, vec![Op::put(berths, 0)])?;
        cluster.run_for(millis(delay % 20))?;
        let id = cluster.submit(holder, vec![Op::Get(berths, 0), Op::Compute(100_000), Op::put(notes, 0)])?;
        cluster.commit(holder, notes, 0)?;
        assert!(matches!(cluster.await_outcome(id)?, Outcome::Finished(_)));
        cluster.run_for(millis(500))?;
    }
    cluster.finish().map(drop)
}

#[test]
fn a_link_that_flaps_in_step_with_the_repeats_does_not_hold_a_request_up() -> Script {
    for period in [450, 475, 500] {
        let mut cluster = start()?;
        let (notes, [leader, gateway, _]) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
        let mut sent = None;
        for _ in 0..12 {
            cluster.inject(Fault::Cut(vec![gateway], vec![leader]))?;
            cluster.run_for(millis(120))?;
            if sent.is_none() {
                sent = Some(cluster.submit(gateway, vec![Op::put(notes, 0)])?);
            }
            cluster.run_for(millis(120))?;
            cluster.inject(Fault::Mend(vec![gateway], vec![leader]))?;
            cluster.run_for(millis(period - 240))?;
        }
        assert!(sent.is_some_and(|id| cluster.outcome(id).is_some()), "with a period of {period} ms");
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_late_version_of_a_group_row_does_not_outlive_the_deletion_that_hides_it() -> Script {
    let spec = PlacementSpec {
        sites: ["LATE", "PROMPT", "HOLDER"].map(|site| (site.into(), 1)).into(),
        groups: [("GROUP".into(), ["LATE".into(), "PROMPT".into()].into())].into(),
        copies: [("berths".into(), [("GROUP".into(), ["HOLDER".into()].into())].into())].into(),
        ..PlacementSpec::default()
    };
    let mut mix = Mix::quiet(Plan {
        addresses: Default::default(),
        placement: Placement::new(spec),
        round_trips: [[0, 20, 20], [20, 0, 20], [20, 20, 0]].map(|row| row.map(millis).into()).into(),
        relays: [].into(),
        lags: [0, 15, 30].map(millis).into(),
        stops: Vec::new(),
        settings: Settings::default(),
    });
    (mix.tuning.upkeep.window, mix.collection) = (millis(100), 0.2);
    let mut cluster = start_with(mix)?;
    let [late, prompt, holder] = ["LATE", "PROMPT", "HOLDER"].map(|name| only_node(&cluster, name));
    let berths = cluster.place("berths", "GROUP");
    // A slow disk applies several entries together. The leader then hears of it late, though only now and then.
    cluster.inject(Fault::SlowDisk(holder, millis(200)))?;
    for key in 0..40 {
        cut_from_holder(&mut cluster, "LATE", true)?;
        cluster.commit(late, berths, key)?;
        cluster.run_for(millis(200))?;
        cluster.write(prompt, vec![Op::Delete(berths, key)])?;
        cluster.run_for(millis(1500))?;
        cut_from_holder(&mut cluster, "LATE", false)?;
        for _ in 0..200 {
            cluster.submit(holder, vec![Op::Get(berths, key)])?;
            cluster.run_for(millis(5))?;
        }
    }
    cluster.finish().map(drop)
}

#[test]
fn an_overdue_schema_change_is_not_answered_before_its_node_can_read_it() -> Script {
    let mut cluster = start()?;
    let (node, layout) = (cluster.roles(TOP)[1], cluster.placement().layout("berths"));
    cluster.inject(Fault::SlowDisk(node, millis(400)))?;
    // Some of the pauses fall between the entry's being applied and its being stored.
    for delay in (100..900).step_by(5) {
        cluster.submit(node, vec![Op::CreateOrDrop { name: 0, layout }])?;
        cluster.run_for(millis(delay))?;
        cluster.inject(Fault::Pause(node))?;
        cluster.run_for(millis(2100))?;
        cluster.inject(Fault::Resume(node))?;
        cluster.run_for(millis(1000))?;
    }
    cluster.finish().map(drop)
}

/// Sites of one node in this order, with short streams and a short window. HOLDER copies all others' `berths`, and the
/// last site copies their `slots`.
fn star(order: &[&str]) -> Result<Simulation, Violation> {
    let copied_at = |holder: &str| {
        let owners = order.iter().filter(|&&owner| owner != holder && owner != "LAST");
        owners.map(|&owner| (owner.into(), [holder.into()].into())).collect()
    };
    let spec = PlacementSpec {
        sites: order.iter().map(|&site| (site.into(), 1)).collect(),
        copies: [("berths".into(), copied_at("HOLDER")), ("slots".into(), copied_at(order[order.len() - 1]))].into(),
        ..PlacementSpec::default()
    };
    let sites = || 0..order.len();
    let mut mix = Mix::quiet(Plan {
        addresses: Default::default(),
        placement: Placement::new(spec),
        round_trips: sites().map(|from| sites().map(|to| millis(if from == to { 0 } else { 20 })).collect()).collect(),
        relays: [].into(),
        lags: sites().map(|rank| millis(15 * rank as u64)).collect(),
        stops: Vec::new(),
        settings: Settings::default(),
    });
    (mix.tuning.sizes.stream_bytes_max, mix.tuning.upkeep.window) = (500, millis(600));
    start_with(mix)
}

fn only_node(cluster: &Simulation, name: &str) -> NodeId {
    let site: SiteId = cluster.placement().site_named(name).unwrap();
    NodeId { site, member: 0 }
}

fn cut_from_holder(cluster: &mut Simulation, writer: &str, is_cut: bool) -> Script {
    let (from, to) = (vec![only_node(cluster, writer)], vec![only_node(cluster, "HOLDER")]);
    cluster.inject(if is_cut { Fault::Cut(from, to) } else { Fault::Mend(from, to) })
}

/// Two seconds of writes, far more than a stream keeps.
fn overflow_stream(cluster: &mut Simulation, writer: &str, table: &str) -> Script {
    for key in 0..20 {
        let put = Op::Put { place: cluster.place(table, writer), key, padding: 300 };
        cluster.submit(only_node(cluster, writer), vec![put])?;
        cluster.run_for(millis(100))?;
    }
    Ok(())
}

fn await_reseed(cluster: &mut Simulation, writer: &str) -> Script {
    cut_from_holder(cluster, writer, false)?;
    let writer = only_node(cluster, writer);
    let is_reseeding =
        |cluster: &Simulation| cluster.status(writer).unwrap().leading.streams.iter().any(|stream| stream.reseeding);
    assert!(cluster.run_until(millis(1000), is_reseeding)?);
    cluster.run_for(millis(1000))
}

fn read_in_turn(cluster: &mut Simulation, owners: &[&str]) {
    let ops = owners.iter().map(|owner| Op::scan_all(cluster.place("berths", owner))).collect();
    cluster.read(only_node(cluster, "HOLDER"), ops, Freshness::default()).expect("reads go on");
}

/// The size of the largest message from now on. One that is too large for a frame would stop its sender.
fn watch_sizes(cluster: &mut Simulation) -> Rc<Cell<usize>> {
    let largest = Rc::new(Cell::new(0));
    let noted = largest.clone();
    cluster.tap(move |_, _, message| noted.set(noted.get().max(encoding::encode(message).len())));
    largest
}
