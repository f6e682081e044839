//! The whole schema, as the statements that make it again. It is what `tidemark backup` reads.
//!
//! Each record is a kind, the name of its object, and a text:
//!
//! - `table`, `index`, `function`, `role`: the statement.
//! - `declaration`: a function with a body that only fails. Whatever calls the function can be made once this exists.
//! - `column`, `key`: a table's columns and its primary key's, in order and quoted.

use tidemark_base::Access;
use tidemark_value::Type;

use super::records::{Record, argument, quoted};
use super::{Field, Introspection, topics};
use crate::catalog::{Catalog, Check, Function, Index, Language, Table, TableColumn};
use crate::compile::Compiled;
use crate::error::{Result, fail, sqlstate};
use crate::plan::{Action, Unit};
use crate::role::Role;
use crate::syntax::schema_tree::IndexKind;
use crate::{Column, Description};

pub const QUERY: &str = "SELECT kind, name, text FROM tidemark.schema_dump";

pub fn compile() -> Compiled {
    let description = Description::of_query(["kind", "name", "text"].map(|name| Column::new(name, Type::Text)).into());
    let outputs = (0..3).map(Field::Varying).collect();
    let action = Action::Introspect(Introspection { topic: &topics::DUMP, outputs, conditions: Vec::new() });
    Compiled { action, description, unit: Unit::default() }
}

pub fn records(_: &str, access: &mut dyn Access) -> Result<Vec<Record>> {
    if !access.may_see_verifiers() {
        let error = fail(sqlstate::INSUFFICIENT_PRIVILEGE, "permission denied to dump the schema");
        return Err(error.with_hint("That takes a role in tidemark_admin.").into());
    }
    let mut records = Vec::new();
    let mut add = |kind: &str, name: &str, text| records.push(vec![Some(kind.into()), Some(name.into()), Some(text)]);
    let tables = Catalog::new(access).tables()?;
    for table in &tables {
        let name = quoted(&table.name);
        add("table", &name, create_table(table));
        table.columns.iter().for_each(|column| add("column", &name, quoted(&column.name)));
        table.column_names(&table.key).into_iter().for_each(|column| add("key", &name, quoted(column)));
        table
            .indexes
            .iter()
            .filter(|index| !index.is_trial())
            .for_each(|index| add("index", &index.name, create_index(table, index)));
    }
    for function in Catalog::new(access).all_functions()? {
        let (head, failure) = (function_head(&function), "BEGIN RAISE EXCEPTION 'not restored'; END");
        let language = if function.language == Language::Sql { "sql" } else { "plpgsql" };
        add("declaration", &function.name, format!("CREATE {head} LANGUAGE plpgsql AS {}", literal(failure)));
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
        IndexKind::Unique | IndexKind::Trial => format!("CREATE UNIQUE INDEX {name} ON {on} ({columns})"),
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
