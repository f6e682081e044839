//! Compact rows. This is a disk format: its bytes never change.
//!
//! A row is its columns' encodings end to end, with no header, so a column added later reads as NULL from older rows.
//! Each encoding is a tag byte and a payload whose length follows from the tag, or from a varint after it. So a column
//! can be passed, or copied into a new version of its row, without knowing its type. NULL, booleans and the integers
//! from 0 to 127 are a tag alone; text of under 64 bytes has its length in the tag. Numbers are little-endian.

use num_bigint::BigInt;

use crate::{Inet, Interval, Numeric, Result, SqlError, Timestamp, Value};

const NULL: u8 = 0x00;
const FALSE: u8 = 0x01;
const TRUE: u8 = 0x02;
const FLOAT: u8 = 0x03;
const TIMESTAMP: u8 = 0x04;
/// NaN or an infinity, as a float.
const NUMERIC_SPECIAL: u8 = 0x05;
const UUID: u8 = 0x06;
const INTERVAL: u8 = 0x07;
const TEXT: u8 = 0x08;
const BYTEA: u8 = 0x09;
/// Two bytes of scale, then the coefficient.
const NUMERIC: u8 = 0x0a;
/// The elements, as a row.
const ARRAY: u8 = 0x0b;
const DATE: u8 = 0x0c;
const WALL_TIME: u8 = 0x0d;
const REAL: u8 = 0x0e;
const TIME: u8 = 0x0f;
/// Plus the number of bytes, less one.
const INTEGER: u8 = 0x10;
const INTEGER_LAST: u8 = 0x17;
const PADDED: u8 = 0x18;
const JSON: u8 = 0x19;
const JSONB: u8 = 0x1a;
const INET: u8 = 0x1b;
/// The fields, as a row.
const RECORD: u8 = 0x1c;
/// Plus the length.
const SHORT_TEXT: u8 = 0x40;
/// Plus the value.
const SMALL_INTEGER: u8 = 0x80;

/// Appends one column.
pub fn encode(value: &Value, out: &mut Vec<u8>) {
    match value {
        Value::Null => out.push(NULL),
        Value::Bool(truth) => out.push(if *truth { TRUE } else { FALSE }),
        Value::Int(small @ 0..128) => out.push(SMALL_INTEGER + *small as u8),
        Value::Int(number) => {
            let length = signed_length(*number);
            fixed(INTEGER + length as u8 - 1, &number.to_le_bytes()[..length], out);
        }
        Value::Text(text) if text.len() < 64 => fixed(SHORT_TEXT + text.len() as u8, text.as_bytes(), out),
        Value::Text(text) => sized(TEXT, &[text.as_bytes()], out),
        Value::Numeric(number) => {
            let scale = (number.scale() as u16).to_le_bytes();
            match (number.small_coefficient(), number.as_special()) {
                (Some(small), _) => sized(NUMERIC, &[&scale, &small.to_le_bytes()[..signed_length(small)]], out),
                (_, Some(special)) => fixed(NUMERIC_SPECIAL, &special.to_le_bytes(), out),
                _ => sized(NUMERIC, &[&scale, &number.coefficient().to_signed_bytes_le()], out),
            }
        }
        Value::Float(number) => fixed(FLOAT, &number.to_le_bytes(), out),
        Value::Uuid(bytes) => fixed(UUID, bytes, out),
        Value::Timestamp(timestamp) => fixed(TIMESTAMP, &timestamp.0.to_le_bytes(), out),
        Value::Date(midnight) => fixed(DATE, &midnight.days().to_le_bytes(), out),
        Value::WallTime(time) => fixed(WALL_TIME, &time.0.to_le_bytes(), out),
        Value::Interval(interval) => fixed(INTERVAL, &interval.to_bytes(), out),
        Value::Bytea(bytes) => sized(BYTEA, &[bytes], out),
        Value::Real(number) => fixed(REAL, &number.to_le_bytes(), out),
        Value::Time(micros) => fixed(TIME, &micros.to_le_bytes(), out),
        Value::Padded(text) => sized(PADDED, &[text.as_bytes()], out),
        Value::Json(text) => sized(JSON, &[text.as_bytes()], out),
        Value::Jsonb(text) => sized(JSONB, &[text.as_bytes()], out),
        Value::Inet(inet) => sized(INET, &[&[inet.prefix_bits()], inet.octets()], out),
        Value::Reference(reference) => encode(&reference.oid.into(), out),
        Value::Label(label) => encode(&Value::Int(label.rank), out),
        Value::Record(record) => {
            let mut inner = Vec::new();
            record.values.iter().for_each(|value| encode(value, &mut inner));
            sized(RECORD, &[&inner], out);
        }
        Value::Array(elements) | Value::Vector(elements) | Value::ZeroBased(elements) => {
            let mut inner = Vec::new();
            elements.iter().for_each(|element| encode(element, &mut inner));
            sized(ARRAY, &[&inner], out);
        }
    }
}

/// Reads a row's columns in order. Values come back identical, those of a user's type once it has [revived](crate::Type::revive) them.
#[derive(Clone, Debug)]
pub struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    pub fn new(row: &'a [u8]) -> Self {
        Self(row)
    }

    /// Whether the row has no more columns.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The next column; NULL past the end.
    #[inline]
    pub fn read(&mut self) -> Result<Value> {
        self.split().and_then(|(tag, payload)| decode(tag, payload)).ok_or_else(|| SqlError::corrupt("row"))
    }

    /// The same in the place of another value. An integer that replaces another drops nothing.
    #[inline]
    pub fn read_into(&mut self, place: &mut Value) -> Result<()> {
        let read = self.split().and_then(|(tag, payload)| {
            match tag {
                SMALL_INTEGER.. => place.set_int((tag - SMALL_INTEGER).into()),
                INTEGER..=INTEGER_LAST => place.set_int(signed(payload)?),
                _ => *place = decode(tag, payload)?,
            }
            Some(())
        });
        read.ok_or_else(|| SqlError::corrupt("row"))
    }

    /// The next of an array's elements, unless it is malformed or an array itself.
    #[inline]
    pub(crate) fn read_element(&mut self) -> Option<Value> {
        self.split().filter(|&(tag, _)| tag != ARRAY).and_then(|(tag, payload)| decode(tag, payload))
    }

    /// Passes the next column without allocating, and returns its encoding, which can be copied into another row.
    /// Past the end, that is NULL's.
    #[inline]
    pub fn skip(&mut self) -> Result<&'a [u8]> {
        let before = self.0;
        self.split().ok_or_else(|| SqlError::corrupt("row"))?;
        Ok(if before.is_empty() { &[NULL] } else { &before[..before.len() - self.0.len()] })
    }

    #[inline]
    fn split(&mut self) -> Option<(u8, &'a [u8])> {
        let tag = self.0.split_off_first().map_or(NULL, |tag| *tag);
        let length = match tag {
            NULL..=TRUE | SMALL_INTEGER.. => 0,
            SHORT_TEXT.. => usize::from(tag - SHORT_TEXT),
            INTEGER..=INTEGER_LAST => usize::from(tag - INTEGER) + 1,
            FLOAT..=NUMERIC_SPECIAL | WALL_TIME | TIME => 8,
            DATE | REAL => 4,
            UUID | INTERVAL => 16,
            TEXT..=ARRAY | PADDED..=RECORD => self.varint()?,
            _ => return None,
        };
        Some((tag, self.0.split_off(..length)?))
    }

    fn varint(&mut self) -> Option<usize> {
        let last = self.0.iter().take(5).position(|&byte| byte < 0x80)?;
        Some(self.0.split_off(..=last)?.iter().rfold(0, |sum, &byte| sum << 7 | usize::from(byte & 0x7f)))
    }
}

#[inline]
fn decode(tag: u8, payload: &[u8]) -> Option<Value> {
    Some(match tag {
        SMALL_INTEGER.. => Value::Int((tag - SMALL_INTEGER).into()),
        SHORT_TEXT.. | TEXT => str::from_utf8(payload).ok()?.into(),
        INTEGER..=INTEGER_LAST => Value::Int(signed(payload)?),
        NULL => Value::Null,
        FALSE | TRUE => Value::Bool(tag == TRUE),
        _ => return decode_uncommon(tag, payload),
    })
}

fn decode_uncommon(tag: u8, payload: &[u8]) -> Option<Value> {
    Some(match tag {
        FLOAT => Value::Float(f64::from_le_bytes(payload.try_into().ok()?)),
        TIMESTAMP => Timestamp(i64::from_le_bytes(payload.try_into().ok()?)).into(),
        DATE => Value::Date(Timestamp::from_days(i32::from_le_bytes(payload.try_into().ok()?)).ok()?),
        WALL_TIME => Value::WallTime(Timestamp(i64::from_le_bytes(payload.try_into().ok()?))),
        NUMERIC_SPECIAL => Numeric::special(f64::from_le_bytes(payload.try_into().ok()?)).into(),
        UUID => Value::Uuid(payload.try_into().ok()?),
        INTERVAL => Interval::from_bytes(payload.try_into().ok()?).into(),
        BYTEA => payload.into(),
        REAL => Value::Real(f32::from_le_bytes(payload.try_into().ok()?)),
        TIME => Value::Time(i64::from_le_bytes(payload.try_into().ok()?)),
        PADDED => Value::Padded(str::from_utf8(payload).ok()?.into()),
        JSON => Value::Json(str::from_utf8(payload).ok()?.into()),
        JSONB => Value::Jsonb(str::from_utf8(payload).ok()?.into()),
        INET => payload.split_first().and_then(|(bits, octets)| Inet::new(octets, *bits))?.into(),
        NUMERIC => {
            let (scale, coefficient) = payload.split_first_chunk()?;
            let scale = u16::from_le_bytes(*scale).into();
            Value::Numeric(match coefficient.len() {
                ..=8 => Numeric::scaled(signed(coefficient)?.into(), scale).ok()?,
                _ => Numeric::new(BigInt::from_signed_bytes_le(coefficient), scale).ok()?,
            })
        }
        ARRAY | RECORD => return decode_nested(tag, payload, 0),
        _ => return None,
    })
}

/// `depth` counts the rows around it.
fn decode_nested(tag: u8, payload: &[u8], depth: usize) -> Option<Value> {
    let depth = Some(depth + usize::from(tag == RECORD)).filter(|&depth| depth <= crate::record::DEPTH_MAX)?;
    let (mut parts, mut reader) = (Vec::new(), Reader(payload));
    while !reader.is_empty() {
        parts.push(match reader.split()? {
            (ARRAY, _) if tag == ARRAY => return None,
            (inner @ (ARRAY | RECORD), payload) => decode_nested(inner, payload, depth)?,
            (inner, payload) => decode(inner, payload)?,
        });
    }
    Some(if tag == ARRAY { parts.into() } else { crate::Record::stored(parts) })
}

fn fixed(tag: u8, payload: &[u8], out: &mut Vec<u8>) {
    out.push(tag);
    out.extend_from_slice(payload);
}

fn sized(tag: u8, parts: &[&[u8]], out: &mut Vec<u8>) {
    out.push(tag);
    let mut length: usize = parts.iter().map(|part| part.len()).sum();
    while length >= 0x80 {
        out.push(length as u8 | 0x80);
        length >>= 7;
    }
    out.push(length as u8);
    parts.iter().for_each(|part| out.extend_from_slice(part));
}

/// The fewest bytes that hold `number` with its sign.
fn signed_length(number: i64) -> usize {
    (64 - (number ^ number >> 63).leading_zeros() as usize) / 8 + 1
}

fn signed(bytes: &[u8]) -> Option<i64> {
    let (high, low) = bytes.split_last()?;
    Some(low.iter().rfold(i64::from(high.cast_signed()), |sum, &byte| sum << 8 | i64::from(byte)))
}
