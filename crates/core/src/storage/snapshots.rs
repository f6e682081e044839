//! Whom to ask for a snapshot, when to give up on them, and whether what came is still of use.
//!
//! Any member whose store reaches far enough will do, even one that has yet to rejoin: a store holds only what was
//! committed. The leader is asked first, since its store is the most recent. After any failure the next member is asked,
//! so one source that is damaged, hung or unreachable cannot hold a node back.

use std::time::Duration;

use tidemark_base::Moment;

use crate::site::SiteState;
use crate::{DiskError, LogId, LogIndex, LostLog, Store, Tuning};

/// Every try costs its source a flush, so the pause after a failure doubles from the first of these to the second.
const PAUSES: (Duration, Duration) = (Duration::from_millis(200), Duration::from_secs(3));
/// The timeout doubles so that even a very slow source gets through in the end, but to no more than this many times.
const TIMEOUT_FACTOR_MAX: u32 = 64;

/// Members take a few heartbeats to hear of a need and to offer for it, so a shorter lack of sources is no news.
const SOURCE_WAIT: Duration = Duration::from_secs(1);

/// Tells one fetch from the others of the same run of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SnapshotId(u64);

#[derive(Clone, Copy, Debug)]
pub enum SnapshotEvent {
    /// The source has got further. Being told only to wait is not progress.
    Progress,
    /// All has come, and this node is checking it. That has no time limit: another source would not make it quicker.
    Received,
    /// It is whole, sound and durable, and waits to be installed or discarded.
    Staged(SnapshotPoint),
    Failed,
}

/// The entry from which a node would go on if this were its store. That is where the site's state was last saved, which
/// may be well before the store's last batch. Only the core can make one, so a driver cannot mistake the two.
#[derive(Clone, Copy, Debug)]
pub struct SnapshotPoint {
    index: LogIndex,
    /// The source may have been restarted on another cluster's disk since it was chosen.
    pub(crate) log_id: Option<LogId>,
}

impl SnapshotPoint {
    pub fn of(store: &dyn Store) -> Result<Self, DiskError> {
        let state = SiteState::saved_in(store)?;
        Ok(Self {
            index: state.as_ref().map_or(LogIndex(0), |state| state.applied.index),
            log_id: state.and_then(|state| state.frontier.stream_id).map(|stream_id| LogId(stream_id.0)),
        })
    }

    /// What a store shows of the log that it was built from. That matters once the log itself cannot be read.
    pub fn trace_of_log(store: &dyn Store) -> Result<LostLog, DiskError> {
        Ok(SiteState::saved_in(store)?.map_or_else(LostLog::default, |state| LostLog {
            log_id: state.frontier.stream_id.map(|stream_id| LogId(stream_id.0)),
            term: state.applied.term,
            committed: state.applied,
            ..LostLog::default()
        }))
    }

    pub fn index(self) -> LogIndex {
        self.index
    }
}

pub(crate) struct Snapshots {
    fetch: Option<Fetch>,
    last_id: u64,
    /// The source of the last fetch, if that failed.
    failed: Option<u8>,
    retry_at: Moment,
    pause: Duration,
    timeout: Duration,
    timeout_factor: u32,
    /// Since when a snapshot has been needed that no member offers, and whether the operator has been told.
    without_source: Option<(Moment, bool)>,
}

#[derive(Clone, Copy)]
pub(crate) struct Fetch {
    pub id: SnapshotId,
    pub source: u8,
    deadline: Moment,
}

impl Snapshots {
    pub fn new(tuning: &Tuning) -> Self {
        Self {
            fetch: None,
            last_id: 0,
            failed: None,
            retry_at: Moment(0),
            pause: PAUSES.0,
            timeout: tuning.timeouts.snapshot_timeout,
            timeout_factor: 1,
            without_source: None,
        }
    }

    pub fn fetch(&self) -> Option<Fetch> {
        self.fetch
    }

    /// Notes who could send the snapshot, if one is needed. Says whether it is now time to tell the operator that nobody can.
    pub fn note_sources(&mut self, now: Moment, sources: Option<&[u8]>) -> bool {
        let is_lacking = sources.is_some_and(<[u8]>::is_empty);
        self.without_source = is_lacking.then(|| self.without_source.unwrap_or((now, false)));
        self.lacks_source(now) && self.without_source.as_mut().is_some_and(|(_, told)| !std::mem::replace(told, true))
    }

    pub fn lacks_source(&self, now: Moment) -> bool {
        self.without_source.is_some_and(|(since, _)| now.since(since) >= SOURCE_WAIT)
    }

    /// Begins a fetch from one of `sources`, which are in rising order, unless it is too soon after a failure.
    pub fn start(&mut self, now: Moment, sources: &[u8], leader: Option<u8>) -> Option<Fetch> {
        assert!(self.fetch.is_none(), "one snapshot is fetched at a time");
        let preferred = sources.iter().find(|&&source| match self.failed {
            Some(failed) => source > failed,
            None => Some(source) == leader,
        });
        let &source = preferred.or(sources.first()).filter(|_| now >= self.retry_at)?;
        self.last_id += 1;
        self.fetch = Some(Fetch { id: SnapshotId(self.last_id), source, deadline: self.deadline_from(now) });
        self.fetch
    }

    /// Returns the snapshot's point once it is staged. The caller must then [`Self::end`] the fetch.
    pub fn note(&mut self, now: Moment, id: SnapshotId, event: SnapshotEvent) -> Option<SnapshotPoint> {
        let deadline = self.deadline_from(now);
        let fetch = self.fetch.as_mut().filter(|fetch| fetch.id == id)?;
        match event {
            SnapshotEvent::Progress => fetch.deadline = fetch.deadline.max(deadline),
            SnapshotEvent::Received => fetch.deadline = Moment::MAX,
            SnapshotEvent::Staged(point) => return Some(point),
            SnapshotEvent::Failed => self.fail(now),
        }
        None
    }

    /// Gives up on a source that has made no progress for too long, and says whether it did.
    pub fn expire(&mut self, now: Moment) -> bool {
        let is_overdue = self.fetch.is_some_and(|fetch| now >= fetch.deadline);
        #[cfg(debug_assertions)]
        let is_overdue = is_overdue && !crate::Mistake::WaitForSnapshotForever.is_planted();
        if is_overdue {
            self.timeout_factor = TIMEOUT_FACTOR_MAX.min(2 * self.timeout_factor);
            self.fail(now);
        }
        is_overdue
    }

    /// Ends the fetch, and has the next one go to another member if there is any.
    pub fn fail(&mut self, now: Moment) {
        self.failed = self.fetch.take().map(|fetch| fetch.source);
        self.retry_at = now + self.pause;
        self.pause = PAUSES.1.min(2 * self.pause);
    }

    /// Ends the fetch because its snapshot is being installed, or because none is needed any more.
    pub fn end(&mut self) {
        (self.fetch, self.failed, self.pause, self.timeout_factor) = (None, None, PAUSES.0, 1);
    }

    fn deadline_from(&self, now: Moment) -> Moment {
        now + self.timeout * self.timeout_factor
    }
}
