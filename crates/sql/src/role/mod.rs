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
use minicbor::{Decode, Encode};
pub use syntax::{Attribute, Password, RoleStatement};
use tidemark_base::{Access, Stop, encoding};
pub use verifier::Verifier;

use crate::catalog::{LAST_ROLE_SERIAL, ROLE, key, scan, unreadable};
use crate::error::{Checked, Result, fail, sqlstate};

#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct Role {
    #[n(0)]
    pub name: String,
    /// Never reused, so a role that is dropped and made again inherits neither connections nor request ids.
    #[n(1)]
    pub serial: u32,
    #[n(2)]
    pub can_log_in: bool,
    #[n(3)]
    pub verifier: Option<Verifier>,
    #[n(4)]
    pub(crate) is_superuser: bool,
    /// In order, each once.
    #[n(5)]
    pub(crate) groups: Vec<Rights>,
}

/// Each includes the ones before it, and is given by membership of one built-in group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
pub enum Rights {
    #[n(0)]
    Reader,
    #[n(1)]
    Writer,
    #[n(2)]
    Administrator,
}

/// What a row of the catalog holds for roles.
#[derive(Encode, Decode)]
enum Entry {
    #[n(0)]
    Role(#[n(0)] Role),
    #[n(1)]
    LastSerial(#[n(0)] u32),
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
        let last = match access.get(&key(LAST_ROLE_SERIAL, ""))?.map(|row| encoding::decode(&row.value)) {
            None => 0,
            Some(Ok(Entry::LastSerial(last))) => last,
            Some(_) => return Err(unreadable().into()),
        };
        let serial =
            last.checked_add(1).ok_or_else(|| fail(sqlstate::PROGRAM_LIMIT_EXCEEDED, "every role id has been used"))?;
        write(key(LAST_ROLE_SERIAL, ""), &Entry::LastSerial(serial), access)?;
        Ok(Self { name: name.to_owned(), serial, ..Self::default() })
    }

    fn save(self, access: &mut dyn Access) -> Result<(), Stop> {
        write(key(ROLE, &self.name), &Entry::Role(self), access)
    }

    fn delete(self, access: &mut dyn Access) -> Result<(), Stop> {
        crate::catalog::Catalog::new(access).set_text_key_rule(&self.name, None)?;
        access.delete(key(ROLE, &self.name))
    }

    fn decode(value: &[u8]) -> Checked<Self> {
        match encoding::decode(value) {
            Ok(Entry::Role(role)) => Ok(role),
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
    access.put(key, encoding::encode(entry).into()).map(drop)
}
