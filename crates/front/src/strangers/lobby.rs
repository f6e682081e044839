//! Holds a bounded number of connections that have yet to prove anything.
//!
//! If a full lobby made newcomers wait, a stranger could keep everyone out just by connecting and saying nothing. So a
//! newcomer always gets in, and the origin that holds the most places gives up its oldest guest. Nobody is evicted
//! while there is room, however many come from one origin.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

use super::{Origin, Seldom};

pub struct Lobby {
    /// Its name, for the log.
    port: &'static str,
    register: Mutex<Register>,
    warning: Seldom,
}

/// One connection's stay, until it is dropped.
pub struct Guest {
    lobby: Arc<Lobby>,
    key: Key,
    eviction: Arc<Notify>,
}

/// With the number of its arrival, so that an origin's guests sort together, oldest first.
type Key = (Origin, u64);

#[derive(Default)]
struct Register {
    places: usize,
    places_taken: usize,
    arrivals: u64,
    /// The places that each holds, and how to tell it to leave.
    guests: BTreeMap<Key, (usize, Arc<Notify>)>,
    /// The places that each origin holds, if any...
    held: BTreeMap<Origin, usize>,
    /// ...and the same, in order of that number.
    ranking: BTreeSet<(usize, Origin)>,
}

impl Lobby {
    pub fn new(port: &'static str, places: usize) -> Arc<Self> {
        let register = Mutex::new(Register { places, ..Register::default() });
        Arc::new(Self { port, register, warning: Seldom::default() })
    }

    /// Takes effect when a place is next taken.
    pub fn resize(&self, places: usize) {
        self.register.lock().places = places;
    }

    /// An evicted guest holds its socket until its task has run, so the caller must bound those tasks too.
    pub fn enter(self: &Arc<Self>, origin: Origin) -> Guest {
        let eviction = Arc::<Notify>::default();
        let mut register = self.register.lock();
        register.arrivals += 1;
        let key = (origin, register.arrivals);
        register.guests.insert(key, (0, eviction.clone()));
        drop(register);
        let guest = Guest { lobby: self.clone(), key, eviction };
        guest.take_place();
        guest
    }
}

impl Guest {
    pub fn origin(&self) -> Origin {
        self.key.0
    }

    /// Runs `work`, or drops it at any `await` if this guest is evicted.
    pub async fn unless_evicted<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            () = self.eviction.notified() => None,
            outcome = work => Some(outcome),
        }
    }

    /// One more, for a guest that makes the node hold more than most do.
    pub(super) fn take_place(&self) {
        let Lobby { port, register, warning } = &*self.lobby;
        let crowding = register.lock().take_place(self.key);
        if let Some(origin) = crowding.filter(|_| warning.is_due()) {
            tracing::warn!(port, %origin, "too many connections have not said who they are; closing this origin's oldest");
        }
    }
}

impl Drop for Guest {
    fn drop(&mut self) {
        self.lobby.register.lock().remove(self.key);
    }
}

impl Register {
    /// Returns the origin that had to make room.
    fn take_place(&mut self, key: Key) -> Option<Origin> {
        self.guests.get_mut(&key)?.0 += 1;
        self.recount(key.0, |places| places + 1);
        let mut crowding = None;
        while self.places_taken > self.places {
            let &(_, origin) = self.ranking.last().expect("somebody holds the places");
            let (&oldest, _) = self.guests.range((origin, 0)..).next().expect("a ranked origin has guests");
            self.remove(oldest).expect("it was just found").notify_one();
            crowding = Some(origin);
        }
        crowding
    }

    fn remove(&mut self, key: Key) -> Option<Arc<Notify>> {
        let (freed, eviction) = self.guests.remove(&key)?;
        self.recount(key.0, |places| places - freed);
        Some(eviction)
    }

    fn recount(&mut self, origin: Origin, change: impl Fn(usize) -> usize) {
        self.places_taken = change(self.places_taken);
        let before = self.held.remove(&origin).unwrap_or(0);
        self.ranking.remove(&(before, origin));
        if let after @ 1.. = change(before) {
            self.held.insert(origin, after);
            self.ranking.insert((after, origin));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::strangers::origin;

    async fn staying(guests: &[Guest]) -> Vec<bool> {
        let mut staying = Vec::new();
        for guest in guests {
            staying.push(guest.unless_evicted(async {}).await.is_some());
        }
        staying
    }

    #[tokio::test]
    async fn the_origin_with_the_most_places_gives_up_its_oldest() {
        let lobby = Lobby::new("test", 4);
        let guests = [1, 2, 2, 2, 2, 3].map(|host| lobby.enter(origin(&format!("10.0.0.{host}"))));
        assert_eq!(staying(&guests).await, [true, false, false, true, true, true]);

        drop(guests);
        let register = lobby.register.lock();
        assert_eq!((register.places_taken, register.held.len(), register.ranking.len()), (0, 0, 0));
    }

    #[tokio::test]
    async fn a_guest_that_takes_many_places_goes_before_several_that_take_one() {
        let lobby = Lobby::new("test", 5);
        let guests = [1, 1, 2].map(|host| lobby.enter(origin(&format!("10.0.0.{host}"))));
        (0..9).for_each(|_| guests[2].take_place());
        assert_eq!(staying(&guests).await, [true, true, false]);
    }
}
