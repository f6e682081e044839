//! How other threads reach the core thread. Posting costs a system call only if the core must be woken.
//!
//! Under load, waking is most of what the core does. So an event for which the core has [`Patience`] does not wake it.
//!
//! Every event but a submission answers something that the core asked for, or comes from a task that waits for its
//! reply. So only submissions need a bound.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tidemark_base::{Moment, NodeId, PlanSpec};
use tidemark_core::{Input, Outcome, Patience, Refusal, Request, SnapshotId, SnapshotPoint, Status, Ticket, Waits};
use tidemark_store::StagedSnapshot;
use tokio::sync::oneshot;

use crate::peer::{LinkFaults, Wire};
use crate::poller::Waker;
use crate::{PeerStatus, clock};

const EVENTS_MAX: usize = 1 << 16;
/// More submissions than this do not wait, or the leader could not run them all before it closes its next entry.
const HELD_SUBMISSIONS_MAX: usize = 20;
/// Rows that were found free wake the core at most this often. Until the other members have heard, they may find them free too.
const ANNOUNCE_INTERVAL: Duration = Duration::from_millis(1);

pub enum Event {
    Input(Input),
    Submit {
        ticket: Ticket,
        request: Request,
        reply: oneshot::Sender<Outcome>,
    },
    FreeSpace(u64),
    SnapshotStaged(SnapshotId, SnapshotPoint, StagedSnapshot),
    /// A peer has called, and has proved who it is.
    Accepted {
        peer: NodeId,
        wire: Wire,
    },
    /// Likewise, a peer that this node has dialed.
    Connected {
        peer: NodeId,
        wire: Wire,
    },
    DialFailed(NodeId),
    CredentialsReloaded {
        has_new_authority: bool,
    },
    SetFaults {
        faults: Arc<LinkFaults>,
        in_force: oneshot::Sender<()>,
    },
    /// Asks for the plan in force, and the one that the last change leads to.
    Plans(oneshot::Sender<(PlanSpec, Option<PlanSpec>)>),
    Status(oneshot::Sender<(Status, Vec<PeerStatus>)>),
    /// Asks whether a caller has the name of a member that another process is at work as.
    IsRival(NodeId, crate::peer::Process, oneshot::Sender<bool>),
    Leadership(oneshot::Sender<tidemark_core::Leadership>),
    Waits(std::sync::mpsc::Sender<Waits>),
}

/// When the driver next has something of its own to do, and what can wait meanwhile.
pub struct NextTurn {
    pub at: Moment,
    pub patience: Patience,
}

pub struct Mailbox {
    state: Mutex<State>,
    waker: Waker,
}

#[derive(Default)]
struct State {
    events: Vec<Event>,
    /// Which kinds of event there are among them.
    has_urgent: bool,
    has_sync: bool,
    /// They wait until `held_until`, so that they go to the leader in one message and run one after another.
    held_submissions: Vec<Event>,
    held_until: Option<Moment>,
    announced_at: Moment,
    /// What the core said when it last fell asleep.
    patience: Patience,
    /// When the core will wake by itself, if it is asleep, can be woken, and nobody has woken it.
    asleep_until: Option<Moment>,
}

impl State {
    /// When the events must be looked at.
    fn due(&self) -> Moment {
        let is_urgent = self.has_urgent || self.has_sync && !self.patience.sync_can_wait;
        if is_urgent { Moment(0) } else { self.held_until.unwrap_or(Moment::MAX) }
    }

    fn push(&mut self, event: Event) {
        match event {
            Event::Submit { reply, .. } if self.events.len() >= EVENTS_MAX => {
                return drop(reply.send(Outcome::Refused(Refusal::Overloaded)));
            }
            // Others may be queueing behind a request that takes part in a queue.
            Event::Submit { ref request, .. }
                if request.queueing.is_none() && self.held_submissions.len() < HELD_SUBMISSIONS_MAX =>
            {
                self.held_until.get_or_insert(self.patience.submit_by);
                return self.held_submissions.push(event);
            }
            Event::Input(Input::LogSynced(_)) => self.has_sync = true,
            Event::Input(Input::Applied(_)) | Event::FreeSpace(_) => {}
            Event::Input(Input::GrantedRows(..)) => {
                let due = std::mem::replace(&mut self.announced_at, clock::now()) + ANNOUNCE_INTERVAL;
                self.held_until = Some(self.held_until.map_or(due, |until| until.min(due)));
            }
            // It may cancel one of the submissions, and must then come after it.
            _ => {
                self.release_submissions();
                self.has_urgent = true;
            }
        }
        self.events.push(event);
    }

    fn release_submissions(&mut self) {
        self.held_until = None;
        self.events.append(&mut self.held_submissions);
    }
}

impl Mailbox {
    pub fn new(waker: Waker) -> Self {
        Self { state: Mutex::default(), waker }
    }

    pub fn post(&self, event: Event) {
        let mut state = self.state.lock();
        state.push(event);
        self.wake_by(state, Moment::MAX);
    }

    /// As [`Self::post`], but where that would wake the core at once, the caller takes a turn in its place.
    pub fn post_or_serve(&self, event: Event, take_turn: impl FnOnce() -> NextTurn) {
        let (mut state, mut wake_at) = (self.state.lock(), Moment::MAX);
        state.push(event);
        if state.asleep_until.is_some() && state.due() <= clock::now() {
            NextTurn { at: wake_at, patience: state.patience } = MutexGuard::unlocked(&mut state, take_turn);
        }
        self.wake_by(state, wake_at);
    }

    /// Has the core wake when the events are due, and no later than `latest`.
    fn wake_by(&self, mut state: MutexGuard<State>, latest: Moment) {
        let due = state.due().min(latest);
        if state.asleep_until.is_some_and(|until| until > due) {
            let wait = due.since(clock::now());
            state.asleep_until = (!wait.is_zero()).then_some(due);
            drop(state);
            self.waker.wake_after(wait);
        }
    }

    pub async fn is_rival(&self, peer: NodeId, caller: crate::peer::Process) -> bool {
        let (reply, answer) = oneshot::channel();
        self.post(Event::IsRival(peer, caller, reply));
        answer.await.expect("the core thread lasts as long as the process")
    }

    pub async fn status(&self) -> (Status, Vec<PeerStatus>) {
        let (reply, status) = oneshot::channel();
        self.post(Event::Status(reply));
        status.await.expect("the core thread lasts as long as the process")
    }

    /// For the core, before it sleeps: how long it may, if it has nothing of its own to do before `wake_at`.
    pub fn fall_asleep(&self, now: Moment, wake_at: Moment, patience: Patience) -> Duration {
        let mut state = self.state.lock();
        state.patience = patience;
        let until = if patience.is_deaf { wake_at } else { state.due().min(wake_at) };
        state.asleep_until = (until > now && !patience.is_deaf).then_some(until);
        until.since(now)
    }

    pub fn note_awake(&self) {
        self.state.lock().asleep_until = None;
    }

    /// For the start of a turn. `events` must be empty.
    pub fn take(&self, now: Moment, events: &mut Vec<Event>) {
        let mut state = self.state.lock();
        if state.held_until.is_some_and(|until| until <= now) {
            state.release_submissions();
        }
        (state.has_urgent, state.has_sync) = (false, false);
        std::mem::swap(&mut state.events, events);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::poller::Poller;

    #[test]
    fn the_core_never_sleeps_past_an_event_that_is_due() {
        let (poller, waker) = Poller::new().unwrap();
        let mailbox = Mailbox::new(waker);
        let patient = Patience { submit_by: Moment(500), sync_can_wait: true, ..Patience::default() };

        mailbox.post(Event::Input(Input::Applied(Default::default())));
        assert_eq!(mailbox.fall_asleep(Moment(100), Moment(900), patient), Duration::from_micros(800));
        mailbox.post(Event::Input(Input::LogSynced(1)));
        assert!(mailbox.state.lock().asleep_until.is_some());
        assert_eq!(mailbox.fall_asleep(Moment(100), Moment(900), Patience::default()), Duration::ZERO);
        assert_eq!(mailbox.fall_asleep(Moment(100), Moment(900), patient), Duration::from_micros(800));

        // Without the wake-up this would hang.
        mailbox.post(Event::Input(Input::HandOver));
        poller.wait(Duration::MAX, &mut Vec::new()).unwrap();
        assert_eq!(mailbox.fall_asleep(Moment(200), Moment(900), patient), Duration::ZERO);

        let mut events = Vec::new();
        mailbox.take(Moment(200), &mut events);
        assert_eq!(events.len(), 3);
    }

    #[test]
    fn a_turn_that_another_thread_takes_can_shorten_the_cores_sleep() {
        let (poller, waker) = Poller::new().unwrap();
        let (mailbox, synced) = (Mailbox::new(waker), || Event::Input(Input::LogSynced(1)));
        let (at, mut events) = (clock::now() + Duration::from_millis(20), Vec::new());
        mailbox.fall_asleep(clock::now(), Moment::MAX, Patience::default());
        mailbox.post_or_serve(synced(), || {
            mailbox.take(clock::now(), &mut events);
            NextTurn { at, patience: Patience::default() }
        });
        poller.wait(Duration::MAX, &mut Vec::new()).unwrap();
        assert!(events.len() == 1 && clock::now() >= at);

        mailbox.note_awake();
        mailbox.post_or_serve(synced(), || unreachable!("the core takes its own turn"));
        assert_eq!(mailbox.fall_asleep(clock::now(), Moment::MAX, Patience::default()), Duration::ZERO);
    }

    #[test]
    fn a_submission_wakes_the_core_when_its_patience_ends() {
        let (poller, waker) = Poller::new().unwrap();
        let mailbox = Mailbox::new(waker);
        for _ in 0..2 {
            let submit_by = clock::now() + Duration::from_millis(20);
            mailbox.fall_asleep(clock::now(), Moment::MAX, Patience { submit_by, ..Patience::default() });
            let request = Request::default();
            mailbox.post(Event::Submit { ticket: Ticket(1), request, reply: oneshot::channel().0 });
            poller.wait(Duration::MAX, &mut Vec::new()).unwrap();
            assert!(clock::now() >= submit_by);
            let mut events = Vec::new();
            mailbox.take(clock::now(), &mut events);
            assert_eq!(events.len(), 1);
        }
    }
}
