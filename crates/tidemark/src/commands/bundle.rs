//! `tidemark bundle`: all that a bug report needs, from every node that answers.
//!
//! It asks only for what holds no secret and no row, so nothing has to be blanked out afterwards.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, ensure};

use super::top::statements;
use crate::out_folder;
use crate::output::{note, say};
use crate::release::RELEASE;
use crate::survey::ask_each;
use crate::watched::WatchedArguments;

/// Each node's files, and the paths of its admin port that they come from.
const FILES: [(&str, &str); 4] =
    [("status.json", "/status"), ("metrics.txt", "/metrics"), ("log.txt", "/log"), ("last-seconds.csv", "/recent")];

#[derive(clap::Args)]
pub struct Arguments {
    /// The folder to make. It must be new or empty
    out: PathBuf,

    #[command(flatten)]
    watched: WatchedArguments,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (roster, out) = (arguments.watched.read()?.roster, &arguments.out);
    ensure!(out_folder::is_missing_or_empty(out), "{} holds other files; give a new folder", out.display());
    let write = |name: &str, text: &str| {
        let path = out.join(name);
        out_folder::make_private(&path.with_file_name(""))?;
        fs::write(&path, text).with_context(|| format!("cannot write {}", path.display()))
    };
    write("release.txt", &format!("{RELEASE}\n"))?;
    write("cluster.toml", &roster.cluster.to_toml())?;

    let mut missing = String::new();
    for (file, path) in FILES {
        let answers = ask_each(&roster.members, |member| async move { member.admin.text(path).await }).await;
        for (member, answer) in roster.members.iter().zip(answers) {
            match answer {
                Ok(text) => write(&format!("nodes/{}/{file}", member.name), &text)?,
                Err(error) => missing += &format!("{}/{file}: {error:#}\n", member.name),
            }
        }
    }
    let survey = statements::list(&roster, &roster.site_names()).await;
    write("statements.json", &serde_json::to_string_pretty(&survey.rows)?)?;
    missing.extend(survey.unasked.iter().map(|node| format!("{node}: its statements could not be listed\n")));
    if !missing.is_empty() {
        write("missing.txt", &missing)?;
        note!(
            "Some nodes did not answer; missing.txt names them. Add their logs from their machines, without the audit lines."
        );
    }
    say!("Wrote {}. It names your nodes, tables and roles, and has no password, token, key or row.", out.display());
    Ok(())
}
