//! Lowers `ALTER TABLE`.

use pg_query::NodeEnum;
use pg_query::protobuf::{self as pg, AlterTableType, ObjectType};

use super::names::table_name;
use super::{Lowering, each, inner, refused, required, unexpected};
use crate::error::{Checked, unsupported};
use crate::syntax::schema_tree::{Alteration, CreateTable, Schema};
use crate::syntax::tree::Name;

pub const ALTER_HINT: &str = "ALTER TABLE can ADD COLUMN, ADD UNIQUE, ADD CHECK ... NOT VALID, DROP CONSTRAINT, and SET DEFAULT, DROP DEFAULT or DROP NOT NULL on a column.";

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

    /// Only what no existing row can contradict.
    fn alteration(self, written: &pg::AlterTableCmd, start: usize, table: &Name) -> Checked<Alteration> {
        // Nothing can depend on a constraint, so CASCADE changes nothing.
        let pg::AlterTableCmd { name, def, missing_ok, subtype: _, behavior: _, num: _, newowner: _, recurse: _ } =
            written;
        let mut added = CreateTable::empty(table.clone());
        Ok(match (written.subtype(), def.as_deref()) {
            (AlterTableType::AtAddColumn, Some(definition)) => {
                let NodeEnum::ColumnDef(column) = inner(definition)? else { return Err(unexpected(definition)) };
                self.column(column, &mut added)?;
                if !added.primary_keys.is_empty() {
                    return Err(unsupported("adding a column to the primary key", ALTER_HINT));
                }
                let (column, checks, uniques) = (added.columns.remove(0), added.checks, added.uniques);
                Alteration::AddColumn { column, if_not_exists: *missing_ok, checks, uniques }
            }
            (AlterTableType::AtAddConstraint, Some(definition)) => {
                let NodeEnum::Constraint(constraint) = inner(definition)? else { return Err(unexpected(definition)) };
                self.constraint(constraint, None, &mut added)?;
                match (added.uniques.pop(), added.checks.pop()) {
                    (Some(unique), _) => Alteration::AddUnique(unique),
                    (_, Some(check)) if constraint.skip_validation => Alteration::AddCheck(check),
                    (_, Some(_)) => {
                        let hint = "Older rows at other sites cannot be checked from here. Add NOT VALID to check only new writes.";
                        return Err(unsupported("ALTER TABLE ... ADD CHECK", hint));
                    }
                    (None, None) => return Err(unsupported("ALTER TABLE ... ADD PRIMARY KEY", ALTER_HINT)),
                }
            }
            (AlterTableType::AtColumnDefault, default) => {
                let source = |default| self.source_after(default, start..self.text.len(), &["default"]);
                Alteration::SetDefault { column: name.clone(), default: default.map(source).transpose()? }
            }
            (AlterTableType::AtDropNotNull, _) => Alteration::DropNotNull { column: name.clone() },
            (AlterTableType::AtDropConstraint, _) => {
                Alteration::DropConstraint { name: name.clone(), if_exists: *missing_ok }
            }
            (other, _) => {
                let action = refused::words_of(other.as_str_name().trim_start_matches("AT_"));
                return Err(unsupported(format!("ALTER TABLE ... {}", action.to_uppercase()), ALTER_HINT));
            }
        })
    }
}
