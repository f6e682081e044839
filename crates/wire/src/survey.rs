//! What nodes say to each other while they look for the member with the best links to other sites.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_base::{Moment, SiteId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SurveyMessage {
    /// From the leader to its followers: probe these sites, and report.
    Round {
        sites: Vec<SiteId>,
    },
    Report(Report),
    /// To each node of another site.
    Probe {
        sent: Moment,
    },
    Echo {
        sent: Moment,
        is_leader: bool,
    },
}

/// How well one member reaches other sites. Those that it does not reach at all are left out.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub links: BTreeMap<SiteId, Link>,
    pub was_lately_slow: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Link {
    pub reaches_leader: bool,
    /// The least to any of the site's nodes. The connection to its leader may have data queued on it.
    pub round_trip: Duration,
}
