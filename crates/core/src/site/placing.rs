//! Which placement a site goes by. That is a matter of its log, and not of the cluster file that a node was started with.
//!
//! Plans can be large, and the site's state is saved every second. So the state only names the step that the site has
//! adopted, and each plan is stored once, in a record that never changes.

use std::sync::Arc;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::{Appointment, Fragment, LayoutId, Placement, PlacementSpec, PlanSpec, SiteId, Stage};
use tidemark_wire::change::{Adoption, Change, ChangeId, Step};
use tidemark_wire::conduct::Conduct;
use tidemark_wire::stream::StreamNumber;

use crate::codec::{decode, encode};
use crate::context::Context;
use crate::{DiskError, RecordWrite, Store};

const FIRST_PLACEMENT_KEY: &[u8] = b"L";

#[derive(Clone, Debug, Default, Encode, Decode)]
pub(crate) struct Placing {
    #[n(0)]
    step: Option<Step>,
    /// Where the site's stream stood when it adopted the step.
    #[n(1)]
    pub adopted_at: StreamNumber,
    // The number 2 is spent.
    /// As the last leader or the last step has left it. Before format 11 there is none, and each node goes by its own file.
    #[n(3)]
    pub conduct: Option<Box<Conduct>>,
    #[n(4)]
    pub appointments: Option<Vec<Appointment>>,
}

impl Placing {
    pub fn load_context(&self, store: &dyn Store, configured: &Context) -> Result<Arc<Context>, DiskError> {
        Ok(self.with_logged_settings(self.load_plans(store, configured)?))
    }

    pub fn with_logged_settings(&self, context: Arc<Context>) -> Arc<Context> {
        let context = context.going_by(self.conduct.as_deref().unwrap_or(context.conduct_in_file())).unwrap_or(context);
        context.with_appointments(self.appointments.as_deref().unwrap_or_default())
    }

    fn load_plans(&self, store: &dyn Store, configured: &Context) -> Result<Arc<Context>, DiskError> {
        let Some(step) = self.step else {
            let first = store.record(FIRST_PLACEMENT_KEY)?.map(|bytes| decode(&bytes)).transpose()?;
            return Ok(configured.beginning_with(first.as_ref()));
        };
        let lacking = || DiskError::Corrupt(format!("the store lacks the plans of {:?}", step.change));
        let change = decode(&store.record(&change_key(step.change))?.ok_or_else(lacking)?)?;
        Ok(configured.at_step(step, Some(Arc::new(change))))
    }

    pub(super) fn has_reached_fill(&self, change: ChangeId) -> bool {
        self.step.is_some_and(|step| step.change == change && step.stage >= Stage::Fill)
    }

    pub(super) fn begin_with(placement: &PlacementSpec) -> RecordWrite {
        RecordWrite::Put { key: Bytes::from_static(FIRST_PLACEMENT_KEY), value: encode(placement) }
    }

    pub(super) fn adopt(&mut self, adoption: &Adoption, stream_end: StreamNumber, writes: &mut Vec<RecordWrite>) {
        let Adoption { step, change, .. } = adoption;
        // A log of format 8 may have the same step twice.
        assert!(self.step <= Some(*step), "a site never goes back to an earlier step");
        writes.extend(change.iter().map(|it| RecordWrite::Put { key: change_key(step.change), value: encode(&**it) }));
        (self.step, self.adopted_at) = (Some(*step), stream_end);
    }
}

/// Whether `site` removes what it has of `fragment` when it adopts `stage`, with which its placement becomes `next`.
///
/// Before it is filled, a new copy may have rows from an earlier time at this site, or from updates that it has had only
/// some of. The deletions that have hidden those since may be long forgotten, so nothing else would remove them.
pub(crate) fn is_purged(next: &Placement, stage: Stage, site: SiteId, fragment: Fragment) -> bool {
    #[cfg(debug_assertions)]
    if crate::Mistake::KeepDroppedCopy.is_planted() {
        return false;
    }
    fragment.table.layout != LayoutId::SCHEMA
        && (!next.receives(site, fragment) || stage == Stage::Clear && next.is_new_copy(site, fragment))
}

/// The same, but for a copy of a lost site's rows that is [kept until a better one has come](super::shelf).
pub(super) fn is_emptied(next: &Placement, adoption: &Adoption, site: SiteId, fragment: Fragment) -> bool {
    let is_replaced = || next.is_sealed(fragment) && next.sites().any(|source| next.fills(source, site, fragment));
    is_purged(next, adoption.step.stage, site, fragment) && !(adoption.keeps_old_copies && is_replaced())
}

/// Whether `site` must keep all its deletions. A fill may bring a version long after the deletion that hides it, and must tell
/// of every deletion since the clearing. The same goes for what a lost site never sent here.
pub(crate) fn is_filling(placement: &Placement, site: SiteId) -> bool {
    placement.new_copies(site).next().is_some()
        || placement.filled_by(site).next().is_some()
        || placement.sealed_sites().next().is_some()
}

/// Whether `site` begins to join the cluster with `stage`. An earlier change may have tried to add it and been undone, which
/// makes the other sites forget it. So it forgets their fences and prepared rows, and how much of its stream they have confirmed.
pub(crate) fn starts_joining(next: &Placement, stage: Stage, site: SiteId) -> bool {
    stage == Stage::Announce && next.is_joining(site)
}

pub(crate) fn plans_numbered(
    store: &dyn Store,
    placement: &Placement,
    number: u32,
) -> Result<Vec<PlanSpec>, DiskError> {
    let mut plans = Vec::new();
    for coordinator in placement.owners().map(|owner| SiteId(owner.0)) {
        if let Some(bytes) = store.record(&change_key(ChangeId { number, coordinator }))? {
            plans.push(decode::<Change>(&bytes)?.new);
        }
    }
    Ok(plans)
}

fn change_key(ChangeId { number, coordinator }: ChangeId) -> Bytes {
    [FIRST_PLACEMENT_KEY, &number.to_be_bytes(), &coordinator.0.to_be_bytes()].concat().into()
}
