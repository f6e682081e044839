//! Answers before a transaction's end. They come from a snapshot, and are remembered so that COMMIT can check them.

use tidemark_base::Stop;
use tidemark_core::{Refusal, Snapshot, Step};
use tidemark_value::Result;

use super::compute::{Look, Patience, Try};
use super::settle::Ran;
use super::work::{Open, Work};
use super::{Session, Standing};
use tidemark_executor::{Answer, End, Program, Run};

/// How many calls keep a note of the rows that they read.
const CALLS_WITH_READS_MAX: usize = 64;

impl Session {
    pub(super) async fn run_on_snapshot(
        &mut self,
        mut work: Box<Work>,
        patience: Patience,
    ) -> Result<(Box<Work>, Ran)> {
        if work.open.is_none() {
            if work.program.request_id.is_some() {
                // Only the leader knows for sure whether the id has been used.
                let (identity, request_id) = (work.program.identity.clone(), work.program.request_id.clone());
                let question = Program { identity, calls: Vec::new(), request_id, repeatable: false, ..work.program };
                let ran = self.submit(tidemark_session::request_for(&question), patience).await?;
                if !matches!(ran.report.end, End::Done) {
                    return Ok((work, ran));
                }
            }
            let read_only = work.program.calls.iter().all(|call| call.read_only);
            work.open = Some(Box::new(Open {
                snapshot: match work.at {
                    Some(at) => Snapshot::exactly_at(at, work.request.began),
                    None => Snapshot::new(work.request, !read_only),
                },
                share: self.front.memory.share(),
                must_replay: true,
                is_long: false,
                needs_leader: false,
                reads: Vec::new(),
            }));
        }
        let open = work.open.as_mut().expect("it has just been made");
        // Moving back may still give the same answers, so some time is left for that.
        open.snapshot.hold_until(patience.began + patience.timeout.unwrap_or(self.front.limits.wait_max) * 3 / 4);
        let is_long = open.is_long || work.is_long();
        let (mut work, ran) = self.compute(work, is_long, patience, |work, look| work.advance(look)).await?;
        let open = work.open.as_mut().expect("it was made above");
        open.share.resize(open.snapshot.footprint())?;
        Ok((work, ran))
    }
}

impl Work {
    /// Records that the client is being given these answers to the remaining calls.
    pub fn mark_answered(&mut self, answers: &mut [Answer]) {
        let open = self.open.as_mut().expect("answers before the end come from a snapshot");
        for (call, answer) in self.program.calls[self.answered..].iter_mut().zip(answers) {
            (call.seen, call.won) = (Some(answer.digest()), answer.won.take().map(Box::new));
            if open.reads.len() < CALLS_WITH_READS_MAX {
                open.reads.push(std::mem::take(&mut answer.notes.reads));
            }
        }
        self.answered = self.program.calls.len();
        (self.can_write, self.unanswered_bytes) = (false, 0);
        self.undescribed.clear();
    }

    /// Runs the unanswered calls, after the answered ones if the snapshot has lost them.
    fn advance(&mut self, look: &Look) -> Try<Ran> {
        let open = &mut **self.open.as_mut().expect("the snapshot has been made");
        let run = Run { keep_notes: true, ..look.run() };
        loop {
            let from = if open.must_replay { 0 } else { self.answered };
            let step = open.snapshot.run(look.view, look.now, look.budget, &mut |access| {
                if let Some(setback) = self.setback.as_ref().filter(|_| from == 0 && self.at.is_none()) {
                    match run.program(setback, 0, access) {
                        Ok(_) | Err(Stop::NotHeld(_)) => {}
                        Err(stop) => return Err(stop),
                    }
                }
                run.program(&self.program, from, access)
            });
            open.must_replay = self.at.is_none() && !matches!(step, Step::Done(_));
            return match step {
                Step::Done(report) => {
                    let locks_rows = report.answers.iter().any(|answer| answer.locks_rows);
                    open.needs_leader |= locks_rows || open.snapshot.has_writes();
                    Try::Done(Ran { report, standing: Standing::of(&open.snapshot.answer(look.view)) })
                }
                Step::Replay if (look.budget.interrupted)() => Try::Refused(Refusal::TimedOut),
                Step::Replay => continue,
                Step::Wait(refusal) => Try::Wait(refusal),
                Step::Refused(refusal) => {
                    open.is_long |= refusal == Refusal::Stopped(Stop::OutOfTime);
                    Try::Refused(refusal)
                }
            };
        }
    }
}
