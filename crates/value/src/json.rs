//! JSON, held as its text: enough to return the change feed's rows and to pick them apart.
//!
//! A `json` value keeps the text that it was given. A `jsonb` value is in PostgreSQL's normal form: one space after
//! commas and colons, each key once, shorter keys first, and numbers as numerics.

use std::collections::BTreeMap;

use serde_json::value::RawValue;

use crate::value::check_size;
use crate::{Cast, Numeric, Result, SqlError, Type, Value, sqlstate};

/// Each level of nesting reads its text once more, so this bounds time as well as stack.
const DEPTH_MAX: usize = 32;

/// A row as an object by column name. `of` is `Type::Json` or `Type::Jsonb`, which differ in spacing and key order.
pub fn object<'a>(of: Type, columns: impl IntoIterator<Item = (&'a str, Type, &'a Value)>) -> Value {
    let binary = of == Type::Jsonb;
    let mut columns: Vec<_> = columns.into_iter().collect();
    if binary {
        columns.sort_by_key(|&(name, ..)| (name.len(), name));
    }
    let (comma, colon) = if binary { (", ", ": ") } else { (",", ":") };
    let members =
        columns.iter().map(|&(name, of, value)| format!("{}{colon}{}", quote(name), render(value, of, binary)));
    format!("{{{}}}", members.collect::<Vec<_>>().join(comma)).into()
}

pub(crate) fn validate(text: &str) -> Result<()> {
    serde_json::from_str::<&RawValue>(text).map(drop).map_err(invalid)
}

pub(crate) fn normalize(text: &str) -> Result<String> {
    let mut out = String::new();
    write_normal(serde_json::from_str(text).map_err(invalid)?, 0, &mut out)?;
    Ok(out)
}

/// `json -> key`, where the key is text or an index from 0 (or from the end, if negative).
pub(crate) fn member<'a>(json: &'a str, key: &Value) -> Option<&'a str> {
    let found = match key {
        Value::Int(index) => {
            let elements: Vec<&RawValue> = serde_json::from_str(json).ok()?;
            *elements.get(usize::try_from(if *index < 0 { index + elements.len() as i64 } else { *index }).ok()?)?
        }
        _ => *serde_json::from_str::<BTreeMap<String, &RawValue>>(json).ok()?.get(key.as_str()?)?,
    };
    Some(found.get())
}

/// The same for jsonb, in which PostgreSQL takes a lone scalar for an array of one.
pub(crate) fn jsonb_member<'a>(json: &'a str, key: &Value) -> Option<&'a str> {
    match (kind(json), key) {
        ("object" | "array", _) => member(json, key),
        (_, key) => matches!(key, Value::Int(0 | -1)).then_some(json),
    }
}

/// A member as `->>` gives it: a string without its quotes, and NULL for null.
pub(crate) fn unquote(json: &str) -> Result<Value> {
    Ok(match kind(json) {
        "null" => Value::Null,
        "string" => read_string(json)?.into(),
        _ => json.into(),
    })
}

/// As `json_typeof` names it.
pub(crate) fn kind(json: &str) -> &'static str {
    match json.trim_start().bytes().next() {
        Some(b'{') => "object",
        Some(b'[') => "array",
        Some(b'"') => "string",
        Some(b't' | b'f') => "boolean",
        Some(b'n') => "null",
        _ => "number",
    }
}

/// The cast from jsonb to a boolean or a number.
pub(crate) fn to_scalar(json: &Value, to: Type) -> Result<Value> {
    let json = json.str()?;
    match (kind(json), to) {
        ("boolean", Type::Bool) => Ok(Value::Bool(json == "true")),
        ("number", _) if to != Type::Bool => Cast::explicit(Type::Numeric, to)?.apply(Value::Numeric(json.parse()?)),
        (kind, _) => {
            let kind = if kind == "number" { "numeric" } else { kind };
            Err(SqlError::invalid_parameter(format!("cannot cast jsonb {kind} to type {to}")))
        }
    }
}

fn render(value: &Value, of: Type, binary: bool) -> String {
    match value {
        Value::Null | Value::Int(_) => value.to_string(),
        Value::Bool(truth) => truth.to_string(),
        Value::Numeric(number) if number.is_finite() => number.to_string(),
        Value::Float(number) if number.is_finite() => renormalize(value.to_string(), binary),
        Value::Text(text) if matches!(of, Type::Json | Type::Jsonb) => renormalize(text.to_string(), binary),
        Value::Timestamp(timestamp) => quote(&timestamp.to_iso_8601()),
        Value::WallTime(_) => quote(&value.to_string().replacen(' ', "T", 1)),
        Value::Array(elements) => {
            let elements = elements.iter().map(|element| render(element, of.element().unwrap_or(of), binary));
            format!("[{}]", elements.collect::<Vec<_>>().join(if binary { ", " } else { "," }))
        }
        _ => quote(&value.to_string()),
    }
}

/// JSON that has no normal form stays as it is: a stored row must never make the change feed unreadable.
fn renormalize(json: String, binary: bool) -> String {
    if binary { normalize(&json).unwrap_or(json) } else { json }
}

fn write_normal(json: &RawValue, depth: usize, out: &mut String) -> Result<()> {
    if depth > DEPTH_MAX {
        return Err(SqlError::new(sqlstate::STATEMENT_TOO_COMPLEX, "jsonb value is nested too deeply"));
    }
    let json = json.get();
    match kind(json) {
        "object" => {
            let members: BTreeMap<String, &RawValue> = serde_json::from_str(json).map_err(invalid)?;
            let mut members: Vec<_> = members.into_iter().collect();
            members.sort_by_key(|(name, _)| name.len());
            out.push('{');
            for (index, (name, member)) in members.into_iter().enumerate() {
                out.extend([if index > 0 { ", " } else { "" }, &quote(&name), ": "]);
                write_normal(member, depth + 1, out)?;
            }
            out.push('}');
        }
        "array" => {
            out.push('[');
            for (index, element) in serde_json::from_str::<Vec<&RawValue>>(json).map_err(invalid)?.iter().enumerate() {
                out.push_str(if index > 0 { ", " } else { "" });
                write_normal(element, depth + 1, out)?;
            }
            out.push(']');
        }
        "string" => out.push_str(&quote(&read_string(json)?)),
        "number" => out.push_str(&json.parse::<Numeric>()?.to_string()),
        _ => out.push_str(json),
    }
    check_size(out.len())
}

fn read_string(json: &str) -> Result<String> {
    let text: String = serde_json::from_str(json).map_err(invalid)?;
    if text.contains('\0') {
        return Err(SqlError::new(sqlstate::UNTRANSLATABLE_CHARACTER, "unsupported Unicode escape sequence"));
    }
    Ok(text)
}

fn quote(text: &str) -> String {
    serde_json::Value::from(text).to_string()
}

fn invalid(error: serde_json::Error) -> SqlError {
    SqlError::new(sqlstate::INVALID_TEXT_REPRESENTATION, "invalid input syntax for type json")
        .with_detail(error.to_string())
}
