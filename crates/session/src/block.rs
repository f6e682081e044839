//! Where a client stands between BEGIN and COMMIT, as PostgreSQL would see it.

use pgwire::messages::response::TransactionStatus;
use tidemark_executor::{Call, Input};
use tidemark_sql::{Command, Modes};
use tidemark_value::{Result, SqlError, sqlstate};

use crate::errors;
use crate::memory::Reserve;
use crate::savepoints::Savepoints;
use crate::transaction::Transaction;
use tidemark_base::Reservation;

pub struct Block {
    pub status: BlockStatus,
    /// Set at the first query. It is away from here while its calls are being executed.
    pub transaction: Option<Box<Transaction>>,
    pub savepoints: Savepoints,
    /// See [`Transaction::update_spare`]. Only a block with savepoints has one.
    pub spare: Option<Box<Transaction>>,
    /// The transaction's own READ ONLY or READ WRITE. Its first query fixes it, if nothing has before.
    pub read_only: Option<bool>,
    /// The id of a query that failed under a savepoint before it was a call. It names the block all the same.
    pub request_id: Option<String>,
    /// For the messages, parameters and replies that are kept until the transaction ends.
    memory: Reservation,
    bytes_max: usize,
    /// Why there was no room for the message under way. It is still read, since it may be what ends the block.
    lack_of_room: Option<SqlError>,
}

/// A longer message is not read if there is no room for it.
const ENDING_BYTES_MAX: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlockStatus {
    None,
    /// Several statements in one query string, without BEGIN.
    Implicit,
    Explicit,
    /// After an error inside BEGIN. Nothing is accepted but ROLLBACK TO, and COMMIT and ROLLBACK, which both roll back.
    Failed,
}

impl Block {
    pub fn new(memory: Reservation, bytes_max: usize) -> Self {
        Self {
            status: BlockStatus::None,
            transaction: None,
            savepoints: Savepoints::default(),
            spare: None,
            read_only: None,
            request_id: None,
            memory,
            bytes_max,
            lack_of_room: None,
        }
    }

    /// Whether the client has sent BEGIN, and so must end the transaction itself.
    pub fn has_begun(&self) -> bool {
        matches!(self.status, BlockStatus::Explicit | BlockStatus::Failed)
    }

    /// Outside a block, the locks of a `LOCK TABLE` would end with their statement.
    pub fn require_for_lock(&self, call: &Call) -> Result<()> {
        let is_run = !matches!(call.input, Input::Compilation | Input::FailedCompilation);
        if self.status == BlockStatus::None && is_run && tidemark_sql::needs_block(&call.statement.text) {
            let message = "LOCK TABLE can only be used in transaction blocks";
            return Err(SqlError::new(sqlstate::NO_ACTIVE_SQL_TRANSACTION, message));
        }
        Ok(())
    }

    pub fn check_accepts(&self, command: &Command) -> Result<()> {
        match command {
            Command::Commit | Command::Rollback | Command::RollbackTo(_) => Ok(()),
            _ if self.status == BlockStatus::Failed => Err(errors::in_failed_transaction()),
            _ => self.lack_of_room.clone().map_or(Ok(()), Err),
        }
    }

    /// `by_default` is the setting `default_transaction_read_only`, here and below.
    pub fn is_read_only(&self, by_default: bool) -> bool {
        self.read_only.unwrap_or(by_default)
    }

    /// The same, but the default no longer counts from now on.
    pub fn fix_read_only(&mut self, by_default: bool) -> bool {
        *self.read_only.get_or_insert(by_default)
    }

    pub fn set_modes(&mut self, modes: Modes) -> Result<()> {
        if modes.read_only == Some(false)
            && self.read_only == Some(true)
            && (self.transaction.is_some() || self.savepoints.innermost().is_some())
        {
            let message = "transaction read-write mode must be set before any query";
            return Err(SqlError::new(sqlstate::ACTIVE_SQL_TRANSACTION, message));
        }
        self.read_only = modes.read_only.or(self.read_only);
        Ok(())
    }

    /// Counts a message. If a short one does not fit, [`Self::check_accepts`] refuses it, unless it ends or rolls back the block.
    pub fn reserve_message(&mut self, bytes: usize) -> Result<()> {
        self.lack_of_room = self.reserve(bytes).err();
        self.lack_of_room.take_if(|_| bytes > ENDING_BYTES_MAX).map_or(Ok(()), Err)
    }

    /// Counts several messages, if they all fit.
    pub fn has_room_for_messages(&mut self, bytes: usize) -> bool {
        self.lack_of_room = None;
        self.reserve(bytes).is_ok()
    }

    /// Counts memory that is kept until the transaction ends, or else refuses it.
    pub fn reserve(&mut self, bytes: usize) -> Result<()> {
        if self.memory.bytes() + bytes > self.bytes_max {
            return Err(errors::too_large("the statements and data of this transaction", self.bytes_max));
        }
        if bytes == 0 { Ok(()) } else { self.memory.grow(bytes) }
    }

    /// Gives the transaction, if there is one, the [`Self::request_id`].
    pub fn name_transaction(&mut self) -> Result<()> {
        let Some(transaction) = &mut self.transaction else { return Ok(()) };
        self.request_id.clone().map_or(Ok(()), |request_id| transaction.name(request_id))
    }

    /// Forgets the transaction.
    pub fn reset(&mut self, status: BlockStatus) {
        (self.status, self.transaction, self.read_only, self.request_id) = (status, None, None, None);
        (self.savepoints, self.spare, self.lack_of_room) = (Savepoints::default(), None, None);
        self.memory.force(0);
    }

    /// For ReadyForQuery.
    pub fn reported_status(&self) -> TransactionStatus {
        match self.status {
            BlockStatus::None | BlockStatus::Implicit => TransactionStatus::Idle,
            BlockStatus::Explicit => TransactionStatus::Transaction,
            BlockStatus::Failed => TransactionStatus::Error,
        }
    }
}
