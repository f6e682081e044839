//! Arrays as text: `{1,NULL,"two words"}`.

use std::fmt::{self, Write};
use std::str::Chars;

use super::quoting::Quoting;
use super::{is_space, read_text, trim};
use crate::{Result, SqlError, Type, Value, array, sqlstate};

pub(super) fn read(of: Type, text: &str) -> Result<Value> {
    let malformed =
        || SqlError::new(sqlstate::INVALID_TEXT_REPRESENTATION, format!("malformed array literal: \"{text}\""));
    let whole = trim(text);
    if whole.starts_with('[') && whole.contains("]=") {
        return Err(array::bounds_not_from_one());
    }
    let inner = trim(whole.strip_prefix('{').and_then(|rest| rest.strip_suffix('}')).ok_or_else(malformed)?);
    if inner.starts_with('{') {
        return Err(array::too_many_dimensions());
    }
    // The closing brace stays on, so that a backslash before a last space still has that space to escape.
    let mut characters = if inner.is_empty() { "" } else { &whole[1..] }.chars();
    let mut buffer = String::new();
    array::collect(std::iter::from_fn(|| {
        (!characters.as_str().is_empty()).then(|| {
            let literal = read_element(&mut characters, &mut buffer).ok_or_else(malformed)?;
            if !literal && buffer.eq_ignore_ascii_case("null") { Ok(Value::Null) } else { read_text(of, &buffer) }
        })
    }))
}

pub(super) fn write(elements: &[Value], formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
    const QUOTING: Quoting =
        Quoting { is_special: |it| matches!(it, '{' | '}' | ',' | '"' | '\\') || is_space(it), quote: "\\\"" };
    let mut text = String::new();
    formatter.write_char('{')?;
    for (index, element) in elements.iter().enumerate() {
        formatter.write_str(if index > 0 { "," } else { "" })?;
        match element {
            Value::Null => formatter.write_str("NULL")?,
            Value::Record(_) => QUOTING.write(element, QUOTING.is_needed(element), formatter)?,
            _ => {
                text.clear();
                write!(text, "{element}")?;
                match text.is_empty() || text.eq_ignore_ascii_case("null") || text.contains(QUOTING.is_special) {
                    true => QUOTING.write(&text, true, formatter)?,
                    false => formatter.write_str(&text)?,
                }
            }
        }
    }
    formatter.write_char('}')
}

/// Reads one element into `buffer`, and the comma or final brace after it. Says whether it was quoted or escaped.
fn read_element(characters: &mut Chars<'_>, buffer: &mut String) -> Option<bool> {
    buffer.clear();
    let mut next = characters.find(|&character| !is_space(character))?;
    let mut literal = next == '"';
    if literal {
        loop {
            match characters.next()? {
                '"' => break,
                '\\' => buffer.push(characters.next()?),
                character => buffer.push(character),
            }
        }
        next = characters.find(|&character| !is_space(character))?;
    } else {
        let mut kept = 0;
        while !matches!(next, ',' | '{' | '}' | '"') {
            literal |= next == '\\';
            buffer.push(if next == '\\' { characters.next()? } else { next });
            if !is_space(next) {
                kept = buffer.len();
            }
            next = characters.next()?;
        }
        buffer.truncate(Some(kept).filter(|&kept| kept > 0)?);
    }
    (next == if characters.as_str().is_empty() { '}' } else { ',' }).then_some(literal)
}
