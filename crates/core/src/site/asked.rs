//! The fences that this site has asked for and not lifted, with their grants. The log shows all of it, so a new leader can go on
//! behind a standing fence whose holder is lost, and could grant no other.

use std::collections::BTreeMap;
use std::sync::Arc;

use minicbor::{Decode, Encode};
use tidemark_base::{Fragment, Position, Rank, SiteId, adapter};
use tidemark_wire::promises::{FenceId, FenceKind, Sites};
use tidemark_wire::stream::Notice;

#[derive(Clone, Debug, Default, Encode, Decode)]
#[cbor(transparent)]
pub(crate) struct AskedFences(#[cbor(n(0), with = "adapter")] Arc<BTreeMap<FenceId, Option<StandingFence>>>);

#[derive(Clone, Debug, Encode, Decode)]
pub(crate) struct StandingFence {
    #[n(0)]
    pub fragment: Fragment,
    #[cbor(n(1), with = "adapter")]
    pub peers: Sites,
    /// Those that have yet to grant it.
    #[cbor(n(2), with = "adapter")]
    missing: Sites,
    /// The latest start at any of them.
    #[n(3)]
    pub start: Position,
}

impl AskedFences {
    pub fn ids(&self) -> impl Iterator<Item = FenceId> {
        self.0.keys().copied()
    }

    pub fn granted_standing(&self) -> impl Iterator<Item = (FenceId, &StandingFence)> {
        self.0.iter().filter_map(|(&id, it)| Some((id, it.as_ref().filter(|it| it.missing.is_empty())?)))
    }

    pub(super) fn note_own_notice(&mut self, to: &Sites, rank: Rank, notice: &Notice) {
        match notice {
            Notice::Ask { fence, spans, kind, .. } => {
                let standing = spans.first().filter(|_| *kind == FenceKind::Standing).map(|span| StandingFence {
                    fragment: span.fragment(),
                    peers: to.clone(),
                    missing: to.clone(),
                    start: Position::MIN,
                });
                Arc::make_mut(&mut self.0).insert(*fence, standing);
            }
            Notice::Postpone { fence, until } => self.raise(*fence, Position::start_of(*until, rank), None),
            Notice::Lift(fence) if self.0.contains_key(fence) => drop(Arc::make_mut(&mut self.0).remove(fence)),
            _ => {}
        }
    }

    /// `fence` is postponed to `start`, or has been granted from there.
    pub(super) fn raise(&mut self, fence: FenceId, start: Position, granted_by: Option<SiteId>) {
        if self.0.get(&fence).is_some_and(Option::is_some)
            && let Some(Some(standing)) = Arc::make_mut(&mut self.0).get_mut(&fence)
        {
            standing.start = standing.start.max(start);
            standing.missing.retain(|peer| Some(*peer) != granted_by);
        }
    }
}
