//! The two rules that make every transaction serializable. They are pure functions, and know no policy: nothing here
//! decides when a clock moves, which table is in which lane, which fences are asked for, or who waits.
//!
//! Every transaction has a position, and position order is the serial order. So it is enough that a read at position
//! `p` sees exactly the writes below `p`. A site that holds a copy learns that it has all of those in one of two ways.
//!
//! - A **mark** is the writer's promise to commit nothing more at or before some tick. It travels in the writer's
//!   stream, behind every update that it covers.
//! - A **fence** keeps the holder from reading some keys from a position on, until the writer lifts it. The lift travels
//!   behind the updates too. A writer may write below its mark, or where it has no mark, only behind such a fence.
//!
//! A fence must start above all that its holder may have read. If it starts above the writer's mark, that is known, so
//! the writer just *announces* it. Where there is no mark, the writer must *ask*, and the holder *grants* a start.
//!
//! A transaction that changes the schema passes both rules at its position, but its rows are published only once the sites
//! have decided the change. Meanwhile they are *prepared*, which stops every reader, at their own site too, as a fence would.
//! The schema itself is outside these rules: see `leader/control/schema/mod.rs`.
//!
//! An owner with witnesses adds a clause to each rule, so that its rows stay readable while it is lost: see [`witnessed`].
//! A third rule says how recent a writer's position must be: see [`fresh`].
//!
//! # Example: a backedge
//!
//! Sites A and B copy each other's rows, and A comes first in the order. So B goes by A's marks, and A by B's fences.
//!
//! ```text
//! tick   at A                                     at B
//!  10    writes a; sends the update and mark 10
//!  11                                             has mark 10: may read a at tick 10, but not at 11
//!  12                                             wants to write b, and asks A for a fence
//!  20    grants a fence on b that starts at 20
//!  21    may not read b; may read B's other rows  has the grant, but its clock is at 19: may not write b yet
//!  22                                             its clock has reached 20: writes b, then lifts the fence
//!  30    has the update and the lift: may read b
//! ```
//!
//! A never read `b` above tick 20 before B's write had come, and B never wrote it below tick 20.
//!
//! # Example: a summary
//!
//! A writer with two lanes has three [`Marks`], and its [`Promises`] say which of them goes for which read. Here B's
//! `sailings` are in its late lane, with a summary that tells only whether `free > 0`.
//!
//! ```text
//! tick   at A                                     at B
//! 100                                             takes free from 2 to 1; sends late mark 100, summary mark 190
//! 170    has those marks: may ask whether free > 0
//!        at tick 170, but read free only at 100
//! 171                                             wants to take free to 0. Its summary mark is 260 by now, so it
//!                                                 announces a fence that starts at 261, and waits
//! 261    may not ask about that row any more      writes free = 0, then lifts the fence
//! 330    has the update and the lift
//! ```
//!
//! Any write that A lacks when it asks leaves the summary as it was, so A gets the answer that it would have got with it.

pub(crate) mod fresh;
pub(crate) mod witnessed;

use std::sync::Arc;

use bytes::Bytes;
use tidemark_base::{Fragment, Keys, Lane, LayoutId, Position, SiteId, Span, Summary, Tick};
use tidemark_wire::promises::{Fence, FenceId, LateFragment, Marks, Promises, Sites};

/// A fence that a writer has asked for, as the writer knows it.
pub(crate) struct HeldFence {
    pub spans: Arc<[Span]>,
    /// The holders that were asked for it.
    pub peers: Sites,
    /// Those among them that have not granted it yet.
    pub missing: Sites,
    /// The latest start at any of them.
    pub start: Position,
}

/// What one read covered, whether or not rows exist there, and how much of each row it used.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Read<'a> {
    pub keys: Keys<'a>,
    /// `None` for the whole rows.
    pub summary: Option<&'a Summary>,
}

/// What one transaction writes to one fragment.
pub(crate) struct Written<'a> {
    pub fragment: Fragment,
    /// The holders on a backedge.
    pub eager_peers: &'a [SiteId],
    /// Of a late fragment, the keys whose summary changes. Of an early one, all the keys; they may be left out if the
    /// transaction is early too, and there are neither eager peers nor witnesses to tell.
    pub keys: &'a [Bytes],
    /// For a large update, a range that has all of those.
    pub range: Option<&'a Span>,
    /// Whether any holder may read the fragment by what this site's witnesses say, if it has any.
    pub is_carried: bool,
}

impl<'a> Written<'a> {
    pub fn keys(&self) -> impl Iterator<Item = Keys<'a>> + use<'a> {
        self.keys.iter().map(|key| Keys::One(key)).chain(self.range.map(|it| Keys::Span(&it.start, &it.end)))
    }
}

/// What keeps a copy from being complete at some position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Obstacle {
    /// The newest earlier position that this obstacle allows.
    pub through: Position,
    /// The fence in the way, or `None` if it is one of the writer's marks.
    pub fence: Option<FenceId>,
    /// The writer's lane that must move on for it to clear.
    pub lane: Lane,
}

/// Proof that the write rule holds at a position. Only [`write_rule`] makes one, and a commit needs one.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Covered(Position);

/// **The read rule**, for one writer of the rows. Returns `None` if every write of its below `at` that could change what
/// `read` finds has arrived, and otherwise the lowest obstacle. `is_lazy` is false if the writer is on a backedge.
pub(crate) fn read_rule(promises: &Promises, is_lazy: bool, read: Read, at: Position) -> Option<Obstacle> {
    let mark = mark_for(promises, read.keys.fragment(), is_lazy, read.summary);
    let by_mark = mark.map(|(mark, lane)| Obstacle { through: Position::end_of(mark), fence: None, lane });
    // A fence starts just before its writer's first commit in a tick, so a read at the start itself is safe.
    let in_the_way = |fence: &&Fence| fence.start < at && fence.spans.iter().any(|span| read.keys.overlaps(span));
    let fences = promises.fences.iter().filter(in_the_way);
    let by_fences =
        fences.map(|fence| Obstacle { through: fence.start, fence: Some(fence.id), lane: fence.kind.lane() });
    let obstacles = by_mark.into_iter().chain(by_fences).chain(prepared_obstacle(promises, read.keys, at));
    obstacles.filter(|obstacle| obstacle.through < at).min_by_key(|it| it.through)
}

/// The part of the read rule that binds the writer itself too.
pub(crate) fn prepared_obstacle(promises: &Promises, keys: Keys, at: Position) -> Option<Obstacle> {
    let rows = promises.prepared.as_ref().filter(|rows| rows.position <= at && rows.overlaps(keys))?;
    #[cfg(debug_assertions)]
    if crate::Mistake::ReadPreparedRows.is_planted() {
        return None;
    }
    Some(Obstacle { through: rows.readable_through(), fence: Some(FenceId::PREPARED), lane: Lane::Early })
}

/// **The write rule**: at each holder, the site's other lane included, a write at `at` must be above the mark that the
/// holder goes by, or else behind a fence that has started. A visible change must also have been [`witnessed`], if the site has
/// witnesses. `own` is what the site has promised, and `granted` are fences that it has asked for and not lifted.
pub(crate) fn write_rule<'a>(
    own: &Promises,
    granted: &[&HeldFence],
    writes: impl IntoIterator<Item = Written<'a>>,
    at: Position,
) -> Option<Covered> {
    let is_allowed = |written: Written| {
        let (Written { fragment, eager_peers, is_carried, .. }, keys) = (&written, || written.keys());
        let panel = own.panel.as_ref().filter(|_| *is_carried);
        if panel.is_some_and(|panel| !keys().all(|keys| witnessed::is_witnessed(panel, keys, at.tick))) {
            return false;
        }
        let is_behind_announced = || keys().all(|keys| is_fenced(own, keys, at));
        if let Some(late) = own.late.get(fragment) {
            let has_begun = at.lane() == Lane::Late && late.missing.is_empty() && at.tick >= late.from;
            return has_begun && (at.tick > own.marks.summary || is_behind_announced());
        }
        // A request id is looked up at the newest position whatever the lane, and no other site holds it. No mark
        // binds the schema.
        let is_above_mark = at.tick > own.marks.early || fragment.table.layout < LayoutId::PRIVATE;
        let is_granted = |keys| granted.iter().any(|it| it.is_usable(at) && it.covers(keys, eager_peers));
        (is_above_mark || is_behind_announced()) && (eager_peers.is_empty() || keys().all(is_granted))
    };
    writes.into_iter().all(is_allowed).then_some(Covered(at))
}

/// The last tick at which the writer must not write if it changes the terms `old` to `new`. Holders may have read the old
/// summary as far as its mark, and a narrower one would no longer protect them.
pub(crate) fn binds_through(old: &LateFragment, new: &LateFragment, marks: Marks) -> Tick {
    let is_kept = old.summary.as_ref().is_none_or(|old| new.summary.as_ref().is_some_and(|new| new.covers(old)));
    #[cfg(debug_assertions)]
    let is_kept = is_kept || crate::Mistake::NarrowSummaryAtOnce.is_planted();
    if is_kept { old.from.previous() } else { old.from.previous().max(marks.summary) }
}

/// The mark that a read of `fragment` goes by, if any, and the lane that moves it.
fn mark_for(promises: &Promises, fragment: Fragment, is_lazy: bool, needed: Option<&Summary>) -> Option<(Tick, Lane)> {
    let Some(late) = promises.late.get(&fragment) else {
        return is_lazy.then_some((promises.marks.early, Lane::Early));
    };
    let is_summarized = late.summary.as_ref().zip(needed).is_some_and(|(kept, needed)| kept.covers(needed));
    #[cfg(debug_assertions)]
    let is_summarized = is_summarized || late.summary.is_some() && crate::Mistake::ReadRowBySummaryMark.is_planted();
    let mark = if is_summarized { promises.marks.summary } else { promises.marks.late };
    Some((mark.max(late.from.previous()), Lane::Late))
}

fn is_fenced(promises: &Promises, keys: Keys, at: Position) -> bool {
    promises.fences.iter().any(|fence| fence.start <= at && fence.spans.iter().any(|span| keys.is_within(span)))
}

impl HeldFence {
    pub fn is_usable(&self, at: Position) -> bool {
        self.missing.is_empty() && self.start <= at
    }

    pub fn covers(&self, keys: Keys, holders: &[SiteId]) -> bool {
        holders.iter().all(|holder| self.peers.contains(holder)) && self.spans.iter().any(|span| keys.is_within(span))
    }
}

impl Covered {
    pub fn position(&self) -> Position {
        self.0
    }
}

impl<'a> Read<'a> {
    pub fn whole(keys: Keys<'a>) -> Self {
        Self { keys, summary: None }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_base::{Detail, OwnerId, Rank, TableId};

    use super::*;
    use crate::Term;
    use tidemark_wire::promises::FenceKind;

    const A: SiteId = SiteId(0);
    const B: SiteId = SiteId(1);
    const ID: FenceId = FenceId { term: Term(1), serial: 0 };
    const ROWS: Fragment = Fragment { table: TableId { layout: LayoutId::PRIVATE, serial: 1 }, owner: OwnerId(1) };

    fn at(tick: u64, site: SiteId, lane: Lane) -> Position {
        Position::start_of_lane(Tick(tick), Rank(site.0), lane).next()
    }

    fn fence_on_b_from(tick: u64) -> Fence {
        let (start, spans) = (Position::start_of(Tick(tick), Rank(B.0)), [Span::prefix(&ROWS.key(b"b"))].into());
        Fence { id: ID, start, spans, kind: FenceKind::Early }
    }

    fn one_lane(mark: u64, fences: &[Fence]) -> Promises {
        Promises { marks: Marks::all(Tick(mark)), fences: Arc::new(fences.to_vec()), ..Promises::default() }
    }

    fn room_of(most: i64) -> Summary {
        Summary::from_iter([(0, Detail::Clamped { low: 0, high: most })])
    }

    /// Late mark 100, summary mark 190 and early mark 300. `ROWS` has been late since tick 50.
    fn two_lanes(fences: &[Fence]) -> Promises {
        let late = LateFragment { id: ID, from: Tick(50), missing: Sites::new(), summary: Some(room_of(1)) };
        let marks = Marks { late: Tick(100), summary: Tick(190), early: Tick(300) };
        Promises {
            marks,
            late: Arc::new([(ROWS, late)].into()),
            fences: Arc::new(fences.to_vec()),
            ..Promises::default()
        }
    }

    fn stop(promises: &Promises, is_lazy: bool, summary: Option<&Summary>, tick: u64) -> Option<Obstacle> {
        read_rule(promises, is_lazy, Read { keys: Keys::One(&ROWS.key(b"b")), summary }, at(tick, A, Lane::Late))
    }

    fn may_write(own: &Promises, granted: &[&HeldFence], eager_peers: &[SiteId], key: &[&[u8]], at: Position) -> bool {
        let keys: Vec<_> = key.iter().map(|key| ROWS.key(key)).collect();
        write_rule(
            own,
            granted,
            [Written { fragment: ROWS, eager_peers, keys: &keys, range: None, is_carried: true }],
            at,
        ) == Some(Covered(at))
    }

    #[test]
    fn a_mark_allows_reads_through_its_tick_and_no_further() {
        let through = |is_lazy, tick| stop(&one_lane(10, &[]), is_lazy, None, tick).map(|it| it.through);
        assert_eq!([through(true, 10), through(true, 11)], [None, Some(Position::end_of(Tick(10)))]);
        assert_eq!(through(false, 11), None, "a backedge has no mark");
    }

    #[test]
    fn a_fence_stops_only_reads_that_overlap_it_and_are_above_its_start() {
        let (promises, [a, b, c]) = (one_lane(0, &[fence_on_b_from(20)]), [b"a", b"b", b"c"].map(|key| ROWS.key(key)));
        let is_stopped =
            |keys, tick| read_rule(&promises, false, Read::whole(keys), at(tick, A, Lane::Early)).is_some();
        assert!(is_stopped(Keys::One(&b), 21));
        assert!(is_stopped(Keys::Span(&a, &c), 21), "a range overlaps it whether or not the row exists");
        assert!(!is_stopped(Keys::One(&b), 20), "A comes before B within a tick");
        assert!(!is_stopped(Keys::One(&c), 21) && !is_stopped(Keys::Span(&a, &b), 21));
    }

    #[test]
    fn the_lowest_obstacle_is_reported() {
        let obstacle = |mark| stop(&one_lane(mark, &[fence_on_b_from(20)]), true, None, 30).unwrap().fence;
        assert_eq!([obstacle(15), obstacle(25)], [None, Some(ID)]);
    }

    #[test]
    fn a_late_fragment_goes_by_the_summary_mark_only_for_reads_that_its_summary_covers() {
        for is_lazy in [false, true] {
            let through = |summary, tick| stop(&two_lanes(&[]), is_lazy, summary, tick).map(|it| it.through.tick.0);
            let (any_room, room_for_two) = (room_of(1), room_of(2));
            assert_eq!([through(Some(&any_room), 190), through(Some(&any_room), 191)], [None, Some(190)]);
            assert_eq!([through(Some(&room_for_two), 150), through(None, 150)], [Some(100); 2]);
            assert!(stop(&two_lanes(&[fence_on_b_from(140)]), is_lazy, Some(&any_room), 150).is_some());
        }
    }

    #[test]
    fn a_write_needs_a_fence_that_is_granted_has_started_and_covers_the_key_at_every_eager_peer() {
        let Fence { start, spans, .. } = fence_on_b_from(20);
        let granted = HeldFence { spans, peers: [A][..].into(), missing: Sites::new(), start };
        let asked = HeldFence { spans: granted.spans.clone(), peers: [A][..].into(), missing: [A][..].into(), start };
        let may_write = |key: &[u8], peers: &[SiteId], fence, tick| {
            may_write(&one_lane(tick - 1, &[]), &[fence], peers, &[key], at(tick, B, Lane::Early))
        };
        assert!(may_write(b"b", &[A], &granted, 20));
        assert!(may_write(b"c", &[], &asked, 1), "a lazy write needs no fence");
        assert!(!may_write(b"b", &[A], &asked, 20));
        assert!(!may_write(b"b", &[A], &granted, 19));
        assert!(!may_write(b"c", &[A], &granted, 20));
        assert!(!may_write(b"b", &[A, SiteId(2)], &granted, 20));
    }

    #[test]
    fn a_late_write_needs_a_fence_only_if_it_changes_a_summary() {
        let (now, fenced) = (at(101, B, Lane::Late), two_lanes(&[fence_on_b_from(101)]));
        assert!(may_write(&two_lanes(&[]), &[], &[A], &[], now));
        assert!(!may_write(&two_lanes(&[]), &[], &[A], &[b"b"], now));
        assert!(may_write(&fenced, &[], &[A], &[b"b"], now) && !may_write(&fenced, &[], &[A], &[b"b", b"c"], now));
        assert!(!may_write(&two_lanes(&[fence_on_b_from(102)]), &[], &[A], &[b"b"], now));
        assert!(!may_write(&two_lanes(&[]), &[], &[A], &[], at(301, B, Lane::Early)), "it is not the early lane's");
    }

    #[test]
    fn a_fragment_is_written_late_only_from_where_every_holder_expects_that() {
        let with = |change: fn(&mut LateFragment)| {
            let mut own = two_lanes(&[]);
            Arc::make_mut(&mut own.late).values_mut().for_each(change);
            may_write(&own, &[], &[A], &[], at(101, B, Lane::Late))
        };
        assert!(with(|late| late.from = Tick(101)));
        assert!(!with(|late| late.from = Tick(102)) && !with(|late| late.missing.push(A)));
    }

    #[test]
    fn a_late_write_to_an_early_row_needs_an_announced_fence_and_its_eager_peers_grants_too() {
        let (now, fence) = (at(101, B, Lane::Late), fence_on_b_from(101));
        let granted =
            HeldFence { spans: fence.spans.clone(), peers: [A][..].into(), missing: Sites::new(), start: now };
        let (bare, fenced) = (one_lane(300, &[]), one_lane(300, &[fence]));
        assert!(may_write(&fenced, &[], &[], &[b"b"], now) && may_write(&fenced, &[&granted], &[A], &[b"b"], now));
        assert!(!may_write(&bare, &[], &[], &[b"b"], now) && !may_write(&bare, &[&granted], &[A], &[b"b"], now));
        assert!(!may_write(&fenced, &[], &[A], &[b"b"], now));
    }
}
