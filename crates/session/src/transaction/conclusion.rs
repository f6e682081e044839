//! What came of running a transaction's unanswered calls.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_base::{Position, SiteId};
use tidemark_core::{Finished, Refusal};
use tidemark_executor::{Answer, Statement};
use tidemark_sql::LastValues;
use tidemark_sql::advisory::LockCall;
use tidemark_value::{SqlError, sqlstate};

use super::{RetryHint, Transaction};
use crate::{Location, errors};

/// An older view comes with a warning, unless the client has set a limit of its own.
const LAG_WITHOUT_WARNING_MAX: Duration = Duration::from_secs(2);

pub enum Conclusion {
    /// The calls have been answered from a snapshot, and the transaction goes on.
    Open(Box<Transaction>, Results),
    /// It took effect: now, or at an earlier attempt with the same request id.
    Committed(Results),
    /// It took effect entirely or not at all, and nobody here can tell which (`40003`).
    InDoubt,
    RolledBack(Results),
    /// It had no effect, and never will. Any results are those of the calls before the one that failed.
    Failed(Option<Results>, Cause),
    /// The same for a call under a savepoint. The transaction can go on from there.
    CallFailed(Box<Transaction>, Results, Cause),
}

pub struct Results {
    /// For the unanswered calls, in order.
    pub answers: Vec<Answer>,
    /// What the call after those drew from sequences before it failed.
    pub last_values: Option<Box<LastValues>>,
    /// [`Answer::unused_locks`], for that call.
    pub unused_locks: Option<Vec<LockCall>>,
    pub receipt: Receipt,
    /// Tells the client that the answers come from an old view, or that some sites lack its change to the schema.
    pub warning: Option<SqlError>,
}

/// Where a run stands in the serial order, and how it got there. `SHOW tidemark.position` and its kin show it.
#[derive(Clone, Debug)]
pub struct Receipt {
    pub position: Position,
    pub lag: Duration,
    pub waited_for: Vec<SiteId>,
    /// The other site to which it was forwarded.
    pub ran_at: Option<SiteId>,
    /// The site whose stalled copy sent it back to before the connection's last position.
    pub went_back_for: Option<SiteId>,
    /// If it changed the schema, the sites that have not confirmed that.
    pub absent: Vec<SiteId>,
    /// See [`Finished::is_at_each_site`].
    pub is_at_each_site: bool,
}

/// Why a transaction failed. Putting that into words may take a look at the catalog, for the name of a table or row.
pub enum Cause {
    Error(SqlError),
    Refused(Refusal),
    /// By the other site to which it was forwarded, or on the way there.
    RefusedAt(SiteId, Refusal),
    /// The call with this index no longer gives the answer that the client saw, most likely because of this `row`.
    AnswerChanged {
        call: usize,
        row: Option<Bytes>,
        retry_hint: Option<Box<RetryHint>>,
        /// Whether `tidemark.lookups_may_lapse` would have let it go on.
        is_outrun_lookup: bool,
    },
    /// Its own site's leader has answered [`Refusal::LockLost`], or has found that a claim is gone.
    LockLost {
        is_claim: bool,
        retry_hint: Option<Box<RetryHint>>,
    },
    /// The statement was prepared under another schema than the one at the position where it ran.
    StaleStatement(Arc<Statement>, SqlError),
    /// An earlier attempt has committed, at the position in the results, and its answers cannot be repeated.
    AlreadyCommitted(Position),
    /// The same for a block that has not shown all its calls, and so may be another request.
    RequestIdUsed(Position),
}

impl Conclusion {
    /// Those that the client is about to be given.
    pub fn answers(&self) -> &[Answer] {
        match self {
            Self::Open(_, results) | Self::Committed(results) | Self::RolledBack(results) => &results.answers,
            Self::Failed(Some(results), _) | Self::CallFailed(_, results, _) => &results.answers,
            Self::Failed(None, _) | Self::InDoubt => &[],
        }
    }

    /// The other site that has given those, if any has.
    pub fn ran_at(&self) -> Option<SiteId> {
        match self {
            Self::Open(_, results) | Self::Committed(results) | Self::RolledBack(results) => results.receipt.ran_at,
            Self::Failed(Some(results), _) | Self::CallFailed(_, results, _) => results.receipt.ran_at,
            Self::Failed(None, _) | Self::InDoubt => None,
        }
    }

    /// The sites that have not confirmed a commit which it reports, its own or an earlier attempt's.
    pub fn absent(&self) -> &[SiteId] {
        let receipt = match self {
            Self::Open(_, results) | Self::Committed(results) | Self::RolledBack(results) => &results.receipt,
            Self::Failed(Some(results), _) | Self::CallFailed(_, results, _) => &results.receipt,
            Self::Failed(None, _) | Self::InDoubt => return &[],
        };
        if receipt.is_at_each_site { &[] } else { &receipt.absent }
    }

    /// How many of the unanswered calls have run, as far as their client is told. One that failed on its own counts, as it may
    /// have got some way, but not one that was refused.
    pub fn calls_run(&self) -> usize {
        match self {
            Self::Open(_, results) | Self::Committed(results) | Self::RolledBack(results) => results.answers.len(),
            Self::Failed(Some(results), cause) | Self::CallFailed(_, results, cause) => {
                let refusals = [
                    sqlstate::FEATURE_NOT_SUPPORTED,
                    sqlstate::REQUEST_ID_TAKEN,
                    sqlstate::REQUEST_IN_DOUBT,
                    sqlstate::STATEMENT_COMPLETION_UNKNOWN,
                ];
                results.answers.len() + usize::from(matches!(cause, Cause::Error(it) if !refusals.contains(&it.code)))
            }
            Self::Failed(None, _) | Self::InDoubt => 0,
        }
    }
}

impl Receipt {
    pub fn of_read<T>(answer: &tidemark_core::Answer<T>) -> Self {
        Self {
            position: answer.position,
            lag: answer.lag,
            waited_for: Vec::new(),
            ran_at: None,
            went_back_for: answer.went_back_for,
            absent: Vec::new(),
            is_at_each_site: false,
        }
    }

    /// The last lines of `EXPLAIN ANALYZE`.
    pub fn in_words(&self, placement: &tidemark_base::Placement) -> Vec<Vec<tidemark_value::Value>> {
        let sites = Vec::from_iter(self.waited_for.iter().map(|&site| placement.site_name(site)));
        let sites = if sites.is_empty() { "no other port".to_owned() } else { sites.join(", ") };
        let ran_at = self.ran_at.map(|site| format!("Ran At: {}", placement.site_name(site)));
        let rest = [format!("Waited For: {sites}"), format!("Lag: {} ms", self.lag.as_millis())];
        ran_at.into_iter().chain(rest).map(|line| vec![line.into()]).collect()
    }

    pub fn of_leader(Finished { position, lag, waited_for, absent, is_at_each_site, .. }: Finished) -> Self {
        Self { position, lag, waited_for, ran_at: None, went_back_for: None, absent, is_at_each_site }
    }

    pub(super) fn note_ran_at(&mut self, site: SiteId) {
        self.ran_at = Some(site);
        self.waited_for.insert(0, site);
    }

    pub(super) fn warning(&self, has_lag_limit: bool, location: &Location) -> Option<SqlError> {
        if !self.absent.is_empty() {
            return Some(errors::not_yet_everywhere(&self.absent, &location.plan.placement));
        }
        let lag_ms = errors::milliseconds(self.lag);
        let message = match self.went_back_for {
            Some(site) => format!(
                "reading an older prefix than this connection has seen, {lag_ms} ms behind, because site {} has stalled",
                location.plan.placement.site_name(site)
            ),
            None if self.lag > LAG_WITHOUT_WARNING_MAX && !has_lag_limit => {
                format!("this transaction's view is {lag_ms} ms behind")
            }
            None => return None,
        };
        let hint =
            "tidemark.copies shows each copy's lag. Set tidemark.max_lag or tidemark.after to be refused instead.";
        Some(SqlError::new(sqlstate::WARNING, message).with_hint(hint))
    }
}
