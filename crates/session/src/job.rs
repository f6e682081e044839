//! Work that a session does on its own node's view: parsing, describing and reading.
//!
//! A [`Job`] only ever makes one attempt, and never waits. `Runner::run_job` repeats it: after a wait, if the view is
//! too old, and on a background thread, if it is too long for the thread that the session shares with other clients.

use std::time::Duration;

use tidemark_base::{Access, Moment, Stop, Workload};
use tidemark_core::{Answer, Awaited, Budget, ReadRequest, Refusal, View};
use tidemark_executor::Run;
use tidemark_sql::Rights;

use crate::Shared;

/// Parsing does not stop for a budget, so more SQL than this is never parsed on the session's own thread.
pub const INLINE_BYTES_MAX: usize = 16 << 10;

pub trait Job: Send + 'static {
    type Output: Send + 'static;

    fn attempt(&mut self, attempt: &Attempt) -> Progress<Self::Output>;
}

/// What one attempt at a job has to work with.
pub struct Attempt<'a> {
    pub shared: &'a Shared,
    pub view: &'a View,
    pub now: Moment,
    pub budget: Budget<'a>,
    /// The pool of the thread that it runs on. None is the session's own thread.
    pub pool: Option<Workload>,
    pub time_limit: TimeLimit,
}

/// What came of an attempt.
pub enum Progress<T> {
    Done(T),
    /// It needs a newer view. This is the refusal to give if the time runs out first.
    Wait(Refusal, Option<Awaited>),
    /// It must be made again, on a thread of this pool.
    MoveTo(Workload),
    Refused(Refusal),
}

/// How long a statement may take.
#[derive(Clone, Copy)]
pub struct TimeLimit {
    pub began: Moment,
    /// The client's `statement_timeout`. Without one, each kind of wait has a default limit.
    pub timeout: Option<Duration>,
}

/// Takes the value out of [`Progress::Done`], and returns any other progress from the calling function.
macro_rules! done {
    ($progress:expr) => {
        match $progress {
            Progress::Done(value) => value,
            Progress::Wait(refusal, awaited) => return Progress::Wait(refusal, awaited),
            Progress::MoveTo(pool) => return Progress::MoveTo(pool),
            Progress::Refused(refusal) => return Progress::Refused(refusal),
        }
    };
}
pub(crate) use done;

impl Attempt<'_> {
    /// For running programs with these `rights`.
    pub fn run(&self, rights: Rights) -> Run<'_> {
        Run { may_spool: true, ..self.shared.executor.runs(rights, self.shared.limits.answer_bytes_max) }
    }

    /// Runs a read-only transaction on the view. If that takes too long for the session's thread, it moves to `pool`.
    pub fn read<T>(
        &self,
        pool: Workload,
        request: ReadRequest,
        mut read: impl FnMut(&mut dyn Access) -> Result<T, Stop>,
    ) -> Progress<Answer<T>> {
        match self.view.read(self.now, self.with_workload(request), self.budget, &mut read) {
            tidemark_core::Attempt::Answered(answer) => Progress::Done(answer),
            tidemark_core::Attempt::Wait(refusal, awaited) => Progress::Wait(refusal, awaited),
            tidemark_core::Attempt::Refused(refusal) => self.refused(pool, refusal),
        }
    }

    /// Has a read draw on the memory that goes with its thread.
    pub fn with_workload(&self, request: ReadRequest) -> ReadRequest {
        ReadRequest { workload: self.pool.unwrap_or(Workload::Read), ..request }
    }

    /// As `read`, for a refusal from anywhere else.
    pub fn refused<T>(&self, pool: Workload, refusal: Refusal) -> Progress<T> {
        match refusal {
            Refusal::Stopped(Stop::OutOfTime) if self.pool.is_none() => Progress::MoveTo(pool),
            refusal => Progress::Refused(refusal),
        }
    }

    /// Done only if the attempt is on a thread where it may parse this much SQL.
    pub fn may_parse(&self, pool: Workload, bytes: usize) -> Progress<()> {
        if bytes > INLINE_BYTES_MAX && self.pool.is_none() { Progress::MoveTo(pool) } else { Progress::Done(()) }
    }
}

impl TimeLimit {
    /// What is left of the client's own timeout, if it has set one.
    pub fn left(self, now: Moment) -> Option<Duration> {
        self.timeout.map(|timeout| timeout.saturating_sub(now.since(self.began)))
    }

    /// The same, with `default` instead of no timeout.
    pub fn left_or(self, default: Duration, now: Moment) -> Duration {
        self.timeout.unwrap_or(default).saturating_sub(now.since(self.began))
    }

    pub fn has_timed_out(self, now: Moment) -> bool {
        self.left(now).is_some_and(|left| left.is_zero())
    }

    /// The same limit, but `work` does not count against the defaults. The client's timeout covers everything.
    pub fn excusing(self, work: Duration) -> Self {
        if self.timeout.is_none() { Self { began: self.began + work, ..self } } else { self }
    }

    /// Starts the default limits again, after a wait that has limits of its own. The client's timeout keeps running.
    pub fn restart_defaults(&mut self, now: Moment) {
        if self.timeout.is_none() {
            self.began = now;
        }
    }
}
