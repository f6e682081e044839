//! `tidemark each`: one write at every site, each for its share of the owners. A group's rows are in one member's share.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use jiff::Timestamp;
use tidemark_base::{Format, Formats};
use tidemark_harness::{Failure, Outcome, Target, Topology, Writer};
use tidemark_sql::setting::{SCOPE, WRITE_OWNERS, WRITE_TIME};
use tidemark_sql::{Command, Statement, literal};
use tokio::task::JoinSet;

use crate::local::FolderArgument;
use crate::output::say;

/// The second is what an earlier release says to a share whose names are too long for it.
const REFUSALS: [&str; 2] = ["0A000", "22023"];
const NOT_READY: &str = "55000";
const ALREADY_COMMITTED: &str = "55T05";
/// A site keeps a request id for a day. This leaves time for the retries of a run.
const RESUMABLE_SECONDS: i64 = 24 * 3600 - 300;
const TIME_TIMEOUT: Duration = Duration::from_secs(30);
const NEWEST_FORMAT_QUERY: &str = "SELECT text FROM tidemark.schema_state WHERE kind = 'newest format'";
const VERDICT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Arguments {
    /// One INSERT, UPDATE or DELETE. Only the table that it writes is narrowed to each site's rows
    #[arg(allow_hyphen_values = true)]
    sql: String,

    #[command(flatten)]
    folder: FolderArgument,

    /// The id of a run of the same statement in the last 24 hours. Sites at which that took effect do not repeat it
    #[arg(long, value_name = "ID")]
    resume: Option<String>,
}

struct Part<'topology> {
    site: &'topology str,
    target: Target,
    owners: String,
    sql: String,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let [Statement { text, command: Command::Engine }] = tidemark_sql::split(&arguments.sql)?[..] else {
        return Err(anyhow!("give one INSERT, UPDATE or DELETE; for several, run `tidemark each` once for each"));
    };
    let folder = arguments.folder.open()?;
    let (endpoints, topology) = (folder.endpoints()?, folder.topology()?);
    let shares =
        BTreeSet::from_iter(topology.owners().map(|owner| format!("{owner}={}\n", topology.writers(owner)[0])));
    let targets = topology.sites.iter().map(|site| endpoints.direct(site)).collect::<anyhow::Result<Vec<_>>>()?;
    let (id, time) = run_id(arguments.resume, &(String::from_iter(shares) + text), clusters_time(&targets).await?)?;
    say!("Run {id}");
    let timing = format!("SET LOCAL {WRITE_TIME} = '{time}';");
    let mut parts = Vec::new();
    for (site, target) in topology.sites.iter().zip(targets) {
        let owners = share_of(site, &topology).join(", ");
        let sql = format!("SET LOCAL {SCOPE} = 'all'; SET LOCAL {WRITE_OWNERS} = {}; {text}", literal(&owners));
        // A site that has handed its rows over has no share.
        if !owners.is_empty() {
            parts.push(Part { site, target, owners, sql });
        }
    }
    // An earlier release knows no such setting. It has no effect until all nodes have this one.
    let timing = if require_verdicts(&parts, &timing).await? { timing } else { String::new() };
    let mut runs = Vec::new();
    for Part { site, target, owners, sql } in parts {
        let (mut writer, topology, request_id) =
            (Writer::new(target, 0), topology.clone(), format!("tidemark each {id}"));
        let sql = format!("{timing} {sql}");
        let run = async move { (write(&mut writer, &topology, &request_id, &sql).await, writer.is_in_doubt()) };
        runs.push((site, owners, tokio::spawn(run)));
    }
    let mut failed = Vec::new();
    for (site, owners, run) in runs {
        let outcome = match run.await? {
            (Ok(outcome), _) => outcome.tag,
            (Err(failure), _) if failure.code() == ALREADY_COMMITTED => "done before".to_owned(),
            (Err(failure), is_in_doubt) => {
                failed.push(site);
                format!("{}: {failure}", if is_in_doubt { "outcome unknown" } else { "failed, with no effect" })
            }
        };
        say!("{site}, for {owners}: {outcome}");
    }
    ensure!(
        failed.is_empty(),
        "it is not done at {}. Remove the cause, and run the same command with --resume {id}",
        failed.join(", ")
    );
    Ok(())
}

/// By the first node that answers, since this machine's clock may be wrong.
async fn clusters_time(sites: &[Target]) -> anyhow::Result<Timestamp> {
    let mut answers = JoinSet::new();
    for (site, node) in sites.iter().flat_map(|site| (0..site.addresses.len()).map(|node| (site.clone(), node))) {
        let ask = async move { site.connect_to(node).await?.query("SELECT now()").await };
        answers.spawn(tokio::time::timeout(TIME_TIMEOUT, ask));
    }
    while let Some(answer) = answers.join_next().await {
        if let Ok(Ok(answer)) = answer?
            && let Some(time) = answer.outcomes.iter().flat_map(|it| &it.rows).flatten().flatten().next()
        {
            return Ok(time.parse()?);
        }
    }
    bail!("no site answers, so this command ran the statement at no site. See `tidemark status`, and run it again")
}

/// Nodes of two releases may judge a statement differently, and any node may lead by the time that its part comes. So all are asked
/// first. A site that is silent may run this release when the run is resumed, so a node that does must judge in its place.
/// Returns whether all that have answered are of this release.
async fn require_verdicts(parts: &[Part<'_>], timing: &str) -> anyhow::Result<bool> {
    let mut verdicts = JoinSet::new();
    for (at, part) in parts.iter().enumerate() {
        // Only the second is sure to see the newest schema, but only the first to be answered while a site is away.
        for lag in ["", "SET LOCAL tidemark.max_lag = 0;"] {
            for node in 0..part.target.addresses.len() {
                let ask = verdict(part.target.clone(), node, timing.to_owned(), format!("{lag} {}", part.sql));
                verdicts.spawn(async move { (at, tokio::time::timeout(VERDICT_TIMEOUT, ask).await) });
            }
        }
    }
    let (mut answered, mut judged_for, mut are_all_new) = (BTreeSet::new(), BTreeSet::new(), true);
    while let Some(verdict) = verdicts.join_next().await {
        let (at, verdict) = verdict?;
        let Part { site, target, .. } = &parts[at];
        match verdict {
            Ok(Ok(is_of_this_release)) => {
                answered.insert(site);
                are_all_new &= is_of_this_release;
                judged_for.extend(is_of_this_release.then_some(&target.login.user));
            }
            Ok(Err(failure)) if REFUSALS.contains(&failure.code()) => {
                say!("{site}: refused, with no effect: {failure}");
                bail!("{site} refuses the statement, so this command ran it at no site");
            }
            _ => {}
        }
    }
    match parts.iter().find(|it| !answered.contains(&it.site) && !judged_for.contains(&it.target.login.user)) {
        Some(Part { site, target, .. }) => bail!(
            "{site} does not answer, and no node of this release has accepted the statement for role {}. {site} could refuse it \
             later, so this command ran it at no site. See `tidemark status`, and run it again",
            target.login.user
        ),
        None => Ok(are_all_new),
    }
}

/// Whether the node is of this release or a later one, unless it refuses `sql` or cannot be asked. In a READ ONLY block a node
/// gives its verdict, and then fails before it reads a row.
async fn verdict(site: Target, node: usize, timing: String, sql: String) -> Result<bool, Failure> {
    let mut connection = site.connect_to(node).await?;
    let known = connection.query(NEWEST_FORMAT_QUERY).await?.outcomes.pop().unwrap_or_default().rows;
    let is_new =
        known.iter().flatten().flatten().any(|it| it.parse().is_ok_and(|it| Format(it) >= Formats::KNOWN.newest));
    match connection.query(&format!("BEGIN READ ONLY; {} {sql}", if is_new { &timing } else { "" })).await {
        Err(failure) if REFUSALS.contains(&failure.code()) => Err(failure),
        _ => Ok(is_new),
    }
}

/// Only the site that did a part knows of that, and only for a day. So an id has the time of its run, and a checksum that
/// covers the `work`: the statement, and who does which share. Returns that time too, which is every part's `now()`.
fn run_id(resumed: Option<String>, work: &str, now: Timestamp) -> anyhow::Result<(String, Timestamp)> {
    let sealed = |start: &str| format!("{start}-{:08x}", crc32fast::hash(format!("{start} {work}").as_bytes()));
    let id = resumed.unwrap_or_else(|| {
        let (second, micros, random) = (now.as_second(), now.subsec_microsecond(), rand::random::<u64>() >> 20);
        sealed(&format!("{second:x}-{micros:05x}{random:011x}"))
    });
    let time_in = |start: &str| {
        let (second, rest) = start.split_once('-')?;
        let micros = i32::from_str_radix(rest.get(..5)?, 16).ok()? % 1_000_000;
        Timestamp::new(i64::from_str_radix(second, 16).ok()?, micros * 1000).ok()
    };
    let advice = "Nothing was done. If need be, run the statement yourself for the owners whose parts are not done";
    let start = id.rsplit_once('-').map(|it| it.0).filter(|start| sealed(start) == id);
    let began = start.and_then(time_in).with_context(|| {
        format!("that is not the id of a run of this statement, or the sites or groups have changed since. {advice}")
    })?;
    let age = now.as_second() - began.as_second();
    ensure!(age < RESUMABLE_SECONDS, "that run is a day old, so the sites may have forgotten it. {advice}");
    Ok((id, began))
}

/// An owner that the folder has not heard of would be in no site's share.
async fn write(site: &mut Writer, topology: &Topology, request_id: &str, sql: &str) -> Result<Outcome, Failure> {
    let owners = site.read("SELECT name FROM tidemark.schema_state WHERE kind = 'writer'").await?.rows;
    if let Some(unknown) = owners.iter().flatten().flatten().find(|&owner| topology.owners().all(|it| it != owner)) {
        let message = format!("this folder has not heard of {unknown}; use the folder that `apply` has updated");
        return Err(Failure::Error { code: NOT_READY.to_owned(), message });
    }
    site.answer_to(request_id, sql).await
}

fn share_of<'topology>(site: &str, topology: &'topology Topology) -> Vec<&'topology str> {
    topology.owners().filter(|owner| topology.writers(owner)[0] == site).map(String::as_str).collect()
}

#[cfg(test)]
mod tests {
    use super::run_id;

    #[test]
    fn only_the_same_work_is_resumed_and_only_for_a_day() {
        let after = |hours: i64| jiff::Timestamp::new(1000 + hours * 3600, 999_999_000).unwrap();
        let (id, _) = run_id(None, "work", after(0)).unwrap();
        let resumed = |id: &str, work, hours| run_id(Some(id.to_owned()), work, after(hours)).ok();
        assert_eq!(resumed(&id, "work", 23), Some((id.clone(), after(0))));
        assert_eq!(resumed(&id, "work", 24), None);
        assert_eq!(resumed(&id, "other work", 0), None);
        assert_eq!(resumed(&id.replacen('-', "-0", 1), "work", 0), None);
        assert_eq!(resumed("6f1c0e52a97d3b48", "work", 0), None);
    }
}
