//! Keeps a [long transaction](crate::leader::commit::long) from holding up many others for long.

use super::Scheduler;
use crate::leader::commit::environment::{Decision, Environment};
use crate::leader::commit::transaction::{State, Transaction};
use crate::leader::commit::waiting::Blocker;
use crate::{Limits, Outcome, Refusal};

impl Scheduler {
    /// Refuses the one that has the site or holds keys, if too many are waiting for it and its client has not asked for that.
    /// One that has the site only for its lease goes on without it.
    pub(super) fn free_hostages(&mut self, env: &mut Environment) {
        let Some((id, since)) = self.execution.long.holder() else { return };
        self.execution.long.note_time(env.now);
        let Limits { held_writes_max, held_writes_grace, .. } = self.context.tuning.limits;
        let held = match self.execution.long.has_site() {
            true => self.transactions.queued_count() + self.prefetch.len(),
            false => self.transactions.waiting.count_up_to(Blocker::HeldKeys, held_writes_max),
        };
        let yields = self.transactions.get(id).is_some_and(|it| it.yields);
        if !yields || held < held_writes_max || env.now.since(since) < held_writes_grace {
            return;
        }
        if !self.execution.long.give_way(id) {
            self.execution.long.note_yield(env.now);
            let taken = self.transactions.take(id).expect("it was just found");
            self.carry_out(env, taken, Decision::End(Outcome::Refused(Refusal::InTheWay)));
        } else if self.transactions.get(id).is_some_and(|it| *it.state() != State::InBackground) {
            self.stager.discard(id, env.pending);
            self.transactions.waiting.wake(Blocker::Staging(id));
        }
    }

    /// The wait may be long, so it holds up no other site meanwhile.
    pub(super) fn wait_for_keys(&mut self, env: &mut Environment, it: &mut Transaction) -> Decision {
        self.stand_aside(env, it, Decision::Wait(Blocker::HeldKeys))
    }

    pub(super) fn note_released_keys(&mut self) {
        if self.execution.long.take_release() {
            self.transactions.waiting.wake(Blocker::HeldKeys);
        }
    }
}
