//! Enums, composite types and domains in a dump.

use crate::catalog::Catalog;
use crate::error::Result;
use std::collections::BTreeMap;

use tidemark_value::{Definition, Form, Modifier, Type, UserType};

use super::{catalog_name, validity};
use crate::catalog::{Check, StoredType, TypeKind, literal, quoted, resolve_type, written_name};
use crate::error::{Checked, sqlstate};
use crate::syntax::parse_statement;
use crate::syntax::schema_tree::Schema;
use crate::syntax::tree::{Statement, TypeName};
use crate::syntax::type_tree::{TypeDefinition, TypeStatement};

/// Adds their records. Returns their comments, each after what it is on.
pub(super) fn add_all(
    catalog: &mut Catalog,
    mut add: impl FnMut(&str, &str, String),
) -> Result<Vec<(String, Option<String>)>> {
    let mut comments = Vec::new();
    for stored in catalog.stored_types()? {
        add("type", &stored.name, create(&stored));
        rules(&stored).into_iter().for_each(|rule| add("domain rule", &stored.name, rule));
        comments.push((format!("TYPE {}", written_name(&stored.name)), stored.comment));
    }
    Ok(comments)
}

/// A domain is made bare, since its default and its constraints may call functions, which come after the tables.
fn create(stored: &StoredType) -> String {
    let name = written_name(&stored.name);
    match &stored.kind {
        TypeKind::Enum(labels) => {
            format!(
                "CREATE TYPE {name} AS ENUM ({})",
                Vec::from_iter(labels.iter().map(|it| literal(&it.1))).join(", ")
            )
        }
        TypeKind::Composite(fields) => {
            let fields = fields.iter().map(|it| format!("{} {}", quoted(&it.name), it.modifier.describe(it.of)));
            format!("CREATE TYPE {name} AS ({})", Vec::from_iter(fields).join(", "))
        }
        TypeKind::Domain(domain) => format!("CREATE DOMAIN {name} AS {}", domain.modifier.describe(domain.of)),
    }
}

/// The statements that give a domain the rest.
fn rules(stored: &StoredType) -> Vec<String> {
    let Some(domain) = stored.domain() else { return vec![] };
    let check = |Check { name, source, is_not_valid }: &Check| {
        format!("ADD CONSTRAINT {} CHECK ({source}){}", quoted(name), validity(*is_not_valid))
    };
    let default = domain.default.iter().map(|source| format!("SET DEFAULT {source}"));
    let clauses =
        default.chain(domain.not_null.then(|| "SET NOT NULL".to_owned())).chain(domain.checks.iter().map(check));
    clauses.map(|clause| format!("ALTER DOMAIN {} {clause}", written_name(&stored.name))).collect()
}

/// What a program that has only a dump can tell of the types in it.
#[derive(Default)]
pub struct DumpedTypes {
    /// By the domain's name.
    bases: BTreeMap<String, TypeName>,
}

impl DumpedTypes {
    pub fn of<'text>(statements: impl Iterator<Item = &'text str>) -> Self {
        let base = |statement| match parse_statement(statement).ok()? {
            Statement::Schema(Schema::Type(TypeStatement::Create(name, TypeDefinition::Domain { base, .. }))) => {
                Some((catalog_name(&name), base))
            }
            _ => None,
        };
        Self { bases: statements.filter_map(base).collect() }
    }

    /// The type of a column's values, and the column's type as SQL. Of an enum or a composite type it knows only the name.
    pub(super) fn resolve(&self, written: &TypeName) -> Checked<(Type, String)> {
        self.resolve_at(written, 0)
    }

    /// `depth` counts the domains so far, so that no chain of them goes round.
    fn resolve_at(&self, written: &TypeName, depth: usize) -> Checked<(Type, String)> {
        let name = match resolve_type(written) {
            Err(error) if error.code == sqlstate::UNDEFINED_OBJECT => catalog_name(&written.as_table()),
            built_in => return built_in.map(|(of, modifier)| (of, modifier.describe(of))),
        };
        let shown = written_name(&name);
        let of = match self.bases.get(&name) {
            Some(base) if depth < self.bases.len() => self.resolve_at(base, depth + 1)?.0,
            _ => {
                let form = Form::Outline { is_enum: false, typmod: Modifier::None.typmod() };
                Type::User(UserType::new(Definition { oid: 0, name: name.into(), shown: shown.as_str().into(), form })?)
            }
        };
        Ok(if written.array { (of.array()?, shown + "[]") } else { (of, shown) })
    }
}
