//! Moves the site's [`Cover`] towards what the chooser proposes, so that no live assurance ever names more than the log does.
//!
//! Writes wait by the *binding* cover, which is the one in the log. To widen it, the leader logs it, and offers it once it is stored, with
//! a floor above the writes that did not wait. To narrow it, the leader first offers less, and logs that when no holder counts on more.
//!
//! Format 11 has no cover in its log. A new leader there takes all to be covered but the late lane's tables, of which only their summaries are.

use std::sync::Arc;

use tidemark_base::{Format, Lane, LayoutId, Moment, Tick};
use tidemark_wire::cover::{Assurance, Cover};
use tidemark_wire::event::Event;

use super::{Assurances, Contacts, Covering, Grounds};
use crate::context::Context;
use crate::leader::pending::Pending;
use crate::site::Frontier;

impl Grounds {
    fn of(frontier: &Frontier) -> Self {
        let rest = (frontier.choice.made, frontier.changes.course.format, frontier.has_late_lane());
        Self { late: frontier.own.late.clone(), rest }
    }

    fn are_those_of(&self, frontier: &Frontier) -> bool {
        Arc::ptr_eq(&self.late, &frontier.own.late) && self.rest == Self::of(frontier).rest
    }
}

impl Covering {
    pub fn new(context: &Context, frontier: &Frontier) -> Self {
        let settled = frontier.clock(Lane::Late) - context.tuning.timeouts.holders_wait();
        let binding = frontier.cover.as_ref().map_or_else(|| of_lane(frontier, settled), |it| Cover::clone(it));
        #[cfg(debug_assertions)]
        let binding = match crate::Mistake::ForgetEarlierAssurances.is_planted() {
            true => Cover { summaries: Default::default(), ..binding },
            false => binding,
        };
        Self { binding, proposed: None, offered: None, offered_at: Moment(0), review_at: Moment(0), settled_on: None }
    }
}

impl Contacts {
    pub fn propose_cover(&mut self, cover: Cover) {
        let covering = &mut self.assurances.cover;
        (covering.proposed, covering.review_at, covering.settled_on) = (Some(cover), Moment(0), None);
    }

    pub fn cover(&self) -> &Cover {
        &self.assurances.cover.binding
    }

    pub fn unawaited_tables(&self) -> impl Iterator<Item = LayoutId> {
        self.assurances.cover.proposed.iter().flat_map(|it| it.unawaited.iter().copied())
    }

    pub fn review_cover(&mut self, now: Moment, stored: &Frontier, pending: &mut Pending) {
        let covering = &mut self.assurances.cover;
        if now < covering.review_at {
            return;
        }
        if covering.settled_on.as_ref().is_some_and(|grounds| grounds.are_those_of(&pending.frontier)) {
            covering.review_at = now + self.context.tuning.timeouts.heartbeat / 2;
            return;
        }
        #[cfg(debug_assertions)]
        if crate::Mistake::ForgetEarlierAssurances.is_planted() && now < self.assurances.inherited_until {
            return;
        }
        let Some(wanted) = self.wanted(&pending.frontier) else { return };
        // A new site logs none until it has chosen its format.
        let is_logged = pending.frontier.changes.course.format > Format::default();
        // The next leader may start from either frontier. With one change in the log at a time, there is no cover between them.
        let may_change = stored.cover == pending.frontier.cover;
        let covering = &mut self.assurances.cover;
        if may_change {
            covering.binding = covering.binding.or(&wanted);
        }
        let bound =
            Cover { summaries: &wanted.summaries & &covering.binding.summaries, ..wanted.within(&covering.binding) };
        let offer = [stored, &pending.frontier].into_iter().fold(bound, |offer, it| {
            it.cover.as_deref().map_or_else(|| offer.within(&of_lane(it, Tick::MAX)), |cover| offer.within(cover))
        });
        if covering.offered.as_ref().is_none_or(|(offered, _)| *offered != offer) {
            self.assurances.offer(now, offer);
            self.ping_all_soon(now);
        }
        if may_change && self.is_offer_known(now) {
            self.assurances.cover.binding.clone_from(&wanted);
        }
        let covering = &mut self.assurances.cover;
        if is_logged && pending.frontier.cover.as_deref() != Some(&covering.binding) {
            pending.record(Event::Cover(Arc::new(covering.binding.clone())));
        }
        let is_settled = covering.binding == wanted && stored.cover == pending.frontier.cover;
        covering.settled_on = (is_settled && is_logged).then(|| Grounds::of(&pending.frontier));
        covering.review_at = now + self.context.tuning.timeouts.heartbeat / if is_settled { 2 } else { 16 };
    }

    /// What was proposed, and what the lanes call for.
    fn wanted(&self, frontier: &Frontier) -> Option<Cover> {
        let (mut wanted, context) = (self.assurances.cover.proposed.clone()?, &self.context);
        let lane = of_lane(frontier, Tick::MAX);
        if !frontier.has_late_lane() {
            let mut followed = context.placement().upstream(context.site);
            followed.retain(|it| self.sites.get(it).is_some_and(|contact| contact.is_eager));
            wanted.followed = followed;
        }
        let chosen = frontier.choice.late.iter().filter_map(|(&table, summary)| Some((table, summary.clone()?)));
        wanted.summaries.extend(lane.summaries.into_iter().chain(chosen));
        let waived = context.plan.waived_tables();
        wanted.unawaited.extend(&waived);
        let Cover { unawaited, summaries, .. } = &mut wanted;
        summaries.retain(|(table, _)| unawaited.contains(&table.layout) && !waived.contains(&table.layout));
        Some(wanted)
    }

    /// Whether every assurance that named anything else has ended, or has been replaced.
    fn is_offer_known(&self, now: Moment) -> bool {
        let (since, inherited_until) = (self.assurances.cover.offered_at, self.assurances.inherited_until);
        let knows = |holder| match self.sites.get(&holder) {
            Some(contact) => {
                contact.echo > since.max(contact.assurances.withheld_at)
                    || now >= contact.assurances.given_until.max(inherited_until)
            }
            None => now >= inherited_until,
        };
        now >= since + self.context.tuning.timeouts.assurance_at_writer()
            || self.context.placement().audience(self.context.site).into_iter().all(knows)
    }
}

impl Assurances {
    /// Whatever is new in `cover` starts above the last write to its table.
    fn offer(&mut self, now: Moment, cover: Cover) {
        let (before, floors) = self.cover.offered.take().unzip();
        let last_written = |table: &LayoutId| self.last_written.get(table).copied().unwrap_or_default();
        let is_new = |table: &&LayoutId| {
            before.as_ref().is_none_or(|before| {
                before.unawaited.contains(table)
                    && (!cover.unawaited.contains(table) || !cover.followed.is_subset(&before.followed))
            })
        };
        let floor = self.last_written.keys().filter(is_new).map(last_written).fold(self.floor, Tick::max);
        let floors = floors.and_then(|it| it.summaries).unwrap_or_default();
        let summaries = Vec::from_iter(cover.summaries.iter().map(|(table, summary)| {
            let kept = floors.iter().filter(|(of, old, _)| of == table && old.covers(summary)).map(|it| it.2).min();
            (*table, summary.clone(), kept.unwrap_or_else(|| last_written(&table.layout)))
        }));
        let (unawaited, summaries) =
            (cover.unawaited.iter().copied().collect(), (!summaries.is_empty()).then_some(summaries));
        self.floor = floor;
        self.cover.offered = Some((cover, Assurance { unawaited, summaries, ..Assurance::default() }));
        self.cover.offered_at = now;
    }
}

/// What the late lane's terms imply. A table counts as unawaited only if they all start by `settled`.
fn of_lane(frontier: &Frontier, settled: Tick) -> Cover {
    let terms = || frontier.own.late.iter();
    let is_settled = |table: &LayoutId| terms().all(|(it, terms)| it.table.layout != *table || terms.from <= settled);
    Cover {
        unawaited: terms().map(|(it, _)| it.table.layout).filter(is_settled).collect(),
        summaries: terms().filter_map(|(it, terms)| Some((it.table, terms.summary.clone()?))).collect(),
        followed: Default::default(),
    }
}
