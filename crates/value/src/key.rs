//! Order-preserving keys. This is a disk format: its bytes never change.
//!
//! A tuple is its columns' encodings end to end. For values of one type, the encodings compare as bytes just as the
//! values do, equal values encode alike, and no encoding is a prefix of another. So the same holds for tuples, and the
//! encoding of some leading columns is a prefix of exactly the keys that have them. No encoding starts with `0xff`.
//!
//! | type | after a tag byte |
//! | --- | --- |
//! | boolean, NULL | nothing; NULL's tag is the highest |
//! | integers of any width | the significant bytes, big-endian; the tag gives their sign and number |
//! | text, bytea, character without its padding | the bytes, with `00` as `01 01` and `01` as `01 02`, then `00` |
//! | numeric | exponent, pairs of significant digits plus one, `00`; all inverted if negative |
//! | uuid, timestamp, date, time, float, real, interval, inet | a fixed number of bytes, big-endian, with the sign flipped |
//! | enum | its label's rank, as an integer |
//! | array | each element, then `00` |

use crate::value::{ordered_bits, unpadded};
use crate::{Inet, Interval, Numeric, Result, SqlError, Timestamp, Type, Value, json};

const END: u8 = 0x00;
const ESCAPE: u8 = 0x01;
const FALSE: u8 = 0x02;
const TRUE: u8 = 0x03;
const INTEGER_LOWEST: u8 = 0x10;
const INTEGER_ZERO: u8 = 0x18;
const INTEGER_HIGHEST: u8 = 0x20;
const NUMERIC_NEGATIVE_INFINITY: u8 = 0x28;
const NUMERIC_NEGATIVE: u8 = 0x29;
const NUMERIC_ZERO: u8 = 0x2a;
const NUMERIC_POSITIVE: u8 = 0x2b;
const NUMERIC_INFINITY: u8 = 0x2c;
const NUMERIC_NAN: u8 = 0x2d;
const FLOAT: u8 = 0x30;
const TEXT: u8 = 0x31;
const UUID: u8 = 0x32;
const TIMESTAMP: u8 = 0x33;
const INTERVAL: u8 = 0x34;
const BYTEA: u8 = 0x35;
const ARRAY: u8 = 0x36;
const DATE: u8 = 0x37;
const WALL_TIME: u8 = 0x38;
const REAL: u8 = 0x39;
const PADDED: u8 = 0x3a;
const TIME: u8 = 0x3b;
const INET: u8 = 0x3c;
/// Never stored, and never read back.
const JSON: u8 = 0x3d;
const LABEL: u8 = 0x3e;
const NULL: u8 = 0xfe;

/// Appends one column.
pub fn encode(value: &Value, out: &mut Vec<u8>) {
    let mut tagged = |tag: u8, bytes: &[u8]| {
        out.push(tag);
        out.extend_from_slice(bytes);
    };
    match value {
        Value::Null => out.push(NULL),
        Value::Bool(truth) => out.push(if *truth { TRUE } else { FALSE }),
        Value::Int(number) => {
            let length = 8 - (number.unsigned_abs().leading_zeros() / 8) as u8;
            let (tag, bits) = if *number < 0 {
                (INTEGER_ZERO - length, number.wrapping_sub(1))
            } else {
                (INTEGER_ZERO + length, *number)
            };
            tagged(tag, &bits.to_be_bytes()[8 - usize::from(length)..]);
        }
        Value::Numeric(number) => encode_numeric(number, out),
        Value::Float(number) => tagged(FLOAT, &ordered_bits(*number).to_be_bytes()),
        Value::Uuid(bytes) => tagged(UUID, bytes),
        Value::Timestamp(timestamp) => tagged(TIMESTAMP, &(timestamp.0 ^ i64::MIN).to_be_bytes()),
        Value::Date(midnight) => tagged(DATE, &(midnight.days() ^ i32::MIN).to_be_bytes()),
        Value::WallTime(time) => tagged(WALL_TIME, &(time.0 ^ i64::MIN).to_be_bytes()),
        Value::Interval(interval) => tagged(INTERVAL, &(interval.span() ^ i128::MIN).to_be_bytes()),
        Value::Text(text) => {
            encode_text_prefix(text, out);
            out.push(END);
        }
        Value::Real(number) => tagged(REAL, &ordered_bits((*number).into()).to_be_bytes()),
        Value::Time(micros) => tagged(TIME, &micros.to_be_bytes()),
        Value::Inet(inet) => tagged(INET, &inet.sort_key()),
        Value::Reference(reference) => encode(&reference.oid.into(), out),
        Value::Bytea(bytes) => terminated(BYTEA, bytes, out),
        Value::Label(label) => {
            out.push(LABEL);
            encode(&Value::Int(label.rank), out);
        }
        // No key has one, but rows are grouped by this too.
        Value::Record(record) => {
            out.push(JSON);
            record.fields().for_each(|value| encode(value, out));
            out.push(END);
        }
        Value::Padded(text) => terminated(PADDED, unpadded(text).as_bytes(), out),
        Value::Json(text) => terminated(JSON, text.as_bytes(), out),
        Value::Jsonb(text) => terminated(JSON, &json::sort_key(text), out),
        Value::Array(elements) | Value::Vector(elements) | Value::ZeroBased(elements) => {
            out.push(ARRAY);
            elements.iter().for_each(|element| encode(element, out));
            out.push(END);
        }
    }
}

/// Appends what starts the encodings of exactly the texts that start with `prefix`, for `LIKE 'prefix%'`.
pub fn encode_text_prefix(prefix: &str, out: &mut Vec<u8>) {
    out.push(TEXT);
    escape(prefix.as_bytes(), out);
}

/// Reads one column and advances the input. The value equals the one encoded; see [`round_trips`].
pub fn decode(input: &mut &[u8]) -> Result<Value> {
    read(input, true).ok_or_else(|| SqlError::corrupt("key"))
}

/// Whether [`decode`] gives back an identical value. Equal values must share a key, so `1.0` and `1.00`, `0` and `-0`,
/// or `1 day` and `24 hours` come back alike, and a label without its name.
/// Columns of those types must be stored in the row too.
pub fn round_trips(of: Type) -> bool {
    of.user().is_none()
        && !matches!(
            of.element().unwrap_or(of),
            Type::Numeric | Type::Float8 | Type::Real | Type::Interval | Type::Bpchar
        )
}

fn terminated(tag: u8, bytes: &[u8], out: &mut Vec<u8>) {
    out.push(tag);
    escape(bytes, out);
    out.push(END);
}

fn escape(bytes: &[u8], out: &mut Vec<u8>) {
    crate::work::note_bytes(4 * bytes.len());
    if bytes.iter().all(|&byte| byte > ESCAPE) {
        return out.extend_from_slice(bytes);
    }
    for &byte in bytes {
        if byte > ESCAPE { out.push(byte) } else { out.extend([ESCAPE, byte + 1]) }
    }
}

fn encode_numeric(number: &Numeric, out: &mut Vec<u8>) {
    let tag = match number.outline() {
        f64::NEG_INFINITY => NUMERIC_NEGATIVE_INFINITY,
        -1.0 => NUMERIC_NEGATIVE,
        0.0 => NUMERIC_ZERO,
        1.0 => NUMERIC_POSITIVE,
        f64::INFINITY => NUMERIC_INFINITY,
        _ => NUMERIC_NAN,
    };
    out.push(tag);
    if let NUMERIC_NEGATIVE | NUMERIC_POSITIVE = tag {
        let digits = number.digits();
        let mask = if digits.negative { 0xff } else { 0 };
        let pairs = digits.significant.as_bytes().chunks(2);
        let pairs = pairs.map(|pair| (pair[0] - b'0') * 10 + pair.get(1).map_or(0, |low| low - b'0') + 1);
        let exponent = (digits.exponent as i16 ^ i16::MIN).to_be_bytes();
        out.extend(exponent.into_iter().chain(pairs).chain([END]).map(|byte| byte ^ mask));
    }
}

fn read(input: &mut &[u8], may_be_array: bool) -> Option<Value> {
    Some(match *input.split_off_first()? {
        NULL => Value::Null,
        FALSE => Value::Bool(false),
        TRUE => Value::Bool(true),
        tag @ INTEGER_LOWEST..=INTEGER_HIGHEST => {
            let negative = i64::from(tag < INTEGER_ZERO);
            let bytes = input.split_off(..usize::from(tag.abs_diff(INTEGER_ZERO)))?;
            Value::Int(bytes.iter().fold(-negative, |sum, &byte| sum << 8 | i64::from(byte)).wrapping_add(negative))
        }
        NUMERIC_NEGATIVE_INFINITY => Numeric::special(f64::NEG_INFINITY).into(),
        NUMERIC_NEGATIVE => read_numeric("-", 0xff, input)?.into(),
        NUMERIC_ZERO => Numeric::from(0).into(),
        NUMERIC_POSITIVE => read_numeric("", 0, input)?.into(),
        NUMERIC_INFINITY => Numeric::special(f64::INFINITY).into(),
        NUMERIC_NAN => Numeric::special(f64::NAN).into(),
        FLOAT => Value::Float(read_float(input)?),
        REAL => Value::Real(read_float(input)? as f32),
        TIME => Value::Time(i64::from_be_bytes(take(input)?)),
        INET => Inet::from_sort_key(take(input)?)?.into(),
        PADDED => Value::Padded(str::from_utf8(&unescape(until(END, input)?)?).ok()?.into()),
        TEXT => str::from_utf8(&unescape(until(END, input)?)?).ok()?.into(),
        BYTEA => Value::Bytea(unescape(until(END, input)?)?.into()),
        UUID => Value::Uuid(take(input)?),
        LABEL if (INTEGER_LOWEST..=INTEGER_HIGHEST).contains(input.first()?) => {
            Value::Label(crate::Label { rank: read(input, false)?.as_int()?, name: String::new() }.into())
        }
        TIMESTAMP => Timestamp(i64::from_be_bytes(take(input)?) ^ i64::MIN).into(),
        DATE => Value::Date(Timestamp::from_days(i32::from_be_bytes(take(input)?) ^ i32::MIN).ok()?),
        WALL_TIME => Value::WallTime(Timestamp(i64::from_be_bytes(take(input)?) ^ i64::MIN)),
        INTERVAL => interval_of_span(i128::from_be_bytes(take(input)?) ^ i128::MIN)?.into(),
        ARRAY if may_be_array => {
            let mut elements = Vec::new();
            while *input.first()? != END {
                elements.push(read(input, false)?);
            }
            input.split_off_first();
            elements.into()
        }
        _ => return None,
    })
}

fn read_float(input: &mut &[u8]) -> Option<f64> {
    let bits = u64::from_be_bytes(take(input)?);
    Some(f64::from_bits(if bits >> 63 == 1 { bits ^ 1 << 63 } else { !bits }))
}

fn read_numeric(sign: &str, mask: u8, input: &mut &[u8]) -> Option<Numeric> {
    let exponent = i16::from_be_bytes(take(input)?.map(|byte| byte ^ mask)) ^ i16::MIN;
    let pairs = until(END ^ mask, input)?.iter().map(|byte| format!("{:02}", (byte ^ mask) - 1));
    format!("{sign}0.{}e{exponent}", pairs.collect::<String>().trim_end_matches('0')).parse().ok()
}

/// The longest spans overflow the months, and spill into the smaller fields.
fn interval_of_span(span: i128) -> Option<Interval> {
    let day = i128::from(crate::time::DAY);
    let fit = |count: i128| count.clamp(i32::MIN.into(), i32::MAX.into());
    let months = fit(span / day / 30);
    let days = fit(span / day - months * 30);
    Interval::checked(months, days, span - (months * 30 + days) * day).ok()
}

fn unescape(escaped: &[u8]) -> Option<std::borrow::Cow<'_, [u8]>> {
    if !escaped.contains(&ESCAPE) {
        return Some(escaped.into());
    }
    let (mut bytes, mut rest) = (Vec::new(), escaped.iter());
    while let Some(&byte) = rest.next() {
        bytes.push(if byte == ESCAPE { rest.next()? - 1 } else { byte });
    }
    Some(bytes.into())
}

/// Takes the bytes before `end`, and passes that too.
fn until<'a>(end: u8, input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = input.iter().position(|&byte| byte == end)?;
    input.split_off(..=length).map(|bytes| &bytes[..length])
}

fn take<const N: usize>(input: &mut &[u8]) -> Option<[u8; N]> {
    input.split_off(..N)?.try_into().ok()
}
