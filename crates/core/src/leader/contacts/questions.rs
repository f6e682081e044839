//! Finds out how far a writer had answered when a transaction came, for one that no [assurance](super::assurances) covers.
//!
//! The clocks cannot tell: one that is ahead, behind a link that is slow one way, looks like one that is right. So every ping says how
//! far its site has answered. If it echoes a ping that left here after the transaction came, that covers all that the transaction must see.
//! A *question* is only a ping that goes at once, and is echoed at once.

use std::time::Duration;

use tidemark_base::{Moment, SiteId, Tick};
use tidemark_wire::message::{Ping, Reply};

use super::{Answered, Contacts, Questions};
use crate::site::Frontier;

/// The transactions that come within this time share a question.
const INTERVAL: Duration = Duration::from_millis(5);

impl Contacts {
    /// As far as `writer` has said, none of its writes that others' writers may read was answered by `moment` above this tick.
    pub fn known_answered(&self, writer: SiteId, moment: Moment) -> Tick {
        let Some(answered) = self.sites.get(&writer).map(|it| &it.questions.answered) else { return Tick(0) };
        let first = answered.get(answered.partition_point(|&(by, _)| by < moment));
        first.or(answered.back()).map_or(Tick(0), |(_, it)| it.for_writers)
    }

    /// How far `writer` had answered by `moment`, if it has said.
    pub fn said(&self, writer: SiteId, moment: Moment) -> Option<Answered> {
        let answered = &self.sites.get(&writer)?.questions.answered;
        answered.get(answered.partition_point(|&(by, _)| by < moment)).map(|&(_, it)| it)
    }

    /// How far `writer` had answered by `moment`. If it has yet to say, it is asked.
    pub fn answered_through(&mut self, now: Moment, writer: SiteId, moment: Moment) -> Option<Answered> {
        let Questions { answered, asked_at } = &self.watch(now, writer).questions;
        let tick = answered.get(answered.partition_point(|&(by, _)| by < moment)).map(|&(_, tick)| tick);
        let (is_asked, due) = (*asked_at >= moment, *asked_at + INTERVAL);
        if tick.is_none() && !is_asked {
            self.unasked.insert(writer, due);
        }
        tick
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
        let written = self.assurances.watches.last_written.values().copied();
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
            answered
                .push_back((by, Answered { for_writers: ping.answered_through.unwrap_or(ping.time), any: ping.time }));
        }
    }
}
