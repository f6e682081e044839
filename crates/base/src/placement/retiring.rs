//! The placements through which a site leaves the cluster for good. Its rows keep their owner, and its *heir* writes them.
//!
//! A site that is **alive** leaves in two changes. In the first it [hands over](PlacementSpec::handed_over) its rows, as a
//! member that leaves a group does, and is then *idle*: it holds nothing and serves nobody. The second
//! [removes](PlacementSpec::without) it, which needs no answer from it.
//!
//! A site that is lost during its handover is retired as lost. An heir that it had filled counts as a holder of all that it
//! inherits. If the handover had got to the switch, the site is idle already, and nothing has to be sealed.
//!
//! The removal of a site that is lost at the switch of any change completes that change. A copy that the change drops may
//! then be the last or the furthest, so its holder keeps it as a [leftover](Loss::leftovers) until the rows have been gathered.
//!
//! A site that is **lost** leaves in three:
//!
//! 1. It is [removed](Placement::after_losing) at once. Each survivor stops taking its stream, drops its fences, and *seals*
//!    the rows that it could write: nobody reads or writes them. How far the stream got at each survivor is now fixed.
//! 2. Those [ends](StreamEnd) are [agreed](PlacementSpec::with_stream_ends). For each table and owner, the copy that got
//!    furthest has all that any survivor can have read. The copies that are behind it, and the heir's, are filled from it.
//! 3. The furthest copy of some tables may still be behind the furthest end, or there may be no copy. Only read-only
//!    transactions may use such rows, until the operator [accepts](PlacementSpec::with_loss_accepted) them. If another site is
//!    lost before that, they wait for the acceptance of that loss.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use super::{Holding, Mode, Placement, PlacementSpec};
use crate::{Fragment, LayoutId, OwnerId, SiteId, TableId};

/// What is unsettled about a site that has been lost.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Loss {
    #[n(0)]
    pub site: SiteId,
    /// All that it could write, each with the survivors that held it. Once the ends are agreed, those include an heir that
    /// it had filled.
    #[n(1)]
    pub holders: BTreeMap<(LayoutId, OwnerId), Vec<SiteId>>,
    /// By survivor. Until these are agreed, the rows are sealed.
    #[n(2)]
    pub ends: Option<BTreeMap<SiteId, StreamEnd>>,
    /// The sites whose copies the change that was under way was dropping. The lost site may have stopped sending to those, so they
    /// never count as whole. Once the ends are agreed, only one that has more than every holder is left. A key may have the layout
    /// of a table that is no longer listed, or be that of the request ids which go with an idle site's rows.
    #[cbor(n(3), default)]
    pub leftovers: Copies,
    /// What earlier losses had left unaccepted when this site was removed. It is accepted together with this loss.
    #[cbor(n(4), default)]
    pub earlier: BTreeSet<(LayoutId, OwnerId)>,
}

/// By layout and owner: the sites that have a copy.
pub type Copies = BTreeMap<(LayoutId, OwnerId), Vec<SiteId>>;

/// How far a lost site's stream got at one survivor. A greater one is better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode)]
pub struct StreamEnd {
    /// The number of the last record.
    #[n(0)]
    pub record: u64,
    /// False if the survivor has only part of a reseed, was filled with rows that are ahead of the stream, or lacks the rows of
    /// a change of the schema that may yet be decided.
    #[n(1)]
    pub is_clean: bool,
    /// Whether the survivor is the heir, and had been sent all the site's rows in a handover that was cut short.
    #[cbor(n(2), default)]
    #[serde(default)]
    pub is_filled: bool,
    /// The tenure in which the last record was made, if the survivor knows it. A site that has gone back to old disks uses its
    /// records' numbers again, but not this.
    #[n(3)]
    #[serde(default)]
    pub tenure: Option<u64>,
    /// The last tenures before that of which the survivor has had records, newest first, each with the last of those.
    #[cbor(n(4), default)]
    #[serde(default)]
    pub earlier_tenures: EarlierTenures,
    /// How far the copies got that the survivor was dropping, if it stood at the switch of a change.
    #[cbor(n(5), default)]
    #[serde(default)]
    pub record_of_dropped: u64,
    /// Whether the survivor had settled its last change before the removal. It has then erased the copies that it was dropping, and
    /// has stopped sending to those that others were.
    #[cbor(n(6), default)]
    #[serde(default)]
    pub has_settled: bool,
}

/// See [`StreamEnd::earlier_tenures`].
pub type EarlierTenures = [Option<(u64, u64)>; 8];

/// Why rows that a lost site could write are not in full use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Withheld {
    /// The copies may differ, and no transaction may use them.
    Sealed,
    /// The copies agree, but may lack part of a transaction whose other writes were kept.
    Unaccepted,
}

impl StreamEnd {
    /// At a site that has never had any of the stream.
    pub const NOTHING: Self = Self {
        record: 0,
        is_clean: true,
        is_filled: false,
        tenure: None,
        earlier_tenures: [None; 8],
        record_of_dropped: 0,
        has_settled: false,
    };

    /// Whether both survivors are known to have had all of the same records, and nothing else.
    fn is_same_as(&self, other: &Self) -> bool {
        let is_known = |end: &Self| end.is_clean && (end.tenure.is_some() || end.record == 0);
        is_known(self) && is_known(other) && self.record == other.record && !self.is_fork_of(other)
    }

    /// Whether the two survivors have had different last records under one number.
    fn is_fork_of(&self, other: &Self) -> bool {
        self.record == other.record && self.tenure.zip(other.tenure).is_some_and(|(one, other)| one != other)
    }

    /// Whether this survivor has had records that `further` may lack, although that one's numbers go on beyond them.
    fn may_be_shorter_fork_of(&self, further: &Self) -> bool {
        let Some(own) = self.tenure.filter(|_| (1..further.record).contains(&self.record)) else { return false };
        let mut had = further.earlier_tenures.into_iter().chain([further.tenure.zip(Some(further.record))]).flatten();
        !had.any(|(tenure, last)| tenure == own && last >= self.record)
    }
}

impl Loss {
    /// The holder whose copy is kept, once the ends are agreed.
    pub fn source(&self, key: (LayoutId, OwnerId)) -> Option<SiteId> {
        let ends = self.ends.as_ref()?;
        self.leftovers.get(&key).or(self.holders.get(&key))?.iter().copied().max_by_key(|holder| ends.get(holder))
    }

    /// Whether the copy that is kept has every write up to the furthest end.
    pub fn is_whole(&self, key: (LayoutId, OwnerId)) -> bool {
        let (Some(ends), Some(source)) = (&self.ends, self.source(key)) else { return false };
        let is_furthest = |kept: &StreamEnd| {
            kept.is_clean && ends.values().all(|end| end.record <= kept.record && !end.is_fork_of(kept))
        };
        ends.get(&source).is_some_and(is_furthest)
            && !self.leftovers.contains_key(&key)
            && self.fork_beside(key).is_none()
    }

    /// All that must wait for the acceptance, once the ends are agreed.
    fn unaccepted(&self) -> impl Iterator<Item = (LayoutId, OwnerId)> {
        self.holders.keys().filter(|&&key| !self.is_whole(key)).chain(&self.earlier).copied()
    }

    /// A holder that may have had another history of the lost site than the copy that is kept.
    pub fn fork_beside(&self, key: (LayoutId, OwnerId)) -> Option<SiteId> {
        let ends = self.ends.as_ref()?;
        let kept = ends.get(&self.source(key)?)?;
        // The stream stopped long ago at a site that holds nothing any more.
        let is_holder = |site| self.holders.values().any(|holders| holders.contains(site));
        let mut forks = ends.iter().filter(|(_, end)| end.is_fork_of(kept) || end.may_be_shorter_fork_of(kept));
        forks.find(|&(site, _)| is_holder(site)).map(|(&site, _)| site)
    }

    /// Whether the copy at `site` is known to be the same as the one that is kept.
    pub(super) fn is_kept_at(&self, site: SiteId, key: (LayoutId, OwnerId)) -> bool {
        let (Some(ends), Some(source)) = (&self.ends, self.source(key)) else { return false };
        let is_alike = ends.get(&site).zip(ends.get(&source)).is_some_and(|(own, kept)| own.is_same_as(kept));
        site == source || is_alike && self.holders[&key].contains(&site)
    }
}

impl PlacementSpec {
    /// This placement with `site` idle. `heir` writes its rows, those that it had inherited, and those of any group that it
    /// was the only member of.
    pub fn handed_over(&self, site: &str, heir: &str) -> Self {
        let mut next = self.clone();
        next.heirs.values_mut().filter(|earlier| *earlier == site).for_each(|earlier| *earlier = heir.into());
        next.heirs.insert(site.into(), heir.into());
        for members in next.groups.values_mut() {
            if members.remove(site) && members.is_empty() {
                members.insert(heir.into());
            }
        }
        for (owner, holders) in next.copies.values_mut().chain(next.report_copies.values_mut()).flatten() {
            holders.remove(site);
            let is_member = next.groups.get(owner).is_some_and(|members| members.contains(heir));
            if is_member || next.heirs.get(owner).is_some_and(|it| it == heir) {
                holders.remove(heir);
            }
        }
        next
    }

    /// This placement without `site`, which must be idle.
    pub fn without(&self, site: &str) -> Self {
        Self { sites: self.sites.iter().filter(|(name, _)| name != site).cloned().collect(), ..self.clone() }
    }

    pub fn with_stream_ends(&self, ends: BTreeMap<SiteId, StreamEnd>) -> Self {
        let Some(mut loss) = self.loss.clone() else { return self.clone() };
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
        Self { loss: Some(Loss { ends: Some(ends), ..loss }), ..self.clone() }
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

    pub fn with_loss_accepted(&self) -> Self {
        Self { loss: None, ..self.clone() }
    }

    /// Without all that a cluster file cannot say.
    pub fn as_in_file(&self) -> Self {
        Self { loss: None, restored_unaccepted: None, ..self.clone() }
    }

    /// The site that this placement has and `new` has not, if `new` retires one.
    pub fn site_removed_by<'a>(&'a self, new: &Self) -> Option<&'a String> {
        self.sites.iter().map(|(name, _)| name).find(|&name| !new.has_site(name) && new.heirs.contains_key(name))
    }

    pub(crate) fn has_site(&self, name: &str) -> bool {
        self.sites.iter().any(|(site, _)| site == name)
    }

    /// Whether what it says of retired sites makes sense. `sites` are the ids of those that it lists.
    pub(crate) fn has_sound_retirements(&self, sites: &BTreeSet<SiteId>) -> bool {
        let lists = self.copies.values().chain(self.report_copies.values()).flat_map(BTreeMap::values);
        let is_sound = |(name, heir): (&String, &String)| {
            self.has_site(heir)
                && !self.heirs.contains_key(heir)
                && !self.groups.contains_key(name)
                && !name.is_empty()
                && self.ids.owners.contains_key(name)
        };
        let is_sound_loss = |loss: &Loss| {
            loss.holders.values().chain(loss.leftovers.values()).flatten().all(|holder| sites.contains(holder))
                && loss.ends.as_ref().is_none_or(|ends| ends.keys().eq(sites))
        };
        let names = || self.sites.iter().map(|(name, _)| name).chain(self.groups.keys()).chain(self.heirs.keys());
        let is_owner = |owner: &OwnerId| names().any(|name| self.ids.owners.get(name) == Some(&owner.0));
        self.heirs.iter().all(is_sound)
            && lists.chain(self.groups.values()).flatten().all(|site| !self.heirs.contains_key(site))
            && self.loss.iter().all(is_sound_loss)
            && self.restored_unaccepted.iter().flatten().all(is_owner)
    }

    /// The part of [`Self::check_change_to`] that is about retiring. Both placements must be well formed.
    pub(crate) fn check_retirements(&self, new: &Self) -> Result<(), String> {
        let is_only = |expected: Self| *new == Self { number: new.number, ..expected };
        let ensure = |holds: bool, reason: &str| if holds { Ok(()) } else { Err(reason.to_owned()) };
        for name in self.heirs.keys() {
            if !new.heirs.contains_key(name) || new.has_site(name) && !self.has_site(name) {
                return Err(format!("{name} has been retired, and can never rejoin; list it under [retired]"));
            }
        }
        if let Some(name) = new.heirs.keys().find(|&name| !self.heirs.contains_key(name) && !self.has_site(name)) {
            return Err(format!("{name} has never been a site, and so cannot be retired"));
        }
        // An acceptance needs every site. So the removal of another lost site may come first, and takes over what is unaccepted.
        let is_next_loss = new.loss.is_some() && self.site_removed_by(new).is_some();
        if let Some(loss) = self.loss.as_ref().filter(|loss| !(is_next_loss && loss.ends.is_some())) {
            // Only the order may change, since a copy that is dropped or added now would not be among the loss's holders.
            let has_same_sites = BTreeSet::from_iter(&self.sites) == BTreeSet::from_iter(&new.sites);
            let is_next = match (&loss.ends, &new.loss) {
                (None, Some(Loss { ends: Some(ends), .. })) => self.with_stream_ends(ends.clone()).loss == new.loss,
                (None, Some(next)) => next == loss,
                (None, None) => false,
                (Some(_), next) => next.as_ref().is_none_or(|next| next == loss),
            };
            let expected = Self { sites: new.sites.clone(), loss: new.loss.clone(), ..self.clone() };
            let reason = "the retirement of a lost site must be finished first; run `tidemark retire` again";
            return ensure(has_same_sites && is_next && is_only(expected), reason);
        }
        let Some(name) = self.site_removed_by(new) else {
            return ensure(new.loss.is_none(), "no site has been lost");
        };
        let leftovers = new.loss.as_ref().map(|loss| loss.leftovers.clone()).unwrap_or_default();
        let expected = match self.heirs.contains_key(name) && new.loss.is_none() {
            true => self.without(name),
            false => Placement::new(self.clone()).after_losing(name, &new.heirs[name], leftovers),
        };
        ensure(is_only(expected), "a site is removed by `tidemark retire`, in a change of its own")
    }
}

impl Placement {
    /// This placement without the lost `site`, and with all that it could write sealed. `dropped` are the copies that survivors
    /// have only because the change to this placement has yet to settle.
    pub fn after_losing(&self, site: &str, heir: &str, mut dropped: Copies) -> PlacementSpec {
        let lost = self.site_named(site).expect("only a site can be lost");
        let holdings = self.site(lost).holdings.iter();
        let written = holdings.filter(|((layout, _), holding)| *layout >= LayoutId::PRIVATE && holding.is_writable());
        // By id, so that the choice among equal copies does not depend on the order.
        let holders =
            written.map(|(&key, holding)| (key, Vec::from_iter(BTreeSet::from_iter(holding.audience.clone()))));
        let holders = Copies::from_iter(holders);
        dropped.retain(|&key, sites| {
            let Some(held_by) = holders.get(&self.listed(key)) else { return false };
            let may_be_best = held_by.is_empty() || key == self.listed(key);
            sites.retain(|site| !held_by.contains(site));
            may_be_best && !sites.is_empty()
        });
        // A site that was handing over to the lost one still has all its rows, so its request ids hold good.
        let handed_over =
            dropped.iter().filter(|(key, _)| key.0 == LayoutId::PRIVATE && self.is_retired(SiteId(key.1.0)));
        let ids = Vec::from_iter(handed_over.map(|(key, sites)| ((LayoutId::REQUESTS, key.1), sites.clone())));
        dropped.extend(ids);
        let earlier = self.spec.loss.iter().flat_map(Loss::unaccepted).collect();
        let loss = Loss { site: lost, holders, ends: None, leftovers: dropped, earlier };
        PlacementSpec { loss: Some(loss), ..self.spec.handed_over(site, heir).without(site) }
    }

    /// Whether the site has handed over its rows, or has been lost. It may be idle, or have been removed.
    pub fn is_retired(&self, site: SiteId) -> bool {
        self.owners.get(usize::from(site.0)).is_some_and(|owner| owner.is_retired)
    }

    pub fn is_removed(&self, site: SiteId) -> bool {
        !self.has_site(site) && self.is_retired(site)
    }

    /// The site itself, and those whose heir it is or is about to be. It writes the tables that have any of them as their home.
    pub fn homes_written_by(&self, site: SiteId) -> impl Iterator<Item = SiteId> {
        let of_heir = self.spec.heirs.iter().filter(move |(_, heir)| *heir == self.site_name(site));
        let inherited = of_heir.filter_map(|(name, _)| self.owner_named(name));
        let passing = self.has_site(site).then(|| self.site(site).change.changing_writer_of.iter().copied());
        [site].into_iter().chain(inherited.chain(passing.into_iter().flatten()).map(|owner| SiteId(owner.0)))
    }

    /// The site that is handing its rows over to `site` in this change, if any is. An idle site's rows may pass with that
    /// one's, but the idle site has no part in it.
    pub fn predecessor_of(&self, site: SiteId) -> Option<SiteId> {
        let mut passing = self.site(site).change.changing_writer_of.iter().map(|owner| SiteId(owner.0));
        let takes_part = |other| self.has_site(other) && !self.site(other).change.changing_writer_of.is_empty();
        passing.find(|&other| other != site && takes_part(other))
    }

    /// Whether a lost site could write `fragment`, and its retirement has yet to end.
    pub fn is_left_by_lost_site(&self, fragment: Fragment) -> bool {
        self.spec.loss.as_ref().is_some_and(|loss| loss.holders.contains_key(&self.key_of(fragment)))
    }

    /// The site that has been lost, from its removal until the ends of its stream are agreed.
    pub fn sealed_site(&self) -> Option<SiteId> {
        self.spec.loss.as_ref().filter(|loss| loss.ends.is_none()).map(|loss| loss.site)
    }

    /// Whether a lost site could write `fragment`, and `holder` had a copy of it then.
    pub fn held_before_loss(&self, holder: SiteId, fragment: Fragment) -> bool {
        let holders = self.spec.loss.as_ref().and_then(|loss| loss.holders.get(&self.key_of(fragment)));
        holders.is_some_and(|holders| holders.contains(&holder))
    }

    pub fn withheld(&self, fragment: Fragment) -> Option<Withheld> {
        self.withheld_by_loss(fragment).or(self.is_withheld_by_restore(fragment).then_some(Withheld::Unaccepted))
    }

    pub fn is_withheld_by_restore(&self, fragment: Fragment) -> bool {
        let owners = self.spec.restored_unaccepted.as_ref();
        owners.is_some_and(|owners| fragment.table.layout >= LayoutId::PRIVATE && owners.contains(&fragment.owner))
    }

    /// The names of [those owners](PlacementSpec::restored_unaccepted).
    pub fn restored_unaccepted(&self) -> impl Iterator<Item = &str> {
        self.spec.restored_unaccepted.iter().flatten().map(|&owner| self.owner_name(owner))
    }

    fn withheld_by_loss(&self, fragment: Fragment) -> Option<Withheld> {
        let (loss, key) = (self.spec.loss.as_ref()?, self.key_of(fragment));
        let is_lost = loss.holders.contains_key(&key);
        if is_lost && loss.ends.is_none() {
            return Some(Withheld::Sealed);
        }
        (is_lost && !loss.is_whole(key) || loss.earlier.contains(&key)).then_some(Withheld::Unaccepted)
    }

    /// Whether `fragment` comes from a copy that may have part of a transaction, such as a row without its index entries.
    pub fn may_be_torn(&self, fragment: Fragment) -> bool {
        let Some(loss) = self.spec.loss.as_ref().filter(|_| self.withheld_by_loss(fragment).is_some()) else {
            return false;
        };
        let (key, exact) = (self.key_of(fragment), (fragment.table.layout, fragment.owner));
        loss.ends.is_none() || loss.earlier.contains(&key) || loss.source(key).or(loss.source(exact)).is_some()
    }

    /// The owners of which some rows have been gathered, and [may be torn](Self::may_be_torn).
    pub fn torn_owners(&self) -> impl Iterator<Item = OwnerId> {
        let gathered = self.spec.loss.iter().filter(|loss| loss.ends.is_some());
        let keys = gathered.flat_map(|loss| loss.holders.keys().chain(loss.leftovers.keys()).chain(&loss.earlier));
        let fragments = keys.map(|&(layout, owner)| Fragment { table: TableId { layout, serial: 0 }, owner });
        fragments.filter(|&fragment| self.may_be_torn(fragment)).map(|fragment| fragment.owner)
    }

    /// The mode that an operator is shown. An heir holds a retired site's rows as its own.
    pub fn shown_mode(&self, owner: OwnerId, holding: &Holding) -> Mode {
        if holding.is_writable() && self.is_retired(SiteId(owner.0)) { Mode::Own } else { holding.mode }
    }

    pub fn is_sealed(&self, fragment: Fragment) -> bool {
        self.withheld(fragment) == Some(Withheld::Sealed)
    }

    /// The loss whose stream ends the change from this placement to `new` agrees on, if it is such a change.
    pub(super) fn loss_agreed_by<'a>(&self, new: &'a Self) -> Option<&'a Loss> {
        self.spec.loss.as_ref().filter(|loss| loss.ends.is_none())?;
        new.spec.loss.as_ref().filter(|loss| loss.ends.is_some())
    }
}
