//! Finds the site that chooses: the first in the order that answers this site's reports.
//!
//! Sites that are cut off from each other may each have one. Their choices are dated, so the later wins once they meet.

use tidemark_base::{Moment, SiteId};

use crate::context::Context;

/// A site is passed over when this many reports in a row, and as long as a write may wait, have brought no answer.
const UNANSWERED_MAX: u32 = 2;

#[derive(Default)]
pub(in crate::leader) struct Reporting {
    /// How many sites at the top of the order are passed over.
    passed_over: usize,
    /// How many reports have gone since the last answer, and when the first did.
    unanswered: (u32, Moment),
}

impl Reporting {
    pub fn is_chooser(&self, context: &Context) -> bool {
        self.passed_over >= context.placement().index(context.site)
    }

    /// Where the next report goes. Those that are passed over get it too, so that their return is noticed.
    pub fn receivers(&mut self, context: &Context, now: Moment) -> Vec<SiteId> {
        let (count, since) = self.unanswered;
        let is_lost = count >= UNANSWERED_MAX && now.since(since) >= context.tuning.timeouts.wait_max;
        self.passed_over = (self.passed_over + usize::from(is_lost)).min(context.placement().index(context.site));
        self.unanswered = if count == 0 || is_lost { (1, now) } else { (count.saturating_add(1), since) };
        context.placement().sites().take(self.passed_over + 1).collect()
    }

    pub fn note_answer(&mut self, context: &Context, from: SiteId) {
        let place = context.placement().sites().take(self.passed_over + 1).position(|site| site == from);
        if let Some(place) = place {
            (self.passed_over, self.unanswered.0) = (place, 0);
        }
    }
}
