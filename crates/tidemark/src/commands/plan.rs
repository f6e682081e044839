//! `tidemark plan`

use std::path::PathBuf;

use anyhow::Context;
use tidemark_plan::Cluster;

use super::apply::standing::Standing;
use crate::local::FolderArgument;
use crate::output::{note, say};
use crate::source::Source;

#[derive(clap::Args)]
pub struct Arguments {
    /// The cluster file; see docs/cluster-file.md
    #[arg(required_unless_present = "dir")]
    cluster: Option<PathBuf>,

    /// Print the cluster file that is in force in this folder's running cluster. With --json, print its plan
    #[arg(long, value_name = "DIR", conflicts_with = "cluster")]
    dir: Option<PathBuf>,

    /// Print JSON, which also has the eager peers and the wait for each table, owner and writing site
    #[arg(long)]
    json: bool,

    /// Also save the plan as a picture: the live page's map
    #[arg(long, value_name = "FILE")]
    svg: Option<PathBuf>,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let cluster = match arguments.dir.clone() {
        Some(dir) => file_in_force(dir).await?,
        None => Source::read(&arguments.cluster.context("give a cluster file, or --dir")?)?.cluster()?,
    };
    let planned = tidemark_plan::plan(&cluster);
    if let Some(path) = &arguments.svg {
        std::fs::write(path, planned.to_svg()).with_context(|| format!("cannot write {}", path.display()))?;
    }
    match arguments.json {
        true => say!("{:#}", planned.to_json()),
        false if arguments.dir.is_some() => say!("{}", cluster.to_toml().trim_end()),
        false => {
            say!("{}", planned.to_string().trim_end());
            cluster.describe_uncopied_rows().inspect(|sentence| say!("\n{sentence}"));
        }
    }
    planned.explanation.warnings.iter().for_each(|warning| note!("warning: {warning}"));
    Ok(())
}

/// By the admin sites' word, whatever the folder has missed.
async fn file_in_force(dir: PathBuf) -> anyhow::Result<Cluster> {
    let folder = FolderArgument { dir }.open()?;
    let roster = folder.roster()?;
    let standing = Standing::ask(&folder, &roster).await?;
    let placement = &standing.in_force.placement;
    if let Some(change) = &standing.unfinished {
        note!("Change {} is under way, at the step {}.", change.number, change.stage.as_str());
    }
    if placement.spec().loss.is_some() || placement.sites().any(|site| placement.is_retired(site)) {
        note!("A retirement is unfinished; run `tidemark retire` again.");
    }
    Ok(roster.cluster.going_by(&standing.in_force))
}
