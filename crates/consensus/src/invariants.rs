//! What must hold of a member whenever it hands out writes and messages. A breach stops the node before any of them leaves.
//!
//! Each holds whatever the other members send, true or not: it is about this member's own records, and never about what a
//! message claims. All are a few comparisons, and so are on in every build.

use raft::INVALID_ID;

use crate::{Consensus, HardState, LogIndex, LogWrite, RecoveryState};

impl Consensus {
    /// Comes once the window has taken all that Raft had ready.
    pub(crate) fn assert_log_is_in_order(&self) {
        let (log, window) = (&self.raft.raft.raft_log, self.raft.store());
        assert_eq!(window.last().0, log.last_index(), "Raft and the window have one log");
        assert!(window.trimmed().index <= window.evicted(), "no trimmed entry stays in memory");
        assert!(window.evicted().0 <= log.applied, "an entry leaves memory only once it is committed and synced");
        assert!(log.applied <= log.committed, "only a committed entry may be applied");
        assert!(log.committed <= log.last_index(), "the log holds all that counts as committed here");
        assert!(log.persisted <= log.last_index(), "an entry that was replaced no longer counts as synced");
    }

    pub(crate) fn assert_role_is_allowed(&self) {
        if self.is_voter() {
            assert!(self.recovery.has_joined(), "a member votes only once others have vouched for it");
            assert!(self.recovery.state().is_complete, "a voter's disk says that it has voted");
        }
        if self.is_leader() {
            // One that has lost its seat ends at its next tick.
            assert!(self.recovery.has_joined() || self.superseded.is_some(), "only a member that has joined leads");
            let own = self.matched(self.config.member);
            assert!(own <= self.raft.raft.raft_log.persisted, "a leader's own copy counts only as far as it is synced");
        }
    }
}

impl LogWrite {
    /// `committed` is how far the log was committed when the last write was made.
    pub(crate) fn assert_keeps(&self, committed: LogIndex) {
        assert!(self.entries.first().is_none_or(|first| first.id.index > committed), "no committed entry is replaced");
        assert!(self.reset.is_none_or(|base| base.index >= committed), "a snapshot takes back no committed entry");
    }
}

impl HardState {
    pub(crate) fn assert_follows(self, earlier: Self) {
        assert!(self.term >= earlier.term, "a member's term never goes back");
        let is_free = self.term > earlier.term || earlier.vote == INVALID_ID;
        assert!(is_free || self.vote == earlier.vote, "a member votes once in a term");
    }
}

impl RecoveryState {
    /// A census goes by these, so a disk that took any of them back could hide a loss.
    pub(crate) fn assert_follows(&self, earlier: &Self) {
        assert!(earlier.log_id.is_none() || self.log_id == earlier.log_id, "a log never changes its id");
        assert!(self.committed >= earlier.committed, "a disk never forgets that an entry was committed");
        assert!(self.is_complete || !earlier.is_complete, "a complete log stays so");
        assert!(self.loss >= earlier.loss && self.abandoned >= earlier.abandoned, "a disk never forgets a loss");
        assert!(self.seats.are_no_older_than(&earlier.seats), "a seat never goes back to an earlier holder");
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{EntryId, Incarnation, LogEntry, Term};

    const FIFTH: EntryId = EntryId { term: Term(2), index: LogIndex(5) };

    #[test]
    #[should_panic(expected = "votes once")]
    fn a_second_vote_in_a_term_stops_the_node() {
        HardState { term: Term(2), vote: 1 }.assert_follows(HardState { term: Term(2), vote: 3 });
    }

    #[test]
    #[should_panic(expected = "no committed entry is replaced")]
    fn a_write_over_a_committed_entry_stops_the_node() {
        let entries = vec![LogEntry { id: FIFTH, data: Default::default() }];
        LogWrite { entries, ..LogWrite::default() }.assert_keeps(FIFTH.index);
    }

    #[test]
    #[should_panic(expected = "a seat never goes back")]
    fn a_write_that_forgets_a_seat_stops_the_node() {
        let mut earlier = RecoveryState::default();
        earlier.seats.give(1, Incarnation(7), FIFTH.term);
        RecoveryState::default().assert_follows(&earlier);
    }
}
