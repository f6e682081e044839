//! Which of the copies that come up backedges this site's writers read.
//!
//! Tides exist to give those transactions a turn. While no eager peer has any, a standing fence can stay *open*: its
//! writer uses it at once, at local speed, and postpones it only as far as its own clock, for the sake of read-only
//! transactions. The first writer upstream to read the fragment waits one more round trip for the fence to close.

use std::collections::BTreeMap;

use tidemark_base::{Fragment, Moment, SiteId};

use crate::context::Context;

#[derive(Default)]
pub(in crate::leader) struct Interest {
    read_at: BTreeMap<Fragment, Moment>,
}

impl Interest {
    /// Returns the sites that should be told at once, if this is news.
    pub fn note_read<'a>(&mut self, context: &'a Context, now: Moment, fragment: Fragment) -> &'a [SiteId] {
        let writers = context.placement().writers(fragment.owner);
        let below = &writers[writers.partition_point(|&writer| !context.is_above(writer))..];
        let is_news = !fragment.is_schema() && !below.is_empty() && self.read_at.insert(fragment, now).is_none();
        if is_news { below } else { &[] }
    }

    pub fn retain(&mut self, is_held: impl Fn(Fragment) -> bool) {
        self.read_at.retain(|&fragment, _| is_held(fragment));
    }

    pub fn forget_old(&mut self, context: &Context, now: Moment) {
        self.read_at.retain(|_, read_at| now.since(*read_at) < context.tuning.clocks.interest_max);
    }

    pub fn in_writer(&self, context: &Context, writer: SiteId) -> Vec<Fragment> {
        let is_its = |fragment: &Fragment| {
            context.is_above(writer) && context.placement().writers(fragment.owner).contains(&writer)
        };
        self.read_at.keys().copied().filter(is_its).collect()
    }
}
