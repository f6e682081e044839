//! Decides which other sites a clock waits for.
//!
//! A clock stays at or below the marks of the sites that it follows, so that their rows are complete when it runs
//! transactions. A site whose mark stalls is *left behind*: the clock goes on without it. It is taken back later, by
//! running at half speed until its mark catches up. None of this bears on safety, since the read rule checks the marks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{Moment, SiteId, Tick};

use crate::context::Context;
use crate::leader::contacts::Contacts;

pub(in crate::leader) struct Following {
    context: Arc<Context>,
    sites: BTreeMap<SiteId, Followed>,
    /// How far the clock trails the time when all is well.
    lag: Duration,
    /// How much further it trails, to let a site that was left behind catch up.
    slowed_by: Duration,
    checked_at: Moment,
    /// When this node began to lead, or last woke from a pause, unless it has since found out which marks are current.
    woke_at: Option<Moment>,
    /// Whether the removal of a lost site waits for a tick. Stalled sites are then left behind whatever the settings: the lost one,
    /// and those that stand with it until they hear of its removal from here.
    pub is_removing: bool,
}

struct Followed {
    mark: Tick,
    /// Any count that rises only while its log moves, however slowly.
    pulse: u64,
    moved_at: Moment,
    /// When its mark was last within the allowed distance.
    close_at: Moment,
    is_left_behind: bool,
}

impl Following {
    /// For a clock that stands at `clock`, and follows the sites in `marks`.
    pub fn new(
        context: Arc<Context>,
        now: Moment,
        clock: Tick,
        lag: Duration,
        marks: impl Iterator<Item = (SiteId, Tick)>,
    ) -> Self {
        let follow = |(site, mark)| {
            let is_left_behind = mark < clock;
            let moved_at = if is_left_behind { now - context.tuning.timeouts.stall } else { now };
            (site, Followed { mark, pulse: u64::MAX, moved_at, close_at: now, is_left_behind })
        };
        let sites = marks.map(follow).collect();
        Self { context, sites, lag, slowed_by: Duration::ZERO, checked_at: now, woke_at: Some(now), is_removing: false }
    }

    /// Takes over from the same clock under the last plan. The clock may be ahead of a site that it did not follow then. That
    /// site has not stalled, so the clock stands until its mark has caught up.
    pub fn inherit(&mut self, mut old: Self, now: Moment) {
        for (site, followed) in &mut self.sites {
            let new = Followed { moved_at: now, close_at: now, is_left_behind: false, ..*followed };
            *followed = old.sites.remove(site).unwrap_or(new);
        }
        (self.slowed_by, self.woke_at) = (old.slowed_by, old.woke_at);
    }

    pub fn is_empty(&self) -> bool {
        self.sites.is_empty()
    }

    pub fn has_any_passed(&self, tick: Tick) -> bool {
        self.sites.values().any(|followed| followed.mark >= tick)
    }

    /// The lowest mark among the sites that are not left behind.
    pub fn lowest_mark(&self) -> Option<Tick> {
        self.slowest().map(|site| self.sites[&site].mark)
    }

    /// The site that has that mark.
    pub fn slowest(&self) -> Option<SiteId> {
        let followed = self.sites.iter().filter(|(_, followed)| !followed.is_left_behind);
        followed.min_by_key(|(_, followed)| followed.mark).map(|(&site, _)| site)
    }

    pub fn left_behind(&self) -> impl Iterator<Item = SiteId> {
        self.sites.iter().filter(|(_, followed)| followed.is_left_behind).map(|(&site, _)| site)
    }

    /// If any site is left behind: how far behind the time the clock should stay without it.
    pub fn drag(&self) -> Option<Duration> {
        self.left_behind().next().map(|_| self.lag + self.slowed_by)
    }

    /// Whether `site` is left behind and shows no sign of catching up.
    pub fn has_given_up_on(&self, now: Moment, time: Tick, site: SiteId) -> bool {
        self.sites.get(&site).is_some_and(|it| it.is_left_behind && !self.is_returning(now, time, it))
    }

    /// A site that is not left behind, though its mark has stood for as long as a write may wait. The clock stands with
    /// it, and so will reach the start of no new fence.
    pub fn stopped_by(&self, now: Moment) -> Option<SiteId> {
        if self.context.plan.settings.leave_behind {
            return None;
        }
        self.slowest().filter(|site| now.since(self.sites[site].moved_at) >= self.context.tuning.timeouts.wait_max)
    }

    /// Whether the clock may be standing at a mark that stopped long ago, while this node was not watching. Writes must
    /// wait until that is known, or they would commit on copies of any age.
    pub fn is_in_doubt(&self) -> bool {
        self.woke_at.is_some()
    }

    pub fn end_doubt(&mut self) {
        self.woke_at = None;
    }

    /// This node has not been running for the last `away`, so it cannot blame anyone for that time.
    pub fn excuse_silence(&mut self, now: Moment, away: Duration) {
        self.woke_at = Some(now);
        for followed in self.sites.values_mut() {
            followed.moved_at = now.min(followed.moved_at + away);
            followed.close_at = now.min(followed.close_at + away);
        }
    }

    /// Takes in one site's mark, between two calls of [`Self::watch`].
    pub fn note_mark(&mut self, now: Moment, site: SiteId, mark: impl FnOnce() -> Tick) {
        let Some(followed) = self.sites.get_mut(&site) else { return };
        if std::mem::replace(&mut followed.mark, mark()) < followed.mark {
            followed.moved_at = now;
        }
    }

    /// Takes in each site's mark and pulse, and decides whom to leave behind or take back.
    pub fn watch(
        &mut self,
        now: Moment,
        time: Tick,
        clock: Tick,
        contacts: &Contacts,
        marks_of: impl Fn(SiteId) -> (Tick, u64),
    ) {
        let Context { plan, site, tuning, .. } = &*self.context;
        // A site further down is a little more patient, so that it does not give up on one that is about to recover
        // by leaving the real culprit behind.
        let allowance =
            tuning.timeouts.stall / 2 * plan.placement.index(*site) as u32 / plan.placement.site_count() as u32;
        for (&writer, followed) in &mut self.sites {
            let (mark, pulse) = marks_of(writer);
            let has_pulse = std::mem::replace(&mut followed.pulse, pulse) < pulse;
            if std::mem::replace(&mut followed.mark, mark) < mark || mark >= time || has_pulse {
                followed.moved_at = now;
            }
            if time.since(mark) <= tuning.timeouts.trail_max + self.lag + allowance {
                followed.close_at = now;
            }
            // One that answers may only be holding its clock at a tide, or waiting for a site above it.
            let stall = if contacts.is_silent(now, writer) {
                tuning.timeouts.stall
            } else {
                tuning.timeouts.stall / 2 + tuning.clocks.hold_max + allowance
            };
            let has_stalled = now.since(followed.moved_at) >= stall
                || now.since(followed.close_at) >= tuning.timeouts.stall / 4 + allowance;
            let may_leave = plan.settings.leave_behind || self.is_removing;
            let is_left_behind = may_leave && (has_stalled || followed.is_left_behind && mark < clock);
            if std::mem::replace(&mut followed.is_left_behind, is_left_behind) != is_left_behind {
                let what = if is_left_behind { "leaving a site behind" } else { "taking a site back" };
                tracing::info!(site = self.context.name(writer), "{what}");
            }
        }
        let elapsed = now.since(std::mem::replace(&mut self.checked_at, now));
        let is_slowing = self.sites.values().any(|it| it.is_left_behind && self.is_returning(now, time, it));
        self.slowed_by =
            if is_slowing { (self.slowed_by + elapsed / 2).min(tuning.timeouts.trail_max) } else { Duration::ZERO };
        if self.woke_at.is_some_and(|woke_at| self.sites.values().all(|it| self.is_judged(now, time, woke_at, it))) {
            self.woke_at = None;
        }
    }

    /// Whether a site is known to be current, to be stalled, or to be only slow, after this node woke at `woke_at`.
    fn is_judged(&self, now: Moment, time: Tick, woke_at: Moment, followed: &Followed) -> bool {
        let Context { plan, tuning, .. } = &*self.context;
        let is_current = time.since(followed.mark) <= self.lag + tuning.timeouts.stall;
        let is_only_slow = followed.moved_at >= woke_at + tuning.timeouts.stall && followed.close_at == now;
        is_current || followed.is_left_behind || is_only_slow || !plan.settings.leave_behind
    }

    fn is_returning(&self, now: Moment, time: Tick, followed: &Followed) -> bool {
        let tuning = &self.context.tuning;
        now.since(followed.moved_at) < tuning.timeouts.stall / 2
            && time.since(followed.mark) < tuning.timeouts.trail_max * 3 / 4 + self.lag
    }
}
