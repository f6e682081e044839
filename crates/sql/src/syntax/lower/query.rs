//! Lowers queries.

use std::sync::Arc;

use pg_query::protobuf::{
    self as pg, CteMaterialize, LimitOption, LockWaitPolicy, SetOperation, SortByDir, SortByNulls,
};
use pg_query::{Node, NodeEnum};

use super::names::{given, identifiers, operator, starred_table};
use super::{Lowering, each, inner, items, refuse, refused, required};
use crate::claims::{IfClaimed, Strength};
use crate::error::{Checked, fail, sqlstate, syntax_error, too_complex, unsupported};
use crate::stack;
use crate::syntax::tree::{Combination, Data, Expr, Item, Locking, NamedQuery, Order, Select, SetOperator, Source};

const NAMED_QUERIES_MAX: usize = 64;

impl Lowering<'_> {
    /// A query that is part of a statement.
    pub fn query(self, written: &NodeEnum) -> Checked<Box<Select>> {
        let NodeEnum::SelectStmt(select) = written else { return Err(refused::node(Some(written))) };
        self.inner_select(select)
    }

    /// A query that is a statement, so that its named queries may write.
    pub fn whole_query(self, written: &pg::SelectStmt) -> Checked<Data> {
        let mut select = self.select(written)?;
        if select.with.iter().any(|query| query.writes()) {
            return Ok(Data::With(std::mem::take(&mut select.with), Box::new(Data::Select(select))));
        }
        Ok(Data::Select(select))
    }

    /// Call it once all that may use these queries has been lowered.
    pub fn with(self, written: &Option<pg::WithClause>) -> Checked<Vec<Arc<NamedQuery>>> {
        let Some(pg::WithClause { ctes, recursive, location }) = written else { return Ok(vec![]) };
        if ctes.len() > NAMED_QUERIES_MAX {
            return Err(too_complex());
        }
        let mut queries: Vec<NamedQuery> = Vec::new();
        for query in each!(ctes, CommonTableExpr) {
            let query = query?;
            // The other fields are for later passes.
            let pg::CommonTableExpr { ctename, aliascolnames, ctequery, search_clause, cycle_clause, .. } = &**query;
            let clauses = [(search_clause.is_some(), "SEARCH"), (cycle_clause.is_some(), "CYCLE")];
            refuse(&clauses, "Keep the path in an array column.")?;
            let statement = match inner(required(ctequery)?)? {
                other @ (NodeEnum::SelectStmt(_) | NodeEnum::MergeStmt(_)) => Data::Select(self.query(other)?),
                write => stack::with_stack(|| self.deeper(4)?.data(write))?,
            };
            if let Data::With(inner, _) = &statement {
                refuse_writes(inner)?;
            }
            if queries.iter().any(|earlier| earlier.name == *ctename) {
                let message = format!("WITH query name \"{ctename}\" specified more than once");
                return Err(fail(sqlstate::DUPLICATE_ALIAS, message));
            }
            let (name, columns) = (ctename.clone(), identifiers(aliascolnames)?);
            let materialized = query.ctematerialized() == CteMaterialize::Always;
            let is_shared = query.ctematerialized() != CteMaterialize::Never;
            queries.push(NamedQuery { name, columns, statement, recursive: *recursive, materialized, is_shared });
        }
        for query in &mut queries {
            query.is_shared &=
                self.tables.borrow().get(&query.name).is_some_and(|uses| uses.range(location..).nth(1).is_some());
        }
        Ok(queries.into_iter().map(Arc::new).collect())
    }

    /// A select list, or what follows `RETURNING`.
    pub fn items(self, written: &[Node]) -> Checked<Vec<Item>> {
        let lower = |target: &pg::ResTarget| {
            let value = required(&target.val)?;
            if let NodeEnum::ColumnRef(column) = inner(value)?
                && let Some((Node { node: Some(NodeEnum::AStar(_)) }, table)) = column.fields.split_last()
            {
                return Ok(Item::All(if table.is_empty() { None } else { Some(starred_table(table)?) }));
            }
            if let NodeEnum::AIndirection(access) = inner(value)?
                && let [Node { node: Some(NodeEnum::AStar(_)) }] = &access.indirection[..]
            {
                return match *self.operand(&access.arg)? {
                    Expr::Call(call) => Ok(Item::Fields(call)),
                    row => Ok(Item::FieldsOf(row)),
                };
            }
            Ok(Item::One { expr: self.expr(value)?, alias: given(&target.name) })
        };
        each!(written, ResTarget).map(|target| lower(target?)).collect()
    }

    pub fn order(self, keys: &[Node]) -> Checked<Vec<Order>> {
        let lower = |key: &pg::SortBy| {
            let descending = match key.sortby_dir() {
                SortByDir::SortbyUsing => match operator(&key.use_op)?.as_str() {
                    "<" => false,
                    ">" => true,
                    other => return Err(unsupported(format!("ORDER BY ... USING {other}"), "Write ASC or DESC.")),
                },
                direction => direction == SortByDir::SortbyDesc,
            };
            let nulls_first = match key.sortby_nulls() {
                SortByNulls::SortbyNullsFirst => true,
                SortByNulls::SortbyNullsLast => false,
                SortByNulls::SortbyNullsDefault | SortByNulls::Undefined => descending,
            };
            Ok(Order { expr: *self.operand(&key.node)?, descending, nulls_first })
        };
        each!(keys, SortBy).map(|key| lower(key?)).collect()
    }

    pub fn inner_select(self, written: &pg::SelectStmt) -> Checked<Box<Select>> {
        let select = self.select(written)?;
        refuse_writes(&select.with).map(|()| select)
    }

    fn select(self, written: &pg::SelectStmt) -> Checked<Box<Select>> {
        // One of a chain of UNIONs is only an operator.
        let is_link = written.larg.as_ref().is_some_and(|left| left.larg.is_some());
        let lowering = self.deeper(if is_link { 1 } else { 4 })?;
        stack::with_stack(|| lowering.any_select(written))
    }

    fn any_select(self, written: &pg::SelectStmt) -> Checked<Box<Select>> {
        #[rustfmt::skip]
        let pg::SelectStmt {
            distinct_clause, into_clause, target_list, from_clause, where_clause, group_clause, having_clause,
            window_clause, values_lists, sort_clause, limit_offset, limit_count, locking_clause, with_clause, all, larg,
            rarg, group_distinct, op: _, limit_option: _,
        } = written;
        refuse(&[(into_clause.is_some(), "SELECT INTO a table")], "Write CREATE TABLE ... AS.")?;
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
            let (left, right) = (self.inner_select(required(larg)?)?, self.inner_select(required(rarg)?)?);
            Select::all_of(Source::Combination(Combination { operator, all: *all, left, right }))
        } else if !values_lists.is_empty() {
            Select::all_of(Source::Values(self.values(values_lists)?))
        } else {
            // Plain DISTINCT is a list of one empty node.
            let has_keys = distinct_clause.first().is_some_and(|first| first.node.is_some());
            let (items, from) = (self.items(target_list)?, self.from(from_clause)?);
            let filter = self.optional(where_clause)?;
            let (group_by, grouping_sets) = self.group_by(group_clause, *group_distinct)?;
            Select {
                distinct: !distinct_clause.is_empty(),
                distinct_on: if has_keys { self.list(distinct_clause)? } else { vec![] },
                items,
                from,
                filter,
                group_by,
                grouping_sets,
                windows: self.named_windows(window_clause)?,
                having: self.optional(having_clause)?,
                ..Select::default()
            }
        });
        select.order_by = self.order(sort_clause)?;
        for (key, written) in select.order_by.iter_mut().zip(each!(sort_clause, SortBy)) {
            keep_collation(&mut key.expr, required(&written?.node)?);
        }
        select.distinct_on.iter_mut().zip(distinct_clause).for_each(|(key, written)| keep_collation(key, written));
        select.limit = self.optional(limit_count)?.filter(|limit| *limit != Expr::Null);
        select.offset = self.optional(limit_offset)?;
        select.locking = locking(locking_clause)?;
        select.with = self.with(with_clause)?;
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

fn keep_collation(key: &mut Expr, written: &Node) {
    if let (Expr::Name(name), Some(NodeEnum::CollateClause(_))) = (&*key, &written.node) {
        *key = Expr::Collated(name.clone());
    }
}

fn refuse_writes(queries: &[Arc<NamedQuery>]) -> Checked<()> {
    let writes = queries.iter().any(|query| query.writes());
    refuse(&[(writes, "a write in a WITH that is not at the top level")], "Move it to the statement's own WITH.")
}

fn locking(written: &[Node]) -> Checked<Option<Locking>> {
    let mut clauses = Vec::new();
    for lock in each!(written, LockingClause) {
        let name = |table: Checked<&pg::RangeVar>| match table? {
            table if table.schemaname.is_empty() => Ok(table.relname.clone()),
            _ => Err(syntax_error("FOR UPDATE must specify unqualified relation names")),
        };
        let lock = lock?;
        let strength = match lock.strength() {
            pg::LockClauseStrength::LcsForkeyshare => Strength::KeyShare,
            pg::LockClauseStrength::LcsForshare => Strength::Share,
            pg::LockClauseStrength::LcsFornokeyupdate => Strength::NoKeyUpdate,
            _ => Strength::Update,
        };
        let if_claimed = match lock.wait_policy() {
            LockWaitPolicy::LockWaitSkip => Some(IfClaimed::Skip),
            LockWaitPolicy::LockWaitError => Some(IfClaimed::Fail),
            _ => None,
        };
        clauses.push((each!(lock.locked_rels, RangeVar).map(name).collect::<Checked<Vec<_>>>()?, strength, if_claimed));
    }
    let is_for_all = clauses.iter().any(|(tables, ..)| tables.is_empty());
    let tables = clauses.iter().filter(|_| !is_for_all).flat_map(|(tables, ..)| tables).cloned().collect();
    Ok((!written.is_empty()).then_some(Locking { tables, clauses }))
}
