//! Values as clients send and receive them, in text and in binary. NULL is the protocol's business, and writes nothing.

mod array_text;
mod binary;
mod text_input;
mod text_output;

pub use binary::{read_binary, write_binary};
pub(crate) use text_input::{read_bytea_escaped, read_hex};
pub use text_input::{read_number_literal, read_text};
pub use text_output::write_text;

use crate::work::{self, Rate};
use crate::{Result, SqlError, Type, Value, array, oid, sqlstate};

/// A Bind parameter that the client declared as `oid` (or was told is `oid`). Gives a `Type::from_oid(oid)`.
pub fn read_parameter(oid: u32, binary: bool, bytes: &[u8]) -> Result<Value> {
    let is_copied = matches!(Type::from_oid(oid), Some(Type::Text)) || binary && oid == Type::Bytea.oid();
    work::charge(bytes.len() * if is_copied { 1 } else { Rate::Parse as usize })?;
    let value = if binary { binary::read(oid, bytes) } else { read_text(parameter_type(oid)?, read_utf8(bytes)?) }?;
    // A char(n) loses its padding when it becomes text.
    let unpadded = |value: &Value| value.as_str().map_or(Value::Null, |text| text.trim_end_matches(' ').into());
    match oid {
        oid::BPCHAR => Ok(unpadded(&value)),
        oid::BPCHAR_ARRAY => array::collect(value.elements()?.iter().map(|element| Ok(unpadded(element)))),
        _ => Ok(value),
    }
}

/// Checks that bytes from a client are UTF-8 without a zero byte.
pub fn read_utf8(bytes: &[u8]) -> Result<&str> {
    let bad = match str::from_utf8(bytes) {
        Ok(text) if !bytes.contains(&0) => return Ok(text),
        Ok(_) => 0,
        Err(error) => bytes[error.valid_up_to()],
    };
    let message = format!("invalid byte sequence for encoding \"UTF8\": 0x{bad:02x}");
    Err(SqlError::new(sqlstate::CHARACTER_NOT_IN_REPERTOIRE, message))
}

/// White space as C's `isspace` has it.
pub(crate) fn is_space(character: char) -> bool {
    matches!(character, ' ' | '\t'..='\r')
}

pub(crate) fn trim(text: &str) -> &str {
    text.trim_matches(is_space)
}

fn parameter_type(oid: u32) -> Result<Type> {
    Type::from_oid(oid).ok_or_else(|| {
        SqlError::unsupported(format_args!("a parameter of the type with OID {oid}"), "Send it as text.")
    })
}
