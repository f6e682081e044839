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

/// The text of each block of `language` in a page.
fn blocks(page: &str, language: &str) -> Vec<String> {
    page.split(&format!("```{language}\n")).skip(1).map(|rest| rest.split("```").next().unwrap().to_owned()).collect()
}

#[test]
fn the_readmes_first_example_runs() {
    let readme = include_str!("../../../README.md");
    let sql = blocks(readme, "sql").remove(0);
    let (table, sale) = sql.split_once('\n').unwrap();
    let cluster = support::Cluster::start_as_written(&blocks(readme, "toml")[0], table);
    for port in ["SGSIN", "NLRTM"] {
        cluster.await_rows(port, &format!("INSERT INTO sailings VALUES ('{port}', 7, 1) ON CONFLICT DO NOTHING"), "");
    }
    let _ = support::eventually(
        || cluster.try_sql("SGSIN", sale).and(cluster.try_sql("SGSIN", "SELECT sum(free) FROM sailings")),
        |free| free.as_deref() == Ok("1"),
    );
}

#[test]
fn the_modelling_guides_shops_sell_without_head_office_only_if_they_do_not_leave_it_behind() {
    let guide = include_str!("../../../docs/modelling.md");
    let sites = "[sites]\nHQ = 1\nLYON = 1\nOSLO = 1\n[links]\nHQ = { LYON = 9, OSLO = 9 }\nLYON = { OSLO = 9 }\n";
    let sale =
        "INSERT INTO sales SELECT 'LYON', gen_random_uuid(), sku, cents FROM prices WHERE owner = 'HQ' RETURNING cents";
    let [leaving, staying] = [true, false].map(|leave_behind| {
        let file = format!("{sites}{}[settings]\nleave_behind = {leave_behind}\n", blocks(guide, "toml")[0]);
        let cluster = support::Cluster::start_as_written(&file, &blocks(guide, "sql")[0]);
        cluster.await_rows("HQ", "INSERT INTO prices VALUES ('HQ', 1, 250) ON CONFLICT DO NOTHING", "");
        cluster.await_rows("LYON", sale, "250");
        cluster.run("fault partition HQ rest");
        cluster
    });
    let is_refused = |answer: &Result<_, String>| answer.as_ref().is_err_and(|error| error.starts_with("55T02"));
    let _ = support::eventually(|| leaving.try_sql("LYON", sale), is_refused);
    let _ = support::eventually(
        || staying.report("status"),
        |screen| screen.contains("HQ has copies that are over 2 s old"),
    );
    staying.await_rows("LYON", sale, "250");
}
