//! Tells the operator what a retirement would keep, lose and move.

use anyhow::{Context, bail, ensure};
use tidemark_base::{
    Formats, Heirs, LayoutId, OwnerId, PartSet, PlacementSpec, Plan, PlanSpec, Remains, RetirementStep, Stage, encoding,
};

use super::job::{Job, Outlook};
use super::list;
use super::losses::Losses;
use crate::commands::apply::standing::leaders;
use crate::commands::apply::warn_of_dropped_fills;
use crate::output::{note, say};

/// Nodes in an earlier one would drop part of what this program tells them, and then confirm request ids whose rows they lack.
async fn require_known_format(outlook: &Outlook, heirs: &Heirs) -> anyhow::Result<()> {
    let leaders = leaders(outlook.present.members.iter().filter(|it| !heirs.contains_key(&it.site))).await;
    match leaders.iter().map(|(_, it)| it.core.format).max().filter(|&it| it < Formats::KNOWN.oldest) {
        Some(format) => bail!("the cluster is in {format}, so retire it with the program that its nodes run"),
        None => Ok(()),
    }
}

impl Job {
    pub async fn preview(&mut self, outlook: &Outlook) -> anyhow::Result<()> {
        require_known_format(outlook, &self.heirs).await?;
        let (standing, sites, roster) = (&outlook.standing, list(self.heirs.keys()), self.folder.roster()?);
        let (placement, outrun) = (&standing.in_force.placement, self.outrun_by_backup(outlook));
        let spec = placement.spec();
        let advice_of = async |site| leaders(roster.members_of(site)).await.pop().map(|(_, it)| it.core.advice);
        let present = || self.heirs.iter().filter_map(|(name, heir)| Some((placement.site_named(name)?, name, heir)));
        let gathered = match outlook.step {
            Some(RetirementStep::HandOver) => {
                for (_, site, heir) in present() {
                    // One that has lost its disks is still heard by those that never had its stream.
                    if let Some(Some(advice)) = advice_of(site).await {
                        bail!("{site} is running, but cannot hand over: {advice}");
                    }
                    say!("{site} is alive, and hands over all its rows to {heir}. No row will be lost.");
                    say!(
                        "It then serves no client, and can never rejoin. Its request ids and change feeds are handed over too."
                    );
                    show_inheritance(outlook, site, heir).await;
                }
                return Ok(());
            }
            Some(RetirementStep::Remove) => {
                say!("{sites} has handed over its rows, and has yet to be removed.");
                return Ok(());
            }
            Some(RetirementStep::Seal) => {
                let voters = spec.sites_in_service();
                let lost = present().filter(|(site, ..)| voters.contains(site)).count();
                ensure!(
                    2 * lost <= voters.len(),
                    "that is {lost} of the {} sites, and at least half must be left. Save the others with `tidemark backup \
                     --without`, and restore that into a new cluster",
                    voters.len()
                );
                for (id, site, heir) in present() {
                    if placement.is_retired(id) {
                        say!(
                            "No site hears from {site}, but {heir} has all its rows. It is removed, and can never rejoin."
                        );
                        continue;
                    }
                    show_loss(site, heir, !outrun.is_empty());
                    show_inheritance(outlook, site, heir).await;
                    self.given_up.insert(site.clone());
                }
                let is_handover = self.heirs.keys().any(|site| standing.aim.placement.spec().heirs.contains_key(site));
                let given_up = standing
                    .unfinished
                    .as_ref()
                    .filter(|it| it.stage < Stage::Switch && spec.loss.is_none() && !is_handover);
                if let Some(change) = given_up {
                    say!("Change {}, which is under way, is given up. Apply its file again afterwards.", change.number);
                    warn_of_dropped_fills(standing);
                }
                let heirs = present().map(|(_, site, heir)| (site.clone(), heir.clone())).collect();
                let sealed = placement.after_losing(&heirs, &remains(outlook, spec).await?).outrun_by_backup(&outrun);
                let gathered = sealed.with_stream_ends(&remains(outlook, &sealed).await?);
                require_light(&standing.in_force, &gathered, &sites)?;
                gathered
            }
            Some(RetirementStep::Gather) => {
                say!("{sites} has been removed, and its rows have yet to be gathered.");
                spec.with_stream_ends(&remains(outlook, spec).await?)
            }
            Some(RetirementStep::Accept) => spec.clone(),
            None | Some(RetirementStep::Stock) => {
                say!("{sites} has already been retired.");
                return Ok(());
            }
        };
        self.shown = Losses::of(&gathered, standing, self.backup.as_deref());
        self.shown.show();
        Ok(())
    }
}

fn show_loss(site: &str, heir: &str, is_backup_ahead: bool) {
    let nor_backup = if is_backup_ahead { " nor the backup" } else { "" };
    say!("No site hears from {site}, so it is retired as lost, and can never rejoin. {heir} is its heir.");
    say!("All that it has committed and that has reached no other site{nor_backup} will be LOST.");
}

/// What else the site's applications may need at its heir.
async fn show_inheritance(outlook: &Outlook, site: &str, heir: &str) {
    let spec = outlook.standing.in_force.placement.spec();
    let (without, with) = (spec.handed_over(site, heir), spec.inherited(site, heir));
    let mut gained = Vec::new();
    for (before, after) in [(&without.copies, &with.copies), (&without.report_copies, &with.report_copies)] {
        for (table, owners) in after {
            let is_new = |owner: &&String| owners[*owner].contains(heir) && !before[table][*owner].contains(heir);
            let new = list(owners.keys().filter(is_new));
            gained.extend((!new.is_empty()).then(|| format!("  {table} of {new}")));
        }
    }
    if !gained.is_empty() {
        say!("{heir} gets the copies that {site} holds:\n{}", gained.join("\n"));
    }
    say!("The roles that may log in at {site} may then log in at {heir}.");
    for owner in spec.wards_of(site).keys() {
        match with.standby_of(owner) {
            Some(standby) => say!("{standby} becomes the standby of {owner}, in place of {site}."),
            None => note!("warning: {owner} loses its standby, {site}. Give it another with `tidemark apply`."),
        }
    }
    let left =
        spec.groups.iter().filter(|(group, members)| members.contains(site) && !with.groups[*group].contains(heir));
    for (group, _) in left {
        note!(
            "warning: {heir} is no member of {group}. If the applications of {site} use its rows, make it one with `tidemark apply`."
        );
    }
}

/// What the other sites have by now, as they will tell it once the losses of `sealed` are in force. The site that proposes the step asks them again.
async fn remains(Outlook { standing, present, .. }: &Outlook, sealed: &PlacementSpec) -> anyhow::Result<Remains> {
    let (leaders, placement) = (leaders(present.members.iter()).await, &standing.in_force.placement);
    let aim = standing.aim.placement.spec();
    let is_gathering = aim.loss.is_some() && standing.unfinished.as_ref().is_some_and(|it| it.stage < Stage::Switch);
    let mut remains = Remains {
        gathering: is_gathering.then(|| aim.clone()),
        has_undone_nothing: !standing.last_was_undoing,
        ..Remains::default()
    };
    for site in placement.sites().filter(|&site| present.cluster.site(placement.site_name(site)).is_some()) {
        let name = placement.site_name(site);
        let (_, status) =
            leaders.iter().find(|(it, _)| it.site == name).with_context(|| format!("{name} has no leader"))?;
        let mut survivor = status.core.placement.survivor(placement);
        for loss in sealed.losses() {
            let unfilled = status.core.placement.unfilled.get(placement.site_name(loss.site));
            if let Some((end, parts)) = survivor.ends.get_mut(&loss.site).zip(unfilled) {
                let parts = parts.iter().map(|&(layout, owner)| (LayoutId(layout), OwnerId(owner)));
                end.unfilled.get_or_insert(PartSet::of(loss, &parts.collect()));
            }
        }
        remains.survivors.insert(site, survivor);
    }
    Ok(remains)
}

/// A change has the plans before and after it, and that of its sequel.
fn require_light(in_force: &Plan, gathered: &PlacementSpec, sites: &str) -> anyhow::Result<()> {
    let plan = PlanSpec::of(&in_force.with_placement(in_force.placement.followed_by(gathered.clone()), in_force));
    ensure!(
        encoding::check_weight(&encoding::encode(&[&plan; 3])).is_ok(),
        "the other sites would refuse the gathering as too large, since {sites} wrote so many listed tables for so many owners"
    );
    Ok(())
}
