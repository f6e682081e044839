//! Finds the writes to unawaited tables that must wait for the holders all the same: those that change a covered summary, and any later
//! write to that row while the change is on its way. Whoever closes a sailing that has just been closed is told that it is, too.

use std::collections::BTreeMap;

use bytes::Bytes;
use smallvec::SmallVec;
use tidemark_base::{Access, Fragment, Moment, Position, Tick};

use super::environment::{Environment, rows_at};
use crate::context::Context;
use crate::rules::fresh::awaited_summaries;
use crate::run::Ran;

/// A transaction that writes more rows than this is taken to change every summary.
const COMPARED_ROWS_MAX: usize = 256;

/// The last change of each row, until no holder can miss it any more. A fragment's prefix stands for all its rows.
#[derive(Default)]
pub(super) struct ChangedSummaries(BTreeMap<Bytes, (Tick, Moment)>);

impl ChangedSummaries {
    pub fn forget_old(&mut self, now: Moment) {
        self.0.retain(|_, (_, until)| now < *until);
    }

    /// A run commits `at` a position. Returns the tick that the holders of `fragment` must see before it is answered. What earlier leaders or a
    /// group's other members did to the same rows at `unknown` positions counts too, since this leader does not know which of their answers are waiting.
    pub fn note_run(
        &mut self,
        context: &Context,
        env: &Environment,
        (ran, at): (&Ran, Position),
        fragment: Fragment,
        unknown: Option<impl Fn(Position) -> bool>,
    ) -> Option<Tick> {
        let summaries: SmallVec<[_; 2]> =
            awaited_summaries(env.contacts.cover(), &env.pending.frontier.own, fragment).collect();
        if summaries.is_empty() || ran.writes.len() > COMPARED_ROWS_MAX || !ran.ranges().is_empty() {
            return self.note_any_rows(context, env, at.tick, fragment);
        }
        let differ = |old: Option<&Bytes>, new: Option<&Bytes>| {
            old.zip(new).is_none_or(|(old, new)| {
                summaries.iter().any(|it| context.executor.summarize(old, it) != context.executor.summarize(new, it))
            })
        };
        let rows = || rows_at(env.now, env.view, env.pending, at);
        let mut due = self.0.get(&fragment.prefix()[..]).map(|&(tick, _)| tick);
        for (key, existed, value) in ran.writes.within(fragment) {
            let remembered = || ran.memo.as_ref().and_then(|memo| memo.value_of(key).cloned());
            let before = existed.then(|| remembered().or_else(|| rows().peek(key).ok().flatten())).flatten();
            let was_changed = |is_unknown| {
                rows().values_since(key, is_unknown).windows(2).any(|it| differ(it[1].as_ref(), it[0].as_ref()))
            };
            let is_change = differ(before.as_ref(), value) || unknown.as_ref().is_some_and(was_changed);
            if is_change {
                self.note(context, env.now, key.clone(), at.tick);
            }
            #[cfg(debug_assertions)]
            if crate::Mistake::AnswerSecondClosing.is_planted() && !is_change {
                continue;
            }
            due = due.max(self.0.get(key).map(|&(tick, _)| tick));
        }
        due
    }

    /// The same for a write that may have changed any row of `fragment`.
    pub fn note_any_rows(
        &mut self,
        context: &Context,
        env: &Environment,
        tick: Tick,
        fragment: Fragment,
    ) -> Option<Tick> {
        awaited_summaries(env.contacts.cover(), &env.pending.frontier.own, fragment).next()?;
        Some(self.note(context, env.now, Bytes::copy_from_slice(&fragment.prefix()), tick))
    }

    fn note(&mut self, context: &Context, now: Moment, key: Bytes, tick: Tick) -> Tick {
        let last = self.0.entry(key).or_default();
        *last = (tick.max(last.0), now + context.tuning.timeouts.holders_wait());
        last.0
    }
}
