//! What a restore brings back, but cannot promise to answer as it should. All of it comes from earlier releases.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use tidemark_value::Type;

use super::manifest::{Manifest, Table};
use super::rehearsal;

/// A line for each object, with the reason.
pub fn find(manifest: &Manifest, backup: &Path) -> anyhow::Result<Vec<String>> {
    let mut doubts = manifest.guesses.clone();
    if manifest.is_older() {
        doubts.extend(rehearsal::views_in_doubt(manifest)?);
    }
    // A cluster that was restored from such a backup passes these on to its own.
    for table in &manifest.tables {
        let Ok(parts) = manifest.parts_of(table) else { continue };
        doubts.extend(chars_beyond_ascii(table, &parts.column_types, backup)?);
    }
    Ok(doubts)
}

/// They are loaded, so that no row is lost, but are compared as their text in octal.
fn chars_beyond_ascii(table: &Table, types: &[Type], backup: &Path) -> anyhow::Result<Vec<String>> {
    let mut is_open = Vec::from_iter(types.iter().map(|of| of.element().unwrap_or(*of) == Type::Char));
    let (mut lines, mut found) = (BufReader::new(File::open(backup.join(&table.file))?).split(b'\n').zip(1..), vec![]);
    while is_open.contains(&true)
        && let Some((line, number)) = lines.next()
    {
        for ((field, column), is_open) in line?.split(|&byte| byte == b'\t').zip(&table.columns).zip(&mut is_open) {
            if *is_open && field.windows(2).any(|pair| matches!(pair, [b'\\', b'2' | b'3'])) {
                *is_open = false;
                found.push(format!(
                    "column {column} of {}: a \"char\" beyond ASCII, as in line {number} of {}, sorts before the small letters",
                    table.name, table.file
                ));
            }
        }
    }
    Ok(found)
}
