//! Tells a peer that is only slow from one that is out of reach.
//!
//! A line that gets longer leaves a gap in the pings, and TCP then brings them in bursts for some round trips. But each ping that comes
//! shows how long the line is, even if it echoes nothing new. So the silence that is borne follows the latest of those.
//!
//! All this only puts off refusals. A write needs its [proof](super::proof) as ever, and one that was waiting across a gap which the
//! line's length does not explain is refused when the gap ends.

use std::time::Duration;

use tidemark_base::repair::ROUND_TRIP_MAX;
use tidemark_base::{Moment, SiteId};

use super::{Contact, Contacts, Heard};

/// A round trip of up to this, or up to the plan's, is within [`crate::tuning::Timeouts::silence`] as it is.
pub(super) const ROUND_TRIP_ALLOWED: Duration = Duration::from_millis(150);
/// When the pings stop altogether, the next may show that they are only late. A refusal waits for that until the last one left so much
/// longer ago than a silence.
const BENEFIT_OF_DOUBT: Duration = Duration::from_millis(215);

impl Contacts {
    /// Whether `site` is known to be unreachable, in one direction or the other.
    pub fn is_silent(&self, now: Moment, site: SiteId) -> bool {
        self.sites.get(&site).is_some_and(|contact| contact.is_silent(now, self.context.tuning.timeouts.silence))
    }

    /// Whether it has been so for long enough to refuse what needs it.
    pub fn is_lost(&self, now: Moment, site: SiteId) -> bool {
        let silence = self.context.tuning.timeouts.silence;
        let Some(contact) = self.sites.get(&site).filter(|contact| contact.is_silent(now, silence)) else {
            return false;
        };
        let benefit = BENEFIT_OF_DOUBT.saturating_sub(self.context.plan.round_trip(self.context.site, site) / 2);
        let may_be_late =
            |heard: &Heard| (silence / 2..silence + benefit).contains(&now.since(heard.at + contact.rhythm.lull));
        // The last ping may have echoed nothing new.
        !contact.heard.as_ref().is_some_and(may_be_late) || contact.is_silent(now, silence + 2 * benefit)
    }

    /// Whether it is, or has been out of reach at any time after `moment`.
    pub fn has_been_lost(&self, now: Moment, moment: Moment, site: SiteId) -> bool {
        self.is_lost(now, site) || self.sites.get(&site).is_some_and(|contact| contact.returned_at > moment)
    }

    /// How much longer than usual anything from `site` may fail to come, because its line is slow.
    pub fn slack(&self, site: SiteId) -> Duration {
        self.sites.get(&site).map(Contact::slack).unwrap_or_default()
    }

    pub(super) fn usual_round_trip(&self, site: SiteId) -> Duration {
        ROUND_TRIP_ALLOWED.max(self.context.plan.round_trip(self.context.site, site))
    }

    /// A ping from `site`, which `was_lost` until it came, echoes the one that was `sent` then, after holding it for so long. This comes
    /// before the echo is noted.
    pub(super) fn note_line(&mut self, now: Moment, site: SiteId, (sent, held): (Moment, Duration), was_lost: bool) {
        let (silence, usual) = (self.context.tuning.timeouts.silence, self.usual_round_trip(site));
        let (woke_at, contact) = (self.woke_at, self.contact(site));
        // One that lay here while this node was not running shows nothing.
        if sent > woke_at {
            contact.excess = now.since(sent).saturating_sub(held + usual);
        }
        let has_returned = match sent > contact.echo {
            true => was_lost || contact.has_not_answered_for(now, silence + contact.excess),
            false => was_lost && !contact.is_silent(now, silence),
        };
        if has_returned {
            contact.returned_at = now;
        }
    }
}

impl Contact {
    pub(super) fn is_silent(&self, now: Moment, silence: Duration) -> bool {
        self.has_not_answered_for(now, silence + self.slack())
    }

    /// The first late ping shows only half of what a line has gained, and TCP may lose a round trip in each direction over the change.
    pub(super) fn slack(&self) -> Duration {
        self.excess.saturating_mul(4).min(ROUND_TRIP_MAX)
    }

    fn has_not_answered_for(&self, now: Moment, span: Duration) -> bool {
        now < self.needed_until && now.since(self.answered_at) >= span + self.rhythm.lull
    }
}
