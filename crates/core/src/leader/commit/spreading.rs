//! Commits whose answers wait until other sites can see them.
//!
//! A client that has changed the schema expects to find the change at every site next. The `await_holders` setting promises
//! the same of a table's rows, at the sites that hold a copy. A site that is out of reach is not waited for, and one that is
//! merely slow gets as long as any other wait may take. The answer names each site that was given up on. A repeat under a
//! request id may be the only answer that its client gets, so it waits in the same way.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidemark_base::{Fragment, LayoutId, Moment, Position, SiteId, Tick};
use tidemark_wire::event::Event;
use tidemark_wire::promises::Sites;
use tidemark_wire::schema::{ChangeNumber, SchemaChange};
use tidemark_wire::stream::Update;

use crate::context::Context;
use crate::leader::contacts::Contacts;
use crate::leader::pending::Pending;
use crate::site::SchemaState;

pub(in crate::leader) struct Spreading {
    context: Arc<Context>,
    /// The tables that the setting names.
    layouts: BTreeSet<LayoutId>,
    commits: Vec<Commit>,
}

struct Commit {
    /// Of the transaction whose answer waits.
    position: Position,
    /// What the holders must see. For a repeat, that is the tick of the first try.
    tick: Tick,
    /// Those that cannot see it yet.
    holders: Sites,
    /// Those that hold its awaited rows, which every node must show. The schema concerns only the sites' leaders.
    of_rows: Sites,
    /// Those of them that can see it, but for a node or a copy that is too far behind to be waited for.
    straggling: Sites,
    /// Set if it is a change of the schema, which does not travel in the stream.
    change: Option<ChangeNumber>,
    deadline: Moment,
}

impl Spreading {
    pub fn new(context: Arc<Context>) -> Self {
        let layouts = context.plan.settings.await_holders.iter().map(|name| context.placement().layout(name)).collect();
        Self { context, layouts, commits: Vec::new() }
    }

    pub fn inherit(&mut self, old: Self) {
        self.commits = old.commits;
        for commit in &mut self.commits {
            commit.holders.retain(|holder| self.context.placement().has_site(*holder));
        }
    }

    /// A transaction has written to `fragments` at `position`. If its answer must wait, returns the sites to name as absent
    /// until more is known, which they stay if this leader is lost.
    pub fn note_commit(
        &mut self,
        now: Moment,
        position: Position,
        fragments: impl Iterator<Item = Fragment>,
    ) -> Option<Vec<SiteId>> {
        let (mut holders, mut of_rows) = (BTreeSet::new(), BTreeSet::new());
        for fragment in fragments.filter(|it| it.is_schema() || self.layouts.contains(&it.table.layout)) {
            holders.extend(self.context.holding(fragment).iter().flat_map(|holding| holding.audience.iter().copied()));
            of_rows.extend(self.context.holders_of_rows(fragment).iter().copied());
        }
        if holders.is_empty() {
            return None;
        }
        let absent = holders.iter().copied().collect();
        let deadline = now + self.context.tuning.timeouts.wait_max;
        self.commits.push(Commit {
            position,
            tick: position.tick,
            holders: holders.into_iter().collect(),
            of_rows: of_rows.into_iter().collect(),
            straggling: Sites::new(),
            change: None,
            deadline,
        });
        Some(absent)
    }

    /// The transaction at `position` repeats the one at `first`. If its answer must wait, returns the sites to name as absent
    /// until more is known.
    pub fn note_repeat(
        &mut self,
        now: Moment,
        position: Position,
        first: Position,
        changes: &SchemaState,
    ) -> Option<Vec<SiteId>> {
        let (placement, site) = (self.context.placement(), self.context.site);
        let change = first.is_prepared().then(|| changes.in_force_at(first));
        if change.is_none() && self.layouts.is_empty() {
            return None;
        }
        // Nothing says what the first try wrote, so it may have been any of these tables.
        let awaited = placement.holdings(site).filter(|it| self.layouts.contains(&it.0) && it.2.is_writable());
        let of_rows: BTreeSet<_> = awaited.flat_map(|(.., holding)| holding.audience.iter().copied()).collect();
        let holders = match change {
            Some(_) => placement.sites().filter(|&other| other != site).collect(),
            None => of_rows.clone(),
        };
        if holders.is_empty() {
            return None;
        }
        let (straggling, deadline) = (Sites::new(), now + self.context.tuning.timeouts.wait_max);
        let absent = holders.iter().copied().collect();
        let (holders, of_rows) = (holders.into_iter().collect(), of_rows.into_iter().collect());
        self.commits.push(Commit { position, tick: first.tick, holders, of_rows, straggling, change, deadline });
        Some(absent)
    }

    /// A change of the schema that this site ran has been decided.
    pub fn note_change(&mut self, now: Moment, change: &SchemaChange) {
        let awaited =
            change.rows.iter().flat_map(Update::fragments).filter(|it| self.layouts.contains(&it.table.layout));
        let of_rows: BTreeSet<_> = awaited.flat_map(|it| self.context.holders_of_rows(it)).copied().collect();
        self.commits.push(Commit {
            position: change.position(),
            tick: change.position().tick,
            holders: self.context.placement().sites().filter(|&site| site != self.context.site).collect(),
            of_rows: of_rows.into_iter().collect(),
            straggling: Sites::new(),
            change: Some(change.number),
            deadline: now + self.context.tuning.timeouts.wait_max,
        });
    }

    /// Lets the answers go that have waited enough.
    pub fn poll(&mut self, now: Moment, contacts: &mut Contacts, pending: &mut Pending) {
        self.commits.retain_mut(|Commit { position, tick, holders, of_rows, straggling, change, deadline }| {
            holders.retain(|&mut holder| {
                contacts.need(now, holder);
                let holds_rows = of_rows.contains(&holder);
                let has_it = change.is_none_or(|number| contacts.has_in_force(holder, number))
                    && (change.is_some() && !holds_rows || contacts.can_see(holder, *tick));
                if has_it && holds_rows && contacts.has_straggler(holder, *tick) {
                    straggling.push(holder);
                }
                !has_it
            });
            let is_over = holders.iter().all(|&holder| contacts.is_silent(now, holder)) || now >= *deadline;
            if is_over {
                let absent = holders.iter().chain(straggling.iter()).copied().collect();
                pending.record(Event::Spread(*position, Some(absent)));
            }
            !is_over
        });
    }
}
