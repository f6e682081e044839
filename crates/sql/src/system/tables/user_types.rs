//! What the system tables show of enums, composite types and domains.

use tidemark_value::{Modifier, Type, Value};

use super::information_schema::{data_type, measures};
use super::types::{Storage, catalog_name, collation, functions};
use super::{Rows, SystemTable, row};
use crate::system::definitions::{default_text, expression};
use crate::system::names::built_in;
use crate::system::objects::{Objects, class, hashed_oid};

pub static TABLES: &[SystemTable] = &[SystemTable {
    name: "pg_enum",
    oid: 3501,
    columns: "oid:oid enumtypid:oid enumsortorder:float4 enumlabel:name",
    rows: labels,
}];

/// Of `information_schema`, with only its main columns.
pub static STANDARD_TABLES: &[SystemTable] = &[SystemTable {
    name: "domains",
    oid: 13321,
    columns: "domain_catalog:name=tidemark domain_schema:name domain_name:name data_type:varchar \
        character_maximum_length:int4? character_octet_length:int4? numeric_precision:int4? \
        numeric_precision_radix:int4? numeric_scale:int4? datetime_precision:int4? domain_default:varchar \
        udt_catalog:name=tidemark udt_schema:name=pg_catalog udt_name:name",
    rows: domains,
}];

/// The rows of `pg_type` for them, for the rows of tables and views, and for the arrays of all those.
pub fn types(objects: &Objects, rows: &mut Rows) {
    let add_array = |rows: &mut Rows, oid: u32, name: &str, schema: u32| {
        row!(rows, oid: oid + 1, typname: format!("_{name}"), typnamespace: schema, typtype: 'b', typcategory: 'A',
            typelem: oid, typsubscript: built_in("array_subscript_handler"));
        rows.amend(functions("array_"));
    };
    for relation in objects.relations.iter().filter(|relation| relation.row_type != 0) {
        row!(rows, oid: relation.row_type, typname: &relation.name, typnamespace: relation.schema, typtype: 'c',
            typcategory: 'C', typrelid: relation.oid, typarray: relation.row_type + 1);
        rows.amend(functions("record_"));
        add_array(rows, relation.row_type, &relation.name, relation.schema);
    }
    for defined in objects.types.iter().filter(|it| it.relation == 0) {
        row!(rows, oid: defined.oid, typname: &defined.name, typnamespace: defined.schema, typarray: defined.oid + 1,
            typtype: 'e', typcategory: 'E', typlen: 4, typbyval: true, typalign: 'i', typstorage: 'p');
        rows.amend(functions(if defined.stored.domain().is_some() { "domain_" } else { "enum_" }));
        if let Some(domain) = defined.stored.domain() {
            let (of, Storage { is_by_value, alignment, strategy }) = (domain.of, Storage::of(domain.of));
            let default = Value::from(domain.default.as_ref().map(|source| default_text(source, of)));
            rows.amend([
                ("typtype", 'd'.into()),
                ("typcategory", of.category().into()),
                ("typlen", i32::from(of.size()).into()),
                ("typbyval", is_by_value.into()),
                ("typalign", alignment.into()),
                ("typstorage", strategy.into()),
                ("typnotnull", domain.not_null.into()),
                ("typbasetype", domain.modifier.oid(of).into()),
                ("typtypmod", own_typmod(domain.modifier).into()),
                ("typndims", i32::from(of.is_array()).into()),
                ("typcollation", collation(of).into()),
                ("typdefaultbin", default.clone()),
                ("typdefault", default),
            ]);
        }
        add_array(rows, defined.oid, &defined.name, defined.schema);
        // `pg_dump` writes a COLLATE for any column whose collation is not that of its type.
        rows.amend(defined.stored.domain().map(|it| ("typcollation", Value::from(collation(it.of)))));
    }
}

/// A domain's length is its own affair.
pub fn own_typmod(modifier: Modifier) -> i32 {
    if let Modifier::Domain(_) = modifier { -1 } else { modifier.typmod() }
}

fn labels(objects: &Objects, rows: &mut Rows) {
    for defined in &objects.types {
        for ((rank, label), place) in defined.stored.labels().iter().zip(1..) {
            row!(rows, oid: hashed_oid(&format!("label {} {rank}", defined.oid)), enumtypid: defined.oid,
                enumsortorder: Value::Real(place as f32), enumlabel: label.as_str());
        }
    }
}

/// The rows of `pg_constraint` for domains.
pub fn constraints(objects: &Objects, rows: &mut Rows) {
    for constraint in &objects.constraints {
        let Some(domain) = objects.defined_type(constraint.domain) else { continue };
        row!(rows, oid: constraint.oid, conname: &constraint.name, connamespace: domain.schema, contype: 'c',
            contypid: domain.oid, convalidated: !constraint.is_not_valid, confupdtype: ' ', confdeltype: ' ',
            confmatchtype: ' ', conbin: constraint.check.as_ref().map(|source| expression(source, false)));
    }
}

/// The rows of `pg_depend` by which `pg_dump` writes a type before whatever uses it.
pub fn dependencies(objects: &Objects, rows: &mut Rows) {
    let mut add = |class: u32, oid: u32, column: i32, (of, modifier): (Type, Modifier)| {
        let used = modifier.domain(of).map(|(domain, _)| domain).or(of.user()).filter(|it| !it.is_pseudo());
        if let Some(used) = used {
            row!(rows, classid: class, objid: oid, objsubid: column, refclassid: class::TYPE, refobjid: used.oid, deptype: 'n');
        }
    };
    for defined in &objects.types {
        defined.stored.parts().into_iter().for_each(|part| add(class::TYPE, defined.oid, 0, part));
    }
    for table in objects.tables() {
        table.columns.iter().for_each(|it| add(class::RELATION, table.oid, it.number, (it.of, it.modifier)));
    }
    for routine in &objects.routines {
        routine.function.types().for_each(|part| add(class::ROUTINE, routine.oid, 0, part));
    }
    for constraint in objects.constraints.iter().filter(|it| it.domain != 0) {
        row!(rows, classid: class::CONSTRAINT, objid: constraint.oid, refclassid: class::TYPE, refobjid: constraint.domain, deptype: 'a');
    }
}

fn domains(objects: &Objects, rows: &mut Rows) {
    for (defined, domain) in objects.types.iter().filter_map(|it| Some((it, it.stored.domain()?))) {
        row!(rows, data_type: data_type(domain.of), udt_name: catalog_name(domain.of),
            domain_default: domain.default.as_ref().map(|source| default_text(source, domain.of)));
        rows.amend(naming_type(objects, domain.of, Modifier::None));
        rows.amend([
            ("domain_schema", objects.schema_name(defined.schema).into()),
            ("domain_name", (&defined.name).into()),
        ]);
        rows.amend(measures(domain.of, domain.modifier).into_iter().map(|(name, number)| (name, number.into())));
    }
}

/// The columns of `information_schema` that differ from a built-in type's.
pub fn naming_type(objects: &Objects, of: Type, modifier: Modifier) -> Vec<(&'static str, Value)> {
    let located =
        |oid| objects.located_type(oid).map(|(schema, name, _)| (Value::from(objects.schema_name(schema)), name));
    match (located(of.oid()), modifier.domain(of).and_then(|(it, is_array)| Some((located(it.oid)?, is_array)))) {
        (_, Some(((schema, name), true))) => vec![("udt_schema", schema), ("udt_name", format!("_{name}").into())],
        (base, domain) => {
            let named = |((schema, name), _): ((Value, &str), bool)| {
                [
                    ("domain_catalog", crate::DATABASE_NAME.into()),
                    ("domain_schema", schema),
                    ("domain_name", name.into()),
                ]
            };
            base.map(|(schema, _)| ("udt_schema", schema))
                .into_iter()
                .chain(domain.into_iter().flat_map(named))
                .collect()
        }
    }
}
