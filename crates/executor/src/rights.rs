//! What a program's role may do.
//!
//! The role is read inside each run, from the catalog. So the leader takes no session's word for it, and a REVOKE or
//! DROP ROLE holds for every later transaction at a site that has adopted it, on any connection.

use minicbor::{Decode, Encode};
use tidemark_base::Access;
use tidemark_sql::{Error, Rights, Role};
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
}

/// No identity means the founder, who is in no catalog.
pub fn rights_of(identity: Option<&Identity>, access: &mut dyn Access) -> Result<Rights, Error> {
    let Some(Identity { name, serial }) = identity else { return Ok(Rights::Administrator) };
    let refuse =
        |why| SqlError::new(sqlstate::INSUFFICIENT_PRIVILEGE, format!("permission denied: role \"{name}\" {why}"));
    let role = Role::find(name, access)?.filter(|role| role.serial == *serial);
    let role = role.ok_or_else(|| refuse("does not exist any more"))?;
    let hint = "An administrator can GRANT tidemark_reader or tidemark_writer to it.";
    Ok(role.rights().ok_or_else(|| refuse("is in no group").with_hint(hint))?)
}

/// Refuses by a statement's first word, so that it is refused even if it would change nothing. Safety does not rest on
/// this, but on the guard, which sees every write.
pub fn check(statement: &Statement, rights: Rights) -> Result<(), SqlError> {
    match rights {
        Rights::Administrator => Ok(()),
        _ if statement.changes_schema() => Err(denied(Rights::Administrator)),
        Rights::Reader if statement.is_write() => Err(denied(Rights::Writer)),
        _ => Ok(()),
    }
}
