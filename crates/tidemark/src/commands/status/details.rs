//! All that `status` can say of one site.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_base::Mode;
use tidemark_core::{FenceStatus, LaneStatus, Role, Status, StreamStatus, TideStatus};
use tidemark_server::NodeStatus;

use super::site::{Node, Site};
use crate::output::say;

pub fn show(site: &Site) {
    say!("{}: {}", site.name, site.leader.as_ref().map_or("NO LEADER".into(), |leader| format!("led by {leader}")));
    show_list("nodes", site.nodes.iter().map(describe_node));
    let advice: BTreeSet<_> = site.statuses().filter_map(|status| status.core.advice.clone()).collect();
    show_list("WAITING", advice.into_iter());
    let comparisons = site.statuses().map(|status| &status.core.comparison);
    let mismatches: BTreeSet<_> = comparisons.flat_map(|it| it.mismatches.iter().chain(&it.last_outvoted)).collect();
    show_list("MISMATCH", mismatches.into_iter().map(ToString::to_string));
    if let Some(core) = site.best_status() {
        let left_behind = core.leading.left_behind.iter().map(|site| format!("has left {site} behind"));
        show_list("clock", [format!("{} ms behind", core.clock_lag_ms)].into_iter().chain(left_behind));
        show_list("copies", describe_copies(core));
        show_list("streams", core.leading.streams.iter().map(describe_stream));
        show_list("slots", super::slots::describe(core));
        show_list("suspended", core.outages.suspended.iter().cloned());
        show_list("witnesses", core.outages.witnesses.iter().cloned());
        show_list("fences", core.fences.iter().map(describe_fence));
        show_list("tides", describe_tides(&core.leading.tides).into_iter());
        if core.role == Role::Leader {
            show_list("lanes", describe_lanes(&core.leading.lanes));
            show_list("writes", describe_writes(&core.leading.lanes));
        }
        let queues = [
            format!("{} requests", site.statuses().map(|status| status.core.requests_open).sum::<usize>()),
            format!("{} waiting", core.leading.transactions_waiting),
            format!("{} fences asked", core.leading.fences_asked),
            format!("{} KiB of stream", core.stream_bytes >> 10),
        ];
        show_list("queues", queues.into_iter());
    }
    show_list("backup", site.backup().into_iter().flat_map(describe_backup));
    say!();
}

pub fn describe_backup(backup: &tidemark_archive::BackupStatus) -> Vec<String> {
    let now = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
    let parts = [
        backup.saved_through.map(|micros| format!("saved until {:.1} s ago", (now - micros as f64 / 1e6).max(0.0))),
        (backup.gaps > 0).then(|| format!("has a gap ({} since the leader started)", backup.gaps)),
        backup.needs_base.then(|| "waits for a base".into()),
        backup.error.clone(),
    ];
    parts.into_iter().flatten().collect()
}

fn describe_fence(fence: &FenceStatus) -> String {
    let what = if fence.standing { "standing".to_owned() } else { format!("{} spans", fence.spans) };
    format!("{what} for {}, {} ms old", fence.writer, fence.age_ms)
}

fn describe_tides(tides: &TideStatus) -> [String; 3] {
    [
        format!("every {} ms", tides.period_ms),
        format!("{} held ({} in vain)", tides.holds, tides.holds_expired),
        format!("{} postponements ({} fences open)", tides.postponements, tides.fences_open),
    ]
}

fn describe_lanes(lanes: &LaneStatus) -> impl Iterator<Item = String> {
    let count =
        if lanes.has_late_lane { format!("two, the early one {} ms ahead", lanes.lead_ms) } else { "one".to_owned() };
    let late = lanes.late_tables.iter();
    let late = late
        .map(|table| format!("{} late{}", table.name, those_that_apply(&[(table.has_summary, ", with a summary")])));
    [count].into_iter().chain(late)
}

fn describe_writes(lanes: &LaneStatus) -> impl Iterator<Item = String> {
    let recent = lanes.recent_local_share.map_or("none in the last 10 s".to_owned(), |share| {
        format!("{:.1}% local, of {} in the last 10 s", share * 100.0, lanes.recent_commits)
    });
    let LaneStatus { local_commits, early_commits, fenced_commits, waiting_commits, .. } = lanes;
    let all = format!(
        "under this leader: {local_commits} local, {early_commits} early, {fenced_commits} fenced, {waiting_commits} waited"
    );
    [recent, all].into_iter()
}

pub fn describe_node(node: &Node) -> String {
    let Some(NodeStatus { core, disk, .. }) = &node.status else {
        return format!("{} {}", node.name, node.error.as_deref().unwrap_or_default().to_uppercase());
    };
    let role = match core.role {
        Role::Leader => "leader",
        Role::Follower => "follower",
        Role::Candidate => "candidate",
        Role::Recovering => "recovering",
    };
    let remarks = [
        (core.voter, ", voter"),
        (!core.voter, ", NO VOTE YET"),
        (!core.serving, ", NOT SERVING"),
        (disk.full, ", DISK FULL"),
        (core.storage.hung, ", DISK HUNG"),
        (core.storage.set_aside, ", HAS DATA SET ASIDE"),
        (core.storage.rebuilding, ", REBUILDING ITS STORE"),
        (core.storage.damage_found > 0, ", HAS FOUND DAMAGE"),
    ];
    format!("{} {role}{}", node.name, those_that_apply(&remarks))
}

/// For each owner, the lag of its table that is furthest behind.
fn describe_copies(status: &Status) -> impl Iterator<Item = String> {
    let mut lags = BTreeMap::new();
    for copy in status.copies.iter().filter(|copy| copy.mode != Mode::Own) {
        let lag_ms = lags.entry((&copy.owner, copy.mode.as_str())).or_insert(0);
        *lag_ms = copy.lag_ms.max(*lag_ms);
    }
    lags.into_iter().map(|((owner, mode), lag_ms)| format!("{owner} {mode} {lag_ms} ms"))
}

fn describe_stream(stream: &StreamStatus) -> String {
    let mut text = format!("to {}", stream.holder);
    match stream.relays.as_slice() {
        [] => {}
        [first, _, _, .., last] => text += &format!(" via {first} and {} more to {last}", stream.relays.len() - 2),
        relays => text += &format!(" via {}", relays.join(" ")),
    }
    text.extend(stream.round_trip_ms.map(|ms| format!(", ping {ms:.0} ms")));
    text.extend((stream.unconfirmed > 0).then(|| format!(", {} unconfirmed", stream.unconfirmed)));
    let remarks =
        [(stream.bypassing, ", BYPASSING"), (!stream.reachable, ", UNREACHABLE"), (stream.reseeding, ", RESEEDING")];
    text + &those_that_apply(&remarks)
}

fn those_that_apply(remarks: &[(bool, &str)]) -> String {
    remarks.iter().filter_map(|&(applies, words)| applies.then_some(words)).collect()
}

/// A labelled list, wrapped between its items. An empty one is left out.
fn show_list(label: &str, items: impl Iterator<Item = String>) {
    const WIDTH: usize = 106;
    let mut lines: Vec<String> = Vec::new();
    for item in items {
        match lines.last_mut() {
            Some(line) if line.len() + item.len() <= WIDTH => *line += &format!(" | {item}"),
            _ => lines.push(item),
        }
    }
    for (index, line) in lines.iter().enumerate() {
        say!("  {:8} {line}", if index == 0 { label } else { "" });
    }
}
