//! Enforces the scope. Before a statement reads anything, this settles whose rows each of its tables stands for, and refuses the
//! statement unless they are all held here. Its scans then [read](Machine::may_read) those owners and skip the others.

use smallvec::SmallVec;
use tidemark_base::{Direction, Fragment, Mode, OwnerId, Stop};
use tidemark_value::{Cast, Type, Value};

use super::scan::{Reading, refusal};
use super::seek::choices;
use super::{ALL, Machine};
use crate::catalog::Table;
use crate::error::{Checked, Error, Result, SqlError, fail, sqlstate, unsupported};
use crate::plan::{Action, Choice, Data, KeyTest, Match, Reach, RowTest, Scan, Slot, Test};
use crate::setting::{WRITE_OWNERS, WRITE_TIME, changed};
use crate::{scope, stack};

/// The owners whose rows could still match.
type Candidates = SmallVec<[(OwnerId, Match); 32]>;

/// See [`WRITE_OWNERS`].
pub struct Share {
    /// Where the statement has the row that it writes.
    row: Slot,
    owners: Vec<OwnerId>,
}

impl Machine<'_> {
    #[inline]
    pub fn settle_owners(&mut self, reaches: &[Reach]) -> Result {
        reaches.iter().for_each(|reach| self.set(reach.admitted, Value::Null));
        reaches.iter().try_for_each(|reach| self.admit(reach))
    }

    /// Whether `scan` is to read the rows of `owner`. With nothing settled it tries, and the store refuses what it lacks.
    #[inline]
    pub fn may_read(&self, scan: &Scan, owner: OwnerId) -> bool {
        let admitted = scan.admitted.and_then(|slot| self.slot(slot).as_array());
        self.is_in_share(scan.row, owner)
            && admitted.is_none_or(|admitted| admitted.contains(&as_value(owner)) || self.is_plain(&scan.table, owner))
    }

    /// False if the row at this slot is the one that the statement writes, and `owner`'s are left to another site.
    #[inline]
    pub fn is_in_share(&self, row: Slot, owner: OwnerId) -> bool {
        self.share.as_ref().is_none_or(|share| self.call_depth > 0 || share.row != row || share.owners.contains(&owner))
    }

    /// The same by name. A name that is no owner's is in every share, so that writing it fails.
    #[inline]
    pub fn is_name_in_share(&self, row: Slot, name: Option<&str>) -> bool {
        let owner = self.share.as_ref().and_then(|_| self.access.placement().owner_named(name?));
        owner.is_none_or(|owner| self.is_in_share(row, owner))
    }

    /// Takes the scope and the share from the session's settings.
    pub fn enter_scope(&mut self) -> Result {
        let settings = self.context.session.settings.as_deref();
        self.scope = scope::of_session(settings);
        let Some(names) = changed(settings, WRITE_OWNERS) else { return Ok(()) };
        // That is how the write's deferred checks are made.
        if matches!(self.plan.action, Action::SetConstraints(..)) {
            return Ok(());
        }
        let Action::Data(Data::Write(write)) = &self.plan.action else {
            let hint = "Give one INSERT, UPDATE or DELETE, with no other write in its WITH.";
            return Err(unsupported(format!("this statement under `tidemark each` or {WRITE_OWNERS}"), hint).into());
        };
        let owner = |name: &str| {
            let unknown = || SqlError::invalid_parameter(format!("\"{name}\" in {WRITE_OWNERS} is no site or group"));
            self.access.placement().owner_named(name.trim()).ok_or_else(unknown)
        };
        let owners: Vec<_> = names.split(',').map(owner).collect::<Checked<_>>()?;
        let time = changed(settings, WRITE_TIME);
        let has_one_time = time.is_some();
        // Defaults, checks and others' functions go by this time too.
        if has_one_time && !self.access.may_see_verifiers() {
            let error = fail(sqlstate::INSUFFICIENT_PRIVILEGE, format!("permission denied to use {WRITE_TIME}"));
            return Err(error.with_hint("That takes a role in tidemark_admin.").into());
        }
        if let Some(time) = time
            && let Value::Timestamp(time) = Cast::explicit(Type::Text, Type::Timestamptz)?.apply(Value::text(time))?
        {
            self.context.go_by(time);
        }
        if self.access.placement().owners().any(|owner| !owners.contains(&owner)) {
            super::parts::require_independent(write, self.plan, has_one_time, self.engine(), self.access)?;
        }
        self.share = Some(Box::new(Share { row: write.row, owners }));
        Ok(())
    }

    /// Runs what holds for every session: the check of a constraint, or a refresh. No scope narrows it, and no counter.
    #[inline]
    pub fn unscoped<T>(&mut self, run: impl FnOnce(&mut Self) -> T) -> T {
        let outside =
            (std::mem::take(&mut self.scope), self.counting.take(), std::mem::replace(&mut self.is_in_check, true));
        let outcome = run(self);
        (self.scope, self.counting, self.is_in_check) = outside;
        outcome
    }

    /// Whether these rows may be read whatever the statement says: they are in the scope, and any transaction can use them.
    fn is_plain(&self, table: &Table, owner: OwnerId) -> bool {
        // What is computed from a row of another site's share may need more of that owner's rows than are held here.
        if self.share.as_ref().is_some_and(|share| !share.owners.contains(&owner)) {
            return false;
        }
        let holding = self.access.placement().holding(self.access.site(), Fragment { table: table.id, owner });
        holding.is_some_and(|holding| holding.mode != Mode::Report)
            && scope::covers(self.scope, table, owner, self.access)
    }

    fn writes(&self, owner: OwnerId) -> bool {
        self.access.placement().writers(owner).contains(&self.access.writing_site())
    }

    #[inline(never)]
    fn admit(&mut self, reach: &Reach) -> Result {
        let table = &reach.table;
        let mut candidates: Candidates = self.access.placement().owners().map(|it| (it, Match::Unnamed)).collect();
        if candidates.iter().all(|&(owner, _)| self.is_plain(table, owner)) {
            return Ok(());
        }
        candidates.retain(|&mut (owner, _)| self.is_in_share(reach.owner - table.key[0], owner));
        let mut failure = None;
        self.sift(&reach.by_values, reach, &mut candidates, &mut failure)?;
        candidates.retain(|&mut (owner, _)| !self.is_plain(table, owner));
        let is_chosen = |machine: &Self, (owner, outcome): (OwnerId, Match)| {
            outcome > Match::Unnamed || scope::covers(machine.scope, table, owner, machine.access)
        };
        let assigned = self.is_guarding.then(|| scope::assigned(self.context.session.settings.as_deref())).flatten();
        let is_meant = |machine: &Self, it: (OwnerId, Match)| {
            is_chosen(machine, it) || assigned.is_some_and(|scope| scope::covers(scope, table, it.0, machine.access))
        };
        if let Some(test) = &reach.by_rows {
            let may_name = test.may_name();
            candidates.retain(|candidate| may_name || is_meant(self, *candidate));
            self.sift(test, reach, &mut candidates, &mut failure)?;
        }
        candidates.retain(|candidate| is_meant(self, *candidate));

        let fragment = |owner| Fragment { table: table.id, owner };
        let missing = Candidates::from_iter(candidates.iter().copied().filter(|it| !self.access.holds(fragment(it.0))));
        if let Some(&(owner, _)) = missing.iter().find(|(_, outcome)| *outcome == Match::Named) {
            return Err(refusal(Stop::NotHeld(fragment(owner)), reach.is_written).into());
        }
        if assigned.is_some() && !candidates.iter().all(|candidate| is_chosen(self, *candidate)) {
            return Err(scope::lifts_guard(self.scope, table).into());
        }
        if !missing.is_empty() {
            let owners = Vec::from_iter(missing.iter().map(|&(owner, _)| owner));
            return Err(failure.unwrap_or_else(|| scope::not_held(self.scope, table, &owners, self.access)).into());
        }
        let earlier = self.slot(reach.admitted).as_array().unwrap_or_default().iter().cloned();
        let admitted = Vec::from_iter(earlier.chain(candidates.iter().map(|&(owner, _)| as_value(owner))));
        self.set(reach.admitted, admitted);
        Ok(())
    }

    /// Drops the `candidates` that fail `test`. A part that cannot be computed drops none, and leaves its error as the `failure`.
    fn sift(
        &mut self,
        test: &Test,
        reach: &Reach,
        candidates: &mut Candidates,
        failure: &mut Option<SqlError>,
    ) -> Result {
        if candidates.is_empty() {
            return Ok(());
        }
        self.spend(4 + candidates.len())?;
        let sifted = stack::with_stack(|| self.judge(test, reach, candidates, failure));
        if let Err(error) = Error::apart(sifted)? {
            // What reads tables may have called a function that writes, and must not be run again.
            if matches!(test, Test::ForSomeRow(_) | Test::Key(_)) {
                return Err(error.into());
            }
            if test.may_name() {
                failure.get_or_insert(error);
                keep(candidates, |_| Match::Possible);
            }
        }
        Ok(())
    }

    fn judge(
        &mut self,
        test: &Test,
        reach: &Reach,
        candidates: &mut Candidates,
        failure: &mut Option<SqlError>,
    ) -> Result {
        let given = |holds: bool, outcome: Match| if holds { outcome } else { Match::No };
        match test {
            Test::Always(outcome) => keep(candidates, |_| *outcome),
            Test::Guard(condition) => {
                let holds = self.passes(Some(condition))?;
                keep(candidates, |_| given(holds, Match::Unnamed));
            }
            Test::Holds(condition) => {
                let mut passed = Candidates::new();
                for &(owner, _) in candidates.iter() {
                    self.set(reach.owner, Value::text(self.access.placement().owner_name(owner)));
                    // An owner that has no rows would never meet the error.
                    if Error::apart(self.is_true(condition))?.unwrap_or(true) {
                        passed.push((owner, Match::Possible));
                    }
                }
                keep(candidates, |owner| outcome_in(&passed, owner));
            }
            Test::Among(choice @ (Choice::One(names) | Choice::AnyOf(names))) => {
                let names = self.value(names)?;
                let names = choices(choice, &names);
                self.spend(2 * names.len())?;
                let mut named = Candidates::new();
                merge(&mut named, names.iter().filter_map(|name| Some((self.owner_named(name)?, Match::Named))));
                keep(candidates, |owner| outcome_in(&named, owner));
            }
            Test::Written { is_done: true } => keep(candidates, |owner| given(self.writes(owner), Match::Unnamed)),
            Test::Written { is_done: false } => {
                let row = self.share.as_ref().map_or(0, |share| share.row);
                keep(candidates, |owner| given(self.is_in_share(row, owner), Match::Unnamed));
            }
            Test::Key(key) => {
                if let Some(found) = self.owners_of_ids(key)? {
                    keep(candidates, |owner| outcome_in(&found, owner));
                }
            }
            Test::All(tests) => tests.iter().try_for_each(|test| self.sift(test, reach, candidates, failure))?,
            Test::Any(tests) => {
                let mut passed = Candidates::new();
                for test in tests {
                    let mut left = candidates.clone();
                    self.sift(test, reach, &mut left, failure)?;
                    merge(&mut passed, left);
                }
                keep(candidates, |owner| outcome_in(&passed, owner));
            }
            Test::ForSomeRow(rows) if let Some(hiding) = &rows.hiding => {
                if !self.is_true(&hiding.is_permitted)? {
                    self.judge_without_rows(test, reach, candidates)?;
                } else if Error::apart(self.judge_by_rows(rows, reach, candidates, &mut None))?.is_err() {
                    self.sift(&hiding.on_error, reach, candidates, &mut None)?;
                }
            }
            Test::ForSomeRow(rows) => self.judge_by_rows(rows, reach, candidates, failure)?,
        }
        Ok(())
    }

    /// Any owner may be named. A transaction that writes is refused a report copy only once it has read that, so each is read now.
    fn judge_without_rows(&mut self, test: &Test, reach: &Reach, candidates: &mut Candidates) -> Result {
        if !test.may_name() {
            return Ok(());
        }
        keep(candidates, |_| Match::Possible);
        for &(owner, _) in candidates.iter() {
            let fragment = Fragment { table: reach.table.id, owner };
            if self.access.placement().holding(self.access.site(), fragment).is_some_and(|it| it.mode == Mode::Report) {
                self.access.get(&fragment.span().start).map_err(|stop| refusal(stop, false))?;
            }
        }
        Ok(())
    }

    fn judge_by_rows(
        &mut self,
        RowTest { rows, slots, test, .. }: &RowTest,
        reach: &Reach,
        candidates: &mut Candidates,
        failure: &mut Option<SqlError>,
    ) -> Result {
        let mut passed = Candidates::new();
        self.select(rows, ALL, &mut |machine, row| {
            slots.iter().zip(row).for_each(|(&slot, value)| machine.set(slot, std::mem::take(value)));
            let mut left = candidates.clone();
            machine.sift(test, reach, &mut left, failure).map(|()| merge(&mut passed, left))
        })?;
        keep(candidates, |owner| outcome_in(&passed, owner));
        Ok(())
    }

    /// None unless every id is found here. The site's own rows are tried first, so that a hit there waits for no copy.
    fn owners_of_ids(&mut self, KeyTest { ids: choice, scan, filter, sought }: &KeyTest) -> Result<Option<Candidates>> {
        let (Choice::One(ids) | Choice::AnyOf(ids)) = choice;
        let (ids, mut held, mut found) = (self.value(ids)?, self.access.owners(scan.table.id), Candidates::new());
        held.sort_by_key(|&owner| (!self.writes(owner), !self.is_plain(&scan.table, owner)));
        let reading = Reading { scan, filter: filter.as_ref(), direction: Direction::Forward, writing: false };
        'ids: for id in choices(choice, &ids).iter().filter(|id| !id.is_null()) {
            self.set(sought + 1, id.clone());
            for &owner in &held {
                self.set(*sought, Value::text(self.access.placement().owner_name(owner)));
                let mut rows = 0;
                self.scan(&reading, 1, &mut |_, _| {
                    rows += 1;
                    Ok(1)
                })?;
                if rows > 0 {
                    merge(&mut found, [(owner, Match::Unnamed)]);
                    continue 'ids;
                }
            }
            return Ok(None);
        }
        Ok(Some(found))
    }
}

/// `AND`: one condition that names an owner is enough, and so is one that rules it out.
fn keep(candidates: &mut Candidates, mut judge: impl FnMut(OwnerId) -> Match) {
    candidates.retain(|(owner, outcome)| {
        let new = judge(*owner);
        *outcome = new.max(*outcome);
        new != Match::No
    });
}

/// `OR`
fn merge(all: &mut Candidates, more: impl IntoIterator<Item = (OwnerId, Match)>) {
    for (owner, outcome) in more {
        match all.iter_mut().find(|(other, _)| *other == owner) {
            Some((_, earlier)) => *earlier = outcome.max(*earlier),
            None => all.push((owner, outcome)),
        }
    }
}

fn outcome_in(candidates: &Candidates, owner: OwnerId) -> Match {
    candidates.iter().find(|(other, _)| *other == owner).map_or(Match::No, |&(_, outcome)| outcome)
}

fn as_value(owner: OwnerId) -> Value {
    Value::Int(owner.0.into())
}
