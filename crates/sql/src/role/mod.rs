//! Roles: who may log in, and what each may do.
//!
//! A role is a row of the catalog, so it is in force at every site from one position on, like a table. The one
//! exception is the **founder**, the administrator of the secrets file, who has no row and so can never be locked out.
//!
//! Whoever gives a statement its [`Access`] enforces the level of the role's [`Rights`]. Privileges on single objects are
//! enforced when a plan runs, by the role's [`Grantee`].

mod change;
mod grantee;
mod saslprep;
mod syntax;
mod verifier;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
pub use change::run;
pub use grantee::{Grantee, Requirement, Rights};
use minicbor::{Decode, Encode};
pub use syntax::{Attribute, Password, RoleStatement};
use tidemark_base::{Access, Stop, encoding};
pub use verifier::Verifier;

use crate::catalog::{EVERY_ROLE, LAST_ROLE_SERIAL, ROLE, key, scan, unreadable};
use crate::error::{Checked, Result, fail, sqlstate};

/// `PUBLIC` has a row like a role's, for its [`Role::has_write_grants`] alone.
pub const PUBLIC_ROLE: &str = "public";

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
    pub(crate) groups: Vec<Group>,
    /// The names and serials of the roles whose rights it inherits.
    #[cbor(n(6), default)]
    pub(crate) member_of: BTreeSet<(String, u32)>,
    /// Whether it has a privilege through which it can write. This may stay set after the object has been dropped.
    #[cbor(n(7), default)]
    pub(crate) has_write_grants: bool,
    /// For each node.
    #[n(8)]
    pub connections_max: Option<u32>,
    /// The longest `statement_timeout` that its sessions can have.
    #[n(9)]
    pub statement_time_max: Option<Duration>,
    /// The names of the sites where it may work, unless that is all of them.
    #[n(10)]
    pub(crate) sites: Option<Vec<String>>,
    /// Its values of [inherited](crate::setting::Inherited) settings, by name.
    #[cbor(n(11), default)]
    pub settings: BTreeMap<String, String>,
    /// Set to true by `REPLICATION`, from format 12 on.
    #[n(14)]
    pub(crate) may_replicate: Option<bool>,
}

/// The built-in groups. Each has the rights of the ones before it, on every object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
pub enum Group {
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
    Role(#[n(0)] Box<Role>),
    #[n(1)]
    LastSerial(#[n(0)] u32),
}

impl Role {
    pub fn find(name: &str, access: &mut dyn Access) -> Result<Option<Self>> {
        Ok(access.get(&key(ROLE, name))?.map(|row| Self::decode(&row.value)).transpose()?)
    }

    /// The heir of a retired site stands in for it.
    pub fn may_work_at(&self, placement: &tidemark_base::Placement, site: tidemark_base::SiteId) -> bool {
        let name = placement.site_name(site);
        let is_meant =
            |allowed: &String| allowed == name || placement.spec().heirs.get(allowed).is_some_and(|it| it == name);
        self.sites.as_ref().is_none_or(|sites| sites.iter().any(is_meant))
    }

    pub fn may_replicate(&self) -> bool {
        self.is_superuser || self.may_replicate.is_some()
    }

    /// The highest group that it is in directly.
    fn group(&self) -> Option<Group> {
        if self.is_superuser { Some(Group::Administrator) } else { self.groups.last().copied() }
    }

    /// By name.
    pub(crate) fn all(access: &mut dyn Access) -> Result<Vec<Self>> {
        let all = scan(ROLE, access)?.iter().map(|value| Self::decode(value)).collect::<Checked<Vec<_>>>()?;
        Ok(all.into_iter().filter(|role| role.serial != EVERY_ROLE).collect())
    }

    /// `writers` are the serials of all the roles that have such a grant now.
    pub(crate) fn set_write_grants(writers: &BTreeSet<u32>, access: &mut dyn Access) -> Result {
        let blank = || Self { name: PUBLIC_ROLE.to_owned(), serial: EVERY_ROLE, ..Self::default() };
        let public = Self::find(PUBLIC_ROLE, access)?.unwrap_or_else(blank);
        for role in Self::all(access)?.into_iter().chain([public]) {
            if role.has_write_grants != writers.contains(&role.serial) {
                Self { has_write_grants: !role.has_write_grants, ..role }.save(access)?;
            }
        }
        Ok(())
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
        write(key(ROLE, &self.name), &Entry::Role(Box::new(self)), access)
    }

    fn delete(self, access: &mut dyn Access) -> Result<(), Stop> {
        crate::catalog::Catalog::new(access).set_text_key_rule(&self.name, None)?;
        access.delete(key(ROLE, &self.name))
    }

    fn decode(value: &[u8]) -> Checked<Self> {
        match encoding::decode(value) {
            Ok(Entry::Role(role)) => Ok(*role),
            _ => Err(unreadable()),
        }
    }
}

impl Group {
    pub const ALL: [Self; 3] = [Self::Reader, Self::Writer, Self::Administrator];

    pub fn named(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|group| group.name() == name)
    }

    pub fn name(self) -> &'static str {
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
