//! The contract between a [`crate::Node`] and whatever drives it.
//!
//! The driver's loop is: pass every input that is ready to `handle`, call `poll` once, carry out the outputs, and
//! sleep until the next input or `wake_at`. The more inputs go before one `poll`, the larger the batches.

use std::sync::Arc;

use tidemark_base::{Executor, Moment, NodeId, Plan, Tick};

use crate::{
    AsideJob, AsideResult, Batch, Log, LogIndex, LogWrite, LostLog, Message, Outcome, Request, Store, Term, Ticket,
    Tuning, View,
};

/// All that a node starts from.
pub struct Setup {
    pub plan: Arc<Plan>,
    pub node: NodeId,
    pub tuning: Tuning,
    /// Must differ at every start: it also tells this run of the node from all earlier ones.
    pub seed: u64,
    /// Members of this site that an operator has declared gone for good. A restart does not wait to hear from them.
    pub lost_members: Vec<u8>,
    /// An operator's consent that the site goes on without committed entries, unless it has since passed this term.
    pub accepted_loss: Option<Term>,
    pub executor: Arc<dyn Executor>,
    /// All that both disks hold at the start must be durable.
    pub store: Arc<dyn Store>,
    pub log: Arc<dyn Log>,
    pub now: Moment,
    /// The wall clock at `now`.
    pub wall: Tick,
}

pub enum Input {
    /// Messages may be lost, repeated or reordered.
    Message {
        from: NodeId,
        message: Message,
    },
    /// The connection from a node was closed at its end. A hint that shortens a failover.
    Disconnected(NodeId),
    /// Gets exactly one outcome, in [`Output::Answer`] or in [`Apply::outcomes`].
    Submit {
        ticket: Ticket,
        request: Request,
    },
    /// Asks that a request be refused if it has not run yet.
    Cancel(Ticket),
    /// Every [`LogWrite`] up to this number is durable.
    LogSynced(u64),
    /// Every [`Apply`] up to this index has been carried out. Not urgent: it may wait for the next other input.
    Applied(LogIndex),
    /// The store would hold every batch up to this index after a power cut.
    Flushed(LogIndex),
    /// The snapshot that was asked for is now the node's store, durably. Before swapping it in, the driver must have
    /// carried out every earlier [`Apply`], and checked [`crate::Node::wants_snapshot`].
    SnapshotInstalled(Arc<dyn Store>),
    /// The snapshot that was asked for could not be had, or was no longer wanted.
    SnapshotFailed,
    AsideFinished(AsideResult),
    /// Whether the disk is too nearly full to take more writes from clients.
    DiskFull(bool),
    /// This node started empty because its data was damaged, and still keeps that data. Must come before any poll.
    DataSetAside(LostLog),
    /// The wall clock, read just before `now`. It needs no poll. The more often, the more exact are reported lags.
    WallClock(Tick),
    /// The node is about to stop: it should let another lead.
    HandOver,
    /// The node leaves its site's Raft group for good. End the process once [`crate::Status::has_stopped`].
    Stop,
}

pub enum Output {
    Send {
        to: NodeId,
        message: Message,
    },
    /// To be carried out in order.
    WriteLog(LogWrite),
    /// To be carried out in order.
    Apply(Apply),
    Answer {
        ticket: Ticket,
        outcome: Outcome,
    },
    /// Make the store durable, so that the log can be trimmed, and then report [`Input::Flushed`].
    Flush,
    /// This node is too far behind for the log. Copy the whole store of `from`, and then report the result.
    FetchSnapshot {
        from: NodeId,
    },
    /// Run this on another thread, and then report [`Input::AsideFinished`].
    RunAside(AsideJob),
}

/// The effects of committed entries. Write the batch, then publish the view, then give out the outcomes.
pub struct Apply {
    pub batch: Batch,
    /// `None` until the node has caught up: it must not answer reads before.
    pub view: Option<Arc<View>>,
    pub outcomes: Vec<(Ticket, Outcome)>,
}
