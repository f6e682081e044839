//! Watches each site's nodes as they run: they agree, commit only what a majority has synced, and after a restart
//! neither vote nor answer on the strength of a disk that may have forgotten.

use std::collections::BTreeMap;

use tidemark_base::{NodeId, SiteId};
use tidemark_core::{EntryId, LogIndex, LogWrite, Role, Status, Term};

use super::{Violation, ensure};
use crate::disk::{Disk, saved_in, state_of};
use crate::simulation::Simulation;

#[derive(Default)]
pub struct Members {
    sites: BTreeMap<SiteId, Site>,
    /// How far each node's disk has ever reached, even if it has been wiped since.
    durable: BTreeMap<NodeId, LogIndex>,
    /// The most advanced that each node's synced log has ever been.
    best_synced: BTreeMap<NodeId, EntryId>,
    /// How far each node's site had applied when the node last started.
    owed: BTreeMap<NodeId, LogIndex>,
    /// By the time a vote is cast, the candidate may have lost the disk that it stood with.
    candidacies: BTreeMap<(NodeId, Term), Candidacy>,
}

#[derive(Clone, Copy)]
struct Candidacy {
    reach: LogIndex,
    /// What its own swapped disk may have forgotten, if it had yet to catch up from one.
    owed: LogIndex,
}

#[derive(Default)]
struct Site {
    applied: LogIndex,
    /// Of every entry that any node has applied.
    terms: rustc_hash::FxHashMap<LogIndex, Term>,
    leaders: BTreeMap<u64, String>,
}

impl Members {
    pub fn note_start(&mut self, node: NodeId) {
        self.owed.insert(node, self.sites.entry(node.site).or_default().applied);
    }

    pub fn note_durable(&mut self, node: NodeId, index: LogIndex) {
        let durable = self.durable.entry(node).or_default();
        *durable = index.max(*durable);
    }

    /// Every entry that is committed, or that acknowledgements already sent could commit, is at or before this one.
    pub fn synced_by_majority(&self, site: SiteId, size: usize) -> EntryId {
        let synced = |member| self.best_synced.get(&NodeId { site, member }).copied().unwrap_or_default();
        let mut synced: Vec<_> = (0..size as u8).map(synced).collect();
        synced.sort();
        synced[(size - 1) / 2]
    }

    /// The site has lost every disk, and starts another log.
    pub fn forget(&mut self, site: SiteId) {
        self.sites.remove(&site);
        self.candidacies.retain(|(node, _), _| node.site != site);
    }

    /// The site goes on without entries that it had applied, so no restarted node owes them.
    pub fn excuse(&mut self, site: SiteId) {
        self.forget(site);
        self.owed.iter_mut().filter(|(node, _)| node.site == site).for_each(|(_, owed)| *owed = LogIndex(0));
    }

    pub fn check_status(&mut self, node: NodeId, status: &Status) -> Result<(), Violation> {
        let Status { node: name, term, .. } = status;
        if status.role == Role::Leader {
            let first = self.sites.entry(node.site).or_default().leaders.entry(*term).or_insert_with(|| name.clone());
            ensure!(first == name, Membership, "{first} and {name} both led in term {term}");
        }
        Ok(())
    }
}

impl Simulation {
    /// A term that every disk of a site has forgotten may be used again. Nothing was committed in it.
    pub(crate) fn forget_lost_terms(&mut self, site: SiteId) {
        let disks = self.machines[self.rank_of(site)].iter().map(|machine| &machine.disk);
        let latest = disks.flat_map(Disk::mendable_logs).map(|log| state_of(log).hard_state.term).max();
        let is_known = |term| Some(term) <= latest;
        self.members.sites.entry(site).or_default().leaders.retain(|&term, _| is_known(Term(term)));
    }

    pub(crate) fn note_synced(&mut self, node: NodeId) {
        let disk = &self.machine(node).disk;
        let last = Some(disk.log_state().last).filter(|_| !disk.is_foreign).unwrap_or_default();
        self.members.note_durable(node, last.index);
        let best = self.members.best_synced.entry(node).or_default();
        *best = last.max(*best);
    }

    /// A node whose disk has forgotten entries must not help to elect one that lacks them too, itself included.
    pub(crate) fn check_vote(&mut self, node: NodeId, write: &LogWrite) -> Result<(), Violation> {
        let saved = self.machine(node).disk.log_state().hard_state;
        let Some(new) = write.hard_state.filter(|new| new.vote != 0 && *new != saved) else { return Ok(()) };
        let candidate = NodeId { site: node.site, member: (new.vote - 1) as u8 };
        let mut own = self.candidacy(node);
        // It is either standing, or spending its vote so as not to give it twice. Another's vote will show which.
        if candidate == node {
            own.reach = write.entries.iter().map(|entry| entry.id.index).fold(own.reach, LogIndex::max);
            let best = self.members.candidacies.entry((node, new.term)).or_insert(own);
            *best = Candidacy { reach: best.reach.max(own.reach), owed: best.owed.min(own.owed) };
            return Ok(());
        }
        // A candidate that moved on to a later term in the same poll never wrote that it stood in this one.
        let unwritten = || Candidacy { owed: LogIndex(0), ..self.candidacy(candidate) };
        let stood = self.members.candidacies.get(&(candidate, new.term)).copied().unwrap_or_else(unwritten);
        for (voter, owed) in [(node, own.owed), (candidate, stood.owed)] {
            ensure!(
                stood.reach >= owed,
                Membership,
                "{} has yet to catch up to entry {} since its disk was swapped, but voted for {}, which stood without it",
                self.name(voter),
                owed.0,
                self.name(candidate)
            );
        }
        Ok(())
    }

    pub(crate) fn check_applied(
        &mut self,
        node: NodeId,
        before: LogIndex,
        applied: LogIndex,
        serves: bool,
    ) -> Result<(), Violation> {
        let (placement, index) = (&self.mix.plan.placement, applied.0);
        let name = || placement.node_name(node);
        ensure!(applied >= before, Contract, "{} applied entry {index} after entry {}", name(), before.0);
        let owed = self.members.owed[&node];
        ensure!(
            !serves || applied >= owed,
            Membership,
            "{} serves from entry {index}, though its site had applied entry {} before it started",
            name(),
            owed.0
        );
        let members = placement.nodes(node.site);
        let majority = members.len() / 2 + 1;
        let synced = members.filter(|member| self.members.durable.get(member) >= Some(&applied)).count();
        ensure!(
            index == 0 || synced >= majority,
            Durability,
            "{} took entry {index} as committed when only {synced} of its site had synced it",
            name()
        );
        let ids = self.machine(node).disk.entries_written(before, applied);
        let site = self.members.sites.entry(node.site).or_default();
        site.applied = site.applied.max(applied);
        for id in ids {
            let first = *site.terms.entry(id.index).or_insert(id.term);
            ensure!(first == id.term, Membership, "{} applied {id:?}, where another applied one of {first:?}", name());
        }
        Ok(())
    }

    fn candidacy(&self, node: NodeId) -> Candidacy {
        let owed = self.machine(node).damage.map_or(LogIndex(0), |_| self.members.owed[&node]);
        Candidacy { reach: self.reach(node), owed }
    }

    /// The last entry that a node has in its log, synced or not, or in its store.
    fn reach(&self, node: NodeId) -> LogIndex {
        let disk = &self.machine(node).disk;
        let applied = saved_in(&disk.store);
        let unsynced = disk.unsynced.iter().flat_map(|write| &write.entries).map(|entry| entry.id.index);
        unsynced.fold(disk.log_state().last.index.max(applied), LogIndex::max)
    }
}
