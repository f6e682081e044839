//! Writes out the rights to sequences that a4fe59d implied.
//!
//! It stored no grant on a sequence. Whoever could change a table's rows, or call a volatile definer function, could draw from all.

use std::collections::BTreeSet;

use crate::catalog::{PUBLIC, parse_name, quoted, resolve_type};
use crate::dump::catalog_name;
use crate::syntax::parse_statement;
use crate::syntax::schema_tree::{Grant, GrantedOn, Schema};
use crate::syntax::tree::{Name, Statement, TypeName};

/// Each such role, with the statement that lets it go on drawing. `statements` are those of the functions and the grants.
pub fn sequence_grants(statements: &[&str], tables: &[&str], sequences: &[&str]) -> Vec<(String, String)> {
    let names = |all: &[&str]| Vec::from_iter(all.iter().filter_map(|name| parse_name(name).ok()));
    let signature = |name: &Name, types: Vec<&TypeName>| {
        (catalog_name(name), Vec::from_iter(types.into_iter().map(|it| Some(resolve_type(it).ok()?.0))))
    };
    let (mut definers, mut grants) = (Vec::new(), Vec::new());
    for statement in statements {
        match parse_statement(statement) {
            Ok(Statement::Schema(Schema::CreateFunction(function))) if function.is_definer && function.volatile => {
                let inputs = function.arguments.iter().filter(|it| it.input).map(|it| &it.type_name);
                definers.push(signature(&function.name, inputs.collect()));
            }
            Ok(Statement::Schema(Schema::Grant(grant))) if grant.is_grant => grants.push(grant),
            _ => {}
        }
    }
    let tables = BTreeSet::from_iter(names(tables).iter().map(catalog_name));
    let lets_write = |grant: &Grant| match &grant.on {
        GrantedOn::Relations(relations) => {
            grant.privileges.iter().any(|it| it.changes_rows())
                && relations.iter().any(|name| tables.contains(&catalog_name(name)))
        }
        GrantedOn::Functions(functions) => {
            functions.iter().any(|(name, types)| definers.contains(&signature(name, types.iter().flatten().collect())))
        }
        _ => false,
    };
    let schemas =
        BTreeSet::from_iter(names(sequences).iter().map(|it| quoted(it.qualifier.as_deref().unwrap_or(PUBLIC))));
    let schemas = Vec::from_iter(schemas).join(", ");
    let roles = BTreeSet::from_iter(grants.into_iter().filter(lets_write).flat_map(|grant| grant.roles));
    let statement = |role: &str| format!("GRANT USAGE ON ALL SEQUENCES IN SCHEMA {schemas} TO {}", quoted(role));
    roles.iter().filter(|_| !schemas.is_empty()).map(|role| (role.clone(), statement(role))).collect()
}
