//! Tells apart the statements that the engine runs.

use pg_query::NodeEnum;
use pg_query::protobuf::{self as pg, DropBehavior, ObjectType};

use super::names::{identifiers, name};
use super::{Lowering, each, inner, items, objects, refuse, refused, required, role};
use crate::error::{Checked, unsupported};
use crate::syntax::schema_tree::Schema;
use crate::syntax::tree::{Data, Expr, NOTIFY, Statement};

impl Lowering<'_> {
    pub fn statement(self, written: &NodeEnum) -> Checked<Statement> {
        if let Some(statement) = super::upkeep::statement(written)? {
            return Ok(statement);
        } else if let Some(statement) = self.type_statement(written)? {
            return Ok(Statement::Schema(Schema::Type(statement)));
        } else if let Some(statement) = self.publication_statement(written)? {
            return Ok(Statement::Schema(Schema::Publication(statement)));
        } else if let Some(statement) = self.trigger_statement(written)? {
            return Ok(Statement::Schema(statement));
        }
        Ok(match written {
            NodeEnum::CreateStmt(create) => Statement::Schema(Schema::CreateTable(self.create_table(create)?)),
            NodeEnum::AlterTableStmt(alter) => Statement::Schema(self.alter_table(alter)?),
            NodeEnum::RenameStmt(rename) => Statement::Schema(self.rename(rename)?),
            NodeEnum::AlterObjectSchemaStmt(alter) => Statement::Schema(self.set_schema(alter)?),
            NodeEnum::TruncateStmt(truncate) => Statement::Schema(objects::truncate(truncate)?),
            NodeEnum::CreateSeqStmt(create) => Statement::Schema(self.create_sequence(create)?),
            NodeEnum::AlterSeqStmt(alter) => Statement::Schema(self.alter_sequence(alter)?),
            NodeEnum::ViewStmt(create) => Statement::Schema(self.create_view(create)?),
            NodeEnum::CreateTableAsStmt(create) => self.create_from(create)?,
            NodeEnum::RefreshMatViewStmt(refresh) => super::derived::refresh(refresh)?,
            NodeEnum::LockStmt(lock) => Statement::Lock(objects::lock(lock)?),
            NodeEnum::NotifyStmt(pg::NotifyStmt { conditionname, payload, payload_location: _ }) => {
                let arguments = [conditionname, payload].map(|text| Expr::String(text.clone()));
                Statement::Notify(Expr::call(NOTIFY, arguments.into()))
            }
            NodeEnum::CreateExtensionStmt(create) => Statement::Schema(self.create_extension(create)?),
            NodeEnum::CreateSchemaStmt(create) => Statement::Schema(objects::create_schema(create)?),
            NodeEnum::CommentStmt(comment) => Statement::Schema(self.comment(comment)?),
            NodeEnum::ConstraintsSetStmt(set) => objects::set_constraints(set)?,
            NodeEnum::IndexStmt(create) => Statement::Schema(self.create_index(create)?),
            NodeEnum::CreateFunctionStmt(create) => Statement::Schema(Schema::CreateFunction(self.function(create)?)),
            NodeEnum::DropStmt(drop) => Statement::Schema(self.drop(drop)?),
            NodeEnum::CreateRoleStmt(create) => Statement::Role(role::create(create)?),
            NodeEnum::AlterRoleStmt(alter) => Statement::Role(role::alter(alter)?),
            NodeEnum::AlterRoleSetStmt(alter) => {
                refuse(&[(!alter.database.is_empty(), "ALTER ROLE ... IN DATABASE")], "Leave out IN DATABASE.")?;
                let role = alter.role.as_ref().map(role::role_name).transpose()?;
                let set = self.set(required(&alter.setstmt)?)?;
                match role.as_ref().map(|role| role::limit(role, set)).transpose()?.flatten() {
                    Some(limit) => Statement::Role(limit),
                    None => Statement::Schema(self.stored_setting(role, &alter.setstmt, crate::Tag::AlterRole)?),
                }
            }
            NodeEnum::AlterDatabaseSetStmt(alter) => {
                refuse(&[(alter.dbname != "tidemark", "another database")], "The only one is called tidemark.")?;
                Statement::Schema(self.stored_setting(None, &alter.setstmt, crate::Tag::AlterDatabase)?)
            }
            NodeEnum::DropRoleStmt(drop) => Statement::Role(role::drop(drop)?),
            NodeEnum::GrantRoleStmt(grant) => Statement::Role(role::grant(grant)?),
            NodeEnum::GrantStmt(grant) => Statement::Schema(Schema::Grant(super::grant::grant(grant)?)),
            NodeEnum::AlterFunctionStmt(alter) => Statement::Schema(self.alter_function(alter)?),
            NodeEnum::ExplainStmt(explain) => self.explain(explain)?,
            NodeEnum::CallStmt(call) => Statement::Call(Box::new(self.call(required(&call.funccall)?)?)),
            NodeEnum::DoStmt(block) => Statement::Do(self.anonymous_block(block)?),
            NodeEnum::CopyStmt(copy) => Statement::Data(Data::Insert(Box::new(self.copy_insert(copy)?))),
            other => Statement::Data(self.data(other)?),
        })
    }

    pub fn data(self, written: &NodeEnum) -> Checked<Data> {
        match written {
            NodeEnum::SelectStmt(select) => self.whole_query(select),
            NodeEnum::InsertStmt(insert) => self.insert(insert),
            NodeEnum::UpdateStmt(update) => self.update(update),
            NodeEnum::DeleteStmt(delete) => self.delete(delete),
            NodeEnum::MergeStmt(merge) => self.merge(merge),
            _ => Err(refused::statement(self.text)),
        }
    }

    fn drop(self, written: &pg::DropStmt) -> Checked<Schema> {
        let pg::DropStmt { objects, missing_ok, remove_type: _, behavior: _, concurrent: _ } = written;
        let (if_exists, cascade) = (*missing_ok, written.behavior() == DropBehavior::DropCascade);
        let names = || objects.iter().map(|object| name(items(object)?)).collect::<Checked<_>>();
        Ok(match written.remove_type() {
            ObjectType::ObjectSchema => Schema::DropNamespaces { names: identifiers(objects)?, if_exists, cascade },
            ObjectType::ObjectExtension => Schema::DropExtensions { names: identifiers(objects)?, if_exists, cascade },
            kind @ (ObjectType::ObjectFunction | ObjectType::ObjectProcedure | ObjectType::ObjectRoutine) => {
                let are_procedures = super::function::are_procedures(kind);
                let functions = each!(objects, ObjectWithArgs).map(|function| super::function::signature(function?));
                Schema::DropFunctions {
                    functions: functions.collect::<Checked<_>>()?,
                    are_procedures,
                    if_exists,
                    cascade,
                }
            }
            kind => Schema::DropRelations { kind: self.relation_kind(kind)?, names: names()?, if_exists, cascade },
        })
    }

    /// There are no costs, and nothing more for `VERBOSE` to add.
    fn explain(self, pg::ExplainStmt { query, options }: &pg::ExplainStmt) -> Checked<Statement> {
        let mut is_run = false;
        for option in each!(options, DefElem) {
            let option = option?;
            match (option.defname.as_str(), self.plain_value(option.arg.as_deref())?.as_str()) {
                ("analyze", value) => is_run = !matches!(value, "off" | "false" | "0"),
                ("costs" | "verbose" | "timing" | "summary" | "buffers", _)
                | ("format", "text")
                | (_, "off" | "false") => {}
                (name, _) => {
                    let hint = "EXPLAIN shows the plan as text. It takes ANALYZE.";
                    return Err(unsupported(format!("EXPLAIN {}", name.to_uppercase()), hint));
                }
            }
        }
        Ok(Statement::Explain(self.data(inner(required(query)?)?)?, is_run))
    }
}
