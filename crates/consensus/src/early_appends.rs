//! Keeps the entries that reach a follower ahead of those that go before them.
//!
//! Raft rejects such a message, and its leader then sends the whole window again. On a link that reorders, a follower that
//! is catching up would gain one or two messages a round trip, and a site that needs it could commit nothing for seconds.
//! So the follower also keeps the message, and gives it to Raft again once the gap has closed. To Raft that is only a
//! repeated message, which the network may deliver at any time.

use std::collections::BTreeMap;

use crate::wire::RaftMessage;
use crate::{LogIndex, Term};

/// As many as a leader has in flight to one follower.
pub(crate) const APPENDS_IN_FLIGHT: usize = 128;

#[derive(Default)]
pub(crate) struct EarlyAppends {
    /// With their senders, by the index of the entry that each follows.
    messages: BTreeMap<u64, (u8, RaftMessage)>,
    bytes: usize,
}

impl EarlyAppends {
    /// Keeps a copy of `message` if it has entries, and they do not join a log that ends at `last`.
    pub fn keep_if_early(&mut self, member: u8, message: &RaftMessage, last: LogIndex, bytes_max: usize) {
        if message.entries.is_empty() || message.index <= last.0 {
            return;
        }
        self.bytes += bytes_of(message);
        if let Some((_, replaced)) = self.messages.insert(message.index, (member, message.clone())) {
            self.bytes -= bytes_of(&replaced);
        }
        while self.messages.len() > APPENDS_IN_FLIGHT || self.bytes > bytes_max {
            let (_, (_, furthest)) = self.messages.pop_last().expect("there are too many");
            self.bytes -= bytes_of(&furthest);
        }
    }

    /// A message of `term` that now joins a log that ends at `last`.
    pub fn take_due(&mut self, term: Term, last: LogIndex) -> Option<(u8, RaftMessage)> {
        loop {
            let (member, message) = self.messages.first_entry().filter(|first| *first.key() <= last.0)?.remove();
            self.bytes -= bytes_of(&message);
            if Term(message.term) == term && message.index + message.entries.len() as u64 > last.0 {
                return Some((member, message));
            }
        }
    }
}

fn bytes_of(message: &RaftMessage) -> usize {
    message.entries.iter().map(|entry| entry.data.len()).sum()
}
