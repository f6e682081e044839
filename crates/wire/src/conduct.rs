//! The settings by which a leader acts for its whole site. They must not depend on which member leads.

use std::collections::BTreeSet;

use minicbor::{Decode, Encode};
use tidemark_base::{BackupSettings, FeedSettings, FencePolicy, LanePolicy, OutagePolicy, Plan, Settings};

/// But for the first, the fields are those of [`Settings`].
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Conduct {
    /// The number of the only placement under which it counts.
    #[n(0)]
    pub placement: u32,
    #[n(1)]
    leave_behind: bool,
    #[n(2)]
    fences: FencePolicy,
    #[n(3)]
    lanes: LanePolicy,
    #[n(4)]
    await_holders: BTreeSet<String>,
    #[n(5)]
    late_tables: BTreeSet<String>,
    #[n(6)]
    outages: OutagePolicy,
    #[n(7)]
    backup: Option<BackupSettings>,
    #[n(8)]
    allow_stale: Option<BTreeSet<String>>,
    #[n(9)]
    feeds: Option<FeedSettings>,
}

impl Conduct {
    pub fn of(plan: &Plan) -> Self {
        let Settings {
            leave_behind,
            fences,
            lanes,
            await_holders,
            late_tables,
            allow_stale,
            outages,
            backup,
            feeds,
            // Each node applies these to its own callers.
            admin_sites: _,
            accepts_writes: _,
            scope: _,
            direct_connection: _,
            log_statement: _,
            log_min_duration_statement: _,
        } = plan.settings.clone();
        let placement = plan.placement.spec().number;
        Self { placement, leave_behind, fences, lanes, await_holders, late_tables, allow_stale, outages, backup, feeds }
    }

    pub fn in_place_of(&self, others: &Settings) -> Settings {
        let Self {
            placement: _,
            leave_behind,
            fences,
            lanes,
            await_holders,
            late_tables,
            allow_stale,
            outages,
            backup,
            feeds,
        } = self.clone();
        Settings {
            leave_behind,
            fences,
            lanes,
            await_holders,
            late_tables,
            allow_stale,
            outages,
            backup,
            feeds,
            ..others.clone()
        }
    }
}
