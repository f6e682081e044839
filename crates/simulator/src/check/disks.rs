//! What is promised about disks that misbehave.

use std::ops::ControlFlow;
use std::time::Duration;

use bytes::Bytes;
use tidemark_base::{Fragment, NodeId, Position, Span};
use tidemark_core::{MemoryStore, Part, Store, WriteKind};

use super::{Violation, ensure};
use crate::disk::saved_in;
use crate::network::links;
use crate::program::receipt_id;
use crate::simulation::Simulation;

/// How long a node with a hung disk may lead, or one with a sound disk refuse writes for want of room.
const BORNE_FOR: Duration = Duration::from_secs(2);

impl Simulation {
    /// One disk that hangs may not stop its site: neither by leading it, nor by filling the other disks with log.
    pub(crate) fn check_hung_disk_is_borne(&mut self, node: NodeId) -> Result<(), Violation> {
        let (machine, members) = (self.machine(node), self.placement().nodes(node.site).collect::<Vec<_>>());
        let is_hung = [WriteKind::Log, WriteKind::Store].iter().any(|kind| machine.disk.hung.contains(kind));
        let is_full = machine.process.as_ref().is_some_and(|process| process.node.is_disk_full());
        let is_calm = || {
            self.network.weather.loss + self.network.weather.straggling < 0.01
                && links(&members, &members).all(|(from, to)| !self.network.is_cut(from, to))
        };
        let leads_hung = is_hung
            && machine.process.as_ref().is_some_and(|process| process.backlog.is_none())
            && self.leader(node.site) == Some(node)
            && is_calm()
            // The others must be a majority.
            && members.len() > 2
            && members.iter().all(|&member| member == node || self.is_fit(member));
        let is_needlessly_full = is_full
            && machine.disk.has_spare_log()
            && self.is_fit(node)
            && self.leader(node.site).is_some_and(|it| self.is_fit(it));

        let (now, name) = (self.now, self.name(node));
        let machine = self.machine_mut(node);
        for (since, holds, words) in [
            (&mut machine.hung_leader_since, leads_hung, "has led with a hung disk, beside members that are well,"),
            (&mut machine.full_since, is_needlessly_full, "has refused writes, its disk full of log for others,"),
        ] {
            *since = holds.then(|| since.unwrap_or(now));
            ensure!(
                since.is_none_or(|since| now < since + BORNE_FOR),
                Availability,
                "{name} {words} for {BORNE_FOR:?}"
            );
        }
        Ok(())
    }

    /// Whether a node is in good standing, and nothing has been done to it or to its disk.
    fn is_fit(&self, node: NodeId) -> bool {
        let machine = self.machine(node);
        machine.was_slow_until < self.now
            && !machine.is_at_fault()
            && !machine.disk.is_full
            && machine.process.as_ref().is_some_and(|process| !process.is_leaving)
            && self.status(node).is_some_and(|it| it.voter && it.serving && it.storage.snapshot_from.is_none())
    }

    /// Data that was set aside may be deleted only when the node's own store has every transaction that is in it.
    pub(crate) fn check_deletion(&self, node: NodeId, part: Part) -> Result<(), Violation> {
        let disk = &self.machine(node).disk;
        // Of a disk that cannot be read at all, nobody can tell whose it was.
        for kept in disk.set_aside.iter().filter(|kept| kept.part() == part && (kept.is_readable || !kept.is_foreign)) {
            ensure!(!kept.is_foreign, Durability, "{} deletes another cluster's data", self.name(node));
            // An heir gives up another site's receipts again if the handover is cut short, so they count once it writes them.
            let is_own = |key: &Bytes| self.placement().writers(Fragment::of(key).owner).contains(&node.site);
            for key in receipts_in(&kept.store).into_iter().filter(is_own) {
                ensure!(
                    disk.store.get(&key, Position::MAX).expect("memory does not fail").is_some(),
                    Durability,
                    "{} deletes a damaged store that is applied to {}, though its own lacks T{}",
                    self.name(node),
                    saved_in(&kept.store).0,
                    receipt_id(&key).expect("it is a receipt")
                );
            }
        }
        Ok(())
    }
}

fn receipts_in(store: &MemoryStore) -> Vec<Bytes> {
    let (everything, mut keys) = (Span { start: Bytes::new(), end: Bytes::from_static(&[u8::MAX; 16]) }, Vec::new());
    let visited = store.versions(&everything, &mut |key, _| {
        keys.extend(receipt_id(key).map(|_| Bytes::copy_from_slice(key)));
        ControlFlow::Continue(())
    });
    visited.expect("memory does not fail");
    keys
}
