//! Tells an operator what each transaction is waiting for.

use tidemark_base::SiteId;

use super::Scheduler;
use crate::leader::commit::transaction::{State, Transaction};
use crate::leader::commit::waiting::{Blocker, TransactionId};
use crate::leader::time::clocks::Clocks;
use crate::{Trace, Wait};

impl Scheduler {
    pub fn waits(&self, clocks: &Clocks) -> Vec<(Trace, Wait, Vec<SiteId>)> {
        let open = self.transactions.iter().map(|(id, transaction)| {
            let (wait, sites) = self.wait_of(id, transaction, clocks);
            (Trace::Open(transaction.origin.member, transaction.origin.sequence), wait, sites)
        });
        let committed = self.spreading.awaited().map(|(at, sites)| (Trace::Committed(at), Wait::Holders, sites));
        open.chain(committed).collect()
    }

    fn wait_of(&self, id: TransactionId, transaction: &Transaction, clocks: &Clocks) -> (Wait, Vec<SiteId>) {
        let here = |wait| (wait, Vec::new());
        let blocker = match (transaction.state(), self.execution.long.alone()) {
            (_, Some(alone)) if alone == id => return here(Wait::LongWriteAlone),
            _ if self.execution.long.holder().is_some_and(|(holder, _)| holder == id) => {
                return here(Wait::LongWriteAlone);
            }
            (State::InBackground, _) => return here(Wait::LongWrite),
            (State::Waiting(blocker), _) => blocker,
            (_, Some(_)) => return here(Wait::BehindLongWrite),
            (_, None) => return here(Wait::Queue),
        };
        match *blocker {
            Blocker::Clock(_) | Blocker::LateClock(_) => {
                let writer = transaction.limit.map(|limit| limit.writer);
                (Wait::Clock, Vec::from_iter(writer.or(clocks.following(transaction.lane).slowest())))
            }
            Blocker::Mark(site) => (Wait::Copy, vec![site]),
            Blocker::Lift(site, _) | Blocker::LateLift(site) => (Wait::Fence, vec![site]),
            Blocker::Ping | Blocker::Grants(_) => (Wait::Grant, transaction.peers.to_vec()),
            Blocker::Row(_) | Blocker::RowQueue(_) | Blocker::Lease(_) | Blocker::LeasedRow(_) => here(Wait::Row),
            Blocker::Pass => here(Wait::Row),
            Blocker::Capacity => here(Wait::LongWriteQueue),
            Blocker::HeldKeys => here(Wait::BehindLongWrite),
            Blocker::Staging(_) => here(Wait::Staging),
            Blocker::Ballot | Blocker::Adoption => here(Wait::SchemaChange),
            Blocker::CatalogFence(site, _) => (Wait::SchemaChange, vec![site]),
        }
    }
}
