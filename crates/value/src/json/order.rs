//! Comparing `jsonb` values: their order, and containment.

use std::cmp::Ordering;

use super::{NORMALIZED_VALUE_NANOSECONDS, for_each_member, kind, members, read_string};
use crate::work::{self, Rate};
use crate::{Result, Value, key};

/// From the lowest to the highest.
const KINDS: [&str; 6] = ["null", "string", "number", "boolean", "array", "object"];

pub(crate) fn compare(left: &str, right: &str) -> Ordering {
    work::note_bytes(left.len().min(right.len()));
    if left == right { Ordering::Equal } else { sort_key(left).cmp(&sort_key(right)) }
}

/// Bytes that sort as PostgreSQL sorts `jsonb`, and that are the same for equal values such as `1.0` and `1.00`.
pub(crate) fn sort_key(json: &str) -> Vec<u8> {
    let mut key = Vec::new();
    // By an accident of PostgreSQL's, an empty array comes before everything unless it is inside something.
    if json != "[]" {
        append_sort_key(json, &mut key);
    }
    key
}

fn append_sort_key(json: &str, out: &mut Vec<u8>) {
    work::note(NORMALIZED_VALUE_NANOSECONDS + json.len() * Rate::Copy as usize);
    let kind = kind(json);
    out.extend(KINDS.iter().position(|known| *known == kind).map(|rank| rank as u8));
    match kind {
        "string" => key::encode(&read_string(json).ok().into(), out),
        "number" => key::encode(&json.parse().map_or(Value::Null, Value::Numeric), out),
        "boolean" => out.push((json == "true").into()),
        "array" | "object" => {
            // The number of members decides first, and is known only after them.
            let (start, mut count) = (out.len(), 0_u32);
            out.extend([0; 4]);
            let _is_valid = for_each_member(json, |name, member| {
                count += 1;
                key::encode(&name.into(), out);
                append_sort_key(member.get(), out);
            });
            out[start..start + 4].copy_from_slice(&count.to_be_bytes());
        }
        _ => {}
    }
}

/// `whole @> part`
pub(crate) fn contains(whole: &str, part: &str) -> Result<bool> {
    match (kind(whole), kind(part)) {
        // Only at the top does an array contain a bare scalar.
        ("array", "null" | "string" | "number" | "boolean") => is_within(whole, &format!("[{part}]")),
        _ => is_within(whole, part),
    }
}

fn is_within(whole: &str, part: &str) -> Result<bool> {
    work::charge(NORMALIZED_VALUE_NANOSECONDS)?;
    if kind(whole) != kind(part) {
        return Ok(false);
    }
    if !matches!(kind(part), "object" | "array") {
        return Ok(whole == part || kind(part) == "number" && compare(whole, part).is_eq());
    }
    let candidates = members(whole)?;
    'wanted: for (name, wanted) in members(part)? {
        // An object's members are sorted by name, and an array's all have the same one.
        let first = candidates.partition_point(|(other, _)| (other.len(), other) < (name.len(), &name));
        for (_, candidate) in candidates[first..].iter().take_while(|(other, _)| *other == name) {
            if is_within(candidate, wanted)? {
                continue 'wanted;
            }
        }
        return Ok(false);
    }
    Ok(true)
}
