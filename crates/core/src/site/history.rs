//! Decides how much history a site keeps: a window of the last few seconds, and a pin for each stalled or kept copy.
//!
//! A reader of a stalled copy must read everything else at the same old position. Keeping every version since then
//! would fill the disk in a long outage, so only the snapshot at that position is kept, and one more for the copy to move on to.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use minicbor::{Decode, Encode};
use tidemark_base::{Fragment, Placement, Position, SiteId};
use tidemark_wire::event::{GarbageCollection, KeptCopy};
use tidemark_wire::promises::PreparedRows;

use super::Frontier;
use crate::Retention;

#[derive(Clone, Debug, Default, Encode, Decode)]
pub(crate) struct History {
    #[n(0)]
    pub retention: Retention,
    /// How long the site has been running in all. Unlike its clock, this cannot jump.
    #[n(1)]
    pub age: Duration,
    /// Where the site stood at some earlier ages, to tell which request ids are old enough to forget.
    #[n(2)]
    milestones: VecDeque<(Duration, Position)>,
    #[n(3)]
    pub kept_copies: BTreeMap<Fragment, KeptCopy>,
    /// A present within the tick at which the clock stands, and the site's age then.
    #[n(4)]
    standstill: Option<(Duration, Position)>,
}

impl History {
    /// If the position has left the window on its way through the log, the oldest one in the window stands in for it.
    pub fn keep_copy(&mut self, fragment: Fragment, mut kept: KeptCopy) {
        if self.retention.readable_at_or_before(kept.position) != Some(kept.position) {
            kept.position = self.retention.horizon;
        }
        self.kept_copies.entry(fragment).or_insert(kept);
    }

    /// `unsettled_from` is the oldest position that another site may still need from this one, or that has yet to be
    /// installed here.
    pub fn collect_garbage(
        &mut self,
        collection: &GarbageCollection,
        placement: &Placement,
        frontier: &mut Frontier,
        unsettled_from: Position,
    ) {
        self.age += collection.elapsed;
        if self.milestones.back().is_none_or(|(age, _)| self.age - *age >= collection.request_age_max / 64) {
            self.milestones.push_back((self.age, frontier.present()));
        }
        let mut requests_from = self.retention.requests_from;
        while let Some((_, position)) =
            self.milestones.pop_front_if(|(age, _)| self.age - *age > collection.request_age_max)
        {
            requests_from = position;
        }

        let horizon = self
            .retention
            .horizon
            .max(Position::end_of(frontier.present().tick - collection.window - Duration::from_micros(1)));
        let horizon = horizon.max(self.outlasted(frontier.present(), collection.window)).min(frontier.present());
        let limits = limits(placement, frontier);
        // A limit that is already outside the window keeps the pin that its readers have been using.
        let stalled = limits.iter().filter_map(|&limit| self.retention.readable_at_or_before(limit));
        let kept = self.kept_copies.values().map(|kept| kept.position);
        let mut pins: BTreeSet<_> = stalled.chain(kept).filter(|&pin| pin < horizon).collect();
        // A copy that moves, but stays outside the window, would otherwise be read at its first pin for ever.
        let next_pin = |limit| self.retention.pins.iter().copied().find(|&pin| pin > limit).unwrap_or(horizon);
        pins.extend(limits.iter().copied().filter(|&limit| limit < horizon).map(next_pin));
        // A reader that one copy sends back into another's gap goes on back to the start of that gap.
        // That may be inside a third gap, so they are taken from the one that ends last.
        let mut gapped: Vec<_> = frontier.inboxes.iter_mut().filter_map(|inbox| Some((inbox.gap?, inbox))).collect();
        gapped.sort_by_key(|&((_, to), _)| Reverse(to));
        for ((from, to), inbox) in gapped {
            if pins.first().map_or(horizon, |&oldest| oldest.min(horizon)) >= to {
                (inbox.gap, inbox.floor) = (None, to);
            } else {
                pins.extend(self.retention.readable_at_or_before(from).filter(|&pin| pin < horizon));
            }
        }
        let settled = limits.into_iter().fold(unsettled_from.min(horizon), Position::min);
        let stream_ends = pins.first().map(|&pin| stream_ends(frontier, pin..horizon));
        let heard = |writer| (placement.rank(writer), frontier.inbox(writer).heard_through());
        let others = placement.sites().filter(|&site| site != frontier.site());
        let heard_through = pins.first().map(|_| others.map(heard).collect());
        let pins = pins.into_iter().collect();
        self.retention = Retention { horizon, pins, settled, requests_from, stream_ends, heard_through };
    }

    /// Under `leave_behind = false` the clock stands still for a whole outage, while writes go on within its tick. The window is
    /// then measured by age. Returns a position that was the present at least a `window` ago, if one is due.
    fn outlasted(&mut self, present: Position, window: Duration) -> Position {
        match self.standstill.filter(|(_, position)| position.tick == present.tick) {
            Some((age, _)) if self.age - age < window => Position::MIN,
            earlier => {
                self.standstill = Some((self.age, present));
                earlier.map_or(Position::MIN, |(_, position)| position)
            }
        }
    }
}

/// The positions `within` at which the last update in either lane came from another site.
fn stream_ends(frontier: &Frontier, within: Range<Position>) -> Vec<Position> {
    frontier.inboxes.by_writer().flat_map(|(_, inbox)| inbox.last_update).filter(|end| within.contains(end)).collect()
}

/// Every position at which a mark or a fence now stops some read. All that can still arrive is after the lowest.
pub(crate) fn limits(placement: &Placement, frontier: &Frontier) -> Vec<Position> {
    limits_by(placement, &Vec::from_iter(placement.marked_writers(frontier.site())), frontier)
}

/// The same, for a caller that has kept the site's [`Placement::marked_writers`].
pub(crate) fn limits_by(placement: &Placement, marked: &[SiteId], frontier: &Frontier) -> Vec<Position> {
    let homes = frontier.other_homes(placement);
    let is_marked = |writer| marked.binary_search(&writer).is_ok() || homes.contains(&writer);
    let mut limits = Vec::new();
    for (writer, inbox) in frontier.inboxes.by_writer() {
        limits.extend(inbox.promises.stops(is_marked(writer)));
    }
    // A lazy writer that has never been heard from has no inbox, and stops every read.
    for &writer in marked.iter().chain(&homes).filter(|&&writer| !frontier.inboxes.has(writer)) {
        limits.extend(frontier.inbox(writer).promises.stops(true));
    }
    limits.extend(frontier.own.prepared.as_ref().map(PreparedRows::readable_through));
    limits.extend(frontier.changes.fences().map(|(.., start)| Position::end_of(start)));
    limits
}
