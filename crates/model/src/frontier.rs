//! What a site makes of its log, and **the read rule**. It follows the core's `site/frontier.rs`.

use crate::placement::{Key, SITES, Site};
use crate::scenario::Mistake;

pub type Tick = u8;
pub type FenceId = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Position {
    pub tick: Tick,
    pub site: u8,
    pub counter: u8,
}

/// What travels in a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Item {
    Update { key: Key, position: Position },
    Ask { fence: FenceId, key: Key, wanted: Tick },
    Grant { fence: FenceId, start: Position },
    Postpone { fence: FenceId, start: Position },
    Lift(FenceId),
    LiftAll,
}

/// What a site's log carries. Each is an entry of its own, so a failover can part any two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Event {
    Advance,
    Publish { to: [bool; SITES], item: Item },
    Receive { writer: Site, item: Item },
    Mark { writer: Site },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Frontier {
    pub position: Position,
    /// By writer.
    pub marks: [Tick; SITES],
    /// By writer and id, so that the order in which they came makes no new state.
    pub fences: Vec<Fence>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Fence {
    pub writer: Site,
    pub id: FenceId,
    pub key: Key,
    pub start: Position,
}

impl Position {
    pub fn start_of(tick: Tick, site: Site) -> Self {
        Self { tick, site: site as u8, counter: 0 }
    }

    pub fn end_of(tick: Tick) -> Self {
        Self { tick, site: u8::MAX, counter: u8::MAX }
    }
}

impl Frontier {
    pub fn new(site: Site) -> Self {
        Self { position: Position::start_of(1, site), marks: [0; SITES], fences: Vec::new() }
    }

    pub fn clock(&self) -> Tick {
        self.position.tick
    }

    pub fn mark(&self, mistake: Option<Mistake>) -> Tick {
        self.clock() - u8::from(mistake != Some(Mistake::MarkAtClock))
    }

    pub fn next_position(&self) -> Position {
        Position { counter: self.position.counter + 1, ..self.position }
    }

    /// The read rule: the newest position at which this site may read `key`.
    pub fn complete_through(&self, key: Key, mistake: Option<Mistake>) -> Position {
        let slack = u8::from(mistake == Some(Mistake::ReadPastMark));
        let marked = (0..SITES).filter(|&writer| key.is_marked(writer, self.site()));
        let marks = marked.map(|writer| Position::end_of(self.marks[writer] + slack));
        let fences = self.fences.iter().filter(|fence| fence.key == key && mistake != Some(Mistake::IgnoreFence));
        marks.chain(fences.map(|fence| fence.start)).fold(self.next_position(), Position::min)
    }

    /// Takes in an event, and returns the grant that it makes, if any.
    pub fn apply(&mut self, event: Event, mistake: Option<Mistake>) -> Option<Item> {
        match event {
            Event::Advance => self.position = Position::start_of(self.clock() + 1, self.site()),
            Event::Publish { item: Item::Update { position, .. }, .. } => self.position = position,
            Event::Publish { .. } => {}
            Event::Mark { writer } => self.marks[writer] += 1,
            Event::Receive { writer, item } => return self.receive(writer, item, mistake),
        }
        None
    }

    fn receive(&mut self, writer: Site, item: Item, mistake: Option<Mistake>) -> Option<Item> {
        match item {
            Item::Ask { fence: id, key, wanted } => {
                let may_share_tick = writer > self.site() || mistake == Some(Mistake::FenceFromAboveInSameTick);
                let soonest = if may_share_tick { self.clock() } else { self.clock() + 1 };
                let start = Position::start_of(soonest.max(wanted), writer);
                self.fences.push(Fence { writer, id, key, start });
                self.fences.sort_by_key(|fence| (fence.writer, fence.id));
                return Some(Item::Grant { fence: id, start });
            }
            Item::Postpone { fence: id, start } => {
                for fence in self.fences.iter_mut().filter(|fence| (fence.writer, fence.id) == (writer, id)) {
                    fence.start = fence.start.max(start);
                }
            }
            Item::Lift(id) => self.fences.retain(|fence| (fence.writer, fence.id) != (writer, id)),
            Item::LiftAll => self.fences.retain(|fence| fence.writer != writer),
            Item::Update { .. } | Item::Grant { .. } => {}
        }
        None
    }

    fn site(&self) -> Site {
        self.position.site.into()
    }
}
