//! Ends the [claims on rows](tidemark_sql::claims) of transactions whose nodes have gone.
//!
//! Each node watches the leases by its own clock. It starts again whenever the leader does not answer, since
//! nobody can renew a lease while there is no leader.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidemark_core::Outcome;
use tidemark_executor::{Call, Input, Program, Statement};
use tidemark_sql::claims::{UPKEEP_BYTES_MAX, Upkeep, claimants};

use crate::Backend;
use crate::looks::{look_in_background, next_look};
use crate::upkeep::Chore;

const LOOK_INTERVAL: Duration = Duration::from_secs(2);
/// A lease is renewed about once between two looks.
const LOOKS_IN_VAIN_MAX: u32 = 5;
/// A node that dies may leave thousands of claimants, and a commit for each would take too long.
const EXPIRIES_PER_COMMIT_MAX: usize = 256;

/// Never returns.
pub async fn expire_claims(backend: Arc<dyn Backend>) {
    // For each claimant, its last renewal, and how many looks have found no other.
    let mut watched = BTreeMap::new();
    let mut upkeep = Chore::new("end the claims of dead sessions");
    loop {
        next_look(LOOK_INTERVAL).await;
        let Some(found) = look_in_background(&backend, claimants).await else { continue };
        watched.retain(|id, (renewed_at, _)| found.get(id).is_some_and(|it| it.renewed_at == *renewed_at));
        if !watched.is_empty() && !matches!(backend.run(&Program::empty()).await, Outcome::Finished(_)) {
            watched.clear();
        }
        let mut due = Vec::new();
        for (id, claimant) in found {
            let (_, looks) = watched.entry(id).or_insert((claimant.renewed_at, 0));
            *looks += 1;
            if *looks > LOOKS_IN_VAIN_MAX {
                due.extend(Upkeep::expiries(id, claimant));
            }
        }
        let mut due = due.into_iter().peekable();
        while due.peek().is_some() {
            let (mut program, mut bytes) = (Program::empty(), 0);
            while bytes < UPKEEP_BYTES_MAX
                && program.calls.len() < EXPIRIES_PER_COMMIT_MAX
                && let Some(expiry) = due.next()
            {
                bytes += expiry.footprint();
                program.calls.push(Call::new(Statement::plain(""), Input::RowClaims(Box::new(expiry))));
            }
            upkeep.run_program(&Program { commit: true, ..program }, &*backend).await;
        }
    }
}
