//! What a placement must remember of the earlier ones, because rows and change feeds from their time are still kept.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use minicbor::{Decode, Encode};

use super::cuts::{Cut, Cuts, Gathering};
use super::{Loss, Placement, PlacementSpec};
use crate::{Fragment, LayoutId, OwnerId, Rank, SiteId};

/// The default is that of a new cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Lineage {
    /// By rank: the site that it has been given to. It only grows.
    #[n(0)]
    ranks: Vec<SiteId>,
    /// For each group or retired site, the sites that were its members or heirs in earlier placements.
    #[n(1)]
    earlier_members: BTreeMap<OwnerId, BTreeSet<SiteId>>,
    /// The sites of the first placement, unless this is the first.
    #[n(2)]
    founders: Vec<SiteId>,
    /// For each owner, how many sites have been lost while they could write its rows. `None` until one has.
    #[n(3)]
    losses: Option<BTreeMap<OwnerId, u16>>,
    /// By lost site, from the gathering of its rows on.
    #[n(4)]
    cuts: Option<BTreeMap<SiteId, Cuts>>,
    /// Those with cuts whose rows have yet to be accepted, in order. A further loss replaces all else that was known of them.
    #[n(5)]
    gatherings: Option<Vec<Gathering>>,
}

impl Lineage {
    /// What each loss adds to a [version floor](Placement::version_floor). It is more than a feed can be long, and
    /// small beside the step that a restore takes.
    pub const VERSION_STEP: u64 = 1 << 34;

    pub(super) fn site_with(&self, rank: Rank) -> Option<SiteId> {
        self.ranks.get(usize::from(rank.0)).copied()
    }

    /// Rising ranks for the sites in `order`. Each site takes the lowest of its own that will do, or else a new one. For
    /// example, the ranks of A, B, C are 0, 1, 2. If the order becomes A, C, B, they are 0, 2, 3, and B has both 1 and 3.
    pub(super) fn ranks_for(&mut self, order: &[SiteId]) -> Vec<Rank> {
        let mut next = 0;
        let take = |&site: &SiteId| {
            next += self.ranks[next..].iter().take_while(|&&other| other != site).count() + 1;
            if next > self.ranks.len() {
                self.ranks.push(site);
            }
            Rank(u16::try_from(next - 1).expect("a change that would use up the ranks is refused"))
        };
        order.iter().map(take).collect()
    }

    pub(super) fn authors(&self, owner: OwnerId, writers: &[SiteId]) -> Vec<SiteId> {
        let former = self.earlier_members.get(&owner).into_iter().flatten().filter(|site| !writers.contains(site));
        writers.iter().chain(former).copied().collect()
    }

    /// Whether it names only the sites in `known`, and has room for a new rank for each of them.
    pub(crate) fn fits(&self, known: &BTreeSet<SiteId>) -> bool {
        let mut named = self.ranks.iter().chain(&self.founders).chain(self.earlier_members.values().flatten());
        self.ranks.len() + known.len() < usize::from(u16::MAX) && named.all(|site| known.contains(site))
    }
}

impl Placement {
    /// The sites with which the cluster began.
    pub fn founders(&self) -> Vec<SiteId> {
        match &self.lineage.founders[..] {
            [] => self.sites().filter(|&site| !self.is_joining(site)).collect(),
            founders => founders.to_vec(),
        }
    }

    /// The retired sites that were never sites of this cluster, as in one that was restored. Nothing says which groups they were in.
    pub fn retired_before_founding(&self) -> impl Iterator<Item = SiteId> {
        let retired = self.spec().heirs.keys().filter_map(|name| self.site_ever_named(name));
        retired.filter(|&site| !self.has_site(site) && !self.lineage.ranks.contains(&site))
    }

    pub fn is_group(&self, owner: OwnerId) -> bool {
        !self.has_site(SiteId(owner.0)) && !self.is_retired(SiteId(owner.0))
    }

    /// The key of a made-up request id of the founder's, by which a backup says that the site `home` has written the rows of `group`
    /// and is no member. A restored cluster has no other way to know. It lasts as long as the ids that it came with.
    pub fn former_members_id(&self, home: OwnerId, group: OwnerId) -> Bytes {
        let id = [&0_u32.to_be_bytes(), &b"tidemark: former member of "[..], self.owner_name(group).as_bytes(), &[0]];
        Fragment::requests(home).key(&id.concat())
    }

    /// The placement that `spec` describes, as the next after this one.
    pub fn followed_by(&self, spec: PlacementSpec) -> Self {
        let mut lineage = Lineage { founders: self.founders(), ..self.lineage.clone() };
        let is_written_by_others = |&owner: &OwnerId| self.writers(owner) != [SiteId(owner.0)];
        for group in self.owners().filter(is_written_by_others) {
            lineage.earlier_members.entry(group).or_default().extend(self.writers(group));
        }
        let is_new = |loss: &&Loss| self.spec().losses().all(|earlier| earlier.site != loss.site);
        for loss in spec.losses().filter(is_new) {
            for owner in BTreeSet::from_iter(loss.holders.keys().map(|&(_, owner)| owner)) {
                let count = lineage.losses.get_or_insert_default().entry(owner).or_default();
                *count = count.saturating_add(1);
            }
        }
        for (site, cuts) in spec.losses().filter_map(|loss| Some((loss.site, loss.cuts()?))) {
            lineage.cuts.get_or_insert_default().insert(site, cuts);
        }
        lineage.gatherings.take_if(|_| spec.loss.is_none());
        let mut next = Self::with_lineage(spec, lineage);
        if let Some(gathering) = next.gathering().filter(|it| next.gatherings().all(|known| known.sites != it.sites)) {
            next.lineage.gatherings.get_or_insert_default().push(gathering);
        }
        next
    }

    /// Those whose rows have yet to be accepted, the latest first.
    pub fn gatherings(&self) -> impl Iterator<Item = &Gathering> {
        self.lineage.gatherings.iter().flatten().rev()
    }

    /// Where the copy ends that was kept of some rows, if `site` could write them when it was lost.
    pub fn cut(&self, site: SiteId, (layout, owner): (LayoutId, OwnerId)) -> Option<Cut> {
        let cuts = self.lineage.cuts.as_ref()?.get(&site)?;
        cuts.get(&(layout, owner)).or_else(|| cuts.get(&(layout.unless_named(), owner))).copied()
    }

    /// What is added to the stored version of each row of `fragment`, and to the numbers of its feed, wherever a client sees
    /// them. A lost site may have shown clients numbers that no survivor has heard of, and those must not be given again.
    pub fn version_floor(&self, fragment: Fragment) -> u64 {
        let losses = self.lineage.losses.as_ref().filter(|_| fragment.table.layout >= LayoutId::PRIVATE);
        losses.and_then(|it| it.get(&fragment.owner)).map_or(0, |&count| u64::from(count) * Lineage::VERSION_STEP)
    }

    /// Each owner's floor, if any has one. There are none while some survivor may still be in touch with a lost site.
    pub fn settled_version_floors(&self) -> Option<Vec<(OwnerId, u64)>> {
        let losses = self.lineage.losses.as_ref().filter(|_| self.sealed_sites().next().is_none())?;
        Some(losses.iter().map(|(&owner, &count)| (owner, u64::from(count) * Lineage::VERSION_STEP)).collect())
    }

    pub fn has_version_floors_of(&self, other: &Self) -> bool {
        self.lineage.losses == other.lineage.losses
    }

    /// No lost site has given any row a higher version than this.
    pub fn highest_version_floor(&self) -> u64 {
        let most = self.lineage.losses.iter().flat_map(BTreeMap::values).max();
        most.map_or(0, |&count| u64::from(count) * Lineage::VERSION_STEP)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rank_stays_with_its_site_and_an_earlier_order_gets_its_ranks_back() {
        let mut lineage = Lineage::default();
        let mut ranks = |order: [u16; 3]| Vec::from_iter(lineage.ranks_for(&order.map(SiteId)).iter().map(|it| it.0));
        assert_eq!(ranks([7, 8, 9]), [0, 1, 2]);
        assert_eq!(ranks([7, 9, 8]), [0, 2, 3]);
        assert_eq!(ranks([9, 8, 7]), [2, 3, 4]);
        assert_eq!(ranks([7, 8, 9]), [0, 1, 2]);
        assert_eq!([1, 3].map(|rank| lineage.site_with(Rank(rank))), [Some(SiteId(8)); 2]);
    }
}
