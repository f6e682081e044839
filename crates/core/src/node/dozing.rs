//! Which polls leave the [`Leader`](crate::leader::Leader) alone. This only saves work.
//!
//! About half of a leading node's turns bring nothing but a follower's acknowledgement, its hello or a sync. Those are Raft's business,
//! and the leader would look at its clocks, its transactions and every neighbour to find that nothing has changed. It could never count on
//! such turns, so all that it must do in time is in its `wake_at`. See `journal/a-quiet-site.md`.
//!
//! Among many sites, most of the other turns bring only pings and packets. Unless a transaction or a clock has been waiting for those, the
//! leader then only answers them.

use tidemark_base::Moment;
use tidemark_wire::message::Body;

use super::Node;
use crate::Input;
use crate::leader::Leader;

impl Node {
    /// What a member's message does bring for the leader is noted where that is taken in.
    pub(super) fn may_concern_leader(input: &Input) -> bool {
        match input {
            Input::Message { message, .. } => {
                !matches!(message.0, Body::Member { .. } | Body::Ping(_) | Body::Packet(_))
            }
            Input::LogSynced(_) | Input::WallClock(_) => false,
            _ => true,
        }
    }

    /// The leader has just taken in a ping or a packet, which may have had `notices`.
    pub(super) fn note_news_of_site(&mut self, has_notices: bool) {
        self.has_news_of_sites = true;
        self.has_news_for_leader |= has_notices || self.leader.as_ref().is_none_or(Leader::awaits_other_sites);
    }

    /// Whether it must be polled without any news. It measures a slow log by its polls, up to the one that brings the commit.
    pub(super) fn is_leader_due(&self, now: Moment) -> bool {
        let prompt = self.context.tuning.clocks.entry_interval;
        self.leader.as_ref().is_none_or(|leader| {
            now >= leader.wake_at() || !self.consensus.can_propose() || leader.uncommitted_for(now) > prompt
        })
    }
}
