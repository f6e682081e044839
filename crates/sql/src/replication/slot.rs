//! A replication slot: two rows that only its site has. So it is in the site's log, and outlasts any node. This is a disk format.
//!
//! One row is small, is written all the time, and is the slot's [`FeedHold`]. The other has its [`Holdings`]. Every write is a
//! compare-and-set, so of two senders only one goes on, and clocks decide only when another may try.

use std::time::Duration;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::{Access, Direction, FeedHold, Fragment, OwnerId, Position, Span, Tick, encoding};

use super::{Holdings, Lsn};
use crate::catalog::{Catalog, unreadable};
use crate::error::{Checked, Result, SqlError, fail, sqlstate};

const SLOTS_MAX: usize = 64;
const HOLDINGS: u8 = b't';

#[derive(Clone, Debug, Encode, Decode)]
pub struct Slot {
    /// Drawn anew for each write.
    #[n(0)]
    pub stamp: u64,
    /// See [`Catalog::history`].
    #[n(1)]
    pub history: Position,
    /// That of its snapshot.
    #[n(2)]
    pub began: Tick,
    /// The consumer has every transaction that commits below this.
    #[n(3)]
    pub confirmed: Lsn,
    /// That of a whole LSN, at or below `confirmed`. The changes after it are kept.
    #[n(4)]
    pub restart: Tick,
    /// Nothing later has been sent. It is written first, so a consumer that has more had it from a history that has been undone.
    #[n(5)]
    pub offered: Position,
    /// The serials of the publications by which the LSNs after `restart` were counted.
    #[n(6)]
    pub publications: Vec<u32>,
    #[n(7)]
    pub sender: Option<Sender>,
}

/// The connection that is using a slot.
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub struct Sender {
    #[n(0)]
    pub process_id: u32,
    /// The site's present at its last write.
    #[n(1)]
    pub seen: Tick,
}

/// Making it twice does no harm.
#[derive(Clone, Debug, Encode, Decode)]
pub struct SlotWrite {
    #[n(0)]
    pub name: String,
    /// The stamp that the slot must have. None makes a new one.
    #[n(1)]
    pub expected: Option<u64>,
    /// None drops it.
    #[n(2)]
    pub slot: Option<Slot>,
    /// Set if they have changed.
    #[n(3)]
    pub holdings: Option<Holdings>,
}

impl Slot {
    /// A sender that has not written for so long is taken for gone.
    pub const TERM: Duration = Duration::from_secs(4);

    pub fn find(name: &str, access: &mut dyn Access) -> Result<Option<Self>> {
        let row = access.get(&FeedHold::key(own(access), name))?;
        Ok(row.map(|row| Self::of(&row.value)).transpose()?)
    }

    pub fn holdings(name: &str, access: &mut dyn Access) -> Result<Holdings> {
        let row = access.get(&holdings_key(name, access))?.ok_or_else(|| Self::missing(name))?;
        Ok(encoding::decode(&row.value).map_err(|_| unreadable())?)
    }

    pub fn is_of_this_history(&self, access: &mut dyn Access) -> Result<bool> {
        Ok(Catalog::new(access).history()? == self.history)
    }

    /// Fails if the site no longer holds the rows that it did when a slot began at this `snapshot`.
    pub fn require_copies_of(snapshot: Position, access: &mut dyn Access) -> Result {
        for (name, ..) in Self::peek_at_all(access)?.iter().filter(|it| Position::end_of(it.1.began) == snapshot) {
            let holdings = Self::holdings(name, access)?;
            let tables = Catalog::new(access).tables()?;
            tables.iter().filter(|it| holdings.has(it)).try_for_each(|it| holdings.check(it, snapshot, access))?;
        }
        Ok(())
    }

    pub fn is_active(&self, present: Tick) -> bool {
        self.sender.is_some_and(|sender| present.since(sender.seen) < Self::TERM)
    }

    /// Each with its name, and whether it is active. This is no read, since slots change all the time.
    pub fn peek_at_all(access: &mut dyn Access) -> Result<Vec<(String, Self, bool)>> {
        let present = super::present(access).tick();
        let page = access.peek_page(&Span::prefix(&FeedHold::prefix(own(access))), Direction::Forward, SLOTS_MAX)?;
        let listed = |(key, value): &(Bytes, Bytes)| {
            let (slot, (_, name)) = (Self::of(value)?, FeedHold::of_key(key).ok_or_else(unreadable)?);
            let is_active = slot.is_active(present);
            Ok((name.to_owned(), slot, is_active))
        };
        page.rows.iter().map(listed).collect()
    }

    pub fn missing(name: &str) -> SqlError {
        fail(sqlstate::UNDEFINED_OBJECT, format!("replication slot \"{name}\" does not exist"))
    }

    pub fn exists(name: &str) -> SqlError {
        fail(sqlstate::DUPLICATE_OBJECT, format!("replication slot \"{name}\" already exists"))
    }

    pub fn in_use(&self, name: &str) -> SqlError {
        let user = self.sender.map_or("another connection".to_owned(), |it| format!("PID {}", it.process_id));
        fail(sqlstate::OBJECT_IN_USE, format!("replication slot \"{name}\" is active for {user}"))
    }

    fn of(value: &[u8]) -> Checked<Self> {
        FeedHold::of_value(value).and_then(|(_, rest)| encoding::decode(rest).ok()).ok_or_else(unreadable)
    }
}

impl SlotWrite {
    pub fn make(&self, access: &mut dyn Access) -> Result {
        let (name, owner) = (&self.name, own(access));
        match Slot::find(name, access)? {
            stored if stored.as_ref().map(|it| it.stamp) == self.slot.as_ref().map(|it| it.stamp) => return Ok(()),
            Some(_) if self.expected.is_none() => return Err(Slot::exists(name).into()),
            Some(stored) if self.expected != Some(stored.stamp) => return Err(stored.in_use(name).into()),
            Some(_) => {}
            None if self.expected.is_some() => return Err(Slot::missing(name).into()),
            None => {
                let all = access.scan(&Span::prefix(&FeedHold::prefix(owner)), Direction::Forward, SLOTS_MAX)?;
                if all.rows.len() == SLOTS_MAX {
                    let error = fail(sqlstate::PROGRAM_LIMIT_EXCEEDED, "all replication slots are in use");
                    return Err(error.with_hint(format!("A site can have {SLOTS_MAX}. Drop one.")).into());
                }
            }
        }
        let Some(slot) = &self.slot else {
            access.delete(holdings_key(name, access))?;
            return Ok(access.delete(FeedHold::key(owner, name))?);
        };
        access.put(FeedHold::key(owner, name), FeedHold::value(slot.restart, &encoding::encode(slot)))?;
        if let Some(holdings) = &self.holdings {
            access.put(holdings_key(name, access), encoding::encode(holdings).into())?;
        }
        Ok(())
    }
}

fn own(access: &dyn Access) -> OwnerId {
    access.placement().owner_of(access.site())
}

fn holdings_key(name: &str, access: &dyn Access) -> Bytes {
    Fragment::slots(own(access)).key(&[&[HOLDINGS], name.as_bytes(), &[0]].concat())
}
