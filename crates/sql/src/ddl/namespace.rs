//! `CREATE SCHEMA` and `DROP SCHEMA`.

use super::dependents::{Removal, objects_depend};
use super::{Statement, excuse};
use crate::catalog::{Catalog, Function, Namespace, split_name};
use crate::error::{Error, Result, fail, sqlstate, unsupported};

pub fn create(
    name: &str,
    owner: &Option<String>,
    if_not_exists: bool,
    statement: &mut Statement,
    catalog: &mut Catalog,
) -> Result {
    super::owner::require_administrator(owner, statement, catalog)?;
    if name.starts_with("pg_") {
        return Err(fail(sqlstate::RESERVED_NAME, format!("unacceptable schema name \"{name}\"")).into());
    }
    if name.contains('.') {
        return Err(unsupported("a dot in a schema's name", "Use an underscore.").into());
    }
    if catalog.schema(name)?.is_some() || matches!(name, "tidemark" | "information_schema") {
        // Tools drop `public` and make it again, to start afresh. It is always there.
        let is_remade = name == crate::catalog::PUBLIC && contents(name, catalog)?.is_empty();
        let error = fail(sqlstate::DUPLICATE_SCHEMA, format!("schema \"{name}\" already exists"));
        return Ok(excuse(if_not_exists || is_remade, error, statement.notices)?);
    }
    let serial = catalog.new_table_id("")?.serial;
    Ok(catalog.put_schema(Namespace { name: name.to_owned(), serial, comment: None })?)
}

pub fn drop(name: &str, if_exists: bool, cascade: bool, statement: &mut Statement, catalog: &mut Catalog) -> Result {
    if let Err(error) = Error::apart(catalog.existing_schema(name))? {
        return Ok(excuse(if_exists && error.code == sqlstate::INVALID_SCHEMA_NAME, error, statement.notices)?);
    }
    let contents = contents(name, catalog)?;
    if !cascade && !contents.is_empty() {
        return Err(objects_depend(&[format!("schema {name} is not empty")]).into());
    }
    contents.tables.iter().try_for_each(|table| statement.require_no_cursor(table, "drop", catalog))?;
    let mut contents = contents;
    let types = std::mem::take(&mut contents.types);
    contents.carry_out(true, catalog, statement.notices)?;
    let types = types.iter().filter_map(|it| catalog.stored_type(&it.name).transpose()).collect::<Result<_>>()?;
    super::user_type::drop_all(types, true, statement, catalog)?;
    Ok(catalog.remove_schema(name)?)
}

fn contents(schema: &str, catalog: &mut Catalog) -> Result<Removal> {
    let is_inside = |name: &str| split_name(name).0 == schema;
    Ok(Removal {
        types: catalog.stored_types()?.into_iter().filter(|it| is_inside(&it.name)).collect(),
        tables: catalog.tables()?.into_iter().filter(|it| is_inside(&it.name)).collect(),
        sequences: catalog.sequences()?.into_iter().filter(|it| is_inside(&it.name)).collect(),
        views: catalog.views()?.into_iter().map(|view| view.name).filter(|name| is_inside(name)).collect(),
        functions: catalog.all_functions()?.iter().filter(|it| is_inside(&it.name)).map(Function::signature).collect(),
    })
}
