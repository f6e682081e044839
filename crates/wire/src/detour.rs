//! What the leaders of two sites send each other through other sites, while their own link is down.

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::{Format, NodeId, adapter};

#[derive(Clone, Debug, Encode, Decode)]
pub struct Detoured {
    /// The sender, each relay and the receiver. Each is of another site.
    #[n(0)]
    pub way: Vec<NodeId>,
    #[n(1)]
    pub cargo: Cargo,
    /// The latest that is in force along the way so far.
    #[cbor(n(2), default)]
    pub format: Format,
}

#[derive(Clone, Debug, Encode, Decode)]
pub enum Cargo {
    /// Tries the way. It has the sender's introduction, from which the receiver makes their seal.
    /// Since format 12, that is empty on a way with no relay.
    #[n(0)]
    Probe(#[cbor(n(0), with = "adapter")] Bytes),
    /// A leader's answer, back along the same way, with its own introduction.
    #[n(1)]
    Echo(#[cbor(n(0), with = "adapter")] Bytes),
    /// The sender's id and a message, which only the receiver can open.
    #[n(2)]
    Sealed(#[cbor(n(0), with = "adapter")] Bytes),
}
