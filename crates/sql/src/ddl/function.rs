//! `CREATE FUNCTION` and `DROP FUNCTION`.

use super::dependents::Removal;
use super::{Statement, excuse};
use crate::{Error, Tag};
use std::sync::Arc;
use tidemark_value::Modifier;

use tidemark_value::{Type, is_aggregate, is_function};

use super::texts::{self, Holder, Watch};
use crate::catalog::{Argument, Catalog, Function, Grants, Language, Signature, Table, own_name};
use crate::compile::{Binding, Setting, calls_in_argument_default, compile_function, literals_of_argument};
use crate::error::{Checked, Result, fail, sqlstate, unsupported};
use crate::syntax::schema_tree::CreateFunction;
use crate::syntax::tree::{Name, TypeName};

/// PostgreSQL's limit.
const ARGUMENTS_MAX: usize = 100;

fn define(written: &CreateFunction, catalog: &mut Catalog) -> Result<Function> {
    let name = &catalog.new_name(&written.name)?;
    let language = match written.language.to_ascii_lowercase().as_str() {
        "plpgsql" => Language::PlPgSql,
        "sql" => Language::Sql,
        other => return Err(unsupported(format!("language {other:.63}"), "Use plpgsql or sql.").into()),
    };
    let mut arguments = arguments(written, catalog)?;
    for argument in &mut arguments {
        let pin = |source| texts::pin_written(source, &Setting::NewValue(argument.of), None, catalog);
        argument.default = argument.default.as_deref().map(pin).transpose()?;
    }
    let is_trigger = written.returns.as_ref().is_some_and(|it| it.name == "trigger" && !it.array);
    if is_trigger && (language == Language::Sql || !arguments.is_empty() || written.returns_set) {
        return Err(fail(
            sqlstate::INVALID_FUNCTION_DEFINITION,
            "a trigger function must be in PL/pgSQL, and have no declared arguments",
        )
        .into());
    }
    let table = returned_table(
        written.returns.as_ref().filter(|_| !is_trigger && arguments.iter().all(|one| !one.output)),
        catalog,
    )?;
    let resolve = |it| if is_trigger { Ok((Type::trigger(), Modifier::None)) } else { catalog.resolve_type(it) };
    let returned = written.returns.as_ref().map(resolve).transpose()?;
    let results = match &table {
        None if written.is_procedure && arguments.iter().all(|one| !one.output) => vec![(None, Type::Void)],
        Some(table) => table.as_results(),
        None => results(returned.map(|(of, _)| of), &arguments)?,
    };
    let domain = returned.and_then(domain_of).filter(|_| arguments.iter().all(|one| !one.output));
    let CreateFunction { returns_set, strict, volatile, .. } = *written;
    let returned_row = table.as_ref().map(|table| table.row_type()).transpose()?;
    let (body, returned_table) = (written.body.clone(), table.map(|table| table.name.clone()));
    Ok(Function {
        name: name.to_owned(),
        arguments,
        results,
        returned_table,
        returns_set,
        language,
        strict,
        volatile,
        body,
        comment: None,
        is_definer: written.is_definer,
        search_path: written.search_path.clone(),
        grants: Grants::default(),
        is_revoked_from_public: false,
        domain,
        returned_row,
        is_procedure: written.is_procedure,
        is_immutable: written.is_immutable,
        extension: None,
    })
}

pub fn create(written: &CreateFunction, checks_body: bool, catalog: &mut Catalog) -> Result {
    let function = define(written, catalog)?;
    let name = &function.name;

    // Every stored text compiles, so none calls a name that is new. That spares a large schema most searches.
    let is_new = !is_builtin(own_name(name)) && catalog.functions(name)?.is_empty();
    let mut callers = if is_new { Watch(vec![]) } else { Watch::of_names(&[name], catalog)? };
    callers.0.retain(|(holder, _)| !matches!(holder, Holder::Argument(other, _) if *other == function.signature()));
    let (mut functions, mut has_grants) = (catalog.functions(name)?, false);
    match functions.iter_mut().find(|other| other.input_types() == function.input_types()) {
        None => functions.push(function.clone()),
        Some(old) if !old.inputs().map(domain_oid).eq(function.inputs().map(domain_oid)) => {
            let what = format!("a second function {name} whose arguments differ only in their domains");
            return Err(unsupported(what, "Give it another name, or drop the first.").into());
        }
        Some(old) if written.or_replace => {
            check_replacement(old, &function)?;
            super::extension::require_no_part(&old.signature(), catalog)?;
            if old.behaviour() != function.behaviour() || old.search_path != function.search_path {
                require_uncalled(old, &callers, |it| matches!(it, Holder::Index { .. }))?;
            }
            if old.is_immutable && !function.is_immutable {
                // Such a column could not be made again from a backup.
                require_uncalled(old, &callers, |it| matches!(it, Holder::Generation { .. }))?;
            }
            let Function { comment, grants, is_revoked_from_public, .. } = old.clone();
            has_grants = grants != Grants::default();
            *old = Function { comment, grants, is_revoked_from_public, ..function.clone() };
        }
        Some(_) => {
            let message = format!("function \"{name}\" already exists with same argument types");
            return Err(fail(sqlstate::DUPLICATE_FUNCTION, message).into());
        }
    }
    super::index_form::require_no_rival_in_any(name, catalog)?;
    // It is stored first, because its body may call it.
    catalog.put_functions(name, functions)?;
    if has_grants {
        super::grant::note_write_grants(catalog)?;
    }
    callers.require_unchanged("a function", catalog)?;
    // Defaults are checked either way. One that calls its own function could never be made again from a backup.
    for argument in &function.arguments {
        super::texts::require_lasting(literals_of_argument(argument, catalog.access)?, catalog)?;
        if calls_in_argument_default(argument, catalog.access)?.contains(&function.signature()) {
            return Err(unsupported("a default that calls its own function", "Pass the argument.").into());
        }
    }
    if checks_body && written.checks_body {
        compile_function(&function, Default::default(), catalog.access, &mut vec![])?;
    }
    Ok(())
}

/// Whether a call by this name may compile although no user has made such a function.
pub fn is_builtin(name: &str) -> bool {
    const OTHERS: &str = "coalesce greatest least nullif generate_series unnest current_timestamp version";
    let is_other = name.starts_with("pg_") || OTHERS.split(' ').any(|other| other == name);
    is_other
        || is_function(name)
        || is_aggregate(name)
        || crate::system::is_function(name)
        || Type::from_name(name, &[]).is_ok()
}

pub fn drop_all(
    functions: &[(Name, Option<Vec<TypeName>>)],
    are_procedures: Option<bool>,
    if_exists: bool,
    cascade: bool,
    statement: &mut Statement,
    catalog: &mut Catalog,
) -> Result<Tag> {
    let mut removal = Removal::default();
    for (name, types) in functions {
        let missing = || fail(sqlstate::UNDEFINED_FUNCTION, format!("function {} does not exist", name.name));
        match Error::apart(find(name, types.as_deref(), catalog))? {
            Ok(Some(function)) => {
                super::extension::require_no_part(&function, catalog)?;
                let found = catalog.functions(&function.name)?.into_iter().find(|it| it.signature() == function);
                if let Some(found) = found.filter(|it| are_procedures == Some(!it.is_procedure)) {
                    return Err(fail(
                        if types.is_some() { sqlstate::WRONG_OBJECT_TYPE } else { sqlstate::UNDEFINED_FUNCTION },
                        format!("{function} is a {}", found.kind().to_lowercase()),
                    )
                    .into());
                }
                removal.functions.push(function);
            }
            Ok(None) => excuse(if_exists, missing(), statement.notices)?,
            // One of its types may be missing too.
            Err(error) => excuse(if_exists && error.code == sqlstate::UNDEFINED_OBJECT, error, statement.notices)?,
        }
    }
    removal.carry_out(cascade, catalog, statement.notices).map(|()| match are_procedures {
        Some(true) => Tag::DropProcedure,
        Some(false) => Tag::DropFunction,
        None => Tag::DropRoutine,
    })
}

/// The function that `DROP FUNCTION` means, if there is one.
pub fn find(name: &Name, types: Option<&[TypeName]>, catalog: &mut Catalog) -> Result<Option<Signature>> {
    let functions = catalog.functions_written_as(name)?;
    let Some(types) = types else {
        let ambiguous = || fail(sqlstate::AMBIGUOUS_FUNCTION, format!("function name \"{name}\" is not unique"));
        return if functions.len() > 1 {
            Err(ambiguous().into())
        } else {
            Ok(functions.first().map(Function::signature))
        };
    };
    let types = types.iter().map(|written| catalog.resolve_type(written)).collect::<Result<Vec<_>>>()?;
    let are_written = |arguments: Vec<&Argument>| {
        // An earlier release's backup names a function by its base types.
        let is_written = |(it, &(of, modifier)): (&&Argument, &(Type, Modifier))| {
            it.of == of && (catalog.is_restoring || domain_oid(it) == modifier.domain(of).map(|(it, _)| it.oid))
        };
        arguments.len() == types.len() && arguments.iter().zip(&types).all(is_written)
    };
    // A procedure may be named with or without its outputs.
    let without_outputs =
        || functions.iter().find(|it| are_written(it.arguments.iter().filter(|it| it.input).collect()));
    Ok(functions.iter().find(|it| are_written(it.inputs().collect())).or_else(without_outputs).map(Function::signature))
}

fn domain_oid(argument: &Argument) -> Option<u32> {
    argument.modifier().domain(argument.of).map(|(domain, _)| domain.oid)
}

/// Of a modifier, a function keeps only that.
fn domain_of((of, modifier): (Type, Modifier)) -> Option<Modifier> {
    modifier.domain(of).map(|_| modifier)
}

fn arguments(function: &CreateFunction, catalog: &mut Catalog) -> Result<Vec<Argument>> {
    if function.arguments.len() > ARGUMENTS_MAX {
        let message = format!("functions cannot have more than {ARGUMENTS_MAX} arguments");
        return Err(fail(sqlstate::TOO_MANY_ARGUMENTS, message).into());
    }
    let mut arguments: Vec<Argument> = Vec::new();
    for written in &function.arguments {
        let (input, output, default) = (written.input, written.output, written.default.clone());
        if let Some(name) = &written.name {
            let may_share =
                |other: &Argument| function.language == "sql" && other.input != input && other.output != output;
            if arguments.iter().any(|other| other.name == written.name && !may_share(other)) {
                let message = format!("parameter name \"{name}\" used more than once");
                return Err(fail(sqlstate::INVALID_FUNCTION_DEFINITION, message).into());
            }
        }
        let follows_default = arguments.iter().any(|earlier| earlier.default.is_some());
        if if input { follows_default && default.is_none() } else { default.is_some() } {
            let message = "only the last input parameters can have default values";
            return Err(fail(sqlstate::INVALID_FUNCTION_DEFINITION, message).into());
        }
        let (of, modifier) = catalog.resolve_type(&written.type_name)?;
        if input && of.user().is_some_and(|user| user.is_pseudo()) {
            return Err(unsupported(format!("an argument of type {of}"), "Use a composite type, or jsonb.").into());
        }
        arguments.push(Argument {
            name: written.name.clone(),
            of,
            input,
            output,
            default,
            domain: domain_of((of, modifier)),
        });
    }
    Ok(arguments)
}

/// The table that a result type names, if it names no type.
fn returned_table(returns: Option<&TypeName>, catalog: &mut Catalog) -> Result<Option<Arc<Table>>> {
    match returns {
        Some(written)
            if let (Type::User(row), _) = catalog.resolve_type(written)?
                && crate::system::is_hashed_oid(row.oid) =>
        {
            catalog.table(&row.name)
        }
        _ => Ok(None),
    }
}

fn results(returns: Option<Type>, arguments: &[Argument]) -> Result<Vec<(Option<String>, Type)>> {
    let mut outputs: Vec<_> = arguments.iter().filter(|one| one.output).map(|one| (one.name.clone(), one.of)).collect();
    if outputs.len() > 1 {
        for ((name, _), number) in outputs.iter_mut().zip(1..) {
            name.get_or_insert_with(|| format!("column{number}"));
        }
    }
    let mismatch = || fail(sqlstate::INVALID_FUNCTION_DEFINITION, "function result type must match its OUT parameters");
    Ok(match (returns, &outputs[..]) {
        (None, []) => {
            return Err(fail(sqlstate::INVALID_FUNCTION_DEFINITION, "function result type must be specified").into());
        }
        (None, _) => outputs,
        (Some(of), [(_, only)]) if of == *only => outputs,
        (Some(of), [_, _, ..]) if of == Type::record() => outputs,
        (Some(_), [_, ..]) => return Err(mismatch().into()),
        (Some(of), []) => vec![(None, of)],
    })
}

/// The entries that it has given would no longer be found.
fn require_uncalled(function: &Function, callers: &Watch, counts: fn(&Holder) -> bool) -> Result {
    let call = Binding::Function(function.signature());
    let caller = callers.0.iter().find(|(it, meaning)| counts(it) && meaning.bindings.contains(&call));
    caller.map_or(Ok(()), |(holder, _)| Err(holder.refusal("a function")))
}

fn check_replacement(old: &Function, new: &Function) -> Checked<()> {
    if old.is_procedure != new.is_procedure {
        return Err(fail(sqlstate::WRONG_OBJECT_TYPE, "cannot change routine kind"));
    }
    let types = |function: &Function| function.results.iter().map(|(_, of)| *of).collect::<Vec<_>>();
    let pairs = || old.inputs().zip(new.inputs());
    let problem = if old.returns_set != new.returns_set
        || old.returned_table != new.returned_table
        || types(old) != types(new)
        || old.results.len() > 1 && old.results != new.results
    {
        "change return type of"
    } else if pairs().any(|(old, new)| old.name.is_some() && old.name != new.name) {
        "change name of an input parameter of"
    } else if pairs().any(|(old, new)| old.default.is_some() && new.default.is_none()) {
        "remove parameter defaults from"
    } else {
        return Ok(());
    };
    Err(fail(sqlstate::INVALID_FUNCTION_DEFINITION, format!("cannot {problem} existing function"))
        .with_hint(format!("Use DROP FUNCTION {} first.", old.signature())))
}
