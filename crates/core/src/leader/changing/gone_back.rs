//! What a site has lost if it is back on disks from before a change of placement, and takes a later step without the earlier ones.
//!
//! It lacks the fills of its new copies, the fences of its eager ones, and the last updates of former writers. No mark need keep a reader from those.

use std::collections::BTreeSet;

use tidemark_base::{Fragment, LayoutId, Placement, PlacementSpec, SiteId, Stage, TableId};
use tidemark_wire::change::Step;

use crate::DiskError;
use crate::context::Context;
use crate::remains::advice_on_lost_disks;

/// Whether only lost disks explain that the site never switched to the placement which `step` has `presumed`. A site that was merely away
/// can skip a change that was undone or only closed a retirement, or go from its fence to a removal.
/// One that joins had no part in what came before.
pub(super) fn has_lost_a_change(own: &Context, step: Step, presumed: &PlacementSpec) -> bool {
    let was_there = presumed.sites.iter().any(|(name, _)| name == own.name(own.site));
    let is_fenced = own.step().is_some_and(|it| it.stage == Stage::Fence && it.change.number == presumed.number);
    let closed = |spec| PlacementSpec { loss: None, other_losses: Vec::new(), ..spec };
    let differs = closed(own.base_plan.placement.spec().renewed_as(presumed)) != closed(presumed.clone());
    step.stage == Stage::Settled && step.serial > 0 || was_there && !is_fenced && differs
}

/// Whether `step` is a switch, and the site lacks the fence just before it. A switch is issued only on every site's word at that fence.
pub(super) fn has_lost_its_fence(own: &Context, step: Step) -> bool {
    let is_behind = |it: Step| it.change == step.change && it.stage < Stage::Switch && it.serial + 1 < step.serial;
    step.stage == Stage::Switch && own.step().is_some_and(is_behind)
}

/// Fails if the site has been given rows to write in the change that it lost. Their former writers have dropped them on its word.
pub(super) fn require_no_inheritance(own: &Context, next: &Context) -> Result<(), DiskError> {
    let is_inherited = |owner| {
        let (before, after) = (own.placement().writers(owner), next.placement().writers(owner));
        after.contains(&own.site) && (!before.contains(&own.site) || before.iter().any(|it| !after.contains(it)))
    };
    if next.placement().holdings(own.site).any(|(layout, owner, _)| layout >= LayoutId::PRIVATE && is_inherited(owner))
    {
        return Err(DiskError::Failed(format!(
            "this site's disks are from before a change in who writes its rows; restore their later state. {}",
            advice_on_lost_disks(own.name(own.site))
        )));
    }
    Ok(())
}

/// The writers of the copies that are new or eager under `next`, or have other writers than they had.
pub(super) fn lost_writers(own: &Context, next: &Context) -> Vec<SiteId> {
    let (placement, mut lost) = (next.placement(), BTreeSet::new());
    let writers = |placement: &Placement, owner| BTreeSet::from_iter(placement.writers(owner).iter().copied());
    for (layout, owner, held) in placement.holdings(own.site) {
        let fragment = Fragment { table: TableId { layout, serial: 1 }, owner };
        if layout >= LayoutId::PRIVATE && !placement.is_sealed(fragment) {
            let is_new =
                own.holding(fragment).is_none() || writers(own.placement(), owner) != writers(placement, owner);
            lost.extend(placement.writers(owner).iter().filter(|it| is_new || !held.marked_writers.contains(it)));
        }
    }
    lost.into_iter().filter(|&writer| writer != own.site && placement.has_site(writer)).collect()
}
