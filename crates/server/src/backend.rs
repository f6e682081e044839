//! The node, as the front door sees it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use tidemark_base::Moment;
use tidemark_core::{Input, LockerId, Request, Ticket, View};
use tidemark_front::{Backend, Submitted};
use tokio::sync::{oneshot, watch};

use crate::clock;
use crate::mailbox::{Event, Mailbox};

pub struct NodeBackend {
    mailbox: Arc<Mailbox>,
    views: watch::Receiver<Option<Arc<View>>>,
    next_ticket: AtomicU64,
}

impl NodeBackend {
    pub fn new(mailbox: Arc<Mailbox>, views: watch::Receiver<Option<Arc<View>>>) -> Self {
        Self { mailbox, views, next_ticket: AtomicU64::new(1) }
    }
}

impl Backend for NodeBackend {
    fn views(&self) -> &watch::Receiver<Option<Arc<View>>> {
        &self.views
    }

    fn submit(&self, request: Request) -> Submitted {
        let ticket = Ticket(self.next_ticket.fetch_add(1, Ordering::Relaxed));
        let (reply, outcome) = oneshot::channel();
        self.mailbox.post(Event::Submit { ticket, request, reply });
        Submitted { ticket, outcome }
    }

    fn cancel(&self, ticket: Ticket) {
        self.mailbox.post(Event::Input(Input::Cancel(ticket)));
    }

    fn announce_rows(&self, locker: LockerId, rows: Vec<Bytes>) {
        self.mailbox.post(Event::Input(Input::GrantedRows(locker, rows)));
    }

    fn now(&self) -> Moment {
        clock::now()
    }
}
