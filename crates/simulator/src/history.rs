//! All that clients sent and got back, in true time, and the receipts that the disks were given.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_base::{NodeId, Position, SiteId};
use tidemark_core::{Finished, Freshness, Outcome, Queueing};

use crate::program::{Program, Transcript};
use crate::settlements::Settlements;
use crate::troubles::Troubles;

/// A write that stays within both of these may not queue behind long ones. The core has the same bounds, but is not asked.
pub const ORDINARY_UNITS_MAX: u64 = 30_000;
pub const ORDINARY_BYTES_MAX: usize = 256 << 10;

#[derive(Default)]
pub struct History {
    /// By the program's id, which is also its ticket.
    pub submissions: BTreeMap<u64, Submission>,
    pub reads: Vec<Read>,
    /// By the program's id: the ground truth of what committed.
    pub receipts: BTreeMap<u64, Receipt>,
    /// The transactions that have had a background run turned away for lack of memory, and so have had to queue for it.
    pub refused_memory: BTreeSet<u64>,
    /// The transactions that have been seen to do over [`ORDINARY_UNITS_MAX`] of work, or to produce over [`ORDINARY_BYTES_MAX`].
    pub long: BTreeSet<u64>,
    pub background_runs: Vec<BackgroundRun>,
    /// Each change of the schema, with each site that had been removed from the cluster when it was acknowledged.
    pub made_without: BTreeSet<(u64, SiteId)>,
    /// Each transaction, with the name of each peer that its site had suspended when it committed.
    pub committed_without: BTreeSet<(u64, String)>,
    /// The highest position that each site has acknowledged.
    pub acknowledged: BTreeMap<SiteId, Position>,
    pub settlements: Settlements,
    pub troubles: Troubles,
    /// When the placement was being changed, or a site was handing its rows over.
    pub changes: Troubles,
    pub time_gaps: crate::time_gaps::TimeGaps,
    /// Kept only if the cluster has standbys.
    pub stored: crate::check::standby::Stored,
}

/// A transaction that went through its site's leader.
pub struct Submission {
    pub node: NodeId,
    pub program: Program,
    pub freshness: Freshness,
    pub timeout: Option<Duration>,
    pub queueing: Option<Queueing>,
    pub is_retry: bool,
    pub awaits_standby: bool,
    pub began: Duration,
    /// The highest position that its site had acknowledged when it began.
    pub site_had_acknowledged: Position,
    /// A lost connection counts as [`Outcome::Unknown`].
    pub ended: Option<(Duration, Outcome)>,
}

/// A transaction that was answered from a node's published view.
#[derive(Clone, Debug)]
pub struct Read {
    pub node: NodeId,
    pub freshness: Freshness,
    /// The position of its connection's last transaction.
    pub previous: Position,
    pub began: Duration,
    pub ended: Duration,
    pub position: Position,
    pub lag: Duration,
    /// See [`tidemark_core::Answer::time_lead`].
    pub time_lead: Duration,
    pub went_back: bool,
    /// Whether it was given a view that its node had replaced before it began, as a thread that is held up may have.
    pub used_older_view: bool,
    /// Whether it was a BEGIN...COMMIT that wrote, and so may not have used report copies.
    pub can_write: bool,
    /// Whether it read only the catalog, at a site that had handed its rows over. Such a site lets clients log in, but then
    /// refuses an ordinary one every statement.
    pub is_idle_login: bool,
    pub transcript: Transcript,
}

pub struct BackgroundRun {
    pub site: SiteId,
    pub began: Duration,
    /// If it had the site to itself, this includes its staging.
    pub took: Duration,
    pub had_site: bool,
}

pub struct Receipt {
    pub position: Position,
    /// If it changed the schema, the sites that had been removed from the cluster when it committed.
    pub removed: Vec<SiteId>,
    pub transcript: Transcript,
}

impl History {
    /// Every submission that ran to its end, with when its client heard.
    pub fn finished(&self) -> impl Iterator<Item = (&Submission, Duration, &Finished)> {
        self.submissions.values().filter_map(|submission| match &submission.ended {
            Some((ended, Outcome::Finished(finished))) => Some((submission, *ended, finished)),
            _ => None,
        })
    }
}

impl Submission {
    /// Whether running to its end means that it wrote.
    pub fn writes(&self) -> bool {
        self.program.leaves_receipt() && !self.program.fails()
    }
}
