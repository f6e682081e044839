//! How a member that has restarted or fallen behind comes back: it joins as [`super::recovery`] allows, and takes a
//! snapshot if the leader's log no longer reaches it.

use raft::{INVALID_ID, StateRole};
use tidemark_base::NodeId;

use super::wire::{Letter, RaftMessage};
use super::{Consensus, raft_id};
use crate::{EntryId, LogIndex, Output, Term};

impl Consensus {
    pub fn wants_snapshot(&self, applied: LogIndex) -> bool {
        self.is_fetching_snapshot && !self.is_leader() && applied.0 > self.raft.raft.raft_log.committed
    }

    pub fn snapshot_failed(&mut self) {
        self.is_fetching_snapshot = false;
    }

    /// The store now holds everything up to `applied`, which is past all that this node knew to be committed.
    pub fn snapshot_installed(&mut self, applied: EntryId) {
        self.is_fetching_snapshot = false;
        let raft = &mut self.raft.raft;
        if raft.state != StateRole::Follower || raft.term < applied.term.0 {
            raft.become_follower(raft.term.max(applied.term.0), INVALID_ID);
        }
        let snapshot = raft.store().snapshot_at(applied);
        raft.restore(snapshot);
    }

    /// What a member acknowledged before it restarted, it may no longer have.
    pub(super) fn forget_progress(&mut self, member: u8) {
        let next = self.raft.raft.raft_log.last_index() + 1;
        let progress = self.raft.raft.mut_prs().get_mut(raft_id(member)).expect("every member has a progress");
        progress.matched = 0;
        progress.become_probe();
        progress.next_idx = next;
    }

    /// Tells each member that needs entries from before the log's start where the log starts.
    pub(super) fn offer_snapshots(&mut self) {
        let base = self.raft.store().trimmed();
        for member in self.members.others() {
            if self.raft.raft.prs().get(raft_id(member)).is_some_and(|progress| progress.next_idx <= base.index.0) {
                self.send(member, Letter::Trimmed { term: self.term(), base });
            }
        }
    }

    /// Answers as to an empty append at `base`, which puts the leader right if this node is not so far behind after all.
    pub(super) fn handle_trimmed(&mut self, member: u8, term: Term, base: EntryId) {
        self.handle_raft(member, RaftMessage::empty_append(term, base));
        let is_behind = self.raft.raft.raft_log.committed < base.index.0;
        if is_behind && self.leader() == Some(member) && !std::mem::replace(&mut self.is_fetching_snapshot, true) {
            self.outbox.push(Output::FetchSnapshot { from: NodeId { member, ..self.node } });
        }
    }
}
