//! Ends the [claims on rows](tidemark_sql::claims) of transactions whose nodes have gone.
//!
//! Each node watches the leases by its own clock. It starts again whenever the leader does not answer, since
//! nobody can renew a lease while there is no leader.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidemark_core::Outcome;
use tidemark_executor::{Call, Input, Program, Statement};
use tidemark_sql::claims::{Upkeep, claimants};

use crate::Backend;
use crate::looks::{look_in_background, next_look};

const LOOK_INTERVAL: Duration = Duration::from_secs(2);
/// A lease is renewed about once between two looks.
const LOOKS_IN_VAIN_MAX: u32 = 5;

/// Never returns.
pub async fn expire_claims(backend: Arc<dyn Backend>) {
    // For each claimant, its last renewal, and how many looks have found no other.
    let mut watched = BTreeMap::new();
    loop {
        next_look(LOOK_INTERVAL).await;
        let Some(found) = look_in_background(&backend, claimants).await else { continue };
        watched.retain(|id, (renewed_at, _)| found.get(id).is_some_and(|it| it.renewed_at == *renewed_at));
        if !watched.is_empty() && !matches!(backend.run(&Program::empty()).await, Outcome::Finished(_)) {
            watched.clear();
        }
        for (id, claimant) in found {
            let (_, looks) = watched.entry(id).or_insert((claimant.renewed_at, 0));
            *looks += 1;
            if *looks > LOOKS_IN_VAIN_MAX {
                let input = Input::RowClaims(Box::new(Upkeep::Expire(id, claimant)));
                backend.run(&Program::of(Call::new(Statement::plain(""), input))).await;
            }
        }
    }
}
