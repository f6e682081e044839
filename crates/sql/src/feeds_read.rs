//! Which table had the name when a connection last read each change feed.
//!
//! A feed is asked for by a table's name and a number, and a table that takes the name counts from 1 again. Only the connection's
//! own past can show that a number is from the earlier table.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};
use tidemark_base::OwnerId;

/// Each new one beyond these makes the connection forget another.
const FEEDS_MAX: usize = 512;

/// By a table's name and an owner, the serial from which that table has its OID.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct FeedsRead(#[n(0)] BTreeMap<(String, OwnerId), u32>);

impl FeedsRead {
    pub fn update(&mut self, later: &Self) {
        later.0.iter().for_each(|(feed, &serial)| self.insert(feed.clone(), serial));
    }

    pub(crate) fn get(&self, feed: &(String, OwnerId)) -> Option<u32> {
        self.0.get(feed).copied()
    }

    pub(crate) fn insert(&mut self, feed: (String, OwnerId), serial: u32) {
        if self.0.len() == FEEDS_MAX && !self.0.contains_key(&feed) {
            self.0.pop_first();
        }
        self.0.insert(feed, serial);
    }
}
