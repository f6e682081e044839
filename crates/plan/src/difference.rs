//! What a change from one plan to another means, in lines for an operator.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_base::{Fragment, LayoutId, Mode, Placement, Plan, SiteId, TableId};

/// One line for each thing that differs. A copy that is dropped has a line that begins with "Drop".
pub fn describe_change(old: &Plan, new: &Plan) -> Vec<String> {
    let mut lines = Vec::new();
    describe_sites(old, new, &mut lines);
    describe_copies(&old.placement, &new.placement, &mut lines);
    describe_waits(old, new, &mut lines);
    describe_accepted_writes(old, new, &mut lines);
    let [before, after] = [old, new].map(|plan| toml::Table::try_from(&plan.settings).expect("settings are a table"));
    let changed = after.iter().filter(|&(key, value)| before[key] != *value);
    lines.extend(changed.map(|(key, value)| format!("Set {key} to {value}, from {}.", before[key])));
    if old.settings.backup != new.settings.backup {
        let saving = new.settings.backup.as_ref().map(|it| format!("Save backups to {}, as [backup] now says.", it.to));
        lines.push(saving.unwrap_or("Stop saving backups.".into()));
    }
    let common = || old.placement.sites().filter(|&site| new.placement.has_site(site));
    if common().any(|from| common().any(|to| old.round_trip(from, to) != new.round_trip(from, to))) {
        lines.push("Go by other round trips.".into());
    }
    if old.relays != new.relays {
        lines.push("Send some streams by other routes.".into());
    }
    lines
}

fn describe_accepted_writes(old: &Plan, new: &Plan, lines: &mut Vec<String>) {
    for (one, other, verb) in [(new, old, "Let"), (old, new, "No longer let")] {
        for (owner, senders) in one.settings.accepts_writes.iter().flatten() {
            let kept = other.settings.accepts_writes.as_ref().and_then(|all| all.get(owner));
            let changed = Vec::from_iter(senders.iter().filter(|sender| kept.is_none_or(|it| !it.contains(*sender))));
            lines.extend((!changed.is_empty()).then(|| format!("{verb} {} send writes to {owner}.", join(changed))));
        }
    }
}

fn describe_sites(old: &Plan, new: &Plan, lines: &mut Vec<String>) {
    let (before, after) = (&old.placement, &new.placement);
    for site in after.sites().filter(|&site| !before.has_site(site)) {
        lines.push(format!("Add the site {}, with {} nodes.", after.site_name(site), after.nodes(site).len()));
    }
    for (node, addresses) in &new.addresses {
        if old.addresses.get(node).is_some_and(|had| had != addresses) {
            lines.push(format!("Move {} to {}.", after.node_name(*node), addresses.client));
        }
    }
    for (group, members) in &after.spec().groups {
        match before.spec().groups.get(group) {
            None => lines.push(format!("Add the group {group}, of {}.", join(members))),
            Some(had) => {
                lines.extend(members.difference(had).map(|site| format!("Let {site} write the rows of {group}.")));
                lines.extend(had.difference(members).map(|site| format!("Stop {site} writing the rows of {group}.")));
            }
        }
    }
    if !after.sites().filter(|&site| before.has_site(site)).eq(before.sites()) {
        let order = |placement: &Placement| join(placement.sites().map(|site| placement.site_name(site)));
        lines.push(format!("Order the sites {}, in place of {}.", order(after), order(before)));
    }
}

fn describe_copies(old: &Placement, new: &Placement, lines: &mut Vec<String>) {
    let mut sites_by_change = BTreeMap::<_, Vec<_>>::new();
    for site in new.sites() {
        let placements = [old, new].into_iter().filter(|placement| placement.has_site(site));
        let held: BTreeSet<_> = placements.flat_map(|it| it.holdings(site)).map(|held| (held.0, held.1)).collect();
        for (layout, owner) in held.into_iter().filter(|&(_, owner)| owner != new.owner_of(site)) {
            let fragment = Fragment { table: TableId { layout, serial: 0 }, owner };
            let mode = |placement: &Placement| {
                Some(placement).filter(|it| it.has_site(site))?.holding(site, fragment).map(|holding| holding.mode)
            };
            let change = match (mode(old), mode(new)) {
                (None, Some(Mode::Report)) => "Fill a report copy",
                (None, Some(_)) => "Fill a copy",
                (Some(_), None) => "Drop the copy",
                (Some(Mode::Report), Some(mode)) if mode != Mode::Report => "Make a full copy of the report copy",
                (Some(mode), Some(Mode::Report)) if mode != Mode::Report => "Make a report copy of the copy",
                _ => continue,
            };
            let table = table_name(layout, old, new);
            sites_by_change.entry((change, table, new.owner_name(owner))).or_default().push(new.site_name(site));
        }
    }
    for ((change, table, owner), sites) in sites_by_change {
        lines.push(format!("{change} of {owner}'s rows of {table} at {}.", join(sites)));
    }
}

fn table_name<'a>(layout: LayoutId, old: &'a Placement, new: &'a Placement) -> &'a str {
    new.layout_name(layout).or(old.layout_name(layout)).unwrap_or("all other tables")
}

fn describe_waits(old: &Plan, new: &Plan, lines: &mut Vec<String>) {
    let (before, after) = (waits(old), waits(new));
    let name = |site| new.placement.site_name(site);
    for (&(writer, holder), wait) in &after {
        let (writer_name, holder_name, ms) = (name(writer), name(holder), wait.as_millis());
        match before.get(&(writer, holder)).map(Duration::as_millis) {
            None => lines.push(format!("New wait: writes at {writer_name} that {holder_name} holds take {ms} ms.")),
            Some(was) if was != ms => lines.push(format!(
                "Changed wait: writes at {writer_name} that {holder_name} holds take {ms} ms, not {was} ms."
            )),
            Some(_) => {}
        }
    }
    for &(writer, holder) in before.keys().filter(|pair| !after.contains_key(pair)) {
        lines.push(format!("No more wait: writes at {} do not need {}.", name(writer), name(holder)));
    }
}

/// By writer and eager peer, without contention.
fn waits(plan: &Plan) -> BTreeMap<(SiteId, SiteId), Duration> {
    let of_writer = |writer| {
        let peers = plan.placement.holdings(writer).flat_map(|(.., holding)| &holding.eager_peers);
        peers.map(move |&holder| ((writer, holder), plan.trip(writer, holder)))
    };
    plan.placement.sites().flat_map(of_writer).collect()
}

fn join(names: impl IntoIterator<Item = impl AsRef<str>>) -> String {
    names.into_iter().map(|name| name.as_ref().to_owned()).collect::<Vec<_>>().join(", ")
}
