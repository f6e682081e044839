//! Lowers the statements that tools send to look after PostgreSQL, and that have nothing to do here.
//!
//! There are no statistics, and old row versions are collected by themselves. Objects have no owners, since any
//! administrator may change any of them, but `pg_dump` names one for each.

use pg_query::NodeEnum;
use pg_query::protobuf::{self as pg, AlterTableType, ObjectType};

use super::names::table_name;
use super::{each, inner, required};
use crate::Tag;
use crate::error::Checked;
use crate::syntax::tree::Statement;

/// None if it is any other statement.
pub fn statement(written: &NodeEnum) -> Checked<Option<Statement>> {
    let (tag, tables) = match written {
        NodeEnum::VacuumStmt(pg::VacuumStmt { rels, is_vacuumcmd, options: _ }) => {
            let tables = each!(rels, VacuumRelation).map(|table| table_name(required(&table?.relation)?));
            (if *is_vacuumcmd { Tag::Vacuum } else { Tag::Analyze }, tables.collect::<Checked<_>>()?)
        }
        NodeEnum::AlterTableStmt(alter) if alter.cmds.iter().all(changes_owner) => match alter.objtype() {
            ObjectType::ObjectSequence => (Tag::AlterSequence, vec![]),
            ObjectType::ObjectView => (Tag::AlterView, vec![]),
            _ => (Tag::AlterTable, vec![]),
        },
        NodeEnum::AlterOwnerStmt(alter) => match alter.object_type() {
            ObjectType::ObjectFunction => (Tag::AlterFunction, vec![]),
            ObjectType::ObjectSchema => (Tag::AlterSchema, vec![]),
            _ => return Ok(None),
        },
        _ => return Ok(None),
    };
    Ok(Some(Statement::Nothing { tag, tables }))
}

fn changes_owner(command: &pg::Node) -> bool {
    matches!(inner(command), Ok(NodeEnum::AlterTableCmd(command)) if command.subtype() == AlterTableType::AtChangeOwner)
}
