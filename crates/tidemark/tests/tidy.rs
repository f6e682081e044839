//! The house rules of CONTRIBUTING.md that neither rustfmt nor clippy can check.

#[path = "tidy/documents.rs"]
mod documents;
#[path = "tidy/imports.rs"]
mod imports;
#[path = "tidy/licences.rs"]
mod licences;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

const CRATES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/..");
/// Most files have about 300. One of this length has more than one idea.
const LINES_MAX: usize = 800;
/// The crates that the simulator runs.
const DETERMINISTIC: [&str; 7] = ["consensus", "wire", "core", "value", "sql", "executor", "session"];

#[test]
fn every_file_opens_with_its_purpose() {
    assert_eq!(sources_where(|text| !text.starts_with("//! ")), [""; 0]);
}

#[test]
fn no_file_is_too_long() {
    assert_eq!(sources_where(|text| text.lines().count() > LINES_MAX), [""; 0]);
}

#[test]
fn no_test_is_switched_off() {
    assert_eq!(sources_where(|text| text.lines().any(|line| line.trim_start().starts_with("#[ignore"))), [""; 0]);
}

/// What ARCHITECTURE.md says that each crate must not know.
#[test]
fn the_layers_stay_apart() {
    let layers: [(&str, &[&str]); _] = [
        ("base", &[]),
        ("plan", &["base"]),
        ("consensus", &["base"]),
        ("wire", &["base", "consensus"]),
        ("core", &["base", "consensus", "wire"]),
        ("value", &[]),
        ("sql", &["base", "value"]),
        ("executor", &["base", "value", "sql"]),
        ("session", &["base", "value", "sql", "executor", "core"]),
        ("front", &["base", "value", "sql", "executor", "core", "session"]),
        ("simulator", &["base", "value", "sql", "executor", "core", "session", "plan", "consensus", "wire"]),
        ("harness", &[]),
        ("bench", &["harness"]),
        ("verify", &["harness"]),
        ("replay", &["harness"]),
    ];
    for (name, allowed) in layers {
        for used in dependencies_of(name).iter().filter_map(|used| used.strip_prefix("tidemark-")) {
            assert!(allowed.contains(&used), "{name} depends on {used}");
        }
    }
    for name in DETERMINISTIC {
        assert!(!dependencies_of(name).contains("tokio"), "{name} does no I/O");
    }
    for folder in fs::read_dir(CRATES).unwrap() {
        let name = folder.unwrap().file_name().into_string().unwrap();
        assert_eq!(
            dependencies_of(&name).contains("raft"),
            name == "consensus",
            "only one crate knows raft-rs: {name}"
        );
    }
}

/// Each file of the core can be understood from those below it. A parent that only passes a name on does not count as
/// using it, and neither do tests.
#[test]
fn no_files_of_the_core_import_each_other_in_a_circle() {
    for name in ["core", "wire"] {
        let imports = imports::graph(&Path::new(CRATES).join(name).join("src"));
        assert!(imports.values().any(|used| !used.is_empty()), "no imports were found in {name}");
        assert_eq!(imports::circle(&imports), None, "in {name}");
    }
}

#[test]
fn each_room_of_the_leader_knows_only_those_before_it() {
    let floors: [&[&str]; _] = [
        &["host", "cadence", "pending", "intents", "intending", "contacts"],
        &["time"],
        &["streams"],
        &["control"],
        &["commit"],
        &["receive", "choosing", "changing", "outages", "forwarding"],
    ];
    let floor = |module: &[String]| match module {
        [leader, room, ..] if leader == "leader" => {
            let floor = floors.iter().position(|rooms| rooms.contains(&room.as_str()));
            Some(floor.unwrap_or_else(|| panic!("leader/{room} is in no room")))
        }
        _ => None,
    };
    for (module, imports) in imports::graph(&Path::new(CRATES).join("core/src")) {
        let Some(own) = floor(&module) else { continue };
        for used in imports {
            assert!(floor(&used).is_none_or(|other| other <= own), "{module:?} uses {used:?}");
        }
    }
}

#[test]
fn a_circle_is_found_through_a_parent_that_passes_names_on() {
    let folder = tempfile::tempdir().unwrap();
    let write = |path: &str, text: &str| fs::write(folder.path().join(path), text).unwrap();
    write("lib.rs", "mod a; mod b; pub use a::A; pub use b::B;");
    write("a.rs", "use crate::{B}; pub struct A(B);");
    write("b.rs", "pub struct B; #[cfg(test)] mod tests { use crate::A; }");
    assert_eq!(imports::circle(&imports::graph(folder.path())), None);
    write("b.rs", "pub struct B(Box<crate::A>);");
    assert_eq!(imports::circle(&imports::graph(folder.path())).as_deref(), Some("a -> b -> a"));
}

/// A seed replays exactly only if time, chance, threads and bytes all come in from the driver.
#[test]
fn what_the_simulator_runs_does_no_io() {
    let outside = ["Instant::now", "SystemTime", "rand::random", "rand::rng", "std::fs", "std::net", "thread::spawn"];
    let mut found = sources_where(|text| {
        let product = text.split("#[cfg(test)]").next().unwrap();
        outside.iter().any(|word| product.contains(word))
    });
    found.retain(|path| DETERMINISTIC.iter().any(|name| path.starts_with(&format!("{name}/src/"))));
    // The guard reads the clock only for the stopwatch, which the simulator turns off.
    assert_eq!(found, ["executor/src/guard.rs"]);
}

fn sources_where(is_wrong: impl Fn(&str) -> bool) -> Vec<String> {
    let sources = sources_in(Path::new(CRATES));
    assert!(sources.iter().any(|path| path.ends_with("tests/tidy.rs")));
    let wrong = sources.into_iter().filter(|path| is_wrong(&fs::read_to_string(path).unwrap()));
    wrong.map(|path| path.strip_prefix(CRATES).unwrap().display().to_string()).collect()
}

fn sources_in(folder: &Path) -> Vec<PathBuf> {
    let mut sources = Vec::new();
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            sources.extend(sources_in(&path));
        } else if path.extension().is_some_and(|extension| extension == "rs") {
            sources.push(path);
        }
    }
    sources
}

/// Without those that only its tests need.
fn dependencies_of(name: &str) -> BTreeSet<String> {
    let manifest: toml::Table = fs::read_to_string(format!("{CRATES}/{name}/Cargo.toml")).unwrap().parse().unwrap();
    manifest["dependencies"].as_table().unwrap().keys().cloned().collect()
}
