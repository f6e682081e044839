//! Takes a transaction from its arrival to its outcome. Start at [`scheduler`], which joins the other parts.
//!
//! No other room knows of this one.

mod changed_summaries;
mod currency;
pub(super) mod deduplicator;
mod early;
mod ended_locks;
pub(super) mod environment;
mod execution;
mod key_hold;
mod last_run;
mod late;
mod leases;
mod line_limit;
mod lines;
mod long;
mod lost_deletions;
mod needs;
mod overrun;
mod pace;
pub(super) mod pacing;
mod pass_limit;
mod prefetch;
mod refusals;
mod row_queues;
pub(super) mod scheduler;
mod schema_queue;
mod showing;
mod spreading;
mod strain;
mod tally;
mod transaction;
mod transactions;
mod waiting;
mod windows;
