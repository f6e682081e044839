//! Evaluates expressions. Conditions have a path of their own, which makes no value, and reads slots in place.

use smallvec::SmallVec;
use tidemark_value::{Context, Value, Volatility, array};

use super::{ALL, Held, Machine};
use crate::error::{Checked, Result, fail, sqlstate, unsupported};
use crate::plan::{Builtin, Expr, Slot, Subquery, SubqueryKind};

/// Most rows and argument lists fit without an allocation.
pub type Values = SmallVec<[Value; 8]>;

impl Machine<'_> {
    #[inline]
    pub fn value(&mut self, expr: &Expr) -> Result<Value> {
        match self.in_place(expr) {
            Some(value) => Ok(value.clone()),
            None => self.compute(expr),
        }
    }

    /// Appends the values of `exprs`.
    #[inline]
    pub fn values(&mut self, exprs: &[Expr], out: &mut Values) -> Result {
        self.spend(exprs.len())?;
        for expr in exprs {
            out.push(self.value(expr)?);
        }
        Ok(())
    }

    /// Whether a row passes a condition such as `WHERE`. The first term that is false or NULL ends the test.
    #[inline]
    pub fn passes(&mut self, filter: Option<&Expr>) -> Result<bool> {
        match filter {
            None => Ok(true),
            Some(Expr::And(terms)) => self.passes_all(terms),
            Some(term) => self.is_true(term),
        }
    }

    fn passes_all(&mut self, terms: &[Expr]) -> Result<bool> {
        self.spend(terms.len())?;
        for term in terms {
            if !self.passes(Some(term))? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    #[inline]
    pub fn is_true(&mut self, condition: &Expr) -> Result<bool> {
        Ok(self.truth(condition)? == Some(true))
    }

    pub fn truth(&mut self, expr: &Expr) -> Result<Option<bool>> {
        Ok(match expr {
            Expr::Slot(slot) => self.slot(*slot).as_bool(),
            Expr::Not(operand) => self.truth(operand)?.map(|truth| !truth),
            Expr::And(operands) => {
                self.connect(false, operands.len(), |machine, index| machine.truth(&operands[index]))?
            }
            Expr::Or(operands) => {
                self.connect(true, operands.len(), |machine, index| machine.truth(&operands[index]))?
            }
            Expr::Compare(comparison, operands) => self.with_both(operands, |left, right| {
                (!left.is_null() && !right.is_null()).then(|| comparison.holds(left.cmp(right)))
            })?,
            Expr::Same(operands) => Some(self.with_both(operands, |left, right| left == right)?),
            Expr::Member { operands, sorted } => {
                let (found, compared) = self.with_both(operands, |needle, array| member(needle, array, *sorted))?;
                self.spend(compared)?;
                found
            }
            Expr::RowMember(operands) => self.row_member(operands)?,
            Expr::Quantified { all, element, operands } => self.quantified(*all, *element, operands)?,
            _ => self.value(expr)?.as_bool(),
        })
    }

    /// The value of an expression that needs no work.
    #[inline]
    pub fn in_place<'value>(&'value self, expr: &'value Expr) -> Option<&'value Value> {
        match expr {
            Expr::Slot(slot) => Some(self.slot(*slot)),
            Expr::Constant(value) => Some(value),
            _ => None,
        }
    }

    /// Each arm hands its result straight back. Gathering them under one `Ok` copies each, and made a booking 9% slower.
    fn compute(&mut self, expr: &Expr) -> Result<Value> {
        self.spend(2)?;
        match expr {
            Expr::Constant(_) | Expr::Slot(_) => self.value(expr),
            Expr::Not(_)
            | Expr::And(_)
            | Expr::Or(_)
            | Expr::Compare(..)
            | Expr::Same(_)
            | Expr::Member { .. }
            | Expr::RowMember(_)
            | Expr::Quantified { .. } => self.truth(expr).map(Value::from),
            Expr::Builtin(builtin) => self.builtin(builtin),
            Expr::Intrinsic(intrinsic) => self.intrinsic(intrinsic),
            Expr::Call { callee, arguments, .. } => self.call_for_value(*callee as usize, arguments),
            Expr::System(function, arguments) => self.system_call(function, arguments),
            Expr::Cast(cast, operand) => {
                let value = self.value(operand)?;
                self.cast(cast, &value)
            }
            Expr::Fit(modifier, context, operand) => {
                let value = self.value(operand)?;
                self.fit(*modifier, *context, &value)
            }
            Expr::Let(slot, operands) => {
                let value = self.value(&operands[0])?;
                self.set(*slot, value);
                self.value(&operands[1])
            }
            Expr::Case(parts) => {
                let mut rest = &parts[..];
                while rest.len() > 1 && !self.is_true(&rest[0])? {
                    rest = &rest[2..];
                }
                self.value(rest.get(1).unwrap_or(&rest[0]))
            }
            Expr::Coalesce(operands) => {
                let mut values = operands.iter().map(|operand| self.value(operand));
                values.find(|value| !matches!(value, Ok(Value::Null))).unwrap_or(Ok(Value::Null))
            }
            Expr::Extreme(wins, operands) => operands.iter().try_fold(Value::Null, |best, operand| {
                let value = self.value(operand)?;
                self.spend(1)?;
                Ok(if best.is_null() || !value.is_null() && value.cmp(&best) == *wins { value } else { best })
            }),
            Expr::Array(elements) => self.array(elements),
            Expr::Element(operands) => self.with_both(operands, array::subscript),
            Expr::Slice(operands) => {
                let [whole, low, high] = &**operands;
                let slice = array::slice(&self.value(whole)?, Some(&self.value(low)?), Some(&self.value(high)?));
                self.made(slice)
            }
            Expr::Subquery(subquery) => self.memoized(subquery),
            Expr::Statement(expr) => self.with_snapshot(|machine| machine.value(expr)),
            Expr::Unscoped(check) => self.unscoped(|machine| machine.value(check)),
            Expr::Settle(value) => self.value(value).map(|_| true.into()),
            Expr::Guarded(pair) => match self.value(&pair[0]) {
                Err(crate::error::Error::Sql(_)) if !self.is_true(&pair[1])? => Ok(Value::Null),
                outcome => outcome,
            },
            Expr::Permitted(needs) => Ok(self.grantee.is_none_or(|it| it.check(needs.iter()).is_ok()).into()),
            Expr::Fail(error) => Err(error.clone().into()),
        }
    }

    #[inline]
    fn with_both<T>(&mut self, [left, right]: &[Expr; 2], then: impl FnOnce(&Value, &Value) -> T) -> Result<T> {
        if let (Some(left), Some(right)) = (self.in_place(left), self.in_place(right)) {
            let result = then(left, right);
            self.spend(1)?;
            return Ok(result);
        }
        Ok(then(&self.value(left)?, &self.value(right)?))
    }

    /// Three-valued `OR` if `decisive` is true, else `AND`, over `count` operands.
    #[inline]
    fn connect(
        &mut self,
        decisive: bool,
        count: usize,
        mut operand: impl FnMut(&mut Self, usize) -> Result<Option<bool>>,
    ) -> Result<Option<bool>> {
        let mut result = Some(!decisive);
        for index in 0..count {
            self.spend(1)?;
            match operand(self, index)? {
                Some(truth) if truth == decisive => return Ok(Some(decisive)),
                Some(_) => {}
                None => result = None,
            }
        }
        Ok(result)
    }

    fn quantified(&mut self, all: bool, element: Slot, [array, test]: &[Expr; 2]) -> Result<Option<bool>> {
        let effects_before = self.effects_and_draws();
        let (Value::Array(elements) | Value::Vector(elements) | Value::ZeroBased(elements)) = self.value(array)? else {
            return Ok(None);
        };
        let needs_all_rows = matches!(array, Expr::Subquery(it) if it.kind == SubqueryKind::SortedArray)
            && self.effects_and_draws() > effects_before
            && elements.len() > 1;
        let outcome = self.connect(!all, elements.len(), |machine, index| {
            machine.set(element, elements[index].clone());
            machine.truth(test)
        })?;
        // PostgreSQL would have ended the subquery at the row that decides.
        if needs_all_rows && outcome == Some(!all) {
            let what = "stopping early in a subquery of ANY or ALL that writes, locks or draws";
            return Err(unsupported(what, "Nothing was written. Use bool_or or bool_and to run it to its end.").into());
        }
        Ok(outcome)
    }

    #[inline(never)]
    fn builtin(&mut self, Builtin { function, arguments, .. }: &Builtin) -> Result<Value> {
        if let [left, right] = &arguments[..] {
            let values = [self.value(left)?, self.value(right)?];
            return self.metered(|context| function.call(context, &values));
        }
        let mut values = Values::new();
        self.values(arguments, &mut values)?;
        self.metered(|context| function.call(context, &values))
    }

    #[inline(never)]
    fn array(&mut self, exprs: &[Expr]) -> Result<Value> {
        let (mut elements, mut held) = (Vec::with_capacity(exprs.len()), Held::new(self.memory));
        self.spend(exprs.len())?;
        for expr in exprs {
            let element = self.value(expr)?;
            held.add(element.footprint())?;
            elements.push(element);
        }
        self.made(array::build(elements)?)
    }

    #[inline(never)]
    fn memoized(&mut self, subquery: &Subquery) -> Result<Value> {
        let Some(memo) = subquery.memo else { return self.subquery(subquery) };
        if self.slot(memo).is_null() {
            let value = self.subquery(subquery)?;
            self.set(memo, true);
            self.set(memo + 1, value);
        }
        Ok(self.slot(memo + 1).clone())
    }

    fn subquery(&mut self, subquery @ Subquery { kind, select, casts, .. }: &Subquery) -> Result<Value> {
        match kind {
            SubqueryKind::Exists => Ok(Value::Bool(self.select(select, 1, &mut |_, _| Ok(()))? > 0)),
            SubqueryKind::SortedRows => self.sorted_rows(subquery),
            SubqueryKind::Scalar | SubqueryKind::Row => {
                let mut value = Value::Null;
                let rows = self.select(select, 2, &mut |_, row| {
                    value = if *kind == SubqueryKind::Row { row.to_vec().into() } else { std::mem::take(&mut row[0]) };
                    Ok(())
                })?;
                if rows > 1 {
                    let message = "more than one row returned by a subquery used as an expression";
                    return Err(fail(sqlstate::CARDINALITY_VIOLATION, message).into());
                }
                Ok(value)
            }
            SubqueryKind::Array | SubqueryKind::SortedArray => {
                let (mut elements, mut held, mut merge_at) = (Vec::new(), Held::new(self.memory), 1 << 16);
                self.select(select, ALL, &mut |machine, row| {
                    machine.cast_row(casts, row)?;
                    held.add(row[0].footprint())?;
                    elements.push(std::mem::take(&mut row[0]));
                    // Only its different values matter, and those may be few.
                    if *kind == SubqueryKind::SortedArray && elements.len() >= merge_at {
                        machine.pay_for_sort(elements.len(), elements.iter())?;
                        elements.sort();
                        elements.dedup();
                        (merge_at, held) = (merge_at.max(2 * elements.len()), Held::new(machine.memory));
                        held.add_row(&elements)?;
                    }
                    Ok(())
                })?;
                if *kind == SubqueryKind::SortedArray {
                    self.pay_for_sort(elements.len(), elements.iter())?;
                    elements.sort_unstable();
                }
                self.made(array::build(elements)?)
            }
        }
    }
}

/// The outcome of an expression that is one operation on constants, if it may be computed ahead of time.
pub fn evaluate_constant(expr: &Expr, context: &mut Context) -> Option<Checked<Value>> {
    let operands = expr.children().iter().map(Expr::known_value).collect::<Option<Values>>()?;
    Some(match (expr, &operands[..]) {
        (Expr::Cast(cast, _), [value]) => cast.apply(value.clone()),
        (Expr::Fit(modifier, context, _), [value]) => modifier.apply(value.clone(), *context),
        (Expr::Array(_), _) => array::build(operands.into_vec()),
        (Expr::Element(_), [array, index]) => Ok(array::subscript(array, index)),
        (Expr::Builtin(builtin), _) if builtin.function.volatility == Volatility::Immutable => {
            builtin.function.call(context, &operands)
        }
        _ => return None,
    })
}

/// `needle = ANY (array)`, and how many comparisons that took.
fn member(needle: &Value, array: &Value, sorted: bool) -> (Option<bool>, usize) {
    let Some(elements) = array.as_array() else { return (None, 0) };
    if needle.is_null() {
        return (elements.is_empty().then_some(false), 0);
    }
    let (found, has_null, compared) = match sorted {
        true => (elements.binary_search(needle).is_ok(), elements.last().is_some_and(Value::is_null), 8),
        false => (elements.contains(needle), elements.iter().any(Value::is_null), elements.len()),
    };
    ((found || !has_null).then_some(found), compared)
}
