//! Roles: who may log in, and what each may do.
//!
//! A role is a row of the catalog, so it is in force at every site from one position on, like a table. The one
//! exception is the **founder**, the administrator of the secrets file, who has no row and so can never be locked out.
//!
//! This module keeps roles. It enforces nothing: that is for whoever gives a statement its [`Access`].

mod change;
mod syntax;
mod verifier;

use bytes::Bytes;
pub use change::run;
use serde::{Deserialize, Serialize};
pub use syntax::{RoleStatement, parse};
use tidemark_base::{Access, Stop};
pub use verifier::Verifier;

use crate::catalog::{LAST_ROLE_SERIAL, ROLE, key, scan, unreadable};
use crate::error::{Checked, Result, fail, sqlstate};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Role {
    pub name: String,
    /// Never reused, so a role that is dropped and made again inherits neither connections nor request ids.
    pub serial: u32,
    pub can_log_in: bool,
    pub verifier: Option<Verifier>,
    pub(crate) is_superuser: bool,
    /// In order, each once.
    pub(crate) groups: Vec<Rights>,
}

/// Each includes the ones before it, and is given by membership of one built-in group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rights {
    Reader,
    Writer,
    Administrator,
}

/// The form on disk. A new form is a new variant at the end.
#[derive(Serialize, Deserialize)]
enum Entry {
    RoleV1(Role),
    LastSerialV1(u32),
}

impl Role {
    pub fn find(name: &str, access: &mut dyn Access) -> Result<Option<Self>> {
        Ok(access.get(&key(ROLE, name))?.map(|row| Self::decode(&row.value)).transpose()?)
    }

    /// None if it has been granted nothing.
    pub fn rights(&self) -> Option<Rights> {
        if self.is_superuser { Some(Rights::Administrator) } else { self.groups.last().copied() }
    }

    /// By name.
    pub(crate) fn all(access: &mut dyn Access) -> Result<Vec<Self>> {
        scan(ROLE, access)?.iter().map(|value| Ok(Self::decode(value)?)).collect()
    }

    fn new(name: &str, access: &mut dyn Access) -> Result<Self> {
        let last = match access.get(&key(LAST_ROLE_SERIAL, ""))?.map(|row| postcard::from_bytes(&row.value)) {
            None => 0,
            Some(Ok(Entry::LastSerialV1(last))) => last,
            Some(_) => return Err(unreadable().into()),
        };
        let serial =
            last.checked_add(1).ok_or_else(|| fail(sqlstate::PROGRAM_LIMIT_EXCEEDED, "every role id has been used"))?;
        write(key(LAST_ROLE_SERIAL, ""), &Entry::LastSerialV1(serial), access)?;
        Ok(Self { name: name.to_owned(), serial, ..Self::default() })
    }

    fn save(self, access: &mut dyn Access) -> Result<(), Stop> {
        write(key(ROLE, &self.name), &Entry::RoleV1(self), access)
    }

    fn delete(self, access: &mut dyn Access) -> Result<(), Stop> {
        access.delete(key(ROLE, &self.name))
    }

    fn decode(value: &[u8]) -> Checked<Self> {
        match postcard::from_bytes(value) {
            Ok(Entry::RoleV1(role)) => Ok(role),
            _ => Err(unreadable()),
        }
    }
}

impl Rights {
    pub const ALL: [Self; 3] = [Self::Reader, Self::Writer, Self::Administrator];

    pub fn group(self) -> &'static str {
        match self {
            Self::Reader => "tidemark_reader",
            Self::Writer => "tidemark_writer",
            Self::Administrator => "tidemark_admin",
        }
    }
}

fn write(key: Bytes, entry: &Entry, access: &mut dyn Access) -> Result<(), Stop> {
    access.put(key, postcard::to_stdvec(entry).expect("an entry is plain data").into()).map(drop)
}
