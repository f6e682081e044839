//! The leader's open transactions, and the order in which they run. Those that have been woken go oldest first, and so
//! do those that have not run yet.

use std::collections::{BTreeMap, VecDeque};

use super::last_run::LastRun;
use super::transaction::{State, Transaction};
use super::waiting::{Blocker, TransactionId, Waiting};
use crate::run::RunAhead;

#[derive(Default)]
pub(in crate::leader) struct Transactions {
    next_id: TransactionId,
    /// A transaction is taken out of here while it is [`State::Running`].
    open: BTreeMap<TransactionId, Box<Transaction>>,
    /// It may still name transactions that have since been refused.
    queued: VecDeque<TransactionId>,
    pub waiting: Waiting,
    was_last_woken: bool,
}

/// How the woken transactions and the queued ones share the thread.
#[derive(Clone, Copy)]
pub(in crate::leader) enum Order {
    /// Other sites may be waiting for the woken ones. The queued ones from `newcomers` on do not run at all.
    WokenFirst { newcomers: TransactionId },
    /// Most queued ones are local writes, which must not wait for the whole of a tide's batch.
    Alternate,
}

/// A transaction that has been taken out of [`Transactions`], to be put back or ended.
pub(in crate::leader) struct Taken {
    pub id: TransactionId,
    pub transaction: Box<Transaction>,
    /// What it had been waiting for.
    pub blocker: Option<Blocker>,
}

impl Transactions {
    pub fn len(&self) -> usize {
        self.open.len()
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    /// About how many are in line for their first run.
    pub fn queued_count(&self) -> usize {
        self.queued.len()
    }

    /// The id that is `count` behind the first in line, or else the one that the next to arrive will get.
    pub fn id_behind(&self, count: u64) -> TransactionId {
        self.queued.front().map_or(self.next_id, |first| TransactionId(first.0 + count).min(self.next_id))
    }

    pub fn iter(&self) -> impl Iterator<Item = (TransactionId, &Transaction)> {
        self.open.iter().map(|(&id, transaction)| (id, &**transaction))
    }

    pub fn get(&self, id: TransactionId) -> Option<&Transaction> {
        self.open.get(&id).map(Box::as_ref)
    }

    pub fn get_mut(&mut self, id: TransactionId) -> Option<&mut Transaction> {
        self.open.get_mut(&id).map(Box::as_mut)
    }

    pub fn add(&mut self, transaction: Transaction) -> TransactionId {
        let id = self.next_id;
        self.next_id.0 += 1;
        if *transaction.state() == State::Queued {
            self.queued.push_back(id);
        }
        self.open.insert(id, Box::new(transaction));
        id
    }

    /// For the one that has just been added.
    pub fn move_to_front(&mut self, id: TransactionId) {
        if self.queued.pop_back_if(|last| *last == id).is_some() {
            self.queued.push_front(id);
        }
    }

    pub fn note_prefetched(&mut self, id: TransactionId, ahead: Box<RunAhead>) {
        let Some(transaction) = self.open.get_mut(&id) else { return };
        transaction.enter(State::Queued);
        // A request to queue, or for a window, reads more than its program does, and only the leader's thread knows of those.
        if transaction.joining().is_none() && transaction.window.is_none() {
            transaction.last_run = LastRun::of_run_ahead(ahead);
        }
        self.queued.push_back(id);
    }

    /// Whether any could run now, leaving out the queued ones from `newcomers` on.
    pub fn has_runnable(&self, newcomers: TransactionId) -> bool {
        self.waiting.has_woken() || self.queued.front().is_some_and(|&first| first < newcomers)
    }

    pub fn take_runnable(&mut self, order: Order) -> Option<Taken> {
        loop {
            let (newcomers, prefers_queued) = match order {
                Order::WokenFirst { newcomers } => (newcomers, false),
                Order::Alternate => (TransactionId::MAX, self.was_last_woken && !self.queued.is_empty()),
            };
            let woken =
                if prefers_queued && !self.waiting.is_handing_over() { None } else { self.waiting.next_woken() };
            self.was_last_woken = woken.is_some();
            let id = woken.or_else(|| self.queued.pop_front_if(|id| *id < newcomers))?;
            if let Some(taken) = self.take_to_run(id) {
                return Some(taken);
            }
        }
    }

    pub fn take_to_run(&mut self, id: TransactionId) -> Option<Taken> {
        let mut taken = self.take(id)?;
        taken.transaction.enter(State::Running);
        Some(taken)
    }

    /// Takes it out in whatever state it is, to be ended.
    pub fn take(&mut self, id: TransactionId) -> Option<Taken> {
        let transaction = self.open.remove(&id)?;
        let blocker = if let State::Waiting(blocker) = transaction.state() { Some(blocker.clone()) } else { None };
        if let Some(blocker) = &blocker {
            self.waiting.remove(id, blocker.clone());
        }
        Some(Taken { id, transaction, blocker })
    }

    pub fn put_back(&mut self, id: TransactionId, mut transaction: Box<Transaction>, state: State) {
        if let State::Waiting(blocker) = &state {
            self.waiting.block(id, blocker.clone());
        }
        transaction.enter(state);
        assert!(self.open.insert(id, transaction).is_none(), "a transaction is open only once");
    }

    /// Empties the queue, and lists every transaction so that each can be ended.
    pub fn abandon(&mut self) -> Vec<TransactionId> {
        self.queued.clear();
        self.open.keys().copied().collect()
    }
}
