//! Advisory locks, which exclude the other sessions of one site. Under the scope `all`, only [one site](tidemark_base::ClusterView::keeper_of_locks) gives any.
//! It also gives them to the sessions of the sites whose writes it accepts. Those then commit only there, where their rows can be checked.
//!
//! A lock outlasts runs and transactions, so no run takes one. It asks its session to, as it asks for [values](crate::Draws), and
//! the next run is told the result. Each session that holds any has one row, which lists them all and is changed only by a
//! [`Claim`]. Its node repeats the claim every few seconds. A row that has not been claimed for a [`TERM`] is deleted by
//! whoever wants one of its locks. Clocks decide only when that happens: a write [requires](require_holder) its session's row.
//!
//! A long write runs again if a row that it read has changed. So the time and number of the latest claim are in a second row,
//! the session's **lease**, which holds no locks and which no write reads.

mod holders;
mod lists;

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::time::Duration;

use minicbor::{Decode, Encode};
use tidemark_base::{Access, Fragment, SiteId, TableId, Tick, encoding};

pub(crate) use self::holders::rooms_in_use;
use self::holders::{Holders, holder_key, lease_key};
pub use self::holders::{sweep, unswept};
use crate::catalog;
use crate::error::{Result, SqlError, fail, sqlstate};
use crate::temporary::Room;

const TERM: Duration = Duration::from_secs(15);
const HOLDERS: TableId = tidemark_base::Housekeeping::LockHolders.treatment().id;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Lock {
    /// The one number or two that name it.
    #[n(0)]
    pub key: (i64, Option<i64>),
    #[n(1)]
    pub is_shared: bool,
    /// Set for that of a `LOCK TABLE`, from format 12 on: PostgreSQL's number for its mode. Its key is then the table's serial.
    #[n(2)]
    pub table_mode: Option<u8>,
}

/// For each mode of `LOCK TABLE` from 1 on, a bit for each that it keeps out. The weakest is the lowest bit.
const TABLE_CONFLICTS: [u8; 8] =
    [0b1000_0000, 0b1100_0000, 0b1111_0000, 0b1111_1000, 0b1110_1100, 0b1111_1100, 0b1111_1110, 0b1111_1111];
/// The modes that PostgreSQL takes for a `FOR UPDATE`, and for a write.
const ROW_SHARE: u8 = 2;
const ROW_EXCLUSIVE: u8 = 3;

/// What a statement asks of its session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub enum LockCall {
    #[n(0)]
    Take {
        #[n(0)]
        lock: Lock,
        #[n(1)]
        is_for_transaction: bool,
        #[n(2)]
        waits: bool,
        /// From format 12 on, for a lock of the whole cluster: the site that gives it. The session's own gives any other.
        #[n(3)]
        keeper: Option<SiteId>,
    },
    #[n(1)]
    Release(#[n(0)] Lock),
    #[n(2)]
    ReleaseAll,
}

/// A session's row. This is a disk format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Holding {
    /// Counts the session's claims, so that one which comes late changes nothing.
    #[n(0)]
    pub number: u64,
    #[n(1)]
    pub held: Vec<Lock>,
    #[n(2)]
    pub awaited: Option<Lock>,
    /// Hashes of the request ids under which it took the locks that it holds.
    #[cbor(n(3), default)]
    pub requests: BTreeSet<u64>,
    // The number 4 is spent.
    /// The turn in which its site gave the whole cluster's locks, if it did at any of its claims. They are void once that has ended.
    #[n(5)]
    pub keepers_turn: Option<u32>,
}

/// Sets a session's row, and adds `wanted` to it if that is free. Making it twice does no harm.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Claim {
    #[n(0)]
    pub holder: u64,
    #[n(1)]
    pub holding: Holding,
    #[n(2)]
    pub wanted: Option<Lock>,
    /// A time that the site's clock has passed.
    #[n(3)]
    pub now: Tick,
    /// A hash of the request id under which it wants the lock.
    #[n(4)]
    pub request: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub enum ClaimResult {
    #[n(0)]
    Granted,
    #[n(1)]
    Busy,
    #[n(2)]
    Deadlock,
    /// The locks that it says that it holds have been taken from it.
    #[n(3)]
    Lost,
    /// In place of `Busy` or `Deadlock`, if the lock's holder is another attempt under the same request id.
    #[n(4)]
    Overlap {
        #[n(0)]
        is_deadlock: bool,
    },
}

impl Lock {
    fn excludes(self, other: Self) -> bool {
        let bit = |mode: u8| usize::from(mode.wrapping_sub(1) % 8);
        self.key == other.key
            && match (self.table_mode, other.table_mode) {
                (None, None) => !(self.is_shared && other.is_shared),
                (Some(own), Some(other)) => TABLE_CONFLICTS[bit(own)] & 1 << bit(other) != 0,
                _ => false,
            }
    }
}

impl LockCall {
    pub(crate) fn for_table(mode: u8, waits: bool) -> Self {
        let lock = Lock { key: (0, None), is_shared: false, table_mode: Some(mode) };
        Self::Take { lock, is_for_transaction: true, waits, keeper: None }
    }

    /// What the function of this name does with some lock.
    pub(crate) fn named(name: &str, key: (i64, Option<i64>)) -> Option<Self> {
        let (name, is_shared) = name.strip_suffix("_shared").map_or((name, false), |name| (name, true));
        let lock = Lock { key, is_shared, table_mode: None };
        let (is_for_transaction, waits) = match name {
            "pg_advisory_lock" => (false, true),
            "pg_try_advisory_lock" => (false, false),
            "pg_advisory_xact_lock" => (true, true),
            "pg_try_advisory_xact_lock" => (true, false),
            "pg_advisory_unlock" => return Some(Self::Release(lock)),
            _ => return None,
        };
        Some(Self::Take { lock, is_for_transaction, waits, keeper: None })
    }

    pub(crate) fn with_key(mut self, key: (i64, Option<i64>)) -> Self {
        if let Self::Take { lock, .. } | Self::Release(lock) = &mut self {
            lock.key = key;
        }
        self
    }

    pub fn locks_out_writers(self) -> bool {
        self.locks_out(ROW_EXCLUSIVE)
    }

    pub(crate) fn locks_out_lockers(self) -> bool {
        self.locks_out(ROW_SHARE)
    }

    fn locks_out(self, mode: u8) -> bool {
        matches!(self, Self::Take { lock, .. } if lock.excludes(Lock { table_mode: Some(mode), ..lock }))
    }

    pub(crate) fn returns_void(self) -> bool {
        matches!(self, Self::Take { waits: true, .. } | Self::ReleaseAll)
    }
}

impl Claim {
    /// Whether it names no table's lock and no room, as one from another site must not.
    pub fn is_only_advisory(&self) -> bool {
        self.holding.held.iter().chain(&self.wanted).all(|lock| lock.table_mode.is_none())
    }

    pub fn make(&self, access: &mut dyn Access) -> Result<ClaimResult> {
        let (lease_key, mut holding) = (lease_key(self.holder, access), self.holding.clone());
        let row = holding_of(self.holder, access)?;
        let stored = row.as_ref().filter(|it| it.is_valid(access));
        holding.keepers_turn = turn_as_keeper(access);
        // The run that asked for it went by its own site's log, which may lag.
        if self.wanted.is_some() && holding.keepers_turn.is_none() && access.client_site() != access.site() {
            return Err(crate::scope::locks_are_moving().into());
        }
        let had_room = stored.and_then(|stored| Room::among(&stored.held));
        let lease = access.get(&lease_key)?.map(|row| decode::<Holding>(&row.value)).transpose()?;
        match lease.as_ref().or(stored).filter(|_| stored.is_some()) {
            None if !holding.held.is_empty() => return Ok(ClaimResult::Lost),
            Some(latest) if latest.number > holding.number => return Ok(ClaimResult::Busy),
            _ => {}
        }
        let (mut result, mut holders) = (ClaimResult::Granted, Holders::open(access)?);
        if let Some(wanted) = self.wanted {
            holders.prepare_search(access)?;
            let (mut is_blocked, mut overlaps) = (false, false);
            holders.each_blocker((self.holder, wanted, self.now), access, |other| {
                (is_blocked, overlaps) = (true, self.request.is_some_and(|own| other.requests.contains(&own)));
                if self.request.is_none() || overlaps { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            })?;
            if !is_blocked {
                holding.held.push(wanted);
                holding.requests.extend(self.request);
                holding.awaited = None;
            } else if self.is_in_circle(&mut holders, access)? {
                (result, holding.awaited) = (ClaimResult::Deadlock, None);
            } else {
                result = ClaimResult::Busy;
            }
            if overlaps {
                result = ClaimResult::Overlap { is_deadlock: result == ClaimResult::Deadlock };
            }
        }
        if !holding.held.is_empty() {
            holding.held.sort_unstable();
            holding.held.dedup();
            access
                .put(lease_key, encoding::encode(&Holding { number: holding.number, ..Holding::default() }).into())?;
            if stored.is_none_or(|stored| Holding { number: holding.number, ..stored.clone() } != holding) {
                holders.set(self.holder, row.as_ref(), Some(&holding), access)?;
            }
        } else if stored.is_some() {
            holders.set(self.holder, stored, None, access)?;
        }
        if let Some(room) = had_room.filter(|&room| Room::among(&holding.held) != Some(room)) {
            room.leave(access)?;
        }
        Ok(result)
    }

    /// Whether it waits for a session that, in the end, waits for it.
    fn is_in_circle(&self, holders: &mut Holders, access: &mut dyn Access) -> Result<bool> {
        let mut awaited = Vec::from_iter(self.holding.awaited.filter(|_| !self.holding.held.is_empty()));
        let (mut seen, mut is_in_circle) = (BTreeSet::from_iter(awaited.clone()), false);
        while let Some(lock) = awaited.pop().filter(|_| !is_in_circle) {
            holders.each_blocker((self.holder, lock, Tick(0)), access, |other| {
                is_in_circle |= other.awaited.is_some_and(|next| self.holding.blocks(next));
                awaited.extend(other.awaited.filter(|&next| seen.insert(next)));
                ControlFlow::Continue(())
            })?;
        }
        Ok(is_in_circle)
    }
}

impl Holding {
    fn blocks(&self, wanted: Lock) -> bool {
        self.held.iter().any(|held| held.excludes(wanted))
    }

    /// A void row is left to run out, like that of a session that has gone.
    fn is_valid(&self, access: &dyn Access) -> bool {
        self.keepers_turn.is_none() || self.keepers_turn == turn_as_keeper(access)
    }
}

/// Fails unless the session still has these `locks`. It may have released one since it gave the write up as in doubt.
pub fn require_holder(holder: u64, locks: &[Lock], access: &mut dyn Access) -> Result {
    let holding = holding_of(holder, access)?.filter(|holding| holding.is_valid(access));
    let has_all = holding.is_some_and(|holding| locks.iter().all(|lock| holding.held.contains(lock)));
    if has_all { Ok(()) } else { Err(locks_lost().into()) }
}

/// For a write at `access`'s site by a session whose locks are kept at another, which may have given them to others by now.
pub fn unprotected_write(keeper: SiteId, access: &dyn Access) -> SqlError {
    let [here, keeper] = [access.site(), keeper].map(|site| access.placement().site_name(site));
    let message = format!(
        "site {here}, where this transaction writes, cannot check the advisory locks that it holds at {keeper}"
    );
    fail(sqlstate::NO_COPY_HELD, message).with_hint(format!(
        "Nothing was written. Connect to {keeper} for a migration. For a lock among the sessions of {here} alone, SET {} = 'own'.",
        crate::setting::SCOPE
    ))
}

fn holding_of(holder: u64, access: &mut dyn Access) -> Result<Option<Holding>> {
    access.get(&holder_key(holder, access))?.map(|row| decode(&row.value)).transpose()
}

fn turn_as_keeper(access: &dyn Access) -> Option<u32> {
    access.keeper_of_locks().filter(|keeper| keeper.site == access.site()).map(|keeper| keeper.turn)
}

pub fn locks_lost() -> SqlError {
    fail(sqlstate::LOCK_NOT_AVAILABLE, "this session has lost its advisory locks")
        .with_detail(
            "Its node was out of touch with the site for too long, and another session has taken one of them. \
             Or another site now gives the cluster's locks.",
        )
        .with_hint("Call pg_advisory_unlock_all(), or connect again.")
}

fn fragment(access: &dyn Access) -> Fragment {
    Fragment { table: HOLDERS, owner: access.placement().owner_of(access.site()) }
}

fn decode<T: for<'a> Decode<'a, ()>>(value: &[u8]) -> Result<T> {
    Ok(encoding::decode(value).map_err(|_| catalog::unreadable())?)
}
