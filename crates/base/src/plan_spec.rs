//! A [`Plan`] as it is stored and sent, and the checks on one that is to replace the plan in force.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use minicbor::{Decode, Encode};

use crate::{Ids, Lineage, NodeAddresses, NodeId, Placement, PlacementSpec, Plan, Settings, SiteId};

/// Far beyond any real link. Ticks overflow if a plan's times may be anything.
const TIME_MAX: Duration = Duration::from_secs(3600);

/// The fields are those of [`Plan`], with times in microseconds.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct PlanSpec {
    #[n(0)]
    pub placement: PlacementSpec,
    #[n(1)]
    lineage: Lineage,
    #[n(2)]
    round_trips: Vec<Vec<u64>>,
    #[n(3)]
    relays: BTreeMap<(SiteId, SiteId), Vec<SiteId>>,
    #[n(4)]
    lags: Vec<u64>,
    #[n(5)]
    settings: Settings,
    #[n(6)]
    addresses: BTreeMap<NodeId, NodeAddresses>,
    /// An earlier release drops these.
    #[n(7)]
    stops: Option<Vec<SiteId>>,
}

impl PlanSpec {
    pub fn of(plan: &Plan) -> Self {
        let micros = |times: &Vec<Duration>| times.iter().map(|time| time.as_micros() as u64).collect();
        Self {
            placement: plan.placement.spec().clone(),
            lineage: plan.placement.lineage().clone(),
            round_trips: plan.round_trips.iter().map(micros).collect(),
            relays: plan.relays.clone(),
            lags: micros(&plan.lags),
            stops: Some(plan.stops.clone()).filter(|stops| !stops.is_empty()),
            settings: plan.settings.clone(),
            addresses: plan.addresses.clone(),
        }
    }

    /// # Panics
    /// Unless it [`Self::is_well_formed`].
    pub fn to_plan(&self) -> Plan {
        let times = |micros: &Vec<u64>| micros.iter().copied().map(Duration::from_micros).collect();
        Plan {
            placement: Placement::with_lineage(self.placement.clone(), self.lineage.clone()),
            round_trips: self.round_trips.iter().map(times).collect(),
            relays: self.relays.clone(),
            lags: times(&self.lags),
            stops: self.stops.clone().unwrap_or_default(),
            settings: self.settings.clone(),
            addresses: self.addresses.clone(),
        }
    }

    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    /// This plan with the number and the ids of `later`. An id that a change has given out stays taken if that is undone.
    pub fn renewed_as(&self, later: &Self) -> Self {
        Self { placement: self.placement.renewed_as(&later.placement), ..self.clone() }
    }

    /// Whether the two differ only in their numbers, in ids that are not in use, in the placements that came before, and in their stops.
    pub fn is_same_as(&self, other: &Self) -> bool {
        let placement = self.placement.renewed_as(&other.placement);
        *other == Self { placement, lineage: other.lineage.clone(), stops: other.stops.clone(), ..self.clone() }
    }

    /// Whether `next` only ends a retirement that has left nothing to accept and no copy to add. No rule differs between the two.
    pub fn is_closed_by(&self, next: &Self) -> bool {
        let has_nothing_open =
            self.placement.losses().all(|loss| loss.ends.is_some() && loss.unaccepted().next().is_none());
        self.placement.loss.is_some()
            && has_nothing_open
            && Self { placement: self.placement.with_losses([]), ..self.clone() }.is_same_as(next)
    }

    /// Whether a node could run by it. The planner makes no other kind, but a peer could send anything.
    pub fn is_well_formed(&self) -> bool {
        let PlacementSpec { sites, groups, copies, report_copies, ids, heirs, .. } = &self.placement;
        let names: BTreeSet<_> = sites.iter().map(|(name, _)| name).collect();
        let are_sites = |some: &BTreeSet<String>| some.iter().all(|name| names.contains(name));
        let are_distinct = |ids: &BTreeMap<String, u16>, first| {
            let numbers: BTreeSet<_> = ids.values().filter(|id| (first..u16::MAX).contains(id)).collect();
            numbers.len() == ids.len()
        };
        let has_names = !sites.is_empty()
            && names.len() == sites.len()
            && sites.iter().all(|&(_, nodes)| nodes > 0)
            && groups.iter().all(|(name, members)| !names.contains(name) && !members.is_empty() && are_sites(members))
            && names.iter().copied().chain(groups.keys()).all(|name| !name.is_empty() && ids.owners.contains_key(name))
            && copies
                .iter()
                .chain(report_copies)
                .all(|(table, owners)| ids.tables.contains_key(table) && owners.values().all(are_sites))
            && are_distinct(&ids.owners, Ids::FIRST_OWNER)
            && are_distinct(&ids.tables, Ids::FIRST_TABLE);
        if !has_names {
            return false;
        }
        let known: BTreeSet<_> = names.iter().map(|&name| SiteId(ids.owners[name])).collect();
        let are_times = |times: &Vec<u64>| {
            times.len() == sites.len() && times.iter().all(|&time| Duration::from_micros(time) <= TIME_MAX)
        };
        let is_route = |((writer, holder), relays): (&(SiteId, SiteId), &Vec<SiteId>)| {
            let stops: BTreeSet<_> = relays.iter().chain([writer, holder]).copied().collect();
            stops.len() == relays.len() + 2 && stops.is_subset(&known)
        };
        let ever_known = || known.iter().copied().chain(heirs.keys().map(|name| SiteId(ids.owners[name]))).collect();
        self.placement.has_sound_retirements(&known)
            && self.placement.has_sound_standbys()
            && self.round_trips.len() == sites.len()
            && self.round_trips.iter().chain([&self.lags]).all(are_times)
            && self.relays.iter().all(is_route)
            && self.lineage.fits(&ever_known())
    }
}

impl PlacementSpec {
    /// See [`PlanSpec::renewed_as`].
    pub fn renewed_as(&self, later: &Self) -> Self {
        Self { number: later.number, ids: later.ids.clone(), ..self.clone() }
    }

    /// Whether one cluster could have had both. Two that have the same number must be the same.
    pub fn may_be_of_one_cluster_with(&self, other: &Self) -> bool {
        let (earlier, later) = if self.number < other.number { (self, other) } else { (other, self) };
        let is_kept = |(name, id)| later.ids.owners.get(name) == Some(id);
        earlier == later || earlier.number < later.number && earlier.ids.owners.iter().all(is_kept)
    }

    /// Says why a running cluster cannot go from this placement to `new`, if it cannot.
    pub fn check_change_to(&self, new: &Self) -> Result<(), String> {
        for (name, nodes) in &self.sites {
            match new.sites.iter().find(|(other, _)| other == name) {
                None if new.heirs.contains_key(name) => {}
                None => {
                    return Err(format!("the site {name} is missing; only `tidemark retire` can remove a site"));
                }
                Some((_, wanted)) if wanted != nodes => {
                    return Err(format!(
                        "the site {name} has {nodes} nodes, and that cannot be changed to {wanted} yet"
                    ));
                }
                Some(_) => {}
            }
        }
        if let Some(name) = self.groups.keys().find(|&name| !new.groups.contains_key(name)) {
            return Err(format!("the group {name} is missing; its rows would have no owner, so keep one member in it"));
        }
        // A name that is no longer listed places no rows, so it may come back with the layout of another table.
        let is_listed = |name: &String| self.copies.contains_key(name) || self.report_copies.contains_key(name);
        let tables = self.ids.tables.iter().filter(|(name, _)| is_listed(name)).map(|it| (it, &new.ids.tables));
        for ((name, id), new_ids) in self.ids.owners.iter().map(|it| (it, &new.ids.owners)).chain(tables) {
            if new_ids.get(name) != Some(id) {
                return Err(format!("{name} has the id {id}, and the stored rows depend on that"));
            }
        }
        self.check_retirements(new)
    }
}
