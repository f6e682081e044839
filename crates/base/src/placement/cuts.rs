//! How far the copies got that were kept of a lost site's rows. A site that holds no such copy cannot see that for itself.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};

use super::{Loss, Placement, PlacementSpec};
use crate::{LayoutId, OwnerId, Position, SiteId};

/// By lane: the last update that a survivor has had of a stream, where the format in force tells that.
///
/// It depends on what the survivor holds, and so says nothing about who got further. All values compare as equal.
#[derive(Clone, Copy, Debug, Default, Encode, Decode)]
#[cbor(transparent)]
pub struct LastUpdates(pub Option<[Position; 2]>);

/// Where one kept copy ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Cut {
    /// By lane.
    #[n(0)]
    through: [Position; 2],
    /// Whether it may have part of a later transaction.
    #[n(1)]
    pub is_torn: bool,
    /// False if no survivor had any.
    #[n(2)]
    pub has_copy: bool,
}

pub(super) type Cuts = BTreeMap<(LayoutId, OwnerId), Cut>;

/// Lost sites whose rows were gathered together.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Gathering {
    #[n(0)]
    pub sites: Vec<SiteId>,
    /// Those that [could be continued](Placement::can_be_continued) then.
    #[n(1)]
    continuable: BTreeSet<(LayoutId, OwnerId)>,
    /// The rest of what they could write.
    #[n(2)]
    others: BTreeSet<(LayoutId, OwnerId)>,
}

impl Gathering {
    /// All that the sites could write.
    pub fn parts(&self) -> impl Iterator<Item = (LayoutId, OwnerId)> {
        self.continuable.union(&self.others).copied()
    }
}

impl Cut {
    /// Whether the copy is sure to have all that the lost site wrote to it at `position`.
    pub fn covers(self, position: Position) -> bool {
        position <= self.through[position.lane() as usize]
    }
}

impl PlacementSpec {
    /// A backup has more of the sealed rows of `owners` than their copies, which must therefore stay closed once they are gathered.
    pub fn outrun_by_backup(&self, owners: &BTreeSet<OwnerId>) -> Self {
        self.with_losses(self.losses().cloned().map(|mut loss| {
            loss.outrun.extend(loss.holders.keys().filter(|key| owners.contains(&key.1)));
            loss
        }))
    }
}

impl Placement {
    /// Whether the gathered copy of `part` is closed, and lacks only such writes of lost sites as their [`Cut`]s do not cover.
    /// A backup's versions of those rows can be put on top, unless the copy has later ones or an administrator has mended them.
    pub fn can_be_continued(&self, part: (LayoutId, OwnerId)) -> bool {
        let key = self.listed(part);
        let losses = Vec::from_iter(self.spec.losses().filter(|it| it.holders.contains_key(&key)));
        let has_cut = |loss: &&Loss| {
            loss.source(part).or(loss.source(key)).is_some() && [key, part].iter().all(|&it| loss.follows_stream(it))
        };
        let was_closed = self.spec.loss.as_ref().is_some_and(|first| first.earlier.contains(&key));
        let earlier = || self.earlier_gatherings().filter(|_| was_closed);
        let could_be = earlier().any(|it| it.continuable.contains(&key))
            && earlier().all(|it| !it.others.contains(&key) && !it.others.contains(&part));
        let has_floors = !self.may_have_gone_back(key) || losses.iter().all(|loss| loss.floor(key).is_some());
        (could_be || losses.first().is_some_and(|loss| !loss.is_whole(key))) && losses.iter().all(has_cut) && has_floors
    }

    /// An earlier gathering keeps all that living writers have sent. But of two lost ones', it may have taken a copy back in one.
    pub(super) fn may_have_gone_back(&self, key: (LayoutId, OwnerId)) -> bool {
        self.spec.losses().filter(|loss| loss.spread.contains_key(&key)).count() > 1
    }

    /// Those whose rows were still unaccepted when a further site was lost, the latest first.
    pub fn earlier_gatherings(&self) -> impl Iterator<Item = &Gathering> {
        self.gatherings().filter(|it| self.spec.losses().all(|loss| !it.sites.contains(&loss.site)))
    }

    /// That of its own losses, once they have cuts.
    pub(super) fn gathering(&self) -> Option<Gathering> {
        let cuts = self.spec.losses().map(Loss::cuts).collect::<Option<Vec<_>>>().filter(|it| !it.is_empty())?;
        let (continuable, others) =
            cuts.into_iter().flat_map(Cuts::into_keys).partition(|&it| self.can_be_continued(it));
        Some(Gathering { sites: self.spec.losses().map(|loss| loss.site).collect(), continuable, others })
    }

    /// Whether `site` writes a copy that [can be continued](Self::can_be_continued), or may be after a further gathering.
    pub fn may_get_last_writes(&self, site: SiteId) -> bool {
        let mut parts = self.gatherings().flat_map(|it| &it.continuable);
        parts.any(|part| self.writers(part.1).contains(&site))
    }
}

impl Loss {
    fn floor(&self, key: (LayoutId, OwnerId)) -> Option<[Position; 2]> {
        self.spread_through.as_ref()?.get(&key).copied()
    }

    /// Where the kept copy ends, if it has just what the stream had brought by then.
    pub(super) fn clean_cut(&self, key: (LayoutId, OwnerId)) -> Option<[Position; 2]> {
        self.cuts()?.get(&key).filter(|cut| !cut.is_torn && self.follows_stream(key)).map(|cut| cut.through)
    }

    fn follows_stream(&self, key: (LayoutId, OwnerId)) -> bool {
        let end = self.source(key).and_then(|source| self.ends.as_ref()?.get(&source));
        let has_every_record =
            !self.leftovers.contains_key(&key) || end.is_some_and(|it| it.record_of_dropped == it.record);
        has_every_record && self.fork_beside(key).is_none()
    }

    /// Once the ends are agreed.
    pub(super) fn cuts(&self) -> Option<Cuts> {
        let ends = self.ends.as_ref().filter(|ends| ends.values().any(|end| end.last_updates.0.is_some()))?;
        let cut = |key| {
            let end = self.source(key).and_then(|source| ends.get(&source));
            let is_torn = end.is_some_and(|end| !end.is_clean);
            let through = match end.and_then(|end| end.last_updates.0).filter(|_| self.follows_stream(key)) {
                _ if self.is_whole(key) => [Position::MAX; 2],
                // The rows of a change of the schema may have come without the stream before them.
                Some(last) => last.map(|it| if is_torn && it.is_prepared() { Position::MIN } else { it }),
                None => [Position::MIN; 2],
            };
            // The holder's own copy has been replaced by the one that was being spread, or may have been.
            let through = match self.floor(key) {
                Some(floor) if self.spread.get(&key).is_some_and(|sites| !sites.is_empty()) => floor,
                Some(floor) => [0, 1].map(|lane| through[lane].min(floor[lane])),
                None => through,
            };
            Cut { through, is_torn, has_copy: end.is_some() }
        };
        Some(self.holders.keys().chain(self.leftovers.keys()).map(|&key| (key, cut(key))).collect())
    }
}

impl LastUpdates {
    pub(super) fn is_nil(&self) -> bool {
        self.0.is_none()
    }

    pub(super) fn nil() -> Option<Self> {
        Some(Self(None))
    }
}

impl PartialEq for LastUpdates {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for LastUpdates {}

impl Ord for LastUpdates {
    fn cmp(&self, _: &Self) -> Ordering {
        Ordering::Equal
    }
}

impl PartialOrd for LastUpdates {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}
