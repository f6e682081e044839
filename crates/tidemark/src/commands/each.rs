//! `tidemark each`: one write at every site, each for its share of the owners. A group's rows are in one member's share.

use anyhow::{anyhow, ensure};
use tidemark_harness::{Failure, Outcome, Topology, Writer};
use tidemark_sql::setting::{SCOPE, WRITE_OWNERS};
use tidemark_sql::{Command, Statement, literal};

use crate::local::FolderArgument;
use crate::output::say;

const NOT_READY: &str = "55000";
const ALREADY_COMMITTED: &str = "55T05";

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

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let [Statement { text, command: Command::Engine }] = tidemark_sql::split(&arguments.sql)?[..] else {
        return Err(anyhow!("give one INSERT, UPDATE or DELETE; for several, run `tidemark each` once for each"));
    };
    let folder = arguments.folder.open()?;
    let (endpoints, topology) = (folder.endpoints()?, folder.topology()?);
    let id = run_id(arguments.resume, &topology)?;
    say!("Run {id}");
    let targets = topology.sites.iter().map(|site| endpoints.direct(site)).collect::<anyhow::Result<Vec<_>>>()?;
    let mut runs = Vec::new();
    for (site, target) in topology.sites.iter().zip(targets) {
        let (owners, mut writer) = (share_of(site, &topology).join(", "), Writer::new(target, 0));
        let sql = format!("SET LOCAL {SCOPE} = 'all'; SET LOCAL {WRITE_OWNERS} = {}; {text}", literal(&owners));
        let request_id = format!("tidemark each {id}");
        // A site that has handed its rows over has no share.
        if !owners.is_empty() {
            let topology = topology.clone();
            let run = async move { (write(&mut writer, &topology, &request_id, &sql).await, writer.is_in_doubt()) };
            runs.push((site, owners, tokio::spawn(run)));
        }
    }
    let mut failed = Vec::new();
    for (site, owners, run) in runs {
        let outcome = match run.await? {
            (Ok(outcome), _) => outcome.tag,
            (Err(failure), _) if failure.code() == ALREADY_COMMITTED => "done before".to_owned(),
            (Err(failure), is_in_doubt) => {
                failed.push(site.as_str());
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

/// It ends in a checksum of the shares. Only the site that did a share knows of that, so another would do it again.
fn run_id(resumed: Option<String>, topology: &Topology) -> anyhow::Result<String> {
    let mut shares = Vec::from_iter(topology.owners().map(|owner| format!("{owner}={}", topology.writers(owner)[0])));
    shares.sort();
    let checksum = format!("{:08x}", crc32fast::hash(shares.join(",").as_bytes()));
    let id = resumed.unwrap_or_else(|| format!("{:016x}-{checksum}", rand::random::<u64>()));
    ensure!(
        id.split_once('-').is_none_or(|(_, then)| then == checksum),
        "the sites or the groups have changed since that run, so some rows could be written twice. Nothing was done. Run \
         the statement yourself for the owners at which it failed"
    );
    Ok(id)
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
