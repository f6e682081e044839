//! What becomes of a site in which a majority of the disks has been at fault, once every node is up and every disk
//! answers.
//!
//! It must heal unaided if a member that stayed up has a sound, current copy, unless most disks cannot show what they had,
//! so that nobody can know the copy to be current. Otherwise it may wait instead, but must say what an operator can do.
//! The operator here then does as the runbook says, and the usual checks of a run's end show that nothing was lost or
//! deleted while the site waited.

use std::collections::BTreeSet;
use std::time::Duration;

use tidemark_base::{NodeId, SiteId};
use tidemark_core::Term;

use crate::check::{Concern, Violation, ensure};
use crate::coverage::Path;
use crate::fault::{Fault, Return};
use crate::recovery::{PATIENCE, RETRY};
use crate::simulation::Simulation;

/// Advice that stands for this long is acted on. A site that is about to heal may give some for a moment.
const ADVICE_STANDS: Duration = Duration::from_secs(8);

impl Simulation {
    pub(crate) fn attend(&mut self, sites: BTreeSet<SiteId>) -> Result<(), Violation> {
        let mut mended = Vec::new();
        for site in sites {
            match self.await_health_or_advice(site)? {
                None => self.coverage.reach(Path::MajorityHealedUnaided),
                Some(advice) => self.mend_disks(site, &advice).map(|()| mended.push(site))?,
            }
        }
        for site in mended {
            self.await_health_or_advice(site)?.map_or(Ok(()), |advice| self.accept_loss(site, &advice))?;
        }
        Ok(())
    }

    fn mend_disks(&mut self, site: SiteId, advice: &str) -> Result<(), Violation> {
        ensure!(
            !self.has_sound_survivor(site) || self.waits_for_empty_disks(site, advice),
            Progress,
            "a member that stayed up has a sound, current copy, and yet {advice}"
        );
        self.coverage.reach(Path::OperatorMendedDisks);
        self.restart_site(site, |simulation, node| {
            let machine = simulation.machine_mut(node);
            machine.disk.mend();
            machine.damage = Some(Return::Old);
            Ok(())
        })
    }

    /// Whether that is the advice, and most of the site's logs really have yet to be filled again.
    fn waits_for_empty_disks(&self, site: SiteId, advice: &str) -> bool {
        advice.contains("are new, emptied or lost") && self.has_mostly_unfilled_logs(site)
    }

    /// Whether the site has been founded or has begun to be, and no voter has written most of its logs.
    pub(crate) fn has_mostly_unfilled_logs(&self, site: SiteId) -> bool {
        let disks = || self.machines[self.rank_of(site)].iter().map(|machine| &machine.disk);
        let unfilled = disks().filter(|disk| disk.is_foreign || !disk.log_state().recovery.is_complete).count();
        let mut states = disks().map(|disk| disk.log_state().recovery);
        unfilled > disks().count() / 2 && states.any(|state| state.log_id.is_some() || state.is_complete)
    }

    /// All that can be mended has been, so only disks that show nothing of what they had may still keep the site waiting.
    fn accept_loss(&mut self, site: SiteId, advice: &str) -> Result<(), Violation> {
        let mut kept = self.machines[self.rank_of(site)].iter().flat_map(|machine| &machine.disk.set_aside);
        let term = advice.split_once("--accept-loss ").and_then(|(_, term)| term.parse().ok());
        let Some(term) =
            term.filter(|_| kept.any(|kept| !kept.is_readable) || self.waits_for_empty_disks(site, advice))
        else {
            return Err(Violation::new(Concern::Progress, format!("every disk has been mended, and yet {advice}")));
        };
        self.restart_site(site, |simulation, node| simulation.inject(Fault::AcceptLoss(node, Term(term))))
    }

    /// Returns the advice of a site that does not heal.
    fn await_health_or_advice(&mut self, site: SiteId) -> Result<Option<String>, Violation> {
        let (deadline, mut advised_since) = (self.now + PATIENCE, None);
        loop {
            let nodes = || self.placement().nodes(site);
            let is_well = |node| !self.machine(node).is_at_fault() && self.status(node).is_some_and(|it| it.serving);
            if nodes().all(is_well) {
                return Ok(None);
            }
            let advice =
                nodes().find_map(|node| Some(format!("{} says: {}", self.name(node), self.status(node)?.advice?)));
            advised_since = advice.as_ref().and(advised_since.or(Some(self.now)));
            if advised_since.is_some_and(|since| self.now >= since + ADVICE_STANDS) {
                // A site that is new has elected a leader, and waits only for another, which has its own turn here.
                return Ok(advice.filter(|advice| !advice.contains("the site has no data")));
            }
            ensure!(
                self.now < deadline,
                Progress,
                "after {PATIENCE:?} with no fault, {} has not healed and gives no advice: {:?}",
                self.placement().site_name(site),
                nodes().map(|node| self.status(node)).collect::<Vec<_>>()
            );
            self.run_for(RETRY)?;
        }
    }

    fn restart_site(
        &mut self,
        site: SiteId,
        mut prepare: impl FnMut(&mut Self, NodeId) -> Result<(), Violation>,
    ) -> Result<(), Violation> {
        tracing::info!("the operator restarts {}", self.placement().site_name(site));
        let nodes: Vec<_> = self.placement().nodes(site).collect();
        nodes.iter().try_for_each(|&node| self.inject(Fault::Kill(node)))?;
        nodes.iter().try_for_each(|&node| prepare(self, node))?;
        self.forget_lost_terms(site);
        nodes.iter().try_for_each(|&node| self.inject(Fault::Start(node, Return::Intact)))
    }
}
