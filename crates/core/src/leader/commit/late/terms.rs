//! Keeps the site's late fragments in line with the choice of lanes, and tells their holders.
//!
//! A move takes a lead, so the site's own fragments move as soon as their tables are chosen. But one that other sites' writers may read,
//! and that has no summary, moves only when a transaction first writes it. If nobody does, it is better left
//! early, since its mark is then far ahead and no reader ever waits for it.
//!
//! An index belongs in its table's lane, or every write of the table would span both. The choice lists a new one only after
//! some seconds, so until the next choice it goes by the tables that it is written with. So do notifications and claims,
//! if no function has had them listed.
//!
//! A fragment keeps its terms while a block's last try has a lease on any of its rows.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{Fragment, Keys, Lane, LanePolicy, LayoutId, Moment, Position, Summary, TableId, Tick};
use tidemark_wire::promises::LateFragment;
use tidemark_wire::stream::{Notice, may_be_late};

use crate::context::Context;
use crate::leader::commit::leases::Leases;
use crate::leader::intents::{IntentClaim, Witnessed};
use crate::leader::pending::Pending;
use crate::rules::binds_through;
use crate::rules::witnessed::hides_writes;
use crate::site::Frontier;

/// Notifications and claims that have been written within this time stay late through a new choice, which could otherwise come
/// between a block's tries.
const KEPT_FOR: Duration = Duration::from_secs(10);

pub(in crate::leader) struct Terms {
    context: Arc<Context>,
    /// When to ask again for grants that have not come. One may have been lost to a reseed.
    repeat_at: Moment,
    /// The indexes and hidden tables that are late although the choice does not list them, each with the date of that choice,
    /// and when it was last written.
    new_indexes: BTreeMap<TableId, (Position, Moment)>,
    /// The fragments whose new terms wait for the witnesses, and since when.
    intended: BTreeMap<Fragment, (IntentClaim, Moment)>,
    /// The date of the last choice for which it has moved fragments unasked.
    moved_for: Option<Position>,
    /// The choice and the terms that the last review found to match.
    matched: Option<(Position, Arc<BTreeMap<Fragment, LateFragment>>)>,
}

impl Terms {
    pub fn new(context: Arc<Context>) -> Self {
        Self {
            context,
            repeat_at: Moment(0),
            new_indexes: BTreeMap::new(),
            intended: BTreeMap::new(),
            moved_for: None,
            matched: None,
        }
    }

    pub fn wants_late_lane(&self, frontier: &Frontier) -> bool {
        let is_needed = !frontier.own.late.is_empty() && !frontier.suspended.is_empty();
        (!frontier.choice.late.is_empty() || is_needed) && self.context.plan.settings.lane_policy() != LanePolicy::Off
    }

    /// A transaction is about to write these fragments. Moves those to the late lane that belong there.
    pub fn note_writes(&mut self, now: Moment, written: &[Fragment], leases: &Leases, pending: &mut Pending) {
        let choice = &pending.frontier.choice;
        let tables = || written.iter().map(|it| it.table).filter(|table| table.layout >= LayoutId::PRIVATE);
        let unlisted = || tables().filter(|table| !choice.late.contains_key(table));
        if unlisted().all(|table| table.is_index() || table.goes_with_rows())
            && tables().any(|table| choice.late.contains_key(&table))
        {
            self.new_indexes.extend(unlisted().map(|index| (index, (choice.made, now))));
        }
        written.iter().for_each(|&fragment| self.note_write(now, fragment, leases, pending));
    }

    /// A block that uses late rows is about to take claims, which are all that this run writes.
    pub fn note_claims(&mut self, now: Moment, frontier: &Frontier) {
        if !frontier.choice.late.contains_key(&TableId::CLAIMS) {
            self.new_indexes.insert(TableId::CLAIMS, (frontier.choice.made, now));
        }
    }

    fn note_write(&mut self, now: Moment, fragment: Fragment, leases: &Leases, pending: &mut Pending) {
        let frontier = &pending.frontier;
        if frontier.own.late.contains_key(&fragment)
            || !may_be_late(fragment, self.context.site, self.context.placement())
            || self.has_suspended_peer(frontier, fragment)
            // The lanes may have joined while the witnesses were being asked.
            || !frontier.has_late_lane()
            || leases.holds_terms_of(fragment)
        {
            return;
        }
        let Some(summary) = self.chosen(frontier, fragment) else { return };
        let Some(witnessed) = self.witnessed_from(now, fragment, summary.as_ref(), pending) else { return };
        let missing = self.context.holding(fragment).expect("it may be late").eager_peers[..].into();
        let (from, id) = (pending.frontier.clock(Lane::Early).max(witnessed), pending.new_fence_id());
        self.tell(
            fragment,
            Notice::MoveToLate { fragment, late: LateFragment { id, from, missing, summary } },
            pending,
        );
    }

    /// Changes the terms that no longer match the choice. Returns whether there were any.
    pub fn review(&mut self, now: Moment, leases: &Leases, pending: &mut Pending) -> bool {
        let is_repeating = now >= self.repeat_at;
        if is_repeating {
            self.repeat_at = now + self.context.tuning.timeouts.wait_max / 2;
        }
        self.move_unasked(now, leases, pending);
        let frontier = &pending.frontier;
        self.new_indexes.retain(|&index, &mut (made, written)| {
            let is_kept = index.goes_with_rows() && now.since(written) < KEPT_FOR;
            (made == frontier.choice.made || is_kept) && !frontier.is_dropped(index)
        });
        let late_count = frontier.own.late.len();
        for fragment in Vec::from_iter(self.intended.keys().copied()) {
            self.note_write(now, fragment, leases, pending);
        }
        let patience = self.context.tuning.timeouts.wait_max;
        for (_, (mut claim, _)) in self.intended.extract_if(.., |_, (_, since)| now.since(*since) > patience) {
            pending.release_intent(&mut claim);
        }
        let mut has_changed = pending.frontier.own.late.len() > late_count;
        let (made, terms) = (pending.frontier.choice.made, &pending.frontier.own.late);
        if !is_repeating && self.matched.as_ref().is_some_and(|it| it.0 == made && Arc::ptr_eq(&it.1, terms)) {
            return has_changed;
        }
        let terms = terms.clone();
        self.matched = Some((made, terms.clone()))
            .filter(|_| self.new_indexes.is_empty() && pending.frontier.suspended.is_empty());
        for (&fragment, late) in terms.iter() {
            let chosen = self.chosen(&pending.frontier, fragment);
            self.matched.take_if(|_| chosen.as_ref() != Some(&late.summary));
            let notice = match chosen {
                _ if leases.holds_terms_of(fragment) => continue,
                _ if late.missing.is_empty() && self.has_suspended_peer(&pending.frontier, fragment) => continue,
                // Holders have been told that nothing is written before `from`, which a grant may have put ahead.
                None if late.from.previous() > pending.frontier.own.marks.early => continue,
                None => Notice::MoveToEarly(fragment),
                Some(summary) if summary != late.summary || is_repeating && !late.missing.is_empty() => {
                    let Some(witnessed) = self.witnessed_from(now, fragment, summary.as_ref(), pending) else {
                        continue;
                    };
                    let mut new = LateFragment { summary, ..late.clone() };
                    new.from = binds_through(late, &new, pending.frontier.own.marks).next().max(witnessed);
                    Notice::MoveToLate { fragment, late: new }
                }
                Some(_) => continue,
            };
            self.tell(fragment, notice, pending);
            has_changed = true;
        }
        has_changed
    }

    fn move_unasked(&mut self, now: Moment, leases: &Leases, pending: &mut Pending) {
        let made = pending.frontier.has_late_lane().then_some(pending.frontier.choice.made);
        if std::mem::replace(&mut self.moved_for, made) == made || made.is_none() {
            return;
        }
        let owner = self.context.placement().owner_of(self.context.site);
        for (&table, summary) in pending.frontier.choice.late.clone().iter() {
            let fragment = Fragment { table, owner };
            let suits_readers = summary.is_some() || self.context.users_of_rows(fragment).next().is_none();
            if suits_readers && !pending.frontier.is_dropped(table) {
                // The next review tries again.
                self.moved_for.take_if(|_| leases.holds_terms_of(fragment));
                self.note_write(now, fragment, leases, pending);
            }
        }
    }

    /// If `fragment` should be late, the summary that it should have. Rows that no other site holds need none.
    fn chosen(&self, frontier: &Frontier, fragment: Fragment) -> Option<Option<Summary>> {
        let unlisted = self.new_indexes.contains_key(&fragment.table).then_some(&None);
        let summary =
            frontier.choice.late.get(&fragment.table).or(unlisted).filter(|_| self.wants_late_lane(frontier))?;
        // A site that is leaving a group no longer writes its rows in any lane.
        let has_readers = !self.context.holding(fragment).filter(|holding| holding.is_writable())?.audience.is_empty();
        Some(summary.as_ref().filter(|_| has_readers).cloned())
    }

    /// Such a fragment keeps its terms. In either lane, new ones would need that peer's grant.
    fn has_suspended_peer(&self, frontier: &Frontier, fragment: Fragment) -> bool {
        let holding = self.context.holding(fragment).filter(|holding| holding.is_writable());
        holding.is_some_and(|holding| holding.eager_peers.iter().any(|peer| frontier.suspended.contains(peer)))
    }

    /// The first tick from which `fragment` may be late with this summary, unless the witnesses have yet to answer.
    fn witnessed_from(
        &mut self,
        now: Moment,
        fragment: Fragment,
        summary: Option<&Summary>,
        pending: &mut Pending,
    ) -> Option<Tick> {
        let own = &pending.frontier.own;
        if own.panel.is_none() || !self.context.is_carried(fragment) || !hides_writes(own.late.get(&fragment), summary)
        {
            return Some(Tick(0));
        }
        let ((claim, _), span) =
            (self.intended.entry(fragment).or_insert((IntentClaim::default(), now)), fragment.span());
        match pending.intend(now, claim, &[Keys::Span(&span.start, &span.end)]) {
            Witnessed::NotYet(_) => None,
            // The writes that these terms hide are answered at once, so no holder may still take them for visible.
            Witnessed::From(tick) => pending.vouches.have_ended(now).then_some(tick),
        }
    }

    fn tell(&mut self, fragment: Fragment, notice: Notice, pending: &mut Pending) {
        let holding = self.context.holding(fragment).expect("a site holds what it writes");
        pending.give_notice(holding.audience[..].into(), notice);
        if let Some((mut claim, _)) = self.intended.remove(&fragment) {
            pending.release_intent(&mut claim);
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_base::{Placement, PlacementSpec, Tick};
    use tidemark_wire::event::Event;

    use super::*;
    use crate::MemoryStore;
    use crate::context::testing::context_at;
    use crate::site::SiteState;

    /// A holder's grant has put the start far ahead, and then the choice has changed.
    #[test]
    fn a_fragment_stays_late_until_the_early_mark_has_reached_its_start() {
        let placement = Placement::new(PlacementSpec { sites: [("A".into(), 1)].into(), ..PlacementSpec::default() });
        let context = context_at("A", placement);
        let state = SiteState::load(&MemoryStore::default(), context.placement(), context.site).unwrap();
        let (mut terms, mut pending) = (Terms::new(context.clone()), Pending::new(context.clone(), &state));
        let table = TableId { layout: LayoutId::PRIVATE, serial: 1 };
        let fragment = Fragment { table, owner: context.placement().owner_of(context.site) };
        pending.record(Event::SplitLanes(Tick(20)));
        let late =
            LateFragment { id: pending.new_fence_id(), from: Tick(100), missing: Default::default(), summary: None };
        terms.tell(fragment, Notice::MoveToLate { fragment, late }, &mut pending);
        for (clock, is_late) in [(21, true), (99, true), (100, false)] {
            pending.record(Event::Advance(Tick(clock)));
            terms.review(Moment(0), &Leases::new(context.clone()), &mut pending);
            assert_eq!(pending.frontier.own.late.contains_key(&fragment), is_late, "at tick {clock}");
        }
    }
}
