//! The node, as the front door sees it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use tidemark_base::{Moment, NodeId};
use tidemark_core::{Input, Leadership, LockerId, Request, Ticket, View};
use tidemark_front::{Backend, Inquiry, NodeReport, Submitted, WaitingReads};
use tokio::sync::{oneshot, watch};

use crate::clock;
use crate::mailbox::{Event, Mailbox};
use crate::peer::Switchboard;

pub struct NodeBackend {
    mailbox: Arc<Mailbox>,
    views: watch::Receiver<Option<Arc<View>>>,
    waiting_reads: Arc<WaitingReads>,
    switchboard: Arc<Switchboard>,
    next_ticket: AtomicU64,
}

impl NodeBackend {
    pub fn new(
        mailbox: Arc<Mailbox>,
        views: watch::Receiver<Option<Arc<View>>>,
        waiting_reads: Arc<WaitingReads>,
        switchboard: Arc<Switchboard>,
    ) -> Self {
        Self { mailbox, views, waiting_reads, switchboard, next_ticket: AtomicU64::new(1) }
    }
}

impl Backend for NodeBackend {
    fn views(&self) -> &watch::Receiver<Option<Arc<View>>> {
        &self.views
    }

    fn waiting_reads(&self) -> Option<&WaitingReads> {
        Some(&self.waiting_reads)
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

    fn inquire(&self, node: NodeId, inquiry: Inquiry) -> oneshot::Receiver<NodeReport> {
        self.switchboard.inquire(node, inquiry)
    }

    fn leadership(&self) -> oneshot::Receiver<Leadership> {
        let (reply, leadership) = oneshot::channel();
        self.mailbox.post(Event::Leadership(reply));
        leadership
    }

    fn now(&self) -> Moment {
        clock::now()
    }
}
