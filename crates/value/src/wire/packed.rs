//! A text for a composite value that is about as long as the value is in the store, whatever its type has become since.
//!
//! A backup has it in place of an ordinary text that a restore might refuse. After `#` comes a part, which is `-` for NULL,
//! `(`parts`)` for an array or a row, a length, `:` and a text, or `@`, a number and `:` for a label that has come before.
//! A row may end early.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::sync::Arc;

use super::{nan, read_text};
use crate::record::{DEPTH_MAX, too_deep};
use crate::{CastContext, Label, Record, Result, SqlError, Type, VALUE_BYTES_MAX, Value, sqlstate, work};

/// More than any row could be written with.
const OWN_BYTES_MAX: usize = 72 << 20;
const PART_NANOSECONDS: usize = 100;

/// The text of `value` for a backup, which [`read_exact_text`] reads back with the same bits. It is packed if no statement could
/// make the value, or if the ordinary text would cost a restore over `slack` bytes more than the value takes in the store.
pub fn exact_text(value: &Value, slack: usize) -> String {
    let is_packed = value.is_composite() && {
        let (footprint, own) = (value.footprint(), value.own_bytes());
        footprint > VALUE_BYTES_MAX.min(3 * own + slack) || value.text_bytes() > own + slack
    };
    if !is_packed {
        return nan::spelt_out(value).to_string();
    }
    let mut out = "#".to_owned();
    write(value, &mut BTreeMap::new(), &mut out);
    out
}

/// Only for a restore, since it may give a larger value than a statement can make.
pub fn read_exact_text(of: Type, text: &str) -> Result<Value> {
    let Some(rest) = text.strip_prefix('#').filter(|_| of.is_row() || matches!(of, Type::UserArray(_))) else {
        return read_text(of, text);
    };
    let mut reader = Reader { rest, labels: Vec::new(), bytes: 0 };
    let value = reader.part(of, 0)?;
    if reader.rest.is_empty() { Ok(value) } else { Err(malformed()) }
}

fn write(value: &Value, labels: &mut BTreeMap<*const Label, usize>, out: &mut String) {
    let parts = match value {
        Value::Null => return out.push('-'),
        Value::Record(record) => record.significant(),
        Value::Array(elements) => elements,
        Value::Label(label) if let Some(number) = labels.get(&Arc::as_ptr(label)) => {
            return write!(out, "@{number}:").expect("writing to memory cannot fail");
        }
        _ => {
            if let Value::Label(label) = value {
                labels.insert(Arc::as_ptr(label), labels.len());
            }
            let text = nan::spelt_out(value).to_string();
            return write!(out, "{}:{text}", text.len()).expect("writing to memory cannot fail");
        }
    };
    out.push('(');
    parts.iter().for_each(|part| write(part, labels, out));
    out.push(')');
}

struct Reader<'text> {
    rest: &'text str,
    labels: Vec<(Type, Value)>,
    bytes: usize,
}

impl Reader<'_> {
    /// `depth` counts the rows around it.
    fn part(&mut self, of: Type, depth: usize) -> Result<Value> {
        work::charge(PART_NANOSECONDS)?;
        let value = if self.take('-') {
            Value::Null
        } else if self.take('(') {
            self.count(size_of::<Value>())?;
            return self.parts(of, depth);
        } else if self.take('@') {
            let number = self.number()?;
            self.labels.get(number).filter(|(known, _)| *known == of).ok_or_else(malformed)?.1.clone()
        } else {
            let length = self.number()?;
            let (text, rest) = self.rest.split_at_checked(length).filter(|_| !of.is_row()).ok_or_else(malformed)?;
            self.rest = rest;
            let value = read_text(of, text)?;
            self.labels.extend(of.is_enum().then(|| (of, value.clone())));
            value
        };
        self.count(value.own_bytes()).map(|()| value)
    }

    fn parts(&mut self, of: Type, depth: usize) -> Result<Value> {
        let mut values = Vec::new();
        let Some(shape) = of.shape() else {
            let element = of.element().ok_or_else(malformed)?;
            while !self.take(')') {
                values.push(self.part(element, depth)?);
            }
            return Ok(values.into());
        };
        if depth == DEPTH_MAX {
            return Err(too_deep());
        }
        while !self.take(')') {
            let field = shape.get(values.len()).ok_or_else(malformed)?;
            let value = self.part(field.of, depth + 1)?;
            // A composite value has no modifier, and asking would cost as much as its footprint.
            values.push(if value.is_composite() {
                value
            } else {
                field.modifier.apply(value, CastContext::Assignment)?
            });
        }
        values.shrink_to_fit();
        Ok(Value::Record(Arc::new(Record { shape: shape.clone(), values })))
    }

    fn take(&mut self, sign: char) -> bool {
        self.rest.strip_prefix(sign).map(|rest| self.rest = rest).is_some()
    }

    fn number(&mut self) -> Result<usize> {
        let (digits, rest) = self.rest.split_once(':').ok_or_else(malformed)?;
        self.rest = rest;
        digits.parse().map_err(|_| malformed())
    }

    fn count(&mut self, bytes: usize) -> Result<()> {
        self.bytes += bytes;
        if self.bytes > OWN_BYTES_MAX {
            return Err(SqlError::new(sqlstate::PROGRAM_LIMIT_EXCEEDED, "a packed value is larger than any row"));
        }
        Ok(())
    }
}

fn malformed() -> SqlError {
    SqlError::new(sqlstate::INVALID_TEXT_REPRESENTATION, "malformed packed value")
}
