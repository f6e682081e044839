//! What the front door needs from the node behind it.

use std::sync::Arc;

use bytes::Bytes;
use tidemark_base::{Access, Moment, NodeId, Position, Workload};
use tidemark_core::{Attempt, Budget, Freshness, Leadership, LockerId, Outcome, ReadRequest, Request, Ticket, View};
use tidemark_sql::Error;
use tidemark_value::SqlError;
use tokio::sync::{oneshot, watch};

use tidemark_executor::Program;

use crate::{Inquiry, NodeReport, WaitingReads};

/// A running node. No method may block.
pub trait Backend: Send + Sync + 'static {
    /// The newest published view, which is `None` until the node has caught up.
    fn views(&self) -> &watch::Receiver<Option<Arc<View>>>;

    /// Those that are to be woken by the views that follow. Without this, a read only tries again after a while.
    fn waiting_reads(&self) -> Option<&WaitingReads> {
        None
    }

    /// Hands a transaction that can write to the node.
    fn submit(&self, request: Request) -> Submitted;

    /// Asks that a request be refused if it has not run yet. Its outcome still arrives.
    fn cancel(&self, ticket: Ticket);

    /// Passes on [`tidemark_core::Input::GrantedRows`]. It only saves retries, so a node may ignore it.
    fn announce_rows(&self, _: LockerId, _: Vec<Bytes>) {}

    /// Asks a node of this site about its connections. The sender is dropped if that does not answer soon, or cannot be asked.
    fn inquire(&self, _: NodeId, _: Inquiry) -> oneshot::Receiver<NodeReport> {
        oneshot::channel().1
    }

    /// Asks which node leads the site. The sender is dropped if the node cannot be asked.
    fn leadership(&self) -> oneshot::Receiver<Leadership> {
        oneshot::channel().1
    }

    /// The time on the clock that drives the node.
    fn now(&self) -> Moment;
}

impl dyn Backend {
    pub(crate) fn view(&self) -> Option<Arc<View>> {
        self.views().borrow().clone()
    }

    /// One try at a small read for the node's own purposes, which has no budget. None until the node has caught up.
    pub(crate) fn read<T>(
        &self,
        request: ReadRequest,
        read: impl Fn(&mut dyn Access) -> Result<T, Error>,
    ) -> Option<Attempt<Result<T, SqlError>>> {
        let unlimited = Budget { units: u64::MAX, interrupted: &|| false, sender: None };
        Some(self.view()?.read(self.now(), request, unlimited, &mut |access| Error::apart(read(access))))
    }

    /// What `list` finds in the catalog: nothing, if it cannot tell just now.
    pub(crate) fn list<T>(&self, list: fn(&mut dyn Access) -> Result<Vec<T>, Error>) -> Vec<T> {
        self.read_newest(list).map(|(found, _)| found).unwrap_or_default()
    }

    /// What `read` finds in the catalog as this node has it, and at which position. None if it cannot tell just now.
    pub(crate) fn read_newest<T>(&self, read: impl Fn(&mut dyn Access) -> Result<T, Error>) -> Option<(T, Position)> {
        let request = ReadRequest {
            began: self.now(),
            freshness: Freshness::default(),
            previous: Position::MIN,
            workload: Workload::Read,
        };
        let Some(Attempt::Answered(answer)) = self.read(request, read) else { return None };
        let found = answer.value.inspect_err(|error| tracing::warn!(%error, "cannot read the catalog")).ok()?;
        Some((found, answer.position))
    }

    /// Runs a transaction of the node's own.
    pub(crate) async fn run(&self, program: &Program) -> Outcome {
        self.submit(tidemark_session::request_for(program)).outcome.await.unwrap_or(Outcome::Unknown)
    }
}

/// A request on its way.
pub struct Submitted {
    pub ticket: Ticket,
    /// A sender that is dropped unused means [`Outcome::Unknown`].
    pub outcome: oneshot::Receiver<Outcome>,
}
