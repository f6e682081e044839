//! Knows for how long holders may still go by vouches for this site that lack one of its intents.
//!
//! For [freshness](crate::rules::fresh) a vouch lasts as long as an assurance. Only one that was made before its witness's receipt can
//! lack the intent, and each receipt shows whether its witness has vouched since the last. So a site that has been well waits for none.

use std::collections::BTreeMap;

use tidemark_base::{Moment, SiteId, Tick};

use crate::tuning::Timeouts;

#[derive(Default)]
pub(in crate::leader) struct LiveVouches {
    /// How far each witness had vouched by its last receipt.
    vouched: BTreeMap<SiteId, Tick>,
    until: Moment,
}

impl LiveVouches {
    pub fn note_receipt(&mut self, now: Moment, witness: SiteId, vouched: Tick, timeouts: &Timeouts) {
        if self.vouched.insert(witness, vouched).unwrap_or_default() != vouched {
            self.until = now + timeouts.assurance_at_writer();
        }
    }

    /// Whether every vouch has ended that lacks an intent for which there are enough receipts.
    pub fn have_ended(&self, now: Moment) -> bool {
        #[cfg(debug_assertions)]
        if crate::Mistake::AnswerWhileVouchedFor.is_planted() {
            return true;
        }
        now >= self.until
    }
}
