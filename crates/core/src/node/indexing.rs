//! Keeps requests away from a member that would have to search [bales](crate::bale) for their ids, if another member need not.
//!
//! A site makes rows of its bales before it comes to look them up. But a member may have been down at the time.

use tidemark_base::Moment;
use tidemark_consensus::StoreCondition;

use super::Node;
use super::admission::Admission;

impl Node {
    /// Whether the view that has just been made is for clients too.
    pub(super) fn admits_clients(&mut self, now: Moment) -> bool {
        self.review_admission(now);
        let is_serving = self.is_serving();
        if is_serving {
            self.admission = Admission::Open;
        }
        is_serving
    }

    pub(super) fn tend_index(&mut self, now: Moment) {
        self.review_admission(now);
        if self.leader.is_none() {
            return;
        }
        let is_unbaling_elsewhere = self.sound_stores(now).any(|(_, store)| store.is_indexing.is_some());
        self.replica.is_unbaling_elsewhere = is_unbaling_elsewhere;
        if self.replica.is_unbaling && self.replica.lacks_index() {
            let indexed = Vec::from_iter(self.indexed_members(now));
            self.consensus.offer_leadership(now, &indexed);
        }
    }

    pub(super) fn index_advice(&self) -> Option<String> {
        let advice = "this node is indexing other sites' request ids, and serves once it has done that";
        (self.admission == Admission::AwaitsIndex).then(|| advice.into())
    }

    fn review_admission(&mut self, now: Moment) {
        if self.admission != Admission::Open {
            let waits = self.replica.lacks_index() && self.indexed_members(now).next().is_some();
            self.admission = if waits { Admission::AwaitsIndex } else { Admission::Starting };
        }
    }

    fn indexed_members(&self, now: Moment) -> impl Iterator<Item = u8> {
        self.sound_stores(now).filter(|(_, store)| store.is_indexing.is_none()).map(|(member, _)| member)
    }

    /// Of the other members. One whose disk is full or hangs may never finish.
    fn sound_stores(&self, now: Moment) -> impl Iterator<Item = (u8, StoreCondition)> {
        let stall_max = self.context.tuning.timeouts.wait_max;
        self.consensus.stores_in_reach(now).filter(move |(_, store)| store.is_usable && store.stalled_for < stall_max)
    }
}
