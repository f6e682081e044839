//! Divides a node's one memory budget. Nothing is taken until it is needed, so an idle node is small.
//!
//! | share | for |
//! | --- | --- |
//! | 7/16 | the store's caches and write buffers |
//! | 4/16 | client connections; and since few nodes have that many, large statements too: half for reads, half for writes |
//! | 2/16 | clients' large messages, open transactions and unsent answers; readers, writers and confined roles may each have this much, and an eighth more |
//! | 1/16 | frames that wait for peers |
//! | 2/16 | the core: log entries on their way to the store, the tails of the log and the stream, and open requests |
//!
//! The floors keep a small node working: it must still take the largest transaction that users are promised.

use tidemark_base::PerWorkload;
use tidemark_core::Tuning;
use tidemark_front::Limits;

const MIB: usize = 1 << 20;
/// What an idle session holds, with a few prepared statements.
const CONNECTION_BYTES: usize = 8 << 10;
const TLS_SESSION_BYTES: usize = 8 << 10;
const REQUEST_BYTES: usize = 1 << 10;

#[derive(Clone, Copy)]
pub struct MemoryBudget {
    sixteenth: usize,
}

impl MemoryBudget {
    pub fn from_mib(mib: u64) -> Self {
        Self { sixteenth: mib as usize * MIB / 16 }
    }

    pub fn store_bytes(self) -> usize {
        7 * self.sixteenth
    }

    /// For all peers together.
    pub fn peer_queue_bytes(self) -> usize {
        self.sixteenth.max(32 * MIB)
    }

    pub fn limit_clients(self, limits: &mut Limits, has_tls: bool) {
        let each = CONNECTION_BYTES + if has_tls { TLS_SESSION_BYTES } else { 0 };
        limits.connections_max = (4 * self.sixteenth / each).max(4096);
        limits.memory_bytes_max = (2 * self.sixteenth).max(limits.transaction_bytes_max + 32 * MIB);
    }

    pub fn limit_core(self, tuning: &mut Tuning) {
        let pool_bytes = (2 * self.sixteenth).max(32 * MIB);
        tuning.limits.memory_pool_bytes = PerWorkload { read: pool_bytes, write: pool_bytes };
        // All but the store's share, for as long as it takes to commit.
        tuning.limits.transaction_memory_max = (9 * self.sixteenth).max(384 * MIB);
        let read = tuning.limits.statement_memory_max.read.max(4 * self.sixteenth);
        tuning.limits.statement_memory_max = PerWorkload { read, write: tuning.limits.transaction_memory_max };
        tuning.limits.measures_memory = true;
        // For the rest, more than the defaults would only lengthen queues.
        // An entry takes several times its size once it is decoded.
        tuning.sizes.backlog_bytes_max = tuning.sizes.backlog_bytes_max.min((self.sixteenth / 4).max(2 * MIB) as u64);
        tuning.sizes.recent_bytes = tuning.sizes.recent_bytes.min((self.sixteenth / 16).max(MIB));
        tuning.sizes.in_flight_bytes_max = tuning.sizes.in_flight_bytes_max.min(self.peer_queue_bytes() / 8);
        tuning.limits.requests_max = tuning.limits.requests_max.min((self.sixteenth / 2 / REQUEST_BYTES).max(4096));
    }
}
