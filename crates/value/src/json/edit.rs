//! Making one JSON value from another. The results are valid text, which the caller brings into normal form.

use super::{DEPTH_MAX, kind, members, quote, read_string};
use crate::value::check_size;
use crate::{Result, SqlError, Value, sqlstate};

/// What to do at the end of a path.
#[derive(Clone, Copy)]
pub enum Edit<'a> {
    Delete,
    Set { new: &'a str, creates: bool },
    Insert { new: &'a str, after: bool },
}

/// `left || right`. Unless both are objects, whatever is not an array counts as an array of one.
pub fn concatenate(left: &str, right: &str) -> String {
    let joined = if (kind(left), kind(right)) == ("object", "object") { "object" } else { "array" };
    let inside = |json| if kind(json) == joined { str::get(json, 1..str::len(json) - 1).unwrap_or(json) } else { json };
    let parts: Vec<_> = [left, right].map(inside).into_iter().filter(|part| !part.is_empty()).collect();
    bracketed(joined, &parts.join(","))
}

/// `json - keys`: drops the members with those names, or the strings of an array that are among them.
pub fn without_keys(json: &str, keys: &[Value]) -> Result<String> {
    require_container(json, "cannot delete from scalar")?;
    let mut keys: Vec<_> = keys.iter().filter_map(Value::as_str).collect();
    keys.sort_unstable();
    let mut kept = members(json)?;
    kept.retain(|member| key_of(json, member).is_none_or(|key| keys.binary_search(&key.as_str()).is_err()));
    assemble(kind(json), &kept)
}

/// For each of `keys` that is not NULL, whether `json ? key`.
pub fn has_keys(json: &str, keys: &[Value]) -> Result<Vec<bool>> {
    let all = if kind(json) == "string" { vec![(String::new(), json)] } else { members(json)? };
    let mut present: Vec<_> = all.iter().filter_map(|member| key_of(json, member)).collect();
    present.sort_unstable();
    Ok(keys
        .iter()
        .filter_map(Value::as_str)
        .map(|key| present.binary_search_by(|it| it.as_str().cmp(key)).is_ok())
        .collect())
}

pub fn require_container(json: &str, complaint: &str) -> Result<()> {
    if matches!(kind(json), "object" | "array") { Ok(()) } else { Err(SqlError::invalid_parameter(complaint)) }
}

/// Edits what `path[level..]` leads to. If a step before the last leads nowhere, nothing changes.
pub fn at_path(json: &str, path: &[Value], level: usize, edit: Edit) -> Result<String> {
    let Some(step) = path.get(level) else { return Ok(json.to_owned()) };
    let Some(step) = step.as_str() else {
        let message = format!("path element at position {} is null", level + 1);
        return Err(SqlError::new(sqlstate::NULL_VALUE_NOT_ALLOWED, message));
    };
    let (kind, mut all) = (kind(json), members(json)?);
    // Where the member is, or else where a new one would go.
    let place = match kind {
        "object" => all.iter().position(|(name, _)| name == step).ok_or(0),
        "array" => {
            let index: i64 = step.trim_start().parse::<i32>().map(i64::from).map_err(|_| {
                let message = format!("path element at position {} is not an integer: \"{step}\"", level + 1);
                SqlError::new(sqlstate::INVALID_TEXT_REPRESENTATION, message)
            })?;
            let index = if index < 0 { index + all.len() as i64 } else { index };
            let nearest = index.clamp(0, all.len() as i64) as usize;
            if (0..all.len() as i64).contains(&index) { Ok(nearest) } else { Err(nearest) }
        }
        _ => return Ok(json.to_owned()),
    };
    let (inner, is_last) = (place.ok().filter(|_| level + 1 < path.len()), level + 1 == path.len());
    let inner = inner.map(|index| at_path(all[index].1, path, level + 1, edit)).transpose()?;
    match (place, edit) {
        (Ok(index), _) if let Some(inner) = &inner => all[index].1 = inner,
        _ if !is_last => {}
        (Ok(index), Edit::Delete) => drop(all.remove(index)),
        (Ok(index), Edit::Set { new, .. }) => all[index].1 = new,
        (Ok(_), Edit::Insert { .. }) if kind == "object" => {
            return Err(SqlError::invalid_parameter("cannot replace existing key"));
        }
        (Ok(index), Edit::Insert { new, after }) => all.insert(index + usize::from(after), (String::new(), new)),
        (Err(index), Edit::Set { new, creates: true } | Edit::Insert { new, .. }) => {
            all.insert(index, (step.to_owned(), new))
        }
        (Err(_), _) => {}
    }
    assemble(kind, &all)
}

/// Drops the members of objects that are null, at every level, and all white space.
pub fn without_nulls(json: &str, depth: usize) -> Result<String> {
    match kind(json) {
        _ if depth > DEPTH_MAX => {
            Err(SqlError::new(sqlstate::STATEMENT_TOO_COMPLEX, "json value is nested too deeply"))
        }
        container @ ("object" | "array") => {
            let kept = members(json)?.into_iter().filter(|(_, member)| container == "array" || kind(member) != "null");
            let kept = kept.map(|(name, member)| Ok((name, without_nulls(member, depth + 1)?)));
            assemble(container, &kept.collect::<Result<Vec<_>>>()?)
        }
        "string" => Ok(quote(&read_string(json)?)),
        _ => Ok(json.trim().to_owned()),
    }
}

/// `jsonb_pretty`
pub fn write_indented(json: &str, depth: usize, out: &mut String) -> Result<()> {
    let new_line = |depth: usize, out: &mut String| out.extend(["\n", &"    ".repeat(depth)]);
    if !matches!(kind(json), "object" | "array") {
        out.push_str(json);
        return check_size(out.len());
    }
    out.push_str(&json[..1]);
    for (index, (name, member)) in members(json)?.into_iter().enumerate() {
        out.extend((index > 0).then_some(','));
        new_line(depth + 1, out);
        out.extend((kind(json) == "object").then(|| quote(&name) + ": "));
        write_indented(member, depth + 1, out)?;
    }
    new_line(depth, out);
    out.push_str(&json[json.len() - 1..]);
    Ok(())
}

/// The name of a member of the object `json`, or else the member itself if it is a string.
fn key_of(json: &str, (name, member): &(String, &str)) -> Option<String> {
    if kind(json) == "object" { Some(name.clone()) } else { read_string(member).ok() }
}

fn assemble(kind: &str, members: &[(String, impl AsRef<str>)]) -> Result<String> {
    let mut inside = String::new();
    for (index, (name, member)) in members.iter().enumerate() {
        inside.extend((index > 0).then_some(','));
        inside.extend((kind == "object").then(|| quote(name) + ":"));
        inside.push_str(member.as_ref());
        check_size(inside.len())?;
    }
    Ok(bracketed(kind, &inside))
}

fn bracketed(kind: &str, inside: &str) -> String {
    if kind == "object" { format!("{{{inside}}}") } else { format!("[{inside}]") }
}
