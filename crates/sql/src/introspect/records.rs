//! The schema, in PostgreSQL's terms. Each function gives one topic's records, in order, with its `varying` fields.

use tidemark_base::{Access, TableId};
use tidemark_value::quote_identifier;

use crate::catalog::{Argument, Catalog, Check, Function, Language, Table};
use crate::error::Result;
use crate::role::{Rights, Role};
use crate::syntax::schema_tree::IndexKind;

pub type Record = Vec<Option<String>>;

type Records = Result<Vec<Record>>;

/// A primary key or an index.
struct Index<'table> {
    oid: u64,
    name: &'table str,
    columns: &'table [usize],
    is_primary: bool,
    is_unique: bool,
    is_constraint: bool,
}

/// Lets each field be of any type that can be shown, and be left out with `None`.
macro_rules! record {
    ($($field:expr),* $(; $($optional:expr),*)?) => { vec![$(Some($field.to_string()),)* $($($optional,)*)?] };
}

pub fn relations(_: &str, access: &mut dyn Access) -> Records {
    let mut records: Vec<Record> = Vec::new();
    for table in Catalog::new(access).tables()? {
        records.push(record![oid(table.id), table.name, "r", "table", "", table.checks.len(), "t"; None]);
        for index in indexes_of(&table) {
            records.push(record![index.oid, index.name, "i", "index", table.name, 0, "f", "btree"]);
        }
    }
    records.sort_by(|left, right| left[1].cmp(&right[1]));
    Ok(records)
}

pub fn columns(_: &str, access: &mut dyn Access) -> Records {
    let mut records = Vec::new();
    for table in Catalog::new(access).tables()? {
        let of_table = (0..table.columns.len()).map(|column| (oid(table.id), column));
        let of_indexes = indexes_of(&table).into_iter();
        let of_indexes = of_indexes.flat_map(|index| index.columns.iter().map(move |&column| (index.oid, column)));
        for (oid, column) in of_table.chain(of_indexes) {
            let column = &table.columns[column];
            let not_null = Some(flag(column.not_null).to_owned());
            records
                .push(record![oid, column.name, quoted(&column.name), column.modifier.describe(column.of); column.default.clone(), not_null]);
        }
    }
    Ok(records)
}

pub fn column_names(_: &str, access: &mut dyn Access) -> Records {
    let tables = Catalog::new(access).tables()?;
    Ok(tables.iter().flat_map(|table| table.columns.iter().map(|column| record![table.name, column.name])).collect())
}

pub fn indexes(_: &str, access: &mut dyn Access) -> Records {
    let mut records = Vec::new();
    for table in Catalog::new(access).tables()? {
        for index in indexes_of(&table) {
            let names: Vec<_> = index.columns.iter().map(|&column| quoted(&table.columns[column].name)).collect();
            let (columns, unique) = (names.join(", "), if index.is_unique { "UNIQUE " } else { "" });
            let (name, on) = (quoted(index.name), quoted(&table.name));
            let definition = format!("CREATE {unique}INDEX {name} ON {on} USING btree ({columns})");
            let (words, letter) = if index.is_primary { ("PRIMARY KEY", "p") } else { ("UNIQUE", "u") };
            records.push(record![
                oid(table.id), index.oid, table.name, index.name, flag(index.is_primary), flag(index.is_unique), definition;
                index.is_constraint.then(|| format!("{words} ({columns})")), index.is_constraint.then(|| letter.to_owned())
            ]);
        }
    }
    Ok(records)
}

pub fn checks(_: &str, access: &mut dyn Access) -> Records {
    let mut records = Vec::new();
    for table in Catalog::new(access).tables()? {
        records.extend(
            table.checks.iter().map(|Check { name, source }| record![oid(table.id), name, format!("CHECK ({source})")]),
        );
    }
    Ok(records)
}

pub fn functions(_: &str, access: &mut dyn Access) -> Records {
    let record = |function: Function| -> Record {
        let arguments: Vec<_> = function.arguments.iter().map(argument).collect();
        let set_of = if function.returns_set { "SETOF " } else { "" };
        let result = if let [(_, only)] = function.results[..] { only.to_string() } else { "record".to_owned() };
        let result = function.returned_table.as_deref().map_or(result, quoted);
        let volatility = if function.volatile { "volatile" } else { "stable" };
        let language = if function.language == Language::Sql { "sql" } else { "plpgsql" };
        record![function.name, arguments.join(", "), format!("{set_of}{result}"), volatility, language, function.body]
    };
    let mut records: Vec<_> = Catalog::new(access).all_functions()?.into_iter().map(record).collect();
    records.sort();
    Ok(records)
}

/// As in PostgreSQL, anyone may list the roles. Verifiers are in no record.
pub fn roles(founder: &str, access: &mut dyn Access) -> Records {
    let mut records: Vec<Record> = vec![record![founder, "t", "t", "{}"]];
    records.extend(Rights::ALL.map(|rights| record![rights.group(), "f", "f", "{}"]));
    for role in Role::all(access)? {
        let groups: Vec<_> = role.groups.iter().map(|rights| rights.group()).collect();
        let groups = format!("{{{}}}", groups.join(","));
        records.push(record![role.name, flag(role.is_superuser), flag(role.can_log_in), groups]);
    }
    records.sort();
    Ok(records)
}

/// The primary key first, and then by name.
fn indexes_of(table: &Table) -> Vec<Index<'_>> {
    let (name, columns) = (&table.key_name, &table.key);
    let mut all =
        vec![Index { oid: oid(table.id) + 1, name, columns, is_primary: true, is_unique: true, is_constraint: true }];
    all.extend(table.indexes.iter().filter(|index| !index.is_validating()).map(|index| Index {
        oid: oid(index.id),
        name: &index.name,
        columns: &index.columns,
        is_primary: false,
        is_unique: index.is_unique(),
        is_constraint: index.kind == IndexKind::Constraint,
    }));
    all[1..].sort_by_key(|index| index.name);
    all
}

/// With room after it for a table's primary key, which has no id of its own.
fn oid(id: TableId) -> u64 {
    2 * u64::from(id.serial & !TableId::INDEX)
}

pub(super) fn argument(argument: &Argument) -> String {
    let mode = match (argument.input, argument.output) {
        (true, true) => "INOUT ",
        (false, _) => "OUT ",
        (true, false) => "",
    };
    let name = argument.name.as_ref().map_or(String::new(), |name| format!("{} ", quoted(name)));
    let default = argument.default.as_ref().map_or(String::new(), |source| format!(" DEFAULT {source}"));
    format!("{mode}{name}{}{default}", argument.of)
}

pub(super) fn quoted(name: &str) -> String {
    quote_identifier(name).expect("a name is short")
}

fn flag(on: bool) -> &'static str {
    if on { "t" } else { "f" }
}
