//! Lowers the statements on enums, composite types and domains.

use pg_query::protobuf::{self as pg, ConstrType, DropBehavior, ObjectType};
use pg_query::{Node, NodeEnum};

use super::expression::check_collation;
use super::names::{given, identifiers, name, table_name, type_name};
use super::{Lowering, each, inner, items, refuse, required, upkeep};
use crate::catalog::Check;
use crate::error::{Checked, syntax_error, unsupported};
use crate::syntax::schema_tree::Renaming;
use crate::syntax::tree::Name;
use crate::syntax::type_tree::{TypeChange, TypeDefinition, TypeStatement};

impl Lowering<'_> {
    /// None if it is about anything else.
    pub fn type_statement(self, written: &NodeEnum) -> Checked<Option<TypeStatement>> {
        use ObjectType::{ObjectAttribute, ObjectDomain, ObjectDomconstraint, ObjectType as ObjectAnyType};
        let is_type = |kind| matches!(kind, ObjectAnyType | ObjectDomain);
        let (name, kind, change) = match written {
            NodeEnum::CreateEnumStmt(pg::CreateEnumStmt { type_name, vals }) => {
                return Ok(Some(TypeStatement::Create(name(type_name)?, TypeDefinition::Enum(identifiers(vals)?))));
            }
            NodeEnum::CompositeTypeStmt(pg::CompositeTypeStmt { typevar, coldeflist }) => {
                let field = |field: &pg::ColumnDef| {
                    field.coll_clause.iter().try_for_each(|it| check_collation(&it.collname))?;
                    Ok((field.colname.clone(), type_name(required(&field.type_name)?)?))
                };
                let fields = each!(coldeflist, ColumnDef).map(|it| field(it?)).collect::<Checked<_>>()?;
                return Ok(Some(TypeStatement::Create(
                    table_name(required(typevar)?)?,
                    TypeDefinition::Composite(fields),
                )));
            }
            NodeEnum::CreateDomainStmt(create) => return self.create_domain(create).map(Some),
            NodeEnum::DropStmt(drop) if is_type(drop.remove_type()) => {
                return Ok(Some(TypeStatement::Drop {
                    names: each!(&drop.objects, TypeName).map(|it| type_name(it?)).collect::<Checked<_>>()?,
                    is_domain: drop.remove_type() == ObjectDomain,
                    if_exists: drop.missing_ok,
                    cascade: drop.behavior() == DropBehavior::DropCascade,
                }));
            }
            NodeEnum::AlterEnumStmt(alter) => (name(&alter.type_name)?, ObjectAnyType, self.alter_enum(alter)),
            NodeEnum::AlterDomainStmt(alter) => (name(&alter.type_name)?, ObjectDomain, self.alter_domain(alter)?),
            NodeEnum::AlterTableStmt(alter) if alter.objtype() == ObjectAnyType => {
                let name = table_name(required(&alter.relation)?)?;
                let changes = each!(&alter.cmds, AlterTableCmd).map(|it| self.alteration(it?, 0, &name));
                let changes = changes.collect::<Checked<_>>()?;
                (name, ObjectAnyType, TypeChange::Fields(changes))
            }
            NodeEnum::RenameStmt(rename) => {
                let (old, new) = (rename.subname.clone(), rename.newname.clone());
                let (name, kind, renaming) = match rename.rename_type() {
                    kind if is_type(kind) => (named(&rename.object)?, kind, Renaming::To(new)),
                    ObjectDomconstraint => (named(&rename.object)?, ObjectDomain, Renaming::Constraint { old, new }),
                    ObjectAttribute => {
                        (table_name(required(&rename.relation)?)?, ObjectAnyType, Renaming::Column { old, new })
                    }
                    _ => return Ok(None),
                };
                (name, kind, TypeChange::Rename(renaming))
            }
            NodeEnum::AlterObjectSchemaStmt(alter) if is_type(alter.object_type()) => (
                named(&alter.object)?,
                alter.object_type(),
                TypeChange::Rename(Renaming::ToSchema(alter.newschema.clone())),
            ),
            NodeEnum::AlterOwnerStmt(alter) if is_type(alter.object_type()) => (
                named(&alter.object)?,
                alter.object_type(),
                TypeChange::Owner(upkeep::owner(required(&alter.newowner)?)),
            ),
            NodeEnum::CommentStmt(comment) if is_type(comment.objtype()) => {
                (named(&comment.object)?, comment.objtype(), TypeChange::Comment(given(&comment.comment)))
            }
            _ => return Ok(None),
        };
        Ok(Some(TypeStatement::Alter { name, is_domain: kind == ObjectDomain, change }))
    }

    /// A label may be empty, so only the words tell the forms apart.
    fn alter_enum(self, written: &pg::AlterEnumStmt) -> TypeChange {
        let pg::AlterEnumStmt {
            old_val,
            new_val,
            new_val_neighbor,
            new_val_is_after,
            skip_if_new_val_exists,
            type_name: _,
        } = written;
        let words = self.outermost(0..self.text.len()).map(|(_, word)| word);
        let later = Vec::from_iter(words.skip_while(|word| !word.ends_with(['\'', '$'])));
        let has = |wanted: &str| later.iter().any(|word| word.eq_ignore_ascii_case(wanted));
        if has("to") {
            return TypeChange::RenameLabel { old: old_val.clone(), new: new_val.clone() };
        }
        let neighbour = (has("before") || has("after")).then(|| new_val_neighbor.clone());
        TypeChange::AddLabel {
            label: new_val.clone(),
            neighbour,
            is_after: *new_val_is_after,
            if_not_exists: *skip_if_new_val_exists,
        }
    }

    fn create_domain(self, written: &pg::CreateDomainStmt) -> Checked<TypeStatement> {
        let pg::CreateDomainStmt { domainname, type_name: base, coll_clause, constraints } = written;
        coll_clause.iter().try_for_each(|it| check_collation(&it.collname))?;
        let constraints = each!(constraints, Constraint).collect::<Checked<Vec<_>>>()?;
        let (mut not_null, mut default, mut checks) = (None, None, Vec::new());
        for (index, constraint) in constraints.iter().enumerate() {
            match constraint.contype() {
                kind @ (ConstrType::ConstrNull | ConstrType::ConstrNotnull) => {
                    let is_barred = kind == ConstrType::ConstrNotnull;
                    if not_null.replace(is_barred) == Some(!is_barred) {
                        return Err(syntax_error("conflicting NULL/NOT NULL constraints"));
                    }
                }
                ConstrType::ConstrDefault if default.is_some() => {
                    return Err(syntax_error("multiple default expressions"));
                }
                ConstrType::ConstrDefault => {
                    let end = constraints.get(index + 1).map_or(self.text.len(), |next| next.location as usize);
                    let within = constraint.location as usize..end;
                    default = Some(self.source_after(required(&constraint.raw_expr)?, within, &["default"])?);
                }
                _ => checks.push(self.domain_check(constraint)?),
            }
        }
        let (base, not_null) = (type_name(required(base)?)?, not_null == Some(true));
        Ok(TypeStatement::Create(name(domainname)?, TypeDefinition::Domain { base, not_null, default, checks }))
    }

    fn alter_domain(self, written: &pg::AlterDomainStmt) -> Checked<TypeChange> {
        let pg::AlterDomainStmt { subtype, name, def, missing_ok, type_name: _, behavior: _ } = written;
        Ok(match (subtype.as_str(), def.as_deref().map(inner).transpose()?) {
            ("T", _) => {
                let source = |default| self.source_after(default, 0..self.text.len(), &["default"]);
                TypeChange::SetDefault(def.as_deref().map(source).transpose()?)
            }
            ("N" | "O", _) => TypeChange::SetNotNull(subtype == "O"),
            ("C", Some(NodeEnum::Constraint(check))) => TypeChange::AddCheck(self.domain_check(check)?),
            ("X", _) => TypeChange::DropCheck { name: name.clone(), if_exists: *missing_ok },
            ("V", _) => TypeChange::ValidateCheck(name.clone()),
            _ => return Err(unsupported("this form of ALTER DOMAIN", "Make another domain.")),
        })
    }

    fn domain_check(self, written: &pg::Constraint) -> Checked<Check> {
        if written.contype() != ConstrType::ConstrCheck {
            return Err(syntax_error("only NOT NULL, DEFAULT and CHECK are possible for domains"));
        }
        refuse(&[(written.is_no_inherit, "NO INHERIT")], "Leave it out.")?;
        let source = self.source_after(required(&written.raw_expr)?, self.rest_from(written.location), &["("])?;
        Ok(Check { name: written.conname.clone(), source, is_not_valid: written.skip_validation })
    }
}

fn named(object: &Option<Box<Node>>) -> Checked<Name> {
    match inner(required(object)?)? {
        NodeEnum::TypeName(written) => name(&written.names),
        _ => name(items(required(object)?)?),
    }
}
