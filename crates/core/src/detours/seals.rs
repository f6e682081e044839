//! Keeps the relays of a detour from reading, forging or altering what they pass on.
//!
//! A relay can still lose, repeat and reorder messages, which the protocol allows of any link.

use std::collections::BTreeMap;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::{Format, NodeId, encoding};
use tidemark_wire::message::Body;

use crate::Seal;
use crate::context::Context;

/// Each with the introduction that it was made from. There are none if nodes have no certificates.
#[derive(Default)]
pub(super) struct Seals(BTreeMap<NodeId, (Bytes, Box<dyn Seal>)>);

/// Both directions have one seal. So the sender's id goes inside, or a relay could pass its message back to it as the other's.
/// So does the format in force, or a relay could have a program that is too old take the message in.
#[derive(Encode, Decode)]
struct Contents<B>(#[n(0)] NodeId, #[n(1)] B, #[n(2)] Option<Format>);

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

    pub fn close(&self, context: &Context, from: NodeId, to: NodeId, body: &Body, format: Format) -> Option<Bytes> {
        let contents = encoding::encode(&Contents(from, body, Some(format)));
        Some(if context.notary.is_some() { self.0.get(&to)?.1.close(&contents) } else { contents.into() })
    }

    /// `newest` is the last format that this program knows.
    pub fn open(&self, context: &Context, from: NodeId, sealed: Bytes, newest: Format) -> Option<Body> {
        let contents = if context.notary.is_some() { self.0.get(&from)?.1.open(&sealed)? } else { sealed };
        encoding::check_weight(&contents).ok()?;
        let Contents::<Body>(sender, body, format) = encoding::decode_sharing(&contents).ok()?;
        (sender == from && format <= Some(newest)).then_some(body)
    }
}

#[cfg(test)]
mod tests {
    use tidemark_base::{Placement, PlacementSpec};

    use super::*;
    use crate::context::testing::context_at;

    #[test]
    fn a_program_opens_only_what_was_sealed_in_a_format_that_it_knows() {
        let sites = [("A".into(), 1)].into();
        let context = context_at("A", Placement::new(PlacementSpec { sites, ..PlacementSpec::default() }));
        let (seals, node) = (Seals::default(), NodeId { site: context.site, member: 0 });
        let sealed = |format| seals.close(&context, node, node, &Body::Choice(None), Format(format)).unwrap();
        let opens = |format| seals.open(&context, node, sealed(format), Format::ELEVEN).is_some();
        assert_eq!([10, 11, 12].map(opens), [true, true, false]);
    }
}
