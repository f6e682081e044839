//! How a transaction goes on after a ROLLBACK TO, and after an error under a savepoint.
//!
//! The client has seen what the calls that are rolled back have read, and may act on it. An error is such an answer too: an
//! ORM learns from `23505` that a row exists. So all these calls stay in the program, and each replay must give the same
//! answers and the same errors. Only their writes are undone.

use tidemark_base::Reservation;
use tidemark_executor::{Answer, Call, Nesting, error_digest};
use tidemark_value::SqlError;

use super::interactive::Interactive;
use super::{Demands, Start, Transaction};

impl Transaction {
    pub fn call_count(&self) -> usize {
        self.program.calls.len()
    }

    /// Undoes all but the first `kept` calls.
    pub fn roll_back_to(&mut self, kept: usize) {
        let calls_undone = self.call_count().saturating_sub(kept);
        if let Some(last) = self.program.calls.last_mut().filter(|_| calls_undone > 0) {
            let nesting = last.nesting.as_mut().expect("a call after a savepoint is nested");
            *nesting = Nesting { calls_undone: nesting.calls_undone.max(calls_undone) };
        }
        let undone = self.program.calls.iter_mut().skip(kept);
        undone.filter_map(|call| call.supply.as_mut()).for_each(|supply| supply.forget_setval());
    }

    /// A statement's words do not tell, since a function may call it.
    pub fn may_have_unanswered_setval(&self) -> bool {
        self.unanswered().iter().any(|call| !call.read_only)
    }

    /// Whether each call is still in force, as opposed to rolled back.
    pub fn calls_in_force(&self) -> Vec<bool> {
        self.program.calls_in_force()
    }

    pub fn claimed_rows(&self) -> tidemark_sql::claims::Taken {
        self.program.claimed_rows()
    }

    /// Its name in its claims on rows.
    pub fn claimant(&self) -> u64 {
        self.program.seed
    }

    /// Brings a copy up to date with the calls that have been answered. A run that is refused, cancelled or timed out takes
    /// its transaction with it, and the block then goes on with the copy, on a new snapshot.
    pub fn update_spare(&self, spare: Option<Box<Self>>, memory: impl FnOnce() -> Reservation) -> Box<Self> {
        let mut spare = spare.unwrap_or_else(|| {
            Box::new(Self::new(Start {
                location: self.location.clone(),
                program: self.program.with_calls(Vec::new()),
                now: self.began,
                exactly_at: self.demands.exactly_at,
                begun_under: self.demands.begun_under.clone(),
                memory: memory(),
            }))
        });
        // Every field is named, so that none which is added later can be forgotten.
        let Self {
            location: _,
            began: _,
            program,
            request_id,
            has_tried_to_write,
            has_written,
            has_been_fruitless,
            ends_unlike_first,
            awaits_request_id,
            calls_before_block,
            dropped_calls,
            early_answers,
            is_repeating,
            has_gone_back,
            has_seen_present,
            confirmed_reads,
            unconfirmed,
            has_unchecked_error,
            answered_at,
            client_time,
            answered,
            schema_changes,
            failed_calls,
            demands,
            route,
            // These are of the unanswered calls.
            unanswered_bytes: _,
            known: _,
            // These are of its snapshot. The copy replays its calls on another, and asks for its id again.
            interactive: _,
            draft: _,
            rights: _,
            request_id_checked_for: _,
            request_id_findings: _,
            memory: _,
            // Its lease ends with it. The copy keeps how it was asked for.
            remedy: _,
            habit: _,
            pass: _,
            earlier_rehearsal: _,
        } = self;
        // A ROLLBACK TO may have changed the last call since it was copied.
        spare.program.calls.pop();
        let first_new = spare.call_count();
        spare.program.calls.extend_from_slice(&program.calls[first_new..*answered]);
        spare.program.filled_stocks.clone_from(&program.filled_stocks);
        spare.schema_changes = schema_changes.iter().copied().filter(|index| index < answered).collect();
        spare.failed_calls.clone_from(failed_calls);
        spare.earlier_rehearsal = self.rehearsal().cloned();
        spare.request_id.clone_from(request_id);
        spare.dropped_calls.clone_from(dropped_calls);
        if self.has_request_id() {
            spare.dropped_calls.add(*answered, self.unanswered());
        }
        if spare.early_answers.count() != early_answers.count() || early_answers.has_overflowed() {
            spare.early_answers.clone_from(early_answers);
            spare.memory.force(early_answers.bytes());
        }
        // Nobody will know what the calls that are lost would have written.
        spare.has_tried_to_write =
            *has_tried_to_write || self.unanswered().iter().any(|call| !call.read_only && !call.is_lookup);
        (spare.has_written, spare.has_been_fruitless) = (*has_written, *has_been_fruitless);
        (spare.ends_unlike_first, spare.awaits_request_id) = (*ends_unlike_first, *awaits_request_id);
        (spare.is_repeating, spare.has_gone_back) = (*is_repeating, *has_gone_back);
        (spare.answered, spare.calls_before_block) = (*answered, *calls_before_block.min(answered));
        (spare.has_seen_present, spare.has_unchecked_error) = (*has_seen_present, *has_unchecked_error);
        (spare.answered_at, spare.client_time) = (*answered_at, *client_time);
        spare.demands = Demands { timeout: None, ..demands.clone() };
        spare.route = route.going_on();
        spare.confirmed_reads.clone_from(confirmed_reads);
        spare.unconfirmed.clone_from(unconfirmed);
        spare.interactive = Some(Box::new(Interactive::new(&spare.demands, true)));
        spare
    }

    /// Goes on after the first of the unanswered calls gave `answers`, and the next gave `error`. Those after it never ran.
    /// The error `is_repeatable` if a replay on the same rows would give it again.
    pub(super) fn survive(
        &mut self,
        answers: &mut [Answer],
        error: &SqlError,
        is_repeatable: bool,
        ran_on_snapshot: bool,
    ) {
        let failed = self.answered + answers.len();
        if self.has_request_id() {
            let kept = failed + usize::from(is_repeatable);
            self.dropped_calls.add(kept, self.program.calls.get(kept..).unwrap_or_default());
        }
        let failed_call = self.program.calls.drain(failed..).next().filter(|_| is_repeatable);
        self.schema_changes.retain(|&index| index < failed);
        self.draft.take_if(|draft| draft.has_calls_from(failed));
        let interactive = self.interactive.get_or_insert_with(|| Box::new(Interactive::new(&self.demands, true)));
        if failed_call.is_none() || !ran_on_snapshot {
            interactive.require_replay();
        }
        self.note_answered(answers);
        if let Some(call) = failed_call {
            let nesting = Some(Nesting { calls_undone: 1 });
            self.failed_calls.push(failed);
            self.program.calls.push(Call { seen: Some(error_digest(error)), has_seen_plan: None, nesting, ..call });
            self.answered += 1;
        }
    }
}
