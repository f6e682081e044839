//! Safeguards of the restart rule that no seed has been seen to need. Each script fails if its safeguard is taken out.

use std::cell::RefCell;
use std::rc::Rc;

use tidemark_core::{HardState, Outcome, Refusal};
use tidemark_simulator::{Fault, Op, Return};

use crate::cluster::*;

#[test]
fn an_empty_node_joins_in_the_latest_term_with_its_vote_spent() -> Script {
    let mut cluster = start()?;
    let [leader, emptied, other] = cluster.roles(TOP);
    let term = cluster.hard_state(leader).term;
    members(TOP).into_iter().try_for_each(|node| cluster.inject(Fault::Crash(node)))?;
    cluster.inject(Fault::Start(emptied, Return::Empty))?;
    [leader, other].into_iter().try_for_each(|node| cluster.inject(Fault::Start(node, Return::Intact)))?;
    assert!(cluster.run_until(millis(2000), |cluster| cluster.hard_state(emptied).term.0 > 0)?);
    assert_eq!(cluster.hard_state(emptied), HardState { term, vote: u64::from(emptied.member) + 1 });
    cluster.finish().map(drop)
}

#[test]
fn late_words_from_an_earlier_run_do_not_commit_what_the_node_has_forgotten() -> Script {
    let mut cluster = start()?;
    let (notes, [leader, forgetful, other]) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
    let late = Rc::new(RefCell::new(Vec::new()));
    let noted = late.clone();
    cluster.tap(move |from, to, message| {
        noted.borrow_mut().extend(((from, to) == (forgetful, leader)).then(|| message.clone()))
    });
    cluster.inject(Fault::Cut(vec![forgetful, other], vec![leader]))?;
    cluster.run_for(millis(60))?;
    let id = cluster.submit(leader, vec![Op::put(notes, 0)])?;
    cluster.run_for(millis(20))?;
    cluster.inject(Fault::Crash(forgetful))?;
    let late = late.take();
    cluster.inject(Fault::Mend(vec![forgetful], vec![leader]))?;
    cluster.inject(Fault::Start(forgetful, Return::Empty))?;
    cluster.run_for(millis(60))?;
    late.into_iter().for_each(|message| cluster.deliver(forgetful, leader, message));
    cluster.run_for(millis(60))?;
    assert_eq!(cluster.outcome(id), None);
    cluster.finish().map(drop)
}

#[test]
fn a_restarted_majority_does_not_wait_for_a_log_that_has_since_been_lost() -> Script {
    let mut cluster = start()?;
    let [leader, followers @ ..] = cluster.roles(TOP);
    // Its log grows past the others', and it cannot be elected again before it has synced its vote.
    cluster.inject(Fault::SlowDisk(leader, millis(20_000)))?;
    followers.into_iter().try_for_each(|node| cluster.inject(Fault::Crash(node)))?;
    cluster.run_for(millis(1500))?;
    followers.into_iter().try_for_each(|node| cluster.inject(Fault::Start(node, Return::Intact)))?;
    cluster.run_for(millis(300))?;
    cluster.inject(Fault::Crash(leader))?;
    cluster.inject(Fault::SlowDisk(leader, millis(0)))?;
    cluster.inject(Fault::Start(leader, Return::Empty))?;
    cluster.finish().map(drop)
}

#[test]
fn a_node_that_has_synced_more_than_it_applies_at_once_serves_only_after_all_of_it() -> Script {
    let mut cluster = start()?;
    let (notes, [leader, emptied, _]) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
    for key in 0..30 {
        cluster.write(leader, vec![Op::Put { place: notes, key, padding: 60_000 }])?;
    }
    cluster.inject(Fault::Crash(emptied))?;
    cluster.inject(Fault::SlowDisk(emptied, millis(200)))?;
    cluster.inject(Fault::Start(emptied, Return::Empty))?;
    cluster.settle()?;
    cluster.finish().map(drop)
}

#[test]
fn a_write_is_refused_at_once_beside_one_dead_node_and_one_that_cannot_vote_yet() -> Script {
    for (role, disk) in [(0, Return::Intact), (1, Return::Intact), (1, Return::Empty), (2, Return::Intact)] {
        let mut cluster = start()?;
        let (notes, mut nodes) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
        nodes.rotate_left(role);
        let [survivor, restarted, dead] = nodes;
        [dead, restarted].into_iter().try_for_each(|node| cluster.inject(Fault::Kill(node)))?;
        cluster.inject(Fault::Start(restarted, disk))?;
        cluster.run_for(millis(500))?;
        for _ in 0..4 {
            let id = cluster.submit(survivor, vec![Op::put(notes, 0)])?;
            cluster.run_for(millis(20))?;
            assert_eq!(cluster.outcome(id), Some(&Outcome::Refused(Refusal::Unreachable(TOP))), "role {role}");
            cluster.run_for(millis(300))?;
        }
        cluster.inject(Fault::Start(dead, Return::Intact))?;
        cluster.run_for(millis(200))?;
        cluster.commit(survivor, notes, 1)?;
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn no_write_is_refused_while_the_others_restart_one_after_another() -> Script {
    let mut cluster = start()?;
    let (notes, [leader, follower, node]) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
    for restarted in [follower, leader, follower] {
        cluster.inject(Fault::Kill(restarted))?;
        cluster.commit(node, notes, 0)?;
        cluster.inject(Fault::Start(restarted, Return::Intact))?;
        cluster.commit(node, notes, 1)?;
        assert!(cluster.run_until(millis(2000), |cluster| cluster.status(restarted).is_some_and(|it| it.voter))?);
    }
    cluster.finish().map(drop)
}
