//! What nodes say to each other.

use std::collections::BTreeMap;
use std::time::Duration;

use minicbor::{Decode, Encode};
use tidemark_base::{Fragment, Moment, Position, SiteId, Tick};
use tidemark_consensus::{Envelope, Incarnation, Term};

use crate::change::{FillChunk, PlacementReport};
use crate::client::{Request, RowRequest};
use crate::compare::CompareMessage;
use crate::conduct::Conduct;
use crate::cover::Assurance;
use crate::detour::Detoured;
use crate::schema::{ChangeNumber, SchemaMessage};
use crate::stream::{Packet, ReseedChunk, ReseedProgress, Stamp, StreamId, StreamKey, StreamNumber, Tenure};
use crate::survey::SurveyMessage;
use crate::traffic::{LaneChoice, Traffic};

#[derive(Clone, Debug, Encode, Decode)]
pub enum Body {
    /// Between the members of a site's Raft group. Those that are sent at each heartbeat also carry the network's time.
    #[n(0)]
    Member {
        #[n(0)]
        envelope: Envelope,
        #[n(1)]
        time: Option<Tick>,
        /// With it, the last tick that reads at the sender see.
        #[n(2)]
        readable_through: Option<Tick>,
        /// Where the sender's furthest copy stands, if that is too far behind to count in `readable_through`.
        #[n(3)]
        straggler: Option<Tick>,
        /// With a heartbeat, what the sender's cluster file says.
        #[n(4)]
        file: Option<Box<Conduct>>,
        /// With it, the last tick that reads of the site's own rows see at the sender.
        #[n(5)]
        own_rows_through: Option<Tick>,
        /// Until the sender knows that its site may take writes after a restart: the sites that have yet to answer.
        #[n(6)]
        awaited: Option<Vec<SiteId>>,
        /// Set while the sender's time lacks a downtime that nothing has measured.
        #[n(7)]
        has_time_gap: Option<bool>,
        /// With the time, what that has lost by running slow, and until when.
        #[n(8)]
        time_lost: Option<(Duration, Tick)>,
    },
    /// Between a gateway and its site's leader. It is dropped if either has restarted meanwhile.
    #[n(1)]
    Gateway {
        #[n(0)]
        from: Incarnation,
        #[n(1)]
        to: Incarnation,
        #[n(2)]
        message: GatewayMessage,
    },
    /// Between any two nodes, while a leader's links to other sites are in doubt.
    #[n(2)]
    Survey(#[n(0)] SurveyMessage),
    /// Between any two nodes that hold the same rows.
    #[n(3)]
    Compare(#[n(0)] CompareMessage),
    /// The rest go between the leaders of different sites.
    #[n(4)]
    Ping(#[n(0)] Box<Ping>),
    #[n(5)]
    Packet(#[n(0)] Packet),
    #[n(6)]
    Reseed(#[n(0)] ReseedChunk),
    /// To every node of the site that chooses the lanes. Only its leader takes it in.
    #[n(7)]
    Traffic(#[n(0)] Traffic),
    #[n(8)]
    Schema(#[n(0)] SchemaMessage),
    /// On its way around a link that is down. Any node passes it on.
    #[n(9)]
    Detoured(#[n(0)] Detoured),
    /// The answer to a ping from a member whose leader has just fallen silent. The fields are as in a [`Reply`].
    #[n(10)]
    StandIn {
        #[n(0)]
        term: Term,
        #[n(1)]
        echo: Moment,
        #[n(2)]
        doubt: Duration,
    },
    // The number 40 is spent.
    #[n(41)]
    Fill(#[n(0)] FillChunk),
    /// The answer to `Traffic`, with the choice if that is newer.
    #[n(42)]
    Choice(#[n(0)] Option<LaneChoice>),
    /// From format 12, within a site and between two.
    #[n(50)]
    Forwarding(#[n(0)] crate::forwarding::ForwardingMessage),
}

/// Shows a neighbouring site that this one is there, and how far it has got with that site's stream.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Ping {
    #[n(0)]
    pub term: Term,
    #[n(1)]
    pub stream_id: StreamId,
    #[n(2)]
    pub sent: Moment,
    #[n(3)]
    pub time: Tick,
    /// The sender's wall clock. It serves only to report offsets.
    #[n(4)]
    pub wall: Tick,
    #[n(5)]
    pub acquaintance: Acquaintance,
    #[n(6)]
    pub timetable: TimetableNews,
    /// Left out if the receiver's last ping showed that it has this choice or a newer one.
    #[n(7)]
    pub lanes: Option<LaneChoice>,
    /// The receiver's fragments that the sender's writers have lately read, if they come up a backedge.
    #[n(8)]
    pub interest: Vec<Fragment>,
    /// Asks for pings in return, from a site that would not send any for its own sake.
    #[n(9)]
    pub wants_reply: bool,
    /// Absent until the sender has heard from the receiver's leader.
    #[n(10)]
    pub reply: Option<Reply>,
    #[cbor(n(11), default)]
    pub placement: PlacementReport,
    /// The last change of the schema that the sender has adopted.
    #[cbor(n(12), default)]
    pub schema: ChangeNumber,
    /// The last that every transaction which starts there from now on will see.
    #[cbor(n(13), default)]
    pub schema_in_force: ChangeNumber,
    /// It counts from when the ping that `reply` echoes was sent, and replaces any earlier one.
    #[n(14)]
    pub assurance: Option<Assurance>,
    /// Asks for a ping at every beat.
    #[cbor(n(15), default)]
    pub is_hurried: bool,
    /// When the sender's choice of lanes was made.
    #[cbor(n(16), default)]
    pub lanes_made: Position,
    #[cbor(n(19), default)]
    pub has_late_lane: bool,
    /// The sender's site has answered no write above this tick that other sites' writers may read. Nor is any above `time`.
    #[n(24)]
    pub answered_through: Option<Tick>,
    /// Asks to be echoed at once.
    #[cbor(n(25), default)]
    pub is_question: bool,
    /// With which the receiver is to [tag](crate::stream::Destination::tag) what relays bring the sender.
    #[n(30)]
    pub relay_key: Option<StreamKey>,
    /// From format 12: the sender has restarted, and `time` only goes on from where it stopped.
    #[n(31)]
    pub is_time_provisional: Option<bool>,
    /// As in a message between members.
    #[n(38)]
    pub has_time_gap: Option<bool>,
    /// From format 12: the next ping may take this long. With `is_question`, the receiver need send none but the echoes.
    #[n(35)]
    pub next_within: Option<Duration>,
    /// Work is queueing at the sender, so the receiver should hold its wide writes back.
    #[n(36)]
    pub is_strained: Option<bool>,
    /// The sender keeps standing still for up to this long, so gaps of that length are not the link's fault.
    #[n(37)]
    pub stalls: Option<Duration>,
}

/// What sites tell each other of the timetable. Merging takes the greater of everything.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct TimetableNews {
    /// By epoch: the longest round that any site expects.
    #[n(0)]
    pub rounds: BTreeMap<u64, Duration>,
    /// A node of 9dc97aed cannot decode a ping without it.
    #[n(1)]
    pub unused: tidemark_base::adapter::Unused<BTreeMap<u64, Duration>>,
    /// Until when some write may be waiting for a clock between tides, so that clocks should take small steps.
    #[n(3)]
    pub fine_steps_until: Tick,
}

/// What the sender of a ping durably remembers of its receiver.
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub struct Acquaintance {
    /// The stream id that the receiver's stream came with.
    #[n(0)]
    pub stream_id: Option<StreamId>,
    /// Whether the receiver has ever confirmed part of the sender's stream.
    #[n(1)]
    pub has_confirmed: bool,
    /// The format that a new receiver may begin in, if the sender has it in force or is new too.
    #[n(2)]
    pub first_format: Option<tidemark_base::Format>,
}

#[derive(Clone, Debug, Encode, Decode)]
pub struct Reply {
    /// The term of the leader that this is for. The moments below are on that leader's clock.
    #[n(0)]
    pub term: Term,
    /// When its latest ping was sent, and how long the sender has held it.
    #[n(1)]
    pub echo: (Moment, Duration),
    /// How long before that ping came the sender last knew that it had a majority. It goes on answering for a while without.
    #[n(2)]
    pub doubt: Duration,
    #[n(3)]
    pub progress: Progress,
}

/// How far a holder has got with a writer's stream.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct Progress {
    #[n(0)]
    pub stream_id: Option<StreamId>,
    /// Everything up to here is committed in the holder's log.
    #[n(1)]
    pub confirmed: StreamNumber,
    /// Everything up to here is at least on its way into that log.
    #[n(2)]
    pub accepted: StreamNumber,
    /// Readers at the holder can see all that the writer committed up to this tick.
    #[n(3)]
    pub visible_through: Tick,
    #[n(4)]
    pub reseed: Option<ReseedProgress>,
    /// When the latest packet that did not follow on from `accepted` was sent.
    #[n(5)]
    pub gap: Moment,
    /// When the latest packet that came through relays was sent.
    #[n(6)]
    pub relayed: Moment,
    /// In which the record `accepted` was made, if the holder was told.
    #[n(7)]
    pub tenure: Option<Tenure>,
    /// Where the holder's furthest node or copy stands, if that is too far behind to count in `visible_through`.
    #[n(8)]
    pub straggler: Option<Tick>,
    /// Of `accepted` and `tenure`.
    #[n(9)]
    pub stamp: Option<Stamp>,
    /// All that the writer committed up to this tick is committed in the holder's log. It is told from format 11 on.
    #[n(10)]
    pub stored_through: Option<Tick>,
    /// From format 11, if the holder has lost rows that the stream will not bring again, and wants a reseed from the start.
    #[n(14)]
    pub has_lost_rows: Option<bool>,
    /// What the writer has said of the record `accepted`.
    #[n(15)]
    pub idle: Option<Box<crate::stream::Idle>>,
    /// What came with the chunk `reseed`.
    #[n(16)]
    pub bookmark: Option<Box<crate::bookmark::Bookmark>>,
    /// When the latest chunk of a reseed or a fill was sent that the holder has dropped, and could take now.
    #[n(17)]
    pub chunk_gap: Option<Moment>,
}

/// How much of a site's stream a caller has. It is shown to a node that may not know the caller, and so takes no ping from it.
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub struct Keepsake {
    #[n(0)]
    pub stream_id: StreamId,
    #[n(1)]
    pub received: StreamNumber,
    #[n(2)]
    pub tenure: Option<Tenure>,
    #[n(3)]
    pub stamp: Option<Stamp>,
}

/// One try at a request, as the log and the leader know it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Origin {
    #[n(0)]
    pub member: u8,
    #[n(1)]
    pub incarnation: Incarnation,
    #[n(2)]
    pub sequence: u64,
}

/// From a gateway to its leader, and back.
#[derive(Clone, Debug, Encode, Decode)]
pub enum GatewayMessage {
    /// Only the leader of `term` may run these. No request below `oldest_open` is of interest any more.
    #[n(0)]
    Run {
        #[n(0)]
        term: Term,
        #[n(1)]
        oldest_open: u64,
        #[n(2)]
        requests: Vec<Forwarded>,
        /// A message that has this has no requests, and goes to every member.
        #[n(3)]
        rows: Option<RowRequest>,
    },
    #[n(1)]
    Cancel {
        #[n(0)]
        sequence: u64,
    },
    /// The leader has not run these and never will.
    #[n(2)]
    Returned {
        #[n(0)]
        sequences: Vec<u64>,
        /// These others it still has, in a queue that moves.
        #[n(1)]
        queued: Option<Vec<u64>>,
    },
    // Number 3 has been used.
}

#[derive(Clone, Debug, Encode, Decode)]
pub struct Forwarded {
    #[n(0)]
    pub sequence: u64,
    #[n(1)]
    pub request: Request,
    #[n(2)]
    pub began: Tick,
    /// How much longer it may wait.
    #[n(3)]
    pub time_left: Duration,
}
