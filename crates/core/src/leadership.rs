//! Who leads a node's site, for the clients that would rather be there.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Leadership {
    Here,
    /// Another node, which this one can reach.
    Elsewhere,
    /// There is an election, or this node is cut off.
    Unknown,
}
