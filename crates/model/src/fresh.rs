//! The rule of freshness, which is in `core/src/rules/fresh.rs`, for one row of one writer and one transaction at one holder.
//!
//! The writer may change its cover, write, reply to a ping, answer a client or lose its leader at any time. Its replies may be slow or lost.
//! The holder's clock may move at any time, and has nothing to do with the writer's, so every offset is tried. The only time is
//! [`Step::Lapse`], which ends every lease, at both ends.
//!
//! The first two rules are taken as given: a run above a write's tick sees that write. The transaction takes one step, which is to come.
//! Every later state is judged for a read of the whole row and for one of its summary, at the lowest tick that the rule allows.

use stateright::{Model, Property};

/// The nth is in tick n.
const WRITES: usize = 2;

pub const READS_ARE_FRESH: &str = "no read that the rule allows lacks a write that was answered before it came";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mistake {
    /// A transaction with no bound goes by its own clock.
    TrustWallClocks,
    SummaryCoversWholeRows,
    /// An assurance counts from when it comes, and not from the ping that it echoes.
    DateAssuranceOnArrival,
    /// The reply to a ping from before the transaction counts as an answer.
    TakeEarlierEcho,
    GiveUpWhileAssured,
    GiveUpWithoutFloor,
    WidenWithoutFloor,
    OfferBeforeStored,
    NarrowBeforeHolderKnows,
    AnswerSecondClosing,
    NoteChangesOnceNarrowed,
    NewLeaderForgetsAssurances,
    NewLeaderForgetsChanges,
    NewLeaderHasNoFloor,
    /// An eager copy is taken for whole although it is fenced.
    ReadBelowFence,
    /// The same although its newest write is above the reader.
    ReadBelowNewest,
    AnswerAheadOfFollowed,
    VouchNeverEnds,
    GiveUpWhileVouchedFor,
    AnswerCarriedAtOnce,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Lazy,
    /// On a backedge, from a writer whose clock follows the holder's as long as it can.
    Eager,
    /// An early row with witnesses. One stands for that which any receipts and any vouches share.
    Carried,
}

#[derive(Clone, Copy)]
pub struct Freshness {
    pub kind: Kind,
    pub mistake: Option<Mistake>,
}

/// How much of the row is covered, or is read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Part {
    #[default]
    Nothing,
    Summary,
    Whole,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    writes: Vec<Write>,
    /// The cover in the log, and the one on its way there, by which writes wait.
    stored: Part,
    binding: Part,
    leader: Leader,
    /// Whether the writer may write on a backedge.
    has_grant: bool,
    on_its_way: Option<Reply>,
    holder: Holder,
    transaction: Option<Transaction>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Write {
    changes_summary: bool,
    /// The tick that the holder must see before it is answered.
    due: u8,
    /// Whether every assurance with a floor below that has ended.
    is_outlasted: bool,
    is_answered: bool,
}

/// What a writer's leader does not log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Leader {
    offered: Part,
    floor: u8,
    last_change: u8,
    /// Whether it, or for all it knows an earlier leader, has given an assurance that has not ended.
    has_assured: bool,
    /// The same for a vouch that its receipts have told of.
    is_vouched_for: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Reply {
    covers: Part,
    floor: u8,
    is_live: bool,
    /// Whether it has the leader's present offer.
    is_current: bool,
    /// How far the writer had answered, if the transaction may go by that.
    said: Option<u8>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Holder {
    /// Its runs are above this tick.
    clock: u8,
    received: u8,
    is_fenced: bool,
    reply: Option<Reply>,
    /// For a vouch that is live: how many writes it leaves in doubt until they have come.
    vouch: Option<u8>,
    /// Whether the witness has vouched since its last receipt.
    has_new_vouch: bool,
}

/// The ticks that it must be above, if it reads the summary or the whole row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Transaction {
    summary: u8,
    whole: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Log(Part),
    Store,
    Offer(Part),
    Write { changes_summary: bool },
    Answer(usize),
    RaiseFloor,
    Elect,
    Reply,
    Deliver,
    Lapse,
    Advance,
    Grant,
    Lift,
    Receive,
    Vouch,
    Come,
}

impl World {
    fn last_written(&self) -> u8 {
        self.writes.len() as u8
    }

    /// The tick of the last change of the summary, up to the tick `through`.
    fn last_change(&self, through: u8) -> u8 {
        self.writes[..through.into()].iter().rposition(|it| it.changes_summary).map_or(0, |place| place as u8 + 1)
    }

    fn replies(&mut self) -> impl Iterator<Item = &mut Reply> {
        self.on_its_way.iter_mut().chain(&mut self.holder.reply)
    }
}

impl Freshness {
    fn makes(&self, mistake: Mistake) -> bool {
        self.mistake == Some(mistake)
    }

    /// The rule's read: the lowest bound.
    fn bound(&self, Holder { clock, received, is_fenced, reply, vouch, .. }: Holder, read: Part) -> Option<u8> {
        let assurance = reply.filter(|it| it.is_live);
        let read = if self.makes(Mistake::SummaryCoversWholeRows) { Part::Summary } else { read };
        let assured = assurance.filter(|it| it.covers >= read).map(|it| it.floor);
        let followed = assurance.filter(|_| self.kind == Kind::Eager).map(|it| it.floor.max(clock));
        let is_unfenced = self.kind == Kind::Eager && (!is_fenced || self.makes(Mistake::ReadBelowFence));
        let has_all = is_unfenced || vouch.is_some_and(|in_doubt| in_doubt <= received);
        let newest = has_all.then_some(if self.makes(Mistake::ReadBelowNewest) { 0 } else { received });
        let by_clocks = self.makes(Mistake::TrustWallClocks).then_some(clock);
        [assured, followed, newest, reply.and_then(|it| it.said), by_clocks].into_iter().flatten().min()
    }

    /// The rule's write: the tick that the holder must see.
    fn due(&self, world: &World, changes_summary: bool) -> u8 {
        let tick = world.last_written() + 1;
        let is_ahead = tick > world.holder.clock && !self.makes(Mistake::AnswerAheadOfFollowed);
        match (world.binding, self.kind) {
            (Part::Whole, _) => tick,
            (_, Kind::Eager) if is_ahead => tick,
            (_, Kind::Carried) if !self.makes(Mistake::AnswerCarriedAtOnce) => tick,
            (Part::Summary, _) if changes_summary => tick,
            (Part::Summary, _) if !self.makes(Mistake::AnswerSecondClosing) => world.leader.last_change,
            _ => 0,
        }
    }

    fn write(&self, world: &mut World, changes_summary: bool) -> Option<()> {
        require(world.writes.len() < WRITES && (self.kind != Kind::Eager || world.has_grant))?;
        let due = self.due(world, changes_summary);
        world.writes.push(Write { changes_summary, due, ..Write::default() });
        // A summary is logged before it is offered, even while whole rows are still covered.
        let is_narrowing = world.leader.offered == Part::Summary && !self.makes(Mistake::NoteChangesOnceNarrowed);
        if changes_summary && (world.binding == Part::Summary || is_narrowing) {
            world.leader.last_change = world.last_written();
        }
        // The log has it behind the cover. Its receipt is as late as can be.
        world.stored = world.binding;
        world.leader.is_vouched_for |= std::mem::take(&mut world.holder.has_new_vouch);
        Some(())
    }

    fn answer(&self, world: &mut World, place: usize) -> Option<()> {
        let (write, leader) = (world.writes.get_mut(place).filter(|it| !it.is_answered)?, &mut world.leader);
        write.is_answered = true;
        if write.due > world.holder.clock && !write.is_outlasted {
            require(!leader.has_assured || self.makes(Mistake::GiveUpWhileAssured))?;
            require(!leader.is_vouched_for || self.makes(Mistake::GiveUpWhileVouchedFor))?;
            if !self.makes(Mistake::GiveUpWithoutFloor) {
                leader.floor = leader.floor.max(write.due);
            }
        }
        (write.due, write.is_outlasted) = (0, false);
        Some(())
    }

    fn elect(&self, world: &mut World) {
        let (last, known) = (world.last_written(), |mistake| !self.makes(mistake));
        world.binding = world.stored;
        world.leader = Leader {
            offered: world.stored,
            floor: if known(Mistake::NewLeaderHasNoFloor) { last } else { 0 },
            last_change: if known(Mistake::NewLeaderForgetsChanges) { world.last_change(last) } else { 0 },
            has_assured: known(Mistake::NewLeaderForgetsAssurances),
            // No earlier leader's wait for a vouch ends after its assurances would.
            is_vouched_for: world.leader.is_vouched_for,
        };
        world.replies().for_each(|reply| reply.is_current = false);
    }

    fn lapse(&self, world: &mut World) {
        let floor = world.leader.floor;
        world.writes.iter_mut().filter(|it| it.due > 0).for_each(|it| it.is_outlasted |= it.due <= floor);
        (world.leader.has_assured, world.leader.is_vouched_for) = (false, false);
        world.on_its_way.iter_mut().for_each(|reply| reply.is_live = false);
        if let Some(reply) = &mut world.holder.reply {
            *reply = Reply { covers: Part::Nothing, floor: 0, is_live: false, ..*reply };
        }
        world.holder.vouch.take_if(|_| !self.makes(Mistake::VouchNeverEnds));
    }

    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        let last = world.last_written();
        match step {
            Step::Log(part) => {
                let is_known = !world.leader.has_assured || world.holder.reply.is_some_and(|it| it.is_current);
                let may_narrow =
                    world.leader.offered <= part && (is_known || self.makes(Mistake::NarrowBeforeHolderKnows));
                require(world.stored == world.binding && (part > world.binding || may_narrow))?;
                world.binding = part;
            }
            Step::Store => world.stored = world.binding,
            Step::Offer(part) => {
                let is_stored = part <= world.stored || self.makes(Mistake::OfferBeforeStored);
                require(part != world.leader.offered && part <= world.binding && is_stored)?;
                if part > Part::Nothing && !self.makes(Mistake::WidenWithoutFloor) {
                    world.leader.floor = last;
                }
                world.leader.offered = part;
                world.replies().for_each(|reply| reply.is_current = false);
            }
            Step::Write { changes_summary } => self.write(world, changes_summary)?,
            Step::Answer(place) => self.answer(world, place)?,
            Step::RaiseFloor => world.leader.floor = last.min(world.leader.floor + 1),
            Step::Elect => self.elect(world),
            Step::Reply => {
                let said = (world.transaction.is_some() || self.makes(Mistake::TakeEarlierEcho)).then_some(last);
                let Leader { offered: covers, floor, .. } = world.leader;
                world.on_its_way = Some(Reply { covers, floor, is_live: true, is_current: true, said });
                world.leader.has_assured = true;
            }
            Step::Deliver => {
                let reply = world.on_its_way.take()?;
                let is_live = reply.is_live || self.makes(Mistake::DateAssuranceOnArrival);
                world.holder.reply = Some(Reply { is_live, ..reply });
            }
            Step::Lapse => self.lapse(world),
            Step::Advance => world.holder.clock = (world.holder.clock + 1).min(WRITES as u8),
            Step::Grant => (world.has_grant, world.holder.is_fenced) = (true, true),
            Step::Lift => world.has_grant = false,
            Step::Receive => (world.holder.received, world.holder.is_fenced) = (last, world.has_grant),
            Step::Vouch => (world.holder.vouch, world.holder.has_new_vouch) = (Some(last), true),
            Step::Come => {
                let whole = world.writes.iter().rposition(|it| it.is_answered).map_or(0, |place| place as u8 + 1);
                world.transaction = Some(Transaction { summary: world.last_change(whole), whole });
                // What can no longer matter is forgotten, so that such states are one.
                let Leader { offered, floor, .. } = world.leader;
                (world.stored, world.binding) = Default::default();
                world.leader = Leader { offered, floor, ..Leader::default() };
                world.writes.fill(Write::default());
            }
        }
        Some(())
    }

    /// Whether a transaction has come that may commit this read at once, with no answer from the writer, below a write that it lacks.
    fn is_local(&self, world: &World, read: Part) -> bool {
        let Holder { clock, reply, .. } = world.holder;
        let is_unasked = world.transaction.is_some() && reply.is_none_or(|it| it.said.is_none());
        is_unasked && clock < world.last_written() && self.bound(world.holder, read).is_some_and(|it| it <= clock)
    }
}

impl Model for Freshness {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        // Any other step could as well be taken before it came, when it would have no less to see.
        if world.transaction.is_some() {
            steps.extend([Step::Reply, Step::Deliver]);
            return steps.extend((self.kind != Kind::Lazy).then_some(Step::Receive));
        }
        // What the other kinds add does not depend on summaries.
        let is_lazy = self.kind == Kind::Lazy;
        let parts = [Part::Nothing, Part::Whole].into_iter().chain(is_lazy.then_some(Part::Summary));
        steps.extend(parts.flat_map(|part| [Step::Log(part), Step::Offer(part)]));
        steps.extend([Step::Store, Step::RaiseFloor, Step::Elect, Step::Reply, Step::Deliver, Step::Lapse]);
        steps.push(Step::Write { changes_summary: true });
        steps.extend(is_lazy.then_some(Step::Write { changes_summary: false }));
        steps.extend((0..WRITES).map(Step::Answer));
        steps.extend([Step::Advance, Step::Come]);
        match self.kind {
            Kind::Lazy => {}
            Kind::Eager => steps.extend([Step::Grant, Step::Lift, Step::Receive]),
            Kind::Carried => steps.extend([Step::Vouch, Step::Receive]),
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        self.take(&mut next, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(READS_ARE_FRESH, |model: &Self, world: &World| {
                let Some(Transaction { summary, whole }) = world.transaction else { return true };
                [(Part::Summary, summary), (Part::Whole, whole)].into_iter().all(|(read, answered)| {
                    model.bound(world.holder, read).is_none_or(|bound| answered <= bound.max(world.holder.clock))
                })
            }),
            Property::sometimes("a booking is local beside a write that it lacks", |model: &Self, world: &World| {
                model.is_local(world, Part::Summary)
            }),
            Property::sometimes("a write is answered that the holder lacks", |_, world: &World| {
                world.transaction.is_some_and(|it| it.summary > world.holder.clock)
            }),
            Property::sometimes("a read has no bound but the writer's answer", |model: &Self, world: &World| {
                let unasked = Holder { reply: world.holder.reply.map(|it| Reply { said: None, ..it }), ..world.holder };
                model.bound(unasked, Part::Whole).is_none() && model.bound(world.holder, Part::Whole).is_some()
                    || model.kind == Kind::Eager && model.bound(unasked, Part::Whole).is_none()
            }),
        ]
    }
}

fn require(holds: bool) -> Option<()> {
    holds.then_some(())
}
