//! `ALTER ... OWNER TO`, which `pg_dump` writes for each object.
//!
//! Objects have no owners: any administrator may change any of them, and a view or a definer function has an administrator's
//! rights. Giving one to an administrator therefore changes nothing. Giving it to a weaker role would confine it in PostgreSQL,
//! so that is refused.

use super::grant::existing_function;
use super::{Statement, excuse, missing};
use crate::catalog::Catalog;
use crate::error::{Result, sqlstate, unsupported};
use crate::role::{Group, Rights, Role};
use crate::syntax::schema_tree::Owned;

/// No `owner` means the role that runs the statement.
pub fn change(object: &Owned, owner: &Option<String>, statement: &mut Statement, catalog: &mut Catalog) -> Result {
    match object {
        Owned::Relation { name, if_exists } if catalog.locate(name)?.is_none() => {
            let error = missing(sqlstate::UNDEFINED_TABLE, "relation", &name.name);
            return Ok(excuse(*if_exists, error, statement.notices)?);
        }
        Owned::Relation { .. } => {}
        Owned::Function(name, types) => drop(existing_function(name, types.as_deref(), catalog)?),
        Owned::Schema(name) => drop(catalog.existing_schema(name)?),
    }
    require_administrator(owner, statement, catalog)
}

pub fn require_administrator(owner: &Option<String>, statement: &Statement, catalog: &mut Catalog) -> Result {
    let Some(owner) = owner.as_deref().filter(|&owner| owner != statement.engine.founder()) else { return Ok(()) };
    let level = match (Group::named(owner), Role::find(owner, catalog.access)?) {
        (Some(group), _) => group,
        (None, Some(role)) => Rights::of(role, catalog.access)?.level,
        (None, None) => return Err(missing(sqlstate::UNDEFINED_OBJECT, "role", owner).into()),
    };
    let hint = "Every object has an administrator's rights. Use GRANT, and dump with --no-owner.";
    if level == Group::Administrator {
        Ok(())
    } else {
        Err(unsupported("an owner who is no administrator", hint).into())
    }
}
