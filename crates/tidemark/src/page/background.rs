//! Starts the page for a user who is doing something else.

use std::io::{BufRead, BufReader, IsTerminal};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use anyhow::ensure;

use crate::local::Folder;

/// Starts a page that lasts until the cluster is taken down, and returns its address.
pub fn start_in_background(folder: &Folder) -> anyhow::Result<String> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["page", "--dir"]).arg(&folder.path).arg("--until-down");
    command.args(std::io::stdout().is_terminal().then_some("--open"));
    // The address comes through a pipe, as it holds the key and others may be able to read the log.
    command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(std::fs::File::create(folder.log_file("page"))?);
    let (output, mut address) = (command.process_group(0).spawn()?.stdout.expect("it is piped"), String::new());
    BufReader::new(output).read_line(&mut address)?;
    ensure!(!address.is_empty(), "the live page did not start; see {}", folder.log_file("page").display());
    Ok(address.trim_end().into())
}

/// Does nothing without a desktop. The browser is given a private file that sends it on, because any user can read
/// a command line.
pub fn open_in_browser(folder: &Folder, address: &str) -> anyhow::Result<()> {
    if ["DISPLAY", "WAYLAND_DISPLAY"].iter().all(|name| std::env::var_os(name).is_none()) {
        return Ok(());
    }
    let path = folder.path.join("page.html");
    let forward = format!(r#"<!doctype html><meta http-equiv="refresh" content="0; url={address}">"#);
    folder.replace(&folder.lock()?, &path, &forward)?;
    let mut opener = tokio::process::Command::new("xdg-open");
    opener.arg(path).process_group(0).stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
    Ok(())
}
