//! The large updates that are committed, and whose rows are being written to the store a piece at a time.
//!
//! Until the last piece is written, every [`crate::View`] has the whole update in memory, and reads merge it with the
//! store. It therefore makes no difference to a reader how many of the rows the store has.
//!
//! Each step is an event in the log, so all members do the same, and the leader sets the pace.

use std::collections::VecDeque;
use std::sync::Arc;

use minicbor::{Decode, Encode};
use tidemark_base::{Fragment, Placement, Position, SiteId};

use super::feed::{Feed, PAGE_BYTES_MAX};
use super::stages::{PieceRecords, StageChange};
use crate::large_update::{FeedOrder, LargeUpdate};
use crate::{Batch, DiskError, LongValue, RecordWrite, Store};

#[derive(Clone, Debug, Default, Encode, Decode)]
pub(crate) struct Installs {
    /// In the order of their commits.
    #[n(0)]
    queue: VecDeque<Install>,
    /// The updates of `queue`, one for one.
    #[cbor(skip)]
    updates: VecDeque<Arc<LargeUpdate>>,
    /// The weight of all that has yet to be written.
    #[n(1)]
    backlog_bytes: usize,
    /// No longer needed, but the state that was saved last may name them. So they go only when it is saved again.
    #[cbor(skip)]
    released: Vec<PieceRecords>,
}

#[derive(Clone, Debug, Encode, Decode)]
struct Install {
    #[n(0)]
    records: PieceRecords,
    #[n(1)]
    position: Position,
    #[n(2)]
    is_in_feed: bool,
    #[n(3)]
    sections_written: usize,
    #[cbor(n(4), default)]
    is_fed_by_operation: bool,
}

impl Install {
    fn feed_order(&self) -> FeedOrder {
        match (self.is_in_feed, self.is_fed_by_operation) {
            (false, _) => FeedOrder::Absent,
            (true, false) => FeedOrder::ByKey,
            (true, true) => FeedOrder::ByOperation,
        }
    }
}

impl Installs {
    /// Reads back the updates, which the saved state only names.
    pub fn load_updates(&mut self, store: &dyn Store) -> Result<(), DiskError> {
        for install in &self.queue {
            let pieces = install.records.read(store)?;
            self.updates.push_back(Arc::new(LargeUpdate::new(install.position, install.feed_order(), pieces)));
        }
        Ok(())
    }

    pub fn updates(&self) -> impl Iterator<Item = &Arc<LargeUpdate>> {
        self.updates.iter()
    }

    pub fn backlog_bytes(&self) -> usize {
        self.backlog_bytes
    }

    /// Versions as old as this have yet to reach the store.
    pub fn oldest(&self) -> Position {
        self.queue.iter().map(|install| install.position).min().unwrap_or(Position::MAX)
    }

    pub fn note(&mut self, change: StageChange, writes: &mut Vec<RecordWrite>) {
        match change {
            StageChange::Added(records, piece) => writes.push(records.put_last(piece)),
            StageChange::Discarded(stage) => self.released.push(stage.records),
            StageChange::Committed { stage, position, feed_order } => {
                let (records, update) = (stage.records, LargeUpdate::new(position, feed_order, stage.pieces));
                let (is_in_feed, is_fed_by_operation) = (update.is_in_feed(), feed_order == FeedOrder::ByOperation);
                let weights = (0..update.section_count()).map(|section| update.section_weight(section));
                // Even an update without rows, which only a faulty peer sends, needs a step to remove it.
                self.backlog_bytes += 1 + weights.sum::<usize>();
                self.queue.push_back(Install {
                    records,
                    position,
                    is_in_feed,
                    sections_written: 0,
                    is_fed_by_operation,
                });
                self.updates.push_back(Arc::new(update));
            }
        }
    }

    /// Writes sections of the earliest updates: one at least, and more as long as they weigh no more than `bytes_max`.
    pub fn step(&mut self, placement: &Placement, site: SiteId, bytes_max: usize, feed: &mut Feed, batch: &mut Batch) {
        let mut bytes = 0;
        while let Some((install, update)) = self.queue.front_mut().zip(self.updates.front()) {
            if install.sections_written == update.section_count() {
                self.backlog_bytes -= 1;
                self.released.push(install.records);
                #[cfg(debug_assertions)]
                if crate::Mistake::DeletePiecesBeforeSaving.is_planted() {
                    batch.records.push(install.records.delete());
                }
                self.queue.pop_front();
                self.updates.pop_front();
                continue;
            }
            let weight = update.section_weight(install.sections_written);
            if bytes > 0 && bytes + weight > bytes_max {
                break;
            }
            let (mut writes, parts) = update.section_writes(install.sections_written, PAGE_BYTES_MAX);
            let mut long = parts.map(|parts| LongValue { parts, version: batch.versions.len(), page: None });
            // A section is of one fragment, whose copy may have been dropped since the commit.
            if writes.first().is_some_and(|write| !placement.receives(site, Fragment::of(&write.key))) {
                (writes, long) = Default::default();
            } else if update.is_in_feed() {
                let writer = placement.committer(update.position);
                feed.fill(writer, update, install.sections_written, &writes, long.as_mut(), &mut batch.records);
            }
            batch.long_values.extend(long);
            batch.versions.extend(writes.into_iter().map(|write| write.into_version(update.position)));
            install.sections_written += 1;
            self.backlog_bytes -= weight;
            bytes += weight;
        }
    }

    /// Must be in the batch that saves the site's state.
    pub fn delete_released(&mut self, writes: &mut Vec<RecordWrite>) {
        writes.extend(self.released.drain(..).map(PieceRecords::delete));
    }
}
