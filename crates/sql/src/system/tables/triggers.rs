//! What the system tables show of triggers.

use tidemark_value::Value;

use super::{Rows, SystemTable, row};
use crate::system::definitions;
use crate::system::names::routine_name;
use crate::system::objects::{Objects, TableTrigger, class};

pub static TABLES: &[SystemTable] = &[SystemTable {
    name: "pg_trigger",
    oid: class::TRIGGER,
    columns: "oid:oid tgrelid:oid tgparentid:oid tgname:name tgfoid:oid tgtype:int2 tgenabled:char tgisinternal:bool \
        tgconstrrelid:oid tgconstrindid:oid tgconstraint:oid tgdeferrable:bool tginitdeferred:bool tgnargs:int2 \
        tgattr:int2vector tgargs:bytea tgqual:text tgoldtable:name tgnewtable:name",
    rows: triggers,
}];

fn triggers(objects: &Objects, rows: &mut Rows) {
    for TableTrigger { oid, table, function, columns, trigger } in &objects.triggers {
        let events: i32 = trigger.events.iter().map(|event| event.bit()).sum();
        row!(rows, oid: *oid, tgrelid: *table, tgname: trigger.name.as_str(), tgfoid: *function,
            tgtype: events + i32::from(trigger.is_for_each_row) + 2 * i32::from(trigger.is_before),
            tgenabled: if trigger.fires_always() { 'A' } else if trigger.is_enabled { 'O' } else { 'D' }, tgnargs: trigger.arguments.len() as i64,
            tgattr: Value::vector(columns.iter().map(|&number| number.into())),
            tgargs: Vec::from_iter(trigger.arguments.iter().flat_map(|it| it.bytes().chain([0]))),
            tgqual: trigger.condition.as_ref().map(|source| definitions::expression(source, false)),
            tgoldtable: trigger.old_table.as_deref(), tgnewtable: trigger.new_table.as_deref());
    }
}

/// `information_schema.triggers` has a row for each event but `TRUNCATE`.
pub fn standard_rows(objects: &Objects, rows: &mut Rows) {
    for (at, TableTrigger { table, function, trigger, .. }) in objects.triggers.iter().enumerate() {
        let Some((table, function)) = objects.relation(*table).zip(objects.routine(*function)) else { continue };
        for event in trigger.events.iter().filter(|&&event| event != crate::catalog::Event::Truncate) {
            let is_alike = |other: &&TableTrigger| {
                let is_timed_alike =
                    (other.trigger.timing(), other.trigger.level()) == (trigger.timing(), trigger.level());
                is_timed_alike && other.trigger.events.contains(event)
            };
            let order =
                objects.triggers[..=at].iter().rev().take_while(|it| it.table == table.oid).filter(is_alike).count();
            let schema = objects.schema_name(table.schema);
            row!(rows, trigger_catalog: crate::DATABASE_NAME, trigger_schema: schema, trigger_name: trigger.name.as_str(),
                event_manipulation: event.word(), event_object_catalog: crate::DATABASE_NAME, event_object_schema: schema,
                event_object_table: &table.name, action_order: order as i64,
                action_condition: trigger.condition.as_ref().map(|source| definitions::expression(source, false)),
                action_statement: trigger.action(&routine_name(objects, function, false)),
                action_orientation: trigger.level(), action_timing: trigger.timing(),
                action_reference_old_table: trigger.old_table.as_deref(), action_reference_new_table: trigger.new_table.as_deref());
        }
    }
}

/// The rows of `pg_depend`.
pub fn dependencies(objects: &Objects, rows: &mut Rows) {
    for TableTrigger { oid, table, function, .. } in &objects.triggers {
        row!(rows, classid: class::TRIGGER, objid: *oid, refobjid: *table, deptype: 'a');
        row!(rows, classid: class::TRIGGER, objid: *oid, refclassid: class::ROUTINE, refobjid: *function, deptype: 'n');
    }
}
