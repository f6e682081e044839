//! What the survivors have of a site that is being retired, by their leaders' word. The next change of its retirement is made of this.

use std::collections::BTreeMap;

use tidemark_base::{Copies, LayoutId, OwnerId, Placement, SiteId, Stage, StreamEnd};

use crate::Status;

#[derive(Debug, Default)]
pub struct Remains {
    /// How far the site's stream has got at each of the others.
    pub ends: BTreeMap<SiteId, StreamEnd>,
    /// The copies that those are about to drop.
    pub dropped: Copies,
}

impl Remains {
    /// Fails with the first other site of `in_force` that has no leader, or one that has yet to catch up.
    pub fn of<'a>(
        site: &str,
        in_force: &Placement,
        leader_of: impl Fn(SiteId) -> Option<&'a Status>,
    ) -> Result<Self, SiteId> {
        // A site that is joining or idle does not serve. If its coordinator was lost, it may have been left at the switch, and have
        // missed changes that only gave the placement a new number. The removal moves it on. After that the ends must be final.
        let may_be_left_at_switch = in_force.site_named(site).is_some();
        let is_current = |Status { serving, placement, .. }: &&Status| {
            *serving
                || placement.number >= in_force.spec().number
                || may_be_left_at_switch && placement.change.as_ref().is_some_and(|it| it.stage == Stage::Switch)
        };
        let mut remains = Self::default();
        for survivor in in_force.sites().filter(|&it| in_force.site_name(it) != site) {
            let status = &leader_of(survivor).filter(is_current).ok_or(survivor)?.placement;
            remains.ends.insert(survivor, status.stream_ends.get(site).copied().unwrap_or(StreamEnd::NOTHING));
            for &(layout, owner) in status.change.iter().flat_map(|change| &change.dropping) {
                remains.dropped.entry((LayoutId(layout), OwnerId(owner))).or_default().push(survivor);
            }
        }
        Ok(remains)
    }
}

/// What to tell an operator who may have lost all of one site's data. Restoring a backup would take every other site back as well.
pub fn advice_on_lost_disks(site: &str) -> String {
    format!(
        "If the data of {site} is gone for good, stop its nodes and run `tidemark retire {site} --heir SITE --lost --backup DIR`, \
         which keeps all that the other sites have written"
    )
}
