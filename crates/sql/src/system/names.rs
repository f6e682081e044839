//! Between the names of objects and their OIDs: the input and output of `regclass` and its kin.

use tidemark_value::{Modifier, Type, Value, array, is_aggregate, is_function};

use super::objects::{CATALOG_SCHEMA, Objects, Relation, Routine, TEMPORARY_SCHEMA, hashed_oid};
use super::tables::types::{self, PSEUDO_TYPES};
use crate::catalog::{Argument, identifiers, quoted, resolve_type};
use crate::error::{Checked, SqlError, fail, sqlstate, syntax_error};
use crate::syntax::parse_type_name;

/// No name of an object comes near this, and a type's name goes to the parser unpaid.
const TEXT_BYTES_MAX: usize = 4096;

/// The value of type `of`, or the array of them, for a name or a number.
pub fn look_up(objects: &Objects, of: Type, given: &Value) -> Checked<Value> {
    let oid = match given {
        Value::Text(text) => oid_named(objects, of, text)?,
        Value::Int(oid) => *oid as u32,
        _ if let Some(all) = given.as_array() => {
            return array::build(all.iter().map(|one| look_up(objects, of, one)).collect::<Checked<_>>()?);
        }
        _ => return Ok(given.clone()),
    };
    let name = match (of, given) {
        _ if oid == 0 => Some("-".to_owned()),
        (Type::Regclass, _) => objects.relation(oid).map(|relation| relation_name(objects, relation)),
        (Type::Regtype, _) => type_name(objects, oid, None),
        (Type::Regnamespace, _) => objects.schema_name(oid).map(quoted),
        (Type::Regrole, _) => objects.role(oid).map(|role| quoted(&role.name)),
        _ if let Some(routine) = objects.routine(oid) => Some(routine_name(objects, routine, of == Type::Regprocedure)),
        (_, Value::Text(built_in)) => identifiers(built_in, '.').and_then(|mut parts| parts.pop()),
        _ => None,
    };
    Ok(Value::reference(oid, name.unwrap_or_else(|| oid.to_string())))
}

/// As [`look_up`], but NULL if there is no such object.
pub fn look_up_if_any(objects: &Objects, of: Type, name: &Value) -> Checked<Value> {
    let kept = [sqlstate::SYNTAX_ERROR, sqlstate::INVALID_NAME, sqlstate::INSUFFICIENT_PRIVILEGE];
    match look_up(objects, of, name) {
        Err(error) if !kept.contains(&error.code) => Ok(Value::Null),
        found => found,
    }
}

pub fn oid_named(objects: &Objects, of: Type, text: &str) -> Checked<u32> {
    let missing = |code, what: &str, name: &str| fail(code, format!("{what} \"{name}\" does not exist"));
    if text.len() > TEXT_BYTES_MAX {
        return Err(invalid_name());
    }
    match of {
        Type::Regclass => {
            let (schema, name) = qualified(objects, text)?;
            let shown = schema
                .and_then(|schema| objects.schema_name(schema))
                .map_or(name.clone(), |schema| format!("{schema}.{name}"));
            let relation = objects.relation_named(schema, &name);
            if objects.caller.bars_temporary_tables && relation.is_some_and(|it| it.schema == TEMPORARY_SCHEMA) {
                return Err(crate::temporary::barred());
            }
            relation.map(|relation| relation.oid).ok_or_else(|| missing(sqlstate::UNDEFINED_TABLE, "relation", &shown))
        }
        Type::Regtype => type_named(objects, text),
        Type::Regnamespace => schema_named(objects, &single(text)?),
        Type::Regrole => {
            let name = single(text)?;
            objects
                .role_named(&name)
                .map(|role| role.oid)
                .ok_or_else(|| missing(sqlstate::UNDEFINED_OBJECT, "role", &name))
        }
        _ => routine_named(objects, text, of == Type::Regprocedure)?
            .ok_or_else(|| missing(sqlstate::UNDEFINED_FUNCTION, "function", text)),
    }
}

/// With its schema if its bare name would not find it.
pub fn relation_name(objects: &Objects, relation: &Relation) -> String {
    if objects.is_visible(relation) {
        quoted(&relation.name)
    } else {
        full_name(objects, relation.schema, &relation.name)
    }
}

pub fn full_name(objects: &Objects, schema: u32, name: &str) -> String {
    format!("{}.{}", quoted(objects.schema_name(schema).unwrap_or_default()), quoted(name))
}

/// As `format_type` gives it.
pub fn type_name(objects: &Objects, oid: u32, typmod: Option<i32>) -> Option<String> {
    if let Some(of) = Type::from_oid(oid).filter(|_| oid != 0) {
        return Some(typmod.map_or_else(|| of.to_string(), |typmod| Modifier::from_typmod(of, typmod).describe(of)));
    }
    let pseudo = PSEUDO_TYPES.iter().find(|&&(known, _)| known == oid).map(|&(_, name)| name.to_owned());
    pseudo.or_else(|| objects.user_type_name(oid))
}

/// A built-in function has no row in the catalog, and is known by its name alone.
pub fn built_in(name: &str) -> Value {
    Value::reference(hashed_oid(name), name)
}

pub fn schema_named(objects: &Objects, name: &str) -> Checked<u32> {
    objects
        .schema_named(name)
        .ok_or_else(|| fail(sqlstate::INVALID_SCHEMA_NAME, format!("schema \"{name}\" does not exist")))
}

fn type_named(objects: &Objects, text: &str) -> Checked<u32> {
    let written = parse_type_name(text)?;
    resolve_type(&written).map(|(of, _)| of.oid()).or_else(|error| {
        let pseudo = PSEUDO_TYPES.iter().find(|(_, name)| *name == written.name).map(|&(oid, _)| oid);
        let name = written.as_table();
        let schema = name.qualifier.map(|schema| schema_named(objects, &schema)).transpose()?;
        pseudo.or(objects.type_named(schema, &name.name).map(|oid| oid + u32::from(written.array))).ok_or(error)
    })
}

fn routine_named(objects: &Objects, text: &str, has_arguments: bool) -> Checked<Option<u32>> {
    let (name, inputs) = match text.trim_end().strip_suffix(')').and_then(|rest| rest.split_once('(')) {
        Some((name, list)) if has_arguments => {
            let types = list.split(',').filter(|written| !written.trim().is_empty());
            (name, Some(types.map(|written| type_named(objects, written)).collect::<Checked<Vec<_>>>()?))
        }
        None if has_arguments => {
            return Err(fail(sqlstate::INVALID_TEXT_REPRESENTATION, "expected a left parenthesis"));
        }
        _ => (text, None),
    };
    let (schema, name) = qualified(objects, name)?;
    let is_searched =
        |wanted| schema.map_or_else(|| objects.searched_schemas().any(|one| one == wanted), |only| only == wanted);
    let takes = |routine: &Routine, inputs: &Vec<u32>| {
        routine.function.inputs().map(|input| input.modifier().oid(input.of)).eq(inputs.iter().copied())
    };
    let mut found = objects.routines.iter().filter(|routine| {
        routine.name == name
            && is_searched(routine.schema)
            && inputs.as_ref().is_none_or(|inputs| takes(routine, inputs))
    });
    match (found.next(), found.next()) {
        (Some(_), Some(_)) if inputs.is_none() => {
            Err(fail(sqlstate::AMBIGUOUS_FUNCTION, format!("more than one function named \"{text}\"")))
        }
        (Some(routine), _) => Ok(Some(routine.oid)),
        (None, _) => {
            // Those that read and write types have one form each.
            let is_built_in = types::support_functions().contains(&name)
                || inputs.is_none() && (is_function(&name) || is_aggregate(&name));
            Ok((is_built_in && is_searched(CATALOG_SCHEMA)).then(|| hashed_oid(&name)))
        }
    }
}

pub fn routine_name(objects: &Objects, routine: &Routine, has_arguments: bool) -> String {
    let is_overloaded = || objects.routines.iter().any(|other| other.name == routine.name && other.oid != routine.oid);
    let is_plain =
        objects.searched_schemas().any(|schema| schema == routine.schema) && (has_arguments || !is_overloaded());
    let name = if is_plain { quoted(&routine.name) } else { full_name(objects, routine.schema, &routine.name) };
    let inputs: Vec<_> = routine.function.inputs().map(Argument::type_name).collect();
    if has_arguments { format!("{name}({})", inputs.join(",")) } else { name }
}

/// The schema, if one is named, and the name within it.
fn qualified(objects: &Objects, text: &str) -> Checked<(Option<u32>, String)> {
    match identifiers(text, '.').ok_or_else(invalid_name)?.as_slice() {
        [name] => Ok((None, name.clone())),
        [schema, name] | [_, schema, name] => Ok((Some(schema_named(objects, schema)?), name.clone())),
        [] => Err(invalid_name()),
        _ => Err(syntax_error(format!("improper qualified name (too many dotted names): {text}"))),
    }
}

fn single(text: &str) -> Checked<String> {
    identifiers(text, '.').filter(|parts| parts.len() == 1).and_then(|mut parts| parts.pop()).ok_or_else(invalid_name)
}

fn invalid_name() -> SqlError {
    fail(sqlstate::INVALID_NAME, "invalid name syntax")
}
