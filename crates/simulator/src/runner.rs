//! Runs seeds: one, or many on several threads.

use std::panic::catch_unwind;
use std::sync::Mutex;
use std::time::Duration;
use std::{fmt, thread};

use crate::check::{Concern, Violation};
use crate::coverage::Coverage;
use crate::mix::Mix;
use crate::simulation::{Report, Simulation};

#[derive(Clone, Debug)]
pub struct Failure {
    pub seed: u64,
    pub violation: Violation,
}

#[derive(Debug, Default)]
pub struct Summary {
    pub passed: u64,
    /// By seed.
    pub failures: Vec<Failure>,
    pub coverage: Coverage,
    pub events: u64,
    pub simulated: Duration,
    /// The sum of the passed seeds' trace hashes. A change that keeps every behaviour keeps this too.
    pub trace_hash: u64,
}

/// The report is of both runs, if the seed has a second: with SQL, with changes of placement, with a retirement, or with
/// forwarded writes.
pub fn run_seed(seed: u64) -> Result<Report, Failure> {
    let mut report = run(seed, Mix::draw)?;
    let with_sql = Mix::has_sql_run(seed).then(|| run_sql_seed(seed));
    let with_reshaping = || Mix::has_reshaping_run(seed).then(|| run_reshaping_seed(seed));
    let with_retirement = || Mix::has_retiring_run(seed).then(|| run_retiring_seed(seed));
    let with_forwarding = || Mix::has_forwarding_run(seed).then(|| run_forwarding_seed(seed));
    if let Some(second) = with_sql.or_else(with_reshaping).or_else(with_retirement).or_else(with_forwarding) {
        let Report { coverage, events, simulated, trace_hash } = second?;
        report.coverage.add(&coverage);
        (report.events, report.simulated) = (report.events + events, report.simulated + simulated);
        report.trace_hash ^= trace_hash;
    }
    Ok(report)
}

/// Only the run with SQL clients, which any seed can have.
pub fn run_sql_seed(seed: u64) -> Result<Report, Failure> {
    run(seed, |seed| Mix::draw(seed).with_sql())
}

/// A run with SQL clients that use counters. Every fourth one is mixed.
pub fn run_counter_seed(seed: u64) -> Result<Report, Failure> {
    run(seed, |seed| match seed % 4 {
        0 => Mix::draw(seed).with_everything(seed).with_counters(),
        _ => Mix::draw(seed).with_sql().with_counters(),
    })
}

/// A run whose SQL clients also write other sites' rows. In two seeds of three it is a [mixed one](run_mixed_seed).
pub fn run_forwarding_seed(seed: u64) -> Result<Report, Failure> {
    run(seed, |seed| match seed % 3 {
        0 => Mix::draw(seed).with_sql().with_forwarding(),
        _ => Mix::draw(seed).with_everything(seed).with_forwarding(),
    })
}

/// A run with SQL clients, while the order of the sites is changed.
pub fn run_sql_reshaping_seed(seed: u64) -> Result<Report, Failure> {
    run(seed, |seed| Mix::draw(seed).with_sql().with_reshaping(seed))
}

/// A run in which SQL clients, changes of the schema and of the placement, a retirement and faults of disks all meet.
pub fn run_mixed_seed(seed: u64) -> Result<Report, Failure> {
    run(seed, |seed| Mix::draw(seed).with_everything(seed))
}

/// The same, with a site that is lost while the placement is being changed.
pub fn run_mixed_loss_seed(seed: u64) -> Result<Report, Failure> {
    run(seed, |seed| Mix::draw(seed).with_everything_and_sudden_loss(seed))
}

/// A mixed run with unique indexes. Those of even seeds lose a site while the placement is being changed.
pub fn run_mixed_unique_seed(seed: u64) -> Result<Report, Failure> {
    run(seed, |seed| match seed % 2 {
        0 => Mix::draw(seed).with_everything_and_sudden_loss(seed).with_unique_indexes(),
        _ => Mix::draw(seed).with_everything(seed).with_unique_indexes(),
    })
}

/// Only the run with changes of placement, which any seed can have.
pub fn run_reshaping_seed(seed: u64) -> Result<Report, Failure> {
    run(seed, |seed| Mix::draw(seed).with_reshaping(seed))
}

/// Only the run in which a site is retired, which any seed can have.
pub fn run_retiring_seed(seed: u64) -> Result<Report, Failure> {
    run(seed, |seed| Mix::draw(seed).with_retirement(seed))
}

/// A run in which a site is lost while the placement is being changed.
pub fn run_sudden_loss_seed(seed: u64) -> Result<Report, Failure> {
    run(seed, |seed| Mix::draw(seed).with_sudden_loss(seed))
}

/// A mixed run, in which nodes also change between two releases, and the newer one's format is put in force.
pub fn run_upgrading_seed(seed: u64) -> Result<Report, Failure> {
    run(seed, |seed| Mix::draw(seed).with_everything(seed).with_upgrade())
}

/// A run under `outages = "carry"`.
pub fn run_carrying_seed(seed: u64) -> Result<Report, Failure> {
    run(seed, Mix::draw_carrying)
}

/// A run with thin lines, slow handshakes and jitter, after which repair must end.
pub fn run_lines_seed(seed: u64) -> Result<Report, Failure> {
    run(seed, Mix::draw_with_bad_lines)
}

/// A run with the real bounds and no fault, so that few refusals can have a cause.
pub fn run_calm_seed(seed: u64) -> Result<Report, Failure> {
    run(seed, Mix::draw_calm)
}

/// A run with fifty sites.
pub fn run_world_seed(seed: u64) -> Result<Report, Failure> {
    run(seed, Mix::draw_world)
}

/// A run in which every site has two nodes or four.
pub fn run_even_seed(seed: u64) -> Result<Report, Failure> {
    run(seed, |seed| Mix::draw_sized(seed, true))
}

/// A run whose clients also ask where feeds end, as for the cursor of a snapshot. Every other one has changes of placement.
pub fn run_cursor_seed(seed: u64) -> Result<Report, Failure> {
    run(seed, |seed| {
        let mut mix = if seed % 2 == 0 { Mix::draw(seed) } else { Mix::draw(seed).with_reshaping(seed) };
        mix.habits.asks_for_last_changes = true;
        mix
    })
}

fn run(seed: u64, draw: fn(u64) -> Mix) -> Result<Report, Failure> {
    let outcome = catch_unwind(|| {
        let mix = draw(seed);
        let length = mix.length;
        tracing::info!("{}", mix.describe());
        let mut simulation = Simulation::new(mix, !seed)?;
        simulation.run_for(length)?;
        simulation.finish()
    });
    let outcome = outcome.unwrap_or_else(|panic| {
        let words = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Err(Violation::new(Concern::Stopped, format!("a node panicked: {}", words.unwrap_or_default())))
    });
    outcome.map_err(|violation| Failure { seed, violation })
}

/// Stops early once `failures_max` seeds have failed.
pub fn run_seeds(seeds: impl Iterator<Item = u64> + Send, threads: usize, failures_max: usize) -> Summary {
    run_seeds_with(run_seed, seeds, threads, failures_max)
}

/// The same, with another way to run a seed.
pub fn run_seeds_with(
    run_seed: fn(u64) -> Result<Report, Failure>,
    seeds: impl Iterator<Item = u64> + Send,
    threads: usize,
    failures_max: usize,
) -> Summary {
    let shared = Mutex::new((seeds, Summary::default()));
    let lock = || shared.lock().expect("panics are caught");
    let next = || {
        let (seeds, summary) = &mut *lock();
        seeds.next().filter(|_| summary.failures.len() < failures_max)
    };
    thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| std::iter::from_fn(next).map(run_seed).for_each(|outcome| lock().1.add(outcome)));
        }
    });
    let mut summary = std::mem::take(&mut lock().1);
    summary.failures.sort_by_key(|failure| failure.seed);
    summary
}

impl Summary {
    fn add(&mut self, outcome: Result<Report, Failure>) {
        match outcome {
            Ok(report) => {
                self.passed += 1;
                self.coverage.add(&report.coverage);
                self.events += report.events;
                self.simulated += report.simulated;
                self.trace_hash = self.trace_hash.wrapping_add(report.trace_hash);
            }
            Err(failure) => self.failures.push(failure),
        }
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "seed {}: {}", self.seed, self.violation)
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { passed, failures, coverage, events, simulated, trace_hash } = self;
        write!(formatter, "{coverage}")?;
        failures.iter().try_for_each(|failure| writeln!(formatter, "{failure}"))?;
        let seconds = simulated.as_secs();
        write!(
            formatter,
            "{passed} seeds passed ({events} events, {seconds} simulated seconds, trace {trace_hash:x})"
        )?;
        let Some(Failure { seed, .. }) = failures.first() else { return Ok(()) };
        writeln!(formatter, " and {} failed. To watch the first again, add the same flags to:", failures.len())?;
        write!(formatter, "cargo run -p tidemark-simulator --example simulate -- --seed {seed} --trace debug")
    }
}
