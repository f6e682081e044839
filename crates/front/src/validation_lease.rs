//! Keeps the validation of a new unique index going for as long as its session lives, and clears it away afterwards.
//!
//! While it is being validated an index refuses some writes, so it must not outlast a node that dies. Its session
//! therefore renews a lease, and any node that may change the schema ends a validation whose lease has run out.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_core::{Outcome, Refusal};
use tidemark_sql::{Validation, ValidationStep};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::Backend;
use crate::upkeep::Chore;

use tidemark_session::validation_step;

const RENEW_INTERVAL: Duration = Duration::from_secs(2);
/// A lease that is the same at this many looks in a row belongs to a session that is gone. They are counted, and not timed, so
/// that a node which was itself paused ends nothing.
const UNCHANGED_LOOKS_MAX: u32 = 4;
/// The first few may be only a failover or a pause.
const REFUSALS_MAX: usize = 4;

/// Dropping it ends the validation, however the transaction or the connection ends.
pub struct Lease {
    /// Those since the last renewal that reached every site.
    refusals: Arc<Mutex<Vec<Refusal>>>,
    held: Option<oneshot::Sender<()>>,
    keeper: JoinHandle<()>,
}

impl Lease {
    pub fn start(index: Validation, backend: Arc<dyn Backend>) -> Self {
        let ((held, mut dropped), refusals) = (oneshot::channel(), Arc::<Mutex<Vec<_>>>::default());
        let noted = refusals.clone();
        let keeper = tokio::spawn(async move {
            while timeout(RENEW_INTERVAL, &mut dropped).await.is_err() {
                let refusal = match backend.run(&validation_step(&index, ValidationStep::Renew)).await {
                    Outcome::Refused(refusal) => Some(refusal),
                    Outcome::Finished(done) => (!done.absent.is_empty()).then_some(Refusal::SitesAway(done.absent)),
                    Outcome::Unknown => continue,
                };
                let mut noted = noted.lock();
                match refusal {
                    Some(refusal) if noted.len() < REFUSALS_MAX => noted.push(refusal),
                    Some(_) => {}
                    None => noted.clear(),
                }
            }
            backend.run(&validation_step(&index, ValidationStep::End)).await;
        });
        Self { refusals, held: Some(held), keeper }
    }

    /// Why it cannot be renewed, or which sites are away, whose verdicts will not come either.
    pub fn refusal(&self) -> Option<Refusal> {
        self.refusals.lock().get(REFUSALS_MAX - 1).cloned()
    }

    /// As dropping it, but waits until the validation has ended or must be left to run out.
    pub async fn end(&mut self) {
        self.held = None;
        let _ = (&mut self.keeper).await;
    }
}

/// Ends the validations whose sessions are gone. Never returns.
pub async fn end_abandoned_validations(backend: Arc<dyn Backend>) {
    let mut upkeep = Chore::new("end the validation of a dead session");
    let mut seen: Vec<(Validation, u32)> = Vec::new();
    loop {
        // At random, so that seldom do two nodes end the same one.
        sleep(RENEW_INTERVAL.mul_f64(rand::random_range(1.0..1.5))).await;
        if backend.view().is_none_or(|view| !view.plan().may_administer(view.site())) {
            continue;
        }
        let before = std::mem::take(&mut seen);
        for index in backend.list(Validation::all) {
            let looks = before.iter().find(|(earlier, _)| *earlier == index).map_or(0, |(_, looks)| looks + 1);
            if looks >= UNCHANGED_LOOKS_MAX {
                upkeep.run_program(&validation_step(&index, ValidationStep::Expire), &*backend).await;
            }
            seen.push((index, looks));
        }
    }
}
