//! How far a site has got with changes of the placement.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidemark_base::{LayoutId, OwnerId, Placement, SiteId, Stage, StreamEnd, Survivor};

use crate::View;

/// Which placement the site goes by, and how far a change of it has got.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PlacementStatus {
    /// Of the placement that its transactions go by.
    pub number: u32,
    /// The last change that it has learned of. Its stage is `settled` once it is over here.
    pub change: Option<ChangeStatus>,
    /// Of the last change that the control log has, which the site may have yet to take a step of.
    #[serde(default)]
    pub last_decided: u32,
    /// Known only to the leader: the number of the last change that it was asked to begin and could not, and why.
    pub refused: Option<(u32, String)>,
    /// By site: how far its stream has got here. For a site that has been removed, that is final.
    pub stream_ends: BTreeMap<String, StreamEnd>,
    /// By site: the layout and owner id of each copy of its rows that is empty here, since the disks have gone back to before its fill.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub unfilled: BTreeMap<String, Vec<(u16, u16)>>,
    /// Known only to the leader: the sites that it has just had a ping from.
    pub sites_heard: Vec<String>,
    /// The number of the last change of the schema that it has adopted, and the sites that this names to decide the next.
    pub schema_change: u64,
    pub voters: Vec<String>,
    /// By the plan in force.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub admin_sites: BTreeSet<String>,
    /// The owners whose restored rows are closed to writers until the operator accepts them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub restored_unaccepted: Vec<String>,
    /// The lost sites that have been removed, and whose rows have yet to be accepted.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unaccepted_losses: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeStatus {
    pub number: u32,
    pub coordinator: String,
    pub stage: Stage,
    /// Whether every site is known to have settled it.
    #[serde(default)]
    pub has_ended: bool,
    /// How many rows the site has been sent for its new copies.
    pub rows_filled: u64,
    /// Known only to the leader: what the site is waiting for before it is ready for the next stage.
    pub waiting_for: Vec<String>,
    /// Known only to the leader of the site that drives the change: the sites that are not ready.
    pub sites_awaited: Vec<String>,
    /// Whether it only undoes an unfinished change.
    #[serde(default)]
    pub is_undoing: bool,
    /// At the stage `switch`: the layout and owner id of each copy that the site will drop when the change settles.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub dropping: Vec<(u16, u16)>,
    /// While a lost site's rows are being gathered: the sites that have sent this one all theirs.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub filled_by: Vec<String>,
}

impl PlacementStatus {
    /// What the site has of the others of `placement`, and of those that it has lost.
    pub fn survivor(&self, placement: &Placement) -> Survivor {
        let ends = self.stream_ends.iter().filter_map(|(name, &end)| Some((placement.site_ever_named(name)?, end)));
        let changes = || self.change.iter();
        Survivor {
            ends: ends.collect(),
            dropping: changes().flat_map(|it| &it.dropping).map(|it| (LayoutId(it.0), OwnerId(it.1))).collect(),
            filled_by: changes().flat_map(|it| &it.filled_by).filter_map(|name| placement.site_named(name)).collect(),
        }
    }
}

impl View {
    /// With the ends of the streams of `lost`.
    pub(crate) fn survivor(&self, lost: impl Iterator<Item = SiteId>) -> Survivor {
        let (placement, site) = (self.context.placement(), self.context.site);
        let mut survivor =
            Survivor { ends: lost.map(|it| (it, self.frontier.stream_end(it))).collect(), ..Survivor::default() };
        if self.context.stage() == Stage::Switch {
            survivor.dropping.extend(placement.copies_until_settled(site));
        } else if placement.spec().loss.is_some() {
            let sources = placement.sources(site).into_iter();
            survivor.filled_by.extend(sources.filter(|&source| self.frontier.new_copies.fill_from(source).is_done));
        }
        survivor
    }

    pub(crate) fn placement_status(&self) -> PlacementStatus {
        let course = &self.frontier.changes.course;
        let Survivor { dropping, filled_by, .. } = self.survivor([].into_iter());
        let change = self.context.change.as_ref().map(|&(ref change, step)| ChangeStatus {
            number: step.change.number,
            coordinator: self.context.name(step.change.coordinator).to_owned(),
            stage: step.stage,
            has_ended: course.has_ended && course.last_step() == Some(step),
            rows_filled: self.frontier.new_copies.rows_filled(),
            waiting_for: Vec::new(),
            sites_awaited: Vec::new(),
            is_undoing: step.serial == 0
                && step.stage == Stage::Settled
                && !change.is_removal()
                && change.old.placement.loss.is_some() == change.new.placement.loss.is_some(),
            dropping: dropping.iter().map(|(layout, owner)| (layout.0, owner.0)).collect(),
            filled_by: filled_by.iter().map(|&site| self.context.name(site).to_owned()).collect(),
        });
        let inboxes = self.frontier.inboxes.by_writer();
        let stream_ends =
            inboxes.map(|(site, _)| (self.context.name(site).to_owned(), self.frontier.stream_end(site))).collect();
        let (placement, changes) = (self.context.placement(), &self.frontier.changes);
        let voters = changes.voters(placement).into_iter().map(|site| self.context.name(site).to_owned()).collect();
        let (number, schema_change) = (placement.spec().number, changes.adopted.0);
        let restored_unaccepted = placement.restored_unaccepted().map(str::to_owned).collect();
        let unfilled = self.frontier.inboxes.by_writer().filter_map(|(site, inbox)| {
            let parts = inbox.unfilled()?.iter().map(|(layout, owner)| (layout.0, owner.0));
            Some((self.context.name(site).to_owned(), parts.collect()))
        });
        PlacementStatus {
            unfilled: unfilled.collect(),
            number,
            change,
            last_decided: course.last_step().map_or(0, |step| step.change.number),
            stream_ends,
            schema_change,
            voters,
            admin_sites: self.context.base_plan.settings.admin_sites.clone(),
            restored_unaccepted,
            unaccepted_losses: placement.spec().losses().map(|it| placement.site_name(it.site).to_owned()).collect(),
            ..Default::default()
        }
    }
}
