//! Clients that queue for rows, as `SELECT ... FOR UPDATE` does. With their places, they commit, roll back, queue for
//! more rows in no particular order, or are never heard from again.

use bytes::Bytes;
use tidemark_base::{Fragment, Mode, NodeId};
use tidemark_core::{LockerId, Queueing, RowUses};

use crate::check::Violation;
use crate::clients::Terms;
use crate::coverage::Path;
use crate::program::{Op, Place};
use crate::simulation::{Event, Simulation};

impl Simulation {
    /// Queues for `keys` and one row more. Some lockers say that they are retries, and show what they will read
    /// and how they use their rows.
    pub(crate) fn join(&mut self, node: NodeId, locker: LockerId, mut keys: Vec<Bytes>) -> Result<(), Violation> {
        if let Place::Fixed(fragment) = self.draw_place(node.site, Mode::is_writable) {
            keys.push(fragment.key(&[self.draw_key()]));
        }
        let is_retry = locker.0.is_multiple_of(2);
        let reads = if is_retry {
            vec![Op::Get(self.draw_place(node.site, |mode| mode != Mode::Report), self.draw_key())]
        } else {
            Vec::new()
        };
        let uses = match locker.0 % 8 {
            0 => Some(RowUses { blind: keys.iter().take(1).cloned().collect(), deferrable: Vec::new() }),
            2 | 4 => Some(RowUses { blind: Vec::new(), deferrable: keys.clone() }),
            _ => None,
        };
        let terms = Terms { queueing: Some(Queueing::Join(locker, keys)), is_retry, uses, ..Terms::default() };
        self.submit_with(node, reads, terms).map(drop)
    }

    /// If the request that has just finished got a place for a drawn client, lets that client think for a while.
    pub(crate) fn use_place(&mut self, node: NodeId, id: u64) {
        let Some(Queueing::Join(locker, keys)) = self.history.submissions[&id].queueing.clone() else { return };
        self.coverage.reach(Path::PlaceGiven);
        if !self.mix.length.is_zero() && self.dice.chance(0.95) {
            let longest = self.dice.pick(&[1, 1, 1, 30, 1500]);
            let thought = self.dice.millis(0..=longest);
            self.schedule(thought, Event::UsePlace(node, locker, keys));
        }
    }

    pub(crate) fn go_on_from_place(
        &mut self,
        node: NodeId,
        locker: LockerId,
        keys: Vec<Bytes>,
    ) -> Result<(), Violation> {
        if self.dice.chance(0.2) {
            return self.join(node, locker, keys);
        }
        let put = |key: &Bytes| Op::put(Place::Fixed(Fragment::of(key)), key[Fragment::BYTES]);
        let mut ops = if self.dice.chance(0.9) { keys.iter().map(put).collect() } else { Vec::new() };
        if self.dice.chance(0.2) {
            ops.extend(self.draw_ops(node.site, true));
        }
        self.submit_queueing(node, ops, Some(Queueing::Leave(locker))).map(drop)
    }
}
