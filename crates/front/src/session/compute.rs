//! Runs work on this node's view without holding up other clients.
//!
//! A first try runs on the session's own thread with a small budget, which is enough for any ordinary transaction and
//! costs no hand-over. Work that outgrows it starts again on one of a few other threads, where a timeout, a cancel
//! request or the client's leaving ends it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tidemark_base::{Access, Moment, Stop};
use tidemark_core::{Answer, Attempt, Budget, ReadRequest, Refusal, View};
use tidemark_value::{Result, SqlError};

use super::Session;
use crate::errors;
use crate::shared::Front;
use tidemark_executor::Run;

/// About two milliseconds.
const INLINE_BUDGET: Budget = Budget { units: 20_000, interrupted: &|| false };
/// Time alone can end a wait, as when a copy comes to count as stalled.
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// How long the current statement may take.
#[derive(Clone, Copy)]
pub struct Patience {
    pub began: Moment,
    pub timeout: Option<Duration>,
}

/// What one try has to work with.
pub struct Look<'a> {
    pub front: &'a Front,
    pub view: &'a View,
    pub now: Moment,
    pub budget: Budget<'a>,
}

pub enum Try<T> {
    Done(T),
    /// The refusal to give if the time runs out first.
    Wait(Refusal),
    Refused(Refusal),
}

/// One try at some work, which keeps what it needs in `S`.
pub type Task<S, T> = fn(&mut S, &Look) -> Try<T>;

impl Patience {
    /// What is left of the client's own timeout, if it has set one.
    pub fn left(self, now: Moment) -> Option<Duration> {
        self.timeout.map(|timeout| timeout.saturating_sub(now.since(self.began)))
    }

    /// The same, with `default` in place of no timeout.
    pub fn left_or(self, default: Duration, now: Moment) -> Duration {
        self.timeout.unwrap_or(default).saturating_sub(now.since(self.began))
    }

    /// After a wait that has limits of its own, which only the client's timeout counts.
    pub fn renew(&mut self, now: Moment) {
        if self.timeout.is_none() {
            self.began = now;
        }
    }
}

impl<T> Try<T> {
    pub fn map<U>(self, convert: impl FnOnce(T) -> U) -> Try<U> {
        match self {
            Self::Done(value) => Try::Done(convert(value)),
            Self::Wait(refusal) => Try::Wait(refusal),
            Self::Refused(refusal) => Try::Refused(refusal),
        }
    }
}

impl Look<'_> {
    /// Parsing does not stop for a budget, so more SQL than this is never parsed on the session's own thread.
    pub const INLINE_BYTES_MAX: usize = 16 << 10;

    pub fn run(&self) -> Run<'_> {
        Run {
            engine: &self.front.executor.engine,
            answer_bytes_max: self.front.limits.answer_bytes_max,
            keep_notes: false,
        }
    }

    /// Runs a read-only transaction on the view.
    pub fn read<T>(
        &self,
        request: ReadRequest,
        mut read: impl FnMut(&mut dyn Access) -> Result<T, Stop>,
    ) -> Try<Answer<T>> {
        match self.view.read(self.now, request, self.budget, &mut read) {
            Attempt::Answered(answer) => Try::Done(answer),
            Attempt::Wait(refusal) => Try::Wait(refusal),
            Attempt::Refused(refusal) => Try::Refused(refusal),
        }
    }
}

impl Session {
    /// For a statement that begins now.
    pub(super) fn patience(&self) -> Patience {
        Patience { began: self.now(), timeout: self.settings.statement_timeout }
    }

    /// Tries `task` until it is done or refused, or has waited for as long as it may.
    pub(super) async fn compute<S: Send + 'static, T: Send + 'static>(
        &mut self,
        mut state: S,
        mut is_long: bool,
        patience: Patience,
        task: Task<S, T>,
    ) -> Result<(S, T)> {
        loop {
            let view = self.front.backend.view();
            let tried = match &view {
                None => None,
                Some(view) if is_long => {
                    let tried;
                    (state, tried) = Box::pin(self.compute_aside(state, view.clone(), patience, task)).await?;
                    Some(tried)
                }
                Some(view) => {
                    let now = self.now();
                    Some(task(&mut state, &Look { front: &self.front, view, now, budget: INLINE_BUDGET }))
                }
            };
            match tried {
                Some(Try::Done(value)) => return Ok((state, value)),
                Some(Try::Refused(Refusal::Stopped(Stop::OutOfTime))) if !is_long => is_long = true,
                Some(Try::Refused(Refusal::Stopped(Stop::OutOfMemory))) => Box::pin(self.await_room(patience)).await?,
                Some(Try::Refused(refusal)) => return Err(self.explain(&refusal)),
                Some(Try::Wait(refusal)) => Box::pin(self.await_view(view, Some(refusal), patience)).await?,
                None => Box::pin(self.await_view(view, None, patience)).await?,
            }
        }
    }

    /// A quick look at the catalog, for the wording of a message.
    pub(super) fn glance<T>(&self, look: impl Fn(&mut dyn Access) -> T) -> Option<T> {
        let view = self.front.backend.view()?;
        let request = self.read_request();
        match view.read(request.began, request, INLINE_BUDGET, &mut |access| Ok(look(access))) {
            Attempt::Answered(answer) => Some(answer.value),
            Attempt::Wait(_) | Attempt::Refused(_) => None,
        }
    }

    pub(super) fn explain(&self, refusal: &Refusal) -> SqlError {
        self.front.tally.count_blame(refusal, &self.plan.placement);
        errors::refused(refusal, &self.plan.placement, self.site, |fragment| {
            self.glance(|access| tidemark_sql::table_name(fragment, access)).unwrap_or_else(|| "this table".into())
        })
    }

    async fn compute_aside<S: Send + 'static, T: Send + 'static>(
        &mut self,
        mut state: S,
        view: Arc<View>,
        patience: Patience,
        task: Task<S, T>,
    ) -> Result<(S, Try<T>)> {
        let front = self.front.clone();
        let time_left = patience.left_or(front.limits.run_time_max, self.now());
        let abandoned = Abandoned::default();
        let flag = abandoned.0.clone();
        let work = async move {
            let turn = front.long_runs.clone().acquire_owned().await.expect("the semaphore is never closed");
            let work = move || {
                let _turn = turn;
                // The turn may have been long in coming.
                let view = front.backend.view().unwrap_or(view);
                let budget = Budget { units: u64::MAX, interrupted: &|| flag.load(Ordering::Relaxed) };
                let tried = task(&mut state, &Look { front: &front, view: &view, now: front.backend.now(), budget });
                (state, tried)
            };
            tokio::task::spawn_blocking(work).await.map_err(|_| errors::internal("a statement panicked"))
        };
        tokio::select! {
            done = work => done,
            () = tokio::time::sleep(time_left) => Err(match patience.timeout {
                Some(_) => errors::timed_out(),
                None => errors::timed_out().with_hint("Set statement_timeout to let a statement run for longer."),
            }),
            () = self.registration.signals.cancelled() => Err(errors::cancelled()),
            () = self.socket.closed() => Err(errors::cancelled()),
        }
    }

    /// Waits a little, for a newer view than `tried`.
    async fn await_view(
        &mut self,
        tried: Option<Arc<View>>,
        refusal: Option<Refusal>,
        patience: Patience,
    ) -> Result<()> {
        let time_left = patience.left_or(self.front.limits.wait_max, self.now());
        if time_left.is_zero() {
            let reason = refusal.map_or_else(errors::catching_up, |refusal| self.explain(&refusal));
            return Err(match patience.timeout {
                Some(_) => errors::timed_out().with_detail(format!("It was waiting: {}.", reason.message)),
                None => reason,
            });
        }
        let mut views = self.front.backend.views().clone();
        let is_newer = |view: &Option<Arc<View>>| view.as_ref().map(Arc::as_ptr) != tried.as_ref().map(Arc::as_ptr);
        tokio::select! {
            true = async { views.wait_for(is_newer).await.is_ok() } => Ok(()),
            () = tokio::time::sleep(time_left.min(RETRY_INTERVAL)) => Ok(()),
            () = self.registration.signals.cancelled() => Err(errors::cancelled()),
            () = self.socket.closed() => Err(errors::cancelled()),
        }
    }

    /// Waits until other large runs have made way.
    async fn await_room(&mut self, patience: Patience) -> Result<()> {
        loop {
            if patience.left_or(self.front.limits.run_time_max, self.now()).is_zero() {
                return Err(self.explain(&Refusal::Stopped(Stop::OutOfMemory)));
            }
            tokio::select! {
                () = tokio::time::sleep(RETRY_INTERVAL) => {}
                () = self.registration.signals.cancelled() => return Err(errors::cancelled()),
                () = self.socket.closed() => return Err(errors::cancelled()),
            }
            if self.front.backend.view().is_none_or(|view| view.has_free_memory(tidemark_base::Workload::Read)) {
                return Ok(());
            }
        }
    }
}

/// Tells the other thread to stop, however the session comes to lose interest.
#[derive(Default)]
struct Abandoned(Arc<AtomicBool>);

impl Drop for Abandoned {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}
