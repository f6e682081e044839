//! Finds out how far a writer had answered when a transaction came, for one that no [assurance](super::assurances) covers.
//!
//! The clocks cannot tell: one that is ahead, behind a link that is slow one way, looks like one that is right. So every ping says how
//! far its site has answered. If it echoes a ping that left here after the transaction came, that covers all that the transaction must see.
//! A *question* is only a ping that goes at once, and is echoed at once.

use std::time::Duration;

use tidemark_base::{Moment, SiteId, Tick};
use tidemark_wire::message::{Ping, Reply};
use tidemark_wire::witness::Vouch;

use super::{Answered, Contacts};
use crate::Term;
use crate::site::Frontier;

/// The transactions that come within this time share a question. On a slow line it is longer.
const INTERVAL: Duration = Duration::from_millis(5);

impl Contacts {
    /// How far `writer` had answered by `moment`, if it has said.
    pub fn said(&self, writer: SiteId, moment: Moment) -> Option<Answered> {
        let answered = &self.sites.get(&writer)?.questions.answered;
        answered.get(answered.partition_point(|&(by, _)| by < moment)).map(|&(_, it)| it)
    }

    /// Has `writer` asked how far it had answered by `moment`, unless it has been. Nothing waits for that.
    pub fn ask(&mut self, now: Moment, writer: SiteId, moment: Moment) {
        let asked_at = self.watch(now, writer).questions.asked_at;
        if asked_at < moment {
            self.unasked.insert(writer, asked_at + INTERVAL + self.slack(writer) / 40);
        }
    }

    /// Whether a transaction that came at `moment` may go by the `vouch` of this witness. That is dated like an assurance, by the last of this
    /// site's pings that the witness had echoed when it made it.
    pub fn is_vouch_live(&self, witness: SiteId, vouch: &Vouch, moment: Moment) -> bool {
        #[cfg(debug_assertions)]
        if crate::Mistake::VouchNeverEnds.is_planted() {
            return true;
        }
        let made_after = |made: (Term, Moment)| {
            if witness == self.context.site {
                return (made.0 == self.term).then_some(made.1);
            }
            let answered = &self.sites.get(&witness)?.questions.answered;
            Some(answered[answered.partition_point(|(_, it)| it.sent < made).checked_sub(1)?].0)
        };
        let until = vouch.made.and_then(made_after).map(|after| after + self.context.tuning.timeouts.assurance());
        until.is_some_and(|until| moment < until)
    }

    /// How long a question should take to reach `writer`.
    pub fn time_to_ask(&self, writer: SiteId) -> Duration {
        let planned = self.context.plan.round_trip(self.context.site, writer);
        self.round_trip(writer).unwrap_or(planned) / 2
    }

    pub fn next_question_at(&self, now: Moment) -> Moment {
        self.unasked.values().copied().filter(|&due| due > now).min().unwrap_or(Moment::MAX)
    }

    /// A ping is going to `site`. Says whether it is a question.
    pub(super) fn take_question(&mut self, now: Moment, site: SiteId) -> bool {
        self.unasked.remove(&site).inspect(|_| self.contact(site).questions.asked_at = now).is_some()
    }

    /// What this site's pings say. An early write is not answered before the present has passed it.
    pub(super) fn own_answered_through(&self, pending: &Frontier) -> Tick {
        let written = self.assurances.last_written.values().copied();
        written.fold(self.assurances.floor, Tick::max).min(pending.present().tick)
    }

    pub(super) fn note_answered(&mut self, now: Moment, site: SiteId, ping: &Ping, reply: &Reply) {
        let timeouts = &self.context.tuning.timeouts;
        // A site elects no other leader so soon after a majority has backed this one.
        let by = reply.echo.0 - reply.doubt.saturating_sub(timeouts.election / 2);
        let long_ago = now - 2 * timeouts.wait_max;
        let answered = &mut self.contact(site).questions.answered;
        while answered.pop_front_if(|(by, _)| *by < long_ago).is_some() {}
        if answered.back().is_none_or(|&(last, _)| last < by) {
            let for_writers = ping.answered_through.unwrap_or(ping.time);
            answered.push_back((by, Answered { for_writers, any: ping.time, sent: (ping.term, ping.sent) }));
        }
    }
}
