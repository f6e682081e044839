//! Commits whose answers wait until other sites can see them.
//!
//! A write that [the rule of freshness](crate::rules::fresh) covers waits for each holder whose writers may read it, or until they
//! [can no longer miss it](crate::leader::contacts::assurances).
//!
//! Some answers also wait for report copies, the standby or the schema: see [`super::showing`].
//!
//! A repeat under a request id may be the only answer that its client gets, so it waits in the same ways.
//!
//! A new leader does not know which answers are waiting. So it waits once for all holders, on behalf of all earlier commits.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{Fragment, Moment, Position, SiteId, Tick};
use tidemark_wire::event::Event;
use tidemark_wire::promises::Sites;
use tidemark_wire::schema::{ChangeNumber, SchemaChange};
use tidemark_wire::stream::Update;

use super::changed_summaries::ChangedSummaries;
use super::environment::Environment;
use super::showing::{OwnSight, Showing, Unshown, has_standby, writable};
use crate::context::Context;
use crate::rules::fresh::{Write, awaits_holder, may_await_holders};
use crate::run::{FirstTry, Ran};

pub(in crate::leader) struct Spreading {
    context: Arc<Context>,
    commits: Vec<Commit>,
    changed: ChangedSummaries,
    /// The last tick of earlier leaders' commits, and the sites whose writers could still miss those.
    earlier: Option<(Tick, BTreeSet<SiteId>)>,
    unshown: Unshown,
    look_at: Moment,
    /// When next to go through all the users of each commit, and not only up to one that it still waits for.
    review_at: Moment,
}

/// What is known of a transaction that commits.
#[derive(Clone, Copy, Default)]
pub(in crate::leader) struct Committer {
    pub position: Position,
    /// See [`crate::tuning::Timeouts::holders_haste`].
    pub haste: Duration,
    pub awaits_standby: bool,
}

struct Commit {
    /// Of the transaction whose answer waits.
    position: Position,
    /// What the holders must see. For a repeat, that is the tick of the first try.
    tick: Tick,
    /// Those whose writers could still miss it.
    users: Sites,
    /// When they no longer can, whatever they confirm.
    users_until: Moment,
    showing: Showing,
    began: Moment,
}

impl Spreading {
    pub fn new(context: Arc<Context>) -> Self {
        let (commits, changed, unshown) = Default::default();
        Self { context, commits, changed, earlier: None, unshown, look_at: Moment(0), review_at: Moment(0) }
    }

    /// Earlier leaders have committed nothing above `clock`.
    pub fn take_over(&mut self, clock: Tick) {
        let users = BTreeSet::from_iter(writable(&self.context).flat_map(|it| self.context.users_of_rows(it)));
        let unshown = Unshown::new(&self.context, clock);
        if clock > Tick(0) && !(users.is_empty() && unshown.is_empty()) {
            (self.earlier, self.unshown) = (Some((clock, users)), unshown);
        }
    }

    /// Each commit whose answer waits, with the sites that it waits for.
    pub fn awaited(&self) -> impl Iterator<Item = (Position, Vec<SiteId>)> {
        self.commits.iter().map(|commit| (commit.position, [&commit.users[..], &commit.showing.holders].concat()))
    }

    pub fn has_standby(&self) -> bool {
        has_standby(&self.context)
    }

    pub fn inherit(&mut self, old: Self) {
        (self.commits, self.changed) = (old.commits, old.changed);
        for commit in &mut self.commits {
            commit.showing.replan(&self.context);
            commit.users.retain(|user| self.context.placement().has_site(*user));
        }
    }

    /// `ran` is about to commit. If its answer must wait, returns the sites to name as absent
    /// until more is known, which they stay if this leader is lost.
    pub fn note_commit(&mut self, env: &mut Environment, committer: Committer, ran: &Ran) -> Option<Vec<SiteId>> {
        let position = committer.position;
        let unspread = self
            .earlier
            .as_ref()
            .map(|&(tick, _)| (tick.min(position.tick) - self.context.tuning.timeouts.holders_wait(), tick));
        let context = self.context.clone();
        let changes = |changed: &mut ChangedSummaries, env: &Environment, fragment: Fragment| {
            let (placement, site) = (context.placement(), context.site);
            let unseen_after = (placement.authors(fragment.owner).len() > 1).then(|| {
                let seen = context.users_of_rows(fragment).map(|user| env.contacts.visible_through(user)).min();
                // A member's ticks may trail the time by one wait, and its answer waits for less than another.
                seen.unwrap_or(position.tick).max(position.tick - 2 * context.tuning.timeouts.wait_max)
            });
            // Once this leader has written a row, it knows of all before that.
            let is_unknown = |at: Position| match placement.is_committer(site, at) {
                true => unspread.is_some_and(|(from, through)| from < at.tick && at.tick <= through),
                false => unseen_after.is_some_and(|seen| at.tick > seen),
            };
            let unknown = (unspread.is_some() || unseen_after.is_some()).then_some(is_unknown);
            changed.note_run(&context, env, (ran, position), fragment, unknown)
        };
        let is_awaited = |&it: &Fragment| {
            it != Fragment::NOTES || !ran.writes.within(it).all(|(key, ..)| Fragment::is_unawaited_note(key))
        };
        self.begin(env, committer, (position.tick, None), ran.fragments_written().filter(is_awaited), changes)
    }

    /// The same for a transaction that repeats the one at `first`.
    pub fn note_repeat(
        &mut self,
        env: &mut Environment,
        mut committer: Committer,
        &FirstTry { position: first, ref parts, is_own }: &FirstTry,
    ) -> Option<Vec<SiteId>> {
        let context = self.context.clone();
        let placement = context.placement();
        committer.awaits_standby &= is_own || self.has_standby() && placement.spec().deferred.is_empty();
        let change = first.is_prepared().then(|| env.pending.frontier.changes.in_force_at(first));
        let may_have_written = |&it: &Fragment| {
            let is_it = |&part| placement.key_of(Fragment::receipts(part)) == placement.key_of(it);
            parts.as_ref().is_none_or(|parts| parts.iter().any(is_it))
        };
        let ids = Fragment::requests(placement.owner_of(context.site));
        let changes = |_: &mut ChangedSummaries, env: &Environment, it: Fragment| {
            let mut summaries = env.contacts.cover().summaries.iter();
            summaries.any(|(table, _)| table.layout == it.table.layout).then_some(first.tick)
        };
        self.begin(
            env,
            committer,
            (first.tick, change),
            writable(&context).filter(may_have_written).chain([ids]),
            changes,
        )
    }

    /// A change of the schema that this site ran has been decided.
    pub fn note_change(&mut self, env: &mut Environment, change: &SchemaChange) {
        let position = change.position();
        let context = self.context.clone();
        self.begin(
            env,
            Committer { position, ..Committer::default() },
            (position.tick, Some(change.number)),
            change.rows.iter().flat_map(Update::fragments),
            |changed, env, fragment| changed.note_any_rows(&context, env, position.tick, fragment),
        );
    }

    pub fn note_ping(&mut self) {
        self.look_at = Moment(0);
    }

    /// Whether a ping has come since the last look, while any answer waits.
    pub fn has_news(&self) -> bool {
        self.look_at == Moment(0) && !(self.commits.is_empty() && self.earlier.is_none() && self.unshown.is_empty())
    }

    /// Lets the answers go that have waited enough.
    pub fn poll(&mut self, env: &mut Environment) {
        let (now, context) = (env.now, &*self.context);
        if now < self.look_at {
            return;
        }
        self.look_at = now + context.tuning.timeouts.heartbeat / 4;
        self.changed.forget_old(now);
        let has_spread = |(tick, users): &mut (Tick, BTreeSet<_>)| {
            users.retain(|&user| may_miss(env, user, *tick));
            #[cfg(debug_assertions)]
            users.retain(|_| !crate::Mistake::AnswerAtTakeOver.is_planted());
            users.is_empty()
        };
        if let Some((tick, _)) = self.earlier.take_if(has_spread) {
            env.pending.record(Event::SpreadThrough(tick));
        }
        let own = OwnSight::default();
        self.unshown.poll(context, env, &own);
        let is_review = now >= self.review_at;
        if is_review {
            self.review_at = now + context.tuning.timeouts.heartbeat * 9 / 10;
        }
        self.commits.retain_mut(|Commit { position, tick, users, users_until, showing, began }| {
            let mut is_awaited = |user| now < *users_until && may_miss(env, user, *tick);
            match is_review {
                true => users.retain(|&mut user| is_awaited(user)),
                false => users.truncate(users.iter().rposition(|&user| is_awaited(user)).map_or(0, |last| last + 1)),
            }
            let is_shown = showing.poll(context, env, &own, *tick);
            let is_over = users.is_empty() && is_shown || now >= *began + context.tuning.timeouts.wait_max;
            if is_over {
                env.pending.record(showing.last_word(context.site, *position));
            }
            !is_over
        });
    }

    /// The holders must see `tick`, and perhaps a `change` of the schema. `changes` gives the tick that those of a fragment must see even if
    /// its table is unawaited.
    fn begin(
        &mut self,
        env: &mut Environment,
        Committer { position, haste, awaits_standby }: Committer,
        (tick, change): (Tick, Option<ChangeNumber>),
        fragments: impl Iterator<Item = Fragment>,
        changes: impl Fn(&mut ChangedSummaries, &Environment, Fragment) -> Option<Tick>,
    ) -> Option<Vec<SiteId>> {
        let context = &*self.context;
        let (mut users, mut showing) = (Sites::new(), Showing::new(context, change, awaits_standby));
        for fragment in fragments {
            showing.note_written(context, fragment);
            if context.users_of_rows(fragment).next().is_none() {
                continue;
            }
            env.contacts.note_write(fragment.table.layout, tick);
            let frontier = &env.pending.frontier;
            if context.plan.waives(fragment.table.layout) {
                continue;
            }
            let changed_at = changes(&mut self.changed, env, fragment);
            if changed_at.is_none() && !may_await_holders(env.contacts.cover(), &frontier.own, fragment) {
                continue;
            }
            let write =
                Write { fragment, tick, is_carried: frontier.own.panel.is_some() && context.is_carried(fragment) };
            users.extend(context.users_of_rows(fragment).filter(|&user| {
                let mark = frontier.promises(user).marks.late;
                let is_awaited = awaits_holder(env.contacts.cover(), &frontier.own, write, user, mark);
                let due = if is_awaited { Some(tick) } else { changed_at };
                due.is_some_and(|tick| !env.contacts.can_see(user, tick))
            }));
        }
        #[cfg(debug_assertions)]
        if crate::Mistake::AnswerBeforeHolders.is_planted() {
            users.clear();
        }
        if !showing.settle() && users.is_empty() {
            return None;
        }
        users.sort_unstable();
        users.dedup();
        let is_assured = !users.is_empty() || change.is_some();
        let users_until = if is_assured { env.contacts.note_awaited(env.now, tick, haste) } else { env.now };
        let absent = showing.absent(context.site);
        self.commits.push(Commit { position, tick, users, users_until, showing, began: env.now });
        self.look_at = env.now;
        Some(absent)
    }
}

/// Whether the writers at `user` could still miss a write in `tick`. One that is out of reach may be going by the witnesses.
fn may_miss(env: &mut Environment, user: SiteId, tick: Tick) -> bool {
    let may_give_up = env.pending.vouches.have_ended(env.now);
    !(env.contacts.can_see(user, tick) || may_give_up && env.contacts.pass_over(env.now, user, tick))
}
