//! Deletes the rows that are left over from [`notifications`], from [`temporary`] tables and from dead holders of [`advisory`] locks.

use std::sync::Arc;
use std::time::Duration;

use tidemark_executor::Input;
use tidemark_sql::{advisory, notifications, temporary};

use crate::Backend;
use crate::looks::{look_in_background, next_look};
use crate::upkeep::Chore;

const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
/// Several nodes need not sweep the same rows, so each looks this many intervals after the last time, at random.
const SWEEP_INTERVALS: std::ops::Range<u32> = 2..8;
/// That reads every holder, and finds only those that have been dead for many minutes.
const SWEEPS_PER_SWEEP_OF_HOLDERS: u32 = 12;

/// Never returns.
pub async fn sweep_notifications(backend: Arc<dyn Backend>) {
    let mut upkeep = Chore::new("delete old notifications");
    loop {
        next_sweep().await;
        while let Some(keys) = look_in_background(&backend, notifications::unswept).await.filter(|it| !it.is_empty()) {
            let is_last = keys.len() < notifications::SWEPT_ROWS_MAX;
            if !upkeep.run(Input::Sweep(keys), &*backend).await || is_last {
                break;
            }
        }
    }
}

/// Never returns.
pub async fn sweep_rooms(backend: Arc<dyn Backend>) {
    let mut upkeep = Chore::new("delete the rows of temporary tables");
    loop {
        next_sweep().await;
        let mut last = None;
        while let Some(keys) = look_in_background(&backend, move |it| temporary::unswept(last.as_ref(), it)).await {
            last = keys.last().cloned();
            if keys.is_empty() || !upkeep.run(Input::Sweep(keys), &*backend).await {
                break;
            }
        }
    }
}

/// Never returns.
pub async fn sweep_holders(backend: Arc<dyn Backend>) {
    let mut upkeep = Chore::new("delete the locks of dead sessions");
    loop {
        for _ in 0..SWEEPS_PER_SWEEP_OF_HOLDERS {
            next_sweep().await;
        }
        let Some(now) = backend.view().map(|view| view.position().tick) else { continue };
        while let Some(keys) = look_in_background(&backend, move |it| advisory::unswept(now, it)).await {
            if keys.is_empty() || !upkeep.run(Input::Sweep(keys), &*backend).await {
                break;
            }
            // A leader of format 12 deletes none.
            next_look(SWEEP_INTERVAL).await;
        }
    }
}

async fn next_sweep() {
    for _ in 0..rand::random_range(SWEEP_INTERVALS) {
        next_look(SWEEP_INTERVAL).await;
    }
}
