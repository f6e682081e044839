//! Values as clients send and receive them, in text and in binary. NULL is the protocol's business, and writes nothing.

mod array_text;
mod binary;
mod float_text;
mod folded;
mod nan;
mod packed;
mod quoting;
pub(crate) mod record_text;
mod text_input;
mod text_output;

pub use binary::{PACKED_ARRAY, read_binary, read_packed_array, write_binary, write_packed_array};
pub use folded::{read_folded, write_folded};
pub use packed::{exact_text, read_exact_text};
pub(crate) use text_input::{read_bytea_escaped, read_hex};
pub use text_input::{read_number_literal, read_text};
pub(crate) use text_output::{append_text, text_of};
pub use text_output::{excerpt, require_printable, write_text};

use crate::work::{self, Rate};
use crate::{Result, SqlError, Type, Value, sqlstate};

/// A Bind parameter that the client declared as `oid` (or was told is `oid`).
pub fn read_parameter(oid: u32, binary: bool, bytes: &[u8]) -> Result<Value> {
    let of = Type::from_declared_oid(oid).map(|of| of.as_sent(binary)).ok_or_else(|| {
        SqlError::unsupported(format_args!("a parameter of the type with OID {oid}"), "Send it as text.")
    })?;
    let is_copied = of.is_string() || binary && of == Type::Bytea;
    work::charge(bytes.len() * if is_copied { 1 } else { Rate::Parse as usize })?;
    let value = if binary { read_binary(of, bytes) } else { read_text(of, read_utf8(bytes)?) }?;
    require_ascii_char(&value, of).map(|()| value)
}

/// Refuses a new `"char"` beyond ASCII, or an array with one. It is held as its text in octal, and would sort as that does.
#[inline]
pub fn require_ascii_char(value: &Value, of: Type) -> Result<()> {
    let values = || value.as_array().unwrap_or(std::slice::from_ref(value)).iter().filter_map(Value::as_str);
    match of.element().unwrap_or(of) == Type::Char && values().any(|text| text.len() > 1) {
        true => Err(SqlError::unsupported("a \"char\" beyond ASCII", "Use bytea or smallint.")),
        false => Ok(()),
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

/// A `"char"` is held as it is shown: zero as nothing, and a byte beyond ASCII in octal.
pub(crate) fn char_of_byte(byte: u8) -> Value {
    match byte {
        0 => "".into(),
        1..0x80 => Value::text(char::from(byte).encode_utf8(&mut [0])),
        _ => format!("\\{byte:o}").into(),
    }
}

pub(crate) fn byte_of_char(text: &str) -> u8 {
    match *text.as_bytes() {
        [b'\\', high @ b'0'..=b'7', middle @ b'0'..=b'7', low @ b'0'..=b'7'] => {
            (high & 3) << 6 | (middle & 7) << 3 | low & 7
        }
        [first, ..] => first,
        [] => 0,
    }
}
