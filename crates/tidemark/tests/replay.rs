//! The short form of the replay test (docs/replay.md). The seed is random, and a failure prints it.

use clap::Parser;
use tidemark_replay::Options;

#[test]
fn random_sql_under_faults_gives_the_answers_of_postgresql() {
    let arguments = ["replay", "--program", env!("CARGO_BIN_EXE_tidemark"), "--seconds", "20"];
    tidemark_replay::run(&Options::parse_from(arguments)).unwrap();
}
