//! `tidemark status`

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::ensure;
use serde::Serialize;
use serde_json::json;
use tidemark_base::Mode;
use tidemark_core::{FenceStatus, LaneStatus, Role, Status, StreamStatus, TideStatus};
use tidemark_server::{Faults, NodeStatus};

use crate::local::{Condition, Folder, Processes};
use crate::output::say;
use crate::survey::{Member, Roster, ask_each, leader};
use crate::watched::{Watched, WatchedArguments};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    watched: WatchedArguments,

    /// Print all that each node reports, as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Site {
    leader: Option<String>,
    nodes: Vec<Node>,
}

#[derive(Serialize)]
struct Node {
    name: String,
    /// Unknown on another machine.
    process: Option<Condition>,
    #[serde(flatten)]
    status: Option<NodeStatus>,
    /// Why there is no status.
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<String>,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Watched { roster, folder } = arguments.watched.read()?;
    let (mut processes, mut faults) = (None, Faults::default());
    if let Some(folder) = &folder {
        let state = folder.state()?;
        let is_up = state.is_deployed || state.run.is_some();
        ensure!(is_up, "the cluster in {folder} is down; run `{}`", folder.command("up"));
        processes = (!state.is_deployed).then(|| Processes::find(folder));
        faults = Faults::load(&folder.faults_file())?;
    }
    let sites = survey(&roster, processes.as_ref()).await;
    if arguments.json {
        say!("{:#}", json!({ "sites": sites, "faults": faults }));
        return Ok(());
    }
    for site in &roster.cluster.sites {
        show_site(&site.name, &sites[&site.name]);
    }
    show_summary(&sites, &faults);
    if let Some(folder) = &folder {
        for table in unknown_tables(&roster, folder, &sites).await.unwrap_or_default() {
            say!("Warning: the cluster file gives copies to table {table}, which does not exist. Is it misspelt?");
        }
    }
    Ok(())
}

/// The tables that the cluster file names and the schema lacks. `None` if no node tells its schema in time.
async fn unknown_tables(roster: &Roster, folder: &Folder, sites: &BTreeMap<String, Site>) -> Option<BTreeSet<String>> {
    const TIMEOUT: Duration = Duration::from_secs(2);
    let mut named: BTreeSet<_> =
        roster.cluster.copies.keys().chain(roster.cluster.report_copies.keys()).cloned().collect();
    let serves = |node: &Node| node.status.as_ref().is_some_and(|status| status.core.serving);
    let (site, node) = sites.iter().find_map(|(name, site)| Some((name, site.nodes.iter().position(serves)?)))?;
    if !named.is_empty() {
        let target = folder.endpoints().ok()?.direct(site).ok()?;
        let ask = async { target.connect(node).await?.query("SELECT table_name FROM information_schema.tables").await };
        let tables = tokio::time::timeout(TIMEOUT, ask).await.ok()?.ok()?.outcomes.pop()?.rows;
        named.retain(|name| !tables.iter().flatten().flatten().any(|table| table == name));
    }
    Some(named)
}

async fn survey(roster: &Roster, processes: Option<&Processes>) -> BTreeMap<String, Site> {
    let ask = |member: Member| {
        let process = processes.map(|processes| processes.condition(&member));
        async move {
            let answer = match process {
                Some(Condition::Paused) => Err("paused".to_string()),
                Some(Condition::Stopped) => Err("stopped".to_string()),
                _ => member.admin.status().await.map_err(|error| error.root_cause().to_string()),
            };
            (
                member.site,
                Node { name: member.name, process, error: answer.as_ref().err().cloned(), status: answer.ok() },
            )
        }
    };
    let mut sites = BTreeMap::new();
    for (site, node) in ask_each(&roster.members, ask).await {
        sites.entry(site).or_insert(Site { leader: None, nodes: Vec::new() }).nodes.push(node);
    }
    for site in sites.values_mut() {
        site.leader = leader(site.statuses()).map(|status| status.core.node.clone());
    }
    sites
}

impl Site {
    fn statuses(&self) -> impl Iterator<Item = &NodeStatus> {
        self.nodes.iter().filter_map(|node| node.status.as_ref())
    }
}

fn show_site(name: &str, site: &Site) {
    say!("{name}: {}", site.leader.as_ref().map_or("NO LEADER".into(), |leader| format!("led by {leader}")));
    show_list("nodes", site.nodes.iter().map(describe_node));
    let advice: BTreeSet<_> = site.statuses().filter_map(|status| status.core.advice.clone()).collect();
    show_list("WAITING", advice.into_iter());
    let comparisons = site.statuses().map(|status| &status.core.comparison);
    let mismatches: BTreeSet<_> = comparisons.flat_map(|it| it.mismatches.iter().chain(&it.last_outvoted)).collect();
    show_list("MISMATCH", mismatches.into_iter().map(ToString::to_string));
    let best = leader(site.statuses()).or_else(|| site.statuses().max_by_key(|status| status.core.applied));
    if let Some(NodeStatus { core, .. }) = best {
        let left_behind = core.left_behind.iter().map(|site| format!("has left {site} behind"));
        show_list("clock", [format!("{} ms behind", core.clock_lag_ms)].into_iter().chain(left_behind));
        show_list("copies", describe_copies(core));
        show_list("streams", core.streams.iter().map(describe_stream));
        show_list("fences", core.fences.iter().map(describe_fence));
        show_list("tides", describe_tides(&core.tides).into_iter());
        if core.role == Role::Leader {
            show_list("lanes", describe_lanes(&core.lanes));
            show_list("writes", describe_writes(&core.lanes));
        }
        let queues = [
            format!("{} requests", site.statuses().map(|status| status.core.requests_open).sum::<usize>()),
            format!("{} set aside", core.transactions_waiting),
            format!("{} fences asked", core.fences_asked),
            format!("{} KiB of stream", core.stream_bytes >> 10),
        ];
        show_list("queues", queues.into_iter());
    }
    say!();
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

fn describe_node(node: &Node) -> String {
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

fn show_summary(sites: &BTreeMap<String, Site>, faults: &Faults) {
    let led = sites.values().filter(|site| site.leader.is_some()).count();
    let serving = sites.values().flat_map(Site::statuses).filter(|status| status.core.serving).count();
    let nodes: usize = sites.values().map(|site| site.nodes.len()).sum();
    say!("{led} of {} sites have a leader, and {serving} of {nodes} nodes serve.", sites.len());
    let leaders = sites.values().filter_map(|site| Some(&leader(site.statuses())?.core.lanes));
    if let Some(share) = LaneStatus::recent_local_share_of(leaders) {
        say!("{:.1}% of the writes of the last 10 s were local.", share * 100.0);
    }
    let list = |names: &BTreeSet<String>| names.iter().cloned().collect::<Vec<_>>().join(",");
    faults.cuts.iter().for_each(|cut| say!("Fault: nothing gets from {} to {}.", list(&cut.from), list(&cut.to)));
    faults.slow_ms.iter().for_each(|(site, ms)| say!("Fault: {site} sends with {ms} ms of extra delay."));
    if faults.jitter_ms > 0.0 {
        say!("Fault: links have up to {} ms of jitter.", faults.jitter_ms);
    }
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
