//! Commits whose answers wait until other sites can see them.
//!
//! A client that has changed the schema expects to find the change at every site next. The `await_holders` setting promises
//! the same of a table's rows, at the sites that hold a copy. A site that is out of reach is not waited for, and one that is
//! merely slow gets as long as any other wait may take.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidemark_base::{Fragment, LayoutId, Moment, Position};
use tidemark_wire::event::Event;
use tidemark_wire::promises::Sites;

use super::contacts::Contacts;
use super::pending::Pending;
use crate::context::Context;

pub(super) struct Spreading {
    context: Arc<Context>,
    /// The tables that the setting names.
    layouts: BTreeSet<LayoutId>,
    commits: Vec<Commit>,
}

struct Commit {
    position: Position,
    /// Those that cannot see it yet.
    holders: Sites,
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

    /// A transaction has written to `fragments` at `position`. Returns whether its answer must wait.
    pub fn note_commit(&mut self, now: Moment, position: Position, fragments: impl Iterator<Item = Fragment>) -> bool {
        let awaited =
            fragments.filter(|fragment| fragment.is_schema() || self.layouts.contains(&fragment.table.layout));
        let holdings = awaited.filter_map(|fragment| self.context.holding(fragment));
        let holders: BTreeSet<_> = holdings.flat_map(|holding| holding.audience.iter().copied()).collect();
        if holders.is_empty() {
            return false;
        }
        let deadline = now + self.context.tuning.wait_max;
        self.commits.push(Commit { position, holders: holders.into_iter().collect(), deadline });
        true
    }

    /// Lets the answers go that have waited enough.
    pub fn poll(&mut self, now: Moment, contacts: &mut Contacts, pending: &mut Pending) {
        self.commits.retain_mut(|Commit { position, holders, deadline }| {
            holders.retain(|&mut holder| {
                contacts.need(now, holder);
                !contacts.can_see(holder, position.tick) && !contacts.is_silent(now, holder)
            });
            let is_over = holders.is_empty() || now >= *deadline;
            if is_over {
                pending.record(Event::Spread(*position));
            }
            !is_over
        });
    }
}
