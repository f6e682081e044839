//! What an owner and its witnesses say, so that its rows stay readable while it is lost. All of it travels in streams, so
//! nothing is said that its site's log has not committed. `core/src/rules/witnessed.rs` gives it its meaning.

use std::sync::Arc;

use minicbor::{Decode, Encode};
use tidemark_base::{Moment, SiteId, Span, Tick, adapter};
use tidemark_consensus::Term;

use crate::promises::{FenceId, Panel, has_fragment};

/// Numbers the records of one stream. It is defined here because those records carry vouches, which name others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(transparent)]
pub struct StreamNumber(pub u64);

/// A witness's word that, of the intents under which `owner` can make a change at or before `through`, it has given a
/// receipt only for the `doubts`, and for others that were closed at or before the record `floor`.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Vouch {
    #[n(0)]
    pub owner: SiteId,
    #[n(1)]
    pub panel: FenceId,
    #[n(2)]
    pub through: Tick,
    #[n(3)]
    pub floor: StreamNumber,
    #[cbor(n(4), with = "adapter")]
    pub doubts: Arc<[Doubt]>,
    /// Which of the witness's leaders made it, and when, as its pings are dated. From format 12.
    #[n(5)]
    pub made: Option<(Term, Moment)>,
}

#[derive(Clone, Debug, Encode, Decode)]
pub struct Doubt {
    #[n(0)]
    pub intent: FenceId,
    #[cbor(n(1), with = "adapter")]
    pub spans: Arc<[Span]>,
    /// It was closed at or before this record of the owner's stream.
    #[n(2)]
    pub closed: Option<StreamNumber>,
}

#[derive(Clone, Debug, Encode, Decode)]
pub enum Witnessing {
    /// From an owner to its witnesses and holders. It ends the last panel, with all its intents.
    #[n(0)]
    Appoint(#[n(0)] Option<Box<Panel>>),
    /// From an owner to its witnesses.
    #[n(1)]
    Intend {
        #[n(0)]
        intent: FenceId,
        #[cbor(n(1), with = "adapter")]
        spans: Arc<[Span]>,
    },
    /// The same. It travels behind all that was done under the intent. `None` closes all of them.
    #[n(2)]
    Close(#[n(0)] Option<FenceId>),
    /// The answer to `Intend`, in the witness's own stream.
    #[n(3)]
    Receipt {
        #[n(0)]
        intent: FenceId,
        #[n(1)]
        vouched: Tick,
    },
    /// From a witness to the owner's holders.
    #[n(4)]
    Vouch(#[n(0)] Box<Vouch>),
}

impl Witnessing {
    pub fn bytes(&self) -> usize {
        let of = |spans: &[Span]| spans.iter().map(|span| span.start.len() + span.end.len()).sum::<usize>();
        match self {
            Self::Intend { spans, .. } => of(spans),
            Self::Vouch(vouch) => vouch.doubts.iter().map(|doubt| 16 + of(&doubt.spans)).sum(),
            _ => 0,
        }
    }

    pub fn is_well_formed(&self) -> bool {
        match self {
            Self::Appoint(panel) => panel.as_ref().is_none_or(|panel| panel.intents.is_empty()),
            Self::Intend { spans, .. } => spans.iter().all(has_fragment),
            _ => true,
        }
    }
}
