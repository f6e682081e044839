//! All that a site may do next, and **the write rule**. It follows the core's `leader/commit/early/fences.rs`.

use stateright::{Model, Property};

use crate::frontier::{Event, Frontier, Item, Position, Tick};
use crate::placement::{Key, SITES, Site};
use crate::scenario::{Mistake, Scenario};
use crate::world::{Asked, World, among};

/// A fence is named by its place among those that the leader has asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Advance,
    Write(Key),
    Ask { key: Key, wanted: Tick },
    Postpone { fence: usize, to: Tick },
    Lift { fence: usize },
    Receive { writer: Site },
    HearMark { writer: Site },
    Commit,
    FailOver,
}

impl Model for Scenario {
    type State = World;
    type Action = (Site, Step);

    fn init_states(&self) -> Vec<World> {
        vec![World::new(self)]
    }

    fn actions(&self, world: &World, actions: &mut Vec<(Site, Step)>) {
        for site in self.sites() {
            let mut offer = |step| actions.push((site, step));
            let uncommitted = world.sites[site].proposed.len();
            if uncommitted > 0 {
                offer(Step::Commit);
            }
            if self.failing == Some(site) && world.left.failovers > 0 {
                offer(Step::FailOver);
            }
            if uncommitted < self.uncommitted_max {
                let ahead = world.ahead(self, site);
                self.offer_own_steps(world, site, &ahead, &mut offer);
                self.offer_arrivals(world, site, &ahead, &mut offer);
            }
        }
    }

    fn next_state(&self, world: &World, (site, step): (Site, Step)) -> Option<World> {
        let mut world = world.clone();
        if let Some(event) = self.take(&mut world, site, step) {
            world.propose(self, site, event);
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        crate::properties::of(self)
    }
}

impl Scenario {
    fn offer_own_steps(&self, world: &World, site: Site, ahead: &Frontier, offer: &mut impl FnMut(Step)) {
        let asked = &world.sites[site].asked;
        if ahead.clock() < self.last_tick {
            offer(Step::Advance);
        }
        for &key in self.keys.iter().filter(|key| key.writers().contains(&site)) {
            // Every write also reads its key.
            let may_read = ahead.complete_through(key, self.mistake) == ahead.next_position();
            if world.left.writes > 0 && may_read && self.may_write(asked, site, key, ahead.next_position()) {
                offer(Step::Write(key));
            }
            if world.left.asks > 0 && key.eager_peers(site).next().is_some() {
                (1..=self.wanted_max).for_each(|wanted| offer(Step::Ask { key, wanted }));
            }
        }
        for (fence, asked) in asked.iter().enumerate() {
            offer(Step::Lift { fence });
            if world.left.postponements > 0 {
                (asked.start.tick.max(1) + 1..=self.last_tick).for_each(|to| offer(Step::Postpone { fence, to }));
            }
        }
    }

    fn offer_arrivals(&self, world: &World, holder: Site, ahead: &Frontier, offer: &mut impl FnMut(Step)) {
        for writer in 0..SITES {
            let next = world.next_sent(writer, holder);
            if next.is_some() {
                offer(Step::Receive { writer });
            }
            // Packets may be late or lost, so the holder can hear any mark that was sent before what it lacks.
            let latest = || match self.mistake {
                Some(Mistake::MarkBeforeCommit) => world.ahead(self, writer).mark(None),
                mistake => world.sites[writer].committed.mark(mistake),
            };
            if self.is_marked(writer, holder) && ahead.marks[writer] < next.map_or_else(latest, |sent| sent.mark) {
                offer(Step::HearMark { writer });
            }
        }
    }

    /// The write rule.
    fn may_write(&self, asked: &[Asked], site: Site, key: Key, at: Position) -> bool {
        let has_started = |asked: &Asked| asked.start <= at || self.mistake == Some(Mistake::SkipClockWait);
        key.eager_peers(site).next().is_none()
            || asked.iter().any(|asked| asked.key == key && !asked.missing.contains(&true) && has_started(asked))
    }

    /// Does the part of `step` that is in the leader's memory, and returns the event that it proposes.
    fn take(&self, world: &mut World, site: Site, step: Step) -> Option<Event> {
        let to_peers = |key: Key, item| Event::Publish { to: among(key.eager_peers(site)), item };
        Some(match step {
            Step::Advance => Event::Advance,
            Step::Write(key) => {
                world.left.writes -= 1;
                let position = world.ahead(self, site).next_position();
                Event::Publish { to: among(key.audience(site)), item: Item::Update { key, position } }
            }
            Step::Ask { key, wanted } => {
                world.left.asks -= 1;
                let state = &mut world.sites[site];
                let id = state.next_fence;
                state.next_fence += 1;
                state.asked.push(Asked { id, key, missing: among(key.eager_peers(site)), start: Position::default() });
                to_peers(key, Item::Ask { fence: id, key, wanted })
            }
            Step::Postpone { fence, to } => {
                world.left.postponements -= 1;
                let (asked, start) = (&mut world.sites[site].asked[fence], Position::start_of(to, site));
                if self.mistake != Some(Mistake::WriteBeforePostponedStart) {
                    asked.start = start;
                }
                to_peers(asked.key, Item::Postpone { fence: asked.id, start })
            }
            Step::Lift { fence } => {
                let asked = world.sites[site].asked.remove(fence);
                to_peers(asked.key, Item::Lift(asked.id))
            }
            Step::Receive { writer } => {
                let item = world.next_sent(writer, site)?.item;
                if let Item::Grant { fence, start } = item {
                    for asked in world.sites[site].asked.iter_mut().filter(|asked| asked.id == fence) {
                        asked.missing[writer] = false;
                        asked.start = if self.mistake == Some(Mistake::GrantUndoesPostponement) {
                            start
                        } else {
                            asked.start.max(start)
                        };
                    }
                }
                Event::Receive { writer, item }
            }
            Step::HearMark { writer } => Event::Mark { writer },
            Step::Commit => {
                world.commit(self, site);
                return None;
            }
            Step::FailOver => {
                world.left.failovers -= 1;
                let state = &mut world.sites[site];
                state.proposed.clear();
                state.asked.clear();
                if self.mistake == Some(Mistake::ReuseFenceIds) {
                    state.next_fence = 0;
                }
                Event::Publish { to: state.has_fences, item: Item::LiftAll }
            }
        })
    }
}
