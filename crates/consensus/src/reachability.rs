//! What the members within reach could do. These answers decide whether to wait or to refuse, never what is committed.

use tidemark_base::Moment;

use crate::{Consensus, LogIndex};

impl Consensus {
    /// The leader, if messages are getting through to it and back. For the leader itself, that is to a majority.
    pub fn reachable_leader(&self, now: Moment) -> Option<u8> {
        let leader = self.leader()?;
        let is_reachable =
            if self.is_leader() { self.reaches_majority(now) } else { self.members.is_reachable(now, leader) };
        // Its delayed appends can keep Raft here from noticing that it has stepped down.
        let has_stepped_down =
            !self.is_leader() && self.members.condition(leader).is_some_and(|it| it.report.term > self.term());
        (is_reachable && !has_stepped_down).then_some(leader)
    }

    /// Whether the process that answers as `member` is the one that holds its seat.
    pub fn reaches_seat_holder(&self, now: Moment, member: u8) -> bool {
        let holds_seat = |known| self.recovery.seats().of(member).is_held_by(known);
        self.members.is_reachable(now, member) && self.members.incarnation_of(member).is_some_and(holds_seat)
    }

    /// The first entry in this node's log that it does not know to be committed.
    pub fn first_uncommitted(&self) -> Option<LogIndex> {
        let log = &self.raft.raft.raft_log;
        (log.committed < log.last_index()).then_some(LogIndex(log.committed + 1))
    }

    /// When the latest of this node's hellos that `member` has answered was sent.
    pub fn answered_at(&self, member: u8) -> Option<Moment> {
        self.members.answered_at(member)
    }

    pub fn majority_at(&self, now: Moment) -> Moment {
        self.members.majority_at(now)
    }

    pub fn reaches_majority(&self, now: Moment) -> bool {
        self.members.reaches_majority(now)
    }

    /// Whether the members within reach could commit anything without another's return. One that has restarted is
    /// no help, unless it has been admitted and has a leader to catch up from, or every member is there.
    pub fn reaches_quorum(&self, now: Moment) -> bool {
        let members = &self.members;
        let has_leader = self.reachable_leader(now).is_some();
        let counts = |&member: &u8| {
            let is_voter = members.is_voter(member);
            members.is_reachable(now, member) && (is_voter || has_leader && members.is_admitted(member))
        };
        let own = usize::from(self.is_voter() || has_leader && !self.wants_admission());
        let is_accounted_for = |member| members.is_reachable(now, member) || self.config.lost_members.contains(&member);
        own + members.others().filter(counts).count() >= members.majority()
            || self.reaches_majority(now) && members.others().all(is_accounted_for)
    }

    /// Whether nothing can be committed until some member has its snapshot, which may take many minutes.
    pub fn awaits_snapshot(&self, now: Moment) -> bool {
        let members = &self.members;
        let is_behind = |member| self.store_of(member).is_some_and(|store| store.is_behind_leader);
        let acknowledges = |&member: &u8| {
            let is_in_raft = members.is_voter(member) || members.is_admitted(member);
            members.is_reachable(now, member) && is_in_raft && !is_behind(member)
        };
        members.others().any(is_behind) && 1 + members.others().filter(acknowledges).count() < members.majority()
    }

    /// An entry at or past every one that was committed by `moment`, once a majority of voters has reported since.
    pub fn log_end_since(&self, moment: Moment) -> Option<LogIndex> {
        let others = self.members.others().filter(|&member| self.members.has_heard_since(member, moment));
        let reports = others.filter_map(|member| Some(self.members.condition(member)?.report)).chain([self.report()]);
        let ends: Vec<_> = reports.filter(|report| report.is_voter).map(|report| report.last.index).collect();
        ends.iter().copied().max().filter(|_| ends.len() >= self.members.majority())
    }

    /// Whether this node, and enough others to make a majority, have space on their disks, as far as it has heard.
    pub fn majority_has_space(&self) -> bool {
        let is_full = |&member: &u8| self.members.condition(member).is_some_and(|it| it.is_disk_full);
        !self.is_disk_full && self.members.others().filter(is_full).count() * 2 <= self.members.others().count()
    }
}
