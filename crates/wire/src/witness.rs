//! What an owner and its witnesses say, so that its rows stay readable while it is lost. All of it travels in streams, so
//! nothing is said that its site's log has not committed. `core/src/rules/witnessed.rs` gives it its meaning.

use std::sync::Arc;

use minicbor::{Decode, Encode};
use tidemark_base::{Fragment, SiteId, Span, Tick, adapter};

use crate::promises::{FenceId, Sites};
use crate::stream::StreamNumber;

/// An owner's promise to tell these witnesses before it makes any change that other sites' writers could notice.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Panel {
    #[n(0)]
    pub id: FenceId,
    /// The number of the only placement under which its word is taken.
    #[n(1)]
    pub placement: u32,
    #[cbor(n(2), with = "adapter")]
    pub witnesses: Sites,
    /// Those that are open. Only the owner and the witnesses hear of them.
    #[n(3)]
    pub intents: Vec<Intent>,
}

/// Says that these keys may be about to change. It stops no reader.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Intent {
    #[n(0)]
    pub id: FenceId,
    #[cbor(n(1), with = "adapter")]
    pub spans: Arc<[Span]>,
    /// At the owner: each witness that has it, after how far that witness had vouched by then. Rising.
    #[n(2)]
    pub receipts: Vec<(Tick, SiteId)>,
}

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

impl Panel {
    /// How many receipts a change needs. With an even number of witnesses it is the smaller half, so that the owner
    /// outlasts the loss of one of two.
    pub fn receipts_needed(&self) -> usize {
        self.witnesses.len().div_ceil(2).max(1)
    }

    /// How many vouches a read needs. Any so many share a witness with any that have given enough receipts.
    pub fn vouches_needed(&self) -> usize {
        self.witnesses.len() / 2 + 1
    }

    pub fn intent(&self, id: FenceId) -> Option<&Intent> {
        self.intents.iter().find(|intent| intent.id == id)
    }

    pub fn is_well_formed(&self) -> bool {
        self.intents.iter().flat_map(|intent| intent.spans.iter()).all(has_fragment)
    }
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

fn has_fragment(span: &Span) -> bool {
    span.start.len() >= Fragment::BYTES
}
