//! Lowers `ALTER TABLE`.

use pg_query::NodeEnum;
use pg_query::protobuf::{self as pg, AlterTableType, DropBehavior, ObjectType};

use super::names::{given, table_name, type_name};
use super::table::{DEFERRABLE_HINT, deferral};
use super::{Lowering, each, inner, refuse, refused, required};
use crate::error::{Checked, unsupported};
use crate::syntax::schema_tree::{Adoption, Alteration, ColumnChange, Constraints, CreateTable, Schema};
use crate::syntax::tree::Name;

pub const ALTER_HINT: &str = "ALTER TABLE can add, drop, rename and change columns and constraints.";

impl Lowering<'_> {
    pub fn alter_table(self, written: &pg::AlterTableStmt) -> Checked<Schema> {
        let pg::AlterTableStmt { relation, cmds, missing_ok, objtype: _ } = written;
        if written.objtype() != ObjectType::ObjectTable {
            return Err(refused::statement(self.text));
        }
        let name = table_name(required(relation)?)?;
        // The tree does not say where each action is in the text, but they are separated by commas.
        let commas = self.outermost(0..self.text.len()).filter(|(_, piece)| *piece == ",").map(|(at, _)| at + 1);
        let starts = [0].into_iter().chain(commas);
        let lower = |(action, start): (Checked<&Box<_>>, _)| self.alteration(action?, start, &name);
        let alterations = each!(cmds, AlterTableCmd).zip(starts).map(lower).collect::<Checked<_>>()?;
        Ok(Schema::AlterTable { name, if_exists: *missing_ok, alterations })
    }

    pub fn alteration(self, written: &pg::AlterTableCmd, start: usize, table: &Name) -> Checked<Alteration> {
        let pg::AlterTableCmd { name, def, missing_ok, subtype: _, behavior: _, num: _, newowner: _, recurse: _ } =
            written;
        let (name, if_exists, cascade) = (name.clone(), *missing_ok, written.behavior() == DropBehavior::DropCascade);
        let definition = def.as_deref().map(inner).transpose()?;
        let source = |expr, word| self.source_after(expr, start..self.text.len(), &[word]);
        let change = match (written.subtype(), definition) {
            (AlterTableType::AtAddColumn, Some(NodeEnum::ColumnDef(column))) => {
                let mut added = CreateTable::empty(table.clone());
                self.column(column, &mut added)?;
                let (column, constraints) = (Box::new(added.columns.remove(0)), added.constraints);
                return Ok(Alteration::AddColumn { column, if_not_exists: if_exists, constraints });
            }
            (AlterTableType::AtDropColumn, _) => return Ok(Alteration::DropColumn { name, if_exists, cascade }),
            (AlterTableType::AtAddConstraint, Some(NodeEnum::Constraint(it))) if !it.indexname.is_empty() => {
                refuse(&[(it.deferrable || it.initdeferred, "DEFERRABLE")], DEFERRABLE_HINT)?;
                let (index, is_primary) = (it.indexname.clone(), it.contype() == pg::ConstrType::ConstrPrimary);
                return Ok(Alteration::Adopt(Adoption { name: given(&it.conname), index, is_primary }));
            }
            (AlterTableType::AtAddConstraint, Some(NodeEnum::Constraint(constraint))) => {
                let (mut constraints, is_valid) = (Constraints::default(), !constraint.skip_validation);
                self.constraint(constraint, None, &mut constraints)?;
                constraints.foreign_keys.iter_mut().for_each(|key| key.is_valid = is_valid);
                return Ok(Alteration::AddConstraints { constraints, is_valid });
            }
            (AlterTableType::AtDropConstraint, _) => {
                return Ok(Alteration::DropConstraint { name, if_exists, cascade });
            }
            (AlterTableType::AtValidateConstraint, _) => return Ok(Alteration::ValidateConstraint(name)),
            (AlterTableType::AtAlterConstraint, Some(NodeEnum::AtalterConstraint(change)))
                if !change.alter_enforceability && !change.alter_inheritability =>
            {
                return Ok(Alteration::SetDeferral(
                    change.conname.clone(),
                    deferral(change.deferrable, change.initdeferred),
                ));
            }
            (AlterTableType::AtSetRelOptions, Some(NodeEnum::List(options))) => {
                return Ok(Alteration::SetOptions(self.table_options(&options.items)?));
            }
            (AlterTableType::AtAlterColumnType, Some(NodeEnum::ColumnDef(column))) => {
                refuse(&[(column.coll_clause.is_some(), "COLLATE")], "Leave it out.")?;
                let using = column.raw_default.as_deref().map(|using| source(using, "using")).transpose()?;
                ColumnChange::SetType { to: type_name(required(&column.type_name)?)?, using }
            }
            (AlterTableType::AtColumnDefault, _) => {
                ColumnChange::SetDefault(def.as_deref().map(|default| source(default, "default")).transpose()?)
            }
            (AlterTableType::AtSetExpression, Some(_)) => ColumnChange::SetExpression(source(required(def)?, "(")?),
            (AlterTableType::AtDropExpression, _) => ColumnChange::DropExpression { if_exists },
            (AlterTableType::AtSetNotNull, _) => ColumnChange::SetNotNull,
            (AlterTableType::AtDropNotNull, _) => ColumnChange::DropNotNull,
            (AlterTableType::AtAddIdentity, Some(NodeEnum::Constraint(identity))) => {
                ColumnChange::AddIdentity(Box::new(self.identity(identity)?))
            }
            (AlterTableType::AtSetIdentity, Some(NodeEnum::List(options))) => {
                ColumnChange::SetIdentity(Box::new(self.generator(&options.items)?))
            }
            (AlterTableType::AtDropIdentity, _) => ColumnChange::DropIdentity { if_exists },
            (kind, _) if let Some(switch) = super::trigger::switch(kind, &name) => return Ok(switch),
            (other, _) => {
                let action = refused::words_of(other.as_str_name().trim_start_matches("AT_"));
                return Err(unsupported(format!("ALTER TABLE ... {}", action.to_uppercase()), ALTER_HINT));
            }
        };
        Ok(Alteration::Column(name, change))
    }
}
