//! Conversions between types, and where each may happen unasked.

use crate::time::DAY;
use crate::value::unpadded;
use crate::work::{self, Rate};
use crate::{Interval, Numeric, Result, SqlError, Type, Value, Zone, array, json, sqlstate, wire};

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
        // Nothing but a literal becomes a vector.
        let elements = from.element().zip(to.element()).filter(|_| to.is_array());
        let (source, target) = elements.unwrap_or((from, to));
        match pathway(source, target) {
            Some((needed, None)) if needed <= context && elements.is_some() && !from.is_array() => {
                Some(Self { from, to, convert: Some(|value, _| Ok(value.clone())), each_element: true })
            }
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
        // Only PL/pgSQL takes one composite type for another.
        Self::resolve(from, to, CastContext::Explicit)
            .filter(|_| from == to || from.shape().and(to.shape()).is_none())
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
        let value = if self.each_element { self.apply_to_elements(convert, &value) } else { convert(&value, self.to) }?;
        wire::require_ascii_char(&value, self.to).map(|()| value)
    }

    fn apply_to_elements(&self, convert: Convert, value: &Value) -> Result<Value> {
        let to = self.to.element().unwrap_or(self.to);
        let converted = |each: &Value| if each.is_null() { Ok(Value::Null) } else { convert(each, to) };
        Ok(match (value, array::collect(value.elements()?.iter().map(converted))?) {
            (Value::Vector(_) | Value::ZeroBased(_), Value::Array(elements)) => Value::ZeroBased(elements),
            (_, array) => array,
        })
    }
}

/// The type that the branches of a construct ("CASE", "COALESCE", "ARRAY", "IN"...) are all cast to, implicitly.
/// Text if all are unknown.
pub fn common_type(construct: &str, types: &[Type]) -> Result<Type> {
    let mut known = types.iter().copied().filter(|&each| each != Type::Unknown);
    let first = known.next().unwrap_or(Type::Text);
    known.try_fold(first, |best, next| {
        if is_implicit(next, best) && best != Type::record() {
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

/// The cast to text. Unlike output it spells booleans out, drops padding, and always shows an address's prefix.
pub(crate) fn to_text(value: &Value) -> Result<Value> {
    match value {
        Value::Text(_) => Ok(value.clone()),
        Value::Padded(text) => Ok(unpadded(text).into()),
        Value::Inet(inet) => Ok(format!("{}/{}", inet.address(), inet.prefix_bits()).into()),
        Value::Bool(truth) => Ok(if *truth { "true" } else { "false" }.into()),
        Value::Int(number) => Ok(itoa::Buffer::new().format(*number).into()),
        _ => through_text(value, Type::Text),
    }
}

/// The context that a cast needs, and its conversion unless the value stays as it is.
type Pathway = Option<(CastContext, Option<Convert>)>;

fn pathway(from: Type, to: Type) -> Pathway {
    use CastContext::{Assignment, Explicit, Implicit};
    use Type::{Bool, Float8, Int2, Int4, Int8, Json, Jsonb, Real, Text, Unknown, Varchar};

    let (context, convert): (CastContext, Convert) = match (from, to) {
        _ if from == to => return Some((Implicit, None)),
        (Int2, Int4 | Int8) | (Int4, Int8) | (Unknown, Text | Varchar) => return Some((Implicit, None)),
        (Unknown, _) => (Implicit, through_text),
        (Int4 | Int8, Int2 | Int4) => (Assignment, |value, to| to.fit(value.int()?)),
        (Int2 | Int4 | Int8, Type::Numeric) => (Implicit, |value, _| Ok(Numeric::from(value.int()?).into())),
        (Int2 | Int4 | Int8, Float8) => (Implicit, |value, _| Ok(Value::Float(value.int()? as f64))),
        (Int2 | Int4 | Int8, Real) => (Implicit, |value, _| Ok(Value::Real(value.int()? as f32))),
        (Type::Numeric, Float8 | Real) => (Implicit, through_text),
        (Type::Numeric, Int2 | Int4 | Int8) => (Assignment, |value, to| to.fit(value.numeric()?.to_int(to)?)),
        (Real, Float8) => (Implicit, |value, _| value.float().map(Value::Float)),
        (Real, Type::Numeric) => (Assignment, real_to_numeric),
        (Float8, Real) => (Assignment, |value, _| crate::builtin::narrowed(value.float()?)),
        (Float8 | Real, Int2 | Int4 | Int8) => (Assignment, float_to_integer),
        (Float8, Type::Numeric) => (Assignment, |value, _| Ok(Numeric::from_float(value.float()?)?.into())),
        (Int4, Bool) => (Explicit, |value, _| Ok(Value::Bool(value.int()? != 0))),
        (Bool, Int4) => (Explicit, |value, _| Ok(Value::Int(value.bool()?.into()))),
        (Type::User(_), Type::User(_)) if from.is_row() && to == Type::record() => return Some((Implicit, None)),
        (Type::User(_), Type::User(_)) if from.is_row() && to.is_row() => {
            let convert: Convert =
                |value, to| to.shape().map_or(Ok(Value::Null), |it| crate::Record::convert(value, it, to));
            (if from == Type::record() { Implicit } else { CastContext::Procedural }, convert)
        }
        (Json, Jsonb) | (Jsonb, Json) => (Assignment, through_text),
        (Jsonb, Bool | Int2 | Int4 | Int8 | Type::Numeric | Float8 | Real) => (Explicit, json::to_scalar),
        _ => return time_pathway(from, to).or_else(|| oid_pathway(from, to)).or_else(|| string_pathway(from, to)),
    };
    Some((context, Some(convert)))
}

fn time_pathway(from: Type, to: Type) -> Pathway {
    use CastContext::{Assignment, Implicit};
    use Type::{Date, Time, Timestamp, Timestamptz};

    let (context, convert): (CastContext, Convert) = match (from, to) {
        (Date | Timestamp, Timestamptz) => {
            (Implicit, |value, _| value.timestamp()?.moment(&Zone::in_force()).map(Value::Timestamp))
        }
        (Date, Timestamp) => (Implicit, |value, _| value.timestamp().map(Value::WallTime)),
        (Timestamptz, Timestamp) => (Assignment, |value, _| wall_time(value).map(Value::WallTime)),
        (Timestamp | Timestamptz, Date) => (Assignment, |value, _| Ok(Value::Date(wall_time(value)?.midnight()))),
        (Timestamp | Timestamptz, Time) => (Assignment, |value, _| {
            let moment = wall_time(value)?;
            Ok(if moment.is_finite() { Value::Time(moment.time_of_day()) } else { Value::Null })
        }),
        (Time, Type::Interval) => {
            (Implicit, |value, _| Ok(Interval { months: 0, days: 0, micros: value.time()? }.into()))
        }
        (Type::Interval, Time) => (Assignment, |value, _| Ok(Value::Time(value.interval()?.micros.rem_euclid(DAY)))),
        _ => return None,
    };
    Some((context, Some(convert)))
}

/// A `timestamptz` as the clocks of the zone in force show it. A date or a plain timestamp stays as it is.
pub(crate) fn wall_time(value: &Value) -> Result<crate::Timestamp> {
    if let Value::Timestamp(moment) = value { moment.local() } else { value.timestamp() }
}

fn oid_pathway(from: Type, to: Type) -> Pathway {
    use CastContext::{Assignment, Implicit};
    use Type::{Int2, Int4, Int8, Oid, Regclass, Regproc, Regprocedure, Text, Varchar};

    let is_oid = |of: Type| of == Oid || of.is_reference();
    let (context, convert): (CastContext, Convert) = match (from, to) {
        (Int2 | Int4, _) if is_oid(to) => (Implicit, |value, _| Ok((value.int()? as u32).into())),
        (Int8, _) if is_oid(to) => (Implicit, |value, _| {
            let too_large = |_| SqlError::new(sqlstate::NUMERIC_VALUE_OUT_OF_RANGE, "OID out of range");
            u32::try_from(value.int()?).map(Value::from).map_err(too_large)
        }),
        (Oid, _) | (_, Oid) | (Regproc, Regprocedure) | (Regprocedure, Regproc) if is_oid(from) && is_oid(to) => {
            (Implicit, |value, _| oid_of(value).map(Value::Int))
        }
        (_, Int8) if is_oid(from) => (Assignment, |value, _| oid_of(value).map(Value::Int)),
        (_, Int4) if is_oid(from) => (Assignment, |value, _| Ok((oid_of(value)? as i32).into())),
        (Text | Varchar, Regclass) => (Implicit, through_text),
        _ => return None,
    };
    Some((context, Some(convert)))
}

/// Any type becomes a string by its output, and is made from one by its input.
fn string_pathway(from: Type, to: Type) -> Pathway {
    use CastContext::{Assignment, Explicit, Implicit};
    use Type::{Bpchar, Char, Int4, Name, Text, Varchar};

    let (context, convert): (CastContext, Convert) = match (from, to) {
        (Varchar | Name | Char, Text) | (Text, Varchar) => return Some((Implicit, None)),
        (Name | Char, Varchar) => return Some((Assignment, None)),
        (Text | Varchar | Bpchar, _) if to.is_string() => (Implicit, to_string_type),
        (Text | Varchar | Bpchar, Char) => (Assignment, to_string_type),
        (Type::Bool | Type::Inet, Name) => (Assignment, through_text),
        (_, _) if to.is_string() => (Assignment, to_string_type),
        (Char, Int4) => (Explicit, |value, _| Ok(i32::from(wire::byte_of_char(value.str()?).cast_signed()).into())),
        (Int4, Char) => (Explicit, |value, to| {
            let byte = i8::try_from(value.int()?).map_err(|_| SqlError::out_of_range(to))?;
            Ok(wire::char_of_byte(byte.cast_unsigned()))
        }),
        (_, _) if from.is_string() => (Explicit, through_text),
        _ => return None,
    };
    Some((context, Some(convert)))
}

fn to_string_type(value: &Value, to: Type) -> Result<Value> {
    let text = to_text(value)?;
    if matches!(to, Type::Text | Type::Varchar) { Ok(text) } else { through_text(&text, to) }
}

fn oid_of(value: &Value) -> Result<i64> {
    if let Value::Reference(reference) = value { Ok(reference.oid.into()) } else { value.int() }
}

fn through_text(value: &Value, to: Type) -> Result<Value> {
    if let Ok(text) = value.str() {
        return wire::read_text(to, text);
    }
    wire::read_text(to, &wire::text_of(value)?)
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
