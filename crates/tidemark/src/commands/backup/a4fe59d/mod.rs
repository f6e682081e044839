//! Restores the backups of a4fe59d, which are the only way in for data of format 6.
//!
//! Its manifest is brought into today's form in memory, and then restored like any other. The backup's files are never changed.
//! What that release did not write down is worked out where that can be done, and otherwise guessed and named as a doubt.

use tidemark_harness::Failure;
use tidemark_sql::a4fe59d::{mend_argument_defaults, mend_name, mend_sequences, mend_statement, sequence_grants};

use super::manifest::{Definition, Manifest};
use super::rehearsal::rehearse;
use super::schema::Rebuild;

/// Of its manifests.
pub const FORMAT: u32 = 1;
const UNDEFINED_OBJECT: &str = "42704";

/// All that needs no rows.
pub fn mend(manifest: &mut Manifest) {
    for table in &mut manifest.tables {
        table.columns.iter_mut().chain([&mut table.name]).for_each(|name| *name = mend_name(name));
    }
    for Definition { kind, name, statement, .. } in &mut manifest.schema {
        *statement = mend_statement(kind, statement);
        if kind == "table" {
            *name = mend_name(name);
        }
    }
    add_sequence_grants(manifest);
    let (mut sequences, mut tables, mut functions, mut relations) = (vec![], vec![], vec![], vec![]);
    for Definition { kind, name, statement, .. } in &mut manifest.schema {
        match kind.as_str() {
            "function" => functions.push(statement),
            "sequence" => {
                sequences.push(statement);
                relations.push(name.as_str());
            }
            "table" => {
                tables.push(statement.as_str());
                relations.push(name.as_str());
            }
            _ => {}
        }
    }
    manifest.guesses = mend_sequences(&mut sequences, &tables);
    manifest.guesses.extend(mend_argument_defaults(&mut functions, &relations));
}

fn add_sequence_grants(manifest: &mut Manifest) {
    let statements = manifest.definitions("function").chain(manifest.definitions("grant"));
    let statements = Vec::from_iter(statements.map(|it| it.statement.as_str()));
    let names = |kind| Vec::from_iter(manifest.definitions(kind).map(|it| it.name.as_str()));
    for (name, statement) in sequence_grants(&statements, &names("table"), &names("sequence")) {
        manifest.schema.push(Definition {
            kind: "grant".to_owned(),
            name,
            statement,
            crossings: Vec::new(),
            ranks: Vec::new(),
        });
    }
}

/// That release kept the comment on a constraint that had been dropped.
pub fn is_stale_comment(manifest: &Manifest, rejection: &Failure) -> bool {
    manifest.is_older() && rejection.code() == UNDEFINED_OBJECT
}

/// A line for each object that may not come back as it was.
pub fn doubts(manifest: &Manifest) -> anyhow::Result<Vec<String>> {
    Ok(if manifest.is_older() { [manifest.guesses.clone(), views_in_doubt(manifest)?].concat() } else { Vec::new() })
}

/// The views that may not come back as they were.
fn views_in_doubt(manifest: &Manifest) -> anyhow::Result<Vec<String>> {
    if manifest.definitions("view").next().is_none() {
        return Ok(Vec::new());
    }
    // There must be one owner at least. Roles have no bearing on what a view means.
    let homes = manifest.tables.iter().flat_map(|table| table.home.clone());
    let names = homes.chain(manifest.owners.clone()).chain(["an owner".to_owned()]).collect();
    let Rebuild { mut destination, mut missing, .. } = rehearse(manifest, &names, "tidemark")?;
    // One that could not be examined is in doubt too.
    missing.retain(|object| object.starts_with("view "));
    let doubts = tidemark_sql::a4fe59d::views_in_doubt(destination.access());
    Ok([missing, doubts.unwrap_or_else(|error| vec![format!("all views: they cannot be examined: {error:?}")])]
        .concat())
}
