//! How far ahead of the time a site's early clock runs.
//!
//! The clock stands at each stop for one phase, and what it wrote there then needs up to another phase to reach every
//! holder before the present gets to it. That much follows from the plan, and is the same at every site but those beside a link
//! that is longer than a phase. A site whose log or links are slow adds its own [`MarkDelay`](super::mark_delay::MarkDelay), so that its marks still come in time. No site
//! needs to know another's lead.
//!
//! A lead that is too long makes early transactions wait longer for their answers. One that is too short costs no booking
//! any time: late clocks then trail the time a little, and use early rows that are that much older.

use std::time::Duration;

use tidemark_base::{Lane, Moment};

use super::phases::Phases;
use crate::context::Context;

pub(in crate::leader) struct Lead {
    current: Duration,
    planned: Duration,
    /// Among many sites: how late this site's marks can be and still come in time, and the length of a step.
    spare: Option<(Duration, Duration)>,
    most: Duration,
    checked_at: Moment,
}

impl Lead {
    /// `found` is how far ahead an earlier leader had been running, if the site has two lanes.
    pub fn new(context: &Context, now: Moment, found: Option<Duration>) -> Self {
        let (planned, spare) = planned(context);
        let most = context.tuning.clocks.lead_max.max(planned);
        Self {
            current: found.map_or(Duration::ZERO, |found| found.clamp(planned, most)),
            planned,
            spare,
            most,
            checked_at: now,
        }
    }

    pub fn replan(&mut self, context: &Context, now: Moment) {
        let Self { planned, spare, most, .. } = Self::new(context, now, None);
        (self.planned, self.spare, self.most) = (planned, spare, most.max(self.current));
    }

    pub fn current(&self) -> Duration {
        self.current
    }

    pub fn most(&self) -> Duration {
        self.most
    }

    /// How much later still the site's marks could leave, if they are `delay` late as it is.
    pub fn room(&self, delay: Duration) -> Duration {
        self.spare.map_or(Duration::ZERO, |(spare, _)| spare.saturating_sub(delay))
    }

    /// Allows for the site's marks being `delay` late. With `None`, the sites want only one lane, and the lead falls to zero.
    /// It falls gradually then, since other clocks follow this one again, and one that stood would look stalled.
    ///
    /// It also grows gradually when the lanes have just split. A fragment that moves to the late lane cannot be written
    /// until the present has reached where the early clock then was, and the busy ones all move in the first moments.
    pub fn follow(&mut self, now: Moment, delay: Option<Duration>) {
        let elapsed = now.since(std::mem::replace(&mut self.checked_at, now));
        self.current = match delay {
            None => self.current.saturating_sub(elapsed / 2),
            Some(_) if self.current < self.planned => (self.current + elapsed / 2).min(self.planned),
            Some(delay) => (self.planned + self.allowance_for(delay)).min(self.most),
        };
    }

    /// Any at all has the two clocks of a quiet site move in separate entries, each with its packets.
    fn allowance_for(&self, delay: Duration) -> Duration {
        self.spare
            .map_or(delay, |(spare, step)| step * delay.saturating_sub(spare).div_duration_f32(step).round() as u32)
    }
}

/// With [`Lead::spare`].
fn planned(context: &Context) -> (Duration, Option<(Duration, Duration)>) {
    let (phases, late_slack) = (Phases::of_lane(context, Lane::Early), context.tuning.clocks.late_slack);
    let (plan, own) = (&context.plan, context.site);
    // The mark crosses a link. By then it must be ahead by a phase, or by the time that a write which waited for it there takes to spread.
    let by_holder = |holder| {
        let onward = phases.length().max(plan.longest_link_from(holder) + late_slack);
        plan.round_trip(own, holder) / 2 + late_slack + onward
    };
    let needed = plan.placement.audience(own).into_iter().map(by_holder).fold(phases.length(), Duration::max);
    let least = needed.max(2 * phases.length());
    match context.has_many_sites() {
        true => (phases.lead_in_whole_steps(least), Some((least - needed, phases.step()))),
        // The slack is for the writers of a group's rows, which run one after another within a phase.
        false => (phases.lead_from(least + late_slack * 7 / 4), None),
    }
}
