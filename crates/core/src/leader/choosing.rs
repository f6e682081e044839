//! The leader's part in choosing the lanes: see [`super::time::chooser`].

use tidemark_base::{Lane, NodeId, Position, SiteId};
use tidemark_wire::event::Event;
use tidemark_wire::message::Body;
use tidemark_wire::traffic::{LaneChoice, LateTables, Traffic};

use super::{Host, Leader};
use crate::Output;

impl Leader {
    /// Makes `late` the choice of lanes, here and soon at every site.
    pub fn choose_lanes(&mut self, host: &Host, late: LateTables) {
        let current = LaneChoice::clone(&self.pending.frontier.choice);
        self.make_choice(host, LaneChoice { late: late.into(), is_measured: Some(true), ..current });
    }

    /// Its sender takes this site for the first that it can reach. If this one reaches an earlier, it passes the report on.
    pub fn handle_traffic(&mut self, host: &mut Host, from: NodeId, traffic: Traffic) {
        // Pings pass the choice on too, but a site that shares no rows with the others gets none.
        let newer = Some(&*self.pending.frontier.choice).filter(|choice| choice.made > traffic.choice);
        host.outputs.push(Output::send(from, Body::Choice(newer.cloned())));
        match traffic.is_passed_on {
            true => self.decider.hear(host.now, traffic, &self.awaiting),
            false => self.report(host, Traffic { is_passed_on: true, ..traffic }),
        }
    }

    pub fn handle_choice(&mut self, host: &Host, from: SiteId, choice: Option<LaneChoice>) {
        self.reporting.note_answer(&self.context, from);
        choice.iter().for_each(|choice| self.adopt(host, choice));
    }

    pub(super) fn review_lanes(&mut self, host: &mut Host) {
        // A choice that a wrong wall clock dated far ahead is taken by no other site, so it gets a new date.
        let (time, choice) = (host.time.at(host.now), &self.pending.frontier.choice);
        if choice.made.tick > time + self.context.tuning.upkeep.window {
            let made = Position::start_of(time, self.context.rank());
            self.pending.record(Event::Choose(LaneChoice { made, ..LaneChoice::clone(choice) }));
            self.contacts.ping_all_soon(host.now);
        }
        let samples = self.scheduler.sampler.take_news();
        if let Some(choice) = self.awaiting.anticipate(&self.pending.frontier, samples) {
            self.make_choice(host, choice);
        }
        if let Some(traffic) = self.scheduler.sampler.take_report(host.now, &self.pending.frontier.choice) {
            self.report(host, traffic);
        }
        if self.reporting.is_chooser(&self.context) {
            let period = self.clocks.tides.timetable.period(self.pending.frontier.clock(Lane::Early));
            if let Some(choice) = self.decider.poll(host.now, &self.pending.frontier, period, &self.awaiting) {
                self.make_choice(host, choice);
            }
        }
    }

    /// Takes another site's choice, if it is newer. One from far in the future could never be replaced.
    pub(super) fn adopt(&mut self, host: &Host, choice: &LaneChoice) {
        let is_newer = choice.made > self.pending.frontier.choice.made;
        if is_newer && choice.made.tick <= host.time.at(host.now) + self.context.tuning.upkeep.window {
            self.pending.record(Event::Choose(choice.clone()));
            self.contacts.ping_all_soon(host.now);
        }
    }

    fn report(&mut self, host: &mut Host, traffic: Traffic) {
        for site in self.reporting.receivers(&self.context, host.now) {
            if site == self.context.site {
                self.decider.hear(host.now, traffic.clone(), &self.awaiting);
            } else {
                let nodes = self.context.placement().nodes(site);
                host.outputs.extend(nodes.map(|node| Output::send(node, Body::Traffic(traffic.clone()))));
            }
        }
    }

    fn make_choice(&mut self, host: &Host, choice: LaneChoice) {
        let current = &self.pending.frontier.choice;
        if choice.late != current.late {
            tracing::info!(late = ?choice.late, "choosing new lanes");
        }
        if choice.stretch != current.stretch {
            tracing::info!(steps = choice.stretch(), "choosing how far the late lane's phases are stretched");
        }
        let made = Position::start_of(host.time.at(host.now).max(current.made.tick.next()), self.context.rank());
        self.pending.record(Event::Choose(LaneChoice { made, ..choice }));
        self.contacts.ping_all_soon(host.now);
    }
}
