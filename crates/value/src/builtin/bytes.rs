//! Operators and functions on bytea, and digests.

use base64::Engine;
use base64::engine::general_purpose::{GeneralPurpose, PAD, STANDARD};
use md5::Md5;
use sha2::{Digest, Sha224, Sha256, Sha384, Sha512};

use super::Catalog;
use super::slots::{BYTEA, INT4, TEXT};
use super::text::substring_bounds;
use crate::value::check_size;
use crate::{Context, Result, SqlError, Value, sqlstate, wire};

pub(super) fn register(catalog: &mut Catalog) {
    catalog.add("||", &[BYTEA, BYTEA], BYTEA, |_, a| {
        let parts = [a[0].bytes()?, a[1].bytes()?];
        check_size(parts[0].len() + parts[1].len())?;
        Ok(parts.concat().into())
    });
    catalog.add("length octet_length", &[BYTEA], INT4, |_, a| Ok((a[0].bytes()?.len() as i64).into()));
    catalog.add("bit_length", &[BYTEA], INT4, |_, a| Ok((a[0].bytes()?.len() as i64 * 8).into()));
    for parameters in [&[BYTEA, INT4][..], &[BYTEA, INT4, INT4]] {
        catalog.add("substring substr", parameters, BYTEA, |_, a| {
            let (skip, take) = substring_bounds(a)?;
            let rest = a[0].bytes()?.get(skip as usize..).unwrap_or_default();
            Ok(rest[..rest.len().min(take as usize)].into())
        });
    }
    catalog.add("position", &[BYTEA, BYTEA], INT4, |_, a| {
        Ok(memchr::memmem::find(a[0].bytes()?, a[1].bytes()?).map_or(0, |offset| offset as i64 + 1).into())
    });
    catalog.add("get_byte", &[BYTEA, INT4], INT4, |_, a| Ok(i64::from(a[0].bytes()?[index(a)?]).into()));
    catalog.add("set_byte", &[BYTEA, INT4, INT4], BYTEA, |_, a| {
        let mut bytes = a[0].bytes()?.to_vec();
        bytes[index(a)?] = a[2].int()? as u8;
        Ok(bytes.into())
    });
    catalog.add("encode", &[BYTEA, TEXT], TEXT, encode);
    catalog.add("decode", &[TEXT, TEXT], BYTEA, decode);
    catalog.add("convert_to", &[TEXT, TEXT], BYTEA, |_, a| check_utf8(&a[1]).and(Ok(a[0].str()?.as_bytes().into())));
    catalog.add("convert_from", &[BYTEA, TEXT], TEXT, |_, a| {
        check_utf8(&a[1])?;
        wire::read_utf8(a[0].bytes()?).map(Value::from)
    });
    catalog.add("md5", &[TEXT], TEXT, |_, a| Ok(hex::encode(Md5::digest(a[0].str()?)).into()));
    catalog.add("md5", &[BYTEA], TEXT, |_, a| Ok(hex::encode(Md5::digest(a[0].bytes()?)).into()));
    catalog.add("sha224", &[BYTEA], BYTEA, digest::<Sha224>);
    catalog.add("sha256", &[BYTEA], BYTEA, digest::<Sha256>);
    catalog.add("sha384", &[BYTEA], BYTEA, digest::<Sha384>);
    catalog.add("sha512", &[BYTEA], BYTEA, digest::<Sha512>);
}

fn digest<D: Digest>(_: &mut Context, a: &[Value]) -> Result<Value> {
    Ok(D::digest(a[0].bytes()?)[..].into())
}

fn index(a: &[Value]) -> Result<usize> {
    let (last, index) = (a[0].bytes()?.len() as i64 - 1, a[1].int()?);
    if (0..=last).contains(&index) {
        return Ok(index as usize);
    }
    Err(SqlError::new(sqlstate::ARRAY_SUBSCRIPT_ERROR, format!("index {index} out of valid range, 0..{last}")))
}

fn encode(_: &mut Context, a: &[Value]) -> Result<Value> {
    const BASE64_LINE_BYTES: usize = 57;
    let (bytes, mut out) = (a[0].bytes()?, String::new());
    match a[1].str()?.to_ascii_lowercase().as_str() {
        "hex" => out = hex::encode(bytes),
        "base64" => {
            for line in bytes.chunks(BASE64_LINE_BYTES) {
                STANDARD.encode_string(line, &mut out);
                out.extend((line.len() == BASE64_LINE_BYTES).then_some('\n'));
            }
        }
        "escape" => {
            for &byte in bytes {
                match byte {
                    b'\\' => out.push_str("\\\\"),
                    1..0x80 => out.push(byte.into()),
                    _ => out
                        .extend([b'\\', b'0' + (byte >> 6), b'0' + (byte >> 3 & 7), b'0' + (byte & 7)].map(char::from)),
                }
            }
        }
        _ => return Err(unknown_encoding(&a[1])),
    }
    check_size(out.len())?;
    Ok(out.into())
}

fn decode(_: &mut Context, a: &[Value]) -> Result<Value> {
    let text = a[0].str()?;
    let bytes = match a[1].str()?.to_ascii_lowercase().as_str() {
        "hex" => wire::read_hex(text),
        "escape" => wire::read_bytea_escaped(text),
        // PostgreSQL ignores the spare bits of the last character.
        "base64" => GeneralPurpose::new(&base64::alphabet::STANDARD, PAD.with_decode_allow_trailing_bits(true))
            .decode(text.replace(wire::is_space, ""))
            .map_err(|error| SqlError::invalid_parameter("invalid base64 sequence").with_detail(error.to_string())),
        _ => Err(unknown_encoding(&a[1])),
    };
    bytes.map(Value::from)
}

fn check_utf8(encoding: &Value) -> Result<()> {
    match encoding.str()?.to_ascii_lowercase().as_str() {
        "utf8" | "utf-8" | "unicode" => Ok(()),
        _ => Err(SqlError::unsupported(format_args!("encoding \"{encoding}\""), "Use UTF8.")),
    }
}

fn unknown_encoding(name: &Value) -> SqlError {
    SqlError::invalid_parameter(format!("unrecognized encoding: \"{name}\""))
}
