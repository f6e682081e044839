//! A client's connection once it has logged in: the sockets, clocks and threads behind its session.

use std::collections::BTreeSet;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use tidemark_base::{Moment, Plan, Workload};
use tidemark_core::{Awaited, Budget, LockerId, Outcome, Queueing, Refusal, Request, View, Wait};
use tidemark_executor::Call;
use tidemark_session::door::{Door, NeedsBeats, Probe, Visitor, Wording};
use tidemark_session::{Cancelled, Coroutine, Host, Interruption, Location, Login, Metric, Ran, Session, Submission};
use tidemark_sql::Validation;
use tidemark_sql::activity::{Listing, Signal, Topic};
use tidemark_value::{SqlError, Timestamp, sqlstate};
use tokio::task::JoinSet;
use tokio::time::{Sleep, sleep, timeout};

use crate::ledger::Ledger;
use crate::protocol::{Frame, Hangup, Socket, reply, tag};
use crate::registry::{Registration, Revocation};
use crate::settings::Settings;
use crate::shared::{Front, RoleThreads};
use crate::validation_lease::Lease;
use crate::{AUDIT, Submitted, precedence};

/// How long a session may keep a client thread before it lets the others have a turn.
const TURN: Duration = Duration::from_micros(500);
/// How long a connection that has been asked to close may take to finish its transaction.
const CLOSING_GRACE: Duration = Duration::from_secs(2);
/// How long a statement waits for a background thread before it may use its role's spare one.
const SPARE_AFTER: Duration = Duration::from_millis(250);

struct Connection {
    front: Arc<Front>,
    socket: Socket,
    registration: Registration,
    location: Location,
    workload: Workload,
    is_confined: bool,
    role_threads: Arc<RoleThreads>,
    /// When the session last waited for something, and so gave up its thread.
    resumed: Instant,
    ledger: Ledger,
    visitor: Visitor,
    /// Ends a wait inside a transaction. Moving a timer on costs far less than making one for each statement.
    idle_timer: Option<Pin<Box<Sleep>>>,
    /// Whether its last request of the open transaction has stood in line for rows. See [`precedence`].
    is_holder: bool,
}

/// Runs the client's session, and closes the connection when that ends.
pub async fn run_session(front: Arc<Front>, mut socket: Socket, registration: Registration, login: Login) {
    reply::backend_key(&mut socket.output, registration.key);
    let shared = front.sessions.clone();
    socket.move_to(&shared.memory.share_of(&login));
    let role = login.identity.as_ref().map(|identity| identity.serial);
    let connection = Connection {
        role_threads: front.threads_of(role),
        visitor: Visitor::new(front.door.clone(), role),
        front,
        socket,
        registration,
        location: login.location.clone(),
        workload: login.workload,
        is_confined: login.is_confined,
        resumed: Instant::now(),
        ledger: Ledger::default(),
        idle_timer: None,
        is_holder: false,
    };
    let mut session = Session::new(connection, shared, login);
    let (hangup, unsent) = session.run().await;
    let socket = &mut session.host().socket;
    socket.output.extend(unsent);
    socket.hang_up(hangup).await;
}

impl Connection {
    async fn flush_to_full_socket(&mut self) -> Result<(), Hangup> {
        let signals = &self.registration.signals;
        let _waiting = signals.caller.watch.waiting(Wait::ClientWrite, None);
        tokio::select! {
            biased;
            sent = self.socket.flush(self.front.limits.stall_max) => sent,
            () = signals.revoked() => Err(Hangup::Quiet),
        }
    }

    /// Completes if the statement is cancelled, the connection is revoked, or the client leaves.
    async fn stopped(&mut self) -> Cancelled {
        tokio::select! {
            () = self.registration.signals.cancelled_or_revoked() => Cancelled,
            () = self.socket.closed() => Cancelled,
        }
    }
}

impl Host for Connection {
    type Lease = Lease;
    type Repetition = JoinSet<()>;

    fn now(&self) -> Moment {
        self.front.backend.now()
    }

    fn wall_clock(&self) -> Timestamp {
        wall_clock()
    }

    fn process_id(&self) -> u32 {
        self.registration.process_id()
    }

    fn random(&mut self) -> u64 {
        rand::random()
    }

    fn next_message(&mut self) -> Result<Option<Frame>, Hangup> {
        match self.socket.buffered_frame(self.front.limits.message_bytes_max)? {
            // A driver takes a COMMIT for done only when the Sync behind it has been answered.
            Some(frame)
                if frame.tag != tag::SYNC
                    && let Some(hangup) = self.termination() =>
            {
                Err(hangup)
            }
            frame => Ok(frame),
        }
    }

    fn are_next(&self, messages: &[(u8, &[u8])]) -> bool {
        self.socket.begins_with(messages)
    }

    /// The next read finds any failure again.
    async fn has_input_within(&mut self, time_max: Duration) -> bool {
        self.socket.has_input() || matches!(tokio::time::timeout(time_max, self.socket.fill()).await, Ok(Ok(())))
    }

    fn skip(&mut self, messages: &[(u8, &[u8])]) {
        self.socket.skip(messages);
    }

    async fn receive(&mut self, idle_max: Option<Duration>, is_at_rest: bool) -> Result<bool, Hangup> {
        let is_at_rest = is_at_rest && !self.socket.has_input();
        let signals = &self.registration.signals;
        let farewell = || match signals.revocation() {
            Some(Revocation::RoleDropped) => role_dropped(),
            Some(Revocation::Terminated) | None => shutting_down(),
        };
        if signals.is_revoked()
            || is_at_rest && self.front.registry.is_draining()
            || signals.has_been_closing_for(CLOSING_GRACE)
        {
            return Err(farewell());
        }
        let closing = async {
            signals.closing().await;
            if !is_at_rest && !signals.is_revoked() {
                Box::pin(sleep(CLOSING_GRACE)).await;
            }
        };
        let idle_timer = idle_max.map(|idle_max| {
            let timer = self.idle_timer.get_or_insert_with(|| Box::pin(sleep(idle_max)));
            timer.as_mut().reset((Instant::now() + idle_max).into());
            timer
        });
        let fill = pin!(self.socket.fill());
        let received = tokio::select! {
            // A request that has come is under way, as far as its client knows.
            biased;
            filled = precedence::awaited(self.is_holder, fill) => filled.map(|()| true),
            () = closing => Err(farewell()),
            () = async { idle_timer.expect("there is a limit").await }, if idle_max.is_some() => Ok(false),
        };
        precedence::give_way(self.is_holder).await;
        self.resumed = Instant::now();
        received
    }

    async fn receive_or_hear(&mut self, news: impl Future<Output = ()>) -> Result<bool, Hangup> {
        self.front.has_listener.notify_one();
        tokio::select! {
            biased;
            received = self.receive(None, true) => received,
            () = news => Ok(false),
        }
    }

    async fn send(&mut self, bytes: &mut Vec<u8>) -> Result<(), Hangup> {
        // Only the end of the login is ever waiting there. The one buffer is lent to the socket, to save a copy.
        if !self.socket.output.is_empty() {
            bytes.splice(..0, std::mem::take(&mut self.socket.output));
        }
        self.socket.output = std::mem::take(bytes);
        let is_sent = self.socket.has_little_output() && self.socket.try_flush();
        let sent = if is_sent { Ok(()) } else { Box::pin(self.flush_to_full_socket()).await };
        *bytes = std::mem::take(&mut self.socket.output);
        sent
    }

    fn try_send(&mut self, bytes: &mut Vec<u8>) -> bool {
        self.socket.output.append(bytes);
        let is_sent = self.socket.try_flush();
        *bytes = std::mem::take(&mut self.socket.output);
        is_sent
    }

    async fn send_within(&mut self, bytes: &mut Vec<u8>, time_max: Duration) -> Result<bool, Hangup> {
        self.socket.output.append(bytes);
        let signals = &self.registration.signals;
        let _waiting = signals.caller.watch.waiting(Wait::ClientWrite, None);
        let is_sent = tokio::select! {
            biased;
            is_sent = self.socket.flush_within(time_max) => is_sent,
            () = signals.revoked() => Err(Hangup::Quiet),
        };
        *bytes = std::mem::take(&mut self.socket.output);
        is_sent
    }

    fn take_cancel_request(&mut self) -> bool {
        self.registration.signals.take_cancel()
    }

    fn termination(&self) -> Option<Hangup> {
        (self.registration.signals.revocation() == Some(Revocation::Terminated)).then(shutting_down)
    }

    async fn list(&mut self, topic: Topic) -> Result<Arc<Listing>, Cancelled> {
        if topic == Topic::Reset {
            let caller = &self.registration.signals.caller;
            tracing::info!(target: AUDIT, origin = %caller.address.ip(), user = caller.user, "resetting pg_stat_statements");
        }
        let listing = self.front.inquirer.list(&self.front.backend, &self.location, topic);
        tokio::select! {
            listing = listing => listing.map_err(|_| Cancelled),
            cancelled = self.stopped() => Err(cancelled),
        }
    }

    async fn signal(&mut self, signals: &BTreeSet<Signal>) -> Result<(), SqlError> {
        let caller = &self.registration.signals.caller;
        for &Signal { process_id, terminates } in signals {
            let what = if terminates { "terminating a connection" } else { "cancelling a statement" };
            tracing::info!(target: AUDIT, origin = %caller.address.ip(), user = caller.user, process_id, "{what}");
        }
        self.front.inquirer.signal(&*self.front.backend, &self.location, signals).await
    }

    /// A reader that has used up its turn also waits in a queue, from which only a few are released at a time. So however
    /// many readers compute, few of them are ahead of a write that is ready to run.
    async fn yield_now(&mut self) {
        if self.resumed.elapsed() < TURN {
            return tokio::task::coop::consume_budget().await;
        }
        let _place = match self.workload {
            Workload::Read => Some(Box::pin(self.front.reader_queue.acquire()).await),
            Workload::Write => None,
        };
        tokio::task::yield_now().await;
        self.resumed = Instant::now();
    }

    fn view(&self) -> Option<Arc<View>> {
        self.front.backend.view()
    }

    async fn await_view(&mut self, seen: Option<&Arc<View>>, time_max: Duration) -> Result<(), Cancelled> {
        let mut views = self.front.backend.views().clone();
        let is_newer = |view: &Option<Arc<View>>| view.as_ref().map(Arc::as_ptr) != seen.map(Arc::as_ptr);
        tokio::select! {
            true = async { views.wait_for(is_newer).await.is_ok() } => Ok(()),
            () = sleep(time_max) => Ok(()),
            cancelled = self.stopped() => Err(cancelled),
        }
    }

    async fn await_copy(&mut self, awaited: Awaited, time_max: Duration) -> Result<(), Cancelled> {
        let woken = self.front.backend.waiting_reads().map(|reads| reads.add(awaited));
        if self.view().is_none_or(|view| view.may_end(awaited)) {
            return Ok(());
        }
        tokio::select! {
            biased;
            Some(_) = async { Some(woken?.await) } => {}
            () = sleep(time_max) => {}
            cancelled = self.stopped() => return Err(cancelled),
        }
        precedence::give_way(self.is_holder).await;
        self.resumed = Instant::now();
        Ok(())
    }

    async fn sleep(&mut self, time: Duration) -> Result<(), Cancelled> {
        let signals = self.registration.signals.clone();
        tokio::select! {
            () = sleep(time) => Ok(()),
            () = signals.closing() => Err(Cancelled),
            cancelled = self.stopped() => Err(cancelled),
        }
    }

    async fn run_in_background<T: Send + 'static>(
        &mut self,
        pool: Workload,
        time_max: Duration,
        work: impl FnOnce(Option<Arc<View>>, Moment, Budget) -> T + Send + 'static,
    ) -> Result<T, Interruption> {
        let (front, stop) = (self.front.clone(), StopOnDrop::default());
        let is_stopped = stop.0.clone();
        let threads = front.background_threads[pool].clone();
        let (own_share, common_share) = match pool {
            Workload::Read => (self.role_threads.read.clone(), None),
            Workload::Write => (None, self.is_confined.then(|| front.confined_threads.clone())),
        };
        let acquire = async |share: Option<Arc<tokio::sync::Semaphore>>| Some(share?.acquire_owned().await);
        let usual = async move { (acquire(common_share).await, threads.acquire_owned().await) };
        let (own_spare, spares) = (self.role_threads.spare.clone(), front.spare_threads.clone());
        let spare = async move {
            sleep(SPARE_AFTER).await;
            (Some(own_spare.acquire_owned().await), spares.acquire_owned().await)
        };
        let waiting = self.registration.signals.caller.watch.waiting(Wait::Thread, None);
        let run = async move {
            let own_share = acquire(own_share).await;
            let (permits, is_spare) = tokio::select! {
                biased;
                permits = usual => (permits, false),
                permits = spare => (permits, true),
            };
            drop(waiting);
            let runtime = front.threads.first().clone();
            let work = move || {
                let (_permits, spare_run) = ((own_share, permits), is_spare.then(|| front.spare_core.enter()));
                let interrupted = || {
                    spare_run.iter().for_each(|run| run.pace());
                    is_stopped.load(Ordering::Relaxed)
                };
                let budget = Budget { units: u64::MAX, interrupted: &interrupted, sender: None };
                work(front.backend.view(), front.backend.now(), budget)
            };
            runtime.spawn_blocking(work).await.map_err(|_| Interruption::Panicked)
        };
        tokio::select! {
            done = run => done,
            () = sleep(time_max) => Err(Interruption::TimedOut),
            Cancelled = self.stopped() => Err(Interruption::Cancelled),
        }
    }

    fn start_coroutine<T: Send + 'static>(
        &mut self,
        work: impl FnOnce(&dyn Fn(T) -> bool) + Send + 'static,
    ) -> Option<Coroutine<T>> {
        self.front.coroutines.start(self.front.threads.first(), work)
    }

    #[inline]
    fn note_statement(&mut self, now: Moment) {
        if let Some(probe) = self.visitor.note_statement(now) {
            tokio::spawn(send_round(self.front.clone(), probe));
        }
    }

    fn enter(&mut self, kind: Wording, is_under_way: bool) -> bool {
        self.visitor.enter(|| self.front.backend.now(), kind, is_under_way)
    }

    async fn wait_at_door(&mut self, time_max: Option<Duration>) -> Result<bool, Cancelled> {
        let signals = &self.registration.signals;
        let _waiting = signals.caller.watch.waiting(Wait::Door, None);
        let is_let_in = tokio::select! {
            biased;
            is_let_in = poll_fn(|context| self.visitor.poll_turn(context)) => Ok(is_let_in),
            () = sleep(time_max.unwrap_or(Duration::MAX)) => Ok(false),
            () = signals.cancelled_or_revoked() => Err(Cancelled),
            () = self.socket.closed() => Err(Cancelled),
        };
        if !matches!(is_let_in, Ok(true)) {
            self.visitor.leave();
        }
        self.resumed = Instant::now();
        is_let_in
    }

    async fn submit(&mut self, request: Request) -> Submission {
        self.visitor.note_request(&request);
        self.is_holder = matches!(request.queueing, Some(Queueing::Join(..)));
        let Submitted { ticket, mut outcome } = self.front.backend.submit(request);
        self.registration.signals.set_ticket(Some(ticket));
        let (outcome, was_cancelled) = tokio::select! {
            biased;
            outcome = precedence::awaited(self.is_holder, &mut outcome) => (outcome, false),
            Cancelled = self.stopped() => {
                self.front.backend.cancel(ticket);
                (outcome.await, true)
            }
        };
        self.registration.signals.set_ticket(None);
        precedence::give_way(self.is_holder).await;
        self.resumed = Instant::now();
        let outcome = outcome.unwrap_or(Outcome::Unknown);
        if let Some(need) = self.visitor.note_outcome(self.front.backend.now(), &outcome) {
            tokio::spawn(beat(self.front.clone(), need));
        }
        Submission { outcome, was_cancelled }
    }

    async fn submit_within_timeout(&mut self, request: Request) -> Option<Submission> {
        let submission = timeout(request.timeout.unwrap_or(Duration::MAX), self.submit(request)).await;
        self.registration.signals.set_ticket(None);
        submission.ok()
    }

    fn submit_and_forget(&mut self, request: Request) {
        self.front.backend.submit(request);
    }

    fn announce_rows(&mut self, locker: LockerId, rows: Vec<Bytes>) {
        self.front.backend.announce_rows(locker, rows);
    }

    fn repeat(&mut self, request: Request, interval: Duration) -> JoinSet<()> {
        let backend = self.front.backend.clone();
        JoinSet::from_iter([async move {
            loop {
                sleep(interval).await;
                drop(backend.submit(request.clone()).outcome.await);
            }
        }])
    }

    fn start_lease(&mut self, index: &Validation) -> Lease {
        Lease::start(index.clone(), self.front.backend.clone())
    }

    fn lease_refusal(&self, lease: &Lease) -> Option<Refusal> {
        lease.refusal()
    }

    async fn end_lease(&mut self, mut lease: Lease, time_max: Option<Duration>) -> Option<Lease> {
        let has_ended = timeout(time_max.unwrap_or(Duration::MAX), lease.end()).await.is_ok();
        (!has_ended).then_some(lease)
    }

    fn note_running(&mut self, calls: &[Call], settings: &Settings, plan: &Plan) {
        self.ledger.begin(&self.registration, calls, settings, &plan.settings);
    }

    fn note_ran(&mut self, ran: &Ran) {
        if ran.answers.last().is_some_and(|answer| answer.tag == tidemark_sql::Tag::CreateIndex) {
            self.front.new_index.notify_one();
        }
        self.ledger.end(&self.registration, ran, &self.front.registry.statements);
    }

    fn note_transaction_over(&mut self) {
        self.ledger.forget(&self.registration);
        self.visitor.leave();
        self.is_holder = false;
    }

    fn record(&self, metric: Metric) {
        match metric {
            Metric::Committed { is_write, latency } => self.front.tally.count_commit(is_write, latency),
            Metric::Failed { is_write, code } => self.front.tally.count_error(is_write, code),
            Metric::Refused(refusal) => self.front.tally.count_blame(refusal),
        }
    }
}

async fn send_round(front: Arc<Front>, probe: Probe) {
    let mut next = Some(probe);
    while let Some(probe) = next {
        // It then goes behind those whose sockets have become ready, too.
        tokio::task::yield_now().await;
        let need;
        (next, need) = front.door.note_probe(front.backend.now(), probe);
        need.into_iter().for_each(|need| drop(tokio::spawn(beat(front.clone(), need))));
    }
}

/// Runs for as long as the door has a limit.
async fn beat(front: Arc<Front>, _: NeedsBeats) {
    loop {
        sleep(Door::BEAT).await;
        if !front.door.beat(front.backend.now()) {
            return;
        }
    }
}

pub fn wall_clock() -> Timestamp {
    let since_epoch = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    Timestamp::from_unix_micros(since_epoch.as_micros() as i64)
}

/// Whatever the client has sent since its last complete transaction has had no effect.
fn shutting_down() -> Hangup {
    SqlError::new(sqlstate::ADMIN_SHUTDOWN, "terminating connection due to administrator command").into()
}

fn role_dropped() -> Hangup {
    SqlError::new(sqlstate::INSUFFICIENT_PRIVILEGE, "terminating connection because its role has been dropped").into()
}

/// Tells a background thread to stop, however the session comes to lose interest in it.
#[derive(Default)]
struct StopOnDrop(Arc<AtomicBool>);

impl Drop for StopOnDrop {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}
