//! Window functions. Each call's result gets a slot, which the outputs then read.

use std::collections::BTreeSet;
use std::rc::Rc;

use tidemark_value::{Cast, CastContext, Type, Value, is_aggregate, is_function, resolve_aggregate};

use super::call::is_builtin_schema;
use super::select::sort_key;
use super::{Compiler, Typed, types_of};
use crate::catalog::signature;
use crate::error::{Checked, Result, SqlError, fail, sqlstate, too_complex, unsupported};
use crate::plan::{Expr, Slot, SortKey, WindowCall, WindowFunction, WindowPass, Windows};
use crate::syntax::tree::{Call, Expr as Written, Frame, FrameBound, FrameUnit, Order, Over, Window};

/// Each is a sort of all the rows. Both kinds are searched from end to end.
const WINDOWS_MAX: usize = 100;
const NAMES: [&str; 11] = [
    "row_number",
    "rank",
    "dense_rank",
    "percent_rank",
    "cume_dist",
    "ntile",
    "lag",
    "lead",
    "first_value",
    "last_value",
    "nth_value",
];

/// The window functions of one query so far.
#[derive(Default)]
pub struct WindowScope {
    /// The clause being compiled, if it may have aggregates but no window functions.
    pub refused_in: Option<&'static str>,
    /// From the `WINDOW` clause, each with what it takes from its base.
    named: Vec<(String, Rc<Window>)>,
    /// A window of each pass.
    orderings: Vec<Rc<Window>>,
    plan: Windows,
}

impl WindowScope {
    pub fn define(&mut self, written: &[(String, Window)]) -> Checked<()> {
        for (name, window) in written {
            if self.named.len() == WINDOWS_MAX {
                return Err(too_complex());
            }
            if self.find(name).is_ok() {
                return Err(invalid(format!("window \"{name}\" is already defined")));
            }
            self.named.push((name.clone(), self.with_base(window)?));
        }
        Ok(())
    }

    pub fn is_used(&self) -> bool {
        !self.plan.passes.is_empty()
    }

    /// Whether every window is partitioned by this slot.
    pub fn is_partitioned_by(&self, slot: Slot) -> bool {
        let is_it = |key: &SortKey| self.plan.inputs[key.index].as_slot() == Some(slot);
        self.plan.passes.iter().all(|pass| pass.sort[..pass.partition_keys].iter().any(is_it))
    }

    /// The calls' arguments and filters, and the keys of their windows.
    pub fn inputs(&self) -> &[Expr] {
        &self.plan.inputs
    }

    /// `later` are the expressions that are computed after the windows. The slots below `first_slot` do not change.
    pub fn finish<'expr>(self, later: impl Iterator<Item = &'expr Expr>, first_slot: Slot) -> Option<Windows> {
        let mut windows = Some(self.plan).filter(|windows| !windows.passes.is_empty())?;
        let mut read = BTreeSet::new();
        later.for_each(|expr| expr.add_slots_read(&mut read));
        for call in windows.passes.iter().flat_map(|pass| &pass.calls) {
            read.remove(&call.result);
        }
        windows.carried = read.range(first_slot..).copied().collect();
        windows.inputs.extend(windows.carried.iter().copied().map(Expr::Slot));
        Some(windows)
    }

    fn find(&self, name: &str) -> Checked<Rc<Window>> {
        let found = self.named.iter().find(|(known, _)| known == name).map(|(_, window)| window.clone());
        found.ok_or_else(|| fail(sqlstate::UNDEFINED_OBJECT, format!("window \"{name}\" does not exist")))
    }

    fn with_base(&self, written: &Window) -> Checked<Rc<Window>> {
        let Some(name) = &written.base else { return Ok(Rc::new(written.clone())) };
        let base = self.find(name)?;
        let orders_twice = !base.order_by.is_empty() && !written.order_by.is_empty();
        if base.frame.is_some() || !written.partition_by.is_empty() || orders_twice {
            return Err(invalid(format!("cannot copy window \"{name}\" with its frame, or override its clauses")));
        }
        let order_by = if base.order_by.is_empty() { &written.order_by } else { &base.order_by }.clone();
        Ok(Rc::new(Window {
            base: None,
            partition_by: base.partition_by.clone(),
            order_by,
            frame: written.frame.clone(),
        }))
    }
}

impl Compiler<'_> {
    pub fn window_call(&mut self, call: &Call, over: &Over) -> Result<Typed> {
        let refused_in =
            self.scopes.last().map_or(Some("this context"), |scope| scope.clause.or(scope.windows.refused_in));
        if let Some(clause) = refused_in {
            return Err(invalid(format!("window functions are not allowed in {clause}")).into());
        }
        if call.distinct || !call.order_by.is_empty() || !call.named.is_empty() {
            let hint = "Do that in a subquery.";
            return Err(unsupported("DISTINCT, ORDER BY or a named argument in a window function", hint).into());
        }
        self.scope().windows.refused_in = Some("other window functions");
        let typed = self.without_sets(|compiler| compiler.plain_window_call(call, over))?;
        self.scope().windows.refused_in = None;
        Ok(typed)
    }

    /// Fails for a window function that is called without a window.
    pub fn require_no_window(&mut self, call: &Call) -> Result {
        let name = &call.name.name;
        if NAMES.contains(&name.as_str()) && !call.is_within_group && self.catalog.functions(name)?.is_empty() {
            let message = format!("window function {name} requires an OVER clause");
            return Err(fail(sqlstate::WRONG_OBJECT_TYPE, message).into());
        }
        Ok(())
    }

    fn plain_window_call(&mut self, call: &Call, over: &Over) -> Result<Typed> {
        let window = match over {
            Over::Named(name) => self.scope().windows.find(name)?,
            Over::Window(window) => self.scope().windows.with_base(window)?,
        };
        let arguments = self.exprs(&call.arguments)?;
        let (function, arguments, of) = self.window_function(call, arguments)?;
        let filter = self.condition(call.filter.as_ref(), "FILTER")?;
        if filter.is_some() && !matches!(function, WindowFunction::Aggregate(_)) {
            return Err(unsupported("FILTER on a window function that is no aggregate", "Use CASE.").into());
        }
        let first = self.scope().windows.plan.inputs.len();
        self.scope().windows.plan.inputs.extend(arguments);
        let arguments = first..self.scope().windows.plan.inputs.len();
        let filter = filter.map(|filter| self.window_input(filter));
        let (pass, frame, result) = (self.pass(&window)?, self.frame(&window)?, self.allocate(1));
        self.scope().windows.plan.passes[pass].calls.push(WindowCall { function, arguments, filter, frame, result });
        Ok(Typed::new(Expr::Slot(result), of))
    }

    /// The function, its arguments as it wants them, and the type of its result.
    fn window_function(&mut self, call: &Call, mut arguments: Vec<Typed>) -> Result<(WindowFunction, Vec<Expr>, Type)> {
        let (name, types) = (call.name.name.as_str(), types_of(&arguments));
        let is_count = |of: &Type| Cast::resolve(*of, Type::Int4, CastContext::Implicit).is_some();
        let known = |of: &Type| if *of == Type::Unknown { Type::Text } else { *of };
        let missing =
            || fail(sqlstate::UNDEFINED_FUNCTION, format!("function {} does not exist", signature(name, &types)));
        let (function, wanted, of) = match (name, &types[..]) {
            _ if !is_builtin_schema(&call.name) => return Err(missing().into()),
            ("row_number", []) => (WindowFunction::RowNumber, vec![], Type::Int8),
            ("rank", []) => (WindowFunction::Rank, vec![], Type::Int8),
            ("dense_rank", []) => (WindowFunction::DenseRank, vec![], Type::Int8),
            ("percent_rank", []) => (WindowFunction::PercentRank, vec![], Type::Float8),
            ("cume_dist", []) => (WindowFunction::CumulativeDistribution, vec![], Type::Float8),
            ("ntile", [count]) if is_count(count) => (WindowFunction::Tile, vec![Type::Int4], Type::Int4),
            ("first_value", [of]) => (WindowFunction::First, vec![known(of)], known(of)),
            ("last_value", [of]) => (WindowFunction::Last, vec![known(of)], known(of)),
            ("nth_value", [of, count]) if is_count(count) => {
                (WindowFunction::Nth, vec![known(of), Type::Int4], known(of))
            }
            ("lag" | "lead", [of, rest @ ..]) if rest.len() <= 2 && rest.first().is_none_or(is_count) => {
                let of = tidemark_value::common_type(name, &[*of, rest.get(1).copied().unwrap_or(Type::Unknown)])?;
                let defaults = [Typed::constant(1, Type::Int4), Typed::constant(Value::Null, of)];
                arguments.extend(defaults.into_iter().skip(rest.len()));
                (WindowFunction::Shift(if name == "lag" { -1 } else { 1 }), vec![of, Type::Int4, of], of)
            }
            _ if NAMES.contains(&name) => return Err(missing().into()),
            _ if !is_aggregate(name) && (is_function(name) || !self.catalog.functions(name)?.is_empty()) => {
                let message = format!("OVER specified, but {name} is not a window function nor an aggregate function");
                return Err(fail(sqlstate::WRONG_OBJECT_TYPE, message).into());
            }
            _ => {
                let aggregate = resolve_aggregate(name, &types)?;
                self.note_shown(&aggregate.arguments, aggregate.result);
                let (wanted, of) = (aggregate.arguments.clone(), aggregate.result);
                (WindowFunction::Aggregate(aggregate), wanted, of)
            }
        };
        Ok((function, self.convert_all(arguments, &wanted)?, of))
    }

    /// The index of the pass that sorts the rows for `window`.
    fn pass(&mut self, window: &Rc<Window>) -> Result<usize> {
        let sorts_alike =
            |known: &Rc<Window>| known.partition_by == window.partition_by && known.order_by == window.order_by;
        let is_full = self.scope().windows.orderings.len() == WINDOWS_MAX;
        let known = self.scope().windows.orderings.iter().position(sorts_alike);
        let partitions =
            window.partition_by.iter().map(|key| Order { expr: key.clone(), descending: false, nulls_first: false });
        // The keys are compiled even for a known pass, which pays for having copied and compared them.
        let (first_input, mut sort) = (self.scope().windows.plan.inputs.len(), Vec::new());
        for order in partitions.chain(window.order_by.iter().cloned()) {
            let key = self.settled(&order.expr)?;
            sort.push(sort_key(self.window_input(key.expr), key.of, &order)?);
        }
        let windows = &mut self.scope().windows;
        if let Some(known) = known {
            windows.plan.inputs.truncate(first_input);
            return Ok(known);
        }
        if is_full {
            return Err(too_complex().into());
        }
        windows.orderings.push(window.clone());
        windows.plan.passes.push(WindowPass { sort, partition_keys: window.partition_by.len(), calls: vec![] });
        Ok(windows.orderings.len() - 1)
    }

    fn frame(&mut self, window: &Window) -> Result<Frame<usize>> {
        let Some(Frame { unit, start, end }) = &window.frame else {
            return Ok(Frame {
                unit: FrameUnit::Range,
                start: FrameBound::UnboundedPreceding,
                end: FrameBound::CurrentRow,
            });
        };
        if *unit == FrameUnit::Groups && window.order_by.is_empty() {
            return Err(invalid("GROUPS mode requires an ORDER BY clause").into());
        }
        let mut bound = |bound: &FrameBound<Written>| -> Result<_> {
            Ok(match bound {
                FrameBound::UnboundedPreceding => FrameBound::UnboundedPreceding,
                FrameBound::Preceding(offset) => FrameBound::Preceding(self.frame_offset(window, *unit, offset, true)?),
                FrameBound::CurrentRow => FrameBound::CurrentRow,
                FrameBound::Following(offset) => {
                    FrameBound::Following(self.frame_offset(window, *unit, offset, false)?)
                }
                FrameBound::UnboundedFollowing => FrameBound::UnboundedFollowing,
            })
        };
        Ok(Frame { unit: *unit, start: bound(start)?, end: bound(end)? })
    }

    fn frame_offset(&mut self, window: &Window, unit: FrameUnit, written: &Written, precedes: bool) -> Result<usize> {
        let key = match (unit, &window.order_by[..]) {
            (FrameUnit::Range, [order]) => Some((self.settled(&order.expr)?, order.descending)),
            (FrameUnit::Range, _) => {
                return Err(
                    invalid("RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column").into()
                );
            }
            _ => None,
        };
        // Integers are widened, so that the edge of a frame can lie outside the range of its key.
        let (key_type, offset_type) = match key.as_ref().map(|(key, _)| key.of) {
            None => (Type::Int8, Type::Int8),
            Some(of) if of.is_integer() => (Type::Numeric, Type::Int8),
            Some(of @ (Type::Numeric | Type::Float8)) => (of, of),
            Some(Type::Date) => (Type::Timestamp, Type::Interval),
            Some(of @ (Type::Timestamp | Type::Timestamptz | Type::Interval)) => (of, Type::Interval),
            Some(of) => return Err(unsupported(format!("RANGE with an offset on type {of}"), "Use ROWS.").into()),
        };
        let first_reference = self.references.len();
        let offset = self.expr(written)?;
        let context = if key.is_some() { CastContext::Implicit } else { CastContext::Assignment };
        let offset = self.cast(offset, offset_type, context)?;
        let offset = offset.ok_or_else(|| unsupported("this type of offset for the frame", "Cast it."))?;
        let own = &self.scopes.last().expect("a window has a query").relations;
        if self.references[first_reference..].iter().any(|slot| own.iter().any(|row| row.slots().contains(slot))) {
            return Err(fail(sqlstate::INVALID_COLUMN_REFERENCE, "a frame's offset must not contain variables").into());
        }
        let index = self.window_input(offset.clone());
        if let Some((key, descending)) = key {
            let key = self.convert(key, key_type, CastContext::Implicit)?;
            self.window_input(key.clone());
            let operands = vec![Typed::new(key, key_type), Typed::new(offset, offset_type)];
            let edge = self.operator(if precedes == descending { "+" } else { "-" }, operands)?;
            self.window_input(edge.expr);
        }
        Ok(index)
    }

    fn window_input(&mut self, expr: Expr) -> usize {
        let inputs = &mut self.scope().windows.plan.inputs;
        inputs.push(expr);
        inputs.len() - 1
    }
}

fn invalid(message: impl Into<String>) -> SqlError {
    fail(sqlstate::WINDOWING_ERROR, message)
}
