//! When to stand for election, when to hold off, and when to let another lead. Raft alone decides who wins.

use std::time::Duration;

use raft::INVALID_ID;
use rand::RngExt;
use tidemark_base::Moment;

use crate::beat::{Due, Hellos};
use crate::members::Condition;
use crate::{Consensus, DiskError, raft_id};

/// A leader proposes nothing while its successor catches up, so by choice it hands over only to one that lacks at most
/// this many entries.
const SUCCESSOR_LAG_MAX: u64 = 64;

impl Consensus {
    /// Runs the timers.
    pub fn tick(&mut self, now: Moment) -> Result<(), DiskError> {
        self.now = now;
        self.recover(now)?;
        // One that is leaving lets the others stand first. But its log may be the only one that they can vote for.
        let is_needed = self.raft.raft.election_elapsed >= 2 * self.raft.raft.election_timeout();
        // A lone member wins at once, and raft-rs lets it lead only with its whole log synced. One that has just stepped down may lack that.
        let log = &self.raft.raft.raft_log;
        let awaits_sync = self.members.size() == 1 && log.persisted < log.last_index();
        if awaits_sync && self.campaign_at.is_some() {
            self.campaign_soon(now, 0);
        }
        let may_campaign = self.may_stand() && (!self.is_leaving || is_needed) && !awaits_sync;
        #[cfg(debug_assertions)]
        let may_campaign =
            may_campaign && !(crate::Mistake::WaitForSuccessorWhenDamaged.is_planted() && self.store.offers.is_none());
        if self.campaign_at.take_if(|at| *at <= now).is_some() && may_campaign && self.leader().is_none() {
            self.raft.campaign().expect("a local message is never refused");
        }
        let Due { ticks, is_prompted, hellos } = self.beat.take_due(now);
        for _ in 0..ticks {
            self.count_tick(now, may_campaign, is_prompted);
        }
        if hellos == Hellos::None {
            return Ok(());
        }
        let is_sound = |member| self.members.condition(member).is_some_and(Condition::is_sound);
        let tells_all = hellos == Hellos::All || !self.condition().is_sound() || !self.members.others().all(is_sound);
        for member in self.members.others() {
            if tells_all || self.leader() == Some(member) {
                self.send_hello(now, member, None);
            }
        }
        self.log_advice(now);
        Ok(())
    }

    /// Has a leader's heartbeats fall on the moments at which its caller wakes anyway: `now`, and every heartbeat from then on.
    pub fn beat_from(&mut self, now: Moment) {
        if self.members.size() > 1 {
            self.beat.restart(now + self.config.heartbeat);
        }
    }

    fn count_tick(&mut self, now: Moment, may_campaign: bool, has_just_heard_leader: bool) {
        self.syncs.note_heartbeat(self.raft.raft.raft_log.last_index());
        if self.is_leader() {
            self.raft.tick();
            self.offer_snapshots();
            self.seek_successor(now);
        } else if has_just_heard_leader {
            // Its election timer has begun again since this tick fell due.
        } else if may_campaign && (!self.syncs.is_vote_under_way() || self.stands_without_sync()) {
            // raft-rs draws its timeout from a global generator, which would make a simulation unrepeatable.
            // So the timeout is decided here, tick by tick: once the least has passed, it fires with a chance of one in three.
            let least = self.raft.raft.election_timeout();
            let timeout = match self.raft.raft.election_elapsed.checked_sub(least) {
                Some(over) if over >= least / 2 || self.random.random_ratio(1, 3) => least,
                _ => 2 * least - 1,
            };
            self.raft.raft.set_randomized_election_timeout(timeout);
            self.raft.tick();
        } else {
            // Raft ignores candidates until a follower's election timer has run out, so that must run here too.
            self.raft.raft.election_elapsed += 1;
        }
    }

    /// A closed connection to the leader nearly always means that it has died. A wrong guess costs only a pre-vote.
    pub fn handle_disconnect(&mut self, now: Moment, member: u8) {
        if self.leader() == Some(member) && !self.is_leader() {
            self.raft.raft.become_follower(self.raft.raft.term, INVALID_ID);
            let turn = self.config.member - u8::from(member < self.config.member);
            self.campaign_soon(now, turn);
        }
    }

    pub fn hand_over(&mut self) {
        self.is_leaving = true;
    }

    /// Members stand one after another, so that they do not split the vote.
    pub(crate) fn campaign_soon(&mut self, now: Moment, turn: u8) {
        self.campaign_at = Some(now + Duration::from_millis(5) + self.config.heartbeat / 2 * u32::from(turn));
    }

    /// One disk that is full, stuck or damaged should cost the site no more than one dead node does.
    fn seek_successor(&mut self, now: Moment) {
        let is_stuck = self.is_only_own_disk_stuck(2 * self.config.election);
        let must_go = self.is_leaving || !self.store.is_usable;
        if must_go || is_stuck {
            self.transfer_to_best(now, self.members.others(), must_go);
        } else if self.is_disk_full || self.store.is_slow {
            // Only entries of its own let a log be trimmed, and it proposes none while it waits for a successor.
            self.offer_leadership(now, &Vec::from_iter(self.members.others()));
        }
    }

    /// Hands over to one of `members`, if one is fit to lead and close enough behind to take over at once.
    pub fn offer_leadership(&mut self, now: Moment, members: &[u8]) -> bool {
        let least = self.raft.raft.raft_log.committed.saturating_sub(SUCCESSOR_LAG_MAX);
        let is_slow = |member| self.members.condition(member).is_some_and(|it| it.store.is_slow);
        let is_sound = |&member: &u8| self.matched(member) >= least && (self.is_disk_full || !is_slow(member));
        let close: Vec<_> = members.iter().copied().filter(is_sound).collect();
        self.transfer_to_best(now, close.into_iter(), false)
    }

    /// Says whether a transfer has begun. A leader that `must_go` takes even a successor whose disk is full.
    fn transfer_to_best(&mut self, now: Moment, members: impl Iterator<Item = u8>, must_go: bool) -> bool {
        let fit = |&member: &u8| {
            let has_store = |it: Condition| it.store.is_usable && it.store.stalled_for < self.config.election;
            let is_better = |it: Condition| it.report.is_voter && has_store(it) && (must_go || !it.is_disk_full);
            self.members.is_reachable(now, member)
                && self.members.condition(member).is_some_and(|it| is_better(it) && !it.is_leaving)
        };
        let successor = members.filter(fit).max_by_key(|&member| self.matched(member)).filter(|_| self.can_propose());
        successor.inspect(|&successor| self.raft.transfer_leader(raft_id(successor))).is_some()
    }

    pub(crate) fn matched(&self, member: u8) -> u64 {
        self.raft.raft.prs().get(raft_id(member)).map_or(0, |progress| progress.matched)
    }
}
