//! Sends a login that prefers the site's leader on to its next host, unless that would leave it with none.
//!
//! JDBC takes a refusal for a dead host, and does not ask that one again for ten seconds. So a program that has just found the leader
//! here may ask no other node, whichever leads by now. Its logins are taken until it would.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidemark_core::Leadership;
use tokio::time::timeout;

use crate::Backend;
use crate::settings::is_sign_of_jdbc;

const ELECTION_WAIT: Duration = Duration::from_secs(1);
/// The driver's `hostRecheckSeconds`, and a little more.
const JDBC_REMEMBERS_FOR: Duration = Duration::from_secs(11);

#[derive(Default)]
pub struct Redirection {
    /// When JDBC last came here and knew of no better node.
    jdbc_found_at: Mutex<Option<Instant>>,
}

impl Redirection {
    /// For a login with these `parameters`, which prefers the leader.
    pub async fn sends_on(&self, parameters: &BTreeMap<String, String>, backend: &dyn Backend) -> bool {
        let is_led_elsewhere = is_led_elsewhere(backend).await;
        if !parameters.iter().any(|(name, value)| is_sign_of_jdbc(name, value)) {
            return is_led_elsewhere;
        }
        let mut found_at = self.jdbc_found_at.lock();
        if !is_led_elsewhere {
            *found_at = Some(Instant::now());
        }
        found_at.is_none_or(|at| at.elapsed() >= JDBC_REMEMBERS_FOR)
    }
}

/// Clients come back just when their leader is lost, so this waits for an election. A node that then knows of no leader
/// takes them, since it can still read.
async fn is_led_elsewhere(backend: &dyn Backend) -> bool {
    let elected = async {
        loop {
            match backend.leadership().await {
                Ok(Leadership::Unknown) => tokio::time::sleep(ELECTION_WAIT / 20).await,
                known => return known == Ok(Leadership::Elsewhere),
            }
        }
    };
    timeout(ELECTION_WAIT, elected).await.unwrap_or(false)
}
