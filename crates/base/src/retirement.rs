//! The changes of placement that retire sites, one after another. `placement/retiring.rs` says why they are safe.
//!
//! The next change follows from the plan in force and from what the survivors have, so any admin site can work it out.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};

use crate::{Heirs, Placement, PlacementSpec, Plan, Remains};

#[derive(Clone, Debug)]
pub struct Retirement {
    /// One site if it hands over, and any number if they are lost.
    pub heirs: Heirs,
    /// The plan with which the retirement is to end, or for lost sites that with which their gathering is. Only its routes, order, settings and addresses are taken. All
    /// else comes from the plan in force. For a sealing, its `restored_unaccepted` are the owners that are
    /// [outrun by a backup](PlacementSpec::outrun_by_backup).
    pub last: Plan,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum RetirementStep {
    /// A site that is alive passes its rows to the heir.
    #[n(0)]
    HandOver,
    /// It is then removed.
    #[n(1)]
    Remove,
    /// Sites that are lost are removed, and their rows are sealed.
    #[n(2)]
    Seal,
    /// The best copies of them are spread.
    #[n(3)]
    Gather,
    /// The operator accepts those that may be incomplete.
    #[n(4)]
    Accept,
    /// The heir's standby is sent what the heir has inherited. The takeover is over by then.
    #[n(5)]
    Stock,
}

/// What an operator asks of an admin site. The change gets the number that the last plan has.
#[derive(Clone, Debug)]
pub struct RetirementRequest {
    pub retirement: Retirement,
    /// With `Seal`, this is the operator's word that the sites have stopped for good.
    pub step: RetirementStep,
    /// Whether the cluster goes on by itself from a handover to the removal, from the sealing to the gathering, or from the
    /// acceptance to the stocking. A gathering is followed by its acceptance only if no row is incomplete, and the last
    /// plan was made for the copies that the heir then gets.
    pub has_sequel: bool,
    /// With `Seal`.
    pub warrants: Option<Warrants>,
}

/// The operator's signature on the removal of a lost site, which that site can check if it turns up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Warrant(#[cbor(n(0), with = "minicbor::bytes")] pub [u8; 64]);

/// By the site's name.
pub type Warrants = BTreeMap<String, Warrant>;

/// The operator's word that `heir` is an admin site in every plan whose admin sites are all `lost`.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Appointment {
    #[n(0)]
    pub lost: BTreeSet<String>,
    #[n(1)]
    pub heir: String,
}

impl Appointment {
    /// An empty list stands for all sites, and so never lacks one.
    pub fn applies_to(&self, admin_sites: &BTreeSet<String>) -> bool {
        !admin_sites.is_empty() && admin_sites.is_subset(&self.lost) && !self.lost.contains(&self.heir)
    }
}

impl Retirement {
    pub fn of(site: &str, heir: &str, last: Plan) -> Self {
        Self { heirs: [(site.into(), heir.into())].into(), last }
    }

    /// The retirement that has left `in_force` unfinished, and its next step, if that needs no operator.
    pub fn under_way(in_force: &Plan, last: Plan) -> Option<(Self, RetirementStep)> {
        let (placement, spec) = (&in_force.placement, in_force.placement.spec());
        let (site, step) = match (placement.sealed_sites().next(), &spec.loss) {
            (Some(lost), _) => (Some(lost), RetirementStep::Gather),
            (None, Some(loss)) => (Some(loss.site), RetirementStep::Accept),
            (None, None) if !spec.deferred.is_empty() => (None, RetirementStep::Stock),
            (None, None) => (Some(placement.sites().find(|&site| placement.is_retired(site))?), RetirementStep::Remove),
        };
        let heirs = site.map(|site| placement.site_name(site)).map(|name| (name.into(), spec.heirs[name].clone()));
        let retirement = Self { heirs: heirs.into_iter().collect(), last };
        let is_formality = || {
            let (accepted, planned) = (spec.with_loss_accepted(), &retirement.last.placement.spec().copies);
            let is_planned = accepted.copies.iter().all(|(table, owners)| {
                owners.iter().all(|(owner, holders)| {
                    let planned = planned.get(table).and_then(|owners| owners.get(owner));
                    holders.is_empty() || planned.is_some_and(|planned| holders.is_subset(planned))
                })
            });
            is_planned && spec.losses().all(|loss| loss.unaccepted().next().is_none())
        };
        (step != RetirementStep::Accept || is_formality()).then_some((retirement, step))
    }

    /// What the change that takes `step` to `next` must bring along, if another may follow it unasked. A site that was idle
    /// when another was lost is not removed so, since only the command can stop its nodes.
    pub fn sequel(&self, step: RetirementStep, next: &Plan) -> Option<&Plan> {
        let spec = next.placement.spec();
        (step == RetirementStep::HandOver || spec.loss.is_some() || !spec.deferred.is_empty()).then_some(&self.last)
    }

    /// What follows `in_force`, unless the retirement is over.
    pub fn next_step(&self, in_force: &Plan, is_lost: bool) -> Option<RetirementStep> {
        let placement = &in_force.placement;
        Some(match (self.heirs.keys().find_map(|site| placement.site_named(site)), &placement.spec().loss) {
            (Some(_), _) if is_lost => RetirementStep::Seal,
            (Some(site), _) if placement.is_retired(site) => RetirementStep::Remove,
            (Some(_), _) => RetirementStep::HandOver,
            (None, Some(loss)) if loss.ends.is_none() => RetirementStep::Gather,
            (None, Some(_)) => RetirementStep::Accept,
            (None, None) if !placement.spec().deferred.is_empty() => RetirementStep::Stock,
            (None, None) => return None,
        })
    }

    /// Says why `step` cannot follow `in_force`, if it cannot.
    pub fn check(&self, step: RetirementStep, in_force: &Plan) -> Result<(), String> {
        let (placement, is_lost) = (&in_force.placement, step == RetirementStep::Seal);
        for (site, heir) in &self.heirs {
            let chosen = placement.spec().heirs.get(site);
            if placement.site_ever_named(site).is_none() {
                return Err(format!("{site} is no site of the cluster"));
            }
            let stays = placement.site_named(heir).is_some_and(|it| !placement.is_retired(it));
            if !stays || self.heirs.contains_key(heir) {
                return Err(format!("the heir of {site} must be a site that stays, and {heir} is not"));
            }
            if let Some(chosen) = chosen.filter(|&chosen| self.heirs.get(chosen).unwrap_or(chosen) != heir) {
                return Err(format!("the heir of {site} is {chosen}"));
            }
        }
        if self.heirs.len() > 1 && matches!(step, RetirementStep::HandOver | RetirementStep::Remove) {
            return Err("sites hand over one at a time".into());
        }
        match self.next_step(in_force, is_lost) == Some(step) {
            true => Ok(()),
            false => Err("the retirement has gone on meanwhile".into()),
        }
    }

    /// The plan to which `step` leads, with this number. It must have passed [`Self::check`].
    pub fn plan_after(&self, step: RetirementStep, in_force: &Plan, remains: &Remains, number: u32) -> Plan {
        let (placement, spec) = (&in_force.placement, in_force.placement.spec());
        let present = self.heirs.iter().filter(|(site, _)| placement.site_named(site).is_some());
        let (routes, next) = match step {
            RetirementStep::HandOver => {
                let next = present.fold(spec.clone(), |spec, (site, heir)| spec.inherited(site, heir));
                (&self.last, self.reordered(next))
            }
            RetirementStep::Remove => (in_force, present.fold(spec.clone(), |spec, (site, _)| spec.without(site))),
            RetirementStep::Seal => {
                let heirs = present.map(|(site, heir)| (site.clone(), heir.clone())).collect();
                let outrun = self.last.placement.spec().restored_unaccepted.clone().unwrap_or_default();
                (in_force, placement.after_losing(&heirs, remains).outrun_by_backup(&outrun))
            }
            RetirementStep::Gather => (&self.last, self.reordered(spec.with_stream_ends(remains))),
            RetirementStep::Accept => (&self.last, self.reordered(spec.with_loss_accepted())),
            RetirementStep::Stock => (&self.last, self.reordered(spec.clone())),
        };
        // Where some rows had no copy, the cluster will not go on unasked. But the others open to writers, and need a second copy.
        let ends_here =
            step == RetirementStep::Gather && next.losses().any(|it| it.holders.values().any(Vec::is_empty));
        let next = match step {
            RetirementStep::HandOver | RetirementStep::Stock => PlacementSpec { deferred: [].into(), ..next },
            // Rows without a copy stay closed, and are loaded from a backup. Should the heir be lost meanwhile, only its own backup
            // can tell which of them it had, so no standby may have some.
            _ if ends_here => {
                let had_no_copy = |key: &_| next.losses().any(|it| it.holders.get(key).is_some_and(Vec::is_empty));
                let mut spec = placement.defer_standbys_copies(next.clone());
                spec.deferred.retain(|key, _| key.0 >= crate::LayoutId::PRIVATE && had_no_copy(key));
                spec
            }
            _ => placement.defer_standbys_copies(next),
        };
        let mut plan = routes.with_placement(Placement::new(PlacementSpec { number, ..next }), in_force);
        plan.settings.clone_from(&self.last.settings);
        // The node that told of the plan in force may have been started before a machine was replaced.
        plan.addresses.clone_from(&in_force.addresses);
        plan.addresses.extend(self.last.addresses.clone());
        plan.addresses.retain(|node, _| plan.placement.has_site(node.site));
        plan
    }

    /// `next` in the last plan's order. Idle sites come last.
    fn reordered(&self, mut next: PlacementSpec) -> PlacementSpec {
        let last = &self.last.placement.spec().sites;
        next.sites.sort_by_key(|site| last.iter().position(|it| it == site).unwrap_or(usize::MAX));
        next
    }
}
