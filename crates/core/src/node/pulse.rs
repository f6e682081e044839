//! What a node tells its driver's flight recorder, and operators who ask what is running.

use tidemark_base::Moment;

use super::Node;
use crate::{Pulse, Waits};

impl Node {
    pub fn waits(&self) -> Waits {
        let led = self.leader.as_ref().map(|leader| leader.waits());
        Waits {
            own: self.gateway.waits(self.id.member),
            led: led.unwrap_or_default(),
            forwarded: self.outbound.waits().collect(),
        }
    }

    /// By the runs on its own thread since it began to lead, in the units of [`tidemark_base::Access::spend`].
    pub fn work_done(&self) -> u64 {
        self.leader.as_ref().map_or(0, |leader| leader.work_done())
    }

    pub fn pulse(&self, now: Moment) -> Pulse {
        let (placement, tuning) = (self.context.placement(), &self.context.tuning);
        let mut pulse = Pulse {
            clock_lag: self.time.at(now).since(self.replica.view.position().tick),
            transactions: self.gateway.open_count(),
            ..Pulse::default()
        };
        // An answer may wait for a heartbeat at each end, and between followers or sites for two.
        let overdue = |answered_at: Moment, heartbeats: u32| {
            let silence = now.since(answered_at);
            silence.checked_sub(heartbeats * tuning.timeouts.heartbeat).filter(|_| silence < tuning.upkeep.window)
        };
        let members = placement.nodes(self.id.site).filter(|&node| node != self.id);
        let usual =
            |member| if [Some(member), Some(self.id.member)].contains(&self.consensus.leader()) { 2 } else { 4 };
        let members = members
            .filter_map(|node| Some((overdue(self.consensus.answered_at(node.member)?, usual(node.member))?, node)));
        let member = members.max().map(|(overdue, node)| (placement.node_name(node), overdue));
        let sites = self.leader.as_ref().map(|leader| leader.take_pulse(now, &mut pulse)).into_iter().flatten();
        let site = sites.filter_map(|(site, answered_at)| Some((overdue(answered_at, 4)?, site))).max();
        let site = site.map(|(overdue, site)| (placement.site_name(site).to_owned(), overdue));
        Pulse { overdue_peer: member.into_iter().chain(site).max_by_key(|(_, overdue)| *overdue), ..pulse }
    }
}
