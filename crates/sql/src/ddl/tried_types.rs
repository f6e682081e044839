//! Ends each [`Validation`] whose texts a change to a type could give another meaning.
//!
//! So a trial lives under one meaning only. Another session's statement then asks for a new one. The same transaction's statement
//! would ask for ever, since the owners know only the committed type, and so [is refused](Validation::require_not_outdated).

use crate::catalog::{Catalog, Dependency, Index, IndexForm, StoredType, Table, type_key, uses_type};
use crate::compile::{compile_rule, examine_form};
use crate::error::{Error, Result};
use crate::syntax::type_tree::TypeChange;
use crate::syntax::{Word, words};
use crate::validation::Validation;

/// Comes before the `change`. None is a drop.
pub fn end_trials(stored: &StoredType, change: Option<&TypeChange>, catalog: &mut Catalog) -> Result {
    if matches!(change, Some(TypeChange::Owner(_) | TypeChange::Comment(_) | TypeChange::SetDefault(_))) {
        return Ok(());
    }
    for table in catalog.tables()? {
        for trial in table.indexes.iter().filter(|index| index.is_validating()) {
            if is_affected(&table, trial, stored, change, catalog)? {
                Validation::end_named(&trial.name, catalog)?;
            }
        }
    }
    Ok(())
}

fn is_affected(
    table: &Table,
    trial: &Index,
    stored: &StoredType,
    change: Option<&TypeChange>,
    catalog: &mut Catalog,
) -> Result<bool> {
    let compiled = match (&trial.rule, &trial.form) {
        (Some(rule), _) if is_not_null(&rule.predicate) && !matches!(change, Some(TypeChange::Fields(_))) => {
            return Ok(false);
        }
        (Some(rule), _) => Error::apart(compile_rule(table, rule, catalog.access))?
            .map(|it| (Vec::from_iter(it.columns), it.dependencies, false)),
        (None, Some(form)) => Error::apart(examine_form(table, form, Some(IndexForm::SEARCH_PATH), catalog.access))?
            .map(|it| (it.reads, it.dependencies, !it.functions.is_empty())),
        (None, None) => return Ok(false),
    };
    let Ok((columns, dependencies, calls)) = compiled else { return Ok(true) };
    let key = type_key(&stored.name);
    let names_it = dependencies.iter().any(|it| matches!(it, Dependency::Entry { key: read, .. } if *read == key));
    let mut read = columns.iter().filter_map(|&at| table.columns.get(at));
    let reads_it = read.any(|column| uses_type((column.of, column.modifier), stored.oid()));
    Ok(match change {
        _ if calls => names_it || reads_it || super::indexed_types::calls_reach(table, trial, stored, catalog)?,
        Some(TypeChange::AddLabel { .. }) => {
            (names_it || reads_it) && trial.rule.as_ref().is_some_and(|rule| lists_labels(&rule.predicate))
        }
        None | Some(TypeChange::RenameLabel { .. } | TypeChange::Fields(_) | TypeChange::Rename(_)) => {
            names_it || reads_it
        }
        // A domain's constraints apply only where a value is cast to it.
        Some(_) => names_it,
    })
}

/// Whether it is just `column IS NOT NULL`.
pub fn is_not_null(predicate: &str) -> bool {
    words(predicate).is_ok_and(|words| match &words[..] {
        [(_, Word::Name(_)), (_, is), (_, not), (_, null)] => is.is("is") && not.is("not") && null.is("null"),
        _ => false,
    })
}

fn lists_labels(predicate: &str) -> bool {
    let is_one = |word: &Word| ["enum_first", "enum_last", "enum_range"].iter().any(|it| word.is(it));
    words(predicate).map_or(true, |words| words.iter().any(|(_, word)| is_one(word)))
}
