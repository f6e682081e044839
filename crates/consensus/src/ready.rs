//! Turns what Raft has ready into outputs, and holds back what must wait for the disk.

use std::collections::VecDeque;
use std::time::Duration;

use raft::eraftpb::{self, MessageType};
use raft::{INVALID_ID, StateRole};
use tidemark_base::Moment;

use crate::wire::{self, Message, RaftMessage};
use crate::{Consensus, DiskError, EntryId, HardState, LogEntry, LogIndex, LogWrite, Output, Term, raft_id};

/// How many times the usual length of log is kept for a member that is catching up.
const CATCH_UP_FACTOR: u64 = 32;
/// How much of the log is read from disk at once for a store that is catching up with it.
const REPLAY_BYTES: u64 = 1 << 20;
/// The longest that a slow sync of a vote puts off the next election, once it has ended.
const VOTE_HEARTBEATS_MAX: u32 = 60;
/// A sync that takes longer than this has hung.
const SLOW_SYNC_MAX: Duration = Duration::from_millis(1500);

/// The log writes that are under way.
pub(crate) struct Syncs {
    /// The last one given to the caller, synced or not.
    hard_state: HardState,
    /// What is to go into the next write besides Raft's own entries.
    next: LogWrite,
    last_number: u64,
    waiting: VecDeque<Waiting>,
    /// The commit index at the last drain.
    announced: u64,
    /// How many heartbeats have passed with writes under way and none finishing.
    stuck_heartbeats: u32,
    /// The last write that had a term or a vote.
    hard_state_write: u64,
    /// The last write that had new seats.
    seats_write: u64,
    /// Twice the heartbeats for which that write was under way, less those that have passed since.
    vote_heartbeats: u32,
    /// Where the log ended at each of the last few heartbeats, the oldest first.
    recent_ends: [u64; 4],
    /// Votes for this node that do not count yet. See [`Consensus::count_vote`].
    held_votes: Vec<eraftpb::Message>,
}

/// Acknowledgements and votes, which promise that everything up to a write is durable.
struct Waiting {
    write: u64,
    ready: u64,
    /// The last entry that this adds to the log, or else the snapshot's that it starts the log from.
    last_entry: Option<EntryId>,
    messages: Vec<Output>,
}

impl Syncs {
    pub fn new(hard_state: HardState, reset: Option<EntryId>) -> Self {
        let next = LogWrite { reset, ..LogWrite::default() };
        Self {
            hard_state,
            next,
            last_number: 0,
            waiting: VecDeque::new(),
            announced: 0,
            stuck_heartbeats: 0,
            hard_state_write: 0,
            seats_write: 0,
            vote_heartbeats: 0,
            recent_ends: [0; 4],
            held_votes: Vec::new(),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Whether an election may only be waiting for slow disks. A candidate asks for votes once its own is synced, and the
    /// others' are likely to take as long. If it began again meanwhile, no election would ever end.
    pub fn is_vote_under_way(&self) -> bool {
        self.vote_heartbeats > 2
    }

    fn is_hard_state_synced(&self) -> bool {
        self.is_synced(self.hard_state_write)
    }

    fn is_synced(&self, write: u64) -> bool {
        write < self.waiting.front().map_or(self.last_number + 1, |waiting| waiting.write)
    }

    pub fn note_heartbeat(&mut self, last_index: u64) {
        self.vote_heartbeats = match self.is_hard_state_synced() {
            true => self.vote_heartbeats.saturating_sub(1),
            false => (self.vote_heartbeats + 2).min(VOTE_HEARTBEATS_MAX),
        };
        self.recent_ends.rotate_left(1);
        self.recent_ends[3] = last_index;
        self.stuck_heartbeats = if self.waiting.is_empty() { 0 } else { self.stuck_heartbeats.saturating_add(1) };
    }
}

impl Consensus {
    /// Appends the messages to send and the writes to make.
    pub fn drain(&mut self, outputs: &mut Vec<Output>) {
        outputs.append(&mut self.outbox);
        if self.raft.has_ready() || self.syncs.next.trim.is_some() || self.must_write_state() {
            self.take_ready(outputs);
        }
        self.release_due(outputs);
        self.review_lazy_writes();
    }

    fn take_ready(&mut self, outputs: &mut Vec<Output>) {
        // Before its first entry leaves, so that whoever has that entry knows which process leads.
        self.give_seat(self.config.member, self.incarnation());
        // The node has had its chance to take these from memory since the last call.
        let given = LogIndex(self.raft.raft.raft_log.applied);
        self.raft.mut_store().evict_through(given);
        let mut ready = self.raft.ready();
        let committed = self.raft.raft.raft_log.committed;
        if self.is_leader() && self.syncs.announced < committed {
            self.note_commit_as_leader(self.syncs.announced);
        }
        ready.take_messages().into_iter().for_each(|message| self.send_or_hold(message, outputs));

        let mut write = std::mem::take(&mut self.syncs.next);
        if !ready.snapshot().is_empty() {
            let metadata = ready.snapshot().get_metadata();
            let base = EntryId { term: Term(metadata.term), index: LogIndex(metadata.index) };
            self.raft.mut_store().reset(base);
            // The store has these entries already. Were Raft to think them unapplied, a campaign would look for them.
            self.raft.raft.raft_log.applied = base.index.0;
            write = LogWrite { reset: Some(base), ..LogWrite::default() };
        }
        write.entries = ready.take_entries().into_iter().map(wire::from_raft_entry).collect();
        write.assert_keeps(LogIndex(self.syncs.announced));
        self.raft.mut_store().append(&write.entries);
        let hard_state = HardState { term: self.term(), vote: self.raft.raft.vote };
        hard_state.assert_follows(self.syncs.hard_state);
        if std::mem::replace(&mut self.syncs.hard_state, hard_state) != hard_state {
            (write.hard_state, self.syncs.hard_state_write) = (Some(hard_state), self.syncs.last_number + 1);
        }

        self.note_committed();
        let (prompt, held): (_, Vec<_>) =
            ready.take_persisted_messages().into_iter().partition(|it| self.need_not_wait(it));
        outputs.extend(self.address_all(prompt));
        let is_awaited = held.iter().any(|it| it.get_msg_type() != MessageType::MsgAppendResponse || it.reject);
        let messages = self.address_all(held);
        let synced = ready.take_committed_entries().last().map(|last| last.index);
        let number = ready.number();
        self.raft.advance_append_async(ready);
        self.write_then_send(write, number, messages, outputs);
        self.lazy_writes.take_if(|_| is_awaited);
        #[cfg(debug_assertions)]
        if crate::Mistake::AcknowledgeBeforeSync.is_planted() {
            self.log_synced(u64::MAX);
        }

        if let Some(index) = synced {
            self.raft.advance_apply_to(index);
        }
        self.syncs.announced = committed;
        self.assert_log_is_in_order();
        self.assert_role_is_allowed();
    }

    /// Some of the committed entries that follow `applied`. The node says where it stands at each call, so whatever
    /// becomes of its store, no entry is skipped. Must come straight after [`Self::drain`].
    pub fn committed_after(&self, applied: LogIndex) -> Vec<LogEntry> {
        let (window, through) = (self.raft.store(), self.applicable());
        if applied >= through {
            Vec::new()
        } else if self.is_replaying(applied) {
            window.read(applied, through, REPLAY_BYTES).unwrap_or_default()
        } else {
            window.recent(applied, through).cloned().collect()
        }
    }

    /// Whether the entry after `applied` has left memory.
    pub fn is_replaying(&self, applied: LogIndex) -> bool {
        applied < self.raft.store().evicted()
    }

    /// The last entry that the node may apply.
    ///
    /// Raft gives a committed entry only once it is synced here too. But it is safe on a majority already, and every
    /// site downstream would wait for this one disk. So the node may get a little ahead of its own log. Should it then
    /// lose power, it is only a member whose log is behind; and it has acknowledged nothing that it had not synced.
    pub fn applicable(&self) -> LogIndex {
        let log = &self.raft.raft.raft_log;
        let is_near = self.log_bytes_after(LogIndex(log.applied)) <= self.config.recent_bytes as u64;
        LogIndex(if is_near { log.committed } else { log.applied })
    }

    /// Whether the log has been synced up to `entry`.
    pub fn has_synced(&self, entry: LogIndex) -> bool {
        self.raft.raft.raft_log.persisted >= entry.0
    }

    /// Whether anything could come of [`Self::log_synced`] now. A leader's own sync commits nothing until a follower has
    /// acknowledged the entry too.
    pub fn is_sync_awaited(&self) -> bool {
        let is_ahead = |member| self.matched(member) > self.raft.raft.raft_log.persisted;
        !self.is_leader()
            || self.config.names.len() == 1
            || self.members.others().any(is_ahead)
            || self.syncs.waiting.iter().any(|waiting| !waiting.messages.is_empty())
    }

    /// Why a read of the log has failed since the last call. Damage has been noted already.
    pub fn take_log_error(&self) -> Option<DiskError> {
        self.raft.store().take_error()
    }

    pub fn note_log_damage(&mut self, entry: LogIndex) {
        self.raft.store().note_damage(entry);
    }

    /// The entry through which the log must be trimmed next, to be rid of its damage. A damaged entry that is not yet
    /// committed cannot go, but those before it must: they are no longer read, and a member may need them to commit it.
    pub fn log_damage(&self) -> Option<LogIndex> {
        let window = self.raft.store();
        let entry = window.damaged()?.min(LogIndex(self.raft.raft.raft_log.applied));
        Some(entry).filter(|&entry| entry > window.trimmed().index)
    }

    pub fn log_synced(&mut self, number: u64) {
        while let Some(mut waiting) = self.syncs.waiting.pop_front_if(|waiting| waiting.write <= number) {
            self.syncs.stuck_heartbeats = 0;
            self.raft.on_persist_ready(waiting.ready);
            // Raft knows that already, unless `step_with_unsynced_log` has had it forget the write.
            if let Some(EntryId { term, index }) = waiting.last_entry {
                self.raft.raft.on_persist_entries(index.0, term.0);
                self.recovery.forget_keeper();
            }
            self.outbox.append(&mut waiting.messages);
        }
    }

    /// Whether this node's log or store has finished no write for `span`, while other members' have gone on. If theirs
    /// have not, they are no better.
    pub fn is_disk_stuck(&self, span: Duration) -> bool {
        let log = &self.raft.raft.raft_log;
        let is_log_stuck = self.config.heartbeat * self.syncs.stuck_heartbeats > span && log.committed > log.persisted;
        is_log_stuck || self.store.stalled_for > span
    }

    /// Whether a leader's own disk is what is stuck, and not only the slowest of several that are all slow.
    pub(crate) fn is_only_own_disk_stuck(&self, span: Duration) -> bool {
        let are_others_prompt = self.raft.raft.raft_log.committed >= self.syncs.recent_ends[0];
        self.is_disk_stuck(if are_others_prompt || self.store.stalled_for > span {
            span
        } else {
            span.max(SLOW_SYNC_MAX)
        })
    }

    /// Trims the log, given that the store holds everything up to `flushed` durably. What another member still lacks
    /// is kept, up to a limit: it is much cheaper to send than a snapshot. The limit is far higher while that member is
    /// there and catching up, or a large snapshot would be too old by the time that it had arrived, again and again.
    /// But no more is kept for others than `bytes_max`, for which the disk has space, and nothing that is damaged.
    pub fn trim(&mut self, now: Moment, flushed: LogIndex, bytes_max: u64) {
        let spared_by = |member| {
            let condition = self.members.condition(member);
            let can_catch_up = self.members.is_reachable(now, member) && condition.is_some_and(|it| !it.is_disk_full);
            let factor = if can_catch_up { CATCH_UP_FACTOR } else { 1 };
            let limit = self.config.log_bytes_max.saturating_mul(factor).min(bytes_max);
            let at_limit = self.raft.store().index_leaving(limit);
            condition.map_or(at_limit, |it| it.report.last.index.max(at_limit))
        };
        let through = self.members.others().map(spared_by).min().unwrap_or(flushed);
        let through = through.max(self.log_damage().unwrap_or_default());
        let through = through.min(flushed).min(LogIndex(self.raft.raft.raft_log.applied));
        if let Some(base) = self.raft.mut_store().trim(through) {
            self.syncs.next.trim = Some(base);
        }
    }

    /// The answer to a heartbeat promises only the term. Behind slow syncs it would come so late that the leader took itself
    /// for cut off, and an election on those same disks would silence the site for seconds. A disk that hangs still shows.
    fn need_not_wait(&self, message: &eraftpb::Message) -> bool {
        match message.get_msg_type() {
            MessageType::MsgHeartbeatResponse => self.syncs.is_hard_state_synced() && !self.is_log_hung(),
            MessageType::MsgRequestPreVote | MessageType::MsgRequestVote => self.stands_without_sync(),
            _ => false,
        }
    }

    fn is_log_hung(&self) -> bool {
        self.config.heartbeat * self.syncs.stuck_heartbeats >= SLOW_SYNC_MAX
    }

    /// Whether this node acknowledges no entries for now, since its log or its store finishes no write.
    pub(crate) fn is_disk_hung(&self) -> bool {
        self.is_log_hung() || self.store.stalled_for >= SLOW_SYNC_MAX
    }

    /// A claim to a seat comes with no entry, and must outlast a restart. See [`crate::seats`] for the other disks.
    pub(crate) fn saves_seats(&self) -> bool {
        self.members.size() > 1 && self.log_id().is_some() && !self.is_disk_full && !self.is_disk_hung()
    }

    fn must_write_seats(&self) -> bool {
        self.saves_seats() && self.recovery.has_unwritten_seats()
    }

    pub(crate) fn must_write_state(&self) -> bool {
        self.must_write_seats() || self.saves_seats() && self.recovery.has_unwritten_stop()
    }

    pub(crate) fn is_saving_seats(&self) -> bool {
        self.must_write_seats() || self.saves_seats() && !self.syncs.is_synced(self.syncs.seats_write)
    }

    /// After a census only the best log can win, and it may be on a disk that is hung, or has no room even for a vote. Its node
    /// then stands without saving its vote for itself, passes its entries on, and hands over.
    ///
    /// The restart rule never trusts a disk to remember a vote, so forgetting this one is safe. The leader's own copy of
    /// an entry counts only once it is synced, and with it the term. See also [`Self::count_vote`].
    pub(crate) fn stands_without_sync(&self) -> bool {
        let (log, stuck) = (&self.raft.raft.raft_log, self.syncs.stuck_heartbeats);
        let is_stuck = self.is_disk_full && stuck > 2 || self.config.heartbeat * stuck > 2 * SLOW_SYNC_MAX;
        let other_voters = || self.members.others().filter(|&member| self.members.is_voter(member)).count();
        is_stuck
            && match self.members.size() {
                1 => self.wants_admission() && log.persisted == log.last_index(),
                _ => self.wants_admission() || other_voters() < self.members.majority(),
            }
    }

    /// A node that a census has let join is a voter once it has synced the best log. If it cannot sync that, and nobody else
    /// has it, nobody could win. So it may stand, on the same terms on which it may already vote for another.
    pub(crate) fn may_stand(&self) -> bool {
        self.is_voter() || self.stands_without_sync() && self.recovery.may_vote_for(self.report().last)
    }

    /// A candidate that has not synced its term needs a majority without itself. So every term that has had a leader is on a
    /// majority of the disks, and is not used again for other entries when a minority of them is lost.
    pub(crate) fn count_vote(&mut self, vote: eraftpb::Message) -> raft::Result<()> {
        let (is_synced, held) = (self.syncs.is_hard_state_synced(), &mut self.syncs.held_votes);
        held.retain(|other| other.term == vote.term && other.from != vote.from);
        held.push(vote);
        if !is_synced && held.len() < self.members.majority() {
            return Ok(());
        }
        for vote in std::mem::take(held) {
            let raft = &self.raft.raft;
            if raft.state == StateRole::Candidate && raft.raft_log.persisted < raft.raft_log.last_index() {
                self.step_with_unsynced_log(vote)?;
            } else {
                self.raft.step(vote)?;
            }
        }
        Ok(())
    }

    /// A member's next process may vote again in the same term. Raft cannot take back one vote, so the candidate gives up.
    /// In a group of three, one vote has already decided the election.
    pub(crate) fn forget_vote(&mut self, member: u8) {
        let (raft, from) = (&mut self.raft.raft, raft_id(member));
        let is_held = self.syncs.held_votes.iter().any(|vote| vote.from == from && vote.term == raft.term);
        let has_voted = is_held || raft.prs().votes().get(&from) == Some(&true);
        if has_voted && raft.state == StateRole::Candidate && self.members.majority() > 2 {
            raft.become_follower(raft.term, INVALID_ID);
        }
    }

    /// Gives a vote to a candidate whose last entries are not synced, as after an earlier term that it led on the same bad disk.
    ///
    /// raft-rs asserts that a new leader has synced its whole log, so for this one step it is told so. That commits nothing, since
    /// only an entry of the new term can be committed, and there is none yet. Afterwards its own copy again counts for what is synced.
    fn step_with_unsynced_log(&mut self, vote: eraftpb::Message) -> raft::Result<()> {
        let synced = self.raft.raft.raft_log.persisted;
        self.raft.on_persist_ready(u64::MAX);
        self.raft.raft.raft_log.persisted = self.raft.raft.raft_log.last_index();
        let outcome = self.raft.step(vote);
        let raft = &mut self.raft.raft;
        let own = raft.id;
        raft.raft_log.persisted = synced;
        raft.mut_prs().get_mut(own).expect("it is a member").matched = synced;
        outcome
    }

    fn write_then_send(
        &mut self,
        mut write: LogWrite,
        ready: u64,
        mut messages: Vec<Output>,
        outputs: &mut Vec<Output>,
    ) {
        let last_entry = write.entries.last().map(|entry| entry.id).or(write.reset);
        let is_due =
            last_entry.is_some() || write.trim.is_some() || write.hard_state.is_some() || self.must_write_state();
        if is_due {
            self.note_write(&write);
        }
        let syncs = &mut self.syncs;
        if is_due {
            syncs.last_number += 1;
            if self.recovery.has_unwritten_seats() {
                syncs.seats_write = syncs.last_number;
            }
            write.recovery = self.recovery.take_change();
            write.number = syncs.last_number;
            outputs.push(Output::WriteLog(write));
        } else if syncs.waiting.is_empty() {
            self.raft.on_persist_ready(ready);
            return outputs.append(&mut messages);
        }
        syncs.waiting.push_back(Waiting { write: syncs.last_number, ready, last_entry, messages });
    }

    fn address_all(&self, messages: Vec<eraftpb::Message>) -> Vec<Output> {
        messages.into_iter().filter_map(|message| self.address_raft(message)).collect()
    }

    /// Messages are addressed now, so that one that is held cannot reach a later incarnation of its receiver.
    pub(crate) fn address_raft(&self, message: eraftpb::Message) -> Option<Output> {
        let member = message.to.checked_sub(1)? as u8;
        self.address(member, Message::Raft(RaftMessage::from_raft(message)?))
    }
}
