//! Hurries the report that another site's awaited write can be seen here, once that is late. This is only policy.
//!
//! Among many sites, the marks that let reads see the write wait for this site's next step to be logged, and the other members say what
//! they see at the next heartbeat. That costs nothing, and is soon enough at most holders, since the answer waits for the slowest. But the
//! slowest may lose a phase and a beat by it. So each report has a time by which it should leave, the sooner the further its writer is.
//! A site that would miss that logs the marks at once, and then asks its members. See `journal/late-reports.md`.

use std::time::Duration;

use tidemark_base::{Moment, SiteId};

use super::Contacts;
use crate::LogIndex;
use crate::leader::Host;
use crate::leader::pending::Pending;

/// A report should reach its writer within this many phases of the write. The last mark takes about one to come.
const PHASES: f32 = 1.5;

impl Contacts {
    /// `pending` has just taken in a packet from `writer`.
    pub fn note_mark(&mut self, host: &Host, writer: SiteId, phase: Duration, pending: &mut Pending) {
        let (frontier, reports, tuning) = (&pending.frontier, &mut self.reports, &self.context.tuning);
        let long_ago = host.time.at(host.now) - tuning.timeouts.wait_max;
        let may_have_moved = reports.slowest.is_none_or(|it| it == writer) || reports.through < long_ago;
        if !self.has_rhythm || !may_have_moved || frontier.promises(writer).marks.late < self.first_awaited {
            return;
        }
        // Reports leave out a copy that is so far behind.
        let writers = frontier.inboxes.by_writer().filter(|(_, inbox)| !inbox.promises.late.is_empty());
        let marks = writers.map(|(site, inbox)| (inbox.promises.marks.late, site)).filter(|it| it.0 >= long_ago);
        let Some((lowest, slowest)) = marks.min() else { return };
        let through = lowest.min(frontier.own.marks.late);
        let before = std::mem::replace(&mut reports.through, through);
        reports.slowest = Some(slowest).filter(|_| lowest == through);
        let due = self.sites.values().filter_map(|contact| {
            let &tick = contact.awaited.iter().find(|&&tick| before < tick && tick <= through)?;
            Some(tick + phase.mul_f32(PHASES) - contact.rhythm.planned_round_trip / 2)
        });
        // While CPU is short, more entries would make every answer later.
        let Some(due) = due.min().filter(|_| host.cycle.is_zero()) else { return };
        let due = host.time.when(host.now, due);
        pending.cadence.seal_by(due - 2 * tuning.clocks.entry_interval);
        reports.coming = Some((pending.next_index(), reports.coming.map_or(due, |(_, earlier)| earlier.min(due))));
    }

    /// The log is `applied` so far. Returns when [`Self::take_question_for_members`] may next have one.
    pub fn review_reports(&mut self, now: Moment, applied: LogIndex) -> Moment {
        if let Some((_, due)) = self.reports.coming.take_if(|(entry, _)| *entry <= applied) {
            // By then all members have heard of the commit, and applied it.
            let at = due.max(now + self.context.tuning.clocks.entry_interval * 5 / 4);
            self.reports.ask_at = Some(self.reports.ask_at.map_or(at, |earlier| earlier.min(at)));
        }
        self.reports.ask_at.take_if(|_| self.first_awaited > self.reports.through);
        self.reports.ask_at.unwrap_or(Moment::MAX)
    }

    /// Whether the members should say now what their reads see, although they will do so at `beat_at`.
    pub fn take_question_for_members(&mut self, now: Moment, beat_at: Moment) -> bool {
        self.reports.ask_at.take_if(|at| *at <= now).is_some()
            && beat_at.since(now) > self.context.tuning.timeouts.heartbeat / 5
    }
}
