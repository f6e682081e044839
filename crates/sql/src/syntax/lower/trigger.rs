//! Lowers the statements on triggers.

use pg_query::protobuf::{self as pg, AlterTableType, ObjectType};
use pg_query::{Node, NodeEnum};

use super::names::{given, identifiers, name, qualified, table_name};
use super::{Lowering, each, items, refuse, required};
use crate::catalog::{Event, Trigger};
use crate::error::{Checked, fail, sqlstate, unsupported};
use crate::syntax::schema_tree::{Alteration, Schema, TriggerChange};
use crate::syntax::tree::Name;

/// As in `pg_trigger.tgtype`.
const BEFORE: i32 = 2;
const INSTEAD: i32 = 64;

impl Lowering<'_> {
    /// None if it is about anything else.
    pub fn trigger_statement(self, written: &NodeEnum) -> Checked<Option<Schema>> {
        let ((table, name), change) = match written {
            NodeEnum::CreateTrigStmt(create) => {
                ((table_name(required(&create.relation)?)?, create.trigname.clone()), self.create_trigger(create)?)
            }
            NodeEnum::DropStmt(drop) if drop.remove_type() == ObjectType::ObjectTrigger => {
                (on_table(required(&drop.objects.first())?)?, TriggerChange::Drop { if_exists: drop.missing_ok })
            }
            NodeEnum::RenameStmt(rename) if rename.rename_type() == ObjectType::ObjectTrigger => (
                (table_name(required(&rename.relation)?)?, rename.subname.clone()),
                TriggerChange::Rename(rename.newname.clone()),
            ),
            NodeEnum::CommentStmt(comment) if comment.objtype() == ObjectType::ObjectTrigger => {
                (on_table(required(&comment.object)?)?, TriggerChange::Comment(given(&comment.comment)))
            }
            _ => return Ok(None),
        };
        Ok(Some(Schema::Trigger { table, name, change }))
    }

    fn create_trigger(self, written: &pg::CreateTrigStmt) -> Checked<TriggerChange> {
        #[rustfmt::skip]
        let pg::CreateTrigStmt {
            replace, isconstraint, trigname, relation, funcname, args, row, timing, events, columns, when_clause,
            transition_rels, deferrable: _, initdeferred: _, constrrel: _,
        } = written;
        refuse(&[(*isconstraint, "CREATE CONSTRAINT TRIGGER")], "An AFTER trigger fires at the end of its statement.")?;
        refuse(&[(timing & INSTEAD != 0, "INSTEAD OF")], "Write to the view's tables, or through a function.")?;
        let within = self.rest_from(required(relation)?.location);
        let mut trigger = Trigger {
            name: trigname.clone(),
            function: String::new(),
            arguments: identifiers(args)?,
            is_before: timing & BEFORE != 0,
            is_for_each_row: *row,
            events: Event::ALL.into_iter().filter(|event| events & event.bit() != 0).collect(),
            columns: vec![],
            condition: when_clause.as_deref().map(|it| self.source_after(it, within, &["("])).transpose()?,
            old_table: None,
            new_table: None,
            is_enabled: true,
            is_always: None,
            comment: None,
        };
        for transition in each!(transition_rels, TriggerTransition) {
            let pg::TriggerTransition { name, is_new, is_table } = transition?;
            let slot = if *is_new { &mut trigger.new_table } else { &mut trigger.old_table };
            if !is_table {
                return Err(unsupported("naming a row in REFERENCING", "Use OLD and NEW."));
            } else if slot.replace(name.clone()).is_some() {
                return Err(fail(
                    sqlstate::INVALID_OBJECT_DEFINITION,
                    "a transition table cannot be specified multiple times",
                ));
            }
        }
        Ok(TriggerChange::Create {
            trigger: Box::new(trigger),
            function: name(funcname)?,
            columns: identifiers(columns)?,
            or_replace: *replace,
        })
    }
}

/// `ENABLE TRIGGER` or `DISABLE TRIGGER`, if it is one.
pub fn switch(kind: AlterTableType, name: &str) -> Option<Alteration> {
    use AlterTableType::{
        AtDisableTrig, AtDisableTrigAll, AtDisableTrigUser, AtEnableAlwaysTrig, AtEnableTrig, AtEnableTrigAll,
        AtEnableTrigUser,
    };
    let is_enabled = matches!(kind, AtEnableTrig | AtEnableAlwaysTrig | AtEnableTrigAll | AtEnableTrigUser);
    let is_switch = is_enabled || matches!(kind, AtDisableTrig | AtDisableTrigAll | AtDisableTrigUser);
    is_switch.then(|| Alteration::SwitchTriggers {
        name: given(name),
        is_enabled,
        is_always: kind == AtEnableAlwaysTrig,
        with_foreign_keys: kind == AtDisableTrigAll,
    })
}

fn on_table(written: &Node) -> Checked<(Name, String)> {
    let mut parts = identifiers(items(written)?)?;
    let trigger = parts.pop().unwrap_or_default();
    Ok((qualified(parts)?, trigger))
}
