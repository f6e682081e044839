//! Turns one row of a backup from COPY's text format into its binary one.
//!
//! Text can be several times the size of the row: a `bytea` doubles. A row that the store accepted may therefore be more
//! than a transaction can be sent as text.

use anyhow::ensure;
use tidemark_value::{Type, wire};

/// The signature, no flags and no extension.
const HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
const NULL_LENGTH: i32 = -1;
const TRAILER: i16 = -1;

/// The whole data of a `COPY ... (FORMAT binary)`. `record` has only the escapes that `tidemark backup` writes.
pub fn convert(record: &[u8], types: &[Type]) -> anyhow::Result<Vec<u8>> {
    let fields: Vec<_> = record.strip_suffix(b"\n").unwrap_or(record).split(|&byte| byte == b'\t').collect();
    ensure!(fields.len() == types.len(), "a row has {} fields, for {} columns", fields.len(), types.len());
    let mut data = [HEADER, &i16::try_from(types.len())?.to_be_bytes()].concat();
    for (field, &of) in fields.into_iter().zip(types) {
        if field == b"\\N" {
            data.extend(NULL_LENGTH.to_be_bytes());
            continue;
        }
        let mut encoded = Vec::new();
        wire::write_binary(&wire::read_text(of, &String::from_utf8(unescape(field))?)?, of, &mut encoded);
        data.extend(i32::try_from(encoded.len())?.to_be_bytes());
        data.append(&mut encoded);
    }
    data.extend(TRAILER.to_be_bytes());
    Ok(data)
}

fn unescape(field: &[u8]) -> Vec<u8> {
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
