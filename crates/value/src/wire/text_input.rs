//! Each type's input function.

use std::num::IntErrorKind;

use super::{array_text, byte_of_char, char_of_byte, is_space, read_utf8, trim};
use crate::{Result, SqlError, Timestamp, Type, Value, json, sqlstate, time};

const NAME_BYTES_MAX: usize = 63;

pub fn read_text(of: Type, text: &str) -> Result<Value> {
    match of {
        _ if (of.is_string() || of == Type::Unknown) && text.contains('\0') => {
            read_utf8(text.as_bytes()).map(Value::from)
        }
        Type::Text | Type::Varchar | Type::Unknown => Ok(text.into()),
        Type::Bpchar => Ok(Value::Padded(text.into())),
        Type::Name => Ok(text[..text.floor_char_boundary(NAME_BYTES_MAX)].into()),
        Type::Char => Ok(char_of_byte(byte_of_char(text))),
        Type::Oid => read_oid(text),
        Type::Regclass | Type::Regtype | Type::Regproc | Type::Regprocedure | Type::Regnamespace | Type::Regrole => {
            match text {
                "-" => Ok(Value::Int(0)),
                _ if !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit()) => read_oid(text),
                name => read_text(Type::Text, name),
            }
        }
        Type::Int2Vector | Type::OidVector => {
            let element = if of == Type::OidVector { Type::Oid } else { Type::Int2 };
            let numbers = crate::array::collect(text.split_ascii_whitespace().map(|word| read_text(element, word)))?;
            Ok(Value::Vector(numbers.elements()?.into()))
        }
        Type::Time => time::read_time(text).map(Value::Time),
        Type::Inet => text.parse().map(Value::Inet),
        Type::Int2 | Type::Int4 | Type::Int8 => read_integer(of, text),
        Type::Bool => read_bool(text).map(Value::Bool).ok_or_else(|| SqlError::invalid_input(of, text)),
        Type::Numeric => text.parse().map(Value::Numeric),
        Type::Float8 if let Some(nan) = super::nan::read_double(text) => Ok(nan),
        Type::Real if let Some(nan) = super::nan::read_real(text) => Ok(nan),
        Type::Float8 => read_float::<f64>(of, text).map(Value::Float),
        Type::Real => read_float::<f32>(of, text).map(|number| Value::Real(number as f32)),
        Type::Uuid => read_uuid(text).map(Value::Uuid).ok_or_else(|| SqlError::invalid_input(of, text)),
        Type::Timestamptz => text.parse().map(Value::Timestamp),
        Type::Timestamp => Timestamp::read(text, of).map(Value::WallTime),
        Type::Date => Timestamp::read(text, of).map(Value::Date),
        Type::Interval => text.parse().map(Value::Interval),
        Type::Bytea => text.strip_prefix("\\x").map_or_else(|| read_bytea_escaped(text), read_hex).map(Value::from),
        Type::Json => json::validate(text).map(|()| Value::Json(text.into())),
        Type::Jsonb => json::jsonb(text),
        Type::Void => Ok(Value::VOID),
        Type::Array(element) => array_text::read(element.into(), text),
        Type::User(user) => user.read_text(text),
        Type::UserArray(user) => array_text::read(Type::User(user), text),
        Type::Declared(_) => Ok(text.into()),
    }
}

/// An unquoted number in SQL text, with its sign if it has one: an integer, bigint or numeric.
pub fn read_number_literal(text: &str) -> Result<(Value, Type)> {
    Ok(match text.parse::<i64>() {
        Ok(number) => (Value::Int(number), if i32::try_from(number).is_ok() { Type::Int4 } else { Type::Int8 }),
        Err(_) => (Value::Numeric(text.parse()?), Type::Numeric),
    })
}

fn read_float<Float: std::str::FromStr + Into<f64>>(of: Type, text: &str) -> Result<f64> {
    let number: f64 = trim(text).parse::<Float>().map_err(|_| SqlError::invalid_input(of, text))?.into();
    let has_digits = || text.bytes().take_while(|byte| !b"eE".contains(byte)).any(|byte| matches!(byte, b'1'..=b'9'));
    if (number == 0.0 || number.is_infinite()) && has_digits() {
        let message = format!("\"{text}\" is out of range for type {of}");
        return Err(SqlError::new(sqlstate::NUMERIC_VALUE_OUT_OF_RANGE, message));
    }
    Ok(number)
}

/// A negative integer stands for the unsigned one with the same bits.
fn read_oid(text: &str) -> Result<Value> {
    match read_integer(Type::Oid, text)?.int()? {
        number @ -0x8000_0000..=0xffff_ffff => Ok((number as u32).into()),
        _ => Err(too_large(Type::Oid, text)),
    }
}

fn too_large(of: Type, text: &str) -> SqlError {
    SqlError::new(sqlstate::NUMERIC_VALUE_OUT_OF_RANGE, format!("value \"{text}\" is out of range for type {of}"))
}

pub(crate) fn read_hex(text: &str) -> Result<Vec<u8>> {
    let digit = |character: char| {
        let invalid = || SqlError::invalid_parameter(format!("invalid hexadecimal digit: \"{character}\""));
        character.to_digit(16).ok_or_else(invalid)
    };
    let odd = || SqlError::invalid_parameter("invalid hexadecimal data: odd number of digits");
    let (mut bytes, mut characters) = (Vec::with_capacity(text.len() / 2), text.chars());
    while let Some(high) = characters.find(|&character| !is_space(character)) {
        bytes.push((digit(high)? << 4 | digit(characters.next().ok_or_else(odd)?)?) as u8);
    }
    Ok(bytes)
}

pub(crate) fn read_bytea_escaped(text: &str) -> Result<Vec<u8>> {
    let (mut bytes, mut rest) = (Vec::with_capacity(text.len()), text.as_bytes());
    loop {
        let (byte, length) = match *rest {
            [] => return Ok(bytes),
            [b'\\', b'\\', ..] => (b'\\', 2),
            [b'\\', high @ b'0'..=b'3', middle @ b'0'..=b'7', low @ b'0'..=b'7', ..] => {
                ((high & 7) << 6 | (middle & 7) << 3 | low & 7, 4)
            }
            [b'\\', ..] => {
                return Err(SqlError::new(
                    sqlstate::INVALID_TEXT_REPRESENTATION,
                    "invalid input syntax for type bytea",
                ));
            }
            [byte, ..] => (byte, 1),
        };
        bytes.push(byte);
        rest = &rest[length..];
    }
}

fn read_integer(of: Type, text: &str) -> Result<Value> {
    match trim(text).parse::<i64>().map_err(|error| *error.kind()) {
        Ok(number) => of.fit(number).map_err(|_| too_large(of, text)),
        Err(IntErrorKind::PosOverflow | IntErrorKind::NegOverflow) => Err(too_large(of, text)),
        Err(_) => Err(SqlError::invalid_input(of, text)),
    }
}

/// Takes any prefix of a word that starts no other.
fn read_bool(text: &str) -> Option<bool> {
    let text = trim(text);
    let starts = |word: &&str| word.get(..text.len()).is_some_and(|start| start.eq_ignore_ascii_case(text));
    let truth = ["true", "yes", "on", "1"].iter().any(starts);
    (truth != ["false", "no", "off", "0"].iter().any(starts)).then_some(truth)
}

/// Takes braces around the whole, and a hyphen after any group of four digits.
fn read_uuid(text: &str) -> Option<[u8; 16]> {
    let mut rest = text.strip_prefix('{').map_or(Some(text), |inner| inner.strip_suffix('}'))?;
    let mut uuid = [0; 16];
    for (index, group) in uuid.chunks_mut(2).enumerate() {
        let digits;
        (digits, rest) = rest.strip_prefix('-').filter(|_| index > 0).unwrap_or(rest).split_at_checked(4)?;
        hex::decode_to_slice(digits, group).ok()?;
    }
    rest.is_empty().then_some(uuid)
}
