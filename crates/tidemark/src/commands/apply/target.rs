//! Turns the user's file into the next plan of this cluster: with its ids, its addresses and a number.

use std::collections::BTreeMap;

use anyhow::{anyhow, bail, ensure};
use tidemark_base::{LayoutId, Plan, PlanSpec};
use tidemark_plan::{Cluster, Nodes, Site};

use super::standing::Standing;
use crate::local::{Folder, Reservation, fill_in_ports, is_on_loopback};
use crate::output::note;
use crate::survey::Roster;

pub struct Target {
    /// As the nodes are to read it.
    pub cluster: Cluster,
    pub plan: Plan,
    /// Whether a change to it has yet to be begun.
    pub is_new: bool,
    _ports: Option<Reservation>,
}

impl Target {
    pub fn new(
        mut cluster: Cluster,
        folder: &Folder,
        roster: &Roster,
        standing: &Standing,
        is_dry_run: bool,
    ) -> anyhow::Result<Self> {
        let (in_force, aim) = (&standing.in_force, standing.aim.placement.spec());
        // A file says nothing of a loss, so applying one would accept it unseen.
        let is_retiring = in_force.placement.spec().loss.is_some()
            || in_force.placement.sites().any(|site| in_force.placement.is_retired(site));
        ensure!(!is_retiring && aim.loss.is_none(), "a retirement is unfinished; run `tidemark retire` again first");
        cluster.ids = standing.aim.placement.spec().ids.clone();
        keep_layouts(&mut cluster, &standing.layouts);
        cluster.ids = cluster.ids_for_all();
        check_layouts(&cluster, standing, &standing.layouts)?;
        let is_deployed = folder.state()?.is_deployed;
        for site in &mut cluster.sites {
            keep_addresses(site, is_deployed, roster, &standing.aim)?;
        }
        let planned = tidemark_plan::plan(&cluster);
        planned.explanation.warnings.iter().for_each(|warning| note!("warning: {warning}"));
        let placement = &planned.plan.placement;
        in_force.placement.spec().check_change_to(placement.spec()).map_err(|reason| anyhow!(reason))?;
        check_moves(&roster.cluster, &cluster)?;
        cluster.order = Some(placement.sites().map(|site| placement.site_name(site).to_owned()).collect());

        let _ports = (!is_deployed && !is_dry_run).then(|| fill_in_ports(&mut cluster, folder)).transpose()?;
        // The folder may know of a change that only sites which are now out of reach have heard of.
        let last = standing.number().max(roster.cluster.placement_number);
        let is_aimed_at = PlanSpec::of(&tidemark_plan::plan(&cluster).plan).is_same_as(&PlanSpec::of(&standing.aim));
        let is_new = !is_aimed_at || last > standing.number();
        cluster.placement_number = last + u32::from(is_new);
        Ok(Self { plan: tidemark_plan::plan(&cluster).plan, cluster, is_new, _ports })
    }

    pub fn number(&self) -> u32 {
        self.cluster.placement_number
    }
}

/// A table that the file names for the first time may exist already, and its rows' keys begin with the layout that it has.
fn keep_layouts(cluster: &mut Cluster, layouts: &BTreeMap<String, LayoutId>) {
    let named: Vec<_> = cluster.tables().into_iter().cloned().collect();
    for (table, layout) in layouts.iter().filter(|(table, _)| named.contains(table)) {
        let is_shared = *layout == layout.unless_named() || layouts.values().filter(|&it| it == layout).count() > 1;
        if !is_shared && !cluster.ids.tables.values().any(|&id| id == layout.0) {
            cluster.ids.tables.entry(table.clone()).or_insert(layout.0);
        }
    }
}

/// Makes sure that the copies of each newly named table are copies of the rows that it has.
pub fn check_layouts(cluster: &Cluster, before: &Standing, layouts: &BTreeMap<String, LayoutId>) -> anyhow::Result<()> {
    let old = before.in_force.placement.spec();
    let is_new = |table: &&String| !old.copies.contains_key(*table) && !old.report_copies.contains_key(*table);
    for table in cluster.tables().into_iter().filter(is_new) {
        ensure!(
            layouts.get(table).is_none_or(|layout| layout.0 == cluster.ids.tables[table]),
            "the rows of {table} are not stored apart from those of other tables, so they cannot be placed apart. Rename the \
             table, apply the file, create {table} anew, and copy the rows into it"
        );
    }
    Ok(())
}

/// On one machine, a site keeps its ports unless the file lists others on loopback. A new one is left to be given some.
fn keep_addresses(site: &mut Site, is_deployed: bool, roster: &Roster, aim: &Plan) -> anyhow::Result<()> {
    match &site.nodes {
        Nodes::Listed(_) if is_deployed || is_on_loopback(&site.nodes) => return Ok(()),
        Nodes::Count(_) if is_deployed => bail!("site {} gives a number of nodes; list their addresses", site.name),
        _ => {}
    }
    let in_folder = roster.cluster.site(&site.name).map(|known| known.nodes.clone());
    let in_aim = aim.placement.site_named(&site.name).map(|known| {
        Nodes::Listed(aim.placement.nodes(known).filter_map(|node| aim.addresses.get(&node).cloned()).collect())
    });
    let count = site.nodes.count();
    site.nodes = in_folder.or(in_aim).filter(|known| known.count() == count).unwrap_or(Nodes::Count(count));
    Ok(())
}

/// The others look for a node at its new address from the first step on, and the change cannot go on without its site.
fn check_moves(old: &Cluster, new: &Cluster) -> anyhow::Result<()> {
    for Site { name, nodes, .. } in &new.sites {
        let has_moved =
            |&member: &u8| old.addresses(name, member).is_some_and(|had| Some(had) != new.addresses(name, member));
        let (moved, spare) = ((0..nodes.count()).filter(has_moved).count(), usize::from(nodes.count() - 1) / 2);
        ensure!(moved <= spare.max(1), "{moved} nodes of {name} have new addresses; move them in several changes");
    }
    Ok(())
}
