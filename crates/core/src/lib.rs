//! The replication protocol, as a deterministic state machine with no I/O.
//!
//! A driver, the server or the simulator, feeds a [`Node`] with [`Input`]s and carries out its [`Output`]s. Time and
//! randomness come in as arguments. The node reads its disks through [`Store`] and [`Log`], but never writes them.
//! Read-only transactions do not pass through the node at all: they run on a published [`View`].

pub mod archive;
mod background;
mod bale;
mod baling;
mod codec;
mod compare;
mod context;
mod detours;
mod disk;
mod driver;
mod forwarding;
mod gateway;
#[cfg(debug_assertions)]
mod holding_back;
mod large_update;
mod leader;
mod leadership;
mod link_survey;
mod memory;
#[cfg(debug_assertions)]
mod mistake;
mod network_time;
mod node;
mod notary;
mod read;
mod remains;
mod replica;
mod retention;
mod rules;
mod run;
mod site;
mod status;
mod storage;
mod tuning;
mod waits;

pub use background::{BackgroundJob, BackgroundResult};
pub use bale::{OpenBales, Stack, unpack_bale};
pub use compare::{CheckReport, CheckRequest, ComparisonStatus, DigestJob, DigestResult, Mismatch, MismatchKind};
pub use disk::{Batch, Damage, LongValue, Part, RecordWrite, Remedy, Store, Visit, WriteKind, read_pack};
pub use driver::{Apply, Input, Load, Message, Output, Patience, Replacement, Setup};
#[cfg(debug_assertions)]
pub use holding_back::hold_back_steps;
pub use leadership::Leadership;
pub use memory::{MemoryLog, MemoryStore};
#[cfg(debug_assertions)]
pub use mistake::Mistake;
pub use node::Node;
pub use node::clearance::explain_restart;
pub use notary::{Notary, Seal};
pub use read::{Answer, Attempt, Awaited, ReadRequest, RowClaim, SchemaVersion, Snapshot, Step, View};
pub use remains::advice_on_lost_disks;
pub use retention::Retention;
pub use run::Budget;
#[cfg(debug_assertions)]
pub use run::audit::audit_reused_runs;
pub use status::{
    ChangeStatus, ClockOffset, CopyStatus, DetourStatus, FeedStatus, FenceStatus, ForwardingStatus, LaneStatus,
    LateTable, LeaderStatus, OutageStatus, PlacementStatus, Pulse, SlotStatus, Status, StorageStatus, StreamStatus,
    TideStatus,
};
pub use storage::{SnapshotEvent, SnapshotId, SnapshotPoint};
pub use tidemark_consensus::{
    DiskError, EntryId, HardState, Log, LogEntry, LogId, LogIndex, LogState, LogWrite, LostLog, RecoveryState, Role,
    Term,
};
pub use tidemark_wire::client::{
    CopiesRead, Finished, Freshness, LockerId, Outcome, Queueing, Refusal, Reliance, Request, RowGrant, RowRequest,
    RowUses, Sender, Strain, Ticket, Window,
};
pub use tidemark_wire::message::Keepsake;
pub use tidemark_wire::stream::Version;
pub use tidemark_wire::traffic::LateTables;
pub use tuning::{ClockTuning, LeaseTuning, Limits, Sizes, Timeouts, Tuning, Upkeep};
pub use waits::{LedWait, Trace, Wait, Waits};
