//! A table's definition. It is stored as it is, so its fields are a disk format.

use minicbor::{Decode, Encode};
use tidemark_base::TableId;
use tidemark_value::{Element, Modifier, Type, Value};

use super::Index;

/// The name of the hidden column.
pub const VERSION: &str = "_version";

#[derive(Clone, Debug, Encode, Decode)]
pub struct Table {
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub id: TableId,
    #[n(2)]
    pub columns: Vec<TableColumn>,
    /// The primary key, as indexes into `columns`. The first is the owner.
    #[n(3)]
    pub key: Vec<usize>,
    #[n(4)]
    pub key_name: String,
    /// The columns that a row's value holds, in order: all that cannot be read back from its key.
    #[n(5)]
    pub stored: Vec<usize>,
    /// By name, which is the order in which PostgreSQL checks them.
    #[n(6)]
    pub checks: Vec<Check>,
    #[n(7)]
    pub indexes: Vec<Index>,
    /// For each column, its value in the rows that were written before it was added. NULL past the end.
    #[cbor(skip)]
    pub absent: Vec<Value>,
    /// How many columns it had before this transaction: none, if it is new. The stored number means something only
    /// to the transaction that wrote it.
    #[n(8)]
    pub older_columns: usize,
}

#[derive(Clone, Debug, Encode, Decode)]
pub struct TableColumn {
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub of: Type,
    #[n(2)]
    pub modifier: Modifier,
    #[n(3)]
    pub not_null: bool,
    #[n(4)]
    pub default: Option<String>,
}

/// A `CHECK` constraint.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Check {
    /// Empty until one is chosen, if none was given.
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub source: String,
}

impl TableColumn {
    /// Older releases had no type `varchar`, and stored such a column as text with a length.
    pub(super) fn upgrade(&mut self) {
        self.of = match (self.of, self.modifier) {
            (Type::Text, Modifier::Length(_)) => Type::Varchar,
            (Type::Array(Element::Text), Modifier::Length(_)) => Type::Array(Element::Varchar),
            (of, _) => of,
        };
    }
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
