//! The placements that lie between an old one and a new one.
//!
//! Sites do not change their placement at the same moment. They go through the [`Stage`]s of a change one by one, and none
//! is ever more than one stage from another. So it is enough that the read rule of each stage is safe beside the write rule
//! of the stages before and after it. This file says what each stage means, and `core/src/leader/change` when it comes.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use super::{Holding, Holdings, Mode, Owner, Placement, PlacementSpec, Site, of_users};
use crate::{Fragment, LayoutId, OwnerId, SiteId};

/// How far a change of placement has got.
///
/// | stage | reads and clocks go by | streams go to the holders of | writes need the eager peers of | who may write |
/// | --- | --- | --- | --- | --- |
/// | `Announce`, `Clear`, `Fill` | the old placement | both | the old | the old writers |
/// | `Fence` | the old | both | both | the writers in both |
/// | `Switch` | the new | both | both | the writers in both |
/// | `Settled` | the new | the new | the new | the new writers |
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode)]
#[serde(rename_all = "lowercase")]
#[cbor(index_only)]
pub enum Stage {
    /// Every site learns the new placement, and updates begin to flow to the new copies.
    #[n(0)]
    Announce,
    /// No update can be missed from now on, so a site removes what it happens to have of its new copies.
    #[n(1)]
    Clear,
    /// The writers send the rows that they had before.
    #[n(2)]
    Fill,
    /// Writers begin to ask for the fences that the new placement's readers will rely on.
    #[n(3)]
    Fence,
    /// Readers begin to rely on them, and on marks where they no longer rely on fences. There is no way back from here.
    #[n(4)]
    Switch,
    /// Nobody goes by the old placement any more.
    #[n(5)]
    Settled,
}

/// What a change means for one site.
#[derive(Clone, Debug, Default)]
pub(super) struct SiteChange {
    /// What it holds in the placement that its transactions do not go by.
    standby: Holdings,
    /// What it holds only in the new placement, with the sites that have the earlier rows. A copy of a lost site's rows
    /// counts as new if it is behind another.
    new_copies: BTreeMap<(LayoutId, OwnerId), Vec<SiteId>>,
    /// The owners whose rows it writes in only one of the two.
    pub changing_writer_of: BTreeSet<OwnerId>,
    is_joining: bool,
    /// What it holds only in the old placement.
    dropped: BTreeSet<(LayoutId, OwnerId)>,
    /// Its [leftovers](super::Loss::leftovers), which it keeps until the gathering has settled.
    leftovers: BTreeSet<(LayoutId, OwnerId)>,
    /// Those of them that the gathering keeps.
    kept: BTreeSet<(LayoutId, OwnerId)>,
}

impl SiteChange {
    /// For no change.
    pub fn at_rest(spec: &PlacementSpec, site: SiteId) -> Self {
        let leftovers = spec.losses().filter(|loss| loss.ends.is_none()).flat_map(|loss| &loss.leftovers);
        let leftovers = leftovers.filter(|(_, sites)| sites.contains(&site)).map(|(&key, _)| key).collect();
        Self { leftovers, ..Self::default() }
    }
}

impl Stage {
    pub fn next(self) -> Option<Self> {
        [Self::Clear, Self::Fill, Self::Fence, Self::Switch, Self::Settled].into_iter().find(|&stage| stage > self)
    }

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Announce => "announce",
            Self::Clear => "clear",
            Self::Fill => "fill",
            Self::Fence => "fence",
            Self::Switch => "switch",
            Self::Settled => "settled",
        }
    }
}

impl Placement {
    /// The placement at `stage` of the change from `old` to `new`, which must have all the sites and groups of `old`. Until
    /// the switch, a site that is joining is last in the order and holds nothing.
    pub fn between(old: &Self, new: &Self, stage: Stage) -> Self {
        if stage == Stage::Settled {
            return new.clone();
        }
        let (current, other) = if stage == Stage::Switch { (new, old) } else { (old, new) };
        let mut mixed = current.clone();
        mixed.lineage = new.lineage.clone();
        mixed.tables.extend(other.tables.clone());
        mixed.layouts.extend(other.layouts.clone());
        mixed.add_names_of(new);

        let layouts = Vec::from_iter(mixed.layouts.keys().copied());
        let spelled_out = |placement: &Self| -> Vec<_> {
            mixed.sites.iter().map(|site| placement.holdings_spelled_out(site.id, &layouts)).collect()
        };
        let (in_current, in_other) = (spelled_out(current), spelled_out(other));
        let order: Vec<_> = mixed.sites().collect();
        for (index, site) in mixed.sites.iter_mut().enumerate() {
            let (mut holdings, standby) = (in_current[index].clone(), in_other[index].clone());
            let (before, after) = if stage == Stage::Switch { (&standby, &holdings) } else { (&holdings, &standby) };
            let is_joining = !old.has_site(site.id);
            let sources = |key| match old.losses_agreed_by(new).find(|loss| loss.holders.contains_key(&key)) {
                Some(loss) => (!loss.is_kept_at(site.id, key)).then(|| Vec::from_iter(loss.source(key))),
                None => (!before.contains_key(&key)).then(|| old.sources_of(key)),
            };
            let mut new_copies = BTreeMap::from_iter(after.keys().filter_map(|&key| Some((key, sources(key)?))));
            let (SiteChange { leftovers, .. }, mut kept) = (SiteChange::at_rest(&old.spec, site.id), BTreeSet::new());
            // A leftover may be of just one of the tables that share a key in the holdings.
            for loss in old.losses_agreed_by(new) {
                for &key in loss.leftovers.keys().filter(|&&key| after.contains_key(&new.listed(key))) {
                    match loss.source(key).filter(|&source| source != site.id) {
                        Some(source) => _ = new_copies.insert(key, vec![source]),
                        None => _ = kept.insert(key),
                    }
                }
            }
            let dropped = before.keys().filter(|key| !after.contains_key(key)).copied().collect();
            let writes = |holdings: &Holdings, owner| {
                holdings.get(&(LayoutId::PRIVATE, owner)).is_some_and(Holding::is_writable)
            };
            let changing_writer_of: BTreeSet<_> =
                new.owners().filter(|&owner| writes(before, owner) != writes(after, owner)).collect();

            for (key, holding) in holdings.iter_mut().filter(|(_, holding)| holding.is_writable()) {
                let holds_in_other = |peer: usize| peer != index && in_other[peer].contains_key(key);
                holding.audience = in_order(&order, &holding.audience, holds_in_other);
                if stage < Stage::Fence {
                    continue;
                }
                let peers = standby.get(key).map_or(&[][..], |standby| &standby.eager_peers);
                holding.eager_peers = in_order(&order, &holding.eager_peers, |peer| peers.contains(&order[peer]));
                if key.0 >= LayoutId::PRIVATE && changing_writer_of.contains(&key.1) {
                    let has_writer_below = current.writers(key.1).last() != Some(&site.id);
                    holding.mode = if has_writer_below { Mode::Eager } else { Mode::Lazy };
                }
            }
            (site.holdings, site.change) = (
                holdings,
                SiteChange { standby, new_copies, changing_writer_of, is_joining, dropped, leftovers, kept },
            );
        }
        mixed
    }

    /// Whether the site is not in the old placement. It serves no client until the change has settled.
    pub fn is_joining(&self, site: SiteId) -> bool {
        self.site(site).change.is_joining
    }

    /// Whether the site takes on or gives up some owner's rows in this change.
    pub fn changes_what_it_writes(&self, site: SiteId) -> bool {
        !self.site(site).change.changing_writer_of.is_empty()
    }

    /// Whether the updates to `fragment` go to `site`, whether or not it may read them. It keeps no other rows.
    pub fn receives(&self, site: SiteId, fragment: Fragment) -> bool {
        let (site, key) = (self.site(site), self.key_of(fragment));
        site.holdings.contains_key(&key)
            || site.change.standby.contains_key(&key)
            || self.is_leftover(site.id, fragment)
    }

    /// Whether the writers at `site` may read `fragment` in the placement that this stage's transactions do not go by.
    pub fn is_user_in_other(&self, site: SiteId, fragment: Fragment) -> bool {
        self.site(site).change.standby.get(&self.key_of(fragment)).is_some_and(|it| it.mode != Mode::Report)
    }

    /// Whether `site` keeps `fragment` as a [leftover](super::Loss::leftovers).
    pub fn is_leftover(&self, site: SiteId, fragment: Fragment) -> bool {
        let leftovers = &self.site(site).change.leftovers;
        [self.key_of(fragment), fragment.placed_as()].iter().any(|key| leftovers.contains(key))
    }

    /// All that `site` holds only in the old placement.
    pub fn dropped_copies(&self, site: SiteId) -> impl Iterator<Item = (LayoutId, OwnerId)> {
        self.site(site).change.dropped.iter().copied()
    }

    /// The same, with its leftovers.
    pub fn copies_until_settled(&self, site: SiteId) -> impl Iterator<Item = (LayoutId, OwnerId)> {
        let SiteChange { dropped, leftovers, .. } = &self.site(site).change;
        dropped.union(leftovers).copied()
    }

    /// Whether `site` holds `fragment` only in the old placement.
    pub fn is_dropped_copy(&self, site: SiteId, fragment: Fragment) -> bool {
        self.site(site).change.dropped.contains(&self.key_of(fragment))
    }

    /// Whether `site` has handed over its rows, and has yet to erase its copy of `fragment`.
    pub fn keeps_when_idle(&self, site: SiteId, fragment: Fragment) -> bool {
        self.is_retired(site) && (self.is_dropped_copy(site, fragment) || self.is_leftover(site, fragment))
    }

    /// Whether `site` may be writing `fragment`, at this stage or at one next to it.
    pub fn may_write(&self, site: SiteId, fragment: Fragment) -> bool {
        let (site, key) = (self.site(site), self.key_of(fragment));
        site.holdings.get(&key).is_some_and(Holding::is_writable)
            || self.is_sealed(fragment) && self.writers(fragment.owner).contains(&site.id)
            || key.0 >= LayoutId::PRIVATE && site.change.changing_writer_of.contains(&key.1)
            || site.change.standby.get(&key).is_some_and(Holding::is_writable)
    }

    /// Whether `site` holds `fragment` only in the new placement.
    pub fn is_new_copy(&self, site: SiteId, fragment: Fragment) -> bool {
        self.sources_of_copy(site, fragment).is_some()
    }

    fn sources_of_copy(&self, site: SiteId, fragment: Fragment) -> Option<&Vec<SiteId>> {
        let (SiteChange { new_copies, kept, .. }, exact) = (&self.site(site).change, fragment.placed_as());
        new_copies.get(&exact).or_else(|| new_copies.get(&self.key_of(fragment))).filter(|_| !kept.contains(&exact))
    }

    /// All that `site` holds only in the new placement.
    pub fn new_copies(&self, site: SiteId) -> impl Iterator<Item = (LayoutId, OwnerId)> {
        self.site(site).change.new_copies.keys().copied()
    }

    /// Whether `source` must send its earlier rows of `fragment` to `holder`.
    pub fn fills(&self, source: SiteId, holder: SiteId, fragment: Fragment) -> bool {
        self.sources_of_copy(holder, fragment).is_some_and(|it| it.contains(&source))
    }

    /// Whether `source` must send its earlier changes of `fragment` to `holder`. A new writer gets them even if it has a copy,
    /// whose feed may begin later than that of the writer which it replaces.
    pub fn sends_feed(&self, source: SiteId, holder: SiteId, fragment: Fragment) -> bool {
        let changes_role = |site| self.site(site).change.changing_writer_of.contains(&fragment.owner);
        self.fills(source, holder, fragment)
            || changes_role(source)
                && changes_role(holder)
                && self.writers(fragment.owner).contains(&source)
                && !self.writers(fragment.owner).contains(&holder)
                && self.receives(holder, fragment)
    }

    /// The sites that must send earlier rows to `holder`.
    pub fn sources(&self, holder: SiteId) -> BTreeSet<SiteId> {
        self.site(holder).change.new_copies.values().flatten().copied().collect()
    }

    /// The sites to which `source` must send earlier rows.
    pub fn filled_by(&self, source: SiteId) -> impl Iterator<Item = SiteId> {
        let is_filled = move |site: &&Site| site.change.new_copies.values().any(|it| it.contains(&source));
        self.sites.iter().filter(is_filled).map(|site| site.id)
    }

    /// The writers by whose marks any read at `holder` goes, or may come to in this change.
    pub fn marked_writers(&self, holder: SiteId) -> BTreeSet<SiteId> {
        let marked = self.holdings_in_either(holder).flat_map(|(.., holding)| &holding.marked_writers);
        marked.copied().chain(self.sources(holder)).collect()
    }

    /// The other sites whose updates of users' rows come to `holder`. During a change, those of both placements.
    pub fn writers_into(&self, holder: SiteId) -> BTreeSet<SiteId> {
        let owners: BTreeSet<_> = self.holdings_in_either(holder).map(|(_, owner, _)| owner).collect();
        let current = owners.iter().flat_map(|&owner| self.writers(owner)).copied();
        let changing = self.sites.iter().filter(|site| !site.change.changing_writer_of.is_disjoint(&owners));
        current.chain(changing.map(|site| site.id)).filter(|&writer| writer != holder).collect()
    }

    pub(super) fn holdings_in_either(&self, site: SiteId) -> impl Iterator<Item = (LayoutId, OwnerId, &Holding)> {
        self.holdings(site).chain(of_users(&self.site(site).change.standby))
    }

    /// Adds the sites and groups that only `new` has. They own nothing that a transaction can name yet.
    fn add_names_of(&mut self, new: &Self) {
        self.owners.resize_with(self.owners.len().max(new.owners.len()), Owner::default);
        for (owner, in_new) in self.owners.iter_mut().zip(&new.owners).filter(|(owner, _)| owner.name.is_empty()) {
            owner.name.clone_from(&in_new.name);
            if let Some(index) = in_new.index {
                owner.index = Some(self.sites.len());
                self.sites.push(Site { holdings: Holdings::new(), ..new.sites[index].clone() });
            }
        }
    }

    /// What `site` holds, with an entry also for those of `layouts` that this placement does not name.
    fn holdings_spelled_out(&self, site: SiteId, layouts: &[LayoutId]) -> Holdings {
        if !self.has_site(site) {
            return Holdings::new();
        }
        let mut holdings = self.site(site).holdings.clone();
        for &layout in layouts.iter().filter(|layout| !self.layouts.contains_key(layout)) {
            let alike = self.site(site).holdings.iter().filter(|(key, _)| key.0 == layout.unless_named());
            holdings.extend(alike.map(|(&(_, owner), holding)| ((layout, owner), holding.clone())));
        }
        holdings
    }

    /// The sites that have written the rows of a layout and owner, and so have them. A new owner has no rows.
    fn sources_of(&self, (layout, owner): (LayoutId, OwnerId)) -> Vec<SiteId> {
        match layout {
            LayoutId::SCHEMA => self.sites().collect(),
            _ => self.owners.get(usize::from(owner.0)).map(|owner| owner.writers.clone()).unwrap_or_default(),
        }
    }
}

/// The sites of `order` that are among `some`, or for whose index `is_added` holds.
fn in_order(order: &[SiteId], some: &[SiteId], is_added: impl Fn(usize) -> bool) -> Vec<SiteId> {
    let sites = order.iter().enumerate().filter(|&(index, site)| is_added(index) || some.contains(site));
    sites.map(|(_, &site)| site).collect()
}
