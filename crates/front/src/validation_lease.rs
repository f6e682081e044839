//! Keeps the validation of a new unique index going for as long as its session lives, and clears it away afterwards.
//!
//! While it is being validated an index refuses some writes, so it must not outlast a node that dies. Its session
//! therefore renews a lease in the catalog, and any node ends a validation whose lease has run out.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_base::{Moment, Position};
use tidemark_core::{Outcome, Refusal};
use tidemark_sql::{Validation, ValidationStep};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::Backend;

use tidemark_session::validation_step;

const RENEW_INTERVAL: Duration = Duration::from_secs(2);
/// A lease that has not been written for this long belongs to a session that is gone.
const LEASE: Duration = Duration::from_secs(8);
/// One refusal may be only a failover.
const REFUSALS_MAX: usize = 2;

/// Dropping it ends the validation, however the transaction or the connection ends.
pub struct Lease {
    /// Those since the last renewal.
    refusals: Arc<Mutex<Vec<Refusal>>>,
    held: oneshot::Sender<()>,
    keeper: JoinHandle<()>,
}

impl Lease {
    pub fn start(index: Validation, backend: Arc<dyn Backend>) -> Self {
        let ((held, mut dropped), refusals) = (oneshot::channel(), Arc::<Mutex<Vec<_>>>::default());
        let noted = refusals.clone();
        let keeper = tokio::spawn(async move {
            while timeout(RENEW_INTERVAL, &mut dropped).await.is_err() {
                match backend.run(&validation_step(&index, ValidationStep::Renew)).await {
                    Outcome::Refused(refusal) if noted.lock().len() < REFUSALS_MAX => noted.lock().push(refusal),
                    Outcome::Finished(_) => noted.lock().clear(),
                    Outcome::Refused(_) | Outcome::Unknown => {}
                }
            }
            backend.run(&validation_step(&index, ValidationStep::End)).await;
        });
        Self { refusals, held, keeper }
    }

    /// Why it cannot be renewed: most likely a site is away, whose verdict would not come either.
    pub fn refusal(&self) -> Option<Refusal> {
        self.refusals.lock().get(REFUSALS_MAX - 1).cloned()
    }

    /// As dropping it, but waits until the validation has ended or must be left to run out.
    pub async fn end(self) {
        drop(self.held);
        let _ = self.keeper.await;
    }
}

/// Ends the validations whose sessions are gone. Never returns.
pub async fn end_abandoned_validations(backend: Arc<dyn Backend>) {
    let mut since: Vec<(Position, Moment)> = Vec::new();
    loop {
        // At random, so that seldom do two nodes end the same one.
        sleep(RENEW_INTERVAL.mul_f64(rand::random_range(0.5..1.5))).await;
        let (before, now) = (std::mem::take(&mut since), backend.now());
        for (index, written) in backend.list(Validation::all) {
            let seen = before.iter().find(|(position, _)| *position == written).map_or(now, |&(_, seen)| seen);
            since.push((written, seen));
            if now.since(seen) >= LEASE {
                backend.run(&validation_step(&index, ValidationStep::End)).await;
            }
        }
    }
}
