//! The transactions that are waiting, by what each is waiting for. They hold no locks that others wait on
//! across sites, and have had no effect.

use std::collections::BTreeSet;
use std::ops::RangeBounds;

use bytes::Bytes;
use tidemark_base::{Lane, SiteId, Tick};
use tidemark_wire::promises::FenceId;

use crate::LockerId;

/// Transactions are numbered as they come, and the earliest goes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::leader) struct TransactionId(pub u64);

impl TransactionId {
    pub const MAX: Self = Self(u64::MAX);
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::leader) enum Blocker {
    /// The site's early clock reaching a tick.
    Clock(Tick),
    /// The same for its late clock.
    LateClock(Tick),
    /// Anything more from a writer whose copy is behind.
    Mark(SiteId),
    /// The lift or postponement of a fence that a writer has here.
    Lift(SiteId, FenceId),
    /// The same for any of a writer's late fences, which may be this site's own. Only early transactions wait so.
    LateLift(SiteId),
    /// An answer to a ping, as proof that an eager peer is still there.
    Ping,
    /// The last grant of a fence that this site has asked for.
    Grants(FenceId),
    /// Another transaction of this site, which is writing the same row.
    Row(Bytes),
    /// Its locker's being first in the queues for the rows that it has selected `FOR UPDATE`.
    RowQueue(LockerId),
    /// The end of this locker's lease, so that it can have one itself.
    Lease(LockerId),
    /// The same, so that it can write a row which the lease protects.
    LeasedRow(LockerId),
    /// Room in an open window, or else the next step of the late clock.
    Pass(Room),
    /// A thread, memory, or the site to itself, for a long run.
    Capacity,
    /// The end of a long transaction's hold on a key that it would write.
    HeldKeys,
    /// The last of this transaction's pieces entering the log.
    Staging(TransactionId),
    /// A majority of the sites letting this one propose the next change of the schema, and all of them granting its fence.
    Ballot,
    /// The site's adopting a change of the schema.
    Adoption,
    /// The lift of this site's fence on the catalog, which starts after this tick.
    CatalogFence(SiteId, Tick),
}

/// What a window lacks for one more block. Hundreds may be waiting, so the end of a pass must wake only those that it helps.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::leader) enum Room {
    Time,
    AtRow(Bytes),
    AtNode(u8),
}

impl Blocker {
    pub fn clock(lane: Lane, tick: Tick) -> Self {
        if lane == Lane::Late { Self::LateClock(tick) } else { Self::Clock(tick) }
    }
}

#[derive(Default)]
pub(in crate::leader) struct Waiting {
    blocked: BTreeSet<(Blocker, TransactionId)>,
    woken: BTreeSet<TransactionId>,
    /// These run before the others that have been woken.
    ahead: BTreeSet<TransactionId>,
    /// These have come to the front of a row's line, and run after the writers that have waited for that row.
    next_in_line: BTreeSet<TransactionId>,
}

impl Waiting {
    pub fn block(&mut self, id: TransactionId, blocker: Blocker) {
        self.blocked.insert((blocker, id));
    }

    /// Forgets a transaction that was last blocked by `blocker`.
    pub fn remove(&mut self, id: TransactionId, blocker: Blocker) {
        self.blocked.remove(&(blocker, id));
        self.woken.remove(&id);
        self.ahead.remove(&id);
        self.next_in_line.remove(&id);
    }

    pub fn wake(&mut self, blocker: Blocker) {
        self.wake_range((blocker.clone(), TransactionId(0))..=(blocker, TransactionId::MAX), usize::MAX);
    }

    pub fn wake_one(&mut self, id: TransactionId, blocker: Blocker) {
        self.wake_range((blocker.clone(), id)..=(blocker, id), 1);
    }

    pub fn wake_ahead(&mut self, blocker: Blocker) {
        let range = (blocker.clone(), TransactionId(0))..=(blocker, TransactionId::MAX);
        self.ahead.extend(self.blocked.extract_if(range, |_| true).map(|(_, id)| id));
    }

    /// The row that `locker` waits for is idle until it has run.
    pub fn wake_for_row(&mut self, locker: LockerId) {
        let range = (Blocker::RowQueue(locker), TransactionId(0))..=(Blocker::RowQueue(locker), TransactionId::MAX);
        self.next_in_line.extend(self.blocked.extract_if(range, |_| true).map(|(_, id)| id));
    }

    pub fn wake_first(&mut self, blocker: Blocker) {
        self.wake_some(blocker, 1);
    }

    pub fn wake_some(&mut self, blocker: Blocker, most: usize) {
        self.wake_range((blocker.clone(), TransactionId(0))..=(blocker, TransactionId::MAX), most);
    }

    pub fn wake_for_passes(&mut self) {
        let (first, last) = (Blocker::Pass(Room::Time), Blocker::Pass(Room::AtNode(u8::MAX)));
        self.wake_range((first, TransactionId(0))..=(last, TransactionId::MAX), usize::MAX);
    }

    pub fn wake_clock(&mut self, tick: Tick) {
        self.wake_range(..=(Blocker::Clock(tick), TransactionId::MAX), usize::MAX);
    }

    pub fn count_up_to(&self, blocker: Blocker, most: usize) -> usize {
        self.blocked.range((blocker.clone(), TransactionId(0))..=(blocker, TransactionId::MAX)).take(most).count()
    }

    /// Whether at least `count` are waiting for the early clock to reach `tick`.
    pub fn has_batch_at(&self, tick: Tick, count: usize) -> bool {
        let (first, last) = ((Blocker::Clock(tick), TransactionId(0)), (Blocker::Clock(tick), TransactionId::MAX));
        self.blocked.range(first..=last).nth(count - 1).is_some()
    }

    pub fn wake_late_clock(&mut self, tick: Tick) {
        let first = (Blocker::LateClock(Tick(0)), TransactionId(0));
        self.wake_range(first..=(Blocker::LateClock(tick), TransactionId::MAX), usize::MAX);
    }

    pub fn wake_catalog_readers(&mut self) {
        self.wake_range((Blocker::CatalogFence(SiteId(0), Tick(0)), TransactionId(0)).., usize::MAX);
    }

    pub fn wake_all(&mut self) {
        self.wake_range(.., usize::MAX);
    }

    /// The earliest tick that any transaction is waiting for the late clock to reach.
    pub fn first_late_tick(&self) -> Tick {
        match self.blocked.range((Blocker::LateClock(Tick(0)), TransactionId(0))..).next() {
            Some((Blocker::LateClock(tick), _)) => *tick,
            _ => Tick::MAX,
        }
    }

    pub fn wake_lifts(&mut self, writer: SiteId) {
        self.wake(Blocker::LateLift(writer));
        let fence = |serial| FenceId { term: crate::Term(serial), serial };
        let (first, last) = (Blocker::Lift(writer, fence(0)), Blocker::Lift(writer, fence(u64::MAX)));
        self.wake_range((first, TransactionId(0))..=(last, TransactionId::MAX), usize::MAX);
    }

    /// The sites whose fences any transaction is waiting on.
    pub fn fencing(&self) -> impl Iterator<Item = SiteId> {
        let first_from = |site: SiteId| {
            let first = Blocker::Lift(site, FenceId { term: crate::Term(0), serial: 0 });
            match self.blocked.range((first, TransactionId(0))..).next() {
                Some((Blocker::Lift(writer, _), _)) => Some(*writer),
                _ => None,
            }
        };
        std::iter::successors(first_from(SiteId(0)), move |site| first_from(SiteId(site.0 + 1)))
    }

    pub fn has_woken(&self) -> bool {
        !self.woken.is_empty() || !self.ahead.is_empty() || self.is_handing_over()
    }

    /// Whether a row has come free, and has yet to be given to the next in its line.
    pub fn is_handing_over(&self) -> bool {
        !self.next_in_line.is_empty()
    }

    pub fn next_woken(&mut self) -> Option<TransactionId> {
        self.ahead.pop_first().or_else(|| self.next_in_line.pop_first()).or_else(|| self.woken.pop_first())
    }

    fn wake_range(&mut self, range: impl RangeBounds<(Blocker, TransactionId)>, most: usize) {
        self.woken.extend(self.blocked.extract_if(range, |_| true).take(most).map(|(_, id)| id));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_row_goes_to_the_writers_that_have_waited_for_it_and_then_to_the_next_in_line_before_all_else() {
        let (mut waiting, [holder, next]) = (Waiting::default(), [1, 2].map(LockerId));
        let blockers = [Blocker::Ping, Blocker::RowQueue(next), Blocker::LeasedRow(holder)];
        (0..).zip(blockers).for_each(|(id, blocker)| waiting.block(TransactionId(id), blocker));
        waiting.wake(Blocker::Ping);
        waiting.wake_ahead(Blocker::LeasedRow(holder));
        waiting.wake_for_row(next);
        let order = [(); 3].map(|_| (waiting.is_handing_over(), waiting.next_woken().unwrap().0));
        assert_eq!(order, [(true, 2), (true, 1), (false, 0)]);
    }
}
