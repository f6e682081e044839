//! One try at a read-only transaction on a view, and the test of whether its position is recent enough.

use std::time::Duration;

use tidemark_base::{Access, Moment, Position, SiteId, Stop};

use super::{Awaited, ReadRequest, View};
use crate::run::Run;
use crate::site::Limit;
use crate::{Budget, CopiesRead, Refusal};

/// What came of one try at a read-only transaction.
pub enum Attempt<T> {
    Answered(Answer<T>),
    /// Try again on a newer view, or after a short while. If the time runs out first, this is the refusal to give.
    Wait(Refusal, Option<Awaited>),
    Refused(Refusal),
}

pub struct Answer<T> {
    pub value: T,
    pub position: Position,
    /// How far the view was behind the moment the transaction began.
    pub lag: Duration,
    /// The part of that which allows for another site's time being ahead.
    pub time_lead: Duration,
    /// The site whose stalled copy made the position go below the connection's last. The client must be warned.
    pub went_back_for: Option<SiteId>,
    /// Noted only by [`View::read`], and only if the client allows no lag or writes may be forwarded.
    pub copies_read: CopiesRead,
}

impl View {
    /// Runs a read-only transaction, perhaps several times, at the newest position through which all that it reads
    /// is complete.
    pub fn read<T>(
        &self,
        now: Moment,
        request: ReadRequest,
        budget: Budget,
        statements: &mut dyn FnMut(&mut dyn Access) -> Result<T, Stop>,
    ) -> Attempt<T> {
        let (mut at, mut limit, mut limit_pins) = (self.position(), None, None);
        loop {
            if let Err(refusal) = self.accept(now, request, at, limit) {
                return Attempt::Wait(refusal, self.awaited(request, limit));
            }
            let mut run = Run::on_snapshot(self, now, at, request.workload, budget);
            (run.request, run.asked_at, run.limit_pins) = (Some(request), Some(request.began), limit_pins);
            run.copies_read = self.wants_copies_read(request).then(CopiesRead::default);
            let result = statements(&mut run);
            limit_pins = run.limit_pins.take();
            let (asked, request) = (request, request.allowing_for(run.time_lead));
            let has_moved = run.at < at;
            (at, limit) = (run.at, run.limit.or(limit));
            match (result, self.accept(now, request, at, limit)) {
                (Err(Stop::Incomplete), _) if has_moved => {}
                (Err(stop @ (Stop::OutOfTime | Stop::OutOfMemory | Stop::Disk(_))), _) | (Err(stop), Ok(())) => {
                    return Attempt::Refused(Refusal::Stopped(stop));
                }
                (_, Err(refusal)) => return Attempt::Wait(refusal, self.awaited(request, limit)),
                _ if let Some(refusal) = run.awaits_feed.take() => return Attempt::Wait(*refusal, None),
                (Ok(value), Ok(())) => {
                    let copies_read = run.copies_read.take().unwrap_or_default();
                    return Attempt::Answered(Answer {
                        copies_read,
                        ..self.answer(asked, run.time_lead, (at, limit), value)
                    });
                }
            }
        }
    }

    /// Whether a read at `at`, sent back there by `limit`, is good enough and can be trusted.
    pub(super) fn accept(
        &self,
        now: Moment,
        request: ReadRequest,
        at: Position,
        limit: Option<Limit>,
    ) -> Result<(), Refusal> {
        let lag = self.time.age(now, at.tick);
        if request.freshness.after.is_some_and(|after| self.frontier.changes.lacks(after)) {
            return Err(Refusal::Behind { owner: None, site: self.site(), lag });
        }
        if at > Position::MIN && self.is_recent_enough(now, request, at) && self.readers.is_kept(at) {
            return Ok(());
        }
        Err(match limit {
            Some(limit) if at == Position::MIN => limit.refusal(self.time.at(now)),
            Some(limit) => Limit { through: at.min(limit.through), ..limit }.refusal(self.time.at(now)),
            None => Refusal::Behind { owner: None, site: self.site(), lag },
        })
    }

    pub(super) fn wants_copies_read(&self, request: ReadRequest) -> bool {
        request.freshness.wants_present() || self.context.plan.settings.accepts_writes.is_some()
    }

    pub(crate) fn is_recent_enough(&self, now: Moment, request: ReadRequest, at: Position) -> bool {
        let floor = request.freshness.floor(self.time.at(request.began));
        // No lag at all is for the leader to confirm.
        let lag_max = request.freshness.max_lag.filter(|_| !request.freshness.wants_present());
        at >= floor
            && lag_max.is_none_or(|most| self.time.age(request.began, at.tick) <= most)
            && (at >= request.previous || self.has_stalled(now, at))
    }

    /// Whether a copy that sends a read back to `at` is further behind than a healthy one gets.
    pub(crate) fn has_stalled(&self, now: Moment, at: Position) -> bool {
        self.time.at(now).since(at.tick) > 2 * self.context.tuning.timeouts.stall
    }

    pub(super) fn answer<T>(
        &self,
        request: ReadRequest,
        time_lead: Duration,
        (at, limit): (Position, Option<Limit>),
        value: T,
    ) -> Answer<T> {
        let went_back_for = (at < request.previous).then(|| limit.map_or(self.site(), |limit| limit.writer));
        let began = request.allowing_for(time_lead).began;
        // The leader confirms such a read by no clock.
        let lag = if request.freshness.wants_present() {
            self.time.at(began).since(at.tick)
        } else {
            self.time.age(began, at.tick)
        };
        Answer { value, position: at, lag, time_lead, went_back_for, copies_read: CopiesRead::default() }
    }
}
