//! What a writer's notices do to its [`Promises`]: at a holder, which may have to grant a start, and at the writer itself.

use std::sync::Arc;

use tidemark_base::{Fragment, Placement, Position, Rank, SiteId, Tick};
use tidemark_wire::promises::{Fence, FenceId, FenceKind, LateFragment, Promises};
use tidemark_wire::stream::{Item, Notice};

use crate::rules::binds_through;

/// The site that takes in a notice.
pub(super) struct Holder<'a> {
    pub site: SiteId,
    pub placement: &'a Placement,
    /// The position of its early lane. It has read nothing above that.
    pub position: Position,
    /// What it answers is added here.
    pub grants: &'a mut Vec<Item>,
}

impl Holder<'_> {
    pub fn take_notice(&mut self, (writer, rank): (SiteId, Rank), promises: &mut Promises, notice: &Notice) {
        match notice {
            Notice::Ask { fence, spans, wanted, kind } => {
                // The start is above every position that this site has used, or can still use in this tick.
                let soonest = if rank > self.position.rank { self.position.tick } else { self.position.tick.next() };
                let start = Position::start_of(soonest.max(*wanted), rank);
                assert!(start > self.position, "a fence starts above all that its holder may have read");
                self.grant(writer, *fence, start);
                Arc::make_mut(&mut promises.fences).push(Fence {
                    id: *fence,
                    start,
                    spans: spans.clone(),
                    kind: *kind,
                });
            }
            Notice::MoveToLate { fragment, late } => self.take_late(writer, promises, *fragment, late),
            _ => apply(rank, promises, notice),
        }
    }

    /// A reseed stands in for the writer's notices with what they came to. The writer gave up the fences that this site
    /// had granted when the reseed began, and all that it wrote under them has now come.
    ///
    /// `stop` is the lowest position at which the old promises stopped any read. The writer's own record of a fence may start
    /// below that, if this site's grant has not reached it. It can write nothing there, and no older snapshot has been kept.
    pub fn take_all(&mut self, writer: SiteId, promises: &mut Promises, current: &Promises, stop: Option<Position>) {
        promises.marks = promises.marks.raised_to(current.marks);
        let earliest = stop.map_or(self.position, |stop| stop.min(self.position));
        let raise = |fence: &Fence| Fence { start: fence.start.max(earliest), ..fence.clone() };
        promises.fences = Arc::new(current.fences.iter().map(raise).collect());
        promises.prepared.clone_from(&current.prepared);
        #[cfg(debug_assertions)]
        if crate::Mistake::ReseedDropsAnnouncedFences.is_planted() {
            promises.fences = Arc::default();
        }
        Arc::make_mut(&mut promises.late).retain(|fragment, _| current.late.contains_key(fragment));
        current.late.iter().for_each(|(&fragment, late)| self.take_late(writer, promises, fragment, late));
    }

    /// A holder on a backedge had no mark for the fragment until now, so it must say from where the late mark binds it.
    /// The notice is repeated until the writer has that grant, and each repeat gets the same one.
    ///
    /// During a change of placement a holder may be asked although it goes by the writer's marks. It grants a start, but takes
    /// no licence from that to read ahead: the writer may give the move up, and then write behind its marks alone.
    fn take_late(&mut self, writer: SiteId, promises: &mut Promises, fragment: Fragment, late: &LateFragment) {
        let must_grant = late.missing.contains(&self.site);
        let holding = self.placement.holding(self.site, fragment);
        let is_marked = holding.is_none_or(|holding| holding.marked_writers.contains(&writer));
        let unread = self.position.tick.next();
        let from = match promises.late.get(&fragment).filter(|known| known.id == late.id) {
            Some(known) => known.from.max(late.from),
            None if must_grant && !is_marked => late.from.max(unread),
            None => late.from,
        };
        if must_grant {
            let from = if is_marked { from.max(unread) } else { from };
            #[cfg(debug_assertions)]
            let from = if crate::Mistake::LateBeforeGrantedStart.is_planted() { Tick(0) } else { from };
            self.grant(writer, late.id, Position::start_of(from, self.placement.rank(writer)));
        }
        Arc::make_mut(&mut promises.late).insert(fragment, LateFragment { from, ..late.clone() });
    }

    fn grant(&mut self, writer: SiteId, fence: FenceId, start: Position) {
        let (to, rank) = ([writer].into_iter().collect(), self.placement.rank(self.site));
        self.grants.push(Item::Notice { to, notice: Notice::Grant { fence, start }, rank });
    }
}

/// Takes in a notice that the site with this rank gives itself, and checks that it takes back nothing that the site has promised.
pub(super) fn take_own_notice(rank: Rank, own: &mut Promises, notice: &Notice) {
    match notice {
        Notice::Announce { spans, start, .. } => {
            // A holder may read a late fragment up to its start, whatever the marks, and the fence may outlast its stay.
            let of_late = |late: &LateFragment| own.marks.summary.max(late.from.previous());
            let mark = |fragment| own.late.get(&fragment).map_or(own.marks.early, of_late);
            let is_above = spans.iter().all(|span| *start > mark(span.fragment()));
            assert!(is_above, "a fence that is only announced starts above the marks");
        }
        Notice::MoveToLate { fragment, late } => {
            let promised =
                own.late.get(fragment).map_or(own.marks.early, |before| binds_through(before, late, own.marks));
            assert!(late.from > promised, "a fragment's new terms start above what the old ones promised");
        }
        Notice::MoveToEarly(fragment) => {
            let is_past = own.late.get(fragment).is_none_or(|late| late.from.previous() <= own.marks.early);
            assert!(is_past, "a fragment leaves the late lane only when the early mark is past all that it promised");
        }
        _ => {}
    }
    apply(rank, own, notice);
}

/// A holder on a backedge has granted the start of one of this site's late fragments, if `id` is that of one.
pub(super) fn take_grant(own: &mut Promises, holder: SiteId, id: FenceId, start: Tick) {
    let is_awaited = |late: &LateFragment| late.id == id && late.missing.contains(&holder);
    if own.late.values().any(is_awaited) {
        for late in Arc::make_mut(&mut own.late).values_mut().filter(|late| is_awaited(late)) {
            late.missing.retain(|missing| *missing != holder);
            late.from = late.from.max(start);
        }
    }
}

/// The notices that mean the same to every site.
fn apply(writer: Rank, promises: &mut Promises, notice: &Notice) {
    let place_of = |id| promises.fences.iter().position(|fence| fence.id == id);
    match notice {
        Notice::Announce { fence, spans, start, is_displaced } => {
            let kind = if *is_displaced { FenceKind::Displaced } else { FenceKind::Late };
            let start = Position::start_of(*start, writer);
            let fence = Fence { id: *fence, start, spans: spans.clone(), kind };
            Arc::make_mut(&mut promises.fences).push(fence);
        }
        Notice::Postpone { fence, until } => {
            if let Some(place) = place_of(*fence) {
                let fence = &mut Arc::make_mut(&mut promises.fences)[place];
                fence.start = fence.start.max(Position::start_of(*until, writer));
            }
        }
        Notice::Lift(fence) => {
            if let Some(place) = place_of(*fence) {
                Arc::make_mut(&mut promises.fences).remove(place);
            }
        }
        Notice::LiftAll => promises.fences = Arc::default(),
        Notice::MoveToLate { fragment, late } => {
            drop(Arc::make_mut(&mut promises.late).insert(*fragment, late.clone()))
        }
        Notice::MoveToEarly(fragment) => drop(Arc::make_mut(&mut promises.late).remove(fragment)),
        Notice::Prepare(rows) => promises.prepared = Some(rows.clone()),
        Notice::Resolve => promises.prepared = None,
        Notice::Ask { .. } | Notice::Grant { .. } | Notice::FeedEnds(_) | Notice::Witnessing(_) => {}
    }
}

#[cfg(test)]
mod tests {
    use tidemark_base::{Keys, PlacementSpec, TableId};
    use tidemark_consensus::Term;

    use super::*;
    use crate::rules::{Read, read_rule};

    #[test]
    fn a_reseed_brings_no_fence_that_starts_below_what_could_already_be_read() {
        let sites = ["A", "B"].map(|site| (site.into(), 1)).into();
        let placement = Placement::new(PlacementSpec { sites, ..PlacementSpec::default() });
        let [site, writer] = Vec::from_iter(placement.sites())[..] else { unreachable!() };
        let at = |tick| Position::start_of(Tick(tick), placement.rank(writer));
        let fence = |serial| Fence {
            id: FenceId { term: Term(1), serial },
            start: at(serial),
            spans: [].into(),
            kind: FenceKind::Late,
        };
        let current = Promises { fences: Arc::new([10, 60, 200].map(fence).into()), ..Promises::default() };
        for (stop, starts) in [(Some(50), [50, 60, 200]), (Some(150), [100, 100, 200]), (None, [100, 100, 200])] {
            let mut promises = Promises::default();
            let mut holder = Holder { site, placement: &placement, position: at(100), grants: &mut Vec::new() };
            holder.take_all(writer, &mut promises, &current, stop.map(at));
            assert_eq!(Vec::from_iter(promises.fences.iter().map(|fence| fence.start)), starts.map(at));
        }
    }

    /// Only during a change of placement is such a holder asked. The writer may then give the move up, and write below the grant.
    #[test]
    fn a_holder_that_goes_by_marks_does_not_read_up_to_a_late_start_that_it_has_granted() {
        let sites = ["A", "B"].map(|site| (site.into(), 1)).into();
        let copies = [("slots".into(), [("A".into(), ["B".into()].into())].into())].into();
        let placement = Placement::new(PlacementSpec { sites, copies, ..PlacementSpec::default() });
        let [writer, site] = Vec::from_iter(placement.sites())[..] else { unreachable!() };
        let table = TableId { layout: placement.layout("slots"), serial: 1 };
        let fragment = Fragment { table, owner: placement.owner_of(writer) };
        let (id, missing) = (FenceId { term: Term(1), serial: 0 }, [site].into_iter().collect());
        let notice = Notice::MoveToLate { fragment, late: LateFragment { id, from: Tick(50), missing, summary: None } };
        let at = |tick| Position::start_of(Tick(tick), placement.rank(site));

        let (mut promises, mut grants) = (Promises::default(), Vec::new());
        let mut holder = Holder { site, placement: &placement, position: at(100), grants: &mut grants };
        holder.take_notice((writer, placement.rank(writer)), &mut promises, &notice);
        assert!(matches!(grants[..], [Item::Notice { notice: Notice::Grant { start, .. }, .. }] if start > at(100)));
        let key = fragment.key(b"1");
        let may_read = |tick| read_rule(&promises, true, Read::whole(Keys::One(&key)), at(tick)).is_none();
        assert!(may_read(49) && !may_read(50));
    }
}
