//! How far a site has got with changes of the placement.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidemark_base::{Stage, StreamEnd};

use crate::View;

/// Which placement the site goes by, and how far a change of it has got.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PlacementStatus {
    /// Of the placement that its transactions go by.
    pub number: u32,
    /// The last change that it has learned of. Its stage is `settled` once it is over here.
    pub change: Option<ChangeStatus>,
    /// Known only to the leader: the number of the last change that it was asked to begin and could not, and why.
    pub refused: Option<(u32, String)>,
    /// By site: how far its stream has got here. For a site that has been removed, that is final.
    pub stream_ends: BTreeMap<String, StreamEnd>,
    /// Known only to the leader: the sites that it has just had a ping from.
    pub sites_heard: Vec<String>,
    /// The number of the last change of the schema that it has adopted, and the sites that this names to decide the next.
    pub schema_change: u64,
    pub voters: Vec<String>,
    /// The owners whose restored rows are closed to writers until the operator accepts them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub restored_unaccepted: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeStatus {
    pub number: u32,
    pub coordinator: String,
    pub stage: Stage,
    /// How many rows the site has been sent for its new copies.
    pub rows_filled: u64,
    /// Known only to the leader: what the site is waiting for before it is ready for the next stage.
    pub waiting_for: Vec<String>,
    /// Known only to the coordinator's leader: the sites that are not ready.
    pub sites_awaited: Vec<String>,
    /// From the stage `fence` on: the layout and owner id of each copy that the site will drop when the change settles.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub dropping: Vec<(u16, u16)>,
}

impl View {
    pub(crate) fn placement_status(&self) -> PlacementStatus {
        let change = self.context.step().map(|step| ChangeStatus {
            number: step.change.number,
            coordinator: self.context.name(step.change.coordinator).to_owned(),
            stage: step.stage,
            rows_filled: self.frontier.new_copies.rows_filled(),
            waiting_for: Vec::new(),
            sites_awaited: Vec::new(),
            dropping: (self.context.placement().dropped_copies(self.context.site))
                .filter(|_| step.stage >= Stage::Fence)
                .map(|(layout, owner)| (layout.0, owner.0))
                .collect(),
        });
        let inboxes = self.frontier.inboxes.by_writer();
        let stream_ends =
            inboxes.map(|(site, _)| (self.context.name(site).to_owned(), self.frontier.stream_end(site))).collect();
        let (placement, changes) = (self.context.placement(), &self.frontier.changes);
        let voters =
            changes.named_voters(placement).into_iter().map(|site| self.context.name(site).to_owned()).collect();
        let (number, schema_change) = (placement.spec().number, changes.adopted.0);
        let restored_unaccepted = placement.restored_unaccepted().map(str::to_owned).collect();
        PlacementStatus {
            number,
            change,
            stream_ends,
            schema_change,
            voters,
            restored_unaccepted,
            ..Default::default()
        }
    }
}
