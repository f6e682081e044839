//! One client, from its login to its last message.
//!
//! The session answers at once whatever it can: parsing, binding, BEGIN, SET. A statement that reads or writes is only
//! noted, in the transaction's [`Work`] and as a gap in the output ([`Pending`]). [`Session::settle`] runs the noted
//! statements when the client needs an answer, and fills the gaps. If one fails, all that followed it is taken back, so
//! the client sees what a server that ran each statement at once would have sent.
//!
//! The output is never flushed while it has gaps.
//!
//! [`Session`] has one part in each module:
//!
//! | step | modules |
//! | --- | --- |
//! | reading messages | `simple`, `extended`, `copy_in` |
//! | what needs no transaction | `command`, `show`, `setting_call`, `scope`, `describe` |
//! | noting statements | `work`, `pending` |
//! | choosing where they run | `settle` |
//! | running them here | `compute`, `snapshot`, `setback` |
//! | running them at the leader | `submit`, `place` (the queue for FOR UPDATE), `trial` (a new unique index) |

mod command;
mod compute;
mod copy_in;
mod describe;
mod extended;
mod pending;
mod place;
mod scope;
mod setback;
mod setting_call;
mod settle;
mod show;
mod simple;
mod snapshot;
mod submit;
mod trial;
mod work;

use std::sync::Arc;
use std::time::Duration;

use pgwire::messages::response::TransactionStatus;
use rustc_hash::FxHashMap;
use tidemark_base::{Moment, Plan, Position, SiteId};
use tidemark_core::Refusal;
use tidemark_value::{Result, SqlError, sqlstate};

use self::extended::{Portal, Prepared};
use self::pending::Pending;
use self::scope::ScopedSettings;
use self::settle::Ending;
use self::work::Work;
use crate::errors;
use crate::memory::Share;
use crate::protocol::reply::{self, Severity};
use crate::protocol::{Frame, Hangup, Socket, tag};
use crate::registry::Registration;
use crate::settings::Settings;
use crate::shared::Front;
use crate::trial::Lease;
use tidemark_executor::Identity;

/// Output beyond this is sent without waiting for a Sync.
const OUTPUT_BYTES_MAX: usize = 64 << 10;
/// What keeping track of a message costs, beyond its own bytes.
const MESSAGE_OVERHEAD_BYTES: usize = 64;

pub struct Login {
    pub user: String,
    pub identity: Option<Arc<Identity>>,
    /// Where its role was seen.
    pub position: Position,
    pub settings: Settings,
    pub plan: Arc<Plan>,
    pub site: SiteId,
}

pub struct Session {
    front: Arc<Front>,
    socket: Socket,
    registration: Registration,
    user: String,
    identity: Option<Arc<Identity>>,
    plan: Arc<Plan>,
    site: SiteId,
    settings: ScopedSettings,
    statements: FxHashMap<String, Arc<Prepared>>,
    prepared_share: Share,
    portals: FxHashMap<String, Portal>,
    block: Block,
    /// The open transaction's own READ ONLY or READ WRITE.
    read_only: Option<bool>,
    /// The open transaction's statements, once it has any.
    work: Option<Box<Work>>,
    pending: Vec<Pending>,
    /// For the unique indexes that the open transaction makes.
    trials: Vec<Lease>,
    /// The memory of the open transaction.
    held: Share,
    /// The last transaction that committed.
    last: Option<Standing>,
    /// The highest position that this client has seen anything of. No read goes below it unless a copy has stalled.
    floor: Position,
    /// From a read-only block's `40001` until the next transaction begins.
    setback: Option<Box<setback::Setback>>,
    /// Whether the calls being settled are known to be able to write, for the tally.
    may_write: bool,
    /// After an error in the extended protocol, until the next Sync.
    skipping: bool,
    flush_wanted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Block {
    None,
    /// Several statements in one query string.
    Implicit,
    Explicit,
    Failed,
}

/// How a statement came. In the extended protocol, its columns are described by a message of their own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Protocol {
    Simple,
    Extended,
}

/// Where a transaction stands.
#[derive(Clone, Debug)]
struct Standing {
    position: Position,
    lag: Duration,
    waited_for: Vec<SiteId>,
    went_back_for: Option<SiteId>,
    stalled_schema: Option<Refusal>,
}

/// Why a message was not carried out.
enum Failure {
    Error(SqlError),
    Hangup(Hangup),
}

impl Session {
    pub fn new(front: Arc<Front>, socket: Socket, registration: Registration, login: Login) -> Self {
        Self {
            held: front.memory.share(),
            prepared_share: front.memory.share(),
            front,
            socket,
            registration,
            user: login.user,
            identity: login.identity,
            plan: login.plan,
            site: login.site,
            settings: ScopedSettings::new(login.settings),
            statements: FxHashMap::default(),
            portals: FxHashMap::default(),
            block: Block::None,
            read_only: None,
            work: None,
            pending: Vec::new(),
            trials: Vec::new(),
            last: None,
            floor: login.position,
            setback: None,
            may_write: false,
            skipping: false,
            flush_wanted: false,
        }
    }

    pub async fn run(&mut self) {
        reply::backend_key(&mut self.socket.output, self.registration.key);
        self.report_settings(None);
        let mut step = self.ready().await;
        let hangup = loop {
            match step {
                Ok(()) => step = self.step().await,
                Err(hangup) => break hangup,
            }
        };
        self.take_back(0);
        self.work = None;
        self.socket.hang_up(hangup).await;
    }

    async fn step(&mut self) -> Result<(), Hangup> {
        // A long pipeline needs no waiting, and must not keep the thread from other clients.
        tokio::task::coop::consume_budget().await;
        let Some(frame) = self.socket.buffered_frame(self.front.limits.message_bytes_max)? else {
            return self.await_input().await;
        };
        let ends_exchange = match frame.tag {
            tag::TERMINATE => return Err(Hangup::Quiet),
            tag::SYNC => true,
            _ if self.skipping => return Ok(()),
            other => matches!(other, tag::QUERY | tag::FUNCTION_CALL),
        };
        match self.handle(frame).await {
            Ok(()) => {}
            Err(Failure::Hangup(hangup)) => return Err(hangup),
            Err(Failure::Error(error)) => self.fail(error).await,
        }
        if ends_exchange {
            self.ready().await
        } else if self.pending.is_empty() && self.socket.output.len() > OUTPUT_BYTES_MAX {
            self.flush().await
        } else {
            Ok(())
        }
    }

    async fn handle(&mut self, frame: Frame) -> Result<(), Failure> {
        match frame.tag {
            tag::SYNC if self.skipping => {}
            tag::SYNC => self.end_exchange().await?,
            tag::FLUSH => self.flush_wanted = true,
            // What a client still sends of a COPY that has failed.
            tag::COPY_DATA | tag::COPY_DONE | tag::COPY_FAIL => {}
            tag::FUNCTION_CALL => return Err(SqlError::unsupported("the function call message", "Use SELECT.").into()),
            tag::QUERY | tag::PARSE | tag::BIND | tag::DESCRIBE | tag::EXECUTE | tag::CLOSE => {
                self.hold(frame.body.len() + MESSAGE_OVERHEAD_BYTES)?;
                let written = self.socket.output.len();
                match frame.tag {
                    tag::QUERY => self.query(frame).await?,
                    tag::PARSE => Box::pin(self.parse(frame)).await?,
                    tag::BIND => self.bind(frame)?,
                    tag::DESCRIBE => self.describe_message(frame)?,
                    tag::EXECUTE => self.execute(frame).await?,
                    _ => self.close(frame)?,
                }
                if !self.pending.is_empty() {
                    self.hold(self.socket.output.len().saturating_sub(written))?;
                }
            }
            other => return Err(Hangup::violation(format!("invalid frontend message type {other}")).into()),
        }
        Ok(())
    }

    /// A Flush is honoured only here, once nothing more has arrived. If the rest of the transaction came with it, the
    /// client was not waiting, and the transaction is still in one piece.
    async fn await_input(&mut self) -> Result<(), Hangup> {
        if std::mem::take(&mut self.flush_wanted) {
            if let Err(error) = Box::pin(self.settle(Ending::Open)).await {
                self.fail(error).await;
            }
            self.flush().await?;
        }
        self.read().await?;
        // A cancel request that came while nothing ran means nothing.
        self.registration.signals.take_cancel();
        Ok(())
    }

    async fn read(&mut self) -> Result<(), Hangup> {
        // An open transaction keeps old versions on the disk, so it may not sit for ever.
        let is_open = self.work.is_some() || matches!(self.block, Block::Explicit | Block::Failed);
        let idle_max = self.settings.idle_in_transaction_timeout.unwrap_or(self.front.limits.stall_max);
        tokio::select! {
            biased;
            () = self.registration.signals.closing() => {
                Err(SqlError::new(sqlstate::ADMIN_SHUTDOWN, "terminating connection due to administrator command").into())
            }
            filled = self.socket.fill() => filled,
            () = async { tokio::time::sleep(idle_max).await }, if is_open => {
                let message = "terminating connection due to idle-in-transaction timeout";
                Err(SqlError::new(sqlstate::IDLE_IN_TRANSACTION_SESSION_TIMEOUT, message).into())
            }
        }
    }

    async fn ready(&mut self) -> Result<(), Hangup> {
        (self.skipping, self.flush_wanted) = (false, false);
        if let Some(before) = self.settings.take_unreported() {
            self.report_settings(Some(&before));
        }
        let status = match self.block {
            Block::None | Block::Implicit => TransactionStatus::Idle,
            Block::Explicit => TransactionStatus::Transaction,
            Block::Failed => TransactionStatus::Error,
        };
        reply::ready_for_query(&mut self.socket.output, status);
        self.flush().await
    }

    async fn flush(&mut self) -> Result<(), Hangup> {
        assert!(self.pending.is_empty(), "the output has gaps");
        self.socket.flush(self.front.limits.stall_max).await
    }

    /// At a Sync or the end of a query string, a transaction commits unless it began with BEGIN.
    async fn end_exchange(&mut self) -> Result<()> {
        match self.block {
            Block::Explicit | Block::Failed => self.settle(Ending::Open).await,
            Block::None | Block::Implicit => self.end_transaction(Ending::Commit).await,
        }
    }

    async fn end_transaction(&mut self, ending: Ending) -> Result<()> {
        self.settle(ending).await?;
        if ending == Ending::Rollback {
            Box::pin(self.end_trials()).await;
        }
        self.leave_transaction(ending == Ending::Commit, Block::None);
        Ok(())
    }

    /// Reports an error and fails the transaction. The statements before it still run, and may fail first.
    async fn fail(&mut self, error: SqlError) {
        let error = Box::pin(self.settle(Ending::Rollback)).await.err().unwrap_or(error);
        Box::pin(self.end_trials()).await;
        reply::report(&mut self.socket.output, Severity::Error, &error);
        let in_block = matches!(self.block, Block::Explicit | Block::Failed);
        self.leave_transaction(false, if in_block { Block::Failed } else { Block::None });
        // Some drivers wait for an error without having sent a Flush.
        (self.skipping, self.flush_wanted) = (true, true);
    }

    fn leave_transaction(&mut self, committed: bool, block: Block) {
        self.settings.end_transaction(committed);
        (self.block, self.read_only, self.work) = (block, None, None);
        self.trials.clear();
        self.portals.clear();
        self.portals.shrink_to(1);
        self.held.set(0);
    }

    /// Counts memory that the transaction keeps until it ends.
    fn hold(&mut self, bytes: usize) -> Result<()> {
        let bytes_max = self.front.limits.transaction_bytes_max;
        if self.held.bytes() + bytes > bytes_max {
            return Err(errors::too_large("the statements and data of this transaction", bytes_max));
        }
        self.held.grow(bytes)
    }

    fn now(&self) -> Moment {
        self.front.backend.now()
    }

    fn is_read_only(&self) -> bool {
        self.read_only.unwrap_or(self.settings.default_read_only)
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
