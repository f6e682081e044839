//! Works out what is left of lost sites: which survivors have their rows, and then which copy of each is kept.
//!
//! Each lost site has a [`Loss`] of its own, since each has its own stream. They are sealed together or one after another, and
//! gathered and accepted together. Two things are new where there are several:
//!
//! - **A lost site may have had more of another's stream than any survivor**, and have acted on it in transactions that are kept.
//!   So no copy of rows that it held counts as whole.
//! - **Two lost members of a group may each have got furthest at another holder.** Copies cannot be merged, since a holder forgets
//!   deletions. One is kept, and it does not count as whole either.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};

use super::{Copies, Loss, Mode, Placement, PlacementSpec, StreamEnd};
use crate::{LayoutId, OwnerId, Position, SiteId};

/// The heir of each site that is retired.
pub type Heirs = BTreeMap<String, String>;

/// What one site has of those that are being retired as lost.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct Survivor {
    /// How far each one's stream has got. That is final once it has been removed.
    #[n(0)]
    pub ends: BTreeMap<SiteId, StreamEnd>,
    /// At the switch of a change: the copies that it has only until that settles.
    #[n(1)]
    pub dropping: Vec<(LayoutId, OwnerId)>,
    /// During a gathering: the sites that have sent it all their rows.
    #[n(2)]
    pub filled_by: Vec<SiteId>,
}

#[derive(Clone, Debug, Default)]
pub struct Remains {
    pub survivors: BTreeMap<SiteId, Survivor>,
    /// What a gathering that is under way was to lead to. It may have replaced some of the copies that were behind.
    pub gathering: Option<PlacementSpec>,
    /// Whether the last change is known not to have undone another, which may have been a gathering.
    pub has_undone_nothing: bool,
}

impl Remains {
    fn ends_of(&self, lost: SiteId) -> BTreeMap<SiteId, StreamEnd> {
        let end = |it: &Survivor| it.ends.get(&lost).copied().unwrap_or(StreamEnd::NOTHING);
        self.survivors.iter().map(|(&site, it)| (site, end(it))).collect()
    }

    fn dropped(&self) -> Copies {
        let mut dropped = Copies::new();
        for (&site, survivor) in &self.survivors {
            survivor.dropping.iter().for_each(|&key| dropped.entry(key).or_default().push(site));
        }
        dropped
    }

    /// Adds to `loss`, whose rows are `sealed`, what their gathering had done when more sites were `lost`.
    fn note_gathering(&self, loss: &mut Loss, lost: &[SiteId], sealed: &Placement) {
        for (&key, holders) in &loss.holders {
            let gathered = self.gathering.as_ref().and_then(|it| it.loss_with(key)).filter(|it| it.ends.is_some());
            if let Some((gathered, source)) = gathered.and_then(|it| Some((it, it.source(key)?))) {
                let sites = self.spread_to(key, (gathered, source), sealed);
                loss.outrun.extend((sites.is_empty() || !gathered.is_whole(key)).then_some(key));
                loss.spread.insert(key, sites);
            } else if holders.iter().chain(loss.leftovers.get(&key).into_iter().flatten()).any(|it| lost.contains(it)) {
                // A gathering may have been begun and undone.
                loss.spread.entry(key).or_default();
            } else {
                continue;
            }
            let mut known = loss.spread_through.take().unwrap_or_default();
            let earlier = known.remove(&key).or((!sealed.may_have_gone_back(key)).then_some([Position::MAX; 2]));
            let is_shared = sealed.spec.losses().filter(|it| it.holders.contains_key(&key)).count() > 1;
            if let Some((earlier, now)) =
                earlier.filter(|_| is_shared).and_then(|it| Some((it, self.spread_through(loss.site, key)?)))
            {
                known.insert(key, [0, 1].map(|lane| earlier[lane].min(now[lane])));
            }
            loss.spread_through = Some(known).filter(|it| !it.is_empty());
        }
    }

    /// How far the stream of `lost` got in the copy of `key` that has been spread since the last removal, if that is known.
    fn spread_through(&self, lost: SiteId, key: (LayoutId, OwnerId)) -> Option<[Position; 2]> {
        match self.gathering.iter().flat_map(PlacementSpec::losses).find(|it| it.site == lost && it.ends.is_some()) {
            Some(gathered) => gathered.clean_cut(key),
            None => self.has_undone_nothing.then_some([Position::MAX; 2]),
        }
    }

    /// The survivors that have all of the copy of `key` at `source`.
    fn spread_to(&self, key: (LayoutId, OwnerId), (loss, source): (&Loss, SiteId), sealed: &Placement) -> Vec<SiteId> {
        let has_all = |(&site, it): (&SiteId, &Survivor)| {
            let is_level = loss.is_kept_at(site, key) || it.filled_by.contains(&source);
            (is_level && sealed.site(site).holdings.contains_key(&key)).then_some(site)
        };
        self.survivors.iter().filter_map(has_all).collect()
    }
}

impl Placement {
    /// This placement without the lost sites, which `heirs` names, and with all that they could write sealed.
    pub fn after_losing(&self, heirs: &Heirs, remains: &Remains) -> PlacementSpec {
        let lost = Vec::from_iter(heirs.keys().map(|site| self.site_named(site).expect("only a site can be lost")));
        let (sealed, gathered): (Vec<_>, Vec<_>) = self.spec.losses().cloned().partition(|loss| loss.ends.is_none());
        let mut losses = sealed.clone();
        losses.iter_mut().for_each(|loss| remains.note_gathering(loss, &lost, self));
        losses.extend(
            lost.iter().map(|&site| self.loss_of(site, (&sealed, &losses), remains.dropped())).collect::<Vec<_>>(),
        );
        for loss in &mut losses {
            let lists = loss.holders.values_mut().chain(loss.leftovers.values_mut()).chain(loss.spread.values_mut());
            lists.for_each(|sites| sites.retain(|site| !lost.contains(site)));
            let Loss { holders, leftovers, .. } = loss;
            // A leftover of a table that is no longer listed stands beside no holder.
            leftovers.retain(|&key, sites| {
                !sites.is_empty()
                    && holders.get(&self.listed(key)).is_none_or(|it| it.is_empty() || key == self.listed(key))
            });
        }
        losses[0].earlier.extend(gathered.iter().flat_map(Loss::unaccepted));
        for (owner, standby) in gathered.iter().flat_map(|loss| loss.wards.clone().unwrap_or_default()) {
            losses[0].wards.get_or_insert_default().insert(owner, standby);
        }
        losses[0].bequests.extend(gathered.into_iter().flat_map(|loss| loss.bequests));
        let rest = heirs.iter().fold(self.spec.clone(), |spec, (site, heir)| {
            // An idle site's rows have gone on with those of its heir, if that is lost too.
            let heir = spec.heirs.get(site).unwrap_or(heir).clone();
            spec.handed_over(site, &heir).without(site)
        });
        rest.with_losses(losses)
    }

    /// The rows of the losses that were `sealed` before are now at the holders that `revised` has. `dropped` are the copies that
    /// survivors have only because the change to this placement has yet to settle.
    fn loss_of(&self, lost: SiteId, (sealed, revised): (&[Loss], &[Loss]), mut dropped: Copies) -> Loss {
        let (mut holders, mut held) = (Copies::new(), BTreeSet::new());
        for (&key, holding) in self.site(lost).holdings.range((LayoutId::PRIVATE, OwnerId(0))..) {
            if let Some(earlier) = sealed.iter().position(|loss| loss.holders.contains_key(&key)) {
                let had = sealed[earlier].holders[&key]
                    .iter()
                    .chain(sealed[earlier].leftovers.get(&key).into_iter().flatten());
                held.extend(had.copied().any(|site| site == lost).then_some(key));
                if self.writers(key.1).contains(&lost) && held.contains(&key) {
                    holders.insert(key, revised[earlier].holders[&key].clone());
                }
                continue;
            }
            held.extend((holding.mode != Mode::Report).then_some(key));
            if holding.is_writable() {
                // By id, so that the choice among equal copies does not depend on the order.
                holders.insert(key, Vec::from_iter(BTreeSet::from_iter(holding.audience.clone())));
            }
        }
        dropped.retain(|&key, sites| {
            let Some(held_by) = holders.get(&self.listed(key)) else { return false };
            sites.retain(|site| !held_by.contains(site));
            !sites.is_empty()
        });
        // A site that was handing over to the lost one still has all its rows, so its request ids hold good.
        let handed_over =
            dropped.iter().filter(|(key, _)| key.0 == LayoutId::PRIVATE && self.is_retired(SiteId(key.1.0)));
        let ids = Vec::from_iter(handed_over.map(|(key, sites)| ((LayoutId::REQUESTS, key.1), sites.clone())));
        dropped.extend(ids);
        let (earlier, doubted, outrun, spread) = Default::default();
        Loss {
            site: lost,
            holders,
            ends: None,
            leftovers: dropped,
            earlier,
            held,
            doubted,
            outrun,
            spread,
            spread_through: None,
            bequests: self.spec.bequests_of(self.site_name(lost)),
            wards: Some(self.spec.wards_of(self.site_name(lost))).filter(|wards| !wards.is_empty()),
        }
    }
}

impl PlacementSpec {
    /// Either all are sealed, or the ends of all are agreed.
    pub fn losses(&self) -> impl Iterator<Item = &Loss> + Clone {
        self.loss.iter().chain(&self.other_losses)
    }

    /// The loss that says which copy of `key` is kept.
    pub fn loss_with(&self, key: (LayoutId, OwnerId)) -> Option<&Loss> {
        self.losses().find(|loss| loss.holders.contains_key(&key))
    }

    pub(crate) fn with_losses(&self, losses: impl IntoIterator<Item = Loss>) -> Self {
        let mut losses = losses.into_iter();
        Self { loss: losses.next(), other_losses: losses.collect(), ..self.clone() }
    }

    /// The placement in which the sealed rows are gathered.
    pub fn with_stream_ends(&self, remains: &Remains) -> Self {
        let mut losses =
            Vec::from_iter(self.losses().map(|loss| self.with_ends(loss.clone(), remains.ends_of(loss.site))));
        for (index, sealed) in self.losses().enumerate() {
            let others = self.losses().filter(|other| other.site != sealed.site);
            let is_held =
                |key: &&_| others.clone().any(|other| other.held.contains(key) || other.holders.contains_key(key));
            losses[index].doubted = sealed.holders.keys().filter(is_held).copied().collect();
            for &key in sealed.holders.keys() {
                let sharing = Vec::from_iter((0..losses.len()).filter(|&it| losses[it].holders.contains_key(&key)));
                let may_differ = sealed.spread.get(&key).is_some_and(Vec::is_empty);
                if (sharing.len() > 1 || may_differ) && sharing[0] == index {
                    let ends_at = |site: &SiteId| {
                        Vec::from_iter(sharing.iter().map(|&it| remains.ends_of(losses[it].site).remove(site)))
                    };
                    // An earlier gathering may have replaced any copy that is not the same as the first loss would keep.
                    let rank = |site: &SiteId| (losses[index].is_kept_at(*site, key), ends_at(site));
                    let best = Vec::from_iter(losses[index].holders[&key].iter().copied().max_by_key(rank));
                    sharing.iter().for_each(|&it| _ = losses[it].holders.insert(key, best.clone()));
                    sharing[1..].iter().for_each(|&it| _ = losses[it].leftovers.remove(&key));
                }
            }
        }
        self.with_losses(losses)
    }

    fn with_ends(&self, mut loss: Loss, ends: BTreeMap<SiteId, StreamEnd>) -> Loss {
        for (&heir, _) in ends.iter().filter(|(_, end)| end.is_filled) {
            for (_, holders) in loss.holders.iter_mut().filter(|((_, owner), _)| self.is_only_writer(heir, *owner)) {
                if let Err(place) = holders.binary_search(&heir) {
                    holders.insert(place, heir);
                }
            }
        }
        let record_of = |site: &SiteId| ends.get(site).map_or(0, |end| end.record);
        let record_of_dropped = |site: &SiteId| ends.get(site).map_or(0, |end| end.record_of_dropped);
        let has_settled = |site: &SiteId| ends.get(site).is_some_and(|end| end.has_settled);
        let was_at_switch = |site: &SiteId| record_of_dropped(site) > 0 && !has_settled(site);
        loss.leftovers.retain(|key, sites| {
            // A dropped copy has all that a group's other members have written only if none of them has settled.
            let mut members = loss.holders.get(key).into_iter().flatten().filter(|&&it| self.is_member(it, key.1));
            let has_other_writes = members.all(was_at_switch);
            // A site may have settled after it was asked what it is dropping.
            sites.retain(|site| has_other_writes && !has_settled(site));
            let best = sites.iter().copied().max_by_key(|site| (record_of_dropped(site), ends.get(site)));
            let of_holders = loss.holders.get(key).into_iter().flatten().map(record_of).max();
            *sites = Vec::from_iter(best.filter(|site| Some(record_of_dropped(site)) > of_holders));
            !sites.is_empty()
        });
        loss.holders.extend(loss.spread.clone().into_iter().filter(|(_, sites)| !sites.is_empty()));
        Loss { ends: Some(ends), ..loss }
    }

    /// Whether `owner` is a group, and `site` one of its members.
    pub(super) fn is_member(&self, site: SiteId, owner: OwnerId) -> bool {
        let has_id = |name: &String, id| self.ids.owners.get(name) == Some(&id);
        self.groups.iter().any(|(name, members)| has_id(name, owner.0) && members.iter().any(|it| has_id(it, site.0)))
    }

    /// Whether `site` alone writes the rows of `owner`, which is a retired site or a group.
    fn is_only_writer(&self, site: SiteId, owner: OwnerId) -> bool {
        let is_site = |name: &String| self.ids.owners.get(name) == Some(&site.0);
        let is_owner = |name: &String| self.ids.owners.get(name) == Some(&owner.0);
        self.heirs.iter().any(|(name, heir)| is_site(heir) && is_owner(name))
            || self.groups.iter().any(|(name, members)| members.iter().all(is_site) && is_owner(name))
    }
}
