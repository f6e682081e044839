//! What one node knows of the rows that blocks have selected `FOR UPDATE`, so that it can tell by itself when a row is free.
//!
//! A block gets a free row without asking the leader, and the node tells the site's other members afterwards. A row is free if no
//! other block has it, nobody has queued for it lately, and any recent change to it was made by a block that found it free, or ran
//! on this node. Two nodes can find one row free within the time of a message. One of the two blocks then fails at
//! COMMIT, and for a while both nodes ask the leader. Nothing here bears on safety.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use tidemark_base::{Moment, Position};

/// The size from which idle rows are forgotten.
const ROWS_MAX: usize = 8192;

#[derive(Default)]
pub(crate) struct WantedRows(Mutex<BTreeMap<Bytes, Row>>);

struct Row {
    /// How many of this node's open blocks have it or are waiting for it.
    blocks: u32,
    wanted_elsewhere_until: Moment,
    /// Another member has found it free and has given it to a block: when that block's place expires, and the site's present when
    /// this node heard of it. The next change to the row is taken for that block's commit.
    granted_elsewhere: Option<(Moment, Position)>,
    /// Where the last of this node's blocks that had it committed.
    committed: Position,
}

/// The rows that one open block has or is waiting for. It gives them up when it is dropped.
pub struct RowClaim {
    table: Arc<WantedRows>,
    keys: Vec<Bytes>,
    committed: Position,
}

impl WantedRows {
    /// A block at another member has queued for these rows, or another site has written them.
    pub fn note_wanted_elsewhere(&self, keys: &[Bytes], until: Moment) {
        let mut rows = self.lock();
        keys.iter().for_each(|key| row(&mut rows, key).wanted_elsewhere_until = until);
    }

    /// Another member has given these rows to a block, which may keep them `until` then.
    pub fn note_granted_elsewhere(&self, keys: &[Bytes], until: Moment, present: Position) {
        let mut rows = self.lock();
        keys.iter().for_each(|key| row(&mut rows, key).granted_elsewhere = Some((until, present)));
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<Bytes, Row>> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

fn row<'a>(rows: &'a mut BTreeMap<Bytes, Row>, key: &Bytes) -> &'a mut Row {
    if rows.len() >= ROWS_MAX && rows.len().is_power_of_two() && !rows.contains_key(key) {
        rows.retain(|_, row| row.blocks > 0);
    }
    // A key may be a slice of a much larger message.
    let new = Row { blocks: 0, wanted_elsewhere_until: Moment(0), granted_elsewhere: None, committed: Position::MIN };
    rows.entry(Bytes::copy_from_slice(key)).or_insert(new)
}

impl RowClaim {
    pub(super) fn new(table: Arc<WantedRows>) -> Self {
        Self { table, keys: Vec::new(), committed: Position::MIN }
    }

    /// Adds `key`, and says whether it is free. `newest` is where it was last written, and `read_at` where the block has read it.
    pub(super) fn add(&mut self, now: Moment, key: &Bytes, [newest, read_at]: [Position; 2], is_recent: bool) -> bool {
        let mut rows = self.table.lock();
        let row = row(&mut rows, key);
        row.blocks += 1;
        self.keys.push(key.clone());
        let is_quiet = match row.granted_elsewhere.filter(|&(until, _)| now < until) {
            Some((_, granted_at)) => newest > granted_at,
            None => !is_recent || newest == row.committed,
        };
        // Its lock counts from its snapshot, so it would lose to one that has had the row since, even if that has not changed it.
        let has_had_other = row.committed > read_at || row.granted_elsewhere.is_some_and(|(_, at)| at > read_at);
        row.blocks == 1 && now >= row.wanted_elsewhere_until && is_quiet && !has_had_other
    }

    pub(super) fn contains(&self, key: &Bytes) -> bool {
        self.keys.contains(key)
    }

    /// The block has committed at `position`.
    pub fn end(mut self, position: Position) {
        self.committed = position;
    }
}

impl Drop for RowClaim {
    fn drop(&mut self) {
        let mut rows = self.table.lock();
        for key in &self.keys {
            let row = rows.get_mut(key).expect("a row is kept while a block has it");
            (row.blocks, row.committed) = (row.blocks - 1, row.committed.max(self.committed));
        }
    }
}
