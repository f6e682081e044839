//! The contract between a [`crate::Node`] and whatever drives it.
//!
//! The driver's loop is: pass every input that is ready to `handle`, call `poll` once, carry out the outputs, and
//! sleep until the next input or `wake_at`. The more inputs go before one `poll`, the larger the batches.
//!
//! A driver decides nothing about its disks. It does what the outputs say, and reports what came of it:
//!
//! | a read or write gives | the driver |
//! | --- | --- |
//! | [`DiskError::Full`] | reports [`Input::DiskFull`], and tries the same write again until it succeeds |
//! | [`DiskError::Corrupt`], from the store | reports [`Input::Damaged`]. After a batch has failed so, it drops every later [`Apply`] until it has replaced the store |
//! | any other error, or one from the node itself | drops the node, and does as [`crate::Remedy::of`] says |

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::{Executor, Format, Formats, Moment, NodeId, Plan, Tick};
use tidemark_wire::client::LockerId;
use tidemark_wire::message::{Body, Keepsake};

#[cfg(doc)]
use crate::DiskError;
use crate::{
    BackgroundJob, BackgroundResult, Batch, CheckRequest, Damage, DigestJob, DigestResult, LateTables, Log, LogIndex,
    LogWrite, LostLog, Outcome, Part, Request, SnapshotEvent, SnapshotId, Store, Term, Ticket, Tuning, View, WriteKind,
};

/// A message between two nodes. Drivers only carry it.
#[derive(Clone, Debug, Encode, Decode)]
#[cbor(transparent)]
pub struct Message(pub(crate) Body);

impl Message {
    /// Whether it tells the time, by a node that has no doubt of that.
    pub fn has_sure_time(&self) -> bool {
        match &self.0 {
            Body::Ping(ping) => ping.is_time_provisional.or(ping.has_time_gap).is_none(),
            Body::Member { time, has_time_gap, .. } => time.is_some() && has_time_gap.is_none(),
            _ => false,
        }
    }

    /// A word for counting messages by.
    pub fn kind(&self) -> &'static str {
        match self.0 {
            Body::Ping(_) => "pings",
            Body::Packet(_) => "packets",
            Body::Survey(_) | Body::Detoured(_) => "probes",
            Body::Compare(_) => "comparisons",
            _ => "others",
        }
    }

    /// If it is a packet: its writer, and the sum of its marks, which rises when any of those does.
    pub fn marks(&self) -> Option<(tidemark_base::SiteId, u128)> {
        let Body::Packet(packet) = &self.0 else { return None };
        let marks = [packet.marks.late, packet.marks.summary, packet.marks.early];
        Some((packet.writer, marks.map(|mark| u128::from(mark.0)).iter().sum()))
    }

    /// Whether it should pass larger messages that were sent before it. These measure the link, or show that it is up.
    pub fn may_overtake(&self) -> bool {
        match &self.0 {
            Body::Detoured(detoured) => !matches!(detoured.cargo, tidemark_wire::detour::Cargo::Sealed(_)),
            body => matches!(body, Body::Ping(_) | Body::StandIn { .. } | Body::Survey(_)),
        }
    }

    /// Its first sender and its last receiver, if it is on a detour. An injected cut may hold for those too.
    pub fn detour_ends(&self) -> Option<(NodeId, NodeId)> {
        let Body::Detoured(detoured) = &self.0 else { return None };
        Some((*detoured.way.first()?, *detoured.way.last()?))
    }
}

/// All that a node starts from.
pub struct Setup {
    /// From the cluster file. Once the site has a log, the placement in force is the one in that.
    pub plan: Arc<Plan>,
    pub node: NodeId,
    pub tuning: Tuning,
    pub formats: Formats,
    /// Must differ at every start: it also tells this run of the node from all earlier ones.
    pub seed: u64,
    /// Members of this site that an operator has declared gone for good. A restart does not wait to hear from them.
    pub lost_members: Vec<u8>,
    /// An operator's consent that the site goes on without committed entries, unless it has since passed this term.
    pub accepted_loss: Option<Term>,
    pub executor: Arc<dyn Executor>,
    /// Absent if nodes have no certificates. Any node can then pass for any other, so a signature would prove nothing.
    pub notary: Option<Arc<dyn crate::Notary>>,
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
    /// A node of a site that this one does not know has called, with the cluster's secret. Only a leader acts on it.
    StrangerCalled(tidemark_base::SiteId, Keepsake),
    /// Proposes to all sites that they write these tables in their late lanes. Only a leader acts on it, and a choice that
    /// the sites make later from their traffic replaces it.
    ChooseLanes(LateTables),
    /// An operator wants the cluster to go by this plan, whose placement's number must be above that of every earlier
    /// change. Only a leader acts on it. [`crate::Status::placement`] shows how that goes.
    ChangePlan(Arc<Plan>),
    /// The same for the next change of a retirement, which the leader works out.
    Retire(Arc<tidemark_base::RetirementRequest>),
    /// The driver has checked that it is the operator's. Only a leader acts on it.
    Appoint(tidemark_base::Appointment),
    /// An operator wants writes to go on without this eager peer. Only a leader acts on it, and only while the peer is silent.
    Suspend(tidemark_base::SiteId),
    /// An operator says that the site's disks are current and that it has not been retired, so it may take writes after a restart.
    Resume,
    /// An operator wants this format in force. Only the leader of an admin site acts on it, and only if its program knows it.
    Upgrade(Format),
    /// Gets exactly one outcome, in [`Output::Answer`] or in [`Apply::outcomes`].
    Submit {
        ticket: Ticket,
        request: Request,
    },
    /// A block has been given rows that this node found free. See [`crate::View::claim_rows`].
    GrantedRows(LockerId, Vec<Bytes>),
    /// Asks that a request be refused if it has not run yet.
    Cancel(Ticket),
    /// Every [`LogWrite`] up to this number is durable.
    LogSynced(u64),
    /// [`Output::WithdrawStop`] is durable.
    StopWithdrawn,
    /// The oldest open [`Apply`], whose batch has this index, has been carried out. Not urgent: it may wait for the next
    /// other input.
    Applied(LogIndex),
    /// Every [`Output::Flush`] up to this number has been carried out.
    Flushed(u64),
    /// How the fetch of a snapshot is going.
    Snapshot(SnapshotId, SnapshotEvent),
    /// The answer to [`Output::ReplaceStore`]: this is now the node's store, durably.
    StoreReplaced(Arc<dyn Store>),
    BackgroundFinished(BackgroundResult),
    Digested(DigestResult),
    /// An operator wants the site's copies compared now. [`crate::Status::comparison`] shows how that goes.
    Check(CheckRequest),
    /// The bytes that are free on the disk. To be reported about twice a second.
    FreeSpace(u64),
    /// A write of this kind was refused for lack of room, and is being tried again.
    DiskFull(WriteKind),
    /// A checksum has failed, on any thread. Damage to a store must not be reported after its [`Input::StoreReplaced`].
    Damaged {
        damage: Damage,
        reason: String,
    },
    /// This node started empty because its data was damaged, and still keeps that data. Must come before any poll.
    DataSetAside(LostLog),
    /// This node still keeps a damaged store from before it started. Must come before any poll.
    StoreSetAside,
    /// The continuous backup, if there is one, needs the log from this entry on. It is kept as for a member that is away.
    BackupNeeds(Option<LogIndex>),
    /// The wall clock, read just before `now`. It needs no poll. The more often, the more exact are reported lags.
    WallClock(Tick),
    /// The load has changed. A node starts by assuming none.
    Load(Load),
    /// The node is about to stop: it should let another lead.
    HandOver,
    /// The node leaves its site's Raft group for good. End the process once [`crate::Status::has_stopped`].
    Stop,
}

/// How hard a node is working. It decides only how the node trades CPU against waiting.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Load {
    /// The node's own thread has little time to spare, so other threads should do what they can of its work.
    pub is_thread_busy: bool,
    /// Clients are waiting for the machine's cores. Fewer and larger log entries then save more time than they cost.
    pub is_crowded: bool,
    /// How long a leader among many sites should gather its work for, so that the machine keeps up. It is zero while that does anyway.
    pub cycle: Duration,
}

impl Load {
    pub(crate) fn is_short_of_cores(self) -> bool {
        self.is_crowded || !self.cycle.is_zero()
    }
}

/// Which inputs can wait for a wake-up that comes anyway. A driver may ignore this: it only saves work.
#[derive(Clone, Copy, Debug, Default)]
pub struct Patience {
    /// An ordinary request that is submitted by this moment gets into the same log entry as one that is submitted at once.
    pub submit_by: Moment,
    /// Whether [`Input::LogSynced`] is of no use until some other input has come.
    pub sync_can_wait: bool,
    /// Whether the [`LogWrite`]s that have not been begun can wait until after the next poll, to share a sync with more.
    pub log_can_wait: bool,
    /// How long messages to and from other sites can wait.
    pub other_sites: Duration,
    /// Whether no client would wait while those are dealt with sooner, in a turn that has come for another reason.
    pub is_quiet: bool,
    /// When the next of a resting leader's cycles begins. All that has come by then should be passed in before it is polled.
    pub cycle_ends: Option<Moment>,
    /// Whether every input can wait for that.
    pub is_deaf: bool,
}

pub enum Output {
    Send {
        to: NodeId,
        message: Message,
    },
    /// To be carried out in order.
    WriteLog(LogWrite),
    /// Have the log name no keeper of the last graceful stop, ahead of any write that waits for room. If that can be done, report
    /// [`Input::StopWithdrawn`].
    WithdrawStop,
    /// To be carried out in order.
    Apply(Apply),
    Answer {
        ticket: Ticket,
        outcome: Outcome,
    },
    /// Give out now the outcomes of every open [`Apply`]. They have committed, and the store may take hours.
    ReleaseOutcomes,
    /// The store cannot be trusted. Withdraw the published view, and publish none of those of the open [`Apply`]s. Then
    /// give out their outcomes.
    WithdrawView,
    /// Make durable every batch that has been reported as applied, and then report this number in [`Input::Flushed`].
    Flush(u64),
    /// Copy the whole store of `from` to a place of its own, and report how that goes in [`Input::Snapshot`].
    FetchSnapshot {
        id: SnapshotId,
        from: NodeId,
    },
    /// Stop that fetch, and delete what it has brought.
    DiscardSnapshot(SnapshotId),
    /// To be carried out in order with the [`Apply`]s, and answered with [`Input::StoreReplaced`].
    ReplaceStore(Replacement),
    /// Delete all of this kind that has been set aside. To be carried out in order with [`Output::ReplaceStore`].
    DeleteSetAside(Part),
    /// Run this on another thread, and then report [`Input::BackgroundFinished`].
    RunInBackground(BackgroundJob),
    /// Run this on a thread that no transaction waits for, and then report [`Input::Digested`].
    Digest(DigestJob),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Replacement {
    /// This snapshot, which has been staged. The old store is deleted.
    Snapshot(SnapshotId),
    /// An empty store. The old one is damaged, and is set aside.
    Empty,
}

/// The effects of committed entries. Join the batch's long values, write it, then publish the view, then give out the outcomes.
pub struct Apply {
    pub batch: Batch,
    /// `None` until the node has caught up: it must not answer reads before.
    pub view: Option<Arc<View>>,
    pub outcomes: Vec<(Ticket, Outcome)>,
}

impl Output {
    pub(crate) fn send(to: NodeId, body: Body) -> Self {
        Self::Send { to, message: Message(body) }
    }
}
