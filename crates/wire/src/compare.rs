//! What nodes say to each other to compare their rows. Any of it may be lost, repeated or late.

use std::time::Duration;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::{Fragment, NodeId, Position, SiteId, Span, TableId, adapter};

use crate::change::Step;
use crate::piece::COUNT_MAX;
use crate::schema::ChangeNumber;

/// Whoever asks, a node does not read more than this many rows for one question.
const ROWS_MAX: u32 = 1 << 20;

#[derive(Clone, Debug, Encode, Decode)]
pub enum CompareMessage {
    #[n(0)]
    Ask(#[n(0)] Question),
    #[n(1)]
    Answer {
        #[n(0)]
        question: u64,
        #[n(1)]
        answer: Answer,
        /// The member whose store the sender's is a copy of, if it has not been found to agree with the others since.
        #[n(2)]
        copy_of: Option<u8>,
    },
    /// A majority of the receiver's site has given one digest, and the receiver gave another.
    #[n(2)]
    Outvoted(#[n(0)] Question, #[n(1)] Verdict),
    /// From the leader of the receiver's site, for whichever member leads next.
    #[n(3)]
    Standing(#[n(0)] Standing),
}

/// Why a member is outvoted. The member checks it by looking at its rows again.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Verdict {
    #[n(0)]
    pub majority: Digest,
    /// The member's own answer, as the leader heard it.
    #[n(1)]
    pub heard: Digest,
}

impl Verdict {
    /// To differ from the majority is not enough, since a sound member differs from any digest that has been garbled.
    pub fn is_confirmed_by(&self, second_look: &Digest) -> bool {
        *second_look == self.heard && *second_look != self.majority
    }
}

/// What a site's passes have come to.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct Standing {
    /// The time since a pass ended that left nothing out.
    #[n(0)]
    pub age: Duration,
    /// Where the site's members differ, and no digest has a majority.
    #[n(1)]
    pub disputed: Vec<Fragment>,
    // The number 2 is spent.
    /// The time since a pass began in which all the members agreed on everything.
    #[n(3)]
    pub agreed_since: Option<Duration>,
    #[n(4)]
    pub bookmark: Option<Box<Bookmark>>,
}

/// How far a pass has got, so that the next leader can go on with it.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Bookmark {
    /// The id of the check, or `None` in the background.
    #[n(0)]
    pub check: Option<u64>,
    /// The step of the placement under which it began, and how many walks that gave it.
    #[n(1)]
    pub step: Option<Step>,
    #[n(2)]
    pub walk_count: u32,
    /// The walks that are under way, by number.
    #[n(3)]
    pub places: Vec<(u32, WalkPlace)>,
    /// The first that has yet to begin. The others before it have ended.
    #[n(4)]
    pub next_walk: u32,
    #[n(5)]
    pub rows: u64,
    #[n(6)]
    pub ranges: u64,
    #[n(7)]
    pub findings: Vec<(Fragment, Finding)>,
}

/// What keeps a range from showing that every copy is the same.
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub enum Finding {
    #[n(0)]
    Outvoted(#[n(0)] NodeId),
    #[n(1)]
    Disputed,
    #[n(2)]
    Differs {
        #[n(0)]
        writer: SiteId,
        #[n(1)]
        at: Position,
    },
    #[n(3)]
    MemberNotCompared(#[n(0)] NodeId),
    #[n(4)]
    WriterNotCompared(#[n(0)] SiteId),
}

/// Where the walk over one owner's rows stands.
#[derive(Clone, Debug, Encode, Decode)]
pub struct WalkPlace {
    #[n(0)]
    pub fragment: Fragment,
    /// The next key, without the fragment's prefix.
    #[cbor(n(1), with = "adapter")]
    pub key: Bytes,
    /// What is left of its feed, once its rows are done.
    #[n(2)]
    pub feed: Option<FeedRange>,
    #[n(3)]
    pub next_table: Option<TableId>,
}

/// Asks for a digest of the first rows of `span`, as a read at `at` would see them.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Question {
    #[n(0)]
    pub id: u64,
    #[n(1)]
    pub span: Span,
    #[n(2)]
    pub at: Position,
    /// Rows that were last written before this are left out. Each member forgets old request ids in its own time.
    #[n(3)]
    pub written_from: Position,
    /// The digest stops after this many rows, or after fewer if they are large. Equal copies stop at the same key.
    #[n(4)]
    pub rows_max: u32,
    /// A change of the schema arrives after its position has passed, so only nodes with this one can compare catalogs.
    #[cbor(n(5), default)]
    pub schema: ChangeNumber,
    /// With this, the digest is of the change feed of the span's fragment, and not of its rows.
    #[n(6)]
    pub feed: Option<FeedRange>,
}

/// The changes after number `after_seq`, up to and including those at `through`.
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub struct FeedRange {
    #[n(0)]
    pub after_seq: u64,
    #[n(1)]
    pub through: Position,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Answer {
    #[n(0)]
    Digest {
        #[n(0)]
        digest: Digest,
        /// If the digest reaches the end of its fragment: the next table that has rows or a change feed here, of any owner.
        #[n(2)]
        next_table: Option<TableId>,
    },
    /// The span has too many old versions and deletions to read at once. Ask again, for the part before this key.
    #[n(1)]
    Shorten(#[cbor(n(0), with = "adapter")] Bytes),
    /// The table has been dropped, and each node removes its rows in its own time.
    #[n(2)]
    Dropped,
    /// The node does not serve, is too busy, or cannot read at that position.
    #[n(3)]
    Unavailable,
    /// Of the first changes of a [`FeedRange`].
    #[n(4)]
    Feed(#[n(0)] Digest),
    /// The node no longer has the changes up to this number, or has never had them.
    #[n(5)]
    FeedGone(#[n(0)] u64),
}

/// Sums up the rows from the start of a question's span up to but not including `end`.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Digest {
    #[cbor(n(0), with = "adapter")]
    pub end: Bytes,
    #[n(1)]
    pub rows: u32,
    #[n(2)]
    pub bytes: u64,
    /// SHA-256 of each row's key, position, `_version` and value, or of each change as a client sees it.
    #[cbor(n(3), with = "minicbor::bytes")]
    pub hash: [u8; 32],
}

impl Answer {
    pub fn digest(&self) -> Option<&Digest> {
        match self {
            Self::Digest { digest, .. } | Self::Feed(digest) => Some(digest),
            _ => None,
        }
    }
}

impl Question {
    pub fn fragment(&self) -> Fragment {
        self.span.fragment()
    }

    /// Nothing else may be called on a peer's question until this holds, and its fragment is known to be held.
    pub fn is_well_formed(&self) -> bool {
        self.span.start.len() >= Fragment::BYTES
            && !self.span.is_empty()
            && (1..=ROWS_MAX).contains(&self.rows_max)
            && self.feed.is_none_or(|feed| feed.after_seq <= COUNT_MAX && feed.through <= self.at)
    }

    /// Whether a peer's answer could be one to this question. Following it then always makes progress.
    pub fn admits(&self, answer: &Answer) -> bool {
        match answer {
            Answer::Digest { .. } | Answer::Shorten(_) if self.feed.is_some() => false,
            Answer::Feed(_) => self.feed.is_some(),
            Answer::FeedGone(seq) => self.feed.is_some_and(|feed| feed.after_seq < *seq && *seq <= COUNT_MAX),
            Answer::Digest { digest, next_table } => {
                let is_later = next_table.is_none_or(|table| table > self.fragment().table);
                self.span.start < digest.end && digest.end <= self.span.end && is_later
            }
            Answer::Shorten(end) => self.span.start < *end && *end < self.span.end,
            Answer::Dropped | Answer::Unavailable => true,
        }
    }
}
