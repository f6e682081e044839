//! Small numbers that stand for the names in the cluster file. [`crate::Placement`] maps between the two.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// A site, by its rank in the planner's order. A lower rank is further up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct SiteId(pub u16);

impl SiteId {
    pub fn index(self) -> usize {
        usize::from(self.0)
    }
}

/// One node of a site.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
pub struct NodeId {
    #[n(0)]
    pub site: SiteId,
    /// Counts from 0. The node's name counts from 1: member 0 of SGSIN is `SGSIN-1`.
    #[n(1)]
    pub member: u8,
}

/// A site or a group, as an owner of rows. Ids sort as the names do, so keys sort as SQL expects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct OwnerId(pub u16);

/// One way of placing a table's rows. Each table that the cluster file names has its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub struct LayoutId(pub u16);

impl LayoutId {
    /// The schema: written anywhere, held everywhere, eager to everyone.
    pub const SCHEMA: Self = Self(0);
    /// Request ids: private to each site, and forgotten after a day.
    pub const REQUESTS: Self = Self(1);
    /// Tables that the cluster file does not name: only their writers hold them.
    pub const PRIVATE: Self = Self(2);
}
