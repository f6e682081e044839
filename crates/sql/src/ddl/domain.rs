//! The defaults and the constraints of domains. A new constraint is proved for each column of the domain, as one of its table's is.

use crate::catalog::search_path;
use tidemark_value::Modifier;

use super::proof::{self, Rule};
use super::user_type::{is_not, part_type};
use super::{Statement, excuse, made_up_name, texts};
use crate::catalog::{Catalog, Check, Domain, StoredType, Table, TypeKind, own_name, quoted, uses_type};
use crate::compile::{Setting, check_domain};
use crate::error::{Result, SqlError, fail, sqlstate, unsupported};
use crate::syntax::schema_tree::Renaming;
use crate::syntax::tree::TypeName;
use crate::syntax::type_tree::TypeChange;
use crate::syntax::{Word, words};

/// One with no constraints of its own yet. As in PostgreSQL, it starts with the default of the domain that it is over.
pub fn over(base: &TypeName, catalog: &mut Catalog) -> Result<Domain> {
    let (of, modifier) = part_type("value", base, catalog)?;
    if of.is_row() {
        return Err(unsupported("a domain over a composite type", "Put a CHECK on the column.").into());
    }
    let default = match modifier.domain(of) {
        Some((parent, false)) => catalog.domain(parent)?.default,
        _ => None,
    };
    Ok(Domain { of, modifier, not_null: false, default, checks: vec![] })
}

pub fn change(mut stored: StoredType, change: &TypeChange, statement: &mut Statement, catalog: &mut Catalog) -> Result {
    let Some(mut domain) = stored.domain().cloned() else { return Err(is_not("a domain", &stored).into()) };
    let (own, path) = (own_name(&stored.name), search_path(catalog.access).filter(|_| !catalog.is_restoring));
    let about = |code, name: &str, problem| fail(code, format!("constraint \"{name}\" of domain \"{own}\" {problem}"));
    let place_of = |domain: &Domain, name: &str| {
        let found = domain.checks.iter().position(|check| check.name == name);
        found.ok_or_else(|| about(sqlstate::UNDEFINED_OBJECT, name, "does not exist"))
    };
    let require_new = |domain: &Domain, name: &str| {
        place_of(domain, name).map_or(Ok(()), |_| Err(about(sqlstate::DUPLICATE_OBJECT, name, "already exists")))
    };
    let mut to_prove = None;
    match change {
        TypeChange::SetDefault(source) => {
            let pin = |source: &String| {
                texts::pin_from(source, &Setting::NewValue(domain.of), path.as_deref(), None, catalog)
            };
            domain.default = source.as_ref().filter(|it| !super::table::is_null(it)).map(pin).transpose()?;
        }
        TypeChange::SetNotNull(not_null) => {
            to_prove =
                (*not_null && !domain.not_null).then(|| ("VALUE IS NOT NULL".to_owned(), sqlstate::NOT_NULL_VIOLATION));
            domain.not_null = *not_null;
        }
        TypeChange::AddCheck(check) => {
            let mut names = (0..).map(|number| made_up_name(own, "", "check", number));
            let made_up = names.find(|name| place_of(&domain, name).is_err()).unwrap_or_default();
            let name = if check.name.is_empty() { made_up } else { check.name.clone() };
            require_new(&domain, &name)?;
            let source = texts::pin_from(&check.source, &Setting::Domain(domain.of), path.as_deref(), None, catalog)?;
            to_prove = (!check.is_not_valid).then(|| (source.clone(), sqlstate::CHECK_VIOLATION));
            domain.checks.push(Check { name, source, is_not_valid: check.is_not_valid });
        }
        TypeChange::ValidateCheck(name) => {
            let at = place_of(&domain, name)?;
            to_prove = Some((domain.checks[at].source.clone(), sqlstate::CHECK_VIOLATION));
            domain.checks[at].is_not_valid = false;
        }
        TypeChange::DropCheck { name, if_exists } => match place_of(&domain, name) {
            Ok(at) => drop(domain.checks.remove(at)),
            Err(error) => excuse(*if_exists, error, statement.notices)?,
        },
        TypeChange::Rename(Renaming::Constraint { old, new }) => {
            let at = place_of(&domain, old)?;
            require_new(&domain, new)?;
            domain.checks[at].name.clone_from(new);
        }
        _ => unreachable!("the other changes are to any type, or to another kind"),
    }
    domain.checks.sort();
    stored.kind = TypeKind::Domain(domain);
    catalog.put_type(stored.clone())?;
    let literals = check_domain(stored.user_type()?, catalog.access)?;
    if catalog.is_restoring {
        // The rows of a backup have passed once.
        return Ok(());
    }
    texts::require_lasting(literals, catalog)?;
    to_prove.map_or(Ok(()), |(condition, code)| prove(&stored, &condition, code, statement, catalog))
}

fn prove(
    stored: &StoredType,
    condition: &str,
    code: tidemark_value::SqlState,
    statement: &mut Statement,
    catalog: &mut Catalog,
) -> Result {
    for table in catalog.tables()? {
        for (_, column) in table.visible_columns().filter(|(_, it)| uses_type((it.of, it.modifier), stored.oid())) {
            let mut part = (column.of, column.modifier);
            while let Some((domain, false)) = part.1.domain(part.0)
                && domain.oid != stored.oid()
            {
                part = Modifier::Domain(domain).domain_base().unwrap_or((part.0, Modifier::None));
            }
            if !matches!(part.1.domain(part.0), Some((_, false))) {
                let what =
                    format!("a new constraint on a domain that is inside column {} of {}", column.name, table.name);
                return Err(unsupported(what, "Add a CHECK as NOT VALID.").into());
            }
            let violation = |_: &[_]| -> SqlError {
                let problem = if code == sqlstate::CHECK_VIOLATION {
                    "values that violate the new constraint"
                } else {
                    "null values"
                };
                let message =
                    format!("column \"{}\" of table \"{}\" contains {problem}", column.name, own_name(&table.name));
                fail(code, message).with_table(crate::catalog::split_name(&table.name)).with_column(&column.name)
            };
            let predicate = about_column(condition, &column.name)?;
            let rule =
                Rule { predicate, reference: None, holds_for_older_rows: false, shown: &[], violation: &violation };
            proof::prove(&mut catalog.table_to_change(&table.name)?, &rule, statement, catalog)?;
        }
    }
    Ok(())
}

/// What has been proved of the rows of `table` for its columns' domains. One inside another type has had its constraints all along.
pub fn proved_conditions(table: &Table, catalog: &mut Catalog) -> Result<Vec<String>> {
    let mut conditions = Vec::new();
    for (_, column) in table.visible_columns() {
        let mut part = (column.of, column.modifier);
        while let Some((domain, false)) = part.1.domain(part.0) {
            let stored = catalog.domain(domain)?;
            let checks = stored.checks.iter().filter(|it| !it.is_not_valid).map(|it| it.source.as_str());
            for condition in stored.not_null.then_some("VALUE IS NOT NULL").into_iter().chain(checks) {
                let condition = about_column(condition, &column.name)?;
                // An outer join gives a materialized view NULLs that no domain has tested.
                let is_view = table.is_populated.is_some();
                conditions.push(if is_view {
                    format!("{} IS NULL OR ({condition})", quoted(&column.name))
                } else {
                    condition
                });
            }
            part = (stored.of, stored.modifier);
        }
    }
    Ok(conditions)
}

/// `condition` with a column in place of `VALUE`.
fn about_column(condition: &str, column: &str) -> Result<String> {
    let (mut text, words) = (condition.to_owned(), words(condition)?);
    for (at, (range, word)) in words.iter().enumerate().rev() {
        if word.is("value") && (at == 0 || words[at - 1].1 != Word::Dot) {
            text.replace_range(range.clone(), &quoted(column));
        }
    }
    Ok(text)
}
