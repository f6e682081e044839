//! `WITHIN GROUP`. An aggregate gathers a group's values in order, and an expression around its result picks from them.

use tidemark_value::{Aggregate, CastContext, OrderedSet, Type};

use super::select::sort_key;
use super::{Compiler, Typed, types_of};
use crate::error::{Result, fail, sqlstate, unsupported};
use crate::plan::{Expr, Intrinsic, Operation, SortKey};
use crate::syntax::tree::Call;

const HYPOTHETICAL: [&str; 4] = ["rank", "dense_rank", "percent_rank", "cume_dist"];

impl Compiler<'_> {
    /// The aggregate's result has the type of each value, and not that of an array of them.
    pub fn sorted_values(&mut self, call: &Call) -> Result<(Aggregate, Vec<Expr>, Vec<SortKey>)> {
        let name = call.name.name.as_str();
        let Some(function) = OrderedSet::named(name).filter(|_| super::call::is_builtin_schema(&call.name)) else {
            if HYPOTHETICAL.contains(&name) {
                let hint = "Count the rows that would come before it, with FILTER.";
                return Err(unsupported(format!("{name} with WITHIN GROUP"), hint).into());
            }
            let message = format!("WITHIN GROUP specified, but {} is not an ordered-set aggregate", call.name);
            return Err(fail(sqlstate::WRONG_OBJECT_TYPE, message).into());
        };
        let values = self.exprs(call.order_by.iter().map(|order| &order.expr))?;
        let aggregate = function.gatherer(&types_of(&values))?;
        let sort = vec![sort_key(0, aggregate.result, &call.order_by[0])?];
        let values = self.convert_all(values, &aggregate.arguments)?;
        Ok((aggregate, values, sort))
    }

    pub fn pick(&mut self, call: &Call, values: Typed) -> Result<Typed> {
        let function = OrderedSet::named(&call.name.name).expect("its values were gathered");
        let aggregates = self.scope().aggregates.len();
        let given = self.exprs(call.arguments.iter().chain(call.named.iter().map(|(_, value)| value)))?;
        if self.scope().aggregates.len() > aggregates {
            return Err(fail(sqlstate::GROUPING_ERROR, "aggregate function calls cannot be nested").into());
        }
        let fractions = function.fractions(&types_of(&given)).filter(|_| call.named.is_empty());
        let fractions = fractions.ok_or_else(|| function.missing())?;
        let result = if fractions.is_some_and(|of| of != Type::Float8) { values.of.array()? } else { values.of };
        let mut arguments = vec![values.expr];
        for (fraction, to) in given.into_iter().zip(fractions) {
            arguments.push(self.convert(fraction, to, CastContext::Implicit)?);
        }
        let operation = Operation::Pick(function);
        let intrinsic = Intrinsic { operation, sequence: None, arguments, is_for_identity: false };
        Ok(Typed::new(Expr::Intrinsic(Box::new(intrinsic)), result))
    }
}
