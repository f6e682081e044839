//! One site's Raft group, on raft-rs, with the restart rule that stock Raft lacks (see [`recovery`]).
//!
//! The rest of the core sees only a log: it proposes entries while it leads, and is handed the committed ones.

mod catching_up;
mod census;
mod elections;
mod letters;
mod log_window;
mod members;
mod reach;
mod ready;
mod recovery;
mod restart;
mod wire;

use bytes::Bytes;
use raft::eraftpb::{self, MessageType};
use raft::{Config, RawNode, StateRole};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use tidemark_base::{Moment, NodeId};

pub(crate) use self::catching_up::StoreCondition;
use self::log_window::LogWindow;
use self::members::Members;
pub(crate) use self::members::{Addressed, Incarnation};
use self::ready::Syncs;
use self::recovery::Recovery;
use self::restart::Stop;
use self::wire::Letter;
use crate::{DiskError, EntryId, LogIndex, Output, Role, Setup, Term, Tuning};

pub(crate) struct Consensus {
    raft: RawNode<LogWindow>,
    node: NodeId,
    tuning: Tuning,
    random: ChaCha8Rng,
    members: Members,
    /// By member, for what the operator is told.
    names: Vec<String>,
    recovery: Recovery,
    /// Members that an operator has declared gone for good.
    lost_members: Vec<u8>,
    accepted_loss: Option<Term>,
    /// The latest advice for the operator, and when to log it if it still stands.
    advised: (Option<String>, Option<Moment>),
    /// Since when the other members have been saying that this log is another group's.
    foreign_since: Option<Moment>,
    stop: Option<Stop>,
    syncs: Syncs,
    tick_at: Moment,
    /// When to stand for election without waiting for the timeout, because the leader is known to be gone.
    campaign_at: Option<Moment>,
    /// Where the leader's log started, when it last said that this node was behind that.
    leader_base: Option<EntryId>,
    is_leaving: bool,
    pub is_disk_full: bool,
    pub store: StoreCondition,
    /// Outputs made while handling inputs, until the next poll.
    outbox: Vec<Output>,
}

impl Consensus {
    pub fn start(setup: &Setup, applied: EntryId, mut random: ChaCha8Rng) -> Result<Self, DiskError> {
        let placement = &setup.plan.placement;
        let size = placement.nodes(setup.node.site).len() as u8;
        let (window, repair) = LogWindow::open(setup.log.clone(), applied, size, setup.tuning.recent_bytes as u64)?;
        let election_tick = (setup.tuning.election.as_micros() / setup.tuning.heartbeat.as_micros()).max(2) as usize;
        let config = Config {
            id: raft_id(setup.node.member),
            election_tick,
            heartbeat_tick: 1,
            applied: window.committed_at_start().0,
            max_size_per_msg: setup.tuning.packet_bytes as u64,
            max_inflight_msgs: 128,
            max_committed_size_per_ready: 1 << 20,
            check_quorum: true,
            pre_vote: true,
            // A notice of our own does the same without asking for a reply.
            skip_bcast_commit: true,
            ..Config::default()
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let syncs = Syncs::new(window.hard_state(), repair);
        Ok(Self {
            raft: RawNode::new(&config, window, &logger).expect("the configuration is valid"),
            node: setup.node,
            tuning: setup.tuning.clone(),
            members: Members::new(setup.node, size, Incarnation(random.random()), setup.tuning.silence),
            names: placement.nodes(setup.node.site).map(|node| placement.node_name(node)).collect(),
            recovery: Recovery::new(setup.log.state()?.recovery),
            lost_members: setup.lost_members.clone(),
            accepted_loss: setup.accepted_loss,
            advised: (None, None),
            foreign_since: None,
            stop: None,
            random,
            syncs,
            tick_at: setup.now,
            campaign_at: None,
            leader_base: None,
            is_leaving: false,
            is_disk_full: false,
            store: StoreCondition::default(),
            outbox: Vec::new(),
        })
    }

    pub fn incarnation(&self) -> Incarnation {
        self.members.incarnation()
    }

    /// The current run of `member`, which may be this node.
    pub fn incarnation_of(&self, member: u8) -> Option<Incarnation> {
        if member == self.node.member { Some(self.incarnation()) } else { self.members.incarnation_of(member) }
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
        if self.raft.has_ready() || !self.outbox.is_empty() {
            return Moment(0);
        }
        self.tick_at.min(self.campaign_at.unwrap_or(Moment::MAX))
    }

    /// # Panics
    /// Unless [`Self::can_propose`].
    pub fn propose(&mut self, data: Bytes) -> LogIndex {
        let mut message = eraftpb::Message { from: self.raft.raft.id, ..Default::default() };
        message.set_msg_type(MessageType::MsgPropose);
        message.set_entries(vec![eraftpb::Entry { data, ..Default::default() }].into());
        self.raft.raft.step(message).expect("a leader takes proposals");
        LogIndex(self.raft.raft.raft_log.last_index())
    }

    fn send(&mut self, member: u8, letter: Letter) {
        self.outbox.extend(self.members.seal(member, letter));
    }
}

/// raft-rs keeps 0 for nobody.
fn raft_id(member: u8) -> u64 {
    u64::from(member) + 1
}
