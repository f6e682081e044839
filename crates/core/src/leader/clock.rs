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
use crate::context::Context;
use crate::network_time::NetworkTime;
use crate::site::Frontier;

pub(super) struct Clock {
    context: Arc<Context>,
    upstream: BTreeMap<SiteId, Upstream>,
    /// How far behind the network's time the clock stays while it has left anyone behind.
    drag: Duration,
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
        Self { context, upstream, drag: Duration::ZERO, checked_at: now }
    }

    /// The latest tick that the clock should move to now.
    pub fn target(&mut self, now: Moment, time: NetworkTime, frontier: &Frontier, contacts: &Contacts) -> Tick {
        self.watch_upstream(now, time.at(now), frontier, contacts);
        let followed = self.upstream.values().filter(|upstream| !upstream.is_left_behind).map(|upstream| upstream.mark);
        followed.chain(self.free_lag().map(|lag| self.step_before(time.at(now) - lag))).min().unwrap_or_default()
    }

    pub fn wake_at(&self, now: Moment, time: NetworkTime) -> Moment {
        self.free_lag().map_or(Moment::MAX, |lag| {
            time.when(now, self.step_before(time.at(now) - lag) + self.context.tuning.mark_interval + lag)
        })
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
            let stall = if contacts.is_silent(now, writer) { tuning.stall } else { tuning.stall * 5 / 4 + patience };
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
            return Some(Duration::ZERO);
        }
        self.left_behind().next().map(|_| self.drag)
    }

    /// The last step at or before `time`. A mark is one tick below its site's clock, so steps fall a tick for each
    /// site past the round figure: the wave is still past that figure when it reaches the bottom of the order.
    fn step_before(&self, time: Tick) -> Tick {
        let interval = self.context.tuning.mark_interval.as_micros() as u64;
        let headroom = self.context.placement().site_count() as u64;
        Tick(time.0.saturating_sub(headroom) / interval * interval + headroom)
    }
}
