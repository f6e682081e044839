//! Which disks may be damaged or swapped, and what is still promised afterwards.
//!
//! Any minority of a site's disks may be at fault at once, in any way. Some seeds go further, as far as the promise does:
//! that the site never goes on silently without an acknowledged write while some disk still shows it. So a fault of a
//! majority is allowed only if every entry that a majority ever synced is afterwards still
//!
//! - in a sound log, or
//! - in a damaged log that an operator could mend, and no disk has been rolled back. An old disk looks like one that is
//!   only behind, and beside it a damaged log's last entries look as if they had never been committed.

use std::time::Duration;

use tidemark_base::{NodeId, SiteId};
use tidemark_core::{EntryId, LogState, MemoryLog, MemoryStore, Part};

use crate::check::Violation;
use crate::clock::EPOCH;
use crate::coverage::Path;
use crate::disk::{Disk, saved_in, state_of};
use crate::fault::Return;
use crate::machine::Machine;
use crate::simulation::Simulation;

/// Far more than any wall clock is wrong by.
const EARLIER_BY: Duration = Duration::from_secs(30 * 24 * 3600);

/// What a fault does to what a disk can show.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Loss {
    /// The store is damaged, and can be mended.
    Store,
    /// The log is damaged, and can be mended.
    Log,
    /// All is gone, and plainly so.
    Everything,
    /// The same, but what is left of the log may have held anything.
    Unreadable,
    /// All is gone, and another cluster's data is in its place.
    Foreign,
    /// The latest entries are gone, and nothing shows it.
    Unnoticed,
}

/// The latest entry that a disk holds with all before it.
#[derive(Clone, Copy, Default)]
struct Evidence {
    /// In the log that the node would start with.
    sound: EntryId,
    /// In that one, or in any that an operator could mend.
    mendable: EntryId,
    is_rolled_back: bool,
}

impl Simulation {
    /// For scripts: lets more than a minority of a site's disks be at fault, as far as the promise goes.
    pub fn allow_majority_of_faults(&mut self) {
        self.mix.faults.may_exceed_minority = true;
    }

    /// Puts a stopped node's disk back exactly as it was at its last backup.
    pub fn roll_back(&mut self, node: NodeId) {
        let machine = self.machine_mut(node);
        machine.disk.restore_newest();
        machine.damage = Some(Return::Old);
    }

    /// Gives a stopped node an empty disk, whatever is lost by that. [`Self::roll_back`] can put a backup in its place.
    pub fn remove_disk(&mut self, node: NodeId) {
        let machine = self.machine_mut(node);
        machine.disk.wipe();
        machine.damage = Some(Return::Empty);
        self.majority_at_fault.insert(node.site);
        self.majority_was_at_fault.insert(node.site);
        self.forget_lost_terms(node.site);
    }

    /// Lets a site go on without entries that it has applied. A run cannot be finished after this.
    pub fn excuse_lost_entries(&mut self, site: SiteId) {
        self.members.excuse(site);
    }

    /// Gives a stopped node an empty store, and leaves its log as it is.
    pub fn empty_store(&mut self, node: NodeId) {
        let disk = &mut self.machine_mut(node).disk;
        disk.replace(disk.image().0, MemoryStore::default());
    }

    /// Restarts all of a site's nodes with empty disks. A run cannot be finished after this.
    pub fn lose_every_disk(&mut self, site: SiteId) -> Result<(), Violation> {
        let nodes: Vec<_> = self.placement().nodes(site).collect();
        nodes.iter().for_each(|&node| self.crash(node));
        self.machines[self.mix.plan.placement.index(site)].iter_mut().for_each(|machine| machine.disk.wipe());
        self.members.forget(site);
        nodes.into_iter().try_for_each(|node| self.start(node, Return::Intact))
    }

    /// Swaps a stopped node's disk, unless nothing would be promised after that.
    pub(crate) fn tamper(&mut self, node: NodeId, disk: Return) -> Result<(), Violation> {
        let loss = match disk {
            Return::Intact => return Ok(()),
            Return::Old | Return::Torn => Loss::Unnoticed,
            Return::Foreign if !self.is_founded(node) => return Ok(()),
            Return::Unreadable => Loss::Unreadable,
            Return::Foreign => Loss::Foreign,
            Return::Empty => Loss::Everything,
        };
        if !self.allow_fault(node, loss) {
            return Ok(());
        }
        let foreign = if disk == Return::Foreign { Some(self.disk_of_earlier_cluster(node)?) } else { None };
        let machine = &mut self.machines[self.mix.plan.placement.index(node.site)][usize::from(node.member)];
        match disk {
            Return::Old => machine.disk.restore(&mut self.dice),
            Return::Torn => machine.disk.tear(&mut self.dice),
            Return::Unreadable => machine.disk.set_everything_aside(false),
            Return::Intact | Return::Empty | Return::Foreign => machine.disk.wipe(),
        }
        if let Some((log, store)) = foreign {
            machine.disk.replace(log, store);
            machine.disk.is_foreign = true;
        }
        tracing::info!("its disk is now {disk:?}: {:?}", machine.disk.log_state());
        machine.damage = Some(disk);
        if self.majority_at_fault.contains(&node.site) {
            self.forget_lost_terms(node.site);
        }
        Ok(())
    }

    /// Says whether this fault may happen, and if so notes whether a majority is then at fault.
    pub(crate) fn allow_fault(&mut self, node: NodeId, loss: Loss) -> bool {
        let members = &self.machines[self.rank_of(node.site)];
        let others = || (0..).zip(members).filter(|&(member, _)| member != node.member).map(|(_, machine)| machine);
        // A member that has not got far enough since the site was founded cannot be told from one that was emptied. That
        // matters beside a damaged log if it has never voted, and beside a foreign disk if it has not learnt the site's id.
        let has_foreign = |disk: &Disk| disk.is_foreign || disk.set_aside.iter().any(|kept| kept.is_foreign);
        // A node that loses its log no longer knows that a folder which it set aside earlier was another cluster's.
        let forgets_foreign = matches!(loss, Loss::Log | Loss::Unreadable) && has_foreign(&self.machine(node).disk);
        let is_mixed = loss == Loss::Foreign || forgets_foreign || others().any(|machine| has_foreign(&machine.disk));
        let has_lost_log = |disk: &Disk| disk.set_aside.iter().any(|kept| kept.part() == Part::Everything);
        let is_beside_damaged_log =
            matches!(loss, Loss::Log | Loss::Unreadable) || others().any(|machine| has_lost_log(&machine.disk));
        let is_suspect = |machine: &&Machine| {
            let state = machine.disk.log_state().recovery;
            machine.is_at_fault() || is_beside_damaged_log && !state.is_complete || is_mixed && state.log_id.is_none()
        };
        // An even site bears faults in half of its disks. But these files name no cluster, so only a majority tells whose it is.
        let is_minority = others().filter(is_suspect).count() < (members.len() - usize::from(is_mixed)) / 2;
        if is_minority && !self.majority_at_fault.contains(&node.site) {
            return true;
        }
        let own = match loss {
            Loss::Store => evidence(self.machine(node)),
            Loss::Log => Evidence { sound: EntryId::default(), ..evidence(self.machine(node)) },
            Loss::Everything | Loss::Unreadable | Loss::Foreign | Loss::Unnoticed => {
                Evidence { is_rolled_back: loss == Loss::Unnoticed, ..Evidence::default() }
            }
        };
        let all: Vec<_> = others().map(evidence).chain([own]).collect();
        let owed = self.members.synced_by_majority(node.site, members.len());
        let is_promised = all.iter().any(|it| it.sound >= owed)
            || all.iter().any(|it| it.mendable >= owed) && !all.iter().any(|it| it.is_rolled_back);
        let is_allowed = self.mix.faults.may_exceed_minority && members.len() > 1 && is_promised;
        if is_allowed && self.majority_at_fault.insert(node.site) {
            self.coverage.reach(Path::MajorityOfDisksAtFault);
            self.majority_was_at_fault.insert(node.site);
        }
        is_allowed
    }

    /// Whether some member has been a voter since before the faults, and has a sound disk with all that any other holds.
    pub(crate) fn has_sound_survivor(&self, site: SiteId) -> bool {
        let members = &self.machines[self.rank_of(site)];
        // A log counts even if no store on its own disk reaches it, since its last entries may have been acknowledged.
        let logs = members.iter().flat_map(|machine| machine.disk.mendable_logs());
        let latest = logs.map(|log| state_of(log).last).max().unwrap_or_default();
        self.placement().nodes(site).any(|node| {
            let machine = self.machine(node);
            !machine.is_at_fault() && evidence(machine).sound >= latest && self.status(node).is_some_and(|it| it.voter)
        })
    }

    /// Until the others know which cluster they belong to, nothing tells a foreign disk from one of their own.
    fn is_founded(&self, node: NodeId) -> bool {
        let knows = |&other: &NodeId| {
            let disk = &self.machine(other).disk;
            other != node && !disk.is_foreign && disk.log_state().recovery.log_id.is_some()
        };
        let members = self.placement().nodes(node.site);
        members.len() / 2 < members.filter(knows).count()
    }

    /// What this machine held in a cluster that was made from the same file a month ago, and ran for a few seconds.
    fn disk_of_earlier_cluster(&mut self, node: NodeId) -> Result<(MemoryLog, MemoryStore), Violation> {
        if self.earlier_cluster.is_none() {
            let (mut mix, seed, length) = (self.mix.clone(), self.dice.seed(), self.dice.millis(1000..=3000));
            (mix.faults, mix.earlier_plans, mix.change_gap_max) = Default::default();
            let run = || {
                let mut earlier = Simulation::founded_at(mix, seed, Some(EPOCH - EARLIER_BY))?;
                earlier.settle_sites()?;
                earlier.run_for(length).map(|()| earlier.machines)
            };
            self.earlier_cluster =
                Some(tracing::subscriber::with_default(tracing::subscriber::NoSubscriber::new(), run)?);
        }
        let disk =
            &self.earlier_cluster.as_ref().expect("it has run")[self.rank_of(node.site)][usize::from(node.member)].disk;
        Ok(disk.image())
    }
}

fn evidence(machine: &Machine) -> Evidence {
    let disk = &machine.disk;
    let live = Some(disk.log_state()).filter(|state| !disk.is_foreign && is_whole(disk, state));
    let mendable =
        disk.mendable_logs().map(state_of).filter(|state| is_whole(disk, state)).map(|state| state.last).max();
    Evidence {
        sound: live.filter(|_| !disk.rot.is_in_log()).unwrap_or_default().last,
        mendable: mendable.unwrap_or_default(),
        is_rolled_back: matches!(machine.damage, Some(Return::Old | Return::Torn)),
    }
}

/// Whether some store on this disk, damaged or not, reaches the start of that log.
fn is_whole(disk: &Disk, log: &LogState) -> bool {
    disk.mendable_stores().any(|store| saved_in(store) >= log.trimmed.index)
}
