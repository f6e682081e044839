//! How far the survivors' copies of a lost site's rows went. They no longer tell that once the site has been removed, so every run
//! of `retire` before that notes it in the operator's folder.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use tidemark_base::{Fragment, LayoutId, OwnerId, Position, SiteId, Stage, encoding};
use tidemark_server::NodeStatus;

use crate::commands::apply::standing::Standing;
use crate::local::Folder;
use crate::survey::ask_each;

/// A lost site has been silent for twice this. A copy that is newer does not wait for it, as on a backedge with no fence.
const STALLED_MS_MIN: u64 = 1500;

/// The lost sites that a copy waits for, and how far it is complete.
pub type Stalled = (Vec<String>, Position);
/// For each part with a copy: the position through which some survivor is sure to have the site's writes, in both lanes.
pub type Parts = BTreeMap<(LayoutId, OwnerId), Position>;

pub fn note_of_copies(dir: &Path, site: &str) -> PathBuf {
    dir.join(format!("retire-{site}.copied"))
}

/// Each surviving node's stalled copies, and the parts of `site`.
pub fn noted(dir: &Path, site: &str) -> Option<(Vec<Vec<Stalled>>, Parts)> {
    encoding::decode(&std::fs::read(note_of_copies(dir, site)).ok()?).ok()
}

/// Does that for those of the lost `sites` that have yet to be removed. Returns the format that is in force.
pub async fn note_copies(folder: &Folder, sites: &[String], standing: &Standing) -> anyhow::Result<()> {
    let (roster, aim) = (folder.roster()?, &standing.aim.placement);
    let survivors = roster.members.iter().filter(|member| !sites.contains(&member.site));
    let statuses =
        ask_each(survivors, |member| async move { Some((member.admin.status().await.ok()?, member.site)) }).await;
    let statuses = Vec::from_iter(statuses.into_iter().flatten());
    let mut all = Vec::<Vec<Stalled>>::new();
    // The copies of a site that is only starting may end anywhere. So may one that a change is dropping, or a handover has filled.
    let is_silent = |name: &String| !sites.contains(name) && statuses.iter().all(|(_, site)| site != name);
    let mut changes = statuses.iter().filter_map(|(it, _)| it.core.placement.change.as_ref());
    if roster.cluster.sites.iter().any(|site| is_silent(&site.name))
        || changes.any(|it| (Stage::Fence..Stage::Settled).contains(&it.stage))
        || sites.iter().filter_map(|it| aim.site_named(it)).any(|it| is_handing_over(standing, it))
    {
        all.push(sites.iter().map(|site| (vec![site.clone()], Position::MIN)).collect());
    }
    for (status, _) in &statuses {
        let mut of_node = Vec::new();
        for copy in status.core.copies.iter().filter(|it| it.lag_ms >= STALLED_MS_MIN) {
            let through: Position = copy.complete_through.parse()?;
            let writers = roster.cluster.writers(&copy.owner).into_iter().filter(|writer| sites.contains(writer));
            // One that is being filled, or awaits a reseed, may end anywhere.
            if through == Position::MIN {
                of_node.extend(writers.map(|writer| (vec![writer.clone()], through)));
                continue;
            }
            if copy.awaited.is_empty() {
                of_node.push((writers.cloned().collect(), through));
            }
            for (writer, it) in copy.awaited.iter().filter(|(_, it)| it.lag_ms >= STALLED_MS_MIN) {
                of_node.push((vec![writer.clone()], it.complete_through.parse()?));
            }
        }
        all.push(of_node);
    }
    for (name, site) in sites.iter().filter_map(|name| Some((name, aim.site_named(name)?))) {
        let note = encoding::encode(&(&all, parts_of(site, standing, &statuses)));
        std::fs::write(note_of_copies(&folder.path, name), note)?;
    }
    Ok(())
}

fn is_handing_over(standing: &Standing, site: SiteId) -> bool {
    standing.aim.placement.is_retired(site) && !standing.in_force.placement.is_retired(site)
}

/// The removal may complete a change that is under way, or give it up. So the copies of both placements count.
fn parts_of(lost: SiteId, standing: &Standing, statuses: &[(NodeStatus, String)]) -> Parts {
    let mut parts = Parts::new();
    for placement in [&standing.in_force.placement, &standing.aim.placement].into_iter().filter(|it| it.has_site(lost))
    {
        let named = placement.holdings(lost).map(|(layout, owner, _)| (layout, owner));
        for part @ (layout, owner) in named.chain(placement.owners().map(|owner| (LayoutId::HOME, owner))) {
            let Some(holding) = placement.holding(lost, Fragment::any_of(part)) else { continue };
            if !holding.is_writable() || holding.audience.is_empty() && !is_handing_over(standing, lost) {
                continue;
            }
            let holders = BTreeSet::from_iter(holding.audience.iter().map(|&it| placement.site_name(it)));
            let names = (placement.layout_name(layout), placement.owner_name(owner));
            let end_at = |(status, _): &(NodeStatus, String)| {
                let copies = status.core.copies.iter().filter(|it| (it.table.as_deref(), it.owner.as_str()) == names);
                let ends = copies.map(|copy| match copy.awaited.get(placement.site_name(lost)) {
                    Some(it) => it.complete_through.parse::<Position>().ok(),
                    None if copy.awaited.is_empty() => copy.complete_through.parse().ok(),
                    // It waits only for others, and so has this site's writes up to the present.
                    None => (copy.complete_through.parse().ok())
                        .map(|it: Position| Position::end_of(it.tick + Duration::from_millis(copy.lag_ms))),
                });
                ends.min().flatten()
            };
            let end = statuses.iter().filter(|(_, site)| holders.contains(site.as_str())).filter_map(end_at).max();
            parts.entry(part).or_insert(end.unwrap_or(Position::MIN));
        }
    }
    parts
}
