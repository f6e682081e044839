//! Lowers `FROM` to a flat list, in which each source is joined to all before it.
//!
//! A comma binds less tightly than `JOIN`, but with only inner and left joins that changes no rows. It only limits the
//! names that a condition may use.

use pg_query::protobuf::{self as pg, JoinType};
use pg_query::{Node, NodeEnum};

use super::names::{identifiers, table_name};
use super::{Lowering, inner, items, refuse, required, unexpected};
use crate::error::{Checked, syntax_error, too_complex, unsupported};
use crate::syntax::tree::{Call, Expr, From, Join, JoinKind, Matching, Source};

/// The most sources in one `FROM`. The planner keeps sets of them in a word.
const SOURCES_MAX: usize = 32;

impl Lowering<'_> {
    pub fn from(self, written: &[Node]) -> Checked<(Option<From>, Vec<Join>)> {
        let mut joins = self.joins(written)?;
        Ok(((!joins.is_empty()).then(|| joins.remove(0).from), joins))
    }

    /// The first is joined, by a comma, to whatever comes before.
    pub fn joins(self, written: &[Node]) -> Checked<Vec<Join>> {
        let mut joins = Vec::new();
        written.iter().try_for_each(|item| self.flatten(item, &mut joins))?;
        Ok(joins)
    }

    fn flatten(self, written: &Node, out: &mut Vec<Join>) -> Checked<()> {
        let NodeEnum::JoinExpr(join) = inner(written)? else {
            return self.join(JoinKind::Comma, written, Matching::All, out);
        };
        #[rustfmt::skip]
        let pg::JoinExpr {
            is_natural, larg, rarg, using_clause, join_using_alias, quals, alias, jointype: _, rtindex: _,
        } = &**join;
        let aliases = [(alias.is_some(), "an alias for a join"), (join_using_alias.is_some(), "an alias for USING")];
        refuse(&aliases, "Name the columns by their tables.")?;
        let kind = match join.jointype() {
            JoinType::JoinInner => JoinKind::Inner,
            JoinType::JoinLeft => JoinKind::Left,
            _ => return Err(unsupported("RIGHT JOIN or FULL JOIN", "Use LEFT JOIN.")),
        };
        self.deeper(1)?.flatten(required(larg)?, out)?;
        let matching = match self.optional(quals)? {
            Some(condition) => Matching::On(condition),
            None if *is_natural => Matching::Natural,
            None if using_clause.is_empty() => Matching::All,
            None => Matching::Using(identifiers(using_clause)?),
        };
        self.join(kind, required(rarg)?, matching, out)
    }

    fn join(self, kind: JoinKind, written: &Node, matching: Matching, out: &mut Vec<Join>) -> Checked<()> {
        if out.len() + 1 > SOURCES_MAX {
            return Err(too_complex());
        }
        let (source, alias, lateral) = match inner(written)? {
            NodeEnum::RangeVar(table) => (Source::Table(table_name(table)?), &table.alias, false),
            NodeEnum::RangeFunction(function) => (self.function_source(function)?, &function.alias, true),
            NodeEnum::RangeSubselect(query) if query.alias.is_none() => {
                return Err(syntax_error("subquery in FROM must have an alias"));
            }
            NodeEnum::RangeSubselect(query) => {
                (Source::Select(self.query(inner(required(&query.subquery)?)?)?), &query.alias, query.lateral)
            }
            NodeEnum::JoinExpr(_) => {
                return Err(unsupported("a join in parentheses here", "Put it first, or make it a subquery."));
            }
            _ => return Err(unexpected(written)),
        };
        let column_aliases = alias.as_ref().map_or(Ok(vec![]), |alias| identifiers(&alias.colnames))?;
        let from = From { source, alias: alias.as_ref().map(|alias| alias.aliasname.clone()), column_aliases };
        out.push(Join { kind, from, lateral, matching });
        Ok(())
    }

    fn function_source(self, written: &pg::RangeFunction) -> Checked<Source> {
        let pg::RangeFunction { ordinality, is_rowsfrom, functions, coldeflist, lateral: _, alias: _ } = written;
        refuse(&[(*is_rowsfrom, "ROWS FROM")], "Join the functions on their ordinality.")?;
        refuse(&[(!coldeflist.is_empty(), "a column definition list")], "Declare the function's output columns.")?;
        // Each function is a list of the call and its own column definitions, which only ROWS FROM can have.
        let call = required(&functions.first())?.to_owned();
        if let Some(call) = items(call)?.first()
            && let Expr::Call(call) = self.expr(call)?
            && let Call { name, arguments, named, star: false, distinct: false, filter: None, order_by } = *call
            && named.is_empty()
            && order_by.is_empty()
        {
            return Ok(Source::Function { name, arguments, ordinality: *ordinality });
        }
        Err(unsupported("this form of function in FROM", "Call a function, and pass its arguments in order."))
    }
}
