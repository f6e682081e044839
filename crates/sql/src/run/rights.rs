//! Whose rights the code runs with, as a statement enters functions, cascades and triggers.
//!
//! A role decides what its temporary tables hold, and what their defaults and checks call. So code that has more rights than the
//! role, or that guards a table against it, is refused if one of its names finds such a table. To take the lasting table of that name
//! instead would silently change rows that PostgreSQL leaves alone.

use super::Machine;
use crate::catalog::Privilege;
use crate::error::{Checked, fail, sqlstate};
use crate::plan::Routine;
use crate::{Grantee, Group, temporary};

/// See the fields of [`Machine`].
#[derive(Clone, Copy)]
pub struct InForce<'run> {
    grantee: Option<&'run Grantee>,
    is_in_definer: bool,
    is_guarding: bool,
}

impl<'run> Machine<'run> {
    #[inline]
    pub fn rights(&self) -> InForce<'run> {
        InForce { grantee: self.grantee, is_in_definer: self.is_in_definer, is_guarding: self.is_guarding }
    }

    #[inline]
    pub fn set_rights(&mut self, InForce { grantee, is_in_definer, is_guarding }: InForce<'run>) {
        (self.grantee, self.is_in_definer, self.is_guarding) = (grantee, is_in_definer, is_guarding);
    }

    /// Those that `routine` runs with. Fails if it may not be called.
    #[inline]
    pub fn rights_inside(&self, routine: &Routine) -> Checked<InForce<'run>> {
        let grantee = self.grantee.map(|caller| grantee_inside(routine, caller)).transpose()?.flatten();
        let is_in_definer = self.is_in_definer || routine.is_definer && grantee.is_none();
        if routine.unit.uses_temporary && self.level != Group::Administrator && (is_in_definer || self.is_in_check) {
            return Err(temporary::barred().with_context(&routine.title));
        }
        let guards = self.grantee.is_some() && grantee.is_none_or(|it| it.check(&routine.unit.guarded).is_err());
        Ok(InForce { grantee, is_in_definer, is_guarding: self.is_guarding || guards })
    }

    /// Whether the code that runs may not use the session's temporary tables.
    pub fn bars_temporary_tables(&self) -> bool {
        self.level != Group::Administrator && (self.is_in_definer || self.is_in_check)
    }

    /// For a name that has found a temporary table.
    pub fn require_own_rights(&self) -> Checked<()> {
        if self.bars_temporary_tables() { Err(temporary::barred()) } else { Ok(()) }
    }

    /// For what no grant allows.
    pub fn require_group(&self, what: &str) -> Checked<()> {
        let denied = || fail(sqlstate::INSUFFICIENT_PRIVILEGE, format!("permission denied to {what}"));
        self.grantee.map_or(Ok(()), |_| Err(denied().with_hint("That takes a role in tidemark_writer.")))
    }
}

/// Whose privileges a function runs with. None means that it needs none. A reader may call any function, but gains nothing by
/// that unless it has been granted `EXECUTE`.
#[cold]
fn grantee_inside<'run>(routine: &Routine, caller: &'run Grantee) -> Checked<Option<&'run Grantee>> {
    if routine.is_definer && caller.is_granted(Privilege::Execute, &routine.execution.grants) {
        return Ok(None);
    }
    caller.check([&routine.execution].into_iter().chain(&routine.unit.requirements))?;
    Ok(Some(caller))
}
