//! The same for a table that the store has found to be unawaited, and that the bookings write themselves.

use tidemark_base::{PlacementSpec, Plan};
use tidemark_simulator::{EPOCH, Mix, counter_up_to};

use super::*;

fn add(cluster: &Simulation, amount: i8) -> Vec<Op> {
    vec![Op::Add { place: cluster.place("berths", "TOP"), key: 1, amount }]
}

fn booking_if_room(cluster: &Simulation) -> Vec<Op> {
    let has_room = Op::Summarize { place: cluster.place("berths", "TOP"), key: Some(1), summary: counter_up_to(1) };
    vec![has_room, Op::put(cluster.place("berths", "LOW"), 1)]
}

/// TOP's row has room for one, and LOW has asked about that.
fn start_unawaited() -> Result<Simulation, Violation> {
    start_unawaited_with(mix())
}

fn start_unawaited_with(mix: Mix) -> Result<Simulation, Violation> {
    let mut cluster = start_with(mix)?;
    let (top, low) = (cluster.roles(TOP)[0], cluster.roles(LOW)[0]);
    for _ in 0..80 {
        cluster.write(top, replan(&cluster))?;
    }
    cluster.write(top, add(&cluster, 1))?;
    cluster.run_for(millis(4000))?;
    cluster.write(low, booking_if_room(&cluster))?;
    cluster.run_for(millis(3000))?;
    Ok(cluster)
}

#[test]
fn only_a_write_that_changes_what_holders_read_of_an_unawaited_row_waits() -> Script {
    let mut cluster = start_unawaited()?;
    let (top, low) = (cluster.roles(TOP)[0], cluster.roles(LOW)[0]);
    for (amount, is_change) in [(1, false), (-1, false), (-1, true), (0, false), (1, true), (1, false)] {
        let (write, booking) = (add(&cluster, amount), booking_if_room(&cluster));
        let took = time(&mut cluster, top, write)?;
        assert!(if is_change { took > millis(150) } else { took < millis(20) }, "adding {amount} took {took:?}");
        assert!(time(&mut cluster, low, booking)? < millis(20));
    }
    cluster.finish().map(drop)
}

#[test]
fn the_readers_of_a_summary_wait_instead_for_as_long_as_most_writes_change_it() -> Script {
    let mut cluster = start_unawaited()?;
    let (top, low, booking) = (cluster.roles(TOP)[0], cluster.roles(LOW)[0], booking_if_room(&cluster));
    for (amounts, readers_wait) in [([-1, 1], true), ([1, -1], false)] {
        let mut took = [Duration::ZERO; 2];
        for amount in amounts.repeat(40) {
            let write = add(&cluster, amount);
            took = [time(&mut cluster, top, write)?, time(&mut cluster, low, booking.clone())?];
        }
        assert_eq!(took.map(|it| it > millis(20)), [false, readers_wait], "{took:?}");
    }
    cluster.finish().map(drop)
}

#[test]
pub(super) fn an_exact_reader_of_an_unawaited_row_waits_although_it_writes_that_table() -> Script {
    let mut cluster = start_unawaited()?;
    cluster.write(cluster.roles(TOP)[0], add(&cluster, 1))?;
    cluster.write(cluster.roles(LOW)[0], booking(&cluster, "LOW", "berths"))?;
    cluster.finish().map(drop)
}

#[test]
pub(super) fn a_second_sell_out_of_a_row_is_not_answered_before_the_first() -> Script {
    let mut cluster = start_unawaited()?;
    cluster.submit(cluster.roles(TOP)[0], add(&cluster, -1))?;
    cluster.run_for(millis(10))?;
    cluster.write(cluster.roles(TOP)[0], add(&cluster, -1))?;
    cluster.write(cluster.roles(LOW)[0], booking_if_room(&cluster))?;
    cluster.finish().map(drop)
}

#[test]
pub(super) fn a_new_leader_keeps_what_the_last_has_assured_of_an_unawaited_table() -> Script {
    for fault in [Fault::HandOver, Fault::Kill, Fault::Pause] {
        let mut cluster = start_unawaited()?;
        let [leader, follower, _] = cluster.roles(TOP);
        cluster.inject(fault(leader))?;
        cluster.run_for(millis(20))?;
        cluster.write(follower, add(&cluster, -1))?;
        cluster.write(cluster.roles(LOW)[0], booking_if_room(&cluster))?;
        cluster.finish()?;
    }
    Ok(())
}

fn misses_behind_a_fast_clock([lead, delay, since]: [Duration; 3]) -> Result<usize, Violation> {
    let mut cluster = start_unawaited()?;
    let wall = EPOCH + cluster.now() + lead;
    members(TOP).into_iter().try_for_each(|node| cluster.inject(Fault::SetWallClock(node, wall)))?;
    cluster.inject(Fault::SlowSite(TOP, delay))?;
    cluster.run_for(since)?;
    let mut misses = 0;
    for _ in 0..10 {
        let replaced_at = cluster.commit(cluster.roles(TOP)[0], cluster.place("berths", "TOP"), 1)?;
        let booked = cluster.write(cluster.roles(LOW)[0], booking(&cluster, "LOW", "berths"))?;
        misses += usize::from(!matches!(booked, Outcome::Finished(it) if it.position > replaced_at));
    }
    cluster.finish().map(|_| misses)
}

#[test]
fn an_exact_reader_allows_for_a_writer_whose_clock_is_ahead() -> Script {
    // The clock's lead, what its link takes longer one way, and for how long both have been so.
    for case in [[50, 0, 4000], [1000, 200, 4000], [3000, 1100, 8000], [400, 0, 0]].map(|it| it.map(millis)) {
        assert_eq!(misses_behind_a_fast_clock(case)?, 0, "{case:?}");
        #[cfg(debug_assertions)]
        is_caught(tidemark_core::Mistake::TrustWallClocks, || misses_behind_a_fast_clock(case));
    }
    Ok(())
}

#[test]
fn a_quiet_sites_writes_cease_to_wait_if_they_all_change_the_summary() -> Script {
    let mut cluster = start_unawaited()?;
    let top = cluster.roles(TOP)[0];
    let mut waited = Vec::new();
    for amount in [-1, 1].repeat(12) {
        cluster.run_for(millis(6000))?;
        let write = add(&cluster, amount);
        waited.push(time(&mut cluster, top, write)? > millis(20));
    }
    assert!(waited[0] && !waited[16..].contains(&true), "{waited:?}");
    cluster.finish().map(drop)
}

/// Only LOW has read the row so far.
#[test]
fn a_holder_that_begins_to_read_a_summary_misses_no_change_of_it() -> Script {
    let mut cluster = start_unawaited()?;
    let (top, middle) = (cluster.roles(TOP)[0], cluster.roles(MIDDLE)[0]);
    for amount in [-1, 1].repeat(3) {
        cluster.write(top, add(&cluster, amount))?;
        let has_room = booking_if_room(&cluster).remove(0);
        let booking = vec![has_room, Op::put(cluster.place("berths", "MIDDLE"), 1)];
        time(&mut cluster, middle, booking)?;
    }
    cluster.finish().map(drop)
}

/// TOP's stream still comes, while each site takes the other to be out of reach. So the sell-out does not wait for LOW.
fn misses_of_a_silent_writers_sell_out(mix: Mix) -> Result<usize, Violation> {
    let mut cluster = start_unawaited_with(mix)?;
    let (top, low, wall) = (cluster.roles(TOP)[0], cluster.roles(LOW)[0], EPOCH + cluster.now() + millis(1000));
    members(TOP).into_iter().try_for_each(|node| cluster.inject(Fault::SetWallClock(node, wall)))?;
    cluster.inject(Fault::SlowSite(TOP, millis(200)))?;
    cluster.run_for(millis(6000))?;
    cluster.inject(Fault::SlowSite(LOW, millis(1700)))?;
    cluster.run_for(millis(1200))?;
    let Outcome::Finished(sold_out) = cluster.write(top, add(&cluster, -1))? else { panic!("TOP needs no other site") };
    let bookings = [booking_if_room(&cluster), booking(&cluster, "LOW", "notes")].map(|it| cluster.submit(low, it));
    let mut misses = 0;
    for id in bookings {
        let outcome = cluster.await_outcome(id?)?;
        misses += usize::from(matches!(outcome, Outcome::Finished(it) if it.position < sold_out.position));
    }
    cluster.finish().map(|_| misses)
}

#[test]
fn no_booking_misses_the_sell_out_of_a_silent_writer_whose_clock_is_ahead() -> Script {
    let copies = [("berths".into(), [("TOP".into(), ["LOW".into()].into())].into())].into();
    let placement = Placement::new(PlacementSpec { copies, ..plan().placement.spec().clone() });
    let with_no_other_holder = || Mix::quiet(Plan { placement: placement.clone(), relays: [].into(), ..plan() });
    for mix in [mix(), with_no_other_holder()] {
        assert_eq!(misses_of_a_silent_writers_sell_out(mix)?, 0);
    }
    #[cfg(debug_assertions)]
    is_caught(tidemark_core::Mistake::TrustWallClocks, || misses_of_a_silent_writers_sell_out(with_no_other_holder()));
    Ok(())
}

#[test]
fn a_new_leader_answers_a_plain_write_at_once_although_a_holder_is_out_of_reach() -> Script {
    let mut cluster = start_unawaited()?;
    let [leader, follower, _] = cluster.roles(TOP);
    cluster.separate(members(LOW), everyone_but(LOW))?;
    cluster.inject(Fault::HandOver(leader))?;
    cluster.run_for(millis(50))?;
    for (amount, is_change) in [(1, false), (-2, true)] {
        let write = add(&cluster, amount);
        let took = time(&mut cluster, follower, write)?;
        assert!(if is_change { took > millis(500) } else { took < millis(20) }, "adding {amount} took {took:?}");
    }
    cluster.finish().map(drop)
}

/// TOP holds LOW's hot row on a backedge, and LOW's clock follows no other. So it writes behind its standing fence before TOP's clock is there.
/// TOP's pings then go unanswered for a while, and at last LOW is lost.
fn read_an_eager_copy_behind_a_fast_clock() -> Script {
    let copies = [("slots".into(), [("LOW".into(), ["TOP".into()].into())].into())].into();
    let placement = Placement::new(PlacementSpec { copies, ..plan().placement.spec().clone() });
    let mut plan = Plan { placement, relays: [].into(), ..plan() };
    plan.settings.late_tables.insert("slots".into());
    plan.settings.lanes = tidemark_base::LanePolicy::Off;
    let mut cluster = start_with(Mix::quiet(plan))?;
    let ([top, low], slots) = ([TOP, LOW].map(|it| cluster.roles(it)[0]), cluster.place("slots", "LOW"));
    let read = |cluster: &Simulation, key| vec![Op::Get(slots, key), Op::put(cluster.place("notes", "TOP"), 1)];
    let wall = EPOCH + cluster.now() + millis(1000);
    members(LOW).into_iter().try_for_each(|node| cluster.inject(Fault::SetWallClock(node, wall)))?;
    for fault in [Fault::SlowSite(LOW, millis(200)), Fault::SlowSite(TOP, millis(900)), cut(TOP, LOW)] {
        cluster.inject(fault)?;
        for _ in 0..150 {
            cluster.submit(low, vec![Op::put(slots, 0)])?;
            cluster.submit(top, read(&cluster, 0))?;
            cluster.run_for(millis(20))?;
        }
    }
    cluster.run_for(millis(3000))?;
    cluster.finish().map(drop)
}

#[test]
fn no_reader_of_an_eager_copy_misses_a_write_of_a_site_whose_clock_is_ahead() -> Script {
    #[cfg(debug_assertions)]
    is_caught(tidemark_core::Mistake::TrustWallClocks, read_an_eager_copy_behind_a_fast_clock);
    read_an_eager_copy_behind_a_fast_clock()
}

/// TOP's writes are answered at once, and reach LOW 275 ms later. If TOP's clock is ahead, their ticks then look new.
#[test]
fn the_lag_of_a_copy_is_not_understated_behind_a_fast_clock_nor_overstated_behind_a_right_one() -> Script {
    for lead in [0, 150, 1000].map(millis) {
        let mut cluster = start_unawaited()?;
        let (top, low, berths) = (cluster.roles(TOP)[0], cluster.roles(LOW)[1], cluster.place("berths", "TOP"));
        let wall = EPOCH + cluster.now() + lead;
        members(TOP).into_iter().try_for_each(|node| cluster.inject(Fault::SetWallClock(node, wall)))?;
        cluster.inject(Fault::SlowSite(TOP, millis(200)))?;
        cluster.run_for(millis(4000))?;
        let Outcome::Finished(sale) = cluster.write(top, add(&cluster, 1))? else { panic!("it is local") };
        cluster.run_for(millis(200))?;
        let mut read = |max_lag| cluster.read(low, vec![Op::scan_all(berths)], Freshness { max_lag, after: None });
        let seen = read(None).expect("reads go on");
        assert!(seen.position < sale.position && seen.lag > millis(200), "{lead:?}: {:?}", seen.lag);
        assert_eq!(seen.time_lead.is_zero(), lead.is_zero(), "{lead:?}: {:?}", seen.time_lead);
        assert!(read(Some(millis(200))).is_err() && read(Some(millis(600))).is_ok(), "{lead:?}");
        #[cfg(debug_assertions)]
        assert_eq!(tidemark_core::Mistake::TrustWallClocks.plant(|| read(Some(millis(200)))).is_ok(), !lead.is_zero());
        cluster.finish()?;
    }
    Ok(())
}
