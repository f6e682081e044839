//! The state of a transaction whose run has lacked values of sequences. See [`tidemark_sql::Draws`].

use tidemark_base::{Access, Workload};
use tidemark_core::{Snapshot, Step};
use tidemark_executor::{End, Report};
use tidemark_sql::{Demand, LastValues, Rights, Shortfall};

use super::Transaction;
use crate::job::Attempt;
use crate::sequences::Drawn;

/// A call that comes back this often for one sequence keeps stopping at a guess, and is given twice as much each time.
const EXACT_ROUNDS_MAX: usize = 3;

/// What each call has lacked, after its index.
pub type Shortfalls = Vec<(usize, Shortfall)>;

impl Transaction {
    /// Runs it on this node, without effect, to count the values that it needs before it goes to the leader. That only saves the
    /// leader a run, so it gives nothing if it cannot be done at once.
    pub(super) fn count_draws(&self, rights: Rights, attempt: &Attempt) -> Option<Shortfalls> {
        let request = tidemark_core::ReadRequest { workload: Workload::Write, ..self.demands.read };
        let mut run = |access: &mut dyn Access| attempt.run(rights).program(&self.program, 0, access);
        match Snapshot::new(request, true).run(attempt.view, attempt.now, attempt.budget, &mut run) {
            Step::Done(Report { end: End::NeedsValues(shortfalls), .. }) => Some(shortfalls),
            _ => None,
        }
    }

    /// How many values to get for each of the `shortfalls`' demands, in order.
    pub(super) fn demands(&self, shortfalls: &Shortfalls) -> Vec<Demand> {
        let mut demands = Vec::new();
        for (index, shortfall) in shortfalls {
            let supply = self.program.calls.get(*index).and_then(|call| call.supply.as_ref());
            demands.extend(shortfall.demands.iter().map(|demand| match supply.map(|supply| supply.given(demand)) {
                Some((rounds, given)) if rounds >= EXACT_ROUNDS_MAX => demand.with_count(demand.count.max(given)),
                _ => demand.clone(),
            }));
        }
        for supply in self.program.calls.iter().filter_map(|call| call.supply.as_ref()) {
            demands.iter_mut().for_each(|demand| demand.note_own(supply));
        }
        if !self.has_answered() {
            demands.iter_mut().for_each(Demand::allow_repeats);
        }
        demands
    }

    /// Gives the calls the `values` for those `demands`, and the session's `last_values` to those that have asked.
    pub(super) fn supply(
        &mut self,
        shortfalls: &Shortfalls,
        demands: &[Demand],
        values: Vec<Drawn>,
        last_values: &LastValues,
    ) {
        let ended = demands.iter().zip(&values).filter(|(demand, _)| demand.ends_stocks);
        for (demand, epoch) in ended.filter_map(|(demand, drawn)| Some((demand, drawn.stock_epoch?))) {
            let supplies = self.program.calls.iter_mut().filter_map(|call| call.supply.as_mut());
            supplies.for_each(|supply| supply.note_ended_stocks(demand, epoch));
        }
        let filled = demands.iter().zip(&values).filter(|(_, drawn)| drawn.own_stock_end.is_some());
        self.program.filled_stocks.extend(filled.map(|(demand, _)| demand.key()));
        let mut drawn = demands.iter().zip(values);
        for (index, shortfall) in shortfalls {
            let Some(call) = self.program.calls.get_mut(*index) else { continue };
            let supply = call.supply.get_or_insert_default();
            drawn
                .by_ref()
                .take(shortfall.demands.len())
                .for_each(|(demand, it)| supply.add(demand, it.values, it.stock_epoch, it.own_stock_end));
            if shortfall.lacks_last_values {
                supply.last_values = Some(last_values.clone());
            }
        }
        // A run takes back only the writes of the unanswered calls.
        let undoes_more = self.unanswered().iter().any(|call| call.nesting.is_some_and(|it| it.calls_undone > 0));
        if let Some(interactive) = &mut self.interactive
            && (undoes_more || interactive.has_just_replayed)
        {
            interactive.require_replay();
        }
    }
}
