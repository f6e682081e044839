//! The decision on freshness as a pure function: from which tick a run may commit a read of another site's rows.

use std::sync::atomic::AtomicU64;

use tidemark_base::Tick;

/// How often the function has been compared with the loop that it was taken from, by its [`Ground`].
pub static COMPARED: [AtomicU64; 6] = [const { AtomicU64::new(0) }; 6];

/// What a holder knows of one writer, for one read of a transaction.
pub(crate) struct Knowledge {
    /// Of a live assurance that covers the read.
    pub floor: Option<Tick>,
    /// When the transaction came, by the writer's clock as pings have measured it.
    pub began: Tick,
    /// How far the writer had answered when it was last heard. A transaction under a lease does not go by it.
    pub last_said: Option<Tick>,
    /// How far it has said that it had answered, since the transaction came.
    pub said: Option<Tick>,
    pub is_in_sight: bool,
    pub is_excused: bool,
}

#[derive(Clone, Copy)]
pub(crate) enum Ground {
    Covered,
    CoveredButForClocks,
    Said,
    InSight,
    Clocks,
    Unknown,
}

/// The first tick in which the run may commit, unless the writer must be asked.
pub(crate) fn fresh_rule(it: Knowledge) -> (Ground, Option<Tick>) {
    match it.floor {
        Some(floor) if floor < it.began => (Ground::Covered, Some(floor.next())),
        Some(floor) => {
            let said = it.last_said.map(|said| floor.min(said).next());
            (Ground::CoveredButForClocks, said.max(Some(it.began)))
        }
        None if it.is_in_sight => (Ground::InSight, Some(it.began)),
        None if it.is_excused => (Ground::Clocks, Some(it.began)),
        None => it.said.map_or((Ground::Unknown, None), |said| (Ground::Said, Some(said.next()))),
    }
}
