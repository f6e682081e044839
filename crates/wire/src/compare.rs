//! What nodes say to each other to compare their rows. Any of it may be lost, repeated or late.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_base::{Fragment, Position, Span};

/// Whoever asks, a node does not read more than this many rows for one question.
const ROWS_MAX: u32 = 1 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CompareMessage {
    Ask(Question),
    Answer {
        question: u64,
        answer: Answer,
    },
    /// A majority of the receiver's site has given this digest, and the receiver gave another.
    Outvoted(Question, Digest),
}

/// Asks for a digest of the first rows of `span`, as a read at `at` would see them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Question {
    pub id: u64,
    pub span: Span,
    pub at: Position,
    /// Rows that were last written before this are left out. Each member forgets old request ids in its own time.
    pub written_from: Position,
    /// The digest stops after this many rows, or after fewer if they are large. Equal copies stop at the same key.
    pub rows_max: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Digest {
        digest: Digest,
        /// If the digest reaches the end of its fragment: the serial of the next table in the layout that has rows here.
        next_table: Option<u32>,
    },
    /// The span has too many old versions and deletions to read at once. Ask again, for the part before this key.
    Shorten(Bytes),
    /// The table has been dropped, and each node removes its rows in its own time.
    Dropped,
    /// The node does not serve, is too busy, or cannot read at that position.
    Unavailable,
}

/// Sums up the rows from the start of a question's span up to but not including `end`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    pub end: Bytes,
    pub rows: u32,
    pub bytes: u64,
    /// SHA-256 of each row's key, position, `_version` and value.
    pub hash: [u8; 32],
}

impl Question {
    pub fn fragment(&self) -> Fragment {
        self.span.fragment()
    }

    /// Nothing else may be called on a peer's question until this holds, and its fragment is known to be held.
    pub fn is_well_formed(&self) -> bool {
        self.span.start.len() >= Fragment::BYTES && !self.span.is_empty() && (1..=ROWS_MAX).contains(&self.rows_max)
    }

    /// Whether a peer's answer could be one to this question. Following it then always makes progress.
    pub fn admits(&self, answer: &Answer) -> bool {
        match answer {
            Answer::Digest { digest, next_table } => {
                let is_later = next_table.is_none_or(|serial| serial > self.fragment().table.serial);
                self.span.start < digest.end && digest.end <= self.span.end && is_later
            }
            Answer::Shorten(end) => self.span.start < *end && *end < self.span.end,
            Answer::Dropped | Answer::Unavailable => true,
        }
    }
}
