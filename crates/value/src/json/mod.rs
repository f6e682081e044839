//! JSON, held as its text. An operation reads one level of that at a time, and never builds a tree of the whole.
//!
//! A `json` value keeps the text that it was given. A `jsonb` value is in PostgreSQL's normal form: one space after
//! commas and colons, each key once, shorter keys first, and numbers as numerics.

mod build;
pub(crate) mod edit;
mod order;

use std::collections::BTreeMap;

use serde::de::{Deserializer, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;

pub(crate) use build::{Layout, array_of, object_of, render};
pub use build::{object, rendered_bytes};
pub(crate) use order::{compare, contains, sort_key};

use crate::value::check_size;
use crate::work::{self, Rate};
use crate::{Cast, Numeric, Result, SqlError, Type, Value, sqlstate};

/// Each level of nesting reads its text once more, so this bounds time as well as stack.
const DEPTH_MAX: usize = 32;
const NORMALIZED_VALUE_NANOSECONDS: usize = 200;
/// What a member of an object takes while the members are being sorted, at least.
const MEMBER_BYTES: usize = 32;

pub(crate) fn validate(text: &str) -> Result<()> {
    serde_json::from_str::<&RawValue>(text).map(drop).map_err(invalid)
}

/// The `jsonb` that `text` spells.
pub(crate) fn jsonb(text: &str) -> Result<Value> {
    let mut out = String::new();
    write_normal(serde_json::from_str(text).map_err(invalid)?, 0, &mut out)?;
    Ok(Value::Jsonb(out.into()))
}

/// A part of `whole`, as a value of the same type.
pub(crate) fn part_of(whole: &Value, part: &str) -> Value {
    if matches!(whole, Value::Jsonb(_)) { Value::Jsonb(part.into()) } else { Value::Json(part.into()) }
}

/// The members of an object, or the elements of an array, which have empty names. Anything else has none.
pub(crate) fn members(json: &str) -> Result<Vec<(String, &str)>> {
    let (mut all, mut outcome) = (Vec::new(), Ok(()));
    if matches!(kind(json), "object" | "array") {
        work::charge(json.len() * Rate::Copy as usize)?;
        for_each_member(json, |name, member| {
            if outcome.is_ok() {
                all.push((name, member.get()));
                outcome = work::charge(NORMALIZED_VALUE_NANOSECONDS).and(check_size(all.len() * MEMBER_BYTES));
            }
        })?;
    }
    outcome.map(|()| all)
}

/// `json #> path`
pub(crate) fn follow<'a>(mut json: &'a str, path: &[Value]) -> Result<Option<&'a str>> {
    for step in path {
        work::charge(json.len() * Rate::Parse as usize)?;
        let index =
            step.as_str().filter(|_| kind(json) == "array").and_then(|step| step.trim_start().parse::<i32>().ok());
        let Some(next) = member(json, &index.map_or_else(|| step.clone(), Value::from)) else { return Ok(None) };
        json = next;
    }
    Ok(Some(json))
}

/// `json -> key`, where the key is text or an index from 0 (or from the end, if negative).
pub(crate) fn member<'a>(json: &'a str, key: &Value) -> Option<&'a str> {
    let (mut found, mut count) = (None, 0);
    match (key, kind(json)) {
        (&Value::Int(index), "array") => {
            if index < 0 {
                for_each_member(json, |_, _| count -= 1).ok()?;
            }
            for_each_member(json, |_, element| {
                found = if count == index { Some(element) } else { found };
                count += 1;
            })
        }
        (Value::Text(key), "object") => {
            for_each_member(json, |name, member| found = if name == **key { Some(member) } else { found })
        }
        _ => return None,
    }
    .ok()?;
    found.map(RawValue::get)
}

/// Visits the members of an object, or the elements of an array, which have empty names. Collecting them instead would take
/// eight times the memory of their text.
fn for_each_member<'a>(json: &'a str, visit: impl FnMut(String, &'a RawValue)) -> Result<()> {
    struct Members<F>(F);

    impl<'a, F: FnMut(String, &'a RawValue)> Visitor<'a> for Members<F> {
        type Value = ();

        fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
            formatter.write_str("an object or an array")
        }

        fn visit_seq<A: SeqAccess<'a>>(mut self, mut elements: A) -> Result<(), A::Error> {
            while let Some(element) = elements.next_element()? {
                self.0(String::new(), element);
            }
            Ok(())
        }

        fn visit_map<A: MapAccess<'a>>(mut self, mut members: A) -> Result<(), A::Error> {
            while let Some((name, member)) = members.next_entry()? {
                self.0(name, member);
            }
            Ok(())
        }
    }

    serde_json::Deserializer::from_str(json).deserialize_any(Members(visit)).map_err(invalid)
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

fn write_normal(json: &RawValue, depth: usize, out: &mut String) -> Result<()> {
    if depth > DEPTH_MAX {
        return Err(SqlError::new(sqlstate::STATEMENT_TOO_COMPLEX, "jsonb value is nested too deeply"));
    }
    let json = json.get();
    work::charge(NORMALIZED_VALUE_NANOSECONDS + json.len() * Rate::Copy as usize)?;
    let mut outcome = Ok(());
    match kind(json) {
        "object" => {
            let mut members = BTreeMap::new();
            for_each_member(json, |name, member| {
                if outcome.is_ok() {
                    members.insert(name, member);
                    outcome = work::charge(NORMALIZED_VALUE_NANOSECONDS).and(check_size(members.len() * MEMBER_BYTES));
                }
            })?;
            outcome?;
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
            let mut separator = "";
            for_each_member(json, |_, element| {
                if outcome.is_ok() {
                    out.push_str(std::mem::replace(&mut separator, ", "));
                    outcome = write_normal(element, depth + 1, out);
                }
            })?;
            outcome?;
            out.push(']');
        }
        "string" => out.push_str(&quote(&read_string(json)?)),
        "number" => out.push_str(&json.parse::<Numeric>()?.to_string()),
        _ => out.push_str(json),
    }
    check_size(out.len())
}

pub(crate) fn read_string(json: &str) -> Result<String> {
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
