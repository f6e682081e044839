//! A text in which each long run of hexadecimal digits is replaced by the bytes that it spells.
//!
//! A restore sends a value of a user's type as text, where a `bytea` is twice as long as in the store. Folding undoes that, and needs
//! to know nothing of the type. A run becomes [`MARK`], the number of its bytes, and those.

use std::borrow::Cow;

use super::read_utf8;
use crate::{Result, SqlError, sqlstate};

/// No UTF-8 has it, so a text that is not folded stands for itself.
const MARK: u8 = 0xff;
const DIGITS: &[u8; 16] = b"0123456789abcdef";
/// A shorter run would gain little or nothing.
const RUN_DIGITS_MIN: usize = 16;

pub fn write_folded(mut text: &[u8], out: &mut Vec<u8>) {
    let is_digit = |byte: &&u8| matches!(byte, b'0'..=b'9' | b'a'..=b'f');
    let value = |digit: u8| if digit <= b'9' { digit - b'0' } else { digit - b'a' + 10 };
    while !text.is_empty() {
        let digits = text.iter().take(u32::MAX as usize).take_while(is_digit).count() / 2 * 2;
        let run;
        (run, text) = text.split_at(digits.max(1));
        if digits < RUN_DIGITS_MIN {
            out.extend(run);
            continue;
        }
        out.push(MARK);
        out.extend(((digits / 2) as u32).to_be_bytes());
        out.extend(run.as_chunks().0.iter().map(|&[high, low]| value(high) << 4 | value(low)));
    }
}

/// The text is at most twice as long as `bytes`.
pub fn read_folded(mut bytes: &[u8]) -> Result<Cow<'_, str>> {
    if !bytes.contains(&MARK) {
        return read_utf8(bytes).map(Cow::Borrowed);
    }
    let malformed = || SqlError::new(sqlstate::INVALID_BINARY_REPRESENTATION, "malformed folded text");
    let mut text = String::new();
    while let Some(at) = bytes.iter().position(|&byte| byte == MARK) {
        text += read_utf8(&bytes[..at])?;
        let (length, rest) = bytes[at + 1..].split_first_chunk().ok_or_else(malformed)?;
        let run;
        (run, bytes) = rest.split_at_checked(u32::from_be_bytes(*length) as usize).ok_or_else(malformed)?;
        text.reserve(2 * run.len());
        for byte in run {
            text.push(DIGITS[usize::from(byte >> 4)].into());
            text.push(DIGITS[usize::from(byte & 15)].into());
        }
    }
    Ok((text + read_utf8(bytes)?).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn folded(text: &str) -> Vec<u8> {
        let mut out = Vec::new();
        write_folded(text.as_bytes(), &mut out);
        out
    }

    #[test]
    fn any_text_comes_back_and_a_bytea_takes_its_own_length() {
        for length in 0..40 {
            let run = &"ff00a9".repeat(7)[..length];
            for text in [run.to_owned(), format!("(é{run},\"\\\\x{run}\",AB{run}F)")] {
                assert_eq!(read_folded(&folded(&text)).unwrap(), text);
            }
        }
        assert_eq!(folded(&format!("\\x{}", "ff".repeat(1000))).len(), 1007);
    }

    #[test]
    fn a_malformed_text_is_refused() {
        for bytes in [&b"\xff"[..], b"\xff\0\0\0\x02a", b"\xc3\xff\0\0\0\0", b"\xff\0\0\0\0\0"] {
            assert!(read_folded(bytes).is_err(), "{bytes:?}");
        }
    }
}
