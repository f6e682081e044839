//! What open requests are waiting for, for operators. It is worked out only when asked, and nothing depends on it.
//!
//! A request's own node knows only that the leader has it. So each node reports its half, and a [`Trace`] joins them.

use minicbor::{Decode, Encode};
use tidemark_base::{Position, SiteId, WaitedRead};
use tidemark_wire::client::Ticket;

#[derive(Default)]
pub struct Waits {
    /// This node's requests, with what it knows by itself.
    pub own: Vec<(Ticket, Wait, Option<Trace>)>,
    /// If it leads: every member's requests.
    pub led: Vec<LedWait>,
    /// This node's requests that run at other sites.
    pub forwarded: Vec<(Ticket, SiteId)>,
}

pub struct LedWait {
    pub trace: Trace,
    pub wait: Wait,
    pub sites: Vec<SiteId>,
    pub read: Option<WaitedRead>,
}

/// How the leader knows a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub enum Trace {
    /// By the member that sent it, and its sequence there.
    #[n(0)]
    Open(#[n(0)] u8, #[n(1)] u64),
    #[n(1)]
    Committed(#[n(0)] Position),
}

/// Every reason for which a statement waits, those of its session included. docs/activity.md explains each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    ClientRead,
    ClientWrite,
    AdvisoryLock,
    Row,
    BehindLongWrite,
    CatchUp,
    Door,
    Thread,
    Memory,
    Election,
    Commit,
    Queue,
    Sequence,
    LongWrite,
    LongWriteAlone,
    LongWriteQueue,
    Staging,
    Copy,
    Clock,
    Fence,
    Grant,
    Holders,
    Owner,
    SchemaChange,
    Validation,
}

impl Wait {
    /// Its `wait_event_type` and `wait_event`, which are PostgreSQL's where that has such a wait.
    pub fn names(self) -> (&'static str, &'static str) {
        match self {
            Self::ClientRead => ("Client", "ClientRead"),
            Self::ClientWrite => ("Client", "ClientWrite"),
            Self::AdvisoryLock => ("Lock", "advisory"),
            Self::Row => ("Lock", "tuple"),
            Self::BehindLongWrite => ("Lock", "site"),
            Self::CatchUp => ("Node", "CatchUp"),
            Self::Door => ("Node", "Door"),
            Self::Thread => ("Node", "Thread"),
            Self::Memory => ("Node", "Memory"),
            Self::Election => ("Leader", "Election"),
            Self::Commit => ("Leader", "Commit"),
            Self::Queue => ("Leader", "Queue"),
            Self::Sequence => ("Leader", "Sequence"),
            Self::LongWrite => ("Leader", "LongWrite"),
            Self::LongWriteAlone => ("Leader", "LongWriteAlone"),
            Self::LongWriteQueue => ("Leader", "LongWriteQueue"),
            Self::Staging => ("Leader", "Staging"),
            Self::Copy => ("Site", "Copy"),
            Self::Clock => ("Site", "Clock"),
            Self::Fence => ("Site", "Fence"),
            Self::Grant => ("Site", "Grant"),
            Self::Holders => ("Site", "Holders"),
            Self::Owner => ("Site", "Owner"),
            Self::SchemaChange => ("Site", "SchemaChange"),
            Self::Validation => ("Site", "Validation"),
        }
    }
}
