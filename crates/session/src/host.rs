//! All that a session needs from the world around it.
//!
//! A session reads no clock, draws no random number and touches no socket or thread by itself. The server implements
//! [`Host`] with tokio (`front/src/connection.rs`), and the simulator with its own events.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_base::{Moment, Plan, SiteId, Workload};
use tidemark_core::{Awaited, Budget, LockerId, Outcome, Refusal, Request, View};
use tidemark_executor::{Call, SqlExecutor};
use tidemark_sql::Validation;
use tidemark_sql::activity::{Listing, Signal, Topic};
use tidemark_value::{SqlError, SqlState, Timestamp};

use crate::door::Wording;
use crate::memory::ClientPools;
use crate::protocol::{Frame, Hangup};
use crate::settings::Settings;
use crate::{Forecast, KnownStatements, Limits, Ran, Stocks};

/// One client's connection, and the node that it is connected to.
#[expect(async_fn_in_trait, reason = "the simulator's futures are not `Send`, and the server's are known to be")]
pub trait Host {
    /// Keeps the validation of a new unique index alive, by renewing it in the background. Dropping it ends that.
    type Lease;

    /// Dropping it ends a [`Self::repeat`].
    type Repetition;

    /// The time on the clock that drives the node.
    fn now(&self) -> Moment;

    /// The time that SQL's `now()` shows.
    fn wall_clock(&self) -> Timestamp;

    fn random(&mut self) -> u64;

    /// The number that the client was told for this connection, as that of its server process.
    fn process_id(&self) -> u32;

    /// The next message from the client, if all of it has arrived.
    fn next_message(&mut self) -> Result<Option<Frame>, Hangup>;

    /// Whether the next messages have all arrived, and have exactly these tags and bodies.
    fn are_next(&self, messages: &[(u8, &[u8])]) -> bool;

    /// Whether any part of a further message has arrived, or does within `time_max`.
    async fn has_input_within(&mut self, time_max: Duration) -> bool;

    /// Passes over `messages`, which [are next](Self::are_next).
    fn skip(&mut self, messages: &[(u8, &[u8])]);

    /// Waits for more bytes from the client. If none come within `idle_max`, it returns `Ok(false)`.
    /// The session `is_at_rest` if nothing is under way, so that the connection can be ended without breaking anything.
    async fn receive(&mut self, idle_max: Option<Duration>, is_at_rest: bool) -> Result<bool, Hangup>;

    /// As [`Self::receive`] at rest, but it returns `Ok(false)` once there is `news` for a listener.
    async fn receive_or_hear(&mut self, _news: impl Future<Output = ()>) -> Result<bool, Hangup> {
        self.receive(None, true).await
    }

    /// Sends `bytes` to the client, and leaves the buffer empty. Once it has failed it always does.
    async fn send(&mut self, bytes: &mut Vec<u8>) -> Result<(), Hangup>;

    /// Sends what needs no wait, leaves the rest in the buffer, and says whether that was all.
    fn try_send(&mut self, _bytes: &mut Vec<u8>) -> bool {
        false
    }

    /// As [`Self::send`], but it may give up after `time_max`, say false, and leave in the buffer what has yet to be sent.
    async fn send_within(&mut self, bytes: &mut Vec<u8>, _time_max: Duration) -> Result<bool, Hangup> {
        self.send(bytes).await.map(|()| true)
    }

    /// Whether a cancel request has come since this was last asked.
    fn take_cancel_request(&mut self) -> bool;

    /// Set once `pg_terminate_backend` has ended the connection.
    fn termination(&self) -> Option<Hangup>;

    /// What all the site's nodes say of `topic`, at some time after this call.
    async fn list(&mut self, topic: Topic) -> Result<Arc<Listing>, Cancelled>;

    /// Returns once the connections' nodes have the signals.
    async fn signal(&mut self, signals: &BTreeSet<Signal>) -> Result<(), SqlError>;

    /// Lets other sessions have the thread, if this one has had it for long.
    async fn yield_now(&mut self);

    /// The newest published view, which is `None` until the node has caught up.
    fn view(&self) -> Option<Arc<View>>;

    /// Waits until there is a newer view than `seen`, or else for `time_max`.
    async fn await_view(&mut self, seen: Option<&Arc<View>>, time_max: Duration) -> Result<(), Cancelled>;

    /// Waits until there is a view that [may end](View::may_end) a read's wait, or else for `time_max`.
    async fn await_copy(&mut self, awaited: Awaited, time_max: Duration) -> Result<(), Cancelled>;

    async fn sleep(&mut self, time: Duration) -> Result<(), Cancelled>;

    /// Runs `work` on another thread, with the view that is newest by then. An interruption ends its budget.
    ///
    /// Reads and writes have a `pool` of threads each, so that no number of long reports can keep a write waiting.
    async fn run_in_background<T: Send + 'static>(
        &mut self,
        pool: Workload,
        time_max: Duration,
        work: impl FnOnce(Option<Arc<View>>, Moment, Budget) -> T + Send + 'static,
    ) -> Result<T, Interruption>;

    /// Gives `work` a stack of its own, if one is to be had. It computes only while the result is being called, up to the next item that it
    /// gives. It is told false once it should end, as when it has not been called for long.
    fn start_coroutine<T: Send + 'static>(
        &mut self,
        _work: impl FnOnce(&dyn Fn(T) -> bool) + Send + 'static,
    ) -> Option<Coroutine<T>> {
        None
    }

    /// Some calls are about to run. This and the next two are for the node's [door](crate::door).
    fn note_statement(&mut self, now: Moment);

    /// Whether the site has room for a block or a write, whose `kind` is its first statement's. It always has for one that
    /// `is_under_way`, or has entered before. If not, [`Self::wait_at_door`] must follow.
    fn enter(&mut self, kind: Wording, is_under_way: bool) -> bool;

    /// Says whether room was found. If not, the transaction is refused as overload.
    async fn wait_at_door(&mut self, time_max: Option<Duration>) -> Result<bool, Cancelled>;

    /// Sends a request to the site's leader, and waits for its outcome.
    ///
    /// This cannot fail or time out: only the node can say whether a request took effect, and it always does. If the
    /// client cancels or leaves, the host asks the node to refuse the request if it still can, and goes on waiting.
    async fn submit(&mut self, request: Request) -> Submission;

    /// The same for a request that may take effect unknown to the session, which gives it up after its timeout.
    async fn submit_within_timeout(&mut self, request: Request) -> Option<Submission>;

    /// Sends a request whose outcome is of no interest.
    fn submit_and_forget(&mut self, request: Request);

    /// Tells the site that a block has been given `rows`, which this node found free.
    fn announce_rows(&mut self, locker: LockerId, rows: Vec<Bytes>);

    /// Submits `request` after each `interval`, whatever the session is doing.
    fn repeat(&mut self, request: Request, interval: Duration) -> Self::Repetition;

    fn start_lease(&mut self, index: &Validation) -> Self::Lease;

    /// Why the lease cannot be renewed, or does not reach every site, if that has gone on for a while.
    fn lease_refusal(&self, lease: &Self::Lease) -> Option<Refusal>;

    /// As dropping the lease, but waits until the validation has been cleared away. If that takes longer than `time_max`, it
    /// returns the lease, which can be waited for again.
    async fn end_lease(&mut self, lease: Self::Lease, time_max: Option<Duration>) -> Option<Self::Lease>;

    /// Counts something for operators.
    fn record(&self, metric: Metric);

    /// These three let it account for each statement. The `calls` are about to run; if there are none, a COMMIT is.
    fn note_running(&mut self, _calls: &[Call], _: &Settings, _: &Plan) {}

    fn note_ran(&mut self, _: &Ran) {}

    fn note_transaction_over(&mut self) {}
}

/// Returns the next item of [some work](Host::start_coroutine), unless that has ended. Only a background thread may call it.
pub type Coroutine<T> = Box<dyn FnMut() -> Option<T> + Send>;

/// What all the sessions of one node share.
pub struct Shared {
    /// The one that the node itself has, so that statements are compiled once for both.
    pub executor: Arc<SqlExecutor>,
    pub limits: Limits,
    /// See [`crate::memory`].
    pub memory: ClientPools,
    pub forecast: Forecast,
    pub forwarded: crate::Forwarded,
    pub hearing: Arc<crate::Hearing>,
    pub waiters: crate::Waiters,
    pub stocks: Stocks,
    pub statements: KnownStatements,
}

/// Where a node stands in its cluster.
#[derive(Clone)]
pub struct Location {
    pub plan: Arc<Plan>,
    pub site: SiteId,
}

/// The client has sent a cancel request, or has left.
#[derive(Debug)]
pub struct Cancelled;

#[derive(Debug)]
pub enum Interruption {
    Cancelled,
    TimedOut,
    Panicked,
}

pub struct Submission {
    pub outcome: Outcome,
    /// Whether the client tried to cancel it. It may have committed all the same.
    pub was_cancelled: bool,
}

pub enum Metric<'a> {
    Committed {
        is_write: bool,
        latency: Duration,
    },
    Failed {
        is_write: bool,
        code: SqlState,
    },
    /// For the count of refusals by the site that caused them.
    Refused(&'a Refusal),
}
