//! What a transaction needs once its client has asked for an answer before its end.
//!
//! Such answers come from a snapshot, which holds the transaction's writes back. Each call keeps a digest of the answer
//! that it gave. If the snapshot has to move, and again at COMMIT, the calls are replayed and must give the same answers.

use std::time::Duration;

use bytes::Bytes;
use tidemark_base::{Access, Position, SiteId, Stop, Workload};
use tidemark_core::{CopiesRead, ReadRequest, Refusal, RowGrant, RowUses, Snapshot, Step};
use tidemark_executor::{Answer, Program, Read, Report, Run, culprit};

use super::{Demands, Receipt};
use crate::Location;
use crate::job::{Attempt, Progress};

/// How many calls keep a note of the rows that they read.
const CALLS_WITH_READS_MAX: usize = 64;
/// Asking for a row later costs a trip to the leader, which is worth about this many calls.
const DEFERRABLE_FROM_CALL: usize = 3;
/// How many statements of one block may leave more writes than it can keep. Each costs the next one a replay.
const DROPS_MAX: u8 = 16;

pub struct Interactive {
    snapshot: Snapshot,
    /// The snapshot has been emptied, so the answered calls must run again.
    must_replay: bool,
    /// Its latest run began with the first call.
    pub has_just_replayed: bool,
    /// Set if some run was too long for the session's own thread, as a replay then is too: how many calls had been answered before.
    pub long_from: Option<usize>,
    /// How often it has dropped its writes for their size.
    drops: u8,
    /// What its calls keep of the counters that they have shown.
    shown_bytes: usize,
    /// Whether rows have been read at its position by a run of their own, so that [`Self::copies_read`] may lack some.
    pub has_other_reads: bool,
    /// The rows that it has queued for, with FOR UPDATE.
    pub queued_rows: Vec<Bytes>,
    /// How many of those are for calls that have been answered. The rest may change when a call runs again.
    pub answered_rows: usize,
    /// Those that its lease has left out. It queues for them when an answer is about to show one.
    pub deferred_rows: Vec<Bytes>,
    /// Those that a call has selected FOR UPDATE which must be confirmed first. If it loses there, its retry wants them.
    unqueued_rows: Vec<Bytes>,
    /// Whether it has waited for its rows at the leader. The site's clock may be standing still for it.
    pub has_had_rows: bool,
    /// By answered call, for the first few. They serve to name the row in a `40001`, and to plan the retry.
    reads: Vec<CallReads>,
}

struct CallReads {
    rows: Vec<Read>,
    are_shown: bool,
}

/// Whether the client can learn from `answer` what the rows that were read for it hold. A count of written rows seldom tells.
pub fn shows_rows(answer: &Answer) -> bool {
    answer.columns.is_some() || answer.won.is_some()
}

/// The calls for one run on the snapshot.
pub struct Calls<'a> {
    pub program: &'a Program,
    pub answered: usize,
    /// See [`super::retry_hint::Remedy::OlderPrefix`].
    pub older_prefix: Option<&'a Program>,
}

/// One on which all of a block's calls have run, with whether that run began with the first.
pub struct FormerSnapshot(Snapshot, bool);

impl Interactive {
    pub(super) fn new(demands: &Demands, can_write: bool) -> Self {
        Self {
            snapshot: match demands.exactly_at {
                Some(position) if let Some(plan) = &demands.begun_under => {
                    Snapshot::exactly_at(position, demands.read.began).begun_under(plan.clone())
                }
                Some(position) => Snapshot::exactly_at(position, demands.read.began),
                None => Snapshot::new(demands.read, can_write),
            },
            must_replay: true,
            has_just_replayed: false,
            long_from: None,
            drops: 0,
            shown_bytes: 0,
            has_other_reads: false,
            queued_rows: Vec::new(),
            answered_rows: 0,
            deferred_rows: Vec::new(),
            unqueued_rows: Vec::new(),
            has_had_rows: false,
            reads: Vec::with_capacity(1 + super::USUAL_CALLS),
        }
    }

    /// Gives up its position, so that the next run starts from the newest view.
    pub fn restart(&mut self, request: ReadRequest) {
        (self.snapshot, self.must_replay) = (Snapshot::new(request, true), true);
    }

    /// The same, but it may [go back](Self::go_back_to).
    pub fn restart_for_now(&mut self, request: ReadRequest) -> FormerSnapshot {
        self.must_replay = true;
        FormerSnapshot(std::mem::replace(&mut self.snapshot, Snapshot::new(request, true)), self.has_just_replayed)
    }

    pub fn go_back_to(&mut self, FormerSnapshot(snapshot, has_just_replayed): FormerSnapshot) {
        (self.snapshot, self.has_just_replayed, self.must_replay) = (snapshot, has_just_replayed, false);
    }

    /// Drops its writes, so that the next run starts with the first call again, at the same position.
    pub fn require_replay(&mut self) {
        self.snapshot.forget_writes();
        self.must_replay = true;
    }

    /// The same to free their memory while the client thinks, unless it has done that too often.
    pub fn drop_writes(&mut self) -> bool {
        let may_drop = self.drops < DROPS_MAX;
        if may_drop {
            self.drops += 1;
            self.require_replay();
        }
        may_drop
    }

    /// Goes on with the snapshot of `other`, on which the same calls have run.
    pub fn take_snapshot_of(&mut self, other: Self) {
        (self.snapshot, self.has_just_replayed) = (other.snapshot, other.has_just_replayed);
        if self.must_replay {
            self.snapshot.forget_writes();
        }
    }

    /// See [`Snapshot::note_other_reads`].
    pub fn note_other_reads(&mut self) {
        self.snapshot.note_other_reads();
        self.has_other_reads = true;
    }

    /// See [`Snapshot::may_miss_commit`].
    pub fn may_miss_commit(&self) -> bool {
        self.snapshot.may_miss_commit()
    }

    /// See [`Snapshot::previous`].
    pub fn previous(&self) -> Position {
        self.snapshot.previous()
    }

    /// See [`Snapshot::has_strayed`].
    pub fn has_strayed(&self) -> bool {
        self.snapshot.has_strayed()
    }

    pub fn copies_read(&self) -> &CopiesRead {
        self.snapshot.copies_read()
    }

    pub fn position(&self) -> Option<Position> {
        self.snapshot.position()
    }

    /// Roughly the memory that its writes take.
    pub fn footprint(&self) -> usize {
        self.snapshot.footprint() + self.shown_bytes
    }

    /// Whether it has queued for the row, or written it.
    pub fn wants(&self, key: &Bytes) -> bool {
        self.queued_rows.contains(key) || self.deferred_rows.contains(key) || self.snapshot.has_written(key)
    }

    /// The rows that it has queued for, and those that it has both shown to its client and written.
    pub fn rows_relied_on(&self) -> impl Iterator<Item = &Bytes> {
        let shown = self.shown().map(|read| &read.key);
        self.queued_rows
            .iter()
            .chain(&self.deferred_rows)
            .chain(&self.unqueued_rows)
            .chain(shown.filter(|key| self.snapshot.has_written(key)))
    }

    /// The rows that it has shown to its client, and has written.
    pub fn shown_rows_to_write(&self) -> impl Iterator<Item = &Bytes> {
        self.shown().map(|read| &read.key).filter(|key| self.snapshot.has_written(key))
    }

    pub fn has_shown_row_written_within(&self, span: Duration) -> bool {
        let Some(at) = self.position() else { return false };
        self.shown().filter_map(|read| read.written).any(|written| written <= at && at.tick.since(written.tick) < span)
    }

    /// By answered call, for the first few.
    pub fn keys_read(&self) -> Vec<Vec<&Bytes>> {
        self.reads.iter().map(|call| call.rows.iter().map(|read| &read.key).collect()).collect()
    }

    fn shown(&self) -> impl Iterator<Item = &Read> {
        self.reads.iter().filter(|it| it.are_shown).flat_map(|it| &it.rows)
    }

    pub fn written_rows(&self) -> impl Iterator<Item = &Bytes> {
        self.snapshot.written_keys()
    }

    /// How it has used `rows`, which it wanted, if it has lost after `answered` calls, most likely for the `culprit`.
    pub fn uses_of(&self, rows: &[Bytes], answered: usize, culprit: Option<&Bytes>) -> RowUses {
        let mut uses = RowUses::default();
        for key in rows.iter().filter(|_| self.reads.len() == answered) {
            let first_shown = self.reads.iter().position(|it| it.are_shown && it.rows.iter().any(|it| it.key == *key));
            match first_shown
                .or((self.queued_rows.contains(key) || self.unqueued_rows.contains(key)).then_some(answered))
            {
                Some(DEFERRABLE_FROM_CALL..) => uses.deferrable.push(key.clone()),
                None if culprit != Some(key) => uses.blind.push(key.clone()),
                _ => {}
            }
        }
        uses
    }

    pub fn note_unqueued_rows(&mut self, answers: &[Answer]) {
        self.unqueued_rows = answers.iter().flat_map(|answer| &answer.notes.for_update).cloned().collect();
    }

    /// It has been given its rows, and has been restarted.
    pub fn note_grant(&mut self, grant: Option<RowGrant>) {
        let deferred = grant.map(|it| it.deferred).unwrap_or_default();
        self.queued_rows.retain(|key| !deferred.contains(key));
        self.answered_rows = self.answered_rows.min(self.queued_rows.len());
        self.deferred_rows = deferred;
    }

    /// The eager peers of what it has written.
    pub fn eager_peers(&self, location: &Location) -> Vec<SiteId> {
        self.snapshot.peers(&location.plan.placement, location.site)
    }

    /// Runs the unanswered calls, after the answered ones if the snapshot has lost those.
    pub(super) fn run(
        &mut self,
        calls: &Calls,
        demands: &Demands,
        run: Run,
        pool: Workload,
        attempt: &Attempt,
    ) -> Progress<(Report, Receipt)> {
        let is_fixed = demands.exactly_at.is_some();
        self.snapshot.rehearse_for(demands.rehearses_for);
        if !is_fixed {
            self.snapshot.require(demands.read.freshness, demands.read.began, pool);
        }
        // A statement waits for a copy that is a little behind, but not for all its time: moving the snapshot back
        // may still give the same answers.
        let limit = attempt.time_limit;
        self.snapshot.note_statement(limit.began);
        self.snapshot.hold_until(limit.began + limit.timeout.unwrap_or(attempt.shared.limits.wait_max) * 3 / 4);
        loop {
            let hint = calls.older_prefix.filter(|_| self.must_replay && !is_fixed);
            let step = self.run_once(calls, hint, Run { is_on_snapshot: true, ..run }, attempt);
            self.must_replay = !is_fixed && !matches!(step, Step::Done(_));
            return match step {
                Step::Done(mut report) => {
                    report.has_written = self.snapshot.has_writes();
                    Progress::Done((report, Receipt::of_read(&self.snapshot.answer(attempt.view))))
                }
                Step::Replay if (attempt.budget.interrupted)() => Progress::Refused(Refusal::TimedOut),
                Step::Replay => continue,
                Step::Wait(refusal, awaited) => Progress::Wait(refusal, awaited),
                Step::Refused(refusal) => {
                    if refusal == Refusal::Stopped(Stop::OutOfTime) {
                        self.long_from.get_or_insert(calls.answered);
                    }
                    attempt.refused(pool, refusal)
                }
            };
        }
    }

    /// Keeps what will be needed if this answer, which the client is about to be given, turns out to have changed.
    pub fn note_answered(&mut self, answer: &mut Answer) {
        if let Some(shown) = &answer.shown {
            // A retry need not keep others from a row whose number may change.
            answer.notes.reads.retain(|read| !shown.has_row(&read.key));
            self.shown_bytes += shown.footprint();
        }
        if self.reads.len() < CALLS_WITH_READS_MAX {
            self.reads.push(CallReads { are_shown: shows_rows(answer), rows: std::mem::take(&mut answer.notes.reads) });
        }
    }

    /// The row most likely to have changed the answer to `call`, given the `reads` of its replay.
    pub fn changed_row(&self, call: usize, reads: &[Read]) -> Option<Bytes> {
        culprit(self.reads.get(call).map_or(&[], |it| &it.rows), reads, self.position()).cloned()
    }

    fn run_once(&mut self, calls: &Calls, hint: Option<&Program>, run: Run, attempt: &Attempt) -> Step<Report> {
        let Attempt { view, now, budget, .. } = *attempt;
        if let Some(hint) = hint {
            let mut find_position = |access: &mut dyn Access| match run.program(hint, 0, access) {
                Ok(_) | Err(Stop::NotHeld(_)) => Ok(()),
                Err(stop) => Err(stop),
            };
            match self.snapshot.run(view, now, budget, &mut find_position) {
                Step::Done(()) => self.snapshot.forget_report_copies(),
                Step::Replay => return Step::Replay,
                Step::Wait(refusal, awaited) => return Step::Wait(refusal, awaited),
                Step::Refused(refusal) => return Step::Refused(refusal),
            }
        }
        let from = if self.must_replay { 0 } else { calls.answered };
        self.has_just_replayed = self.must_replay;
        self.snapshot.run(view, now, budget, &mut |access| run.program(calls.program, from, access))
    }
}
