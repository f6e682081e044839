//! Until every site has saved a base after a removal, a restore reads the removed site's own backup.
//!
//! A lost site that has not heard of its removal may go on writing and saving. None of that is the cluster's history.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, ensure};
use tidemark_base::Position;
use tidemark_core::archive::Company;

use super::{Inventory, Thread};
use crate::layout::Segment;

/// What a site that has proved a position complete says of the cluster then.
pub(super) struct Witness<'a> {
    pub site: &'a String,
    pub company: Company,
    pub file: String,
    /// The end of the segment that says so.
    pub complete: Position,
    /// Whether a base from before the position knows of all those removals.
    pub has_heritage: bool,
}

impl Witness<'_> {
    /// Keeps those that were sites of the cluster then. Returns the sites as the one that was nearest to the position knew them.
    pub fn sift(witnesses: &mut Vec<Self>) -> anyhow::Result<BTreeSet<String>> {
        let present = |all: &[Self]| {
            let nearest = all.iter().min_by_key(|it| it.complete);
            nearest.map(|it| it.company.sites.clone()).context("the sites that have saved it had removed each other")
        };
        // A site that joined later has proved every earlier position too, but knows nothing of who was there then.
        let known = present(witnesses)?;
        let informed = witnesses.iter().filter(|it| it.has_heritage || known.contains(it.site));
        let removed = BTreeSet::from_iter(informed.flat_map(|it| it.company.removed.clone()));
        witnesses.retain(|it| !removed.contains(it.site));
        let present = present(witnesses)?;
        witnesses.retain(|it| present.contains(it.site));
        Ok(present)
    }
}

impl Inventory<'_> {
    /// The last position, up to `position`, at which any of these `threads` still counted on the removed `site`.
    pub(super) fn removal_of<'a>(
        &self,
        site: &str,
        threads: impl Iterator<Item = &'a Thread>,
        position: Position,
    ) -> anyhow::Result<Position> {
        let mut last = None;
        for Thread { chain, segments, .. } in threads {
            let (mut unread, mut next) = (&segments[..], None);
            while let (before, [name, after @ ..]) = unread.split_at(unread.len() / 2) {
                let Segment { company, former, .. } = self.bucket.value(&chain.segment(*name))?;
                if company.removed.contains(site) {
                    let counted = former.iter().rfind(|it| it.company.sites.contains(site));
                    (unread, next) = (before, Some(counted.map_or(name.complete, |it| it.through)));
                } else {
                    unread = after;
                }
            }
            last = last.max(next);
        }
        Ok(last.map_or(position, |it| it.min(position)))
    }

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
                let (mut thread, segment) = last.context(reason.clone())?;
                ensure!(
                    segment.is_final || without.contains(site),
                    "{reason}, whose own backup may lack its last writes; --without {site} does without those"
                );
                if !segment.is_final {
                    let unaware =
                        sites.iter().filter(|it| !removed.contains(it.0) && it.1.base.coverage.removed == count);
                    thread = self.last_of(site, self.removal_of(site, unaware.map(|it| it.1), position)?)?.0;
                    incomplete.insert(site.clone());
                }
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
