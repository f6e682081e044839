//! All that one role may do: by its own groups and grants, by those of the roles that it is a member of, and by `PUBLIC`'s.

use std::collections::BTreeSet;

use tidemark_base::Access;

use super::{Group, PUBLIC_ROLE, Role};
use crate::catalog::{EVERY_ROLE, Grants, Privilege};
use crate::error::{Checked, Result, SqlError, fail, sqlstate};

/// What is known of a role's rights without looking at any table. It decides where the role's statements run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rights {
    /// The most that any of its statements may do.
    pub level: Group,
    /// Whether it has that level only on some objects, so that each statement must be checked by a [`Grantee`].
    pub is_limited: bool,
}

/// The default has no rights at all.
#[derive(Clone, Debug, Default)]
pub struct Grantee {
    /// The role's own, those of the roles whose rights it inherits, and [`EVERY_ROLE`].
    serials: BTreeSet<u32>,
    group: Option<Group>,
    has_write_grants: bool,
}

/// A privilege that a statement or a function needs on one object.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Requirement {
    pub privilege: Privilege,
    /// As an error names it: `table payroll`.
    pub object: String,
    pub grants: Grants,
}

impl Group {
    /// The error for a role that lacks this group's rights.
    pub fn denied(self) -> SqlError {
        let what = if self == Self::Administrator { "change the schema or roles" } else { "write or lock rows" };
        fail(sqlstate::INSUFFICIENT_PRIVILEGE, format!("permission denied to {what}"))
            .with_hint(format!("That takes a role in {}.", self.name()))
    }
}

impl Rights {
    pub const READER: Self = Self { level: Group::Reader, is_limited: false };
    pub const ADMINISTRATOR: Self = Self { level: Group::Administrator, is_limited: false };

    /// For a member of `tidemark_writer` or `tidemark_admin`, this reads nothing.
    pub fn of(role: Role, access: &mut dyn Access) -> Result<Self> {
        if let Some(level) = role.group().filter(|&group| group >= Group::Writer) {
            return Ok(Self { level, is_limited: false });
        }
        let Grantee { group, has_write_grants, .. } = Grantee::of(role, |name| Role::find(name, access))?;
        let level = group.unwrap_or(Group::Reader).max(if has_write_grants { Group::Writer } else { Group::Reader });
        Ok(Self { level, is_limited: group != Some(level) })
    }

    pub fn may_write(self) -> bool {
        self.level >= Group::Writer
    }

    pub fn may_administer(self) -> bool {
        self.level == Group::Administrator
    }
}

impl Grantee {
    pub(crate) fn is_administrator(&self) -> bool {
        self.group == Some(Group::Administrator)
    }

    /// `find` looks a role up by its name.
    pub fn of(role: Role, mut find: impl FnMut(&str) -> Result<Option<Role>>) -> Result<Self> {
        let mut grantee = Self { group: role.group(), ..Self::public() };
        grantee.has_write_grants = find(PUBLIC_ROLE)?.is_some_and(|public| public.has_write_grants);
        let mut unvisited = vec![role];
        while let Some(role) = unvisited.pop() {
            if !grantee.serials.insert(role.serial) {
                continue;
            }
            // As in PostgreSQL, SUPERUSER is not inherited.
            grantee.group = grantee.group.max(role.groups.last().copied());
            grantee.has_write_grants |= role.has_write_grants;
            for (name, serial) in &role.member_of {
                unvisited.extend(find(name)?.filter(|parent| parent.serial == *serial));
            }
        }
        Ok(grantee)
    }

    /// What every role has.
    pub fn public() -> Self {
        Self { serials: [EVERY_ROLE].into(), ..Self::default() }
    }

    /// One of the built-in groups itself.
    pub fn of_group(group: Group) -> Self {
        Self { group: Some(group), ..Self::public() }
    }

    pub fn group(&self) -> Option<Group> {
        self.group
    }

    pub fn includes(&self, role: u32) -> bool {
        self.serials.contains(&role)
    }

    pub fn is_granted(&self, privilege: Privilege, grants: &Grants) -> bool {
        self.serials.iter().any(|&role| grants.has(privilege, role))
    }

    pub fn has(&self, privilege: Privilege, grants: &Grants) -> bool {
        let group = if privilege.changes_rows() { Group::Writer } else { Group::Reader };
        self.group >= Some(group) || self.is_granted(privilege, grants)
    }

    pub fn check<'a>(&self, requirements: impl IntoIterator<Item = &'a Requirement>) -> Checked<()> {
        let unmet = requirements.into_iter().find(|it| !self.has(it.privilege, &it.grants));
        unmet.map_or(Ok(()), |Requirement { privilege, object, .. }| {
            Err(fail(sqlstate::INSUFFICIENT_PRIVILEGE, format!("permission denied for {object}"))
                .with_hint(format!("An administrator can GRANT {} on it.", privilege.name())))
        })
    }
}

impl Requirement {
    /// `kind` is `table`, `view`, `sequence` or `function`.
    pub fn new(privilege: Privilege, kind: &str, name: &str, grants: &Grants) -> Self {
        Self { privilege, object: format!("{kind} {name}"), grants: grants.clone() }
    }

    /// Roughly the memory that it takes.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.object.len() + 16 * self.grants.iter().len()
    }
}
