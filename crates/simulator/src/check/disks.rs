//! What is promised about disks that misbehave.

use std::ops::ControlFlow;

use bytes::Bytes;
use tidemark_base::{NodeId, Position, Span};
use tidemark_core::{MemoryStore, Part, Store};

use super::{Violation, ensure};
use crate::disk::saved_in;
use crate::program::receipt_id;
use crate::simulation::Simulation;

impl Simulation {
    /// Data that was set aside may be deleted only when the node's own store has every transaction that is in it.
    pub(crate) fn check_deletion(&self, node: NodeId, part: Part) -> Result<(), Violation> {
        let disk = &self.machine(node).disk;
        for kept in disk.set_aside.iter().filter(|kept| kept.part() == part) {
            for key in receipts_in(&kept.store) {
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
