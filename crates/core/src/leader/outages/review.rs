//! Where the rest of the leader calls this room.

use std::time::Duration;

use tidemark_base::{Moment, SiteId};

use crate::leader::{Host, Leader};

impl Leader {
    pub fn handle_stand_in(&mut self, now: Moment, from: SiteId, echo: Moment, doubt: Duration) {
        self.contacts.note_stand_in(now, from, echo, doubt);
        self.scheduler.note_ping(from);
    }

    pub(in crate::leader) fn review_outages(&mut self, host: &mut Host) {
        // At every poll, so that no write is refused for a silence that ends in a suspension.
        self.suspend_lost_peers(host);
        if host.now < self.outages.look_at || self.recognition.is_waiting() {
            return;
        }
        self.outages.look_at = host.now + self.context.tuning.clocks.mark_interval;
        self.resume_peers(host);
        self.pending.release_kept_intents(host.now);
        self.review_panel(host);
        self.vouch_for_silent_owners(host);
    }
}
