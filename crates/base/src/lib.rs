//! The words that every layer shares: positions, keys, placement and what a transaction may do.
//!
//! SQL and the protocol meet here and nowhere else. SQL turns statements into calls on [`Access`]; the protocol
//! decides when and at which [`Position`] those calls may run.

mod access;
pub mod adapter;
mod address;
pub mod allocated;
mod attempts;
mod backup;
mod catalog_reads;
mod cluster_view;
pub mod encoding;
mod feeds;
mod format;
mod forwarding;
mod housekeeping;
mod key;
mod logging;
mod memory;
mod names;
mod packed;
mod placement;
mod plan;
mod plan_spec;
mod position;
mod provenance;
pub mod repair;
mod retirement;
mod row_lock;
mod scope;
mod scratch;
mod summary;
mod time;
mod waited_read;

pub use access::{
    Access, CatalogUses, Change, Changes, Direction, Executor, Fate, FixedPosition, FunctionUses, Operation, Page,
    RequestRecord, Row, SchemaBarrier, Spill, Stop, Trace, TracedRequest, Verdict,
};
pub use address::{Address, NodeAddresses};
pub use attempts::Attempts;
pub use backup::BackupSettings;
pub use catalog_reads::{CatalogKeys, CatalogMark};
pub use cluster_view::{ClusterView, CopyState, Keeper, LaneTerms};
pub use feeds::{FeedHold, FeedSettings};
pub use format::{Format, Formats};
pub use forwarding::AcceptedWrites;
pub use housekeeping::Housekeeping;
pub use key::{Fragment, Keys, Span, TableId};
pub use logging::{LoggedDuration, LoggedKinds};
pub use memory::{MemoryPool, PerWorkload, Reservation, SHARE_PER_FREE, Workload};
pub use names::{Ids, LayoutId, NodeId, OwnerId, Rank, SiteId};
pub use packed::{Pack, PackedPage, PackedRow, Packing};
pub use placement::{
    Copies, Cut, EarlierTenures, Gathering, Heirs, Holding, LastUpdates, Lineage, Loss, Mode, PartSet, Placement,
    PlacementSpec, Remains, Stage, StreamEnd, Survivor, Withheld,
};
pub use plan::{FencePolicy, LanePolicy, OutagePolicy, Plan, Settings};
pub use plan_spec::PlanSpec;
pub use position::{Lane, Position, Sequence};
pub use provenance::{Doubt, Provenance};
pub use retirement::{Appointment, Retirement, RetirementRequest, RetirementStep, Warrant, Warrants};
pub use row_lock::{LockKind, RowLock, Strength};
pub use scope::Scope;
pub use scratch::Scratch;
pub use summary::{Detail, Summary};
pub use time::{Moment, Tick};
pub use waited_read::{Obstacle, WaitedRead};
