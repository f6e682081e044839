//! One site's Raft group, on raft-rs, with the restart rule that stock Raft lacks (see [`recovery`]).
//!
//! The rest of the core sees only a log: it proposes entries while it leads, and is handed the committed ones.

mod log_window;
mod members;
mod ready;
mod recovery;
mod wire;

use std::time::Duration;

use bytes::Bytes;
use raft::eraftpb::{self, MessageType};
use raft::{Config, INVALID_ID, RawNode, StateRole};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use tidemark_base::{Moment, NodeId};

use self::log_window::LogWindow;
pub(crate) use self::members::{Addressed, Incarnation};
use self::members::{Hello, Members, Standing};
use self::ready::Syncs;
use self::recovery::Recovery;
use self::wire::{Letter, RaftMessage};
use crate::message::Errand;
use crate::network_time::NetworkTime;
use crate::{DiskError, EntryId, LogIndex, Output, Role, Setup, Term, Tuning};

/// Several times what committing a row takes, for a busy machine's sake.
const STRAIN_PER_ROW: Duration = Duration::from_micros(5);

pub(crate) struct Consensus {
    raft: RawNode<LogWindow>,
    node: NodeId,
    tuning: Tuning,
    random: ChaCha8Rng,
    members: Members,
    recovery: Recovery,
    syncs: Syncs,
    tick_at: Moment,
    /// When to stand for election without waiting for the timeout, because the leader is known to be gone.
    campaign_at: Option<Moment>,
    /// Until then, silence is put down to a large commit. A closed connection still starts an election at once.
    strained_until: Moment,
    is_fetching_snapshot: bool,
    is_leaving: bool,
    pub is_disk_full: bool,
    pub has_set_aside: bool,
    /// Outputs made while handling inputs, until the next poll.
    outbox: Vec<Output>,
}

/// What a message from another member means for the rest of the node.
pub(crate) enum News {
    Errand(Incarnation, Errand),
    /// That member has restarted, and needs an entry proposed from now on.
    WantsAdmission(Incarnation),
}

impl Consensus {
    pub fn start(setup: &Setup, applied: EntryId, mut random: ChaCha8Rng) -> Result<Self, DiskError> {
        let size = setup.plan.placement.nodes(setup.node.site).len() as u8;
        let (window, repair) = LogWindow::open(setup.log.clone(), applied, size, setup.tuning.recent_bytes as u64)?;
        let election_tick = (setup.tuning.election.as_micros() / setup.tuning.heartbeat.as_micros()).max(2) as usize;
        let config = Config {
            id: raft_id(setup.node.member),
            election_tick,
            heartbeat_tick: 1,
            applied: applied.index.0,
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
            recovery: Recovery::new(setup.lost_members.clone()),
            random,
            syncs,
            tick_at: setup.now,
            campaign_at: None,
            strained_until: Moment(0),
            is_fetching_snapshot: false,
            is_leaving: false,
            is_disk_full: false,
            has_set_aside: false,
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

    /// The leader, if messages are getting through to it and back. For the leader itself, that is to a majority.
    pub fn reachable_leader(&self, now: Moment) -> Option<u8> {
        let leader = self.leader()?;
        let is_reachable =
            if self.is_leader() { self.reaches_majority(now) } else { self.members.is_reachable(now, leader) };
        is_reachable.then_some(leader)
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
            let is_voter = members.standing(member).is_some_and(|it| it.is_voter);
            members.is_reachable(now, member) && (is_voter || has_leader && members.is_admitted(member))
        };
        let own = usize::from(self.is_voter() || has_leader && !self.wants_admission());
        let is_accounted_for = |member| members.is_reachable(now, member) || self.recovery.is_lost(member);
        own + members.others().filter(counts).count() >= members.majority()
            || self.reaches_majority(now) && members.others().all(is_accounted_for)
    }

    /// Whether this node, and enough others to make a majority, have room on their disks, as far as it has heard.
    pub fn has_room(&self) -> bool {
        let is_full = |&member: &u8| self.members.standing(member).is_some_and(|it| it.is_disk_full);
        !self.is_disk_full && self.members.others().filter(is_full).count() * 2 <= self.members.others().count()
    }

    pub fn has_stand_ins(&self, now: Moment) -> bool {
        let votes = |&member: &u8| {
            self.members.is_reachable(now, member) && self.members.standing(member).is_some_and(|it| it.is_voter)
        };
        self.members.others().filter(votes).count() >= self.members.majority().min(self.members.others().count())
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

    /// Holds off elections for as long as a commit of `rows` may keep the members busy.
    pub fn announce_strain(&mut self, now: Moment, rows: usize) {
        let rows = u32::try_from(rows).unwrap_or(u32::MAX);
        self.expect_strain(now, rows);
        for member in self.members.others() {
            self.send(member, Letter::Strain(rows));
        }
    }

    pub fn is_strained(&self, now: Moment) -> bool {
        now < self.strained_until && self.leader().is_some()
    }

    pub fn send_errand(&mut self, member: u8, errand: Errand) {
        self.send(member, Letter::Errand(errand));
    }

    /// Tells `member`, which may be this node, that `entry` was proposed after it started and is committed.
    pub fn admit(&mut self, member: u8, incarnation: Incarnation, entry: EntryId) {
        if incarnation == self.incarnation() {
            self.handle_admitted(entry);
        } else if self.members.incarnation_of(member) == Some(incarnation) {
            self.send(member, Letter::Admitted(entry));
        }
    }

    /// `is_congested` sheds new entries, so that a slow store holds back the log instead of filling memory.
    pub fn handle_message(
        &mut self,
        now: Moment,
        member: u8,
        addressed: Addressed,
        time: &mut NetworkTime,
        is_congested: bool,
    ) -> Option<News> {
        let from = addressed.from;
        if let Letter::Hello(hello) = &addressed.letter {
            return self.handle_hello(now, member, &addressed, hello, time);
        }
        match self.members.open(member, addressed)? {
            Letter::Hello(_) => {}
            Letter::Errand(errand) => return Some(News::Errand(from, errand)),
            Letter::Admitted(entry) => self.handle_admitted(entry),
            Letter::Raft(message) if is_congested && !message.entries.is_empty() => {}
            Letter::Raft(message) => self.handle_raft(member, message),
            Letter::Committed(entry) if self.recovery.has_joined() && !self.is_leader() => {
                // Two logs that share an entry share all before it, whoever says that it is committed.
                if entry.term > Term(0) {
                    self.raft.raft.raft_log.maybe_commit(entry.index.0, entry.term.0);
                }
            }
            Letter::Strain(rows) if self.leader() == Some(member) => self.expect_strain(now, rows),
            Letter::Committed(_) | Letter::Strain(_) => {}
            Letter::Trimmed { term, base } => self.handle_trimmed(member, term, base),
        }
        None
    }

    /// A closed connection to the leader nearly always means that it has died. A wrong guess costs only a pre-vote.
    pub fn handle_disconnect(&mut self, now: Moment, member: u8) {
        if self.leader() == Some(member) && !self.is_leader() {
            self.raft.raft.become_follower(self.raft.raft.term, INVALID_ID);
            let place = self.node.member - u8::from(member < self.node.member);
            self.campaign_soon(now, place);
        }
    }

    pub fn hand_over(&mut self) {
        self.is_leaving = true;
    }

    pub fn wants_snapshot(&self, applied: LogIndex) -> bool {
        self.is_fetching_snapshot && !self.is_leader() && applied.0 > self.raft.raft.raft_log.committed
    }

    pub fn snapshot_failed(&mut self) {
        self.is_fetching_snapshot = false;
    }

    /// The store now holds everything up to `applied`, which is past all that this node knew to be committed.
    pub fn snapshot_installed(&mut self, applied: EntryId) {
        self.is_fetching_snapshot = false;
        let raft = &mut self.raft.raft;
        if raft.state != StateRole::Follower || raft.term < applied.term.0 {
            raft.become_follower(raft.term.max(applied.term.0), INVALID_ID);
        }
        let snapshot = raft.store().snapshot_at(applied);
        raft.restore(snapshot);
    }

    /// Runs the timers. A process that was paused does not make up for lost ticks: its peers are not at fault.
    pub fn tick(&mut self, now: Moment, time: NetworkTime) {
        self.recover(now);
        let may_campaign = self.is_voter() && !self.is_leaving;
        if self.campaign_at.take_if(|at| *at <= now).is_some() && may_campaign && self.leader().is_none() {
            self.raft.campaign().expect("a local message is never refused");
        }
        if now < self.tick_at {
            return;
        }
        self.tick_at = now + self.tuning.heartbeat;
        // A leader that is handing over needs the count, to give up on a successor.
        if self.is_strained(now) && self.raft.raft.lead_transferee.is_none() {
            self.raft.raft.election_elapsed = 0;
        }
        if self.is_leader() {
            self.raft.tick();
            self.offer_snapshots();
            self.seek_successor(now);
        } else if may_campaign {
            // raft-rs draws its timeout from a global generator, which would make runs unrepeatable.
            let least = self.raft.raft.election_timeout();
            let timeout = match self.raft.raft.election_elapsed.checked_sub(least) {
                Some(over) if over >= least / 2 || self.random.random_ratio(1, 3) => least,
                _ => 2 * least - 1,
            };
            self.raft.raft.set_randomized_election_timeout(timeout);
            self.raft.tick();
        } else {
            // Its loyalty to a leader must still run out, or it would ignore every other candidate.
            self.raft.raft.election_elapsed += 1;
        }
        for member in self.members.others() {
            self.greet(now, member, None, time);
        }
    }

    fn handle_hello(
        &mut self,
        now: Moment,
        member: u8,
        addressed: &Addressed,
        hello: &Hello,
        time: &mut NetworkTime,
    ) -> Option<News> {
        let was_known = self.members.incarnation_of(member) == Some(addressed.from);
        if !self.members.hear(now, member, addressed, hello) {
            self.greet(now, member, Some((addressed.from, hello.sent)), *time);
            return None;
        }
        if let Some(heard) = hello.time {
            time.hear(now, heard);
        }
        if !was_known {
            self.forget_progress(member);
            self.recovery.member_restarted();
            self.greet(now, member, None, *time);
        }
        hello.wants_admission.then_some(News::WantsAdmission(addressed.from))
    }

    fn greet(&mut self, now: Moment, member: u8, stranger: Option<(Incarnation, Moment)>, time: NetworkTime) {
        let hello = Hello {
            sent: now,
            echo: Moment(0),
            time: time.shared(now),
            standing: self.standing(),
            wants_admission: self.wants_admission(),
        };
        self.outbox.push(self.members.greeting(member, stranger, hello));
    }

    fn standing(&self) -> Standing {
        let log = &self.raft.raft.raft_log;
        let last = EntryId { term: Term(log.last_term()), index: LogIndex(log.last_index()) };
        let (is_voter, is_disk_full) = (self.is_voter(), self.is_disk_full);
        Standing { is_voter, is_disk_full, has_set_aside: self.has_set_aside && !is_voter, term: self.term(), last }
    }

    /// The commit may first wait for its fences.
    fn expect_strain(&mut self, now: Moment, rows: u32) {
        let span = self.tuning.wait_max + STRAIN_PER_ROW * rows.min(self.tuning.transaction_rows_max as u32);
        self.strained_until = self.strained_until.max(now + span);
    }

    /// What a member acknowledged before it restarted, it may no longer have.
    fn forget_progress(&mut self, member: u8) {
        let next = self.raft.raft.raft_log.last_index() + 1;
        let progress = self.raft.raft.mut_prs().get_mut(raft_id(member)).expect("every member has a progress");
        progress.matched = 0;
        progress.become_probe();
        progress.next_idx = next;
    }

    fn recover(&mut self, now: Moment) {
        if self.is_voter() {
            return;
        }
        if let Some(term) = self.recovery.consult(self.standing(), &self.members) {
            tracing::info!("a majority has restarted, and every member has been heard: the most advanced may lead");
            self.join(term);
            self.campaign_soon(now, self.node.member);
        }
        let log = &self.raft.raft.raft_log;
        let synced = EntryId { term: Term(log.term(log.persisted).unwrap_or(0)), index: LogIndex(log.persisted) };
        self.recovery.note_synced(synced);
    }

    fn handle_admitted(&mut self, entry: EntryId) {
        if !self.recovery.has_joined() {
            self.join(entry.term);
        }
        self.recovery.admit(entry);
    }

    /// Starts to take part, in no term before `term`. It may have voted in that one and forgotten, so it does not again.
    fn join(&mut self, term: Term) {
        let raft = &mut self.raft.raft;
        raft.become_follower(raft.term.max(term.0), INVALID_ID);
        if raft.vote == INVALID_ID && raft.term > 0 {
            raft.vote = raft.id;
        }
    }

    /// Members stand one after another, so that they do not split the vote.
    fn campaign_soon(&mut self, now: Moment, place: u8) {
        self.campaign_at = Some(now + Duration::from_millis(5) + self.tuning.heartbeat / 2 * u32::from(place));
    }

    fn handle_raft(&mut self, member: u8, message: RaftMessage) {
        let Some(message) = message.into_raft(raft_id(member), self.raft.raft.id) else { return };
        let is_allowed = match message.get_msg_type() {
            MessageType::MsgRequestVote | MessageType::MsgRequestPreVote => {
                self.recovery.may_vote_for(EntryId { term: Term(message.log_term), index: LogIndex(message.index) })
            }
            MessageType::MsgTimeoutNow => self.is_voter() && !self.is_leaving,
            _ => self.recovery.has_joined(),
        };
        if is_allowed && let Err(error) = self.raft.step(message) {
            tracing::debug!(%error, "Raft dropped a message");
        }
    }

    /// Tells each member that needs entries from before the log's start where the log starts.
    fn offer_snapshots(&mut self) {
        let base = self.raft.store().trimmed();
        for member in self.members.others() {
            if self.raft.raft.prs().get(raft_id(member)).is_some_and(|progress| progress.next_idx <= base.index.0) {
                self.send(member, Letter::Trimmed { term: self.term(), base });
            }
        }
    }

    /// Answers as to an empty append at `base`, which puts the leader right if this node is not so far behind after all.
    fn handle_trimmed(&mut self, member: u8, term: Term, base: EntryId) {
        self.handle_raft(member, RaftMessage::empty_append(term, base));
        let is_behind = self.raft.raft.raft_log.committed < base.index.0;
        if is_behind && self.leader() == Some(member) && !std::mem::replace(&mut self.is_fetching_snapshot, true) {
            self.outbox.push(Output::FetchSnapshot { from: NodeId { member, ..self.node } });
        }
    }

    /// One full disk should cost the site no more than one dead node does.
    fn seek_successor(&mut self, now: Moment) {
        if !(self.is_leaving || self.is_disk_full) || !self.can_propose() {
            return;
        }
        let matched = |&member: &u8| self.raft.raft.prs().get(raft_id(member)).map(|progress| progress.matched);
        let fit = |&member: &u8| {
            let is_better = |it: Standing| it.is_voter && (self.is_leaving || !it.is_disk_full);
            self.members.is_reachable(now, member) && self.members.standing(member).is_some_and(is_better)
        };
        if let Some(successor) = self.members.others().filter(fit).max_by_key(matched) {
            self.raft.transfer_leader(raft_id(successor));
        }
    }

    fn send(&mut self, member: u8, letter: Letter) {
        self.outbox.extend(self.members.seal(member, letter));
    }
}

/// raft-rs keeps 0 for nobody.
fn raft_id(member: u8) -> u64 {
    u64::from(member) + 1
}
