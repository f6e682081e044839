//! Whose votes decide an entry of the control log.
//!
//! Each entry names the voters on the next, and a majority of them decides. An operator's word that some have stopped for good
//! allows one more quorum: **all the others, if they are at least half**. That meets every majority, so Paxos stays safe even if
//! the word is wrong. It fails to meet only the other half, for which the operator would have had to give the opposite word.

use tidemark_base::{Placement, SiteId};
use tidemark_wire::change::Decree;

use crate::site::SchemaState;

/// What a site wants the log to say next about the placement.
pub(in crate::leader) struct Motion {
    pub decree: Decree,
    /// The sites that have stopped for good, by the operator's word.
    pub lost: Vec<SiteId>,
}

pub(in crate::leader) struct Quorum {
    voters: Vec<SiteId>,
    /// Those of them that are not lost. If all are, every other site in service.
    survivors: Vec<SiteId>,
}

impl Quorum {
    /// For the entry after the last of `log`.
    pub fn new(log: &SchemaState, placement: &Placement, lost: &[SiteId]) -> Self {
        let voters = log.voters(placement);
        // A folder of format 8 may name a voter that has been removed.
        let is_lost = |site: SiteId| lost.contains(&site) || placement.is_removed(site);
        #[cfg(debug_assertions)]
        let is_lost = |site| is_lost(site) && !crate::Mistake::CountRemovedVoter.is_planted();
        // Or only the founder of a cluster that has grown. What it has decided alone counts only if some other site has adopted it,
        // and that site would not vote on the same entry again.
        let electors =
            if voters.iter().all(|&it| is_lost(it)) { placement.spec().sites_in_service() } else { voters.clone() };
        Self { survivors: electors.into_iter().filter(|&site| !is_lost(site)).collect(), voters }
    }

    pub fn has_voter(&self, site: SiteId) -> bool {
        self.voters.contains(&site) || self.survivors.contains(&site)
    }

    pub fn is_met_by(&self, has_voted: impl Fn(SiteId) -> bool) -> bool {
        let Self { voters, survivors } = self;
        2 * voters.iter().filter(|&&site| has_voted(site)).count() > voters.len()
            || 2 * survivors.len() >= voters.len() && survivors.iter().all(|&site| has_voted(site))
    }
}

#[cfg(test)]
mod tests {
    use tidemark_wire::schema::{Attested, SchemaChange, SchemaEvent};

    use super::*;

    #[test]
    fn all_the_other_sites_decide_in_place_of_an_only_voter_that_is_lost() {
        let sites = ["A", "B", "C"].map(|site| (site.into(), 1)).into();
        let placement = Placement::new(tidemark_base::PlacementSpec { sites, ..Default::default() });
        let [a, b, c] = ["A", "B", "C"].map(|name| placement.site_named(name).unwrap());
        let mut log = SchemaState::default();
        let change = SchemaChange { voters: vec![a], ..log.void(a, &placement, None) }.into();
        log.apply(&SchemaEvent::Adopt(Attested { change, signature: None }), tidemark_base::Tick(1));
        assert!(!Quorum::new(&log, &placement, &[]).is_met_by(|site| site != a));
        let quorum = Quorum::new(&log, &placement, &[a]);
        assert!(quorum.has_voter(b) && quorum.has_voter(c));
        assert!(quorum.is_met_by(|site| site != a) && !quorum.is_met_by(|site| site == b));
    }

    /// Sets of sites are masks.
    #[test]
    fn two_quorums_meet_unless_each_is_said_to_be_lost_by_the_other() {
        for count in 1..=5_u16 {
            let (voters, sets) = (Vec::from_iter((0..count).map(SiteId)), 0..1_u32 << count);
            let has = |set: u32, site: SiteId| set >> site.0 & 1 == 1;
            let is_quorum = |&(lost, set): &(u32, u32)| {
                let survivors = voters.iter().copied().filter(|&site| !has(lost, site)).collect();
                Quorum { voters: voters.clone(), survivors }.is_met_by(|site| has(set, site))
            };
            let pairs = sets.clone().flat_map(|lost| sets.clone().map(move |set| (lost, set)));
            let quorums = Vec::from_iter(pairs.filter(is_quorum));
            for (&(lost, set), &(other_lost, other)) in quorums.iter().flat_map(|a| quorums.iter().map(move |b| (a, b)))
            {
                assert!(set & other != 0 || (lost, other_lost) == (other, set), "{set:b} and {other:b} of {count}");
            }
            assert_eq!(is_quorum(&(1, (1 << count) - 2)), count > 1, "all but one site go on without it");
        }
    }
}
