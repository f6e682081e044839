//! Lowers the statements that tools send to look after PostgreSQL, and that have nothing to do here.
//!
//! There are no statistics, and old row versions are collected by themselves. Objects have no owners, since any
//! administrator may change any of them, but `pg_dump` names one for each.

use pg_query::NodeEnum;
use pg_query::protobuf::{self as pg, AlterTableType, ObjectType, RoleSpecType};

use super::names::table_name;
use super::{each, function, inner, refuse, required};
use crate::Tag;
use crate::error::Checked;
use crate::syntax::schema_tree::{Owned, Schema};
use crate::syntax::tree::Statement;

/// None if it is any other statement.
pub fn statement(written: &NodeEnum) -> Checked<Option<Statement>> {
    let (tag, object, role) = match written {
        NodeEnum::VacuumStmt(pg::VacuumStmt { rels, is_vacuumcmd, options }) => {
            let is_known = |option: &pg::DefElem| {
                let words =
                    if *is_vacuumcmd { "analyze freeze full skip_locked verbose" } else { "skip_locked verbose" };
                option.arg.is_none() && words.split(' ').any(|word| word == option.defname)
            };
            let has_other_option = each!(options, DefElem).any(|option| !option.is_ok_and(|it| is_known(it)));
            let has_columns = each!(rels, VacuumRelation).any(|table| table.is_ok_and(|it| !it.va_cols.is_empty()));
            let parts = [(has_other_option, "this option"), (has_columns, "a list of columns")];
            refuse(&parts, "Leave it out. VACUUM and ANALYZE have nothing to do here.")?;
            let tables = each!(rels, VacuumRelation).map(|table| table_name(required(&table?.relation)?));
            let tag = if *is_vacuumcmd { Tag::Vacuum } else { Tag::Analyze };
            return Ok(Some(Statement::Nothing { tag, tables: tables.collect::<Checked<_>>()? }));
        }
        NodeEnum::AlterTableStmt(alter) if let Some(owner) = new_owner(&alter.cmds) => {
            let tag = match alter.objtype() {
                ObjectType::ObjectSequence => Tag::AlterSequence,
                ObjectType::ObjectView => Tag::AlterView,
                ObjectType::ObjectMatview => Tag::AlterMaterializedView,
                _ => Tag::AlterTable,
            };
            let name = table_name(required(&alter.relation)?)?;
            (tag, Owned::Relation { name, if_exists: alter.missing_ok }, owner)
        }
        NodeEnum::AlterOwnerStmt(alter) => match (alter.object_type(), alter.object.as_deref().map(inner).transpose()?)
        {
            (
                ObjectType::ObjectFunction | ObjectType::ObjectProcedure | ObjectType::ObjectRoutine,
                Some(NodeEnum::ObjectWithArgs(written)),
            ) => {
                let (name, types) = function::signature(written)?;
                let tag = match alter.object_type() {
                    ObjectType::ObjectProcedure => Tag::AlterProcedure,
                    ObjectType::ObjectRoutine => Tag::AlterRoutine,
                    _ => Tag::AlterFunction,
                };
                (tag, Owned::Function(name, types), required(&alter.newowner)?)
            }
            (ObjectType::ObjectSchema, Some(NodeEnum::String(name))) => {
                (Tag::AlterSchema, Owned::Schema(name.sval.clone()), required(&alter.newowner)?)
            }
            _ => return Ok(None),
        },
        _ => return Ok(None),
    };
    Ok(Some(Statement::Schema(Schema::ChangeOwner { object, owner: owner(role), tag })))
}

/// None is the role that runs the statement.
pub fn owner(role: &pg::RoleSpec) -> Option<String> {
    match role.roletype() {
        RoleSpecType::RolespecCstring => Some(role.rolename.clone()),
        RoleSpecType::RolespecPublic => Some("public".to_owned()),
        _ => None,
    }
}

/// If the only command is `OWNER TO`.
fn new_owner(commands: &[pg::Node]) -> Option<&pg::RoleSpec> {
    match commands {
        [only] if let Ok(NodeEnum::AlterTableCmd(command)) = inner(only) => {
            command.newowner.as_ref().filter(|_| command.subtype() == AlterTableType::AtChangeOwner)
        }
        _ => None,
    }
}
