//! `ALTER ... RENAME` and `ALTER ... SET SCHEMA`. Rows are stored by ids and places, so only the catalog changes.
//!
//! Checks, defaults and views are stored as text, which is edited to follow a new name. A view must then give what it gave, or
//! else the rename is refused.

use std::ops::Range;
use std::sync::Arc;

use super::table::check_column_name;
use super::{already_exists, alter, column, dependents};
use crate::catalog::{Catalog, Check, Commented, Table, TableColumn, View};
use crate::catalog::{literal, name_beside, own_name, parse_name, quoted, split_name, written_name};
use crate::compile::{check_table, compile_view, sequences_in_default};
use crate::error::{Error, Result, fail, sqlstate};
use crate::run::require_no_deferred_checks;
use crate::syntax::{Word, words};

/// Stands in for a name, to see whether it is a column's there.
const PROBE: &str = "tidemark.probe";
const USED_BY_VIEW: &str = "a rename that a view cannot follow";

/// Gives a table, an index, a view or a sequence another of the catalog's names.
pub fn relation(old: &str, new: &str, catalog: &mut Catalog) -> Result {
    if catalog.is_taken(new)? {
        return Err(already_exists(own_name(new)).into());
    }
    if catalog.table(old)?.is_some() {
        table(old, new, catalog)?;
    } else if let Some(view) = catalog.view(old)? {
        catalog.remove_view(old)?;
        catalog.put_view(View { name: new.to_owned(), ..view })?;
    } else if let Some(table) = catalog.indexed_table(old)? {
        index(Arc::unwrap_or_clone(table), old, new, catalog)?;
    } else {
        sequence(old, new, catalog)?;
    }
    for mut view in catalog.views()?.into_iter().filter(|view| view.uses.iter().any(|name| name == old)) {
        let words = words(&view.source)?;
        // If the new name is there already, it might now mean something else.
        if words.iter().all(|(_, word)| *word != Word::Name(own_name(new).to_owned())) {
            for (range, _) in words.into_iter().rev().filter(|(_, word)| *word == Word::Name(own_name(old).to_owned()))
            {
                view.source.replace_range(range, &quoted(own_name(new)));
            }
        }
        let names = view.uses.iter_mut().chain(view.widths.iter_mut().map(|(name, _)| name));
        names.filter(|name| *name == old).for_each(|name| new.clone_into(name));
        view.uses.sort();
        catalog.put_view(view)?;
    }
    dependents::require_views_intact(new, USED_BY_VIEW, catalog)
}

pub fn column(mut table: Table, old: &str, new: &str, catalog: &mut Catalog) -> Result {
    let (at, name) = (column::find(&table, old)?, table.name.clone());
    check_column_name(new)?;
    if table.column(new).is_some() {
        let message = format!("column \"{new}\" of relation \"{name}\" already exists");
        return Err(fail(sqlstate::DUPLICATE_COLUMN, message).into());
    }
    let mut probed = table.clone();
    probed.columns.push(TableColumn { name: PROBE.to_owned(), default: None, ..table.columns[at].clone() });
    for check in &mut table.checks {
        let source = check.source.clone();
        for (range, _) in words(&source)?.into_iter().rev().filter(|(_, word)| *word == Word::Name(old.to_owned())) {
            // The same word may be a function's name or a type's, or a keyword as in `EXTRACT(year FROM day)`.
            let source = [&source[..range.start], &quoted(PROBE), &source[range.end..]].concat();
            probed.checks = vec![Check { name: String::new(), source }];
            let read = Error::apart(check_table(&Arc::new(probed.clone()), catalog.access))?;
            if read.is_ok_and(|columns| columns[0].contains(&(probed.columns.len() - 1))) {
                check.source.replace_range(range, &quoted(new));
            }
        }
    }
    probed.checks.clear();
    for view in catalog.views()?.into_iter().filter(|view| view.uses.contains(&name)) {
        let source = column_in_view(&view, &table, &probed, (old, new), catalog)?;
        catalog.put_view(View { source, ..view })?;
    }
    new.clone_into(&mut table.columns[at].name);
    check_table(&Arc::new(table.clone()), catalog.access)?;
    catalog.put_table(table)?;
    dependents::require_views_intact(&name, USED_BY_VIEW, catalog)
}

pub fn constraint(mut table: Table, old: &str, new: &str, catalog: &mut Catalog) -> Result {
    require_no_deferred_checks(&table.name, catalog.access)?;
    if table.constraint_names().all(|name| name != old) {
        return Err(alter::missing_constraint(&table, old).into());
    }
    if table.constraint_names().any(|name| name == new) {
        let message = format!("constraint \"{new}\" for relation \"{}\" already exists", table.name);
        return Err(fail(sqlstate::DUPLICATE_OBJECT, message).into());
    }
    if table.indexes.iter().any(|index| index.is_constraint() && own_name(&index.name) == old) {
        return relation(&name_beside(&table.name, old), &name_beside(&table.name, new), catalog);
    }
    let names = table.checks.iter_mut().map(|check| &mut check.name);
    let names = names.chain(table.foreign_keys.iter_mut().map(|key| &mut key.name)).chain([&mut table.key_name]);
    names.filter(|name| *name == old).for_each(|name| new.clone_into(name));
    table.checks.sort();
    rename_commented(&mut table, old, new);
    Ok(catalog.put_table(table)?)
}

/// The query of `view`, with a column of `table` renamed. A word names that column if the query compiles with the last column
/// of `probed` in its place, and otherwise does not.
fn column_in_view(
    view: &View,
    table: &Table,
    probed: &Table,
    (old, new): (&str, &str),
    catalog: &mut Catalog,
) -> Result<String> {
    let words = words(&view.source)?;
    let ranges: Vec<_> =
        words.into_iter().filter(|(_, word)| *word == Word::Name(old.to_owned())).map(|(range, _)| range).collect();
    let with = |chosen: &[&Range<usize>], name: &str| {
        let mut source = view.source.clone();
        chosen.iter().rev().for_each(|&range| source.replace_range(range.clone(), &quoted(name)));
        source
    };
    let mut chosen = Vec::new();
    for range in &ranges {
        let mut compiles = |source: String, table: &Table| {
            catalog.put_table(table.clone())?;
            let view = View { source, widths: vec![], ..view.clone() };
            Ok::<_, Error>(Error::apart(compile_view(&view, catalog.access))?.is_ok())
        };
        // In ORDER BY, the word may at first name an output whose own word has not been replaced yet.
        let together = with(&[&chosen[..], &[range]].concat(), PROBE);
        if !compiles(with(&[range], PROBE), table)? && compiles(together, probed)? {
            chosen.push(range);
        }
    }
    Ok(with(&chosen, new))
}

fn table(old: &str, new: &str, catalog: &mut Catalog) -> Result {
    require_no_deferred_checks(old, catalog.access)?;
    let mut table = catalog.table_to_change(old)?;
    super::ownership::require_placed_as(&table, new, catalog)?;
    new.clone_into(&mut table.name);
    for check in &mut table.checks {
        let words = words(&check.source)?;
        for pair in words.windows(2).rev().filter(|pair| pair[1].1 == Word::Dot) {
            if pair[0].1 == Word::Name(own_name(old).to_owned()) {
                check.source.replace_range(pair[0].0.clone(), &quoted(own_name(new)));
            }
        }
    }
    check_table(&Arc::new(table.clone()), catalog.access)?;
    catalog.remove_table(old)?;
    let indexes: Vec<_> = table.indexes.iter().filter(|index| index.is_in_force()).cloned().collect();
    table.indexes.iter().try_for_each(|index| catalog.put_index(index, &table))?;
    let parents = table.foreign_keys.iter().map(|key| &key.parent);
    let related: Vec<_> = parents.chain(&table.referenced_by).filter(|name| *name != old).cloned().collect();
    catalog.put_table(table)?;
    for name in related.iter().map(String::as_str).chain([new]) {
        catalog.change_table(name, |other| {
            let names = other.foreign_keys.iter_mut().map(|key| &mut key.parent).chain(&mut other.referenced_by);
            names.filter(|name| *name == old).for_each(|name| new.clone_into(name));
        })?;
    }
    for function in catalog.all_functions()?.iter().filter(|it| it.returned_table.as_deref() == Some(old)) {
        let mut functions = catalog.functions(&function.name)?;
        let returned = functions.iter_mut().filter_map(|function| function.returned_table.as_mut());
        returned.filter(|name| *name == old).for_each(|name| new.clone_into(name));
        catalog.put_functions(&function.name, functions)?;
    }
    let mut companions: Vec<_> = indexes.into_iter().map(|index| index.name).collect();
    for mut owned in catalog.sequences_of(old)? {
        owned.owned_by = owned.owned_by.map(|(_, column)| (new.to_owned(), column));
        companions.push(owned.name.clone());
        catalog.put_sequence(owned)?;
    }
    // Its indexes and sequences follow it to another schema.
    companions.retain(|name| split_name(name).0 != split_name(new).0);
    companions.iter().try_for_each(|name| relation(name, &name_beside(new, own_name(name)), catalog))
}

fn index(mut table: Table, old: &str, new: &str, catalog: &mut Catalog) -> Result {
    let at = table.indexes.iter().position(|index| index.name == old).expect("the table was found by this index");
    catalog.free_name(&table.indexes[at])?;
    new.clone_into(&mut table.indexes[at].name);
    catalog.put_index(&table.indexes[at], &table)?;
    if table.key_name == own_name(old) {
        own_name(new).clone_into(&mut table.key_name);
    }
    rename_commented(&mut table, own_name(old), own_name(new));
    Ok(catalog.put_table(table)?)
}

fn sequence(old: &str, new: &str, catalog: &mut Catalog) -> Result {
    for table in catalog.tables()? {
        for (at, column) in table.columns.iter().enumerate() {
            let Some(mut source) = column.default.clone() else { continue };
            if !sequences_in_default(&table, column, catalog.access)?.iter().any(|name| name == old) {
                continue;
            }
            for (range, word) in words(&source)?.into_iter().rev() {
                if matches!(word, Word::String(text) if parse_name(&text).is_ok_and(|name| name.name == own_name(old)))
                {
                    let name =
                        if table.search_path.is_some() { written_name(new) } else { crate::catalog::shown_name(new) };
                    source.replace_range(range, &literal(&name));
                }
            }
            catalog.change_table(&table.name, |table| table.columns[at].default = Some(source))?;
        }
    }
    let mut sequence = catalog.sequence(old)?.expect("a relation that is nothing else is a sequence");
    catalog.remove_sequence(old)?;
    new.clone_into(&mut sequence.name);
    Ok(catalog.put_sequence(sequence)?)
}

fn rename_commented(table: &mut Table, old: &str, new: &str) {
    for (subject, _) in &mut table.comments {
        if let Commented::Constraint(name) | Commented::Index(name) = subject
            && name == old
        {
            new.clone_into(name);
        }
    }
}
