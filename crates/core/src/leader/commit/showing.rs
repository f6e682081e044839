//! The waits of an answer that freshness does not call for: for report copies, the standby and the schema.
//!
//! A change of the schema waits for every site, and a write under `await_holders` for report copies too. A site that is
//! out of reach is not waited for, one that is merely slow gets as long as any other wait may take, and the answer names each that
//! was given up on. A change of the schema also outlasts that site's assurance, and a group's writer is one of its holders.
//!
//! A transaction that asks for it waits for the standby in the same way, but little longer than until that has stored it.

use std::cell::OnceCell;
use std::collections::BTreeSet;

use tidemark_base::{Fragment, Position, SiteId, TableId, Tick};
use tidemark_wire::event::Event;
use tidemark_wire::promises::Sites;
use tidemark_wire::schema::ChangeNumber;

use super::environment::Environment;
use crate::context::Context;
use crate::read::Sight;

/// The sites that one answer would name if it were given now.
#[derive(Default)]
pub(super) struct Showing {
    /// Those that cannot see it yet.
    pub holders: Sites,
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
    pub change: Option<ChangeNumber>,
}

/// The sites that the answers of earlier leaders' commits may name, until those show the last of them.
#[derive(Default)]
pub(super) struct Unshown {
    tick: Tick,
    sites: BTreeSet<SiteId>,
}

/// How far this site's own nodes have got, with its copies and without. It is worked out once in a poll, if at all.
#[derive(Default)]
pub(super) struct OwnSight([OnceCell<Sight>; 2]);

impl Showing {
    pub fn new(context: &Context, change: Option<ChangeNumber>, awaits_standby: bool) -> Self {
        let mut showing = Self { change, awaits_standby, ..Self::default() };
        if change.is_some() {
            showing.holders.extend(context.placement().sites().filter(|&site| site != context.site));
        }
        showing
    }

    pub fn note_written(&mut self, context: &Context, fragment: Fragment) {
        if fragment.is_schema() || is_listed(context, fragment) {
            self.holders.extend(context.holding(fragment).iter().flat_map(|it| it.audience.iter().copied()));
            self.of_rows.extend_from_slice(context.holders_of_rows(fragment));
            let is_of_group = !fragment.is_schema() && context.placement().writers(fragment.owner).len() > 1;
            let has_followers = !fragment.is_schema() && context.placement().nodes(context.site).len() > 1;
            self.holders.extend((is_of_group || has_followers).then_some(context.site));
            self.of_rows.extend(is_of_group.then_some(context.site));
        }
        if self.awaits_standby {
            match survivor_for(context, fragment) {
                #[cfg(debug_assertions)]
                Some(_) if crate::Mistake::AnswerBeforeStandby.is_planted() => {}
                Some(standby) => self.survivors.push(standby),
                None => self.lacks_standby = true,
            }
        }
    }

    /// All that was written has been noted. Says whether there is anything to wait for, or to say.
    pub fn settle(&mut self) -> bool {
        self.survivors.retain(|it| !self.holders.contains(it));
        self.holders.extend_from_slice(&self.survivors);
        for sites in [&mut self.holders, &mut self.of_rows] {
            sites.sort_unstable();
            sites.dedup();
        }
        !self.holders.is_empty() || self.lacks_standby || self.change.is_some()
    }

    pub fn replan(&mut self, context: &Context) {
        let count = self.holders.len();
        self.holders.retain(|holder| context.placement().has_site(*holder));
        // A standby that is removed will never confirm it.
        self.lacks_standby |= self.awaits_standby && self.holders.len() < count;
    }

    /// Drops the sites that show `tick`, and says whether all the rest can be given up on.
    pub fn poll(&mut self, context: &Context, env: &mut Environment, own: &OwnSight, tick: Tick) -> bool {
        let (Self { holders, of_rows, survivors, straggling, change, .. }, now) = (self, env.now);
        holders.retain(|&mut holder| {
            let holds_rows = of_rows.contains(&holder);
            if holder == context.site {
                let sight = own.get(env, holds_rows);
                let has_it = sight.through >= tick;
                straggling.extend(sight.straggler.filter(|it| has_it && *it < tick).map(|_| holder));
                return !has_it;
            }
            let contacts = &mut *env.contacts;
            contacts.need(now, holder);
            if survivors.contains(&holder) {
                // Its reads get a moment to follow, so that a healthy standby shows what has been answered.
                return !contacts.can_see(holder, tick)
                    && !contacts.has_stored(holder, tick + 4 * context.tuning.timeouts.heartbeat);
            }
            let has_it = change.is_none_or(|number| contacts.has_in_force(holder, number))
                && (change.is_some() && !holds_rows || contacts.can_see(holder, tick));
            if has_it && holds_rows && contacts.has_straggler(holder, tick) {
                straggling.push(holder);
            }
            !has_it
        });
        let contacts = &mut *env.contacts;
        holders.iter().all(|&it| contacts.is_silent(now, it) && (change.is_none() || contacts.pass_over(now, it, tick)))
    }

    pub fn absent(&self, own: SiteId) -> Vec<SiteId> {
        let absent = self.holders.iter().chain(&self.straggling).copied().chain(self.lacks_standby.then_some(own));
        BTreeSet::from_iter(absent).into_iter().collect()
    }

    /// A node that is behind does not put a write at risk, so it is no reason to fail one that has asked for the standby.
    pub fn last_word(&self, own: SiteId, position: Position) -> Event {
        let is_safe = self.awaits_standby && self.holders.is_empty() && !self.lacks_standby;
        match self.absent(own) {
            absent if !is_safe || absent.is_empty() => Event::Spread(position, Some(absent)),
            absent => Event::SpreadButForNodes(position, absent),
        }
    }
}

impl Unshown {
    /// Earlier leaders have committed nothing above `tick`.
    pub fn new(context: &Context, tick: Tick) -> Self {
        let mut sites = BTreeSet::from_iter(writable(context).filter_map(|it| survivor_for(context, it)));
        sites.retain(|_| has_standby(context));
        for fragment in writable(context).filter(|&it| is_listed(context, it)) {
            sites.extend(context.holding(fragment).iter().flat_map(|it| it.audience.iter().copied()));
            sites.insert(context.site);
        }
        Self { tick, sites }
    }

    pub fn is_empty(&self) -> bool {
        self.sites.is_empty()
    }

    pub fn poll(&mut self, context: &Context, env: &mut Environment, own: &OwnSight) {
        let tick = self.tick;
        let is_shown = |&site: &SiteId| {
            if site != context.site {
                return env.contacts.can_see(site, tick) && !env.contacts.has_straggler(site, tick);
            }
            let is_of_group = |it: Fragment| is_listed(context, it) && context.placement().writers(it.owner).len() > 1;
            let sight = own.get(env, writable(context).any(is_of_group));
            sight.through >= tick && sight.straggler.is_none_or(|it| it >= tick)
        };
        for site in Vec::from_iter(self.sites.extract_if(.., is_shown)) {
            env.pending.record(Event::ShownThrough(tick, site));
        }
    }
}

impl OwnSight {
    fn get(&self, env: &Environment, with_copies: bool) -> Sight {
        *self.0[usize::from(with_copies)].get_or_init(|| match with_copies {
            true => env.view.sight_of_site(env.now, env.members_sight),
            false => env.view.sight_of_own_rows(env.now, env.members_sight),
        })
    }
}

pub(super) fn has_standby(context: &Context) -> bool {
    let placement = context.placement();
    placement.standby_of(placement.owner_of(context.site)).is_some()
}

/// One for each kind of table and each owner.
pub(super) fn writable(context: &Context) -> impl Iterator<Item = Fragment> {
    let writable = context.placement().holdings(context.site).filter(|(.., holding)| holding.is_writable());
    writable.map(|(layout, owner, _)| Fragment { table: TableId { layout, serial: 0 }, owner })
}

/// Whether its table is under `await_holders`.
fn is_listed(context: &Context, fragment: Fragment) -> bool {
    let listed = &context.plan.settings.await_holders;
    listed.iter().any(|name| context.placement().layout(name) == fragment.table.layout)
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
