//! Enums, composite types and domains, as PostgreSQL would have them.

use tidemark_value::{Definition, Modifier, Text, Type, UserType};

use super::names::full_name;
use super::objects::Objects;
use crate::catalog::{Catalog, StoredType, quoted, split_name};
use crate::error::Result;
use crate::syntax::tree::Name;

pub struct DefinedType {
    pub oid: u32,
    pub name: Text,
    pub schema: u32,
    /// The OID of the relation that has a composite type's fields.
    pub relation: u32,
    pub stored: StoredType,
}

impl Objects {
    /// Also by the OID of its array.
    pub fn defined_type(&self, oid: u32) -> Option<&DefinedType> {
        self.types.iter().find(|it| it.oid == oid || it.oid + 1 == oid)
    }

    /// The OID of a user's type or a row type in `schema`, or else in the first of the searched ones that has it.
    pub fn type_named(&self, schema: Option<u32>, name: &str) -> Option<u32> {
        let within = |schema| {
            let defined = self.types.iter().find(|it| it.schema == schema && it.name == name).map(|it| it.oid);
            defined.or_else(|| self.relation_named(Some(schema), name).map(|it| it.row_type).filter(|&oid| oid != 0))
        };
        schema.map_or_else(|| self.searched_schemas().find_map(within), within)
    }

    /// The schema and the name of a user's type or a row type, and whether `oid` is that of its array.
    pub fn located_type(&self, oid: u32) -> Option<(u32, &str, bool)> {
        let of_rows = |is_array| {
            let relation = self.relation_of_row_type(oid.checked_sub(u32::from(is_array))?)?;
            Some((relation.schema, relation.name.as_str(), is_array))
        };
        let defined = self.defined_type(oid).map(|it| (it.schema, it.name.as_str(), it.oid != oid));
        defined.or_else(|| of_rows(false)).or_else(|| of_rows(true))
    }

    /// Whether its bare name finds it.
    pub fn is_type_visible(&self, oid: u32) -> Option<bool> {
        let (_, name, is_array) = self.located_type(oid)?;
        Some(Type::from_name(name, &[]).is_err() && self.type_named(None, name) == Some(oid - u32::from(is_array)))
    }

    /// As `format_type` gives it.
    pub fn user_type_name(&self, oid: u32) -> Option<String> {
        let (schema, name, is_array) = self.located_type(oid)?;
        let name = if self.is_type_visible(oid)? { quoted(name) } else { full_name(self, schema, name) };
        Some(name + if is_array { "[]" } else { "" })
    }
}

/// Has a user's type shown with its schema just if the search path would not find it.
pub fn show(of: &mut Type, modifier: &mut Modifier, catalog: &mut Catalog) -> Result {
    let mut shown = |user: &mut UserType| -> Result {
        if !user.is_pseudo() {
            let (schema, name) = split_name(&user.definition().name);
            let found = crate::Error::apart(catalog.type_named(&Name::bare(name)))?.ok().flatten();
            let is_visible =
                found.is_some_and(|(of, modifier)| modifier.oid(of) == user.oid) && Type::from_name(name, &[]).is_err();
            let shown = if is_visible { quoted(name) } else { format!("{}.{}", quoted(schema), quoted(name)) };
            *user = UserType::new(Definition { shown: shown.into(), ..user.definition().clone() })?;
        }
        Ok(())
    };
    if let Type::User(user) | Type::UserArray(user) = of {
        shown(user)?;
    }
    if let Modifier::Domain(domain) = modifier { shown(domain) } else { Ok(()) }
}
