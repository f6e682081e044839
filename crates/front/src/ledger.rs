//! Accounts for each statement of one connection, once: in the [statistics](crate::statements), the statement log and the audit log.
//!
//! A statement is audited when it is answered, with what is then known of its transaction. If that is still open, a later line
//! says how it ended. So nothing piles up here, however long a transaction is.

use std::sync::{Arc, LazyLock};

use tidemark_base::{LoggedKinds, Position, Settings as ClusterSettings};
use tidemark_executor::{Answer, Author, Call, Input, SqlExecutor, Statement, is_large_write};
use tidemark_session::settings::Settings;
use tidemark_session::{Ran, Standing};
use tidemark_sql::{Tag, outline};

use crate::registry::Registration;
use crate::statements::{Execution, Statements};
use crate::tally::Fate;
use crate::{AUDIT, STATEMENT_LOG};

const CHANGE: &str = "a change of the schema or of roles";
const LARGE_WRITE: &str = "a large write";
const IDLE_CAPACITY_MAX: usize = 4;

/// Stands for a run with no statement of its own.
static COMMIT: LazyLock<Running> = LazyLock::new(|| (Statement::plain("COMMIT"), Some(outline::id("COMMIT"))));

/// A statement, with its outline if that is known.
type Running = (Arc<Statement>, Option<i64>);

#[derive(Default)]
pub struct Ledger {
    /// Those of the run under way. None is a call that no client has sent.
    running: Vec<Option<Running>>,
    open: Open,
    /// How the last transaction began, if it was refused.
    refused: Option<i64>,
}

/// The transaction under way.
#[derive(Default)]
struct Open {
    /// The outline of its first statement.
    first: Option<i64>,
    is_retry: bool,
    rows_written: u64,
    /// Whether the audit log has a statement of it, and lacks its end.
    is_owed_end: bool,
}

/// A line that says who did it, and from where.
macro_rules! log {
    ($target:expr, $by:expr, $($rest:tt)*) => {{
        let (caller, process_id) = (&$by.signals.caller, $by.process_id());
        let (origin, application) = (caller.address.ip().to_canonical(), caller.watch.look().application);
        tracing::info!(target: $target, %origin, user = caller.user, application, process_id, $($rest)*)
    }};
}

/// One that writes the leader's lines of the audit log.
pub fn audited_executor(founder: &str) -> SqlExecutor {
    SqlExecutor::with_founder(founder, audit_before_commit)
}

fn audit_before_commit(
    Author { user, process_id, from_site }: Author,
    statement: &Statement,
    is_change: bool,
    rows_in_transaction: Option<u64>,
    executed: Option<&str>,
) {
    let what = if is_change { CHANGE } else { LARGE_WRITE };
    let statement = outline::for_audit(&statement.text);
    tracing::info!(target: AUDIT, user, process_id, from_site, outcome = "may commit", rows_in_transaction, statement, executed, "{what}");
}

impl Ledger {
    pub fn begin(&mut self, by: &Registration, calls: &[Call], own: &Settings, cluster: &ClusterSettings) {
        let is_sent = |call: &Call| matches!(call.input, Input::Parameters(_) | Input::Copy(_));
        self.running.clear();
        self.running.extend(calls.iter().map(|call| is_sent(call).then(|| (call.statement.clone(), call.outline))));
        if calls.is_empty() {
            self.running.push(Some(COMMIT.clone()));
        }
        let logged = own.logged_kinds.max(cluster.log_statement);
        for (statement, _) in
            self.running.iter().flatten().filter(|it| logged > LoggedKinds::None && logged >= kind_of(&it.0))
        {
            log!(STATEMENT_LOG, by, statement = outline::for_log(&statement.text), "statement");
        }
    }

    pub fn end(&mut self, by: &Registration, ran: &Ran, statements: &Statements) {
        let Ran { answers, error, standing, position, ran_at, wait, is_slow, ref waited_read } = *ran;
        let failure = error.map(Fate::of_error);
        // An error is that of the first call without an answer. If all have one, it is COMMIT's, and the last takes the blame.
        // With none at all, any of them may be the cause, or have taken effect.
        let failed_from = error.map_or(usize::MAX, |_| answers.len().min(self.running.len().saturating_sub(1)));
        let concerns_all = answers.is_empty() && failure != Some(Fate::Failed);
        let count = if concerns_all { usize::MAX } else { failed_from.saturating_add(1) }.min(self.running.len());
        let share = wait / count.max(1) as u32;
        let outcome = match standing {
            Standing::Open => "open",
            Standing::Committed => "committed",
            Standing::RolledBack => "rolled back",
            Standing::InDoubt => "unknown",
        };
        let position = position.filter(|_| standing == Standing::Committed);
        for (index, statement) in self.running.drain(..).take(count).enumerate() {
            let Some((statement, id)) = statement else { continue };
            let (id, answer) = (id.unwrap_or_else(|| outline::id(&statement.text)), answers.get(index));
            let fate = failure.filter(|_| index >= failed_from).unwrap_or(Fate::Succeeded);
            let (rows, rows_written) = answer.filter(|_| fate == Fate::Succeeded).map_or((0, 0), rows_of);
            let open = &mut self.open;
            if open.first.is_none() {
                (open.first, open.is_retry) = (Some(id), self.refused.take() == Some(id));
            }
            let is_retry = open.is_retry;
            statements.count(
                &by.signals,
                &Execution { statement: &statement, id, fate, wait, share, rows, rows_written, is_retry },
            );

            let sqlstate = || error.filter(|_| fate != Fate::Succeeded).map(tracing::field::display);
            if is_slow {
                let (duration_ms, statement) = (wait.as_micros() as f64 / 1e3, outline::for_log(&statement.text));
                let (waited_to_read, hint) = waited_read.as_ref().map(|it| (&it.read, &it.hint)).unzip();
                log!(
                    STATEMENT_LOG,
                    by,
                    duration_ms,
                    ran_at,
                    together = count,
                    sqlstate = sqlstate(),
                    waited_to_read,
                    hint,
                    statement,
                    "duration"
                );
            }
            let before = open.rows_written;
            open.rows_written += rows_written;
            let what = if statement.looks_like_change() || answer.is_some_and(|it| it.has_defined.is_some()) {
                CHANGE
            } else if is_large_write(rows_written, open.rows_written) {
                LARGE_WRITE
            } else if fate == Fate::Unknown && statement.starts_with(&["DELETE", "UPDATE", "DO"]).is_some() {
                "a write of unknown size"
            } else {
                continue;
            };
            let (rows, rows_in_transaction) = ((rows_written > 0).then_some(rows_written), open.rows_written);
            let rows_in_transaction = (before > 0).then_some(rows_in_transaction);
            let (position, statement) = (position.map(tracing::field::display), outline::for_audit(&statement.text));
            log!(
                AUDIT,
                by,
                outcome,
                sqlstate = sqlstate(),
                position,
                ran_at,
                rows,
                rows_in_transaction,
                statement,
                executed = answer.and_then(|it| it.executed.as_deref()),
                "{what}"
            );
            open.is_owed_end |= standing == Standing::Open;
        }
        self.running.shrink_to(IDLE_CAPACITY_MAX);
        if failure == Some(Fate::Refused) {
            self.refused = self.open.first;
        }
        if standing != Standing::Open {
            self.close(by, outcome, position, ran_at);
        }
    }

    /// A transaction that no run has ended has had no effect.
    pub fn forget(&mut self, by: &Registration) {
        self.close(by, "rolled back", None, None);
    }

    fn close(&mut self, by: &Registration, outcome: &str, position: Option<Position>, ran_at: Option<&str>) {
        let Open { is_owed_end, rows_written: rows_in_transaction, .. } = std::mem::take(&mut self.open);
        if is_owed_end {
            let position = position.map(tracing::field::display);
            log!(AUDIT, by, outcome, position, ran_at, rows_in_transaction, "the end of an audited transaction");
        }
    }
}

/// The least `log_statement` that includes it. As in PostgreSQL, a function that writes does not count.
fn kind_of(statement: &Statement) -> LoggedKinds {
    match statement.starts_with(&["TRUNCATE"]).is_none() && statement.changes_schema() {
        true => LoggedKinds::Ddl,
        false if statement.looks_like_write() => LoggedKinds::Mod,
        false => LoggedKinds::All,
    }
}

/// The rows that its tag counts, and those that it has written in all.
fn rows_of(answer: &Answer) -> (u64, u64) {
    let (rows, written) = match answer.tag {
        Tag::Select(rows) => (rows, 0),
        Tag::Insert(rows) | Tag::Update(rows) | Tag::Delete(rows) | Tag::Merge(rows) | Tag::Copy(rows) => (rows, rows),
        _ => (0, 0),
    };
    (rows, answer.rows_written.unwrap_or(written))
}
