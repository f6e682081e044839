//! How a request id takes effect at most once, with forwarding, a group, and the loss of a port.
//!
//! Three attempts at one request go to three sites, of which the last two are the members of a group. Each step of an attempt is one
//! transaction at one site, and an attempt may stop for good before any step. So one that has given up, or whose message is late, is one
//! that is slow. The two rules are taken as given, and only say here when a member's write waits for the other's.
//!
//! The first site may be lost. Its heir goes on in its place with what had reached another site by then.

use stateright::{Model, Property};

const SITES: usize = 3;
/// The one that may be lost.
const PORT: usize = 0;
/// The members. The first is sent the group's writes, and needs no fence.
const UPPER: usize = 1;
const LOWER: usize = 2;

pub const TAKES_EFFECT_ONCE: &str = "attempts with a port or an owner in common take effect once";
pub const ANSWERS_ARE_TRUE: &str = "no attempt is told anything but what has taken effect";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mistake {
    ForwardWithoutReferral,
    CommitUnderWithdrawnReferral,
    /// A first answer from an owner is given at once, by an attempt that has been referred to that owner or withdraws from it.
    TrustReferredOwner,
    /// A sell-out asks no further once one owner has another sell-out's answer.
    TrustFirstOwnerAsked,
    /// A block that has been shown other answers, and so has sent other values, counts as another request.
    CompareWholeBlocks,
    /// A member's write does not look again for the other's when it commits.
    LookOnlyAtFirstRun,
    FenceOnlyRows,
    ForwardBeforeStandby,
    HeirForgetsReferrals,
    /// Rows outlive their port with no receipt.
    RowsWithoutId,
    /// An id that has outlived its rows is confirmed.
    IdWithoutRows,
}

/// What an attempt would do, if it were the only one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Choice {
    Book(usize),
    BookGroup,
    /// It reads the rows of these two, which may be one, and writes nothing.
    SellOut(usize, usize),
}

#[derive(Clone)]
pub struct Ids {
    /// Each attempt is any of these, with its port.
    pub attempts: Vec<(usize, Choice)>,
    /// Whether the first site may be lost. Every attempt then waits for its standby.
    pub may_lose_port: bool,
    pub mistake: Option<Mistake>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    attempts: [Attempt; 3],
    sites: [Site; SITES],
    /// By member: whether its write to the group has reached the other.
    has_arrived: [bool; SITES],
    /// Set while the lower member has a fence at the upper, with whether the upper had written before it.
    fence: Option<bool>,
    /// What the first site's standby or backup has of its ids, and whether a copy has its rows.
    saved: Site,
    has_saved_rows: bool,
    is_lost: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Site {
    record: Option<Record>,
    /// Its own: the owner and the number.
    referral: Option<(usize, u8)>,
    /// By port, the highest number.
    withdrawn: [u8; SITES],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Record {
    SoldOut,
    BookedBy(usize),
    InDoubt,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Attempt {
    port: usize,
    choice: Choice,
    next: Next,
    /// The number of its port's referral that it has had withdrawn.
    withdrawn: u8,
    /// The owners that have its own sell-out.
    recorded_at: [bool; SITES],
    /// A first answer, and the owner that has given it.
    repeated: Option<(usize, Record)>,
    /// Whether its rows are there.
    has_effect: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Next {
    /// A sell-out looks at the second owner, and then uses the id up at the first and at the second.
    AskOwner(u8),
    AtPort,
    Withdraw(usize, u8),
    /// At that owner, under the referral with this number.
    Run(usize, u8),
    /// It has run at this member, and waits for the two rules.
    Commit(usize, u8),
    Told(Record),
    ToldIdIsAnothers,
    Refused,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Attempt(usize),
    Arrive(usize),
    SaveIds,
    SaveRows,
    LosePort,
}

impl Ids {
    fn makes(&self, mistake: Mistake) -> bool {
        self.mistake == Some(mistake)
    }

    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        let own = world.sites[PORT];
        match step {
            Step::Attempt(number) => {
                let mut attempt = world.attempts[number];
                attempt.next = self.go_on(world, number, &mut attempt)?;
                if matches!(attempt.next, Next::Told(_) | Next::ToldIdIsAnothers | Next::Refused) {
                    (attempt.withdrawn, attempt.recorded_at, attempt.repeated) = Default::default();
                }
                world.attempts[number] = attempt;
            }
            Step::Arrive(member) => {
                require(world.has_written_group(member))?;
                world.has_arrived[member] = true;
                world.fence.take_if(|_| member == LOWER);
            }
            _ if !self.may_lose_port || world.is_lost => return None,
            Step::SaveIds => world.saved = own,
            Step::SaveRows => world.has_saved_rows = matches!(own.record, Some(Record::BookedBy(_))),
            Step::LosePort => self.lose_port(world),
        }
        Some(())
    }

    fn go_on(&self, world: &mut World, number: usize, attempt: &mut Attempt) -> Option<Next> {
        let Attempt { port, choice, .. } = *attempt;
        // Under `await_standby` no step at the port is answered until it is saved.
        let is_saved = !self.may_lose_port || world.is_lost || world.saved == world.sites[PORT];
        Some(match (attempt.next, choice) {
            (Next::AskOwner(question), Choice::SellOut(first, second)) => {
                let owner = if question == 1 { first } else { second };
                match world.sites[owner].record {
                    Some(Record::SoldOut) if !self.makes(Mistake::TrustFirstOwnerAsked) => {
                        attempt.repeated.get_or_insert((owner, Record::SoldOut));
                    }
                    Some(record) => return Some(attempt.take_answer(owner, record)),
                    None if question > 0 => (world.sites[owner].record, attempt.recorded_at[owner]) = SOLD_OUT_HERE,
                    None => {}
                }
                if question == 2 || question == 1 && first == second {
                    Next::AtPort
                } else {
                    Next::AskOwner(question + 1)
                }
            }
            (Next::AtPort, _) => self.at_port(world, number, attempt),
            (Next::Withdraw(owner, referral), _) => match world.sites[owner].record {
                Some(record) if self.makes(Mistake::TrustReferredOwner) => Next::Told(record),
                Some(record) => attempt.take_answer(owner, record),
                None => {
                    let withdrawn = &mut world.sites[owner].withdrawn[port];
                    (*withdrawn, attempt.withdrawn) = (referral.max(*withdrawn), referral);
                    Next::AtPort
                }
            },
            (Next::Run(owner, referral), _) => {
                require(is_saved || self.makes(Mistake::ForwardBeforeStandby))?;
                self.run(world, number, attempt, (owner, referral))
            }
            (Next::Commit(member, referral), _) => {
                let has_upper_written = world.has_written_group(UPPER);
                match (member, world.fence) {
                    (UPPER, Some(_)) if !self.makes(Mistake::FenceOnlyRows) => return None,
                    (LOWER, None) => {
                        world.fence = Some(has_upper_written);
                        return Some(Next::Commit(LOWER, referral));
                    }
                    (LOWER, Some(true)) => require(world.has_arrived[UPPER])?,
                    _ => {}
                }
                let is_overtaken =
                    world.sites[member].record.is_some() || world.sites[member].withdrawn[port] >= referral;
                if is_overtaken || self.sees_other(world, member) && !self.makes(Mistake::LookOnlyAtFirstRun) {
                    return Some(Next::Refused);
                }
                book(world, number, attempt, member)
            }
            _ => return None,
        })
    }

    fn at_port(&self, world: &mut World, number: usize, attempt: &mut Attempt) -> Next {
        let Attempt { port, choice, repeated, .. } = *attempt;
        let site = world.sites[port];
        if let Some(record) = site.record {
            return self.tell(record);
        }
        let owner = match (repeated, choice) {
            (Some((owner, _)), _) | (None, Choice::Book(owner)) => owner,
            (None, Choice::BookGroup) if port == PORT => UPPER,
            (None, _) => port,
        };
        let (to, last) = site.referral.unwrap_or((owner, 0));
        if to != owner && last != attempt.withdrawn && !attempt.recorded_at[to] {
            return Next::Withdraw(to, last);
        }
        if owner != port && !self.makes(Mistake::ForwardWithoutReferral) {
            world.sites[port].referral = Some((owner, last + 1));
        }
        match (repeated, choice) {
            (Some((_, record)), _) => self.tell(record),
            (None, Choice::SellOut(..)) => self.tell(*world.sites[port].record.insert(Record::SoldOut)),
            _ if owner == port => self.run(world, number, attempt, (port, u8::MAX)),
            _ => Next::Run(owner, last + 1),
        }
    }

    fn run(&self, world: &mut World, number: usize, attempt: &mut Attempt, (owner, referral): (usize, u8)) -> Next {
        let site = world.sites[owner];
        match site.record {
            Some(record) if self.makes(Mistake::TrustReferredOwner) => Next::Told(record),
            Some(record) => attempt.take_answer(owner, record),
            None if site.withdrawn[attempt.port] >= referral && !self.makes(Mistake::CommitUnderWithdrawnReferral) => {
                Next::Refused
            }
            None if attempt.choice != Choice::BookGroup => book(world, number, attempt, owner),
            None if self.sees_other(world, owner) => Next::Refused,
            None => Next::Commit(owner, referral),
        }
    }

    /// Every attempt that books has sent other values than the others.
    fn tell(&self, record: Record) -> Next {
        let is_unlike = matches!(record, Record::BookedBy(_)) && self.makes(Mistake::CompareWholeBlocks);
        if is_unlike { Next::ToldIdIsAnothers } else { Next::Told(record) }
    }

    fn sees_other(&self, world: &World, member: usize) -> bool {
        world.has_arrived[UPPER + LOWER - member] && !self.makes(Mistake::CompareWholeBlocks)
    }

    /// What was answered before the standby had it does not count as answered, since its client has waited in vain.
    fn lose_port(&self, world: &mut World) {
        let (lost, mut heir) = (world.sites[PORT], world.saved);
        heir.record = match (heir.record, world.has_saved_rows) {
            (None, true) if !self.makes(Mistake::RowsWithoutId) => lost.record,
            (Some(Record::BookedBy(_)), false) if !self.makes(Mistake::IdWithoutRows) => Some(Record::InDoubt),
            (saved, _) => saved,
        };
        heir.referral.take_if(|_| self.makes(Mistake::HeirForgetsReferrals));
        let is_forwarded = |next| match next {
            Next::Run(owner, number) => {
                world.saved.referral.is_some_and(|it| number <= it.1)
                    || self.makes(Mistake::ForwardBeforeStandby) && owner != PORT
            }
            _ => false,
        };
        let is_whole = heir.record == lost.record && heir.referral >= lost.referral;
        for attempt in &mut world.attempts {
            attempt.has_effect &= attempt.choice != Choice::Book(PORT) || world.has_saved_rows;
            let has_lost_rows =
                attempt.next == Next::Told(lost.record.unwrap_or(Record::InDoubt)) && !world.has_saved_rows;
            let is_kept = match attempt.next {
                Next::Told(_) => is_whole && !has_lost_rows,
                next => is_forwarded(next) || *attempt == Attempt::new((attempt.port, attempt.choice)),
            };
            if !is_kept {
                attempt.next = Next::Refused;
            }
        }
        (world.sites[PORT], world.saved, world.is_lost) = (heir, Site::default(), true);
    }
}

const SOLD_OUT_HERE: (Option<Record>, bool) = (Some(Record::SoldOut), true);

fn book(world: &mut World, number: usize, attempt: &mut Attempt, site: usize) -> Next {
    attempt.has_effect = true;
    Next::Told(*world.sites[site].record.insert(Record::BookedBy(number)))
}

impl Attempt {
    fn new((port, choice): (usize, Choice)) -> Self {
        let next = match choice {
            Choice::SellOut(first, second) => Next::AskOwner((first == second).into()),
            _ => Next::AtPort,
        };
        Self { port, choice, next, withdrawn: 0, recorded_at: [false; SITES], repeated: None, has_effect: false }
    }

    fn take_answer(&mut self, owner: usize, record: Record) -> Next {
        self.repeated = Some((owner, record));
        Next::AtPort
    }
}

impl World {
    fn has_written_group(&self, member: usize) -> bool {
        matches!(self.sites[member].record, Some(Record::BookedBy(by)) if self.attempts[by].choice == Choice::BookGroup)
    }

    fn effects(&self) -> impl Iterator<Item = usize> {
        (0..self.attempts.len()).filter(|&number| self.attempts[number].has_effect)
    }
}

impl Model for Ids {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let count = self.attempts.len();
        let triples = (0..count).flat_map(|a| (a..count).flat_map(move |b| (b..count).map(move |c| [a, b, c])));
        let world = |triple: [usize; 3]| World {
            attempts: triple.map(|it| Attempt::new(self.attempts[it])),
            sites: Default::default(),
            has_arrived: Default::default(),
            fence: None,
            saved: Site::default(),
            has_saved_rows: false,
            is_lost: false,
        };
        triples.map(world).collect()
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        steps.extend((0..3).map(Step::Attempt).chain([UPPER, LOWER].map(Step::Arrive)));
        steps.extend([Step::SaveIds, Step::SaveRows, Step::LosePort]);
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        self.take(&mut next, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(TAKES_EFFECT_ONCE, |_, world: &World| world.effects().count() <= 1),
            Property::always(ANSWERS_ARE_TRUE, |_, world: &World| {
                world.attempts.iter().all(|attempt| match attempt.next {
                    Next::Told(Record::BookedBy(by)) => world.attempts[by].has_effect,
                    Next::Told(Record::SoldOut) => world.effects().count() == 0,
                    next => next != Next::ToldIdIsAnothers,
                })
            }),
            Property::sometimes("all three are given one booking's answer", |_, world: &World| {
                world.attempts.iter().all(|it| it.next == Next::Told(Record::BookedBy(0)))
            }),
        ]
    }
}

fn require(holds: bool) -> Option<()> {
    holds.then_some(())
}
