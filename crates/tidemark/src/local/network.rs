//! Puts network faults in force.
//!
//! The faults file is the truth. A node reads it when it starts and when it is resumed, so only running nodes need
//! telling. They ignore older revisions, so the telling needs no lock.

use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use tidemark_server::Faults;

use crate::local::{Condition, Folder, Processes};
use crate::output::note;
use crate::survey::{Roster, ask_each};

/// How long a node may take to answer. One that is still opening its data does not listen yet.
const PATIENCE: Duration = Duration::from_secs(60);

pub async fn change_faults(folder: &Folder, roster: &Roster, change: impl FnOnce(&mut Faults)) -> anyhow::Result<()> {
    if folder.state()?.is_deployed {
        return change_deployed(folder, roster, change).await;
    }
    let lock = folder.lock()?;
    let mut faults = Faults::load(&folder.faults_file())?;
    change(&mut faults);
    faults.revision += 1;
    faults.save(&folder.faults_file())?;
    let processes = Processes::find(folder);
    drop(lock);

    let start = Instant::now();
    let told = ask_each(&roster.members, |member| {
        let (faults, process) = (faults.clone(), processes.of(&member));
        async move {
            while process.is_some_and(|process| process.condition() == Condition::Running) {
                let outcome = member.admin.set_faults(&faults).await;
                if outcome.is_ok() || start.elapsed() > PATIENCE {
                    return outcome.with_context(|| format!("{} has not taken the change; try again", member.name));
                }
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            Ok(())
        }
    });
    told.await.into_iter().collect()
}

/// Each node has a file of its own, and there may be several operators, so the newest faults at any node are the truth.
async fn change_deployed(folder: &Folder, roster: &Roster, change: impl FnOnce(&mut Faults)) -> anyhow::Result<()> {
    let _lock = folder.lock()?;
    let mut faults = Faults::load(&folder.faults_file())?;
    let mut reached = Vec::new();
    let answers = ask_each(&roster.members, |member| async move { member.admin.faults().await }).await;
    for (member, answer) in roster.members.iter().zip(answers) {
        match answer {
            Ok(theirs) => {
                faults = std::cmp::max_by_key(theirs, faults, |faults| faults.revision);
                reached.push(member);
            }
            Err(error) => {
                note!("warning: {} keeps the faults that it has until this is run again: {error:#}", member.name)
            }
        }
    }
    if reached.is_empty() {
        bail!("no node answers; see `{}`", folder.command("status"));
    }
    change(&mut faults);
    faults.revision += 1;
    let told = ask_each(reached, |member| {
        let faults = faults.clone();
        let context = format!("{} has not taken the change; was it deployed with --inject-faults?", member.name);
        async move { member.admin.set_faults(&faults).await.context(context) }
    });
    told.await.into_iter().collect::<anyhow::Result<()>>()?;
    faults.save(&folder.faults_file())
}
