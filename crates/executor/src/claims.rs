//! What the leader's run of a program does about [claims](tidemark_sql::claims) and other locks on rows, once its calls have run.

use tidemark_base::{Access, Format, LockKind, RowLock, Stop};
use tidemark_sql::Error;
use tidemark_sql::claims::{self, Claiming, Taken, Upkeep};

use crate::program::Locks;
use crate::{Call, End, Program, Report};

impl Program {
    /// Whether each call is still in force, as opposed to rolled back.
    pub fn calls_in_force(&self) -> Vec<bool> {
        let (mut in_force, mut undone) = (vec![true; self.calls.len()], 0);
        for (call, is_in_force) in self.calls.iter().zip(&mut in_force).rev() {
            undone = call.nesting.map_or(0, |nesting| nesting.calls_undone).max(undone);
            *is_in_force = undone == 0;
            undone = undone.saturating_sub(1);
        }
        in_force
    }

    /// The rows that its answered calls have claimed, and that no ROLLBACK TO has given up.
    pub fn claimed_rows(&self) -> Taken {
        let mut rows = Taken::default();
        if self.has_claims_from(0) {
            let calls = self.calls.iter().zip(self.calls_in_force()).filter(|(_, is_in_force)| *is_in_force);
            calls.filter_map(|(call, _)| call.taken.as_ref()).for_each(|taken| rows.merge(taken));
        }
        rows
    }

    pub fn has_claims_from(&self, first: usize) -> bool {
        self.calls.iter().skip(first).any(|call| call.taken.is_some())
    }

    #[inline]
    pub(crate) fn claiming(&self, call: &Call, is_on_snapshot: bool) -> Claiming {
        match call.seen {
            Some(_) => Claiming::Decided(call.taken.clone()),
            None if is_on_snapshot => Claiming::Undecided,
            None => Claiming::Deciding { claimant: self.seed, taken: self.stays_open.map(|_| Taken::default()) },
        }
    }
}

/// For a program that commits. Its session may not yet have released the rows that a ROLLBACK TO has given up.
#[inline]
pub(crate) fn end(program: &Program, access: &mut dyn Access) -> Result<(), Error> {
    if !program.has_claims_from(0) {
        return Ok(());
    }
    let (mut all, kept) = (Taken::default(), program.claimed_rows());
    program.calls.iter().filter_map(|call| call.taken.as_ref()).for_each(|taken| all.merge(taken));
    claims::end(program.seed, &kept, access)?;
    Upkeep::Release(program.seed, all.split_off_others(&kept), None).apply(access)
}

/// For a program that commits, and `has_effects` or `has_defined` something. Leaves in `locks` those that its leader must judge, and ends the claims that they beat.
#[inline]
pub(crate) fn end_locks(
    program: &Program,
    locks: &mut Vec<(u64, RowLock)>,
    (has_effects, has_defined): (bool, bool),
    access: &mut dyn Access,
) -> Result<(), Error> {
    if locks.is_empty() {
        return Ok(());
    }
    // One that comes in one piece and changes nothing has guarded nothing, and should not make a holder fail.
    let has_guarded = has_effects || program.calls.iter().any(|call| call.locked_at.is_some());
    let (in_force, may_refuse) = (program.calls_in_force(), access.format() >= Format::THIRTEEN);
    locks.retain(|&(call, _)| has_guarded && in_force[call as usize]);
    for (call, lock) in locks {
        // `LOCK TABLE` holds up nobody, so a migration of a busy table would never win.
        let is_migration = lock.kind == LockKind::Table
            && (has_defined || program.calls.iter().any(|it| it.statement.changes_schema()));
        lock.since = program.calls[*call as usize].locked_at.filter(|_| may_refuse && !is_migration);
        lock.holder = program.seed;
        displace_claims(lock, access)?;
    }
    Ok(())
}

/// The `locks` of a transaction that commits at another site count at its client's too, as if it had committed there.
pub(crate) fn end_forwarded_locks(locks: &[RowLock], access: &mut dyn Access) -> Result<Report, Stop> {
    Ok(match Error::apart(locks.iter().try_for_each(|lock| displace_claims(lock, access)))? {
        Ok(()) => {
            Report { locks: locks.iter().map(|it| (0, it.clone())).collect(), ..Report::new(Vec::new(), End::Done) }
        }
        Err(error) => Report::failed(error),
    })
}

/// Those of the `locks` that a forwarded program has taken only as it commits.
#[inline]
pub(crate) fn untold(program: &Program, locks: &[(u64, RowLock)], access: &dyn Access) -> Option<Box<Locks>> {
    if locks.is_empty() || access.client_site() == access.site() || access.format() < Format::THIRTEEN {
        return None;
    }
    let untold = locks.iter().filter(|(call, _)| program.calls[*call as usize].locked_at.is_none());
    Some(Vec::from_iter(untold.map(|(_, it)| it.forwarded()))).filter(|it| !it.is_empty()).map(Locks).map(Box::new)
}

fn displace_claims(lock: &RowLock, access: &mut dyn Access) -> Result<(), Error> {
    if matches!(lock.kind, LockKind::Plain | LockKind::Table) { claims::displace(lock, access) } else { Ok(()) }
}

/// For a program that stays open. If its new answers have taken rows, their claims become the run's only writes.
pub(crate) fn make(program: &Program, report: &mut Report, access: &mut dyn Access) -> Result<(), Stop> {
    let mut rows = Taken::default();
    report.answers.iter().filter_map(|answer| answer.taken.as_ref()).for_each(|taken| rows.merge(taken));
    if matches!(report.end, End::Done | End::Failed(_)) && !rows.is_empty() {
        access.undo_from(0);
        access.begin_step(None);
        match Error::apart(claims::make(program.seed, &rows, &program.claimed_rows(), access))? {
            Ok(()) => report.has_claimed = true,
            Err(error) => *report = Report::failed(error),
        }
    }
    Ok(())
}
