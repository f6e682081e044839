//! The steps that keep two attempts under one request id from committing at two sites. See [`tidemark_executor::Referral`].

use tidemark_base::{SiteId, Stop, encoding};
use tidemark_core::{Finished, Outcome, Refusal, Request};
use tidemark_executor::errors::{request_id_not_at_standby, request_overtaken};
use tidemark_executor::{End, Program, Referral, Referring, Report};
use tidemark_value::SqlError;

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
    withdrawals: usize,
    /// The owners at which it has used the id up, having written nothing.
    recorded_at: Vec<SiteId>,
    /// The first attempt's answer, which that owner has given, until its own site has logged this.
    repeated: Option<Box<(SiteId, FinishedRun)>>,
}

/// Its own site is referring its request id to an owner, or an owner is withdrawing a referral. No calls have been sent.
pub struct MovingRequestId {
    execution: Execution,
    withdraws: Option<Referral>,
    /// For one that has run on this node: that run, and the program that records it. Any other is then sent to its leader.
    check: Option<Check>,
}

pub(super) type Check = (Option<Result<FinishedRun, Cause>>, Program);

impl Execution {
    /// For a program that runs at that `site`, or else at its client's.
    pub(super) fn referring_for_run_at(&self, site: Option<SiteId>) -> Option<Referring> {
        let withdrawn = &self.transaction.request_id_findings.withdrawn;
        match site {
            Some(site) => self.referrals.own.filter(|own| own.to == site).map(Referring::Under),
            None => (!withdrawn.is_empty()).then(|| Referring::After(withdrawn.clone(), None)),
        }
    }

    /// Whether it is about to commit at another site, to which its request id has not been referred.
    pub(super) fn lacks_referral(&self) -> bool {
        let lacks = |site| self.referring_for_run_at(Some(site)).is_none();
        self.transaction.route.site().is_some_and(lacks)
            && self.ending == Ending::Commit
            && self.transaction.request_id.is_some()
    }

    pub(super) fn refer(self) -> State {
        State::MovingRequestId(Box::new(MovingRequestId { execution: self, withdraws: None, check: None }))
    }

    pub(super) fn note_recorded_at(&mut self, site: SiteId) {
        self.is_recorded_elsewhere = true;
        self.referrals.recorded_at.push(site);
    }

    /// Takes the report of another `site`. What that has on record may be the answer of an attempt that never ended, while the request
    /// has taken effect at a third. So a first attempt's answer is given only once its own site names that one, and until then the
    /// outcome is in doubt.
    pub(super) fn conclude_from(mut self, site: SiteId, run: FinishedRun) -> State {
        if !matches!(run.report.end, End::Repeat(..)) {
            return self.conclude(run);
        }
        (self.referrals.repeated, self.is_recorded_elsewhere) = (Some(Box::new((site, run))), true);
        self.refer()
    }

    /// A question about the id has found it used at that `site`, or else at its own.
    pub(super) fn conclude_repeat(mut self, site: Option<SiteId>, run: FinishedRun) -> State {
        self.transaction.is_repeating |= matches!(run.report.end, End::NeedsValues(_));
        let Some(site) = site else {
            self.transaction.route.away = None;
            return self.conclude(run);
        };
        self.transaction.note_repeat_at(site);
        self.conclude_from(site, run)
    }

    /// Its own site has said that this `referral` stands in its way.
    pub(super) fn withdraw(mut self, referral: Referral, check: Option<Check>) -> State {
        self.referrals.withdrawals += 1;
        if self.referrals.withdrawals > WITHDRAWALS_MAX {
            return State::failed(request_overtaken());
        }
        if self.referrals.recorded_at.contains(&referral.to) {
            self.note_withdrawn(referral);
            return self.go_on(check);
        }
        State::MovingRequestId(Box::new(MovingRequestId { execution: self, withdraws: Some(referral), check }))
    }

    /// The error for a step at that `site`, or else at its own, that has waited for the standby in vain.
    pub(super) fn lack_of_standby(&self, site: Option<SiteId>, finished: &Finished) -> Option<SqlError> {
        let is_lacking = !finished.absent.is_empty() && !finished.is_at_each_site;
        let location = &self.transaction.location;
        (is_lacking && self.transaction.demands.awaits_standby)
            .then(|| request_id_not_at_standby(location.plan.placement.site_name(site.unwrap_or(location.site))))
    }

    fn note_withdrawn(&mut self, referral: Referral) {
        let withdrawn = &mut self.transaction.request_id_findings.withdrawn;
        withdrawn.retain(|it| it.from != referral.from);
        withdrawn.push(referral);
        self.referrals.own = None;
    }

    fn go_on(self, check: Option<Check>) -> State {
        match check {
            _ if self.referrals.repeated.is_some() => self.refer(),
            Some((run, program)) => self.ask_leader_about_request_id(run, program),
            None => self.send_to_leader(),
        }
    }
}

impl MovingRequestId {
    pub fn request(&self) -> Request {
        let Execution { transaction, referrals, .. } = &self.execution;
        let withdrawn = transaction.request_id_findings.withdrawn.clone();
        let referring = match (self.withdraws, referrals.repeated.as_deref()) {
            (Some(referral), _) => Referring::Withdraw(referral),
            (None, Some(&(owner, _))) => Referring::Answered(withdrawn, owner),
            (None, None) => Referring::After(withdrawn, transaction.route.site()),
        };
        let request_id = self.execution.request_id().map(|id| Box::new(id.referring(Some(referring))));
        let program = transaction.program.with_calls(Vec::new());
        let program = Program { request_id, commit: true, lock_holder: None, ..program };
        let (forward_to, placement) = (self.withdraws.map(|it| it.to), &transaction.location.plan.placement);
        // It writes no rows there, so a site without a standby, such as a new heir, is no reason to refuse it.
        let has_standby = placement.standby_of(placement.owner_of(forward_to.unwrap_or(transaction.location.site)));
        let awaits_standby = transaction.demands.awaits_standby && has_standby.is_some();
        Request { forward_to, awaits_standby, ..request_for(&program) }
    }

    pub fn resume(self: Box<Self>, submission: Submission) -> State {
        let Self { mut execution, withdraws, check } = *self;
        let site = withdraws.map(|it| it.to);
        let finished = match submission.outcome {
            Outcome::Finished(finished) => finished,
            // It has only read, so it is answered all the same.
            _ if !execution.transaction.has_tried_to_write
                && !execution.may_yet_write()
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
        if matches!(report.end, End::Done)
            && let Some(error) = execution.lack_of_standby(site, &finished)
        {
            return State::failed(error);
        }
        let mut run = FinishedRun { report, receipt: Receipt::of_leader(finished) };
        site.inspect(|&site| run.receipt.note_ran_at(site));
        let has_seen_first = run.report.other_destinations.is_some();
        // A site that has seen the first attempt in a copy will commit no other, which is as good as a withdrawal.
        let is_done = matches!(run.report.end, End::Done) || has_seen_first && execution.referrals.repeated.is_some();
        if let Some(referral) = withdraws.filter(|_| is_done) {
            execution.note_withdrawn(referral);
            return execution.go_on(check);
        }
        let is_settled = matches!(run.report.end, End::Done | End::RequestIdTaken(_));
        if let Some(repeated) = execution.referrals.repeated.take_if(|_| is_settled) {
            return execution.conclude(repeated.1);
        }
        match (&run.report.end, run.report.referral.as_deref().copied()) {
            (End::Failed(_), Some(standing)) => execution.withdraw(standing, check),
            (End::Failed(_), None) if execution.is_recorded_elsewhere => State::Concluded(Conclusion::InDoubt),
            // It is where the first attempt's answer is.
            (End::Failed(_), None) if site.is_none() && has_seen_first => {
                execution.transaction.route.away = None;
                execution.conclude_sent(run)
            }
            (End::Failed(error), None) => State::failed(error.clone()),
            (End::Done, own) => {
                execution.referrals.own = own;
                execution.go_on(check)
            }
            // An attempt that this site has committed or sent on goes first, as it would have had the site been asked first.
            _ => {
                execution.referrals.repeated = None;
                execution.conclude_repeat(site, run)
            }
        }
    }
}
