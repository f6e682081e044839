//! The transitions of a transaction that runs at another site, or may have. See [`crate::transaction::route`].

use tidemark_base::{Fragment, OwnerId, SiteId, Stop, encoding};
use tidemark_core::{Outcome, Refusal, Request};
use tidemark_executor::{Call, DroppedCalls, End, Program, Report, RequestId};
use tidemark_sql::advisory::LockCall;
use tidemark_sql::setting::{WRITE_OWNERS, changed};
use tidemark_sql::{Demand, Rights, Shortfall};
use tidemark_value::SqlError;

use super::{Drawing, Execution, FinishedRun, Running, State};
use crate::transaction::{Cause, Conclusion, Ending, Receipt};
use crate::{Submission, errors, request_for};

/// Asks other sites about its request id, one after another, and then its own.
pub struct AskingOwners {
    execution: Execution,
    run: Option<Result<FinishedRun, Cause>>,
    /// The program for its own site, and one that only looks the id up.
    program: Program,
    lookup: Program,
    /// The last is being asked. Each has whether it is to use the id up.
    questions: Vec<(SiteId, bool)>,
    /// The answer of an attempt that wrote nothing, which that site has given. Another may still have that of one which did.
    empty_answer: Option<(SiteId, FinishedRun)>,
    /// Set if its own site has seen the first attempt in a copy. It is the answer unless an owner has a better one.
    refusal: Option<SqlError>,
}

impl Execution {
    /// Takes the refusal of a run at its own site's leader, or at the site to which it was sent.
    pub(super) fn redirect(mut self, refusal: Refusal, is_first_write: bool) -> State {
        let site = self.transaction.route.site();
        if matches!(&refusal, Refusal::Stopped(stop) if self.transaction.follow(stop, is_first_write)) {
            return State::Running(Running(Self { was_sent: false, ..self }));
        }
        let away = self.transaction.route.away;
        match (&refusal, away.filter(|away| away.is_bound).and_then(|away| away.only_to_read)) {
            // The plan has changed under it, and a retry will know where to go.
            (Refusal::Stopped(Stop::NotOwned(rows) | Stop::NotHeld(rows)), _)
                if rows.is_users() && away.is_some_and(|away| away.owner == Some(rows.owner)) =>
            {
                refused_at(site, Refusal::Stopped(Stop::Retired))
            }
            // It has turned out to belong elsewhere, and no other site has what it has read.
            (Refusal::Stopped(Stop::NotOwned(written)), Some(read)) if written.is_users() => {
                refused_at(None, Refusal::Stopped(Stop::NotHeld(read)))
            }
            (Refusal::LockLost, _) if site.is_none() => {
                let retry_hint = self.transaction.retry_hint(None, &[], false);
                State::Concluded(Conclusion::Failed(None, Cause::LockLost { is_claim: false, retry_hint }))
            }
            _ => refused_at(site, refusal),
        }
    }

    /// For a run that could have had no effect, and has given no answer.
    pub(super) fn unreachable(self) -> State {
        let away = self.transaction.route.site();
        refused_at(away, Refusal::Unreachable(away.unwrap_or(self.transaction.location.site)))
    }

    /// It must run at `site`, but relies on what only another has.
    pub(super) fn kept_from(self, site: SiteId) -> State {
        State::failed(errors::kept_elsewhere(self.transaction.location.plan.placement.site_name(site)))
    }

    /// Takes the report of such a run.
    pub(super) fn conclude_sent(mut self, mut run: FinishedRun) -> State {
        // What has committed is only its claims, of which its client need not hear.
        if self.ending == Ending::StayOpen && matches!(run.report.end, End::Done | End::Failed(_)) {
            run.receipt.absent.clear();
        }
        if let Some(misplacement) = run.report.misplacement.take()
            && let End::Changed { call, .. } = run.report.end
            && !self.transaction.has_changed_course(call, &misplacement.stop)
        {
            // The snapshot that has sent it there would do so again.
            if misplacement.is_first_write && self.transaction.interactive.is_some() {
                self.transaction.restart_from(run.receipt.position);
            }
            return self.redirect(Refusal::Stopped(misplacement.stop), misplacement.is_first_write);
        }
        if let Some(standing) = run.report.referral.take() {
            return self.withdraw(*standing, None);
        }
        let others = run.report.other_destinations.take().and_then(|sites| self.sites_to_ask(&sites.0));
        if others.is_some() && self.ending == Ending::Commit {
            self.transaction.route.away = None;
        }
        if let Some(site) = self.transaction.route.site() {
            run.receipt.note_ran_at(site);
            match &run.report.end {
                End::Done | End::Failed(_) if self.ending == Ending::StayOpen => {
                    self.transaction.note_run_away(run.receipt.position, &run.report)
                }
                End::NeedsValues(lacks) if lacks.iter().any(|(_, it)| is_kept_elsewhere(it, site)) => {
                    return self.kept_from(site);
                }
                _ => {}
            }
            return match run.report.untold_locks.take() {
                Some(locks) => self.end_locks(locks.0, Some(run)),
                None => self.conclude_from(site, run),
            };
        }
        // It has gone there for its claims, and goes on with a snapshot that has the rows as it was given them.
        if self.ending == Ending::StayOpen {
            if matches!(run.report.end, End::Done | End::Failed(_)) {
                self.transaction.note_run_away(run.receipt.position, &run.report);
                self.transaction.has_tried_to_write = true;
            }
            return self.conclude(run);
        }
        let Some(sites) = others else { return self.conclude(run) };
        // The leader has committed nothing. Its answers are recorded as a read's, once those sites have had their say.
        (self.other_destinations, self.transaction.has_tried_to_write) = (sites, true);
        self.transaction.request_id_checked_for = None;
        self.check_request_id(run, Rights::ADMINISTRATOR)
    }

    /// Those that answer for the ids of `homes`, besides its own site, which is always asked. None if none of them can be asked.
    fn sites_to_ask(&self, homes: &[SiteId]) -> Option<Vec<SiteId>> {
        let (plan, here) = (&self.transaction.location.plan, self.transaction.location.site);
        let keeper = |&home: &SiteId| plan.destination(here, Fragment::private(OwnerId(home.0))).unwrap_or(home);
        let sites = homes.iter().map(keeper).filter(|&site| site != here && plan.runs_writes_from(site, here));
        Some(Vec::from_iter(sites)).filter(|sites| !sites.is_empty() || homes == [here])
    }

    /// Has `program` ask about the request id at each site that may have it.
    ///
    /// A transaction that has written nothing cannot tell whose rows another attempt has written, or will. So each owner that it has
    /// read is asked. If it has tried to write, its client takes "sold out" for the outcome, and the id is used up at them all. But none
    /// may record that while another has a commit.
    pub(super) fn ask_sites_about_request_id(
        mut self,
        run: Option<Result<FinishedRun, Cause>>,
        program: Program,
    ) -> State {
        let transaction = &*self.transaction;
        let stays_home = matches!(&run, Some(Ok(run)) if self.stays_home(&run.report));
        let is_outcome = self.is_fruitless_write && !stays_home || self.ending == Ending::Commit && self.is_block;
        let is_part = |call: &Call| changed(call.settings.as_deref(), WRITE_OWNERS).is_some();
        let sites = match transaction.route.site() {
            Some(site) => vec![site],
            // The parts of `tidemark each` have one id, and each is for its own site's rows.
            None if transaction.program.calls.iter().any(is_part) => Vec::new(),
            None if !self.other_destinations.is_empty() => std::mem::take(&mut self.other_destinations),
            None if is_outcome && !transaction.has_written() && !transaction.is_read_only() => {
                transaction.destinations_of_reads()
            }
            None => Vec::new(),
        };
        let Some((_, others)) = sites.split_last() else { return self.ask_leader_about_request_id(run, program) };
        let records = program.commit && transaction.has_tried_to_write;
        let recorded = sites.iter().filter(|_| records).map(|&site| (site, true));
        let looked_up = if records { others } else { &sites[..] }.iter().map(|&site| (site, false));
        let questions = recorded.chain(looked_up).collect();
        self.ask_owners(questions, run, program, None)
    }

    /// Its own site has given this `refusal`, having seen that the request has run at those `homes`.
    pub(super) fn ask_for_first_answer(self, homes: &[SiteId], refusal: SqlError, program: Program) -> State {
        let Some(sites) = self.sites_to_ask(homes).filter(|sites| !sites.is_empty()) else {
            return State::failed(refusal);
        };
        self.ask_owners(sites.into_iter().map(|site| (site, false)).collect(), None, program, Some(refusal))
    }

    fn ask_owners(
        self,
        questions: Vec<(SiteId, bool)>,
        run: Option<Result<FinishedRun, Cause>>,
        program: Program,
        refusal: Option<SqlError>,
    ) -> State {
        let lookup =
            Program { request_id: self.request_id_to_look_up().map(Box::new), ..program.with_calls(Vec::new()) };
        let asking = AskingOwners { execution: self, run, program, lookup, questions, empty_answer: None, refusal };
        State::AskingOwners(Box::new(asking))
    }

    /// A block that has been shown its first attempt's effects has gone on otherwise than that. Only its first query is sure to be the same.
    fn request_id_to_look_up(&self) -> Option<RequestId> {
        let transaction = &*self.transaction;
        let first = transaction.program.calls.iter().position(|call| !call.is_lookup);
        let Some(first) = first.filter(|_| self.is_block && transaction.route.away.is_none()) else {
            return self.request_id();
        };
        let (calls, in_force) = (&transaction.program.calls[..=first], vec![true; first + 1]);
        Some(RequestId::new(transaction.request_id.clone()?, calls, &in_force, 0, &DroppedCalls::default()))
    }
}

impl Drawing {
    /// If it has been at another site in vain: each call that has lacked values there, and which.
    pub fn lacked_at_owner(&self) -> impl Iterator<Item = (&Call, &[Demand])> {
        let Execution { transaction, was_sent, .. } = &self.execution;
        let lacked = self.shortfalls.iter().filter(|_| *was_sent && transaction.route.site().is_some());
        lacked.filter_map(|(index, it)| Some((transaction.program.calls.get(*index)?, &it.demands[..])))
    }
}

impl AskingOwners {
    pub fn request(&self) -> Request {
        let (site, records) = self.question();
        let program = Program { lock_holder: None, ..if records { &self.program } else { &self.lookup }.clone() };
        let awaits_standby = self.execution.transaction.demands.awaits_standby;
        Request { forward_to: Some(site), awaits_standby, ..request_for(&program) }
    }

    pub fn resume(mut self: Box<Self>, submission: Submission) -> State {
        let (site, records) = self.question();
        let finished = match submission.outcome {
            Outcome::Finished(finished) => finished,
            _ if let Some(refusal) = self.refusal => return State::failed(refusal),
            _ if self.execution.is_recorded_elsewhere => return State::Concluded(Conclusion::InDoubt),
            Outcome::Unknown if records => return State::Concluded(Conclusion::InDoubt),
            _ if submission.was_cancelled => return State::failed(errors::cancelled()),
            Outcome::Unknown => return refused_at(Some(site), Refusal::Unreachable(site)),
            // Its client has written nothing there, and the two plans will soon agree.
            Outcome::Refused(Refusal::NotAccepted) => return refused_at(Some(site), Refusal::Stopped(Stop::Retired)),
            Outcome::Refused(refusal) => return refused_at(Some(site), refusal),
        };
        let is_away = self.execution.transaction.route.away.is_some();
        match encoding::decode::<Report>(&finished.answer) {
            Ok(Report { end: End::Done, .. }) if !records => {}
            Ok(Report { end: End::Done, .. }) => match self.execution.lack_of_standby(Some(site), &finished) {
                Some(error) => return State::failed(error),
                None => self.execution.note_recorded_at(site),
            },
            // No attempt of this role can have run there.
            Ok(Report { end: End::Failed(error), .. })
                if error.code == tidemark_value::sqlstate::INSUFFICIENT_PRIVILEGE && !is_away => {}
            Ok(Report { end: End::RequestIdTaken(_), .. }) if !is_away && records && self.execution.is_block => {
                self.questions.splice(self.questions.len() - 1.., [(site, false)]);
                return State::AskingOwners(self);
            }
            // Each site has ids of its own, and this request writes nothing there.
            Ok(Report { end: End::RequestIdTaken(_), .. }) if !is_away => {}
            Ok(Report { end: End::Failed(_), .. }) if self.execution.is_recorded_elsewhere => {
                return State::Concluded(Conclusion::InDoubt);
            }
            Ok(Report { end: End::Failed(error), .. }) => return State::failed(error),
            Ok(report) => {
                let mut receipt = Receipt::of_leader(finished);
                receipt.note_ran_at(site);
                let run = FinishedRun { report, receipt };
                // Only the record of an attempt that wrote nothing has a lag.
                if !matches!(run.report.end, End::Repeat(_, Some(_))) {
                    return self.execution.conclude_repeat(Some(site), run);
                }
                self.execution.is_recorded_elsewhere = true;
                self.empty_answer.get_or_insert((site, run));
            }
            Err(_) => return State::failed(errors::internal("the owner's answer cannot be read")),
        }
        self.questions.pop();
        if !self.questions.is_empty() {
            return State::AskingOwners(self);
        }
        match (self.empty_answer, self.refusal) {
            (Some((site, run)), _) => self.execution.conclude_repeat(Some(site), run),
            (None, Some(refusal)) => State::failed(refusal),
            (None, None) => self.execution.ask_leader_about_request_id(self.run, self.program),
        }
    }

    fn question(&self) -> (SiteId, bool) {
        *self.questions.last().expect("it ends with its last question")
    }
}

/// Whether a run at `site` lacks something that it could not check there.
fn is_kept_elsewhere(lack: &Shortfall, site: SiteId) -> bool {
    lack.errand.is_some() || matches!(lack.lock, Some(LockCall::Take { keeper, .. }) if keeper != Some(site))
}

/// With no `site`, the refusal is its own site's.
pub(super) fn refused_at(site: Option<SiteId>, refusal: Refusal) -> State {
    let cause = match site {
        Some(site) => Cause::RefusedAt(site, refusal),
        None => Cause::Refused(refusal),
    };
    State::Concluded(Conclusion::Failed(None, cause))
}
