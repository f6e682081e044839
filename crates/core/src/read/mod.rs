//! Reads that do not pass through the leader. They hold nothing and delay nobody.
//!
//! A reader starts at its node's position and moves back until all that it reads is complete. What it then sees is a
//! prefix of the serial order. It waits only if that prefix is older than its client will accept.

mod readers;
mod snapshot;
mod view;

use std::time::Duration;

use tidemark_base::{Moment, Position, SiteId, Workload};

pub(crate) use self::readers::{Pin, Readers};
pub use self::snapshot::{Snapshot, Step};
pub use self::view::View;
use crate::{Freshness, Refusal};

#[derive(Clone, Copy, Debug)]
pub struct ReadRequest {
    /// When the transaction began.
    pub began: Moment,
    pub freshness: Freshness,
    /// The position of the connection's last transaction. The read goes below it only if a copy has stalled.
    pub previous: Position,
    /// Whose memory pool it draws on. Never [`Workload::Write`] for a role that may not write.
    pub workload: Workload,
}

/// What came of one try at a read-only transaction.
pub enum Attempt<T> {
    Answered(Answer<T>),
    /// Try again on a newer view, or after a short while. If the time runs out first, this is the refusal to give.
    Wait(Refusal),
    Refused(Refusal),
}

pub struct Answer<T> {
    pub value: T,
    pub position: Position,
    /// How far the view was behind the moment the transaction began.
    pub lag: Duration,
    /// The site whose stalled copy made the position go below the connection's last. The client must be warned.
    pub went_back_for: Option<SiteId>,
    /// What a write would be told, if the read stands before a change to the schema whose outcome is overdue here.
    /// That change may have been acknowledged.
    pub stalled_schema: Option<Refusal>,
}
