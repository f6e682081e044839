//! How a member that has restarted or fallen behind comes back: it joins as [`super::recovery`] allows, and takes a
//! snapshot if the leader's log no longer reaches it.

use raft::{INVALID_ID, StateRole};
use tidemark_base::{Moment, NodeId};

use super::wire::{Letter, RaftMessage};
use super::{Consensus, Incarnation, raft_id};
use crate::{EntryId, LogIndex, Output, Term};

impl Consensus {
    /// Tells `member`, which may be this node, that `entry` was proposed after it started and is committed.
    pub fn admit(&mut self, member: u8, incarnation: Incarnation, entry: EntryId) {
        if incarnation == self.incarnation() {
            self.handle_admitted(entry);
        } else if self.members.incarnation_of(member) == Some(incarnation) {
            self.send(member, Letter::Admitted(entry));
        }
    }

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

    pub(super) fn recover(&mut self, now: Moment) {
        if self.is_voter() {
            return;
        }
        if let Some(term) = self.recovery.consult(self.condition(), &self.members) {
            tracing::info!("a majority has restarted, and every member has been heard: the most advanced may lead");
            self.join(term);
            self.campaign_soon(now, self.node.member);
        }
        let log = &self.raft.raft.raft_log;
        let synced = EntryId { term: Term(log.term(log.persisted).unwrap_or(0)), index: LogIndex(log.persisted) };
        self.recovery.note_synced(synced);
    }

    pub(super) fn handle_admitted(&mut self, entry: EntryId) {
        if !self.recovery.has_joined() {
            self.join(entry.term);
        }
        self.recovery.admit(entry);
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

    /// Starts to take part, in no term before `term`. It may have voted in that one and forgotten, so it does not again.
    fn join(&mut self, term: Term) {
        let raft = &mut self.raft.raft;
        raft.become_follower(raft.term.max(term.0), INVALID_ID);
        if raft.vote == INVALID_ID && raft.term > 0 {
            raft.vote = raft.id;
        }
    }
}
