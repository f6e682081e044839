//! Chooses which ways to try, to the sites that have fallen quiet.
//!
//! Each try extends a way that is known to work by one link, so in time the search covers every site that can be reached
//! at all. Links often fail together, so relays that already serve another cut link go first, then those that have been tried least,
//! and then short ways. After a first burst it goes at a fixed pace, however large the network is. That slows once
//! the sites have stayed lost for a while.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_base::repair::Budget;
use tidemark_base::{Moment, NodeId, SiteId};

use crate::context::Context;

/// How many ways are tried at once when a site falls quiet, and how many at each heartbeat after that.
const FIRST_TRIES: usize = 14;
const TRIES_PER_BEAT: usize = 2;
/// Of those first bursts, for all sites together. Any more sites that fall quiet at once share them.
const BURSTS: Budget = Budget::new(6, Duration::from_secs(1));
/// After this long with no further site to seek, there are tries at only one heartbeat in so many.
const HASTE_LIFE: Duration = Duration::from_secs(5);
const BEATS_WITHOUT_HASTE: u32 = 8;
/// How long a way that has answered is built on.
const ECHO_LIFE: Duration = Duration::from_secs(10);

/// From this node, through the relays, to another site's leader.
pub(super) type Way = Vec<NodeId>;

pub(super) fn round_trip(context: &Context, way: &[NodeId]) -> Duration {
    way.windows(2).map(|hop| context.plan.round_trip(hop[0].site, hop[1].site)).sum()
}

pub(super) struct Search {
    /// The last way that answered, to each site that pings say nothing of.
    echoed: BTreeMap<SiteId, (Way, Moment)>,
    /// When each link was last tried as the end of a way.
    tried: BTreeMap<(SiteId, SiteId), Moment>,
    sought: Vec<SiteId>,
    next_beat: Moment,
    haste_until: Moment,
    bursts: Budget,
}

impl Default for Search {
    fn default() -> Self {
        let (echoed, tried, sought, next_beat, haste_until) = Default::default();
        Self { echoed, tried, sought, next_beat, haste_until, bursts: BURSTS }
    }
}

impl Search {
    /// All but what it has spent.
    pub fn forget(&mut self) {
        *self = Self { bursts: self.bursts.clone(), ..Self::default() };
    }

    pub fn note_echo(&mut self, now: Moment, site: SiteId, way: &Way) {
        self.echoed.insert(site, (way.clone(), now));
    }

    /// Returns the tries that are due: each a way that works, and the site to go on to. `working` gives the ways to this
    /// site and to those that answer pings. Ways to sites that are not `sought` are tried only if it `explores`.
    /// There is haste only for a site that `is_urgent`.
    pub fn poll(
        &mut self,
        context: &Context,
        now: Moment,
        (sought, explores): (Vec<SiteId>, bool),
        is_urgent: impl Fn(SiteId) -> bool,
        working: impl FnOnce() -> BTreeMap<SiteId, Way>,
    ) -> Vec<(Way, SiteId)> {
        if sought.is_empty() {
            // A site that is found and lost by turns must not bring the next tries forward.
            let next_beat = self.next_beat;
            self.forget();
            self.next_beat = next_beat;
            return Vec::new();
        }
        let new_count = sought.iter().filter(|site| !self.sought.contains(site) && is_urgent(**site)).count();
        if new_count > 0 {
            self.haste_until = now + HASTE_LIFE;
        } else if !sought.iter().any(|&site| is_urgent(site)) {
            self.haste_until = now;
        }
        let new_count = self.bursts.spend(now, new_count as u32) as usize;
        // If a site that has been found is lost again, the ways that answered must not be the last in line.
        let found = Vec::from_iter(self.sought.iter().filter(|site| !sought.contains(site)));
        if !found.is_empty() {
            self.tried.retain(|(_, to), _| !found.contains(&to));
        }
        self.sought = sought;
        if new_count == 0 && now < self.next_beat {
            return Vec::new();
        }
        let timeouts = &context.tuning.timeouts;
        self.next_beat = now + timeouts.heartbeat * if now < self.haste_until { 1 } else { BEATS_WITHOUT_HASTE };

        let mut ways = working();
        let relays =
            BTreeSet::from_iter(ways.values().flat_map(|way| way.iter().skip(1).rev().skip(1).map(|it| it.site)));
        let avoids_sought = |way: &Way| way.iter().all(|node: &NodeId| !self.sought.contains(&node.site));
        self.echoed
            .retain(|site, (way, at)| now.since(*at) < ECHO_LIFE && avoids_sought(way) && !ways.contains_key(site));
        // Nothing else would tell that the way to one of these has failed, so they are tried again in their turn.
        let unsure = Vec::from_iter(context.placement().sites().filter(|site| !ways.contains_key(site)));
        ways.extend(self.echoed.iter().map(|(&site, (way, _))| (site, way.clone())));

        let mut tries = Vec::new();
        for (&from, way) in &ways {
            let so_far = round_trip(context, way);
            let misses = self.sought.iter().filter(|&&to| self.tried.contains_key(&(from, to))).count();
            for &to in if explores { &unsure } else { &self.sought } {
                let tried = self.tried.get(&(from, to)).copied();
                let is_useful = self.echoed.get(&to).is_none_or(|(_, at)| now.since(*at) >= ECHO_LIFE / 5);
                if is_useful
                    && tried.is_none_or(|at| now.since(at) >= timeouts.silence)
                    && way.iter().all(|node| node.site != to)
                {
                    tries.push((
                        tried,
                        !self.sought.contains(&to),
                        !relays.contains(&from),
                        misses,
                        so_far + context.plan.round_trip(from, to),
                        from,
                        to,
                    ));
                }
            }
        }
        let count = TRIES_PER_BEAT + FIRST_TRIES * new_count;
        if tries.len() > count {
            tries.select_nth_unstable(count);
            tries.truncate(count);
        }
        self.tried.extend(tries.iter().map(|&(.., from, to)| ((from, to), now)));
        tries.into_iter().map(|(.., from, to)| (ways[&from].clone(), to)).collect()
    }
}
