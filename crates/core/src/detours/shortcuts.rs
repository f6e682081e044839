//! Looks for a shorter way than a detour that works. The first way to answer is taken in haste, and may go round the world.
//!
//! It is no emergency, so a site has one probe under way at a time, and only while the plan knows of a way that is far shorter.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_base::{Moment, SiteId};

use super::search::{Way, round_trip};
use crate::context::Context;

const INTERVAL: Duration = Duration::from_secs(1);
/// Less than this is not worth the messages that overtake each other at the change.
const GAIN_MIN: Duration = Duration::from_millis(40);

#[derive(Default)]
pub(super) struct Shortcuts {
    /// When each link was last tried as the end of a way.
    tried: BTreeMap<(SiteId, SiteId), Moment>,
    probed: Option<(Way, Moment)>,
    next_at: Moment,
}

impl Shortcuts {
    /// The way to probe next, if one is due, in place of one of the `detours`. `working` is as for a [search](super::search::Search::poll).
    pub fn poll<'a>(
        &mut self,
        context: &Context,
        now: Moment,
        detours: impl Iterator<Item = &'a Way>,
        working: impl FnOnce() -> BTreeMap<SiteId, Way>,
    ) -> Option<Way> {
        let mut detours = detours.peekable();
        if now < self.next_at || detours.peek().is_none() {
            return None;
        }
        self.next_at = now + INTERVAL;
        let (ways, mut tries) = (working(), Vec::new());
        for detour in detours {
            let (length, end) = (round_trip(context, detour), detour[detour.len() - 1]);
            for (&from, way) in ways.iter().filter(|(_, way)| way.len() > 1 && way.iter().all(|it| it.site != end.site))
            {
                let shorter = round_trip(context, way) + context.plan.round_trip(from, end.site);
                if is_far_shorter(shorter, length) {
                    tries.push((self.tried.get(&(from, end.site)).copied(), shorter, from, end));
                }
            }
        }
        let (.., from, end) = tries.into_iter().min()?;
        let way = [&ways[&from][..], &[end]].concat();
        self.tried.insert((from, end.site), now);
        self.probed = Some((way.clone(), now));
        Some(way)
    }

    /// Whether an echo by this `way` shows that it is far quicker than a detour whose pings take `usual`. The plan may be wrong.
    pub fn has_found(&mut self, now: Moment, way: &Way, usual: Duration) -> bool {
        self.probed.take_if(|(probed, _)| probed == way).is_some_and(|(_, at)| is_far_shorter(now.since(at), usual))
    }
}

fn is_far_shorter(one: Duration, other: Duration) -> bool {
    one + GAIN_MIN.max(other / 4) <= other
}
