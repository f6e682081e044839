//! How a member that has restarted or fallen behind comes back: it joins as [`crate::recovery`] allows, and takes a
//! snapshot if the leader's log no longer reaches it.

use std::time::Duration;

use minicbor::{Decode, Encode};
use raft::{INVALID_ID, StateRole};
use tidemark_base::Moment;

use crate::wire::{Message, RaftMessage};
use crate::{Consensus, EntryId, LogId, LogIndex, Term, raft_id};

/// What a member says of its store. From this the others tell who can lead, and whose snapshot would be of use.
#[derive(Clone, Copy, Debug, Default, Encode, Decode)]
pub struct StoreCondition {
    /// False from when the store is found damaged until it has been rebuilt, and whenever it needs a snapshot.
    #[n(0)]
    pub is_usable: bool,
    /// The last entry whose effects it holds.
    #[n(1)]
    pub stored: LogIndex,
    /// The entry that a snapshot of it would reach. `None` while it must not be copied.
    #[n(2)]
    pub offers: Option<LogIndex>,
    /// The committed entry that a snapshot for it must reach, if it needs one.
    #[n(3)]
    pub needs: Option<EntryId>,
    /// Whether its log ends before the leader's begins, so that it can acknowledge nothing until it has that snapshot.
    #[n(4)]
    pub is_behind_leader: bool,
    /// For how long it has been writing one batch that another member has finished.
    #[n(5)]
    pub stalled_for: Duration,
    /// Whether it has lately spent most of its time so.
    #[cbor(n(6), default)]
    pub is_slow: bool,
    /// Set while it builds an index that the site needs, or is about to. Until then it runs some transactions slowly.
    #[n(7)]
    pub is_indexing: Option<()>,
}

impl Consensus {
    /// The entry that a snapshot must reach, if a store that has `applied` this much can go no further from the log:
    /// either because the leader's log starts too late for this node's, or because this node's does for its store.
    pub fn snapshot_needed(&self, applied: LogIndex) -> Option<EntryId> {
        self.missed_base().or(Some(self.log_readable_after())).filter(|entry| entry.index > applied)
    }

    /// Where the leader's log starts, if this node's ends before that.
    pub fn missed_base(&self) -> Option<EntryId> {
        self.leader_base.filter(|base| base.index.0 > self.raft.raft.raft_log.committed)
    }

    /// For how long this node has known of a committed entry that its log lacks.
    pub fn trails_by(&self, now: Moment) -> Duration {
        self.trail.length(now, LogIndex(self.raft.raft.raft_log.committed))
    }

    /// The id of this node's group, once it knows that.
    pub fn log_id(&self) -> Option<LogId> {
        self.recovery.state().log_id
    }

    /// A store can catch up from this node's log if it has applied this entry.
    pub fn log_readable_after(&self) -> EntryId {
        self.raft.store().readable_after()
    }

    /// The other members that are within reach, with what each says of its store.
    pub fn stores_in_reach(&self, now: Moment) -> impl Iterator<Item = (u8, StoreCondition)> {
        let in_reach = self.members.others().filter(move |&member| self.members.is_reachable(now, member));
        in_reach.filter_map(|member| Some((member, self.store_of(member)?)))
    }

    /// What `member`, which may be this node, last said of its store. A disk from another group is ignored: its entries
    /// may have the same terms and indexes as this group's.
    pub fn store_of(&self, member: u8) -> Option<StoreCondition> {
        if member == self.config.member {
            return Some(self.store);
        }
        let condition = self.members.condition(member)?;
        (condition.report.state.log_id == self.log_id() && !self.has_forked_from(&condition.report))
            .then_some(condition.store)
    }

    /// Takes another member's word that `entry` is committed. Two logs that share an entry share all before it, so this
    /// is safe even for a node that has yet to join.
    pub fn learn_committed(&mut self, entry: EntryId) {
        if entry.term > Term(0) && !self.is_leader() {
            self.raft.raft.raft_log.maybe_commit(entry.index.0, entry.term.0);
        }
    }

    /// The node has a new store, which holds everything up to `applied`. If the log does not lead up to that entry, it
    /// is discarded, and goes on from there.
    pub fn store_replaced(&mut self, applied: EntryId) {
        let raft = &mut self.raft.raft;
        if applied.index.0 <= raft.raft_log.committed {
            return;
        }
        if raft.state != StateRole::Follower || raft.term < applied.term.0 {
            raft.become_follower(raft.term.max(applied.term.0), INVALID_ID);
        }
        let snapshot = raft.store().snapshot_at(applied);
        raft.restore(snapshot);
        assert_eq!(raft.raft_log.committed, applied.index.0, "Raft goes on from the snapshot");
    }

    /// Ends this node's term as leader, and has it stand again.
    pub fn step_down(&mut self, now: Moment) {
        self.raft.raft.become_follower(self.raft.raft.term, INVALID_ID);
        self.campaign_soon(now, 0);
    }

    /// What a member acknowledged before it restarted, it may no longer have.
    pub(crate) fn forget_progress(&mut self, member: u8) {
        let next = self.raft.raft.raft_log.last_index() + 1;
        let progress = self.raft.raft.mut_prs().get_mut(raft_id(member)).expect("every member has a progress");
        progress.matched = 0;
        progress.become_probe();
        progress.next_idx = next;
    }

    /// Tells each member that needs entries from before the log's start where the log starts.
    pub(crate) fn offer_snapshots(&mut self) {
        let base = self.raft.store().trimmed();
        for member in self.members.others() {
            if self.raft.raft.prs().get(raft_id(member)).is_some_and(|progress| progress.next_idx <= base.index.0) {
                self.send(member, Message::Trimmed { term: self.term(), base });
            }
        }
    }

    /// Answers as to an empty append at `base`, which puts the leader right if this node is not so far behind after all.
    pub(crate) fn handle_trimmed(&mut self, member: u8, term: Term, base: EntryId) {
        self.handle_raft(member, RaftMessage::empty_append(term, base));
        if self.leader() == Some(member) {
            self.leader_base = Some(base);
            // A node that has missed the group's very first entries does not know its id, and could trust no snapshot.
            if let Some(log_id) = self.members.condition(member).and_then(|it| it.report.state.log_id) {
                let _ = self.recovery.identify(log_id);
            }
        }
    }
}
