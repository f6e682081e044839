//! `SKIP LOCKED` and `NOWAIT`. As in PostgreSQL, a row is skipped before the limit counts it, and taken when it is handed out.
//!
//! A statement takes only rows that its site writes. See [`crate::claims`] for where it learns whether they are free.

use tidemark_base::{Fragment, LockKind, Stop};
use tidemark_value::Value;

use super::expr::Values;
use super::{ALL, Machine, Sink};
use crate::claims::{Claiming, IfClaimed};
use crate::error::{Result, fail, sqlstate, unsupported};
use crate::plan::{Claim, Select};

impl<'run> Machine<'run> {
    /// As [`Self::project`], for a query that claims rows. One that must sort them all skips only those that come far enough up.
    #[inline(never)]
    pub fn unclaimed_rows(&mut self, select: &Select, wanted: u64, sink: Sink<'_, 'run>) -> Result {
        let (mut row, skips_here) = (Values::new(), wanted < ALL || select.sort.is_empty());
        self.followed_rows(select, select.direction, wanted, &mut |machine| {
            // No other output is computed for a row that is skipped, since a replay skips more of them.
            if skips_here && machine.skips(select, |machine, at| machine.value(&select.outputs[at]))? {
                return Ok(0);
            }
            row.clear();
            machine.values(&select.outputs, &mut row)?;
            sink(machine, &mut row).map(|()| 1)
        })
    }

    /// `output` gives the row's outputs by their places.
    pub fn skips(
        &mut self,
        select: &Select,
        mut output: impl FnMut(&mut Self, usize) -> Result<Value>,
    ) -> Result<bool> {
        for claim in select.claims.iter().filter(|claim| claim.if_claimed == Some(IfClaimed::Skip)) {
            let key = self.claimed_key(claim, &mut output)?;
            if !self.is_free(claim, &key)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// `row` is about to be handed out, or passed by an `OFFSET`.
    #[inline(never)]
    pub fn claim_row(&mut self, select: &Select, row: &[Value]) -> Result {
        for claim in &select.claims {
            let key = self.claimed_key(claim, |_, at| Ok(row[at].clone()))?;
            // The statement fails afterwards, as any with `FOR UPDATE` does.
            if self.access.check_may_write().is_err() {
                return Ok(());
            }
            let (fragment, site) = (Fragment::of(&key), self.access.writing_site());
            // Each member of a group keeps its own claims, so all the workers of one site must claim a row at the same member.
            let is_allowed = self.access.client_site() == site || self.access.destination(fragment) == Some(site);
            if !is_allowed || !self.access.placement().writers(fragment.owner).contains(&site) {
                return Err(Stop::NotOwned(fragment).into());
            }
            if claim.if_claimed == Some(IfClaimed::Fail) && !self.is_free(claim, &key)? {
                let message = format!("could not obtain lock on row in relation \"{}\"", claim.table.name);
                return Err(fail(sqlstate::LOCK_NOT_AVAILABLE, message).into());
            }
            let is_unbounded = self.rows_left == Some(0) && select.limit.is_none();
            let Some(draws) = self.draws.as_deref_mut() else { continue };
            match &mut draws.claiming {
                // The run goes on, to count the values of sequences that the leader's will need.
                Claiming::Undecided => draws.want_claims(),
                Claiming::Deciding { taken: Some(_), .. } if is_unbounded => {
                    let hint = "Fetch all the rows at once, or put a LIMIT in the query.";
                    return Err(unsupported("SKIP LOCKED or NOWAIT on a row that may never be fetched", hint).into());
                }
                Claiming::Deciding { taken: Some(taken), .. } => taken.add(&key, claim.strength),
                _ => {}
            }
        }
        Ok(())
    }

    /// Adds what [`Self::claim_row`] has been given, and the plain locks, to the run's [locks](crate::row_locks).
    #[inline(never)]
    pub fn note_locks(&mut self, select: &Select, row: &[Value]) -> Result {
        for lock in select.claims.iter().chain(&select.plain_locks) {
            let kind = if lock.if_claimed.is_some() { LockKind::Claim } else { LockKind::Plain };
            // Its client has asked for such rows to be shared.
            if kind == LockKind::Plain && self.has_counters && !self.counters_of(&lock.table)?.is_empty() {
                continue;
            }
            let key = self.claimed_key(lock, |_, at| Ok(row[at].clone()))?;
            if let Some(draws) = self.draws.as_deref_mut() {
                draws.row_locks.add(self.call_number, key.into(), lock.strength, kind);
            }
        }
        Ok(())
    }

    /// A row that cannot be asked about counts as free until it is taken.
    fn is_free(&mut self, claim: &Claim, key: &[u8]) -> Result<bool> {
        let Some(draws) = self.draws.as_deref() else { return Ok(true) };
        Ok(draws.claiming.is_free(key, claim.strength, self.access)?.unwrap_or(true))
    }

    fn claimed_key(
        &mut self,
        claim: &Claim,
        mut output: impl FnMut(&mut Self, usize) -> Result<Value>,
    ) -> Result<Vec<u8>> {
        let (mut stored, mut key) = (vec![Value::Null; claim.table.columns.len()], Vec::new());
        for (at, &column) in (claim.first_output..).zip(&claim.table.key) {
            stored[column] = output(self, at)?;
        }
        self.spend(16 + stored.len())?;
        claim.table.encode_key(&stored, self.access.placement(), &mut key)?;
        Ok(key)
    }
}
