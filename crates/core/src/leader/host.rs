//! What the node lends to its leader.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_base::Moment;

use crate::Output;
use crate::network_time::NetworkTime;
use crate::read::MemberSight;
use crate::replica::Replica;

/// The rest of the node, as the leader needs it for one call.
pub(crate) struct Host<'a> {
    pub now: Moment,
    pub time: NetworkTime,
    pub replica: &'a Replica,
    /// What each other member last said that its reads see.
    pub members_sight: &'a BTreeMap<u8, MemberSight>,
    pub can_propose: bool,
    /// When a majority of the site last showed that it is there.
    pub majority_at: Moment,
    /// Too much is on its way through the log, so nothing more should be taken on.
    pub is_congested: bool,
    pub is_disk_full: bool,
    /// See [`crate::node::clearance`].
    pub is_cleared: bool,
    pub is_thread_busy: bool,
    /// The length of its [cycles](crate::node::resting), or zero if it is not working in any.
    pub cycle: Duration,
    /// The least time between two log entries, at the present load.
    pub entry_interval: Duration,
    pub outputs: &'a mut Vec<Output>,
}
