//! An operator can tell which program has opened the data.

use std::process::Command;

use crate::support::{Cluster, eventually};

#[test]
fn the_program_its_status_and_its_log_name_the_release_and_the_commit() {
    let cluster = Cluster::start("[sites]\nA = 1\n", "");
    let said = cluster.run("--version");
    let release = said.trim_end().strip_prefix("tidemark ").unwrap();
    let commit = release.strip_prefix(concat!(env!("CARGO_PKG_VERSION"), " (commit ")).unwrap().trim_end_matches(')');
    let git_knows = |name: &str| {
        let answer = Command::new("git").args(["cat-file", "-t", name]).output();
        answer.is_ok_and(|answer| answer.stdout == b"commit\n")
    };
    assert!(!git_knows("HEAD") || git_knows(commit.trim_end_matches("-modified")), "{said}");

    eventually(|| cluster.report("status"), |status| status.contains(&format!("The nodes run {release}.")));
    eventually(|| cluster.node_status("A-1"), |status| status["commit"] == commit);
    let log = || std::fs::read_to_string(cluster.path("data/logs/A-1.log")).unwrap();
    eventually(log, |log| log.contains(&format!("version=\"{}\" commit=\"{commit}\"", env!("CARGO_PKG_VERSION"))));
}
