//! Takes in what other members send, and lets through to Raft only what the restart rule allows.

use raft::StateRole;
use raft::eraftpb::MessageType;
use tidemark_base::Moment;

use crate::early_appends::APPENDS_IN_FLIGHT;
use crate::members::{Condition, Hello};
use crate::seats::Seat;
use crate::wire::{Message, RaftMessage};
use crate::{Consensus, EntryId, Envelope, Incarnation, LogId, LogIndex, Seats, Term, raft_id};

impl Consensus {
    /// Returns the sender if it has restarted, and asks for an admission entry to be proposed from now on.
    ///
    /// While the node `is_congested`, new entries are dropped, so that a slow store holds back the log instead of filling
    /// memory. The leader will send them again.
    pub fn handle_message(
        &mut self,
        now: Moment,
        member: u8,
        envelope: Envelope,
        is_congested: bool,
    ) -> Option<Incarnation> {
        if let Message::Hello(hello) = &envelope.message {
            return self.handle_hello(now, member, &envelope, hello);
        }
        let known = envelope.seats.get(usize::from(member)).copied().unwrap_or_default();
        if !self.members.accepts(member, &envelope) {
            return None;
        }
        if self.recovery.seats().of(member).supersedes(known, envelope.from) {
            // This node may be alone in knowing of that holder, and nobody takes in its table until it has the group's id.
            if let Message::Admitted { log_id: Some(log_id), .. } = envelope.message
                && !self.doubts_log_id(member, log_id)
            {
                let _ = self.recovery.identify(log_id);
            }
            return None;
        }
        if self.recovery.has_joined() {
            self.learn_seats(&envelope.seats, false);
        }
        if self.superseded.is_some() {
            return None;
        }
        match envelope.message {
            Message::Hello(_) => {}
            Message::Admitted { log_id: Some(log_id), .. } if self.doubts_log_id(member, log_id) => {}
            Message::Admitted { loss, .. } if !self.recovery.has_joined() && self.report().is_forked_by(loss) => {}
            Message::Admitted { log_id, entry, loss } => self.handle_admitted(log_id, entry, loss, &envelope.seats),
            Message::Raft(message) if is_congested && !message.entries.is_empty() => {}
            Message::Raft(message) => self.handle_raft_in_order(now, member, message),
            Message::Committed(entry) if self.recovery.has_joined() => {
                self.learn_committed(entry);
                self.trail.note(now, entry.index, LogIndex(self.raft.raft.raft_log.committed), self.config.heartbeat);
            }
            Message::Committed(_) => {}
            Message::Trimmed { term, base } => self.handle_trimmed(member, term, base),
        }
        None
    }

    /// Takes in the table of a member of the same group.
    pub(crate) fn learn_seats(&mut self, seats: &[Seat], is_rival_running: bool) {
        let known = self.recovery.seats().of(self.config.member);
        self.change_seats(|table| table.merge(seats));
        let is_taken = self.recovery.seats().of(self.config.member).supersedes(known, self.incarnation());
        if is_taken && self.recovery.has_joined() {
            self.superseded = Some(is_rival_running);
            self.recovery.stop();
        }
    }

    /// Does nothing unless this node leads.
    pub(crate) fn give_seat(&mut self, member: u8, incarnation: Incarnation) {
        if self.is_leader() && self.superseded.is_none() {
            let term = self.term();
            self.change_seats(|table| table.give(member, incarnation, term));
        }
    }

    /// Word of a new holder may come by way of a third member, while this node still talks to an earlier one.
    fn change_seats(&mut self, change: impl FnOnce(&mut Seats)) {
        let before = *self.recovery.seats();
        change(self.recovery.seats_mut());
        for member in self.members.others() {
            let seat = self.recovery.seats().of(member);
            if seat == before.of(member) {
                continue;
            }
            self.seated_after[usize::from(member)] = self.report().last;
            if self.members.incarnation_of(member).is_some_and(|known| !seat.is_held_by(known)) {
                self.members.note_holder(member, seat.holder());
                self.forget_progress(member);
                self.forget_vote(member);
            }
        }
    }

    /// A new log keeps the first id that it is given, so it takes only one that the sender's hellos bear out. It will ask again.
    fn doubts_log_id(&self, member: u8, log_id: LogId) -> bool {
        let reported = self.members.condition(member).and_then(|it| it.report.state.log_id);
        reported.map_or(self.log_id().is_none(), |reported| reported != log_id)
    }

    pub(crate) fn send_hello(&mut self, now: Moment, member: u8, newcomer: Option<(Incarnation, Moment)>) {
        let keeper = self.stop.as_ref().and_then(|stop| stop.keeper);
        let hello = Hello {
            sent: now,
            echo: Moment(0),
            condition: self.condition(),
            wants_admission: self.wants_admission(),
            has_joined: self.recovery.has_joined(),
            incarnations: Vec::new(),
            final_state: keeper.filter(|&(keeper, _)| keeper == member).map(|(_, state)| state),
            voucher: None,
            reaches_seat_holder: self.reaches_seat_holder(now, member),
        };
        self.outbox.push(self.members.address_hello(member, newcomer, hello));
    }

    pub(crate) fn condition(&self) -> Condition {
        Condition {
            report: self.report(),
            is_leaving: self.is_leaving,
            is_disk_full: self.is_disk_full,
            is_disk_hung: self.is_disk_hung(),
            is_saving_seats: self.is_saving_seats(),
            store: self.store,
            is_following: matches!(self.raft.raft.state, StateRole::Follower | StateRole::PreCandidate),
        }
    }

    fn handle_hello(&mut self, now: Moment, member: u8, envelope: &Envelope, hello: &Hello) -> Option<Incarnation> {
        let was_known = self.members.incarnation_of(member) == Some(envelope.from);
        let report = &hello.condition.report;
        let is_kin = self.is_kin(report);
        let (claim, seats) = report.state.seats.split_off(member, envelope.from);
        // A hello from before this process started may name a holder that has died, and that every member has forgotten.
        if is_kin && envelope.to == Some(self.incarnation()) {
            // A holder that died before this process started stays within the sender's reach for one silence longer.
            let has_outlived_predecessors = hello.echo.since(self.started_at) > 2 * self.config.silence;
            self.learn_seats(seats.given(), hello.reaches_seat_holder && has_outlived_predecessors);
        }
        let is_superseded = hello.has_joined
            && self.recovery.seats().of(member).supersedes(report.state.seats.of(member), envelope.from);
        if is_superseded && is_kin || !self.members.hear(now, member, envelope, hello) {
            self.send_hello(now, member, Some((envelope.from, hello.sent)));
            return None;
        }
        // It may save writes again, so no later census can do without it.
        self.config.lost_members.retain(|&lost| lost != member);
        if is_kin {
            self.recovery.learn_from(report.state);
        }
        // A claim counts only from the current incarnation, and even if one of the two has an empty disk.
        let known_seat = self.recovery.seats().of(member);
        if is_kin || report.state.log_id.is_none() || self.log_id().is_none() {
            self.change_seats(|table| table.merge(claim.given()));
        }
        if !was_known {
            self.forget_progress(member);
            self.forget_vote(member);
            // Nothing from a member's earlier run may reach Raft from now on.
            self.early_appends = Default::default();
            self.recovery.member_restarted();
        }
        if !was_known || self.recovery.seats().of(member) != known_seat {
            self.send_hello(now, member, None);
        }
        // One that was replaced before it knew its group's id learns of that from the leader's next message.
        let may_admit = !is_superseded && (hello.has_joined || self.members.has_announced(member));
        // Neither one stray hello nor a late one of an incarnation that has died may take the seat from its holder.
        if !(hello.wants_admission && may_admit && was_known && self.members.is_reachable(now, member)) {
            return None;
        }
        self.give_seat(member, envelope.from);
        Some(envelope.from)
    }

    fn handle_raft_in_order(&mut self, now: Moment, member: u8, message: RaftMessage) {
        let last = |this: &Self| LogIndex(this.raft.raft.raft_log.last_index());
        let bytes_max = self.config.recent_bytes.max(APPENDS_IN_FLIGHT * 1024);
        self.early_appends.keep_if_early(member, &message, last(self), bytes_max);
        let heartbeat_term = message.is_heartbeat().then_some(Term(message.term));
        self.handle_raft(member, message);
        let has_taken_it = self.leader() == Some(member) && self.raft.raft.election_elapsed == 0;
        if heartbeat_term == Some(self.term()) && has_taken_it {
            self.beat.prompt(now);
        }
        while let Some((member, message)) = self.early_appends.take_due(self.term(), last(self)) {
            self.handle_raft(member, message);
        }
    }

    pub(crate) fn handle_raft(&mut self, member: u8, message: RaftMessage) {
        let Some(message) = message.into_raft(raft_id(member), self.raft.raft.id) else { return };
        self.withdraw_if_forgotten(member);
        // A candidate with a worse log cannot win, so this member need not leave it its turn.
        let last = EntryId { term: Term(message.log_term), index: LogIndex(message.index) };
        if message.get_msg_type() == MessageType::MsgRequestPreVote && last < self.report().last {
            self.campaign_at = self.campaign_at.map(|at| at.min(self.now));
        }
        let is_allowed = match message.get_msg_type() {
            MessageType::MsgRequestVote | MessageType::MsgRequestPreVote => self.recovery.may_vote_for(last),
            MessageType::MsgTimeoutNow => self.is_voter() && !self.is_leaving,
            // Late messages from a leader that has said that it has stepped down would put off the election.
            MessageType::MsgAppend | MessageType::MsgHeartbeat => {
                let has_stepped_down = |it: Condition| it.is_following && it.report.term == Term(message.term);
                self.recovery.has_joined() && !self.members.condition(member).is_some_and(has_stepped_down)
            }
            _ => self.recovery.has_joined(),
        };
        if !is_allowed {
            return;
        }
        let raft = &self.raft.raft;
        let is_for_candidate = raft.state == StateRole::Candidate && message.term == raft.term && !message.reject;
        let stepped = match message.get_msg_type() {
            MessageType::MsgRequestVoteResponse if is_for_candidate => self.count_vote(message),
            _ => self.raft.step(message),
        };
        if let Err(error) = stepped {
            tracing::debug!(%error, "Raft dropped a message");
        }
    }
}
