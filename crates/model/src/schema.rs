//! How a change to the schema is decided, and how the rows of its transaction commit with it.
//!
//! ```text
//! 0 ──rows──▶ 2        Sites 0 and 1 each want one change, and try for the next number if they lose one.
//!      1               All three vote, and any may finish a change that it finds among the votes.
//! ```
//!
//! A lost or cut-off site is one that takes no more steps. A request stays deliverable for ever, so it may come late or twice.
//! Each site has one ballot for each number. The writer's mark passes its prepared rows as soon as it can, so only the notice
//! keeps the holder from reading without them.

use stateright::{Model, Property};

const SITES: usize = 3;
const NUMBERS: usize = 2;
const WRITER: usize = 0;
const HOLDER: usize = 2;

pub const ONE_HISTORY: &str = "all sites adopt the same changes in the same order";
pub const ALL_OR_NOTHING: &str = "whoever may read a change's rows has them if and only if it is decided";
pub const SCHEMA_FIRST: &str = "no site has rows that were written under a change that it lacks";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mistake {
    /// A site proposes its own change, although a vote shows that another may have been decided.
    IgnoreAcceptedChange,
    AcceptLowerBallot,
    DecideAlone,
    /// A site that has adopted a change, and so forgotten its vote, votes on that number again.
    VoteOnAdoptedNumber,
    /// A site drops its prepared rows when it has waited long enough.
    GiveUpOnUndecidedChange,
    ReadPreparedRows,
    TakeRowsBeforeSchema,
}

#[derive(Clone, Copy, Default)]
pub struct Agreement {
    pub mistake: Option<Mistake>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    sites: [Site; SITES],
    /// By number, and then by the site whose ballot it is. A higher site has a higher ballot.
    attempts: [[Attempt; SITES]; NUMBERS],
    /// The writer's stream, each item with the number that its transaction was prepared for.
    stream: Vec<(Item, usize)>,
    received: usize,
}

/// A change goes by the site that it comes from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Site {
    adopted: Vec<usize>,
    promised: Option<usize>,
    /// A ballot and a change.
    accepted: Option<(usize, usize)>,
    is_prepared: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Attempt {
    promised: [bool; SITES],
    found: Option<(usize, usize)>,
    proposal: Option<usize>,
    accepted: [bool; SITES],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Item {
    Prepare,
    Rows,
    Resolve,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Promise { voter: usize, number: usize, ballot: usize },
    Accept { voter: usize, number: usize, ballot: usize },
    Propose(usize),
    Decide(usize),
    CatchUp { site: usize, from: usize },
    GiveUp,
    Receive,
}

impl Agreement {
    fn makes(&self, mistake: Mistake) -> bool {
        self.mistake == Some(mistake)
    }

    fn may_vote(&self, voter: &Site, number: usize) -> bool {
        voter.adopted.len() == number || self.makes(Mistake::VoteOnAdoptedNumber) && voter.adopted.len() > number
    }

    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        match step {
            Step::Promise { voter, number, ballot } => {
                let has_asked = world.sites[ballot].adopted.len() >= number;
                let (site, attempt) = (&mut world.sites[voter], &mut world.attempts[number][ballot]);
                require(has_asked && self.may_vote(site, number) && site.promised < Some(ballot))?;
                site.promised = Some(ballot);
                if attempt.proposal.is_none() {
                    attempt.promised[voter] = true;
                    attempt.found = attempt.found.max(site.accepted);
                }
            }
            Step::Propose(site) => {
                let (own, number) = (&world.sites[site], world.sites[site].adopted.len());
                let has_change = site != HOLDER && !own.adopted.contains(&site);
                let attempt = &mut world.attempts.get_mut(number)?[site];
                require(is_majority(attempt.promised) && attempt.proposal.is_none())?;
                let found = attempt.found.filter(|_| !self.makes(Mistake::IgnoreAcceptedChange));
                let proposal = found.map(|(_, change)| change).or(has_change.then_some(site))?;
                *attempt = Attempt { proposal: Some(proposal), ..Attempt::default() };
                if found.is_none() && site == WRITER {
                    world.sites[site].is_prepared = true;
                    world.stream.push((Item::Prepare, number));
                }
            }
            Step::Accept { voter, number, ballot } => {
                let (site, attempt) = (&mut world.sites[voter], &mut world.attempts[number][ballot]);
                let keeps_promise = site.promised <= Some(ballot) || self.makes(Mistake::AcceptLowerBallot);
                require(self.may_vote(site, number) && keeps_promise)?;
                (site.promised, site.accepted) = (Some(ballot), Some((ballot, attempt.proposal?)));
                attempt.accepted[voter] = true;
            }
            Step::Decide(site) => {
                let attempt = &world.attempts.get(world.sites[site].adopted.len())?[site];
                require(is_majority(attempt.accepted) || self.makes(Mistake::DecideAlone) && attempt.accepted[site])?;
                world.adopt(site, attempt.proposal?);
            }
            Step::CatchUp { site, from } => {
                world.adopt(site, *world.sites[from].adopted.get(world.sites[site].adopted.len())?);
            }
            Step::GiveUp => {
                let writer = &mut world.sites[WRITER];
                require(self.makes(Mistake::GiveUpOnUndecidedChange) && std::mem::take(&mut writer.is_prepared))?;
                world.stream.push((Item::Resolve, writer.adopted.len()));
            }
            Step::Receive => {
                let &(item, number) = world.stream.get(world.received)?;
                let has_schema = item != Item::Rows || world.sites[HOLDER].adopted.len() > number;
                require(has_schema || self.makes(Mistake::TakeRowsBeforeSchema))?;
                world.received += 1;
            }
        }
        Some(())
    }
}

impl World {
    fn adopt(&mut self, site: usize, change: usize) {
        let Site { mut adopted, is_prepared, .. } = std::mem::take(&mut self.sites[site]);
        if is_prepared {
            self.stream.extend((change == site).then_some((Item::Rows, adopted.len())));
            self.stream.push((Item::Resolve, adopted.len()));
        }
        adopted.push(change);
        self.sites[site].adopted = adopted;
    }

    fn holder_has(&self, item: Item, number: usize) -> bool {
        self.stream[..self.received].contains(&(item, number))
    }

    fn decided(&self, number: usize) -> Option<usize> {
        self.sites.iter().find_map(|site| site.adopted.get(number).copied())
    }
}

impl Model for Agreement {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        steps.extend([Step::GiveUp, Step::Receive]);
        for site in 0..SITES {
            steps.extend([Step::Propose(site), Step::Decide(site)]);
            steps.extend((0..SITES).map(|from| Step::CatchUp { site, from }));
            for (number, ballot) in (0..NUMBERS).flat_map(|number| (0..SITES).map(move |ballot| (number, ballot))) {
                steps.push(Step::Promise { voter: site, number, ballot });
                steps.push(Step::Accept { voter: site, number, ballot });
            }
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        self.take(&mut next, step)?;
        // What can no longer matter is forgotten, so that such states are one.
        let adopted_by_all = next.sites.iter().map(|site| site.adopted.len()).min().unwrap_or_default();
        next.attempts[..adopted_by_all].fill(Default::default());
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_HISTORY, |_, world: &World| {
                let agrees = |(number, &change)| world.decided(number) == Some(change);
                world.sites.iter().all(|site| site.adopted.iter().enumerate().all(agrees))
            }),
            Property::always(ALL_OR_NOTHING, |model: &Self, world: &World| {
                let passes = if model.makes(Mistake::ReadPreparedRows) { Item::Prepare } else { Item::Resolve };
                (0..NUMBERS)
                    .filter(|&number| world.holder_has(passes, number))
                    .all(|number| world.holder_has(Item::Rows, number) == (world.decided(number) == Some(WRITER)))
            }),
            Property::always(SCHEMA_FIRST, |_, world: &World| {
                (world.sites[HOLDER].adopted.len()..NUMBERS).all(|number| !world.holder_has(Item::Rows, number))
            }),
            Property::sometimes("others finish the change of a site that is lost", |_, world: &World| {
                world.sites[WRITER].adopted.is_empty() && world.sites[1].adopted == [WRITER, 1]
            }),
            Property::sometimes("prepared rows are dropped, and commit at the second try", |_, world: &World| {
                world.holder_has(Item::Resolve, 0) && world.holder_has(Item::Rows, 1)
            }),
        ]
    }
}

fn require(holds: bool) -> Option<()> {
    holds.then_some(())
}

fn is_majority(sites: [bool; SITES]) -> bool {
    sites.iter().filter(|&&it| it).count() > SITES / 2
}
