//! Runs every command of docs/tutorial.md, and compares what it prints. In the tutorial, `...` stands for any text.

mod support;

use std::os::unix::fs::symlink;
use std::process::Command;

use support::{Cluster, eventually};

const TUTORIAL: &str = include_str!("../../../docs/tutorial.md");

#[test]
fn the_tutorial_is_true() {
    let cluster = Cluster::new("", "");
    for folder in ["examples", "workloads"] {
        symlink(format!("{}/../../{folder}", env!("CARGO_MANIFEST_DIR")), cluster.path(folder)).unwrap();
    }
    // So that the cluster stops with the test.
    symlink("tidemark-data", cluster.path("data")).unwrap();
    let (binary, test) = (env!("CARGO_BIN_EXE_tidemark"), std::process::id());
    let mut definitions = format!(
        "exec 2>&1\ntidemark() {{ [ $1 != up ] || set -- \"$@\" --memory 32 --stop-with {test}; '{binary}' \"$@\"; }}\n"
    );
    let blocks = TUTORIAL.split("```console").skip(1).map(|block| block.split_once("```").unwrap().0);
    let steps: Vec<_> = blocks.flat_map(|block| block.split("\n$ ").skip(1)).collect();
    assert!(!steps.is_empty());
    for step in steps {
        let (command, expected) = step.split_once('\n').unwrap_or((step, ""));
        if command.starts_with("export ") || command.contains("() {") {
            definitions += &format!("{command}\n");
            continue;
        }
        let run = || {
            let mut shell = Command::new("bash");
            shell.args(["-c", &format!("{definitions}{command}")]).current_dir(cluster.path(""));
            let output = shell.env_remove("TIDEMARK_DIR").env("PSQLRC", "/dev/null").output().unwrap();
            let printed = String::from_utf8(output.stdout).unwrap();
            assert!(output.status.success() || !command.starts_with("tidemark"), "{command}\n{printed}");
            (command, printed.lines().map(str::trim_end).collect::<Vec<_>>().join("\n"))
        };
        // A reader is slower than an election or a copy, and this test is not. Every step is safe to repeat.
        eventually(run, |(_, printed)| fits(printed.trim(), expected.trim()));
    }
}

fn fits(printed: &str, expected: &str) -> bool {
    let Some((start, rest)) = expected.split_once("...") else { return printed == expected };
    let Some(printed) = printed.strip_prefix(start) else { return false };
    (0..=printed.len()).any(|skipped| printed.get(skipped..).is_some_and(|printed| fits(printed, rest)))
}
