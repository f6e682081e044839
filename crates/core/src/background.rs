//! Runs that would hold up the node's own thread. [`crate::leader`] decides when their results may count.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use tidemark_base::{CatalogUses, Lane, Moment, Position, Stop};

use crate::run::{Basis, Discipline, Memo, Overlay, Ran, ReadIndex, Run, RunAhead};
use crate::site::Frontier;
use crate::{Budget, DiskError, Sender, Term, Ticket, View};

/// About five seconds.
const CATALOG_UNITS_MAX: u64 = 50_000_000;

/// Work for another thread.
pub struct BackgroundJob {
    pub(crate) term: Term,
    pub(crate) job: Job,
}

pub struct BackgroundResult {
    pub(crate) term: Term,
    pub(crate) done: Result<Done, DiskError>,
}

pub(crate) enum Job {
    Long(Box<LongJob>),
    Prefetch(PrefetchJob),
    Probe(ProbeJob),
    Catalog(CatalogJob),
}

pub(crate) enum Done {
    Long(Box<LongResult>),
    Prefetched(Vec<(u64, Box<RunAhead>)>),
    Probed(ProbeResult),
    Catalog(Option<CatalogUses>),
}

pub(crate) struct LongJob {
    pub id: u64,
    pub program: Bytes,
    pub sender: Option<Sender>,
    /// Whether it is on its role's spare place.
    pub is_spare: bool,
    /// If not, it is turned away as soon as it needs enough memory to count.
    pub may_reserve: bool,
    pub view: Arc<View>,
    pub frontier: Frontier,
    /// With the overlay, it has the site to itself and runs at the next position of `lane`. Without, it runs optimistically.
    pub overlay: Option<Overlay>,
    /// Whether any other writes may be waiting for it.
    pub holds_writes: bool,
    pub lane: Lane,
    pub deadline: Moment,
    pub is_cancelled: Arc<AtomicBool>,
}

pub(crate) struct LongResult {
    pub id: u64,
    pub ran: Ran,
    pub reads: ReadIndex,
    pub took: Duration,
    /// How much of that it had a processor.
    pub computed: Duration,
}

pub(crate) struct PrefetchJob {
    pub programs: Vec<(u64, Bytes)>,
    pub view: Arc<View>,
    /// The view has every entry up to this one.
    pub basis: Basis,
}

/// Tries a request as a leader's own thread would, to see what it does to that thread. See [`crate::gateway`].
pub(crate) struct ProbeJob {
    pub ticket: Ticket,
    pub program: Bytes,
    pub view: Arc<View>,
}

pub(crate) struct ProbeResult {
    pub ticket: Ticket,
    pub took: Duration,
    /// For how much of that it had a processor.
    pub computed: Duration,
    /// Whether a leader would have moved it to a background thread.
    pub is_long: bool,
}

/// Finds out what the functions of the newest schema may do.
pub(crate) struct CatalogJob {
    pub view: Arc<View>,
}

impl BackgroundJob {
    /// Whether it computes little and only waits for the disk. Such jobs should not queue behind the others.
    pub fn is_brief(&self) -> bool {
        matches!(self.job, Job::Prefetch(_) | Job::Probe(_))
    }

    /// Whether the usual threads may all be taken for long. Such a job should get one of its own, though not a core of its own.
    pub fn is_spare(&self) -> bool {
        matches!(&self.job, Job::Long(job) if job.is_spare)
    }

    /// Whether the site's writes wait for it: all of them, or those to the keys that it holds.
    pub fn has_site(&self) -> bool {
        matches!(&self.job, Job::Long(job) if job.holds_writes)
    }

    /// Runs it to its end or its deadline. `clock` gives the time on the clock that drives the node.
    pub fn run(self, clock: &dyn Fn() -> Moment) -> BackgroundResult {
        let done = match self.job {
            Job::Long(job) => job.run(clock).map(|result| Done::Long(Box::new(result))),
            Job::Prefetch(job) => job.run(clock()).map(Done::Prefetched),
            Job::Probe(job) => Ok(Done::Probed(job.run(clock))),
            Job::Catalog(job) => Ok(Done::Catalog(job.run(clock(), CATALOG_UNITS_MAX))),
        };
        BackgroundResult { term: self.term, done }
    }
}

impl BackgroundResult {
    /// Says for how long the job had a processor. Otherwise it is taken to have had one throughout.
    pub fn note_processor_time(&mut self, time: Duration) {
        match &mut self.done {
            Ok(Done::Long(result)) => result.computed = time,
            Ok(Done::Probed(result)) => result.computed = time,
            _ => {}
        }
    }

    /// Whether it is of a long run that must be made again once others have given back their memory.
    pub fn is_out_of_memory(&self) -> bool {
        matches!(&self.done, Ok(Done::Long(result)) if result.ran.result == Err(Stop::OutOfMemory))
    }
}

impl LongJob {
    fn run(self, clock: &dyn Fn() -> Moment) -> Result<LongResult, DiskError> {
        let began = clock();
        let interrupted = || self.is_cancelled.load(Ordering::Relaxed) || clock() >= self.deadline;
        // No run is ten times quicker than its units say, so this only matters where the clock stands still.
        let units = (self.deadline.since(began).as_micros() as u64).saturating_mul(100);
        let discipline = match self.overlay {
            Some(_) => (Discipline::Serial, self.frontier.next_position(self.lane)),
            None => (Discipline::Optimistic, Position::MAX),
        };
        let budget = Budget { units, interrupted: &interrupted, sender: self.sender };
        let mut run = Run::new(&self.view, &self.frontier, self.overlay.as_ref(), discipline, began, budget);
        run.may_reserve = self.may_reserve;
        let mut ran = run.execute(&self.program)?;
        let (context, reads) = (&self.view.context, ReadIndex::new(&ran.reads));
        ran.reads.condense(context);
        if ran.needs_packing(&context.tuning) {
            ran.pack(context.tuning.sizes.piece_bytes);
        }
        let took = clock().since(began);
        Ok(LongResult { id: self.id, reads, ran, took, computed: took })
    }
}

impl PrefetchJob {
    fn run(self, now: Moment) -> Result<Vec<(u64, Box<RunAhead>)>, DiskError> {
        let budget =
            Budget { units: self.view.context.tuning.limits.serial_units_max, interrupted: &|| false, sender: None };
        let run = |(id, program): &(u64, Bytes)| {
            let run =
                Run::new(&self.view, &self.view.frontier, None, (Discipline::Optimistic, Position::MAX), now, budget);
            Ok((*id, Box::new(RunAhead::new(self.basis.clone(), run.with_memo(Memo::default()).execute(program)?))))
        };
        self.programs.iter().map(run).collect()
    }
}

impl ProbeJob {
    fn run(self, clock: &dyn Fn() -> Moment) -> ProbeResult {
        let began = clock();
        let budget =
            Budget { units: self.view.context.tuning.limits.serial_units_max, interrupted: &|| false, sender: None };
        let ran =
            Run::new(&self.view, &self.view.frontier, None, (Discipline::Optimistic, Position::MAX), began, budget)
                .execute(&self.program);
        // A failure of this node's disk is not the request's fault.
        let is_long = ran.is_ok_and(|ran| ran.result == Err(Stop::OutOfTime));
        let took = clock().since(began);
        ProbeResult { ticket: self.ticket, took, computed: took, is_long }
    }
}

impl ProbeResult {
    /// Whether the request may have held a leader's thread for `span`, if so many `leaders` have had it. A probe that was slow
    /// without computing has most likely waited for a core, which the request is blamed for only the second time.
    pub fn is_suspect(&self, leaders: u32, span: Duration) -> bool {
        self.computed >= span || leaders > 1 && (self.is_long || self.took >= span)
    }
}

impl CatalogJob {
    /// `None` if it takes more than `units`.
    pub fn run(&self, now: Moment, units: u64) -> Option<CatalogUses> {
        let (view, budget) = (&self.view, Budget { units, interrupted: &|| false, sender: None });
        let mut run = Run::new(view, &view.frontier, None, (Discipline::Optimistic, Position::MAX), now, budget);
        view.context.executor.catalog_uses(&mut run).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_whose_probe_only_waited_for_a_core_goes_to_a_second_leader_but_not_to_a_third() {
        let (took, span) = (Duration::from_millis(240), Duration::from_millis(200));
        let is_suspect = |processor_time, leaders| {
            let probe = ProbeResult { ticket: Ticket(1), took, computed: took, is_long: false };
            let mut result = BackgroundResult { term: Term::default(), done: Ok(Done::Probed(probe)) };
            result.note_processor_time(processor_time);
            matches!(result.done, Ok(Done::Probed(probe)) if probe.is_suspect(leaders, span))
        };
        let brief = Duration::from_micros(50);
        assert_eq!([is_suspect(brief, 1), is_suspect(brief, 2), is_suspect(took, 1)], [false, true, true]);
    }
}
