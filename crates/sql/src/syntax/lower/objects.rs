//! Lowers the short statements on the catalog: renames, `TRUNCATE`, views, schemas, comments and `SET CONSTRAINTS`.

use pg_query::NodeEnum;
use pg_query::protobuf::{self as pg, DropBehavior, ObjectType, ViewCheckOption};

use super::names::{given, identifiers, name, qualified, table_name};
use super::{Lowering, each, function, inner, items, refuse, refused, required};
use crate::error::{Checked, unsupported};
use crate::setting::{TEXT_KEYS_NAME_OWNERS, inherited, parse_bool};
use crate::syntax::schema_tree::{CommentSubject, CreateView, RelationKind, Renaming, Schema};
use crate::syntax::tree::{Expr, LOCK_TABLE, Statement};
use crate::{Command, Tag};

impl Lowering<'_> {
    pub fn rename(self, written: &pg::RenameStmt) -> Checked<Schema> {
        #[rustfmt::skip]
        let pg::RenameStmt {
            relation, subname, newname, missing_ok, rename_type: _, relation_type: _, object: _, behavior: _,
        } = written;
        let (old, new) = (subname.clone(), newname.clone());
        let (kind, renaming) = match written.rename_type() {
            ObjectType::ObjectColumn => (written.relation_type(), Renaming::Column { old, new }),
            ObjectType::ObjectTabconstraint => (ObjectType::ObjectTable, Renaming::Constraint { old, new }),
            kind => (kind, Renaming::To(new)),
        };
        let (kind, name) = (self.relation_kind(kind)?, table_name(required(relation)?)?);
        Ok(Schema::Rename { kind, name, if_exists: *missing_ok, renaming })
    }

    pub fn set_schema(self, written: &pg::AlterObjectSchemaStmt) -> Checked<Schema> {
        let pg::AlterObjectSchemaStmt { relation, newschema, missing_ok, object_type: _, object: _ } = written;
        let (kind, name) = (self.relation_kind(written.object_type())?, table_name(required(relation)?)?);
        Ok(Schema::Rename { kind, name, if_exists: *missing_ok, renaming: Renaming::ToSchema(newschema.clone()) })
    }

    pub fn create_view(self, written: &pg::ViewStmt) -> Checked<Schema> {
        let pg::ViewStmt { view, aliases, query, replace, options, with_check_option: _ } = written;
        let has_check = written.with_check_option() != ViewCheckOption::NoCheckOption;
        refuse(&[(has_check, "WITH CHECK OPTION")], "Leave it out.")?;
        let widths = self.view_widths(options)?;
        let mut head = self.outermost(0..self.rest_from(required(view)?.location).start);
        let is_recursive = head.any(|(_, word)| word.eq_ignore_ascii_case("recursive"));
        refuse(&[(is_recursive, "CREATE RECURSIVE VIEW")], "Write WITH RECURSIVE in the view's query.")?;
        self.query(inner(required(query)?)?)?;
        let start = self.end_of_first(self.rest_from(required(view)?.location), &["as"])?;
        Ok(Schema::CreateView(CreateView {
            name: table_name(required(view)?)?,
            or_replace: *replace,
            columns: identifiers(aliases)?,
            source: self.text_until_closed(start..self.text.len()).to_owned(),
            widths,
        }))
    }

    /// See [`CreateView::widths`].
    pub fn view_widths(self, options: &[pg::Node]) -> Checked<Vec<(String, usize)>> {
        let width = |option: &pg::DefElem| {
            let value = self.plain_value(option.arg.as_deref()).ok()?;
            let (count, relation) = value.split_once(" of ")?;
            Some((relation.to_owned(), count.parse().ok()?)).filter(|_| options.iter().all(is_width))
        };
        let other = || unsupported("CREATE VIEW ... WITH", "Leave it out.");
        each!(options, DefElem).map(|option| width(option?).ok_or_else(other)).collect()
    }

    pub fn create_extension(self, written: &pg::CreateExtensionStmt) -> Checked<Schema> {
        let pg::CreateExtensionStmt { extname, if_not_exists, options } = written;
        let (mut schema, mut version) = (None, None);
        for option in each!(options, DefElem) {
            let option = option?;
            match option.defname.as_str() {
                "schema" => schema = Some(self.plain_value(option.arg.as_deref())?),
                "new_version" => version = Some(self.plain_value(option.arg.as_deref())?),
                // None needs another.
                "cascade" => {}
                _ => return Err(unsupported("this option of CREATE EXTENSION", "Leave it out.")),
            }
        }
        Ok(Schema::CreateExtension { name: extname.clone(), schema, version, if_not_exists: *if_not_exists })
    }

    pub fn comment(self, written: &pg::CommentStmt) -> Checked<Schema> {
        let pg::CommentStmt { object, comment, objtype: _ } = written;
        let object = required(object)?;
        let part_of_table = || {
            let mut parts = identifiers(items(object)?)?;
            let part = parts.pop().unwrap_or_default();
            qualified(parts).map(|table| (table, part))
        };
        let subject = match (written.objtype(), inner(object)?) {
            (ObjectType::ObjectSchema, NodeEnum::String(schema)) => CommentSubject::Schema(schema.sval.clone()),
            (ObjectType::ObjectExtension, NodeEnum::String(name)) => CommentSubject::Extension(name.sval.clone()),
            (
                ObjectType::ObjectFunction | ObjectType::ObjectProcedure | ObjectType::ObjectRoutine,
                NodeEnum::ObjectWithArgs(written),
            ) => function::signature(written).map(|(name, types)| CommentSubject::Function(name, types))?,
            (ObjectType::ObjectColumn, _) => {
                part_of_table().map(|(table, name)| CommentSubject::Column(table, name))?
            }
            (ObjectType::ObjectTabconstraint, _) => {
                part_of_table().map(|(table, name)| CommentSubject::Constraint(table, name))?
            }
            (kind, _) => CommentSubject::Relation(self.relation_kind(kind)?, name(items(object)?)?),
        };
        Ok(Schema::Comment(subject, given(comment)))
    }

    /// `ALTER ROLE ... SET` or `ALTER DATABASE ... SET`.
    pub fn stored_setting(self, role: Option<String>, set: &Option<pg::VariableSetStmt>, tag: Tag) -> Checked<Schema> {
        let value = match self.set(required(set)?)? {
            Command::Set { name, value, .. } if name == TEXT_KEYS_NAME_OWNERS => value,
            Command::Reset(name) if name.as_ref().is_none_or(|name| name == TEXT_KEYS_NAME_OWNERS) => None,
            Command::Set { name, .. }
                if [crate::setting::COUNTERS, crate::setting::LOOKUPS_MAY_LAPSE].contains(&&*name) =>
            {
                let hint = "It changes what a read promises, so each application must ask for it: with SET, or with options=-c in its connection string.";
                return Err(unsupported(format!("storing {name} for a role or the database"), hint));
            }
            Command::Set { name, .. } | Command::Reset(Some(name)) if inherited(&name).is_some() => {
                let hint = "Set it for one role, or for all under [settings] in the cluster file.";
                return Err(unsupported(format!("storing {name} for the database"), hint));
            }
            _ => {
                return Err(unsupported(
                    "storing this setting",
                    "Give it in the connection string: options=-c name=value.",
                ));
            }
        };
        let names_owners = value.map(|value| parse_bool(TEXT_KEYS_NAME_OWNERS, &value)).transpose()?;
        Ok(Schema::SetTextKeyRule { role, names_owners, tag })
    }

    pub fn relation_kind(self, kind: ObjectType) -> Checked<RelationKind> {
        match kind {
            ObjectType::ObjectTable => Ok(RelationKind::Table),
            ObjectType::ObjectIndex => Ok(RelationKind::Index),
            ObjectType::ObjectView => Ok(RelationKind::View),
            ObjectType::ObjectMatview => Ok(RelationKind::MaterializedView),
            ObjectType::ObjectSequence => Ok(RelationKind::Sequence),
            _ => Err(refused::statement(self.text)),
        }
    }
}

pub fn is_width(option: &pg::Node) -> bool {
    matches!(&option.node, Some(NodeEnum::DefElem(it)) if it.defnamespace == "tidemark" && it.defname == "sees_columns")
}

pub fn lock(pg::LockStmt { relations, mode, nowait }: &pg::LockStmt) -> Checked<Expr> {
    let take = |table: Checked<&pg::RangeVar>| {
        let arguments = [Expr::Name(table_name(table?)?), Expr::Number(mode.to_string()), Expr::Boolean(!nowait)];
        Ok(Expr::call(LOCK_TABLE, arguments.into()))
    };
    Ok(Expr::And(each!(relations, RangeVar).map(take).collect::<Checked<_>>()?))
}

pub fn truncate(written: &pg::TruncateStmt) -> Checked<Schema> {
    let pg::TruncateStmt { relations, restart_seqs, behavior: _ } = written;
    let names = each!(relations, RangeVar).map(|table| table_name(table?)).collect::<Checked<_>>()?;
    Ok(Schema::Truncate {
        names,
        restarts_sequences: *restart_seqs,
        cascade: written.behavior() == DropBehavior::DropCascade,
    })
}

pub fn create_schema(written: &pg::CreateSchemaStmt) -> Checked<Schema> {
    let pg::CreateSchemaStmt { schemaname, authrole, schema_elts, if_not_exists } = written;
    let owner = authrole.as_ref().and_then(|role| given(&role.rolename));
    let name = given(schemaname).or_else(|| owner.clone());
    let clauses =
        [(!schema_elts.is_empty(), "objects inside CREATE SCHEMA"), (name.is_none(), "a schema without a name")];
    refuse(&clauses, "Name the schema, and make each object by a statement of its own.")?;
    Ok(Schema::CreateNamespace { name: name.unwrap_or_default(), owner, if_not_exists: *if_not_exists })
}

pub fn set_constraints(
    pg::ConstraintsSetStmt { constraints, deferred }: &pg::ConstraintsSetStmt,
) -> Checked<Statement> {
    let names = each!(constraints, RangeVar).map(|name| table_name(name?)).collect::<Checked<_>>()?;
    Ok(Statement::SetConstraints { names, is_deferred: *deferred })
}
