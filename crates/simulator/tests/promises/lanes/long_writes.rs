//! Writes that compute for under a second from a hot row commit, however many arrive together (P131).

use super::*;

/// Sends `count` writes to LOW's `written`, which each compute for `work` from a row of `hot` that its owner keeps changing.
fn write_together(
    mut cluster: Simulation,
    (hot, owner): (&str, tidemark_base::SiteId),
    written: &str,
    (count, work): (u8, Duration),
) -> Script {
    let (hot, written) = (place(&cluster, hot, owner), place(&cluster, written, LOW));
    let mut long = Vec::new();
    for key in 0..count {
        let ops = vec![Op::Get(hot, 2), Op::Compute(50_000), Op::Stall(work), Op::put(written, 10 + key)];
        long.push(cluster.submit(members(LOW)[usize::from(key) % 3], ops)?);
    }
    let (began, mut small) = (cluster.now(), Vec::new());
    while long.iter().any(|&id| cluster.outcome(id).is_none()) {
        assert!(cluster.now() - began < 25 * work * count.into(), "the queue hardly moves");
        small.push(cluster.submit(members(owner)[0], vec![Op::put(hot, 2)])?);
        cluster.run_for(millis(40))?;
    }
    long.into_iter().chain(small).try_for_each(|id| finished(&mut cluster, id).map(drop))?;
    cluster.finish().map(drop)
}

/// The last waits for longer than a node waits for a leader that says nothing of its request.
#[test]
fn lengthy_writes_wait_for_the_site_for_as_long_as_their_queue_moves() -> Script {
    write_together(start()?, ("notes", LOW), "notes", (18, millis(900)))
}

#[test]
fn so_do_brief_ones_that_also_wait_for_a_thread() -> Script {
    write_together(start()?, ("slots", LOW), "berths", (60, millis(50)))
}

/// It reads another site's late row, so it needs a turn, and writes an early row, so it needs a fence.
#[test]
fn a_long_write_whose_fence_is_granted_from_after_its_turn_gets_another_turn() -> Script {
    write_together(start()?, ("slots", TOP), "berths", (1, millis(900)))?;
    write_together(start()?, ("slots", TOP), "berths", (3, millis(500)))
}
