//! Transactions that run on a node's published view: read-only ones, and the statements of BEGIN...COMMIT.

use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{Access, Moment, NodeId, Position, Stop, Workload};
use tidemark_core::{Answer, Attempt, Budget, Freshness, ReadRequest, Refusal, Snapshot, Step, View};

use crate::check::{Violation, ensure};
use crate::coverage::Path;
use crate::history::Read;
use crate::machine::Task;
use crate::program::{Observation, Op, Program, Transcript};
use crate::simulation::Simulation;

/// A transaction that has begun, and has yet to get all its answers.
pub struct Reader {
    id: u64,
    began: Duration,
    uses_older_view: bool,
    request: ReadRequest,
    statements: Vec<Program>,
    /// `None` for a transaction that was sent in one piece.
    snapshot: Option<Snapshot>,
    /// What the client has been told, by statement.
    answers: Vec<Transcript>,
    /// How many statements the snapshot holds. After it has been emptied, that is fewer than have been answered.
    held: usize,
    waits: u32,
}

const BUDGET: Budget = Budget { units: u64::MAX, interrupted: &|| false, sender: None };
/// As in a session, such a read is tried again. A write never gets this: the leader tries it again itself.
const OUT_OF_MEMORY: Refusal = Refusal::Stopped(Stop::OutOfMemory);
const WAIT: Duration = Duration::from_millis(25);
const WAITS_MAX: u32 = 40;

impl Simulation {
    /// Tries a read-only transaction once, now. A node that is not serving refuses as if its site were out of reach.
    pub fn read(&mut self, node: NodeId, ops: Vec<Op>, freshness: Freshness) -> Result<Read, Refusal> {
        let unreachable = Refusal::Unreachable(node.site);
        let reader = self.new_reader(node, vec![ops], freshness).ok_or(unreachable.clone())?;
        let view = self.process(node).view.clone().ok_or(unreachable)?;
        match self.attempt(node, &view, &reader) {
            Attempt::Answered(answer) => Ok(self.record(node, &reader, answer).clone()),
            Attempt::Wait(refusal, _) | Attempt::Refused(refusal) => Err(refusal),
        }
    }

    /// What `node` would read from now, and its time. Reads on it are not judged.
    pub fn view(&self, node: NodeId) -> Option<(Arc<View>, Moment)> {
        let process = self.machine(node).process.as_ref()?;
        Some((process.view.clone()?, process.clock.read(self.now)))
    }

    pub(crate) fn begin_read(&mut self, node: NodeId, ops: Vec<Op>, freshness: Freshness) -> Result<(), Violation> {
        self.new_reader(node, vec![ops], freshness).map_or(Ok(()), |reader| self.perform(node, Task::Read(reader)))
    }

    /// Begins a block. Its first statement runs now, and the others at random intervals.
    pub fn begin_snapshot(
        &mut self,
        node: NodeId,
        statements: Vec<Vec<Op>>,
        freshness: Freshness,
        can_write: bool,
    ) -> Result<(), Violation> {
        let Some(mut reader) = self.new_reader(node, statements, freshness) else { return Ok(()) };
        reader.snapshot = Some(Snapshot::new(reader.request, can_write));
        self.perform(node, Task::Read(reader))
    }

    /// The read or the block that was answered last. There must have been one.
    pub fn last_read(&self) -> &Read {
        self.history.reads.last().expect("something has been read")
    }

    pub(crate) fn advance_reader(&mut self, node: NodeId, mut reader: Box<Reader>) -> Result<(), Violation> {
        // A reader that is still open when `divergence.rs` changes a row would be told wrong, through no fault of the node's.
        if self.has_changed_rows && self.is_healed {
            return Ok(());
        }
        let Some(view) = self.process(node).view.clone() else { return Ok(()) };
        let older_view = self.process(node).older_view.clone().filter(|_| reader.waits == 0 && self.dice.chance(0.1));
        reader.uses_older_view = older_view.is_some() && reader.snapshot.is_none();
        let next = match reader.snapshot {
            Some(_) => self.run_statement(node, &view, &mut reader)?,
            None => match self.attempt(node, older_view.as_ref().unwrap_or(&view), &reader) {
                Attempt::Answered(answer) => {
                    self.record(node, &reader, answer);
                    None
                }
                Attempt::Wait(refusal, _) => {
                    let is_easy =
                        reader.request.freshness == Freshness::default() && reader.request.previous == Position::MIN;
                    // Versions are let go as soon as a newer view is made, so only the newest must always answer.
                    let is_newest = older_view.is_none() && !self.process(node).is_applying();
                    ensure!(
                        !(is_easy && is_newest),
                        Availability,
                        "{} made a read with no demands wait, for {refusal:?}: {:?}",
                        self.name(node),
                        reader.statements
                    );
                    self.wait(&mut reader)
                }
                Attempt::Refused(OUT_OF_MEMORY) => self.check_crowded(node, &view).map(|()| self.wait(&mut reader))?,
                Attempt::Refused(refusal) if self.is_due_to_damage(&refusal) => None,
                Attempt::Refused(refusal) => self.count_refusal(&refusal).map(|()| None)?,
            },
        };
        if let Some(delay) = next {
            self.assign(node, delay, Task::Read(reader));
        }
        Ok(())
    }

    fn new_reader(&mut self, node: NodeId, statements: Vec<Vec<Op>>, freshness: Freshness) -> Option<Box<Reader>> {
        let began = self.machine(node).process.as_ref()?.clock.read(self.now);
        // As if on a connection that has just read from this node, or on a new one.
        let recent = self.history.reads.iter().rev().take(20).find(|read| read.node == node);
        let previous = recent.map(|read| read.position).filter(|_| self.dice.chance(self.mix.habits.loyal));
        let id = self.workload.next_id();
        Some(Box::new(Reader {
            id,
            began: self.now,
            uses_older_view: false,
            request: ReadRequest {
                began,
                freshness,
                previous: previous.unwrap_or(Position::MIN),
                workload: Workload::Write,
            },
            statements: statements.into_iter().map(|ops| Program { id, ops }).collect(),
            snapshot: None,
            answers: Vec::new(),
            held: 0,
            waits: 0,
        }))
    }

    fn attempt(&mut self, node: NodeId, view: &View, reader: &Reader) -> Attempt<Transcript> {
        let now = self.process(node).clock.read(self.now);
        view.read(now, reader.request, BUDGET, &mut |access| reader.statements[0].run(access))
    }

    /// Runs the statement that the snapshot needs next, and says how long until the one after, if the transaction goes on.
    fn run_statement(&mut self, node: NodeId, view: &View, reader: &mut Reader) -> Result<Option<Duration>, Violation> {
        let now = self.process(node).clock.read(self.now);
        let snapshot = reader.snapshot.as_mut().expect("it has several statements");

        let mut run = |access: &mut dyn Access| reader.statements[reader.held].run(access);
        let transcript = match snapshot.run(view, now, BUDGET, &mut run) {
            Step::Done(transcript) => transcript,
            step @ (Step::Replay | Step::Wait(..) | Step::Refused(OUT_OF_MEMORY)) => {
                if matches!(step, Step::Refused(_)) {
                    self.check_crowded(node, view)?;
                }
                self.coverage.reach_if(matches!(step, Step::Replay), Path::SnapshotReplayed);
                reader.held = 0;
                return Ok(self
                    .wait(reader)
                    .map(|wait| if matches!(step, Step::Replay) { Duration::ZERO } else { wait }));
            }
            Step::Refused(refusal) if self.is_due_to_damage(&refusal) => return Ok(None),
            Step::Refused(refusal) => return self.count_refusal(&refusal).map(|()| None),
        };
        match reader.answers.get(reader.held) {
            None => reader.answers.push(transcript),
            Some(told) if *told == transcript => {}
            Some(_) => {
                self.coverage.reach(Path::SnapshotConflicted);
                return Ok(None);
            }
        }
        reader.held += 1;
        if reader.held == reader.statements.len() {
            let Answer { position, lag, time_lead, went_back_for, .. } = snapshot.answer(view);
            self.coverage.reach(Path::SnapshotAnswered);
            self.record(
                node,
                reader,
                Answer {
                    value: reader.answers.concat(),
                    position,
                    lag,
                    time_lead,
                    went_back_for,
                    copies_read: Default::default(),
                },
            );
            return Ok(None);
        }

        let longest = if reader.held < reader.answers.len() { 0 } else { self.dice.pick(&[5, 100, 100, 2000]) };
        Ok(Some(self.dice.millis(0..=longest)))
    }

    /// Only other runs' memory excuses a read that is turned away for want of it.
    fn check_crowded(&self, node: NodeId, view: &View) -> Result<(), Violation> {
        ensure!(
            !view.has_free_memory(None, Workload::Write),
            Availability,
            "{} turned a read away, though its memory is free",
            self.name(node)
        );
        Ok(())
    }

    fn wait(&mut self, reader: &mut Reader) -> Option<Duration> {
        self.coverage.reach(Path::ReadWaited);
        reader.waits += 1;
        (reader.waits <= WAITS_MAX).then(|| self.dice.up_to(2 * WAIT))
    }

    fn record(&mut self, node: NodeId, reader: &Reader, answer: Answer<Transcript>) -> &Read {
        let Answer { value: transcript, position, lag, time_lead, went_back_for, .. } = answer;
        tracing::debug!("R{} at {} reads at {position}, lag {lag:?}: {transcript:?}", reader.id, self.name(node));
        self.note(&position);
        self.coverage.reach(Path::ReadAnswered);
        self.coverage.reach_if(went_back_for.is_some(), Path::ReadWentBack);
        let is_at_pin = position < self.process(node).retention.horizon;
        self.coverage.reach_if(is_at_pin, Path::ReadAtPin);
        let ReadRequest { freshness, previous, .. } = reader.request;
        let (began, went_back) = (reader.began, went_back_for.is_some());
        let can_write = transcript.iter().any(Observation::is_write);
        let is_idle = self.process(node).node.plan().placement.is_retired(node.site);
        let is_idle_login = is_idle && transcript.iter().all(|seen| seen.fragment().is_schema());
        self.history.reads.push_mut(Read {
            is_idle_login,
            node,
            freshness,
            previous,
            began,
            ended: self.now,
            position,
            lag,
            time_lead,
            went_back,
            used_older_view: reader.uses_older_view,
            can_write,
            transcript,
        })
    }
}
