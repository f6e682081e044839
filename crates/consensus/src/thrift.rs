//! Spares the members that a commit does not need. It only delays messages, as any network may, so safety is Raft's.
//!
//! An entry that is proposed [thriftily](Consensus::propose_thriftily) goes at once only to the *partners*, who make a
//! majority with the leader. A *spare* member gets it once it is committed, and so [need not sync it soon](crate::lazy_write).
//! A member hears of the commit at once only if it waits for the entry, and otherwise within [`Config::thrift`].
//!
//! A slow or lost disk costs a few entries half of that time:
//!
//! - An entry that is not committed by then goes to the spares too.
//! - A partner that a spare has outrun changes places with it.
//! - While the leader's own disk is mostly outrun, nobody is spared.
//!
//! See `journal/thrifty-quorum.md`.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use raft::ProgressState;
use raft::eraftpb::{self, MessageType};
use tidemark_base::Moment;

use crate::lazy_write::{ENTRIES_MAX, WAITS};
use crate::wire::Message;
use crate::{Config, Consensus, EntryId, Envelope, LogIndex, Output, Term};

/// The weight of the last commit in [`Thrift::outrun`].
const WEIGHT: f32 = 0.25;
/// A larger entry takes long to carry, so a spare that got it late would answer its own clients late.
const HELD_ENTRY_BYTES_MAX: usize = 32 << 10;

/// Some of a group's members.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MemberSet(u16);

impl MemberSet {
    pub const ALL: Self = Self(u16::MAX);

    pub fn of(member: u8) -> Self {
        1u16.checked_shl(member.into()).map_or(Self::ALL, Self)
    }

    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    fn contains(self, member: u8) -> bool {
        self.union(Self::of(member)) == self
    }
}

pub(crate) struct Thrift {
    /// The thrifty entries that are not committed yet, each with the members that wait for it.
    entries: VecDeque<(u64, MemberSet)>,
    /// By member. This node's own stays unused.
    followers: Vec<Follower>,
    /// The share of recent commits that were made without this node's own disk.
    outrun: f32,
}

#[derive(Default)]
struct Follower {
    is_spare: bool,
    /// Appends, each with the index that it reaches and when it goes if that is not committed.
    held: VecDeque<(u64, Moment, Output)>,
    /// When it must hear of a commit that it has not been told of.
    notice_at: Option<Moment>,
    /// When an append for it was last made.
    appended_at: Moment,
}

impl Thrift {
    pub fn new(config: &Config) -> Self {
        let mut followers: Vec<_> = config.names.iter().map(|_| Follower::default()).collect();
        // The first member is also the first to stand for election, so it should have the best log.
        let others = (0..followers.len()).filter(|&member| member != usize::from(config.member));
        others.skip(config.names.len() / 2).for_each(|member| followers[member].is_spare = true);
        Self { entries: VecDeque::new(), followers, outrun: 0.0 }
    }

    fn is_thrifty(&self, entry: &eraftpb::Entry) -> bool {
        entry.data.len() <= HELD_ENTRY_BYTES_MAX && self.entries.iter().any(|&(index, _)| index == entry.index)
    }
}

impl Output {
    /// For an append of the term in which the log has been `committed` so far.
    fn tell_of_commit(&mut self, committed: u64) {
        if let Self::Send { envelope: Envelope { message: Message::Raft(append), .. }, .. } = self {
            append.commit = committed;
        }
    }
}

impl Follower {
    fn hedge_at(&self, committed: u64) -> Moment {
        self.held.iter().find(|(reach, ..)| *reach > committed).map_or(Moment::MAX, |&(_, at, _)| at)
    }

    fn release_through(&mut self, index: u64, outputs: &mut Vec<Output>) {
        while let Some((.., append)) = self.held.pop_front_if(|(reach, ..)| *reach <= index) {
            outputs.push(append);
        }
    }
}

impl Consensus {
    /// As [`Self::propose`], for less work at the other members. Only those that have `awaited` it apply it at once.
    pub fn propose_thriftily(&mut self, data: Bytes, awaited: MemberSet) -> LogIndex {
        let index = self.propose(data);
        self.thrift.entries.push_back((index.0, awaited));
        index
    }

    /// Sends one of a leader's messages, or holds it.
    pub(crate) fn send_or_hold(&mut self, message: eraftpb::Message, outputs: &mut Vec<Output>) {
        if message.get_msg_type() != MessageType::MsgAppend {
            return outputs.extend(self.address_raft(message));
        }
        let (raft, thrift) = (&self.raft.raft, &self.thrift);
        let (member, reach) = (message.to as usize - 1, message.index + message.entries.len() as u64);
        let follower = &thrift.followers[member];
        // Each answer to a heartbeat has Raft ask again for the acknowledgement that a lazy write keeps back.
        let is_only_lazy = message.entries.is_empty()
            && self.now.since(follower.appended_at) < self.config.heartbeat / 2 * WAITS[1]
            && raft.prs().get(message.to).is_some_and(|progress| progress.state == ProgressState::Replicate)
            && self.members.condition(member as u8).is_some_and(|it| it.report.last == self.report().last);
        if follower.is_spare && is_only_lazy {
            return;
        }
        let is_held = follower.is_spare
            && thrift.outrun < 0.5
            && raft.prs().get(message.to).is_some_and(|progress| progress.state == ProgressState::Replicate)
            && !(message.entries.is_empty() && follower.held.is_empty())
            && message.entries.iter().all(|entry| thrift.is_thrifty(entry));
        let tells_of_commit = message.commit.min(reach) >= raft.raft_log.committed;
        let Some(append) = self.address_raft(message) else { return };
        let follower = &mut self.thrift.followers[member];
        follower.appended_at = self.now;
        if is_held {
            follower.held.push_back((reach, self.now + self.config.thrift / 2, append));
        } else {
            follower.release_through(u64::MAX, outputs);
            follower.notice_at.take_if(|_| tells_of_commit);
            outputs.push(append);
        }
    }

    /// This leader's log was committed up to `before`, and has got further.
    pub(crate) fn note_commit_as_leader(&mut self, before: u64) {
        let log = &self.raft.raft.raft_log;
        let (committed, is_outrun) = (log.committed, log.persisted < log.committed);
        let (mut awaited, mut thrifty) = (MemberSet::default(), 0);
        while let Some((_, members)) = self.thrift.entries.pop_front_if(|(index, _)| *index <= committed) {
            (awaited, thrifty) = (awaited.union(members), thrifty + 1);
        }
        for member in self.members.others() {
            let is_awaited = awaited.contains(member) || thrifty < committed - before;
            let due = if is_awaited { self.now } else { self.now + self.config.thrift };
            let notice_at = &mut self.thrift.followers[usize::from(member)].notice_at;
            *notice_at = Some(notice_at.map_or(due, |earlier| earlier.min(due)));
        }
        self.thrift.outrun += WEIGHT * (f32::from(is_outrun) - self.thrift.outrun);
        let find = |is_spare, has_entry| {
            self.members.others().map(usize::from).find(|&member| {
                self.thrift.followers[member].is_spare == is_spare
                    && (self.matched(member as u8) >= committed) == has_entry
            })
        };
        if let Some((partner, spare)) = find(false, false).zip(find(true, true)) {
            (self.thrift.followers[partner].is_spare, self.thrift.followers[spare].is_spare) = (true, false);
        }
    }

    /// Sends the appends and the notices of commits that can wait no longer.
    pub(crate) fn release_due(&mut self, outputs: &mut Vec<Output>) {
        let log = &self.raft.raft.raft_log;
        let (committed, is_leader, can_propose) = (log.committed, self.is_leader(), self.can_propose());
        if !is_leader {
            self.thrift.entries.clear();
        }
        for member in self.members.others() {
            let follower = &mut self.thrift.followers[usize::from(member)];
            if !can_propose || !follower.is_spare || follower.hedge_at(committed) <= self.now {
                follower.release_through(u64::MAX, outputs);
            }
            if follower.notice_at.take_if(|at| *at <= self.now || !can_propose).is_some() {
                let first = outputs.len();
                follower.release_through(committed, outputs);
                // Or the follower would begin to sync them before it had read the notice.
                outputs[first..].iter_mut().for_each(|append| append.tell_of_commit(committed));
                let entry = EntryId { term: Term(log.term(committed).unwrap_or(0)), index: LogIndex(committed) };
                outputs.extend(self.address(member, Message::Committed(entry)));
            }
        }
    }

    /// Changes [`Config::thrift`]. Where every thread waits long for a processor, a late acknowledgement shows no slow disk.
    pub fn set_thrift(&mut self, thrift: Duration) {
        self.config.thrift = thrift;
    }

    /// Whether all that this leader has proposed is committed, and no member that it reaches is catching up.
    pub fn awaits_no_member(&self) -> bool {
        let is_catching_up = |member| {
            let is_behind = self.matched(member) + 2 * ENTRIES_MAX as u64 <= self.raft.raft.raft_log.committed;
            is_behind && self.members.is_reachable(self.now, member)
        };
        self.first_uncommitted().is_none() && !self.members.others().any(is_catching_up)
    }

    pub(crate) fn hedge_at(&self) -> Moment {
        let committed = self.raft.raft.raft_log.committed;
        self.thrift.followers.iter().map(|it| it.hedge_at(committed)).min().unwrap_or(Moment::MAX)
    }

    pub(crate) fn notice_at(&self) -> Moment {
        self.thrift.followers.iter().filter_map(|it| it.notice_at).min().unwrap_or(Moment::MAX)
    }
}
