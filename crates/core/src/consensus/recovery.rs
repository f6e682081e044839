//! The restart rule. A node cannot tell a current disk from an old or empty one, so after every start it takes no part
//! in Raft until the others have vouched for it, in one of two ways.
//!
//! **Admission.** A leader commits an entry that it proposed after hearing from this run. This node is silent
//! meanwhile, so a majority without it holds that entry. No candidate that the node voted for and forgot can win any
//! more, since that majority will refuse it; and a deposed leader could not have committed the entry. The node then
//! follows, in that term or later, and votes once it holds the entry and so all that it ever acknowledged.
//!
//! **Everyone.** If too few voters are left to commit anything, the node waits to hear from every member. Whatever was
//! committed survives on at least one disk, and so is in the most advanced log among them; and no term that the node
//! took part in is later than the latest among them. It takes that term, votes only for a log at least as advanced as
//! the best, and is an ordinary voter once its own is.
//!
//! The second way stays shut if so many have set their data aside as damaged that a commit may be on no other disk.
//! The site would start afresh without it, and they would then delete what an operator could have saved.

use super::members::{Condition, Members};
use crate::{EntryId, LogIndex, Term};

pub(super) struct Recovery {
    /// Members that an operator has declared gone for good.
    lost_members: Vec<u8>,
    has_joined: bool,
    is_voter: bool,
    admitted: Option<EntryId>,
    most_advanced: Option<EntryId>,
    has_complained: bool,
}

impl Recovery {
    pub fn new(lost_members: Vec<u8>) -> Self {
        Self {
            lost_members,
            has_joined: false,
            is_voter: false,
            admitted: None,
            most_advanced: None,
            has_complained: false,
        }
    }

    /// Whether it may follow a leader.
    pub fn has_joined(&self) -> bool {
        self.has_joined
    }

    pub fn is_voter(&self) -> bool {
        self.is_voter
    }

    pub fn is_lost(&self, member: u8) -> bool {
        self.lost_members.contains(&member)
    }

    pub fn may_vote_for(&self, candidate_last: EntryId) -> bool {
        #[cfg(debug_assertions)]
        if crate::Mistake::VoteWithEmptyDisk.is_planted() {
            return true;
        }
        self.is_voter || self.most_advanced.is_some_and(|best| candidate_last >= best)
    }

    /// Even a voter needs admitting: only that shows when it has caught up enough to answer.
    pub fn wants_admission(&self) -> bool {
        self.admitted.is_none()
    }

    pub fn is_caught_up(&self, applied: LogIndex) -> bool {
        self.is_voter && self.admitted.is_some_and(|entry| entry.index <= applied)
    }

    pub fn admit(&mut self, entry: EntryId) {
        self.has_joined = true;
        self.admitted.get_or_insert(entry);
    }

    /// The best log may have been partly in that member's memory, and then nobody would ever match it.
    pub fn member_restarted(&mut self) {
        self.most_advanced = None;
    }

    /// If the second way has just opened, returns the term to join in.
    pub fn consult(&mut self, own: Condition, members: &Members) -> Option<Term> {
        if self.most_advanced.is_some() {
            return None;
        }
        let mut all = vec![own];
        for member in members.others().filter(|&member| !self.is_lost(member)) {
            all.push(members.condition(member)?);
        }
        if all.iter().filter(|condition| condition.is_voter).count() >= members.majority() {
            return None;
        }
        let emptied = all.iter().filter(|it| it.has_set_aside || !it.is_voter && it.last.index == LogIndex(0));
        if emptied.count() >= members.majority().min(all.len()) && all.iter().any(|it| it.has_set_aside) {
            if !std::mem::replace(&mut self.has_complained, true) {
                tracing::error!("most of this site's nodes have damaged or empty disks, so it waits for an operator");
            }
            return None;
        }
        self.has_joined = true;
        self.most_advanced = all.iter().map(|condition| condition.last).max();
        all.iter().map(|condition| condition.term).max()
    }

    pub fn note_synced(&mut self, last: EntryId) {
        self.is_voter |= [self.admitted, self.most_advanced].into_iter().flatten().any(|needed| last >= needed);
    }
}
