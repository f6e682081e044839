//! Lowers `FROM` to a tree of joins. A comma is a cross join that binds less tightly than `JOIN`.

use pg_query::protobuf::{self as pg, JoinType};
use pg_query::{Node, NodeEnum};

use super::names::{identifiers, table_name};
use super::{Lowering, inner, items, refuse, required, unexpected};
use crate::error::{Checked, syntax_error, unsupported};
use crate::stack;
use crate::syntax::tree::{Call, Expr, From, JoinKind, Matching, Select, Source};

impl Lowering<'_> {
    pub fn from(self, written: &[Node]) -> Checked<Option<From>> {
        let lowering = self.deeper(written.len().saturating_sub(1))?;
        written.iter().try_fold(None, |earlier: Option<From>, item| {
            let item = lowering.source(item)?;
            Ok(Some(match earlier {
                Some(earlier) => From::join(JoinKind::Inner, earlier, item, Matching::All),
                None => item,
            }))
        })
    }

    fn source(self, written: &Node) -> Checked<From> {
        let (source, alias, lateral) = match inner(written)? {
            NodeEnum::RangeVar(table) => {
                if table.schemaname.is_empty() {
                    self.tables.borrow_mut().entry(table.relname.clone()).or_default().insert(table.location);
                }
                (Source::Table(table_name(table)?), &table.alias, false)
            }
            NodeEnum::RangeFunction(function) => (self.function_source(function)?, &function.alias, true),
            NodeEnum::RangeSubselect(query) if query.alias.is_none() => {
                return Err(syntax_error("subquery in FROM must have an alias"));
            }
            NodeEnum::RangeSubselect(query) => {
                (Source::Select(self.query(inner(required(&query.subquery)?)?)?), &query.alias, query.lateral)
            }
            NodeEnum::JoinExpr(join) if join.alias.is_none() => {
                return stack::with_stack(|| self.deeper(1)?.join(join));
            }
            // An alias hides the names inside the join, just as a subquery does.
            NodeEnum::JoinExpr(join) => {
                let joined = stack::with_stack(|| self.deeper(5)?.join(join))?;
                (Source::Select(Box::new(Select::all_of(joined.source))), &join.alias, false)
            }
            _ => return Err(unexpected(written)),
        };
        let column_aliases = alias.as_ref().map_or(Ok(vec![]), |alias| identifiers(&alias.colnames))?;
        Ok(From { source, alias: alias.as_ref().map(|alias| alias.aliasname.clone()), column_aliases, lateral })
    }

    fn join(self, written: &pg::JoinExpr) -> Checked<From> {
        #[rustfmt::skip]
        let pg::JoinExpr {
            is_natural, larg, rarg, using_clause, join_using_alias, quals, alias: _, jointype: _, rtindex: _,
        } = written;
        refuse(&[(join_using_alias.is_some(), "an alias for USING")], "Name the columns by their tables.")?;
        let kind = match written.jointype() {
            JoinType::JoinInner => JoinKind::Inner,
            JoinType::JoinLeft => JoinKind::Left,
            JoinType::JoinRight => JoinKind::Right,
            JoinType::JoinFull => JoinKind::Full,
            _ => return Err(unsupported("this kind of join", "Use an inner or an outer join.")),
        };
        let (left, right) = (self.source(required(larg)?)?, self.source(required(rarg)?)?);
        let matching = match self.optional(quals)? {
            Some(condition) => Matching::On(condition),
            None if *is_natural => Matching::Natural,
            None if using_clause.is_empty() => Matching::All,
            None => Matching::Using(identifiers(using_clause)?),
        };
        Ok(From::join(kind, left, right, matching))
    }

    fn function_source(self, written: &pg::RangeFunction) -> Checked<Source> {
        let pg::RangeFunction { ordinality, is_rowsfrom, functions, coldeflist, lateral: _, alias: _ } = written;
        refuse(&[(*is_rowsfrom, "ROWS FROM")], "Join the functions on their ordinality.")?;
        let column = |it: &pg::ColumnDef| Ok((it.colname.clone(), super::names::type_name(required(&it.type_name)?)?));
        let defined = super::each!(coldeflist, ColumnDef).map(|it| column(it?)).collect::<Checked<_>>()?;
        // Each function is a list of the call and its own column definitions, which only ROWS FROM can have.
        let call = required(&functions.first())?.to_owned();
        if let Some(call) = items(call)?.first()
            && let Expr::Call(call) = self.expr(call)?
            && let Call { name, arguments, named, star: false, distinct: false, filter: None, order_by, .. } = *call
            && order_by.is_empty()
        {
            return Ok(Source::Function { name, arguments, named, defined, ordinality: *ordinality });
        }
        Err(unsupported("this form of function in FROM", "Call a function."))
    }
}
