//! The whole schema, as the statements that make it again. `tidemark backup` reads it as `tidemark.schema_dump`.
//!
//! Each record is a kind, the name of its object, and a text:
//!
//! - `table`, `index`, `function`, `role`: the statement.
//! - `column`, `key`: a table's columns and its primary key's, in order and quoted.

use std::collections::BTreeSet;

use tidemark_base::Access;
use tidemark_value::{Type, Value};

use crate::catalog::{Catalog, Check, Function, Index, Language, Table, TableColumn, resolve_type};
use crate::error::{Checked, Result, fail, sqlstate, syntax_error};
use crate::role::Role;
use crate::syntax::parse_statement;
use crate::syntax::schema_tree::{IndexKind, Schema};
use crate::syntax::tree::Statement;
use crate::system::{argument, quoted};

/// A dump's `CREATE TABLE` in two parts, for a restore to load the rows in between. Rows that were accepted once need
/// not pass a check again: it may use `now()`, or a function that has been replaced or that reads another table.
pub struct TableParts {
    /// Without defaults and checks, so it depends on no function.
    pub create: String,
    /// Clauses of `ALTER TABLE` that add those.
    pub alterations: Vec<String>,
    pub column_types: Vec<Type>,
}

impl TableParts {
    pub fn of(statement: &str) -> Checked<Self> {
        let Statement::Schema(Schema::CreateTable(table)) = parse_statement(statement)? else {
            return Err(syntax_error("expected CREATE TABLE"));
        };
        let (mut parts, mut alterations, mut column_types) = (Vec::new(), Vec::new(), Vec::new());
        for column in &table.columns {
            let (name, (of, modifier)) = (quoted(&column.name), resolve_type(&column.type_name)?);
            parts.push(format!("{name} {}{}", modifier.describe(of), if column.not_null { " NOT NULL" } else { "" }));
            alterations
                .extend(column.default.as_ref().map(|source| format!("ALTER COLUMN {name} SET DEFAULT {source}")));
            column_types.push(of);
        }
        let label = |name: &str| format!("CONSTRAINT {} ", quoted(name));
        for (name, columns) in &table.primary_keys {
            let columns: Vec<_> = columns.iter().map(|name| quoted(name)).collect();
            parts.push(format!(
                "{}PRIMARY KEY ({})",
                name.as_deref().map(label).unwrap_or_default(),
                columns.join(", ")
            ));
        }
        // Older versions made up names that were too long, and two of those may be the same once they are cut short.
        let mut names = BTreeSet::new();
        for Check { name, source } in &table.checks {
            let label = if names.insert(name) { label(name) } else { String::new() };
            alterations.push(format!("ADD {label}CHECK ({source}) NOT VALID"));
        }
        let create = format!("CREATE TABLE {} ({})", quoted(&table.name.name), parts.join(", "));
        Ok(Self { create, alterations, column_types })
    }
}

pub fn records(access: &mut dyn Access) -> Result<Vec<[Value; 3]>> {
    if !access.may_see_verifiers() {
        let error = fail(sqlstate::INSUFFICIENT_PRIVILEGE, "permission denied to dump the schema");
        return Err(error.with_hint("That takes a role in tidemark_admin.").into());
    }
    let mut records = Vec::new();
    let mut add = |kind: &str, name: &str, text: String| records.push([kind.into(), name.into(), text.into()]);
    let tables = Catalog::new(access).tables()?;
    for table in &tables {
        let name = quoted(&table.name);
        add("table", &name, create_table(table));
        table.columns.iter().for_each(|column| add("column", &name, quoted(&column.name)));
        table.column_names(&table.key).into_iter().for_each(|column| add("key", &name, quoted(column)));
        table
            .indexes
            .iter()
            .filter(|index| !index.is_validating())
            .for_each(|index| add("index", &index.name, create_index(table, index)));
    }
    for function in Catalog::new(access).all_functions()? {
        let head = function_head(&function);
        let language = if function.language == Language::Sql { "sql" } else { "plpgsql" };
        let body = literal(&function.body);
        add("function", &function.name, format!("CREATE OR REPLACE {head} LANGUAGE {language} AS {body}"));
    }
    Role::all(access)?.iter().for_each(|role| add("role", &role.name, create_role(role)));
    Ok(records)
}

fn create_table(table: &Table) -> String {
    let column = |column: &TableColumn| {
        let not_null = if column.not_null { " NOT NULL" } else { "" };
        let default = column.default.as_ref().map_or(String::new(), |source| format!(" DEFAULT {source}"));
        format!("{} {}{not_null}{default}", quoted(&column.name), column.modifier.describe(column.of))
    };
    let mut parts: Vec<_> = table.columns.iter().map(column).collect();
    parts.push(format!("CONSTRAINT {} PRIMARY KEY ({})", quoted(&table.key_name), list(table, &table.key)));
    parts.extend(
        table.checks.iter().map(|Check { name, source }| format!("CONSTRAINT {} CHECK ({source})", quoted(name))),
    );
    format!("CREATE TABLE {} ({})", quoted(&table.name), parts.join(", "))
}

fn create_index(table: &Table, index: &Index) -> String {
    let (name, on, columns) = (quoted(&index.name), quoted(&table.name), list(table, &index.columns));
    match index.kind {
        IndexKind::Plain => format!("CREATE INDEX {name} ON {on} ({columns})"),
        IndexKind::Unique | IndexKind::Validating => format!("CREATE UNIQUE INDEX {name} ON {on} ({columns})"),
        IndexKind::Constraint => format!("ALTER TABLE {on} ADD CONSTRAINT {name} UNIQUE ({columns})"),
    }
}

fn function_head(function: &Function) -> String {
    let arguments: Vec<_> = function.arguments.iter().map(argument).collect();
    let result = match (&function.returned_table, &function.results[..]) {
        (Some(table), _) => quoted(table),
        (None, [(_, only)]) => only.to_string(),
        (None, _) => "record".to_owned(),
    };
    let set_of = if function.returns_set { "SETOF " } else { "" };
    let volatility = if function.volatile { "VOLATILE" } else { "STABLE" };
    let strict = if function.strict { " STRICT" } else { "" };
    format!(
        "FUNCTION {}({}) RETURNS {set_of}{result} {volatility}{strict}",
        quoted(&function.name),
        arguments.join(", ")
    )
}

fn create_role(role: &Role) -> String {
    let mut words = vec![format!("CREATE ROLE {}", quoted(&role.name))];
    words.extend(role.can_log_in.then(|| "LOGIN".to_owned()));
    words.extend(role.is_superuser.then(|| "SUPERUSER".to_owned()));
    words.extend(role.verifier.as_ref().map(|verifier| format!("PASSWORD {}", literal(&verifier.to_text()))));
    let groups: Vec<_> = role.groups.iter().map(|rights| rights.group()).collect();
    words.extend((!groups.is_empty()).then(|| format!("IN ROLE {}", groups.join(", "))));
    words.join(" ")
}

fn list(table: &Table, columns: &[usize]) -> String {
    table.column_names(columns).into_iter().map(quoted).collect::<Vec<_>>().join(", ")
}

fn literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}
