//! Every library that goes into the program has a permissive licence.

use std::process::Command;

const ALLOWED: [&str; 12] = [
    "0BSD",
    "Apache-2.0",
    "BlueOak-1.0.0",
    "BSD-2-Clause",
    "BSD-3-Clause",
    "BSL-1.0",
    "CC0-1.0",
    "ISC",
    "MIT",
    "PostgreSQL",
    "Unicode-3.0",
    "Zlib",
];

#[test]
fn every_dependency_has_a_permissive_licence() {
    let flags = "tree --locked --offline --package=tidemark --edges=normal --prefix=none --format={l}|{p}";
    let output = Command::new(env!("CARGO")).args(flags.split(' ')).output().unwrap();
    let listed = String::from_utf8(output.stdout).unwrap();
    assert!(listed.contains("|rocksdb "), "{}", String::from_utf8_lossy(&output.stderr));
    let others = listed.lines().filter(|line| !is_permissive(line.split('|').next().unwrap()));
    assert_eq!(others.collect::<Vec<_>>(), [""; 0]);
    assert!(is_permissive("MIT OR GPL-2.0-only") && !is_permissive("MIT AND GPL-2.0-only"));
}

fn is_permissive(expression: &str) -> bool {
    let is_allowed = |required: &spdx::LicenseReq| required.license.id().is_some_and(|id| ALLOWED.contains(&id.name));
    spdx::Expression::parse_mode(expression, spdx::ParseMode::LAX).is_ok_and(|parsed| parsed.evaluate(is_allowed))
}
