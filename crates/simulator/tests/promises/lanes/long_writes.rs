//! Writes that compute for under a second from a hot row commit, however many arrive together (P131).

use super::*;
use crate::cluster::until_staged;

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

/// Reads LOW's hot note, does `work`, and writes one of LOW's rows.
fn from_hot_note(cluster: &Simulation, work: impl IntoIterator<Item = Op>, written: &str, key: u8) -> Vec<Op> {
    let (hot, written) = (place(cluster, "notes", LOW), place(cluster, written, LOW));
    [Op::Get(hot, 2)].into_iter().chain(work).chain([Op::put(written, key)]).collect()
}

fn computing(work: Duration) -> [Op; 2] {
    [Op::Compute(50_000), Op::Stall(work)]
}

fn form_queue(cluster: &mut Simulation, count: u8, work: Duration) -> Result<Vec<u64>, tidemark_simulator::Violation> {
    let leader = cluster.roles(LOW)[0];
    (0..count).map(|key| cluster.submit(leader, from_hot_note(cluster, computing(work), "notes", 10 + key))).collect()
}

/// These read a copy too, so each takes the whole site. While one merely held the note, a shorter write could commit without queueing.
fn form_queue_for_site(
    cluster: &mut Simulation,
    count: u8,
    work: Duration,
) -> Result<Vec<u64>, tidemark_simulator::Violation> {
    let (leader, copy) = (cluster.roles(LOW)[0], Op::Get(place(cluster, "berths", TOP), 0));
    let work = || computing(work).into_iter().chain([copy.clone()]);
    (0..count).map(|key| cluster.submit(leader, from_hot_note(cluster, work(), "notes", 10 + key))).collect()
}

/// For `span`, or until all of `awaited` have ended.
fn keep_note_hot(cluster: &mut Simulation, awaited: &[u64], span: Duration) -> Script {
    let (until, hot) = (cluster.now() + span, place(cluster, "notes", LOW));
    while cluster.now() < until && awaited.iter().any(|&id| cluster.outcome(id).is_none()) {
        cluster.submit(cluster.leader(LOW).unwrap_or(members(LOW)[0]), vec![Op::put(hot, 2)])?;
        cluster.run_for(millis(40))?;
    }
    Ok(())
}

fn all_commit(mut cluster: Simulation, ids: &[u64]) -> Script {
    keep_note_hot(&mut cluster, ids, millis(400_000))?;
    ids.iter().try_for_each(|&id| finished(&mut cluster, id).map(drop))?;
    cluster.finish().map(drop)
}

/// Behind the first queue it waits for the site, whose rests are too short to be interrupted. Behind the second it waits for a thread.
#[test]
fn a_write_that_is_long_only_by_its_size_queues_like_those_that_compute() -> Script {
    for count in [8, 60] {
        let mut cluster = start()?;
        let (mut ids, notes) = (form_queue(&mut cluster, count, millis(200))?, place(&cluster, "notes", LOW));
        let wide = (100..105).map(|key| Op::Put { place: notes, key, padding: 60_000 });
        let ops = from_hot_note(&cluster, wide.chain([Op::Stall(millis(50))]), "notes", 9);
        ids.push(cluster.submit(cluster.roles(LOW)[0], ops)?);
        all_commit(cluster, &ids)?;
    }
    Ok(())
}

/// Its node repeats so large a request less and less often.
#[test]
fn a_large_request_is_not_given_up_as_unknown_after_minutes_in_the_queue() -> Script {
    let mut cluster = start()?;
    let mut ids = form_queue(&mut cluster, 44, millis(900))?;
    let work = computing(millis(50)).into_iter().chain(vec![Op::Compute(1); 30_000]);
    let ops = from_hot_note(&cluster, work.chain([Op::Stall(millis(100))]), "notes", 9);
    ids.push(cluster.submit(cluster.roles(LOW)[1], ops)?);
    all_commit(cluster, &ids)
}

#[test]
fn a_queued_write_is_cancelled_although_the_first_word_of_that_is_lost() -> Script {
    let mut cluster = start()?;
    let (ahead, [leader, follower, _]) = (form_queue_for_site(&mut cluster, 4, millis(900))?, cluster.roles(LOW));
    let id = cluster.submit(follower, from_hot_note(&cluster, computing(millis(300)), "notes", 9))?;
    keep_note_hot(&mut cluster, &[id], millis(3000))?;
    assert_eq!(cluster.outcome(id), None);
    cluster.inject(Fault::Cut(vec![follower], vec![leader]))?;
    cluster.cancel(id)?;
    cluster.run_for(millis(10))?;
    cluster.inject(Fault::Mend(vec![follower], vec![leader]))?;
    keep_note_hot(&mut cluster, &[id], millis(2000))?;
    assert_eq!(cluster.outcome(id), Some(&Outcome::Refused(Refusal::TimedOut)));
    all_commit(cluster, &ahead)
}

/// P44. No run of it is judged before the heal.
#[test]
fn a_write_that_begins_during_a_cut_is_refused_although_it_queues_until_after_the_heal() -> Script {
    let mut cluster = start()?;
    let ahead = form_queue(&mut cluster, 8, millis(900))?;
    keep_note_hot(&mut cluster, &ahead, millis(3000))?;
    cluster.separate(members(TOP), everyone_but(TOP))?;
    keep_note_hot(&mut cluster, &ahead, millis(600))?;
    let id = cluster.submit(cluster.roles(LOW)[1], from_hot_note(&cluster, computing(millis(300)), "berths", 9))?;
    keep_note_hot(&mut cluster, &ahead, millis(500))?;
    cluster.inject(Fault::Mend(members(TOP), everyone_but(TOP)))?;
    cluster.inject(Fault::Mend(everyone_but(TOP), members(TOP)))?;
    keep_note_hot(&mut cluster, &[id], millis(60_000))?;
    assert_eq!(cluster.outcome(id), Some(&Outcome::Refused(Refusal::Unreachable(TOP))));
    all_commit(cluster, &ahead)
}

#[test]
fn writes_that_have_queued_for_long_go_on_to_the_next_leader() -> Script {
    let mut cluster = start()?;
    let [leader, follower, _] = cluster.roles(LOW);
    let ids =
        (10..20).map(|key| cluster.submit(follower, from_hot_note(&cluster, computing(millis(900)), "notes", key)));
    let ids = ids.collect::<Result<Vec<_>, _>>()?;
    keep_note_hot(&mut cluster, &ids, millis(20_000))?;
    cluster.inject(Fault::Kill(leader))?;
    all_commit(cluster, &ids)
}

#[test]
fn so_does_a_large_request_that_has_not_been_repeated_for_long() -> Script {
    until_staged(lose_the_leader_of_a_queued_large_request)
}

fn lose_the_leader_of_a_queued_large_request(delay: Duration) -> Result<bool, tidemark_simulator::Violation> {
    let mut cluster = start()?;
    cluster.run_for(delay)?;
    let [leader, follower, third] = cluster.roles(LOW);
    let mut ids = Vec::new();
    for key in 10..20 {
        // The reply to a small request's repeat would tell of the large one too.
        let (node, padding) = if key < 19 { (third, 0) } else { (follower, 30_000) };
        let work = computing(millis(900)).into_iter().chain(vec![Op::Compute(0); padding]);
        ids.push(cluster.submit(node, from_hot_note(&cluster, work, "notes", key))?);
    }
    keep_note_hot(&mut cluster, &ids, millis(20_000))?;
    if cluster.outcome(ids[9]).is_some() {
        return all_commit(cluster, &ids).map(|()| false);
    }
    cluster.inject(Fault::Kill(leader))?;
    // Its node notices that the leader is gone before there is another.
    cluster.separate(vec![follower], vec![third])?;
    cluster.run_for(millis(550))?;
    cluster.inject(Fault::Mend(vec![follower], vec![third]))?;
    cluster.inject(Fault::Mend(vec![third], vec![follower]))?;
    all_commit(cluster, &ids).map(|()| true)
}

/// Each is staged, and loses to a small write while it waits for its fence. No budget counts those pieces any longer.
#[test]
fn large_writes_leave_no_pieces_staged_while_they_queue() -> Script {
    let mut cluster = start()?;
    let (mut ids, leader) = (form_queue(&mut cluster, 6, millis(900))?, cluster.roles(LOW)[0]);
    let (notes, berths) = (place(&cluster, "notes", LOW), place(&cluster, "berths", LOW));
    let staged = |cluster: &Simulation| cluster.status(leader).map_or(0, |status| status.updates_staged);
    keep_note_hot(&mut cluster, &ids, millis(3000))?;
    for _ in 0..4 {
        let wide = (100..105).map(|key| Op::Put { place: berths, key, padding: 60_000 });
        let before = staged(&cluster);
        ids.push(
            cluster
                .submit(leader, [Op::Get(notes, 3)].into_iter().chain(computing(millis(150))).chain(wide).collect())?,
        );
        assert!(cluster.run_until(millis(3000), |cluster| staged(cluster) > before)?);
        // The head of the queue may have the site just now, and the large write has not lost until this has committed.
        cluster.commit(leader, notes, 3)?;
        keep_note_hot(&mut cluster, &ids, millis(600))?;
        assert_eq!(staged(&cluster), 0);
    }
    assert!(ids[6..].iter().all(|&id| cluster.outcome(id).is_none()), "they queue");
    all_commit(cluster, &ids)
}

/// So long do runs of 0.4 s take, four at a time on one processor.
#[test]
fn writes_wait_for_a_thread_behind_runs_that_may_be_slow_only_side_by_side() -> Script {
    let mut cluster = start()?;
    let ids = form_queue(&mut cluster, 24, millis(1600))?;
    cluster.run_for(millis(12_000))?;
    all_commit(cluster, &ids)
}

/// In pages of one change, a short feed is as much work to read as a long one is on a server.
fn start_with_long_feed() -> Result<(Simulation, Op), tidemark_simulator::Violation> {
    let mut mix = mix();
    mix.tuning.sizes.page_bytes = 1;
    let mut cluster = start_on(mix)?;
    let place = place(&cluster, "notes", LOW);
    for _ in 0..4 {
        let id = cluster.submit(members(LOW)[0], (100..150).map(|key| Op::put(place, key)).collect())?;
        finished(&mut cluster, id)?;
    }
    Ok((cluster, Op::Changes { place, after_seq: 0, limit: 200 }))
}

/// It has no [`Op::Compute`], so the checker must find out for itself that it is long.
#[test]
fn a_write_that_is_long_only_by_the_feed_that_it_reads_queues_like_those_that_compute() -> Script {
    until_staged(|delay| {
        let (mut cluster, feed) = start_with_long_feed()?;
        cluster.run_for(delay)?;
        let (mut ids, began) = (form_queue_for_site(&mut cluster, 30, millis(200))?, cluster.now());
        let id = cluster.submit(cluster.roles(LOW)[0], from_hot_note(&cluster, [feed], "notes", 9))?;
        ids.push(id);
        keep_note_hot(&mut cluster, &[id], millis(60_000))?;
        let has_queued = took(&cluster, id, began) > millis(15_000);
        all_commit(cluster, &ids).map(|()| has_queued)
    })
}

/// The queue is no reason to overrun a client's own timeout.
#[test]
fn a_queued_write_that_reads_a_feed_ends_by_its_timeout() -> Script {
    let (mut cluster, feed) = start_with_long_feed()?;
    let (ahead, began) = (form_queue(&mut cluster, 10, millis(200))?, cluster.now());
    let ops = from_hot_note(&cluster, [feed], "notes", 9);
    let id = cluster.submit_with(cluster.roles(LOW)[0], ops, Terms::within(millis(1500)))?;
    keep_note_hot(&mut cluster, &[id], millis(5000))?;
    assert!(took(&cluster, id, began) < millis(1700), "{:?}", took(&cluster, id, began));
    all_commit(cluster, &ahead)
}
