//! The system tables. Each has all the columns that it has in PostgreSQL 15, in their order and with their types, except that
//! expressions and lists of privileges are text.

mod absent;
pub mod activity;
mod cluster;
mod extensions;
mod information_schema;
mod relations;
pub mod replication;
mod routines;
mod triggers;
pub mod types;
mod user_types;

use std::sync::LazyLock;

use tidemark_value::{Modifier, Type, Value, wire};

use super::objects::{Attribute, CATALOG_SCHEMA, INFORMATION_SCHEMA, Objects, Relation};
use crate::Column;
use crate::syntax::tree::Name;

/// PostgreSQL numbers its tables below this, and its views from there on.
const FIRST_VIEW_OID: u32 = 12_000;

pub struct SystemTable {
    pub name: &'static str,
    oid: u32,
    /// Each is `name:type`, and then says what it holds in a row that does not set it:
    ///
    /// - `=text` gives that value, and `?` gives NULL.
    /// - Otherwise it is false, zero or empty if it is a `bool`, `int2`, `int4`, `oid`, `regproc` or `char`, and else NULL.
    columns: &'static str,
    rows: fn(&Objects, &mut Rows),
}

/// From what PostgreSQL fills a column anew at each fetch, whatever the query's snapshot holds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Computed {
    /// By `pg_get_indexdef` or its kin.
    Schema,
    /// From the sequence that the row's first two columns name. That is no part of the schema, so the rows lack it until they are run.
    Counter,
    /// From the session's settings, though only at the first fetch.
    Settings,
}

/// The rows of a table, as they are being made.
pub struct Rows<'take> {
    layout: &'static Layout,
    /// It may yet be amended.
    last: Option<Vec<Value>>,
    /// None once it has said that it wants no more.
    take: Option<&'take mut dyn FnMut(Vec<Value>) -> bool>,
}

struct Layout {
    table: &'static SystemTable,
    schema: u32,
    columns: Vec<Column>,
    defaults: Vec<Value>,
}

/// Adds a row, from the columns that do not have their defaults: `row!(rows, oid: 11, nspname: "pg_catalog")`.
macro_rules! row {
    ($rows:expr, $($column:ident: $value:expr),* $(,)?) => {
        $rows.add([$((stringify!($column), tidemark_value::Value::from($value))),*])
    };
}
use row;

static LAYOUTS: LazyLock<Vec<Layout>> = LazyLock::new(|| {
    let of_catalog = [
        relations::TABLES,
        types::TABLES,
        user_types::TABLES,
        triggers::TABLES,
        replication::TABLES,
        routines::TABLES,
        extensions::TABLES,
        cluster::TABLES,
        activity::TABLES,
        absent::TABLES,
    ];
    let of_catalog = of_catalog.into_iter().flatten().map(|table| Layout::new(table, CATALOG_SCHEMA));
    of_catalog
        .chain(
            information_schema::TABLES
                .iter()
                .chain(user_types::STANDARD_TABLES)
                .map(|table| Layout::new(table, INFORMATION_SCHEMA)),
        )
        .collect()
});

/// As in PostgreSQL, those of `pg_catalog` need no schema, and hide a user's of the same name.
pub fn find_table(name: &Name) -> Option<&'static SystemTable> {
    let schema = match name.qualifier.as_deref() {
        None if name.name.starts_with("pg_") => CATALOG_SCHEMA,
        Some("pg_catalog") => CATALOG_SCHEMA,
        Some("information_schema") => INFORMATION_SCHEMA,
        _ => return None,
    };
    LAYOUTS.iter().find(|layout| layout.schema == schema && layout.table.name == name.name).map(|layout| layout.table)
}

/// The system tables are in the system tables too.
pub(super) fn as_relations() -> &'static [Relation] {
    static RELATIONS: LazyLock<Vec<Relation>> = LazyLock::new(|| LAYOUTS.iter().map(Layout::as_relation).collect());
    &RELATIONS
}

impl SystemTable {
    pub fn columns(&self) -> Vec<Column> {
        self.layout().columns.clone()
    }

    /// Whether its rows have `tableoid` after the [`Self::columns`]. Those of a view do not.
    pub fn has_table_oid(&self) -> bool {
        self.oid < FIRST_VIEW_OID && !self.is_activity()
    }

    /// Whether its rows come from [`activity`], and not from the schema.
    pub fn is_activity(&self) -> bool {
        activity::TABLES.iter().any(|table| table.oid == self.oid)
    }

    pub fn computed_columns(&self) -> impl Iterator<Item = (usize, Computed)> {
        self.layout().columns.iter().enumerate().filter_map(|(at, column)| match (self.name, column.name.as_str()) {
            ("pg_indexes", "indexdef")
            | ("pg_views", "definition")
            | ("columns", "column_default")
            | ("views", "view_definition")
            | ("check_constraints", "check_clause")
            | ("parameters", "parameter_default") => Some((at, Computed::Schema)),
            ("pg_sequences", "last_value") => Some((at, Computed::Counter)),
            ("pg_settings", "setting" | "source") => Some((at, Computed::Settings)),
            _ => None,
        })
    }

    /// Gives each row to `take` as soon as it is made, until that says false.
    pub(super) fn each_row(&self, objects: &Objects, take: &mut dyn FnMut(Vec<Value>) -> bool) {
        let table_oid = self.has_table_oid().then_some(self.oid);
        let mut take = |mut row: Vec<Value>| {
            row.reserve_exact(usize::from(table_oid.is_some()));
            row.extend(table_oid.map(Value::from));
            take(row)
        };
        self.make(&mut take, |rows| (self.rows)(objects, rows));
    }

    /// The rows that `add` adds.
    fn collect(&self, add: impl FnOnce(&mut Rows)) -> Vec<Vec<Value>> {
        let mut all = Vec::new();
        let mut take = |row| {
            all.push(row);
            true
        };
        self.make(&mut take, add);
        all
    }

    fn make(&self, take: &mut dyn FnMut(Vec<Value>) -> bool, add: impl FnOnce(&mut Rows)) {
        let mut rows = Rows { layout: self.layout(), last: None, take: Some(take) };
        add(&mut rows);
        rows.hand_over();
    }

    fn layout(&self) -> &'static Layout {
        LAYOUTS.iter().find(|layout| layout.table.oid == self.oid).expect("every table is listed")
    }
}

impl Rows<'_> {
    fn add(&mut self, fields: impl IntoIterator<Item = (&'static str, Value)>) {
        self.hand_over();
        self.last = self.take.is_some().then(|| self.layout.defaults.clone());
        self.amend(fields);
    }

    fn hand_over(&mut self) {
        if let Some(row) = self.last.take() {
            self.take.take_if(|take| !take(row));
        }
    }

    /// Sets more columns of the last row.
    fn amend(&mut self, fields: impl IntoIterator<Item = (&'static str, Value)>) {
        let Some(row) = &mut self.last else { return };
        for (name, value) in fields {
            row[self
                .layout
                .columns
                .iter()
                .position(|column| column.name == name)
                .expect("the table has this column")] = value;
        }
    }
}

impl Layout {
    fn new(table: &'static SystemTable, schema: u32) -> Self {
        let read = |written: &str| {
            let (name, rest) = written.split_once(':').expect("a column has a type");
            let (type_name, default) = rest.split_at(rest.find(['=', '?']).unwrap_or(rest.len()));
            let (of, _) = Type::from_name(type_name, &[]).expect("the type exists");
            let default = match (default.strip_prefix('='), of) {
                (Some(text), _) => wire::read_text(of, text).expect("the default is of its type"),
                _ if default == "?" => Value::Null,
                (None, Type::Bool) => false.into(),
                (None, Type::Int2 | Type::Int4 | Type::Oid) => 0.into(),
                (None, Type::Regproc) => Value::reference(0, "-"),
                (None, Type::Char) => "".into(),
                (None, _) => Value::Null,
            };
            (Column::new(name, of), default)
        };
        let (columns, defaults) = table.columns.split_whitespace().map(read).unzip();
        Self { table, schema, columns, defaults }
    }

    fn as_relation(&self) -> Relation {
        let attribute =
            |(column, number): (&Column, i32)| Attribute::new(&column.name, number, column.of, Modifier::None);
        Relation {
            oid: self.table.oid,
            name: self.table.name.into(),
            schema: self.schema,
            kind: if self.table.oid < FIRST_VIEW_OID { 'r' } else { 'v' },
            columns: self.columns.iter().zip(1..).map(attribute).collect(),
            ..Relation::default()
        }
    }
}

fn array<T: Into<Value>>(elements: impl IntoIterator<Item = T>) -> Value {
    Value::Array(elements.into_iter().map(Into::into).collect())
}
