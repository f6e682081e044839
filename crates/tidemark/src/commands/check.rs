//! `tidemark check`
//!
//! Each site's leader does the comparing. This asks them all to start, and follows them through their status.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use serde::Serialize;
use serde_json::json;
use tidemark_core::{CheckReport, CheckRequest, Mismatch, MismatchKind};
use tidemark_server::NodeStatus;
use tokio::task::JoinSet;

use crate::output::{note, say};
use crate::survey::{Member, ask_each, leader};
use crate::watched::WatchedArguments;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
/// How long a site may go without a leader that works on the check.
const LEADER_TIMEOUT: Duration = Duration::from_secs(15);
/// How many leaders in a row may fail to get any further.
const LEADERS_MAX: usize = 5;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    watched: WatchedArguments,

    /// Check only what this site holds. May be given more than once
    #[arg(long = "site", value_name = "SITE")]
    sites: Vec<String>,

    /// Let go of the rows that were kept when a copy differed from its owner's, wherever the two now agree
    #[arg(long)]
    release: bool,

    /// Print the findings as JSON
    #[arg(long)]
    json: bool,
}

/// What the check of one site has found.
#[derive(Default, Serialize)]
struct Findings {
    rows: u64,
    mismatches: BTreeSet<Mismatch>,
    /// Copies that were found to differ earlier, and not by this check. Their old rows are still kept.
    kept: BTreeSet<Mismatch>,
    released: BTreeSet<Mismatch>,
    /// The nodes and sites that some rows could not be compared with.
    not_compared: BTreeSet<String>,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let roster = arguments.watched.read()?.roster;
    let mut sites: BTreeSet<_> = roster.cluster.sites.iter().map(|site| site.name.clone()).collect();
    if !arguments.sites.is_empty() {
        let named = arguments.sites.iter().map(|name| Ok(roster.named(name)?[0].site.clone()));
        sites = named.collect::<anyhow::Result<_>>()?;
    }
    // Odd, since 0 stands for no request; and small enough for any reader of JSON.
    let id = RandomState::new().hash_one("check") >> 11 | 1;
    let request = CheckRequest { id, releases: arguments.release };
    let check = |site: String| {
        let members = roster.members_of(&site).cloned().collect();
        async move { (site.clone(), check_site(&site, members, request).await) }
    };
    let findings = BTreeMap::from_iter(sites.into_iter().map(check).collect::<JoinSet<_>>().join_all().await);
    if arguments.json {
        say!("{:#}", json!({ "sites": findings }));
    } else {
        findings.iter().for_each(|(site, findings)| findings.show(site));
    }

    const RUNBOOK: &str = "see \"Copies differ\" in docs/runbook-data.md";
    ensure!(findings.values().all(|site| site.mismatches.is_empty()), "copies differ; {RUNBOOK}");
    if findings.values().any(|site| !site.not_compared.is_empty()) {
        bail!("not everything could be compared; see what is down or behind with `tidemark status`, and check again");
    }
    ensure!(
        findings.values().all(|site| site.kept.is_empty()),
        "copies agree, but rows are still kept from when they did not; save them if you need them, and then add \
         --release; {RUNBOOK}"
    );
    Ok(())
}

async fn check_site(site: &str, members: Vec<Member>, request: CheckRequest) -> Findings {
    let (mut findings, mut times_outvoted, mut terms) = (Findings::default(), BTreeMap::new(), BTreeSet::new());
    let (mut worked_at, mut reported_at) = (Instant::now(), Instant::now());
    let mut ranges_max = 0;
    while worked_at.elapsed() < LEADER_TIMEOUT && terms.len() <= LEADERS_MAX {
        let statuses = ask_each(&members, async |member| member.admin.status().await.ok()).await;
        let statuses: Vec<NodeStatus> = statuses.into_iter().flatten().collect();
        // A leader that is outvoted gives up its check along with its store, so only its own count shows that.
        for NodeStatus { core, .. } in &statuses {
            let before = times_outvoted.insert(core.node.clone(), core.comparison.times_outvoted);
            if before.is_some_and(|before| before < core.comparison.times_outvoted) {
                findings.mismatches.extend(core.comparison.last_outvoted.clone());
            }
        }
        if let Some(NodeStatus { core, .. }) = leader(statuses.iter()) {
            let comparison = &core.comparison;
            if let Some(report) = comparison.last_check.as_ref().filter(|report| report.id == request.id) {
                // A release counts once the site's log has committed it.
                if report.released.is_disjoint(&comparison.mismatches) {
                    return findings.finish(report, &comparison.mismatches);
                }
            } else if let Some(running) = &comparison.running_check {
                // It may be somebody else's, which this one waits for.
                worked_at = Instant::now();
                if running.id == request.id && running.ranges > ranges_max {
                    (ranges_max, terms) = (running.ranges, BTreeSet::new());
                }
                findings.mismatches.extend(running.mismatches.iter().cloned());
                if reported_at.elapsed() >= PROGRESS_INTERVAL {
                    reported_at = Instant::now();
                    note!("{site}: {} rows so far", running.rows);
                }
            } else if let Some(member) = members.iter().find(|member| member.name == core.node) {
                terms.insert(core.term);
                // Whether it has started shows in the next status.
                let _ = member.admin.start_check(request).await;
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    note!("{site} has no leader that could finish the check");
    findings.not_compared.insert(site.to_owned());
    findings
}

impl Findings {
    /// `standing` are the mismatches that the site's leader reports in its status.
    fn finish(mut self, report: &CheckReport, standing: &BTreeSet<Mismatch>) -> Self {
        self.mismatches.extend(report.mismatches.iter().cloned());
        let is_kept = |mismatch: &&Mismatch| matches!(mismatch.kind, MismatchKind::Differs { .. });
        self.kept = standing.difference(&self.mismatches).filter(is_kept).cloned().collect();
        Self { rows: report.rows, released: report.released.clone(), not_compared: report.not_compared.clone(), ..self }
    }

    fn show(&self, site: &str) {
        let is_clean = self.mismatches.is_empty() && self.not_compared.is_empty();
        say!("{site}: {} rows compared{}", self.rows, if is_clean { ", and all copies agree" } else { "" });
        self.mismatches.iter().for_each(|mismatch| say!("  MISMATCH  {mismatch}"));
        self.kept.iter().for_each(|mismatch| say!("  FOUND EARLIER  {mismatch}"));
        self.released.iter().for_each(|Mismatch { table, owner, .. }| say!("  released  table {table}, owner {owner}"));
        if !self.not_compared.is_empty() {
            say!("  NOT COMPARED with {}", Vec::from_iter(self.not_compared.iter().cloned()).join(", "));
        }
    }
}
