//! Kills a process that is using a folder in every way, and looks at what is left.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use tidemark_core::{Log, LogEntry, LogIndex, LogWrite};

use crate::support::*;

const VICTIM_FOLDER: &str = "TIDEMARK_STORE_VICTIM_FOLDER";

#[test]
fn a_kill_loses_nothing_that_was_confirmed() {
    if let Some(path) = std::env::var_os(VICTIM_FOLDER) {
        work_until_killed(path.as_ref());
    }
    let path = tempfile::tempdir().unwrap();
    for round in 0..20 {
        let mut victim = start_victim("crash::a_kill_loses_nothing_that_was_confirmed", path.path());
        let mut confirmations = BufReader::new(victim.stdout.take().unwrap()).lines().filter_map(|line| {
            let line = line.unwrap();
            let (flushed, synced) = line.split_once("confirmed ")?.1.split_once(' ')?;
            Some((flushed.parse::<u64>().ok()?, synced.parse::<u64>().ok()?))
        });
        let seen = confirmations.nth(round * 3).expect("the victim runs until it is killed");
        std::thread::sleep(Duration::from_micros(round as u64 * 700));
        victim.kill().unwrap();
        victim.wait().unwrap();
        let (flushed, synced) = confirmations.last().unwrap_or(seen);
        let (applied, last) = check_numbered(&open(path.path())).unwrap();
        assert!(applied >= flushed && last >= synced, "{applied} and {last} are left of {flushed} and {synced}");
    }
}

/// A large frame starts a new segment, and takes longer to encode than the segment after that takes to prepare.
#[test]
fn a_kill_before_a_segments_first_frame_is_not_taken_for_damage() {
    if let Some(path) = std::env::var_os(VICTIM_FOLDER) {
        let log = open(path.as_ref()).log();
        let entries = vec![LogEntry { id: id(1, 2), data: vec![7; 200 << 20].into() }];
        log.write(&[numbered_entry(1)]).unwrap();
        // Long enough for a spare segment to be made.
        std::thread::sleep(Duration::from_millis(100));
        println!("writing");
        log.write(&[LogWrite { entries, ..Default::default() }]).unwrap();
        return;
    }
    for delay_ms in [5, 15, 30, 60] {
        let path = tempfile::tempdir().unwrap();
        let mut victim =
            start_victim("crash::a_kill_before_a_segments_first_frame_is_not_taken_for_damage", path.path());
        let mut lines = BufReader::new(victim.stdout.take().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().contains("writing")));
        std::thread::sleep(Duration::from_millis(delay_ms));
        victim.kill().unwrap();
        victim.wait().unwrap();
        assert!(open(path.path()).log().state().unwrap().last.index >= LogIndex(1));
    }
}

/// Runs one test again, in a process of its own, where it plays the victim.
fn start_victim(test: &str, folder: &Path) -> Child {
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(["--exact", test, "--nocapture"]).env(VICTIM_FOLDER, folder).stdout(Stdio::piped()).spawn().unwrap()
}

/// Also ends when nobody reads its output any more.
fn work_until_killed(path: &Path) -> ! {
    let folder = open(path);
    let (applied, mut index) = check_numbered(&folder).unwrap();
    (applied + 1..=index).for_each(|index| folder.store().write(&numbered_batch(index)).unwrap());
    let mut flushed = LogIndex(applied);
    loop {
        index += 1;
        folder.log().write(&[LogWrite { trim: Some(id(1, flushed.0)), ..numbered_entry(index) }]).unwrap();
        folder.store().write(&numbered_batch(index)).unwrap();
        println!("confirmed {} {index}", flushed.0);
        if index % 7 == 0 {
            flushed = folder.store().flush().unwrap();
        } else if index % 23 == 0 {
            flushed = folder.install(copy_snapshot(&folder, &folder)).unwrap().applied();
        }
    }
}
