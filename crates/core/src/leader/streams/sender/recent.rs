//! The end of this site's stream, in memory: every record that is not yet stored, and a few that are.

use std::borrow::Cow;
use std::collections::VecDeque;

use tidemark_wire::stream::{Record, StreamNumber};

use crate::site::Outbox;
use crate::{DiskError, LogIndex, Store};

#[derive(Default)]
pub(in crate::leader) struct Recent {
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

    /// The records after `after` and up to `last`, until they come to `bytes_max`. Older ones are read from `store`, and
    /// must not have been trimmed.
    pub fn read(
        &self,
        store: &dyn Store,
        after: StreamNumber,
        last: StreamNumber,
        bytes_max: usize,
    ) -> Result<Vec<Cow<'_, Record>>, DiskError> {
        if after >= last {
            return Ok(Vec::new());
        }
        let Some(skipped) = self.records.front().and_then(|(_, first, _)| (after.0 + 1).checked_sub(first.number.0))
        else {
            // After a restart the store may be ahead of the state.
            let stored = Outbox::read(store, after, bytes_max)?.into_iter();
            return Ok(stored.take_while(|record| record.number <= last).map(Cow::Owned).collect());
        };
        let mut total = 0;
        let fits = |bytes: usize, total: &mut usize| std::mem::replace(total, *total + bytes) < bytes_max;
        let records = self.records.range(skipped as usize..).take_while(|(.., bytes)| fits(*bytes, &mut total));
        Ok(records.map(|(_, record, _)| Cow::Borrowed(record)).collect())
    }

    pub fn trim(&mut self, stored: LogIndex, bytes_max: usize) {
        while let Some((.., bytes)) =
            self.records.pop_front_if(|(index, ..)| *index <= stored && self.bytes > bytes_max)
        {
            self.bytes -= bytes;
        }
    }
}
