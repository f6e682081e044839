//! Waits that ended rightly, but too late.

use tidemark_base::{Placement, Stage};
use tidemark_core::{Outcome, WriteKind};
use tidemark_simulator::{Fault, Mix, Op};

use crate::cluster::{LOW, MIDDLE, Script, TOP, Words, members, millis, plan, start, start_with};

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
    (mix.tuning.in_flight_bytes_max, mix.tuning.packet_bytes) = (4000, 200);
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
