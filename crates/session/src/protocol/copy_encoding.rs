//! Turns the data of `COPY ... (ENCODING ...)` into UTF-8 as it arrives. Each byte is a character, so a message may end anywhere.

use std::borrow::Cow;

use tidemark_sql::CopyEncoding;
use tidemark_value::{Result, SqlError, sqlstate};

/// The library would make control characters of these.
const UNUSED_IN_WIN1252: [u8; 5] = [0x81, 0x8d, 0x8f, 0x90, 0x9d];

pub fn decode(encoding: CopyEncoding, bytes: &[u8]) -> Result<Cow<'_, str>> {
    match encoding {
        CopyEncoding::Latin1 => Ok(encoding_rs::mem::decode_latin1(bytes)),
        CopyEncoding::Win1252 if let Some(byte) = bytes.iter().find(|byte| UNUSED_IN_WIN1252.contains(byte)) => {
            let message = format!(
                "character with byte sequence {byte:#x} in encoding \"WIN1252\" has no equivalent in encoding \"UTF8\""
            );
            Err(SqlError::new(sqlstate::UNTRANSLATABLE_CHARACTER, message))
        }
        CopyEncoding::Win1252 => Ok(encoding_rs::WINDOWS_1252.decode_without_bom_handling(bytes).0),
    }
}
