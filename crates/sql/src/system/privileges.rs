//! Privileges as PostgreSQL lists them, as in `desk=r/tidemark`. The founder stands for every object's owner.

use std::collections::BTreeMap;

use tidemark_value::Value;

use super::objects::{CATALOG_SCHEMA, INFORMATION_SCHEMA, Objects};
use crate::catalog::{EVERY_ROLE, Grants, Privilege};
use crate::error::{Checked, SqlError};

/// `acldefault`, whose letters name the `kind` of an object.
pub fn by_default(kind: &str, owner: &str) -> Checked<Value> {
    let unknown = || SqlError::invalid_parameter(format!("unrecognized objtype abbreviation: {kind}"));
    let (public, own) = defaults(kind).ok_or_else(unknown)?;
    Ok(items([("", public), (owner, own)], owner))
}

/// NULL if they are the default.
pub fn listed(objects: &Objects, kind: &str, grants: &Grants) -> Value {
    let mut by_role = BTreeMap::<&str, String>::new();
    for (privilege, serial) in grants.iter() {
        let role = || objects.roles.iter().find(|role| role.serial == Some(serial)).map(|role| role.name.as_str());
        if let Some(name) = if serial == EVERY_ROLE { Some("") } else { role() } {
            by_role.entry(name).or_default().push(letter(privilege));
        }
    }
    let ((usual, own), public) = (defaults(kind).unwrap_or_default(), by_role.remove("").unwrap_or_default());
    if by_role.is_empty() && public == usual {
        return Value::Null;
    }
    let (owner, others) = (objects.caller.founder.as_str(), by_role.iter().map(|(name, it)| (*name, it.as_str())));
    items([("", public.as_str()), (owner, own)].into_iter().chain(others), owner)
}

/// Every role may use every schema.
pub fn of_schema(objects: &Objects, schema: u32) -> Value {
    let mut grants = Grants::default();
    // With no `pg_init_privs` to say that PostgreSQL's own are made so, a dump would grant on those too.
    grants.set(Privilege::Usage, EVERY_ROLE, ![CATALOG_SCHEMA, INFORMATION_SCHEMA].contains(&schema));
    listed(objects, "n", &grants)
}

/// What every role has, and what the owner has.
fn defaults(kind: &str) -> Option<(&'static str, &'static str)> {
    Some(match kind {
        "c" => ("", ""),
        "r" => ("", "arwdDxt"),
        "s" => ("", "rwU"),
        "d" => ("Tc", "CTc"),
        "f" => ("X", "X"),
        "l" | "T" => ("U", "U"),
        "L" => ("", "rw"),
        "n" => ("", "UC"),
        "p" => ("", "sA"),
        "t" => ("", "C"),
        "F" | "S" => ("", "U"),
        _ => return None,
    })
}

fn letter(privilege: Privilege) -> char {
    match privilege {
        Privilege::Select => 'r',
        Privilege::Insert => 'a',
        Privilege::Update => 'w',
        Privilege::Delete => 'd',
        Privilege::Execute => 'X',
        Privilege::Usage => 'U',
    }
}

fn items<'text>(all: impl IntoIterator<Item = (&'text str, &'text str)>, owner: &str) -> Value {
    let name = |role: &str| match role.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_') {
        true => role.to_owned(),
        false => format!("\"{}\"", role.replace('"', "\"\"")),
    };
    let all = all.into_iter().filter(|(_, letters)| !letters.is_empty());
    Value::Array(all.map(|(role, letters)| Value::from(format!("{}={letters}/{}", name(role), name(owner)))).collect())
}
