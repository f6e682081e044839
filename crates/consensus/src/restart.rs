//! Applies the restart rule (see [`crate::recovery`]) to Raft, and tells the operator when a group cannot go on.

use std::time::Duration;

use raft::INVALID_ID;
use tidemark_base::Moment;

use crate::census::{self, Obstacle, Report, Resumption};
use crate::members::Condition;
use crate::recovery::FinalState;
use crate::seats::Seat;
use crate::wire::Message;
use crate::{
    Consensus, DiskError, EntryId, HardState, Incarnation, LogId, LogIndex, Loss, LostLog, Output, RecoveryState, Term,
};

/// Reports are a heartbeat apart, so an obstacle is logged only once it has lasted for this long.
const OBSTACLE_PATIENCE: Duration = Duration::from_secs(1);

/// A graceful stop that is under way.
pub(crate) struct Stop {
    pub at: Moment,
    /// The one member that is asked to keep the final state. There is never a second.
    pub keeper: Option<(u8, FinalState)>,
}

impl Consensus {
    /// Tells `member`, which may be this node, that `entry` was proposed after it started and is committed.
    pub fn admit(&mut self, member: u8, incarnation: Incarnation, entry: EntryId) {
        assert!(entry.index.0 <= self.raft.raft.raft_log.committed, "only a committed entry admits a member");
        let RecoveryState { log_id, loss, seats, .. } = self.recovery.state();
        if incarnation == self.incarnation() {
            // One that has [withdrawn](Self::withdraw_if_forgotten) may hold an entry from before it claimed again.
            if self.recovery.has_joined() {
                self.handle_admitted(log_id, entry, loss, seats.given());
            }
        } else if self.members.incarnation_of(member) == Some(incarnation)
            && seats.of(member).is_held_by(incarnation)
            && entry > self.seated_after(member)
        {
            self.send(member, Message::Admitted { log_id, entry, loss });
        }
    }

    /// Only a later entry than this can admit `member`. Since an earlier one, another process may have held its seat.
    pub fn seated_after(&self, member: u8) -> EntryId {
        self.seated_after[usize::from(member)]
    }

    /// Names the group. The id must come from a committed entry, so that every member gives the same one.
    pub fn identify(&mut self, log_id: LogId) -> Result<(), DiskError> {
        match self.recovery.identify(log_id) {
            true => Ok(()),
            false => Err(DiskError::Foreign("its rows and its log come from different clusters".into())),
        }
    }

    /// This node's log was set aside as damaged or foreign, and is still kept.
    pub fn note_lost_log(&mut self, lost: LostLog) {
        self.recovery.note_lost_log(lost);
    }

    /// Whether the log up to `applied` holds every committed entry that was set aside here.
    pub fn covers_lost_log(&self, applied: LogIndex) -> bool {
        self.is_caught_up(applied) && self.recovery.continues_lost_logs()
    }

    /// Leaves Raft for good, so that the next incarnation can prove that it has forgotten nothing.
    pub fn stop(&mut self, now: Moment) {
        if self.stop.is_some() {
            return;
        }
        let is_fit = |&member: &u8| self.members.is_reachable(now, member) && self.members.is_voter(member);
        // A member that has only just died still counts as within reach, so the one heard from last is the safer.
        let merit = |&member: &u8| (self.leader() == Some(member), self.members.answered_at(member));
        let keeper = self.members.others().filter(is_fit).max_by_key(merit);
        let can_record = self.members.size() == 3 && self.saves_seats();
        // An earlier stop's keeper must stay in this node's reports for as long as it could vouch.
        let keeper = keeper.filter(|_| self.is_voter() && can_record && self.recovery.state().keeper.is_none());
        if can_record {
            let mut stopped = self.recovery.state().stopped;
            for member in self.members.others().filter(|&member| !self.needs_earlier_stop(member)) {
                stopped[usize::from(member)] = Some(self.incarnation());
            }
            let process = keeper.and_then(|member| Some((member, self.incarnation_of(member)?)));
            self.recovery.note_stop(process, stopped);
        }
        self.stop = Some(Stop { at: now, keeper: keeper.map(|member| (member, self.final_state())) });
        self.recovery.stop();
        if self.is_leader() {
            self.raft.raft.become_follower(self.raft.raft.term, INVALID_ID);
        }
        self.beat.restart(now);
    }

    /// Whether a stop has done all that it can: the log is synced, and the keeper has the final state.
    pub fn has_stopped(&self) -> bool {
        let is_kept = |stop: &Stop| stop.keeper.is_none_or(|(member, _)| self.members.has_heard_since(member, stop.at));
        let is_synced = !self.raft.has_ready() && !self.must_write_state() && self.syncs.is_idle();
        self.stop.as_ref().is_some_and(is_kept) && is_synced
    }

    /// The answer to [`Output::WithdrawStop`].
    pub fn stop_withdrawn(&mut self) {
        self.recovery.forget_keeper();
    }

    /// The keeper's successor would wait for this disk to save its claim, and by then the disk may hang. So as soon as this process has met
    /// another than its keeper, the stop counts for no later one. The keeper would hear of this process from that other, and vouch for none.
    fn withdraw_stop_if_witnessed(&mut self) {
        let Some((_, keeper)) = self.recovery.state().keeper else { return };
        let is_witnessed = self.members.others().any(|it| self.incarnation_of(it).is_some_and(|it| it != keeper));
        if is_witnessed && !self.recovery.has_stopped() && self.withdrawn_keeper.is_none() {
            self.withdrawn_keeper = Some(keeper);
            self.outbox.push(Output::WithdrawStop);
        }
    }

    /// Why the group has no leader and what an operator can do about it, unless it will elect one by itself.
    pub fn advice(&self, now: Moment) -> Option<String> {
        let reports = self.reports();
        if !self.recovery.has_joined() && census::forked(&reports).contains(&self.config.member) {
            return Some(self.describe(&Obstacle::Forked { members: vec![self.config.member] }));
        }
        if let Some(member) = self.awaited_disk().filter(|_| self.has_claimed && !self.recovery.has_joined()) {
            return Some(format!(
                "the disk of {} is full or hung, and must record that this node has restarted. Give it room or mend it",
                self.names(&[member])
            ));
        }
        let is_present = |&member: &u8| self.members.is_reachable(now, member);
        let voters = self.members.others().filter(is_present).filter(|&member| self.members.is_voter(member)).count();
        if self.reachable_leader(now).is_some()
            || self.recovery.has_stopped()
            || voters + usize::from(self.is_voter()) >= self.members.majority()
        {
            return None;
        }
        let awaited = self.members.others().filter(|member| !self.config.lost_members.contains(member));
        let absent: Vec<_> = awaited.filter(|member| !is_present(member)).collect();
        if absent.is_empty() {
            return census::decide(&reports, self.members.size()).err().map(|it| self.describe(&it));
        }
        Some(format!(
            "too few of the site's nodes can vote, so it waits to hear from {}. Start them or mend the network. A node \
             whose disk is gone can start empty; for one that cannot start at all, see --lost-member",
            self.names(&absent)
        ))
    }

    /// Takes the next step towards voting, if there is one.
    pub(crate) fn recover(&mut self, now: Moment) -> Result<(), DiskError> {
        if let Some(is_rival_running) = self.superseded {
            return Err(DiskError::Superseded { is_rival_running });
        }
        self.withdraw_stop_if_witnessed();
        if self.is_voter() {
            return Ok(());
        }
        self.check_group(now)?;
        if !self.recovery.has_joined() && !self.recovery.has_stopped() && self.has_voucher() {
            tracing::info!("another node confirms that this disk is as a graceful stop left it, so it votes at once");
            self.recovery.resume_after_graceful_stop();
            self.campaign_soon(now, self.config.member);
        }
        if self.recovery.wants_census() {
            self.take_census(now);
        }
        let log = &self.raft.raft.raft_log;
        let synced = EntryId { term: Term(log.term(log.persisted).unwrap_or(0)), index: LogIndex(log.persisted) };
        self.recovery.note_synced(synced);
        Ok(())
    }

    /// Logs the advice once, when it has stood for a while.
    pub(crate) fn log_advice(&mut self, now: Moment) {
        let advice = self.advice(now);
        if advice != self.advised.0 {
            self.advised = (advice, Some(now + OBSTACLE_PATIENCE));
        }
        if let (Some(advice), Some(_)) = (&self.advised.0, self.advised.1.take_if(|due| *due <= now)) {
            tracing::error!("{advice}");
        }
    }

    pub(crate) fn handle_admitted(
        &mut self,
        log_id: Option<LogId>,
        entry: EntryId,
        loss: Option<Loss>,
        seats: &[Seat],
    ) {
        let is_ours = log_id.is_none_or(|log_id| self.recovery.identify(log_id));
        #[cfg(debug_assertions)]
        let is_ours = is_ours || crate::Mistake::JoinWithForeignDisk.is_planted();
        if !is_ours || self.recovery.has_stopped() {
            return;
        }
        self.learn_seats(seats, false);
        if !self.recovery.has_joined() {
            // It may have heard of a later holder than the sender had. It asks again, and is then given the seat anew.
            let seat = self.recovery.seats().of(self.config.member);
            if !seat.is_held_by(self.incarnation()) || seats.get(usize::from(self.config.member)) != Some(&seat) {
                return;
            }
            self.join(entry.term);
        }
        self.recovery.note_loss(loss);
        self.recovery.admit(entry);
        // An empty node has only now learnt which group it belongs to, and so whose reports to believe.
        for (_, report) in self.reports() {
            if self.is_kin(&report) {
                self.recovery.learn_from(report.state);
            }
        }
    }

    /// Whether `other` is known to be of this node's group, and of the same history.
    pub(crate) fn is_kin(&self, other: &Report) -> bool {
        other.state.log_id.is_some() && other.state.log_id == self.log_id() && !self.has_forked_from(other)
    }

    /// Whether one of the two logs has entries that the other's group has gone on without.
    pub(crate) fn has_forked_from(&self, other: &Report) -> bool {
        !other.is_voter && other.is_forked_by(self.recovery.state().loss)
            || !self.recovery.has_joined() && self.report().is_forked_by(other.state.loss)
    }

    /// Records the commit index for the next write. Only an entry of the current term will do: any log that ends at or
    /// after such an entry holds it, which is not so for an older entry that has been committed late.
    pub(crate) fn note_committed(&mut self) {
        let log = &self.raft.raft.raft_log;
        if log.term(log.committed).is_ok_and(|term| Term(term) == self.term()) {
            self.recovery.note_committed(EntryId { term: self.term(), index: LogIndex(log.committed) });
        }
        if let Ok(term) = log.term(log.committed) {
            self.recovery.note_held(EntryId { term: Term(term), index: LogIndex(log.committed) });
        }
    }

    pub(crate) fn report(&self) -> Report {
        let log = &self.raft.raft.raft_log;
        Report {
            is_voter: self.is_voter(),
            term: self.term(),
            last: EntryId { term: Term(log.last_term()), index: LogIndex(log.last_index()) },
            state: self.recovery.state(),
            lost_log: self.recovery.lost_log(),
            accepted_loss: self.config.accepted_loss,
        }
    }

    fn final_state(&self) -> FinalState {
        let Report { term, last, state, .. } = self.report();
        FinalState { log_id: state.log_id, hard_state: HardState { term, vote: self.raft.raft.vote }, last }
    }

    fn has_voucher(&self) -> bool {
        let seat = self.recovery.seats().of(self.config.member);
        #[cfg(debug_assertions)]
        if crate::Mistake::TrustAnyDiskAfterStop.is_planted() {
            return self.members.vouchers(seat).next().is_some();
        }
        #[cfg(debug_assertions)]
        if crate::Mistake::IgnoreGracefulStop.is_planted() {
            return false;
        }
        let keeper = self.recovery.state().keeper.map(|(_, process)| process).or(self.withdrawn_keeper);
        keeper.is_some_and(|process| self.members.vouchers(seat).any(|it| it == (process, self.final_state())))
    }

    /// Whether `member`'s disk may still name, as its keeper, the earlier process whose stop is on record for it.
    fn needs_earlier_stop(&self, member: u8) -> bool {
        let Some(earlier) = self.recovery.state().stopped[usize::from(member)] else { return false };
        self.members.condition(member).is_none_or(|it| match it.report.state.keeper {
            Some((_, process)) => process == earlier,
            // It forgets its keeper once that has vouched for it, but a full disk does not.
            None => !it.can_save() && !self.members.vouches_for(member),
        })
    }

    /// A member that must save this process's claim and cannot. Were it to forget, an earlier process that may still run
    /// could vouch for it, and the two would be a majority.
    fn awaited_disk(&self) -> Option<u8> {
        let may_run =
            |process| process != self.incarnation() && !self.recovery.state().stopped.contains(&Some(process));
        self.members.others().filter(|member| !self.config.lost_members.contains(member)).find(|&member| {
            let keeper =
                self.members.condition(member).filter(|it| !it.can_save()).and_then(|it| it.report.state.keeper);
            keeper.is_some_and(|(keeper, process)| keeper == self.config.member && may_run(process))
        })
    }

    /// The reports of this node, and of each other that it has heard from and that is not declared lost.
    fn reports(&self) -> Vec<(u8, Report)> {
        let others = self.members.others().filter(|member| !self.config.lost_members.contains(member));
        let others = others.filter_map(|member| Some((member, self.members.condition(member)?.report)));
        others.chain([(self.config.member, self.report())]).collect()
    }

    /// A node with another group's log never joins, so there is no hurry to have that log set aside. It takes more than
    /// one report: the members within reach must go on saying so for longer than any one hello counts.
    fn check_group(&mut self, now: Moment) -> Result<(), DiskError> {
        #[cfg(debug_assertions)]
        if crate::Mistake::JoinWithForeignDisk.is_planted() {
            return Ok(());
        }
        let mut reports = self.reports();
        reports.retain(|&(member, _)| member == self.config.member || self.members.is_reachable(now, member));
        let ids = self.recovery.state().log_id.zip(census::group_of(&reports, self.members.size()));
        let since = self.foreign_since.unwrap_or(now);
        self.foreign_since = ids.is_some_and(|(own, group)| own != group).then_some(since);
        match self.foreign_since.is_some() && now.since(since) > self.config.silence {
            true => Err(DiskError::Foreign("the site's other nodes have the data of another cluster".into())),
            false => Ok(()),
        }
    }

    fn take_census(&mut self, now: Moment) {
        let (reports, suspected_at) = (self.reports(), self.loss_suspected_at.take());
        let expected = 1 + self.members.others().filter(|member| !self.config.lost_members.contains(member)).count();
        // A census is safe beside any number of voters, and needless only if they can admit this node. A full or hung disk may save nothing.
        let can_save = |member| self.members.condition(member).is_some_and(Condition::can_save);
        let voters = reports.iter().filter(|&&(member, report)| report.is_voter && can_save(member)).count();
        let is_claiming = self.has_claimed && !self.recovery.has_joined();
        if reports.len() < expected || voters >= self.members.majority() && !is_claiming {
            return;
        }
        let Ok(resumption) = census::decide(&reports, self.members.size()) else { return };
        for (_, report) in &reports {
            self.learn_seats(report.state.seats.given(), false);
        }
        if !self.recovery.has_joined() && !self.claim_seat(now, resumption) {
            return;
        }
        if resumption.may_have_lost_entries {
            // An old report may be of a disk that has since caught up, and this verdict is recorded for good. So it needs
            // reports that were all made after it was first reached.
            let since = *self.loss_suspected_at.insert(suspected_at.unwrap_or(now));
            let is_old = |&(member, _): &(u8, Report)| {
                member != self.config.member && !self.members.has_heard_since(member, since)
            };
            if reports.iter().any(is_old) {
                return;
            }
            self.loss_suspected_at = None;
            tracing::warn!(
                last_entry = resumption.best.index.0,
                "most of this site's disks have lost their data. It goes on from the best log that is left, and any \
                 write that only the lost disks had saved is gone. A damaged-* folder that may hold such writes is kept"
            );
        } else {
            tracing::info!("a majority has restarted, and every member has been heard: the most advanced may lead");
        }
        for (_, report) in &reports {
            self.recovery.note_loss(report.state.loss);
        }
        if !self.recovery.has_joined() {
            let may_forget =
                |&member: &u8| self.members.condition(member).is_some_and(|it| it.may_forget(resumption.log_id));
            let forgetful = self.members.others().filter(may_forget);
            self.forgetful = forgetful.map(|member| (member, self.incarnation_of(member))).collect();
        }
        self.recovery.resume(resumption);
        self.join(resumption.term);
        self.campaign_soon(now, self.config.member);
    }

    /// Takes this member's seat, and says whether every member that the census counts has saved that, or at least heard of it.
    fn claim_seat(&mut self, now: Moment, resumption: Resumption) -> bool {
        let (own, incarnation) = (self.config.member, self.incarnation());
        if !self.recovery.seats().of(own).is_held_by(incarnation) {
            self.recovery.seats_mut().give(own, incarnation, resumption.term);
            self.has_claimed = true;
            self.members.others().for_each(|member| self.send_hello(now, member, None));
        }
        let seats = self.recovery.seats();
        let is_in_doubt = |member, report: &Report| {
            let is_replaced = |process| seats.of(member).supersedes(report.state.seats.of(member), process);
            let other = self.members.condition(member).zip(self.members.incarnation_of(member));
            other.is_some_and(|(it, process)| {
                // The successor of one that has stopped may have gone on without waiting for this disk.
                let has_stopped = self.members.has_stopped(member);
                it.is_saving_seats || has_stopped || it.may_forget(resumption.log_id) && is_replaced(process)
            })
        };
        let has_heard =
            |(member, it): &(u8, Report)| it.state.seats.of(own) == seats.of(own) && !is_in_doubt(*member, it);
        self.reports().iter().all(has_heard) && self.awaited_disk().is_none()
    }

    /// Leaves Raft until another census or an admission, if `member` did not save this process's claim and has restarted since.
    /// An admission has put the claim on enough other disks.
    pub(crate) fn withdraw_if_forgotten(&mut self, member: u8) {
        let has_forgotten = |&(other, process): &(u8, _)| other == member && process != self.incarnation_of(member);
        if self.wants_admission() && self.forgetful.iter().any(has_forgotten) {
            let (incarnation, term) = (self.incarnation(), self.term());
            self.forgetful.clear();
            self.recovery.leave();
            self.recovery.seats_mut().give_anew(self.config.member, incarnation, term);
            self.has_claimed = true;
            self.raft.raft.become_follower(term.0, INVALID_ID);
        }
    }

    /// Starts to take part, in no term before `term`. It may have voted in that one and forgotten, so it does not again.
    fn join(&mut self, term: Term) {
        let raft = &mut self.raft.raft;
        raft.become_follower(raft.term.max(term.0), INVALID_ID);
        if raft.vote == INVALID_ID && raft.term > 0 {
            raft.vote = raft.id;
        }
    }

    fn describe(&self, obstacle: &Obstacle) -> String {
        let choices = |term: &Term| {
            format!(
                "Put back a disk that has them, or mend a damaged-* folder. To go on and lose those writes, copy the \
                 data folders somewhere safe and restart one node with --accept-loss {}",
                term.0
            )
        };
        let cause = match obstacle {
            Obstacle::MissingEntry { witnesses, entry, best, term } => format!(
                "the disks of {} show that log entries up to {} were committed, but the best sound log ends at {}. {}",
                self.names(witnesses),
                entry.index.0,
                best.index.0,
                choices(term)
            ),
            Obstacle::DamagedLogs { members, term } => format!(
                "most of its disks are damaged or empty, and what was set aside at {} may hold acknowledged writes that \
                 no sound disk has. {}",
                self.names(members),
                choices(term)
            ),
            Obstacle::EmptyDisks { members, term } => format!(
                "most of its disks ({}) are new, emptied or lost, and may have had acknowledged writes that no other \
                 has. {}",
                self.names(members),
                choices(term)
            ),
            Obstacle::OnlyForeignData { members } => format!(
                "{} had the data of another cluster than the cluster file names, and no node has any of this one's. If \
                 the file is wrong, use the right one and put each damaged-* folder back. To begin a new cluster, take \
                 those folders away and restart the nodes",
                self.names(members)
            ),
            Obstacle::Forked { members } => format!(
                "the disks of {} have log entries that the site has since gone on without. Copy those data folders \
                 somewhere safe, and start their nodes empty. To go back to them instead, do that with the other nodes",
                self.names(members)
            ),
            Obstacle::MixedGroups { latest } => format!(
                "its nodes have data from different clusters, of which the one at {} was made last. Stop the nodes that \
                 have the wrong data, and give them their own data folders or empty ones",
                self.names(latest)
            ),
        };
        format!("the site waits for an operator: {cause}")
    }

    fn names(&self, members: &[u8]) -> String {
        let mut names: Vec<_> = members.iter().map(|&member| self.config.names[usize::from(member)].as_str()).collect();
        names.sort_unstable();
        names.join(", ")
    }
}
