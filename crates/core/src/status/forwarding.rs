//! The transactions that a node has sent to other sites, and has taken from them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ForwardingStatus {
    pub sent_open: usize,
    pub hosted_open: usize,
    /// By the site where they ran, since the node started. A block counts once for each trip.
    pub sent: BTreeMap<String, u64>,
    /// Likewise by the site that they came from.
    pub hosted: BTreeMap<String, u64>,
}
