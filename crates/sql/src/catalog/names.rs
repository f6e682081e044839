//! How the catalog names an object, and which object a name in a statement means.
//!
//! An object of the schema `public` goes by its own name, and any other by `schema.name`. So does one of `public` whose own
//! name has a dot. A schema's name has none, so the first dot always divides the two.

use bytes::Bytes;
use tidemark_base::{Access, Stop};
use tidemark_value::quote_identifier;

use super::{Catalog, Dependency};
use crate::error::{Checked, Result, fail, sqlstate, unsupported};
use crate::syntax::NAME_BYTES_MAX;
use crate::syntax::tree::Name;

pub const PUBLIC: &str = "public";
/// In a search path: the schema that has the role's name.
const USER_SCHEMA: &str = "$user";
/// That of the session's [temporary tables](crate::temporary).
pub const TEMPORARY_SCHEMA: &str = "pg_temp";
/// The key of the search path in the transaction's scratch, where it is only if it is not the default.
const SEARCH_PATH: &[u8] = b"p";

impl Catalog<'_> {
    /// The schemas in which to look for a name that has none, whether or not they exist.
    pub fn search_path(&mut self) -> Vec<String> {
        let setting = self.fixed_search_path.clone().unwrap_or_else(|| {
            let setting = search_path(self.access);
            self.dependencies.insert(Dependency::SearchPath(setting.clone()));
            setting
        });
        setting.map_or_else(|| vec![PUBLIC.to_owned()], |setting| identifiers(&setting, ',').unwrap_or_default())
    }

    /// The catalog's name for the table, index, view or sequence that `name` means, if there is one.
    pub fn locate(&mut self, name: &Name) -> Result<Option<String>> {
        for candidate in self.candidates(name) {
            if self.is_taken(&candidate)? || self.is_restoring && self.keyed_table(&candidate)?.is_some() {
                return Ok(Some(candidate));
            }
        }
        Ok(None)
    }

    /// The catalog's names that `name` may stand for, in the order in which to try them.
    pub fn candidates(&mut self, name: &Name) -> Vec<String> {
        let schemas = name.qualifier.clone().map_or_else(|| self.searched_schemas(), |schema| vec![schema]);
        schemas.iter().filter(|schema| !schema.contains('.')).map(|schema| full_name(schema, &name.name)).collect()
    }

    /// The temporary tables come first, unless the search path gives them a place.
    fn searched_schemas(&mut self) -> Vec<String> {
        let (mut schemas, has_room) = (self.search_path(), self.access.has_temporary_tables());
        if !self.is_for_all_sessions {
            self.dependencies.insert(Dependency::Room(has_room));
        }
        if self.is_for_all_sessions || !has_room {
            schemas.retain(|schema| schema != TEMPORARY_SCHEMA);
        } else if schemas.iter().all(|schema| schema != TEMPORARY_SCHEMA) {
            schemas.insert(0, TEMPORARY_SCHEMA.to_owned());
        }
        schemas
    }

    /// The first schema of the search path that exists.
    pub fn current_schema(&mut self) -> Result<Option<String>> {
        for schema in self.search_path() {
            if schema == TEMPORARY_SCHEMA || self.schema(&schema)?.is_some() {
                return Ok(Some(schema));
            }
        }
        Ok(None)
    }

    /// The catalog's name for an object that is to be made.
    pub fn new_name(&mut self, name: &Name) -> Result<String> {
        let none = || fail(sqlstate::INVALID_SCHEMA_NAME, "no schema has been selected to create in");
        let schema = match &name.qualifier {
            Some(schema) => self.existing_schema(schema)?.name,
            None => self.current_schema()?.ok_or_else(none)?,
        };
        if schema == TEMPORARY_SCHEMA {
            return Err(unsupported(
                "making an object while pg_temp is the current schema",
                "Write CREATE TEMP TABLE.",
            )
            .into());
        }
        self.require_no_system_name(&name.name)?;
        Ok(full_name(&schema, &name.name))
    }

    /// A query finds a system table first, whatever the search path, and a write would find the other.
    pub fn require_no_system_name(&self, name: &str) -> Result {
        match crate::system::find_table(&Name::bare(name)).filter(|_| !self.is_restoring) {
            Some(_) => Err(unsupported(format!("an object called {name}"), "A system table has that name.").into()),
            None => Ok(()),
        }
    }
}

/// Sets a session's search path, in which `"$user"` stands for the schema that is called as its `role`. `None` is the
/// default, which is that schema and then `public`.
#[inline]
pub fn set_session_search_path(setting: Option<&str>, role: &str, access: &mut dyn Access) -> Result<(), Stop> {
    // No user's schema can be called `tidemark`, so the usual founder's statements need not look.
    let may_be_named =
        role != "tidemark" && role != PUBLIC && setting.is_none_or(|setting| setting.contains(USER_SCHEMA));
    if may_be_named && access.get(&super::key(super::SCHEMA, role))?.is_some() {
        let default = || vec![USER_SCHEMA.to_owned(), PUBLIC.to_owned()];
        let schemas = setting.map_or_else(default, |setting| identifiers(setting, ',').unwrap_or_default());
        let schemas = schemas.iter().map(|schema| quoted(if schema == USER_SCHEMA { role } else { schema }));
        set_search_path(Some(&Vec::from_iter(schemas).join(", ")), access);
    } else {
        set_search_path(setting, access);
    }
    Ok(())
}

/// Sets the search path for the statements that follow on this `access`. `None` is the default, which is `public`.
#[inline]
fn set_search_path(setting: Option<&str>, access: &mut dyn Access) {
    if search_path(access).as_deref() != setting {
        access.scratch().set(Bytes::from_static(SEARCH_PATH), setting.map(|text| text.as_bytes().to_vec().into()));
    }
}

/// Sets the search path while a function runs, and gives the one before. The caller must put that back in the same way.
pub fn replace_search_path(setting: Option<Bytes>, access: &mut dyn Access) -> Option<Bytes> {
    access.scratch().replace(Bytes::from_static(SEARCH_PATH), setting)
}

#[inline]
pub fn search_path(access: &mut dyn Access) -> Option<String> {
    let setting = access.has_scratch().then(|| access.scratch().get(SEARCH_PATH))??;
    Some(String::from_utf8_lossy(setting).into_owned())
}

/// The catalog's name for the object `name` of `schema`.
pub fn full_name(schema: &str, name: &str) -> String {
    if schema == PUBLIC && !name.contains('.') { name.to_owned() } else { format!("{schema}.{name}") }
}

/// The schema and the object's own name, from the catalog's name for it.
pub fn split_name(full_name: &str) -> (&str, &str) {
    full_name.split_once('.').unwrap_or((PUBLIC, full_name))
}

pub fn is_temporary(full_name: &str) -> bool {
    split_name(full_name).0 == TEMPORARY_SCHEMA
}

pub fn own_name(full_name: &str) -> &str {
    split_name(full_name).1
}

/// The catalog's name for an object `name` in the same schema as `other`.
pub fn name_beside(other: &str, name: &str) -> String {
    full_name(split_name(other).0, name)
}

/// The catalog's name of an object, as SQL that means it under any search path.
pub fn written_name(full_name: &str) -> String {
    let (schema, name) = split_name(full_name);
    format!("{}.{}", quoted(schema), quoted(name))
}

/// The same without the schema `public`, as PostgreSQL shows it under the default search path.
pub fn shown_name(full_name: &str) -> String {
    if let (PUBLIC, name) = split_name(full_name) { quoted(name) } else { written_name(full_name) }
}

/// The words that our parser reserves in some places, and PostgreSQL 15 nowhere.
pub const NEWER_KEYWORDS: [&str; 13] = [
    "json",
    "json_array",
    "json_arrayagg",
    "json_exists",
    "json_object",
    "json_objectagg",
    "json_query",
    "json_scalar",
    "json_serialize",
    "json_table",
    "json_value",
    "merge_action",
    "system_user",
];

pub fn quoted(name: &str) -> String {
    if NEWER_KEYWORDS.contains(&name) {
        return format!("\"{name}\"");
    }
    quote_identifier(name).expect("a name is short")
}

pub fn literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

/// A name that is given as a string, as to `nextval`.
pub fn parse_name(text: &str) -> Checked<Name> {
    match identifiers(text, '.').as_deref() {
        Some([name]) => Ok(Name::bare(name)),
        Some(parts @ ([_, _] | [_, _, _])) => crate::syntax::qualified(parts.to_vec()),
        _ => Err(fail(sqlstate::INVALID_NAME, "invalid name syntax")),
    }
}

/// The names in `text`, each folded to lower case unless it is in quotes. None if it is no such list.
pub fn identifiers(text: &str, separator: char) -> Option<Vec<String>> {
    let (mut names, mut rest) = (Vec::new(), text.trim_start());
    while !rest.is_empty() {
        let mut name = String::new();
        if rest.starts_with('"') {
            while let Some(inside) = rest.strip_prefix('"') {
                let (part, after) = inside.split_once('"')?;
                name += part;
                name.extend(after.starts_with('"').then_some('"'));
                rest = after;
            }
        } else {
            let end = rest.find(|letter: char| letter == separator || letter.is_whitespace()).unwrap_or(rest.len());
            (name, rest) = (rest[..end].to_ascii_lowercase(), &rest[end..]);
        }
        name.truncate(name.floor_char_boundary(NAME_BYTES_MAX));
        names.push(name);
        rest = rest.trim_start();
        if !rest.is_empty() {
            rest = Some(rest.strip_prefix(separator)?.trim_start()).filter(|rest| !rest.is_empty())?;
        }
    }
    Some(names)
}
