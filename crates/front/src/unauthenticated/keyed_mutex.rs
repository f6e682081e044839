//! A first-come, first-served mutex for each key. It takes memory only while somebody holds it or waits for it.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// An attacker chooses the keys, so the hash is the standard one, which resists collisions.
type Queues<Key> = Arc<Mutex<HashMap<Key, Queue>>>;

pub struct KeyedMutex<Key>(Queues<Key>);

/// The next in the queue goes when this is dropped.
pub struct KeyGuard<Key: Hash + Eq> {
    queues: Queues<Key>,
    key: Key,
    permit: Option<OwnedSemaphorePermit>,
}

struct Queue {
    head: Arc<Semaphore>,
    length: usize,
}

impl<Key: Clone + Hash + Eq> KeyedMutex<Key> {
    /// Waits for all who came before with the same key.
    pub async fn lock(&self, key: Key) -> KeyGuard<Key> {
        let head = {
            let mut queues = self.0.lock();
            let queue =
                queues.entry(key.clone()).or_insert_with(|| Queue { head: Semaphore::new(1).into(), length: 0 });
            queue.length += 1;
            queue.head.clone()
        };
        // Made first, so that one who gives up waiting leaves the queue too.
        let mut guard = KeyGuard { queues: self.0.clone(), key, permit: None };
        guard.permit = Some(head.acquire_owned().await.expect("the semaphore is never closed"));
        guard
    }
}

impl<Key> Default for KeyedMutex<Key> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<Key: Hash + Eq> Drop for KeyGuard<Key> {
    fn drop(&mut self) {
        let mut queues = self.queues.lock();
        let queue = queues.get_mut(&self.key).expect("a queue outlives its guards");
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
        let mutex = KeyedMutex::default();
        let held = [mutex.lock(1).await, mutex.lock(2).await];
        assert!(timeout(Duration::from_secs(1), mutex.lock(1)).await.is_err());
        drop(held);
        drop(mutex.lock(1).await);
        assert!(mutex.0.lock().is_empty());
    }
}
