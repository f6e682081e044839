//! The planner's result, as far as running nodes need it.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Placement, SiteId};

/// Only the placement bears on safety. The rest is about speed.
#[derive(Debug)]
pub struct Plan {
    pub placement: Placement,
    /// By site and site; zero from a site to itself.
    pub round_trips: Vec<Vec<Duration>>,
    /// The sites, in order, that relay a writer's stream to a holder. A pair that is not here goes direct.
    pub relays: BTreeMap<(SiteId, SiteId), Vec<SiteId>>,
    /// By site: how far its clock should trail wall time when all is well.
    pub lags: Vec<Duration>,
    pub settings: Settings,
}

impl Plan {
    pub fn round_trip(&self, from: SiteId, to: SiteId) -> Duration {
        self.round_trips[from.index()][to.index()]
    }

    pub fn relays(&self, writer: SiteId, holder: SiteId) -> &[SiteId] {
        self.relays.get(&(writer, holder)).map_or(&[], Vec::as_slice)
    }

    pub fn lag(&self, site: SiteId) -> Duration {
        self.lags[site.index()]
    }
}

/// The choices under `[settings]` in the cluster file that the protocol reads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// Whether sites go on without an upstream site that has stalled.
    pub leave_behind: bool,
    pub fences: FencePolicy,
}

impl Default for Settings {
    fn default() -> Self {
        Self { leave_behind: true, fences: FencePolicy::default() }
    }
}

/// Which fences a site asks for, and when.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FencePolicy {
    /// The paper's: a fence for each row, and one writer of a row at a time.
    #[default]
    Exclusive,
}
