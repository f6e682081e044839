//! How a change to the schema is fenced, so that every site reads the catalog as of its position.
//!
//! The first one or two sites each have a change to make, to the one key that there is. All of them read. Deciding is taken as given
//! ([`crate::schema`] checks it): at any time, a number may go to any change that has been prepared for it, or be made void.
//!
//! A request stays deliverable for ever, so it may come late or twice. A site's clock is the last position that it has used, and it
//! may move at any time. As in the other models, readers take no steps: each site notes how far it could have read.

use stateright::{Model, Property};

const ORIGINS: usize = 2;
const NUMBERS: usize = 2;
const TICK_MAX: u8 = 2;
/// How many requests a site may send for one number. They alternate between asking and withdrawing.
const REQUESTS_MAX: u8 = 3;

pub const READS_HAVE_EVERY_CHANGE: &str = "no site reads at or above the position of a change without it";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mistake {
    ReadBehindFence,
    PrepareWithMajority,
    PrepareBeforeStart,
    /// A grant of a request that has since been withdrawn counts for the next.
    KeepEarlierGrants,
    WithdrawWhilePrepared,
    /// A withdrawal that comes late lifts a later fence.
    TakeRequestsInAnyOrder,
    /// A site that lacks an earlier change grants a fence, and lifts it when it adopts that one.
    GrantWhileBehind,
}

#[derive(Clone, Copy)]
pub struct Fencing {
    /// Two or three.
    pub sites: usize,
    /// How many of them have a change to make.
    pub origins: usize,
    pub mistake: Option<Mistake>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    sites: Vec<Site>,
    /// By number and origin: how many requests have been sent. Those with odd ids ask, and the others withdraw.
    sent: [[u8; ORIGINS]; NUMBERS],
    /// By number: the origin and position of the change, or nothing for a void.
    decided: Vec<Option<(usize, u8)>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Site {
    clock: u8,
    adopted: usize,
    /// By origin: the id of its latest request here, and the clock when that came.
    fences: [(u8, u8); ORIGINS],
    /// By holder: the start of this site's own fence.
    grants: [Option<u8>; 3],
    prepared: Option<u8>,
    /// By number: the highest position at which it could have read without that change.
    read_without: [u8; NUMBERS],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Advance(usize),
    /// Asks for a fence, or withdraws the one that it has asked for.
    Request(usize),
    Deliver {
        origin: usize,
        number: usize,
        id: u8,
        holder: usize,
    },
    Prepare(usize),
    Decide(Option<usize>),
    Adopt(usize),
}

impl Fencing {
    fn makes(&self, mistake: Mistake) -> bool {
        self.mistake == Some(mistake)
    }

    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        match step {
            Step::Advance(site) => {
                require(world.sites[site].clock < TICK_MAX)?;
                world.sites[site].clock += 1;
            }
            Step::Request(origin) => {
                let site = &mut world.sites[origin];
                let is_done = world.decided[..site.adopted].iter().flatten().any(|&(by, _)| by == origin);
                let sent = &mut world.sent.get_mut(site.adopted)?[origin];
                let is_free = site.prepared.is_none() || self.makes(Mistake::WithdrawWhilePrepared);
                require(!is_done && is_free && *sent < REQUESTS_MAX)?;
                *sent += 1;
                if !self.makes(Mistake::KeepEarlierGrants) {
                    site.grants = Default::default();
                }
            }
            Step::Deliver { origin, number, id, holder } => {
                let (site, sent) = (&mut world.sites[holder], world.sent[number][origin]);
                let is_level = site.adopted == number || self.makes(Mistake::GrantWhileBehind) && site.adopted < number;
                let is_new = id > site.fences[origin].0 || self.makes(Mistake::TakeRequestsInAnyOrder);
                require(id <= sent && is_level && is_new)?;
                let start = if asks(id) { site.clock } else { 0 };
                site.fences[origin] = (id, start);
                // A report that is late changes nothing but when the origin may prepare, and that is free anyway.
                if id == sent && asks(id) && world.sites[origin].adopted == number {
                    world.sites[origin].grants[holder] = Some(start);
                }
            }
            Step::Prepare(origin) => {
                let last = world.decided.iter().take(world.sites[origin].adopted).flatten().map(|it| it.1).max();
                let site = &mut world.sites[origin];
                let needed = if self.makes(Mistake::PrepareWithMajority) { self.sites / 2 + 1 } else { self.sites };
                let starts = site.grants.iter().flatten();
                require(asks(world.sent.get(site.adopted)?[origin]) && starts.clone().count() >= needed)?;
                let has_started = starts.max() < Some(&site.clock) || self.makes(Mistake::PrepareBeforeStart);
                require(site.prepared.is_none() && has_started && site.clock > last.unwrap_or(0))?;
                (site.prepared, site.grants) = (Some(site.clock), Default::default());
            }
            Step::Decide(origin) => {
                let number = world.decided.len();
                require(number < NUMBERS)?;
                let prepared =
                    |origin: usize| world.sites[origin].prepared.filter(|_| world.sites[origin].adopted == number);
                let change = if let Some(origin) = origin { Some((origin, prepared(origin)?)) } else { None };
                world.decided.push(change);
            }
            Step::Adopt(site) => {
                let site = &mut world.sites[site];
                require(site.adopted < world.decided.len())?;
                *site = Site {
                    clock: site.clock,
                    adopted: site.adopted + 1,
                    read_without: site.read_without,
                    ..Site::default()
                };
            }
        }
        Some(())
    }

    /// The read rule.
    fn readable_through(&self, site: &Site) -> u8 {
        let fences = site.fences.iter().filter(|(id, _)| asks(*id) && !self.makes(Mistake::ReadBehindFence));
        fences.map(|&(_, start)| start).fold(site.clock, u8::min)
    }
}

impl Model for Fencing {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World { sites: vec![Site::default(); self.sites], ..World::default() }]
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        steps.push(Step::Decide(None));
        steps.extend((0..self.sites).flat_map(|site| [Step::Advance(site), Step::Adopt(site)]));
        for origin in 0..self.origins {
            steps.extend([Step::Request(origin), Step::Prepare(origin), Step::Decide(Some(origin))]);
            for (number, id) in (0..NUMBERS).flat_map(|number| (1..=REQUESTS_MAX).map(move |id| (number, id))) {
                steps.extend((0..self.sites).map(|holder| Step::Deliver { origin, number, id, holder }));
            }
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        self.take(&mut next, step)?;
        for site in &mut next.sites {
            let through = self.readable_through(site);
            site.read_without[site.adopted..].iter_mut().for_each(|read| *read = through.max(*read));
        }
        // What can no longer matter is forgotten, so that such states are one.
        let adopted_by_all = next.sites.iter().map(|site| site.adopted).min().unwrap_or_default();
        next.sent[..adopted_by_all].fill(Default::default());
        next.sites.iter_mut().for_each(|site| site.read_without[..site.adopted].fill(0));
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            // A site can adopt a change only after it is decided, so this sees all that each has read without it.
            Property::always(READS_HAVE_EVERY_CHANGE, |_, world: &World| {
                let mut changes = world.decided.iter().enumerate().filter_map(|(number, it)| Some((number, (*it)?.1)));
                changes.all(|(number, position)| world.sites.iter().all(|site| site.read_without[number] < position))
            }),
            Property::sometimes("a change is made after a withdrawal", |_, world: &World| {
                matches!(world.decided[..], [Some((0, _))]) && world.sent[0][0] == REQUESTS_MAX
            }),
            Property::sometimes("a change is made after a void", |_, world: &World| {
                matches!(world.decided[..], [None, Some(_)])
            }),
        ]
    }
}

fn asks(id: u8) -> bool {
    id % 2 == 1
}

fn require(holds: bool) -> Option<()> {
    holds.then_some(())
}
