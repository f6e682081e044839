//! A log keeps the first id that it takes, so no one message may give it a wrong one.

use tidemark_base::encoding;

use super::*;

#[test]
fn a_new_log_takes_no_id_from_a_garbled_admission_that_comes_before_any_hello_with_one() {
    let (mut group, all) = (Group::unfounded(3), [0, 1, 2]);
    while group.leader_among(&all).is_none() {
        group.run_for(1, &all);
    }
    let leader = group.leader_among(&all).unwrap();
    let new = (leader + 1) % 3;
    group.cuts = all.map(|from| (from, new)).into();
    group.run_for(30, &all);
    assert_eq!([leader, new].map(|it| group.processes[it].consensus.log_id()), [Some(LOG_ID), None]);

    let (incarnation, sender) = (group.processes[new].consensus.incarnation(), &mut group.processes[leader]);
    sender.poll(group.now);
    sender.consensus.admit(new as u8, incarnation, sender.applied.last().unwrap().id);
    let Some(Output::Send { to, envelope }) = sender.poll(group.now).pop() else { panic!("no admission was sent") };
    let mut bytes = encoding::encode(&envelope);
    let at = bytes.windows(8).position(|it| it == LOG_ID.0.to_be_bytes()).unwrap();
    bytes[at] ^= 2;
    group.deliver(leader, new, vec![Output::Send { to, envelope: encoding::decode(&bytes).unwrap() }]);

    group.cuts.clear();
    group.run(&all);
    assert!(group.processes.iter().all(|it| it.consensus.is_voter() && it.ended.is_none()));
}
