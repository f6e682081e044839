//! Compiled statements that fill a table from a query.

use super::Data;
use crate::Column;
use crate::syntax::schema_tree::DerivedTable;

/// `CREATE TABLE AS`. The query is compiled before its table exists, so no name in it can mean that.
pub struct CreateFrom {
    pub table: DerivedTable,
    pub columns: Vec<Column>,
    pub query: Data,
}

/// `REFRESH MATERIALIZED VIEW`, as ordinary writes. It changes the schema only if the view gains or loses its contents.
pub struct Refresh {
    pub view: String,
    pub was_populated: bool,
    pub delete: Data,
    /// None after `WITH NO DATA`.
    pub insert: Option<Data>,
}
