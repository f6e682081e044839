//! Keeps the relays of a detour from reading, forging or altering what they pass on.
//!
//! A relay can still lose, repeat and reorder messages, which the protocol allows of any link.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidemark_base::{NodeId, encoding};
use tidemark_wire::message::Body;

use crate::Seal;
use crate::context::Context;

/// Each with the introduction that it was made from. There are none if nodes have no certificates.
#[derive(Default)]
pub(super) struct Seals(BTreeMap<NodeId, (Bytes, Box<dyn Seal>)>);

pub(super) fn introduction(context: &Context) -> Bytes {
    context.notary.as_ref().map(|(_, notary)| notary.introduction()).unwrap_or_default()
}

impl Seals {
    /// Returns whether the introduction is that of `node`.
    pub fn meet(&mut self, context: &Context, node: NodeId, introduction: &[u8]) -> bool {
        let Some((_, notary)) = &context.notary else { return true };
        if self.0.get(&node).is_none_or(|(known, _)| known != introduction) {
            let Some(seal) = notary.seal_with(&context.placement().node_name(node), introduction) else { return false };
            self.0.insert(node, (Bytes::copy_from_slice(introduction), seal));
        }
        true
    }

    /// Both directions have one seal. So the sender's id goes inside, or a relay could pass its message back to it as the other's.
    pub fn close(&self, context: &Context, from: NodeId, to: NodeId, body: &Body) -> Option<Bytes> {
        let contents = encoding::encode(&(from, body));
        Some(if context.notary.is_some() { self.0.get(&to)?.1.close(&contents) } else { contents.into() })
    }

    pub fn open(&self, context: &Context, from: NodeId, sealed: Bytes) -> Option<Body> {
        let contents = if context.notary.is_some() { self.0.get(&from)?.1.open(&sealed)? } else { sealed };
        encoding::check_weight(&contents).ok()?;
        let (sender, body): (NodeId, Body) = encoding::decode_sharing(&contents).ok()?;
        (sender == from).then_some(body)
    }
}
