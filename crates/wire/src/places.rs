//! What says how far a stream or a change feed has got.

use minicbor::{Decode, Encode};
use tidemark_base::{Fragment, Position, Sequence, SiteId};

/// Names one leader's time in office. It is random: a site that has gone back to old disks uses its terms and its
/// stream's numbers again, but not these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Tenure(pub u64);

pub type FormerFeed = ((Fragment, SiteId, Sequence), FeedEnd);

/// How many changes one sequence of one writer has made to a fragment up to some point, and where the last of them is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct FeedEnd {
    #[n(0)]
    pub count: u64,
    #[n(1)]
    pub position: Position,
}
