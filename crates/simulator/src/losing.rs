//! The loss of a site while a change of placement is under way.
//!
//! Nobody knows beforehand which plan will be in force, or whether a site that was joining will be among the survivors. So the
//! operator changes to the run's last plan only when the retirement is over.

use std::time::Duration;

use tidemark_base::{Fragment, LayoutId, OwnerId, Placement, SiteId, Stage};

use crate::coverage::Path;
use crate::simulation::Simulation;

/// This long before the heal, any stage will do.
const LAST_CHANCE: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub(crate) struct SuddenLoss {
    /// The placement in which the stream ends are agreed.
    pub gathered: Option<Placement>,
}

impl SuddenLoss {
    /// Whether what `site` has been sent of `key` must be kept. A copy whose adding was undone, or that had been dropped, may have
    /// had more than any holder. That is lost, and the replay shows if anybody had read it. If no copy is left, all that was ever sent
    /// may have been read, even at a site whose stream has ended in the middle of a later reseed, and so not `is_clean`.
    pub fn counts(&self, site: SiteId, is_clean: bool, key: &[u8]) -> bool {
        let (Some(placement), fragment) = (&self.gathered, Fragment::of(key)) else { return is_clean };
        let has_copy = |it| placement.held_before_loss(it, fragment) || self.has_leftover(it, fragment);
        is_clean && has_copy(site) || !placement.sites().any(has_copy)
    }

    /// Whether `site` still had a copy of `fragment` that a change was dropping.
    pub fn has_leftover(&self, site: SiteId, fragment: Fragment) -> bool {
        let loss = self.gathered.as_ref().and_then(|placement| placement.spec().loss.as_ref());
        loss.and_then(|loss| loss.leftovers.get(&self.key_of(fragment))).is_some_and(|left| left.contains(&site))
    }

    /// The survivors that held `fragment` in the plan that was in force, and so were sent all writes to it.
    pub fn holders(&self, fragment: Fragment) -> impl Iterator<Item = SiteId> {
        self.gathered.iter().flat_map(move |it| it.sites().filter(move |&site| it.held_before_loss(site, fragment)))
    }

    /// Whether the site had ceased to write `fragment`. It did so only once the holders had all its writes.
    pub fn had_left(&self, fragment: Fragment) -> bool {
        fragment.table.layout >= LayoutId::PRIVATE && self.gathered.iter().any(|it| !it.is_left_by_lost_site(fragment))
    }

    /// That under which the loss lists `fragment`, whose table the plan in force need not name.
    pub fn key_of(&self, Fragment { table, owner }: Fragment) -> (LayoutId, OwnerId) {
        let is_known = self.gathered.as_ref().is_none_or(|placement| {
            let is_left = placement.spec().loss.iter().any(|loss| loss.leftovers.contains_key(&(table.layout, owner)));
            is_left || table.layout <= LayoutId::PRIVATE || placement.layout_name(table.layout).is_some()
        });
        (if is_known { table.layout } else { table.layout.unless_named() }, owner)
    }
}

impl Simulation {
    /// The stage at which a site has yet to be lost. If the heal comes first, it is lost once the changes have ended.
    pub(crate) fn awaited_stage(&self) -> Option<Stage> {
        let may_change = !self.mix.earlier_plans.is_empty();
        self.mix.departure.as_ref()?.amid.filter(|_| may_change && !self.has_retirement_begun())
    }

    /// Its links to some sites often fail first, so that its stream gets further at one survivor than at another.
    pub(crate) fn lose_site_at(&mut self, stage: Stage) {
        let site = self.mix.departure.as_ref().expect("the mix has one").site;
        let stages = Vec::from_iter(self.placement().sites().filter_map(|site| Some(self.stage_at(site)?.1)));
        let furthest = stages.iter().copied().filter(|&stage| stage != Stage::Settled).max();
        let is_founded = self.mix.earlier_plans[0].placement.sites().all(|site| self.has_served(site));
        let is_due = stages.contains(&stage) || self.now + LAST_CHANCE >= self.mix.length;
        if self.retiring.doomed_at.is_none() && (furthest.is_some() || self.is_healed) && is_founded && is_due {
            let others = Vec::from_iter(self.placement().sites().filter(|&other| other != site));
            let (deaf, longest) =
                (self.dice.some(&others, if self.is_healed { 0.0 } else { 0.4 }), self.dice.pick(&[0, 300, 1500]));
            tracing::info!("{} is no longer heard at {deaf:?}", self.placement().site_name(site));
            let (from, to) = (self.members_of(&[site]), self.members_of(&deaf));
            self.network.cuts.cut(&from, &to, self.now);
            self.retiring.doomed_at = Some(self.now + self.dice.millis(0..=longest));
        }
        if self.retiring.doomed_at.is_none_or(|at| self.now < at) {
            return;
        }
        tracing::info!("{} is lost, with the sites at {stages:?}", self.placement().site_name(site));
        self.retiring.rests_until = self.now + self.dice.millis(0..=3000);
        (self.network.lost, self.retiring.sudden) = (Some(site), Some(SuddenLoss { gathered: None }));
        match furthest {
            Some(Stage::Switch) => self.coverage.reach(Path::LostAtSwitch),
            Some(Stage::Fence) => self.coverage.reach(Path::LostAtFence),
            other => self.coverage.reach_if(other.is_some(), Path::LostBeforeFence),
        }
    }
}
