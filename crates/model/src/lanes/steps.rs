//! Everything that can happen next, and what must hold whatever does.

use stateright::{Model, Property};

use super::promises::{Detail, Fence, HeldFence, Id, LateFragment, Marks, Notice, Place, Site, Tick, among};
use super::scenario::{Mistake, Scenario};
use super::world::{World, Write};
use crate::READS_ARE_EXACT;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Advance,
    AdvanceLate,
    RaiseSummaryMark,
    SplitLanes,
    JoinLanes,
    /// Moves the row to the late lane, changes its summary there, or repeats its terms.
    SetTerms(Option<Detail>),
    MoveToEarly,
    /// A fence for the early lane.
    Ask,
    /// A fence for the late lane, from this tick. If the row is early, its eager peers are asked for it.
    Announce(Tick),
    Postpone(Id),
    Lift(Id),
    Write(Place, Detail),
    ReceiveGrant {
        holder: Site,
    },
    FailOver,
    /// The holder hears nothing more until the reseed ends.
    BeginReseed {
        holder: Site,
    },
    EndReseed {
        holder: Site,
    },
    /// The holder's own stream is reseeded, which drops its notices.
    LoseGrants {
        holder: Site,
    },
}

impl Model for Scenario {
    type State = World;
    type Action = (Site, Step);

    fn init_states(&self) -> Vec<World> {
        vec![World::new(self)]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Self::Action>) {
        for &site in self.holders.iter().filter(|_| world.write.is_none()) {
            let mut offer = |is_possible: bool, step| actions.extend(is_possible.then_some((site, step)));
            offer(world.sites[site].early < self.last_tick, Step::Advance);
            if self.writers.contains(&site) {
                for holder in self.audience(site) {
                    let (has_grants, may_reseed) = (!world.grants[site][holder].is_empty(), world.left.reseeds > 0);
                    offer(has_grants, Step::ReceiveGrant { holder });
                    offer(has_grants && may_reseed, Step::LoseGrants { holder });
                    offer(world.reseed.is_none() && may_reseed, Step::BeginReseed { holder });
                    offer(world.reseed == Some((site, holder)), Step::EndReseed { holder });
                }
                self.offer_clock_steps(world, site, &mut offer);
                self.offer_notices(world, site, &mut offer);
                self.offer_writes(world, site, &mut offer);
            }
        }
    }

    fn next_state(&self, world: &World, (site, step): Self::Action) -> Option<World> {
        let mut world = world.clone();
        self.take_step(&mut world, site, step);
        world.settle(self);
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![Property::always(READS_ARE_EXACT, |scenario: &Self, world: &World| {
            world.write.is_none_or(|write| !scenario.holders.iter().any(|&site| world.could_read_past(site, write)))
        })];
        // The search ends once every property has been decided, which should be at the first counterexample.
        if self.mistake.is_none() {
            properties.extend([
                Property::sometimes("a holder reads the summary past a booking that it lacks", reads_past_booking),
                Property::sometimes("a sell-out is written behind a fence, below the summary mark", sells_out),
                Property::sometimes("a late write to an early row is below the early mark", spans_lanes),
            ]);
        }
        properties
    }
}

/// The conditions are what the core asserts of its own events.
impl Scenario {
    fn offer_clock_steps(&self, world: &World, site: Site, offer: &mut impl FnMut(bool, Step)) {
        let (state, own) = (&world.sites[site], world.own(site));
        let Some(late) = state.late else { return offer(state.early < self.last_tick, Step::SplitLanes) };
        let bound = own.marks.early + Tick::from(self.makes(Mistake::LatePassesEarly));
        offer(late < bound, Step::AdvanceLate);
        offer(own.marks.summary < bound, Step::RaiseSummaryMark);
        offer(own.fences.is_empty() && own.late.is_none(), Step::JoinLanes);
    }

    fn offer_notices(&self, world: &World, site: Site, offer: &mut impl FnMut(bool, Step)) {
        let (state, own, left) = (&world.sites[site], world.own(site), world.left);
        for &summary in self.summaries {
            let is_news = own.late.is_none_or(|late| late.summary != summary || late.missing.contains(&true));
            offer(left.terms > 0 && state.late.is_some() && is_news, Step::SetTerms(summary));
        }
        offer(own.late.is_some_and(|late| late.from - 1 <= own.marks.early), Step::MoveToEarly);
        offer(left.fences > 0 && self.eager_peers(site).next().is_some(), Step::Ask);
        let before_stay = |late: LateFragment| if self.makes(Mistake::FenceBeforeStay) { 0 } else { late.from - 1 };
        let mark = own.late.map_or(own.marks.early, |late| own.marks.summary.max(before_stay(late)));
        for start in mark + Tick::from(!self.makes(Mistake::FenceBehindMark))..self.last_tick {
            offer(left.fences > 0 && state.late.is_some(), Step::Announce(start));
        }
        for held in &state.held {
            offer(left.postponements > 0, Step::Postpone(held.id));
            offer(true, Step::Lift(held.id));
        }
        offer(left.failovers > 0 && !state.held.is_empty(), Step::FailOver);
    }

    /// Every write reads its whole row.
    fn offer_writes(&self, world: &World, site: Site, offer: &mut impl FnMut(bool, Step)) {
        for at in [Place::Early, Place::Late].into_iter().filter_map(|lane| world.position(site, lane)) {
            let is_allowed =
                |&shows_in: &Detail| world.own(site).write_rule(self, site, &world.sites[site].held, at, shows_in);
            // A write that shows in less detail can be missed by more reads, so only the least is tried.
            if let Some(shows_in) = Detail::ALL.into_iter().find(is_allowed) {
                offer(world.complete_through(self, site, Detail::Whole, at) == at, Step::Write(at.place, shows_in));
            }
        }
    }

    fn take_step(&self, world: &mut World, site: Site, step: Step) {
        let state = &mut world.sites[site];
        let marks = &mut state.promises[site].marks;
        match step {
            Step::Advance | Step::SplitLanes => {
                state.late = state.late.or((step == Step::SplitLanes).then_some(state.early));
                *marks =
                    if state.late.is_some() { Marks { early: state.early, ..*marks } } else { Marks::all(state.early) };
                state.early += 1;
            }
            Step::AdvanceLate => {
                let left = state.late.expect("it has a late lane");
                (state.late, marks.late, marks.summary) = (Some(left + 1), left, marks.summary.max(left));
            }
            Step::RaiseSummaryMark => marks.summary += 1,
            Step::JoinLanes => (state.late, *marks) = (None, Marks::all(marks.early)),
            Step::SetTerms(summary) => self.set_terms(world, site, summary),
            Step::MoveToEarly => world.give_notice(self, site, self.audience(site), &Notice::MoveToEarly),
            Step::Ask => self.open_fence(world, site, None),
            Step::Announce(start) => self.open_fence(world, site, Some(start)),
            Step::Postpone(id) => {
                world.left.postponements -= 1;
                let start = state.held.iter().find(|held| held.id == id).expect("it is held").start + 1;
                self.postpone(world, site, Fence { id, start });
            }
            Step::Lift(id) => self.lift(world, site, id),
            Step::Write(lane, shows_in) => {
                let position = world.position(site, lane).expect("it has that lane");
                world.write = Some(Write { writer: site, position, shows_in });
            }
            Step::ReceiveGrant { holder } => self.receive_grant(world, site, holder),
            Step::FailOver => {
                world.left.failovers -= 1;
                state.held.clear();
                world.send(self, site, self.audience(site), &Notice::LiftAll);
                world.own_mut(site).fences.retain(|_| self.makes(Mistake::LiftAllSparesOwnFences));
            }
            Step::BeginReseed { holder } => {
                (world.reseed, world.left.reseeds) = (Some((site, holder)), world.left.reseeds - 1)
            }
            Step::EndReseed { holder } => self.end_reseed(world, site, holder),
            Step::LoseGrants { holder } => {
                world.left.reseeds -= 1;
                world.grants[site][holder].clear();
            }
        }
    }

    fn set_terms(&self, world: &mut World, site: Site, summary: Option<Detail>) {
        world.left.terms -= 1;
        let late = match world.own(site).late {
            Some(old) => {
                let is_kept = summary >= old.summary || self.makes(Mistake::NarrowSummaryAtOnce);
                let from = if is_kept { old.from } else { old.from.max(world.own(site).marks.summary + 1) };
                LateFragment { from, summary, ..old }
            }
            None => {
                let id = if self.makes(Mistake::ReuseStayIds) { Id::MAX } else { new_id(world, site) };
                LateFragment { id, from: world.sites[site].early, missing: among(self.eager_peers(site)), summary }
            }
        };
        world.give_notice(self, site, self.audience(site), &Notice::MoveToLate(late));
    }

    fn open_fence(&self, world: &mut World, site: Site, announced: Option<Tick>) {
        world.left.fences -= 1;
        let fence = Fence { id: new_id(world, site), start: announced.unwrap_or(0) };
        let is_asked =
            announced.is_none() || world.own(site).late.is_none() && !self.makes(Mistake::AnnounceOnBackedge);
        let missing = among(self.eager_peers(site).filter(|_| is_asked));
        if announced.is_some() {
            world.give_notice(
                self,
                site,
                self.audience(site).filter(|&holder| !missing[holder]),
                &Notice::Announce(fence),
            );
        }
        world.send(self, site, self.audience(site).filter(|&holder| missing[holder]), &Notice::Ask(fence));
        let is_announced = announced.is_some();
        world.sites[site].held.push(HeldFence { id: fence.id, start: fence.start, is_asked, is_announced, missing });
    }

    fn postpone(&self, world: &mut World, site: Site, fence: Fence) {
        let held = world.sites[site].held.iter_mut().find(|held| held.id == fence.id).expect("it is held");
        let told = self.told_of(site, *held);
        if self.makes(Mistake::WriteBeforePostponedStart) {
            return world.send(self, site, told, &Notice::Postpone(fence));
        }
        held.start = fence.start;
        world.give_notice(self, site, told, &Notice::Postpone(fence));
    }

    fn lift(&self, world: &mut World, site: Site, id: Id) {
        let held = world.sites[site].held.extract_if(.., |held| held.id == id).next().expect("it is held");
        world.give_notice(self, site, self.told_of(site, held), &Notice::Lift(id));
    }

    fn told_of(&self, site: Site, held: HeldFence) -> impl Iterator<Item = Site> + use<> {
        self.audience(site).filter(move |&holder| held.is_announced || holder < site)
    }

    fn receive_grant(&self, world: &mut World, site: Site, from: Site) {
        let (granted, state) = (world.grants[site][from].remove(0), &mut world.sites[site]);
        if let Some(late) = state.promises[site].late.as_mut().filter(|it| it.id == granted.id && it.missing[from]) {
            (late.missing[from], late.from) = (false, late.from.max(granted.start));
        }
        let Some(held) = state.held.iter_mut().find(|held| held.id == granted.id) else { return };
        held.missing[from] = false;
        if held.is_announced && granted.start > held.start {
            self.postpone(world, site, granted);
        } else {
            held.start = held.start.max(granted.start);
        }
    }

    /// The holder gets the writer's promises in place of the notices. The writer has given up the fences that it granted.
    fn end_reseed(&self, world: &mut World, site: Site, holder: Site) {
        for held in world.sites[site].held.clone() {
            if held.is_asked && holder < site && !self.makes(Mistake::ReseedKeepsGrants) {
                self.lift(world, site, held.id);
            }
        }
        world.reseed = None;
        world.send(self, site, [holder], &Notice::ReseedEnd(world.own(site).clone()));
    }
}

fn new_id(world: &mut World, site: Site) -> Id {
    world.sites[site].next_id += 1;
    world.sites[site].next_id
}

fn reads_past_booking(scenario: &Scenario, world: &World) -> bool {
    let is_past = |write: Write, site| world.could_read_past(site, Write { shows_in: Detail::Narrow, ..write });
    world.write.is_some_and(|write| scenario.audience(write.writer).any(|site| is_past(write, site)))
}

fn sells_out(_: &Scenario, world: &World) -> bool {
    world.write.is_some_and(|Write { writer, position, shows_in }| {
        let own = world.own(writer);
        position.tick <= own.marks.summary && own.late.is_some_and(|late| late.summary >= Some(shows_in))
    })
}

fn spans_lanes(_: &Scenario, world: &World) -> bool {
    world.write.is_some_and(|write| write.position.place == Place::Late && world.own(write.writer).late.is_none())
}
