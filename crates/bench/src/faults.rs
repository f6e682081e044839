//! Runs the `--fault` commands at their times.

use std::time::Duration;

use anyhow::{Context, Result};
use tidemark_harness::Control;
use tokio::time::Instant;

use crate::options::TimedFault;

/// Returns the faults as they happened: when each was in force, with the nodes by name.
pub async fn inject(control: &Control, faults: &[TimedFault], start: Instant, warmup: u64) -> Result<Vec<TimedFault>> {
    let mut faults = faults.to_vec();
    faults.sort_by(|one, other| one.at.total_cmp(&other.at));
    let mut last_leader = None;
    for fault in &mut faults {
        tokio::time::sleep_until(start + Duration::from_secs_f64((warmup as f64 + fault.at).max(0.0))).await;
        for argument in &mut fault.arguments {
            *argument = name_nodes(control, argument, &mut last_leader).await?;
        }
        control.fault(&fault.arguments).await?;
        fault.at = start.elapsed().as_secs_f64() - warmup as f64;
        eprintln!("{:5.1} s  fault: {}", fault.at, fault.arguments.join(" "));
    }
    Ok(faults)
}

async fn name_nodes(control: &Control, list: &str, last_leader: &mut Option<String>) -> Result<String> {
    let mut names = Vec::new();
    for name in list.split(',') {
        names.push(match name.strip_prefix("leader@") {
            Some(site) => last_leader.insert(control.leader(site).await?).clone(),
            None if name == "last" => last_leader.clone().context("`last` must follow a fault on leader@SITE")?,
            None => name.to_owned(),
        });
    }
    Ok(names.join(","))
}
