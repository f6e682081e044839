//! The end of this site's stream, in memory: every record that is not yet stored, and a few that are.

use std::collections::VecDeque;

use crate::LogIndex;
use crate::stream::{Record, StreamNumber};

#[derive(Default)]
pub(super) struct Recent {
    /// Without gaps, each with its log entry and its size.
    records: VecDeque<(LogIndex, Record, usize)>,
    bytes: usize,
}

impl Recent {
    pub fn push(&mut self, index: LogIndex, record: Record) {
        let bytes = record.bytes();
        self.bytes += bytes;
        self.records.push_back((index, record, bytes));
    }

    /// The records after `sent`, unless the first of them must be read from the store.
    pub fn after(&self, sent: StreamNumber) -> Option<impl Iterator<Item = &Record>> {
        let skipped = (sent.0 + 1).checked_sub(self.records.front()?.1.number.0)?;
        Some(self.records.range(skipped as usize..).map(|(_, record, _)| record))
    }

    pub fn trim(&mut self, stored: LogIndex, bytes_max: usize) {
        while let Some((.., bytes)) =
            self.records.pop_front_if(|(index, ..)| *index <= stored && self.bytes > bytes_max)
        {
            self.bytes -= bytes;
        }
    }
}
