//! Proves that a table's rows satisfy a new constraint.
//!
//! A statement sees only the rows of its own site. That is enough if the table is new, or if no other site may write it, as
//! at the home of a table without an owner column. It then also sees what its own transaction has written, which a
//! migration relies on when it fills a column and makes it NOT NULL. Otherwise each owner tries its own rows, in a
//! [`Validation`]. So does this site, if its rows are many: see [`stepwise`].

use tidemark_base::{Fragment, OwnerId, Stop};
use tidemark_value::Zone;
use tidemark_value::{SqlError, Value};

use super::{Statement, stepwise, texts};
use crate::catalog::{Catalog, RowRule, Table, literal, quoted, search_path, written_name};
use crate::compile::{Setting, compile_rule};
use crate::error::{Result, fail, sqlstate, unsupported};
use crate::plan::Reference;
use crate::validation::{Finding, Validation};

/// What must hold for every row.
pub struct Rule<'rule> {
    /// In SQL. It may be NULL, as a CHECK may.
    pub predicate: String,
    /// The foreign key that it stands for. Any other looks at nothing but the row.
    pub reference: Option<&'rule Reference>,
    /// Whether it is known to hold for every row that this transaction has not written.
    pub holds_for_older_rows: bool,
    /// The error for a row that breaks it, given the values of the columns that are `shown`.
    pub shown: &'rule [usize],
    pub violation: &'rule dyn Fn(&[Value]) -> SqlError,
}

impl Rule<'_> {
    /// For the answer to a [`query_for_breach`].
    pub fn require_none(&self, rows: &[Vec<Value>]) -> Result {
        rows.first().map_or(Ok(()), |row| Err((self.violation)(&row[..self.shown.len()]).into()))
    }
}

/// A validation that has passed is taken out of `table`, and out of its entry in the catalog.
pub fn prove(table: &mut Table, rule: &Rule, statement: &mut Statement, catalog: &mut Catalog) -> Result {
    let (changed, is_here) = (changed_owners(table, catalog), hold_if_here(table, catalog)?);
    if table.is_new() || table.id.is_temporary() {
        return scan(table, rule, statement, catalog);
    }
    if rule.holds_for_older_rows {
        return match changed.is_empty() || stepwise::sample_if_large(table, catalog)?.is_some() {
            true => stepwise::try_own_rows(table, rule, statement, catalog),
            false => scan(table, rule, statement, catalog),
        };
    }
    if is_here {
        let is_settled = stepwise::prove(table, rule, (&changed, None), statement, catalog)?;
        return if is_settled { Ok(()) } else { scan(table, rule, statement, catalog) };
    }
    let Some(on_trial) = for_older_rows(table, rule, statement, catalog)? else {
        if stepwise::sample_if_large(table, catalog)?.is_none() {
            scan(table, rule, statement, catalog)?;
        }
        let hint = match &table.home {
            Some(home) => format!("Run it at {home}, the table's home."),
            None => "Add NOT VALID to check only new writes, or commit the new column first.".to_owned(),
        };
        return Err(unsupported("this constraint on rows that other sites write", &hint).into());
    };
    if !changed.is_empty() {
        if stepwise::prove(table, rule, (&changed, Some(&on_trial)), statement, catalog)? {
            return Ok(());
        }
        scan(table, rule, statement, catalog)?;
    }
    // An owner's verdict knows nothing of this transaction's writes, so the scan stands in for it. That goes for a group too:
    // another member's write is either before the scan, or finds the constraint.
    let validation = Validation {
        changed,
        rule: Some((on_trial, (rule.violation)(&[]))),
        ..Validation::new(table, statement.context, catalog.access.site())
    };
    let held = validation.changed.clone();
    conclude_or_await(table, validation, &held, statement, catalog)
}

/// Has each of `owners` promise that no row of `table` gives up its values in `columns` until that owner knows the outcome of
/// this change. Otherwise a site that had not heard of a new foreign key could delete a row that another site's row refers to.
pub fn keep_keys(
    table: &mut Table,
    columns: &[usize],
    owners: &[OwnerId],
    statement: &mut Statement,
    catalog: &mut Catalog,
) -> Result {
    if owners.is_empty() || hold_if_here(table, catalog)? {
        return Ok(());
    }
    let rule = RowRule { kept_columns: columns.to_vec(), ..RowRule::new(table, "true") };
    let never_fails = fail(sqlstate::INTERNAL_ERROR, "an owner has not promised to keep its keys");
    let validation = Validation {
        changed: table.owners(catalog.access.placement()).into_iter().filter(|owner| !owners.contains(owner)).collect(),
        rule: Some((rule, never_fails)),
        ..Validation::new(table, statement.context, catalog.access.site())
    };
    conclude_or_await(table, validation, &[], statement, catalog)
}

/// If the validation has passed, the rows of the `held` owners are held until the change is in force.
pub fn conclude_or_await(
    table: &mut Table,
    validation: Validation,
    held: &[OwnerId],
    statement: &mut Statement,
    catalog: &mut Catalog,
) -> Result {
    match validation.finding_in(table, catalog.access)? {
        Finding::Failed(error) => Err(error.into()),
        Finding::Passed => {
            held.iter().try_for_each(|&owner| catalog.access.hold_fragment(Fragment { table: table.id, owner }))?;
            validation.conclude(table, catalog)?;
            Ok(catalog.change_table(&table.name, |stored| stored.indexes.clone_from(&table.indexes))?)
        }
        // It will not commit.
        Finding::Absent | Finding::Awaiting => {
            validation.require_not_outdated(catalog.access)?;
            statement.unvalidated.push(validation);
            Ok(())
        }
    }
}

/// Fails if a row that this site writes breaks the rule.
fn scan(table: &Table, rule: &Rule, statement: &mut Statement, catalog: &mut Catalog) -> Result {
    let query = query_for_breach(table, rule, &written_here_condition(table, catalog), catalog)?;
    rule.require_none(&statement.query(&query, catalog)?)
}

/// The query for a row that meets the `condition` and breaks the rule.
pub fn query_for_breach(table: &Table, rule: &Rule, condition: &str, catalog: &mut Catalog) -> Result<String> {
    let shown: Vec<_> = table.column_names(rule.shown).into_iter().map(quoted).chain(["1".to_owned()]).collect();
    let (name, predicate) = (written_name(&table.name), predicate_for_session(table, rule, catalog)?);
    Ok(format!("SELECT {} FROM {name} WHERE {condition} AND NOT ({predicate}) LIMIT 1", shown.join(", ")))
}

/// The functions that it calls go by the session's search path, but its own names by the table's.
pub fn predicate_for_session(table: &Table, rule: &Rule, catalog: &mut Catalog) -> Result<String> {
    let (row, path) = (Setting::Row(table.clone().into()), search_path(catalog.access));
    match rule.reference {
        None => texts::pin(&rule.predicate, &row, table.search_path.as_deref(), path.as_deref(), catalog),
        Some(_) => Ok(rule.predicate.clone()),
    }
}

/// The rule as other sites can try it, which know nothing of the columns that this transaction has added.
pub fn for_older_rows(
    table: &Table,
    rule: &Rule,
    statement: &Statement,
    catalog: &mut Catalog,
) -> Result<Option<RowRule>> {
    if rule.reference.is_some() {
        return Ok(None);
    }
    let mut on_trial = RowRule::new(table, &rule.predicate);
    let compiled = compile_rule(table, &on_trial, catalog.access)?;
    // The owners go by the default settings, but for this one.
    let zone = Some(Zone::in_force().name().to_owned());
    on_trial.time_zone = zone.filter(|name| compiled.assumes.time_zone && name != Zone::UTC.name());
    compiled.assumes.check(statement.context.session.settings.as_deref())?;
    let new_columns = compiled.columns.range(table.older_columns..).count();
    if new_columns > 0 {
        // It is the same for every older row, and does not hold. So there must be none.
        on_trial.predicate = "false".to_owned();
    }
    Ok((compiled.is_steady && (new_columns == 0 || new_columns == compiled.columns.len())).then_some(on_trial))
}

/// Whether this statement sees every row that the table has. If so, nobody adds to those until the change is in force.
pub fn hold_if_here(table: &Table, catalog: &mut Catalog) -> Result<bool> {
    let (placement, site) = (catalog.access.placement(), catalog.access.site());
    let owners = table.owners(placement);
    if table.is_new() || owners.iter().any(|&owner| placement.writers(owner) != [site]) {
        return Ok(table.is_new());
    }
    match owners.into_iter().try_for_each(|owner| catalog.access.hold_fragment(Fragment { table: table.id, owner })) {
        // The placement names it as their writer, so they are on their way to or from another site, and neither may write them.
        Err(Stop::NotOwned(_)) => Err(changing_hands(table).into()),
        held => Ok(held.map(|()| true)?),
    }
}

fn changing_hands(table: &Table) -> SqlError {
    fail(sqlstate::SITE_UNREACHABLE, format!("the rows of table {} are passing from one site to another", table.name))
        .with_hint("Nothing was written. Retry when the change of placement has ended, which needs every site. See `tidemark status`.")
}

/// The table's owners that this site writes.
pub fn written_here(table: &Table, catalog: &Catalog) -> Vec<OwnerId> {
    let (placement, site) = (catalog.access.placement(), catalog.access.site());
    table.owners(placement).into_iter().filter(|&owner| placement.writers(owner).contains(&site)).collect()
}

/// Those of them whose rows this transaction has written.
pub fn changed_owners(table: &Table, catalog: &Catalog) -> Vec<OwnerId> {
    let is_changed = |&owner: &OwnerId| !catalog.access.keys_written(Fragment { table: table.id, owner }).is_empty();
    written_here(table, catalog).into_iter().filter(is_changed).collect()
}

/// A condition on its rows: that they are [written here](written_here).
pub fn written_here_condition(table: &Table, catalog: &Catalog) -> String {
    let name = |owner| literal(catalog.access.placement().owner_name(owner));
    let names: Vec<_> = written_here(table, catalog).into_iter().map(name).collect();
    match &names[..] {
        [] => "false".to_owned(),
        _ => format!("{} IN ({})", quoted(&table.columns[table.key[0]].name), names.join(", ")),
    }
}
