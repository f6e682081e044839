//! A whole cluster in one thread: the real core and the real Raft library, on made-up clocks, disks and links.
//!
//! A seed draws a [`Mix`] (a copy graph, bounds, a workload and the faults in play), runs it, heals everything, demands
//! progress, and then judges the whole history. Nothing depends on anything but the seed, so a failure replays exactly:
//!
//! ```text
//! cargo run -p tidemark-simulator --example simulate -- --seeds 1000
//! cargo run -p tidemark-simulator --example simulate -- --seed 17 --trace debug
//! ```
//!
//! All state is in one [`Simulation`], and each file adds the methods of one role:
//!
//! | role | files |
//! | --- | --- |
//! | what a seed is | `mix`, `topology`, `dice` |
//! | the world that a node meets | `simulation` (the event loop), `machine` with its `threads`, `writers` and `transfers`, `disk` and its `rot`, `network`, `clock` |
//! | clients | `workload` draws `program`s; `clients`, `readers` and `lockers` send them |
//! | SQL clients | `sql` runs real sessions and the real executor instead, in a second run of one seed in seven |
//! | trouble, and its end | `nemesis` draws `fault`s, as far as `tampering` allows; `recovery` and the `operator` heal them; a `finale` may follow; `troubles` records when |
//! | changes of placement | `reshaping` begins, replaces and undoes them, in a second run of another seed in seven |
//! | the end of a site | `retiring` hands it over or loses it; `losing` loses it while the placement is being changed |
//! | when each site had settled on a placement | `settlements` records it, for the checks of ownership and of eager peers |
//! | the verdict | `check` judges the `history`; `coverage` says which paths were taken |
//!
//! Tests script rare cases on the same [`Simulation`], and the same checkers judge them.

mod check;
mod clients;
mod clock;
mod coverage;
mod dice;
mod disk;
mod divergence;
mod fault;
mod finale;
mod history;
mod lines;
mod lockers;
mod losing;
mod machine;
mod mix;
mod nemesis;
mod network;
mod notary;
mod operator;
mod program;
mod readers;
mod recovery;
mod reshaping;
mod retiring;
mod rot;
mod runner;
mod settlements;
mod simulation;
mod sql;
mod tampering;
mod threads;
mod time_gaps;
mod topology;
mod trace;
mod transfers;
mod troubles;
mod upgrading;
mod workload;
mod writers;

pub use check::{Concern, Violation};
pub use clients::Terms;
pub use clock::EPOCH;
pub use coverage::{Coverage, Path};
pub use divergence::RowChange;
pub use fault::{Fault, Return};
pub use history::Read;
pub use lines::Traffic;
pub use mix::Mix;
pub use program::{COUNTER_START, Observation, Op, Place, counter_up_to, noted_remains, transcript_of};
pub use rot::Harm;
pub use runner::{
    Failure, Summary, run_calm_seed, run_carrying_seed, run_counter_seed, run_cursor_seed, run_even_seed,
    run_forwarding_seed, run_lines_seed, run_mixed_loss_seed, run_mixed_seed, run_mixed_unique_seed,
    run_reshaping_seed, run_retiring_seed, run_seed, run_seeds, run_seeds_with, run_sql_reshaping_seed, run_sql_seed,
    run_sudden_loss_seed, run_upgrading_seed, run_world_seed,
};
pub use simulation::{Report, Simulation};
pub use sql::ScriptedSession;
pub use threads::Costs;
pub use trace::with_trace;
pub use upgrading::{NEXT_FORMAT, Release};
