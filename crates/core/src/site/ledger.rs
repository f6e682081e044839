//! What a site keeps about an owner that has witnesses: as one of them, all that it has given a receipt for; and as a holder,
//! what they have vouched. It is part of the log's state, so no new leader goes back on a receipt or a vouch.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use minicbor::{Decode, Encode};
use tidemark_base::{SiteId, Tick};
use tidemark_wire::promises::Intent;
use tidemark_wire::stream::StreamNumber;
use tidemark_wire::witness::{Doubt, Vouch};

/// A closed intent is listed until the owner's marks have moved on by this much. A holder that was further behind than that
/// when the owner was lost cannot go by the witnesses.
const CLOSED_KEPT_FOR: Duration = Duration::from_millis(600);
const CLOSED_MAX: usize = 256;

#[derive(Clone, Debug, Default, Encode, Decode)]
pub(crate) struct Ledger {
    /// How far this site has vouched for the owner. It never falls.
    #[n(0)]
    pub(super) vouched: Tick,
    /// The intents that were closed at or before this record may have been forgotten.
    #[n(1)]
    pub(super) floor: StreamNumber,
    /// The others, oldest first, each after the owner's early mark at the time. The open ones are in the owner's panel.
    #[n(2)]
    pub(super) closed: VecDeque<(Tick, Doubt)>,
    /// The latest from each witness, this site included.
    #[n(3)]
    pub(super) vouches: BTreeMap<SiteId, Vouch>,
}

impl Ledger {
    pub(super) fn note_closed(&mut self, intents: Vec<Intent>, record: StreamNumber, mark: Tick) {
        let doubt = |intent: Intent| (mark, Doubt { intent: intent.id, spans: intent.spans, closed: Some(record) });
        self.closed.extend(intents.into_iter().map(doubt));
        let excess = self.closed.len().saturating_sub(CLOSED_MAX);
        let old = self.closed.partition_point(|&(then, _)| mark.since(then) > CLOSED_KEPT_FOR);
        let forgotten = self.closed.drain(..excess.max(old)).filter_map(|(_, doubt)| doubt.closed);
        #[cfg(debug_assertions)]
        let forgotten = forgotten.filter(|_| !crate::Mistake::ForgetWithoutFloor.is_planted());
        self.floor = forgotten.fold(self.floor, StreamNumber::max);
    }
}
