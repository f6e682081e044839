//! How much of the store is durable. The log is what makes a write durable, so it is trimmed no further than this.

use crate::{LogIndex, Output};

pub(crate) struct Flushes {
    /// The entry from which the log would be replayed after a power cut.
    durable: LogIndex,
    /// What `durable` will be once the flush that has the last number is done.
    under_way: Option<LogIndex>,
    last_number: u64,
}

impl Flushes {
    pub fn new(durable: LogIndex) -> Self {
        Self { durable, under_way: None, last_number: 0 }
    }

    pub fn durable(&self) -> LogIndex {
        self.durable
    }

    /// Starts a flush of a store whose state is `saved` at that entry, unless one is under way or it would gain nothing.
    pub fn start(&mut self, saved: LogIndex) -> Option<Output> {
        if self.under_way.is_some() || saved <= self.durable {
            return None;
        }
        self.under_way = Some(saved);
        self.last_number += 1;
        Some(Output::Flush(self.last_number))
    }

    pub fn finish(&mut self, number: u64) {
        if let Some(saved) = self.under_way.take_if(|_| number == self.last_number) {
            self.durable = saved;
        }
    }

    /// A flush of the old store says nothing about the new one.
    pub fn store_replaced(&mut self, saved: LogIndex) {
        (self.durable, self.under_way) = (saved, None);
    }
}
