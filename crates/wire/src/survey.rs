//! What nodes say to each other while they look for the member with the best links to other sites.

use std::collections::BTreeMap;
use std::time::Duration;

use minicbor::{Decode, Encode};
use tidemark_base::{Moment, SiteId};

#[derive(Clone, Debug, Encode, Decode)]
pub enum SurveyMessage {
    /// From the leader to its followers: probe these sites, and report.
    #[n(0)]
    Round {
        #[n(0)]
        sites: Vec<SiteId>,
    },
    #[n(1)]
    Report(#[n(0)] Report),
    /// To each node of another site.
    #[n(2)]
    Probe {
        #[n(0)]
        sent: Moment,
    },
    #[n(3)]
    Echo {
        #[n(0)]
        sent: Moment,
        #[n(1)]
        is_leader: bool,
    },
}

/// How well one member reaches other sites. Those that it does not reach at all are left out.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct Report {
    #[n(0)]
    pub links: BTreeMap<SiteId, Link>,
    #[n(1)]
    pub was_lately_slow: bool,
}

#[derive(Clone, Copy, Debug, Encode, Decode)]
pub struct Link {
    #[n(0)]
    pub reaches_leader: bool,
    /// The least to any of the site's nodes. The connection to its leader may have data queued on it.
    #[n(1)]
    pub round_trip: Duration,
    /// By how much its recent round trips have differed.
    #[n(2)]
    pub noise: Option<Duration>,
}
