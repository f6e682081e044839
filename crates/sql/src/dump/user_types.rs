//! Enums, composite types and domains in a dump.

use super::validity;
use crate::catalog::{Catalog, Check, StoredType, TypeKind, literal, quoted, written_name};
use crate::error::Result;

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
