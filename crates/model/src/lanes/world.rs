//! One state of the sites and the grants on their way, and what each site could read in it.

use super::promises::{Detail, Fence, HeldFence, Id, Notice, Place, Position, Promises, SITES, Site, Tick};
use super::scenario::{Allowance, Mistake, Scenario};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    pub(super) sites: [SiteState; SITES],
    /// By writer and holder: the grants that have not reached the writer yet.
    pub(super) grants: [[Vec<Fence>; SITES]; SITES],
    /// The writer, and the holder that has fallen off its stream.
    pub(super) reseed: Option<(Site, Site)>,
    pub(super) left: Allowance,
    pub(super) write: Option<Write>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct SiteState {
    pub early: Tick,
    pub late: Option<Tick>,
    /// By writer. The site's own are among them.
    pub promises: [Promises; SITES],
    pub held: Vec<HeldFence>,
    pub next_id: Id,
    /// By detail: the newest position at which it could ever have read the row. No rule looks at this.
    pub read_through: [Position; Detail::ALL.len()],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Write {
    pub writer: Site,
    pub position: Position,
    pub shows_in: Detail,
}

impl World {
    pub(super) fn new(scenario: &Scenario) -> Self {
        // The clock of a lazy holder that writes nothing bears only on how far it reads.
        let only_reads = |site| scenario.writers.iter().all(|&writer| writer < site);
        let site =
            |site| SiteState { early: if only_reads(site) { scenario.last_tick } else { 1 }, ..Default::default() };
        let (sites, grants) = (std::array::from_fn(site), Default::default());
        let mut world = Self { sites, grants, reseed: None, left: scenario.allowance, write: None };
        world.settle(scenario);
        world
    }

    pub(super) fn own(&self, site: Site) -> &Promises {
        &self.sites[site].promises[site]
    }

    pub(super) fn own_mut(&mut self, site: Site) -> &mut Promises {
        &mut self.sites[site].promises[site]
    }

    /// Where `site` would run its next transaction in a lane, if it has that lane.
    pub(super) fn position(&self, site: Site, lane: Place) -> Option<Position> {
        let state = &self.sites[site];
        Some(Position::new(if lane == Place::Late { state.late? } else { state.early }, site, lane))
    }

    /// The newest position, at or before `at`, at which the read rule lets `site` read.
    pub(super) fn complete_through(&self, scenario: &Scenario, site: Site, needed: Detail, at: Position) -> Position {
        let state = &self.sites[site];
        // To the early lane, the site's late lane is another writer.
        let is_ahead = state.late.is_some_and(|late| at.tick > late) && !scenario.makes(Mistake::EarlyLaneIgnoresLate);
        let writers = scenario.writers.iter().filter(|&&writer| is_ahead || writer != site);
        writers
            .map(|&writer| state.promises[writer].read_rule(scenario, (writer, site), needed))
            .fold(at, Position::min)
    }

    /// Whether `site` could have read, in a detail in which it shows, past the write.
    pub(super) fn could_read_past(&self, site: Site, Write { position, shows_in, .. }: Write) -> bool {
        self.sites[site].read_through[shows_in as usize..].iter().any(|&through| position < through)
    }

    pub(super) fn send(
        &mut self,
        scenario: &Scenario,
        writer: Site,
        holders: impl IntoIterator<Item = Site>,
        notice: &Notice,
    ) {
        let reseed = self.reseed;
        for holder in holders.into_iter().filter(|&holder| reseed != Some((writer, holder))) {
            let state = &mut self.sites[holder];
            let clock = state.late.filter(|_| scenario.makes(Mistake::GrantByLateClock)).unwrap_or(state.early);
            self.grants[writer][holder].extend(state.promises[writer].take(scenario, (writer, holder), clock, notice));
        }
    }

    /// Sends a notice, and takes it in as the writer's own.
    pub(super) fn give_notice(
        &mut self,
        scenario: &Scenario,
        writer: Site,
        holders: impl IntoIterator<Item = Site>,
        notice: &Notice,
    ) {
        self.send(scenario, writer, holders, notice);
        self.own_mut(writer).apply(notice);
    }

    /// Ends a step: brings each holder the marks, and notes how far it can now read.
    pub(super) fn settle(&mut self, scenario: &Scenario) {
        let reseed = self.reseed;
        for &site in scenario.holders {
            for &writer in scenario.writers.iter().filter(|&&writer| reseed != Some((writer, site))) {
                self.sites[site].promises[writer].marks = self.own(writer).marks;
            }
            // A transaction in the early lane reads at its position or not at all. A reader starts at the present.
            let early = Position::new(self.sites[site].early, site, Place::Early);
            let present = self.position(site, Place::Late).unwrap_or(early);
            for needed in Detail::ALL {
                let is_complete = self.complete_through(scenario, site, needed, early) == early;
                let now = if is_complete { early } else { self.complete_through(scenario, site, needed, present) };
                let through = &mut self.sites[site].read_through[needed as usize];
                *through = now.max(*through);
            }
        }
    }
}
