//! `ALTER ... RENAME` and `ALTER ... SET SCHEMA`. Rows are stored by ids and places, so only the catalog changes.
//!
//! The [`super::texts`] of checks, defaults and views are edited to follow a new name. If one cannot, the rename is refused.

use std::ops::Range;
use std::sync::Arc;

use super::table::check_column_name;
use super::texts::{Edit, Watch};
use super::{already_exists, alter, column};
use crate::catalog::{Catalog, Commented, Table, View};
use crate::catalog::{literal, name_beside, own_name, parse_name, quoted, shown_name, split_name};
use crate::error::{Result, SqlError, fail, sqlstate};
use crate::run::{move_deferred_checks, require_no_mode, require_unneeded_by_checks};
use crate::syntax::Word;

/// Gives a table, an index, a view or a sequence another of the catalog's names.
pub fn relation(old: &str, new: &str, catalog: &mut Catalog) -> Result {
    if catalog.is_taken(new)? {
        return Err(already_exists(own_name(new)).into());
    }
    catalog.require_no_system_name(own_name(new))?;
    if let Some(table) = catalog.indexed_table(old)?.filter(|table| table.name != old) {
        return index(Arc::unwrap_or_clone(table), old, new, catalog);
    }
    if catalog.sequence(old)?.is_none() {
        catalog.require_no_type(new)?;
    }
    let (mut watch, mut companions) = (Watch::of_names(&[old, new], catalog)?, vec![]);
    if let Some(renamed) = catalog.table(old)? {
        super::indexed_types::require_row_unaffected(&renamed, false, catalog)?;
        super::indexed_types::require_name_undeclared(&renamed, &[], catalog)?;
        companions = table(old, new, catalog)?;
    }
    if let Some(view) = catalog.view(old)? {
        catalog.remove_view(old)?;
        catalog.put_view(View { name: new.to_owned(), ..view })?;
    } else if let Some(mut sequence) = catalog.sequence(old)? {
        catalog.remove_sequence(old)?;
        new.clone_into(&mut sequence.name);
        catalog.put_sequence(sequence)?;
    }
    for mut view in catalog.views()?.into_iter().filter(|view| view.uses.iter().any(|name| name == old)) {
        let names = view.uses.iter_mut().chain(view.widths.iter_mut().map(|(name, _)| name));
        names.filter(|name| *name == old).for_each(|name| new.clone_into(name));
        view.uses.sort();
        catalog.put_view(view)?;
    }
    watch.rename(old, new);
    watch.follow(|words| relation_edits(words, old, new), catalog)?;
    companions.iter().try_for_each(|name| relation(name, &name_beside(new, own_name(name)), catalog))
}

pub fn column(mut table: Table, old: &str, new: &str, catalog: &mut Catalog) -> Result {
    let (at, name) = (column::find(&table, old)?, table.name.clone());
    check_column_name(new, catalog)?;
    if table.column(new).is_some() {
        let message = format!("column \"{new}\" of relation \"{name}\" already exists");
        return Err(fail(sqlstate::DUPLICATE_COLUMN, message).into());
    }
    super::indexed_types::require_row_unaffected(&table, false, catalog)?;
    super::indexed_types::require_declarations_unaffected(&table, Some(old), catalog)?;
    let watch = Watch::of_columns(&table, catalog)?;
    new.clone_into(&mut table.columns[at].name);
    catalog.end_feed_cursors(&mut table)?;
    catalog.put_table(table)?;
    let edit = |(range, word): &(Range<usize>, Word)| word.is(old).then(|| (range.clone(), quoted(new)));
    watch.follow(|words| words.iter().filter_map(edit).collect(), catalog)
}

pub fn constraint(mut table: Table, old: &str, new: &str, catalog: &mut Catalog) -> Result {
    require_unneeded_by_checks(&table.name, catalog.access)?;
    if table.constraint_names().all(|name| name != old) {
        return Err(alter::missing_constraint(&table, old).into());
    }
    if table.constraint_names().any(|name| name == new) {
        return Err(duplicate_constraint(&table, new).into());
    }
    for name in [old, new] {
        require_no_mode(&name_beside(&table.name, name), catalog.access)?;
    }
    if table.stored_key_name().is_some() && table.key_name == old {
        if catalog.is_taken(&name_beside(&table.name, new))? {
            return Err(already_exists(new).into());
        }
        catalog.free_key_name(&table)?;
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

/// For each place among `words` that may name the relation `old`, what would name it as `new`.
pub fn relation_edits(words: &[(Range<usize>, Word)], old: &str, new: &str) -> Vec<Edit> {
    let ((schema, name), mut edits) = (split_name(old), Vec::<Edit>::new());
    let is_dot = |at: usize| words.get(at).is_some_and(|(_, word)| *word == Word::Dot);
    for (at, (range, word)) in words.iter().enumerate() {
        let edit = match word {
            Word::String(text) if parse_name(text).is_ok_and(|it| it.name == name) => {
                (range.clone(), literal(&shown_name(new)))
            }
            _ if !word.is(name) => continue,
            _ if at >= 2 && is_dot(at - 1) && words[at - 2].1.is(schema) => {
                (words[at - 2].0.start..range.end, shown_name(new))
            }
            _ if is_dot(at + 1) => (range.clone(), quoted(own_name(new))),
            _ => (range.clone(), shown_name(new)),
        };
        // A table may be called as its schema is.
        edits.retain(|(earlier, _)| earlier.end <= edit.0.start);
        edits.push(edit);
    }
    edits
}

/// Returns the indexes and sequences that must follow it to another schema.
fn table(old: &str, new: &str, catalog: &mut Catalog) -> Result<Vec<String>> {
    require_unneeded_by_checks(old, catalog.access)?;
    move_deferred_checks(old, new, catalog.access)?;
    let mut table = catalog.table_to_change(old)?;
    super::ownership::require_placed_as(&table, new, catalog)?;
    catalog.free_key_name(&table)?;
    catalog.note_name_left(&table)?;
    new.clone_into(&mut table.name);
    if catalog.note_name_taken(&mut table)? && table.history_start.is_some() {
        table.took_place_at = Some(catalog.new_table_id(new)?.serial);
    }
    if let Some(key) = table.stored_key_name().filter(|_| split_name(old).0 != split_name(new).0)
        && catalog.is_taken(&key)?
    {
        return Err(already_exists(&table.key_name).into());
    }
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
    companions.retain(|name| split_name(name).0 != split_name(new).0);
    Ok(companions)
}

fn index(mut table: Table, old: &str, new: &str, catalog: &mut Catalog) -> Result {
    let (old_name, new_name) = (own_name(old), own_name(new));
    if old_name != new_name && table.is_name_of_key(old_name) && table.constraint_names().any(|name| name == new_name) {
        return Err(duplicate_constraint(&table, new_name).into());
    }
    match table.indexes.iter().position(|index| index.name == old) {
        Some(at) => {
            catalog.free_name(&table.indexes[at])?;
            new.clone_into(&mut table.indexes[at].name);
            catalog.put_index(&table.indexes[at], &table)?;
        }
        None => catalog.free_key_name(&table)?,
    }
    if table.key_name == own_name(old) {
        own_name(new).clone_into(&mut table.key_name);
    }
    rename_commented(&mut table, own_name(old), own_name(new));
    Ok(catalog.put_table(table)?)
}

pub fn duplicate_constraint(table: &Table, name: &str) -> SqlError {
    fail(sqlstate::DUPLICATE_OBJECT, format!("constraint \"{name}\" for relation \"{}\" already exists", table.name))
}

/// After the rename. A check and an index may have had the same name, and then only one of them has lost it.
fn rename_commented(table: &mut Table, old: &str, new: &str) {
    for at in 0..table.comments.len() {
        if !table.has_part(&table.comments[at].0)
            && let Commented::Constraint(name) | Commented::Index(name) = &mut table.comments[at].0
            && name == old
        {
            new.clone_into(name);
        }
    }
}
