//! From an index as it is written to its columns and its [`IndexForm`], and what a change of type means for those.

use std::sync::Arc;

use tidemark_base::{Access, OwnerId};
use tidemark_value::{Type, Value};

use super::function::is_builtin;
use super::index;
use super::table::KEY_COLUMNS_MAX;
use super::texts::{self, Holder};
use crate::catalog::{
    Catalog, Index, IndexExpression, IndexForm, SYSTEM_COLUMNS, Table, VERSION, own_name, search_path,
};
use crate::compile::{Binding, Setting, default_name, examine_form, formulas_of, may_fail, meaning};
use crate::error::{Checked, Error, Result, fail, sqlstate, unsupported};
use crate::run::index_entry;
use crate::syntax::parse_expression;
use crate::syntax::schema_tree::{IndexDefinition, IndexElement, IndexKind};
use crate::syntax::tree::Expr;

/// An index's `columns` and its `form`.
pub type Shape = (Vec<usize>, Option<Box<IndexForm>>);

pub fn shape(table: &Table, written: &IndexDefinition, catalog: &mut Catalog) -> Result<Shape> {
    if written.columns.len() + written.included.len() > KEY_COLUMNS_MAX {
        let message = format!("cannot use more than {KEY_COLUMNS_MAX} columns in an index");
        return Err(fail(sqlstate::TOO_MANY_COLUMNS, message).into());
    }
    let (mut columns, mut form) =
        (Vec::new(), IndexForm { predicate: written.predicate.clone(), ..IndexForm::default() });
    for (element, name) in written.columns.iter().zip(column_names(written)?) {
        let at = match element {
            IndexElement::Column(name) => column(table, name)?,
            IndexElement::Expression(source) if let Some(at) = lone_column(table, source, catalog)? => at,
            IndexElement::Expression(source) => {
                form.expressions.push(IndexExpression { source: source.clone(), of: Type::Unknown, name });
                columns.push(IndexForm::FIRST_EXPRESSION + form.expressions.len() - 1);
                continue;
            }
        };
        if written.kind == IndexKind::Constraint && columns.contains(&at) {
            let message = format!("column \"{}\" appears twice in unique constraint", table.columns[at].name);
            return Err(fail(sqlstate::DUPLICATE_COLUMN, message).into());
        }
        require_indexable(table.columns[at].of)?;
        columns.push(at);
    }
    form.included = written.included.iter().map(|name| column(table, name)).collect::<Checked<_>>()?;
    let mut form = (form != IndexForm::default()).then(|| Box::new(form));
    if let Some(form) = &mut form {
        // Under the session's search path, a name may mean a user's function.
        let path = search_path(catalog.access);
        let literals = examine_form(table, form, path.as_deref(), catalog.access)?.literals;
        texts::require_lasting(literals, catalog)?;
        let row = Setting::Row(Arc::new(table.clone()));
        for source in form.texts_mut() {
            *source = texts::pin_written(source, &row, Some(IndexForm::SEARCH_PATH), catalog)?;
        }
        complete(table, form, catalog)?;
        if !form.functions.is_empty() {
            catalog.all_functions()?.iter().try_for_each(|it| require_no_rival(form, &it.name))?;
        }
    }
    if written.kind != IndexKind::Plain && table.home.is_none() {
        let index = Index::new(String::new(), table.id, written.kind, columns.clone(), form.clone(), table);
        index::require_owner(table, table.key[0], &index)?;
    }
    Ok((columns, form))
}

/// Refuses a function called `name` if a statement could take it for a built-in that the function of some index calls.
pub fn require_no_rival_in_any(name: &str, catalog: &mut Catalog) -> Result {
    if !is_builtin(own_name(name)) {
        return Ok(());
    }
    let tables = catalog.tables()?;
    let indexes = tables.iter().flat_map(|table| &table.indexes).filter(|index| index.is_in_force());
    Ok(indexes.filter_map(|index| index.form.as_deref()).try_for_each(|form| require_no_rival(form, name))?)
}

/// An index runs a function's body among the built-ins alone, and a statement under its own search path. They must agree.
fn require_no_rival(form: &IndexForm, name: &str) -> Checked<()> {
    let own = own_name(name);
    let calls_it = |behaviour: &String| {
        let after_name = behaviour.split_once('(').map_or("", |it| it.1);
        after_name.split(|it: char| !it.is_alphanumeric() && it != '_').any(|word| word.eq_ignore_ascii_case(own))
    };
    if is_builtin(own) && form.functions.iter().any(calls_it) {
        let what = format!("a function called {own} beside an index whose function uses the built-in of that name");
        return Err(unsupported(what, "Give that function another name."));
    }
    Ok(())
}

/// What PostgreSQL calls the columns of the index, with the included ones last.
pub fn column_names(written: &IndexDefinition) -> Checked<Vec<String>> {
    let name = |element: &IndexElement| match element {
        IndexElement::Column(name) => Ok(name.clone()),
        IndexElement::Expression(source) => Ok(default_name(&parse_expression(source)?).unwrap_or("expr".to_owned())),
    };
    let mut names: Vec<String> = Vec::new();
    for name in written.columns.iter().map(name).chain(written.included.iter().cloned().map(Checked::Ok)) {
        let name = name?;
        let mut tried = [name.clone()].into_iter().chain((1..).map(|number| format!("{name}{number}")));
        names.extend(tried.find(|it| !names.contains(it)));
    }
    Ok(names)
}

/// Whether the texts of a new `index` of `table` might fail on a row that this transaction has not written.
pub fn may_fail_on_older_rows(table: &Table, index: &Index, access: &mut dyn Access) -> Result<bool> {
    if !index.has_texts() || table.is_new() || !may_fail(formulas_of(table, index, access)?) {
        return Ok(false);
    }
    let mut older_row = table.absent.clone();
    older_row.resize(table.columns.len(), Value::Null);
    Ok(index.reads().iter().any(|&at| at < table.older_columns)
        || index_entry(table, index, OwnerId(0), &older_row, access)?.is_some_and(|it| it.error.is_some()))
}

/// Whether other sites lack a column or a function that `index` needs, since this transaction has made it.
pub fn needs_own_changes(table: &Table, index: &Index, access: &mut dyn Access) -> Result<bool> {
    let examined = index.form.as_ref().map(|form| examine_form(table, form, Some(IndexForm::SEARCH_PATH), access));
    Ok(examined.transpose()?.is_some_and(|it| it.calls_new_function)
        || (table.older_columns..table.columns.len()).any(|column| index.uses(column)))
}

/// Compiles the texts again that read the column `at`, whose type in `table` is no longer that in `old`.
pub fn follow_type(old: &Table, table: &mut Table, at: usize, catalog: &mut Catalog) -> Result {
    let new = Arc::new(table.clone());
    let rows = [Setting::Row(Arc::new(old.clone())), Setting::Row(new.clone())];
    for index in table.indexes.iter_mut().filter(|index| index.is_in_force()) {
        let Some(form) = index.form.as_mut().filter(|form| form.reads.contains(&at)) else { continue };
        let compiled = Error::apart(complete(&new, form, catalog))?;
        for (place, source) in form.texts().enumerate() {
            let [before, after] =
                rows.each_ref().map(|it| meaning(source, it, Some(IndexForm::SEARCH_PATH), catalog.access));
            let (before, after) = (before?, after?);
            // PostgreSQL would keep a cast that it had put in, and might get by with that.
            let is_cast = |it: &Binding| matches!(*it, Binding::Conversion(from, _) if from == old.columns[at].of);
            let may_differ = match compiled {
                Ok(()) => !texts::keeps_conversions(&before, &after),
                Err(_) => before.bindings.iter().any(is_cast),
            };
            if may_differ {
                let holder = Holder::Index { table: old.name.clone(), name: index.name.clone(), at: place };
                return Err(holder.refusal("a change of type"));
            }
        }
        compiled?;
    }
    Ok(())
}

/// Fills in what compiling its texts tells.
fn complete(table: &Table, form: &mut IndexForm, catalog: &mut Catalog) -> Result {
    let examined = examine_form(table, form, Some(IndexForm::SEARCH_PATH), catalog.access)?;
    for (expression, of) in form.expressions.iter_mut().zip(examined.types) {
        require_indexable(of)?;
        expression.of = of;
    }
    (form.reads, form.functions, form.compiled) = (examined.reads, examined.functions, Default::default());
    Ok(())
}

/// The column that an expression only names.
fn lone_column(table: &Table, source: &str, catalog: &mut Catalog) -> Result<Option<usize>> {
    if !matches!(parse_expression(source)?, Expr::Name(_)) {
        return Ok(None);
    }
    let bindings = meaning(source, &Setting::Row(Arc::new(table.clone())), None, catalog.access)?.bindings;
    let place = |binding: &Binding| if let Binding::Stored(_, at) = *binding { Some(at) } else { None };
    Ok(bindings.iter().find_map(place).filter(|&at| table.columns.get(at).is_some_and(|it| !it.is_hidden)))
}

fn column(table: &Table, name: &str) -> Checked<usize> {
    table.visible_column(name).ok_or_else(|| match name {
        VERSION => unsupported(format!("an index on {VERSION}"), "Follow changes with tidemark.changes."),
        _ if SYSTEM_COLUMNS.contains(&name) => unsupported("an index on a system column", "Leave it out."),
        _ => fail(sqlstate::UNDEFINED_COLUMN, format!("column \"{name}\" does not exist")),
    })
}

fn require_indexable(of: Type) -> Checked<()> {
    match of.is_indexable() && of.is_storable() {
        true => Ok(()),
        false => Err(unsupported(format!("an index on a column of type {of}"), "Use text.")),
    }
}
