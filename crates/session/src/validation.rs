//! Has every site validate its own rows against a new unique index, before the statement that makes the index commits.
//!
//! The session adds a provisional index in a transaction of its own, and keeps it alive with a lease. Each site builds
//! its part and sends its verdict to all the others as a note, and the session polls for those. [`tidemark_sql::Validation`] has the rest.

use std::time::Duration;

use tidemark_base::{Access, Position, Workload, encoding};
use tidemark_core::{Freshness, Outcome, ReadRequest, Refusal, Request};
use tidemark_executor::{Call, End, Input, Program, Report, Statement};
use tidemark_sql::{Error, Finding, Validation, ValidationStep};
use tidemark_value::{Result, SqlError, sqlstate};

use crate::job::{Attempt, Job, Progress, TimeLimit, done};
use crate::runner::Runner;
use crate::{Cancelled, Host, errors, request_for};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// An index must be validated again only if someone has dropped it, or its table.
const STARTS_MAX: usize = 3;

/// The validations that one transaction has started.
pub struct Validations<Lease>(Vec<OpenValidation<Lease>>);

struct OpenValidation<Lease> {
    index: Validation,
    starts: usize,
    lease: Lease,
}

/// What the sites have found.
pub struct Verdicts {
    /// Where that can be read.
    pub position: Position,
    /// One whose constraint some site's rows break, or that could not be tried, and the error.
    pub failure: Option<(Validation, SqlError)>,
}

/// Reads the verdicts on an index, at or after the position `previous` of its request.
struct ReadVerdicts(Validation, ReadRequest);

/// The transaction that takes one step in the validation of `index`.
pub fn validation_step(index: &Validation, step: ValidationStep) -> Program {
    Program::of(Call::new(Statement::plain(""), Input::Validation(Box::new((index.clone(), step)))))
}

impl<Lease> Default for Validations<Lease> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<Lease> Validations<Lease> {
    pub fn take_leases(&mut self) -> impl Iterator<Item = Lease> + use<Lease> {
        std::mem::take(&mut self.0).into_iter().map(|validation| validation.lease)
    }

    /// Returns once all have passed, or one has failed.
    pub async fn await_verdicts<H: Host<Lease = Lease>>(
        &mut self,
        indexes: &[Validation],
        runner: &mut Runner<H>,
        limit: TimeLimit,
    ) -> Result<Verdicts> {
        let mut position = Position::MIN;
        for index in indexes {
            position = self.start(index, runner, limit).await?;
        }
        for index in indexes {
            position = loop {
                let began = runner.host.now();
                let job = ReadVerdicts(
                    index.clone(),
                    ReadRequest {
                        began,
                        freshness: Freshness::default(),
                        previous: position,
                        workload: Workload::Read,
                    },
                );
                match runner.run_job(job, TimeLimit { began, timeout: None }).await?.1 {
                    (Finding::Failed(error), position) => {
                        return Ok(Verdicts { position, failure: Some((index.clone(), error)) });
                    }
                    (Finding::Passed | Finding::Absent, position) => break position,
                    (Finding::Awaiting, _) => {}
                }
                // A site that does not confirm the lease is away, and its verdict will not come either.
                if let Some(refusal) = self.0.iter().find_map(|started| runner.host.lease_refusal(&started.lease)) {
                    return Err(runner.explain_refusal(&refusal));
                }
                if limit.has_timed_out(runner.host.now()) {
                    return Err(errors::timed_out().with_detail("It was waiting for every site to build the index."));
                }
                runner.host.sleep(POLL_INTERVAL).await.map_err(|Cancelled| errors::cancelled())?;
            };
        }
        Ok(Verdicts { position, failure: None })
    }

    async fn start<H: Host<Lease = Lease>>(
        &mut self,
        index: &Validation,
        runner: &mut Runner<H>,
        limit: TimeLimit,
    ) -> Result<Position> {
        match self.0.iter_mut().find(|started| started.index.is(index)) {
            None => {
                self.0.push(OpenValidation { index: index.clone(), starts: 1, lease: runner.host.start_lease(index) })
            }
            Some(started) if started.starts < STARTS_MAX => started.starts += 1,
            Some(_) => {
                let message = "the unique index was dropped again and again while it was being built";
                return Err(SqlError::new(sqlstate::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
            }
        }
        let request = request_for(&validation_step(index, ValidationStep::Begin));
        let request = Request { timeout: limit.left(runner.host.now()), sender: runner.sender, ..request };
        let submission = runner.host.submit_within_timeout(request).await.ok_or_else(errors::timed_out)?;
        match submission.outcome {
            _ if submission.was_cancelled => Err(errors::cancelled()),
            Outcome::Finished(finished) => match encoding::decode(&finished.answer) {
                Ok(Report { end: End::Failed(error), .. }) => Err(error),
                _ => Ok(finished.position),
            },
            Outcome::Refused(refusal) => Err(runner.explain_refusal(&refusal)),
            // The client's transaction has had no effect, and the provisional index goes when the lease ends.
            Outcome::Unknown => Err(runner.explain_refusal(&Refusal::Unreachable(runner.location.site))),
        }
    }
}

impl Job for ReadVerdicts {
    type Output = (Finding, Position);

    fn attempt(&mut self, attempt: &Attempt) -> Progress<Self::Output> {
        let Self(index, request) = self;
        let find = |access: &mut dyn Access| Ok(Error::apart(index.finding(access))?.unwrap_or_else(Finding::Failed));
        let answer = done!(attempt.read(Workload::Write, *request, find));
        // Seen from a copy that stalled before the validation began, it would seem to have ended.
        let finding = if answer.position < request.previous { Finding::Awaiting } else { answer.value };
        Progress::Done((finding, answer.position))
    }
}
