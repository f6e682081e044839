//! Counts what became of this node's transactions and logins, for operators.
//!
//! Counting is a few relaxed additions: it takes no lock and allocates nothing, also when every transaction is being
//! refused. A reading may therefore catch a transaction in one counter and not yet in the next.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_base::{Placement, SiteId};
use tidemark_core::Refusal;
use tidemark_value::{SqlState, sqlstate};

/// The upper ends of the latency buckets, closest together around the round trips between sites. One more bucket
/// takes the rest.
pub const LATENCY_BOUNDS_MS: [f64; 28] = [
    0.25, 0.5, 1., 2., 3., 5., 7.5, 10., 15., 20., 30., 50., 75., 100., 125., 150., 175., 200., 250., 300., 400., 500.,
    750., 1000., 1500., 2000., 3000., 10000.,
];

/// The errors that say "not now", rather than "not this transaction".
const REFUSALS: [SqlState; 6] = [
    sqlstate::SERIALIZATION_FAILURE,
    sqlstate::DISK_FULL,
    sqlstate::OVERLOADED,
    sqlstate::SITE_UNREACHABLE,
    sqlstate::COPY_TOO_STALE,
    sqlstate::QUERY_CANCELED,
];
/// The refusals that name a site.
const BLAMING: [SqlState; 2] = [sqlstate::SITE_UNREACHABLE, sqlstate::COPY_TOO_STALE];

/// How an attempt to log in ended. Those that the client gave up or garbled are not counted.
#[derive(Clone, Copy)]
pub(crate) enum LoginOutcome {
    Accepted,
    WrongPassword,
    NodeFull,
    Evicted,
}

/// What became of a transaction or a statement.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Fate {
    Succeeded,
    Failed,
    Refused,
    Unknown,
}

impl Fate {
    pub fn of_error(code: SqlState) -> Self {
        match code {
            _ if REFUSALS.contains(&code) => Self::Refused,
            sqlstate::STATEMENT_COMPLETION_UNKNOWN => Self::Unknown,
            _ => Self::Failed,
        }
    }
}

/// In the order of [`LoginOutcome`].
const LOGIN_OUTCOMES: [&str; 4] = ["accepted", "wrong_password", "node_full", "evicted"];

#[derive(Default)]
pub struct Tally {
    logins: [AtomicU64; LOGIN_OUTCOMES.len()],
    reads: Counters,
    writes: Counters,
    refusals: [AtomicU64; REFUSALS.len()],
    /// By the two bytes of a site's id, then as in [`BLAMING`]. Sites can be added while the node runs.
    blame: ByByte<ByByte<[AtomicU64; BLAMING.len()]>>,
}

/// 256 things, which are made when the first is asked for.
#[derive(Default)]
struct ByByte<T>(OnceLock<Vec<T>>);

impl<T: Default> ByByte<T> {
    fn get(&self, byte: u8) -> &T {
        &self.0.get_or_init(|| (0..=u8::MAX).map(|_| T::default()).collect())[usize::from(byte)]
    }
}

/// A reading of the [`Tally`]. Every count is since the node started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    /// Transactions that this node answered from its own copy.
    pub reads: Transactions,
    /// Transactions that could write, and so were for the leader to run.
    pub writes: Transactions,
    /// By SQLSTATE.
    pub refusals: Vec<(String, u64)>,
    pub blame: Vec<Blame>,
    /// By outcome.
    #[serde(default)]
    pub logins: Vec<(String, u64)>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Transactions {
    /// The committed ones, in the buckets of [`LATENCY_BOUNDS_MS`].
    pub latencies: Vec<u64>,
    pub latency_micros_sum: u64,
    pub failed: u64,
    pub refused: u64,
    pub unknown: u64,
}

/// Refusals for lack of one site.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Blame {
    pub site: String,
    pub sqlstate: String,
    pub count: u64,
}

impl Tally {
    pub fn read(&self, placement: &Placement) -> Traffic {
        let of_site = |site| {
            let (site, counts) = (placement.site_name(site), self.blame(site));
            [0, 1].map(|at| Blame { site: site.into(), sqlstate: BLAMING[at].to_string(), count: load(&counts[at]) })
        };
        Traffic {
            reads: self.reads.read(),
            writes: self.writes.read(),
            refusals: named(&REFUSALS, &self.refusals),
            logins: named(&LOGIN_OUTCOMES, &self.logins),
            blame: placement.sites().flat_map(of_site).collect(),
        }
    }

    pub(crate) fn count_login(&self, outcome: LoginOutcome) {
        add(&self.logins[outcome as usize], 1);
    }

    pub(crate) fn count_commit(&self, is_write: bool, latency: Duration) {
        self.counters(is_write).count(Fate::Succeeded, latency);
    }

    pub(crate) fn count_error(&self, is_write: bool, code: SqlState) {
        self.counters(is_write).count(Fate::of_error(code), Duration::ZERO);
        REFUSALS.iter().position(|refusal| code == *refusal).inspect(|&at| add(&self.refusals[at], 1));
    }

    pub(crate) fn count_blame(&self, refusal: &Refusal) {
        let (site, at) = match refusal {
            Refusal::Unreachable(site) => (site, 0),
            Refusal::Behind { site, .. } => (site, 1),
            _ => return,
        };
        add(&self.blame(*site)[at], 1);
    }

    fn counters(&self, is_write: bool) -> &Counters {
        if is_write { &self.writes } else { &self.reads }
    }

    fn blame(&self, site: SiteId) -> &[AtomicU64; BLAMING.len()] {
        let [high, low] = site.0.to_be_bytes();
        self.blame.get(high).get(low)
    }
}

impl Transactions {
    pub fn committed(&self) -> u64 {
        self.latencies.iter().sum()
    }
}

#[derive(Default)]
pub(crate) struct Counters {
    latencies: [AtomicU64; LATENCY_BOUNDS_MS.len() + 1],
    latency_micros_sum: AtomicU64,
    failed: AtomicU64,
    refused: AtomicU64,
    unknown: AtomicU64,
}

impl Counters {
    /// Only a success counts toward the latency.
    pub fn count(&self, fate: Fate, latency: Duration) {
        let micros = latency.as_micros() as u64;
        let counter = match fate {
            Fate::Succeeded => {
                add(&self.latency_micros_sum, micros);
                &self.latencies[LATENCY_BOUNDS_MS.partition_point(|&bound| bound * 1e3 < micros as f64)]
            }
            Fate::Failed => &self.failed,
            Fate::Refused => &self.refused,
            Fate::Unknown => &self.unknown,
        };
        add(counter, 1);
    }

    pub fn read(&self) -> Transactions {
        Transactions {
            latencies: self.latencies.iter().map(load).collect(),
            latency_micros_sum: load(&self.latency_micros_sum),
            failed: load(&self.failed),
            refused: load(&self.refused),
            unknown: load(&self.unknown),
        }
    }
}

fn named(names: &[impl ToString], counters: &[AtomicU64]) -> Vec<(String, u64)> {
    names.iter().zip(counters).map(|(name, counter)| (name.to_string(), load(counter))).collect()
}

fn add(counter: &AtomicU64, amount: u64) {
    counter.fetch_add(amount, Ordering::Relaxed);
}

fn load(counter: &AtomicU64) -> u64 {
    counter.load(Ordering::Relaxed)
}
