//! How far a reseed or a fill has got, in terms that any member of the writer's site can go on from. From format 13.
//!
//! The writer sends a bookmark with each chunk. The holder logs it with the chunk's rows, and says it back, so the progress is as
//! durable as they are and costs the writer no entry of its own.

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::{Fragment, LayoutId, OwnerId, Position, adapter};

use crate::places::{FormerFeed, Tenure};
use crate::witness::StreamNumber;

/// What is left to send to a holder that has one chunk and all before it. It may repeat some versions, but no item of the stream.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Bookmark {
    /// The writer's last record, and in which it was made. A site that has gone back to before that must begin again.
    #[n(0)]
    pub history: (StreamNumber, Option<Tenure>),
    #[n(1)]
    pub scan: ScanPlace,
    #[n(2)]
    pub job: Job,
}

#[derive(Clone, Debug, Encode, Decode)]
pub enum Job {
    #[n(0)]
    Fill {
        /// See [`FillEnd::kept`](crate::change::FillEnd::kept).
        #[n(0)]
        kept: Vec<(LayoutId, OwnerId)>,
        /// The last change that is left to send, once the feeds have begun. The strands go in falling order.
        #[n(1)]
        feed: Option<FormerFeed>,
    },
    #[n(1)]
    Reseed {
        #[n(0)]
        lack: Lack,
        /// The stream has been read up to here, and so many items of the next record.
        #[n(1)]
        followed: (StreamNumber, usize),
        /// The first key that no roll has listed.
        #[cbor(n(2), with = "adapter")]
        unlisted: Bytes,
    },
}

/// What a scan of the store has yet to read.
#[derive(Clone, Debug, Encode, Decode)]
pub enum ScanPlace {
    /// The rows from this key on.
    #[n(0)]
    Rows(#[cbor(n(0), with = "adapter")] Bytes),
    /// The versions of this row before this position, and then the rows after it.
    #[n(1)]
    Versions(#[cbor(n(0), with = "adapter")] Bytes, #[n(1)] Position),
    #[n(2)]
    Finished,
}

/// What a holder may lack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Lack {
    /// What the writer has committed from this position on.
    #[n(0)]
    Since(#[n(0)] Position),
    /// Any of what the stream has brought. It has gone back, but only to after the last change of placement.
    #[n(1)]
    Streamed,
    /// Also what former writers and fills have brought, under the placement of this number. The holder cannot tell which of those
    /// versions it has had, and may have collected a deletion that the writer has yet to hear of. A change leaves no such deletion
    /// from before it.
    #[n(2)]
    Anything(#[n(0)] u32),
}

impl Bookmark {
    pub fn bytes(&self) -> usize {
        let of_job = match &self.job {
            Job::Fill { kept, .. } => size_of_val(&kept[..]),
            Job::Reseed { unlisted, .. } => unlisted.len(),
        };
        32 + of_job + self.scan.key().map_or(0, Bytes::len)
    }
}

impl ScanPlace {
    /// Past the catalog, which travels in no stream.
    pub fn start() -> Self {
        Self::Rows(Fragment::NOTES.span().start)
    }

    pub fn is_well_formed(&self) -> bool {
        let is_a_row = !matches!(self, Self::Versions(key, _) if key.len() < Fragment::BYTES);
        let keys = Fragment::NOTES.span().start..=Bytes::from_static(&[u8::MAX; Fragment::BYTES]);
        is_a_row && self.key().is_none_or(|key| keys.contains(key))
    }

    pub fn key(&self) -> Option<&Bytes> {
        match self {
            Self::Rows(key) | Self::Versions(key, _) => Some(key),
            Self::Finished => None,
        }
    }
}
