//! `WITH`: a query that has a name is compiled anew wherever that name stands in `FROM`.
//!
//! PostgreSQL runs it at most once. That gives the same rows unless it is volatile, which is therefore refused.

use std::sync::Arc;

use super::Compiler;
use crate::Column;
use crate::error::{Result, fail, sqlstate, unsupported};
use crate::plan::Select;
use crate::syntax::tree::{Name, NamedQuery};

/// A named query, with how many scopes were around it. It must not see those of the place where it is used.
pub struct Visible {
    query: Arc<NamedQuery>,
    scopes: usize,
}

impl Compiler<'_> {
    /// Compiles something that may use the names of `queries`.
    pub fn with<T>(&mut self, queries: &[Arc<NamedQuery>], compile: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let (outer, scopes) = (self.named_queries.len(), self.scopes.len());
        self.named_queries.extend(queries.iter().map(|query| Visible { query: query.clone(), scopes }));
        let compiled = compile(self);
        self.named_queries.truncate(outer);
        compiled
    }

    /// The innermost query of this name, which hides a table's.
    pub fn find_named_query(&self, name: &Name) -> Option<usize> {
        self.named_queries.iter().rposition(|visible| name.qualifier.is_none() && visible.query.name == name.name)
    }

    pub fn named_query(&mut self, index: usize) -> Result<(Select, Vec<Column>)> {
        // Each name may be used twice by the next, so even an empty query must count.
        self.count_nodes(16)?;
        let (hidden_queries, volatile_calls) = (self.named_queries.split_off(index), self.volatile_calls);
        let (query, hidden_scopes) = (hidden_queries[0].query.clone(), self.scopes.split_off(hidden_queries[0].scopes));
        let was_in_named_query = std::mem::replace(&mut self.in_named_query, true);
        let compiled = self.select(&query.select, &[]);
        self.in_named_query = was_in_named_query;
        self.scopes.truncate(hidden_queries[0].scopes);
        self.scopes.extend(hidden_scopes);
        self.named_queries.extend(hidden_queries);

        let (select, mut columns) = compiled?;
        if self.volatile_calls > volatile_calls {
            let hint = "Use a subquery in FROM. If the function only reads, declare it STABLE.";
            return Err(unsupported("a volatile function in WITH", hint).into());
        }
        if query.columns.len() > columns.len() {
            let message = format!("WITH query \"{}\" has fewer columns than are named", query.name);
            return Err(fail(sqlstate::INVALID_COLUMN_REFERENCE, message).into());
        }
        columns.iter_mut().zip(&query.columns).for_each(|(column, name)| column.name.clone_from(name));
        Ok((select, columns))
    }
}
