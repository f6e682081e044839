//! A table's definition. It is stored as it is, so its fields are a disk format.

use serde::{Deserialize, Serialize};
use tidemark_base::TableId;
use tidemark_value::{Modifier, Type, Value};

use super::Index;

/// The name of the hidden column.
pub const VERSION: &str = "_version";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Table {
    pub name: String,
    pub id: TableId,
    pub columns: Vec<TableColumn>,
    /// The primary key, as indexes into `columns`. The first is the owner.
    pub key: Vec<usize>,
    pub key_name: String,
    /// The columns that a row's value holds, in order: all that cannot be read back from its key.
    pub stored: Vec<usize>,
    /// By name, which is the order in which PostgreSQL checks them.
    pub checks: Vec<Check>,
    #[serde(skip)]
    pub indexes: Vec<Index>,
    /// For each column, its value in the rows that were written before it was added. NULL past the end.
    #[serde(skip)]
    pub absent: Vec<Value>,
    /// How many columns it had before this transaction: none, if it is new.
    #[serde(skip)]
    pub older_columns: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TableColumn {
    pub name: String,
    pub of: Type,
    pub modifier: Modifier,
    pub not_null: bool,
    pub default: Option<String>,
}

/// A `CHECK` constraint.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Check {
    /// Empty until one is chosen, if none was given.
    pub name: String,
    pub source: String,
}

impl Table {
    /// The [results](super::Function::results) of a function that returns its rows.
    pub fn as_results(&self) -> Vec<(Option<String>, Type)> {
        self.columns.iter().map(|column| (Some(column.name.clone()), column.of)).collect()
    }

    pub fn column(&self, name: &str) -> Option<usize> {
        self.columns.iter().position(|column| column.name == name)
    }
}
