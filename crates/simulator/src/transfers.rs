//! Snapshots on their way from one member to another. They take time, stall while either end is paused or the link is
//! cut, and so may arrive long after the node has caught up by other means.

use std::time::Duration;

use tidemark_base::NodeId;
use tidemark_core::{Input, MemoryStore, SnapshotEvent, SnapshotId, SnapshotPoint};

use crate::check::{Concern, Violation, ensure};
use crate::coverage::Path;
use crate::machine::Task;
use crate::rot::{Rot, StoreRot};
use crate::simulation::Simulation;

pub struct Transfer {
    id: SnapshotId,
    source: NodeId,
    /// The run of the source that was asked.
    source_start: u32,
    /// The longest time between two steps.
    pace: Duration,
    stage: Stage,
}

pub struct Snapshot {
    pub store: MemoryStore,
    /// None, unless the check of the source's files has been fooled.
    pub rot: StoreRot,
}

enum Stage {
    Asking,
    Sending {
        copy: Snapshot,
        chunks_left: u64,
    },
    Checking(Snapshot),
    Staged(Snapshot),
    /// The source's disk never answers, and the connection stays up.
    Hung,
}

/// Moves that transfer on, if it is still wanted.
pub struct TransferStep(SnapshotId);

impl Simulation {
    /// Whether the source of the node's snapshot has frozen its copy and is sending it.
    pub fn is_receiving_snapshot(&self, node: NodeId) -> bool {
        let transfer = self.machine(node).process.as_ref().and_then(|process| process.transfer.as_ref());
        transfer.is_some_and(|transfer| matches!(transfer.stage, Stage::Sending { .. }))
    }

    /// For scripts: the node's snapshot comes at once, whatever lies between it and its source.
    pub fn serve_snapshot_now(&mut self, node: NodeId) -> Result<(), Violation> {
        let Transfer { id, source, .. } = *self.process(node).transfer.as_ref().expect("it is fetching a snapshot");
        let copy = Snapshot { store: self.machine(source).disk.image().1, rot: StoreRot::default() };
        self.process(node).transfer.as_mut().expect("it is still").stage = Stage::Checking(copy);
        self.advance_transfer(node, TransferStep(id))
    }

    pub(crate) fn begin_transfer(&mut self, node: NodeId, id: SnapshotId, source: NodeId) -> Result<(), Violation> {
        let is_busy = self.process(node).transfer.is_some();
        ensure!(!is_busy, Contract, "{} asked for a snapshot while it was fetching another", self.name(node));
        self.coverage.reach_if(self.leader(node.site) != Some(source), Path::SnapshotFromFollower);
        let pace = Duration::from_millis(self.dice.pick(&[3, 30, 200, 500]));
        self.tempt_fate_of_source(source);
        let source_start = self.machine(source).starts;
        self.continue_transfer(node, Transfer { id, source, source_start, pace, stage: Stage::Asking });
        Ok(())
    }

    pub(crate) fn discard_transfer(&mut self, node: NodeId, id: SnapshotId) {
        self.coverage.reach(Path::SnapshotDiscarded);
        self.process(node).transfer.take_if(|transfer| transfer.id == id);
    }

    pub(crate) fn take_staged(&mut self, node: NodeId, id: SnapshotId) -> Result<Snapshot, Violation> {
        match self.process(node).transfer.take_if(|transfer| transfer.id == id) {
            Some(Transfer { stage: Stage::Staged(copy), .. }) => Ok(copy),
            _ => Err(Violation::new(Concern::Contract, format!("{} installs no staged snapshot", self.name(node)))),
        }
    }

    pub(crate) fn advance_transfer(&mut self, node: NodeId, TransferStep(id): TransferStep) -> Result<(), Violation> {
        let Some(mut transfer) = self.process(node).transfer.take_if(|transfer| transfer.id == id) else {
            return Ok(());
        };
        let (source, machine) = (transfer.source, self.machine(transfer.source));
        let process = machine.process.as_ref().filter(|_| machine.starts == transfer.source_start);
        let is_cut = self.network.is_cut(source, node) || self.network.is_cut(node, source);
        let is_stalled = is_cut || process.is_some_and(|process| process.backlog.is_some());
        let (stage, event) = match transfer.stage {
            Stage::Checking(copy) => {
                let point = SnapshotPoint::of(&copy.store).expect("memory does not fail");
                (Stage::Staged(copy), Some(SnapshotEvent::Staged(point)))
            }
            Stage::Staged(_) => unreachable!("a staged snapshot takes no more steps"),
            stage if is_stalled => (stage, None),
            _ if process.is_none() => return self.input(node, Input::Snapshot(id, SnapshotEvent::Failed)),
            Stage::Asking if machine.disk.hangs_snapshots => {
                self.coverage.reach(Path::SnapshotHung);
                (Stage::Hung, None)
            }
            Stage::Hung => (Stage::Hung, None),
            Stage::Asking if fails_check(&machine.disk.rot) => {
                self.perform(source, Task::ReportDamage { generation: machine.disk.generation })?;
                self.coverage.reach(Path::SnapshotDamaged);
                return self.input(node, Input::Snapshot(id, SnapshotEvent::Failed));
            }
            Stage::Asking => {
                let mut dice = crate::dice::Dice::new(self.dice.within(0..=1 << 40));
                let machine = self.machine(source);
                let copy =
                    Snapshot { store: machine.disk.torn_image(&mut dice), rot: machine.disk.rot.of_store_files() };
                (Stage::Sending { copy, chunks_left: self.dice.within(0..=5) }, Some(SnapshotEvent::Progress))
            }
            Stage::Sending { copy, chunks_left: 0 } => (Stage::Checking(copy), Some(SnapshotEvent::Received)),
            Stage::Sending { copy, chunks_left } => {
                (Stage::Sending { copy, chunks_left: chunks_left - 1 }, Some(SnapshotEvent::Progress))
            }
        };
        transfer.stage = stage;
        self.continue_transfer(node, transfer);
        event.map_or(Ok(()), |event| self.input(node, Input::Snapshot(id, event)))
    }

    fn continue_transfer(&mut self, node: NodeId, transfer: Transfer) {
        if !matches!(transfer.stage, Stage::Staged(_)) {
            let delay = Duration::from_millis(1) + self.dice.up_to(transfer.pace);
            self.assign(node, delay, Task::Transfer(TransferStep(transfer.id)));
        }
        self.process(node).transfer = Some(transfer);
    }
}

/// The store compares each file that it sends with its checksum.
fn fails_check(rot: &Rot) -> bool {
    #[cfg(debug_assertions)]
    if tidemark_core::Mistake::CheckSnapshotInCache.is_planted() && rot.is_hidden_by_cache() {
        return false;
    }
    rot.is_in_store()
}
