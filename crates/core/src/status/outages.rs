//! How a site goes on without sites that are lost, and how others could without it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::replica::Replica;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct OutageStatus {
    /// The holders that the placement makes eager peers of any of this site's writes.
    pub eager_peers: Vec<String>,
    /// The holders that are no eager peers until they are back and have caught up.
    pub suspended: Vec<String>,
    /// The sites that can keep this one's rows readable if it is lost.
    pub witnesses: Vec<String>,
    /// The sites whose rows are being read here by what their witnesses say.
    pub carried: Vec<String>,
}

impl Replica {
    pub(crate) fn outage_status(&self) -> OutageStatus {
        let (frontier, placement) = (&self.state.frontier, self.context.placement());
        let name = |site| placement.has_site(site).then(|| self.context.name(site).to_owned());
        let witnesses = frontier.own.panel.iter().flat_map(|panel| panel.witnesses.iter().copied());
        let is_carried = |&site: &_| frontier.carried_mark(placement, site) >= Some(frontier.present().tick);
        let eager_peers = placement.holdings(self.context.site).flat_map(|(.., it)| it.eager_peers.iter().copied());
        OutageStatus {
            eager_peers: BTreeSet::from_iter(eager_peers).into_iter().filter_map(name).collect(),
            suspended: frontier.suspended.iter().copied().filter_map(name).collect(),
            witnesses: witnesses.filter_map(name).collect(),
            carried: placement.sites().filter(is_carried).filter_map(name).collect(),
        }
    }
}
