//! The part of a record that is about indexes, `UNIQUE`, joins and added columns.
//!
//! These have a table and clients of their own, so that the lists are tested exactly as they would be without them: an
//! index's fences could hide a missing one on a row, and DDL on the lists' tables would excuse their refusals.
//!
//! A row has a key, a tag that is unique within its owner, and the id of its last writer. The column `bucket` follows
//! from the writer, and is indexed only some of the time. An added column's default is the id of the `ALTER`.

use serde::{Deserialize, Serialize};

use crate::record::{FragmentIndex, Id, NodeIndex, Outcome, Time};

pub const TABLE: &str = "verify_tags";
pub const BUCKETS: i64 = 61;
/// Key, tag, bucket and writer.
pub const FIRST_COLUMNS: usize = 4;

/// One statement, as a transaction of its own.
#[derive(Clone, Serialize, Deserialize)]
pub struct TagAttempt {
    pub id: Id,
    /// Among the layout's `tags`.
    pub fragment: FragmentIndex,
    pub action: TagAction,
    pub node: NodeIndex,
    #[serde(default)]
    pub start: Time,
    pub end: Time,
    /// A commit has only its view, and whether it came with a warning.
    pub outcome: Outcome,
    /// Without the owner column.
    pub rows: Vec<Vec<Option<i64>>>,
}

/// Ranges include both ends. Writes return the row that they wrote or deleted, and reads are in key order.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum TagAction {
    /// Inserts or replaces a row. It fails if another has the tag.
    Put {
        key: i64,
        tag: i64,
    },
    /// Inserts a row, unless its key or its tag is taken, or the fragment `unless_in` has the tag.
    Claim {
        key: i64,
        tag: i64,
        unless_in: FragmentIndex,
    },
    /// Deletes the row that has the tag.
    Release {
        tag: i64,
    },
    ByTag {
        from: i64,
        to: i64,
    },
    /// A negative bucket means all of them.
    ByBucket {
        bucket: i64,
    },
    /// The key and writer of each row with a tag in the range, and those of the row with that tag in `other`.
    Join {
        from: i64,
        to: i64,
        other: FragmentIndex,
        left: bool,
        hashed: bool,
    },
    AddColumn,
    CreateIndex,
    DropIndex,
}

/// One fragment's whole change feed, read after all else has ended.
#[derive(Clone, Serialize, Deserialize)]
pub struct TagFeed {
    pub fragment: FragmentIndex,
    pub changes: Vec<TagChange>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct TagChange {
    pub position: String,
    pub key: i64,
    /// None for a delete.
    pub row: Option<Tagged>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tagged {
    pub tag: i64,
    pub writer: i64,
}
