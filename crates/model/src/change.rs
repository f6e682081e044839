//! A change of placement, checked in every order in which things can happen.
//!
//! Both rules concern one writer and one holder at a time, and so does what a change does to them. So the model has one
//! [`Edge`], which the change turns from any kind into any other. The coordinator issues each step once both ends are ready,
//! and the ends adopt it when they please. Logs, ranks, lanes and deletions are left to the other models and the simulator.

use std::collections::VecDeque;

use stateright::{Model, Property};

use crate::READS_ARE_EXACT;

const TICK_MAX: u8 = 3;
const WRITES_MAX: usize = 2;
const STREAM_MAX: usize = 3;

/// What the holder goes by.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Edge {
    /// It has no copy.
    Absent,
    /// The writer's marks.
    Lazy,
    /// The writer's fences.
    Eager,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mistake {
    /// The writer sends its earlier rows before the holder is sure to keep the updates that follow them.
    FillAtAnnounce,
    /// The holder is ready before it has the earlier rows.
    ReadyBeforeFill,
    /// The writer asks for new fences only once it has itself switched.
    FenceOnlyFromSwitch,
    /// The writer is ready before the holder has its stream up to the step.
    StepAheadOfStream,
    /// The writer stops asking for old fences as soon as it switches.
    DropFencesAtSwitch,
    /// The writer settles before its mark has passed all that the holder read without marks.
    SettleAtOnce,
    /// The coordinator falls back although it has issued the switch.
    FallBackAfterSwitch,
}

#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub old: Edge,
    pub new: Edge,
    pub mistake: Option<Mistake>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Stage {
    #[default]
    Before,
    Announce,
    Clear,
    Fill,
    Fence,
    Switch,
    Settled,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    issued: Stage,
    /// The writer adopts the last step only once its mark has reached this.
    after: u8,
    has_fallen_back: bool,
    writer: End,
    holder: End,
    /// The tick of each write, and whether the holder has it.
    writes: Vec<(u8, bool)>,
    stream: VecDeque<Item>,
    /// How many items at the front of the stream are from before the writer's last step.
    owed: u8,
    is_asking: bool,
    /// The start of a fence, on its way to the writer.
    grant: Option<u8>,
    fill: Fill,
    /// The newest tick at which the holder may have read its copy.
    read_through: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct End {
    stage: Stage,
    lacks_step: bool,
    /// Its clock when it told the coordinator that it was ready.
    ready_at: Option<u8>,
    clock: u8,
    /// The writer's, as far as this end knows.
    mark: u8,
    /// The start of the fence, as far as this end knows.
    fence: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Item {
    Update(usize),
    Mark(u8),
    Ask,
    Lift,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Fill {
    #[default]
    NotSent,
    /// With this many of the writes.
    Sent(usize),
    Done,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Issue,
    FallBack,
    WriterAdopts,
    HolderAdopts,
    WriterIsReady,
    HolderIsReady,
    WriterTicks,
    HolderTicks,
    Write,
    SendMark,
    Ask,
    TakeGrant,
    Lift,
    Receive,
    SendFill,
    TakeFill,
}

impl Scenario {
    fn makes(&self, mistake: Mistake) -> bool {
        self.mistake == Some(mistake)
    }

    /// What the holder's reads go by.
    fn edge(&self, stage: Stage) -> Edge {
        if stage < Stage::Switch { self.old } else { self.new }
    }

    fn has_stream(&self, stage: Stage) -> bool {
        self.old != Edge::Absent && stage < Stage::Settled || self.new != Edge::Absent && stage > Stage::Before
    }

    fn needs_fence(&self, stage: Stage) -> bool {
        let new_from = if self.makes(Mistake::FenceOnlyFromSwitch) { Stage::Switch } else { Stage::Fence };
        let old_until = if self.makes(Mistake::DropFencesAtSwitch) { Stage::Switch } else { Stage::Settled };
        self.old == Edge::Eager && stage < old_until || self.new == Edge::Eager && stage >= new_from
    }

    /// `None` if the step cannot be taken.
    fn coordinate(&self, world: &mut World, step: Step) -> Option<()> {
        let World { writer, holder, .. } = world;
        match step {
            Step::Issue => {
                let latest = if world.issued == Stage::Before { 0 } else { writer.ready_at?.max(holder.ready_at?) };
                let stages = [Stage::Announce, Stage::Clear, Stage::Fill, Stage::Fence, Stage::Switch, Stage::Settled];
                world.issued = stages.into_iter().find(|&stage| stage > world.issued)?;
                world.after = if world.issued == Stage::Settled { latest } else { 0 };
            }
            _ => {
                let is_too_late = world.issued == Stage::Switch && self.makes(Mistake::FallBackAfterSwitch);
                require((world.issued == Stage::Fence || is_too_late) && !world.has_fallen_back)?;
                (world.issued, world.has_fallen_back) = (Stage::Fill, true);
            }
        }
        [writer, holder].into_iter().for_each(|end| (end.lacks_step, end.ready_at) = (true, None));
        Some(())
    }

    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        let World { writer, holder, stream, writes, .. } = world;
        let is_new_copy = self.old == Edge::Absent;
        match step {
            Step::Issue | Step::FallBack => self.coordinate(world, step)?,
            Step::WriterAdopts => {
                require(writer.lacks_step && (writer.mark >= world.after || self.makes(Mistake::SettleAtOnce)))?;
                (writer.stage, writer.lacks_step, world.owed) = (world.issued, false, stream.len() as u8);
            }
            Step::HolderAdopts => {
                require(holder.lacks_step)?;
                (holder.stage, holder.lacks_step) = (world.issued, false);
                if holder.stage == Stage::Clear && is_new_copy && !self.makes(Mistake::FillAtAnnounce) {
                    writes.iter_mut().for_each(|(_, has_arrived)| *has_arrived = false);
                }
            }
            Step::WriterIsReady => writer.report(world.owed == 0 || self.makes(Mistake::StepAheadOfStream))?,
            Step::HolderIsReady => {
                let awaits_fill = is_new_copy && holder.stage == Stage::Fill && world.fill != Fill::Done;
                holder.report(!awaits_fill || self.makes(Mistake::ReadyBeforeFill))?
            }
            Step::WriterTicks => writer.tick()?,
            Step::HolderTicks => holder.tick()?,
            Step::Write => {
                let is_fenced = writer.fence.is_some_and(|start| start <= writer.clock);
                require(writes.len() < WRITES_MAX && writer.clock > writer.mark)?;
                require(is_fenced || !self.needs_fence(writer.stage))?;
                stream.extend(self.has_stream(writer.stage).then_some(Item::Update(writes.len())));
                writes.push((writer.clock, false));
            }
            Step::SendMark => {
                require(writer.mark < writer.clock)?;
                writer.mark = writer.clock;
                stream.extend(self.has_stream(writer.stage).then_some(Item::Mark(writer.mark)));
            }
            Step::Ask => {
                require(self.needs_fence(writer.stage) && !world.is_asking && writer.fence.is_none())?;
                world.is_asking = true;
                stream.push_back(Item::Ask);
            }
            Step::TakeGrant => (writer.fence, world.is_asking) = (Some(world.grant.take()?), false),
            Step::Lift => stream.push_back(writer.fence.take().map(|_| Item::Lift)?),
            Step::Receive => {
                world.owed = world.owed.saturating_sub(1);
                match stream.pop_front()? {
                    Item::Update(write) => writes[write].1 |= self.has_stream(holder.stage),
                    Item::Mark(mark) => holder.mark = mark,
                    Item::Ask => (holder.fence, world.grant) = (Some(holder.clock + 1), Some(holder.clock + 1)),
                    Item::Lift => holder.fence = None,
                }
            }
            Step::SendFill => {
                let due = if self.makes(Mistake::FillAtAnnounce) { Stage::Announce } else { Stage::Fill };
                require(is_new_copy && writer.stage == due && world.fill == Fill::NotSent)?;
                world.fill = Fill::Sent(writes.len());
            }
            Step::TakeFill => {
                let Fill::Sent(count) = world.fill else { return None };
                require(holder.stage == Stage::Fill)?;
                writes[..count].iter_mut().for_each(|(_, has_arrived)| *has_arrived = true);
                world.fill = Fill::Done;
            }
        }
        require(world.stream.len() <= STREAM_MAX)
    }

    /// The read rule.
    fn readable_through(&self, holder: &End) -> Option<u8> {
        let through = holder.fence.map_or(holder.clock, |start| holder.clock.min(start - 1));
        match self.edge(holder.stage) {
            Edge::Absent => None,
            Edge::Lazy => Some(through.min(holder.mark)),
            Edge::Eager => Some(through),
        }
    }
}

impl End {
    fn report(&mut self, is_ready: bool) -> Option<()> {
        require(is_ready && !self.lacks_step && self.ready_at.is_none() && self.stage > Stage::Before)?;
        // Only the clocks at the switch bear on these rules.
        self.ready_at = Some(if self.stage == Stage::Switch { self.clock } else { 0 });
        Some(())
    }

    fn tick(&mut self) -> Option<()> {
        self.clock += 1;
        require(self.clock <= TICK_MAX)
    }
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl Model for Scenario {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Issue, FallBack, WriterAdopts, HolderAdopts, WriterIsReady, HolderIsReady, WriterTicks]);
        steps.extend([HolderTicks, Write, SendMark, Ask, TakeGrant, Lift, Receive, SendFill, TakeFill]);
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut world = world.clone();
        self.take(&mut world, step)?;
        world.read_through = self.readable_through(&world.holder).map_or(0, |through| through.max(world.read_through));
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let exact = Property::always(READS_ARE_EXACT, |_, world: &World| {
            world.writes.iter().all(|&(tick, has_arrived)| has_arrived || tick > world.read_through)
        });
        let ends = Property::sometimes(
            "the change ends after a fall back, with every write made and read",
            |it: &Self, world: &World| {
                let is_read = |&(tick, _): &(u8, bool)| it.new == Edge::Absent || tick <= world.read_through;
                let has_settled = [&world.writer, &world.holder].iter().all(|end| end.stage == Stage::Settled);
                has_settled
                    && world.has_fallen_back
                    && world.writes.iter().filter(|it| is_read(it)).count() == WRITES_MAX
            },
        );
        // The search ends once every property has been decided, which should be at the first counterexample.
        [exact].into_iter().chain(self.mistake.is_none().then_some(ends)).collect()
    }
}
