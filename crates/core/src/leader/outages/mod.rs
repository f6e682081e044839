//! Lets this site's writers, and other sites', go on while a site is lost. All of it is policy.
//!
//! [`suspensions`] ends a lost holder's being an eager peer. [`panel`] gives this site witnesses, and [`vouching`] is its duty as
//! a witness of others.

mod earlier_fences;
mod panel;
mod review;
mod suspensions;
mod vouching;

use std::collections::BTreeMap;

use tidemark_base::{Moment, SiteId};
use tidemark_wire::promises::Marks;

pub(super) use self::earlier_fences::lift_earlier_fences;
use super::intents::IntentClaim;

#[derive(Default)]
pub(super) struct Outages {
    /// The intent on every key, under which the panel is to be ended, and when that was declared.
    dismissal: (IntentClaim, Moment),
    /// The owners whose witness this site is.
    watched: BTreeMap<SiteId, Watched>,
    look_at: Moment,
}

struct Watched {
    marks: Marks,
    moved_at: Moment,
    vouched_at: Moment,
}
