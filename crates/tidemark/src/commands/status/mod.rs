//! `tidemark status`: what is wrong, and then a line for each site. Fourteen sites fit one screen.

mod details;
mod refusals;
mod site;
mod slots;
mod troubles;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::ensure;
use serde_json::json;
use tidemark_base::Mode;
use tidemark_core::LaneStatus;
use tidemark_server::Faults;

use self::site::{Node, Site};
use crate::local::{Folder, Processes};
use crate::output::say;
use crate::survey::Roster;
use crate::watched::{Watched, WatchedArguments};

/// Unless details are asked for.
const TROUBLES_SHOWN: usize = 5;
const NAMES_SHOWN: usize = 5;

#[derive(clap::Args)]
#[command(after_help = "Exits non-zero if a site is down, which is when it has no leader that serves.")]
pub struct Arguments {
    #[command(flatten)]
    watched: WatchedArguments,

    /// Show these sites in detail: their nodes, the lag of every copy, routes, queues and open fences
    #[arg(value_name = "SITE", conflicts_with_all = ["details", "json"])]
    sites: Vec<String>,

    /// Show every site in detail
    #[arg(long, conflicts_with = "json")]
    details: bool,

    /// Print all that each node reports, as JSON
    #[arg(long)]
    json: bool,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Watched { roster, folder } = arguments.watched.read()?;
    let mut detailed = BTreeSet::new();
    for name in &arguments.sites {
        detailed.insert(&roster.named(name)?[0].site);
    }
    let (mut processes, mut faults) = (None, Faults::default());
    if let Some(folder) = &folder {
        let state = folder.state()?;
        let is_up = state.is_deployed || state.run.is_some();
        ensure!(is_up, "the cluster in {folder} is down; run `{}`", folder.command("up"));
        processes = (!state.is_deployed).then(|| Processes::find(folder));
        faults = Faults::load(&folder.faults_file())?;
    }
    let sites = site::survey(&roster, processes.as_ref()).await;
    if arguments.json {
        let by_name = BTreeMap::from_iter(sites.iter().map(|site| (&site.name, site)));
        say!("{:#}", json!({ "sites": by_name, "faults": faults }));
    } else {
        let mut troubles = troubles::list(&sites, &faults);
        if let Some(folder) = &folder {
            let unknown = unknown_tables(&roster, folder, &sites).await.unwrap_or_default().into_iter();
            troubles.extend(unknown.map(|table| {
                format!("The cluster file gives copies to table {table}, which does not exist. Is it misspelt?")
            }));
        }
        let is_detailed = arguments.details || !detailed.is_empty();
        show_troubles(&troubles, if is_detailed { usize::MAX } else { TROUBLES_SHOWN });
        match is_detailed {
            true => sites.iter().filter(|it| arguments.details || detailed.contains(&it.name)).for_each(details::show),
            false => show_table(&sites),
        }
        show_totals(&sites);
        // What is no news can wait while troubles fill the screen.
        let has_room = is_detailed || troubles.len() < TROUBLES_SHOWN;
        roster.cluster.describe_uncopied_rows().filter(|_| has_room).inspect(|sentence| say!("{sentence}"));
        show_releases(&sites, is_detailed, has_room);
    }
    let down: Vec<_> = sites.iter().filter(|site| site.is_down()).map(|site| site.name.as_str()).collect();
    ensure!(down.is_empty(), "down: {}. See `status {}`, and the runbook in docs/runbook.md", down.join(", "), down[0]);
    Ok(())
}

fn show_troubles(troubles: &[String], most: usize) {
    if troubles.is_empty() {
        say!("All is well.");
    }
    troubles.iter().take(most).for_each(|trouble| say!("! {trouble}"));
    if troubles.len() > most {
        say!("! There are {} more: give --details.", troubles.len() - most);
    }
    say!();
}

fn show_table(sites: &[Site]) {
    let titles = ["site", "leader", "serving", "lanes", "writes/s", "local", "waiting", "oldest copy"];
    let rows: Vec<_> = [titles.map(String::from)].into_iter().chain(sites.iter().map(row_of)).collect();
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0);
    for row in &rows {
        let cells = row.iter().enumerate().map(|(column, cell)| match column {
            0 | 1 | 7 => format!("{cell:<0$}", width(column)),
            _ => format!("{cell:>0$}", width(column)),
        });
        say!("{}", cells.collect::<Vec<_>>().join("  ").trim_end());
    }
}

fn row_of(site: &Site) -> [String; 8] {
    let (leader, or_dash) = (site.leader_status(), |cell: Option<String>| cell.unwrap_or("-".into()));
    let copies = site.best_status().into_iter().flat_map(|status| &status.copies);
    let oldest = copies.filter(|copy| copy.mode != Mode::Own).max_by_key(|copy| copy.lag_ms);
    [
        site.name.clone(),
        site.leader.clone().unwrap_or("NONE".into()),
        format!("{}/{}", site.serving_count(), site.nodes.len()),
        or_dash(leader.map(|it| if it.leading.lanes.has_late_lane { "2" } else { "1" }.into())),
        or_dash(leader.map(|it| format!("{:.0}", it.leading.lanes.recent_commits as f64 / 10.0))),
        or_dash(leader.and_then(|it| Some(format!("{:.0}%", it.leading.lanes.recent_local_share? * 100.0)))),
        or_dash(leader.map(|it| it.leading.transactions_waiting.to_string())),
        or_dash(oldest.map(|copy| format!("{} ms, of {}", copy.lag_ms, copy.owner))),
    ]
}

fn show_totals(sites: &[Site]) {
    let led = sites.iter().filter(|site| site.leader.is_some()).count();
    let (serving, nodes) =
        sites.iter().fold((0, 0), |sum, site| (sum.0 + site.serving_count(), sum.1 + site.nodes.len()));
    say!("{led} of {} sites have a leader, and {serving} of {nodes} nodes serve.", sites.len());
    let leaders = sites.iter().filter_map(|site| Some(&site.leader_status()?.leading.lanes));
    if let Some(share) = LaneStatus::recent_local_share_of(leaders) {
        say!("{:.1}% of the writes of the last 10 s were local.", share * 100.0);
    }
}

/// Where they differ, says which nodes run each.
fn show_releases(sites: &[Site], is_detailed: bool, has_room: bool) {
    let mut nodes = BTreeMap::<_, Vec<&str>>::new();
    for node in sites.iter().flat_map(|site| &site.nodes) {
        if let Some(status) = &node.status {
            nodes.entry(status.release()).or_default().push(&node.name);
        }
    }
    for (release, names) in nodes.iter().filter(|_| has_room || nodes.len() > 1) {
        if nodes.len() == 1 {
            say!("The nodes run {release}.");
        } else if is_detailed || names.len() <= NAMES_SHOWN {
            say!("{release} runs at {}.", names.join(", "));
        } else {
            say!("{release} runs at {} nodes, which --details names.", names.len());
        }
    }
    let mut statuses = sites.iter().flat_map(|site| &site.nodes).filter_map(|node| Some(&node.status.as_ref()?.core));
    if let Some(status) = statuses.find(|status| status.format < status.formats_known.newest) {
        let (format, newest) = (status.format, status.formats_known.newest);
        say!("An upgrade from {format} to {newest} is under way. `tidemark upgrade` finishes it.");
    }
}

/// The tables that the cluster file names and the schema lacks. `None` if no node tells its schema in time.
async fn unknown_tables(roster: &Roster, folder: &Folder, sites: &[Site]) -> Option<BTreeSet<String>> {
    const TIMEOUT: Duration = Duration::from_secs(2);
    let mut named: BTreeSet<_> =
        roster.cluster.copies.keys().chain(roster.cluster.report_copies.keys()).cloned().collect();
    let serves = |node: &Node| node.status.as_ref().is_some_and(|status| status.core.serving);
    let (site, node) = sites.iter().find_map(|site| Some((&site.name, site.nodes.iter().position(serves)?)))?;
    if !named.is_empty() {
        let target = folder.endpoints().ok()?.direct(site).ok()?;
        let ask = async { target.connect(node).await?.query("SELECT table_name FROM information_schema.tables").await };
        let tables = tokio::time::timeout(TIMEOUT, ask).await.ok()?.ok()?.outcomes.pop()?.rows;
        named.retain(|name| !tables.iter().flatten().flatten().any(|table| table == name));
    }
    Some(named)
}
