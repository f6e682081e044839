//! Has a transaction wait for what its run lacked, and only the session can get.

use tidemark_base::Moment;
use tidemark_executor::RequestId;
use tidemark_sql::activity::{Errand, ErrandsDone};
use tidemark_sql::advisory::LockCall;
use tidemark_sql::{Demand, LastValues};
use tidemark_value::{SqlError, sqlstate};

use super::checking::outranks_refusal;
use super::{Execution, Running, State};
use crate::locks::{Held, LockDemand, LockResult};
use crate::sequences::Drawn;
use crate::transaction::drawing::Shortfalls;
use crate::transaction::{Cause, Transaction};

/// It needs values of sequences, or the result of an advisory lock, and runs again once it has them.
pub struct Drawing {
    pub(super) execution: Execution,
    pub(super) shortfalls: Shortfalls,
    pub demands: Vec<Demand>,
}

impl Drawing {
    /// What it asks about the site's connections, unless it came to that by way of a guess, and the place for the result. All
    /// else that its run lacked is forgotten: the next run will tell.
    pub fn take_errand(&mut self) -> Option<(Errand, &mut ErrandsDone)> {
        let (index, shortfall) = self.shortfalls.first_mut().filter(|(_, shortfall)| !shortfall.lacks_values())?;
        let (errand, call) = (shortfall.errand.take()?, self.execution.transaction.program.calls.get_mut(*index)?);
        (self.shortfalls, self.demands) = Default::default();
        Some((errand, call.supply.get_or_insert_default().errands.get_or_insert_default()))
    }

    /// The call of an advisory lock that it needs, unless it came to that by way of a guess.
    pub fn lock_demand(&self) -> Option<LockDemand> {
        let (index, shortfall) = self.shortfalls.first().filter(|(_, shortfall)| !shortfall.lacks_values())?;
        let (call, Transaction { request_id, program, .. }) = (shortfall.lock?, &*self.execution.transaction);
        let request = request_id.as_ref().map(|name| RequestId::hash(name, program.identity.as_deref()));
        Some(LockDemand { index: *index, call, timeout: self.execution.transaction.lock_timeout(*index), request })
    }

    pub fn resume_after_lock(mut self, call: LockCall, result: LockResult, held: Held, now: Moment) -> State {
        let transaction = &mut self.execution.transaction;
        let ended = transaction.wall_clock_at(now);
        self.shortfalls.truncate(1);
        if let Some(asking) = transaction.program.calls.get_mut(self.shortfalls[0].0) {
            asking.supply.get_or_insert_default().locks.push((call, result.has_succeeded, ended));
        }
        transaction.set_locks(held);
        transaction.stay_after(result.taken_at);
        result.taken_at.inspect(|&position| transaction.restart_from(position));
        self.resume(Vec::new(), &LastValues::default())
    }

    /// A repeat must not fail on a lock that its first attempt got, as if that had failed too. So the leader is asked first.
    pub fn fail_on_lock(mut self, call: LockCall, error: SqlError, now: Moment) -> State {
        let transaction = &mut self.execution.transaction;
        let of_waits = [sqlstate::LOCK_NOT_AVAILABLE, sqlstate::DEADLOCK_DETECTED];
        if !(transaction.has_request_id() && (of_waits.contains(&error.code) || outranks_refusal(&error))) {
            return State::failed(error);
        }
        let ended = transaction.wall_clock_at(now);
        if let Some(asking) = transaction.program.calls.get_mut(self.shortfalls[0].0) {
            asking.supply.get_or_insert_default().locks.push((call, false, ended));
        }
        self.execution.ask_if_repeat(Some(Cause::Error(error)))
    }

    /// Tells its transaction from the others at this node.
    pub fn drawer(&self) -> u64 {
        self.execution.transaction.program.seed
    }

    /// `values` are for each of the demands.
    pub fn resume(mut self, values: Vec<Drawn>, last_values: &LastValues) -> State {
        self.execution.transaction.supply(&self.shortfalls, &self.demands, values, last_values);
        match self.execution {
            execution if execution.transaction.is_repeating => execution.ask_if_repeat(None),
            execution if execution.was_sent => execution.send_to_leader(),
            execution => State::Running(Running(execution)),
        }
    }
}
