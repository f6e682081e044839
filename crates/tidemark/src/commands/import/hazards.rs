//! Refuses a dump that would run code here which a restore in PostgreSQL does not run, or runs with fewer rights.
//!
//! This comes before the rehearsal, which already runs the dump's functions as an administrator.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::ensure;
use tidemark_harness::Connection;
use tidemark_sql::literal;

use super::dump::{Kind, Owned, Statement};
use super::rows_in;
use crate::output::say;

/// PostgreSQL's own superuser, and `CURRENT_USER`.
const SUPERUSERS: [&str; 2] = ["postgres", ""];

pub async fn require_none(site: &mut Connection, statements: &[Statement]) -> anyhow::Result<()> {
    require_no_gain_of_rights(site, statements).await?;
    require_no_triggers(site, statements).await
}

/// Every view and function here is an administrator's. So its owner gains by the import, unless it could use all the tables before.
async fn require_no_gain_of_rights(site: &mut Connection, statements: &[Statement]) -> anyhow::Result<()> {
    let (mut views, mut tables) = (BTreeSet::new(), BTreeMap::new());
    for statement in statements {
        match &statement.kind {
            Kind::View(name) => drop(views.insert(name)),
            Kind::Table { name, .. } => drop(tables.insert(name, None)),
            _ => {}
        }
    }
    // A foreign key's action runs a table's defaults and checks as that table's owner, and those may call any function.
    let has = |words: &str| statements.iter().any(|it| it.text.to_ascii_uppercase().contains(words));
    let any_function = "SELECT 1 FROM pg_proc p JOIN pg_namespace n ON n.oid = p.pronamespace \
        WHERE n.nspname NOT IN ('pg_catalog', 'information_schema', 'tidemark') LIMIT 1";
    let has_function = statements.iter().any(|it| matches!(it.kind, Kind::Ownership { object: Owned::Routine, .. }));
    let tables_run_code =
        ["DELETE SET ", "UPDATE SET ", "UPDATE CASCADE"].iter().any(|action| has(&format!(" ON {action}")))
            && (has_function || finds(site, any_function).await?);
    let mut code = BTreeMap::<_, Vec<_>>::new();
    for statement in statements {
        let Kind::Ownership { owner, object } = &statement.kind else { continue };
        match object {
            Owned::Relation(name) if !views.contains(name) => {
                let Some(table) = tables.get_mut(name) else { continue };
                *table = Some(owner);
                if tables_run_code {
                    code.entry(owner).or_default().push(statement);
                }
            }
            Owned::Relation(_) | Owned::Routine => code.entry(owner).or_default().push(statement),
            Owned::Other => {}
        }
    }
    let mut refused = 0;
    for (owner, owned) in code.into_iter().filter(|(owner, _)| !SUPERUSERS.contains(&owner.as_str())) {
        let any_table = "SELECT 1 FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE c.relkind IN ('r', 'm') \
            AND n.nspname NOT IN ('pg_catalog', 'information_schema', 'tidemark') LIMIT 1";
        let administrator = format!(
            "SELECT 1 FROM pg_roles WHERE rolname = {} AND (rolsuper OR pg_has_role(oid, 'tidemark_admin', 'USAGE'))",
            literal(owner)
        );
        let owns_all = tables.values().all(|it| *it == Some(owner)) && !finds(site, any_table).await?;
        if !owns_all && !finds(site, &administrator).await? {
            owned.iter().for_each(|Statement { line, text, .. }| say!("line {line}: {text:.100}"));
            refused += owned.len();
        }
    }
    ensure!(
        refused == 0,
        "{refused} of the views, functions and tables would get an administrator's rights, and their owners do not own all the tables; \
         nothing has been changed.\nRead those. Take out the ones that you do not trust, and the OWNER TO of the others, as \
         `pg_dump --no-owner` does."
    );
    Ok(())
}

/// The dump's own triggers are made after its rows. One that is here already would fire for each.
async fn require_no_triggers(site: &mut Connection, statements: &[Statement]) -> anyhow::Result<()> {
    let mut refused = 0;
    for (table, _) in statements.iter().filter_map(rows_in).filter(|(_, count)| *count > 0) {
        let on_insert = format!(
            "SELECT 1 FROM pg_trigger WHERE tgrelid = to_regclass({}) AND tgenabled <> 'D' AND tgtype & 4 <> 0",
            literal(table)
        );
        if finds(site, &on_insert).await? {
            say!("ALTER TABLE {table} DISABLE TRIGGER USER;");
            refused += 1;
        }
    }
    ensure!(
        refused == 0,
        "{refused} of the tables have triggers that the rows would fire; nothing has been changed.\n\
         Run the statements above, import the file, and then enable the triggers again."
    );
    Ok(())
}

async fn finds(site: &mut Connection, query: &str) -> anyhow::Result<bool> {
    Ok(site.query(query).await?.value().is_some())
}
