//! Tries a dump's statements in a block that is rolled back, so that the site itself says what it lacks, and all of it at once.

use std::collections::BTreeSet;

use anyhow::{Context, ensure};
use tidemark_sql::setting::CHECK_WHOLE_BODIES;

use super::Step;
use crate::output::say;
use crate::sql::{Connection, is_refusal};

/// A table, a type or a function does not exist.
const MISSING: [&str; 3] = ["42P01", "42704", "42883"];

/// Lists the steps that are refused, and then fails.
pub async fn rehearse(dsn: &str, steps: impl Iterator<Item = &Step> + Clone) -> anyhow::Result<()> {
    let site = Connection::open(dsn).await?;
    site.attempt("BEGIN").await?;
    let mut refused = 0;
    let bodies = Vec::from_iter(steps.clone().filter_map(check_of_body));
    let all = steps.map(|step| (step, false)).chain(bodies.iter().map(|step| (step, true)));
    let mut refused_origins = BTreeSet::new();
    for (Step { origin, text }, is_body) in all {
        site.attempt("SAVEPOINT step").await?;
        if let Err(error) = site.attempt(text).await {
            let Some(refusal) = error.as_db_error().filter(|_| !is_refusal(&error)) else {
                return Err(error).context("cannot try the schema just now; nothing has been changed");
            };
            let code = refusal.code().code();
            site.attempt("ROLLBACK TO step; RELEASE step").await?;
            // Any other fault of a body may be one that it has in PostgreSQL too, or may go under its caller's search path.
            if is_body && (code != "0A000" || refused_origins.contains(origin)) {
                continue;
            }
            say!("{origin}: {:.100}\n  {code}: {}", text.lines().next().unwrap_or_default(), refusal.message());
            if refusal.message().starts_with("role ") {
                say!("  Create the role first, or dump with --no-privileges.");
            } else if let Some(hint) = refusal.hint() {
                say!("  {hint}");
            } else if refused > 0 && MISSING.contains(&code) {
                say!("  This may only follow from an earlier one.");
            }
            refused += 1;
            refused_origins.insert(origin);
        } else {
            site.attempt("RELEASE step").await?;
        }
    }
    site.attempt("ROLLBACK").await?;
    ensure!(refused == 0, "{refused} of the statements cannot run here; nothing has been changed");
    Ok(())
}

/// A dump makes its functions before its tables, and so with no look at their bodies. This makes one again once all is there.
fn check_of_body(Step { origin, text }: &Step) -> Option<Step> {
    let definition = text.strip_prefix("CREATE FUNCTION ")?;
    let text = format!("RESET search_path; SET {CHECK_WHOLE_BODIES} = on; CREATE OR REPLACE FUNCTION {definition}");
    Some(Step { origin: origin.clone(), text })
}
