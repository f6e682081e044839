//! What a client asks of its site, and what it gets back.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_base::{OwnerId, Position, SiteId, Stop, Tick};

/// The driver's name for a request. It must not repeat while the node runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ticket(pub u64);

/// A transaction that can write. Any node takes it; the leader runs it, at the site's present.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// For the [`tidemark_base::Executor`].
    pub program: Bytes,
    pub freshness: Freshness,
    /// The client's `statement_timeout`. Without one, waits for other nodes end after `Tuning::wait_max`.
    pub timeout: Option<Duration>,
    pub queueing: Option<Queueing>,
    /// Eager peers that it is already known to need. If one is lost it is refused, whatever else a run would find.
    pub peers: Vec<SiteId>,
}

/// Names an open BEGIN...COMMIT in its site's queues for rows. Drawn at random; a clash would cost only a retry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Party(pub u64);

/// What a request means to the queues behind `SELECT ... FOR UPDATE`. They save retries, and promise nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Queueing {
    /// Run only once the party is first for these rows and could write them, and then keep its place for a while.
    /// It gives up its place for any others.
    Join(Party, Vec<Bytes>),
    /// Give up the party's place when this request ends.
    Leave(Party),
}

/// What a client demands of a transaction's view. The transaction waits for it, or else is refused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Freshness {
    pub max_lag: Option<Duration>,
    pub after: Option<Position>,
}

impl Freshness {
    /// Demands that meet both these and `other`.
    pub fn and(self, other: Self) -> Self {
        Self { max_lag: self.max_lag.into_iter().chain(other.max_lag).min(), after: self.after.max(other.after) }
    }

    /// The oldest position that will do for a transaction that began at `began`.
    pub fn floor(self, began: Tick) -> Position {
        let by_lag = self.max_lag.map(|lag| Position::start_of(began - lag, SiteId(0)));
        by_lag.max(self.after).unwrap_or(Position::MIN)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The program ran to its end, and a majority has synced what it did. The published view includes it.
    Finished(Finished),
    /// It had no effect, and never will.
    Refused(Refusal),
    /// A failure inside this site hides what became of it (`40003`).
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finished {
    pub answer: Bytes,
    pub position: Position,
    /// How far its view was behind the moment it began.
    pub lag: Duration,
    pub waited_for: Vec<SiteId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// An eager peer, or this site's own majority, is out of reach (`55T01`).
    Unreachable(SiteId),
    /// A copy is too far behind, because of `site` (`55T02`). With no owner, it is the schema or the site's own clock.
    Behind { owner: Option<OwnerId>, site: SiteId, lag: Duration },
    /// Shed before it ran (`53T01`).
    Overloaded,
    /// `53100`.
    DiskFull,
    /// Its time ran out, or it was cancelled (`57014`).
    TimedOut,
    /// The run could not go on: `55T03`, `42501`, `54000` and the like.
    Stopped(Stop),
    /// The position that a reader named is no longer kept (`55T02`).
    Expired(Position),
}
