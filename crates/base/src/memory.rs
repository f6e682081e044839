//! Pools of memory that many users share, so that no number of clients can take a node beyond its budget.
//!
//! A pool allocates nothing. Each user says how much it holds, through a [`Reservation`], and is refused if the pool is
//! full. Amounts are rounded down to whole grains. An ordinary transaction stays under one grain, so it never takes the
//! pool's lock, and is never refused because of what others hold.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// In a strict pool, a user's [share](MemoryPool::share) is at most this many times what it leaves free.
pub const SHARE_PER_FREE: usize = 8;

/// What a statement is run for. Each workload has pools of its own, so nothing that readers can use up is needed by a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Workload {
    Read,
    /// Also the statements of an open transaction that may go on to write.
    Write,
}

/// One `T` for each [`Workload`].
#[derive(Clone, Copy, Debug)]
pub struct PerWorkload<T> {
    pub read: T,
    pub write: T,
}

pub struct MemoryPool {
    grain_bytes: usize,
    grains_max: usize,
    /// The most that one statement may hold, unless the pool is strict.
    overdraft_grains: Option<usize>,
    /// Set if this is one user's share.
    user: Option<u64>,
    ledger: Arc<Mutex<Ledger>>,
}

/// What one user holds of a pool. Dropping it gives all back.
pub struct Reservation {
    pool: Arc<MemoryPool>,
    bytes: usize,
    /// The pool's. Most reservations stay under it, and then need not look at the pool at all.
    grain_bytes: usize,
    /// Its key in [`Ledger::large`], while it is there.
    ticket: Option<u64>,
}

#[derive(Default)]
struct Ledger {
    grains: usize,
    /// The reservations that hold an eighth of the pool or more, in the order in which they came to, each with its user.
    large: BTreeMap<u64, Option<u64>>,
    /// The grains of each user that holds any through a share.
    shares: BTreeMap<u64, usize>,
}

impl<T> PerWorkload<T> {
    pub fn map<U>(self, convert: impl Fn(T) -> U) -> PerWorkload<U> {
        PerWorkload { read: convert(self.read), write: convert(self.write) }
    }
}

impl<T> std::ops::Index<Workload> for PerWorkload<T> {
    type Output = T;

    fn index(&self, workload: Workload) -> &T {
        match workload {
            Workload::Read => &self.read,
            Workload::Write => &self.write,
        }
    }
}

impl MemoryPool {
    /// A pool that grants no more than `bytes` in all. It suits buffers, whose owners can pass a refusal on to a client.
    pub fn strict(bytes: usize, grain_bytes: usize) -> Arc<Self> {
        let grains_max = bytes / grain_bytes;
        Arc::new(Self { grain_bytes, grains_max, overdraft_grains: None, user: None, ledger: Arc::default() })
    }

    /// A pool for statements, which find out only as they run how much they need. One that is refused gives back what it
    /// has, and starts again once the pool [is mostly free](Self::is_mostly_free). So that one of them always finishes, the
    /// oldest of the large ones may overdraw the pool, as may one that finds it mostly free. The caller must bound those
    /// by `overdraft_bytes`.
    ///
    /// That statement may never end. So the other [users](Self::share) go by the same rules as if its user held nothing, as long as
    /// the total stays within the pool and one overdraft. If the oldest then grows, they [give way](Reservation::must_give_way).
    pub fn with_overdraft(bytes: usize, overdraft_bytes: usize) -> Arc<Self> {
        const GRAINS: usize = 128;
        // A result of this size waits in memory to be staged, and thousands may do so at once.
        const GRAIN_BYTES_MAX: usize = 256 << 10;
        let grain_bytes = bytes.div_ceil(GRAINS).min(GRAIN_BYTES_MAX);
        Arc::new(Self {
            grain_bytes,
            grains_max: GRAINS.max(bytes / grain_bytes),
            overdraft_grains: Some(overdraft_bytes / grain_bytes),
            user: None,
            ledger: Arc::default(),
        })
    }

    /// The same pool, for one of its users. All the reservations of that user together cannot keep the others out.
    pub fn share(&self, user: u64) -> Arc<Self> {
        Arc::new(Self { user: Some(user), ledger: self.ledger.clone(), ..*self })
    }

    /// A reservation of nothing so far.
    pub fn reserve(self: &Arc<Self>) -> Reservation {
        Reservation { pool: self.clone(), bytes: 0, grain_bytes: self.grain_bytes, ticket: None }
    }

    /// Whether `bytes` is too little to count, so that it needs no reservation.
    pub fn is_negligible(&self, bytes: usize) -> bool {
        bytes < self.grain_bytes
    }

    pub fn is_mostly_free(&self) -> bool {
        let ledger = self.ledger();
        let set_apart = self.senior_rival(&ledger).map_or(0, |rival| ledger.share_of(rival));
        ledger.grains - set_apart <= self.grains_max / 4 && ledger.grains <= self.ceiling()
    }

    /// The user of the oldest large reservation, or if none is large, the one that holds most. None if that is this user.
    fn senior_rival(&self, ledger: &Ledger) -> Option<u64> {
        let largest = || ledger.shares.iter().max_by_key(|(_, grains)| **grains).map(|(user, _)| *user);
        let senior = ledger.large.values().next().copied().unwrap_or_else(largest);
        senior.filter(|_| senior != self.user)
    }

    fn ceiling(&self) -> usize {
        self.grains_max + self.overdraft_grains.unwrap_or(0)
    }

    fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.ledger.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Ledger {
    fn share_of(&self, user: u64) -> usize {
        self.shares.get(&user).copied().unwrap_or(0)
    }
}

impl Reservation {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Holds `bytes` from now on, and returns true; or else leaves the reservation as it is. Shrinking never fails.
    #[must_use]
    #[inline]
    pub fn try_resize(&mut self, bytes: usize) -> bool {
        self.change(bytes, false)
    }

    /// Records memory that is already held, even if that takes the pool beyond its size.
    #[inline]
    pub fn force(&mut self, bytes: usize) {
        self.change(bytes, true);
    }

    /// Whether it is large, and an older one has grown so far that both no longer fit. Its statement must then start again.
    pub fn must_give_way(&self) -> bool {
        let (pool, Some(ticket), Some(overdraft)) = (&*self.pool, self.ticket, self.pool.overdraft_grains) else {
            return false;
        };
        let ledger = pool.ledger();
        match ledger.large.first_key_value() {
            Some((&oldest, _)) if oldest == ticket => false,
            // The pool itself is left to the other users.
            Some((_, &Some(user))) if pool.user == Some(user) => ledger.share_of(user) > overdraft,
            _ => ledger.grains > pool.ceiling(),
        }
    }

    fn may_grow(&self, ledger: &Ledger, had: usize, wanted: usize) -> bool {
        let (pool, others) = (&*self.pool, ledger.grains - had);
        if pool.overdraft_grains.is_none() {
            let Some(free) = pool.grains_max.checked_sub(others + wanted) else { return false };
            return pool.user.is_none_or(|user| ledger.share_of(user) - had + wanted <= SHARE_PER_FREE * free);
        }
        let rival = pool.senior_rival(ledger);
        let counted = others - rival.map_or(0, |rival| ledger.share_of(rival));
        let oldest = ledger.large.iter().find(|(_, user)| rival.is_none() || **user != rival);
        let is_oldest = oldest.is_some_and(|(&ticket, _)| self.ticket == Some(ticket));
        let fits = counted + wanted <= pool.grains_max || is_oldest || counted <= pool.grains_max / 4;
        fits && (rival.is_none() || others + wanted <= pool.ceiling())
    }

    #[inline]
    fn change(&mut self, bytes: usize, is_forced: bool) -> bool {
        if self.bytes.max(bytes) >= self.grain_bytes {
            return self.change_in_pool(bytes, is_forced);
        }
        self.bytes = bytes;
        true
    }

    fn change_in_pool(&mut self, bytes: usize, is_forced: bool) -> bool {
        let pool = &*self.pool;
        let (had, wanted) = (self.bytes / pool.grain_bytes, bytes / pool.grain_bytes);
        if wanted != had {
            let mut ledger = pool.ledger();
            if wanted > had && !is_forced && !self.may_grow(&ledger, had, wanted) {
                return false;
            }
            if let Some(user) = pool.user {
                let share = ledger.share_of(user) - had + wanted;
                let _ = if share == 0 { ledger.shares.remove(&user) } else { ledger.shares.insert(user, share) };
            }
            ledger.grains = ledger.grains - had + wanted;
            // A small one is never the oldest, or one that is small and slow would keep that place from the rest.
            match (self.ticket, wanted >= (pool.grains_max / 8).max(1)) {
                (None, true) => {
                    let ticket = ledger.large.last_key_value().map_or(0, |(last, _)| last + 1);
                    ledger.large.insert(*self.ticket.insert(ticket), pool.user);
                }
                (Some(ticket), false) => {
                    ledger.large.remove(&ticket);
                    self.ticket = None;
                }
                _ => {}
            }
        }
        self.bytes = bytes;
        true
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.force(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_pool_refuses_large_reservations_but_not_small_ones() {
        let pool = MemoryPool::strict(4000, 1000);
        let (mut first, mut second) = (pool.reserve(), pool.reserve());
        assert!(!first.try_resize(5000) && first.try_resize(4000));
        assert!(second.try_resize(100) && !second.try_resize(1100));
        assert_eq!(second.bytes(), 100);
        drop(first);
        assert!(second.try_resize(1100));
    }

    #[test]
    fn one_user_cannot_fill_a_pool_however_many_reservations_it_has() {
        let pool = MemoryPool::strict(9000, 10);
        let mut hoard = [(); 9].map(|()| pool.share(1).reserve());
        assert_eq!(hoard.each_mut().map(|it| it.try_resize(1000)).iter().filter(|&&has| has).count(), 8);
        assert!(!hoard[8].try_resize(10) && pool.share(2).reserve().try_resize(800));
        drop(hoard);
        assert!(pool.share(1).reserve().try_resize(8000) && pool.ledger().shares.is_empty());
    }

    #[test]
    fn a_large_pool_is_filled_by_many_results_of_under_a_mebibyte() {
        let pool = MemoryPool::with_overdraft(512 << 20, 1 << 30);
        let mut results = Vec::from_iter((0..4000).map(|_| pool.reserve()));
        assert!(results.iter_mut().map(|it| it.try_resize(750_000)).filter(|&has| has).count() <= 1024);
    }

    #[test]
    fn the_oldest_large_statement_may_overdraw() {
        let pool = MemoryPool::with_overdraft(1280, 5000);
        let (mut slow, mut first, mut second) = (pool.reserve(), pool.reserve(), pool.reserve());
        assert!(slow.try_resize(20) && first.try_resize(500) && second.try_resize(700));
        assert!(!second.try_resize(800) && !pool.is_mostly_free());
        assert!(first.try_resize(5000));
        assert!(second.try_resize(9) && !second.try_resize(10));
        drop(first);
        assert!(pool.is_mostly_free() && second.try_resize(5000));
    }

    #[test]
    fn an_overdraft_leaves_other_users_the_pool_and_what_it_has_not_used() {
        let pool = MemoryPool::with_overdraft(1280, 5000);
        let (mut hog, mut other) = (pool.share(1).reserve(), pool.share(2).reserve());
        assert!(hog.try_resize(2000) && !pool.share(1).reserve().try_resize(10));
        assert!(!pool.share(1).is_mostly_free() && pool.share(2).is_mostly_free());
        assert!(other.try_resize(4280) && !other.try_resize(4290) && !other.must_give_way());
        assert!(!pool.share(3).reserve().try_resize(10));
        assert!(hog.try_resize(5000) && !hog.must_give_way() && other.must_give_way());
        assert!(other.try_resize(1280) && !other.must_give_way());
    }

    #[test]
    fn several_statements_of_one_user_get_no_more_than_one_overdraft() {
        let pool = MemoryPool::with_overdraft(1280, 5000).share(1);
        let (mut first, mut second) = (pool.reserve(), pool.reserve());
        assert!(first.try_resize(200) && second.try_resize(4000) && !second.must_give_way());
        assert!(first.try_resize(4000) && second.must_give_way());
    }
}
