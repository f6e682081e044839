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

use super::contacts::Contacts;
use super::pending::Pending;
use crate::context::Context;
use crate::site::SchemaState;

pub(super) struct Spreading {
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
    /// Those that can, but for a node or a copy that is too far behind to be waited for. `None` if it wrote the schema,
    /// which concerns only the sites' leaders.
    straggling: Option<Sites>,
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
        let mut has_schema = false;
        let awaited = fragments
            .filter(|fragment| fragment.is_schema() || self.layouts.contains(&fragment.table.layout))
            .inspect(|fragment| has_schema |= fragment.is_schema());
        let holdings = awaited.filter_map(|fragment| self.context.holding(fragment));
        let holders: BTreeSet<_> = holdings.flat_map(|holding| holding.audience.iter().copied()).collect();
        if holders.is_empty() {
            return None;
        }
        let absent = holders.iter().copied().collect();
        let deadline = now + self.context.tuning.wait_max;
        self.commits.push(Commit {
            position,
            tick: position.tick,
            holders: holders.into_iter().collect(),
            straggling: (!has_schema).then(Sites::new),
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
        let holders: BTreeSet<_> = match change {
            Some(_) => placement.sites().filter(|&other| other != site).collect(),
            None if self.layouts.is_empty() => return None,
            // Nothing says what the first try wrote, so it may have been any of these tables.
            None => {
                let awaited = placement.holdings(site).filter(|it| self.layouts.contains(&it.0) && it.2.is_writable());
                awaited.flat_map(|(.., holding)| holding.audience.iter().copied()).collect()
            }
        };
        if holders.is_empty() {
            return None;
        }
        let (straggling, deadline) = (change.is_none().then(Sites::new), now + self.context.tuning.wait_max);
        let absent = holders.iter().copied().collect();
        let holders = holders.into_iter().collect();
        self.commits.push(Commit { position, tick: first.tick, holders, straggling, change, deadline });
        Some(absent)
    }

    /// A change of the schema that this site ran has been decided.
    pub fn note_change(&mut self, now: Moment, change: &SchemaChange) {
        self.commits.push(Commit {
            position: change.position(),
            tick: change.position().tick,
            holders: self.context.placement().sites().filter(|&site| site != self.context.site).collect(),
            straggling: None,
            change: Some(change.number),
            deadline: now + self.context.tuning.wait_max,
        });
    }

    /// Lets the answers go that have waited enough.
    pub fn poll(&mut self, now: Moment, contacts: &mut Contacts, pending: &mut Pending) {
        self.commits.retain_mut(|Commit { position, tick, holders, straggling, change, deadline }| {
            holders.retain(|&mut holder| {
                contacts.need(now, holder);
                let has_it =
                    change.map_or(contacts.can_see(holder, *tick), |number| contacts.has_in_force(holder, number));
                if let Some(straggling) =
                    straggling.as_mut().filter(|_| has_it && contacts.has_straggler(holder, *tick))
                {
                    straggling.push(holder);
                }
                !has_it
            });
            let is_over = holders.iter().all(|&holder| contacts.is_silent(now, holder)) || now >= *deadline;
            if is_over {
                let absent = holders.iter().chain(straggling.iter().flatten()).copied().collect();
                pending.record(Event::Spread(*position, Some(absent)));
            }
            !is_over
        });
    }
}
