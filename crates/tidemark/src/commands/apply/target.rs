//! Turns the user's file into the next plan of this cluster: with its ids, its addresses and a number.

use anyhow::{anyhow, bail, ensure};
use tidemark_base::{Ids, Plan, PlanSpec, Stage};
use tidemark_plan::{Cluster, Nodes, Site};

use super::standing::Standing;
use super::tables;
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
        ensure!(
            in_force.placement.spec().restored_unaccepted.is_none() && aim.restored_unaccepted.is_none(),
            "some restored rows have yet to be accepted; run `tidemark restore --accept` first"
        );
        cluster.id.clone_from(&roster.cluster.id);
        cluster.ids = standing.aim.placement.spec().ids.clone();
        keep_ids_of_folder(&mut cluster.ids, &roster.cluster.ids);
        cluster.ids.assign_later_groups(cluster.groups.keys());
        tables::keep_layouts(&mut cluster, standing);
        cluster.ids = cluster.ids_for_all();
        check_no_heir_is_emptied(standing, roster)?;
        check_folders_of_joining(&cluster, folder, in_force)?;
        let is_deployed = folder.state()?.is_deployed;
        for site in &mut cluster.sites {
            keep_addresses(site, is_deployed, roster, &standing.aim)?;
        }
        cluster.order = Some(tidemark_plan::revised_order(&cluster, &standing.aim.placement));
        let planned = tidemark_plan::plan(&cluster);
        planned.explanation.warnings.iter().for_each(|warning| note!("warning: {warning}"));
        let placement = &planned.plan.placement;
        in_force.placement.spec().check_change_to(placement.spec()).map_err(|reason| anyhow!(reason))?;
        tables::check(placement, &in_force.placement, standing)?;
        check_moves(&roster.cluster, &cluster)?;

        let _ports = (!is_deployed && !is_dry_run).then(|| fill_in_ports(&mut cluster, folder)).transpose()?;
        // The folder may know of a change that only sites which are now out of reach have heard of.
        let last = standing.number().max(roster.cluster.placement_number);
        let is_aimed_at = PlanSpec::of(&tidemark_plan::plan(&cluster).plan).is_same_as(&PlanSpec::of(&standing.aim));
        let is_new = !is_aimed_at || last > standing.number();
        cluster.placement_number = if is_new { last.max(standing.highest_number) + 1 } else { last };
        Ok(Self { plan: tidemark_plan::plan(&cluster).plan, cluster, is_new, _ports })
    }

    /// The way back from the change that is under way, or the rest of that way.
    pub fn undoing(folder: &Folder, roster: &Roster, standing: &Standing) -> anyhow::Result<Self> {
        let (in_force, number) = (&standing.in_force, standing.number());
        ensure!(
            standing.last_was_undoing || standing.unfinished.as_ref().is_some_and(|it| it.stage < Stage::Switch),
            "{}",
            match &standing.unfinished {
                Some(_) =>
                    format!("change {number} is past its switch. Let it end, and then apply the file from before"),
                None => "no change is under way. To go back, apply the file from before".into(),
            }
        );
        let mut target = Self::new(roster.cluster.going_by(in_force), folder, roster, standing, false)?;
        // The folder may have the loads and the goal of the change, and so give other routes than those in force.
        target.is_new = !standing.last_was_undoing || roster.cluster.placement_number > number;
        target.cluster.placement_number =
            if target.is_new { standing.highest_number.max(roster.cluster.placement_number) + 1 } else { number };
        let Plan { placement, addresses, .. } = tidemark_plan::plan(&target.cluster).plan;
        target.plan = Plan { placement, addresses, ..in_force.clone() };
        Ok(target)
    }

    /// Makes a change of a target that seemed to be in force.
    pub fn renew(&mut self, standing: &Standing) {
        self.cluster.placement_number = self.number().max(standing.highest_number) + 1;
        (self.plan, self.is_new) = (tidemark_plan::plan(&self.cluster).plan, true);
    }

    pub fn number(&self) -> u32 {
        self.cluster.placement_number
    }
}

/// The folder may know of a change that only sites which are now out of reach have heard of. The nodes that it was to add
/// may be running under the ids that it gave them.
fn keep_ids_of_folder(ids: &mut Ids, folder: &Ids) {
    for (name, &id) in &folder.owners {
        if !ids.owners.values().any(|&taken| taken == id) {
            ids.owners.entry(name.clone()).or_insert(id);
        }
    }
}

/// Undoing a handover drops the heir's copy, which is the only one if the site never comes back.
fn check_no_heir_is_emptied(standing: &Standing, roster: &Roster) -> anyhow::Result<()> {
    for (site, heir) in &standing.aim.placement.spec().heirs {
        ensure!(
            roster.cluster.site(site).is_none() || standing.reached.contains(site),
            "{site} is away, and {heir} may have the only copy of its rows. Bring it back, or run `tidemark retire` again"
        );
    }
    Ok(())
}

/// The log of a node from an earlier try to add its site has that try's number of nodes, and the node ignores any others.
fn check_folders_of_joining(cluster: &Cluster, folder: &Folder, in_force: &Plan) -> anyhow::Result<()> {
    for Site { name, nodes, .. } in cluster.sites.iter().filter(|it| in_force.placement.site_named(&it.name).is_none())
    {
        let tried = (1..).take_while(|member| folder.nodes().join(format!("{name}-{member}")).exists()).count();
        // `apply` may have been cut short while it was starting the nodes.
        let is_resumed = tried < nodes.count().into()
            && folder.roster()?.cluster.site(name).is_some_and(|known| known.nodes.count() == nodes.count());
        ensure!(
            tried == 0 || tried == usize::from(nodes.count()) || is_resumed,
            "an earlier try to add {name} had another number of nodes. Undo that try if it is unfinished, and remove \
             {folder}/nodes/{name}-*, which have no rows of their own"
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
