//! The tables of `pg_catalog` that describe extensions.

use super::{Rows, SystemTable, row};
use crate::ddl::extension::{EXTENSIONS, Extension};
use crate::system::objects::{CATALOG_SCHEMA, Objects, class, hashed_oid};

/// Below the users' OIDs, so that `pg_dump` leaves it out.
const BUILT_IN: u32 = 13_896;

pub static TABLES: &[SystemTable] = &[
    SystemTable {
        name: "pg_extension",
        oid: class::EXTENSION,
        columns: "oid:oid extname:name extowner:oid=10 extnamespace:oid extrelocatable:bool extversion:text extconfig:_oid \
            extcondition:_text",
        rows: |objects, rows| {
            for (extension, oid, schema) in installed(objects) {
                row!(rows, oid: oid, extname: extension.name, extnamespace: schema, extrelocatable: oid != BUILT_IN,
                    extversion: extension.version);
            }
        },
    },
    SystemTable {
        name: "pg_available_extensions",
        oid: 12081,
        columns: "name:name default_version:text installed_version:text comment:text",
        rows: |objects, rows| {
            for Extension { name, version, comment, .. } in &EXTENSIONS {
                let is_installed = installed(objects).any(|(extension, ..)| extension.name == *name);
                row!(rows, name: *name, default_version: *version, installed_version: is_installed.then_some(*version),
                    comment: *comment);
            }
        },
    },
];

/// By these a dump knows to leave an extension's functions out.
pub fn dependencies(objects: &Objects, rows: &mut Rows) {
    for (extension, oid, schema) in installed(objects).filter(|&(_, oid, _)| oid != BUILT_IN) {
        row!(rows, classid: class::EXTENSION, objid: oid, refclassid: class::SCHEMA, refobjid: schema, deptype: 'n');
        for part in objects.routines.iter().filter(|it| it.function.extension.as_deref() == Some(extension.name)) {
            row!(rows, classid: class::ROUTINE, objid: part.oid, refclassid: class::EXTENSION, refobjid: oid, deptype: 'e');
        }
    }
}

pub fn descriptions(objects: &Objects, rows: &mut Rows) {
    for (extension, oid, _) in installed(objects) {
        row!(rows, objoid: oid, classoid: class::EXTENSION, objsubid: 0, description: extension.comment);
    }
}

/// Each with its OID and its schema's.
fn installed(objects: &Objects) -> impl Iterator<Item = (&'static Extension, u32, u32)> {
    EXTENSIONS.iter().filter_map(|extension| {
        let schema = objects.schema_named(extension.schema(objects.routines.iter().map(|it| &it.function))?)?;
        let oid =
            if schema == CATALOG_SCHEMA { BUILT_IN } else { hashed_oid(&format!("extension {}", extension.name)) };
        Some((extension, oid, schema))
    })
}
