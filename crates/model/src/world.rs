//! One state of the three sites and the streams between them, and what a commit does to it.

use crate::frontier::{Event, FenceId, Frontier, Item, Position, Tick};
use crate::placement::{KEYS, Key, SITES, Site};
use crate::scenario::{Allowance, Mistake, Scenario};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    pub(crate) sites: [SiteState; SITES],
    /// By writer and holder: what the one has committed and the other has not.
    pub(crate) streams: [[Vec<Sent>; SITES]; SITES],
    pub(crate) left: Allowance,
    /// Every committed write, in position order. No rule looks at this.
    pub(crate) writes: Vec<Write>,
    /// By site and key: the newest position at which it could ever have been read. No rule looks at this either.
    pub(crate) read_through: [[Position; KEYS]; SITES],
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SiteState {
    pub committed: Frontier,
    /// The holders that may have fences for this site.
    pub has_fences: [bool; SITES],
    /// The leader's alone, as is all below: what it has proposed and not yet committed.
    pub proposed: Vec<Event>,
    pub asked: Vec<Asked>,
    pub next_fence: FenceId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Asked {
    pub id: FenceId,
    pub key: Key,
    /// The peers that have not granted it yet.
    pub missing: [bool; SITES],
    pub start: Position,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Sent {
    /// The writer's mark just before this, which may reach the holder first.
    pub mark: Tick,
    pub item: Item,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Write {
    pub position: Position,
    pub key: Key,
    pub is_at: [bool; SITES],
}

impl World {
    pub(crate) fn new(scenario: &Scenario) -> Self {
        let site = |site| SiteState {
            committed: Frontier::new(site),
            has_fences: [false; SITES],
            proposed: Vec::new(),
            asked: Vec::new(),
            next_fence: 0,
        };
        let mut world = Self {
            sites: std::array::from_fn(site),
            streams: Default::default(),
            left: scenario.allowance,
            writes: Vec::new(),
            read_through: Default::default(),
        };
        (0..SITES).for_each(|site| world.note_reads(scenario, site));
        world
    }

    /// The site as its leader sees it, through all that it has proposed.
    pub(crate) fn ahead(&self, scenario: &Scenario, site: Site) -> Frontier {
        let mut frontier = self.sites[site].committed.clone();
        for &event in &self.sites[site].proposed {
            frontier.apply(event, scenario.mistake);
        }
        frontier
    }

    /// The first of `writer`'s stream that the leader of `holder` has not taken.
    pub(crate) fn next_sent(&self, writer: Site, holder: Site) -> Option<Sent> {
        let is_taken = |event: &&Event| matches!(event, Event::Receive { writer: from, .. } if *from == writer);
        self.streams[writer][holder].get(self.sites[holder].proposed.iter().filter(is_taken).count()).copied()
    }

    /// Only a leader that may yet fail keeps anything uncommitted. At any other, a slow commit could not be told from
    /// a slow link or a follower's older view, which are explored anyway.
    pub(crate) fn propose(&mut self, scenario: &Scenario, site: Site, event: Event) {
        self.sites[site].proposed.push(event);
        if scenario.failing != Some(site) || self.left.failovers == 0 {
            self.commit(scenario, site);
        }
    }

    /// Commits the oldest event that `site` has proposed.
    pub(crate) fn commit(&mut self, scenario: &Scenario, site: Site) {
        let event = self.sites[site].proposed.remove(0);
        let grant = self.sites[site].committed.apply(event, scenario.mistake);
        match event {
            Event::Publish { to, item } => {
                if let Item::Update { key, position } = item {
                    self.writes.push(Write { position, key, is_at: among([site]) });
                    self.writes.sort_by_key(|write| write.position);
                }
                (0..SITES).filter(|&holder| to[holder]).for_each(|holder| self.send(scenario, site, holder, item));
            }
            Event::Receive { writer, item } => {
                self.streams[writer][site].remove(0);
                for write in &mut self.writes {
                    write.is_at[site] |= item == Item::Update { key: write.key, position: write.position };
                }
                grant.into_iter().for_each(|grant| self.send(scenario, site, writer, grant));
            }
            Event::Advance | Event::Mark { .. } => {}
        }
        self.note_reads(scenario, site);
    }

    fn send(&mut self, scenario: &Scenario, writer: Site, holder: Site, item: Item) {
        let state = &mut self.sites[writer];
        match item {
            Item::Ask { .. } => state.has_fences[holder] = true,
            Item::LiftAll => state.has_fences[holder] = false,
            _ => {}
        }
        let mark = if scenario.is_marked(writer, holder) { state.committed.mark(scenario.mistake) } else { 0 };
        let overtakes = matches!(
            (scenario.mistake, item),
            (Some(Mistake::LiftBeforeUpdate), Item::Lift(_))
                | (Some(Mistake::PostponeBeforeUpdate), Item::Postpone { .. })
        );
        let stream = &mut self.streams[writer][holder];
        let first_update = stream.iter().position(|sent| overtakes && matches!(sent.item, Item::Update { .. }));
        stream.insert(first_update.unwrap_or(stream.len()), Sent { mark, item });
    }

    fn note_reads(&mut self, scenario: &Scenario, site: Site) {
        for &key in scenario.keys.iter().filter(|key| key.holders().contains(&site)) {
            let through = &mut self.read_through[site][key as usize];
            *through = self.sites[site].committed.complete_through(key, scenario.mistake).max(*through);
        }
    }
}

pub(crate) fn among(sites: impl IntoIterator<Item = Site>) -> [bool; SITES] {
    let mut is_among = [false; SITES];
    sites.into_iter().for_each(|site| is_among[site] = true);
    is_among
}
