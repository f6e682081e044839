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
//! A site that is **lost** leaves in three, alone or [with others](super::losing):
//!
//! 1. It is [removed](Placement::after_losing) at once. Each survivor stops taking its stream, drops its fences, and *seals*
//!    the rows that it could write: nobody reads or writes them. How far the stream got at each survivor is now fixed.
//! 2. Those [ends](StreamEnd) are [agreed](PlacementSpec::with_stream_ends). For each table and owner, the copy that got
//!    furthest has all that any survivor can have read. The copies that are behind it, and the heir's, are brought level with it.
//!    None is given up before its replacement has come whole, since that one's site may be lost too.
//! 3. The furthest copy of some tables may still be behind the furthest end, or there may be no copy. Only read-only
//!    transactions may use such rows, until the operator [accepts](PlacementSpec::with_loss_accepted) them. If another site is
//!    lost before that, they wait for the acceptance of that loss.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use super::{Bequest, Heirs, Holding, LastUpdates, Mode, Placement, PlacementSpec, Remains};
use crate::{Fragment, LayoutId, OwnerId, Position, SiteId, TableId};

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
    /// What it wrote or held for its writers to read, and the sealed rows of an earlier loss that it had.
    #[cbor(n(5), default)]
    pub held: BTreeSet<(LayoutId, OwnerId)>,
    /// Once the ends are agreed: those of its rows that another lost site held too. That one may have had more than any survivor.
    #[cbor(n(6), default)]
    pub doubted: BTreeSet<(LayoutId, OwnerId)>,
    /// Its own, and those of earlier losses that were still unaccepted.
    #[cbor(n(7), default)]
    pub bequests: Vec<Bequest>,
    /// Those of its rows that a gathering had found incomplete, or whose best copy was lost before any survivor had all of it.
    #[cbor(n(8), default)]
    pub outrun: BTreeSet<(LayoutId, OwnerId)>,
    /// Those of its rows that a gathering may have brought further at some survivors than their ends say, before another site was
    /// lost. Each is with the survivors that are known to have the furthest copy.
    #[cbor(n(9), default)]
    pub spread: Copies,
    /// The owners whose standby it was, or an earlier lost site whose rows were still unaccepted, each with that site. Since format 11.
    #[n(10)]
    pub wards: Option<BTreeMap<String, String>>,
    /// For those of the `spread` rows that had several lost writers, if it is known: by lane, how far this one's stream had got at
    /// least in any copy that was being spread. Since format 11.
    #[n(11)]
    pub spread_through: Option<BTreeMap<(LayoutId, OwnerId), [Position; 2]>>,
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
    /// As of that record, if it is not the last.
    #[cbor(n(20), encode_with = "Encode::encode", is_nil = "LastUpdates::is_nil")]
    #[cbor(decode_with = "Decode::decode", nil = "LastUpdates::nil")]
    #[serde(skip)]
    pub last_updates_of_dropped: LastUpdates,
    /// False if the survivor stood at a switch until the removal. Otherwise it has erased any copies that it was dropping, and
    /// has stopped sending to those that others were.
    #[cbor(n(6), default)]
    #[serde(default)]
    pub has_settled: bool,
    #[cbor(n(7), encode_with = "Encode::encode", is_nil = "LastUpdates::is_nil")]
    #[cbor(decode_with = "Decode::decode", nil = "LastUpdates::nil")]
    #[serde(skip)]
    pub last_updates: LastUpdates,
    /// The copies of which the survivor has nothing, since it went back to disks from before their fills. Since format 11.
    #[n(12)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unfilled: Option<PartSet>,
    /// Set if the survivor has rows of a reseed or a fill that may be later than any end of the stream. Since format 12.
    #[n(13)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub has_later_rows: Option<bool>,
}

/// Some of a loss's [`holders`](Loss::holders) keys, by their places. It has room for the first 512.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub struct PartSet([u64; 8]);

impl PartSet {
    pub fn of(loss: &Loss, parts: &BTreeSet<(LayoutId, OwnerId)>) -> Self {
        let mut set = Self::default();
        for (place, key) in loss.holders.keys().enumerate().take(64 * set.0.len()) {
            set.0[place / 64] |= u64::from(parts.contains(key)) << (place % 64);
        }
        set
    }

    pub(super) fn has(&self, place: usize) -> bool {
        self.0.get(place / 64).is_some_and(|word| word & (1 << (place % 64)) != 0)
    }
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
        last_updates_of_dropped: LastUpdates(None),
        has_settled: false,
        last_updates: LastUpdates(None),
        unfilled: None,
        has_later_rows: None,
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
            && !self.doubted.contains(&key)
            && !self.outrun.contains(&key)
            && self.fork_beside(key).is_none()
            && !self.keeps_later_rows(ends)
    }

    /// Whether some copy that is kept may have its part of a transaction that is beyond the end of every other.
    fn keeps_later_rows(&self, ends: &BTreeMap<SiteId, StreamEnd>) -> bool {
        let is_kept =
            |site| self.holders.keys().chain(self.leftovers.keys()).any(|&key| self.source(key) == Some(site));
        ends.iter().any(|(&site, end)| end.has_later_rows == Some(true) && is_kept(site))
    }

    /// All that must wait for the acceptance, once the ends are agreed.
    pub(crate) fn unaccepted(&self) -> impl Iterator<Item = (LayoutId, OwnerId)> {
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

    /// The copies at `holder` that lack nothing of those kept at `source` but the end of the stream.
    pub fn copies_trailing(&self, holder: SiteId, source: SiteId) -> impl Iterator<Item = (LayoutId, OwnerId)> {
        let end_at =
            |site| self.ends.as_ref()?.get(&site).filter(|end| end.is_clean && !end.is_filled && end.tenure.is_some());
        let ends = end_at(holder).zip(end_at(source));
        let is_prefix = ends.is_some_and(|(own, kept)| own.record < kept.record && !own.may_be_shorter_fork_of(kept));
        let is_plain = move |key: &(LayoutId, OwnerId)| {
            !self.spread.contains_key(key) && self.leftovers.keys().all(|it| it.1 != key.1)
        };
        let held = self.holders.iter().filter(move |(_, holders)| is_prefix && holders.contains(&holder));
        held.map(|(&key, _)| key).filter(move |key| is_plain(key) && self.source(*key) == Some(source))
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
        next.keep_standbys_copies(site, heir);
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

    /// Without all that a cluster file cannot say.
    pub fn as_in_file(&self) -> Self {
        Self { restored_unaccepted: None, deferred: Copies::new(), ..self.with_losses([]) }
    }

    /// The sites that this placement has and `new` has retired and removed, each with its heir.
    pub fn sites_removed_by(&self, new: &Self) -> Heirs {
        let removed = self.sites.iter().filter(|(name, _)| !new.has_site(name));
        removed.filter_map(|(name, _)| Some((name.clone(), new.heirs.get(name)?.clone()))).collect()
    }

    /// All but those that are idle.
    pub fn sites_in_service(&self) -> Vec<SiteId> {
        let names = self.sites.iter().map(|(name, _)| name).filter(|&name| !self.heirs.contains_key(name));
        names.map(|name| SiteId(self.ids.owners[name])).collect()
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
                && self.loss.as_ref().is_some_and(|first| first.ends.is_some() == loss.ends.is_some())
                && self.heirs.keys().any(|name| self.ids.owners.get(name) == Some(&loss.site.0))
        };
        let names = || self.sites.iter().map(|(name, _)| name).chain(self.groups.keys()).chain(self.heirs.keys());
        let is_owner = |owner: &OwnerId| names().any(|name| self.ids.owners.get(name) == Some(&owner.0));
        self.heirs.iter().all(is_sound)
            && lists.chain(self.groups.values()).flatten().all(|site| !self.heirs.contains_key(site))
            && self.losses().all(is_sound_loss)
            && self.restored_unaccepted.iter().flatten().all(is_owner)
    }

    /// The part of [`Self::check_change_to`] that is about retiring. Both placements must be well formed.
    pub(crate) fn check_retirements(&self, new: &Self) -> Result<(), String> {
        let is_only = |expected: Self| *new == Self { number: new.number, deferred: new.deferred.clone(), ..expected };
        let ensure = |holds: bool, reason: &str| if holds { Ok(()) } else { Err(reason.to_owned()) };
        for name in self.heirs.keys() {
            if !new.heirs.contains_key(name) || new.has_site(name) && !self.has_site(name) {
                return Err(format!("{name} has been retired, and can never rejoin; list it under [retired]"));
            }
        }
        if let Some(name) = new.heirs.keys().find(|&name| !self.heirs.contains_key(name) && !self.has_site(name)) {
            return Err(format!("{name} has never been a site, and so cannot be retired"));
        }
        let removed = self.sites_removed_by(new);
        // A gathering and an acceptance need every site. So the removal of other lost sites may come first, and takes over.
        if self.loss.is_some() && (removed.is_empty() || new.loss.is_none()) {
            let has_same_sites = BTreeSet::from_iter(&self.sites) == BTreeSet::from_iter(&new.sites);
            let is_sealed = |spec: &Self| spec.loss.as_ref().map(|loss| loss.ends.is_none());
            let expected = match (is_sealed(self), is_sealed(new)) {
                // A copy that is dropped or added before the acceptance would not be among the loss's holders.
                (Some(false), None) => self.with_loss_accepted(),
                (Some(true), Some(false)) => {
                    let mut remains = Remains::default();
                    for (lost, ends) in new.losses().filter_map(|loss| Some((loss.site, loss.ends.as_ref()?))) {
                        ends.iter().for_each(|(&site, &end)| {
                            _ = remains.survivors.entry(site).or_default().ends.insert(lost, end)
                        });
                    }
                    self.with_stream_ends(&remains)
                }
                _ => self.clone(),
            };
            let reason = "the retirement of a lost site must be finished first; run `tidemark retire` again";
            return ensure(has_same_sites && is_only(Self { sites: new.sites.clone(), ..expected }), reason);
        }
        if removed.is_empty() {
            return ensure(new.loss.is_none(), "no site has been lost");
        }
        let expected = match removed.keys().all(|name| self.heirs.contains_key(name)) && new.loss.is_none() {
            true => removed.keys().fold(self.clone(), |spec, name| spec.without(name)),
            // Which survivors have which copies is the proposer's word. All that the lost sites could write must be sealed.
            false => {
                let expected = Placement::new(self.clone()).after_losing(&removed, &Remains::default());
                let outline = |it: &Loss| {
                    (it.site, it.ends.is_some(), it.earlier.clone(), Vec::from_iter(it.holders.keys().copied()))
                };
                let is_alike = expected.losses().map(outline).eq(new.losses().map(outline));
                if is_alike { expected.with_losses(new.losses().cloned()) } else { expected }
            }
        };
        ensure(is_only(expected), "a site is removed by `tidemark retire`, in a change of its own")
    }
}

impl Placement {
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
        self.loss_of_rows(fragment).is_some()
    }

    pub fn loss_of_rows(&self, fragment: Fragment) -> Option<&Loss> {
        self.spec.loss.as_ref().and_then(|_| self.spec.loss_with(self.key_of(fragment)))
    }

    /// The sites that have been lost, from their removal until the ends of their streams are agreed.
    pub fn sealed_sites(&self) -> impl Iterator<Item = SiteId> {
        self.spec.losses().filter(|loss| loss.ends.is_none()).map(|loss| loss.site)
    }

    pub fn is_sealed_site(&self, site: SiteId) -> bool {
        self.sealed_sites().any(|sealed| sealed == site)
    }

    /// Whether a lost site could write `fragment`, and `holder` had a copy of it then.
    pub fn held_before_loss(&self, holder: SiteId, fragment: Fragment) -> bool {
        self.loss_of_rows(fragment).is_some_and(|loss| loss.holders[&self.key_of(fragment)].contains(&holder))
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
        let (first, key) = (self.spec.loss.as_ref()?, self.key_of(fragment));
        let loss = self.spec.loss_with(key);
        if loss.is_some_and(|loss| loss.ends.is_none()) {
            return Some(Withheld::Sealed);
        }
        (loss.is_some_and(|loss| !loss.is_whole(key)) || first.earlier.contains(&key)).then_some(Withheld::Unaccepted)
    }

    /// Whether `fragment` comes from a copy that may have part of a transaction, such as a row without its index entries.
    pub fn may_be_torn(&self, fragment: Fragment) -> bool {
        let is_torn = |loss: &Loss| {
            let (key, exact) = (self.key_of(fragment), fragment.placed_as());
            loss.ends.is_none() || loss.earlier.contains(&key) || loss.source(key).or(loss.source(exact)).is_some()
        };
        self.withheld_by_loss(fragment).is_some() && self.spec.losses().any(is_torn)
            || self.is_withheld_by_restore(fragment)
    }

    /// The owners of which some rows have been gathered or restored, and [may be torn](Self::may_be_torn).
    pub fn torn_owners(&self) -> impl Iterator<Item = OwnerId> {
        let gathered = self.spec.losses().filter(|loss| loss.ends.is_some());
        let keys = gathered.flat_map(|loss| loss.holders.keys().chain(loss.leftovers.keys()).chain(&loss.earlier));
        let fragments = keys.map(|&(layout, owner)| Fragment { table: TableId { layout, serial: 0 }, owner });
        let owners = fragments.filter(|&fragment| self.may_be_torn(fragment)).map(|fragment| fragment.owner);
        owners.chain(self.spec.restored_unaccepted.iter().flatten().copied())
    }

    /// The mode that an operator is shown. An heir holds a retired site's rows as its own.
    pub fn shown_mode(&self, owner: OwnerId, holding: &Holding) -> Mode {
        if holding.is_writable() && self.is_retired(SiteId(owner.0)) { Mode::Own } else { holding.mode }
    }

    pub fn is_sealed(&self, fragment: Fragment) -> bool {
        self.withheld(fragment) == Some(Withheld::Sealed)
    }

    /// Whether a backup without the sites that are `away` may find `fragment` only at sites that do not write it.
    pub fn is_left_to_copies(&self, fragment: Fragment, away: &[SiteId]) -> bool {
        self.is_sealed(fragment) || self.writers(fragment.owner).iter().all(|it| away.contains(it))
    }

    /// The losses whose stream ends the change from this placement to `new` agrees on, if it is such a change.
    pub(super) fn losses_agreed_by<'a>(&self, new: &'a Self) -> impl Iterator<Item = &'a Loss> + use<'a> {
        let is_sealed = self.sealed_sites().next().is_some();
        new.spec.losses().filter(move |loss| is_sealed && loss.ends.is_some())
    }
}
