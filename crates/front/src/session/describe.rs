//! Learns what a statement takes, returns and may do, without running it.

use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{Access, Stop};
use tidemark_core::{ReadRequest, Refusal, Snapshot, Step};
use tidemark_sql::{Description, Error};
use tidemark_value::{Result, SqlError, sqlstate};

use super::compute::{Look, Patience, Try};
use super::{Session, Standing};
use tidemark_executor::catch_panic;
use tidemark_executor::{End, Guard, Program, Statement};

/// How long to wait for the present, before saying that a table or function does not exist.
const SECOND_LOOK_TIME_MAX: Duration = Duration::from_secs(1);
/// The class of SQLSTATEs that compiling a statement gives.
const NAMES_AND_TYPES: &str = "42";

#[derive(Clone)]
struct Question {
    /// Described in order, up to the first that fails or can write.
    statements: Vec<Arc<Statement>>,
    /// The open transaction's own DDL, which they must see.
    schema_changes: Option<Program>,
    request: ReadRequest,
}

/// The description of the last statement that was looked at, and where.
type Finding = (Result<Arc<Description>>, Standing);

impl Session {
    pub(super) async fn describe(&mut self, statement: Arc<Statement>) -> Result<Arc<Description>> {
        let patience = self.patience();
        let work = self.work.as_ref().filter(|work| !work.schema_changes.is_empty());
        let schema_changes = work.map(|work| Program {
            identity: self.identity.clone(),
            calls: work.schema_changes.clone(),
            request_id: None,
            ..work.program
        });
        self.ask(Question { statements: vec![statement], schema_changes, request: self.read_request() }, patience)
            .await?
    }

    /// A statement that cannot be described does not count: it will fail in its turn, and none will run after it.
    pub(super) async fn any_can_write(&mut self, statements: Vec<Arc<Statement>>, patience: Patience) -> Result<bool> {
        if statements.is_empty() {
            return Ok(false);
        }
        let question = Question { statements, schema_changes: None, request: self.read_request() };
        Ok(Box::pin(self.ask(question, patience)).await?.is_ok_and(|description| description.can_write))
    }

    /// The refusal to give in place of an error about names or types, if that came from a schema that has stalled. It
    /// is right for the older prefix, but a transaction that may write belongs at the present, which nobody here knows.
    pub(super) fn doubt(&self, error: &SqlError, stalled_schema: Option<Refusal>) -> Option<SqlError> {
        let may_write = !self.is_read_only() && self.settings.at.is_none();
        let refusal = stalled_schema.filter(|_| may_write && error.code.as_str().starts_with(NAMES_AND_TYPES))?;
        let detail = format!("A change to the schema is undecided here. Before that change, {}.", error.message);
        Some(self.explain(&refusal).with_detail(detail))
    }

    /// The inner error is the statement's own.
    async fn ask(&mut self, question: Question, patience: Patience) -> Result<Result<Arc<Description>>> {
        let is_long =
            question.statements.iter().map(|statement| statement.text.len()).sum::<usize>() > Look::INLINE_BYTES_MAX;
        let (mut question, (found, standing)) = self.compute(question, is_long, patience, answer).await?;
        if let Some(refusal) = found.as_ref().err().and_then(|error| self.doubt(error, standing.stalled_schema)) {
            return Err(refusal);
        }
        let missing = [sqlstate::UNDEFINED_TABLE, sqlstate::UNDEFINED_FUNCTION, sqlstate::UNDEFINED_COLUMN];
        if !found.as_ref().is_err_and(|error| missing.contains(&error.code)) {
            return Ok(found);
        }
        // It may have been created a moment ago, through another node or site. Scripts count on finding it.
        question.request.freshness.max_lag = Some(Duration::ZERO);
        let timeout = Some(patience.timeout.map_or(SECOND_LOOK_TIME_MAX, |timeout| timeout.min(SECOND_LOOK_TIME_MAX)));
        match self.compute(question, is_long, Patience { timeout, ..patience }, answer).await {
            Ok((_, (Ok(description), standing))) => {
                self.floor = self.floor.max(standing.position);
                Ok(Ok(description))
            }
            _ => Ok(found),
        }
    }
}

fn answer(question: &mut Question, look: &Look) -> Try<Finding> {
    let mut describe = |access: &mut dyn Access| question.describe(look, access);
    if question.schema_changes.is_none() {
        return look.read(question.request, describe).map(|answer| {
            let standing = Standing::of(&answer);
            (answer.value, standing)
        });
    }
    // A snapshot of its own, so that a transaction that is still in one piece stays so.
    let mut scratch = Snapshot::new(question.request, true);
    loop {
        return match scratch.run(look.view, look.now, look.budget, &mut describe) {
            Step::Done(found) => Try::Done((found, Standing::of(&scratch.answer(look.view)))),
            Step::Replay => continue,
            Step::Wait(refusal) => Try::Wait(refusal),
            Step::Refused(refusal) => Try::Refused(refusal),
        };
    }
}

impl Question {
    fn describe(&self, look: &Look, access: &mut dyn Access) -> Result<Result<Arc<Description>>, Stop> {
        let run = look.run();
        if let Some(schema_changes) = &self.schema_changes {
            // Nothing commits here, so a unique index needs no trial.
            let mut from = 0;
            while let End::Untried { call, .. } = run.program(schema_changes, from, access)?.end {
                from = call + 1;
            }
        }
        let (access, mut last) = (&mut Guard::reading(access), None);
        for statement in &self.statements {
            match Error::apart(catch_panic(|| run.engine.describe(&statement.text, &statement.parameters, access)))? {
                Ok(description) if !description.can_write => last = Some(description),
                decisive => return Ok(decisive),
            }
        }
        Ok(Ok(last.expect("a question has a statement")))
    }
}
