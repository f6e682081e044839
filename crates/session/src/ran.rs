//! What a session tells its host of each run of a transaction's calls, for the statistics and the logs.

use std::time::Duration;

use tidemark_base::{Placement, Position};
use tidemark_executor::Answer;
use tidemark_sql::WaitInWords;
use tidemark_value::{SqlError, SqlState, sqlstate};

use crate::transaction::Results;

pub struct Ran<'a> {
    /// For the calls in order, as far as they got.
    pub answers: &'a [Answer],
    pub error: Option<SqlState>,
    pub standing: Standing,
    pub position: Option<Position>,
    /// The other site to which it was forwarded.
    pub ran_at: Option<&'a str>,
    pub wait: Duration,
    /// Whether it took long enough for the slow log. Only then is there any `waited_read`.
    pub is_slow: bool,
    pub waited_read: Option<WaitInWords>,
}

/// Where a transaction stands after a run.
#[derive(Clone, Copy, PartialEq)]
pub enum Standing {
    Open,
    Committed,
    RolledBack,
    InDoubt,
}

impl<'a> Ran<'a> {
    /// `goes_on` says that the transaction can still commit, and `commits` that its client has asked for that.
    pub(crate) fn new(
        (results, error): (Option<&'a Results>, Option<&SqlError>),
        (goes_on, commits): (bool, bool),
        wait: Duration,
        placement: &'a Placement,
    ) -> Self {
        let standing = match error {
            // A function can raise any code, but only with a context.
            Some(error) if error.code == sqlstate::STATEMENT_COMPLETION_UNKNOWN && error.context.is_none() => {
                Standing::InDoubt
            }
            _ if goes_on => Standing::Open,
            None if commits => Standing::Committed,
            _ => Standing::RolledBack,
        };
        let (answers, position) = (results.map_or(&[][..], |it| &it.answers), results.map(|it| it.receipt.position));
        let ran_at = results.and_then(|it| it.receipt.ran_at).map(|site| placement.site_name(site));
        let error = error.map(|error| error.code);
        Self { answers, error, standing, position, ran_at, wait, is_slow: false, waited_read: None }
    }
}
