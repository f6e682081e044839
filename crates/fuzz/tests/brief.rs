//! Each target on fixed seeds. A good share of the inputs must get past the first checks, or little has been tested.

use tidemark_fuzz::Target;

#[test]
fn any_bytes_from_a_peer_give_a_message_or_an_error() {
    survives(Target::MESSAGE, 100_000);
}

#[test]
fn a_wrong_message_from_a_peer_stops_no_node_but_by_design() {
    survives(Target::PEER, 200);
}

#[test]
fn any_query_gives_an_answer_or_an_error_and_the_same_again() {
    survives(Target::SQL, 20_000);
}

#[test]
fn no_conversation_makes_the_front_door_panic() {
    survives(Target::CLIENT, 1000);
}

#[test]
fn every_example_of_sql_runs() {
    let refused = (Target::SQL.examples)().into_iter().filter(|example| !(Target::SQL.feed)(example));
    assert_eq!(refused.map(|example| String::from_utf8(example).unwrap()).collect::<Vec<_>>(), [""; 0]);
}

fn survives(target: Target, count: u64) {
    let got_far = target.run(0..count) as u64;
    assert!(got_far > count / 10, "only {got_far} of {count} got past the first checks");
}
