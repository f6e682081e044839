//! What the members of a site send each other. Raft's messages travel in our own encoding, so that nothing from the
//! network reaches the protobuf decoder, and only the kinds that we use can be expressed.

use bytes::Bytes;
use minicbor::{Decode, Encode};
use raft::eraftpb::{self, MessageType};
use tidemark_base::adapter;

use crate::members::Hello;
use crate::{EntryId, LogEntry, LogId, LogIndex, Loss, Term};

#[derive(Clone, Debug, Encode, Decode)]
pub(crate) enum Message {
    #[n(0)]
    Hello(#[n(0)] Box<Hello>),
    #[n(1)]
    Raft(#[n(0)] RaftMessage),
    #[n(2)]
    Committed(#[n(0)] EntryId),
    /// This entry was proposed after the receiver started, and is committed.
    #[n(3)]
    Admitted {
        #[n(0)]
        log_id: Option<LogId>,
        #[n(1)]
        entry: EntryId,
        #[n(2)]
        loss: Option<Loss>,
    },
    /// The leader has nothing before `base`, and believes that the receiver needs it.
    #[n(4)]
    Trimmed {
        #[n(0)]
        term: Term,
        #[n(1)]
        base: EntryId,
    },
}

#[derive(Clone, Debug, Default, Encode, Decode)]
pub(crate) struct RaftMessage {
    /// An index into [`KINDS`].
    #[n(0)]
    kind: u8,
    #[n(1)]
    pub term: u64,
    #[n(2)]
    log_term: u64,
    #[n(3)]
    pub index: u64,
    #[n(4)]
    pub entries: Vec<LogEntry>,
    #[n(5)]
    pub commit: u64,
    #[n(6)]
    commit_term: u64,
    #[n(7)]
    reject: bool,
    #[n(8)]
    reject_hint: u64,
    #[cbor(n(9), with = "adapter")]
    context: Bytes,
}

const KINDS: [MessageType; 9] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgTimeoutNow,
];

impl RaftMessage {
    pub fn empty_append(term: Term, after: EntryId) -> Self {
        Self { term: term.0, log_term: after.term.0, index: after.index.0, commit: after.index.0, ..Self::default() }
    }

    pub fn is_heartbeat(&self) -> bool {
        KINDS.get(usize::from(self.kind)) == Some(&MessageType::MsgHeartbeat)
    }

    pub fn from_raft(mut message: eraftpb::Message) -> Option<Self> {
        Some(Self {
            kind: KINDS.iter().position(|&kind| kind == message.get_msg_type())? as u8,
            term: message.term,
            log_term: message.log_term,
            index: message.index,
            entries: message.take_entries().into_iter().map(from_raft_entry).collect(),
            commit: message.commit,
            commit_term: message.commit_term,
            reject: message.reject,
            reject_hint: message.reject_hint,
            context: message.context,
        })
    }

    /// `None` if it is malformed. raft-rs takes term 0 to mean that a message is local, and trusts it.
    pub fn into_raft(self, from: u64, to: u64) -> Option<eraftpb::Message> {
        let is_consecutive =
            self.entries.iter().zip(1..).all(|(entry, step)| self.index.checked_add(step) == Some(entry.id.index.0));
        (self.term > 0 && is_consecutive).then_some(eraftpb::Message {
            msg_type: *KINDS.get(usize::from(self.kind))?,
            from,
            to,
            term: self.term,
            log_term: self.log_term,
            index: self.index,
            entries: self.entries.into_iter().map(to_raft_entry).collect(),
            commit: self.commit,
            commit_term: self.commit_term,
            reject: self.reject,
            reject_hint: self.reject_hint,
            context: self.context,
            ..Default::default()
        })
    }
}

pub(crate) fn from_raft_entry(entry: eraftpb::Entry) -> LogEntry {
    LogEntry { id: EntryId { term: Term(entry.term), index: LogIndex(entry.index) }, data: entry.data }
}

pub(crate) fn to_raft_entry(entry: LogEntry) -> eraftpb::Entry {
    eraftpb::Entry { term: entry.id.term.0, index: entry.id.index.0, data: entry.data, ..Default::default() }
}
