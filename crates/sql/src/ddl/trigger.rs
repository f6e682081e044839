//! Makes, changes and drops triggers.

use crate::compile::{Binding, meaning};
use std::sync::Arc;

use tidemark_value::Type;

use super::{RelationKind, Statement, column, excuse, existing, proof, texts};
use crate::Tag;
use crate::catalog::{Catalog, Event, Table, Trigger};
use crate::compile::{Setting, check_condition, compile_truncation};
use crate::error::{Checked, Result, fail, sqlstate, unsupported};
use crate::syntax::COLUMNS_MAX;
use crate::syntax::schema_tree::TriggerChange;
use crate::syntax::tree::Name;

pub fn run(
    table: &Name,
    name: &str,
    change: &TriggerChange,
    statement: &mut Statement,
    catalog: &mut Catalog,
) -> Result<Tag> {
    let if_exists = matches!(change, TriggerChange::Drop { if_exists: true });
    if if_exists && existing(RelationKind::Table, table, true, statement, catalog)?.is_none() {
        return Ok(Tag::DropTrigger);
    }
    let mut table = Arc::unwrap_or_clone(catalog.existing_table(table)?);
    if table.is_populated.is_some() {
        return Err(
            fail(sqlstate::WRONG_OBJECT_TYPE, format!("relation \"{}\" cannot have triggers", table.name)).into()
        );
    }
    // At its home, no write may come after the change and still fire the older triggers.
    proof::hold_if_here(&table, catalog)?;
    let place = place_of(&table, name);
    let tag = match change {
        TriggerChange::Create { trigger, function, columns, or_replace } => {
            let trigger = define(&table, (**trigger).clone(), function, columns, catalog)?;
            match place {
                Ok(at) if *or_replace => {
                    table.change_triggers(|all| all[at] = Trigger { comment: all[at].comment.take(), ..trigger })
                }
                Ok(_) => return Err(duplicate(&table, name).into()),
                Err(_) if table.triggers().len() >= COLUMNS_MAX => return Err(column::too_many_parts().into()),
                Err(_) => table.change_triggers(|all| all.push(trigger)),
            }
            Tag::CreateTrigger
        }
        TriggerChange::Drop { .. } => {
            match place {
                Ok(at) => table.change_triggers(|all| drop(all.remove(at))),
                Err(error) => excuse(if_exists, error, statement.notices)?,
            }
            Tag::DropTrigger
        }
        TriggerChange::Rename(new) => {
            let at = place?;
            if place_of(&table, new).is_ok_and(|other| other != at) {
                return Err(duplicate(&table, new).into());
            }
            table.change_triggers(|all| all[at].name.clone_from(new));
            Tag::AlterTrigger
        }
        TriggerChange::Comment(comment) => {
            let at = place?;
            table.change_triggers(|all| all[at].comment.clone_from(comment));
            Tag::Comment
        }
    };
    catalog.put_table(table)?;
    Ok(tag)
}

/// `ENABLE TRIGGER` or `DISABLE TRIGGER`. No `name` means all.
pub fn switch(
    mut table: Table,
    name: Option<&str>,
    (is_enabled, is_always): (bool, bool),
    with_foreign_keys: bool,
    catalog: &mut Catalog,
) -> Result {
    if with_foreign_keys && !(table.foreign_keys.is_empty() && table.referenced_by.is_empty()) {
        let hint = "Write DISABLE TRIGGER USER. To load rows in any order, make the keys DEFERRABLE.";
        return Err(unsupported("turning off foreign keys", hint).into());
    }
    name.map(|name| place_of(&table, name)).transpose()?;
    let is_meant = |trigger: &&mut Trigger| name.is_none_or(|name| trigger.name == name);
    table.change_triggers(|all| {
        all.iter_mut()
            .filter(is_meant)
            .for_each(|it| (it.is_enabled, it.is_always) = (is_enabled, is_always.then_some(())))
    });
    Ok(catalog.put_table(table)?)
}

/// The names of the triggers whose `UPDATE OF` or `WHEN` has this column.
pub fn readers(table: &Table, column: usize, catalog: &mut Catalog) -> Result<Vec<String>> {
    let (mut names, used) = (Vec::new(), Binding::Stored(table.oid_serial(), column));
    for trigger in table.triggers() {
        let meaning = |source| meaning(source, &Setting::Change(Arc::new(table.clone())), None, catalog.access);
        let is_tested =
            trigger.condition.as_deref().map(meaning).transpose()?.is_some_and(|it| it.bindings.contains(&used));
        names.extend((is_tested || trigger.columns.contains(&column)).then(|| trigger.name.clone()));
    }
    Ok(names)
}

/// Fires the triggers of `TRUNCATE` on the table of this name.
pub fn fire_on_truncation(name: &str, is_before: bool, statement: &mut Statement, catalog: &mut Catalog) -> Result {
    let table = catalog.named_table(name)?;
    if table.triggers().iter().any(|it| it.events.contains(&Event::Truncate)) && !catalog.is_restoring {
        let compiled = compile_truncation(&table, is_before, catalog.access)?;
        let (draws, raised) = (statement.draws.as_deref_mut(), Some(&mut *statement.raised));
        let caller = crate::Caller { draws, raised, ..Default::default() };
        let answer = statement.engine.run_compiled(compiled, caller, statement.context, catalog.access)?;
        statement.notices.extend(answer.notices);
    }
    Ok(())
}

fn place_of(table: &Table, name: &str) -> Checked<usize> {
    let message =
        || format!("trigger \"{name}\" for table \"{}\" does not exist", crate::catalog::own_name(&table.name));
    table.triggers().iter().position(|it| it.name == name).ok_or_else(|| fail(sqlstate::UNDEFINED_OBJECT, message()))
}

fn duplicate(table: &Table, name: &str) -> crate::error::SqlError {
    let relation = crate::catalog::own_name(&table.name);
    fail(sqlstate::DUPLICATE_OBJECT, format!("trigger \"{name}\" for relation \"{relation}\" already exists"))
}

fn define(
    table: &Table,
    mut trigger: Trigger,
    function: &Name,
    columns: &[String],
    catalog: &mut Catalog,
) -> Result<Trigger> {
    if trigger.is_for_each_row && trigger.events.contains(&Event::Truncate) {
        return Err(unsupported("a TRUNCATE trigger FOR EACH ROW", "Write FOR EACH STATEMENT.").into());
    }
    check_transitions(&trigger, columns)?;
    if let Some(source) = &trigger.condition {
        let table = Arc::new(table.clone());
        trigger.condition = Some(texts::pin_written(source, &Setting::Change(table.clone()), None, catalog)?);
        let literals = check_condition(&table, &trigger, catalog.access)?;
        texts::require_lasting(literals, catalog)?;
    }
    let found = catalog.functions_written_as(function)?.into_iter().find(|it| it.inputs().next().is_none());
    let found =
        found.ok_or_else(|| fail(sqlstate::UNDEFINED_FUNCTION, format!("function {function}() does not exist")))?;
    if found.results[..] != [(None, Type::trigger())] {
        return Err(
            fail(sqlstate::INVALID_OBJECT_DEFINITION, format!("function {function} must return type trigger")).into()
        );
    }
    for name in columns {
        let at = column::find(table, name)?;
        if trigger.columns.contains(&at) {
            return Err(fail(sqlstate::DUPLICATE_COLUMN, format!("column \"{name}\" specified more than once")).into());
        }
        trigger.columns.push(at);
    }
    Ok(Trigger { function: found.name, ..trigger })
}

fn check_transitions(trigger: &Trigger, columns: &[String]) -> Checked<()> {
    let invalid = |message| Err(fail(sqlstate::INVALID_OBJECT_DEFINITION, message));
    match (&trigger.old_table, &trigger.new_table, &trigger.events[..]) {
        (None, None, _) => Ok(()),
        _ if trigger.is_before => invalid("transition table name can only be specified for an AFTER trigger"),
        (.., [Event::Truncate] | [_, _, ..]) => {
            Err(unsupported("a transition table for several events or TRUNCATE", "Make a trigger for each event."))
        }
        _ if !columns.is_empty() => Err(unsupported("a transition table with UPDATE OF", "Leave out the columns.")),
        (Some(_), _, [Event::Insert]) => invalid("OLD TABLE can only be specified for a DELETE or UPDATE trigger"),
        (_, Some(_), [Event::Delete]) => invalid("NEW TABLE can only be specified for an INSERT or UPDATE trigger"),
        (old, new, _) if old == new => invalid("OLD TABLE name and NEW TABLE name cannot be the same"),
        _ => Ok(()),
    }
}
