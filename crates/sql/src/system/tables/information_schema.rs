//! The views of `information_schema` that programs read. `routines` and `parameters` have only their main columns.

use tidemark_value::{Modifier, Type, Value};

use super::types::catalog_name;
use super::{Rows, SystemTable, row};
use crate::catalog::Language;
use crate::system::definitions::{self, constraint_kind, default_text};
use crate::system::objects::{Attribute, Objects, Relation, Routine};

pub static TABLES: &[SystemTable] = &[
    SystemTable {
        name: "schemata",
        oid: 13382,
        columns: "catalog_name:name=tidemark schema_name:name schema_owner:name default_character_set_catalog:name \
            default_character_set_schema:name default_character_set_name:name sql_path:varchar",
        rows: schemas,
    },
    SystemTable {
        name: "tables",
        oid: 13425,
        columns: "table_catalog:name=tidemark table_schema:name table_name:name table_type:varchar \
            self_referencing_column_name:name reference_generation:varchar user_defined_type_catalog:name \
            user_defined_type_schema:name user_defined_type_name:name is_insertable_into:varchar is_typed:varchar=NO \
            commit_action:varchar",
        rows: tables,
    },
    SystemTable {
        name: "columns",
        oid: 13295,
        columns: "table_catalog:name=tidemark table_schema:name table_name:name column_name:name ordinal_position:int4? \
            column_default:varchar is_nullable:varchar data_type:varchar character_maximum_length:int4? \
            character_octet_length:int4? numeric_precision:int4? numeric_precision_radix:int4? numeric_scale:int4? \
            datetime_precision:int4? interval_type:varchar interval_precision:int4? character_set_catalog:name \
            character_set_schema:name character_set_name:name collation_catalog:name collation_schema:name \
            collation_name:name domain_catalog:name domain_schema:name domain_name:name udt_catalog:name=tidemark \
            udt_schema:name=pg_catalog udt_name:name scope_catalog:name scope_schema:name scope_name:name \
            maximum_cardinality:int4? dtd_identifier:name is_self_referencing:varchar=NO is_identity:varchar \
            identity_generation:varchar identity_start:varchar identity_increment:varchar identity_maximum:varchar \
            identity_minimum:varchar identity_cycle:varchar=NO is_generated:varchar=NEVER \
            generation_expression:varchar is_updatable:varchar",
        rows: columns,
    },
    SystemTable {
        name: "views",
        oid: 13483,
        columns: "table_catalog:name=tidemark table_schema:name table_name:name view_definition:varchar \
            check_option:varchar=NONE is_updatable:varchar=NO is_insertable_into:varchar=NO \
            is_trigger_updatable:varchar=NO is_trigger_deletable:varchar=NO is_trigger_insertable_into:varchar=NO",
        rows: views,
    },
    SystemTable {
        name: "sequences",
        oid: 13386,
        columns: "sequence_catalog:name=tidemark sequence_schema:name sequence_name:name data_type:varchar \
            numeric_precision:int4? numeric_precision_radix:int4=2 numeric_scale:int4=0 start_value:varchar \
            minimum_value:varchar maximum_value:varchar increment:varchar cycle_option:varchar=NO",
        rows: sequences,
    },
    SystemTable {
        name: "table_constraints",
        oid: 13411,
        columns: "constraint_catalog:name=tidemark constraint_schema:name constraint_name:name table_catalog:name=tidemark \
            table_schema:name table_name:name constraint_type:varchar is_deferrable:varchar=NO \
            initially_deferred:varchar=NO enforced:varchar=YES nulls_distinct:varchar",
        rows: table_constraints,
    },
    SystemTable {
        name: "check_constraints",
        oid: 13260,
        columns: "constraint_catalog:name=tidemark constraint_schema:name constraint_name:name check_clause:varchar",
        rows: check_constraints,
    },
    SystemTable {
        name: "key_column_usage",
        oid: 13329,
        columns: "constraint_catalog:name=tidemark constraint_schema:name constraint_name:name table_catalog:name=tidemark \
            table_schema:name table_name:name column_name:name ordinal_position:int4? \
            position_in_unique_constraint:int4?",
        rows: key_columns,
    },
    SystemTable {
        name: "constraint_column_usage",
        oid: 13300,
        columns: "table_catalog:name=tidemark table_schema:name table_name:name column_name:name \
            constraint_catalog:name=tidemark constraint_schema:name constraint_name:name",
        rows: used_columns,
    },
    SystemTable {
        name: "referential_constraints",
        oid: 13339,
        columns: "constraint_catalog:name=tidemark constraint_schema:name constraint_name:name \
            unique_constraint_catalog:name=tidemark unique_constraint_schema:name unique_constraint_name:name \
            match_option:varchar update_rule:varchar delete_rule:varchar",
        rows: foreign_keys,
    },
    SystemTable {
        name: "routines",
        oid: 13377,
        columns: "specific_catalog:name=tidemark specific_schema:name specific_name:name routine_catalog:name=tidemark \
            routine_schema:name routine_name:name routine_type:varchar=FUNCTION data_type:varchar type_udt_schema:name \
            type_udt_name:name routine_body:varchar routine_definition:varchar external_language:varchar \
            is_deterministic:varchar=NO is_null_call:varchar security_type:varchar",
        rows: routines,
    },
    SystemTable {
        name: "parameters",
        oid: 13334,
        columns: "specific_catalog:name=tidemark specific_schema:name specific_name:name ordinal_position:int4 \
            parameter_mode:varchar parameter_name:name data_type:varchar udt_schema:name=pg_catalog udt_name:name \
            parameter_default:varchar",
        rows: parameters,
    },
    SystemTable {
        name: "triggers",
        oid: 13440,
        columns: "trigger_catalog:name trigger_schema:name trigger_name:name event_manipulation:varchar \
            event_object_catalog:name event_object_schema:name event_object_table:name action_order:int4? \
            action_condition:varchar action_statement:varchar action_orientation:varchar action_timing:varchar \
            action_reference_old_table:name action_reference_new_table:name action_reference_old_row:name \
            action_reference_new_row:name created:timestamptz",
        rows: super::triggers::standard_rows,
    },
];

fn schemas(objects: &Objects, rows: &mut Rows) {
    objects
        .schemas
        .iter()
        .for_each(|schema| row!(rows, schema_name: &schema.name, schema_owner: &objects.caller.founder));
}

fn tables(objects: &Objects, rows: &mut Rows) {
    for table in objects.tables() {
        let stored =
            if table.schema == crate::system::objects::TEMPORARY_SCHEMA { "LOCAL TEMPORARY" } else { "BASE TABLE" };
        row!(rows, table_type: if table.kind == 'v' { "VIEW" } else { stored }, is_insertable_into: yes(is_writable(table)));
        rows.amend(naming_table(objects, table));
    }
}

fn columns(objects: &Objects, rows: &mut Rows) {
    let owned = objects.sequences().filter(|(_, it)| it.is_identity).filter_map(|(_, it)| Some((it.owner?, it)));
    let owned: std::collections::HashMap<_, _> = owned.collect();
    for (table, column) in objects.tables().flat_map(|table| table.columns.iter().map(move |column| (table, column))) {
        let text = column.default.as_ref().map(|(_, text)| text.as_str());
        let domain = column.modifier.domain(column.of).filter(|(_, is_array)| !is_array);
        let domain = domain.and_then(|(it, _)| objects.defined_type(it.oid)?.stored.domain());
        let not_null = column.not_null || domain.is_some_and(|it| it.not_null);
        row!(rows, column_name: &column.name, ordinal_position: column.number, is_nullable: yes(!not_null),
            column_default: text.filter(|_| !column.is_generated), data_type: data_type(column.of),
            generation_expression: text.filter(|_| column.is_generated),
            is_generated: if column.is_generated { "ALWAYS" } else { "NEVER" },
            udt_name: catalog_name(column.of), dtd_identifier: column.number.to_string(),
            is_identity: yes(column.identity.is_some()), is_updatable: yes(is_writable(table)),
            identity_generation: column.identity.map(|letter| if letter == 'a' { "ALWAYS" } else { "BY DEFAULT" }));
        rows.amend(naming_table(objects, table));
        rows.amend(super::user_types::naming_type(objects, column.of, column.modifier));
        rows.amend(measures(column.of, column.modifier).into_iter().map(|(name, number)| (name, number.into())));
        if let Some(sequence) = owned.get(&(table.oid, column.number)) {
            let names = ["identity_start", "identity_increment", "identity_maximum", "identity_minimum"];
            let numbers = [sequence.start, sequence.increment, sequence.max, sequence.min];
            rows.amend(names.into_iter().zip(numbers.map(|number| number.to_string().into())));
        }
    }
}

/// The lengths and precisions that apply to a column's type.
pub(super) fn measures(of: Type, modifier: Modifier) -> Vec<(&'static str, i64)> {
    let binary = |precision| vec![("numeric_precision", precision), ("numeric_precision_radix", 2)];
    match (of, modifier.plain()) {
        (Type::Varchar | Type::Bpchar, Modifier::Length(length)) => {
            vec![("character_maximum_length", length.into()), ("character_octet_length", 4 * i64::from(length))]
        }
        (Type::Text | Type::Varchar | Type::Bpchar, _) => vec![("character_octet_length", 1 << 30)],
        (Type::Int2 | Type::Int4 | Type::Int8, _) => {
            [binary(8 * i64::from(of.size())), vec![("numeric_scale", 0)]].concat()
        }
        (Type::Real, _) => binary(24),
        (Type::Float8, _) => binary(53),
        (Type::Numeric, Modifier::Numeric { precision, scale }) => {
            vec![
                ("numeric_precision", precision.into()),
                ("numeric_precision_radix", 10),
                ("numeric_scale", scale.into()),
            ]
        }
        (Type::Numeric, _) => vec![("numeric_precision_radix", 10)],
        (Type::Date, _) => vec![("datetime_precision", 0)],
        (Type::Time | Type::Timestamp | Type::Timestamptz, Modifier::Fraction(digits)) => {
            vec![("datetime_precision", digits.into())]
        }
        (Type::Time | Type::Timestamp | Type::Timestamptz | Type::Interval, _) => vec![("datetime_precision", 6)],
        _ => Vec::new(),
    }
}

fn views(objects: &Objects, rows: &mut Rows) {
    for view in objects.tables().filter(|table| table.kind == 'v') {
        row!(rows, view_definition: definitions::view(view));
        rows.amend(naming_table(objects, view));
    }
}

/// The standard leaves out those of identity columns.
fn sequences(objects: &Objects, rows: &mut Rows) {
    for (relation, sequence) in objects.sequences().filter(|(_, sequence)| !sequence.is_identity) {
        row!(rows, sequence_schema: objects.schema_name(relation.schema), sequence_name: &relation.name,
            data_type: data_type(sequence.of), numeric_precision: 8 * i32::from(sequence.of.size()),
            start_value: sequence.start.to_string(), minimum_value: sequence.min.to_string(),
            maximum_value: sequence.max.to_string(), increment: sequence.increment.to_string());
    }
}

fn table_constraints(objects: &Objects, rows: &mut Rows) {
    for (constraint, table) in objects.constraints_of_tables() {
        row!(rows, constraint_type: constraint_kind(constraint), is_deferrable: yes(constraint.is_deferrable),
            initially_deferred: yes(constraint.is_deferred), nulls_distinct: (constraint.kind == 'u').then_some("YES"));
        rows.amend(naming_table(objects, table).into_iter().chain(naming_constraint(objects, table, &constraint.name)));
    }
    for (table, _, name) in not_null_constraints(objects) {
        row!(rows, constraint_type: "CHECK");
        rows.amend(naming_table(objects, table).into_iter().chain(naming_constraint(objects, table, &name)));
    }
}

fn check_constraints(objects: &Objects, rows: &mut Rows) {
    for (constraint, table) in objects.constraints_of_tables() {
        if let Some(source) = &constraint.check {
            row!(rows, check_clause: format!("({})", definitions::expression(source, false)));
            rows.amend(naming_constraint(objects, table, &constraint.name));
        }
    }
    for (table, column, name) in not_null_constraints(objects) {
        row!(rows, check_clause: format!("{} IS NOT NULL", column.name));
        rows.amend(naming_constraint(objects, table, &name));
    }
}

fn key_columns(objects: &Objects, rows: &mut Rows) {
    for (constraint, table) in objects.constraints_of_tables().filter(|(constraint, _)| constraint.kind != 'c') {
        let key = objects.relation(constraint.index).and_then(|relation| relation.index.as_ref());
        for (place, &number) in constraint.columns.iter().enumerate() {
            let referred = constraint.foreign.as_ref().zip(key);
            let referred =
                referred.and_then(|(foreign, key)| key.columns.iter().position(|&one| one == foreign.columns[place]));
            row!(rows, column_name: table.column(number).map(|column| &column.name), ordinal_position: place as i64 + 1,
                position_in_unique_constraint: referred.map(|place| place as i64 + 1));
            rows.amend(naming_table(objects, table).into_iter().chain(naming_constraint(
                objects,
                table,
                &constraint.name,
            )));
        }
    }
}

/// For a foreign key these are the columns that it refers to.
fn used_columns(objects: &Objects, rows: &mut Rows) {
    for (constraint, table) in objects.constraints_of_tables() {
        let foreign =
            constraint.foreign.as_ref().and_then(|foreign| Some((objects.relation(foreign.table)?, &foreign.columns)));
        let (used, numbers) = foreign.unwrap_or((table, &constraint.columns));
        for column in numbers.iter().filter_map(|&number| used.column(number)) {
            row!(rows, column_name: &column.name);
            rows.amend(naming_table(objects, used).into_iter().chain(naming_constraint(
                objects,
                table,
                &constraint.name,
            )));
        }
    }
}

fn foreign_keys(objects: &Objects, rows: &mut Rows) {
    for (constraint, table) in objects.constraints_of_tables() {
        let Some(foreign) = &constraint.foreign else { continue };
        let key = objects.relation(constraint.index);
        row!(rows, unique_constraint_schema: key.and_then(|key| objects.schema_name(key.schema)),
            unique_constraint_name: key.map(|key| &key.name), match_option: if foreign.rules.matches_fully { "FULL" } else { "NONE" },
            update_rule: foreign.rules.on_update.words(), delete_rule: foreign.rules.on_delete.words());
        rows.amend(naming_constraint(objects, table, &constraint.name));
    }
}

fn routines(objects: &Objects, rows: &mut Rows) {
    for routine @ Routine { function, .. } in &objects.routines {
        let table = objects.relation_of_row_type(routine.result);
        let of = if let ([(_, only)], None) = (&function.results[..], table) { Some(*only) } else { None };
        row!(rows, routine_schema: objects.schema_name(routine.schema), routine_name: &routine.name, routine_type: function.kind(),
            data_type: of.map_or_else(|| if table.is_some() { "USER-DEFINED" } else { "record" }.to_owned(), data_type),
            type_udt_schema: table.map_or(Some("pg_catalog"), |table| objects.schema_name(table.schema)),
            type_udt_name: of.map_or_else(|| table.map_or("record", |table| &table.name).to_owned(), catalog_name),
            routine_body: if function.language == Language::Sql { "SQL" } else { "EXTERNAL" },
            routine_definition: function.body.as_str(), is_null_call: yes(function.strict),
            security_type: if function.is_definer { "DEFINER" } else { "INVOKER" },
            external_language: definitions::language(function).to_ascii_uppercase());
        rows.amend(naming_routine(objects, routine));
    }
}

fn parameters(objects: &Objects, rows: &mut Rows) {
    for routine in &objects.routines {
        for (argument, place) in routine.function.arguments.iter().zip(1_i64..) {
            let mode = if !argument.output {
                "IN"
            } else if argument.input {
                "INOUT"
            } else {
                "OUT"
            };
            row!(rows, ordinal_position: place, parameter_mode: mode, parameter_name: argument.name.as_deref(),
                data_type: data_type(argument.of), udt_name: catalog_name(argument.of),
                parameter_default: argument.default.as_ref().map(|source| default_text(source, argument.of)));
            rows.amend(naming_routine(objects, routine));
        }
    }
}

/// The standard takes each NOT NULL for a check, for which PostgreSQL makes up this name.
fn not_null_constraints(objects: &Objects) -> impl Iterator<Item = (&Relation, &Attribute, String)> {
    objects.tables().flat_map(|table| {
        let name = |column: &Attribute| format!("{}_{}_{}_not_null", table.schema, table.oid, column.number);
        table.columns.iter().filter(|column| column.not_null).map(move |column| (table, column, name(column)))
    })
}

fn naming_table(objects: &Objects, table: &Relation) -> [(&'static str, Value); 2] {
    [("table_schema", objects.schema_name(table.schema).into()), ("table_name", (&table.name).into())]
}

fn naming_constraint(objects: &Objects, table: &Relation, name: &str) -> [(&'static str, Value); 2] {
    [("constraint_schema", objects.schema_name(table.schema).into()), ("constraint_name", name.into())]
}

fn naming_routine(objects: &Objects, routine: &Routine) -> [(&'static str, Value); 2] {
    let name = format!("{}_{}", routine.name, routine.oid);
    [("specific_schema", objects.schema_name(routine.schema).into()), ("specific_name", name.into())]
}

fn is_writable(table: &Relation) -> bool {
    table.kind == 'r' && table.row_type != 0
}

pub(super) fn data_type(of: Type) -> String {
    match of {
        _ if of.element().is_some() => "ARRAY".to_owned(),
        Type::User(user) if !user.is_pseudo() => "USER-DEFINED".to_owned(),
        _ => of.to_string(),
    }
}

fn yes(truth: bool) -> &'static str {
    if truth { "YES" } else { "NO" }
}
