//! Tries a dump's statements in a block that is rolled back, so that the site itself says what it lacks, and all of it at once.

use anyhow::{Context, ensure};

use super::Step;
use crate::output::say;
use crate::sql::{Connection, is_refusal};

/// A table, a type or a function does not exist.
const MISSING: [&str; 3] = ["42P01", "42704", "42883"];

/// Lists the steps that are refused, and then fails.
pub async fn rehearse(site: &Connection, steps: impl Iterator<Item = &Step>) -> anyhow::Result<()> {
    site.attempt("BEGIN").await?;
    let mut refused = 0;
    for Step { origin, text } in steps {
        site.attempt("SAVEPOINT step").await?;
        if let Err(error) = site.attempt(text).await {
            let Some(refusal) = error.as_db_error().filter(|_| !is_refusal(&error)) else {
                return Err(error).context("cannot try the schema just now; nothing has been changed");
            };
            let code = refusal.code().code();
            say!("{origin}: {:.100}\n  {code}: {}", text.lines().next().unwrap_or_default(), refusal.message());
            if refusal.message().starts_with("role ") {
                say!("  Create the role first, or dump with --no-privileges.");
            } else if let Some(hint) = refusal.hint() {
                say!("  {hint}");
            } else if refused > 0 && MISSING.contains(&code) {
                say!("  This may only follow from an earlier one.");
            }
            refused += 1;
            site.attempt("ROLLBACK TO step").await?;
        }
        site.attempt("RELEASE step").await?;
    }
    site.attempt("ROLLBACK").await?;
    ensure!(refused == 0, "{refused} of the statements cannot run here; nothing has been changed");
    Ok(())
}
