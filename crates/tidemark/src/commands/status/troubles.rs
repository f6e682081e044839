//! What is wrong, in one line for each cause, the gravest first.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_base::Stage;
use tidemark_core::{Status, advice_on_lost_disks};
use tidemark_server::{Faults, NodeStatus};

use super::details::{describe_backup, describe_node};
use super::refusals;
use super::site::{Node, Site};

/// As long as a write waits for a copy before it is refused.
const STALLED_MS: u64 = 2000;
const CERTIFICATE_WARNING_DAYS: i64 = 30;
const NAMES_SHOWN: usize = 5;

pub fn list(sites: &[Site], faults: &Faults) -> Vec<String> {
    let down = sites.iter().filter(|site| site.is_down());
    let mut lines: Vec<_> = down
        .map(|it| format!("{} is DOWN: {} of its {} nodes answer.", it.name, it.statuses().count(), it.nodes.len()))
        .collect();
    for site in sites {
        let comparisons = site.statuses().map(|status| &status.core.comparison);
        let mismatches = comparisons.flat_map(|it| it.mismatches.iter().chain(&it.last_outvoted));
        lines.extend(BTreeSet::from_iter(mismatches.map(|found| format!("{}: MISMATCH {found}", site.name))));
    }
    // It explains why a site that is joining does not serve yet.
    lines.extend(unfinished_change(sites));
    for site in sites {
        let advice = site.statuses().filter_map(|status| status.core.advice.as_ref());
        lines.extend(BTreeSet::from_iter(advice.map(|advice| format!("{}: WAITING {advice}", site.name))));
    }
    // With no site left to be an heir, only a restore would help. A site that waits has given its own advice.
    let unadvised = sites.iter().filter(|site| site.is_down() && site.statuses().all(|it| it.core.advice.is_none()));
    if let ([lost], true) = (&Vec::from_iter(unadvised)[..], sites.iter().any(|site| !site.is_down())) {
        lines.push(format!("{}.", advice_on_lost_disks(&lost.name)));
    }
    lines.extend(unaccepted_restore(sites));
    lines.extend(unfinished_retirement(sites));
    lines.extend(between_sites(sites));
    // A site that is wholly silent has had its line.
    let nodes = sites.iter().filter(|site| site.statuses().next().is_some()).flat_map(|site| &site.nodes);
    lines.extend(nodes.filter(|node| is_unwell(node)).map(|node| format!("{}.", describe_node(node))));
    lines.extend(refusals::by_reason(sites).into_iter().map(|(reason, sites)| {
        format!("Writes are being REFUSED at {}, most with {reason}.", names(sites.iter().map(String::as_str)))
    }));
    lines.extend(split_backup(sites));
    lines.extend(late_backups(sites));
    lines.extend(sites.iter().flat_map(super::slots::troubles));
    lines.extend(failed_indexes(sites));
    lines.extend(expiring_certificates(sites));
    lines.extend(injected(faults));
    lines
}

/// By the word of its coordinator, which alone knows whom it waits for.
fn unfinished_change(sites: &[Site]) -> Option<String> {
    let changes = sites.iter().filter_map(|site| site.best_status()?.placement.change.as_ref());
    let change = changes.max_by_key(|change| (change.number, !change.sites_awaited.is_empty(), change.stage))?;
    let awaited = change.sites_awaited.iter().take(NAMES_SHOWN).map(|site| format!(" It waits for {site}."));
    (change.stage != Stage::Settled || !change.sites_awaited.is_empty()).then(|| {
        let (number, stage, awaited) = (change.number, change.stage.as_str(), String::from_iter(awaited));
        format!("Change {number} of the placement is under way, at the step {stage}.{awaited}")
    })
}

fn unaccepted_restore(sites: &[Site]) -> Option<String> {
    let latest = sites.iter().filter_map(|site| Some(&site.best_status()?.placement)).max_by_key(|it| it.number)?;
    let owners = Some(latest.restored_unaccepted.join(", ")).filter(|it| !it.is_empty())?;
    Some(format!(
        "The restored rows of {owners} may be INCOMPLETE, and refuse writers until `tidemark restore --accept`."
    ))
}

fn unfinished_retirement(sites: &[Site]) -> Option<String> {
    let latest = sites.iter().filter_map(|site| Some(&site.best_status()?.placement)).max_by_key(|it| it.number)?;
    let lost = Some(latest.unaccepted_losses.join(", ")).filter(|it| !it.is_empty())?;
    Some(format!(
        "The retirement of {lost} is UNFINISHED, so its rows may refuse writers or lack a second copy. Run `tidemark retire` again."
    ))
}

/// One site's trouble shows at many others, so these are gathered under the site that they concern.
fn between_sites(sites: &[Site]) -> Vec<String> {
    let gather = |words: &str, concerned: &dyn Fn(&Status) -> Vec<&String>| {
        let mut reporters: BTreeMap<&str, BTreeSet<&str>> = BTreeMap::new();
        for (site, status) in sites.iter().filter_map(|site| Some((site, site.leader_status()?))) {
            for other in concerned(status) {
                reporters.entry(other).or_default().insert(&site.name);
            }
        }
        // A site that is cut off complains of all its neighbours, so those with the same reporters share a line.
        let mut lines: BTreeMap<BTreeSet<&str>, BTreeSet<&str>> = BTreeMap::new();
        for (other, reporters) in reporters {
            lines.entry(reporters).or_default().insert(other);
        }
        let mut lines = Vec::from_iter(lines);
        lines.sort_by_key(|(reporters, _)| std::cmp::Reverse(reporters.len()));
        Vec::from_iter(
            lines.into_iter().map(|(reporters, others)| format!("{} {words} {}.", names(others), names(reporters))),
        )
    };
    let unreachable = gather("cannot be reached from", &|status| {
        status.leading.streams.iter().filter(|stream| !stream.reachable).map(|stream| &stream.holder).collect()
    });
    let stalled = gather("has copies that are over 2 s old at", &|status| {
        status.copies.iter().filter(|copy| copy.lag_ms > STALLED_MS).map(|copy| &copy.owner).collect()
    });
    let reseeding = gather("is being reseeded by", &|status| {
        status.leading.streams.iter().filter(|stream| stream.reseeding).map(|stream| &stream.holder).collect()
    });
    let detoured = gather("can be reached only by a detour from", &|status| {
        status.leading.detours.iter().map(|detour| &detour.site).collect()
    });
    let suspended = gather("is suspended as an eager peer at", &|status| status.outages.suspended.iter().collect());
    let carried = gather("has its rows vouched for by witnesses at", &|status| status.outages.carried.iter().collect());
    [unreachable, suspended, carried, stalled, reseeding, detoured].concat()
}

fn is_unwell(node: &Node) -> bool {
    node.status.as_ref().is_none_or(|NodeStatus { core, disk, .. }| {
        let storage = &core.storage;
        let has_bad_disk = disk.full || storage.hung || storage.set_aside || storage.rebuilding;
        !core.voter || !core.serving || has_bad_disk || storage.damage_found > 0
    })
}

/// Each site goes by its own cluster file and key file, and a restore takes one place and one key.
fn split_backup(sites: &[Site]) -> Option<String> {
    let mut places: BTreeMap<Option<&str>, Vec<&str>> = BTreeMap::new();
    for site in sites.iter().filter(|site| !site.is_down()) {
        // One that cannot open its store does not say where that is.
        let place = site.backup().map(|it| it.place.as_deref());
        if place != Some(None) {
            places.entry(place.flatten()).or_default().push(&site.name);
        }
    }
    let parts = Vec::from_iter(places.into_iter().map(|(place, sites)| match place {
        Some(place) => format!("{} to {place}", names(sites)),
        None => format!("{} to nowhere", names(sites)),
    }));
    (parts.len() > 1).then(|| {
        let parts = parts.join("; ");
        format!(
            "No one BACKUP has every site, since they save differently: {parts}. Give all the same [backup] and key."
        )
    })
}

/// All sites save to one place, and so mostly fail alike. Only the first one's reason is shown.
fn late_backups(sites: &[Site]) -> Option<String> {
    let late = Vec::from_iter(sites.iter().filter_map(|site| {
        let backup = site.backup().filter(|it| it.error.is_some() || it.needs_base)?;
        Some((site.name.as_str(), backup))
    }));
    let reason = describe_backup(late.first()?.1).join(", ");
    Some(format!("The BACKUP of {} is behind: {reason}.", names(late.iter().map(|(site, _)| *site))))
}

fn failed_indexes(sites: &[Site]) -> Vec<String> {
    let mut owners: BTreeMap<&str, BTreeSet<&str>> = BTreeMap::new();
    for (index, owner) in sites.iter().flat_map(Site::statuses).flat_map(|status| &status.failed_indexes) {
        owners.entry(index).or_default().insert(owner);
    }
    let line = |(index, owners)| {
        format!(
            "The index {index} has FAILED on a row of {}, and is not used there. Change that row, or drop the index.",
            names(owners)
        )
    };
    owners.into_iter().map(line).collect()
}

fn expiring_certificates(sites: &[Site]) -> Option<String> {
    let now = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as i64;
    let days_left = |status: &NodeStatus| Some((status.certificates?.first_expiry() as i64 - now) / (24 * 3600));
    let expiring = sites.iter().flat_map(Site::statuses).filter_map(|it| Some((days_left(it)?, &it.core.node)));
    let expiring: Vec<_> = expiring.filter(|&(days, _)| days < CERTIFICATE_WARNING_DAYS).collect();
    let &(days, _) = expiring.iter().min()?;
    let nodes = names(expiring.iter().map(|(_, node)| node.as_str()));
    Some(format!("Certificates of {nodes} expire, the first in {days} days. Run `tidemark deploy` again."))
}

fn injected(faults: &Faults) -> Vec<String> {
    let list = |side: &BTreeSet<String>| names(side.iter().map(String::as_str));
    let cuts =
        faults.cuts.iter().map(|cut| format!("Fault: nothing gets from {} to {}.", list(&cut.from), list(&cut.to)));
    let slow = faults.slow_ms.iter().map(|(site, ms)| format!("Fault: {site} sends with {ms} ms of extra delay."));
    let jitter =
        (faults.jitter_ms > 0.0).then(|| format!("Fault: links have up to {} ms of jitter.", faults.jitter_ms));
    let thin = faults.thin_kbit.iter().map(|(site, kbit)| format!("Fault: {site}'s line carries {kbit} kbit/s."));
    let handshakes = faults
        .handshake_ms
        .iter()
        .map(|(site, ms)| format!("Fault: connections with {site} take {ms} ms longer to make."));
    cuts.chain(slow).chain(thin).chain(handshakes).chain(jitter).collect()
}

fn names<'a>(all: impl IntoIterator<Item = &'a str>) -> String {
    match &Vec::from_iter(all)[..] {
        few if few.len() <= NAMES_SHOWN => few.join(", "),
        many => format!("{} and {} more", many[..NAMES_SHOWN - 1].join(", "), many.len() + 1 - NAMES_SHOWN),
    }
}
