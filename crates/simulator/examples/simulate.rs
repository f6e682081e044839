//! Runs many seeds, or shows one.

use std::process::ExitCode;

use clap::Parser;
use tidemark_simulator::{
    Mix, run_calm_seed, run_carrying_seed, run_counter_seed, run_even_seed, run_forwarding_seed, run_lines_seed,
    run_mixed_loss_seed, run_mixed_seed, run_mixed_unique_seed, run_reshaping_seed, run_retiring_seed, run_seed,
    run_seeds_with, run_sql_reshaping_seed, run_sudden_loss_seed, run_upgrading_seed, run_world_seed, with_trace,
};

/// Runs the core through seeded faults, and checks every answer.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1)]
    seeds: u64,
    /// Show the first seed's run: info (faults, elections), debug (transactions too) or trace (every message).
    #[arg(long, value_name = "LEVEL", conflicts_with = "seeds")]
    trace: Option<String>,
    /// Run only the seeds that are about misbehaving disks, which are one in five.
    #[arg(long)]
    disks: bool,
    /// Run only the seeds that have a second run with SQL clients, which are one in seven.
    #[arg(long, conflicts_with = "disks")]
    sql: bool,
    /// Run only the seeds whose clients often change the schema, which are one in four.
    #[arg(long)]
    schema: bool,
    /// Give every seed a run in which the placement is changed, and no other. With --sql, only its order is, under SQL clients.
    #[arg(long)]
    reshape: bool,
    /// Give every seed a run in which a site is retired, and no other. With --reshape or --mixed, it is lost during a change.
    #[arg(long, conflicts_with = "sql")]
    retire: bool,
    /// Give every seed a run in which each site has two nodes or four, and no other.
    #[arg(long, conflicts_with_all = ["sql", "reshape", "retire"])]
    even: bool,
    /// Give every seed a run with SQL clients, changes of placement, faults of disks and usually a retirement, and no other.
    #[arg(long, conflicts_with_all = ["sql", "reshape", "even"])]
    mixed: bool,
    /// With --mixed: the clients make unique indexes, and the nodes build them. Even seeds lose a site as with --retire.
    #[arg(long, requires = "mixed", conflicts_with = "retire")]
    unique: bool,
    /// Give every seed a run under `outages = "carry"`, and no other.
    #[arg(long, conflicts_with_all = ["sql", "reshape", "retire", "even", "mixed"])]
    carry: bool,
    /// Give every seed a run with thin lines, slow handshakes and jitter, and no other.
    #[arg(long, conflicts_with_all = ["sql", "reshape", "retire", "even", "mixed", "carry"])]
    lines: bool,
    /// Give every seed a run with SQL clients that use counters, and no other.
    #[arg(long, conflicts_with_all = ["sql", "reshape", "retire", "even", "mixed", "carry", "lines"])]
    counters: bool,
    /// Give every seed a run whose SQL clients also write other sites' rows, and no other.
    #[arg(long, conflicts_with_all = ["sql", "reshape", "retire", "even", "mixed", "carry", "lines"])]
    forward: bool,
    /// Give every seed a run with the real bounds and no fault, and no other.
    #[arg(long, conflicts_with_all = ["sql", "reshape", "retire", "even", "mixed", "carry", "lines"])]
    calm: bool,
    /// Give every seed a run with fifty sites, and no other.
    #[arg(long)]
    world: bool,
    /// Give every seed a mixed run with a rolling upgrade, and no other.
    #[arg(long, conflicts_with_all = ["sql", "reshape", "retire", "even", "mixed", "carry"])]
    upgrade: bool,
    /// The default is one for each core.
    #[arg(long)]
    threads: Option<usize>,
    /// Stop after this many seeds have failed.
    #[arg(long, default_value_t = 10)]
    failures_max: usize,
}

fn main() -> ExitCode {
    let Arguments {
        seed,
        seeds,
        trace,
        disks,
        sql,
        schema,
        reshape,
        retire,
        even,
        mixed,
        unique,
        carry,
        lines,
        counters,
        forward,
        calm,
        world,
        upgrade,
        threads,
        failures_max,
    } = Arguments::parse();
    let run_seed = match () {
        () if upgrade => run_upgrading_seed,
        () if lines => run_lines_seed,
        () if counters => run_counter_seed,
        () if forward => run_forwarding_seed,
        () if calm => run_calm_seed,
        () if world => run_world_seed,
        () if carry => run_carrying_seed,
        () if unique => run_mixed_unique_seed,
        () if mixed && retire => run_mixed_loss_seed,
        () if reshape && retire => run_sudden_loss_seed,
        () if reshape && sql => run_sql_reshaping_seed,
        () if reshape => run_reshaping_seed,
        () if retire => run_retiring_seed,
        () if even => run_even_seed,
        () if mixed => run_mixed_seed,
        () => run_seed,
    };
    let has_passed = match trace {
        Some(filter) => with_trace(&filter, || run_seed(seed)).inspect_err(|failure| println!("{failure}")).is_ok(),
        None => {
            let threads = threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
            let chosen = (seed..)
                .filter(|&seed| (!disks || Mix::is_about_disks(seed)) && (!sql || Mix::has_sql_run(seed)))
                .filter(|&seed| !schema || Mix::draw(seed).changes_schema_often())
                .take(seeds as usize);
            let summary = run_seeds_with(run_seed, chosen, threads, failures_max);
            println!("{summary}");
            summary.failures.is_empty()
        }
    };
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
