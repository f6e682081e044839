//! `LISTEN` and `UNLISTEN`. A listener follows the site's [notifications](tidemark_sql::notifications) with a cursor of its own.
//!
//! So nothing is queued for a slow client, and one whose next notification is no longer kept can tell. Its connection then ends.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_base::{Access, Position, Workload};
use tidemark_core::{Freshness, ReadRequest};
use tidemark_executor::{Identity, rights_of};
use tidemark_sql::Error;
use tidemark_sql::notifications::{hear, last_number};
use tidemark_value::{Result, SqlError, sqlstate};

use super::Session;
use crate::Host;
use crate::block::BlockStatus;
use crate::job::{Attempt, Job, Progress, TimeLimit};
use crate::protocol::{Hangup, reply};

const CHANNELS_MAX: usize = 4096;
/// What keeping a `LISTEN` until the end of its transaction costs.
const CHANGE_BYTES: usize = 128;

#[derive(Default)]
pub struct Listening {
    /// Each with the number after which its notifications are wanted.
    channels: BTreeMap<String, u64>,
    /// The number through which the client has had them all.
    heard: u64,
    /// The open transaction's, which take effect if it commits.
    pub changes: Vec<Change>,
    /// The last number from before that COMMIT.
    start: u64,
}

pub enum Change {
    Listen(String),
    /// None is all channels.
    Unlisten(Option<String>),
}

/// Reads the notifications at or after a position, if the role may work at this site there.
struct Reading<Read> {
    identity: Option<Arc<Identity>>,
    after: Option<Position>,
    read: Read,
}

impl Listening {
    #[inline]
    pub fn is_on(&self) -> bool {
        !self.channels.is_empty()
    }

    /// The changes take effect at once, so a channel that is given up and taken again is not interrupted.
    pub fn end_transaction(&mut self, has_committed: bool) {
        if !has_committed || self.changes.is_empty() {
            return self.changes.clear();
        }
        let before = self.channels.clone();
        for change in self.changes.drain(..) {
            match change {
                Change::Listen(channel) => {
                    let after = before.get(&channel).copied().unwrap_or(self.start);
                    self.channels.insert(channel, after);
                }
                Change::Unlisten(Some(channel)) => drop(self.channels.remove(&channel)),
                Change::Unlisten(None) => self.channels.clear(),
            }
        }
        if !self.channels.keys().any(|channel| before.contains_key(channel)) {
            self.heard = self.start;
        }
    }
}

impl<T: Send + 'static, Read: Fn(&mut dyn Access) -> Result<T, Error> + Send + 'static> Job for Reading<Read> {
    type Output = Result<T>;

    fn attempt(&mut self, attempt: &Attempt) -> Progress<Result<T>> {
        let (began, freshness) = (attempt.now, Freshness { max_lag: None, after: self.after });
        let request = ReadRequest { began, freshness, previous: Position::MIN, workload: Workload::Read };
        let read = |access: &mut dyn Access| {
            Error::apart(rights_of(self.identity.as_deref(), access).and_then(|_| (self.read)(access)))
        };
        Progress::Done(crate::job::done!(attempt.read(Workload::Read, request, read)).value)
    }
}

impl<H: Host> Session<H> {
    /// Returns the command's tag.
    pub(super) fn change_listening(&mut self, change: Change) -> Result<&'static str> {
        let is_listen = matches!(change, Change::Listen(_));
        if is_listen && self.listening.channels.len() + self.listening.changes.len() >= CHANNELS_MAX {
            let message = format!("a session may listen to at most {CHANNELS_MAX} channels");
            return Err(SqlError::new(sqlstate::PROGRAM_LIMIT_EXCEEDED, message));
        }
        self.block.reserve(CHANGE_BYTES)?;
        self.listening.changes.push(change);
        Ok(if is_listen { "LISTEN" } else { "UNLISTEN" })
    }

    /// Before a COMMIT, so that a new listener hears its own transaction, and none that was acknowledged earlier.
    pub(super) async fn prepare_to_listen(&mut self) -> Result<()> {
        if self.listening.changes.iter().any(|change| matches!(change, Change::Listen(_))) {
            let (began, timeout) = (self.host().now(), self.settings.statement_timeout);
            let after = Some(self.runner.ask_for_present(timeout).await?);
            let reading = Reading { identity: self.runner.identity.clone(), after, read: last_number };
            self.listening.start =
                self.runner.run_job(reading, TimeLimit { began, timeout }).await?.1?.ok_or_else(missed)?;
        }
        Ok(())
    }

    /// Sends what this node has for the client, unless that is in a transaction.
    pub(super) async fn pass_notifications_on(&mut self) -> Result<(), Hangup> {
        let mut has_more = self.block.status == BlockStatus::None && self.block.transaction.is_none();
        while has_more {
            let (after, limit) = (self.listening.heard, TimeLimit { began: self.host().now(), timeout: None });
            let read = move |access: &mut dyn Access| hear(after, access);
            let reading = Reading { identity: self.runner.identity.clone(), after: None, read };
            let read = self.runner.run_job(reading, limit).await.and_then(|(_, heard)| heard);
            let heard = match read {
                Ok(heard) => heard.ok_or_else(missed)?,
                // It was meant for no statement.
                Err(error) if error == crate::errors::cancelled() => {
                    self.host().take_cancel_request();
                    return Ok(());
                }
                Err(error) if error.code == sqlstate::INSUFFICIENT_PRIVILEGE => return Err(error.into()),
                Err(error) => {
                    return Err(missed().with_detail(format!("Reading them failed: {}.", error.message)).into());
                }
            };
            for (number, notification) in &heard.notifications {
                if self.listening.channels.get(&notification.channel).is_some_and(|after| after < number) {
                    reply::notification(&mut self.replies.output, notification);
                }
            }
            if let Some((number, position)) = heard.through {
                self.listening.heard = number;
                self.history.note_seen(position);
            }
            has_more = heard.has_more;
            self.replies.flush_if_large(&mut self.runner.host).await?;
            self.host().yield_now().await;
        }
        Ok(())
    }

    /// Waits for the client's next message, and passes notifications on meanwhile.
    pub(super) async fn listen_at_rest(&mut self) -> Result<(), Hangup> {
        while !self.runner.host.receive_or_hear(self.listening.heard).await? {
            self.pass_notifications_on().await?;
            self.replies.flush(&mut self.runner.host).await?;
        }
        Ok(())
    }
}

fn missed() -> SqlError {
    SqlError::new(sqlstate::ADMIN_SHUTDOWN, "terminating connection because it may have missed a notification")
        .with_hint("Connect and LISTEN again, and then read the rows that you were waiting for.")
}
