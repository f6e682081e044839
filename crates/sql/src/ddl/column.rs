//! The actions of `ALTER TABLE` on one column.
//!
//! Rows that were written under an older definition must stay readable. So a column is added at the end, with the value that
//! older rows read as; a dropped column keeps its place, hidden; and a type changes in place only if the stored values still fit.

use std::sync::Arc;

use tidemark_value::{Modifier, Type, Value};

use super::dependents::{self, Removal};
use super::ownership::{Ownership, arrange_key, is_string, require_no_older_ids};
use super::proof::{self, Rule};
use super::table::{add_column, is_null};
use super::texts::{self, Holder, Watch};
use super::{Statement, alter, excuse, foreign_key, generated, index, index_form, rewrite, sequence};
use crate::catalog::{Catalog, Check, Table, TableColumn, null_test, quoted};
use crate::compile::{
    Setting, check_table, compile_check_when_absent, compile_steady_default, identity_sequence, meaning,
    writable_column,
};
use crate::error::{Checked, Error, Result, SqlError, fail, sqlstate, syntax_error, unsupported};
use crate::run::{ROW_FOOTPRINT_MAX, evaluate, require_unneeded_by_checks};
use crate::syntax::schema_tree::{ColumnChange, ColumnDefinition, SequenceOptions};
use crate::syntax::tree::{Expr, Name, TypeName};
use crate::syntax::{COLUMNS_MAX, parse_expression};

/// Older rows read as if they had their added columns' values, and a restore must write them so. Beyond this size the values are
/// written into the rows at once, so that a row which would be too large is refused.
const ABSENT_BYTES_MAX: usize = 1 << 20;

/// A column that users may change.
pub fn find(table: &Table, name: &str) -> Checked<usize> {
    match writable_column(table, name)? {
        at if table.columns[at].is_hidden => Err(unsupported(format!("changing \"{name}\""), "It is internal.")),
        at => Ok(at),
    }
}

pub fn add(mut table: Table, written: &ColumnDefinition, statement: &mut Statement, catalog: &mut Catalog) -> Result {
    super::indexed_types::require_row_unaffected(&table, true, catalog)?;
    super::indexed_types::require_declarations_unaffected(&table, None, catalog)?;
    let (old, added) = (table.clone(), table.columns.len());
    if added >= COLUMNS_MAX {
        return Err(too_many_parts().into());
    }
    add_column(&mut table, written, catalog)?;
    table.stored.push(added);
    if let Some(source) = table.columns[added].default.as_ref().filter(|_| written.generator.is_none()) {
        table.columns[added].default =
            Some(texts::pin_to_table(source, &Setting::NewValue(table.columns[added].of), &table, catalog)?);
    }
    if let Some(source) = &written.generation {
        generated::define(&mut table, &[(added, source)], catalog)?;
        return rewrite::rewrite(&old, table, old.id.layout, &[], statement, catalog);
    }
    check_table(&Arc::new(table.clone()), catalog.access)?;
    let Some((default, unit)) = compile_steady_default(&table, added, catalog.access)? else {
        // Each row gets a value of its own.
        return rewrite::rewrite(&old, table, old.id.layout, &[], statement, catalog);
    };
    unit.assumes.check(statement.context.session.settings.as_deref())?;
    let absent = match Error::apart(evaluate(&[default], unit.frame_slots, statement.context, catalog.access))? {
        // Its domain refuses the default, which matters only if there is a row.
        Err(error) if error.code.as_str().starts_with("23") => {
            return rewrite::rewrite(&old, table, old.id.layout, &[], statement, catalog);
        }
        values => values?.remove(0),
    };
    if table.has_wide_rows && !absent.is_null() {
        return Err(no_room_for_default(&table).into());
    }
    let needs_proof = written.not_null && absent.is_null();
    if !absent.is_null() {
        catalog.end_feed_cursors(&mut table)?;
    }
    table.absent.resize(added, Value::Null);
    table.absent.push(absent);
    if table.absent.iter().map(Value::footprint).sum::<usize>() > ABSENT_BYTES_MAX {
        return rewrite::rewrite(&old, table, old.id.layout, &[], statement, catalog);
    }
    catalog.put_table(table.clone())?;
    if needs_proof { prove_not_null(&mut table, added, statement, catalog) } else { Ok(()) }
}

fn no_room_for_default(table: &Table) -> SqlError {
    let message = format!("a restored row of \"{}\" is too wide to be given a new column's default", table.name);
    fail(sqlstate::PROGRAM_LIMIT_EXCEEDED, message).with_hint(format!(
        "Add the column without a default. Or shorten the rows of over {} MiB, and then run ALTER TABLE ... SET \
         (tidemark.has_wide_rows = off).",
        ROW_FOOTPRINT_MAX >> 20
    ))
}

/// Its indexes, constraints and sequence go with it.
pub fn drop(mut table: Table, at: usize, cascade: bool, statement: &mut Statement, catalog: &mut Catalog) -> Result {
    super::indexed_types::require_declarations_unaffected(&table, Some(&table.columns[at].name), catalog)?;
    for reader in generated::readers(&table, at) {
        let line = format!("column {reader} of table {}", table.name);
        if !cascade {
            return Err(dependents::objects_depend(&[line]).into());
        }
        let fields = fail(sqlstate::SUCCESSFUL_COMPLETION, format!("drop cascades to {line}"));
        statement.notices.push(crate::Notice { severity: crate::Severity::Notice, fields });
        drop(table.clone(), find(&table, &reader)?, cascade, statement, catalog)?;
        table = catalog.table_to_change(&table.name)?;
    }
    for trigger in super::trigger::readers(&table, at, catalog)? {
        let line = format!("trigger {trigger} on table {}", table.name);
        if !cascade {
            return Err(dependents::objects_depend(&[line]).into());
        }
        table.change_triggers(|all| all.retain(|it| it.name != trigger));
        let fields = fail(sqlstate::SUCCESSFUL_COMPLETION, format!("drop cascades to {line}"));
        statement.notices.push(crate::Notice { severity: crate::Severity::Notice, fields });
    }
    let (name, views) = (table.name.clone(), Watch::of_views(&table.name, catalog)?);
    if at < table.older_columns {
        let what = format!("column {} of {name}", table.columns[at].name);
        crate::scope::require_whole(catalog.scope, &table, &what, catalog.access)?;
    }
    // A migration may have copied the values to another column. A row that was added under the older schema would lose its own.
    proof::hold_if_here(&table, catalog)?;
    if table.key.contains(&at) {
        alter::drop_stored_key(table, statement, catalog)?;
        table = catalog.table_to_change(&name)?;
    }
    let mut checked_columns = check_table(&Arc::new(table.clone()), catalog.access)?.into_iter();
    table.checks.retain(|_| checked_columns.next().is_some_and(|columns| !columns.contains(&at)));
    while let Some(index) = table.indexes.iter().position(|index| index.is_in_force() && index.uses(at)) {
        index::remove(&mut table, index, catalog)?;
    }
    let (dropped, keys) = (&table.columns[at], table.foreign_keys.clone());
    table.columns[at] = TableColumn::dropped(table.attribute_number(at), dropped.of);
    catalog.end_feed_cursors(&mut table)?;
    catalog.put_table(table)?;
    for key in keys.iter().filter(|key| key.columns.contains(&at)) {
        foreign_key::remove(&name, &key.name, catalog)?;
    }
    let sequences = catalog.sequences_of_column(&name, at)?;
    Removal { sequences, ..Removal::default() }.carry_out(cascade, catalog, statement.notices)?;
    dependents::settle(&*catalog.named_table(&name)?, Some(at), &views, cascade, catalog, statement.notices)
}

pub fn change(
    mut table: Table,
    at: usize,
    change: &ColumnChange,
    statement: &mut Statement,
    catalog: &mut Catalog,
) -> Result {
    let TableColumn { name, not_null, default, identity, generation, .. } = table.columns[at].clone();
    let table_name = table.name.clone();
    let about = |problem: &str| format!("column \"{name}\" of relation \"{table_name}\" {problem}");
    let wrong_state = |problem| fail(sqlstate::OBJECT_NOT_IN_PREREQUISITE_STATE, about(problem));
    match change {
        ColumnChange::SetType { to, using } => return set_type(table, at, to, using.as_deref(), statement, catalog),
        ColumnChange::SetDefault(_) | ColumnChange::DropNotNull if identity.is_some() => {
            return Err(syntax_error(about("is an identity column")).into());
        }
        ColumnChange::SetDefault(_) if generation.is_some() => {
            return Err(syntax_error(about("is a generated column")).into());
        }
        ColumnChange::SetExpression(source) if catalog.is_restoring && default.is_none() => {
            generated::define(&mut table, &[(at, source)], catalog)?;
            generated::require_given_owner(&table, table.key[0])?;
        }
        ColumnChange::SetExpression(_) => {
            return Err(unsupported("SET EXPRESSION", "Drop the column, and add it again.").into());
        }
        ColumnChange::DropExpression { if_exists } if generation.is_none() => {
            excuse(*if_exists, wrong_state("is not a stored generated column"), statement.notices)?;
        }
        ColumnChange::DropExpression { .. } => table.columns[at].generation = None,
        ColumnChange::SetDefault(default) => {
            let has_domain = matches!(table.columns[at].modifier, Modifier::Domain(_));
            let source = default.as_ref().filter(|source| has_domain || !is_null(source));
            table.columns[at].default = source
                .map(|it| texts::pin_to_table(it, &Setting::NewValue(table.columns[at].of), &table, catalog))
                .transpose()?;
        }
        ColumnChange::SetNotNull if not_null => {}
        ColumnChange::SetNotNull => {
            prove_not_null(&mut table, at, statement, catalog)?;
            table.columns[at].not_null = true;
        }
        ColumnChange::DropNotNull if table.key.contains(&at) || table.key_columns().contains(&at) => {
            let message = format!("column \"{name}\" is in a primary key");
            return Err(fail(sqlstate::INVALID_TABLE_DEFINITION, message).into());
        }
        ColumnChange::DropNotNull => table.columns[at].not_null = false,
        ColumnChange::AddIdentity(_) if !not_null => {
            return Err(wrong_state("must be declared NOT NULL before identity can be added").into());
        }
        ColumnChange::AddIdentity(_) if default.is_some() || generation.is_some() => {
            return Err(wrong_state("already has a default value or an identity").into());
        }
        ColumnChange::AddIdentity(generator) => sequence::attach(&mut table, at, generator, catalog)?,
        ColumnChange::DropIdentity { if_exists } if identity.is_none() => {
            excuse(*if_exists, wrong_state("is not an identity column"), statement.notices)?;
        }
        ColumnChange::DropIdentity { .. } => {
            let sequences = identity_sequence(&table, at, catalog.access)?.into_iter().collect();
            (table.columns[at].identity, table.columns[at].default) = (None, None);
            catalog.put_table(table)?;
            return Removal { sequences, ..Removal::default() }.carry_out(false, catalog, statement.notices);
        }
        ColumnChange::SetIdentity(_) if identity.is_none() => {
            return Err(wrong_state("is not an identity column").into());
        }
        ColumnChange::SetIdentity(generator) => {
            table.columns[at].identity = generator.identity.or(identity);
            alter_sequence(&table, at, &generator.options, catalog)?;
        }
    }
    check_table(&Arc::new(table.clone()), catalog.access)?;
    Ok(catalog.put_table(table)?)
}

/// Whether `check` reads only columns that this transaction has added, and holds for the values that those have in older rows.
pub fn satisfies_when_absent(
    table: &Table,
    check: &Check,
    statement: &mut Statement,
    catalog: &mut Catalog,
) -> Result<bool> {
    let Some((expr, frame_slots)) = compile_check_when_absent(&Arc::new(table.clone()), check, catalog.access)? else {
        return Ok(false);
    };
    let outcome = Error::apart(evaluate(&[expr], frame_slots, statement.context, catalog.access))?;
    Ok(outcome.is_ok_and(|values| values != [Value::Bool(false)]))
}

pub fn too_many_parts() -> SqlError {
    fail(sqlstate::TOO_MANY_COLUMNS, format!("tables can have at most {COLUMNS_MAX} columns or constraints"))
}

fn prove_not_null(table: &mut Table, at: usize, statement: &mut Statement, catalog: &mut Catalog) -> Result {
    let (name, relation) = (&table.columns[at].name.clone(), table.name.clone());
    let violation = |_: &[_]| {
        let message = format!("column \"{name}\" of relation \"{relation}\" contains null values");
        fail(sqlstate::NOT_NULL_VIOLATION, message).with_table(crate::catalog::split_name(&relation)).with_column(name)
    };
    let holds_for_older_rows = at >= table.older_columns && !table.is_null_in_older_rows(at);
    let rule = Rule {
        predicate: null_test(&quoted(name), table.columns[at].of, false),
        reference: None,
        holds_for_older_rows,
        shown: &[],
        violation: &violation,
    };
    proof::prove(table, &rule, statement, catalog)
}

fn set_type(
    mut table: Table,
    at: usize,
    written: &TypeName,
    using: Option<&str>,
    statement: &mut Statement,
    catalog: &mut Catalog,
) -> Result {
    super::indexed_types::require_declarations_unaffected(&table, Some(&table.columns[at].name), catalog)?;
    let (old, (of, modifier)) = (table.clone(), catalog.resolve_type(written)?);
    let before = &old.columns[at];
    super::table::check_stored_type(&before.name, of)?;
    if let Some(reader) = generated::readers(&old, at).first() {
        let hint = format!("Drop column {reader} first, and add it again afterwards.");
        return Err(unsupported("altering the type of a column that a generated column reads", &hint).into());
    }
    if let Some(trigger) = super::trigger::readers(&old, at, catalog)?.first() {
        let hint = format!("Drop trigger {trigger} first, and make it again afterwards.");
        return Err(unsupported("altering the type of a column that a trigger's definition uses", &hint).into());
    }
    let is_indexed = old.key.contains(&at) || old.indexes.iter().any(|index| index.columns.contains(&at));
    if is_indexed && !of.is_indexable() || at == old.key[0] && !is_string(of) {
        return Err(unsupported(format!("type {of} for this key or indexed column"), "Use text.").into());
    }
    (table.columns[at].of, table.columns[at].modifier) = (of, modifier);
    if before.identity.is_some() {
        alter_sequence(&table, at, &SequenceOptions { column_type: Some(of), ..SequenceOptions::default() }, catalog)?;
    }
    // PostgreSQL stores no default that is only a NULL of the column's own type, so it has none to convert.
    if let Some(Expr::Cast(operand, written)) = before.default.as_deref().map(parse_expression).transpose()?
        && *operand == Expr::Null
        && before.modifier == Modifier::None
        && catalog.resolve_type(&written)? == (before.of, Modifier::None)
    {
        table.columns[at].default = None;
    }
    let is_alike =
        of == before.of || is_string(of) && is_string(before.of) || of.is_integer() && before.of.is_integer();
    if let Some(source) = table.columns[at].default.as_mut().filter(|_| !is_alike)
        && matches!(parse_expression(source)?, Expr::String(_))
    {
        // A quoted literal was read as the old type, and it is that value which is cast.
        *source += &format!(
            "::{}",
            if before.of == Type::Bpchar { "bpchar".to_owned() } else { Modifier::None.describe(before.of) }
        );
    }
    let checked_columns = check_table(&Arc::new(table.clone()), catalog.access)?;
    let rows = [&old, &table].map(|table| Setting::Row(Arc::new(table.clone())));
    for (check, _) in table.checks.iter().zip(&checked_columns).filter(|(_, columns)| columns.contains(&at)) {
        let [before, after] =
            rows.each_ref().map(|row| meaning(&check.source, row, old.search_path.as_deref(), catalog.access));
        if !texts::keeps_conversions(&before?, &after?) {
            return Err(Holder::Check { table: old.name.clone(), name: check.name.clone() }.refusal("a change of type"));
        }
    }
    index_form::follow_type(&old, &mut table, at, catalog)?;
    let views = Watch::of_views(&old.name, catalog)?;
    let is_plain = using.map_or(Ok(true), |using| is_plain_cast(using, &before.name, (of, modifier), catalog))?;
    if !is_plain && before.generation.is_some() {
        return Err(unsupported("USING for a generated column", "Leave it out.").into());
    }
    if !is_plain && old.has_owner_outside_key() && old.key_columns().contains(&at) {
        require_no_older_ids(&old, "computing new ids for the rows", catalog)?;
    }
    let is_in_place = is_plain && keeps_values((before.of, before.modifier), (of, modifier));
    // Even in place, PostgreSQL may check the key again, and so find an orphan before its deferred check does.
    for (child, _) in catalog.references_to(&old)?.iter().filter(|(_, key)| key.parent_columns.contains(&at)) {
        require_unneeded_by_checks(child, catalog.access)?;
    }
    if is_in_place {
        catalog.put_table(table)?;
    } else {
        let key = old.declared_key.clone().unwrap_or_else(|| old.key.clone());
        arrange_key(&mut table, Some((old.key_name.clone(), key)), Ownership::of(&old), catalog)?;
        let computed = Vec::from_iter(using.map(|using| (at, using)));
        rewrite::rewrite(&old, table, old.id.layout, &computed, statement, catalog)?;
        let table = catalog.named_table(&old.name)?;
        for (check, _) in table.checks.iter().zip(checked_columns).filter(|(_, columns)| columns.contains(&at)) {
            if !check.is_not_valid {
                alter::prove_check(&table, check, statement, catalog)?;
            }
        }
    }
    let outbound = old.foreign_keys.iter().filter(|key| key.columns.contains(&at));
    let inbound = catalog.references_to(&old)?.into_iter().filter(|(_, key)| key.parent_columns.contains(&at));
    for (child, key) in outbound.map(|key| (old.name.clone(), key.clone())).chain(inbound) {
        foreign_key::refresh(&child, &key.name, key.is_valid && !is_in_place, statement, catalog)?;
    }
    views.require_unchanged("a change of type", catalog)
}

/// Whether `using` says no more than the change of type does. Most ORMs write `USING id::bigint`.
fn is_plain_cast(using: &str, column: &str, to: (Type, Modifier), catalog: &mut Catalog) -> Result<bool> {
    let column = Expr::Name(Name::bare(column));
    Ok(match parse_expression(using)? {
        Expr::Cast(operand, written) => *operand == column && catalog.resolve_type(&written)? == to,
        other => other == column,
    })
}

/// Whether every value of one type is a value of the other, and is stored in the same way.
fn keeps_values((from, limit): (Type, Modifier), (to, new_limit): (Type, Modifier)) -> bool {
    widens(from, to)
        && match (if limit == new_limit { limit } else { limit.plain() }, new_limit) {
            (Modifier::Length(length), Modifier::Length(new_length)) => {
                length <= new_length && is_string(to) || length == new_length
            }
            (Modifier::Numeric { precision, scale }, Modifier::Numeric { precision: wider, scale: same }) => {
                precision <= wider && scale == same
            }
            _ => new_limit == Modifier::None || new_limit == limit,
        }
}

/// The same, leaving modifiers aside.
pub fn widens(from: Type, to: Type) -> bool {
    from == to
        || is_string(from) && is_string(to)
        || matches!((from, to), (Type::Int2, Type::Int4 | Type::Int8) | (Type::Int4, Type::Int8))
}

fn alter_sequence(table: &Table, at: usize, options: &SequenceOptions, catalog: &mut Catalog) -> Result {
    identity_sequence(table, at, catalog.access)?.map_or(Ok(()), |owned| sequence::alter(owned, options, catalog))
}
