//! How the witnesses of a lost owner let a holder read past its last mark. The rule is in `core/src/rules/witnessed.rs`.
//!
//! There is one key, and one write to it. Its owner may declare an intent, write, or close the intent at any time. It may also *hide* its later writes,
//! which stands both for new terms and for the end of its panel. A witness may take the next record, vouch, forget, or be reseeded
//! at any time, whether or not the owner is well. A receipt counts as soon as it is made.
//!
//! The holder takes no steps. Every state is judged for each part of the stream that it could have, and each tick.

use stateright::{Model, Property};

const INTENTS: usize = 2;
const TICK_MAX: u8 = 2;

pub const CARRIED_READS_ARE_EXACT: &str = "no read that the witnesses allow lacks an earlier write";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mistake {
    OneReceiptTooFew,
    OneVouchTooFew,
    WriteBelowVouch,
    WriteAfterClosing,
    /// A site that has got past an intent's record without being sent it counts as having given a receipt.
    CountWhoeverIsPast,
    /// A holder takes an intent for settled once a witness has its closing.
    ClosedIsSettled,
    ForgetWithoutFloor,
    ReseedWithoutFloor,
    /// A witness's new leader does not know how far the last has vouched.
    VouchOutsideLog,
    HideWithoutIntent,
}

#[derive(Clone, Copy)]
pub struct Witnessing {
    pub witnesses: usize,
    /// One or two.
    pub intents: usize,
    pub mistake: Option<Mistake>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    stream: Vec<Record>,
    /// Sorted, since they are all alike.
    witnesses: Vec<Witness>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Record {
    Intend(usize),
    Close(usize),
    Write(u8),
    /// From this tick on, writes need no intent, and a holder that knows so goes by no witness.
    Hide(u8),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Witness {
    received: usize,
    vouched: u8,
    floor: usize,
    /// By intent: whether it is in the ledger, and how far the witness had vouched when it gave its receipt.
    listed: [bool; INTENTS],
    receipts: [Option<u8>; INTENTS],
    /// Only the latest. For any read by an earlier one, there is an order of events in which the witness vouches no more.
    vouch: Option<Vouch>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Vouch {
    through: u8,
    /// The least that a holder must have of the stream: the floor, and the closing of every listed intent.
    needs: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Append(Record),
    Take(usize),
    Vouch(usize, u8),
    Forget(usize, usize),
    Reseed(usize),
    /// Only with a mistake does either of these do anything.
    Skip(usize),
    Elect(usize),
}

impl World {
    fn has(&self, record: Record) -> bool {
        self.stream.contains(&record)
    }

    /// How much of the stream has the intent's closing.
    fn closed_by(&self, intent: usize) -> Option<usize> {
        self.stream.iter().position(|&it| it == Record::Close(intent)).map(|place| place + 1)
    }

    fn hidden_from(&self, prefix: usize) -> Option<u8> {
        self.stream[..prefix].iter().find_map(|&it| if let Record::Hide(from) = it { Some(from) } else { None })
    }
}

impl Witnessing {
    fn makes(&self, mistake: Mistake) -> bool {
        self.mistake == Some(mistake)
    }

    /// The write rule.
    fn is_witnessed(&self, world: &World, tick: u8) -> bool {
        let needed = self.witnesses.div_ceil(2) - usize::from(self.makes(Mistake::OneReceiptTooFew));
        let is_open = |intent| {
            world.has(Record::Intend(intent))
                && (!world.has(Record::Close(intent)) || self.makes(Mistake::WriteAfterClosing))
        };
        (0..INTENTS).filter(|&intent| is_open(intent)).any(|intent| {
            let receipts = world.witnesses.iter().filter_map(|witness| witness.receipts[intent]);
            receipts.filter(|&vouched| vouched < tick || self.makes(Mistake::WriteBelowVouch)).count() >= needed
        })
    }

    /// The read rule, for a holder that has so much of the stream.
    fn is_carried(&self, world: &World, prefix: usize, tick: u8) -> bool {
        let needed = self.witnesses / 2 + 1 - usize::from(self.makes(Mistake::OneVouchTooFew));
        let allows = |witness: &&Witness| witness.vouch.is_some_and(|it| it.through >= tick && it.needs <= prefix);
        world.hidden_from(prefix).is_none() && world.witnesses.iter().filter(allows).count() >= needed
    }

    fn may_append(&self, world: &World, record: Record) -> bool {
        let hidden_from = world.hidden_from(world.stream.len());
        match record {
            Record::Intend(intent) => {
                hidden_from.is_none() && !world.has(record) && (intent == 0 || world.has(Record::Intend(intent - 1)))
            }
            Record::Close(intent) => world.has(Record::Intend(intent)) && !world.has(record),
            Record::Write(tick) => {
                !world.stream.iter().any(|it| matches!(it, Record::Write(_)))
                    && hidden_from.map_or_else(|| self.is_witnessed(world, tick), |from| from <= tick)
            }
            Record::Hide(from) => {
                hidden_from.is_none() && (self.is_witnessed(world, from) || self.makes(Mistake::HideWithoutIntent))
            }
        }
    }

    fn take(&self, before: &World, world: &mut World, step: Step) -> Option<()> {
        match step {
            Step::Append(record) => {
                require(self.may_append(before, record))?;
                world.stream.push(record);
            }
            Step::Take(witness) | Step::Skip(witness) => {
                let (is_sent, witness) = (matches!(step, Step::Take(_)), &mut world.witnesses[witness]);
                require(is_sent || self.makes(Mistake::CountWhoeverIsPast))?;
                // Writes are not for it.
                let is_news = |it: &Record| matches!(it, Record::Intend(_) | Record::Close(_));
                witness.received += 1 + before.stream[witness.received..].iter().position(is_news)?;
                if let Record::Intend(intent) = before.stream[witness.received - 1] {
                    (witness.listed[intent], witness.receipts[intent]) = (is_sent, Some(witness.vouched));
                }
            }
            Step::Vouch(witness, through) => {
                let witness = &mut world.witnesses[witness];
                let closing = |intent| match before.closed_by(intent).filter(|&by| by <= witness.received) {
                    Some(_) if self.makes(Mistake::ClosedIsSettled) => Some(0),
                    closing => closing,
                };
                // One that lists an open intent allows nothing here, but binds the witness all the same.
                let mut listed = (0..INTENTS).filter(|&intent| witness.listed[intent]);
                let needs = listed.try_fold(witness.floor, |needs, intent| Some(needs.max(closing(intent)?)));
                witness.vouched = witness.vouched.max(through);
                witness.vouch = needs.map(|needs| Vouch { through, needs });
            }
            Step::Forget(witness, intent) => {
                let witness = &mut world.witnesses[witness];
                let closing = before.closed_by(intent).filter(|&by| by <= witness.received)?;
                require(std::mem::take(&mut witness.listed[intent]))?;
                if !self.makes(Mistake::ForgetWithoutFloor) {
                    witness.floor = witness.floor.max(closing);
                }
            }
            Step::Reseed(witness) => {
                let witness = &mut world.witnesses[witness];
                require(witness.received < before.stream.len())?;
                witness.received = before.stream.len();
                witness.listed =
                    std::array::from_fn(|it| before.has(Record::Intend(it)) && !before.has(Record::Close(it)));
                if !self.makes(Mistake::ReseedWithoutFloor) {
                    witness.floor = witness.received;
                }
            }
            Step::Elect(witness) => {
                require(self.makes(Mistake::VouchOutsideLog))?;
                world.witnesses[witness].vouched = 0;
            }
        }
        // What can no longer matter is forgotten, so that such states are one.
        for intent in
            (0..INTENTS).filter(|&it| before.has(Record::Close(it)) && !self.makes(Mistake::WriteAfterClosing))
        {
            world.witnesses.iter_mut().for_each(|witness| witness.receipts[intent] = None);
        }
        world.witnesses.sort();
        Some(())
    }
}

impl Model for Witnessing {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World { stream: Vec::new(), witnesses: vec![Witness::default(); self.witnesses] }]
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        let of_intents = (0..self.intents).flat_map(|intent| [Record::Intend(intent), Record::Close(intent)]);
        let of_ticks = (1..=TICK_MAX).flat_map(|tick| [Record::Write(tick), Record::Hide(tick)]);
        steps.extend(of_intents.chain(of_ticks).map(Step::Append));
        for witness in 0..self.witnesses {
            steps.extend([Step::Take, Step::Reseed, Step::Skip, Step::Elect].map(|step| step(witness)));
            steps.extend((1..=TICK_MAX).map(|tick| Step::Vouch(witness, tick)));
            steps.extend((0..INTENTS).map(|intent| Step::Forget(witness, intent)));
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        self.take(world, &mut next, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(CARRIED_READS_ARE_EXACT, |model: &Self, world: &World| {
                world.stream.iter().enumerate().all(|(place, &record)| {
                    let Record::Write(tick) = record else { return true };
                    !(0..=place).any(|prefix| model.is_carried(world, prefix, tick))
                })
            }),
            Property::sometimes(
                "a key that has been written is read by the witnesses' word",
                |model: &Self, world: &World| {
                    world.has(Record::Write(1)) && model.is_carried(world, world.stream.len(), TICK_MAX)
                },
            ),
            Property::sometimes("an owner writes above a read that was carried", |model: &Self, world: &World| {
                world.has(Record::Write(2)) && model.is_carried(world, 0, 1)
            }),
        ]
    }
}

fn require(holds: bool) -> Option<()> {
    holds.then_some(())
}
