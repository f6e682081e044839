//! A real [`Session`] on a simulated node: the other implementation of [`Host`], beside the server's.
//!
//! The session is a future. The simulation fills in its [`Port`], polls it, and then carries out what it has left there.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use tidemark_base::Moment;
use tidemark_base::Workload;
use tidemark_core::{Awaited, Budget, LockerId, Outcome, Refusal, Request, View};
use tidemark_session::door::{Door, NeedsBeats, Probe, Visitor};
use tidemark_session::protocol::{Frame, Hangup};
use tidemark_session::{Cancelled, Host, Interruption, Login, Metric, Session, Shared, Submission};
use tidemark_sql::Validation;
use tidemark_sql::activity::{Listing, Signal, Topic};
use tidemark_value::Timestamp;

use super::background::{Lease, LeaseState};
use crate::dice::Dice;

pub struct SimulatedSession {
    pub port: Rc<RefCell<Port>>,
    future: Pin<Box<dyn Future<Output = Hangup>>>,
}

/// All that passes between a session and the simulation.
pub struct Port {
    pub now: Moment,
    pub view: Option<Arc<View>>,
    pub from_client: VecDeque<Frame>,
    pub has_cancel_request: bool,
    /// Of the request that the session is waiting for.
    pub outcome: Option<Outcome>,
    pub to_client: Vec<u8>,
    pub effects: Vec<Effect>,
    /// The chance that a transaction is refused as overload, although the door would let it in.
    pub shedding: f64,
    /// Whether it goes ahead of any line at the door, to show what the site could do without one.
    pub goes_first: bool,
    /// Has it polled again, when its turn at the door has come.
    pub waker: Waker,
    dice: Dice,
}

/// What a session asks of its node.
pub enum Effect {
    AnnounceRows(LockerId, Vec<Bytes>),
    Submit {
        request: Request,
        awaits_outcome: bool,
    },
    /// Cancels the request that it is waiting for.
    Cancel,
    PollAt(Moment),
    Probe(Probe),
    Beat(NeedsBeats),
    RanInBackground,
    KeepLease(Lease),
    /// It sleeps until there is memory for its statement, or an advisory lock or a validated index.
    Slept,
    /// It was refused as overload by chance.
    WasShed,
}

struct SimulatedHost(Rc<RefCell<Port>>, Visitor, AtDoor);

/// Why a transaction has failed to enter.
enum AtDoor {
    IsInLine,
    IsShed,
}

impl SimulatedSession {
    pub fn new((shared, door): (Arc<Shared>, Arc<Door>), login: Login, seed: u64) -> Self {
        let port = Rc::new(RefCell::new(Port {
            now: Moment(0),
            view: None,
            from_client: VecDeque::new(),
            has_cancel_request: false,
            outcome: None,
            to_client: Vec::new(),
            effects: Vec::new(),
            shedding: 0.005,
            goes_first: false,
            waker: Waker::noop().clone(),
            dice: Dice::new(seed),
        }));
        let visitor = Visitor::new(door, login.identity.as_ref().map(|identity| identity.serial));
        let mut session = Session::new(SimulatedHost(port.clone(), visitor, AtDoor::IsInLine), shared, login);
        Self { port, future: Box::pin(async move { session.run().await.0 }) }
    }

    /// Runs it until it must wait. Gives the reason if it has ended instead.
    pub fn poll(&mut self) -> Poll<Hangup> {
        let waker = self.port.borrow().waker.clone();
        self.future.as_mut().poll(&mut Context::from_waker(&waker))
    }
}

impl SimulatedHost {
    async fn until<T>(&self, mut is_ready: impl FnMut(&mut Port) -> Option<T>) -> T {
        poll_fn(|_| is_ready(&mut self.0.borrow_mut()).map_or(Poll::Pending, Poll::Ready)).await
    }

    fn up_to(&self, limit: Duration) -> Duration {
        self.0.borrow_mut().dice.up_to(limit)
    }

    fn ask(&self, effect: Effect) {
        self.0.borrow_mut().effects.push(effect);
    }
}

impl Host for SimulatedHost {
    type Lease = Lease;
    type Repetition = ();

    fn now(&self) -> Moment {
        self.0.borrow().now
    }

    fn wall_clock(&self) -> Timestamp {
        Timestamp::from_unix_micros(self.now().0.cast_signed())
    }

    fn process_id(&self) -> u32 {
        1
    }

    fn termination(&self) -> Option<Hangup> {
        None
    }

    /// No client here can see another, and so none has any to signal.
    async fn list(&mut self, _: Topic) -> Result<Arc<Listing>, Cancelled> {
        Ok(Arc::default())
    }

    async fn signal(&mut self, _: &std::collections::BTreeSet<Signal>) -> tidemark_value::Result<()> {
        Ok(())
    }

    fn random(&mut self) -> u64 {
        self.0.borrow_mut().dice.seed()
    }

    fn next_message(&mut self) -> Result<Option<Frame>, Hangup> {
        Ok(self.0.borrow_mut().from_client.pop_front())
    }

    fn are_next(&self, messages: &[(u8, &[u8])]) -> bool {
        let port = self.0.borrow();
        let next = port.from_client.iter().take(messages.len());
        next.map(|frame| (frame.tag, &frame.body[..])).eq(messages.iter().copied())
    }

    async fn has_input_within(&mut self, _: Duration) -> bool {
        !self.0.borrow().from_client.is_empty()
    }

    fn skip(&mut self, messages: &[(u8, &[u8])]) {
        self.0.borrow_mut().from_client.drain(..messages.len());
    }

    /// No client here is idle for as long as a session's limit.
    async fn receive(&mut self, _: Option<Duration>, _: bool) -> Result<bool, Hangup> {
        self.until(|port| (!port.from_client.is_empty()).then_some(Ok(true))).await
    }

    async fn send(&mut self, bytes: &mut Vec<u8>) -> Result<(), Hangup> {
        self.0.borrow_mut().to_client.append(bytes);
        Ok(())
    }

    fn take_cancel_request(&mut self) -> bool {
        std::mem::take(&mut self.0.borrow_mut().has_cancel_request)
    }

    async fn yield_now(&mut self) {}

    fn view(&self) -> Option<Arc<View>> {
        self.0.borrow().view.clone()
    }

    /// Views come every few milliseconds, and a session that is woken before one has come just waits again.
    async fn await_view(&mut self, _: Option<&Arc<View>>, time_max: Duration) -> Result<(), Cancelled> {
        self.sleep(self.up_to(time_max).max(Duration::from_millis(1))).await
    }

    async fn await_copy(&mut self, awaited: Awaited, time_max: Duration) -> Result<(), Cancelled> {
        let end = self.now() + time_max;
        loop {
            self.await_view(None, end.since(self.now()).min(Duration::from_millis(20))).await?;
            if self.now() >= end || self.view().is_none_or(|view| view.may_end(awaited)) {
                return Ok(());
            }
        }
    }

    async fn sleep(&mut self, time: Duration) -> Result<(), Cancelled> {
        let end = self.now() + time;
        self.ask(Effect::Slept);
        self.ask(Effect::PollAt(end));
        self.until(|port| match std::mem::take(&mut port.has_cancel_request) {
            true => Some(Err(Cancelled)),
            false => (port.now >= end).then_some(Ok(())),
        })
        .await
    }

    async fn run_in_background<T: Send + 'static>(
        &mut self,
        _: Workload,
        time_max: Duration,
        work: impl FnOnce(Option<Arc<View>>, Moment, Budget) -> T + Send + 'static,
    ) -> Result<T, Interruption> {
        let delay = self.up_to(Duration::from_millis(50));
        self.sleep(delay.min(time_max)).await.map_err(|Cancelled| Interruption::Cancelled)?;
        if delay > time_max {
            return Err(Interruption::TimedOut);
        }
        self.ask(Effect::RanInBackground);
        Ok(work(self.view(), self.now(), Budget { units: u64::MAX, interrupted: &|| false, sender: None }))
    }

    fn note_statement(&mut self, now: Moment) {
        if let Some(probe) = self.1.note_statement(now) {
            self.ask(Effect::Probe(probe));
        }
    }

    fn enter(&mut self, kind: tidemark_session::door::Wording, is_under_way: bool) -> bool {
        let Port { dice, shedding, now, goes_first, .. } = &mut *self.0.borrow_mut();
        let is_shed = !is_under_way && self.1.is_outside() && dice.chance(*shedding);
        self.2 = if is_shed { AtDoor::IsShed } else { AtDoor::IsInLine };
        !is_shed && self.1.enter(|| *now, kind, is_under_way || *goes_first)
    }

    async fn wait_at_door(&mut self, time_max: Option<Duration>) -> Result<bool, Cancelled> {
        if let AtDoor::IsShed = self.2 {
            self.ask(Effect::WasShed);
            return Ok(false);
        }
        let end = time_max.map(|time_max| self.now() + time_max);
        end.into_iter().for_each(|end| self.ask(Effect::PollAt(end)));
        let is_let_in = poll_fn(|context| match (self.1.poll_turn(context), &mut *self.0.borrow_mut()) {
            (Poll::Ready(is_let_in), _) => Poll::Ready(Ok(is_let_in)),
            (_, port) if end.is_some_and(|end| port.now >= end) => Poll::Ready(Ok(false)),
            (_, port) => match std::mem::take(&mut port.has_cancel_request) {
                true => Poll::Ready(Err(Cancelled)),
                false => Poll::Pending,
            },
        })
        .await;
        if !matches!(is_let_in, Ok(true)) {
            self.1.leave();
        }
        is_let_in
    }

    async fn submit(&mut self, request: Request) -> Submission {
        self.1.note_request(&request);
        self.ask(Effect::Submit { request, awaits_outcome: true });
        let mut was_cancelled = false;
        let outcome = self.until(|port| {
            if port.outcome.is_none() && std::mem::take(&mut port.has_cancel_request) {
                was_cancelled = true;
                port.effects.push(Effect::Cancel);
            }
            port.outcome.take()
        });
        let outcome = outcome.await;
        if let Some(need) = self.1.note_outcome(self.now(), &outcome) {
            self.ask(Effect::Beat(need));
        }
        Submission { outcome, was_cancelled }
    }

    async fn submit_within_timeout(&mut self, request: Request) -> Option<Submission> {
        Some(self.submit(request).await)
    }

    fn submit_and_forget(&mut self, request: Request) {
        self.ask(Effect::Submit { request, awaits_outcome: false });
    }

    fn announce_rows(&mut self, locker: LockerId, rows: Vec<Bytes>) {
        self.ask(Effect::AnnounceRows(locker, rows));
    }

    fn repeat(&mut self, _: Request, _: Duration) {}

    fn start_lease(&mut self, index: &Validation) -> Lease {
        let lease = LeaseState::new(index.clone());
        self.ask(Effect::KeepLease(lease.clone()));
        lease
    }

    fn lease_refusal(&self, lease: &Lease) -> Option<Refusal> {
        lease.borrow().refusal()
    }

    async fn end_lease(&mut self, lease: Lease, time_max: Option<Duration>) -> Option<Lease> {
        lease.borrow_mut().is_given_up = true;
        let began = self.now();
        while !lease.borrow().has_ended {
            if time_max.is_some_and(|time_max| self.now() >= began + time_max) {
                return Some(lease);
            }
            let next = self.now() + Duration::from_millis(20);
            self.ask(Effect::PollAt(next));
            self.until(|port| (port.now >= next).then_some(())).await;
        }
        None
    }

    fn record(&self, _: Metric) {}

    fn note_transaction_over(&mut self) {
        self.1.leave();
    }
}
