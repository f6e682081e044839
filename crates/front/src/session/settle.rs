//! Decides where the noted calls run, and turns the report into replies.

use std::time::Duration;

use tidemark_base::Stop;
use tidemark_core::{Refusal, Request};
use tidemark_value::{Result, SqlError, SqlState, sqlstate};

use super::compute::{Look, Patience, Try};
use super::place::Place;
use super::setback::Setback;
use super::work::Work;
use super::{Block, Session, Standing};
use crate::errors;
use tidemark_executor::{Answer, End, Read, Report, culprit};

/// An older view comes with a warning, unless the client has set a limit of its own.
const LAG_WITHOUT_WARNING_MAX: Duration = Duration::from_secs(2);

/// The errors that speak of a whole transaction, unless a function raised them.
const COMMIT_ERRORS: [SqlState; 7] = [
    sqlstate::SERIALIZATION_FAILURE,
    sqlstate::STATEMENT_COMPLETION_UNKNOWN,
    sqlstate::DISK_FULL,
    sqlstate::OVERLOADED,
    sqlstate::SITE_UNREACHABLE,
    sqlstate::COPY_TOO_STALE,
    sqlstate::ALREADY_COMMITTED,
];

/// What follows the noted calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    Open,
    Commit,
    Rollback,
}

pub struct Ran {
    pub report: Report,
    pub standing: Standing,
}

impl Session {
    /// Runs the noted calls and fills the gaps. After an error the caller must fail the transaction.
    pub(super) async fn settle(&mut self, ending: Ending) -> Result<()> {
        let Some(work) = self.work.take() else { return Ok(()) };
        if work.unanswered().is_empty() && ending != Ending::Commit {
            self.work = Some(work);
            return Ok(());
        }
        let patience = Patience { began: self.now(), timeout: work.timeout };
        self.may_write = work.can_write;
        let ran = match self.run_work(work, ending, patience).await {
            Ok(run) if matches!(run.1.report.end, End::Untried { .. }) => {
                Box::pin(self.run_after_trials(run, ending, patience)).await
            }
            ran => ran,
        };
        let (answers, error) = match ran {
            Ok((work, ran)) => self.conclude(work, ran, ending),
            Err(error) => (Vec::new(), Some(error)),
        };
        self.count(ending, error.as_ref(), patience);
        let ends_block = ending == Ending::Commit && error.as_ref().is_some_and(|error| self.fails_commit(error));
        let (held, answer_bytes) = (self.held.bytes(), bytes_of(&answers));
        self.held.set(held + answer_bytes);
        let result = self.fill_gaps(answers, error).await;
        self.held.set(held);
        if ends_block {
            self.block = Block::None;
        }
        result
    }

    pub(super) async fn run_work(
        &mut self,
        mut work: Box<Work>,
        ending: Ending,
        patience: Patience,
    ) -> Result<(Box<Work>, Ran)> {
        // A transaction that has begun is seen through.
        if work.open.is_none() && self.trials.is_empty() && !self.front.shedding.admits(patience.began) {
            return Err(self.explain(&Refusal::Overloaded));
        }
        work.program.commit = ending == Ending::Commit;
        work.program.repeatable = work.open.is_none() && self.block != Block::Explicit;
        if ending == Ending::Open {
            return Box::pin(self.run_in_turn(work, patience)).await;
        }
        if work.at.is_some() || (ending == Ending::Rollback && work.open.is_some()) {
            return Box::pin(self.run_on_snapshot(work, patience)).await;
        }
        let needs_leader = work.program.request_id.is_some()
            || work.can_write
            || work.has_needed_leader()
            || self.any_can_write(std::mem::take(&mut work.undescribed), patience).await?;
        if !needs_leader && self.trials.is_empty() {
            let ran;
            (work, ran) = self.run_as_reads(work, patience).await?;
            if let Some(ran) = ran {
                return Ok((work, ran));
            }
        }
        self.may_write = true;
        let queueing = work.place.as_mut().and_then(Place::leave);
        // A replay stops at the first answer that has changed, and would invite a retry that cannot succeed. But a
        // compare-and-set that has lost is told so, whatever other sites are doing.
        let compares = || work.program.calls.iter().any(|call| call.won.is_some());
        let written = work.open.as_ref().filter(|_| work.program.commit && !compares());
        let peers = written.map_or_else(Vec::new, |open| open.snapshot.peers(&self.plan.placement, self.site));
        let request = Request {
            freshness: work.request.freshness,
            queueing,
            peers,
            ..tidemark_session::request_for(&work.program)
        };
        let ran = self.submit(request, patience).await?;
        Ok((work, ran))
    }

    /// Ends a transaction on this node. It gives nothing if the calls turn out to write after all, as when a function has
    /// been replaced since they were described.
    async fn run_as_reads(&mut self, mut work: Box<Work>, patience: Patience) -> Result<(Box<Work>, Option<Ran>)> {
        work.request.previous = self.floor;
        let (work, ran) = if work.open.is_some() {
            let (work, ran) = Box::pin(self.run_on_snapshot(work, patience)).await?;
            let is_final = !work.has_needed_leader();
            (work, is_final.then_some(ran))
        } else {
            let is_long = work.is_long();
            self.compute(work, is_long, patience, |work, look| read(work, look)).await?
        };
        // A read can still be refused for the size of its answer, unlike a commit.
        self.held.check_room(ran.as_ref().map_or(0, |ran| bytes_of(&ran.report.answers)))?;
        Ok((work, ran))
    }

    /// The answers to give, and the error that follows them.
    fn conclude(&mut self, mut work: Box<Work>, ran: Ran, ending: Ending) -> (Vec<Answer>, Option<SqlError>) {
        let Ran { report: Report { mut answers, end }, mut standing } = ran;
        self.floor = self.floor.max(standing.position);
        if !work.unanswered().is_empty() {
            self.warn_of_age(&work, &standing);
        }
        match end {
            End::Done if ending == Ending::Open => {
                work.mark_answered(&mut answers);
                self.work = Some(work);
            }
            End::Done if ending == Ending::Commit => self.last = Some(standing),
            End::Done => {}
            End::Failed(error) if work.open.is_some() => {
                return (answers, Some(self.doubt(&error, standing.stalled_schema).unwrap_or(error)));
            }
            End::Failed(error) => return (answers, Some(error)),
            End::Untried { .. } => unreachable!("a run is repeated until its trials are over"),
            End::Changed { call, reads } => return (Vec::new(), Some(self.answer_changed(*work, call, &reads))),
            End::Repeat(position) => {
                standing.position = position;
                self.last = Some(standing);
                let calls = work.unanswered();
                let fit =
                    calls.iter().zip(&answers).all(|(call, answer)| call.statement.fits(answer.columns.as_deref()));
                if answers.is_empty() || answers.len() != calls.len() || !fit || ending != Ending::Commit {
                    return (Vec::new(), Some(errors::already_committed(position)));
                }
            }
        }
        (answers, None)
    }

    /// The `40001` for a call whose new run, which read `reads`, did not give the answer that the client saw.
    fn answer_changed(&mut self, work: Work, call: usize, reads: &[Read]) -> SqlError {
        let open = work.open.as_deref();
        let before = open.and_then(|open| open.reads.get(call)).map_or(&[][..], Vec::as_slice);
        let key = culprit(before, reads, open.and_then(|open| open.snapshot.position()));
        let row = key.and_then(|key| self.glance(|access| tidemark_sql::describe_key(key, access)));
        let has_only_read = !work.can_write && open.is_some() && !work.has_needed_leader();
        if has_only_read && !work.is_long() {
            self.setback = Setback::new(work.program, work.answered, self.now()).map(Box::new);
        }
        errors::answer_changed(call + 1, row)
    }

    fn count(&mut self, ending: Ending, error: Option<&SqlError>, patience: Patience) {
        let (front, is_write) = (&self.front, self.may_write);
        if let Some(error) = error {
            front.tally.count_error(is_write, error.code);
        } else if ending == Ending::Commit {
            front.tally.count_commit(is_write, front.backend.now().since(patience.began));
        }
    }

    /// Whether an error is the COMMIT's own, which ends the block, rather than a statement's, which leaves it failed.
    fn fails_commit(&self, error: &SqlError) -> bool {
        self.pending.is_empty() || (error.context.is_none() && COMMIT_ERRORS.contains(&error.code))
    }

    fn warn_of_age(&mut self, work: &Work, standing: &Standing) {
        let lag_ms = errors::milliseconds(standing.lag);
        let message = match standing.went_back_for {
            Some(site) => format!(
                "reading an older prefix than this connection has seen, {lag_ms} ms behind, because site {} has stalled",
                self.plan.placement.site_name(site)
            ),
            None if standing.lag > LAG_WITHOUT_WARNING_MAX && work.request.freshness.max_lag.is_none() => {
                format!("this transaction's view is {lag_ms} ms behind")
            }
            None => return,
        };
        let hint =
            "tidemark.copies shows each copy's lag. Set tidemark.max_lag or tidemark.after to be refused instead.";
        self.warn_first(&SqlError::new(sqlstate::WARNING, message).with_hint(hint));
    }
}

/// Runs a whole transaction on the view. Gives nothing if it tries to write.
fn read(work: &Work, look: &Look) -> Try<Option<Ran>> {
    match look.read(work.request, |access| look.run().program(&work.program, 0, access)) {
        Try::Refused(Refusal::Stopped(Stop::ReadOnly)) => Try::Done(None),
        tried => tried.map(|answer| Some(Ran { standing: Standing::of(&answer), report: answer.value })),
    }
}

fn bytes_of(answers: &[Answer]) -> usize {
    answers.iter().map(Answer::footprint).sum()
}

impl Standing {
    pub fn of<T>(answer: &tidemark_core::Answer<T>) -> Self {
        Self {
            position: answer.position,
            lag: answer.lag,
            waited_for: Vec::new(),
            went_back_for: answer.went_back_for,
            stalled_schema: answer.stalled_schema.clone(),
        }
    }
}
