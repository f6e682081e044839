//! Aggregates. Each one's result gets a slot, which the outputs then read.

use tidemark_value::{Aggregate, Type, resolve_aggregate};

use super::select::sort_key;
use super::{Compiler, Typed, types_of};
use crate::error::{Checked, Result, fail, sqlstate, unsupported};
use crate::plan::{AggregateCall, Expr, Slot, SortKey};
use crate::syntax::tree::{Call, Expr as Written};

impl Compiler<'_> {
    pub fn aggregate(&mut self, call: &Call) -> Result<Typed> {
        if let Some(clause) = self.scopes.last().map_or(Some("this context"), |scope| scope.clause) {
            // If its arguments are an outer query's columns, it belongs to that query, where it may be allowed.
            let is_outer = |argument: &Written| {
                let Written::Name(name) = argument else { return false };
                matches!(self.find_column(name), Ok(Some(path)) if self.scopes[path.level].clause.is_none())
            };
            if call.arguments.iter().any(is_outer) {
                return Err(unsupported("an aggregate over an outer query's rows", "Move it to that query.").into());
            }
            let message = format!("aggregate functions are not allowed in {clause}");
            return Err(fail(sqlstate::GROUPING_ERROR, message).into());
        }
        if !call.star && call.arguments.is_empty() && call.name.name == "count" {
            let message = "count(*) must be used to call a parameterless aggregate function";
            return Err(fail(sqlstate::WRONG_OBJECT_TYPE, message).into());
        }
        self.scope().clause = Some("the arguments of an aggregate");
        let (first_slot, first_reference) = (self.allocate(0), self.references.len());
        let (aggregate, arguments, sort) =
            if call.is_within_group { self.sorted_values(call)? } else { self.aggregated_values(call)? };
        let filter = self.condition(call.filter.as_ref(), "FILTER")?;
        let read: Vec<_> =
            self.references[first_reference..].iter().copied().filter(|&slot| slot < first_slot).collect();
        let own = |slot: &Slot| {
            self.scopes.iter().last().is_some_and(|scope| scope.relations.iter().any(|one| one.slots().contains(slot)))
        };
        if !read.is_empty() && !read.iter().any(own) {
            return Err(unsupported("an aggregate over an outer query's rows", "Move it to that query.").into());
        }
        let (result, of) = (self.allocate(1), aggregate.result);
        let (name, distinct) = (call.name.name.clone(), call.distinct);
        let scope = self.scope();
        scope.aggregates.push(AggregateCall { name, aggregate, arguments, distinct, sort, filter, result });
        scope.clause = None;
        let result = Typed::new(Expr::Slot(result), of);
        if call.is_within_group { self.pick(call, result) } else { Ok(result) }
    }

    fn aggregated_values(&mut self, call: &Call) -> Result<(Aggregate, Vec<Expr>, Vec<SortKey>)> {
        // A row is never NULL, so counting distinct rows is `count(*)` with the fields as its keys.
        let (written, row) = match &call.arguments[..] {
            [Written::Row(fields)] if call.name.name == "count" && call.order_by.is_empty() => (&[][..], &fields[..]),
            written => (written, &[][..]),
        };
        let (function, arguments) = self.arguments(call, written)?;
        if !call.star {
            self.require_no_rival(&call.name, &types_of(&arguments))?;
        }
        let aggregate = resolve_aggregate(function, &types_of(&arguments))?;
        self.note_shown(&aggregate.arguments, aggregate.result);
        let mut arguments = self.convert_all(arguments, &aggregate.arguments)?;
        let sort = self.aggregate_order(call, &aggregate.arguments, &mut arguments)?;
        for field in row {
            let field = self.settled(field)?;
            arguments.push(require_order(field.of).map(|()| field.expr)?);
        }
        if call.distinct {
            aggregate.arguments.iter().try_for_each(|&of| require_order(of))?;
        }
        Ok((aggregate, arguments, sort))
    }

    /// The `ORDER BY` inside a call. It adds to `arguments`, whose own `types` are given, the keys that are not among them.
    fn aggregate_order(&mut self, call: &Call, types: &[Type], arguments: &mut Vec<Expr>) -> Result<Vec<SortKey>> {
        let mut sort = Vec::new();
        for order in &call.order_by {
            let (index, of) = match call.arguments.iter().position(|argument| *argument == order.expr) {
                Some(index) => (index, types[index]),
                None if call.distinct => {
                    let message = "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list";
                    return Err(fail(sqlstate::INVALID_COLUMN_REFERENCE, message).into());
                }
                None => {
                    let key = self.settled(&order.expr)?;
                    arguments.push(key.expr);
                    (arguments.len() - 1, key.of)
                }
            };
            sort.push(sort_key(index, of, order)?);
        }
        Ok(sort)
    }
}

/// For sorting, grouping and `DISTINCT`.
pub fn require_order(of: Type) -> Checked<()> {
    let missing =
        || fail(sqlstate::UNDEFINED_FUNCTION, format!("could not identify an ordering operator for type {of}"));
    of.is_ordered().then_some(()).ok_or_else(missing)
}
