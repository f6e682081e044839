//! Claims on rows, which `SKIP LOCKED` and `NOWAIT` take and respect. journal/row-claims.md has the reasons.
//!
//! A claim is a row in a private table of the site that writes the claimed row. So the leader decides who gets it, and it outlives
//! that leader. A transaction that commits at once only looks at claims. One that stays open sends the statement to the leader,
//! whose run takes back its writes and [commits its claims](make) instead. Every replay is given the rows that the statement
//! [has taken](Taken), and treats all others as locked. Its COMMIT fails unless it can [end](end) each claim itself.
//!
//! A claimant's node renews its **lease**, which is a row apart so that no long commit has to run again for it. Any node may
//! [expire](Upkeep::Expire) a claimant that it has watched in vain. So no run reads a clock, and no clock bears on what commits.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
pub use tidemark_base::Strength;
use tidemark_base::{Access, Direction, Fragment, Position, Row, RowLock, Span, TableId, encoding};

use crate::catalog;
use crate::error::{Result, SqlError, fail, sqlstate};

/// What follows the fragment in a key: this and a row's key, or the next and a claimant.
const CLAIM: u8 = b'c';
const LEASE: u8 = b'l';
const PAGE_ROWS: usize = 512;
/// The [footprint](Taken::footprint) of the rows for one transaction of [`Upkeep`]. A block's statements may claim more than one could end.
pub const UPKEEP_BYTES_MAX: usize = 1 << 20;

/// What a query does with a row that another transaction has claimed. The later one wins, if its clauses disagree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum IfClaimed {
    Skip,
    Fail,
}

/// The keys of the rows that one statement has taken.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Taken(BTreeMap<ByteVec, Strength>);

/// How one statement learns whether a row is free.
#[derive(Clone, Debug, Default)]
pub enum Claiming {
    /// It cannot, and asks to be sent to the leader.
    #[default]
    Undecided,
    /// From the claims. It notes what it takes only if its transaction stays open.
    Deciding { claimant: u64, taken: Option<Taken> },
    /// Its client has seen its answer.
    Decided(Option<Arc<Taken>>),
}

/// What a node does about claims, in a transaction of its own. Doing any twice does no harm.
#[derive(Clone, Debug, Encode, Decode)]
pub enum Upkeep {
    #[n(0)]
    Renew(#[n(0)] u64),
    /// The rows to give up, and those to keep at no more than these strengths. An earlier release skips the latter.
    #[n(1)]
    Release(#[n(0)] u64, #[n(1)] Taken, #[n(2)] Option<Taken>),
    /// Ends these claims, unless the lease has been renewed since it was seen.
    #[n(2)]
    Expire(#[n(0)] u64, #[n(1)] Claimant),
}

/// What the table has of one transaction.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Claimant {
    #[n(0)]
    pub rows: Taken,
    #[n(1)]
    pub renewed_at: Option<Position>,
}

/// The value of a claim's row. This is a disk format.
type Holders = BTreeMap<u64, Strength>;

impl Taken {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn footprint(&self) -> usize {
        self.0.keys().map(footprint).sum()
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(key, &strength)| self.add(key, strength));
    }

    /// Removes the rows that are not among those `kept`, and returns them.
    pub fn split_off_others(&mut self, kept: &Self) -> Self {
        Self(self.0.extract_if(.., |key, _| !kept.0.contains_key(key)).collect())
    }

    /// Removes or weakens the rows that `kept` lacks or has at a lesser strength. Returns those as they were.
    pub fn reduce_to(&mut self, kept: &Self) -> Self {
        let mut former = self.split_off_others(kept);
        for (key, strength) in self.weakened_in(kept).0 {
            former.0.extend(self.0.insert(key.clone(), strength).map(|before| (key, before)));
        }
        former
    }

    /// Its rows that `kept` has at a lesser strength, with that strength.
    fn weakened_in(&self, kept: &Self) -> Self {
        let weaker = kept.0.iter().filter(|(key, strength)| self.0.get(*key).is_some_and(|own| own > *strength));
        Self(weaker.map(|(key, &strength)| (key.clone(), strength)).collect())
    }

    /// Parts that one transaction can end. None is empty.
    fn into_parts(self) -> impl Iterator<Item = Self> {
        let mut rows = self.0.into_iter();
        std::iter::from_fn(move || {
            let (mut part, mut bytes) = (Self::default(), 0);
            while bytes < UPKEEP_BYTES_MAX
                && let Some((key, strength)) = rows.next()
            {
                bytes += footprint(&key);
                part.0.insert(key, strength);
            }
            Some(part).filter(|part| !part.is_empty())
        })
    }

    pub(crate) fn add(&mut self, key: &[u8], strength: Strength) {
        let held = self.0.entry(key.to_vec().into()).or_insert(strength);
        *held = strength.max(*held);
    }
}

impl Claiming {
    /// None if only the leader can tell.
    pub(crate) fn is_free(&self, key: &[u8], strength: Strength, access: &mut dyn Access) -> Result<Option<bool>> {
        Ok(match self {
            Self::Undecided => None,
            Self::Decided(taken) => {
                let held = taken.as_ref().and_then(|taken| taken.0.get(&ByteVec::from(key.to_vec())));
                Some(held.is_some_and(|&held| held >= strength))
            }
            Self::Deciding { claimant, .. } => {
                let holders = holders(&claim_key(key, access), access)?;
                Some(holders.iter().all(|(holder, held)| holder == claimant || !held.excludes(strength)))
            }
        })
    }

    pub fn take_taken(&mut self) -> Option<Arc<Taken>> {
        let Self::Deciding { taken, .. } = self else { return None };
        taken.take().filter(|taken| !taken.is_empty()).map(Into::into)
    }
}

impl Upkeep {
    /// What takes a claimant from the rows that it `had` to those that it has `kept`.
    pub fn releases(claimant: u64, mut had: Taken, kept: &Taken) -> impl Iterator<Item = Self> + use<> {
        let given_up = had.split_off_others(kept).into_parts().map(move |rows| Self::Release(claimant, rows, None));
        let weakened = had.weakened_in(kept).into_parts();
        given_up.chain(weakened.map(move |rows| Self::Release(claimant, Taken::default(), Some(rows))))
    }

    /// What ends all that was `seen` of a claimant. The first deletes its lease.
    pub fn expiries(claimant: u64, seen: Claimant) -> impl Iterator<Item = Self> {
        let mut parts = seen.rows.into_parts();
        let first = Claimant { rows: parts.next().unwrap_or_default(), renewed_at: seen.renewed_at };
        let others = parts.map(|rows| Claimant { rows, renewed_at: None });
        std::iter::once(first).chain(others).map(move |part| Self::Expire(claimant, part))
    }

    pub fn footprint(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Renew(_) => 0,
                Self::Release(_, rows, weakened) => rows.footprint() + weakened.as_ref().map_or(0, Taken::footprint),
                Self::Expire(_, seen) => seen.rows.footprint(),
            }
    }

    pub fn apply(&self, access: &mut dyn Access) -> Result {
        match self {
            Self::Renew(claimant) => access.put(lease_key(*claimant, access), Bytes::new()).map(drop)?,
            Self::Release(claimant, rows, weakened) => {
                release(*claimant, rows, access)?;
                weakened.iter().try_for_each(|rows| weaken(*claimant, rows, access))?;
            }
            Self::Expire(claimant, seen) => {
                let lease = lease_key(*claimant, access);
                if access.get(&lease)?.map(|row| row.position) == seen.renewed_at {
                    release(*claimant, &seen.rows, access)?;
                    seen.renewed_at.map_or(Ok(()), |_| access.delete(lease))?;
                }
            }
        }
        Ok(())
    }
}

/// The same run has found the `rows` free. One that the claimant should have from `earlier` statements, and has lost, is not given
/// back: another may have had it meanwhile, and [`end`] could no longer tell.
pub fn make(claimant: u64, rows: &Taken, earlier: &Taken, access: &mut dyn Access) -> Result {
    for (row, &strength) in &rows.0 {
        let key = claim_key(row, access);
        let mut holders = holders(&key, access)?;
        if holders.get(&claimant) < earlier.0.get(row) {
            return Err(claim_lost().into());
        }
        holders.entry(claimant).and_modify(|held| *held = strength.max(*held)).or_insert(strength);
        access.put(key, encoding::encode(&holders).into())?;
    }
    Ok(())
}

/// For a transaction that commits. Its lease, if it has lasted long enough to have one, is left to expire.
pub fn end(claimant: u64, rows: &Taken, access: &mut dyn Access) -> Result {
    if release(claimant, rows, access)? { Ok(()) } else { Err(claim_lost().into()) }
}

/// For a transaction that commits with a `lock` that is no claim: ends the claims that conflict, so that those cannot commit too. Its leader
/// [remembers](tidemark_base::Verdict::locks) that as well, but a claim may outlast that memory.
pub fn displace(lock: &RowLock, access: &mut dyn Access) -> Result {
    let key = claim_key(&lock.key, access);
    let claims = match lock.is_of_table() {
        true => rows_in(Span::prefix(&key), usize::MAX, access)?,
        // A read would tie each transaction that locks a row to the lane of the claims.
        false if !access.exists_at_commit(&key)? => return Ok(()),
        false => Vec::from_iter(access.get(&key)?.map(|row| (key, row))),
    };
    for (key, row) in claims {
        let rows = Taken([(key[Fragment::BYTES + 1..].to_vec().into(), lock.strength)].into());
        let has_lost = |&(holder, held): &(u64, Strength)| holder != lock.holder && held.excludes(lock.strength);
        decode(&row)?
            .into_iter()
            .filter(has_lost)
            .try_for_each(|(holder, _)| release(holder, &rows, access).map(drop))?;
    }
    Ok(())
}

/// All that have a claim or a lease.
pub fn claimants(access: &mut dyn Access) -> Result<BTreeMap<u64, Claimant>> {
    let mut all = BTreeMap::<u64, Claimant>::new();
    for (key, row) in rows_in(fragment(access).span(), usize::MAX, access)? {
        match key[Fragment::BYTES..].split_first() {
            Some((&CLAIM, claimed)) => {
                for (holder, strength) in decode(&row)? {
                    all.entry(holder).or_default().rows.add(claimed, strength);
                }
            }
            Some((&LEASE, rest)) if let Some(&holder) = rest.first_chunk() => {
                all.entry(u64::from_be_bytes(holder)).or_default().renewed_at = Some(row.position);
            }
            _ => return Err(catalog::unreadable().into()),
        }
    }
    Ok(all)
}

/// Stops at the page that brings them to `most`.
pub(crate) fn rows_in(mut span: Span, most: usize, access: &mut dyn Access) -> Result<Vec<(Bytes, Row)>> {
    let mut rows = Vec::new();
    loop {
        let page = access.scan(&span, Direction::Forward, PAGE_ROWS)?;
        let has_more = page.advance(&mut span, Direction::Forward);
        rows.extend(page.rows);
        if !has_more || rows.len() >= most {
            return Ok(rows);
        }
    }
}

/// Returns whether it still had them all, each at its strength.
fn release(claimant: u64, rows: &Taken, access: &mut dyn Access) -> Result<bool> {
    let mut had_all = true;
    for (key, &strength) in &rows.0 {
        let key = claim_key(key, access);
        let mut holders = holders(&key, access)?;
        let held = holders.remove(&claimant);
        had_all &= held >= Some(strength);
        match held {
            None => {}
            Some(_) if holders.is_empty() => access.delete(key)?,
            Some(_) => access.put(key, encoding::encode(&holders).into()).map(drop)?,
        }
    }
    Ok(had_all)
}

fn weaken(claimant: u64, rows: &Taken, access: &mut dyn Access) -> Result {
    for (key, &strength) in &rows.0 {
        let key = claim_key(key, access);
        let mut holders = holders(&key, access)?;
        if let Some(held) = holders.get_mut(&claimant).filter(|held| **held > strength) {
            *held = strength;
            access.put(key, encoding::encode(&holders).into())?;
        }
    }
    Ok(())
}

fn footprint(key: &ByteVec) -> usize {
    key.len() + 2 * size_of::<ByteVec>()
}

pub fn claim_lost() -> SqlError {
    fail(sqlstate::SERIALIZATION_FAILURE, "this transaction has lost its claim on a row")
        .with_detail("Its node was out of touch with the site's leader for too long, or another has committed with a lock on the row or its table.")
        .with_hint("Retry the transaction.")
}

fn holders(key: &[u8], access: &mut dyn Access) -> Result<Holders> {
    access.get(key)?.as_ref().map_or(Ok(Holders::new()), decode)
}

fn decode(row: &Row) -> Result<Holders> {
    Ok(encoding::decode(&row.value).map_err(|_| catalog::unreadable())?)
}

fn fragment(access: &dyn Access) -> Fragment {
    Fragment { table: TableId::CLAIMS, owner: access.placement().owner_of(access.site()) }
}

fn claim_key(row: &[u8], access: &dyn Access) -> Bytes {
    fragment(access).key(&[&[CLAIM], row].concat())
}

fn lease_key(claimant: u64, access: &dyn Access) -> Bytes {
    fragment(access).key(&[&[LEASE][..], &claimant.to_be_bytes()].concat())
}
