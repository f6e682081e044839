//! What [forwarding](crate::forwarding) asks of a site's leader.

use tidemark_base::{Moment, SiteId};
use tidemark_wire::forwarding;

use super::{Host, Leader};
use crate::Refusal;

impl Leader {
    /// Who is to host a request for `site`, or the refusal if that is unreachable. None if it is too early to say.
    pub fn host_at(&mut self, now: Moment, site: SiteId) -> Option<Result<forwarding::Host, Refusal>> {
        self.contacts.need(now, site);
        match self.contacts.is_silent(now, site) {
            true => Some(Err(Refusal::Unreachable(site))),
            false => self.contacts.host(now, site).map(Ok),
        }
    }

    /// The client of a forwarded write will want to read it, and can only once this site's mark has passed it.
    pub fn hurry_marks(&mut self, host: &Host, client: SiteId) {
        let (time, window) = (self.clocks.early_time(host.time).at(host.now), self.context.tuning.upkeep.window);
        if self.clocks.tides.timetable.use_fine_steps(time, time + window) {
            self.contacts.ping_all_soon(host.now);
        }
        self.sender.want_marks(client, time + self.context.tuning.timeouts.stall);
    }

    /// How many transactions have yet to run at all.
    pub fn ready_count(&self) -> usize {
        self.scheduler.ready_count()
    }

    pub fn work_done(&self) -> u64 {
        self.scheduler.work_done()
    }
}
