//! What a site's log carries: effects, never SQL. An entry is a list of events.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_base::{Fragment, Position, SiteId, Tick};
use tidemark_consensus::Incarnation;

use crate::client::Outcome;
use crate::message::Origin;
use crate::promises::Marks;
use crate::stream::{Item, Lineage, ReseedChunk, StreamNumber, Update};
use crate::traffic::LaneChoice;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    /// The site's first event.
    Found(Lineage),
    /// Proposed after this run of a member started. See the restart rule.
    Admit {
        member: u8,
        incarnation: Incarnation,
    },
    /// The site's early clock, which may be its only one, moves forward.
    Advance(Tick),
    /// The late clock or the summary mark moves forward, or both do.
    AdvanceLate {
        clock: Tick,
        summary: Tick,
    },
    /// The site gets a late lane. That stays at the present, while the early clock moves forward to this tick.
    SplitLanes(Tick),
    /// The late lane, which has no fragments or fences left, ends. The early clock is the present again.
    JoinLanes,
    /// The site learns of a newer choice of lanes. That binds it to nothing: only its notices do.
    Choose(LaneChoice),
    /// The site commits an update, or gives notice of a fence. Whatever of it concerns other sites joins the stream.
    Publish(Item),
    /// What became of a request. It is in the same entry as the request's update, so whoever sees neither knows that
    /// there was none.
    Conclude {
        origin: Origin,
        outcome: Outcome,
        /// Whether the answer waits for a [`Self::Spread`].
        is_spreading: bool,
    },
    /// The holders of what was committed at this position can now see it, or have had their time to.
    Spread(Position),
    /// The next stretch of another site's stream, cut down to what concerns this one.
    Receive {
        writer: SiteId,
        lineage: Lineage,
        items: Vec<Item>,
        through: StreamNumber,
        marks: Marks,
    },
    Reseed {
        writer: SiteId,
        chunk: ReseedChunk,
        /// Whether any copy here goes by the writer's marks, and not only by its fences.
        is_marked: bool,
    },
    Tidy(Tidy),
    /// This site's copy of a fragment differs from its writer's.
    KeepCopy(Fragment, KeptCopy),
    /// It agrees again, and an operator has no more use for the kept rows.
    ReleaseCopy(Fragment),
    /// Writes about this much more of the committed large updates to the store.
    Install {
        bytes: usize,
    },
    /// Part of an answer that is too long for [`Self::Conclude`], which has the end of it. It replaces whatever earlier
    /// parts had from `offset` on.
    AnswerPart {
        origin: Origin,
        offset: usize,
        part: Bytes,
    },
}

/// Lets go of what is no longer needed. The limits travel with it, so that all members do the same.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tidy {
    /// The time since the last one, by the leader's monotonic clock.
    pub elapsed: Duration,
    pub confirmed: Vec<(SiteId, StreamNumber)>,
    pub window: Duration,
    pub stream_bytes_max: u64,
    pub feed_age_max: Duration,
    pub feed_bytes_max: u64,
    pub request_age_max: Duration,
}

/// A copy that was found to differ from its writer's. It may be the last good one, and the writer's later updates or a
/// reseed would cover its rows. So the snapshot at `position` is pinned until an operator releases it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeptCopy {
    /// Its name at the time, as the table may be dropped later.
    pub table: String,
    pub writer: SiteId,
    pub position: Position,
}

impl Event {
    /// Roughly what it adds to an entry.
    pub fn bytes(&self) -> usize {
        let answer_bytes = match self {
            Self::Conclude { outcome: Outcome::Finished(finished), .. } => finished.answer.len(),
            Self::AnswerPart { part, .. } => part.len(),
            _ => 0,
        };
        16 + answer_bytes + self.items().iter().map(Item::bytes).sum::<usize>()
    }

    /// The updates that this commits to the site's rows.
    pub fn updates(&self) -> impl Iterator<Item = &Update> {
        self.items().iter().filter_map(|item| if let Item::Update(update) = item { Some(update) } else { None })
    }

    fn items(&self) -> &[Item] {
        match self {
            Self::Publish(item) => std::slice::from_ref(item),
            Self::Receive { items, .. } | Self::Reseed { chunk: ReseedChunk { items, .. }, .. } => items,
            _ => &[],
        }
    }
}
