//! Turns one row of a backup from COPY's text format into its binary one.
//!
//! Text can be several times the size of the row: a `bytea` doubles. A row that the store accepted may therefore be more
//! than a transaction can be sent as text. An array of small elements grows in binary instead, so a row that is too long in
//! both has its arrays packed, and the texts of its users' types folded. It is then about as long as it is in the store.

use anyhow::ensure;
use tidemark_value::{Type, Value, wire};

/// What a restore may write as one row. A client's row has at most 70 MiB of values, and added columns bring at most 1 MiB more.
pub const ROW_BYTES_MAX: usize = 72 << 20;
/// The signature, no flags and no extension.
const HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
const NULL_LENGTH: i32 = -1;
const TRAILER: i16 = -1;

/// The whole data of a `COPY ... (FORMAT binary)`. `record` has only the escapes that `tidemark backup` writes.
pub fn convert(record: &[u8], types: &[Type]) -> anyhow::Result<Vec<u8>> {
    let plain = encode(record, types, false)?;
    if plain.len().min(record.len()) <= ROW_BYTES_MAX { Ok(plain) } else { encode(record, types, true) }
}

fn encode(record: &[u8], types: &[Type], packs: bool) -> anyhow::Result<Vec<u8>> {
    let fields: Vec<_> = record.strip_suffix(b"\n").unwrap_or(record).split(|&byte| byte == b'\t').collect();
    ensure!(fields.len() == types.len(), "a row has {} fields, for {} columns", fields.len(), types.len());
    let mut data = [HEADER, &i16::try_from(types.len())?.to_be_bytes()].concat();
    for (field, &of) in fields.into_iter().zip(types) {
        if field == b"\\N" {
            data.extend(NULL_LENGTH.to_be_bytes());
            continue;
        }
        // A restore sends a value of a user's type as text.
        let (folds, of, mut encoded) = (packs && of != of.as_sent(false), of.as_sent(false), Vec::new());
        match wire::read_text(of, &String::from_utf8(unescape(field))?)? {
            Value::Array(elements) if packs => wire::write_packed_array(&elements, &mut encoded),
            Value::Text(text) if folds => wire::write_folded(text.as_bytes(), &mut encoded),
            value => wire::write_binary(&value, of, &mut encoded),
        }
        data.extend(i32::try_from(encoded.len())?.to_be_bytes());
        data.append(&mut encoded);
    }
    data.extend(TRAILER.to_be_bytes());
    Ok(data)
}

pub fn unescape(field: &[u8]) -> Vec<u8> {
    let (mut bytes, mut plain) = (field.iter().copied(), Vec::with_capacity(field.len()));
    while let Some(byte) = bytes.next() {
        plain.push(match (byte == b'\\').then(|| bytes.next()).flatten() {
            Some(b't') => b'\t',
            Some(b'n') => b'\n',
            Some(b'r') => b'\r',
            Some(other) => other,
            None => byte,
        });
    }
    plain
}
