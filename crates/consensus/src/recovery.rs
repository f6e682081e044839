//! The restart rule. Raft assumes that a node remembers its votes and the entries that it acknowledged. But a node
//! cannot tell a current disk from an old, an empty or a foreign one. So after every start it takes no part in Raft
//! until other members have vouched for it, in one of three ways.
//!
//! **Admission.** A leader commits an entry that it proposed after hearing from this incarnation. The node is silent
//! meanwhile, so a majority without it holds that entry. No candidate that the node voted for and forgot can win any
//! more, since that majority will refuse it; and a deposed leader could not have committed the entry. The node then
//! follows, in that term or later, and votes once it holds the entry, and with it all that it ever acknowledged.
//!
//! **A census.** If too few voters are left to commit anything, the node waits to hear from every member, and
//! [`census`](crate::census) decides whether the most advanced of their logs can be trusted to hold every committed
//! entry. If so, the node takes the latest term that anyone has, votes only for a log at least as advanced as that
//! best one, and is an ordinary voter once its own is.
//!
//! **A graceful stop**, in a group of three. A voter that is stopping leaves Raft, and tells one other member its
//! [`FinalState`]. That member keeps it in memory, and gives it to the next incarnation and to no later one (see
//! [`members`](crate::members)). A node whose disk matches it has forgotten nothing, and votes at once. So a node can
//! be restarted while another is dead. A group of five does not need this, because three others can admit the node.
//! Nor would it be safe there: they could do so without the keeper's knowledge, and the keeper would later vouch for
//! a disk that had been rolled back.
//!
//! The keeper's machine may be replaced, and return knowing nothing of that. Only the stopped node's disk can then show
//! it. So that disk names its keeper, and the keeper's successor does not join by a census while the disk cannot save. So that
//! this seldom matters, a node withdraws the stop from its disk as soon as it meets another process. That needs no room.

use minicbor::{Decode, Encode};

use crate::census::Resumption;
use crate::{EntryId, HardState, Incarnation, LogId, LogIndex, Loss, LostLog, RecoveryState, Seats};

/// All that a voter had promised when it stopped gracefully.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct FinalState {
    #[n(0)]
    pub log_id: Option<LogId>,
    #[n(1)]
    pub hard_state: HardState,
    #[n(2)]
    pub last: EntryId,
}

/// How far this incarnation has got with the restart rule.
pub(crate) struct Recovery {
    /// As it will be after the next write to the log.
    state: RecoveryState,
    /// As the last write left it.
    written: RecoveryState,
    lost_logs: Vec<LostLog>,
    has_joined: bool,
    is_voter: bool,
    admitted: Option<EntryId>,
    /// The end of the most advanced log, according to a census.
    best: Option<EntryId>,
    /// The same, if a census let it join. An admission from before that lacks what another process has since acknowledged.
    joined_at: EntryId,
    has_stopped: bool,
}

impl Recovery {
    pub fn new(state: RecoveryState) -> Self {
        Self {
            state,
            written: state,
            lost_logs: Vec::new(),
            has_joined: false,
            is_voter: false,
            admitted: None,
            best: None,
            joined_at: EntryId::default(),
            has_stopped: false,
        }
    }

    pub fn state(&self) -> RecoveryState {
        self.state
    }

    pub fn seats(&self) -> &Seats {
        &self.state.seats
    }

    pub fn seats_mut(&mut self) -> &mut Seats {
        &mut self.state.seats
    }

    pub fn note_loss(&mut self, loss: Option<Loss>) {
        self.state.loss = self.state.loss.max(loss);
    }

    /// What this node's disk held before it was set aside, until the new log has made up for it.
    pub fn lost_log(&self) -> Option<LostLog> {
        self.lost_logs.iter().copied().reduce(LostLog::merge).filter(|_| !self.state.is_complete)
    }

    /// Whether the group has gone on from every log that was set aside here. It has not if one is another group's, or
    /// if it has gone on from a shorter log instead.
    pub fn continues_lost_logs(&self) -> bool {
        let is_ours = |lost: &LostLog| !lost.is_foreign && (lost.log_id.is_none() || lost.log_id == self.state.log_id);
        self.lost_logs.iter().all(|lost| is_ours(lost) && Some(lost.term) > self.state.abandoned)
    }

    /// Whether it may follow a leader.
    pub fn has_joined(&self) -> bool {
        self.has_joined && !self.has_stopped
    }

    pub fn is_voter(&self) -> bool {
        self.is_voter && !self.has_stopped
    }

    pub fn has_stopped(&self) -> bool {
        self.has_stopped
    }

    pub fn may_vote_for(&self, candidate_last: EntryId) -> bool {
        #[cfg(debug_assertions)]
        if crate::Mistake::VoteWithEmptyDisk.is_planted() {
            return true;
        }
        !self.has_stopped && (self.is_voter || self.best.is_some_and(|best| candidate_last >= best))
    }

    pub fn wants_census(&self) -> bool {
        !self.is_voter && !self.has_stopped && self.best.is_none()
    }

    /// Even a voter needs admitting: only that shows when it has caught up enough to answer.
    pub fn wants_admission(&self) -> bool {
        self.admitted.is_none() && !self.has_stopped
    }

    pub fn is_caught_up(&self, applied: LogIndex) -> bool {
        self.is_voter && self.admitted.is_some_and(|entry| entry.index <= applied)
    }

    pub fn note_lost_log(&mut self, lost: LostLog) {
        self.lost_logs.push(lost);
    }

    /// Takes `log_id` for this log's own, and says whether it could: a log never changes its id.
    #[must_use]
    pub fn identify(&mut self, log_id: LogId) -> bool {
        *self.state.log_id.get_or_insert(log_id) == log_id
    }

    /// `entry` is committed, whether or not this node holds it.
    pub fn note_committed(&mut self, entry: EntryId) {
        self.state.committed = self.state.committed.max(entry);
    }

    /// `entry` is committed, and is in this node's log.
    pub fn note_held(&mut self, entry: EntryId) {
        self.state.held = entry;
    }

    /// Takes over what another member of the same group has recorded. Should the others lose their disks before their
    /// entries get here, this one will still show that they are missing.
    pub fn learn_from(&mut self, other: RecoveryState) {
        if other.log_id.is_some() && other.log_id == self.state.log_id {
            self.note_committed(other.committed);
            self.state.abandoned = self.state.abandoned.max(other.abandoned);
            self.note_loss(other.loss);
        }
    }

    pub fn admit(&mut self, entry: EntryId) {
        self.has_joined = true;
        self.admitted.get_or_insert(entry.max(self.joined_at));
        self.note_committed(entry);
    }

    pub fn resume(&mut self, resumption: Resumption) {
        if !std::mem::replace(&mut self.has_joined, true) {
            self.joined_at = resumption.best;
        }
        self.best = Some(resumption.best);
        self.state.log_id = self.state.log_id.or(resumption.log_id);
        self.state.abandoned = self.state.abandoned.max(resumption.abandons_logs.then_some(resumption.term));
        let loss = Loss { term: resumption.term, kept: resumption.best };
        self.note_loss(resumption.may_have_lost_entries.then_some(loss));
    }

    /// Takes back what a census has allowed.
    pub fn leave(&mut self) {
        (self.has_joined, self.is_voter, self.best) = (false, false, None);
    }

    /// Another member has confirmed that this disk is exactly as the previous incarnation left it.
    pub fn resume_after_graceful_stop(&mut self) {
        (self.has_joined, self.is_voter, self.state.is_complete) = (true, true, true);
        self.forget_keeper();
    }

    /// The keeper of the last stop has heard this process, or the log has gone past its final state, or the disk has withdrawn it.
    pub fn forget_keeper(&mut self) {
        self.state.keeper.take_if(|_| !self.has_stopped);
    }

    pub fn note_stop(&mut self, keeper: Option<(u8, Incarnation)>, stopped: [Option<Incarnation>; 3]) {
        self.state.keeper = self.state.keeper.or(keeper);
        self.state.stopped = stopped;
    }

    /// The best log may have been partly in that member's memory, and then nobody would ever match it.
    pub fn member_restarted(&mut self) {
        self.best = None;
    }

    pub fn note_synced(&mut self, last: EntryId) {
        self.is_voter |= [self.admitted, self.best].into_iter().flatten().any(|needed| last >= needed);
        self.state.is_complete |= self.is_voter;
    }

    pub fn stop(&mut self) {
        self.has_stopped = true;
    }

    pub fn has_unwritten_seats(&self) -> bool {
        self.written.seats != self.state.seats
    }

    pub fn has_unwritten_stop(&self) -> bool {
        (self.written.keeper, self.written.stopped) != (self.state.keeper, self.state.stopped)
    }

    /// The state to add to a write, if it has changed. Only the seats and a stop may need a write of their own:
    /// the entries that it speaks of are in the same write or in a later one.
    pub fn take_change(&mut self) -> Option<RecoveryState> {
        self.state.assert_follows(&self.written);
        (std::mem::replace(&mut self.written, self.state) != self.state).then_some(self.state)
    }
}
