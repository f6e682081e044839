//! Wakes the transactions that were waiting for what the leader has just learned.

use tidemark_base::{Lane, SiteId, Tick};
use tidemark_wire::stream::Notice;
use tidemark_wire::witness::Witnessing;

use super::Scheduler;
use crate::Tuning;
use crate::leader::commit::environment::Environment;
use crate::leader::commit::waiting::{Blocker, TransactionId};
use crate::leader::pending::Pending;
use crate::run::RunAhead;
use crate::site::Frontier;

impl Scheduler {
    pub fn note_prefetched(&mut self, runs: Vec<(u64, Box<RunAhead>)>) {
        self.prefetch.note_finished();
        runs.into_iter().for_each(|(id, ahead)| self.transactions.note_prefetched(TransactionId(id), ahead));
    }

    pub fn note_clock(&mut self, tick: Tick) {
        self.transactions.waiting.wake_clock(tick);
    }

    pub fn note_mark(&mut self, writer: SiteId) {
        self.currency.note_news(writer, &mut self.transactions.waiting);
        self.transactions.waiting.wake(Blocker::Mark(writer));
    }

    /// From earlier leaders, which have left `frontier`.
    pub fn taking_over(mut self, frontier: &Frontier) -> Self {
        self.spreading.take_over(frontier.clock(Lane::Early));
        self.early.fences.take_over(frontier);
        self.ended_locks = super::EndedLocks::after(frontier.position(Lane::Early));
        self
    }

    pub fn note_ping(&mut self, from: SiteId) {
        self.currency.note_news(from, &mut self.transactions.waiting);
        self.transactions.waiting.wake(Blocker::Ping);
        self.spreading.note_ping();
    }

    /// Every intent has gone with the last panel.
    pub fn note_new_panel(&mut self) {
        self.transactions.waiting.wake_all();
    }

    /// Only the next run of a transaction shows whether it must ask anything of `peer`, unless it has done so already.
    pub fn note_suspension(&mut self, peer: SiteId) {
        let (early, late) = (&self.early.fences, &self.late.fences);
        let open = self
            .transactions
            .iter()
            .filter(|(_, it)| !early.is_at(&it.claim, peer) && !late.is_at(&it.late_claim, peer));
        for id in Vec::from_iter(open.map(|(id, _)| id)) {
            self.transactions.get_mut(id).expect("it was just listed").peers.retain(|other| *other != peer);
        }
        self.transactions.waiting.wake_all();
    }

    pub fn note_lift_all(&mut self, writer: SiteId) {
        self.transactions.waiting.wake_lifts(writer);
    }

    pub fn note_notice(&mut self, pending: &mut Pending, from: SiteId, notice: &Notice) {
        let waiting = &mut self.transactions.waiting;
        match *notice {
            Notice::Ask { .. } | Notice::Announce { .. } | Notice::MoveToEarly(_) | Notice::FeedEnds(_) => {}
            // Those that wait for prepared rows are woken by anything from their writer.
            Notice::Prepare(_) | Notice::Resolve => {}
            // Early transactions that read the fragment must now leave their lane.
            Notice::MoveToLate { .. } => waiting.wake_lifts(from),
            Notice::Grant { fence, start } => {
                self.early.fences.note_grant(from, fence, start, pending, waiting);
                self.late.fences.note_grant(from, fence, start, pending, waiting);
                if pending.frontier.has_late_lane() {
                    waiting.wake(Blocker::Grants(fence));
                }
            }
            Notice::Lift(fence) | Notice::Postpone { fence, .. } => {
                waiting.wake(Blocker::Lift(from, fence));
                waiting.wake(Blocker::LateLift(from));
            }
            Notice::LiftAll => waiting.wake_lifts(from),
            Notice::Witnessing(Witnessing::Receipt { intent, .. }) => {
                // This one is not among them yet.
                let panel = pending.frontier.own.panel.as_ref();
                if panel.is_some_and(|panel| {
                    panel.intent(intent).is_some_and(|it| it.receipts.len() + 1 >= panel.receipts_needed())
                }) {
                    waiting.wake(Blocker::Grants(intent));
                }
            }
            Notice::Witnessing(Witnessing::Vouch(ref vouch)) => {
                waiting.wake(Blocker::Mark(vouch.owner));
                waiting.wake_lifts(vouch.owner);
            }
            Notice::Witnessing(_) => {}
        }
    }

    /// Acts on the changes of the schema that have been adopted since the last poll, and on the site's ballot.
    pub(super) fn follow_schema(&mut self, env: &mut Environment) {
        let news = self.schema_queue.review(env);
        if news.may_go_on {
            self.transactions.waiting.wake(Blocker::Ballot);
        }
        if news.has_lifts {
            self.transactions.waiting.wake_catalog_readers();
        }
        for change in &news.adopted {
            self.transactions.waiting.wake(Blocker::Adoption);
            self.transactions.waiting.wake(Blocker::Mark(self.context.site));
            if change.origin == self.context.site && !change.is_void() {
                self.spreading.note_change(env, change);
            }
        }
        if news.has_moved {
            // Changes take their turns, and time spent in a queue that moves is no wait for a lost site. Other sites can
            // win the ballot again and again, so the extension is bounded, as that of a large transaction is.
            for id in self.schema_queue.ids() {
                let it = self.transactions.get_mut(id).expect("it leaves the queue when it ends");
                // The bound counts from its first try: one that was prepared, and lost its number, arrives anew.
                let Tuning { timeouts, limits, .. } = &self.context.tuning;
                let excess = env.time.since(it.began).saturating_sub(limits.background_time_max / 2);
                it.extend_deadline((env.now + timeouts.wait_max.saturating_sub(excess)).since(it.deadline));
            }
        }
    }
}
