//! Refuses a change to a type that could change what an index computes for a stored row.
//!
//! An entry is computed again in order to be deleted, so it would stay for good. [`Watch`](super::texts::Watch) follows what an
//! index's own texts spell out. This sees to the bodies of its functions, and to the one test that counts a row's fields.

use std::sync::Arc;

use tidemark_value::{Modifier, Type, Value};

use super::texts::Holder;
use crate::catalog::{
    Catalog, Dependency, Function, Index, IndexForm, StoredType, Table, own_name, table_key, type_key, uses_type,
};
use crate::compile::{Binding, Setting, compile_function, formulas_of, meaning};
use crate::error::{Error, Result};
use crate::plan::Expr;
use crate::syntax::type_tree::TypeChange;
use crate::syntax::{Word, words};

/// Only by one of these can a function tell that a label has been added, or that a domain has lost a constraint.
const LISTING_OR_CATCHING: [&str; 4] = ["enum_first", "enum_last", "enum_range", "exception"];

pub fn require_unaffected(stored: &StoredType, change: &TypeChange, catalog: &mut Catalog) -> Result {
    let changes_values = match change {
        TypeChange::RenameLabel { .. } | TypeChange::Fields(_) | TypeChange::Rename(_) => true,
        TypeChange::Owner(_) | TypeChange::Comment(_) | TypeChange::SetDefault(_) => {
            return Ok(());
        }
        _ => false,
    };
    // A row that fails the new constraint on its way into the index has an entry that can no longer be computed.
    let constrains = matches!(change, TypeChange::AddCheck(_) | TypeChange::SetNotNull(true)) && !catalog.is_restoring;
    for table in catalog.tables()? {
        for index in table.indexes.iter().filter(|index| index.is_in_force() && index.has_texts()) {
            let mut is_affected =
                matches!(change, TypeChange::Fields(_)) && needs_every_field(&table, index, stored, catalog)?;
            is_affected |= constrains && names_type(&table, index, stored, catalog)?;
            for function in functions_of(&table, index, catalog)? {
                is_affected |=
                    (changes_values || constrains || lists_or_catches(&function)) && uses(&function, stored, catalog)?;
            }
            if is_affected {
                return Err(refusal(&table, index, "a change to a type"));
            }
        }
    }
    Ok(())
}

/// A table's row is a type too. A new name shows only to a function, and a new column to anything that has the whole row.
pub fn require_row_unaffected(table: &Table, adds_column: bool, catalog: &mut Catalog) -> Result {
    let is_row = |part: &Expr| {
        let Expr::Builtin(builtin) = part else { return false };
        builtin.function.result.user().is_some_and(|it| it.oid == table.row_type_oid())
    };
    for index in table.indexes.iter().filter(|index| index.is_in_force() && index.has_texts()) {
        let calls = index.form.as_ref().is_some_and(|form| !form.functions.is_empty());
        let is_starred = adds_column && index.texts().any(|text| has_starred_row(text));
        if is_starred || (adds_column || calls) && has_part(table, index, &is_row, catalog)? {
            return Err(refusal(table, index, if adds_column { "a new column" } else { "a rename" }));
        }
    }
    Ok(())
}

/// A function can declare a variable by any table's row or column. `column` is the one that changes, or none for a new one.
pub fn require_declarations_unaffected(changed: &Table, column: Option<&str>, catalog: &mut Catalog) -> Result {
    require_undeclared(changed, &|named| column == Some(named), &[], catalog)?;
    let place = column.and_then(|name| changed.visible_column(name));
    for table in catalog.tables()? {
        for index in table.indexes.iter().filter(|index| index.is_in_force() && index.has_texts()) {
            // An index that reads the column itself is dropped or built again with it.
            let follows = table.id == changed.id && place.is_some_and(|at| index.uses(at));
            if !follows && makes_row(&table, index, changed, catalog)? {
                return Err(refusal(&table, index, "a change to a table"));
            }
        }
    }
    Ok(())
}

/// Whether the index has a value of the row type of `of`, by a cast or as an argument or a result of one of its functions.
fn makes_row(table: &Table, index: &Index, of: &Table, catalog: &mut Catalog) -> Result<bool> {
    let is_row = |it: Type| uses_type((it, Modifier::None), of.row_type_oid());
    let is_made = |part: &Expr| match part {
        Expr::Builtin(builtin) => {
            builtin.function.arguments.iter().chain([&builtin.function.result]).any(|&it| is_row(it))
        }
        Expr::Cast(cast, _) => is_row(cast.to),
        _ => false,
    };
    Ok(has_part(table, index, &is_made, catalog)?
        || functions_of(table, index, catalog)?.iter().any(|it| types_of(it).any(is_row)))
}

fn types_of(function: &Function) -> impl Iterator<Item = Type> {
    function.arguments.iter().map(|it| it.of).chain(function.results.iter().map(|it| it.1))
}

/// The same for a table that loses its name, which another may then take. The indexes of the `dropped` tables do not count.
pub fn require_name_undeclared(table: &Table, dropped: &[Arc<Table>], catalog: &mut Catalog) -> Result {
    require_undeclared(table, &|_| true, dropped, catalog)
}

fn require_undeclared(
    changed: &Table,
    is_changed: &dyn Fn(&str) -> bool,
    dropped: &[Arc<Table>],
    catalog: &mut Catalog,
) -> Result {
    let may_see = |it: &Function| it.is_immutable && names_definition(&it.body, own_name(&changed.name), is_changed);
    if !catalog.all_functions()?.iter().any(may_see) {
        return Ok(());
    }
    for table in catalog.tables()?.into_iter().filter(|table| dropped.iter().all(|it| it.id != table.id)) {
        for index in table.indexes.iter().filter(|index| index.is_in_force() && index.has_texts()) {
            for function in functions_of(&table, index, catalog)? {
                if may_see(&function) && reads_entry(&function, &table_key(&changed.name), catalog)? {
                    return Err(refusal(&table, index, "a change to a table"));
                }
            }
        }
    }
    Ok(())
}

/// Whether a body has the name of `table` before that of a column that `is_changed`, or before no column at all.
fn names_definition(body: &str, table: &str, is_changed: &dyn Fn(&str) -> bool) -> bool {
    let Ok(words) = words(body) else { return true };
    (0..words.len()).filter(|&at| words[at].1.is(table)).any(|at| match &words[at + 1..] {
        [(_, Word::Dot), (_, Word::Name(named)), ..] => is_changed(named),
        _ => true,
    })
}

/// `ROW(t.*)` is spelled out anew whenever it is compiled.
fn has_starred_row(text: &str) -> bool {
    words(text).map_or(true, |words| words.windows(2).any(|it| matches!(it, [(_, Word::Dot), (_, Word::Star)])))
}

fn refusal(table: &Table, index: &Index, what: &str) -> Error {
    Holder::Index { table: table.name.clone(), name: index.name.clone(), at: 0 }.refusal(what)
}

/// Whether its texts name the type, or one that has it inside.
fn names_type(table: &Table, index: &Index, stored: &StoredType, catalog: &mut Catalog) -> Result<bool> {
    let (row, mut named) = (Setting::Row(table.clone().into()), Vec::new());
    for source in index.texts() {
        let bindings = meaning(source, &row, Some(IndexForm::SEARCH_PATH), catalog.access)?.bindings;
        named.extend(bindings.into_iter().filter_map(|it| if let Binding::Type(oid) = it { Some(oid) } else { None }));
    }
    let has_it =
        |it: &StoredType| it.oid() == stored.oid() || it.parts().into_iter().any(|part| uses_type(part, stored.oid()));
    Ok(!named.is_empty() && catalog.stored_types()?.iter().any(|it| named.contains(&it.oid()) && has_it(it)))
}

/// Whether it has `IS NOT NULL` on a value of the type, which no stored value passes once there is a new field.
fn needs_every_field(table: &Table, index: &Index, stored: &StoredType, catalog: &mut Catalog) -> Result<bool> {
    let is_test = |part: &Expr| {
        let Expr::Builtin(builtin) = part else { return false };
        builtin.name == "null test"
            && builtin.function.arguments[0].user().is_some_and(|it| it.oid == stored.oid() || it.is_pseudo())
            && builtin.arguments[1].as_constant() == Some(&Value::Bool(false))
    };
    has_part(table, index, &is_test, catalog)
}

fn has_part(table: &Table, index: &Index, is_meant: &impl Fn(&Expr) -> bool, catalog: &mut Catalog) -> Result<bool> {
    let formulas = formulas_of(table, index, catalog.access)?;
    Ok(formulas.expressions.iter().chain(&formulas.predicate).any(|expr| expr.has_part(is_meant)))
}

/// Whether a function that the index calls, or any that such a function may call, uses the type.
pub fn calls_reach(table: &Table, index: &Index, stored: &StoredType, catalog: &mut Catalog) -> Result<bool> {
    let own = functions_of(table, index, catalog)?;
    let is_named = |it: &Function| it.is_immutable || own.iter().any(|own| own.body.contains(own_name(&it.name)));
    let others = Vec::from_iter(catalog.all_functions()?.into_iter().filter(is_named));
    for function in own.iter().chain(&others) {
        if uses(function, stored, catalog)? {
            return Ok(true);
        }
    }
    Ok(false)
}

fn functions_of(table: &Table, index: &Index, catalog: &mut Catalog) -> Result<Vec<Function>> {
    let (row, mut functions) = (Setting::Row(table.clone().into()), Vec::new());
    for source in index.texts() {
        for binding in meaning(source, &row, Some(IndexForm::SEARCH_PATH), catalog.access)?.bindings {
            if let Binding::Function(called) = binding {
                functions.extend(catalog.functions(&called.name)?.into_iter().filter(|it| it.signature() == called));
            }
        }
    }
    Ok(functions)
}

fn lists_or_catches(function: &Function) -> bool {
    let is_one = |word: &Word| LISTING_OR_CATCHING.iter().any(|it| word.is(it));
    words(&function.body).map_or(true, |words| words.iter().any(|(_, word)| is_one(word)))
}

fn uses(function: &Function, stored: &StoredType, catalog: &mut Catalog) -> Result<bool> {
    if types_of(function).any(|of| uses_type((of, Modifier::None), stored.oid())) {
        return Ok(true);
    }
    reads_entry(function, &type_key(&stored.name), catalog)
}

fn reads_entry(function: &Function, entry: &[u8], catalog: &mut Catalog) -> Result<bool> {
    let function = Function { search_path: Some(IndexForm::SEARCH_PATH.to_owned()), ..function.clone() };
    let mut read = Vec::new();
    // What it has read so far counts even if it no longer compiles.
    let _ = Error::apart(compile_function(&function, Default::default(), catalog.access, &mut read))?;
    Ok(read.iter().any(|it| matches!(it, Dependency::Entry { key, .. } if key == entry)))
}
