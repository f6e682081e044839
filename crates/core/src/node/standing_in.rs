//! Answers other sites' pings for a leader that has just fallen silent, so that an election here costs them no refusal.
//!
//! A write needs proof that a majority of its eager peer is within reach, and any member can give that. It does so only between
//! two leaders: a site that can elect none is as good as lost, and a leader whose own links have failed must be seen to be silent.

use tidemark_base::{Moment, NodeId};
use tidemark_wire::message::{Body, Ping};

use super::Node;
use crate::Output;

impl Node {
    /// `ping` has come to a node that does not lead.
    pub(super) fn stand_in_for_leader(&mut self, now: Moment, from: NodeId, ping: &Ping) {
        let timeouts = &self.context.tuning.timeouts;
        let Some(led_at) = self.led_at.filter(|_| ping.wants_reply && self.consensus.is_voter()) else { return };
        #[cfg(debug_assertions)]
        if crate::Mistake::StandInWithoutMajority.is_planted() {
            return self.outbox.push(Output::send(
                from,
                Body::StandIn { term: ping.term, echo: ping.sent, doubt: Default::default() },
            ));
        }
        if (3 * timeouts.heartbeat..3 * timeouts.election).contains(&now.since(led_at)) {
            let doubt = now.since(self.consensus.majority_at(now));
            self.outbox.push(Output::send(from, Body::StandIn { term: ping.term, echo: ping.sent, doubt }));
        }
    }

    /// Notes when another member last showed that it leads.
    pub(super) fn note_leader(&mut self) {
        let leader = self.consensus.leader().filter(|&leader| leader != self.id.member);
        self.led_at = self.led_at.max(leader.and_then(|leader| self.consensus.answered_at(leader)));
    }
}
