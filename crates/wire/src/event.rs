//! What a site's log carries: effects, never SQL. An entry is a list of events.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::{Fragment, Moment, PlacementSpec, Position, SiteId, Tick, adapter};
use tidemark_consensus::{Incarnation, Term};

use crate::change::{Adoption, FillChunk, Replacement};
use crate::client::Outcome;
use crate::conduct::Conduct;
use crate::cover::Cover;
use crate::message::Origin;
use crate::promises::Marks;
use crate::promises::{Fence, FenceId};
use crate::schema::SchemaEvent;
use crate::stream::{Item, ReseedChunk, Stamp, StreamId, StreamKey, StreamNumber, Tenure, Update};
use crate::traffic::LaneChoice;

#[derive(Clone, Debug, Encode, Decode)]
pub enum Event {
    /// The site's first event. One of a cluster's first sites repeats it as it begins its work, with the format in which they all do.
    #[n(0)]
    Found(#[n(0)] StreamId, #[n(1)] Option<tidemark_base::Format>),
    /// Proposed after this run of a member started. See the restart rule.
    #[n(1)]
    Admit {
        #[n(0)]
        member: u8,
        #[n(1)]
        incarnation: Incarnation,
    },
    /// The site's early clock, which may be its only one, moves forward.
    #[n(2)]
    Advance(#[n(0)] Tick),
    /// The late clock or the summary mark moves forward, or both do.
    #[n(3)]
    AdvanceLate {
        #[n(0)]
        clock: Tick,
        #[n(1)]
        summary: Tick,
    },
    /// The site gets a late lane. That stays at the present, while the early clock moves forward to this tick.
    #[n(4)]
    SplitLanes(#[n(0)] Tick),
    /// The late lane, which has no fragments or fences left, ends. The early clock is the present again.
    #[n(5)]
    JoinLanes,
    /// The site learns of a newer choice of lanes. That binds it to nothing: only its notices do.
    #[n(6)]
    Choose(#[n(0)] LaneChoice),
    /// The site commits an update, or gives notice of a fence. Whatever of it concerns other sites joins the stream.
    #[n(7)]
    Publish(#[n(0)] Item),
    /// What became of a request. It is in the same entry as the request's update, so whoever sees neither knows that
    /// there was none.
    #[n(8)]
    Conclude {
        #[n(0)]
        origin: Origin,
        #[n(1)]
        outcome: Outcome,
        /// Whether the answer waits for a [`Self::Spread`].
        #[n(2)]
        is_spreading: bool,
        /// How much sooner than usual the holders can no longer miss it, should that event never come.
        #[n(3)]
        haste: Option<Duration>,
    },
    /// The holders of what was committed at this position can now see it, or have had their time to. The list has
    /// the sites that have not confirmed it.
    #[n(9)]
    Spread(#[n(0)] Position, #[n(1)] Option<Vec<SiteId>>),
    /// The next stretch of another site's stream, cut down to what concerns this one.
    #[n(10)]
    Receive {
        #[n(0)]
        writer: SiteId,
        #[n(1)]
        stream_id: StreamId,
        #[cbor(n(2), decode_with = "tidemark_base::adapter::list")]
        items: Vec<Item>,
        #[n(3)]
        through: StreamNumber,
        #[n(4)]
        marks: Marks,
        /// In which the record `through` was made.
        #[n(5)]
        tenure: Option<Tenure>,
        /// When the packet was sent, if the site stands at the switch of a change that drops any of its copies.
        #[n(6)]
        sent: Option<(Term, Moment)>,
        #[n(7)]
        stamp: Option<Stamp>,
        #[n(8)]
        idle: Option<Box<crate::stream::Idle>>,
    },
    #[n(11)]
    Reseed {
        #[n(0)]
        writer: SiteId,
        #[n(1)]
        chunk: ReseedChunk,
        /// Whether any copy here goes by the writer's marks, and not only by its fences.
        #[n(2)]
        is_marked: bool,
        /// Whether the new copies from this writer can be read at the start of the gap, so that it need not move their own start.
        #[cbor(n(3), default)]
        keeps_fill: bool,
    },
    #[n(12)]
    CollectGarbage(#[n(0)] GarbageCollection),
    /// This site's copy of a fragment differs from its writer's.
    #[n(13)]
    KeepCopy(#[n(0)] Fragment, #[n(1)] KeptCopy),
    /// It agrees again, and an operator has no more use for the kept rows.
    #[n(14)]
    ReleaseCopy(#[n(0)] Fragment),
    /// Writes about this much more of the committed large updates to the store.
    #[n(15)]
    Install {
        #[n(0)]
        bytes: usize,
    },
    /// Part of an answer that is too long for [`Self::Conclude`], which has the end of it. It replaces whatever earlier
    /// parts had from `offset` on.
    #[n(16)]
    AnswerPart {
        #[n(0)]
        origin: Origin,
        #[n(1)]
        offset: usize,
        #[cbor(n(2), with = "adapter")]
        part: Bytes,
    },
    #[n(17)]
    Schema(#[n(0)] SchemaEvent),
    /// Writes no longer need proof that this eager peer is within reach, or they need it again.
    #[n(25)]
    Suspend {
        #[n(0)]
        peer: SiteId,
        #[n(1)]
        is_suspended: bool,
    },
    /// A leader takes office. It is in that leader's first entry.
    #[n(30)]
    Lead(#[n(0)] Tenure),
    /// The site logs this once, as soon as format 11 is in force, if its nodes have certificates.
    #[n(83)]
    KeyStream {
        #[n(0)]
        key: StreamKey,
        /// Whether it comes as the site begins its work, when every other site has said that it has nothing under another key.
        #[n(1)]
        is_from_start: bool,
    },
    /// What the leader goes by. It logs this once, as soon as format 11 is in force.
    #[n(61)]
    Conduct(#[n(0)] Box<Conduct>),
    /// An operator has named an admin site in place of those that are lost. From format 11.
    #[n(66)]
    Appoint(#[n(0)] Box<tidemark_base::Appointment>),
    /// The placement with which the site begins. It comes just before [`Self::Found`], so that the log means the same
    /// whichever cluster file a node replays it with.
    #[n(40)]
    BeginWith(#[n(0)] Box<PlacementSpec>),
    /// A step of a change of placement. It is the last event of its entry.
    #[n(41)]
    Adopt(#[n(0)] Box<Adoption>),
    #[n(42)]
    Fill {
        #[n(0)]
        source: SiteId,
        #[n(1)]
        chunk: FillChunk,
        #[cbor(n(2), default)]
        replacement: Box<Replacement>,
    },
    /// The next of the rows from `source` that were [shelved](Replacement::shelved).
    #[n(44)]
    Unshelve {
        #[n(0)]
        source: SiteId,
        #[n(1)]
        items: Vec<Item>,
    },
    /// Only logs of format 8 and before have it, and it has no effect.
    #[n(43)]
    EndChange,
    /// The site that gives the cluster's advisory locks, until a change of placement names another. Only the first counts.
    #[n(50)]
    NameKeeper(#[n(0)] SiteId),
    /// Which writes wait for their holders from now on. From format 12.
    #[n(110)]
    Cover(#[cbor(n(0), with = "adapter")] Arc<Cover>),
    /// How far that site's time may be ahead of this one's. Reads of its rows add this to their lag. From format 12.
    #[n(111)]
    TimeLead(#[n(0)] SiteId, #[n(1)] Duration),
    /// No other site's writers can miss what has been committed up to this tick. It ends the waits that an earlier leader began.
    #[n(70)]
    SpreadThrough(#[n(0)] Tick),
    /// As [`Self::Spread`], but these sites have confirmed it too, and only have a node or a copy that lacks it. From format 11.
    #[n(79)]
    SpreadButForNodes(#[n(0)] Position, #[n(1)] Vec<SiteId>),
    /// The cluster's time as the entry was proposed. From format 11, an entry that commits anything has it if the site saves a
    /// continuous backup. It has no effect.
    #[n(167)]
    Date(#[n(0)] Tick),
    /// Every node of this site, which may be the site itself, shows what has been committed up to this tick. It is to
    /// [`Self::Spread`]'s list what [`Self::SpreadThrough`] is to its wait. From format 11.
    #[n(86)]
    ShownThrough(#[n(0)] Tick, #[n(1)] SiteId),
    /// New rows of a fragment start above `number`, and so above any that `writer` can have deleted behind this fence. The fence
    /// therefore no longer keeps other rows from being made. From format 11.
    #[n(87)]
    AllowForDeletion {
        #[n(0)]
        writer: SiteId,
        #[n(1)]
        fence: FenceId,
        /// That which the fragment's deletions fence, and its inserts read.
        #[cbor(n(2), with = "adapter")]
        key: Bytes,
        #[n(3)]
        number: u64,
    },
    #[cfg(feature = "next-format")]
    #[n(199)]
    Rehearse,
}

/// Lets go of what is no longer needed. The limits travel with it, so that all members do the same.
#[derive(Clone, Debug, Encode, Decode)]
pub struct GarbageCollection {
    /// The time since the last one, by the leader's monotonic clock.
    #[n(0)]
    pub elapsed: Duration,
    #[n(1)]
    pub confirmed: Vec<(SiteId, StreamNumber)>,
    #[n(2)]
    pub window: Duration,
    #[n(3)]
    pub stream_bytes_max: u64,
    #[n(4)]
    pub feed_age_max: Duration,
    #[n(5)]
    pub feed_bytes_max: u64,
    #[n(6)]
    pub request_age_max: Duration,
    /// The most that the feeds may come to while slots want them. Without it, slots hold nothing.
    #[n(7)]
    pub slot_bytes_max: Option<u64>,
}

/// A copy that was found to differ from its writer's. It may be the last good one, and the writer's later updates or a
/// reseed would cover its rows. So the snapshot at `position` is pinned until an operator releases it.
#[derive(Clone, Debug, Encode, Decode)]
pub struct KeptCopy {
    /// Its name at the time, as the table may be dropped later.
    #[n(0)]
    pub table: String,
    #[n(1)]
    pub writer: SiteId,
    #[n(2)]
    pub position: Position,
}

impl Event {
    /// Roughly what it adds to an entry.
    pub fn bytes(&self) -> usize {
        let other_bytes = match self {
            Self::Conclude { outcome: Outcome::Finished(finished), .. } => finished.answer.len(),
            Self::AnswerPart { part, .. } => part.len(),
            Self::Reseed { chunk, .. } => {
                let of_fences = chunk.fences.iter().flatten().map(Fence::bytes);
                of_fences.chain(chunk.bookmark.iter().map(|it| it.bytes())).sum()
            }
            Self::Fill { chunk, replacement, .. } => {
                let of_rows = chunk.feed.iter().map(|it| it.bytes()).chain(replacement.shelved.iter().map(Item::bytes));
                of_rows.chain(chunk.bookmark.iter().map(|it| it.bytes())).sum()
            }
            Self::Schema(event) => event.bytes(),
            _ => 0,
        };
        16 + other_bytes + self.items().iter().map(Item::bytes).sum::<usize>()
    }

    /// The updates that this commits to the site's rows.
    pub fn updates(&self) -> impl Iterator<Item = &Update> {
        let adopted = if let Self::Schema(SchemaEvent::Adopt(it)) = self { Some(&it.change.catalog) } else { None };
        let items = self.items().iter();
        items.filter_map(|item| if let Item::Update(update) = item { Some(update) } else { None }).chain(adopted)
    }

    /// The fragments whose rows it removes, to replace them.
    pub fn cleared(&self) -> &[Fragment] {
        if let Self::Fill { replacement, .. } = self { &replacement.cleared } else { &[] }
    }

    pub fn items(&self) -> &[Item] {
        match self {
            Self::Publish(item) => std::slice::from_ref(item),
            Self::Receive { items, .. } | Self::Reseed { chunk: ReseedChunk { items, .. }, .. } => items,
            Self::Fill { chunk, .. } => &chunk.items,
            Self::Unshelve { items, .. } => items,
            _ => &[],
        }
    }
}
