//! One member of a Raft group, on raft-rs, with a restart rule for disks that come back old, empty, damaged or foreign.
//!
//! It is a deterministic state machine that does no I/O. Log entries are opaque bytes. The caller's loop is:
//!
//! 1. Pass in what has happened: [`Consensus::handle_message`], [`Consensus::log_synced`], [`Consensus::tick`].
//! 2. If this member leads, [`Consensus::propose`] entries.
//! 3. Call [`Consensus::drain`], send the messages, and make the writes to the log in order.
//! 4. Apply the entries that [`Consensus::committed_after`] gives, and sleep until an input or [`Consensus::wake_at`].
//!
//! The state that the entries build is called the *store*. This crate never reads it: the caller says how it stands in
//! [`Consensus::store`], and copies snapshots of it between members by itself.
//!
//! The restart rule needs two things of the caller, because they must go through the log. When `handle_message` returns
//! a restarted member, a leader proposes an entry for it, and calls [`Consensus::admit`] once that is committed. And the
//! group's first leader proposes a [`LogId`], which each member passes to [`Consensus::identify`] when it applies that.
//!
//! Start reading at `recovery.rs`, which states the restart rule and argues why it is safe.
//!
//! | file | what it holds |
//! | --- | --- |
//! | `recovery`, `census`, `restart` | The rule's state; its decision after a majority has restarted; its effect on Raft. |
//! | `members`, `reachability` | Which incarnation of each member is running, and what those within reach could do. |
//! | `seats` | Which process holds each member's place, when two claim it. |
//! | `wire`, `receive`, `early_appends` | The messages, which of them may reach Raft, and those that came out of order. |
//! | `beat`, `elections` | When to run the timers and say hello; when to stand for election, and when to hand over. |
//! | `log`, `log_window`, `ready` | The log on disk; the part that is in memory; what must wait for a sync. |
//! | `thrift`, `lazy_write` | Which members an entry and its commit go to at once; which writes can share a sync. |
//! | `catching_up`, `trail` | Members that are too far behind for the log; how far behind a follower is. |
//! | `invariants` | What is asserted before any write or message leaves. |

mod beat;
mod catching_up;
mod census;
mod early_appends;
mod elections;
mod invariants;
mod lazy_write;
mod log;
mod log_window;
mod members;
#[cfg(debug_assertions)]
mod mistake;
mod reachability;
mod ready;
mod receive;
mod recovery;
mod restart;
mod seats;
mod thrift;
mod trail;
mod wire;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use raft::eraftpb::{self, MessageType};
use raft::{RawNode, StateRole};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use tidemark_base::Moment;

use self::beat::Beat;
pub use self::catching_up::StoreCondition;
use self::early_appends::{APPENDS_IN_FLIGHT, EarlyAppends};
use self::lazy_write::LazyWrites;
pub use self::log::{
    DiskError, EntryId, HardState, Log, LogEntry, LogId, LogIndex, LogState, LogWrite, Loss, LostLog, RecoveryState,
    Term,
};
use self::log_window::LogWindow;
use self::members::Members;
pub use self::members::{Envelope, Incarnation};
#[cfg(debug_assertions)]
pub use self::mistake::Mistake;
use self::ready::Syncs;
use self::recovery::Recovery;
use self::restart::Stop;
pub use self::seats::Seats;
pub use self::thrift::MemberSet;
use self::thrift::Thrift;
use self::trail::Trail;
use self::wire::Message;

#[derive(Clone, Debug)]
pub struct Config {
    /// This member's index in `names`.
    pub member: u8,
    /// Of every member, for what an operator is told.
    pub names: Vec<String>,
    /// Members that an operator has declared gone for good. A restart does not wait to hear from them.
    pub lost_members: Vec<u8>,
    /// An operator's consent to go on without committed entries, unless the group has since passed this term.
    pub accepted_loss: Option<Term>,
    pub heartbeat: Duration,
    /// A follower stands for election after one to two times this without a leader.
    pub election: Duration,
    /// A member that has answered nothing for this long is unreachable.
    pub silence: Duration,
    /// How long a member may go without hearing of a commit that it does not wait for.
    pub thrift: Duration,
    /// The size at which a message with entries is full.
    pub message_bytes: usize,
    /// How much of the applied log stays in memory. It is also how far a member may apply ahead of its own disk.
    pub recent_bytes: usize,
    /// How much of the log is kept for a member that is away.
    pub log_bytes_max: u64,
}

/// Work for the caller.
#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "outputs are few, and are carried out at once")]
pub enum Output {
    /// The message may be lost, repeated or reordered.
    Send { to: u8, envelope: Envelope },
    /// To be carried out in order.
    WriteLog(LogWrite),
    /// Have the disk name no keeper of its last graceful stop, even if it has no room, and whatever the writes that are under way
    /// say. If that can be done, call [`Consensus::stop_withdrawn`] once it is durable.
    WithdrawStop,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Leader,
    Follower,
    Candidate,
    /// Restarted, and not yet trusted to vote.
    Recovering,
}

pub struct Consensus {
    raft: RawNode<LogWindow>,
    config: Config,
    random: ChaCha8Rng,
    members: Members,
    recovery: Recovery,
    /// The latest advice for the operator, and when to log it if it still stands.
    advised: (Option<String>, Option<Moment>),
    /// Since when the other members have been saying that this log is another group's.
    foreign_since: Option<Moment>,
    /// Since when a census has been showing that committed entries may be lost.
    loss_suspected_at: Option<Moment>,
    stop: Option<Stop>,
    /// Set once it has given out [`Output::WithdrawStop`]. That keeper may still vouch for this process, though for no later one.
    withdrawn_keeper: Option<Incarnation>,
    /// Once another process has taken this one's seat: whether that is known to be running.
    superseded: Option<bool>,
    started_at: Moment,
    /// Whether a census has let this process go on, and it has claimed its seat.
    has_claimed: bool,
    /// The members, and their incarnations, that had not saved that claim when this process joined by it.
    forgetful: Vec<(u8, Option<Incarnation>)>,
    /// By member: where this log ended when that member's seat last changed.
    seated_after: Vec<EntryId>,
    syncs: Syncs,
    thrift: Thrift,
    lazy_writes: Option<LazyWrites>,
    /// At the last call of [`Self::tick`].
    now: Moment,
    beat: Beat,
    /// When to stand for election without waiting for the timeout, because the leader is known to be gone.
    campaign_at: Option<Moment>,
    /// Where the leader's log started, when it last said that this node was behind that.
    leader_base: Option<EntryId>,
    trail: Trail,
    early_appends: EarlyAppends,
    /// It is about to stop, so it hands over and does not stand for election.
    is_leaving: bool,
    /// The caller keeps these two current.
    pub is_disk_full: bool,
    pub store: StoreCondition,
    /// Outputs made while handling inputs, until the next poll.
    outbox: Vec<Output>,
}

impl Consensus {
    /// `applied` is the last entry whose effects the store holds. `random` must differ at every start.
    pub fn start(
        config: Config,
        log: Arc<dyn Log>,
        applied: EntryId,
        now: Moment,
        mut random: ChaCha8Rng,
    ) -> Result<Self, DiskError> {
        let size = config.names.len() as u8;
        let (window, repair) = LogWindow::open(log.clone(), applied, size, config.recent_bytes as u64)?;
        let election_tick = (config.election.as_micros() / config.heartbeat.as_micros()).max(2) as usize;
        let raft_config = raft::Config {
            id: raft_id(config.member),
            election_tick,
            heartbeat_tick: 1,
            applied: window.committed_at_start().0,
            max_size_per_msg: config.message_bytes as u64,
            max_inflight_msgs: APPENDS_IN_FLIGHT,
            max_committed_size_per_ready: 1 << 20,
            check_quorum: true,
            pre_vote: true,
            // `Message::Committed` tells followers of a commit instead, and needs no reply.
            skip_bcast_commit: true,
            ..raft::Config::default()
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let syncs = Syncs::new(window.hard_state(), repair);
        Ok(Self {
            raft: RawNode::new(&raft_config, window, &logger).expect("the configuration is valid"),
            members: Members::new(config.member, size, Incarnation(random.random()), config.silence),
            recovery: Recovery::new(log.state()?.recovery),
            advised: (None, None),
            foreign_since: None,
            loss_suspected_at: None,
            stop: None,
            withdrawn_keeper: None,
            superseded: None,
            started_at: now,
            has_claimed: false,
            forgetful: Vec::new(),
            seated_after: vec![EntryId::default(); size.into()],
            random,
            syncs,
            thrift: Thrift::new(&config),
            lazy_writes: None,
            now,
            beat: Beat::new(config.heartbeat, now),
            campaign_at: None,
            leader_base: None,
            trail: Trail::default(),
            early_appends: EarlyAppends::default(),
            is_leaving: false,
            is_disk_full: false,
            store: StoreCondition::default(),
            outbox: Vec::new(),
            config,
        })
    }

    pub fn incarnation(&self) -> Incarnation {
        self.members.incarnation()
    }

    /// The current incarnation of `member`, which may be this node.
    pub fn incarnation_of(&self, member: u8) -> Option<Incarnation> {
        if member == self.config.member { Some(self.incarnation()) } else { self.members.incarnation_of(member) }
    }

    /// Whether a message `from` an incarnation of `member`, `to` one of this node, is between the current ones.
    pub fn is_current(&self, member: u8, from: Incarnation, to: Option<Incarnation>) -> bool {
        self.members.is_current(member, from, to)
    }

    pub fn term(&self) -> Term {
        Term(self.raft.raft.term)
    }

    pub fn is_leader(&self) -> bool {
        self.raft.raft.state == StateRole::Leader
    }

    /// Whether a proposal would be taken now. It is not while leadership is being handed over.
    pub fn can_propose(&self) -> bool {
        self.is_leader() && self.raft.raft.lead_transferee.is_none()
    }

    pub fn leader(&self) -> Option<u8> {
        self.raft.raft.leader_id.checked_sub(1).map(|member| member as u8)
    }

    pub fn is_voter(&self) -> bool {
        self.recovery.is_voter()
    }

    /// Whether the log up to `applied` holds all that was committed before this node started.
    pub fn is_caught_up(&self, applied: LogIndex) -> bool {
        self.recovery.is_caught_up(applied)
    }

    pub fn wants_admission(&self) -> bool {
        self.recovery.wants_admission()
    }

    pub fn role(&self) -> Role {
        match self.raft.raft.state {
            _ if !self.is_voter() => Role::Recovering,
            StateRole::Leader => Role::Leader,
            StateRole::Follower => Role::Follower,
            StateRole::Candidate | StateRole::PreCandidate => Role::Candidate,
        }
    }

    /// The first and last index in the log.
    pub fn log_extent(&self) -> (u64, u64) {
        (self.raft.raft.raft_log.first_index(), self.raft.raft.raft_log.last_index())
    }

    pub fn log_bytes_after(&self, index: LogIndex) -> u64 {
        self.raft.store().bytes_after(index)
    }

    pub fn wake_at(&self) -> Moment {
        self.urgent_wake_at().min(self.notice_at())
    }

    /// The same, but for telling of commits those members that do not wait for them.
    pub fn urgent_wake_at(&self) -> Moment {
        if self.raft.has_ready() || !self.outbox.is_empty() {
            return Moment(0);
        }
        let thrift_at = self.hedge_at().min(self.lazy_writes_due_at());
        self.beat.wake_at().min(self.campaign_at.unwrap_or(Moment::MAX)).min(thrift_at)
    }

    /// # Panics
    /// Unless [`Self::can_propose`].
    pub fn propose(&mut self, data: Bytes) -> LogIndex {
        assert!(self.can_propose(), "only a leader that is not handing over proposes");
        let mut message = eraftpb::Message { from: self.raft.raft.id, ..Default::default() };
        message.set_msg_type(MessageType::MsgPropose);
        message.set_entries(vec![eraftpb::Entry { data, ..Default::default() }].into());
        self.raft.raft.step(message).expect("a leader takes proposals");
        LogIndex(self.raft.raft.raft_log.last_index())
    }

    fn address(&self, member: u8, message: Message) -> Option<Output> {
        self.members.address(member, message, self.recovery.seats().given())
    }

    fn send(&mut self, member: u8, message: Message) {
        self.outbox.extend(self.address(member, message));
    }
}

/// Members count from 0, but to raft-rs that means nobody.
fn raft_id(member: u8) -> u64 {
    u64::from(member) + 1
}
