//! Brings the folder, and the nodes that run from it, into line with a change that has been begun.

use std::time::Duration;

use anyhow::{Context, ensure};
use rustix::process::Signal;
use tidemark_plan::Cluster;

use super::standing::Standing;
use crate::commands::deploy;
use crate::local::{Child, Folder, Lock, Process, Processes, check_free, wait_until_gone, write_endpoints};
use crate::output::{note, program};
use crate::survey::{Member, Roster};

const STOP_PATIENCE: Duration = Duration::from_secs(10);

/// Records the cluster that a change leads to. On one machine it also starts the nodes that are new or have new addresses, and returns them.
pub fn adopt_cluster(folder: &Folder, standing: &Standing, cluster: &Cluster) -> anyhow::Result<(Roster, Vec<Child>)> {
    let lock = folder.lock()?;
    let old = folder.roster()?;
    ensure!(old.cluster.placement_number <= cluster.placement_number, "another change has been begun meanwhile");
    let roster = Roster::new(cluster.clone(), old.secrets.clone(), old.authority_file.clone())?;
    let has_moved =
        |member: &Member| old.members.iter().any(|had| had.name == member.name && had.addresses != member.addresses);
    let is_joining = |member: &Member| standing.in_force.placement.site_named(&member.site).is_none();
    let to_start: Vec<_> = roster.members.iter().filter(|member| is_joining(member) || has_moved(member)).collect();
    if folder.state()?.is_deployed {
        deploy::write_operator_files(folder, &lock, &roster)?;
        prepare_machines(folder, &roster, &to_start)?;
        return Ok((roster, Vec::new()));
    }
    let processes = Processes::find(folder);
    // A node from an earlier try to add its site may still be running, at that try's addresses.
    let is_elsewhere = |member: &Member| has_moved(member) || old.members.iter().all(|had| had.name != member.name);
    stop(&Vec::from_iter(
        to_start.iter().filter(|member| is_elsewhere(member)).filter_map(|member| processes.of(member)),
    ))?;
    folder.replace(&lock, &folder.cluster_file(), &roster.cluster.to_toml())?;
    let started = start(folder, &lock, &to_start)?;
    write_endpoints(folder, &lock, &roster)?;
    Ok((roster, started))
}

/// Stops the nodes on this machine that the placement in force does not have.
pub fn stop_strays(folder: &Folder, roster: &Roster) -> anyhow::Result<()> {
    let _lock = folder.lock()?;
    if folder.roster()?.cluster.placement_number != roster.cluster.placement_number {
        return Ok(());
    }
    let processes = Processes::find(folder);
    let is_stray = |(name, _): &(&str, Process)| roster.members.iter().all(|member| member.name != *name);
    let (names, strays): (Vec<_>, Vec<_>) = processes.all().filter(is_stray).unzip();
    stop(&strays)?;
    if !names.is_empty() {
        note!("Stopped {}. Their folders in {folder}/nodes are no longer needed.", names.join(", "));
    }
    Ok(())
}

fn start(folder: &Folder, lock: &Lock, members: &[&Member]) -> anyhow::Result<Vec<Child>> {
    let (processes, memory_mib) = (Processes::find(folder), folder.state()?.memory_mib);
    let authority =
        folder.authority_file().map(|_| tidemark_server::Authority::load_or_generate(&folder.tls())).transpose()?;
    let start = |member: &&Member| {
        check_free(member)?;
        if let Some(authority) = &authority {
            authority.issue(&folder.tls().join(&member.name), &member.name, &member.hosts())?;
        }
        note!("Starting {}.", member.name);
        Child::node(folder, lock, &member.name, memory_mib.context("the folder's state has no memory budget")?)
    };
    members.iter().filter(|member| processes.of(member).is_none()).map(start).collect()
}

fn stop(nodes: &[Process]) -> anyhow::Result<()> {
    for signals in [&[Signal::TERM, Signal::CONT][..], &[Signal::KILL]] {
        nodes.iter().try_for_each(|node| signals.iter().try_for_each(|&signal| node.signal(signal)))?;
        wait_until_gone(nodes, STOP_PATIENCE);
    }
    Ok(())
}

/// Only `deploy`'s authority can make a node's certificate, and it is at hand only if the operator's folder has not been moved.
fn prepare_machines(folder: &Folder, roster: &Roster, to_start: &[&Member]) -> anyhow::Result<()> {
    let names = to_start.iter().map(|member| member.name.as_str()).collect::<Vec<_>>().join(", ");
    match folder.path.parent().filter(|out| deploy::is_home_of(out, roster)) {
        Some(out) => {
            deploy::follow_change(out, &roster.cluster, to_start)?;
            if !to_start.is_empty() {
                note!(
                    "Copy the folders of {names} from {}/nodes to their machines, and start them there.",
                    out.display()
                );
            }
        }
        None if to_start.is_empty() => {}
        None => note!(
            "Run `{} deploy {} --out DIR` where the authority is. Then copy the folders of {names} to their machines, and \
             start them there.",
            program(),
            folder.cluster_file().display()
        ),
    }
    Ok(())
}
