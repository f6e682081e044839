//! Each type's output function.

use std::fmt;
use std::io::Write;

use super::quoting::Sink;
use super::{array_text, float_text};
use crate::value::check_size;
use crate::{Result, SqlError, Value, sqlstate, work};

/// For the composite values of one row. Those of a row that is written have about half as much, so they have room to grow.
const PRINTED_BYTES_MAX: usize = 128 << 20;
/// For each piece of a composite value's text, which may have passed through many levels of quotes.
const PIECE_NANOSECONDS: usize = 20;

/// Refuses a row whose text would take too much memory. Nothing can stop [`write_text`] once it has begun.
#[inline]
pub fn require_printable<'a>(row: impl IntoIterator<Item = &'a Value>) -> Result<()> {
    match row.into_iter().filter(|it| it.is_composite()).map(Value::text_bytes).sum::<usize>() {
        ..=PRINTED_BYTES_MAX => Ok(()),
        _ => Err(too_long()),
    }
}

#[cold]
fn too_long() -> SqlError {
    let message = format!("the text of one row's composite values exceeds {} MiB", PRINTED_BYTES_MAX >> 20);
    SqlError::new(sqlstate::PROGRAM_LIMIT_EXCEEDED, message).with_hint("Select their fields or their elements.")
}

/// Its text as a new value's, so it stops at the limit for one, or when the [`work`] allowance is spent.
pub(crate) fn text_of(value: &Value) -> Result<String> {
    let mut text = String::new();
    append_text(value, &mut text).map(|()| text)
}

/// The same at the end of a text.
pub(crate) fn append_text(value: &Value, out: &mut String) -> Result<()> {
    let (mut outcome, cost) = (Ok(()), if value.is_composite() { PIECE_NANOSECONDS } else { 0 });
    let append = |piece: &str| {
        outcome = check_size(out.len() + piece.len()).and_then(|()| work::charge(cost));
        outcome.as_ref().map(|()| out.push_str(piece)).map_err(|_| fmt::Error)
    };
    fmt::write(&mut Sink(append), format_args!("{value}")).or(outcome)
}

/// Its text as far as the character that reaches `bytes`, for a message.
pub fn excerpt(value: &Value, bytes: usize) -> String {
    let mut out = String::new();
    let append = |piece: &str| {
        out.push_str(&piece[..piece.ceil_char_boundary(bytes - out.len())]);
        if out.len() < bytes { Ok(()) } else { Err(fmt::Error) }
    };
    // It fails only in order to stop.
    let _ = fmt::write(&mut Sink(append), format_args!("{value}"));
    out
}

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
            Self::Record(record) => super::record_text::write(record, formatter),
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
