//! A reseed ends, and none of its messages is large, whatever the writer has done or goes on doing.

use std::cell::Cell;
use std::rc::Rc;

use tidemark_base::{Placement, PlacementSpec, Plan, SiteId, Stage, encoding};
use tidemark_base::{Retirement, RetirementStep};
use tidemark_core::{Message, Outcome};
use tidemark_simulator::{Fault, Mix, Observation, Op, Path, Simulation, Terms, Violation};

use crate::cluster::{LOW, MIDDLE, Script, TOP, Words, everyone_but, keys, members, millis, mix, plan, start_with};
use crate::retirements::ByHand;

#[test]
fn a_reseed_ends_although_its_writer_fills_the_stream_many_times_meanwhile() -> Script {
    let mut mix = mix();
    // The reseed takes several seconds, and the stream keeps about a second of the writes.
    (mix.tuning.sizes.stream_bytes_max, mix.tuning.sizes.packet_bytes, mix.tuning.sizes.in_flight_bytes_max) =
        (3000, 500, 4000);
    reseed_while_writing(mix)
}

#[test]
fn a_reseed_ends_although_the_stream_is_trimmed_while_its_window_is_full() -> Script {
    let mut mix = mix();
    // One step of the scan fills the window, and the stream keeps less than a round trip of the writes.
    (mix.tuning.sizes.stream_bytes_max, mix.tuning.sizes.packet_bytes, mix.tuning.sizes.in_flight_bytes_max) =
        (300, 2000, 4000);
    mix.tuning.upkeep.window = millis(600);
    reseed_while_writing(mix)
}

#[test]
fn a_reseed_ends_although_its_window_is_more_than_its_holders_log_takes_at_once() -> Script {
    let mut mix = mix();
    // In the log, a chunk this small takes twice its size.
    let sizes = &mut mix.tuning.sizes;
    (sizes.stream_bytes_max, sizes.packet_bytes, sizes.entry_bytes, sizes.backlog_bytes_max) = (500, 200, 300, 4000);
    reseed_while_writing(mix)
}

/// Such a site has no format yet.
#[test]
fn a_new_site_whose_first_rows_come_by_a_reseed_takes_them() -> Script {
    let mut mix = Mix::quiet(Plan { relays: Default::default(), ..plan() });
    mix.tuning.sizes.stream_bytes_max = 1000;
    let mut cluster = Simulation::new(mix, 0)?;
    let berths = cluster.place("berths", "TOP");
    let mut ping = None;
    // A tap cannot drop a message, so it repeats an earlier one.
    cluster.tap(move |from, to, message| match format!("{message:?}") {
        _ if (from.site, to.site) != (TOP, MIDDLE) => {}
        shown if shown.contains("Packet(") => *message = ping.clone().expect("a stream follows a ping"),
        shown if shown.contains("Ping(") => ping = Some(message.clone()),
        _ => {}
    });
    cluster.run_for(millis(3000))?;
    for key in 0..40 {
        cluster.submit(members(TOP)[0], vec![Op::Put { place: berths, key, padding: 100 }])?;
        cluster.run_for(millis(30))?;
    }
    cluster.run_for(millis(6000))?;
    cluster.tap(|_, _, _| {});
    assert!(cluster.run_until(millis(20_000), |it| it.count_versions(members(MIDDLE)[0], berths) > 0)?);
    assert!(cluster.coverage().count(Path::Reseeded) > 0);
    Ok(())
}

/// Its new leader goes by a plan with no relays, and so gives no key for them. The stream then takes another way, and goes back.
#[test]
fn a_holder_that_returns_with_a_new_leader_skips_no_record_that_was_trimmed_meanwhile() -> Script {
    for away in [0, 25] {
        let mut mix = mix();
        mix.tuning.sizes.stream_bytes_max = 1000;
        let mut cluster = start_with(mix)?;
        let (berths, [leader, follower, _]) = (cluster.place("berths", "TOP"), cluster.roles(LOW));
        for node in [leader, follower] {
            cluster.inject(Fault::Kill(node))?;
        }
        for key in 0..40 {
            cluster.submit(members(TOP)[0], vec![Op::Put { place: berths, key, padding: 100 }])?;
            cluster.run_for(millis(30))?;
        }
        cluster.run_for(millis(3000 + away))?;
        cluster.tap(|_, _, message| withhold_relay_key(message));
        cluster.heal()?;
        cluster.run_for(millis(2000))?;
        cluster.tap(|_, _, _| {});
        cluster.settle()?;
        assert_eq!(keys(&cluster.scan(leader, berths)).len(), 40);
        cluster.finish()?;
    }
    Ok(())
}

fn withhold_relay_key(message: &mut Message) {
    let shown = format!("{message:?}");
    let Some((_, rest)) = shown.split_once("relay_key: Some(StreamKey([") else { return };
    let key = Vec::from_iter(rest.split([',', ']']).take(16).map(|byte| byte.trim().parse::<u8>().unwrap()));
    let mut bytes = encoding::encode(message);
    let start = bytes.windows(key.len()).position(|it| it == key).unwrap();
    // With its length, for a null.
    bytes.splice(start - 1..start + key.len(), [0xf6]);
    *message = encoding::decode(&bytes).unwrap();
}

#[test]
fn a_write_that_reads_a_feed_as_its_reseed_ends_runs_again() -> Script {
    let at_low = || [("TOP".into(), ["LOW".into()].into())].into();
    let spec = PlacementSpec {
        sites: ["TOP", "MIDDLE", "LOW"].map(|site| (site.into(), 3)).into(),
        copies: [("berths".into(), at_low()), ("slots".into(), at_low())].into(),
        ..PlacementSpec::default()
    };
    let mut mix = Mix::quiet(Plan { placement: Placement::new(spec), relays: Default::default(), ..plan() });
    (mix.tuning.sizes.stream_bytes_max, mix.tuning.sizes.packet_bytes, mix.tuning.sizes.in_flight_bytes_max) =
        (3000, 500, 4000);
    let mut cluster = start_with(mix)?;
    let (berths, notes) = (cluster.place("berths", "TOP"), cluster.place("notes", "LOW"));
    cluster.separate(members(LOW), everyone_but(LOW))?;
    for key in 0..=250 {
        cluster.write(members(TOP)[0], vec![Op::Put { place: berths, key, padding: 100 }])?;
    }
    cluster.run_for(millis(6000))?;
    cluster.heal()?;
    // It reads another table's feed at once, and is still computing when the reseed has ended.
    let feed = Op::Changes { place: cluster.place("slots", "TOP"), after_seq: 0, limit: 1 };
    let ops = vec![Op::Compute(50_000), feed, Op::Stall(millis(5000)), Op::put(notes, 0)];
    let id = cluster.submit_with(members(LOW)[0], ops, Terms::within(millis(20_000)))?;
    assert!(matches!(cluster.await_outcome(id)?, Outcome::Finished(_)), "{:?}", cluster.outcome(id));
    assert!(cluster.coverage().count(Path::Reseeded) > 0);
    cluster.finish().map(drop)
}

fn reseed_while_writing(mix: Mix) -> Script {
    let mut cluster = start_with(mix)?;
    let (berths, writer, holder) = (cluster.place("berths", "TOP"), members(TOP)[0], members(LOW)[0]);
    cluster.separate(members(LOW), everyone_but(LOW))?;
    for key in 0..=250 {
        cluster.write(writer, vec![Op::Put { place: berths, key, padding: 100 }])?;
    }
    cluster.heal()?;
    let mut has_caught_up = false;
    for _ in 0..600 {
        let Outcome::Finished(finished) =
            cluster.write(writer, vec![Op::Put { place: berths, key: 0, padding: 100 }])?
        else {
            panic!("a lazy write needs no holder")
        };
        cluster.run_for(millis(30))?;
        has_caught_up |= finished.position.tick.since(cluster.scan(holder, berths).position.tick) < millis(500);
    }
    assert!(cluster.coverage().count(Path::Reseeded) > 30 && has_caught_up);
    cluster.finish().map(drop)
}

#[test]
fn the_versions_of_one_hot_row_do_not_all_go_into_one_chunk() -> Script {
    let mut mix = mix();
    (mix.tuning.sizes.stream_bytes_max, mix.tuning.sizes.packet_bytes, mix.collection) = (5000, 2000, 0.0);
    let mut cluster = start_with(mix)?;
    let (berths, writer) = (cluster.place("berths", "TOP"), members(TOP)[0]);
    cluster.separate(members(LOW), everyone_but(LOW))?;
    for _ in 0..100 {
        cluster.write(writer, vec![Op::Put { place: berths, key: 0, padding: 1000 }])?;
        cluster.run_for(millis(20))?;
    }
    cluster.run_for(millis(1500))?;
    let largest = watch_messages_between_sites(&mut cluster);
    cluster.heal()?;
    cluster.settle()?;
    assert!(cluster.coverage().count(Path::Reseeded) > 0);
    assert!((1000..5000).contains(&largest.get()), "{} bytes", largest.get());
    cluster.finish().map(drop)
}

/// The size of the largest from now on.
fn watch_messages_between_sites(cluster: &mut Simulation) -> Rc<Cell<usize>> {
    let largest = Rc::new(Cell::new(0));
    let shared = largest.clone();
    cluster.tap(move |from, to, message| {
        if from.site != to.site {
            shared.set(shared.get().max(encoding::encode(message).len()));
        }
    });
    largest
}

/// MIDDLE hands over to LOW, which is cut off from `stage` on, each time until it has fallen off the stream. MIDDLE writes for as
/// long as it may. Some time after the last heal, a site's leader crashes.
fn reseed_heir(stage: Stage, cuts: usize, crash: Option<(SiteId, u64)>) -> Script {
    let mut mix = Mix::quiet(plan());
    (mix.tuning.sizes.stream_bytes_max, mix.tuning.sizes.packet_bytes, mix.tuning.sizes.in_flight_bytes_max) =
        (3000, 500, 4000);
    // So that the feed is still being sent at the next cut or crash.
    if stage == Stage::Fence {
        mix.tuning.upkeep.fill_rows_per_second = 60;
    }
    let (old, mut cluster) = (plan(), start_with(mix)?);
    let notes = cluster.place("notes", "MIDDLE");
    let last = Placement::new(old.placement.spec().handed_over("MIDDLE", "LOW").without("MIDDLE"));
    let retirement = Retirement::of("MIDDLE", "LOW", old.with_placement(last, &old));
    let mut written = 0;
    let mut write = |cluster: &mut Simulation| {
        let leader = cluster.leader(MIDDLE).unwrap_or(members(MIDDLE)[0]);
        let put = vec![Op::Put { place: notes, key: 0, padding: 100 }];
        let id = cluster.submit_with(leader, put, Terms::within(millis(200)))?;
        written += u64::from(matches!(cluster.await_outcome(id)?, Outcome::Finished(_)));
        cluster.run_for(millis(30))
    };
    (0..10).try_for_each(|_| write(&mut cluster))?;
    cluster.inject(Fault::SlowSite(TOP, millis(200)))?;
    cluster.change_plan(TOP, &retirement.plan_for(RetirementStep::HandOver, &old, Default::default(), 1));
    assert!(cluster.run_until(millis(20_000), |it| it.stage_at(LOW) == Some((1, stage)))?);
    for _ in 0..cuts {
        cluster.separate(members(LOW), everyone_but(LOW))?;
        (0..250).try_for_each(|_| write(&mut cluster))?;
        cluster.inject(Fault::SlowSite(TOP, millis(0)))?;
        cluster.heal()?;
        (0..if cuts > 1 { 300 } else { 80 }).try_for_each(|_| write(&mut cluster))?;
    }
    for round in 0..4000 {
        if let Some(leader) = crash.filter(|&(_, at)| at == round).and_then(|(site, _)| cluster.leader(site)) {
            cluster.inject(Fault::Crash(leader))?;
        }
        if cluster.stage_at(LOW) != Some((1, Stage::Settled)) {
            write(&mut cluster)?;
        }
    }
    assert_eq!(cluster.stage_at(LOW), Some((1, Stage::Settled)), "{stage:?} {cuts} {crash:?}");
    cluster.run_for(millis(3000))?;
    let (read, heir) = (vec![Op::Changes { place: notes, after_seq: 0, limit: 10_000 }], cluster.leader(LOW).unwrap());
    let read = cluster.read(heir, read, Default::default()).expect("reads go on");
    let [Observation::Fed { changes, .. }] = &read.transcript[..] else {
        panic!("{stage:?} {cuts} {crash:?}: {read:?}")
    };
    assert!(changes.len() as u64 >= written && cluster.coverage().count(Path::Reseeded) > 0);
    Ok(())
}

#[test]
fn an_heir_that_is_reseeded_gets_the_whole_feed_whichever_leader_fails() -> Script {
    // Each cut makes the change fall back. After the third, the feed is sent at the fence.
    for (stage, cuts) in [(Stage::Fill, 1), (Stage::Fence, 1), (Stage::Fence, 3)] {
        [None, Some((MIDDLE, 10)), Some((LOW, 10))].into_iter().try_for_each(|it| reseed_heir(stage, cuts, it))?;
    }
    Ok(())
}

/// A long run is given its view a little before its thread begins. Only some outages end so that the first chunk is stored in
/// between, and any change to the core changes which. So the planted mistake shows how many must be tried.
#[test]
#[cfg(debug_assertions)]
fn a_compare_and_set_does_not_lose_to_a_reseed_that_begins_during_its_run() -> Script {
    let mut is_staged = false;
    for attempt in 0..200 {
        assert_eq!(answers_after_outage(attempt)?, 0);
        is_staged =
            is_staged || tidemark_core::Mistake::OverlookLaterReseed.plant(|| answers_after_outage(attempt))? > 0;
        if is_staged && attempt >= 7 {
            return Ok(());
        }
    }
    panic!("no reseed began during a run");
}

#[cfg(debug_assertions)]
fn answers_after_outage(attempt: u64) -> Result<usize, Violation> {
    // A run that read any other table would be repeated after the outage, for its freshness.
    let mut mix =
        crate::cluster::with_late_tables(Mix::quiet(Plan { relays: Default::default(), ..plan() }), &["berths"]);
    (mix.tuning.sizes.stream_bytes_max, mix.tuning.sizes.packet_bytes, mix.tuning.sizes.in_flight_bytes_max) =
        (3000, 500, 1000);
    let mut cluster = start_with(mix)?;
    let (berths, writer, holder) = (cluster.place("berths", "TOP"), members(TOP)[0], members(LOW)[0]);
    cluster.write(writer, vec![Op::put(berths, 0)])?;
    cluster.run_for(millis(500))?;
    cluster.separate(members(LOW), everyone_but(LOW))?;
    for key in 0..=250 {
        cluster.write(writer, vec![Op::Put { place: berths, key, padding: 100 }])?;
    }
    cluster.run_for(millis(6000 + 7 * attempt))?;
    for (some, others) in [(members(LOW), everyone_but(LOW)), (everyone_but(LOW), members(LOW))] {
        cluster.inject(Fault::Mend(some, others))?;
    }
    let (claim, mut ids) = (Op::CompareAndSet { place: berths, key: 0, version: 1 }, Vec::new());
    assert!(cluster.run_until(millis(20_000), |it| it.coverage().count(Path::Reseeded) > 0)?);
    while cluster.coverage().count(Path::Reseeded) <= 90 {
        assert!(ids.len() < 10_000, "the reseed has stopped");
        ids.push(cluster.submit(holder, vec![Op::Compute(100_000), claim.clone()])?);
        cluster.run_for(millis(5))?;
    }
    cluster.separate(members(TOP), everyone_but(TOP))?;
    let mut answers = 0;
    for id in ids {
        answers += usize::from(!matches!(cluster.await_outcome(id)?, Outcome::Refused(_)));
    }
    assert_eq!(keys(&cluster.scan(holder, berths)).len(), 1, "the reseed has ended");
    Ok(answers)
}

/// If TOP were lost now, another holder's copy might be kept, in which the row is still at its first version.
#[test]
fn a_compare_and_set_does_not_lose_to_a_version_of_an_unfinished_reseed() -> Script {
    let mut mix = Mix::quiet(Plan { relays: Default::default(), ..plan() });
    (mix.tuning.sizes.stream_bytes_max, mix.tuning.sizes.packet_bytes, mix.tuning.sizes.in_flight_bytes_max) =
        (3000, 500, 1000);
    let mut cluster = start_with(mix)?;
    let (berths, writer, holder) = (cluster.place("berths", "TOP"), members(TOP)[0], members(LOW)[0]);
    cluster.write(writer, vec![Op::put(berths, 0)])?;
    cluster.run_for(millis(500))?;
    cluster.separate(members(LOW), everyone_but(LOW))?;
    for key in 0..=250 {
        cluster.write(writer, vec![Op::Put { place: berths, key, padding: 100 }])?;
    }
    cluster.run_for(millis(6000))?;
    for (some, others) in [(members(LOW), everyone_but(LOW)), (everyone_but(LOW), members(LOW))] {
        cluster.inject(Fault::Mend(some, others))?;
    }
    assert!(cluster.run_until(millis(20_000), |it| it.coverage().count(Path::Reseeded) > 90)?);
    cluster.separate(members(TOP), everyone_but(TOP))?;
    cluster.run_for(millis(2000))?;
    assert_eq!(keys(&cluster.scan(holder, berths)).len(), 1, "the reseed has ended");
    let id = cluster.submit(holder, vec![Op::CompareAndSet { place: berths, key: 0, version: 1 }])?;
    let outcome = cluster.await_outcome(id)?;
    assert!(matches!(outcome, Outcome::Refused(_)), "{outcome:?}");
    Ok(())
}
