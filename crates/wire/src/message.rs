//! What nodes say to each other.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_base::{Fragment, Moment, Tick};
use tidemark_consensus::{Envelope, Incarnation, Term};

use crate::client::Request;
use crate::compare::CompareMessage;
use crate::stream::{Lineage, Packet, ReseedChunk, ReseedProgress, StreamNumber};
use crate::survey::SurveyMessage;
use crate::traffic::{LaneChoice, Traffic};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Body {
    /// Between the members of a site's Raft group. Those that are sent at each heartbeat also carry the network's time.
    Member {
        envelope: Envelope,
        time: Option<Tick>,
    },
    /// Between a gateway and its site's leader. It is dropped if either has restarted meanwhile.
    Gateway {
        from: Incarnation,
        to: Incarnation,
        message: GatewayMessage,
    },
    /// Between any two nodes, while a leader's links to other sites are in doubt.
    Survey(SurveyMessage),
    /// Between any two nodes that hold the same rows.
    Compare(CompareMessage),
    /// The rest go between the leaders of different sites.
    Ping(Ping),
    Packet(Packet),
    Reseed(ReseedChunk),
    /// To every node of the first site in the order. Only its leader takes it in.
    Traffic(Traffic),
}

/// Shows a neighbouring site that this one is there, and how far it has got with that site's stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ping {
    pub term: Term,
    pub lineage: Lineage,
    pub sent: Moment,
    pub time: Tick,
    /// The sender's wall clock. It serves only to report offsets.
    pub wall: Tick,
    pub acquaintance: Acquaintance,
    pub timetable: TimetableNews,
    pub lanes: LaneChoice,
    /// The receiver's fragments that the sender's writers have lately read, if they come up a backedge.
    pub interest: Vec<Fragment>,
    /// Asks for pings in return, from a site that would not send any for its own sake.
    pub wants_reply: bool,
    /// Absent until the sender has heard from the receiver's leader.
    pub reply: Option<Reply>,
}

/// What sites tell each other of the timetable. Merging takes the greater of everything.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TimetableNews {
    /// By epoch: the longest round that any site expects.
    pub rounds: BTreeMap<u64, Duration>,
    /// By epoch: the longest lead that any site needs.
    pub leads: BTreeMap<u64, Duration>,
    /// Until when some early clock may be waiting for a late one. A longer lead would only make it wait longer.
    pub lead_capped_until: Tick,
    /// Until when some write may be waiting for a clock between tides, so that clocks should take small steps.
    pub brisk_until: Tick,
}

/// What the sender of a ping durably remembers of its receiver.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Acquaintance {
    /// The lineage that the receiver's stream came with.
    pub lineage: Option<Lineage>,
    /// Whether the receiver has ever confirmed part of the sender's stream.
    pub has_confirmed: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reply {
    /// The term of the leader that this is for. The moments below are on that leader's clock.
    pub term: Term,
    /// When its latest ping was sent, and how long the sender has held it.
    pub echo: (Moment, Duration),
    /// How long before that ping came the sender last knew that it had a majority. It goes on answering for a while without.
    pub doubt: Duration,
    pub progress: Progress,
}

/// How far a holder has got with a writer's stream.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    pub lineage: Option<Lineage>,
    /// Everything up to here is committed in the holder's log.
    pub confirmed: StreamNumber,
    /// Everything up to here is at least on its way into that log.
    pub accepted: StreamNumber,
    /// Readers at the holder can see all that the writer committed up to this tick.
    pub visible_through: Tick,
    pub reseed: Option<ReseedProgress>,
    /// When the latest packet that did not follow on from `accepted` was sent.
    pub gap: Moment,
    /// When the latest packet that came through relays was sent.
    pub relayed: Moment,
}

/// One try at a request, as the log and the leader know it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub member: u8,
    pub incarnation: Incarnation,
    pub sequence: u64,
}

/// From a gateway to its leader, and back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum GatewayMessage {
    /// Only the leader of `term` may run these. No request below `oldest_open` is of interest any more.
    Run {
        term: Term,
        oldest_open: u64,
        requests: Vec<Forwarded>,
    },
    Cancel {
        sequence: u64,
    },
    /// The leader has not run these and never will.
    Returned {
        sequences: Vec<u64>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Forwarded {
    pub sequence: u64,
    pub request: Request,
    pub began: Tick,
    /// How much longer it may wait.
    pub patience: Duration,
}
