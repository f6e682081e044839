//! Loss of power at real nodes under load: all that a node has not synced is thrown away. `tests/power` has the means.

use std::process::Command;

/// The soak's verdict, and all that it printed.
fn soak(arguments: &str) -> (String, String) {
    let tests = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests");
    let output = Command::new("/usr/bin/python3")
        .args(["-B", &format!("{tests}/power/power_soak.py")])
        .args(arguments.split(' '))
        .env("TIDEMARK", env!("CARGO_BIN_EXE_tidemark"))
        .env("PYTHONPATH", format!("{tests}/defects"))
        .output()
        .unwrap();
    let [printed, errors] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    let verdict = printed.lines().find(|line| line.starts_with("OK: ") || line.starts_with("DEFECT: "));
    (verdict.unwrap_or_default().into(), format!("{printed}{errors}"))
}

#[test]
fn no_acknowledged_write_is_lost_when_the_power_is_cut_again_and_again() {
    let (verdict, printed) = soak("--seconds 30");
    assert!(verdict.starts_with("OK"), "{printed}");
}

/// It ends at the first loss, which comes with the first cut that follows a write. A writer notices it, or the site itself.
#[test]
fn that_test_catches_a_log_whose_writes_are_not_durable() {
    let (verdict, printed) = soak("--seconds 300 --sizes 3 --faults all --ignore-syncs-of O_DSYNC");
    assert!(verdict.starts_with("DEFECT"), "{printed}");
}
