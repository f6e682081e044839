//! Lowers `CREATE TABLE`, with the columns and constraints that `ALTER TABLE` shares.

use pg_query::protobuf::{self as pg, ConstrType, OnCommitAction};
use pg_query::{Node, NodeEnum};

use super::names::{given, identifiers, table_name, type_name};
use super::{Lowering, each, inner, refuse, required};
use crate::catalog::{Check, Deferral, OnCommit, ReferenceRules, ReferentialAction, TEMPORARY_SCHEMA};
use crate::error::{Checked, SqlError, fail, sqlstate, syntax_error, unsupported};
use crate::syntax::schema_tree::{
    ColumnDefinition, Constraints, CreateTable, ForeignKeyDefinition, Generator, IndexDefinition, TableOptions,
};
use crate::syntax::tree::Name;

pub const COLUMNS_MAX: usize = 1600;
/// It leaves room below the highest `bigint`.
const VERSION_BASE_MAX: u64 = 1 << 62;
const CONSTRAINTS_HINT: &str =
    "A table may have PRIMARY KEY, UNIQUE, FOREIGN KEY, NOT NULL, DEFAULT, CHECK and identity columns.";
pub const DEFERRABLE_HINT: &str = "Only a foreign key can be deferred.";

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
            (!tablespacename.is_empty(), "TABLESPACE"),
            (!access_method.is_empty(), "USING"),
        ];
        refuse(&clauses, "Leave it out.")?;
        let name = table_name(required(relation)?)?;
        let mut table = CreateTable {
            if_not_exists: *if_not_exists,
            options: TableOptions { on_commit: on_commit(written.oncommit(), &name)?, ..self.table_options(options)? },
            ..CreateTable::empty(name)
        };
        for element in table_elts {
            match inner(element)? {
                NodeEnum::ColumnDef(column) => self.column(column, &mut table)?,
                NodeEnum::Constraint(constraint) => self.constraint(constraint, None, &mut table.constraints)?,
                _ => return Err(unsupported("LIKE", "List the columns.")),
            }
        }
        check_size(&table).map(|()| table)
    }

    /// PostgreSQL's own storage parameters tune what does not exist here, and are ignored.
    pub fn table_options(self, written: &[Node]) -> Checked<TableOptions> {
        let mut options = TableOptions::default();
        for option in each!(written, DefElem) {
            let pg::DefElem { defnamespace, defname, arg, .. } = &**option?;
            let value = match arg.as_deref().map(inner).transpose()? {
                Some(NodeEnum::TypeName(word)) => type_name(word)?.name,
                _ => self.plain_value(arg.as_deref())?,
            };
            match (defnamespace.as_str(), defname.as_str(), value.as_str()) {
                ("tidemark", "owner_column", _) => options.owner_column = Some(value),
                ("tidemark", "search_path", _) => options.search_path = Some(value),
                ("tidemark", "version_base", _) if let Ok(base @ ..=VERSION_BASE_MAX) = value.parse() => {
                    options.version_base = base;
                }
                ("tidemark", "home", _) => options.home = Some(value),
                ("tidemark", "accepts_ids", "on" | "true") => options.accepts_ids = Some(true),
                ("tidemark", "accepts_ids", "off" | "false") => options.accepts_ids = Some(false),
                ("tidemark", "has_wide_rows", "on" | "true") => options.has_wide_rows = Some(true),
                ("tidemark", "has_wide_rows", "off" | "false") => options.has_wide_rows = Some(false),
                ("tidemark", "awaits_restore", "on" | "true") => options.awaits_restore = Some(true),
                ("tidemark", "awaits_restore", "off" | "false") => options.awaits_restore = Some(false),
                ("" | "toast", name, _) if name.starts_with("autovacuum_") || name == "fillfactor" => {}
                _ => {
                    let error =
                        SqlError::invalid_parameter(format!("unrecognized parameter \"{defname}\", or its value"));
                    return Err(
                        error.with_hint("There are tidemark.owner_column, tidemark.home and tidemark.accepts_ids.")
                    );
                }
            }
        }
        Ok(options)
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
        let mut type_name = type_name(required(of)?)?;
        let serial = serial_type(&type_name.name).filter(|_| !type_name.array);
        type_name.name = serial.map_or(type_name.name, str::to_owned);
        let generator = serial.map(|_| Generator::default());
        let mut column = ColumnDefinition {
            name: colname.clone(),
            type_name,
            not_null: false,
            default: None,
            generator,
            generation: None,
        };
        let constraints = each!(constraints, Constraint).collect::<Checked<Vec<_>>>()?;
        let mut nullable = false;
        for (index, constraint) in constraints.iter().enumerate() {
            match constraint.contype() {
                ConstrType::ConstrNull => nullable = true,
                ConstrType::ConstrNotnull if !constraint.is_no_inherit => column.not_null = true,
                ConstrType::ConstrDefault | ConstrType::ConstrIdentity | ConstrType::ConstrGenerated
                    if column.default.is_some() || column.generator.is_some() || column.generation.is_some() =>
                {
                    return Err(syntax_error(format!("multiple default values specified for column \"{colname}\"")));
                }
                ConstrType::ConstrDefault => {
                    let end = constraints.get(index + 1).map_or(self.text.len(), |next| next.location as usize);
                    let within = constraint.location as usize..end;
                    column.default = Some(self.source_after(required(&constraint.raw_expr)?, within, &["default"])?);
                }
                ConstrType::ConstrIdentity => column.generator = Some(self.identity(constraint)?),
                ConstrType::ConstrGenerated => {
                    refuse(&[(constraint.generated_kind != "s", "a virtual generated column")], "Add STORED.")?;
                    let within = self.rest_from(constraint.location);
                    column.generation = Some(self.source_after(required(&constraint.raw_expr)?, within, &["("])?);
                }
                // These only spell out the default.
                ConstrType::ConstrAttrNotDeferrable | ConstrType::ConstrAttrImmediate => {}
                attribute @ (ConstrType::ConstrAttrDeferrable | ConstrType::ConstrAttrDeferred) => {
                    let mut earlier = constraints[..index].iter().rev().map(|earlier| earlier.contype());
                    let is_of_key =
                        earlier.find(|kind| !kind.as_str_name().contains("ATTR")) == Some(ConstrType::ConstrForeign);
                    let key = table.constraints.foreign_keys.last_mut().filter(|_| is_of_key);
                    let rules = &mut key.ok_or_else(|| unsupported("DEFERRABLE", DEFERRABLE_HINT))?.rules;
                    let is_deferred =
                        attribute == ConstrType::ConstrAttrDeferred || rules.deferral == Deferral::InitiallyDeferred;
                    rules.deferral = deferral(true, is_deferred);
                }
                _ => self.constraint(constraint, Some(colname), &mut table.constraints)?,
            }
        }
        if nullable && (column.not_null || column.generator.is_some()) {
            return Err(syntax_error(format!("conflicting NULL/NOT NULL declarations for column \"{colname}\"")));
        }
        table.columns.push(column);
        check_size(table)
    }

    /// Adds a constraint to `table`. It may stand after a `column` of its own. The caller looks at `NOT VALID`.
    pub fn constraint(self, written: &pg::Constraint, column: Option<&str>, table: &mut Constraints) -> Checked<()> {
        // The other fields belong to the kinds that are refused below.
        #[rustfmt::skip]
        let pg::Constraint {
            conname, deferrable, initdeferred, is_enforced, is_no_inherit, raw_expr, nulls_not_distinct, keys,
            without_overlaps, including, options, indexname, indexspace, location, ..
        } = written;
        let clauses = [
            (*is_no_inherit, "NO INHERIT"),
            (*nulls_not_distinct, "NULLS NOT DISTINCT"),
            (*without_overlaps, "WITHOUT OVERLAPS"),
            (!including.is_empty() && written.contype() != ConstrType::ConstrUnique, "INCLUDE in a primary key"),
            (!indexname.is_empty() || !indexspace.is_empty(), "USING INDEX"),
        ];
        let columns = || column.map_or_else(|| identifiers(keys), |column| Ok(vec![column.to_owned()]));
        match written.contype() {
            ConstrType::ConstrPrimary => table.primary_keys.push((given(conname), columns()?)),
            ConstrType::ConstrUnique => {
                table.uniques.push(IndexDefinition::constraint(given(conname), columns()?, identifiers(including)?));
            }
            ConstrType::ConstrCheck if *is_enforced => {
                let source = self.source_after(required(raw_expr)?, self.rest_from(*location), &["("])?;
                table.checks.push(Check { name: conname.clone(), source, is_not_valid: written.skip_validation });
            }
            ConstrType::ConstrForeign if *is_enforced => table.foreign_keys.push(foreign_key(written, column)?),
            other => return Err(unsupported(constraint_words(other), CONSTRAINTS_HINT)),
        }
        refuse(&clauses, CONSTRAINTS_HINT)?;
        let is_deferrable = (*deferrable || *initdeferred) && written.contype() != ConstrType::ConstrForeign;
        refuse(&[(is_deferrable, "DEFERRABLE")], DEFERRABLE_HINT)?;
        self.table_options(options).map(drop)
    }
}

pub fn deferral(is_deferrable: bool, is_deferred: bool) -> Deferral {
    match (is_deferrable, is_deferred) {
        (_, true) => Deferral::InitiallyDeferred,
        (true, false) => Deferral::InitiallyImmediate,
        (false, false) => Deferral::NotDeferrable,
    }
}

fn foreign_key(written: &pg::Constraint, column: Option<&str>) -> Checked<ForeignKeyDefinition> {
    #[rustfmt::skip]
    let pg::Constraint {
        conname, deferrable, initdeferred, pktable, fk_attrs, pk_attrs, fk_with_period, pk_with_period, fk_matchtype,
        fk_upd_action, fk_del_action, fk_del_set_cols, ..
    } = written;
    refuse(&[(*fk_with_period || *pk_with_period, "PERIOD")], "Leave it out.")?;
    let action = |letter: &str| match letter {
        "r" => ReferentialAction::Restrict,
        "c" => ReferentialAction::Cascade,
        "n" => ReferentialAction::SetNull,
        "d" => ReferentialAction::SetDefault,
        _ => ReferentialAction::NoAction,
    };
    Ok(ForeignKeyDefinition {
        name: given(conname),
        columns: column.map_or_else(|| identifiers(fk_attrs), |column| Ok(vec![column.to_owned()]))?,
        parent: table_name(required(pktable)?)?,
        parent_columns: identifiers(pk_attrs)?,
        set_on_delete: identifiers(fk_del_set_cols)?,
        rules: ReferenceRules {
            on_delete: action(fk_del_action),
            on_update: action(fk_upd_action),
            deferral: deferral(*deferrable, *initdeferred),
            matches_fully: fk_matchtype == "f",
        },
        is_valid: true,
    })
}

/// The type of a column that is declared as one of the forms of `serial`.
fn serial_type(name: &str) -> Option<&'static str> {
    match name {
        "smallserial" | "serial2" => Some("int2"),
        "serial" | "serial4" => Some("int4"),
        "bigserial" | "serial8" => Some("int8"),
        _ => None,
    }
}

fn check_size(table: &CreateTable) -> Checked<()> {
    let Constraints { checks, uniques, foreign_keys, .. } = &table.constraints;
    if table.columns.len().max(checks.len()).max(uniques.len()).max(foreign_keys.len()) > COLUMNS_MAX {
        let message = format!("tables can have at most {COLUMNS_MAX} columns or constraints");
        return Err(fail(sqlstate::TOO_MANY_COLUMNS, message));
    }
    Ok(())
}

fn constraint_words(kind: ConstrType) -> &'static str {
    match kind {
        ConstrType::ConstrExclusion => "EXCLUDE",
        _ => "this form of constraint",
    }
}

pub fn on_commit(written: OnCommitAction, table: &Name) -> Checked<Option<OnCommit>> {
    match written {
        OnCommitAction::OncommitNoop | OnCommitAction::Undefined => Ok(None),
        _ if table.qualifier.as_deref() != Some(TEMPORARY_SCHEMA) => Err(SqlError::new(
            crate::error::sqlstate::INVALID_TABLE_DEFINITION,
            "ON COMMIT can only be used on temporary tables",
        )),
        OnCommitAction::OncommitPreserveRows => Ok(None),
        OnCommitAction::OncommitDeleteRows => Ok(Some(OnCommit::DeleteRows)),
        OnCommitAction::OncommitDrop => Ok(Some(OnCommit::Drop)),
    }
}
