//! A text for a NaN that keeps its sign and payload, as C's `strtod` reads them: `-NaN(0x80000000007a2)`. Backups use it.

use std::sync::Arc;

use crate::{Record, Value};

/// A value whose text reads back with the bits of this one.
pub(super) fn spelt_out(value: &Value) -> Value {
    match value {
        Value::Float(number) if number.is_nan() => {
            write(number.is_sign_negative(), number.to_bits(), f64::MANTISSA_DIGITS)
        }
        Value::Real(number) if number.is_nan() => {
            write(number.is_sign_negative(), number.to_bits().into(), f32::MANTISSA_DIGITS)
        }
        Value::Array(elements) => Value::Array(Vec::from_iter(elements.iter().map(spelt_out)).into()),
        Value::Record(record) => {
            let values = record.values.iter().map(spelt_out).collect();
            Value::Record(Arc::new(Record { shape: record.shape.clone(), values }))
        }
        other => other.clone(),
    }
}

fn write(is_negative: bool, bits: u64, digits: u32) -> Value {
    let (sign, payload) = (if is_negative { "-" } else { "" }, bits % (1 << (digits - 1)));
    if payload == 1 << (digits - 2) { format!("{sign}NaN") } else { format!("{sign}NaN({payload:#x})") }.into()
}

pub(super) fn read_double(text: &str) -> Option<Value> {
    let (sign, payload) = read(text, f64::MANTISSA_DIGITS)?;
    Some(Value::Float(f64::from_bits(sign << 63 | f64::INFINITY.to_bits() | payload)))
}

pub(super) fn read_real(text: &str) -> Option<Value> {
    let (sign, payload) = read(text, f32::MANTISSA_DIGITS)?;
    Some(Value::Real(f32::from_bits((sign << 31 | payload) as u32 | f32::INFINITY.to_bits())))
}

/// The sign bit and the payload, if `text` is a NaN that has one.
fn read(text: &str, digits: u32) -> Option<(u64, u64)> {
    let (sign, rest) = text.strip_prefix('-').map_or((0, text), |rest| (1, rest));
    let payload = u64::from_str_radix(rest.strip_prefix("NaN(0x")?.strip_suffix(')')?, 16).ok()?;
    (1..1 << (digits - 1)).contains(&payload).then_some((sign, payload))
}
