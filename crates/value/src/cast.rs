//! Conversions between types, and where each may happen unasked.

use crate::value::check_size;
use crate::work::{self, Rate};
use crate::{Numeric, Result, SqlError, Type, Value, array, json, sqlstate, wire};

/// Each context allows the casts of those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CastContext {
    Implicit,
    Assignment,
    /// PL/pgSQL's assignment, which falls back on output and input as text, and so always resolves.
    Procedural,
    Explicit,
}

/// A conversion. `Unknown` casts implicitly to anything, by reading its text.
#[derive(Clone, Copy, Debug)]
pub struct Cast {
    pub from: Type,
    pub to: Type,
    /// `None` if the value stays as it is.
    convert: Option<Convert>,
    /// Whether `convert` is for an array's elements.
    each_element: bool,
}

/// Takes a value that is not NULL, and the type to give it.
type Convert = fn(&Value, Type) -> Result<Value>;

impl Cast {
    /// `None` if there is no such cast in this context; the caller words the error, or uses [`Cast::explicit`].
    pub fn resolve(from: Type, to: Type, context: CastContext) -> Option<Self> {
        let elements = from.element().zip(to.element());
        let (source, target) = elements.unwrap_or((from, to));
        match pathway(source, target) {
            Some((needed, convert)) if needed <= context => {
                Some(Self { from, to, convert, each_element: elements.is_some() })
            }
            _ if context == CastContext::Procedural => {
                Some(Self { from, to, convert: Some(through_text), each_element: false })
            }
            _ => None,
        }
    }

    pub fn explicit(from: Type, to: Type) -> Result<Self> {
        Self::resolve(from, to, CastContext::Explicit)
            .ok_or_else(|| SqlError::new(sqlstate::CANNOT_COERCE, format!("cannot cast type {from} to {to}")))
    }

    /// Whether `apply` returns its argument, so that it can be left out.
    pub fn is_identity(&self) -> bool {
        self.convert.is_none()
    }

    /// NULL stays NULL. Call it through [`work::metered`].
    #[inline]
    pub fn apply(&self, value: Value) -> Result<Value> {
        let Some(convert) = self.convert.filter(|_| !value.is_null()) else { return Ok(value) };
        work::charge_for(&value, Rate::Parse)?;
        if self.each_element { self.apply_to_elements(convert, &value) } else { convert(&value, self.to) }
    }

    fn apply_to_elements(&self, convert: Convert, value: &Value) -> Result<Value> {
        let to = self.to.element().unwrap_or(self.to);
        array::collect(
            value.elements()?.iter().map(|each| if each.is_null() { Ok(Value::Null) } else { convert(each, to) }),
        )
    }
}

/// The type that the branches of a construct ("CASE", "COALESCE", "ARRAY", "IN"...) are all cast to, implicitly.
/// Text if all are unknown.
pub fn common_type(construct: &str, types: &[Type]) -> Result<Type> {
    let mut known = types.iter().copied().filter(|&each| each != Type::Unknown);
    let first = known.next().unwrap_or(Type::Text);
    known.try_fold(first, |best, next| {
        if is_implicit(next, best) {
            Ok(best)
        } else if is_implicit(best, next) {
            Ok(next)
        } else if best.category() == next.category() {
            Err(SqlError::new(sqlstate::CANNOT_COERCE, format!("{construct} could not convert type {next} to {best}")))
        } else {
            let message = format!("{construct} types {best} and {next} cannot be matched");
            Err(SqlError::new(sqlstate::DATATYPE_MISMATCH, message))
        }
    })
}

pub(crate) fn is_implicit(from: Type, to: Type) -> bool {
    Cast::resolve(from, to, CastContext::Implicit).is_some()
}

/// The cast to text, which spells booleans out, unlike their output.
pub(crate) fn to_text(value: &Value) -> Result<Value> {
    match value {
        Value::Text(_) => Ok(value.clone()),
        Value::Bool(truth) => Ok(if *truth { "true" } else { "false" }.into()),
        Value::Int(number) => Ok(itoa::Buffer::new().format(*number).into()),
        _ => through_text(value, Type::Text),
    }
}

fn pathway(from: Type, to: Type) -> Option<(CastContext, Option<Convert>)> {
    use CastContext::{Assignment, Explicit, Implicit};
    use Type::{Bool, Date, Float8, Int2, Int4, Int8, Json, Jsonb, Real, Text, Timestamp, Timestamptz, Unknown};

    let (context, convert): (CastContext, Convert) = match (from, to) {
        _ if from == to => return Some((Implicit, None)),
        (Int2, Int4 | Int8) | (Int4, Int8) | (Real, Float8) | (Unknown, Text) => return Some((Implicit, None)),
        (Json | Jsonb, Text) | (Jsonb, Json) => return Some((Assignment, None)),
        (Unknown, _) => (Implicit, through_text),
        (Int4 | Int8, Int2 | Int4) => (Assignment, |value, to| to.fit(value.int()?)),
        (Int2 | Int4 | Int8, Type::Numeric) => (Implicit, |value, _| Ok(Numeric::from(value.int()?).into())),
        (Int2 | Int4 | Int8, Float8) => (Implicit, |value, _| Ok(Value::Float(value.int()? as f64))),
        (Type::Numeric, Float8) | (Int2 | Int4 | Int8 | Type::Numeric, Real) => (Implicit, through_text),
        (Type::Numeric, Int2 | Int4 | Int8) => (Assignment, |value, to| to.fit(value.numeric()?.to_int(to)?)),
        (Real, Type::Numeric) => (Assignment, real_to_numeric),
        (Real, Text) => (Assignment, |_, _| Err(Type::real_unsupported())),
        (Float8 | Real, Int2 | Int4 | Int8) => (Assignment, float_to_integer),
        (Float8, Type::Numeric) => (Assignment, |value, _| Ok(Numeric::from_float(value.float()?)?.into())),
        (Int4, Bool) => (Explicit, |value, _| Ok(Value::Bool(value.int()? != 0))),
        (Bool, Int4) => (Explicit, |value, _| Ok(Value::Int(value.bool()?.into()))),
        (Date | Timestamp, Timestamptz) => (Implicit, |value, _| value.timestamp().map(Value::Timestamp)),
        (Date, Timestamp) => (Implicit, |value, _| value.timestamp().map(Value::WallTime)),
        (Timestamptz, Timestamp) => (Assignment, |value, _| value.timestamp().map(Value::WallTime)),
        (Timestamp | Timestamptz, Date) => (Assignment, |value, _| Ok(Value::Date(value.timestamp()?.midnight()))),
        (Json, Jsonb) => (Assignment, through_text),
        (Jsonb, Bool | Int2 | Int4 | Int8 | Type::Numeric | Float8) => (Explicit, json::to_scalar),
        (_, Text) => (Assignment, |value, _| to_text(value)),
        (Text, _) => (Explicit, through_text),
        _ => return None,
    };
    Some((context, Some(convert)))
}

fn through_text(value: &Value, to: Type) -> Result<Value> {
    if let Value::Text(text) = value {
        return wire::read_text(to, text);
    }
    let text = value.to_string();
    check_size(text.len())?;
    wire::read_text(to, &text)
}

/// With six digits, where a `double precision` gives fifteen.
fn real_to_numeric(value: &Value, _: Type) -> Result<Value> {
    Ok(format!("{:.5e}", value.float()?).parse::<Numeric>()?.trim_scale()?.into())
}

fn float_to_integer(value: &Value, to: Type) -> Result<Value> {
    let whole = value.float()?.round_ties_even();
    if (i64::MIN as f64..-(i64::MIN as f64)).contains(&whole) {
        to.fit(whole as i64)
    } else {
        Err(SqlError::out_of_range(to))
    }
}
