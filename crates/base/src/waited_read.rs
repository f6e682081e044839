//! The read that kept a write from committing at once. It serves only to tell a user.

use minicbor::{Decode, Encode};

use crate::{Fragment, Summary};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct WaitedRead {
    #[n(0)]
    pub fragment: Fragment,
    /// None is whole rows.
    #[n(1)]
    pub needed: Option<Summary>,
    #[n(2)]
    pub obstacle: Obstacle,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
pub enum Obstacle {
    /// The rows' writer was changing them.
    #[n(0)]
    Fence,
    /// Their writer had to be asked what it has answered.
    #[n(1)]
    NoCover,
    /// The copy was not complete.
    #[n(2)]
    Mark,
}
