//! The short form of the replay test (docs/replay.md). The seed is random, and a failure prints it.

use clap::Parser;
use tidemark_replay::Options;

/// So short a run deals only a few faults, and might otherwise have no cut.
#[test]
fn random_sql_under_faults_gives_the_answers_of_postgresql() {
    replay(&["--first-fault", "cut-site"]);
}

/// Left to choose, the sites keep one lane under so light a load.
#[test]
fn random_sql_in_two_lanes_gives_the_answers_of_postgresql() {
    replay(&["--set", "settings.lanes = 'on'", "--await-late-lane"]);
}

#[test]
fn bookings_in_two_lanes_give_the_answers_of_postgresql() {
    replay(&["--set", "settings.lanes = 'on'", "--await-late-lane", "--mix", "bookings"]);
}

#[test]
fn forwarded_sql_under_faults_gives_the_answers_of_postgresql() {
    replay(&["--guests", "3", "--clients", "2", "--first-fault", "cut-site"]);
}

fn replay(more: &[&str]) {
    let arguments = ["replay", "--program", env!("CARGO_BIN_EXE_tidemark"), "--seconds", "20"];
    tidemark_replay::run(&Options::parse_from(arguments.iter().chain(more))).unwrap();
}
