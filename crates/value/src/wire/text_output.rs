//! Each type's output function.

use std::fmt;
use std::io::Write;

use super::{array_text, float_text};
use crate::Value;

pub fn write_text(value: &Value, out: &mut Vec<u8>) {
    match value {
        Value::Null => {}
        &Value::Bool(is_true) => out.push(if is_true { b't' } else { b'f' }),
        Value::Text(text) => out.extend_from_slice(text.as_bytes()),
        Value::Int(number) => out.extend_from_slice(itoa::Buffer::new().format(*number).as_bytes()),
        _ => write!(out, "{value}").expect("writing to memory cannot fail"),
    }
}

impl fmt::Display for Value {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Null => formatter.write_str("null"),
            Self::Bool(truth) => formatter.write_str(if *truth { "t" } else { "f" }),
            Self::Int(number) => number.fmt(formatter),
            Self::Numeric(number) => number.fmt(formatter),
            Self::Float(number) => float_text::write(*number, f64::DIGITS, formatter),
            Self::Real(number) => float_text::write(*number, f32::DIGITS, formatter),
            Self::Padded(text) | Self::Json(text) | Self::Jsonb(text) => text.fmt(formatter),
            Self::Reference(reference) => reference.name.fmt(formatter),
            Self::Time(micros) => crate::time::write_clock(formatter, micros.unsigned_abs()),
            Self::Inet(inet) => inet.fmt(formatter),
            Self::Label(label) => label.name.fmt(formatter),
            Self::Record(record) => super::record_text::write(&record.values, formatter),
            Self::Vector(elements) => {
                formatter.write_str(&elements.iter().map(Self::to_string).collect::<Vec<_>>().join(" "))
            }
            Self::ZeroBased(elements) => {
                if let Some(last) = elements.len().checked_sub(1) {
                    write!(formatter, "[0:{last}]=")?;
                }
                array_text::write(elements, formatter)
            }
            Self::Text(text) => text.fmt(formatter),
            Self::Uuid(bytes) => {
                let all = hex::encode(bytes);
                write!(formatter, "{}-{}-{}-{}-{}", &all[..8], &all[8..12], &all[12..16], &all[16..20], &all[20..])
            }
            Self::Timestamp(timestamp) => timestamp.fmt(formatter),
            Self::WallTime(time) => time.write_with_clock(formatter, ""),
            Self::Date(midnight) => midnight.write(formatter, |_| Ok(())),
            Self::Interval(interval) => interval.fmt(formatter),
            Self::Bytea(bytes) => write!(formatter, "\\x{}", hex::encode(bytes)),
            Self::Array(elements) => array_text::write(elements, formatter),
        }
    }
}
