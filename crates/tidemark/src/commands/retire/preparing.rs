//! Has the survivors index the lost sites' request ids before those sites are removed.
//!
//! From the removal on, an heir seeks each id of its own among them. That is right without the index too, but slow.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tidemark_base::Heirs;

use super::{POLL_INTERVAL, list};
use crate::output::note;
use crate::survey::{Member, Roster, ask_each};

/// How long a node that was at work may go unheard. One that has stopped catches up on the index before it serves again.
const PATIENCE: Duration = Duration::from_secs(10);
/// Each question is a line in the node's audit log.
const POLL_INTERVAL_MAX: Duration = Duration::from_secs(2);

/// Says whether it has had to wait, so that the cluster may have gone on meanwhile.
pub async fn index_request_ids(survivors: &Roster, heirs: &Heirs) -> bool {
    let (start, mut at_work, mut has_waited) = (Instant::now(), BTreeMap::new(), false);
    loop {
        let ask = |member: Member| {
            let (cluster_id, heirs) = (survivors.cluster.id.clone(), heirs.clone());
            async move { (member.admin.prepare_loss(cluster_id.as_deref(), &heirs).await, member.name) }
        };
        for (answer, node) in ask_each(&survivors.members, ask).await {
            match answer {
                Ok(true) => _ = at_work.insert(node, Instant::now()),
                Ok(false) => _ = at_work.remove(&node),
                Err(_) => at_work.retain(|other, heard_at| *other != node || heard_at.elapsed() < PATIENCE),
            }
        }
        if at_work.is_empty() {
            return has_waited;
        }
        if !std::mem::replace(&mut has_waited, true) {
            note!("Indexing the request ids of {} at {}.", list(heirs.keys()), list(at_work.keys()));
        }
        tokio::time::sleep((start.elapsed() / 20).clamp(POLL_INTERVAL / 4, POLL_INTERVAL_MAX)).await;
    }
}
