//! What follows when a leader steps down.

use super::{Group, WRITE};

/// Raft alone would not notice for as long as delayed appends keep coming.
#[test]
fn a_leader_that_reports_a_later_term_is_not_within_reach() {
    let mut group = Group::new(3);
    let old = group.leader_among(&[0, 1, 2]).unwrap();
    let (next, last) = ((old + 1) % 3, (old + 2) % 3);
    group.cuts = vec![(old, last), (next, last)];
    assert!(group.processes[old].consensus.offer_leadership(group.now, &[next as u8]));
    group.run_for(6, &[0, 1, 2]);
    assert_eq!(group.leader_among(&[0, 1, 2]), Some(next));
    (group.cuts, group.passes_only_hellos) = (Vec::new(), true);
    group.run_for(20, &[0, 1, 2]);
    let follower = &group.processes[last].consensus;
    assert_eq!((follower.leader(), follower.reachable_leader(group.now)), (Some(old as u8), None));
}

#[test]
fn a_lone_member_that_steps_down_leads_again_as_soon_as_its_last_entry_is_synced() {
    let mut group = Group::new(1);
    group.processes[0].is_hung = true;
    group.processes[0].consensus.propose(WRITE.into());
    group.run_for(1, &[0]);
    group.processes[0].consensus.step_down(group.now);
    group.run(&[0]);
    assert_eq!(group.leader_among(&[0]), None);
    group.processes[0].is_hung = false;
    group.run_for(5, &[0]);
    assert_eq!(group.leader_among(&[0]), Some(0));
    assert!(group.processes[0].applied.iter().any(|entry| entry.data == WRITE));
}
