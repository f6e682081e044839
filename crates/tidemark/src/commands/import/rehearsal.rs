//! Tries a dump's statements in a block that is rolled back, so that the site itself says what it lacks, and all of it at once.

use anyhow::{Context, ensure};
use tidemark_harness::{Connection, Failure, is_passing_refusal};

use super::Step;
use crate::output::say;

/// A table, a type or a function does not exist.
const MISSING: [&str; 3] = ["42P01", "42704", "42883"];

/// Lists the steps that are refused, and then fails.
pub async fn rehearse(site: &mut Connection, steps: impl Iterator<Item = &Step>) -> anyhow::Result<()> {
    site.query("BEGIN").await?;
    let mut refused = 0;
    for Step { origin, text } in steps {
        site.query("SAVEPOINT step").await?;
        if let Err(error) = site.query(text).await {
            let (code, message) = match &error {
                Failure::Error { code, message } if !is_passing_refusal(code) => (code.as_str(), message),
                _ => return Err(error).context("cannot try the schema just now; nothing has been changed"),
            };
            say!("{origin}: {:.100}\n  {code}: {message}", text.lines().next().unwrap_or_default());
            if message.starts_with("role ") {
                say!("  Create the role first, or dump with --no-privileges.");
            } else if refused > 0 && MISSING.contains(&code) {
                say!("  This may only follow from an earlier one.");
            }
            refused += 1;
            site.query("ROLLBACK TO step").await?;
        }
        site.query("RELEASE step").await?;
    }
    site.query("ROLLBACK").await?;
    ensure!(refused == 0, "{refused} of the statements cannot run here; nothing has been changed");
    Ok(())
}
