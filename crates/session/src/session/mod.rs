//! One client, from its login to its last message.
//!
//! This file has the loop over messages, and the points at which a transaction's calls are [executed](execution) or it ends. The
//! messages themselves are interpreted in [`simple`] and [`extended`], and statements such as BEGIN and SET in [`commands`].

mod commands;
mod cursors;
mod cut_requests;
mod execution;
mod extended;
mod listening;
mod named;
mod parameter_types;
mod repeats;
mod replication;
mod rollback;
mod simple;
mod streams;
mod whole_call;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{Access, MemoryPool, Moment, Position, Workload};

use tidemark_core::{Sender, Wait};
use tidemark_executor::{Call, Identity, Input, Nesting, Program, catch_panic};
use tidemark_sql::Description;
use tidemark_sql::SetCounters;
use tidemark_sql::setting::TIME_ZONE;
use tidemark_value::{ChangedSettings, Result, SqlError, SqlState, sqlstate};

use self::extended::Unsent;
use crate::block::{Block, BlockStatus};
use crate::cursors::{Change, Cursors};
use crate::history::History;
use crate::job::INLINE_BYTES_MAX;
use crate::known::Known;
use crate::portals::{EarlyCall, Portals};
use crate::protocol::reply::{self, Severity};
use crate::protocol::{Frame, Hangup, tag};
use crate::replies::{AnswerGap, Checkpoint, Cursor, Fetch, Replies, Style};
use crate::runner::Runner;
use crate::scoped_settings::ScopedSettings;
use crate::settings::Settings;
use crate::statements::Statements;
use crate::transaction::{Ending, Start, Transaction};
use crate::{Host, Location, Shared, Watch, errors};

/// What keeping track of a message costs, beyond its own bytes.
const MESSAGE_OVERHEAD_BYTES: usize = 64;
/// What keeping track of a call costs, beyond the messages that made it.
const CALL_OVERHEAD_BYTES: usize = 192;

/// The errors that speak of a whole transaction, unless a function raised them. When statements come together with
/// their COMMIT, one of these ends the block, as a failed COMMIT does. Any other leaves it failed.
const COMMIT_ERRORS: [SqlState; 9] = [
    sqlstate::SERIALIZATION_FAILURE,
    sqlstate::STATEMENT_COMPLETION_UNKNOWN,
    sqlstate::DISK_FULL,
    sqlstate::OVERLOADED,
    sqlstate::SITE_UNREACHABLE,
    sqlstate::COPY_TOO_STALE,
    sqlstate::ALREADY_COMMITTED,
    sqlstate::REQUEST_ID_TAKEN,
    sqlstate::REQUEST_IN_DOUBT,
];

/// What is known of a client once it has proved its password.
pub struct Login {
    pub user: String,
    /// None is the founder.
    pub identity: Option<Arc<Identity>>,
    /// Where its role was seen.
    pub position: Position,
    /// Whose memory and threads it uses: [`Workload::Read`] if its role may not write.
    pub workload: Workload,
    /// Whether its role is in neither `tidemark_writer` nor `tidemark_admin`, and so gets less of what roles share.
    pub is_confined: bool,
    pub settings: Settings,
    pub location: Location,
    pub watch: Arc<Watch>,
}

pub struct Session<H: Host> {
    runner: Runner<H>,
    user: String,
    workload: Workload,
    /// Its role's share.
    memory: Arc<MemoryPool>,
    settings: ScopedSettings,
    statements: Statements,
    portals: Portals,
    cursors: Cursors,
    block: Block,
    replies: Replies,
    history: History,
    listening: listening::Listening,
    exchange: Exchange,
    /// These two are for [`cut_requests`]. The first is of the widest row that JDBC has been told of.
    row_bytes_max: usize,
    has_waited_for_rest: bool,
    /// The next messages, if they have been taken from the host in search of a request id.
    read_ahead: VecDeque<Result<Frame, Hangup>>,
    /// Keeps the snapshot of a new replication slot, until it has been taken up.
    exported: Option<Box<tidemark_core::Snapshot>>,
}

/// The state of the messages between one ReadyForQuery and the next.
#[derive(Default)]
struct Exchange {
    has_begun: bool,
    /// After an error in the extended protocol, all is ignored until the next Sync.
    is_skipping: bool,
    wants_flush: bool,
    /// How many Executes it has had.
    statements: usize,
    /// Whether the latest message is a Parse or a Describe, which a Bind may follow.
    is_preparing: bool,
    unsent: Unsent,
    /// When the session began on the latest message.
    arrived: Moment,
}

/// Why a message was not carried out.
enum Failure {
    Error(SqlError),
    Hangup(Hangup),
}

impl<H: Host> Session<H> {
    pub fn new(host: H, shared: Arc<Shared>, login: Login) -> Self {
        let (memory, limits) = (shared.memory.share_of(&login), &shared.limits);
        let sender = login.identity.as_ref().map(|it| Sender { role: it.serial, is_confined: login.is_confined });
        Self {
            user: login.user,
            workload: login.workload,
            settings: ScopedSettings::new(login.settings, memory.reserve()),
            statements: Statements::new(memory.reserve(), limits.statements_max),
            portals: Portals::new(limits.statements_max),
            cursors: Cursors::new(limits.statements_max),
            block: Block::new(memory.reserve(), limits.transaction_bytes_max),
            replies: Replies::new(memory.clone()),
            history: History::new(login.position),
            listening: Default::default(),
            exchange: Exchange::default(),
            row_bytes_max: 0,
            has_waited_for_rest: false,
            read_ahead: VecDeque::new(),
            exported: None,
            runner: Runner::new(host, shared, login.location, login.identity, sender, login.watch, memory.reserve()),
            memory,
        }
    }

    /// Serves the client until the connection must end. Returns why, and the replies that have not been sent.
    pub async fn run(&mut self) -> (Hangup, Vec<u8>) {
        self.report_settings(None);
        let mut step = self.end_exchange().await;
        let hangup = loop {
            match step {
                Ok(()) => step = self.step().await,
                Err(hangup) => break hangup,
            }
        };
        self.forget_transaction(false, BlockStatus::None);
        self.leave_counters();
        self.runner.abandon_locks();
        self.runner.abandon_claims();
        (hangup, self.replies.take_complete())
    }

    pub fn host(&mut self) -> &mut H {
        &mut self.runner.host
    }

    async fn step(&mut self) -> Result<(), Hangup> {
        // A long pipeline needs no waiting, and must not keep the thread from other clients.
        self.host().yield_now().await;
        let frame = loop {
            let next = self.read_ahead.pop_front().or_else(|| self.host().next_message().transpose());
            if let Some(frame) = next.transpose()? {
                break frame;
            }
            if std::mem::take(&mut self.exchange.wants_flush) {
                return Box::pin(self.answer_flush()).await;
            }
            self.receive(self.settings.idle_in_transaction_timeout).await?;
            // A cancel request that came while nothing ran means nothing.
            self.host().take_cancel_request();
        };
        self.exchange.is_preparing = matches!(frame.tag, tag::PARSE | tag::DESCRIBE);
        self.exchange.has_begun = true;
        let mut ends_exchange = match frame.tag {
            tag::TERMINATE => return Err(Hangup::Quiet),
            tag::SYNC => true,
            _ if self.exchange.is_skipping => return Ok(()),
            other => matches!(other, tag::QUERY | tag::FUNCTION_CALL),
        };
        let is_in_pipeline = matches!(frame.tag, tag::PARSE | tag::BIND | tag::DESCRIBE | tag::EXECUTE | tag::CLOSE);
        let handled = match self.take_whole_call(&frame) {
            Ok(None) => self.handle(frame).await,
            Ok(Some(whole)) => self.finish_whole_call(whole, &mut ends_exchange).await,
            Err(error) => Err(error.into()),
        };
        match handled {
            Ok(()) => {}
            Err(Failure::Hangup(hangup)) => return Err(hangup),
            Err(Failure::Error(error))
                if error.code == sqlstate::QUERY_CANCELED
                    && let Some(hangup) = self.host().termination() =>
            {
                return Err(hangup);
            }
            // Its request may be on the way, and must not run with no id.
            Err(Failure::Error(error)) if error == errors::stray_request_id() => return Err(error.into()),
            Err(Failure::Error(error)) => {
                if is_in_pipeline && !ends_exchange && self.settings.is_jdbc() {
                    Box::pin(self.skip_to_sync()).await?;
                }
                Box::pin(self.fail(error)).await;
            }
        }
        self.settle_locks().await;
        if ends_exchange { self.end_exchange().await } else { self.flush_between_messages().await }
    }

    async fn handle(&mut self, frame: Frame) -> Result<(), Failure> {
        let unsent = std::mem::take(&mut self.exchange.unsent);
        match frame.tag {
            tag::SYNC if self.exchange.is_skipping => {}
            tag::SYNC => {
                self.require_whole_pipeline()?;
                self.answer_or_commit().await?
            }
            tag::FLUSH => self.exchange.wants_flush = true,
            // What a client still sends of a COPY that has failed.
            tag::COPY_DATA | tag::COPY_DONE | tag::COPY_FAIL => {}
            tag::FUNCTION_CALL => return Err(SqlError::unsupported("the function call message", "Use SELECT.").into()),
            tag::QUERY | tag::PARSE | tag::BIND | tag::DESCRIBE | tag::EXECUTE | tag::CLOSE => {
                self.block.reserve_message(frame.body.len() + MESSAGE_OVERHEAD_BYTES)?;
                self.exchange.arrived = self.host().now();
                let written = self.replies.output.len();
                match frame.tag {
                    tag::QUERY => self.query(frame).await?,
                    tag::PARSE => Box::pin(self.parse(frame)).await.inspect_err(|it| self.drop_request_id(it))?,

                    tag::BIND => self.bind(frame, unsent).await.inspect_err(|it| self.drop_request_id(it))?,
                    tag::DESCRIBE => {
                        let described = self.describe_message(frame, unsent).await;
                        if let Some(cursor) = described.inspect_err(|it| self.drop_request_id(it))? {
                            Box::pin(self.describe_cursor(&cursor)).await?;
                        }
                    }
                    tag::EXECUTE => self.execute(frame, unsent).await?,
                    _ => self.close(frame).await?,
                }
                self.reserve_replies(written)?;
            }
            other => return Err(Hangup::violation(format!("invalid frontend message type {other}")).into()),
        }
        Ok(())
    }

    /// For a query that fails before it is a call. The id was meant for its transaction, and must not go to the next. But a
    /// driver that finds its prepared statement gone sends the query again unasked.
    fn drop_request_id(&mut self, error: &SqlError) {
        if error.code != sqlstate::INVALID_SQL_STATEMENT_NAME {
            // The block forgets it, unless it goes on from a savepoint.
            self.block.request_id = self.settings.take_request_id().or(self.block.request_id.take());
        }
    }

    /// Whether the next query may come under a request id.
    fn has_request_id(&self) -> bool {
        let is_named = self.block.transaction.as_ref().is_some_and(|transaction| transaction.has_request_id());
        is_named || self.settings.request_id.is_some() || self.block.request_id.is_some()
    }

    /// Counts the replies beyond the first `written` bytes, if they are stuck behind a gap.
    ///
    /// Any others can be sent, and must never be refused: they may be those of a commit, which leaves no gaps.
    fn reserve_replies(&mut self, written: usize) -> Result<()> {
        match self.replies.has_gaps() {
            true => self.block.reserve(self.replies.output.len().saturating_sub(written)),
            false => Ok(()),
        }
    }

    async fn flush_between_messages(&mut self) -> Result<(), Hangup> {
        let written = self.replies.output.len();
        self.replies.flush_if_large(&mut self.runner.host).await?;
        if self.replies.output.len() != written {
            self.exchange.unsent = Unsent::Nothing;
        }
        Ok(())
    }

    /// A Flush is honoured only here, once nothing more has arrived. If the rest of the transaction came with it, the
    /// client was not waiting, and the transaction is still in one piece.
    async fn answer_flush(&mut self) -> Result<(), Hangup> {
        if let Err(error) = self.execute_calls(Ending::StayOpen).await {
            Box::pin(self.fail(error)).await;
            self.settle_locks().await;
        }
        self.exchange.unsent = Unsent::Nothing;
        // The host has read ahead while the calls ran, so whole messages may be waiting.
        self.replies.flush(&mut self.runner.host).await
    }

    async fn receive(&mut self, idle_timeout: Option<Duration>) -> Result<(), Hangup> {
        // An open transaction keeps old versions on the disk, so it may not sit for ever.
        let is_open = self.block.transaction.is_some() || self.block.has_begun();
        let idle_max = idle_timeout.unwrap_or(self.runner.shared.limits.stall_max);
        let is_at_rest = !is_open && !self.exchange.has_begun;
        if is_at_rest && self.listening.is_on() {
            return Box::pin(self.listen_at_rest()).await;
        }
        let _waiting = self.exchange.has_begun.then(|| self.runner.watch.waiting(Wait::ClientRead, None));
        if self.host().receive(is_open.then_some(idle_max), is_at_rest).await? {
            return Ok(());
        }
        let message = "terminating connection due to idle-in-transaction timeout";
        Err(SqlError::new(sqlstate::IDLE_IN_TRANSACTION_SESSION_TIMEOUT, message).into())
    }

    /// Others must find a lock free by the time that its client hears of the release.
    async fn settle_locks(&mut self) {
        if self.runner.locks.is_row_stale() {
            Box::pin(self.runner.settle_locks()).await;
        }
        if self.runner.claims.as_ref().is_some_and(|claims| claims.are_unsettled()) {
            Box::pin(self.runner.settle_claims()).await;
        }
    }

    /// Sends ReadyForQuery.
    async fn end_exchange(&mut self) -> Result<(), Hangup> {
        self.exchange = Exchange::default();
        if let Some(before) = self.settings.take_unreported() {
            self.report_settings(Some(&before));
        }
        if self.listening.is_on() {
            Box::pin(self.pass_notifications_on(true)).await?;
        }
        self.runner.watch.rest(self.block.status, self.runner.host.now());
        reply::ready_for_query(&mut self.replies.output, self.block.reported_status());
        self.replies.flush(&mut self.runner.host).await
    }

    /// Adds a call to the transaction, and leaves a gap for its answer.
    fn add_call(&mut self, call: Call, style: Style) -> Result<()> {
        self.add_known_call(call, style, None)
    }

    /// `known` is that of the call's statement, if it has one.
    fn add_known_call(&mut self, mut call: Call, style: Style, known: Option<&Arc<Known>>) -> Result<()> {
        // A request id must be sent together with its statement, and that is no reason to refuse one.
        if (self.block.status != BlockStatus::None || self.block.transaction.is_some())
            && !self.has_request_id()
            && let Some(what) = tidemark_sql::barred_from_blocks(&call.statement.text)
            && !matches!(call.input, Input::Compilation | Input::FailedCompilation)
        {
            let message = format!("{what} cannot run inside a transaction block");
            return Err(SqlError::new(sqlstate::ACTIVE_SQL_TRANSACTION, message));
        }
        self.block.require_for_lock(&call)?;
        if self.portals.has_bound_queries() && self.peek_at(&call).is_none_or(|it| it.can_write) {
            for EarlyCall { statement, parameters, cursor } in
                self.portals.start_before_write(self.settings.search_path())
            {
                self.add_call(Call::new(statement, Input::Parameters(parameters)), Style::Keep(cursor))?;
            }
        }
        if self.is_watching_changes() {
            let kept =
                if let Style::Keep(cursor) | Style::Fetch(Fetch { cursor, .. }) = &style { Some(cursor) } else { None };
            // A quick look does not show what the transaction's own DDL has made of a function.
            let has_ddl = self.block.transaction.as_ref().is_some_and(|it| it.has_schema_changes());
            let description = self.peek_at(&call).filter(|it| !(has_ddl && it.looks_up_names));
            let (writes, draws) = description.map_or((true, true), |it| (it.can_write, it.draws));
            let changes = [
                (Change::Write, writes),
                (Change::Sequence, writes || draws),
                (Change::Names, call.statement.may_change_schema()),
                (Change::Labels, call.statement.may_change_labels()),
            ];
            changes.into_iter().filter(|it| it.1).for_each(|(change, _)| self.note_change(change, kept));
        }
        let settings = self.settings.changed.iter().flat_map(|changed| changed.iter());
        self.block
            .reserve(CALL_OVERHEAD_BYTES + settings.map(|(name, value)| name.len() + value.len()).sum::<usize>())?;
        call.nesting = self.block.savepoints.innermost().map(|_| Nesting::default());
        call.read_only = self.block.fix_read_only(self.settings.default_read_only);
        (call.settings, call.has_cursors) = (self.settings.changed.clone(), !self.cursors.is_empty());
        if let Some(verb) = call.statement.starts_with(&["DO", "TRUNCATE", "ALTER", "DROP", "CREATE"]) {
            call.is_in_block = (verb == "DO").then_some(self.block.status != BlockStatus::None).or(call.is_in_block);
            self.name_tables_in_use(&mut call);
        }
        let own_id = match (&call.input, known) {
            (Input::Parameters(values), Some(known)) => {
                known.request_id.as_ref().map(|argument| commands::request_id(argument, values)).transpose()?
            }
            (Input::Parameters(values), None) => repeats::own_request_id(&call.statement.text, values)?,
            _ => None,
        };
        (call.is_lookup, call.outline) = (call.is_lookup && own_id.is_none(), known.map(|it| it.outline));
        let transaction = self.block.transaction.take().unwrap_or_else(|| self.begin_transaction());
        self.block.transaction = Some(transaction);
        if !call.is_lookup {
            self.block.name_transaction()?;
        }
        let transaction = self.block.transaction.as_mut().expect("it has just been put back");
        // A driver may send a look-up of its own between the SET and the query that the id is for.
        if !call.is_lookup {
            let request_id = self.settings.take_request_id();
            request_id.into_iter().chain(own_id).try_for_each(|request_id| transaction.name(request_id))?;
        }
        let is_utility = call.statement.changes_schema()
            || call.statement.starts_with(&["DO", "SET", "ANALYZE", "VACUUM", "NOTIFY"]).is_some();
        transaction.add(call, self.exchange.arrived, &self.settings)?;
        // What other connections have found may not hold among temporary tables.
        transaction.known = known.filter(|_| self.runner.locks.room().is_none()).cloned();
        let savepoints = self.block.savepoints.state();
        let checkpoint = Checkpoint {
            block: self.block.status,
            savepoints,
            statements: self.statements.savepoint(),
            cursors_closed: self.cursors.provisional_closes(),
        };
        let (notice_level, text_style) = (self.settings.notice_level, self.settings.text_style.clone());
        self.replies.leave_gap(AnswerGap {
            style,
            is_utility,
            notice_level,
            text_style,
            checkpoint,
            confirms_commit: false,
        });
        Ok(())
    }

    /// Those that the open cursors and portals read, if there are any.
    fn name_tables_in_use(&self, call: &mut Call) {
        // A portal's statement may have been prepared when its names were other tables'.
        let mut names = BTreeSet::from_iter(self.portals.open_queries().flat_map(|it| &it.tables).map(|it| &it.0));
        let of_cursors = self.cursors.open_queries().flat_map(|query| &query.tables);
        let of_cursors = BTreeSet::from_iter(of_cursors.filter(|(name, _)| !names.contains(name)));
        names.extend(of_cursors.iter().map(|(name, _)| name));
        call.tables_in_use = (!names.is_empty()).then(|| names.into_iter().cloned().collect());
        call.cursor_tables = (!of_cursors.is_empty()).then(|| of_cursors.into_iter().cloned().collect());
    }

    fn is_watching_changes(&self) -> bool {
        self.cursors.has_unsettled() || self.portals.is_watching()
    }

    /// Notes how the settings differ from what they were `before`.
    fn note_settings(&mut self, before: Option<&ChangedSettings>) {
        if !self.is_watching_changes() {
            return;
        }
        let now = self.settings.changed.clone();
        let [before, now] = [before, now.as_deref()].map(|all| BTreeSet::from_iter(all.into_iter().flatten()));
        for (name, _) in before.symmetric_difference(&now) {
            self.note_change(Change::Setting, None);
            match name.as_str() {
                "search_path" => self.note_change(Change::Names, None),
                "intervalstyle" | TIME_ZONE => self.note_change(Change::Format, None),
                _ => {}
            }
        }
    }

    /// See [`Cursors::note_change`].
    fn note_change(&mut self, change: Change, cause: Option<&Cursor>) {
        self.cursors.note_change(change, cause);
        self.portals.note_change(change, cause);
    }

    /// Describes `call`, if a quick look is enough.
    fn peek_at(&self, call: &Call) -> Option<Arc<Description>> {
        let (engine, statement) = (&self.runner.shared.executor.engine, &*call.statement);
        let look = |access: &mut dyn Access| {
            let describe = || {
                let role = self.runner.identity.as_ref().map(|identity| identity.name.as_str());
                engine.set_search_path(self.settings.search_path(), role, access)?;
                let access = &mut tidemark_executor::Guard::reading(access).in_room(self.runner.locks.room());
                engine.describe(&statement.text, &statement.parameters, access)
            };
            catch_panic(describe).ok()
        };
        if statement.text.len() > INLINE_BYTES_MAX { None } else { self.runner.peek(look)? }
    }

    fn begin_transaction(&mut self) -> Box<Transaction> {
        self.runner.follow_plan();
        let Runner { host, location, identity, .. } = &mut self.runner;
        let now = host.now();
        Box::new(Transaction::new(Start {
            location: location.clone(),
            program: Program {
                now: host.wall_clock(),
                seed: host.random(),
                identity: identity.clone(),
                process_id: host.process_id(),
                ..Program::empty()
            },
            now,
            exactly_at: self.settings.at,
            begun_under: self.exported.as_ref().filter(|it| it.position() == self.settings.at).and_then(|it| it.plan()),
            memory: self.memory.reserve(),
        }))
    }

    /// At a Sync or the end of a query string, a transaction commits unless it began with BEGIN.
    async fn answer_or_commit(&mut self) -> Result<()> {
        match self.block.has_begun() {
            true => self.execute_calls(Ending::StayOpen).await,
            // Its client would take the next transaction for safe to repeat.
            false if self.settings.has_local_request_id() => Err(errors::stray_request_id()),
            false => self.end_transaction(Ending::Commit).await,
        }
    }

    async fn end_transaction(&mut self, ending: Ending) -> Result<()> {
        if ending == Ending::Commit {
            self.require_no_stray_request_id()?;
        }
        if ending == Ending::Commit && self.block.transaction.as_ref().is_some_and(|it| !it.has_request_id()) {
            self.block.name_transaction()?;
        }
        if ending == Ending::Rollback {
            self.note_other_request();
        }
        if ending == Ending::Commit && !self.listening.changes.is_empty() {
            Box::pin(self.prepare_to_listen()).await?;
        }
        self.execute_calls(ending).await?;
        if ending == Ending::Rollback {
            Box::pin(self.runner.discard_validations(self.settings.statement_timeout)).await;
        }
        if ending == Ending::Commit && !self.block.savepoints.may_have_undone_setval {
            self.runner.last_values.set = SetCounters::default();
        }
        self.forget_transaction(ending == Ending::Commit, BlockStatus::None);
        self.keep_counters().await;
        self.settle_locks().await;
        Ok(())
    }

    /// Reports an error and fails the transaction, back to its innermost savepoint if it has one. The calls before the error still run, and one may fail first.
    async fn fail(&mut self, error: SqlError) {
        let ending = if self.block.savepoints.are_used() { Ending::StayOpen } else { Ending::Rollback };
        // The call for a COPY that did not compile gives the same error, with a position in a text that its client never wrote.
        let is_other =
            |first: &SqlError| first.message != error.message || first.position.is_none() || error.position.is_some();
        let (error, unreached) = match self.execute_calls(ending).await.err().filter(is_other) {
            None => (error, None),
            Some(earlier) => (earlier, Some(error)),
        };
        if self.block.has_begun() && self.block.savepoints.innermost().is_some() {
            self.block.transaction = self.block.transaction.take().or_else(|| self.block.spare.take());
            self.portals.close_unanswered();
            self.roll_back_to_savepoint();
            self.block.status = BlockStatus::Failed;
        } else {
            self.runner.discard_validations(self.settings.statement_timeout).await;
            self.forget_transaction(
                false,
                if self.block.has_begun() { BlockStatus::Failed } else { BlockStatus::None },
            );
            // A transaction that is refused as a whole has no effect at all.
            if error.context.is_none() && COMMIT_ERRORS.contains(&error.code) {
                self.runner.last_values.set = SetCounters::default();
            }
            self.keep_counters().await;
        }
        // The calls before the error are those that a committed request began with, but that one did not fail here.
        let is_unproven = ending == Ending::Rollback && error.code == sqlstate::ALREADY_COMMITTED;
        let error = unreached.filter(|_| is_unproven).unwrap_or(error);
        for (severity, notice) in error.notices.iter().flatten() {
            reply::report(&mut self.replies.output, Severity::Notice(severity), notice);
        }
        reply::report(&mut self.replies.output, Severity::Error, &error);
        // Some drivers wait for an error without having sent a Flush.
        self.exchange = Exchange { has_begun: true, is_skipping: true, wants_flush: true, ..Exchange::default() };
    }

    fn forget_transaction(&mut self, has_committed: bool, status: BlockStatus) {
        self.host().note_transaction_over();
        self.settings.end_transaction(has_committed);
        self.runner.release(self.block.transaction.as_deref());
        self.exported = None;
        self.block.reset(status);
        self.portals.clear();
        self.replies.end_transaction();
        self.cursors.end_transaction(has_committed);
        self.listening.end_transaction(has_committed, &self.runner.shared.hearing);
    }
}

impl From<SqlError> for Failure {
    fn from(error: SqlError) -> Self {
        Self::Error(error)
    }
}

impl From<Hangup> for Failure {
    fn from(hangup: Hangup) -> Self {
        Self::Hangup(hangup)
    }
}
