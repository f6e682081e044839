//! What the late lane promises, when all is well and when things fail.
//!
//! TOP and LOW copy each other's `slots` and `berths`, so one edge is lazy and the other a backedge. `slots` are late, with a
//! summary that tells whether a row has room. `berths` are early.

mod leases;
mod long_writes;
mod many_fences;
mod new_leaders;
mod paused_leaders;
mod ports;
mod spanning;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{FencePolicy, Fragment, LayoutId, Placement, PlacementSpec, Plan, Settings, TableId};
use tidemark_core::{Freshness, LateTable, LateTables, Mistake, Outcome, Refusal};
use tidemark_simulator::{
    Concern, EPOCH, Fault, Mix, Observation, Op, Path, Place, Return, Simulation, Terms, counter_up_to, transcript_of,
};

use self::ports::*;
use crate::cluster::{LOW, MIDDLE, Script, TOP, Words, everyone_but, members, millis, plan, start_with};

/// Less than any link takes one way.
const LOCAL: Duration = Duration::from_millis(30);

#[test]
fn a_booking_is_local_and_waits_for_nobody() -> Script {
    let mut cluster = start()?;
    let sent = keep_booking(&mut cluster, millis(2000))?;
    for Sent { id, at, .. } in sent {
        assert_eq!(finished(&mut cluster, id)?.waited_for, []);
        assert!(took(&cluster, id, at) < LOCAL, "T{id} took {:?}", took(&cluster, id, at));
    }
    cluster.finish().map(drop)
}

#[test]
fn an_early_answer_comes_no_later_while_late_clocks_move_from_stop_to_stop() -> Script {
    let longest_wait = |takes_turns: bool| -> Result<Duration, tidemark_simulator::Violation> {
        let (mut cluster, mut replans) = (start()?, Vec::new());
        for step in 0..300 {
            for site in PORTS {
                let mut ops = booking(&cluster, site);
                ops.extend(takes_turns.then(|| Op::Get(place(&cluster, "slots", partner_of(site)), ROOMY)));
                cluster.submit(members(site)[0], ops)?;
            }
            if step >= 100 && step % 7 == 0 {
                let replan = vec![Op::put(place(&cluster, "berths", TOP), 2)];
                replans.push((cluster.submit(members(TOP)[0], replan)?, cluster.now()));
            }
            cluster.run_for(millis(10))?;
        }
        replans.iter().try_for_each(|&(id, _)| finished(&mut cluster, id).map(drop))?;
        Ok(replans.into_iter().map(|(id, at)| took(&cluster, id, at)).max().expect("some were sent"))
    };
    let (plain, with_turns) = (longest_wait(false)?, longest_wait(true)?);
    assert!(with_turns < plain + LOCAL, "{with_turns:?} against {plain:?}");
    Ok(())
}

#[test]
fn a_sell_out_is_never_missed_and_never_seen_too_soon() -> Script {
    for seller in PORTS {
        let (mut cluster, reader) = (start()?, partner_of(seller));
        let fenced_before = lanes(&cluster, seller).fenced_commits;
        let sale = cluster.submit(members(seller)[0], vec![add(&cluster, seller, SCARCE, -1)])?;
        let mut bookings = Vec::new();
        for _ in 0..120 {
            bookings.push(cluster.submit(
                members(reader)[0],
                vec![has_room(&cluster, seller, SCARCE), add(&cluster, reader, ROOMY, 0)],
            )?);
            cluster.run_for(millis(5))?;
        }
        let (sale, mut answers) = (finished(&mut cluster, sale)?, [0, 0]);
        for id in bookings {
            let booking = finished(&mut cluster, id)?;
            assert_eq!(found_room(&booking), booking.position < sale.position);
            answers[usize::from(found_room(&booking))] += 1;
        }
        assert!(answers[0] > 0 && answers[1] > 0, "{answers:?}");
        assert_eq!(lanes(&cluster, seller).fenced_commits, fenced_before + 1);
        assert!(sale.waited_for.contains(&reader));
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_new_site_whose_late_clock_has_yet_to_move_does_not_ask_to_be_recognized_again() -> Script {
    let mut cluster = Simulation::new(Mix::quiet(plan()), 0)?;
    // TOP never hears from LOW, so it sends no marks. It does tell MIDDLE that it knows of no earlier data.
    cluster.inject(Fault::Cut(members(LOW), members(TOP)))?;
    assert!(cluster.run_until(millis(1000), |it| it.leader(MIDDLE).is_some())?);
    cluster.run_for(millis(20))?;
    let Place::Fixed(Fragment { table, .. }) = cluster.place("berths", "TOP") else { unreachable!() };
    cluster.choose_lanes(MIDDLE, [(table, None)].into());
    let leader = cluster.roles(MIDDLE)[0];
    assert!(cluster.run_until(millis(2000), |it| it.status(leader).is_some_and(|it| it.leading.lanes.has_late_lane))?);
    cluster.run_for(millis(10))?;
    assert!(cluster.status(leader).is_some_and(|status| !status.serving), "the late clock is still at zero");
    cluster.inject(Fault::Kill(leader))?;
    cluster.separate(members(TOP), everyone_but(TOP))?;
    cluster.run_for(millis(3000))?;
    cluster.commit(cluster.roles(MIDDLE)[0], cluster.place("notes", "MIDDLE"), 0)?;
    cluster.finish().map(drop)
}

#[test]
fn an_early_clock_that_a_wrong_wall_clock_left_an_hour_ahead_stops_no_write() -> Script {
    let mut cluster = start()?;
    let set_top = |cluster: &mut Simulation, error| {
        let wall = EPOCH + cluster.now() + error;
        members(TOP).into_iter().try_for_each(|node| cluster.inject(Fault::SetWallClock(node, wall)))
    };
    cluster.nodes().into_iter().try_for_each(|node| cluster.inject(Fault::Crash(node)))?;
    cluster.run_for(millis(200))?;
    set_top(&mut cluster, Duration::from_secs(3600))?;
    members(TOP).into_iter().try_for_each(|node| cluster.inject(Fault::Start(node, Return::Intact)))?;
    // The early clock leaps as soon as TOP leads. The late one is still waiting for LOW when the power fails again.
    let has_office = |it: &Simulation| it.leader(TOP).is_some() && lanes(it, TOP).has_late_lane;
    assert!(cluster.run_until(millis(3000), has_office)?);
    cluster.run_for(millis(30))?;
    members(TOP).into_iter().try_for_each(|node| cluster.inject(Fault::Crash(node)))?;
    cluster.run_for(millis(200))?;
    set_top(&mut cluster, Duration::ZERO)?;
    cluster.heal()?;
    cluster.run_for(millis(5000))?;
    for site in PORTS {
        cluster.commit(members(site)[0], place(&cluster, "berths", site), ROOMY)?;
    }
    cluster.finish().map(drop)
}

#[test]
fn a_site_that_ends_its_late_lane_does_not_follow_early_marks_ahead_of_the_time() -> Script {
    let mut mix = mix();
    mix.tuning.timeouts.election = millis(1500);
    let mut cluster = start_on(mix)?;
    // TOP does not hear of this choice, so its early marks stay ahead of the time.
    cluster.inject(Fault::Cut(everyone_but(TOP), members(TOP)))?;
    cluster.choose_lanes(MIDDLE, LateTables::default());
    cluster.run_for(millis(50))?;
    // MIDDLE's clock falls behind the time, as it must before the lanes can join, and then all the marks come at once.
    let leader = cluster.roles(MIDDLE)[0];
    cluster.inject(Fault::Pause(leader))?;
    cluster.run_for(millis(600))?;
    cluster.inject(Fault::Resume(leader))?;
    for _ in 0..100 {
        cluster.run_for(millis(2))?;
        let present = cluster.scan(leader, place(&cluster, "notes", MIDDLE)).position.tick;
        assert!(present <= EPOCH + cluster.now(), "{:?} ahead", present.since(EPOCH + cluster.now()));
    }
    assert!(!lanes(&cluster, MIDDLE).has_late_lane);
    cluster.finish().map(drop)
}

#[test]
fn an_early_write_that_the_present_has_passed_waits_for_its_margin_only_until_its_deadline() -> Script {
    let mut mix = mix();
    mix.tuning.clocks.answer_margin = millis(10_000);
    let mut cluster = start_on(mix)?;
    let began = cluster.now();
    cluster.commit(members(TOP)[0], place(&cluster, "berths", TOP), ROOMY)?;
    assert!(cluster.now() - began < millis(2100), "{:?}", cluster.now() - began);
    Ok(())
}

#[test]
fn an_early_write_is_not_given_up_as_unknown_before_its_own_timeout() -> Script {
    let mut cluster = start()?;
    let [leader, follower, other] = cluster.roles(TOP);
    let id = commit_unanswered(&mut cluster, follower, Vec::new(), Terms::within(millis(15_000)))?;
    cluster.separate(vec![follower], vec![leader, other])?;
    cluster.run_for(millis(3000))?;
    cluster.heal()?;
    finished(&mut cluster, id)?;
    cluster.finish().map(drop)
}

#[test]
fn a_choice_that_a_wrong_wall_clock_dated_an_hour_ahead_still_reaches_every_site() -> Script {
    let mut cluster = start_with(mix())?;
    let restart_low = |cluster: &mut Simulation, error| {
        cluster.nodes().into_iter().try_for_each(|node| cluster.inject(Fault::Crash(node)))?;
        cluster.run_for(millis(200))?;
        let wall = EPOCH + cluster.now() + error;
        members(LOW).into_iter().try_for_each(|node| cluster.inject(Fault::SetWallClock(node, wall)))?;
        members(LOW).into_iter().try_for_each(|node| cluster.inject(Fault::Start(node, Return::Intact)))
    };
    restart_low(&mut cluster, Duration::from_secs(3600))?;
    let is_leading =
        |it: &Simulation| it.leader(LOW).is_some_and(|node| it.status(node).unwrap().leading.tides.period_ms > 0);
    assert!(cluster.run_until(millis(3000), is_leading)?);
    cluster.choose_lanes(LOW, [(table(&cluster, "slots"), None)].into());
    cluster.run_for(millis(130))?;
    restart_low(&mut cluster, Duration::ZERO)?;
    cluster.heal()?;
    cluster.run_for(millis(5000))?;
    assert!(PORTS.iter().all(|&site| lanes(&cluster, site).has_late_lane));
    cluster.finish().map(drop)
}

#[test]
fn an_answer_is_not_given_on_the_strength_of_a_snapshot_that_has_yet_to_be_published() -> Script {
    let mut mix = mix();
    (mix.tuning.sizes.flush_bytes, mix.tuning.sizes.log_bytes_max, mix.tuning.timeouts.wait_max) =
        (1000, 1000, millis(10_000));
    let mut cluster = start_on(mix)?;
    let [leader, follower, other] = cluster.roles(TOP);
    let id = cluster.submit(follower, vec![Op::put(place(&cluster, "berths", TOP), ROOMY)])?;
    cluster.run_for(millis(30))?;
    cluster.withhold_entries_after(follower, 0);
    cluster.inject(Fault::Cut(vec![leader, other], vec![follower]))?;
    cluster.run_for(millis(4000))?;
    cluster.heal()?;
    assert!(cluster.run_until(millis(3000), |it| it.coverage().count(Path::StoreCopied) > 0)?);
    cluster.inject(Fault::Cut(vec![leader, other], vec![follower]))?;
    assert_eq!(cluster.await_outcome(id)?, Outcome::Unknown);
    cluster.tap(|_, _, _| {});
    cluster.finish().map(drop)
}

/// The run's end checks every read against the serial order.
#[test]
fn a_summary_of_a_groups_row_is_right_after_a_reseed_has_left_out_a_version_that_another_writer_hid() -> Script {
    // The reseed must end while TOP's horizon is between MIDDLE's update and its last summary mark.
    for (pause, delay) in [(0, 400), (30, 400), (60, 300), (60, 400), (60, 500), (90, 500), (90, 600)] {
        let mut mix = mix();
        let spec = PlacementSpec {
            sites: ["TOP", "MIDDLE", "LOW"].map(|site| (site.into(), 3)).into(),
            groups: [("BOTH".into(), ["TOP".into(), "MIDDLE".into()].into())].into(),
            copies: [("slots".into(), [("BOTH".into(), ["LOW".into()].into())].into())].into(),
            ..PlacementSpec::default()
        };
        mix.plan = Arc::new(Plan { placement: Placement::new(spec), relays: BTreeMap::new(), ..plan() });
        (mix.tuning.sizes.stream_bytes_max, mix.tuning.upkeep.window) = (300, millis(600));
        let mut cluster = start_with(mix)?;
        let (slots, [top, middle, low]) = (cluster.place("slots", "BOTH"), [TOP, MIDDLE, LOW].map(|it| members(it)[0]));
        cluster.choose_lanes(TOP, [(table(&cluster, "slots"), Some(counter_up_to(1)))].into());
        cluster.run_for(millis(2000))?;
        [top, middle].into_iter().try_for_each(|node| cluster.commit(node, slots, 1).map(drop))?;
        cluster.run_for(millis(1000))?;

        // LOW misses the insert, and later an update by the other writer that leaves the summary as it is.
        cluster.inject(Fault::Cut(members(TOP), members(LOW)))?;
        (2..10).try_for_each(|key| cluster.write(top, vec![Op::Put { place: slots, key, padding: 100 }]).map(drop))?;
        cluster.run_for(millis(1000))?;
        cluster.run_for(millis(pause))?;
        cluster.commit(middle, slots, 2)?;
        cluster.inject(Fault::Cut(members(MIDDLE), members(LOW)))?;
        cluster.run_for(millis(delay))?;
        cluster.inject(Fault::Mend(members(TOP), members(LOW)))?;
        for _ in 0..40 {
            cluster.run_for(millis(25))?;
            let summarize = Op::Summarize { place: slots, key: Some(2), summary: counter_up_to(1) };
            cluster.read(low, vec![summarize], Freshness::default()).expect("reads go on");
        }
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn an_exact_read_takes_a_turn_and_other_bookings_stay_local() -> Script {
    for site in PORTS {
        let mut cluster = start()?;
        let ops = vec![Op::Get(place(&cluster, "slots", partner_of(site)), ROOMY), add(&cluster, site, 2, 0)];
        let exact = cluster.submit(members(site)[0], ops)?;
        for Sent { id, at, .. } in keep_booking(&mut cluster, millis(600))? {
            assert_eq!(finished(&mut cluster, id)?.waited_for, []);
            assert!(took(&cluster, id, at) < LOCAL);
        }
        assert_eq!(finished(&mut cluster, exact)?.waited_for, [partner_of(site)]);
        assert_eq!(lanes(&cluster, site).turns_taken, 1);
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_repeat_in_the_late_lane_finds_a_request_id_that_was_committed_early_and_waits_for_it() -> Script {
    let mut cluster = start()?;
    let table = TableId { layout: LayoutId::REQUESTS, serial: 1 };
    let ids = Place::Fixed(Fragment { table, owner: cluster.placement().owner_of(TOP) });
    let [leader, follower, _] = cluster.roles(TOP);
    let first = commit_unanswered(&mut cluster, leader, vec![Op::put(ids, 7)], Terms::default())?;
    let repeat = cluster.submit(follower, vec![Op::Get(ids, 7)])?;
    let repeat = finished(&mut cluster, repeat)?;
    assert!(matches!(transcript_of(&repeat)[0], Observation::Got { row: Some(_), .. }), "it would have run again");
    let first = finished(&mut cluster, first)?;
    assert!(repeat.position > first.position, "its answer came before the present had passed the first try");
    cluster.finish().map(drop)
}

#[test]
fn a_summary_that_is_narrowed_binds_its_writer_until_the_old_mark() -> Script {
    change_what_only_the_old_summary_shows()?;
    let broken = Mistake::NarrowSummaryAtOnce.plant(change_what_only_the_old_summary_shows);
    assert_eq!(broken.expect_err("no read fell between the change and its arrival").concern, Concern::Serializability);
    Ok(())
}

/// TOP stops promising to tell whether there is room for three, and then leaves room for two, while LOW goes on asking.
fn change_what_only_the_old_summary_shows() -> Script {
    let mut cluster = start()?;
    let (slots, place) = (table(&cluster, "slots"), place(&cluster, "slots", TOP));
    let ask = vec![Op::Summarize { place, key: Some(ROOMY), summary: counter_up_to(3) }, add(&cluster, LOW, ROOMY, 0)];
    cluster.choose_lanes(TOP, [(slots, Some(counter_up_to(3)))].into());
    cluster.run_for(millis(2000))?;
    cluster.choose_lanes(TOP, [(slots, Some(counter_up_to(1)))].into());
    cluster.run_for(millis(15))?;
    cluster.submit(members(TOP)[0], vec![add(&cluster, TOP, ROOMY, -3)])?;
    for _ in 0..60 {
        cluster.submit(members(LOW)[0], ask.clone())?;
        cluster.run_for(millis(5))?;
    }
    cluster.finish().map(drop)
}

#[test]
fn a_reseed_in_the_middle_of_a_sell_out_brings_the_fence() -> Script {
    let at_each_moment = || (0..4).try_for_each(|step| reseed_while_selling_out(millis(1000 + 30 * step)));
    at_each_moment()?;
    let broken = Mistake::ReseedDropsAnnouncedFences.plant(at_each_moment);
    assert_eq!(broken.expect_err("no reseed ended inside a sell-out").concern, Concern::Serializability);
    Ok(())
}

/// Each of several rows is always about to sell out or to get room again, so the reseed ends with fences open.
fn reseed_while_selling_out(cut_for: Duration) -> Script {
    let mut mix = mix();
    mix.tuning.sizes.stream_bytes_max = 3000;
    let mut cluster = start_on(mix)?;
    cluster.separate(members(LOW), everyone_but(LOW))?;
    cluster.run_for(cut_for)?;
    let slots = place(&cluster, "slots", TOP);
    for key in 10..60 {
        cluster.write(members(TOP)[0], vec![Op::Put { place: slots, key, padding: 100 }])?;
    }
    assert_eq!(cluster.coverage().count(Path::Reseeded), 0);
    for (some, others) in [(members(LOW), everyone_but(LOW)), (everyone_but(LOW), members(LOW))] {
        cluster.inject(Fault::Mend(some, others))?;
    }
    let all = Op::Summarize { place: slots, key: None, summary: counter_up_to(1) };
    for step in 0..600_u32 {
        if step % 10 == 0 {
            let (key, amount) = (10 + (step / 10 % 8) as u8, if step / 80 % 2 == 0 { 1 } else { -1 });
            cluster.submit(members(TOP)[0], vec![Op::Add { place: slots, key, amount }])?;
        }
        cluster.read(members(LOW)[0], vec![all.clone()], Freshness::default()).expect("reads go on");
        cluster.run_for(millis(5))?;
    }
    assert!(cluster.coverage().count(Path::Reseeded) > 0);
    cluster.finish().map(drop)
}

#[test]
fn the_feed_counts_in_position_order_although_a_late_write_follows_an_early_one_above_it_in_the_stream() -> Script {
    let mut cluster = start()?;
    let (berths, writer, before) = (place(&cluster, "berths", TOP), cluster.roles(TOP)[0], lanes(&cluster, TOP));
    let spanning = cluster.submit(writer, vec![add(&cluster, TOP, ROOMY, 0), Op::put(berths, 8)])?;
    let (mut early, mut committed_first, mut feeds) = (Vec::new(), 0, Vec::new());
    for _ in 0..100 {
        early.push(cluster.submit(writer, vec![Op::put(berths, 9)])?);
        cluster.run_for(millis(20))?;
        let now = lanes(&cluster, TOP);
        if now.fenced_commits == before.fenced_commits {
            committed_first = (now.early_commits - before.early_commits) as usize;
        }
        feeds.extend([TOP, MIDDLE, LOW].map(|site| feed(&mut cluster, site, berths)));
    }
    let spanning = finished(&mut cluster, spanning)?.position;
    assert!(finished(&mut cluster, early[committed_first - 1])?.position > spanning, "the stream was in order");
    cluster.run_for(millis(2000))?;
    let whole = feed(&mut cluster, LOW, berths);
    assert!(
        whole.is_sorted_by_key(|(_, position)| *position) && whole.iter().any(|&(_, position)| position == spanning)
    );
    assert!(whole.iter().map(|(seq, _)| *seq).eq(1..=whole.len() as u64));
    assert!(feeds.iter().all(|part| whole.starts_with(part)));
    cluster.finish().map(drop)
}

#[test]
fn each_stalled_mark_keeps_a_snapshot_for_its_readers() -> Script {
    let mut mix = mix();
    mix.collection = 0.2;
    let mut cluster = start_on(mix)?;
    let (reader, notes) = (members(LOW)[0], place(&cluster, "notes", LOW));
    // A quiet site's summary mark may stand at its early mark.
    keep_booking(&mut cluster, millis(500))?;
    cluster.separate(members(TOP), everyone_but(TOP))?;
    let mut written = Vec::new();
    for _ in 0..400 {
        written.push(cluster.commit(reader, notes, 0)?);
        cluster.run_for(millis(30))?;
    }
    let (slots, berths) = (place(&cluster, "slots", TOP), place(&cluster, "berths", TOP));
    let reads = [Op::Get(slots, ROOMY), has_room(&cluster, TOP, ROOMY), Op::Get(berths, ROOMY)];
    let [whole, summary, early] = reads.map(|op| {
        cluster.read(reader, vec![op, Op::Get(notes, 0)], Freshness::default()).expect("reads go on").position
    });
    assert!(whole < summary && summary < early, "{whole}, {summary} and {early} should each go by their own mark");
    assert!(written[399].tick.since(early.tick) > millis(10_000), "the window has moved past them all");
    cluster.finish().map(drop)
}

#[test]
fn an_early_write_is_answered_once_over_a_failover() -> Script {
    for site in PORTS {
        let mut cluster = start()?;
        let [leader, follower, _] = cluster.roles(site);
        let id = commit_unanswered(&mut cluster, follower, Vec::new(), Terms::default())?;
        cluster.inject(Fault::Kill(leader))?;
        let replan = finished(&mut cluster, id)?;
        let next = cluster.submit(follower, booking(&cluster, site))?;
        assert!(finished(&mut cluster, next)?.position > replan.position);
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn neither_a_cancel_nor_a_timeout_refuses_an_early_write_that_has_committed() -> Script {
    let mut cluster = start()?;
    let node = cluster.roles(TOP)[1];
    let cancelled = commit_unanswered(&mut cluster, node, Vec::new(), Terms::default())?;
    cluster.cancel(cancelled)?;
    finished(&mut cluster, cancelled)?;
    let (began, timeout) = (cluster.now(), millis(50));
    let impatient = commit_unanswered(&mut cluster, node, Vec::new(), Terms::within(timeout))?;
    finished(&mut cluster, impatient)?;
    assert!(took(&cluster, impatient, began) > timeout);
    cluster.finish().map(drop)
}

#[test]
fn an_early_write_whose_node_loses_its_majority_has_an_unknown_outcome() -> Script {
    for role in 0..2 {
        let mut cluster = start()?;
        let node = cluster.roles(TOP)[role];
        let id = commit_unanswered(&mut cluster, node, Vec::new(), Terms::default())?;
        cluster.separate(vec![node], members(TOP).into_iter().filter(|&other| other != node).collect())?;
        assert_eq!(cluster.await_outcome(id)?, Outcome::Unknown);
        assert_eq!(cluster.finish()?.coverage.count(Path::UnknownButCommitted), 1);
    }
    Ok(())
}

#[test]
fn a_late_write_is_refused_when_its_eager_peer_is_cut_off_and_one_without_a_peer_goes_on() -> Script {
    let mut cluster = start()?;
    cluster.separate(members(TOP), everyone_but(TOP))?;
    cluster.run_for(millis(500))?;
    assert_eq!(
        cluster.write(members(LOW)[0], vec![add(&cluster, LOW, ROOMY, 0)])?,
        Outcome::Refused(Refusal::Unreachable(TOP))
    );
    cluster.run_for(millis(500))?;
    for amount in [0, -1] {
        let id = cluster.submit(members(TOP)[0], vec![add(&cluster, TOP, SCARCE, amount)])?;
        finished(&mut cluster, id)?;
    }
    let outcome = cluster.write(members(TOP)[0], booking(&cluster, TOP))?;
    assert!(matches!(outcome, Outcome::Refused(Refusal::Behind { site: LOW, .. })), "{outcome:?}");
    cluster.finish().map(drop)
}

#[test]
fn a_leaders_death_does_not_pause_bookings_for_the_lead() -> Script {
    for site in PORTS {
        let mut cluster = start()?;
        keep_booking(&mut cluster, millis(500))?;
        let [leader, follower, _] = cluster.roles(site);
        let nodes = [follower, members(partner_of(site))[0]];
        cluster.inject(Fault::Kill(leader))?;
        let (mut sent, mut elected) = (Vec::new(), None);
        for _ in 0..200 {
            for node in nodes {
                sent.push(Sent {
                    id: cluster.submit(node, booking(&cluster, node.site))?,
                    site: node.site,
                    at: cluster.now(),
                });
            }
            cluster.run_for(millis(10))?;
            elected = elected.or(cluster.leader(site).map(|_| cluster.now()));
        }
        // A new leader needs one round trip, for proof that its eager peers are there.
        let back = elected.expect("it has a leader") + millis(150);
        for Sent { id, site: at_site, at } in sent {
            assert_eq!(finished(&mut cluster, id)?.waited_for, []);
            let from = if at_site == site { at.max(back) } else { at };
            assert!(
                took(&cluster, id, from) < LOCAL,
                "{site:?} lost its leader, and T{id} took {:?} more",
                took(&cluster, id, from)
            );
        }
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_schema_change_is_answered_only_when_every_late_clock_has_passed_it() -> Script {
    for (author, slow) in [TOP, MIDDLE, LOW].into_iter().flat_map(|author| PORTS.map(|slow| (author, slow))) {
        let mut cluster = start()?;
        // Its partner's late clock waits for its marks, and so runs behind the time.
        cluster.inject(Fault::SlowSite(slow, millis(150)))?;
        keep_booking(&mut cluster, millis(1000))?;
        let create = Op::CreateOrDrop { name: 9, layout: cluster.placement().layout("notes") };
        let id = cluster.submit(members(author)[0], vec![create])?;
        let created = finished(&mut cluster, id)?.position;
        let mut uses = Vec::new();
        for node in cluster.nodes() {
            let table = Place::Named { name: 9, owner: cluster.placement().owner_of(node.site) };
            uses.push(cluster.submit(node, vec![Op::Get(table, 0)])?);
        }
        for id in uses {
            assert!(finished(&mut cluster, id)?.position > created, "{author:?} ran it, with {slow:?} slow");
        }
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn lanes_go_off_and_on_again_under_load_and_nothing_is_refused() -> Script {
    let (mut cluster, mut sent) = (start()?, Vec::new());
    for (is_on, seconds) in [(false, 12), (true, 4), (false, 1), (true, 1), (false, 12), (true, 4)] {
        choose(&mut cluster, is_on);
        for second in 0..seconds {
            for site in PORTS {
                let sale = vec![add(&cluster, site, SCARCE, if second % 2 == 0 { -1 } else { 1 })];
                let replan = vec![
                    Op::Get(place(&cluster, "berths", partner_of(site)), ROOMY),
                    Op::put(place(&cluster, "berths", site), ROOMY),
                ];
                for ops in [sale, replan] {
                    sent.push(cluster.submit(members(site)[1], ops)?);
                }
            }
            sent.extend(keep_booking(&mut cluster, millis(1000))?.iter().map(|sent| sent.id));
        }
        assert!(seconds == 1 || PORTS.iter().all(|&site| lanes(&cluster, site).has_late_lane == is_on));
    }
    sent.into_iter().try_for_each(|id| finished(&mut cluster, id).map(drop))?;
    cluster.finish().map(drop)
}

#[test]
fn the_literal_protocol_and_a_site_that_leaves_nobody_behind_keep_one_lane() -> Script {
    let usual = Settings::default;
    for settings in [Settings { fences: FencePolicy::Own, ..usual() }, Settings { leave_behind: false, ..usual() }] {
        let mut cluster = start_on(mix_with(settings))?;
        let id = cluster.submit(members(LOW)[0], booking(&cluster, LOW))?;
        assert!(finished(&mut cluster, id)?.waited_for.contains(&TOP));
        assert_eq!(cluster.finish()?.coverage.count(Path::LateLane), 0);
    }
    Ok(())
}

#[test]
fn the_chooser_turns_lanes_on_within_ten_seconds_and_then_leaves_them_alone() -> Script {
    let mut cluster = start_with(mix_with(Settings::default()))?;
    stock(&mut cluster)?;
    let mut choices = Vec::new();
    for second in 0..30 {
        for site in PORTS {
            cluster.submit(members(site)[1], vec![Op::put(place(&cluster, "berths", site), ROOMY)])?;
        }
        let sent = keep_booking(&mut cluster, millis(1000))?;
        if second >= 10 {
            choices.push(PORTS.map(|site| lanes(&cluster, site).late_tables));
            for Sent { id, .. } in sent {
                assert_eq!(finished(&mut cluster, id)?.waited_for, [], "in second {second}");
            }
        }
    }
    choices.dedup();
    assert_eq!(choices, [PORTS.map(|_| vec![LateTable { name: "slots".into(), has_summary: true }])]);
    cluster.finish().map(drop)
}

/// Four bookings a second, while the first site in the order is cut off from the start.
#[test]
fn the_lanes_come_on_at_a_low_rate_and_without_the_first_site() -> Script {
    let mut mix = mix_with(Settings::default());
    let mut spec = mix.plan.placement.spec().clone();
    spec.sites.swap(0, 1);
    spec.copies.values_mut().for_each(|owners| drop(owners.insert("TOP".into(), ["LOW".into()].into())));
    let placement = Placement::new(spec);
    let [first, top, low] = ["MIDDLE", "TOP", "LOW"].map(|name| placement.site_named(name).expect("it is there"));
    mix.plan = Plan { placement, relays: Default::default(), ..(*mix.plan).clone() }.into();
    let mut cluster = start_with(mix)?;
    cluster.separate(members(first), everyone_but(first))?;
    let places = [top, low].map(|site| cluster.place("slots", cluster.placement().site_name(site)));
    for (site, own) in [top, low].into_iter().zip(places) {
        cluster.commit(members(site)[0], own, ROOMY)?;
    }
    let mut waits = Vec::new();
    for step in 0..200 {
        let has_room = Op::Summarize { place: places[1 - step % 2], key: Some(ROOMY), summary: counter_up_to(1) };
        let (ops, at) = (vec![has_room, Op::Add { place: places[step % 2], key: ROOMY, amount: 0 }], cluster.now());
        let id = cluster.submit(members([top, low][step % 2])[0], ops)?;
        finished(&mut cluster, id)?;
        waits.push(took(&cluster, id, at));
        cluster.run_for(millis(250))?;
    }
    assert!(waits[1] > LOCAL && waits[160..].iter().all(|&wait| wait < LOCAL), "{waits:?}");
    cluster.finish().map(drop)
}

#[test]
fn readers_stop_at_the_present_which_covers_all_that_is_acknowledged() -> Script {
    let mut cluster = start()?;
    let (node, berths) = (cluster.roles(TOP)[1], place(&cluster, "berths", TOP));
    let id = commit_unanswered(&mut cluster, node, Vec::new(), Terms::default())?;
    let before = cluster.scan(node, berths);
    let after = Some(finished(&mut cluster, id)?.position);
    let read = cluster.read(node, vec![Op::scan_all(berths)], Freshness { after, max_lag: None });
    assert!(Some(before.position) < after && read.expect("it need not wait").transcript != before.transcript);
    cluster.finish().map(drop)
}

#[test]
fn no_booking_uses_a_plan_whose_replacement_was_acknowledged_before_it_began() -> Script {
    let mut cluster = start()?;
    for site in PORTS.repeat(10) {
        keep_booking(&mut cluster, millis(70))?;
        let berths = place(&cluster, "berths", site);
        let replan = cluster.commit(members(site)[0], berths, ROOMY)?;
        let id = cluster.submit(cluster.roles(partner_of(site))[0], booking(&cluster, partner_of(site)))?;
        assert!(finished(&mut cluster, id)?.position > replan);
    }
    cluster.finish().map(drop)
}

/// A late write needs proof that its eager peer answered a ping that was sent within the last 450 ms. A ping leaves once a
/// heartbeat, and its echo waits for the peer's next. Once those two waits and the round trip take longer than 450 ms, the
/// write waits for the excess, and no more.
#[test]
fn beside_a_slow_port_bookings_go_on_and_the_held_clock_shows_as_lag_until_that_port_allows_for_it() -> Script {
    for delay in [150, 190, 250, 300].map(millis) {
        let proof_age_max = plan().round_trip(TOP, LOW) + delay + 2 * millis(50);
        let wait_max = LOCAL + proof_age_max.saturating_sub(millis(450));
        let mut cluster = start()?;
        cluster.inject(Fault::SlowSite(TOP, delay))?;
        let sent = keep_booking(&mut cluster, millis(3000))?;
        let mut lags = Vec::new();
        for Sent { id, at, .. } in sent.into_iter().filter(|sent| sent.site == LOW) {
            lags.push(finished(&mut cluster, id)?.lag);
            assert!(took(&cluster, id, at) < wait_max, "{delay:?} slower, T{id} took {:?}", took(&cluster, id, at));
        }
        let (at_first, at_last) = (lags[..100].iter().max(), lags[200..].iter().max());
        assert!(at_first > Some(&(delay / 2)), "{delay:?} slower, the lag was only {at_first:?}");
        assert!(at_last < Some(&LOCAL), "{delay:?} slower, the lag is still {at_last:?}");
        cluster.finish()?;
    }
    Ok(())
}

/// Its COMMIT runs the same steps in one piece, as the other scripts do.
#[test]
fn an_open_block_stays_at_the_present_with_summaries_and_moves_back_for_an_exact_read() -> Script {
    let mut cluster = start()?;
    let (node, notes) = (members(LOW)[0], place(&cluster, "notes", LOW));
    for exact in [None, Some(Op::Get(place(&cluster, "slots", TOP), ROOMY))] {
        let present = cluster.scan(node, notes).position;
        let answered = cluster.coverage().count(Path::SnapshotAnswered);
        let statements = exact.clone().into_iter().chain(booking(&cluster, LOW)).map(|op| vec![op]).collect();
        cluster.begin_snapshot(node, statements, Freshness::default(), true)?;
        assert!(
            cluster.run_until(millis(20_000), |cluster| cluster.coverage().count(Path::SnapshotAnswered) > answered)?
        );
        assert_eq!(cluster.last_read().position < present, exact.is_some());
    }
    cluster.finish().map(drop)
}

#[test]
fn failovers_do_not_push_the_time_forward_by_the_lead() -> Script {
    let mut cluster = start()?;
    for site in PORTS.repeat(2) {
        assert!(lanes(&cluster, site).lead_ms > 100);
        let leader = cluster.roles(site)[0];
        cluster.inject(Fault::Kill(leader))?;
        cluster.run_for(millis(1500))?;
        cluster.inject(Fault::Start(leader, Return::Intact))?;
        keep_booking(&mut cluster, millis(2000))?;
    }
    check_time_is_true(&cluster);
    cluster.finish().map(drop)
}

#[test]
fn an_early_clock_at_the_longest_lead_does_not_push_the_time_forward() -> Script {
    let mut mix = mix();
    // The least lead that the plan needs is then also the longest.
    mix.tuning.clocks.lead_max = Duration::ZERO;
    let mut cluster = start_on(mix)?;
    for _ in 0..20 {
        keep_booking(&mut cluster, millis(50))?;
        check_time_is_true(&cluster);
    }
    cluster.finish().map(drop)
}

fn check_time_is_true(cluster: &Simulation) {
    for node in cluster.nodes() {
        let behind = cluster.status(node).expect("it runs").wall_clock_behind_ms;
        assert!(behind < 10.0, "the sites' time is {behind} ms ahead of the wall clock of {node:?}");
    }
}

#[test]
fn a_long_transaction_that_reads_a_partners_busy_row_exactly_commits_at_its_turn() -> Script {
    for site in [TOP, LOW] {
        let mut cluster = start()?;
        let busy_row = Op::Get(place(&cluster, "slots", partner_of(site)), ROOMY);
        let ops = vec![busy_row, Op::Compute(50_000), Op::Stall(millis(100)), add(&cluster, site, 2, 0)];
        let id = cluster.submit(members(site)[0], ops)?;
        keep_booking(&mut cluster, millis(4000))?;
        finished(&mut cluster, id)?;
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_dropped_table_leaves_the_choice_of_lanes() -> Script {
    let mut cluster = start_with(mix_with(Settings::default()))?;
    stock(&mut cluster)?;
    let create_or_drop = Op::CreateOrDrop { name: 9, layout: cluster.placement().layout("slots") };
    let scratch = Place::Named { name: 9, owner: cluster.placement().owner_of(TOP) };
    let id = cluster.submit(members(TOP)[0], vec![create_or_drop.clone()])?;
    finished(&mut cluster, id)?;
    for _ in 0..120 {
        cluster.submit(members(TOP)[0], [booking(&cluster, TOP), vec![Op::put(scratch, 0)]].concat())?;
        keep_booking(&mut cluster, millis(100))?;
    }
    assert_eq!(lanes(&cluster, TOP).late_tables.len(), 2);
    let id = cluster.submit(members(LOW)[0], vec![create_or_drop])?;
    finished(&mut cluster, id)?;
    let create_another = Op::CreateOrDrop { name: 8, layout: cluster.placement().layout("slots") };
    let id = cluster.submit(members(LOW)[0], vec![Op::ReclaimTables, create_another])?;
    finished(&mut cluster, id)?;
    for _ in 0..5 {
        keep_booking(&mut cluster, millis(2000))?;
        let late = lanes(&cluster, TOP).late_tables;
        assert!(matches!(&late[..], [slots] if slots.has_summary), "{late:?}");
    }
    cluster.finish().map(drop)
}
