//! Lowers queries.

use std::sync::Arc;

use pg_query::protobuf::{self as pg, LimitOption, LockWaitPolicy, SetOperation, SortByDir, SortByNulls};
use pg_query::{Node, NodeEnum};

use super::names::{given, identifiers, name};
use super::{Lowering, each, inner, items, refuse, refused, required};
use crate::error::{Checked, fail, sqlstate, syntax_error, too_complex, unsupported};
use crate::stack;
use crate::syntax::tree::{Combination, Expr, Item, NamedQuery, Order, Select, SetOperator, Source};

const NAMED_QUERIES_MAX: usize = 64;

impl Lowering<'_> {
    pub fn query(self, written: &NodeEnum) -> Checked<Box<Select>> {
        match written {
            NodeEnum::SelectStmt(select) => self.select(select),
            NodeEnum::InsertStmt(_) | NodeEnum::UpdateStmt(_) | NodeEnum::DeleteStmt(_) => {
                let hint = "Send the statements together, or use RETURNING ... INTO in a function.";
                Err(unsupported("INSERT, UPDATE or DELETE inside a query", hint))
            }
            other => Err(refused::node(Some(other))),
        }
    }

    pub fn with(self, written: &Option<pg::WithClause>) -> Checked<Vec<Arc<NamedQuery>>> {
        let Some(pg::WithClause { ctes, recursive, location: _ }) = written else { return Ok(vec![]) };
        refuse(&[(*recursive, "WITH RECURSIVE")], "Use generate_series, or a loop in a function.")?;
        if ctes.len() > NAMED_QUERIES_MAX {
            return Err(too_complex());
        }
        let mut queries: Vec<Arc<NamedQuery>> = Vec::new();
        for query in each!(ctes, CommonTableExpr) {
            // MATERIALIZED changes no answer of a query that is not volatile. The other fields are for later passes.
            let pg::CommonTableExpr { ctename, aliascolnames, ctequery, search_clause, cycle_clause, .. } = &**query?;
            refuse(&[(search_clause.is_some(), "SEARCH"), (cycle_clause.is_some(), "CYCLE")], "Keep an array.")?;
            let select = self.query(inner(required(ctequery)?)?)?;
            refuse(&[(select.locks_rows, "FOR UPDATE in WITH")], "Use a subquery.")?;
            if queries.iter().any(|earlier| earlier.name == *ctename) {
                let message = format!("WITH query name \"{ctename}\" specified more than once");
                return Err(fail(sqlstate::DUPLICATE_ALIAS, message));
            }
            queries.push(Arc::new(NamedQuery { name: ctename.clone(), columns: identifiers(aliascolnames)?, select }));
        }
        Ok(queries)
    }

    /// A select list, or what follows `RETURNING`.
    pub fn items(self, written: &[Node]) -> Checked<Vec<Item>> {
        let lower = |target: &pg::ResTarget| {
            let value = required(&target.val)?;
            if let NodeEnum::ColumnRef(column) = inner(value)?
                && let Some((Node { node: Some(NodeEnum::AStar(_)) }, table)) = column.fields.split_last()
            {
                return Ok(Item::All(if table.is_empty() { None } else { Some(name(table)?.name) }));
            }
            Ok(Item::One { expr: self.expr(value)?, alias: given(&target.name) })
        };
        each!(written, ResTarget).map(|target| lower(target?)).collect()
    }

    pub fn order(self, keys: &[Node]) -> Checked<Vec<Order>> {
        let lower = |key: &pg::SortBy| {
            refuse(&[(!key.use_op.is_empty(), "ORDER BY ... USING")], "Write ASC or DESC.")?;
            let descending = key.sortby_dir() == SortByDir::SortbyDesc;
            let nulls_first = match key.sortby_nulls() {
                SortByNulls::SortbyNullsFirst => true,
                SortByNulls::SortbyNullsLast => false,
                SortByNulls::SortbyNullsDefault | SortByNulls::Undefined => descending,
            };
            Ok(Order { expr: *self.operand(&key.node)?, descending, nulls_first })
        };
        each!(keys, SortBy).map(|key| lower(key?)).collect()
    }

    fn select(self, written: &pg::SelectStmt) -> Checked<Box<Select>> {
        let lowering = self.deeper(4)?;
        stack::with_stack(|| lowering.any_select(written))
    }

    fn any_select(self, written: &pg::SelectStmt) -> Checked<Box<Select>> {
        #[rustfmt::skip]
        let pg::SelectStmt {
            distinct_clause, into_clause, target_list, from_clause, where_clause, group_clause, having_clause,
            window_clause, values_lists, sort_clause, limit_offset, limit_count, locking_clause, with_clause, all, larg,
            rarg, op: _, limit_option: _,
            // It concerns only grouping sets, which are refused.
            group_distinct: _,
        } = written;
        refuse(&[(into_clause.is_some(), "SELECT INTO a table")], "Use CREATE TABLE, then INSERT ... SELECT.")?;
        refuse(&[(!window_clause.is_empty(), "WINDOW")], "Use GROUP BY, or a loop in a function.")?;
        refuse(&[(written.limit_option() == LimitOption::WithTies, "FETCH ... WITH TIES")], "Write ONLY.")?;
        let operator = match written.op() {
            SetOperation::SetopUnion => Some(SetOperator::Union),
            SetOperation::SetopIntersect => Some(SetOperator::Intersect),
            SetOperation::SetopExcept => Some(SetOperator::Except),
            SetOperation::SetopNone | SetOperation::Undefined => None,
        };
        let mut select = Box::new(if let Some(operator) = operator {
            let locks = (!locking_clause.is_empty(), "FOR UPDATE with UNION, INTERSECT or EXCEPT");
            refuse(&[locks], "Lock each query's rows by itself.")?;
            let (left, right) = (self.select(required(larg)?)?, self.select(required(rarg)?)?);
            Select::all_of(Source::Combination(Combination { operator, all: *all, left, right }))
        } else if !values_lists.is_empty() {
            Select::all_of(Source::Values(self.values(values_lists)?))
        } else {
            let (from, joins) = self.from(from_clause)?;
            // Plain DISTINCT is a list of one empty node.
            let has_keys = distinct_clause.first().is_some_and(|first| first.node.is_some());
            Select {
                distinct: !distinct_clause.is_empty(),
                distinct_on: if has_keys { self.list(distinct_clause)? } else { vec![] },
                items: self.items(target_list)?,
                from,
                joins,
                filter: self.optional(where_clause)?,
                group_by: self.list(group_clause)?,
                having: self.optional(having_clause)?,
                ..Select::default()
            }
        });
        select.with = self.with(with_clause)?;
        select.order_by = self.order(sort_clause)?;
        select.limit = self.optional(limit_count)?.filter(|limit| *limit != Expr::Null);
        select.offset = self.optional(limit_offset)?;
        for lock in each!(locking_clause, LockingClause) {
            // All four strengths of lock are the same queue here.
            let lock = lock?;
            let is_plain = lock.locked_rels.is_empty() && lock.wait_policy() == LockWaitPolicy::LockWaitBlock;
            refuse(&[(!is_plain, "OF, NOWAIT or SKIP LOCKED")], "Use plain FOR UPDATE.")?;
            select.locks_rows = true;
        }
        Ok(select)
    }

    fn values(self, written: &[Node]) -> Checked<Vec<Vec<Expr>>> {
        let rows = written.iter().map(|row| self.list(items(row)?)).collect::<Checked<Vec<_>>>()?;
        if rows.iter().any(|row| row.len() != rows[0].len()) {
            return Err(syntax_error("VALUES lists must all be the same length"));
        }
        Ok(rows)
    }
}
