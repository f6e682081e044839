//! How edits of the members' cluster files change the site's [`Conduct`].
//!
//! Each leader logs the conduct of its tenure. That is the one that the log already has, unless most of the members' files agree on
//! another. So neither a failover nor one node's file changes what the site does.

use tidemark_base::{Moment, Stage};
use tidemark_wire::conduct::Conduct;

use super::Node;

impl Node {
    /// A member that has fallen silent may have been given another file since, so it does not count.
    pub(super) fn conduct_of_most_files(&self, now: Moment) -> Option<&Conduct> {
        let (placement, timeouts) = (self.context.placement(), &self.context.tuning.timeouts);
        let heard = self.members_files.values().filter(|(at, _)| now.since(*at) < timeouts.wait_max);
        let files = heard.map(|(_, file)| &**file).chain([self.context.conduct_in_file()]);
        let half = placement.nodes(self.id.site).len() / 2;
        let most = files.clone().find(|&file| files.clone().filter(|&other| other == file).count() > half);
        most.filter(|it| it.placement == placement.spec().number && self.context.stage() == Stage::Settled)
    }

    /// A tenure has one conduct, so a new one takes an election.
    pub(super) fn hear_file(&mut self, now: Moment, member: u8, file: Box<Conduct>) {
        self.members_files.insert(member, (now, file));
        let (Some(leader), Some(wanted)) = (&self.leader, self.conduct_of_most_files(now)) else { return };
        if leader.context().going_by(wanted).is_some() && self.consensus.is_leader() {
            tracing::info!(
                "most of this site's nodes have a cluster file with other settings; standing again, to go by those"
            );
            self.consensus.step_down(now);
        }
    }
}
