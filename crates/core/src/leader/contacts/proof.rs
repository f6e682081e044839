//! The proof of contact that a write needs for each of its eager peers.
//!
//! A ping that was answered shows that its site was within reach when it was sent. That is a round trip old when it is known, so
//! beside a slow site every write would wait for the next. The proof therefore lasts longer by as much as the round trip is steadily
//! longer than usual, and by nothing else.

use std::time::Duration;

use tidemark_base::{Moment, SiteId};

use super::Contacts;

impl Contacts {
    /// Whether a ping sent to `site` shortly before `moment`, or since, has been answered for a majority.
    pub fn was_reachable_at(&self, moment: Moment, site: SiteId) -> bool {
        self.sites
            .get(&site)
            .is_some_and(|contact| moment.since(contact.reachable_at) < self.context.tuning.timeouts.silence)
    }

    /// A member of `site` has answered the ping that was `sent` then, in place of its leader.
    pub fn note_stand_in(&mut self, now: Moment, site: SiteId, sent: Moment, doubt: Duration) {
        let silence = self.context.tuning.timeouts.silence;
        let Some(contact) = self.sites.get_mut(&site).filter(|_| sent <= now) else { return };
        contact.reachable_at = contact.reachable_at.max(sent - doubt);
        // It keeps a silence from beginning, if it is of any use as a proof. Only a leader ends one.
        if !contact.is_silent(now, silence) && now.since(sent - doubt) < silence {
            contact.answered_at = contact.answered_at.max(now - doubt);
        }
    }

    /// `site` has answered the ping that was `sent` then, after holding it for so long. See [`tidemark_wire::message::Reply::doubt`].
    pub(super) fn note_proof(&mut self, now: Moment, site: SiteId, (sent, held): (Moment, Duration), doubt: Duration) {
        let usual = self.usual_round_trip(site);
        let (woke_at, contact) = (self.woke_at, self.contact(site));
        // One late answer shows nothing. Nor does any that lay here while this node was not running.
        let last = contact.round_trip.filter(|_| sent > contact.echo && sent > woke_at).unwrap_or_default();
        let round_trip = now.since(sent).saturating_sub(held);
        let allowance = round_trip.min(last).saturating_sub(usual);
        contact.reachable_at = contact.reachable_at.max(sent - doubt + allowance);
        if sent > contact.echo {
            contact.rhythm.note_proof(round_trip + doubt - allowance);
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_base::{Placement, PlacementSpec, Rank};

    use super::*;
    use crate::Term;
    use crate::context::testing::context_at;
    use crate::site::Frontier;

    /// For how many milliseconds after it was sent a ping proves anything, if it took `now` and the one before it took `last`.
    fn proof_lasts(last: u64, now: u64, was_paused: bool) -> u64 {
        let sites = ["A", "B"].map(|site| (site.into(), 1)).into();
        let context = context_at("A", Placement::new(PlacementSpec { sites, ..PlacementSpec::default() }));
        let (peer, sent, millis) = (SiteId(1), Moment(0) + Duration::from_secs(10), Duration::from_millis);
        let mut contacts = Contacts::new(context, Term(1), Moment(0), &Frontier::new(SiteId(0), Rank(0)));
        contacts.contact(peer).round_trip = Some(millis(last));
        if was_paused {
            contacts.excuse_silence(sent + millis(now), millis(now));
        }
        contacts.note_proof(sent + millis(now), peer, (sent, Duration::ZERO), Duration::ZERO);
        (0..).find(|&age| !contacts.was_reachable_at(sent + millis(age), peer)).unwrap()
    }

    #[test]
    fn a_proof_allows_for_a_steady_round_trip_and_for_neither_one_late_answer_nor_a_pause() {
        assert_eq!([proof_lasts(150, 150, false), proof_lasts(650, 650, false)], [450, 950]);
        assert_eq!([proof_lasts(100, 650, false), proof_lasts(650, 100, false), proof_lasts(650, 650, true)], [450; 3]);
    }
}
