//! One queue for each key, which exists only while somebody is in it.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Strangers choose the keys, so the hash is the standard one.
type Queues<Key> = Arc<Mutex<HashMap<Key, Queue>>>;

pub struct Turns<Key>(Queues<Key>);

/// The next in the queue goes when this is dropped.
pub struct Turn<Key: Hash + Eq> {
    queues: Queues<Key>,
    key: Key,
    permit: Option<OwnedSemaphorePermit>,
}

struct Queue {
    head: Arc<Semaphore>,
    length: usize,
}

impl<Key: Clone + Hash + Eq> Turns<Key> {
    /// Waits for all who came before with the same key.
    pub async fn take(&self, key: Key) -> Turn<Key> {
        let head = {
            let mut queues = self.0.lock();
            let queue =
                queues.entry(key.clone()).or_insert_with(|| Queue { head: Semaphore::new(1).into(), length: 0 });
            queue.length += 1;
            queue.head.clone()
        };
        // Made first, so that one who gives up waiting leaves the queue too.
        let mut turn = Turn { queues: self.0.clone(), key, permit: None };
        turn.permit = Some(head.acquire_owned().await.expect("the semaphore is never closed"));
        turn
    }
}

impl<Key> Default for Turns<Key> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<Key: Hash + Eq> Drop for Turn<Key> {
    fn drop(&mut self) {
        let mut queues = self.queues.lock();
        let queue = queues.get_mut(&self.key).expect("a queue outlives its turns");
        queue.length -= 1;
        if queue.length == 0 {
            queues.remove(&self.key);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_the_same_key_waits_and_nothing_is_left_behind() {
        let turns = Turns::default();
        let held = [turns.take(1).await, turns.take(2).await];
        assert!(timeout(Duration::from_secs(1), turns.take(1)).await.is_err());
        drop(held);
        drop(turns.take(1).await);
        assert!(turns.0.lock().is_empty());
    }
}
