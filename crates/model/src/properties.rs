//! What must always hold, and what must be reachable for that to mean anything.

use stateright::Property;

use crate::frontier::{Event, Item, Position};
use crate::placement::Key;
use crate::scenario::Scenario;
use crate::world::{World, Write};

pub const READS_ARE_EXACT: &str = "every read sees exactly the writes at lower positions";

type Condition = fn(&Scenario, &World) -> bool;

pub fn of(scenario: &Scenario) -> Vec<Property<Scenario>> {
    let mut properties = vec![Property::always(READS_ARE_EXACT, |_, world: &World| {
        let is_missed = |write: &Write, site: usize| could_read(world, site, write) && !write.is_at[site];
        !world.writes.iter().any(|write| write.key.holders().iter().any(|&site| is_missed(write, site)))
    })];
    // The search ends once every property has been decided, which should be at the first counterexample.
    if scenario.mistake.is_some() {
        return properties;
    }
    properties.push(Property::always("no fence is forgotten", no_fence_is_forgotten));
    let has = |key| scenario.keys.contains(&key);
    let may_reuse = scenario.allowance.postponements > 0;
    let reachable: [(bool, &str, Condition); 8] = [
        (true, "every write allowed is made, and read at every holder", |scenario, world| {
            world.writes.len() == usize::from(scenario.allowance.writes) && all_are_read(world)
        }),
        (true, "a fence sends a reader back", |_, world| {
            world.sites.iter().any(|site| site.committed.fences.iter().any(|it| it.start < site.committed.position))
        }),
        (has(Key::Berth) && has(Key::Route), "a site writes on, though one upstream is lost with a write", left_behind),
        (has(Key::Pool) || has(Key::Mutual), "two sites write one key, and all read both", |_, world| {
            let differ = |pair: &[Write]| pair[0].key == pair[1].key && pair[0].position.site != pair[1].position.site;
            world.writes.windows(2).any(differ) && all_are_read(world)
        }),
        (may_reuse, "a write is read under a fence that is then used again", reused_fence),
        (scenario.failing.is_some(), "a leader has a write to lose", |_, world| {
            let mut proposed = world.sites.iter().flat_map(|site| &site.proposed);
            proposed.any(|event| matches!(event, Event::Publish { item: Item::Update { .. }, .. }))
        }),
        (scenario.failing.is_some(), "a write that a failover lost is never seen", |scenario, world| {
            let lost = usize::from(scenario.allowance.writes - world.left.writes) - world.writes.len();
            lost > 0 && world.left.failovers == 0
        }),
        (scenario.failing == Some(2), "a successor lifts a fence behind its predecessor's write", |_, world| {
            let is_so = |first, second| matches!((first, second), (Item::Update { .. }, Item::LiftAll));
            world.streams[2][0].windows(2).any(|pair| is_so(pair[0].item, pair[1].item))
        }),
    ];
    let wanted = reachable.into_iter().filter(|(applies, ..)| *applies);
    properties.extend(wanted.map(|(_, name, condition)| Property::sometimes(name, condition)));
    properties
}

fn could_read(world: &World, site: usize, write: &Write) -> bool {
    write.position < world.read_through[site][write.key as usize]
}

fn all_are_read(world: &World) -> bool {
    world.writes.iter().all(|write| write.key.holders().iter().all(|&site| could_read(world, site, write)))
}

/// A fence that its writer no longer knows of has a lift on the way, so it cannot outlive the writer's recovery.
fn no_fence_is_forgotten(_: &Scenario, world: &World) -> bool {
    world.sites.iter().enumerate().all(|(holder, state)| {
        state.committed.fences.iter().all(|fence| {
            let writer = &world.sites[fence.writer];
            let lifts = |item| item == Item::LiftAll || item == Item::Lift(fence.id);
            let is_proposed =
                |event: &Event| matches!(*event, Event::Publish { to, item } if to[holder] && lifts(item));
            writer.asked.iter().any(|asked| asked.id == fence.id)
                || writer.proposed.iter().any(is_proposed)
                || world.streams[fence.writer][holder].iter().any(|sent| lifts(sent.item))
        })
    })
}

/// Site 0 has a write that site 1 has not heard of, and site 2 has read a later one that site 1 made.
fn left_behind(_: &Scenario, world: &World) -> bool {
    let [lost, later] = world.writes[..] else { return false };
    (lost.key, later.key) == (Key::Berth, Key::Route) && !lost.is_at[1] && could_read(world, 2, &later)
}

/// One fence has covered two writes, and its holder can read the first but not the second.
fn reused_fence(scenario: &Scenario, world: &World) -> bool {
    let [first, .., last] = world.writes[..] else { return false };
    let is_between = |start: Position| first.position < start && start < last.position;
    world.left.asks + 1 == scenario.allowance.asks
        && (first.position.site, last.position.site) == (2, 2)
        && could_read(world, 0, &first)
        && world.sites[0].committed.fences.iter().any(|fence| is_between(fence.start))
}
