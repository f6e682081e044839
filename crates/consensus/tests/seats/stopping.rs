//! What a census makes of a process that has stopped, and has yet to end.

use super::{Group, claim_at};

/// The story of `a_keeper_that_has_stopped_vouches_for_nothing`, but both old processes return at once.
#[test]
fn a_census_does_not_count_a_process_that_has_stopped() {
    let mut group = Group::new(3);
    let keeper = group.leader_among(&[0, 1, 2]).unwrap();
    let (stopped, third) = ((keeper + 1) % 3, (keeper + 2) % 3);
    for process in [stopped, keeper] {
        group.processes[process].consensus.stop(group.now);
        group.run(&[0, 1, 2]);
    }
    let [next, witness] = [keeper, stopped].map(|it| group.restart(it));
    group.processes[witness].consensus.is_disk_full = true;
    group.run(&[next, third]);
    let twin = claim_at(&mut group, third, &[next, witness], &[next, witness]);
    group.write(&[twin, next]);

    let again = group.restart(witness);
    group.run(&[keeper, third, again]);
    assert_eq!(group.leader_among(&[third, again]), None, "a leader that lacks the write");
    group.run(&[next, twin, again]);
    assert!(group.processes[again].consensus.is_voter());
}

/// The keeper is replaced while the disk that it would vouch for is full. That withdraws its stop, and restarts once more.
#[test]
fn a_site_goes_on_once_a_full_disk_has_withdrawn_its_stop_and_the_keeper_then_vouches_for_nothing() {
    let mut group = Group::new(3);
    let keeper = group.leader_among(&[0, 1, 2]).unwrap();
    let (stopped, third) = ((keeper + 1) % 3, (keeper + 2) % 3);
    group.processes[stopped].consensus.stop(group.now);
    group.run(&[0, 1, 2]);
    let [witness, twin] = [stopped, keeper].map(|it| group.restart(it));
    (group.processes[witness].consensus.is_disk_full, group.processes[witness].is_hung) = (true, true);
    let mut disk = group.processes[witness].disk.clone();
    group.run(&[twin, third, witness]);
    assert!(!group.processes[twin].consensus.is_voter(), "the withdrawal is not durable yet");

    group.processes[witness].consensus.stop_withdrawn();
    group.run(&[twin, third, witness]);
    group.write(&[twin, third]);
    disk.state.recovery.keeper = None;
    let again = group.start_on(stopped as u8, disk);
    group.run(&[keeper, again]);
    assert!(!group.processes[again].consensus.is_voter(), "neither has the write");
}

/// The stopped node starts again and meets only the third. With `hangs`, its disk then hangs and the keeper is replaced.
#[test]
fn a_stop_is_withdrawn_before_the_disk_can_hang_and_still_counts_for_the_process_that_withdrew_it() {
    for hangs in [true, false] {
        let mut group = Group::new(3);
        let keeper = group.leader_among(&[0, 1, 2]).unwrap();
        let (stopped, third) = ((keeper + 1) % 3, (keeper + 2) % 3);
        group.processes[stopped].consensus.stop(group.now);
        group.run(&[0, 1, 2]);
        let witness = group.restart(stopped);
        group.processes[witness].can_withdraw = true;
        group.run(&[witness]);
        assert!(
            group.processes[witness].disk.state.recovery.keeper.is_some(),
            "a start that meets nobody uses nothing up"
        );
        group.run(&[witness, third]);
        let disk = group.processes[witness].disk.clone();
        if !hangs {
            group.run(&[witness, keeper]);
            return assert!(group.processes[witness].consensus.is_voter(), "the keeper has vouched for it");
        }
        (group.processes[witness].can_withdraw, group.processes[witness].is_hung) = (false, true);
        let twin = group.restart(keeper);
        group.run(&[twin, third, witness]);
        group.write(&[twin, third]);
        let again = group.start_on(stopped as u8, disk);
        group.run(&[keeper, again]);
        assert!(!group.processes[again].consensus.is_voter(), "neither has the write");
    }
}
