//! A store that refused everything would pass every other check. So each refusal, unknown outcome and step back needs a cause.

use std::time::Duration;

use tidemark_base::Workload;
use tidemark_core::Tuning;

use super::check::Check;
use super::request::{Attempt, Request};
use super::statement::Statement;

/// How long a change of the schema, or a lease that stops a clock, may go on holding others up once its client has been answered.
const WAKE: Duration = Duration::from_secs(1);

impl Check<'_> {
    /// For one of the errors that any transaction may get while there are faults.
    pub fn has_cause(&self, request: &Request, attempt: &Attempt, code: &str) -> bool {
        let (Tuning { limits, timeouts, .. }, usual) = (&self.mix.tuning, Tuning::default());
        let has_little_room = limits.requests_max < usual.limits.requests_max
            || limits.memory_pool_bytes[Workload::Write] < usual.limits.memory_pool_bytes[Workload::Write];
        let has_little_time = timeouts.wait_max < usual.timeouts.wait_max;
        let is_changing = self.history.changes.touch(attempt.span());
        let may_have_waited = || is_changing || has_little_time || self.is_beside_schema_change(attempt);
        self.history.troubles.touch(attempt.span())
            || match code {
                "53T01" | "53200" => attempt.was_shed || has_little_room,
                "57014" => request.timeout.is_some() || has_little_room || may_have_waited(),
                "55T02" => may_have_waited(),
                "55T01" => is_changing,
                // A repeat that cannot hear its owner says so, in place of a refusal: its first attempt may have committed.
                "40003" if !std::ptr::eq(attempt, &request.attempts[0]) => {
                    attempt.was_cancelled || request.timeout.is_some() || may_have_waited()
                }
                // No owner answers a site once that has been removed.
                "40003" => is_changing && self.mix.departure.as_ref().is_some_and(|it| it.site == attempt.node.site),
                _ => false,
            }
    }

    /// Whether a copy may have stalled. A site's clock also stands while it waits for the retries of other sites' slow clients.
    pub fn may_have_met_stall(&self, attempt: &Attempt) -> bool {
        let Tuning { leases, timeouts, .. } = &self.mix.tuning;
        let is_slow_retry = |request: &Request, it: &Attempt| {
            request.is_retry && it.span().end - it.began >= leases.slow_lease_max.min(timeouts.stall)
        };
        self.history.troubles.touch(attempt.span())
            || self.history.changes.touch(attempt.span())
            || self.is_beside_schema_change(attempt)
            || self.is_beside(attempt, is_slow_retry)
    }

    /// Such changes go one at a time, and each holds up the writes to its tables for a few round trips.
    fn is_beside_schema_change(&self, attempt: &Attempt) -> bool {
        self.is_beside(attempt, |request, _| request.statements.iter().any(Statement::changes_schema))
    }

    fn is_beside(&self, attempt: &Attempt, is_wanted: impl Fn(&Request, &Attempt) -> bool) -> bool {
        let overlaps = |it: &Attempt| {
            !std::ptr::eq(it, attempt)
                && it.began <= attempt.span().end
                && attempt.began.saturating_sub(WAKE) <= it.span().end
        };
        self.requests.iter().any(|request| request.attempts.iter().any(|it| overlaps(it) && is_wanted(request, it)))
    }
}
