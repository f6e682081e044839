//! What an index has beyond a list of columns: expressions, a predicate and included columns. It is a disk format, from format 12 on.
//!
//! The texts call only functions that give the same value for the same row at every node and time, so an entry can always
//! be worked out again from its row.

use std::sync::{Arc, OnceLock};

use minicbor::{Decode, Encode};
use tidemark_value::Type;

use super::RowRule;
use crate::plan::Formulas;

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct IndexForm {
    /// An index's `columns` and `key` name these by the numbers from [`Self::FIRST_EXPRESSION`] on.
    #[n(0)]
    pub expressions: Vec<IndexExpression>,
    /// Only the rows for which this is true have entries.
    #[n(1)]
    pub predicate: Option<String>,
    #[n(2)]
    pub included: Vec<usize>,
    /// The columns that the texts read.
    #[n(3)]
    pub reads: Vec<usize>,
    /// The names and types that the texts go by, unless those are the table's. DDL keeps up only the texts of indexes that are in
    /// force, and not those of a validation or a retired index.
    #[n(4)]
    pub written_for: Option<RowRule>,
    /// The [behaviour](super::Function::behaviour) of each user's function that they call. DDL keeps only the functions of an index
    /// that is in force from being replaced. With another function, the texts do not compile.
    #[n(5)]
    pub functions: Vec<String>,
    #[cbor(skip)]
    pub compiled: CompiledForm,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct IndexExpression {
    #[n(0)]
    pub source: String,
    #[n(1)]
    pub of: Type,
    /// That of its column in the index.
    #[n(2)]
    pub name: String,
}

/// Filled at its first use. It is no part of what a form is.
#[derive(Clone, Default)]
pub struct CompiledForm(pub OnceLock<Arc<Formulas>>);

impl IndexForm {
    /// Above the number of any column, and of any slot.
    pub const FIRST_EXPRESSION: usize = 1 << 30;
    /// That of the texts. No function that a user makes later can change their meaning.
    pub const SEARCH_PATH: &str = "pg_catalog";

    /// The expressions, and then the predicate.
    pub fn texts(&self) -> impl Iterator<Item = &String> {
        self.expressions.iter().map(|it| &it.source).chain(&self.predicate)
    }

    pub fn texts_mut(&mut self) -> impl Iterator<Item = &mut String> {
        self.expressions.iter_mut().map(|it| &mut it.source).chain(&mut self.predicate)
    }

    /// What follows the list of columns in `CREATE INDEX`. `included` has the names of those columns.
    pub fn clauses<'name>(included: impl IntoIterator<Item = &'name str>, predicate: Option<&str>) -> String {
        let included = Vec::from_iter(included.into_iter().map(super::quoted)).join(", ");
        let include = if included.is_empty() { included } else { format!(" INCLUDE ({included})") };
        include + &predicate.map_or(String::new(), |it| format!(" WHERE {it}"))
    }
}

impl PartialEq for CompiledForm {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for CompiledForm {}

impl std::fmt::Debug for CompiledForm {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("..")
    }
}
