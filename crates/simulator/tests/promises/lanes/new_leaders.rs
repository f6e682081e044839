//! A new leader answers writes in the late lane at once, while holders still go by what the last one has assured them of.

use tidemark_simulator::{Fault, Op, counter_up_to};

use super::ports::*;
use crate::cluster::{LOW, MIDDLE, Script, TOP, Words, members, millis};

/// MIDDLE hears nothing more, so until its assurance ends, no answer may show the sell-out.
#[test]
fn a_second_sell_out_at_the_next_leader_waits_for_the_holders_that_lack_the_first() -> Script {
    let mut cluster = start()?;
    let ([leader, follower, _], slots) = (cluster.roles(TOP), place(&cluster, "slots", TOP));
    let before = feed(&mut cluster, TOP, slots);
    cluster.submit(follower, vec![add(&cluster, TOP, SCARCE, -1)])?;
    while feed(&mut cluster, TOP, slots) == before {
        cluster.run_for(millis(1))?;
    }
    cluster.inject(Fault::Cut(members(TOP), members(MIDDLE)))?;
    cluster.inject(Fault::HandOver(leader))?;
    cluster.run_for(millis(20))?;
    let at = cluster.now();
    let second = cluster.submit(follower, vec![add(&cluster, TOP, SCARCE, 0)])?;
    let plain = cluster.submit(follower, vec![add(&cluster, TOP, ROOMY, 0)])?;
    for (id, must_wait) in [(second, true), (plain, false)] {
        finished(&mut cluster, id)?;
        assert_eq!(took(&cluster, id, at) > millis(500), must_wait, "{:?}", took(&cluster, id, at));
    }
    cluster.finish().map(drop)
}

/// The next leader would not know of that summary. So its readers must wait in the writers' place, which `finish` checks.
#[test]
fn no_holder_is_told_to_count_on_a_summary_that_the_log_does_not_name() -> Script {
    let mut cluster = start()?;
    let has_five = Op::Summarize { place: place(&cluster, "slots", TOP), key: Some(ROOMY), summary: counter_up_to(5) };
    let booking = vec![has_five, add(&cluster, LOW, ROOMY, 0)];
    cluster.write(members(LOW)[0], booking.clone())?;
    keep_booking(&mut cluster, millis(2000))?;
    let (at, id) = (cluster.now(), cluster.submit(members(TOP)[0], vec![add(&cluster, TOP, ROOMY, -1)])?);
    finished(&mut cluster, id)?;
    assert!(took(&cluster, id, at) < super::LOCAL, "{:?}", took(&cluster, id, at));
    cluster.write(members(LOW)[0], booking)?;
    cluster.finish().map(drop)
}
