//! The steps that keep two attempts under one request id from committing at two sites. See [`tidemark_executor::Referral`].

use tidemark_base::{SiteId, Stop, encoding};
use tidemark_core::{Outcome, Refusal, Request};
use tidemark_executor::{End, Program, Referral, Referring, Report, errors::request_overtaken};

use super::forwarding::refused_at;
use super::{Execution, FinishedRun, State};
use crate::transaction::{Cause, Conclusion, Ending, Receipt};
use crate::{Submission, errors, request_for};

/// Each more takes another attempt that has overtaken this one, or another site that its own has inherited from.
const WITHDRAWALS_MAX: usize = 8;

/// What an execution has had done.
#[derive(Default)]
pub(super) struct Referrals {
    own: Option<Referral>,
    withdrawn: Vec<Referral>,
    /// The first attempt's answer, which an owner has given, until its own site has logged that.
    repeated: Option<Box<FinishedRun>>,
}

/// Its own site is referring its request id to an owner, or an owner is withdrawing a referral. No calls have been sent.
pub struct MovingRequestId {
    execution: Execution,
    withdraws: Option<Referral>,
    /// For one that has run on this node: that run, and the program that records it. Any other is then sent to its leader.
    check: Option<Check>,
}

pub(super) type Check = (Option<Result<FinishedRun, Cause>>, Program);

impl Referrals {
    /// For a program that runs at that `site`, or else at its client's.
    pub fn for_run_at(&self, site: Option<SiteId>) -> Option<Referring> {
        match site {
            Some(site) => self.own.filter(|own| own.to == site).map(Referring::Under),
            None => (!self.withdrawn.is_empty()).then(|| Referring::After(self.withdrawn.clone(), None)),
        }
    }
}

impl Execution {
    /// Whether it is about to commit at another site, to which its request id has not been referred.
    pub(super) fn lacks_referral(&self) -> bool {
        let lacks = |site| self.referrals.for_run_at(Some(site)).is_none();
        self.transaction.route.site().is_some_and(lacks)
            && self.ending == Ending::Commit
            && self.transaction.request_id.is_some()
    }

    pub(super) fn refer(self) -> State {
        State::MovingRequestId(Box::new(MovingRequestId { execution: self, withdraws: None, check: None }))
    }

    /// Takes the report of another `site`. Its own may know nothing of an id that is used there, and must not take it for unused later.
    /// So a first attempt's answer is given only once the referral is logged, and until then the outcome is in doubt.
    pub(super) fn conclude_from(mut self, site: SiteId, run: FinishedRun) -> State {
        if !matches!(run.report.end, End::Repeat(..)) || self.referrals.for_run_at(Some(site)).is_some() {
            return self.conclude(run);
        }
        (self.referrals.repeated, self.is_recorded_elsewhere) = (Some(Box::new(run)), true);
        self.refer()
    }

    /// Its own site has said that this `referral` stands in its way.
    pub(super) fn withdraw(self, referral: Referral, check: Option<Check>) -> State {
        if self.referrals.withdrawn.len() >= WITHDRAWALS_MAX {
            return State::failed(request_overtaken());
        }
        State::MovingRequestId(Box::new(MovingRequestId { execution: self, withdraws: Some(referral), check }))
    }
}

impl MovingRequestId {
    pub fn request(&self) -> Request {
        let Execution { transaction, referrals, .. } = &self.execution;
        let refer = || match transaction.route.site() {
            Some(owner) if referrals.repeated.is_some() => Referring::Answered(referrals.withdrawn.clone(), owner),
            owner => Referring::After(referrals.withdrawn.clone(), owner),
        };
        let referring = self.withdraws.map_or_else(refer, Referring::Withdraw);
        let request_id = self.execution.request_id().map(|id| Box::new(id.referring(Some(referring))));
        let program = transaction.program.with_calls(Vec::new());
        let program = Program { request_id, commit: true, lock_holder: None, ..program };
        let (forward_to, awaits_standby) = (self.withdraws.map(|it| it.to), transaction.demands.awaits_standby);
        Request { forward_to, awaits_standby, ..request_for(&program) }
    }

    pub fn resume(self: Box<Self>, submission: Submission) -> State {
        let Self { mut execution, withdraws, check } = *self;
        let site = withdraws.map(|it| it.to);
        let finished = match submission.outcome {
            Outcome::Finished(finished) => finished,
            // It has only read, so it is answered all the same.
            _ if !execution.transaction.has_tried_to_write
                && let Some((Some(Ok(run)), _)) = check =>
            {
                return execution.await_window(run);
            }
            _ if execution.is_recorded_elsewhere => return State::Concluded(Conclusion::InDoubt),
            _ if submission.was_cancelled => return State::failed(errors::cancelled()),
            Outcome::Unknown => {
                return refused_at(site, Refusal::Unreachable(site.unwrap_or(execution.transaction.location.site)));
            }
            Outcome::Refused(Refusal::NotAccepted) => return refused_at(site, Refusal::Stopped(Stop::Retired)),
            Outcome::Refused(refusal) => return refused_at(site, refusal),
        };
        let Ok(report) = encoding::decode::<Report>(&finished.answer) else {
            return State::failed(errors::internal("the answer about this request id cannot be read"));
        };
        if let Some(run) = execution.referrals.repeated.take() {
            // A site that has seen the first attempt in a copy will commit no other, which is as good as a withdrawal.
            let is_done = matches!(report.end, End::Done) || report.other_destinations.is_some();
            match (&report.end, withdraws) {
                (_, Some(referral)) if is_done => {
                    execution.referrals.withdrawn.push(referral);
                    execution.referrals.repeated = Some(run);
                    return execution.refer();
                }
                (End::Done | End::RequestIdTaken(_), _) => return execution.conclude(*run),
                (End::Failed(_), _) => execution.referrals.repeated = Some(run),
                // An attempt that this site has committed or sent on goes first, as it would have had the site been asked first.
                _ => {}
            }
        }
        match (&report.end, report.referral.as_deref().copied()) {
            (End::Failed(_), Some(standing)) => return execution.withdraw(standing, check),
            (End::Failed(_), None) if execution.is_recorded_elsewhere => return State::Concluded(Conclusion::InDoubt),
            // It is where the first attempt's answer is.
            (End::Failed(_), None) if site.is_none() && report.other_destinations.is_some() => {
                execution.transaction.route.away = None;
                return execution.conclude_sent(FinishedRun { report, receipt: Receipt::of_leader(finished) });
            }
            (End::Failed(error), None) => return State::failed(error.clone()),
            (End::Done, own) => {
                execution.referrals.own = own.filter(|_| withdraws.is_none());
                execution.referrals.withdrawn.extend(withdraws);
            }
            _ => {
                let mut receipt = Receipt::of_leader(finished);
                execution.transaction.route.away = None;
                if let Some(site) = site {
                    receipt.note_ran_at(site);
                    execution.transaction.note_repeat_at(site);
                }
                execution.transaction.is_repeating |= matches!(report.end, End::NeedsValues(_));
                return execution.conclude(FinishedRun { report, receipt });
            }
        }
        match check {
            Some((run, program)) => execution.ask_leader_about_request_id(run, program),
            None => execution.send_to_leader(),
        }
    }
}
