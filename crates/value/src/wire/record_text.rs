//! Rows as text: `(1,,"two words")`.

use std::fmt::{self, Write};

use super::quoting::Quoting;
use super::{is_space, read_text};
use crate::{CastContext, Record, Result, Shape, SqlError, Value, sqlstate};

pub(crate) fn read(shape: &Shape, text: &str) -> Result<Value> {
    let malformed = |detail: &str| {
        SqlError::new(sqlstate::INVALID_TEXT_REPRESENTATION, format!("malformed record literal: \"{text}\""))
            .with_detail(detail)
    };
    let inner = text.trim_start_matches(is_space).strip_prefix('(');
    let mut characters = inner.ok_or_else(|| malformed("Missing left parenthesis."))?.chars().peekable();
    let mut values = Vec::with_capacity(shape.len());
    for field in shape.iter() {
        if !values.is_empty() && characters.next() != Some(',') {
            return Err(malformed("Too few columns."));
        }
        let (mut buffer, mut is_quoted) = (None::<String>, false);
        while is_quoted || !matches!(characters.peek(), Some(',' | ')')) {
            let (buffer, ended) = (buffer.get_or_insert_default(), || malformed("Unexpected end of input."));
            match characters.next().ok_or_else(ended)? {
                '\\' => buffer.push(characters.next().ok_or_else(ended)?),
                '"' if is_quoted && characters.next_if_eq(&'"').is_some() => buffer.push('"'),
                '"' => is_quoted = !is_quoted,
                character => buffer.push(character),
            }
        }
        let value = buffer.map_or(Ok(Value::Null), |text| read_text(field.of, &text))?;
        values.push(field.modifier.apply(value, CastContext::Assignment)?);
    }
    if characters.next() != Some(')') {
        return Err(malformed("Too many columns."));
    }
    if !characters.all(is_space) {
        return Err(malformed("Junk after right parenthesis."));
    }
    Record::build(shape.clone(), values)
}

pub(super) fn write(record: &Record, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
    const QUOTING: Quoting =
        Quoting { is_special: |it| matches!(it, '(' | ')' | ',' | '"' | '\\') || is_space(it), quote: "\"\"" };
    formatter.write_char('(')?;
    for (index, value) in record.fields().enumerate() {
        if index > 0 {
            formatter.write_char(',')?;
        }
        if !value.is_null() {
            QUOTING.write(value, QUOTING.is_needed(value), formatter)?;
        }
    }
    formatter.write_char(')')
}
