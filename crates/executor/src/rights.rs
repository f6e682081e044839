//! What a program's role may do.
//!
//! The role is read inside each run, from the catalog. So the leader takes no session's word for it, and a REVOKE or
//! DROP ROLE holds for every later transaction at a site that has adopted it, on any connection.

use minicbor::{Decode, Encode};
use tidemark_base::Access;
use tidemark_sql::{Error, Grantee, Group, Rights, Role};
use tidemark_value::{SqlError, sqlstate};

use crate::Statement;
use crate::errors::denied;

/// A role, as it was when a client proved its password.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Identity {
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub serial: u32,
    /// Whether the login would have been refused, had the role been an administrator then.
    #[n(2)]
    pub lacks_certificate: Option<bool>,
}

impl Identity {
    /// None if it has been dropped.
    pub fn role(&self, access: &mut dyn Access) -> Result<Option<Role>, Error> {
        Ok(Role::find(&self.name, access)?.filter(|role| role.serial == self.serial))
    }
}

/// No identity means the founder, who is in no catalog.
pub fn rights_of(identity: Option<&Identity>, access: &mut dyn Access) -> Result<Rights, Error> {
    let Some(identity @ Identity { name, .. }) = identity else { return Ok(Rights::ADMINISTRATOR) };
    let refuse =
        |why| SqlError::new(sqlstate::INSUFFICIENT_PRIVILEGE, format!("permission denied: role \"{name}\" {why}"));
    let role = identity.role(access)?.ok_or_else(|| refuse("does not exist any more"))?;
    if !role.may_work_at(access.placement(), access.site()) {
        return Err(refuse("may not work at this site").into());
    }
    let rights = Rights::of(role, access)?;
    if identity.lacks_certificate == Some(true) && rights.level == Rights::ADMINISTRATOR.level {
        return Err(refuse("has become an administrator, and must log in again with its client certificate").into());
    }
    Ok(rights)
}

/// What a role's statements are checked against, if its `rights` are limited. The grants are those of the position that `access`
/// reads at, as the tables are. So a role that has lost a privilege can read nothing that was written since.
pub fn grantee_of(
    identity: Option<&Identity>,
    rights: Rights,
    access: &mut dyn Access,
) -> Result<Option<Grantee>, Error> {
    let Some(identity) = identity.filter(|_| rights.is_limited) else { return Ok(None) };
    let grantee = identity.role(access)?.map(|role| Grantee::of(role, |name| Role::find(name, access)));
    Ok(Some(grantee.transpose()?.unwrap_or_default()))
}

/// Refuses by a statement's first word, so that it is refused even if it would change nothing. Safety does not rest on
/// this, but on the engine, which goes by what the statement compiled to, and on the guard, which sees every write.
pub fn check(statement: &Statement, rights: Rights) -> Result<(), SqlError> {
    match rights.level {
        Group::Administrator => Ok(()),
        // These may be for a temporary table, which only the engine can tell.
        Group::Writer if !rights.is_limited && statement.starts_with(&["CREATE", "DROP", "TRUNCATE"]).is_some() => {
            Ok(())
        }
        _ if statement.changes_schema() => Err(denied(Group::Administrator)),
        Group::Reader if statement.is_write() => Err(denied(Group::Writer)),
        _ => Ok(()),
    }
}
