//! What the front door needs from the node behind it.

use std::sync::Arc;

use tidemark_base::Moment;
use tidemark_core::{Outcome, Request, Ticket, View};
use tokio::sync::{oneshot, watch};

/// A running node. No method may block.
pub trait Backend: Send + Sync + 'static {
    /// The newest published view, which is `None` until the node has caught up.
    fn views(&self) -> &watch::Receiver<Option<Arc<View>>>;

    /// Hands a transaction that can write to the node.
    fn submit(&self, request: Request) -> Submitted;

    /// Asks that a request be refused if it has not run yet. Its outcome still arrives.
    fn cancel(&self, ticket: Ticket);

    /// The time on the clock that drives the node.
    fn now(&self) -> Moment;
}

/// A request on its way.
pub struct Submitted {
    pub ticket: Ticket,
    /// A sender that is dropped unused means [`Outcome::Unknown`].
    pub outcome: oneshot::Receiver<Outcome>,
}
