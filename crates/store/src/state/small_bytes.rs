//! A byte string that lies inside its owner if it is short, as most keys and many rows are.
//!
//! A node's threads wake often and with cold caches, so each pointer that they need not follow saves a trip to memory.

use std::borrow::Borrow;
use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::ops::Deref;

/// It takes `N + 2` bytes. It compares and hashes as its slice does.
#[derive(Clone)]
pub enum SmallBytes<const N: usize = 30> {
    Inline { length: u8, bytes: [u8; N] },
    Boxed(Box<[u8]>),
}

impl<const N: usize> SmallBytes<N> {
    pub fn new(slice: &[u8]) -> Self {
        let mut bytes = [0; N];
        let Some(start) = bytes.get_mut(..slice.len()) else { return Self::Boxed(slice.into()) };
        start.copy_from_slice(slice);
        Self::Inline { length: slice.len() as u8, bytes }
    }

    /// What it takes beyond its own size.
    pub fn heap_bytes(&self) -> usize {
        if let Self::Boxed(bytes) = self { bytes.len() } else { 0 }
    }
}

impl<const N: usize> Deref for SmallBytes<N> {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Self::Inline { length, bytes } => &bytes[..usize::from(*length)],
            Self::Boxed(bytes) => bytes,
        }
    }
}

impl<const N: usize> Borrow<[u8]> for SmallBytes<N> {
    fn borrow(&self) -> &[u8] {
        self
    }
}

impl<const N: usize> Hash for SmallBytes<N> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self[..].hash(state);
    }
}

impl<const N: usize> PartialEq for SmallBytes<N> {
    fn eq(&self, other: &Self) -> bool {
        self[..] == other[..]
    }
}

impl<const N: usize> Eq for SmallBytes<N> {}

impl<const N: usize> PartialOrd for SmallBytes<N> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<const N: usize> Ord for SmallBytes<N> {
    fn cmp(&self, other: &Self) -> Ordering {
        self[..].cmp(&other[..])
    }
}
