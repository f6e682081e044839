//! The node, as the front door sees it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tidemark_base::Moment;
use tidemark_core::{Input, Request, Ticket, View};
use tidemark_front::{Backend, Submitted};
use tokio::sync::{oneshot, watch};

use crate::clock;
use crate::mailbox::{Event, Mailbox};

/// Submissions wake the core at most this often. Under load it wakes about as often anyway, and they go along.
const SUBMIT_INTERVAL: Duration = Duration::from_millis(3);

pub struct NodeBackend {
    mailbox: Arc<Mailbox>,
    views: watch::Receiver<Option<Arc<View>>>,
    next_ticket: AtomicU64,
    submitted_at: AtomicU64,
}

impl NodeBackend {
    pub fn new(mailbox: Arc<Mailbox>, views: watch::Receiver<Option<Arc<View>>>) -> Self {
        Self { mailbox, views, next_ticket: AtomicU64::new(1), submitted_at: AtomicU64::new(0) }
    }
}

impl Backend for NodeBackend {
    fn views(&self) -> &watch::Receiver<Option<Arc<View>>> {
        &self.views
    }

    fn submit(&self, request: Request) -> Submitted {
        let ticket = Ticket(self.next_ticket.fetch_add(1, Ordering::Relaxed));
        let (reply, outcome) = oneshot::channel();
        let previous = Moment(self.submitted_at.swap(clock::now().0, Ordering::Relaxed));
        self.mailbox.post_by(previous + SUBMIT_INTERVAL, Event::Submit { ticket, request, reply });
        Submitted { ticket, outcome }
    }

    fn cancel(&self, ticket: Ticket) {
        self.mailbox.post(Event::Input(Input::Cancel(ticket)));
    }

    fn now(&self) -> Moment {
        clock::now()
    }
}
