//! The statements that a session runs by itself, in either protocol: BEGIN, COMMIT, SET, SHOW and their kin.

use tidemark_executor::{Call, Input, Statement};
use tidemark_sql::{Argument, Column, Command, Discard, Modes, SettingCall};
use tidemark_value::{Result, SqlError, Type, Value, sqlstate};

use super::listening::Change;
use super::{Failure, Session};
use crate::Host;
use crate::block::BlockStatus;
use crate::history::RECEIPT_SETTINGS;
use crate::protocol::reply::{self, Formats};
use crate::replies::{Shown, Style};
use crate::savepoints::Savepoint;
use crate::settings::{self, KNOWN, Settings, VALUE_BYTES_MAX};
use crate::transaction::Ending;

/// What keeping a savepoint costs, with settings of its own.
const SAVEPOINT_BYTES: usize = 512;

/// How a statement came. In the extended protocol, its columns are described by a message of their own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    Simple,
    Extended,
}

impl<H: Host> Session<H> {
    pub(super) async fn command(
        &mut self,
        command: &Command,
        parameters: &[Value],
        protocol: Protocol,
    ) -> Result<(), Failure> {
        // As in PostgreSQL, a transaction's mode is the default from when it began.
        self.block.fix_read_only(self.settings.default_read_only);
        let tag = match command {
            Command::Engine => unreachable!("the engine's statements become calls"),
            Command::CopyIn { table, insert, options } => return self.copy_in(table, insert, options).await,
            Command::CopyOut { query, options } => {
                let call = Call::new(Statement::plain(query), Input::Parameters(Vec::new()));
                return Ok(self.add_call(call, Style::CopyOut(Box::new(options.clone())))?);
            }
            Command::Show(name) => self.show(name.as_deref(), protocol).map(|()| "SHOW")?,
            Command::Setting(calls) => self.call_settings(calls, parameters, protocol).map(|()| "SELECT 1")?,
            Command::Begin { modes, start } => return Ok(self.begin_block(*modes, *start)?),
            Command::Commit if self.block.status != BlockStatus::Failed => return Ok(self.commit_block().await?),
            Command::Commit | Command::Rollback => self.end_block(Ending::Rollback).await.map(|()| "ROLLBACK")?,
            Command::Savepoint(name) => self.savepoint(name).map(|()| "SAVEPOINT")?,
            Command::Release(name) => {
                self.require_block("RELEASE SAVEPOINT")?;
                self.block.read_only = self.block.savepoints.release(name)?.read_only;
                "RELEASE"
            }
            Command::RollbackTo(name) => {
                self.require_block("ROLLBACK TO SAVEPOINT")?;
                let &Savepoint { portals, cursors, .. } = self.block.savepoints.named(name)?;
                self.answer_before_closing(portals..u64::MAX, cursors).await?;
                self.block.savepoints.release_above(name)?;
                self.roll_back_to_savepoint();
                self.block.status = BlockStatus::Explicit;
                self.keep_counters_in_block()?;
                "ROLLBACK"
            }
            Command::Set { name, value, local } => {
                if *local {
                    self.warn_outside_block("SET LOCAL");
                }
                self.set(name, value.as_deref(), *local).map(|()| "SET")?
            }
            Command::SetTransaction(modes) => {
                self.warn_outside_block("SET TRANSACTION");
                self.block.set_modes(*modes).map(|()| "SET")?
            }
            Command::SetSnapshot(name) => Box::pin(self.import_snapshot(name)).await.map(|()| "SET")?,
            Command::SetSessionCharacteristics(modes) => {
                if let Some(read_only) = modes.read_only {
                    self.set("default_transaction_read_only", Some(&settings::show_bool(read_only)), false)?;
                }
                "SET"
            }
            Command::Reset(Some(name)) => self.set(name, None, false).map(|()| "RESET")?,
            Command::Reset(None) => self.reset_all().map(|()| "RESET")?,
            Command::Discard(discard) => self.discard(*discard)?,
            Command::Declare(declaration) => {
                return Ok(Box::pin(self.declare(declaration, Statement::plain(&declaration.query), Vec::new())).await?);
            }
            Command::Fetch(motion) => return Ok(self.fetch_in_string(motion).await?),
            Command::Close(name) => {
                self.cursor(name)?;
                self.cursors.close(name, self.replies.has_gaps()).map(|()| "CLOSE CURSOR")?
            }
            Command::CloseAll => {
                self.answer_before_closing(0..u64::MAX, u64::MAX).await?;
                self.cursors.close_all(self.replies.has_gaps());
                self.portals.clear();
                "CLOSE CURSOR ALL"
            }
            Command::Prepare { name, oids, query } => {
                Box::pin(self.prepare_named(name, oids, query)).await.map(|()| "PREPARE")?
            }
            Command::Execute { name, arguments } => {
                return Ok(Box::pin(self.execute_named(name, arguments, protocol)).await?);
            }
            Command::Lock(tables) => Box::pin(self.lock(tables)).await.map(|()| "LOCK TABLE")?,
            Command::Listen(channel) => self.change_listening(Change::Listen(channel.clone()))?,
            Command::Unlisten(channel) => self.change_listening(Change::Unlisten(channel.clone()))?,
            Command::Deallocate(name) => self.deallocate(name.as_deref())?,
        };
        reply::command_words(&mut self.replies.output, tag);
        Ok(())
    }

    /// Tells the client of the settings that differ from `before`, or else of all that it is told of unasked.
    pub(super) fn report_settings(&mut self, before: Option<&Settings>) {
        for known in KNOWN.iter().filter(|known| known.reported && (before.is_none() || known.can_change())) {
            let name = known.name.to_ascii_lowercase();
            let value = self.setting(&name);
            if before.is_none_or(|before| before.show(&name) != value) {
                if name == "application_name" {
                    self.runner.watch.name_application(value.as_deref().unwrap_or_default());
                }
                reply::parameter_status(&mut self.replies.output, known.name, &value.unwrap_or_default());
            }
        }
    }

    /// `is_start` says that it is spelt START TRANSACTION.
    pub(super) fn begin_block(&mut self, modes: Modes, is_start: bool) -> Result<()> {
        self.block.fix_read_only(self.settings.default_read_only);
        if self.block.status == BlockStatus::Explicit {
            self.warn(&SqlError::new(sqlstate::ACTIVE_SQL_TRANSACTION, "there is already a transaction in progress"));
        }
        self.block.status = BlockStatus::Explicit;
        self.block.set_modes(modes)?;
        reply::command_words(&mut self.replies.output, if is_start { "START TRANSACTION" } else { "BEGIN" });
        Ok(())
    }

    /// For a block that has not failed.
    pub(super) async fn commit_block(&mut self) -> Result<()> {
        self.end_block(Ending::Commit).await.map(|()| reply::command_words(&mut self.replies.output, "COMMIT"))
    }

    async fn end_block(&mut self, ending: Ending) -> Result<()> {
        if !self.block.has_begun() {
            self.warn(&SqlError::new(sqlstate::NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress"));
        }
        self.end_transaction(ending).await
    }

    fn savepoint(&mut self, name: &str) -> Result<()> {
        self.require_block("SAVEPOINT")?;
        // It keeps two copies of the settings alive, once they change.
        self.block.reserve(SAVEPOINT_BYTES + 4 * self.settings.changed_bytes())?;
        self.block.savepoints.push(Savepoint {
            name: name.to_owned(),
            calls: self.block.transaction.as_ref().map_or(0, |transaction| transaction.call_count()),
            portals: self.portals.count(),
            cursors: self.cursors.count(),
            listens: self.listening.changes.len(),
            settings: self.settings.save(),
            read_only: self.block.read_only,
        });
        Ok(())
    }

    /// Undoes all that has happened since the innermost savepoint.
    pub(super) fn roll_back_to_savepoint(&mut self) {
        let savepoint = self.block.savepoints.innermost().expect("the caller has seen one");
        self.block.transaction.iter_mut().for_each(|transaction| transaction.roll_back_to(savepoint.calls));
        self.portals.close_after(savepoint.portals);
        self.portals.note_rollback(savepoint.calls);
        self.cursors.close_after(savepoint.cursors);
        self.listening.changes.truncate(savepoint.listens);
        let before = self.settings.changed.clone();
        self.settings.restore(&savepoint.settings);
        self.block.read_only = savepoint.read_only;
        self.note_settings(before.as_deref());
        self.runner.locks.may_have_undone = true;
        self.release_undone_locks();
    }

    /// ACCESS SHARE only keeps out changes of the schema, which a block's snapshot hides from it anyway.
    async fn lock(&mut self, tables: &[String]) -> Result<()> {
        self.require_block("LOCK TABLE")?;
        for table in tables {
            self.prepare(&format!("SELECT 1 FROM {table}"), Vec::new()).await?;
        }
        Ok(())
    }

    pub(super) fn require_block(&self, what: &str) -> Result<()> {
        let message = || format!("{what} can only be used in transaction blocks");
        self.block
            .has_begun()
            .then_some(())
            .ok_or_else(|| SqlError::new(sqlstate::NO_ACTIVE_SQL_TRANSACTION, message()))
    }

    fn discard(&mut self, discard: Discard) -> Result<&'static str> {
        Ok(match discard {
            Discard::All if self.block.status != BlockStatus::None || self.block.transaction.is_some() => {
                let message = "DISCARD ALL cannot run inside a transaction block";
                return Err(SqlError::new(sqlstate::ACTIVE_SQL_TRANSACTION, message));
            }
            Discard::All => {
                self.settings.reset_all()?;
                // It commits at once, so that no later error in its pipeline brings the settings back.
                self.settings.end_transaction(true);
                self.block.read_only = None;
                self.statements.remove_named();
                self.cursors.close_all(false);
                self.listening = Default::default();
                self.runner.locks.release_for_session();
                self.runner.last_values.discard();
                "DISCARD ALL"
            }
            Discard::Plans => "DISCARD PLANS",
            Discard::Sequences => {
                self.runner.last_values.discard();
                "DISCARD SEQUENCES"
            }
            Discard::Temp => {
                let is_in_block = self.block.status != BlockStatus::None || self.block.transaction.is_some();
                if is_in_block && self.runner.locks.room().is_some() {
                    return Err(SqlError::unsupported("DISCARD TEMP in a transaction block", "Use DROP TABLE."));
                }
                self.runner.locks.release_room();
                "DISCARD TEMP"
            }
        })
    }

    fn reset_all(&mut self) -> Result<()> {
        let before = self.settings.changed.clone();
        self.settings.reset_all().map(|()| self.note_settings(before.as_deref()))
    }

    /// No value means the default.
    fn set(&mut self, name: &str, value: Option<&str>, local: bool) -> Result<()> {
        match name {
            "transaction_read_only" => {
                let read_only = value.map_or(Ok(false), |value| settings::parse_bool(name, value))?;
                self.block.set_modes(Modes { read_only: Some(read_only) })
            }
            tidemark_sql::setting::LOG_STATEMENT | tidemark_sql::setting::LOG_MIN_DURATION
                if !self.runner.is_administrator() =>
            {
                Err(tidemark_sql::setting::only_for_administrators(name))
            }
            // Neither can be set, so there is nothing to undo.
            "role" | "session_authorization" if value.is_none() => Ok(()),
            // It could name no transaction at all, and the client would think itself safe.
            "tidemark.request_id" if local && self.block.transaction.is_some() => {
                let message = "SET LOCAL tidemark.request_id must be called before any query";
                Err(SqlError::new(sqlstate::ACTIVE_SQL_TRANSACTION, message))
            }
            "tidemark.request_id" => self.settings.set(name, value, local),
            _ => {
                let before = self.settings.changed.clone();
                self.settings.set(name, value, local).map(|()| self.note_settings(before.as_deref()))
            }
        }
    }

    /// No name means `ALL`.
    fn show(&mut self, name: Option<&str>, protocol: Protocol) -> Result<()> {
        let rows = match name {
            Some(name) => vec![vec![self.shown(name).ok_or_else(|| settings::unrecognized(name))?]],
            None => {
                let text = |text: &str| Shown::Value(Value::text(text));
                let row = |name: &str| vec![text(name), self.shown(&name.to_lowercase()).unwrap_or(text("")), text("")];
                KNOWN.iter().map(|known| row(known.name)).collect()
            }
        };
        self.write_settings(rows, &settings::columns(name), protocol);
        Ok(())
    }

    /// `set_config()` and `current_setting()`: SET and SHOW with parameters. Like those, they are not transactions.
    fn call_settings(&mut self, calls: &[SettingCall], parameters: &[Value], protocol: Protocol) -> Result<()> {
        let row = calls.iter().map(|call| self.call_setting(call, parameters)).collect::<Result<_>>()?;
        self.write_settings(vec![row], &settings::call_columns(calls), protocol);
        Ok(())
    }

    fn call_setting(&mut self, call: &SettingCall, parameters: &[Value]) -> Result<Shown> {
        let name = text(&call.name, parameters)?.map(|name| name.to_ascii_lowercase());
        if let Some((value, local)) = &call.change {
            if call.names_request {
                request_id(value, parameters)?;
            }
            let no_name = || SqlError::new(sqlstate::NULL_VALUE_NOT_ALLOWED, "SET requires parameter name");
            self.set(name.as_deref().ok_or_else(no_name)?, text(value, parameters)?.as_deref(), *local)?;
        }
        let value = name.as_deref().and_then(|name| self.shown(name));
        if let Some(name) = name.as_deref().filter(|_| value.is_none() && !call.missing_ok) {
            return Err(settings::unrecognized(name));
        }
        Ok(value.unwrap_or(Shown::Value(Value::Null)))
    }

    fn write_settings(&mut self, rows: Vec<Vec<Shown>>, columns: &[Column], protocol: Protocol) {
        if protocol == Protocol::Simple {
            reply::row_description(&mut self.replies.output, columns, &Formats::Text);
        }
        for row in rows {
            match row.iter().any(|shown| matches!(shown, Shown::Later(_))) {
                true => self.replies.leave_gap_for_settings(row),
                false => self.replies.write_settings(row, |_| None),
            }
        }
    }

    fn shown(&self, name: &str) -> Option<Shown> {
        match RECEIPT_SETTINGS.into_iter().find(|&setting| name == setting) {
            // Sent along with a transaction that has no BEGIN, it is about that transaction, which has yet to run.
            Some(name) if self.replies.has_gaps() && !self.block.has_begun() => Some(Shown::Later(name)),
            _ => self.setting(name).map(|value| Shown::Value(Value::text(value))),
        }
    }

    fn setting(&self, name: &str) -> Option<String> {
        let location = &self.runner.location;
        match name {
            "tidemark.site" => Some(location.plan.placement.site_name(location.site).to_owned()),
            "is_superuser" => Some(settings::show_bool(self.runner.is_administrator())),
            "session_authorization" => Some(self.user.clone()),
            "transaction_read_only" => {
                let is_read_only = self.block.is_read_only(self.settings.default_read_only);
                Some(settings::show_bool(is_read_only || self.settings.is_reported_as_standby()))
            }
            _ => self.history.show(name, &location.plan.placement).or_else(|| self.settings.show(name)),
        }
    }

    fn warn(&mut self, warning: &SqlError) {
        self.replies.warn(warning, self.settings.notice_level);
    }

    fn warn_outside_block(&mut self, what: &str) {
        if self.block.status == BlockStatus::None {
            let message = format!("{what} can only be used in transaction blocks");
            self.warn(&SqlError::new(sqlstate::NO_ACTIVE_SQL_TRANSACTION, message));
        }
    }
}

/// The types of a command's parameters, given those that the client has declared.
pub fn parameter_oids(command: &Command, mut oids: Vec<u32>) -> Vec<u32> {
    let Command::Setting(calls) = command else { return oids };
    for argument in calls.iter().flat_map(|call| call.change.iter().map(|(value, _)| value).chain([&call.name])) {
        if let &Argument::Parameter(index) = argument {
            oids.resize(oids.len().max(index + 1), 0);
        }
    }
    let is_unknown = |oid| Type::from_oid(oid) == Some(Type::Unknown);
    oids.into_iter().map(|oid| if is_unknown(oid) { Type::Text.oid() } else { oid }).collect()
}

/// The value of an argument of `tidemark.request_id()`. Without one, its client would wrongly think the request safe to repeat.
pub(super) fn request_id(argument: &Argument, parameters: &[Value]) -> Result<String> {
    text(argument, parameters)?.filter(|id| (1..=VALUE_BYTES_MAX).contains(&id.len())).ok_or_else(|| {
        SqlError::invalid_parameter(format!(
            "a request id must have from 1 to {VALUE_BYTES_MAX} bytes, and not be null"
        ))
    })
}

fn text(argument: &Argument, parameters: &[Value]) -> Result<Option<String>> {
    match argument {
        Argument::Literal(text) => Ok(text.clone()),
        Argument::Parameter(index) => match parameters.get(*index) {
            Some(value) => Ok((!value.is_null()).then(|| value.to_string())),
            None => Err(SqlError::new(sqlstate::UNDEFINED_PARAMETER, format!("there is no parameter ${}", index + 1))),
        },
    }
}
