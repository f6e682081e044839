//! How much work and memory transactions may take, and when more are shed.

use std::time::Duration;

use crate::Request;

use tidemark_base::PerWorkload;

#[derive(Clone, Debug)]
pub struct Limits {
    /// The work, in units of [`tidemark_base::Access::spend`], that a transaction may do on the node's own thread.
    pub serial_units_max: u64,
    /// Whether to prefetch the rows of every transaction, even though the store is not waiting for its disk.
    ///
    /// It gains nothing, and costs about as much CPU as the run. Only the simulator turns it on, to reach that path without a disk.
    pub always_prefetches: bool,
    /// How long a long transaction without a timeout of its own may compute.
    pub background_time_max: Duration,
    /// How long a long transaction that keeps meeting conflicts may have the site to itself.
    pub exclusive_time_max: Duration,
    /// One that [yields](crate::Request::yields) is refused if this many writes are waiting for it...
    pub held_writes_max: usize,
    /// ...once it has held them up for this long.
    pub held_writes_grace: Duration,
    /// Index entries count too.
    pub transaction_rows_max: usize,
    pub transaction_bytes_max: usize,
    /// The memory that one transaction may take at the leader, for its reads and writes...
    pub transaction_memory_max: usize,
    /// ...unless it writes no more rows than this, index entries aside.
    pub promised_rows: usize,
    /// The memory that large statements share. The oldest in each pool may overdraw it...
    pub memory_pool_bytes: PerWorkload<usize>,
    /// ...but no statement may hold more than this in rows, values and plans. The limit for writes lets one
    /// `INSERT ... VALUES` have the promised number of rows, with ten literals in each.
    pub statement_memory_max: PerWorkload<usize>,
    /// Whether a run also answers for what its thread has [really allocated](tidemark_base::allocated). That can only stop a run, never
    /// change its result. It depends on the build, so the simulator leaves it off.
    pub measures_memory: bool,
    /// Beyond this many open requests, a node sheds new ones.
    pub requests_max: usize,
    /// A leader has other threads run new transactions ahead while this many are waiting...
    pub prefetch_from: usize,
    /// ...and would take this long to run.
    pub prefetch_from_work: Duration,
}

impl Limits {
    /// More than a writer with these limits ever has staged. The pieces of one transaction come to a quarter of its memory at most,
    /// and only two can overdraw the pool at once.
    pub fn staged_bytes_max(&self) -> usize {
        self.transaction_memory_max / 4 * 3 + self.memory_pool_bytes.write
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            serial_units_max: 30_000,
            always_prefetches: false,
            background_time_max: Duration::from_secs(30),
            exclusive_time_max: Duration::from_secs(1),
            held_writes_max: 16,
            held_writes_grace: Duration::from_millis(25),
            transaction_rows_max: 2_000_000,
            transaction_bytes_max: 64 << 20,
            transaction_memory_max: 576 << 20,
            promised_rows: 101_000,
            memory_pool_bytes: PerWorkload { read: 128 << 20, write: 128 << 20 },
            statement_memory_max: PerWorkload { read: 256 << 20, write: 384 << 20 },
            measures_memory: false,
            requests_max: 20_000,
            prefetch_from: 500,
            prefetch_from_work: Duration::from_millis(33),
        }
    }
}

impl Limits {
    /// The last places are kept for blocks that are under way, whose work would be lost with a refusal.
    pub(crate) fn requests_max_for(&self, request: &Request) -> usize {
        let is_under_way = request.is_under_way || request.queueing.is_some();
        self.requests_max - if is_under_way { 0 } else { self.requests_max / 16 }
    }
}
