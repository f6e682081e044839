//! Bounds the connections of one port that have not yet proved who they are.
//!
//! Each takes at least one of a fixed number of slots. If newcomers had to wait for a slot, an attacker could keep
//! everyone out by connecting and saying nothing. So a newcomer always gets one, and if there are too few, the origin
//! that holds the most loses its oldest connection. Among origins that hold equally many, the oldest connection goes.
//! Nothing is evicted while slots are free, however many connections come from one origin.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

use super::{LogThrottle, Origin};

pub struct ConnectionLimiter {
    /// The port's name, for the log.
    port: &'static str,
    slots: Mutex<Slots>,
    warning: LogThrottle,
}

/// Holds one connection's slots until it is dropped or evicted.
pub struct PendingConnection {
    limiter: Arc<ConnectionLimiter>,
    origin: Origin,
    arrival: Arrival,
    eviction: Arc<Notify>,
}

/// Numbers the connections in the order in which they were accepted.
type Arrival = u64;

/// The greatest is the next to be evicted: the slots that an origin holds, its oldest connection, and the origin.
type Rank = (usize, Reverse<Arrival>, Origin);

#[derive(Default)]
struct Slots {
    capacity: usize,
    taken: usize,
    last_arrival: Arrival,
    /// Both have one entry for each origin that has a connection.
    holdings: BTreeMap<Origin, Holding>,
    ranks: BTreeSet<Rank>,
}

/// What one origin holds.
#[derive(Default)]
struct Holding {
    slots: usize,
    /// The slots of each connection, and how to tell it that it is evicted.
    connections: BTreeMap<Arrival, (usize, Arc<Notify>)>,
}

impl ConnectionLimiter {
    pub fn new(port: &'static str, capacity: usize) -> Arc<Self> {
        let slots = Mutex::new(Slots { capacity, ..Slots::default() });
        Arc::new(Self { port, slots, warning: LogThrottle::default() })
    }

    /// Takes effect when a slot is next taken.
    pub fn resize(&self, capacity: usize) {
        self.slots.lock().capacity = capacity;
    }

    /// An evicted connection keeps its socket until its task has run, so the caller must bound those tasks too.
    pub fn admit(self: &Arc<Self>, origin: Origin) -> PendingConnection {
        let eviction = Arc::<Notify>::default();
        let mut slots = self.slots.lock();
        slots.last_arrival += 1;
        let arrival = slots.last_arrival;
        slots.update(origin, |holding| holding.connections.insert(arrival, (0, eviction.clone())));
        drop(slots);
        let connection = PendingConnection { limiter: self.clone(), origin, arrival, eviction };
        connection.take_slot();
        connection
    }
}

impl PendingConnection {
    pub fn origin(&self) -> Origin {
        self.origin
    }

    /// Runs `work`, or drops it at any `await` if this connection is evicted.
    pub async fn unless_evicted<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            () = self.eviction.notified() => None,
            outcome = work => Some(outcome),
        }
    }

    /// Takes one more slot, which may evict any connection, this one included.
    pub(super) fn take_slot(&self) {
        let ConnectionLimiter { port, slots, warning } = &*self.limiter;
        let evicted = {
            let mut slots = slots.lock();
            slots.update(self.origin, |holding| holding.take_slot(self.arrival));
            slots.evict_excess()
        };
        if let Some(origin) = evicted.filter(|_| warning.is_due()) {
            tracing::warn!(port, %origin, "too many connections have not said who they are; closing this origin's oldest");
        }
    }
}

impl Drop for PendingConnection {
    fn drop(&mut self) {
        self.limiter.slots.lock().update(self.origin, |holding| holding.remove(self.arrival));
    }
}

impl Slots {
    /// Returns the last origin that lost a connection.
    fn evict_excess(&mut self) -> Option<Origin> {
        let mut evicted = None;
        while self.taken > self.capacity {
            let &(_, Reverse(oldest), origin) = self.ranks.last().expect("some origin holds the slots");
            self.update(origin, |holding| holding.remove(oldest)).expect("a rank names a connection").notify_one();
            evicted = Some(origin);
        }
        evicted
    }

    /// Every change goes through here, which keeps `taken` and `ranks` in step with `holdings`.
    fn update<T>(&mut self, origin: Origin, change: impl FnOnce(&mut Holding) -> T) -> T {
        let mut holding = self.holdings.remove(&origin).unwrap_or_default();
        if let Some(rank) = holding.rank(origin) {
            self.ranks.remove(&rank);
        }
        self.taken -= holding.slots;
        let result = change(&mut holding);
        self.taken += holding.slots;
        if let Some(rank) = holding.rank(origin) {
            self.ranks.insert(rank);
            self.holdings.insert(origin, holding);
        }
        result
    }
}

impl Holding {
    fn rank(&self, origin: Origin) -> Option<Rank> {
        self.connections.keys().next().map(|&oldest| (self.slots, Reverse(oldest), origin))
    }

    /// Does nothing for a connection that has been evicted.
    fn take_slot(&mut self, arrival: Arrival) {
        if let Some((slots, _)) = self.connections.get_mut(&arrival) {
            *slots += 1;
            self.slots += 1;
        }
    }

    fn remove(&mut self, arrival: Arrival) -> Option<Arc<Notify>> {
        let (slots, eviction) = self.connections.remove(&arrival)?;
        self.slots -= slots;
        Some(eviction)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::unauthenticated::origin;

    fn admit<const N: usize>(limiter: &Arc<ConnectionLimiter>, hosts: [u8; N]) -> [PendingConnection; N] {
        hosts.map(|host| limiter.admit(origin(&format!("10.0.0.{host}"))))
    }

    async fn staying(connections: &[PendingConnection]) -> Vec<bool> {
        let mut staying = Vec::new();
        for connection in connections {
            staying.push(connection.unless_evicted(async {}).await.is_some());
        }
        staying
    }

    #[tokio::test]
    async fn the_origin_with_the_most_slots_loses_its_oldest() {
        let limiter = ConnectionLimiter::new("test", 4);
        let connections = admit(&limiter, [1, 2, 2, 2, 2, 3]);
        assert_eq!(staying(&connections).await, [true, false, false, true, true, true]);

        drop(connections);
        let slots = limiter.slots.lock();
        assert_eq!((slots.taken, slots.holdings.len(), slots.ranks.len()), (0, 0, 0));
    }

    #[tokio::test]
    async fn among_equal_origins_the_oldest_goes_whatever_its_address() {
        let connections = admit(&ConnectionLimiter::new("test", 3), [5, 4, 6, 9, 1]);
        assert_eq!(staying(&connections).await, [false, false, true, true, true]);
    }

    #[tokio::test]
    async fn a_connection_that_takes_many_slots_goes_before_several_that_take_one() {
        let connections = admit(&ConnectionLimiter::new("test", 5), [1, 1, 2]);
        (0..9).for_each(|_| connections[2].take_slot());
        assert_eq!(staying(&connections).await, [true, true, false]);
    }
}
