//! A statement that adds `UNIQUE` waits here for every site's verdict, and its transaction then runs again.

use std::time::Duration;

use tidemark_base::{Access, Position};
use tidemark_core::ReadRequest;
use tidemark_sql::{Error, Finding, Trial, TrialStep};
use tidemark_value::{Result, SqlError, sqlstate};

use super::Session;
use super::compute::{Look, Patience, Try};
use super::settle::{Ending, Ran};
use super::work::Work;
use crate::errors;
use crate::trial::{Lease, program};
use tidemark_executor::End;

const LOOK_INTERVAL: Duration = Duration::from_millis(50);
/// A trial is needed again only if someone has dropped it, or its table.
const WAITS_MAX: usize = 3;

impl Session {
    /// Goes on from a run that ended for want of trials, until one ends otherwise.
    pub(super) async fn run_after_trials(
        &mut self,
        (mut work, mut ran): (Box<Work>, Ran),
        ending: Ending,
        mut patience: Patience,
    ) -> Result<(Box<Work>, Ran)> {
        while let End::Untried { trials, .. } = &ran.report.end {
            if let Err(error) = self.await_trials(trials, patience).await {
                ran.report.end = End::Failed(error);
                break;
            }
            patience.renew(self.now());
            work.restart_from(self.floor);
            (work, ran) = self.run_work(work, ending, patience).await?;
        }
        Ok((work, ran))
    }

    /// After a transaction that did not commit, so that the client finds no trace of its indexes.
    pub(super) async fn end_trials(&mut self) {
        for lease in std::mem::take(&mut self.trials) {
            lease.end().await;
        }
    }

    async fn await_trials(&mut self, trials: &[Trial], patience: Patience) -> Result<()> {
        for trial in trials {
            self.begin_trial(trial, patience).await?;
        }
        for trial in trials {
            loop {
                match self.finding(trial).await? {
                    Finding::Failed(error) => return Err(error),
                    Finding::Passed | Finding::Absent => break,
                    Finding::Awaiting => self.pause(patience).await?,
                }
            }
        }
        Ok(())
    }

    async fn begin_trial(&mut self, trial: &Trial, patience: Patience) -> Result<()> {
        if !self.trials.iter().any(|lease| lease.trial.is(trial)) {
            self.trials.push(Lease::new(trial.clone(), self.front.backend.clone()));
        }
        let lease = self.trials.iter_mut().find(|lease| lease.trial.is(trial)).expect("it is there now");
        lease.waits += 1;
        if lease.waits > WAITS_MAX {
            let message = "the unique index was dropped again and again while it was being built";
            return Err(SqlError::new(sqlstate::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
        }
        let begun = self.submit(tidemark_session::request_for(&program(trial, TrialStep::Begin)), patience).await?;
        self.floor = self.floor.max(begun.standing.position);
        if let End::Failed(error) = begun.report.end { Err(error) } else { Ok(()) }
    }

    async fn finding(&mut self, trial: &Trial) -> Result<Finding> {
        let request = self.read_request();
        let patience = Patience { began: request.began, timeout: None };
        let (_, (finding, position)) = self.compute((trial.clone(), request), false, patience, look).await?;
        // From a copy that has stalled before the trial began, it would seem to have ended.
        if position < self.floor {
            return Ok(Finding::Awaiting);
        }
        if !matches!(finding, Finding::Awaiting) {
            self.floor = position;
        }
        Ok(finding)
    }

    async fn pause(&mut self, patience: Patience) -> Result<()> {
        if let Some(refusal) = self.trials.iter().find_map(Lease::trouble) {
            return Err(self.explain(&refusal));
        }
        if patience.left(self.now()).is_some_and(|left| left.is_zero()) {
            return Err(errors::timed_out().with_detail("It was waiting for every site to build the index."));
        }
        tokio::select! {
            () = tokio::time::sleep(LOOK_INTERVAL) => Ok(()),
            () = self.registration.signals.cancelled() => Err(errors::cancelled()),
            () = self.registration.signals.closing() => Err(errors::cancelled()),
            () = self.socket.closed() => Err(errors::cancelled()),
        }
    }
}

fn look((trial, request): &mut (Trial, ReadRequest), look: &Look) -> Try<(Finding, Position)> {
    let find = |access: &mut dyn Access| Ok(Error::apart(trial.finding(access))?.unwrap_or_else(Finding::Failed));
    look.read(*request, find).map(|answer| (answer.value, answer.position))
}
