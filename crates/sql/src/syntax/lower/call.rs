//! Lowers calls of functions. The grammar has already made plain calls of most forms with a syntax of their own, such
//! as `EXTRACT`, `TRIM` and `AT TIME ZONE`. The rest become calls here.

use pg_query::protobuf::{self as pg, MinMaxOp, SqlValueFunctionOp};
use pg_query::{Node, NodeEnum};

use super::names::name;
use super::{Lowering, inner, refuse, unexpected};
use crate::error::{Checked, syntax_error};
use crate::syntax::tree::{Call, Expr, GROUPING, TypeName};

impl Lowering<'_> {
    pub fn any_call(self, written: &Node) -> Checked<Expr> {
        Ok(match inner(written)? {
            NodeEnum::FuncCall(call) if let Some(over) = &call.over => {
                Expr::Window(Box::new(self.call(call)?), Box::new(self.over(over)?))
            }
            NodeEnum::FuncCall(call) => Expr::Call(Box::new(self.call(call)?)),
            NodeEnum::CoalesceExpr(call) => Expr::call("coalesce", self.list(&call.args)?),
            NodeEnum::GroupingFunc(call) => Expr::call(GROUPING, self.list(&call.args)?),
            NodeEnum::MinMaxExpr(call) => {
                Expr::call(if call.op() == MinMaxOp::IsLeast { "least" } else { "greatest" }, self.list(&call.args)?)
            }
            NodeEnum::SqlvalueFunction(call) => keyword_function(call).ok_or_else(|| unexpected(written))?,
            _ => return Err(unexpected(written)),
        })
    }

    pub fn call(self, written: &pg::FuncCall) -> Checked<Call> {
        #[rustfmt::skip]
        let pg::FuncCall {
            funcname, args, agg_order, agg_filter, agg_within_group, agg_star, agg_distinct, func_variadic,
            over: _, funcformat: _, location: _,
        } = written;
        refuse(&[(*agg_within_group && written.over.is_some(), "WITHIN GROUP with OVER")], "Use GROUP BY.")?;
        refuse(&[(*func_variadic, "VARIADIC")], "Pass the arguments one by one.")?;
        let (mut arguments, mut named) = (Vec::with_capacity(args.len()), Vec::new());
        for argument in args {
            match inner(argument)? {
                NodeEnum::NamedArgExpr(argument) => named.push((argument.name.clone(), *self.operand(&argument.arg)?)),
                _ if named.is_empty() => arguments.push(self.expr(argument)?),
                _ => return Err(syntax_error("positional argument cannot follow named argument")),
            }
        }
        Ok(Call {
            name: name(funcname)?,
            arguments,
            named,
            star: *agg_star,
            distinct: *agg_distinct,
            filter: self.optional(agg_filter)?,
            order_by: self.order(agg_order)?,
            is_within_group: *agg_within_group,
        })
    }
}

/// A function that is called without parentheses, or with only a precision in them.
fn keyword_function(written: &pg::SqlValueFunction) -> Option<Expr> {
    let (function, rounded_as) = match written.op() {
        SqlValueFunctionOp::SvfopCurrentDate => ("current_date", None),
        SqlValueFunctionOp::SvfopCurrentTime => ("current_time", None),
        SqlValueFunctionOp::SvfopCurrentTimeN => ("current_time", Some("timetz")),
        SqlValueFunctionOp::SvfopCurrentTimestamp => ("current_timestamp", None),
        SqlValueFunctionOp::SvfopCurrentTimestampN => ("current_timestamp", Some("timestamptz")),
        SqlValueFunctionOp::SvfopLocaltime => ("localtime", None),
        SqlValueFunctionOp::SvfopLocaltimeN => ("localtime", Some("time")),
        SqlValueFunctionOp::SvfopLocaltimestamp => ("localtimestamp", None),
        SqlValueFunctionOp::SvfopLocaltimestampN => ("localtimestamp", Some("timestamp")),
        SqlValueFunctionOp::SvfopCurrentRole => ("current_role", None),
        SqlValueFunctionOp::SvfopCurrentUser => ("current_user", None),
        SqlValueFunctionOp::SvfopUser => ("user", None),
        SqlValueFunctionOp::SvfopSessionUser => ("session_user", None),
        SqlValueFunctionOp::SvfopCurrentCatalog => ("current_catalog", None),
        SqlValueFunctionOp::SvfopCurrentSchema => ("current_schema", None),
        SqlValueFunctionOp::SqlvalueFunctionOpUndefined => return None,
    };
    let call = Expr::call(function, vec![]);
    Some(match rounded_as {
        Some(of) => {
            Expr::Cast(Box::new(call), TypeName { modifiers: vec![written.typmod.into()], ..TypeName::plain(of) })
        }
        None => call,
    })
}
