//! How other threads reach the core thread. Posting costs a system call only if the core must be woken.
//!
//! Every event but a submission answers something that the core asked for, or comes from a task that waits for its
//! reply. So only submissions need a bound.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_base::{Moment, NodeId};
use tidemark_core::{Input, Outcome, Refusal, Request, SnapshotId, SnapshotPoint, Status, Ticket};
use tidemark_store::StagedSnapshot;
use tokio::sync::oneshot;

use crate::PeerStatus;
use crate::peer::{LinkFaults, Wire};
use crate::poller::Waker;

const EVENTS_MAX: usize = 1 << 16;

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
    SetFaults {
        faults: Arc<LinkFaults>,
        in_force: oneshot::Sender<()>,
    },
    Status(oneshot::Sender<(Status, Vec<PeerStatus>)>),
}

pub struct Mailbox {
    state: Mutex<State>,
    waker: Waker,
}

#[derive(Default)]
struct State {
    events: Vec<Event>,
    /// When the events must be looked at, if there are any that cannot wait.
    due: Option<Moment>,
    /// When the core will wake by itself, if it is asleep and nobody has woken it.
    asleep_until: Option<Moment>,
}

impl Mailbox {
    pub fn new(waker: Waker) -> Self {
        Self { state: Mutex::default(), waker }
    }

    pub fn post(&self, event: Event) {
        self.post_by(Moment(0), event);
    }

    /// Posts an event that can wait until `due`, and so may share a wake-up that comes anyway.
    pub fn post_by(&self, due: Moment, event: Event) {
        let mut state = self.state.lock();
        match event {
            Event::Submit { reply, .. } if state.events.len() >= EVENTS_MAX => {
                let _ = reply.send(Outcome::Refused(Refusal::Overloaded));
                return;
            }
            event => state.events.push(event),
        }
        state.due = Some(state.due.map_or(due, |earlier| earlier.min(due)));
        if state.asleep_until.take_if(|until| *until > due).is_some() {
            drop(state);
            self.waker.wake();
        }
    }

    pub async fn status(&self) -> (Status, Vec<PeerStatus>) {
        let (reply, status) = oneshot::channel();
        self.post(Event::Status(reply));
        status.await.expect("the core thread lasts as long as the process")
    }

    /// For the core, before it sleeps: how long it may, if it has nothing of its own to do before `wake_at`.
    pub fn fall_asleep(&self, now: Moment, wake_at: Moment) -> Duration {
        let mut state = self.state.lock();
        let until = state.due.map_or(wake_at, |due| due.min(wake_at));
        state.asleep_until = (until > now).then_some(until);
        until.since(now)
    }

    /// For the core, when it wakes. `events` must be empty.
    pub fn take(&self, events: &mut Vec<Event>) {
        let mut state = self.state.lock();
        (state.due, state.asleep_until) = (None, None);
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
        let event = || Event::Input(Input::HandOver);

        mailbox.post_by(Moment::MAX, event());
        assert_eq!(mailbox.fall_asleep(Moment(100), Moment(900)), Duration::from_micros(800));
        mailbox.post_by(Moment(1000), event());
        assert!(mailbox.state.lock().asleep_until.is_some());

        // Without the wake-up this would hang.
        mailbox.post(event());
        poller.wait(Duration::MAX, &mut Vec::new()).unwrap();
        assert_eq!(mailbox.fall_asleep(Moment(200), Moment(900)), Duration::ZERO);

        let mut events = Vec::new();
        mailbox.take(&mut events);
        assert_eq!(events.len(), 3);
    }
}
