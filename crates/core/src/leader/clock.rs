//! Decides where a site's clock should stand.
//!
//! A site with nothing upstream follows the network's time. Any other follows the lowest mark from upstream, so that
//! its lazy copies are complete at its present. An upstream site that stalls is left behind, and taken back later by
//! running at half speed until its mark catches up. None of this bears on safety: the read rule checks the marks.
//!
//! Free clocks move in steps at the same instants everywhere. Each step then ripples down the order in one wave, and a
//! site passes it on as soon as it has it, so that a chain of sites adds no delay but that of its links.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{Moment, SiteId, Tick};

use super::contacts::Contacts;
use super::timetable::Timetable;
use crate::context::Context;
use crate::network_time::NetworkTime;
use crate::site::Frontier;

pub(super) struct Clock {
    context: Arc<Context>,
    upstream: BTreeMap<SiteId, Upstream>,
    /// How far behind the network's time the clock stays while it has left anyone behind.
    drag: Duration,
    /// How far behind it stays if it has nothing upstream, after being held at a tide. It makes this up slowly.
    slip: Duration,
    checked_at: Moment,
}

struct Upstream {
    mark: Tick,
    moved_at: Moment,
    /// When its mark was last within the allowed distance.
    close_at: Moment,
    is_left_behind: bool,
}

impl Clock {
    pub fn new(context: Arc<Context>, now: Moment, frontier: &Frontier) -> Self {
        let watch = |site| {
            let mark = frontier.inbox(site).mark;
            let is_left_behind = mark < frontier.clock();
            let moved_at = if is_left_behind { now - context.tuning.stall } else { now };
            (site, Upstream { mark, moved_at, close_at: now, is_left_behind })
        };
        let upstream = context.placement().upstream(context.site).into_iter().map(watch).collect();
        Self { context, upstream, drag: Duration::ZERO, slip: Duration::ZERO, checked_at: now }
    }

    /// The latest tick that the clock should move to now.
    pub fn target(
        &mut self,
        now: Moment,
        time: NetworkTime,
        timetable: &Timetable,
        frontier: &Frontier,
        contacts: &Contacts,
    ) -> Tick {
        self.watch_upstream(now, time.at(now), frontier, contacts);
        let followed = self.upstream.values().filter(|upstream| !upstream.is_left_behind).map(|upstream| upstream.mark);
        let free = self.free_lag().map(|lag| self.steps_around(time.at(now) - lag, timetable).0);
        followed.chain(free).min().unwrap_or_default()
    }

    pub fn wake_at(&self, now: Moment, time: NetworkTime, timetable: &Timetable) -> Moment {
        self.free_lag()
            .map_or(Moment::MAX, |lag| time.when(now, self.steps_around(time.at(now) - lag, timetable).1 + lag))
    }

    /// Goes on from `tick` rather than from `time`, if nothing is upstream. Returns where the clock should now be.
    pub fn resume_from(&mut self, time: Tick, tick: Tick) -> Option<Tick> {
        let target = self.past(tick).min(time);
        self.upstream.is_empty().then(|| {
            self.slip = time.since(target);
            target
        })
    }

    pub fn excuse_silence(&mut self, now: Moment, away: Duration) {
        for upstream in self.upstream.values_mut() {
            upstream.moved_at = now.min(upstream.moved_at + away);
            upstream.close_at = now.min(upstream.close_at + away);
        }
    }

    pub fn left_behind(&self) -> impl Iterator<Item = SiteId> {
        self.upstream.iter().filter(|(_, upstream)| upstream.is_left_behind).map(|(&site, _)| site)
    }

    /// Whether `site` is left behind and shows no sign of catching up.
    pub fn has_given_up_on(&self, now: Moment, time: Tick, site: SiteId) -> bool {
        self.upstream
            .get(&site)
            .is_some_and(|upstream| upstream.is_left_behind && !self.is_returning(now, time, upstream))
    }

    /// A site that is not left behind, though its mark has stood for as long as a write may wait. This clock stands with
    /// it, and so will reach the start of no new fence.
    pub fn stopped_by(&self, now: Moment) -> Option<SiteId> {
        if self.context.plan.settings.leave_behind {
            return None;
        }
        self.slowest().filter(|site| now.since(self.upstream[site].moved_at) >= self.context.tuning.wait_max)
    }

    /// The site that is holding the clock back, if any.
    pub fn slowest(&self) -> Option<SiteId> {
        let followed = self.upstream.iter().filter(|(_, upstream)| !upstream.is_left_behind);
        followed.min_by_key(|(_, upstream)| upstream.mark).map(|(&site, _)| site)
    }

    fn watch_upstream(&mut self, now: Moment, time: Tick, frontier: &Frontier, contacts: &Contacts) {
        let Context { plan, site, tuning, .. } = &*self.context;
        // A site further down is a little more patient, so that it does not give up on one that is about to recover
        // by leaving the real culprit behind.
        let patience = tuning.stall / 2 * u32::from(site.0) / plan.placement.site_count() as u32;
        for (&writer, upstream) in &mut self.upstream {
            let mark = frontier.inbox(writer).mark;
            if mark > upstream.mark {
                (upstream.mark, upstream.moved_at) = (mark, now);
            }
            if time.since(mark) <= tuning.trail_max + plan.lag(*site) + patience {
                upstream.close_at = now;
            }
            // One that answers may only be holding its clock at a tide, or waiting for a site above it.
            let stall = if contacts.is_silent(now, writer) {
                tuning.stall
            } else {
                tuning.stall / 2 + tuning.hold_max + patience
            };
            let has_stalled =
                now.since(upstream.moved_at) >= stall || now.since(upstream.close_at) >= tuning.stall / 4 + patience;
            let is_left_behind =
                plan.settings.leave_behind && (has_stalled || upstream.is_left_behind && mark < frontier.clock());
            if std::mem::replace(&mut upstream.is_left_behind, is_left_behind) != is_left_behind {
                let what =
                    if is_left_behind { "leaving an upstream site behind" } else { "taking an upstream site back" };
                tracing::info!(upstream = self.context.name(writer), "{what}");
            }
        }
        let elapsed = now.since(std::mem::replace(&mut self.checked_at, now));
        self.slip = self.slip.saturating_sub(elapsed / 16);
        let is_slowing = self.upstream.values().any(|it| it.is_left_behind && self.is_returning(now, time, it));
        let least = plan.lag(*site) + tuning.mark_interval;
        self.drag = if is_slowing { (self.drag.max(least) + elapsed / 2).min(least + tuning.trail_max) } else { least };
    }

    fn is_returning(&self, now: Moment, time: Tick, upstream: &Upstream) -> bool {
        let Context { plan, site, tuning, .. } = &*self.context;
        now.since(upstream.moved_at) < tuning.stall / 2
            && time.since(upstream.mark) < tuning.trail_max * 3 / 4 + plan.lag(*site)
    }

    /// How far behind the network's time the clock runs by itself, unless it only follows marks.
    fn free_lag(&self) -> Option<Duration> {
        if self.upstream.is_empty() {
            return Some(self.slip);
        }
        self.left_behind().next().map(|_| self.drag)
    }

    /// A mark is one tick below its site's clock, so steps fall a tick for each site past the round figure: the wave is
    /// still past that figure when it reaches the bottom of the order.
    fn past(&self, figure: Tick) -> Tick {
        Tick(figure.0.saturating_add(self.context.placement().site_count() as u64))
    }

    /// Where a free clock stands at `time`, and when it next moves.
    fn steps_around(&self, time: Tick, timetable: &Timetable) -> (Tick, Tick) {
        let (last, next) = timetable.steps_around(Tick(time.0.saturating_sub(self.past(Tick(0)).0)));
        (self.past(last), self.past(next))
    }
}
