//! The rows of a site's holders of locks, and how to find those that are in somebody's way.
//!
//! Format 12 has no [lists](super::lists), so its holders can be found only by a scan. One row says up to which holder they have
//! been put in lists. From format 13 on each search moves that on, until no scan is left. Every change of a holder's row goes by it,
//! so a holder is either in all its lists or in the part that is scanned.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::time::Duration;

use bytes::Bytes;
use tidemark_base::{Access, Direction, Format, Fragment, Row, Span, Tick, encoding};

use super::lists::{self, List};
use super::{Holding, Lock, TERM, decode, fragment};
use crate::error::Result;
use crate::temporary::Room;

const PAGE_ROWS: usize = 256;
/// One claim lists, or one sweep deletes, the holders of about this many locks.
const LOCKS_AT_ONCE: usize = 1024;
/// A row that is in nobody's way is deleted when it has not been claimed for so long.
const ABANDONED_AFTER: Duration = Duration::from_secs(100 * TERM.as_secs());

pub(super) struct Holders {
    /// The holders up to this one are in the lists.
    listed_through: Option<u64>,
    /// The later ones, once [`Self::prepare_search`] has read them.
    unlisted: BTreeMap<u64, Holding>,
}

impl Holders {
    pub fn open(access: &mut dyn Access) -> Result<Self> {
        let listed_through = access.get(&progress_key(access))?.map(|row| decode(&row.value)).transpose()?;
        Ok(Self { listed_through, unlisted: BTreeMap::new() })
    }

    /// Replaces the holder's row, which was `before`. Without one it has no lease either.
    pub fn set(
        &mut self,
        holder: u64,
        before: Option<&Holding>,
        after: Option<&Holding>,
        access: &mut dyn Access,
    ) -> Result {
        if Some(holder) <= self.listed_through {
            relist(holder, before, after, access)?;
        }
        self.unlisted.remove(&holder);
        if let Some(after) = after {
            return Ok(access.put(holder_key(holder, access), encoding::encode(after).into()).map(drop)?);
        }
        access.delete(holder_key(holder, access))?;
        Ok(access.delete(lease_key(holder, access))?)
    }

    pub fn prepare_search(&mut self, access: &mut dyn Access) -> Result {
        if self.listed_through == Some(u64::MAX) {
            return Ok(());
        }
        each_holding(self.listed_through, access, |holder, holding, _| {
            self.unlisted.insert(holder, holding);
            Ok(ControlFlow::Continue(()))
        })?;
        if access.format() < Format::THIRTEEN {
            return Ok(());
        }
        let (mut locks, mut through) = (0, u64::MAX);
        while locks < LOCKS_AT_ONCE
            && let Some((holder, holding)) = self.unlisted.pop_first()
        {
            relist(holder, None, Some(&holding), access)?;
            (locks, through) = (locks + holding.held.len(), if self.unlisted.is_empty() { u64::MAX } else { holder });
        }
        self.listed_through = Some(through);
        Ok(access.put(progress_key(access), encoding::encode(&through).into()).map(drop)?)
    }

    /// Shows `visit` the holders but `own` that keep out one who wants `lock`, perhaps more than once, until it has seen enough. It
    /// passes over those whose rows had run out by `now`, and deletes them.
    pub fn each_blocker(
        &mut self,
        (own, lock, now): (u64, Lock, Tick),
        access: &mut dyn Access,
        mut visit: impl FnMut(&Holding) -> ControlFlow<()>,
    ) -> Result {
        let unlisted =
            Vec::from_iter(self.unlisted.iter().filter(|(_, it)| it.blocks(lock)).map(|(holder, _)| *holder));
        let lists = if self.listed_through.is_some() { List::against(lock, access) } else { Vec::new() };
        let mut has_seen_enough = |holder, access: &mut dyn Access| -> Result<bool> {
            let Some(row) = access.get(&holder_key(holder, access))?.filter(|_| holder != own) else {
                return Ok(false);
            };
            let holding = decode(&row.value)?;
            if now.since(last_claimed(holder, &row, access)?) > TERM {
                return self.set(holder, Some(&holding), None, access).map(|()| false);
            }
            Ok(visit(&holding).is_break())
        };
        for holder in unlisted {
            if has_seen_enough(holder, access)? {
                return Ok(());
            }
        }
        for list in lists {
            let mut next = list.first(access)?;
            while let Some(holder) = next {
                next = list.after(holder, access)?;
                if has_seen_enough(holder, access)? {
                    return Ok(());
                }
            }
        }
        Ok(())
    }
}

fn relist(holder: u64, before: Option<&Holding>, after: Option<&Holding>, access: &mut dyn Access) -> Result {
    let lists_of = |holding: Option<&Holding>| {
        BTreeSet::from_iter(holding.into_iter().flat_map(|it| &it.held).map(|&lock| List::of(lock, access)))
    };
    let (before, after) = (lists_of(before), lists_of(after));
    before.difference(&after).try_for_each(|list| list.remove(holder, access))?;
    after.difference(&before).try_for_each(|list| list.add(holder, access))
}

/// Those that a session of the site holds.
pub(crate) fn rooms_in_use(access: &mut dyn Access) -> Result<BTreeSet<Room>> {
    let mut rooms = BTreeSet::new();
    each_holding(None, access, |_, holding, _| {
        rooms.extend(Room::among(&holding.held));
        Ok(ControlFlow::Continue(()))
    })?;
    Ok(rooms)
}

/// For [`sweep`]: some of the holders whose rows ran out long before `now`. Each is its row's key, and the tick of its last claim.
pub fn unswept(now: Tick, access: &mut dyn Access) -> Result<Vec<Bytes>> {
    let (mut keys, mut locks) = (Vec::new(), 0);
    each_holding(None, access, |holder, holding, (row, access)| {
        let is_old = |tick| now.since(tick) > ABANDONED_AFTER;
        if is_old(row.position.tick)
            && let Some(tick) = Some(last_claimed(holder, row, access)?).filter(|&tick| is_old(tick))
        {
            keys.push([&holder_key(holder, access)[..], &tick.0.to_be_bytes()].concat().into());
            locks += holding.held.len();
        }
        Ok(if locks < LOCKS_AT_ONCE { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
    })?;
    Ok(keys)
}

/// Deletes those of the holders that [`unswept`] has given which have made no claim since.
pub fn sweep(keys: &[Bytes], access: &mut dyn Access) -> Result {
    let prefix = fragment(access).prefix();
    for key in keys {
        let Some((&[holder, tick], [])) = key.strip_prefix(&prefix[..]).map(<[u8]>::as_chunks::<8>) else { continue };
        let (holder, tick) = (u64::from_be_bytes(holder), Tick(u64::from_be_bytes(tick)));
        if let Some(row) = access.get(&holder_key(holder, access))?
            && last_claimed(holder, &row, access)? == tick
        {
            Holders::open(access)?.set(holder, Some(&decode(&row.value)?), None, access)?;
        }
    }
    Ok(())
}

/// Goes through the holders `after` that one, in order.
fn each_holding(
    after: Option<u64>,
    access: &mut dyn Access,
    mut visit: impl FnMut(u64, Holding, (&Row, &mut dyn Access)) -> Result<ControlFlow<()>>,
) -> Result {
    let start = after.map_or_else(|| holder_key(0, access), |holder| Span::after(&holder_key(holder, access)));
    let mut span = Span { start, end: progress_key(access) };
    loop {
        let page = access.scan(&span, Direction::Forward, PAGE_ROWS)?;
        for (key, row) in &page.rows {
            let holder = key[Fragment::BYTES..].first_chunk().copied().map_or(0, u64::from_be_bytes);
            let holding: Holding = decode(&row.value)?;
            // A lease holds nothing.
            if !holding.held.is_empty() && visit(holder, holding, (row, access))?.is_break() {
                return Ok(());
            }
        }
        if !page.advance(&mut span, Direction::Forward) {
            return Ok(());
        }
    }
}

fn last_claimed(holder: u64, row: &Row, access: &mut dyn Access) -> Result<Tick> {
    Ok(access.get(&lease_key(holder, access))?.map_or(row.position, |lease| lease.position).tick)
}

pub(super) fn holder_key(holder: u64, access: &dyn Access) -> Bytes {
    fragment(access).key(&holder.to_be_bytes())
}

/// The holder's key with its last bit flipped. Holders are random numbers of 64 bits, so that is no other's.
pub(super) fn lease_key(holder: u64, access: &dyn Access) -> Bytes {
    holder_key(holder ^ 1, access)
}

/// It lies between the holders' rows and the lists.
fn progress_key(access: &dyn Access) -> Bytes {
    fragment(access).key(&[&lists::PREFIX[..], &[0]].concat())
}
