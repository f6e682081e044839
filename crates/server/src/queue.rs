//! Work for a thread that waits for it.
//!
//! A queue has no bound of its own: whoever pushes must limit what it has outstanding.

use std::collections::VecDeque;

use parking_lot::{Condvar, Mutex};

pub struct Queue<T> {
    items: Mutex<VecDeque<T>>,
    filled: Condvar,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Self { items: Mutex::default(), filled: Condvar::new() }
    }
}

impl<T> Queue<T> {
    pub fn push(&self, item: T) {
        self.extend([item]);
    }

    /// Wakes only one thread.
    pub fn extend(&self, items: impl IntoIterator<Item = T>) {
        self.items.lock().extend(items);
        self.filled.notify_one();
    }

    pub fn take_one(&self) -> T {
        let mut items = self.items.lock();
        self.filled.wait_while(&mut items, |items| items.is_empty());
        items.pop_front().expect("it waited for an item")
    }

    /// Waits for at least one item, and appends all that there are to `taken`.
    pub fn take_all(&self, taken: &mut Vec<T>) {
        let mut items = self.items.lock();
        self.filled.wait_while(&mut items, |items| items.is_empty());
        taken.extend(items.drain(..));
    }
}
