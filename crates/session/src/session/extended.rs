//! The extended protocol: Parse, Bind, Describe, Execute and Close.

use std::sync::Arc;

use pgwire::messages::extendedquery::{Bind, Close, Describe, Execute, Parse};
use tidemark_base::Workload;
use tidemark_core::{Budget, Freshness, ReadRequest};
use tidemark_executor::{Call, Digest, Input, Statement};
use tidemark_sql::{Command, Description};
use tidemark_value::{Result, SqlError, Type, Value, sqlstate};

use super::commands::{Protocol, parameter_oids};
use super::cut_requests::bounded_size;
use super::{Failure, Session};
use crate::block::BlockStatus;
use crate::job::TimeLimit;
use crate::parameters::{Parameters, SentParameters};
use crate::portals::{Portal, PortalProgress};
use crate::protocol::Frame;
use crate::protocol::reply::{self, Formats};
use crate::replies::{Cursor, Fetch, Style};
use crate::statements::{Kind, Prepared, TypesState};
use crate::{Host, describe, errors};

const STATEMENT: u8 = b'S';
const PORTAL: u8 = b'P';

/// How far the last messages have gone in the sequence Parse, Bind, Describe, Execute of the unnamed statement and
/// portal, if none of their replies has been sent.
///
/// That is how most drivers send a query that they have not prepared. Their client has then been promised nothing about
/// the columns, so the query may run under whichever schema its position has, as it may in the simple protocol. This
/// matters when a stalled copy sends it back to before an ALTER TABLE.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Unsent {
    #[default]
    Nothing,
    Parsed,
    Bound,
    /// The RowDescription is the last thing in the output, from this offset on.
    Described(usize),
}

impl<H: Host> Session<H> {
    pub(super) async fn parse(&mut self, frame: Frame) -> Result<()> {
        frame.check_strings(2)?;
        let text_bytes = frame.body.len();
        let Parse { name, query, type_oids, .. } = frame.decode()?;
        let name = name.unwrap_or_default();
        let query = match self.has_unanswered_calls() {
            true => Arc::new(query),
            false => self.runner.watch.begin_text(query, self.exchange.arrived),
        };
        let (query, mut parts) = self.runner.split(query, self.settings.statement_timeout).await?;
        if parts.len() > 1 {
            let message = "cannot insert multiple commands into a prepared statement";
            return Err(SqlError::new(sqlstate::SYNTAX_ERROR, message));
        }
        parts.iter().try_for_each(|(_, command)| self.block.check_accepts(command))?;
        let (oids, kind) = match parts.pop() {
            None => (type_oids, Kind::Empty),
            Some((range, Command::Engine)) => self.prepare(&query[range], type_oids).await?,
            Some((_, Command::Declare(declaration))) => match self.prepare(&declaration.query, type_oids).await? {
                (oids, Kind::Query(query, _)) => (oids, Kind::Declare(Box::new(declaration), query)),
                _ => unreachable!("a query was prepared"),
            },
            Some((_, Command::Fetch(motion))) => {
                let columns = self.cursor_columns(&motion.cursor).await?.filter(|_| motion.returns_rows);
                (type_oids, Kind::Fetch(motion, columns))
            }
            Some((_, command)) => (parameter_oids(&command, type_oids), Kind::Command(Box::new(command))),
        };
        let is_unnamed = name.is_empty();
        let mut prepared = self.share(Prepared::new(oids, kind, text_bytes));
        prepared.command_text = (!matches!(prepared.kind, Kind::Query(..))).then_some(query);
        // The transaction's calls and portals keep its columns, even once it has been replaced or closed.
        self.block.reserve(prepared.column_bytes())?;
        self.statements.insert(name, prepared)?;
        reply::bare(&mut self.replies.output, reply::PARSE_COMPLETE);
        self.exchange.unsent = if is_unnamed { Unsent::Parsed } else { Unsent::Nothing };
        Ok(())
    }

    pub(super) fn share(&self, mut prepared: Prepared) -> Prepared {
        let has_local_times = matches!(&prepared.kind, Kind::Query(_, it) if !it.local_times.is_empty());
        prepared.zone = has_local_times.then(|| self.settings.text_style.zone.clone());
        prepared.shared(&self.runner.shared.statements, self.runner.identity.as_ref().map(|identity| identity.serial))
    }

    pub(super) async fn bind(&mut self, frame: Frame, unsent: Unsent) -> Result<()> {
        let bind: Bind = frame.decode()?;
        let (statement_name, name) = (bind.statement_name.unwrap_or_default(), bind.portal_name.unwrap_or_default());
        let mut prepared = self.statements.get(&statement_name)?.clone();
        self.block.check_accepts(prepared.command())?;
        if *prepared.types.lock() == TypesState::Outdated {
            Box::pin(self.renew_parameter_types(&statement_name, &prepared)).await?;
            prepared = self.statements.get(&statement_name)?.clone();
        }
        if prepared.is_of_other_zone(&self.settings.text_style.zone) {
            prepared = self.keep_local_times(&statement_name, &prepared, Protocol::Extended)?;
        }
        let (supplied, required) = (bind.parameters.len(), prepared.oids.len());
        if supplied != required {
            return Err(violation(format!(
                "bind message supplies {supplied} parameters, but prepared statement \"{statement_name}\" requires {required}"
            )));
        }
        let sent_as = formats(&bind.parameter_format_codes, supplied, "parameter")?;
        let sent = SentParameters { prepared: prepared.clone(), formats: sent_as, data: bind.parameters };
        let inferred = if let Kind::Query(it, _) = &prepared.kind { it.declared.is_some().then_some(it) } else { None };
        let digest = self.digest_of(&prepared, &sent.borrow());
        let values = match self.read_parameters(&sent).await {
            Ok(values) => values,
            Err(error) if let Some((earlier, values)) = Box::pin(self.read_as_first_attempt(&sent, &error)).await? => {
                prepared = earlier;
                values
            }
            Err(error) => {
                let error = Box::pin(self.explain_bad_parameter(&prepared, error)).await;
                let Some(statement) = inferred else { return Err(error) };
                self.keep_bad_parameter(statement, &error)?;
                return Err(error);
            }
        };
        // Each portal has a copy. One that ends the block must not be refused for it.
        let is_kept = !name.is_empty()
            && !matches!(prepared.command(), Command::Commit | Command::Rollback | Command::RollbackTo(_));
        let path_bytes = self.settings.search_path().filter(|_| is_kept).map_or(0, str::len);
        self.block.reserve(path_bytes + values.iter().map(Value::footprint).sum::<usize>())?;
        let formats = match prepared.columns() {
            Some(columns) => formats(&bind.result_column_format_codes, columns.len(), "result")?,
            None => Formats::Text,
        };
        // A format for each column shows that the client already has an idea of the columns.
        if unsent == Unsent::Parsed
            && statement_name.is_empty()
            && name.is_empty()
            && !matches!(formats, Formats::Each(_))
        {
            self.exchange.unsent = Unsent::Bound;
        }
        self.portals.bind(name, prepared, formats, (values, digest), self.settings.search_path())?;
        reply::bare(&mut self.replies.output, reply::BIND_COMPLETE);
        Ok(())
    }

    /// For [`Call::sent`].
    pub(super) fn digest_of(&self, prepared: &Prepared, sent: &Parameters<impl AsRef<[u8]>>) -> Option<Digest> {
        let Kind::Query(statement, _) = &prepared.kind else { return None };
        let declared = statement.declared.as_ref()?;
        let names_id = || tidemark_sql::request_id_in(&statement.text).is_some();
        let has_id =
            self.has_request_id() || prepared.known.as_ref().map_or_else(names_id, |it| it.request_id.is_some());
        has_id.then(|| sent.digest(declared))
    }

    /// A write's parameter may be bad only for the type that it has in this node's older schema.
    async fn explain_bad_parameter(&mut self, prepared: &Prepared, error: SqlError) -> SqlError {
        let Kind::Query(statement, description) = &prepared.kind else { return error };
        let is_due = description.can_write && is_about_value(&error);
        let Some(parameters) = statement.declared.clone().filter(|_| is_due) else { return error };
        let asked = Statement { text: statement.text.clone(), parameters, results: None, declared: None };
        let (job, limit) = self.describe_job(Arc::new(asked));
        match self.runner.describe_at_present(job, limit).await {
            Ok((Ok(now), position)) if now.parameters != statement.parameters => {
                self.history.note_seen(position);
                self.statements.note_outdated(statement);
                errors::parameter_types_changed()
            }
            Ok(_) => error,
            Err(refusal) => refusal,
        }
    }

    /// Under a savepoint a client can act on the refusal of a value, so COMMIT checks that the inferred types are still the same.
    fn keep_bad_parameter(&mut self, statement: &Statement, error: &SqlError) -> Result<()> {
        if !is_about_value(error) || self.block.savepoints.innermost().is_none() {
            return Ok(());
        }
        let (parameters, declared) = (statement.parameters.clone(), statement.declared.clone());
        let statement = Arc::new(Statement { text: statement.text.clone(), parameters, results: None, declared });
        self.add_call(Call { is_lookup: true, ..Call::new(statement, Input::Compilation) }, Style::Silent)
    }

    pub(super) async fn read_parameters(&mut self, sent: &SentParameters) -> Result<Vec<Value>> {
        match self.settings.text_style.zone.apply(|| sent.borrow().read_briefly())? {
            Some(values) => Ok(values),
            None => Box::pin(self.read_in_background(sent.clone())).await,
        }
    }

    async fn read_in_background(&mut self, sent: SentParameters) -> Result<Vec<Value>> {
        let limit = TimeLimit { began: self.host().now(), timeout: self.settings.statement_timeout };
        let (memory, zone) = (self.memory.reserve(), self.settings.text_style.zone.clone());
        let read = move |_, _, budget: Budget| zone.apply(|| sent.read_at_length(memory, budget.interrupted));
        self.runner.run_in_background(self.workload, limit, read).await?
    }

    /// Returns the name of a portal that does not exist, which may be a cursor's.
    pub(super) async fn describe_message(&mut self, frame: Frame, unsent: Unsent) -> Result<Option<String>> {
        let Describe { target_type, name, .. } = frame.decode()?;
        let name = name.unwrap_or_default();
        if target_type == STATEMENT {
            Box::pin(self.confirm_parameter_types(&name)).await?;
            Box::pin(self.describe_as_first_answer(&name)).await?;
        }
        let (out, has_failed) = (&mut self.replies.output, self.block.status == BlockStatus::Failed);
        let (prepared, formats) = match target_type {
            STATEMENT => {
                let prepared = self.statements.get(&name)?;
                if has_failed && prepared.columns().is_some() {
                    return Err(errors::in_failed_transaction());
                }
                reply::parameter_description(out, &prepared.oids);
                (prepared, &Formats::Text)
            }
            PORTAL => {
                let Ok(portal) = self.portals.get_mut(&name) else { return Ok(Some(name)) };
                if unsent == Unsent::Bound && name.is_empty() {
                    self.exchange.unsent = Unsent::Described(out.len());
                }
                (&portal.prepared, &portal.formats)
            }
            other => return Err(violation(format!("invalid DESCRIBE message subtype {other}"))),
        };
        let prepared = prepared.clone();
        match prepared.columns().filter(|_| self.settings.is_jdbc()) {
            Some(columns) => {
                reply::row_description_with_sizes(out, &columns, formats, bounded_size);
                self.note_columns(&columns);
            }
            None => reply::result_description(out, prepared.columns().as_deref(), formats),
        }
        Ok(None)
    }

    pub(super) async fn describe_cursor(&mut self, name: &str) -> Result<()> {
        let has_failed = self.block.status == BlockStatus::Failed;
        match self.cursor_columns(name).await?.filter(|_| !has_failed) {
            Some(columns) => reply::row_description(&mut self.replies.output, &columns, &Formats::Text),
            None => self.portals.get_mut(name).map(drop).map_err(|error| missing_portal(error, has_failed))?,
        }
        Ok(())
    }

    pub(super) async fn execute(&mut self, frame: Frame, unsent: Unsent) -> Result<(), Failure> {
        let Execute { name, max_rows, .. } = frame.decode()?;
        let name = name.unwrap_or_default();
        let rows_max = u32::try_from(max_rows).ok().filter(|&rows_max| rows_max > 0);
        self.answer_before_executing().await?;
        let has_failed = self.block.status == BlockStatus::Failed;
        if has_failed && let Ok(portal) = self.portals.get_mut(&name) {
            self.block.check_accepts(portal.prepared.command())?;
        }
        let Portal { prepared, formats, progress, search_path, sent, precedes_write, .. } =
            self.portals.start(&name).map_err(|error| missing_portal(error, has_failed))?;
        self.block.check_accepts(prepared.command())?;
        self.show_execution(&prepared);
        self.count_statement(&prepared);
        let fetch =
            |cursor, formats| Fetch { cursor, formats, rows_max: rows_max.map_or(usize::MAX, |it| it as usize) };
        match (&prepared.kind, progress) {
            (Kind::Empty, _) => reply::bare(&mut self.replies.output, reply::EMPTY_QUERY),
            (Kind::Command(command), PortalProgress::Bound(values)) => {
                Box::pin(self.command(command, &values, Protocol::Extended)).await?
            }
            (Kind::Declare(..) | Kind::Query(..), PortalProgress::Bound(_) | PortalProgress::Overtaken)
                if search_path.as_deref() != self.settings.search_path() =>
            {
                let what = "a change of search_path between the Bind and the Execute of a statement";
                return Err(SqlError::unsupported(what, "Execute the statement directly after binding it.").into());
            }
            (Kind::Declare(declaration, query), PortalProgress::Bound(values)) => {
                Box::pin(self.declare(declaration, query.clone(), values)).await?
            }
            (Kind::Fetch(motion, columns), PortalProgress::Bound(_)) => {
                let fetched = Box::pin(self.fetch_in_portal(motion, columns.as_deref(), &formats, rows_max.is_some()));
                if let Some(cursor) = fetched.await? {
                    self.portals.get_mut(&name)?.progress = PortalProgress::Fetching(cursor.clone());
                    Box::pin(self.replies.fetch(fetch(cursor, formats), &mut self.runner.host)).await;
                }
            }
            (Kind::Query(statement, description), PortalProgress::Bound(values)) => {
                let mut call = Call {
                    rows_max,
                    is_lookup: description.is_lookup,
                    sent,
                    ..Call::new(statement.clone(), Input::Parameters(values))
                };
                let style = match unsent {
                    _ if rows_max.is_some() && description.columns.is_some() => {
                        self.replies.check_may_keep_more()?;
                        let cursor = Cursor::default();
                        let portal = self.portals.get_mut(&name)?;
                        portal.progress = PortalProgress::Fetching(cursor.clone());
                        portal.earlier_calls = self.block.transaction.as_ref().map_or(0, |it| it.call_count());
                        Style::Fetch(fetch(cursor, formats))
                    }
                    Unsent::Described(offset) if name.is_empty() && description.columns.is_some() => {
                        self.replies.output.truncate(offset);
                        call.allows_other_columns = true;
                        Style::DescribedPortal(formats, description.clone())
                    }
                    _ => Style::Portal(formats),
                };
                self.add_known_call(call, style, prepared.known.as_ref())?;
            }
            (_, PortalProgress::Fetching(cursor)) => {
                self.portals.get_mut(&name)?.progress = PortalProgress::Fetching(cursor.clone());
                self.check_locked_rows(&cursor, precedes_write).await?;
                Box::pin(self.fetch_more(fetch(cursor, formats))).await?;
            }
            (_, PortalProgress::Outdated) => return Err(errors::fetch_after_change().into()),
            (_, PortalProgress::Overtaken) => {
                let what = "a write between the Bind and the Execute of a query that can write or lock rows";
                return Err(SqlError::unsupported(what, "Execute the query directly after binding it.").into());
            }
            (_, PortalProgress::Done) => {
                reply::command_complete(&mut self.replies.output, tag_after_end(&prepared, &name)?)
            }
        }
        Ok(())
    }

    pub(super) fn show_execution(&self, prepared: &Prepared) {
        match (&prepared.kind, &prepared.command_text) {
            (Kind::Query(statement, _), _) => self.runner.watch.begin_query(statement, self.exchange.arrived),
            (_, Some(text)) if !self.has_unanswered_calls() => {
                self.runner.watch.begin_command(text, self.exchange.arrived)
            }
            _ => {}
        }
    }

    /// If so, others go on seeing the last of those, and not the COMMIT that came with them and makes them run.
    fn has_unanswered_calls(&self) -> bool {
        self.block.transaction.as_ref().is_some_and(|transaction| transaction.has_unanswered())
    }

    /// Refuses more rows of a portal if one that it locks has been changed.
    async fn check_locked_rows(&mut self, rest: &Cursor, precedes_write: bool) -> Result<()> {
        if precedes_write {
            self.await_writes().await?;
        }
        let has_changed = rest.lock().as_ref().is_some_and(|rest| rest.has_changed_row_after(0));
        if has_changed { Err(errors::fetch_of_changed_row()) } else { Ok(()) }
    }

    pub(super) async fn close(&mut self, frame: Frame) -> Result<()> {
        let Close { target_type, name, .. } = frame.decode()?;
        match target_type {
            STATEMENT => self.statements.remove(&name.unwrap_or_default()),
            PORTAL => {
                let name = name.unwrap_or_default();
                if let Ok(&mut Portal { number, .. }) = self.portals.get_mut(&name) {
                    self.answer_before_closing(number..number + 1, u64::MAX).await?;
                }
                self.portals.remove(&name);
            }
            other => return Err(violation(format!("invalid CLOSE message subtype {other}"))),
        }
        reply::bare(&mut self.replies.output, reply::CLOSE_COMPLETE);
        Ok(())
    }

    /// Describes a statement under the schema that it would run on now.
    pub(super) async fn describe(&mut self, statement: Arc<Statement>) -> Result<Arc<Description>> {
        let (job, limit) = self.describe_job(statement);
        let (description, caught_up_to) =
            self.runner.describe(job, self.block.transaction.as_deref_mut(), &self.memory, limit).await?;
        caught_up_to.into_iter().for_each(|position| self.history.note_seen(position));
        Ok(description)
    }

    /// The same for a statement that goes no further if this fails. Under a savepoint its client can act on what the error says
    /// of the schema, so the failure becomes a call, which COMMIT checks.
    pub(super) async fn describe_for_client(&mut self, statement: Arc<Statement>) -> Result<Arc<Description>> {
        let described = self.describe(statement.clone()).await;
        let error = match self.or_as_first_attempt(&statement, described).await {
            Ok(description) => return Ok(description),
            Err(error) => error,
        };
        // Class 22 says that a literal does not fit its column's type.
        let is_about_schema = ["22", "42", "3F"].iter().any(|class| error.code.as_str().starts_with(class));
        if is_about_schema && self.block.savepoints.innermost().is_some() {
            self.add_call(Call { is_lookup: true, ..Call::new(statement, Input::FailedCompilation) }, Style::Silent)?;
        }
        Err(error)
    }

    pub(super) fn describe_job(&mut self, statement: Arc<Statement>) -> (describe::Describe, TimeLimit) {
        let (began, transaction) = (self.host().now(), self.block.transaction.as_deref());
        let runs_at = transaction.and_then(|transaction| transaction.position()).or(self.settings.at);
        let job = describe::Describe {
            schema_changes: transaction.and_then(|transaction| transaction.schema_changes(false)),
            draft: None,
            has_schema_change_failed: false,
            runs_at: self.history.stalled_position(&statement.text).or(runs_at),
            statement,
            identity: self.runner.identity.clone(),
            search_path: self.settings.search_path().map(str::to_owned),
            room: self.runner.locks.room(),
            role: self.runner.identity.as_ref().map(|identity| identity.name.clone()),
            request: ReadRequest {
                began,
                freshness: Freshness::default(),
                previous: self.history.newest_seen(),
                workload: Workload::Read,
            },
        };
        (job, TimeLimit { began, timeout: self.settings.statement_timeout })
    }

    pub(super) async fn prepare(&mut self, text: &str, declared: Vec<u32>) -> Result<(Vec<u32>, Kind)> {
        let type_of = |&oid: &u32| {
            let hint = "Send the value as text, with no type or one of the supported types.";
            Type::from_declared_oid(oid)
                .ok_or_else(|| SqlError::unsupported(format_args!("the type with OID {oid}"), hint))
        };
        let types = declared.iter().map(type_of).collect::<Result<Vec<_>>>()?;
        let asked = Arc::new(Statement { text: text.to_owned(), parameters: types, results: None, declared: None });
        let description = self.describe_for_client(asked.clone()).await?;
        let oid = |(index, inferred): (usize, &Type)| match asked.parameters.get(index) {
            None | Some(Type::Unknown) => inferred.oid(),
            Some(_) => declared[index],
        };
        let oids = description.parameters.iter().enumerate().map(oid).collect();
        let results = Some(description.columns.clone().unwrap_or_default());
        let declared = (asked.parameters != description.parameters).then(|| asked.parameters.clone());
        let statement =
            Statement { text: text.to_owned(), parameters: description.parameters.clone(), results, declared };
        Ok((oids, Kind::Query(Arc::new(statement), description)))
    }
}

/// No code means text, and one code stands for all.
pub(super) fn formats(codes: &[i16], count: usize, what: &str) -> Result<Formats> {
    if let Some(code) = codes.iter().find(|code| !matches!(code, 0 | 1)) {
        return Err(SqlError::invalid_parameter(format!("unsupported format code: {code}")));
    }
    match codes {
        [] | [0] => Ok(Formats::Text),
        [_] => Ok(Formats::Binary),
        _ if codes.len() == count => Ok(Formats::Each(codes.iter().map(|&code| code == 1).collect())),
        _ => Err(violation(format!("bind message has {} {what} formats but {count} are needed", codes.len()))),
    }
}

/// A block's portals go when it fails, and that is the better explanation.
/// The answer to executing a portal again after its end.
fn tag_after_end(prepared: &Prepared, name: &str) -> Result<&'static str> {
    match &prepared.kind {
        _ if prepared.columns().is_none() => {
            Err(SqlError::new(sqlstate::OBJECT_NOT_IN_PREREQUISITE_STATE, format!("portal \"{name}\" cannot be run")))
        }
        Kind::Query(statement, it) if it.can_write && statement.looks_like_write() => {
            Err(SqlError::unsupported("executing a write's portal after its end", "Bind it again."))
        }
        Kind::Command(command) if matches!(**command, Command::Show(_)) => Ok("SHOW"),
        Kind::Fetch(..) => Ok("FETCH 0"),
        _ => Ok("SELECT 0"),
    }
}

fn missing_portal(error: SqlError, has_failed: bool) -> SqlError {
    if has_failed { errors::in_failed_transaction() } else { error }
}

fn violation(message: String) -> SqlError {
    SqlError::new(sqlstate::PROTOCOL_VIOLATION, message)
}

/// Whether a parameter's type has refused its value. `0A000` is for one that PostgreSQL would take.
fn is_about_value(error: &SqlError) -> bool {
    ["22", "0A"].iter().any(|class| error.code.as_str().starts_with(class))
}
