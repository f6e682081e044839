//! Until every site has saved a base after a removal, a restore reads the removed site's own backup.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, ensure};
use tidemark_base::Position;

use super::{Inventory, Thread};
use crate::layout::Segment;

impl Inventory<'_> {
    /// Adds to `sites` those of the `removed` whose rows some base may lack. Returns the ones that have not saved all their
    /// writes, which must be among those to do `without`.
    pub(super) fn add_removed(
        &self,
        sites: &mut BTreeMap<String, Thread>,
        removed: &BTreeSet<String>,
        (position, without): (Position, &[String]),
    ) -> anyhow::Result<BTreeSet<String>> {
        let (mut incomplete, mut inherited) = (BTreeSet::new(), removed.len());
        loop {
            self.cover_former_owners(sites)?;
            let counts = sites.iter().filter(|(site, _)| !removed.contains(*site));
            let least = counts.map(|(site, it)| (it.base.coverage.removed, site.clone())).min();
            let Some((count, lacking)) = least.filter(|(count, _)| *count < inherited) else { return Ok(incomplete) };
            inherited = count;
            let mut lasts = BTreeMap::from_iter(removed.iter().map(|site| (site, self.last_of(site, position))));
            // Sites are removed one after another, so a set that is no larger than a base's is part of that.
            let earlier = lasts.values().flatten().map(|(_, it)| &it.company.removed).filter(|it| it.len() <= count);
            let earlier = BTreeSet::from_iter(earlier.flatten().cloned());
            lasts.retain(|site, _| !earlier.contains(*site));
            for (site, last) in lasts {
                let reason = format!("{lacking} had saved no base yet since the removal of {site}");
                let (thread, segment) = last.context(reason.clone())?;
                ensure!(
                    segment.is_final || without.contains(site),
                    "{reason}, whose own backup may lack its last writes; --without {site} does without those"
                );
                incomplete.extend((!segment.is_final).then(|| site.clone()));
                sites.insert(site.clone(), thread);
            }
        }
    }

    /// How far `site` has got by `position`, and its last segment up to there.
    pub(super) fn last_of(&self, site: &str, position: Position) -> anyhow::Result<(Thread, Segment)> {
        let end = self.reached_by(site, position).with_context(|| format!("{site} has saved nothing"))?;
        let mut thread = Thread { through: position, ..self.thread(site, end, None)? };
        // Its clock may have stood while it saved its last.
        for &next in self.sites[site][&thread.chain].segments.iter().filter(|it| it.complete == end) {
            let follows = thread.segments.last().is_some_and(|it| (next.after..next.last).contains(&it.last));
            thread.segments.extend(follows.then_some(next));
        }
        let last =
            self.bucket.value(&thread.chain.segment(*thread.segments.last().expect("a segment has proved it")))?;
        Ok((thread, last))
    }
}
