//! The two rules that make every transaction serializable. They are pure functions, and know no policy: nothing here
//! decides when a clock moves, which fences are asked for, or who waits.
//!
//! Every transaction has a position, and position order is the serial order. So it is enough that a read at position
//! `p` sees exactly the writes below `p`. A site that holds a copy learns that it has all of those in one of two ways.
//!
//! - A **mark** is the writer's promise to commit nothing more at or before some tick. It travels in the writer's
//!   stream, behind every update that it covers.
//! - A **fence** is the holder's promise not to read some keys from a position on, until the writer lifts it. The lift
//!   travels behind the updates too. A writer that sends a holder no marks may write only behind such a fence.
//!
//! # Example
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

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_base::{Keys, Position, SiteId, Span, Tick};

use crate::stream::{FenceId, Sites};

/// A fence as its holder knows it: from `start` on, the holder will not read `spans` until the writer lifts it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Fence {
    pub id: FenceId,
    pub start: Position,
    pub spans: Arc<[Span]>,
    /// Whether the writer means to postpone it again and again. The rules do not look at this.
    pub is_standing: bool,
}

/// A fence as its writer knows it.
pub(crate) struct HeldFence {
    pub spans: Arc<[Span]>,
    /// The holders that were asked for it.
    pub peers: Sites,
    /// Those among them that have not granted it yet.
    pub missing: Sites,
    /// The latest start at any of them.
    pub start: Position,
}

/// What keeps a copy from being complete at some position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Obstacle {
    /// The newest earlier position that this obstacle allows.
    pub through: Position,
    /// The fence in the way, or `None` if it is the writer's mark.
    pub fence: Option<FenceId>,
}

/// Proof that the write rule holds at a position. Only [`write_rule`] makes one, and a commit needs one.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Covered(Position);

impl Covered {
    pub fn position(&self) -> Position {
        self.0
    }
}

/// **The read rule**, for one writer of `keys`. Returns `None` if all that it writes to them below `at` has arrived, and
/// otherwise the lowest obstacle. `mark` is `None` for a writer that is bound by fences alone.
pub(crate) fn read_rule(mark: Option<Tick>, fences: &[Fence], keys: Keys, at: Position) -> Option<Obstacle> {
    let by_mark = mark.map(|mark| Obstacle { through: Position::end_of(mark), fence: None });
    // A fence starts just before its writer's first commit in a tick, so a read at the start itself is safe.
    let in_the_way = |fence: &&Fence| fence.start < at && fence.spans.iter().any(|span| keys.overlaps(span));
    let by_fences = fences.iter().filter(in_the_way).map(|it| Obstacle { through: it.start, fence: Some(it.id) });
    by_mark.into_iter().chain(by_fences).filter(|obstacle| obstacle.through < at).min_by_key(|it| it.through)
}

/// **The write rule.** Each key or range, given with the holders that get no marks for it, must be behind a fence that all of
/// those have granted, and that starts no later than `at`.
pub(crate) fn write_rule<'a>(
    writes: impl IntoIterator<Item = (Keys<'a>, &'a [SiteId])>,
    fences: &[&HeldFence],
    at: Position,
) -> Option<Covered> {
    let is_covered = |(keys, eager_peers): (Keys, &[SiteId])| {
        eager_peers.is_empty() || fences.iter().any(|fence| fence.is_usable(at) && fence.covers(keys, eager_peers))
    };
    writes.into_iter().all(is_covered).then_some(Covered(at))
}

impl HeldFence {
    pub fn is_usable(&self, at: Position) -> bool {
        self.missing.is_empty() && self.start <= at
    }

    pub fn covers(&self, keys: Keys, holders: &[SiteId]) -> bool {
        holders.iter().all(|holder| self.peers.contains(holder)) && self.spans.iter().any(|span| keys.is_within(span))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Term;

    const A: SiteId = SiteId(0);
    const B: SiteId = SiteId(1);
    const ID: FenceId = FenceId { term: Term(1), serial: 0 };

    fn at(tick: u64, site: SiteId) -> Position {
        Position { counter: 1, ..Position::start_of(Tick(tick), site) }
    }

    fn fence_on_b_from(tick: u64) -> Fence {
        let start = Position::start_of(Tick(tick), B);
        Fence { id: ID, start, spans: [Span::prefix(b"b")].into(), is_standing: false }
    }

    #[test]
    fn a_mark_allows_reads_through_its_tick_and_no_further() {
        let read = |tick| read_rule(Some(Tick(10)), &[], Keys::One(b"a"), at(tick, B));
        assert_eq!(read(10), None);
        assert_eq!(read(11), Some(Obstacle { through: Position::end_of(Tick(10)), fence: None }));
    }

    #[test]
    fn a_fence_stops_only_reads_that_overlap_it_and_are_above_its_start() {
        let fences = [fence_on_b_from(20)];
        let is_stopped = |keys, tick| read_rule(None, &fences, keys, at(tick, A)).is_some();
        assert!(is_stopped(Keys::One(b"b"), 21));
        assert!(is_stopped(Keys::Span(b"a", b"c"), 21), "a range overlaps it whether or not the row exists");
        assert!(!is_stopped(Keys::One(b"b"), 20), "A comes before B within a tick");
        assert!(!is_stopped(Keys::One(b"c"), 21) && !is_stopped(Keys::Span(b"a", b"b"), 21));
    }

    #[test]
    fn the_lowest_obstacle_is_reported() {
        let fences = [fence_on_b_from(20)];
        let obstacle = |mark| read_rule(Some(Tick(mark)), &fences, Keys::One(b"b"), at(30, A)).unwrap().fence;
        assert_eq!([obstacle(15), obstacle(25)], [None, Some(ID)]);
    }

    #[test]
    fn a_write_needs_a_fence_that_is_granted_has_started_and_covers_the_key_at_every_eager_peer() {
        let Fence { start, spans, .. } = fence_on_b_from(20);
        let granted = HeldFence { spans, peers: [A][..].into(), missing: Sites::new(), start };
        let asked = HeldFence { spans: granted.spans.clone(), peers: [A][..].into(), missing: [A][..].into(), start };
        let may_write = |key: &[u8], peers: &[SiteId], fence, tick| {
            write_rule([(Keys::One(key), peers)], &[fence], at(tick, B)) == Some(Covered(at(tick, B)))
        };
        assert!(may_write(b"b", &[A], &granted, 20));
        assert!(may_write(b"c", &[], &asked, 0), "a lazy write needs no fence");
        assert!(!may_write(b"b", &[A], &asked, 20));
        assert!(!may_write(b"b", &[A], &granted, 19));
        assert!(!may_write(b"c", &[A], &granted, 20));
        assert!(!may_write(b"b", &[A, SiteId(2)], &granted, 20));
    }
}
