//! A node's committed state at one log entry, and read-only transactions on it.

use std::sync::Arc;

use tidemark_base::{Access, CopyState, Fragment, Moment, Plan, Position, SiteId, Stop, Workload};

use super::{Answer, Attempt, ReadRequest, Readers};
use crate::context::Context;
use crate::large_update::LargeUpdate;
use crate::network_time::NetworkTime;
use crate::run::Run;
use crate::site::{Frontier, Limit};
use crate::{Budget, Refusal, Retention, Store};

/// A node's committed state at one log entry, with its store. Any thread may read from it.
///
/// The store moves on, but only by versions that this view's read rule already keeps out of reach.
pub struct View {
    pub(crate) context: Arc<Context>,
    pub(crate) store: Arc<dyn Store>,
    pub(crate) readers: Arc<Readers>,
    pub(crate) frontier: Frontier,
    /// Committed, though the store may not have all their rows yet.
    pub(crate) large_updates: Vec<Arc<LargeUpdate>>,
    pub(crate) retention: Arc<Retention>,
    pub(crate) time: NetworkTime,
    pub(crate) requests_ended: u64,
}

impl View {
    pub fn plan(&self) -> &Arc<Plan> {
        &self.context.plan
    }

    pub fn site(&self) -> SiteId {
        self.context.site
    }

    /// The site's present, as far as this node's log shows it.
    pub fn position(&self) -> Position {
        self.frontier.present()
    }

    /// Whether the store alone has every version at or before `position` that this view has.
    pub fn is_installed_through(&self, position: Position) -> bool {
        self.large_updates.iter().all(|update| update.position > position)
    }

    /// A count of the requests from all the site's nodes. Only its growth means anything: how busy the site is.
    pub fn requests_ended(&self) -> u64 {
        self.requests_ended
    }

    /// Whether a run that got [`Stop::OutOfMemory`] should be tried again now.
    pub fn has_free_memory(&self, workload: Workload) -> bool {
        self.context.memory[workload].is_mostly_free()
    }

    /// Runs a read-only transaction, perhaps several times, at the newest position through which all that it reads
    /// is complete.
    pub fn read<T>(
        &self,
        now: Moment,
        request: ReadRequest,
        budget: Budget,
        statements: &mut dyn FnMut(&mut dyn Access) -> Result<T, Stop>,
    ) -> Attempt<T> {
        let (mut at, mut limit) = (self.position(), None);
        loop {
            if let Err(refusal) = self.accept(now, request, at, limit) {
                return Attempt::Wait(refusal);
            }
            let mut run = Run::on_snapshot(self, now, at, request.workload, budget);
            let result = statements(&mut run);
            let has_moved = run.at < at;
            (at, limit) = (run.at, run.limit.or(limit));
            match (result, self.accept(now, request, at, limit)) {
                (Err(Stop::Incomplete), _) if has_moved => {}
                (Err(stop @ (Stop::OutOfTime | Stop::OutOfMemory | Stop::Disk(_))), _) | (Err(stop), Ok(())) => {
                    return Attempt::Refused(Refusal::Stopped(stop));
                }
                (_, Err(refusal)) => return Attempt::Wait(refusal),
                (Ok(value), Ok(())) => return Attempt::Answered(self.answer(request, at, limit, value)),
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
        let lag = self.time.at(now).since(at.tick);
        let has_stalled = self.has_stalled(now, at);
        let floor = request.freshness.floor(self.time.at(request.began));
        if at > Position::MIN && at >= floor && (at >= request.previous || has_stalled) && self.readers.is_kept(at) {
            return Ok(());
        }
        Err(match limit {
            Some(limit) => limit.refusal(self.time.at(now)),
            None => Refusal::Behind { owner: None, site: self.site(), lag },
        })
    }

    /// Whether a copy that sends a read back to `at` is further behind than a healthy one gets.
    pub(super) fn has_stalled(&self, now: Moment, at: Position) -> bool {
        self.time.at(now).since(at.tick) > 2 * self.context.tuning.stall
    }

    pub(super) fn answer<T>(&self, request: ReadRequest, at: Position, limit: Option<Limit>, value: T) -> Answer<T> {
        let went_back_for = (at < request.previous).then(|| limit.map_or(self.site(), |limit| limit.writer));
        let began = self.time.at(request.began);
        let stalled =
            limit.filter(|limit| limit.fragment.is_schema() && self.has_stalled(request.began, limit.through));
        let stalled_schema = stalled.map(|limit| limit.refusal(began));
        Answer { value, position: at, lag: began.since(at.tick), went_back_for, stalled_schema }
    }

    pub(crate) fn copy_state(&self, now: Moment, fragment: Fragment) -> Option<CopyState> {
        let holding = self.context.holding(fragment)?;
        let complete_through = self.frontier.complete_through(self.context.placement(), holding, fragment);
        let lag_ms = self.time.at(now).since(complete_through.tick).as_micros().div_ceil(1000) as u64;
        Some(CopyState { mode: holding.mode, complete_through, lag_ms })
    }
}
