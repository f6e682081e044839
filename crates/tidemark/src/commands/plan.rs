//! `tidemark plan`

use std::path::PathBuf;

use anyhow::Context;

use crate::output::{note, say};
use crate::source::Source;

#[derive(clap::Args)]
pub struct Arguments {
    /// The cluster file; see docs/cluster-file.md
    cluster: PathBuf,

    /// Print JSON, which also has the eager peers and the wait for each table, owner and writing site
    #[arg(long)]
    json: bool,

    /// Also save the plan as a picture: the live page's map
    #[arg(long, value_name = "FILE")]
    svg: Option<PathBuf>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let planned = tidemark_plan::plan(&Source::read(&arguments.cluster)?.cluster()?);
    if let Some(path) = &arguments.svg {
        std::fs::write(path, planned.to_svg()).with_context(|| format!("cannot write {}", path.display()))?;
    }
    match arguments.json {
        true => say!("{:#}", planned.to_json()),
        false => say!("{}", planned.to_string().trim_end()),
    }
    planned.explanation.warnings.iter().for_each(|warning| note!("warning: {warning}"));
    Ok(())
}
