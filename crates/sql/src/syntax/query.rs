//! Lowers queries. The patterns name every field, so a clause that a new `sqlparser` adds cannot be missed.

use std::sync::Arc;

use sqlparser::ast;

use super::expression::{Lowering, refuse_foreign};
use super::names::{identifier, name};
use super::tree::{Combination, Expr, From, Item, Name, NamedQuery, Order, Select, SetOperator, Source};
use crate::error::{Checked, fail, sqlstate, syntax_error, too_complex, unsupported};
use crate::stack;

const NAMED_QUERIES_MAX: usize = 64;

impl Lowering {
    pub fn query(self, query: ast::Query) -> Checked<Box<Select>> {
        let lowering = self.deeper(4)?;
        #[rustfmt::skip]
        let ast::Query {
            with, body, order_by, limit_clause, fetch, locks, pipe_operators,
            for_clause: None, settings: None, format_clause: None,
        } = query else { return Err(refuse_foreign("a query")) };
        if !pipe_operators.is_empty() {
            return Err(refuse_foreign("a query"));
        }
        let bare =
            with.is_none() && order_by.is_none() && limit_clause.is_none() && fetch.is_none() && locks.is_empty();
        let mut select = match *body {
            ast::SetExpr::Query(inner) if bare => return lowering.query(*inner),
            ast::SetExpr::Query(inner) => Box::new(Select::all_of(Source::Select(lowering.query(*inner)?))),
            ast::SetExpr::SetOperation { .. } if !locks.is_empty() => {
                return Err(unsupported(
                    "FOR UPDATE with UNION, INTERSECT or EXCEPT",
                    "Lock each query's rows by itself.",
                ));
            }
            body => lowering.body(body)?,
        };
        select.with = lowering.with(with)?;
        select.order_by = match order_by {
            None => vec![],
            Some(ast::OrderBy { kind: ast::OrderByKind::Expressions(keys), interpolate: None }) => {
                lowering.order(keys)?
            }
            Some(_) => return Err(refuse_foreign("ORDER BY")),
        };
        (select.limit, select.offset) = lowering.limits(limit_clause, fetch)?;
        if locks.iter().any(|lock| lock.nonblock.is_some() || lock.of.is_some()) {
            return Err(unsupported("OF, NOWAIT or SKIP LOCKED", "Use plain FOR UPDATE."));
        }
        select.locks_rows = !locks.is_empty();
        Ok(select)
    }

    pub fn with(self, with: Option<ast::With>) -> Checked<Vec<Arc<NamedQuery>>> {
        let Some(ast::With { recursive, cte_tables, with_token: _ }) = with else { return Ok(vec![]) };
        if recursive {
            return Err(unsupported("WITH RECURSIVE", "Use generate_series, or a loop in a function."));
        }
        if cte_tables.len() > NAMED_QUERIES_MAX {
            return Err(too_complex());
        }
        let mut queries: Vec<Arc<NamedQuery>> = Vec::new();
        // MATERIALIZED changes no answer of a query that is not volatile.
        for ast::Cte { alias, query, from, materialized: _, closing_paren_token: _ } in cte_tables {
            let (select, (name, columns)) = (self.query(*query)?, alias_names(alias)?);
            if from.is_some() || select.locks_rows {
                return Err(unsupported("FOR UPDATE or another unusual clause in WITH", "Use a subquery."));
            }
            if queries.iter().any(|earlier| earlier.name == name) {
                let message = format!("WITH query name \"{name}\" specified more than once");
                return Err(fail(sqlstate::DUPLICATE_ALIAS, message));
            }
            queries.push(Arc::new(NamedQuery { name, columns, select }));
        }
        Ok(queries)
    }

    pub fn items(self, items: Vec<ast::SelectItem>) -> Checked<Vec<Item>> {
        let lower = |item| match item {
            ast::SelectItem::UnnamedExpr(expr) => Ok(Item::One { expr: self.expr(expr)?, alias: None }),
            ast::SelectItem::ExprWithAlias { expr, alias } => {
                Ok(Item::One { expr: self.expr(expr)?, alias: Some(identifier(alias)?) })
            }
            ast::SelectItem::Wildcard(options) if is_plain(&options) => Ok(Item::All(None)),
            ast::SelectItem::QualifiedWildcard(ast::SelectItemQualifiedWildcardKind::ObjectName(table), options)
                if is_plain(&options) =>
            {
                Ok(Item::All(Some(name(table)?.name)))
            }
            _ => Err(refuse_foreign("a select list")),
        };
        items.into_iter().map(lower).collect()
    }

    pub fn order(self, keys: Vec<ast::OrderByExpr>) -> Checked<Vec<Order>> {
        let lower = |ast::OrderByExpr { expr, options: ast::OrderByOptions { sort, nulls_first }, with_fill }| {
            let descending = match (sort, with_fill) {
                (None | Some(ast::OrderBySort::Asc), None) => false,
                (Some(ast::OrderBySort::Desc), None) => true,
                _ => return Err(refuse_foreign("ORDER BY")),
            };
            Ok(Order { expr: self.expr(expr)?, descending, nulls_first: nulls_first.unwrap_or(descending) })
        };
        keys.into_iter().map(lower).collect()
    }

    pub fn relation(self, relation: ast::TableFactor) -> Checked<From> {
        #[rustfmt::skip]
        let (source, alias) = match relation {
            ast::TableFactor::Table {
                name: table, alias, args, with_ordinality: ordinality, with_hints, partitions, index_directives,
                version: None, json_path: None, sample: None, inheritance: _,
            } if with_hints.is_empty() && partitions.is_empty() && index_directives.is_empty() => match args {
                None if !ordinality => (Source::Table(name(table)?), alias),
                Some(ast::TableFunctionArgs { args, settings: None }) => {
                    (Source::Function { name: name(table)?, arguments: self.arguments(args)?, ordinality }, alias)
                }
                _ => return Err(refuse_foreign("FROM")),
            },
            ast::TableFactor::UNNEST {
                alias, array_exprs, with_ordinality: ordinality, with_offset: false, with_offset_alias: None,
            } => (Source::Function { name: Name::bare("unnest"), arguments: self.list(array_exprs)?, ordinality }, alias),
            ast::TableFactor::Derived { subquery, alias: alias @ Some(_), lateral: _, sample: None } => {
                (Source::Select(self.query(*subquery)?), alias)
            }
            ast::TableFactor::Derived { alias: None, .. } => {
                return Err(syntax_error("subquery in FROM must have an alias"));
            }
            ast::TableFactor::NestedJoin { .. } => {
                return Err(unsupported("a join in parentheses here", "Put it first, or make it a subquery."));
            }
            _ => return Err(refuse_foreign("FROM")),
        };
        aliased(source, alias)
    }

    /// A query without its `WITH`, `ORDER BY` and limits.
    fn body(self, body: ast::SetExpr) -> Checked<Box<Select>> {
        let source = match body {
            ast::SetExpr::Select(select) => return self.select(*select),
            ast::SetExpr::Query(inner) => return self.query(*inner),
            ast::SetExpr::Values(values) => self.values(values)?,
            ast::SetExpr::SetOperation { left, op, set_quantifier, right } => {
                let operator = match op {
                    ast::SetOperator::Union => SetOperator::Union,
                    ast::SetOperator::Intersect => SetOperator::Intersect,
                    ast::SetOperator::Except => SetOperator::Except,
                    ast::SetOperator::Minus => return Err(unsupported("MINUS", "Write EXCEPT.")),
                };
                let all = match set_quantifier {
                    ast::SetQuantifier::All => true,
                    ast::SetQuantifier::Distinct | ast::SetQuantifier::None => false,
                    _ => return Err(refuse_foreign(operator.word())),
                };
                let branch = |body: Box<_>| stack::with_stack(|| self.deeper(4)?.body(*body));
                Source::Combination(Combination { operator, all, left: branch(left)?, right: branch(right)? })
            }
            ast::SetExpr::Insert(_) | ast::SetExpr::Update(_) | ast::SetExpr::Delete(_) => {
                let hint = "Send the statements together, or use RETURNING ... INTO in a function.";
                return Err(unsupported("INSERT, UPDATE or DELETE inside a query", hint));
            }
            _ => return Err(refuse_foreign("a query")),
        };
        Ok(Box::new(Select::all_of(source)))
    }

    fn select(self, select: ast::Select) -> Checked<Box<Select>> {
        #[rustfmt::skip]
        let ast::Select {
            distinct, projection, into, from, selection, group_by: ast::GroupByExpr::Expressions(group_by, modifiers),
            having, named_window, lateral_views, connect_by, cluster_by, distribute_by, sort_by,
            select_token: _, optimizer_hints: _, top_before_distinct: _, window_before_qualify: _,
            select_modifiers: None, top: None, exclude: None, prewhere: None, qualify: None, value_table_mode: None,
            flavor: ast::SelectFlavor::Standard,
        } = select else { return Err(refuse_foreign("SELECT")) };
        let extras = modifiers.len() + named_window.len() + lateral_views.len() + connect_by.len();
        if extras + cluster_by.len() + distribute_by.len() + sort_by.len() > 0 {
            return Err(refuse_foreign("SELECT"));
        }
        if into.is_some() {
            return Err(unsupported("SELECT INTO a table", "Use CREATE TABLE, then INSERT ... SELECT."));
        }
        let (from, joins) = self.from(from)?;
        Ok(Box::new(Select {
            distinct: matches!(distinct, Some(ast::Distinct::Distinct | ast::Distinct::On(_))),
            distinct_on: if let Some(ast::Distinct::On(keys)) = distinct { self.list(keys)? } else { vec![] },
            items: self.items(projection)?,
            from,
            joins,
            filter: self.optional(selection)?,
            group_by: self.list(group_by)?,
            having: self.optional(having)?,
            ..Select::default()
        }))
    }

    fn values(self, values: ast::Values) -> Checked<Source> {
        let ast::Values { rows, explicit_row: false, value_keyword: false } = values else {
            return Err(refuse_foreign("VALUES"));
        };
        let rows = rows.into_iter().map(|row| self.list(row.content)).collect::<Checked<Vec<_>>>()?;
        if rows.iter().any(|row| row.len() != rows[0].len() || row.is_empty()) {
            return Err(syntax_error("VALUES lists must all be the same length, and not empty"));
        }
        Ok(Source::Values(rows))
    }

    fn limits(
        self,
        clause: Option<ast::LimitClause>,
        fetch: Option<ast::Fetch>,
    ) -> Checked<(Option<Expr>, Option<Expr>)> {
        let (limit, offset) = match clause {
            None => (None, None),
            Some(ast::LimitClause::LimitOffset { limit, offset, limit_by }) if limit_by.is_empty() => {
                (self.optional(limit)?, self.optional(offset.map(|offset| offset.value))?)
            }
            Some(_) => return Err(refuse_foreign("LIMIT")),
        };
        match fetch {
            None => Ok((limit, offset)),
            Some(ast::Fetch { quantity, with_ties: false, percent: false }) if limit.is_none() => {
                Ok((self.optional(quantity)?.or(Some(Expr::Number("1".to_owned()))), offset))
            }
            Some(_) => Err(refuse_foreign("FETCH")),
        }
    }
}

pub fn aliased(source: Source, alias: Option<ast::TableAlias>) -> Checked<From> {
    let (alias, column_aliases) = alias.map(alias_names).transpose()?.unzip();
    Ok(From { source, alias, column_aliases: column_aliases.unwrap_or_default() })
}

fn alias_names(ast::TableAlias { name, columns, at, explicit: _ }: ast::TableAlias) -> Checked<(String, Vec<String>)> {
    if at.is_some() || columns.iter().any(|column| column.data_type.is_some()) {
        return Err(refuse_foreign("an alias"));
    }
    Ok((identifier(name)?, columns.into_iter().map(|column| identifier(column.name)).collect::<Checked<_>>()?))
}

fn is_plain(options: &ast::WildcardAdditionalOptions) -> bool {
    options == &ast::WildcardAdditionalOptions::default()
}
