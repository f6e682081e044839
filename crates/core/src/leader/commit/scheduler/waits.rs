//! Tells an operator what each transaction is waiting for.

use tidemark_base::{LayoutId, Mode, Obstacle, SiteId, WaitedRead};

use super::Scheduler;
use crate::context::Context;
use crate::leader::commit::environment::Environment;
use crate::leader::commit::transaction::{State, Transaction};
use crate::leader::commit::waiting::{Blocker, TransactionId};
use crate::leader::time::clocks::Clocks;
use crate::rules::Read;
use crate::rules::fresh::covered_after;
use crate::run::Ran;
use crate::{LedWait, Trace, Wait};

/// For a run that must wait: keeps the read that is to blame, if any is. A fence is by chance, so any other obstacle says more.
pub(super) fn note_read(context: &Context, env: &Environment, it: &mut Transaction, ran: &Ran) {
    if it.waited_read.as_ref().is_some_and(|read| read.obstacle == Obstacle::Mark) {
        return;
    }
    let obstacle_to = |read: &Read| {
        let fragment = Some(read.keys.fragment()).filter(|it| it.table.layout >= LayoutId::PRIVATE)?;
        if let Some(limit) = ran.limit.filter(|limit| limit.fragment == fragment) {
            return Some(if limit.fence.is_some() { Obstacle::Fence } else { Obstacle::Mark });
        }
        context
            .holding(fragment)
            .filter(|holding| ran.limit.is_none() && !holding.is_writable() && holding.mode != Mode::Report)?;
        let assurance =
            env.contacts.assurance_from(*context.placement().writers(fragment.owner).first()?, it.arrived)?;
        covered_after(assurance, fragment.table, read.summary).is_none().then_some(Obstacle::NoCover)
    };
    // Of several reads of one fragment, the one that needs the most.
    let reads = ran.reads.outline().filter_map(|read| Some((obstacle_to(&read)?, read)));
    if let Some((obstacle, read)) = reads.max_by_key(|(_, read)| read.summary.is_none_or(|it| !it.only_clamps()))
        && it.waited_read.as_ref().is_none_or(|known| known.obstacle < obstacle)
    {
        let (fragment, needed) = (read.keys.fragment(), read.summary.cloned());
        it.waited_read = Some(Box::new(WaitedRead { fragment, needed, obstacle }));
    }
}

impl Scheduler {
    pub fn waits(&self, clocks: &Clocks) -> Vec<LedWait> {
        let open = self.transactions.iter().map(|(id, transaction)| {
            let (wait, sites) = self.wait_of(id, transaction, clocks);
            let trace = Trace::Open(transaction.origin.member, transaction.origin.sequence);
            LedWait { trace, wait, sites, read: transaction.waited_read.as_deref().cloned() }
        });
        let committed = self.spreading.awaited().map(|(at, sites)| LedWait {
            trace: Trace::Committed(at),
            wait: Wait::Holders,
            sites,
            read: None,
        });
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
            Blocker::Pass(_) => here(Wait::Row),
            Blocker::Capacity => here(Wait::LongWriteQueue),
            Blocker::HeldKeys => here(Wait::BehindLongWrite),
            Blocker::Staging(_) => here(Wait::Staging),
            Blocker::Ballot | Blocker::Adoption => here(Wait::SchemaChange),
            Blocker::CatalogFence(site, _) => (Wait::SchemaChange, vec![site]),
        }
    }
}
