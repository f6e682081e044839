//! The binary format of each type.

use super::{byte_of_char, char_of_byte, read_text, read_utf8};
use crate::numeric::{DIGITS_MAX, Rounding};
use crate::time::{DAY, out_of_range};
use crate::{CastContext, Record, Shape};
use crate::{Inet, Interval, Numeric, Result, SqlError, Timestamp, Type, Value, array, row, sqlstate};

const JSONB_VERSION: u8 = 1;
/// Begins a [packed array](write_packed_array), where any other has its number of dimensions.
pub const PACKED_ARRAY: &[u8] = b"pack";

const IPV4: u8 = 2;
const IPV6: u8 = 3;

const POSITIVE: u16 = 0;
const NEGATIVE: u16 = 0x4000;
const NAN: u16 = 0xc000;
const INFINITY: u16 = 0xd000;
const NEGATIVE_INFINITY: u16 = 0xf000;

pub fn read_binary(of: Type, bytes: &[u8]) -> Result<Value> {
    Ok(match of {
        Type::Bool => Value::Bool(exactly(bytes)? != [0]),
        Type::Int2 => Value::Int(i16::from_be_bytes(exactly(bytes)?).into()),
        Type::Int4 => Value::Int(i32::from_be_bytes(exactly(bytes)?).into()),
        Type::Int8 => Value::Int(i64::from_be_bytes(exactly(bytes)?)),
        Type::Numeric => Value::Numeric(read_numeric(bytes)?),
        Type::Float8 => Value::Float(f64::from_be_bytes(exactly(bytes)?)),
        Type::Real => Value::Real(f32::from_be_bytes(exactly(bytes)?)),
        Type::Text | Type::Varchar | Type::Unknown => read_utf8(bytes)?.into(),
        Type::Char => char_of_byte(u8::from_be_bytes(exactly(bytes)?)),
        Type::Oid
        | Type::Regclass
        | Type::Regtype
        | Type::Regproc
        | Type::Regprocedure
        | Type::Regnamespace
        | Type::Regrole => u32::from_be_bytes(exactly(bytes)?).into(),
        Type::Time => match i64::from_be_bytes(exactly(bytes)?) {
            micros @ 0..=DAY => Value::Time(micros),
            _ => return Err(out_of_range("time")),
        },
        Type::Inet => match *bytes {
            [IPV4, bits, _, length @ 4, ref octets @ ..] | [IPV6, bits, _, length @ 16, ref octets @ ..]
                if octets.len() == usize::from(length) =>
            {
                Inet::new(octets, bits).ok_or_else(malformed)?.into()
            }
            _ => return Err(malformed()),
        },
        Type::Int2Vector | Type::OidVector => {
            return Err(SqlError::unsupported(format_args!("binary input of type {of}"), "Send it as text."));
        }
        Type::Bpchar | Type::Name | Type::Json | Type::Void => read_text(of, read_utf8(bytes)?)?,
        Type::Jsonb => read_text(of, read_utf8(bytes.strip_prefix(&[JSONB_VERSION]).ok_or_else(malformed)?)?)?,
        Type::Uuid => Value::Uuid(exactly(bytes)?),
        Type::Timestamptz => Value::Timestamp(read_timestamp(bytes)?),
        Type::Timestamp => Value::WallTime(read_timestamp(bytes)?),
        Type::Date => Value::Date(Timestamp::from_days(i32::from_be_bytes(exactly(bytes)?))?),
        Type::Interval => Interval::from_bytes(exactly(bytes)?).into(),
        Type::Bytea => bytes.into(),
        Type::Array(element) => read_array(element.into(), bytes)?,
        Type::UserArray(user) => read_array(Type::User(user), bytes)?,
        Type::User(_) if let Some(shape) = of.shape() => read_record(shape, bytes)?,
        Type::User(user) => user.read_text(read_utf8(bytes)?)?,
        Type::Declared(_) => bytes.into(),
    })
}

pub fn write_binary(value: &Value, of: Type, out: &mut Vec<u8>) {
    match value {
        Value::Null => {}
        Value::Bool(truth) => out.push(u8::from(*truth)),
        Value::Int(number) if of == Type::Int2 => out.extend((*number as i16).to_be_bytes()),
        Value::Int(number) if of.size() == 4 => out.extend((*number as i32).to_be_bytes()),
        Value::Reference(reference) => out.extend(reference.oid.to_be_bytes()),
        Value::Int(number)
        | Value::Time(number)
        | Value::Timestamp(Timestamp(number))
        | Value::WallTime(Timestamp(number)) => out.extend(number.to_be_bytes()),
        Value::Date(midnight) => out.extend(midnight.days().to_be_bytes()),
        Value::Numeric(number) => write_numeric(number, out),
        Value::Float(number) => out.extend(number.to_be_bytes()),
        Value::Real(number) => out.extend(number.to_be_bytes()),
        Value::Text(text) if of == Type::Char => out.push(byte_of_char(text)),
        Value::Text(text) => out.extend_from_slice(text.as_bytes()),
        Value::Padded(text) | Value::Json(text) | Value::Jsonb(text) => {
            out.extend((of == Type::Jsonb).then_some(JSONB_VERSION));
            out.extend_from_slice(text.as_bytes());
        }
        Value::Inet(inet) => {
            let family = if inet.address().is_ipv6() { IPV6 } else { IPV4 };
            out.extend([family, inet.prefix_bits(), 0, inet.octets().len() as u8]);
            out.extend_from_slice(inet.octets());
        }
        Value::Vector(elements) | Value::ZeroBased(elements) => {
            write_array(elements, 0, of.element().unwrap_or(Type::Text), out)
        }
        Value::Uuid(bytes) => out.extend(bytes),
        Value::Label(label) => out.extend_from_slice(label.name.as_bytes()),
        Value::Record(record) => {
            out.extend((record.width() as u32).to_be_bytes());
            for (value, field) in record.fields().zip(record.shape.iter()) {
                out.extend(field.modifier.oid(field.of).to_be_bytes());
                write_part(value, field.of, out);
            }
        }
        Value::Interval(interval) => out.extend(interval.to_bytes()),
        Value::Bytea(bytes) => out.extend_from_slice(bytes),
        Value::Array(elements) => write_array(elements, 1, of.element().unwrap_or(Type::Text), out),
    }
}

/// Writes an array with its elements as they are stored, where a small number takes one byte instead of twelve.
/// PostgreSQL has no such format. It lets a restore send any row that the store could hold.
pub fn write_packed_array(elements: &[Value], out: &mut Vec<u8>) {
    out.extend(PACKED_ARRAY);
    elements.iter().for_each(|element| row::encode(element, out));
}

/// `elements` follow [`PACKED_ARRAY`]. Each goes through its binary format, so it is of type `of` whatever was sent.
pub fn read_packed_array(of: Type, elements: &[u8]) -> Result<Value> {
    let (mut reader, mut binary) = (row::Reader::new(elements), Vec::new());
    array::collect(std::iter::from_fn(|| {
        (!reader.is_empty()).then(|| match reader.read_element().ok_or_else(malformed)? {
            Value::Null => Ok(Value::Null),
            element => {
                binary.clear();
                write_binary(&element, of, &mut binary);
                drop(element);
                read_binary(of, &binary)
            }
        })
    }))
}

fn read_timestamp(bytes: &[u8]) -> Result<Timestamp> {
    let timestamp = Timestamp(i64::from_be_bytes(exactly(bytes)?));
    if timestamp.is_finite() { Timestamp::checked(timestamp.0.into()) } else { Ok(timestamp) }
}

fn read_numeric(mut bytes: &[u8]) -> Result<Numeric> {
    let mut field = || take(&mut bytes).map(u16::from_be_bytes);
    let (count, weight, sign, scale) = (field()?, field()?.cast_signed(), field()?, field()?);
    let mut text = String::from(match sign {
        POSITIVE => "0",
        NEGATIVE => "-0",
        NAN => return Ok(Numeric::special(f64::NAN)),
        INFINITY => return Ok(Numeric::special(f64::INFINITY)),
        NEGATIVE_INFINITY => return Ok(Numeric::special(f64::NEG_INFINITY)),
        _ => return Err(malformed()),
    });
    for _ in 0..count {
        text += &format!("{:04}", Some(field()?).filter(|&group| group < 10_000).ok_or_else(malformed)?);
    }
    exactly::<0>(bytes)?;
    if u32::from(scale) > DIGITS_MAX {
        return Err(crate::numeric::overflow());
    }
    let exponent = (i32::from(weight) + 1 - i32::from(count)) * 4;
    format!("{text}e{exponent}").parse::<Numeric>()?.round(scale.into(), Rounding::Down)
}

fn write_numeric(number: &Numeric, out: &mut Vec<u8>) {
    let digits = number.digits();
    let sign = match (number.as_special(), digits.negative) {
        (Some(special), _) if special.is_nan() => NAN,
        (Some(_), true) => NEGATIVE_INFINITY,
        (Some(_), false) => INFINITY,
        (None, true) => NEGATIVE,
        (None, false) => POSITIVE,
    };
    let groups = digits.groups();
    let header = [groups.len() as u16, digits.weight() as u16, sign, number.scale() as u16];
    out.extend(header.into_iter().chain(groups).flat_map(u16::to_be_bytes));
}

fn read_array(of: Type, mut bytes: &[u8]) -> Result<Value> {
    let mut field = || take(&mut bytes).map(u32::from_be_bytes);
    let (dimensions, _has_nulls, oid) = (field()?, field()?, field()?);
    if oid != of.oid() {
        return Err(SqlError::new(sqlstate::DATATYPE_MISMATCH, "wrong element type"));
    }
    let (count, lower_bound) = match dimensions {
        0 => (0, 1),
        1 => (field()?, field()?),
        _ => return Err(array::too_many_dimensions()),
    };
    if lower_bound != 1 && count > 0 {
        return Err(array::bounds_not_from_one());
    }
    let array = array::collect((0..count).map(|_| read_part(of, &mut bytes)))?;
    exactly::<0>(bytes)?;
    Ok(array)
}

fn write_array(elements: &[Value], lower_bound: u32, of: Type, out: &mut Vec<u8>) {
    let has_nulls = elements.iter().any(Value::is_null);
    let header = [u32::from(!elements.is_empty()), u32::from(has_nulls), of.oid(), elements.len() as u32, lower_bound];
    out.extend(header[..if elements.is_empty() { 3 } else { 5 }].iter().flat_map(|field| field.to_be_bytes()));
    elements.iter().for_each(|element| write_part(element, of, out));
}

fn read_record(shape: &Shape, mut bytes: &[u8]) -> Result<Value> {
    let mismatch = |message| SqlError::new(sqlstate::DATATYPE_MISMATCH, message);
    if u32::from_be_bytes(take(&mut bytes)?) as usize != shape.len() {
        return Err(mismatch("wrong number of columns"));
    }
    let mut values = Vec::with_capacity(shape.len());
    for field in shape.iter() {
        if ![field.of.oid(), field.modifier.oid(field.of)].contains(&u32::from_be_bytes(take(&mut bytes)?)) {
            return Err(mismatch("wrong data type in a record"));
        }
        values.push(field.modifier.apply(read_part(field.of, &mut bytes)?, CastContext::Assignment)?);
    }
    exactly::<0>(bytes)?;
    Record::build(shape.clone(), values)
}

/// An element or a field, after its length.
fn read_part(of: Type, bytes: &mut &[u8]) -> Result<Value> {
    match u32::from_be_bytes(take(bytes)?) {
        u32::MAX => Ok(Value::Null),
        length => read_binary(of, bytes.split_off(..length as usize).ok_or_else(malformed)?),
    }
}

fn write_part(part: &Value, of: Type, out: &mut Vec<u8>) {
    out.extend(u32::MAX.to_be_bytes());
    if !part.is_null() {
        let start = out.len();
        write_binary(part, of, out);
        let length = (out.len() - start) as u32;
        out[start - 4..start].copy_from_slice(&length.to_be_bytes());
    }
}

fn take<const N: usize>(bytes: &mut &[u8]) -> Result<[u8; N]> {
    exactly(bytes.split_off(..N).unwrap_or_default())
}

fn exactly<const N: usize>(bytes: &[u8]) -> Result<[u8; N]> {
    if bytes.len() < N {
        return Err(SqlError::new(sqlstate::PROTOCOL_VIOLATION, "insufficient data left in message"));
    }
    bytes.try_into().map_err(|_| malformed())
}

fn malformed() -> SqlError {
    SqlError::new(sqlstate::INVALID_BINARY_REPRESENTATION, "incorrect binary data format")
}
