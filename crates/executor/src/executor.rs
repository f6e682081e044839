//! Runs programs for the leader.

use bytes::Bytes;
use tidemark_base::{Access, CatalogUses, Executor, Format, Stop, Summary, TableId, Verdict};
use tidemark_sql::setting::{COUNTERS, changed};
use tidemark_sql::{Engine, Error, Group, Rights, RowVersion, advisory, notifications};
use tidemark_value::Context;

use crate::audit::{Audit, Auditor};
use crate::forwarded::{self, CertificatePolicy};
use crate::guard::Guard;
use crate::program::{Destinations, encode};
use crate::{Call, End, Input, Program, Read, Referring, Report, Run, errors, grantee_of, referral, rights_of};

/// Answers travel in the site's log.
pub(crate) const ANSWER_BYTES_MAX: usize = 64 << 20;
const DECODED_BYTES_PER_UNIT: usize = 16;

/// Runs the programs that sessions submit. Give the same one to the node and to its sessions, so that they share
/// compiled statements.
#[derive(Default)]
pub struct SqlExecutor {
    pub engine: Engine,
    /// Otherwise a long run reads the clock now and then, to correct the engine's estimates of its time.
    is_without_stopwatch: bool,
    audit: Option<Audit>,
    needs_certificates: Option<CertificatePolicy>,
}

impl SqlExecutor {
    pub fn new() -> Self {
        Self::default()
    }

    /// `founder` is the administrator who is not in the catalog.
    pub fn with_founder(founder: &str, auditor: Auditor) -> Self {
        Self {
            engine: Engine::with_founder(founder),
            is_without_stopwatch: false,
            audit: Some(Audit::new(auditor, founder)),
            needs_certificates: None,
        }
    }

    /// While administrators need certificates, it runs none of their transactions for another site.
    pub fn with_certificate_policy(self, needs_certificates: CertificatePolicy) -> Self {
        Self { needs_certificates: Some(needs_certificates), ..self }
    }

    /// For the simulator, in which nothing may depend on real time.
    pub fn without_stopwatch(self) -> Self {
        Self { is_without_stopwatch: true, ..self }
    }

    /// For running the programs of a role with these `rights`, on any [`Access`].
    pub fn runs(&self, rights: Rights, answer_bytes_max: usize) -> Run<'_> {
        let has_stopwatch = !self.is_without_stopwatch;
        Run {
            engine: &self.engine,
            rights,
            answer_bytes_max,
            is_on_snapshot: false,
            has_stopwatch,
            may_spool: false,
            has_counters: true,
        }
    }

    fn run_once(&self, program: &Program, access: &mut dyn Access) -> Result<Report, Stop> {
        let rights = match Error::apart(rights_of(program.identity.as_deref(), access))? {
            // Sessions run a reader's statements on their own node, so this role has only just lost its right to write.
            // The leader's threads are for writes, and a reader gets none of their time.
            Ok(rights) if !rights.may_write() => return Ok(Report::failed(errors::denied(Group::Writer))),
            Ok(rights) => rights,
            Err(error) => return Ok(Report::failed(error)),
        };
        if access.client_site() != access.site()
            && let Err(error) =
                Error::apart(forwarded::admit(program, rights, self.needs_certificates.as_ref(), access))?
        {
            return Ok(Report::failed(error));
        }
        if let [call] = &program.calls[..]
            && let Input::Reservation(demands) = &call.input
        {
            let reserved = Error::apart(demands.iter().map(|demand| demand.reserve_and_tell(access)).collect())?;
            return Ok(Report::new(Vec::new(), reserved.map_or_else(End::Failed, End::Reserved)));
        }
        if let [Call { input: Input::Claim(claim), .. }] = &program.calls[..] {
            let end = Error::apart(claim.make(access))?.map_or_else(End::Failed, End::Claimed);
            return Ok(Report::new(Vec::new(), end));
        }
        if let [Call { input: Input::Locks(locks), .. }] = &program.calls[..] {
            return crate::claims::end_forwarded_locks(locks, access);
        }
        let run = self.runs(rights, ANSWER_BYTES_MAX);
        let Some(request_id) = &program.request_id else { return replay(run, program, access) };
        if request_id.only_to_fence.is_some() {
            let report = replay(run, program, access)?;
            return request_id.look_elsewhere(program.identity.as_deref(), false, access).map(|_| report);
        }
        let commits_calls = program.commit && !request_id.referring.as_ref().is_some_and(Referring::is_step);
        if let Some(report) = request_id.look_up(program.identity.as_deref(), commits_calls, access)? {
            return Ok(report);
        }
        if let Some(report) = referral::take_step(request_id, program, access)? {
            return Ok(report);
        }
        let report = replay(run, program, access)?;
        if let Some(refusal) = request_id.look_elsewhere(program.identity.as_deref(), program.commit, access)? {
            return Ok(refusal);
        }
        // No answer is given here, not even an error, while an earlier attempt may have taken effect elsewhere. An owner
        // of format 12 would take the withdrawal of a block that has just begun for another request's.
        if matches!(report.end, End::Done | End::Failed(_))
            && (program.commit || access.format() >= Format::THIRTEEN)
            && access.client_site() == access.site()
            && let Some(refusal) = referral::standing(request_id, program, None, access)?
        {
            return Ok(refusal);
        }
        if matches!(report.end, End::Done | End::Failed(_))
            && let sites = access.other_destinations()
            && !sites.is_empty()
        {
            return Ok(Report { other_destinations: Some(Box::new(Destinations(sites))), ..report });
        }
        if program.commit && matches!(report.end, End::Done) {
            let record = request_id.record(program.identity.as_deref(), &report.answers, access);
            if let Some(identity) = program.identity.as_deref().filter(|_| rights.is_limited)
                && let Err(error) =
                    crate::quota::charge(identity, request_id.charged_bytes(&record.value), program.now, access)?
            {
                return Ok(Report::failed(error));
            }
            access.put_request(record)?;
        }
        Ok(report)
    }
}

impl Executor for SqlExecutor {
    fn run(&self, program: &[u8], access: &mut dyn Access) -> Result<Verdict, Stop> {
        // Paid for first, so that a large program is not decoded on the leader's own thread.
        access.spend(u32::try_from(program.len() / DECODED_BYTES_PER_UNIT).unwrap_or(u32::MAX))?;
        let Some(program) = Program::from_bytes(program) else {
            let report = Report::failed(errors::internal("the leader cannot read this node's program"));
            return Ok(Verdict {
                commit: false,
                has_lost: false,
                has_counters: false,
                locks: Vec::new(),
                answer: encode(&report),
            });
        };
        let report = self.run_once(&program, access)?;
        if let Some(audit) = self.audit.as_ref().filter(|_| program.commit && matches!(report.end, End::Done)) {
            let from = Some(access.client_site()).filter(|&site| site != access.site());
            audit.note(&program, &report, from.map(|site| access.placement().site_name(site)));
        }
        Ok(Verdict {
            commit: report.has_claimed
                || program.commit && matches!(report.end, End::Done | End::Reserved(_) | End::Claimed(_)),
            has_lost: matches!(report.end, End::Changed { .. }),
            has_counters: program
                .calls
                .last()
                .is_some_and(|call| changed(call.settings.as_deref(), COUNTERS).is_some()),
            answer: encode(&report),
            locks: report.locks.into_iter().map(|(_, lock)| lock).collect(),
        })
    }

    fn catalog_uses(&self, access: &mut dyn Access) -> Result<CatalogUses, Stop> {
        Ok(Error::apart(crate::catch_panic(|| self.engine.catalog_uses(access)))?.unwrap_or_default())
    }

    fn summarize(&self, value: &Bytes, summary: &Summary) -> Bytes {
        tidemark_sql::summarize(value, summary)
    }

    fn table_name(&self, fragment: tidemark_base::Fragment, access: &mut dyn Access) -> String {
        tidemark_sql::table_name(fragment, access)
    }

    fn table_names(&self, tables: &[TableId], access: &mut dyn Access) -> Vec<(TableId, String)> {
        tidemark_sql::table_names(tables, access)
    }
}

/// A compare-and-set that has lost since the client saw it succeed dooms the transaction. That is looked for first,
/// since the calls before it may read the same row, and would wait for its fences only to fail.
fn replay(run: Run, program: &Program, access: &mut dyn Access) -> Result<Report, Stop> {
    for (call, won) in program.calls.iter().enumerate().filter_map(|(index, call)| Some((index, call.won.as_ref()?))) {
        let RowVersion { key, version } = &**won;
        if access.is_past_version(key, *version)? {
            return Ok(Report::new(
                Vec::new(),
                End::Changed { call, reads: vec![Read { key: key.clone(), written: None }] },
            ));
        }
    }
    let mut report = run.program(program, 0, access)?;
    if program.stays_open.is_some() && !program.commit {
        report.has_notified = notifications::are_pending(access).then_some(());
        crate::claims::make(program, &mut report, access)?;
    } else if !program.commit && notifications::are_pending(access) {
        // These rows are discarded with the rest, and show the leader what a lease must cover.
        Error::apart(notifications::publish(program.seed, program.process_id, access))?.ok();
    }
    if program.commit && matches!(report.end, End::Done) {
        let has_effects = report.has_written || report.needs_leader;
        let has_defined = report.has_defined;
        let mut locks = std::mem::take(&mut report.locks);
        let check = || {
            if let Some(holder) = program.lock_holder {
                match program.locks_kept_at.unwrap_or(access.client_site()) {
                    keeper if keeper == access.site() => advisory::require_holder(holder, &program.held_locks, access)?,
                    keeper if has_effects => return Err(advisory::unprotected_write(keeper, access).into()),
                    _ => {}
                }
            }
            let grantee = |access: &mut dyn Access| grantee_of(program.identity.as_deref(), run.rights, access);
            let zone = tidemark_sql::setting::time_zone(program.calls.last().and_then(|it| it.settings.as_deref()))?;
            zone.apply(|| run.engine.check_deferred(grantee, &mut Context::new(program.now, program.seed), access))?;
            crate::claims::end(program, access)?;
            crate::claims::end_locks(program, &mut locks, (has_effects, has_defined), access)?;
            if notifications::are_pending(access) {
                forwarded::admit_notifications(program, &report, access)?;
                notifications::publish(program.seed, program.process_id, access)?;
            }
            // A block may have turned read-only after it filled a temporary table.
            let Some(call) = program.room().and_then(|_| program.calls.iter().rfind(|call| !call.read_only)) else {
                return Ok(());
            };
            run.engine.end_transaction(&mut Guard::new(access, call, run.rights, false).in_room(program.room()))
        };
        report.end = Error::apart(crate::catch_panic(check))?.map_or_else(End::Failed, |()| End::Done);
        if matches!(report.end, End::Done) {
            (report.untold_locks, report.locks) = (crate::claims::untold(program, &locks, access), locks);
        }
    }
    Ok(report)
}
