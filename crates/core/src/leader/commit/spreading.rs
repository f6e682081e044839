//! Commits whose answers wait until other sites can see them.
//!
//! A write that [the rule of freshness](crate::rules::fresh) covers waits for each holder whose writers may read it, or until they
//! [can no longer miss it](crate::leader::contacts::assurances).
//!
//! A change of the schema waits for every site, and a write under `await_holders` for report copies too. For those, a site that is
//! out of reach is not waited for, one that is merely slow gets as long as any other wait may take, and the answer names each that
//! was given up on. A change of the schema also outlasts that site's assurance, and a group's writer is one of its holders.
//!
//! A transaction that asks for it waits for the standby in that second way, but little longer than until that has stored it.
//!
//! A repeat under a request id may be the only answer that its client gets, so it waits in the same ways.
//!
//! A new leader does not know which answers are waiting. So it waits once for all holders, on behalf of all earlier commits.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{Fragment, LayoutId, Moment, Position, SiteId, TableId, Tick};
use tidemark_wire::event::Event;
use tidemark_wire::promises::Sites;
use tidemark_wire::schema::{ChangeNumber, SchemaChange};
use tidemark_wire::stream::Update;

use super::changed_summaries::ChangedSummaries;
use super::environment::Environment;
use crate::context::Context;
use crate::rules::fresh::{Write, awaits_holder};
use crate::run::{FirstTry, Ran};

pub(in crate::leader) struct Spreading {
    context: Arc<Context>,
    /// The tables under `await_holders`.
    layouts: BTreeSet<LayoutId>,
    commits: Vec<Commit>,
    changed: ChangedSummaries,
    /// The last tick of earlier leaders' commits, and the sites whose writers could still miss those.
    earlier: Option<(Tick, BTreeSet<SiteId>)>,
    /// The same tick, and the sites that their answers may name, until those show them.
    unshown: (Tick, BTreeSet<SiteId>),
    look_at: Moment,
}

/// What is known of a transaction that commits.
#[derive(Clone, Copy, Default)]
pub(in crate::leader) struct Committer {
    pub position: Position,
    /// See [`crate::tuning::Timeouts::holders_haste`].
    pub haste: Duration,
    pub awaits_standby: bool,
}

#[derive(Default)]
struct Commit {
    /// Of the transaction whose answer waits.
    position: Position,
    /// What the holders must see. For a repeat, that is the tick of the first try.
    tick: Tick,
    /// Those whose writers could still miss it.
    users: Sites,
    /// When they no longer can, whatever they confirm.
    users_until: Moment,
    /// Those that cannot see it yet, and that the answer would name.
    holders: Sites,
    /// Those that hold its rows under `await_holders`, which every node must show. The schema concerns only the sites' leaders.
    /// It has this site only for a group's rows, which a node may have and yet be unable to read.
    of_rows: Sites,
    /// Those of the `holders` that need only have it on disk.
    survivors: Sites,
    /// Those `of_rows` that can see it, but for a node or a copy that is too far behind to be waited for.
    straggling: Sites,
    /// The standby was asked for, and there is none. The answer then names this site.
    lacks_standby: bool,
    awaits_standby: bool,
    /// Set if it is a change of the schema, which does not travel in the stream.
    change: Option<ChangeNumber>,
    began: Moment,
}

impl Commit {
    fn absent(&self, own: SiteId) -> Vec<SiteId> {
        let absent = self.holders.iter().chain(&self.straggling).copied().chain(self.lacks_standby.then_some(own));
        BTreeSet::from_iter(absent).into_iter().collect()
    }

    /// A node that is behind does not put a write at risk, so it is no reason to fail one that has asked for the standby.
    fn last_word(&self, own: SiteId) -> Event {
        let is_safe = self.awaits_standby && self.holders.is_empty() && !self.lacks_standby;
        match self.absent(own) {
            absent if !is_safe || absent.is_empty() => Event::Spread(self.position, Some(absent)),
            absent => Event::SpreadButForNodes(self.position, absent),
        }
    }
}

impl Spreading {
    pub fn new(context: Arc<Context>) -> Self {
        let layouts = context.plan.settings.await_holders.iter().map(|name| context.placement().layout(name)).collect();
        let (commits, changed, unshown) = Default::default();
        Self { context, layouts, commits, changed, earlier: None, unshown, look_at: Moment(0) }
    }

    /// Earlier leaders have committed nothing above `clock`.
    pub fn take_over(&mut self, clock: Tick) {
        let users = BTreeSet::from_iter(writable(&self.context).flat_map(|it| self.context.users_of_rows(it)));
        let context = &*self.context;
        let mut named = BTreeSet::from_iter(writable(context).filter_map(|it| survivor_for(context, it)));
        named.retain(|_| self.has_standby());
        for fragment in self.awaited_fragments() {
            named.extend(context.holding(fragment).iter().flat_map(|it| it.audience.iter().copied()));
            named.insert(context.site);
        }
        if clock > Tick(0) && !(users.is_empty() && named.is_empty()) {
            (self.earlier, self.unshown) = (Some((clock, users)), (clock, named));
        }
    }

    fn awaited_fragments(&self) -> impl Iterator<Item = Fragment> {
        writable(&self.context).filter(|it| self.layouts.contains(&it.table.layout))
    }

    /// Each commit whose answer waits, with the sites that it waits for.
    pub fn awaited(&self) -> impl Iterator<Item = (Position, Vec<SiteId>)> {
        self.commits.iter().map(|commit| (commit.position, [&commit.users[..], &commit.holders].concat()))
    }

    pub fn has_standby(&self) -> bool {
        let placement = self.context.placement();
        placement.standby_of(placement.owner_of(self.context.site)).is_some()
    }

    pub fn inherit(&mut self, old: Self) {
        (self.commits, self.changed) = (old.commits, old.changed);
        // A standby that is removed will never confirm it.
        for commit in self.commits.iter_mut().filter(|it| it.awaits_standby) {
            let has_lost_holder = commit.holders.iter().any(|&it| !self.context.placement().has_site(it));
            commit.lacks_standby |= has_lost_holder;
        }
        for sites in self.commits.iter_mut().flat_map(|commit| [&mut commit.holders, &mut commit.users]) {
            sites.retain(|holder| self.context.placement().has_site(*holder));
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
        self.begin(
            env,
            committer,
            Commit { tick: position.tick, ..Commit::default() },
            ran.fragments_written().filter(is_awaited),
            changes,
        )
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
            Commit { tick: first.tick, change, ..Commit::default() },
            writable(&context).filter(may_have_written).chain([ids]),
            changes,
        )
    }

    /// A change of the schema that this site ran has been decided.
    pub fn note_change(&mut self, env: &mut Environment, change: &SchemaChange) {
        let position = change.position();
        let commit = Commit { tick: position.tick, change: Some(change.number), ..Commit::default() };
        let context = self.context.clone();
        self.begin(
            env,
            Committer { position, ..Committer::default() },
            commit,
            change.rows.iter().flat_map(Update::fragments),
            |changed, env, fragment| changed.note_any_rows(&context, env, position.tick, fragment),
        );
    }

    pub fn note_ping(&mut self) {
        self.look_at = Moment(0);
    }

    /// Lets the answers go that have waited enough.
    pub fn poll(&mut self, env: &mut Environment) {
        let (now, contacts, pending) = (env.now, &mut *env.contacts, &mut *env.pending);
        if now < self.look_at {
            return;
        }
        let timeouts = &self.context.tuning.timeouts;
        self.look_at = now + timeouts.heartbeat / 4;
        self.changed.forget_old(now);
        // A holder that is out of reach may be going by the witnesses.
        let may_give_up = pending.vouches.have_ended(now);
        let has_spread = |(tick, users): &mut (Tick, BTreeSet<_>)| {
            users.retain(|&user| {
                !(contacts.can_see(user, *tick) || may_give_up && contacts.pass_over(now, user, *tick))
            });
            #[cfg(debug_assertions)]
            users.retain(|_| !crate::Mistake::AnswerAtTakeOver.is_planted());
            users.is_empty()
        };
        if let Some((tick, _)) = self.earlier.take_if(has_spread) {
            pending.record(Event::SpreadThrough(tick));
        }
        let own_sight = LazyCell::new(|| env.view.sight_of_site(now, env.members_sight));
        let followers_sight = LazyCell::new(|| env.view.sight_of_own_rows(now, env.members_sight));
        let (tick, mut unshown) = std::mem::take(&mut self.unshown);
        let is_shown = |&site: &SiteId| {
            if site != self.context.site {
                return contacts.can_see(site, tick) && !contacts.has_straggler(site, tick);
            }
            let has_group = self.awaited_fragments().any(|it| self.context.placement().writers(it.owner).len() > 1);
            let sight = if has_group { *own_sight } else { *followers_sight };
            sight.through >= tick && sight.straggler.is_none_or(|it| it >= tick)
        };
        unshown.extract_if(.., is_shown).for_each(|site| pending.record(Event::ShownThrough(tick, site)));
        self.unshown = (tick, unshown);
        self.commits.retain_mut(|commit| {
            let Commit { tick, users, users_until, holders, of_rows, survivors, straggling, change, began, .. } =
                commit;
            let may_miss = now < *users_until;
            users.retain(|&mut user| {
                may_miss && !(contacts.can_see(user, *tick) || may_give_up && contacts.pass_over(now, user, *tick))
            });
            holders.retain(|&mut holder| {
                if holder == self.context.site {
                    let own_sight = if of_rows.contains(&holder) { *own_sight } else { *followers_sight };
                    let has_it = own_sight.through >= *tick;
                    straggling.extend(own_sight.straggler.filter(|it| has_it && *it < *tick).map(|_| holder));
                    return !has_it;
                }
                contacts.need(now, holder);
                if survivors.contains(&holder) {
                    // Its reads get a moment to follow, so that a healthy standby shows what has been answered.
                    return !contacts.can_see(holder, *tick)
                        && !contacts.has_stored(holder, *tick + 4 * timeouts.heartbeat);
                }
                let holds_rows = of_rows.contains(&holder);
                let has_it = change.is_none_or(|number| contacts.has_in_force(holder, number))
                    && (change.is_some() && !holds_rows || contacts.can_see(holder, *tick));
                if has_it && holds_rows && contacts.has_straggler(holder, *tick) {
                    straggling.push(holder);
                }
                !has_it
            });
            let is_given_up = |&holder: &SiteId| {
                contacts.is_silent(now, holder) && (change.is_none() || contacts.pass_over(now, holder, *tick))
            };
            let is_over = users.is_empty() && holders.iter().all(is_given_up) || now >= *began + timeouts.wait_max;
            if is_over {
                pending.record(commit.last_word(self.context.site));
            }
            !is_over
        });
    }

    /// `changes` gives the tick that the holders of a fragment must see even if its table is unawaited.
    fn begin(
        &mut self,
        env: &mut Environment,
        Committer { position, haste, awaits_standby }: Committer,
        mut commit: Commit,
        fragments: impl Iterator<Item = Fragment>,
        changes: impl Fn(&mut ChangedSummaries, &Environment, Fragment) -> Option<Tick>,
    ) -> Option<Vec<SiteId>> {
        let context = &*self.context;
        if commit.change.is_some() {
            commit.holders.extend(context.placement().sites().filter(|&site| site != context.site));
        }
        for fragment in fragments {
            let table = fragment.table.layout;
            if fragment.is_schema() || self.layouts.contains(&table) {
                commit.holders.extend(context.holding(fragment).iter().flat_map(|it| it.audience.iter().copied()));
                commit.of_rows.extend_from_slice(context.holders_of_rows(fragment));
                let is_of_group = !fragment.is_schema() && context.placement().writers(fragment.owner).len() > 1;
                let has_followers = !fragment.is_schema() && context.placement().nodes(context.site).len() > 1;
                commit.holders.extend((is_of_group || has_followers).then_some(context.site));
                commit.of_rows.extend(is_of_group.then_some(context.site));
            }
            if awaits_standby {
                match survivor_for(context, fragment) {
                    #[cfg(debug_assertions)]
                    Some(_) if crate::Mistake::AnswerBeforeStandby.is_planted() => {}
                    Some(standby) => commit.survivors.push(standby),
                    None => commit.lacks_standby = true,
                }
            }
            if context.users_of_rows(fragment).next().is_none() {
                continue;
            }
            env.contacts.note_write(table, commit.tick);
            let frontier = &env.pending.frontier;
            if context.plan.waives(table, frontier.changes.course.format) {
                continue;
            }
            let changed_at = changes(&mut self.changed, env, fragment);
            let is_carried = frontier.own.panel.is_some() && context.is_carried(fragment);
            let write = Write { fragment, tick: commit.tick, is_carried };
            let may_miss = |&user: &_| {
                let mark = frontier.promises(user).marks.late;
                let is_awaited = awaits_holder(env.contacts.cover(), &frontier.own, write, user, mark);
                let due = if is_awaited { Some(commit.tick) } else { changed_at };
                due.is_some_and(|tick| !env.contacts.can_see(user, tick))
            };
            commit.users.extend(context.users_of_rows(fragment).filter(may_miss));
        }
        commit.survivors.retain(|it| !commit.holders.contains(it));
        commit.holders.extend_from_slice(&commit.survivors);
        #[cfg(debug_assertions)]
        if crate::Mistake::AnswerBeforeHolders.is_planted() {
            commit.users.clear();
        }
        if commit.users.is_empty() && commit.holders.is_empty() && !commit.lacks_standby && commit.change.is_none() {
            return None;
        }
        for sites in [&mut commit.users, &mut commit.holders, &mut commit.of_rows] {
            sites.sort_unstable();
            sites.dedup();
        }
        if !commit.users.is_empty() || commit.change.is_some() {
            commit.users_until = env.contacts.note_awaited(env.now, commit.tick, haste);
        }
        let absent = commit.absent(context.site);
        self.commits.push(Commit { position, awaits_standby, began: env.now, ..commit });
        self.look_at = env.now;
        Some(absent)
    }
}

/// One for each kind of table and each owner.
fn writable(context: &Context) -> impl Iterator<Item = Fragment> {
    let writable = context.placement().holdings(context.site).filter(|(.., holding)| holding.is_writable());
    writable.map(|(layout, owner, _)| Fragment { table: TableId { layout, serial: 0 }, owner })
}

/// The site at which a write to `fragment` would outlive this one: for a group, the nearest other member.
fn survivor_for(context: &Context, fragment: Fragment) -> Option<SiteId> {
    let (placement, site) = (context.placement(), context.site);
    let members = placement.writers(fragment.owner).iter().copied().filter(|&writer| writer != site);
    let nearest = members.min_by_key(|&member| context.plan.round_trip(site, member));
    let standby = || placement.standby_of(if fragment.is_schema() { placement.owner_of(site) } else { fragment.owner });
    let lacking = placement.spec().deferred.get(&placement.key_of(fragment));
    nearest.or_else(standby).filter(|survivor| lacking.is_none_or(|sites| !sites.contains(survivor)))
}
