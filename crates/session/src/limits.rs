//! How much of a node its clients may take.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Limits {
    /// Those that are still logging in share what the others leave of this, and give way when it runs out.
    pub connections_max: usize,
    /// What all connections of readers together may hold, and likewise of writers, in large messages, open transactions and unsent answers.
    pub memory_bytes_max: usize,
    pub message_bytes_max: usize,
    /// The statements, parameters and COPY data of one transaction.
    pub transaction_bytes_max: usize,
    /// The answers of one transaction.
    pub answer_bytes_max: usize,
    /// Prepared statements, and also portals, on one connection.
    pub statements_max: usize,
    /// How many long statements may compute at once in each of the two pools of background threads, for reads and for writes.
    pub long_runs_max: usize,
    /// How long a statement without a `statement_timeout` may compute.
    pub run_time_max: Duration,
    /// How long a statement without a `statement_timeout` may wait for other nodes.
    pub wait_max: Duration,
    /// How long an open transaction may sit idle, or a client leave its answer unread.
    pub stall_max: Duration,
    pub login_time_max: Duration,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            connections_max: 50_000,
            memory_bytes_max: 1 << 30,
            message_bytes_max: 128 << 20,
            transaction_bytes_max: 128 << 20,
            answer_bytes_max: 256 << 20,
            statements_max: 10_000,
            long_runs_max: 4,
            run_time_max: Duration::from_secs(30),
            wait_max: Duration::from_secs(2),
            stall_max: Duration::from_secs(600),
            login_time_max: Duration::from_secs(60),
        }
    }
}
