//! A transaction that computes on a background thread cannot hold up the site, even if it cannot be interrupted.

use std::time::Duration;

use tidemark_base::Position;
use tidemark_core::{Freshness, LockerId, Outcome, Queueing, Refusal};
use tidemark_simulator::{Fault, Op, Place, Simulation, Terms, Violation};

use crate::cluster::{LOW, Script, TOP, Words, keys, members, millis, mix, start, start_with};

/// One that has read another site's rows gets the whole site, and holds up a write to any row.
#[test]
fn a_run_that_has_the_site_to_itself_or_holds_keys_loses_them_when_its_time_is_up() -> Script {
    for (reads_copy, held_key, keys_written) in [(true, 2, &[1, 2][..]), (false, 1, &[1])] {
        let mut cluster = start()?;
        let (notes, [leader, ..]) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
        // Its first run is quick, and misses row 1. Its second finds that row, and then takes ten seconds in one step.
        let stall = Op::StallIfFound(notes, 1, millis(10_000));
        let mut ops = vec![Op::Compute(50_000), stall, Op::Stall(millis(300)), Op::put(notes, 0)];
        ops.extend(reads_copy.then(|| Op::Get(cluster.place("slots", "LOW"), 0)));
        let long = cluster.submit_with(leader, ops, Terms::within(millis(30_000)))?;
        cluster.run_for(millis(100))?;
        cluster.commit(leader, notes, 1)?;
        cluster.run_for(millis(500))?;
        assert!(cluster.outcome(long).is_none());
        cluster.commit(leader, notes, held_key)?;
        assert_eq!(cluster.outcome(long), Some(&Outcome::Refused(Refusal::TimedOut)));
        cluster.run_for(millis(11_000))?;
        assert_eq!(keys(&cluster.scan(leader, notes)), keys_written);
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_run_that_is_too_long_to_have_the_site_tries_again_while_its_own_timeout_allows() -> Script {
    let mut cluster = start()?;
    let (notes, [leader, ..]) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
    let ops = vec![Op::Compute(50_000), Op::Get(notes, 1), Op::Stall(millis(1500)), Op::put(notes, 0)];
    let patient = cluster.submit_with(leader, ops.clone(), Terms::within(millis(15_000)))?;
    let ordinary = cluster.submit(leader, ops)?;
    for _ in 0..20 {
        cluster.run_for(millis(250))?;
        cluster.commit(leader, notes, 1)?;
    }
    assert_eq!(cluster.await_outcome(ordinary)?, Outcome::Refused(Refusal::TimedOut));
    assert!(matches!(cluster.await_outcome(patient)?, Outcome::Finished(_)));
    cluster.finish().map(drop)
}

#[test]
fn a_patient_transaction_that_runs_out_of_time_with_the_site_tries_again_without_it() -> Script {
    let mut cluster = start()?;
    let (notes, [leader, ..]) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
    // Its first run is quick, and misses row 1. The others find that row, and are slow.
    let stall = Op::StallIfFound(notes, 1, millis(1200));
    let ops = vec![stall, Op::Compute(50_000), Op::Stall(millis(300)), Op::put(notes, 0)];
    let long = cluster.submit_with(leader, ops, Terms::within(millis(15_000)))?;
    cluster.run_for(millis(100))?;
    cluster.commit(leader, notes, 1)?;
    assert!(matches!(cluster.await_outcome(long)?, Outcome::Finished(_)));
    cluster.finish().map(drop)
}

#[test]
fn a_run_that_has_the_site_gets_as_long_again_to_say_that_its_time_is_up() -> Script {
    let mut cluster = start()?;
    let (notes, [leader, ..]) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
    let stall = Op::StallIfFound(notes, 1, millis(1800));
    let ops = vec![stall, Op::Compute(50_000), Op::Stall(millis(300)), Op::put(notes, 0)];
    let long = cluster.submit_with(leader, ops, Terms::within(millis(15_000)))?;
    cluster.run_for(millis(100))?;
    cluster.commit(leader, notes, 1)?;
    assert!(matches!(cluster.await_outcome(long)?, Outcome::Finished(_)));
    cluster.finish().map(drop)
}

#[test]
fn a_patient_transaction_does_not_wait_long_for_the_site_after_slow_disks_have_prolonged_anothers_turn() -> Script {
    let mut mix = mix();
    mix.tuning.sizes.piece_bytes = 300;
    let mut cluster = start_with(mix)?;
    let (notes, [leader, ..]) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
    for (key, delay) in [(1, 300), (2, 0)] {
        members(TOP).into_iter().try_for_each(|node| cluster.inject(Fault::SlowDisk(node, millis(delay))))?;
        let mut ops = vec![Op::Get(notes, key), Op::Compute(50_000), Op::Stall(millis(300))];
        ops.extend((10..26).map(|key| Op::Put { place: notes, key, padding: 300 }));
        let long = cluster.submit_with(leader, ops, Terms::within(millis(15_000)))?;
        cluster.run_for(millis(100))?;
        cluster.commit(leader, notes, key)?;
        assert!(matches!(cluster.await_outcome(long)?, Outcome::Finished(_)), "with disks {delay} ms slow");
    }
    cluster.finish().map(drop)
}

fn start_with_little_memory() -> Result<Simulation, Violation> {
    let mut mix = mix();
    mix.tuning.limits.memory_pool_bytes.write = 128_000;
    start_with(mix)
}

/// A long transaction that needs the whole of that memory, and then does `more`.
fn large(place: Place, more: &[Op]) -> Vec<Op> {
    let puts = (10..13).map(|key| Op::Put { place, key, padding: 60_000 });
    puts.chain([Op::Compute(50_000)]).chain(more.iter().cloned()).collect()
}

#[test]
fn a_transaction_that_waits_for_memory_holds_no_fence() -> Script {
    let mut cluster = start_with_little_memory()?;
    let (slots, notes, leader) = (cluster.place("slots", "LOW"), cluster.place("notes", "LOW"), cluster.roles(LOW)[0]);
    // The first asks for its fence, and its run is then spoilt. A slow one takes the memory that it needs for the next.
    let fenced = cluster.submit(leader, large(slots, &[Op::Get(notes, 1)]))?;
    assert!(cluster.run_until(millis(1000), |it| it.status(leader).is_some_and(|it| it.leading.fences_asked > 0))?);
    let slow = cluster.submit(leader, large(notes, &[Op::Stall(millis(5000))]))?;
    cluster.commit(leader, notes, 1)?;
    cluster.run_for(millis(1000))?;
    assert!(cluster.outcome(fenced).is_none());
    assert_eq!(cluster.status(leader).unwrap().leading.fences_asked, 0);
    for id in [slow, fenced] {
        assert!(matches!(cluster.await_outcome(id)?, Outcome::Finished(_)));
    }
    cluster.finish().map(drop)
}

#[test]
fn the_time_that_is_allowed_for_getting_memory_is_not_spent_on_waiting_for_other_sites() -> Script {
    let mut cluster = start_with_little_memory()?;
    let (slots, notes, leader) = (cluster.place("slots", "LOW"), cluster.place("notes", "LOW"), cluster.roles(LOW)[0]);
    cluster.inject(Fault::SlowSite(TOP, millis(6000)))?;
    cluster.run_for(millis(8000))?;
    cluster.submit(leader, large(notes, &[Op::Stall(millis(500))]))?;
    cluster.run_for(millis(100))?;
    // It waits 400 ms for the memory, and may then wait the usual 2 s for its fence.
    let began = cluster.now();
    assert!(matches!(cluster.write(leader, large(slots, &[]))?, Outcome::Refused(_)));
    assert!((millis(2200)..millis(3500)).contains(&(cluster.now() - began)), "{:?}", cluster.now() - began);
    cluster.finish().map(drop)
}

/// Computes for 700 ms from row 1 of `hot`, which is written all the while, and then writes to `place`.
fn write_from_hot_row(
    cluster: &mut Simulation,
    hot: Place,
    place: Place,
    mut meanwhile: impl FnMut(&mut Simulation) -> Script,
) -> Script {
    let leader = cluster.roles(LOW)[0];
    let ops = vec![Op::Get(hot, 1), Op::Compute(50_000), Op::Stall(millis(700)), Op::put(place, 0)];
    let long = cluster.submit(leader, ops)?;
    while cluster.outcome(long).is_none() {
        cluster.run_for(millis(100))?;
        cluster.commit(leader, hot, 1)?;
        meanwhile(cluster)?;
    }
    assert!(matches!(cluster.outcome(long), Some(Outcome::Finished(_))), "{:?}", cluster.outcome(long));
    Ok(())
}

#[test]
fn the_sites_rest_after_one_long_write_does_not_use_up_the_time_of_the_next() -> Script {
    let mut cluster = start()?;
    let notes = cluster.place("notes", "LOW");
    (0..4).try_for_each(|_| write_from_hot_row(&mut cluster, notes, notes, |_| Ok(())))?;
    cluster.finish().map(drop)
}

#[test]
fn long_eager_writes_from_a_hot_row_commit_and_hold_no_fence_while_the_site_rests() -> Script {
    let mut cluster = start()?;
    let (slots, notes, holder) = (cluster.place("slots", "LOW"), cluster.place("notes", "LOW"), cluster.roles(TOP)[0]);
    let ops = vec![Op::Get(slots, 0), Op::put(cluster.place("notes", "TOP"), 0)];
    for _ in 0..4 {
        write_from_hot_row(&mut cluster, notes, slots, |cluster| {
            assert!(matches!(cluster.write(holder, ops.clone())?, Outcome::Finished(_)));
            Ok(())
        })?;
    }
    cluster.finish().map(drop)
}

#[test]
fn a_brief_run_from_a_hot_row_does_not_wait_out_the_rest_after_a_lengthy_one() -> Script {
    let mut cluster = start()?;
    let (notes, leader) = (cluster.place("notes", "LOW"), cluster.roles(LOW)[0]);
    write_from_hot_row(&mut cluster, notes, notes, |_| Ok(()))?;
    for _ in 0..3 {
        let ops = vec![Op::Get(notes, 1), Op::Compute(50_000), Op::Stall(millis(50)), Op::put(notes, 0)];
        let (brief, began) = (cluster.submit(leader, ops)?, cluster.now());
        while cluster.outcome(brief).is_none() {
            cluster.run_for(millis(10))?;
            cluster.commit(leader, notes, 1)?;
        }
        assert!(matches!(cluster.outcome(brief), Some(Outcome::Finished(_))) && cluster.now() - began < millis(2000));
    }
    cluster.finish().map(drop)
}

/// A long write reads row 1 of `notes`, which is written every `interval`, and so is row 2. Gives its outcome, and the longest
/// that a write to each row took.
fn beside_writers(cluster: &mut Simulation, place: Place, yields: bool, interval: u64) -> Result<Beside, Violation> {
    let (notes, leader) = (cluster.place("notes", "LOW"), cluster.roles(LOW)[0]);
    let ops = vec![Op::Get(notes, 1), Op::Compute(50_000), Op::Stall(millis(400)), Op::put(place, 0)];
    let long = cluster.submit_with(leader, ops, Terms { yields, ..Terms::default() })?;
    let mut writes = Vec::new();
    while cluster.outcome(long).is_none() {
        for key in [1, 2] {
            writes.push((key, cluster.now(), cluster.submit(leader, vec![Op::put(notes, key)])?));
        }
        cluster.run_for(millis(interval))?;
    }
    let mut longest = [Duration::ZERO; 2];
    for (key, began, id) in writes {
        assert!(matches!(cluster.await_outcome(id)?, Outcome::Finished(_)));
        let longest = &mut longest[usize::from(key) - 1];
        *longest = (cluster.ended_at(id).unwrap() - began).max(*longest);
    }
    Ok((cluster.await_outcome(long)?, longest))
}

type Beside = (Outcome, [Duration; 2]);

#[test]
fn a_long_write_that_meets_a_conflict_holds_up_only_the_writers_of_what_it_reads() -> Script {
    for (yields, interval) in [(true, 50), (false, 2)] {
        let mut cluster = start()?;
        let notes = cluster.place("notes", "LOW");
        let (outcome, [of_read, of_other]) = beside_writers(&mut cluster, notes, yields, interval)?;
        assert!(matches!(outcome, Outcome::Finished(_)), "{outcome:?}");
        assert!(of_read > millis(300) && of_other < millis(30), "{of_read:?} {of_other:?}");
        cluster.finish()?;
    }
    Ok(())
}

/// A write to `slots` needs a fence, and so the whole site.
#[test]
fn a_long_write_that_would_hold_up_many_is_refused_and_the_next_is_not_even_tried() -> Script {
    for table in ["notes", "slots"] {
        let mut cluster = start()?;
        let place = cluster.place(table, "LOW");
        for wait_max in [70, 20] {
            let (outcome, longest) = beside_writers(&mut cluster, place, true, 2)?;
            assert_eq!(outcome, Outcome::Refused(Refusal::InTheWay));
            assert!(longest.iter().all(|&wait| wait < millis(wait_max)), "{table}: {longest:?}");
        }
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_long_last_try_that_holds_up_many_commits_without_the_site() -> Script {
    let mut cluster = start()?;
    let (notes, leader) = (cluster.place("notes", "LOW"), cluster.roles(LOW)[0]);
    let queueing = Some(Queueing::Join(LockerId(1), Vec::new()));
    let terms = Terms { queueing, is_retry: true, is_last_try: true, ..Terms::default() };
    let join = cluster.submit_with(leader, vec![Op::Get(notes, 1)], terms)?;
    cluster.await_outcome(join)?;
    let ops = vec![Op::Get(notes, 1), Op::Compute(50_000), Op::Stall(millis(120)), Op::put(notes, 1)];
    let terms = Terms { queueing: Some(Queueing::Leave(LockerId(1))), yields: true, ..Terms::default() };
    let (long, mut writes) = (cluster.submit_with(leader, ops, terms)?, Vec::new());
    while cluster.outcome(long).is_none() {
        writes.push((cluster.now(), cluster.submit(leader, vec![Op::put(notes, 2)])?));
        cluster.run_for(millis(1))?;
    }
    assert!(matches!(cluster.outcome(long), Some(Outcome::Finished(_))));
    for (began, id) in writes {
        assert!(matches!(cluster.await_outcome(id)?, Outcome::Finished(_)));
        assert!(cluster.ended_at(id).unwrap() - began < millis(70));
    }
    cluster.finish().map(drop)
}

#[test]
fn a_run_that_holds_keys_is_not_kept_from_running_by_older_ones_that_wait() -> Script {
    assert!(holds_keys_behind_a_queue(Duration::ZERO)?);
    crate::cluster::until_staged(|delay| {
        let Err(spin) = tidemark_core::Mistake::WakeAllForKeyHolder.plant(|| holds_keys_behind_a_queue(delay)) else {
            return Ok(false);
        };
        assert!(spin.words.contains("spins"), "{spin}");
        assert!(holds_keys_behind_a_queue(delay)?, "after {delay:?} it did not commit");
        Ok(true)
    })
}

/// More wait for a thread than one poll may look at. They came first, but had to wait for the clock.
fn holds_keys_behind_a_queue(delay: Duration) -> Result<bool, tidemark_simulator::Violation> {
    let mut mix = mix();
    mix.tuning.limits.serial_units_max = 200;
    let mut cluster = start_with(mix)?;
    cluster.run_for(delay)?;
    let (notes, [leader, ..]) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
    let Outcome::Finished(now) = cluster.write(leader, vec![Op::put(notes, 0)])? else { panic!("it is refused") };
    let after = Some(Position::end_of(now.position.tick + millis(50)));
    for _ in 0..230 {
        let terms = Terms { freshness: Freshness { after, max_lag: None }, ..Terms::within(millis(60_000)) };
        cluster.submit_with(leader, vec![Op::Compute(500), Op::Stall(millis(3000)), Op::put(notes, 2)], terms)?;
    }
    let ops = vec![Op::Compute(500), Op::Get(notes, 1), Op::Stall(millis(100)), Op::put(notes, 1)];
    let holder = cluster.submit_with(leader, ops, Terms::within(millis(2000)))?;
    // So the store lacks a write of its row when it gets the keys.
    for _ in 0..1100 {
        cluster.submit(leader, vec![Op::put(notes, 1)])?;
        cluster.run_for(Duration::from_micros(100))?;
    }
    Ok(matches!(cluster.await_outcome(holder)?, Outcome::Finished(_)))
}
