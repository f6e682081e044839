//! Makes the first step of a change of placement out of the plan that an operator asks for.

use std::sync::Arc;

use tidemark_base::{Format, Plan, PlanSpec, Stage, Tick, Warrants};
use tidemark_wire::change::{Change, ChangeId, Decree, Step};

use crate::context::Context;

/// `context` is that of the log's last step. `agreed` is given if `plan` removes lost sites at the switch: it is the tick after
/// which all the others may settle. An error is for the operator.
pub(super) fn begin(
    context: &Context,
    format: Format,
    plan: &Plan,
    agreed: Option<Tick>,
    sequel: Option<&Plan>,
    warrants: Option<&Warrants>,
) -> Result<Decree, String> {
    let (old, site, name) = (&context.base_plan, context.site, context.name(context.site));
    let (id, last) = (ChangeId { number: plan.placement.spec().number, coordinator: site }, context.step());
    let number = last.map_or(old.placement.spec().number, |step| step.change.number);
    if id.number <= number {
        return Err(format!("change {number} has been begun meanwhile"));
    }
    if context.placement().is_joining(site) {
        return Err(format!("{name} is only joining the cluster"));
    }
    if context.stage() == Stage::Switch && agreed.is_none() {
        return Err(format!("change {number} is too far along to be replaced"));
    }
    old.placement.spec().check_change_to(plan.placement.spec())?;
    if !old.may_administer(site) || !plan.may_administer(site) {
        return Err(format!("{name} must be among the admin_sites both before and after the change"));
    }
    if plan.placement.is_retired(site) {
        return Err(format!("{name} cannot coordinate its own retirement"));
    }
    let placement = old.placement.followed_by(plan.placement.spec().clone());
    let (old, new) = (PlanSpec::of(old), PlanSpec::of(&Plan { placement, ..plan.clone() }));
    let new = if new.is_same_as(&old) { old.renewed_as(&new) } else { new };
    let change =
        Change { old, new, sequel: sequel.map(PlanSpec::of), format: Some(format), warrants: warrants.cloned() };
    if !change.is_well_formed() {
        return Err("the plan is not one that a node can run by".into());
    }
    // Some site may have yet to take the last step of the change before, and must wait for its tick all the same.
    // From `Clear` on, all have. The ticks of the stages that are given up guard nothing, and a clock that follows a lost
    // site may never pass them. But those of a gathering may be all that is known of a lost site's clock.
    let is_given_up =
        |step: &Step| (Stage::Clear..=Stage::Fence).contains(&step.stage) && change.old.placement.loss.is_none();
    let after = last.filter(|step| !is_given_up(step)).map_or(Tick(0), |step| step.after);
    let step =
        Step { change: id, serial: 0, stage: change.first_stage(), after: after.max(agreed.unwrap_or_default()) };
    Ok(Decree::Step(step, Some(Arc::new(change))))
}
