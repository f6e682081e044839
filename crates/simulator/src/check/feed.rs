//! Change feeds: every copy gives exactly the changes up to the reader's position, under the same numbers.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidemark_base::{Fragment, Operation, Position};

use crate::program::Fed;

/// Each fragment's changes so far: in position order, and within a transaction deletes, updates and inserts, each by key.
#[derive(Clone, Default)]
pub struct Feeds(BTreeMap<Fragment, Vec<Fed>>);

impl Feeds {
    pub fn push(&mut self, position: Position, operation: Operation, key: Bytes, value: Bytes) {
        let feed = self.0.entry(Fragment::of(&key)).or_default();
        feed.push(Fed { seq: feed.len() as u64 + 1, position, operation, key, value });
    }

    /// `found`, if there is one, must be the number and position of the last change so far.
    pub fn check_end(&self, fragment: Fragment, found: Option<(u64, Position)>) -> Result<(), String> {
        let last = self.0.get(&fragment).and_then(|feed| feed.last());
        let expected = last.map_or((0, Position::MIN), |change| (change.seq, change.position));
        match found {
            Some(found) if found != expected => Err(format!("it ended at {found:?} in place of {expected:?}")),
            _ => Ok(()),
        }
    }

    /// `found` must be the next `limit` changes after `after_seq`, or all that there are.
    pub fn check(&self, fragment: Fragment, after_seq: u64, limit: usize, found: &[Fed]) -> Result<(), String> {
        let mut expected = self.0.get(&fragment).into_iter().flatten().skip(after_seq as usize).take(limit);
        let mut found = found.iter();
        loop {
            match (found.next(), expected.next()) {
                (None, None) => return Ok(()),
                (found, expected) if found == expected => {}
                (found, expected) => {
                    return Err(format!("after {after_seq} it gave {found:?} in place of {expected:?}"));
                }
            }
        }
    }
}
