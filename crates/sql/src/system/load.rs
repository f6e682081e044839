//! Makes the [`Objects`] from our catalog.

use std::collections::{HashMap, HashSet};

use tidemark_base::{Access, TableId};

use super::definitions::{columns_mentioned, default_text};
use super::objects::{
    Attribute, CATALOG_SCHEMA, Constraint, FIRST_HASHED_OID, FIRST_USER_OID, FOUNDER, INFORMATION_SCHEMA, Index,
    Objects, PUBLIC_SCHEMA, Relation, Role, Routine, Schema, hashed_oid,
};
use super::tables::{self, types::RECORD};
use super::{Caller, ROW_NANOSECONDS};
use crate::Rights;
use crate::catalog::{Catalog, Function, Table};
use crate::error::Result;
use crate::run::pay;
use crate::syntax::schema_tree::IndexKind;

const FIRST_GROUP_OID: u32 = 6000;
const SOURCE_BYTE_NANOSECONDS: usize = 50;

struct Loader {
    objects: Objects,
    hashed_oids: HashSet<u32>,
}

pub fn load(caller: Caller, access: &mut dyn Access) -> Result<Objects> {
    let schemas =
        [(CATALOG_SCHEMA, "pg_catalog"), (PUBLIC_SCHEMA, "public"), (INFORMATION_SCHEMA, "information_schema")];
    let objects = Objects {
        caller,
        schemas: schemas.map(|(oid, name)| Schema { oid, name: name.into() }).into(),
        search_path: Vec::new(),
        relations: Vec::new(),
        constraints: Vec::new(),
        routines: Vec::new(),
        roles: Vec::new(),
        places: HashMap::new(),
        relations_by_name: HashMap::new(),
    };
    let mut loader = Loader { objects, hashed_oids: HashSet::new() };
    tables::as_relations().iter().for_each(|relation| loader.add_relation(relation.clone()));
    for table in Catalog::new(access).tables()? {
        let defaults = table.columns.iter().filter_map(|column| column.default.as_ref());
        let source_bytes: usize = defaults.chain(table.checks.iter().map(|check| &check.source)).map(String::len).sum();
        pay(access, table.columns.len() * ROW_NANOSECONDS + source_bytes * SOURCE_BYTE_NANOSECONDS)?;
        loader.add_table(&table);
    }
    for function in Catalog::new(access).all_functions()? {
        pay(access, ROW_NANOSECONDS + function.body.len())?;
        loader.add_function(function);
    }
    loader.add_roles(crate::Role::all(access)?);
    let mut objects = loader.objects;
    for name in objects.caller.search_path() {
        let schema = objects.schema_named(&name).filter(|schema| !objects.search_path.contains(schema));
        objects.search_path.extend(schema);
    }
    Ok(objects)
}

impl Loader {
    fn add_table(&mut self, table: &Table) {
        let oid = relation_oid(table.id);
        let mut columns = Vec::new();
        for (column, number) in table.columns.iter().zip(1..) {
            let default = column.default.as_ref().map(|source| default_text(source, column.of));
            columns.push(Attribute {
                not_null: column.not_null,
                default: default.map(|text| (self.new_oid(&format!("default {oid} {number}")), text)),
                ..Attribute::new(&column.name, number, column.of, column.modifier)
            });
        }
        let relation = Relation {
            oid,
            name: table.name.as_str().into(),
            schema: PUBLIC_SCHEMA,
            kind: 'r',
            row_type: self.new_oid(&format!("type {oid}")),
            columns,
            has_indexes: true,
            check_count: table.checks.len() as i32,
            ..Relation::default()
        };
        let numbers = |columns: &[usize]| columns.iter().map(|&column| column as i32 + 1).collect();
        // The primary key is the table's own order, and has no serial number.
        self.add_index(&relation, oid + 1, &table.key_name, numbers(&table.key), Some('p'), true);
        for index in table.indexes.iter().filter(|index| !index.is_validating()) {
            let constraint = (index.kind == IndexKind::Constraint).then_some('u');
            self.add_index(
                &relation,
                relation_oid(index.id),
                &index.name,
                numbers(&index.columns),
                constraint,
                index.is_unique(),
            );
        }
        for check in &table.checks {
            self.add_constraint(Constraint {
                name: check.name.as_str().into(),
                table: oid,
                kind: 'c',
                columns: columns_mentioned(&check.source, &relation),
                check: Some(check.source.clone()),
                ..Constraint::default()
            });
        }
        self.add_relation(relation);
    }

    /// `constraint` is the kind of the one that it stands behind.
    fn add_index(
        &mut self,
        table: &Relation,
        oid: u32,
        name: &str,
        columns: Vec<i32>,
        constraint: Option<char>,
        is_unique: bool,
    ) {
        if let Some(kind) = constraint {
            let (name, columns) = (name.into(), columns.clone());
            self.add_constraint(Constraint {
                name,
                table: table.oid,
                kind,
                columns,
                index: oid,
                ..Constraint::default()
            });
        }
        let indexed = columns.iter().filter_map(|&number| table.column(number)).zip(1..);
        self.add_relation(Relation {
            oid,
            name: name.into(),
            schema: table.schema,
            kind: 'i',
            columns: indexed
                .map(|(column, number)| Attribute::new(&column.name, number, column.of, column.modifier))
                .collect(),
            index: Some(Index { table: table.oid, columns, is_unique, is_primary: constraint == Some('p') }),
            ..Relation::default()
        });
    }

    fn add_relation(&mut self, relation: Relation) {
        let (place, objects) = (self.objects.relations.len(), &mut self.objects);
        objects
            .places
            .extend([relation.oid, relation.row_type].into_iter().filter(|&oid| oid != 0).map(|oid| (oid, place)));
        objects.relations_by_name.entry(relation.name.clone()).or_default().push(place);
        objects.relations.push(relation);
    }

    fn add_constraint(&mut self, constraint: Constraint) {
        let oid = self.new_oid(&format!("constraint {} {}", constraint.table, constraint.name));
        self.objects.places.insert(oid, self.objects.constraints.len());
        self.objects.constraints.push(Constraint { oid, ..constraint });
    }

    fn add_function(&mut self, function: Function) {
        let oid = self.new_oid(&format!("function {}", function.signature()));
        let result = match (&function.returned_table, &function.results[..]) {
            (Some(table), _) => {
                self.objects.relation_named(Some(PUBLIC_SCHEMA), table).map_or(RECORD, |table| table.row_type)
            }
            (None, [(_, only)]) => only.oid(),
            (None, _) => RECORD,
        };
        self.objects.places.insert(oid, self.objects.routines.len());
        self.objects.routines.push(Routine {
            oid,
            name: function.name.as_str().into(),
            schema: PUBLIC_SCHEMA,
            result,
            function,
        });
    }

    /// As in PostgreSQL, anyone may list the roles. Their passwords are left behind.
    fn add_roles(&mut self, roles: Vec<crate::Role>) {
        let group_oid = |rights: Rights| FIRST_GROUP_OID + rights as u32;
        let plain = |oid, name: &str, rights| Role {
            oid,
            name: name.into(),
            is_superuser: false,
            can_log_in: false,
            rights,
            groups: vec![],
        };
        let founder = plain(FOUNDER, &self.objects.caller.founder, Some(Rights::Administrator));
        self.objects.roles.push(Role { is_superuser: true, can_log_in: true, ..founder });
        self.objects.roles.extend(Rights::ALL.map(|rights| plain(group_oid(rights), rights.group(), Some(rights))));
        for role in roles {
            let oid = self.new_oid(&format!("role {}", role.serial));
            self.objects.roles.push(Role {
                is_superuser: role.is_superuser,
                can_log_in: role.can_log_in,
                groups: role.groups.iter().copied().map(group_oid).collect(),
                ..plain(oid, &role.name, role.rights())
            });
        }
    }

    /// If two keys have one hash, the second takes the next number that is free.
    fn new_oid(&mut self, key: &str) -> u32 {
        let mut oid = hashed_oid(key);
        while !self.hashed_oids.insert(oid) {
            oid = FIRST_HASHED_OID + (oid + 1) % FIRST_HASHED_OID;
        }
        oid
    }
}

/// With room after it for a table's primary key.
fn relation_oid(id: TableId) -> u32 {
    FIRST_USER_OID + 2 * (id.serial & !TableId::INDEX) % (FIRST_HASHED_OID - FIRST_USER_OID)
}
