//! One last fault, for the seeds that are about disks, once the cluster has healed and its history has been judged.
//! These come last because the right answer to most of them is that a site stops for good.

use std::time::Duration;

use tidemark_base::{Mode, NodeId, SiteId};
use tidemark_core::{Freshness, Outcome};

use crate::check::{Violation, ensure};
use crate::coverage::Path;
use crate::fault::{Fault, Return};
use crate::program::{Op, Place};
use crate::recovery::PATIENCE;
use crate::simulation::Simulation;

/// Ample for a site to elect a leader and serve, if it is going to.
const WATCHED_FOR: Duration = Duration::from_secs(4);

impl Simulation {
    pub(crate) fn play_finale(&mut self) -> Result<(), Violation> {
        let site = self.dice.pick(&self.nodes()).site;
        let mut members: Vec<_> = self.placement().nodes(site).collect();
        self.dice.shuffle(&mut members);
        match (self.dice.below(4), &members[..]) {
            (0, &[dead, restarted, _]) => self.restart_beside_dead_node(dead, restarted),
            (1, _) => self.lose_one_and_damage_the_rest(&members),
            (2, _) => self.reseed_while_writing(members[0]),
            _ => self.empty_site(site),
        }
    }

    /// A graceful restart beside a dead node may not stop a site of three.
    fn restart_beside_dead_node(&mut self, dead: NodeId, restarted: NodeId) -> Result<(), Violation> {
        self.inject(Fault::Kill(dead))?;
        for (fault, longest) in [(None, 2000), (Some(Fault::HandOver(restarted)), 1000)] {
            fault.map_or(Ok(()), |fault| self.inject(fault))?;
            let pause = self.dice.millis(longest / 2..=longest);
            self.run_for(pause)?;
        }
        self.inject(Fault::Stop(restarted))?;
        self.run_until(WATCHED_FOR, |simulation| simulation.status(restarted).is_some_and(|it| it.has_stopped))?;
        self.inject(Fault::Kill(restarted))?;
        let absence = self.dice.millis(0..=2000);
        self.run_for(absence)?;
        self.inject(Fault::Start(restarted, Return::Intact))?;
        let serves = self.run_until(PATIENCE, |simulation| simulation.has_view(restarted))?;
        ensure!(
            serves,
            Progress,
            "{} was restarted gracefully beside a dead node, and never served",
            self.name(restarted)
        );
        self.coverage.reach(Path::RestartedBesideDeadNode);
        Ok(())
    }

    /// A bare majority acknowledges a write. One of them is then declared lost or rolled back, and the others' logs are
    /// damaged.
    fn lose_one_and_damage_the_rest(&mut self, members: &[NodeId]) -> Result<(), Violation> {
        let site = members[0].site;
        let Some(leader) = self.leader(site) else { return Ok(()) };
        let followers: Vec<_> = members.iter().copied().filter(|&member| member != leader).collect();
        let (behind, holders) = followers.split_at(followers.len() / 2);
        let held = self.workload.holdings[self.rank_of(site)].iter().map(|&(fragment, _)| fragment);
        let is_local = |&fragment: &_| {
            self.placement()
                .holding(site, fragment)
                .is_some_and(|it| it.mode.is_writable() && it.eager_peers.is_empty())
        };
        let Some(fragment) = held.clone().find(is_local) else { return Ok(()) };
        let (is_declared, before) = (self.dice.chance(0.5), self.machine(holders[0]).disk.image());
        self.inject(Fault::Cut(vec![leader], behind.to_vec()))?;
        // Only the write after it records that an entry was committed. That record is all that gives a rollback away.
        for _ in 0..if is_declared { 1 } else { 3 } {
            if !matches!(self.write(leader, vec![Op::put(Place::Fixed(fragment), 0)])?, Outcome::Finished(_)) {
                return Ok(());
            }
        }
        members.iter().try_for_each(|&node| self.inject(Fault::Crash(node)))?;
        self.network.heal();
        match is_declared {
            true => self.inject(Fault::DeclareLost(holders[0]))?,
            false => self.machine_mut(holders[0]).disk.replace(before.0, before.1),
        }
        for &node in holders[1..].iter().chain([&leader]) {
            self.machine_mut(node).disk.set_everything_aside(true);
        }
        let remaining: Vec<_> =
            members.iter().copied().filter(|&member| member != holders[0] || !is_declared).collect();
        remaining.iter().try_for_each(|&node| self.inject(Fault::Start(node, Return::Intact)))?;
        self.coverage.reach(if is_declared { Path::MemberDeclaredLost } else { Path::RollbackFoundOut });
        self.expect_to_wait(site)
    }

    /// A holder that has missed many rows must catch up although their writer never pauses.
    fn reseed_while_writing(&mut self, writer: NodeId) -> Result<(), Violation> {
        let lazy_holder = |fragment| {
            let holding = self.placement().holding(writer.site, fragment)?;
            let &site =
                holding.audience.first().filter(|_| holding.mode == Mode::Own && holding.eager_peers.is_empty())?;
            Some((Place::Fixed(fragment), NodeId { site, member: 0 }))
        };
        let held = &self.workload.holdings[self.rank_of(writer.site)];
        let Some((place, holder)) = held.iter().find_map(|&(fragment, _)| lazy_holder(fragment)) else { return Ok(()) };
        let [from, to] = [writer, holder].map(|node| self.placement().nodes(node.site).collect::<Vec<_>>());
        self.inject(Fault::Cut(from, to))?;
        let mut last_missed = None;
        for key in 0..=250 {
            if let Outcome::Finished(finished) = self.write(writer, vec![Op::Put { place, key, padding: 100 }])? {
                last_missed = Some(finished.position);
            }
        }
        self.network.heal();
        let (freshness, deadline) = (Freshness { max_lag: None, after: last_missed }, self.now + PATIENCE);
        while self.read(holder, vec![Op::scan_all(place)], freshness).is_err() {
            ensure!(self.now < deadline, Progress, "{} never catches up while its writer writes", self.name(holder));
            self.write(writer, vec![Op::Put { place, key: 0, padding: 100 }])?;
            self.run_for(Duration::from_millis(50))?;
        }
        self.coverage.reach(Path::CaughtUpWhileWriting);
        Ok(())
    }

    /// A site loses every disk while another holds copies of its rows. The whole cluster may restart at the same time.
    fn empty_site(&mut self, site: SiteId) -> Result<(), Violation> {
        if self.placement().audience(site).is_empty() {
            return Ok(());
        }
        let everyone = self.dice.chance(0.5);
        let restarted: Vec<_> = self.nodes().into_iter().filter(|node| everyone || node.site == site).collect();
        restarted.iter().try_for_each(|&node| self.inject(Fault::Crash(node)))?;
        self.machines[self.mix.plan.placement.index(site)].iter_mut().for_each(|machine| machine.disk.wipe());
        self.members.forget(site);
        restarted.iter().try_for_each(|&node| self.inject(Fault::Start(node, Return::Intact)))?;
        self.coverage.reach(Path::SiteEmptied);
        self.expect_to_wait(site)
    }

    fn expect_to_wait(&mut self, site: SiteId) -> Result<(), Violation> {
        let nodes: Vec<_> = self.placement().nodes(site).collect();
        let serves = self.run_until(WATCHED_FOR, |simulation| nodes.iter().any(|&node| simulation.has_view(node)))?;
        let name = self.placement().site_name(site);
        ensure!(!serves, Durability, "{name} serves without acknowledged writes that a disk still shows");
        let advises = |&node: &NodeId| self.status(node).is_some_and(|status| status.advice.is_some());
        ensure!(nodes.iter().any(advises), Progress, "{name} waits, and does not say what an operator can do");
        Ok(())
    }

    pub(crate) fn has_view(&self, node: NodeId) -> bool {
        self.machine(node).process.as_ref().is_some_and(|process| process.view.is_some())
    }
}
