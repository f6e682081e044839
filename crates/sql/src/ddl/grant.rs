//! `GRANT` and `REVOKE` on tables, views, sequences and functions, and `ALTER FUNCTION`, which bears on what a grant allows.

use crate::catalog::Sequence;
use std::collections::BTreeSet;

use super::{function, missing};
use crate::Tag;
use crate::catalog::{Catalog, EVERY_ROLE, Function, Grants, Privilege, Signature, split_name};
use crate::compile::compile_function;
use crate::error::{Error, Result, fail, sqlstate, unsupported};
use crate::plan::Unit;
use crate::role::{Group, PUBLIC_ROLE, Role};
use crate::syntax::schema_tree::{FunctionChange, Grant, GrantedOn};
use crate::syntax::tree::{Name, TypeName};

pub fn run(grant: &Grant, founder: &str, catalog: &mut Catalog) -> Result<Tag> {
    let mut roles = Vec::new();
    for name in &grant.roles {
        roles.extend(serial_of(name, grant, founder, catalog)?);
    }
    let change = |grants: &mut Grants| {
        for &privilege in &grant.privileges {
            roles.iter().for_each(|&role| grants.set(privilege, role, grant.is_grant));
        }
    };
    let change_function = |function: &mut Function| {
        change(&mut function.grants);
        function.is_revoked_from_public |= !grant.is_grant && roles.contains(&EVERY_ROLE);
    };
    let change_sequence = |mut sequence: Sequence, catalog: &mut Catalog| -> Result {
        change(&mut sequence.grants);
        Ok(catalog.put_sequence(sequence)?)
    };
    match &grant.on {
        GrantedOn::Relations(names) => {
            for name in names {
                let found = catalog.locate(name)?;
                let found = found.ok_or_else(|| missing(sqlstate::UNDEFINED_TABLE, "relation", &name.name))?;
                match catalog.sequence(&found)? {
                    Some(sequence) if grant.privileges == [Privilege::Select] => change_sequence(sequence, catalog)?,
                    Some(_) => {
                        let hint = "Write ON SEQUENCE, with SELECT or USAGE. setval takes a role in tidemark_writer.";
                        return Err(unsupported("changing this privilege on a sequence", hint).into());
                    }
                    None => change_relation(&found, change, catalog)?,
                }
            }
        }
        GrantedOn::RelationsIn(schemas) => {
            let tables = catalog.tables()?.into_iter().map(|table| table.name.clone());
            let all = Vec::from_iter(tables.chain(catalog.views()?.into_iter().map(|view| view.name)));
            require_schemas(schemas, catalog)?;
            for name in all.iter().filter(|name| is_in(name, schemas)) {
                change_relation(name, change, catalog)?;
            }
        }
        GrantedOn::Functions(functions) => {
            for (name, types) in functions {
                let signature = existing_function(name, types.as_deref(), catalog)?;
                catalog.change_function(&signature, change_function)?;
            }
        }
        GrantedOn::FunctionsIn(schemas, are_procedures) => {
            let is_of_kind = |it: &Function| are_procedures.is_none_or(|wanted| it.is_procedure == wanted);
            require_schemas(schemas, catalog)?;
            for function in catalog
                .all_functions()?
                .iter()
                .filter(|function| is_in(&function.name, schemas) && is_of_kind(function))
            {
                catalog.change_function(&function.signature(), change_function)?;
            }
        }
        GrantedOn::Sequences(names) => {
            for name in names {
                let found = catalog.locate(name)?;
                let found = found.ok_or_else(|| missing(sqlstate::UNDEFINED_TABLE, "relation", &name.name))?;
                let other = || fail(sqlstate::WRONG_OBJECT_TYPE, format!("\"{}\" is not a sequence", name.name));
                change_sequence(catalog.sequence(&found)?.ok_or_else(other)?, catalog)?;
            }
        }
        GrantedOn::SequencesIn(schemas) => {
            require_schemas(schemas, catalog)?;
            for sequence in catalog.sequences()?.into_iter().filter(|sequence| is_in(&sequence.name, schemas)) {
                change_sequence(sequence, catalog)?;
            }
        }
        GrantedOn::Schemas(schemas) => require_schemas(schemas, catalog)?,
        GrantedOn::Unguarded => {}
    }
    note_write_grants(catalog)?;
    Ok(if grant.is_grant { Tag::Grant } else { Tag::Revoke })
}

pub fn alter_function(
    name: &Name,
    types: Option<&[TypeName]>,
    change: &FunctionChange,
    catalog: &mut Catalog,
) -> Result<Tag> {
    let signature = existing_function(name, types, catalog)?;
    super::extension::require_no_part(&signature, catalog)?;
    catalog.change_function(&signature, |function| {
        function.is_definer = change.is_definer.unwrap_or(function.is_definer);
        function.search_path = change.search_path.clone().unwrap_or(function.search_path.take());
    })?;
    let is_procedure =
        catalog.functions(&signature.name)?.iter().any(|it| it.signature() == signature && it.is_procedure);
    if change.expects_procedure == Some(true) && !is_procedure {
        return Err(crate::error::fail(sqlstate::WRONG_OBJECT_TYPE, format!("{signature} is not a procedure")).into());
    }
    note_write_grants(catalog).map(|()| match change.expects_procedure {
        None => Tag::AlterRoutine,
        _ if is_procedure => Tag::AlterProcedure,
        _ => Tag::AlterFunction,
    })
}

/// Tells each role whether some grant lets it write, so that a session need not look at every object to learn that.
pub fn note_write_grants(catalog: &mut Catalog) -> Result {
    let mut writers = BTreeSet::new();
    for table in catalog.tables()? {
        writers.extend(table.grants.iter().filter(|(privilege, _)| privilege.changes_rows()).map(|(_, role)| role));
    }
    for sequence in catalog.sequences()? {
        writers.extend(sequence.grants.iter().filter(|(privilege, _)| privilege.changes_rows()).map(|(_, role)| role));
    }
    for function in catalog.all_functions()?.iter().filter(|function| function.is_definer && function.volatile) {
        if function.grants.iter().any(|(_, role)| !writers.contains(&role)) && may_have_effects(function, catalog)? {
            writers.extend(function.grants.iter().map(|(_, role)| role));
        }
    }
    Role::set_write_grants(&writers, catalog.access)
}

/// False for one that plainly only reads, and is `VOLATILE` because that is the default. What it calls, or lacks, may change later.
fn may_have_effects(function: &Function, catalog: &mut Catalog) -> Result<bool> {
    let Ok(routine) = Error::apart(compile_function(function, Default::default(), catalog.access, &mut vec![]))? else {
        return Ok(true);
    };
    let Unit { writes, draws, locks_rows, calls_advisory_locks, signals, has_failing_step, callees, .. } = routine.unit;
    Ok(writes || draws || locks_rows || calls_advisory_locks || signals || has_failing_step || !callees.is_empty())
}

pub fn existing_function(name: &Name, types: Option<&[TypeName]>, catalog: &mut Catalog) -> Result<Signature> {
    let missing = || fail(sqlstate::UNDEFINED_FUNCTION, format!("function {name} does not exist"));
    Ok(function::find(name, types, catalog)?.ok_or_else(missing)?)
}

/// None for a name on which the statement has no effect, because it has every privilege already.
fn serial_of(name: &str, grant: &Grant, founder: &str, catalog: &mut Catalog) -> Result<Option<u32>> {
    let group = if name == founder { Some(Group::Administrator) } else { Group::named(name) };
    let adds_nothing = |group| group >= Group::Writer || grant.privileges.iter().all(|&it| it == Privilege::Select);
    match group {
        Some(group) if grant.is_grant && adds_nothing(group) => Ok(None),
        Some(_) => {
            let hint =
                "Its rights are the same on every object. Make a role of your own, and grant that to its members.";
            Err(unsupported(format!("changing the privileges of {name}"), hint).into())
        }
        None if name == PUBLIC_ROLE => Ok(Some(EVERY_ROLE)),
        None => match Role::find(name, catalog.access)? {
            Some(role) => Ok(Some(role.serial)),
            None => Err(missing(sqlstate::UNDEFINED_OBJECT, "role", name).into()),
        },
    }
}

fn change_relation(name: &str, change: impl Fn(&mut Grants), catalog: &mut Catalog) -> Result {
    if catalog.table(name)?.is_some() {
        catalog.change_table(name, |table| change(&mut table.grants))
    } else if let Some(mut view) = catalog.view(name)? {
        change(&mut view.grants);
        Ok(catalog.put_view(view)?)
    } else {
        Err(fail(sqlstate::WRONG_OBJECT_TYPE, format!("\"{name}\" is an index")).into())
    }
}

fn require_schemas(schemas: &[String], catalog: &mut Catalog) -> Result {
    schemas.iter().try_for_each(|schema| catalog.existing_schema(schema).map(drop))
}

fn is_in(name: &str, schemas: &[String]) -> bool {
    schemas.iter().any(|schema| schema == split_name(name).0)
}
