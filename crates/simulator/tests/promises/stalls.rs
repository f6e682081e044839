//! Waits that ended rightly, but too late.

use std::cell::Cell;
use std::rc::Rc;

use tidemark_base::{Placement, Stage};
use tidemark_core::{Outcome, WriteKind};
use tidemark_simulator::{Fault, Mix, Op, Path};

use crate::cluster::{LOW, MIDDLE, Script, TOP, Words, everyone_but, members, millis, plan, start, start_with};

/// A request without a timeout must end within its 2 s, and 2 s for the log.
#[test]
fn an_outcome_is_given_up_in_time_if_the_leader_answers_but_cannot_commit() -> Script {
    let mut cluster = start()?;
    let [leader, gateway, other] = cluster.roles(TOP);
    for node in [leader, other] {
        cluster.inject(Fault::Hang(node, WriteKind::Log, true))?;
    }
    let (began, notes) = (cluster.now(), cluster.place("notes", "TOP"));
    assert_eq!(cluster.write(gateway, vec![Op::put(notes, 1)])?, Outcome::Unknown);
    let took = cluster.now() - began;
    assert!((millis(2000)..millis(4000)).contains(&took), "it took {took:?}");
    cluster.finish().map(drop)
}

#[test]
fn a_write_whose_commit_is_only_slow_still_gets_its_outcome() -> Script {
    let mut cluster = start()?;
    members(TOP).into_iter().try_for_each(|node| cluster.inject(Fault::SlowDisk(node, millis(700))))?;
    cluster.run_for(millis(3000))?;
    cluster.commit(cluster.roles(TOP)[1], cluster.place("notes", "TOP"), 1)?;
    cluster.finish().map(drop)
}

/// The rows are 60 kB, and a round trip with its report takes about 130 ms. An eighth of the window takes 8.5 s.
#[test]
fn a_fill_whose_chunks_are_confirmed_promptly_is_not_held_to_an_eighth_of_the_window() -> Script {
    let (old, mut last) = (plan(), plan());
    let mut spec = old.placement.spec().clone();
    spec.copies.entry("slots".into()).or_default().entry("LOW".into()).or_default().insert("MIDDLE".into());
    last.placement = Placement::new(spec);
    let mut mix = Mix::quiet(old);
    (mix.tuning.sizes.in_flight_bytes_max, mix.tuning.sizes.packet_bytes) = (4000, 200);
    let mut cluster = start_with(mix)?;
    let place = cluster.place("slots", "LOW");
    for key in 0..250 {
        cluster.write(members(LOW)[0], vec![Op::Put { place, key, padding: 200 }])?;
    }
    let number = cluster.change_plan(TOP, &last);
    assert!(cluster.run_until(millis(20_000), |it| it.stage_at(MIDDLE) == Some((number, Stage::Fill)))?);
    let began = cluster.now();
    assert!(cluster.run_until(millis(60_000), |it| it.stage_at(MIDDLE) > Some((number, Stage::Fill)))?);
    assert!(cluster.now() - began < millis(4000), "the fill took {:?}", cluster.now() - began);
    Ok(())
}

/// The rows are 60 kB, and the round trip is 80 ms. With half of the window it takes 2 s.
#[test]
fn a_reseed_has_the_whole_window_while_the_stream_is_idle() -> Script {
    let mut mix = Mix::quiet(plan());
    let sizes = &mut mix.tuning.sizes;
    (sizes.stream_bytes_max, sizes.in_flight_bytes_max, sizes.packet_bytes) = (500, 4000, 200);
    let mut cluster = start_with(mix)?;
    let (berths, holder) = (cluster.place("berths", "TOP"), members(MIDDLE)[0]);
    cluster.separate(members(MIDDLE), everyone_but(MIDDLE))?;
    for key in 0..250 {
        cluster.write(members(TOP)[0], vec![Op::Put { place: berths, key, padding: 200 }])?;
    }
    cluster.run_for(millis(6000))?;
    cluster.heal()?;
    assert!(cluster.run_until(millis(60_000), |it| it.count_versions(holder, berths) > 0)?);
    let began = cluster.now();
    assert!(cluster.run_until(millis(60_000), |it| it.count_versions(holder, berths) >= 250)?);
    assert!(cluster.now() - began < millis(1700), "the reseed took {:?}", cluster.now() - began);
    Ok(())
}

/// The follower has the outcome, but is cut off before it hears that the other sites have the change.
#[test]
fn an_answer_that_waits_for_holders_does_not_also_wait_for_the_log_after_a_snapshot() -> Script {
    let mut mix = Mix::quiet(plan());
    (mix.tuning.sizes.log_bytes_max, mix.tuning.sizes.flush_bytes) = (1000, 1000);
    let mut cluster = start_with(mix)?;
    let ([leader, follower, third], notes) = (cluster.roles(TOP), cluster.place("notes", "TOP"));
    let change = Op::CreateOrDrop { name: 9, layout: cluster.placement().layout("notes") };
    let (rows, copies) = (cluster.count_versions(follower, notes), cluster.coverage().count(Path::StoreCopied));
    let id = cluster.submit(follower, vec![change, Op::put(notes, 0)])?;
    assert!(cluster.run_until(millis(2000), |it| it.count_versions(follower, notes) > rows)?);
    cluster.separate(vec![follower], vec![leader, third])?;
    for key in 1..20 {
        cluster.write(leader, vec![Op::Put { place: notes, key, padding: 700 }])?;
    }
    cluster.run_for(millis(500))?;
    cluster.inject(Fault::Mend(vec![follower], vec![leader, third]))?;
    cluster.inject(Fault::Mend(vec![leader, third], vec![follower]))?;
    assert!(cluster.run_until(millis(2000), |it| it.coverage().count(Path::StoreCopied) > copies)?);
    cluster.separate(vec![follower], vec![leader, third])?;
    assert_eq!(cluster.outcome(id), None);
    cluster.run_for(millis(2500))?;
    assert!(matches!(cluster.outcome(id), Some(Outcome::Finished(_))), "{:?}", cluster.outcome(id));
    cluster.finish().map(drop)
}

/// The rows are 175 kB. A holder that is sent them all at once takes a backlog's worth, and then nothing until the repeat.
#[test]
fn a_reseed_does_not_overflow_its_holders_backlog() -> Script {
    let mut mix = Mix::quiet(plan());
    (mix.tuning.sizes.stream_bytes_max, mix.tuning.sizes.packet_bytes, mix.tuning.sizes.backlog_bytes_max) =
        (500, 2000, 8000);
    let mut cluster = start_with(mix)?;
    let (berths, holder) = (cluster.place("berths", "TOP"), members(MIDDLE)[0]);
    cluster.separate(members(MIDDLE), everyone_but(MIDDLE))?;
    for key in 0..250 {
        cluster.write(members(TOP)[0], vec![Op::Put { place: berths, key, padding: 700 }])?;
    }
    cluster.run_for(millis(6000))?;
    let sent = Rc::new(Cell::new(0));
    let count = sent.clone();
    cluster.tap(move |_, to, message| {
        count.set(count.get() + usize::from(to.site == MIDDLE && format!("{message:?}").contains("ReseedChunk")));
    });
    cluster.heal()?;
    let began = cluster.now();
    while cluster.count_versions(holder, berths) < 250 {
        assert!(cluster.now() - began < millis(60_000), "the reseed does not end");
        cluster.run_for(millis(100))?;
    }
    assert!((80..100).contains(&sent.get()), "about 84 chunks were sent in {} messages", sent.get());
    Ok(())
}

/// The feed has 600 ranges, and a round trip for each would take longer than the minute that a check is allowed.
#[test]
fn a_check_does_not_take_a_round_trip_for_each_range_of_a_feed() -> Script {
    let compare = |step_rows: Option<u32>| {
        let mut mix = Mix::quiet(plan());
        mix.tuning.upkeep.compare_step_rows = step_rows.unwrap_or(mix.tuning.upkeep.compare_step_rows);
        let mut cluster = start_with(mix)?;
        let berths = cluster.place("berths", "TOP");
        for _ in 0..30 {
            cluster.write(members(TOP)[0], (0..60).map(|key| Op::put(berths, key)).collect())?;
        }
        cluster.run_for(millis(1000))?;
        cluster.check_copies(LOW, false)
    };
    assert!(compare(None)?.mismatches.is_empty());
    let report = compare(Some(3))?;
    assert!(report.mismatches.is_empty() && report.not_compared.is_empty(), "{report:?}");
    Ok(())
}
