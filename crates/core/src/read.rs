#![allow(unused_variables)]
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_base::{Access, Moment, Plan, Position, SiteId, Stop};

use crate::{Freshness, Refusal};

/// A node's committed state at one log entry, with its store. Any thread may read from it.
pub struct View;

/// How much one run may do before it gets [`Stop::OutOfTime`].
#[derive(Clone, Copy)]
pub struct Budget<'a> {
    /// In units of [`Access::spend`].
    pub units: u64,
    /// Asked now and then; true ends the run.
    pub interrupted: &'a dyn Fn() -> bool,
}

#[derive(Clone, Copy, Debug)]
pub struct ReadRequest {
    /// When the transaction began.
    pub began: Moment,
    pub freshness: Freshness,
    /// The position of the connection's last transaction. The read goes below it only if a copy has stalled.
    pub previous: Position,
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
}

/// The reads and buffered writes of an open BEGIN...COMMIT, all at one position.
///
/// Its versions are kept for a few seconds. To hold it open for longer, the driver must pin [`Snapshot::position`]
/// before the store is next told what to keep.
pub struct Snapshot;

/// What came of one statement on a [`Snapshot`].
pub enum Step<T> {
    /// The snapshot may have moved back, if that changed nothing that was read before.
    Done(T),
    /// The snapshot has been emptied and moved. Run the earlier statements again, compare their answers, and retry.
    Replay,
    /// As [`Attempt::Wait`]. The snapshot has been emptied, so replay after the wait.
    Wait(Refusal),
    Refused(Refusal),
}

impl View {
    pub fn plan(&self) -> &Arc<Plan> {
        todo!()
    }

    pub fn site(&self) -> SiteId {
        todo!()
    }

    /// The site's position, as far as this node's log shows it.
    pub fn position(&self) -> Position {
        todo!()
    }

    /// Runs a read-only transaction, perhaps several times, at the newest position through which all that it reads
    /// is complete.
    pub fn read<T>(
        &self,
        now: Moment,
        request: ReadRequest,
        budget: Budget,
        run: &mut dyn FnMut(&mut dyn Access) -> Result<T, Stop>,
    ) -> Attempt<T> {
        todo!()
    }
}

impl Snapshot {
    /// It takes its position at its first statement.
    pub fn new(request: ReadRequest, can_write: bool) -> Self {
        todo!()
    }

    /// Runs one statement, on the newest view. After anything but [`Step::Done`] the snapshot is empty.
    /// `pinned` says whether the driver has kept the snapshot's position pinned since the last statement.
    pub fn run<T>(
        &mut self,
        view: &View,
        now: Moment,
        pinned: bool,
        budget: Budget,
        run: &mut dyn FnMut(&mut dyn Access) -> Result<T, Stop>,
    ) -> Step<T> {
        todo!()
    }

    pub fn position(&self) -> Option<Position> {
        todo!()
    }

    pub fn has_writes(&self) -> bool {
        todo!()
    }

    /// Where the statements so far stand, if they are to commit as a read-only transaction.
    pub fn answer(&self, view: &View) -> Answer<()> {
        todo!()
    }

    /// The keys of users' rows that were read with [`Access::get`] or found by a scan, up to a few hundred, with the
    /// position of the version seen. It serves to name the row in a `40001`.
    pub fn seen(&self) -> &[(Bytes, Position)] {
        todo!()
    }
}
