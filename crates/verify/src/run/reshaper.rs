//! Changes the placement again and again with `tidemark apply`, beside the faults, and often does not wait for the end.
//!
//! Each change drops the passing copies or fills them again, and draws new loads, a goal and a setting for the lanes. So the
//! order of the sites changes too, and cycles open and close.

use std::path::Path;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use tidemark_harness::Control;
use toml::{Table, Value};

use super::{Run, layout};
use crate::record::{Event, Fragment, Plan, Time};

/// For the last change, when no fault is in force.
const PATIENCE_SECONDS: u64 = 120;

/// Works until the run is stopping, and then puts the first placement back.
pub async fn reshape(run: &Run, control: &Control, mut random: ChaCha8Rng) -> Result<()> {
    let first: Table = std::fs::read_to_string(control.cluster_file())?.parse()?;
    let path = control.dir.join("verify-cluster.toml");
    record_plan(run, &control.cluster_file(), false).await?;
    let mut is_thin = true;
    while !run.is_stopping() {
        write_with_order(draw_file(run, &first, is_thin, &mut random)?, &path).await?;
        let start = record_plan(run, &path, is_thin).await?;
        // The faults may keep it from beginning or from ending. The next change then replaces it, if it can.
        if control.apply(&path, random.random_range(1..=8)).await.is_ok() {
            run.record(&Event::Reshaped(start..run.now()))?;
            run.may_lack_copies.store(is_thin, Ordering::Relaxed);
            is_thin = !is_thin;
        }
        run.pause(Duration::from_millis(random.random_range(0..1500))).await;
    }
    std::fs::write(&path, first.to_string())?;
    // A change that is past its switch cannot be replaced, but it ends by itself.
    let start = record_plan(run, &path, false).await?;
    loop {
        match control.apply(&path, PATIENCE_SECONDS).await {
            Err(_) if run.now() - start < 20 * crate::record::SECOND => {
                tokio::time::sleep(Duration::from_secs(1)).await
            }
            outcome => break outcome.context("cannot put the first placement back")?,
        }
    }
    run.may_lack_copies.store(false, Ordering::Relaxed);
    run.record(&Event::Reshaped(start..run.now()))
}

/// Left to itself, `apply` would keep near the order in force. That changes little, and is not the order that `plan` shows for the file.
async fn write_with_order(mut file: Table, path: &Path) -> Result<()> {
    std::fs::write(path, file.to_string())?;
    let order = Value::try_from(&Control::plan_of(path).await?["order"])?;
    file["settings"].as_table_mut().context("the file has no settings")?.insert("order".into(), order);
    Ok(std::fs::write(path, file.to_string())?)
}

/// Records what the file asks for, before it is applied, and returns the time.
async fn record_plan(run: &Run, file: &Path, lacks_passing_copies: bool) -> Result<Time> {
    let plan = Control::plan_of(file).await?;
    let peers = |one: &Fragment| {
        Ok((one.table.clone(), one.owner.clone(), layout::eager_peers(&run.layout.sites, &plan, one)?))
    };
    let eager_peers = run.layout.fragments.iter().chain(&run.layout.counters).map(peers).collect::<Result<_>>()?;
    run.may_lack_copies.fetch_or(lacks_passing_copies, Ordering::Relaxed);
    let tried_at = run.now();
    run.record(&Event::Plan(Plan { tried_at, lacks_passing_copies, eager_peers }))?;
    Ok(tried_at)
}

fn draw_file(run: &Run, first: &Table, is_thin: bool, random: &mut ChaCha8Rng) -> Result<Table> {
    let (mut file, sites) = (first.clone(), &run.layout.sites);
    let loads = sites.iter().map(|site| (site.clone(), Value::Float(10f64.powi(random.random_range(0..4)))));
    file.insert("load".into(), Value::Table(loads.collect()));
    let settings = file.get_mut("settings").and_then(Value::as_table_mut).context("the file has no settings")?;
    settings.remove("order");
    for (key, values) in [("plan", &["paper", "short-waits"][..]), ("lanes", &["auto", "on", "off"])] {
        settings.insert(key.into(), (*values.choose(random).expect("there are some")).into());
    }
    if settings["lanes"].as_str() == Some("off") {
        settings.remove("outages");
    }
    for fragment in run.layout.fragments.iter().filter(|fragment| is_thin && !fragment.passing_copies.is_empty()) {
        let is_passing = |name: &Value| fragment.passing_copies.iter().any(|&site| name.as_str() == Some(&sites[site]));
        let holders = file["copies"][&fragment.table][&fragment.owner].as_array_mut();
        holders.context("the file has no list of holders")?.retain(|name| !is_passing(name));
    }
    Ok(file)
}
