//! `LISTEN` and `UNLISTEN`. A listener follows the site's [notifications](tidemark_sql::notifications) with a cursor of its own.
//!
//! So nothing is queued for a slow client, and one whose next notification is no longer kept can tell. Its connection then ends.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;

use tidemark_base::{Access, Position, Workload};
use tidemark_core::{Freshness, ReadRequest};
use tidemark_executor::{Identity, rights_of};
use tidemark_sql::Error;
use tidemark_sql::notifications::{Heard, Place, hear, last_number};
use tidemark_value::{Result, SqlError, sqlstate};

use super::Session;
use crate::Host;
use crate::block::BlockStatus;
use crate::hearing::{Hearing, Listener};
use crate::job::{Attempt, Job, Progress, TimeLimit};
use crate::protocol::{Hangup, reply};

const CHANNELS_MAX: usize = 4096;
/// What keeping a `LISTEN` until the end of its transaction costs.
const CHANGE_BYTES: usize = 128;
/// A client that has stopped reading is kept no more than this, and one notification.
const UNSENT_BYTES_MAX: usize = 4 << 10;

#[derive(Default)]
pub struct Listening {
    /// Set while it has a channel.
    listener: Option<Box<Listener>>,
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
        self.listener.is_some()
    }

    /// The changes take effect at once, so a channel that is given up and taken again is not interrupted.
    pub fn end_transaction(&mut self, has_committed: bool, hearing: &Arc<Hearing>) {
        if !has_committed || self.changes.is_empty() {
            return self.changes.clear();
        }
        let before = self.listener.as_ref().map_or_else(BTreeMap::new, |it| it.channels().clone());
        let mut channels = before.clone();
        for change in self.changes.drain(..) {
            match change {
                Change::Listen(channel) => {
                    let after = before.get(&channel).copied().unwrap_or(self.start);
                    channels.insert(channel, after);
                }
                Change::Unlisten(Some(channel)) => drop(channels.remove(&channel)),
                Change::Unlisten(None) => channels.clear(),
            }
        }
        if !channels.keys().any(|channel| before.contains_key(channel)) {
            self.listener = (!channels.is_empty()).then(|| Box::new(Listener::new(hearing.clone(), self.start)));
        }
        if let Some(listener) = &mut self.listener {
            listener.set_channels(channels);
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
        let channels = self.listening.listener.as_ref().map_or(0, |it| it.channels().len());
        if is_listen && channels + self.listening.changes.len() >= CHANNELS_MAX {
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

    /// Sends what this node has for the client, unless that is in a transaction. The herald may be a moment behind, so a client's own
    /// commit is among that only if it `looks` at the feed itself.
    pub(super) async fn pass_notifications_on(&mut self, looks: bool) -> Result<(), Hangup> {
        let mut has_more = self.block.status == BlockStatus::None && self.block.transaction.is_none();
        while has_more {
            let Some(heard) = self.hear_next(looks).await? else { return Ok(()) };
            has_more = self.write_notifications(heard);
            if has_more {
                self.replies.output.shrink_to_fit();
                self.replies.flush(&mut self.runner.host).await?;
            }
            self.host().yield_now().await;
        }
        Ok(())
    }

    /// Some that follow the listener's place. None if a cancel request has come in between.
    async fn hear_next(&mut self, looks: bool) -> Result<Option<Heard>, Hangup> {
        while let Some(listener) = &mut self.listening.listener {
            let (kept_through, own) = (listener.find_kept(), listener.next.number - 1);
            let (after, must_look) = (kept_through.unwrap_or(own), looks || kept_through.is_none());
            let read = move |access: &mut dyn Access| must_look.then(|| hear(after, access)).transpose();
            let reading = Reading { identity: self.runner.identity.clone(), after: None, read };
            let limit = TimeLimit { began: self.host().now(), timeout: None };
            let looked = match self.runner.run_job(reading, limit).await.and_then(|(_, looked)| looked) {
                Ok(Some(None)) if after == own => return Err(missed().into()),
                Ok(looked) => looked,
                // It was meant for no statement.
                Err(error) if error == crate::errors::cancelled() => {
                    self.host().take_cancel_request();
                    return Ok(None);
                }
                Err(error) if error.code == sqlstate::INSUFFICIENT_PRIVILEGE => return Err(error.into()),
                Err(error) => {
                    return Err(missed().with_detail(format!("Reading them failed: {}.", error.message)).into());
                }
            };
            if kept_through.is_none() {
                return Ok(looked.flatten());
            }
            let is_behind = looked.as_ref().is_some_and(|it| it.as_ref().is_none_or(|heard| heard.has_more));
            looked.into_iter().for_each(|heard| self.runner.shared.hearing.extend(after, heard));
            if let Some(heard) = self.listening.listener.as_ref().and_then(|it| it.take_kept()) {
                return Ok(Some(Heard { has_more: heard.has_more || is_behind, ..heard }));
            }
        }
        Ok(None)
    }

    /// Writes those that are for the client, for as long as it takes them at once. The others are not kept while it is waited for.
    /// Returns whether there may be more.
    fn write_notifications(&mut self, heard: Heard) -> bool {
        let Some(listener) = &mut self.listening.listener else { return false };
        for numbered in &heard.notifications {
            if !listener.wants(numbered) {
                continue;
            }
            let output = &mut self.replies.output;
            if output.len() >= UNSENT_BYTES_MAX && !self.runner.host.try_send(output) {
                return true;
            }
            reply::notification(output, &numbered.notification);
            listener.next = Place { index: numbered.place.index + 1, ..numbered.place };
            self.history.note_seen(numbered.position);
        }
        listener.next = listener.next.max(Place::after(heard.end));
        heard.has_more
    }

    /// Waits for more from the client, or for notifications to pass on. Either way its next message may have been read by then.
    pub(super) async fn listen_at_rest(&mut self) -> Result<(), Hangup> {
        if let Some(listener) = &mut self.listening.listener
            && !self.runner.host.receive_or_hear(poll_fn(|context| listener.poll_news(context))).await?
        {
            self.pass_notifications_on(false).await?;
            self.replies.flush(&mut self.runner.host).await?;
        }
        Ok(())
    }
}

fn missed() -> SqlError {
    SqlError::new(sqlstate::ADMIN_SHUTDOWN, "terminating connection because it may have missed a notification")
        .with_hint("Connect and LISTEN again, and then read the rows that you were waiting for.")
}
