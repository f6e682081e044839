//! The statements that a session runs by itself, in either protocol.

use tidemark_sql::{Command, Discard, Modes};
use tidemark_value::{Result, SqlError, Value, sqlstate};

use super::extended::no_such_statement;
use super::pending::Style;
use super::settle::Ending;
use super::{Block, Failure, Protocol, Session};
use crate::protocol::reply;
use crate::{errors, settings};
use tidemark_executor::{Input, Statement};

impl Session {
    /// A failed block takes nothing but its end.
    pub(super) fn check_block(&self, command: &Command) -> Result<()> {
        let allowed = self.block != Block::Failed || matches!(command, Command::Commit | Command::Rollback);
        allowed.then_some(()).ok_or_else(errors::in_failed_transaction)
    }

    pub(super) async fn command(
        &mut self,
        command: &Command,
        parameters: &[Value],
        protocol: Protocol,
    ) -> Result<(), Failure> {
        let tag = match command {
            Command::Engine => unreachable!("the engine's statements are noted as calls"),
            Command::Show(name) => return Ok(self.show(name.as_deref(), protocol)?),
            Command::Setting(call) => return Ok(self.call_setting(call, parameters, protocol)?),
            Command::CopyIn { table, insert, options } => return self.copy_in(table, insert, options).await,
            Command::CopyOut { query, options } => {
                let style = Style::CopyOut(Box::new(options.clone()));
                return Ok(self.note_call(Statement::plain(query), Input::Parameters(Vec::new()), None, style)?);
            }
            Command::Begin { modes, start } => {
                self.begin(*modes)?;
                if *start { "START TRANSACTION" } else { "BEGIN" }
            }
            Command::Commit if self.block != Block::Failed => {
                self.end_block(Ending::Commit).await.map(|()| "COMMIT")?
            }
            Command::Commit | Command::Rollback => self.end_block(Ending::Rollback).await.map(|()| "ROLLBACK")?,
            Command::Set { name, value, local } => self.set(name, value.as_deref(), *local).map(|()| "SET")?,
            Command::SetTransaction(modes) => {
                self.warn_outside_block("SET TRANSACTION");
                self.set_modes(*modes).map(|()| "SET")?
            }
            Command::SetSessionCharacteristics(modes) => {
                if let Some(read_only) = modes.read_only {
                    self.set("default_transaction_read_only", Some(&settings::show_bool(read_only)), false)?;
                }
                "SET"
            }
            Command::Reset(Some(name)) => self.set(name, None, false).map(|()| "RESET")?,
            Command::Reset(None) => self.settings.reset_all().map(|()| "RESET")?,
            Command::Discard(discard) => self.discard(*discard)?,
            Command::CloseAll => {
                self.portals.clear();
                "CLOSE CURSOR ALL"
            }
            Command::Unlisten => "UNLISTEN",
            Command::Deallocate(name) => self.deallocate(name.as_deref())?,
        };
        reply::command_complete(&mut self.socket.output, tag);
        Ok(())
    }

    fn begin(&mut self, modes: Modes) -> Result<()> {
        if self.block == Block::Explicit {
            self.warn(&SqlError::new(sqlstate::ACTIVE_SQL_TRANSACTION, "there is already a transaction in progress"));
        }
        self.block = Block::Explicit;
        self.read_only = Some(self.is_read_only());
        self.set_modes(modes)
    }

    async fn end_block(&mut self, ending: Ending) -> Result<()> {
        if matches!(self.block, Block::None | Block::Implicit) {
            self.warn(&SqlError::new(sqlstate::NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress"));
        }
        self.end_transaction(ending).await
    }

    fn set_modes(&mut self, modes: Modes) -> Result<()> {
        if modes.read_only == Some(false) && self.is_read_only() && self.work.is_some() {
            let message = "transaction read-write mode must be set before any query";
            return Err(SqlError::new(sqlstate::ACTIVE_SQL_TRANSACTION, message));
        }
        self.read_only = modes.read_only.or(self.read_only);
        Ok(())
    }

    fn set(&mut self, name: &str, value: Option<&str>, local: bool) -> Result<()> {
        if local {
            self.warn_outside_block("SET LOCAL");
        }
        self.change_setting(name, value, local)
    }

    pub(super) fn change_setting(&mut self, name: &str, value: Option<&str>, local: bool) -> Result<()> {
        match name {
            "transaction_read_only" => {
                let read_only = value.map_or(Ok(false), |value| settings::parse_bool(name, value))?;
                self.set_modes(Modes { read_only: Some(read_only) })
            }
            // It could name no transaction at all, and the client would think itself safe.
            "tidemark.request_id" if local && self.work.is_some() => {
                let message = "SET LOCAL tidemark.request_id must be called before any query";
                Err(SqlError::new(sqlstate::ACTIVE_SQL_TRANSACTION, message))
            }
            _ => self.settings.set(name, value, local),
        }
    }

    fn discard(&mut self, discard: Discard) -> Result<&'static str> {
        Ok(match discard {
            Discard::All if self.block != Block::None || self.work.is_some() => {
                let message = "DISCARD ALL cannot run inside a transaction block";
                return Err(SqlError::new(sqlstate::ACTIVE_SQL_TRANSACTION, message));
            }
            Discard::All => {
                self.settings.reset_all()?;
                self.deallocate(None).map(|_| "DISCARD ALL")?
            }
            Discard::Plans => "DISCARD PLANS",
            Discard::Sequences => "DISCARD SEQUENCES",
            Discard::Temp => "DISCARD TEMP",
        })
    }

    fn deallocate(&mut self, name: Option<&str>) -> Result<&'static str> {
        let Some(name) = name else {
            let names: Vec<_> = self.statements.keys().filter(|name| !name.is_empty()).cloned().collect();
            names.into_iter().for_each(|name| self.name_statement(name, None));
            return Ok("DEALLOCATE ALL");
        };
        if !self.statements.contains_key(name) {
            return Err(no_such_statement(name));
        }
        self.name_statement(name.to_owned(), None);
        Ok("DEALLOCATE")
    }

    fn warn_outside_block(&mut self, what: &str) {
        if self.block == Block::None {
            let message = format!("{what} can only be used in transaction blocks");
            self.warn(&SqlError::new(sqlstate::NO_ACTIVE_SQL_TRANSACTION, message));
        }
    }
}
