//! Gets a transaction run at the site's next position: from what is kept of its last run if that still holds, else on
//! the node's own thread, and on another thread if it proves too long for that, or too large for one entry.
//!
//! The node's thread must also serve the log and the network, so it does only a bounded amount of this work in a poll.

use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{Keys, Moment, Stop};

use super::last_run::Resumed;
use super::long::{LongRuns, Next};
use super::transaction::Transaction;
use super::waiting::TransactionId;
use crate::context::Context;
use crate::leader::pending::Pending;
use crate::rules::Read;
use crate::run::{Discipline, Ran, Run};
use crate::site::Limit;
use crate::{Budget, DiskError, Term, View};

/// With a late lane, a poll does only this part of the usual work, which takes about half a millisecond. Local writes
/// are waiting for the log meanwhile, and would otherwise wait for the whole of a tide's batch.
const SHORT_POLL_PARTS: u64 = 8;
/// While work is left over, a poll does one such part for each span of this length since the last poll. Taking in requests and
/// refusing them could otherwise leave almost no time for those that were accepted.
const TURN_PER_PART: Duration = Duration::from_millis(2);

pub(in crate::leader) struct Execution {
    context: Arc<Context>,
    pub long: LongRuns,
    /// The work done in this poll, in the units of [`tidemark_base::Access::spend`], and the number of runs.
    spent: u64,
    runs: u32,
    /// The same work, in all polls so far.
    pub spent_ever: u64,
    /// How much work this poll may do, and how many of the [`SHORT_POLL_PARTS`] that is.
    allowance: u64,
    parts: u64,
}

impl Execution {
    pub fn new(context: Arc<Context>, term: Term) -> Self {
        Self {
            long: LongRuns::new(context.clone(), term),
            context,
            spent: 0,
            runs: 0,
            spent_ever: 0,
            allowance: 0,
            parts: 1,
        }
    }

    /// `turn` is the time since the last poll, if that left work over.
    pub fn begin_poll(&mut self, pending: &mut Pending, turn: Duration) {
        let parts = match pending.frontier.has_late_lane() {
            // Its followers must go on hearing from it, however starved the machine is.
            true if turn > 2 * self.context.tuning.timeouts.heartbeat => self.parts / 2,
            true if pending.cadence.is_in_cycles() => SHORT_POLL_PARTS,
            true => (turn.div_duration_f32(TURN_PER_PART) as u64).min(self.parts + 1),
            false => SHORT_POLL_PARTS,
        };
        self.parts = parts.clamp(1, SHORT_POLL_PARTS);
        let whole = self.context.tuning.limits.serial_units_max;
        (self.spent, self.runs) = (0, 0);
        self.allowance = whole.div_ceil(SHORT_POLL_PARTS).saturating_mul(self.parts).min(whole);
        self.long.follow_writes(pending);
    }

    /// Looking at a transaction costs a little, even if it is not run.
    pub fn note_look(&mut self) {
        self.spent += 1;
    }

    /// If this poll has done all the work that it may, the number of runs that it made.
    pub fn exhausted_after(&self) -> Option<u32> {
        (self.spent >= self.allowance).then_some(self.runs)
    }

    /// Whether even a poll with no late lane would have done all the work that it may.
    pub fn has_spent_all(&self) -> bool {
        self.spent >= self.context.tuning.limits.serial_units_max
    }

    /// `limit` is what the read rule now says of the transaction's last run.
    pub fn run(
        &mut self,
        now: Moment,
        view: &Arc<View>,
        pending: &mut Pending,
        (id, transaction): (TransactionId, &mut Transaction),
        limit: Option<Limit>,
    ) -> Result<Next, DiskError> {
        if self.long.contains(id) {
            return Ok(self.long.next(now, view, pending, (id, transaction), limit));
        }
        let ran = self.run_here(now, view, pending, transaction, limit)?;
        self.spent += ran.spent;
        self.spent_ever += ran.spent;
        self.runs += 1;
        if matches!(ran.result, Err(Stop::OutOfTime | Stop::OutOfMemory)) || ran.needs_packing(&self.context.tuning) {
            self.long.adopt(id, transaction.sender, &ran);
            return Ok(Next::Again);
        }
        Ok(Next::Judge(Box::new(ran)))
    }

    fn run_here(
        &self,
        now: Moment,
        view: &View,
        pending: &Pending,
        transaction: &mut Transaction,
        limit: Option<Limit>,
    ) -> Result<Ran, DiskError> {
        let Pending { frontier, overlay, changed, rewritten, .. } = pending;
        let at = frontier.next_position(transaction.lane);
        let resumed = std::mem::take(&mut transaction.last_run).resume(at, changed, rewritten);
        let run_with = |memo| {
            let budget = Budget {
                units: self.context.tuning.limits.serial_units_max,
                interrupted: &|| false,
                sender: transaction.sender,
            };
            let mut run =
                Run::new(view, frontier, Some(overlay), (Discipline::Serial, at), now, budget).with_memo(memo);
            if let Some((_, keys)) = transaction.joining() {
                keys.iter().for_each(|key| run.reads.push(Read::whole(Keys::One(key))));
            }
            // Only the marks tell whether a window is open, so the key is one that no row has.
            let awaits_marks = transaction.window.as_ref().is_some_and(|it| it.ahead_of(at.tick).is_empty());
            let coming = transaction.reliance.iter().filter(|_| awaits_marks);
            for (fragment, summary) in coming.flat_map(|it| it.reads.iter()) {
                run.reads.push(Read { keys: Keys::One(&fragment.prefix()), summary });
            }
            run.execute(&transaction.program)
        };
        let kept = match resumed {
            Resumed::Again(memo) => return run_with(memo),
            Resumed::Same(ran) | Resumed::Ahead(ran) if !ran.numbering.holds(frontier, at) => {
                return run_with(ran.memo.unwrap_or_default());
            }
            Resumed::Same(ran) => Ran { limit, ..*ran },
            Resumed::Ahead(mut ran) => {
                ran.check_reads(&self.context, frontier, at);
                *ran
            }
        };
        #[cfg(debug_assertions)]
        crate::run::audit::compare(&kept, run_with);
        Ok(kept)
    }
}

#[cfg(test)]
mod tests {
    use tidemark_base::{Placement, PlacementSpec, Tick};
    use tidemark_wire::event::Event;

    use super::*;
    use crate::MemoryStore;
    use crate::context::testing::context_at;
    use crate::site::SiteState;

    #[test]
    fn accepted_work_keeps_its_share_of_a_thread_whose_turns_grow_long() {
        let placement = Placement::new(PlacementSpec { sites: [("A".into(), 1)].into(), ..PlacementSpec::default() });
        let context = context_at("A", placement);
        let state = SiteState::load(&MemoryStore::default(), context.placement(), context.site).unwrap();
        let (mut pending, mut execution) = (Pending::new(context.clone(), &state), Execution::new(context, Term(1)));
        pending.record(Event::SplitLanes(Tick(20)));
        let work_after = |millis| {
            execution.begin_poll(&mut pending, Duration::from_millis(millis));
            execution.allowance
        };
        assert_eq!([0, 3, 50, 50, 50, 200, 0].map(work_after), [1, 1, 2, 3, 4, 2, 1].map(|parts| parts * 3750));
    }
}
