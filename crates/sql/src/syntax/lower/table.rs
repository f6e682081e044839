//! Lowers `CREATE TABLE`, with the columns and constraints that `ALTER TABLE` shares.

use pg_query::NodeEnum;
use pg_query::protobuf::{self as pg, ConstrType, OnCommitAction};

use super::names::{given, identifiers, table_name, type_name};
use super::{Lowering, each, inner, refuse, required};
use crate::catalog::Check;
use crate::error::{Checked, fail, sqlstate, syntax_error, unsupported};
use crate::syntax::schema_tree::{ColumnDefinition, CreateTable, IndexDefinition, IndexKind};

pub const COLUMNS_MAX: usize = 1600;
const CONSTRAINTS_HINT: &str = "A table may have PRIMARY KEY, UNIQUE, NOT NULL, DEFAULT and CHECK.";

impl Lowering<'_> {
    pub fn create_table(self, written: &pg::CreateStmt) -> Checked<CreateTable> {
        #[rustfmt::skip]
        let pg::CreateStmt {
            relation, table_elts, inh_relations, partbound, partspec, of_typename, options, tablespacename,
            access_method, if_not_exists, oncommit: _, constraints: _, nnconstraints: _,
        } = written;
        let clauses = [
            (partbound.is_some() || partspec.is_some(), "PARTITION"),
            (!inh_relations.is_empty(), "INHERITS"),
            (of_typename.is_some(), "CREATE TABLE ... OF"),
            (!options.is_empty(), "WITH"),
            (!tablespacename.is_empty(), "TABLESPACE"),
            (!access_method.is_empty(), "USING"),
            (written.oncommit() != OnCommitAction::OncommitNoop, "ON COMMIT"),
        ];
        refuse(&clauses, "Leave it out.")?;
        let name = table_name(required(relation)?)?;
        let mut table = CreateTable { if_not_exists: *if_not_exists, ..CreateTable::empty(name) };
        for element in table_elts {
            match inner(element)? {
                NodeEnum::ColumnDef(column) => self.column(column, &mut table)?,
                NodeEnum::Constraint(constraint) => self.constraint(constraint, None, &mut table)?,
                _ => return Err(unsupported("LIKE", "List the columns.")),
            }
        }
        Ok(table)
    }

    /// Adds a column to `table`, with the constraints that are written after it.
    pub fn column(self, written: &pg::ColumnDef, table: &mut CreateTable) -> Checked<()> {
        // The other fields are for later passes.
        #[rustfmt::skip]
        let pg::ColumnDef {
            colname, type_name: of, compression, storage_name, coll_clause, constraints, fdwoptions, ..
        } = written;
        let clauses = [
            (!compression.is_empty(), "COMPRESSION"),
            (!storage_name.is_empty(), "STORAGE"),
            (coll_clause.is_some(), "COLLATE"),
            (!fdwoptions.is_empty(), "OPTIONS"),
        ];
        refuse(&clauses, CONSTRAINTS_HINT)?;
        let type_name = type_name(required(of)?)?;
        let mut column = ColumnDefinition { name: colname.clone(), type_name, not_null: false, default: None };
        let constraints = each!(constraints, Constraint).collect::<Checked<Vec<_>>>()?;
        let mut nullable = false;
        for (index, constraint) in constraints.iter().enumerate() {
            match constraint.contype() {
                ConstrType::ConstrNull => nullable = true,
                ConstrType::ConstrNotnull if !constraint.is_no_inherit => column.not_null = true,
                ConstrType::ConstrDefault if column.default.is_some() => {
                    return Err(syntax_error(format!("multiple default values specified for column \"{colname}\"")));
                }
                ConstrType::ConstrDefault => {
                    let end = constraints.get(index + 1).map_or(self.text.len(), |next| next.location as usize);
                    let within = constraint.location as usize..end;
                    column.default = Some(self.source_after(required(&constraint.raw_expr)?, within, &["default"])?);
                }
                _ => self.constraint(constraint, Some(colname), table)?,
            }
        }
        if nullable && column.not_null {
            return Err(syntax_error(format!("conflicting NULL/NOT NULL declarations for column \"{colname}\"")));
        }
        table.columns.push(column);
        check_size(table)
    }

    /// Adds a constraint to `table`. It may stand after a `column` of its own. The caller looks at `NOT VALID`.
    pub fn constraint(self, written: &pg::Constraint, column: Option<&str>, table: &mut CreateTable) -> Checked<()> {
        // The other fields belong to the kinds that are refused below.
        #[rustfmt::skip]
        let pg::Constraint {
            conname, deferrable, initdeferred, is_enforced, is_no_inherit, raw_expr, nulls_not_distinct, keys,
            without_overlaps, including, options, indexname, indexspace, location, ..
        } = written;
        let clauses = [
            (*deferrable || *initdeferred, "DEFERRABLE"),
            (*is_no_inherit, "NO INHERIT"),
            (*nulls_not_distinct, "NULLS NOT DISTINCT"),
            (*without_overlaps, "WITHOUT OVERLAPS"),
            (!including.is_empty(), "INCLUDE"),
            (!indexname.is_empty() || !indexspace.is_empty(), "USING INDEX"),
        ];
        let columns = || column.map_or_else(|| identifiers(keys), |column| Ok(vec![column.to_owned()]));
        match written.contype() {
            ConstrType::ConstrPrimary => table.primary_keys.push((given(conname), columns()?)),
            ConstrType::ConstrUnique => {
                let (name, columns) = (given(conname), columns()?);
                table.uniques.push(IndexDefinition { name, columns, kind: IndexKind::Constraint });
            }
            ConstrType::ConstrCheck if *is_enforced => {
                let source = self.source_after(required(raw_expr)?, self.rest_from(*location), &["("])?;
                table.checks.push(Check { name: conname.clone(), source });
            }
            // These only spell out the default.
            ConstrType::ConstrAttrNotDeferrable | ConstrType::ConstrAttrImmediate => {}
            other => return Err(unsupported(constraint_words(other), CONSTRAINTS_HINT)),
        }
        refuse(&clauses, CONSTRAINTS_HINT)?;
        refuse(&[(!options.is_empty(), "WITH")], CONSTRAINTS_HINT)?;
        check_size(table)
    }
}

fn check_size(table: &CreateTable) -> Checked<()> {
    if table.columns.len().max(table.checks.len()).max(table.uniques.len()) > COLUMNS_MAX {
        let message = format!("tables can have at most {COLUMNS_MAX} columns or constraints");
        return Err(fail(sqlstate::TOO_MANY_COLUMNS, message));
    }
    Ok(())
}

fn constraint_words(kind: ConstrType) -> &'static str {
    match kind {
        ConstrType::ConstrForeign => "FOREIGN KEY",
        ConstrType::ConstrIdentity | ConstrType::ConstrGenerated => "GENERATED",
        ConstrType::ConstrExclusion => "EXCLUDE",
        ConstrType::ConstrAttrDeferrable | ConstrType::ConstrAttrDeferred => "DEFERRABLE",
        _ => "this form of constraint",
    }
}
