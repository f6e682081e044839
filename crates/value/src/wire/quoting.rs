//! Writes the parts of rows and arrays straight into the text of the whole, so that a writer which fails stops all levels at once.

use std::fmt::{self, Write};

use crate::Value;

/// How a row or an array quotes its parts.
pub(super) struct Quoting {
    pub is_special: fn(char) -> bool,
    /// What stands for a quote inside quotes.
    pub quote: &'static str,
}

/// Takes text by a closure.
pub(super) struct Sink<F>(pub F);

impl<F: FnMut(&str) -> fmt::Result> Write for Sink<F> {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        self.0(text)
    }
}

impl Quoting {
    /// Whether the text of `part` is empty, or has a special character. It is printed only as far as the first.
    pub fn is_needed(&self, part: &Value) -> bool {
        let mut is_empty = true;
        let look = |text: &str| {
            is_empty &= text.is_empty();
            if text.contains(self.is_special) { Err(fmt::Error) } else { Ok(()) }
        };
        write!(Sink(look), "{part}").is_err() || is_empty
    }

    pub fn write(&self, part: &dyn fmt::Display, is_quoted: bool, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !is_quoted {
            return write!(out, "{part}");
        }
        out.write_char('"')?;
        let escape = |mut text: &str| {
            while let Some(at) = text.bytes().position(|byte| matches!(byte, b'"' | b'\\')) {
                if at > 0 {
                    out.write_str(&text[..at])?;
                }
                out.write_str(if text.as_bytes()[at] == b'"' { self.quote } else { "\\\\" })?;
                text = &text[at + 1..];
            }
            if text.is_empty() { Ok(()) } else { out.write_str(text) }
        };
        write!(Sink(escape), "{part}")?;
        out.write_char('"')
    }
}
